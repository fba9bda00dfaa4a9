//! Decides which of this node's own messages to send again. Only the oldest one that lacks an echo quorum has a timer.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::hop_delay::{HopDelay, Hops};
use crate::timeouts::{MAX_RETRY_TIMEOUT, QUORUM_TIMEOUT};
use crate::types::{MessageRef, Seq};

/// How far a message has come, according to the votes for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spread {
    Unknown,
    /// Members pull it, unless most of those votes are from liars.
    Voted,
    /// So many honest members have it that all others pull it.
    Echoed,
}

struct Injection {
    reference: MessageRef,
    /// `None` if it is due at once.
    sent_at: Option<Duration>,
    retry_count: u32,
    /// Partners have relayed its shards to this node, or it was pushed whole.
    has_returned: bool,
}

#[derive(Default)]
pub struct Injector {
    pending: BTreeMap<Seq, Injection>,
    /// The last time at which the first of `pending` could not get echoes yet.
    blocked_at: Duration,
    /// Whether the previous first message needed a retry. Returns then prove nothing.
    was_head_lost: bool,
}

impl Injector {
    pub fn record_sending(&mut self, now: Duration, reference: MessageRef) {
        let retry_count = self.pending.get(&reference.slot.seq).map_or(0, |previous| previous.retry_count + 1);
        let injection = Injection { reference, sent_at: Some(now), retry_count, has_returned: false };
        self.pending.insert(reference.slot.seq, injection);
    }

    /// Starts the timeout of `seq` only after the `transmission_time` of its packets on the uplink.
    pub fn postpone_retry(&mut self, seq: Seq, transmission_time: Duration) {
        if let Some(Injection { sent_at: Some(sent_at), .. }) = self.pending.get_mut(&seq) {
            *sent_at += transmission_time;
        }
    }

    pub fn record_return(&mut self, first: Seq, last: Seq) {
        self.pending.range_mut(first..=last).for_each(|(_, injection)| injection.has_returned = true);
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    /// Returns how often the message was sent again, if it is the oldest one.
    pub fn get_head_retry_count(&self, reference: MessageRef) -> Option<u32> {
        self.pending.values().next().filter(|head| head.reference == reference).map(|head| head.retry_count)
    }

    /// Makes a message that had an echo quorum overdue.
    pub fn insert_overdue(&mut self, reference: MessageRef) {
        let injection = Injection { reference, sent_at: None, retry_count: 0, has_returned: false };
        self.pending.entry(reference.slot.seq).or_insert(injection);
    }

    /// Makes every message overdue, after an outage of this node.
    pub fn expire_all(&mut self) {
        for injection in self.pending.values_mut() {
            (injection.sent_at, injection.retry_count, injection.has_returned) = (None, 0, false);
        }
    }

    /// Returns the oldest message if it is overdue, and with it the overdue ones that have not returned.
    ///
    /// `first_queued` is the first that waits in this node's own fair queue, and so probably in those of all relays.
    pub fn list_retries(
        &mut self,
        now: Duration,
        base_timeout: Duration,
        hop_delay: HopDelay,
        first_queued: Option<Seq>,
        get_spread: impl Fn(MessageRef) -> Spread,
    ) -> Vec<MessageRef> {
        while let Some(head) =
            self.pending.first_entry().filter(|head| get_spread(head.get().reference) == Spread::Echoed)
        {
            self.was_head_lost = head.remove().retry_count > 0;
            self.blocked_at = now;
        }
        let is_queued = |injection: &Injection| first_queued.is_some_and(|seq| injection.reference.slot.seq >= seq);
        let Some(head) = self.pending.values().next() else { return Vec::new() };
        if is_queued(head) {
            self.blocked_at = now;
            return Vec::new();
        }
        let is_overdue = |injection: &Injection, earliest_start: Duration| {
            let backoff_timeout = base_timeout.saturating_mul(1 << injection.retry_count.min(8)).min(MAX_RETRY_TIMEOUT);
            let is_spreading = injection.has_returned || get_spread(injection.reference) == Spread::Voted;
            let min_timeout = base_timeout.max(if is_spreading { QUORUM_TIMEOUT } else { Duration::ZERO });
            injection.sent_at.is_none_or(|sent_at| {
                now >= sent_at.max(earliest_start)
                    + backoff_timeout.max(min_timeout)
                    + hop_delay.get_margin(Hops::Decision)
            })
        };
        let is_head_due = is_overdue(head, self.blocked_at);
        let successors = self.pending.values().skip(1).take_while(|injection| !is_queued(injection));
        let lost = successors.filter(|injection| {
            injection.sent_at.is_none()
                || (is_head_due
                    && (!injection.has_returned || self.was_head_lost)
                    && is_overdue(injection, Duration::ZERO))
        });
        is_head_due.then_some(head).into_iter().chain(lost).map(|injection| injection.reference).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_slot;

    const TIMEOUT: Duration = Duration::from_millis(700);

    fn create_injector() -> (Injector, [MessageRef; 4]) {
        let references =
            [0, 1, 2, 3].map(|index| MessageRef { slot: create_slot(0, 1, index), id: Default::default() });
        let mut injector = Injector::default();
        references.iter().for_each(|&reference| injector.record_sending(Duration::ZERO, reference));
        (injector, references)
    }

    #[test]
    fn overdue_head_is_sent_again_with_the_successors_that_are_neither_returned_nor_queued() {
        let (mut injector, references) = create_injector();
        injector.record_return(references[1].slot.seq, references[1].slot.seq);
        let mut list_retries = |now| {
            injector.list_retries(now, TIMEOUT, HopDelay::default(), Some(references[3].slot.seq), |_| Spread::Unknown)
        };
        assert_eq!(list_retries(TIMEOUT / 2), []);
        assert_eq!(list_retries(TIMEOUT), [references[0], references[2]]);
    }

    #[test]
    fn timer_starts_when_the_head_has_left_the_queue() {
        let (mut injector, references) = create_injector();
        let mut count_retries = |now, first_queued| {
            injector.list_retries(now, TIMEOUT, HopDelay::default(), first_queued, |_| Spread::Unknown).len()
        };
        assert_eq!(count_retries(10 * TIMEOUT, Some(references[0].slot.seq)), 0);
        assert_eq!([21, 22].map(|halves| count_retries(halves * TIMEOUT / 2, None)), [0, 4]);
    }

    #[test]
    fn retries_continue_at_a_bounded_interval_although_liars_vote() {
        let (mut injector, references) = create_injector();
        let mut retry_times = Vec::new();
        for now in (0..100).map(|step| Duration::from_millis(100 * step)) {
            if injector
                .list_retries(now, TIMEOUT, HopDelay::default(), None, |_| Spread::Voted)
                .contains(&references[0])
            {
                injector.record_sending(now, references[0]);
                retry_times.push(now.as_millis());
            }
        }
        assert_eq!(retry_times, [1500, 3000, 5800, 8800]);
    }
}
