//! The bytes of one in-memory file.

use std::ops::Range;

use bytes::Bytes;

use super::pool::Packed;

/// Returns the part of `range` that is inside the `size` bytes at `offset`, relative to `offset`.
pub fn clip_range(range: &Range<usize>, offset: usize, size: usize) -> Range<usize> {
    range.start.saturating_sub(offset).min(size)..range.end.saturating_sub(offset).min(size)
}

#[derive(Clone)]
pub enum Chunk {
    Plain(Bytes),
    Packed(Packed),
}

impl Chunk {
    pub fn size(&self) -> u64 {
        match self {
            Self::Plain(bytes) => bytes.len() as u64,
            Self::Packed(packed) => packed.size() as u64,
        }
    }

    /// Reads the part of the file range `range` that this chunk, at file offset `offset`, covers.
    pub fn read_overlap(&self, offset: u64, range: Range<u64>) -> Bytes {
        let range = clip_range(&(range.start as usize..range.end as usize), offset as usize, self.size() as usize);
        match self {
            Self::Plain(bytes) => bytes.slice(range),
            Self::Packed(packed) => packed.read_range(range),
        }
    }
}

impl From<Vec<u8>> for Chunk {
    fn from(bytes: Vec<u8>) -> Self {
        Self::Plain(bytes.into())
    }
}

/// Contiguous non-empty chunks with their offsets.
#[derive(Clone, Default)]
pub struct Content(Vec<(u64, Chunk)>);

impl Content {
    pub fn size(&self) -> u64 {
        self.0.last().map_or(0, |(offset, chunk)| offset + chunk.size())
    }

    pub fn read_range(&self, range: Range<u64>) -> Bytes {
        let first_index = self.0.partition_point(|(offset, chunk)| offset + chunk.size() <= range.start);
        let overlapping = self.0[first_index..].iter().take_while(|(offset, _)| *offset < range.end);
        let parts: Vec<_> = overlapping.map(|(offset, chunk)| chunk.read_overlap(*offset, range.clone())).collect();
        <[Bytes; 1]>::try_from(parts).map_or_else(|parts| parts.concat().into(), |[part]| part)
    }

    pub fn write_chunk(&mut self, offset: u64, chunk: Chunk) {
        if chunk.size() == 0 {
            return;
        }
        let size = self.size();
        if offset > size {
            self.0.push((size, vec![0; (offset - size) as usize].into()));
        }
        let suffix = self.split_off(offset + chunk.size());
        self.split_off(offset);
        self.0.push((offset, chunk));
        self.0.extend(suffix);
    }

    pub fn split_off(&mut self, size: u64) -> Vec<(u64, Chunk)> {
        if size >= self.size() {
            return Vec::new();
        }
        let mut suffix = self.0.split_off(self.0.partition_point(|(offset, _)| *offset < size));
        if let Some((offset, chunk)) = self.0.last_mut().filter(|(offset, chunk)| offset + chunk.size() > size) {
            suffix.insert(0, (size, Chunk::Plain(chunk.read_overlap(*offset, size..u64::MAX))));
            *chunk = Chunk::Plain(chunk.read_overlap(*offset, 0..size));
        }
        suffix
    }
}
