//! The store's view of one directory.

mod direct;
pub mod disk;
#[cfg(feature = "simulation")]
pub mod memory;
mod read_ahead;

use std::{collections::BTreeMap, fmt, io, ops::Range};

use bytes::Bytes;

/// A flat directory. File contents are durable after `sync_file`, and names after `sync_directory`.
pub trait FileSystem: Send + Sync + 'static {
    /// Returns the size of each file.
    fn list_files(&self) -> io::Result<BTreeMap<FileId, u64>>;

    /// Fails unless the whole range exists.
    fn read_range(&self, file: FileId, range: Range<u64>) -> io::Result<Bytes>;

    /// Reads several ranges, which must be sorted by their start.
    fn read_ranges(&self, file: FileId, ranges: &[Range<u64>]) -> io::Result<Vec<Bytes>> {
        ranges.iter().map(|range| self.read_range(file, range.clone())).collect()
    }

    /// Writes the concatenation of `chunks` at `offset`. Creates the file if it is missing.
    fn write_chunks(&self, file: FileId, offset: u64, chunks: &[Bytes]) -> io::Result<()>;

    /// Returns the number of bytes to add to an append of `range` to make it, or the next one, cheaper.
    fn get_padding_size(&self, _range: Range<u64>) -> u64 {
        0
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
    /// The entries of the closed segment that starts at this log offset.
    Table(u64),
    /// The hash index of the entries from the first position up to, but excluding, the second.
    Run(u64, u64),
    /// An unfinished table or run.
    Temporary(u64),
}

impl FileId {
    fn parse(name: &str) -> Option<Self> {
        let (stem, extension) = name.split_once('.')?;
        let mut numbers = stem.split('-').map(|digits| u64::from_str_radix(digits, 16).ok());
        let file = match extension {
            "log" => Self::Segment(numbers.next()??),
            "archive" => Self::Archive,
            "table" => Self::Table(numbers.next()??),
            "run" => Self::Run(numbers.next()??, numbers.next()??),
            "tmp" => Self::Temporary(numbers.next()??),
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
            Self::Table(offset) => write!(formatter, "{offset:016x}.table"),
            Self::Run(first, end) => write!(formatter, "{first:012x}-{end:012x}.run"),
            Self::Temporary(number) => write!(formatter, "{number:016x}.tmp"),
        }
    }
}
