//! New members get the true history, and no roster change blocks a sender or lets a replaced key publish.

use std::ops::Range;
use std::sync::mpsc;

use nuhaven_harness::scenario::Operation::Kill;
use nuhaven_harness::simulator::{Action, Packet};
use nuhaven_proto::message::{Content, Draft};
use nuhaven_proto::types::{Class, MemberId, MessageId, Seq, Slot};
use nuhaven_proto::wire;

use crate::script::{HIGH_INCARNATION, Run, Script, TOTALITY_MS, check_cases};

/// Only nodes below `founder_count` are in roster version 1.
fn create_script(founder_count: usize, node_count: usize) -> Script {
    let mut script = Script::new(node_count);
    script.options.joining_node_count = node_count - founder_count;
    script
}

/// Adds and starts the next `added_count` nodes, and applies that roster version at node 0.
fn enrol_members(run: &mut Run, added_count: usize) {
    let previous = run.simulation.roster().roster().clone();
    run.add_members(added_count);
    let growth = run.simulation.roster().roster().check_growth(&previous, |_| true);
    assert_eq!(growth, Ok(()), "precondition: `roster sign` accepts added_count {added_count}");
    run.simulation.apply_action(&Action::ApplyRoster { node: 0 });
}

fn list_ids(run: &Run, node: usize) -> Vec<MessageId> {
    run.iter_deliveries(node).map(|delivery| delivery.header.origin().id).collect()
}

#[test]
fn enrolment_that_restores_the_quorum_delivers_the_pending_update() {
    let mut script = create_script(4, 8);
    let expected = [0, 4000].map(|at_ms| script.add_publication(at_ms, 0, &[]));
    let mut run = script.start_run();
    run.run_until(3000);
    run.apply_operations(&[Kill], &[2, 3]);
    run.run_until(30_000);
    assert_eq!(run.list_publications(0), expected[..1], "precondition: the second update is pending");
    enrol_members(&mut run, 4);
    run.run_for(2 * TOTALITY_MS);
    for node in [0, 1, 4, 5, 6, 7] {
        assert_eq!(run.list_publications(node), expected, "node {node}");
    }
    run.finish(&[2]);
}

#[test]
fn new_members_get_the_history_of_an_offline_founder() {
    let mut script = create_script(3, 6);
    let question = script.add_publication(0, 2, &[]);
    let expected = [question, script.add_publication(15_000, 0, &[question]), script.add_publication(15_001, 0, &[])];
    let mut run = script.start_run();
    run.run_until(3000);
    run.apply_operations(&[Kill], &[2]);
    enrol_members(&mut run, 3);
    run.run_for(TOTALITY_MS);
    (3..6).for_each(|node| assert_eq!(run.list_publications(node), [question], "node {node}"));
    run.run_until(15_000 + TOTALITY_MS);
    for node in [0, 1, 3, 4, 5] {
        assert_eq!(run.list_publications(node), expected, "node {node}");
    }
    run.finish(&[]);
}

#[test]
fn new_members_record_a_gap_for_pruned_history_and_get_the_retained_updates() {
    let mut script = create_script(4, 8).with_retention(100_000, &[]);
    let pruned = Vec::from_iter((0..4).map(|node| script.add_publication(0, node, &[])));
    let mut expected = Vec::from_iter((0..2).map(|node| script.add_publication(150_000, node, &[])));
    expected.extend((0..4).map(|node| script.add_publication(160_000, node, &[])));
    let mut run = script.start_run();
    run.run_until(155_000);
    let pruned_ids = Vec::from_iter(pruned.iter().map(|&index| run.get_publication(0, index).header.id()));
    for (node, &id) in (0..4).flat_map(|node| pruned_ids.iter().map(move |id| (node, id))) {
        assert_eq!(run.simulation.get_reader(node).find_by_id(id).unwrap(), None, "precondition: it is pruned");
    }
    enrol_members(&mut run, 4);
    run.run_until(160_000 + TOTALITY_MS);
    for node in 4..8 {
        let mut publications = run.list_publications(node);
        publications.sort_unstable();
        assert_eq!(publications, expected, "node {node}");
        assert_eq!(run.list_gaps(node).len(), pruned.len(), "node {node}");
        assert!(run.is_ready(node), "node {node}");
    }
    run.finish(&[]);
}

/// Grows a federation of 3 founders to 15 members, which deliver `payload` in one slot of node 0, and starts a 16th.
fn grow_federation(payload: &'static str) -> (Run, MessageId) {
    let mut run = create_script(3, 16).start_run();
    run.run_for(1000);
    let message = run.inject_message(0, HIGH_INCARNATION, Content { payload: payload.into(), ..Content::default() });
    for added_count in [3, 4, 5] {
        run.run_for(TOTALITY_MS);
        enrol_members(&mut run, added_count);
    }
    run.run_for(TOTALITY_MS);
    assert_eq!(list_ids(&run, 14), [message.id], "precondition: the history has spread");
    enrol_members(&mut run, 1);
    (run, message.id)
}

/// Sends `packets` and runs for 20 ms. Returns the other packets for which `is_intercepted` holds, which do not arrive.
fn exchange_packets(
    run: &mut Run,
    packets: Vec<Packet>,
    is_intercepted: impl Fn(&Packet) -> bool + Send + Sync + 'static,
) -> Vec<Packet> {
    run.simulation.set_packet_filter(None);
    packets.into_iter().for_each(|packet| run.simulation.inject_packet(packet));
    let (sender, receiver) = mpsc::channel();
    let filter = move |packet: &Packet| !(is_intercepted(packet) && sender.send(packet.clone()).is_ok());
    run.simulation.set_packet_filter(Some(Box::new(filter)));
    run.run_for(20);
    receiver.try_iter().collect()
}

/// Each of `hostile_nodes` answers the new member from a second federation with the same keys and another message in the
/// same slot. The honest members answer only its probes at first. Returns whether it delivers the true and the false message.
fn offer_false_history(hostile_nodes: Range<usize>) -> [bool; 2] {
    const NEW_MEMBER: usize = 15;
    let [(mut run, true_id), (mut twin_run, false_id)] = ["closed", "open"].map(grow_federation);
    let mut responses = Vec::new();
    for step in 0..2000 {
        let (hostile, is_honest_history_delayed) = (hostile_nodes.clone(), step < 1000);
        let mut requests = exchange_packets(&mut run, responses, move |packet| {
            let is_probe_reply = packet.class == Class::Control
                && matches!(wire::Packet::decode(&packet.bytes), Some(wire::Packet::ProbeReply(_)));
            match [packet.sender, packet.receiver].map(MemberId::index) {
                [NEW_MEMBER, receiver] => hostile.contains(&receiver),
                [sender, NEW_MEMBER] => hostile.contains(&sender) || (is_honest_history_delayed && !is_probe_reply),
                _ => false,
            }
        });
        requests.retain(|packet| packet.sender.index() == NEW_MEMBER);
        responses = exchange_packets(&mut twin_run, requests, |packet| {
            [packet.sender, packet.receiver].map(MemberId::index).contains(&NEW_MEMBER)
        });
        responses.retain(|packet| hostile_nodes.contains(&packet.sender.index()));
    }
    [true_id, false_id].map(|id| list_ids(&run, NEW_MEMBER).contains(&id))
}

#[test]
fn new_member_refuses_the_false_history_of_all_founders() {
    assert_eq!(offer_false_history(0..12), [false, true], "precondition: a hostile quorum's history is accepted");
    assert_eq!(offer_false_history(0..3), [true, false]);
}

/// A thief signs a message of node 0 and its successor, which wait for a link that a Byzantine member withholds. After
/// a roster change, that member releases the link and replies to both. Returns how many of the three node 1 delivers.
fn count_delivered_descendants(rotates_key: bool) -> usize {
    const BYZANTINE: usize = 9;
    let mut run = Script::new(10).with_byzantine(BYZANTINE..10, "silent").start_run();
    run.run_for(1000);
    let create_slot = |version| Slot { sender: MemberId(BYZANTINE as u16), seq: Seq::new(version, version.into(), 0) };
    let (federation, version) = (run.simulation.roster().roster().federation, 1 + u16::from(rotates_key));
    let link = Draft { federation, slot: create_slot(version), ..Draft::default() };
    let link = link.sign(&run.simulation.scenario().derive_key(BYZANTINE)).unwrap();
    let link_reference = link.header().reference();
    let forged = run.inject_message(0, HIGH_INCARNATION, Content { links: vec![link_reference], ..Content::default() });
    let successor = run.inject_successor(forged, Content { payload: "successor".into(), ..Content::default() });
    run.run_for(TOTALITY_MS);
    if rotates_key {
        run.simulation.apply_action(&Action::RotateKey { node: 0 });
        run.simulation.apply_action(&Action::SpreadRoster);
    }
    run.run_for(TOTALITY_MS);
    run.send_message(&link);
    let reply = run.inject_successor(link_reference, Content { links: vec![forged, successor], ..Content::default() });
    run.run_for(4 * TOTALITY_MS);
    assert!(run.find_delivery(1, link_reference.id).is_some(), "precondition: the link is delivered");
    let delivered_count =
        [forged, successor, reply].iter().filter(|message| run.find_delivery(1, message.id).is_some()).count();
    run.finish(&[3]);
    delivered_count
}

#[test]
fn descendant_does_not_get_the_message_of_a_replaced_key_delivered() {
    assert_eq!(count_delivered_descendants(false), 3, "precondition: all are delivered while the key is current");
    assert_eq!(count_delivered_descendants(true), 0);
}

/// The roster that replaces one of four members arrives during each phase of that member's last update.
#[test]
fn last_update_of_a_replaced_member_reaches_all_nodes_or_none_within_the_totality_limit() {
    const REVOKED: usize = 3;
    let cases = (1..=4).flat_map(|seed| (0..400).step_by(20).map(move |delay_ms| (seed, delay_ms)));
    check_cases(cases.flat_map(|case| [(case, false), (case, true)]), |((seed, delay_ms), is_killed)| {
        let mut script = create_script(4, 5);
        script.arguments.seed = seed;
        let mut run = script.start_run();
        run.run_for(3000);
        run.publish_update(REVOKED);
        run.run_for(delay_ms);
        if is_killed {
            run.apply_operations(&[Kill], &[REVOKED]);
        }
        run.simulation.apply_action(&Action::ChangeMembers { added_count: 1, revoked_nodes: vec![REVOKED] });
        run.simulation.apply_action(&Action::ApplyRoster { node: 0 });
        let counts = [TOTALITY_MS, 4 * TOTALITY_MS].map(|duration_ms| {
            run.run_for(duration_ms);
            [0, 1, 2, 4].map(|node| run.simulation.get_reader(node).get_end_cursor().position())
        });
        assert!(counts[0] == counts[1] && counts[0].iter().all(|&count| count == counts[0][0]), "counts {counts:?}");
    });
}
