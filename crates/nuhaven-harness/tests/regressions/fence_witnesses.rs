//! What a fence needs from the voters, when they lose their disks or lie.

use nuhaven_harness::scenario::Network;
use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Pause, Restart, Resume, Rollback, Snapshot, Wipe};
use nuhaven_harness::simulator::{Action, Packet};
use nuhaven_proto::engine::FailureCause;
use nuhaven_proto::message::Draft;
use nuhaven_proto::roster::Role;
use nuhaven_proto::types::{Class, MemberId, MessageId, MessageRef, Seq, Slot};
use nuhaven_proto::wire::{self, FencePacket, FenceReply};
use nuhaven_store::{FileSystem, StoreError};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::script::{
    ABANDON_TIMEOUT_MS, HIGH_INCARNATION, HOUR_MICROS, Run, STALL_TIMEOUT_MS, Script, TOTALITY_MS, check_cases,
    contains_bytes, create_content,
};

const SENDER: usize = 0;

fn decode_control(packet: &Packet) -> Option<wire::Packet> {
    (packet.class == Class::Control).then(|| wire::Packet::decode(&packet.bytes)).flatten()
}

fn is_vote(packet: &Packet) -> bool {
    packet.class == Class::Vote
        || matches!(decode_control(packet), Some(wire::Packet::MergedFrame(_) | wire::Packet::Answers(_)))
}

fn is_accept(packet: &Packet) -> bool {
    matches!(decode_control(packet), Some(wire::Packet::Fence(fence))
        if matches!(*fence, FencePacket::Request(signed) if signed.request.tip.is_some()))
}

/// Returns whether it is a vote that neither comes from [`SENDER`] nor goes to it.
fn is_vote_among_others(packet: &Packet) -> bool {
    is_vote(packet) && packet.sender.index() != SENDER && packet.receiver.index() != SENDER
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
            Some(wire::Packet::Pull(..)) if packet.receiver.index() == 9 => *seen_size.lock() += packet.bytes.len(),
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
        (nodes.contains(&6) && !nodes.contains(&SENDER)) || (nodes[0] >= 8 && (is_vote(packet) || is_report()))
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
    run.finish(&[2]);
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

/// Each round of votes takes one fsync of 100 ms.
fn start_with_slow_votes() -> Run {
    let mut script = Script::new(10);
    (script.arguments.network, script.options.fsync_ms) = (Network::Lan, 100);
    let mut run = script.start_run();
    run.run_until(3000);
    run
}

/// Passes all packets until `delay_ms` after [`SENDER`] has sent `payload`. From then on, it drops the votes among the other
/// nodes, and each packet that `is_dropped`.
fn interrupt_votes(
    run: &mut Run,
    payload: Vec<u8>,
    delay_ms: u64,
    is_dropped: impl Fn(&Packet) -> bool + Send + Sync + 'static,
) {
    let has_arrived = Arc::new(Mutex::new(false));
    let has_seen_payload = has_arrived.clone();
    run.drop_packets(&Vec::from_iter(0..10), move |packet| {
        *has_seen_payload.lock() |= packet.sender.index() == SENDER && contains_bytes(packet, &payload);
        false
    });
    run.wait_until(2 * TOTALITY_MS, 1, |_| *has_arrived.lock());
    run.run_for(delay_ms);
    run.drop_packets(&Vec::from_iter(0..10), move |packet| is_vote_among_others(packet) || is_dropped(packet));
}

/// The first directory fails its update for that of a second directory, which only node 9 has, and stops before its
/// `Accept`. A backup of the first then carries the failed update. The first directory returns before the delivery.
#[test]
fn failed_update_that_a_backup_has_proposed_replaces_the_later_ones_of_the_outbox() {
    // The voters have echoed the carrier, or are ready for it.
    check_cases([150, 300], |delay_ms| {
        let mut run = start_with_slow_votes();
        let drop_payloads = |run: &mut Run| {
            run.drop_packets(&[SENDER], |packet| {
                let has_witness = [packet.sender.index(), packet.receiver.index()].contains(&9)
                    && [packet.sender.index(), packet.receiver.index()].contains(&SENDER);
                contains_bytes(packet, b"closed")
                    || (contains_bytes(packet, b"detour") && !has_witness)
                    || is_accept(packet)
            })
        };
        drop_payloads(&mut run);
        let closed = run.publish_request(SENDER, create_content("closed", &[])).unwrap().reference.unwrap();
        run.run_for(1000);
        run.apply_operations(&[Snapshot, Restart], &[SENDER]);
        run.simulation.apply_action(&Action::StartClone { node: SENDER });
        run.apply_operations(&[Wipe, Restart], &[SENDER]);
        run.run_for(TOTALITY_MS);
        run.publish_request(SENDER, create_content("detour", &[])).unwrap();
        run.run_for(1000);
        run.switch_directory(SENDER);
        run.run_for(TOTALITY_MS);
        assert_eq!(
            run.list_failure_causes(SENDER),
            [FailureCause::Overtaken],
            "precondition: the first update has failed"
        );
        run.apply_operations(&[Pause], &[9]);
        run.switch_directory(SENDER);
        run.apply_operations(&[Rollback, Restart], &[SENDER]);
        run.drop_packets(&[SENDER], |packet| contains_bytes(packet, b"closed"));
        run.run_for(TOTALITY_MS);
        interrupt_votes(&mut run, b"closed".to_vec(), delay_ms, |_| false);
        run.run_for(500);
        run.switch_directory(SENDER);
        run.run_for(TOTALITY_MS);
        assert_eq!(run.list_updates(1), [], "precondition: the fence precedes the delivery");
        run.pass_all_packets();
        run.apply_operations(&[Resume], &[9]);
        run.run_for(2 * TOTALITY_MS);
        let open = run.publish_request(SENDER, create_content("open", &[])).unwrap().reference.unwrap();
        run.run_for(TOTALITY_MS);
        (1..10).for_each(|node| assert_eq!(run.list_updates(node), [closed, open], "node {node}"));
        run.finish(&[3]);
    });
}

/// A new directory adopts an undelivered update, and stops before its `Accept`. Then every copy of that payload is damaged
/// there. The proposal keeps its update, because only a carrier reads the payload.
#[test]
fn damaged_own_proposal_does_not_outrank_the_voters() {
    // The voters have echoed the update, or are ready for it.
    check_cases([100, 180], |delay_ms| {
        let mut run = start_with_slow_votes();
        // A payload of this size goes to a segment. Damage to the journal would prevent a start.
        let first = run.simulation.add_publication(SENDER, 65_536, Vec::new());
        let pattern = run.simulation.scenario().generate_payload(first)[..64].to_vec();
        let has_sent_accept = Arc::new(AtomicBool::new(false));
        let has_seen_accept = has_sent_accept.clone();
        interrupt_votes(&mut run, pattern.clone(), delay_ms, move |packet| {
            has_seen_accept.fetch_or(is_accept(packet), Ordering::Relaxed);
            is_accept(packet)
        });
        let original = run.take_sent_messages().pop().unwrap();
        run.run_for(500);
        run.apply_operations(&[Wipe, Restart], &[SENDER]);
        run.run_for(TOTALITY_MS);
        assert!(has_sent_accept.load(Ordering::Relaxed), "precondition: the update is adopted");
        run.apply_operations(&[Kill], &[SENDER]);
        assert!(damage_bytes(&run, &pattern) > 0, "precondition: the payload is damaged");
        // Without the header, the proposal would name no update. The log then refuses to open.
        let backup = run.simulation.get_file_system(SENDER).take_snapshot();
        damage_bytes(&run, &original.header().signature());
        let config = nuhaven_store::Config::new(Default::default());
        let result = nuhaven_store::open(run.simulation.get_file_system(SENDER).clone(), config);
        assert!(matches!(result.err(), Some(StoreError::Corrupt { .. })));
        run.simulation.get_file_system(SENDER).restore_snapshot(&backup);
        run.drop_packets(&Vec::from_iter(0..10), is_vote_among_others);
        run.apply_operations(&[Restart], &[SENDER]);
        run.simulation.repeat_publication(first);
        run.run_for(TOTALITY_MS);
        assert_eq!(run.list_updates(1), [], "precondition: the fence precedes the delivery");
        run.pass_all_packets();
        run.run_for(2 * TOTALITY_MS);
        let expected = [first, run.publish_update(SENDER)];
        run.run_for(TOTALITY_MS);
        run.assert_publications(1..10, &expected);
        run.assert_saved(1, &expected);
        assert_eq!(run.list_updates(1)[0], original.header().reference());
        run.finish(&[]);
    });
}

/// Flips a bit in each occurrence of `pattern` in the data directory of [`SENDER`], and returns their number.
fn damage_bytes(run: &Run, pattern: &[u8]) -> usize {
    let (file_system, mut match_count) = (run.simulation.get_file_system(SENDER), 0);
    for (file, size) in file_system.list_files().unwrap() {
        let bytes = file_system.read_range(file, 0..size).unwrap();
        for offset in memchr::memmem::find_iter(&bytes, pattern) {
            file_system.flip_bit(file, offset as u64, 0).unwrap();
            match_count += 1;
        }
    }
    match_count
}

/// Each roster version delivers one more carrier, and no original. Nodes 5 and 6 miss the last one, nodes 8 and 9 deny it,
/// and nodes 3, 4 and 7 miss the fence after the sender's disk loss. That leaves two witnesses, too few for catching up.
#[test]
fn witness_names_its_last_delivery_after_many_roster_versions_with_only_carriers() {
    // These two members follow the protocol for the first third of `duration`.
    let mut script = Script::new(10).with_byzantine(8..10, "drop-late");
    script.arguments.duration = 300.0;
    let mut run = script.start_run();
    run.run_until(2000);
    let mut expected = Vec::from_iter((0..=wire::MAX_REPLY_SLOTS).map(|_| run.publish_update(SENDER)));
    run.drop_publications(&[SENDER], &expected);
    run.run_for(1000);
    for count in 1..=expected.len() {
        run.add_members(0);
        (0..10).for_each(|node| run.simulation.apply_action(&Action::ApplyRoster { node }));
        run.drop_carriers(&[SENDER], &expected[count - 1..]);
        run.run_for(1500);
        if count == expected.len() {
            run.apply_operations(&[Snapshot, Restart], &[8, 9]);
            run.run_for(1500);
            run.apply_operations(&[Partition], &[5, 6]);
        }
        run.drop_carriers(&[SENDER], &expected[count..]);
        run.wait_until(2 * TOTALITY_MS, 100, |run| run.list_publications(1).len() == count);
    }
    run.apply_operations(&[Pause], &[3, 4, 7]);
    run.apply_operations(&[Rollback, Restart], &[8, 9]);
    run.apply_operations(&[Wipe, Restart], &[SENDER]);
    run.apply_operations(&[Heal], &[]);
    // A recovering node also fetches what single members have delivered, but only for a while.
    run.drop_publications(&Vec::from_iter(0..10), &expected[expected.len() - 1..]);
    run.simulation.repeat_publication(expected[expected.len() - 1]);
    run.run_for(4 * TOTALITY_MS);
    run.apply_operations(&[Resume], &[3, 4, 7]);
    run.pass_all_packets();
    expected.push(run.publish_update(SENDER));
    run.run_for(4 * TOTALITY_MS);
    run.assert_publications(0..8, &expected);
    // The oracle counts the denials as disk losses.
    run.finish(&[1, 2]);
}

/// Three observers are voters in a roster that they do not get. With their answers, the sender would have a quorum.
#[test]
fn answer_of_an_observer_is_no_promise_after_its_promotion() {
    let mut script = Script::new(10);
    script.options.observers = (7..10).collect();
    let mut run = script.start_run();
    run.run_for(TOTALITY_MS);
    run.drop_packets(&[SENDER, 7, 8, 9], |packet| match decode_control(packet) {
        Some(wire::Packet::Roster(_)) => packet.receiver.index() >= 7,
        Some(wire::Packet::Fence(_)) => (4..7).contains(&packet.sender.index()),
        _ => false,
    });
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    run.run_for(TOTALITY_MS);
    run.simulation.apply_action(&Action::SetRoles((7..10).map(|node| (node, Role::Voter)).collect()));
    run.simulation.apply_action(&Action::ApplyRoster { node: SENDER });
    run.run_for(2 * TOTALITY_MS);
    assert_eq!([SENDER, 7].map(|node| run.simulation.get_engine(node).rosters().current_version()), [2, 1]);
    assert!(!run.simulation.get_engine(SENDER).is_history_known());
    run.pass_all_packets();
    run.run_for(2 * TOTALITY_MS);
    assert!(run.simulation.get_engine(SENDER).is_history_known());
}
