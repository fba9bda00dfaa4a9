//! Floods of well-formed messages and requests.

use std::cmp::Reverse;
use std::sync::Arc;

use nuhaven_proto::message::{AttributeValues, MAX_PAYLOAD_SIZE};
use nuhaven_proto::types::{Class, MessageId, MessageRef, Seq, Slot, Transmit};
use nuhaven_proto::wire::{
    Frame, FrameRequest, MAX_PULL_TARGETS, MAX_QUERY_SLOTS, Packet, Probe, StreamKind, StreamPosition, TagSize, Target,
};
use rand::RngExt;

use super::context::Context;
use super::node::Attack;
use super::relay::DropSome;
use super::votes::{ALL_VOTES, Binding, MAX_BATCH_SIZE, VoteBatch};

/// Upper bound of the size of a header with a `prev` and no links.
const HEADER_SIZE: u64 = 221;

/// Repeats one step at the flood intensity. The step must send at least one packet.
pub struct Flood(pub fn(&mut Context));

impl Attack for Flood {
    fn run_round(&mut self, context: &mut Context) {
        while context.has_budget() {
            self.0(context);
        }
    }
}

/// Publishes as many messages and bytes as the quota allows. All colluders spend their burst at the same time.
#[derive(Default)]
pub struct QuotaFlood {
    message_count: u64,
    byte_count: u64,
}

impl Attack for QuotaFlood {
    fn run_round(&mut self, context: &mut Context) {
        let quota = context.roster.members[context.own_id.index()].quota;
        let elapsed = context.get_elapsed();
        let compute_allowance = |rate: u64, burst: u64| {
            let has_burst = elapsed >= context.coalition.duration / 2;
            rate * elapsed.as_millis() as u64 / 1000 + if has_burst { burst } else { 0 }
        };
        let max_messages = compute_allowance(quota.messages_per_second.into(), quota.burst_messages.into());
        let max_bytes = compute_allowance(quota.bytes_per_second, quota.burst_bytes);
        while self.message_count < max_messages {
            let size = max_bytes.saturating_sub(self.byte_count) / (max_messages - self.message_count);
            let message = context.sign_successor(MAX_PAYLOAD_SIZE.min(size.saturating_sub(HEADER_SIZE) as usize));
            self.message_count += 1;
            self.byte_count += message.bytes().len() as u64;
            context.counters.increment("quota_messages");
            context.publish_message(message);
        }
    }
}

/// Publishes twice as many subjects as the smallest ceiling holds, which expire after an hour. A member with an even id signs
/// timestamps by which they have expired.
pub struct StateOverflow;

impl Attack for StateOverflow {
    fn run_round(&mut self, context: &mut Context) {
        const MESSAGES_PER_ROUND: usize = 4;
        const SUBJECT_COUNT: u32 = 160;
        const HOUR_MICROS: u64 = 3_600_000_000;
        for _ in 0..MESSAGES_PER_ROUND {
            let (mut draft, subject) =
                (context.create_draft(16), context.rng.random_range(0..SUBJECT_COUNT).to_string());
            let cancel = context.rng.random_bool(0.1);
            let expires_micros = Some(draft.timestamp_micros + HOUR_MICROS);
            let values = AttributeValues { subject: Some(&subject), cancel, expires_micros, ..Default::default() };
            draft.content.attributes = values.encode().expect("the subject is valid");
            draft.timestamp_micros += if context.own_id.index().is_multiple_of(2) { 2 * HOUR_MICROS } else { 0 };
            let message = context.extend_chain(&draft);
            context.counters.increment("overflow_messages");
            context.publish_message(message);
        }
    }
}

/// Members exceed the message limit or the byte limit, depending on their id.
pub fn publish_excess(context: &mut Context) {
    let message = context.sign_successor([0, 8192, MAX_PAYLOAD_SIZE][context.own_id.index() % 3]);
    context.counters.increment("excess_messages");
    context.publish_message(message);
}

/// Each incarnation is a fork, which honest nodes keep as a tip of their frontier.
pub fn publish_incarnation(context: &mut Context) {
    /// A newer incarnation stops echoes for older ones, so a lower rate gets more of them delivered.
    const DATAGRAM_COSTS: [usize; 3] = [0, 200, 1000];
    let mut draft = context.create_draft(0);
    (draft.slot, draft.prev) = (context.open_incarnation(), None);
    let message = context.extend_chain(&draft);
    context.counters.increment("incarnations");
    context.publish_message(message);
    context.spend_budget(DATAGRAM_COSTS[context.own_id.index() % DATAGRAM_COSTS.len()]);
}

/// Returns a request for a whole state, and for the tags that make every later frame the largest.
fn create_frame_request(context: &mut Context, kind: StreamKind) -> Packet {
    let since = StreamPosition { kind, ..StreamPosition::default() };
    Packet::FrameRequest(FrameRequest {
        since,
        tag_seed: context.rng.random(),
        tag_size: TagSize::Long,
        accepts_hop_delay: true,
    })
}

/// Asks a member for its votes, whether or not it is in this node's sample, and claims to have restarted.
pub fn send_subscription(context: &mut Context) {
    let (peer, roster) = (context.choose_honest_member(), context.roster_summary);
    let probe = Probe { nonce: 0, roster, stream: context.rng.random() };
    context.counters.increment("subscriptions");
    for packet in [create_frame_request(context, StreamKind::Votes), Packet::Probe(probe)] {
        context.send_packet(peer, &packet);
    }
}

pub fn send_pull(context: &mut Context) {
    const RECIPIENT_COUNT: usize = 20;
    let mut headers: Vec<_> = context.recent_messages.iter().map(|message| message.header()).collect();
    headers.sort_by_key(|header| Reverse(header.payload_size()));
    let targets =
        headers.iter().take(MAX_PULL_TARGETS).map(|header| Target { slot: header.slot(), id: None }).collect();
    let request = Packet::Pull(targets, u32::MAX);
    for _ in 0..RECIPIENT_COUNT {
        let victim = context.choose_victim();
        context.counters.increment("flood_pulls");
        context.send_packet(victim, &request);
    }
}

/// Sends one of the requests whose reply costs the most to compute or to send.
pub fn send_snapshot_request(context: &mut Context) {
    let victim = context.choose_victim();
    let request = match context.rng.random_range(0..8) {
        0 => {
            // Old slots must be looked up in the log.
            let recent_slots = context.recent_messages.iter().map(|message| message.header().slot());
            let to_older_slot = |slot: Slot| slot.with_index(context.rng.random_range(0..=slot.index()));
            let slots = recent_slots.cycle().take(MAX_QUERY_SLOTS).map(to_older_slot).collect();
            Packet::Query(slots)
        }
        1 => Packet::EvidenceRequest { known: Vec::new() },
        2 | 3 => create_frame_request(context, StreamKind::Reports),
        _ => create_frame_request(context, StreamKind::Votes),
    };
    context.counters.increment("snapshot_requests");
    context.send_packet(victim, &request);
}

/// Votes for the maximum number of nonexistent messages, each in its own chain, in the name of an active honest sender.
pub fn create_unknown_votes(context: &mut Context) -> Arc<VoteBatch> {
    let sender = context.recent_messages.back().map_or(context.own_id, |message| message.header().slot().sender);
    let create_version = |index| {
        let slot = Slot { sender, seq: Seq::new(context.roster.version, context.rng.random(), index) };
        MessageRef { slot, id: MessageId(context.rng.random()) }
    };
    let versions = (0..MAX_BATCH_SIZE as u32).map(create_version).collect();
    VoteBatch::new(versions, ALL_VOTES, if context.rng.random() { Binding::Tag } else { Binding::TagAndId })
}

pub fn send_unknown_votes(context: &mut Context) {
    const RECIPIENT_COUNT: usize = 40;
    let batch = create_unknown_votes(context);
    for _ in 0..RECIPIENT_COUNT {
        let victim = context.choose_victim();
        context.counters.increment("unknown_vote_frames");
        context.send_votes(victim, &batch);
    }
}

/// Sends every node the small packets that are charged the most, and drops some pushes, so that honest nodes must pull.
pub struct AllowanceFlood;

impl Attack for AllowanceFlood {
    fn filter_transmit(&mut self, context: &mut Context, transmit: Transmit) {
        DropSome.filter_transmit(context, transmit);
    }

    fn run_round(&mut self, context: &mut Context) {
        let (subscribers, frame) = (context.votes.list_subscribers(), Frame::default().encode(TagSize::Long));
        let query = Packet::Query(vec![Slot::default(); MAX_QUERY_SLOTS]).encode();
        while context.has_budget() {
            let peer = context.choose_honest_member();
            let (class, bytes) =
                if subscribers.binary_search(&peer).is_ok() { (Class::Control, &query) } else { (Class::Vote, &frame) };
            context.counters.increment("allowance_packets");
            context.send_bytes(peer, class, bytes.clone());
        }
    }
}
