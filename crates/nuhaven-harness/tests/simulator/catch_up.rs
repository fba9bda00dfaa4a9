//! Catch-up on slow links and at the retention limit.

use std::time::Duration;

use nuhaven_harness::scenario::Operation::{Kill, Restart, Wipe};
use nuhaven_harness::scenario::{Network, Scenario};
use nuhaven_harness::simulator::{Action, Options, Simulation, Throttle};
use nuhaven_proto::engine::NodeState;

use crate::support::{HONEST, Script, SimulationExt, parse_scenario};

/// A node refuses a link to a message that it has pruned, so this keeps only the links of at most `max_age`.
fn remove_old_links(scenario: &mut Scenario, max_age: Duration) {
    let times = Vec::from_iter(scenario.publications.iter().map(|item| item.at));
    for item in &mut scenario.publications {
        item.links.retain(|&link| item.at <= times[link as usize] + max_age);
    }
}

/// One of 20 nodes crashes at 2 s.
fn create_scenario(options: &str) -> Scenario {
    parse_scenario(&format!("--nodes 20 --byzantine 0.2 --faults crash --fault-at 2 {options}"))
}

#[test]
fn connected_client_reads_every_delivery_of_a_backlog_as_large_as_the_log() {
    let scenario = create_scenario("--duration 25 --fault-duration 15 --payload-size 65536 --retention-bytes 64000000");
    let report = Simulation::new(scenario, Options::default()).unwrap().assert_promises();
    let [published_count, skipped_count] =
        ["published_messages", "skipped_messages"].map(|name| report.engine_counters.get(name));
    assert!(skipped_count > 0);
    assert_eq!(report.history_counters.get("deliveries") + skipped_count, published_count * HONEST.len() as u64);
}

#[test]
fn catch_up_of_one_sender_stays_within_the_size_limit_and_the_working_space() {
    const MAX_BYTES: u64 = 8 << 20;
    let mut arguments = parse_scenario("--nodes 5 --rate 200 --payload-size 20000 --duration 25").arguments;
    arguments.network = Network::Lan;
    let mut scenario = Scenario::new(&arguments).unwrap();
    let count_publications = |node| scenario.publications.iter().filter(|item| item.node == node).count();
    let sender = (0..5).max_by_key(|&node| count_publications(node)).unwrap();
    let node = (sender + 1) % 5;
    scenario.publications.retain(|item| item.node == sender);
    let options = Options {
        working_space_bytes: Some(MAX_BYTES),
        retention_bytes_by_node: [(node, MAX_BYTES)].into(),
        ..Options::default()
    };
    let mut simulation = Simulation::new(scenario, options).unwrap();
    simulation.apply_operation_at(1000, Kill, [node]);
    simulation.apply_operation_at(30_000, Restart, [node]);
    let measure_usage = |at_ms| {
        simulation.run_until_ms(at_ms);
        simulation.get_file_system(node).get_used_bytes()
    };
    let peak_bytes = (30_000..35_000).map(measure_usage).max().unwrap();
    let [expected_count, actual_count] = [sender, node].map(|node| simulation.list_deliveries(node).len() as u64);
    assert!(expected_count * 20_000 > 2 * MAX_BYTES, "precondition: expected_count {expected_count}");
    assert_eq!(actual_count, expected_count);
    assert!(peak_bytes <= 2 * MAX_BYTES, "peak_bytes {peak_bytes}");
}

#[test]
fn backlog_is_fetched_under_load_with_a_small_log() {
    for workload in ["--nodes 64", "--nodes 30 --payload-size 65536 --rate 120"] {
        let faults = "--faults crash --fault-fraction 0.001 --fault-at 1";
        let mut scenario = parse_scenario(&format!("{workload} {faults} --retention-bytes 64000000 --duration 10"));
        let node = scenario.faults[0].nodes[0];
        // A node refuses a link that it has pruned, so no reply waits for the crashed node.
        let senders = Vec::from_iter(scenario.publications.iter().map(|item| item.node));
        for item in &mut scenario.publications {
            item.links.retain(|&link| item.node != node && senders[link as usize] != node);
        }
        remove_old_links(&mut scenario, Duration::from_secs(2));
        let mut simulation = Simulation::new(scenario, Options { full_quorums: true, ..Options::default() }).unwrap();
        simulation.run_until_ms(12_000);
        assert_eq!(simulation.get_engine(node).get_status().backlog_messages, 0, "{workload}");
        simulation.assert_all_delivered();
    }
}

fn start_satellite_outage(seed: u64) -> Simulation {
    let mut scenario = create_scenario(&format!("--duration 65 --fault-duration 60 --seed {seed}"));
    scenario.roles[scenario.faults[0].nodes[0]].is_satellite = true;
    Simulation::new(scenario, Options::default()).unwrap()
}

#[test]
fn satellite_node_catches_up_at_link_speed() {
    start_satellite_outage(1).assert_all_delivered();
}

#[test]
#[should_panic(expected = "known issue K40")]
fn known_issue_k40_satellite_node_misses_its_time_limit_with_some_seeds() {
    for seed in 2..14 {
        let max_totality_ms = start_satellite_outage(seed).finish().max_totality_ms;
        assert!(max_totality_ms <= 5000.0, "known issue K40: max_totality_ms is {max_totality_ms} with seed {seed}");
    }
}

#[test]
fn node_skips_900_pruned_incarnations_after_one_gap_timeout() {
    const RESTART_COUNT: u64 = 60;
    let (senders, restart_times_ms) = (1..HONEST.end, (0..RESTART_COUNT).map(|index| index * 3000));
    let add_load = |script: Script, at_ms| script.with_load(at_ms..at_ms + 750, senders.clone());
    let mut simulation = restart_times_ms.clone().fold(Script::new().with_retention(6000), add_load).start();
    simulation.apply_operation_at(0, Kill, [0]);
    for at_ms in restart_times_ms {
        simulation.apply_operation_at(at_ms, Kill, senders.clone());
        simulation.apply_operation_at(at_ms, Restart, senders.clone());
    }
    simulation.apply_operation_at(RESTART_COUNT * 3000 + 10_000, Restart, [0]);
    simulation.run_for(Duration::from_secs(60 + 15));
    let status = simulation.get_engine(0).get_status();
    assert_eq!(
        (status.state, status.counters.skipped_messages),
        (NodeState::Ready, RESTART_COUNT * senders.len() as u64)
    );
    assert_eq!(simulation.assert_promises().history_counters.get("gaps"), RESTART_COUNT * senders.len() as u64);
}

#[test]
fn wiped_node_fetches_long_pruned_chains_from_few_holders() {
    for holders in [13..16, 15..16] {
        let mut script = Script::new().with_retention(4000).with_load(0..45_000, 1..3);
        script.options.max_age_by_node = holders.clone().map(|node| (node, Duration::from_secs(3600))).collect();
        let mut simulation = script.start();
        for at_ms in [10_000, 20_000, 30_000, 42_000] {
            [Kill, Restart].into_iter().for_each(|operation| simulation.apply_operation_at(at_ms, operation, 1..3));
        }
        [Wipe, Restart].into_iter().for_each(|operation| simulation.apply_operation_at(46_000, operation, [0]));
        assert_eq!(simulation.assert_all_delivered().history_counters.get("gaps"), 0, "holders {holders:?}");
    }
}

#[test]
fn recovery_after_a_disk_loss_ends_only_when_saved_messages_are_readable() {
    let mut script = Script::new().with_load(0..500, 0..1);
    script.options.fsync_ms = 150;
    let mut simulation = script.start();
    simulation.wait_for_convergence();
    let saved = simulation.list_deliveries(0);
    [Wipe, Restart].into_iter().for_each(|operation| simulation.apply_operation_at(5000, operation, [0]));
    for at_ms in 5000..8000 {
        simulation.run_until_ms(at_ms);
        let is_ready = simulation.get_engine(0).state() == NodeState::Ready;
        for version in &saved {
            assert!(!matches!(simulation.get_engine(0).find_own_update(version.id), Ok(Some(_))));
            assert!(!is_ready || simulation.get_reader(0).find_by_id(version.id).unwrap().is_some());
        }
    }
    assert_eq!((simulation.get_engine(0).state(), saved.len()), (NodeState::Ready, 10));
}

/// Restarts node 0, which has missed `message_count` messages of 64 KiB, at 10 s.
fn restart_behind_backlog(message_count: u64, downlink: u64) -> Simulation {
    restart_script_behind_backlog(Script::new(), message_count, downlink)
}

fn restart_script_behind_backlog(script: Script, message_count: u64, downlink: u64) -> Simulation {
    let mut script = script.with_load(0..50 * message_count, 1..4);
    script.publications.iter_mut().for_each(|item| (item.at, item.size) = (item.at / 5, 65_536));
    let mut simulation = script.start();
    simulation.apply_operation_at(0, Kill, [0]);
    simulation.apply_action(&Action::SetThrottle(vec![0], Some(Throttle::Link { downlink, uplink: downlink })));
    simulation.apply_operation_at(10_000, Restart, [0]);
    simulation
}

/// Returns how many messages are delivered after each of `N` intervals of 0.75 times their transfer time.
fn count_catch_up_deliveries<const N: usize>(message_count: u64, downlink: u64) -> [u64; N] {
    let mut simulation = restart_behind_backlog(message_count, downlink);
    let link_time = Duration::from_millis(message_count * 65_536_000 / downlink);
    std::array::from_fn(|_| {
        simulation.run_for(link_time * 3 / 4);
        simulation.get_engine(0).get_counters().delivered_messages
    })
}

#[test]
fn backlog_arrives_near_the_speed_of_a_slow_link_and_oldest_first() {
    for (message_count, downlink) in [(400, 1_250_000), (100, 250_000)] {
        let counts: [u64; 2] = count_catch_up_deliveries(message_count, downlink);
        assert!(counts[0] >= message_count / 4 && counts[1] == message_count, "downlink {downlink}: counts {counts:?}");
    }
}

/// The node is configured for 200 Mbit/s, and its link carries 0.5. Returns the duration of its catch-up in steps of 0.75 times
/// the transfer time.
fn count_steps_of_slow_catch_up(seed: u64) -> usize {
    let (message_count, downlink) = (25, 62_500);
    let step_time = Duration::from_millis(message_count * 65_536_000 / downlink) * 3 / 4;
    let mut script = Script::new();
    script.arguments.seed = seed;
    let mut simulation = restart_script_behind_backlog(script, message_count, downlink);
    let step_count = (1..=10).find(|_| {
        simulation.run_for(step_time);
        simulation.get_engine(0).get_counters().delivered_messages == message_count
    });
    step_count.unwrap_or_else(|| panic!("the catch-up of seed {seed} has stalled"))
}

#[test]
fn first_pulls_do_not_overload_a_link_far_below_its_configured_speed() {
    let mut step_counts = Vec::from_iter((1..=15).map(count_steps_of_slow_catch_up));
    step_counts.sort_unstable();
    assert!(step_counts[7] <= 2 && step_counts[14] <= 3, "step_counts {step_counts:?}");
}

/// The catch-up takes 1.3 to 1.6 times the transfer time, depending on which packets are lost.
#[test]
#[should_panic(expected = "known issue M5")]
fn known_issue_m5_first_pulls_delay_some_catch_ups_beyond_one_and_a_half_transfer_times() {
    for seed in 1..=30 {
        assert!(count_steps_of_slow_catch_up(seed) <= 2, "known issue M5: seed {seed}");
    }
}

/// The same maps alone arrive within 1.5 times their transfer time of 26 s.
#[test]
fn maps_after_small_updates_do_not_overload_a_slow_link() {
    let mut script = Script::new().with_load(0..50 * 400, 1..4);
    for (index, item) in script.publications.iter_mut().enumerate() {
        (item.at, item.size) = (item.at / 5, if index < 300 { 100 } else { 65_536 });
    }
    let mut simulation = script.start();
    simulation.apply_operation_at(0, Kill, [0]);
    simulation.apply_action(&Action::SetThrottle(vec![0], Some(Throttle::Link { downlink: 250_000, uplink: 250_000 })));
    simulation.apply_operation_at(10_000, Restart, [0]);
    let counts = [42_000, 200_000].map(|duration_ms| {
        simulation.run_for(Duration::from_millis(duration_ms));
        simulation.get_engine(0).get_counters().delivered_messages
    });
    assert_eq!(counts[1], 400, "the catch-up has stalled: counts {counts:?}");
    assert_eq!(counts[0], 400, "counts {counts:?}");
}

/// The payloads take 4.4 s on the link.
#[test]
#[should_panic(expected = "known issue M12")]
fn known_issue_m12_backlog_that_fits_the_link_in_five_seconds_takes_longer() {
    let mut simulation = restart_behind_backlog(168, 2_500_000);
    let counts = [5, 30].map(|seconds| {
        simulation.run_for(Duration::from_secs(seconds));
        simulation.get_engine(0).get_counters().delivered_messages
    });
    assert_eq!(counts[1], 168, "the catch-up has stalled: counts {counts:?}");
    assert_eq!(counts[0], 168, "known issue M12");
}

/// Wipes a node with 8 MiB when only three of nine others retain its backlog of about 38 MB. Returns that node, and
/// the number of messages in the backlog.
fn wipe_behind_pruned_backlog(working_space_bytes: Option<u64>) -> (Simulation, usize, u64) {
    let mut scenario = parse_scenario("--nodes 10 --rate 300 --duration 45");
    remove_old_links(&mut scenario, Duration::from_secs(2));
    let count_publications = |node| scenario.publications.iter().filter(|item| item.node == node).count();
    let node = (0..10).min_by_key(|&node| count_publications(node)).unwrap();
    let backlog_count = scenario.publications.partition_point(|item| item.at < Duration::from_secs(29)) as u64;
    let limits = (4..=10).map(|offset| ((node + offset) % 10, 8 << 20));
    let options = Options { retention_bytes_by_node: limits.collect(), working_space_bytes, ..Options::default() };
    let mut simulation = Simulation::new(scenario, options).unwrap();
    [Wipe, Restart].into_iter().for_each(|operation| simulation.apply_operation_at(30_000, operation, [node]));
    (simulation, node, backlog_count)
}

/// Returns whether the wiped node has delivered its backlog after 5 s and after 12 s.
fn fetch_pruned_backlog(working_space_bytes: Option<u64>) -> [bool; 2] {
    let (mut simulation, node, backlog_count) = wipe_behind_pruned_backlog(working_space_bytes);
    [35_000, 42_000].map(|at_ms| {
        simulation.run_until_ms(at_ms);
        let counters = simulation.get_engine(node).get_counters();
        counters.delivered_messages >= backlog_count && counters.skipped_messages == 0
    })
}

#[test]
fn later_messages_in_a_full_backlog_do_not_delay_the_next_ones() {
    let [_, is_complete] = fetch_pruned_backlog(Some(8 << 20));
    assert!(is_complete, "the catch-up has stalled");
}

/// Each incarnation gets room in the full backlog only once the one before it is delivered.
#[test]
fn pruned_incarnations_beyond_the_working_space_arrive_within_the_totality_limit() {
    const WIPE_MS: u64 = 130_000;
    let restart_times_ms = (0..60).map(|index| index * 2000);
    let add_load = |script: Script, at_ms| script.with_load(at_ms + 500..at_ms + 900, 1..2);
    let mut script = restart_times_ms.clone().fold(Script::new().with_retention(4000), add_load);
    script.publications.iter_mut().for_each(|item| item.size = 65_536);
    script.arguments.network = Network::Lan;
    script.options.max_age_by_node = [0, 13, 14, 15].map(|node| (node, Duration::from_secs(3600))).into();
    script.options.retention_bytes_by_node.insert(0, 8 << 20);
    script.options.working_space_bytes = Some(8 << 20);
    let message_count = script.publications.len() as u64;
    let mut simulation = script.start();
    for at_ms in restart_times_ms {
        [Kill, Restart].into_iter().for_each(|operation| simulation.apply_operation_at(at_ms, operation, [1]));
    }
    [Wipe, Restart].into_iter().for_each(|operation| simulation.apply_operation_at(WIPE_MS, operation, [0]));
    simulation.run_until_ms(WIPE_MS + 5000);
    let counters = simulation.get_engine(0).get_counters();
    assert_eq!((counters.delivered_messages, counters.skipped_messages), (message_count, 0));
}

#[test]
fn small_size_limit_does_not_slow_a_catch_up() {
    let [is_on_time, _] = fetch_pruned_backlog(None);
    assert!(is_on_time);
}

#[test]
fn catch_up_of_many_senders_stays_within_the_size_limit_and_the_working_space() {
    const WORKING_BYTES: u64 = 32 << 20;
    let (mut simulation, node, backlog_count) = wipe_behind_pruned_backlog(Some(WORKING_BYTES));
    let measure_usage = |at_ms| {
        simulation.run_until_ms(at_ms);
        simulation.get_file_system(node).get_used_bytes()
    };
    let peak_bytes = (30_000..=42_000).step_by(100).map(measure_usage).max().unwrap();
    let delivered_count = simulation.get_engine(node).get_counters().delivered_messages;
    assert!(delivered_count >= backlog_count, "precondition: the backlog is delivered");
    assert!(peak_bytes <= (8 << 20) + WORKING_BYTES, "peak_bytes {peak_bytes}");
}
