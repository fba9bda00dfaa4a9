//! Routes the fence: other members' requests to the acceptor, and the replies to this node's own to the publisher.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IndexedRandom;

use super::Engine;
use crate::broadcast::Permission;
use crate::fence::{Claim, FencePacket, FenceReply, MAX_REPLY_SLOTS, Proposal, Resolution, SignedRequest};
use crate::flow::Allowances;
use crate::message::{Header, Message};
use crate::roster::Role;
use crate::types::{Class, MemberId, MessageRef, Transmit};
use crate::wire::{MAX_PULL_TARGETS, Packet, PromiseAge, Target};

/// The members that are asked at once for one claimed message.
const PULL_SOURCE_COUNT: usize = 2;

impl Engine {
    /// Applies the stored promises to the broadcast.
    pub(super) fn restore_promises(&mut self) {
        self.proposer.set_roster(self.rosters.current().roster());
        for (sender, promise) in self.acceptor.iter_promises() {
            self.broadcast.set_promise(sender, promise.signing_key, promise.promised.request.term);
            self.broadcast.set_proposal(sender, promise.accepted.and_then(|accepted| accepted.request.tip));
        }
    }

    pub(super) fn handle_fence_packet(&mut self, peer: MemberId, packet: FencePacket) {
        match packet {
            FencePacket::Request(signed) => self.handle_fence_request(peer, signed),
            FencePacket::Reply(reply) => self.handle_fence_reply(peer, reply),
            FencePacket::Refusal(proof) => {
                if self.verify_own_request(peer, &proof) {
                    self.run_publisher(|publisher, context| publisher.handle_request_proof(context, proof.request));
                }
            }
        }
    }

    /// A node that may have lost its promises answers only once it has caught up. The sender repeats the request.
    fn handle_fence_request(&mut self, sender: MemberId, signed: SignedRequest) {
        let (roster, request) = (self.rosters.current().roster(), signed.request);
        let Some(signing_key) = roster.get_active(sender).map(|member| member.keys.signing) else { return };
        let (federation, roster_version) = (roster.federation, roster.version);
        self.roster_sync.handle_advertisement(self.now.monotonic, sender, request.roster_version, &self.rosters);
        let is_witness = self.following.is_observer && self.get_role(sender) == Role::Voter;
        if (self.get_permission() == Permission::None && !is_witness) || self.durability.is_backlogged() {
            return;
        }
        // Even a repeated request scans the sender's messages, and an `Accept` looks up each one.
        let message_cost = if request.tip.is_some() { Allowances::LOOKUP_COST } else { 1 };
        let cost = message_cost * self.broadcast.count_sender_versions(sender);
        if sender != self.member_id && !self.try_charge(sender, cost) {
            return;
        }
        if is_witness {
            // The last delivery has a retired key if the present one has published nothing.
            let last_chain = self.broadcast.frontier().chains_of(sender).next_back();
            let last_key = last_chain.and_then(|chain| self.rosters.get_signing_key(chain.last));
            let slots = self.list_proposal_slots(sender, last_key.unwrap_or(signing_key));
            // The sender may know this node as a voter already. With the inverted nonce, no release counts the reply as a promise.
            let reply = FenceReply { nonce: !request.nonce, roster_version, accepted: None, previous: None, slots };
            return self.send_fence_answer(sender, FencePacket::Reply(reply));
        }
        let promised = self.acceptor.get_promise(sender, signing_key).map(|promise| promise.promised);
        if promised != Some(signed) {
            if !self.try_verify(sender, || signed.is_valid(federation, sender, signing_key)) {
                return;
            }
            if let Err(proof) = self.acceptor.try_promise(self.durability.log(), sender, signing_key, signed) {
                return self.send_fence_answer(sender, FencePacket::Refusal(*proof));
            }
            self.broadcast.set_promise(sender, signing_key, request.term);
            if sender != self.member_id && promised.is_none_or(|promised| promised.request.term < request.term) {
                self.proposer.repeat_request(sender);
                self.liveness.record_restart(sender);
            }
        }
        self.acceptor.record_request(self.now.monotonic, sender, request.term);
        let slots = self.list_proposal_slots(sender, signing_key);
        if let Some(tip) = request.tip.filter(|_| slots.iter().all(|voted| voted.slot.seq.term() <= request.term)) {
            if let Some(missing) = self.broadcast.find_missing_original(tip) {
                return self.pull_with_ancestors(sender, missing);
            }
            self.acceptor.accept_promised(self.durability.log(), sender);
            self.broadcast.set_proposal(sender, Some(tip));
        }
        let promise = self.acceptor.get_promise(sender, signing_key).expect("it has just been given");
        let (accepted, previous) = (promise.accepted, promise.previous);
        let reply = FenceReply { nonce: request.nonce, roster_version, accepted, previous, slots };
        self.send_fence_answer(sender, FencePacket::Reply(reply));
    }

    /// Lists the slots of `signing_key` among which is this node's highest proposal by an echo or a delivery.
    fn list_proposal_slots(&self, sender: MemberId, signing_key: [u8; 32]) -> Vec<MessageRef> {
        let chains = self.broadcast.frontier().chains_of(sender).rev();
        let chains = chains.take_while(|chain| self.rosters.get_signing_key(chain.last) == Some(signing_key));
        let mut tips =
            Vec::from_iter(chains.filter_map(|chain| Some(MessageRef { slot: chain.last, id: chain.last_id? })));
        let highest_term = tips.iter().map(|tip| tip.slot.seq.term()).max();
        tips.retain(|tip| Some(tip.slot.seq.term()) == highest_term);
        // An original follows all earlier updates of its term, whereas later carriers may hold only some of them.
        let count = tips.iter().position(|tip| !tip.slot.seq.is_carrier()).map_or(tips.len(), |index| index + 1);
        tips.truncate(count.min(MAX_REPLY_SLOTS - 1));
        tips.extend(self.broadcast.find_highest_echo(sender, signing_key));
        tips
    }

    /// The answer waits for the sync of the promise. This node's own is implied by its request, which is durable.
    fn send_fence_answer(&mut self, sender: MemberId, packet: FencePacket) {
        if sender == self.member_id {
            self.handle_fence_packet(sender, packet);
        } else {
            self.durability.hold_outputs().answers.push((sender, Packet::Fence(Box::new(packet))));
        }
    }

    /// Two processes may be running with the key of `peer`, and only one of them gets this node's other packets.
    pub(super) fn send_promised_term(&mut self, peer: MemberId) {
        if let Some(member) = self.rosters.current().roster().get_active(peer) {
            let packet = Packet::PromisedTerm(self.broadcast.get_promise(peer, member.keys.signing));
            if self.try_charge(peer, Allowances::LOOKUP_COST) {
                self.send_packet(peer, &packet);
            }
        }
    }

    pub(super) fn handle_promised_term(&mut self, peer: MemberId, term: u32) {
        self.publisher.handle_promised_term(self.durability.log(), self.broadcast.samples(), peer, term);
    }

    pub(super) fn get_promise_age(&self, peer: MemberId) -> Option<PromiseAge> {
        let signing_key = self.rosters.current().roster().get_active(peer)?.keys.signing;
        self.acceptor.get_promise_age(self.now.monotonic, peer, signing_key)
    }

    /// `peer` has measured the age after `probed_at`.
    pub(super) fn handle_promise_age(&mut self, peer: MemberId, probed_at: Duration, promise: PromiseAge) {
        let promised_at = probed_at.saturating_sub(Duration::from_millis(promise.age_millis));
        let (log, samples) = (self.durability.log(), self.broadcast.samples());
        self.publisher.handle_promise_time(log, samples, peer, promise.term, promised_at);
    }

    /// Checks a signature at the expense of `peer`.
    fn try_verify(&mut self, peer: MemberId, verify: impl FnOnce() -> bool) -> bool {
        let is_charged = peer == self.member_id || self.try_charge(peer, Allowances::SIGNATURE_COST);
        let is_valid = is_charged && verify();
        self.counters.invalid_signatures += u64::from(is_charged && !is_valid);
        is_valid
    }

    fn verify_own_request(&mut self, peer: MemberId, signed: &SignedRequest) -> bool {
        let (federation, sender, key) =
            (self.rosters.current().roster().federation, self.member_id, self.publisher.signing_key());
        if !self.proposer.is_verified(signed) && self.try_verify(peer, || signed.is_valid(federation, sender, key)) {
            self.proposer.record_verified(*signed);
        }
        self.proposer.is_verified(signed)
    }

    fn handle_fence_reply(&mut self, peer: MemberId, mut reply: FenceReply) {
        if self.get_role(peer) == Role::Observer {
            reply.nonce = !reply.nonce;
        }
        let proofs = || reply.accepted.into_iter().chain(reply.previous);
        if !self.proposer.is_current(&reply)
            || reply.slots.iter().any(|reference| reference.slot.sender != self.member_id)
            || !proofs().all(|proof| self.verify_own_request(peer, &proof))
        {
            return;
        }
        self.roster_sync.handle_advertisement(self.now.monotonic, peer, reply.roster_version, &self.rosters);
        proofs().for_each(|proof| {
            self.run_publisher(|publisher, context| publisher.handle_request_proof(context, proof.request))
        });
        // The message itself is the proof of a higher term.
        let higher = reply
            .slots
            .iter()
            .copied()
            .find(|voted| voted.slot.seq.term() > self.publisher.get_known_term() && self.is_own_key_slot(*voted));
        higher.into_iter().for_each(|reference| self.pull_with_ancestors(peer, reference));
        if self.proposer.is_current(&reply) {
            self.proposer.record_reply(peer, reply);
        }
    }

    fn is_own_key_slot(&self, reference: MessageRef) -> bool {
        self.rosters.get_signing_key(reference.slot) == Some(self.publisher.signing_key())
    }

    /// Handles a verified message with this node as its sender.
    pub(super) fn handle_own_message(&mut self, header: &Header) {
        if self.is_own_key_slot(header.reference()) {
            self.run_publisher(|publisher, context| publisher.handle_message_proof(context, header));
        }
    }

    pub(super) fn maintain_fence(&mut self) {
        let (now, round_trip_time) = (self.now.monotonic, self.get_response_time());
        if self.publisher.is_preparing() {
            self.count_promises();
        } else if self.proposer.has_accept_quorum() {
            self.run_publisher(|publisher, context| publisher.finish_accept(context));
        }
        if self.get_send_error().is_some() || !self.may_sign() {
            return;
        }
        if let Some(damaged) = self.publisher.get_damaged_original() {
            let voters = Vec::from_iter(self.broadcast.samples().voters().iter().map(|voter| voter.member));
            self.pull_missing([(damaged, &voters[..])]);
        }
        let (durable_batch, is_overdue) = (self.durability.last_durable(), self.publisher.may_be_superseded(now));
        let Some((signed, members)) = self.proposer.poll_requests(now, round_trip_time, durable_batch, is_overdue)
        else {
            return;
        };
        self.counters.fence_requests += members.len() as u64;
        // The voters, this node included if it is one, acknowledge an `Accept` once they have these originals from its log.
        if let Some(tip) = signed.request.tip.filter(|_| !members.is_empty()) {
            let is_missing = |original: MessageRef| original <= tip && !self.broadcast.is_stored(original);
            let originals = self.publisher.read_pending_originals(self.durability.log(), is_missing);
            originals.iter().for_each(|original| self.store_own_message(original));
        }
        for member in members {
            if member == self.member_id {
                self.handle_fence_request(member, signed);
            } else {
                self.send_packet(member, &Packet::Fence(Box::new(FencePacket::Request(signed))));
            }
        }
    }

    /// Fetches what the replies to the `Prepare` claim, and ends it once a quorum of them counts.
    fn count_promises(&mut self) {
        let claims = self.proposer.list_claims().into_iter();
        let resolutions = BTreeMap::from_iter(claims.map(|claim| (claim, self.resolve_claim(claim))));
        let count = self.proposer.count_replies(self.member_id, self.rosters.current_version(), &resolutions);
        if !count.missing.is_empty() {
            self.pull_missing(count.missing.iter().map(|(&missing, members)| (missing, &members[..])));
        }
        self.proposer.renew_replies(self.now.monotonic, &count.unresolved_members);
        let has_stragglers =
            self.proposer.iter_unanswered().any(|member| self.liveness.has_answered(self.now.monotonic, member));
        if self.has_own_deliveries()
            && !self.poll_witness_fetch(&count)
            && self.run_publisher(|publisher, context| publisher.poll_prepare(context, &count, has_stragglers))
        {
            let tip = self.run_publisher(|publisher, context| publisher.choose_tip(context, count.highest));
            if let Some(fetched) = self.read_fetched_originals(tip) {
                self.run_publisher(|publisher, context| {
                    publisher.finish_prepare(context, tip, fetched, &count.common_slots)
                });
            }
        }
    }

    /// Asks some of the given members for each own message, if that is due.
    fn pull_missing<'a>(&mut self, sources: impl IntoIterator<Item = (MessageRef, &'a [MemberId])>) {
        if self.proposer.try_start_pulls(self.now.monotonic, self.get_response_time()) {
            for (missing, members) in sources {
                for member in Vec::from_iter(members.sample(&mut self.rng, PULL_SOURCE_COUNT).copied()) {
                    self.pull_with_ancestors(member, missing);
                }
            }
        }
    }

    fn resolve_claim(&mut self, claim: Claim) -> Resolution {
        let proposal = match claim {
            Claim::Accepted(proposal) => proposal,
            Claim::Slot(voted) if self.rosters.get(voted.slot.seq.roster_version()).is_none() => {
                return Resolution::Missing(None);
            }
            Claim::Slot(voted) if self.broadcast.frontier().contains(voted.slot) => return Resolution::Held(None),
            Claim::Slot(voted) if !self.is_own_key_slot(voted) => return self.resolve_retired_message(voted),
            Claim::Slot(voted) => match self.read_own_proposal(voted) {
                Some(proposal) => proposal,
                None => return Resolution::Missing(Some(voted)),
            },
        };
        let Some(update) = proposal.update else { return Resolution::Held(Some(proposal)) };
        match self.broadcast.find_missing_original(update) {
            Some(missing) if self.publisher.find_signed(missing).is_none() => Resolution::Missing(Some(missing)),
            _ => Resolution::Held(Some(proposal)),
        }
    }

    /// Returns the proposal of the undelivered message `voted`, if this node's key has signed it and this node holds it.
    pub(super) fn read_own_proposal(&mut self, voted: MessageRef) -> Option<Proposal> {
        if !self.is_own_key_slot(voted) {
            return None;
        }
        self.read_own_header(voted).as_ref().map(Proposal::from)
    }

    /// Returns the header of the undelivered message `voted`, if this node holds it.
    pub(super) fn read_own_header(&mut self, voted: MessageRef) -> Option<Header> {
        if let Some(header) = self.publisher.find_signed(voted).or(self.broadcast.get_header(voted)) {
            return Some(header.clone());
        }
        let message = self.broadcast.is_stored(voted).then(|| self.durability.log().storage.read_message(voted));
        Some(message??.header().clone())
    }

    /// Reads the unrecorded originals up to `tip` that the outbox lacks. Returns `None` if one is damaged.
    fn read_fetched_originals(&mut self, tip: Option<MessageRef>) -> Option<Vec<Message>> {
        let (mut originals, mut next) = (Vec::new(), tip);
        while let Some(update) = next.filter(|&update| {
            !self.broadcast.recorded().is_below_end(update.slot) && self.publisher.find_signed(update).is_none()
        }) {
            let Some(original) = self.read_original(update) else {
                let is_known =
                    self.broadcast.recorded().is_below_carrier_gap(update.slot) || self.publisher.is_base(update);
                return is_known.then_some(originals);
            };
            next = original.header().prior();
            originals.push(original);
        }
        Some(originals)
    }

    /// Asks `peer` for `last` and the missing messages before it in its chain, although no member may echo them.
    fn pull_with_ancestors(&mut self, peer: MemberId, last: MessageRef) {
        let (broadcast, slot) = (&self.broadcast, last.slot);
        let first_index = broadcast.frontier().get_next_index(slot).max(broadcast.recorded().get_end(slot));
        let ancestors =
            (first_index..slot.index()).rev().take(MAX_PULL_TARGETS - 1).map(|index| slot.with_index(index));
        let ancestors = ancestors.filter(|&slot| broadcast.find_stored(slot, None).is_none());
        let mut targets = vec![Target { slot, id: Some(last.id) }];
        targets.extend(ancestors.map(|slot| Target { slot, id: None }));
        self.broadcast.expect_messages(peer, slot);
        if peer != self.member_id {
            self.send_reply(peer, &Packet::Pull(targets, u32::MAX));
        }
    }

    /// Serves a saved update that the log has pruned before it was stable, because an `Accept` needs the voters to hold it.
    /// Returns false if the outbox lacks it.
    pub(super) fn serve_from_outbox(&mut self, peer: MemberId, Target { slot, id }: Target) -> bool {
        let Some(header) = self.publisher.find_saved(slot).filter(|header| id.is_none_or(|id| id == header.id()))
        else {
            return false;
        };
        let (reference, cost) = (header.reference(), Allowances::SIGNATURE_COST + header.message_size());
        if self.try_charge(peer, cost)
            && let Some(original) = self.publisher.read_signed(self.durability.log(), reference)
        {
            self.output.transmits.push(Transmit { peer, class: Class::Pull, bytes: original.bytes().clone() });
        }
        true
    }
}
