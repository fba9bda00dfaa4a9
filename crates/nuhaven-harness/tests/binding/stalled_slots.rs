//! States in which a node must still request a message or a vote, or cast one, for the sake of totality.

use nuhaven_proto::engine::Mode;
use nuhaven_proto::message::Message;
use nuhaven_proto::types::{MemberId, MessageId, MessageRef, Seq, Slot, Votes};
use nuhaven_proto::wire::{Answer, Frame, Packet, Target};

use crate::node::*;

fn send_explicit_votes(node: &mut Node, ranks: impl IntoIterator<Item = usize>, message: &Message, votes: Votes) {
    let frame = Frame { explicit: vec![(message.header().reference(), votes)], ..Frame::default() };
    node.send_frame(ranks, &frame, message);
}

fn has_requested_version(node: &Node, message: &Message) -> bool {
    let target = Target { slot: message.header().slot(), id: Some(message.header().id()) };
    node.sent_packets.iter().any(|(_, packet)| matches!(packet, Packet::Pull(targets) if targets.contains(&target)))
}

fn create_unknown_reference(sender: u16, index: u32) -> MessageRef {
    MessageRef { slot: Slot { sender: MemberId(sender), seq: Seq::new(1, 1, index) }, id: MessageId([7; 32]) }
}

#[test]
fn votes_for_abandoned_ids_do_not_hide_a_later_version() {
    for abandoned_votes in [Votes::ECHO, Votes::READY] {
        let (mut node, held) = Node::start_voting();
        // Each id has half of `feedback_threshold` votes, so the node never requests it.
        for parity in [0, 1] {
            let explicit = (0..1100).map(|index| (create_unknown_reference(2 + parity, index), abandoned_votes));
            let frame = Frame { explicit: explicit.collect(), ..Frame::default() };
            node.send_frame((parity.into()..FEEDBACK_THRESHOLD).step_by(2), &frame, &held);
        }
        assert_eq!(node.list_pulls(), []);
        let other = node.sign_message(None, 1);
        send_explicit_votes(&mut node, 0..FEEDBACK_THRESHOLD, &other, Votes::READY);
        assert!(has_requested_version(&node, &other), "abandoned_votes {abandoned_votes:?}");
    }
}

/// Returns a node that has requested the first of two unknown versions of a slot, and those versions.
fn start_with_unknown_versions(votes: [Votes; 2]) -> (Node, [Message; 2]) {
    let (mut node, prev) = Node::start_voting();
    assert_eq!(node.send_ends(0.., &prev, DELIVERED), 1);
    let versions = [node.sign_message(Some(&prev), 1), node.sign_message(Some(&prev), 2)];
    send_explicit_votes(&mut node, 0..FEEDBACK_THRESHOLD + 1, &versions[0], votes[0]);
    assert!(has_requested_version(&node, &versions[0]));
    send_explicit_votes(&mut node, 0..FEEDBACK_THRESHOLD, &versions[1], votes[1]);
    (node, versions)
}

#[test]
fn arrival_of_one_version_does_not_end_the_pull_of_another() {
    let (mut node, versions) = start_with_unknown_versions([Votes::READY; 2]);
    node.push_message(&versions[0]);
    node.run_steps(100);
    assert!(has_requested_version(&node, &versions[1]));
}

#[test]
fn version_that_nobody_serves_does_not_block_the_pull_of_one_with_ready_votes() {
    let (mut node, versions) = start_with_unknown_versions([Votes::ECHO, Votes::READY]);
    node.run_steps(100);
    assert!(has_requested_version(&node, &versions[1]));
}

#[test]
fn unbound_vote_is_queried_until_its_voter_answers() {
    let (mut node, held) = Node::start_voting();
    let (unknown_tip, voter, reference) =
        (node.sign_message(Some(&held), 0), node.voters[0], held.header().reference());
    node.send_ends(0..10, &unknown_tip, [2, 0, 0, 0]);
    node.send_ends(10..FEEDBACK_THRESHOLD, &held, ECHOED);
    let count_queries = |node: &mut Node, step_count| {
        node.sent_packets.clear();
        node.run_steps(step_count);
        node.sent_packets.iter().filter(|(peer, packet)| *peer == voter && matches!(packet, Packet::Query(_))).count()
    };
    assert!(count_queries(&mut node, 250) > 0);
    assert!((1..10).contains(&count_queries(&mut node, 3000)));
    let answer = Answer { slot: reference.slot, votes: vec![(reference, Votes::ECHO)], floor: None };
    node.send_control(voter, &Packet::Answers(vec![answer]));
    node.run_steps(10);
    assert_eq!(count_queries(&mut node, 3000), 0);
}

#[test]
fn follower_votes_for_a_queried_message_that_it_has_decided_and_cannot_deliver() {
    let (mut node, prev) = Node::start_voting();
    assert_eq!(node.send_ends(0.., &prev, DELIVERED), 1);
    let reply = node.sign_edited(Some(&prev), |draft| draft.content.links = vec![create_unknown_reference(2, 0)]);
    send_explicit_votes(&mut node, 0.., &reply, Votes::DELIVERED);
    for delivered_count in (1000..20_000).step_by(1000) {
        if node.engine.mode() != Mode::Following {
            node.send_frame(0.., &Frame { delivered_count, ..Frame::default() }, &prev);
        }
    }
    assert_eq!(node.push_message(&reply), 1);
    for _ in 0..2 {
        node.send_control(MemberId(5), &Packet::Query(vec![reply.header().slot()]));
        node.run_steps(3);
    }
    assert_eq!(node.engine.mode(), Mode::Following);
    let votes = node.sent_packets.iter().rev().find_map(|(_, packet)| match packet {
        Packet::Answers(answers) => Some(&answers[0].votes),
        _ => None,
    });
    assert!(votes.unwrap().contains(&(reply.header().reference(), Votes::READY | Votes::COMMIT)), "{votes:?}");
}
