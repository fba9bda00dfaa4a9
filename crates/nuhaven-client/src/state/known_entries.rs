//! The entries that a follower has reported and not yet removed.

use std::collections::{BTreeMap, BTreeSet};

use crate::parse_unix_micros;
use crate::types::Delivery;

/// A sender id and a subject.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct EntryKey(u16, Option<String>);

impl EntryKey {
    pub fn new(record: &Delivery) -> Self {
        Self(record.sender_id, record.attributes.subject.clone())
    }
}

#[derive(Default)]
pub struct KnownEntries {
    /// Without payloads and headers.
    records: BTreeMap<EntryKey, Delivery>,
    by_expiry: BTreeSet<(u64, EntryKey)>,
}

fn get_expiry_item(record: &Delivery) -> Option<(u64, EntryKey)> {
    Some((parse_unix_micros(record.attributes.expires.as_ref()?)?, EntryKey::new(record)))
}

impl KnownEntries {
    pub fn list_keys(&self) -> BTreeSet<EntryKey> {
        self.records.keys().cloned().collect()
    }

    pub fn find_expired(&self, unix_micros: u64) -> Option<EntryKey> {
        self.by_expiry.first().filter(|(expires_micros, _)| *expires_micros <= unix_micros).map(|(_, key)| key.clone())
    }

    pub fn remove_entry(&mut self, key: &EntryKey) -> Option<Delivery> {
        let record = self.records.remove(key)?;
        get_expiry_item(&record).map(|item| self.by_expiry.remove(&item));
        Some(record)
    }

    /// Takes an entry of a complete answer, and returns whether it is new.
    pub fn replace_entry(&mut self, record: &Delivery) -> bool {
        let previous = self.remove_entry(&EntryKey::new(record));
        self.by_expiry.extend(get_expiry_item(record));
        self.records.insert(EntryKey::new(record), Delivery { payload: None, header: None, ..record.clone() });
        previous.is_none_or(|previous| previous.id != record.id)
    }

    /// Takes a record of the log. Returns false for one that leaves the filter without ending an entry.
    pub fn apply_record(&mut self, record: &Delivery) -> bool {
        if record.attributes.cancel || record.leaves_filter {
            return self.remove_entry(&EntryKey::new(record)).is_some() || !record.leaves_filter;
        }
        self.replace_entry(record);
        true
    }
}
