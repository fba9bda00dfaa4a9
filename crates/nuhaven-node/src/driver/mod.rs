//! The engine, disk and lookup threads, and the handle through which HTTP tasks reach them.

mod event_loop;
mod file_pool;
mod health;
mod problems;
mod wake_limiter;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{SyncSender, TrySendError, sync_channel};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle, Thread};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, anyhow};
pub use event_loop::{EventLoop, Snapshot};
use file_pool::FilePool;
pub use file_pool::LOG_READ_THREAD_COUNT;
pub use health::STALL_TIMEOUT;
use health::{Health, MAX_PROGRESS_INTERVAL};
use nuhaven_client::SubscriptionOptions;
use nuhaven_client::types::Heartbeat;
use nuhaven_net::{Endpoint, Waker};
use nuhaven_proto::engine::{NodeState, Protocol, PublishError};
use nuhaven_proto::roster::Roster;
use nuhaven_proto::storage::FinishedLookup;
use nuhaven_proto::types::Now;
use nuhaven_store::{Cursor, Flusher, Reader, StoreError, try_read_from_memory};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::{Notify, mpsc, oneshot, watch};

const MAX_QUEUED_JOBS: usize = 1024;
/// Bounds the messages between the lookup thread and the engine thread at 8.6 MB.
const MAX_FINISHED_LOOKUPS: usize = 128;
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

type Job = Box<dyn FnOnce(&mut EventLoop) + Send>;

/// Its monotonic time continues while the host is suspended, unlike that of [`Instant`].
#[derive(Clone, Copy)]
pub struct Clock {
    origin: Duration,
    offset_micros: i64,
}

impl Clock {
    pub fn new(offset_ms: i64) -> Self {
        Self { origin: read_boot_time(), offset_micros: offset_ms.saturating_mul(1000) }
    }

    pub fn now(self) -> Now {
        let unix_micros = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        Now { monotonic: self.get_uptime(), unix_micros: unix_micros.saturating_add_signed(self.offset_micros) }
    }

    fn get_uptime(self) -> Duration {
        read_boot_time().saturating_sub(self.origin)
    }
}

fn read_boot_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::Boottime)).expect("CLOCK_BOOTTIME is not negative")
}

/// The engine thread has exited.
pub struct Stopped;

#[derive(Clone)]
pub struct Handle {
    jobs: mpsc::Sender<Job>,
    shared: Arc<Shared>,
}

impl Handle {
    /// Runs `function` on the engine thread.
    pub async fn call<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut EventLoop) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        self.call_deferred(|event_loop, reply| drop(reply.send(function(event_loop)))).await
    }

    /// Runs `function` on the engine thread and waits for its reply, which it may send later.
    pub async fn call_deferred<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut EventLoop, oneshot::Sender<T>) + Send + 'static,
    ) -> Result<T, Stopped> {
        let (reply, receiver) = oneshot::channel();
        self.jobs.send(Box::new(|event_loop| function(event_loop, reply))).await.map_err(|_| Stopped)?;
        self.shared.waker.wake();
        receiver.await.map_err(|_| Stopped)
    }

    /// Runs `read`, which may read files of the log, off the HTTP thread.
    pub async fn read_log<T: Send + 'static>(&self, read: impl FnOnce() -> T + Send + 'static) -> T {
        self.shared.log_pool.run_operation(read).await
    }

    /// Like [`Self::read_log`] for a short `read`, which waits for no thread if it needs no file. It may run twice.
    pub async fn read_memory_or_log<T: Send + 'static>(&self, read: impl FnOnce() -> T + Clone + Send + 'static) -> T {
        match try_read_from_memory(read.clone()) {
            Some(result) => result,
            None => self.read_log(read).await,
        }
    }

    pub async fn wait_for_exit(&self) {
        self.jobs.closed().await;
    }

    pub fn watch_roster(&self) -> watch::Receiver<Arc<Roster>> {
        self.shared.roster.subscribe()
    }

    pub fn set_roster_backup_error(&self, error: Option<String>) {
        self.set_problem("roster_backup", error);
    }

    /// Adds the problem `kind` to the status, the metrics and the log, or ends it if `detail` is `None`.
    pub fn set_problem(&self, kind: &'static str, detail: Option<String>) {
        self.shared.external_problems.lock().insert(kind, detail);
    }

    /// Returns the wall-clock time at which the node started.
    pub fn get_start_micros(&self) -> u64 {
        let Now { monotonic, unix_micros } = self.shared.clock.now();
        unix_micros.saturating_sub(monotonic.as_micros() as u64)
    }

    pub fn get_roster(&self) -> Arc<Roster> {
        self.shared.roster.borrow().clone()
    }

    /// The state and lag that clients see. It does not wait for the engine thread.
    pub fn get_heartbeat(&self) -> Heartbeat {
        self.shared.health.lock().get_heartbeat(self.shared.clock.get_uptime())
    }

    /// Returns whether a read that starts now finds every update that was stable 5 s ago, as a record or a gap.
    pub fn is_current(&self) -> bool {
        let Heartbeat { state, lag_ms } = self.get_heartbeat();
        SubscriptionOptions::default().is_healthy(state, lag_ms)
    }

    /// Unlike the heartbeat, it stays true if storage fails during the recovery.
    pub fn is_recovering(&self) -> bool {
        self.shared.health.lock().snapshot.engine.state == NodeState::Recovering
    }

    /// Returns a new snapshot, or the last one if the engine thread does not respond.
    pub async fn get_snapshot(&self) -> Result<Snapshot, Stopped> {
        tokio::time::timeout(MAX_PROGRESS_INTERVAL, self.call(EventLoop::refresh_snapshot)).await.unwrap_or(Ok(()))?;
        Ok(self.shared.health.lock().get_snapshot(self.shared.clock.get_uptime()))
    }

    /// Returns why this member can send nothing. It is at least as recent as every reply to a publish.
    pub fn get_send_error(&self) -> Option<PublishError> {
        self.shared.send_error.lock().clone()
    }

    /// Takes the node off the network, and stops all writes and confirmations until it restarts.
    pub fn report_storage_failure(&self, message: String) {
        self.shared.report_storage_failure(message);
    }

    /// Returns the total time that the disk thread has spent writing and syncing batches.
    pub fn get_commit_micros(&self) -> u64 {
        self.shared.commit_micros.load(Ordering::Relaxed)
    }

    pub fn get_storage_error(&self) -> Option<&str> {
        self.shared.storage_failure.get().map(String::as_str)
    }

    /// Changes once per durable batch that holds a delivery or a gap.
    pub fn watch_log_end(&self) -> watch::Receiver<Cursor> {
        self.shared.log_end.subscribe()
    }

    /// Returns once the disk thread waits for the followers of the log. Only one task may call it.
    pub async fn wait_for_postponed_flush(&self) {
        self.shared.postponed_flush.notified().await;
    }
}

pub struct Threads {
    shared: Arc<Shared>,
    handles: [JoinHandle<()>; 3],
}

impl Threads {
    /// Stops the engine and waits until its committed batches are on disk.
    pub fn stop(self) -> Result<()> {
        self.shared.is_stopping.store(true, Ordering::Release);
        self.shared.waker.wake();
        self.handles.into_iter().try_for_each(|handle| handle.join().map_err(|_| anyhow!("a node thread panicked")))
    }
}

pub fn start(
    mut protocol: Box<dyn Protocol>,
    endpoint: Endpoint,
    flusher: Flusher,
    reader: Reader,
    clock: Clock,
) -> Result<(Handle, Threads)> {
    let log_pool = FilePool::new(clock);
    let shared = Arc::new(Shared {
        waker: Waker::new()?,
        durable_batch: AtomicU64::new(0),
        commit_micros: AtomicU64::new(0),
        is_stopping: AtomicBool::new(false),
        storage_failure: OnceLock::new(),
        send_error: parking_lot::Mutex::new(protocol.engine().get_send_error()),
        external_problems: parking_lot::Mutex::default(),
        roster: watch::Sender::new(protocol.engine().rosters().current().roster().clone()),
        clock,
        health: parking_lot::Mutex::new(Health {
            freshness: protocol.engine().get_freshness(),
            lookup_start_time: None,
            log_pool: log_pool.clone(),
            snapshot: Snapshot::new(protocol.engine(), &endpoint, clock.get_uptime()),
            disk_progress_time: Some(clock.get_uptime()),
        }),
        log_end: watch::Sender::new(reader.get_end_cursor()),
        postponed_flush: Notify::new(),
        log_pool,
    });
    let (jobs, job_receiver) = mpsc::channel(MAX_QUEUED_JOBS);
    let event_loop = EventLoop::new(protocol, endpoint, reader.clone(), shared.clone(), clock);
    let (results, result_receiver) = sync_channel(MAX_FINISHED_LOOKUPS);
    let engine =
        thread::Builder::new().name("engine".into()).spawn(|| event_loop.run(job_receiver, result_receiver))?;
    let (lookup_shared, engine_thread, disk_reader) = (shared.clone(), engine.thread().clone(), reader.clone());
    let lookup = thread::Builder::new()
        .name("lookup".into())
        .spawn(move || run_lookups(&reader, &results, &lookup_shared, &engine_thread))?;
    let (disk_shared, engine_thread) = (shared.clone(), engine.thread().clone());
    let disk = thread::Builder::new().name("disk".into()).spawn(move || {
        if let Err(error) = flush_log(flusher, &disk_reader, &disk_shared, &engine_thread, clock) {
            disk_shared.report_storage_failure(error.to_string());
        }
        disk_shared.health.lock().disk_progress_time = None;
    })?;
    Ok((Handle { jobs, shared: shared.clone() }, Threads { shared, handles: [engine, disk, lookup] }))
}

struct Shared {
    waker: Waker,
    durable_batch: AtomicU64,
    commit_micros: AtomicU64,
    is_stopping: AtomicBool,
    storage_failure: OnceLock<String>,
    send_error: parking_lot::Mutex<Option<PublishError>>,
    /// The details of the problems of which the engine knows nothing, by kind.
    external_problems: parking_lot::Mutex<BTreeMap<&'static str, Option<String>>>,
    roster: watch::Sender<Arc<Roster>>,
    clock: Clock,
    health: parking_lot::Mutex<Health>,
    log_end: watch::Sender<Cursor>,
    postponed_flush: Notify,
    log_pool: Arc<FilePool>,
}

impl Shared {
    fn publish_log_end(&self, end: Cursor) {
        self.log_end.send_if_modified(|cursor| {
            let is_later = end.position() > cursor.position();
            if is_later {
                *cursor = end;
            }
            is_later
        });
    }

    fn report_storage_failure(&self, message: String) {
        tracing::error!(error = message, "storage failed; the node serves only reads until it is restarted");
        self.storage_failure.get_or_init(|| message);
        self.waker.wake();
    }
}

/// Runs until the engine thread drops the log writer. With one read at a time, a write waits behind at most one.
fn run_lookups(reader: &Reader, results: &SyncSender<FinishedLookup>, shared: &Shared, engine_thread: &Thread) {
    while reader.wait_for_lookup() {
        shared.health.lock().lookup_start_time = Some(shared.clock.get_uptime());
        let result = reader.run_lookup();
        shared.health.lock().lookup_start_time = None;
        // A busy engine takes the results with its next batch, unless the disk would be idle until then.
        if let Some(Err(TrySendError::Full(result))) = result.map(|result| results.try_send(result)) {
            engine_thread.unpark();
            // It fails only if the engine thread has exited.
            let _ = results.send(result);
        }
        shared.waker.wake();
    }
}

/// Runs until the engine thread drops the log writer, or storage fails.
fn flush_log(
    mut flusher: Flusher,
    reader: &Reader,
    shared: &Shared,
    engine_thread: &Thread,
    clock: Clock,
) -> Result<(), StoreError> {
    let record_progress = || shared.health.lock().disk_progress_time = Some(clock.get_uptime());
    while flusher.wait_for_batch(MAINTENANCE_INTERVAL) && shared.storage_failure.get().is_none() {
        record_progress();
        flusher.advance_clock(clock.now());
        let commit_start = Instant::now();
        let batch = flusher.flush_batches()?;
        shared.commit_micros.fetch_add(commit_start.elapsed().as_micros() as u64, Ordering::Relaxed);
        if shared.durable_batch.fetch_max(batch, Ordering::AcqRel) < batch {
            engine_thread.unpark();
            shared.waker.wake();
        }
        if flusher.is_flush_postponed() {
            shared.publish_log_end(reader.get_end_cursor());
            shared.postponed_flush.notify_one();
        }
        flusher.run_maintenance(clock.now())?;
        record_progress();
    }
    Ok(())
}
