//! The most recently written messages, by ascending log offset. Reading one costs no system call, copy or hash.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use nuhaven_proto::message::Message;

/// The cache holds twice the size of the open messages, so that a message is still in it when it is delivered.
const CACHE_BYTES: RangeInclusive<u64> = 12 << 20..=20 << 20;

#[derive(Default)]
pub struct MessageCache {
    /// Separate from `messages`, so that a search reads few cache lines.
    offsets: VecDeque<u64>,
    messages: VecDeque<Message>,
    size: usize,
    max_size: usize,
}

impl MessageCache {
    /// Adds messages by ascending log offset, while `open_bytes` of messages are undelivered.
    pub fn push_messages(&mut self, open_bytes: u64, messages: impl Iterator<Item = (u64, Message)>) {
        let max_size = (2 * open_bytes).clamp(*CACHE_BYTES.start(), *CACHE_BYTES.end());
        // The limit falls slowly, because a commit that delivers many messages precedes the reads of all of them.
        self.max_size = (max_size as usize).max(self.max_size / 16 * 15);
        messages.for_each(|(offset, message)| self.push(offset, message));
    }

    fn push(&mut self, offset: u64, message: Message) {
        self.size += Self::get_cost(&message);
        self.offsets.push_back(offset);
        self.messages.push_back(message);
        self.evict_before(0);
    }

    pub fn get(&self, offset: u64) -> Option<&Message> {
        self.messages.get(self.offsets.binary_search(&offset).ok()?)
    }

    /// Evicts the messages below `min_offset`, and the oldest ones that exceed `max_size`.
    pub fn evict_before(&mut self, min_offset: u64) {
        while self.offsets.pop_front_if(|offset| *offset < min_offset || self.size > self.max_size).is_some()
            && let Some(message) = self.messages.pop_front()
        {
            self.size -= Self::get_cost(&message);
        }
    }

    fn get_cost(message: &Message) -> usize {
        message.bytes().len() + 2 * size_of::<Message>()
    }
}
