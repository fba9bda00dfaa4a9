//! The order of a sender's saved updates across a disk loss.

use nuhaven_harness::scenario::Operation::{self, Kill, Restart, Rollback, Snapshot, Wipe};
use nuhaven_harness::simulator::Action;
use nuhaven_proto::engine::PublishState;
use nuhaven_proto::message::{Content, Draft};
use nuhaven_proto::storage::FailureCause;
use nuhaven_proto::types::{Class, KeyHash, MessageRef, Seq, Slot};

use crate::script::{Run, Script, TOTALITY_MS, get_publication_index};
use crate::stranded_replies::HOLDER_TIMEOUT_MS;

const SENDER: usize = 1;

/// Returns a run in which only [`SENDER`] has delivered publication 0, and the others cannot reach each other.
/// `isolated_nodes` have received nothing about it.
fn save_at_sender_only(script: &Script, isolated_nodes: &'static [usize]) -> Run {
    let runs = (1100..1700).step_by(10).filter_map(|partition_ms| {
        let mut run = script.start_run();
        run.run_until(1000);
        run.set_reachability(|_, receiver| !isolated_nodes.contains(&receiver));
        run.run_until(partition_ms);
        run.set_reachability(|sender, receiver| {
            (sender == SENDER || receiver == SENDER) && !isolated_nodes.contains(&receiver)
        });
        run.run_until(2000);
        let holders = run.list_honest_nodes().into_iter().filter(|&node| !run.list_publications(node).is_empty());
        holders.eq([SENDER]).then_some(run)
    });
    runs.into_iter().next().expect("precondition: only the sender delivers its update")
}

#[test]
fn saved_update_that_no_other_node_has_delivered_precedes_the_first_one_after_a_disk_loss() {
    for seed in 1..=4 {
        let mut script = Script::new(10);
        script.arguments.seed = seed;
        let expected = [1000, 2100].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
        let mut run = save_at_sender_only(&script, &[]);
        let saved = run.get_publication(SENDER, expected[0]).header.reference();
        run.apply_operations(&[Wipe, Restart], &[SENDER]);
        // The saved message takes longer to reach its sender than the recovery waits for a single member.
        run.simulation.set_packet_filter(Some(Box::new(|packet| {
            packet.sender.index() == SENDER || (packet.receiver.index() == SENDER && packet.class != Class::Pull)
        })));
        run.run_for(TOTALITY_MS);
        run.simulation.set_packet_filter(None);
        run.run_for(2 * TOTALITY_MS);
        for node in run.list_honest_nodes() {
            assert_eq!(run.list_publications(node), expected, "seed {seed}, node {node}");
            assert_eq!(run.get_publication(node, expected[1]).header.prev(), Some(saved), "seed {seed}, node {node}");
        }
    }
}

/// Six other members commit an update, and [`SENDER`] saves it and loses its disk. Three of the six become unreachable,
/// `denying_nodes` deny their votes, and no member serves the update for `pull_outage_ms`. Returns whether a node
/// delivers it `late` or after the next one.
fn is_saved_update_overtaken(denying_nodes: &[usize], pull_outage_ms: u64) -> bool {
    const UNREACHABLE_VOTERS: [usize; 3] = [5, 6, 7];
    let mut script = Script::new(10);
    let expected = [1000, 2100].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
    let mut run = save_at_sender_only(&script, &[0, 2, 3]);
    // A member with an empty disk sends the same state as one that denies its votes.
    run.apply_operations(&[Wipe, Restart], &[denying_nodes, &[SENDER]].concat());
    for (are_pulls_dropped, duration_ms) in [(true, pull_outage_ms), (false, TOTALITY_MS)] {
        run.simulation.set_packet_filter(Some(Box::new(move |packet| {
            let [sender, receiver] = [packet.sender, packet.receiver].map(|member| member.index());
            let is_dropped = are_pulls_dropped && packet.class == Class::Pull && sender != SENDER;
            !is_dropped && !UNREACHABLE_VOTERS.contains(&sender) && !UNREACHABLE_VOTERS.contains(&receiver)
        })));
        run.run_for(duration_ms);
    }
    run.simulation.set_packet_filter(None);
    run.run_for(2 * TOTALITY_MS);
    run.list_honest_nodes().into_iter().any(|node| {
        let [saved, _] = expected.map(|publication| run.get_publication(node, publication));
        saved.notes.is_late || run.list_publications(node) != expected
    })
}

#[test]
fn saved_update_precedes_the_next_one_after_a_disk_loss_while_half_of_its_voters_are_unreachable() {
    for pull_outage_ms in [2000, 5000, 100_000] {
        assert!(!is_saved_update_overtaken(&[], pull_outage_ms), "pull_outage_ms {pull_outage_ms}");
    }
}

/// [`SENDER`] loses its disk, and fetches a saved update that cannot be decided until `outage_end_ms`. The roster changes
/// at `change_ms`. With `keeps_quorum`, a quorum answers the sender throughout. `apply_fault` runs at the end of that
/// outage. The updates are publications 0 and 1. Returns the run and the saved message.
fn run_with_undecided_update(
    change_ms: u64,
    outage_end_ms: u64,
    keeps_quorum: bool,
    apply_fault: impl FnOnce(&mut Run),
) -> (Run, MessageRef) {
    let mut script = Script::new(10);
    let expected = [1000, 15_000].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
    let mut run = save_at_sender_only(&script, &[0, 2, 3]);
    let saved = run.get_publication(SENDER, expected[0]).header.reference();
    run.apply_operations(&[Wipe, Restart], &[SENDER]);
    run.apply_operations(&[Kill], &[5, 6, 7]);
    run.set_reachability(|sender, receiver| sender == SENDER || receiver == SENDER);
    run.run_until(change_ms);
    run.simulation.apply_action(&Action::ChangeMembers { added_count: 0, revoked_nodes: Vec::new() });
    run.simulation.apply_action(&Action::SpreadRoster);
    run.run_until(30_000);
    let stopped_nodes = if keeps_quorum { &[][..] } else { &[0] };
    run.apply_operations(&[Kill], stopped_nodes);
    run.run_until(outage_end_ms);
    assert!(run.list_publications(SENDER).is_empty(), "precondition: the saved update is undecided");
    assert_eq!(run.simulation.get_engine(SENDER).list_pending().len(), 1, "precondition: the next update is pending");
    apply_fault(&mut run);
    run.simulation.set_packet_filter(None);
    run.apply_operations(&[Restart], &[stopped_nodes, &[5, 6, 7]].concat());
    run.run_for(4 * TOTALITY_MS);
    (run, saved)
}

/// Returns whether the next update of [`run_with_undecided_update`] follows the saved message.
fn follows_undecided_update(change_ms: u64, outage_end_ms: u64, keeps_quorum: bool) -> bool {
    let (run, saved) = run_with_undecided_update(change_ms, outage_end_ms, keeps_quorum, |_| ());
    (0..10).all(|node| run.list_publications(node) == [0, 1]) && run.get_publication(0, 1).header.prev() == Some(saved)
}

/// Like [`follows_undecided_update`], for any copy of the saved update, after the sender's wait for it has timed out.
fn follows_overdue_update(apply_fault: impl FnOnce(&mut Run)) -> bool {
    let (run, _) = run_with_undecided_update(2000, HOLDER_TIMEOUT_MS + 30_000, true, apply_fault);
    let prev = run.get_publication(0, 1).header.prev().and_then(|prev| run.find_delivery(0, prev.id));
    (0..10).all(|node| run.list_publications(node) == [0, 1] && !run.get_publication(node, 0).notes.is_late)
        && prev.and_then(get_publication_index) == Some(0)
}

#[test]
fn next_update_follows_a_committed_one_after_a_disk_loss_and_a_roster_change() {
    let cases = [(2000, 30_000), (12_000, 30_000), (20_000, 30_000), (2000, HOLDER_TIMEOUT_MS + 30_000)];
    let failed_cases =
        cases.into_iter().filter(|&(change_ms, end_ms)| !follows_undecided_update(change_ms, end_ms, false));
    assert_eq!(Vec::from_iter(failed_cases), [], "pairs of change_ms and outage_end_ms");
}

/// [`SENDER`] loses its disk after it has saved two updates, of which no other node has delivered the second, and
/// has sent a copy of only the first. It restores the copy and the undecided original.
#[test]
fn next_update_follows_committed_ones_while_a_restored_copy_of_the_first_is_pending() {
    let mut script = Script::new(10);
    let [first, second, next] = [0, 1000, 15_000].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
    script.arguments.seed = 3;
    // Nodes 0, 2 and 3 cast no vote for the second update.
    let mut runs = (1000..1700).step_by(5).filter_map(|partition_ms| {
        let mut run = script.start_run();
        run.run_until(1000);
        run.set_reachability(|_, receiver| ![0, 2, 3].contains(&receiver));
        run.run_until(partition_ms);
        run.set_reachability(|sender, receiver| receiver == SENDER || (sender == SENDER && receiver > 3));
        run.run_until(2000);
        let holders = (0..10).filter(|&node| run.list_publications(node).contains(&second));
        holders.eq([SENDER]).then_some(run)
    });
    let mut run = runs.next().expect("precondition: only the sender delivers the second update");
    run.set_reachability(|sender, receiver| sender == SENDER || receiver == SENDER);
    let [header, last_saved] = [first, second].map(|index| run.get_publication(SENDER, index).header.clone());
    run.simulation.apply_action(&Action::ChangeMembers { added_count: 0, revoked_nodes: Vec::new() });
    run.simulation.apply_action(&Action::SpreadRoster);
    run.run_until(4000);
    let (content_type, payload) = (header.content_type().into(), run.simulation.scenario().generate_payload(first));
    let copy = run.inject_draft(Draft {
        slot: Slot { seq: Seq::new(2, header.slot().seq.incarnation() + 1, 0), ..header.slot() },
        timestamp_micros: header.timestamp_micros(),
        content: Content { content_type, key_hash: header.key_hash(), payload, ..Content::default() },
        ..Draft::default()
    });
    run.run_until(5000);
    run.apply_operations(&[Kill], &[5, 6, 7]);
    run.apply_operations(&[Wipe, Restart], &[SENDER]);
    run.run_until(16_000);
    assert!(!run.list_publications(SENDER).contains(&second), "precondition: the second update is undecided");
    assert!(run.find_delivery(SENDER, copy.id).is_none(), "precondition: the copy is undelivered");
    assert_eq!(run.simulation.get_engine(SENDER).list_pending().len(), 1, "precondition: the next update is pending");
    run.simulation.set_packet_filter(None);
    run.apply_operations(&[Restart], &[5, 6, 7]);
    run.run_for(4 * TOTALITY_MS);
    assert_eq!(run.get_publication(0, next).header.prev(), Some(last_saved.reference()));
}

#[test]
fn next_update_follows_a_saved_one_that_a_quorum_leaves_undecided() {
    assert!(follows_undecided_update(2000, HOLDER_TIMEOUT_MS / 2, true), "the sender does not wait for the original");
    assert!(follows_overdue_update(|_| ()), "the sender has no copy");
    assert!(
        follows_overdue_update(|run| run.apply_operations(&[Kill, Restart], &[SENDER])),
        "a restart drops the copy"
    );
}

fn rotate_key_and_wait(run: &mut Run) {
    rotate_sender_key(run);
    run.run_for(3 * TOTALITY_MS);
}

/// The sender cannot tell its lost update from one that was signed with a stolen key.
#[test]
fn new_key_does_not_sign_the_copy_of_an_undecided_update() {
    let (run, _) = run_with_undecided_update(2000, HOLDER_TIMEOUT_MS + 30_000, true, rotate_key_and_wait);
    let version = run.simulation.roster().roster().version;
    let with_new_key = run.iter_deliveries(0).filter(|delivery| delivery.header.slot().seq.roster_version() == version);
    assert_eq!(Vec::from_iter(with_new_key.map(get_publication_index)), [Some(1)]);
}

#[test]
#[should_panic(expected = "known issue U30")]
fn known_issue_u30_second_roster_change_drops_the_copy_of_an_undecided_update() {
    let is_ordered = follows_overdue_update(|run| {
        run.simulation.apply_action(&Action::ChangeMembers { added_count: 0, revoked_nodes: Vec::new() });
        run.simulation.apply_action(&Action::SpreadRoster);
        run.run_for(TOTALITY_MS);
    });
    assert!(is_ordered, "known issue U30");
}

#[test]
#[should_panic(expected = "known issue U30")]
fn known_issue_u30_new_key_drops_the_copy_of_an_undecided_update() {
    assert!(follows_overdue_update(rotate_key_and_wait), "known issue U30");
}

/// Nodes 0 to 4 of 7 deliver the first `saved_count` updates, between which [`SENDER`] restarts. Then it loses its disk, and
/// `change_roster` runs. Of the other holders, node 0 keeps running, `offline_nodes` stop, and the rest lose their
/// disks. Returns the run at 30 s, after the next update is published.
fn recover_with_one_report(saved_count: u64, offline_nodes: &[usize], change_roster: fn(&mut Run)) -> Run {
    let mut script = Script::new(7);
    for at_ms in (0..saved_count).map(|index| 1000 + 2000 * index).chain([20_000]) {
        script.add_publication(at_ms, SENDER, &[]);
    }
    let mut run = script.start_run();
    run.apply_operations(&[Kill], &[5, 6]);
    for restart_ms in [4500, 6500] {
        run.run_until(restart_ms);
        run.apply_operations(&[Kill, Restart], &[SENDER]);
    }
    run.run_until(10_000);
    assert_eq!(run.list_publications(4).len() as u64, saved_count, "precondition: the updates are delivered");
    run.apply_operations(&[Kill], offline_nodes);
    let wiped_nodes = Vec::from_iter((1..5).filter(|node| !offline_nodes.contains(node)));
    run.apply_operations(&[Wipe, Restart], &wiped_nodes);
    run.apply_operations(&[Restart], &[5, 6]);
    change_roster(&mut run);
    run.run_until(30_000);
    assert!(run.list_publications(5).iter().all(|&index| u64::from(index) == saved_count), "precondition: one report");
    run
}

fn raise_roster_version(run: &mut Run) {
    run.add_members(0);
    run.simulation.apply_action(&Action::SpreadRoster);
}

fn rotate_sender_key(run: &mut Run) {
    run.simulation.apply_action(&Action::RotateKey { node: SENDER });
    run.simulation.apply_action(&Action::SpreadRoster);
}

/// Restarts `offline_nodes`, and returns whether every node delivers `update_count` updates in order.
fn is_ordered_after_restart(run: &mut Run, offline_nodes: &[usize], update_count: u32) -> bool {
    run.apply_operations(&[Restart], offline_nodes);
    run.run_for(2 * TOTALITY_MS);
    (0..7).all(|node| run.list_publications(node) == Vec::from_iter(0..update_count))
}

#[test]
fn next_update_follows_saved_ones_that_one_member_reports_after_a_disk_loss_and_a_roster_change() {
    for (saved_count, offline_nodes) in [(1, &[4][..]), (4, &[4]), (1, &[3, 4]), (4, &[3, 4])] {
        for disturbance in ["none", "restart", "disk loss", "roster change"] {
            let case = format!("saved_count {saved_count}, offline_nodes {offline_nodes:?}, disturbance {disturbance}");
            let mut run = recover_with_one_report(saved_count, offline_nodes, raise_roster_version);
            match disturbance {
                "restart" => run.apply_operations(&[Kill, Restart], &[SENDER]),
                "disk loss" => run.apply_operations(&[Wipe, Restart], &[SENDER]),
                "roster change" => raise_roster_version(&mut run),
                _ => {}
            }
            run.run_for(6 * TOTALITY_MS);
            let saved_id = run.get_publication(0, 0).header.id();
            assert!(run.is_ready(SENDER), "{case}");
            assert!(run.simulation.get_engine(SENDER).find_pending(saved_id).is_some(), "{case}");
            assert!(is_ordered_after_restart(&mut run, offline_nodes, saved_count as u32 + 1), "{case}");
        }
    }
}

/// The sender cannot tell the only remaining holder from a liar that reports an abandoned or forged message.
#[test]
fn unconfirmed_report_delays_the_next_update_once_and_gets_no_copy() {
    let mut run = recover_with_one_report(1, &[4], raise_roster_version);
    assert!(run.is_ready(SENDER));
    run.run_for(HOLDER_TIMEOUT_MS + TOTALITY_MS);
    assert_eq!(run.list_publications(5), [1]);
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    run.run_for(TOTALITY_MS);
    let next = publish_text(&mut run, "next");
    run.run_for(TOTALITY_MS);
    assert!(run.find_delivery(5, next.id).is_some(), "the sender waits again");
    assert_eq!(run.iter_deliveries(5).count(), 2);
}

#[test]
fn report_of_a_message_with_a_replaced_key_does_not_delay_the_next_update() {
    let run = recover_with_one_report(1, &[4], rotate_sender_key);
    assert_eq!(run.list_publications(5), [1]);
}

#[test]
#[should_panic(expected = "known issue U59")]
fn known_issue_u59_late_after_a_key_rotation_if_one_member_reports_the_saved_update() {
    let mut run = recover_with_one_report(1, &[4], rotate_sender_key);
    assert!(is_ordered_after_restart(&mut run, &[4], 2), "known issue U59");
}

#[test]
#[should_panic(expected = "known issue U59")]
fn known_issue_u59_late_if_the_second_holder_returns_after_the_timeout() {
    let mut run = recover_with_one_report(1, &[4], raise_roster_version);
    run.run_for(HOLDER_TIMEOUT_MS + TOTALITY_MS);
    assert!(is_ordered_after_restart(&mut run, &[4], 2), "known issue U59");
}

#[test]
#[should_panic(expected = "known issue U59")]
fn known_issue_u59_late_if_the_only_reachable_holder_serves_the_saved_update_after_the_recovery() {
    let mut run = recover_with_one_report(1, &[4], |run| {
        raise_roster_version(run);
        run.simulation.set_packet_filter(Some(Box::new(|packet| packet.class != Class::Pull)));
        run.run_for(TOTALITY_MS);
        run.simulation.set_packet_filter(None);
    });
    assert!(is_ordered_after_restart(&mut run, &[4], 2), "known issue U59");
}

/// Nodes 2 to 4 vote for an update without its payload. Then [`SENDER`] loses its disk, and all holders are revoked.
#[test]
fn recovery_ends_if_no_member_holds_a_committed_own_message() {
    const HOLDERS: [usize; 6] = [0, 5, 6, 7, 8, 9];
    let mut script = Script::new(10);
    let [lost, next] = [1000, 20_000].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
    let mut run = script.start_run();
    let payload = run.simulation.scenario().generate_payload(lost);
    run.simulation.set_packet_filter(Some(Box::new(move |packet| {
        !(2..5).contains(&packet.receiver.index()) || memchr::memmem::find(&packet.bytes, &payload).is_none()
    })));
    run.run_until(10_000);
    assert_eq!(run.list_publications(SENDER), [lost], "precondition: the update is saved");
    run.apply_operations(&[Kill], &HOLDERS);
    run.simulation.apply_action(&Action::ChangeMembers { added_count: 0, revoked_nodes: HOLDERS.to_vec() });
    (1..5).for_each(|node| run.simulation.apply_action(&Action::ApplyRoster { node }));
    run.apply_operations(&[Wipe, Restart], &[SENDER]);
    run.run_for(HOLDER_TIMEOUT_MS - TOTALITY_MS);
    assert!(!run.is_ready(SENDER), "precondition: the recovery waits for a holder");
    run.run_for(12 * TOTALITY_MS);
    assert_eq!(run.list_publications(2), [next]);
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    run.run_for(4 * TOTALITY_MS);
    assert!(run.is_ready(SENDER), "the next recovery waits again");
}

#[test]
fn saved_update_precedes_the_next_one_after_a_disk_loss_while_one_voter_admits_its_commit_vote() {
    for pull_outage_ms in [2000, 100_000] {
        assert!(!is_saved_update_overtaken(&[8, 9], pull_outage_ms), "pull_outage_ms {pull_outage_ms}");
    }
}

#[test]
#[should_panic(expected = "known issue U5")]
fn known_issue_u5_late_if_every_reachable_voter_denies_its_commit_vote() {
    assert!(!is_saved_update_overtaken(&[4, 8, 9], 2000), "known issue U5: the saved update is late");
}

/// A lost message of [`SENDER`] with a higher incarnation spreads after a saved update, and reaches the sender only after
/// `operations`. Returns whether the next update follows the saved one.
fn follows_saved_update_after_lost_message(operations: &[Operation]) -> bool {
    let mut script = Script::new(10);
    let [closed, open] = [0, 15_000].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
    let mut run = script.start_run();
    run.run_for(TOTALITY_MS);
    let saved = run.get_publication(0, closed).header.reference();
    run.set_reachability(|_, receiver| receiver != SENDER);
    let lost = run.inject_message(SENDER, saved.slot.seq.incarnation() + 72_000, Default::default());
    run.run_for(TOTALITY_MS);
    assert!(run.find_delivery(0, lost.id).is_some(), "precondition: the lost message is delivered");
    run.apply_operations(operations, &[SENDER]);
    run.set_reachability(|_, _| true);
    run.run_for(2 * TOTALITY_MS);
    run.get_publication(0, open).header.prev() == Some(saved)
}

#[test]
#[should_panic(expected = "known issue U13")]
fn known_issue_u13_lost_message_that_reaches_its_sender_after_a_restart_separates_saved_updates() {
    assert!(follows_saved_update_after_lost_message(&[Kill, Restart]), "known issue U13");
}

#[test]
#[should_panic(expected = "known issue U13")]
fn known_issue_u13_lost_message_separates_saved_updates_after_a_second_disk_loss() {
    assert!(follows_saved_update_after_lost_message(&[]), "precondition: a running sender keeps the order");
    assert!(follows_saved_update_after_lost_message(&[Wipe, Restart]), "known issue U13");
}

/// The restored log equals that of U13 after a restart, but saved updates have since followed the lost message.
#[test]
fn restored_backup_does_not_fork_below_the_successors_of_a_lost_message() {
    let mut script = Script::new(10);
    let [closed, open, last] = [0, 15_000, 25_000].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
    let mut run = script.start_run();
    run.run_for(TOTALITY_MS);
    let saved = run.get_publication(0, closed).header.slot();
    run.apply_operations(&[Snapshot, Restart], &[SENDER]);
    run.inject_message(SENDER, saved.seq.incarnation() + 72_000, Default::default());
    run.run_until(10_000);
    run.apply_operations(&[Wipe, Restart], &[SENDER]);
    run.run_until(20_000);
    run.apply_operations(&[Wipe, Rollback, Restart], &[SENDER]);
    run.run_until(30_000);
    assert_eq!(run.get_publication(0, last).header.prev(), Some(run.get_publication(0, open).header.reference()));
}

#[test]
fn message_that_is_lost_with_a_newer_roster_does_not_follow_a_saved_update_unmarked() {
    const MINORITY: [usize; 3] = [2, 3, 4];
    for seed in 1..=4 {
        let mut script = Script::new(10);
        script.arguments.seed = seed;
        let publication = script.add_publication(6000, SENDER, &[]);
        let mut run = script.start_run();
        run.run_until(1000);
        let is_with_sender = |node| node == SENDER || MINORITY.contains(&node);
        run.set_reachability(move |sender, receiver| is_with_sender(sender) == is_with_sender(receiver));
        run.simulation.apply_action(&Action::ChangeMembers { added_count: 0, revoked_nodes: Vec::new() });
        for node in (0..10).filter(|&node| is_with_sender(node)) {
            run.simulation.apply_action(&Action::ApplyRoster { node });
        }
        let lost = run.simulation.get_engine(SENDER).publish(Default::default(), Default::default()).unwrap().reference;
        run.run_until(5000);
        run.set_reachability(|sender, receiver| MINORITY.contains(&sender) == MINORITY.contains(&receiver));
        run.apply_operations(&[Wipe, Restart], &[SENDER]);
        run.run_for(2 * TOTALITY_MS);
        let versions =
            [run.get_publication(0, publication).header.slot(), lost.slot].map(|slot| slot.seq.roster_version());
        assert_eq!(versions, [1, 2], "precondition: the saved update has the older roster version");
        run.set_reachability(|_, _| true);
        run.run_for(2 * TOTALITY_MS);
        assert!(run.find_delivery(0, lost.id).is_none_or(|delivery| delivery.notes.is_late), "seed {seed}");
    }
}

#[test]
fn recovering_sender_finds_its_pending_update_until_the_delivery_is_durable() {
    let mut run = Script::new(10).start_run();
    run.set_reachability(|_, receiver| receiver != SENDER);
    let id = run.simulation.get_engine(SENDER).publish(Default::default(), Default::default()).unwrap().reference.id;
    run.run_for(TOTALITY_MS);
    assert!(run.find_delivery(0, id).is_some(), "precondition: the others have delivered the update");
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    run.set_reachability(|_, _| true);
    while run.find_delivery(SENDER, id).is_none() {
        assert!(!run.is_ready(SENDER), "precondition: the recovery delivers the update");
        let state = run.simulation.get_engine(SENDER).find_pending(id).map(|(_, state)| state);
        assert_eq!(state, Some(PublishState::Pending), "time_ms {}", run.get_time_ms());
        run.run_for(1);
    }
}

fn publish_text(run: &mut Run, text: &'static str) -> MessageRef {
    let content = Content { payload: text.into(), key_hash: KeyHash::from_key(text.as_bytes()), ..Content::default() };
    run.simulation.get_engine(SENDER).publish(Default::default(), content).unwrap().reference
}

#[test]
fn pending_update_of_a_backup_fails_after_a_recovery_that_outlasts_the_discard_timeout() {
    const OFFLINE_NODE: usize = 9;
    for is_recovery_interrupted in [false, true] {
        let mut script = Script::new(10).with_retention(150_000, &[]);
        script.add_publication(10_000, 0, &[]);
        let mut run = script.start_run();
        run.set_reachability(|sender, _| sender != SENDER);
        let closed = publish_text(&mut run, "closed");
        run.run_for(1000);
        run.apply_operations(&[Snapshot, Wipe], &[SENDER]);
        // The new roster version gives "open" the higher `seq`.
        run.simulation.apply_action(&Action::ChangeMembers { added_count: 0, revoked_nodes: Vec::new() });
        run.simulation.apply_action(&Action::SpreadRoster);
        run.set_reachability(|_, _| true);
        run.apply_operations(&[Restart], &[SENDER]);
        run.run_until(200_000);
        let open = publish_text(&mut run, "open");
        run.run_for(TOTALITY_MS);
        assert!(open.slot > closed.slot, "precondition: the newer update supersedes the pending one");
        // The search for the pruned publication of node 0 waits for the offline member.
        run.apply_operations(&[Kill], &[OFFLINE_NODE]);
        run.apply_operations(&[Wipe, Rollback, Restart], &[SENDER]);
        run.run_for(45_000);
        assert!(!run.is_ready(SENDER), "precondition: the recovery takes over 45 s");
        if is_recovery_interrupted {
            run.apply_operations(&[Kill, Restart], &[SENDER]);
        }
        run.run_for(70_000);
        for restart_count in 0..2 {
            let context = format!("is_recovery_interrupted {is_recovery_interrupted}, restart_count {restart_count}");
            assert!(run.is_ready(SENDER), "{context}");
            let references = run.iter_deliveries(0).map(|delivery| delivery.header.reference());
            assert_eq!(
                Vec::from_iter(references.filter(|new| new.slot.sender == open.slot.sender)),
                [open],
                "{context}"
            );
            let engine = run.simulation.get_engine(SENDER);
            let failures = Vec::from_iter(engine.list_failed().iter().map(|update| (update.reference, update.cause)));
            assert_eq!(failures, [(closed, FailureCause::Overtaken)], "{context}");
            assert!(engine.read_failed(closed.id).is_some(), "the failed update is unreadable: {context}");
            run.apply_operations(&[Kill, Restart], &[SENDER]);
            run.run_for(TOTALITY_MS);
        }
    }
}

/// The lost message is older than the pending update, but reaches [`SENDER`] only after a restart.
#[test]
#[should_panic(expected = "known issue U26")]
fn known_issue_u26_older_lost_message_fails_a_pending_update_after_a_restart() {
    let mut run = Script::new(10).start_run();
    run.run_until(1000);
    let drop_update = |run: &mut Run, is_sender_reachable: bool| {
        run.simulation.set_packet_filter(Some(Box::new(move |packet| {
            (is_sender_reachable || packet.receiver.index() != SENDER)
                && memchr::memmem::find(&packet.bytes, b"Route 9 is open").is_none()
        })));
    };
    drop_update(&mut run, false);
    let pending = publish_text(&mut run, "Route 9 is open");
    let lost = run.inject_message(SENDER, pending.slot.seq.incarnation() - 72_000, Content::default());
    run.run_for(TOTALITY_MS);
    assert!(run.find_delivery(0, lost.id).is_some(), "precondition: the lost message is delivered");
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    drop_update(&mut run, true);
    run.run_for(2 * TOTALITY_MS);
    run.simulation.set_packet_filter(None);
    let failures = Vec::from_iter(run.simulation.get_engine(SENDER).list_failed().iter().map(|update| update.cause));
    publish_text(&mut run, "Route 9 is open");
    run.run_for(TOTALITY_MS);
    assert_eq!(run.iter_deliveries(0).count(), 2, "precondition: a retry is delivered once");
    assert_eq!(failures, [], "known issue U26");
}

/// With [`SENDER`], the members of [`run_until_update_is_pending`]. Three of the four are a quorum.
const HOLDER: usize = 0;
const VOTERS: [usize; 2] = [2, 3];

/// [`SENDER`] loses its disk with a pending message that only [`HOLDER`] has stored, and publishes "closed" without a
/// quorum. With `is_retried`, it saves a retry of the lost update first. [`HOLDER`] and the first of [`VOTERS`] stay
/// stopped. The `seed` decides which incarnation has the higher number.
fn run_until_update_is_pending(seed: u64, is_retried: bool) -> Run {
    let mut script = Script::new(4);
    script.arguments.seed = seed;
    let mut run = script.start_run();
    run.run_until(1000);
    run.apply_operations(&[Kill], &VOTERS);
    publish_text(&mut run, "lost");
    run.run_for(1000);
    run.apply_operations(&[Kill], &[HOLDER]);
    run.apply_operations(&[Wipe, Restart], &[SENDER]);
    run.apply_operations(&[Restart], &VOTERS);
    run.run_for(TOTALITY_MS);
    assert!(run.is_ready(SENDER), "precondition: the sender recovers without the holder, seed {seed}");
    if is_retried {
        publish_text(&mut run, "lost");
        run.run_for(TOTALITY_MS);
    }
    run.apply_operations(&[Kill], &VOTERS[..1]);
    let closed = publish_text(&mut run, "closed");
    run.run_for(500);
    assert!(run.find_delivery(SENDER, closed.id).is_none(), "precondition: the update is pending, seed {seed}");
    run
}

/// Runs for `duration_ms`, and drops every packet that contains "closed" meanwhile.
fn delay_pending_update(run: &mut Run, duration_ms: u64) {
    run.simulation.set_packet_filter(Some(Box::new(|packet| memchr::memmem::find(&packet.bytes, b"closed").is_none())));
    run.run_for(duration_ms);
    run.simulation.set_packet_filter(None);
}

/// Returns the index among the deliveries of `node`, and the `late` mark, of the first copy of the update with `text`.
fn find_text(run: &Run, node: usize, text: &str) -> Option<(usize, bool)> {
    let key_hash = KeyHash::from_key(text.as_bytes());
    let (index, delivery) =
        run.iter_deliveries(node).enumerate().find(|(_, delivery)| delivery.header.key_hash() == key_hash)?;
    Some((index, delivery.notes.is_late))
}

/// Returns the seeds for which `is_wrong(lost, closed)` holds at a node that delivers both updates of
/// [`run_until_update_is_pending`], if "closed" is delayed by `delay_ms`. Both arguments are results of [`find_text`].
fn list_seeds_with_wrong_mark(delay_ms: u64, is_wrong: impl Fn((usize, bool), (usize, bool)) -> bool) -> Vec<u64> {
    let has_wrong_mark = |&seed: &u64| {
        let mut run = run_until_update_is_pending(seed, false);
        run.apply_operations(&[Restart], &[HOLDER, VOTERS[0]]);
        delay_pending_update(&mut run, delay_ms);
        run.run_for(2 * TOTALITY_MS);
        (0..4).any(|node| {
            let closed = find_text(&run, node, "closed").expect("precondition: the new update is delivered");
            find_text(&run, node, "lost").is_some_and(|lost| is_wrong(lost, closed))
        })
    };
    (1..=32).filter(has_wrong_mark).collect()
}

#[test]
#[should_panic(expected = "known issue U60")]
fn known_issue_u60_lost_update_follows_a_saved_one_without_a_late_mark() {
    let seeds = list_seeds_with_wrong_mark(0, |(lost_index, is_late), (index, _)| lost_index > index && !is_late);
    assert!(seeds.is_empty(), "known issue U60: seeds {seeds:?}");
}

#[test]
#[should_panic(expected = "known issue U60")]
fn known_issue_u60_saved_update_is_marked_late_after_a_lost_one() {
    let seeds = list_seeds_with_wrong_mark(2000, |_, (_, is_late)| is_late);
    assert!(seeds.is_empty(), "known issue U60: seeds {seeds:?}");
}

#[test]
#[should_panic(expected = "known issue U61")]
fn known_issue_u61_update_that_a_lost_message_fails_is_delivered_after_a_later_one() {
    let is_reordered = |&seed: &u64| {
        let mut run = run_until_update_is_pending(seed, true);
        run.apply_operations(&[Kill, Restart], &[SENDER]);
        run.apply_operations(&[Restart], &[HOLDER]);
        delay_pending_update(&mut run, TOTALITY_MS);
        assert!(run.is_ready(SENDER), "precondition: the sender has recovered, seed {seed}");
        publish_text(&mut run, "open");
        run.apply_operations(&[Restart], &VOTERS[..1]);
        run.run_for(2 * TOTALITY_MS);
        (0..4).any(|node| {
            let (open_index, _) = find_text(&run, node, "open").expect("precondition: the last update is delivered");
            find_text(&run, node, "closed").is_some_and(|(closed_index, _)| closed_index > open_index)
        })
    };
    let seeds = Vec::from_iter((1..=32).filter(is_reordered));
    assert!(seeds.is_empty(), "known issue U61: seeds {seeds:?}");
}
