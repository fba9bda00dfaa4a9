//! The pending updates of a restored directory are saved if another directory has sent them, and fail if it has signed others.

use nuhaven_harness::scenario::Operation::{Kill, Restart, Rollback, Snapshot, Wipe};
use nuhaven_proto::engine::{FailureCause, UpdateState, UpdateStatus};
use nuhaven_proto::message::Content;
use nuhaven_proto::types::MessageRef;

use crate::script::{Run, Script, TOTALITY_MS, check_cases, create_content};

const SENDER: usize = 1;
const THREAD: [&str; 4] = ["closed", "detour", "delay", "open"];

/// Publishes [`THREAD`] so that each update cites the one before.
fn publish_thread(run: &mut Run) -> [UpdateStatus; 4] {
    let mut link = None;
    THREAD.map(|text| {
        let status = run.publish_request(SENDER, create_content(text, link.as_slice())).unwrap();
        link = Some(status.reference.expect("the update is signed"));
        status
    })
}

fn list_references(statuses: &[UpdateStatus]) -> Vec<MessageRef> {
    statuses.iter().map(|status| status.reference.unwrap()).collect()
}

fn find_status(run: &mut Run, status: &UpdateStatus) -> (UpdateState, Option<MessageRef>) {
    let status = run.simulation.get_engine(SENDER).find_own_update(status.outbox_id.to_id()).unwrap().unwrap();
    (status.state, status.reference)
}

/// Returns a run in which [`THREAD`] is pending and in a backup, and no other node has received it.
fn back_up_pending_thread() -> (Run, [UpdateStatus; 4]) {
    let mut run = Script::new(10).start_run();
    run.run_until(1000);
    run.set_reachability(|sender, _| sender != SENDER);
    let statuses = publish_thread(&mut run);
    run.run_for(1000);
    run.apply_operations(&[Snapshot, Restart], &[SENDER]);
    (run, statuses)
}

fn restore_backup(run: &mut Run) {
    run.apply_operations(&[Rollback, Restart], &[SENDER]);
    run.run_for(2 * TOTALITY_MS);
    assert!(run.is_ready(SENDER), "precondition: the recovery has ended");
}

/// Checks each outbox id and each identical retry against `expected`, also after a restart.
fn assert_thread_is_saved(run: &mut Run, expected: &[UpdateStatus; 4]) {
    for _ in 0..2 {
        assert_eq!(run.list_outbox_states(SENDER), []);
        for (status, retry) in expected.iter().zip(publish_thread(run)) {
            assert_eq!(find_status(run, status), (UpdateState::Saved, status.reference));
            assert_eq!((retry.state, retry.reference), (UpdateState::Saved, status.reference));
        }
        run.apply_operations(&[Kill, Restart], &[SENDER]);
        run.run_for(TOTALITY_MS);
    }
}

#[test]
fn pending_thread_of_a_backup_is_saved_if_its_carriers_are() {
    let (mut run, statuses) = back_up_pending_thread();
    run.change_roster(0);
    run.run_for(TOTALITY_MS);
    run.pass_all_packets();
    run.run_for(4 * TOTALITY_MS);
    assert_eq!(run.list_updates(0), list_references(&statuses));
    assert!(run.iter_deliveries(0).all(|delivery| delivery.header.is_carrier()), "precondition: they are carried");
    restore_backup(&mut run);
    assert_thread_is_saved(&mut run, &statuses);
    assert_eq!(run.list_updates(0), list_references(&statuses));
    run.finish(&[3]);
}

/// Returns a run in which an empty directory has replaced that of [`back_up_pending_thread`].
fn replace_directory() -> (Run, [UpdateStatus; 4]) {
    let (mut run, statuses) = back_up_pending_thread();
    run.apply_operations(&[Wipe, Restart], &[SENDER]);
    run.pass_all_packets();
    run.run_for(TOTALITY_MS);
    (run, statuses)
}

#[test]
fn pending_thread_of_a_backup_fails_after_a_newer_update_and_can_be_published_again() {
    let (mut run, statuses) = replace_directory();
    let newer = run.publish_request(SENDER, create_content("newer", &[])).unwrap();
    run.run_for(TOTALITY_MS);
    restore_backup(&mut run);
    for status in &statuses {
        assert_eq!(find_status(&mut run, status).0, UpdateState::Failed(FailureCause::Overtaken));
    }
    let retries = publish_thread(&mut run);
    run.run_for(TOTALITY_MS);
    assert_thread_is_saved(&mut run, &retries);
    assert_eq!(run.list_updates(0), list_references(&[&[newer], &retries[..]].concat()));
    run.finish(&[3]);
}

#[test]
fn retry_of_a_restored_thread_gets_the_ids_that_another_directory_has_saved() {
    let (mut run, _) = replace_directory();
    let saved = publish_thread(&mut run);
    run.run_for(TOTALITY_MS);
    restore_backup(&mut run);
    let retries = publish_thread(&mut run);
    assert_eq!(list_references(&retries), list_references(&saved));
    assert!(retries.iter().all(|retry| retry.state == UpdateState::Saved));
    run.run_for(TOTALITY_MS);
    assert_eq!(run.list_updates(0), list_references(&saved));
    run.finish(&[3]);
}

#[test]
fn restored_reply_is_not_saved_by_an_update_that_cites_other_content() {
    let (mut run, statuses) = replace_directory();
    let other = Content { payload: "other".into(), ..create_content(THREAD[0], &[]) };
    let other = run.publish_request(SENDER, other).unwrap().reference.unwrap();
    run.publish_request(SENDER, create_content(THREAD[1], &[other])).unwrap();
    run.run_for(TOTALITY_MS);
    restore_backup(&mut run);
    for status in &statuses {
        assert_eq!(find_status(&mut run, status).0, UpdateState::Failed(FailureCause::Overtaken));
    }
    run.finish(&[3]);
}

/// The recovery lacks a message of node 0 for 45 s, and unvoted messages are discarded after 30 s.
#[test]
fn pending_update_of_a_backup_fails_after_a_recovery_that_outlasts_the_discard_timeout() {
    check_cases([false, true], |is_recovery_interrupted| {
        let mut script = Script::new(10);
        let withheld = script.add_publication(10_000, 0, &[]);
        let mut run = script.start_run();
        run.set_reachability(|sender, _| sender != SENDER);
        let closed = run.publish_request(SENDER, create_content("closed", &[])).unwrap();
        run.run_for(1000);
        run.apply_operations(&[Snapshot, Wipe], &[SENDER]);
        run.change_roster(0);
        run.pass_all_packets();
        run.apply_operations(&[Restart], &[SENDER]);
        run.run_until(20_000);
        let open = run.publish_request(SENDER, create_content("open", &[])).unwrap();
        run.run_for(TOTALITY_MS);
        run.drop_publications(&[SENDER], &[withheld]);
        run.apply_operations(&[Rollback, Restart], &[SENDER]);
        run.run_for(45_000);
        assert!(!run.is_ready(SENDER), "precondition: the recovery takes over 45 s");
        if is_recovery_interrupted {
            run.apply_operations(&[Kill, Restart], &[SENDER]);
        }
        run.pass_all_packets();
        for _ in 0..2 {
            run.run_for(TOTALITY_MS);
            assert!(run.is_ready(SENDER));
            assert_eq!(run.list_updates(0)[1..], list_references(&[open]));
            let (entry, payload) =
                run.simulation.get_engine(SENDER).read_outbox_entry(closed.outbox_id).unwrap().unwrap();
            assert_eq!(
                (entry.status.state, payload),
                (UpdateState::Failed(FailureCause::Overtaken), Some("closed".into()))
            );
            run.apply_operations(&[Kill, Restart], &[SENDER]);
        }
        run.finish(&[3]);
    });
}
