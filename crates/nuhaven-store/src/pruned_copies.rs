//! What the log remembers about pruned copies of updates that were signed more than once.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Range;

use nuhaven_proto::frontier::Frontier;
use nuhaven_proto::message::UpdateDigest;
use nuhaven_proto::types::{KeyHash, MemberId, MessageId, MessageRef, Slot};
use serde::{Deserialize, Serialize};

use crate::StoreError;
use crate::record::StoredEntry;
use crate::shared::{MAX_READ_MESSAGE_COUNT, Shared};
use crate::state::State;

/// Bounds what one sender can add to each list, and thereby to every checkpoint. The highest slots are kept.
const MAX_COPIES_PER_SENDER: u32 = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrunedCopies {
    /// The aliases that a retained or future delivery may cite as `prev` or as a verified link.
    aliases: BTreeMap<Slot, PrunedAlias>,
    /// By [`Slot::chain`], the indexes of the aliases that end the pruned part of an incarnation.
    trailing_aliases: BTreeMap<Slot, Range<u32>>,
    /// The deliveries for which [`may_have_open_copy`] holds.
    updates: BTreeMap<Slot, (MessageId, KeyHash, UpdateDigest)>,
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

    pub fn find_update(&self, sender: MemberId, key_hash: KeyHash) -> Option<(MessageRef, UpdateDigest)> {
        let mut updates = self.updates.range(Slot::range_of(sender));
        updates
            .rfind(|(_, update)| update.1 == key_hash)
            .map(|(&slot, &(id, _, digest))| (MessageRef { slot, id }, digest))
    }

    /// See [`nuhaven_proto::storage::Storage::find_pruned_copy`].
    pub fn find_copy(&self, slot: Slot, end: Slot) -> Option<(MessageId, bool)> {
        if let Some(alias) = self.aliases.get(&slot) {
            return Some((alias.duplicate_of, true));
        }
        let (id, ..) = *self.updates.get(&slot)?;
        let mut aliases = self.aliases.range(Slot::range_of(slot.sender));
        Some((id, aliases.any(|(&alias_slot, alias)| alias_slot < end && alias.duplicate_of == id)))
    }

    /// Given the last pruned slot of an incarnation, returns its last pruned slot that is not an alias.
    pub fn skip_trailing_aliases(&self, last: Slot) -> Option<Slot> {
        let aliases = self.trailing_aliases.get(&last.chain()).filter(|indexes| indexes.contains(&last.index()));
        aliases.map_or(Some(last), |indexes| Some(last.with_index(indexes.start.checked_sub(1)?)))
    }

    /// Returns the value after `entries`, the oldest retained ones, are pruned.
    pub fn compute_after_pruning(shared: &Shared, entries: &[StoredEntry]) -> Result<Self, StoreError> {
        let segment = shared.state.read().retained_segments()[0];
        let has_aliases =
            entries.iter().filter_map(StoredEntry::as_delivery).any(|delivery| delivery.notes.duplicate_of.is_some());
        // Format 1 sets `duplicate_of` for an equal idempotency key alone.
        if has_aliases && !shared.read_format_version(&segment).is_ok_and(|version| version > 1) {
            return Ok(shared.state.read().log.updates.pruned_copies.clone());
        }
        let state = shared.state.read();
        let mut copies = state.log.updates.pruned_copies.clone();
        let mut open_ends = BTreeMap::new();
        for slot in state.log.open_versions.messages().map(|(reference, _)| reference.slot) {
            open_ends.entry(slot.chain()).and_modify(|end| *end = slot.end().max(*end)).or_insert(slot.end());
        }
        let may_have_copy = |slot| may_have_open_copy(&state.log.frontier, &open_ends, slot);
        copies.add_aliases(&state, entries, may_have_copy);
        copies.updates.retain(|&slot, _| may_have_copy(slot));
        let requests: Vec<_> = (entries.iter().filter_map(StoredEntry::as_delivery))
            .filter(|delivery| delivery.notes.duplicate_of.is_none() && may_have_copy(delivery.reference.slot))
            .map(|delivery| (delivery.reference, delivery.location))
            .collect();
        drop(state);
        for loaded in
            requests.chunks(MAX_READ_MESSAGE_COUNT).flat_map(|chunk| shared.load_messages(chunk, false)).flatten()
        {
            let header = loaded.header();
            let link_ids = header.links().map(|link| Ok(shared.find_duplicate_of(link)?.unwrap_or(link.id)));
            let digest = header.compute_update_digest(link_ids.collect::<Result<Vec<_>, StoreError>>()?);
            insert_bounded(&mut copies.updates, header.slot(), (header.id(), header.key_hash(), digest));
        }
        Ok(copies)
    }

    fn add_aliases(&mut self, state: &State, entries: &[StoredEntry], may_have_copy: impl Fn(Slot) -> bool) {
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
                || may_have_copy(slot)
                || *alias.end_position.get_or_insert(positions.end) > positions.start + entries.len() as u64
        });
    }
}

/// Copies start an incarnation, and their originals end an earlier one. `open_ends` has the end of the undelivered
/// messages of each chain.
fn may_have_open_copy(frontier: &Frontier, open_ends: &BTreeMap<Slot, u32>, delivered: Slot) -> bool {
    let successor_count = frontier.get_next_index(delivered).saturating_sub(delivered.end());
    open_ends.range(Slot::range_of(delivered.sender)).any(|(&chain, &open_end)| match chain.cmp(&delivered.chain()) {
        Ordering::Less => delivered.index() < MAX_COPIES_PER_SENDER,
        Ordering::Equal => false,
        Ordering::Greater => {
            frontier.get_next_index(chain) < MAX_COPIES_PER_SENDER
                && successor_count < open_end.min(MAX_COPIES_PER_SENDER)
        }
    })
}

fn insert_bounded<T>(map: &mut BTreeMap<Slot, T>, slot: Slot, value: T) {
    map.insert(slot, value);
    if let Some((&lowest, _)) = map.range(Slot::range_of(slot.sender)).nth_back(MAX_COPIES_PER_SENDER as usize) {
        map.remove(&lowest);
    }
}
