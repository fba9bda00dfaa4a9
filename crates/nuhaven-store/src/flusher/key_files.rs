//! Writes, merges and expires the files of [`crate::key_file`].

use super::retention::SEGMENTS_PER_MAX_AGE;
use super::{Flusher, Step};
use crate::file_system::sectors::remove_block_file;
use crate::index::word_filter::WordFilter;
use crate::key_file::{ENTRIES_PER_BLOCK, KeyEntry, KeyFile, KeyFileWriter};
use crate::record::LogRecord;
use crate::shared::Shared;
use crate::state::State;
use crate::writer::Operation;
use crate::{FileId, StoreError};

/// A step writes about 3 MB.
pub(super) const MERGE_STEP_ENTRY_COUNT: usize = 16_384;

/// Key files may take this many eighths of `max_bytes`.
const KEY_SHARE_EIGHTHS: u64 = 3;
/// A merged file takes at most the keys' share divided by this, which bounds what one early expiry removes.
pub(super) const FILES_PER_SHARE: u64 = 4;

/// Merges two adjacent files, or rewrites one, in bounded steps.
pub struct KeyMerge {
    /// The older one first.
    inputs: Vec<MergeInput>,
    output_file: FileId,
    output: KeyFileWriter,
    /// Older keys are omitted.
    first_micros: u64,
    keeps_generated: bool,
}

struct MergeInput {
    file: KeyFile,
    next_block: u64,
    /// In descending order.
    entries: Vec<KeyEntry>,
}

impl MergeInput {
    fn peek_entry(&mut self, shared: &Shared) -> Result<Option<KeyEntry>, StoreError> {
        while self.entries.is_empty() && self.next_block < self.file.block_count() {
            self.entries.extend(self.file.read_block(shared, self.next_block)?.iter().rev());
            self.next_block += 1;
        }
        Ok(self.entries.last().copied())
    }
}

impl KeyMerge {
    pub(super) fn new(inputs: Vec<KeyFile>, output: KeyFile, keeps_generated: bool) -> Self {
        Self {
            first_micros: if output.first_micros > inputs[0].first_micros { output.first_micros } else { 0 },
            inputs: inputs.into_iter().map(|file| MergeInput { file, next_block: 0, entries: Vec::new() }).collect(),
            output_file: output.file(),
            output: KeyFileWriter::new(output),
            keeps_generated,
        }
    }

    /// Returns whether the inputs are exhausted.
    fn merge_entries(&mut self, shared: &Shared) -> Result<bool, StoreError> {
        let min_micros = shared.state.read().get_min_key_micros().max(self.first_micros);
        for _ in 0..MERGE_STEP_ENTRY_COUNT {
            let mut sort_keys = [None; 2];
            for (input, sort_key) in self.inputs.iter_mut().zip(&mut sort_keys) {
                *sort_key = input.peek_entry(shared)?.map(|entry| entry.compute_sort_key(shared.salt));
            }
            let Some(min_key) = sort_keys.into_iter().flatten().min() else { return Ok(true) };
            let inputs = self.inputs.iter_mut().zip(sort_keys);
            let entries = inputs.filter_map(|(input, sort_key)| input.entries.pop_if(|_| sort_key == Some(min_key)));
            let entry = entries.reduce(|_, newer| newer).expect("an input has min_key");
            if entry.saved_at_micros >= min_micros && (self.keeps_generated || !entry.key.key_hash.is_generated()) {
                self.output.push_entry(shared, entry);
            }
        }
        Ok(false)
    }
}

impl Flusher {
    /// Writes the keys of the active segment, which is complete.
    pub(super) fn write_key_file(&self, state: &State) -> Result<Option<(KeyFile, WordFilter)>, StoreError> {
        let (segment, mut entries) = (state.active_segment(), Vec::from_iter(state.active_keys.values().copied()));
        let times = entries.iter().map(|entry| entry.saved_at_micros);
        let Some((first_micros, last_micros)) = times.clone().min().zip(times.max()) else { return Ok(None) };
        let (offsets, entry_count) = (segment.offset..segment.end_offset(), entries.len() as u64);
        let mut writer = KeyFileWriter::new(KeyFile {
            offsets,
            entry_count,
            first_micros,
            last_micros,
            size: 0,
            entries_per_block: ENTRIES_PER_BLOCK,
            downtime_micros: state.log.wall_clock.downtime_micros,
        });
        entries.sort_by_cached_key(|entry| entry.compute_sort_key(state.salt));
        entries.into_iter().for_each(|entry| writer.push_entry(&self.shared, entry));
        writer.finish_file(&self.shared).inspect(|(file, _)| self.count_written_bytes(file.size)).map(Some)
    }

    /// Returns the part of `max_bytes` for `key_bytes` of files and their merge.
    pub(super) fn get_key_space(&self, key_bytes: u64) -> u64 {
        key_bytes.min(self.get_max_key_bytes()) + key_bytes.min(self.get_max_key_bytes() / FILES_PER_SHARE)
    }

    pub(super) fn get_max_key_bytes(&self) -> u64 {
        self.config.max_bytes / 8 * KEY_SHARE_EIGHTHS
    }

    /// Returns the oldest file if its keys have expired, or if the files exceed their share and it is not the only one.
    ///
    /// It stays in the working space while a compaction may make room, and while it has most of the keys, as after a lowered limit.
    fn find_expired_key_file(&self) -> Option<KeyFile> {
        let is_compacting = self.find_compaction_step().is_some();
        let state = self.shared.state.read();
        let (oldest, later) = state.log.key_files.split_first()?;
        let (key_bytes, max_bytes) = (state.get_key_bytes(), self.get_max_key_bytes());
        let is_needed = is_compacting || key_bytes - oldest.size < max_bytes - max_bytes / FILES_PER_SHARE;
        let is_share_full =
            !later.is_empty() && key_bytes > max_bytes + if is_needed { self.config.working_bytes } else { 0 };
        (is_share_full || oldest.last_micros < state.get_min_key_micros()).then(|| oldest.clone())
    }

    pub(super) fn are_key_files_over_limit(&self) -> bool {
        self.is_key_share_exceeded() || self.find_expired_key_file().is_some()
    }

    fn is_key_share_exceeded(&self) -> bool {
        self.shared.state.read().get_key_bytes() > self.get_max_key_bytes()
    }

    /// Applies a lowered limit, for which the working space may be too small, before the first write.
    pub(super) fn shrink_key_files(&mut self) -> Result<(), StoreError> {
        loop {
            let is_compacting = self.is_key_share_exceeded() && self.find_compaction_step().is_some();
            let has_advanced = is_compacting && self.try_run_step(Step::KeyMerge, Self::advance_key_merge)?;
            if !has_advanced && !self.try_delete_expired_key_file()? {
                return Ok(());
            }
        }
    }

    pub(super) fn delete_expired_key_files(&mut self) -> Result<(), StoreError> {
        while self.try_delete_expired_key_file()? {}
        Ok(())
    }

    fn try_delete_expired_key_file(&mut self) -> Result<bool, StoreError> {
        let Some(expired) = self.find_expired_key_file() else { return Ok(false) };
        if let Some(merge) = self.key_merge.take_if(|merge| merge.inputs[0].file == expired) {
            self.shared.file_system.remove_file(merge.output_file)?;
        }
        self.replace_key_files(expired.last_micros + 1, vec![expired], None).map(|()| true)
    }

    /// Runs one step of a compaction or a merge.
    pub(super) fn advance_key_merge(&mut self) -> Result<(), StoreError> {
        let Some(mut merge) =
            self.key_merge.take().or_else(|| self.advance_key_compaction()).or_else(|| self.select_key_merge())
        else {
            return Ok(());
        };
        let result = merge.merge_entries(&self.shared);
        if result.is_err() {
            // The next attempt may write a shorter file.
            self.shared.file_system.remove_file(merge.output_file)?;
        }
        if !result? {
            merge.output.flush_blocks(&self.shared)?;
            self.key_merge = Some(merge);
            return Ok(());
        }
        let (output, filter) = merge.output.finish_file(&self.shared)?;
        self.shared.state.write().key_filters.insert(output.file(), filter);
        self.count_written_bytes(output.size);
        let inputs = Vec::from_iter(merge.inputs.into_iter().map(|input| input.file));
        let horizon_micros = self.shared.state.read().get_min_key_micros().max(merge.first_micros);
        self.replace_key_files(horizon_micros, inputs, Some(output))
    }

    /// Selects the newest file that is at most twice as large as its successor, which keeps the number of files
    /// logarithmic. A file spans no more time than a segment, so that it expires as a whole. The newest file is no
    /// input, so that it stays small enough for any lowered limit.
    fn select_key_merge(&self) -> Option<KeyMerge> {
        let max_span = self.get_max_age_micros() / SEGMENTS_PER_MAX_AGE;
        let files = &self.shared.state.read().log.key_files;
        let max_size = self.get_max_key_bytes() / FILES_PER_SHARE;
        files.split_last()?.1.windows(2).rev().find_map(|files| {
            let (older, newer) = (&files[0], &files[1]);
            let output = KeyFile {
                offsets: older.offsets.start..newer.offsets.end,
                entry_count: older.entry_count + newer.entry_count,
                first_micros: older.first_micros,
                entries_per_block: ENTRIES_PER_BLOCK,
                ..newer.clone()
            };
            let is_selected = older.entry_count <= 2 * newer.entry_count
                && KeyFile::estimate_size(output.entry_count) <= max_size
                && output.last_micros.saturating_sub(output.first_micros) <= max_span;
            is_selected.then(|| KeyMerge::new(files.to_vec(), output, true))
        })
    }

    /// The change may drop the keys that were saved before `horizon_micros`.
    fn replace_key_files(
        &mut self,
        horizon_micros: u64,
        removed: Vec<KeyFile>,
        added: Option<KeyFile>,
    ) -> Result<(), StoreError> {
        let records = [LogRecord::KeyHorizon(horizon_micros), LogRecord::KeyFiles(removed.clone(), added)];
        self.sync_operations(records.map(Operation::Record))?;
        self.select_filter_build();
        Ok(removed.iter().try_for_each(|file| remove_block_file(&*self.shared.file_system, file.file()))?)
    }
}
