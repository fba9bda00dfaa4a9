//! Retention by age and by bytes.
//!
//! A segment goes in two steps. A durable record prunes its entries. Once no retained entry needs a message in its
//! file, [`super::relocation`] deletes the file.

use std::sync::atomic::Ordering;
use std::time::Duration;

use foldhash::HashSet;
use nuhaven_proto::message::UpdateDigest;
use nuhaven_proto::types::{MemberId, Slot};

use super::pruning_scan::{PruningScan, compute_tip_digest, is_last_delivery};
use super::relocation::{MAX_COPY_RATIO, Progress};
use super::{Flusher, Step, append::RECORD_SIZE};
use crate::index::{INDEX_BYTES_PER_ENTRY, page::PAGE_SIZE};
use crate::key_file::KeyFile;
use crate::pruned_updates::{MAX_ENCODED_ENTRY_SIZE, PrunedUpdateChanges, PrunedUpdates, select_remembered_slots};
use crate::record::{LogRecord, PermanentRecord, StoredEntry, to_mirror_reference};
use crate::state::{Floors, Segment, State};
use crate::writer::Operation;
use crate::{FileId, StoreError};

/// The active segment is closed when its first delivery has reached this fraction of `max_age`.
pub(super) const SEGMENTS_PER_MAX_AGE: u64 = 8;

/// The bytes of open messages that one step may copy, at least.
pub(super) const MIN_RELOCATION_BUDGET: u64 = 256 << 10;
/// The reserve is at most `max_bytes` divided by this.
const RESERVE_DIVISOR: u64 = 12;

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

    /// Prunes a log that starts above `max_bytes`. The reserve provides the space for that on a full disk.
    pub(super) fn apply_lowered_limit(&mut self) -> Result<(), StoreError> {
        if self.is_over_limit(0) {
            let start_bytes = self.shared.state.read().get_disk_bytes();
            // The next checkpoint stores this change. A crash before it only restores the forgotten updates.
            let selected = select_remembered_slots(&self.shared.state.read(), &[], self.config.max_bytes);
            let changes = self.compute_update_changes(&[], &selected)?;
            self.shared.state.write().log.pruned_updates.apply_changes(changes);
            self.shared.file_system.remove_file(FileId::Reserve)?;
            self.shared.file_system.sync_directory()?;
            self.shared.state.write().reserve_size = 0;
            self.close_full_segment()?;
            self.try_replace_snapshot(start_bytes)?;
            self.free_space(0, u64::MAX)?;
            self.shared.damage.lock().index_files.clear();
        }
        Ok(())
    }

    /// Keeps the reserve at twice the space that deleting one file can need once `message_bytes` of new messages are
    /// open. Other records may use the last free space, so a failure is an error only if there are such messages.
    pub(super) fn extend_reserve(&mut self, message_bytes: u64) -> Result<(), StoreError> {
        let state = self.shared.state.read();
        let (size, target_size) = (state.reserve_size, self.get_reserve_target(&state, message_bytes));
        if target_size <= size || (self.has_failed_allocation && message_bytes == 0) {
            return Ok(());
        }
        let target_size = target_size.min(size + self.config.max_bytes.saturating_sub(state.get_disk_bytes()));
        drop(state);
        if target_size > size
            && let Err(error) = self.shared.file_system.allocate_file(FileId::Reserve, target_size)
        {
            tracing::warn!(%error, target_size, "cannot extend the space reserve; the disk may be almost full");
            _ = self.shared.file_system.truncate_file(FileId::Reserve, size);
            self.has_failed_allocation = true;
            return if message_bytes > 0 { Err(error.into()) } else { Ok(()) };
        }
        self.shared.state.write().reserve_size = target_size;
        Ok(())
    }

    /// Frees the space for a sync of `sync_size` bytes. It copies just enough open messages to keep up with such syncs,
    /// and at least `min_budget` bytes.
    pub(super) fn enforce_max_bytes(&mut self, sync_size: u64, min_budget: u64) -> Result<(), StoreError> {
        self.free_space(sync_size, min_budget.max((MAX_COPY_RATIO + 1) * sync_size))?;
        // One flush can write many checkpoints, each with all that has been pruned since the last snapshot.
        let is_outdated = self.has_outdated_pruned_updates(&self.shared.state.read().log.pruned_updates);
        if is_outdated { self.advance_snapshot() } else { Ok(()) }
    }

    fn free_space(&mut self, sync_size: u64, mut relocation_budget: u64) -> Result<(), StoreError> {
        // Segments that this call creates hold only exempt data, so it goes on to them only after it has freed space.
        let (mut end_offset, mut disk_bytes) = (0, u64::MAX);
        let start_bytes = self.is_starting.then(|| self.shared.state.read().get_disk_bytes());
        while self.is_over_limit(sync_size) {
            match self.advance_deletion(end_offset, &mut relocation_budget)? {
                Progress::Finished => continue,
                Progress::Unfinished => break,
                Progress::Idle => {}
            }
            if start_bytes.map_or(Ok(false), |start_bytes| self.try_replace_snapshot(start_bytes))? {
                continue;
            }
            let state = self.shared.state.read();
            let end_position = state.retained_segments()[0].positions().end;
            let can_free =
                state.log.segments.iter().any(|segment| segment.offset < end_offset && state.is_needed(segment));
            if !can_free && state.get_disk_bytes() < disk_bytes {
                (end_offset, disk_bytes) = (state.active_segment().offset, state.get_disk_bytes());
                continue;
            }
            drop(state);
            if !can_free
                || self.burst_pin.try_retain_entries(end_position)
                || !self.try_prune_entries("max_size_mib")?
            {
                break;
            }
        }
        Ok(())
    }

    /// Replaces an outdated snapshot at once, since one for a higher limit could displace every delivery. The disk may be
    /// full, so it returns false unless that fits within `max_disk_bytes`.
    fn try_replace_snapshot(&mut self, max_disk_bytes: u64) -> Result<bool, StoreError> {
        let state = self.shared.state.read();
        let peak_bytes = state.get_disk_bytes() + estimate_snapshot_size(&state) + self.estimate_closing_size(&state);
        if !self.has_outdated_pruned_updates(&state.log.pruned_updates) || peak_bytes > max_disk_bytes {
            return Ok(false);
        }
        drop(state);
        self.start_snapshot();
        while self.snapshot_writer.is_some() {
            self.advance_snapshot()?;
        }
        self.close_segment()?;
        Ok(true)
    }

    pub(super) fn delete_pruned_files(&mut self) -> Result<(), StoreError> {
        let (end_offset, mut budget) = (self.shared.state.read().active_segment().offset, MIN_RELOCATION_BUDGET);
        while self.advance_deletion(end_offset, &mut budget)? == Progress::Finished {}
        Ok(())
    }

    pub(super) fn get_max_age_micros(&self) -> u64 {
        u64::try_from(self.config.max_age.as_micros()).unwrap_or(u64::MAX)
    }

    pub(super) fn enforce_max_age(&mut self) -> Result<(), StoreError> {
        let max_age = self.get_max_age_micros();
        let state = self.shared.state.read();
        let now_micros = state.log.extension.clock_micros;
        let get_age = |micros: u64| now_micros.saturating_sub(micros);
        let is_due = state.first_delivery_micros.is_some_and(|micros| get_age(micros) > max_age / SEGMENTS_PER_MAX_AGE);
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
        drop(state);
        for _ in 0..expired_count {
            if !self.advance_pruning_scan()? {
                break;
            }
            self.try_prune_entries("max_age_hours")?;
        }
        self.delete_pruned_files()
    }

    /// Returns the space for closing the active segment.
    fn estimate_closing_size(&self, state: &State) -> u64 {
        let unarchived_size = 2 * state.unarchived.iter().map(PermanentRecord::size).sum::<u64>();
        let version_size = state.log.open_versions.count_unsaved(state.log.extension.snapshot) * RECORD_SIZE;
        let index_size = state.active_segment().entry_count * INDEX_BYTES_PER_ENTRY + 4 * PAGE_SIZE;
        let tail_size = state.tail.get_size() + 2 * self.shared.file_system.get_sector_size();
        let key_size = KeyFile::estimate_size(state.active_keys.len() as u64)
            + state.log.updates.unsaved.len() as u64 * RECORD_SIZE;
        state.checkpoint_size + version_size + unarchived_size + index_size + tail_size + key_size
    }

    /// Returns the space for the copies of open messages that precede the deletion of a file.
    fn estimate_relocation_size(&self, state: &State) -> u64 {
        let segment_size = self.config.segment_size.max(state.log.segments[0].size);
        state.log.open_versions.totals().message_bytes.min(2 * segment_size)
    }

    fn get_reserve_target(&self, state: &State, message_bytes: u64) -> u64 {
        let max_copied_size = self.config.segment_size / (MAX_COPY_RATIO + 1) * MAX_COPY_RATIO;
        // Pruning precedes the deletion, and may record each entry as a pruned update.
        let pruning_size = state.retained_segments()[0].entry_count * MAX_ENCODED_ENTRY_SIZE * 2;
        let min_size = 2
            * (self.estimate_closing_size(state)
                + pruning_size
                + (self.estimate_relocation_size(state) + message_bytes).min(max_copied_size));
        let size = if state.reserve_size < min_size { min_size + min_size / 4 } else { state.reserve_size };
        size.min(self.config.max_bytes / RESERVE_DIVISOR)
    }

    pub(super) fn is_over_limit(&mut self, sync_size: u64) -> bool {
        let state = self.shared.state.read();
        let open = state.log.open_versions.totals();
        let version_bytes = open.version_count * RECORD_SIZE;
        let update_count = state.log.pruned_updates.count_entries();
        let needs_snapshot = open.version_count > self.config.min_snapshot_change_count
            || update_count > self.get_max_checkpoint_update_count();
        let snapshot_size = if needs_snapshot { estimate_snapshot_size(&state) } else { 0 };
        let growth_size = self.get_max_journal_size().saturating_sub(state.journal_size)
            + self.get_reserve_target(&state, 0).saturating_sub(state.reserve_size)
            + self.get_max_run_size()
            + snapshot_size;
        // Copying open messages can close a segment too.
        let closing_size = self.estimate_closing_size(&state) * if open.message_count > 0 { 2 } else { 1 };
        let headroom = 2 * sync_size + closing_size + self.estimate_relocation_size(&state) + growth_size;
        // Exempt data raises the limit. Otherwise it would displace every delivery at once.
        let body_size = self.config.segment_size.max(state.checkpoint_size);
        let compute_min_limit = |mirror_bytes| {
            let [total_count, unique_count] =
                [0, mirror_bytes].map(|bytes| (open.message_bytes + version_bytes - bytes) / body_size + 1);
            (2 * unique_count).max(total_count + 1) * (body_size + state.checkpoint_size) + state.log.archive_size
        };
        // Finding the mirrors takes a lookup each, and matters only if they raise the limit.
        let mut min_limit = compute_min_limit(0);
        if min_limit > self.config.max_bytes.saturating_sub(headroom) {
            let mirrors = state.log.updates.unsaved.keys().map(|&reference| to_mirror_reference(reference));
            let locations = mirrors.filter_map(|reference| state.log.open_versions.get_location(reference));
            min_limit = compute_min_limit(locations.map(|location| location.get_size(true)).sum());
        }
        let min_limit = self.open_peak.update_maximum(min_limit);
        let key_bytes: u64 = state.log.updates.key_files.iter().map(|file| file.size).sum();
        let headroom = headroom + self.get_key_space(key_bytes);
        state.get_disk_bytes() - key_bytes > self.config.max_bytes.saturating_sub(headroom).max(min_limit)
    }

    /// Returns the digest of each of `entries` that is its sender's last delivery and has a readable header.
    fn compute_tip_digests(&self, entries: &[StoredEntry]) -> Result<Vec<(MemberId, UpdateDigest)>, StoreError> {
        let state = self.shared.state.read();
        let (mut digests, mut requests) = (Vec::new(), Vec::new());
        let deliveries = entries.iter().filter_map(StoredEntry::as_delivery);
        for delivery in deliveries.filter(|delivery| is_last_delivery(&state, delivery.reference.slot)) {
            match self.pruning_scan.tip_digests.get(&delivery.reference.slot) {
                Some(&digest) => digests.push((delivery.reference.slot.sender, digest)),
                None => requests.push((delivery.reference, delivery.location)),
            }
        }
        drop(state);
        let headers = self.shared.load_headers(&requests)?;
        digests.extend(headers.iter().map(|header| (header.slot().sender, compute_tip_digest(header))));
        Ok(digests)
    }

    /// Returns the records that keep what identifies the copies of `entries`, which are those of `segment`.
    fn list_copy_records(&self, segment: &Segment, entries: &[StoredEntry]) -> Result<Vec<LogRecord>, StoreError> {
        let has_aliases =
            entries.iter().filter_map(StoredEntry::as_delivery).any(|delivery| delivery.notes.duplicate_of.is_some());
        // Format 1 sets `duplicate_of` for an equal idempotency key alone.
        let has_exact_aliases =
            !has_aliases || self.shared.read_format_version_unless_outage(segment)?.is_some_and(|version| version > 1);
        let state = self.shared.state.read();
        let selected = select_remembered_slots(&state, entries, self.config.max_bytes);
        let mut copies = state.log.updates.pruned_copies.clone();
        if has_exact_aliases {
            copies.add_aliases(&state, entries, &selected);
        }
        let copies = (copies != state.log.updates.pruned_copies).then_some(LogRecord::PrunedCopies(copies));
        drop(state);
        let changes = self.compute_update_changes(entries, &selected)?;
        Ok(copies.into_iter().chain((!changes.is_empty()).then_some(LogRecord::PrunedUpdates(changes))).collect())
    }

    fn compute_update_changes(
        &self,
        entries: &[StoredEntry],
        selected: &HashSet<Slot>,
    ) -> Result<PrunedUpdateChanges, StoreError> {
        let scanned = &self.pruning_scan.updates;
        PrunedUpdates::compute_changes(&self.shared, entries, selected, scanned, self.get_max_age_micros())
    }

    /// Returns false if a read error postpones it.
    fn try_prune_entries(&mut self, limit_name: &str) -> Result<bool, StoreError> {
        self.try_run_step(Step::Pruning, |flusher| flusher.prune_oldest_entries(limit_name))
    }

    fn prune_oldest_entries(&mut self, limit_name: &str) -> Result<(), StoreError> {
        if self.shared.state.read().retained_segments().len() == 1 {
            self.close_segment()?;
        }
        let segment = self.shared.state.read().retained_segments()[0];
        let mut floors = Floors::default();
        let entries: Vec<_> = self.shared.read_stored_entries(segment.positions())?.into_iter().flatten().collect();
        floors.extend(entries.iter().map(StoredEntry::last_slot));
        let tips = Some(self.compute_tip_digests(&entries)?).filter(|tips| !tips.is_empty()).map(LogRecord::PrunedTips);
        let copies = self.list_copy_records(&segment, &entries)?;
        let records = tips.into_iter().chain(copies).chain([LogRecord::Prune(floors.last_slots().collect())]);
        self.sync_operations(Vec::from_iter(records.map(Operation::Record)))?;
        tracing::info!(file = %segment.file(), entry_count = segment.entry_count, limit = limit_name, "pruned a segment");
        (self.min_deletion_offset, self.pruning_scan) = (0, PruningScan::default());
        let mut damage = self.shared.damage.lock();
        let pruned = Vec::from_iter(damage.messages.extract_if(.., |_, position| *position < segment.positions().end));
        pruned.into_iter().for_each(|(reference, _)| damage.remove_message(reference));
        drop(damage);
        self.shared.file_system.remove_file(FileId::Table(segment.offset))?;
        self.shared.file_system.remove_file(FileId::Postings(segment.offset))?;
        self.replace_runs(|_| false, Vec::new())
    }
}

fn estimate_snapshot_size(state: &State) -> u64 {
    state.log.open_versions.totals().version_count * RECORD_SIZE
        + 2 * state.log.pruned_updates.count_entries() * MAX_ENCODED_ENTRY_SIZE
}
