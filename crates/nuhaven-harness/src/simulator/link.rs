//! One direction of a node's access link: bandwidth, class priority and bounded queues.

use std::collections::BTreeMap;

use nuhaven_proto::types::{Class, MemberId};
use rustc_hash::FxHashMap;

use super::time::{Nanos, SECOND};

/// Bytes that one peer may have queued in each class. A packet beyond this is dropped.
const MAX_FLOW_BYTES: [u64; 5] = [256 << 10, 2 << 20, 8 << 20, 8 << 20, 4 << 20];
/// Bytes that all peers together may have queued in one class. Beyond this, only a peer with an empty queue may add one.
const MAX_CLASS_BYTES: u64 = 32 << 20;
/// A packet that has waited this long is dropped.
const MAX_QUEUE_TIME: Nanos = 3 * SECOND;

#[derive(Default)]
struct ClassQueue {
    /// Finish tag of the last completed packet, in bytes.
    virtual_time: u64,
    /// Finish tag of each peer's last packet. Cleared when the queue is empty.
    finish_tags: FxHashMap<MemberId, u64>,
    byte_count: u64,
}

struct Entry<T> {
    remaining_time: Nanos,
    expires_at: Nanos,
    size: u64,
    item: T,
}

/// A higher class preempts a lower one. Peers share a class by self-clocked fair queueing.
pub struct Link<T> {
    bytes_per_second: Option<u64>,
    /// Keyed by class, finish tag and peer; the first entry is in transmission.
    entries: BTreeMap<(Class, u64, MemberId), Entry<T>>,
    classes: [ClassQueue; 5],
    /// The time up to which transmission is subtracted from `remaining_time`.
    served_until: Nanos,
}

impl<T> Link<T> {
    /// `None` is an uncapped link.
    pub fn new(bytes_per_second: Option<u64>) -> Self {
        Self { bytes_per_second, entries: BTreeMap::new(), classes: Default::default(), served_until: 0 }
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.bytes_per_second);
    }

    /// Queues `item`, or returns false if its queue is full. `now` must not exceed [`Self::next_completion`], and
    /// `size` must be positive.
    pub fn push(&mut self, now: Nanos, peer: MemberId, class: Class, size: u64, item: T) -> bool {
        let queue = &mut self.classes[class as usize];
        let tag = queue.finish_tags.entry(peer).or_default();
        let backlog = tag.saturating_sub(queue.virtual_time);
        if backlog + size > MAX_FLOW_BYTES[class as usize] || (backlog > 0 && queue.byte_count + size > MAX_CLASS_BYTES)
        {
            return false;
        }
        *tag = queue.virtual_time + backlog + size;
        queue.byte_count += size;
        if let Some(mut first) = self.entries.first_entry() {
            first.get_mut().remaining_time -= now - self.served_until;
        }
        self.served_until = now;
        let remaining_time = self.bytes_per_second.map_or(0, |rate| size * SECOND / rate);
        self.entries
            .insert((class, *tag, peer), Entry { remaining_time, expires_at: now + MAX_QUEUE_TIME, size, item });
        true
    }

    /// The time at which the packet in transmission completes, or `Nanos::MAX`.
    pub fn next_completion(&self) -> Nanos {
        self.entries.first_key_value().map_or(Nanos::MAX, |(_, entry)| self.served_until + entry.remaining_time)
    }

    /// Removes the next packet that is complete at `now`.
    pub fn pop(&mut self, now: Nanos) -> Option<T> {
        let completion = self.next_completion();
        if completion > now {
            return None;
        }
        self.served_until = completion;
        let item = self.remove_first();
        while self.entries.first_key_value().is_some_and(|(_, entry)| entry.expires_at < completion) {
            self.remove_first();
        }
        item
    }

    fn remove_first(&mut self) -> Option<T> {
        let ((class, tag, _), entry) = self.entries.pop_first()?;
        let queue = &mut self.classes[class as usize];
        queue.virtual_time = tag;
        queue.byte_count -= entry.size;
        if queue.byte_count == 0 {
            queue.finish_tags.clear();
        }
        Some(entry.item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn drain_link(link: &mut Link<char>) -> Vec<(char, Nanos)> {
        std::iter::from_fn(|| {
            let time = link.next_completion();
            Some((link.pop(time)?, time / SECOND))
        })
        .collect()
    }

    #[test]
    fn higher_class_preempts_and_bandwidth_is_conserved() {
        let mut link = Link::new(Some(100));
        link.push(0, MemberId(0), Class::Pull, 1000, 'p');
        link.push(SECOND, MemberId(0), Class::Vote, 100, 'v');
        assert_eq!(drain_link(&mut link), [('v', 2), ('p', 11)]);
    }

    #[test]
    fn peers_share_a_class_and_have_separate_bounds() {
        let mut link = Link::new(Some(4 << 20));
        let accepted = [(0, 'a'), (0, 'b'), (0, 'c'), (1, 'd')]
            .map(|(peer, item)| link.push(0, MemberId(peer), Class::Push, 4 << 20, item));
        assert_eq!(accepted, [true, true, false, true]);
        assert_eq!(drain_link(&mut link), [('a', 1), ('d', 2), ('b', 3)]);
    }
}
