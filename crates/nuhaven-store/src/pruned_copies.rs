//! What the log remembers about pruned aliases.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::HashSet;
use nuhaven_proto::message::UpdateDigest;
use nuhaven_proto::storage::derive_content_key;
use nuhaven_proto::types::{KeyHash, MessageId, MessageRef, Slot};
use serde::{Deserialize, Serialize};

use crate::pruned_updates::{MAX_COPIES_PER_SENDER, PrunedUpdate, PrunedUpdates};
use crate::record::StoredEntry;
use crate::state::State;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrunedCopies {
    /// The aliases that a retained or future delivery may cite as `prev` or as a verified link.
    aliases: BTreeMap<Slot, PrunedAlias>,
    /// By [`Slot::chain`], the indexes of the aliases that end the pruned part of an incarnation.
    trailing_aliases: BTreeMap<Slot, Range<u32>>,
    /// Format 3 has these in place of [`PrunedUpdates`]. Empty once it is loaded.
    format_3_updates: BTreeMap<Slot, (MessageId, KeyHash, UpdateDigest)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct PrunedAlias {
    id: MessageId,
    duplicate_of: MessageId,
    /// No later entry cites it. `None` while it is its sender's last delivery.
    end_position: Option<u64>,
}

impl PrunedCopies {
    pub fn find_duplicate_of(&self, MessageRef { slot, id }: MessageRef) -> Option<MessageId> {
        self.aliases.get(&slot).filter(|alias| alias.id == id).map(|alias| alias.duplicate_of)
    }

    pub fn list_copies(&self, id: MessageId) -> (MessageId, Vec<MessageId>) {
        let original = self.aliases.values().find(|alias| alias.id == id).map_or(id, |alias| alias.duplicate_of);
        let aliases = self.aliases.values().filter(|alias| alias.duplicate_of == original);
        (original, aliases.map(|alias| alias.id).collect())
    }

    pub fn list_alias_ids(&self) -> impl Iterator<Item = MessageId> {
        self.aliases.values().map(|alias| alias.id)
    }

    pub fn list_alias_slots(&self) -> impl Iterator<Item = Slot> {
        self.aliases.keys().copied()
    }

    /// Format 3 has no timestamps, so the keys of its entries never expire.
    pub fn move_format_3_updates(&mut self, updates: &mut PrunedUpdates) {
        let entries = std::mem::take(&mut self.format_3_updates).into_iter();
        updates.apply_changes(entries.map(|(slot, (id, key_hash, digest))| {
            let content_key = derive_content_key(digest);
            (slot, Some(PrunedUpdate { id, key_hash, content_key, expires_at_micros: u64::MAX }))
        }));
    }

    /// See [`nuhaven_proto::storage::Storage::find_pruned_copy`].
    pub fn find_copy(&self, updates: &PrunedUpdates, slot: Slot, end: Slot) -> Option<(MessageId, bool)> {
        if let Some(alias) = self.aliases.get(&slot) {
            return Some((alias.duplicate_of, true));
        }
        let id = updates.get_id(slot)?;
        let mut aliases = self.aliases.range(Slot::range_of(slot.sender));
        Some((id, aliases.any(|(&alias_slot, alias)| alias_slot < end && alias.duplicate_of == id)))
    }

    /// Given the last pruned slot of an incarnation, returns its last pruned slot that is not an alias.
    pub fn skip_trailing_aliases(&self, last: Slot) -> Option<Slot> {
        let aliases = self.trailing_aliases.get(&last.chain()).filter(|indexes| indexes.contains(&last.index()));
        aliases.map_or(Some(last), |indexes| Some(last.with_index(indexes.start.checked_sub(1)?)))
    }

    /// Adds the aliases among `entries`, the oldest retained ones. It keeps those in `selected` whoever cites them.
    pub fn add_aliases(&mut self, state: &State, entries: &[StoredEntry], selected: &HashSet<Slot>) {
        for delivery in entries.iter().filter_map(StoredEntry::as_delivery) {
            let (MessageRef { slot, id }, Some(duplicate_of)) = (delivery.reference, delivery.notes.duplicate_of)
            else {
                continue;
            };
            insert_bounded(&mut self.aliases, slot, PrunedAlias { id, duplicate_of, end_position: None });
            let indexes = self.trailing_aliases.entry(slot.chain()).or_default();
            // A crash before the prune record makes the same entries arrive again.
            let is_adjacent = (indexes.start..=indexes.end).contains(&slot.index());
            *indexes = (if is_adjacent { indexes.start } else { slot.index() })..slot.end();
        }
        for last in entries.iter().map(StoredEntry::last_slot) {
            if self.trailing_aliases.get(&last.chain()).is_some_and(|indexes| indexes.end < last.end()) {
                self.trailing_aliases.remove(&last.chain());
            }
        }
        let positions = state.positions();
        self.aliases.retain(|&slot, alias| {
            state.log.frontier.get_chains(slot.sender).last().is_some_and(|chain| chain.last == slot)
                || selected.contains(&slot)
                || *alias.end_position.get_or_insert(positions.end) > positions.start + entries.len() as u64
        });
    }
}

/// The highest slots are kept.
fn insert_bounded<T>(map: &mut BTreeMap<Slot, T>, slot: Slot, value: T) {
    map.insert(slot, value);
    if let Some((&lowest, _)) = map.range(Slot::range_of(slot.sender)).nth_back(MAX_COPIES_PER_SENDER as usize) {
        map.remove(&lowest);
    }
}
