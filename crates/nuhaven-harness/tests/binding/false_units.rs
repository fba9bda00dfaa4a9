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
