//! Runs the clients' reads of the log. Its thread limit leaves threads for work that needs no file, even if reads hang.

use std::{sync::Arc, time::Duration};

use nuhaven_store::FileProgress;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::Clock;
use crate::api::run_blocking;

pub const LOG_READ_THREAD_COUNT: usize = 4;

pub struct FilePool {
    permits: Arc<Semaphore>,
    clock: Clock,
    /// One for each running operation, which may access files any number of times.
    running: Mutex<Vec<Arc<FileProgress>>>,
}

impl FilePool {
    pub fn new(clock: Clock) -> Arc<Self> {
        Arc::new(Self { permits: Arc::new(Semaphore::new(LOG_READ_THREAD_COUNT)), clock, running: Mutex::default() })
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

    pub fn get_oldest_progress_time(&self) -> Option<Duration> {
        self.list_progress_times().first().copied()
    }

    /// Returns the latest progress of any operation if every thread is in use.
    pub fn get_exhaustion_time(&self) -> Option<Duration> {
        self.list_progress_times().get(LOG_READ_THREAD_COUNT - 1).copied()
    }

    /// Returns the start of each running operation's latest file access, ascending.
    fn list_progress_times(&self) -> Vec<Duration> {
        let now = self.clock.get_uptime();
        let mut times: Vec<_> =
            self.running.lock().iter().map(|progress| now.saturating_sub(progress.get_time().elapsed())).collect();
        times.sort();
        times
    }
}

/// Removes its entry from the pool on a panic too.
struct RunningOperation<'a> {
    pool: &'a FilePool,
    progress: Arc<FileProgress>,
}

impl<'a> RunningOperation<'a> {
    fn new(pool: &'a FilePool) -> Self {
        let progress = FileProgress::track_current_thread();
        pool.running.lock().push(progress.clone());
        Self { pool, progress }
    }
}

impl Drop for RunningOperation<'_> {
    fn drop(&mut self) {
        self.pool.running.lock().retain(|progress| !Arc::ptr_eq(progress, &self.progress));
    }
}
