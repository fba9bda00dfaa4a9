//! Orders the pushes of a busy relay fairly by sender.
//!
//! A sender selects the stripe of a large message, so a coalition can give one stripe several times its share. The
//! transport's queues are FIFO per child. They are therefore kept short, and the excess waits here, ordered by a
//! virtual clock per sender. What is not sent in time is dropped, and the children pull it from all members.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::Engine;
use super::tally::Handle;

/// The transport gets this much more data than it sends in two batch intervals.
const TRANSPORT_QUEUE_MARGIN: Duration = Duration::from_millis(10);
/// A dropped push leaves a hole in its sender's chain at every descendant, so a burst waits for long.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(8);
/// A push is also dropped when this many later ones have been queued.
const MAX_PUSH_COUNT: usize = 65_536;
/// A sender's virtual clock advances by the time that a message takes at this multiple of its quota's byte rate.
const QUOTA_MULTIPLE: f64 = 2.0;

/// Copies for other roots overtake this much of the queue, because the whole stripe waits for them.
const ROOT_COPY_LEAD: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Recipients {
    OtherRoots,
    Children,
}

type Push = (Handle, Recipients);
/// A virtual finish time and the push.
type Key = (Duration, Push);

#[derive(Default)]
pub struct PushQueue {
    /// The size of all copies of each message. Each table entry is queued at most once per kind of recipient.
    sizes: BTreeMap<Key, usize>,
    expiry_times: VecDeque<(Duration, Key)>,
    pub byte_count: usize,
    ready_at: Duration,
}

impl PushQueue {
    pub fn next_deadline(&self) -> Option<Duration> {
        (!self.sizes.is_empty()).then_some(self.ready_at)
    }

    fn insert(&mut self, now: Duration, key: Key, size: usize) {
        self.sizes.insert(key, size);
        self.expiry_times.push_back((now + MAX_QUEUE_TIME, key));
        self.byte_count += size;
    }

    fn pop(&mut self) -> Option<Push> {
        let ((_, push), size) = self.sizes.pop_first()?;
        self.byte_count -= size;
        if self.sizes.is_empty() {
            self.expiry_times.clear();
        }
        Some(push)
    }

    /// Returns the number of dropped entries.
    fn drop_expired(&mut self, now: Duration) -> usize {
        let entry_count = self.sizes.len();
        let expired_count = self.expiry_times.partition_point(|&(expires_at, _)| expires_at <= now);
        let excess_count = self.expiry_times.len().saturating_sub(MAX_PUSH_COUNT);
        for (_, key) in self.expiry_times.drain(..expired_count.max(excess_count)) {
            self.byte_count -= self.sizes.remove(&key).unwrap_or_default();
        }
        entry_count - self.sizes.len()
    }
}

fn advance_clock(virtual_clock: &mut Duration, now: Duration, cost: Duration) -> Duration {
    *virtual_clock = (*virtual_clock).clamp(now, now + MAX_QUEUE_TIME) + cost;
    *virtual_clock
}

impl Engine {
    pub(super) fn queue_push(&mut self, handle: Handle, message_size: usize, root_count: usize, child_count: usize) {
        let sender = self.table[handle].slot().sender;
        let byte_rate = self.roster.members[sender.index()].quota.bytes_per_second.max(1) as f64 * QUOTA_MULTIPLE;
        let cost = Duration::from_secs_f64(message_size as f64 / byte_rate);
        let virtual_clock = &mut self.peers[sender].push_finish_time;
        let finish_time = advance_clock(virtual_clock, self.now, cost);
        for (time, recipients, copy_count) in [
            (finish_time, Recipients::OtherRoots, root_count),
            (finish_time + ROOT_COPY_LEAD, Recipients::Children, child_count),
        ] {
            if copy_count > 0 {
                self.push_queue.insert(self.now, (time, (handle, recipients)), message_size * copy_count);
            }
        }
    }

    /// Returns the transport delay up to which pushes leave the queue.
    pub(super) fn get_max_push_transport_delay(&self) -> Duration {
        self.get_batch_interval() * 2 + TRANSPORT_QUEUE_MARGIN
    }

    pub(super) fn poll_pushes(&mut self) {
        self.counters.expired_pushes += self.push_queue.drop_expired(self.now) as u64;
        let max_delay = self.get_max_push_transport_delay();
        while self.estimate_transport_delay() < max_delay
            && let Some((handle, recipients)) = self.push_queue.pop()
        {
            self.push_entry(handle, recipients);
        }
        self.push_queue.ready_at = self.now + max_delay / 2;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn modest_sender_overtakes_a_flood_whose_remainder_expires() {
        let (mut queue, mut flood_clock, mut modest_clock) = (PushQueue::default(), Duration::ZERO, Duration::ZERO);
        for index in 0..5 {
            let finish_time = advance_clock(&mut flood_clock, Duration::ZERO, Duration::from_millis(100));
            queue.insert(Duration::ZERO, (finish_time, (Handle(index), Recipients::Children)), 1000);
        }
        let now = Duration::from_millis(150);
        let finish_time = advance_clock(&mut modest_clock, now, Duration::from_millis(1));
        queue.insert(now, (finish_time, (Handle(9), Recipients::Children)), 10);
        assert_eq!([(); 3].map(|()| queue.pop().unwrap().0), [0, 9, 1].map(Handle));
        assert_eq!((queue.drop_expired(MAX_QUEUE_TIME / 2), queue.byte_count), (0, 3000));
        assert_eq!((queue.drop_expired(MAX_QUEUE_TIME), queue.byte_count, queue.next_deadline()), (3, 0, None));
    }

    #[test]
    fn oldest_pushes_above_the_limit_are_dropped() {
        let mut queue = PushQueue::default();
        for index in 0..MAX_PUSH_COUNT as u32 + 2 {
            queue.insert(Duration::ZERO, (Duration::ZERO, (Handle(index), Recipients::Children)), 1);
        }
        assert_eq!((queue.drop_expired(Duration::ZERO), queue.byte_count), (2, MAX_PUSH_COUNT));
        assert_eq!(queue.pop(), Some((Handle(2), Recipients::Children)));
    }
}
