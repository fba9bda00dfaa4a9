//! Appends that bypass the page cache.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use bytes::Bytes;

/// Alignment of file offsets, sizes and buffers.
pub const ALIGNMENT: usize = super::sectors::MAX_SECTOR_SIZE as usize;
/// A larger block takes several writes.
const BUFFER_SIZE: usize = 2 << 20;
/// Space is allocated beyond the end of a file, up to its size divided by this. It saves a sixth of a sync's CPU time.
const PREALLOCATION_DIVISOR: u64 = 16;

#[cfg(target_os = "linux")]
const OPEN_FLAGS: i32 = rustix::fs::OFlags::DIRECT.bits() as i32;
#[cfg(not(target_os = "linux"))]
const OPEN_FLAGS: i32 = 0;

pub struct DirectFile {
    handle: File,
    allocated_size: u64,
    /// Only the pages that a write has used become resident.
    buffer: Vec<u8>,
}

impl DirectFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        let handle =
            File::options().write(true).create(true).truncate(false).mode(0o600).custom_flags(OPEN_FLAGS).open(path)?;
        crate::DiskFileSystem::inherit_group_access(&handle, path)?;
        Ok(Self { handle, allocated_size: 0, buffer: Vec::with_capacity(ALIGNMENT + BUFFER_SIZE) })
    }

    /// `offset` and the total size of `chunks` must be multiples of [`ALIGNMENT`].
    pub fn write_chunks(&mut self, mut offset: u64, chunks: &[Bytes]) -> io::Result<()> {
        self.preallocate_space(offset, chunks.iter().map(|chunk| chunk.len() as u64).sum());
        let start = self.buffer.as_ptr().align_offset(ALIGNMENT);
        self.buffer.resize(start, 0);
        for mut remaining in chunks.iter().map(Bytes::as_ref) {
            while let Some(part) = remaining.split_off(..start + BUFFER_SIZE - self.buffer.len()) {
                self.buffer.extend_from_slice(part);
                self.handle.write_all_at(&self.buffer[start..], offset)?;
                self.buffer.truncate(start);
                offset += BUFFER_SIZE as u64;
            }
            self.buffer.extend_from_slice(remaining);
        }
        self.handle.write_all_at(&self.buffer[start..], offset)
    }

    fn preallocate_space(&mut self, offset: u64, write_size: u64) {
        let size = offset / PREALLOCATION_DIVISOR;
        if offset + write_size > self.allocated_size && size > 2 * write_size {
            // The write reports a full disk, and does not depend on this.
            #[cfg(target_os = "linux")]
            let _ = rustix::fs::fallocate(&self.handle, rustix::fs::FallocateFlags::KEEP_SIZE, offset, size);
            self.allocated_size = offset + size;
        }
    }
}

impl Drop for DirectFile {
    /// Releases the space beyond the end of the file.
    fn drop(&mut self) {
        _ = self.handle.metadata().and_then(|metadata| self.handle.set_len(metadata.len()));
    }
}
