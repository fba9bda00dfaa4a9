//! Turns queued operations into blocks and segments.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;

use bytes::{BufMut, Bytes, BytesMut};
use foldhash::{HashMap, HashMapExt};
use nuhaven_proto::message::Message;
use nuhaven_proto::types::MessageId;

use super::Flusher;
use crate::block::{FRAME_SIZE, write_block};
use crate::checkpoint::{write_resident, write_streamed};
use crate::index::{INDEX_BYTES_PER_ENTRY, MAX_SEGMENT_ENTRY_COUNT};
use crate::open_versions::OpenVersions;
use crate::record::{
    CHECKSUMS_SIZE, Location, LogRecord, StoredDelivery, StoredEntry, compute_checksums, encode_metadata,
    get_encoded_size,
};
use crate::state::Checkpoint;
use crate::writer::Operation;
use crate::{FileId, StoreError};

/// A block exceeds this size by at most one record. It bounds the time for which a commit locks the state.
const MAX_BLOCK_SIZE: u64 = 16 << 20;
/// A segment closes after this multiple of `max_resident_ready_votes` changes, so that its checkpoint pages them.
const PAGEABLE_CHANGE_FACTOR: u64 = 3;
/// Approximate size of both copies of a record that names one message.
pub const RECORD_SIZE: u64 = 120;

/// The operations at the front of a queue that form the next block.
pub struct BlockPlan {
    operation_count: usize,
    entry_count: u64,
    /// Approximate disk space, including indexes.
    pub size: u64,
}

/// A block under construction. Its locations assume that the data starts at the block's own log offset.
struct BlockBuilder {
    next_offset: u64,
    records: Vec<LogRecord>,
    data: Vec<Bytes>,
    checksums: BytesMut,
    messages: Vec<(u64, Message)>,
    offsets: HashMap<MessageId, u64>,
    repairs: Vec<Message>,
}

impl BlockBuilder {
    fn push_data(&mut self, location: &mut Location, chunks: impl IntoIterator<Item = Bytes>) {
        location.offset = self.next_offset;
        self.next_offset += location.get_size(true);
        self.data.extend(chunks);
    }
}

impl Flusher {
    pub(super) fn plan_block(&self, operations: &VecDeque<Operation>) -> BlockPlan {
        let (free_size, free_entry_count) =
            self.get_free_space().unwrap_or((self.config.segment_size, MAX_SEGMENT_ENTRY_COUNT));
        let mut plan = BlockPlan { operation_count: 0, entry_count: 0, size: 0 };
        let state = self.shared.state.read();
        let min_offset = self.get_min_delivery_offset(state.active_segment().offset);
        for operation in operations {
            if plan.size >= free_size.min(MAX_BLOCK_SIZE) || plan.entry_count == free_entry_count {
                break;
            }
            let is_entry = matches!(operation, Operation::Delivery(..) | Operation::Record(LogRecord::Entry(..)));
            plan.operation_count += 1;
            plan.entry_count += u64::from(is_entry);
            plan.size += if is_entry { 2 * RECORD_SIZE + INDEX_BYTES_PER_ENTRY } else { RECORD_SIZE };
            plan.size += match operation {
                Operation::Message(_, message) => message.bytes().len() as u64,
                Operation::Relocation(_, location) => location.get_size(true),
                Operation::Delivery(delivery, _) if min_offset > 0 => {
                    let Checkpoint { open_versions, frontier, .. } = &state.log;
                    let may_be_copied = match open_versions.resident.get_location(delivery.reference) {
                        Some(location) => location.offset < min_offset,
                        None => open_versions.is_paged(frontier, delivery.reference.slot),
                    };
                    if may_be_copied { delivery.location.get_size(true) } else { 0 }
                }
                Operation::Record(LogRecord::Permanent(record)) => 2 * record.size(),
                _ => 0,
            };
        }
        plan
    }

    /// Writes, syncs and applies one block with at least one of `operations`.
    pub(super) fn append_block(&mut self, operations: &mut VecDeque<Operation>) -> Result<(), StoreError> {
        self.close_full_segment()?;
        let plan = self.plan_block(operations);
        let segment = self.shared.state.read().active_segment();
        let message_count = operations
            .range(..plan.operation_count)
            .filter(|operation| matches!(operation, Operation::Message(..)))
            .count();
        let mut block = BlockBuilder {
            next_offset: segment.end_offset(),
            records: Vec::with_capacity(plan.operation_count + 1),
            data: Vec::with_capacity(2 * message_count),
            checksums: BytesMut::with_capacity(message_count * CHECKSUMS_SIZE),
            messages: Vec::with_capacity(message_count),
            offsets: HashMap::with_capacity(message_count),
            repairs: Vec::new(),
        };
        block.records.extend(self.unwritten_epoch_tag.take_if(|_| plan.entry_count > 0).map(LogRecord::Epoch));
        for operation in operations.drain(..plan.operation_count) {
            self.add_operation(&mut block, operation);
        }
        // After a failed read of a paged location, the block would replace an intact message with filler.
        self.check_failure()?;

        let data_offset = FRAME_SIZE + get_encoded_size(&block.records) as u64;
        for record in &mut block.records {
            if let LogRecord::Message(_, location)
            | LogRecord::Entry(StoredEntry::Delivery(StoredDelivery { location, .. }), _) = record
                && location.offset >= segment.end_offset()
            {
                location.offset = location.offset.saturating_add(data_offset);
            }
        }
        let size = self.write_block(segment.file(), segment.size, encode_metadata(&block.records), block.data)?;
        self.shared.commit_count.fetch_add(1, Ordering::Relaxed);

        let mut state = self.shared.state.write();
        assert!(state.apply_block(size, block.records), "the flusher writes only valid records");
        state.cache_messages(block.messages.into_iter().map(|(offset, message)| (offset + data_offset, message)));
        drop(state);
        self.repair_messages(&block.repairs)
    }

    pub(super) fn close_full_segment(&mut self) -> Result<(), StoreError> {
        if self.get_free_space().is_none() { self.close_segment() } else { Ok(()) }
    }

    /// Archives the active segment's permanent records, starts the next segment, and writes the indexes. A crash
    /// before the new checkpoint is durable undoes the first step. After it, the next start completes the last step.
    pub(super) fn close_segment(&mut self) -> Result<(), StoreError> {
        let mut state = self.shared.state.upgradable_read();
        let segment = state.active_segment();
        if !state.unarchived.is_empty() {
            let size = self.write_block(
                FileId::Archive,
                state.log.archive_size,
                encode_metadata(&state.unarchived),
                Vec::new(),
            )?;
            // A new archive's name must be durable before that of the segment whose checkpoint requires it.
            self.shared.file_system.sync_directory()?;
            state.with_upgraded(|state| state.log.archive_size += size);
        }
        let (checkpoint_size, new_versions) =
            self.write_checkpoint(FileId::Segment(segment.end_offset()), &state.log)?;
        self.shared.file_system.sync_directory()?;
        let run = (segment.entry_count > 0).then(|| {
            self.write_table(&segment, state.active_index.iter_entries())?;
            self.write_run(&segment, &state.active_index)
        });
        let run = run.transpose()?;
        state.with_upgraded(|state| {
            std::sync::Arc::make_mut(&mut state.runs).extend(run);
            state.close_segment(checkpoint_size);
            state.log.open_versions.pageable_change_count = 0;
            if let Some(versions) = new_versions {
                state.log.open_versions = versions;
            }
        });
        Ok(())
    }

    /// Returns the size of the checkpoint, and the open versions if their pages have changed.
    fn write_checkpoint(&self, file: FileId, log: &Checkpoint) -> Result<(u64, Option<OpenVersions>), StoreError> {
        let (file_system, salt, versions) = (&*self.shared.file_system, self.shared.salt, &log.open_versions);
        let is_paging = versions.estimate_ready_count() > self.config.max_resident_ready_votes;
        let (size, new_versions) = if is_paging || !versions.pages.is_empty() {
            write_streamed(file_system, file, salt, log, is_paging).map(|(size, versions)| (size, Some(versions)))?
        } else {
            (write_resident(file_system, file, salt, log)?, None)
        };
        self.count_written_bytes(size);
        Ok((size, new_versions))
    }

    pub(super) fn get_max_pageable_changes(&self) -> u64 {
        PAGEABLE_CHANGE_FACTOR * self.config.max_resident_ready_votes + 1
    }

    /// Returns the bytes and entries that the active segment can still take, or `None` if it is full.
    fn get_free_space(&self) -> Option<(u64, u64)> {
        let state = self.shared.state.read();
        let segment = state.active_segment();
        if state.log.open_versions.pageable_change_count >= self.get_max_pageable_changes() {
            return None;
        }
        let used_size = segment.size - state.checkpoint_size + segment.entry_count * INDEX_BYTES_PER_ENTRY;
        // Checkpoints are at most half of the log, however small the configured size.
        let free_size = self.config.segment_size.max(state.checkpoint_size).saturating_sub(used_size);
        Some((free_size, MAX_SEGMENT_ENTRY_COUNT - segment.entry_count)).filter(|(size, count)| *size > 0 && *count > 0)
    }

    /// A delivery keeps the file of its message, and all later files. A message below this offset is therefore copied.
    fn get_min_delivery_offset(&self, active_segment_offset: u64) -> u64 {
        active_segment_offset.saturating_sub(self.config.max_bytes / 32)
    }

    fn add_operation(&self, block: &mut BlockBuilder, operation: Operation) {
        let record = match operation {
            Operation::Message(reference, message) => {
                let mut location = Location::new(0, message.header());
                block.checksums.put_slice(&compute_checksums(&message));
                let checksums = block.checksums.split().freeze();
                block.push_data(&mut location, [checksums, message.bytes().clone()]);
                block.offsets.insert(reference.id, location.offset);
                block.messages.push((location.offset, message));
                LogRecord::Message(reference, location)
            }
            Operation::Relocation(reference, mut location) => {
                self.copy_message(block, &mut location);
                LogRecord::Message(reference, location)
            }
            Operation::Delivery(mut delivery, prev) => {
                if let Some(offset) = block.offsets.get(&delivery.reference.id) {
                    delivery.location.offset = *offset;
                } else {
                    let location = self.shared.find_open_location(delivery.reference);
                    let min_offset = self.get_min_delivery_offset(self.shared.state.read().active_segment().offset);
                    delivery.location.offset = location.map_or(u64::MAX, |location| location.offset);
                    if location.is_none_or(|location| location.offset < min_offset) {
                        self.copy_message(block, &mut delivery.location);
                    }
                }
                LogRecord::Entry(StoredEntry::Delivery(delivery), prev)
            }
            Operation::Repair(message) => return block.repairs.push(message),
            Operation::Record(record) => record,
        };
        block.records.push(record);
    }

    /// Copies a stored message with its checksums, so that damage stays detectable. An unreadable or missing message
    /// is replaced by filler, which reads as damaged and reserves the space for a repair.
    fn copy_message(&self, block: &mut BlockBuilder, location: &mut Location) {
        let segment = self.shared.state.read().find_segment(location.offset);
        let chunks = segment.and_then(|segment| {
            self.shared.file_system.read_ranges(segment.file(), &location.get_ranges(segment.offset, true)).ok()
        });
        let chunks = chunks.unwrap_or_else(|| vec![vec![0xff; location.get_size(true) as usize].into()]);
        block.push_data(location, chunks);
    }

    fn write_block(&self, file: FileId, offset: u64, metadata: Bytes, data: Vec<Bytes>) -> Result<u64, StoreError> {
        write_block(&*self.shared.file_system, file, offset, self.shared.salt, metadata, data)
            .inspect(|size| self.count_written_bytes(*size))
    }
}
