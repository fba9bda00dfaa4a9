//! A disk with a limited write speed.

use std::{collections::BTreeMap, io, ops::Range, time::Duration};

use bytes::Bytes;
use nuhaven_store::{DiskFileSystem, FileId, FileSystem};
use parking_lot::Mutex;

/// Each write also takes the time that its size needs at `bytes_per_second`. Reads are not limited.
pub(super) struct SlowDisk {
    disk: DiskFileSystem,
    bytes_per_second: u32,
    /// Held during that time, so that concurrent writes share the speed.
    device: Mutex<()>,
}

impl SlowDisk {
    pub fn new(disk: DiskFileSystem, bytes_per_second: u32) -> Self {
        Self { disk, bytes_per_second, device: Mutex::new(()) }
    }
}

impl FileSystem for SlowDisk {
    fn write_chunks(&self, file: FileId, offset: u64, chunks: &[Bytes]) -> io::Result<()> {
        let size: usize = chunks.iter().map(Bytes::len).sum();
        let _device = self.device.lock();
        std::thread::sleep(Duration::from_secs(size as u64) / self.bytes_per_second);
        self.disk.write_chunks(file, offset, chunks)
    }

    fn list_files(&self) -> io::Result<BTreeMap<FileId, u64>> {
        self.disk.list_files()
    }

    fn read_range(&self, file: FileId, range: Range<u64>) -> io::Result<Bytes> {
        self.disk.read_range(file, range)
    }

    fn read_ranges(&self, file: FileId, ranges: &[Range<u64>]) -> io::Result<Vec<Bytes>> {
        self.disk.read_ranges(file, ranges)
    }

    fn allocate_file(&self, file: FileId, size: u64) -> io::Result<()> {
        self.disk.allocate_file(file, size)
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.disk.get_available_bytes()
    }

    fn evict_cached_pages(&self, file: FileId) -> io::Result<()> {
        self.disk.evict_cached_pages(file)
    }

    fn truncate_file(&self, file: FileId, size: u64) -> io::Result<()> {
        self.disk.truncate_file(file, size)
    }

    fn sync_file(&self, file: FileId) -> io::Result<()> {
        self.disk.sync_file(file)
    }

    fn rename_file(&self, source: FileId, target: FileId) -> io::Result<()> {
        self.disk.rename_file(source, target)
    }

    fn remove_file(&self, file: FileId) -> io::Result<()> {
        self.disk.remove_file(file)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }
}
