//! Appends that bypass the page cache.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use bytes::{BufMut, Bytes};

/// Alignment of file offsets, sizes and buffers. It is a multiple of the sector size of common devices.
pub const ALIGNMENT: usize = 4096;
/// A larger buffer is freed after its write.
const MAX_RETAINED_BUFFER_SIZE: usize = 4 << 20;

#[cfg(target_os = "linux")]
const OPEN_FLAGS: i32 = rustix::fs::OFlags::DIRECT.bits() as i32;
#[cfg(not(target_os = "linux"))]
const OPEN_FLAGS: i32 = 0;

pub struct DirectFile {
    handle: File,
    buffer: Vec<u8>,
}

impl DirectFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        let handle =
            File::options().write(true).create(true).truncate(false).mode(0o600).custom_flags(OPEN_FLAGS).open(path)?;
        Ok(Self { handle, buffer: Vec::new() })
    }

    /// `offset` and `size`, the total size of `chunks`, must be multiples of [`ALIGNMENT`].
    pub fn write_chunks(&mut self, offset: u64, size: usize, chunks: &[Bytes]) -> io::Result<()> {
        if self.buffer.len() < size + ALIGNMENT {
            self.buffer = vec![0; size.next_power_of_two() + ALIGNMENT];
        }
        let start = self.buffer.as_ptr().align_offset(ALIGNMENT);
        let mut unfilled = &mut self.buffer[start..];
        chunks.iter().for_each(|chunk| unfilled.put_slice(chunk));
        let result = self.handle.write_all_at(&self.buffer[start..start + size], offset);
        if size > MAX_RETAINED_BUFFER_SIZE {
            self.buffer = Vec::new();
        }
        result
    }
}
