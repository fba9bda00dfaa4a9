//! Compares a checkpoint with the updates of message format 1, of which its client may have another copy.
//!
//! A checkpoint names slots and no content, so the node can compare only the copies that it has delivered itself.

use std::collections::BTreeMap;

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
    /// By sender, one of the checkpoint's entries of format 1 that this node has yet to record.
    awaited_slots: BTreeMap<MemberId, Slot>,
    /// By sender, a seen slot that this node will not get, and the position from which records carry their own mark for that.
    missing_slots: BTreeMap<MemberId, (Slot, u64)>,
    accept_gap: bool,
}

impl SeenCopies {
    /// Compares the entries after `start`. It reads from the disk.
    pub fn new(reader: &Reader, start: Cursor, seen: &SeenSet, accept_gap: bool) -> Result<Self, ReadError> {
        let mut copies = Self { awaited_slots: list_unrecorded(reader, seen), accept_gap, ..Self::default() };
        copies.compare_entries(reader, start, seen)?;
        Ok(copies)
    }

    pub fn get_memory_size(&self) -> usize {
        (self.awaited_slots.len() + self.missing_slots.len()) * size_of::<(MemberId, Slot, u64)>()
    }

    /// Compares again if a sender's awaited slots have arrived, and with `is_expired` stops waiting for the rest. It reads from the disk.
    pub fn update_awaited_slots(
        &mut self,
        reader: &Reader,
        start: Cursor,
        seen: &SeenSet,
        is_expired: bool,
    ) -> Result<(), ReadError> {
        if self.awaited_slots.is_empty() {
            return Ok(());
        }
        let mut unrecorded = list_unrecorded(reader, seen);
        unrecorded.retain(|sender, _| self.awaited_slots.contains_key(sender));
        if unrecorded.len() < self.awaited_slots.len() {
            self.compare_entries(reader, start, seen)?;
        }
        let expired = unrecorded.extract_if(.., |_, _| is_expired);
        self.missing_slots.extend(expired.map(|(sender, slot)| (sender, (slot, u64::MAX))));
        self.awaited_slots = unrecorded;
        Ok(())
    }

    /// Returns whether the unseen `record` may be a copy of an update that the client has and this node lacks.
    pub fn is_uncertain(&self, record: &Record) -> bool {
        may_be_copy(record) && self.awaited_slots.contains_key(&record.slots.last.sender)
            || self.find_missing_slot(record).is_some()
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

/// Returns for each sender the first entry of format 1 in `seen` that the log has not recorded.
fn list_unrecorded(reader: &Reader, seen: &SeenSet) -> BTreeMap<MemberId, Slot> {
    let slots = Vec::from_iter(seen.list_slots().into_iter().filter(|&slot| is_format_1(slot)));
    let find_unrecorded = |slots: &[Slot]| {
        let chains = Chains::read(reader, slots[0].sender);
        let slot = *slots.iter().find(|&&slot| chains.find(slot).is_none_or(|chain| chain.last < slot))?;
        Some((slot.sender, slot))
    };
    slots.chunk_by(|first, second| first.sender == second.sender).filter_map(find_unrecorded).collect()
}
