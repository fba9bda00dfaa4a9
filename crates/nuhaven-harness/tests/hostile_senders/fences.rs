//! Voters that lie to an honest sender about its proposals and about what is stable, and a thief that takes its last term.

use std::time::Duration;

use nuhaven_harness::scenario::Operation::{Kill, Restart, Wipe};
use nuhaven_harness::simulator;
use nuhaven_proto::types::{Class, MemberId, MessageId, MessageRef, Seq, Slot};
use nuhaven_proto::wire::{ChainReport, FencePacket, FenceReply, FenceRequest, MAX_REPLY_SLOTS, Packet, Target};

use crate::coalition::{Coalition, SETTLE_TIME, decode_control};
use crate::network::Network;
use crate::simulated::SimulatedNetwork;

const HONEST: [usize; 8] = [0, 1, 2, 3, 4, 5, 6, 7];

/// Answers a `Prepare` with nonexistent echoes, each in a chain of its own above that of the request.
fn claim_false_echoes(packet: &simulator::Packet, request: &Packet) -> Vec<Packet> {
    let Packet::Fence(request) = request else { return Vec::new() };
    let FencePacket::Request(signed) = **request else { return Vec::new() };
    let FenceRequest { term, nonce, roster_version, .. } = signed.request;
    let create_claim = |index| {
        let incarnation = term + (MAX_REPLY_SLOTS * packet.receiver.index() + index) as u32;
        let slot = Slot { sender: packet.sender, seq: Seq::new(roster_version, incarnation, 0) };
        MessageRef { slot, id: MessageId([1; 32]) }
    };
    let slots = (0..MAX_REPLY_SLOTS).map(create_claim).collect();
    let reply = FenceReply { nonce, roster_version, accepted: None, previous: None, slots };
    vec![Packet::Fence(Box::new(FencePacket::Reply(reply)))]
}

#[test]
fn unserved_claims_of_two_members_do_not_stall_a_fence() {
    check_fence_after_disk_loss(10);
}

#[test]
fn unserved_claims_of_twenty_members_do_not_stall_a_fence() {
    check_fence_after_disk_loss(100);
}

/// A fifth of the members hold the last update of node 0, which loses its disk. Every quorum without the liars has one.
fn check_fence_after_disk_loss(node_count: usize) {
    let (holders, honest_nodes) = (1..=node_count / 5, Vec::from_iter(0..node_count * 4 / 5));
    let liars = Vec::from_iter(honest_nodes.len()..node_count);
    let mut coalition = Coalition::<SimulatedNetwork>::start(node_count, node_count, &liars);
    coalition.run_for(SETTLE_TIME);
    coalition
        .network
        .drop_packets(move |packet| packet.class > Class::Control && packet.receiver.index() > node_count / 5);
    coalition.network.publish_update(0);
    coalition.wait_until("the holders have the update", |coalition| {
        holders.clone().all(|node| coalition.network.simulation.get_engine(node).get_status().tracked_messages == 1)
    });
    coalition.run_for(SETTLE_TIME);
    coalition.network.simulation.cancel_publication(0);
    coalition.network.apply_operation(Wipe, vec![0]);
    coalition.change_members(0, &[], 1..honest_nodes.len());
    coalition.wait_until_up_to_date(1..honest_nodes.len());
    coalition.request_handler = Box::new(claim_false_echoes);
    // The recovery would otherwise fetch the update before the fence does.
    coalition.network.drop_packets(|packet| packet.class == Class::Pull);
    coalition.network.apply_operation(Restart, vec![0]);
    coalition.wait_until_up_to_date([0]);
    coalition.run_for(SETTLE_TIME);
    assert!(!coalition.network.simulation.get_engine(0).is_history_known());
    coalition.network.drop_packets(|_| false);
    coalition.run_for(Duration::from_secs(5));
    assert!(coalition.network.simulation.get_engine(0).is_history_known());
    honest_nodes.iter().for_each(|&node| assert_eq!(coalition.network.list_records(node).len(), 1));
    coalition.assert_promises(&honest_nodes);
}

/// The `commit_threshold` is 7, and each of the two liars sends its report three times.
#[test]
fn false_reports_count_once_toward_the_stability_of_a_link() {
    let mut coalition = Coalition::<SimulatedNetwork>::start(10, 10, &[8, 9]);
    let threshold = usize::from(coalition.network.roster().roster().thresholds.commit_threshold);
    coalition.request_handler = Box::new(|_, packet| {
        let Packet::StabilityQuery(slots) = packet else { return Vec::new() };
        let report = |&Target { slot, id }: &Target| ChainReport {
            chain: slot.chain(),
            id,
            delivered_end: u32::MAX,
            recorded_end: u32::MAX,
        };
        vec![Packet::StabilityReports(slots.iter().map(report).collect()); 3]
    });
    let limit_reporters = |network: &mut SimulatedNetwork, honest_count: usize| {
        network.drop_packets(move |packet| {
            packet.receiver.index() == 0
                && packet.sender.index() >= honest_count
                && matches!(decode_control(packet), Some(Packet::StabilityReports(_)))
        })
    };
    limit_reporters(&mut coalition.network, threshold - 3);
    coalition.network.publish_update(1);
    coalition.run_for(SETTLE_TIME);
    coalition.change_members(0, &[], HONEST);
    coalition.network.simulation.add_publication(0, 100, vec![0]);
    coalition.run_for(SETTLE_TIME);
    let status = coalition.network.simulation.get_engine(0).get_status();
    assert_eq!((status.outbox_messages, status.counters.published_messages), (1, 0));
    limit_reporters(&mut coalition.network, threshold - 2);
    coalition.run_for(SETTLE_TIME);
    HONEST.into_iter().for_each(|node| assert_eq!(coalition.network.list_records(node).len(), 2));
    coalition.network.drop_packets(|_| false);
    coalition.assert_promises(&HONEST);
}

define_tests_on_both_networks!(new_key_publishes_after_a_thief_has_used_the_highest_term);

fn new_key_publishes_after_a_thief_has_used_the_highest_term<N: Network>() {
    const RESTART_COUNT: usize = 9;
    let mut coalition = Coalition::<N>::start(10, 10, &[8, 9]);
    let (federation, term) = (coalition.network.roster().roster().federation, u32::MAX - 1);
    let prepare = FenceRequest { term, nonce: 0, roster_version: 1, timestamp_micros: 0, tip: None };
    let prepare = FencePacket::Request(prepare.sign(federation, &coalition.scenario.derive_key(0)));
    let (sender, bytes) = (MemberId(0), Packet::Fence(Box::new(prepare)).encode());
    let create_packet =
        |node| simulator::Packet { sender, receiver: MemberId(node), class: Class::Control, bytes: bytes.clone() };
    coalition.network.send_with_stolen_key(0, (1..8).map(create_packet).collect());
    let slot = Slot { sender, seq: Seq::new(1, term + 1, 0) };
    let forged = coalition.sign_original(1, 0, "an update of the thief", |draft| draft.slot = slot);
    coalition.support_message(&forged, HONEST);
    coalition.wait_for_record(&forged, HONEST);
    coalition.withdraw_support();
    assert!(N::RESTARTS_AT_KEY_THEFT || coalition.network.has_send_error(0));
    coalition.wait_until("node 0 cannot sign", |coalition| coalition.network.has_send_error(0));

    coalition.network.rotate_key(0);
    (1..10).for_each(|node| coalition.network.apply_roster(node));
    for restart_count in 1..=RESTART_COUNT {
        let outage = if restart_count == RESTART_COUNT { Wipe } else { Kill };
        [outage, Restart].into_iter().for_each(|operation| coalition.network.apply_operation(operation, vec![0]));
        coalition.network.publish_update(0);
        coalition.wait_until(&format!("the update after restart {restart_count} is recorded"), |coalition| {
            HONEST.into_iter().all(|node| coalition.network.list_records(node).len() == 1 + restart_count)
        });
    }
    coalition.assert_promises(&HONEST);
}
