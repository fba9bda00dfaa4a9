//! States in which a node must still request a message or a vote, or cast one, for the sake of totality.

use std::collections::BTreeSet;

use nuhaven_proto::engine::{Mode, NodeState};
use nuhaven_proto::message::Message;
use nuhaven_proto::types::{MemberId, MessageId, MessageRef, Seq, Slot, Votes};
use nuhaven_proto::wire::{Answer, ChainVotes, Frame, Packet, Target};

use crate::node::*;

const READY: [u32; 4] = [1, 1, 0, 0];

fn send_explicit_votes(node: &mut Node, ranks: impl IntoIterator<Item = usize>, message: &Message, votes: Votes) {
    let frame = Frame { explicit: vec![(message.header().reference(), votes)], ..Frame::default() };
    node.send_frame(ranks, &frame, message);
}

fn has_requested_version(node: &Node, message: &Message) -> bool {
    let target = Target { slot: message.header().slot(), id: Some(message.header().id()) };
    node.sent_packets.iter().any(|(_, packet)| matches!(packet, Packet::Pull(targets, _) if targets.contains(&target)))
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

/// Returns the voters that `node` has queried since the last call, after `step_count` further steps.
fn list_queried_voters(node: &mut Node, step_count: usize) -> BTreeSet<MemberId> {
    node.run_steps(step_count);
    node.sent_packets.drain(..).filter(|(_, packet)| matches!(packet, Packet::Query(_))).map(|(peer, _)| peer).collect()
}

#[test]
fn other_version_of_an_equivocator_is_queried_only_once_it_may_have_an_honest_ready_vote() {
    let (mut node, held) = Node::start_voting();
    let other = node.sign_message(None, 77);
    node.send_control(SENDER, &Packet::Evidence(held.header().bytes().clone(), other.header().bytes().clone()));
    node.send_ends(0..250, &other, ECHOED);
    node.send_ends(250..500, &held, ECHOED);
    node.send_ends(0..FEEDBACK_THRESHOLD - 1, &other, READY);
    assert_eq!(list_queried_voters(&mut node, 500), BTreeSet::new());
    node.send_ends([FEEDBACK_THRESHOLD - 1], &other, READY);
    assert!(
        list_queried_voters(&mut node, 10).is_superset(&node.voters[..FEEDBACK_THRESHOLD].iter().copied().collect())
    );
}

#[test]
fn dropped_echoes_are_queried_from_their_voters_if_they_complete_a_quorum() {
    let (mut node, _) = Node::start_voting();
    let [abandoned, incomplete, complete] =
        [2, 3, 4].map(|incarnation| node.sign_edited(None, |draft| draft.slot.seq = Seq::new(1, incarnation, 0)));
    // A voter has one claim per sender for its echoes in unknown chains.
    node.send_ends(0..170, &abandoned, ECHOED);
    node.send_ends(0..20, &incomplete, ECHOED);
    node.send_ends(0..170, &complete, ECHOED);
    node.push_messages(&[incomplete.clone(), complete.clone()]);
    node.send_ends(170..400, &incomplete, ECHOED);
    assert_eq!(list_queried_voters(&mut node, 100), BTreeSet::new());
    node.send_ends(170..400, &complete, ECHOED);
    assert_eq!(list_queried_voters(&mut node, 100), node.voters[..170].iter().copied().collect());
}

#[test]
fn commits_of_a_delayed_message_are_queried_only_once_they_are_overdue() {
    let (mut node, held) = Node::start_voting();
    node.run_steps(200);
    node.send_ends(0..FEEDBACK_THRESHOLD, &held, COMMITTED);
    assert_eq!(list_queried_voters(&mut node, 0), BTreeSet::new());
    assert!(list_queried_voters(&mut node, 20).len() >= COMMIT_THRESHOLD);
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

/// Returns the number of steps that a recovery takes if `feedback_threshold` voters claim the delivery of two messages and
/// confirm neither. At `advance_step`, votes decide the first of them.
fn count_recovery_steps(advance_step: Option<usize>) -> usize {
    let (mut node, head) = Node::start_voting();
    let [target, unknown_tip] = [0, 1].map(|payload| node.sign_message(Some(&head), payload));
    node.push_message(&target);
    node.send_ends(0..FEEDBACK_THRESHOLD + TAG_MARGIN, &unknown_tip, [2; 4]);
    // The recovery pulls this voter's hint once no target is pending.
    let hint = ChainVotes { tip: create_unknown_reference(2, 0).slot, ends: DELIVERED, is_current: true };
    node.send_frame([FEEDBACK_THRESHOLD + TAG_MARGIN], &Frame { chains: vec![hint], ..Frame::default() }, &head);
    node.send_frame(0.., &Frame::default(), &head);
    let start = node.now.monotonic;
    for step in 0..1000 {
        if node.engine.state() == NodeState::Ready {
            assert_eq!(node.run_steps(0), usize::from(advance_step.is_some()), "precondition: the delivery count");
            return ((node.now.monotonic - start).as_millis() / STEP_TIME.as_millis()) as usize;
        }
        if advance_step == Some(step) {
            send_explicit_votes(&mut node, 0.., &head, Votes::DELIVERED);
        }
        for (peer, packet) in std::mem::take(&mut node.sent_packets) {
            if let Packet::Query(slots) = packet {
                let answers = slots.into_iter().map(|slot| Answer { slot, votes: Vec::new(), floor: None });
                node.send_control(peer, &Packet::Answers(answers.collect()));
            }
        }
        node.run_steps(1);
    }
    panic!("precondition: the recovery ends with advance_step {advance_step:?}");
}

/// The decision arrives while the recovery pulls the hint, after it has stopped waiting for the unconfirmed messages.
#[test]
fn recovery_awaits_an_unconfirmed_target_only_once() {
    let step_count = count_recovery_steps(None);
    let repeated_step_count = count_recovery_steps(Some(step_count - 10));
    // One query round of 400 ms is allowed for the decision.
    assert!(repeated_step_count <= step_count + 20, "{repeated_step_count} steps, not {step_count}");
}
