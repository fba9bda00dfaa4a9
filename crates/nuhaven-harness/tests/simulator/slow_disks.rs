//! Slow reads and slow fsyncs cost little more than their own time.

use std::ops::Range;
use std::time::Duration;

use clap::Parser;
use nuhaven_harness::checker::Promise;
use nuhaven_harness::report::Report;
use nuhaven_harness::scenario::{Operation, Scenario, ScenarioArguments};
use nuhaven_harness::simulator::{Options, Packet, Simulation};
use nuhaven_proto::message::MAX_LINK_COUNT;
use nuhaven_proto::types::{Class, MemberId, MessageRef, Slot};
use nuhaven_proto::wire::{self, MAX_PULL_TARGETS, Target, VoteQuery};

use crate::byzantine::Attack;
use crate::support::{BYZANTINE, HONEST, Script, SimulationExt};

/// The history is published in the first 4 s, and has left every cache when this period starts.
const ATTACK_MS: Range<u64> = 10_000..13_000;

/// Every file read takes 10 ms. Node 0 publishes the history, and nodes 1 to 14 publish during [`ATTACK_MS`].
fn create_script() -> Script {
    let mut script = Script::new().with_load(0..4000, 0..1).with_load(ATTACK_MS, 1..15);
    (script.options.read_micros, script.options.segment_size) = (10_000, Some(128 << 10));
    script
}

fn assert_latency_during_attack(report: &Report) {
    let latencies = &report.latencies.p99_ms_by_second[ATTACK_MS.start as usize / 1000..ATTACK_MS.end as usize / 1000];
    assert!(latencies.iter().all(|p99_ms| p99_ms.unwrap() < 1200.0), "p99_ms_by_second {latencies:?}");
    assert!(report.engine_counters.get("refused_reads") > 0);
}

/// Every Byzantine member sends every honest node a request for old slots ten times per second.
fn check_request_flood(create_request: fn(Vec<Slot>) -> wire::Packet) {
    let mut simulation = create_script().start();
    simulation.run_until_ms(ATTACK_MS.start);
    let slots = simulation.list_deliveries(0).into_iter().take(MAX_PULL_TARGETS).map(|version| version.slot);
    let bytes = create_request(slots.collect()).encode();
    for at_ms in ATTACK_MS.step_by(100) {
        simulation.run_until_ms(at_ms);
        for members in BYZANTINE.flat_map(|sender| HONEST.map(move |receiver| [sender, receiver])) {
            let [sender, receiver] = members.map(|index| MemberId(index as u16));
            simulation.inject_packet(Packet { sender, receiver, class: Class::Control, bytes: bytes.clone() });
        }
    }
    assert_latency_during_attack(&simulation.assert_all_delivered());
}

#[test]
fn pulls_of_old_messages_do_not_stall_votes() {
    check_request_flood(|slots| wire::Packet::Pull {
        targets: slots.into_iter().map(Target::Slot).collect(),
        is_header_only: true,
    });
}

#[test]
fn queries_of_old_slots_do_not_stall_votes() {
    check_request_flood(|slots| wire::Packet::VoteQuery(VoteQuery { salt: [0; 8], slots, is_explicit: false }));
}

#[test]
fn links_to_old_slots_delay_only_their_sender() {
    let mut attack = Attack::start(create_script());
    attack.simulation.run_until_ms(ATTACK_MS.start);
    let history = attack.simulation.list_deliveries(0);
    let links = history[..MAX_LINK_COUNT].iter().map(|version| MessageRef { slot: version.slot, id: version.id });
    let message = attack.sign_message(1, 0, |draft| draft.content.links = links.collect());
    attack.offer_message(&message, HONEST);
    // The check outlasts the lifetime of an entry without votes.
    while attack.count_deliveries(&message) < HONEST.len() {
        assert!(attack.simulation.now() < Duration::from_secs(40));
    }
    assert_latency_during_attack(&attack.simulation.assert_all_delivered());
}

#[test]
fn wiped_node_catches_up_from_slow_disks_without_stalling_votes() {
    let mut simulation = create_script().start();
    simulation.apply_operation_at(9000, Operation::Kill, [15]);
    simulation.apply_operation_at(9000, Operation::Wipe, [15]);
    simulation.apply_operation_at(ATTACK_MS.start, Operation::Restart, [15]);
    simulation.run_until_ms(ATTACK_MS.start + 30_000);
    assert_eq!(simulation.list_deliveries(15).len(), 140);
    let report = simulation.finish();
    assert_latency_during_attack(&report);
    // A message costs its source about 100 ms, so the backlog does not arrive within the 5 s of totality.
    assert!(report.violations.counts.keys().all(|&promise| promise == Promise::Totality), "{:?}", report.violations);
    assert_eq!(report.latencies.delivered_everywhere, 140);
}

#[test]
fn slow_fsyncs_do_not_close_the_send_window() {
    let arguments = "simulate --nodes 5 --network wan --rate 100 --payload-size 60000 --duration 8";
    let scenario = Scenario::new(&ScenarioArguments::parse_from(arguments.split(' '))).unwrap();
    let report =
        Simulation::new(scenario, Options { fsync_ms: 400, ..Options::default() }).unwrap().assert_all_delivered();
    // A message needs five commits. Each waits for the previous fsync and its own, which take 200 to 600 ms.
    assert!(report.latencies.latency_ms.p99 < 6000.0, "{:?}", report.latencies.latency_ms);
}
