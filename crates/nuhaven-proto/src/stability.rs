//! Finds out which slots and updates are *stable*: delivered by `commit_threshold` members of the sample, or by that share of
//! the committee. Vote frames have no delivery reports, so it asks.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::sample::{Samples, Voter};
use crate::timeouts::LAG_TIMEOUT;
use crate::types::{MemberId, MessageId, Slot};
use crate::wire::{ChainReport, MAX_STABILITY_SLOTS, Target};

/// Added to the round trip before the first retry. It doubles with each attempt.
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(25);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The committee may have too few voters, so later attempts ask the whole sample.
const COMMITTEE_ATTEMPT_COUNT: u32 = 3;
/// A chain's queries end, and its reports are freed, this long after its last request.
const REQUEST_LIFETIME: Duration = Duration::from_secs(5);

/// What must be stable: a slot, or the update of an original, which a member may have recorded through a carrier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    Slot,
    /// Any update at that `origin_seq`, so one answer covers a prefix of the chain.
    Update,
    /// The update with this id. Each answer may need a lookup.
    UpdateWithId(MessageId),
}

impl Subject {
    fn get_end_index(self) -> usize {
        usize::from(self != Self::Slot)
    }

    fn to_key(self, slot: Slot) -> Key {
        (slot.chain(), if let Self::UpdateWithId(id) = self { Some(id) } else { None })
    }
}

/// A chain, and the id that its reports compare.
type Key = (Slot, Option<MessageId>);
/// The exclusive indexes of slots and of updates.
type Ends = [u32; 2];

#[derive(Default)]
struct Inquiry {
    awaited_ends: Ends,
    /// Indexed by voter number.
    reports: Vec<Option<Ends>>,
    has_new_reports: bool,
    attempt_count: u32,
    due_at: Duration,
    requested_at: Duration,
}

#[derive(Default)]
pub struct Stability {
    stable_ends: BTreeMap<Key, Ends>,
    inquiries: BTreeMap<Key, Inquiry>,
    has_new_reports: bool,
    /// No query is due before this.
    due_at: Option<Duration>,
    /// The voters that have restarted since they last included an honest one.
    restarted_voters: BTreeMap<MemberId, Voter>,
    /// The slot that is asked for again after those restarts, and the time from which its lack at a quorum shows a loss.
    recheck: Option<(Slot, Duration)>,
}

impl Stability {
    /// Forgets all reports, because the sample has changed or they are in doubt.
    pub fn clear(&mut self) {
        *self = Self {
            restarted_voters: std::mem::take(&mut self.restarted_voters),
            recheck: self.recheck,
            ..Self::default()
        };
    }

    /// Asks again for `last_own`, this member's last delivered slot, once an honest voter has restarted. All voters may have
    /// been restored from backups, and fewer restarts cannot make a quorum lack a stable slot.
    pub fn record_restart(&mut self, now: Duration, samples: &Samples, voter: Voter, last_own: Option<Slot>) {
        self.restarted_voters.insert(voter.member, voter);
        if !samples.has_honest_voter(self.restarted_voters.values().copied()) {
            return;
        }
        self.restarted_voters.clear();
        let Some(slot) = last_own else { return };
        // A slot that was never stable may still be spreading.
        let deadline = if self.is_stable(Subject::Slot, slot) { now } else { now + LAG_TIMEOUT };
        self.recheck = self.recheck.filter(|&(pending, _)| pending == slot).or(Some((slot, deadline)));
        self.stable_ends.remove(&Subject::Slot.to_key(slot));
        self.inquiries.remove(&Subject::Slot.to_key(slot));
    }

    /// Returns true once if a quorum has lost the slot of [`Self::record_restart`]. A later `last_own` shows that it has not.
    pub fn poll_loss(&mut self, now: Duration, samples: &Samples, last_own: Option<Slot>) -> bool {
        self.recheck.take_if(|&mut (slot, _)| Some(slot) != last_own);
        let Some((slot, deadline)) = self.recheck else { return false };
        let is_stable = self.request(now, Subject::Slot, slot);
        let is_lost = !is_stable && now >= deadline && self.is_refuted_by_quorum(samples, slot);
        self.recheck.take_if(|_| is_stable || is_lost);
        is_lost
    }

    /// Returns one more than the highest index that is known to be stable in the chain of `slot`.
    pub fn get_end(&self, subject: Subject, slot: Slot) -> u32 {
        self.stable_ends.get(&subject.to_key(slot)).map_or(0, |ends| ends[subject.get_end_index()])
    }

    /// Returns whether enough members have answered for the chain of `slot` to show its stable end.
    pub fn is_answered(&self, slot: Slot) -> bool {
        self.stable_ends.contains_key(&Subject::Slot.to_key(slot))
    }

    pub fn is_stable(&self, subject: Subject, slot: Slot) -> bool {
        slot.index() < self.get_end(subject, slot)
    }

    /// Returns whether `slot` is stable, and otherwise asks for it during the next [`REQUEST_LIFETIME`].
    pub fn request(&mut self, now: Duration, subject: Subject, slot: Slot) -> bool {
        if self.is_stable(subject, slot) {
            return true;
        }
        let inquiry = self.inquiries.entry(subject.to_key(slot)).or_default();
        let awaited_end = &mut inquiry.awaited_ends[subject.get_end_index()];
        if *awaited_end < slot.end() {
            (*awaited_end, inquiry.attempt_count, inquiry.due_at, self.due_at) = (slot.end(), 0, now, Some(now));
        }
        inquiry.requested_at = now;
        false
    }

    /// Like [`Self::request`] for [`Subject::Update`], but without the result of an inquiry that has expired. Members may
    /// have lost their disks since.
    pub fn request_recent_update(&mut self, now: Duration, slot: Slot) -> bool {
        let key = Subject::Update.to_key(slot);
        if self.inquiries.get(&key).is_none_or(|inquiry| now >= inquiry.requested_at + REQUEST_LIFETIME) {
            self.inquiries.remove(&key);
            self.stable_ends.entry(key).and_modify(|ends| ends[Subject::Update.get_end_index()] = 0);
        }
        self.request(now, Subject::Update, slot)
    }

    /// Returns whether the members that have reported to lack `slot` include an honest one.
    pub fn is_refuted(&self, samples: &Samples, subject: Subject, slot: Slot) -> bool {
        self.count_lacking(subject, slot) >= samples.current().thresholds.feedback_threshold.into()
    }

    /// Returns whether as many members have reported to lack `slot` as make it stable. If it was stable, disks were lost.
    pub fn is_refuted_by_quorum(&self, samples: &Samples, slot: Slot) -> bool {
        self.count_lacking(Subject::Slot, slot) >= samples.current().thresholds.commit_threshold.into()
    }

    fn count_lacking(&self, subject: Subject, slot: Slot) -> usize {
        let reports = self.inquiries.get(&subject.to_key(slot)).into_iter().flat_map(|inquiry| &inquiry.reports);
        reports.flatten().filter(|ends| ends[subject.get_end_index()] < slot.end()).count()
    }

    pub fn handle_reports(&mut self, voter: Voter, reports: &[ChainReport]) {
        for report in reports {
            let Some(inquiry) = self.inquiries.get_mut(&(report.chain, report.id)) else { continue };
            let index = usize::from(voter.number);
            inquiry.reports.resize(inquiry.reports.len().max(index + 1), None);
            let ends = inquiry.reports[index].get_or_insert_default();
            *ends = [ends[0].max(report.delivered_end), ends[1].max(report.recorded_end)];
            (inquiry.has_new_reports, self.has_new_reports) = (true, true);
        }
    }

    /// Counts the new reports.
    pub fn count_reports(&mut self, samples: &Samples) {
        if !std::mem::take(&mut self.has_new_reports) {
            return;
        }
        let sample_threshold = usize::from(samples.current().thresholds.commit_threshold);
        let committee_threshold = samples.get_committee_quorum_size();
        for (&key, inquiry) in self.inquiries.iter_mut().filter(|(_, inquiry)| inquiry.has_new_reports) {
            inquiry.has_new_reports = false;
            for end_index in [0, 1] {
                let find_end = |is_committee: bool, threshold: usize| {
                    let voters = samples.voters().iter().filter(|voter| voter.is_in_committee || !is_committee);
                    let reports = voters.filter_map(|voter| *inquiry.reports.get(usize::from(voter.number))?);
                    let mut ends = Vec::from_iter(reports.map(|ends| ends[end_index]));
                    ends.len().checked_sub(threshold).map(|index| *ends.select_nth_unstable(index).1)
                };
                if let Some(new_end) = find_end(true, committee_threshold).max(find_end(false, sample_threshold)) {
                    let end = &mut self.stable_ends.entry(key).or_default()[end_index];
                    *end = new_end.max(*end);
                }
            }
        }
    }

    /// Returns when there are reports to count or queries to send.
    pub fn get_due_time(&self) -> Option<Duration> {
        if self.has_new_reports { Some(Duration::ZERO) } else { self.due_at }
    }

    /// Returns the slots to ask each member for.
    pub fn poll_queries(
        &mut self,
        now: Duration,
        samples: &Samples,
        round_trip_time: Duration,
    ) -> Vec<(MemberId, Vec<Target>)> {
        if self.due_at.is_none_or(|due_at| now < due_at) {
            return Vec::new();
        }
        self.remove_expired(now);
        let (mut due, mut next_due_at) = (Vec::new(), None::<Duration>);
        for (&key, inquiry) in &mut self.inquiries {
            let stable_ends = self.stable_ends.get(&key).copied().unwrap_or_default();
            let open_ends =
                [0, 1].map(|index| Some(inquiry.awaited_ends[index]).filter(|&end| end > stable_ends[index]));
            if open_ends == [None; 2] {
                continue;
            }
            if now >= inquiry.due_at && due.len() < MAX_STABILITY_SLOTS {
                let delay = FIRST_RETRY_DELAY.saturating_mul(2_u32.saturating_pow(inquiry.attempt_count));
                inquiry.due_at = now + round_trip_time + delay.min(MAX_RETRY_DELAY);
                inquiry.attempt_count += 1;
                due.push((key, open_ends.map(Option::unwrap_or_default)));
            }
            next_due_at = Some(next_due_at.map_or(inquiry.due_at, |due_at| due_at.min(inquiry.due_at)));
        }
        self.due_at = next_due_at;
        let list_targets = |voter: &Voter| {
            let is_missing = |&&(key, ends): &&(Key, Ends)| {
                let inquiry = &self.inquiries[&key];
                let report = inquiry.reports.get(usize::from(voter.number)).copied().flatten().unwrap_or_default();
                (voter.is_in_committee || inquiry.attempt_count > COMMITTEE_ATTEMPT_COUNT)
                    && (report[0] < ends[0] || report[1] < ends[1])
            };
            let to_target =
                |&((chain, id), ends): &(Key, Ends)| Target { slot: chain.with_index(ends[0].max(ends[1]) - 1), id };
            let targets = Vec::from_iter(due.iter().filter(is_missing).map(to_target));
            (!targets.is_empty()).then_some((voter.member, targets))
        };
        samples.voters().iter().filter_map(list_targets).collect()
    }

    pub fn remove_expired(&mut self, now: Duration) {
        self.inquiries.retain(|_, inquiry| now < inquiry.requested_at + REQUEST_LIFETIME);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{create_key, create_roster, create_slot};

    /// Ten members have a `commit_threshold` of 7 and a `feedback_threshold` of 3.
    fn create_samples() -> Samples {
        Samples::new(&create_key(0), &create_roster(10))
    }

    fn report_ends(
        stability: &mut Stability,
        samples: &Samples,
        members: std::ops::Range<u16>,
        slot: Slot,
        ends: Ends,
    ) {
        let report = ChainReport { chain: slot.chain(), id: None, delivered_end: ends[0], recorded_end: ends[1] };
        members.for_each(|member| stability.handle_reports(samples.get_voter(MemberId(member)).unwrap(), &[report]));
        stability.count_reports(samples);
    }

    #[test]
    fn update_is_stable_at_the_commit_threshold_although_its_slot_is_not() {
        let (mut stability, samples, slot) = (Stability::default(), create_samples(), create_slot(1, 1, 4));
        assert!(!stability.request(Duration::ZERO, Subject::Update, slot));
        report_ends(&mut stability, &samples, 0..6, slot, [2, 99]);
        report_ends(&mut stability, &samples, 6..8, slot, [2, 4]);
        assert!(!stability.is_stable(Subject::Update, slot) && !stability.is_refuted(&samples, Subject::Update, slot));
        assert!(stability.is_refuted(&samples, Subject::Slot, slot));
        report_ends(&mut stability, &samples, 7..8, slot, [2, 6]);
        assert_eq!([Subject::Slot, Subject::Update].map(|subject| stability.get_end(subject, slot)), [2, 6]);
    }

    #[test]
    fn query_is_repeated_to_the_members_that_lack_the_link() {
        let (mut stability, samples) = (Stability::default(), create_samples());
        let link = create_slot(1, 1, 4);
        let poll = |stability: &mut Stability, now| stability.poll_queries(now, &samples, Duration::ZERO);
        stability.request(Duration::ZERO, Subject::Update, link);
        let queries = poll(&mut stability, Duration::ZERO);
        assert!(
            queries.len() == 10 && queries.iter().all(|(_, targets)| *targets == [Target { slot: link, id: None }])
        );
        report_ends(&mut stability, &samples, 0..6, link, [5, 5]);
        assert!(poll(&mut stability, FIRST_RETRY_DELAY / 2).is_empty());
        let retries = poll(&mut stability, FIRST_RETRY_DELAY);
        assert!(
            retries.len() == 4 && retries.iter().all(|(member, targets)| member.0 >= 6 && *targets == queries[0].1)
        );
        assert!(poll(&mut stability, REQUEST_LIFETIME).is_empty() && stability.get_due_time().is_none());
    }
}
