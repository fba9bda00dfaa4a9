//! A sender that signs a false unit must not get honest partners banned.

use nuhaven_proto::engine::Protocol;
use nuhaven_proto::message::Message;
use nuhaven_proto::topology::Topology;
use nuhaven_proto::types::Class;
use nuhaven_proto::unit::{Unit, compute_shard};
use nuhaven_proto::wire::{MAX_STRIPE_COUNT, ShardEntry, ShardPackets};

use crate::node::*;

/// The sender signs the shards of its message with one payload byte changed. Only one data shard differs, so an honest
/// partner that gets the true one from a colluder decodes the true message, and computes its repair shards from that.
#[test]
fn pulled_message_with_a_false_payload_gets_no_partner_banned() {
    let (mut node, prev) = Node::start();
    let message = node.sign_edited(Some(&prev), |draft| draft.content.payload = vec![0; 2000].into());
    let altered = Message::decode([&message.bytes()[..message.bytes().len() - 1], &[1]].concat().into()).unwrap();
    node.push_message(&message);

    let (roster, own_id) = (node.engine.rosters().current().roster().clone(), node.engine.member_id());
    let topology = Topology::new(&roster);
    let (own_stripe, data_shard_count) = (topology.get_stripe(own_id).unwrap(), topology.compute_data_shard_count(1.0));
    let [true_unit, false_unit] =
        [&message, &altered].map(|message| Unit::new(std::slice::from_ref(message), 0, data_shard_count));
    let sender_key = node.scenario.derive_key(SENDER.index());
    let (key, offers) = false_unit.encode(topology.stripe_count()).sign_offers(roster.federation, &sender_key);
    node.engine.handle_packet(node.now, SENDER, Class::Inject, offers[own_stripe].encode());

    // Too few shards arrive. The last two are parity shards, in which the units differ.
    let stripes =
        (0..16).chain(topology.stripe_count() - 2..topology.stripe_count()).filter(|&stripe| stripe != own_stripe);
    let partners = Vec::from_iter(stripes.map(|stripe| (stripe, topology.get_source(own_id, stripe).unwrap())));
    for (round, unit) in [(0, &false_unit), (1, &true_unit)] {
        for &(stripe, partner) in &partners {
            let shard = compute_shard(key, &unit.content, (usize::from(round) * MAX_STRIPE_COUNT + stripe) as u8);
            let mut packets = ShardPackets::default();
            packets.push_entry(roster.version, ShardEntry { key, round, shard: Some(&shard) });
            packets.into_packets().for_each(|bytes| node.engine.handle_packet(node.now, partner, Class::Shard, bytes));
        }
        node.run_steps(15);
    }
    assert_eq!(node.list_pulls(), [(SENDER, message.header().slot())], "precondition: the unit is corrupt");

    node.engine.handle_packet(node.now, SENDER, Class::Pull, altered.bytes().clone());
    for (_, partner) in partners {
        node.engine.handle_packet(node.now, partner, Class::Push, message.bytes().clone());
    }
    assert_eq!(node.engine.get_counters().refused_messages, 0, "the pushes of banned partners are refused");
}

/// One partner alters its shard of a large unit, and the others send true ones. Every member answers pulls, the sender only
/// if `does_sender_answer`. Returns whether the node has banned a partner.
fn is_altering_partner_banned(does_sender_answer: bool) -> bool {
    let (mut node, prev) = Node::start();
    let message = node.sign_edited(Some(&prev), |draft| draft.content.payload = vec![0; 60_000].into());
    let (roster, own_id) = (node.engine.rosters().current().roster().clone(), node.engine.member_id());
    let topology = Topology::new(&roster);
    let own_stripe = topology.get_stripe(own_id).unwrap();
    let unit = Unit::new(std::slice::from_ref(&message), 0, topology.compute_data_shard_count(1.0));
    let sender_key = node.scenario.derive_key(SENDER.index());
    let (key, offers) = unit.encode(topology.stripe_count()).sign_offers(roster.federation, &sender_key);
    node.engine.handle_packet(node.now, SENDER, Class::Inject, offers[own_stripe].encode());
    node.run_steps(1);
    for (index, stripe) in (0..topology.stripe_count()).filter(|&stripe| stripe != own_stripe).enumerate() {
        let mut shard = compute_shard(key, &unit.content, stripe as u8);
        shard[0] ^= u8::from(index == 1);
        let (partner, mut packets) = (topology.get_source(own_id, stripe).unwrap(), ShardPackets::default());
        packets.push_entry(roster.version, ShardEntry { key, round: 0, shard: Some(&shard) });
        packets.into_packets().for_each(|bytes| node.engine.handle_packet(node.now, partner, Class::Shard, bytes));
    }
    for _ in 0..100 {
        node.run_steps(1);
        for (peer, _) in node.list_pulls().into_iter().filter(|&(peer, _)| does_sender_answer || peer != SENDER) {
            node.engine.handle_packet(node.now, peer, Class::Pull, message.bytes().clone());
        }
        node.sent_packets.clear();
    }
    let counters = node.engine.get_counters();
    assert_eq!(counters.corrupt_units, 1, "precondition: the unit is corrupt");
    counters.invalid_signatures > 0
}

/// All victims pull the unit from its sender, whose uplink cannot serve them at once.
#[test]
#[should_panic(expected = "known issue K28")]
fn known_issue_k28_partner_that_alters_a_large_unit_is_not_banned_while_its_sender_is_busy() {
    assert!(is_altering_partner_banned(true), "precondition: the response of the sender shows the partner");
    assert!(is_altering_partner_banned(false), "known issue K28");
}
