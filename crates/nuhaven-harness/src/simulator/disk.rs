//! The product's log on an in-memory file system, with read and write latencies in virtual time.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nuhaven_proto::message::Message;
use nuhaven_proto::storage::{
    EntryKey, FinishedLookup, Found, Lookup, LookupOwner, NotInMemory, Record, Recovered, Storage,
};
use nuhaven_proto::types::{KeyHash, MemberId, MessageId, MessageRef, Now, Slot};
use nuhaven_store::{FOLLOWER_POLL_INTERVAL, Flusher, MemoryFileSystem, Reader, StoreError, StringPool, Writer};
use parking_lot::Mutex;

use super::cost::{Work, WorkMeter};
use super::monitor::Monitor;
use super::time::{Nanos, SECOND, to_nanos};

const MAINTENANCE_INTERVAL: Nanos = SECOND;
/// Approximate size of a log record without its message.
const RECORD_SIZE: usize = 64;

pub type SharedMonitor = Option<Arc<Mutex<Monitor>>>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DiskSpeed {
    /// Mean time of a write without its transfer. It is uniform from 0.5 to 1.5 times this.
    pub fsync_time: Duration,
    /// Write bandwidth; `None` is unlimited.
    pub bytes_per_second: Option<u64>,
}

/// What the engine has committed since the last write started.
#[derive(Default)]
struct Committed {
    last_batch: u64,
    byte_count: u64,
}

/// Takes the place of the daemon's disk and lookup threads.
pub struct Disk {
    pub reader: Reader,
    flusher: Flusher,
    committed: Arc<Mutex<Committed>>,
    /// The last batch whose write has started.
    started_batch: u64,
    /// End of the write in progress, or `Nanos::MAX`.
    write_end: Nanos,
    /// The lookup in progress, with the end of its reads.
    lookup: Option<(Nanos, FinishedLookup)>,
    /// The results that the engine has not been told of.
    pub finished_lookups: Vec<FinishedLookup>,
    maintenance_at: Nanos,
    pub has_failed: bool,
}

impl Disk {
    pub fn open(
        file_system: &MemoryFileSystem,
        (writer, flusher, reader, recovered): (Writer, Flusher, Reader, Recovered),
        monitor: SharedMonitor,
        string_pool: StringPool,
        meter: WorkMeter,
    ) -> (Self, Box<dyn Storage>, Recovered) {
        let committed = Arc::<Mutex<Committed>>::default();
        let storage = ObservedStorage {
            writer,
            file_system: file_system.clone(),
            committed: committed.clone(),
            uncommitted_bytes: 0,
            meter,
            monitor,
            string_pool,
        };
        let disk = Self {
            reader,
            flusher,
            committed,
            started_batch: 0,
            write_end: Nanos::MAX,
            lookup: None,
            finished_lookups: Vec::new(),
            maintenance_at: 0,
            has_failed: false,
        };
        (disk, Box::new(storage), recovered)
    }

    pub fn write_end(&self) -> Nanos {
        self.write_end
    }

    /// The time at which the next write or lookup ends, or `Nanos::MAX`.
    pub fn next_event(&self) -> Nanos {
        self.lookup.as_ref().map_or(self.write_end, |(end, _)| self.write_end.min(*end))
    }

    /// Finishes the lookups that end by `time`. They run one at a time.
    pub fn advance_lookups(&mut self, time: Nanos, file_system: &MemoryFileSystem) {
        while self.lookup.as_ref().is_none_or(|(end, _)| *end <= time) {
            self.finished_lookups.extend(self.lookup.take().map(|(_, result)| result));
            let started_at = file_system.read_clock();
            let Some(result) = self.reader.run_lookup() else { return };
            self.lookup = Some((time + to_nanos(file_system.read_clock() - started_at), result));
        }
    }

    /// Starts to write the committed batches, unless a write is in progress. `compute_end` receives their size.
    pub fn start_write(&mut self, compute_end: impl FnOnce(u64) -> Nanos) {
        let Committed { last_batch, byte_count } = &mut *self.committed.lock();
        if *last_batch > self.started_batch && self.write_end == Nanos::MAX && !self.has_failed {
            (self.started_batch, self.write_end) = (*last_batch, compute_end(std::mem::take(byte_count)));
        }
    }

    /// Makes a write in progress end by `time`.
    pub fn limit_write_end(&mut self, time: Nanos) {
        if self.write_end != Nanos::MAX {
            self.write_end = self.write_end.min(time);
        }
    }

    /// Completes the write in progress and returns its last batch. `None` if it continues, because it waits for followers.
    pub fn finish_write(&mut self, time: Nanos, now: Now) -> Result<Option<u64>, StoreError> {
        self.flusher.advance_clock(now);
        self.write_end = Nanos::MAX;
        let durable_batch = self.flusher.flush_batches().inspect_err(|_| self.has_failed = true)?;
        if durable_batch < self.started_batch {
            self.write_end = time + to_nanos(FOLLOWER_POLL_INTERVAL);
            return Ok(None);
        }
        Ok(Some(self.started_batch))
    }

    pub fn run_maintenance(&mut self, time: Nanos, now: Now) -> Result<(), StoreError> {
        if time < self.maintenance_at || self.has_failed {
            return Ok(());
        }
        self.maintenance_at = time + MAINTENANCE_INTERVAL;
        self.flusher.run_maintenance(now).inspect_err(|_| self.has_failed = true)?;
        Ok(())
    }
}

/// Forwards to the product's writer, and reports records and commits to the simulator.
struct ObservedStorage {
    writer: Writer,
    file_system: MemoryFileSystem,
    committed: Arc<Mutex<Committed>>,
    monitor: SharedMonitor,
    string_pool: StringPool,
    uncommitted_bytes: u64,
    meter: WorkMeter,
}

impl Storage for ObservedStorage {
    fn append(&mut self, record: Record<'_>) {
        if let Some(monitor) = &self.monitor {
            self.file_system.run_untimed(|| monitor.lock().handle_record(record, &mut self.writer));
        }
        match record {
            Record::Message(message) => tracing::trace!(stored = ?message.header().reference()),
            Record::Votes(reference, votes) => tracing::trace!(?reference, ?votes),
            Record::Delivery(header, _) => tracing::trace!(delivered = ?header.reference()),
            _ => {}
        }
        let size = match record {
            Record::Message(message) | Record::Repair(message) => RECORD_SIZE + message.bytes().len(),
            Record::Entry(_, Some(value)) | Record::Blob(_, Some(value)) => RECORD_SIZE + value.len(),
            _ => RECORD_SIZE,
        };
        self.uncommitted_bytes += size as u64;
        self.meter.record_work(Work::LogRecords, 1);
        self.meter.record_work(Work::LogBytes, size as u64);
        match record {
            Record::Roster(bytes) => self.writer.append(Record::Roster(&self.string_pool.intern_string(bytes))),
            // Each node decodes its own copy, which the log's cache would keep.
            Record::Message(message) => {
                let pooled =
                    Message::decode(self.string_pool.intern_string(message.bytes())).expect("the bytes are equal");
                self.writer.append(Record::Message(&pooled));
            }
            _ => self.writer.append(record),
        }
    }

    fn start_sync(&mut self) -> u64 {
        let batch = self.writer.start_sync();
        let committed = &mut *self.committed.lock();
        committed.last_batch = batch;
        committed.byte_count += std::mem::take(&mut self.uncommitted_bytes);
        if let Some(monitor) = &self.monitor {
            monitor.lock().handle_commit(batch);
        }
        batch
    }

    fn read_message(&mut self, reference: MessageRef) -> Option<Message> {
        self.writer.read_message(reference)
    }

    fn read_blob(&mut self, key: EntryKey) -> Option<Bytes> {
        self.writer.read_blob(key)
    }

    fn find_update(&mut self, id: MessageId) -> Option<MessageRef> {
        self.writer.find_update(id)
    }

    fn get_key_horizon_micros(&mut self, first_attempt_micros: u64) -> u64 {
        self.writer.get_key_horizon_micros(first_attempt_micros)
    }

    fn get_delivered_id(&mut self, slot: Slot) -> Option<MessageId> {
        self.writer.get_delivered_id(slot)
    }

    fn try_look_up(&mut self, lookup: Lookup) -> Result<Found, NotInMemory> {
        self.writer.try_look_up(lookup)
    }

    fn start_lookups(&mut self, owner: LookupOwner, lookups: &[Lookup]) {
        self.writer.start_lookups(owner, lookups);
    }

    fn cancel_lookups(&mut self, owners: &[LookupOwner]) {
        self.writer.cancel_lookups(owners);
    }

    fn find_by_key(&mut self, sender: MemberId, key_hash: KeyHash) -> Option<MessageRef> {
        self.writer.find_by_key(sender, key_hash)
    }

    fn find_saved_key(&mut self, key_hash: KeyHash) -> Option<nuhaven_proto::storage::SavedKey> {
        self.writer.find_saved_key(key_hash)
    }

    fn get_clock_micros(&mut self) -> u64 {
        self.writer.get_clock_micros()
    }

    fn get_max_age_micros(&mut self) -> u64 {
        self.writer.get_max_age_micros()
    }

    fn predates_saved_keys(&mut self, slot: Slot) -> bool {
        self.writer.predates_saved_keys(slot)
    }

    fn has_waiting_reader(&mut self, reference: MessageRef) -> bool {
        self.writer.has_waiting_reader(reference)
    }

    fn mark_overdue(&mut self, reference: MessageRef) {
        self.writer.mark_overdue(reference);
    }

    fn mark_unrepairable(&mut self, reference: MessageRef) {
        self.writer.mark_unrepairable(reference);
    }

    fn list_dropped_indexes(&mut self, slot: Slot) -> Vec<std::ops::Range<u32>> {
        self.writer.list_dropped_indexes(slot)
    }

    fn get_last_carrier(&mut self, slot: Slot) -> Option<(Slot, Slot)> {
        self.writer.get_last_carrier(slot)
    }

    fn get_gap_floor(&mut self, slot: Slot) -> u32 {
        self.writer.get_gap_floor(slot)
    }

    fn get_retention_floor(&mut self, slot: Slot) -> u32 {
        self.writer.get_retention_floor(slot)
    }

    fn take_damaged(&mut self) -> Vec<MessageRef> {
        self.writer.take_damaged()
    }
}
