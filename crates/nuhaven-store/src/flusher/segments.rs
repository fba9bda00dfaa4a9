//! Closes segments, and writes the snapshots that keep their checkpoints small.

use std::sync::Arc;

use super::{Flusher, append::RECORD_SIZE};
use crate::block::{BlockFile, FORMAT_VERSION};
use crate::checkpoint::{Snapshot, write_checkpoint};
use crate::file_system::sectors::{create_filler, read_patched_range, remove_block_file};
use crate::index::{INDEX_BYTES_PER_ENTRY, MAX_SEGMENT_ENTRY_COUNT};
use crate::record::encode_metadata;
use crate::values::ValueMap;
use crate::version_map::BucketKey;
use crate::{FileId, StoreError};

/// A step writes about 0.5 MB.
const SNAPSHOT_STEP_VERSION_COUNT: u64 = 4096;
/// A snapshot is replaced once it is wrong for one in this many versions, which bounds the rewrites per change.
const VERSIONS_PER_CHANGE: u64 = 8;

pub struct SnapshotWriter {
    snapshot: Snapshot,
    unwritten_buckets: Vec<BucketKey>,
}

impl Flusher {
    /// Returns the bytes and entries that the active segment can still take, or `None` if it is full.
    pub(super) fn get_free_space(&self) -> Option<(u64, u64)> {
        let state = self.shared.state.read();
        let segment = state.active_segment();
        let index_size = segment.entry_count * INDEX_BYTES_PER_ENTRY;
        let used_size = segment.size - state.checkpoint_size + state.tail.get_size() + index_size;
        // Checkpoints are at most half of the log, however small the configured size.
        let free_size = self.config.segment_size.max(state.checkpoint_size).saturating_sub(used_size);
        Some((free_size, MAX_SEGMENT_ENTRY_COUNT - segment.entry_count))
            .filter(|(size, count)| *size > 0 && *count > 0 && state.format_version == FORMAT_VERSION)
    }

    pub(super) fn close_full_segment(&mut self) -> Result<(), StoreError> {
        if self.get_free_space().is_none() { self.close_segment() } else { Ok(()) }
    }

    /// Archives the active segment's permanent records, writes its indexes, and starts the next segment. A failure
    /// before the new checkpoint is durable undoes all steps, so a start on a full disk has no index to write.
    pub(super) fn close_segment(&mut self) -> Result<(), StoreError> {
        self.write_tail()?;
        let (file_system, salt) = (&*self.shared.file_system, self.shared.salt);
        let mut state = self.shared.state.upgradable_read();
        let segment = state.active_segment();
        if !state.unarchived.is_empty() {
            let (offset, metadata) = (state.log.archive_size, encode_metadata(&state.unarchived));
            // Extending an archive of format 1 in place would rewrite its last sector, which a power loss can destroy.
            if !offset.is_multiple_of(file_system.get_sector_size()) {
                self.pad_archive(offset)?;
            }
            let size = BlockFile::from(FileId::Archive).write_block(file_system, offset, salt, metadata, [])?;
            self.count_written_bytes(size - offset);
            // A new archive's name must be durable before that of the segment whose checkpoint requires it.
            file_system.sync_directory()?;
            state.with_upgraded(|state| state.log.archive_size = size);
        }
        let key_file = self.write_key_file(&state)?;
        state.with_upgraded(|state| {
            if let Some((file, filter)) = key_file {
                state.key_filters.insert(file.file(), filter);
                state.log.key_files.push(file);
            }
            state.active_keys.clear();
        });
        let (mut run, mut postings_size) = (None, None);
        if segment.entry_count > 0 && !self.is_starting {
            self.write_table(&segment, state.active_index.iter_entries())?;
            run = Some(self.write_run(&segment, &state.active_index)?);
            postings_size = Some((segment.offset, self.write_postings(&segment, &state.active_postings)?));
        }
        let checkpoint_size = write_checkpoint(file_system, FileId::Segment(segment.end_offset()), salt, &state.log)?;
        self.count_written_bytes(checkpoint_size);
        if state.required_snapshot != state.log.snapshot {
            remove_block_file(file_system, state.required_snapshot.file())?;
        }
        state.with_upgraded(|state| {
            Arc::make_mut(&mut state.runs).extend(run);
            state.postings_sizes.extend(postings_size);
            state.close_segment(checkpoint_size);
        });
        // Measuring the changes visits every value, so it is not part of `is_snapshot_outdated`.
        let max_change_size = self.config.min_snapshot_change_count * RECORD_SIZE;
        let is_outdated =
            state.log.values.measure_changes() > max_change_size.max(state.log.values.size() / VERSIONS_PER_CHANGE);
        drop(state);
        if is_outdated {
            self.start_snapshot();
        }
        Ok(())
    }

    /// Replaces the archive of `size` bytes by a copy that ends at a sector boundary.
    fn pad_archive(&self, size: u64) -> Result<(), StoreError> {
        let (file_system, copy) = (&*self.shared.file_system, FileId::Temporary(0));
        let padding = create_filler(size.next_multiple_of(file_system.get_sector_size()) - size);
        file_system.write_chunks(copy, 0, &[read_patched_range(file_system, FileId::Archive, 0..size)?, padding])?;
        file_system.sync_file(copy)?;
        // The copy has filler for unreadable sectors, which may have held both copies of a block.
        let mut reader = self.shared.open_blocks(copy, 0..size);
        let create_error = |error: StoreError| StoreError::Unreadable {
            file: FileId::Archive.to_string(),
            offset: 0,
            cause: format!("its copy is incomplete: {error}"),
        };
        while reader.read_block().map_err(create_error)?.is_some() {}
        Ok(file_system.rename_file(copy, FileId::Archive)?)
    }

    pub(super) fn start_snapshot(&mut self) {
        if self.snapshot_writer.is_none() {
            let log = &mut self.shared.state.write().log;
            let snapshot = Snapshot { number: log.snapshot.number.wrapping_add(1), ..Snapshot::default() };
            let unwritten_buckets = log.open_versions.start_snapshot(snapshot);
            self.snapshot_writer = Some(SnapshotWriter { snapshot, unwritten_buckets });
        }
    }

    /// Writes one block of a new snapshot, if one is due. The next checkpoint after its completion refers to it.
    pub(super) fn advance_snapshot(&mut self) -> Result<(), StoreError> {
        if self.is_snapshot_outdated() {
            self.start_snapshot();
        }
        let Some(SnapshotWriter { mut snapshot, mut unwritten_buckets }) = self.snapshot_writer.take() else {
            return Ok(());
        };
        let (file_system, mut versions) = (&*self.shared.file_system, Vec::new());
        while versions.len() as u64 <= SNAPSHOT_STEP_VERSION_COUNT.min(self.config.min_snapshot_change_count)
            && let Some(key) = unwritten_buckets.pop()
        {
            self.shared.state.write().log.open_versions.save_bucket(snapshot, key, &mut versions);
        }
        // The values must not change between their block and the completion of the snapshot.
        let is_last_block = unwritten_buckets.is_empty();
        let values =
            if is_last_block { self.shared.state.read().log.values.current().clone() } else { ValueMap::new() };
        if !versions.is_empty() || !values.is_empty() {
            let (target, offset) = (BlockFile::from(snapshot.file()), snapshot.size);
            snapshot.size =
                target.write_block(file_system, offset, self.shared.salt, encode_metadata(&(&versions, values)), [])?;
            snapshot.version_count += versions.len() as u64;
            self.count_written_bytes(snapshot.size - offset);
        }
        if !is_last_block {
            self.snapshot_writer = Some(SnapshotWriter { snapshot, unwritten_buckets });
            return Ok(());
        }
        self.shared.state.write().log.values.mark_saved();
        let previous = std::mem::replace(&mut self.shared.state.write().log.snapshot, snapshot);
        if previous != self.shared.state.read().required_snapshot {
            file_system.remove_file(previous.file())?;
        }
        Ok(file_system.sync_directory()?)
    }

    fn is_snapshot_outdated(&self) -> bool {
        let log = &self.shared.state.read().log;
        let (snapshot, version_count) = (log.snapshot, log.open_versions.totals().version_count);
        let unsaved_count = log.open_versions.count_unsaved(snapshot);
        let obsolete_count = snapshot.version_count.saturating_sub(version_count - unsaved_count);
        let min_count = self.config.min_snapshot_change_count;
        // An obsolete version costs only space and start-up time, so more of them are tolerated.
        unsaved_count > min_count.max(version_count / VERSIONS_PER_CHANGE)
            || obsolete_count > min_count.max(version_count)
    }
}
