//! Reads and repairs of ranges that may have unreadable sectors.

use std::{io, ops::Range};

use bytes::Bytes;

use crate::{FileId, FileSystem, StoreError};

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

fn is_zeroed(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| *byte == 0)
}

/// Returns the repaired bytes of the sector at `offset`, with filler for the others. Fails if they are unreadable.
fn read_patched_sector(file_system: &dyn FileSystem, file: FileId, offset: u64) -> Result<Bytes, StoreError> {
    let (patch_file, sector_size) = (file.get_patch_file(), file_system.get_sector_size());
    let result = file_system.read_range(patch_file, offset..offset + sector_size);
    match result.map_err(|error| StoreError::from_read(patch_file, offset, error)) {
        Ok(sector) if !is_zeroed(&sector) => Ok(sector),
        Err(error @ StoreError::Unreadable { .. }) => Err(error),
        _ => Ok(create_filler(sector_size)),
    }
}

/// Like [`read_patched_sector`] for a `part` of one sector.
fn read_patched_part(file_system: &dyn FileSystem, file: FileId, part: Range<u64>) -> Result<Bytes, StoreError> {
    let offset = part.start - part.start % file_system.get_sector_size();
    Ok(read_patched_sector(file_system, file, offset)?
        .slice((part.start - offset) as usize..(part.end - offset) as usize))
}

/// Reads `range` with patches for each unreadable sector, and for each that a copy of the file has replaced with zeros.
pub fn read_patched_range(file_system: &dyn FileSystem, file: FileId, range: Range<u64>) -> Result<Bytes, StoreError> {
    let mut buffer = read_readable_sectors(file_system, file, range.clone(), &mut Vec::new())?.to_vec();
    for part in split_sectors(range.clone(), file_system.get_sector_size()) {
        let bytes = &mut buffer[(part.start - range.start) as usize..(part.end - range.start) as usize];
        if is_zeroed(bytes) {
            let patch = read_patched_part(file_system, file, part)?;
            if patch != create_filler(patch.len() as u64) {
                bytes.copy_from_slice(&patch);
            }
        }
    }
    Ok(buffer.into())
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
) -> Result<Bytes, StoreError> {
    let try_read = |range: Range<u64>| match file_system.read_range(file, range.clone()) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
        result => result.map(Some).map_err(|error| StoreError::from_read(file, range.start, error)),
    };
    if let Some(bytes) = try_read(range.clone())? {
        return Ok(bytes);
    }
    let (mut buffer, sector_size) = (Vec::new(), file_system.get_sector_size());
    for part in split_sectors(range, sector_size) {
        buffer.extend_from_slice(&try_read(part.clone())?.unwrap_or_else(|| {
            tracing::warn!(%file, offset = part.start, "a sector is unreadable");
            unreadable_sectors.push(part.start - part.start % sector_size);
            read_patched_part(file_system, file, part.clone()).unwrap_or_else(|_| create_filler(part.end - part.start))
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
    pub fn write_to(&self, file_system: &dyn FileSystem) -> Result<(), StoreError> {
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
                (self.file.get_patch_file(), read_patched_sector(file_system, self.file, offset)?);
            let chunks =
                [sector.slice(..(part.start - offset) as usize), bytes, sector.slice((part.end - offset) as usize..)];
            file_system.write_chunks(patch_file, offset, &chunks)?;
            file_system.sync_file(patch_file)?;
            file_system.sync_directory()?;
        }
        Ok(())
    }

    /// Syncs before it returns, so that a power loss cannot tear the patches of both copies of a block's metadata.
    pub fn write_and_sync(&self, file_system: &dyn FileSystem) -> Result<(), StoreError> {
        self.write_to(file_system)?;
        Ok(file_system.sync_file(self.file)?)
    }
}
