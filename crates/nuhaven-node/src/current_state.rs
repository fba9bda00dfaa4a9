//! Keeps the current state up with the log, and runs the jobs that the engine starts for it.

use std::sync::Arc;
use std::time::Duration;

use nuhaven_proto::current_state::StateJob;
use nuhaven_proto::engine::Engine;
use nuhaven_proto::verify::BatchVerifier;
use nuhaven_store::{CurrentState, EngineStateStore, ReadError, Reader};
use tokio::sync::Notify;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::{MissedTickBehavior, interval};

use crate::api::run_blocking;
use crate::driver::{Clock, Handle};

/// The log keeps a message in memory for 2 s, or for 1 s of peak traffic. A query wakes the service before this interval.
const UPDATE_INTERVAL: Duration = Duration::from_millis(250);
/// A larger step of the wall clock changes which entries have expired by more than the resolution of the header `Date`.
const MAX_CLOCK_STEP: Duration = Duration::from_secs(1);

pub struct StateService {
    pub state: CurrentState,
    /// The engine starts at most one job for its own fetch, and one for other members.
    jobs: UnboundedReceiver<StateJob>,
    wake_signal: Arc<Notify>,
    clock: Clock,
}

impl StateService {
    pub fn new(reader: &Reader, engine: &mut Engine, clock: Clock) -> Self {
        let (wake_signal, (sender, jobs)) = (Arc::new(Notify::new()), unbounded_channel());
        let (state, shared_signal) = (CurrentState::open(reader, engine.rosters().clone()), wake_signal.clone());
        let state = state.with_writer(move || shared_signal.notify_one());
        let store = EngineStateStore(state.clone(), move |job| _ = sender.send(job));
        engine.attach_state_store(Box::new(store), Box::new(BatchVerifier::new(rand::random())));
        Self { state, jobs, wake_signal, clock }
    }

    /// Uses one blocking thread at a time, and ends with the engine.
    pub async fn run_jobs(mut self, handle: Handle) {
        let mut timer = interval(UPDATE_INTERVAL);
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut clock_offset = None;
        loop {
            let (state, now) = (self.state.clone(), self.clock.now());
            let offset = i128::from(now.unix_micros) - now.monotonic.as_micros() as i128;
            if clock_offset
                .replace(offset)
                .is_some_and(|previous: i128| previous.abs_diff(offset) > MAX_CLOCK_STEP.as_micros())
            {
                state.outdate_followers();
            }
            tokio::select! {
                job = self.jobs.recv() => {
                    let (Some(job), unix_micros) = (job, self.clock.now().unix_micros) else { return };
                    let result = run_blocking(move || state.run_job(job, unix_micros)).await;
                    _ = handle.call(move |event_loop| event_loop.engine().handle_state_result(result)).await;
                }
                _ = timer.tick() => apply_log(state, &handle).await,
                () = self.wake_signal.notified() => apply_log(state, &handle).await,
                () = handle.wait_for_postponed_flush() => apply_log(state, &handle).await,
            }
        }
    }
}

async fn apply_log(state: CurrentState, handle: &Handle) {
    let error = run_blocking(move || state.apply_log()).await.err();
    // The log reports its own failure, and repairs its damaged messages.
    let error = error.filter(|error| !matches!(error, ReadError::Damaged(_)) && handle.get_storage_error().is_none());
    let detail = error.map(|error| {
        format!(
            "the current state cannot be updated: {error}; if a *.state file stays unreadable, stop the node and move \
             all *.state files out of data_directory, so that it fetches the entries from its peers"
        )
    });
    handle.set_problem("current_state", detail);
}
