//! Attacks on the coded payload layer.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use nuhaven_proto::message::{MAX_PAYLOAD_SIZE, Message};
use nuhaven_proto::types::{Class, MemberId, Transmit};
use nuhaven_proto::unit::{Description, EncodedUnit};
use nuhaven_proto::wire::{MAX_ROUND, Offer, ShardEntries, ShardEntry, ShardPackets, UnitKey};
use rand::RngExt;

use super::context::{Context, ROUNDS_PER_SECOND};
use super::forge::corrupt_signature;
use super::lie::derive_false_version;
use super::node::Attack;

/// About the repair delay, so that a node still counts the shards as timely, and requests others anyway.
const SHARD_DELAY: Duration = Duration::from_millis(130);
const MAX_RECENT_UNITS: usize = 256;

/// Sends the entries of a shard packet for which `is_kept` returns true.
pub fn send_entries(context: &mut Context, transmit: &Transmit, mut is_kept: impl FnMut(&ShardEntry<'_>) -> bool) {
    let mut packets = ShardPackets::default();
    for entry in ShardEntries::decode(&transmit.bytes).into_iter().flatten() {
        match is_kept(&entry) {
            true => packets.push_entry(context.roster.version, entry),
            false => context.counters.increment("dropped_payloads"),
        }
    }
    context.transmits.extend(packets.into_packets().map(|bytes| Transmit { bytes, ..*transmit }));
}

/// Relays its own shards, so that it keeps its rank and is asked for repairs. It passes on no offer and serves no repair.
pub struct DropOffers;

impl Attack for DropOffers {
    fn filter_transmit(&mut self, context: &mut Context, transmit: Transmit) {
        match transmit.class {
            Class::Shard => send_entries(context, &transmit, |entry| entry.round == 0 || entry.shard.is_none()),
            _ => context.send_unless_helpful(transmit),
        }
    }
}

/// Relays a shard only to the sender of its unit, which takes that as a sign of success.
#[derive(Default)]
pub struct ReturnToSender {
    senders: BTreeMap<UnitKey, MemberId>,
}

impl Attack for ReturnToSender {
    fn admit_packet(&mut self, context: &mut Context, _peer: MemberId, class: Class, bytes: &Bytes) -> bool {
        let offer = (class == Class::Inject).then(|| Offer::decode(bytes)).flatten();
        if let Some(offer) = offer.filter(|offer| context.recipients.contains(&offer.descriptor.first.sender)) {
            let (_, key) = Description::from_offer(&offer).compute_identity(context.roster.federation);
            self.senders.insert(key, offer.descriptor.first.sender);
        }
        true
    }

    fn filter_transmit(&mut self, context: &mut Context, transmit: Transmit) {
        if transmit.class != Class::Shard {
            return context.send_unless_helpful(transmit);
        }
        let counters = context.counters.clone();
        send_entries(context, &transmit, |entry| {
            let is_returned =
                self.senders.extract_if(entry.key..=entry.key, |_, sender| *sender == transmit.peer).count() > 0;
            is_returned.then(|| counters.increment("returned_shards")).is_some()
        });
    }
}

pub struct DelayShards;

impl Attack for DelayShards {
    fn filter_transmit(&mut self, context: &mut Context, transmit: Transmit) {
        if !matches!(transmit.class, Class::Inject | Class::Shard) {
            return context.send_unless_helpful(transmit);
        }
        context.counters.increment("delayed_packets");
        context.send_after(SHARD_DELAY, transmit);
    }
}

/// Relays correctly until its turn, and then alters every shard. A lie causes a ban, so the turns are spread over the workload.
pub struct CorruptShards;

impl Attack for CorruptShards {
    fn filter_transmit(&mut self, context: &mut Context, transmit: Transmit) {
        let rank = context.partners.iter().position(|&partner| partner == context.own_id).unwrap_or(0);
        let start_second = rank as u64 % context.coalition.duration.as_secs().max(1);
        if transmit.class != Class::Shard || context.get_round() < start_second * ROUNDS_PER_SECOND {
            return context.send_as_relay(transmit);
        }
        let mut packets = ShardPackets::default();
        for entry in ShardEntries::decode(&transmit.bytes).into_iter().flatten() {
            let shard = entry.shard.map(|shard| Vec::from_iter(shard.iter().map(|byte| byte ^ 1)));
            packets.push_entry(context.roster.version, ShardEntry { shard: shard.as_deref(), ..entry });
        }
        context.counters.increment("corrupt_shard_packets");
        context.transmits.extend(packets.into_packets().map(|bytes| Transmit { bytes, ..transmit }));
    }
}

/// Signs shards that form no code word, and serves their messages, so that nodes compare their partners' shards with the
/// true ones. In the last third of the workload, it signs units whose messages have invalid signatures.
pub struct FalseUnits;

impl Attack for FalseUnits {
    fn run_round(&mut self, context: &mut Context) {
        let mut message = context.sign_successor(2000);
        context.counters.increment("false_units");
        if context.get_elapsed() >= context.coalition.duration * 2 / 3 {
            message = Message::decode(corrupt_signature(message.bytes())).expect("decoding ignores the signature");
            return context.inject_message(message);
        }
        let EncodedUnit { description, mut shards, .. } = context.encode_unit(std::slice::from_ref(&message));
        for _ in 0..=context.get_round() % 4 {
            let stripe = context.rng.random_range(0..shards.len());
            shards[stripe] = context.generate_bytes(shards[stripe].len()).into();
        }
        context.send_offers(&EncodedUnit::from_shards(description.descriptor, shards), 100);
        context.retain_message(message);
    }
}

/// Offers each unit to so few stripes that nodes request repairs, which few or none can serve.
pub struct TooFewShards;

impl Attack for TooFewShards {
    fn run_round(&mut self, context: &mut Context) {
        let message = context.sign_successor([1024, 1024, 1024, 8192][context.get_round() as usize % 4]);
        let percent = [45, 60, 70, 80, 90][(context.own_id.index() + context.get_round() as usize / 10) % 5];
        context.counters.increment("partially_offered_units");
        context.inject_partially(message.clone(), percent);
        context.retain_message(message);
    }
}

/// Relays, so that it keeps its rank. It requests every further shard of every unit, and sends shards of invented units.
#[derive(Default)]
pub struct ShardFlood {
    recent_keys: VecDeque<UnitKey>,
}

impl Attack for ShardFlood {
    fn filter_transmit(&mut self, context: &mut Context, transmit: Transmit) {
        if transmit.class == Class::Shard && context.recipients.first() == Some(&transmit.peer) {
            self.recent_keys.extend(ShardEntries::decode(&transmit.bytes).into_iter().flatten().map(|entry| entry.key));
            self.recent_keys.drain(..self.recent_keys.len().saturating_sub(MAX_RECENT_UNITS));
        }
        context.send_as_relay(transmit);
    }

    fn run_round(&mut self, context: &mut Context) {
        const INVENTED_UNIT_COUNT: usize = 100;
        let (mut packets, version) = (ShardPackets::default(), context.roster.version);
        for (key, round) in self.recent_keys.drain(..).flat_map(|key| (1..=MAX_ROUND).map(move |round| (key, round))) {
            packets.push_entry(version, ShardEntry { key, round, shard: None });
        }
        for _ in 0..INVENTED_UNIT_COUNT {
            let key = UnitKey {
                label: context.rng.random(),
                data_shard_count: context.get_data_shard_count(),
                shard_size: 8,
            };
            packets.push_entry(version, ShardEntry { key, round: 0, shard: Some(&[0; 8]) });
        }
        for bytes in packets.into_packets() {
            for peer in context.recipients.clone() {
                context.counters.increment("flood_shard_packets");
                context.send_bytes(peer, Class::Shard, bytes.clone());
            }
        }
    }
}

/// Offers one stored message that is never delivered with ever new nonces. A large one takes the bandwidth of every
/// stripe, and a small one every node's time for signatures, depending on the member's id.
#[derive(Default)]
pub struct ResendFlood {
    message: Option<Message>,
}

impl Attack for ResendFlood {
    fn run_round(&mut self, context: &mut Context) {
        let message = self.message.get_or_insert_with(|| {
            let mut draft =
                context.create_draft(if context.own_id.index().is_multiple_of(2) { MAX_PAYLOAD_SIZE } else { 0 });
            draft.content.links.push(derive_false_version(draft.slot));
            context.extend_chain(&draft)
        });
        while context.has_budget() {
            context.counters.increment("flood_resends");
            let unit = context.encode_unit(std::slice::from_ref(message));
            let datagram_count = context.send_offers(&unit, 100);
            context.spend_budget(datagram_count);
        }
    }
}
