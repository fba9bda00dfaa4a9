//! Fetched history counts against no present limit of its sender. A restart of all nodes clears the limits, and stands for the days
//! over which that history has accumulated.

use std::time::Duration;

use nuhaven_harness::scenario::Operation::{self, Kill, Restart, Wipe};
use nuhaven_harness::simulator::{Action, Options, Simulation};

use crate::support::{SimulationExt, parse_scenario};

const NODE_COUNT: usize = 4;
const SENDER: usize = 0;
/// 60% of a day of a quota of one byte per second.
const DAILY_BYTES: u32 = 52_000;

fn restart_nodes(simulation: &mut Simulation, stop: Operation, nodes: impl IntoIterator<Item = usize>) {
    let nodes = Vec::from_iter(nodes);
    [stop, Restart].into_iter().for_each(|operation| simulation.apply_action(&Action::Trace(operation, nodes.clone())));
    simulation.run_for(Duration::from_secs(if stop == Wipe { 60 } else { 4 }));
}

#[track_caller]
fn assert_update_is_delivered(simulation: &mut Simulation, payload_size: u32) {
    let publication = Some(simulation.add_publication(SENDER, payload_size, Vec::new()));
    simulation.run_for(Duration::from_secs(5));
    assert!((0..NODE_COUNT).all(|node| simulation.list_deliveries(node).last().unwrap().publication == publication));
}

fn create_history(incarnation_count: usize, payload_size: u32) -> Simulation {
    let mut scenario = parse_scenario(&format!("--nodes {NODE_COUNT}"));
    scenario.publications.clear();
    (scenario.roles[SENDER].quota.bytes_per_second, scenario.roles[SENDER].usual_traffic) = (1, 0);
    let mut simulation = Simulation::new(scenario, Options::default()).unwrap();
    for _ in 0..incarnation_count {
        assert_update_is_delivered(&mut simulation, payload_size);
        restart_nodes(&mut simulation, Kill, 0..NODE_COUNT);
    }
    simulation
}

#[test]
fn sender_publishes_after_fetching_several_days_of_its_quota() {
    let mut simulation = create_history(4, DAILY_BYTES);
    restart_nodes(&mut simulation, Wipe, [SENDER]);
    assert_update_is_delivered(&mut simulation, 1);
    simulation.assert_all_delivered();
}

#[test]
fn voters_accept_an_update_after_fetching_several_days_of_its_senders_quota() {
    let mut simulation = create_history(4, DAILY_BYTES);
    (1..NODE_COUNT).for_each(|node| restart_nodes(&mut simulation, Wipe, [node]));
    assert_update_is_delivered(&mut simulation, 1);
    assert!((1..NODE_COUNT).all(|node| simulation.get_engine(node).get_counters().pushed_messages == 1));
    simulation.assert_all_delivered();
}

#[test]
fn voters_echo_a_new_incarnation_after_fetching_more_than_the_limit() {
    let mut simulation = create_history(260, 1);
    (1..NODE_COUNT).for_each(|node| restart_nodes(&mut simulation, Wipe, [node]));
    assert_update_is_delivered(&mut simulation, 1);
    simulation.assert_all_delivered();
}
