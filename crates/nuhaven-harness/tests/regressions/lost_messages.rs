//! A message that its sender has lost with its disk, and never confirmed, displaces and repeats no later update.

use nuhaven_harness::scenario::Operation::{self, Heal, Kill, Partition, Restart, Rollback, Snapshot, Wipe};
use nuhaven_harness::simulator::Action;
use nuhaven_oracle::{Id, Response};
use nuhaven_proto::message::Message;

use crate::script::{HOUR_MICROS, Run, Script, TOTALITY_MS, check_cases, contains_bytes};

const SENDER: usize = 1;

fn set_clock(run: &mut Run, offset_micros: i64) {
    run.simulation.apply_action(&Action::SetClock { node: SENDER, offset_micros });
}

/// [`SENDER`] signs `count` updates with a clock that is `offset_hours` ahead, and loses its disk before any member gets
/// them. Its clients do not retry. Returns the publications and their messages.
fn lose_updates(run: &mut Run, count: usize, offset_hours: i64) -> (Vec<u32>, Vec<Message>) {
    set_clock(run, offset_hours * HOUR_MICROS);
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    run.run_for(TOTALITY_MS);
    let publications = Vec::from_iter((0..count).map(|_| run.publish_update(SENDER)));
    run.drop_publications(&[], &publications);
    run.run_for(1000);
    let messages = run.take_sent_messages();
    assert_eq!(messages.len(), count, "precondition: the updates are signed");
    set_clock(run, 0);
    run.apply_operations(&[Wipe, Restart], &[SENDER]);
    publications.iter().for_each(|&index| run.simulation.cancel_publication(index));
    run.pass_all_packets();
    run.run_for(TOTALITY_MS);
    (publications, messages)
}

fn send_messages(run: &mut Run, messages: &[Message]) {
    messages.iter().for_each(|message| run.send_message(message));
    run.run_for(TOTALITY_MS);
}

fn save_update(run: &mut Run) -> u32 {
    let publication = run.publish_update(SENDER);
    run.run_for(TOTALITY_MS);
    run.assert_saved(0, &[publication]);
    publication
}

/// The members get the lost message after a saved update, and the sender hears of it only after `operations`.
#[test]
fn lost_message_does_not_separate_saved_updates() {
    let operation_lists: [&[Operation]; 3] = [&[], &[Kill, Restart], &[Wipe, Restart]];
    let cases = [-2, 0, 2].into_iter().flat_map(|offset_hours| operation_lists.map(|list| (offset_hours, list)));
    check_cases(cases, |(offset_hours, operations)| {
        let mut run = Script::new(10).start_run();
        let (_, lost) = lose_updates(&mut run, 1, offset_hours);
        let closed = save_update(&mut run);
        run.set_reachability(|_, receiver| receiver != SENDER);
        send_messages(&mut run, &lost);
        run.apply_operations(operations, &[SENDER]);
        run.pass_all_packets();
        send_messages(&mut run, &lost);
        let open = save_update(&mut run);
        run.assert_publications(0..10, &[closed, open]);
        run.finish(&[]);
    });
}

#[test]
fn restored_backup_continues_from_the_updates_of_later_directories() {
    let mut run = Script::new(10).start_run();
    let closed = save_update(&mut run);
    run.apply_operations(&[Snapshot, Restart], &[SENDER]);
    let (_, lost) = lose_updates(&mut run, 1, 2);
    let open = save_update(&mut run);
    send_messages(&mut run, &lost);
    run.apply_operations(&[Rollback, Restart], &[SENDER]);
    let last = save_update(&mut run);
    run.assert_publications(0..10, &[closed, open, last]);
    run.finish(&[]);
}

#[test]
fn lost_message_that_arrives_before_a_restart_fails_no_pending_update() {
    let mut run = Script::new(10).start_run();
    let (_, lost) = lose_updates(&mut run, 1, -2);
    let pending = run.publish_update(SENDER);
    let payload = run.simulation.scenario().generate_payload(pending);
    run.drop_packets(&[SENDER], move |packet| packet.receiver.index() == SENDER || contains_bytes(packet, &payload));
    send_messages(&mut run, &lost);
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    run.drop_publications(&[], &[pending]);
    run.run_for(2 * TOTALITY_MS);
    run.pass_all_packets();
    run.run_for(TOTALITY_MS);
    run.assert_publications(0..10, &[pending]);
    assert!(!run.simulation.list_responses(pending).iter().any(|response| matches!(response, Response::Failed(_))));
    run.finish(&[]);
}

/// The clients retry the first two of three lost updates, and publish a new one between them. Two nodes prune all of that.
#[test]
fn lost_chain_that_arrives_after_its_retries_are_pruned_is_not_delivered() {
    check_cases([false, true], |is_first_delivered| {
        let mut run = Script::new(10).with_retention(60_000, &[0, 2, 3, 4, 5, 6, 7, 8]).start_run();
        let delivered = Vec::from_iter(is_first_delivered.then(|| save_update(&mut run)));
        let (publications, lost) = lose_updates(&mut run, 3, 0);
        run.change_roster(0);
        run.simulation.repeat_publication(publications[0]);
        run.run_for(TOTALITY_MS);
        let saved = save_update(&mut run);
        run.simulation.repeat_publication(publications[1]);
        run.run_for(100_000);
        assert!(
            !run.is_retained(SENDER, run.get_publication(0, saved).header.origin().id),
            "precondition: it is pruned"
        );
        send_messages(&mut run, &lost);
        let expected = [&delivered[..], &[publications[0], saved, publications[1], save_update(&mut run)]].concat();
        run.assert_publications(0..10, &expected);
        run.finish(&[]);
    });
}

/// The members get the lost message just when its sender has recovered, and the sender hears nothing for 5 s.
#[test]
fn retry_after_a_disk_loss_is_one_update_and_blocks_no_later_one() {
    let cases = [0, 3].into_iter().flat_map(|hours| [(hours, false), (hours, true)]);
    check_cases(cases, |(offset_hours, has_roster_change)| {
        let mut script = Script::new(10);
        let expected = [100, 4000, 9000].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
        let mut run = script.start_run();
        run.apply_operations(&[Partition], &[SENDER]);
        run.drop_packets(&[], |_| false);
        run.run_until(1000);
        let lost = run.take_sent_messages().pop().expect("precondition: the update is signed");
        set_clock(&mut run, offset_hours * HOUR_MICROS);
        run.apply_operations(&[Wipe, Heal, Restart], &[SENDER]);
        run.wait_until(TOTALITY_MS, 1, |run| run.is_ready(SENDER));
        run.send_message(&lost);
        run.set_reachability(|sender, receiver| sender != SENDER && receiver != SENDER);
        run.run_for(TOTALITY_MS);
        if has_roster_change {
            run.change_roster(0);
        }
        run.pass_all_packets();
        run.run_for(2 * TOTALITY_MS);
        run.assert_publications(0..10, &expected);
        run.assert_saved(0, &expected);
        run.finish(&[]);
    });
}

#[test]
fn message_that_is_lost_with_a_newer_roster_does_not_follow_a_saved_update() {
    const MINORITY: [usize; 3] = [2, 3, 4];
    check_cases(1..=4, |seed| {
        let mut script = Script::new(10);
        script.arguments.seed = seed;
        let [lost, saved] = [1100, 6000].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
        let mut run = script.start_run();
        run.run_until(1000);
        let is_with_sender = |node| node == SENDER || MINORITY.contains(&node);
        run.set_reachability(move |sender, receiver| is_with_sender(sender) == is_with_sender(receiver));
        run.change_roster(SENDER);
        run.run_until(5000);
        assert!(matches!(run.get_response(lost), None | Some(Response::Pending(_))), "precondition");
        assert_eq!(run.count_pending(SENDER), 1, "precondition: the update is signed");
        run.set_reachability(|sender, receiver| MINORITY.contains(&sender) == MINORITY.contains(&receiver));
        run.apply_operations(&[Wipe, Restart], &[SENDER]);
        run.simulation.cancel_publication(lost);
        run.run_for(2 * TOTALITY_MS);
        let version = run.get_publication(0, saved).header.slot().seq.roster_version();
        assert_eq!(version, 1, "precondition: the saved update has the older roster version");
        run.pass_all_packets();
        run.run_for(2 * TOTALITY_MS);
        run.assert_publications(0..10, &[saved]);
        run.finish(&[]);
    });
}

/// With [`SENDER`], the members of [`run_until_update_is_pending`]. Three of the four are a quorum.
const HOLDER: usize = 0;
const VOTERS: [usize; 2] = [2, 3];

/// [`SENDER`] loses its disk with pending publication 0, which only [`HOLDER`] has stored, and signs publication 1 without a
/// quorum. With `is_retried`, it saves a retry of the lost update first. [`HOLDER`] and the first of [`VOTERS`] stay stopped.
fn run_until_update_is_pending(seed: u64, is_retried: bool) -> Run {
    let mut script = Script::new(4);
    script.arguments.seed = seed;
    let lost = script.add_publication(1000, SENDER, &[]);
    let mut run = script.start_run();
    run.run_until(999);
    run.apply_operations(&[Kill], &VOTERS);
    run.run_for(1000);
    run.apply_operations(&[Kill], &[HOLDER]);
    run.apply_operations(&[Wipe, Restart], &[SENDER]);
    if !is_retried {
        run.simulation.cancel_publication(lost);
    }
    run.apply_operations(&[Restart], &VOTERS);
    run.run_for(TOTALITY_MS * (1 + u64::from(is_retried)));
    assert!(run.is_ready(SENDER), "precondition: the sender recovers without the holder");
    run.apply_operations(&[Kill], &VOTERS[..1]);
    run.publish_update(SENDER);
    run.run_for(500);
    assert_eq!(run.count_pending(SENDER), 1, "precondition: the update is pending");
    run
}

fn delay_pending_update(run: &mut Run, duration_ms: u64) {
    run.drop_publications(&[], &[1]);
    run.run_for(duration_ms);
    run.pass_all_packets();
}

#[test]
fn lost_update_of_a_returning_holder_does_not_compete_with_a_pending_one() {
    check_cases((1..=32).flat_map(|seed| [(seed, 0), (seed, 2000)]), |(seed, delay_ms)| {
        let mut run = run_until_update_is_pending(seed, false);
        run.apply_operations(&[Restart], &[HOLDER, VOTERS[0]]);
        delay_pending_update(&mut run, delay_ms);
        run.run_for(2 * TOTALITY_MS);
        run.assert_publications(0..4, &[1]);
        run.assert_saved(HOLDER, &[1]);
        run.finish(&[]);
    });
}

#[test]
fn lost_update_of_a_returning_holder_fails_no_pending_one_after_a_restart() {
    check_cases(1..=32, |seed| {
        let mut run = run_until_update_is_pending(seed, true);
        let Some(Response::Pending(id)) = run.get_response(1) else { panic!("precondition: the client has the id") };
        run.apply_operations(&[Kill, Restart], &[SENDER]);
        run.apply_operations(&[Restart], &[HOLDER]);
        delay_pending_update(&mut run, TOTALITY_MS);
        assert!(run.is_ready(SENDER), "precondition: the sender has recovered");
        run.publish_update(SENDER);
        run.apply_operations(&[Restart], &VOTERS[..1]);
        run.run_for(2 * TOTALITY_MS);
        run.assert_publications(0..4, &[0, 1, 2]);
        assert_eq!(Id(run.get_publication(HOLDER, 1).header.origin().id.0), id);
        run.finish(&[]);
    });
}
