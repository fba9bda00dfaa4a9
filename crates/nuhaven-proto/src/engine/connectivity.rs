//! Routes probes, and applies the changes of mode: recovery, following and disconnection.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::membership::is_in_history;
use super::{Engine, NodeState};
use crate::broadcast::{Broadcast, Permission};
use crate::flow::Allowances;
use crate::hop_delay::{Hops, TransportDelays};
use crate::message::Header;
use crate::repair::Queries;
use crate::sample::Voter;
use crate::sync::{HintRound, Progress, Recovery};
use crate::types::{MemberId, Slot};
use crate::wire::{MAX_PULL_TARGETS, Packet, Probe, ProbeReply, StreamKind, Target};

/// The slots that are requested from one member on its word alone.
pub(super) const MAX_HINTS_PER_MEMBER: usize = 64;

impl Engine {
    pub(super) fn handle_probe(&mut self, peer: MemberId, probe: &Probe) {
        let now = self.now.monotonic;
        self.handle_roster_summary(peer, probe.roster);
        if self.liveness.record_probe(now, peer, probe.stream) {
            self.liveness.request_probes(self.broadcast.samples().get_voter(peer).map(|voter| voter.member));
        }
        let reply = ProbeReply {
            nonce: probe.nonce,
            roster: self.get_roster_summary(),
            position: self.get_announcer(peer).renew_subscription(now, peer),
            is_voting: self.get_permission() == Permission::All,
            is_cut_off: self.liveness.is_disconnected(),
            is_fetching_state: self.is_fetching_state(),
            is_leaf: !self.relay.is_relay(),
            evidence_digest: self.broadcast.evidence().digest(),
            promise: self.get_promise_age(peer),
        };
        self.send_reply(peer, &Packet::ProbeReply(reply));
    }

    pub(super) fn handle_probe_reply(&mut self, peer: MemberId, received_at: Duration, reply: ProbeReply) {
        self.handle_roster_summary(peer, reply.roster);
        let elapsed = Duration::from_micros((received_at.as_micros() as u32).wrapping_sub(reply.nonce).into());
        let probed_at = received_at.saturating_sub(elapsed);
        self.confirmation.record_answer(peer, probed_at, reply.roster);
        if let Some(voter) = self.broadcast.samples().get_voter(peer) {
            self.transit_delays.record_probe_reply(voter, probed_at);
            // A newer roster may revoke keys, and another branch is another network.
            let is_counted = reply.is_voting && !reply.is_cut_off && is_in_history(&self.rosters, reply.roster);
            self.stream_times.set_counted(voter, is_counted);
            if let Some(position) = reply.position.filter(|_| is_counted) {
                self.stream_times.record_reply(
                    voter,
                    probed_at,
                    position,
                    self.subscriptions.get_applied_position(voter),
                );
            }
        }
        // A member on another branch of the roster is not part of this node's network.
        if self.is_other_branch(reply.roster) {
            return;
        }
        reply.promise.into_iter().for_each(|promise| self.handle_promise_age(peer, probed_at, promise));
        // A member votes only after a quorum has answered it.
        if reply.is_voting {
            self.key_acceptance.record_acceptance();
        }
        // `liveness` does not track the probes that renew the proof of being current.
        let has_returned = self.liveness.record_reply(received_at, peer, reply.nonce, reply.is_voting);
        if let Some(voter) = self.broadcast.samples().get_voter(peer)
            && (self.subscriptions.handle_position(voter, reply.position, reply.is_voting)
                || has_returned == Some(true))
            && has_returned.is_some()
        {
            self.liveness.record_change();
        }
        if has_returned.is_none() {
            return;
        }
        self.liveness.record_cut_off(peer, reply.is_cut_off);
        self.liveness.record_state_fetch(peer, reply.is_fetching_state);
        self.relay.record_leaf(peer, reply.is_leaf);
        self.compare_evidence(peer, reply.evidence_digest);
    }

    /// Verifies one header outside the batch, at the expense of `peer`.
    pub(super) fn verify_header(&mut self, peer: MemberId, header: &Header) -> bool {
        let Some(signing_key) = self.rosters.get_signing_key(header.slot()) else { return false };
        if header.federation() != self.rosters.current().roster().federation
            || self.payloads.is_banned(self.now.monotonic, peer)
            || !self.try_charge(peer, Allowances::SIGNATURE_COST)
        {
            return false;
        }
        let is_valid = self.payloads.verify_header(self.now.monotonic, peer, signing_key, header);
        self.counters.invalid_signatures += u64::from(!is_valid);
        is_valid
    }

    pub(super) fn maintain_connectivity(&mut self) {
        let (now, was_disconnected) = (self.now.monotonic, self.liveness.is_disconnected());
        if self.liveness.update_connectivity(now, self.broadcast.samples()) {
            self.handle_outage_end();
        }
        if !was_disconnected && self.liveness.is_disconnected() {
            self.confirmation.restart_count(now);
        }
        self.maintain_confirmation();
        if was_disconnected != self.liveness.is_disconnected() {
            tracing::info!(
                is_disconnected = !was_disconnected,
                responsive_count = self.liveness.responsive_count(),
                "connectivity changed"
            );
        }
        if self.state() == NodeState::Ready {
            self.timers.ready_at = now;
        }
        if self.following.is_observer {
            self.liveness.request_keepalives(now, self.broadcast.samples());
        }
        let (mut members, nonce) =
            self.liveness.poll_probes(now, self.member_id, self.broadcast.samples(), self.following.is_following());
        members.extend(self.poll_renewal_probes(&members));
        let (roster, stream) = (self.get_roster_summary(), self.announcer.stream());
        let probe = Packet::Probe(Probe { nonce, roster, stream });
        self.counters.probes += members.len() as u64;
        members.into_iter().for_each(|member| self.send_packet(member, &probe));
    }

    /// Returns how many members of the sample must vote for a new message to be delivered.
    pub(super) fn get_required_voter_count(&self) -> usize {
        self.broadcast.samples().current().thresholds.get_required_voter_count()
    }

    /// Restarts the timeouts that a partition or a pause has distorted.
    pub(super) fn handle_outage_end(&mut self) {
        self.relay.injector.expire_all();
        self.subscriptions.reset_timeouts();
        self.requester.reset();
        self.queries.reset();
    }

    /// Returns how many voters have sent their whole state: of the committee in any stream, and of the sample with
    /// nothing dropped, and with their votes if `needs_votes`. The last value says whether a responsive member of the
    /// sample has not.
    fn count_answers(&self, needs_votes: bool) -> (u16, u16, bool) {
        let (mut committee_count, mut sample_count, mut has_stragglers) = (0, 0, false);
        for &voter in self.broadcast.samples().voters() {
            let has_state = voter.member == self.member_id || self.subscriptions.get_progress(voter).0;
            committee_count += u16::from(has_state && voter.is_in_committee);
            let is_complete = self.has_complete_answer(voter, needs_votes);
            sample_count += u16::from(is_complete);
            has_stragglers |= !is_complete && self.liveness.has_answered(self.now.monotonic, voter.member);
        }
        (committee_count, sample_count, has_stragglers)
    }

    fn has_complete_answer(&self, voter: Voter, needs_votes: bool) -> bool {
        let (has_state, has_votes) = self.subscriptions.get_progress(voter);
        let is_complete = if needs_votes { has_votes } else { has_state };
        // Only a probe reply shows that the member is on this node's branch of the roster.
        let has_answered = voter.member == self.member_id || (is_complete && self.liveness.has_replied(voter.member));
        has_answered && !self.binder.has_dropped_commits(voter)
    }

    /// Returns how many of the voters whose frames this node receives include an honest one.
    pub(super) fn get_min_honest_count(&self) -> u16 {
        let samples = self.broadcast.samples();
        if self.following.is_following() {
            samples.committee().report_threshold
        } else {
            samples.current().thresholds.feedback_threshold
        }
    }

    /// Call it before each batch. `frame_delay` is the transit delay of the latest frames.
    pub(super) fn update_hop_delay(&mut self, frame_delay: Duration, is_maintenance_due: bool) {
        let (now, samples) = (self.now.monotonic, self.broadcast.samples());
        let lateness = now.saturating_sub(self.timers.batch_deadline);
        self.hop_delays.record_batch(now, lateness, frame_delay, self.durability.get_sync_delay(now));
        self.announcer.hop_delay = self.hop_delays.own_delay();
        self.requester.push_waits.record_link_delay(now, frame_delay);
        if is_maintenance_due {
            let is_following = self.following.is_following();
            let voters = samples.voters().iter().copied().filter(|voter| voter.is_in_committee || !is_following);
            let quorum_size = match is_following {
                true => samples.get_committee_quorum_size(),
                false => samples.current().thresholds.commit_threshold.into(),
            };
            self.limits.hop_delay = self.hop_delays.update_estimate(now, voters, quorum_size);
            self.liveness.hop_delay = self.hop_delays.get_adjacent_delay();
            self.following.hop_delay = self.limits.hop_delay;
            self.publisher.hop_delay = self.limits.hop_delay;
        }
    }

    /// The transport needs them before each of its flushes.
    pub fn get_transport_delays(&self) -> TransportDelays {
        self.hop_delays.get_transport_delays()
    }

    /// Returns the time within which the median member answers a request.
    pub(super) fn get_response_time(&self) -> Duration {
        self.liveness.median_round_trip_time() + self.limits.hop_delay.get_margin(Hops::RoundTrip)
    }

    /// Returns whether this process has just started, and does not know its backlog yet. Most of the committee answers
    /// unless most of the network is down, and then this node's votes are needed.
    pub(super) fn awaits_committee(&self) -> bool {
        let timeout = 2 * self.limits.stall_timeout + 4 * self.liveness.median_round_trip_time();
        self.recovery.is_some()
            && self.now.monotonic < self.timers.ready_at + timeout
            && 3 * self.count_answers(false).0 <= 2 * self.broadcast.samples().committee().sample_size
    }

    pub(super) fn update_mode(&mut self, frame_delay: Duration) {
        let (now, was_following) = (self.now.monotonic, self.following.is_following());
        // Following would not shorten the wait for pruned history.
        let awaited_count = if self.searches.is_idle() { 0 } else { self.broadcast.count_messages_awaiting_pruned() };
        let delivered_count = self.announcer.delivered_count + awaited_count;
        let reported_count = self.subscriptions.get_reported_count(self.broadcast.samples()).max(delivered_count);
        self.following.set_transit_delay(
            now,
            frame_delay,
            self.counters.pushed_messages + self.counters.pulled_messages,
        );
        let progress = Progress { pushed_count: self.counters.pushed_messages, reported_count, delivered_count };
        let may_vote = !was_following || !self.awaits_committee();
        self.following.update(
            now,
            progress,
            self.limits.stall_timeout + self.liveness.median_round_trip_time(),
            may_vote,
        );
        let awaits_sample = if self.following.is_observer { Recovery::awaits_quorum } else { Recovery::awaits_reports };
        self.subscriptions.needs_whole_sample = self.recovery.as_ref().is_some_and(awaits_sample);
        if was_following != self.following.is_following() {
            self.subscriptions.set_kind(if was_following { StreamKind::Votes } else { StreamKind::Reports });
            for voter in self.broadcast.samples().voters().to_vec() {
                if self.subscriptions.try_unsubscribe(now, voter) {
                    self.send_packet(voter.member, &Packet::Unsubscribe(StreamKind::Votes));
                }
            }
            self.broadcast.mark_all_changed();
            let (backlog, lag_ms) = (reported_count - delivered_count, self.following.get_lag(now).as_millis());
            match (was_following, self.recovery.is_some() || self.following.is_observer) {
                (_, true) => {}
                (true, _) => tracing::info!(backlog, "voting again"),
                (false, _) => tracing::info!(backlog, lag_ms, "behind the network; following without voting"),
            }
        }
    }

    pub(super) fn maintain_recovery(&mut self) {
        if self.recovery.is_none() {
            let senders = self.find_chains_awaiting_pruned().iter().map(|chain| chain.sender).collect();
            return self.broadcast.set_unrecovered_senders(senders);
        }
        self.load_voted_own_messages();
        // An observer has cast no vote that it could have forgotten.
        let (now, (_, answer_count, has_stragglers)) =
            (self.now.monotonic, self.count_answers(!self.following.is_observer));
        let (Some(mut recovery), broadcast) = (self.recovery.take(), &self.broadcast) else { return };
        let is_pending = |target| is_delivery_awaited(broadcast, &self.queries, self.member_id, target);
        let quorum_size = broadcast.samples().current().thresholds.commit_threshold;
        if self.requester.has_backlog(now) && self.publisher.is_fence_awaited() {
            recovery.request_reports();
        }
        if recovery.awaits_reports() {
            let (_, report_count, has_stragglers) = self.count_answers(false);
            recovery.record_reports(now, report_count >= quorum_size, has_stragglers);
        }
        let list_targets = || broadcast.list_delivered_elsewhere().collect();
        recovery.update_targets(now, answer_count >= quorum_size, has_stragglers, list_targets, is_pending);
        let awaiting = self.find_chains_awaiting_pruned();
        if recovery.needs_voting_round(&awaiting) && self.poll_hints(&mut recovery, HintRound::Voting) {
            self.broadcast.mark_all_changed();
        }
        if recovery.needs_signing_round() && self.has_own_deliveries() {
            self.poll_hints(&mut recovery, HintRound::Signing);
        }
        let unrecovered = recovery.get_bypassed_targets().iter().chain(&awaiting);
        self.broadcast.set_unrecovered_senders(unrecovered.map(|slot| slot.sender).collect());
        if recovery.poll_needs_final_round() && self.poll_hints(&mut recovery, HintRound::Final) {
            recovery.set_final_batch(self.durability.log().request_sync());
        }
        if !recovery.is_complete(self.durability.last_durable()) {
            self.recovery = Some(recovery);
            return;
        }
        tracing::info!(delivered_messages = self.counters.delivered_messages, "recovery is complete");
        self.broadcast.mark_all_changed();
        // A fence that started during the recovery lacks this node's own promise.
        self.proposer.expedite_retry(self.member_id);
        // The first shards then need no handshake.
        self.liveness.request_probes(self.relay.list_neighbors());
    }

    fn find_chains_awaiting_pruned(&self) -> BTreeSet<Slot> {
        if self.searches.is_idle() { BTreeSet::new() } else { self.broadcast.find_chains_awaiting_pruned() }
    }

    /// Pulls what single members have delivered or vote for, as far as `round` needs it. Returns true when it is complete.
    fn poll_hints(&mut self, recovery: &mut Recovery, round: HintRound) -> bool {
        let mut hints = match round {
            HintRound::Voting => BTreeMap::new(),
            HintRound::Signing => self.list_hints(|_, sender| sender == self.member_id),
            HintRound::Final => self.list_hints(|_, _| true),
        };
        if round != HintRound::Signing {
            let claimed_tips = recovery.get_claimed_tips(round, || self.list_claimed_tips());
            self.add_vote_hints(claimed_tips, &mut hints);
        }
        let response_time = 2 * self.get_response_time() + 4 * self.limits.batch_interval;
        recovery
            .poll_hints(self.now.monotonic, response_time, round, hints)
            .map(|hints| self.pull_hints(hints))
            .is_none()
    }

    /// Returns whether this node has recovered as far as its own fence needs.
    pub(super) fn may_sign(&self) -> bool {
        self.recovery.as_ref().is_none_or(Recovery::may_sign)
    }

    /// Returns whether this node has delivered the own messages that an honest member has reported.
    pub(super) fn has_own_deliveries(&self) -> bool {
        let mut own_targets = self.broadcast.list_delivered_elsewhere().filter(|slot| slot.sender == self.member_id);
        !own_targets.any(|target| is_delivery_awaited(&self.broadcast, &self.queries, self.member_id, target))
    }

    /// Lists the messages that single members have delivered. `is_selected` takes that member and the sender.
    fn list_hints(&self, is_selected: impl Fn(MemberId, MemberId) -> bool) -> BTreeMap<MemberId, Vec<Slot>> {
        let (broadcast, mut hints) = (&self.broadcast, BTreeMap::<_, Vec<_>>::new());
        let is_listed = |member, sender| member != self.member_id && is_selected(member, sender);
        for (member, chain, ends) in
            self.binder.list_claims().filter(|&(member, chain, _)| is_listed(member, chain.sender))
        {
            let first_index = broadcast.frontier().get_next_index(chain).max(broadcast.get_ends(chain).voted);
            let slots = (first_index..ends.delivered).take(16 * MAX_PULL_TARGETS).map(|index| chain.with_index(index));
            let room = MAX_HINTS_PER_MEMBER.saturating_sub(hints.get(&member).map_or(0, Vec::len));
            let missing = slots.filter(|&slot| broadcast.find_target(slot).is_some()).take(room);
            missing.for_each(|slot| hints.entry(member).or_default().push(slot));
        }
        hints
    }

    /// For a member that was unreachable during the recovery.
    pub(super) fn pull_hints_of(&mut self, member: MemberId) {
        let hints = self.list_hints(|claimant, _| claimant == member);
        self.pull_hints(hints);
    }

    pub(super) fn pull_hints(&mut self, hints: BTreeMap<MemberId, Vec<Slot>>) {
        for (member, mut slots) in hints {
            slots.sort_unstable();
            slots.dedup();
            let targets: Vec<_> = slots.into_iter().map(|slot| Target { slot, id: None }).collect();
            self.requester.expect_responses(self.now.monotonic, member, &targets);
            self.send_pulls([(member, targets)].into());
        }
    }
}

/// Liars can claim an index and withhold its id. In a cold start, that must not keep all nodes from casting the votes
/// that the message needs.
fn is_delivery_awaited(broadcast: &Broadcast, queries: &Queries, own_id: MemberId, target: Slot) -> bool {
    let is_unconfirmed = |head| queries.is_unconfirmed(head, broadcast.samples(), own_id);
    !broadcast.frontier().contains(target)
        && !broadcast.find_undecided_dependency(target).is_some_and(is_unconfirmed)
        && !broadcast.awaits_unavailable_message(target)
}
