//! Runs the file operations of HTTP tasks. Each pool has its own thread limit, so that operations which hang in one
//! leave threads for the other, and for work that needs no file.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::Clock;
use crate::api::run_blocking;

pub const LOG_READ_THREAD_COUNT: usize = 4;
pub const OUTBOX_THREAD_COUNT: usize = 1;

pub struct FilePool {
    /// Describes one of its operations in the status.
    pub operation_name: &'static str,
    thread_count: usize,
    permits: Arc<Semaphore>,
    clock: Clock,
    /// Those of the running operations, ascending.
    start_times: Mutex<Vec<Duration>>,
}

impl FilePool {
    pub fn new(operation_name: &'static str, thread_count: usize, clock: Clock) -> Arc<Self> {
        let permits = Arc::new(Semaphore::new(thread_count));
        Arc::new(Self { operation_name, thread_count, permits, clock, start_times: Mutex::default() })
    }

    /// If the caller is cancelled before a thread is free, `operation` never runs.
    pub async fn run_operation<T: Send + 'static>(
        self: &Arc<Self>,
        operation: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (permit, pool) = (self.permits.clone().acquire_owned().await.expect("it is never closed"), self.clone());
        run_blocking(move || {
            let (_permit, _running) = (permit, RunningOperation::new(&pool));
            operation()
        })
        .await
    }

    pub fn get_oldest_start_time(&self) -> Option<Duration> {
        self.start_times.lock().first().copied()
    }

    /// Returns the start of the newest operation if every thread is in use.
    pub fn get_exhaustion_time(&self) -> Option<Duration> {
        self.start_times.lock().get(self.thread_count - 1).copied()
    }
}

/// Removes its start time on a panic too.
struct RunningOperation<'a> {
    pool: &'a FilePool,
    start_time: Duration,
}

impl<'a> RunningOperation<'a> {
    fn new(pool: &'a FilePool) -> Self {
        let mut start_times = pool.start_times.lock();
        let start_time = pool.clock.origin.elapsed();
        start_times.push(start_time);
        Self { pool, start_time }
    }
}

impl Drop for RunningOperation<'_> {
    fn drop(&mut self) {
        let mut start_times = self.pool.start_times.lock();
        let index = start_times.partition_point(|time| *time < self.start_time);
        start_times.remove(index);
    }
}
