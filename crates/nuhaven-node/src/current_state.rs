//! Keeps the current state up with the log, and runs the jobs that the engine starts for it.

use std::time::Duration;

use nuhaven_proto::current_state::StateJob;
use nuhaven_proto::engine::Engine;
use nuhaven_proto::verify::BatchVerifier;
use nuhaven_store::{CurrentState, EngineStateStore, Reader};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::{MissedTickBehavior, interval};

use crate::api::run_blocking;
use crate::driver::{Clock, Handle};

/// The log keeps a message in memory for 2 s, or for 1 s of peak traffic. A query does not wait for this interval.
const UPDATE_INTERVAL: Duration = Duration::from_millis(250);

pub struct StateService {
    pub state: CurrentState,
    /// The engine starts at most one job for its own fetch, and one for other members.
    jobs: UnboundedReceiver<StateJob>,
    clock: Clock,
}

impl StateService {
    pub fn new(reader: &Reader, engine: &mut Engine, clock: Clock) -> Self {
        let (state, (sender, jobs)) = (CurrentState::open(reader, engine.rosters().clone()), unbounded_channel());
        let store = EngineStateStore(state.clone(), move |job| _ = sender.send(job));
        engine.attach_state_store(Box::new(store), Box::new(BatchVerifier::new(rand::random())));
        Self { state, jobs, clock }
    }

    /// Uses one blocking thread at a time, and ends with the engine.
    pub async fn run_jobs(mut self, handle: Handle) {
        let mut timer = interval(UPDATE_INTERVAL);
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let state = self.state.clone();
            tokio::select! {
                job = self.jobs.recv() => {
                    let (Some(job), unix_micros) = (job, self.clock.now().unix_micros) else { return };
                    let result = run_blocking(move || state.run_job(job, unix_micros)).await;
                    _ = handle.call(move |event_loop| event_loop.engine().handle_state_result(result)).await;
                }
                _ = timer.tick() => {
                    let error = run_blocking(move || state.apply_log()).await.err();
                    // The log reports its own failure, and repairs its damaged messages.
                    let error = error.filter(|error| !error.is_retryable() && handle.get_storage_error().is_none());
                    let detail = error.map(|error| format!("the current state cannot be updated: {error}"));
                    handle.set_problem("current_state", detail);
                }
            }
        }
    }
}
