//! Routes frames to the rules, and the resulting votes and deliveries through the log to subscribers and clients.

use std::time::Duration;

use bytes::Bytes;

use super::{Engine, Event, VoterInput};
use crate::broadcast::{Delivery, Permission};
use crate::current_state::GapCause;
use crate::flow::Allowances;
use crate::history::LogHistory;
use crate::roster::Role;
use crate::storage::{DeliveryNotes, Gap, Purpose, Record};
use crate::types::{MemberId, MessageId, MessageRef, SendQueues};
use crate::votes::{Announcer, FrameResult};
use crate::wire::{Frame, FrameRequest, Packet, StreamPosition};

/// Frames take at most this share of the uplink.
const VOTE_UPLINK_SHARE: f64 = 0.3;
/// Below the full vote interval, the interval grows by this for each chain in the last frame.
const INTERVAL_PER_CHAIN: Duration = Duration::from_millis(5);
/// It grows by this for each further message of a chain, so that a few busy senders get large batches too.
const INTERVAL_PER_ANCESTOR: Duration = Duration::from_micros(500);
/// A subscriber asks again for a merged frame that a slow uplink has no room for.
const MAX_UPLINK_BACKLOG: Duration = Duration::from_millis(400);

impl Engine {
    pub(super) fn get_permission(&self) -> Permission {
        match (&self.recovery, self.following.is_following()) {
            _ if self.following.is_observer => Permission::None,
            (Some(recovery), _) if !recovery.may_vote() => Permission::None,
            (_, true) => Permission::Feedback,
            (_, false) => Permission::All,
        }
    }

    /// Returns the announcer that holds the subscription of `peer`.
    pub(super) fn get_announcer(&mut self, peer: MemberId) -> &mut Announcer {
        match self.get_role(peer) {
            Role::Voter => &mut self.announcer,
            Role::Observer => &mut self.observer_feed.announcer,
        }
    }

    pub(super) fn handle_frame(&mut self, peer: MemberId, bytes: Bytes) {
        let now = self.now.monotonic;
        match (self.broadcast.samples().get_voter(peer), Frame::peek_send_time(&bytes)) {
            (_, None) => self.counters.malformed_packets += 1,
            (Some(voter), Some((stream, sent_at_ms)))
                if self.allowances.try_charge_frame(now, &self.limits, peer, bytes.len()) =>
            {
                self.transit_delays.record_frame(now, voter, stream, sent_at_ms);
                self.hop_delays.record_frame(now, voter, Frame::peek_hop_delay(&bytes));
                self.voter_inputs.push((peer, VoterInput::Frame(bytes)));
            }
            (Some(_), _) => self.counters.refused_requests += 1,
            (None, _) => {
                if let Some(position) =
                    Frame::peek_position(&bytes).filter(|_| self.try_charge(peer, Allowances::SIGNATURE_COST))
                {
                    self.send_packet(peer, &Packet::Unsubscribe(position.kind));
                }
            }
        }
    }

    /// Votes are counted before each frame, and once in between for the sake of deliveries. Counting many frames at
    /// once is much cheaper, and so are few syncs.
    pub(super) fn get_count_time(&self) -> Option<Duration> {
        let due_at = self
            .timers
            .frame
            .ready_at
            .min(self.timers.counted_at + self.get_vote_interval().min(self.limits.vote_interval) / 2);
        (!self.voter_inputs.is_empty()).then_some(due_at)
    }

    /// What would just miss this batch would wait for the next one.
    fn get_batch_horizon(&self) -> Duration {
        self.now.monotonic + self.get_batch_interval() / 2
    }

    pub(super) fn apply_voter_inputs(&mut self) {
        self.retry_claims();
        if self.get_count_time().is_none_or(|due_at| due_at > self.get_batch_horizon()) {
            return;
        }
        let (now, mut inputs) = (self.now.monotonic, self.take_confirmed_inputs());
        self.timers.counted_at = now;
        let mut late_members = Vec::new();
        // Neighboring voters share cache lines. The sort is stable, so each voter's inputs stay in order.
        inputs.sort_by_cached_key(|&(peer, _)| self.broadcast.samples().get_voter(peer).map(|voter| voter.number));
        let mut remaining = inputs.drain(..);
        while let Some((peer, input)) = remaining.next() {
            if let Some((next_peer, VoterInput::Frame(bytes))) = remaining.as_slice().first()
                && let Some(voter) = self.broadcast.samples().get_voter(*next_peer)
            {
                self.subscriptions.prefetch_frame(voter, bytes);
            }
            let result = match (input, self.broadcast.samples().get_voter(peer)) {
                (VoterInput::Frame(bytes), Some(voter)) => {
                    self.liveness.record_frame(now, peer);
                    let stamp = Frame::peek_position(&bytes).zip(Frame::peek_send_time(&bytes));
                    let result =
                        self.subscriptions.handle_frame(now, voter, bytes, &mut self.binder, &mut self.broadcast);
                    if let (FrameResult::Applied, Some((position, (_, sent_at_ms)))) = (result, stamp) {
                        self.stream_times.record_frame(now, voter, position, sent_at_ms);
                    }
                    result
                }
                (VoterInput::Frame(_), None) => continue,
                (VoterInput::Packet(received_at, packet), voter) => match (*packet, voter) {
                    (Packet::MergedFrame(merged), Some(voter)) => {
                        let previous = self.subscriptions.get_applied_position(voter);
                        let result = self.subscriptions.handle_merged_frame(
                            voter,
                            &merged,
                            &mut self.binder,
                            &mut self.broadcast,
                        );
                        if let (FrameResult::Applied | FrameResult::FirstMerged, Some(position)) =
                            (result, Frame::peek_position(&merged.frame))
                        {
                            self.stream_times.record_merged_frame(
                                voter,
                                position,
                                self.subscriptions.get_applied_position(voter),
                            );
                            if previous != StreamPosition::default() && position.stream != previous.stream {
                                self.handle_stream_change(voter);
                            }
                        }
                        result
                    }
                    (Packet::Answers(answers), Some(voter)) => {
                        self.handle_answers(voter, &answers);
                        continue;
                    }
                    (Packet::Chains(references), Some(voter)) => {
                        self.handle_chains(voter, &references);
                        continue;
                    }
                    (Packet::ProbeReply(reply), _) => {
                        self.handle_probe_reply(peer, received_at, reply);
                        continue;
                    }
                    _ => continue,
                },
            };
            match result {
                FrameResult::Unsubscribe(kind) => self.send_packet(peer, &Packet::Unsubscribe(kind)),
                FrameResult::Malformed => self.counters.malformed_packets += 1,
                FrameResult::FirstMerged if self.recovery.is_none() => late_members.push(peer),
                FrameResult::FirstMerged | FrameResult::Applied | FrameResult::Deferred => {}
            }
        }
        drop(remaining);
        self.voter_inputs = inputs;
        self.binder.count_table_votes(&mut self.broadcast);
        for (chain, ends) in self.binder.take_honest_ends(self.broadcast.samples()) {
            self.broadcast.raise_ends(chain, ends);
        }
        self.binder
            .take_honest_ids(self.broadcast.samples())
            .into_iter()
            .for_each(|reference| self.broadcast.insert_reference(reference));
        late_members.into_iter().for_each(|member| self.pull_hints_of(member));
    }

    pub(super) fn queue_frame_request(&mut self, peer: MemberId, request: FrameRequest) {
        match self.get_role(peer) {
            Role::Voter => drop(self.frame_requests.insert(peer, request)),
            Role::Observer => self.observer_feed.queue_request(peer, request),
        }
    }

    pub(super) fn poll_observer_feed(&mut self) {
        let transmits = &mut self.output.transmits;
        self.frame_requests.extend(self.observer_feed.poll_frames(
            self.now.monotonic,
            &self.limits,
            &self.announcer,
            transmits,
        ));
    }

    pub(super) fn answer_frame_requests(&mut self, queues: &dyn SendQueues) {
        for (peer, request) in std::mem::take(&mut self.frame_requests) {
            let has_room =
                queues.add_to_backlog(&self.output.transmits) < self.limits.get_uplink_bytes(MAX_UPLINK_BACKLOG);
            if has_room && self.try_charge(peer, self.limits.member_count) {
                let now = self.now.monotonic;
                let parts = self.get_announcer(peer).handle_request(now, peer, &request);
                parts.iter().for_each(|packet| self.send_reply(peer, packet));
            }
        }
    }

    fn retry_claims(&mut self) {
        let mut inserted = std::mem::take(&mut self.broadcast.changes.inserted);
        self.binder.retry_claims(&mut self.broadcast, &mut inserted);
        self.broadcast.changes.inserted = inserted;
    }

    /// Applies the rules until nothing changes, and appends the votes and deliveries to the log.
    pub(super) fn apply_rules(&mut self) {
        let (now, permission) = (self.now.monotonic, self.get_permission());
        while self.broadcast.has_changes() {
            self.retry_claims();
            let (log, lookups) = (self.durability.log(), &mut self.lookups);
            self.broadcast.evaluate_changes(&mut LogHistory::new(log, lookups, Purpose::Check), permission);
            self.broadcast
                .changes
                .votes
                .drain(..)
                .for_each(|(reference, votes)| log.append(Record::Votes(reference, votes)));
            self.broadcast.changes.echo_floors.drain(..).for_each(|slot| log.append(Record::EchoFloor(slot)));
            for reference in self.broadcast.changes.discarded.drain(..) {
                log.append(Record::Discard(reference));
                log.request_sync();
            }
            while let Some(delivery) = self.broadcast.poll_delivery(&mut LogHistory::new(
                self.durability.log(),
                &mut self.lookups,
                Purpose::Check,
            )) {
                self.append_delivery(delivery);
            }
        }
        let changes = &mut self.broadcast.changes;
        changes.missing.drain(..).for_each(|(slot, certainty)| self.requester.add_missing(now, slot, certainty));
        changes.decision_times.drain(..).for_each(|time| self.following.record_decision_time(time));
    }

    pub(super) fn append_update_gap(&mut self, gap: Gap, cause: GapCause) {
        tracing::warn!(last = ?gap.last, "skipping updates whose carriers no member serves");
        if gap.last.sender == self.member_id {
            self.handle_own_gap(gap);
        }
        self.append_gap_record(gap.last, cause, Record::UpdateGap(gap));
    }

    fn append_delivery(&mut self, delivery: Delivery) {
        let Delivery { header, gaps, is_repeat, is_second_id, is_late, duplicate_of, unverified_links, .. } = delivery;
        gaps.into_iter().for_each(|gap| self.append_update_gap(gap, GapCause::Cited));
        if is_second_id {
            self.lookups.record_second_id(header.origin());
        }
        if header.slot().sender == self.member_id {
            self.handle_own_delivery(&header);
        }
        let delivered_at_micros = self.now.unix_micros;
        let notes = DeliveryNotes {
            delivered_at_micros,
            is_late,
            is_repeat,
            duplicate_of,
            is_possible_duplicate: delivery.is_possible_duplicate,
            unverified_links,
            content_key: None,
        };
        self.durability.log().append(Record::Delivery(&header, &notes));
        if !is_repeat && duplicate_of.is_none() {
            self.publisher.resolve_queued_links(self.durability.log(), header.origin());
        }
        let outputs = self.durability.hold_outputs();
        outputs.repeat_count += u64::from(is_repeat);
        outputs.deliveries.extend((!is_repeat).then_some(header));
    }

    /// Returns the original with `id` if its record is not durable yet.
    pub(super) fn find_unsynced_delivery(&self, id: MessageId) -> Option<MessageRef> {
        let deliveries = self.durability.iter_held_outputs().flat_map(|outputs| &outputs.deliveries);
        deliveries.map(|header| header.origin()).find(|origin| origin.id == id)
    }

    /// Returns when the next frame is due, if there is anything to announce.
    pub(super) fn get_frame_time(&self) -> Option<Duration> {
        let has_resumed = self.announcer.has_unsent_votes() && self.get_permission() == Permission::All;
        (self.broadcast.has_announcements() || has_resumed).then_some(self.timers.frame.ready_at)
    }

    /// It is shorter while there is little to batch, and longer if the uplink cannot carry the frames or the CPUs are overloaded.
    fn get_vote_interval(&self) -> Duration {
        let by_load = (INTERVAL_PER_CHAIN * self.announcer.last_element_count as u32
            + INTERVAL_PER_ANCESTOR * self.announcer.last_ancestor_count)
            .clamp(self.limits.min_vote_interval, self.limits.vote_interval)
            .max(self.hop_delays.min_interval());
        by_load.max(Duration::from_secs_f64(
            self.announcer.last_byte_count as f64 / (self.limits.uplink_rate * VOTE_UPLINK_SHARE),
        ))
    }

    pub(super) fn get_batch_interval(&self) -> Duration {
        let share = self.get_vote_interval().div_duration_f64(self.limits.vote_interval);
        // A follower takes long batches for a lack of CPU.
        let min_interval = self.hop_delays.min_interval() * u32::from(!self.following.is_following());
        self.limits.batch_interval.mul_f64(share.min(1.0)).max(min_interval)
    }

    pub(super) fn start_frame(&mut self) {
        let now = self.get_batch_horizon();
        if self.get_frame_time().is_some() && self.timers.frame.try_start(now, self.get_vote_interval()) {
            let announcements = self.broadcast.take_announcements(self.limits.get_stall_timeout());
            self.durability.hold_outputs().announcements = Some(announcements);
        }
    }

    pub(super) fn release_durable_outputs(&mut self) {
        let now = self.now.monotonic;
        while let Some(mut outputs) = self.durability.poll_durable(now) {
            let announcements = outputs.take_part(|outputs| outputs.announcements.take());
            let outputs = outputs.into_inner();
            self.announcer.delivered_count +=
                outputs.deliveries.len() as u64 + outputs.repeat_count + outputs.skipped_count;
            if let Some(announcements) = announcements {
                self.announcer.send_frames(
                    now,
                    announcements,
                    self.get_permission() == Permission::All,
                    &mut self.output.transmits,
                );
                self.counters.vote_frames += 1;
                self.timers.active_at = now;
                self.liveness.record_own_frame(now);
            }
            outputs.answers.iter().for_each(|(peer, packet)| self.send_reply(*peer, packet));
            self.counters.skipped_messages += outputs.skipped_count;
            for header in outputs.deliveries {
                self.counters.delivered_messages += 1;
                self.counters.delivered_payload_bytes += header.payload_size() as u64;
                self.output.events.push(Event::Delivered(header));
            }
        }
    }
}
