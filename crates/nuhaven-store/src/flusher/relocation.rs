//! Deletes the files of pruned segments, after copying their open messages to the end of the log in bounded steps.

use std::cmp::Reverse;

use nuhaven_proto::types::MessageRef;

use super::Flusher;
use crate::StoreError;
use crate::file_system::sectors::remove_block_file;
use crate::record::{Location, LogRecord, to_mirror_reference};
use crate::state::Segment;
use crate::writer::Operation;

/// A file is deleted only if that frees at least one byte per this many bytes copied. Other files stay where they are.
pub const MAX_COPY_RATIO: u64 = 3;

pub struct Relocation {
    segment: Segment,
    /// The messages that were open at the start and are not copied, by descending log offset.
    messages: Vec<(MessageRef, Location)>,
    has_failed_read: bool,
}

#[derive(PartialEq, Eq)]
pub enum Progress {
    /// No file can be deleted.
    Idle,
    /// The budget is used up.
    Unfinished,
    /// One file was deleted or found to be needed.
    Finished,
}

impl Flusher {
    /// Works on one file before log offset `end_offset`, and subtracts the bytes that it copies from `budget`.
    pub(super) fn advance_deletion(&mut self, end_offset: u64, budget: &mut u64) -> Result<Progress, StoreError> {
        let Some(mut relocation) = self.relocation.take().or_else(|| self.select_relocation(end_offset)) else {
            return Ok(Progress::Idle);
        };
        while !relocation.messages.is_empty() {
            if *budget == 0 {
                self.relocation = Some(relocation);
                return Ok(Progress::Unfinished);
            }
            self.copy_messages(&mut relocation, budget)?;
        }
        let segment = relocation.segment;
        if relocation.has_failed_read {
            tracing::warn!(file = %segment.file(), "an undelivered message is unreadable; its pruned file is kept");
        } else if !self.shared.state.read().is_needed(&segment) {
            self.sync_operations([Operation::Record(LogRecord::Delete(segment.offset))])?;
            remove_block_file(&*self.shared.file_system, segment.file())?;
            self.shared.file_system.sync_directory()?;
        }
        Ok(Progress::Finished)
    }

    fn copy_messages(&mut self, relocation: &mut Relocation, budget: &mut u64) -> Result<(), StoreError> {
        let (state, mut references, mut locations) = (self.shared.state.read(), Vec::new(), Vec::new());
        while *budget > 0
            && references.len() < crate::shared::MAX_READ_MESSAGE_COUNT
            && let Some((reference, location)) = relocation.messages.pop()
        {
            if state.log.open_versions.get_location(reference) == Some(location) {
                *budget = budget.saturating_sub(location.get_size(true));
                references.push(reference);
                locations.push(location);
            }
        }
        drop(state);
        let mut copies: Vec<_> = self.shared.read_stored_messages(&locations, true).into_iter().enumerate().collect();
        // Adjacent copies of one message would need padding between them.
        copies.sort_by_key(|&(index, _)| references[index] < to_mirror_reference(references[index]));
        let operations: Vec<_> = (copies.into_iter())
            .filter_map(|(index, copy)| Some(Operation::Relocation(references[index], locations[index], copy?)))
            .collect();
        relocation.has_failed_read |= operations.len() < references.len();
        self.sync_operations(operations)
    }

    fn select_relocation(&mut self, end_offset: u64) -> Option<Relocation> {
        let state = self.shared.state.read();
        let pruned = state.log.segments.iter().take_while(|segment| segment.is_pruned && segment.offset < end_offset);
        let candidates: Vec<_> =
            pruned.filter(|segment| segment.offset >= self.min_deletion_offset && !state.is_needed(segment)).collect();
        self.min_deletion_offset = candidates.last()?.end_offset();
        let mut open_sizes = vec![0; candidates.len()];
        state.log.open_versions.messages().for_each(|(_, location)| {
            let index = candidates.partition_point(|segment| segment.end_offset() <= location.offset);
            if candidates.get(index).is_some_and(|segment| segment.offset <= location.offset) {
                open_sizes[index] += self.estimate_copy_size(&state, 1, location.get_size(true));
            }
        });
        let (&segment, _) = (candidates.into_iter().zip(open_sizes))
            .find(|(segment, open_size)| *open_size <= MAX_COPY_RATIO * segment.size.saturating_sub(*open_size))?;
        self.min_deletion_offset = segment.end_offset();
        let offsets = segment.offset..segment.end_offset();
        let mut messages: Vec<_> =
            state.log.open_versions.messages().filter(|(_, location)| offsets.contains(&{ location.offset })).collect();
        messages.sort_unstable_by_key(|(_, location)| Reverse(location.offset));
        Some(Relocation { segment, messages, has_failed_read: false })
    }
}
