//! The `ancestors` mark, which lets one checkpoint entry cover its sender's earlier chains.
//!
//! The first update of a chain names its `prior`, so every node that has the chain derives the same ancestors. Only a
//! stable first update is marked, because other nodes may never get any other.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use nuhaven_client::types::{AncestorsMark, Checkpoint};
use nuhaven_proto::recorded::{FirstPrior, UpdateChain};
use nuhaven_proto::types::{MemberId, Seq, Slot};
use nuhaven_store::Reader;

use super::progress::{MAX_ENTRIES_PER_LINE, convert_entry};

/// The chains of originals of one sender in this log, in ascending order.
pub struct Chains(Vec<UpdateChain>);

/// What a node knows about the history of a chain.
pub struct Ancestry {
    /// The last ancestor in each earlier chain, in descending order.
    pub slots: Vec<Slot>,
    /// The chain at which the list ends early, because this log lacks its first update.
    pub unknown_chain: Option<Slot>,
}

impl Chains {
    pub fn read(reader: &Reader, sender: MemberId) -> Self {
        Self(reader.list_update_chains(sender))
    }

    pub fn find(&self, slot: Slot) -> Option<&UpdateChain> {
        Some(&self.0[self.0.binary_search_by_key(&slot.chain(), |chain| chain.last.chain()).ok()?])
    }

    pub fn list_before(&self, slot: Slot) -> &[UpdateChain] {
        &self.0[..self.0.partition_point(|chain| chain.last < slot.chain())]
    }

    /// Returns the `prior` of the first update in the chain of `slot`, which is `Some(None)` if it has none.
    ///
    /// A chain of message format 1 has none at any node, because the logs of earlier releases do not store it.
    fn find_first_prior(&self, slot: Slot) -> Option<Option<Slot>> {
        match self.find(slot)?.first_prior {
            _ if is_format_1(slot) => Some(None),
            FirstPrior::Update(seq) => Some(Some(Slot { seq, ..slot }).filter(|prior| *prior < slot.chain())),
            FirstPrior::Absent => Some(None),
            FirstPrior::Unknown => None,
        }
    }

    fn has_ancestors(&self, slot: Slot) -> bool {
        self.find_first_prior(slot).flatten().is_some()
    }

    fn trace_ancestry(&self, slot: Slot) -> Ancestry {
        self.trace_new_ancestry(slot, &mut BTreeSet::new())
    }

    /// Ends at a chain in `traced_chains`, to which it adds the others. Any number of marks thus visits each chain once.
    pub fn trace_new_ancestry(&self, mut slot: Slot, traced_chains: &mut BTreeSet<Slot>) -> Ancestry {
        let mut slots = Vec::new();
        loop {
            match self.find_first_prior(slot) {
                Some(Some(prior)) if traced_chains.insert(slot.chain()) => slot = prior,
                Some(_) => return Ancestry { slots, unknown_chain: None },
                None => return Ancestry { slots, unknown_chain: Some(slot.chain()) },
            }
            slots.push(slot);
        }
    }
}

pub fn is_format_1(slot: Slot) -> bool {
    slot.seq.incarnation() < Seq::MIN_TERM
}

/// Creates the marks for one client.
#[derive(Default)]
pub struct Compactor {
    /// The highest chain of each sender that the client has marked.
    marks: BTreeMap<MemberId, Slot>,
    /// The sorted entries of the request that are below `marks` or name a carrier.
    old_entries: Vec<Slot>,
    /// By sender, the highest chain whose first update and retained ancestors the client has.
    candidates: BTreeMap<MemberId, Slot>,
    unsent: Vec<AncestorsMark>,
}

impl Compactor {
    /// `is_seen` has the client's messages, including the ancestors of its marks.
    pub fn new(reader: &Reader, checkpoint: &Checkpoint, is_seen: impl Fn(Slot) -> bool) -> Self {
        let marked_chains =
            checkpoint.entries().filter(|entry| entry.ancestors).map(|entry| convert_entry(entry).chain());
        let mut compactor =
            Self { marks: marked_chains.map(|chain| (chain.sender, chain)).collect(), ..Self::default() };
        let slots = Vec::from_iter(checkpoint.entries().map(convert_entry));
        for slots in slots.chunk_by(|first, second| first.sender == second.sender).filter(|slots| slots.len() > 1) {
            let (chains, mark) = (Chains::read(reader, slots[0].sender), compactor.marks.get(&slots[0].sender));
            compactor.old_entries.extend(slots.iter().filter(|&slot| Some(slot) < mark || slot.seq.is_carrier()));
            if let Some(&chain) = slots.iter().rfind(|&&slot| chains.has_ancestors(slot))
                && chains.trace_ancestry(chain).slots.into_iter().all(&is_seen)
            {
                compactor.candidates.insert(chain.sender, chain.chain());
            }
        }
        compactor
    }

    pub fn get_memory_size(&self) -> usize {
        let slot_count = self.marks.len() + self.old_entries.capacity() + self.candidates.len();
        slot_count * size_of::<Slot>() + self.unsent.iter().map(|mark| size_of_val(&mark.covers[..])).sum::<usize>()
    }

    pub fn has_candidates(&self) -> bool {
        !self.candidates.is_empty()
    }

    /// Notes that the stream has passed the first entries of the chains of `slots`, which is sorted.
    pub fn add_chains(&mut self, reader: &Reader, slots: &[Slot]) {
        for slots in slots.chunk_by(|first, second| first.sender == second.sender) {
            let (sender, chains) = (slots[0].sender, Chains::read(reader, slots[0].sender));
            let chain = slots.iter().rfind(|&&slot| chains.has_ancestors(slot)).map(|slot| slot.chain());
            if let Some(chain) = chain
                && Some(&chain) > self.marks.get(&sender).max(self.candidates.get(&sender))
            {
                self.candidates.insert(sender, chain);
            }
        }
    }

    /// Removes from the sorted `slots` those that the client's marks cover.
    pub fn remove_covered(&self, reader: &Reader, slots: &mut Vec<Slot>) {
        let mut covered = Vec::new();
        for slots in slots.chunk_by(|first, second| first.sender == second.sender) {
            if let Some(&mark) = self.marks.get(&slots[0].sender).filter(|&&mark| slots[0] < mark) {
                covered.extend(Chains::read(reader, mark.sender).trace_ancestry(mark).slots);
                covered.extend(slots.iter().filter(|&&slot| slot.seq.is_carrier() && slot < mark));
            }
        }
        covered.sort_unstable();
        slots.retain(|slot| !contains_slot(&covered, *slot));
    }

    /// Marks the stable candidates, and returns whether any mark is unsent.
    ///
    /// `is_log_complete` says that the client has this whole log, and that the node has
    /// recovered. Otherwise the ancestors of a chain that starts with a gap may be still to come.
    pub fn create_marks(&mut self, reader: &Reader, is_stable: &dyn Fn(Slot) -> bool, is_log_complete: bool) -> bool {
        self.candidates.retain(|&sender, &mut chain| {
            if !is_stable(chain) {
                return true;
            }
            let (chains, old_mark) = (Chains::read(reader, sender), self.marks.get(&sender).copied());
            let Ancestry { slots, unknown_chain } = chains.trace_ancestry(chain);
            if unknown_chain > old_mark && !is_log_complete {
                return true;
            }
            let old_entries = get_range(&self.old_entries, *Slot::range_of(sender).start()..chain);
            let has_entry = |slot: &Slot| Some(*slot) >= old_mark || contains_slot(old_entries, slot.chain());
            let carriers = old_entries.iter().copied().filter(|slot| slot.seq.is_carrier());
            let covers = Vec::from_iter(slots.into_iter().filter(has_entry).chain(carriers).map(|slot| slot.seq.0));
            for covers in covers.chunks(MAX_ENTRIES_PER_LINE) {
                self.unsent.push(AncestorsMark { sender_id: sender.0, seq: chain.seq.0, covers: covers.to_vec() });
                self.marks.insert(sender, chain);
            }
            false
        });
        !self.unsent.is_empty()
    }

    /// Returns the marks of the next line.
    pub fn take_marks(&mut self) -> Vec<AncestorsMark> {
        let mut entry_count = 0;
        let fits_line = |mark: &mut AncestorsMark| {
            entry_count += mark.covers.len();
            entry_count <= MAX_ENTRIES_PER_LINE
        };
        let mark_count = self.unsent.iter_mut().map(fits_line).take_while(|&fits| fits).count();
        self.unsent.drain(..mark_count).collect()
    }
}

/// Returns whether one of the sorted `last_slots` is `slot` or a later one of its chain.
pub fn contains_slot(last_slots: &[Slot], slot: Slot) -> bool {
    last_slots.get(last_slots.partition_point(|last| *last < slot)).is_some_and(|last| last.chain() == slot.chain())
}

/// Returns the part of the sorted `slots` that is in `range`.
pub fn get_range(slots: &[Slot], range: Range<Slot>) -> &[Slot] {
    &slots[slots.partition_point(|slot| *slot < range.start)..slots.partition_point(|slot| *slot < range.end)]
}

/// Adds the marks to `checkpoint`, which is the frontier of a position in the log.
pub fn compact_checkpoint(
    reader: &Reader,
    checkpoint: &mut Checkpoint,
    is_stable: &dyn Fn(Slot) -> bool,
    is_log_complete: bool,
) {
    let mut compactor = Compactor::new(reader, checkpoint, |slot| checkpoint.contains(slot.sender.0, slot.seq.0));
    compactor.create_marks(reader, is_stable, is_log_complete);
    compactor.unsent.iter().for_each(|mark| checkpoint.apply_mark(mark));
}
