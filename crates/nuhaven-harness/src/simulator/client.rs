//! An honest node's client: it publishes its share of the workload and follows the delivery log.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use nuhaven_oracle::{Exchange, Failure, Id, Log, NEVER, NodeHistory, Response, SignedMessage};
use nuhaven_proto::engine::{Engine, Event, FailedUpdate, PublishError, PublishState, Published};
use nuhaven_proto::message::{Content, Header};
use nuhaven_proto::storage::{FailureCause, Gap};
use nuhaven_proto::types::{Class, KeyHash, MessageId, MessageRef, Slot, Transmit};
use nuhaven_store::{Cursor, Delivery, EntryBody, ReadError, ReadOptions, Reader};

use super::environment::Environment;
use super::time::{MILLISECOND, Nanos, to_nanos};
use crate::checker::{Promise, Violations};
use crate::history::{convert_header, convert_notes, get_reference, record_gap};
use crate::scenario::{format_content_type, parse_content_type};

const RETRY_INTERVAL: Nanos = 100 * MILLISECOND;
/// Above this size, clients read delivery records without payloads.
const MAX_NODE_COUNT_WITH_PAYLOADS: usize = 300;

struct Request {
    publication: u32,
    /// Fixed at the first attempt, so that a retry has the same content.
    content: Option<Content>,
    /// The index of the last attempt in the history.
    exchange_index: usize,
}

#[derive(Default)]
pub struct Client {
    pub history: NodeHistory,
    /// Publications that are not due yet.
    scheduled: VecDeque<u32>,
    /// Requests that are due and that the running process has not accepted.
    waiting: Vec<Request>,
    retry_at: Option<Nanos>,
    pending: BTreeMap<MessageId, (Request, Published)>,
    /// Requests that were answered as pending. They must be delivered without a retry unless the disk fails.
    accepted: Vec<Request>,
    cursor: Option<Cursor>,
    /// The cursor at the time of the data directory's snapshot.
    snapshot_cursor: Option<Cursor>,
    snapshot_log: Log,
    has_damaged_disk: bool,
    signed_ids: BTreeSet<MessageId>,
    /// The unconfirmed publications at that time, and those of them that a rollback has restored and that have not failed.
    snapshot_publications: BTreeSet<u32>,
    restored_publications: BTreeSet<u32>,
    /// For each publication, the catalog index of the first copy that this client received.
    versions: Vec<Option<u32>>,
    last_byzantine: Option<MessageRef>,
}

impl Client {
    pub fn new(node: usize, scheduled: VecDeque<u32>) -> Self {
        Self { history: NodeHistory::new(node), scheduled, ..Self::default() }
    }

    /// The publications whose links this client has received and that its node has not confirmed.
    pub fn iter_unconfirmed(&self) -> impl Iterator<Item = u32> {
        let requests = self.waiting.iter().chain(self.pending.values().map(|(request, _)| request));
        requests.filter(|request| request.content.is_some()).map(|request| request.publication)
    }

    pub fn next_deadline(&self, environment: &Environment) -> Nanos {
        let scheduled = self.scheduled.front().map(|index| Self::get_due_time(environment, *index));
        scheduled.unwrap_or(Nanos::MAX).min(self.retry_at.unwrap_or(Nanos::MAX))
    }

    /// Queues the unconfirmed requests for a retry under their idempotency keys, except half of the durable ones.
    pub fn handle_disconnect(&mut self, durable_batch: u64) {
        for (request, published) in std::mem::take(&mut self.pending).into_values() {
            let is_accepted =
                published.batch <= durable_batch && request.publication % 2 == 1 && !self.has_damaged_disk;
            if is_accepted { &mut self.accepted } else { &mut self.waiting }.push(request);
        }
        self.waiting.sort_by_key(|request| request.publication);
    }

    pub fn handle_disk_damage(&mut self) {
        self.has_damaged_disk = true;
        self.waiting.append(&mut self.accepted);
    }

    pub fn take_snapshot(&mut self) {
        self.snapshot_cursor = self.cursor;
        let accepted = self.accepted.iter().map(|request| request.publication);
        self.snapshot_publications = self.iter_unconfirmed().chain(accepted).collect();
        self.snapshot_log = self.history.log.clone();
    }

    pub fn restore_snapshot(&mut self, at: Duration) {
        self.cursor = self.snapshot_cursor;
        self.restored_publications = self.snapshot_publications.clone();
        self.waiting.append(&mut self.accepted);
        self.history.replace_log(at, self.snapshot_log.clone());
    }

    pub fn handle_wipe(&mut self, at: Duration) {
        self.cursor = None;
        self.restored_publications.clear();
        self.waiting.append(&mut self.accepted);
        self.history.replace_log(at, Log::default());
    }

    pub fn publish_due(
        &mut self,
        now: Nanos,
        environment: &Environment,
        violations: &mut Violations,
        mut publish: impl FnMut(Content) -> Result<Published, PublishError>,
    ) {
        while let Some(index) = self.scheduled.pop_front_if(|index| Self::get_due_time(environment, *index) <= now) {
            self.waiting.push(Request { publication: index, content: None, exchange_index: 0 });
        }
        if self.retry_at.is_some_and(|retry_at| now < retry_at) {
            return;
        }
        self.retry_at = None;
        for mut request in std::mem::take(&mut self.waiting) {
            request.content = request.content.or_else(|| self.create_content(environment, request.publication));
            let result = request.content.clone().map(&mut publish);
            if let (Some(result), Some(content)) = (&result, &request.content) {
                // The engine has ordered the request by now. Its response follows once that is durable.
                let (at, update) = (environment.to_schedule_time(now), request.publication);
                let links = Some(content.links.iter().map(|link| Id(link.id.0)).collect());
                let response = if result.is_ok() { Response::Lost } else { Response::Refused };
                request.exchange_index = self.history.exchanges.len();
                self.history.exchanges.push(Exchange { update, links, start: at, end: at, response });
            }
            match result {
                Some(Ok(published)) if published.state != PublishState::Restored => {
                    self.pending.insert(published.reference.id, (request, published));
                }
                None => self.waiting.push(request),
                Some(Err(
                    error @ (PublishError::Invalid(_)
                    | PublishError::Equivocated
                    | PublishError::KeyReused(_)
                    | PublishError::UnverifiableRetry { .. }),
                )) => {
                    let (node, index) = (self.history.node, request.publication);
                    violations.add(Promise::Liveness, format_args!("node {node} refused publication {index}: {error}"));
                }
                Some(_) => {
                    self.retry_at = Some(now + RETRY_INTERVAL);
                    self.waiting.push(request);
                }
            }
        }
    }

    pub fn handle_event(&mut self, at: Duration, event: &Event) {
        match event {
            Event::Delivered(header) => {
                if let Some((request, _)) = self.pending.remove(&header.id()) {
                    self.record_lookup(at, request.publication, Response::Saved(Id(header.id().0)));
                }
            }
            Event::Replaced { old, new } => {
                if let Some((request, _)) = self.pending.remove(old) {
                    self.pending.insert(new.reference.id, (request, *new));
                }
            }
            Event::Failed(update) => self.handle_failure(at, update),
            Event::RosterChanged(_) => {}
        }
    }

    /// A restored pending update may fail once, because the node's other data directory may have sent it or newer ones.
    /// The client publishes it again, unless its outcome is pruned. Every other failure leaves its request unconfirmed.
    fn handle_failure(&mut self, at: Duration, update: &FailedUpdate) {
        let has_key =
            |request: &Request| request.content.as_ref().is_some_and(|content| content.key_hash == update.key_hash);
        let is_expected = matches!(update.cause, FailureCause::Overtaken | FailureCause::UnknownOutcome);
        let mut is_restored = |request: &Request| {
            is_expected && has_key(request) && self.restored_publications.remove(&request.publication)
        };
        let mut requests = Vec::from_iter(self.accepted.extract_if(.., |request| is_restored(request)));
        let pending = self.pending.extract_if(.., |_, (request, _)| is_restored(request));
        requests.extend(pending.map(|(_, (request, _))| request));
        for request in &requests {
            self.record_lookup(at, request.publication, Response::Failed(Failure::OutcomeUnknown));
        }
        if update.cause == FailureCause::Overtaken {
            self.waiting.append(&mut requests);
            self.waiting.sort_by_key(|request| request.publication);
        }
    }

    /// Records the responses to the requests whose state is durable.
    pub fn confirm_requests(&mut self, at: Duration, engine: &Engine) {
        let is_durable = |published: &Published| published.batch <= engine.durable_batch();
        for (id, (request, _)) in self.pending.iter().filter(|(_, (_, published))| is_durable(published)) {
            let response = &mut self.history.exchanges[request.exchange_index].response;
            if *response == Response::Lost {
                *response = Response::Pending(Id(id.0));
            }
        }
        let is_saved = |published: &Published| published.state == PublishState::Saved && is_durable(published);
        for (id, (request, _)) in Vec::from_iter(self.pending.extract_if(.., |_, (_, published)| is_saved(published))) {
            self.history.exchanges[request.exchange_index].response = Response::Lost;
            self.record_lookup(at, request.publication, Response::Saved(Id(id.0)));
        }
    }

    /// Records each own message the first time that the node sends it.
    pub fn observe_transmit(&mut self, at: Duration, transmit: &Transmit) {
        if transmit.class == Class::Inject
            && let Ok(header) = Header::decode(transmit.bytes.clone())
            && header.slot().sender.index() == self.history.node
            && self.signed_ids.insert(header.id())
        {
            let message = convert_header(&header);
            let signed = SignedMessage { at, seq: message.origin_seq, id: message.id, update: message.update };
            self.history.signed_messages.push(signed);
        }
    }

    fn record_lookup(&mut self, at: Duration, update: u32, response: Response) {
        self.history.exchanges.push(Exchange { update, links: None, start: at, end: at, response });
    }

    pub fn is_cursor_pruned(&self, reader: &Reader) -> bool {
        self.cursor.is_some_and(|cursor| cursor.position() < reader.get_oldest_cursor().position())
    }

    /// Reads the delivery log from the last cursor to its end, or to a message that waits for a repair.
    pub fn read_log(&mut self, at: Duration, environment: &Environment, reader: &Reader, violations: &mut Violations) {
        let with_payload = environment.scenario.node_count() <= MAX_NODE_COUNT_WITH_PAYLOADS;
        let mut cursor = self.cursor.unwrap_or_else(|| reader.get_oldest_cursor());
        let _follower = reader.register_follower(cursor);
        while cursor != reader.get_end_cursor() {
            let entries = match reader.read_entries(cursor, ReadOptions { with_payload, ..ReadOptions::default() }) {
                Ok(entries) if !entries.is_empty() => entries,
                Ok(_) | Err(ReadError::Damaged(_)) => return,
                Err(error) => {
                    let node = self.history.node;
                    violations.add(
                        Promise::Durability,
                        format_args!("node {node} rejects cursor {cursor} at {at:.3?}: {error}"),
                    );
                    return;
                }
            };
            for entry in entries {
                cursor = entry.cursor;
                match entry.body {
                    EntryBody::Delivery(delivery) => self.record_delivery(at, environment, delivery, violations),
                    EntryBody::Gap(gap) => {
                        // The network has delivered and pruned these. Their requests end as pending.
                        self.pending.retain(|_, (_, published)| !contains_slot(&gap, published.reference.slot));
                        record_gap(&mut self.history.log, at, &gap);
                    }
                }
            }
            self.cursor = Some(cursor);
        }
    }

    pub fn record_oldest_retained(&mut self, at: Duration, reader: &Reader) {
        let options = ReadOptions { max_count: 16, with_payload: false, ..ReadOptions::default() };
        let entries = reader.read_entries(reader.get_oldest_cursor(), options).unwrap_or_default();
        self.history.oldest_retained.extend(entries.iter().find_map(|entry| match &entry.body {
            EntryBody::Delivery(delivery) => Some((at, Id(delivery.header.id().0))),
            _ => None,
        }));
    }

    /// Whether every request is delivered here, and the log holds every message that any client has read.
    pub fn has_converged(&self, environment: &Environment) -> bool {
        let is_received =
            |request: &Request| self.versions.get(request.publication as usize).is_some_and(Option::is_some);
        self.iter_unconfirmed().next().is_none()
            && self.waiting.iter().all(|request| self.create_content(environment, request.publication).is_none())
            && self.accepted.iter().all(is_received)
            && self.has_all_messages(environment)
    }

    /// Whether the log holds every message of the catalog, as a delivery or inside a gap.
    fn has_all_messages(&self, environment: &Environment) -> bool {
        let catalog = environment.catalog.read();
        let log = &self.history.log;
        log.deliveries.len() >= catalog.messages().len()
            || (!log.gaps.is_empty() && !log.list_receipt_times(&catalog).contains(&NEVER))
    }

    fn record_delivery(
        &mut self,
        at: Duration,
        environment: &Environment,
        delivery: Delivery,
        violations: &mut Violations,
    ) {
        let Delivery { header, payload, notes } = delivery;
        if payload.is_some_and(|payload| blake3::hash(&payload) != header.payload_hash()) {
            let (node, id) = (self.history.node, header.id());
            violations.add(Promise::Authenticity, format_args!("node {node} served {id} with another payload"));
        }
        let version = Self::intern_header(environment, &header);
        self.history.log.record_delivery(at, version, convert_notes(&header, &notes));
        if !environment.scenario.is_honest(header.slot().sender.index()) {
            self.last_byzantine = Some(header.reference());
        } else if let Some(index) = parse_content_type(header.content_type()) {
            self.versions.resize(environment.scenario.publications.len(), None);
            self.versions[index as usize].get_or_insert(version);
        }
    }

    fn intern_header(environment: &Environment, header: &Header) -> u32 {
        // The store computes the id from the header's bytes, so a known id has known fields, except for the signature.
        let catalog = environment.catalog.read();
        let has_same_signature = |index: &u32| catalog.messages()[*index as usize].signature == header.signature();
        let known_index = catalog.find_index(&Id(header.id().0)).filter(has_same_signature);
        drop(catalog);
        known_index.unwrap_or_else(|| environment.catalog.write().intern(convert_header(header)))
    }

    /// Returns `None` until this client has received every link of publication `index`.
    fn create_content(&self, environment: &Environment, index: u32) -> Option<Content> {
        let publication = &environment.scenario.publications[index as usize];
        let versions = publication.links.iter().map(|link| *self.versions.get(*link as usize)?);
        let versions = versions.collect::<Option<Vec<_>>>()?;
        let catalog = environment.catalog.read();
        let links = versions.iter().map(|version| &catalog.messages()[*version as usize]);
        let links = links.map(get_reference);
        let content_type = format_content_type(index);
        Some(Content {
            links: links.chain(self.last_byzantine.filter(|_| publication.cites_byzantine)).collect(),
            key_hash: KeyHash::from_key(content_type.as_bytes()),
            content_type,
            payload: environment.scenario.generate_payload(index),
            ..Content::default()
        })
    }

    fn get_due_time(environment: &Environment, index: u32) -> Nanos {
        environment.origin + to_nanos(environment.scenario.publications[index as usize].at)
    }
}

fn contains_slot(gap: &Gap, slot: Slot) -> bool {
    (gap.last.with_index(gap.first_index)..=gap.last).contains(&slot)
}
