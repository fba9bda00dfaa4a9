//! Compares a checkpoint with the updates of message format 1, of which its client may have another copy.
//!
//! A checkpoint names slots and no content, so the node can compare only the copies that it has delivered itself.

use std::collections::{BTreeMap, BTreeSet};

use nuhaven_proto::message::Header;
use nuhaven_proto::types::{MemberId, MessageId, Slot};
use nuhaven_store::{Cursor, ReadError, Reader};

use super::alias::find_original_by_id;
use super::ancestors::{Chains, is_format_1};
use super::chunk::Record;
use super::seen::SeenSet;

#[derive(Default)]
pub struct SeenCopies {
    /// By slot, the unseen records whose alias the client has, because its last node had them in the opposite order. Each
    /// has its header and the id of that alias.
    aliases: BTreeMap<Slot, (Header, MessageId)>,
    /// The checkpoint's entries of format 1 that this node has yet to record.
    awaited_slots: BTreeSet<Slot>,
    /// By sender, a seen slot that this node will not get, and the position from which records carry their own mark for that.
    missing_slots: BTreeMap<MemberId, (Slot, u64)>,
    accept_gap: bool,
}

impl SeenCopies {
    /// Compares the entries after `start`. It reads from the disk.
    pub fn new(reader: &Reader, start: Cursor, seen: &SeenSet, accept_gap: bool) -> Result<Self, ReadError> {
        let slots = Vec::from_iter(seen.list_slots().into_iter().filter(|&slot| is_format_1(slot)));
        let mut copies = Self { awaited_slots: list_unrecorded(reader, &slots), accept_gap, ..Self::default() };
        copies.compare_entries(reader, start, seen)?;
        Ok(copies)
    }

    pub fn get_memory_size(&self) -> usize {
        (self.awaited_slots.len() + 2 * self.missing_slots.len()) * size_of::<Slot>()
    }

    /// Compares again if an awaited slot has arrived, and stops waiting for those of `expired_sender`. It reads from the disk.
    pub fn update_awaited_slots(
        &mut self,
        reader: &Reader,
        start: Cursor,
        seen: &SeenSet,
        expired_sender: Option<MemberId>,
    ) -> Result<(), ReadError> {
        let unrecorded = list_unrecorded(reader, &Vec::from_iter(self.awaited_slots.iter().copied()));
        if unrecorded != self.awaited_slots {
            self.compare_entries(reader, start, seen)?;
            self.awaited_slots = unrecorded;
        }
        let expired = self.awaited_slots.extract_if(.., |slot| Some(slot.sender) == expired_sender);
        self.missing_slots.extend(expired.map(|slot| (slot.sender, (slot, u64::MAX))));
        Ok(())
    }

    /// Returns whether the unseen `record` may be a copy of an update that the client has and this node lacks.
    pub fn is_uncertain(&self, record: &Record) -> bool {
        let mut awaited_slots = self.awaited_slots.range(Slot::range_of(record.slots.last.sender));
        may_be_copy(record) && awaited_slots.next().is_some() || self.find_missing_slot(record).is_some()
    }

    /// Returns the seen slot for which `record` stays uncertain, unless the client accepts that.
    pub fn find_missing_slot(&self, record: &Record) -> Option<Slot> {
        let &(slot, end_position) = self.missing_slots.get(&record.slots.last.sender)?;
        (may_be_copy(record) && !self.accept_gap && record.cursor.position() <= end_position).then_some(slot)
    }

    /// Returns the header of the record in `slot` and the id of its alias, if the client has that alias.
    pub fn take_alias(&mut self, slot: Slot) -> Option<(Header, MessageId)> {
        self.aliases.remove(&slot)
    }

    fn compare_entries(&mut self, reader: &Reader, start: Cursor, seen: &SeenSet) -> Result<(), ReadError> {
        let (end, last_slots) = reader.get_end_frontier();
        if !last_slots.into_iter().any(|slot| is_format_1(slot) && !seen.contains(slot)) {
            return Ok(());
        }
        let mut positions = start.position()..end.position();
        for (position, gap) in reader.list_gaps(positions.clone()) {
            let first = gap.last.with_index(gap.first_index);
            if is_format_1(first) && seen.contains(first) {
                let missing = self.missing_slots.entry(first.sender).or_insert((first, position));
                *missing = if missing.1 < position { (first, position) } else { *missing };
            }
        }
        while !positions.is_empty() {
            for id in reader.list_alias_ids(&mut positions)? {
                if reader.find_by_id(id)?.is_some_and(|alias| seen.contains(alias.slot))
                    && let Some(original_id) = find_original_by_id(reader, id)?
                    && reader.find_by_id(original_id)?.is_some_and(|original| !seen.contains(original.slot))
                    && let Some(original) = reader.read_header_by_id(original_id)?
                {
                    self.aliases.insert(original.header.origin_slot(), (original.header.to_detached(), id));
                }
            }
        }
        Ok(())
    }
}

fn may_be_copy(record: &Record) -> bool {
    !record.is_gap && is_format_1(record.slots.last)
}

/// `slots` must be sorted.
fn list_unrecorded(reader: &Reader, slots: &[Slot]) -> BTreeSet<Slot> {
    let groups = slots.chunk_by(|first, second| first.sender == second.sender);
    let unrecorded = groups.flat_map(|slots| {
        let chains = Chains::read(reader, slots[0].sender);
        slots.iter().copied().filter(move |&slot| chains.find(slot).is_none_or(|chain| chain.last < slot))
    });
    unrecorded.collect()
}
