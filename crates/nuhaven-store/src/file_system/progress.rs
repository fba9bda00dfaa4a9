//! Lets other threads distinguish one file operation that hangs from a long sequence of operations that complete.

use std::{cell::RefCell, sync::Arc, time::Instant};

use parking_lot::Mutex;

thread_local! {
    static THREAD_PROGRESS: RefCell<Option<Arc<FileProgress>>> = const { RefCell::new(None) };
}

/// The time at which one thread started its latest file operation.
pub struct FileProgress(Mutex<Instant>);

impl FileProgress {
    /// Starts at the current time, and tracks the calling thread until that thread calls this again.
    pub fn track_current_thread() -> Arc<Self> {
        let progress = Arc::new(Self(Mutex::new(Instant::now())));
        THREAD_PROGRESS.set(Some(progress.clone()));
        progress
    }

    /// Must precede each file operation that a tracked thread may run.
    pub fn record_operation() {
        THREAD_PROGRESS
            .with_borrow(|progress| progress.iter().for_each(|progress| *progress.0.lock() = Instant::now()));
    }

    pub fn get_time(&self) -> Instant {
        *self.0.lock()
    }
}
