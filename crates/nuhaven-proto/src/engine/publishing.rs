//! Routes a client's message through the publisher to the relays.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::connectivity::OWN_CHAIN_SOURCE_COUNT;
use super::{Engine, FailedUpdate, PublishError, PublishState, Published, QueueHorizon};
use crate::broadcast::Admission;
use crate::message::{Content, Header, Message};
use crate::publisher::{Context, Publisher, estimate_idle_latency, find_replacement};
use crate::relay::Spread;
use crate::topology::Route;
use crate::types::{Class, KeyHash, MessageId, MessageRef, Now, SendQueues, Seq};
use crate::wire::{Reroute, RoutedMessage};

/// It is above the limits of all other traffic, so that none of it can starve this node's own messages.
const MAX_UPLINK_BACKLOG: Duration = Duration::from_millis(500);
const MAX_RETRIES_PER_PASS: usize = 256;

impl Engine {
    /// Signs and broadcasts `content`, or returns the message that already has its `key_hash`.
    pub fn publish(&mut self, now: Now, content: Content) -> Result<Published, PublishError> {
        self.publish_written_at(now, content, now.unix_micros)
    }

    /// Like [`Self::publish`], for an update that was written at `timestamp_micros`.
    pub fn publish_written_at(
        &mut self,
        now: Now,
        mut content: Content,
        timestamp_micros: u64,
    ) -> Result<Published, PublishError> {
        self.set_time(now);
        content.check_limits()?;
        content.record_request();
        self.check_outbox();
        let same_update = self.try_read(|engine| {
            engine.publisher.update_links(engine.durability.log(), engine.broadcast.frontier(), &mut content.links);
            engine.find_same_update(&content, timestamp_micros)
        });
        if let Some(published) = same_update?? {
            return Ok(published);
        }
        self.publisher.check_signing_key(&self.rosters, &self.broadcast)?;
        if self.recovery.is_some() {
            return Err(PublishError::Recovering);
        }
        if self.durability.is_backlogged() {
            return Err(PublishError::Overloaded);
        }
        let (quota, size) = (self.get_quota(self.member_id), content.payload.len());
        if let Some(retry_after) = self.usage.get_quota_delay(now.monotonic, self.member_id, &quota, 1.0) {
            let (messages_per_second, bytes_per_second) = (quota.messages_per_second, quota.bytes_per_second);
            return Err(PublishError::QuotaExceeded { messages_per_second, bytes_per_second, retry_after });
        }
        let published =
            self.run_publisher(|publisher, context| publisher.publish(context, content, timestamp_micros))?;
        self.usage.charge_quota(now.monotonic, self.member_id, &quota, size);
        Ok(published)
    }

    /// Runs the lookups of a client's request. A read error fails them, where it would otherwise block the engine until
    /// it ends. `read` may then see "not found", so it must not act on that.
    pub fn try_read<T>(&mut self, read: impl FnOnce(&mut Self) -> T) -> Result<T, PublishError> {
        self.durability.log().storage.suspend_read_retries();
        let result = read(self);
        self.durability.log().storage.resume_read_retries().map(|()| result).map_err(PublishError::Unreadable)
    }

    /// Returns this node's saved or pending copy of `content`, or `None` if its idempotency key is unused at `timestamp_micros`.
    /// A recovering node may find a copy later, and signs nothing until then.
    pub fn find_same_update(
        &mut self,
        content: &Content,
        timestamp_micros: u64,
    ) -> Result<Option<Published>, PublishError> {
        if self.is_key_expiry_unknown(content.key_hash, timestamp_micros) {
            return Ok(None);
        }
        self.publisher.find_requested_update(
            self.durability.log(),
            self.broadcast.frontier(),
            content,
            timestamp_micros,
        )
    }

    /// Returns whether this node is recovering, and `key_hash` has expired at `timestamp_micros` if its log is a backup.
    /// Only the end of the recovery shows whether it is one, and the keys of a backup expire by their timestamps.
    pub fn is_key_expiry_unknown(&mut self, key_hash: KeyHash, timestamp_micros: u64) -> bool {
        self.recovery.is_some() && self.publisher.is_key_use_expired(self.durability.log(), key_hash, timestamp_micros)
    }

    /// Returns the age limit of messages and idempotency keys.
    pub fn get_max_age_micros(&mut self) -> u64 {
        self.durability.log().storage.get_max_age_micros()
    }

    /// Returns this node's saved or pending message with the idempotency key.
    pub fn find_published(&mut self, key_hash: KeyHash) -> Option<Published> {
        self.find_published_at(key_hash, 0)
    }

    /// Like [`Self::find_published`], unless the key has expired for an update that is written at `timestamp_micros`.
    pub fn find_published_at(&mut self, key_hash: KeyHash, timestamp_micros: u64) -> Option<Published> {
        self.publisher.find_published(self.durability.log(), key_hash, timestamp_micros)
    }

    /// Returns the timestamp of the saved update with `key_hash`, also if it is pruned. Log formats before 5 lack it.
    pub fn find_key_timestamp(&mut self, key_hash: KeyHash) -> Option<u64> {
        self.durability.log().storage.find_saved_key(key_hash, true)?.timestamp_micros
    }

    /// Returns this node's own message with this id, unless its delivery is durable.
    pub fn find_pending(&self, id: MessageId) -> Option<(MessageRef, PublishState)> {
        let find_unsynced = || {
            let reference = self.find_unsynced_delivery(id).filter(|reference| reference.slot.sender == self.member_id);
            // A recovering node delivers again what it confirmed as saved before it lost its disk.
            reference
                .map(|reference| (reference, self.publisher.get_closed_state(id)))
                .filter(|&(_, state)| self.recovery.is_none() || state == PublishState::Pending)
        };
        self.publisher.find_pending(id).map(|published| (published.reference, published.state)).or_else(find_unsynced)
    }

    /// Returns the batch that makes the pending message `id` durable, or 0 if it is not pending.
    pub fn get_pending_batch(&self, id: MessageId) -> u64 {
        self.publisher.find_pending(id).map_or(0, |pending| pending.batch)
    }

    /// Returns the highest `seq` of this member in the log at start-up.
    pub fn get_last_recovered_seq(&self) -> Option<Seq> {
        self.publisher.last_recovered_seq
    }

    /// A driver that queues unsigned updates calls this before any input, with a `queue_end` above their numbers.
    /// Returns the lowest number that it may give to a new update.
    pub fn restore_queue_end(&mut self, queue_end: u64) -> u64 {
        self.publisher.restore_queue_end(queue_end)
    }

    /// Records the timestamp of a queued update, whose key then stays known for that timestamp. For an update of an
    /// earlier process, it must precede all input.
    pub fn restore_queued_timestamp(&mut self, key_hash: KeyHash, timestamp_micros: u64) {
        // After a read error, the update depends on the log's key alone.
        let _ = self.try_read(|engine| {
            engine.publisher.record_queued_update(engine.durability.log(), key_hash, timestamp_micros)
        });
    }

    /// Sets the last result of [`Self::find_queue_horizon`] in any earlier process. It must precede all input.
    pub fn restore_queue_horizon(&mut self, horizon: Option<QueueHorizon>) {
        self.publisher.queue_horizon = horizon;
    }

    /// Returns the horizon of the updates that this process queues, while it recovers own messages that an honest member
    /// has delivered. It has signed nothing yet, so earlier processes have signed those.
    pub fn find_queue_horizon(&self) -> Option<QueueHorizon> {
        self.recovery.as_ref()?;
        let last = self.broadcast.list_delivered_elsewhere().filter(|slot| slot.sender == self.member_id).max()?;
        Some(QueueHorizon { first_number: self.publisher.get_first_queue_number(), last_incarnation: last.chain().seq })
    }

    /// Returns whether another data directory of this member may have sent or deleted the queued update with `number`.
    /// A recovering node may not know that yet.
    pub fn is_queue_number_outdated(&self, number: u64) -> bool {
        self.publisher.is_queue_number_outdated(number)
    }

    /// Returns the delivery that has saved the update of a client's pending message `id`.
    pub fn find_saved_original(&mut self, id: MessageId) -> Option<Published> {
        self.publisher.find_saved_original(self.durability.log(), id)
    }

    /// Returns the ids of this node's undelivered messages with the idempotency key.
    pub fn list_pending_ids(&self, key_hash: KeyHash) -> Vec<MessageId> {
        self.publisher.list_pending_ids(key_hash)
    }

    /// Searches the log for the updates of at most `max_count` pending messages. Returns whether none is unchecked.
    pub fn check_pending_messages(&mut self, max_count: usize) -> Result<bool, PublishError> {
        for MessageRef { slot, id } in Vec::from_iter(self.publisher.iter_unchecked_messages().take(max_count)) {
            let original = self.try_read(|engine| engine.find_saved_original(id))?;
            self.publisher.record_copy_check(slot.seq, original.is_some());
        }
        Ok(self.publisher.iter_unchecked_messages().next().is_none())
    }

    /// The undelivered messages of this node's clients, in order, except those whose update
    /// [`Self::check_pending_messages`] has found to be saved.
    pub fn list_pending(&self) -> Vec<Header> {
        self.publisher.list_pending()
    }

    pub fn read_pending(&mut self, id: MessageId) -> Option<Message> {
        let unsynced = self.find_pending(id).and_then(|_| self.find_unsynced_delivery(id));
        let log = self.durability.log();
        self.publisher.read_pending(log, id).or_else(|| log.storage.read_message(unsynced?))
    }

    /// Returns the message that replaced `old_id`, even if it is not durable yet. It may have a replacement itself.
    pub fn find_replacement(&mut self, old_id: MessageId) -> Option<MessageRef> {
        find_replacement(self.durability.log(), old_id)
    }

    /// The signed updates that this node has stopped sending, in order. Publishing with the key of one removes it.
    pub fn list_failed(&self) -> Vec<FailedUpdate> {
        self.publisher.list_failed()
    }

    pub fn read_failed(&mut self, id: MessageId) -> Option<Message> {
        self.publisher.read_failed(self.durability.log(), id)
    }

    /// Returns the batch that makes the removal durable, or `None` if no failed update has `key_hash`.
    pub fn discard_failed(&mut self, key_hash: KeyHash) -> Option<u64> {
        self.publisher.discard_failed(self.durability.log(), key_hash)
    }

    /// Returns why this node's pending messages cannot be sent with its present key.
    pub fn get_send_error(&self) -> Option<PublishError> {
        self.publisher.check_signing_key(&self.rosters, &self.broadcast).err()
    }

    pub(super) fn run_publisher<T>(&mut self, function: impl FnOnce(&mut Publisher, &mut Context<'_>) -> T) -> T {
        let mut context = Context {
            is_overloaded: self.is_overloaded(),
            is_disconnected: self.liveness.is_disconnected(),
            may_lack_own_deliveries: self.confirmation.may_lack_own_deliveries,
            quorum_version: self.confirmation.quorum_version,
            idle_latency: estimate_idle_latency(
                self.liveness.median_round_trip_time(),
                self.durability.min_sync_time(),
            ),
            now: self.now,
            limits: &self.limits,
            rosters: &self.rosters,
            broadcast: &self.broadcast,
            log: self.durability.log(),
            rng: &mut self.rng,
            adjust_timestamp: &|unix_micros, rng| self.relay.choose_timestamp(self.now.monotonic, unix_micros, rng),
            degraded_at: self.timers.degraded_at,
        };
        let result = function(&mut self.publisher, &mut context);
        self.output.events.append(&mut self.publisher.events);
        result
    }

    /// Returns whether this node's CPU, disk or link has no spare capacity.
    pub fn is_overloaded(&self) -> bool {
        !self.liveness.is_disconnected()
            && self.following.is_overloaded(self.durability.get_sync_delay(self.now.monotonic))
    }

    fn check_outbox(&mut self) {
        if self.recovery.is_none() {
            if self.confirmation.may_lack_own_deliveries && self.has_own_deliveries() {
                self.confirmation.may_lack_own_deliveries = false;
            }
            self.run_publisher(Publisher::check_outbox);
        }
    }

    /// Returns how many more bytes of this node's own messages the transport may get.
    fn get_uplink_room(&self, queues: &dyn SendQueues) -> usize {
        self.limits.get_uplink_bytes(MAX_UPLINK_BACKLOG).saturating_sub(queues.get_uplink_backlog())
    }

    pub(super) fn send_own_messages(&mut self, queues: &dyn SendQueues) {
        if self.publisher.get_outbox_size().0 > 0 {
            self.update_quorum_version();
        }
        let (durable_batch, mut room) = (self.durability.last_durable(), self.get_uplink_room(queues));
        while room > 0
            && self.recovery.is_none()
            && let Some(message) =
                self.run_publisher(|publisher, context| publisher.poll_sendable(context, durable_batch))
        {
            let (reference, slot) = (message.header().reference(), message.header().slot());
            let (Some(roster), Some(signing_key)) =
                (self.rosters.get(slot.seq.roster_version()), self.rosters.get_signing_key(slot))
            else {
                continue;
            };
            let (admission, header) = (
                self.broadcast.check_admission(reference, signing_key),
                self.durability.log().storage.detach_header(&message),
            );
            if admission != Admission::Known {
                self.broadcast.insert_header(header.clone(), roster, true);
            }
            if admission == Admission::Occupied {
                self.add_conflicting_header(self.member_id, &header);
            }
            let routed = RoutedMessage { message, reroute: None };
            let route = self.relay.find_better_route(self.now.monotonic, &routed, &mut self.rng);
            let reroute = route.filter(|_| self.get_send_error().is_none()).map(|route| (route, self.rng.random()));
            if !self.broadcast.has_echo_quorum(reference) {
                room = room.saturating_sub(self.inject_message(routed.message, reroute));
            }
        }
    }

    /// A process can stop after it has sent a message and before its own vote for it is durable. Recovery then waits
    /// for a message that is only in the outbox, and that the peers may have pruned.
    pub(super) fn load_voted_own_messages(&mut self) {
        for header in self.publisher.iter_sendable_headers() {
            let slot = header.slot();
            if slot.index() < self.broadcast.get_ends(slot).voted
                && !self.broadcast.is_stored(header.reference())
                && let Some(roster) = self.rosters.get(slot.seq.roster_version())
            {
                self.broadcast.insert_header(header.clone(), roster, true);
            }
        }
    }

    /// Returns the bytes sent.
    fn inject_message(&mut self, message: Message, reroute: Option<(Route, u32)>) -> usize {
        let (now, id) = (self.now.monotonic, message.header().id());
        let reroute = reroute.map(|(route, nonce)| {
            Box::new(Reroute::sign(self.publisher.key(), self.rosters.current_version(), id, route as u16, nonce))
        });
        let (routed, transmits) = (RoutedMessage { message, reroute }, &mut self.output.transmits);
        let first_transmit = transmits.len();
        self.relay.inject_message(now, &routed, |root| self.liveness.has_answered(now, root), transmits);
        let byte_count = transmits[first_transmit..].iter().map(|transmit| transmit.bytes.len()).sum();
        let share = self.get_share(routed.message.header());
        self.relay.forward_message(Class::Push, &routed, share);
        self.counters.rerouted_messages += u64::from(routed.reroute.is_some());
        self.timers.active_at = now;
        byte_count
    }

    pub(super) fn maintain_outbox(&mut self, queues: &dyn SendQueues) {
        let now = self.now.monotonic;
        self.check_outbox();
        self.publisher.are_keys_full = self.publisher.check_key_room(self.durability.log()).is_err();
        let unreadable = self.publisher.poll_repair_requests(now);
        if !unreadable.is_empty() {
            let sources = self.broadcast.samples().current().members().sample(&mut self.rng, OWN_CHAIN_SOURCE_COUNT);
            let peers = sources.filter(|&&member| member != self.member_id);
            self.pull_hints(peers.map(|&member| (member, unreadable.clone())).collect());
        }
        if self.state() == super::NodeState::Ready {
            let queries = self.run_publisher(Publisher::poll_dependency_queries);
            self.queries.add_requests(queries);
        }
        if !self.durability.is_congested() {
            self.publisher.mirror_messages(now, self.durability.log());
        }
        // New messages get the other half of the uplink's room.
        let mut room =
            self.get_uplink_room(queues).saturating_sub(self.limits.get_uplink_bytes(MAX_UPLINK_BACKLOG / 4));
        if room == 0 || self.liveness.is_disconnected() || self.get_send_error().is_some() {
            return;
        }
        let round_trip_time = self.liveness.median_round_trip_time();
        let push_slack = self.get_push_slack();
        let retries = self.relay.list_retries(now, round_trip_time, push_slack, &mut self.rng, |reference| {
            get_spread(&self.broadcast, &self.publisher, reference)
        });
        for (reference, route, nonce) in retries.into_iter().take(MAX_RETRIES_PER_PASS) {
            if let Some(message) =
                (room > 0).then(|| self.publisher.read_for_sending(self.durability.log(), reference.slot.seq)).flatten()
            {
                room = room.saturating_sub(self.inject_message(message, Some((route, nonce))));
            }
        }
    }
}

fn get_spread(broadcast: &crate::broadcast::Broadcast, publisher: &Publisher, reference: MessageRef) -> Spread {
    if broadcast.has_echo_quorum(reference) || publisher.find_pending(reference.id).is_none() {
        Spread::Echoed
    } else if reference.slot.index() < broadcast.get_ends(reference.slot).voted {
        Spread::Voted
    } else {
        Spread::Unknown
    }
}
