//! The product's log on an in-memory file system, with read and write latencies in virtual time.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use nuhaven_proto::message::{Header, Message};
use nuhaven_proto::storage::{FinishedLookup, Found, Lookup, LookupOwner, NotInMemory, Record, Recovered, Storage};
use nuhaven_proto::types::{KeyHash, MemberId, MessageId, MessageRef, Now, Slot, Votes};
use nuhaven_store::{Config, Flusher, MemoryFileSystem, Reader, StoreError, StringPool, Writer};
use parking_lot::Mutex;

use super::monitor::Monitor;
use super::time::{Nanos, SECOND, to_nanos};

const MAINTENANCE_INTERVAL: Nanos = SECOND;

pub type SharedMonitor = Option<Arc<Mutex<Monitor>>>;

/// Takes the place of the daemon's disk and lookup threads.
pub struct Disk {
    pub reader: Reader,
    flusher: Flusher,
    committed_batch: Arc<AtomicU64>,
    /// The last batch whose write has started.
    started_batch: u64,
    /// End of the write in progress, or `Nanos::MAX`.
    write_end: Nanos,
    /// The lookup in progress, with the end of its reads.
    lookup: Option<(Nanos, FinishedLookup)>,
    /// The results that the engine has not been told of.
    pub finished_lookups: Vec<FinishedLookup>,
    maintenance_at: Nanos,
    has_failed: bool,
}

impl Disk {
    pub fn open(
        file_system: &MemoryFileSystem,
        config: Config,
        monitor: SharedMonitor,
        string_pool: StringPool,
    ) -> Result<(Self, Box<dyn Storage>, Recovered), StoreError> {
        let (writer, flusher, reader, recovered) = nuhaven_store::open(file_system.clone(), config)?;
        let committed_batch = Arc::<AtomicU64>::default();
        let storage = ObservedStorage {
            writer,
            file_system: file_system.clone(),
            committed_batch: committed_batch.clone(),
            monitor,
            string_pool,
        };
        let disk = Self {
            reader,
            flusher,
            committed_batch,
            started_batch: 0,
            write_end: Nanos::MAX,
            lookup: None,
            finished_lookups: Vec::new(),
            maintenance_at: 0,
            has_failed: false,
        };
        Ok((disk, Box::new(storage), recovered))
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

    /// Starts to write the committed batches, unless a write is in progress.
    pub fn start_write(&mut self, compute_end: impl FnOnce() -> Nanos) {
        let committed_batch = self.committed_batch.load(Ordering::Relaxed);
        if committed_batch > self.started_batch && self.write_end == Nanos::MAX && !self.has_failed {
            (self.started_batch, self.write_end) = (committed_batch, compute_end());
        }
    }

    /// Completes the write in progress and returns its last batch.
    pub fn finish_write(&mut self) -> Result<u64, StoreError> {
        self.write_end = Nanos::MAX;
        let durable_batch = self.flusher.flush_batches().inspect_err(|_| self.has_failed = true)?;
        Ok(durable_batch.min(self.started_batch))
    }

    pub fn run_maintenance(&mut self, time: Nanos, now: Now) -> Result<(), StoreError> {
        if time < self.maintenance_at || self.has_failed {
            return Ok(());
        }
        self.maintenance_at = time + MAINTENANCE_INTERVAL;
        self.flusher.run_maintenance(now).inspect_err(|_| self.has_failed = true)
    }
}

/// Forwards to the product's writer, and reports records and commits to the simulator.
struct ObservedStorage {
    writer: Writer,
    file_system: MemoryFileSystem,
    committed_batch: Arc<AtomicU64>,
    monitor: SharedMonitor,
    string_pool: StringPool,
}

impl Storage for ObservedStorage {
    fn append(&mut self, record: Record<'_>) {
        if let Some(monitor) = &self.monitor {
            self.file_system.run_untimed(|| monitor.lock().handle_record(record, &mut self.writer));
        }
        match record {
            Record::Roster(bytes) => self.writer.append(Record::Roster(&self.string_pool.intern_string(bytes))),
            _ => self.writer.append(record),
        }
    }

    fn commit_batch(&mut self) -> u64 {
        let batch = self.writer.commit_batch();
        self.committed_batch.store(batch, Ordering::Relaxed);
        if let Some(monitor) = &self.monitor {
            monitor.lock().handle_commit(batch);
        }
        batch
    }

    fn read_message(&mut self, reference: MessageRef) -> Option<Message> {
        self.writer.read_message(reference)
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

    fn get_retention_floor(&mut self, slot: Slot) -> u32 {
        self.writer.get_retention_floor(slot)
    }

    fn list_ready_versions(&self, slot: Slot) -> Vec<(MessageRef, Votes)> {
        self.writer.list_ready_versions(slot)
    }

    fn take_damaged(&mut self) -> Vec<MessageRef> {
        self.writer.take_damaged()
    }

    /// The in-memory file refers to the payload anyway, so all nodes share the header's bytes.
    fn detach_header(&self, message: &Message) -> Header {
        message.header().clone()
    }
}
