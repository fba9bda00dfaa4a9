//! Publishes through the request logic of the HTTP API, and follows each update in the outbox.
//!
//! A publication with an even index waits for `saved`, and is repeated after a crash. One with an odd index has
//! `timeout_ms=0` and `queue=true`, and after a crash its client only looks it up.
//!
//! An *irregular* client also sends its retries in reverse order, and gives each [`Irregularity`] to some publications.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use nuhaven_node::publishing::{PublishOutcome, PublishRequests};
use nuhaven_oracle::{Exchange, Failure, Id, Response};
use nuhaven_proto::engine::{
    Deletion, Engine, Event, FailureCause, Link, PublishError, PublishRequest, UpdateState, UpdateStatus,
};
use nuhaven_proto::message::{Header, OutboxId};
use nuhaven_proto::types::{KeyHash, MessageId, Now};
use rustc_hash::FxHashMap;

use crate::checker::{Promise, Violations};
use crate::scenario::{format_content_type, parse_content_type};
use crate::simulator::attributes::UpdateAttributes;
use crate::simulator::environment::Environment;
use crate::simulator::state::StateService;
use crate::simulator::time::{MILLISECOND, Nanos, to_nanos};

const RETRY_INTERVAL: Nanos = 100 * MILLISECOND;
/// The API's default.
const SAVE_TIMEOUT: Duration = Duration::from_secs(10);

/// One iteration of a node's process.
pub struct Call<'a> {
    pub environment: &'a Environment,
    pub time: Nanos,
    pub now: Now,
    pub engine: &'a mut Engine,
    pub state: Option<&'a StateService>,
    pub exchanges: &'a mut Vec<Exchange>,
    pub violations: &'a mut Violations,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Unsent,
    /// Holds the time of the request.
    Requested(Duration),
    Accepted(OutboxId),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Irregularity {
    /// If it is queued, it is deleted, and then repeated with its `first_attempt`.
    Deleted,
    CitesFirstOwnUpdate,
    CitesOutboxId,
}

fn get_irregularity(environment: &Environment, index: u32) -> Option<Irregularity> {
    use Irregularity::*;
    // The modulus is odd, so each one meets both kinds of request.
    let irregularity = [Deleted, CitesFirstOwnUpdate, CitesOutboxId].get(index as usize % 7).copied();
    irregularity.filter(|_| environment.options.has_irregular_clients)
}

/// What a retry repeats.
struct FirstAttempt {
    /// `None` if the next request counts as the first.
    unix_micros: Option<u64>,
    link_ids: Vec<MessageId>,
}

#[derive(Default)]
pub struct Publisher {
    /// Publications that are not due yet.
    scheduled: VecDeque<u32>,
    /// Publications that are due, and wait for their links or for a retry.
    unsent: BTreeSet<u32>,
    /// Requested publications without a final answer.
    open: BTreeMap<u32, State>,
    first_attempts: FxHashMap<u32, FirstAttempt>,
    publications_by_key: FxHashMap<KeyHash, u32>,
    /// Publications whose state in the outbox may have changed.
    changed: BTreeSet<u32>,
    /// Results of lookups that are not durable yet.
    statuses: Vec<(u32, UpdateStatus)>,
    /// A crash makes the client repeat this request, as if it had lost the response.
    last_saved: Option<u32>,
    last_refusal: Option<PublishError>,
    retry_at: Option<Nanos>,
    requests: PublishRequests<u32>,
    /// For each publication, its catalog index once this client has received it.
    received: Vec<Option<u32>>,
    last_byzantine_id: Option<MessageId>,
    first_saved_id: Option<MessageId>,
    /// The outbox id of the last queued update that the client never deletes.
    last_outbox_id: Option<OutboxId>,
    /// The deletions that are not durable yet, each with its batch.
    deletions: Vec<(u32, Deletion, u64)>,
}

impl Publisher {
    pub fn new(scheduled: VecDeque<u32>) -> Self {
        Self { scheduled, ..Self::default() }
    }

    pub fn describe_unconfirmed(&self) -> impl Iterator<Item = String> {
        self.open.iter().map(|(index, state)| match (state, &self.last_refusal) {
            (State::Accepted(_), _) => format!("publication {index}, which it has accepted"),
            (_, None) => format!("publication {index}"),
            (_, Some(error)) => format!("publication {index}; its last refusal was: {error}"),
        })
    }

    pub fn is_idle(&self, environment: &Environment) -> bool {
        self.open.is_empty() && self.unsent.iter().all(|index| self.find_link_ids(environment, *index).is_none())
    }

    /// `started_at` is the origin of the process's monotonic clock.
    pub fn next_deadline(&self, environment: &Environment, started_at: Nanos) -> Nanos {
        let scheduled = self.scheduled.front().map(|index| get_due_time(environment, *index));
        let answer_time = self.requests.next_deadline().map(|time| started_at.saturating_add(to_nanos(time)));
        [scheduled, self.retry_at, answer_time].into_iter().flatten().min().unwrap_or(Nanos::MAX)
    }

    pub fn handle_delivery(&mut self, environment: &Environment, original: &Header, catalog_index: u32) {
        if !environment.scenario.is_honest(original.slot().sender.index()) {
            self.last_byzantine_id = Some(original.id());
        } else if let Some(index) = parse_content_type(original.content_type()) {
            self.received.resize(environment.scenario.publications.len(), None);
            self.received[index as usize].get_or_insert(catalog_index);
        }
    }

    pub fn handle_disconnect(&mut self, at: Duration, exchanges: &mut Vec<Exchange>) {
        (self.requests, self.statuses) = Default::default();
        for (index, ..) in std::mem::take(&mut self.deletions) {
            self.request_publication(index);
        }
        for (index, state) in self.open.clone() {
            match state {
                State::Accepted(_) if index % 2 == 1 => _ = self.changed.insert(index),
                State::Requested(_) => {
                    exchanges.push(self.create_exchange(index, at, Response::Lost));
                    self.queue_request(index);
                }
                _ => self.queue_request(index),
            }
        }
        self.last_saved.take().into_iter().for_each(|index| self.queue_request(index));
    }

    /// Call it if the node may have lost what it has accepted.
    pub fn repeat_accepted_requests(&mut self) {
        Vec::from_iter(self.open.keys().copied()).into_iter().for_each(|index| self.request_publication(index));
    }

    /// Sends publication `index` for the first time or again, unless its request is waiting for a response.
    pub fn request_publication(&mut self, index: u32) {
        if !matches!(self.open.get(&index), Some(State::Requested(_))) {
            self.queue_request(index);
        }
    }

    /// Closes the connection of publication `index`, and neither repeats nor follows it.
    pub fn cancel_publication(&mut self, at: Duration, index: u32, exchanges: &mut Vec<Exchange>) {
        exchanges.push(self.create_exchange(index, at, Response::Lost));
        self.requests.retain_connected(|other| *other != index);
        self.scheduled.retain(|other| *other != index);
        self.last_saved.take_if(|other| *other == index);
        self.unsent.remove(&index);
        self.open.remove(&index);
    }

    fn queue_request(&mut self, index: u32) {
        self.unsent.insert(index);
        if self.first_attempts.contains_key(&index) {
            self.open.insert(index, State::Unsent);
        }
    }

    /// Call it before the engine is polled.
    pub fn send_requests(&mut self, call: &mut Call) {
        let (environment, time) = (call.environment, call.time);
        while let Some(index) = self.scheduled.pop_front_if(|index| get_due_time(environment, *index) <= time) {
            self.unsent.insert(index);
        }
        if self.retry_at.is_some_and(|retry_at| time < retry_at) {
            return;
        }
        self.retry_at = None;
        let mut indexes = Vec::from_iter(std::mem::take(&mut self.unsent));
        if environment.options.has_irregular_clients {
            indexes.sort_by_key(|index| Reverse(self.first_attempts.contains_key(index).then_some(*index)));
        }
        for index in indexes {
            if !self.first_attempts.contains_key(&index) {
                let Some(mut link_ids) = self.find_link_ids(environment, index) else {
                    self.unsent.insert(index);
                    continue;
                };
                let own_link_id = match get_irregularity(environment, index) {
                    Some(Irregularity::CitesFirstOwnUpdate) => self.first_saved_id,
                    Some(Irregularity::CitesOutboxId) => self.last_outbox_id.map(OutboxId::to_id),
                    _ => None,
                };
                // The workload's links may name the same update.
                link_ids.extend(own_link_id.filter(|_| link_ids.is_empty()));
                self.first_attempts.insert(index, FirstAttempt { unix_micros: None, link_ids });
            }
            let attempt = self.first_attempts.get_mut(&index).expect("it was just inserted");
            let first_attempt_micros = attempt.unix_micros;
            attempt.unix_micros.get_or_insert(call.now.unix_micros);
            let content_type = format_content_type(index);
            let request = PublishRequest {
                key_hash: KeyHash::from_key(content_type.as_bytes()),
                links: self.first_attempts[&index]
                    .link_ids
                    .iter()
                    .map(|&id| Link { id, update: call.state.and_then(|state| state.find_pruned_entry(id)) })
                    .collect(),
                content_type,
                attributes: UpdateAttributes::generate(environment, index).encode(),
                payload: environment.scenario.generate_payload(index),
                first_attempt_micros,
                may_queue: index % 2 == 1,
                ..PublishRequest::default()
            };
            self.open.insert(index, State::Requested(environment.to_schedule_time(time)));
            self.publications_by_key.insert(request.key_hash, index);
            let timeout = if request.may_queue { Duration::ZERO } else { SAVE_TIMEOUT };
            self.requests.submit(call.engine, call.now, request, timeout, index);
        }
    }

    pub fn handle_event(&mut self, engine: &mut Engine, event: &Event) {
        self.requests.handle_event(engine, event);
        if let Event::UpdateChanged(status) = event {
            self.changed.extend(self.publications_by_key.get(&status.outbox_id.key_hash));
        }
    }

    /// Call it after the events of a poll.
    pub fn read_responses(&mut self, call: &mut Call) {
        for (index, outcome) in self.requests.poll_outcomes(call.engine, call.now) {
            match outcome {
                PublishOutcome::Accepted(status) => self.record_status(call, index, status),
                PublishOutcome::Refused(error) => self.record_refusal(call, index, &error),
                PublishOutcome::StorageFailed => {
                    self.record_response(call, index, Response::Refused, Some(State::Unsent))
                }
                PublishOutcome::Unknown => self.record_response(call, index, Response::Lost, Some(State::Unsent)),
            }
        }
        if self.retry_at.is_none() {
            self.look_up_changed_updates(call);
        }
        let durable_batch = call.engine.durable_batch();
        for (index, deletion, _) in Vec::from_iter(self.deletions.extract_if(.., |(.., batch)| *batch <= durable_batch))
        {
            self.record_response(call, index, to_deletion_response(deletion), Some(State::Unsent));
        }
        for (index, status) in Vec::from_iter(self.statuses.extract_if(.., |(_, status)| status.batch <= durable_batch))
        {
            if matches!(self.open.get(&index), Some(State::Accepted(_))) {
                self.record_status(call, index, status);
            }
        }
    }

    fn look_up_changed_updates(&mut self, call: &mut Call) {
        for index in std::mem::take(&mut self.changed) {
            match self.open.get(&index).copied() {
                Some(State::Accepted(outbox_id)) => match call.engine.find_own_update(outbox_id.to_id()) {
                    Ok(Some(status)) => self.statuses.push((index, status)),
                    Ok(None) => self.record_response(call, index, Response::Failed(Failure::OutcomeUnknown), None),
                    Err(_) => self.repeat_lookup(call, index),
                },
                Some(State::Requested(_)) => _ = self.changed.insert(index),
                Some(State::Unsent) | None => {}
            }
        }
    }

    fn repeat_lookup(&mut self, call: &Call, index: u32) {
        self.changed.insert(index);
        self.retry_at = Some(call.time + RETRY_INTERVAL);
    }

    fn record_status(&mut self, call: &mut Call, index: u32, status: UpdateStatus) {
        let id = Id(status.reference.map_or_else(|| status.outbox_id.to_id(), |reference| reference.id).0);
        let accepted = Some(State::Accepted(status.outbox_id));
        let (response, next_state) = match status.state {
            UpdateState::Queued => (Response::Queued(id), accepted),
            UpdateState::Pending => (Response::Pending(id), accepted),
            UpdateState::Saved => {
                self.last_saved = Some(index);
                self.first_saved_id.get_or_insert(MessageId(id.0));
                (Response::Saved(id), None)
            }
            UpdateState::Failed(_) if status.is_provisional => {
                self.repeat_lookup(call, index);
                (Response::Lost, accepted)
            }
            // A request without `first_attempt` replaces a failed update. It is a new update if the key has expired.
            UpdateState::Failed(FailureCause::Overtaken) if !call.environment.is_pruning() => {
                self.first_attempts.entry(index).and_modify(|attempt| attempt.unix_micros = None);
                (Response::Failed(Failure::OutcomeUnknown), Some(State::Unsent))
            }
            UpdateState::Failed(FailureCause::Overtaken | FailureCause::UnknownOutcome) => {
                (Response::Failed(Failure::OutcomeUnknown), None)
            }
            UpdateState::Failed(FailureCause::LostLink(_) | FailureCause::UnknownLink(_)) => {
                (Response::Failed(Failure::UnknownLink), None)
            }
            UpdateState::Failed(FailureCause::StateFull) => (Response::Failed(Failure::StateFull), None),
            UpdateState::Failed(_) => (Response::Failed(Failure::Other), None),
        };
        self.record_response(call, index, response, next_state);
        if status.state != UpdateState::Queued {
            return;
        }
        if get_irregularity(call.environment, index) != Some(Irregularity::Deleted) {
            self.last_outbox_id = Some(status.outbox_id);
        } else if let Some((deletion, batch)) = call.engine.delete_update(status.outbox_id) {
            self.deletions.push((index, deletion, batch));
            self.open.insert(index, State::Unsent);
        }
    }

    fn record_refusal(&mut self, call: &mut Call, index: u32, error: &PublishError) {
        self.last_refusal = Some(error.clone());
        let (response, next_state) = match error {
            PublishError::Invalid(_) | PublishError::Equivocated | PublishError::KeyReused(_) => {
                let node = call.environment.scenario.publications[index as usize].node;
                call.violations
                    .add(Promise::Liveness, format_args!("node {node} refused publication {index}: {error}"));
                (Response::Rejected, None)
            }
            PublishError::Deleted(deletion) => (to_deletion_response(*deletion), None),
            // A cited outbox id may have failed or been lost with the disk.
            PublishError::UnknownLink(id) if call.environment.is_pruning() || OutboxId::parse(*id).is_some() => {
                (Response::Failed(Failure::UnknownLink), None)
            }
            PublishError::StateFull { .. } => (Response::Failed(Failure::StateFull), None),
            PublishError::OutcomeUnknown { .. } => (Response::Failed(Failure::OutcomeUnknown), None),
            _ => (Response::Refused, Some(State::Unsent)),
        };
        self.record_response(call, index, response, next_state);
    }

    /// A `next_state` of `None` ends the client's interest in the publication.
    fn record_response(&mut self, call: &mut Call, index: u32, response: Response, next_state: Option<State>) {
        // The requests of this iteration were sent before its responses.
        let end = call.environment.to_schedule_time(call.time) + Duration::from_nanos(1);
        tracing::debug!(publication = index, ?response);
        call.exchanges.push(self.create_exchange(index, end, response));
        match next_state {
            Some(state) => self.open.insert(index, state),
            None => self.open.remove(&index),
        };
        if next_state == Some(State::Unsent) {
            self.unsent.insert(index);
            self.retry_at = Some(call.time + RETRY_INTERVAL);
        }
    }

    /// Describes the request that waits for a response, or else a lookup.
    fn create_exchange(&self, update: u32, end: Duration, response: Response) -> Exchange {
        let Some(&State::Requested(start)) = self.open.get(&update) else {
            return Exchange { update, links: None, start: end, end, response };
        };
        let links = Some(self.first_attempts[&update].link_ids.iter().map(|id| Id(id.0)).collect());
        Exchange { update, links, start, end, response }
    }

    /// Returns `None` until this client has received every link of publication `index`.
    fn find_link_ids(&self, environment: &Environment, index: u32) -> Option<Vec<MessageId>> {
        let publication = &environment.scenario.publications[index as usize];
        let find_id = |link: &u32| {
            let catalog_index = (*self.received.get(*link as usize)?)?;
            Some(MessageId(environment.catalog.read().messages()[catalog_index as usize].id.0))
        };
        let byzantine_id = self.last_byzantine_id.filter(|_| publication.cites_byzantine);
        publication.links.iter().map(find_id).chain(byzantine_id.map(Some)).collect()
    }
}

fn to_deletion_response(deletion: Deletion) -> Response {
    Response::Failed(if deletion == Deletion::NeverSent { Failure::Deleted } else { Failure::DeletedMaybeSent })
}

fn get_due_time(environment: &Environment, index: u32) -> Nanos {
    environment.origin + to_nanos(environment.scenario.publications[index as usize].at)
}
