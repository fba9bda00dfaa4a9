//! The control packets that attackers can make an honest node send.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use nuhaven_harness::simulator::{Options, Simulation};
use nuhaven_proto::wire::Packet;

use crate::byzantine::decode_control;
use crate::support::{SimulationExt, parse_scenario};

fn start_attack(options: &str) -> Simulation {
    let scenario = parse_scenario(&format!("--byzantine 0.2 {options}"));
    Simulation::new(scenario, Options { full_quorums: true, ..Options::default() }).unwrap()
}

/// Returns the packets that `is_counted` selects during `interval_ms`, per honest sender and second.
fn measure_rate(mut simulation: Simulation, interval_ms: Range<u64>, is_counted: fn(&Packet) -> bool) -> f64 {
    simulation.run_until_ms(interval_ms.start);
    let (scenario, packet_count) = (simulation.scenario().clone(), Arc::new(AtomicUsize::new(0)));
    let (shared_count, honest_count) = (packet_count.clone(), scenario.honest_nodes().count());
    simulation.set_packet_filter(Some(Box::new(move |packet| {
        if scenario.is_honest(packet.sender.index()) && decode_control(packet).as_ref().is_some_and(is_counted) {
            shared_count.fetch_add(1, Ordering::Relaxed);
        }
        true
    })));
    simulation.run_until_ms(interval_ms.end);
    let rate = packet_count.load(Ordering::Relaxed) as f64 * 1e3 / (honest_count * interval_ms.count()) as f64;
    simulation.assert_all_delivered();
    println!("{rate:.2} packets per honest node and second");
    rate
}

fn measure_query_rate(options: &str) -> f64 {
    let simulation = start_attack(&format!("--nodes 40 --rate 10 --duration 8 {options}"));
    measure_rate(simulation, 0..12_000, |packet| matches!(packet, Packet::Query(_)))
}

#[test]
fn stalled_chains_of_equivocators_cause_no_query() {
    let query_rate = measure_query_rate("--behavior equivocate-even,equivocate-many,equivocate-twin");
    assert_eq!(query_rate, 0.0);
}

#[test]
fn chains_that_one_node_holds_cause_few_queries() {
    let query_rate = measure_query_rate("--behavior withhold-chains");
    assert!(query_rate < 0.5, "query_rate is {query_rate}");
}

#[test]
fn tips_that_a_minority_holds_cause_few_queries() {
    let query_rate = measure_query_rate("--behavior withhold-commit");
    assert!(query_rate < 0.5, "query_rate is {query_rate}");
}

#[test]
fn voters_without_frames_are_probed_with_a_backoff() {
    for behavior in ["silent", "drop-all"] {
        let simulation = start_attack(&format!("--nodes 40 --rate 10 --duration 24 --behavior {behavior}"));
        let is_request = |packet: &Packet| matches!(packet, Packet::Probe(_) | Packet::FrameRequest(_));
        let request_rate = measure_rate(simulation, 16_000..24_000, is_request);
        assert!(request_rate < 14.0, "request_rate is {request_rate} under {behavior}");
    }
}
