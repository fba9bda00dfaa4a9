//! The accounting of disk space: the size limit, the working space beside it, and the reserve for a full disk.

use super::Flusher;
use super::append::{RECORD_SIZE, SyncPlan};
use super::relocation::MAX_COPY_RATIO;
use crate::index::{INDEX_BYTES_PER_ENTRY, page::PAGE_SIZE};
use crate::key_file::KeyFile;
use crate::record::PermanentRecord;
use crate::state::State;
use crate::{FileId, StoreError};

/// The reserve is at most `max_bytes` divided by this.
const RESERVE_DIVISOR: u64 = 12;

/// The space of the files at a planned sync, in bytes.
struct Usage {
    history_limit: u64,
    /// See [`Flusher::estimate_headroom`]. It includes `open_headroom`.
    headroom: u64,
    open_headroom: u64,
    /// Above `history_limit`, with `headroom`.
    excess_bytes: u64,
}

impl Flusher {
    /// Returns whether the sync of `plan` requires the oldest segment to be pruned.
    ///
    /// The files may exceed `max_bytes` by the open messages. Up to `working_bytes` in all, they may also exceed it by
    /// entries that a follower has not read, and by a segment that has most of the history. All three need a disk with room.
    pub(super) fn is_over_limit(&self, plan: SyncPlan) -> Result<bool, StoreError> {
        let state = self.shared.state.read();
        let Usage { history_limit, headroom, open_headroom, excess_bytes } = self.estimate_usage(&state, plan);
        if excess_bytes == 0 {
            return Ok(false);
        }
        let (oldest, later) = state.retained_segments().split_first().expect("a state has an active segment");
        let has_most_history = later.iter().map(|segment| segment.size).sum::<u64>() < history_limit / 4;
        let is_needed = || has_most_history || self.shared.followers.lock().has_follower_in(&oldest.positions());
        let is_allowed = excess_bytes <= self.estimate_exempt_size(&state) + open_headroom
            || excess_bytes <= self.config.working_bytes && is_needed();
        Ok(!is_allowed || self.shared.file_system.get_available_bytes()? < headroom)
    }

    /// Returns whether the oldest segment must stay for the current state, even on a full disk. Every node may lack room at
    /// once, and none could then fetch the entries. A state that is behind by the whole working space is overtaken.
    pub(super) fn is_needed_by_state(&self, plan: SyncPlan) -> bool {
        let state = self.shared.state.read();
        let Usage { open_headroom, excess_bytes, .. } = self.estimate_usage(&state, plan);
        self.shared.followers.lock().is_state_before(state.retained_segments()[0].positions().end)
            && excess_bytes <= self.estimate_exempt_size(&state) + open_headroom + self.config.working_bytes
    }

    fn estimate_usage(&self, state: &State, plan: SyncPlan) -> Usage {
        let (history_headroom, open_headroom) = self.estimate_headroom(state, plan);
        let (headroom, key_bytes) = (history_headroom + open_headroom, state.get_key_bytes());
        let history_limit = self.config.max_bytes.saturating_sub(self.get_key_space(key_bytes));
        let excess_bytes = (state.get_disk_bytes() - key_bytes + headroom).saturating_sub(history_limit);
        Usage { history_limit, headroom, open_headroom, excess_bytes }
    }

    /// Returns the space for writing `message_count` open messages of `message_bytes`, with their share of the checkpoints.
    pub(super) fn estimate_copy_size(&self, state: &State, message_count: u64, message_bytes: u64) -> u64 {
        let body_size = self.config.segment_size.max(state.checkpoint_size);
        let size = message_bytes + message_count * RECORD_SIZE;
        size + (u128::from(size) * u128::from(state.checkpoint_size) / u128::from(body_size)) as u64
    }

    /// Returns the space that no pruning can free. A pruned file stays while [`MAX_COPY_RATIO`] allows no copy, so open
    /// messages occupy up to a third more than a copy.
    fn estimate_exempt_size(&self, state: &State) -> u64 {
        let open = state.log.open_versions.totals();
        self.estimate_copy_size(state, open.version_count, open.message_bytes) / MAX_COPY_RATIO * (MAX_COPY_RATIO + 1)
            + state.log.values.size()
            + state.iter_snapshots().map(|snapshot| snapshot.size).sum::<u64>()
            + state.log.archive_size
    }

    /// Keeps the reserve at twice the space that deleting one file can need once `message_bytes` of new messages are
    /// open. Other records may use the last free space, so a failure is an error only if there are such messages.
    pub(super) fn extend_reserve(&mut self, message_bytes: u64) -> Result<(), StoreError> {
        let state = self.shared.state.read();
        let (size, target_size) = (state.reserve_size, self.get_reserve_target(&state, message_bytes));
        drop(state);
        if target_size <= size || (self.has_failed_allocation && message_bytes == 0) {
            return Ok(());
        }
        if let Err(error) = self.shared.file_system.allocate_file(FileId::Reserve, target_size) {
            tracing::warn!(%error, target_size, "cannot extend the space reserve; the disk may be almost full");
            _ = self.shared.file_system.truncate_file(FileId::Reserve, size);
            self.has_failed_allocation = true;
            return if message_bytes > 0 { Err(error.into()) } else { Ok(()) };
        }
        self.shared.state.write().reserve_size = target_size;
        Ok(())
    }

    pub(super) fn release_reserve(&self) -> Result<(), StoreError> {
        self.shared.file_system.remove_file(FileId::Reserve)?;
        self.shared.file_system.sync_directory()?;
        self.shared.state.write().reserve_size = 0;
        Ok(())
    }

    /// Returns the space by which the files can grow until the next check of the limit: for history, and for open messages.
    fn estimate_headroom(&self, state: &State, plan: SyncPlan) -> (u64, u64) {
        let (open, closing_size) = (state.log.open_versions.totals(), self.estimate_closing_size(state));
        let opened_bytes = plan.size.min(plan.opened_bytes.max(0) as u64);
        let history_size = 2 * (plan.size - opened_bytes)
            + closing_size
            + self.get_max_journal_size().saturating_sub(state.journal_size)
            + self.get_reserve_target(state, 0).saturating_sub(state.reserve_size)
            + self.get_max_run_size();
        let needs_snapshot = open.version_count > self.config.min_snapshot_change_count;
        let open_size = 2 * opened_bytes
            + self.estimate_relocation_size(state)
            // Copying open messages can close a segment too.
            + if open.message_bytes > 0 { closing_size } else { 0 }
            + if needs_snapshot { open.version_count * RECORD_SIZE } else { 0 }
            + state.log.values.size();
        (history_size, open_size)
    }

    /// Returns the space for closing the active segment.
    fn estimate_closing_size(&self, state: &State) -> u64 {
        let unarchived_size = 2 * state.unarchived.iter().map(PermanentRecord::size).sum::<u64>();
        let version_size = state.log.open_versions.count_unsaved(state.log.snapshot) * RECORD_SIZE;
        let index_size = state.active_segment().entry_count * INDEX_BYTES_PER_ENTRY + 4 * PAGE_SIZE;
        let tail_size = state.tail.get_size() + 2 * self.shared.file_system.get_sector_size();
        let key_size = KeyFile::estimate_size(state.active_keys.len() as u64);
        let value_size = state.log.values.size().min(state.active_segment().size + tail_size);
        state.checkpoint_size + value_size + version_size + unarchived_size + index_size + tail_size + key_size
    }

    /// Returns the space for the copies of open messages that precede the deletion of a file.
    fn estimate_relocation_size(&self, state: &State) -> u64 {
        let segment_size = self.config.segment_size.max(state.log.segments[0].size);
        state.log.open_versions.totals().message_bytes.min(2 * segment_size)
    }

    fn get_reserve_target(&self, state: &State, message_bytes: u64) -> u64 {
        let max_copied_size = self.config.segment_size / (MAX_COPY_RATIO + 1) * MAX_COPY_RATIO;
        let min_size = 2
            * (self.estimate_closing_size(state)
                + (self.estimate_relocation_size(state) + message_bytes).min(max_copied_size));
        let size = if state.reserve_size < min_size { min_size + min_size / 4 } else { state.reserve_size };
        size.min(self.get_max_reserve_size())
    }

    pub(super) fn get_max_reserve_size(&self) -> u64 {
        self.config.max_bytes / RESERVE_DIVISOR
    }
}
