//! The unit of one write and fsync. Segments and the archive are sequences of blocks.
//!
//! ```text
//! | frame | metadata | data | metadata | frame |
//! ```
//!
//! The data holds messages, which peers can replace, and any padding. The frame and the metadata exist only here, so
//! each is stored twice. A frame, with integers in little-endian order:
//!
//! | Offset | Size | Field |
//! |---|---|---|
//! | 0 | 4 + 1 | `NUHL`, format version |
//! | 5 | 8 | the log's secret salt, which keeps a payload from passing as a frame |
//! | 13 | 8 | file offset of the block |
//! | 21 | 4 + 4 | metadata size, data size |
//! | 29 | 4 | CRC-32 of the metadata |
//! | 33 | 4 | number of 512-byte file sectors in which the block has only zeros |
//! | 37 | 4 + 1 | CRC-32 of the preceding fields, `0xff` |
//!
//! A sector that a power loss left unwritten reads as zeros. The zero sector count therefore distinguishes a torn
//! last block from a complete one that was damaged later. A frame starts and ends with a nonzero byte, so its fields
//! do not affect that count.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use serde::{Serialize, de::DeserializeOwned};

use crate::metadata::{Decoder, MetadataCopies, Part, combine_checksums};
use crate::{FileId, FileSystem, StoreError};

pub const SECTOR_SIZE: u64 = 512;
pub const FRAME_SIZE: u64 = 42;
const MAGIC: &[u8; 4] = b"NUHL";
const FORMAT_VERSION: u8 = 1;
/// Lets one system call read many small blocks.
const READ_AHEAD_SIZE: u64 = 16 << 10;
const SEARCH_WINDOW_SIZE: u64 = 1 << 20;
/// Larger blocks and their metadata are read in parts.
const MAX_PART_SIZE: u64 = 2 << 20;

/// Splits a file range at the multiples of [`MAX_PART_SIZE`], which are sector boundaries.
pub fn split_range(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    (range.start / MAX_PART_SIZE..range.end.div_ceil(MAX_PART_SIZE))
        .map(move |index| range.start.max(index * MAX_PART_SIZE)..range.end.min((index + 1) * MAX_PART_SIZE))
}

/// Writes and syncs a block at file offset `offset`, and returns its size.
pub fn write_block(
    file_system: &dyn FileSystem,
    file: FileId,
    offset: u64,
    salt: u64,
    metadata: Bytes,
    mut data: Vec<Bytes>,
) -> Result<u64, StoreError> {
    let mut frame = Frame {
        salt,
        offset,
        metadata_size: metadata.len() as u32,
        data_size: data.iter().map(|chunk| chunk.len() as u32).sum(),
        metadata_checksum: crc32fast::hash(&metadata),
        zero_sector_count: 0,
    };
    let padding_size = file_system.get_padding_size(offset..frame.end_offset());
    data.push(vec![0xff; padding_size as usize].into());
    frame.data_size += padding_size as u32;
    let mut chunks = vec![frame.encode(), metadata.clone()];
    chunks.extend(data.into_iter().chain([metadata, frame.encode()]));
    frame.zero_sector_count = count_zero_sectors(offset, &chunks);
    for index in [0, chunks.len() - 1] {
        chunks[index] = frame.encode();
    }
    file_system.write_chunks(file, offset, &chunks)?;
    file_system.sync_file(file)?;
    Ok(frame.end_offset() - offset)
}

/// Writes a checkpoint, the first block of a file, without holding its metadata in memory.
pub struct LargeBlockWriter<'a> {
    file_system: &'a dyn FileSystem,
    /// Only the first copy exists before [`Self::finish_block`].
    copies: MetadataCopies,
    parts: Vec<Part>,
    /// The unwritten metadata, and its offset in the whole.
    buffer: Vec<u8>,
    position: u32,
}

impl<'a> LargeBlockWriter<'a> {
    /// Reserves the first `prefix_size` bytes of the metadata for [`Self::finish_block`].
    pub fn start(file_system: &'a dyn FileSystem, file: FileId, prefix_size: u32) -> Result<Self, StoreError> {
        file_system.write_chunks(file, 0, &[vec![0; FRAME_SIZE as usize + prefix_size as usize].into()])?;
        let copies = MetadataCopies { file, ..MetadataCopies::default() };
        Ok(Self { file_system, copies, parts: Vec::new(), buffer: Vec::new(), position: prefix_size })
    }

    pub fn append_value(&mut self, value: &impl Serialize) -> Result<(), StoreError> {
        postcard::to_io(value, &mut self.buffer).expect("writing to a Vec cannot fail");
        if self.buffer.len() as u64 >= MAX_PART_SIZE { self.flush_buffer() } else { Ok(()) }
    }

    /// Completes and syncs the block, and returns its size.
    pub fn finish_block(mut self, salt: u64, prefix: Vec<u8>) -> Result<(u64, MetadataCopies), StoreError> {
        self.flush_buffer()?;
        let (file_system, file, metadata_size) = (self.file_system, self.copies.file, self.position);
        (self.position, self.buffer) = (0, prefix);
        self.flush_buffer()?;
        self.parts.rotate_right(1);
        let metadata_checksum = combine_checksums(&self.parts);
        // The last frame completes the block. It gets a sector of its own, so that its loss shows as a zero sector.
        let unpadded_size = FRAME_SIZE + 2 * u64::from(metadata_size);
        let data_size = (unpadded_size.next_multiple_of(SECTOR_SIZE) - unpadded_size) as u32;
        file_system.write_chunks(
            file,
            FRAME_SIZE + u64::from(metadata_size),
            &[vec![0xff; data_size as usize].into()],
        )?;
        // Every element of a checkpoint's lists is shorter than a sector and has a nonzero byte.
        let frame = Frame { salt, offset: 0, metadata_size, data_size, metadata_checksum, zero_sector_count: 0 };
        let copies = frame.locate_metadata(file);
        for part in &self.parts {
            let bytes = self.copies.read_part(file_system, part)?;
            file_system.write_chunks(file, part.locate(copies.offsets[1]).start, &[bytes])?;
        }
        // The other writes share sectors, so they must be durable before it.
        for offset in [0, frame.end_offset() - FRAME_SIZE] {
            Patch { file, offset, chunks: vec![frame.encode()] }.write_to(file_system)?;
        }
        Ok((frame.end_offset(), copies))
    }

    fn flush_buffer(&mut self) -> Result<(), StoreError> {
        let (part, bytes) = (Part::new(self.position, &self.buffer), std::mem::take(&mut self.buffer));
        self.file_system.write_chunks(self.copies.file, part.locate(FRAME_SIZE).start, &[bytes.into()])?;
        self.position = part.range.end;
        self.parts.push(part);
        Ok(())
    }
}

pub struct Block<'a> {
    file_system: &'a dyn FileSystem,
    frame: Frame,
    copies: MetadataCopies,
    /// They cover the metadata, and are at least one.
    parts: Vec<Part>,
    first_part: Bytes,
}

impl Block<'_> {
    pub fn salt(&self) -> u64 {
        self.frame.salt
    }

    /// File offsets.
    pub fn range(&self) -> Range<u64> {
        self.frame.offset..self.frame.end_offset()
    }

    /// The number of bytes that a [`BlockReader`] reads for both copies of the metadata.
    pub fn read_size(&self) -> u64 {
        2 * (FRAME_SIZE + u64::from(self.frame.metadata_size)) + READ_AHEAD_SIZE.min(self.frame.data_size.into())
    }

    /// Decodes a prefix of the metadata.
    pub fn decode_metadata<T: DeserializeOwned>(&self) -> Result<T, StoreError> {
        self.open_metadata().decode_next()
    }

    pub fn open_metadata(&self) -> Decoder<'_> {
        let Self { file_system, copies, .. } = *self;
        Decoder { file_system, copies, window: self.first_part.clone(), unread_parts: &self.parts[1..], position: 0 }
    }

    pub fn to_error(&self) -> StoreError {
        self.copies.to_error()
    }
}

/// The correct contents of a file range.
pub struct Patch {
    pub file: FileId,
    pub offset: u64,
    pub chunks: Vec<Bytes>,
}

impl Patch {
    /// A torn patch is harmless, because it changes no intact byte.
    pub fn write_to(&self, file_system: &dyn FileSystem) -> Result<(), StoreError> {
        file_system.write_chunks(self.file, self.offset, &self.chunks)?;
        Ok(file_system.sync_file(self.file)?)
    }
}

/// Reads the blocks of one file in order.
pub struct BlockReader<'a> {
    file_system: &'a dyn FileSystem,
    file: FileId,
    /// File offsets of the unread blocks.
    remaining: Range<u64>,
    /// `None` until a block has been read.
    salt: Option<u64>,
    window_offset: u64,
    window: Bytes,
}

impl<'a> BlockReader<'a> {
    pub fn new(file_system: &'a dyn FileSystem, file: FileId, range: Range<u64>, salt: Option<u64>) -> Self {
        Self { file_system, file, remaining: range, salt, window_offset: 0, window: Bytes::new() }
    }

    /// Reads the next block of a range that is known to be synced. `None` at its end.
    pub fn read_block(&mut self) -> Result<Option<Block<'a>>, StoreError> {
        if self.remaining.is_empty() {
            return Ok(None);
        }
        let frame = self.find_frame()?.filter(|frame| frame.end_offset() <= self.remaining.end);
        self.finish_block(frame.ok_or_else(|| self.to_error())?).map(Some)
    }

    /// Reads the next block of a range whose last block may be torn. `None` at that block or at the end.
    pub fn read_block_unless_torn(&mut self) -> Result<Option<Block<'a>>, StoreError> {
        let Some(frame) = self.find_frame()? else {
            return self.check_file_type().map(|()| None);
        };
        // A write starts after the previous one is synced, so a block that is followed by any byte is complete.
        let is_torn = frame.end_offset() > self.remaining.end
            || frame.end_offset() == self.remaining.end
                && self.count_remaining_zero_sectors()? > frame.zero_sector_count;
        if is_torn { Ok(None) } else { self.finish_block(frame).map(Some) }
    }

    /// Compares both copies of the frame and the metadata of `block` with their correct contents.
    pub fn find_patches(&mut self, block: &Block<'_>) -> Result<Vec<Patch>, StoreError> {
        let mut patches = Vec::new();
        let mut compare_range = |offset: u64, expected: Bytes| -> Result<(), StoreError> {
            if self.read_range(offset..offset + expected.len() as u64)? != expected {
                tracing::warn!(file = %self.file, offset, "one copy of a block's metadata is damaged");
                patches.push(Patch { file: self.file, offset, chunks: vec![expected] });
            }
            Ok(())
        };
        compare_range(block.range().start, block.frame.encode())?;
        for (index, part) in block.parts.iter().enumerate() {
            let expected =
                if index == 0 { block.first_part.clone() } else { block.copies.read_part(block.file_system, part)? };
            for offset in block.copies.offsets {
                compare_range(part.locate(offset).start, expected.clone())?;
            }
        }
        compare_range(block.range().end - FRAME_SIZE, block.frame.encode())?;
        Ok(patches)
    }

    fn count_remaining_zero_sectors(&mut self) -> Result<u32, StoreError> {
        split_range(self.remaining.clone())
            .map(|part| Ok(count_zero_sectors(part.start, &[self.read_range(part)?])))
            .sum()
    }

    fn finish_block(&mut self, frame: Frame) -> Result<Block<'a>, StoreError> {
        let (size, copies) = (u64::from(frame.metadata_size), frame.locate_metadata(self.file));
        for offset in copies.offsets {
            let mut read_part = |start| self.read_range(offset + start..offset + size.min(start + MAX_PART_SIZE));
            let first_part = read_part(0)?;
            let mut parts = vec![Part::new(0, &first_part)];
            for start in (MAX_PART_SIZE..size).step_by(MAX_PART_SIZE as usize) {
                parts.push(Part::new(start as u32, &read_part(start)?));
            }
            if combine_checksums(&parts) == frame.metadata_checksum {
                self.remaining.start = frame.end_offset();
                self.salt = Some(frame.salt);
                return Ok(Block { file_system: self.file_system, frame, copies, parts, first_part });
            }
        }
        Err(self.to_error())
    }

    /// Returns either copy of the next block's frame, or `None` if no frame is left. Fails if the first intact frame
    /// belongs to another block.
    fn find_frame(&mut self) -> Result<Option<Frame>, StoreError> {
        let (mut offset, mut window_size) = (self.remaining.start, FRAME_SIZE);
        while offset + FRAME_SIZE <= self.remaining.end {
            let window = self.read_range(offset..self.remaining.end.min(offset + window_size))?;
            let mut frames = window.windows(FRAME_SIZE as usize).filter_map(Frame::decode);
            if let Some(frame) = frames.find(|frame| self.salt.is_none_or(|salt| salt == frame.salt)) {
                return if frame.offset == self.remaining.start { Ok(Some(frame)) } else { Err(self.to_error()) };
            }
            offset += window_size - FRAME_SIZE + 1;
            window_size = SEARCH_WINDOW_SIZE;
        }
        Ok(None)
    }

    /// Fails if a file without any intact frame starts with bytes that a torn write cannot leave.
    fn check_file_type(&mut self) -> Result<(), StoreError> {
        if self.remaining.start > 0 || self.remaining.end < FRAME_SIZE {
            return Ok(());
        }
        let prefix = self.read_range(0..FRAME_SIZE)?;
        match prefix.strip_prefix(MAGIC) {
            Some(&[version, ..]) if version != FORMAT_VERSION => Err(StoreError::Version {
                file: self.file.to_string(),
                actual: version.into(),
                supported: FORMAT_VERSION.into(),
            }),
            _ if prefix.iter().all(|byte| *byte == 0) => Ok(()),
            _ => Err(self.to_error()),
        }
    }

    fn read_range(&mut self, range: Range<u64>) -> Result<Bytes, StoreError> {
        if range.start < self.window_offset || range.end > self.window_offset + self.window.len() as u64 {
            let end = self.remaining.end.min(range.end + READ_AHEAD_SIZE);
            self.window = self.file_system.read_range(self.file, range.start..end)?;
            self.window_offset = range.start;
        }
        Ok(self.window.slice((range.start - self.window_offset) as usize..(range.end - self.window_offset) as usize))
    }

    fn to_error(&self) -> StoreError {
        StoreError::from_damage(self.file, self.remaining.start)
    }
}

#[derive(Clone, Copy)]
struct Frame {
    salt: u64,
    offset: u64,
    metadata_size: u32,
    data_size: u32,
    metadata_checksum: u32,
    zero_sector_count: u32,
}

impl Frame {
    fn end_offset(&self) -> u64 {
        self.offset + 2 * (FRAME_SIZE + u64::from(self.metadata_size)) + u64::from(self.data_size)
    }

    fn locate_metadata(&self, file: FileId) -> MetadataCopies {
        let second_offset = self.end_offset() - FRAME_SIZE - u64::from(self.metadata_size);
        MetadataCopies { file, offsets: [self.offset + FRAME_SIZE, second_offset] }
    }

    fn encode(&self) -> Bytes {
        let mut buffer = Vec::with_capacity(FRAME_SIZE as usize);
        buffer.put_slice(MAGIC);
        buffer.put_u8(FORMAT_VERSION);
        buffer.put_u64_le(self.salt);
        buffer.put_u64_le(self.offset);
        for field in [self.metadata_size, self.data_size, self.metadata_checksum, self.zero_sector_count] {
            buffer.put_u32_le(field);
        }
        buffer.put_u32_le(crc32fast::hash(&buffer));
        buffer.put_u8(0xff);
        buffer.into()
    }

    /// `bytes` must have [`FRAME_SIZE`] bytes.
    fn decode(bytes: &[u8]) -> Option<Self> {
        let mut fields = bytes.strip_prefix(MAGIC)?.strip_prefix(&[FORMAT_VERSION])?;
        let frame = Self {
            salt: fields.get_u64_le(),
            offset: fields.get_u64_le(),
            metadata_size: fields.get_u32_le(),
            data_size: fields.get_u32_le(),
            metadata_checksum: fields.get_u32_le(),
            zero_sector_count: fields.get_u32_le(),
        };
        (frame.encode() == bytes).then_some(frame)
    }
}

/// Counts the sectors in which `chunks`, written at file offset `start`, have only zeros.
fn count_zero_sectors(start: u64, chunks: &[Bytes]) -> u32 {
    let (mut chunk_offset, mut search_offset, mut nonzero_count) = (start, start, 0);
    for chunk in chunks {
        while let Some(rest) = chunk.get((search_offset - chunk_offset) as usize..)
            && let Some(index) = rest.iter().position(|byte| *byte != 0)
        {
            nonzero_count += 1;
            search_offset = (search_offset + index as u64 + 1).next_multiple_of(SECTOR_SIZE);
        }
        chunk_offset += chunk.len() as u64;
        search_offset = search_offset.max(chunk_offset);
    }
    (chunk_offset.div_ceil(SECTOR_SIZE) - start / SECTOR_SIZE - nonzero_count) as u32
}
