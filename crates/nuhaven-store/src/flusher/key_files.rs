//! Writes, merges and expires the files of [`crate::key_file`].

use super::Flusher;
use super::retention::SEGMENTS_PER_MAX_AGE;
use crate::file_system::sectors::remove_block_file;
use crate::key_file::{KeyEntry, KeyExpiry, KeyFile, KeyFileWriter};
use crate::record::LogRecord;
use crate::shared::Shared;
use crate::state::State;
use crate::writer::Operation;
use crate::{FileId, StoreError};

/// A step writes about 3 MB.
const MERGE_STEP_ENTRY_COUNT: usize = 16_384;

/// Key files and the output of their merge displace deliveries up to `max_bytes` divided by this.
const KEY_SPACE_DIVISOR: u64 = 2;
/// The space for key files is this many times that for the output of a merge.
const MERGE_RATIO: u64 = 3;

/// Merges two adjacent files in bounded steps.
pub struct KeyMerge {
    inputs: [MergeInput; 2],
    output_file: FileId,
    output: KeyFileWriter,
}

struct MergeInput {
    file: KeyFile,
    next_block: u64,
    /// In descending order.
    entries: Vec<KeyEntry>,
}

impl MergeInput {
    fn peek_entry(&mut self, shared: &Shared, expiry: KeyExpiry) -> Result<Option<KeyEntry>, StoreError> {
        while self.entries.is_empty() && self.next_block < self.file.block_count() {
            let entries = self.file.read_block(shared, self.next_block)?;
            self.entries.extend(entries.iter().rev().filter(|entry| !expiry.is_expired(entry)));
            self.next_block += 1;
        }
        Ok(self.entries.last().copied())
    }
}

impl KeyMerge {
    /// Returns whether the inputs are exhausted.
    fn merge_entries(&mut self, shared: &Shared) -> Result<bool, StoreError> {
        let expiry = shared.state.read().key_expiry;
        for _ in 0..MERGE_STEP_ENTRY_COUNT {
            let [older, newer] = &mut self.inputs;
            let heads = [older.peek_entry(shared, expiry)?, newer.peek_entry(shared, expiry)?];
            let sort_keys = heads.map(|head| head.map(|entry| entry.compute_sort_key(shared.salt)));
            let Some(min_key) = sort_keys.into_iter().flatten().min() else { return Ok(true) };
            let [older, newer] =
                [0, 1].map(|index| self.inputs[index].entries.pop_if(|_| sort_keys[index] == Some(min_key)));
            let newer = newer.filter(|newer| older.is_none_or(|older| newer.key.supersedes(&older.key)));
            self.output.push_entry(shared, newer.or(older).expect("an input has min_key"));
        }
        Ok(false)
    }
}

impl Flusher {
    /// Writes the keys of the active segment, which is complete.
    pub(super) fn write_key_file(&self, state: &State) -> Result<Option<KeyFile>, StoreError> {
        let (segment, mut entries) = (state.active_segment(), Vec::from_iter(state.active_keys.values().copied()));
        let times = entries.iter().map(|entry| entry.saved_at_micros);
        let Some((first_micros, last_micros)) = times.clone().min().zip(times.max()) else { return Ok(None) };
        let (offsets, entry_count) = (segment.offset..segment.end_offset(), entries.len() as u64);
        let mut writer = KeyFileWriter::new(KeyFile { offsets, entry_count, first_micros, last_micros, size: 0 });
        entries.sort_by_cached_key(|entry| entry.compute_sort_key(state.salt));
        entries.into_iter().for_each(|entry| writer.push_entry(&self.shared, entry));
        writer.finish_file(&self.shared).inspect(|file| self.count_written_bytes(file.size)).map(Some)
    }

    /// Returns the part of `max_bytes` for `key_bytes` of files and their merge. They exceed it only if the limit was
    /// higher, or the release older, when they were written.
    pub(super) fn get_key_space(&self, key_bytes: u64) -> u64 {
        (key_bytes + key_bytes.min(self.get_max_key_bytes() / MERGE_RATIO))
            .min(self.config.max_bytes / KEY_SPACE_DIVISOR)
    }

    fn get_max_key_bytes(&self) -> u64 {
        self.config.max_bytes / KEY_SPACE_DIVISOR / (MERGE_RATIO + 1) * MERGE_RATIO
    }

    pub(super) fn update_key_limits(&self) {
        let mut state = self.shared.state.write();
        state.max_key_count = KeyFile::estimate_entry_count(self.get_max_key_bytes());
        state.max_age_micros = self.get_max_age_micros();
        let min_key_micros = state.log.extension.clock_micros.saturating_sub(state.max_age_micros);
        let retention = &mut state.log.reference_retention;
        retention.compact_end_times(min_key_micros, self.get_max_age_micros() / SEGMENTS_PER_MAX_AGE);
        state.key_expiry = KeyExpiry { min_key_micros, min_reference_micros: retention.get_min_micros(min_key_micros) };
    }

    /// Deletes one expired file, or runs one step of a merge.
    pub(super) fn maintain_key_files(&mut self) -> Result<(), StoreError> {
        let state = self.shared.state.read();
        let min_micros = state.key_expiry.min_reference_micros;
        let expired = state.log.updates.key_files.first().filter(|file| file.last_micros < min_micros).cloned();
        drop(state);
        if let Some(expired) = expired.filter(|_| self.key_merge.is_none()) {
            return self.replace_key_files(vec![expired], None);
        }
        let Some(mut merge) = self.key_merge.take().or_else(|| self.select_key_merge()) else { return Ok(()) };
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
        let output = merge.output.finish_file(&self.shared)?;
        self.count_written_bytes(output.size);
        self.replace_key_files(merge.inputs.map(|input| input.file).into(), Some(output))
    }

    /// Selects the newest file that is at most twice as large as its successor, which keeps the number of files
    /// logarithmic. A file spans no more time than a segment, so that it expires as a whole.
    fn select_key_merge(&self) -> Option<KeyMerge> {
        let max_span = self.get_max_age_micros() / SEGMENTS_PER_MAX_AGE;
        let files = &self.shared.state.read().log.updates.key_files;
        let max_size = self.get_max_key_bytes().max(files.iter().map(|file| file.size).sum()) / MERGE_RATIO;
        files.windows(2).rev().find_map(|files| {
            let (older, newer) = (&files[0], &files[1]);
            let output = KeyFile {
                offsets: older.offsets.start..newer.offsets.end,
                entry_count: older.entry_count + newer.entry_count,
                first_micros: older.first_micros,
                ..newer.clone()
            };
            let is_selected = older.entry_count <= 2 * newer.entry_count
                && KeyFile::estimate_size(output.entry_count) <= max_size
                && output.last_micros.saturating_sub(output.first_micros) <= max_span;
            let inputs =
                [older, newer].map(|file| MergeInput { file: file.clone(), next_block: 0, entries: Vec::new() });
            is_selected.then(|| KeyMerge { inputs, output_file: output.file(), output: KeyFileWriter::new(output) })
        })
    }

    fn replace_key_files(&mut self, removed: Vec<KeyFile>, added: Option<KeyFile>) -> Result<(), StoreError> {
        self.sync_operations([Operation::Record(LogRecord::KeyFiles(removed.clone(), added))])?;
        Ok(removed.iter().try_for_each(|file| remove_block_file(&*self.shared.file_system, file.file()))?)
    }
}
