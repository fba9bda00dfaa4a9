//! The values of [`nuhaven_proto::storage::Record::Entry`], and their changes since a [`crate::checkpoint::Snapshot`].

use std::collections::BTreeMap;

use bytes::Bytes;
use nuhaven_proto::storage::EntryKey;

/// Approximate size of a key and of a value's length.
const OVERHEAD_SIZE: u64 = 8;

pub type ValueMap = BTreeMap<EntryKey, Bytes>;
/// `None` removes the value.
pub type ValueChange = (EntryKey, Option<Bytes>);

#[derive(Default)]
pub struct Values {
    current: ValueMap,
    /// The contents of the last complete snapshot.
    saved: ValueMap,
    size: u64,
}

impl Values {
    pub fn from_snapshot(saved: ValueMap) -> Self {
        Self { size: saved.values().map(get_stored_size).sum(), current: saved.clone(), saved }
    }

    pub fn current(&self) -> &ValueMap {
        &self.current
    }

    /// The space for both copies of the current values.
    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn apply_change(&mut self, (key, value): ValueChange) {
        self.size += value.as_ref().map_or(0, get_stored_size);
        let previous = match value {
            Some(value) => self.current.insert(key, value),
            None => self.current.remove(&key),
        };
        self.size -= previous.as_ref().map_or(0, get_stored_size);
    }

    pub fn list_changes(&self) -> Vec<ValueChange> {
        let removed = self.saved.keys().filter(|key| !self.current.contains_key(key)).map(|key| (*key, None));
        let changed = self.current.iter().filter(|(key, value)| self.saved.get(key) != Some(value));
        removed.chain(changed.map(|(key, value)| (*key, Some(value.clone())))).collect()
    }

    /// Returns the space for the changes in a checkpoint, and for the obsolete values in the snapshot.
    pub fn measure_changes(&self) -> u64 {
        let changes = self.list_changes();
        changes
            .iter()
            .filter_map(|(key, value)| value.as_ref().or_else(|| self.saved.get(key)))
            .map(get_stored_size)
            .sum()
    }

    /// Records that the last complete snapshot has the current values.
    pub fn mark_saved(&mut self) {
        self.saved = self.current.clone();
    }
}

pub fn get_stored_size(value: &Bytes) -> u64 {
    2 * (value.len() as u64 + OVERHEAD_SIZE)
}
