//! A hash table with linear probing. Unlike a library's, it can prefetch: a table has left the cache between two syncs.

use nuhaven_proto::prefetch::prefetch_value;

use super::INDEX_MASK;

/// No entry has the index [`INDEX_MASK`].
const EMPTY_SLOT: u64 = u64::MAX;

/// Each item is a key's salted hash plus the index of its entry.
pub struct ItemTable {
    /// Its length is a power of two, and at least a quarter of it is empty.
    slots: Vec<u64>,
    item_count: usize,
}

impl Default for ItemTable {
    fn default() -> Self {
        Self { slots: vec![EMPTY_SLOT; 4], item_count: 0 }
    }
}

impl ItemTable {
    pub fn clear(&mut self) {
        self.slots.fill(EMPTY_SLOT);
        self.item_count = 0;
    }

    pub fn prefetch_slot(&self, hash: u64) {
        prefetch_value(&self.slots[self.get_home_index(hash)]);
    }

    pub fn insert(&mut self, item: u64) {
        if self.item_count == self.slots.len() / 4 * 3 {
            let larger = Self { slots: vec![EMPTY_SLOT; 2 * self.slots.len()], item_count: 0 };
            std::mem::replace(self, larger).iter().for_each(|item| self.insert(item));
        }
        let index = self.iter_probe_indexes(item).find(|index| self.slots[*index] == EMPTY_SLOT);
        self.slots[index.expect("the table has an empty slot")] = item;
        self.item_count += 1;
    }

    /// Returns the entry indexes of the items with `hash`.
    pub fn find_indexes(&self, hash: u64) -> impl Iterator<Item = usize> {
        let items = self.iter_probe_indexes(hash).map(|index| self.slots[index]).take_while(|item| *item != EMPTY_SLOT);
        items.filter(move |item| item & !INDEX_MASK == hash).map(|item| (item & INDEX_MASK) as usize)
    }

    pub fn iter(&self) -> impl Iterator<Item = u64> {
        self.slots.iter().copied().filter(|item| *item != EMPTY_SLOT)
    }

    fn get_home_index(&self, hash: u64) -> usize {
        (hash >> (u64::BITS - self.slots.len().trailing_zeros())) as usize
    }

    fn iter_probe_indexes(&self, hash: u64) -> impl Iterator<Item = usize> {
        (self.get_home_index(hash)..).map(|index| index & (self.slots.len() - 1))
    }
}
