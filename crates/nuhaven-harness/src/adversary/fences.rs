//! Attacks on the fence and on the queries for stability, as a sender and as a voter.

use std::collections::BTreeMap;

use nuhaven_proto::types::{MemberId, MessageRef, Seq, Slot};
use nuhaven_proto::wire::{
    ChainReport, FencePacket, FenceReply, FenceRequest, MAX_REPLY_SLOTS, Packet, SignedRequest, Target,
};
use rand::RngExt;

use super::context::{Context, ROUNDS_PER_SECOND};
use super::forge::forge_message;
use super::lie::derive_false_version;
use super::node::Attack;

fn get_fence_packet(packet: &Packet) -> Option<&FencePacket> {
    if let Packet::Fence(packet) = packet { Some(packet) } else { None }
}

/// Sends valid requests in ever higher terms. Each costs its receiver a signature check and a synced write.
pub struct FenceFlood {
    /// Each `Accept` names more of a chain of originals below the promise, which the voters then fetch and keep.
    is_accepting: bool,
    term: u32,
    /// The voters hold this one by now, so they can acknowledge it.
    previous_tip: Option<MessageRef>,
}

impl FenceFlood {
    pub fn new(is_accepting: bool) -> Self {
        Self { is_accepting, term: 0, previous_tip: None }
    }

    fn sign_request(&mut self, context: &mut Context) -> FencePacket {
        self.term = self.term.max(context.open_incarnation().seq.term()) + 2;
        let request = FenceRequest {
            term: self.term,
            nonce: context.rng.random(),
            roster_version: context.roster.version,
            timestamp_micros: context.now.unix_micros,
            tip: if context.rng.random() { context.tip } else { self.previous_tip },
        };
        FencePacket::Request(request.sign(context.roster.federation, &context.key))
    }

    /// Members fill the window with messages or with bytes, depending on their id.
    fn extend_proposal(&mut self, context: &mut Context) {
        const CHAIN_SECONDS: u64 = 5;
        let (count, size) = [(32, 0), (1, 8192)][context.own_id.index() % 2];
        self.previous_tip = context.tip;
        if context.get_round().is_multiple_of(CHAIN_SECONDS * ROUNDS_PER_SECOND) {
            context.tip = None;
        }
        for _ in 0..count {
            let message = context.sign_successor(size);
            context.retain_message(message);
        }
    }
}

impl Attack for FenceFlood {
    fn handle_request(&mut self, context: &mut Context, _peer: MemberId, request: &Packet) -> bool {
        let Some(FencePacket::Reply(reply)) = get_fence_packet(request) else { return false };
        context.counters.increment(if reply.accepted.is_some() {
            "received_acknowledgements"
        } else {
            "received_promises"
        });
        true
    }

    fn run_round(&mut self, context: &mut Context) {
        const RECIPIENT_COUNT: usize = 16;
        if self.is_accepting && context.has_budget() {
            self.extend_proposal(context);
        }
        while context.has_budget() {
            let request = self.sign_request(context);
            for _ in 0..RECIPIENT_COUNT {
                let peer = context.choose_honest_member();
                context.counters.increment("flood_fence_requests");
                context.send_fence_packet(peer, request.clone());
            }
        }
    }
}

/// Returns a reply that promises `signed`, acknowledges it if it is an `Accept`, and names no other proposal.
fn create_empty_reply(signed: SignedRequest) -> FenceReply {
    let FenceRequest { nonce, roster_version, tip, .. } = signed.request;
    FenceReply { nonce, roster_version, accepted: tip.map(|_| signed), previous: None, slots: Vec::new() }
}

/// Lists nonexistent slots of `sender`, each in its own chain, in the terms around that of `request`.
fn list_false_slots(sender: MemberId, request: &FenceRequest, lead: u32) -> Vec<MessageRef> {
    let create_version = |offset: u32| {
        let incarnation = (request.term - MAX_REPLY_SLOTS as u32 / 2).saturating_add(lead + offset);
        derive_false_version(Slot { sender, seq: Seq::new(request.roster_version, incarnation, 100 * offset) })
    };
    (0..MAX_REPLY_SLOTS as u32).map(create_version).collect()
}

/// Answers each request with forged proofs, with the sender's earlier requests, and with a promise that it does not keep.
#[derive(Default)]
pub struct FalseReplies {
    /// The first request of each sender.
    first_requests: BTreeMap<MemberId, SignedRequest>,
}

impl Attack for FalseReplies {
    fn handle_request(&mut self, context: &mut Context, peer: MemberId, request: &Packet) -> bool {
        if let Packet::Pull(targets, _) = request {
            let own_target = targets.first().filter(|target| target.slot.sender == peer);
            let messages = Vec::from_iter(own_target.map(|target| forge_message(context, target.slot)));
            context.serve_messages(peer, messages);
        }
        let Some(&FencePacket::Request(signed)) = get_fence_packet(request) else { return false };
        let (first, reply) = (*self.first_requests.entry(peer).or_insert(signed), create_empty_reply(signed));
        // A sender that believed this proof would stop as fenced, or have no term left.
        let tip = Some(derive_false_version(Slot { sender: peer, seq: Seq::new(context.roster.version, u32::MAX, 0) }));
        let forged = FenceRequest { term: u32::MAX - 1, nonce: 0, timestamp_micros: u64::MAX, tip, ..signed.request };
        let forged = forged.sign(context.roster.federation, &context.key);
        let replies = [
            FenceReply { accepted: Some(forged), ..reply.clone() },
            FenceReply { previous: Some(forged), ..reply.clone() },
            FenceReply { roster_version: Seq::MAX_ROSTER_VERSION, ..reply.clone() },
            FenceReply { slots: list_false_slots(context.own_id, &signed.request, 0), ..reply.clone() },
            FenceReply { slots: Vec::from_iter(tip), ..reply.clone() },
            FenceReply { previous: Some(first), ..reply },
        ];
        let refusals = [forged, first, signed].map(FencePacket::Refusal);
        for packet in refusals.into_iter().chain(replies.map(FencePacket::Reply)) {
            context.counters.increment("false_fence_answers");
            context.send_fence_packet(peer, packet);
        }
        true
    }
}

/// Claims to have echoed messages that do not exist, and serves none. It repeats each reply with other claims.
#[derive(Default)]
pub struct UnservedProposals {
    last_requests: BTreeMap<MemberId, SignedRequest>,
}

fn send_false_claims(context: &mut Context, peer: MemberId, signed: SignedRequest) {
    let slots = list_false_slots(peer, &signed.request, context.rng.random_range(0..1000));
    context.counters.increment("unserved_proposals");
    context.send_fence_packet(peer, FencePacket::Reply(FenceReply { slots, ..create_empty_reply(signed) }));
}

impl Attack for UnservedProposals {
    fn handle_request(&mut self, context: &mut Context, peer: MemberId, request: &Packet) -> bool {
        if matches!(request, Packet::Pull(targets, _) if targets.iter().any(|target| target.slot.sender == peer)) {
            context.counters.increment("withheld_proposals");
        }
        let Some(&FencePacket::Request(signed)) = get_fence_packet(request) else { return false };
        self.last_requests.insert(peer, signed);
        send_false_claims(context, peer, signed);
        true
    }

    fn run_round(&mut self, context: &mut Context) {
        for (&peer, &signed) in &self.last_requests {
            if context.has_budget() {
                send_false_claims(context, peer, signed);
            }
        }
    }
}

/// Reports to one member in two that it has delivered every slot of each queried chain, and to the others that it has none.
pub struct FalseStability;

impl Attack for FalseStability {
    fn handle_request(&mut self, context: &mut Context, peer: MemberId, request: &Packet) -> bool {
        let Packet::StabilityQuery(targets) = request else { return false };
        let end = [u32::MAX, 0][peer.index() % 2];
        let create_report = |&Target { slot, id }: &Target| ChainReport {
            chain: slot.chain(),
            id,
            delivered_end: end,
            recorded_end: end,
        };
        let reports = Packet::StabilityReports(targets.iter().map(create_report).collect());
        context.counters.increment("false_stability_reports");
        // The second copy must not count again.
        context.send_packet(peer, &reports);
        context.send_packet(peer, &reports);
        true
    }
}
