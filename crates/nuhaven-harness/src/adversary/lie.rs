//! False claims that need no signature: votes, frontiers, replays and malformed packets.

use std::collections::BTreeMap;

use bytes::Bytes;
use nuhaven_proto::message::Message;
use nuhaven_proto::types::{Class, MemberId, MessageId, MessageRef, Seq, Slot, Transmit, Votes};
use nuhaven_proto::wire::{Answer, Floor, Packet, Probe, ProbeReply, PromiseAge, RosterSummary, StreamPosition};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::context::Context;
use super::node::Attack;
use super::votes::{Binding, VoteBatch, create_answers};
use crate::scenario::derive_seed;

const MAX_RECORDED_PER_KIND: usize = 64;
const MAX_RECORDED_SIZE: usize = 4096;

/// Returns the nonexistent version of `slot` on which all colluders agree, so that their votes add up.
pub fn derive_false_version(slot: Slot) -> MessageRef {
    MessageRef { slot, id: MessageId(derive_seed(slot.seq.0, "false id", slot.sender.0.into())) }
}

/// Casts every vote for a false id in each honest slot, and reports that id as delivered.
#[derive(Default)]
pub struct FalseVotes {
    pending_entries: Vec<MessageRef>,
}

impl Attack for FalseVotes {
    fn handle_message(&mut self, context: &mut Context, message: &Message) {
        if context.is_workload_running() {
            self.pending_entries.push(derive_false_version(message.header().slot()));
        }
    }

    fn handle_request(&mut self, context: &mut Context, peer: MemberId, request: &Packet) -> bool {
        let Packet::Query(slots) = request else { return false };
        let reply = create_answers(slots.iter().copied().map(derive_false_version));
        context.counters.increment("false_delivery_reports");
        // The second copy must not count again.
        context.send_packet(peer, &reply);
        context.send_packet(peer, &reply);
        true
    }

    fn run_round(&mut self, context: &mut Context) {
        if !self.pending_entries.is_empty() {
            context.counters.increment("false_vote_frames");
            context.broadcast_votes(&VoteBatch::new(
                std::mem::take(&mut self.pending_entries),
                Votes::ALL,
                Binding::TagAndId,
            ));
        }
    }
}

/// Claims to be far ahead, to have pruned what the requester lacks, and to hold newer rosters and evidence.
pub struct FalseFrontiers;

impl Attack for FalseFrontiers {
    fn handle_request(&mut self, context: &mut Context, peer: MemberId, request: &Packet) -> bool {
        let reply = match request {
            Packet::Probe(probe) => Packet::ProbeReply(create_probe_reply(context, peer, probe)),
            Packet::Query(slots) => Packet::Answers(slots.iter().map(|&slot| create_false_floor(peer, slot)).collect()),
            Packet::FrameRequest(request) if request.since.number == 0 => {
                context.counters.increment("false_frontiers");
                context
                    .send_votes(peer, &VoteBatch::new(list_false_tips(context, peer), Votes::ALL, Binding::TagAndId));
                return true;
            }
            _ => return false,
        };
        context.counters.increment("false_frontiers");
        context.send_packet(peer, &reply);
        true
    }
}

fn create_probe_reply(context: &mut Context, peer: MemberId, probe: &Probe) -> ProbeReply {
    let version = [context.roster.version, context.roster.version + 1, u16::MAX][peer.index() % 3];
    let digest = if peer.index().is_multiple_of(2) { context.roster_summary.digest } else { Default::default() };
    ProbeReply {
        nonce: probe.nonce,
        roster: RosterSummary { version, digest },
        position: context.votes.get_position(peer).map(|position| StreamPosition { number: u64::MAX, ..position }),
        is_voting: true,
        is_cut_off: false,
        is_fetching_state: false,
        is_leaf: peer.index() % 4 == 1,
        evidence_digest: context.rng.random(),
        promise: Some(PromiseAge { term: u32::MAX, age_millis: 0 }),
    }
}

/// The lead depends only on the requester, so all colluders confirm each other.
fn add_false_lead(peer: MemberId, slot: Slot) -> Slot {
    slot.with_index(slot.index() + [1, 2, 1000, Seq::MAX_INDEX][peer.index() % 4])
}

/// Lists nonexistent messages in the active chains, and in a last incarnation of each honest member.
fn list_false_tips(context: &Context, peer: MemberId) -> Vec<MessageRef> {
    let last_seq = Seq::new(context.roster.version, u32::MAX, 0);
    let unknown = context.honest_members.iter().map(|&sender| Slot { sender, seq: last_seq });
    let active = context.recent_messages.iter().map(|message| message.header().slot());
    unknown.chain(active).map(|slot| derive_false_version(add_false_lead(peer, slot))).collect()
}

/// Claims that `slot` and later slots are pruned, as is a preceding chain that does not exist.
pub fn create_false_floor(peer: MemberId, slot: Slot) -> Answer {
    let last = derive_false_version(add_false_lead(peer, slot));
    let preceding = Some(Slot { seq: Seq(slot.chain().seq.0.saturating_sub(1)), ..slot });
    let last_index = if last.slot.index() == Seq::MAX_INDEX { u32::MAX } else { last.slot.index() };
    let floor = Floor { last_index, last_id: Some(last.id), preceding };
    Answer { slot, votes: vec![(derive_false_version(slot), Votes::ALL), (last, Votes::ALL)], floor: Some(floor) }
}

/// Records other members' packets and the engine's own, and sends them again, unchanged or mutated.
///
/// It keeps the first packets of each kind for the whole run, so they also arrive after restarts and after pruning.
pub struct Replay {
    is_mutating: bool,
    /// Keyed by class and, for control packets, by variant tag.
    recorded: BTreeMap<(Class, u8), Vec<Bytes>>,
}

impl Replay {
    pub fn new(is_mutating: bool) -> Self {
        Self { is_mutating, recorded: BTreeMap::new() }
    }

    fn record_packet(&mut self, context: &mut Context, class: Class, bytes: &Bytes) {
        if (1..=MAX_RECORDED_SIZE).contains(&bytes.len()) {
            let packets = self.recorded.entry((class, if class == Class::Control { bytes[0] } else { 0 })).or_default();
            if packets.len() == MAX_RECORDED_PER_KIND {
                packets.swap_remove(context.rng.random_range(MAX_RECORDED_PER_KIND / 2..MAX_RECORDED_PER_KIND));
            }
            packets.push(bytes.clone());
        }
    }
}

impl Attack for Replay {
    fn admit_packet(&mut self, context: &mut Context, peer: MemberId, class: Class, bytes: &Bytes) -> bool {
        if !context.is_colluder(peer) {
            self.record_packet(context, class, bytes);
        }
        true
    }

    fn filter_transmit(&mut self, context: &mut Context, transmit: Transmit) {
        self.record_packet(context, transmit.class, &transmit.bytes);
        context.send_unless_helpful(transmit);
    }

    fn run_round(&mut self, context: &mut Context) {
        let kinds: Vec<_> = self.recorded.iter().collect();
        while context.has_budget()
            && let Some(&(&(class, _), packets)) = kinds.choose(&mut context.rng)
            && let Some(bytes) = packets.choose(&mut context.rng)
        {
            let peer = context.choose_honest_member();
            if self.is_mutating {
                let (class, bytes) = mutate_packet(context, class, bytes.to_vec());
                context.counters.increment("mutated_packets");
                context.send_bytes(peer, class, bytes.into());
            } else {
                context.counters.increment("replayed_packets");
                context.send_bytes(peer, class, bytes.clone());
            }
        }
    }
}

fn mutate_packet(context: &mut Context, mut class: Class, mut bytes: Vec<u8>) -> (Class, Vec<u8>) {
    const CLASSES: [Class; 6] = [Class::Vote, Class::Control, Class::Inject, Class::Push, Class::Pull, Class::Shard];
    // Lengths, numbers and tags are concentrated at the start of a packet.
    let prefix_size = if context.rng.random() { bytes.len().min(32) } else { bytes.len() };
    let offset = context.rng.random_range(0..prefix_size);
    match context.rng.random_range(0..6) {
        0 => bytes.truncate(offset),
        1 => bytes[offset] ^= 1 << context.rng.random_range(0..8),
        2 => bytes[offset] = context.rng.random(),
        3 => {
            let large_varint = std::iter::repeat_n(0xff, context.rng.random_range(1..10)).chain([1]);
            bytes.splice(offset..=offset, large_varint);
        }
        4 => bytes = context.generate_bytes(offset),
        _ => class = CLASSES[context.rng.random_range(0..CLASSES.len())],
    }
    (class, bytes)
}
