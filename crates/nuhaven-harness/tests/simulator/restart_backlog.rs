//! A returning node publishes while it fetches other senders' backlog.

use std::time::Duration;

use nuhaven_harness::scenario::Operation::{self, Heal, Kill, Partition, Restart};
use nuhaven_harness::scenario::{Publication, Scenario, assign_roles};
use nuhaven_harness::simulator::{Action, Options, Simulation, Throttle};

use crate::support::{SimulationExt, parse_scenario};

const BACKLOG_COUNT: usize = 225;
const PUBLISH_MS: u64 = 11_500;

/// Node 0 misses 13.5 MB between `outage` and `recovery`, fetches them at 10 Mbit/s, and publishes 1 KB after 1.5 s.
/// Returns the milliseconds until node 1 has delivered that update.
fn measure_own_update_latency(outage: Operation, recovery: Operation) -> u64 {
    let arguments = parse_scenario("--nodes 7 --byzantine 0 --duration 0").arguments;
    let create_publication = |index: usize| {
        let at = Duration::from_millis(1000 + 22 * index as u64);
        Publication { at, node: 1 + index % 4, size: 60_000, ..Publication::default() }
    };
    let publications = (0..BACKLOG_COUNT).map(create_publication).collect();
    let scenario =
        Scenario::from_parts(&arguments, assign_roles(&arguments, Default::default()), publications, Vec::new());
    let mut simulation = Simulation::new(scenario, Options::default()).unwrap();
    let throttle = Throttle::Link { downlink: 1_250_000, uplink: 2_500_000 };
    simulation.apply_at(0, Action::SetThrottle(vec![0], Some(throttle)));
    simulation.apply_operation_at(500, outage, [0]);
    simulation.apply_operation_at(10_000, recovery, (recovery != Heal).then_some(0));
    simulation.run_until_ms(PUBLISH_MS);
    let [fetched_count, peer_count] = [0, 1].map(|node| simulation.list_deliveries(node).len());
    assert_eq!(peer_count, BACKLOG_COUNT, "precondition: node 1 has the whole backlog");
    assert!(fetched_count < BACKLOG_COUNT / 4, "precondition: fetched_count {fetched_count}");
    simulation.add_publication(0, 1000, Vec::new());
    let is_delivered = |latency_ms: &u64| {
        simulation.run_until_ms(PUBLISH_MS + latency_ms);
        simulation.list_deliveries(1).len() > BACKLOG_COUNT
    };
    let latency_ms = (0..60_000).step_by(50).find(is_delivered).expect("node 1 delivers the update within 60 s");
    println!("{recovery:?}: latency_ms {latency_ms}, fetched_count {}", simulation.list_deliveries(0).len());
    simulation.assert_all_delivered();
    latency_ms
}

#[test]
fn own_update_after_a_partition_does_not_wait_for_the_backlog() {
    assert!(measure_own_update_latency(Partition, Heal) < 5000);
}

#[test]
fn own_update_after_a_restart_does_not_wait_for_the_backlog() {
    let latency_ms = measure_own_update_latency(Kill, Restart);
    assert!(latency_ms < 3000, "latency_ms {latency_ms}");
}
