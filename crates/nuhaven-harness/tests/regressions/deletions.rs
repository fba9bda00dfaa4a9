//! A deleted update is not sent, even if its sender loses the record of the deletion.

use std::collections::BTreeSet;

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart, Rollback, Snapshot, Wipe};
use nuhaven_harness::simulator::Action;
use nuhaven_proto::engine::{Deletion, FailureCause, Link, PublishError, PublishRequest, UpdateState};
use nuhaven_proto::message::OutboxId;
use nuhaven_proto::types::{MessageId, MessageRef};

use crate::script::{HOUR_MICROS, Run, Script, TOTALITY_MS, check_cases, create_content};

const SENDER: usize = 0;

/// Returns a saved update, and a retry of the reply to it that the cut-off sender has queued after its fence.
fn queue_reply(run: &mut Run) -> (MessageRef, PublishRequest, OutboxId) {
    run.run_for(TOTALITY_MS);
    let question = run.publish_request(1, create_content("question", &[])).unwrap().reference.unwrap();
    run.run_for(1000);
    // A link to an earlier roster version waits for a query.
    run.change_roster(SENDER);
    run.run_for(TOTALITY_MS);
    run.apply_operations(&[Partition], &[SENDER]);
    let first_attempt_micros = Some(run.simulation.get_node_time(SENDER).unix_micros);
    let request = PublishRequest::from(create_content("closed", &[question]));
    let queued = run.publish_request(SENDER, request.clone()).unwrap();
    assert_eq!(queued.state, UpdateState::Queued, "precondition");
    run.run_for(TOTALITY_MS);
    (question, PublishRequest { first_attempt_micros, ..request }, queued.outbox_id)
}

/// Returns a request that stays queued, because nothing settles its attributes.
fn create_held_request(text: &str) -> PublishRequest {
    PublishRequest { stated_hash: Some([0; 32]), has_tentative_attributes: true, ..create_content(text, &[]).into() }
}

fn delete_update(run: &mut Run, outbox_id: OutboxId) {
    let (deletion, _) = run.simulation.get_engine(SENDER).delete_update(outbox_id).unwrap();
    assert_eq!(deletion, Deletion::NeverSent, "precondition");
    run.apply_operations(&[Heal], &[SENDER]);
    run.run_for(TOTALITY_MS);
}

#[test]
fn retry_of_a_deleted_update_has_an_unknown_outcome_after_a_disk_loss_or_a_restore() {
    check_cases([Wipe, Rollback], |operation| {
        let mut run = Script::new(5).start_run();
        run.run_for(TOTALITY_MS);
        run.apply_operations(&[Snapshot, Restart], &[SENDER]);
        let (question, retry, outbox_id) = queue_reply(&mut run);
        delete_update(&mut run, outbox_id);
        let newer = run.publish_request(SENDER, create_content("open", &[])).unwrap().reference.unwrap();
        run.run_for(1000);
        // A start after `Kill` reads the horizon from the log, and one after `Wipe` learns it from the last fence.
        for operation in [operation, Wipe, Kill, Wipe] {
            run.apply_operations(&[operation, Restart], &[SENDER]);
            run.run_for(TOTALITY_MS);
            let result = run.publish_request(SENDER, retry.clone());
            assert!(matches!(result, Err(PublishError::OutcomeUnknown { .. })), "result {result:?}");
        }
        assert_eq!(run.list_updates(1), [question, newer]);
    });
}

#[test]
fn snapshot_of_a_running_node_does_not_send_an_update_that_was_deleted_since() {
    let mut run = Script::new(5).start_run();
    let (question, _, outbox_id) = queue_reply(&mut run);
    run.simulation.apply_action(&Action::StartClone { node: SENDER });
    run.resume_other_process(SENDER);
    delete_update(&mut run, outbox_id);
    run.switch_directory(SENDER);
    run.run_for(2 * TOTALITY_MS);
    assert_eq!((run.list_updates(1), run.list_failure_causes(SENDER)), (vec![question], vec![FailureCause::Overtaken]));
}

#[test]
fn deletion_at_a_lost_host_with_a_fast_clock_refuses_no_later_retry() {
    let mut run = Script::new(5).start_run();
    run.simulation.apply_action(&Action::SetClock { node: SENDER, offset_micros: HOUR_MICROS });
    let (.., outbox_id) = queue_reply(&mut run);
    delete_update(&mut run, outbox_id);
    run.apply_operations(&[Wipe], &[SENDER]);
    run.simulation.apply_action(&Action::SetClock { node: SENDER, offset_micros: 0 });
    run.apply_operations(&[Restart], &[SENDER]);
    run.run_for(TOTALITY_MS);
    let first_attempt_micros = Some(run.simulation.get_node_time(SENDER).unix_micros);
    let retry = PublishRequest { first_attempt_micros, ..create_content("closed", &[]).into() };
    assert_eq!(run.publish_request(SENDER, retry).unwrap().state, UpdateState::Pending);
}

#[test]
fn deletion_between_two_limited_fences_survives_a_disk_loss() {
    let mut run = Script::new(5).start_run();
    run.run_for(TOTALITY_MS);
    let retries = ["first", "second"].map(|text| {
        let first_attempt_micros = Some(run.simulation.get_node_time(SENDER).unix_micros);
        let request = create_held_request(text);
        let queued = run.publish_request(SENDER, request.clone()).unwrap();
        delete_update(&mut run, queued.outbox_id);
        PublishRequest { first_attempt_micros, ..request }
    });
    run.publish_request(SENDER, create_content("open", &[])).unwrap();
    run.run_for(1000);
    run.apply_operations(&[Wipe, Restart], &[SENDER]);
    run.run_for(TOTALITY_MS);
    for retry in retries {
        let result = run.publish_request(SENDER, retry);
        assert!(matches!(result, Err(PublishError::OutcomeUnknown { .. })), "result {result:?}");
    }
}

#[test]
fn deletion_of_an_update_that_has_failed_before_the_last_fence_survives_a_disk_loss() {
    let mut run = Script::new(5).start_run();
    let first_attempt_micros = Some(run.simulation.get_node_time(SENDER).unix_micros);
    let links = vec![Link { id: MessageId([7; _]), update: None }];
    let request = PublishRequest { links, may_queue: true, ..create_content("closed", &[]).into() };
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    let queued = run.publish_request(SENDER, request.clone()).unwrap();
    run.run_for(2 * TOTALITY_MS);
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    run.run_for(TOTALITY_MS);
    assert_eq!(run.list_failure_causes(SENDER).len(), 1, "precondition");
    delete_update(&mut run, queued.outbox_id);
    run.apply_operations(&[Wipe, Restart], &[SENDER]);
    run.run_for(TOTALITY_MS);
    let result = run.publish_request(SENDER, PublishRequest { first_attempt_micros, ..request });
    assert!(matches!(result, Err(PublishError::OutcomeUnknown { .. })), "result {result:?}");
}

#[test]
fn repeated_deletions_do_not_use_up_the_incarnations_of_their_sender() {
    let mut run = Script::new(5).start_run();
    run.run_for(TOTALITY_MS);
    let mut terms = BTreeSet::new();
    for index in 0..20 {
        let queued = run.publish_request(SENDER, create_held_request(&format!("deleted {index}"))).unwrap();
        run.simulation.get_engine(SENDER).delete_update(queued.outbox_id).unwrap();
        run.run_for(2000);
        let status = run.publish_request(SENDER, create_content(&format!("kept {index}"), &[])).unwrap();
        terms.insert(status.reference.unwrap().slot.seq.term());
    }
    assert_eq!(terms.len(), 1);
}

#[test]
#[should_panic(expected = "known issue O11")]
fn known_issue_o11_deletion_at_a_cut_off_node_survives_a_disk_loss() {
    let mut run = Script::new(5).start_run();
    let (_, retry, outbox_id) = queue_reply(&mut run);
    run.simulation.get_engine(SENDER).delete_update(outbox_id).unwrap();
    run.run_for(TOTALITY_MS);
    run.apply_operations(&[Wipe, Heal, Restart], &[SENDER]);
    run.run_for(TOTALITY_MS);
    assert!(run.publish_request(SENDER, retry).is_err(), "known issue O11");
}

#[test]
fn deletion_of_a_failed_update_keeps_the_fetched_key_of_a_saved_one() {
    let mut run = Script::new(5).start_run();
    run.run_for(TOTALITY_MS);
    let saved = run.publish_request(SENDER, create_content("closed", &[])).unwrap();
    run.run_for(1000);
    run.apply_operations(&[Wipe, Restart], &[SENDER]);
    let other = PublishRequest { payload: "other".into(), may_queue: true, ..create_content("closed", &[]).into() };
    let queued = run.publish_request(SENDER, other).unwrap();
    run.run_for(TOTALITY_MS);
    assert!(matches!(run.list_failure_causes(SENDER)[..], [FailureCause::KeyReused(_)]), "precondition");
    delete_update(&mut run, queued.outbox_id);
    assert_eq!(run.publish_request(SENDER, create_content("closed", &[])).unwrap().reference, saved.reference);
}
