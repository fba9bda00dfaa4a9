//! Cases that could take most of the totality limit, and the cost of the queries that resolve them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use clap::Parser;
use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart};
use nuhaven_harness::scenario::{Scenario, ScenarioArguments};
use nuhaven_harness::simulator::{self, Options, Simulation};
use nuhaven_proto::types::{Class, MessageRef, Slot};
use nuhaven_proto::wire::Packet;
use parking_lot::Mutex;

use crate::byzantine::{Attack, decode_control};
use crate::support::{HONEST, Script, SimulationExt};

fn start_simulation(options: &str) -> Simulation {
    let command = format!("simulate --byzantine 0.2 --network wan {options}");
    let scenario = Scenario::new(&ScenarioArguments::parse_from(command.split(' '))).unwrap();
    Simulation::new(scenario, Options::default()).unwrap()
}

fn assert_totality_within(simulation: Simulation, limit_ms: f64) {
    let max_totality_ms = simulation.assert_all_delivered().max_totality_ms;
    assert!(max_totality_ms < limit_ms, "max_totality_ms is {max_totality_ms}");
}

#[test]
fn start_during_a_partition_does_not_lengthen_fetch_timeouts() {
    let mut simulation = Script::new().with_load(0..500, 1..HONEST.end).start();
    for (at_ms, operation) in [(0, Kill), (2000, Partition), (2000, Restart), (3400, Heal)] {
        simulation.apply_operation_at(at_ms, operation, [0]);
    }
    let request_count = Arc::new(AtomicUsize::new(0));
    let shared_count = request_count.clone();
    // The first request is lost.
    simulation.set_packet_filter(Some(Box::new(move |packet| {
        !matches!(decode_control(packet), Some(Packet::Pull(..))) || shared_count.fetch_add(1, Ordering::Relaxed) > 0
    })));
    assert_totality_within(simulation, 2000.0);
    assert!(request_count.load(Ordering::Relaxed) > 1);
}

#[test]
fn stuck_byzantine_slots_do_not_delay_the_query_of_missed_votes() {
    let mut simulation = start_simulation("--nodes 20 --rate 40 --duration 7 --behavior withhold-parent,flood-quota");
    let victim = simulation.scenario().honest_nodes().next().unwrap();
    for (at_ms, receives_frames) in [(6000, false), (8000, true)] {
        simulation.run_until_ms(at_ms);
        simulation.set_packet_filter(Some(Box::new(move |packet| {
            packet.receiver.index() != victim || receives_frames || packet.class != Class::Vote
        })));
    }
    assert_totality_within(simulation, 1500.0);
}

#[test]
fn message_far_beyond_the_head_does_not_block_the_echo_of_the_head() {
    let mut attack = Attack::start(Script::new());
    let head = attack.sign_message(1, 1, |_| ());
    let later = attack.sign_message(1, 2, |draft| {
        draft.prev = Some(MessageRef { slot: draft.slot.with_index(99_999), ..MessageRef::default() });
        draft.slot = draft.slot.with_index(100_000);
    });
    attack.offer_message(&later, [0]);
    attack.wait_for_votes();
    assert_eq!(attack.simulation.get_engine(0).get_status().tracked_messages, 1);
    attack.offer_message(&head, [0]);
    assert_eq!(attack.count_votes(&head), [1, 0, 0]);
}

#[test]
fn admitted_message_is_kept_while_its_chain_advances() {
    let mut attack = Attack::start(Script::new());
    let first = attack.sign_message(1, 1, |_| ());
    let chain = attack.sign_chain(first, 6);
    // The last message arrives 15 s before its `prev`, and is never served again.
    for index in [5, 0, 1, 2, 3, 4] {
        attack.offer_message(&chain[index], HONEST);
        attack.wait_for_votes();
        attack.withdraw_offers();
    }
    assert_eq!(attack.count_deliveries(&chain[5]), HONEST.end);
}

#[test]
fn refusing_sources_do_not_shrink_the_fetch_window_of_a_fast_link() {
    let mut script = Script::new().with_load(0..75_000, 1..HONEST.end);
    for publication in &mut script.publications {
        (publication.at, publication.size, publication.links) = (publication.at / 50, 100, Vec::new());
    }
    let mut simulation = script.start();
    simulation.apply_operation_at(0, Kill, [0]);
    simulation.apply_operation_at(3000, Restart, [0]);
    let refusals = Arc::new(Mutex::new(Vec::new()));
    let (shared_refusals, request_counts) = (refusals.clone(), Mutex::new(BTreeMap::new()));
    // Sources refuse the first four requests for each message.
    simulation.set_packet_filter(Some(Box::new(move |packet| {
        let Some(Packet::Pull(targets, _)) = decode_control(packet) else { return true };
        let mut request_counts = request_counts.lock();
        let slots: Vec<Slot> = targets.iter().map(|target| target.slot).collect();
        let counts = slots.iter().map(|&slot| *request_counts.entry(slot).and_modify(|count| *count += 1).or_insert(1));
        let is_refused = counts.min() <= Some(4);
        let (sender, receiver, bytes) = (packet.receiver, packet.sender, Packet::Unavailable(slots).encode());
        shared_refusals.lock().extend(is_refused.then_some(simulator::Packet {
            sender,
            receiver,
            class: Class::Control,
            bytes,
        }));
        !is_refused
    })));
    for at_ms in (3000..8000).step_by(20) {
        simulation.run_until_ms(at_ms);
        let packets = std::mem::take(&mut *refusals.lock());
        packets.into_iter().for_each(|packet| simulation.inject_packet(packet));
    }
    assert!(simulation.assert_all_delivered().engine_counters.get("pull_requests") > 4 * 1500);
}

#[test]
fn message_that_one_node_holds_causes_no_query() {
    let mut attack = Attack::start(Script::new());
    for incarnation in 1..=60 {
        attack.offer_message(&attack.sign_message(incarnation, incarnation as u8, |_| ()), [0]);
        (0..10).for_each(|_| attack.run_step());
    }
    assert_ne!(attack.simulation.get_engine(0).get_status().tracked_messages, 0);
    assert_eq!(attack.simulation.assert_promises().engine_counters.get("vote_queries"), 0);
}

#[test]
fn false_ids_and_blocked_descendants_are_rarely_queried() {
    let mut simulation = start_simulation("--nodes 20 --rate 40 --duration 5 --behavior withhold-parent,flood-votes");
    let (scenario, slot_count) = (simulation.scenario().clone(), Arc::new(AtomicUsize::new(0)));
    let (shared_count, observer) = (slot_count.clone(), scenario.honest_nodes().next().unwrap());
    simulation.set_packet_filter(Some(Box::new(move |packet| {
        if let Some(Packet::Query(slots)) = decode_control(packet)
            && packet.receiver.index() == observer
            && scenario.is_honest(packet.sender.index())
        {
            shared_count.fetch_add(slots.len(), Ordering::Relaxed);
        }
        true
    })));
    simulation.run_until_ms(5000);
    let stuck_count = simulation.get_engine(observer).get_status().tracked_messages;
    simulation.assert_all_delivered();
    let slot_count = slot_count.load(Ordering::Relaxed);
    assert!(stuck_count > 200 && slot_count < 200, "stuck_count is {stuck_count}, slot_count is {slot_count}");
}
