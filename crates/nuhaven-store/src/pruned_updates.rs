//! The identities of pruned deliveries, by which the engine recognizes a copy that it delivers later.
//!
//! A sender signs the end of one incarnation again as the start of a later one. Either copy can be decided at any time
//! after the other, so the log remembers the deliveries nearest to those ends, within a share of each checkpoint.

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BTreeSet};

use nuhaven_proto::frontier::Frontier;
use nuhaven_proto::message::{Header, compute_fallback_digest};
use nuhaven_proto::storage::derive_content_key;
use nuhaven_proto::types::{KeyHash, MessageId, MessageRef, Slot};
use serde::{Deserialize, Serialize};

use crate::StoreError;
use crate::record::{StoredDelivery, StoredEntry};
use crate::shared::Shared;
use crate::state::State;

/// Bounds what one sender can add to each selection, and thereby to every checkpoint.
pub const MAX_COPIES_PER_SENDER: u32 = 256;
/// Each of the two selections of deliveries without a stored copy takes at most the segment size divided by this, and at
/// most `MAX_BOUNDARY_BYTES`.
const BOUNDARY_DIVISOR: u64 = 16;
const MAX_BOUNDARY_BYTES: u64 = 4 << 20;
const MAX_ENCODED_ENTRY_SIZE: u64 = 87;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrunedUpdate {
    pub id: MessageId,
    pub key_hash: KeyHash,
    /// From [`compute_fallback_digest`] if the header was damaged or unreadable.
    pub content_key: KeyHash,
    /// Its timestamp plus the age limit. A later message with a higher timestamp reuses an expired key.
    pub expires_at_micros: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct PrunedUpdates {
    updates: BTreeMap<Slot, PrunedUpdate>,
    /// By [`Slot::chain`], the incarnations that have discarded messages, or that their sender has left at a roster change.
    forks: BTreeMap<Slot, Fork>,
}

/// The indexes of an incarnation that its sender may have signed again, and that another roster change may decide.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Fork {
    first_index: u32,
    /// One more than the highest index of a discarded message.
    discarded_end: u32,
}

/// `None` removes the entry of a slot.
pub type PrunedUpdateChanges = Vec<(Slot, Option<PrunedUpdate>)>;

impl PrunedUpdates {
    /// Records the delivery of `first`, which opens an incarnation after `prev`.
    pub fn record_fork(&mut self, first: Slot, prev: Slot) {
        if prev.seq.roster_version() < first.seq.roster_version() {
            self.extend_fork(prev, prev.end(), 0);
        }
    }

    /// Ignores an incarnation without deliveries, because a sender can open any number of those.
    pub fn record_discard(&mut self, frontier: &Frontier, slot: Slot) {
        if let Some(chain) = frontier.get_chain(slot) {
            self.extend_fork(slot, chain.last.end(), slot.end());
        }
    }

    fn extend_fork(&mut self, slot: Slot, first_index: u32, discarded_end: u32) {
        let fork = self.forks.entry(slot.chain()).or_insert(Fork { first_index, discarded_end });
        (fork.first_index, fork.discarded_end) =
            (first_index.min(fork.first_index), discarded_end.max(fork.discarded_end));
    }

    /// Returns whether `delivered` may repeat a message that this node has discarded, and has not delivered since.
    fn may_repeat_discarded(&self, frontier: &Frontier, delivered: Slot) -> bool {
        let earlier = self.forks.range(*Slot::range_of(delivered.sender).start()..delivered.chain());
        let mut distances = earlier
            .rev()
            .map_while(|(&chain, fork)| Some((chain, fork, count_deliveries_between(frontier, chain, delivered)?)));
        distances.any(|(chain, fork, distance)| {
            frontier.get_next_index(chain) < fork.discarded_end && fork.first_index + distance < fork.discarded_end
        })
    }

    pub fn get_id(&self, slot: Slot) -> Option<MessageId> {
        self.updates.get(&slot).map(|update| update.id)
    }

    /// See [`nuhaven_proto::storage::Storage::list_pruned_updates`].
    pub fn list_candidates(&self, header: &Header) -> Vec<(MessageRef, KeyHash)> {
        let (slot, key_hash) = (header.slot(), header.key_hash());
        let updates = self.updates.range(Slot::range_of(slot.sender)).filter(|(_, update)| update.key_hash == key_hash);
        let candidates = updates.filter(|&(&other, update)| match slot.chain().cmp(&other.chain()) {
            Ordering::Less => true,
            Ordering::Equal => false,
            Ordering::Greater => header.timestamp_micros() <= update.expires_at_micros,
        });
        candidates.map(|(&slot, update)| (MessageRef { slot, id: update.id }, update.content_key)).collect()
    }

    pub fn apply_changes(&mut self, changes: impl IntoIterator<Item = (Slot, Option<PrunedUpdate>)>) {
        for (slot, update) in changes {
            match update {
                Some(update) => self.updates.insert(slot, update),
                None => self.updates.remove(&slot),
            };
        }
    }

    /// Returns the changes that leave only the first copies in `selected`, once `entries` are pruned.
    pub fn compute_changes(
        shared: &Shared,
        entries: &[StoredEntry],
        selected: &BTreeSet<Slot>,
        max_age_micros: u64,
    ) -> Result<PrunedUpdateChanges, StoreError> {
        let state = shared.state.read();
        let removed = state.log.pruned_updates.updates.keys().filter(|slot| !selected.contains(slot));
        let mut changes: PrunedUpdateChanges = removed.map(|&slot| (slot, None)).collect();
        drop(state);
        let is_added = |delivery: &&StoredDelivery| {
            delivery.notes.duplicate_of.is_none() && selected.contains(&delivery.reference.slot)
        };
        let added = entries.iter().filter_map(StoredEntry::as_delivery).filter(is_added);
        let requests = Vec::from_iter(added.clone().map(|delivery| (delivery.reference, delivery.location)));
        let mut unread = BTreeMap::from_iter(added.map(|delivery| (delivery.reference.slot, delivery)));
        let mut add_update = |delivery: &StoredDelivery, digest, timestamp_micros: u64| {
            let update = PrunedUpdate {
                id: delivery.reference.id,
                key_hash: delivery.key_hash,
                content_key: derive_content_key(digest),
                expires_at_micros: timestamp_micros.saturating_add(max_age_micros),
            };
            changes.push((delivery.reference.slot, Some(update)));
        };
        for header in shared.load_headers(&requests)? {
            let link_ids = header.links().map(|link| Ok(shared.find_duplicate_of(link)?.unwrap_or(link.id)));
            let digest = header.compute_update_digest(link_ids.collect::<Result<Vec<_>, StoreError>>()?);
            if let Some(delivery) = unread.remove(&header.slot()) {
                add_update(delivery, digest, header.timestamp_micros());
            }
        }
        if !unread.is_empty() {
            let segment = shared.state.read().retained_segments()[0];
            for (slot, micros) in shared.scan_timestamps(&segment)? {
                let Some(delivery) = unread.get(&slot) else { continue };
                let payload_size = (delivery.location.get_size(true) - delivery.location.get_size(false)) as usize;
                add_update(delivery, compute_fallback_digest(delivery.key_hash, payload_size, micros), micros);
            }
        }
        Ok(changes)
    }
}

/// Selects the deliveries to remember, among the remembered ones and `entries`. It includes aliases, because the two
/// copies of a reply have equal digests only if the aliases that they cite are resolved.
pub fn select_remembered_slots(state: &State, entries: &[StoredEntry], segment_size: u64) -> BTreeSet<Slot> {
    let (log, mut open_ends) = (&state.log, BTreeMap::new());
    for slot in log.open_versions.messages().map(|(reference, _)| reference.slot) {
        open_ends.entry(slot.chain()).and_modify(|end| *end = slot.end().max(*end)).or_insert(slot.end());
    }
    let mut slots: Vec<_> = (entries.iter().filter_map(StoredEntry::as_delivery))
        .map(|delivery| delivery.reference.slot)
        .chain(log.pruned_updates.updates.keys().copied())
        .chain(log.updates.pruned_copies.list_alias_slots())
        .collect();
    slots.sort_unstable();
    slots.dedup();
    let sender_count =
        Vec::from_iter(log.frontier.chains().map(|chain| chain.last.sender)).chunk_by(|a, b| a == b).count();
    let entry_count = (segment_size / BOUNDARY_DIVISOR).min(MAX_BOUNDARY_BYTES) / MAX_ENCODED_ENTRY_SIZE;
    let boundary_count = (entry_count as usize / sender_count.max(1)).min(MAX_COPIES_PER_SENDER as usize);
    let mut selected = BTreeSet::new();
    for slots in slots.chunk_by(|slot, next| slot.sender == next.sender) {
        let get_open_distance = |slot| get_open_copy_distance(&log.frontier, &open_ends, slot);
        selected.extend(select_nearest(slots, MAX_COPIES_PER_SENDER as usize, get_open_distance));
        // An entry of format 3 would hide an equal update however long after its key has expired.
        let can_expire =
            |slot| log.pruned_updates.updates.get(&slot).is_none_or(|update| update.expires_at_micros < u64::MAX);
        let get_distance = |slot| get_boundary_distance(&log.frontier, slot).filter(|_| can_expire(slot));
        selected.extend(select_nearest(slots, boundary_count, get_distance));
        let copies = slots.iter().rev().filter(|&&slot| log.pruned_updates.may_repeat_discarded(&log.frontier, slot));
        selected.extend(copies.take(boundary_count));
    }
    selected
}

fn select_nearest(
    slots: &[Slot],
    max_count: usize,
    get_distance: impl Fn(Slot) -> Option<u32>,
) -> impl Iterator<Item = Slot> {
    let mut ranked = Vec::from_iter(slots.iter().filter_map(|&slot| Some((get_distance(slot)?, Reverse(slot)))));
    ranked.sort_unstable();
    ranked.into_iter().take(max_count).map(|(_, Reverse(slot))| slot)
}

fn count_successors(frontier: &Frontier, delivered: Slot) -> u32 {
    frontier.get_next_index(delivered).saturating_sub(delivered.end())
}

/// Counts the deliveries after the incarnation `chain` and before `delivered`. `None` if they are too many for copies.
fn count_deliveries_between(frontier: &Frontier, chain: Slot, delivered: Slot) -> Option<u32> {
    let chains = frontier.get_chains(delivered.sender);
    let later = &chains[chains.partition_point(|other| other.last.chain() <= chain)..];
    let lengths = later.iter().take_while(|other| other.last < delivered).map(|other| other.last.end());
    let mut counts = std::iter::once(delivered.index()).chain(lengths);
    counts.try_fold(0, |sum, count| Some(sum + count).filter(|&sum| sum < MAX_COPIES_PER_SENDER))
}

/// Returns the distance to the nearer end of the incarnation, weighted so that the later incarnations keep more slots.
fn get_boundary_distance(frontier: &Frontier, delivered: Slot) -> Option<u32> {
    let chains = frontier.get_chains(delivered.sender);
    let weight = chains.len() - chains.partition_point(|chain| chain.last < delivered);
    let distance = delivered.index().min(count_successors(frontier, delivered));
    (distance < MAX_COPIES_PER_SENDER).then(|| (distance + 1).saturating_mul(weight as u32))
}

/// Returns the number of deliveries between `delivered` and stored messages of another incarnation that may repeat it.
/// `open_ends` has the end of the undelivered messages of each chain.
fn get_open_copy_distance(frontier: &Frontier, open_ends: &BTreeMap<Slot, u32>, delivered: Slot) -> Option<u32> {
    let distances = open_ends.range(Slot::range_of(delivered.sender)).filter_map(|(&open_chain, &open_end)| {
        match open_chain.cmp(&delivered.chain()) {
            Ordering::Less => count_deliveries_between(frontier, open_chain, delivered),
            Ordering::Equal => None,
            Ordering::Greater => Some(count_successors(frontier, delivered))
                .filter(|&count| count < open_end && frontier.get_next_index(open_chain) < MAX_COPIES_PER_SENDER),
        }
    });
    distances.min().filter(|&distance| distance < MAX_COPIES_PER_SENDER)
}
