//! Drives a node's current state like the daemon's state service, and reads it like a client.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, channel};

use nuhaven_oracle::{Id, Log, StateAnswer};
use nuhaven_proto::current_state::{StateJob, StateJobResult};
use nuhaven_proto::engine::{Engine, NodeState};
use nuhaven_proto::types::{MessageId, MessageRef, Now};
use nuhaven_store::{CurrentState, EngineStateStore, Filter, ReadError, Reader};

use super::environment::Environment;
use super::false_listings::FalseListings;
use super::node::Node;
use super::time::{MILLISECOND, Nanos, to_unix_micros};
use super::verifier::MeteredVerifier;
use crate::checker::Promise;

/// As in the daemon.
const UPDATE_INTERVAL: Nanos = 250 * MILLISECOND;

pub struct StateService {
    reader: Reader,
    /// It sets `is_woken` where the daemon wakes its writing thread.
    engine_state: CurrentState,
    /// The same state without a writer to wait for, which would be this thread.
    query_state: CurrentState,
    is_woken: Arc<AtomicBool>,
    jobs: std::sync::Mutex<Receiver<StateJob>>,
    /// The results that the engine has not been told of.
    pub results: Vec<StateJobResult>,
    update_at: Nanos,
    /// Present at a Byzantine node.
    false_listings: Option<FalseListings>,
    /// The position, generation and entry count of the last recorded answer.
    recorded_selection: Option<(u64, u64, usize)>,
}

impl StateService {
    pub fn new(reader: &Reader, engine: &mut Engine, verifier: MeteredVerifier) -> Self {
        let query_state = CurrentState::open(reader, engine.rosters().clone());
        let (is_woken, (sender, jobs)) = (Arc::new(AtomicBool::new(false)), channel());
        let shared_flag = is_woken.clone();
        let engine_state = query_state.clone().with_writer(move || shared_flag.store(true, Ordering::Relaxed));
        let store = EngineStateStore(engine_state.clone(), move |job| _ = sender.send(job));
        engine.attach_state_store(Box::new(store), Box::new(verifier));
        let (jobs, results) = (jobs.into(), Vec::new());
        Self {
            reader: reader.clone(),
            engine_state,
            query_state,
            is_woken,
            jobs,
            results,
            update_at: 0,
            false_listings: None,
            recorded_selection: None,
        }
    }

    /// The HTTP API resolves a link to such an entry before it passes the request to the engine.
    pub fn find_pruned_entry(&self, id: MessageId) -> Option<MessageRef> {
        self.query_state.find_by_id(id).filter(|_| matches!(self.reader.find_by_id(id), Ok(None)))
    }

    /// Runs the engine's jobs, and applies the log if that is due. Returns whether it has applied the log.
    fn run_jobs(&mut self, time: Nanos, now: Now) -> Result<bool, ReadError> {
        let jobs = self.jobs.get_mut().expect("no thread locks it").try_iter();
        self.false_listings.iter_mut().for_each(|listings| listings.read_log(&self.reader));
        self.results.extend(jobs.map(|job| match (job, &self.false_listings) {
            (StateJob::Answer(request), Some(listings)) => {
                StateJobResult::Answered(Some(listings.answer_request(&request)))
            }
            (job, _) => self.engine_state.run_job(job, now.unix_micros),
        }));
        if !self.is_woken.swap(false, Ordering::Relaxed) && time < self.update_at {
            return Ok(false);
        }
        self.update_at = time + UPDATE_INTERVAL;
        match self.engine_state.apply_log().and_then(|()| self.query_state.apply_log()) {
            // The log repairs its damaged messages.
            Err(ReadError::Damaged(_)) => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Queries the whole state, and records an answer with status 200 that may differ from the previous one. The client of
    /// `log` must be at its end. Returns whether the answer names no honest sender as incomplete.
    fn record_answer(
        &mut self,
        environment: &Environment,
        time: Nanos,
        now: Now,
        engine: &Engine,
        log: &mut Log,
    ) -> bool {
        let filter = Filter::default();
        let Ok(selection) = self.query_state.select_entries(&filter, now.unix_micros, false) else { return false };
        if selection.is_stalled || !selection.incomplete_senders.is_empty() {
            return false;
        }
        let summary = Some((selection.cursor.position(), selection.generation, selection.entries.len()));
        if self.recorded_selection != summary {
            let Ok(entries) = self.query_state.read_entries(&selection.entries, &filter) else { return false };
            self.recorded_selection = summary;
            log.state_answers.push(StateAnswer {
                at: environment.to_schedule_time(time),
                correct_unix_micros: to_unix_micros(time),
                unix_micros: now.unix_micros,
                delivery_count: log.deliveries.len(),
                gap_count: log.gaps.len(),
                roster_version: engine.rosters().current_version().into(),
                entry_ids: entries.iter().map(|(_, delivery)| Id(delivery.header.origin().id.0)).collect(),
                incomplete_senders: selection.partial_senders.iter().map(|sender| sender.index()).collect(),
            });
        }
        !selection.partial_senders.iter().any(|sender| environment.scenario.is_honest(sender.index()))
    }
}

impl Node {
    pub(super) fn run_state_service(&mut self, time: Nanos, environment: &Environment) {
        let Some(process) = &mut self.process else { return };
        let now = process.read_clocks(time, self.clock_offset_micros);
        let Some(service) = &mut process.state_service else { return };
        if self.client.is_none() {
            service.false_listings.get_or_insert_default();
        }
        let result = service.run_jobs(time, now);
        if !service.results.is_empty() {
            process.state.request_iteration(time);
        }
        let Some(client) = &mut self.client else { return };
        let engine = process.protocol.engine();
        match result {
            Ok(true) => {
                let is_current = engine.state() == NodeState::Ready && engine.get_freshness().is_current(now.monotonic);
                // The engine passes an operator's roster to the state in its next iteration, before it confirms that roster.
                client.has_complete_state = is_current
                    && process.unconfirmed_roster.is_none()
                    && client.has_read_log(&process.disk.reader)
                    && service.record_answer(environment, time, now, engine, &mut client.history.log);
            }
            Err(error) if !self.is_disk_full && !process.disk.has_failed => {
                self.violations
                    .add(Promise::Liveness, format_args!("the state of node {} failed: {error}", self.member));
            }
            Ok(false) | Err(_) => {}
        }
    }
}
