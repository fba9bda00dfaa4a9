//! Confirms that this node's roster is current after a start, a pause or a disconnection.
//!
//! The node may have missed versions meanwhile, and retired keys can be more than a fifth of its roster. So it counts no
//! vote or report until `commit_threshold` members of its sample have answered with its version or a lower one.
//!
//! Conversely, it sends a message of a version only once as many have answered with that version or a higher one. After
//! a disk loss it then learns the version of every message that it has sent, before it signs another.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::flow::Timer;
use crate::sample::Sample;
use crate::timeouts::CONFIRMATION_TIMEOUT;
use crate::types::MemberId;
use crate::wire::RosterSummary;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

pub struct RosterConfirmation {
    /// `None` while the roster is confirmed.
    started_at: Option<Duration>,
    /// Each member's last answer since the confirmation started.
    answers: BTreeMap<MemberId, RosterSummary>,
    retry_timer: Timer,
    /// The highest version that a quorum is known to hold.
    pub quorum_version: u16,
}

impl RosterConfirmation {
    pub fn new(now: Duration) -> Self {
        Self { started_at: Some(now), answers: BTreeMap::new(), retry_timer: Timer::default(), quorum_version: 0 }
    }

    pub fn is_confirmed(&self) -> bool {
        self.started_at.is_none()
    }

    pub fn is_overdue(&self, now: Duration) -> bool {
        self.started_at.is_some_and(|started_at| now >= started_at + CONFIRMATION_TIMEOUT)
    }

    /// Probes of an unfinished confirmation stay valid, or a process that is paused in every round trip would never
    /// finish one.
    pub fn restart_count(&mut self, now: Duration) {
        *self = Self { quorum_version: self.quorum_version, ..Self::new(self.started_at.unwrap_or(now)) };
    }

    /// Records the answer to a probe that was sent at `probed_at`.
    pub fn record_answer(&mut self, member: MemberId, probed_at: Duration, roster: RosterSummary) {
        if self.started_at.is_none_or(|started_at| probed_at.as_micros() >= started_at.as_micros()) {
            self.answers.insert(member, roster);
        }
    }

    pub fn retain_answers(&mut self, is_retained: impl Fn(MemberId) -> bool) {
        self.answers.retain(|&member, _| is_retained(member));
    }

    /// Returns true when the confirmation finishes. `is_held` says whether this node holds a roster.
    pub fn try_finish(&mut self, own_id: MemberId, sample: &Sample, is_held: impl Fn(RosterSummary) -> bool) -> bool {
        !self.is_confirmed() && self.has_quorum(own_id, sample, is_held) && self.started_at.take().is_some()
    }

    /// Raises `quorum_version` to `version`, which this node holds, or else returns the members to ask now.
    pub fn poll_quorum_version(
        &mut self,
        now: Duration,
        own_id: MemberId,
        sample: &Sample,
        version: u16,
    ) -> Vec<MemberId> {
        let has_version = |roster: RosterSummary| roster.version >= version;
        if self.quorum_version >= version || self.has_quorum(own_id, sample, has_version) {
            self.quorum_version = version;
            return Vec::new();
        }
        if self.is_confirmed() { self.list_due_members(now, sample, has_version) } else { Vec::new() }
    }

    fn has_quorum(&self, own_id: MemberId, sample: &Sample, is_counted: impl Fn(RosterSummary) -> bool) -> bool {
        let answer_count = self.count_answers(sample, is_counted) + usize::from(sample.contains(own_id));
        answer_count >= sample.thresholds.commit_threshold.into()
    }

    pub fn count_answers(&self, sample: &Sample, is_counted: impl Fn(RosterSummary) -> bool) -> usize {
        self.answers.iter().filter(|&(&member, &roster)| sample.contains(member) && is_counted(roster)).count()
    }

    /// Returns the members to ask now.
    pub fn poll_probes(&mut self, now: Duration, sample: &Sample) -> Vec<MemberId> {
        if self.is_confirmed() { Vec::new() } else { self.list_due_members(now, sample, |_| true) }
    }

    fn list_due_members(
        &mut self,
        now: Duration,
        sample: &Sample,
        is_final: impl Fn(RosterSummary) -> bool,
    ) -> Vec<MemberId> {
        if !self.retry_timer.try_fire(now, RETRY_INTERVAL) {
            return Vec::new();
        }
        sample
            .members()
            .iter()
            .copied()
            .filter(|member| !self.answers.get(member).copied().is_some_and(&is_final))
            .collect()
    }
}
