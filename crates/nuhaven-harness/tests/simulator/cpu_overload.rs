//! A node that lacks CPU time does less work, and attacks do not multiply repair traffic.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use clap::Parser;
use nuhaven_harness::report::Report;
use nuhaven_harness::scenario::{Scenario, ScenarioArguments};
use nuhaven_harness::simulator::{Options, Simulation};
use nuhaven_proto::engine::CpuUsage;
use nuhaven_proto::types::{Class, MessageRef};

use crate::byzantine::Attack;
use crate::support::{Script, SimulationExt};

const STEP: Duration = Duration::from_millis(100);
const STEP_COUNT: u64 = 60;
/// A node with spare CPU time, and an overloaded one.
const WAITING_SHARES: [f64; 2] = [0.0, 0.4];

fn start_simulation(options: &str) -> Simulation {
    let command = format!("simulate --nodes 20 --network wan --byzantine 0.2 {options}");
    let scenario = Scenario::new(&ScenarioArguments::parse_from(command.split(' '))).unwrap();
    Simulation::new(scenario, Options::default()).unwrap()
}

/// Runs the workload while every honest node reports that it waits for a CPU for `waiting_share` of the time.
fn run_workload(mut simulation: Simulation, waiting_share: f64) -> Report {
    let usage = CpuUsage { elapsed_time: STEP, idle_time: STEP.mul_f64(1.0 - waiting_share), ..CpuUsage::default() };
    for step in 0..STEP_COUNT {
        simulation.run_until_ms(step * STEP.as_millis() as u64);
        for node in simulation.scenario().honest_nodes().collect::<Vec<_>>() {
            simulation.get_engine(node).record_cpu_usage(usage);
        }
    }
    simulation.assert_all_delivered()
}

#[test]
fn overloaded_nodes_shed_frames_queries_and_senders_at_their_quota() {
    let [normal, overloaded] = WAITING_SHARES
        .map(|share| run_workload(start_simulation("--rate 100 --duration 6 --behavior withhold-partial"), share));
    let counts = [&normal, &overloaded].map(|report| report.history_counters.get("byzantine_deliveries"));
    assert!(counts[1] * 2 < counts[0], "byzantine_deliveries {counts:?}");
    for (name, divisor) in [("vote_frames", 3), ("vote_queries", 10)] {
        let counts = [&normal, &overloaded].map(|report| report.engine_counters.get(name));
        assert!(counts[1] * divisor < counts[0], "{name} {counts:?}");
    }
}

#[test]
fn overloaded_nodes_serve_less_to_a_pull_flood() {
    let [normal_bytes, overloaded_bytes] = WAITING_SHARES.map(|waiting_share| {
        let (mut simulation, served_bytes) = (
            start_simulation("--rate 100 --duration 6 --no-relay --behavior flood-pull"),
            Arc::new(AtomicUsize::new(0)),
        );
        let counter = served_bytes.clone();
        simulation.set_packet_filter(Some(Box::new(move |packet| {
            counter.fetch_add(if packet.class == Class::Pull { packet.bytes.len() } else { 0 }, Ordering::Relaxed);
            true
        })));
        run_workload(simulation, waiting_share);
        served_bytes.load(Ordering::Relaxed)
    });
    assert!(overloaded_bytes * 2 < normal_bytes, "{overloaded_bytes} bytes instead of {normal_bytes}");
}

#[test]
fn old_entries_that_advance_are_not_queried() {
    let report = start_simulation("--rate 100 --duration 6 --behavior flood-excess").assert_all_delivered();
    // Querying every entry that was throttled for 2 s takes about 440 queries.
    let query_count = report.engine_counters.get("vote_queries");
    assert!(query_count < 340, "query_count {query_count}");
}

#[test]
fn false_claims_start_one_burst_of_pulls() {
    let report = start_simulation("--rate 20 --duration 12 --behavior flood-votes").assert_all_delivered();
    // Each of 4 liars starts 256 pulls of 2 attempts at each of 4 victims, and then about 4 pulls per second.
    let timeout_count = report.engine_counters.get("pull_timeouts");
    assert!((256..10_000).contains(&timeout_count), "timeout_count {timeout_count}");
}

#[test]
fn hinted_message_is_queried_only_within_its_quota() {
    for (index, is_queried) in [(1, true), (1000, false)] {
        let mut attack = Attack::start(Script::new());
        let prev = attack.sign_message(1, 0, |_| ()).header().reference();
        let message = attack.sign_message(1, 1, |draft| {
            draft.slot = prev.slot.with_index(index);
            draft.prev = Some(MessageRef { slot: prev.slot.with_index(index - 1), ..prev });
        });
        attack.simulation.run_until_ms(0);
        attack.offer_message(&message, [0]);
        attack.wait_for_votes();
        let counters = attack.simulation.get_engine(0).get_status().counters;
        assert_eq!((counters.pulled_messages, counters.vote_queries > 0), (1, is_queried), "index {index}");
    }
}

#[test]
fn queried_incarnations_are_not_pulled_beyond_the_limit() {
    let mut attack = Attack::start(Script::new());
    attack.simulation.run_until_ms(0);
    for incarnation in 1..=100 {
        attack.offer_message(&attack.sign_message(incarnation, 0, |_| ()), [0]);
        attack.run_step();
    }
    attack.wait_for_votes();
    // 3 are admitted and 4 wait. A few more were requested before those arrived.
    let pulled_count = attack.simulation.get_engine(0).get_status().counters.pulled_messages;
    assert!((7..15).contains(&pulled_count), "pulled_count {pulled_count}");
}

#[test]
fn only_overloaded_node_queries_the_votes_that_it_loses() {
    let mut simulation = start_simulation("--rate 100 --duration 12 --behavior silent");
    let node = simulation.scenario().honest_nodes().next().unwrap();
    simulation.set_packet_filter(Some(Box::new(move |packet| {
        (packet.receiver.index(), packet.class) != (node, Class::Vote)
    })));
    for step in 0..2 * STEP_COUNT {
        simulation.run_until_ms(step * STEP.as_millis() as u64);
        simulation.get_engine(node).record_cpu_usage(CpuUsage { elapsed_time: STEP, ..CpuUsage::default() });
    }
    simulation.assert_all_delivered();
}

#[test]
fn rounds_continue_after_a_partition_for_the_messages_in_flight() {
    let mut simulation = start_simulation("--rate 100 --duration 9 --behavior silent --faults partition --fault-at 1");
    let nodes: Vec<_> = simulation.scenario().honest_nodes().collect();
    let [before, after, end] = [5000, 8000, 9000].map(|at_ms| {
        simulation.run_until_ms(at_ms);
        nodes.iter().map(|&node| simulation.get_engine(node).get_status().counters.sync_rounds).max().unwrap()
    });
    assert!(after >= before + 3 && end == after, "sync_rounds {before}, {after}, {end}");
    simulation.assert_all_delivered();
}
