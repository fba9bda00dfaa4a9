//! A network that is offered more than it carries keeps its goodput, and the excess waits at the senders.

use nuhaven_harness::checker::Promise;
use nuhaven_harness::simulator::{Options, Simulation};
use nuhaven_proto::roster::Quota;

use crate::support::{SimulationExt, parse_scenario};

/// Compares four times `sustainable_rate` with that rate, which loads the limiting resource to about 80%.
/// The overloaded run may violate only `known_violations`.
fn check_overload(link_option: &str, options: Options, sustainable_rate: u32, known_violations: &[Promise]) {
    let [sustainable, overloaded] = [1, 4].map(|factor| {
        let rate = factor * sustainable_rate;
        let workload = format!("--nodes 10 --duration 15 --payload-size 4096 --quiet-senders 1 --rate {rate}");
        let mut simulation =
            Simulation::new(parse_scenario(&format!("{workload} {link_option}")), options.clone()).unwrap();
        simulation.run_until_ms(15_000);
        let is_throttled = (0..10).any(|node| simulation.get_engine(node).get_status().is_throttled);
        assert_eq!(is_throttled, factor > 1, "rate {rate}");
        let (expected_count, report) = (simulation.scenario().publications.len() as u64, simulation.finish());
        let is_known = |promise| factor > 1 && known_violations.contains(promise);
        assert!(report.violations.counts.keys().all(is_known), "rate {rate}: {:#?}", report.violations);
        assert_eq!(report.latencies.delivered_everywhere, expected_count);
        report
    });
    let goodputs = [&sustainable, &overloaded].map(|report| report.goodput_per_second.unwrap());
    assert!(goodputs[1] >= goodputs[0], "goodput_per_second {goodputs:?}");
}

#[test]
fn goodput_holds_when_links_are_the_limit() {
    check_overload("--link-mbit 10", Options::default(), 110, &[]);
}

/// Whether this overload exceeds the time limit of totality depends on the seed, which is known issue M10.
#[test]
fn goodput_holds_when_cpus_are_the_limit() {
    check_overload("", Options { cpu_share: 0.02, ..Options::default() }, 200, &[Promise::TotalityTime]);
}

/// The overloaded run of the previous test. Release 0.6.0 stays below 3.7 s with seeds 0 to 3.
#[test]
#[should_panic(expected = "known issue M10")]
fn known_issue_m10_fourfold_cpu_overload_exceeds_the_totality_limit() {
    for seed in 0..8 {
        let workload =
            format!("--nodes 10 --duration 15 --payload-size 4096 --quiet-senders 1 --rate 800 --seed {seed}");
        let options = Options { cpu_share: 0.02, ..Options::default() };
        let max_totality_ms = Simulation::new(parse_scenario(&workload), options).unwrap().finish().max_totality_ms;
        assert!(max_totality_ms <= 5000.0, "known issue M10: max_totality_ms is {max_totality_ms} with seed {seed}");
    }
}

#[test]
fn goodput_holds_when_disks_are_the_limit() {
    check_overload("", Options { disk_mib_per_second: Some(1.0), ..Options::default() }, 160, &[]);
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
#[should_panic(expected = "known issue M10")]
fn known_issue_m10_cpu_overload_of_all_nodes_exceeds_the_totality_limit() {
    let scenario = parse_scenario("--nodes 10 --duration 3 --payload-size 4096 --rate 1000");
    let report = Simulation::new(scenario, Options { cpu_share: 0.005, ..Options::default() }).unwrap().finish();
    assert_ne!(report.latencies.delivered_everywhere, 0);
    assert!(report.max_totality_ms <= 5000.0, "known issue M10: max_totality_ms is {}", report.max_totality_ms);
}
