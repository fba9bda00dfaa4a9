//! Keeps the earlier ids and requests of an update while it is pending, and for the age limit after that, like its key.
//!
//! Nothing leads from an update to those entries of the key files, so all references that were
//! saved since its first one stay. See [`crate::key_file::KeyEntry::is_reference`]. Times are on the log's clock.

use std::collections::BTreeMap;

use nuhaven_proto::types::{KeyHash, MessageRef};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub struct ReferenceRetention {
    /// The pending updates that have a reference, by their idempotency key.
    pending: BTreeMap<KeyHash, PendingUpdate>,
    /// For the updates that are no longer pending: when the last one ended, by the time of their first reference.
    end_times: BTreeMap<u64, u64>,
}

#[derive(Serialize, Deserialize)]
struct PendingUpdate {
    first_reference_micros: u64,
    latest_copy: MessageRef,
}

impl ReferenceRetention {
    /// Records a reference to the pending message `copy`, whose idempotency key is `key_hash`.
    pub fn add_reference(&mut self, key_hash: KeyHash, copy: MessageRef, now_micros: u64) {
        let update = PendingUpdate { first_reference_micros: now_micros, latest_copy: copy };
        let update = self.pending.entry(key_hash).or_insert(update);
        update.latest_copy = update.latest_copy.max(copy);
    }

    /// Records that `copy` is delivered, has failed or is replaced. The reference to a replacement precedes this call.
    pub fn remove_copy(&mut self, key_hash: KeyHash, copy: MessageRef, now_micros: u64) {
        if self.pending.get(&key_hash).is_some_and(|update| update.latest_copy == copy)
            && let Some(update) = self.pending.remove(&key_hash)
        {
            self.end_times.insert(update.first_reference_micros, now_micros);
        }
    }

    /// Removes the updates that ended before `min_key_micros`. To bound the size of a checkpoint, it merges those whose
    /// first references are within `max_span_micros`.
    pub fn compact_end_times(&mut self, min_key_micros: u64, max_span_micros: u64) {
        for (first_micros, end_micros) in std::mem::take(&mut self.end_times) {
            match self.end_times.last_entry().filter(|last| first_micros - last.key() <= max_span_micros) {
                _ if end_micros < min_key_micros => {}
                Some(mut last) => *last.get_mut() = end_micros.max(*last.get()),
                None => _ = self.end_times.insert(first_micros, end_micros),
            }
        }
    }

    /// Returns the time before which references have expired. It is at most `min_key_micros`.
    pub fn get_min_micros(&self, min_key_micros: u64) -> u64 {
        let pending = self.pending.values().map(|update| update.first_reference_micros);
        pending.chain(self.end_times.keys().copied()).fold(min_key_micros, u64::min)
    }
}
