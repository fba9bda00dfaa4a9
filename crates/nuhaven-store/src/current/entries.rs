//! One sender's entries, by `seq`. They lie in one array, which a query scans without a cache miss for each.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use nuhaven_proto::types::Seq;
use slab::Slab;

use super::table::IndexEntry;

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
        self.indexes.insert(entry.seq, self.slab.insert(entry) as u32);
    }

    pub fn remove(&mut self, seq: Seq) -> Option<IndexEntry> {
        Some(self.slab.remove(self.indexes.remove(&seq)? as usize))
    }

    /// In ascending order.
    pub fn iter_range(&self, range: impl RangeBounds<Seq>) -> impl Iterator<Item = &IndexEntry> {
        self.indexes.range(range).map(|(_, &index)| &self.slab[index as usize])
    }

    pub fn iter_unordered(&self) -> impl Iterator<Item = &IndexEntry> {
        self.slab.iter().map(|(_, entry)| entry)
    }
}
