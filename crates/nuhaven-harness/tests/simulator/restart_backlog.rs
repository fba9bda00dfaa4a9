//! A returning node publishes while it fetches other senders' backlog.

use std::time::Duration;

use nuhaven_harness::scenario::Operation::{self, Heal, Kill, Partition, Restart};
use nuhaven_harness::scenario::{Publication, Scenario, assign_roles};
use nuhaven_harness::simulator::{Action, Options, Simulation, Throttle};
use nuhaven_proto::engine::{Link, NodeState, PublishError, PublishRequest};
use nuhaven_proto::types::Class;

use crate::support::{SimulationExt, parse_scenario};

const BACKLOG_COUNT: usize = 225;
const PUBLISH_MS: u64 = 11_500;

/// Node 0 misses 13.5 MB between `outage` and `recovery`, and has fetched at 10 Mbit/s for 1.5 s.
fn start_catch_up(outage: Operation, recovery: Operation) -> Simulation {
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
    simulation
}

/// Returns the milliseconds until node 1 has delivered an update of 1 KB that node 0 publishes during its catch-up.
fn measure_own_update_latency(outage: Operation, recovery: Operation) -> u64 {
    let mut simulation = start_catch_up(outage, recovery);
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

#[test]
fn node_that_signs_during_its_recovery_reports_no_update_of_the_backlog_as_unknown() {
    let mut simulation = start_catch_up(Kill, Restart);
    let (id, now) = (simulation.list_deliveries(1).last().unwrap().id, simulation.get_node_time(0));
    let engine = simulation.get_engine(0);
    assert_eq!((engine.state(), engine.is_history_known()), (NodeState::Recovering, true), "precondition");
    let reply = PublishRequest { links: vec![Link { id, update: None }], ..PublishRequest::default() };
    assert_eq!(engine.publish(now, reply), Err(PublishError::Recovering));
    assert_eq!(engine.find_own_update(id), Err(PublishError::HistoryUnknown));
}

#[test]
fn update_of_a_current_sender_passes_the_backlog_even_if_it_must_be_pulled() {
    let mut simulation = start_catch_up(Kill, Restart);
    simulation.set_packet_filter(Some(Box::new(|packet| {
        packet.receiver.index() != 0 || !matches!(packet.class, Class::Inject | Class::Push | Class::Shard)
    })));
    let publication = simulation.add_publication(6, 1000, Vec::new());
    simulation.run_until_ms(PUBLISH_MS + 2000);
    let deliveries = simulation.list_deliveries(0);
    assert!(deliveries.len() < BACKLOG_COUNT / 2, "precondition: delivered_count {}", deliveries.len());
    assert!(deliveries.iter().any(|version| version.publication == Some(publication)));
}
