//! Reads and repairs of ranges that may have unreadable sectors.

use std::{io, ops::Range};

use bytes::Bytes;

use crate::{FileId, FileSystem};

/// A multiple of the physical sector size of common devices, and the block size of common file systems.
pub const MAX_SECTOR_SIZE: u64 = 4096;

/// Returns bytes that are no valid content, and that do not look like an unwritten sector.
pub fn create_filler(size: u64) -> Bytes {
    static FILLER: [u8; 2 * MAX_SECTOR_SIZE as usize] = [0xff; _];
    FILLER.get(..size as usize).map_or_else(|| vec![0xff; size as usize].into(), Bytes::from_static)
}

/// Splits a file range at the multiples of `sector_size`.
pub fn split_sectors(range: Range<u64>, sector_size: u64) -> impl Iterator<Item = Range<u64>> {
    (range.start / sector_size..range.end.div_ceil(sector_size))
        .map(move |index| range.start.max(index * sector_size)..range.end.min((index + 1) * sector_size))
}

/// Reads `range` with filler for each unreadable sector, and adds their file offsets to `unreadable_sectors`.
pub fn read_readable_sectors(
    file_system: &dyn FileSystem,
    file: FileId,
    range: Range<u64>,
    unreadable_sectors: &mut Vec<u64>,
) -> io::Result<Bytes> {
    let try_read = |range| match file_system.read_range(file, range) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
        result => result.map(Some),
    };
    if let Some(bytes) = try_read(range.clone())? {
        return Ok(bytes);
    }
    let (mut buffer, sector_size) = (Vec::new(), file_system.get_sector_size());
    for part in split_sectors(range, sector_size) {
        buffer.extend_from_slice(&try_read(part.clone())?.unwrap_or_else(|| {
            tracing::warn!(%file, offset = part.start, "a sector is unreadable");
            unreadable_sectors.push(part.start - part.start % sector_size);
            create_filler(part.end - part.start)
        }));
    }
    Ok(buffer.into())
}

/// The correct contents of a file range.
pub struct Patch {
    pub file: FileId,
    pub offset: u64,
    pub bytes: Bytes,
}

impl Patch {
    /// An unreadable sector accepts only a write of all its bytes. The others become filler and are repaired in turn.
    pub fn write_to(&self, file_system: &dyn FileSystem) -> io::Result<()> {
        let (range, sector_size) = (self.offset..self.offset + self.bytes.len() as u64, file_system.get_sector_size());
        let mut sectors = Vec::new();
        read_readable_sectors(file_system, self.file, range.clone(), &mut sectors)?;
        let start = sectors.first().map_or(range.start, |offset| range.start.min(*offset));
        let end = sectors.last().map_or(range.end, |offset| range.end.max(offset + sector_size));
        let chunks = [create_filler(range.start - start), self.bytes.clone(), create_filler(end - range.end)];
        file_system.write_chunks(self.file, start, &chunks)
    }

    /// Syncs before it returns, so that a power loss cannot tear the patches of both copies of a block's metadata.
    pub fn write_and_sync(&self, file_system: &dyn FileSystem) -> io::Result<()> {
        self.write_to(file_system)?;
        file_system.sync_file(self.file)
    }
}
