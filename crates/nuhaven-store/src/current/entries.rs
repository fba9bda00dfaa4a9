//! One sender's entries, by `seq`. They lie in one array, which a query scans without a cache miss for each.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use nuhaven_proto::types::Seq;
use slab::Slab;

use super::table::IndexEntry;

/// The array grows by this fraction. If it doubled, every sender could leave half of its array unused.
const GROWTH_DIVISOR: usize = 8;

#[derive(Default)]
pub struct Entries {
    indexes: BTreeMap<Seq, u32>,
    slab: Slab<IndexEntry>,
}

impl Entries {
    pub fn get(&self, seq: Seq) -> Option<&IndexEntry> {
        self.slab.get(*self.indexes.get(&seq)? as usize)
    }

    /// No entry may have its `seq` yet.
    pub fn insert(&mut self, entry: IndexEntry) {
        if self.slab.len() == self.slab.capacity() {
            self.slab.reserve_exact(self.slab.len() / GROWTH_DIVISOR + 1);
        }
        self.indexes.insert(entry.seq, self.slab.insert(entry) as u32);
    }

    pub fn remove(&mut self, seq: Seq) -> Option<IndexEntry> {
        Some(self.slab.remove(self.indexes.remove(&seq)? as usize))
    }

    /// In ascending order.
    pub fn iter_range(&self, range: impl RangeBounds<Seq>) -> impl DoubleEndedIterator<Item = &IndexEntry> {
        self.indexes.range(range).map(|(_, &index)| &self.slab[index as usize])
    }

    pub fn iter_unordered(&self) -> impl Iterator<Item = &IndexEntry> {
        self.slab.iter().map(|(_, entry)| entry)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn array_takes_at_most_190_bytes_per_entry() {
        let (mut entries, entry) = (Entries::default(), postcard::from_bytes::<IndexEntry>(&[0; 128]).unwrap());
        for count in 1..=2000 {
            entries.insert(IndexEntry { seq: Seq(count as u64), ..entry.clone() });
            let byte_count = entries.slab.capacity() * size_of::<IndexEntry>();
            assert!(byte_count <= 190 * count, "byte_count {byte_count} for {count} entries");
        }
    }
}
