//! Confirms that this node's roster is current after a start, a pause or a disconnection.
//!
//! The node may have missed versions meanwhile, and retired keys can be more than a fifth of its roster. So it counts no
//! vote or report until `commit_threshold` members of its sample have answered with its version or a lower one.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::flow::Timer;
use crate::sample::Sample;
use crate::types::MemberId;
use crate::wire::RosterSummary;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

pub struct RosterConfirmation {
    /// `None` while the roster is confirmed.
    started_at: Option<Duration>,
    /// Each member's last answer since the confirmation started.
    answers: BTreeMap<MemberId, RosterSummary>,
    retry_timer: Timer,
    /// Other members may have delivered this node's pending messages during the outage, without its knowledge.
    pub may_lack_own_deliveries: bool,
}

impl RosterConfirmation {
    /// A node whose roster is unconfirmed for this long counts as disconnected.
    pub const TIMEOUT: Duration = Duration::from_secs(2);

    pub fn new(now: Duration) -> Self {
        Self {
            started_at: Some(now),
            answers: BTreeMap::new(),
            retry_timer: Timer::default(),
            may_lack_own_deliveries: true,
        }
    }

    pub fn is_confirmed(&self) -> bool {
        self.started_at.is_none()
    }

    pub fn is_overdue(&self, now: Duration) -> bool {
        self.started_at.is_some_and(|started_at| now >= started_at + Self::TIMEOUT)
    }

    /// Probes of an unfinished confirmation stay valid, or a process that is paused in every round trip would never
    /// finish one.
    pub fn restart_count(&mut self, now: Duration) {
        *self = Self::new(self.started_at.unwrap_or(now));
    }

    /// Records the answer to a probe that was sent at `probed_at`.
    pub fn record_answer(&mut self, member: MemberId, probed_at: Duration, roster: RosterSummary) {
        if self.started_at.is_none_or(|started_at| probed_at.as_micros() >= started_at.as_micros()) {
            self.answers.insert(member, roster);
        }
    }

    pub fn has_answer(&self, member: MemberId) -> bool {
        self.answers.contains_key(&member)
    }

    pub fn retain_answers(&mut self, is_retained: impl Fn(MemberId) -> bool) {
        self.answers.retain(|&member, _| is_retained(member));
    }

    /// Returns true when the confirmation finishes. `is_held` says whether this node holds a roster.
    pub fn try_finish(&mut self, own_id: MemberId, sample: &Sample, is_held: impl Fn(RosterSummary) -> bool) -> bool {
        let required_count = usize::from(sample.thresholds.commit_threshold) - usize::from(sample.contains(own_id));
        !self.is_confirmed()
            && self.count_answers(sample, is_held) >= required_count
            && self.started_at.take().is_some()
    }

    pub fn count_answers(&self, sample: &Sample, is_counted: impl Fn(RosterSummary) -> bool) -> usize {
        self.answers.iter().filter(|&(&member, &roster)| sample.contains(member) && is_counted(roster)).count()
    }

    /// Returns the members to ask now.
    pub fn poll_probes(&mut self, now: Duration, sample: &Sample) -> Vec<MemberId> {
        if self.is_confirmed() || !self.retry_timer.try_fire(now, RETRY_INTERVAL) {
            return Vec::new();
        }
        sample.members().iter().copied().filter(|member| !self.answers.contains_key(member)).collect()
    }
}
