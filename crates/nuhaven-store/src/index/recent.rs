//! The bounded part of the closed segments' indexes that stays in memory. See `journal/slow-disks.md`.

use std::collections::{BTreeMap, VecDeque};

use super::{Key, MemoryIndex, word_filter::WordFilter};
use crate::entry::StoredEntry;
use crate::state::Segment;

/// With the active segment, this is 25 to 37 s of peak traffic.
pub const RECENT_SEGMENT_COUNT: usize = 2;
const MAX_LOADED_SEGMENT_COUNT: usize = 2;
/// A table is loaded after one lookup per this many of its entries, so loads read at most 37 KB per lookup.
const ENTRIES_PER_LOOKUP: u64 = 256;
const MAX_COUNTED_SEGMENT_COUNT: usize = 16;
const POSITIONS_PER_FILTER: u64 = 1 << 20;
/// 2 MiB, for about 0.5% of false positives in a full filter.
const FILTER_WORD_COUNT: usize = 1 << 18;
/// The filters cover about as many messages of the usual size as the default `max_bytes` holds.
const MAX_FILTER_COUNT: u64 = 4;

#[derive(Default)]
pub struct RecentIndexes {
    /// The last closed segments in ascending order, each with its first position.
    pub segments: VecDeque<(u64, MemoryIndex)>,
    pub key_filter: KeyFilter,
}

impl RecentIndexes {
    /// Adds the index of the next segment. Returns the evicted index, or an empty one.
    pub fn push_segment(&mut self, first_position: u64, index: MemoryIndex) -> MemoryIndex {
        if self.segments.is_empty() {
            self.key_filter.first_position = first_position;
        }
        self.segments.push_back((first_position, index));
        let is_full = self.segments.len() > RECENT_SEGMENT_COUNT;
        let Some((position, evicted)) = self.segments.pop_front_if(|_| is_full) else { return MemoryIndex::default() };
        self.key_filter.insert_entries(evicted.salt, position, evicted.iter_entries());
        evicted
    }
}

/// The indexes of the older segments in which peers have recently looked up many slots, as a catch-up does.
#[derive(Default)]
pub struct LoadedIndexes {
    /// In the order of loading, each with its first position.
    pub segments: VecDeque<(u64, MemoryIndex)>,
    /// By the first position of the segment.
    lookup_counts: BTreeMap<u64, u64>,
}

impl LoadedIndexes {
    /// Counts a lookup in `segment`, and returns whether to load its index.
    pub fn record_lookup(&mut self, segment: &Segment) -> bool {
        if self.lookup_counts.len() > MAX_COUNTED_SEGMENT_COUNT {
            self.lookup_counts.clear();
        }
        let count = self.lookup_counts.entry(segment.first_position).or_default();
        *count += 1;
        *count > segment.entry_count.div_ceil(ENTRIES_PER_LOOKUP)
    }

    pub fn push_segment(&mut self, first_position: u64, index: MemoryIndex) {
        self.lookup_counts.remove(&first_position);
        if self.segments.len() == MAX_LOADED_SEGMENT_COUNT {
            self.segments.pop_front();
        }
        self.segments.push_back((first_position, index));
    }
}

/// The idempotency keys from `first_position` up to the recent segments. A new key matches no index, so its lookup
/// would otherwise read a page of every run.
#[derive(Default)]
pub struct KeyFilter {
    pub first_position: u64,
    /// By position divided by [`POSITIONS_PER_FILTER`].
    filters: BTreeMap<u64, WordFilter>,
}

impl KeyFilter {
    /// The lowest position that the filter can cover.
    pub fn get_min_position(&self) -> u64 {
        let last_number = self.filters.last_key_value().map_or(0, |(number, _)| *number);
        last_number.saturating_sub(MAX_FILTER_COUNT - 1) * POSITIONS_PER_FILTER
    }

    /// `entries` start at `first_position`, and must adjoin the covered positions.
    pub fn insert_entries(&mut self, salt: u64, first_position: u64, entries: impl IntoIterator<Item = StoredEntry>) {
        for (position, entry) in (first_position..).zip(entries) {
            for key in entry.as_delivery().into_iter().flat_map(Key::list_keys).filter(|key| !key.is_unique()) {
                self.filters
                    .entry(position / POSITIONS_PER_FILTER)
                    .or_default()
                    .insert(key.compute_hash(salt), FILTER_WORD_COUNT);
            }
        }
        let min_position = self.get_min_position();
        self.filters.retain(|number, _| number * POSITIONS_PER_FILTER >= min_position);
        self.first_position = self.first_position.min(first_position).max(min_position);
    }

    pub fn may_contain(&self, hash: u64) -> bool {
        self.filters.values().any(|filter| filter.may_contain(hash))
    }
}

#[cfg(test)]
mod tests {
    use nuhaven_proto::types::{KeyHash, MemberId};

    use super::*;
    use crate::entry::StoredDelivery;

    #[test]
    fn key_filter_covers_the_newest_positions_within_its_bound() {
        let mut filter = KeyFilter::default();
        for number in 0..6 {
            let delivery = StoredDelivery { key_hash: Some(KeyHash([number; 16])), ..StoredDelivery::default() };
            filter.insert_entries(1, u64::from(number) * POSITIONS_PER_FILTER, [StoredEntry::Delivery(delivery)]);
        }
        let hashes = (0..7).map(|number| Key::Idempotency(MemberId(0), KeyHash([number; 16])).compute_hash(1));
        let results: Vec<_> = hashes.map(|hash| filter.may_contain(hash)).collect();
        assert_eq!(results, [false, false, true, true, true, true, false]);
        assert_eq!(filter.first_position, 2 * POSITIONS_PER_FILTER);
    }
}
