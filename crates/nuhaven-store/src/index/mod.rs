//! Indexes of the delivery log. All of them can be rebuilt from the segments.
//!
//! The active segment has a [`MemoryIndex`]. A closed segment has a [`table`] from positions to entries, and is
//! covered by a [`run`] from key hashes to positions. The [`recent`] ones also keep their [`MemoryIndex`].
//! Every segment has [`postings`] for searches.

mod attribute_terms;
mod item_table;
pub mod page;
pub mod postings;
pub mod recent;
pub mod run;
pub mod table;
pub mod terms;
pub mod word_filter;

use std::ops::Range;

use bytes::BufMut;
use nuhaven_proto::storage::DeliveryNotes;
use nuhaven_proto::types::{KeyHash, MemberId, MessageId, MessageRef, Slot};
use siphasher::sip::SipHasher13;

use self::{item_table::ItemTable, word_filter::WordFilter};
use crate::entry::{StoredDelivery, StoredEntry};
use crate::record::Location;

/// Bounds a [`MemoryIndex`] at about 4 MB. An entry's index must fit in [`INDEX_MASK`].
pub const MAX_SEGMENT_ENTRY_COUNT: u64 = 32_768;
/// A run stores positions in 48 bits.
pub const MAX_POSITION: u64 = 1 << 48;
/// The table, run and postings bytes of one entry with one link, apart from partly filled pages.
pub const INDEX_BYTES_PER_ENTRY: u64 = 224;
/// The bits that are zero in a key's hash.
const INDEX_MASK: u64 = 0xffff;
/// The number of entries by which a [`MemoryIndex`] grows at most.
const MAX_CAPACITY_STEP: usize = 4096;
const KEY_FILTER_WORD_COUNT: usize = 4096;
/// The slots of this many items stay in the first-level cache.
const MAX_PENDING_ITEM_COUNT: usize = 96;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Key {
    Slot(Slot),
    /// The id of a record's original.
    Id(MessageId),
    /// The slot of an original that a carrier has recorded.
    Carried(Slot),
    Idempotency(MemberId, KeyHash),
}

impl Key {
    pub fn is_unique(self) -> bool {
        !matches!(self, Self::Idempotency(..))
    }

    pub fn matches(self, entry: &StoredEntry) -> bool {
        entry.as_delivery().is_some_and(|delivery| Self::list_keys(delivery).any(|key| key == self))
    }

    /// Returns a hash in the upper 48 bits. The secret `salt` keeps senders from choosing keys that collide.
    pub fn compute_hash(self, salt: u64) -> u64 {
        let mut bytes = [0; size_of::<MessageId>()];
        let mut unused = &mut bytes[..];
        match self {
            Self::Slot(slot) => {
                unused.put_u64_le(slot.seq.0);
                unused.put_u16_le(slot.sender.0);
            }
            Self::Carried(slot) => {
                unused.put_u64_le(slot.seq.0);
                unused.put_u32_le(slot.sender.0.into());
            }
            Self::Id(id) => unused.put_slice(&id.0),
            Self::Idempotency(sender, key_hash) => {
                unused.put_slice(&key_hash.0);
                unused.put_u16_le(sender.0);
            }
        }
        let size = size_of::<MessageId>() - unused.len();
        SipHasher13::new_with_keys(salt, 0).hash(&bytes[..size]) & !INDEX_MASK
    }

    fn list_keys(delivery: &StoredDelivery) -> impl Iterator<Item = Self> + use<> {
        let (slot, record) = (delivery.reference.slot, delivery.get_record());
        let carried = record.filter(|_| delivery.carried.is_some()).map(|record| Self::Carried(record.slot));
        let idempotency = delivery.key_hash.map(|key_hash| Self::Idempotency(slot.sender, key_hash));
        [Some(Self::Slot(slot)), record.map(|record| Self::Id(record.id)), carried, idempotency].into_iter().flatten()
    }
}

/// A [`StoredEntry`] in under half of its size.
enum CompactEntry {
    /// A delivery of an original whose only note is `delivered_at_micros`.
    Delivery {
        reference: MessageRef,
        key_hash: Option<KeyHash>,
        location: Location,
        delivered_at_micros: u64,
    },
    Other(Box<StoredEntry>),
}

impl CompactEntry {
    fn new(entry: StoredEntry) -> Self {
        match entry {
            StoredEntry::Delivery(StoredDelivery {
                reference,
                carried: None,
                key_hash,
                location,
                notes:
                    DeliveryNotes {
                        delivered_at_micros,
                        is_late: false,
                        is_repeat: false,
                        duplicate_of: None,
                        is_possible_duplicate: false,
                        unverified_links: 0,
                        content_key: None,
                    },
            }) => Self::Delivery { reference, key_hash, location, delivered_at_micros },
            entry => Self::Other(Box::new(entry)),
        }
    }

    fn to_entry(&self) -> StoredEntry {
        match *self {
            Self::Delivery { reference, key_hash, location, delivered_at_micros } => {
                let notes = DeliveryNotes { delivered_at_micros, ..DeliveryNotes::default() };
                StoredEntry::Delivery(StoredDelivery { reference, carried: None, key_hash, location, notes })
            }
            Self::Other(ref entry) => StoredEntry::clone(entry),
        }
    }
}

/// The entries of one segment, and the first entry with each key.
#[derive(Default)]
pub struct MemoryIndex {
    salt: u64,
    entries: Vec<CompactEntry>,
    items: ItemTable,
    /// The idempotency keys in 32 KiB. Almost every lookup of one is for a new key.
    key_filter: WordFilter,
    /// The items whose slots in `items` are being prefetched.
    pending_items: Vec<u64>,
}

impl MemoryIndex {
    /// Removes all entries and keeps the allocations.
    pub fn reset(&mut self, salt: u64) {
        self.salt = salt;
        self.entries.clear();
        self.items.clear();
        self.key_filter.clear();
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = StoredEntry> {
        self.entries.iter().map(CompactEntry::to_entry)
    }

    pub fn list_entries(&self, indexes: Range<usize>) -> Vec<StoredEntry> {
        self.entries[indexes].iter().map(CompactEntry::to_entry).collect()
    }

    fn get_entry(&self, index: usize) -> StoredEntry {
        self.entries[index].to_entry()
    }

    /// Lookups find the entry after [`Self::insert_pending_items`].
    pub fn push(&mut self, entry: StoredEntry) {
        if self.pending_items.len() >= MAX_PENDING_ITEM_COUNT {
            self.insert_pending_items();
        }
        for key in entry.as_delivery().into_iter().flat_map(Key::list_keys) {
            let hash = key.compute_hash(self.salt);
            self.items.prefetch_slot(hash);
            if !key.is_unique() {
                self.key_filter.insert(hash, KEY_FILTER_WORD_COUNT);
            }
            self.pending_items.push(hash | self.entries.len() as u64);
        }
        if self.entries.len() == self.entries.capacity() {
            self.entries.reserve_exact(self.entries.len().min(MAX_CAPACITY_STEP));
        }
        self.entries.push(CompactEntry::new(entry));
    }

    pub fn insert_pending_items(&mut self) {
        for item in self.pending_items.drain(..) {
            let hash = item & !INDEX_MASK;
            let get_key = |index: usize| {
                let keys = self.entries[index].to_entry().as_delivery().map(Key::list_keys);
                keys.into_iter().flatten().find(|key| key.compute_hash(self.salt) == hash)
            };
            if self.items.find_indexes(hash).all(|index| get_key(index) != get_key((item & INDEX_MASK) as usize)) {
                self.items.insert(item);
            }
        }
    }

    /// Returns the first delivery with `key` and its position, given that of the segment's first entry.
    pub fn find_delivery(&self, key: Key, hash: u64, first_position: u64) -> Option<(u64, StoredDelivery)> {
        if !key.is_unique() && !self.key_filter.may_contain(hash) {
            return None;
        }
        let index = self.items.find_indexes(hash).find(|index| key.matches(&self.get_entry(*index)))?;
        Some((first_position + index as u64, self.get_entry(index).as_delivery()?.clone()))
    }

    /// Returns the items of a run in ascending order.
    pub fn list_items(&self, first_position: u64) -> impl Iterator<Item = run::Item> {
        let mut items: Vec<u64> = self.items.iter().collect();
        items.sort_unstable();
        items
            .into_iter()
            .map(move |item| run::Item { hash: item & !INDEX_MASK, position: first_position + (item & INDEX_MASK) })
    }
}
