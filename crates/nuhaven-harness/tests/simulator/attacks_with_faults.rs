//! Attacks together with the faults that make them strongest.

use std::ops::Range;
use std::sync::mpsc;

use nuhaven_harness::adversary::Behavior;
use nuhaven_harness::report::Report;
use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart, Wipe};
use nuhaven_harness::simulator::{Action, Options, Simulation, Throttle};
use nuhaven_proto::message::Message;
use nuhaven_proto::roster::Budget;
use nuhaven_proto::types::{Class, Votes};
use rayon::prelude::*;

use crate::byzantine::Attack;
use crate::support::{BYZANTINE, HONEST, Script, SimulationExt, parse_scenario};

/// That of the random schedules. An attacker fills it, so it bounds the time that a long attack takes to simulate.
const SMALL_BUDGET: Budget = Budget { messages_per_second: 600, bytes_per_second: 2 << 20 };

/// Also returns the honest nodes.
fn start_simulation(arguments: &str, budget: Option<Budget>, options: Options) -> (Simulation, Vec<usize>) {
    let mut scenario = parse_scenario(&format!("--byzantine 0.2 {arguments}"));
    scenario.budget = budget.unwrap_or(scenario.budget);
    let honest_nodes = scenario.honest_nodes().collect();
    (Simulation::new(scenario, Options { monitor: true, ..options }).unwrap(), honest_nodes)
}

/// Returns each of `seeds` whose run has a violation, with the first one.
fn list_violations(seeds: Range<u64>, run_script: impl Fn(u64) -> Report + Sync) -> Vec<(u64, String)> {
    let find_violation = |seed| Some((seed, run_script(seed).violations.examples.first()?.message.clone()));
    seeds.into_par_iter().filter_map(find_violation).collect()
}

/// Responses that have waited on the slow link raise the pull timeout, and the next pulls go to members that withhold.
#[test]
fn withheld_pulls_after_a_slow_link_keep_the_totality_limit() {
    let violations = list_violations(0..32, |seed| {
        let arguments = format!("--nodes 21 --rate 12 --duration 11 --behavior withhold-fragment --seed {seed}");
        let (mut simulation, honest_nodes) = start_simulation(&arguments, Some(SMALL_BUDGET), Options::default());
        let (slow_nodes, link) = (honest_nodes[..2].to_vec(), Throttle::Link { downlink: 70_000, uplink: 65_000 });
        simulation.apply_at(2200, Action::SetThrottle(slow_nodes.clone(), Some(link)));
        simulation.apply_at(6500, Action::SetThrottle(slow_nodes, None));
        simulation.finish()
    });
    assert_eq!(violations, []);
}

/// Each hostile sender builds a backlog that one side has echoed, and withholds it from the other.
fn run_long_partition(seed: u64) -> Report {
    let arguments = format!("--nodes 20 --rate 10 --duration 5.7 --behavior withhold-select --seed {seed}");
    let options = Options { fsync_ms: 40, ..Options::default() };
    let (mut simulation, honest_nodes) = start_simulation(&arguments, Some(SMALL_BUDGET), options);
    simulation.apply_operation_at(5700, Partition, honest_nodes[..honest_nodes.len() * 2 / 3].to_vec());
    simulation.apply_operation_at(138_000, Heal, []);
    simulation.finish()
}

#[test]
fn withheld_backlogs_after_a_long_partition_keep_the_totality_limit() {
    assert_eq!(list_violations(0..3, run_long_partition), []);
}

/// The random schedules flood a smaller budget.
#[test]
fn floods_of_the_default_budget_break_no_promise_during_faults_and_a_roster_change() {
    let behaviors =
        clap::ValueEnum::value_variants().iter().filter_map(<Behavior as clap::ValueEnum>::to_possible_value);
    let floods =
        Vec::from_iter(behaviors.map(|value| value.get_name().to_owned()).filter(|name| name.starts_with("flood-")));
    let violations = list_violations(0..floods.len() as u64, |seed| {
        let arguments = format!("--nodes 20 --rate 40 --duration 8 --behavior {} --seed {seed}", floods[seed as usize]);
        let (mut simulation, honest_nodes) = start_simulation(&arguments, None, Options::default());
        let [crashed, wiped, rotated, partitioned] = [0, 1, 2, 3].map(|rank| honest_nodes[rank]);
        simulation.apply_at(1000, Action::LosePower(vec![crashed]));
        simulation.apply_operation_at(1500, Partition, [partitioned]);
        simulation.apply_operation_at(2000, Restart, [crashed]);
        [Kill, Wipe, Restart].into_iter().for_each(|operation| simulation.apply_operation_at(3000, operation, [wiped]));
        simulation.apply_operation_at(4000, Heal, []);
        simulation.apply_at(5000, Action::RotateKey { node: rotated });
        simulation.apply_at(5000, Action::SpreadRoster);
        simulation.finish()
    });
    assert_eq!(violations, [], "floods {floods:?}");
}

/// Byzantine echoes complete the quorum only at the sender. The members that lack its message get it by no pull.
#[test]
fn sender_that_alone_has_an_echo_quorum_sends_its_message_again() {
    let mut attack = Attack::start(Script::new().with_load(0..1, 0..1));
    let echo_count = usize::from(attack.thresholds().echo_threshold) - BYZANTINE.len();
    let (message_sender, message_receiver) = mpsc::channel();
    attack.drop_packets(move |packet| {
        let Ok((message, _)) = Message::decode_prefix(packet.bytes.clone()) else { return false };
        _ = message_sender.send(message);
        packet.receiver.index() >= echo_count
    });
    attack.wait_for_votes();
    let message = message_receiver.try_recv().expect("precondition: the update is sent");
    attack.send_votes(&message, Votes::ECHO, BYZANTINE, [0]);
    assert_eq!(attack.count_votes(&message), [echo_count, 1, 0], "precondition: only the sender is ready");
    attack.drop_packets(|packet| packet.class == Class::Pull);
    attack.simulation.apply_action(&Action::SuspendTimeLimits((echo_count..HONEST.end).collect()));
    (0..2).for_each(|_| attack.wait_for_votes());
    let delivery_count = attack.count_deliveries(&message);
    assert!(delivery_count >= attack.thresholds().echo_threshold.into(), "delivery_count {delivery_count}");
    attack.simulation.apply_action(&Action::SuspendTimeLimits(Vec::new()));
    attack.assert_promises();
}
