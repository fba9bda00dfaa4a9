//! Nuhaven log, indexes and retention.
#![allow(unused_variables)]

mod api;
pub use api::*;

use nuhaven_proto::{message::Message, storage::*, types::*};
use std::{fmt, path::Path, time::Duration};

pub trait FileSystem: Send + Sync + 'static {}
pub struct DiskFileSystem;
impl DiskFileSystem {
    /// Creates `directory` if it is missing and locks it.
    pub fn open(directory: &Path) -> Result<Self, StoreError> {
        unimplemented!()
    }
}
impl FileSystem for DiskFileSystem {}

/// Clones share one disk.
#[cfg(feature = "simulation")]
#[derive(Clone, Default)]
pub struct MemoryFileSystem {}
#[cfg(feature = "simulation")]
impl FileSystem for MemoryFileSystem {}
#[cfg(feature = "simulation")]
impl MemoryFileSystem {
    /// Drops or tears unsynced writes and directory operations. Drop the store first.
    pub fn lose_power(&self, seed: u64) {
        unimplemented!()
    }
    /// An independent copy.
    pub fn take_snapshot(&self) -> Self {
        unimplemented!()
    }
    pub fn restore_snapshot(&self, snapshot: &Self) {
        unimplemented!()
    }
    pub fn remove_all_files(&self) {
        unimplemented!()
    }
    pub fn set_capacity(&self, capacity: Option<u64>) {
        unimplemented!()
    }
    /// Lets `count` more writes, syncs and directory operations succeed and fails the rest: a crash inside a flush.
    pub fn set_operation_limit(&self, count: Option<u64>) {
        unimplemented!()
    }
    /// Flips one stored bit and returns its file name and byte offset.
    pub fn flip_random_bit(&self, seed: u64) -> Option<(String, u64)> {
        unimplemented!()
    }
    pub fn get_used_bytes(&self) -> u64 {
        unimplemented!()
    }
}

pub fn open(file_system: impl FileSystem, config: Config) -> Result<(Writer, Flusher, Reader, Recovered), StoreError> {
    unimplemented!()
}
/// Checks every file without changing any.
pub fn verify(file_system: impl FileSystem) -> Result<VerifyReport, StoreError> {
    unimplemented!()
}

pub struct Writer;
impl Storage for Writer {
    fn append(&mut self, record: Record<'_>) {
        unimplemented!()
    }
    fn commit_batch(&mut self) -> u64 {
        unimplemented!()
    }
    fn read_message(&mut self, reference: MessageRef) -> Option<Message> {
        unimplemented!()
    }
    fn get_delivered_id(&mut self, slot: Slot) -> Option<MessageId> {
        unimplemented!()
    }
    fn find_by_key(&mut self, sender: MemberId, key_hash: KeyHash) -> Option<MessageRef> {
        unimplemented!()
    }
    fn get_retention_floor(&mut self, slot: Slot) -> u32 {
        unimplemented!()
    }
    fn take_damaged(&mut self) -> Vec<MessageRef> {
        unimplemented!()
    }
}

pub struct Flusher;
impl Flusher {
    /// Blocks until a batch is committed or `timeout` passes. False once the writer is dropped and all is flushed.
    pub fn wait_for_batch(&mut self, timeout: Duration) -> bool {
        unimplemented!()
    }
    /// Writes and syncs all committed batches and returns the highest durable batch number (0 if none).
    pub fn flush_batches(&mut self) -> Result<u64, StoreError> {
        unimplemented!()
    }
    /// Applies `max_age` and advances the scrub. Call it about once per second; extra calls are cheap.
    pub fn run_maintenance(&mut self, now: Now) -> Result<(), StoreError> {
        unimplemented!()
    }
}

/// A position between two entries. `Display` gives the opaque string.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor(u64);
impl Cursor {
    /// The number of entries before this cursor, pruned ones included.
    pub fn position(self) -> u64 {
        self.0
    }
}
impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        unimplemented!()
    }
}

#[derive(Clone)]
pub struct Reader;
impl Reader {
    pub fn parse_cursor(&self, text: &str) -> Result<Cursor, ReadError> {
        unimplemented!()
    }
    /// The cursor before the oldest retained entry.
    pub fn get_oldest_cursor(&self) -> Cursor {
        unimplemented!()
    }
    /// The cursor after the last durable entry.
    pub fn get_end_cursor(&self) -> Cursor {
        unimplemented!()
    }
    /// Empty at the end of the log. Stops before a damaged message, or fails if that is the first entry.
    pub fn read_entries(&self, after: Cursor, options: ReadOptions) -> Result<Vec<Entry>, ReadError> {
        unimplemented!()
    }
    pub fn read_by_id(&self, id: MessageId, with_payload: bool) -> Result<Option<(Cursor, Delivery)>, ReadError> {
        unimplemented!()
    }
    pub fn find_by_id(&self, id: MessageId) -> Result<Option<MessageRef>, ReadError> {
        unimplemented!()
    }
    /// The cursor before the first entry that a client lacks, given its last seen slot of each incarnation.
    pub fn find_resume_cursor(&self, last_seen: &[Slot]) -> Result<Cursor, ReadError> {
        unimplemented!()
    }
    pub fn get_statistics(&self) -> Statistics {
        unimplemented!()
    }
}
