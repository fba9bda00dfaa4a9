//! Lets a thread use a [`crate::Reader`] without ever waiting for the disk.
//!
//! Every file operation of an open store passes [`CheckedFileSystem`], which refuses it on such a thread. Debug builds
//! also assert there that no thread holds a [`TrackedLock`], so waiting for one of those is never a wait for the disk.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::ops::{Deref, DerefMut, Range};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockUpgradableReadGuard, RwLockWriteGuard};

use crate::{FileId, FileSystem};

thread_local! {
    static IS_FILE_ACCESS_ALLOWED: Cell<bool> = const { Cell::new(true) };
    static REFUSAL_COUNT: Cell<u64> = const { Cell::new(0) };
    static IS_FLUSHER: Cell<bool> = const { Cell::new(false) };
    static HELD_LOCK_COUNT: Cell<isize> = const { Cell::new(0) };
}

/// Runs `function`, in which each call of this thread that needs a file fails at once with a retryable error.
pub fn run_without_files<T>(function: impl FnOnce() -> T) -> T {
    let was_allowed = IS_FILE_ACCESS_ALLOWED.replace(false);
    let result = function();
    IS_FILE_ACCESS_ALLOWED.set(was_allowed);
    result
}

/// Returns the result of `read`, or `None` if it needs a file.
pub fn try_read_from_memory<T>(read: impl FnOnce() -> T) -> Option<T> {
    let refusal_count = REFUSAL_COUNT.get();
    Some(run_without_files(read)).filter(|_| REFUSAL_COUNT.get() == refusal_count)
}

/// If this is false, a failed read shows no damage.
pub fn is_file_access_allowed() -> bool {
    IS_FILE_ACCESS_ALLOWED.get()
}

/// Runs `function` as the only thread that takes write locks. Its read locks block no reader, so they are not tracked.
pub fn run_as_flusher<T>(function: impl FnOnce() -> T) -> T {
    let was_flusher = IS_FLUSHER.replace(true);
    let result = function();
    IS_FLUSHER.set(was_flusher);
    result
}

pub struct CheckedFileSystem<F>(pub F);

impl<F> CheckedFileSystem<F> {
    fn check_access(&self) -> io::Result<&F> {
        if !is_file_access_allowed() {
            REFUSAL_COUNT.set(REFUSAL_COUNT.get() + 1);
            return Err(io::ErrorKind::WouldBlock.into());
        }
        debug_assert_eq!(HELD_LOCK_COUNT.get(), 0, "a file operation runs under a lock that readers take");
        Ok(&self.0)
    }
}

impl<F: FileSystem> FileSystem for CheckedFileSystem<F> {
    fn list_files(&self) -> io::Result<BTreeMap<FileId, u64>> {
        self.check_access()?.list_files()
    }

    fn read_range(&self, file: FileId, range: Range<u64>) -> io::Result<Bytes> {
        self.check_access()?.read_range(file, range)
    }

    fn read_ranges(&self, file: FileId, ranges: &[Range<u64>]) -> io::Result<Vec<Bytes>> {
        self.check_access()?.read_ranges(file, ranges)
    }

    fn write_chunks(&self, file: FileId, offset: u64, chunks: &[Bytes]) -> io::Result<()> {
        self.check_access()?.write_chunks(file, offset, chunks)
    }

    fn get_sector_size(&self) -> u64 {
        self.0.get_sector_size()
    }

    fn allocate_file(&self, file: FileId, size: u64) -> io::Result<()> {
        self.check_access()?.allocate_file(file, size)
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.check_access()?.get_available_bytes()
    }

    fn evict_cached_pages(&self, file: FileId) -> io::Result<()> {
        self.check_access()?.evict_cached_pages(file)
    }

    fn truncate_file(&self, file: FileId, size: u64) -> io::Result<()> {
        self.check_access()?.truncate_file(file, size)
    }

    fn sync_file(&self, file: FileId) -> io::Result<()> {
        self.check_access()?.sync_file(file)
    }

    fn rename_file(&self, source: FileId, target: FileId) -> io::Result<()> {
        self.check_access()?.rename_file(source, target)
    }

    fn remove_file(&self, file: FileId) -> io::Result<()> {
        self.check_access()?.remove_file(file)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.check_access()?.sync_directory()
    }
}

/// A lock that must not be held during a file operation.
#[derive(Default)]
pub struct TrackedLock<L>(pub L);

impl<T> TrackedLock<Mutex<T>> {
    pub fn lock(&self) -> TrackedGuard<MutexGuard<'_, T>> {
        TrackedGuard::new(self.0.lock(), true)
    }
}

impl<T> TrackedLock<RwLock<T>> {
    pub fn read(&self) -> TrackedGuard<RwLockReadGuard<'_, T>> {
        TrackedGuard::new(self.0.read(), !IS_FLUSHER.get())
    }

    pub fn write(&self) -> TrackedGuard<RwLockWriteGuard<'_, T>> {
        TrackedGuard::new(self.0.write(), true)
    }

    /// It is not tracked, like a read lock in [`run_as_flusher`].
    pub fn upgradable_read(&self) -> RwLockUpgradableReadGuard<'_, T> {
        self.0.upgradable_read()
    }
}

pub struct TrackedGuard<G> {
    guard: G,
    is_tracked: bool,
}

impl<G> TrackedGuard<G> {
    fn new(guard: G, is_tracked: bool) -> Self {
        let tracked_guard = Self { guard, is_tracked };
        tracked_guard.count_held_locks(1);
        tracked_guard
    }

    fn count_held_locks(&self, change: isize) {
        if cfg!(debug_assertions) && self.is_tracked {
            HELD_LOCK_COUNT.set(HELD_LOCK_COUNT.get() + change);
        }
    }
}

impl<G> Drop for TrackedGuard<G> {
    fn drop(&mut self) {
        self.count_held_locks(-1);
    }
}

impl<G: Deref> Deref for TrackedGuard<G> {
    type Target = G::Target;

    fn deref(&self) -> &G::Target {
        &self.guard
    }
}

impl<G: DerefMut> DerefMut for TrackedGuard<G> {
    fn deref_mut(&mut self) -> &mut G::Target {
        &mut self.guard
    }
}
