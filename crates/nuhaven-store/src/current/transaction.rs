//! The rules by which records change the current state. Each change goes to the table and to one block.

use std::borrow::Cow;

use bytes::Bytes;
use nuhaven_proto::current_state::{Ceilings, StateSize};
use nuhaven_proto::message::{AttributeValues, Header};
use nuhaven_proto::types::{MemberId, Slot};

use super::files::{BlockBuilder, EntryNotes};
use super::missing::can_have_subject;
use super::table::{Change, IndexEntry, Summary, Table};
use super::transitions::{RecordEffect, Transition};
use crate::{Delivery, Reader};

pub struct Transaction<'a> {
    pub table: &'a mut Table,
    pub block: &'a mut BlockBuilder,
    pub reader: &'a Reader,
    pub ceilings: &'a Ceilings,
}

impl Transaction<'_> {
    pub fn apply_change(&mut self, change: Change<'_>) {
        self.block.add_change(&change);
        self.table.apply_change(change);
    }

    /// Call it for each change that no record expresses.
    pub fn outdate_followers(&mut self) {
        self.table.transitions.start_generation(self.reader.get_end_cursor().position);
    }

    /// Applies the record before `position`. Below the ceiling, it changes only the entry of its subject.
    pub fn apply_record(&mut self, position: u64, Delivery { header, payload, notes }: Delivery) {
        let (slot @ Slot { sender, seq }, values) = (header.origin_slot(), header.attribute_values());
        let Some(subject) = values.subject else { return };
        let subject_hash = self.table.hasher.hash_subject(subject);
        self.table.record_subject(self.reader, slot, subject_hash);
        if let Some(overlay) = &mut self.table.overlay {
            overlay.handle_record(slot, subject);
        }
        let size = StateSize::from_payload_size(Some(header.payload_size() as u64));
        let expired_micros = header.timestamp_micros().min(notes.delivered_at_micros);
        let has_room = values.cancel || self.try_make_room(sender, subject_hash, size, expired_micros);
        let table = self.table.get_sender(sender);
        table.last_seq = seq.max(table.last_seq);
        let (previous, summary) = (table.find_entry(subject_hash), Summary::new(&header, &values));
        let is_excluded = table.is_revoked(seq) || !can_have_subject(seq);
        if previous.is_some_and(|previous| previous.seq > seq || is_excluded) {
            let effect = RecordEffect::Superseded;
            return self.table.transitions.push_transition(Transition { position, sender, replaced: None, effect });
        }
        let is_removal = values.cancel || !has_room && !values.is_current_at(expired_micros);
        // A later update of its subject has left no trace if it was a cancellation.
        let is_in_order = !notes.is_late && !table.may_precede_gap(&header)
            || previous.is_some_and(|previous| previous.id == header.origin().id);
        let is_refused = !is_removal && (is_excluded || !is_in_order || !has_room);
        let previous_seq = previous.map(|previous| previous.seq);
        let replaced = previous.filter(|previous| is_refused || !previous.summary.is_equivalent(&summary));
        let replaced = replaced.map(|previous| (previous.subject.clone(), previous.summary));
        if is_refused || replaced.is_some() {
            let effect = if is_refused { RecordEffect::Refused } else { RecordEffect::Applied };
            self.table.transitions.push_transition(Transition { position, sender, replaced, effect });
        }

        if !is_removal && !is_refused {
            let entry = self.create_entry(&(position, notes), (&header, payload.unwrap_or_default()), &values, summary);
            self.apply_change(Change::Insert(sender, Cow::Owned(entry)));
        } else if let Some(previous_seq) = previous_seq {
            self.apply_change(Change::Remove(sender, previous_seq));
        }
        if !has_room
            && !is_excluded
            && let Some(expires_micros) = values.expires_micros.filter(|_| is_in_order)
        {
            self.mark_absent(sender, expires_micros);
        } else if is_refused && !is_excluded {
            if is_in_order || self.table.get_sender(sender).status.last_partial.is_some() {
                self.mark_partial(slot);
            } else {
                self.mark_unproven(slot);
            }
        }
    }

    /// Deletes the entries that have expired at `expired_micros`, earliest expiry first, until the entry of a subject can get
    /// `size`. Returns whether it can. Any number of clocks may be ahead, so nothing else deletes an expired entry.
    pub fn try_make_room(
        &mut self,
        sender: MemberId,
        subject_hash: u128,
        size: StateSize,
        expired_micros: u64,
    ) -> bool {
        while !self.has_room(sender, subject_hash, size) {
            let table = self.table.get_sender(sender);
            let first = table.iter_expired(expired_micros).next().and_then(|(seq, _)| table.entries.get(seq));
            let Some(&IndexEntry { seq, expires_micros, .. }) = first else { return false };
            self.apply_change(Change::Remove(sender, seq));
            self.mark_absent(sender, expires_micros);
        }
        true
    }

    /// Returns whether `sender` stays within its ceiling, or does not grow, if the entry of a subject gets `size`.
    fn has_room(&mut self, sender: MemberId, subject_hash: u128, size: StateSize) -> bool {
        let (table, ceiling) = (self.table.get_sender(sender), self.ceilings.get_ceiling(sender));
        let mut total_size = table.size;
        total_size += size;
        if total_size.has_outgrown(table.size, ceiling) {
            total_size -= table.find_entry(subject_hash).map(IndexEntry::get_size).unwrap_or_default();
        }
        !total_size.has_outgrown(table.size, ceiling)
    }

    /// Adds the message to the block. `values` and `summary` are those of `header`.
    pub fn create_entry(
        &mut self,
        notes: &EntryNotes,
        (header, payload): (&Header, Bytes),
        values: &AttributeValues<'_>,
        summary: Summary,
    ) -> IndexEntry {
        let original = header.is_carrier().then(|| header.to_original());
        let original = original.as_ref().unwrap_or(header);
        IndexEntry {
            seq: original.slot().seq,
            id: original.id(),
            subject: values.subject.unwrap_or_default().into(),
            expires_micros: values.expires_micros.unwrap_or(u64::MAX),
            payload_size: payload.len() as u32,
            message_size: original.message_size() as u32,
            is_fetched: notes.0 == 0,
            summary,
            location: self.block.add_message(notes, header, payload),
        }
    }
}
