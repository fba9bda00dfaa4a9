//! The memory, bandwidth and work that one member or client can cause.

use nuhaven_proto::engine::{Protocol, PublishError};
use nuhaven_proto::message::{Content, Message};
use nuhaven_proto::topology::Topology;
use nuhaven_proto::types::{Class, KeyHash};
use nuhaven_proto::unit::Unit;
use nuhaven_proto::wire::{MAX_PULL_TARGETS, Packet};

use crate::node::*;

/// Sends an offer of `message` that the member at `signer_index` has signed.
fn send_offer(node: &mut Node, message: &Message, signer_index: usize, nonce: u16) {
    let roster = node.engine.rosters().current().roster();
    let topology = Topology::new(roster);
    let unit = Unit::new(std::slice::from_ref(message), nonce, topology.compute_data_shard_count(1.0));
    let (_, offers) =
        unit.encode(topology.stripe_count()).sign_offers(roster.federation, &node.scenario.derive_key(signer_index));
    let bytes = offers[topology.get_stripe(node.engine.member_id()).unwrap()].encode();
    node.engine.handle_packet(node.now, SENDER, Class::Inject, bytes);
}

#[test]
fn repeated_copies_are_relayed_only_within_the_quota_of_their_sender() {
    let (mut node, prev) = Node::start_edited(|scenario| {
        let role = &mut scenario.roles[SENDER.index()];
        (role.quota.bytes_per_second, role.usual_traffic) = (1, 0);
    });
    let message = node.sign_edited(Some(&prev), |draft| draft.content.payload = vec![0; 50_000].into());
    let is_relayed = |&nonce: &u16| {
        node.shard_packet_count = 0;
        send_offer(&mut node, &message, SENDER.index(), nonce);
        node.run_steps(25);
        node.shard_packet_count > 0
    };
    // The copies that start within the 172,800 bytes of two days.
    assert_eq!((0..20).filter(is_relayed).count(), 4);
}

#[test]
fn offers_of_a_queued_message_cost_no_signature_check() {
    let (mut node, _) = Node::start();
    // An offer of this size is always verified, unlike a small one.
    let message = node.sign_edited(None, |draft| draft.content.payload = vec![0; 40_000].into());
    for (has_queued_copy, expected_count) in [(true, 0), (false, 1)] {
        if has_queued_copy {
            send_offer(&mut node, &message, SENDER.index(), 0);
        }
        send_offer(&mut node, &message, SENDER.index() + 1, 1);
        node.run_steps(10);
        assert_eq!(node.engine.get_counters().invalid_signatures, expected_count);
    }
}

#[test]
fn flood_of_refusals_is_dropped() {
    let (mut node, message) = Node::start();
    let packet = Packet::Unavailable(vec![message.header().slot(); MAX_PULL_TARGETS]);
    (0..32).for_each(|_| node.send_control(SENDER, &packet));
    assert_eq!(node.engine.get_counters().refused_requests, 0);
    (0..10_000).for_each(|_| node.send_control(SENDER, &packet));
    assert!(node.engine.get_counters().refused_requests > 9000);
}

#[test]
fn publishing_pauses_while_32_mib_wait_for_the_disk() {
    let (mut node, message) = Node::start_voting();
    node.send_ends(0.., &message, DELIVERED);
    node.run_steps(500);
    let publish = |node: &mut Node, number: u32| {
        let key_hash = KeyHash::from_key(&number.to_le_bytes());
        node.engine.publish(node.now, Content { key_hash, payload: vec![0; 64 << 10].into(), ..Content::default() })
    };
    let error = (0..).find_map(|number| publish(&mut node, number).err());
    assert_eq!(node.engine.get_status().outbox_bytes >> 20, 32);
    assert!(matches!(error, Some(PublishError::Overloaded)), "{error:?}");
    node.run_steps(10);
    publish(&mut node, u32::MAX).unwrap();
}

/// The log keeps every version forever, and a start reads all of them into memory.
#[test]
fn roster_version_stores_no_unchanged_member_again() {
    let (mut node, _) = Node::start();
    // The first sync also writes version 1.
    let [initial_size, final_size] = [(); 2].map(|()| {
        let roster = node.engine.rosters().current().create_successor(node.scenario.derive_authority_seed(), |_| ());
        node.engine.apply_roster(node.now, roster.unwrap()).unwrap();
        node.run_steps(10);
        node.reader.get_statistics().written_bytes
    });
    let (added_size, roster_size) = (final_size - initial_size, node.engine.rosters().current().encode().len() as u64);
    assert!((1..roster_size / 10).contains(&added_size), "added_size {added_size}, roster_size {roster_size}");
}
