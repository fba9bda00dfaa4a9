use std::time::Duration;

use super::*;
use crate::frontier::Frontier;
use crate::types::{Seq, Slot};

struct Node {
    history: RosterHistory,
    sync: RosterSync,
    log: Vec<Bytes>,
    frontier: Frontier,
}

fn create_node(chain: &[SignedRoster]) -> Node {
    Node {
        history: create_history(chain),
        sync: RosterSync::default(),
        frontier: Frontier::default(),
        log: chain.iter().map(SignedRoster::encode).collect(),
    }
}

/// Returns `version_count` versions, of which only version 1 is part of `create_chain(4, _)`.
fn create_branch(version_count: usize) -> Vec<SignedRoster> {
    let mut chain = create_chain(4, 1);
    for index in 1..version_count {
        chain.push(
            chain[index - 1].create_successor(SEED, |draft| draft.members.push(create_member(100 + index))).unwrap(),
        );
    }
    chain
}

/// Connects the two nodes for 5 s of virtual time, and returns the fork that each reports.
fn exchange_packets(nodes: &mut [Node; 2]) -> [Option<RosterFork>; 2] {
    for step in 0..100 {
        let (now, peer) = (Duration::from_millis(step * 50), MemberId(0));
        let [sender, receiver] = nodes;
        let (version, digest) = (sender.history.current_version(), sender.history.current().digest());
        receiver.sync.handle_digest(now, peer, version, digest, &receiver.history);
        for (_, packet) in sender.sync.poll_packets(now, &sender.history) {
            let rosters = receiver.sync.handle_packet(now, peer, packet, &mut receiver.history, &receiver.frontier);
            receiver.log.extend(rosters.iter().map(SignedRoster::encode));
        }
        nodes.swap(0, 1);
    }
    nodes.each_ref().map(|node| node.sync.get_fork(Duration::from_secs(5), &node.history, || true))
}

#[track_caller]
fn assert_chain(history: &RosterHistory, expected: &[SignedRoster]) {
    assert!(history.iter().map(SignedRoster::hash).eq(expected.iter().map(SignedRoster::hash)));
    assert_eq!(history.find_missing_version(), None);
}

#[test]
fn both_sides_report_a_fork_and_the_operator_can_select_the_other_branch() {
    let (chain, branch) = (create_chain(4, 3), create_branch(2));
    let mut nodes = [create_node(&branch), create_node(&chain[..2])];
    let create_fork = |held: &SignedRoster, other: &SignedRoster| {
        Some(RosterFork { version: 2, held_hash: held.hash(), other_hash: other.hash() })
    };
    assert_eq!(exchange_packets(&mut nodes), [create_fork(&branch[1], &chain[1]), create_fork(&chain[1], &branch[1])]);
    assert_eq!(nodes[0].sync.get_fork(Duration::from_secs(60), &nodes[0].history, || true), None);
    for roster in &chain[1..] {
        let mut history = nodes[0].history.clone();
        assert_eq!(history.insert(roster.clone()), Ok(true));
        assert_eq!(
            (history.current().hash(), nodes[0].sync.get_fork(Duration::ZERO, &history, || true)),
            (roster.hash(), None)
        );
    }
}

#[test]
fn higher_version_replaces_a_branch_of_any_length_and_survives_a_restart() {
    for branch_length in 2..5 {
        let (chain, branch) = (create_chain(4, 5), create_branch(branch_length));
        let mut nodes = [create_node(&branch), create_node(&chain)];
        let [first, second] = exchange_packets(&mut nodes);
        assert_eq!(first.map(|fork| fork.held_hash), branch.last().map(SignedRoster::hash), "it discarded a branch");
        assert!(second.is_some(), "branch_length {branch_length}: node 1 has seen both branches");
        assert_eq!(nodes[1].sync.get_fork(Duration::from_secs(5), &nodes[1].history, || false), None, "{second:?}");
        nodes.iter().for_each(|node| assert_chain(&node.history, &chain));
        for configured in branch.iter().chain(&chain) {
            for node in &nodes {
                assert_chain(&RosterHistory::new(configured.clone(), &node.log).unwrap(), &chain);
            }
        }
        let interrupted = RosterHistory::new(chain[0].clone(), &nodes[0].log[..=branch_length]).unwrap();
        assert_eq!(interrupted.find_missing_version(), Some(branch_length as u16));
    }
}

#[test]
fn new_roster_file_replaces_the_stored_branch() {
    let chain = create_chain(4, 2);
    assert_chain(&RosterHistory::new(chain[1].clone(), &create_node(&create_branch(2)).log).unwrap(), &chain);
}

#[test]
fn longer_branch_of_a_retired_authority_is_reported_and_refused() {
    let chain = create_chain(4, 4);
    let change = chain[0].create_successor(SEED, |draft| draft.authority = create_authority(1, &[1])).unwrap();
    let branch = [chain[0].clone(), sign_modified(&change, &[0, 1], |_| {})];
    let mut nodes = [create_node(&branch), create_node(&chain)];
    assert_eq!(exchange_packets(&mut nodes)[0].unwrap().other_hash, chain[1].hash());
    assert_chain(&nodes[0].history, &branch);
}

#[test]
fn roster_without_authority_signatures_is_no_fork() {
    let chain = create_chain(4, 1);
    let forged = sign_modified(&chain[0], &[9], |roster| roster.authority = create_authority(1, &[9]));
    assert_eq!(exchange_packets(&mut [create_node(&chain), create_node(&[forged])]), [None, None]);
}

#[test]
fn notice_is_answered_and_reported_only_if_it_proves_a_fork() {
    let (chain, branch) = (create_chain(4, 3), create_branch(2));
    let unsigned = sign_modified(&branch[1], &[], |_| {});
    let forged = sign_modified(&branch[1], &[9], |roster| roster.authority = create_authority(1, &[9]));
    for roster in [&chain[0], &chain[1], &chain[2], &unsigned, &forged, &branch[1]] {
        let Node { mut history, mut sync, .. } = create_node(&chain[..2]);
        let is_fork = roster.encode() == branch[1].encode();
        let reply = sync.handle_fork_notice(Duration::ZERO, &roster.encode_manifest(), &mut history);
        assert_eq!(reply, is_fork.then(|| chain[1].encode_manifest()));
        assert_eq!(sync.get_fork(Duration::ZERO, &history, || true).is_some(), is_fork);
    }
}

#[test]
fn discarded_branch_is_reported_until_a_later_version() {
    let chain = create_chain(4, 5);
    let mut nodes = [create_node(&create_branch(2)), create_node(&chain[..4])];
    exchange_packets(&mut nodes);
    let Node { history, sync, .. } = &mut nodes[0];
    assert!(sync.get_fork(Duration::from_secs(86_400), history, || false).is_some());
    assert_eq!(history.insert(chain[4].clone()), Ok(true));
    assert_eq!(sync.get_fork(Duration::from_secs(5), history, || true), None);
}

#[test]
fn longer_branch_that_contradicts_a_delivery_is_reported_and_refused() {
    let chain = create_chain(4, 4);
    let rotation = chain[0].create_successor(SEED, |draft| draft.members[1].keys = create_member(99).keys).unwrap();
    let successor = rotation.create_successor(SEED, |draft| draft.budget.messages_per_second = 1).unwrap();
    for (branch, sender) in [(create_branch(2), 4), (vec![chain[0].clone(), rotation, successor], 1)] {
        let mut nodes = [create_node(&branch), create_node(&chain)];
        nodes[0].frontier.advance(Slot { sender: MemberId(sender), seq: Seq::new(2, 1, 0) }, None, None);
        assert!(exchange_packets(&mut nodes).iter().all(Option::is_some));
        assert_chain(&nodes[0].history, &branch);

        let mut nodes = [create_node(&branch), create_node(&chain)];
        nodes[0].frontier.advance(Slot { sender: MemberId(0), seq: Seq::new(2, 1, 0) }, None, None);
        exchange_packets(&mut nodes);
        assert_chain(&nodes[0].history, &chain);
    }
}

#[test]
fn retired_authority_alone_neither_raises_a_fork_nor_replaces_the_roster() {
    let chain = create_chain(4, 2);
    let change = chain[0].create_successor(SEED, |draft| draft.authority = create_authority(1, &[1])).unwrap();
    let mut nodes = [create_node(&[chain[0].clone(), sign_modified(&change, &[0, 1], |_| {})]), create_node(&chain)];
    assert!(exchange_packets(&mut nodes)[0].is_some(), "an honest member on that branch shows a real fork");
    assert_eq!(nodes[0].sync.get_fork(Duration::from_secs(5), &nodes[0].history, || false), None);
    assert_refused(&nodes[0].history, chain[1].clone(), "conflicting roster");
}

#[test]
fn later_roster_file_of_another_branch_replaces_only_versions_that_agree_with_the_deliveries() {
    let chain = create_chain(4, 4);
    let rotation = chain[0].create_successor(SEED, |draft| draft.members[1].keys = create_member(99).keys).unwrap();
    for (configured, sender) in chain[2..].iter().flat_map(|configured| [(configured, 0), (configured, 1)]) {
        let mut nodes = [create_node(&[chain[0].clone(), rotation.clone()]), create_node(&chain)];
        let Node { history, log, frontier, .. } = &mut nodes[0];
        frontier.advance(Slot { sender: MemberId(sender), seq: Seq::new(2, 1, 0) }, None, None);
        *history = RosterHistory::new(configured.clone(), log).unwrap();
        assert_eq!(history.check_stored_branch(log, frontier), Ok(()));
        let [fork, _] = exchange_packets(&mut nodes);
        if sender == 0 {
            assert_chain(&nodes[0].history, &chain);
        }
        assert_eq!(fork.map(|fork| fork.held_hash), (sender == 1).then(|| rotation.hash()));
    }
}
