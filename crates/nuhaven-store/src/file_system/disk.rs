//! A directory of the operating system.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, IoSlice};
use std::num::NonZeroUsize;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use rustix::{fs::FallocateFlags, io::Errno};

use super::direct::{ALIGNMENT, DirectFile};
use super::read_ahead::ReadAhead;
use super::sectors::create_filler;
use crate::{FileId, FileProgress, FileSystem, StoreError};

const MAX_OPEN_FILE_COUNT: NonZeroUsize = NonZeroUsize::new(96).unwrap();
/// Copying this many unused bytes costs about as much as another system call.
pub(crate) const MAX_READ_GAP: u64 = 4096;

/// A locked directory. The lock ends when this value is dropped or the process exits.
pub struct DiskFileSystem {
    path: PathBuf,
    is_writable: bool,
    has_direct_writes: AtomicBool,
    read_ahead: Option<Mutex<ReadAhead>>,
    open_direct_file: fn(&Path) -> io::Result<DirectFile>,
    /// The segment of the last direct write, and the journal.
    direct_files: Mutex<[Option<(FileId, DirectFile)>; 2]>,
    open_files: Mutex<LruCache<FileId, Arc<File>>>,
    /// Holds the lock. It is last, because dropping a [`DirectFile`] changes its file.
    directory: File,
}

impl DiskFileSystem {
    /// Creates `directory` if it is missing and locks it.
    pub fn open(directory: &Path) -> Result<Self, StoreError> {
        let path = std::path::absolute(directory)?;
        let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        DirBuilder::new().recursive(true).mode(0o700).create(&path).map_err(|error| add_path(error, &path))?;
        for created in path.ancestors().take(missing_count).collect::<Vec<_>>().into_iter().rev() {
            Self::inherit_group_access(&File::open(created)?, created)?;
            File::open(created.parent().unwrap_or(created))?.sync_all()?;
        }
        Ok(Self { is_writable: true, ..Self::open_read_only(&path)? })
    }

    /// Locks an existing `directory` for [`crate::verify()`].
    pub fn open_read_only(directory: &Path) -> Result<Self, StoreError> {
        let path = directory.to_owned();
        let directory = File::open(&path).map_err(|error| add_path(error, &path))?;
        match directory.try_lock() {
            Ok(()) => Ok(Self {
                path,
                directory,
                is_writable: false,
                has_direct_writes: false.into(),
                read_ahead: None,
                open_direct_file: DirectFile::open,
                direct_files: Mutex::default(),
                open_files: LruCache::new(MAX_OPEN_FILE_COUNT).into(),
            }),
            Err(TryLockError::WouldBlock) => Err(StoreError::Locked(path)),
            Err(TryLockError::Error(error)) => Err(add_path(error, &path).into()),
        }
    }

    /// Makes syncs of the log bypass the page cache on Linux, unless the file system refuses `O_DIRECT`.
    pub fn with_direct_writes(self, has_direct_writes: bool) -> Result<Self, StoreError> {
        let read_ahead = has_direct_writes.then(ReadAhead::start).transpose()?.map(Mutex::new);
        Ok(Self { has_direct_writes: has_direct_writes.into(), read_ahead, ..self })
    }

    /// Gives the group of a group-writable directory the owner's access to its new entry `file` at `path`, whatever the
    /// umask. A container can then continue on its volume under another user id.
    pub fn inherit_group_access(file: &File, path: &Path) -> io::Result<()> {
        const GROUP_WRITE: u32 = 0o020;
        const STICKY: u32 = 0o1000;
        let directory = fs::metadata(std::path::absolute(path)?.parent().unwrap_or(path))?;
        if directory.mode() & (GROUP_WRITE | STICKY) != GROUP_WRITE {
            return Ok(());
        }
        let entry = file.metadata()?;
        let mode = entry.mode() | (entry.mode() & 0o700) >> 3;
        if entry.gid() != directory.gid() || mode == entry.mode() {
            return Ok(());
        }
        match file.set_permissions(fs::Permissions::from_mode(mode)) {
            // Another user owns the entry, or the file system has fixed modes.
            Err(error) if matches!(error.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::Unsupported) => {
                Ok(())
            }
            result => result,
        }
    }

    fn write_direct(&self, file: FileId, offset: u64, chunks: &[Bytes]) -> io::Result<()> {
        let mut cached = self.direct_files.lock();
        let (_, direct_file) = match &mut cached[usize::from(file == FileId::Journal)] {
            Some(entry) if entry.0 == file => entry,
            other => other.insert((file, (self.open_direct_file)(&self.get_path(file))?)),
        };
        direct_file.write_chunks(offset, chunks)
    }

    fn get_path(&self, file: FileId) -> PathBuf {
        self.path.join(file.to_string())
    }

    fn use_file<T>(
        &self,
        file: FileId,
        create: bool,
        operation: impl FnOnce(&Arc<File>) -> io::Result<T>,
    ) -> io::Result<T> {
        FileProgress::record_operation();
        let open_file = || {
            let path = self.get_path(file);
            let handle = File::options().read(true).write(self.is_writable).create(create).mode(0o600).open(&path)?;
            if create {
                Self::inherit_group_access(&handle, &path)?;
            }
            Ok(Arc::new(handle))
        };
        let handle = self.open_files.lock().try_get_or_insert(file, open_file).cloned();
        handle.and_then(|handle| operation(&handle)).map_err(|error| add_path(error, &self.get_path(file)))
    }
}

/// Excludes the holes of a sparse copy. `st_blocks` counts units of 512 bytes.
fn get_allocated_size(metadata: &fs::Metadata) -> u64 {
    metadata.len().min(metadata.blocks() * 512)
}

impl FileSystem for DiskFileSystem {
    fn list_files(&self) -> io::Result<BTreeMap<FileId, u64>> {
        let mut sizes = BTreeMap::new();
        for entry in fs::read_dir(&self.path).map_err(|error| add_path(error, &self.path))? {
            let entry = entry?;
            if let Some(file) = entry.file_name().to_str().and_then(FileId::parse) {
                let metadata = fs::metadata(entry.path())?;
                sizes
                    .insert(file, if file == FileId::Reserve { get_allocated_size(&metadata) } else { metadata.len() });
            }
        }
        Ok(sizes)
    }

    fn read_range(&self, file: FileId, range: Range<u64>) -> io::Result<Bytes> {
        let mut buffer = vec![0; (range.end - range.start) as usize];
        self.use_file(file, false, |handle| {
            if let Some(read_ahead) = &self.read_ahead {
                read_ahead.lock().record_read(file, handle, range.start);
            }
            // The last three report a failed checksum of the file system or the device, and a medium error.
            handle.read_exact_at(&mut buffer, range.start).map_err(|error| match Errno::from_io_error(&error) {
                Some(Errno::IO | Errno::BADMSG | Errno::ILSEQ | Errno::NODATA) => {
                    io::Error::new(io::ErrorKind::InvalidData, error)
                }
                _ => error,
            })
        })?;
        Ok(buffer.into())
    }

    fn read_ranges(&self, file: FileId, ranges: &[Range<u64>]) -> io::Result<Vec<Bytes>> {
        let mut results = Vec::with_capacity(ranges.len());
        while let remaining @ [first, ..] = &ranges[results.len()..] {
            let (mut span, mut count) = (first.clone(), 1);
            while let Some(next) = remaining.get(count).filter(|next| next.start <= span.end + MAX_READ_GAP) {
                span.end = span.end.max(next.end);
                count += 1;
            }
            let bytes = self.read_range(file, span)?;
            let get_index = |offset: u64| (offset - first.start) as usize;
            results.extend(
                remaining[..count].iter().map(|range| bytes.slice(get_index(range.start)..get_index(range.end))),
            );
        }
        Ok(results)
    }

    fn write_chunks(&self, file: FileId, mut offset: u64, chunks: &[Bytes]) -> io::Result<()> {
        let size: usize = chunks.iter().map(Bytes::len).sum();
        let is_aligned = offset.is_multiple_of(ALIGNMENT as u64) && size.is_multiple_of(ALIGNMENT);
        if let (Some(read_ahead), FileId::Segment(_) | FileId::Journal) = (&self.read_ahead, file) {
            read_ahead.lock().record_write(file, offset..offset + size as u64);
            if is_aligned && self.has_direct_writes.load(Relaxed) {
                match self.write_direct(file, offset, chunks) {
                    // `EINVAL`: the file system has no direct I/O, or needs a larger alignment.
                    Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                        tracing::info!(%error, "direct writes are refused; the log uses the page cache");
                        self.has_direct_writes.store(false, Relaxed);
                    }
                    result => return result.map_err(|error| add_path(error, &self.get_path(file))),
                }
            }
        }
        let mut slices: Vec<_> =
            chunks.iter().filter(|chunk| !chunk.is_empty()).map(|chunk| IoSlice::new(chunk)).collect();
        let mut remaining = &mut slices[..];
        self.use_file(file, true, |handle| {
            while !remaining.is_empty() {
                let size = rustix::io::retry_on_intr(|| rustix::io::pwritev(handle, remaining, offset))?;
                if size == 0 {
                    return Err(io::ErrorKind::WriteZero.into());
                }
                IoSlice::advance_slices(&mut remaining, size);
                offset += size as u64;
            }
            Ok(())
        })
    }

    fn allocate_file(&self, file: FileId, size: u64) -> io::Result<()> {
        self.use_file(file, true, |handle| match rustix::fs::fallocate(handle, FallocateFlags::empty(), 0, size) {
            Err(Errno::OPNOTSUPP) => {
                let offset = get_allocated_size(&handle.metadata()?);
                handle.write_all_at(&create_filler(size.saturating_sub(offset)), offset)
            }
            result => Ok(result?),
        })
    }

    #[cfg(target_os = "linux")]
    fn evict_cached_pages(&self, file: FileId) -> io::Result<()> {
        self.use_file(file, false, |handle| {
            handle.sync_data()?;
            Ok(rustix::fs::fadvise(handle, 0, None, rustix::fs::Advice::DontNeed)?)
        })
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.directory)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    fn truncate_file(&self, file: FileId, size: u64) -> io::Result<()> {
        self.use_file(file, false, |handle| handle.set_len(size))
    }

    fn sync_file(&self, file: FileId) -> io::Result<()> {
        self.use_file(file, false, |handle| handle.sync_data())
    }

    fn rename_file(&self, source: FileId, target: FileId) -> io::Result<()> {
        fs::rename(self.get_path(source), self.get_path(target))?;
        let mut open_files = self.open_files.lock();
        open_files.pop(&source);
        open_files.pop(&target);
        Ok(())
    }

    fn remove_file(&self, file: FileId) -> io::Result<()> {
        let result = fs::remove_file(self.get_path(file));
        // Closing the last descriptor frees the file's blocks, which must not happen under the lock.
        let handle = self.open_files.lock().pop(&file);
        drop(handle);
        self.direct_files.lock()[usize::from(file == FileId::Journal)].take_if(|(cached, _)| *cached == file);
        result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }
}

fn add_path(error: io::Error, path: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("{path:?}: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_einval_switches_from_direct_to_buffered_writes() {
        let (directory, file) = (tempfile::tempdir().unwrap(), FileId::Segment(0));
        let mut disk = DiskFileSystem::open(directory.path()).unwrap().with_direct_writes(true).unwrap();
        let (chunks, size) = ([Bytes::from(vec![7; 2 * ALIGNMENT])], 2 * ALIGNMENT as u64);
        disk.open_direct_file = |_| Err(Errno::NOSPC.into());
        assert_eq!(disk.write_chunks(file, 0, &chunks).unwrap_err().kind(), io::ErrorKind::StorageFull);
        assert!(disk.has_direct_writes.load(Relaxed));

        disk.open_direct_file = |_| Err(Errno::INVAL.into());
        disk.write_chunks(file, 0, &chunks).unwrap();
        disk.open_direct_file = |_| panic!("O_DIRECT was requested again after EINVAL");
        disk.write_chunks(file, size, &chunks).unwrap();
        assert_eq!(disk.read_range(file, 0..2 * size).unwrap(), chunks[0].repeat(2));
        assert!(!disk.has_direct_writes.load(Relaxed));
    }
}
