//! Timeouts follow the queues of an overloaded network, and a fifth of liars cannot extend them.

use std::ops::Range;
use std::time::Duration;

use nuhaven_harness::simulator::{Options, Packet, Simulation};
use nuhaven_proto::hop_delay::HopDelay;
use nuhaven_proto::types::{Class, MemberId};
use nuhaven_proto::wire::{Frame, StreamPosition, TagSize};

use crate::support::{BYZANTINE, HONEST, Script, SimulationExt, parse_scenario};

/// Returns the highest estimate among the honest nodes.
fn get_max_delay(simulation: &mut Simulation) -> HopDelay {
    let honest =
        Vec::from_iter((0..simulation.scenario().node_count()).filter(|&node| simulation.scenario().is_honest(node)));
    honest.into_iter().map(|node| simulation.get_engine(node).get_transport_delays().hop_delay).max().unwrap()
}

/// A burst of 200 updates in the sixth second, among 32 nodes with `cpu_share` of a core each.
fn start_burst(behavior: &str, cpu_share: f64, seed: u64) -> Simulation {
    let scenario = parse_scenario(&format!(
        "--nodes 32 --byzantine 0.2 --behavior {behavior} --duration 40 --rate 5 --reply-fraction 0 \
         --burst-rate 200 --burst-at 5 --burst-duration 1 --seed {seed}"
    ));
    Simulation::new(scenario, Options { cpu_share, warm_up_ms: 30_000, ..Options::default() }).unwrap()
}

/// With fixed timeouts, the repairs after this burst take all CPU time, and the p50 exceeds 100 s.
#[test]
fn starved_network_recovers_from_a_burst() {
    for seed in 11..14 {
        let report = start_burst("drop-all", 0.002, seed).assert_all_delivered();
        // The backlog is gone before the load of 40 s ends.
        let late_count: u64 = report.goodput_by_second.iter().skip(50).sum();
        assert_eq!(late_count, 0, "seed {seed}: goodput_by_second {:?}", report.goodput_by_second);
    }
}

#[test]
#[should_panic(expected = "known issue X1")]
fn known_issue_x1_starved_nodes_exceed_the_totality_limit_under_attack() {
    for seed in 1..6 {
        let max_totality_ms = start_burst("drop,delay,equivocate,withhold,lie", 0.003, seed).finish().max_totality_ms;
        assert!(max_totality_ms <= 5000.0, "known issue X1: max_totality_ms is {max_totality_ms} with seed {seed}");
    }
}

#[test]
fn estimate_returns_to_zero_after_an_overload() {
    let scenario =
        parse_scenario("--nodes 10 --duration 30 --rate 5 --burst-rate 1000 --burst-at 1 --burst-duration 1");
    let mut simulation = Simulation::new(scenario, Options { cpu_share: 0.02, ..Options::default() }).unwrap();
    let delays = Vec::from_iter((1..=30).map(|second| {
        simulation.run_until_ms(1000 * second);
        get_max_delay(&mut simulation)
    }));
    assert!(delays[..5].iter().any(|delay| !delay.0.is_zero()), "{delays:?}");
    assert_eq!(delays[20..], [HopDelay::default(); 10]);
    simulation.assert_all_delivered();
}

/// `liars` state the highest delay in frames whose clock stands still, so that each seems later than the last.
/// Returns the highest estimate in 5 s.
fn inflate_delay(simulation: &mut Simulation, liars: Range<usize>) -> HopDelay {
    let mut max_delay = HopDelay::default();
    for number in 1..=100 {
        let position = StreamPosition { number, stream: 1, ..StreamPosition::default() };
        let bytes = Frame { position, hop_delay: Some(Duration::MAX), ..Frame::default() }.encode(TagSize::Long);
        for (sender, receiver) in liars.clone().flat_map(|liar| HONEST.map(move |node| (liar, node))) {
            let [sender, receiver] = [sender, receiver].map(|index| MemberId(index as u16));
            simulation.inject_packet(Packet { sender, receiver, class: Class::Vote, bytes: bytes.clone() });
        }
        simulation.run_for(Duration::from_millis(50));
        max_delay = max_delay.max(get_max_delay(simulation));
    }
    max_delay
}

#[test]
fn fifth_of_liars_cannot_raise_the_estimate_in_an_idle_or_busy_network() {
    for load_ms in [0, 5000] {
        let mut simulation = Script::new().with_load(0..load_ms, HONEST).start();
        assert_eq!(inflate_delay(&mut simulation, BYZANTINE), HopDelay::default(), "load_ms {load_ms}");
        simulation.assert_all_delivered();
    }
    let half = BYZANTINE.end / 2..BYZANTINE.end;
    assert!(inflate_delay(&mut Script::new().start(), half).0 > Duration::from_secs(3), "the frames have an effect");
}

#[test]
fn stalled_chains_and_late_votes_do_not_raise_the_estimate() {
    for behavior in ["delay-all", "equivocate-threshold", "withhold-commit", "withhold-parent"] {
        let scenario =
            parse_scenario(&format!("--nodes 20 --byzantine 0.2 --behavior {behavior} --duration 8 --rate 20"));
        let mut simulation = Simulation::new(scenario, Options::default()).unwrap();
        for at_ms in (0..8000).step_by(100) {
            simulation.run_until_ms(at_ms);
            assert_eq!(get_max_delay(&mut simulation), HopDelay::default(), "{behavior} at {at_ms} ms");
        }
        simulation.assert_all_delivered();
    }
}
