//! A network that is offered more than it carries keeps its goodput, and the excess waits at the senders.

use std::time::Duration;

use nuhaven_harness::report::Report;
use nuhaven_harness::scenario::{Publication, Scenario, assign_roles};
use nuhaven_harness::simulator::{Action, DiskSpeed, Options, Simulation, Throttle};
use nuhaven_proto::roster::Quota;

use crate::support::{Script, SimulationExt, parse_scenario};

/// Asserts that every publication is delivered everywhere, within the time limit of totality.
fn run_workload(workload: &str, options: Options) -> Report {
    Simulation::new(parse_scenario(workload), options).unwrap().assert_all_delivered()
}

/// Compares four times `sustainable_rate` with that rate, which loads the limiting resource to about 80%.
fn check_overload(link_option: &str, options: Options, sustainable_rate: u32) {
    let [sustainable, overloaded] = [1, 4].map(|factor| {
        let rate = factor * sustainable_rate;
        let workload = format!("--nodes 10 --duration 15 --payload-size 4096 --quiet-senders 1 --rate {rate}");
        let mut simulation =
            Simulation::new(parse_scenario(&format!("{workload} {link_option}")), options.clone()).unwrap();
        simulation.run_until_ms(15_000);
        let is_throttled = (0..10).any(|node| simulation.get_engine(node).get_status().is_throttled);
        assert_eq!(is_throttled, factor > 1, "rate {rate}");
        let (expected_count, report) = (simulation.scenario().publications.len() as u64, simulation.finish());
        assert!(report.violations.is_empty(), "rate {rate}: {:#?}", report.violations);
        assert_eq!(report.latencies.delivered_everywhere, expected_count);
        report
    });
    let goodputs = [&sustainable, &overloaded].map(|report| report.goodput_per_second.unwrap());
    assert!(goodputs[1] >= goodputs[0], "goodput_per_second {goodputs:?}");
}

#[test]
fn goodput_holds_when_links_are_the_limit() {
    check_overload("--link-mbit 10", Options::default(), 110);
}

#[test]
fn goodput_holds_when_cpus_are_the_limit() {
    check_overload("", Options { cpu_share: 0.02, ..Options::default() }, 200);
}

/// The overloaded run of the previous test.
#[test]
fn fourfold_cpu_overload_keeps_totality() {
    for seed in 0..8 {
        let workload =
            format!("--nodes 10 --duration 15 --payload-size 4096 --quiet-senders 1 --rate 800 --seed {seed}");
        run_workload(&workload, Options { cpu_share: 0.02, ..Options::default() });
    }
}

/// The requests of the busiest sender's clients alone need several times its CPU.
#[test]
fn goodput_and_totality_hold_at_ten_times_the_cpu_capacity() {
    let [sustainable, overloaded] = [250, 2500].map(|rate| {
        let workload = format!("--nodes 10 --duration 6 --payload-size 4096 --reply-fraction 0 --rate {rate}");
        let report = run_workload(&workload, Options { cpu_share: 0.02, ..Options::default() });
        report.goodput_by_second[2..6].iter().sum::<u64>() as f64
    });
    assert!(overloaded >= 0.8 * sustainable, "deliveries: {overloaded} against {sustainable}");
}

#[test]
fn network_recovers_from_a_burst_of_twenty_times_its_capacity() {
    let workload = "--nodes 10 --duration 60 --rate 60 --burst-rate 2500 --burst-at 2 --burst-duration 1";
    let report = run_workload(workload, Options { cpu_share: 0.01, ..Options::default() });
    let last_p99s_ms = &report.latencies.p99_ms_by_second[50..60];
    assert!(last_p99s_ms.iter().flatten().all(|&p99_ms| p99_ms < 2000.0), "last_p99s_ms {last_p99s_ms:?}");
}

/// One message of each sender takes 6 s of every disk.
#[test]
fn totality_holds_with_less_than_one_message_in_flight_per_sender() {
    let workload = "--nodes 40 --duration 20 --rate 25 --payload-size 65536 --reply-fraction 0";
    let report = run_workload(workload, Options { disk_mib_per_second: Some(0.4), ..Options::default() });
    let delivered_count = report.goodput_by_second[5..20].iter().sum::<u64>();
    assert!(delivered_count >= 77, "delivered_count {delivered_count} is below 0.8 of the disks' speed");
}

#[test]
fn goodput_holds_when_disks_are_the_limit() {
    check_overload("", Options { disk_mib_per_second: Some(1.0), ..Options::default() }, 160);
}

/// The overloaded run of the previous test.
#[test]
fn fourfold_disk_overload_keeps_totality() {
    for seed in 2..6 {
        let workload =
            format!("--nodes 10 --duration 15 --payload-size 4096 --quiet-senders 1 --rate 640 --seed {seed}");
        run_workload(&workload, Options { disk_mib_per_second: Some(1.0), ..Options::default() });
    }
}

/// Five voters among 405 members. `sender_count` of them publish 4 KB per second each, and all syncs take 400 ms from
/// `slowdown_ms` on, or from the start. Returns the highest latency at node 0 in milliseconds.
fn measure_latency_of_light_senders(sender_count: usize, slowdown_ms: Option<u64>) -> u64 {
    let (offline_nodes, mut script) = (5..405, Script::new());
    (script.arguments.node_count, script.options.observers) = (offline_nodes.end, offline_nodes.clone().collect());
    let publications = (0..30 * sender_count).map(|index| Publication {
        at: Duration::from_secs(index as u64) / sender_count as u32,
        node: index % sender_count,
        size: 4000,
        links: Vec::new(),
        cites_byzantine: false,
    });
    let speed = DiskSpeed { fsync_time: Duration::from_millis(400), bytes_per_second: None };
    if slowdown_ms.is_none() {
        script.options.fsync_ms = 400;
    }
    let roles = assign_roles(&script.arguments, offline_nodes.map(|node| (node, "silent".to_owned())).collect());
    let scenario = Scenario::from_parts(&script.arguments, roles, publications.collect(), Vec::new());
    let mut simulation = Simulation::new(scenario, script.options).unwrap();
    let mut max_latency_ms = 0;
    for at_ms in (0..90_000).step_by(100) {
        simulation.run_until_ms(at_ms);
        if Some(at_ms) == slowdown_ms {
            simulation.apply_action(&Action::SetThrottle((0..5).collect(), Some(Throttle::Disk(speed))));
        }
        let delivered_count = simulation.get_engine(0).get_counters().delivered_messages as usize;
        if let Some(oldest) = simulation.scenario().publications.get(delivered_count) {
            max_latency_ms = max_latency_ms.max(at_ms.saturating_sub(oldest.at.as_millis() as u64));
        }
    }
    simulation.assert_all_delivered();
    max_latency_ms
}

/// Less traffic would not shorten these syncs. The control's disks have always been that slow.
#[test]
fn light_senders_are_not_throttled_after_the_disks_of_an_idle_network_slow_down() {
    for sender_count in [1, 3] {
        let [steady_ms, actual_ms] =
            [None, Some(5000)].map(|slowdown_ms| measure_latency_of_light_senders(sender_count, slowdown_ms));
        assert!(actual_ms < steady_ms * 5 / 4, "sender_count {sender_count}: {actual_ms} ms against {steady_ms} ms");
    }
}

#[test]
fn backlog_of_a_returning_sender_is_delivered() {
    let mut scenario = parse_scenario(
        "--nodes 20 --rate 120 --payload-size 65536 --duration 5 --faults crash --fault-at 1 \
         --retention-bytes 64000000 --link-mbit 1000 --reply-fraction 0",
    );
    let node = scenario.faults[0].nodes[0];
    // The node's clients publish about 10 MiB while it is offline.
    scenario.publications.iter_mut().step_by(3).for_each(|publication| publication.node = node);
    // The quota, the budget and the uplink all allow the whole backlog at once.
    scenario.roles[node].quota = Quota::HUB;
    scenario.budget.bytes_per_second *= 8;
    Simulation::new(scenario, Options::default()).unwrap().assert_all_delivered();
}

/// Simulated time, so the host's speed does not matter.
#[test]
#[should_panic(expected = "known issue P1")]
fn known_issue_p1_quiet_sender_misses_the_latency_target_when_nodes_lack_cpu() {
    let scenario = parse_scenario("--nodes 10 --duration 5 --payload-size 1024 --quiet-senders 1 --rate 800");
    let options = Options { cpu_share: 0.008, ..Options::default() };
    let p99_ms = Simulation::new(scenario, options).unwrap().finish().latencies.quiet_sender_p99_ms.unwrap();
    assert!(p99_ms < 2000.0, "known issue P1: quiet_sender_p99_ms {p99_ms}");
}

#[test]
fn cpu_overload_of_all_nodes_keeps_totality() {
    let workload = "--nodes 10 --duration 3 --payload-size 4096 --rate 1000";
    run_workload(workload, Options { cpu_share: 0.005, ..Options::default() });
}

/// The relays pace senders at the roster's budget, whatever the CPUs allow, and these attackers ignore the send window.
#[test]
#[should_panic(expected = "known issue X1")]
fn known_issue_x1_flood_within_the_budget_takes_the_capacity_of_nodes_that_lack_cpu() {
    let scenario = parse_scenario("--nodes 10 --duration 15 --rate 60 --byzantine 0.2 --behavior flood-quota");
    let report = Simulation::new(scenario, Options { cpu_share: 0.02, ..Options::default() }).unwrap().finish();
    let goodput = report.goodput_per_second.unwrap();
    assert!(goodput >= 0.8 * 60.0, "known issue X1: goodput_per_second is {goodput}");
}
