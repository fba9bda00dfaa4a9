//! Retention by age and by bytes.
//!
//! A segment goes in two steps. A durable record prunes its entries. Once no retained entry needs a message in its
//! file, the open messages are copied to the end of the log and the file is deleted.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::time::Duration;

use super::{Flusher, append::RECORD_SIZE};
use crate::index::{INDEX_BYTES_PER_ENTRY, page::PAGE_SIZE};
use crate::record::{LogRecord, PermanentRecord, StoredEntry};
use crate::state::Floors;
use crate::writer::Operation;
use crate::{FileId, StoreError};

/// The active segment is closed when its first delivery has reached this fraction of `max_age`.
const SEGMENTS_PER_MAX_AGE: u64 = 8;

/// Open messages are copied in batches of this size, plus those of one sender.
const RELOCATION_BATCH_SIZE: usize = 16_384;

/// Open messages count as exempt for one to two times this long after their delivery.
const OPEN_PEAK_INTERVAL: Duration = Duration::from_secs(3);

/// The recent maximum of the space for open messages. A backlog near `max_bytes` can be delivered in one batch, and
/// would otherwise be pruned before any client has read it.
#[derive(Default)]
pub(super) struct OpenPeak {
    /// `None` before the first maintenance call: without a clock, a maximum would never expire.
    interval_start: Option<Duration>,
    previous_bytes: u64,
    current_bytes: u64,
}

impl OpenPeak {
    pub(super) fn advance_time(&mut self, now: Duration) {
        if self.interval_start.is_none_or(|start| now >= start + OPEN_PEAK_INTERVAL) {
            *self = Self { interval_start: Some(now), previous_bytes: self.current_bytes, current_bytes: 0 };
        }
    }

    /// Records the present `open_bytes` and returns the recent maximum.
    fn update_maximum(&mut self, open_bytes: u64) -> u64 {
        if self.interval_start.is_some() {
            self.current_bytes = self.current_bytes.max(open_bytes);
        }
        open_bytes.max(self.current_bytes).max(self.previous_bytes)
    }
}

/// The number of maintenance passes after which a [`BurstPin`] expires.
const BURST_PIN_PASS_COUNT: u8 = 4;

/// Keeps `max_bytes` from pruning the entries of a flush that is larger than the log before a client can read them.
#[derive(Default)]
pub(super) struct BurstPin {
    first_position: Option<u64>,
    /// Zero until the pin has prevented pruning. Counted in passes, because a paused process has a stale clock.
    remaining_pass_count: u8,
}

impl BurstPin {
    pub(super) fn count_maintenance_pass(&mut self) {
        self.remaining_pass_count = self.remaining_pass_count.saturating_sub(1);
        if self.remaining_pass_count == 0 {
            self.first_position = None;
        }
    }

    /// Returns true if an entry before `end_position` is pinned. The first such call starts the expiry.
    fn try_retain_entries(&mut self, end_position: u64) -> bool {
        let is_pinned = self.first_position.is_some_and(|position| position < end_position);
        if is_pinned && self.remaining_pass_count == 0 {
            self.remaining_pass_count = BURST_PIN_PASS_COUNT;
        }
        is_pinned
    }
}

impl Flusher {
    /// Pins the entries of the next flush if a client has read into the retained part of the log.
    pub(super) fn pin_next_flush(&mut self) {
        if self.burst_pin.remaining_pass_count == 0 {
            let positions = self.shared.state.read().positions();
            let has_reader = self.shared.max_read_position.load(Ordering::Relaxed) >= positions.start.max(1);
            self.burst_pin.first_position = has_reader.then_some(positions.end);
        }
    }

    /// Frees the space for the next block of `operations`.
    pub(super) fn enforce_max_bytes(&mut self, operations: &VecDeque<Operation>) -> Result<(), StoreError> {
        self.close_full_segment()?;
        // Segments that this call creates hold only exempt data.
        let end_offset = self.shared.state.read().active_segment().offset;
        while self.shared.state.read().log.segments[0].offset < end_offset && self.is_over_limit(operations) {
            if !self.delete_oldest_segment()? {
                let end_position = self.shared.state.read().retained_segments()[0].positions().end;
                if self.burst_pin.try_retain_entries(end_position) {
                    break;
                }
                self.prune_oldest_entries()?;
            }
        }
        Ok(())
    }

    pub(super) fn enforce_max_age(&mut self, now_micros: u64) -> Result<(), StoreError> {
        let max_age = u64::try_from(self.config.max_age.as_micros()).unwrap_or(u64::MAX);
        let get_age = |micros: u64| now_micros.saturating_sub(micros);
        let state = self.shared.state.read();
        let first_delivery = state.active_index.iter_entries().find_map(|entry| entry.as_delivery().cloned());
        let is_due = first_delivery
            .is_some_and(|delivery| get_age(delivery.notes.delivered_at_micros) > max_age / SEGMENTS_PER_MAX_AGE);
        drop(state);
        if is_due {
            self.close_segment()?;
        }

        let state = self.shared.state.read();
        let retained = state.retained_segments();
        let ages = retained[..retained.len() - 1].iter().map(|segment| segment.last_delivery_micros.map(get_age));
        // A segment without deliveries has no age and expires with the next one that has.
        let known_ages = (1..).zip(ages).filter_map(|(count, age)| Some((count, age?)));
        let expired_count = known_ages.take_while(|(_, age)| *age > max_age).last().map_or(0, |(count, _)| count);
        let end_offset = state.active_segment().offset;
        drop(state);
        for _ in 0..expired_count {
            self.prune_oldest_entries()?;
        }
        while self.shared.state.read().log.segments[0].offset < end_offset && self.delete_oldest_segment()? {}
        Ok(())
    }

    fn is_over_limit(&mut self, operations: &VecDeque<Operation>) -> bool {
        let block_size = self.plan_block(operations).size;
        let state = self.shared.state.read();
        let unarchived_size = 2 * state.unarchived.iter().map(PermanentRecord::size).sum::<u64>();
        let open = state.log.open_versions.get_totals();
        let version_bytes = open.slot_count * RECORD_SIZE;
        let index_size = state.active_segment().entry_count * INDEX_BYTES_PER_ENTRY + 3 * PAGE_SIZE;
        let closing_size = state.checkpoint_size + version_bytes + unarchived_size + index_size;
        // Before a file is deleted, its open messages are copied, which can close a segment too.
        let relocation_size = open.message_bytes.min(2 * self.config.segment_size.max(state.log.segments[0].size));
        let reserved_size = 2 * (block_size + closing_size) + relocation_size + self.get_max_run_size();
        // Exempt data raises the limit. Otherwise every commit would copy all open messages and free nothing.
        let body_size = self.config.segment_size.max(state.checkpoint_size);
        let exempt_segment_count = (open.message_bytes + version_bytes) / body_size + 1;
        // Copying paged versions closes segments before they are full.
        let checkpoint_count = exempt_segment_count.max(open.slot_count / self.get_max_pageable_changes());
        let min_limit =
            2 * (exempt_segment_count * body_size + checkpoint_count * state.checkpoint_size) + state.log.archive_size;
        let min_limit = self.open_peak.update_maximum(min_limit);
        state.get_disk_bytes() > self.config.max_bytes.saturating_sub(reserved_size).max(min_limit)
    }

    fn prune_oldest_entries(&mut self) -> Result<(), StoreError> {
        if self.shared.state.read().retained_segments().len() == 1 {
            self.close_segment()?;
        }
        let segment = self.shared.state.read().retained_segments()[0];
        let mut floors = Floors::default();
        floors
            .extend(self.shared.read_stored_entries(segment.positions())?.iter().flatten().map(StoredEntry::last_slot));
        self.append_block(&mut [Operation::Record(LogRecord::Prune(floors.last_slots().collect()))].into())?;
        let mut damage = self.shared.damage.lock();
        damage.messages.retain(|_, position| *position >= segment.positions().end);
        damage.unreported.retain(|reference| !floors.contains(reference.slot));
        drop(damage);
        self.shared.file_system.remove_file(FileId::Table(segment.offset))?;
        self.replace_runs(|_| false, Vec::new())
    }

    /// Returns false if a retained entry needs the oldest segment.
    fn delete_oldest_segment(&mut self) -> Result<bool, StoreError> {
        let state = self.shared.state.read();
        let segment = state.log.segments[0];
        if segment.end_offset() > state.get_min_needed_offset() {
            return Ok(false);
        }
        drop(state);
        let (shared, mut relocations) = (self.shared.clone(), VecDeque::new());
        for versions in shared.iter_open_senders() {
            relocations.extend(
                (versions?.messages())
                    .filter(|(_, location)| location.offset < segment.end_offset())
                    .map(|(reference, location)| Operation::Relocation(reference, location)),
            );
            while relocations.len() >= RELOCATION_BATCH_SIZE {
                self.append_block(&mut relocations)?;
            }
        }
        while !relocations.is_empty() {
            self.append_block(&mut relocations)?;
        }
        self.shared.state.write().log.segments.remove(0);
        self.shared.file_system.remove_file(segment.file())?;
        self.shared.file_system.sync_directory()?;
        Ok(true)
    }
}
