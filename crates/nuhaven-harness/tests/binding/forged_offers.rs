//! A node verifies only some small offers, which must let a root forge few before its ban.

use nuhaven_proto::engine::Protocol;
use nuhaven_proto::message::Message;
use nuhaven_proto::topology::Topology;
use nuhaven_proto::types::{Class, MemberId};
use nuhaven_proto::unit::Unit;
use nuhaven_proto::wire::Offer;

use crate::node::*;

/// Returns a root, and the offer of `message` with the signature of [`SENDER`]. The node is the other root if `is_root` is set.
fn create_offer(node: &Node, message: Message, is_root: bool) -> (MemberId, Offer) {
    let (roster, own_id) = (node.engine.rosters().current().roster(), node.engine.member_id());
    let topology = Topology::new(roster);
    let stripe = topology.get_stripe(own_id).unwrap();
    let nonce = (0..).find(|&nonce| topology.get_roots(nonce, stripe).contains(&own_id) == is_root).unwrap();
    let root = topology.get_roots(nonce, stripe).into_iter().find(|&root| root != own_id).unwrap();
    let unit = Unit::new(&[message], nonce, topology.compute_data_shard_count(1.0)).encode(topology.stripe_count());
    let (_, mut offers) = unit.sign_offers(roster.federation, &node.scenario.derive_key(SENDER.index()));
    (root, offers.swap_remove(stripe))
}

/// Sends an offer in the name of `sender` with an invalid signature, from the root of [`create_offer`].
fn send_forged_offer(node: &mut Node, sender: MemberId, payload_size: usize, is_root: bool) {
    let message = node.sign_edited(None, |draft| {
        (draft.slot.sender, draft.content.payload) = (sender, vec![0; payload_size].into());
    });
    let (root, offer) = create_offer(node, message, is_root);
    node.engine.handle_packet(node.now, root, Class::Inject, offer.encode());
}

#[test]
fn forged_offer_is_always_verified_by_a_root_and_if_it_is_large() {
    for (payload_size, is_root) in [(1, true), (40_000, false)] {
        let (mut node, _) = Node::start();
        send_forged_offer(&mut node, MemberId(2), payload_size, is_root);
        node.run_steps(2);
        assert_eq!((node.engine.get_counters().invalid_signatures, node.shard_packet_count), (1, 0));
    }
}

#[test]
fn one_verified_forgery_drops_the_others_of_its_batch() {
    let (mut node, _) = Node::start();
    (2..102).for_each(|sender| send_forged_offer(&mut node, MemberId(sender), 4000, false));
    node.run_steps(2);
    let verified_count = node.engine.get_counters().invalid_signatures;
    assert!((1..50).contains(&verified_count), "{verified_count} of 100 offers were verified");
    assert_eq!(node.shard_packet_count, 0);
}

#[test]
fn root_that_forges_one_offer_per_batch_is_soon_banned() {
    // An offer of 4 KB is verified with a probability of an eighth.
    let (mut node, _) = Node::start();
    let mut relayed_count = 0;
    for sender in 2..82 {
        send_forged_offer(&mut node, MemberId(sender), 4000, false);
        node.run_steps(1);
        relayed_count += usize::from(std::mem::take(&mut node.shard_packet_count) > 0);
    }
    // The first ban ends when the root shows that it has the same roster.
    assert_eq!(node.engine.get_counters().invalid_signatures, 2);
    assert!(relayed_count < 40, "{relayed_count} of 80 forgeries were relayed");
}

/// The message gets no vote. Each accepted offer is relayed, and charged to the quota and the share of its sender.
#[test]
#[should_panic(expected = "known issue K28")]
fn known_issue_k28_root_repeats_the_offer_of_a_stalled_message() {
    let (mut node, prev) = Node::start();
    let message = node.sign_edited(Some(&prev), |draft| draft.content.payload = vec![0; 4000].into());
    let (root, offer) = create_offer(&node, message, false);
    let relay_offer = |node: &mut Node| {
        node.engine.handle_packet(node.now, root, Class::Inject, offer.encode());
        node.run_steps(2);
        std::mem::take(&mut node.shard_packet_count)
    };
    assert_ne!(relay_offer(&mut node), 0, "precondition: the offer is relayed");
    assert_eq!(relay_offer(&mut node), 0, "precondition: an immediate copy is dropped");
    node.run_steps(125);
    node.shard_packet_count = 0;
    assert_eq!(relay_offer(&mut node), 0, "known issue K28: the copy after 2.5 s is relayed");
}
