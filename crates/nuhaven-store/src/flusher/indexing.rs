//! Writes, merges and rebuilds index files.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::{Flusher, Step};
use crate::entry::StoredEntry;
use crate::index::recent::RECENT_SEGMENT_COUNT;
use crate::index::run::{MERGE_FILE, Merge, Run, RunWriter};
use crate::index::{MemoryIndex, postings::Postings, table, terms::list_header_terms};
use crate::shared::Loaded;
use crate::state::Segment;
use crate::{FileId, StoreError};

const MERGE_INPUT_COUNT: usize = 4;
/// A step takes a few milliseconds.
const MERGE_STEP_ITEM_COUNT: u64 = 128 * 1024;
/// A step for this many new entries keeps up with three items per entry that are each merged six times.
const ENTRIES_PER_MERGE_STEP: u64 = MERGE_STEP_ITEM_COUNT / 18;
/// Each entry may take one read, for which the next sync waits.
const POSTINGS_STEP_ENTRY_COUNT: u64 = 28;

impl Flusher {
    pub(super) fn write_table(
        &self,
        segment: &Segment,
        entries: impl IntoIterator<Item = StoredEntry>,
    ) -> Result<(), StoreError> {
        let size = table::write_table(&*self.shared.file_system, self.shared.get_table(segment), segment, entries)?;
        self.count_written_bytes(size);
        Ok(())
    }

    pub(super) fn write_run(&self, segment: &Segment, index: &MemoryIndex) -> Result<Run, StoreError> {
        let mut writer = RunWriter::new(self.shared.salt, segment.positions(), FileId::Temporary(0));
        index.list_items(segment.first_position).for_each(|item| writer.push(item));
        writer.finish_run(&*self.shared.file_system).inspect(|run| self.count_written_bytes(run.size))
    }

    /// Returns the size of the file.
    pub(super) fn write_postings(&self, segment: &Segment, postings: &Postings) -> Result<u64, StoreError> {
        let size = postings.write_file(&*self.shared.file_system, self.shared.get_postings_file(segment))?;
        self.count_written_bytes(size);
        Ok(size)
    }

    /// Selects the newest segment that has no postings file, unless one is selected.
    pub(super) fn select_postings_build(&mut self) {
        let state = self.shared.state.read();
        if self.postings_build.is_none() && !self.postponed_steps.contains(&Step::PostingsBuild) {
            let missing =
                state.indexed_segments().filter(|segment| !state.postings_sizes.contains_key(&segment.offset));
            self.postings_build = missing.last().map(|segment| (*segment, Postings::default()));
        }
    }

    /// Reads some headers of the selected segment. A whole log can take minutes, so start-up does not wait for it.
    pub(super) fn advance_postings_build(&mut self) -> Result<(), StoreError> {
        let Some((segment, mut postings)) = self.postings_build.take() else { return Ok(()) };
        let start = segment.first_position + postings.entry_count;
        if let Some(entries) = self.shared.read_stored_entries(start..start + POSTINGS_STEP_ENTRY_COUNT)? {
            let mut messages = self.shared.load_entry_messages(&entries, false).into_iter();
            for entry in &entries {
                let terms = entry
                    .as_delivery()
                    .map(|_| list_header_terms(messages.next().flatten().as_ref().map(Loaded::header)));
                postings.push(entry, &terms.unwrap_or_default());
            }
            if postings.entry_count < segment.entry_count {
                self.postings_build = Some((segment, postings));
            } else {
                let size = self.write_postings(&segment, &postings)?;
                self.shared.state.write().postings_sizes.insert(segment.offset, size);
            }
        }
        self.select_postings_build();
        Ok(())
    }

    pub(super) fn build_missing_indexes(&mut self) -> Result<(), StoreError> {
        let files = self.shared.file_system.list_files()?;
        let tables = self
            .shared
            .state
            .read()
            .indexed_segments()
            .map(|segment| FileId::Table(segment.offset))
            .filter(|table| !files.contains_key(table))
            .collect();
        self.rebuild_indexes(&tables)
    }

    /// If a segment is unreadable it loads nothing, and the lookup that needs that segment reports the error.
    pub(super) fn load_recent_indexes(&self) {
        let segments: Vec<Segment> = self.shared.state.read().indexed_segments().copied().collect();
        let segments = &segments[segments.len().saturating_sub(RECENT_SEGMENT_COUNT)..];
        self.shared.state.write().recent_indexes = Default::default();
        let indexes: Result<Vec<_>, _> = segments.iter().map(|segment| self.shared.load_index(segment)).collect();
        for (segment, index) in segments.iter().zip(indexes.unwrap_or_default()) {
            self.shared.state.write().recent_indexes.push_segment(segment.first_position, index);
        }
    }

    /// Adds the newest segment that the key filter lacks, which is from before this process.
    pub(super) fn extend_key_filter(&self) {
        let state = self.shared.state.read();
        let filter = &state.recent_indexes.key_filter;
        let lacking = state.indexed_segments().take_while(|segment| segment.first_position < filter.first_position);
        let Some(&segment) = lacking.last().filter(|_| {
            filter.first_position > filter.get_min_position() && state.positions().start < state.log.format_1_end
        }) else {
            return;
        };
        drop(state);
        // The step is repeated until the scrub or a lookup has had a damaged table rebuilt.
        let table = self.shared.get_table(&segment);
        if let Ok(entries) = table::read_entries(&*self.shared.file_system, table, &segment, 0..segment.entry_count) {
            let filter = &mut self.shared.state.write().recent_indexes.key_filter;
            filter.insert_entries(self.shared.salt, segment.first_position, entries);
        }
    }

    pub(super) fn rebuild_damaged_indexes(&mut self) -> Result<(), StoreError> {
        let files = self.shared.damage.lock().index_files.clone();
        for file in files {
            self.try_run_step(Step::IndexRebuild(file), |flusher| flusher.rebuild_damaged_index(file))?;
        }
        Ok(())
    }

    fn rebuild_damaged_index(&mut self, file: FileId) -> Result<(), StoreError> {
        if matches!(file, FileId::Run(..)) && self.merge.take().is_some() {
            self.shared.file_system.remove_file(MERGE_FILE)?;
        }
        match self.rebuild_indexes(&[file].into()) {
            // The table was reported because a read failed, and its segment is damaged.
            Err(StoreError::Corrupt { .. }) if self.is_intact_table(file)? => {}
            result => result.map(|()| self.count_repair())?,
        }
        self.shared.damage.lock().index_files.remove(&file);
        Ok(())
    }

    fn is_intact_table(&self, file: FileId) -> Result<bool, StoreError> {
        let segment =
            self.shared.state.read().indexed_segments().copied().find(|segment| FileId::Table(segment.offset) == file);
        let Some(segment) = segment else { return Ok(false) };
        match table::read_entries(
            &*self.shared.file_system,
            self.shared.get_table(&segment),
            &segment,
            0..segment.entry_count,
        ) {
            Err(error @ StoreError::Unreadable { .. }) => Err(error),
            result => Ok(result.is_ok()),
        }
    }

    pub(super) fn advance_overdue_merge(&mut self) -> Result<(), StoreError> {
        let is_overdue = self.shared.state.read().positions().end >= self.merge_step_position + ENTRIES_PER_MERGE_STEP;
        if is_overdue { self.advance_merge() } else { Ok(()) }
    }

    pub(super) fn advance_merge(&mut self) -> Result<(), StoreError> {
        self.merge_step_position = self.shared.state.read().positions().end;
        let Some(mut merge) = self.merge.take().or_else(|| self.select_merge()) else {
            return Ok(());
        };
        let file_system = &*self.shared.file_system;
        match merge.merge_items(file_system, MERGE_STEP_ITEM_COUNT) {
            Ok(false) => {
                merge.flush_output(file_system)?;
                self.merge = Some(merge);
            }
            Ok(true) => {
                let output = merge.finish_run(file_system)?;
                self.count_written_bytes(output.size);
                let positions = output.positions.clone();
                self.replace_runs(
                    |run| run.positions.start < positions.end && positions.start < run.positions.end,
                    vec![output],
                )?;
            }
            Err(input) => {
                // Retention may have deleted the input.
                if self.shared.state.read().runs.iter().any(|run| run.file() == input) {
                    self.shared.report_damaged_index(input);
                }
                file_system.remove_file(MERGE_FILE)?;
            }
        }
        Ok(())
    }

    /// Adds `new_runs`, and deletes the runs that satisfy `is_replaced` or have only pruned entries.
    pub(super) fn replace_runs(
        &self,
        is_replaced: impl Fn(&Run) -> bool,
        new_runs: Vec<Run>,
    ) -> Result<(), StoreError> {
        let mut state = self.shared.state.write();
        let oldest_position = state.positions().start;
        let runs = Arc::make_mut(&mut state.runs);
        let mut unused_files: BTreeSet<_> = runs.iter().chain(&new_runs).map(Run::file).collect();
        runs.retain(|run| !is_replaced(run));
        runs.extend(new_runs);
        runs.retain(|run| run.positions.end > oldest_position);
        runs.sort_by_key(|run| run.positions.start);
        for run in runs {
            unused_files.remove(&run.file());
        }
        drop(state);
        if !unused_files.is_empty() {
            // Otherwise a power loss could keep the deletions and lose the new runs, which would slow the next start.
            self.shared.file_system.sync_directory()?;
        }
        Ok(unused_files.into_iter().try_for_each(|file| self.shared.file_system.remove_file(file))?)
    }

    /// Selects the newest adjacent runs of which none is over half of their total size. Each merge at least doubles
    /// the size of an item's run, so the number of runs and of rewrites is logarithmic.
    fn select_merge(&self) -> Option<Box<Merge>> {
        let state = self.shared.state.read();
        state.runs.windows(MERGE_INPUT_COUNT).rev().find_map(|runs| {
            let size: u64 = runs.iter().map(|run| run.size).sum();
            let is_selected = runs.iter().all(|run| run.size <= size / 2) && size <= self.get_max_run_size();
            let positions = runs[0].positions.start.max(state.positions().start)..runs[runs.len() - 1].positions.end;
            is_selected.then(|| Box::new(Merge::new(state.salt, runs, positions)))
        })
    }

    pub(super) fn get_max_run_size(&self) -> u64 {
        self.config.max_bytes / 64
    }

    /// Rewrites the tables in `damaged_files`, and indexes each segment that no run outside `damaged_files` covers.
    /// Damaged and missing postings are left to [`Self::advance_postings_build`].
    fn rebuild_indexes(&mut self, damaged_files: &BTreeSet<FileId>) -> Result<(), StoreError> {
        let segments: Vec<Segment> = self.shared.state.read().indexed_segments().copied().collect();
        let runs = self.shared.state.read().runs.clone();
        let is_damaged = |run: &Run| damaged_files.contains(&run.file());
        let mut new_runs = Vec::new();
        for segment in &segments {
            if damaged_files.contains(&FileId::Table(segment.offset)) {
                self.write_table(segment, self.shared.scan_entries(segment)?)?;
            }
            if damaged_files.contains(&FileId::Postings(segment.offset)) {
                self.shared.state.write().postings_sizes.remove(&segment.offset);
                self.shared.file_system.remove_file(FileId::Postings(segment.offset))?;
            }
            if !runs.iter().any(|run| run.positions.contains(&segment.first_position) && !is_damaged(run)) {
                new_runs.push(self.write_run(segment, &self.shared.load_index(segment)?)?);
            }
        }
        self.select_postings_build();
        self.replace_runs(is_damaged, new_runs)
    }
}
