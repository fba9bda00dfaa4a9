//! An append-only file for the log blocks of a simulation that would not fit in memory.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Its methods panic on an I/O error, which a simulated node must not take for a fault of its own disk.
pub struct SpillFile {
    file: File,
    size: AtomicU64,
}

impl SpillFile {
    pub fn new(file: File) -> Self {
        Self { file, size: AtomicU64::new(0) }
    }

    /// Returns the argument for [`Self::read_bytes`].
    pub fn append_bytes(&self, bytes: &[u8]) -> Range<u64> {
        let compressed = lz4_flex::block::compress_prepend_size(bytes);
        let offset = self.size.fetch_add(compressed.len() as u64, Relaxed);
        self.file.write_all_at(&compressed, offset).expect("the spill file is writable");
        offset..offset + compressed.len() as u64
    }

    pub fn read_bytes(&self, range: &Range<u64>) -> Vec<u8> {
        let mut compressed = vec![0; (range.end - range.start) as usize];
        self.file.read_exact_at(&mut compressed, range.start).expect("the spill file is readable");
        lz4_flex::block::decompress_size_prepended(&compressed).expect("the spill file is intact")
    }
}
