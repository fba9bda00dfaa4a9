//! This node's own messages, from a client's request to their delivery.
//!
//! | Module | Job |
//! |---|---|
//! | `signer` | Incarnation numbers |
//! | `outbox` | The undelivered messages |
//! | `send_window` | How many of them are in the network |
//! | `chain_repair` | Keeps them one chain that can be echoed, across disk losses and roster changes |
//! | `committed` | Keeps those that may have been saved before a disk loss |
//! | `updates` | Finds the message that carries an update |
//! | `requests` | Recognizes a retry whose links no longer resolve |
//! | `saved_copies` | Finds the pending messages whose update is saved already |
//! | `saved_tip` | Finds the `prev` that keeps the order of updates that were signed several times |
//! | `failures` | The updates that it has stopped sending |
//! | `outdated` | Detects the updates of a restored data directory that newer ones may have overtaken |
//! | `stranded` | Detects a `prev` or link that is delivered here and that the others cannot deliver |

mod chain_repair;
mod committed;
mod failures;
mod outbox;
mod outdated;
mod requests;
mod saved_copies;
mod saved_tip;
mod send_window;
mod signer;
mod stranded;
mod updates;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use outbox::{Outbox, Pending};
use rand_chacha::ChaCha12Rng;
use send_window::SendWindow;
pub use send_window::estimate_idle_latency;
pub use signer::MAX_RANDOM_STEP;
use signer::Signer;
pub use stranded::HOLDER_TIMEOUT;
pub use updates::find_replacement;

use crate::broadcast::Broadcast;
use crate::config::Limits;
use crate::durability::Log;
use crate::engine::{Event, FailedUpdate, PublishError, PublishState, Published, QueueHorizon};
use crate::flow::{Bucket, Rate, Timer};
use crate::keys::{NodeKey, PublicKeys};
use crate::message::{Content, Draft, Header, Message, UpdateDigest};
use crate::roster::{Quota, RosterHistory};
use crate::storage::{
    DeliveryNotes, FailureCause, Origin, OutdatedUpdates, Record, Recovered, UnsavedUpdate, derive_substitute_key,
};
use crate::types::{KeyHash, MemberId, MessageId, MessageRef, Now, Seq, Slot};

pub const MAX_OUTBOX_MESSAGES: usize = 16_384;
const MAX_OUTBOX_BYTES: usize = 128 << 20;
/// For this long after an overload, an outbox of so many send windows grows only at this rate.
const OVERLOAD_MEMORY: Duration = Duration::from_secs(5);
const OVERLOAD_WINDOW_COUNT: f64 = 2.0;
const OVERLOAD_RATE: Rate = Rate::new(Quota::DEFAULT.bytes_per_second as f64, 128e3);
/// A sender has at most this fraction of its echo window in flight.
const WINDOW_DIVISOR: u64 = 4;
/// A message that is pending for this long may have reached no peer, so the log gets a second copy of it.
const MIRROR_DELAY: Duration = Duration::from_secs(2);
const MAX_MIRRORS_PER_PASS: usize = 64;
/// A sent message has stalled if a connected node has not delivered it for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// Twice the bound of totality. What a quorum of voting members lacks for this long is not merely slow.
const VOTE_TIMEOUT: Duration = Duration::from_secs(10);

/// The log, and read-only views of what the publisher's decisions depend on.
pub struct Context<'a> {
    pub now: Now,
    pub limits: &'a Limits,
    pub rosters: &'a RosterHistory,
    pub broadcast: &'a Broadcast,
    pub log: &'a mut Log,
    pub rng: &'a mut ChaCha12Rng,
    /// Returns the time near its argument that selects the message's route.
    pub adjust_timestamp: &'a dyn Fn(u64, &mut ChaCha12Rng) -> u64,
    /// When this node was last recovering, disconnected or paused.
    pub degraded_at: Duration,
    /// See [`estimate_idle_latency`].
    pub idle_latency: Duration,
    /// Whether this node's CPU, disk or link has no spare capacity.
    pub is_overloaded: bool,
    pub is_disconnected: bool,
    /// Set from an outage until this node knows which of its pending messages the others have delivered.
    pub may_lack_own_deliveries: bool,
    /// The highest roster version that a quorum is known to hold.
    pub quorum_version: u16,
}

pub struct Publisher {
    key: NodeKey,
    public_keys: PublicKeys,
    member_id: MemberId,
    signer: Signer,
    /// The last incarnation that an earlier process has opened, with any key.
    last_recovered_incarnation: Option<Slot>,
    /// The updates that earlier processes have accepted.
    earlier_updates: OutdatedUpdates,
    outdated_updates: OutdatedUpdates,
    /// Whether this process has recorded that another data directory was in use before it.
    is_restore_marked: bool,
    pub queue_horizon: Option<QueueHorizon>,
    /// The lowest timestamp of an update that this process queues.
    min_queued_micros: u64,
    /// The timestamp of each queued update, and the last saved key that the log has had for it. That key can expire
    /// during a recovery, but the update is judged by its own timestamp.
    queued_keys: BTreeMap<KeyHash, (u64, Option<crate::storage::SavedKey>)>,
    /// The messages that an earlier process has marked with [`Origin::Retired`].
    retired_ids: BTreeSet<MessageId>,
    outbox: Outbox,
    window: SendWindow,
    limited_until: Duration,
    overload_bucket: Bucket,
    /// Messages of clients that were unreadable at start-up. Log formats 1 and 2 have their keys only in the header.
    damaged_messages: BTreeMap<MessageId, (Slot, Option<KeyHash>)>,
    /// The unreadable messages that must be signed again, and the time since which peers are asked for them.
    awaited_repairs: BTreeSet<MessageRef>,
    repair_started_at: Option<Duration>,
    repair_timer: Timer,
    failed_updates: BTreeMap<KeyHash, FailedUpdate>,
    /// The failed updates that have not been compared with the last delivery that has their key.
    unchecked_failures: BTreeSet<(MessageRef, KeyHash)>,
    dependency_check: stranded::DependencyCheck,
    /// The last delivery of an own message, or the time at which the outbox was last empty.
    advanced_at: Duration,
    quorum_missing_at: Duration,
    /// Delivered messages of clients, and the batches that make the deliveries durable.
    closed_client_ids: VecDeque<(u64, MessageId)>,
    /// The messages below this have a second copy.
    next_mirror_seq: Seq,
    /// The highest `seq` of this member in the log at start-up.
    pub last_recovered_seq: Option<Seq>,
    pub events: Vec<Event>,
    pub signed_count: u64,
    /// Whether [`Self::check_key_room`] has failed in the last maintenance pass.
    pub are_keys_full: bool,
}

impl Publisher {
    pub fn new(now: Now, key: NodeKey, member_id: MemberId, recovered: &Recovered) -> Self {
        // Logs of release 0.1.0 may lack origin records, but no log has signed a message above its last incarnation.
        let is_from_client = |reference: MessageRef| match recovered.origins.get(&reference) {
            Some(&origin) => origin == Origin::Client,
            None => {
                reference.slot.sender == member_id && Some(reference.slot.chain().seq) <= recovered.last_incarnation
            }
        };
        let outdated_updates = outdated::restore_outdated_updates(member_id, recovered);
        let retired = recovered.origins.iter().filter(|&(_, &origin)| origin == Origin::Retired);
        let mut publisher = Self {
            public_keys: key.public_keys(),
            key,
            member_id,
            signer: Signer::new(now.unix_micros),
            last_recovered_incarnation: recovered.last_incarnation.map(|seq| Slot { sender: member_id, seq }),
            earlier_updates: OutdatedUpdates { last_incarnation: recovered.last_incarnation, ..outdated_updates },
            outdated_updates,
            is_restore_marked: false,
            queue_horizon: None,
            min_queued_micros: now.unix_micros,
            queued_keys: BTreeMap::new(),
            retired_ids: retired.map(|(reference, _)| reference.id).collect(),
            outbox: Outbox::default(),
            window: SendWindow::default(),
            limited_until: Duration::ZERO,
            overload_bucket: Bucket::default(),
            damaged_messages: BTreeMap::new(),
            awaited_repairs: BTreeSet::new(),
            repair_started_at: None,
            repair_timer: Timer::default(),
            failed_updates: BTreeMap::new(),
            unchecked_failures: BTreeSet::new(),
            dependency_check: Default::default(),
            advanced_at: now.monotonic,
            quorum_missing_at: now.monotonic,
            closed_client_ids: VecDeque::new(),
            next_mirror_seq: Seq(0),
            last_recovered_seq: None,
            events: Vec::new(),
            signed_count: 0,
            are_keys_full: false,
        };
        for header in recovered.messages.iter().filter(|header| header.slot().sender == member_id) {
            publisher.restore_pending(Pending::new(
                now.monotonic,
                header.clone(),
                0,
                is_from_client(header.reference()),
            ));
        }
        for header in &recovered.displaced_messages {
            let mut pending = Pending::new(now.monotonic, header.clone(), 0, true);
            pending.is_displaced = true;
            publisher.outbox.insert(pending);
        }
        // A version with only votes may be forged: its origin is released together with its message.
        let unread = recovered.unread_messages.iter().copied().filter(|&reference| is_from_client(reference));
        for MessageRef { slot, id } in unread.filter(|unread| publisher.outbox.get_mut(unread.slot.seq).is_none()) {
            publisher.damaged_messages.insert(id, (slot, recovered.damaged_keys.get(&id).copied()));
        }
        let delivered = recovered.frontier.chains_of(member_id).map(|chain| chain.last);
        let readable = publisher.outbox.range(..).map(|pending| pending.header.slot());
        let unreadable = publisher.damaged_messages.values().map(|&(slot, _)| slot);
        publisher.last_recovered_seq = delivered.chain(readable).chain(unreadable).map(|slot| slot.seq).max();
        publisher.restore_unsaved_updates(recovered);
        publisher.restore_last_saved(recovered);
        publisher
    }

    /// A message that a peer supplied never displaces another version.
    fn restore_pending(&mut self, pending: Pending) {
        let is_free = self.outbox.get_mut(pending.header.slot().seq).is_none();
        if pending.is_from_client || (is_free && !self.retired_ids.contains(&pending.header.id())) {
            self.outbox.insert(pending);
        }
    }

    pub fn key(&self) -> &NodeKey {
        &self.key
    }

    pub fn signing_key(&self) -> [u8; 32] {
        self.public_keys.signing
    }

    /// The number of pending messages and their bytes.
    pub fn get_outbox_size(&self) -> (usize, usize) {
        (self.outbox.len(), self.outbox.byte_count)
    }

    /// Returns how long the oldest unsent message has waited.
    pub fn get_send_delay(&self, now: Duration) -> Option<Duration> {
        self.outbox.first_unsent().map(|pending| now - pending.created_at)
    }

    /// Returns the oldest pending message if none has been delivered for [`VOTE_TIMEOUT`] since `degraded_at`.
    pub fn find_stalled(&self, now: Duration, degraded_at: Duration) -> Option<MessageId> {
        let first = self.outbox.range(..).next()?;
        (now >= self.advanced_at.max(degraded_at) + VOTE_TIMEOUT).then(|| first.header.id())
    }

    pub fn list_pending(&self) -> Vec<Header> {
        let is_first_copy = |pending: &&Pending| {
            self.outbox.find_by_key(pending.header.key_hash()).is_some_and(|first| first.header == pending.header)
        };
        self.outbox
            .range(..)
            .filter(|pending| pending.is_from_client && pending.has_saved_copy != Some(true))
            .filter(is_first_copy)
            .map(|pending| pending.header.clone())
            .collect()
    }

    pub fn iter_sendable_headers(&self) -> impl Iterator<Item = &Header> {
        self.outbox
            .range(..)
            .filter(|pending| !pending.is_displaced && !pending.is_damaged)
            .map(|pending| &pending.header)
    }

    pub fn find_pending(&self, id: MessageId) -> Option<Published> {
        self.outbox.find_by_id(id).map(Pending::to_published)
    }

    pub fn is_from_client(&self, id: MessageId) -> bool {
        self.outbox
            .find_by_id(id)
            .map_or_else(|| self.damaged_messages.contains_key(&id), |pending| pending.is_from_client)
    }

    /// Returns the state that an own message had before its delivery, which must not be durable yet.
    pub fn get_closed_state(&self, id: MessageId) -> PublishState {
        if self.closed_client_ids.iter().any(|&(_, other)| other == id) {
            PublishState::Pending
        } else {
            PublishState::Restored
        }
    }

    pub fn read_pending(&self, log: &mut Log, id: MessageId) -> Option<Message> {
        log.storage.read_message(self.outbox.find_by_id(id)?.get_stored_reference())
    }

    pub fn check_signing_key(&self, rosters: &RosterHistory, broadcast: &Broadcast) -> Result<(), PublishError> {
        let roster = rosters.current().roster();
        if roster.get_active(self.member_id).is_none_or(|member| member.keys != self.public_keys) {
            Err(PublishError::Revoked(roster.version))
        } else if broadcast.evidence().contains_key(&self.public_keys.signing) {
            Err(PublishError::Equivocated)
        } else {
            Ok(())
        }
    }

    /// Signs a new message, which may cite delivered messages and this node's pending ones.
    pub fn publish(
        &mut self,
        context: &mut Context<'_>,
        content: Content,
        timestamp_micros: u64,
    ) -> Result<Published, PublishError> {
        for link in &content.links {
            let is_known = if context.broadcast.frontier().contains(link.slot) {
                get_delivered_id(context, link.slot).is_none_or(|id| id == link.id)
            } else {
                self.outbox
                    .find_by_id(link.id)
                    .is_some_and(|pending| pending.is_from_client && pending.header.slot() == link.slot)
            };
            if !is_known {
                return Err(PublishError::UnknownLink(link.id));
            }
        }
        let (message_count, byte_count) = self.get_outbox_size();
        if message_count >= MAX_OUTBOX_MESSAGES || byte_count >= MAX_OUTBOX_BYTES {
            return Err(PublishError::OutboxFull {
                message_count,
                byte_count,
                max_messages: MAX_OUTBOX_MESSAGES,
                max_bytes: MAX_OUTBOX_BYTES,
            });
        }
        self.check_key_room(context.log)?;
        self.check_pruned_uses(context, &content, timestamp_micros)?;
        if !self.try_admit(context, content.payload.len()) {
            return Err(PublishError::Overloaded);
        }
        if message_count == 0 {
            self.advanced_at = context.now.monotonic;
        }
        let published = self.sign_message(context, content.clone(), timestamp_micros, true)?;
        self.outbox.set_has_saved_copy(published.reference.slot.seq, Some(false));
        self.save_request(context.log, &content, published.reference);
        self.discard_failed(context.log, content.key_hash);
        Ok(published)
    }

    /// Each pending message needs a key once it is delivered.
    pub fn check_key_room(&self, log: &mut Log) -> Result<(), PublishError> {
        if log.storage.count_free_keys() <= self.outbox.len() as u64 { Err(PublishError::KeysFull) } else { Ok(()) }
    }

    /// Storing what cannot be sent would take the CPU and the disk that the deliveries need. The limit lasts while it
    /// refuses anything, because the refused requests would overload the node again.
    fn try_admit(&mut self, context: &Context<'_>, payload_size: usize) -> bool {
        let (now, limits) = (context.now.monotonic, context.limits);
        let outbox_cost = (self.outbox.len() as f64 * limits.get_cost(0)).max(self.outbox.byte_count as f64);
        let is_refused = !context.is_disconnected
            && now < self.limited_until
            && outbox_cost >= OVERLOAD_WINDOW_COUNT * self.get_window_size(context)
            && !self.overload_bucket.try_take(now, OVERLOAD_RATE, limits.get_cost(payload_size));
        if is_refused {
            self.limited_until = now + OVERLOAD_MEMORY;
        }
        !is_refused
    }

    fn get_window_size(&self, context: &Context<'_>) -> f64 {
        let oldest = self.outbox.range(..).find(|pending| !pending.is_displaced).and_then(Pending::sending);
        let oldest_age = oldest.map_or(Duration::ZERO, |sending| context.now.monotonic - sending.at);
        self.window.get_size(context.limits, oldest_age)
    }

    fn sign_message(
        &mut self,
        context: &mut Context<'_>,
        content: Content,
        timestamp_micros: u64,
        is_from_client: bool,
    ) -> Result<Published, PublishError> {
        let roster = context.rosters.current().roster();
        // A slot above this process's last message is signed only if the key is stolen.
        let tail = self.signer.tail.filter(|tail| {
            tail.slot.seq.roster_version() == roster.version
                && tail.slot.index() < Seq::MAX_INDEX
                && !context.broadcast.is_superseded(tail.slot)
                && !context.broadcast.is_slot_signed(tail.slot.with_index(tail.slot.end()))
        });
        let (slot, prev) = match tail {
            Some(tail) => (tail.slot.with_index(tail.slot.end()), Some(tail)),
            None => self.open_incarnation(context)?,
        };
        let timestamp_micros = (context.adjust_timestamp)(timestamp_micros, context.rng);
        let message =
            Draft { federation: roster.federation, slot, prev, timestamp_micros, content, ..Draft::default() }
                .sign(&self.key)?;
        if !is_from_client {
            context.log.append(Record::Origin(message.header().reference(), Origin::Peer));
        }
        context.log.append(Record::Message(&message));
        if is_from_client {
            record_unsaved(context.log, message.header());
        }
        let pending = Pending::new(
            context.now.monotonic,
            context.log.storage.detach_header(&message),
            context.log.request_sync(),
            is_from_client,
        );
        let published = pending.to_published();
        self.outbox.insert(pending);
        (self.signer.tail, self.signed_count) = (Some(published.reference), self.signed_count + 1);
        Ok(published)
    }

    /// Returns the first slot of a new incarnation and its `prev`.
    fn open_incarnation(&mut self, context: &mut Context<'_>) -> Result<(Slot, Option<MessageRef>), PublishError> {
        self.record_known_slots(context);
        if self.signer.fork_prev.is_none()
            && let Some(saved) = self.take_saved_tip(context)
        {
            self.signer.prepare_fork(Some(saved));
        }
        let incarnation =
            self.signer.open_incarnation(context.now.unix_micros, context.rng).ok_or(PublishError::Equivocated)?;
        let seq = Seq::new(context.rosters.current_version(), incarnation, 0);
        // A log without this record would be taken for one of an earlier format.
        context.log.append(Record::Outdated(self.outdated_updates));
        context.log.append(Record::Incarnation(seq));
        let prev = self.get_default_prev(context);
        Ok((Slot { sender: self.member_id, seq }, self.signer.fork_prev.take().unwrap_or(prev)))
    }

    fn record_known_slots(&mut self, context: &Context<'_>) {
        let delivered = context.broadcast.frontier().chains_of(self.member_id).map(|chain| chain.last);
        let signed = context.broadcast.list_signed(self.member_id).map(|reference| reference.slot);
        for slot in delivered.chain(signed).chain(self.last_recovered_incarnation) {
            self.record_own_slot(context.rosters, slot);
        }
    }

    /// Records a slot that this member has signed. A stolen, replaced key may have exhausted its incarnations.
    pub fn record_own_slot(&mut self, rosters: &RosterHistory, slot: Slot) {
        if rosters.get_signing_key(slot) == Some(self.public_keys.signing) {
            self.signer.record_incarnation(slot.seq.incarnation());
        }
    }

    /// Returns the next message that is durable, has a roster version that a quorum holds, and fits the windows.
    pub fn poll_sendable(&mut self, context: &mut Context<'_>, durable_batch: u64) -> Option<Message> {
        while self.closed_client_ids.pop_front_if(|(batch, _)| *batch <= durable_batch).is_some() {}
        self.window.has_spare_capacity = !context.is_overloaded;
        self.window.set_idle_latency(context.idle_latency);
        if context.is_overloaded {
            self.limited_until = context.now.monotonic + OVERLOAD_MEMORY;
        }
        let pending = self.outbox.first_unsent().filter(|pending| pending.batch <= durable_batch)?;
        let seq = Some(pending.header.slot().seq).filter(|seq| seq.roster_version() <= context.quorum_version)?;
        let echo_window = context.broadcast.get_window(self.member_id);
        let has_room = self.outbox.in_flight_cost < self.get_window_size(context)
            && echo_window.has_room(self.outbox.in_flight, self.outbox.count_other_chains(seq), WINDOW_DIVISOR);
        if !has_room {
            return None;
        }
        self.outbox.record_sending(context.now.monotonic, seq, context.limits.get_cost(pending.header.message_size()));
        self.read_for_sending(context.log, seq)
    }

    /// Records whether the log's copies are damaged.
    pub fn read_for_sending(&mut self, log: &mut Log, seq: Seq) -> Option<Message> {
        let pending = self.outbox.get_mut(seq)?;
        let message = log.storage.read_message(pending.get_stored_reference());
        pending.is_damaged = message.is_none();
        message
    }

    /// Records the delivery of an own message and appends its record.
    pub fn append_delivery(
        &mut self,
        now: Duration,
        limits: &Limits,
        log: &mut Log,
        header: &Header,
        notes: &DeliveryNotes,
        (original, digest): (Option<MessageRef>, UpdateDigest),
    ) {
        let MessageRef { slot, id } = header.reference();
        self.dependency_check.lower_tip = None;
        let failed = self.failed_updates.get(&header.key_hash());
        self.unchecked_failures.extend(failed.map(|failed| (failed.reference, failed.key_hash)));
        let has_id =
            |key_hash: &KeyHash| self.failed_updates.get(key_hash).is_some_and(|failed| failed.reference.id == id);
        let failed_key = [header.key_hash(), derive_substitute_key(id)].into_iter().find(has_id);
        let is_from_client = failed_key.is_some() || self.is_from_client(id);
        // A message that is not superseded was checked when it was stored.
        if notes.is_late {
            self.check_origin(log, slot, Some(id));
        }
        if is_from_client {
            self.damaged_messages.remove(&id);
            self.discard_failed(log, failed_key.unwrap_or(header.key_hash()));
        }
        if self.outbox.find_by_id(id).is_none() {
            self.record_replaced_delivery(log, header.reference(), original.is_some());
        }
        self.close_slot(now, limits, log, slot.seq, id);
        self.record_update_order(log, header.reference(), notes);
        log.append(Record::Delivery(header, notes));
        self.reset_copy_checks(header.key_hash());
        let update = (original.unwrap_or(header.reference()), digest);
        self.save_key(log, notes.delivered_at_micros, header, update, is_from_client);
        let new =
            original.map(|reference| Published { reference, batch: log.request_sync(), state: PublishState::Saved });
        self.events.extend(new.map(|new| Event::Replaced { old: id, new }));
    }

    /// Records a gap in this node's own slots. It must precede the record that closes them.
    pub fn close_slots(
        &mut self,
        now: Duration,
        limits: &Limits,
        log: &mut Log,
        first: Seq,
        last: Seq,
        last_id: Option<MessageId>,
    ) {
        self.dependency_check.lower_tip = None;
        let pending_id = self.outbox.get_mut(last).map(|pending| pending.header.id());
        self.check_origin(log, Slot { sender: self.member_id, seq: last }, last_id.or(pending_id));
        self.record_skipped_updates(Slot { sender: self.member_id, seq: last }, last_id);
        // An id covers its ancestors.
        let is_saved = last_id.is_some_and(|id| self.outbox.find_by_id(id).is_some());
        if let Some(id) = last_id.filter(|_| !is_saved) {
            self.record_replaced_delivery(
                log,
                MessageRef { slot: Slot { sender: self.member_id, seq: last }, id },
                false,
            );
        }
        let closed = self.outbox.range(first..=last).filter(|pending| !pending.is_displaced);
        for (header, is_from_client) in
            Vec::from_iter(closed.map(|pending| (pending.header.clone(), pending.is_from_client)))
        {
            let seq = header.slot().seq;
            if is_saved {
                self.close_slot(now, limits, log, seq, header.id());
                self.reset_copy_checks(header.key_hash());
                let digest = self.compute_digest(log, &header);
                self.save_key(log, header.timestamp_micros(), &header, (header.reference(), digest), is_from_client);
                log.append(Record::Unsaved(header.reference(), None));
            } else if let Some(id) = last_id.filter(|_| seq == last) {
                self.close_slot(now, limits, log, seq, id);
            } else if let Some(pending) = self.outbox.remove(seq).filter(|_| is_from_client) {
                self.fail_pending(log, &pending, FailureCause::UnknownOutcome);
            }
        }
    }

    fn close_slot(&mut self, now: Duration, limits: &Limits, log: &mut Log, seq: Seq, delivered_id: MessageId) {
        if self.outbox.get_mut(seq).is_none_or(|pending| pending.is_displaced) {
            return;
        }
        let pending = self.outbox.remove(seq).expect("the outbox has seq");
        if delivered_id == pending.header.id() {
            self.advanced_at = now;
            let saved = pending.is_from_client.then(|| pending.header.reference());
            self.signer.last_saved = self.signer.last_saved.max(saved);
            self.closed_client_ids.extend(pending.is_from_client.then(|| (log.request_sync(), delivered_id)));
            if let Some(sending) = pending.sending() {
                self.window.record_delivery(
                    now,
                    limits,
                    now - sending.at,
                    sending.in_flight_cost,
                    self.outbox.len() == 0,
                );
            }
        } else if pending.is_from_client {
            tracing::warn!(id = %pending.header.id(), "another holder of this key has used the slot of a pending message; rotate the key");
            self.displace_message(log, pending);
        }
    }

    /// Keeps the content of a client's message that can never be echoed, and that no valid key has signed again yet.
    /// It must precede the [`Record::Discard`].
    pub fn handle_discard(&mut self, log: &mut Log, reference: MessageRef) {
        if self.outbox.find_by_id(reference.id).is_some_and(|pending| pending.is_from_client && !pending.is_displaced)
            && let Some(pending) = self.outbox.remove(reference.slot.seq)
        {
            self.displace_message(log, pending);
        }
    }

    fn displace_message(&mut self, log: &mut Log, mut pending: Pending) {
        if let Some(message) = log.storage.read_message(pending.get_stored_reference()) {
            log.append(Record::Displaced(&message));
            log.request_sync();
            // `batch` stays valid, because this record precedes the one that releases the original.
            pending.is_displaced = true;
            self.outbox.insert(pending);
        } else {
            self.fail_pending(log, &pending, FailureCause::Damaged);
        }
    }

    /// Writes a second copy of the messages that wait while none of this node's messages is being delivered.
    pub fn mirror_messages(&mut self, now: Duration, log: &mut Log) {
        let first = self.outbox.range(..).next();
        if first.is_none_or(|first| now < first.sending().map_or(first.created_at, |sending| sending.at) + MIRROR_DELAY)
        {
            return;
        }
        let due =
            self.outbox.range(self.next_mirror_seq..).take_while(|pending| now >= pending.created_at + MIRROR_DELAY);
        for pending in due.take(MAX_MIRRORS_PER_PASS) {
            self.next_mirror_seq = Seq(pending.header.slot().seq.0.saturating_add(1));
            if let Some(message) =
                log.storage.read_message(pending.header.reference()).filter(|_| !pending.is_displaced)
            {
                log.append(Record::Mirror(&message));
                log.request_sync();
            }
        }
    }
}

/// It may read a file, so no peer may cause a call.
fn get_delivered_id(context: &mut Context<'_>, slot: Slot) -> Option<MessageId> {
    let chain = context.broadcast.frontier().get_chain(slot).filter(|chain| chain.last >= slot)?;
    if chain.last == slot { chain.last_id } else { context.log.storage.get_delivered_id(slot) }
}

fn record_unsaved(log: &mut Log, header: &Header) {
    log.append(Record::Unsaved(header.reference(), Some(UnsavedUpdate { key_hash: header.key_hash(), failure: None })));
}

/// Returns whether this node has sent `pending`, and has been connected for `timeout` since.
fn has_stalled(context: &Context<'_>, pending: &Pending, timeout: Duration) -> bool {
    pending.sending().is_some_and(|sending| context.now.monotonic >= sending.at.max(context.degraded_at) + timeout)
}
