//! This node's updates, from their acceptance until they are stable or deleted. Each is one entry and one blob of the log.
//!
//! The signed ones that have not failed form one chain by `prior`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::api::{FailureCause, Link, UpdateState};
use super::keys::has_stated_digest;
use crate::durability::{EntryKind, Log};
use crate::message::{AttributeValues, Attributes, Header, Message, OutboxId, Priority, RequestDigest};
use crate::recorded::RecordedUpdates;
use crate::storage::{Record, Recovered};
use crate::types::{KeyHash, MessageId, MessageRef, Now, Seq};

/// The number of an update, which ascends in the order of acceptance.
pub type Number = u64;

/// A request without its payload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub key_hash: KeyHash,
    pub bare_key_hash: Option<KeyHash>,
    pub digest: RequestDigest,
    pub links: Vec<Link>,
    pub content_type: String,
    pub attributes: Attributes,
    pub payload_size: usize,
    pub payload_hash: [u8; 32],
    pub timestamp_micros: u64,
    pub first_attempt_micros: Option<u64>,
    /// It is not stored, so after a start it holds for every request whose attributes were derived from the history.
    #[serde(skip)]
    pub has_tentative_attributes: bool,
}

impl Request {
    pub fn is_urgent(&self) -> bool {
        self.attributes.decode().priority == Priority::Urgent
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    Unsigned(Box<Request>),
    Signed(Header),
    /// A signed update of log formats 1 to 5 whose header is unreadable.
    Unreadable(KeyHash, MessageRef),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Update {
    pub body: Body,
    pub failure: Option<FailureCause>,
    /// Otherwise the fence has found it at other members or in the history.
    pub is_from_client: bool,
    /// It is queued, and another data directory may have sent or deleted it. It fails unless the history has its key.
    pub is_overtaken: bool,
    #[serde(skip)]
    pub is_saved: bool,
    /// The batch that makes its state durable.
    #[serde(skip)]
    pub batch: u64,
    /// On the voting clock. `None` if an earlier process has accepted it.
    #[serde(skip)]
    pub accepted_at: Option<Duration>,
    /// The same on the monotonic clock.
    #[serde(skip)]
    pub accepted_at_monotonic: Option<Duration>,
}

impl Update {
    pub fn new(body: Body, is_from_client: bool) -> Self {
        Self {
            body,
            failure: None,
            is_from_client,
            is_overtaken: false,
            is_saved: false,
            batch: 0,
            accepted_at: None,
            accepted_at_monotonic: None,
        }
    }

    pub fn header(&self) -> Option<&Header> {
        if let Body::Signed(header) = &self.body { Some(header) } else { None }
    }

    pub fn request(&self) -> Option<&Request> {
        if let Body::Unsigned(request) = &self.body { Some(request) } else { None }
    }

    pub fn reference(&self) -> Option<MessageRef> {
        match &self.body {
            Body::Unsigned(_) => None,
            Body::Signed(header) => Some(header.reference()),
            Body::Unreadable(_, reference) => Some(*reference),
        }
    }

    pub fn outbox_id(&self) -> OutboxId {
        match &self.body {
            Body::Unsigned(request) => OutboxId::new(request.key_hash, request.digest),
            Body::Signed(header) => OutboxId::from_header(header),
            Body::Unreadable(key_hash, _) => OutboxId::from_key(*key_hash),
        }
    }

    pub fn timestamp_micros(&self) -> u64 {
        let signed = self.header().map(Header::timestamp_micros);
        signed.or(self.request().map(|request| request.timestamp_micros)).unwrap_or(0)
    }

    /// Returns the time of its acceptance on the wall clock of `now`, which may have been corrected since the timestamp.
    pub fn get_acceptance_micros(&self, now: Now) -> u64 {
        let to_micros =
            |accepted_at| now.unix_micros.saturating_sub(now.monotonic.saturating_sub(accepted_at).as_micros() as u64);
        self.accepted_at_monotonic.map_or(self.timestamp_micros(), to_micros)
    }

    pub fn payload_size(&self) -> usize {
        self.header().map(Header::payload_size).or(self.request().map(|request| request.payload_size)).unwrap_or(0)
    }

    fn iter_unresolved_links(&self) -> impl Iterator<Item = MessageId> {
        let links = self.request().into_iter().flat_map(|request| &request.links);
        links.filter(|link| link.update.is_none()).map(|link| link.id)
    }

    fn attribute_values(&self) -> AttributeValues<'_> {
        let signed = self.header().map(Header::attribute_values);
        signed.or_else(|| Some(self.request()?.attributes.decode())).unwrap_or_default()
    }

    pub fn state(&self) -> UpdateState {
        match (self.failure, &self.body) {
            (Some(cause), _) => UpdateState::Failed(cause),
            (None, Body::Unsigned(_)) => UpdateState::Queued,
            (None, _) if self.is_saved => UpdateState::Saved,
            (None, _) => UpdateState::Pending,
        }
    }
}

#[derive(Default)]
pub struct Outbox {
    updates: BTreeMap<Number, Update>,
    next_number: Number,
    by_key: BTreeSet<(KeyHash, Number)>,
    by_id: BTreeMap<MessageId, Number>,
    queued: BTreeSet<Number>,
    queued_urgent: BTreeSet<Number>,
    queued_by_subject: BTreeSet<(Box<str>, Number)>,
    queued_by_unresolved_link: BTreeSet<(MessageId, Number)>,
    /// The pending and saved updates.
    signed: BTreeMap<Seq, Number>,
    /// The queued and pending updates, and the size of their payloads.
    unsaved: BTreeSet<Number>,
    unsaved_bytes: usize,
    /// The number and the size of the urgent ones among them.
    urgent_size: (usize, usize),
    /// The batch with the last change or removal of an update that was not saved.
    pub changed_batch: u64,
}

impl Outbox {
    /// Loads the updates, and removes the blobs that a crash has left without one.
    pub fn load(log: &mut Log, recovered: &Recovered, recorded: &RecordedUpdates) -> Self {
        let mut outbox = Self::default();
        for (number, mut update) in EntryKind::Update.decode_entries::<Update>(recovered) {
            update.is_saved = update.reference().is_some_and(|reference| recorded.is_below_end(reference.slot));
            if let Body::Unsigned(request) = &mut update.body {
                request.has_tentative_attributes = has_stated_digest(request);
            }
            outbox.index_update(number, update);
        }
        let orphans = recovered.blob_keys.iter().filter(|key| !outbox.updates.contains_key(&key.number));
        orphans.for_each(|&key| log.append(Record::Blob(key, None)));
        outbox
    }

    pub fn get(&self, number: Number) -> &Update {
        &self.updates[&number]
    }

    pub fn iter(&self) -> impl Iterator<Item = (Number, &Update)> {
        self.updates.iter().map(|(&number, update)| (number, update))
    }

    /// The number of queued and pending updates, and the size of their payloads.
    pub fn get_unsaved_size(&self) -> (usize, usize) {
        (self.unsaved.len(), self.unsaved_bytes)
    }

    /// Like [`Self::get_unsaved_size`] for the urgent updates.
    pub fn get_urgent_size(&self) -> (usize, usize) {
        self.urgent_size
    }

    pub fn get_oldest_unsaved(&self) -> Option<&Update> {
        Some(self.get(*self.unsaved.first()?))
    }

    pub fn count_failed(&self) -> usize {
        self.updates.len() - self.queued.len() - self.signed.len()
    }

    pub fn iter_queued(&self) -> impl DoubleEndedIterator<Item = Number> + '_ {
        self.queued.iter().copied()
    }

    /// Yields the queued updates that cite `id` without knowing its slot.
    pub fn iter_by_unresolved_link(&self, id: MessageId) -> impl Iterator<Item = Number> + '_ {
        self.queued_by_unresolved_link.range((id, 0)..=(id, Number::MAX)).map(|&(_, number)| number)
    }

    /// Returns whether no queued update must be signed before `request`, which is queued as `number` or else new.
    ///
    /// An urgent update follows only the urgent ones and those with its subject, apart from waiting for its links.
    pub fn is_next_to_sign(&self, request: &Request, number: Option<Number>) -> bool {
        let end = number.unwrap_or(self.next_number);
        let has_earlier = |numbers: &BTreeSet<Number>| numbers.first().is_some_and(|&first| first < end);
        let is_queued =
            |subject: &str| self.queued_by_subject.range((subject.into(), 0)..(subject.into(), end)).next().is_some();
        !has_earlier(&self.queued)
            || request.is_urgent()
                && !has_earlier(&self.queued_urgent)
                && !request.attributes.decode().subject.is_some_and(is_queued)
    }

    /// Returns the first urgent update if it may pass older queued ones, and then the oldest queued update.
    pub fn list_next_to_sign(&self) -> [Option<Number>; 2] {
        let oldest = self.queued.first().copied();
        let may_pass = |&number: &Number| {
            Some(number) > oldest
                && self.get(number).request().is_some_and(|request| self.is_next_to_sign(request, Some(number)))
        };
        [self.queued_urgent.first().copied().filter(may_pass), oldest]
    }

    /// The pending and saved updates whose `origin_seq` is above `start`, in order.
    pub fn iter_signed(&self, start: Option<Seq>) -> impl DoubleEndedIterator<Item = (Number, &Header)> {
        let numbers = self.signed.range((start.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        numbers.filter_map(|(_, &number)| Some((number, self.get(number).header()?)))
    }

    pub fn has_signed(&self) -> bool {
        !self.signed.is_empty()
    }

    /// Returns the pending or saved update at `seq`.
    pub fn find_by_seq(&self, seq: Seq) -> Option<(Number, &Header)> {
        let number = *self.signed.get(&seq)?;
        Some((number, self.get(number).header()?))
    }

    /// Finds a signed update in any state.
    pub fn find_by_id(&self, id: MessageId) -> Option<Number> {
        self.by_id.get(&id).copied()
    }

    pub fn iter_by_key(&self, key_hash: KeyHash) -> impl DoubleEndedIterator<Item = (Number, &Update)> {
        self.by_key.range((key_hash, 0)..=(key_hash, Number::MAX)).map(|&(_, number)| (number, self.get(number)))
    }

    pub fn insert(&mut self, log: &mut Log, mut update: Update, payload: Option<&[u8]>) -> Number {
        let number = self.next_number;
        if let Some(payload) = payload {
            self.write_payload(log, number, payload);
        }
        update.batch = log.set_entry(EntryKind::Update.to_key(number), &update);
        self.index_update(number, update);
        number
    }

    pub fn write_payload(&self, log: &mut Log, number: Number, payload: &[u8]) {
        log.append(Record::Blob(EntryKind::Update.to_key(number), Some(payload)));
    }

    /// Adds a second copy of a payload that was written in this batch.
    pub fn copy_payload(&self, log: &mut Log, number: Number) {
        log.append(Record::BlobCopy(EntryKind::Update.to_key(number)));
    }

    /// Changes an update, and writes it to the log.
    pub fn modify(&mut self, log: &mut Log, number: Number, change: impl FnOnce(&mut Update)) {
        let mut update = self.take_update(log, number);
        change(&mut update);
        update.batch = log.set_entry(EntryKind::Update.to_key(number), &update);
        self.index_update(number, update);
    }

    /// The record of the delivery or the gap must follow in the same batch.
    pub fn mark_saved(&mut self, log: &mut Log, number: Number) {
        let update = self.take_update(log, number);
        self.index_update(number, Update { is_saved: true, batch: log.request_sync(), ..update });
    }

    pub fn remove(&mut self, log: &mut Log, number: Number) -> Update {
        let update = self.take_update(log, number);
        log.append(Record::Entry(EntryKind::Update.to_key(number), None));
        log.append(Record::Blob(EntryKind::Update.to_key(number), None));
        update
    }

    /// Returns `None` if every copy is damaged.
    pub fn read_payload(&self, log: &mut Log, number: Number) -> Option<Bytes> {
        let update = self.get(number);
        (log.storage.read_blob(EntryKind::Update.to_key(number)))
            .or_else(|| Some(log.storage.read_message(update.reference()?)?.payload()))
    }

    pub fn read_original(&self, log: &mut Log, number: Number) -> Option<Message> {
        let header = self.get(number).header()?;
        Message::decode([&header.bytes()[..], &self.read_payload(log, number)?].concat().into()).ok()
    }

    fn index_update(&mut self, number: Number, update: Update) {
        self.next_number = self.next_number.max(number + 1);
        self.by_key.insert((update.outbox_id().key_hash, number));
        self.by_id.extend(update.reference().map(|reference| (reference.id, number)));
        let AttributeValues { subject, priority, .. } = update.attribute_values();
        match (update.failure, update.reference()) {
            (Some(_), _) => {}
            (None, None) => {
                self.queued.insert(number);
                self.queued_by_unresolved_link.extend(update.iter_unresolved_links().map(|id| (id, number)));
                self.queued_urgent.extend((priority == Priority::Urgent).then_some(number));
                self.queued_by_subject.extend(subject.map(|subject| (subject.into(), number)));
            }
            (None, Some(reference)) => _ = self.signed.insert(reference.slot.seq, number),
        }
        if matches!(update.state(), UpdateState::Queued | UpdateState::Pending) {
            self.unsaved.insert(number);
            self.unsaved_bytes += update.payload_size();
            if priority == Priority::Urgent {
                self.urgent_size = (self.urgent_size.0 + 1, self.urgent_size.1 + update.payload_size());
            }
        }
        self.updates.insert(number, update);
    }

    fn take_update(&mut self, log: &mut Log, number: Number) -> Update {
        let update = self.unindex_update(number);
        if !update.is_saved {
            self.changed_batch = log.request_sync();
        }
        update
    }

    fn unindex_update(&mut self, number: Number) -> Update {
        let update = self.updates.remove(&number).expect("a number comes from this outbox");
        self.by_key.remove(&(update.outbox_id().key_hash, number));
        let AttributeValues { subject, priority, .. } = update.attribute_values();
        if self.queued.remove(&number) {
            self.queued_urgent.remove(&number);
            update.iter_unresolved_links().for_each(|id| _ = self.queued_by_unresolved_link.remove(&(id, number)));
            subject.into_iter().for_each(|subject| _ = self.queued_by_subject.remove(&(subject.into(), number)));
        }
        if let Some(reference) = update.reference() {
            self.by_id.remove(&reference.id);
            if update.failure.is_none() {
                self.signed.remove(&reference.slot.seq);
            }
        }
        if self.unsaved.remove(&number) {
            self.unsaved_bytes -= update.payload_size();
            if priority == Priority::Urgent {
                self.urgent_size = (self.urgent_size.0 - 1, self.urgent_size.1 - update.payload_size());
            }
        }
        update
    }
}
