//! An update that repeats an expired idempotency key and its content is new, and its own copies are aliases.

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart, Wipe};
use nuhaven_harness::simulator::{Action, Packet};
use nuhaven_proto::engine::{PublishError, PublishState};
use nuhaven_proto::message::{Content, Draft, Message};
use nuhaven_proto::types::{KeyHash, MemberId, MessageId, MessageRef, Seq, Slot};

use crate::script::{Run, Script, TOTALITY_MS};

const SENDER: usize = 9;
/// Nodes echo a fork only if its incarnation is clearly later than the one that it skips.
const INCARNATION_STEP: u32 = 100_000;

/// The nodes have the default age limit of 30 days. The timestamps are those of a sender with one of an hour.
fn start_run() -> Run {
    Script::new(10).with_byzantine(SENDER..10, "silent").start_run()
}

fn create_slot(incarnation_number: u32, index: u32) -> Slot {
    Slot { sender: MemberId(SENDER as u16), seq: Seq::new(1, incarnation_number * INCARNATION_STEP, index) }
}

fn to_micros(hours: u64) -> u64 {
    hours * 3_600_000_000
}

/// Every message has the same key.
fn deliver_text(
    run: &mut Run,
    slot: Slot,
    prev: Option<MessageRef>,
    timestamp_micros: u64,
    text: &'static str,
) -> MessageRef {
    let content = Content { key_hash: KeyHash::from_key(b"route-9"), payload: text.into(), ..Content::default() };
    let reference = run.inject_draft(Draft { slot, prev, timestamp_micros, content, ..Draft::default() });
    run.run_for(TOTALITY_MS);
    reference
}

fn list_originals(run: &Run) -> Vec<Option<MessageId>> {
    run.iter_deliveries(0).map(|delivery| delivery.notes.duplicate_of).collect()
}

#[test]
fn equal_updates_are_records_at_a_node_with_a_longer_age_limit() {
    let (mut run, mut prev) = (start_run(), None);
    let updates = [
        (create_slot(1, 0), "closed"),
        (create_slot(1, 1), "closed"),
        (create_slot(2, 0), "open"),
        (create_slot(3, 0), "flooded"),
        (create_slot(4, 0), "closed"),
        (create_slot(5, 0), "open"),
        (create_slot(5, 1), "closed"),
    ];
    for (number, (slot, text)) in (0..).zip(updates) {
        prev = Some(deliver_text(&mut run, slot, prev, to_micros(2 * number), text));
    }
    assert_eq!(list_originals(&run), [None; 7]);
}

/// The route changes each timestamp in either direction.
#[test]
fn copy_of_each_use_of_a_key_is_an_alias_of_that_use() {
    let (mut run, mut uses) = (start_run(), Vec::new());
    for index in 0..4 {
        let prev = uses.last().copied();
        uses.push(deliver_text(&mut run, create_slot(1, index), prev, to_micros(2 + 2 * u64::from(index)), "closed"));
    }
    let mut prev = uses.last().copied();
    for (index, offset_micros) in (0..).zip([0, 300, -300, 300]) {
        let timestamp_micros = to_micros(2 + 2 * u64::from(index)).strict_add_signed(offset_micros);
        prev = Some(deliver_text(&mut run, create_slot(2, index), prev, timestamp_micros, "closed"));
    }
    let expected = Vec::from_iter([None; 4].into_iter().chain(uses.iter().map(|first| Some(first.id))));
    assert_eq!(list_originals(&run), expected);
}

/// The second use is lost with a disk, its retry is signed again, and then the key expires.
#[test]
fn retry_of_a_lost_use_is_an_alias_and_a_later_equal_update_is_a_record() {
    let mut run = start_run();
    let first = deliver_text(&mut run, create_slot(1, 0), None, 0, "closed");
    let lost = deliver_text(&mut run, create_slot(1, 1), Some(first), to_micros(2), "closed");
    let retry_micros = to_micros(2) + 60_000_000;
    let retry = deliver_text(&mut run, create_slot(2, 0), Some(first), retry_micros, "closed");
    let copy = deliver_text(&mut run, create_slot(3, 0), Some(retry), retry_micros, "closed");
    deliver_text(&mut run, create_slot(3, 1), Some(copy), to_micros(4), "closed");
    assert_eq!(list_originals(&run), [None, None, Some(lost.id), Some(lost.id), None]);
}

/// Delivers "closed" in `slot` without `prev`. Node 0 delivers the messages `delayed` after it, and the others before it.
fn deliver_before_delayed(run: &mut Run, delayed: &[Message], slot: Slot, timestamp_micros: u64) -> MessageRef {
    let signatures = Vec::from_iter(delayed.iter().map(|message| message.header().signature()));
    run.simulation.set_packet_filter(Some(Box::new(move |packet| {
        packet.receiver != MemberId(0)
            || signatures.iter().all(|signature| memchr::memmem::find(&packet.bytes, signature).is_none())
    })));
    for message in delayed {
        run.send_message(message);
        run.run_for(TOTALITY_MS);
    }
    let reference = deliver_text(run, slot, None, timestamp_micros, "closed");
    run.simulation.set_packet_filter(None);
    run.run_for(4 * TOTALITY_MS);
    reference
}

/// Returns a run in which node 0 has delivered a copy in incarnation 3, and then its original in incarnation 1 and a
/// successor in incarnation 2. Also returns those two.
fn deliver_copy_before_original() -> (Run, [MessageRef; 2]) {
    let mut run = start_run();
    let (federation, key) = (run.simulation.roster().roster().federation, run.simulation.scenario().derive_key(SENDER));
    let sign_text = |slot, prev, text: &'static str| {
        let content = Content { key_hash: KeyHash::from_key(b"route-9"), payload: text.into(), ..Content::default() };
        Draft { federation, slot, prev, content, ..Draft::default() }.sign(&key).unwrap()
    };
    let original = sign_text(create_slot(1, 0), None, "closed");
    let successor = sign_text(create_slot(2, 0), Some(original.header().reference()), "open");
    let delayed = [original, successor];
    let copy = deliver_before_delayed(&mut run, &delayed, create_slot(3, 0), 0);
    assert_eq!(list_originals(&run), [None, Some(copy.id), None], "precondition: node 0 delivers the copy first");
    (run, delayed.map(|message| message.header().reference()))
}

fn is_record(run: &Run, node: usize, reference: MessageRef) -> bool {
    run.find_delivery(node, reference.id).expect("precondition: it is delivered").notes.duplicate_of.is_none()
}

#[test]
fn equal_update_that_descends_from_an_alias_below_the_first_copy_is_a_record() {
    for prev_index in 0..2 {
        let (mut run, delayed) = deliver_copy_before_original();
        let update = deliver_text(&mut run, create_slot(4, 0), Some(delayed[prev_index]), to_micros(2), "closed");
        let copy = deliver_text(&mut run, create_slot(5, 0), Some(update), to_micros(2), "closed");
        for node in 0..SENDER {
            let are_records = [update, copy].map(|reference| is_record(&run, node, reference));
            assert_eq!(are_records, [true, false], "node {node}, prev_index {prev_index}");
        }
    }
}

/// The copy descends from the alias, and the retry bypasses every earlier message.
#[test]
fn copy_and_retry_are_aliases_at_a_node_with_an_alias_below_the_first_copy() {
    let (mut run, [_, successor]) = deliver_copy_before_original();
    let copy = deliver_text(&mut run, create_slot(4, 0), Some(successor), 0, "closed");
    let retry = deliver_text(&mut run, create_slot(5, 0), None, 60_000_000, "closed");
    for node in 0..SENDER {
        assert_eq!([copy, retry].map(|reference| is_record(&run, node, reference)), [false; 2], "node {node}");
    }
}

/// Incarnation 2 bypasses the original, and only incarnation 3 has its copy.
#[test]
fn equal_update_that_descends_from_an_alias_two_incarnations_above_the_first_copy_is_a_record() {
    let mut run = start_run();
    let original = deliver_text(&mut run, create_slot(1, 0), None, 0, "closed");
    let other = deliver_text(&mut run, create_slot(2, 0), None, 0, "open");
    let copy = deliver_text(&mut run, create_slot(3, 0), Some(other), 0, "closed");
    deliver_text(&mut run, create_slot(4, 0), Some(copy), to_micros(2), "closed");
    assert_eq!(list_originals(&run), [None, None, Some(original.id), None]);
}

/// Two copies of one roster version bypass the original and each other. The new update descends from the second.
#[test]
#[should_panic(expected = "known issue U65")]
fn known_issue_u65_equal_update_that_descends_from_an_unindexed_alias_is_hidden() {
    let mut run = start_run();
    let copies = [1, 2, 3].map(|number| deliver_text(&mut run, create_slot(number, 0), None, 0, "closed"));
    assert_eq!(list_originals(&run), [None, Some(copies[0].id), Some(copies[0].id)], "precondition: two are aliases");
    let update = deliver_text(&mut run, create_slot(4, 0), Some(copies[2]), to_micros(2), "closed");
    assert!(is_record(&run, 0, update), "known issue U65");
}

/// Node 0 prunes an update with `first_micros`. An equal one with `second_micros` descends from it in a later incarnation.
/// The age limit of 5 s stands in for a size limit.
fn assert_update_after_pruning_is_a_record(first_micros: u64, second_micros: u64, has_roster_change: bool) {
    let script = Script::new(10).with_byzantine(SENDER..10, "silent");
    let mut run = script.with_retention(5000, &Vec::from_iter(1..SENDER)).start_run();
    let first = deliver_text(&mut run, create_slot(1, 0), None, first_micros, "closed");
    if has_roster_change {
        run.simulation.apply_action(&Action::ChangeMembers { added_count: 0, revoked_nodes: Vec::new() });
        run.simulation.apply_action(&Action::ApplyRoster { node: 0 });
    }
    run.run_for(3 * TOTALITY_MS);
    assert_eq!(run.simulation.get_reader(0).find_by_id(first.id).unwrap(), None, "precondition: node 0 prunes it");
    let seq = Seq::new(run.simulation.roster().roster().version, 2 * INCARNATION_STEP, 0);
    let second = deliver_text(&mut run, Slot { seq, ..first.slot }, Some(first), second_micros, "closed");
    assert_eq!(run.find_delivery(1, second.id).unwrap().notes.duplicate_of, None, "precondition: it is a new update");
    assert_eq!(list_originals(&run), [None, None], "known issue U23");
}

/// The sender's own age limit is 3.6 s.
#[test]
#[should_panic(expected = "known issue U23")]
fn known_issue_u23_node_with_a_longer_age_limit_hides_an_update_that_equals_a_pruned_one() {
    assert_update_after_pruning_is_a_record(0, 4_000_000, false);
}

#[test]
#[should_panic(expected = "known issue U23")]
fn known_issue_u23_node_with_a_longer_age_limit_hides_an_equal_update_after_a_roster_change() {
    assert_update_after_pruning_is_a_record(0, 4_000_000, true);
}

/// The sender has the age limit of node 0. It has forgotten the first update, so it signs the second.
#[test]
#[should_panic(expected = "known issue U23")]
fn known_issue_u23_node_hides_an_equal_update_after_a_clock_step_back() {
    assert_update_after_pruning_is_a_record(to_micros(2), to_micros(1), false);
}

/// All nodes prune the first copy, and node 0 skips it after a disk loss. The age limit stands in for a size limit. The
/// two messages are related like those of [`assert_update_after_pruning_is_a_record`].
#[test]
fn retry_that_descends_from_its_skipped_original_is_an_alias_where_that_is_remembered() {
    let mut run = Script::new(10).with_retention(5000, &[]).start_run();
    let content = Content { key_hash: KeyHash::from_key(b"route-9"), payload: "closed".into(), ..Content::default() };
    let publish_at = |run: &mut Run, micros| {
        run.simulation.get_engine(0).publish_written_at(Default::default(), content.clone(), micros).unwrap().reference
    };
    let first = publish_at(&mut run, 0);
    run.run_for(4 * TOTALITY_MS);
    run.apply_operations(&[Wipe, Restart], &[0]);
    run.run_for(2 * TOTALITY_MS);
    let retry = publish_at(&mut run, 4_000_000);
    run.run_for(TOTALITY_MS);
    let delivery = run.find_delivery(1, retry.id).unwrap();
    assert_eq!((delivery.header.prev(), delivery.notes.duplicate_of), (Some(first), Some(first.id)));
}

/// The sender and node 0 have an age limit of a minute. Node 0 gets the messages of the test of U45.
#[test]
fn update_that_bypasses_an_expired_equal_one_is_a_record() {
    let script = Script::new(10).with_byzantine(SENDER..10, "silent");
    let mut run = script.with_retention(60_000, &[]).start_run();
    deliver_text(&mut run, create_slot(1, 0), None, 0, "closed");
    deliver_text(&mut run, create_slot(2, 0), None, to_micros(1), "closed");
    assert_eq!(list_originals(&run), [None, None]);
}

/// The clock of node 0 is an hour ahead at the first use of the key.
#[test]
fn update_that_would_be_hidden_after_a_clock_step_is_refused() {
    let mut run = Script::new(10).with_retention(5000, &Vec::from_iter(1..10)).start_run();
    let content = Content { key_hash: KeyHash::from_key(b"route-9"), payload: "closed".into(), ..Content::default() };
    let publish_at = |run: &mut Run, hours| {
        run.simulation.get_engine(0).publish_written_at(Default::default(), content.clone(), to_micros(hours))
    };
    let first_id = publish_at(&mut run, 2).unwrap().reference.id;
    run.run_for(4 * TOTALITY_MS);
    run.apply_operations(&[Kill, Restart], &[0]);
    run.run_for(2 * TOTALITY_MS);
    assert_eq!(publish_at(&mut run, 1).err(), Some(PublishError::KeyRemembered(first_id)));
    publish_at(&mut run, 3).unwrap();
    run.run_for(TOTALITY_MS);
    assert_eq!(list_originals(&run), [None, None]);
}

fn drop_packets_with(run: &mut Run, bytes: Vec<u8>) {
    let filter = move |packet: &Packet| memchr::memmem::find(&packet.bytes, &bytes).is_none();
    run.simulation.set_packet_filter(Some(Box::new(filter)));
}

/// Node 0 has a copy of a saved update pending for longer than its age limit, and then delivers another copy.
#[test]
fn update_with_a_pending_copy_keeps_the_id_of_its_first_copy() {
    let mut script = Script::new(10).with_retention(5000, &Vec::from_iter(1..10));
    let publication = script.add_publication(100, 0, &[]);
    let mut run = script.start_run();
    run.run_for(4 * TOTALITY_MS);
    let first = run.get_publication(0, publication).header.clone();
    assert_eq!(run.simulation.get_engine(0).find_published(first.key_hash()), None, "precondition: the key expires");
    let (timestamp_micros, content_type) = (first.timestamp_micros(), first.content_type().to_owned());
    let payload = run.simulation.scenario().generate_payload(publication);
    let content = Content { key_hash: first.key_hash(), content_type, payload, ..Content::default() };
    let engine = run.simulation.get_engine(0);
    let pending = engine.publish_written_at(Default::default(), content.clone(), timestamp_micros).unwrap();
    let signature = engine.read_pending(pending.reference.id).unwrap().header().signature();
    drop_packets_with(&mut run, signature.into());
    let slot = Slot { seq: Seq::new(1, first.slot().seq.incarnation() + INCARNATION_STEP, 0), ..first.slot() };
    let draft = Draft { slot, prev: Some(first.reference()), timestamp_micros, content, ..Draft::default() };
    let copy = run.inject_draft(draft);
    run.run_for(3000);
    assert_eq!(run.find_delivery(0, copy.id).unwrap().notes.duplicate_of, Some(first.id()), "precondition");
    assert_eq!(run.simulation.get_engine(0).find_published(first.key_hash()).unwrap().reference, first.reference());
}

#[test]
fn earlier_id_does_not_expire_while_its_update_is_pending() {
    let mut script = Script::new(10).with_retention(5000, &[]);
    let publication = script.add_publication(100, 0, &[]);
    let mut run = script.start_run();
    let payload = run.simulation.scenario().generate_payload(publication);
    drop_packets_with(&mut run, payload.into());
    run.run_until(1000);
    let first_id = run.simulation.get_engine(0).list_pending()[0].id();
    run.simulation.apply_action(&Action::ChangeMembers { added_count: 0, revoked_nodes: Vec::new() });
    run.simulation.apply_action(&Action::ApplyRoster { node: 0 });
    run.run_for(2000);
    assert!(run.simulation.get_engine(0).find_replacement(first_id).is_some(), "precondition: it is signed again");
    run.run_for(2 * TOTALITY_MS);
    assert_eq!(run.simulation.get_engine(0).list_pending().len(), 1, "precondition: the update is pending");
    assert!(run.simulation.get_engine(0).find_replacement(first_id).is_some(), "first_id has expired");
}

#[test]
fn retry_is_no_record_if_the_roster_changes_after_its_lost_original_is_delivered() {
    check_retry_across_roster_change(false);
}

#[test]
fn retry_is_no_record_if_the_roster_changes_after_its_lost_original_is_pruned() {
    check_retry_across_roster_change(true);
}

/// The injected message stands for one that node 0 lost with its disk. Another pending update precedes the retry.
fn check_retry_across_roster_change(is_original_pruned: bool) {
    let mut script = Script::new(10);
    let publication = script.add_publication(100, 0, &[]);
    if is_original_pruned {
        script.prune_with_traffic(2000, &[0]);
    }
    let mut run = script.start_run();
    let payload = run.simulation.scenario().generate_payload(publication);
    drop_packets_with(&mut run, payload.into());
    run.run_until(1000);
    let content = Content { key_hash: KeyHash::from_key(b"route-9"), payload: "closed".into(), ..Content::default() };
    let timestamp_micros = run.simulation.get_engine(0).list_pending()[0].timestamp_micros();
    run.simulation.get_engine(0).publish_written_at(Default::default(), content.clone(), timestamp_micros).unwrap();
    let slot = Slot { sender: MemberId(0), seq: Seq::new(1, 1, 0) };
    let original = deliver_text(&mut run, slot, None, timestamp_micros - 10_000_000, "closed");
    assert!(run.find_delivery(0, original.id).is_some(), "precondition: the sender has delivered the original");
    let is_retained = run.simulation.get_reader(0).find_by_id(original.id).unwrap().is_some();
    assert_eq!(is_retained, !is_original_pruned, "precondition: the sender retains the original");
    assert_eq!(run.simulation.get_engine(0).list_pending().len(), 2, "precondition: the retry is pending");
    run.simulation.apply_action(&Action::ChangeMembers { added_count: 0, revoked_nodes: Vec::new() });
    run.simulation.apply_action(&Action::ApplyRoster { node: 0 });
    run.run_for(2000);
    run.simulation.set_packet_filter(None);
    run.run_for(4 * TOTALITY_MS);
    assert_eq!(run.simulation.get_engine(0).list_pending(), []);
    for node in 0..10 {
        let records = run.iter_deliveries(node).filter(|delivery| delivery.notes.duplicate_of.is_none());
        let records = records.filter(|delivery| delivery.header.slot().sender == slot.sender);
        let is_update = Vec::from_iter(records.map(|delivery| delivery.header.key_hash() == content.key_hash));
        assert_eq!(is_update, [true, false], "node {node}");
    }
}

/// Node 0 has an age limit of a minute. The retry is signed an hour after the original, and is delivered first.
#[test]
fn original_that_follows_its_retry_is_an_alias_at_a_node_with_a_shorter_age_limit() {
    let script = Script::new(10).with_byzantine(SENDER..10, "silent");
    let mut run = script.with_retention(60_000, &Vec::from_iter(1..SENDER)).start_run();
    let content = Content { key_hash: KeyHash::from_key(b"route-9"), payload: "closed".into(), ..Content::default() };
    let draft = Draft { slot: create_slot(1, 0), content, ..Draft::default() };
    // Node 0 gets the original after the retry. The other nodes deliver them in the order of their slots.
    let federation = run.simulation.roster().roster().federation;
    let message = Draft { federation, ..draft }.sign(&run.simulation.scenario().derive_key(SENDER)).unwrap();
    let signature = message.header().signature();
    let filter = move |packet: &Packet| {
        packet.receiver != MemberId(0) || memchr::memmem::find(&packet.bytes, &signature).is_none()
    };
    run.simulation.set_packet_filter(Some(Box::new(filter)));
    run.send_message(&message);
    run.run_for(TOTALITY_MS);
    let retry = deliver_text(&mut run, create_slot(2, 0), None, to_micros(1), "closed");
    assert_eq!(list_originals(&run), [None], "precondition: node 0 has only one message");
    assert!(run.find_delivery(0, retry.id).is_some(), "precondition: it is the retry");
    run.simulation.set_packet_filter(None);
    run.run_for(4 * TOTALITY_MS);
    assert_eq!(list_originals(&run), [None, Some(retry.id)]);
}

/// The sender's age limit is an hour. It had lost the first message, so its next incarnation bypasses that.
#[test]
#[should_panic(expected = "known issue U23")]
fn known_issue_u23_node_with_a_longer_age_limit_hides_an_update_that_bypasses_an_equal_one() {
    let mut run = start_run();
    deliver_text(&mut run, create_slot(1, 0), None, 0, "closed");
    deliver_text(&mut run, create_slot(2, 0), None, to_micros(2), "closed");
    assert_eq!(list_originals(&run).len(), 2, "precondition: both are delivered");
    assert_eq!(list_originals(&run), [None, None], "known issue U23");
}

/// Node 0 has an age limit of a minute, and the sender the default.
#[test]
#[should_panic(expected = "known issue U45")]
fn known_issue_u45_node_with_a_shorter_age_limit_repeats_a_retry_that_follows_its_original() {
    let script = Script::new(10).with_byzantine(SENDER..10, "silent");
    let mut run = script.with_retention(60_000, &Vec::from_iter(1..SENDER)).start_run();
    let original = deliver_text(&mut run, create_slot(1, 0), None, 0, "closed");
    let retry = deliver_text(&mut run, create_slot(2, 0), None, to_micros(1), "closed");
    let originals = [1, 0].map(|node| run.find_delivery(node, retry.id).unwrap().notes.duplicate_of);
    assert_eq!(originals[0], Some(original.id), "precondition: it is an alias at node 1");
    assert_eq!(originals[1], Some(original.id), "known issue U45");
}

/// The injected messages stand for two that node 0 lost with its disk. Only the retry of the first is delivered.
#[test]
fn retry_is_no_record_if_the_roster_changes_after_an_earlier_retry_is_delivered() {
    let mut run = Script::new(10).start_run();
    run.run_until(1000);
    let contents = ["first", "second"].map(|text| Content {
        key_hash: KeyHash::from_key(text.as_bytes()),
        payload: text.into(),
        ..Content::default()
    });
    let retries = contents.clone().map(|content| {
        let engine = run.simulation.get_engine(0);
        engine.publish_written_at(Default::default(), content, 10_000_000).unwrap();
        engine.list_pending().pop().unwrap()
    });
    let drop_retries = |run: &mut Run, first_index: usize| {
        let signatures = Vec::from_iter(retries[first_index..].iter().map(|header| header.signature()));
        run.simulation.set_packet_filter(Some(Box::new(move |packet| {
            signatures.iter().all(|signature| memchr::memmem::find(&packet.bytes, signature).is_none())
        })));
    };
    drop_retries(&mut run, 0);
    let first = run.inject_message(0, 1, contents[0].clone());
    let second = run.inject_successor(first, contents[1].clone());
    run.run_for(500);
    assert!(run.find_delivery(0, second.id).is_some(), "precondition: the sender has delivered the originals");
    drop_retries(&mut run, 1);
    run.run_for(TOTALITY_MS);
    let alias = run.find_delivery(0, retries[0].id()).expect("precondition: the first retry is delivered");
    assert_eq!(alias.notes.duplicate_of, Some(first.id), "precondition: it is an alias");
    run.simulation.apply_action(&Action::ChangeMembers { added_count: 0, revoked_nodes: Vec::new() });
    run.simulation.apply_action(&Action::ApplyRoster { node: 0 });
    run.run_for(4 * TOTALITY_MS);
    assert_eq!(run.simulation.get_engine(0).list_pending(), []);
    for node in 0..10 {
        let records = run.iter_deliveries(node).filter(|delivery| delivery.notes.duplicate_of.is_none());
        assert_eq!(Vec::from_iter(records.map(|delivery| delivery.header.reference())), [first, second], "node {node}");
    }
}

/// The injected messages stand for an update, its copy and a successor of that copy, which node 0 lost with its disk.
#[test]
fn retry_is_no_record_if_the_new_chain_descends_from_an_alias_of_its_original() {
    let mut run = Script::new(10).start_run();
    run.run_until(1000);
    let content = Content { key_hash: KeyHash::from_key(b"route-9"), payload: "closed".into(), ..Content::default() };
    let engine = run.simulation.get_engine(0);
    engine.publish_written_at(Default::default(), content.clone(), 10_000_000).unwrap();
    let signature = engine.list_pending()[0].signature();
    drop_packets_with(&mut run, signature.into());
    let original = run.inject_message(0, 1, content.clone());
    run.run_for(300);
    let copy = run.inject_message(0, INCARNATION_STEP, content);
    let successor = run.inject_successor(copy, Content { payload: "other".into(), ..Content::default() });
    run.run_for(500);
    assert_eq!(list_originals(&run), [None, Some(original.id), None], "precondition: the copy is an alias");
    run.simulation.apply_action(&Action::ChangeMembers { added_count: 0, revoked_nodes: Vec::new() });
    run.simulation.apply_action(&Action::ApplyRoster { node: 0 });
    run.run_for(4 * TOTALITY_MS);
    assert_eq!(run.simulation.get_engine(0).list_pending(), []);
    for node in 0..10 {
        let records = run.iter_deliveries(node).filter(|delivery| delivery.notes.duplicate_of.is_none());
        let references = Vec::from_iter(records.map(|delivery| delivery.header.reference()));
        assert_eq!(references, [original, successor], "node {node}");
    }
}

/// Node 0 has a thread of three updates pending when it delivers a thread with the same keys that it lost with its disk.
/// The first lost update has `lost_text`. Returns the states of the pending updates, and after a roster change the
/// number of records at node 1.
fn deliver_lost_thread(lost_text: &'static str) -> (Vec<PublishState>, usize) {
    let mut run = Script::new(10).start_run();
    run.run_until(1000);
    let create_content = |index: usize, text: &'static str, cited: &[MessageRef]| Content {
        key_hash: KeyHash([index as u8; 16]),
        payload: text.into(),
        links: cited.to_vec(),
        ..Content::default()
    };
    let (mut pending, mut lost) = (Vec::new(), Vec::<MessageRef>::new());
    for (index, text) in ["open", "acknowledged", "thanks"].into_iter().enumerate() {
        let (engine, content) = (run.simulation.get_engine(0), create_content(index, text, &pending));
        pending.push(engine.publish_written_at(Default::default(), content, 10_000_000).unwrap().reference);
    }
    let signatures =
        Vec::from_iter(run.simulation.get_engine(0).list_pending().iter().map(|header| header.signature()));
    run.simulation.set_packet_filter(Some(Box::new(move |packet| {
        signatures.iter().all(|signature| memchr::memmem::find(&packet.bytes, signature).is_none())
    })));
    lost.push(run.inject_message(0, 1, create_content(0, lost_text, &[])));
    for (index, text) in [(1, "acknowledged"), (2, "thanks")] {
        lost.push(run.inject_successor(lost[index - 1], create_content(index, text, &lost)));
    }
    run.run_for(2000);
    assert!(run.find_delivery(0, lost[2].id).is_some(), "precondition: the sender has delivered the lost thread");
    let engine = run.simulation.get_engine(0);
    let states = Vec::from_iter((0..3).map(|index| engine.find_published(KeyHash([index; 16])).unwrap().state));
    run.simulation.apply_action(&Action::ChangeMembers { added_count: 0, revoked_nodes: Vec::new() });
    run.simulation.apply_action(&Action::ApplyRoster { node: 0 });
    run.run_for(4 * TOTALITY_MS);
    assert_eq!(run.simulation.get_engine(0).list_pending(), []);
    (states, run.iter_deliveries(1).filter(|delivery| delivery.notes.duplicate_of.is_none()).count())
}

#[test]
fn pending_retries_of_a_lost_thread_are_saved() {
    assert_eq!(deliver_lost_thread("open"), (vec![PublishState::Saved; 3], 3));
}

#[test]
fn pending_reply_is_not_taken_for_a_lost_reply_to_other_content() {
    assert_eq!(deliver_lost_thread("closed"), (vec![PublishState::Pending; 3], 6));
}

/// A segment spans an eighth of it, so the first update is retained for about 70 s after its key has expired.
const STRANDED_MAX_AGE_MS: u64 = 640_000;

/// Node 0 publishes "level 1", and `second_text` with the same key once that has expired. A roster change revokes all
/// other holders. `apply_fault` runs while the copies are pending.
fn check_stranded_updates(second_text: &'static str, is_second_saved: bool, apply_fault: fn(&mut Run)) {
    let mut script = Script::new(30).with_retention(STRANDED_MAX_AGE_MS, &Vec::from_iter(1..30));
    for at_ms in [0, 70_000] {
        script.add_publication(at_ms, 0, &[]);
    }
    let mut run = script.start_run();
    run.apply_operations(&[Partition], &Vec::from_iter(1..9));
    run.run_until(2000);
    let (key_hash, start_micros) = (KeyHash::from_key(b"level"), run.get_publication(0, 0).header.timestamp_micros());
    let publish_text = |run: &mut Run, text: &'static str| {
        let content = Content { key_hash, content_type: text.into(), payload: text.into(), ..Content::default() };
        let timestamp_micros = start_micros + 1000 * run.get_time_ms();
        let published = run.simulation.get_engine(0).publish_written_at(Default::default(), content, timestamp_micros);
        assert_eq!(published.as_ref().unwrap().state, PublishState::Pending, "precondition: the key is unused");
        published.unwrap().reference.id
    };
    publish_text(&mut run, "level 1");
    run.run_until(STRANDED_MAX_AGE_MS + 5000);
    let second_id = publish_text(&mut run, second_text);
    if is_second_saved {
        run.run_for(2000);
    }
    run.apply_operations(&[Kill], &Vec::from_iter(9..30));
    (9..30).for_each(|node| run.simulation.apply_action(&Action::Revoke { node }));
    drop_packets_with(&mut run, b"level 1".into());
    run.apply_operations(&[Heal], &[]);
    run.run_for(25_000);
    assert_eq!(run.find_delivery(0, second_id).is_some(), is_second_saved, "precondition: is_second_saved holds");
    assert_eq!(run.list_publications(1), [0], "precondition: only the first copy is delivered");
    let listed = run.simulation.get_engine(0).list_pending();
    apply_fault(&mut run);
    run.simulation.set_packet_filter(None);
    run.run_for(60_000);
    assert_eq!(run.list_publications(1), [0, 1]);
    for node in [1, 0] {
        let records = run.iter_deliveries(node).filter(|delivery| delivery.notes.duplicate_of.is_none());
        let records = records.filter(|delivery| delivery.header.key_hash() == key_hash);
        let texts = Vec::from_iter(records.map(|delivery| delivery.header.content_type()));
        assert_eq!(texts, ["level 1", second_text], "node {node}, is_second_saved {is_second_saved}");
    }
    let is_listed = listed.iter().any(|header| header.content_type() == second_text);
    assert!(is_second_saved || is_listed, "list_pending omits the second update");
}

fn check_stranded_key_reuse(apply_fault: fn(&mut Run)) {
    for (second_text, is_second_saved) in [("level 2", true), ("level 2", false), ("level 1", true), ("level 1", false)]
    {
        check_stranded_updates(second_text, is_second_saved, apply_fault);
    }
}

#[test]
fn stranded_updates_with_one_key_both_spread() {
    check_stranded_key_reuse(|_| {});
}

#[test]
fn stranded_updates_with_one_key_both_spread_after_a_restart() {
    check_stranded_key_reuse(|run| run.apply_operations(&[Kill, Restart], &[0]));
}

#[test]
fn stranded_updates_with_one_key_both_spread_after_another_roster_change() {
    check_stranded_key_reuse(|run| {
        run.simulation.apply_action(&Action::ChangeMembers { added_count: 0, revoked_nodes: Vec::new() });
        run.simulation.apply_action(&Action::ApplyRoster { node: 0 });
        run.run_for(1000);
    });
}
