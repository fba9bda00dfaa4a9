//! The `*.state` files: a sequence of blocks with the changes of the table, and the messages of the inserted entries.
//!
//! A block is `data size | metadata size | checksum of the data | checksum of these and the metadata | data | metadata`,
//! with four little-endian `u32` first. The metadata is a [`BlockHeader`] and then [`Change`] values, in `postcard`. The data
//! has an [`EntryNotes`] and a message for each insertion. Every file but the last is synced, and is closed by
//! the block with which it has reached [`FILE_SIZE`].

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::Range;

use bytes::Bytes;
use nuhaven_proto::message::{Header, Message};
use nuhaven_proto::storage::DeliveryNotes;
use nuhaven_proto::types::{MemberId, Seq};
use serde::{Deserialize, Serialize};

use super::table::{Change, Table};
use crate::{Cursor, Delivery, FileId, FileSystem, StoreError};

const FORMAT_VERSION: u8 = 1;
const PREFIX_SIZE: usize = 16;
/// A file is closed at this size, which bounds one step of a compaction.
pub const FILE_SIZE: u64 = 8 << 20;
/// It ends each block while [`Files::is_verified`]. No entry has this slot, so release 0.9.0 reads it as no change.
const VERIFIED_SLOT: (MemberId, Seq) = (MemberId(0), Seq(0));

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryLocation {
    pub file_number: u32,
    offset: u32,
    pub size: u32,
    checksum: u32,
}

impl EntryLocation {
    pub fn get_range(self) -> Range<u64> {
        self.offset.into()..u64::from(self.offset) + u64::from(self.size)
    }

    pub fn is_intact(self, bytes: &[u8]) -> bool {
        crc32fast::hash(bytes) == self.checksum
    }
}

/// The position after the entry's record, which is 0 for a fetched one, and the record's notes.
pub type EntryNotes = (u64, DeliveryNotes);

#[derive(Serialize, Deserialize)]
struct BlockHeader {
    format_version: u8,
    /// The tag and the position of the cursor up to which the log is applied.
    cursor: (u64, u64),
    /// No entry is in an earlier file.
    first_file_number: u32,
}

/// The next block of the last file.
#[derive(Default)]
pub struct BlockBuilder {
    file_number: u32,
    offset: u32,
    data: Vec<Bytes>,
    data_size: u32,
    data_hasher: crc32fast::Hasher,
    changes: Vec<u8>,
}

impl BlockBuilder {
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty() && self.data.is_empty()
    }

    pub fn add_change(&mut self, change: &Change<'_>) {
        postcard::to_io(change, &mut self.changes).expect("writing to a Vec cannot fail");
    }

    pub fn add_message(&mut self, notes: &EntryNotes, header: &Header, payload: Bytes) -> EntryLocation {
        let buffer = Vec::with_capacity(size_of::<EntryNotes>() + header.bytes().len());
        let mut prefix = postcard::to_extend(notes, buffer).expect("writing to a Vec cannot fail");
        prefix.extend_from_slice(header.bytes());
        self.add_data([prefix.into(), payload])
    }

    /// Returns the bytes at `location` if this block has them.
    pub fn read_location(&self, location: EntryLocation) -> Option<Bytes> {
        let start = location.offset.checked_sub(self.offset + PREFIX_SIZE as u32);
        let mut skipped_size = start.filter(|_| location.file_number == self.file_number)? as usize;
        let mut bytes = Vec::with_capacity(location.size as usize);
        for chunk in &self.data {
            let suffix = chunk.get(skipped_size..).unwrap_or_default();
            skipped_size = skipped_size.saturating_sub(chunk.len());
            bytes.extend_from_slice(&suffix[..suffix.len().min(location.size as usize - bytes.len())]);
        }
        Some(bytes.into())
    }

    /// Adds the concatenation of `chunks` without copying it.
    pub fn add_data(&mut self, chunks: impl IntoIterator<Item = Bytes>) -> EntryLocation {
        let (start, mut hasher) = (self.data_size, crc32fast::Hasher::new());
        for chunk in chunks {
            hasher.update(&chunk);
            self.data_hasher.update(&chunk);
            self.data_size += chunk.len() as u32;
            self.data.push(chunk);
        }
        let (offset, size) = (self.offset + PREFIX_SIZE as u32 + start, self.data_size - start);
        EntryLocation { file_number: self.file_number, offset, size, checksum: hasher.finalize() }
    }
}

/// Decodes the intact bytes of an [`EntryLocation`], and returns the position after its record too.
pub fn decode_entry(bytes: &Bytes) -> Option<(u64, Delivery)> {
    let ((position, notes), suffix) = postcard::take_from_bytes::<EntryNotes>(bytes).ok()?;
    let message = Message::decode(bytes.slice_ref(suffix)).ok()?;
    Some((position, Delivery { header: message.header().clone(), payload: Some(message.payload()), notes }))
}

/// Returns `None` if the range is missing.
fn read_range(file_system: &dyn FileSystem, file_number: u32, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
    match file_system.read_range(FileId::State(file_number), range.clone()) {
        Ok(bytes) => Ok(Some(bytes)),
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => Ok(None),
        Err(error) => Err(StoreError::from_read(FileId::State(file_number), range.start, error)),
    }
}

/// Returns `None` if the entry is missing, damaged or in an unreadable sector.
pub fn read_location(file_system: &dyn FileSystem, location: EntryLocation) -> Result<Option<Bytes>, StoreError> {
    let file = FileId::State(location.file_number);
    match file_system.read_range(file, location.get_range()) {
        Ok(bytes) => Ok(location.is_intact(&bytes).then_some(bytes)),
        Err(error)
            if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof | ErrorKind::InvalidData) =>
        {
            Ok(None)
        }
        Err(error) => Err(StoreError::from_read(file, location.offset.into(), error)),
    }
}

pub struct Files {
    /// By file number, without omissions.
    sizes: BTreeMap<u32, u64>,
    /// The cursors of the last block, and of the last synced one.
    pub written_cursor: Cursor,
    pub synced_cursor: Cursor,
    pub has_failed_sync: bool,
    /// No sender's entries are [unverified](super::table::SenderTable::is_unverified).
    pub is_verified: bool,
}

impl Files {
    /// Replays the files, and removes an unfinished write. If one is damaged or missing, it removes all of them, and the
    /// result is empty at `first_cursor`. A read error or another format is an error, and removes nothing.
    pub fn load(file_system: &dyn FileSystem, first_cursor: Cursor) -> Result<(Self, Table), StoreError> {
        let get_number = |(file, size)| if let FileId::State(number) = file { Some((number, size)) } else { None };
        let sizes = file_system.list_files()?.into_iter().filter_map(get_number).collect();
        let (written_cursor, synced_cursor, mut table) = (first_cursor, first_cursor, Table::default());
        let mut files = Self { sizes, written_cursor, synced_cursor, has_failed_sync: false, is_verified: true };
        if !files.replay_files(file_system, &mut table)? {
            tracing::warn!("a file of the current state is damaged or missing; the state is built again");
            files.remove_all(file_system, first_cursor)?;
            table = Table::default();
        }
        Ok((files, table))
    }

    /// Returns whether the files are complete.
    fn replay_files(&mut self, file_system: &dyn FileSystem, table: &mut Table) -> Result<bool, StoreError> {
        let Some((&last_number, _)) = self.sizes.last_key_value() else { return Ok(true) };
        let mut first_number = None;
        file_system.evict_cached_pages(FileId::State(last_number))?;
        for (&number, size) in &mut self.sizes {
            let (mut offset, is_last) = (0, number == last_number);
            while let Some((end_offset, metadata)) = read_block(file_system, number, offset..*size, is_last)? {
                let (header, is_verified) = apply_metadata(&metadata, table).ok_or_else(|| {
                    let detail = format!("{} is not in state format {FORMAT_VERSION}", FileId::State(number));
                    std::io::Error::new(ErrorKind::Unsupported, detail)
                })?;
                self.written_cursor = Cursor { tag: header.cursor.0, position: header.cursor.1 };
                (offset, first_number, self.is_verified) = (end_offset, Some(header.first_file_number), is_verified);
            }
            if offset < FILE_SIZE.max(*size) && !is_last {
                return Ok(false);
            } else if offset < *size {
                file_system.truncate_file(FileId::State(number), offset)?;
                *size = offset;
            }
        }
        let Some(first_number) = first_number else { return Ok(false) };
        self.sync_last_file(file_system)?;
        self.remove_files_before(file_system, first_number)?;
        Ok((first_number..=last_number).all(|number| self.sizes.contains_key(&number)))
    }

    pub fn remove_all(&mut self, file_system: &dyn FileSystem, first_cursor: Cursor) -> Result<(), StoreError> {
        self.remove_files_before(file_system, u32::MAX)?;
        (self.written_cursor, self.synced_cursor, self.is_verified) = (first_cursor, first_cursor, true);
        Ok(file_system.sync_directory()?)
    }

    pub fn remove_files_before(&mut self, file_system: &dyn FileSystem, end_number: u32) -> Result<(), StoreError> {
        while let Some(entry) = self.sizes.first_entry().filter(|entry| *entry.key() < end_number) {
            file_system.remove_file(FileId::State(entry.remove_entry().0))?;
        }
        Ok(())
    }

    pub fn get_total_size(&self) -> u64 {
        self.sizes.values().sum()
    }

    pub fn get_first_number(&self) -> u32 {
        self.sizes.first_key_value().map_or(0, |(number, _)| *number)
    }

    /// The first block of a file repeats the statuses, so that earlier files can be removed.
    pub fn start_block(
        &mut self,
        file_system: &dyn FileSystem,
        add_statuses: impl FnOnce(&mut BlockBuilder),
    ) -> Result<BlockBuilder, StoreError> {
        let (mut file_number, mut size) = self.sizes.last_key_value().map_or((0, 0), |(number, size)| (*number, *size));
        if size >= FILE_SIZE {
            self.sync_last_file(file_system)?;
            (file_number, size) = (file_number + 1, 0);
        }
        let mut block = BlockBuilder { file_number, offset: size as u32, ..BlockBuilder::default() };
        if size == 0 {
            add_statuses(&mut block);
        }
        Ok(block)
    }

    pub fn write_block(
        &mut self,
        file_system: &dyn FileSystem,
        block: &BlockBuilder,
        cursor: Cursor,
        first_file_number: u32,
    ) -> Result<(), StoreError> {
        let header =
            BlockHeader { format_version: FORMAT_VERSION, cursor: (cursor.tag, cursor.position), first_file_number };
        let mut metadata = postcard::to_stdvec(&header).expect("the header has only numbers");
        metadata.extend_from_slice(&block.changes);
        if self.is_verified {
            let marker = Change::Remove(VERIFIED_SLOT.0, VERIFIED_SLOT.1);
            postcard::to_io(&marker, &mut metadata).expect("writing to a Vec cannot fail");
        }
        let fields =
            [block.data_size, metadata.len() as u32, block.data_hasher.clone().finalize()].map(u32::to_le_bytes);
        let checksum = compute_checksum(fields.as_flattened(), &metadata);
        let prefix = Bytes::from([fields.as_flattened(), &checksum.to_le_bytes()].concat());
        let chunks = Vec::from_iter([prefix].into_iter().chain(block.data.iter().cloned()).chain([metadata.into()]));
        file_system.write_chunks(FileId::State(block.file_number), block.offset.into(), &chunks)?;
        let size: usize = chunks.iter().map(Bytes::len).sum();
        self.sizes.insert(block.file_number, u64::from(block.offset) + size as u64);
        self.written_cursor = cursor;
        Ok(())
    }

    pub fn sync_last_file(&mut self, file_system: &dyn FileSystem) -> Result<(), StoreError> {
        if let Some((&number, _)) = self.sizes.last_key_value() {
            let result = file_system.sync_file(FileId::State(number)).and_then(|()| file_system.sync_directory());
            result.inspect_err(|_| self.has_failed_sync = true)?;
        }
        self.synced_cursor = self.written_cursor;
        Ok(())
    }
}

fn compute_checksum(fields: &[u8], metadata: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(fields);
    hasher.update(metadata);
    hasher.finalize()
}

/// Returns the end and the metadata of the block at the start of `range`, if it is intact.
fn read_block(
    file_system: &dyn FileSystem,
    file_number: u32,
    range: Range<u64>,
    checks_data: bool,
) -> Result<Option<(u64, Bytes)>, StoreError> {
    let read_part =
        |part: Range<u64>| if part.end <= range.end { read_range(file_system, file_number, part) } else { Ok(None) };
    let data_start = range.start + PREFIX_SIZE as u64;
    let Some(prefix) = read_part(range.start..data_start)? else { return Ok(None) };
    let [data_size, metadata_size, data_checksum, checksum] =
        std::array::from_fn(|index| u32::from_le_bytes(prefix.as_chunks().0[index]));
    let data_end = data_start + u64::from(data_size);
    let end_offset = data_end + u64::from(metadata_size);
    let metadata = read_part(data_end..end_offset)?;
    let metadata = metadata.filter(|metadata| compute_checksum(&prefix[..PREFIX_SIZE - 4], metadata) == checksum);
    let is_torn = checks_data
        && metadata.is_some()
        && read_part(data_start..data_end)?.is_none_or(|data| crc32fast::hash(&data) != data_checksum);
    Ok(metadata.filter(|_| !is_torn).map(|metadata| (end_offset, metadata)))
}

/// Returns the header and whether the block ends with [`VERIFIED_SLOT`], or `None` for another format.
fn apply_metadata(metadata: &[u8], table: &mut Table) -> Option<(BlockHeader, bool)> {
    let (header, mut changes) = postcard::take_from_bytes::<BlockHeader>(metadata).ok()?;
    (header.format_version == FORMAT_VERSION).then_some(())?;
    let mut is_verified = false;
    while !changes.is_empty() {
        let change;
        (change, changes) = postcard::take_from_bytes(changes).ok()?;
        is_verified = matches!(change, Change::Remove(sender, seq) if (sender, seq) == VERIFIED_SLOT);
        table.apply_change(change);
    }
    Some((header, is_verified))
}
