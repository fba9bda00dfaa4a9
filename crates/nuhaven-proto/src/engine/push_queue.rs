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
/// A sender's virtual clock advances by the time that a message takes at this multiple of its quota's byte rate.
const QUOTA_MULTIPLE: f64 = 2.0;

/// A virtual finish time and the entry.
type Key = (Duration, Handle);

#[derive(Default)]
pub struct PushQueue {
    /// The size of all copies of each message. Each table entry is queued at most once.
    sizes: BTreeMap<Key, usize>,
    expiry_times: VecDeque<(Duration, Key)>,
    pub byte_count: usize,
    ready_at: Duration,
}

impl PushQueue {
    pub fn next_deadline(&self) -> Option<Duration> {
        (!self.sizes.is_empty()).then_some(self.ready_at)
    }

    /// Advances the sender's `virtual_clock` by `cost`, and queues the entry at that time.
    fn push(&mut self, now: Duration, virtual_clock: &mut Duration, cost: Duration, handle: Handle, size: usize) {
        *virtual_clock = (*virtual_clock).clamp(now, now + MAX_QUEUE_TIME) + cost;
        self.sizes.insert((*virtual_clock, handle), size);
        self.expiry_times.push_back((now + MAX_QUEUE_TIME, (*virtual_clock, handle)));
        self.byte_count += size;
    }

    fn pop(&mut self) -> Option<Handle> {
        let ((_, handle), size) = self.sizes.pop_first()?;
        self.byte_count -= size;
        if self.sizes.is_empty() {
            self.expiry_times.clear();
        }
        Some(handle)
    }

    /// Returns the number of dropped entries.
    fn drop_expired(&mut self, now: Duration) -> usize {
        let entry_count = self.sizes.len();
        while let Some((_, key)) = self.expiry_times.pop_front_if(|(expires_at, _)| *expires_at <= now) {
            self.byte_count -= self.sizes.remove(&key).unwrap_or_default();
        }
        entry_count - self.sizes.len()
    }
}

impl Engine {
    pub(super) fn queue_push(&mut self, handle: Handle, message_size: usize, copy_count: usize) {
        let sender = self.table[handle].slot().sender;
        let byte_rate = self.roster.members[sender.index()].quota.bytes_per_second.max(1) as f64 * QUOTA_MULTIPLE;
        let cost = Duration::from_secs_f64(message_size as f64 / byte_rate);
        let virtual_clock = &mut self.peers[sender].push_finish_time;
        self.push_queue.push(self.now, virtual_clock, cost, handle, message_size * copy_count);
    }

    pub(super) fn poll_pushes(&mut self) {
        self.counters.expired_pushes += self.push_queue.drop_expired(self.now) as u64;
        let max_delay = self.get_batch_interval() * 2 + TRANSPORT_QUEUE_MARGIN;
        while self.estimate_transport_delay() < max_delay
            && let Some(handle) = self.push_queue.pop()
        {
            self.push_entry(handle);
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
            queue.push(Duration::ZERO, &mut flood_clock, Duration::from_millis(100), Handle(index), 1000);
        }
        queue.push(Duration::from_millis(150), &mut modest_clock, Duration::from_millis(1), Handle(9), 10);
        assert_eq!([(); 3].map(|()| queue.pop().unwrap().0), [0, 9, 1]);
        assert_eq!((queue.drop_expired(MAX_QUEUE_TIME / 2), queue.byte_count), (0, 3000));
        assert_eq!((queue.drop_expired(MAX_QUEUE_TIME), queue.byte_count, queue.next_deadline()), (3, 0, None));
    }
}
