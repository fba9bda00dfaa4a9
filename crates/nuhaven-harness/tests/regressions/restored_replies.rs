//! A sender recognizes the saved copy of a reply that cites an undelivered copy of another update.

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart, Rollback, Snapshot, Wipe};
use nuhaven_harness::simulator::Action;
use nuhaven_proto::engine::{PublishError, PublishState};
use nuhaven_proto::message::Content;
use nuhaven_proto::types::{KeyHash, MessageRef};

use crate::script::{Run, Script, TOTALITY_MS};

const SENDER: usize = 0;
const THREAD: [&str; 4] = ["closed", "detour", "delay", "open"];

fn create_content(text: &'static str, link: Option<MessageRef>) -> Content {
    let key_hash = KeyHash::from_key(text.as_bytes());
    Content { key_hash, payload: text.into(), links: Vec::from_iter(link), ..Content::default() }
}

fn publish_content(run: &mut Run, content: Content) -> Result<MessageRef, PublishError> {
    run.simulation.get_engine(SENDER).publish(Default::default(), content).map(|published| published.reference)
}

/// Signs [`THREAD`] with `sign`, so that each update cites the one before.
fn sign_thread(mut sign: impl FnMut(Content) -> MessageRef) -> [MessageRef; 4] {
    let mut link = None;
    THREAD.map(|text| *link.insert(sign(create_content(text, link))))
}

fn change_roster(run: &mut Run) {
    run.simulation.apply_action(&Action::ChangeMembers { added_count: 0, revoked_nodes: Vec::new() });
    run.simulation.apply_action(&Action::SpreadRoster);
}

/// Returns a run in which [`THREAD`] is pending and in a backup, and no other node has received it.
fn back_up_pending_thread() -> (Run, [MessageRef; 4]) {
    let mut run = Script::new(10).start_run();
    run.run_until(1000);
    run.set_reachability(|sender, _| sender != SENDER);
    let originals = sign_thread(|content| publish_content(&mut run, content).unwrap());
    run.run_for(1000);
    run.apply_operations(&[Kill, Snapshot, Restart], &[SENDER]);
    (run, originals)
}

fn restore_backup(run: &mut Run) {
    run.apply_operations(&[Wipe, Rollback, Restart], &[SENDER]);
    run.run_for(2 * TOTALITY_MS);
    assert!(run.is_ready(SENDER), "precondition: the recovery has ended");
}

fn list_failed(run: &mut Run) -> Vec<MessageRef> {
    run.simulation.get_engine(SENDER).list_failed().iter().map(|update| update.reference).collect()
}

/// Checks each key, each id in `originals` and each identical retry against `copies`, also after a restart.
fn assert_thread_is_saved(run: &mut Run, originals: [MessageRef; 4], copies: &[MessageRef]) {
    for _ in 0..2 {
        assert_eq!(list_failed(run), []);
        for (index, text) in THREAD.into_iter().enumerate() {
            let engine = run.simulation.get_engine(SENDER);
            let published = engine.find_published(KeyHash::from_key(text.as_bytes())).unwrap();
            assert_eq!((published.reference, published.state), (copies[index], PublishState::Saved), "{text}");
            assert_eq!(engine.find_replacement(originals[index].id), Some(copies[index]), "{text}");
            let link = originals[..index].last().copied();
            assert_eq!(publish_content(run, create_content(text, link)), Ok(copies[index]), "{text}");
        }
        run.apply_operations(&[Kill, Restart], &[SENDER]);
        run.run_for(TOTALITY_MS);
    }
}

#[test]
fn pending_thread_of_a_backup_is_saved_if_its_copies_are() {
    let (mut run, originals) = back_up_pending_thread();
    change_roster(&mut run);
    run.run_for(TOTALITY_MS);
    run.set_reachability(|_, _| true);
    run.run_for(4 * TOTALITY_MS);
    let copies = Vec::from_iter(run.iter_deliveries(1).map(|delivery| delivery.header.reference()));
    assert!(copies.len() == 4 && copies[0] != originals[0], "precondition: only the copies are delivered");
    restore_backup(&mut run);
    assert_thread_is_saved(&mut run, originals, &copies);
}

/// Restores the backup after another data directory has published, so that all of [`THREAD`] fails. Returns the run,
/// the failed messages and the message of the other directory.
fn fail_pending_thread() -> (Run, [MessageRef; 4], MessageRef) {
    let (mut run, originals) = back_up_pending_thread();
    run.apply_operations(&[Wipe, Restart], &[SENDER]);
    run.set_reachability(|_, _| true);
    run.run_for(TOTALITY_MS);
    let newer = run.inject_message(SENDER, originals[0].slot.seq.incarnation() + 1, Content::default());
    run.run_for(TOTALITY_MS);
    assert!(run.find_delivery(1, newer.id).is_some(), "precondition: the newer message is delivered");
    restore_backup(&mut run);
    assert_eq!(list_failed(&mut run), originals, "precondition: the updates of the backup fail");
    (run, originals, newer)
}

#[test]
fn failed_thread_is_saved_once_its_copies_are_delivered() {
    let (mut run, originals, mut prev) = fail_pending_thread();
    let copies = sign_thread(|content| {
        prev = run.inject_successor(prev, content);
        prev
    });
    run.run_for(TOTALITY_MS);
    assert_thread_is_saved(&mut run, originals, &copies);
}

#[test]
fn failed_reply_is_not_saved_by_an_update_that_cites_other_content() {
    let (mut run, originals, newer) = fail_pending_thread();
    let other = run.inject_successor(newer, Content { payload: "other".into(), ..create_content(THREAD[0], None) });
    let reply = run.inject_successor(other, create_content(THREAD[1], Some(other)));
    run.run_for(TOTALITY_MS);
    assert!(run.find_delivery(SENDER, reply.id).is_some(), "precondition: the other reply is delivered");
    assert_eq!(list_failed(&mut run), originals);
}

/// Only the sender holds a thread of 30 saved updates, and `interrupt` runs while their copies are pending. With
/// `has_two_incarnations`, the sender has restarted after the first one. Returns whether node 1 has all of them and a later
/// update 60 s after the interruption.
fn spreads_stranded_thread(has_two_incarnations: bool, interrupt: impl Fn(&mut Run)) -> bool {
    let mut script = Script::new(15);
    let mut expected = Vec::from([0, 2100].map(|at_ms| script.add_publication(at_ms, SENDER, &[])));
    for index in 1..30 {
        expected.push(script.add_publication(6000, SENDER, &[index]));
    }
    let mut run = script.start_run();
    run.run_until(2000);
    run.apply_operations(&[Partition], &[1, 2, 3, 4]);
    run.run_until(4000);
    if has_two_incarnations {
        run.apply_operations(&[Kill, Restart], &[SENDER]);
    }
    run.run_until(30_000);
    assert_eq!(run.list_publications(SENDER), expected, "precondition: the thread is saved");
    run.apply_operations(&[Kill], &Vec::from_iter(5..15));
    (5..15).for_each(|node| run.simulation.apply_action(&Action::Revoke { node }));
    run.apply_operations(&[Heal], &[]);
    let payload = run.simulation.scenario().generate_payload(expected[1]);
    run.simulation
        .set_packet_filter(Some(Box::new(move |packet| memchr::memmem::find(&packet.bytes, &payload).is_none())));
    while run.simulation.get_engine(SENDER).list_pending().is_empty() {
        assert!(run.get_time_ms() < 90_000, "precondition: the sender signs the thread again");
        run.run_for(100);
    }
    run.run_for(1000);
    interrupt(&mut run);
    run.run_for(TOTALITY_MS);
    run.simulation.set_packet_filter(None);
    publish_content(&mut run, Content::default()).unwrap();
    run.run_for(60_000 - TOTALITY_MS);
    run.list_publications(1) == expected && run.simulation.get_engine(SENDER).list_pending().is_empty()
}

#[test]
fn restart_during_the_copies_of_a_stranded_thread_costs_no_timeout_per_reply() {
    let restart_sender = |run: &mut Run| run.apply_operations(&[Kill, Restart], &[SENDER]);
    assert_eq!([false, true].map(|has_two| spreads_stranded_thread(has_two, restart_sender)), [true; 2]);
}

#[test]
fn roster_change_during_the_copies_of_a_stranded_thread_costs_no_timeout_per_reply() {
    assert_eq!([false, true].map(|has_two| spreads_stranded_thread(has_two, change_roster)), [true; 2]);
}
