//! Surveys of the members that have delivered an update.

use std::time::Duration;

use nuhaven_harness::scenario::Operation;
use nuhaven_harness::simulator::{Options, Simulation};
use nuhaven_proto::engine::SurveyResult;
use nuhaven_proto::types::{MemberId, MessageRef};

use crate::support::{Script, SimulationExt, parse_scenario};

/// Returns the result and its duration.
fn run_survey(simulation: &mut Simulation, node: usize, update: MessageRef) -> (SurveyResult, Duration) {
    let (start, now) = (simulation.now(), simulation.get_node_time(node));
    let survey_id = simulation.get_engine(node).start_receipt_survey(now, update).unwrap();
    loop {
        simulation.run_for(Duration::from_millis(25));
        let now = simulation.get_node_time(node);
        if let Some(result) = simulation.get_engine(node).take_survey_result(now, survey_id).unwrap() {
            return (result, simulation.now() - start);
        }
    }
}

fn get_last_update(simulation: &Simulation, node: usize) -> MessageRef {
    let delivery = simulation.list_deliveries(node).pop().expect("the node has a delivery");
    MessageRef { slot: delivery.slot, id: delivery.id }
}

/// The Byzantine members of a script are silent.
fn list_members(nodes: impl IntoIterator<Item = u16>) -> Vec<MemberId> {
    nodes.into_iter().map(MemberId).collect()
}

#[test]
fn member_that_lacks_the_update_is_missing_until_it_delivers() {
    let mut simulation = Script::new().start();
    simulation.run_until_ms(1000);
    // Node 5 reaches only node 1, which is too few to confirm a message.
    simulation.set_reachability(|first, second| ![first, second].contains(&5) || [first, second].contains(&1));
    simulation.add_publication(0, 100, Vec::new());
    simulation.run_until_ms(4000);
    let update = get_last_update(&simulation, 1);
    let (result, duration) = run_survey(&mut simulation, 1, update);
    let (delivered, unreachable) = (list_members((0..16).filter(|&node| node != 5)), list_members(16..20));
    assert_eq!(result, SurveyResult { delivered, missing: list_members([5]), unreachable });
    assert!(duration < Duration::from_secs(5), "{duration:?}");

    let mut other_version = update;
    other_version.id.0[0] ^= 1;
    assert_eq!(run_survey(&mut simulation, 1, other_version).0.missing, list_members(0..16));

    simulation.set_reachability(|_, _| true);
    simulation.run_for(Duration::from_secs(5));
    assert_eq!(run_survey(&mut simulation, 1, update).0.delivered, list_members(0..16));
    simulation.assert_all_delivered();
}

#[test]
fn pruned_update_is_delivered_and_one_in_a_gap_is_missing() {
    let mut simulation = Script::new().with_load(1000..16_000, 0..2).with_retention(3000).start();
    simulation.apply_operation_at(500, Operation::Kill, [5]);
    simulation.run_until_ms(3000);
    let skipped = get_last_update(&simulation, 1);
    simulation.apply_operation_at(12_000, Operation::Restart, [5]);
    simulation.run_until_ms(25_000);
    assert!(simulation.get_reader(1).find_by_id(skipped.id).unwrap().is_none(), "the update is not pruned");
    let (result, _) = run_survey(&mut simulation, 1, skipped);
    assert_eq!((result.delivered.len(), result.missing), (15, list_members([5])));
    simulation.assert_promises();
}

#[test]
fn pruned_updates_before_and_between_gaps_stay_delivered_after_a_restart() {
    let mut simulation = Script::new().with_load(0..50_000, 0..2).with_retention(3000).start();
    let mut updates = Vec::new();
    for start_ms in [2000, 24_000] {
        simulation.apply_operation_at(start_ms, Operation::Kill, [5]);
        simulation.apply_operation_at(start_ms, Operation::Restart, [5]);
        simulation.apply_operation_at(start_ms + 1500, Operation::Kill, [5]);
        updates.push((get_last_update(&simulation, 5), vec![]));
        simulation.run_until_ms(start_ms + 4000);
        updates.push((get_last_update(&simulation, 1), list_members([5])));
        simulation.apply_operation_at(start_ms + 12_000, Operation::Restart, [5]);
    }
    [Operation::Kill, Operation::Restart]
        .into_iter()
        .for_each(|operation| simulation.apply_operation_at(55_000, operation, [5]));
    simulation.run_until_ms(58_000);
    for (update, expected_missing) in updates {
        assert!(simulation.get_reader(5).find_by_id(update.id).unwrap().is_none(), "{update:?} is not pruned");
        let (result, _) = run_survey(&mut simulation, 1, update);
        assert_eq!((result.delivered.len() + result.missing.len(), result.missing), (16, expected_missing));
    }
    simulation.assert_promises();
}

#[test]
#[ignore = "a measurement that takes minutes and gigabytes; set NODE_COUNT, and use --release --nocapture"]
fn survey_of_a_large_network_takes_less_than_5_seconds() {
    let node_count: usize = std::env::var("NODE_COUNT").map_or(3000, |text| text.parse().unwrap());
    let scenario = parse_scenario(&format!("--nodes {node_count} --rate 0 --duration 0 --satellite 0.02"));
    let mut simulation = Simulation::new(scenario, Options::default()).unwrap();
    simulation.run_until_ms(3000);
    simulation.add_publication(0, 1024, Vec::new());
    while simulation.list_deliveries(1).is_empty() {
        simulation.run_for(Duration::from_millis(100));
    }
    let (update, offline_count) = (get_last_update(&simulation, 1), node_count / 100);
    simulation.run_for(Duration::from_secs(1));
    simulation.apply_operation_at(simulation.now().as_millis() as u64, Operation::Kill, 2..2 + offline_count);
    let handshake_count = simulation.get_endpoint(1).counters().handshakes;
    let (SurveyResult { delivered, missing, unreachable }, duration) = run_survey(&mut simulation, 1, update);
    let handshake_count = simulation.get_endpoint(1).counters().handshakes - handshake_count;
    println!("{} delivered, {} missing, {handshake_count} handshakes, {duration:?}", delivered.len(), missing.len());
    assert_eq!(unreachable, list_members(2..2 + offline_count as u16));
    assert!(duration < Duration::from_secs(5));
}
