//! Only its sender reads an idempotency key. A retry gets the first id or `outcome_unknown`, and is never a second update.

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart, Wipe};
use nuhaven_harness::simulator::Action;
use nuhaven_oracle::{Failure, Response, TOTALITY_LIMIT};
use nuhaven_proto::engine::{Link, PublishError, PublishRequest, UpdateState, UpdateStatus};
use nuhaven_proto::message::{Content, Draft};
use nuhaven_proto::types::{MemberId, MessageRef, Seq, Slot};

use crate::gaps::GAP_TIMEOUT_MS;
use crate::script::{
    HOUR_MICROS, Run, STALL_TIMEOUT_MS, Script, TOTALITY_MS, check_cases, contains_bytes, create_content,
};

const SENDER: usize = 0;
const OUTCOME_UNKNOWN: Option<Response> = Some(Response::Failed(Failure::OutcomeUnknown));

/// The messages have one key and payload. They follow each other in a chain, open one, fork, and change the roster version,
/// with timestamps that are equal, later and earlier. Node 0 has each age limit in turn.
#[test]
fn receivers_hide_no_update_that_repeats_a_key_and_its_content() {
    const BYZANTINE: usize = 9;
    check_cases([5000, 60_000, 86_400_000], |max_age_ms| {
        let script = Script::new(10).with_byzantine(BYZANTINE..10, "silent");
        let mut run = script.with_retention(max_age_ms, &Vec::from_iter(1..BYZANTINE)).start_run();
        let mut expected = Vec::<MessageRef>::new();
        let updates = [
            (Seq::new(1, 1, 0), None, 0),
            (Seq::new(1, 1, 1), Some(0), 0),
            (Seq::new(1, 2, 0), Some(1), 2),
            (Seq::new(1, 3, 0), None, 0),
            (Seq::new(1, 4, 0), None, 2),
            (Seq::new(1, 5, 0), Some(4), 1),
            (Seq::new(2, 6, 0), Some(5), 1),
        ];
        for (seq, prev_index, hours) in updates {
            if seq.roster_version() == 2 {
                run.change_roster(0);
                run.run_for(TOTALITY_MS);
            }
            expected.push(run.inject_draft(Draft {
                slot: Slot { sender: MemberId(BYZANTINE as u16), seq },
                prev: prev_index.map(|index: usize| expected[index]),
                timestamp_micros: hours * HOUR_MICROS as u64,
                content: create_content("closed", &[]),
                ..Draft::default()
            }));
            run.run_for(4 * TOTALITY_MS);
        }
        for node in 0..BYZANTINE {
            assert_eq!(run.list_updates(node), expected, "node {node}");
            run.assert_no_marks(node);
        }
        run.finish(&[]);
    });
}

/// Only `holders` retain an update when its sender loses its disk. Its client retries while `stopped_nodes` are stopped.
fn retry_after_disk_loss(holders: &[usize], stopped_nodes: &[usize]) -> Run {
    let mut script = Script::new(10).with_retention(5000, holders);
    let publication = script.add_publication(0, SENDER, &[]);
    let mut run = script.start_run();
    run.run_for(4 * TOTALITY_MS);
    run.apply_operations(&[Kill], stopped_nodes);
    run.apply_operations(&[Wipe, Restart], &[SENDER]);
    run.simulation.cancel_publication(publication);
    run.run_for(GAP_TIMEOUT_MS + 2 * TOTALITY_MS);
    assert!(run.is_ready(SENDER), "precondition: the sender recovers");
    run.simulation.repeat_publication(publication);
    run.run_for(1000);
    run.apply_operations(&[Restart], stopped_nodes);
    run.run_for(2 * TOTALITY_MS);
    run.assert_publications(1..10, &[publication]);
    run
}

#[test]
fn retry_after_a_disk_loss_gets_the_first_id_from_a_reachable_holder() {
    let run = retry_after_disk_loss(&[SENDER, 1], &[]);
    run.assert_saved(1, &[0]);
    run.finish(&[]);
}

#[test]
fn retry_after_a_disk_loss_has_an_unknown_outcome_if_its_sender_has_skipped_the_update() {
    check_cases([(&[SENDER, 1][..], &[1][..]), (&[SENDER], &[]), (&[], &[])], |(holders, stopped_nodes)| {
        let run = retry_after_disk_loss(holders, stopped_nodes);
        assert_eq!(run.get_response(0), OUTCOME_UNKNOWN);
        run.finish(&[]);
    });
}

#[test]
fn retry_with_an_expired_key_is_no_second_update_after_a_clock_step() {
    let cases = [-1, 0, 1].into_iter().flat_map(|hours| [(hours, false), (hours, true)]);
    check_cases(cases, |(offset_hours, has_restart)| {
        let mut script = Script::new(10).with_retention(5000, &Vec::from_iter(1..10));
        let publication = script.add_publication(0, SENDER, &[]);
        let mut run = script.start_run();
        run.run_for(4 * TOTALITY_MS);
        run.simulation.apply_action(&Action::SetClock { node: SENDER, offset_micros: offset_hours * HOUR_MICROS });
        if has_restart {
            run.apply_operations(&[Kill, Restart], &[SENDER]);
        }
        run.run_for(2 * TOTALITY_MS);
        run.simulation.repeat_publication(publication);
        run.run_for(TOTALITY_MS);
        if run.get_response(publication) != OUTCOME_UNKNOWN {
            assert!(offset_hours < 0, "the key has expired");
            run.assert_saved(1, &[publication]);
        }
        let next = run.publish_update(SENDER);
        run.run_for(TOTALITY_MS);
        run.assert_publications(0..10, &[publication, next]);
        run.finish(&[]);
    });
}

/// The clock of the sender is two hours ahead at the first use of the key.
#[test]
fn new_request_with_an_expired_key_is_a_record_at_every_node() {
    let mut run = Script::new(10).with_retention(5000, &Vec::from_iter(1..10)).start_run();
    let expected = [2, 1, 3].map(|hours| {
        run.simulation.apply_action(&Action::SetClock { node: SENDER, offset_micros: hours * HOUR_MICROS });
        run.apply_operations(&[Kill, Restart], &[SENDER]);
        run.run_for(2 * TOTALITY_MS);
        let status = run.publish_request(SENDER, create_content("closed", &[])).unwrap();
        assert_eq!(status.state, UpdateState::Pending, "hours {hours}");
        run.run_for(4 * TOTALITY_MS);
        status.reference.unwrap()
    });
    (0..10).for_each(|node| assert_eq!(run.list_updates(node), expected, "node {node}"));
    run.finish(&[3]);
}

/// A request that cites `cited` by its outbox id.
fn create_reply(text: &str, cited: &[UpdateStatus]) -> PublishRequest {
    let links = cited.iter().map(|status| Link { id: status.outbox_id.to_id(), update: None }).collect();
    PublishRequest { links, may_queue: true, ..create_content(text, &[]).into() }
}

#[test]
fn retry_of_a_reply_to_an_outbox_id_gets_its_id_after_two_roster_changes_and_a_restart() {
    let mut run = Script::new(5).start_run();
    run.run_until(1000);
    run.apply_operations(&[Partition], &[SENDER]);
    let cited = run.publish_request(SENDER, create_content("closed", &[])).unwrap();
    let reply = run.publish_request(SENDER, create_reply("detour", &[cited])).unwrap().reference.unwrap();
    for _ in 0..2 {
        run.simulation.apply_action(&Action::RotateKey { node: 4 });
        (0..4).for_each(|node| run.simulation.apply_action(&Action::ApplyRoster { node }));
        run.run_for(200);
    }
    run.apply_operations(&[Heal], &[]);
    run.run_for(2 * TOTALITY_MS);
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    run.run_for(TOTALITY_MS);
    assert_eq!(run.list_updates(1), [cited.reference.unwrap(), reply]);
    let retry = run.publish_request(SENDER, create_reply("detour", &[cited])).unwrap();
    assert_eq!((retry.state, retry.reference), (UpdateState::Saved, Some(reply)));
    assert_eq!(run.publish_request(SENDER, create_reply("detour", &[])), Err(PublishError::KeyReused(reply.id)));
    run.finish(&[3]);
}

/// Each update cites all earlier ones. The first has `first_payload`.
fn publish_thread(run: &mut Run, first_payload: &'static str) -> Vec<UpdateStatus> {
    let first = PublishRequest { payload: first_payload.into(), ..create_reply("state", &[]) };
    let mut statuses = vec![run.publish_request(SENDER, first).unwrap()];
    for text in ["acknowledged", "thanks"] {
        statuses.push(run.publish_request(SENDER, create_reply(text, &statuses)).unwrap());
    }
    statuses
}

/// The sender loses its disk with a thread that only the others have delivered. It queues a thread with the same keys and
/// `first_payload` before it has recovered, and the roster changes. Returns the final states of the queued thread.
fn retry_lost_thread(first_payload: &'static str) -> Vec<UpdateState> {
    let mut run = Script::new(10).start_run();
    run.run_until(1000);
    let lost = Vec::from_iter(publish_thread(&mut run, "open").iter().map(|status| status.reference.unwrap()));
    run.set_reachability(|_, receiver| receiver != SENDER);
    run.run_for(TOTALITY_MS);
    assert_eq!(run.list_updates(1), lost, "precondition: the others deliver the thread");
    run.apply_operations(&[Wipe, Restart], &[SENDER]);
    let retries = publish_thread(&mut run, first_payload);
    run.change_roster(1);
    run.pass_all_packets();
    run.run_for(4 * TOTALITY_MS);
    (0..10).for_each(|node| assert_eq!(run.list_updates(node), lost, "node {node}"));
    let engine = run.simulation.get_engine(SENDER);
    let states =
        retries.iter().map(|retry| engine.find_own_update(retry.outbox_id.to_id()).unwrap().unwrap().state).collect();
    run.finish(&[3]);
    states
}

#[test]
fn queued_retries_of_a_lost_thread_are_saved() {
    assert_eq!(retry_lost_thread("open"), [UpdateState::Saved; 3]);
}

#[test]
fn queued_reply_is_not_taken_for_a_lost_reply_to_other_content() {
    let states = retry_lost_thread("closed");
    assert!(states.iter().all(|state| matches!(state, UpdateState::Failed(_))), "{states:?}");
}

/// A segment spans an eighth of it, so the first update is retained for about 150 s after its key has expired.
const STRANDED_MAX_AGE_MS: u64 = 1_280_000;

/// The sender publishes "level 1", and `second_text` with the same key once that has expired. A roster change revokes all
/// other holders. `apply_fault` runs while the carriers are pending.
#[track_caller]
fn check_stranded_key_reuse(apply_fault: fn(&mut Run)) {
    let cases = [("level 2", true), ("level 2", false), ("level 1", true), ("level 1", false)];
    check_cases(cases, |(second_text, is_second_saved)| {
        let mut script = Script::new(30).with_retention(STRANDED_MAX_AGE_MS, &Vec::from_iter(1..30));
        [0, 150_000].into_iter().for_each(|at_ms| _ = script.add_publication(at_ms, SENDER, &[]));
        let mut run = script.start_run();
        run.apply_operations(&[Partition], &Vec::from_iter(1..9));
        let publish_text = |run: &mut Run, text: &'static str| {
            let status =
                run.publish_request(SENDER, Content { payload: text.into(), ..create_content("level", &[]) }).unwrap();
            assert_eq!(status.state, UpdateState::Pending, "precondition: the key is unused");
            status.reference.unwrap()
        };
        run.run_until(2000);
        let first = publish_text(&mut run, "level 1");
        run.run_until(STRANDED_MAX_AGE_MS + 5000);
        let second = publish_text(&mut run, second_text);
        if is_second_saved {
            run.run_for(2000);
        }
        let expected = [
            run.get_publication(SENDER, 0).header.origin(),
            first,
            run.get_publication(SENDER, 1).header.origin(),
            second,
        ];
        run.apply_operations(&[Kill], &Vec::from_iter(9..30));
        run.revoke_members(9..30);
        run.drop_packets(&Vec::from_iter(1..9), |packet| contains_bytes(packet, b"level 1"));
        run.apply_operations(&[Heal], &[]);
        run.run_for(STALL_TIMEOUT_MS + TOTALITY_MS);
        assert_eq!(run.find_delivery(SENDER, second.id).is_some(), is_second_saved, "precondition");
        apply_fault(&mut run);
        run.pass_all_packets();
        run.run_for(60_000);
        (0..9).for_each(|node| assert_eq!(run.list_updates(node), expected, "node {node}"));
        run.finish(&[2, 3]);
    });
}

#[test]
fn stranded_updates_with_one_key_both_spread() {
    check_stranded_key_reuse(|_| {});
}

#[test]
fn stranded_updates_with_one_key_both_spread_after_a_restart() {
    check_stranded_key_reuse(|run| run.apply_operations(&[Kill, Restart], &[SENDER]));
}

#[test]
fn stranded_updates_with_one_key_both_spread_after_another_roster_change() {
    check_stranded_key_reuse(|run| {
        run.change_roster(SENDER);
        run.run_for(1000);
    });
}

/// The suspended process signs the client's retry before it learns that its clone has published that update.
#[test]
fn failed_copy_does_not_hide_the_saved_update_of_another_data_directory() {
    let mut run = Script::new(7).start_run();
    run.publish_update(SENDER);
    run.run_for(1000);
    run.simulation.apply_action(&Action::StartClone { node: SENDER });
    let update = run.publish_update(SENDER);
    run.simulation.run_for(TOTALITY_LIMIT);
    run.simulation.apply_action(&Action::SwitchClone { node: SENDER });
    run.simulation.run_for(TOTALITY_LIMIT);
    run.simulation.apply_action(&Action::EndClone { node: SENDER });
    run.simulation.run_for(TOTALITY_LIMIT);
    let responses = run.simulation.list_responses(update);
    assert!(responses.iter().any(|&response| Some(response) == OUTCOME_UNKNOWN), "precondition: the copy has failed");
    assert!(matches!(responses.last(), Some(Response::Saved(_))), "precondition: the client has published it again");
    assert_eq!(run.list_failure_causes(SENDER), []);
    let response_count = run.simulation.list_responses(update).len();
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    run.simulation.run_for(TOTALITY_LIMIT);
    assert!(run.simulation.list_responses(update).len() > response_count, "precondition: the client retries");
    run.finish(&[]);
}

/// The node's clock dates the gap an hour too early, but the update after the gap has the right time.
#[test]
fn retry_from_before_a_gap_is_refused_after_a_step_back_of_the_clock_and_a_disk_loss() {
    let mut run = Script::new(7).with_retention(TOTALITY_MS, &[]).start_run();
    run.run_for(1000);
    let first_attempt_micros = Some(run.simulation.get_node_time(SENDER).unix_micros);
    let create_request = || PublishRequest::from(create_content("closed", &[]));
    run.publish_request(SENDER, create_request()).unwrap();
    run.run_for(3 * TOTALITY_MS);
    let later = run.publish_update(SENDER);
    run.run_for(1000);
    run.simulation.apply_action(&Action::SetClock { node: SENDER, offset_micros: -HOUR_MICROS });
    run.apply_operations(&[Wipe, Restart], &[SENDER]);
    run.run_for(TOTALITY_MS);
    assert_eq!((run.list_gaps(SENDER).len(), run.list_publications(SENDER)), (1, vec![later]), "precondition");
    let result = run.publish_request(SENDER, PublishRequest { first_attempt_micros, ..create_request() });
    assert!(matches!(result, Err(PublishError::OutcomeUnknown { .. })), "result {result:?}");
}

/// The node's clock dates both the gap and the update after it an hour too early.
#[test]
fn retry_from_over_a_minute_ahead_of_the_clock_is_refused_after_a_gap() {
    let mut run = Script::new(7).with_retention(TOTALITY_MS, &[]).start_run();
    run.run_for(1000);
    let first_attempt_micros = Some(run.simulation.get_node_time(SENDER).unix_micros);
    let create_request = |text| PublishRequest::from(create_content(text, &[]));
    run.publish_request(SENDER, create_request("closed")).unwrap();
    run.run_for(3 * TOTALITY_MS);
    run.simulation.apply_action(&Action::SetClock { node: SENDER, offset_micros: -HOUR_MICROS });
    run.apply_operations(&[Wipe, Restart], &[SENDER]);
    run.run_for(TOTALITY_MS);
    assert_eq!((run.list_gaps(SENDER).len(), run.list_updates(SENDER)), (1, vec![]), "precondition");
    let create_retry = || PublishRequest { first_attempt_micros, ..create_request("closed") };
    let result = run.publish_request(SENDER, create_retry());
    assert!(matches!(result, Err(PublishError::OutcomeUnknown { .. })), "result {result:?}");

    let first_attempt_micros = Some(run.simulation.get_node_time(SENDER).unix_micros + 1_000_000);
    run.publish_request(SENDER, PublishRequest { first_attempt_micros, ..create_request("open") }).unwrap();
    run.run_for(2000);
    assert_eq!(run.list_updates(SENDER).len(), 1, "precondition: an update follows the gap");
    let result = run.publish_request(SENDER, create_retry());
    assert!(matches!(result, Err(PublishError::OutcomeUnknown { .. })), "result {result:?}");
}

#[test]
fn retry_is_no_second_update_after_a_slow_clock_has_dated_the_gap_and_is_corrected() {
    let cases =
        [false, true].into_iter().flat_map(|has_later_update| [false, true].map(|is_down| (has_later_update, is_down)));
    check_cases(cases, |(has_later_update, is_down)| {
        let mut run = Script::new(5).with_retention(20_000, &[]).start_run();
        let first = run.publish_update(SENDER);
        run.run_for(1000);
        // After the disk loss, the client repeats the last saved request by itself.
        let last = run.publish_update(SENDER);
        run.run_for(30_000);
        run.simulation.cancel_publication(last);
        run.apply_operations(&[Wipe], &[SENDER]);
        run.simulation.apply_action(&Action::SetClock { node: SENDER, offset_micros: -HOUR_MICROS });
        run.apply_operations(&[Restart], &[SENDER]);
        run.wait_until(2 * GAP_TIMEOUT_MS, 100, |run| !run.list_gaps(SENDER).is_empty());
        run.run_for(1000);
        let later = has_later_update.then(|| run.publish_update(SENDER));
        run.run_for(1000);
        run.apply_operations(if is_down { &[Kill] } else { &[] }, &[SENDER]);
        run.simulation.apply_action(&Action::SetClock { node: SENDER, offset_micros: 0 });
        run.apply_operations(&[Restart], &[SENDER]);
        run.run_for(2000);
        run.simulation.repeat_publication(first);
        run.run_for(1000);
        assert_eq!(run.get_response(first), OUTCOME_UNKNOWN);
        run.assert_publications([1], &Vec::from_iter([first, last].into_iter().chain(later)));
        run.finish(&[]);
    });
}

#[test]
fn retry_is_no_second_update_after_the_loss_of_a_host_with_a_slow_clock() {
    let mut run = Script::new(5).with_retention(20_000, &[]).start_run();
    run.run_for(5000);
    let first_attempt_micros = Some(run.simulation.get_node_time(SENDER).unix_micros);
    run.simulation.apply_action(&Action::SetClock { node: SENDER, offset_micros: -HOUR_MICROS });
    run.publish_request(SENDER, create_reply("closed", &[])).unwrap();
    run.run_for(30_000);
    let last = run.publish_request(SENDER, create_reply("open", &[])).unwrap().reference.unwrap();
    run.run_for(1000);
    run.apply_operations(&[Wipe], &[SENDER]);
    run.simulation.apply_action(&Action::SetClock { node: SENDER, offset_micros: 0 });
    run.apply_operations(&[Restart], &[SENDER]);
    run.run_for(2 * GAP_TIMEOUT_MS);
    assert_eq!(run.list_updates(SENDER), [last], "precondition: only the first update is in a gap");
    let result = run.publish_request(SENDER, PublishRequest { first_attempt_micros, ..create_reply("closed", &[]) });
    assert!(matches!(result, Err(PublishError::OutcomeUnknown { .. })), "{result:?}");
}

/// The retained updates span more time than the outage, so even a slow clock would date the gap before the request.
#[test]
fn request_that_was_lost_with_a_disk_is_published_by_its_retry_after_a_gap() {
    let mut run = Script::new(5).with_retention(60_000, &[]).start_run();
    let mut expected = Vec::new();
    for pause_ms in [40_000, 40_000, 1000] {
        expected.push(run.publish_update(SENDER));
        run.run_for(pause_ms);
    }
    run.apply_operations(&[Partition], &[SENDER]);
    expected.push(run.publish_update(SENDER));
    run.run_for(1000);
    run.apply_operations(&[Wipe, Heal, Restart], &[SENDER]);
    run.run_for(2 * GAP_TIMEOUT_MS);
    assert!(!run.list_gaps(SENDER).is_empty(), "precondition: the first update is in a gap");
    run.assert_publications([1], &expected);
}
