//! Slow reads and slow fsyncs cost little more than their own time.

use std::ops::Range;
use std::time::Duration;

use nuhaven_harness::report::Report;
use nuhaven_harness::scenario::Operation;
use nuhaven_harness::simulator::{Options, Packet, Simulation};
use nuhaven_proto::message::{MAX_LINK_COUNT, Message};
use nuhaven_proto::types::{Class, MemberId, MessageRef, Slot};
use nuhaven_proto::wire::{self, MAX_PULL_TARGETS, Target};

use crate::byzantine::Attack;
use crate::support::{BYZANTINE, HONEST, Script, SimulationExt, parse_scenario};

/// The history is published in the first 4 s, and has left every cache when this period starts.
const ATTACK_MS: Range<u64> = 10_000..13_000;

/// With this size the history has more segments than the store keeps indexed in memory.
const SMALL_SEGMENT_SIZE: u64 = 8 << 10;
const SEGMENT_SIZES: [u64; 3] = [128 << 10, 16 << 10, SMALL_SEGMENT_SIZE];

/// Every file read takes 10 ms. Node 0 publishes the history, and nodes 1 to 14 publish during [`ATTACK_MS`].
fn create_script(segment_size: u64) -> Script {
    let mut script = Script::new().with_load(0..4000, 0..1).with_load(ATTACK_MS, 1..15);
    (script.options.read_micros, script.options.segment_size) = (10_000, Some(segment_size));
    script
}

fn assert_latency_during_attack(report: &Report, segment_size: u64) {
    let latencies = &report.latencies.p99_ms_by_second[ATTACK_MS.start as usize / 1000..ATTACK_MS.end as usize / 1000];
    assert!(latencies.iter().all(|p99_ms| p99_ms.unwrap() < 1200.0), "p99_ms_by_second {latencies:?}");
    assert_eq!(report.engine_counters.get("blocking_read_micros"), 0, "segment_size {segment_size}");
    assert!(segment_size > SMALL_SEGMENT_SIZE || report.engine_counters.get("background_reads") > 0);
}

/// Runs until [`ATTACK_MS`] starts, and returns the history.
fn start_attack(segment_size: u64) -> (Attack, Vec<MessageRef>) {
    let mut attack = Attack::start(create_script(segment_size));
    attack.simulation.run_until_ms(ATTACK_MS.start);
    let history = attack.simulation.list_deliveries(0);
    (attack, history.iter().map(|version| MessageRef { slot: version.slot, id: version.id }).collect())
}

fn wait_for_deliveries(attack: &mut Attack, message: &Message, expected_count: usize) {
    while attack.count_deliveries(message) < expected_count {
        assert!(attack.simulation.now() < Duration::from_secs(40));
    }
}

/// Every Byzantine member sends every honest node a request for old slots ten times per second.
fn check_request_flood(segment_size: u64, create_request: fn(Vec<Slot>) -> wire::Packet) {
    let mut simulation = create_script(segment_size).start();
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
    let report = simulation.assert_all_delivered();
    assert_latency_during_attack(&report, segment_size);
    if segment_size == SMALL_SEGMENT_SIZE {
        let without_flood = create_script(segment_size).start().assert_all_delivered();
        let read_counts = [without_flood, report].map(|report| report.engine_counters.get("background_reads"));
        assert!(read_counts[1] > read_counts[0] + 1000, "background_reads {read_counts:?}");
    }
}

#[test]
fn pulls_of_old_messages_do_not_stall_votes() {
    for segment_size in SEGMENT_SIZES {
        check_request_flood(segment_size, |slots| {
            wire::Packet::Pull(slots.into_iter().map(|slot| Target { slot, id: None }).collect(), u32::MAX)
        });
    }
}

#[test]
fn queries_of_old_slots_do_not_stall_votes() {
    for segment_size in SEGMENT_SIZES {
        check_request_flood(segment_size, wire::Packet::Query);
    }
}

#[test]
fn links_to_old_slots_delay_only_their_sender() {
    for segment_size in SEGMENT_SIZES {
        let (mut attack, history) = start_attack(segment_size);
        let message = attack.sign_message(1, 0, |draft| draft.content.links = history[..MAX_LINK_COUNT].to_vec());
        attack.offer_message(&message, HONEST);
        wait_for_deliveries(&mut attack, &message, HONEST.len());
        assert_latency_during_attack(&attack.simulation.assert_all_delivered(), segment_size);
    }
}

#[test]
fn wiped_node_catches_up_from_slow_disks_without_stalling_votes() {
    for segment_size in SEGMENT_SIZES {
        let mut simulation = create_script(segment_size).start();
        simulation.apply_operation_at(9000, Operation::Kill, [15]);
        simulation.apply_operation_at(9000, Operation::Wipe, [15]);
        simulation.apply_operation_at(ATTACK_MS.start, Operation::Restart, [15]);
        assert_latency_during_attack(&simulation.assert_all_delivered(), segment_size);
    }
}

/// Links and new idempotency keys refer to closed segments faster than the disk could look them up.
#[test]
fn busy_network_with_slow_disks_keeps_its_latency_and_restores_a_wiped_node() {
    let arguments = "--nodes 10 --rate 300 --payload-size 1024 --duration 10 \
        --faults wipe --fault-at 7 --fault-duration 1";
    let scenario = parse_scenario(arguments);
    let options = Options { read_micros: 4000, segment_size: Some(3 << 20), ..Options::default() };
    let report = Simulation::new(scenario, options).unwrap().assert_all_delivered();
    assert!(report.latencies.latency_ms.p99 < 1200.0, "{:?}", report.latencies.latency_ms);
}

#[test]
fn decided_message_has_every_link_checked_after_a_restart() {
    for (link_count, timeout_ms) in [(8, 1500), (MAX_LINK_COUNT, 5000)] {
        let (mut attack, history) = start_attack(SMALL_SEGMENT_SIZE);
        attack.simulation.apply_operation_at(ATTACK_MS.end + 1000, Operation::Kill, [15]);
        // In random order, nearly every link needs another segment's index.
        let mut links = history[..link_count].to_vec();
        links.sort_by_key(|link| link.id);
        let message = attack.sign_message(1, 0, |draft| draft.content.links = links);
        attack.offer_message(&message, HONEST);
        wait_for_deliveries(&mut attack, &message, HONEST.len() - 1);
        let mut simulation = attack.simulation;
        simulation.apply_operation_at(40_000, Operation::Restart, [15]);
        simulation.run_until_ms(40_000 + timeout_ms);
        let (_, delivery) = simulation.get_reader(15).read_by_id(message.header().id(), false).unwrap().unwrap();
        assert_eq!(delivery.notes.unverified_links, 0);
        simulation.assert_all_delivered();
    }
}

/// Each link takes a read of 10 ms. Only a link that was compared may appear under `links`, so no delivery omits those reads.
#[test]
#[should_panic(expected = "known issue K25")]
fn known_issue_k25_backlog_with_many_old_links_takes_a_slow_disk_over_5_s() {
    const RESTART_MS: u64 = 100_000;
    let mut script = Script::new().with_load(0..30_000, 0..1);
    (script.options.read_micros, script.options.segment_size) = (10_000, Some(SEGMENT_SIZES[1]));
    let mut attack = Attack::start(script);
    attack.simulation.apply_operation_at(35_000, Operation::Kill, [15]);
    let versions = attack.simulation.list_deliveries(0);
    let mut history = Vec::from_iter(versions.iter().map(|version| MessageRef { slot: version.slot, id: version.id }));
    history.sort_by_key(|link| link.id);
    let mut last = None;
    for (index, links) in (0..8).zip(history.chunks(MAX_LINK_COUNT)) {
        let prev = last.as_ref().map(|last: &Message| last.header().reference());
        let message = attack.sign_message(1, index, |draft| {
            (draft.slot, draft.prev, draft.content.links) = (draft.slot.with_index(index.into()), prev, links.to_vec());
        });
        attack.offer_message(&message, HONEST);
        attack.simulation.run_for(Duration::from_secs(5));
        last = Some(message);
    }
    let (mut simulation, last_id) = (attack.simulation, last.unwrap().header().id());
    simulation.apply_operation_at(RESTART_MS, Operation::Restart, [15]);
    let is_delivered = [5000, 30_000].map(|delay_ms| {
        simulation.run_until_ms(RESTART_MS + delay_ms);
        simulation.get_reader(15).find_by_id(last_id).unwrap().is_some()
    });
    assert!(is_delivered[1], "the catch-up has stalled");
    assert!(is_delivered[0], "known issue K25");
}

#[test]
fn old_history_is_checked_for_links_forks_and_equivocation() {
    let mut attack = Attack::start(create_script(SMALL_SEGMENT_SIZE));
    let first = attack.sign_message(1, 1, |_| {});
    let second = attack.sign_successor(&first);
    for message in [&first, &second] {
        attack.offer_message(message, HONEST);
    }
    wait_for_deliveries(&mut attack, &second, HONEST.len());
    attack.simulation.run_until_ms(ATTACK_MS.end + 1000);
    let reference = first.header().reference();
    let false_reference = MessageRef { id: second.header().id(), ..reference };
    let false_link = attack.sign_message(2, 2, |draft| {
        (draft.prev, draft.content.links) = (Some(second.header().reference()), vec![false_reference]);
    });
    let [false_fork, fork] = [(3, false_reference), (4, reference)]
        .map(|(incarnation, prev)| attack.sign_message(incarnation, 1, |draft| draft.prev = Some(prev)));
    for (message, expected_count) in [(&false_link, 0), (&false_fork, 0), (&fork, HONEST.len())] {
        attack.offer_message(message, HONEST);
        assert_eq!(attack.count_deliveries(message), expected_count);
        // A restart empties the indexes that the lookups have loaded.
        let at_ms = attack.simulation.now().as_millis() as u64 + 1;
        [Operation::Kill, Operation::Restart]
            .into_iter()
            .for_each(|operation| attack.simulation.apply_operation_at(at_ms, operation, HONEST));
        attack.simulation.run_for(Duration::from_secs(2));
    }
    let (_, delivery) = attack.simulation.get_reader(0).read_by_id(fork.header().id(), false).unwrap().unwrap();
    assert_eq!(delivery.notes.duplicate_of, None, "a receiver reads no idempotency key");

    let bytes = attack.sign_message(1, 9, |_| {}).bytes().clone();
    for receiver in HONEST.map(|index| MemberId(index as u16)) {
        let packet = Packet { sender: reference.slot.sender, receiver, class: Class::Push, bytes: bytes.clone() };
        attack.simulation.inject_packet(packet);
    }
    attack.simulation.run_for(Duration::from_secs(2));
    assert_eq!(attack.simulation.get_engine(0).list_evidence().len(), 1);
}

#[test]
fn slow_fsyncs_do_not_close_the_send_window() {
    let arguments = "--nodes 5 --rate 100 --payload-size 60000 --duration 8";
    let scenario = parse_scenario(arguments);
    let report =
        Simulation::new(scenario, Options { fsync_ms: 400, ..Options::default() }).unwrap().assert_all_delivered();
    // A message needs five commits. Each waits for the previous fsync and its own, which take 200 to 600 ms.
    assert!(report.latencies.latency_ms.p99 < 6000.0, "{:?}", report.latencies.latency_ms);
}
