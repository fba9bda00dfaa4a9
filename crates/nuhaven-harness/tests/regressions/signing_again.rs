//! After a roster change, a sender signs its clients' pending updates again, and nothing else.

use nuhaven_harness::scenario::Network;
use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Pause, Restart, Resume, Wipe};
use nuhaven_harness::simulator::{Action, Packet};
use nuhaven_proto::engine::{FailureCause, Problem, PublishError};
use nuhaven_proto::message::{Content, Draft, Message};
use nuhaven_proto::types::{Class, KeyHash, MessageId, MessageRef, Seq, Slot};
use nuhaven_proto::wire;

use crate::script::{Run, Script, TOTALITY_MS};

const BYZANTINE: usize = 9;

fn create_content(key: &str, payload: &'static str, links: &[MessageRef]) -> Content {
    let key_hash = KeyHash::from_key(key.as_bytes());
    Content { key_hash, payload: payload.into(), links: links.to_vec(), ..Content::default() }
}

fn deliver_successor(run: &mut Run, prev: MessageRef, content: Content) -> MessageRef {
    let reference = run.inject_successor(prev, content);
    run.run_for(TOTALITY_MS);
    reference
}

fn rotate_key(run: &mut Run) {
    run.simulation.apply_action(&Action::RotateKey { node: 0 });
    run.simulation.apply_action(&Action::SpreadRoster);
}

#[test]
fn backlog_above_the_send_window_is_delivered_after_dead_members_are_revoked_one_at_a_time() {
    let mut script = Script::new(10);
    let expected = Vec::from_iter((1..=12).map(|number| script.add_publication(1000 * number, 0, &[])));
    script.set_payload_size(65_536);
    let mut run = script.start_run();
    run.apply_operations(&[Kill], &[4, 5, 6, 7, 8, 9]);
    for node in 4..10 {
        run.run_for(1500);
        run.simulation.apply_action(&Action::Revoke { node });
    }
    run.run_for(TOTALITY_MS);
    for node in 0..4 {
        assert_eq!(run.list_publications(node), expected, "node {node}");
    }
}

#[test]
fn backlog_of_50_mb_is_delivered_after_a_key_rotation() {
    let mut script = Script::new(5);
    let expected = Vec::from_iter((0..800).map(|number| script.add_publication(100 + number, 0, &[])));
    script.set_payload_size(65_536);
    let mut run = script.start_run();
    run.apply_operations(&[Partition], &[0]);
    run.run_until(8000);
    assert_eq!(run.simulation.get_engine(0).list_pending().len(), 800, "precondition: all updates are pending");
    run.apply_operations(&[Heal], &[]);
    rotate_key(&mut run);
    run.run_for(4 * TOTALITY_MS);
    assert_eq!(run.list_publications(1), expected);
}

#[test]
fn incarnation_of_a_stolen_key_does_not_limit_the_new_key() {
    let mut script = Script::new(5);
    let expected = Vec::from_iter((1..=8).map(|number| script.add_publication(number * TOTALITY_MS, 0, &[])));
    let mut run = script.start_run();
    run.inject_message(0, u32::MAX - 32_768, Content::default());
    run.run_until(TOTALITY_MS + 2000);
    assert_eq!(run.list_publications(1), expected[..1], "precondition: the old key has opened an incarnation");
    rotate_key(&mut run);
    for _ in &expected {
        run.run_for(TOTALITY_MS);
        run.apply_operations(&[Kill, Restart], &[0]);
    }
    assert_eq!(run.list_publications(1), expected);
}

#[test]
fn pending_update_that_a_stolen_key_supersedes_survives_until_the_rotation() {
    let mut script = Script::new(10);
    // The client does not retry publication 1 after a restart.
    let expected = [0, 2000].map(|at_ms| script.add_publication(at_ms, 0, &[]));
    let mut run = script.start_run();
    run.run_until(1900);
    let update = run.simulation.scenario().generate_payload(expected[1]);
    let drop_payloads = |run: &mut Run, drops_forged: bool| {
        let update = update.clone();
        run.simulation.set_packet_filter(Some(Box::new(move |packet| {
            let contains = |payload: &[u8]| memchr::memmem::find(&packet.bytes, payload).is_some();
            !(contains(&update) || (drops_forged && packet.receiver.index() == 0 && contains(b"forged")))
        })));
    };
    // Node 0 gets the evidence before the forged message, so it cannot sign the update again.
    drop_payloads(&mut run, true);
    run.run_until(3000);
    let saved = run.get_publication(1, expected[0]).header.reference();
    let slot = Slot { seq: Seq::new(1, saved.slot.seq.incarnation() + 1, 0), ..saved.slot };
    for payload in ["forged", "equivocation"] {
        run.inject_draft(Draft {
            slot,
            prev: Some(saved),
            content: create_content("", payload, &[]),
            ..Draft::default()
        });
        run.run_for(TOTALITY_MS);
    }
    drop_payloads(&mut run, false);
    run.run_for(120_000);
    assert!(run.simulation.get_engine(0).get_send_error().is_some(), "precondition: the key has equivocated");
    assert_eq!(run.list_publications(1), expected[..1], "precondition: the update is pending");
    run.simulation.set_packet_filter(None);
    rotate_key(&mut run);
    run.run_for(2 * TOTALITY_MS);
    assert_eq!(run.list_publications(1), expected);
}

#[test]
fn copies_are_aliases_only_if_their_links_name_the_same_updates() {
    let mut run = Script::new(10).with_byzantine(BYZANTINE..10, "silent").start_run();
    let bridge_a = run.inject_message(BYZANTINE, 1, create_content("a", "Bridge A is closed", &[]));
    let bridge_b = deliver_successor(&mut run, bridge_a, create_content("b", "Bridge B is closed", &[]));
    let bridge_b_copy = deliver_successor(&mut run, bridge_b, create_content("b", "Bridge B is closed", &[]));
    let reply_a = deliver_successor(&mut run, bridge_b_copy, create_content("reply", "Reopened", &[bridge_a]));
    let reply_b = deliver_successor(&mut run, reply_a, create_content("reply", "Reopened", &[bridge_b]));
    run.apply_operations(&[Kill, Restart], &[0]);
    run.run_for(TOTALITY_MS);
    deliver_successor(&mut run, reply_b, create_content("reply", "Reopened", &[bridge_b_copy]));
    for node in run.list_honest_nodes() {
        let originals = Vec::from_iter(run.iter_deliveries(node).map(|delivery| delivery.notes.duplicate_of));
        assert_eq!(originals, [None, None, Some(bridge_b.id), None, None, Some(reply_b.id)], "node {node}");
    }
}

/// A node that catches up delivers the originals and the copies in any interleaving.
#[test]
fn originals_that_follow_copies_of_their_ancestors_are_not_late() {
    let mut script = Script::new(10);
    let expected = Vec::from_iter((0..200).map(|number| script.add_publication(1000 + 5 * number, 0, &[])));
    let mut interleaved_count = 0;
    for seed in 1..=8 {
        script.arguments.seed = seed;
        let mut run = script.start_run();
        run.apply_operations(&[Kill], &[1]);
        run.run_until(1900);
        run.simulation.apply_action(&Action::RotateKey { node: 9 });
        run.simulation.apply_action(&Action::ApplyRoster { node: 0 });
        run.run_for(2 * TOTALITY_MS);
        let copies = run.iter_deliveries(2).filter(|delivery| delivery.header.slot().seq.roster_version() == 2);
        let copies = Vec::from_iter(copies.map(|delivery| delivery.header.clone()));
        let first_original = run.iter_deliveries(2).find(|delivery| delivery.header.key_hash() == copies[0].key_hash());
        let signatures = [copies[1].signature(), first_original.unwrap().header.signature()];
        run.apply_operations(&[Restart], &[1]);
        // Node 1 gets the first copy, then all originals, and then the other copies.
        for withheld_count in [2, 1, 0] {
            run.simulation.set_packet_filter(Some(Box::new(move |packet| {
                signatures[..withheld_count]
                    .iter()
                    .all(|signature| memchr::memmem::find(&packet.bytes, signature).is_none())
            })));
            run.run_for(TOTALITY_MS);
        }
        assert_eq!(run.list_publications(1), expected, "seed {seed}");
        assert!(run.iter_deliveries(1).all(|delivery| !delivery.notes.is_late), "seed {seed}");
        let records = run.iter_deliveries(1).filter(|delivery| delivery.notes.duplicate_of.is_none());
        interleaved_count += usize::from(!records.is_sorted_by_key(|delivery| delivery.header.slot()));
    }
    assert!(interleaved_count > 0, "precondition: an original follows a copy");
}

fn list_problem_kinds(run: &mut Run) -> Vec<&'static str> {
    run.simulation.get_engine(0).get_status().problems.iter().map(Problem::kind).collect()
}

fn list_failure_causes(run: &mut Run) -> Vec<FailureCause> {
    run.simulation.get_engine(0).list_failed().iter().map(|update| update.cause).collect()
}

/// Nodes 1 to 4 of 15 miss the first 3 s, and then all others except node 0 are revoked.
fn strand_first_updates(script: &Script) -> Run {
    let mut run = script.start_run();
    run.apply_operations(&[Partition], &[1, 2, 3, 4]);
    run.run_until(3000);
    run.apply_operations(&[Kill], &Vec::from_iter(5..15));
    (5..15).for_each(|node| run.simulation.apply_action(&Action::Revoke { node }));
    run.apply_operations(&[Heal], &[]);
    assert!(run.get_time_ms() < 15_000 && run.list_publications(1).is_empty(), "precondition: node 1 has no update");
    run
}

#[test]
fn saved_updates_that_only_their_sender_holds_are_signed_again() {
    for has_later_update in [false, true] {
        let mut script = Script::new(15);
        let mut expected = vec![script.add_publication(0, 0, &[]), script.add_publication(1000, 0, &[0])];
        expected.extend(has_later_update.then(|| script.add_publication(15_000, 0, &[1])));
        // This reply cites the stranded id after its copy is delivered.
        let reply = script.add_publication(40_000, 0, &[0]);
        let mut run = strand_first_updates(&script);
        run.run_until(39_000);
        assert_eq!(run.list_publications(1), expected);
        run.run_until(60_000);
        expected.push(reply);
        for node in 0..5 {
            assert_eq!(run.list_publications(node), expected, "node {node}");
        }
    }
}

#[test]
fn reply_to_a_stranded_message_fails_durably_and_blocks_no_later_update() {
    let mut script = Script::new(15);
    let closure = script.add_publication(0, 14, &[]);
    script.add_publication(20_000, 0, &[closure]);
    let later = script.add_publication(20_001, 0, &[]);
    let mut run = strand_first_updates(&script);
    run.run_until(31_000);
    assert_eq!(list_problem_kinds(&mut run), ["outbox_stalled"]);
    let expected_causes = [FailureCause::LostLink(run.get_publication(0, closure).header.id())];
    run.run_until(40_000);
    assert_eq!(run.list_publications(1), [later]);
    assert_eq!(list_problem_kinds(&mut run), ["failed_updates"]);
    run.apply_operations(&[Kill, Restart], &[0]);
    assert_eq!(list_failure_causes(&mut run), expected_causes);
}

#[test]
fn reply_does_not_fail_while_the_holders_of_its_link_are_offline() {
    let mut script = Script::new(10);
    let expected = [script.add_publication(0, 1, &[]), script.add_publication(4000, 0, &[0])];
    let mut run = script.start_run();
    run.run_until(3000);
    run.apply_operations(&[Kill], &[6, 7, 8, 9]);
    run.apply_operations(&[Wipe, Restart], &[1, 2, 3, 4, 5]);
    run.run_until(60_000);
    assert_eq!(list_failure_causes(&mut run), []);
    run.apply_operations(&[Restart], &[6, 7, 8, 9]);
    run.run_for(4 * TOTALITY_MS);
    assert_eq!(run.list_publications(1), expected);
}

/// A full disk ends the log at each of its syncs in turn.
#[test]
fn signing_again_continues_after_an_interruption_at_any_sync() {
    let mut script = Script::new(5);
    script.options.segment_size = Some(8192);
    let mut pending_counts = std::collections::BTreeSet::new();
    for free_bytes in (0..400_000).step_by(5000) {
        let mut run = script.start_run();
        run.apply_operations(&[Partition], &[0]);
        run.run_until(1000);
        let (engine, mut ids, mut links) = (run.simulation.get_engine(0), Vec::new(), Vec::new());
        for number in 0..60 {
            let content = create_content(&number.to_string(), "reply", &links);
            links = vec![engine.publish(Default::default(), content).unwrap().reference];
            ids.push(links[0].id);
        }
        run.run_for(1000);
        run.simulation.apply_action(&Action::FillDisk { node: 0, free_bytes });
        run.simulation.apply_action(&Action::RotateKey { node: 4 });
        (0..4).for_each(|node| run.simulation.apply_action(&Action::ApplyRoster { node }));
        run.run_for(500);
        run.simulation.apply_action(&Action::FreeDisk { node: 0 });
        pending_counts.insert(run.simulation.get_engine(0).get_status().outbox_messages);
        run.apply_operations(&[Heal], &[]);
        run.run_for(12 * TOTALITY_MS);

        let records = Vec::from_iter(run.iter_deliveries(1).filter(|delivery| delivery.notes.duplicate_of.is_none()));
        let expected_keys = (0..60).map(|number| KeyHash::from_key(number.to_string().as_bytes()));
        assert!(records.iter().map(|record| record.header.key_hash()).eq(expected_keys), "free_bytes {free_bytes}");
        assert!(records.windows(2).all(|pair| pair[1].header.links().eq([pair[0].header.reference()])));
        let expected = Vec::from_iter(records.iter().map(|record| Some(record.header.reference())));
        let replacements = ids.iter().map(|&id| run.simulation.get_engine(0).find_replacement(id));
        assert_eq!(Vec::from_iter(replacements), expected, "free_bytes {free_bytes}");
    }
    assert!(
        pending_counts.range(61..120).count() > 1,
        "precondition: the log ends between copies; pending_counts {pending_counts:?}"
    );
}

/// Lets node 0 exchange only probes, so that it stays connected, and send only `messages`.
fn isolate_sender(run: &mut Run, messages: &[Message]) {
    let allowed = Vec::from_iter(messages.iter().map(|message| message.bytes().clone()));
    run.simulation.set_packet_filter(Some(Box::new(move |packet| {
        let control = (packet.class == Class::Control).then(|| wire::Packet::decode(&packet.bytes)).flatten();
        matches!(control, Some(wire::Packet::Probe(_) | wire::Packet::ProbeReply(_)))
            || (packet.receiver.index() != 0 && (packet.sender.index() != 0 || allowed.contains(&packet.bytes)))
    })));
}

/// Node 0 gets no votes, and signs its updates under three roster versions. Its log has room for `free_bytes` of the third
/// chain. The network delivers the first message of the first chain and all of the second. Returns the number of
/// pending copies in the third chain after a restart, and how many of the updates the next one descends from.
fn publish_after_interrupted_copies(update_count: usize, free_bytes: u64) -> (usize, usize) {
    let mut script = Script::new(5);
    script.options.segment_size = Some(8192);
    let mut run = script.start_run();
    isolate_sender(&mut run, &[]);
    for number in 0..update_count {
        let content = create_content(&number.to_string(), "update", &[]);
        run.simulation.get_engine(0).publish(Default::default(), content).unwrap();
    }
    for delivered_count in [1, update_count] {
        run.run_for(1000);
        let engine = run.simulation.get_engine(0);
        let headers = engine.list_pending().into_iter().take(delivered_count);
        let messages = Vec::from_iter(headers.map(|header| engine.read_pending(header.id()).unwrap()));
        isolate_sender(&mut run, &messages);
        messages.iter().for_each(|message| run.send_message(message));
        run.run_for(TOTALITY_MS);
        if delivered_count == update_count {
            run.simulation.apply_action(&Action::FillDisk { node: 0, free_bytes });
        }
        run.simulation.apply_action(&Action::ChangeMembers { added_count: 0, revoked_nodes: Vec::new() });
        (0..5).for_each(|node| run.simulation.apply_action(&Action::ApplyRoster { node }));
    }
    assert_eq!(run.iter_deliveries(1).count(), 1 + update_count, "precondition: the second chain is delivered");
    run.run_for(500);
    run.simulation.apply_action(&Action::FreeDisk { node: 0 });
    let copy_count = run.simulation.get_engine(0).get_status().outbox_messages - update_count;
    run.simulation.set_packet_filter(None);
    let next = loop {
        run.run_for(1);
        match run.simulation.get_engine(0).publish(Default::default(), create_content("next", "update", &[])) {
            Err(PublishError::Recovering) => assert!(run.get_time_ms() < 60_000, "precondition: the recovery ends"),
            result => break result.unwrap().reference,
        }
    };
    run.run_for(2 * TOTALITY_MS);
    let get_header = |reference: MessageRef| &run.find_delivery(1, reference.id).unwrap().header;
    let ancestors = std::iter::successors(get_header(next).prev(), |&ancestor| get_header(ancestor).prev());
    (copy_count, std::collections::BTreeSet::from_iter(ancestors.map(|ancestor| get_header(ancestor).key_hash())).len())
}

#[test]
fn next_update_follows_all_saved_ones_after_a_crash_between_their_copies() {
    const UPDATE_COUNT: usize = 60;
    let results =
        (0..200_000).step_by(10_000).map(|free_bytes| publish_after_interrupted_copies(UPDATE_COUNT, free_bytes));
    let results = Vec::from_iter(results);
    let is_interrupted = results.iter().any(|(copy_count, _)| (1..UPDATE_COUNT).contains(copy_count));
    assert!(is_interrupted, "precondition: the log ends between copies; results {results:?}");
    assert!(results.iter().all(|&(_, ancestor_count)| ancestor_count == UPDATE_COUNT), "results {results:?}");
}

/// Node 0 drops a sent chain at a restart, because its first message repeats a saved update, and signs the second update
/// again. The members get the dropped messages `lead_ms` before that copy, and `interval_ms` apart. Returns the number of
/// delivered messages with the second update, and the number of updates in a later, third one and its ancestors.
fn publish_after_dropped_chain(lead_ms: u64, interval_ms: u64) -> (usize, usize) {
    let mut script = Script::new(10);
    (script.arguments.network, script.options.fsync_ms) = (Network::Lan, 80);
    let mut run = script.start_run();
    let publish_update = |run: &mut Run, key| {
        run.simulation.get_engine(0).publish(Default::default(), create_content(key, "update", &[])).unwrap();
        run.run_for(500);
        let engine = run.simulation.get_engine(0);
        Vec::from_iter(engine.list_pending().iter().map(|header| engine.read_pending(header.id()).unwrap()))
    };
    isolate_sender(&mut run, &[]);
    let originals = publish_update(&mut run, "first");
    isolate_sender(&mut run, &originals);
    run.send_message(&originals[0]);
    run.run_for(TOTALITY_MS);
    run.simulation.apply_action(&Action::ChangeMembers { added_count: 0, revoked_nodes: Vec::new() });
    (0..10).for_each(|node| run.simulation.apply_action(&Action::ApplyRoster { node }));
    run.run_for(500);
    let dropped = publish_update(&mut run, "second");
    assert_eq!(dropped.len(), 2, "precondition: a copy of the first update is pending");
    run.apply_operations(&[Kill, Restart], &[0]);
    run.simulation.set_packet_filter(None);
    while run.simulation.get_engine(0).find_replacement(dropped[1].header().id()).is_none() {
        assert!(run.get_time_ms() < 60_000, "precondition: the second update is signed again");
        run.run_for(1);
    }
    run.apply_operations(&[Pause], &[0]);
    for elapsed_ms in 0..=lead_ms.max(interval_ms) {
        for (message, _) in dropped.iter().zip([0, interval_ms]).filter(|&(_, at_ms)| at_ms == elapsed_ms) {
            run.send_message(message);
        }
        if elapsed_ms == lead_ms {
            run.apply_operations(&[Resume], &[0]);
        }
        run.run_for(1);
    }
    run.run_for(TOTALITY_MS);
    let next = run.simulation.get_engine(0).publish(Default::default(), create_content("next", "update", &[])).unwrap();
    run.run_for(TOTALITY_MS);
    let get_header = |reference: MessageRef| Some(&run.find_delivery(1, reference.id)?.header);
    let ancestors = std::iter::successors(get_header(next.reference), |header| get_header(header.prev()?));
    let update_count = std::collections::BTreeSet::from_iter(ancestors.map(|header| header.key_hash())).len();
    let key_hash = dropped[1].header().key_hash();
    (run.iter_deliveries(1).filter(|delivery| delivery.header.key_hash() == key_hash).count(), update_count)
}

#[test]
fn sender_stops_signing_copies_when_the_network_delivers_each_replaced_one() {
    let timings = (60..=300).step_by(40).flat_map(|lead_ms| [50, 100, 150, 200].map(|ms| (lead_ms, ms)));
    let results = Vec::from_iter(timings.map(|(lead_ms, ms)| publish_after_dropped_chain(lead_ms, ms)));
    // The original, the copy from the restart, and one for each dropped message that is delivered while a copy is pending.
    let is_bounded = results.iter().all(|&(message_count, update_count)| message_count <= 4 && update_count == 3);
    assert!(is_bounded, "results {results:?}");
    let is_replaced = results.iter().any(|&(message_count, _)| message_count > 2);
    assert!(is_replaced, "precondition: a replaced copy is delivered; results {results:?}");
}

/// Returns whether node 0 marks a copy that becomes deliverable after it has pruned the original.
fn is_alias_after_pruning(is_copy_stored_first: bool) -> bool {
    let mut run = Script::new(10).with_byzantine(BYZANTINE..10, "silent").with_retention(5000, &[]).start_run();
    let content = create_content("key", "Route 9 is closed", &[]);
    let first = run.inject_message(BYZANTINE, 1, content.clone());
    run.run_for(2000);
    run.apply_operations(&[Partition], &[5, 6, 7, 8]);
    let copy = Draft { slot: Slot { seq: Seq::new(1, 100_000, 0), ..first.slot }, content, ..Draft::default() };
    if is_copy_stored_first {
        run.inject_draft(copy.clone());
    }
    run.run_for(4 * TOTALITY_MS);
    assert_eq!(run.simulation.get_reader(0).find_by_id(first.id).unwrap(), None, "precondition: it is pruned");
    assert_eq!(run.iter_deliveries(0).count(), 1, "precondition: the copy is undelivered");
    run.apply_operations(&[Heal], &[]);
    let copy = run.inject_draft(copy);
    run.run_for(2 * TOTALITY_MS);
    run.find_delivery(0, copy.id).unwrap().notes.duplicate_of == Some(first.id)
}

#[test]
fn stored_copy_is_an_alias_after_its_original_is_pruned() {
    assert!(is_alias_after_pruning(true));
}

#[test]
fn copy_that_arrives_after_its_original_is_pruned_is_an_alias() {
    assert!(is_alias_after_pruning(false));
}

/// Returns whether an update descends from the preceding one, if a lost message with a higher `seq` arrives in between.
fn follows_saved_update(operations: &[nuhaven_harness::scenario::Operation]) -> bool {
    let mut script = Script::new(10);
    let [closed, open] = [0, 15_000].map(|at_ms| script.add_publication(at_ms, 0, &[]));
    let mut run = script.start_run();
    run.run_for(TOTALITY_MS);
    let saved = run.get_publication(1, closed).header.reference();
    let lost = run.inject_message(0, saved.slot.seq.incarnation() + 72_000, Content::default());
    run.run_for(TOTALITY_MS);
    assert!(run.find_delivery(0, lost.id).is_some(), "precondition: the lost message is delivered");
    run.apply_operations(operations, &[0]);
    run.run_for(2 * TOTALITY_MS);
    run.get_publication(1, open).header.prev() == Some(saved)
}

#[test]
fn lost_message_with_a_higher_incarnation_does_not_separate_saved_updates() {
    assert!(follows_saved_update(&[]));
}

#[test]
fn lost_message_does_not_separate_saved_updates_across_a_restart() {
    assert!(follows_saved_update(&[Kill, Restart]));
}

#[test]
fn sender_that_returns_to_a_new_roster_does_not_repeat_updates_that_the_others_have_pruned() {
    for (stop, resume) in [(Pause, Resume), (Partition, Heal)] {
        let mut script = Script::new(10).with_retention(6000, &[]);
        script.options.segment_size = Some(4096);
        let [closed, open] = [0, 0].map(|at_ms| script.add_publication(at_ms, 0, &[]));
        (1..100).for_each(|number| _ = script.add_publication(200 * number, 1, &[]));
        let later = script.add_publication(20_000, 0, &[]);
        let mut run = script.start_run();
        run.run_for(100);
        run.apply_operations(&[stop], &[0]);
        run.run_until(18_000);
        run.simulation.apply_action(&Action::RotateKey { node: 2 });
        run.simulation.apply_action(&Action::ApplyRoster { node: 1 });
        run.run_until(20_000);
        let id = run.get_publication(1, open).header.id();
        assert!(run.find_delivery(0, id).is_none(), "precondition: the update is pending at its sender");
        assert_eq!(run.simulation.get_reader(1).find_by_id(id).unwrap(), None, "precondition: it is pruned");
        run.apply_operations(&[resume], &[0]);
        run.run_for(TOTALITY_MS);
        let mut publications = run.list_publications(1);
        publications.retain(|index| [closed, open, later].contains(index));
        assert_eq!(publications, [closed, open, later], "{stop:?}");
    }
}

#[test]
fn original_is_not_late_after_the_copy_of_its_prev_is_pruned() {
    let mut run = Script::new(10)
        .with_byzantine(BYZANTINE..10, "silent")
        .with_retention(5000, &[1, 2, 3, 4, 5, 6, 7, 8])
        .start_run();
    let first = run.inject_message(BYZANTINE, 1, create_content("first", "closed", &[]));
    run.simulation.set_packet_filter(Some(Box::new(|packet| {
        packet.receiver.index() != 0 || memchr::memmem::find(&packet.bytes, b"withheld").is_none()
    })));
    let link = run.inject_message(8, 1, create_content("link", "withheld", &[]));
    let second = run.inject_successor(first, create_content("second", "open", &[link]));
    run.run_for(2000);
    let copy = run.inject_message(BYZANTINE, 100_000, create_content("first", "closed", &[]));
    run.run_for(4 * TOTALITY_MS);
    let originals = Vec::from_iter(run.iter_deliveries(0).map(|delivery| delivery.notes.duplicate_of));
    assert_eq!(originals, [None, Some(first.id)], "precondition: the second update waits for its link");
    assert_eq!(run.simulation.get_reader(0).find_by_id(copy.id).unwrap(), None, "precondition: the copy is pruned");
    run.simulation.set_packet_filter(None);
    run.run_for(4 * TOTALITY_MS);
    assert!(!run.find_delivery(0, second.id).unwrap().notes.is_late);
}

#[test]
fn sender_waits_for_the_offline_holders_of_a_prev_that_it_has_pruned() {
    let mut script = Script::new(10).with_retention(5000, &[1, 2, 3, 4, 5, 6, 7, 8, 9]);
    let expected = [0, 20_000].map(|at_ms| script.add_publication(at_ms, 0, &[]));
    let mut run = script.start_run();
    run.run_until(15_000);
    run.apply_operations(&[Kill], &[7, 8, 9]);
    run.apply_operations(&[Wipe, Restart], &[1, 2, 3, 4, 5, 6]);
    run.run_until(60_000);
    assert!(run.is_ready(1), "precondition: a quorum votes without the first update");
    run.apply_operations(&[Restart], &[7, 8, 9]);
    run.run_for(4 * TOTALITY_MS);
    assert_eq!(run.list_publications(1), expected);
}

#[test]
fn reply_cites_the_copy_of_an_update_that_is_signed_again_during_the_request() {
    let mut run = Script::new(5).start_run();
    let publish = |run: &mut Run, content| run.simulation.get_engine(0).publish(Default::default(), content).unwrap();
    let closure = publish(&mut run, create_content("closure", "closed", &[]));
    run.simulation.apply_action(&Action::RotateKey { node: 4 });
    run.simulation.apply_action(&Action::ApplyRoster { node: 0 });
    publish(&mut run, create_content("reply", "confirmed", &[closure.reference]));
    run.run_for(TOTALITY_MS);
    let [closure, reply] = Vec::from_iter(run.iter_deliveries(1)).try_into().unwrap();
    assert!(reply.header.links().eq([closure.header.reference()]));
}

#[test]
fn stranded_thread_of_two_senders_spreads_and_blocks_neither() {
    let mut script = Script::new(30);
    let mut expected = vec![script.add_publication(0, 0, &[])];
    for number in 1..5 {
        expected.push(script.add_publication(1000 * number, number as usize % 2, &[number as u32 - 1]));
    }
    expected.extend([0, 1].map(|sender| script.add_publication(30_000, sender, &[])));
    let mut run = script.start_run();
    run.apply_operations(&[Partition], &Vec::from_iter(2..10));
    run.run_until(7000);
    run.apply_operations(&[Kill], &Vec::from_iter(10..30));
    (10..30).for_each(|node| run.simulation.apply_action(&Action::Revoke { node }));
    run.apply_operations(&[Heal], &[]);
    run.run_until(150_000);
    assert!(run.get_publication(2, 0).header.slot().seq.roster_version() > 1, "precondition: the thread is stranded");
    let mut publications = run.list_publications(2);
    publications.sort_unstable();
    assert_eq!(publications, expected);
}

#[test]
#[should_panic(expected = "known issue R19")]
fn known_issue_r19_saved_reply_to_a_revoked_sender_does_not_spread() {
    let mut script = Script::new(15);
    let expected = [script.add_publication(0, 14, &[]), script.add_publication(1000, 0, &[0])];
    let mut run = strand_first_updates(&script);
    run.run_until(60_000);
    assert_eq!(run.list_publications(0), expected, "precondition: both updates are saved");
    assert_eq!(run.list_publications(1), expected, "known issue R19");
}

/// The node's API resolves an outbox id to a pending message, and cannot resolve it once that has expired.
#[test]
fn retry_with_an_unresolved_link_returns_its_update_after_that_was_signed_twice_more() {
    let mut run = Script::new(5).start_run();
    run.run_until(1000);
    let outbox_id = MessageRef { id: MessageId([7; 32]), ..MessageRef::default() };
    let retry = create_content("reply", "Detour", &[outbox_id]);
    run.apply_operations(&[Partition], &[0]);
    let (engine, mut request) = (run.simulation.get_engine(0), retry.clone());
    request.record_request();
    request.links = vec![engine.publish(Default::default(), create_content("a", "Closed", &[])).unwrap().reference];
    engine.publish(Default::default(), request).unwrap();
    for _ in 0..2 {
        run.simulation.apply_action(&Action::RotateKey { node: 4 });
        (0..4).for_each(|node| run.simulation.apply_action(&Action::ApplyRoster { node }));
        run.run_for(200);
    }
    run.apply_operations(&[Heal], &[]);
    run.run_for(2 * TOTALITY_MS);
    run.apply_operations(&[Kill, Restart], &[0]);
    run.run_for(TOTALITY_MS);
    let saved = run.iter_deliveries(0).last().unwrap().header.reference();
    assert_eq!(saved.slot.seq.roster_version(), 3, "precondition: a copy is saved");
    let engine = run.simulation.get_engine(0);
    assert_eq!(engine.publish(Default::default(), retry).map(|published| published.reference), Ok(saved));
    let other = create_content("reply", "Detour", &[MessageRef::default()]);
    assert_eq!(engine.publish(Default::default(), other).err(), Some(PublishError::KeyReused(saved.id)));
}

/// Signs a roster version with the same members, and applies it at node 0.
fn change_roster(run: &mut Run) {
    run.simulation.apply_action(&Action::ChangeMembers { added_count: 0, revoked_nodes: Vec::new() });
    run.simulation.apply_action(&Action::ApplyRoster { node: 0 });
}

/// Drops every packet that contains the payload of `publication`.
pub fn drop_publication(run: &mut Run, publication: u32) {
    let payload = run.simulation.scenario().generate_payload(publication);
    let filter = move |packet: &Packet| memchr::memmem::find(&packet.bytes, &payload).is_none();
    run.simulation.set_packet_filter(Some(Box::new(filter)));
}

fn restart_sender(run: &mut Run) {
    run.apply_operations(&[Kill, Restart], &[0]);
}

/// Runs until node 0 has signed its stranded updates again.
pub fn run_until_copies_are_pending(run: &mut Run) {
    let end_ms = run.get_time_ms() + 60_000;
    while run.simulation.get_engine(0).list_pending().is_empty() {
        assert!(run.get_time_ms() < end_ms, "precondition: node 0 signs the updates again");
        run.run_for(10);
    }
}

/// Node 0 signs two stranded updates again, and `interrupt` runs `delay_ms` later. Until then, the network drops the
/// second copy. Returns whether node 1 gets both updates, and with `has_later_update` a third one after them.
fn spreads_interrupted_copies(delay_ms: u64, has_later_update: bool, interrupt: impl Fn(&mut Run)) -> bool {
    let mut script = Script::new(15);
    let mut expected = Vec::from([0, 1000].map(|at_ms| script.add_publication(at_ms, 0, &[])));
    expected.extend(has_later_update.then(|| script.add_publication(20_000, 0, &[])));
    let mut run = strand_first_updates(&script);
    run_until_copies_are_pending(&mut run);
    drop_publication(&mut run, expected[1]);
    run.run_for(delay_ms);
    interrupt(&mut run);
    run.simulation.set_packet_filter(None);
    run.run_for(90_000);
    run.list_publications(1) == expected
}

fn assert_interrupted_copies_spread(interrupt: impl Fn(&mut Run)) {
    let cases = (0..500).step_by(100).flat_map(|delay_ms| [(delay_ms, false), (delay_ms, true)]);
    let failed_cases =
        cases.filter(|&(delay_ms, has_later)| !spreads_interrupted_copies(delay_ms, has_later, &interrupt));
    assert_eq!(Vec::from_iter(failed_cases), [], "pairs of delay_ms and has_later_update");
}

#[test]
fn stranded_updates_spread_after_a_roster_change_between_their_copies() {
    assert_interrupted_copies_spread(change_roster);
}

#[test]
fn stranded_updates_spread_after_a_restart_between_their_copies() {
    assert_interrupted_copies_spread(restart_sender);
}

/// No copy is delivered until the recovery is complete, because the other members reach only node 0.
#[test]
fn stranded_updates_spread_after_a_restart_before_their_first_copy_is_delivered() {
    assert_interrupted_copies_spread(|run| {
        let payload = run.simulation.scenario().generate_payload(1);
        run.simulation.set_packet_filter(Some(Box::new(move |packet| {
            (packet.sender.index() == 0 || packet.receiver.index() == 0)
                && memchr::memmem::find(&packet.bytes, &payload).is_none()
        })));
        restart_sender(run);
        run.run_for(2 * TOTALITY_MS);
    });
}

#[test]
fn stranded_updates_spread_after_a_roster_change_and_a_restart_between_their_copies() {
    assert_interrupted_copies_spread(|run| {
        change_roster(run);
        run.run_for(1000);
        restart_sender(run);
    });
}

/// After a pause, the answers that show an update as stranded arrive before the merged frames that let node 0 sign again.
#[test]
fn stranded_update_spreads_after_a_pause_during_its_check() {
    let mut script = Script::new(15);
    let expected = [script.add_publication(0, 0, &[])];
    let mut run = strand_first_updates(&script);
    run.run_for(TOTALITY_MS);
    assert!(run.list_publications(1).is_empty(), "precondition: the check is in progress");
    run.apply_operations(&[Pause], &[0]);
    run.set_reachability(|_, receiver| receiver != 0);
    run.simulation.get_engine(2).publish(Default::default(), Content::default()).unwrap();
    run.run_for(2 * TOTALITY_MS);
    run.simulation.set_packet_filter(Some(Box::new(|packet| {
        packet.class != Class::Control
            || !matches!(wire::Packet::decode(&packet.bytes), Some(wire::Packet::MergedFrame(_)))
    })));
    run.apply_operations(&[Resume], &[0]);
    run.run_for(TOTALITY_MS);
    run.simulation.set_packet_filter(None);
    run.run_for(8 * TOTALITY_MS);
    assert_eq!(run.list_publications(1), expected);
}

/// The first copies are never delivered, so the log's replacement of the cited update leads to no delivered message.
#[test]
fn reply_to_a_stranded_update_cites_the_copy_of_the_second_attempt() {
    let mut script = Script::new(15);
    let expected = [script.add_publication(0, 0, &[]), script.add_publication(60_000, 0, &[0])];
    let mut run = strand_first_updates(&script);
    drop_publication(&mut run, expected[0]);
    run_until_copies_are_pending(&mut run);
    change_roster(&mut run);
    run.run_for(1000);
    run.simulation.set_packet_filter(None);
    run.run_until(90_000);
    assert_eq!(run.list_publications(1), expected);
}

/// The last stranded update cites a revoked sender, so it has no copy and stays the end of the saved updates.
#[test]
fn restart_does_not_repeat_the_delivered_copy_of_a_stranded_update() {
    let mut script = Script::new(15);
    let [question, first] = [14, 0].map(|sender| script.add_publication(0, sender, &[]));
    script.add_publication(1000, 0, &[question]);
    let later = script.add_publication(90_000, 0, &[]);
    let mut run = strand_first_updates(&script);
    run.run_until(40_000);
    assert_eq!(run.list_publications(1), [first], "precondition: the first update has a copy");
    restart_sender(&mut run);
    run.run_until(120_000);
    assert_eq!(run.list_publications(1), [first, later]);
    assert_eq!(run.iter_deliveries(1).count(), 2, "node 1 has delivered an alias");
}

/// Node 0 has room for 1,872 keys, and 300 pending updates during `change_count` roster changes. Returns its error for a
/// new update after their delivery.
fn publish_after_roster_changes(change_count: usize) -> Option<PublishError> {
    let mut script = Script::new(5);
    script.options.retention_bytes_by_node = [(0, 1 << 20)].into();
    let expected = Vec::from_iter((0..300).map(|number| script.add_publication(100 + number, 0, &[])));
    let mut run = script.start_run();
    drop_publication(&mut run, expected[0]);
    run.run_until(2000);
    for _ in 0..change_count {
        change_roster(&mut run);
        run.run_for(1000);
    }
    run.simulation.set_packet_filter(None);
    run.run_for(12 * TOTALITY_MS);
    assert_eq!(run.list_publications(1), expected, "precondition: all updates are delivered");
    run.simulation.get_engine(0).publish(Default::default(), create_content("new", "closed", &[])).err()
}

#[test]
#[should_panic(expected = "known issue N24")]
fn known_issue_n24_earlier_ids_of_pending_updates_overfill_the_key_share() {
    assert_eq!(publish_after_roster_changes(0), None, "precondition: the keys of the updates leave room");
    assert_ne!(publish_after_roster_changes(10), Some(PublishError::KeysFull), "known issue N24");
}
