//! The second copy of an update is an alias even if its node has pruned the first.

use nuhaven_harness::scenario::Operation::{Kill, Restart};
use nuhaven_harness::simulator::Action;
use nuhaven_proto::message::{Content, Draft, Message};
use nuhaven_proto::types::{KeyHash, MemberId, MessageId, MessageRef, Seq, Slot};

use crate::script::{Run, Script, TOTALITY_MS};

const SENDER: usize = 9;
const MAX_AGE_MS: u64 = 5000;

/// Only node 0 prunes, so the others can check every `prev`.
fn start_run() -> Run {
    start_limited_run(None)
}

/// `max_bytes` is the size limit of node 0.
fn start_limited_run(max_bytes: Option<u64>) -> Run {
    let mut script = Script::new(10).with_byzantine(SENDER..10, "silent");
    script.options.retention_bytes_by_node.extend(max_bytes.map(|max_bytes| (0, max_bytes)));
    script.with_retention(MAX_AGE_MS, &Vec::from_iter(1..SENDER)).start_run()
}

fn create_content(number: u32, links: &[MessageRef]) -> Content {
    Content { key_hash: KeyHash::from_key(&number.to_le_bytes()), links: links.to_vec(), ..Content::default() }
}

fn sign_chain(
    run: &Run,
    incarnation: u32,
    mut prev: Option<MessageRef>,
    contents: impl IntoIterator<Item = Content>,
) -> Vec<Message> {
    let (federation, key) = (run.simulation.roster().roster().federation, run.simulation.scenario().derive_key(SENDER));
    let sign_message = |(content, index)| {
        let slot = Slot { sender: MemberId(SENDER as u16), seq: Seq::new(1, incarnation, index) };
        let message = Draft { federation, slot, prev, timestamp_micros: 0, content }.sign(&key).unwrap();
        prev = Some(message.header().reference());
        message
    };
    contents.into_iter().zip(0..).map(sign_message).collect()
}

fn deliver_and_prune(run: &mut Run, messages: &[Message]) {
    messages.iter().for_each(|message| run.send_message(message));
    run.run_for(4 * TOTALITY_MS);
    let last_id = messages.last().unwrap().header().id();
    assert!(run.find_delivery(0, last_id).is_some(), "precondition: node 0 delivers the messages");
    assert_eq!(run.simulation.get_reader(0).find_by_id(last_id).unwrap(), None, "precondition: node 0 prunes them");
}

fn list_originals(run: &Run, copies: &[Message]) -> Vec<Option<MessageId>> {
    copies.iter().map(|copy| run.find_delivery(0, copy.header().id()).unwrap().notes.duplicate_of).collect()
}

fn list_ids(messages: &[Message]) -> Vec<Option<MessageId>> {
    messages.iter().map(|message| Some(message.header().id())).collect()
}

/// Returns whether node 0 marks the copies of the last `copy_count` of 400 updates, after a restart.
fn marks_late_copies(copy_count: usize, max_bytes: Option<u64>) -> bool {
    let mut run = start_limited_run(max_bytes);
    let originals = sign_chain(&run, 1, None, (0..400).map(|number| create_content(number, &[])));
    deliver_and_prune(&mut run, &originals);
    run.apply_operations(&[Kill, Restart], &[0]);
    let (saved, pending) = originals.split_at(originals.len() - copy_count);
    let prev = saved.last().map(|message| message.header().reference());
    let copies = sign_chain(&run, 100_000, prev, pending.iter().map(Message::to_content));
    deliver_and_prune(&mut run, &copies);
    list_originals(&run, &copies) == list_ids(pending)
}

#[test]
fn copies_of_the_end_of_a_pruned_incarnation_are_aliases() {
    assert!(marks_late_copies(100, None));
    assert!(marks_late_copies(300, None));
}

#[test]
fn small_log_remembers_more_updates_than_fit_its_checkpoints() {
    assert!(marks_late_copies(150, Some(1 << 20)));
}

#[test]
#[should_panic(expected = "known issue U7")]
fn known_issue_u7_copy_beyond_the_remembered_updates_is_a_record() {
    assert!(marks_late_copies(300, Some(1 << 20)), "known issue U7");
}

#[test]
fn copy_of_a_reply_is_an_alias_after_the_alias_that_it_cites_is_pruned() {
    let mut run = start_run();
    let first = sign_chain(&run, 1, None, [create_content(0, &[])]);
    deliver_and_prune(&mut run, &first);
    let alias = sign_chain(&run, 100_000, None, [create_content(0, &[])]).remove(0).header().reference();
    let contents = [create_content(0, &[]), create_content(1, &[]), create_content(2, &[alias])];
    let originals = sign_chain(&run, 100_000, None, contents);
    deliver_and_prune(&mut run, &originals);
    let prev = Some(originals[1].header().reference());
    let copies = sign_chain(&run, 200_000, prev, [originals[2].to_content()]);
    deliver_and_prune(&mut run, &copies);
    assert_eq!(list_originals(&run, &copies), list_ids(&originals[2..]));
}

#[test]
fn equal_update_with_an_expired_key_is_a_record() {
    let mut run = start_run();
    let first = sign_chain(&run, 1, None, [create_content(0, &[])]);
    deliver_and_prune(&mut run, &first);
    let prev = first[0].header().reference();
    let second = run.inject_draft(Draft {
        slot: Slot { seq: Seq::new(1, 100_000, 0), ..prev.slot },
        prev: Some(prev),
        timestamp_micros: 1000 * MAX_AGE_MS + 1,
        content: create_content(0, &[]),
        ..Draft::default()
    });
    run.run_for(TOTALITY_MS);
    assert_eq!(run.find_delivery(0, second.id).unwrap().notes.duplicate_of, None);
}

/// Delivers an update that equals `first` and has a timestamp more than the age limit later. Returns whether node 0
/// makes it a record.
fn is_later_equal_update_a_record(run: &mut Run, first: &Message) -> bool {
    let (prev, version) = (first.header().reference(), run.simulation.roster().roster().version);
    let second = run.inject_draft(Draft {
        slot: Slot { seq: Seq::new(version, 100_000, 0), ..prev.slot },
        prev: Some(prev),
        timestamp_micros: first.header().timestamp_micros() + 3 * 1000 * MAX_AGE_MS,
        content: first.to_content(),
        ..Draft::default()
    });
    run.run_for(TOTALITY_MS);
    let delivery = run.find_delivery(0, second.id).expect("precondition: node 0 delivers the second update");
    delivery.notes.duplicate_of.is_none()
}

#[test]
fn equal_update_after_the_age_limit_is_a_record_at_a_node_that_was_stopped() {
    let mut run = start_run();
    let first = sign_chain(&run, 1, None, [create_content(0, &[])]).remove(0);
    run.send_message(&first);
    run.run_for(1000);
    assert!(run.find_delivery(0, first.header().id()).is_some(), "precondition: node 0 delivers the first update");
    run.apply_operations(&[Kill], &[0]);
    run.run_for(3 * MAX_AGE_MS);
    run.apply_operations(&[Restart], &[0]);
    run.run_for(1000);
    assert!(is_later_equal_update_a_record(&mut run, &first), "the new update is an alias");
}

/// Prunes `copy_count` copies of an update and changes the roster. Returns whether a later equal update is a record.
fn is_equal_update_a_record_after_roster_change(copy_count: usize) -> bool {
    let mut run = start_run();
    let first = sign_chain(&run, 1, None, vec![create_content(0, &[]); copy_count]);
    deliver_and_prune(&mut run, &first);
    run.simulation.apply_action(&Action::ChangeMembers { added_count: 0, revoked_nodes: Vec::new() });
    run.simulation.apply_action(&Action::ApplyRoster { node: 0 });
    run.run_for(TOTALITY_MS);
    is_later_equal_update_a_record(&mut run, &first[copy_count - 1])
}

#[test]
fn equal_update_after_the_age_limit_and_a_roster_change_is_a_record() {
    assert!(is_equal_update_a_record_after_roster_change(1), "the new update is an alias");
}

#[test]
fn update_that_equals_an_expired_alias_is_a_record_after_a_roster_change() {
    assert!(is_equal_update_a_record_after_roster_change(2), "the new update is an alias");
}
