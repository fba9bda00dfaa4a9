//! An honest sender's message must spread whatever the relays do.

use nuhaven_harness::simulator::{Options, Simulation};

use crate::support::{SimulationExt, parse_scenario};

/// Only Byzantine members relay.
#[test]
fn every_message_spreads_without_honest_relays() {
    let scenario = parse_scenario(
        "--nodes 160 --rate 2 --duration 6 --no-relay --byzantine 0.2 --behavior equivocate-late --payload-size 1000 \
         --seed 3",
    );
    let mut simulation = Simulation::new(scenario, Options::default()).unwrap();
    simulation.run_until_ms(60_000);
    simulation.assert_all_delivered();
}

/// With 66 members no sender pushes whole messages, and each stripe has a member that is no root. Returns the number of
/// repair shards that honest nodes have requested.
fn count_requested_shards(attack_options: &str) -> u64 {
    let scenario = parse_scenario(&format!("--nodes 66 --rate 60 --duration 3 {attack_options}"));
    let report = Simulation::new(scenario, Options::default()).unwrap().assert_all_delivered();
    let report = serde_json::to_value(report).unwrap();
    let get_counter = |name: &str| report["engine_counters"][name].as_u64().unwrap();
    assert_eq!(get_counter("resent_messages"), 0, "{attack_options}");
    assert!(100 * get_counter("pulled_messages") < get_counter("delivered_messages"), "{attack_options}: {report}");
    assert!(report["latency_ms"]["p99"].as_f64().unwrap() < 1000.0, "{attack_options}: {}", report["latency_ms"]);
    get_counter("requested_shards")
}

#[test]
fn honest_relays_cause_no_repair() {
    assert_eq!(count_requested_shards("--byzantine 0"), 0);
}

#[test]
fn repair_shards_replace_those_of_hostile_relays_without_a_retry() {
    for behavior in ["drop-all", "drop-late", "drop-return", "delay-all"] {
        assert_ne!(count_requested_shards(&format!("--byzantine 0.2 --behavior {behavior}")), 0, "{behavior}");
    }
}
