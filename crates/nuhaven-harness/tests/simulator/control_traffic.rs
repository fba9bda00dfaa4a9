//! The control packets that attackers can make an honest node send.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use nuhaven_harness::scenario::Operation::{Kill, Restart};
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
    rate
}

#[test]
fn stalled_chains_of_equivocators_cause_no_query() {
    let simulation =
        start_attack("--nodes 40 --rate 10 --duration 8 --behavior equivocate-even,equivocate-many,equivocate-twin");
    assert_eq!(measure_rate(simulation, 0..12_000, |packet| matches!(packet, Packet::Query(_))), 0.0);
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

#[test]
fn restarted_voter_regains_its_subscribers_despite_their_backoff() {
    let mut simulation =
        Simulation::new(parse_scenario("--nodes 64 --rate 5 --duration 24"), Options::default()).unwrap();
    let count_subscribers = |simulation: &mut Simulation, at_ms| {
        simulation.run_until_ms(at_ms);
        simulation.get_engine(0).get_status().subscriber_count
    };
    let expected_count = count_subscribers(&mut simulation, 1000);
    simulation.apply_operation_at(1000, Kill, [0]);
    simulation.apply_operation_at(20_000, Restart, [0]);
    assert_eq!(count_subscribers(&mut simulation, 24_000), expected_count);
    simulation.assert_all_delivered();
}
