//! Rewrites a key file without some of its keys, so that a full share need not delete a file with keys that must stay.
//!
//! Generated keys go first, because no client can retry with one. A file from before a lowered limit loses its oldest keys.

use std::collections::BTreeMap;

use super::Flusher;
use super::key_files::{FILES_PER_SHARE, KeyMerge, MERGE_STEP_ENTRY_COUNT};
use crate::FileId;
use crate::key_file::{ENTRIES_PER_BLOCK, KeyFile};

/// A census counts the keys of this many equal periods.
const PERIOD_COUNT: usize = 256;

/// The size of a rewritten file determines the position of each entry, so its keys are counted first.
#[derive(Default)]
pub struct Censuses(BTreeMap<FileId, Census>);

struct Census {
    next_block: u64,
    generated_count: u64,
    period_counts: [u64; PERIOD_COUNT],
}

impl Census {
    fn create_empty(next_block: u64) -> Self {
        Self { next_block, generated_count: 0, period_counts: [0; _] }
    }
}

pub enum CompactionStep {
    Count(KeyFile),
    /// `output.first_micros` is the time of the oldest key to keep.
    Rewrite {
        input: KeyFile,
        output: KeyFile,
        keeps_generated: bool,
    },
}

fn get_period_micros(file: &KeyFile) -> u64 {
    (file.last_micros - file.first_micros) / PERIOD_COUNT as u64 + 1
}

impl Flusher {
    /// Returns the next step that may shrink the key files without a loss of keys that their share has room for.
    pub(super) fn find_compaction_step(&self) -> Option<CompactionStep> {
        let state = self.shared.state.read();
        let (key_bytes, max_bytes) = (state.get_key_bytes(), self.get_max_key_bytes());
        // A file is counted before the share is full, so that one without generated keys is deleted without a delay.
        let min_kept_bytes = max_bytes - max_bytes / FILES_PER_SHARE;
        if key_bytes <= min_kept_bytes {
            return None;
        }
        let mut later_bytes = key_bytes;
        for (index, file) in state.log.key_files.iter().enumerate() {
            later_bytes -= file.size;
            // The outbox id of a recent update needs its generated key.
            let has_old_keys = later_bytes >= max_bytes / FILES_PER_SHARE;
            let is_oversized = index == 0 && key_bytes > max_bytes && later_bytes < min_kept_bytes;
            if !has_old_keys && !is_oversized {
                break;
            }
            let census = self.key_censuses.0.get(&file.file());
            let Some(census) = census.filter(|census| census.next_block >= file.block_count()) else {
                return Some(CompactionStep::Count(file.clone()));
            };
            // Another name keeps the input intact until the output is durable.
            let offsets = file.offsets.start..file.offsets.end - 1;
            let mut output = KeyFile { offsets, entries_per_block: ENTRIES_PER_BLOCK, ..file.clone() };
            if key_bytes > max_bytes && has_old_keys && census.generated_count > 0 {
                output.entry_count = census.period_counts.iter().sum::<u64>() - census.generated_count;
                return Some(CompactionStep::Rewrite { input: file.clone(), output, keeps_generated: false });
            }
            if is_oversized {
                let mut older_counts = &census.period_counts[..];
                output.entry_count = 0;
                while KeyFile::estimate_size(output.entry_count) + later_bytes < min_kept_bytes
                    && let Some(count) = older_counts.split_off_last()
                {
                    output.entry_count += count;
                }
                if older_counts.iter().any(|&count| count > 0) {
                    output.first_micros += older_counts.len() as u64 * get_period_micros(file);
                    return Some(CompactionStep::Rewrite { input: file.clone(), output, keeps_generated: true });
                }
            }
        }
        None
    }

    /// Runs a step of a census, or returns the rewrite to start. A file that is unreadable, or for whose copy the disk has
    /// no room, gets an empty census, and so expires whole.
    pub(super) fn advance_key_compaction(&mut self) -> Option<KeyMerge> {
        let step = self.find_compaction_step()?;
        let state = self.shared.state.read();
        self.key_censuses.0.retain(|name, _| state.log.key_files.iter().any(|file| file.file() == *name));
        drop(state);
        let file = match step {
            CompactionStep::Count(file) if self.try_count_keys(&file) => return None,
            CompactionStep::Count(file) => file,
            CompactionStep::Rewrite { input, output, keeps_generated } => {
                let size = KeyFile::estimate_size(output.entry_count);
                if self.shared.file_system.get_available_bytes().is_ok_and(|bytes| bytes >= size) {
                    return Some(KeyMerge::new(vec![input], output, keeps_generated));
                }
                input
            }
        };
        self.key_censuses.0.insert(file.file(), Census::create_empty(u64::MAX));
        None
    }

    /// Counts the next blocks of `file`. Returns false if one is unreadable.
    fn try_count_keys(&mut self, file: &KeyFile) -> bool {
        let census = self.key_censuses.0.entry(file.file()).or_insert_with(|| Census::create_empty(0));
        let end_block = file.block_count().min(census.next_block + MERGE_STEP_ENTRY_COUNT as u64 / ENTRIES_PER_BLOCK);
        for number in std::mem::replace(&mut census.next_block, end_block)..end_block {
            let Ok(entries) = file.read_block(&self.shared, number) else { return false };
            for entry in entries {
                let period = entry.saved_at_micros.saturating_sub(file.first_micros) / get_period_micros(file);
                census.period_counts[(period as usize).min(PERIOD_COUNT - 1)] += 1;
                census.generated_count += u64::from(entry.key.key_hash.is_generated());
            }
        }
        true
    }
}
