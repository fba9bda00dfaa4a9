//! Lets a query wait for the thread that writes the state, so that no query writes or waits for a lock around a write.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use nuhaven_proto::types::Slot;
use parking_lot::{Condvar, Mutex};

/// A writer that leaves a request unserved for the bound of totality counts as stalled.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Requests {
    /// Makes the writing thread call `CurrentState::apply_log`. Without it, no query waits.
    wake_writer: Option<Box<dyn Fn() + Send + Sync>>,
    counters: Mutex<Counters>,
    served: Condvar,
    /// The entries that a query could not read, until the writer has read them again.
    pub suspect_slots: Mutex<BTreeSet<Slot>>,
}

#[derive(Default)]
struct Counters {
    issued_count: u64,
    served_count: u64,
    /// That of the unserved requests.
    deadline: Option<Instant>,
    /// The writer's last attempt has failed.
    has_failed: bool,
}

impl Requests {
    pub fn new(wake_writer: Option<Box<dyn Fn() + Send + Sync>>) -> Self {
        Self { wake_writer, counters: Mutex::default(), served: Condvar::new(), suspect_slots: Mutex::default() }
    }

    /// Returns false if there is no writer to wait for. One that has failed tries again at its own interval.
    pub fn wake_writer(&self) -> bool {
        let wake_writer = self.wake_writer.as_ref().filter(|_| !self.counters.lock().has_failed);
        wake_writer.map(|wake_writer| wake_writer()).is_some()
    }

    /// Waits until the writer has finished an attempt that started after this call, or is stalled.
    pub fn wait_for_writer(&self) {
        let number = {
            let mut counters = self.counters.lock();
            counters.issued_count += 1;
            counters.issued_count
        };
        if self.wake_writer() {
            let mut counters = self.counters.lock();
            while counters.served_count < number {
                let deadline = *counters.deadline.get_or_insert_with(|| Instant::now() + REQUEST_TIMEOUT);
                if self.served.wait_until(&mut counters, deadline).timed_out() {
                    break;
                }
            }
        }
    }

    /// Runs one attempt of the writer, which serves the requests so far.
    pub fn serve_requests<E>(&self, apply_log: impl FnOnce() -> Result<(), E>) -> Result<(), E> {
        let issued_count = self.counters.lock().issued_count;
        let result = apply_log();
        let mut counters = self.counters.lock();
        (counters.served_count, counters.deadline) = (counters.served_count.max(issued_count), None);
        counters.has_failed = result.is_err();
        self.served.notify_all();
        result
    }
}
