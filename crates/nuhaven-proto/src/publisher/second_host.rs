//! Decides which of two processes with this node's key is the earlier one, without a wall clock.
//!
//! The earlier one must not send a `Prepare`, because that would displace the later one.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Publisher;
use super::phases::Phase;
use crate::durability::Log;
use crate::sample::Samples;
use crate::timeouts::LAG_TIMEOUT;
use crate::types::MemberId;

/// What the voters have reported about terms above that of this process. Each own fence resets it.
#[derive(Default)]
pub struct SecondHost {
    /// The voters that have promised such a term since the start of this process.
    promising_voters: BTreeSet<MemberId>,
    /// The voting time since which they include an honest one.
    detected_at: Option<Duration>,
    /// The voters that have promised such a term, and hear two processes with this key.
    superseding_voters: BTreeSet<MemberId>,
}

impl Publisher {
    /// Handles the report of `voter` that it got the request for `term` no earlier than the monotonic time `promised_at`.
    pub fn handle_promise_time(
        &mut self,
        log: &mut Log,
        samples: &Samples,
        voter: MemberId,
        term: u32,
        promised_at: Duration,
    ) {
        if promised_at <= self.started_at || !self.is_above_own_term(term) || self.second_host.detected_at.is_some() {
            return;
        }
        let voter_count = insert_voter(&mut self.second_host.promising_voters, samples, voter);
        if voter_count >= samples.current().thresholds.feedback_threshold.into() {
            tracing::warn!(term, "another process with this member's key has fenced since the start of this one");
            self.second_host.detected_at = Some(self.voting_time);
            self.mark_whole_queue(log);
            self.defer_first_fence();
        }
    }

    /// Returns to [`Phase::Starting`] unless a `Prepare` of this process has ended, so that the voters' reports can show a
    /// later process before this one chooses a higher term.
    pub(super) fn defer_first_fence(&mut self) {
        if self.tip.is_none() && matches!(self.phase, Phase::Draining { .. } | Phase::Preparing { .. }) {
            self.flight.clear();
            self.phase = Phase::Starting { start_at: Some(Duration::ZERO) };
        }
    }

    /// Returns whether a later process may be running. If so, it sends the voters a packet within [`LAG_TIMEOUT`], to stay
    /// current, and they report it to [`Self::handle_promised_term`].
    pub(super) fn is_awaiting_second_host(&self) -> bool {
        self.second_host.detected_at.is_some_and(|detected_at| self.voting_time < detected_at + LAG_TIMEOUT)
    }

    /// Handles the term that `voter` has promised while it hears two processes with this key.
    ///
    /// Once a quorum has promised this process's term, only the other members and the liars can state a higher one. More
    /// higher promises than that show a later process, even if it has published nothing.
    pub fn handle_promised_term(&mut self, log: &mut Log, samples: &Samples, voter: MemberId, term: u32) {
        let may_be_earlier = match self.phase {
            Phase::Starting { .. } => self.second_host.detected_at.is_some(),
            phase => matches!(phase, Phase::Signing(_) | Phase::Fenced),
        };
        if !may_be_earlier || !self.is_above_own_term(term) {
            return;
        }
        let voter_count = insert_voter(&mut self.second_host.superseding_voters, samples, voter);
        // `commit_threshold` exceeds that number too, and is the lower one in large samples.
        let thresholds = samples.current().thresholds;
        let other_count = usize::from(thresholds.sample_size).saturating_sub(thresholds.get_quorum_size());
        let required_count =
            (other_count + usize::from(thresholds.feedback_threshold)).min(thresholds.commit_threshold.into());
        if !self.is_displaced && voter_count >= required_count {
            self.is_displaced = true;
            self.mark_whole_queue(log);
            self.stop_signing();
        }
    }

    /// Returns whether a later process with this key is running. This one must send nothing, or it would take that one's
    /// sessions.
    pub fn is_displaced(&self) -> bool {
        self.is_displaced
    }

    fn is_above_own_term(&self, term: u32) -> bool {
        term > self.state.prepare.map_or(0, |prepare| prepare.request.term)
    }

    /// Any queued update may be older than one of the other process.
    fn mark_whole_queue(&mut self, log: &mut Log) {
        self.mark_queue(log, |_| true);
    }
}

/// Returns how many members of the current sample `voters` then has.
fn insert_voter(voters: &mut BTreeSet<MemberId>, samples: &Samples, voter: MemberId) -> usize {
    voters.insert(voter);
    voters.retain(|&voter| samples.get_voter(voter).is_some());
    voters.len()
}
