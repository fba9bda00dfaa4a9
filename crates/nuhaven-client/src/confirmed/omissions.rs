//! Finds the nodes that leave out records which others have sent. It does no I/O, and time is an input.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::tally::Key;

/// Twice the lag that a healthy node may have.
pub const OMISSION_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the memory for a node that is down or slow.
const MAX_AWAITED_COUNT: usize = 65_536;

/// The records that one node has yet to send.
#[derive(Default)]
pub struct AwaitedRecords(BTreeMap<Key, Instant>);

impl AwaitedRecords {
    pub fn insert(&mut self, now: Instant, key: Key) {
        if self.0.len() < MAX_AWAITED_COUNT {
            self.0.entry(key).or_insert(now);
        }
    }

    pub fn remove(&mut self, key: Key) {
        self.0.remove(&key);
    }

    /// Handles a record or gap of the node. Returns the first record that the node has thereby omitted.
    pub fn record_range(&mut self, sender_id: u16, first_seq: u64, last_seq: u64) -> Option<Key> {
        let passed = self.0.extract_if((sender_id, 0)..=(sender_id, last_seq), |_, _| true);
        passed.map(|(key, _)| key).min().filter(|&(_, seq)| seq < first_seq)
    }

    /// Handles the node's statement that it has sent everything. Removes the overdue records, and returns the first.
    pub fn take_overdue(&mut self, now: Instant) -> Option<Key> {
        self.0.extract_if(.., |_, since| now >= *since + OMISSION_TIMEOUT).map(|(key, _)| key).min()
    }
}
