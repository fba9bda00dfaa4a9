//! A node that falls behind follows without voting, and votes again when it has caught up or is needed.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use nuhaven_harness::scenario::Operation::{Pause, Resume};
use nuhaven_harness::simulator::{Action, DiskSpeed, Options, Simulation, Throttle};
use nuhaven_proto::engine::Mode;
use nuhaven_proto::types::Class;
use nuhaven_proto::wire::{Frame, ShardEntries, StreamKind};

use crate::support::{SimulationExt, parse_scenario};

const SLOW_DISK: Throttle =
    Throttle::Disk(DiskSpeed { fsync_time: std::time::Duration::from_millis(1500), bytes_per_second: None });

/// Returns the simulation at time 0, and the honest nodes, of which the first `idle_count` publish nothing.
fn start_under_load(idle_count: usize) -> (Simulation, Vec<usize>) {
    let mut scenario = parse_scenario("--nodes 20 --byzantine 0.2 --rate 300 --payload-size 1024 --duration 14");
    let honest: Vec<_> = scenario.honest_nodes().collect();
    for publication in scenario.publications.iter_mut().filter(|item| honest[..idle_count].contains(&item.node)) {
        publication.node = honest[idle_count];
    }
    (Simulation::new(scenario, Options { monitor: true, ..Options::default() }).unwrap(), honest)
}

#[track_caller]
fn wait_for_mode(simulation: &mut Simulation, node: usize, expected: Mode, timeout_ms: u64) {
    let start_ms = simulation.now().as_millis() as u64;
    let is_reached = (start_ms..start_ms + timeout_ms).step_by(10).any(|at_ms| {
        simulation.run_until_ms(at_ms);
        simulation.get_engine(node).mode() == expected
    });
    assert!(is_reached, "node {node} is not {expected:?} {timeout_ms} ms after {start_ms} ms");
}

fn check_throttled_node(throttle: Throttle) {
    let (mut simulation, honest) = start_under_load(1);
    simulation.apply_at(1000, Action::SetThrottle(vec![honest[0]], Some(throttle)));
    wait_for_mode(&mut simulation, honest[0], Mode::Following, 5000);
    simulation.apply_at(6000, Action::SetThrottle(vec![honest[0]], None));
    wait_for_mode(&mut simulation, honest[0], Mode::Voting, 5000);
    for &node in &honest[1..] {
        assert_eq!(simulation.get_engine(node).get_counters().following_starts, 0, "node {node}");
    }
    let latency_ms = simulation.assert_all_delivered().latencies.latency_ms;
    assert!(latency_ms.p99 < 2000.0, "{latency_ms:?}");
}

#[test]
fn node_without_cpu_follows_and_delays_no_other() {
    check_throttled_node(Throttle::Cpu(0.008));
}

#[test]
fn follower_without_cpu_gets_whole_messages_until_it_votes_again() {
    let mut scenario = parse_scenario("--nodes 12 --rate 1000 --payload-size 1024 --duration 10");
    scenario.publications.iter_mut().for_each(|publication| publication.node = 1);
    let mut simulation = Simulation::new(scenario, Options::default()).unwrap();
    let forwarded_count = Arc::new(AtomicUsize::new(0));
    let counter = forwarded_count.clone();
    simulation.set_packet_filter(Some(Box::new(move |packet| {
        if packet.class == Class::Push && packet.sender.index() != 1 {
            assert_eq!(packet.receiver.index(), 0);
            counter.fetch_add(1, Relaxed);
        }
        true
    })));
    simulation.apply_at(1000, Action::SetThrottle(vec![0], Some(Throttle::Cpu(0.025))));
    simulation.apply_at(5000, Action::SetThrottle(vec![0], None));
    let counters = simulation.get_engine(0).get_counters();
    let count = forwarded_count.load(Relaxed);
    assert!(count > 2000 && counters.pulled_messages < 500, "{count} forwarded messages, {counters:?}");
    wait_for_mode(&mut simulation, 0, Mode::Voting, 4000);
    simulation.run_until_ms(9000);
    let count = forwarded_count.load(Relaxed);
    simulation.assert_all_delivered();
    assert_eq!(forwarded_count.load(Relaxed), count);
}

#[test]
fn voter_follows_before_its_second_long_batch_and_relays_none_of_its_shards() {
    let mut scenario = parse_scenario("--nodes 12 --rate 1000 --payload-size 1024 --duration 3");
    scenario.publications.iter_mut().for_each(|publication| publication.node = 1);
    let mut simulation = Simulation::new(scenario, Options::default()).unwrap();
    let relayed_count = Arc::new(AtomicUsize::new(0));
    let counter = relayed_count.clone();
    simulation.set_packet_filter(Some(Box::new(move |packet| {
        if packet.class == Class::Shard && packet.sender.index() == 0 {
            let entries = ShardEntries::decode(&packet.bytes).unwrap();
            counter.fetch_add(entries.filter(|entry| entry.shard.is_some()).count(), Relaxed);
        }
        true
    })));
    for (at_ms, operation) in [(1000, Pause), (1200, Resume), (1201, Pause), (1550, Resume)] {
        simulation.apply_operation_at(at_ms, operation, [0]);
    }
    let is_following = (1551..1600).any(|at_ms| {
        simulation.run_until_ms(at_ms);
        simulation.get_engine(0).mode() == Mode::Following
    });
    assert!(is_following, "node 0 votes 50 ms after its second long batch has started");
    assert!(relayed_count.swap(0, Relaxed) > 0, "precondition: it has relayed as a voter");
    simulation.run_until_ms(1800);
    assert_eq!(relayed_count.load(Relaxed), 0);
    simulation.assert_all_delivered();
}

#[test]
fn node_on_a_slow_link_follows_and_delays_no_other() {
    check_throttled_node(Throttle::Link { downlink: 250_000, uplink: 250_000 });
}

#[test]
fn node_with_a_slow_disk_follows_and_delays_no_other() {
    check_throttled_node(SLOW_DISK);
}

#[test]
fn follower_publishes_and_delivers_without_vote_frames_or_relaying() {
    let (mut simulation, honest) = start_under_load(0);
    let node = honest[0];
    simulation.apply_at(1000, Action::SetThrottle(vec![node], Some(SLOW_DISK)));
    simulation.run_until_ms(5000);
    simulation.set_packet_filter(Some(Box::new(move |packet| {
        if packet.class == Class::Vote && [packet.sender.index(), packet.receiver.index()].contains(&node) {
            assert_eq!(Frame::peek_position(&packet.bytes).unwrap().kind, StreamKind::Reports, "{packet:?}");
        }
        true
    })));
    simulation.run_until_ms(14_000);
    assert_eq!(simulation.get_engine(node).mode(), Mode::Following);
    assert!(simulation.get_engine(node).list_peers().iter().all(|peer| !peer.is_recipient));
    let deliveries = simulation.list_deliveries(node);
    let last_own = deliveries.iter().rfind(|version| version.slot.sender.index() == node).unwrap();
    assert!(simulation.scenario().publications[last_own.publication.unwrap() as usize].at.as_millis() > 5000);
    simulation.set_packet_filter(None);
    simulation.apply_action(&Action::SetThrottle(vec![node], None));
    simulation.assert_all_delivered();
}

#[test]
fn network_progresses_while_more_nodes_are_slow_than_may_follow() {
    const SLOW_COUNT: usize = 6;
    let (mut simulation, honest) = start_under_load(SLOW_COUNT);
    simulation.apply_at(1000, Action::SetThrottle(honest[..2].to_vec(), Some(SLOW_DISK)));
    honest[..2].iter().for_each(|&node| wait_for_mode(&mut simulation, node, Mode::Following, 3000));
    simulation.apply_at(5000, Action::SetThrottle(honest[2..SLOW_COUNT].to_vec(), Some(SLOW_DISK)));
    simulation.assert_all_delivered();
}

#[test]
fn follower_votes_when_a_crash_leaves_too_few_voters() {
    let (mut simulation, honest) = start_under_load(3);
    simulation.apply_at(1000, Action::SetThrottle(vec![honest[0]], Some(SLOW_DISK)));
    wait_for_mode(&mut simulation, honest[0], Mode::Following, 3000);
    simulation.apply_operation_at(5000, nuhaven_harness::scenario::Operation::Kill, honest[1..3].to_vec());
    wait_for_mode(&mut simulation, honest[0], Mode::Voting, 2000);
    simulation.assert_all_delivered();
}

#[test]
fn node_votes_again_after_a_pause_that_wraps_the_time_in_a_frame() {
    let mut scenario = parse_scenario("--nodes 7 --senders 1 --rate 20 --duration 60");
    scenario.publications.retain(|publication| !(3..45).contains(&publication.at.as_secs()));
    scenario.publications.iter_mut().for_each(|publication| publication.links.clear());
    let node = (scenario.publications[0].node + 1) % 7;
    let mut simulation = Simulation::new(scenario, Options::default()).unwrap();
    simulation.apply_operation_at(2000, Pause, [node]);
    simulation.apply_operation_at(42_000, Resume, [node]);
    for at_ms in (47_000..60_000).step_by(100) {
        simulation.run_until_ms(at_ms);
        assert_eq!(simulation.get_engine(node).mode(), Mode::Voting, "at_ms {at_ms}");
    }
}
