//! What a minority of voters must not be able to delay or force.

use nuhaven_proto::engine::Mode;
use nuhaven_proto::wire::{Frame, Packet};

use crate::node::*;

/// A fifth of the sample.
const BYZANTINE_COUNT: usize = 102;

#[test]
fn retries_of_a_pull_leave_the_best_ranked_peers() {
    let (mut node, message) = Node::start_voting();
    let chain: Vec<_> =
        std::iter::successors(Some(message), |prev| Some(node.sign_message(Some(prev), 0))).take(31).collect();
    node.send_ends(0..FEEDBACK_THRESHOLD, &chain[30], [31, 0, 0, 0]);
    node.run_steps(20);
    // With equal round trips, the ranking is by member id.
    node.voters.sort_unstable();
    let pulls = node.list_pulls();
    let other_count = pulls.iter().filter(|(peer, _)| *peer >= node.voters[BYZANTINE_COUNT]).count();
    assert!(4 * other_count > pulls.len(), "{other_count} of {} requests went to other peers", pulls.len());
}

#[test]
fn one_delivery_per_timeout_does_not_prevent_the_query_of_unbound_votes() {
    let (mut node, message) = Node::start_voting();
    let chain: Vec<_> =
        std::iter::successors(Some(message), |prev| Some(node.sign_message(Some(prev), 0))).take(21).collect();
    node.send_ends(0.., &chain[0], DELIVERED);
    node.push_messages(&chain[1..20]);
    node.send_ends(0..250, &chain[19], [20, 20, 20, 0]);
    for commit_end in 2..10 {
        assert_eq!(
            node.send_ends(250..250 + BYZANTINE_COUNT, &chain[19], [20, 20, commit_end, 0]),
            commit_end as usize
        );
        if commit_end == 2 {
            node.send_ends(400.., &chain[20], [21, 20, 20, 0]);
        }
    }
    assert!(node.sent_packets.iter().any(|(_, packet)| *packet == Packet::Query(vec![chain[19].header().slot()])));
}

#[test]
fn node_stops_voting_only_when_a_quorum_is_ahead() {
    let (mut node, message) = Node::start_voting();
    node.send_frame(0.., &Frame::default(), &message);
    let mut frame = Frame::default();
    for (ahead_count, expected) in [(COMMIT_THRESHOLD - 1, Mode::Voting), (COMMIT_THRESHOLD, Mode::Following)] {
        for _ in 0..10 {
            frame.delivered_count += 1000;
            node.send_frame(0..ahead_count, &frame, &message);
        }
        assert_eq!(node.engine.mode(), expected);
    }
}
