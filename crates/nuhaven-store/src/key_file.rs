//! The idempotency keys of this node's saved updates, which outlive the segments that recorded them.
//!
//! A key file is a sequence of blocks of one size, whose metadata lists entries in the order of their hashes. An entry
//! is in its home block, which is proportional to its hash, or in the first later block with room. A lookup therefore
//! reads about one block. The last block is never full.

use std::ops::Range;

use bytes::Bytes;
use nuhaven_proto::storage::SavedKey;
use nuhaven_proto::types::{KeyHash, MemberId};
use serde::{Deserialize, Serialize};

use crate::block::{BlockFile, FRAME_SIZE};
use crate::file_system::sectors::MAX_SECTOR_SIZE;
use crate::index::{Key, word_filter::WordFilter};
use crate::shared::Shared;
use crate::{FileId, StoreError};

const BLOCK_SIZE: u64 = 2 * MAX_SECTOR_SIZE;
const METADATA_SIZE: usize = (MAX_SECTOR_SIZE - FRAME_SIZE) as usize;
const MAX_ENCODED_ENTRY_SIZE: u64 = 116;
/// A block is full once it has this many more entries than [`KeyFile::entries_per_block`].
const SPARE_ENTRY_COUNT: u64 = 2;
pub const ENTRIES_PER_BLOCK: u64 = (METADATA_SIZE as u64 - 1) / MAX_ENCODED_ENTRY_SIZE - SPARE_ENTRY_COUNT;
/// That of log formats 3 to 5.
pub const LEGACY_ENTRIES_PER_BLOCK: u64 = 39;

/// A filter has 10.7 bits per key, for about 1.5% of false positives.
const KEYS_PER_FILTER_WORD: u64 = 6;
/// Most files are small. Their filters get a word for each key, up to 512 KiB, for about 0.01% of false positives.
const MAX_SPARSE_WORD_COUNT: u64 = 1 << 16;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct KeyEntry {
    pub key: SavedKey,
    /// On the log's clock.
    pub saved_at_micros: u64,
}

impl KeyEntry {
    /// Orders the entries of a file. The last entry with each value is kept.
    pub fn compute_sort_key(&self, salt: u64) -> (u64, KeyHash, bool) {
        (compute_hash(salt, self.key.key_hash), self.key.key_hash, self.key.is_from_client)
    }
}

fn compute_hash(salt: u64, key_hash: KeyHash) -> u64 {
    Key::Idempotency(MemberId(0), key_hash).compute_hash(salt)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyFile {
    /// The log offsets of the segments that recorded its entries.
    pub offsets: Range<u64>,
    /// An upper bound, which determines the home blocks.
    pub entry_count: u64,
    /// Bounds of [`KeyEntry::saved_at_micros`].
    pub first_micros: u64,
    pub last_micros: u64,
    pub size: u64,
    /// The mean number of entries that have one home block.
    pub entries_per_block: u64,
    /// [`crate::key_horizon::WallClock::downtime_micros`] when its newest entries were written.
    pub downtime_micros: i64,
}

impl KeyFile {
    pub fn estimate_size(entry_count: u64) -> u64 {
        (entry_count.div_ceil(ENTRIES_PER_BLOCK) + entry_count.min(1)) * BLOCK_SIZE
    }

    pub fn file(&self) -> FileId {
        FileId::Keys(self.offsets.start, self.offsets.end)
    }

    pub fn count_filter_words(&self) -> u64 {
        self.entry_count.div_ceil(KEYS_PER_FILTER_WORD).max(self.entry_count.clamp(1, MAX_SPARSE_WORD_COUNT))
    }

    pub fn block_count(&self) -> u64 {
        self.size / BLOCK_SIZE
    }

    pub fn read_block(&self, shared: &Shared, number: u64) -> Result<Vec<KeyEntry>, StoreError> {
        let block = shared.open_blocks(self.file(), number * BLOCK_SIZE..(number + 1) * BLOCK_SIZE).read_block()?;
        block.expect("the range is not empty").decode_metadata()
    }

    fn find_entries(&self, shared: &Shared, key_hash: KeyHash) -> Result<Vec<KeyEntry>, StoreError> {
        let (hash, mut matches) = (compute_hash(shared.salt, key_hash), Vec::new());
        for number in self.get_home_block(hash)..self.block_count() {
            let entries = self.read_block(shared, number)?;
            matches.extend(entries.iter().filter(|entry| entry.key.key_hash == key_hash));
            let last = entries.last().filter(|_| self.is_full(&entries));
            if last.is_none_or(|last| last.compute_sort_key(shared.salt).0 > hash) {
                break;
            }
        }
        Ok(matches)
    }

    fn is_full(&self, entries: &[KeyEntry]) -> bool {
        entries.len() as u64 >= self.entries_per_block.saturating_add(SPARE_ENTRY_COUNT)
    }

    fn get_home_block(&self, hash: u64) -> u64 {
        ((u128::from(hash) * u128::from(self.entry_count.div_ceil(self.entries_per_block.max(1)))) >> 64) as u64
    }
}

/// Writes a file that no checkpoint lists yet. A start removes such a file.
pub struct KeyFileWriter {
    output: KeyFile,
    entries: Vec<KeyEntry>,
    chunks: Vec<Bytes>,
    written_size: u64,
    filter: WordFilter,
}

impl KeyFileWriter {
    pub fn new(output: KeyFile) -> Self {
        Self {
            output: KeyFile { size: 0, ..output },
            entries: Vec::new(),
            chunks: Vec::new(),
            written_size: 0,
            filter: WordFilter::default(),
        }
    }

    /// Entries must be pushed in the order of [`KeyEntry::compute_sort_key`].
    pub fn push_entry(&mut self, shared: &Shared, entry: KeyEntry) {
        let hash = compute_hash(shared.salt, entry.key.key_hash);
        self.filter.insert(hash, self.output.count_filter_words() as usize);
        self.advance_to_home_block(shared, hash);
        self.entries.push(entry);
        if self.output.is_full(&self.entries) {
            self.finish_block(shared);
        }
    }

    /// Writes and syncs the finished blocks.
    pub fn flush_blocks(&mut self, shared: &Shared) -> Result<(), StoreError> {
        let offset = std::mem::replace(&mut self.written_size, self.output.size);
        shared.file_system.write_chunks(self.output.file(), offset, &std::mem::take(&mut self.chunks))?;
        Ok(shared.file_system.sync_file(self.output.file())?)
    }

    /// Makes the file and its name durable, and returns it with its filter.
    pub fn finish_file(mut self, shared: &Shared) -> Result<(KeyFile, WordFilter), StoreError> {
        self.advance_to_home_block(shared, u64::MAX);
        self.finish_block(shared);
        self.flush_blocks(shared)?;
        shared.file_system.sync_directory()?;
        Ok((self.output, self.filter))
    }

    fn advance_to_home_block(&mut self, shared: &Shared, hash: u64) {
        while self.output.block_count() < self.output.get_home_block(hash) {
            self.finish_block(shared);
        }
    }

    fn finish_block(&mut self, shared: &Shared) {
        let mut metadata = vec![0; METADATA_SIZE];
        postcard::to_slice(&self.entries, &mut metadata).expect("the entries of a full block fit in it");
        let (target, sector_size) = (BlockFile::from(self.output.file()), shared.file_system.get_sector_size());
        let (chunks, end_offset) = target.encode_block(sector_size, self.output.size, shared.salt, metadata.into(), []);
        self.chunks.push(chunks.concat().into());
        self.entries.clear();
        self.output.size = end_offset;
    }
}

/// Selects the last of `keys` that a client has saved, or else the last one.
pub fn select_key(keys: impl Iterator<Item = SavedKey>) -> Option<SavedKey> {
    keys.max_by_key(|key| key.is_from_client)
}

/// Searches the durable, unexpired keys.
pub fn find_saved_key(shared: &Shared, key_hash: KeyHash) -> Result<Option<SavedKey>, StoreError> {
    let state = shared.state.read();
    let active = [false, true].map(|is_from_client| state.active_keys.get(&(key_hash, is_from_client)).copied());
    let (hash, min_micros, mut entries) = (compute_hash(shared.salt, key_hash), state.get_min_key_micros(), Vec::new());
    let may_have_key =
        |file: &&KeyFile| state.key_filters.get(&file.file()).is_none_or(|filter| filter.may_contain(hash));
    let files = Vec::from_iter(state.log.key_files.iter().filter(may_have_key).cloned());
    drop(state);
    for file in files {
        match file.find_entries(shared, key_hash) {
            Err(_) if !shared.state.read().log.key_files.contains(&file) => return find_saved_key(shared, key_hash),
            matches => entries.extend(matches?),
        }
    }
    entries.extend(active.into_iter().flatten());
    Ok(select_key(entries.iter().filter(|entry| entry.saved_at_micros >= min_micros).map(|entry| entry.key)))
}
