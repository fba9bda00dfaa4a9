//! The only code that changes the files of an open store.

mod append;
mod blob_copies;
mod clock;
mod indexing;
mod key_compaction;
mod key_files;
mod key_filters;
mod recent_entries;
mod reconnection;
mod relocation;
mod retention;
mod scrub;
mod segments;
mod space;

use std::collections::{BTreeSet, VecDeque};
use std::io::ErrorKind;
use std::sync::{Arc, atomic::Ordering};
use std::time::Duration;

use nuhaven_proto::roster::RosterHistory;
use nuhaven_proto::types::{MessageRef, Now};

pub use self::recent_entries::FOLLOWER_POLL_INTERVAL;
use crate::block::FORMAT_VERSION;
use crate::index::{postings::Postings, run::Merge};
use crate::shared::Shared;
use crate::state::Segment;
use crate::writer::{Operation, RETAINED_CAPACITY};
use crate::{Config, FileId, StoreError};

const MIN_MAINTENANCE_INTERVAL: Duration = Duration::from_millis(500);
/// A message leaves the cache after one to two times this long.
const CACHE_EVICTION_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_mins(1);
pub const MIN_SEGMENT_COUNT: u64 = 16;
/// The changes since the snapshot take at most an eighth of the largest segment that `max_bytes` allows.
const MAX_BYTES_PER_CHANGE: u64 = 8 * MIN_SEGMENT_COUNT * append::RECORD_SIZE;

/// Work that reads files, and that no sync has to wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    IndexRebuild(FileId),
    PostingsBuild,
    KeyMerge,
    FilterBuild,
    Pruning,
    Repair(MessageRef),
    MetadataRepair(FileId, u64),
}

/// The disk thread's handle. After its first error, every call fails and nothing more is written.
///
/// ```text
/// while flusher.wait_for_batch(Duration::from_secs(1)) {
///     flusher.advance_clock(read_clocks());
///     report_durable_batch(flusher.flush_batches()?);
///     flusher.run_maintenance(read_clocks())?;
/// }
/// ```
pub struct Flusher {
    shared: Arc<Shared>,
    config: Config,
    /// An empty queue, kept for its allocation.
    spare_operations: VecDeque<Operation>,
    /// The unwritten operations of a flush that waits for followers, and the last batch that they complete.
    postponed_flush: Option<(VecDeque<Operation>, u64)>,
    recent_entries: recent_entries::RecentEntries,
    spare_builder: append::SyncBuilder,
    /// While it is set, closing a segment writes no index, because the disk may be full, and because a segment of
    /// format 1 has no postings in memory.
    is_starting: bool,
    /// True until a later sync follows a block with messages. A lost sector in those would look like a torn write.
    may_pass_as_torn: bool,
    /// The durable batch at the last maintenance pass.
    maintained_batch: u64,
    clock: clock::Clock,
    snapshot_writer: Option<segments::SnapshotWriter>,
    postings_build: Option<(Segment, Postings)>,
    relocation: Option<relocation::Relocation>,
    /// The pruned files before this log offset were found to be worth keeping, or unreadable.
    min_deletion_offset: u64,
    /// The time at which deleting those files and extending the reserve were last allowed again.
    last_retry: Duration,
    has_failed_allocation: bool,
    /// This process's cursor tag, until it is written before the first entry.
    unwritten_epoch_tag: Option<u64>,
    merge: Option<Box<Merge>>,
    key_merge: Option<key_files::KeyMerge>,
    key_censuses: key_compaction::Censuses,
    filter_build: Option<key_filters::FilterBuild>,
    /// The end position of the log at the last merge step.
    merge_step_position: u64,
    scrub: scrub::Scrub,
    blob_queue: blob_copies::BlobQueue,
    last_maintenance: Option<Duration>,
    /// The time of the last cache eviction, and the log's end offset at that time.
    last_eviction: (Duration, u64),
    reconnection: reconnection::Reconnection,
    /// The steps in which a read has failed since the last maintenance pass.
    postponed_steps: BTreeSet<Step>,
}

impl Flusher {
    pub(crate) fn new(
        shared: Arc<Shared>,
        mut config: Config,
        state_rosters: Option<&RosterHistory>,
    ) -> Result<Self, StoreError> {
        config.segment_size = config.segment_size.min(config.max_bytes / MIN_SEGMENT_COUNT);
        config.min_snapshot_change_count =
            config.min_snapshot_change_count.min(config.max_bytes / MAX_BYTES_PER_CHANGE);
        let state = shared.state.read();
        let written_micros = state.log.clock_micros;
        let may_pass_as_torn = state.tail.journal_offset == 0 && state.active_segment().size > state.checkpoint_size;
        drop(state);
        let mut flusher = Self {
            shared,
            spare_operations: VecDeque::new(),
            postponed_flush: None,
            recent_entries: recent_entries::RecentEntries::default(),
            spare_builder: append::SyncBuilder::default(),
            is_starting: true,
            may_pass_as_torn,
            maintained_batch: 0,
            clock: clock::Clock {
                written_micros,
                active_micros: written_micros,
                has_unwritten_reading: false,
                advanced_at: None,
            },
            snapshot_writer: None,
            postings_build: None,
            relocation: None,
            min_deletion_offset: 0,
            last_retry: Duration::ZERO,
            has_failed_allocation: false,
            unwritten_epoch_tag: Some(config.derive_value("nuhaven 1 cursor tag")),
            config,
            merge: None,
            key_merge: None,
            key_censuses: Default::default(),
            filter_build: None,
            merge_step_position: 0,
            scrub: scrub::Scrub::default(),
            blob_queue: blob_copies::BlobQueue::default(),
            last_maintenance: None,
            last_eviction: (Duration::ZERO, 0),
            reconnection: reconnection::Reconnection::default(),
            postponed_steps: BTreeSet::new(),
        };
        match flusher.run_unless_failed(|flusher| flusher.prepare_files(state_rosters)) {
            Err(StoreError::Io(error)) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
                tracing::error!(%error, "the disk is full; the log serves reads and accepts no write");
                flusher.shared.state.write().add_missing_runs();
            }
            result => result?,
        }
        flusher.load_recent_indexes();
        flusher.queue_all_blobs();
        Ok(flusher)
    }

    /// Applies the limits, continues in the present format, and writes the missing indexes.
    fn prepare_files(&mut self, state_rosters: Option<&RosterHistory>) -> Result<(), StoreError> {
        self.shared.state.write().max_age_micros = self.get_max_age_micros();
        // A lowered limit takes effect before any index is rebuilt, because the disk may be full.
        self.apply_lowered_limit(state_rosters)?;
        if self.shared.state.read().format_version < FORMAT_VERSION {
            self.close_segment()?;
            // That of format 5 also lists pruned updates.
            if self.shared.state.read().log.snapshot.size > 0 {
                self.start_snapshot();
            }
        }
        self.is_starting = false;
        self.build_missing_indexes()?;
        self.extend_reserve(0)
    }

    /// Blocks until a batch is committed or `timeout` passes, unless [`Self::run_maintenance`] has unfinished work.
    /// False once the writer is dropped and all is flushed. The journal then holds nothing that a start needs.
    pub fn wait_for_batch(&mut self, timeout: Duration) -> bool {
        let shared = self.shared.clone();
        let is_working = shared.failure.get().is_none();
        let has_batch = |last_batch| is_working && last_batch > shared.durable_batch.load(Ordering::Relaxed);
        let has_steps = self.snapshot_writer.is_some()
            || self.postings_build.is_some()
            || self.relocation.is_some()
            || self.filter_build.is_some();
        let mut queue = shared.queue.lock();
        if self.is_flush_postponed() {
            shared.queue_changed.wait_for(&mut queue, timeout.min(FOLLOWER_POLL_INTERVAL));
        } else if !(is_working && has_steps) {
            shared.queue_changed.wait_while_for(
                &mut queue,
                |queue| !has_batch(queue.last_batch) && !queue.is_closed,
                timeout,
            );
        }
        let is_open = has_batch(queue.last_batch) || !queue.is_closed;
        drop(queue);
        if !is_open
            && is_working
            && let Err(error) = self.run_unless_failed(Self::close_log)
        {
            tracing::warn!(%error, "the last write before the shutdown failed; no confirmed record is lost");
        }
        is_open
    }

    /// Writes and syncs all committed batches and returns the highest durable batch number (0 if none). It stops before a
    /// sync that would prune recent unread entries, and the next call continues there.
    pub fn flush_batches(&mut self) -> Result<u64, StoreError> {
        self.run_unless_failed(|flusher| {
            let (mut operations, last_batch) = flusher.postponed_flush.take().unwrap_or_else(|| {
                let mut queue = flusher.shared.queue.lock();
                let spare_operations = std::mem::take(&mut flusher.spare_operations);
                (std::mem::replace(&mut queue.operations, spare_operations), queue.last_batch)
            });
            // A flush that spans two segments is one step.
            let mut min_budget = retention::MIN_RELOCATION_BUDGET;
            while !operations.is_empty() {
                flusher.close_full_segment()?;
                let (mut plan, free_space) = (flusher.plan_sync(&operations), flusher.get_free_space());
                if !flusher.try_enforce_max_bytes(plan, std::mem::take(&mut min_budget))? {
                    flusher.postponed_flush = Some((operations, last_batch));
                    return Ok(flusher.shared.durable_batch.load(Ordering::Relaxed));
                }
                if flusher.get_free_space() != free_space {
                    flusher.close_full_segment()?;
                    plan = flusher.plan_sync(&operations);
                }
                flusher.extend_reserve(plan.opened_bytes.max(0) as u64)?;
                flusher.sync_planned(plan, &mut operations)?;
                flusher.extend_reserve(0)?;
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

    /// Returns whether the last flush has stopped to wait for followers, which may not know of its entries yet.
    pub fn is_flush_postponed(&self) -> bool {
        self.postponed_flush.is_some()
    }

    /// Advances indexes, snapshots, retention and the scrub by one bounded step each. Call it after every flush, and at
    /// least once per second.
    pub fn run_maintenance(&mut self, now: Now) -> Result<(), StoreError> {
        self.run_unless_failed(|flusher| {
            // The space for these steps is not free yet.
            if flusher.is_flush_postponed() {
                flusher.advance_clock(now);
                return Ok(());
            }
            flusher.rebuild_damaged_indexes()?;
            flusher.close_full_segment()?;
            flusher.advance_snapshot()?;
            flusher.try_run_step(Step::PostingsBuild, Self::advance_postings_build)?;
            flusher.try_run_step(Step::KeyMerge, Self::advance_key_merge)?;
            flusher.try_run_step(Step::FilterBuild, Self::advance_filter_build)?;
            if flusher.relocation.is_some() {
                flusher.delete_pruned_files()?;
            }
            let elapsed =
                flusher.last_maintenance.map_or(MIN_MAINTENANCE_INTERVAL, |last| now.monotonic.saturating_sub(last));
            if elapsed < MIN_MAINTENANCE_INTERVAL {
                return Ok(());
            }
            flusher.last_maintenance = Some(now.monotonic);
            if std::mem::take(&mut flusher.postponed_steps).contains(&Step::PostingsBuild) {
                flusher.select_postings_build();
            }
            flusher.select_filter_build();
            flusher.release_memory(now.monotonic);
            if now.monotonic >= flusher.last_retry + RETRY_INTERVAL {
                (flusher.last_retry, flusher.min_deletion_offset, flusher.has_failed_allocation) =
                    (now.monotonic, 0, false);
            }
            flusher.advance_clock(now);
            flusher.write_clock_if_due()?;
            flusher.enforce_max_age()?;
            if !flusher.try_enforce_max_bytes(append::SyncPlan::default(), retention::MIN_RELOCATION_BUDGET)? {
                return Ok(());
            }
            flusher.copy_blobs(now.monotonic)?;
            let durable_batch = flusher.shared.durable_batch.load(Ordering::Relaxed);
            if std::mem::replace(&mut flusher.maintained_batch, durable_batch) == durable_batch {
                flusher.confirm_last_block()?;
            }
            flusher.advance_merge()?;
            flusher.extend_key_filter();
            flusher.advance_scrub(elapsed)
        })
    }

    fn close_log(&mut self) -> Result<(), StoreError> {
        self.write_tail()?;
        self.confirm_last_block()?;
        let marker = FileId::End(self.shared.state.read().active_segment().end_offset());
        self.shared.file_system.write_chunks(marker, 0, &[])?;
        Ok(self.shared.file_system.sync_directory()?)
    }

    fn confirm_last_block(&mut self) -> Result<(), StoreError> {
        if self.may_pass_as_torn { self.write_clock() } else { Ok(()) }
    }

    fn release_memory(&mut self, now: Duration) {
        let (last_time, end_offset) = self.last_eviction;
        if now >= last_time + CACHE_EVICTION_INTERVAL {
            let mut state = self.shared.state.write();
            state.cache.evict_before(end_offset);
            state.log.open_versions.shrink_capacity();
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
        crate::nonblocking::run_as_flusher(|| action(self)).inspect_err(|error| {
            self.shared.failure.get_or_init(|| error.to_string());
        })
    }

    /// Returns false if a read error postpones `step` until the next maintenance pass.
    fn try_run_step(
        &mut self,
        step: Step,
        action: impl FnOnce(&mut Self) -> Result<(), StoreError>,
    ) -> Result<bool, StoreError> {
        if self.postponed_steps.contains(&step) {
            return Ok(false);
        }
        match action(self) {
            Err(error @ StoreError::Unreadable { .. }) => {
                tracing::warn!(?step, %error, "a failed read postpones a maintenance step");
                self.postponed_steps.insert(step);
                Ok(false)
            }
            result => result.map(|()| true),
        }
    }

    fn count_written_bytes(&self, size: u64) {
        self.shared.written_bytes.fetch_add(size, Ordering::Relaxed);
    }

    fn count_repair(&self) {
        self.shared.repair_count.fetch_add(1, Ordering::Relaxed);
    }
}
