//! What floods of fence requests and carriers cost an honest node, in the simulator.

use std::time::Duration;

use clap::Parser;
use nuhaven_harness::scenario::Operation::{Kill, Restart};
use nuhaven_harness::scenario::{Scenario, ScenarioArguments};
use nuhaven_harness::simulator::{Action, Options, Simulation};

const DURATION_SECONDS: u64 = 90;

fn measure(behavior: &str) {
    let command = format!("simulate --nodes 10 --rate 5 --duration {DURATION_SECONDS} --byzantine 0.2 --network wan --behavior {behavior}");
    let scenario = Scenario::new(&ScenarioArguments::parse_from(command.split(' '))).unwrap();
    let honest = Vec::from_iter(scenario.honest_nodes());
    let mut simulation = Simulation::new(scenario, Options::default()).unwrap();
    let roster = simulation.roster().roster().clone();
    eprintln!("{:?}", Vec::from_iter((0..10).filter(|n| !honest.contains(n)).map(|n| (n,roster.members[n].quota, nuhaven_proto::config::Window::for_member(10, &roster.members[n].quota)))));
    let mut out = String::new();
    for _ in 0..DURATION_SECONDS/10 {
        simulation.run_for(Duration::from_secs(10));
        out += &format!(" {}/{}K", simulation.get_engine(honest[0]).get_status().tracked_messages, simulation.get_file_system(honest[0]).get_used_bytes()/1000);
        [Kill, Restart].into_iter().for_each(|operation| simulation.apply_action(&Action::Trace(operation, vec![honest[1]])));
    }
    let report = serde_json::to_value(simulation.finish()).unwrap();
    eprintln!("{behavior} {out} {} {} {} {}", report["latency_ms"], report["violations"], report["history_counters"], report["attack_counters"]);
}

#[test] fn m_a() { measure("drop-all") }
#[test] fn m_b() { measure("flood-prepare") }
#[test] fn m_c() { measure("flood-accept") }
#[test] fn m_d() { measure("flood-carrier") }
#[test] fn m_e() { measure("equivocate-carrier") }
