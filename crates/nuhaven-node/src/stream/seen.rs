//! Decides which entries of the log a client with a checkpoint has seen, at this node or another.
//!
//! A chain is recorded as a prefix, so that is one comparison of `origin_seq`. Two kinds of checkpoint entry stand for
//! further ones, which a node derives from its own chains: an entry with the `ancestors` mark, and one that names a carrier.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use nuhaven_client::types::{AncestorsMark, Checkpoint};
use nuhaven_proto::recorded::{FirstPrior, UpdateChain};
use nuhaven_proto::types::{MemberId, Slot};
use nuhaven_store::{Cursor, ReadError, Reader};

use super::ancestors::{Chains, contains_slot, get_range, is_format_1};
use super::chunk::SlotRange;
use super::delivery::StreamError;
use super::progress::convert_entry;

/// The entries of a checkpoint that a stream has not passed, and those that they stand for.
#[derive(Default)]
pub struct SeenSet {
    /// Sorted by slot, one per chain.
    entries: Vec<SeenEntry>,
    /// Every entry with `is_delivered` precedes this position.
    delivered_end: u64,
    /// The end of the log before the last search for such entries.
    scanned_end: u64,
    /// By sender, the highest entry that is not resolved. Nothing is known about the lower chains.
    unresolved_ends: BTreeMap<MemberId, Slot>,
    /// By sender, the highest chain at which the ancestry of a mark ends early. The mark covers all gaps below it.
    gap_ends: BTreeMap<MemberId, Slot>,
    /// The marks whose chains never arrived, as after all nodes were restored from backups. A term is partly random, so
    /// a lower chain may be older or newer than such a mark.
    lost_marks: BTreeSet<Slot>,
    accept_gap: bool,
}

#[derive(Clone, Copy)]
struct SeenEntry {
    last: Slot,
    is_delivered: bool,
    state: EntryState,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum EntryState {
    /// It covers only its own chain.
    Resolved,
    Carrier,
    Marked,
}

impl SeenSet {
    pub fn new(checkpoint: &Checkpoint, accept_gap: bool) -> Self {
        let entries = checkpoint.entries().map(|entry| {
            let last = convert_entry(entry);
            let state = match last.seq.is_carrier() {
                true => EntryState::Carrier,
                false if entry.ancestors => EntryState::Marked,
                false => EntryState::Resolved,
            };
            SeenEntry { last, is_delivered: false, state }
        });
        Self { entries: entries.collect(), accept_gap, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn get_memory_size(&self) -> usize {
        size_of_val(&self.entries[..])
            + (self.unresolved_ends.len() + self.gap_ends.len() + self.lost_marks.len()) * size_of::<Slot>()
    }

    pub fn list_slots(&self) -> Vec<Slot> {
        self.entries.iter().map(|entry| entry.last).collect()
    }

    pub fn contains(&self, slot: Slot) -> bool {
        self.find_unseen(slot.into()).is_none()
    }

    /// Returns the part of `slots` that no entry covers.
    pub fn find_unseen(&self, SlotRange { first_index, last }: SlotRange) -> Option<SlotRange> {
        let next_index = self.find_entry(last).map_or(0, |entry| entry.last.end());
        (next_index <= last.index()).then_some(SlotRange { first_index: first_index.max(next_index), last })
    }

    /// Returns the chain above `slot` at which the ancestry of a mark ends early. A recovering node may record a gap or an
    /// update in `slot` after that chain.
    pub fn find_unknown_chain(&self, slot: Slot) -> Option<Slot> {
        self.gap_ends.get(&slot.sender).copied().filter(|&end| slot < end)
    }

    /// Whether a mark is assumed to cover the entry that ends at `last`. For an update, that needs `accept_gap`.
    pub fn is_assumed(&self, last: Slot, is_gap: bool) -> bool {
        (is_gap || self.accept_gap) && self.find_unknown_chain(last).is_some()
    }

    /// Whether the node cannot tell if the checkpoint covers `slot`, which no entry names.
    pub fn is_uncertain(&self, slot: Slot) -> bool {
        self.is_unresolved(slot) || self.find_unknown_chain(slot).is_some()
    }

    /// Returns the error for a record below `chain`, at which the ancestry of a mark ends early.
    pub fn create_refusal(&self, chain: Slot) -> StreamError {
        if self.has_lost_mark(chain) { StreamError::LostAncestors(chain) } else { StreamError::UnknownAncestors(chain) }
    }

    /// Returns the mark that replaces the lost ones above `slot`, for a client that has just got that record or pruned range.
    pub fn replace_lost_marks(&mut self, slot: Slot) -> Option<AncestorsMark> {
        let lost_marks = self.lost_marks.extract_if(slot..=*Slot::range_of(slot.sender).end(), |_| true);
        let covers = Vec::from_iter(lost_marks.map(|mark| mark.seq.0));
        (!covers.is_empty()).then_some(AncestorsMark { sender_id: slot.sender.0, seq: slot.seq.0, covers })
    }

    fn has_lost_mark(&self, chain: Slot) -> bool {
        self.lost_marks.range(chain..).next().is_some_and(|mark| mark.chain() == chain)
    }

    pub fn count_unresolved_senders(&self) -> usize {
        self.unresolved_ends.len()
    }

    /// Whether an entry that the node cannot resolve yet may cover `slot`.
    pub fn is_unresolved(&self, slot: Slot) -> bool {
        self.unresolved_ends.get(&slot.sender).is_some_and(|end| slot < end.chain())
    }

    /// Adds the entries that marks and carriers stand for, as far as the log has their chains. It reads from the disk.
    ///
    /// With `is_expired`, the node no longer expects the missing chains. `is_selected` is the sender filter.
    pub fn resolve_entries(
        &mut self,
        reader: &Reader,
        is_expired: bool,
        is_selected: impl Fn(MemberId) -> bool,
    ) -> Result<(), StreamError> {
        let (mut entries, mut added_slots) = (self.entries.clone(), Vec::new());
        // By sender, the highest chain at which the ancestry of a resolved mark ends early.
        let mut unknown_chains = BTreeMap::<MemberId, Slot>::new();
        for entries in entries.chunk_by_mut(|first, second| first.last.sender == second.last.sender) {
            let sender = entries[0].last.sender;
            let (chains, mut traced_chains) = (LazyCell::new(|| Chains::read(reader, sender)), BTreeSet::new());
            for entry in entries {
                let is_resolved = match entry.state {
                    EntryState::Resolved => continue,
                    EntryState::Carrier if reader.contains_slot(entry.last) => {
                        added_slots.extend(list_carried_slots(reader, entry.last)?);
                        true
                    }
                    EntryState::Carrier => is_expired,
                    EntryState::Marked => {
                        let is_recorded = chains.find(entry.last).is_some();
                        let is_resolved = is_recorded || is_expired;
                        self.lost_marks.extend((is_expired && !is_recorded).then_some(entry.last));
                        let ancestry = chains.trace_new_ancestry(entry.last, &mut traced_chains);
                        added_slots.extend(ancestry.slots);
                        if let Some(chain) = ancestry.unknown_chain.filter(|_| is_resolved) {
                            let highest_chain = unknown_chains.entry(sender).or_insert(chain);
                            *highest_chain = chain.max(*highest_chain);
                        }
                        is_resolved
                    }
                };
                if is_resolved {
                    entry.state = EntryState::Resolved;
                }
            }
        }
        self.entries = entries;
        self.add_slots(added_slots);
        let unresolved = self.entries.iter().filter(|entry| entry.state != EntryState::Resolved);
        self.unresolved_ends = unresolved.map(|entry| (entry.last.sender, entry.last)).collect();

        // An honest sender's earlier updates are all ancestors. The node needs certainty only for a retained record, and
        // for anything below a lost mark.
        let mut pruned_slots = if unknown_chains.is_empty() { Vec::new() } else { reader.get_pruned_frontier().1 };
        pruned_slots.sort_unstable();
        let mut assumed_slots = Vec::new();
        for (sender, unknown_chain) in unknown_chains {
            // A client that accepts it gets the records and gaps again, because they may be new.
            let is_lost = self.has_lost_mark(unknown_chain);
            if self.accept_gap && is_lost {
                continue;
            }
            let pruned_slots = get_range(&pruned_slots, *Slot::range_of(sender).start()..unknown_chain);
            assumed_slots.extend_from_slice(pruned_slots);
            if self.find_unknown_chain(unknown_chain).is_none() {
                self.gap_ends.insert(sender, unknown_chain);
            }
            for chain in Chains::read(reader, sender).list_before(unknown_chain) {
                let is_unseen = !self.contains(chain.last) && !self.accept_gap && is_selected(sender);
                if is_unseen && (is_lost || !contains_slot(pruned_slots, chain.last) && has_records(reader, chain)?) {
                    return Err(self.create_refusal(unknown_chain));
                }
                assumed_slots.push(chain.last);
            }
        }
        self.add_slots(assumed_slots);
        Ok(())
    }

    /// Adds the gaps over carriers that precede a seen original, because those can have skipped only its ancestors.
    pub fn add_carrier_gaps(&mut self, reader: &Reader) {
        let originals = self.entries.iter().map(|entry| entry.last).filter(|last| !last.seq.is_carrier());
        let last_originals = BTreeMap::from_iter(originals.map(|last| (last.sender, last)));
        let mut slots = reader.get_end_frontier().1;
        slots.retain(|slot| slot.seq.is_carrier() && Some(slot) < last_originals.get(&slot.sender));
        self.add_slots(slots);
    }

    /// Returns whether resolving or removing entries may change the set. Both scan all entries.
    pub fn needs_update(&self, end: Cursor) -> bool {
        !self.unresolved_ends.is_empty()
            || self.entries.iter().any(|entry| entry.is_delivered || end.position() != self.scanned_end)
    }

    /// Removes the entries that the previous call found in the log, once `cursor` has passed them. Returns whether
    /// it has removed any.
    pub fn remove_passed_entries(&mut self, reader: &Reader, cursor: Cursor) -> bool {
        let old_count = self.entries.len();
        if cursor.position() >= self.delivered_end && self.unresolved_ends.is_empty() {
            self.entries.retain(|entry| !entry.is_delivered);
            self.entries.shrink_to_fit();
            self.scanned_end = reader.get_end_cursor().position();
            for entries in self.entries.chunk_by_mut(|first, second| first.last.sender == second.last.sender) {
                let chains = Chains::read(reader, entries[0].last.sender);
                for SeenEntry { last, is_delivered, .. } in entries {
                    *is_delivered =
                        chains.find(*last).is_some_and(|chain| chain.last >= *last) || reader.contains_slot(*last);
                }
            }
            self.delivered_end = reader.get_end_cursor().position();
        }
        self.entries.len() < old_count
    }

    fn find_entry(&self, slot: Slot) -> Option<&SeenEntry> {
        Some(&self.entries[self.entries.binary_search_by_key(&slot.chain(), |entry| entry.last.chain()).ok()?])
    }

    fn add_slots(&mut self, slots: Vec<Slot>) {
        let create_entry = |last| SeenEntry { last, is_delivered: false, state: EntryState::Resolved };
        self.entries.extend(slots.into_iter().map(create_entry));
        self.entries.sort_by_key(|entry| entry.last);
        self.entries.dedup_by(|higher, kept| {
            let is_same_chain = higher.last.chain() == kept.last.chain();
            if is_same_chain && higher.last > kept.last {
                *kept = SeenEntry { state: kept.state.max(higher.state), ..*higher };
            }
            is_same_chain
        });
        self.entries.shrink_to_fit();
    }
}

/// A chain of format 1 does not show whether it starts with a gap, so its last update decides.
fn has_records(reader: &Reader, chain: &UpdateChain) -> Result<bool, ReadError> {
    Ok(chain.first_prior != FirstPrior::Unknown
        || is_format_1(chain.last) && reader.find_position(chain.last)?.is_some())
}

/// Returns the last original of each chain that the carriers up to `carrier` name. A sender carries consecutive updates.
fn list_carried_slots(reader: &Reader, mut carrier: Slot) -> Result<Vec<Slot>, ReadError> {
    let mut slots = Vec::new();
    while let Some(origin) = reader.find_origin(carrier)? {
        slots.push(origin);
        let Some(index) = carrier.index().checked_sub(origin.end()) else { break };
        carrier = carrier.with_index(index);
    }
    Ok(slots)
}
