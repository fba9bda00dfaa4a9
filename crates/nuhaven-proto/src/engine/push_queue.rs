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
/// By then the children have pulled the message, so a push would be a duplicate.
const MAX_QUEUE_TIME: Duration = Duration::from_millis(800);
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
}

impl Engine {
    pub(super) fn queue_push(&mut self, handle: Handle, message_size: usize, copy_count: usize) {
        let (sender, queue) = (self.table[handle].slot().sender, &mut self.push_queue);
        let byte_rate = self.roster.members[sender.index()].quota.bytes_per_second.max(1) as f64 * QUOTA_MULTIPLE;
        let finish_time = &mut self.peers[sender].push_finish_time;
        *finish_time = (*finish_time).clamp(self.now, self.now + MAX_QUEUE_TIME)
            + Duration::from_secs_f64(message_size as f64 / byte_rate);
        queue.sizes.insert((*finish_time, handle), message_size * copy_count);
        queue.expiry_times.push_back((self.now + MAX_QUEUE_TIME, (*finish_time, handle)));
        queue.byte_count += message_size * copy_count;
    }

    pub(super) fn poll_pushes(&mut self) {
        let (now, queue) = (self.now, &mut self.push_queue);
        while let Some((_, key)) = queue.expiry_times.pop_front_if(|(expires_at, _)| *expires_at <= now) {
            if let Some(size) = queue.sizes.remove(&key) {
                queue.byte_count -= size;
                self.counters.expired_pushes += 1;
            }
        }
        let max_delay = self.settings.batch_interval * 2 + TRANSPORT_QUEUE_MARGIN;
        while self.estimate_transport_delay() < max_delay
            && let Some(((_, handle), size)) = self.push_queue.sizes.pop_first()
        {
            self.push_queue.byte_count -= size;
            self.push_entry(handle);
        }
        self.push_queue.ready_at = now + max_delay / 2;
        if self.push_queue.sizes.is_empty() {
            self.push_queue.expiry_times.clear();
        }
    }
}
