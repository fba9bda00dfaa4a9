//! An honest node's client: it publishes its share of the workload and follows the delivery log.

mod publisher;

use std::time::Duration;

use nuhaven_oracle::{Id, Log, NEVER, NodeHistory, SignedMessage, SubjectUpdate};
use nuhaven_proto::message::{AttributeValues, Header};
use nuhaven_proto::storage::Gap;
use nuhaven_proto::types::MessageId;
use nuhaven_store::{Cursor, Delivery, Direction, EntryBody, Filter, Follower, ReadError, ReadOptions, Reader};
pub use publisher::{Call, Publisher};
use rustc_hash::FxHashSet;

use super::environment::Environment;
use crate::checker::{Promise, Violations};
use crate::history::{convert_header, convert_notes, record_gap};

/// Above this size, clients read delivery records without payloads.
const MAX_NODE_COUNT_WITH_PAYLOADS: usize = 300;

/// What a client has read from one data directory.
#[derive(Clone, Default)]
pub struct LogPosition {
    cursor: Option<Cursor>,
    log: Log,
}

pub struct Client {
    pub history: NodeHistory,
    pub publisher: Publisher,
    /// The position at the time of the data directory's snapshot.
    pub snapshot_position: LogPosition,
    /// The last query of the current state has named no honest sender as incomplete.
    pub has_complete_state: bool,
    cursor: Option<Cursor>,
    /// The last cursor at which a read has failed on a damaged record.
    damaged_cursor: Option<Cursor>,
    follower: Option<Follower>,
    signed_ids: FxHashSet<MessageId>,
}

impl Client {
    pub fn new(node: usize, publisher: Publisher) -> Self {
        let (history, snapshot_position) = (NodeHistory::new(node), LogPosition::default());
        Self {
            history,
            publisher,
            snapshot_position,
            has_complete_state: false,
            cursor: None,
            damaged_cursor: None,
            follower: None,
            signed_ids: FxHashSet::default(),
        }
    }

    pub fn get_log_position(&self) -> LogPosition {
        LogPosition { cursor: self.cursor, log: self.history.log.clone() }
    }

    pub fn handle_disconnect(&mut self, at: Duration) {
        self.follower = None;
        self.publisher.handle_disconnect(at, &mut self.history.exchanges);
    }

    /// Continues from `position` in the data directory that has replaced the node's.
    pub fn handle_disk_loss(&mut self, at: Duration, position: LogPosition) {
        self.cursor = position.cursor;
        self.history.replace_log(at, position.log);
        self.publisher.repeat_accepted_requests();
    }

    /// Records each own message the first time that the node sends it.
    pub fn observe_sending(&mut self, at: Duration, header: &Header) {
        if self.signed_ids.insert(header.id()) {
            let (seq, id) = (nuhaven_oracle::Seq(header.slot().seq.0), Id(header.id().0));
            let update = convert_header(header).update.filter(|_| !header.is_carrier());
            let carried_id = header.is_carrier().then(|| Id(header.origin().id.0));
            tracing::debug!(slot = ?header.slot(), origin = ?header.origin(), is_renumbered = header.is_renumbered(), "first send");
            self.history.signed_messages.push(SignedMessage { at, seq, id, update, carried_id });
        }
    }

    pub fn has_read_log(&self, reader: &Reader) -> bool {
        self.cursor.unwrap_or_else(|| reader.get_oldest_cursor()) == reader.get_end_cursor()
    }

    pub fn is_cursor_pruned(&self, reader: &Reader) -> bool {
        self.cursor.is_some_and(|cursor| cursor.position() < reader.get_oldest_cursor().position())
    }

    /// Reads the delivery log from the last cursor to its end, or to a message that waits for a repair.
    pub fn read_log(&mut self, at: Duration, environment: &Environment, reader: &Reader, violations: &mut Violations) {
        let with_payload = environment.scenario.node_count() <= MAX_NODE_COUNT_WITH_PAYLOADS;
        let mut cursor = self.cursor.unwrap_or_else(|| reader.get_oldest_cursor());
        let follower = self.follower.take().unwrap_or_else(|| reader.register_follower(cursor));
        while cursor != reader.get_end_cursor() {
            let (range, options) =
                (cursor..reader.get_end_cursor(), ReadOptions { with_payload, ..ReadOptions::default() });
            let page = match reader.search_entries(range, &Filter::default(), Direction::Forward, options) {
                Ok(page) if page.next != cursor => page,
                Ok(_) => break,
                Err(ReadError::Damaged(_)) => {
                    self.damaged_cursor = Some(cursor);
                    break;
                }
                // The age limit has passed while the client waited for the repair.
                Err(ReadError::Pruned { .. }) if self.damaged_cursor == Some(cursor) => {
                    return self.skip_pruned_records(at, reader);
                }
                Err(error) => {
                    let message =
                        format_args!("node {} rejects cursor {cursor} at {at:.3?}: {error}", self.history.node);
                    violations.add(Promise::Durability, message);
                    break;
                }
            };
            cursor = page.next;
            for entry in page.entries {
                match entry.body {
                    EntryBody::Delivery(delivery) => self.record_delivery(at, environment, delivery, violations),
                    EntryBody::Gap(gap) => {
                        tracing::debug!(?gap);
                        record_gap(&mut self.history.log, at, &gap);
                    }
                }
            }
            self.cursor = Some(cursor);
            follower.advance(cursor);
        }
        self.follower = Some(follower);
    }

    /// Starts a log at the oldest retained record.
    fn skip_pruned_records(&mut self, at: Duration, reader: &Reader) {
        let ((oldest_cursor, pruned_slots), mut log) = (reader.get_pruned_frontier(), Log::default());
        self.history.log.gaps.iter().for_each(|gap| log.record_gap(at, gap.sender, gap.first_seq, gap.last_seq));
        pruned_slots
            .into_iter()
            .for_each(|last| record_gap(&mut log, at, &Gap { first_index: 0, last, last_id: None }));
        log.pruned_gap_count = log.gaps.len();
        self.history.replace_log(at, log);
        self.cursor = Some(oldest_cursor);
    }

    pub fn record_oldest_retained(&mut self, at: Duration, reader: &Reader) {
        let options = ReadOptions { max_count: 16, with_payload: false, ..ReadOptions::default() };
        let entries = reader.read_entries(reader.get_oldest_cursor(), options).unwrap_or_default();
        self.history.oldest_retained.extend(entries.iter().find_map(|entry| match &entry.body {
            EntryBody::Delivery(delivery) => Some((at, Id(delivery.header.origin().id.0))),
            _ => None,
        }));
    }

    /// Whether every request has its final answer, and the log holds every message that any client has read.
    pub fn has_converged(&self, environment: &Environment) -> bool {
        let (log, is_idle) = (&self.history.log, self.publisher.is_idle(environment));
        let catalog = environment.catalog.read();
        is_idle
            && (self.has_complete_state || !environment.options.state)
            && (log.deliveries.len() >= catalog.messages().len()
                || (!log.gaps.is_empty() && !log.list_receipt_times(&catalog).contains(&NEVER)))
    }

    fn record_delivery(
        &mut self,
        at: Duration,
        environment: &Environment,
        delivery: Delivery,
        violations: &mut Violations,
    ) {
        let Delivery { header, payload, notes } = delivery;
        let original = header.to_original();
        if payload.is_some_and(|payload| blake3::hash(&payload) != original.payload_hash()) {
            let (node, id) = (self.history.node, original.id());
            violations.add(Promise::Authenticity, format_args!("node {node} served {id} with another payload"));
        }
        tracing::trace!(slot = ?header.slot(), origin = ?header.origin(), "record");
        let index = intern_original(environment, &original);
        self.history.log.record_delivery(at, index, convert_notes(&header, &notes));
        self.publisher.handle_delivery(environment, &original, index);
    }
}

fn intern_original(environment: &Environment, header: &Header) -> u32 {
    // The store computes the id from the header's bytes, so a known id has known fields, except for the signature.
    let catalog = environment.catalog.read();
    let has_same_signature = |index: &u32| catalog.messages()[*index as usize].signature == header.signature();
    let known_index = catalog.find_index(&Id(header.id().0)).filter(has_same_signature);
    drop(catalog);
    known_index.unwrap_or_else(|| {
        let AttributeValues { subject, cancel: is_cancel, expires_micros, .. } = header.attribute_values();
        if let Some(subject) = subject.filter(|_| !environment.scenario.is_honest(header.slot().sender.index())) {
            let id = Id(header.id().0);
            let update = SubjectUpdate { id: id.to_string(), subject: subject.into(), is_cancel, expires_micros };
            environment.byzantine_subject_updates.write().insert(id, update);
        }
        environment.catalog.write().intern(convert_header(header))
    })
}
