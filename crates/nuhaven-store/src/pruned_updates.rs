//! The identities of pruned deliveries, by which the engine recognizes a copy that it delivers later.
//!
//! A sender signs the end of one incarnation again as the start of a later one. Either copy can be decided at any time
//! after the other, so the log remembers the deliveries nearest to those ends, within a share of its size limit.
//! The snapshot has them once they are too many for each checkpoint, which then has only the changes.

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashSet, HashSetExt};
use nuhaven_proto::MAX_OUTBOX_MESSAGES;
use nuhaven_proto::frontier::Frontier;
use nuhaven_proto::message::{Header, UpdateDigest, compute_fallback_digest};
use nuhaven_proto::storage::derive_content_key;
use nuhaven_proto::types::{KeyHash, MessageId, MessageRef, Slot};
use serde::{Deserialize, Serialize};

use crate::StoreError;
use crate::record::{StoredDelivery, StoredEntry};
use crate::shared::Shared;
use crate::state::State;

/// Bounds the aliases of one sender, the deliveries that its stored messages select, and the candidates for one message.
pub const MAX_COPIES_PER_SENDER: u32 = 256;
/// The deliveries without a stored copy take at most the size limit divided by this, and at most `MAX_BOUNDARY_BYTES`.
const BOUNDARY_DIVISOR: u64 = 32;
const MAX_BOUNDARY_BYTES: u64 = 8 << 20;
/// A sender signs its pending messages again, so no copy is further from an end of its incarnation.
const MAX_DISTANCE: u32 = MAX_OUTBOX_MESSAGES as u32;
pub const MAX_ENCODED_ENTRY_SIZE: u64 = 87;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrunedUpdate {
    pub id: MessageId,
    pub key_hash: KeyHash,
    /// From [`compute_fallback_digest`] if the header was damaged or unreadable.
    pub content_key: KeyHash,
    /// Its timestamp plus the age limit. A later message with a higher timestamp reuses an expired key.
    pub expires_at_micros: u64,
}

#[derive(Default)]
pub struct PrunedUpdates {
    updates: BTreeMap<Slot, PrunedUpdate>,
    slots_by_key: BTreeSet<(KeyHash, Slot)>,
    /// The slots that are in either `updates` or the last complete snapshot, but not in both.
    changed_slots: BTreeSet<Slot>,
    /// By [`Slot::chain`], the incarnations that have discarded messages, or that their sender has left at a roster change.
    forks: BTreeMap<Slot, Fork>,
}

/// The part of [`PrunedUpdates`] that a checkpoint of format 4 or later has.
#[derive(Default, Serialize, Deserialize)]
pub struct CheckpointUpdates {
    /// Those that the snapshot lacks.
    added: BTreeMap<Slot, PrunedUpdate>,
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
    /// Takes the entries of a snapshot, and the results of [`Self::list_changes`] for it.
    pub fn from_snapshot(
        entries: Vec<(Slot, PrunedUpdate)>,
        CheckpointUpdates { added, forks }: CheckpointUpdates,
        removed: Vec<Slot>,
    ) -> Self {
        let mut updates = Self { forks, ..Self::default() };
        updates.apply_changes(entries.into_iter().map(|(slot, update)| (slot, Some(update))));
        updates.changed_slots.clear();
        updates.apply_changes(removed.into_iter().map(|slot| (slot, None)));
        updates.apply_changes(added.into_iter().map(|(slot, update)| (slot, Some(update))));
        updates
    }

    /// Returns what a checkpoint adds to the last complete snapshot, and the slots that it removes from it.
    pub fn list_changes(&self) -> (CheckpointUpdates, Vec<Slot>) {
        let added = self.changed_slots.iter().filter_map(|slot| Some((*slot, *self.updates.get(slot)?))).collect();
        let removed = self.changed_slots.iter().filter(|slot| !self.updates.contains_key(slot));
        (CheckpointUpdates { added, forks: self.forks.clone() }, removed.copied().collect())
    }

    pub fn list_entries(&self) -> Vec<(Slot, PrunedUpdate)> {
        self.updates.iter().map(|(&slot, &update)| (slot, update)).collect()
    }

    /// Records that the last complete snapshot has the present [`Self::list_entries`].
    pub fn clear_changes(&mut self) {
        self.changed_slots.clear();
    }

    pub fn count_entries(&self) -> u64 {
        self.updates.len() as u64
    }

    pub fn count_changes(&self) -> u64 {
        self.changed_slots.len() as u64
    }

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

    /// Returns the end of the indexes of `chain` that may repeat a message that this node has discarded, and has not
    /// delivered since.
    fn find_repeated_end(&self, frontier: &Frontier, chain: Slot) -> u32 {
        let earlier = self.forks.range(*Slot::range_of(chain.sender).start()..chain).rev();
        let distances =
            earlier.map_while(|(&other, fork)| Some((other, fork, count_deliveries_between(frontier, other, chain)?)));
        let undelivered = distances.filter(|(other, fork, _)| frontier.get_next_index(*other) < fork.discarded_end);
        let ends = undelivered.map(|(_, fork, distance)| {
            fork.discarded_end.saturating_sub(fork.first_index).min(MAX_DISTANCE).saturating_sub(distance)
        });
        ends.max().unwrap_or(0)
    }

    pub fn get_id(&self, slot: Slot) -> Option<MessageId> {
        self.updates.get(&slot).map(|update| update.id)
    }

    /// See [`nuhaven_proto::storage::Storage::list_pruned_updates`].
    pub fn list_candidates(&self, slot: Slot, key_hash: KeyHash, timestamp_micros: u64) -> Vec<(MessageRef, KeyHash)> {
        let (min_slot, max_slot) = Slot::range_of(slot.sender).into_inner();
        let slots = self.slots_by_key.range((key_hash, min_slot)..=(key_hash, max_slot));
        let latest_slots = Vec::from_iter(slots.rev().take(MAX_COPIES_PER_SENDER as usize));
        let updates = latest_slots.into_iter().rev().map(|(_, other)| (other, &self.updates[other]));
        let candidates = updates.filter(|&(&other, update)| match slot.chain().cmp(&other.chain()) {
            Ordering::Less => true,
            Ordering::Equal => false,
            Ordering::Greater => timestamp_micros <= update.expires_at_micros,
        });
        candidates.map(|(&slot, update)| (MessageRef { slot, id: update.id }, update.content_key)).collect()
    }

    /// See [`nuhaven_proto::storage::Storage::find_unreadable_original`]. Apart from the content, the id hashes the slot,
    /// the `prev`, and a timestamp of which the entry has the millisecond.
    pub fn find_unreadable_original(
        &self,
        frontier: &Frontier,
        header: &Header,
        max_age_micros: u64,
    ) -> Option<MessageRef> {
        let candidates = self.list_candidates(header.slot(), header.key_hash(), header.timestamp_micros());
        let (original, micros) = candidates.into_iter().rev().find_map(|(original, content_key)| {
            let micros = self.updates[&original.slot].expires_at_micros.checked_sub(max_age_micros)?;
            let digest = compute_fallback_digest(header.key_hash(), header.payload_size(), micros);
            (derive_content_key(digest) == content_key).then_some((original, micros))
        })?;
        let prev = match original.slot.index().checked_sub(1).map(|index| original.slot.with_index(index)) {
            Some(slot) => self.get_id(slot).map(|id| MessageRef { slot, id }),
            None => (frontier.chains_of(original.slot.sender).rfind(|chain| chain.last < original.slot))
                .and_then(|chain| Some(MessageRef { slot: chain.last, id: chain.last_id? })),
        };
        let is_repetition = |prev| header.is_repetition_of(original, prev, micros..micros.saturating_add(1000));
        (is_repetition(prev) || prev.is_some() && is_repetition(None)).then_some(original)
    }

    pub fn apply_changes(&mut self, changes: impl IntoIterator<Item = (Slot, Option<PrunedUpdate>)>) {
        for (slot, update) in changes {
            let previous = match update {
                Some(update) => self.updates.insert(slot, update),
                None => self.updates.remove(&slot),
            };
            if let Some(previous) = previous {
                self.slots_by_key.remove(&(previous.key_hash, slot));
            }
            self.slots_by_key.extend(update.map(|update| (update.key_hash, slot)));
            if previous.is_some() != update.is_some() && !self.changed_slots.remove(&slot) {
                self.changed_slots.insert(slot);
            }
        }
    }

    /// Returns the changes that leave only the first copies in `selected`, once `entries` are pruned.
    /// `scanned` has the digests and timestamps of the headers that need no read.
    pub fn compute_changes(
        shared: &Shared,
        entries: &[StoredEntry],
        selected: &HashSet<Slot>,
        scanned: &BTreeMap<Slot, (UpdateDigest, u64)>,
        max_age_micros: u64,
    ) -> Result<PrunedUpdateChanges, StoreError> {
        let state = shared.state.read();
        let removed = state.log.pruned_updates.updates.keys().filter(|slot| !selected.contains(slot));
        let mut changes: PrunedUpdateChanges = removed.map(|&slot| (slot, None)).collect();
        drop(state);
        let added = entries.iter().filter_map(StoredEntry::as_delivery).filter(|delivery| is_added(delivery, selected));
        let (mut requests, mut unread) = (Vec::new(), BTreeMap::new());
        let mut add_update = |delivery: &StoredDelivery, digest, timestamp_micros: u64| {
            let update = PrunedUpdate {
                id: delivery.reference.id,
                key_hash: delivery.key_hash,
                content_key: derive_content_key(digest),
                expires_at_micros: timestamp_micros.saturating_add(max_age_micros),
            };
            changes.push((delivery.reference.slot, Some(update)));
        };
        for delivery in added {
            if let Some(&(digest, timestamp_micros)) = scanned.get(&delivery.reference.slot) {
                add_update(delivery, digest, timestamp_micros);
            } else {
                requests.push((delivery.reference, delivery.location));
                unread.insert(delivery.reference.slot, delivery);
            }
        }
        for header in shared.load_headers(&requests)? {
            let digest = compute_update_digest(shared, &header)?;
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

/// Returns whether pruning adds an entry for `delivery`, given the result of [`select_remembered_slots`].
pub fn is_added(delivery: &StoredDelivery, selected: &HashSet<Slot>) -> bool {
    delivery.notes.duplicate_of.is_none() && selected.contains(&delivery.reference.slot)
}

/// Resolves the links of `header` that cite an alias.
pub fn compute_update_digest(shared: &Shared, header: &Header) -> Result<UpdateDigest, StoreError> {
    let link_ids = header.links().map(|link| Ok(shared.find_duplicate_of(link)?.unwrap_or(link.id)));
    Ok(header.compute_update_digest(link_ids.collect::<Result<Vec<_>, StoreError>>()?))
}

/// Selects the deliveries to remember, among the remembered ones and `entries`. It includes aliases, because the two
/// copies of a reply have equal digests only if the aliases that they cite are resolved.
pub fn select_remembered_slots(state: &State, entries: &[StoredEntry], max_bytes: u64) -> HashSet<Slot> {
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
    // An entry of format 3 would hide an equal update however long after its key has expired.
    let permanent = log.pruned_updates.updates.iter().filter(|(_, update)| update.expires_at_micros == u64::MAX);
    let permanent_slots = HashSet::from_iter(permanent.map(|(&slot, _)| slot));
    let (mut selected, mut ranked) = (HashSet::with_capacity(slots.len()), Vec::new());
    for slots in slots.chunk_by(|slot, next| slot.sender == next.sender) {
        let (mut open_distances, mut boundary_distances, mut copies) = (Vec::new(), Vec::new(), Vec::new());
        // This runs for every pruned segment, and so up to 100 times per second in a catch-up with a small size limit.
        for slots in slots.chunk_by(|slot, next| slot.chain() == next.chain()) {
            let distances = ChainDistances::new(&log.frontier, &open_ends, slots[0].chain());
            let repeated_end = log.pruned_updates.find_repeated_end(&log.frontier, slots[0].chain());
            for &slot in slots {
                let add_slot = |distance| (distance, Reverse(slot));
                open_distances.extend(distances.get_open_copy_distance(slot).map(add_slot));
                let distance = distances.get_boundary_distance(slot).filter(|_| !permanent_slots.contains(&slot));
                boundary_distances.extend(distance.map(add_slot));
                copies.extend((slot.index() < repeated_end).then_some(slot));
            }
        }
        selected.extend(sort_by_distance(open_distances).take(MAX_COPIES_PER_SENDER as usize));
        ranked.extend(sort_by_distance(boundary_distances).enumerate().chain(copies.into_iter().rev().enumerate()));
    }
    // Each sender gets an equal share, and those that need more divide what the others leave.
    ranked.sort_unstable();
    let max_count =
        selected.len() + ((max_bytes / BOUNDARY_DIVISOR).min(MAX_BOUNDARY_BYTES) / MAX_ENCODED_ENTRY_SIZE) as usize;
    for (_, slot) in ranked {
        if selected.len() < max_count {
            selected.insert(slot);
        }
    }
    selected
}

fn sort_by_distance(mut distances: Vec<(u32, Reverse<Slot>)>) -> impl Iterator<Item = Slot> {
    distances.sort_unstable();
    distances.into_iter().map(|(_, Reverse(slot))| slot)
}

/// Counts the deliveries between the incarnations `earlier` and `later`. `None` if they are too many for copies.
fn count_deliveries_between(frontier: &Frontier, earlier: Slot, later: Slot) -> Option<u32> {
    let chains = frontier.get_chains(later.sender);
    let following = &chains[chains.partition_point(|other| other.last.chain() <= earlier)..];
    let mut lengths = following.iter().take_while(|other| other.last < later).map(|other| other.last.end());
    lengths.try_fold(0, |sum, count| Some(sum + count).filter(|&sum| sum < MAX_DISTANCE))
}

/// The inputs of the distances that all delivered slots of one incarnation share.
struct ChainDistances {
    next_index: u32,
    /// The number of its sender's delivered incarnations from this one on.
    weight: u32,
    /// The deliveries between it and the nearest earlier incarnation with stored messages.
    earlier_open_distance: Option<u32>,
    /// The highest end of the stored messages among the later incarnations that may still start with copies.
    later_open_end: u32,
}

impl ChainDistances {
    /// `open_ends` has the end of the undelivered messages of each chain.
    fn new(frontier: &Frontier, open_ends: &BTreeMap<Slot, u32>, chain: Slot) -> Self {
        let (chains, open) = (frontier.get_chains(chain.sender), open_ends.range(Slot::range_of(chain.sender)));
        let earlier = open.clone().rfind(|&(&other, _)| other < chain);
        let later = open.filter(|&(&other, _)| other > chain && frontier.get_next_index(other) < MAX_COPIES_PER_SENDER);
        Self {
            next_index: frontier.get_next_index(chain),
            weight: (chains.len() - chains.partition_point(|other| other.last < chain)) as u32,
            earlier_open_distance: earlier.and_then(|(&other, _)| count_deliveries_between(frontier, other, chain)),
            later_open_end: later.map(|(_, &end)| end).max().unwrap_or(0),
        }
    }

    fn count_successors(&self, delivered: Slot) -> u32 {
        self.next_index.saturating_sub(delivered.end())
    }

    /// Returns the distance to the nearer end of the incarnation, weighted so that the later incarnations keep more slots.
    fn get_boundary_distance(&self, delivered: Slot) -> Option<u32> {
        let distance = delivered.index().min(self.count_successors(delivered));
        (distance < MAX_DISTANCE).then(|| (distance + 1).saturating_mul(self.weight))
    }

    /// Returns the number of deliveries between `delivered` and stored messages of another incarnation that may repeat it.
    fn get_open_copy_distance(&self, delivered: Slot) -> Option<u32> {
        let earlier = self.earlier_open_distance.map(|distance| distance + delivered.index());
        let later = Some(self.count_successors(delivered)).filter(|&count| count < self.later_open_end);
        earlier.into_iter().chain(later).min().filter(|&distance| distance < MAX_COPIES_PER_SENDER)
    }
}
