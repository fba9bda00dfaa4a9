//! Nodes with a full uplink or a backlog, while hostile members flood or the load continues.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use nuhaven_harness::scenario::Operation::{Kill, Restart};
use nuhaven_harness::scenario::Scenario;
use nuhaven_harness::simulator::{Action, Options, Simulation, Throttle};
use nuhaven_proto::engine::Mode;
use nuhaven_proto::types::Class;
use nuhaven_proto::wire::{Frame, Packet, StreamKind};

use crate::support::{SimulationExt, parse_scenario};

fn find_busiest_sender(scenario: &Scenario) -> usize {
    let count_publications = |&node: &usize| scenario.publications.iter().filter(|item| item.node == node).count();
    scenario.honest_nodes().max_by_key(count_publications).unwrap()
}

/// Returns a simulation under load, in which the returned node has missed 4 s and has just restarted.
fn restart_under_load(options: &str) -> (Simulation, usize) {
    let mut scenario = parse_scenario(&format!("--byzantine 0 --reply-fraction 0 --payload-size 4000 {options}"));
    let node = (find_busiest_sender(&scenario) + 1) % scenario.node_count();
    scenario.publications.retain(|item| item.node != node);
    let mut simulation = Simulation::new(scenario, Options::default()).unwrap();
    simulation.apply_operation_at(500, Kill, [node]);
    simulation.apply_operation_at(4500, Restart, [node]);
    (simulation, node)
}

/// A hub relays that little, because its own offers fill its uplink.
#[test]
fn node_that_relays_a_third_of_its_shards_gets_its_own_during_a_flood() {
    let mut scenario =
        parse_scenario("--nodes 32 --byzantine 0.2 --behavior flood-hub --link-mbit 20 --rate 250 --duration 8");
    scenario.budget.bytes_per_second += scenario.budget.bytes_per_second / 4;
    let node = scenario.honest_nodes().find(|&node| node != find_busiest_sender(&scenario)).unwrap();
    let mut simulation = Simulation::new(scenario, Options::default()).unwrap();
    simulation.set_packet_filter(Some(Box::new(move |packet| {
        let checksum = packet.bytes.iter().fold(0u8, |sum, &byte| sum.wrapping_add(byte));
        packet.class != Class::Shard || packet.sender.index() != node || checksum.is_multiple_of(3)
    })));
    simulation.run_until_ms(8000);
    let counters = simulation.get_engine(node).get_counters();
    assert!(counters.following_starts == 0 && 7 * counters.pulled_messages < counters.pushed_messages, "{counters:?}");
}

/// The honest senders use four fifths of the budget. Also returns the hub, which was down from 1 to 7 s.
fn restart_hub_during_flood() -> (Simulation, usize) {
    let options = "--nodes 10 --byzantine 0.2 --behavior flood-borrow --link-mbit 40 --rate 420 --payload-size 4000";
    let scenario = parse_scenario(&format!("{options} --reply-fraction 0 --duration 16"));
    let hub = find_busiest_sender(&scenario);
    let mut simulation = Simulation::new(scenario, Options::default()).unwrap();
    simulation.apply_operation_at(1000, Kill, [hub]);
    simulation.apply_operation_at(7000, Restart, [hub]);
    (simulation, hub)
}

#[test]
#[should_panic(expected = "known issue K24")]
fn known_issue_k24_returning_hub_misses_the_latency_target_during_a_flood() {
    let latencies = restart_hub_during_flood().0.assert_all_delivered().latencies;
    assert!(latencies.latency_ms.p99 < 2000.0, "known issue K24: p99_ms_by_second {:?}", latencies.p99_ms_by_second);
}

#[test]
fn returning_hub_sends_its_backlog_while_it_catches_up_during_a_flood() {
    let (mut simulation, hub) = restart_hub_during_flood();
    simulation.run_until_ms(10_000);
    let status = simulation.get_engine(hub).get_status();
    assert_eq!(status.mode, Mode::Recovering, "precondition");
    assert!(status.counters.published_messages > 100, "{status:?}");
    simulation.assert_all_delivered();
}

/// In a small network, a restarted node tries to vote for a moment. The filter keeps that from ending phase 1.
#[test]
fn restarted_node_signs_while_the_load_keeps_it_behind() {
    let (mut simulation, node) = restart_under_load("--nodes 10 --senders 3 --rate 200 --duration 9");
    let throttle = Throttle::Link { downlink: 1_250_000, uplink: 2_500_000 };
    simulation.apply_action(&Action::SetThrottle(vec![node], Some(throttle)));
    simulation.set_packet_filter(Some(Box::new(move |packet| {
        let is_selected =
            packet.class == Class::Control && packet.receiver.index() == node && packet.sender.index() < 5;
        let Some(Packet::MergedFrame(merged)) = Packet::decode(&packet.bytes).filter(|_| is_selected) else {
            return true;
        };
        Frame::peek_position(&merged.frame).unwrap().kind == StreamKind::Reports
    })));
    let publication = simulation.add_publication(node, 1000, Vec::new());
    simulation.run_for(Duration::from_secs(4));
    assert_eq!(simulation.get_engine(node).mode(), Mode::Recovering, "precondition");
    let deliveries = simulation.list_deliveries((node + 1) % 10);
    assert!(deliveries.iter().any(|message| message.publication == Some(publication)));
}

#[test]
fn restarted_node_pauses_its_shards_before_it_knows_its_backlog() {
    let (mut simulation, node) = restart_under_load("--nodes 10 --rate 300 --duration 6");
    let pause_count = Arc::new(AtomicUsize::new(0));
    let counter = pause_count.clone();
    simulation.set_packet_filter(Some(Box::new(move |packet| {
        let is_pause = packet.class == Class::Control && Packet::decode(&packet.bytes) == Some(Packet::PauseShards);
        counter.fetch_add(usize::from(is_pause && packet.sender.index() == node), Relaxed);
        true
    })));
    simulation.run_for(Duration::from_millis(300));
    assert_eq!(pause_count.load(Relaxed), 9);
    simulation.assert_all_delivered();
}

#[test]
fn follower_that_lacks_only_payloads_keeps_relaying() {
    let scenario = parse_scenario("--nodes 20 --byzantine 0 --rate 300 --reply-fraction 0 --duration 4");
    let node = (find_busiest_sender(&scenario) + 1) % 20;
    let mut simulation = Simulation::new(scenario, Options::default()).unwrap();
    simulation.set_packet_filter(Some(Box::new(move |packet| {
        packet.receiver.index() != node || !matches!(packet.class, Class::Shard | Class::Pull)
    })));
    let [earlier_count, later_count] = [2500, 3500].map(|at_ms| {
        simulation.run_until_ms(at_ms);
        assert_eq!(simulation.get_engine(node).mode(), Mode::Following, "precondition");
        simulation.get_endpoint(node).counters().sent.class_bytes[Class::Shard as usize]
    });
    assert!(later_count > earlier_count + 500_000, "shard bytes {earlier_count} at 2.5 s, {later_count} at 3.5 s");
}

/// The updates of 4 s take 6.3 s of the satellite's downlink, so that node could have each within 5 s.
#[test]
#[should_panic(expected = "known issue X6")]
fn known_issue_x6_burst_above_the_downlink_of_a_satellite_voter_misses_totality() {
    let scenario =
        parse_scenario("--nodes 20 --byzantine 0 --satellite 0.05 --rate 900 --payload-size 4000 --duration 4");
    let update_count = scenario.publications.len() as u64;
    let report = Simulation::new(scenario, Options::default()).unwrap().finish();
    assert_eq!(report.latencies.delivered_everywhere, update_count, "precondition: every update is delivered");
    assert!(report.violations.is_empty(), "known issue X6: {:?}", report.violations.examples.first());
}
