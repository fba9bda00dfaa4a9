//! Finds the members that report the delivery of an own update that nobody confirms, as after the loss of most disks.
//! This node records no gap for such an update. A false report marks only the member that makes it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::flow::Timer;
use crate::timeouts::LAG_TIMEOUT;
use crate::types::{MemberId, Slot};

/// A check takes time linear in the number of claims.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct OwnReports {
    timer: Timer,
    /// The node was ready at the last check, and has been since.
    was_ready: bool,
    /// The time from which each undelivered head that its sender has reported counts as unconfirmed.
    deadlines: BTreeMap<Slot, Duration>,
}

impl OwnReports {
    /// Returns whether [`Self::list_unconfirmed`] is due.
    pub fn poll_check(&mut self, now: Duration, is_ready: bool) -> bool {
        self.was_ready &= is_ready;
        is_ready && (self.timer.try_fire(now, CHECK_INTERVAL) || !self.was_ready)
    }

    /// `heads` are the reported heads, each with whether an honest member has voted for it.
    pub fn list_unconfirmed(&mut self, now: Duration, heads: impl Iterator<Item = (Slot, bool)>) -> BTreeSet<MemberId> {
        // A node that has just become ready has the votes of a quorum.
        let has_quorum_votes = !std::mem::replace(&mut self.was_ready, true);
        let get_deadline = |(head, has_votes): (Slot, bool)| {
            let timeout = if has_quorum_votes && !has_votes { Duration::ZERO } else { LAG_TIMEOUT };
            (head, self.deadlines.get(&head).copied().unwrap_or(now + timeout))
        };
        self.deadlines = heads.map(get_deadline).collect();
        self.deadlines.iter().filter(|&(_, &deadline)| now >= deadline).map(|(head, _)| head.sender).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_slot;

    #[test]
    fn only_a_head_that_stays_undelivered_marks_its_sender() {
        let mut reports = OwnReports::default();
        for second in 0..8 {
            let now = Duration::from_secs(second.into());
            assert!(reports.poll_check(now, true));
            let heads =
                [(create_slot(1, 1, 0), false), (create_slot(2, 1, 0), true), (create_slot(3, 1, second), second == 0)];
            let expected = [1, 2].map(MemberId).into_iter().take(if second < 5 { 1 } else { 2 });
            assert_eq!(reports.list_unconfirmed(now, heads.into_iter()), expected.collect(), "second {second}");
        }
    }
}
