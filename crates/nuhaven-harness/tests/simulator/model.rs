//! Determinism, the models of CPU, network and disk, and the quick set of random schedules.

use clap::Parser;
use nuhaven_harness::report::Report;
use nuhaven_harness::scenario::{Scenario, ScenarioArguments};
use nuhaven_harness::simulator::{Action, Options, Packet, Schedule, Throttle, simulate_scenario};
use nuhaven_proto::types::{Class, MemberId};
use rayon::prelude::*;

use crate::support::{BYZANTINE, HONEST, Script, SimulationExt};

const QUICK_SCHEDULE_COUNT: u32 = 106;

fn simulate_arguments(arguments: &str, options: Options) -> Report {
    let arguments = ScenarioArguments::parse_from([""].into_iter().chain(arguments.split(' ')));
    let report = simulate_scenario(Scenario::new(&arguments).unwrap(), options).unwrap();
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
    assert!(report.latencies.delivered_everywhere > 0);
    report
}

#[test]
fn result_depends_on_the_seed_and_not_on_the_thread_count() {
    let [first, second, other_seed] = [(1, 1), (1, 3), (2, 3)].map(|(seed, thread_count)| {
        let arguments =
            format!("--nodes 130 --rate 20 --duration 1 --network wan --byzantine 0.2 --behavior mixed --seed {seed}");
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        serde_json::to_value(
            pool.install(|| simulate_arguments(&arguments, Options { slow_nodes: 0.05, ..Options::default() })),
        )
        .unwrap()
    });
    assert_eq!(first, second);
    assert_ne!(first["state_hash"], other_seed["state_hash"]);
}

#[test]
fn spill_file_changes_no_result() {
    let arguments =
        "--nodes 10 --rate 500 --duration 4 --network wan --faults crash --fault-fraction 0.2 --fault-duration 2";
    let [expected, actual] = [None, Some(std::env::temp_dir())].map(|spill_dir| {
        let options = Options { spill_dir, segment_size: Some(1 << 20), ..Options::default() };
        serde_json::to_value(simulate_arguments(arguments, options)).unwrap()
    });
    assert_eq!(actual, expected);
}

#[test]
fn schedule_repeats_from_its_seed() {
    (0..8).into_par_iter().for_each(|seed| {
        let [first, second] = [(); 2].map(|()| Schedule::from_seed(seed).run().unwrap());
        assert_eq!(first.details["state_hash"], second.details["state_hash"], "seed {seed}");
    });
}

#[test]
fn random_schedules_keep_every_promise() {
    let find_failure = |seed| {
        let failure = match Schedule::from_seed(seed).run() {
            Ok(report) if report.violations.is_empty() => return None,
            Ok(report) => format!("{:#?}", report.violations),
            Err(error) => format!("{error:#}"),
        };
        Some(format!("simulate --schedules 1 --seed {seed}: {failure}"))
    };
    // The threads of the global pool print panics into the captured output of the test that has used it first.
    let pool = rayon::ThreadPoolBuilder::new().build().unwrap();
    let failures: Vec<_> = pool.install(|| {
        let seeds = (0..QUICK_SCHEDULE_COUNT).into_par_iter().with_max_len(1);
        seeds.filter_map(|seed| find_failure(seed.into())).collect()
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

fn assert_schedule_passes(seed: u64) {
    let violations = Schedule::from_seed(seed).run().unwrap().violations;
    assert!(violations.is_empty(), "known issue M83: seed {seed}: {violations:#?}");
}

#[test]
#[should_panic(expected = "known issue M83")]
fn known_issue_m83_gap_covers_an_update_that_a_member_retains() {
    assert_schedule_passes(3_302_301);
}

#[test]
#[should_panic(expected = "known issue M83")]
fn known_issue_m83_fetch_of_the_state_outlasts_the_schedule() {
    assert_schedule_passes(3_301_175);
}

#[test]
#[should_panic(expected = "known issue M83")]
fn known_issue_m83_totality_is_late_after_overlapping_faults() {
    [3_301_612, 3_300_458, 3_302_488, 3_302_753].into_iter().for_each(assert_schedule_passes);
}

#[test]
fn quick_schedules_have_observers_full_shares_and_suspends() {
    let features = Vec::from_iter((0..QUICK_SCHEDULE_COUNT).flat_map(|seed| Schedule::from_seed(seed.into()).features));
    for expected in ["observers", "full-share", "overflow-state", "suspend"] {
        assert!(features.iter().any(|feature| feature == expected), "no schedule has {expected}");
    }
}

#[test]
fn panic_in_a_schedule_becomes_an_error_with_its_seed_and_message() {
    let mut schedule = Schedule::from_seed(3);
    schedule.actions = vec![(std::time::Duration::ZERO, Action::FreeDisk { node: 1000 })];
    let message = schedule.run().expect_err("node 1000 does not exist").to_string();
    assert!(message.starts_with("the simulation of seed 3 panicked: index out of bounds"), "{message}");
}

#[test]
fn latency_includes_site_delays_and_fsync_time() {
    let measure_p50 = |network: &str, fsync_ms| {
        let options = Options { fsync_ms, ..Options::default() };
        simulate_arguments(&format!("--duration 1 --network {network}"), options).latencies.latency_ms.p50
    };
    let lan_p50 = measure_p50("lan", 1);
    // Four one-way trips, or four fsyncs in sequence: the message, then each of the three votes.
    assert!(measure_p50("wan", 1) > lan_p50 + 4.0 * 10.0);
    assert!(measure_p50("lan", 100) > lan_p50 + 4.0 * 50.0);
}

#[test]
fn latency_includes_cpu_time_and_disk_transfer_time() {
    let measure_p50 = |options| {
        simulate_arguments("--nodes 10 --rate 2 --duration 4 --payload-size 65536", options).latencies.latency_ms.p50
    };
    let unlimited_p50 = measure_p50(Options { cpu_share: f64::INFINITY, ..Options::default() });
    // Four hops in sequence, each with at least one iteration of over 0.1 ms at the sender and at the receiver.
    assert!(measure_p50(Options { cpu_share: 0.01, ..Options::default() }) > unlimited_p50 + 8.0 * 10.0);
    // The sender and then each voter write the payload, in 125 ms.
    assert!(measure_p50(Options { disk_mib_per_second: Some(0.5), ..Options::default() }) > unlimited_p50 + 200.0);
}

#[test]
fn throttled_node_drops_datagrams_at_its_bottleneck() {
    let slow_link = Throttle::Link { downlink: 100_000, uplink: 100_000 };
    let cases = [(None, [false, false]), (Some(Throttle::Cpu(1e-5)), [true, false]), (Some(slow_link), [false, true])];
    for (throttle, expected) in cases {
        let mut simulation = Script::new().with_load(0..1000, HONEST).start();
        simulation.apply_at(0, Action::SetThrottle(vec![0], throttle));
        // 10 MB/s of packets that no window limits.
        for (index, sender) in (0..10_000).zip(BYZANTINE.cycle()) {
            simulation.run_until_ms(index / 10);
            let (sender, bytes) = (MemberId(sender as u16), vec![0; 1000].into());
            simulation.inject_packet(Packet { sender, receiver: MemberId(0), class: Class::Vote, bytes });
        }
        simulation.apply_at(1500, Action::SetThrottle(vec![0], None));
        let counters = simulation.assert_all_delivered().transport_counters;
        let actual = ["receive_buffer_drops", "downlink_drops"].map(|name| counters.get(name) > 0);
        assert_eq!(actual, expected, "{throttle:?}");
    }
}

#[test]
fn satellite_nodes_do_not_delay_the_others() {
    let report =
        simulate_arguments("--nodes 20 --rate 20 --duration 3 --network wan --satellite 0.1", Options::default());
    let satellite_p50 = report.latencies.satellite_latency_ms.unwrap().p50;
    assert!(satellite_p50 > report.latencies.latency_ms.p50 + 200.0, "{report}");
}

#[test]
fn full_quorums_sample_every_member() {
    let report =
        simulate_arguments("--nodes 100 --rate 5 --duration 1", Options { full_quorums: true, ..Options::default() });
    assert_eq!(report.details["sample_size"], 100);
}
