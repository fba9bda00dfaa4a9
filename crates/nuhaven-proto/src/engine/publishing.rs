//! Routes a client's update through the publisher to the relays.

use std::time::Duration;

use bytes::Bytes;

use super::{
    Deletion, Engine, Event, ImportedUpdate, NodeState, OutboxEntry, PublishError, PublishRequest, UpdateStatus,
};
use crate::broadcast::Admission;
use crate::message::{Attributes, Header, Message, OutboxId};
use crate::publisher::{Checked, Conditions, Context, Publisher, QueueDelay, estimate_idle_latency};
use crate::relay::Spread;
use crate::storage::{Gap, Record};
use crate::timeouts::MIN_RETRY_TIMEOUT;
use crate::types::{MessageId, MessageRef, Now, SendQueues};
use crate::wire::MAX_CONTENT_SIZE;

/// It is above the limits of all other traffic, so that none of it can starve this node's own messages.
const MAX_UPLINK_BACKLOG: Duration = Duration::from_millis(500);
/// Without queues, the median member is at most an ocean further away than the nearest of so many voters.
const MAX_ROUND_TRIP_SPREAD: Duration = Duration::from_millis(150);
const ROUND_TRIP_SAMPLE_COUNT: usize = 32;

impl Engine {
    /// Accepts an update, or returns the one that has its idempotency key and content. [`Event::UpdateChanged`] reports
    /// each later state.
    pub fn publish(&mut self, now: Now, request: impl Into<PublishRequest>) -> Result<UpdateStatus, PublishError> {
        self.set_time(now);
        self.request_fence();
        let request = request.into();
        let (size, change) = (request.payload.len(), self.get_own_change(&request));
        let checked = self
            .try_read(|engine| engine.run_publisher(|publisher, context| publisher.check_request(context, request)));
        let update = match checked?? {
            Checked::Repeated(status) => return Ok(status),
            Checked::Superseded(update) => {
                return Ok(
                    self.run_publisher(|publisher, context| publisher.replace_superseded_update(context, update))
                );
            }
            Checked::New(update) => update,
        };
        self.run_publisher(|publisher, context| publisher.check_new_update(context, &update))?;
        self.check_state_limit(change.as_ref())?;
        if self.durability.is_backlogged() && !update.uses_reserve {
            return Err(PublishError::Overloaded);
        }
        let quota = self.get_quota(self.member_id);
        if let Some(retry_after) = self.usage.get_quota_delay(now.monotonic, self.member_id, &quota, 1.0) {
            let (messages_per_second, bytes_per_second) = (quota.messages_per_second, quota.bytes_per_second);
            return Err(PublishError::QuotaExceeded { messages_per_second, bytes_per_second, retry_after });
        }
        let status = self.run_publisher(|publisher, context| publisher.accept_update(context, update))?;
        if let Some((state, change)) = self.current_state.as_mut().zip(change).filter(|_| status.reference.is_none()) {
            state.record_own_change(now.monotonic, change);
        }
        self.usage.charge_quota(now.monotonic, self.member_id, &quota, size);
        self.timers.active_at = self.now.monotonic;
        Ok(status)
    }

    /// Returns whether [`Self::publish`] would answer `request` with an earlier update. It changes nothing.
    pub fn is_repeated(&mut self, now: Now, request: PublishRequest) -> Result<bool, PublishError> {
        self.set_time(now);
        let checked = self
            .try_read(|engine| engine.run_publisher(|publisher, context| publisher.check_request(context, request)));
        Ok(!matches!(checked??, Checked::New(_)))
    }

    /// Lists the queued updates that wait for [`Self::settle_attributes`]. After a start, those are all with a `stated_hash`.
    pub fn list_tentative_updates(&self) -> Vec<OutboxId> {
        self.publisher.list_tentative_updates()
    }

    /// Lets an update with tentative attributes be signed, with `attributes` or else its present ones.
    pub fn settle_attributes(&mut self, id: OutboxId, attributes: Option<Attributes>) {
        self.publisher.settle_attributes(self.durability.log(), id, attributes);
    }

    /// Runs the lookups of a client's request. A read error fails them, where it would otherwise block the engine until
    /// it ends. `read` may then see "not found", so it must not act on that.
    pub fn try_read<T>(&mut self, read: impl FnOnce(&mut Self) -> T) -> Result<T, PublishError> {
        self.durability.log().storage.suspend_read_retries();
        let result = read(self);
        self.durability.log().storage.resume_read_retries().map(|()| result).map_err(PublishError::Unreadable)
    }

    /// Finds an update of this node by its outbox id, or by its message id while it is in the outbox.
    pub fn find_own_update(&mut self, id: MessageId) -> Result<Option<UpdateStatus>, PublishError> {
        let status =
            self.try_read(|engine| engine.run_publisher(|publisher, context| publisher.find_update(context, id)))?;
        if status.is_none_or(|status| status.is_provisional) {
            self.request_fence();
        }
        let is_final = self.is_history_known() && self.recovery.is_none();
        if status.is_some() || is_final { Ok(status) } else { Err(PublishError::HistoryUnknown) }
    }

    /// Lists the failed, then the pending and then the queued updates, each oldest first.
    pub fn list_outbox(&self) -> Vec<OutboxEntry> {
        self.publisher.list_entries()
    }

    /// Until this batch is durable, [`Self::list_outbox`] can omit an update that is still unsaved on disk.
    pub fn get_outbox_change_batch(&self) -> u64 {
        self.publisher.get_outbox_change_batch()
    }

    /// Returns an update in the outbox, and its payload unless that is damaged.
    pub fn read_outbox_entry(&mut self, id: OutboxId) -> Result<Option<(OutboxEntry, Option<Bytes>)>, PublishError> {
        self.try_read(|engine| engine.publisher.read_entry(engine.durability.log(), id))
    }

    /// Removes a queued or failed update. Returns the batch that makes that durable too.
    pub fn delete_update(&mut self, id: OutboxId) -> Option<(Deletion, u64)> {
        self.publisher.delete_update(self.durability.log(), id)
    }

    /// Adds an update that a release up to 0.6.0 has queued, and returns the batch that makes it durable. Call it before
    /// any input, in the order of acceptance. A repeated call adds nothing.
    pub fn import_update(&mut self, update: ImportedUpdate) -> u64 {
        self.run_publisher(|publisher, context| publisher.import_update(context, update))
    }

    /// Records that a release up to 0.6.0 has replaced `old_id` by `new_id`, and returns the batch that makes it durable.
    pub fn import_earlier_id(&mut self, old_id: MessageId, new_id: MessageId) -> u64 {
        crate::publisher::import_earlier_id(self.durability.log(), old_id, new_id)
    }

    /// Returns whether the log has every update that an earlier process of this member may have confirmed as saved.
    pub fn is_history_known(&self) -> bool {
        self.publisher.is_history_known()
    }

    /// Makes this node fence as soon as it has recovered, instead of after a random delay.
    pub fn request_fence(&mut self) {
        self.publisher.request_fence();
    }

    /// Returns why this node cannot send its updates with its present key.
    pub fn get_send_error(&self) -> Option<PublishError> {
        self.publisher.check_signing_key(&self.rosters, self.broadcast.evidence()).err()
    }

    /// Returns whether this node's CPU, disk or link has no spare capacity.
    pub fn is_overloaded(&self) -> bool {
        !self.liveness.is_disconnected()
            && self.following.is_overloaded(self.durability.get_sync_delay(self.now.monotonic))
    }

    /// Returns the time of the fastest sync, without the wait for the batch that has noticed its end.
    fn get_sync_time(&self) -> Duration {
        self.durability.min_sync_time().saturating_sub(self.limits.batch_interval)
    }

    /// The median alone can include seconds of queues and handshakes, from a start of many nodes at once.
    fn estimate_idle_round_trip_time(&self) -> Duration {
        let voters = self.broadcast.samples().voters().iter().filter(|voter| voter.member != self.member_id);
        let times =
            voters.take(ROUND_TRIP_SAMPLE_COUNT).filter_map(|voter| self.liveness.get_round_trip_time(voter.member));
        let median = self.liveness.median_round_trip_time();
        times.min().map_or(median, |shortest| median.min(shortest + MAX_ROUND_TRIP_SPREAD))
    }

    fn get_own_queue_delay(&self, lateness: Duration) -> QueueDelay {
        QueueDelay::new(self.hop_delays.get_present_delay(lateness), self.get_sync_time())
    }

    pub(super) fn run_publisher<T>(&mut self, function: impl FnOnce(&mut Publisher, &mut Context<'_>) -> T) -> T {
        let lateness = self.now.monotonic.saturating_sub(self.timers.batch_deadline);
        let mut context = Context {
            own_delay: self.get_own_queue_delay(lateness),
            is_disconnected: self.liveness.is_disconnected(),
            is_recovering: self.recovery.is_some(),
            freshness: self.get_freshness(),
            may_sign: self.may_sign(),
            quorum_version: self.confirmation.quorum_version,
            idle_latency: estimate_idle_latency(
                self.liveness.median_round_trip_time(),
                self.durability.min_sync_time(),
            ),
            now: self.now,
            limits: &self.limits,
            rosters: &self.rosters,
            frontier: self.broadcast.frontier(),
            recorded: self.broadcast.recorded(),
            evidence: self.broadcast.evidence(),
            samples: self.broadcast.samples(),
            echo_window: self.broadcast.get_window(self.member_id),
            stability: &mut self.stability,
            state: self.current_state.as_mut(),
            log: self.durability.log(),
            rng: &mut self.rng,
            can_keep_seq: &|origin_version| self.broadcast.can_keep_seq(origin_version),
        };
        let result = function(&mut self.publisher, &mut context);
        self.output.events.extend(self.publisher.events.drain(..).map(Event::UpdateChanged));
        self.publisher.fence_steps.drain(..).for_each(|step| self.proposer.apply_step(step));
        result
    }

    /// It must precede the record of the delivery.
    pub(super) fn handle_own_delivery(&mut self, header: &Header) {
        self.run_publisher(|publisher, context| publisher.handle_delivery(context, header));
        self.handle_own_message(header);
        if let Some(state) = &mut self.current_state {
            state.handle_own_delivery(header, self.durability.log().request_sync());
        }
    }

    /// It must precede the record of the gap.
    pub(super) fn handle_own_gap(&mut self, gap: Gap) {
        self.run_publisher(|publisher, context| publisher.handle_gap(context, gap));
    }

    /// Returns how many more bytes of this node's own messages the transport may get.
    fn get_uplink_room(&self, queues: &dyn SendQueues) -> usize {
        self.limits.get_uplink_bytes(MAX_UPLINK_BACKLOG).saturating_sub(queues.get_uplink_backlog())
    }

    pub(super) fn send_own_messages(&mut self, queues: &dyn SendQueues) {
        if !self.publisher.has_work() || !self.may_sign() {
            return;
        }
        self.update_quorum_version();
        let (durable_batch, mut room) = (self.durability.last_durable(), self.get_uplink_room(queues));
        while room > 0 && self.relay.may_inject() {
            let (mut messages, mut size) = (Vec::new(), 0);
            while size < room.min(MAX_CONTENT_SIZE)
                && let Some(message) =
                    self.run_publisher(|publisher, context| publisher.poll_sendable(context, durable_batch))
            {
                self.store_own_message(&message);
                if !self.broadcast.has_echo_quorum(message.header().reference()) {
                    size += message.bytes().len();
                    messages.push(message);
                }
            }
            if messages.is_empty() {
                return;
            }
            room = room.saturating_sub(self.inject_messages(&messages, room, queues));
        }
    }

    /// Lets this node vote for an own message, and serve it.
    pub(super) fn store_own_message(&mut self, message: &Message) {
        let reference = message.header().reference();
        let roster = self.rosters.get(reference.slot.seq.roster_version());
        let Some((roster, signing_key)) = roster.zip(self.rosters.get_signing_key(reference.slot)) else { return };
        let (admission, log) = (self.broadcast.check_admission(reference, signing_key), self.durability.log());
        if admission != Admission::Known && !self.broadcast.frontier().contains(reference.slot) {
            log.append(Record::Message(message));
            self.broadcast.insert_header(log.storage.detach_header(message), roster, true);
            let cost = self.limits.get_cost(message.header().message_size());
            self.traffic.record_message(self.now.monotonic, self.member_id, cost);
        }
        if admission == Admission::Occupied {
            self.add_conflicting_header(self.member_id, message.header());
        }
    }

    /// A process can stop after it has sent a message and before its own vote for it is durable. Recovery then waits
    /// for a message that is only in the outbox, and that the peers may have pruned.
    pub(super) fn load_voted_own_messages(&mut self) {
        let is_missing = |original: MessageRef| {
            original.slot.index() < self.broadcast.get_ends(original.slot).voted && !self.broadcast.is_stored(original)
        };
        let originals = self.publisher.read_pending_originals(self.durability.log(), is_missing);
        originals.iter().for_each(|original| self.store_own_message(original));
    }

    pub(super) fn maintain_outbox(&mut self, queues: &dyn SendQueues) {
        let is_quorum_voting = self.state() == NodeState::Ready
            && self.liveness.deciding_count() >= self.get_required_voter_count()
            && self.has_own_deliveries();
        self.run_publisher(|publisher, context| publisher.maintain_phase(context, is_quorum_voting));
        let conditions = Conditions {
            network_delay: QueueDelay::new(self.limits.hop_delay, self.get_sync_time()),
            own_delay: self.get_own_queue_delay(Duration::ZERO),
            idle_latency: estimate_idle_latency(self.estimate_idle_round_trip_time(), self.get_sync_time()),
            sync_delay: self.durability.get_sync_delay(self.now.monotonic),
            delivered_count: self.counters.delivered_messages,
            delivered_bytes: self.counters.delivered_payload_bytes,
        };
        self.publisher.update_window(self.now.monotonic, &self.limits, conditions);
        if self.following.is_following() {
            self.publisher
                .apply_reports(self.now.monotonic, &self.limits, |slot| self.broadcast.get_ends(slot).delivered);
        }
        self.retry_own_messages(queues);
    }

    /// Sends again what does not spread, until it is delivered.
    fn retry_own_messages(&mut self, queues: &dyn SendQueues) {
        // New messages get the other half of the uplink's room.
        let mut room =
            self.get_uplink_room(queues).saturating_sub(self.limits.get_uplink_bytes(MAX_UPLINK_BACKLOG / 4));
        if room == 0 || self.liveness.is_disconnected() || self.get_send_error().is_some() {
            return;
        }
        let (now, round_trip_time) = (self.now.monotonic, self.liveness.median_round_trip_time());
        let timeout = MIN_RETRY_TIMEOUT + 2 * (round_trip_time + self.limits.vote_interval);
        // Liars can echo to the sender alone, and members that have echoed can lose the message.
        let is_uncommitted = |head: &MessageRef| head.slot.index() >= self.broadcast.get_ends(head.slot).committed;
        let overdue = self.publisher.find_overdue(now).filter(is_uncommitted);
        let get_spread = |reference: MessageRef| match reference {
            _ if Some(reference) == overdue => Spread::Unknown,
            _ if self.broadcast.has_echo_quorum(reference) || !self.publisher.is_in_flight(reference) => Spread::Echoed,
            _ if reference.slot.index() < self.broadcast.get_ends(reference.slot).voted => Spread::Voted,
            _ => Spread::Unknown,
        };
        let first_queued = self.relay.get_first_queued_slot().map(|slot| slot.seq);
        overdue.into_iter().for_each(|head| self.relay.injector.insert_overdue(head));
        let mut retries =
            self.relay.injector.list_retries(now, timeout, self.limits.hop_delay, first_queued, get_spread).into_iter();
        while room > 0 && retries.len() > 0 && self.relay.may_inject() {
            let (mut messages, mut size) = (Vec::new(), 0);
            while size < room.min(MAX_CONTENT_SIZE)
                && let Some(reference) = retries.next()
            {
                if self.publisher.is_in_flight(reference)
                    && let Some(message) =
                        self.run_publisher(|publisher, context| publisher.read_slot(context, reference))
                {
                    size += message.bytes().len();
                    messages.push(message);
                }
            }
            self.counters.resent_messages += messages.len() as u64;
            room = room.saturating_sub(self.inject_messages(&messages, room, queues));
        }
    }
}
