//! A queue of blocking jobs. Its threads start on demand and exit when it is empty.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};
use std::{io, thread};

/// The resolver's two pools stay below half of systemd's default task limit on a host with 1 GB, which is about 1,150.
pub const MAX_THREAD_COUNT: usize = 256;
const STACK_SIZE: usize = 256 << 10;

type Job = Box<dyn FnOnce() + Send>;

pub struct ThreadPool(Mutex<State>);

struct State {
    jobs: VecDeque<Job>,
    thread_count: usize,
}

impl ThreadPool {
    pub const fn new() -> Self {
        Self(Mutex::new(State { jobs: VecDeque::new(), thread_count: 0 }))
    }

    /// Fails, and drops `job`, if the system refuses a new thread.
    pub fn submit_job(&'static self, job: impl FnOnce() + Send + 'static) -> io::Result<()> {
        let mut state = self.lock_state();
        if state.thread_count < MAX_THREAD_COUNT {
            let builder = thread::Builder::new().name("resolver".into()).stack_size(STACK_SIZE);
            builder.spawn(|| std::iter::from_fn(|| self.take_job()).for_each(|job| job()))?;
            state.thread_count += 1;
        }
        state.jobs.push_back(Box::new(job));
        Ok(())
    }

    /// The calling thread must exit if there is no job.
    fn take_job(&self) -> Option<Job> {
        let mut state = self.lock_state();
        state.thread_count -= usize::from(state.jobs.is_empty());
        state.jobs.pop_front()
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder of the lock panics")
    }
}
