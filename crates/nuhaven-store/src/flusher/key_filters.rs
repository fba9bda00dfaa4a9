//! Bounds the Bloom filters of the key files, and builds those of earlier processes' files. With them, publishing an
//! update with a new key reads almost no file.

use super::{Flusher, Step};
use crate::StoreError;
use crate::index::word_filter::WordFilter;
use crate::key_file::KeyFile;

/// The filters of the newest files take at most 64 MiB, which covers 50 million keys.
const MAX_WORD_COUNT: u64 = 8 << 20;
/// A step reads 256 KiB, for which the next sync waits.
const STEP_BLOCK_COUNT: u64 = 32;

pub struct FilterBuild {
    file: KeyFile,
    next_block: u64,
    filter: WordFilter,
}

impl Flusher {
    /// Drops the filters that are obsolete or exceed the bound, and selects the newest file that lacks one.
    pub(super) fn select_filter_build(&mut self) {
        let (mut state, mut word_count) = (self.shared.state.write(), 0u64);
        let fits = |file: &&KeyFile| {
            word_count = word_count.saturating_add(file.count_filter_words());
            word_count <= MAX_WORD_COUNT
        };
        let files = Vec::from_iter(state.log.key_files.iter().rev().take_while(fits).cloned());
        state.key_filters.retain(|name, _| files.iter().any(|file| file.file() == *name));
        self.filter_build.take_if(|build| !files.contains(&build.file));
        if self.filter_build.is_none() && !self.postponed_steps.contains(&Step::FilterBuild) {
            let lacking = files.into_iter().find(|file| !state.key_filters.contains_key(&file.file()));
            self.filter_build = lacking.map(|file| FilterBuild { file, next_block: 0, filter: WordFilter::default() });
        }
    }

    pub(super) fn advance_filter_build(&mut self) -> Result<(), StoreError> {
        let Some(mut build) = self.filter_build.take() else { return Ok(()) };
        let end_block = build.file.block_count().min(build.next_block + STEP_BLOCK_COUNT);
        for number in std::mem::replace(&mut build.next_block, end_block)..end_block {
            let entries = match build.file.read_block(&self.shared, number) {
                // Only a lookup that needs the damaged block fails.
                Err(StoreError::Corrupt { .. }) => {
                    (build.filter, build.next_block) = (WordFilter::create_saturated(), u64::MAX);
                    break;
                }
                result => result?,
            };
            for entry in entries {
                build
                    .filter
                    .insert(entry.compute_sort_key(self.shared.salt).0, build.file.count_filter_words() as usize);
            }
        }
        if build.next_block < build.file.block_count() {
            self.filter_build = Some(build);
        } else {
            self.shared.state.write().key_filters.insert(build.file.file(), build.filter);
            self.select_filter_build();
        }
        Ok(())
    }
}
