//! Reads the metadata of a block in parts, because a checkpoint can be too large for memory.

use std::ops::Range;

use bytes::{Buf, Bytes};
use serde::de::DeserializeOwned;

use crate::block::FRAME_SIZE;
use crate::{FileId, FileSystem, StoreError};

/// A range of a block's metadata, and the CRC-32 of its intact contents.
#[derive(Clone, Default)]
pub struct Part {
    pub range: Range<u32>,
    checksum: u32,
}

impl Part {
    pub fn new(start: u32, contents: &[u8]) -> Self {
        Self { range: start..start + contents.len() as u32, checksum: crc32fast::hash(contents) }
    }

    /// Returns its file range in the copy of the metadata that starts at `copy_offset`.
    pub fn locate(&self, copy_offset: u64) -> Range<u64> {
        copy_offset + u64::from(self.range.start)..copy_offset + u64::from(self.range.end)
    }
}

/// Returns the CRC-32 of the concatenation of `parts`.
pub fn combine_checksums(parts: &[Part]) -> u32 {
    let hashers =
        parts.iter().map(|part| crc32fast::Hasher::new_with_initial_len(part.checksum, part.range.len() as u64));
    let combined = hashers.reduce(|mut combined, next| {
        combined.combine(&next);
        combined
    });
    combined.map_or(0, crc32fast::Hasher::finalize)
}

#[derive(Clone, Copy)]
pub struct MetadataCopies {
    pub file: FileId,
    pub offsets: [u64; 2],
}

impl Default for MetadataCopies {
    fn default() -> Self {
        Self { file: FileId::Segment(0), offsets: [FRAME_SIZE; 2] }
    }
}

impl MetadataCopies {
    /// Reads `part` from a copy in which it is intact.
    pub fn read_part(&self, file_system: &dyn FileSystem, part: &Part) -> Result<Bytes, StoreError> {
        let read_copy = |offset| {
            let bytes = file_system.read_range(self.file, part.locate(offset))?;
            if crc32fast::hash(&bytes) == part.checksum { Ok(bytes) } else { Err(self.to_error()) }
        };
        read_copy(self.offsets[0]).or_else(|_| read_copy(self.offsets[1]))
    }

    pub fn to_error(self) -> StoreError {
        StoreError::from_damage(self.file, self.offsets[0] - FRAME_SIZE)
    }
}

/// Decodes consecutive values, and holds only the parts that the current one spans.
pub struct Decoder<'a> {
    pub file_system: &'a dyn FileSystem,
    pub copies: MetadataCopies,
    /// The bytes that are read and not decoded.
    pub window: Bytes,
    pub unread_parts: &'a [Part],
    /// The offset of `window` in the metadata.
    pub position: u32,
}

impl Decoder<'_> {
    pub fn decode_next<T: DeserializeOwned>(&mut self) -> Result<T, StoreError> {
        loop {
            match postcard::take_from_bytes(&self.window) {
                Ok((value, rest)) => {
                    let size = self.window.len() - rest.len();
                    self.window.advance(size);
                    self.position += size as u32;
                    return Ok(value);
                }
                Err(postcard::Error::DeserializeUnexpectedEnd) => {
                    let part = self.unread_parts.split_off_first().ok_or_else(|| self.copies.to_error())?;
                    self.window = [self.window.clone(), self.copies.read_part(self.file_system, part)?].concat().into();
                }
                Err(_) => return Err(self.copies.to_error()),
            }
        }
    }
}
