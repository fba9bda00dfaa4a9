//! The rules by which records, gaps and fetched ranges change the current state. Each change goes to the table and to one block.

use std::borrow::Cow;

use bytes::Bytes;
use nuhaven_proto::current_state::{FetchedRange, StateSize, compute_limit};
use nuhaven_proto::message::{AttributeValues, Header};
use nuhaven_proto::roster::{Reservations, RosterHistory};
use nuhaven_proto::storage::DeliveryNotes;
use nuhaven_proto::types::{MemberId, MessageRef, Seq, Slot};

use super::files::{BlockBuilder, EntryNotes};
use super::table::{Change, FetchProgress, IndexEntry, Status, Summary, Table};
use super::transitions::Transitions;
use crate::{Delivery, Reader};

pub struct Transaction<'a> {
    pub table: &'a mut Table,
    pub block: &'a mut BlockBuilder,
    pub transitions: &'a mut Transitions,
    pub reader: &'a Reader,
    pub rosters: &'a RosterHistory,
}

/// Returns the highest original of `sender` that the durable log has recorded.
pub fn get_recorded_end(reader: &Reader, sender: MemberId) -> Seq {
    reader.shared.state.read().log.recorded.get_chains(sender).last().map_or(Seq(0), |chain| chain.last.seq)
}

/// `slot` may be a carrier's.
pub fn has_reached_slot(reader: &Reader, slot: Slot) -> bool {
    get_recorded_end(reader, slot.sender) >= slot.seq || reader.contains_slot(slot)
}

pub fn create_progress(reader: &Reader, sender: MemberId) -> FetchProgress {
    FetchProgress { first: Seq(0), min_end: get_recorded_end(reader, sender), updated_subjects: Default::default() }
}

impl Transaction<'_> {
    pub fn apply_change(&mut self, change: Change<'_>) {
        self.block.add_change(&change);
        self.table.apply_change(change);
    }

    /// Applies the record before `position`. The result depends only on the sender's updates and their rosters, and on no clock.
    pub fn apply_record(&mut self, position: u64, Delivery { header, payload, notes }: Delivery) {
        let (Slot { sender, seq }, values) = (header.origin_slot(), header.attribute_values());
        let Some(subject) = values.subject.filter(|_| !self.table.get_sender(sender).is_revoked(seq)) else { return };
        let (subject_hash, timestamp_micros) = (self.table.hasher.hash_subject(subject), header.timestamp_micros());
        while let Some(expired_seq) = { self.table.get_sender(sender).iter_expired(timestamp_micros).next() } {
            self.apply_change(Change::Remove(sender, expired_seq));
        }
        if let Some(overlay) = &mut self.table.overlay {
            overlay.handle_record(header.origin_slot(), subject);
        }
        let limit = self.get_limit(sender, seq.roster_version());
        let table = self.table.get_sender(sender);
        let previous_size = table.size;
        table.last_seq = seq.max(table.last_seq);
        if let Some(fetch) = &mut table.fetch {
            if fetch.updated_subjects.len() as u64 >= limit.entry_count {
                *fetch = FetchProgress { first: fetch.first, ..create_progress(self.reader, sender) };
            }
            fetch.updated_subjects.insert(subject_hash);
            // A follower may hold an entry that this record replaces and that the table lacks.
            *self.transitions = Transitions::new(position);
        }
        let previous = table.find_entry(subject_hash);
        // Only a `late` record is below the entry of its subject.
        if previous.is_some_and(|previous| previous.seq > seq) {
            return;
        }
        let summary = Summary::new(&header, &values);
        if let Some(previous) = previous.filter(|previous| !previous.summary.is_equivalent(&summary)) {
            self.transitions.push_transition(position, sender, previous);
        }
        match previous.map(|previous| previous.seq) {
            _ if values.is_current_at(timestamp_micros) => {
                let entry =
                    self.create_entry(&(position, notes), (&header, payload.unwrap_or_default()), &values, summary);
                self.apply_change(Change::Insert(sender, Cow::Owned(entry)));
            }
            Some(previous_seq) => self.apply_change(Change::Remove(sender, previous_seq)),
            None => {}
        }
        while let table = self.table.get_sender(sender)
            && table.size.has_outgrown(previous_size, limit)
            && let Some(evicted_seq) = table.select_eviction()
        {
            self.apply_change(Change::Remove(sender, evicted_seq));
        }
    }

    /// Returns the size above which `sender` loses entries under a roster version.
    fn get_limit(&mut self, sender: MemberId, version: u16) -> StateSize {
        if let Some((_, limit)) = self.table.get_sender(sender).limit.filter(|(other, _)| *other == version) {
            return limit;
        }
        let roster = self.rosters.get(version).unwrap_or(self.rosters.current().roster());
        self.table.reservations.take_if(|(other, _)| *other != roster.version);
        let (_, reservations) =
            self.table.reservations.get_or_insert_with(|| (roster.version, Reservations::new(roster)));
        let limit = compute_limit(roster, reservations, sender).add_margin();
        self.table.get_sender(sender).limit = Some((version, limit));
        limit
    }

    /// Adds the message to the block. `values` and `summary` are those of `header`.
    fn create_entry(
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

    /// Returns the entries of `fetched` whose subject and `seq` pass `is_needed`, from the table, its overlay or the messages.
    pub fn collect_entries(
        &mut self,
        fetched: &FetchedRange,
        unix_micros: u64,
        is_needed: impl Fn(&Table, &str, Seq) -> bool,
    ) -> Vec<IndexEntry> {
        let collect_entry = |&reference: &MessageRef| {
            let Slot { sender, seq } = reference.slot;
            if self.table.get_sender(sender).is_revoked(seq) {
                return None;
            }
            if let Some(entry) = self.table.iter_layers().find_map(|table| table.find_entry(reference)) {
                return is_needed(self.table, &entry.subject, seq).then(|| entry.clone());
            }
            let message = fetched.find_message(reference)?;
            let (header, values) = (message.header(), message.header().attribute_values());
            values.subject.filter(|subject| is_needed(self.table, subject, seq))?;
            let unverified_links = (0..header.links().len()).fold(0, |mask, index| mask | 1 << index);
            let notes =
                DeliveryNotes { delivered_at_micros: unix_micros, unverified_links, ..DeliveryNotes::default() };
            Some(self.create_entry(&(0, notes), (header, message.payload()), &values, Summary::new(header, &values)))
        };
        fetched.entries.iter().filter_map(collect_entry).collect()
    }

    /// Makes the entries of a sender up to `last` subject to a fetch.
    pub fn mark_missing(&mut self, Slot { sender, seq: last }: Slot) {
        let table = self.table.get_sender(sender);
        if !table.is_revoked(last) {
            let status = Status { last_missing: table.status.last_missing.max(Some(last)), ..table.status };
            table.fetch = Some(create_progress(self.reader, sender));
            self.apply_change(Change::Status(sender, status));
        }
    }

    pub fn remove_damaged_entry(&mut self, slot: Slot) {
        tracing::warn!(?slot, "an entry of the current state is damaged and will be fetched from peers");
        if let Some(overlay) = &mut self.table.overlay {
            overlay.table.apply_change(Change::Remove(slot.sender, slot.seq));
        }
        if self.table.get_sender(slot.sender).entries.get(slot.seq).is_some() {
            self.apply_change(Change::Remove(slot.sender, slot.seq));
            self.mark_missing(slot);
        }
    }

    /// Has no effect if the missing range has changed since the fetch asked for it.
    pub fn apply_fetched_range(&mut self, fetched: FetchedRange, unix_micros: u64) {
        let FetchedRange { range, mut last, ref entries, is_partial, .. } = fetched;
        let (sender, hasher) = (range.first.sender, self.table.hasher);
        if self.table.get_missing_range(sender) != Some(range) {
            return;
        }
        // An entry that the fetch did not pull may have been evicted or found damaged since. One that an update has replaced
        // is absent from the next listings.
        let is_absent = |reference: &&MessageRef| {
            self.table.iter_layers().all(|table| table.find_entry(**reference).is_none())
                && fetched.find_message(**reference).is_none()
        };
        match entries.iter().find(is_absent).map(|absent| absent.slot.seq) {
            Some(seq) if seq == range.first.seq => return,
            Some(seq) => last = Seq(seq.0 - 1),
            None => {}
        }
        let table = self.table.get_sender(sender);
        let mut progress = table.fetch.take().expect("a missing range has a progress");
        let is_updated = |subject: &str| progress.updated_subjects.contains(&hasher.hash_subject(subject));
        let is_replaced = |entry: &IndexEntry| {
            let reference = MessageRef { slot: Slot { sender, seq: entry.seq }, id: entry.id };
            entries.binary_search(&reference).is_err() && !is_updated(&entry.subject)
        };
        let replaced = table.entries.iter_range(range.first.seq..=last).filter(|entry| is_replaced(entry));
        for seq in Vec::from_iter(replaced.map(|entry| entry.seq)) {
            self.apply_change(Change::Remove(sender, seq));
        }
        let is_needed = |table: &Table, subject: &str, seq| {
            seq <= last
                && !is_updated(subject)
                && table.find_subject(sender, subject).is_none_or(|entry| entry.seq < seq)
        };
        for entry in self.collect_entries(&fetched, unix_micros, is_needed) {
            self.apply_change(Change::Insert(sender, Cow::Owned(entry)));
        }
        let (table, is_complete) = (self.table.get_sender(sender), last == range.last);
        if is_partial {
            tracing::warn!(%sender, "too few members have this sender's pruned updates, so its current state may lack some");
        }
        let status = Status {
            last_missing: table.status.last_missing.filter(|_| !is_complete),
            last_partial: table.status.last_partial.max(is_partial.then_some(last)),
        };
        progress.first = Seq(last.0.saturating_add(1));
        table.fetch = (!is_complete).then_some(progress);
        self.apply_change(Change::Status(sender, status));
    }
}
