//! An in-memory directory with seeded fault injection.

mod content;
mod pool;
mod spill;

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::{collections::BTreeMap, io, ops::Range, time::Duration};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::content::{Chunk, Content};
pub use self::pool::StringPool;
use super::sectors::split_sectors;
use crate::{FileId, FileProgress, FileSystem};

/// Small, so that tests with small segments have several blocks in each.
const DEFAULT_SECTOR_SIZE: u64 = 512;
/// Stands for the earlier contents of a sector that a file system has assigned to a file and not written.
const STALE_BYTE: u8 = 0xa7;

/// Clones share one disk. It stores and returns chunks by reference, so simulated nodes share payloads.
#[derive(Clone, Default)]
pub struct MemoryFileSystem {
    disk: Arc<Mutex<Disk>>,
    pool: Option<StringPool>,
    sector_size: Option<u64>,
    read_time: Duration,
    read_count: Arc<AtomicU32>,
    sync_lock: Arc<Mutex<()>>,
    read_lock: Arc<Mutex<()>>,
    read_delay: Arc<Mutex<Duration>>,
    /// The name of the only thread that takes `read_lock` and sleeps for `read_delay`.
    blocked_thread_name: Arc<Mutex<Option<&'static str>>>,
    failing_name_suffix: Arc<Mutex<Option<&'static str>>>,
}

impl MemoryFileSystem {
    /// Creates a file system that compresses log blocks against `pool`.
    pub fn with_pool(pool: StringPool) -> Self {
        Self { pool: Some(pool), ..Self::default() }
    }

    pub fn with_sector_size(self, sector_size: u64) -> Self {
        Self { sector_size: Some(sector_size), ..self }
    }

    /// Fails the next `failure_count` reads of the sector that contains `offset`. Until then, a write must cover the
    /// whole sector, which makes it readable.
    pub fn fail_sector(&self, file: FileId, offset: u64, failure_count: u32) -> io::Result<()> {
        self.disk.lock().get_inode(file)?.failure_counts.insert(offset / self.get_sector_size(), failure_count);
        Ok(())
    }

    /// Fails every read of the files whose names end in `name_suffix`, until a call with `None`. Writes succeed.
    pub fn fail_reads(&self, name_suffix: Option<&'static str>) {
        *self.failing_name_suffix.lock() = name_suffix;
    }

    /// Makes each read advance [`Self::read_clock`] by `read_time`.
    pub fn with_read_time(self, read_time: Duration) -> Self {
        Self { read_time, ..self }
    }

    /// Returns the total time of all reads.
    pub fn read_clock(&self) -> Duration {
        self.read_time * self.read_count.load(Relaxed)
    }

    /// Calls `action` without advancing [`Self::read_clock`].
    pub fn run_untimed(&self, action: impl FnOnce()) {
        let read_count = self.read_count.load(Relaxed);
        action();
        self.read_count.store(read_count, Relaxed);
    }

    /// Blocks each file sync until the guard is dropped.
    pub fn block_syncs(&self) -> MutexGuard<'_, ()> {
        self.sync_lock.lock()
    }

    /// Blocks each read, or each of one thread, until the guard is dropped.
    pub fn block_reads(&self, thread_name: Option<&'static str>) -> MutexGuard<'_, ()> {
        *self.blocked_thread_name.lock() = thread_name;
        self.read_lock.lock()
    }

    /// Makes each read, or each of one thread, sleep for `read_delay`.
    pub fn delay_reads(&self, thread_name: Option<&'static str>, read_delay: Duration) {
        *self.blocked_thread_name.lock() = thread_name;
        *self.read_delay.lock() = read_delay;
    }

    /// Drops or tears unsynced writes and directory operations. Drop the store first.
    pub fn lose_power(&self, seed: u64) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let disk = &mut *self.disk.lock();
        disk.names = disk.durable_names.clone();
        for change in disk.unsynced_changes.iter().filter(|_| rng.random()) {
            change.apply_to(&mut disk.names);
        }
        disk.unsynced_changes.clear();
        disk.durable_names = disk.names.clone();
        disk.inodes = disk.names.values().filter_map(|number| disk.inodes.remove_entry(number)).collect();
        disk.inodes.values_mut().for_each(|inode| inode.lose_power(&mut rng, self.get_sector_size()));
    }

    /// An independent copy.
    pub fn take_snapshot(&self) -> Self {
        Self { disk: Arc::new(Mutex::new(self.disk.lock().clone())), ..self.clone() }
    }

    /// Replaces all files with those of `snapshot`. The capacity and the operation limit stay.
    pub fn restore_snapshot(&self, snapshot: &Self) {
        let copy = snapshot.disk.lock().clone();
        let mut disk = self.disk.lock();
        *disk = Disk { capacity: disk.capacity, operation_limit: disk.operation_limit, ..copy };
    }

    pub fn remove_all_files(&self) {
        self.restore_snapshot(&Self::default());
    }

    /// A write that exceeds `capacity` stores the part that fits and fails.
    pub fn set_capacity(&self, capacity: Option<u64>) {
        self.disk.lock().capacity = capacity;
    }

    /// Lets `count` more writes, syncs and directory operations succeed and fails the rest: a crash inside a flush.
    pub fn set_operation_limit(&self, count: Option<u64>) {
        self.disk.lock().operation_limit = count;
    }

    /// Flips one stored bit and returns its file name and byte offset.
    pub fn flip_random_bit(&self, seed: u64) -> Option<(String, u64)> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut files = self.list_files().ok()?;
        files.remove(&FileId::Reserve);
        let mut offset = rng.random::<u64>().checked_rem(files.values().sum())?;
        for (file, size) in files {
            if offset < size {
                return self.flip_bit(file, offset, rng.random_range(0..8)).ok().map(|()| (file.to_string(), offset));
            }
            offset -= size;
        }
        None
    }

    pub fn flip_bit(&self, file: FileId, offset: u64, bit_index: u8) -> io::Result<()> {
        let byte = self.read_range(file, offset..offset + 1)?[0];
        self.disk.lock().get_inode(file)?.content.write_chunk(offset, vec![byte ^ 1 << bit_index].into());
        Ok(())
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.disk.lock().get_used_bytes()
    }

    fn pack_chunks(&self, file: FileId, chunks: &[Bytes]) -> Vec<Chunk> {
        // The pool releases nothing, so it must not hold what is overwritten.
        match (self.pool.as_ref().filter(|_| file != FileId::Journal), chunks) {
            (Some(pool), [frame, data @ .., metadata, padding, metadata_copy, _]) if metadata == metadata_copy => {
                let (frame, padding) = (Chunk::Plain(frame.clone()), Chunk::Plain(padding.clone()));
                let metadata = Chunk::Packed(pool.pack_metadata(metadata));
                vec![frame.clone(), Chunk::Packed(pool.pack_data(data)), metadata.clone(), padding, metadata, frame]
            }
            (Some(pool), [pages]) if pool.should_spill(pages) => pool.pack_pages(pages).map(Chunk::Packed).collect(),
            _ => chunks.iter().cloned().map(Chunk::Plain).collect(),
        }
    }

    fn start_operation(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let mut disk = self.disk.lock();
        if let Some(count) = &mut disk.operation_limit {
            *count = count.checked_sub(1).ok_or_else(|| io::Error::other("simulated disk failure"))?;
        }
        Ok(disk)
    }
}

impl FileSystem for MemoryFileSystem {
    fn list_files(&self) -> io::Result<BTreeMap<FileId, u64>> {
        let disk = self.disk.lock();
        Ok(disk.names.iter().map(|(file, number)| (*file, disk.inodes[number].content.size())).collect())
    }

    fn read_range(&self, file: FileId, range: Range<u64>) -> io::Result<Bytes> {
        FileProgress::record_operation();
        self.read_count.fetch_add(1, Relaxed);
        let thread_name = *self.blocked_thread_name.lock();
        if thread_name.is_none() || thread_name == std::thread::current().name() {
            drop(self.read_lock.lock());
            let read_delay = *self.read_delay.lock();
            std::thread::sleep(read_delay);
        }
        let mut disk = self.disk.lock();
        let Inode { content, failure_counts, .. } = disk.get_inode(file)?;
        if self.failing_name_suffix.lock().is_some_and(|suffix| file.to_string().ends_with(suffix)) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let sectors = range.start / self.get_sector_size()..range.end.div_ceil(self.get_sector_size());
        if let Some((_, count)) = failure_counts.range_mut(sectors).find(|(_, count)| **count > 0) {
            *count -= 1;
            return Err(io::ErrorKind::InvalidData.into());
        }
        if range.end > content.size() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(content.read_range(range))
    }

    fn write_chunks(&self, file: FileId, mut offset: u64, chunks: &[Bytes]) -> io::Result<()> {
        let mut disk = self.start_operation()?;
        let free_bytes = disk.get_free_bytes();
        let inode = disk.get_or_create_inode(file)?;
        if !inode.failure_counts.is_empty() {
            let (size, sector_size) =
                (chunks.iter().map(|chunk| chunk.len() as u64).sum::<u64>(), self.get_sector_size());
            for part in split_sectors(offset..offset + size, sector_size) {
                let Some(count) = inode.failure_counts.get_mut(&(part.start / sector_size)) else { continue };
                if *count > 0 && part.end - part.start < sector_size {
                    return Err(io::Error::other("simulated read failure in a partial write of a sector"));
                }
                *count = 0;
            }
        }
        let max_size = inode.content.size().saturating_add(free_bytes);
        for chunk in self.pack_chunks(file, chunks) {
            let size = max_size.saturating_sub(offset).min(chunk.size());
            inode.save_synced_range(offset..offset + size);
            if size < chunk.size() {
                inode.content.write_chunk(offset, Chunk::Plain(chunk.read_overlap(0, 0..size)));
                return Err(io::ErrorKind::StorageFull.into());
            }
            inode.content.write_chunk(offset, chunk);
            offset += size;
        }
        Ok(())
    }

    fn get_sector_size(&self) -> u64 {
        self.sector_size.unwrap_or(DEFAULT_SECTOR_SIZE)
    }

    fn allocate_file(&self, file: FileId, size: u64) -> io::Result<()> {
        static ZEROS: LazyLock<Bytes> = LazyLock::new(|| vec![0; 1 << 20].into());
        let offset = self.disk.lock().get_inode(file).map_or(0, |inode| inode.content.size());
        let parts = split_sectors(0..size.saturating_sub(offset), ZEROS.len() as u64);
        self.write_chunks(
            file,
            offset,
            &parts.map(|part| ZEROS.slice(..(part.end - part.start) as usize)).collect::<Vec<_>>(),
        )
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        Ok(self.disk.lock().get_free_bytes())
    }

    fn truncate_file(&self, file: FileId, size: u64) -> io::Result<()> {
        let mut disk = self.start_operation()?;
        let inode = disk.get_inode(file)?;
        inode.save_synced_range(size..u64::MAX);
        inode.content.split_off(size);
        Ok(())
    }

    fn sync_file(&self, file: FileId) -> io::Result<()> {
        let _sync_guard = self.sync_lock.lock();
        self.start_operation()?.get_inode(file).map(Inode::mark_synced)
    }

    fn rename_file(&self, source: FileId, target: FileId) -> io::Result<()> {
        let mut disk = self.start_operation()?;
        let number = *disk.names.get(&source).ok_or(io::ErrorKind::NotFound)?;
        disk.change_names(NameChange { removed: Some(source), added: Some((target, number)) });
        Ok(())
    }

    fn remove_file(&self, file: FileId) -> io::Result<()> {
        self.start_operation().map(|mut disk| disk.change_names(NameChange { removed: Some(file), added: None }))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.start_operation().map(|mut disk| disk.sync_names())
    }
}

#[derive(Clone, Default)]
struct Disk {
    inodes: BTreeMap<u64, Inode>,
    names: BTreeMap<FileId, u64>,
    durable_names: BTreeMap<FileId, u64>,
    unsynced_changes: Vec<NameChange>,
    capacity: Option<u64>,
    operation_limit: Option<u64>,
}

impl Disk {
    fn get_inode(&mut self, file: FileId) -> io::Result<&mut Inode> {
        self.names.get(&file).and_then(|number| self.inodes.get_mut(number)).ok_or(io::ErrorKind::NotFound.into())
    }

    fn get_or_create_inode(&mut self, file: FileId) -> io::Result<&mut Inode> {
        if !self.names.contains_key(&file) {
            let number = self.inodes.last_key_value().map_or(0, |(number, _)| number + 1);
            self.inodes.insert(number, Inode::default());
            self.change_names(NameChange { removed: None, added: Some((file, number)) });
        }
        self.get_inode(file)
    }

    fn get_free_bytes(&self) -> u64 {
        self.capacity.map_or(u64::MAX, |capacity| capacity.saturating_sub(self.get_used_bytes()))
    }

    fn get_used_bytes(&self) -> u64 {
        self.names.values().map(|number| self.inodes[number].content.size()).sum()
    }

    fn change_names(&mut self, change: NameChange) {
        change.apply_to(&mut self.names);
        self.unsynced_changes.push(change);
    }

    fn sync_names(&mut self) {
        for change in self.unsynced_changes.drain(..) {
            for number in change.apply_to(&mut self.durable_names).into_iter().flatten() {
                if !self.names.values().any(|&linked_number| linked_number == number) {
                    self.inodes.remove(&number);
                }
            }
        }
    }
}

/// An atomic directory operation.
#[derive(Clone)]
struct NameChange {
    removed: Option<FileId>,
    added: Option<(FileId, u64)>,
}

impl NameChange {
    /// Returns the inode numbers that `removed` and the name in `added` had.
    fn apply_to(&self, names: &mut BTreeMap<FileId, u64>) -> [Option<u64>; 2] {
        [
            self.removed.and_then(|file| names.remove(&file)),
            self.added.and_then(|(file, number)| names.insert(file, number)),
        ]
    }
}

#[derive(Clone, Default)]
struct Inode {
    content: Content,
    synced_size: u64,
    /// Offsets and earlier contents of the synced ranges that were overwritten or truncated since the last sync.
    undo_log: Vec<(u64, Bytes)>,
    /// The number of reads that will fail, by sector index.
    failure_counts: BTreeMap<u64, u32>,
}

impl Inode {
    fn save_synced_range(&mut self, range: Range<u64>) {
        let end = range.end.min(self.synced_size).min(self.content.size());
        if range.start < end {
            self.undo_log.push((range.start, self.content.read_range(range.start..end)));
        }
    }

    fn mark_synced(&mut self) {
        self.synced_size = self.content.size();
        self.undo_log.clear();
    }

    /// Reverts or destroys some overwritten sectors, keeps none, some or all of the appended bytes, and destroys some of
    /// their sectors, including the synced bytes in them.
    fn lose_power(&mut self, rng: &mut ChaCha8Rng, sector_size: u64) {
        let stale_byte = if rng.random() { 0 } else { STALE_BYTE };
        let create_garbage = |part: &Range<u64>| Chunk::from(vec![stale_byte; (part.end - part.start) as usize]);
        let loss_probability = [0.0, 0.3, 1.0][rng.random_range(0..3)];
        for (offset, bytes) in self.undo_log.drain(..).rev() {
            let earlier = Chunk::Plain(bytes);
            for part in split_sectors(offset..offset + earlier.size(), sector_size) {
                if rng.random_bool(loss_probability) {
                    let reverted = Chunk::Plain(earlier.read_overlap(offset, part.clone()));
                    self.content.write_chunk(part.start, if rng.random() { reverted } else { create_garbage(&part) });
                }
            }
        }
        let (offset, written_size) = (self.synced_size, self.content.size());
        if written_size > offset {
            let size = [offset, rng.random_range(offset..written_size), written_size][rng.random_range(0..3)];
            self.content.split_off(size);
            let loss_probability = [0.0, 0.05, 0.5][rng.random_range(0..3)];
            for part in split_sectors(offset - offset % sector_size..size, sector_size) {
                if rng.random_bool(loss_probability) {
                    self.content.write_chunk(part.start, create_garbage(&part));
                }
            }
        }
        self.mark_synced();
    }
}
