//! Configuration, results and errors.

use std::{io, path::PathBuf, time::Duration};

use nuhaven_proto::config::WORKING_SPACE_BYTES;
use nuhaven_proto::message::Header;
use nuhaven_proto::storage::{DeliveryNotes, Gap};
use nuhaven_proto::types::MessageRef;
use serde::Serialize;

use crate::{Cursor, FileId};

/// Lower bound of [`Config::segment_size`].
pub const MIN_SEGMENT_SIZE: u64 = 4096;
/// Lower bound of [`Config::max_bytes`].
pub const MIN_MAX_BYTES: u64 = 64 * 1024;

#[derive(Clone, Debug)]
pub struct Config {
    /// A random value that differs at every start. It binds cursors to the history that this process writes.
    pub nonce: u64,
    /// Limit of the delivered history, with its indexes and the saved keys.
    pub max_bytes: u64,
    /// Space beside `max_bytes` for open messages and unread entries. Only open messages can exceed it.
    pub working_bytes: u64,
    /// Deliveries are pruned, one segment at a time, once the store has been open for this long after them.
    pub max_age: Duration,
    /// Size at which a segment is closed. The store lowers it to 1/16 of `max_bytes`.
    pub segment_size: u64,
    /// Rate at which [`crate::Flusher::run_maintenance`] reads the log to find damage. 0 disables the scrub.
    pub scrub_bytes_per_second: u64,
    /// A snapshot of the open versions is written only after this many of them have changed since the last one.
    pub min_snapshot_change_count: u64,
}

impl Config {
    /// The default configuration with the given [`Self::nonce`].
    pub fn new(nonce: u64) -> Self {
        Self {
            nonce,
            max_bytes: 20 << 30,
            working_bytes: WORKING_SPACE_BYTES,
            max_age: Duration::from_secs(30 * 24 * 3600),
            // After a lowered limit, the newest entries can need two full segments.
            segment_size: WORKING_SPACE_BYTES / 2,
            scrub_bytes_per_second: 256 << 10,
            min_snapshot_change_count: 32_768,
        }
    }

    pub fn check_limits(&self) -> Result<(), StoreError> {
        let limits =
            [("max_bytes", self.max_bytes, MIN_MAX_BYTES), ("segment_size", self.segment_size, MIN_SEGMENT_SIZE)];
        match limits.into_iter().find(|(_, value, minimum)| value < minimum) {
            Some((name, value, minimum)) => Err(StoreError::Config { name, value, minimum }),
            None => Ok(()),
        }
    }

    /// Derives a value that reveals neither the nonce nor the value of another `context`.
    pub(crate) fn derive_value(&self, context: &str) -> u64 {
        let hash = blake3::derive_key(context, &self.nonce.to_le_bytes());
        u64::from_le_bytes(std::array::from_fn(|index| hash[index]))
    }
}

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("{name} {value} is below the minimum {minimum}")]
    Config { name: &'static str, value: u64, minimum: u64 },
    #[error("data directory {0:?} is in use by another process; stop that process or use another data_directory")]
    Locked(PathBuf),
    #[error(
        "{file} has log format version {actual}, but this build supports up to version {supported}; upgrade nuhaven"
    )]
    Version { file: String, actual: u32, supported: u32 },
    #[error(
        "{file} is missing or has unrecoverable damage at offset {offset}; {}",
        if file.ends_with(".keys") {
            "delete that file, which advances the key horizon"
        } else {
            "restore a backup or empty the data directory, and the node will catch up from its peers"
        }
    )]
    Corrupt { file: String, offset: u64 },
    #[error("cannot read {file} at offset {offset} ({cause}); its data may be intact, so check the disk and retry")]
    Unreadable { file: String, offset: u64, cause: String },
    #[error("an earlier write failed ({0}); fix the cause and restart the node")]
    Failed(String),
    #[error("storage I/O failed: {0}")]
    Io(#[from] io::Error),
}

impl StoreError {
    pub(crate) fn from_damage(file: FileId, offset: u64) -> Self {
        Self::Corrupt { file: file.to_string(), offset }
    }

    /// Only a missing or short file says something about the data.
    pub(crate) fn from_read(file: FileId, offset: u64, error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => Self::Io(error),
            _ => Self::Unreadable { file: file.to_string(), offset, cause: error.to_string() },
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("cursor is malformed; use the cursor of a delivery record, or oldest_cursor {oldest_cursor}")]
    MalformedCursor { oldest_cursor: Cursor },
    #[error("cursor belongs to another node or to history that this node lost; oldest_cursor is {oldest_cursor}")]
    UnknownHistory { oldest_cursor: Cursor },
    #[error("records after this position are pruned; oldest_cursor is {oldest_cursor}")]
    Pruned { oldest_cursor: Cursor },
    #[error("message {} is damaged on disk and is being fetched from peers; retry", .0.id)]
    Damaged(MessageRef),
    #[error("an entry of the current state was replaced or found damaged while the response was being read; retry")]
    EntryChanged,
    #[error(
        "the records after this cursor do not show every change of the current state; read the current state again"
    )]
    StateOutdated,
    #[error("the current state is behind the log, because its files cannot be read or written in time; retry")]
    StateStalled,
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl ReadError {
    /// Returns whether a repair, or the end of a read error, can make the same read succeed.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Damaged(_) | Self::StateStalled | Self::Store(StoreError::Unreadable { .. }))
    }
}

/// One record of the delivery log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Reading after this cursor returns the next entry.
    pub cursor: Cursor,
    pub body: EntryBody,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EntryBody {
    Delivery(Delivery),
    Gap(Gap),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delivery {
    /// That of the slot, which may be a carrier of the original.
    pub header: Header,
    /// `None` if the read did not request payloads.
    pub payload: Option<bytes::Bytes>,
    pub notes: DeliveryNotes,
}

/// Bounds of one read. A read returns at least one entry if there is one.
#[derive(Clone, Copy, Debug)]
pub struct ReadOptions {
    pub max_count: usize,
    pub max_bytes: usize,
    pub with_payload: bool,
}

impl Default for ReadOptions {
    fn default() -> Self {
        Self { max_count: 1024, max_bytes: 256 << 10, with_payload: true }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Forward,
    Backward,
}

/// The result of one step of a search.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    /// In the order of the search. It may be empty although later steps find more.
    pub entries: Vec<Entry>,
    /// The end of the examined entries: the start of the next range forward, or its end backward.
    pub next: Cursor,
    /// True if no entry of the range is left to examine.
    pub is_complete: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Statistics {
    pub disk_bytes: u64,
    pub segment_count: u64,
    /// Retained durable deliveries, including repeats, and gaps.
    pub entry_count: u64,
    pub open_message_count: u64,
    /// Delivered messages that wait for a repair.
    pub damaged_message_count: u64,
    /// Messages, metadata blocks and index files repaired since the start.
    pub repair_count: u64,
    /// Group syncs since the start.
    pub sync_count: u64,
    /// Bytes written to all files since the start.
    pub written_bytes: u64,
}

/// The result of [`crate::verify()`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct VerifyReport {
    pub disk_bytes: u64,
    pub segment_count: u64,
    pub delivery_count: u64,
    pub gap_count: u64,
    pub open_message_count: u64,
    /// Size of an unfinished last write, which the next start discards. This is not damage.
    pub torn_tail_bytes: u64,
    /// Empty if the directory is intact.
    pub problems: Vec<Problem>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Problem {
    pub file: String,
    pub offset: u64,
    pub description: String,
    /// True if a running node repairs it without an operator.
    pub is_repairable: bool,
}
