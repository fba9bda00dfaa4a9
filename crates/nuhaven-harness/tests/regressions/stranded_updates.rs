//! After the revocation of the other holders, only their sender can spread saved updates.

use nuhaven_harness::scenario::Operation::{
    self, Heal, Kill, Partition, Pause, Restart, Resume, Rollback, Snapshot, Wipe,
};
use nuhaven_harness::simulator::Packet;
use nuhaven_oracle::{Failure, Response};
use nuhaven_proto::engine::FailureCause;
use nuhaven_proto::types::Class;
use nuhaven_proto::wire;

use crate::script::{ABANDON_TIMEOUT_MS, Run, STALL_TIMEOUT_MS, Script, TOTALITY_MS, check_cases, contains_bytes};

const SENDER: usize = 0;
const LACKING: [usize; 4] = [1, 2, 3, 4];
const REVOKED: usize = 14;

/// [`LACKING`] miss the first 3 s, and then all other members except [`SENDER`] are revoked.
fn strand_first_updates(script: &Script) -> Run {
    let mut run = script.start_run();
    run.apply_operations(&[Partition], &LACKING);
    run.run_until(3000);
    revoke_holders(&mut run);
    assert!(run.get_time_ms() < 15_000 && run.list_publications(1).is_empty(), "precondition: node 1 has no update");
    run
}

fn revoke_holders(run: &mut Run) {
    run.apply_operations(&[Kill], &Vec::from_iter(5..15));
    run.revoke_members(5..15);
    run.apply_operations(&[Heal], &[]);
}

/// Runs until [`SENDER`] sends a carrier. No member gets the carriers of the `dropped` publications.
fn wait_for_carriers(run: &mut Run, dropped: &[u32]) {
    run.drop_carriers(&LACKING, dropped);
    let has_sent_carrier = |run: &mut Run| run.take_sent_messages().iter().any(|message| message.header().is_carrier());
    run.wait_until(STALL_TIMEOUT_MS + 2 * TOTALITY_MS, 10, has_sent_carrier);
}

fn restart_sender(run: &mut Run) {
    run.apply_operations(&[Kill, Restart], &[SENDER]);
}

#[test]
fn saved_updates_that_only_their_sender_holds_spread() {
    check_cases([false, true], |has_later_update| {
        let mut script = Script::new(15);
        let mut expected = vec![script.add_publication(0, SENDER, &[]), script.add_publication(1000, SENDER, &[0])];
        expected.extend(has_later_update.then(|| script.add_publication(15_000, SENDER, &[1])));
        let reply = script.add_publication(40_000, SENDER, &[0]);
        let mut run = strand_first_updates(&script);
        run.run_until(39_000);
        run.assert_publications([1], &expected);
        run.run_until(60_000);
        expected.push(reply);
        run.assert_publications(0..5, &expected);
        run.finish(&[2]);
    });
}

#[test]
fn reply_to_a_stranded_message_fails_unsigned_and_blocks_no_later_update() {
    let mut script = Script::new(15);
    let closure = script.add_publication(0, REVOKED, &[]);
    let reply = script.add_publication(20_000, SENDER, &[closure]);
    let later = script.add_publication(20_001, SENDER, &[]);
    let mut run = strand_first_updates(&script);
    run.run_until(31_000);
    assert_eq!(run.list_problem_kinds(SENDER), ["outbox_stalled"]);
    let expected_causes = [FailureCause::LostLink(run.get_publication(SENDER, closure).header.id())];
    run.run_until(20_000 + STALL_TIMEOUT_MS + TOTALITY_MS);
    run.assert_publications(LACKING, &[later]);
    assert_eq!(run.get_response(reply), Some(Response::Failed(Failure::UnknownLink)));
    assert_eq!(run.list_problem_kinds(SENDER), ["failed_updates"]);
    restart_sender(&mut run);
    assert_eq!(run.list_failure_causes(SENDER), expected_causes);
    run.finish(&[2]);
}

/// The cited message has too few holders, and its sender is revoked.
#[test]
fn sender_of_a_saved_reply_to_a_lost_message_fails_its_dependents_and_continues() {
    let mut script = Script::new(15);
    let [first, question] = [SENDER, REVOKED].map(|sender| script.add_publication(0, sender, &[]));
    let reply = script.add_publication(1000, SENDER, &[question]);
    let dependent = script.add_publication(90_000, SENDER, &[]);
    let mut run = strand_first_updates(&script);
    run.assert_saved(SENDER, &[first, reply]);
    run.run_until(80_000);
    run.assert_publications(LACKING, &[first]);
    restart_sender(&mut run);
    run.run_until(120_000);
    assert_eq!(run.list_problem_kinds(SENDER), ["outbox_stalled"]);
    run.run_until(80_000 + ABANDON_TIMEOUT_MS + 4 * TOTALITY_MS);
    let later = run.publish_update(SENDER);
    run.run_for(TOTALITY_MS);
    let is_failed = run.get_response(dependent) == Some(Response::Failed(Failure::UnknownLink));
    let expected = if is_failed { vec![first, later] } else { vec![first, dependent, later] };
    run.assert_publications(LACKING, &expected);
    run.finish(&[2]);
}

#[test]
fn reply_does_not_fail_while_the_holders_of_its_link_are_offline() {
    let mut script = Script::new(10);
    let expected = [script.add_publication(0, 1, &[]), script.add_publication(4000, SENDER, &[0])];
    let mut run = script.start_run();
    run.run_until(3000);
    run.apply_operations(&[Kill], &[6, 7, 8, 9]);
    run.apply_operations(&[Wipe, Restart], &[1, 2, 3, 4, 5]);
    run.run_until(2 * STALL_TIMEOUT_MS);
    assert_eq!(run.list_failure_causes(SENDER), []);
    run.apply_operations(&[Restart], &[6, 7, 8, 9]);
    run.run_for(4 * TOTALITY_MS);
    run.assert_publications(0..10, &expected);
    run.finish(&[1, 2]);
}

#[test]
fn sender_waits_for_the_offline_holders_of_a_prior_that_it_has_pruned() {
    let mut script = Script::new(10).with_retention(5000, &[1, 2, 3, 4, 5, 6, 7, 8, 9]);
    let expected = [0, 20_000].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
    let mut run = script.start_run();
    run.run_until(15_000);
    run.apply_operations(&[Kill], &[7, 8, 9]);
    run.apply_operations(&[Wipe, Restart], &[1, 2, 3, 4, 5, 6]);
    run.run_until(60_000);
    assert!(run.is_ready(1), "precondition: a quorum votes without the first update");
    run.apply_operations(&[Restart], &[7, 8, 9]);
    run.run_for(4 * TOTALITY_MS);
    run.assert_publications(0..10, &expected);
    run.finish(&[1, 2]);
}

/// The sender carries two stranded updates, and `interrupt` runs up to 400 ms later. Until then, the network drops the second.
#[track_caller]
fn check_interrupted_carriers(interrupt: impl Fn(&mut Run)) {
    let cases = (0..500).step_by(100).flat_map(|delay_ms| [(delay_ms, false), (delay_ms, true)]);
    check_cases(cases, |(delay_ms, has_later_update)| {
        let mut script = Script::new(15);
        let mut expected = Vec::from([0, 1000].map(|at_ms| script.add_publication(at_ms, SENDER, &[])));
        expected.extend(has_later_update.then(|| script.add_publication(20_000, SENDER, &[])));
        let mut run = strand_first_updates(&script);
        wait_for_carriers(&mut run, &expected[1..2]);
        run.run_for(delay_ms);
        interrupt(&mut run);
        run.pass_all_packets();
        run.run_for(90_000);
        run.assert_publications(0..5, &expected);
        run.finish(&[2]);
    });
}

#[test]
fn stranded_updates_spread_after_a_roster_change_between_their_carriers() {
    check_interrupted_carriers(|run| run.change_roster(SENDER));
}

#[test]
fn stranded_updates_spread_after_a_restart_between_their_carriers() {
    check_interrupted_carriers(restart_sender);
}

/// No carrier is delivered until the recovery is complete, because the other members reach only the sender.
#[test]
fn stranded_updates_spread_after_a_restart_before_their_first_carrier_is_delivered() {
    check_interrupted_carriers(|run| {
        let payload = run.simulation.scenario().generate_payload(1);
        run.drop_packets(&LACKING, move |packet| {
            (packet.sender.index() != SENDER && packet.receiver.index() != SENDER) || contains_bytes(packet, &payload)
        });
        restart_sender(run);
        run.run_for(2 * TOTALITY_MS);
    });
}

#[test]
fn stranded_updates_spread_after_a_roster_change_and_a_restart_between_their_carriers() {
    check_interrupted_carriers(|run| {
        run.change_roster(SENDER);
        run.run_for(1000);
        restart_sender(run);
    });
}

/// After the pause, the answers to the sender's queries arrive before the merged frames.
#[test]
fn stranded_update_spreads_after_a_pause_of_its_sender() {
    let mut script = Script::new(15);
    let stranded = script.add_publication(0, SENDER, &[]);
    let mut run = strand_first_updates(&script);
    run.drop_publications(&LACKING, &[stranded]);
    run.run_for(TOTALITY_MS);
    run.apply_operations(&[Pause], &[SENDER]);
    run.drop_packets(&LACKING, |packet| packet.receiver.index() == SENDER);
    let other = run.publish_update(2);
    run.run_for(2 * TOTALITY_MS);
    let is_merged_frame = |packet: &Packet| {
        packet.class == Class::Control
            && matches!(wire::Packet::decode(&packet.bytes), Some(wire::Packet::MergedFrame(_)))
    };
    run.drop_packets(&[SENDER], is_merged_frame);
    run.apply_operations(&[Resume], &[SENDER]);
    run.run_for(TOTALITY_MS);
    run.pass_all_packets();
    run.run_for(8 * TOTALITY_MS);
    run.assert_publications(LACKING, &[other, stranded]);
    run.finish(&[2]);
}

#[test]
fn reply_cites_a_stranded_update_whose_first_carrier_is_lost() {
    let mut script = Script::new(15);
    let expected = [script.add_publication(0, SENDER, &[]), script.add_publication(60_000, SENDER, &[0])];
    let mut run = strand_first_updates(&script);
    wait_for_carriers(&mut run, &expected[..1]);
    run.change_roster(SENDER);
    run.run_for(1000);
    run.pass_all_packets();
    run.run_until(90_000);
    run.assert_publications(0..5, &expected);
    run.finish(&[2]);
}

/// The sender saves publication 0 in one term and publications 1 and 2 in the next, and its backup has all three.
#[test]
fn stranded_updates_spread_after_a_restore_during_their_carriers() {
    let later_times = [None, Some(39_000), Some(50_000), Some(70_000)];
    let cases = [&[][..], &[2]].into_iter().flat_map(|dropped| later_times.map(|at_ms| (dropped, at_ms)));
    check_cases(cases, |(dropped, later_at_ms)| {
        let mut script = Script::new(15);
        let publication_times = [0, 6000, 7000].into_iter().chain(later_at_ms);
        let expected = Vec::from_iter(publication_times.map(|at_ms| script.add_publication(at_ms, SENDER, &[])));
        let mut run = script.start_run();
        run.apply_operations(&[Partition], &LACKING);
        run.run_until(2000);
        restart_sender(&mut run);
        run.run_until(9000);
        assert_eq!(run.list_publications(SENDER), [0, 1, 2], "precondition: the updates are saved");
        run.apply_operations(&[Snapshot, Restart], &[SENDER]);
        run.run_until(14_000);
        revoke_holders(&mut run);
        wait_for_carriers(&mut run, dropped);
        run.run_for(2000);
        run.apply_operations(&[Rollback, Restart], &[SENDER]);
        run.pass_all_packets();
        run.run_for(STALL_TIMEOUT_MS + 6 * TOTALITY_MS);
        run.assert_publications(0..5, &expected);
        run.finish(&[1, 2]);
    });
}

/// Only the sender holds a thread of 30 saved updates, which spans two terms if `operations` restart it. `interrupt` runs
/// while their carriers are pending.
#[track_caller]
fn check_stranded_thread(interrupt: impl Fn(&mut Run)) {
    check_cases([&[][..], &[Kill, Restart]], |operations: &[Operation]| {
        let mut script = Script::new(15);
        let mut expected = Vec::from([0, 2100].map(|at_ms| script.add_publication(at_ms, SENDER, &[])));
        expected.extend((1..30).map(|index| script.add_publication(6000, SENDER, &[index])));
        let mut run = script.start_run();
        run.run_until(2000);
        run.apply_operations(&[Partition], &LACKING);
        run.run_until(4000);
        run.apply_operations(operations, &[SENDER]);
        run.run_until(30_000);
        assert_eq!(run.list_publications(SENDER), expected, "precondition: the thread is saved");
        revoke_holders(&mut run);
        wait_for_carriers(&mut run, &expected[1..2]);
        run.run_for(1000);
        interrupt(&mut run);
        run.run_for(TOTALITY_MS);
        run.pass_all_packets();
        expected.push(run.publish_update(SENDER));
        run.run_for(60_000 - TOTALITY_MS);
        run.assert_publications(0..5, &expected);
        run.finish(&[2]);
    });
}

#[test]
fn restart_during_the_carriers_of_a_stranded_thread_costs_no_timeout() {
    check_stranded_thread(restart_sender);
}

#[test]
fn roster_change_during_the_carriers_of_a_stranded_thread_costs_no_timeout() {
    check_stranded_thread(|run| run.change_roster(SENDER));
}
