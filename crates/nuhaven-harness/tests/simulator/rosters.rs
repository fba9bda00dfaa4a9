//! Roster changes under load.

use nuhaven_harness::scenario::Operation::*;
use nuhaven_harness::simulator::{self, Action};
use nuhaven_proto::message::Draft;
use nuhaven_proto::types::{Class, MemberId};
use nuhaven_proto::wire::{Packet, ProbeReply};

use crate::support::{BYZANTINE, HONEST, NODE_COUNT, Script, SimulationExt};

#[test]
fn new_member_receives_the_history_and_publishes() {
    let mut script = Script::new().with_load(0..4000, 0..4).with_load(4000..5000, NODE_COUNT..NODE_COUNT + 1);
    (script.arguments.node_count, script.options.joining_node_count) = (NODE_COUNT + 1, 1);
    let mut simulation = script.start();
    simulation.apply_at(2000, Action::Join);
    simulation.apply_at(2000, Action::SpreadRoster);
    simulation.assert_all_delivered();
}

#[test]
fn message_delivered_once_before_its_sender_is_revoked_reaches_all() {
    let mut simulation = Script::new().with_load(0..4000, 0..4).start();
    // Revoking a Byzantine member first keeps their share at or below 20%.
    simulation.apply_at(0, Action::Revoke { node: BYZANTINE.start });
    simulation.apply_at(2000, Action::Revoke { node: 0 });
    let deliveries = HONEST.flat_map(|node| simulation.list_deliveries(node));
    let last =
        deliveries.filter(|version| version.slot.sender.index() == 0).max_by_key(|version| version.slot).unwrap();
    assert!(simulation.count_deliveries(last.id) <= 2);
    simulation.wait_for_convergence();
    assert!(HONEST.skip(1).all(|node| simulation.list_deliveries(node).contains(&last)));
    assert!(simulation.assert_promises().latencies.unpublished > 0);
}

#[test]
fn rotated_key_keeps_pending_messages() {
    let mut simulation = Script::new().with_load(0..5000, 0..4).start();
    simulation.apply_at(2020, Action::RotateKey { node: 0 });
    simulation.apply_at(2020, Action::SpreadRoster);
    simulation.assert_all_delivered();
}

#[test]
fn node_that_was_offline_learns_every_roster_change() {
    let mut simulation = Script::new().with_load(0..8000, 0..4).start();
    simulation.apply_operation_at(1020, Kill, [0]);
    for (at_ms, node) in [(1500, 1), (4000, 2)] {
        simulation.apply_at(at_ms, Action::RotateKey { node });
        simulation.apply_at(at_ms, Action::SpreadRoster);
    }
    simulation.apply_operation_at(6000, Restart, [0]);
    simulation.wait_for_convergence();
    assert_eq!(simulation.get_engine(0).rosters().current_version(), 3);
    simulation.assert_all_delivered();
}

#[test]
fn revoked_node_obtains_the_revoking_roster_and_nothing_else() {
    const REVOKED: usize = 9;
    let mut simulation = Script::new().with_load(0..6000, 0..4).start();
    simulation.apply_at(0, Action::Revoke { node: BYZANTINE.start });
    simulation.apply_at(1000, Action::Revoke { node: REVOKED });
    // The engines send the packets that they created before the revocation.
    simulation.run_for(std::time::Duration::from_millis(10));
    simulation.set_packet_filter(Some(Box::new(|packet| {
        let is_roster_packet = matches!(
            Packet::decode(&packet.bytes).filter(|_| packet.class == Class::Control),
            Some(Packet::Roster(_) | Packet::ProbeReply(ProbeReply { position: None, .. }))
        );
        assert!(is_roster_packet || packet.receiver.index() != REVOKED, "{packet:?}");
        true
    })));
    simulation.apply_action(&Action::Revoke { node: BYZANTINE.start + 1 });
    simulation.wait_for_convergence();
    assert_eq!(simulation.get_engine(REVOKED).rosters().current_version(), 3);
    simulation.assert_promises();
}

#[test]
fn message_lost_with_a_newer_roster_does_not_supersede_saved_ones() {
    let mut script = Script::new().with_load(500..550, 0..1).with_load(3000..3200, 0..1);
    (script.arguments.node_count, script.options.joining_node_count) = (NODE_COUNT + 1, 1);
    let (mut simulation, witnesses) = (script.start(), [1, NODE_COUNT]);
    simulation.apply_operation_at(0, Partition, [0, 1, NODE_COUNT]);
    simulation.apply_at(0, Action::Join);
    simulation.apply_at(0, Action::ApplyRoster { node: 0 });
    // The sender withholds its message, because no quorum has its roster version. The test sends one in that slot.
    simulation.run_until_ms(1000);
    let slot = simulation.get_engine(0).list_outbox()[0].status.reference.expect("precondition: it is signed").slot;
    let (roster, sender, receiver) = (simulation.roster().roster(), MemberId(0), MemberId(1));
    let draft = Draft { federation: roster.federation, slot, ..Draft::default() };
    let bytes = draft.sign(&simulation.scenario().derive_key(0)).unwrap().bytes().clone();
    simulation.inject_packet(simulator::Packet { sender, receiver, class: Class::Push, bytes });
    [Wipe, Heal, Restart].into_iter().for_each(|operation| simulation.apply_operation_at(2000, operation, [0]));
    simulation.apply_operation_at(2000, Partition, witnesses);
    simulation.apply_operation_at(5000, Heal, []);
    let saved = simulation.list_deliveries(0);
    assert_eq!(saved.iter().map(|version| version.slot.seq.roster_version()).collect::<Vec<_>>(), [1; 5]);
    assert_eq!(simulation.get_engine(1).get_status().tracked_messages, 1);
    simulation.run_until_ms(12_000);
    assert_eq!(simulation.list_deliveries(0), saved);
    simulation.assert_all_delivered();
}

#[test]
fn node_counts_itself_as_responsive_after_many_roster_changes() {
    let mut simulation = Script::new().start();
    for at_ms in (0..8000).step_by(1000) {
        simulation.apply_at(at_ms, Action::RotateKey { node: 1 });
        simulation.apply_at(at_ms, Action::SpreadRoster);
    }
    simulation.run_until_ms(20_000);
    let engine = simulation.get_engine(0);
    assert!(engine.sample().contains(&engine.member_id()));
    let expected = engine.sample().iter().filter(|member| HONEST.contains(&member.index())).count();
    assert_eq!(engine.get_status().responsive_sample_size, expected);
}
