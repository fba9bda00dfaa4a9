//! The only code that changes the files of an open store.

mod append;
mod indexing;
mod retention;
mod scrub;

use std::collections::VecDeque;
use std::sync::{Arc, atomic::Ordering};
use std::time::Duration;

use nuhaven_proto::types::Now;

use crate::index::run::Merge;
use crate::shared::Shared;
use crate::writer::{Operation, RETAINED_CAPACITY};
use crate::{Config, StoreError};

const MIN_MAINTENANCE_INTERVAL: Duration = Duration::from_millis(500);
/// A message leaves the cache after one to two times this long.
const CACHE_EVICTION_INTERVAL: Duration = Duration::from_secs(2);
const MIN_SEGMENT_COUNT: u64 = 16;

/// The disk thread's handle. After its first error, every call fails and nothing more is written.
///
/// ```text
/// while flusher.wait_for_batch(Duration::from_secs(1)) {
///     report_durable_batch(flusher.flush_batches()?);
///     flusher.run_maintenance(read_clocks())?;
/// }
/// ```
pub struct Flusher {
    shared: Arc<Shared>,
    config: Config,
    /// An empty queue, kept for its allocation.
    spare_operations: VecDeque<Operation>,
    /// This process's cursor tag, until it is written before the first entry.
    unwritten_epoch_tag: Option<u64>,
    merge: Option<Box<Merge>>,
    /// The end position of the log at the last merge step.
    merge_step_position: u64,
    scrub: scrub::Scrub,
    last_maintenance: Option<Duration>,
    /// The time of the last cache eviction, and the log's end offset at that time.
    last_eviction: (Duration, u64),
    open_peak: retention::OpenPeak,
    burst_pin: retention::BurstPin,
}

impl Flusher {
    pub(crate) fn new(shared: Arc<Shared>, mut config: Config) -> Result<Self, StoreError> {
        config.segment_size = config.segment_size.min(config.max_bytes / MIN_SEGMENT_COUNT);
        let mut flusher = Self {
            shared,
            spare_operations: VecDeque::new(),
            unwritten_epoch_tag: Some(config.derive_value("nuhaven 1 cursor tag")),
            config,
            merge: None,
            merge_step_position: 0,
            scrub: scrub::Scrub::default(),
            last_maintenance: None,
            last_eviction: (Duration::ZERO, 0),
            open_peak: retention::OpenPeak::default(),
            burst_pin: retention::BurstPin::default(),
        };
        // A lowered limit takes effect before any index is rebuilt, so that deleting the indexes unblocks a full disk.
        if flusher.shared.state.read().get_disk_bytes() > flusher.config.max_bytes {
            flusher.enforce_max_bytes(&VecDeque::new())?;
            flusher.shared.damage.lock().index_files.clear();
        }
        flusher.build_missing_indexes()?;
        flusher.load_recent_indexes();
        Ok(flusher)
    }

    /// Blocks until a batch is committed or `timeout` passes. False once the writer is dropped and all is flushed.
    pub fn wait_for_batch(&mut self, timeout: Duration) -> bool {
        let shared = &*self.shared;
        let has_work =
            |last_batch| last_batch > shared.durable_batch.load(Ordering::Relaxed) && shared.failure.get().is_none();
        let mut queue = shared.queue.lock();
        shared.queue_changed.wait_while_for(
            &mut queue,
            |queue| !has_work(queue.last_batch) && !queue.is_closed,
            timeout,
        );
        has_work(queue.last_batch) || !queue.is_closed
    }

    /// Writes and syncs all committed batches and returns the highest durable batch number (0 if none).
    pub fn flush_batches(&mut self) -> Result<u64, StoreError> {
        self.run_unless_failed(|flusher| {
            let mut queue = flusher.shared.queue.lock();
            let last_batch = queue.last_batch;
            let mut operations =
                std::mem::replace(&mut queue.operations, std::mem::take(&mut flusher.spare_operations));
            drop(queue);
            flusher.pin_next_flush();
            while !operations.is_empty() {
                flusher.enforce_max_bytes(&operations)?;
                flusher.append_block(&mut operations)?;
            }
            operations.shrink_to(RETAINED_CAPACITY);
            flusher.spare_operations = operations;
            flusher.advance_overdue_merge()?;
            // The writer drops the records of batches that it commits after a failed lookup.
            flusher.check_failure()?;
            flusher.shared.durable_batch.store(last_batch, Ordering::Release);
            Ok(last_batch)
        })
    }

    /// Rebuilds and merges indexes, applies `max_age` and advances the scrub. Call it about once per second; extra
    /// calls are cheap.
    pub fn run_maintenance(&mut self, now: Now) -> Result<(), StoreError> {
        self.run_unless_failed(|flusher| {
            flusher.rebuild_damaged_indexes()?;
            flusher.close_full_segment()?;
            let elapsed =
                flusher.last_maintenance.map_or(MIN_MAINTENANCE_INTERVAL, |last| now.monotonic.saturating_sub(last));
            if elapsed < MIN_MAINTENANCE_INTERVAL {
                return Ok(());
            }
            flusher.last_maintenance = Some(now.monotonic);
            flusher.release_memory(now.monotonic);
            flusher.open_peak.advance_time(now.monotonic);
            flusher.enforce_max_age(now.unix_micros)?;
            flusher.enforce_max_bytes(&VecDeque::new())?;
            flusher.burst_pin.count_maintenance_pass();
            flusher.advance_merge()?;
            flusher.extend_key_filter();
            flusher.advance_scrub(elapsed)
        })
    }

    fn release_memory(&mut self, now: Duration) {
        let (last_time, end_offset) = self.last_eviction;
        if now >= last_time + CACHE_EVICTION_INTERVAL {
            let mut state = self.shared.state.write();
            state.cache.evict_before(end_offset);
            state.log.open_versions.resident.shrink_capacity();
            self.last_eviction = (now, state.active_segment().end_offset());
        }
    }

    fn check_failure(&self) -> Result<(), StoreError> {
        self.shared.failure.get().map_or(Ok(()), |cause| Err(StoreError::Failed(cause.clone())))
    }

    fn run_unless_failed<T>(
        &mut self,
        action: impl FnOnce(&mut Self) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        self.check_failure()?;
        action(self).inspect_err(|error| {
            self.shared.failure.get_or_init(|| error.to_string());
        })
    }

    fn count_written_bytes(&self, size: u64) {
        self.shared.written_bytes.fetch_add(size, Ordering::Relaxed);
    }

    fn count_repair(&self) {
        self.shared.repair_count.fetch_add(1, Ordering::Relaxed);
    }
}
