//! Pulls and queries repair what is lost, and attacks do not multiply them.

use nuhaven_harness::simulator::{Options, Simulation};
use nuhaven_proto::types::Class;

use crate::support::{Script, SimulationExt, parse_scenario};

fn start_simulation(options: &str) -> Simulation {
    Simulation::new(parse_scenario(&format!("--nodes 20 --byzantine 0.2 {options}")), Options::default()).unwrap()
}

#[test]
fn nodes_with_little_cpu_deliver_under_attacks_on_the_repair() {
    for attack in ["--behavior withhold-partial", "--no-relay --behavior flood-pull"] {
        let scenario = parse_scenario(&format!("--nodes 20 --byzantine 0.2 --rate 100 --duration 6 {attack}"));
        Simulation::new(scenario, Options { cpu_share: 0.1, ..Options::default() }).unwrap().assert_all_delivered();
    }
}

#[test]
fn old_entries_that_advance_are_not_queried() {
    let report = start_simulation("--rate 100 --duration 6 --behavior flood-excess").assert_all_delivered();
    let query_count = report.engine_counters.get("vote_queries");
    assert!(query_count < 340, "query_count {query_count}");
}

#[test]
fn false_claims_start_no_pulls() {
    let report = start_simulation("--rate 20 --duration 12 --behavior flood-votes").assert_all_delivered();
    let timeout_count = report.engine_counters.get("pull_timeouts");
    assert!(timeout_count < 256, "timeout_count {timeout_count}");
}

#[test]
fn node_that_gets_no_push_and_few_frames_delivers() {
    let mut simulation = Script::new().with_load(0..1, 5..6).start();
    simulation.set_packet_filter(Some(Box::new(|packet| {
        let is_dropped = matches!(
            (packet.class, packet.sender.index()),
            (Class::Inject | Class::Push | Class::Shard, _) | (Class::Vote, 4..)
        );
        packet.receiver.index() != 0 || !is_dropped
    })));
    simulation.assert_all_delivered();
}

#[test]
fn node_that_loses_every_frame_delivers() {
    let mut simulation = start_simulation("--rate 100 --duration 12 --behavior silent");
    let node = simulation.scenario().honest_nodes().next().unwrap();
    simulation.set_packet_filter(Some(Box::new(move |packet| {
        (packet.receiver.index(), packet.class) != (node, Class::Vote)
    })));
    simulation.assert_all_delivered();
}

#[test]
fn messages_in_flight_when_a_partition_heals_are_delivered() {
    start_simulation("--rate 100 --duration 9 --behavior silent --faults partition --fault-at 1")
        .assert_all_delivered();
}
