//! Applies and spreads roster versions. A newly revoked member may fetch the roster that revokes it, and nothing else.

use std::collections::BTreeSet;

use rand::seq::IndexedRandom;

use super::{Engine, Event, NodeState, VoterInput};
use crate::config::Limits;
use crate::flow::Allowances;
use crate::roster::{Role, RosterError, RosterFork, RosterHistory, RosterPacket, SignedRoster};
use crate::storage::{Record, Recovered};
use crate::sync::Recovery;
use crate::timeouts::CONFIRMATION_TIMEOUT;
use crate::types::{Class, MemberId, MessageRef, Now};
use crate::wire::{Frame, Packet, ProbeReply, RosterSummary};

const ROSTER_GOSSIP_FANOUT: usize = 16;
/// Probes and roster requests are smaller than this.
const MAX_REVOKED_REQUEST_SIZE: usize = 64;

impl Engine {
    /// Applies and spreads a roster. Returns the batch that makes it durable.
    pub fn apply_roster(&mut self, now: Now, roster: SignedRoster) -> Result<u64, RosterError> {
        self.set_time(now);
        let mut rosters = self.rosters.clone();
        roster.check_wire_version()?;
        if rosters.insert(roster.clone())? {
            self.rosters.check_deliveries(std::slice::from_ref(&roster), self.broadcast.frontier())?;
            self.rosters = rosters;
            self.handle_new_roster(&roster);
        }
        Ok(self.durability.log().request_sync())
    }

    /// Checks that the other members accept this node's key and it is not fenced, so that they can fetch `signed` from it.
    /// That applies to the current version and its successor. Peers hold any other version that [`Self::apply_roster`]
    /// accepts, or need it only to reach the current one.
    pub fn check_can_spread(&self, signed: &SignedRoster) -> Result<(), RosterError> {
        let (rosters, version) = (&self.rosters, signed.roster().version);
        if ![signed.hash(), signed.roster().previous_hash].contains(&rosters.current().hash()) {
            return Ok(());
        }
        let has_own_key = |version| self.key_acceptance.is_key_listed(rosters, version);
        let is_key_active = has_own_key(rosters.current_version()) || has_own_key(version - 1);
        let can_spread = is_key_active && self.is_own_key_known() && !self.publisher.is_displaced();
        if can_spread { Ok(()) } else { Err(RosterError::UnknownToPeers { version }) }
    }

    /// Returns whether this node may offer its roster to members that do not list it. If the federation may not have
    /// applied the version that lists this node's key, it offers no version whose growth `apply` may have refused.
    pub fn can_send_invitations(&mut self) -> bool {
        self.is_own_key_known() || self.key_acceptance.has_only_safe_steps(&self.rosters)
    }

    fn is_own_key_known(&self) -> bool {
        self.confirmation.is_confirmed() || self.key_acceptance.is_key_known(&self.rosters, self.broadcast.frontier())
    }

    /// Returns the members of the sample that have caught up, and asks the others again.
    pub fn poll_ready_members(&mut self) -> Vec<MemberId> {
        let is_ready = |&member: &MemberId| match member == self.member_id {
            true => self.recovery.is_none() && !self.is_fetching_state(),
            false => self.liveness.has_caught_up(self.now.monotonic, member),
        };
        let (ready, others): (Vec<_>, Vec<_>) = self.sample().iter().copied().partition(is_ready);
        self.liveness.request_probes(others);
        ready
    }

    /// See [`crate::roster::RosterSync::handle_fork_notice`].
    pub fn handle_fork_notice(&mut self, now: Now, manifest: &[u8]) -> Option<Vec<u8>> {
        self.roster_sync.handle_fork_notice(now.monotonic, manifest, &mut self.rosters)
    }

    pub(super) fn find_roster_fork(&self) -> Option<RosterFork> {
        self.roster_sync.get_fork(self.now.monotonic, &self.rosters, || {
            let sample = self.broadcast.samples().current();
            self.confirmation.count_answers(sample, |roster| !is_in_history(&self.rosters, roster))
                >= sample.thresholds.feedback_threshold.into()
        })
    }

    pub(super) fn get_roster_summary(&self) -> RosterSummary {
        RosterSummary { version: self.rosters.current_version(), digest: self.rosters.current().digest() }
    }

    pub(super) fn handle_roster_summary(&mut self, peer: MemberId, roster: RosterSummary) {
        if self.confirmation.is_confirmed() {
            self.key_acceptance.record_acceptance();
        }
        self.key_acceptance.record_peer(peer, &self.rosters, self.broadcast.frontier());
        if roster == self.get_roster_summary() {
            self.payloads.record_same_roster(peer);
        }
        self.roster_sync.handle_digest(self.now.monotonic, peer, roster.version, roster.digest, &self.rosters);
    }

    /// Returns whether a member with this roster is on another branch. Only a fork shows that for a higher version.
    pub(super) fn is_other_branch(&self, roster: RosterSummary) -> bool {
        match roster.version > self.rosters.current_version() {
            true => self.find_roster_fork().is_some(),
            false => !is_in_history(&self.rosters, roster),
        }
    }

    /// Removes from `recovered` what a key of a discarded branch has signed, and returns the removed messages.
    pub(super) fn remove_replaced_signatures(&mut self, recovered: &mut Recovered) -> BTreeSet<MessageRef> {
        let (payloads, rosters) = (&mut self.payloads, &self.rosters);
        recovered.evidence.retain(|evidence| payloads.verify_stored_header(rosters, &evidence.first));
        let invalid = recovered.messages.extract_if(.., |header| !payloads.verify_stored_header(rosters, header));
        let references = BTreeSet::from_iter(invalid.map(|header| header.reference()));
        recovered.votes.retain(|(reference, _)| !references.contains(reference));
        references
    }

    pub(super) fn handle_roster_packet(&mut self, peer: MemberId, packet: RosterPacket) {
        let (now, frontier) = (self.now.monotonic, self.broadcast.frontier());
        for roster in self.roster_sync.handle_packet(now, peer, packet, &mut self.rosters, frontier) {
            self.handle_new_roster(&roster);
        }
        // The roster stays outdated until the upgrade, and its retired keys may outvote the honest members.
        if self.needs_upgrade() && self.confirmation.is_confirmed() {
            self.confirmation.restart_count(now);
        }
    }

    pub(super) fn needs_upgrade(&self) -> bool {
        self.roster_sync.get_required_upgrade(&self.rosters).is_some()
    }

    pub(super) fn poll_roster_sync(&mut self) {
        for (peer, packet) in self.roster_sync.poll_packets(self.now.monotonic, &self.rosters) {
            self.send_packet(peer, &Packet::Roster(packet));
        }
    }

    /// Returns the voters' inputs if the roster is confirmed. Otherwise it applies the probe replies and holds the rest.
    pub(super) fn take_confirmed_inputs(&mut self) -> Vec<(MemberId, VoterInput)> {
        if !self.confirmation.is_confirmed() {
            for (peer, input) in std::mem::take(&mut self.voter_inputs) {
                if let VoterInput::Packet(received_at, packet) = &input
                    && let Packet::ProbeReply(reply) = &**packet
                {
                    self.handle_probe_reply(peer, *received_at, reply.clone());
                } else if self.broadcast.samples().get_voter(peer).is_some() {
                    self.unconfirmed_inputs.push_back((self.now.monotonic + CONFIRMATION_TIMEOUT, peer, input));
                }
            }
            self.try_confirm_roster();
        }
        std::mem::take(&mut self.voter_inputs)
    }

    fn try_confirm_roster(&mut self) {
        let is_held = |roster| is_in_history(&self.rosters, roster);
        if !self.needs_upgrade()
            && self.confirmation.try_finish(self.member_id, self.broadcast.samples().current(), is_held)
        {
            self.voter_inputs.splice(..0, self.unconfirmed_inputs.drain(..).map(|(_, peer, input)| (peer, input)));
        }
    }

    /// Finds out whether a quorum holds the current roster version.
    pub(super) fn update_quorum_version(&mut self) {
        let (sample, version) = (self.broadcast.samples().current(), self.rosters.current_version());
        let members = self.confirmation.poll_quorum_version(self.now.monotonic, self.member_id, sample, version);
        self.request_roster_summaries(members);
    }

    fn request_roster_summaries(&mut self, mut members: Vec<MemberId>) {
        // `liveness` repeats an unanswered probe by itself.
        members.retain(|&member| member != self.member_id && !self.liveness.is_awaiting_reply(member));
        self.liveness.request_probes(members);
    }

    pub(super) fn maintain_confirmation(&mut self) {
        self.try_confirm_roster();
        let members = self.confirmation.poll_probes(self.now.monotonic, self.broadcast.samples().current());
        self.request_roster_summaries(members);
        let (now, samples) = (self.now.monotonic, self.broadcast.samples());
        while let Some((_, peer, input)) = self.unconfirmed_inputs.pop_front_if(|(deadline, ..)| *deadline <= now) {
            // A discarded frame counts as lost. The other inputs answer requests, which are repeated.
            if let (Some(voter), VoterInput::Frame(bytes)) = (samples.get_voter(peer), input) {
                self.subscriptions.handle_position(voter, Frame::peek_position(&bytes), true);
            }
        }
    }

    /// The log must hold the roster of every message in it, even if the configured roster file is replaced.
    pub(super) fn store_current_roster(&mut self) {
        if !self.roster_log.contains(self.rosters.current()) {
            self.durability.log().append(Record::Roster(&self.roster_log.create_record(self.rosters.current())));
        }
    }

    pub(super) fn get_role(&self, member: MemberId) -> Role {
        // The first test saves a cache miss in the roster.
        if self.limits.role_weights.observer_count == 0 && member != self.member_id {
            return Role::Voter;
        }
        self.rosters.current().roster().get_role(member)
    }

    /// Applies this node's role in the current roster. A new voter recovers as after a start, because an observer's recovery
    /// has not looked for the votes of an earlier process.
    pub(super) fn apply_role(&mut self) {
        let is_observer = self.get_role(self.member_id) == Role::Observer;
        self.proposer.is_observer = is_observer;
        if std::mem::replace(&mut self.following.is_observer, is_observer) && !is_observer {
            self.recovery = Some(Recovery::default());
            self.broadcast.samples().voters().iter().for_each(|&voter| self.subscriptions.restart_stream(voter));
        }
    }

    fn handle_new_roster(&mut self, signed: &SignedRoster) {
        self.durability.log().append(Record::Roster(&self.roster_log.create_record(signed)));
        self.durability.log().request_sync();
        let (previous, roster) = (self.broadcast.roster().clone(), self.rosters.current().roster().clone());
        let removed_voters = self.broadcast.handle_rosters(&self.rosters);
        self.payloads.lift_bans();
        self.key_acceptance.handle_new_roster();
        if self.rosters.has_replaced_version(signed.roster().version) {
            // These messages carry the keys of the discarded branch. Retries and pulls supply the valid ones again.
            self.payloads.clear_arrivals();
            self.payloads.clear_offers();
            self.relay.clear_queue();
        }
        self.binder.remove_voters(&removed_voters);
        self.stream_times.remove_voters(&removed_voters);
        self.subscriptions.remove_voters(&removed_voters, self.broadcast.samples().tag_size());
        self.voter_inputs.retain(|(peer, _)| !removed_voters.iter().any(|voter| voter.member == *peer));
        if std::sync::Arc::ptr_eq(&previous, &roster) {
            return;
        }
        tracing::info!(version = roster.version, "applied a new roster");
        self.output.events.push(Event::RosterChanged(roster.clone()));
        let previous_limits = std::mem::replace(&mut self.limits, Limits::new(&self.settings, &roster));
        self.limits.hop_delay = previous_limits.hop_delay;
        self.apply_limits();
        self.apply_role();
        self.frame_requests.retain(|&member, _| previous.get_role(member) == roster.get_role(member));
        let has_same_key = |member| {
            let [old_keys, new_keys] = [&previous, &roster].map(|roster| Some(roster.get_active(member)?.keys));
            old_keys == new_keys
        };
        self.confirmation.retain_answers(has_same_key);
        self.unconfirmed_inputs.retain(|&(_, member, _)| has_same_key(member));
        self.voter_inputs.retain(|&(member, _)| has_same_key(member));
        self.stability.clear();
        self.proposer.set_roster(&roster);
        self.run_publisher(|publisher, context| publisher.handle_roster_change(context));
        self.binder.remove_obsolete(&self.broadcast, self.broadcast.samples());
        self.binder.mark_all_changed();
        self.payloads.clear_offers();
        self.relay.set_roster(&roster, self.limits);
        if previous.budget != roster.budget {
            self.responder.handle_budget_change();
        }
        for (announcer, role) in
            [(&mut self.announcer, Role::Voter), (&mut self.observer_feed.announcer, Role::Observer)]
        {
            announcer.retain_subscribers(|member| roster.get_active(member).is_some_and(|member| member.role == role));
        }
        let summary = self.get_roster_summary();
        for member in self.revocations.handle_roster_change(self.now.monotonic, &previous, &roster, summary) {
            self.advertise_revocation(member, summary);
        }
        let voters = self.broadcast.samples().voters().sample(&mut self.rng, ROSTER_GOSSIP_FANOUT);
        self.liveness.request_probes(voters.map(|voter| voter.member));
    }

    /// A node without a quorum fetches rosters from a peer that it does not list, since its own members may all be gone.
    pub(super) fn handle_inviter_packet(&mut self, peer: MemberId, class: Class, bytes: &[u8]) {
        if self.state() != NodeState::Ready
            && class == Class::Control
            && let Some(Packet::Roster(packet)) = Packet::decode(bytes)
            && packet.get_requested_version().is_none()
            && self.try_charge(peer, Allowances::PACKET_COST + bytes.len())
        {
            self.handle_roster_packet(peer, packet);
        }
    }

    pub(super) fn handle_revoked_packet(&mut self, peer: MemberId, class: Class, bytes: &[u8]) {
        let Some(revoking) = self.revocations.get_revoking_roster(self.now.monotonic, peer) else { return };
        if class != Class::Control
            || bytes.len() > MAX_REVOKED_REQUEST_SIZE
            || !self.try_charge(peer, Allowances::PACKET_COST)
        {
            return;
        }
        match Packet::decode(bytes) {
            Some(Packet::Probe(probe)) if probe.roster.version < revoking.version => {
                self.advertise_revocation(peer, revoking)
            }
            Some(Packet::Roster(request))
                if request.get_requested_version().is_some_and(|version| version <= revoking.version) =>
            {
                self.handle_roster_packet(peer, request)
            }
            _ => {}
        }
    }

    fn advertise_revocation(&mut self, peer: MemberId, roster: RosterSummary) {
        self.send_packet(peer, &Packet::ProbeReply(ProbeReply { roster, ..ProbeReply::default() }));
    }
}

/// Returns whether the roster is the current version or an earlier one of its branch, as far as that is known.
pub(super) fn is_in_history(rosters: &RosterHistory, RosterSummary { version, digest }: RosterSummary) -> bool {
    rosters.get_signed(version).map_or(version < rosters.current_version(), |held| held.digest() == digest)
}
