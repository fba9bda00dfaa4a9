//! The exact thresholds and binding rules of one engine in a roster of 3,000 members. The test plays all its voters.

mod false_units;
mod forged_offers;
mod full_transport;
mod hostile_voters;
mod memory;
mod node;
mod resource_limits;
mod stalled_slots;

use node::*;
use nuhaven_proto::message::Message;
use nuhaven_proto::types::{MemberId, Seq, Slot, Votes};
use nuhaven_proto::wire::{ChainVotes, Frame, Step};

fn create_explicit_commit(message: &Message) -> Frame {
    Frame { explicit: vec![(message.header().reference(), Votes::COMMIT)], ..Frame::default() }
}

/// The node delivers with the votes at ranks `first_rank..first_rank + count`, and not with one fewer.
#[track_caller]
fn assert_required_count((mut node, message): (Node, Message), ends: [u32; 4], first_rank: usize, count: usize) {
    let last_rank = first_rank + count - 1;
    for _ in 0..2 {
        assert_eq!(node.send_ends(first_rank..last_rank, &message, ends), 0);
    }
    assert_eq!(node.send_ends([last_rank], &message, ends), 1);
}

#[test]
fn follower_requires_the_committee_threshold_and_the_tag_margin() {
    assert_required_count(Node::start(), DELIVERED, 0, COMMITTEE_THRESHOLD + TAG_MARGIN);
}

#[test]
fn reports_from_outside_the_committee_require_the_feedback_threshold() {
    assert_required_count(Node::start_voting(), DELIVERED, COMMITTEE_SIZE, FEEDBACK_THRESHOLD + TAG_MARGIN);
}

#[test]
fn explicit_reports_from_outside_the_committee_require_the_feedback_threshold() {
    let (mut node, message) = Node::start_voting();
    let frame = Frame { explicit: vec![(message.header().reference(), Votes::DELIVERED)], ..Frame::default() };
    let last_rank = COMMITTEE_SIZE + FEEDBACK_THRESHOLD + TAG_MARGIN - 1;
    assert_eq!(node.send_frame(COMMITTEE_SIZE..last_rank, &frame, &message), 0);
    assert_eq!(node.send_frame([last_rank], &frame, &message), 1);
}

#[test]
fn tagged_commits_require_the_tag_margin() {
    assert_required_count(Node::start_voting(), COMMITTED, 0, COMMIT_THRESHOLD + TAG_MARGIN);
}

#[test]
fn explicit_commits_require_no_margin() {
    let (mut node, message) = Node::start_voting();
    assert_eq!(node.send_frame(1..COMMIT_THRESHOLD, &create_explicit_commit(&message), &message), 0);
    assert_eq!(node.send_frame([0], &create_explicit_commit(&message), &message), 1);
}

#[test]
fn voter_gets_one_attempt_to_match_a_tag() {
    let (mut node, message) = Node::start_voting();
    assert_eq!(node.send_ends(0.., &node.sign_message(None, 1), DELIVERED), 0);
    assert_eq!(node.send_ends(0.., &message, DELIVERED), 0);
    assert_eq!(node.send_frame(0.., &create_explicit_commit(&message), &message), 1);
}

#[test]
fn index_below_an_unknown_tip_counts_only_once_that_tip_is_bound() {
    let (mut node, message) = Node::start_voting();
    let tip = node.sign_message(Some(&message), 0);
    let steps = [Vec::new(), Vec::new(), vec![Step { sender: SENDER, value: 1 }]];
    node.send_ends(0.., &tip, [2, 0, 0, 0]);
    assert_eq!(node.send_frame(0.., &Frame { steps, ..Frame::default() }, &tip), 0);
    assert_eq!(node.push_message(&tip), 1);
}

#[test]
fn index_does_not_count_for_the_branch_of_an_earlier_stream() {
    let (mut node, message) = Node::start_voting();
    let other_tip = node.sign_message(Some(&node.sign_message(None, 1)), 0);
    node.send_ends(0.., &message, ECHOED);
    node.restart_streams();
    assert_eq!(node.send_ends(0.., &other_tip, DELIVERED), 0);
    assert_eq!(node.send_frame(0.., &create_explicit_commit(&message), &message), 1);
}

#[test]
fn prev_of_a_decided_message_is_decided_but_a_link_is_not() {
    let (mut node, message) = Node::start_voting();
    let reply = node.sign_edited(None, |draft| {
        (draft.slot.seq, draft.content.links) = (Seq::new(1, 2, 0), vec![message.header().reference()])
    });
    let successor = node
        .sign_edited(Some(&message), |draft| (draft.slot.seq, draft.content.key_hash.0) = (Seq::new(1, 3, 0), [1; 16]));
    for (decided, expected) in [(reply, 0), (successor, 3)] {
        node.push_message(&decided);
        assert_eq!(node.send_ends(0.., &decided, DELIVERED), expected);
    }
}

/// Six hundred hostile senders make every honest voter echo chains that few others know.
#[test]
fn echoes_in_unknown_chains_do_not_hide_a_new_chain() {
    const CHAINS_PER_SENDER: u32 = 8;
    let (mut node, message) = Node::start_voting();
    let create_chain = |sender, incarnation, ends| ChainVotes {
        tip: Slot { sender: MemberId(sender), seq: Seq::new(1, incarnation, 0) },
        ends,
        is_current: true,
    };
    for group in 0..2 {
        let list_chains =
            |sender| (0..CHAINS_PER_SENDER).map(move |index| create_chain(sender, 2 * index + group as u32, ECHOED));
        let frame = Frame { chains: (2400..3000).flat_map(list_chains).collect(), ..Frame::default() };
        node.send_frame((group..FEEDBACK_THRESHOLD).step_by(2), &frame, &message);
    }
    assert_eq!(node.list_pulls(), []);
    for chain in [create_chain(2, 1, ECHOED), create_chain(2999, 100, COMMITTED)] {
        node.send_frame(0..FEEDBACK_THRESHOLD, &Frame { chains: vec![chain], ..Frame::default() }, &message);
        assert!(node.list_pulls().iter().any(|&(_, slot)| slot == chain.tip), "{chain:?} is not pulled");
    }
}
