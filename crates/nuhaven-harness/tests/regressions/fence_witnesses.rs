//! What a fence needs from the voters, when they lose their disks or lie.

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Pause, Restart, Resume, Wipe};
use nuhaven_harness::simulator::{Action, Packet};
use nuhaven_proto::message::Draft;
use nuhaven_proto::types::{Class, MemberId, MessageId, MessageRef, Seq, Slot};
use nuhaven_proto::wire::{self, FencePacket, FenceReply};
use parking_lot::Mutex;
use std::sync::Arc;

use crate::script::{
    ABANDON_TIMEOUT_MS, HIGH_INCARNATION, HOUR_MICROS, Run, STALL_TIMEOUT_MS, Script, TOTALITY_MS, contains_bytes,
    create_content,
};

const SENDER: usize = 0;

fn decode_control(packet: &Packet) -> Option<wire::Packet> {
    (packet.class == Class::Control).then(|| wire::Packet::decode(&packet.bytes)).flatten()
}

fn send_control(run: &mut Run, sender: usize, packet: &wire::Packet) {
    let [sender, receiver] = [sender, SENDER].map(|node| MemberId(node as u16));
    run.simulation.inject_packet(Packet { sender, receiver, class: Class::Control, bytes: packet.encode() });
}

/// Publishes an update that only `receivers` get.
fn publish_to(run: &mut Run, receivers: &'static [usize]) -> u32 {
    let publication = run.publish_update(SENDER);
    let payload = run.simulation.scenario().generate_payload(publication);
    run.drop_packets(&[SENDER], move |packet| {
        contains_bytes(packet, &payload) && !receivers.contains(&packet.receiver.index())
    });
    run.run_for(1000);
    publication
}

/// The first process has a high term and is idle while six voters lose their disks in turn. Node 9 alone gets its first
/// update, and nodes 7 to 9 miss the fence of the next process.
#[test]
fn voters_that_have_lost_their_disks_get_the_promise_again() {
    let mut run = Script::new(10).start_run();
    run.simulation.apply_action(&Action::SetClock { node: SENDER, offset_micros: 24 * HOUR_MICROS });
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    run.run_for(2 * TOTALITY_MS);
    run.simulation.apply_action(&Action::SetClock { node: SENDER, offset_micros: 0 });
    for node in 1..7 {
        run.apply_operations(&[Wipe, Restart], &[node]);
        run.run_for(2 * TOTALITY_MS);
    }
    let lost = publish_to(&mut run, &[9]);
    run.apply_operations(&[Pause], &[7, 8, 9]);
    run.apply_operations(&[Wipe, Restart], &[SENDER]);
    run.pass_all_packets();
    run.run_for(2 * TOTALITY_MS);
    run.assert_saved(SENDER, &[lost]);
    run.apply_operations(&[Resume], &[7, 8, 9]);
    run.run_for(4 * TOTALITY_MS);
    let expected = [lost, run.publish_update(SENDER)];
    run.run_for(TOTALITY_MS);
    run.assert_publications(0..10, &expected);
    run.finish(&[]);
}

/// The fence needs an update of the previous roster version from nodes 1 and 2. Node 9 answers it again and again, each
/// time with an invented slot of another chain.
#[test]
fn invented_slots_do_not_keep_a_sender_from_fetching_a_proposal() {
    let mut run = Script::new(10).with_byzantine(8..10, "silent").start_run();
    run.run_until(2000);
    let lost = publish_to(&mut run, &[1, 2]);
    run.apply_operations(&[Wipe], &[SENDER]);
    run.change_roster(1);
    run.run_for(1000);
    let (nonce, pulled_size) = (Arc::new(Mutex::new(None)), Arc::new(Mutex::new(0)));
    let (seen_nonce, seen_size) = (nonce.clone(), pulled_size.clone());
    run.drop_packets(&[], move |packet| {
        match decode_control(packet).filter(|_| packet.sender.index() == SENDER) {
            Some(wire::Packet::Fence(fence)) if let FencePacket::Request(signed) = *fence => {
                *seen_nonce.lock() = Some(signed.request.nonce)
            }
            Some(wire::Packet::Pull(_)) if packet.receiver.index() == 9 => *seen_size.lock() += packet.bytes.len(),
            _ => {}
        }
        false
    });
    run.apply_operations(&[Restart], &[SENDER]);
    for number in 0..2 * TOTALITY_MS as u32 {
        let Some(nonce) = *nonce.lock() else {
            run.run_for(1);
            continue;
        };
        for number in [2 * number, 2 * number + 1] {
            let seq = Seq::new(2, HIGH_INCARNATION + number % 1024, 1000);
            let slots = vec![MessageRef { slot: Slot { sender: MemberId(0), seq }, id: MessageId::default() }];
            let reply = FenceReply { nonce, roster_version: 2, accepted: None, previous: None, slots };
            send_control(&mut run, 9, &wire::Packet::Fence(Box::new(FencePacket::Reply(reply))));
        }
        run.run_for(1);
    }
    // The allowances of one member among ten, and the pool, for 10 s.
    assert!(*pulled_size.lock() < 22_000_000, "pulled_size {}", pulled_size.lock());
    run.assert_publications(0..8, &[lost]);
    run.finish(&[]);
}

/// Node 6 reaches only the sender, node 7 is down, and nodes 8 and 9 claim to vote and to lack everything.
#[test]
fn member_that_is_cut_off_is_no_evidence_of_a_lost_message() {
    let mut run = Script::new(10).with_byzantine(8..10, "drop-all").start_run();
    run.run_until(2000);
    run.apply_operations(&[Partition], &[6]);
    let first = run.publish_update(1);
    run.run_for(3 * TOTALITY_MS);
    let chain = run.get_publication(SENDER, first).header.slot();
    run.apply_operations(&[Kill], &[7]);
    run.apply_operations(&[Heal], &[]);
    run.drop_packets(&Vec::from_iter(0..10), |packet| {
        let nodes = [packet.sender.index(), packet.receiver.index()];
        let is_report = || {
            matches!(decode_control(packet), Some(wire::Packet::StabilityReports(reports)) if reports.iter().any(|report| report.delivered_end > 0))
        };
        let is_vote = packet.class == Class::Vote
            || matches!(decode_control(packet), Some(wire::Packet::MergedFrame(_) | wire::Packet::Answers(_)));
        (nodes.contains(&6) && !nodes.contains(&SENDER)) || (nodes[0] >= 8 && (is_vote || is_report()))
    });
    let second = run.simulation.add_publication(SENDER, 200, vec![first]);
    let reports = vec![wire::ChainReport { chain, id: None, delivered_end: 0, recorded_end: 0 }];
    for _ in 0..(ABANDON_TIMEOUT_MS + STALL_TIMEOUT_MS) / 1000 {
        [8, 9]
            .into_iter()
            .for_each(|node| send_control(&mut run, node, &wire::Packet::StabilityReports(reports.clone())));
        run.run_for(1000);
    }
    assert_eq!(run.list_failure_causes(SENDER), []);
    run.pass_all_packets();
    run.apply_operations(&[Restart], &[7]);
    run.run_for(2 * TOTALITY_MS);
    run.assert_publications(0..8, &[first, second]);
    run.finish(&[]);
}

/// The sender saves two updates, stops before they are stable, and prunes them. Nodes 1 to 4 lack them, and all other
/// members are revoked.
#[test]
fn voters_get_the_saved_updates_that_only_the_outbox_holds() {
    let mut script = Script::new(15).with_retention(5000, &[]);
    let mut expected = Vec::from([0, 1000].map(|at_ms| script.add_publication(at_ms, SENDER, &[])));
    let mut run = script.start_run();
    run.apply_operations(&[Partition], &[1, 2, 3, 4]);
    run.run_until(3000);
    run.assert_saved(SENDER, &expected);
    run.apply_operations(&[Kill], &Vec::from_iter(5..15));
    run.run_for(30_000);
    let id = run.get_publication(SENDER, expected[0]).header.id();
    assert!(!run.is_retained(SENDER, id), "precondition: the sender has pruned its updates");
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    run.revoke_members(5..15);
    run.apply_operations(&[Heal], &[]);
    expected.push(run.publish_update(SENDER));
    run.run_for(4 * TOTALITY_MS);
    run.assert_publications(0..5, &expected);
    run.finish(&[2, 4]);
}

/// The sender is cut off during its fence. The holder of its stolen key publishes in a higher term, and all prune that.
#[test]
fn fence_follows_a_higher_term_that_only_a_gap_shows() {
    let mut run = Script::new(10).with_retention(5000, &[]).start_run();
    run.drop_packets(&[SENDER], |packet| matches!(decode_control(packet), Some(wire::Packet::Fence(_))));
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    run.run_for(TOTALITY_MS);
    let slot = Slot { sender: MemberId(SENDER as u16), seq: Seq::new(1, HIGH_INCARNATION - (1 << 20), 0) };
    let stolen = run.sign_draft(Draft { slot, content: create_content("stolen", &[]), ..Draft::default() });
    run.drop_packets(&[SENDER], |packet| {
        packet.receiver.index() == SENDER || matches!(decode_control(packet), Some(wire::Packet::Fence(_)))
    });
    run.send_message(&stolen);
    run.run_for(30_000);
    run.pass_all_packets();
    run.run_for(2 * TOTALITY_MS);
    assert_eq!(run.list_gaps(SENDER).len(), 1, "precondition: the stolen message is inside a gap");
    let publication = run.publish_update(SENDER);
    run.run_for(TOTALITY_MS);
    run.assert_saved(1, &[publication]);
    run.finish(&[3]);
}
