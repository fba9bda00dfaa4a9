//! The second slot of an update yields no record and no mark, whatever its node has pruned, skipped or lost to damage.

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart};
use nuhaven_harness::simulator::Action;
use nuhaven_proto::message::{CarrierDraft, Content, Draft, Message};
use nuhaven_proto::types::{Class, MemberId, MessageRef, Seq, Slot};

use crate::script::{Run, Script, TOTALITY_MS, check_cases, contains_bytes, create_content};

const OBSERVER: usize = 0;
/// The test signs its messages.
const SENDER: usize = 9;
const FIRST_TERM: u32 = 1 << 31;

fn create_script() -> Script {
    Script::new(10).with_byzantine(SENDER..10, "silent")
}

/// Only [`OBSERVER`] prunes.
fn create_pruning_script() -> Script {
    create_script().with_retention(5000, &Vec::from_iter(1..SENDER))
}

fn sign_original(run: &mut Run, prev: Option<&Message>, content: Content) -> Message {
    let prev = prev.map(|prev| prev.header().reference());
    let first_slot = Slot { sender: MemberId(SENDER as u16), seq: Seq::new(1, FIRST_TERM + 1, 0) };
    let slot = prev.map_or(first_slot, |prev| prev.slot.with_index(prev.slot.end()));
    run.sign_draft(Draft { slot, prev, content, ..Draft::default() })
}

fn sign_originals(run: &mut Run, count: usize) -> Vec<Message> {
    let mut originals = Vec::new();
    for number in 0..count {
        originals.push(sign_original(run, originals.last(), create_content(&number.to_string(), &[])));
    }
    originals
}

/// Signs a chain of the next term in the latest roster version. The carriers are renumbered, as those of pruned updates must be.
fn sign_carriers(run: &Run, originals: &[Message]) -> Vec<Message> {
    let (version, key) = (run.simulation.roster().roster().version, run.simulation.scenario().derive_key(SENDER));
    let mut prev = originals[0].header().prev();
    let sign_carrier = |(index, original)| {
        let seq = Seq::new(version, FIRST_TERM + 2, index);
        let carrier = CarrierDraft { seq, prev, is_renumbered: true, original }.sign(&key).unwrap();
        prev = Some(carrier.header().reference());
        carrier
    };
    (0..).zip(originals).map(sign_carrier).collect()
}

fn list_references(messages: &[Message]) -> Vec<MessageRef> {
    messages.iter().map(|message| message.header().reference()).collect()
}

/// With slow file reads, thousands of deliveries take minutes.
#[track_caller]
fn wait_for_slot(run: &mut Run, node: usize, message: &Message) {
    run.wait_until(600_000, 100, |run| run.simulation.get_reader(node).contains_slot(message.header().slot()));
}

#[track_caller]
fn deliver_messages(run: &mut Run, node: usize, messages: &[Message]) {
    for chunk in messages.chunks(100) {
        chunk.iter().for_each(|message| run.send_message(message));
        wait_for_slot(run, node, &chunk[chunk.len() - 1]);
    }
}

#[track_caller]
fn wait_for_pruning(run: &mut Run, message: &Message) {
    run.run_for(4 * TOTALITY_MS);
    assert!(!run.is_retained(OBSERVER, message.header().origin().id), "precondition: it is pruned");
}

#[track_caller]
fn assert_records(mut run: Run, originals: &[Message]) {
    run.run_for(TOTALITY_MS);
    for node in 0..SENDER {
        assert_eq!(run.list_updates(node), list_references(originals), "node {node}");
        run.assert_no_marks(node);
    }
    run.finish(&[]);
}

#[test]
fn carriers_of_the_end_of_a_pruned_chain_yield_no_record() {
    let cases = [(100, None), (300, None), (150, Some(1 << 20)), (300, Some(1 << 20))];
    check_cases(cases, |(carrier_count, max_bytes): (usize, Option<u64>)| {
        let mut script = create_pruning_script();
        script.options.retention_bytes_by_node.extend(max_bytes.map(|max_bytes| (OBSERVER, max_bytes)));
        let mut run = script.start_run();
        let originals = sign_originals(&mut run, 400);
        deliver_messages(&mut run, OBSERVER, &originals);
        wait_for_pruning(&mut run, &originals[399]);
        run.apply_operations(&[Kill, Restart], &[OBSERVER]);
        let carriers = sign_carriers(&run, &originals[400 - carrier_count..]);
        deliver_messages(&mut run, OBSERVER, &carriers);
        assert_records(run, &originals);
    });
}

/// All nodes prune the original, while `fault` keeps the carrier undelivered or precedes it.
#[test]
fn carrier_that_is_decided_after_its_original_is_pruned_everywhere_yields_no_record() {
    check_cases(["stored before", "sent after", "roster change and restarts"], |fault| {
        let mut run = create_script().with_retention(5000, &[]).start_run();
        let originals = sign_originals(&mut run, 1);
        deliver_messages(&mut run, OBSERVER, &originals);
        run.run_for(2000);
        if fault == "roster change and restarts" {
            run.change_roster(OBSERVER);
        } else {
            run.apply_operations(&[Partition], &[5, 6, 7, 8]);
        }
        let carriers = sign_carriers(&run, &originals);
        if fault == "stored before" {
            run.send_message(&carriers[0]);
        }
        wait_for_pruning(&mut run, &originals[0]);
        run.apply_operations(&[Heal], &[]);
        if fault == "roster change and restarts" {
            run.apply_operations(&[Kill, Restart], &[0, 1, 2]);
            run.run_for(TOTALITY_MS);
        }
        deliver_messages(&mut run, OBSERVER, &carriers);
        assert_records(run, &originals);
    });
}

#[test]
fn carrier_of_a_damaged_update_yields_no_record() {
    let mut script = create_script();
    script.options.segment_size = Some(8192);
    let mut run = script.start_run();
    let first = sign_original(&mut run, None, Content { payload: vec![7; 65_536].into(), ..Content::default() });
    let second = sign_original(&mut run, Some(&first), Content::default());
    let originals = [first, second];
    for index in 0..2 {
        deliver_messages(&mut run, OBSERVER, &originals[index..=index]);
        run.run_for(TOTALITY_MS);
    }
    while run.simulation.get_reader(OBSERVER).read_by_id(originals[0].header().id(), true).is_ok() {
        run.apply_operations(&[Partition, Kill], &[OBSERVER]);
        run.simulation.apply_action(&Action::FlipBit { node: OBSERVER });
        run.apply_operations(&[Restart], &[OBSERVER]);
    }
    // The carrier arrives before the repair.
    run.drop_packets(&[OBSERVER], |packet| packet.class == Class::Pull);
    run.apply_operations(&[Heal], &[]);
    run.run_for(TOTALITY_MS);
    let carriers = sign_carriers(&run, &originals[..1]);
    run.send_message(&carriers[0]);
    run.run_for(2000);
    run.pass_all_packets();
    wait_for_slot(&mut run, OBSERVER, &carriers[0]);
    assert_records(run, &originals);
}

/// Withholds each of `originals` from [`OBSERVER`], except inside its carrier.
fn withhold_originals(run: &mut Run, originals: &[&Message]) {
    let signatures = Vec::from_iter(originals.iter().map(|message| message.header().signature()));
    run.drop_packets(&[OBSERVER], move |packet| {
        let is_carrier =
            || Message::decode_prefix(packet.bytes.clone()).is_ok_and(|(sent, _)| sent.header().is_carrier());
        packet.receiver.index() == OBSERVER
            && signatures.iter().any(|signature| contains_bytes(packet, signature))
            && !is_carrier()
    });
}

/// [`OBSERVER`] gets `received_count` of the originals, then the carriers of the first `carrier_count`, and then those
/// originals. After `idle_ms` and a restart, which empties its caches, it gets the other originals.
fn check_interleaving(
    script: &Script,
    original_count: usize,
    received_count: usize,
    carrier_count: usize,
    idle_ms: u64,
) {
    let mut run = script.start_run();
    let originals = sign_originals(&mut run, original_count);
    let last = &originals[original_count - 1];
    withhold_originals(&mut run, &[&originals[received_count], &originals[carrier_count], last]);
    deliver_messages(&mut run, 1, &originals);
    run.change_roster(1);
    run.run_for(2000);
    let carriers = sign_carriers(&run, &originals[..carrier_count]);
    deliver_messages(&mut run, 1, &carriers);
    wait_for_slot(&mut run, OBSERVER, &carriers[carrier_count - 1]);
    withhold_originals(&mut run, &[&originals[carrier_count], last]);
    wait_for_slot(&mut run, OBSERVER, &originals[carrier_count - 1]);
    run.run_for(idle_ms);
    assert_eq!(run.list_updates(OBSERVER).len(), carrier_count, "precondition: the other originals are withheld");
    run.apply_operations(&[Kill, Restart], &[OBSERVER]);
    // The time limits do not hold for a disk with slow reads.
    withhold_originals(&mut run, &[]);
    (0..SENDER).for_each(|node| wait_for_slot(&mut run, node, last));
    run.pass_all_packets();
    assert_records(run, &originals);
}

/// Each lookup reads a file.
#[test]
fn originals_that_follow_many_carriers_of_their_ancestors_are_not_late() {
    let mut script = create_script();
    (script.options.segment_size, script.options.read_micros) = (Some(16_384), 15_000);
    check_cases([0, 1000], |received_count| check_interleaving(&script, 2000, received_count, 1000, 0));
}

#[test]
fn original_is_not_late_after_the_carriers_of_its_ancestors_are_pruned() {
    check_cases([(1, 1 << 30), (250, 1 << 30), (250, 1 << 20)], |(carrier_count, max_bytes)| {
        let mut script = create_script().with_retention(60_000, &Vec::from_iter(1..SENDER));
        script.options.retention_bytes_by_node.insert(OBSERVER, max_bytes);
        check_interleaving(&script, carrier_count + 1, 0, carrier_count, 120_000);
    });
}

/// [`OBSERVER`] returns when all nodes have pruned the cited original. The carriers precede that, or follow it once it has
/// pruned the reply too.
#[test]
fn carrier_of_a_reply_to_an_update_inside_a_gap_yields_no_record() {
    check_cases([false, true], |is_reply_pruned| {
        let mut run = create_script().with_retention(10_000, &[]).start_run();
        run.apply_operations(&[Kill], &[OBSERVER]);
        let cited = sign_original(&mut run, None, create_content("closed", &[]));
        let reply = sign_original(&mut run, Some(&cited), create_content("detour", &[cited.header().reference()]));
        let originals = [cited, reply];
        let carriers = sign_carriers(&run, &originals);
        deliver_messages(&mut run, 1, &originals[..1]);
        run.run_until(8000);
        deliver_messages(&mut run, 1, &originals[1..]);
        if !is_reply_pruned {
            deliver_messages(&mut run, 1, &carriers);
        }
        run.run_until(16_000);
        run.apply_operations(&[Restart], &[OBSERVER]);
        run.run_for(TOTALITY_MS);
        if is_reply_pruned {
            assert_eq!(run.list_gaps(OBSERVER).len(), 1, "precondition: the cited original is skipped");
            wait_for_pruning(&mut run, &originals[1]);
            deliver_messages(&mut run, 1, &carriers);
        }
        wait_for_slot(&mut run, OBSERVER, &carriers[1]);
        run.run_for(TOTALITY_MS);
        let skipped_count = run.list_gaps(OBSERVER).len();
        assert_eq!(run.list_updates(OBSERVER), list_references(&originals[skipped_count..]));
        assert!(skipped_count <= 1, "the reply is skipped");
        run.assert_no_marks(OBSERVER);
        run.finish(&[]);
    });
}
