//! Turns queued operations into records, and makes them durable.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;

use bytes::{BufMut, Bytes, BytesMut};
use foldhash::HashMap;
use nuhaven_proto::message::Message;
use nuhaven_proto::types::{MessageRef, Votes};

use super::Flusher;
use crate::StoreError;
use crate::blob::{encode_blob, to_blob_reference};
use crate::block::{BlockFile, compute_block_size};
use crate::entry::StoredDelivery;
use crate::file_system::sectors::{MAX_SECTOR_SIZE, create_filler};
use crate::index::{INDEX_BYTES_PER_ENTRY, MAX_SEGMENT_ENTRY_COUNT};
use crate::record::{
    CompactVote, Location, LogRecord, StoredMessage, compute_checksums, encode_metadata, encode_records,
    to_mirror_reference,
};
use crate::state::State;
use crate::tail::{Increment, Tail};
use crate::values::get_stored_size;
use crate::version_map::StoredVersion;
use crate::writer::{Operation, RETAINED_CAPACITY};

/// A block exceeds this size by at most one record. It bounds the time for which a sync locks the state.
const MAX_BLOCK_SIZE: u64 = 16 << 20;
/// A smaller tail stays in the journal. The padding of a block of this size is about a sixth of it.
const MIN_BLOCK_SIZE: u64 = 32 << 10;
/// Holds 128 small syncs.
const MAX_JOURNAL_SIZE: u64 = 1 << 20;
/// Approximate size of both copies of a record that names one message.
pub const RECORD_SIZE: u64 = 120;
/// Size of both copies of an encoded term, and of its posting.
const TERM_SIZE: u64 = 22;

/// The operations at the front of a queue that the next sync covers.
#[derive(Clone, Copy, Default)]
pub struct SyncPlan {
    operation_count: usize,
    entry_count: u64,
    /// Approximate disk space, including indexes.
    pub size: u64,
    /// The size of its new messages, less that of the messages that it delivers.
    pub opened_bytes: i64,
}

/// The contents of one sync. The flusher keeps an empty one for its allocations.
#[derive(Default)]
pub struct SyncBuilder {
    /// Log offset of the next message.
    next_offset: u64,
    records: Vec<LogRecord>,
    /// Encoded [`CompactVote`]s.
    votes: Vec<u8>,
    /// A vote that follows a discard cannot be moved before it.
    has_discard: bool,
    stored_messages: Vec<StoredMessage>,
    checksums: BytesMut,
    /// The new messages with their log offsets.
    messages: Vec<(u64, Message)>,
    /// The index in `records` of each new message.
    record_indexes: HashMap<MessageRef, usize>,
    /// The locations of the new and relocated messages, in ascending order.
    locations: Vec<(MessageRef, Location)>,
    repairs: Vec<Message>,
}

impl SyncBuilder {
    /// Returns the log offset of `message`.
    fn push_stored_message(&mut self, message: StoredMessage) -> u64 {
        let offset = self.next_offset;
        self.next_offset += (message[0].len() + message[1].len()) as u64;
        self.stored_messages.push(message);
        offset
    }

    /// Starts a new sector if the current one holds the other copy of the message.
    fn push_open_message(
        &mut self,
        state: &State,
        reference: MessageRef,
        mut location: Location,
        message: StoredMessage,
    ) -> Location {
        let used_size = (self.next_offset - state.active_segment().offset) % MAX_SECTOR_SIZE;
        let is_in_sector = |other: Location| other.offset + other.get_size(true) > self.next_offset - used_size;
        let mut neighbors = self.locations.iter().rev().take_while(|(_, other)| is_in_sector(*other));
        let mirror = to_mirror_reference(reference);
        if neighbors.any(|(other, _)| *other == mirror)
            || state.log.open_versions.get_location(mirror).is_some_and(is_in_sector)
        {
            self.push_stored_message([Bytes::new(), create_filler(MAX_SECTOR_SIZE - used_size)]);
        }
        location.offset = self.push_stored_message(message);
        self.locations.push((reference, location));
        location
    }

    fn push_message(&mut self, state: &State, reference: MessageRef, message: Message) {
        self.checksums.put_slice(&compute_checksums(&message));
        let checksums = self.checksums.split().freeze();
        let stored_message = [checksums, message.bytes().clone()];
        let location = self.push_open_message(state, reference, Location::new(0, message.header()), stored_message);
        self.record_indexes.insert(reference, self.records.len());
        self.records.push(LogRecord::Version(StoredVersion(reference, Some(location), Votes::NONE)));
        self.messages.push((location.offset, message));
    }

    fn push_votes(&mut self, state: &State, reference: MessageRef, votes: Votes) {
        if !self.has_discard {
            if let Some(StoredVersion(.., version_votes)) = self.find_new_version(reference) {
                return *version_votes |= votes;
            }
            let vote = CompactVote::new(reference, votes);
            if state.log.open_versions.find_first_reference(vote.min_reference) == Some(reference) {
                return self.votes.extend_from_slice(&vote.encode());
            }
        }
        self.records.push(LogRecord::Votes(reference, votes));
    }

    fn find_new_version(&mut self, reference: MessageRef) -> Option<&mut StoredVersion> {
        match &mut self.records[*self.record_indexes.get(&reference)?] {
            LogRecord::Version(version) => Some(version),
            _ => None,
        }
    }
}

impl Flusher {
    pub(super) fn plan_sync(&self, operations: &VecDeque<Operation>) -> SyncPlan {
        let (free_size, free_entry_count) =
            self.get_free_space().unwrap_or((self.config.segment_size, MAX_SEGMENT_ENTRY_COUNT));
        let (mut plan, state) = (SyncPlan::default(), self.shared.state.read());
        for operation in operations {
            if plan.size >= free_size.min(MAX_BLOCK_SIZE) || plan.entry_count == free_entry_count {
                break;
            }
            let is_entry = matches!(operation, Operation::Record(LogRecord::Delivery(..) | LogRecord::Entry(..)));
            plan.operation_count += 1;
            plan.entry_count += u64::from(is_entry);
            plan.size += if is_entry { 2 * RECORD_SIZE + INDEX_BYTES_PER_ENTRY } else { RECORD_SIZE };
            plan.size += match operation {
                Operation::Message(_, message) => {
                    plan.opened_bytes += message.bytes().len() as i64;
                    message.bytes().len() as u64
                }
                Operation::Blob(_, value) => {
                    plan.opened_bytes += value.len() as i64;
                    value.len() as u64
                }
                Operation::Record(LogRecord::Value(_, Some(value))) => get_stored_size(value),
                Operation::Relocation(_, location, _) => location.get_size(true),
                Operation::Record(LogRecord::Delivery(delivery, .., terms)) => {
                    let location = state.log.open_versions.get_location(delivery.reference);
                    plan.opened_bytes -= delivery.location.get_size(true) as i64;
                    let copied = location.filter(|location| self.is_copied_at_delivery(&state, *location));
                    copied.map_or(0, |location| location.get_size(true)) + terms.len() as u64 * TERM_SIZE
                }
                Operation::Record(LogRecord::Votes(reference, _)) => {
                    state.log.open_versions.prefetch_versions(reference.slot);
                    0
                }
                Operation::Record(LogRecord::Permanent(record)) => 2 * record.size(),
                _ => 0,
            };
        }
        plan
    }

    /// Makes the flusher's own `operations` durable. They free space or are small, so it enforces no limit.
    pub(super) fn sync_operations(&mut self, operations: impl Into<VecDeque<Operation>>) -> Result<(), StoreError> {
        let mut operations = operations.into();
        while !operations.is_empty() {
            self.close_full_segment()?;
            self.sync_planned(self.plan_sync(&operations), &mut operations)?;
        }
        Ok(())
    }

    /// Writes, syncs and applies the operations of `plan`, which must fit in the active segment.
    pub(super) fn sync_planned(
        &mut self,
        plan: SyncPlan,
        operations: &mut VecDeque<Operation>,
    ) -> Result<(), StoreError> {
        let (mut builder, shared) = (std::mem::take(&mut self.spare_builder), self.shared.clone());
        let state = shared.state.read();
        (builder.next_offset, builder.has_discard) = (state.get_tail_data_offset() + state.tail.data_size, false);
        builder.stored_messages.reserve(plan.operation_count / 2);
        builder.checksums.reserve(plan.operation_count * 4);
        builder.records.extend(self.clock.take_unwritten(&state));
        builder.records.extend(self.unwritten_epoch_tag.take_if(|_| plan.entry_count > 0).map(LogRecord::Epoch));
        for operation in operations.drain(..plan.operation_count) {
            self.add_operation(&state, &mut builder, operation);
        }
        drop(state);

        self.detect_catch_up(&builder.records);
        for record in &builder.records {
            if let LogRecord::Blob(key, Some(_)) = record {
                self.queue_new_blob(*key);
            }
        }
        let changes_values =
            builder.records.iter().any(|record| matches!(record, LogRecord::Value(..) | LogRecord::Blob(..)));
        // Compact votes refer to the state before this sync, so they are its first record.
        let votes = (!builder.votes.is_empty()).then(|| LogRecord::CompactVotes(builder.votes.split_off(0).into()));
        let records = encode_records(votes.iter().chain(&builder.records));
        self.write_increment(Increment { records, messages: std::mem::take(&mut builder.stored_messages) })?;
        shared.sync_count.fetch_add(1, Ordering::Relaxed);

        let mut state = shared.state.write();
        let is_valid = state.apply_records(votes.into_iter().chain(builder.records.drain(..)));
        assert!(is_valid, "the flusher writes only valid records");
        state.cache_messages(builder.messages.drain(..));
        drop(state);
        self.repair_messages(&std::mem::take(&mut builder.repairs))?;
        if plan.operation_count <= RETAINED_CAPACITY {
            builder.record_indexes.clear();
            builder.locations.clear();
            self.spare_builder = builder;
        }
        // No peer can supply a value or a blob, so its block must never be discarded as torn.
        if changes_values { self.confirm_last_block() } else { Ok(()) }
    }

    /// Moves the tail from the journal to the active segment.
    pub(super) fn write_tail(&mut self) -> Result<(), StoreError> {
        let is_empty = self.shared.state.read().tail.journal_offset == 0;
        if is_empty { Ok(()) } else { self.write_segment_block(Increment::default()) }
    }

    pub(super) fn get_max_journal_size(&self) -> u64 {
        MAX_JOURNAL_SIZE.min(self.config.max_bytes / 16)
    }

    fn write_increment(&mut self, increment: Increment) -> Result<(), StoreError> {
        let (file_system, state) = (&*self.shared.file_system, self.shared.state.read());
        let (journal, offset) = (state.get_journal(), state.tail.journal_offset);
        let is_small = state.tail.get_size() + increment.get_size() < MIN_BLOCK_SIZE.min(self.config.segment_size / 2);
        drop(state);
        let has_room = |metadata: &Bytes| {
            let size = compute_block_size(file_system.get_sector_size(), metadata.len() as u64, 0);
            offset + size <= self.get_max_journal_size()
        };
        let Some(metadata) = is_small.then(|| encode_metadata(&increment)).filter(has_room) else {
            return self.write_segment_block(increment);
        };
        let end_offset = journal.write_block(file_system, offset, self.shared.salt, metadata, [])?;
        if self.shared.state.read().journal_size == 0 {
            file_system.sync_directory()?;
        }
        self.count_written_bytes(end_offset - offset);
        self.may_pass_as_torn = false;
        let mut state = self.shared.state.write();
        state.tail.push(increment, end_offset);
        state.journal_size = state.journal_size.max(end_offset);
        Ok(())
    }

    /// Writes the tail and `increment` as one block.
    fn write_segment_block(&mut self, increment: Increment) -> Result<(), StoreError> {
        let state = self.shared.state.read();
        let (segment, Increment { records, messages }) = (state.active_segment(), state.tail.prepend_to(increment));
        // After an upgrade, the tail has records of the segment's format.
        let target = BlockFile { version: state.format_version, ..segment.file().into() };
        drop(state);
        self.may_pass_as_torn = !messages.is_empty();
        let data = messages.into_flattened();
        let size = target.write_block(&*self.shared.file_system, segment.size, self.shared.salt, records, data)?;
        self.count_written_bytes(size - segment.size);
        let mut state = self.shared.state.write();
        (state.active_segment_mut().size, state.tail) = (size, Tail::default());
        Ok(())
    }

    /// A delivery keeps the file of its message, so a message in an old file is copied.
    fn is_copied_at_delivery(&self, state: &State, location: Location) -> bool {
        let active_offset = state.active_segment().offset;
        location.offset < active_offset
            && (location.offset + self.config.max_bytes / 32 < active_offset
                || location.offset < state.retained_segments()[0].offset)
    }

    fn add_operation(&self, state: &State, builder: &mut SyncBuilder, operation: Operation) {
        match operation {
            Operation::Message(reference, message) => builder.push_message(state, reference, message),
            Operation::Relocation(reference, location, message) => {
                let location = builder.push_open_message(state, reference, location, message);
                builder.records.push(LogRecord::Message(reference, location));
            }
            Operation::Blob(key, value) => {
                let (location, stored) = encode_blob(value);
                let location = builder.push_open_message(state, to_blob_reference(key), location, stored);
                builder.records.push(LogRecord::Blob(key, Some(location)));
            }
            Operation::Repair(message) => builder.repairs.push(message),
            Operation::Record(LogRecord::Votes(reference, votes)) => builder.push_votes(state, reference, votes),
            Operation::Record(mut record) => {
                if let LogRecord::Delivery(delivery, ..) = &mut record {
                    delivery.location.offset = self.locate_delivered_message(state, builder, delivery);
                }
                builder.has_discard |= matches!(record, LogRecord::Discard(_));
                builder.records.push(record);
            }
        }
    }

    /// Returns the log offset of the message. A copy includes the checksums, so that damage stays detectable.
    fn locate_delivered_message(&self, state: &State, builder: &mut SyncBuilder, delivery: &StoredDelivery) -> u64 {
        if let Some(StoredVersion(_, Some(location), _)) = builder.find_new_version(delivery.reference) {
            return location.offset;
        }
        let copy = match state.log.open_versions.get_location(delivery.reference) {
            Some(location) if !self.is_copied_at_delivery(state, location) => return location.offset,
            Some(location) if state.find_segment(location.offset).is_some() => {
                // The read error may be transient, so the delivery keeps the old file.
                let Some(copy) = self.shared.read_stored_message(location, true) else { return location.offset };
                copy
            }
            // Filler reads as damaged, and reserves the space for a repair.
            _ => delivery.location.get_ranges(0, true).map(|range| create_filler(range.end - range.start)),
        };
        builder.push_stored_message(copy)
    }
}
