//! A node is current only by proof, and a healthy network renews that proof cheaply and on time.

use std::ops::Range;
use std::time::Duration;

use nuhaven_harness::checker::TOTALITY_LIMIT;
use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Pause, Restart, Resume};
use nuhaven_harness::simulator::{Action, Options, Simulation};
use nuhaven_proto::engine::NodeState;
use nuhaven_proto::types::Class;

use crate::support::{HONEST, NODE_COUNT, Script, SimulationExt, parse_scenario};

const READER: usize = 0;
const OBSERVER: usize = NODE_COUNT;
const STEP_MS: usize = 20;

fn start_with_observer(load_ms: Range<u64>) -> Simulation {
    let mut script = Script::new().with_load(load_ms, READER + 1..HONEST.end);
    script.arguments.node_count += 1;
    script.options.observers = [OBSERVER].into();
    script.start()
}

/// The format is that which check_mutations.py expects.
fn assert_no_violation(simulation: Simulation) {
    let violations = simulation.finish().violations;
    assert!(violations.is_empty(), "violated: {:?}\n{:#?}", violations.counts, violations.examples);
}

fn get_lag(simulation: &mut Simulation, node: usize) -> Duration {
    simulation.get_engine(node).get_status().lag
}

fn assert_no_alarm(simulation: &mut Simulation, interval_ms: Range<u64>) {
    let nodes = Vec::from_iter(simulation.scenario().honest_nodes());
    for at_ms in interval_ms.step_by(STEP_MS) {
        simulation.run_until_ms(at_ms);
        for &node in &nodes {
            let status = simulation.get_engine(node).get_status();
            assert!(status.state == NodeState::Ready && status.lag.is_zero(), "node {node} at {at_ms} ms: {status:?}");
        }
    }
}

fn count_probes(simulation: &mut Simulation, interval_ms: Range<u64>) -> u64 {
    let [first_count, last_count] = [interval_ms.start, interval_ms.end].map(|at_ms| {
        simulation.run_until_ms(at_ms);
        simulation.get_engine(READER).get_counters().probes
    });
    last_count - first_count
}

#[test]
fn node_that_gets_votes_but_no_payloads_is_not_current() {
    let mut simulation = start_with_observer(1000..1500);
    simulation.apply_at(500, Action::SuspendTimeLimits(vec![READER, OBSERVER]));
    simulation.set_packet_filter(Some(Box::new(|packet| {
        packet.class <= Class::Control || ![READER, OBSERVER].contains(&packet.receiver.index())
    })));
    simulation.run_until_ms(10_000);
    let lags = [READER, OBSERVER].map(|node| get_lag(&mut simulation, node));
    simulation.set_packet_filter(None);
    simulation.apply_action(&Action::SuspendTimeLimits(Vec::new()));
    assert_no_alarm(&mut simulation, 15_000..16_000);
    assert_no_violation(simulation);
    assert!(lags.iter().all(|lag| lag.as_secs() >= 8), "lags {lags:?}");
}

#[test]
fn host_that_resumes_from_a_suspend_without_a_network_is_not_current() {
    let mut simulation = start_with_observer(1000..1500);
    for (at_ms, operation) in [(500, Partition), (500, Pause), (10_000, Resume), (11_000, Heal)] {
        simulation.apply_operation_at(at_ms, operation, [READER, OBSERVER]);
    }
    assert_no_alarm(&mut simulation, 16_000..17_000);
    assert_no_violation(simulation);
}

#[test]
fn cold_start_ends_with_a_proof() {
    let mut simulation = Script::new().with_load(0..500, HONEST).start();
    simulation.apply_operation_at(2000, Kill, HONEST);
    simulation.apply_operation_at(2000, Restart, 0..8);
    simulation.apply_operation_at(20_000, Restart, 8..HONEST.end);
    assert_no_alarm(&mut simulation, 24_000..30_000);
}

/// The worst values of one class of honest nodes.
#[derive(Clone, Copy, Debug, Default)]
struct Alarms {
    max_age: Duration,
    max_wait_time: Duration,
    max_lag: Duration,
}

/// Returns the alarms of the nodes without a satellite link, of the voters with one, and of an observer with one.
fn measure_alarms(options: &str) -> [Alarms; 3] {
    let mut scenario = parse_scenario(options);
    let nodes = Vec::from_iter(scenario.honest_nodes());
    let [.., observer, satellite_observer] = nodes[..] else { panic!("{options} leaves no two honest nodes") };
    (scenario.roles[observer].is_satellite, scenario.roles[satellite_observer].is_satellite) = (false, true);
    let end_ms = (1000.0 * scenario.arguments.duration) as u64;
    let observers = [observer, satellite_observer].into();
    let mut simulation = Simulation::new(scenario, Options { observers, ..Options::default() }).unwrap();
    let mut alarms_by_class = [Alarms::default(); 3];
    for at_ms in (2000..end_ms).step_by(STEP_MS) {
        simulation.run_until_ms(at_ms);
        for &node in &nodes {
            let class =
                usize::from(simulation.scenario().roles[node].is_satellite) + usize::from(node == satellite_observer);
            let now = simulation.get_node_time(node).monotonic;
            let (alarms, engine) = (&mut alarms_by_class[class], simulation.get_engine(node));
            assert_eq!(engine.state(), NodeState::Ready, "{options}: node {node} at {at_ms} ms");
            alarms.max_age = alarms.max_age.max(engine.get_freshness().get_age(now));
            alarms.max_wait_time = alarms.max_wait_time.max(engine.get_freshness().get_wait_time(now));
            alarms.max_lag = alarms.max_lag.max(engine.get_freshness().get_lag(now));
        }
    }
    alarms_by_class
}

const SATELLITE_NETWORK: &str = "--nodes 22 --satellite 0.15 --byzantine 0.15";

/// In some seeds, packet loss makes one pull of the satellite observer take three round trips, and that lag is real.
#[test]
fn quiet_network_with_satellites_and_observers_reports_no_lag() {
    let measure_quiet = |workload: &str| measure_alarms(&format!("{SATELLITE_NETWORK} --behavior silent {workload}"));
    let alarms = measure_quiet("--rate 0.05 --duration 90");
    assert!(alarms.iter().all(|alarms| alarms.max_lag.is_zero()), "{alarms:?}");
    let lagging_seeds = Vec::from_iter((1..=15).filter(|seed| {
        let [terrestrial, voters, observer] = measure_quiet(&format!("--rate 1 --duration 30 --seed {seed}"));
        assert!(terrestrial.max_lag.is_zero() && voters.max_lag.is_zero(), "seed {seed}: {terrestrial:?}, {voters:?}");
        assert!(observer.max_lag.is_zero() || observer.max_wait_time.as_secs() >= 2, "seed {seed}: {observer:?}");
        !observer.max_lag.is_zero()
    }));
    assert!(lagging_seeds.len() <= 7, "the median seed reports a lag: lagging_seeds {lagging_seeds:?}");
}

#[test]
#[should_panic(expected = "known issue L1")]
fn known_issue_l1_satellite_observer_of_a_quiet_network_reports_a_lag_with_some_seeds() {
    for seed in 1..=30 {
        let options = format!("{SATELLITE_NETWORK} --behavior silent --rate 1 --duration 30 --seed {seed}");
        let [.., observer] = measure_alarms(&options);
        assert!(observer.max_lag.is_zero(), "known issue L1: seed {seed}: {observer:?}");
    }
}

/// Pulling a payload over a satellite link can take over 2 s, and that lag is real.
#[test]
fn load_and_attackers_cause_a_lag_only_where_a_message_is_two_seconds_late() {
    for workload in [
        "--rate 100 --duration 12",
        "--rate 1 --duration 30 --behavior mixed",
        "--rate 100 --duration 12 --behavior withhold,equivocate,lie",
    ] {
        let [terrestrial, voters, observer] = measure_alarms(&format!("{SATELLITE_NETWORK} {workload}"));
        assert!(
            terrestrial.max_lag.is_zero() && voters.max_age <= TOTALITY_LIMIT,
            "{workload}: {terrestrial:?}, {voters:?}"
        );
        for alarms in [voters, observer] {
            assert!(alarms.max_lag.is_zero() || alarms.max_wait_time.as_secs() >= 2, "{workload}: {alarms:?}");
        }
    }
}

#[test]
#[ignore = "a measurement; set SCENARIO to options of the simulator, and use --nocapture"]
fn proof_of_a_healthy_network_stays_recent() {
    let alarms = measure_alarms(&std::env::var("SCENARIO").unwrap());
    println!("terrestrial, satellite voters, satellite observer: {alarms:.2?}");
    assert!(alarms[0].max_lag.is_zero());
}

#[test]
fn idle_node_probes_each_voter_every_two_seconds_and_a_busy_one_only_in_turn() {
    let mut simulation =
        Simulation::new(parse_scenario("--nodes 30 --rate 50 --duration 16"), Options::default()).unwrap();
    let [busy_count, idle_count] =
        [6000..16_000, 20_000..30_000].map(|interval| count_probes(&mut simulation, interval));
    let (in_turn_count, voter_count) = (40, simulation.get_engine(READER).sample().len() as u64);
    assert!(busy_count <= in_turn_count + voter_count, "busy_count {busy_count}");
    assert!((4 * voter_count..=in_turn_count + 5 * voter_count).contains(&idle_count), "idle_count {idle_count}");
}
