//! Finds the nodes that leave out records which others have sent.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::tally::{Key, TIMEOUT_TICKS};

/// Bounds the memory for a node that is down or slow.
const MAX_AWAITED_COUNT: usize = 65_536;

/// The records that one node has yet to send, each with the tick at which the others had.
///
/// Nothing that the node says, such as that it lags, extends the timeout, because a liar would say it.
#[derive(Default)]
pub struct AwaitedRecords(BTreeMap<Key, u64>);

impl AwaitedRecords {
    pub fn insert(&mut self, tick: u64, key: Key) {
        if self.0.len() < MAX_AWAITED_COUNT {
            self.0.entry(key).or_insert(tick);
        }
    }

    pub fn remove_range(&mut self, keys: RangeInclusive<Key>) {
        self.0.extract_if(keys, |_, _| true).for_each(drop);
    }

    /// Removes the overdue records, and returns the first.
    pub fn take_overdue(&mut self, tick: u64) -> Option<Key> {
        self.0.extract_if(.., |_, start_tick| tick >= *start_tick + TIMEOUT_TICKS).map(|(key, _)| key).min()
    }
}
