//! How long the engine's components wait before they give up or try elsewhere.
//!
//! Intervals that only pace work stay with their components. [`crate::config::Limits`] derives the timeouts that depend on
//! the roster or the settings.

use std::time::Duration;

// Liveness and recovery

/// A node counts as idle this long after its last vote, delivery or arrival.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// A voter is probed out of turn after at least this much silence: eight vote intervals of a full sample.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// A voter that leaves its probes unanswered for this long is unresponsive. That spans four retries.
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A voter whose stream is not known to be complete as of this long ago is probed, to renew the proof of being current.
pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// How long a recovery waits for the rest of the responsive members after the quorum.
pub const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(500);
/// Bounds phase 3 of a recovery, in which liars can report anything.
pub const HINT_TIMEOUT: Duration = Duration::from_millis(1500);

// Votes and deliveries

/// For a request of lost frames. It doubles with each attempt, up to [`MAX_FRAME_TIMEOUT`].
pub const MIN_FRAME_TIMEOUT: Duration = Duration::from_millis(200);
pub const MAX_FRAME_TIMEOUT: Duration = Duration::from_secs(2);
/// A version that is undecided for this long may lose its tally, and an older proof of being current has expired. It
/// equals the bound of totality.
pub const LAG_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a chain is admitted after a fence has requested one of its messages.
pub const EXPECTATION_TIMEOUT: Duration = Duration::from_secs(10);
/// A message without a vote is kept this long after it has become impossible to echo.
pub const DISCARD_TIMEOUT: Duration = Duration::from_secs(30);

// Own updates

/// The least time before a retry, apart from two round trips and two vote intervals.
pub const MIN_RETRY_TIMEOUT: Duration = Duration::from_millis(400);
/// Liars can echo to the sender alone, so a message counts as spread only this long without a quorum of echoes.
pub const QUORUM_TIMEOUT: Duration = Duration::from_millis(1500);
/// The backoff of the retries ends here.
pub const MAX_RETRY_TIMEOUT: Duration = Duration::from_secs(3);
/// A slot that is undelivered this long after it was sent is sent again, whatever votes it has.
pub const OVERDUE_TIMEOUT: Duration = Duration::from_secs(3);
/// Twice the bound of totality. What a voting quorum has not delivered for this long is not merely slow.
pub const VOTE_TIMEOUT: Duration = Duration::from_secs(10);
/// What a voting quorum has not made stable for this long is taken to have too few holders.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a dependency may stay missing after a stall, before the unsaved updates fail: one [`VOTE_TIMEOUT`] for its own
/// sender to notice the same stall, and one for that sender's carriers.
pub const LOSS_TIMEOUT: Duration = VOTE_TIMEOUT.saturating_mul(2);
/// A sender gives up an update that is or may be saved only after this much voting time in which it cannot spread.
pub const ABANDON_TIMEOUT: Duration = Duration::from_mins(10);

// Repair

/// How long a member that claims pruned history is asked for it without serving, before the history becomes a gap.
pub const GAP_DEADLINE: Duration = Duration::from_secs(5);
/// A member that answers no search and sends nothing else for this long is unreachable. That leaves a returning node the other half of the
/// totality limit, and suffices for a handshake and a repeated request over a satellite link.
pub const REACHABILITY_TIMEOUT: Duration = Duration::from_millis(2500);
/// A message that no member has served for this long no longer keeps the log from searching for further damage.
pub const REPAIR_TIMEOUT: Duration = Duration::from_secs(60);

// Rosters

/// A chunk of a roster is then requested again. A late response is still accepted.
pub const ROSTER_CHUNK_TIMEOUT: Duration = Duration::from_millis(750);
/// A fork is reported until no peer has advertised the other roster for this long.
pub const FORK_TIMEOUT: Duration = Duration::from_secs(30);
/// A node whose roster is unconfirmed for this long counts as disconnected.
pub const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

// Receipts

/// After the last first query of a survey. It covers a handshake and a query between two satellite links.
pub const RECEIPT_TIMEOUT: Duration = Duration::from_millis(3500);
