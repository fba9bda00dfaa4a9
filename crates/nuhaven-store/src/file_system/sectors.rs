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

/// Returns the repaired bytes of the sector at `offset`, with filler for the others.
fn read_patched_sector(file_system: &dyn FileSystem, file: FileId, offset: u64) -> Bytes {
    let sector_size = file_system.get_sector_size();
    let sector = file_system.read_range(file.get_patch_file(), offset..offset + sector_size).ok();
    sector.filter(|bytes| bytes.iter().any(|byte| *byte != 0)).unwrap_or_else(|| create_filler(sector_size))
}

/// Removes a file of blocks together with its patches.
pub fn remove_block_file(file_system: &dyn FileSystem, file: FileId) -> io::Result<()> {
    file_system.remove_file(file)?;
    file_system.remove_file(file.get_patch_file())
}

/// Reads `range` with patches or filler for each unreadable sector, and adds their file offsets to `unreadable_sectors`.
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
            let offset = part.start - part.start % sector_size;
            unreadable_sectors.push(offset);
            read_patched_sector(file_system, file, offset)
                .slice((part.start - offset) as usize..(part.end - offset) as usize)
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
    /// An unreadable sector accepts only a write of all its bytes. That would destroy the others if the read error is
    /// transient, so a part of such a sector goes to the patch file.
    pub fn write_to(&self, file_system: &dyn FileSystem) -> io::Result<()> {
        let (range, sector_size) = (self.offset..self.offset + self.bytes.len() as u64, file_system.get_sector_size());
        let mut sectors = Vec::new();
        read_readable_sectors(file_system, self.file, range.clone(), &mut sectors)?;
        for part in split_sectors(range, sector_size) {
            let (offset, start) = (part.start - part.start % sector_size, (part.start - self.offset) as usize);
            let bytes = self.bytes.slice(start..start + (part.end - part.start) as usize);
            if bytes.len() as u64 == sector_size || !sectors.contains(&offset) {
                file_system.write_chunks(self.file, part.start, &[bytes])?;
                continue;
            }
            let (patch_file, sector) =
                (self.file.get_patch_file(), read_patched_sector(file_system, self.file, offset));
            let chunks =
                [sector.slice(..(part.start - offset) as usize), bytes, sector.slice((part.end - offset) as usize..)];
            file_system.write_chunks(patch_file, offset, &chunks)?;
            file_system.sync_file(patch_file)?;
            file_system.sync_directory()?;
        }
        Ok(())
    }

    /// Syncs before it returns, so that a power loss cannot tear the patches of both copies of a block's metadata.
    pub fn write_and_sync(&self, file_system: &dyn FileSystem) -> io::Result<()> {
        self.write_to(file_system)?;
        file_system.sync_file(self.file)
    }
}
