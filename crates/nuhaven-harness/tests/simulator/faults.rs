//! One scripted test per fault, each with 20% of the members silent.

use nuhaven_harness::scenario::Operation::*;
use nuhaven_harness::simulator::{Action, Packet, Simulation};
use nuhaven_oracle::Response;
use nuhaven_proto::engine::NodeState;
use nuhaven_proto::types::Class;
use nuhaven_store::{FileSystem, ReadError, ReadOptions};

use crate::byzantine::is_vote_packet;
use crate::support::{HONEST, Script, SimulationExt};

const HOUR_MICROS: i64 = 3_600_000_000;

/// Without these packets nothing is decided, while node 0 can still recover.
pub fn is_vote_for_other_node(packet: &Packet) -> bool {
    is_vote_packet(packet) && packet.receiver.index() != 0
}

fn start_under_load() -> Simulation {
    Script::new().with_load(0..5000, 0..4).start()
}

/// Returns how many incarnations of `sender` a node without faults has delivered from.
fn count_incarnations(simulation: &mut Simulation, sender: usize) -> usize {
    simulation.wait_for_convergence();
    let slots = simulation.list_deliveries(HONEST.end - 1).into_iter().map(|version| version.slot);
    let chains = slots.filter(|slot| slot.sender.index() == sender).map(|slot| slot.chain());
    chains.collect::<std::collections::BTreeSet<_>>().len()
}

#[test]
fn killed_node_catches_up_after_restart() {
    let mut simulation = start_under_load();
    simulation.apply_operation_at(1000, Kill, [0, 5]);
    simulation.apply_operation_at(3000, Restart, [0, 5]);
    assert_eq!(simulation.get_engine(0).state(), NodeState::Recovering);
    assert!(simulation.list_deliveries(0).len() + 20 < simulation.list_deliveries(1).len());
    simulation.assert_all_delivered();
}

#[test]
fn immediate_restart_needs_no_closed_session() {
    let mut simulation = start_under_load();
    for at_ms in [1010, 1020, 3010] {
        simulation.apply_operation_at(at_ms, Kill, [0]);
        simulation.apply_operation_at(at_ms, Restart, [0]);
    }
    assert!(count_incarnations(&mut simulation, 0) >= 2);
    simulation.assert_all_delivered();
}

#[test]
fn paused_node_catches_up_after_resume() {
    let mut simulation = start_under_load();
    simulation.apply_operation_at(1000, Pause, [0, 5]);
    let delivery_count = simulation.list_deliveries(0).len();
    simulation.apply_operation_at(30_000, Resume, [0, 5]);
    assert_eq!(simulation.list_deliveries(0).len(), delivery_count);
    simulation.assert_all_delivered();
}

#[test]
fn even_partition_stops_deliveries_until_it_heals() {
    let mut simulation = start_under_load();
    simulation.apply_operation_at(1000, Partition, HONEST.step_by(2));
    simulation.apply_operation_at(8000, Heal, []);
    assert!(HONEST.into_iter().all(|node| simulation.list_deliveries(node).len() <= 20));
    simulation.assert_all_delivered();
}

#[test]
fn backlogs_larger_than_the_cache_are_delivered() {
    let mut script = Script::new().with_load(0..60_000, HONEST);
    for publication in &mut script.publications {
        (publication.size, publication.links) = (65_536, Vec::new());
    }
    let mut simulation = script.start();
    simulation.apply_operation_at(1000, Partition, [0, 1, 2]);
    simulation.apply_operation_at(60_000, Heal, []);
    simulation.assert_all_delivered();
}

#[test]
fn long_partition_heals_into_an_idle_network() {
    let mut simulation = start_under_load();
    simulation.apply_operation_at(1000, Partition, [8, 9]);
    simulation.apply_operation_at(600_000, Heal, []);
    assert_eq!(simulation.get_engine(8).state(), NodeState::CutOff);
    simulation.assert_all_delivered();
}

#[test]
fn sent_votes_survive_power_loss_on_one_node() {
    let mut simulation = start_under_load();
    for at_ms in [1003, 2507, 4011] {
        simulation.apply_at(at_ms, Action::LosePower(vec![0]));
        simulation.apply_operation_at(at_ms + 100, Restart, [0]);
    }
    assert!(simulation.assert_all_delivered().transport_counters.get("monitored_votes") > 1000);
}

#[test]
fn saved_messages_survive_power_loss_on_all_nodes() {
    let mut simulation = start_under_load();
    simulation.apply_at(2005, Action::LosePower(HONEST.collect()));
    let saved = simulation.list_deliveries(0);
    assert!(!saved.is_empty());
    simulation.apply_operation_at(3000, Restart, HONEST);
    assert!(saved.iter().all(|version| simulation.get_reader(0).read_by_id(version.id, true).unwrap().is_some()));
    simulation.assert_all_delivered();
}

#[test]
fn full_disk_confirms_nothing_until_it_is_freed() {
    let mut simulation = start_under_load();
    simulation.apply_at(1000, Action::FillDisk { node: 0, free_bytes: 3000 });
    simulation.apply_at(4000, Action::FreeDisk { node: 0 });
    assert!(simulation.list_deliveries(0).len() < 25);
    assert_eq!(simulation.assert_all_delivered().engine_counters.get("storage_failures"), 1);
}

#[test]
fn flipped_bit_is_repaired_from_peers() {
    let mut simulation = start_under_load();
    simulation.apply_operation_at(3500, Kill, [0]);
    // Enough for hits in both payloads and metadata.
    (0..8).for_each(|_| simulation.apply_action(&Action::FlipBit { node: 0 }));
    simulation.apply_operation_at(3500, Restart, [0]);
    let count_damaged = |simulation: &Simulation| {
        let (reader, options) = (simulation.get_reader(0), ReadOptions { max_count: 1, ..ReadOptions::default() });
        let reads = (0..reader.get_statistics().entry_count)
            .map(|position| reader.read_entries(reader.get_cursor(position), options));
        reads.filter(|result| matches!(result, Err(ReadError::Damaged(_)))).count()
    };
    let damaged_count = count_damaged(&simulation);
    assert!(damaged_count > 0);
    simulation.run_until_ms(8500);
    assert_eq!(count_damaged(&simulation), 0);
    assert_eq!(simulation.assert_all_delivered().engine_counters.get("repaired_messages"), damaged_count as u64);
}

#[test]
fn clock_skew_and_jumps_never_reuse_a_slot() {
    let mut simulation = Script::new().with_load(0..8000, 0..4).start();
    for (at_ms, offset_hours, operation) in [(0, 48, Kill), (2000, -48, Kill), (4000, 0, Wipe), (6000, -96, Wipe)] {
        simulation.apply_at(at_ms, Action::SetClock { node: 1, offset_micros: -offset_hours * HOUR_MICROS });
        simulation.apply_at(at_ms, Action::SetClock { node: 0, offset_micros: offset_hours * HOUR_MICROS });
        simulation.apply_operation_at(at_ms, operation, [0]);
        simulation.apply_operation_at(at_ms, Restart, [0]);
    }
    assert_eq!(count_incarnations(&mut simulation, 0), 4);
    simulation.assert_all_delivered();
}

#[test]
fn cold_start_progresses_with_70_percent_of_the_members() {
    let mut simulation = start_under_load();
    simulation.apply_at(1005, Action::LosePower(HONEST.collect()));
    simulation.apply_operation_at(2000, Restart, 0..14);
    simulation.assert_all_delivered();
}

#[test]
fn node_that_returns_after_retention_reports_a_gap_and_publishes_again() {
    let script = Script::new().with_retention(6000).with_load(0..1000, 0..4).with_load(1000..22_000, 1..4);
    let mut simulation = script.with_load(22_000..23_000, 0..4).start();
    simulation.apply_operation_at(900, Kill, [0]);
    simulation.apply_operation_at(20_000, Restart, [0]);
    assert_eq!(count_incarnations(&mut simulation, 0), 2);
    assert!(simulation.assert_promises().history_counters.get("gaps") > 0);
}

#[test]
fn heavy_loss_delays_messages_and_loses_none() {
    let mut simulation = start_under_load();
    simulation.apply_at(500, Action::SetLoss(Some(0.3)));
    simulation.apply_at(20_000, Action::SetLoss(None));
    assert!(simulation.list_deliveries(0).len() > 50);
    simulation.assert_all_delivered();
}

#[test]
fn node_restored_from_a_backup_publishes_again_without_equivocating() {
    let mut simulation = start_under_load();
    simulation.apply_operation_at(1020, Snapshot, [0]);
    simulation.apply_operation_at(1020, Restart, [0]);
    simulation.apply_operation_at(3030, Rollback, [0]);
    simulation.apply_operation_at(3030, Restart, [0]);
    assert_eq!(count_incarnations(&mut simulation, 0), 3);
    assert_eq!(simulation.assert_all_delivered().history_counters.get("evidence_records"), 0);
}

/// No quorum gets the carrier that node 0 signs after its snapshot, and a second roster version makes that unusable.
#[test]
fn restored_update_keeps_its_id_after_its_carrier_is_lost() {
    let mut simulation = Script::new().with_load(1000..1050, 0..1).start();
    let payload = simulation.scenario().generate_payload(0);
    simulation.set_packet_filter(Some(Box::new(move |packet| {
        packet.receiver.index() < 11 || memchr::memmem::find(&packet.bytes, &payload).is_none()
    })));
    simulation.apply_operation_at(2000, Snapshot, [0]);
    simulation.apply_operation_at(2000, Restart, [0]);
    for at_ms in [4000, 6000] {
        simulation.apply_at(at_ms, Action::ChangeMembers { added_count: 0, revoked_nodes: Vec::new() });
        simulation.apply_at(at_ms, Action::ApplyRoster { node: 1 });
    }
    simulation.apply_operation_at(6000, Rollback, [0]);
    simulation.apply_operation_at(7000, Restart, [0]);
    let original = simulation.get_engine(0).list_outbox()[0].status.reference.expect("precondition: it is signed");
    simulation.run_until_ms(15_000);
    assert_eq!(simulation.count_deliveries(original.id), 0, "precondition: the update is pending");
    simulation.set_packet_filter(None);
    simulation.wait_for_convergence();
    assert_eq!(simulation.count_deliveries(original.id), HONEST.len());
    simulation.assert_all_delivered();
}

#[test]
fn node_restored_from_its_key_publishes_again_without_equivocating() {
    let mut simulation = start_under_load();
    simulation.apply_operation_at(2030, Wipe, [0]);
    simulation.apply_operation_at(2030, Restart, [0]);
    assert_eq!(count_incarnations(&mut simulation, 0), 2);
    assert_eq!(simulation.assert_all_delivered().history_counters.get("evidence_records"), 0);
}

#[test]
fn second_disk_loss_with_a_slow_clock_does_not_reuse_an_unseen_incarnation() {
    let script = Script::new().with_load(0..50, 0..1).with_load(3000..3050, 0..1).with_load(5000..5050, 0..1);
    let mut simulation = script.start();
    simulation.apply_at(1000, Action::SetClock { node: 0, offset_micros: -HOUR_MICROS });
    simulation.apply_operation_at(1000, Wipe, [0]);
    simulation.apply_operation_at(1000, Restart, [0]);
    simulation.apply_operation_at(2900, Partition, [0, 1]);
    simulation.apply_operation_at(4900, Wipe, [0]);
    simulation.apply_operation_at(4900, Heal, []);
    simulation.apply_operation_at(4900, Partition, [1]);
    simulation.apply_operation_at(4900, Restart, [0]);
    simulation.apply_operation_at(8000, Heal, []);
    assert_eq!(simulation.assert_all_delivered().history_counters.get("evidence_records"), 0);
}

/// Node 0 publishes a large message `age_ms` before 6 s, on a partition with `witnesses`. At 6 s that message is
/// damaged on its disk.
fn damage_pending_message(witnesses: &[usize], age_ms: u64) -> Simulation {
    let mut script = Script::new().with_load(6000 - age_ms..6100 - age_ms, 0..1);
    script.publications[0].size = 65_536;
    let mut simulation = script.start();
    simulation.apply_operation_at(0, Partition, [&[0], witnesses].concat());
    simulation.apply_at(6000, Action::FlipBit { node: 0 });
    simulation
}

/// Overwrites the start of the payload of `publication` wherever the files of node 0 hold it.
fn damage_every_copy(simulation: &Simulation, publication: u32) {
    let (payload, file_system) = (simulation.scenario().generate_payload(publication), simulation.get_file_system(0));
    let mut copy_count = 0;
    for (file, size) in file_system.list_files().unwrap() {
        for offset in memchr::memmem::find_iter(&file_system.read_range(file, 0..size).unwrap(), &payload[..32]) {
            file_system.write_chunks(file, offset as u64, &[vec![!payload[0]].into()]).unwrap();
            copy_count += 1;
        }
    }
    assert!(copy_count > 0, "precondition: node 0 has stored the payload");
}

#[test]
fn damaged_pending_message_is_restored_from_its_second_copy() {
    for operations in [&[Heal][..], &[Kill, Heal, Restart]] {
        let mut simulation = damage_pending_message(&[], 5900);
        operations.iter().for_each(|operation| simulation.apply_operation_at(6000, *operation, [0]));
        assert_eq!(count_incarnations(&mut simulation, 0), 1);
        assert_eq!(simulation.get_reader(0).get_statistics().open_message_count, 0);
        assert_eq!(simulation.assert_all_delivered().engine_counters.get("published_messages"), 2);
    }
}

#[test]
fn damaged_pending_message_does_not_block_its_sender() {
    let mut simulation = damage_pending_message(&[], 5900);
    simulation.apply_operation_at(6000, Kill, [0]);
    damage_every_copy(&simulation, 0);
    simulation.apply_operation_at(6000, Restart, [0]);
    simulation.apply_operation_at(7500, Heal, []);
    simulation.run_until_ms(12_000);
    let later = simulation.add_publication(0, 200, Vec::new());
    simulation.run_until_ms(17_000);
    let publications = Vec::from_iter(simulation.list_deliveries(1).iter().filter_map(|message| message.publication));
    assert_eq!(publications.last(), Some(&later));
    for index in (0..later).filter(|index| !publications.contains(index)) {
        assert!(matches!(simulation.list_responses(index).last(), Some(Response::Failed(_))), "publication {index}");
    }
    simulation.assert_promises();
}

#[test]
fn sender_repairs_its_damaged_pending_message_instead_of_forking() {
    let mut simulation = damage_pending_message(&[1, 2, 3, 4, 5, 6, 7], 5900);
    simulation.apply_operation_at(6000, Kill, [0]);
    damage_every_copy(&simulation, 0);
    [Heal, Restart].into_iter().for_each(|operation| simulation.apply_operation_at(6000, operation, [0]));
    assert_eq!(count_incarnations(&mut simulation, 0), 1);
    simulation.assert_all_delivered();
}

/// Peers hold the message, but a new key ignores their proposals.
#[test]
fn new_key_repairs_a_damaged_pending_update_of_its_old_key() {
    let mut script = Script::new().with_load(0..100, 0..1);
    script.publications[0].size = 65_536;
    let mut simulation = script.start();
    simulation.apply_operation_at(0, Partition, 0..8);
    simulation.apply_at(1000, Action::RotateKey { node: 0 });
    simulation.apply_action(&Action::FlipBit { node: 0 });
    damage_every_copy(&simulation, 0);
    HONEST.for_each(|node| simulation.apply_action(&Action::ApplyRoster { node }));
    simulation.apply_operation_at(1000, Heal, []);
    simulation.apply_action(&Action::SpreadRoster);
    simulation.wait_for_convergence();
    let publications: Vec<_> = simulation.list_deliveries(1).iter().map(|version| version.publication).collect();
    let have_failed = [0, 1].map(|index| matches!(simulation.list_responses(index).last(), Some(Response::Failed(_))));
    assert_eq!(have_failed, [publications.is_empty(); 2], "an update is delivered or fails explicitly");
    simulation.assert_promises();
    assert_eq!(publications, [Some(0), Some(1)]);
}

#[test]
fn wiped_sender_continues_the_pending_chain_that_its_peers_hold() {
    let mut simulation = Script::new().with_load(100..200, 0..1).start();
    simulation.set_packet_filter(Some(Box::new(|packet| !is_vote_for_other_node(packet))));
    simulation.apply_operation_at(2000, Wipe, [0]);
    simulation.apply_operation_at(2000, Restart, [0]);
    simulation.run_until_ms(4000);
    simulation.set_packet_filter(None);
    assert_eq!(simulation.get_engine(0).get_status().outbox_messages, 2);
    assert_eq!(simulation.assert_all_delivered().engine_counters.get("published_messages"), 2);
}

/// The peers hold the first message, and cannot serve it to its sender.
#[test]
fn retry_after_a_disk_loss_is_not_signed_while_peers_report_an_unknown_update() {
    let mut simulation = Script::new().with_load(0..50, 0..1).start();
    simulation.set_packet_filter(Some(Box::new(|packet| {
        !is_vote_for_other_node(packet) && (packet.receiver.index() != 0 || packet.class == Class::Control)
    })));
    simulation.apply_at(500, Action::SetClock { node: 0, offset_micros: 3 * HOUR_MICROS });
    [Wipe, Restart].into_iter().for_each(|operation| simulation.apply_operation_at(500, operation, [0]));
    simulation.run_until_ms(4500);
    simulation.set_packet_filter(None);
    assert_eq!(simulation.assert_all_delivered().engine_counters.get("published_messages"), 1);
}
