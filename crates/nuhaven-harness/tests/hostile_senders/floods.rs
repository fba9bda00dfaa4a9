//! What floods of fence requests and carriers cost an honest node, in the simulator.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use clap::Parser;
use nuhaven_harness::report::Report;
use nuhaven_harness::scenario::Operation::{Kill, Restart};
use nuhaven_harness::scenario::{Scenario, ScenarioArguments};
use nuhaven_harness::simulator::{Action, Options, Simulation};
use nuhaven_proto::config::Window;
use nuhaven_proto::types::{Class, MessageRef};
use nuhaven_proto::wire::{FencePacket, FenceRequest, Packet};

use crate::coalition::Coalition;
use crate::network::Network;
use crate::simulated::SimulatedNetwork;

const FLOOD_SECONDS: u64 = 10;
/// The incarnations that a sender may open at once, and one for the time of a flood.
const MAX_CHAIN_COUNT: usize = 257;
const VICTIM: usize = 0;
const SENDER: usize = 8;

/// Runs 10 nodes, 2 of them with `behavior`. Midway an honest node restarts, and must complete its fence within 2 s.
/// Also returns the size of another node's data directory, and the number of chains that it has recorded for each colluder.
fn simulate_flood(behavior: &str) -> (Report, u64, Vec<usize>) {
    let options = format!("--rate 20 --duration {FLOOD_SECONDS} --behavior {behavior}");
    let command = "simulate --nodes 10 --byzantine 0.2 --network wan".split(' ').chain(options.split(' '));
    let scenario = Scenario::new(&ScenarioArguments::parse_from(command)).unwrap();
    let (honest_nodes, colluders): (Vec<_>, Vec<_>) = (0..10).partition(|&node| scenario.is_honest(node));
    let (mut simulation, restarted) = (Simulation::new(scenario, Options::default()).unwrap(), honest_nodes[1]);
    simulation.run_until(Duration::from_secs(FLOOD_SECONDS / 2));
    [Kill, Restart]
        .into_iter()
        .for_each(|operation| simulation.apply_action(&Action::Trace(operation, vec![restarted])));
    simulation.run_for(Duration::from_secs(2));
    assert!(simulation.get_engine(restarted).is_history_known());
    simulation.wait_for_convergence();
    let used_bytes = simulation.get_file_system(honest_nodes[0]).get_used_bytes();
    let deliveries = simulation.list_deliveries(honest_nodes[0]);
    let count_chains = |member| {
        deliveries.iter().filter(|message| (message.slot.sender.index(), message.slot.index()) == (member, 0)).count()
    };
    let (chain_counts, report) = (colluders.into_iter().map(count_chains).collect(), simulation.finish());
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
    (report, used_bytes, chain_counts)
}

/// The request allowances admit about 100 signature checks per second from a fifth of the members.
#[test]
fn prepare_flood_writes_at_most_64_kb_per_second_and_delays_no_update() {
    let [(baseline, baseline_bytes, _), (flood, flood_bytes, _)] = ["drop-all", "flood-prepare"].map(simulate_flood);
    assert!(
        (10_000..64_000).contains(&((flood_bytes - baseline_bytes) / FLOOD_SECONDS)),
        "{flood_bytes} {baseline_bytes}"
    );
    let [baseline_ms, flood_ms] =
        [baseline, flood].map(|report| serde_json::to_value(report).unwrap()["latency_ms"]["p50"].as_f64().unwrap());
    assert!(flood_ms < 1.1 * baseline_ms, "median of {flood_ms} ms against {baseline_ms} ms");
}

#[test]
fn carriers_add_no_more_chains_than_restarts_could() {
    let (.., chain_counts) = simulate_flood("flood-carrier");
    assert!(
        chain_counts.iter().all(|count| (MAX_CHAIN_COUNT - 2..=MAX_CHAIN_COUNT).contains(count)),
        "{chain_counts:?}"
    );
}

fn send_accept(coalition: &mut Coalition<SimulatedNetwork>, tip: MessageRef, copy_count: usize) {
    let request = FenceRequest { term: u32::MAX - 1, nonce: 0, roster_version: 1, timestamp_micros: 0, tip: Some(tip) };
    let signed = request.sign(coalition.network.roster().roster().federation, &coalition.scenario.derive_key(SENDER));
    for _ in 0..copy_count {
        coalition.send_control(SENDER, VICTIM, Packet::Fence(Box::new(FencePacket::Request(signed))));
    }
}

/// The proposal is longer than a window, and its first original is withheld. An `Accept` then walks over all stored ones.
#[test]
fn unfinished_proposal_takes_one_window_and_limited_work_until_it_is_discarded() {
    let mut coalition = Coalition::<SimulatedNetwork>::start(10, 10, &[SENDER, 9]);
    let window_count = Window::for_member(10, &coalition.scenario.roles[SENDER].quota).message_count as usize;
    let mut tip = None;
    let sign_next = |index| {
        let message =
            coalition.sign_original(1, 1, "", |draft| (draft.slot, draft.prev) = (draft.slot.with_index(index), tip));
        tip = Some(message.header().reference());
        message
    };
    let proposal = Vec::from_iter((0..window_count as u32 + 1000).map(sign_next));
    let (tip, pull_count) = (tip.unwrap(), Rc::new(Cell::new(0)));
    let shared_count = pull_count.clone();
    coalition.request_handler = Box::new(move |_, packet| {
        assert!(!matches!(packet, Packet::Fence(packet) if matches!(**packet, FencePacket::Reply(_))));
        shared_count.update(|count| count + usize::from(matches!(packet, Packet::Pull(..))));
        Vec::new()
    });
    let count_tracked = |coalition: &mut Coalition<SimulatedNetwork>| {
        coalition.network.simulation.get_engine(VICTIM).get_status().tracked_messages
    };
    // One pull admits all of the chain.
    for messages in proposal[1..].chunks(1000) {
        send_accept(&mut coalition, tip, 1);
        coalition.run_for(Duration::from_millis(1));
        messages.iter().for_each(|message| coalition.send_bytes(SENDER, VICTIM, Class::Pull, message.bytes().clone()));
    }
    coalition.run_for(Duration::from_secs(5));
    assert_eq!(count_tracked(&mut coalition), window_count);

    pull_count.set(0);
    send_accept(&mut coalition, proposal[window_count].header().reference(), 1000);
    coalition.run_for(Duration::from_secs(1));
    assert!((1..=3).contains(&pull_count.get()), "{} walks over the proposal within 1 s", pull_count.get());
    coalition.run_for(Duration::from_secs(45));
    assert_eq!(count_tracked(&mut coalition), 0);
    coalition.request_handler = Box::new(|_, _| Vec::new());
    coalition.assert_promises(&Vec::from_iter(0..SENDER));
}
