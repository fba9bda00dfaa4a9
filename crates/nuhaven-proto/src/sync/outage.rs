//! Dates the backlog of a pause or a disconnection. Every other measure of the lag starts when this node learns of a
//! message, so it would be near zero right after an outage of any length.

use std::time::Duration;

use crate::timeouts::STRAGGLER_TIMEOUT;

/// What a node knows at one time after an outage.
pub struct OutageProgress {
    /// A quorum has answered since the outage, and no more streams lack frames than may be faulty.
    pub has_quorum: bool,
    /// A voter's stream lacks frames that its answer has shown.
    pub has_stragglers: bool,
    /// For how long this node has known of the oldest message that it has yet to deliver, or zero.
    pub backlog_age: Duration,
}

#[derive(Default)]
pub struct Outage {
    /// Present until the node has delivered what it has missed.
    started_at: Option<Duration>,
    quorum_at: Option<Duration>,
    /// Since this time, the node knows what it has missed.
    informed_at: Option<Duration>,
}

impl Outage {
    /// The node has been unable to deliver from `started_at` until now.
    pub fn record_interruption(&mut self, started_at: Duration) {
        *self = Self { started_at: self.started_at.or(Some(started_at)), ..Self::default() };
    }

    pub fn is_open(&self) -> bool {
        self.started_at.is_some()
    }

    pub fn update_progress(&mut self, now: Duration, progress: OutageProgress) {
        if progress.has_quorum
            && (now >= *self.quorum_at.get_or_insert(now) + STRAGGLER_TIMEOUT || !progress.has_stragglers)
        {
            self.informed_at.get_or_insert(now);
        }
        // The frames of that time are counted by the next call.
        if self.informed_at.is_some_and(|informed_at| progress.backlog_age < now - informed_at) {
            *self = Self::default();
        }
    }

    pub fn get_lag(&self, now: Duration) -> Duration {
        self.started_at.map_or(Duration::ZERO, |started_at| now - started_at)
    }
}
