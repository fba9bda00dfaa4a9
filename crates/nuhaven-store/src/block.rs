//! The unit of one write and sync. Segments, the journal, snapshots and the archive are sequences of blocks.
//!
//! ```text
//! format 2: | frame | data | metadata | padding | metadata | frame |
//! format 1: | frame | metadata | data | metadata | frame |
//! ```
//!
//! The data holds messages, which peers can replace. The frame and the metadata exist only here, so each is stored
//! twice. A block of format 2 fills whole sectors, so a torn write damages no earlier block, and no sector holds a part
//! of both copies. Blocks of format 1 are unaligned, and are only read. A frame, with integers in little-endian order:
//!
//! | Offset | Size | Field |
//! |---|---|---|
//! | 0 | 4 + 1 | `NUHL`, format version |
//! | 5 | 8 | the log's secret salt, which keeps a payload from passing as a frame |
//! | 13 | 8 | file offset of the block |
//! | 21 | 4 + 4 | metadata size; data size, with the padding |
//! | 29 | 4 | CRC-32 of the metadata |
//! | 33 | 2 + 2 | [`Fingerprint::zero_unit_count`] of the data; padding size |
//! | 37 | 4 + 4 | [`Fingerprint::sample_hashes`] of the data |
//! | 45 | 4 + 1 | CRC-32 of the preceding fields and of [`BlockFile::tag`]; `0xff` |
//!
//! Format 1 has no sample hashes and no tag, and its field at offset 33 counts the zero units of the whole block.
//! Formats 3 to 6 have the layout of format 2, and other metadata.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use serde::de::DeserializeOwned;

use crate::file_system::sectors::{MAX_SECTOR_SIZE, Patch, create_filler, read_readable_sectors};
use crate::fingerprint::Fingerprint;
use crate::{FileId, FileSystem, StoreError};

pub const FRAME_SIZE: u64 = 50;
const FORMAT_1_FRAME_SIZE: u64 = 42;
pub const FORMAT_VERSION: u8 = 6;
pub const MAGIC: &[u8; 4] = b"NUHL";
/// Lets one system call read both copies of a block's metadata and the next block's frame.
const READ_AHEAD_SIZE: u64 = 16 << 10;
const SEARCH_WINDOW_SIZE: u64 = 256 << 10;

#[derive(Clone, Copy)]
pub struct BlockFile {
    pub file: FileId,
    /// Keeps the frames of another file, or of an earlier use of this one, from passing as this file's.
    pub tag: u64,
    /// The format of the metadata that is written, which is at least 2.
    pub version: u8,
}

impl BlockFile {
    /// The journal of the block that will start at `log_offset`.
    pub fn for_journal(log_offset: u64) -> Self {
        Self { file: FileId::Journal, tag: 2 << 62 | log_offset, version: FORMAT_VERSION }
    }

    /// Writes and syncs a block at the first sector boundary from file offset `min_offset`, and returns its end.
    pub fn write_block(
        self,
        file_system: &dyn FileSystem,
        min_offset: u64,
        salt: u64,
        metadata: Bytes,
        data: impl IntoIterator<Item = Bytes>,
    ) -> Result<u64, StoreError> {
        let sector_size = file_system.get_sector_size();
        let offset = min_offset.next_multiple_of(sector_size);
        let (chunks, end_offset) = self.encode_block(sector_size, offset, salt, metadata, data);
        file_system.write_chunks(self.file, offset, &chunks)?;
        file_system.sync_file(self.file)?;
        Ok(end_offset)
    }

    /// Returns the bytes of a block that starts at the sector boundary `offset`, and its end.
    pub fn encode_block(
        self,
        sector_size: u64,
        offset: u64,
        salt: u64,
        metadata: Bytes,
        data: impl IntoIterator<Item = Bytes>,
    ) -> (Vec<Bytes>, u64) {
        let mut chunks: Vec<_> = std::iter::once(Bytes::new()).chain(data).collect();
        let (data_size, metadata_size) = (chunks.iter().map(|chunk| chunk.len() as u64).sum(), metadata.len() as u64);
        let padded_size = compute_block_size(sector_size, metadata_size, data_size) - 2 * (FRAME_SIZE + metadata_size);
        let frame = Frame {
            version: self.version,
            salt,
            offset,
            metadata_size: metadata_size as u32,
            padded_size: padded_size as u32,
            metadata_checksum: crc32fast::hash(&metadata),
            fingerprint: Fingerprint::compute(offset + FRAME_SIZE, &chunks),
            padding_size: (padded_size - data_size) as u16,
        };
        chunks[0] = frame.encode(self.tag);
        chunks.extend([metadata.clone(), create_filler(frame.padding_size.into()), metadata, chunks[0].clone()]);
        (chunks, frame.end_offset())
    }
}

impl From<FileId> for BlockFile {
    fn from(file: FileId) -> Self {
        let tag = match file {
            FileId::Segment(log_offset) => log_offset,
            FileId::Snapshot(number) => 1 << 62 | number,
            FileId::Keys(start, end) => 3 << 62 | (start.rotate_left(31) ^ end),
            _ => 3 << 62,
        };
        Self { file, tag, version: FORMAT_VERSION }
    }
}

pub fn compute_block_size(sector_size: u64, metadata_size: u64, data_size: u64) -> u64 {
    let copy_size = FRAME_SIZE + metadata_size;
    (copy_size + data_size).next_multiple_of(sector_size) + copy_size.next_multiple_of(sector_size)
}

pub struct Block {
    pub file: FileId,
    frame: Frame,
    pub metadata: Bytes,
}

impl Block {
    pub fn salt(&self) -> u64 {
        self.frame.salt
    }

    pub fn version(&self) -> u8 {
        self.frame.version
    }

    /// File offsets.
    pub fn range(&self) -> Range<u64> {
        self.frame.offset..self.frame.end_offset()
    }

    /// The number of bytes that a [`BlockReader`] reads for both copies of the metadata.
    pub fn read_size(&self) -> u64 {
        2 * (FRAME_SIZE + u64::from(self.frame.metadata_size)) + READ_AHEAD_SIZE.min(self.frame.padded_size.into())
    }

    /// Decodes a prefix of the metadata.
    pub fn decode_metadata<T: DeserializeOwned>(&self) -> Result<T, StoreError> {
        postcard::from_bytes(&self.metadata).map_err(|_| self.to_error())
    }

    pub fn to_error(&self) -> StoreError {
        StoreError::from_damage(self.file, self.frame.offset)
    }
}

/// Reads the blocks of one file in order. It uses the other copy of whatever is damaged or unreadable.
pub struct BlockReader<'a> {
    file_system: &'a dyn FileSystem,
    source: BlockFile,
    /// File offsets of the unread blocks.
    remaining: Range<u64>,
    /// `None` until a block has been read.
    salt: Option<u64>,
    /// The format of the last block. A later block never has an earlier format.
    min_version: u8,
    window_offset: u64,
    window: Bytes,
    /// Ascending file offsets.
    unreadable_sectors: Vec<u64>,
}

impl<'a> BlockReader<'a> {
    pub fn new(file_system: &'a dyn FileSystem, source: BlockFile, remaining: Range<u64>, salt: Option<u64>) -> Self {
        let (window, unreadable_sectors) = Default::default();
        Self { file_system, source, remaining, salt, min_version: 1, window_offset: 0, window, unreadable_sectors }
    }

    /// Reads the next block of a range that is known to be synced. `None` at its end.
    pub fn read_block(&mut self) -> Result<Option<Block>, StoreError> {
        if self.remaining.is_empty() {
            return Ok(None);
        }
        let frame = self.find_next_frame()?.ok_or_else(|| self.to_error())?;
        self.finish_block(frame)?.ok_or_else(|| self.to_error()).map(Some)
    }

    /// Reads the next block of a range whose last block may be torn. `None` at that block or at the end.
    pub fn read_block_unless_torn(&mut self) -> Result<Option<Block>, StoreError> {
        if let Some(frame) = self.find_next_frame()? {
            // A write starts after the previous one is synced, so only the last block can be torn.
            let is_at_end = frame.end_offset() == self.remaining.end;
            if is_at_end && self.has_unwritten_data(frame)? {
                return Ok(None);
            }
            if let Some(block) = self.finish_block(frame)? {
                return Ok(Some(block));
            }
            // The journal is overwritten, so bytes of its earlier uses follow its last block.
            let may_have_stale_bytes = self.source.file == FileId::Journal;
            if !is_at_end && (!may_have_stale_bytes || self.find_frame(frame.end_offset())?.is_some()) {
                return Err(self.to_error());
            }
        }
        // Read errors may be transient, so they must not make a synced block pass as torn.
        // One sector can hide both copies only in format 1.
        let max_count = usize::from(self.min_version > 1 || self.source.file == FileId::Journal);
        if self.list_unreadable_sectors(self.remaining.clone()).count() > max_count {
            return Err(self.to_error());
        }
        self.check_file_type().map(|()| None)
    }

    /// Compares both copies of the frame and the metadata of `block` with their correct contents.
    pub fn find_patches(&mut self, block: &Block) -> Result<Vec<Patch>, StoreError> {
        let (file, frame) = (self.source.file, block.frame.encode(self.source.tag));
        let [first_offset, second_offset] = block.frame.locate_metadata();
        // The first frame is last, because it is not in the window.
        let copies = [
            (first_offset, &block.metadata),
            (second_offset, &block.metadata),
            (block.range().end - block.frame.size(), &frame),
            (block.range().start, &frame),
        ];
        let mut patches = Vec::new();
        for (offset, expected) in copies {
            if self.read_range(offset..offset + expected.len() as u64)? != expected {
                tracing::warn!(%file, offset, "one copy of a block's metadata is damaged");
                patches.push(Patch { file, offset, bytes: expected.clone() });
            }
        }
        Ok(patches)
    }

    fn has_unwritten_data(&mut self, frame: Frame) -> Result<bool, StoreError> {
        let range = match frame.version {
            1 => frame.offset..frame.end_offset(),
            _ => frame.offset + FRAME_SIZE..frame.locate_metadata()[0],
        };
        let fingerprint = Fingerprint::compute(range.start, &[self.read_range(range.clone())?]);
        // Filler changes the fingerprint as a stale sector does.
        match fingerprint.has_unwritten_sector(frame.fingerprint) {
            true => self.find_read_error(range).map_or(Ok(true), Err),
            false => Ok(false),
        }
    }

    /// Returns `None` if both copies of the metadata are damaged.
    fn finish_block(&mut self, frame: Frame) -> Result<Option<Block>, StoreError> {
        for offset in frame.locate_metadata() {
            let metadata = self.read_range(offset..offset + u64::from(frame.metadata_size))?;
            if crc32fast::hash(&metadata) == frame.metadata_checksum {
                (self.remaining.start, self.salt) = (frame.end_offset(), Some(frame.salt));
                self.min_version = frame.version;
                return Ok(Some(Block { file: self.source.file, frame, metadata }));
            }
        }
        Ok(None)
    }

    /// Returns either copy of the next block's frame, or `None` if no frame is left or the block is truncated. Fails if
    /// the first intact frame belongs to a later block.
    fn find_next_frame(&mut self) -> Result<Option<Frame>, StoreError> {
        let Range { start, end } = self.remaining;
        // The archive can continue in format 2 at the sector boundary after a block of format 1.
        let max_offset = if self.min_version == 1 { start.next_multiple_of(MAX_SECTOR_SIZE) } else { start };
        match self.find_frame(start)? {
            Some(frame) if frame.offset > if frame.version == 1 { start } else { max_offset } => Err(self.to_error()),
            frame => Ok(frame.filter(|frame| frame.end_offset() <= end)),
        }
    }

    /// Returns the first intact frame of a block that starts at or after `min_offset`. A frame that is not at one of its
    /// two offsets is a stale copy in an unwritten sector.
    fn find_frame(&mut self, min_offset: u64) -> Result<Option<Frame>, StoreError> {
        let (mut window_offset, mut window_size) = (min_offset, FRAME_SIZE);
        while window_offset + FORMAT_1_FRAME_SIZE <= self.remaining.end {
            let window = self.read_range(window_offset..self.remaining.end.min(window_offset + window_size))?;
            for (offset, bytes) in (window_offset..).zip((0..window.len()).map(|index| &window[index..])) {
                if let Some(frame) = Frame::decode(bytes, self.source.tag)
                    && self.salt.is_none_or(|salt| salt == frame.salt)
                    && frame.version >= self.min_version
                    && (min_offset..=offset).contains(&frame.offset)
                    && [frame.offset, frame.end_offset() - frame.size()].contains(&offset)
                {
                    return Ok(Some(frame));
                }
            }
            window_offset += window_size - FRAME_SIZE + 1;
            window_size = SEARCH_WINDOW_SIZE;
        }
        Ok(None)
    }

    /// Fails if a segment without any intact block starts with bytes that a torn write cannot leave.
    fn check_file_type(&mut self) -> Result<(), StoreError> {
        if self.source.file == FileId::Journal || self.remaining.start > 0 || self.remaining.end < FRAME_SIZE {
            return Ok(());
        }
        let prefix = self.read_range(0..FRAME_SIZE)?;
        match prefix.strip_prefix(MAGIC) {
            Some(&[version, ..]) if version > FORMAT_VERSION => Err(StoreError::Version {
                file: self.source.file.to_string(),
                actual: version.into(),
                supported: FORMAT_VERSION.into(),
            }),
            Some([1, ..]) => Ok(()),
            _ if prefix.iter().all(|byte| *byte == 0) => Ok(()),
            _ => Err(self.to_error()),
        }
    }

    fn read_range(&mut self, range: Range<u64>) -> Result<Bytes, StoreError> {
        if range.start < self.window_offset || range.end > self.window_offset + self.window.len() as u64 {
            let window_range = range.start..self.remaining.end.min(range.end + READ_AHEAD_SIZE);
            let sectors = &mut self.unreadable_sectors;
            self.window = read_readable_sectors(self.file_system, self.source.file, window_range, sectors)?;
            sectors.sort_unstable();
            sectors.dedup();
            self.window_offset = range.start;
        }
        Ok(self.window.slice((range.start - self.window_offset) as usize..(range.end - self.window_offset) as usize))
    }

    fn list_unreadable_sectors(&self, range: Range<u64>) -> impl Iterator<Item = u64> {
        let offsets = range.start - range.start % self.file_system.get_sector_size()..range.end;
        self.unreadable_sectors.iter().copied().filter(move |offset| offsets.contains(offset))
    }

    fn find_read_error(&self, range: Range<u64>) -> Option<StoreError> {
        let offset = self.list_unreadable_sectors(range).next()?;
        Some(StoreError::Unreadable { file: self.source.file.to_string(), offset, cause: "I/O error".into() })
    }

    /// An unreadable sector may hold an intact copy of the next block.
    fn to_error(&self) -> StoreError {
        self.find_read_error(self.remaining.clone())
            .unwrap_or_else(|| StoreError::from_damage(self.source.file, self.remaining.start))
    }
}

#[derive(Clone, Copy)]
struct Frame {
    version: u8,
    salt: u64,
    offset: u64,
    metadata_size: u32,
    padded_size: u32,
    metadata_checksum: u32,
    fingerprint: Fingerprint,
    padding_size: u16,
}

impl Frame {
    fn size(&self) -> u64 {
        if self.version == 1 { FORMAT_1_FRAME_SIZE } else { FRAME_SIZE }
    }

    fn end_offset(&self) -> u64 {
        self.offset + 2 * (self.size() + u64::from(self.metadata_size)) + u64::from(self.padded_size)
    }

    /// Returns the file offsets of both copies.
    fn locate_metadata(&self) -> [u64; 2] {
        let data_size = if self.version == 1 { 0 } else { self.padded_size.saturating_sub(self.padding_size.into()) };
        [
            self.offset + self.size() + u64::from(data_size),
            self.end_offset() - self.size() - u64::from(self.metadata_size),
        ]
    }

    fn encode(&self, tag: u64) -> Bytes {
        let mut buffer = Vec::with_capacity(FRAME_SIZE as usize);
        buffer.put_slice(MAGIC);
        buffer.put_u8(self.version);
        buffer.put_u64_le(self.salt);
        buffer.put_u64_le(self.offset);
        for field in [self.metadata_size, self.padded_size, self.metadata_checksum] {
            buffer.put_u32_le(field);
        }
        buffer.put_u16_le(self.fingerprint.zero_unit_count);
        buffer.put_u16_le(self.padding_size);
        self.fingerprint.sample_hashes.into_iter().flatten().for_each(|hash| buffer.put_u32_le(hash));
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&buffer);
        if self.version > 1 {
            hasher.update(&tag.to_le_bytes());
        }
        buffer.put_u32_le(hasher.finalize());
        buffer.put_u8(0xff);
        buffer.into()
    }

    /// Decodes a prefix of `bytes`.
    fn decode(bytes: &[u8], tag: u64) -> Option<Self> {
        let mut fields = bytes.strip_prefix(MAGIC).filter(|_| bytes.len() as u64 >= FORMAT_1_FRAME_SIZE)?;
        let mut frame = Self {
            version: fields.get_u8(),
            salt: fields.get_u64_le(),
            offset: fields.get_u64_le(),
            metadata_size: fields.get_u32_le(),
            padded_size: fields.get_u32_le(),
            metadata_checksum: fields.get_u32_le(),
            fingerprint: Fingerprint { zero_unit_count: fields.get_u16_le(), sample_hashes: None },
            padding_size: fields.get_u16_le(),
        };
        match frame.version {
            1 => {}
            2..=FORMAT_VERSION => {
                frame.fingerprint.sample_hashes = Some([fields.get_u32_le(), fields.try_get_u32_le().ok()?])
            }
            _ => return None,
        }
        bytes.starts_with(&frame.encode(tag)).then_some(frame)
    }
}
