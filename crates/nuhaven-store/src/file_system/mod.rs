//! The store's view of one directory.

mod direct;
pub mod disk;
#[cfg(feature = "simulation")]
pub mod memory;
pub mod progress;
mod read_ahead;
pub mod sectors;

use std::{collections::BTreeMap, fmt, io, ops::Range};

use bytes::Bytes;

use crate::block::BlockFile;

/// A flat directory. File contents are durable after `sync_file`, and names after `sync_directory`.
pub trait FileSystem: Send + Sync + 'static {
    /// Returns the size of each file. Of [`FileId::Reserve`], only the bytes that occupy the disk count.
    fn list_files(&self) -> io::Result<BTreeMap<FileId, u64>>;

    /// Fails unless the whole range exists. An unreadable sector gives [`io::ErrorKind::InvalidData`].
    fn read_range(&self, file: FileId, range: Range<u64>) -> io::Result<Bytes>;

    /// Reads several ranges, which must be sorted by their start.
    fn read_ranges(&self, file: FileId, ranges: &[Range<u64>]) -> io::Result<Vec<Bytes>> {
        ranges.iter().map(|range| self.read_range(file, range.clone())).collect()
    }

    /// Writes the concatenation of `chunks` at `offset`. Creates the file if it is missing.
    fn write_chunks(&self, file: FileId, offset: u64, chunks: &[Bytes]) -> io::Result<()>;

    /// The aligned unit that a torn write or a media error can destroy: a power of two from 512 to 4,096.
    fn get_sector_size(&self) -> u64 {
        sectors::MAX_SECTOR_SIZE
    }

    /// Creates or extends `file`, so that it occupies `size` bytes of the disk.
    fn allocate_file(&self, file: FileId, size: u64) -> io::Result<()>;

    /// Returns the bytes that this process can still write to the disk.
    fn get_available_bytes(&self) -> io::Result<u64>;

    /// Makes later reads return what is on the disk. After a failed sync, Linux keeps the unwritten pages in its cache.
    fn evict_cached_pages(&self, _file: FileId) -> io::Result<()> {
        Ok(())
    }

    fn truncate_file(&self, file: FileId, size: u64) -> io::Result<()>;

    fn sync_file(&self, file: FileId) -> io::Result<()>;

    /// Atomically replaces `target`.
    fn rename_file(&self, source: FileId, target: FileId) -> io::Result<()>;

    /// Succeeds if the file is missing.
    fn remove_file(&self, file: FileId) -> io::Result<()>;

    fn sync_directory(&self) -> io::Result<()>;
}

/// A file of the store. `Display` gives its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FileId {
    /// The segment that starts at this log offset.
    Segment(u64),
    /// The rosters and evidence of all closed segments.
    Archive,
    /// A list of open versions, with this number.
    Snapshot(u64),
    /// The idempotency keys that this node saved from the first log offset up to the second.
    Keys(u64, u64),
    /// The small syncs since the active segment's last block.
    Journal,
    /// Disk space that a start releases in order to prune on a full disk.
    Reserve,
    /// An empty file, which shows that the log reached this offset at a clean shutdown.
    End(u64),
    /// The entries of the closed segment that starts at this log offset.
    Table(u64),
    /// The search index of the closed segment that starts at this log offset.
    Postings(u64),
    /// The hash index of the entries from the first position up to, but excluding, the second.
    Run(u64, u64),
    /// An unfinished checkpoint or index.
    Temporary(u64),
    /// Sparse. The repairs of unreadable sectors in the file that has this number in [`FileId::get_patch_file`].
    Patches(u64),
    /// A part of the current state, with this number.
    State(u32),
}

impl FileId {
    pub fn is_index(self) -> bool {
        matches!(self, Self::Table(_) | Self::Postings(_) | Self::Run(..))
    }

    /// Returns the file that holds the repairs of this one's unreadable sectors, at the same offsets.
    pub fn get_patch_file(self) -> Self {
        let source = if self == Self::Journal { BlockFile::for_journal(0) } else { self.into() };
        Self::Patches(source.tag)
    }

    fn parse(name: &str) -> Option<Self> {
        let (stem, extension) = name.split_once('.')?;
        let mut numbers = stem.split('-').map(|digits| u64::from_str_radix(digits, 16).ok());
        let file = match extension {
            "log" => Self::Segment(numbers.next()??),
            "archive" => Self::Archive,
            "snapshot" => Self::Snapshot(numbers.next()??),
            "keys" => Self::Keys(numbers.next()??, numbers.next()??),
            "journal" => Self::Journal,
            "reserve" => Self::Reserve,
            "end" => Self::End(numbers.next()??),
            "postings" => Self::Postings(numbers.next()??),
            "table" => Self::Table(numbers.next()??),
            "run" => Self::Run(numbers.next()??, numbers.next()??),
            "tmp" => Self::Temporary(numbers.next()??),
            "patches" => Self::Patches(numbers.next()??),
            "state" => Self::State(numbers.next()??.try_into().ok()?),
            _ => return None,
        };
        (file.to_string() == name).then_some(file)
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Segment(offset) => write!(formatter, "{offset:016x}.log"),
            Self::Archive => formatter.write_str("permanent.archive"),
            Self::Snapshot(number) => write!(formatter, "{number:08x}.snapshot"),
            Self::Keys(start, end) => write!(formatter, "{start:016x}-{end:016x}.keys"),
            Self::Journal => formatter.write_str("tail.journal"),
            Self::Reserve => formatter.write_str("space.reserve"),
            Self::End(offset) => write!(formatter, "{offset:016x}.end"),
            Self::Postings(offset) => write!(formatter, "{offset:016x}.postings"),
            Self::Table(offset) => write!(formatter, "{offset:016x}.table"),
            Self::Run(first, end) => write!(formatter, "{first:012x}-{end:012x}.run"),
            Self::Temporary(number) => write!(formatter, "{number:016x}.tmp"),
            Self::Patches(number) => write!(formatter, "{number:016x}.patches"),
            Self::State(number) => write!(formatter, "{number:08x}.state"),
        }
    }
}
