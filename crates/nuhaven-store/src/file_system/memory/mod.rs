//! An in-memory directory with seeded fault injection.

mod content;
mod pool;

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::{collections::BTreeMap, io, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::content::{Chunk, Content};
pub use self::pool::StringPool;
use crate::block::SECTOR_SIZE;
use crate::{FileId, FileSystem};

/// Clones share one disk. It stores and returns chunks by reference, so simulated nodes share payloads.
#[derive(Clone, Default)]
pub struct MemoryFileSystem {
    disk: Arc<Mutex<Disk>>,
    pool: Option<StringPool>,
    read_time: Duration,
    read_count: Arc<AtomicU32>,
}

impl MemoryFileSystem {
    /// Creates a file system that compresses log blocks against `pool`.
    pub fn with_pool(pool: StringPool) -> Self {
        Self { pool: Some(pool), ..Self::default() }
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

    /// Drops or tears unsynced writes and directory operations. Drop the store first.
    pub fn lose_power(&self, seed: u64) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let disk = &mut *self.disk.lock();
        disk.names = disk.durable_names.clone();
        for change in disk.unsynced_changes.iter().filter(|_| rng.random()) {
            change.apply_to(&mut disk.names);
        }
        disk.sync_names();
        disk.inodes.values_mut().for_each(|inode| inode.lose_power(&mut rng));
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
        let mut offset = rng.random::<u64>().checked_rem(self.get_used_bytes())?;
        for (file, size) in self.list_files().ok()? {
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

    fn pack_chunks(&self, chunks: &[Bytes]) -> Vec<Chunk> {
        match (&self.pool, chunks) {
            (Some(pool), [frame, metadata, data @ .., metadata_copy, frame_copy]) if metadata == metadata_copy => {
                let [frame, frame_copy] = [frame, frame_copy].map(|frame| frame.to_vec().into());
                let metadata = Chunk::Packed(pool.pack_metadata(metadata));
                vec![frame, metadata.clone(), Chunk::Packed(pool.pack_data(data)), metadata, frame_copy]
            }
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
        self.read_count.fetch_add(1, Relaxed);
        let mut disk = self.disk.lock();
        let content = &disk.get_inode(file)?.content;
        if range.end > content.size() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(content.read_range(range))
    }

    fn write_chunks(&self, file: FileId, mut offset: u64, chunks: &[Bytes]) -> io::Result<()> {
        let mut disk = self.start_operation()?;
        if !disk.names.contains_key(&file) {
            let number = disk.inodes.last_key_value().map_or(0, |(number, _)| number + 1);
            disk.inodes.insert(number, Inode::default());
            disk.change_names(NameChange { removed: None, added: Some((file, number)) });
        }
        let free_bytes = disk.capacity.map_or(u64::MAX, |capacity| capacity.saturating_sub(disk.get_used_bytes()));
        let inode = disk.get_inode(file)?;
        let max_size = inode.content.size().saturating_add(free_bytes);
        for chunk in self.pack_chunks(chunks) {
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

    fn truncate_file(&self, file: FileId, size: u64) -> io::Result<()> {
        let mut disk = self.start_operation()?;
        let inode = disk.get_inode(file)?;
        inode.save_synced_range(size..u64::MAX);
        inode.content.split_off(size);
        Ok(())
    }

    fn sync_file(&self, file: FileId) -> io::Result<()> {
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

    fn get_used_bytes(&self) -> u64 {
        self.names.values().map(|number| self.inodes[number].content.size()).sum()
    }

    fn change_names(&mut self, change: NameChange) {
        change.apply_to(&mut self.names);
        self.unsynced_changes.push(change);
    }

    fn sync_names(&mut self) {
        self.unsynced_changes.clear();
        self.durable_names = self.names.clone();
        self.inodes = self.names.values().filter_map(|number| self.inodes.remove_entry(number)).collect();
    }
}

/// An atomic directory operation.
#[derive(Clone)]
struct NameChange {
    removed: Option<FileId>,
    added: Option<(FileId, u64)>,
}

impl NameChange {
    fn apply_to(&self, names: &mut BTreeMap<FileId, u64>) {
        if let Some(file) = self.removed {
            names.remove(&file);
        }
        names.extend(self.added);
    }
}

#[derive(Clone, Default)]
struct Inode {
    content: Content,
    synced_size: u64,
    /// Offsets and earlier contents of the synced ranges that were overwritten or truncated since the last sync.
    undo_log: Vec<(u64, Bytes)>,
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

    /// Reverts some overwrites, keeps none, some or all of the appended bytes, and may zero some of their sectors.
    fn lose_power(&mut self, rng: &mut ChaCha8Rng) {
        for (offset, bytes) in self.undo_log.drain(..).rev().filter(|_| rng.random()) {
            self.content.write_chunk(offset, Chunk::Plain(bytes));
        }
        let (mut offset, written_size) = (self.synced_size, self.content.size());
        if written_size > offset {
            let size = [offset, rng.random_range(offset..written_size), written_size][rng.random_range(0..3)];
            self.content.split_off(size);
            let loss_probability = [0.0, 0.05, 0.5][rng.random_range(0..3)];
            while offset < size {
                let end = (offset + 1).next_multiple_of(SECTOR_SIZE).min(size);
                if rng.random_bool(loss_probability) {
                    self.content.write_chunk(offset, vec![0; (end - offset) as usize].into());
                }
                offset = end;
            }
        }
        self.mark_synced();
    }
}
