//! A sender loses its disk with a saved update that few or no other nodes have delivered. Its next update follows it.

use nuhaven_harness::scenario::Operation::{Kill, Restart, Wipe};
use nuhaven_harness::simulator::Action;
use nuhaven_oracle::{Failure, Response};
use nuhaven_proto::types::Class;

use crate::script::{
    ABANDON_TIMEOUT_MS, Run, SENDER_TIMEOUT_MS, STALL_TIMEOUT_MS, Script, TOTALITY_MS, check_cases, contains_bytes,
};

const SENDER: usize = 1;
/// The voters of the saved update that [`save_at_sender_only`] leaves if it isolates [`NON_VOTERS`], and that then stop.
const STOPPED_VOTERS: [usize; 3] = [5, 6, 7];
const NON_VOTERS: [usize; 3] = [0, 2, 3];

/// Returns a run in which only [`SENDER`] has delivered publication 0, and the others cannot reach each other.
/// `isolated_nodes` have received nothing about it.
fn save_at_sender_only(script: &Script, isolated_nodes: &'static [usize]) -> Run {
    // That state does not occur if one member commits after all the others have, which the delays of the seed determine.
    let trials = (0..8).flat_map(|seed_offset| (1100..1700).step_by(10).map(move |at_ms| (seed_offset, at_ms)));
    let runs = trials.filter_map(|(seed_offset, partition_ms)| {
        let mut script = script.clone();
        script.arguments.seed += seed_offset;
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

fn connect_only_sender(run: &mut Run) {
    run.set_reachability(|sender, receiver| sender == SENDER || receiver == SENDER);
}

#[test]
fn saved_update_that_no_other_node_has_delivered_precedes_the_first_one_after_a_disk_loss() {
    check_cases(1..=4, |seed| {
        let mut script = Script::new(10);
        script.arguments.seed = seed;
        let expected = [1000, 2100].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
        let mut run = save_at_sender_only(&script, &[]);
        run.apply_operations(&[Wipe, Restart], &[SENDER]);
        // The saved message takes longer to reach its sender than the recovery waits for a single member.
        run.drop_packets(&Vec::from_iter(0..10), |packet| {
            packet.sender.index() != SENDER && (packet.receiver.index() != SENDER || packet.class == Class::Pull)
        });
        run.run_for(TOTALITY_MS);
        run.pass_all_packets();
        run.run_for(2 * TOTALITY_MS);
        run.assert_publications(0..10, &expected);
        run.assert_saved(0, &expected);
        run.finish(&[]);
    });
}

/// Six other members commit an update, and [`SENDER`] saves it and loses its disk. [`STOPPED_VOTERS`] become unreachable,
/// `denying_nodes` deny their votes, and no member serves the update for `pull_outage_ms`.
///
/// If that exceeds [`SENDER_TIMEOUT_MS`], publication 1 must fail by then, and publication 2 replaces it.
fn run_with_denied_votes(denying_nodes: &[usize], pull_outage_ms: u64) -> Run {
    let mut script = Script::new(10);
    [1000, 2100].into_iter().for_each(|at_ms| _ = script.add_publication(at_ms, SENDER, &[]));
    let mut run = save_at_sender_only(&script, &NON_VOTERS);
    // A member with an empty disk sends the same state as one that denies its votes.
    run.apply_operations(&[Wipe, Restart], &[denying_nodes, &[SENDER]].concat());
    run.simulation.cancel_publication(0);
    for (are_pulls_dropped, duration_ms) in [(true, pull_outage_ms), (false, TOTALITY_MS)] {
        let blocked_nodes = if are_pulls_dropped { Vec::from_iter(0..10) } else { STOPPED_VOTERS.to_vec() };
        run.drop_packets(&blocked_nodes, move |packet| {
            let [sender, receiver] = [packet.sender, packet.receiver].map(|member| member.index());
            let is_dropped = are_pulls_dropped && packet.class == Class::Pull && sender != SENDER;
            is_dropped || STOPPED_VOTERS.contains(&sender) || STOPPED_VOTERS.contains(&receiver)
        });
        let end_ms = run.get_time_ms() + duration_ms;
        if duration_ms > SENDER_TIMEOUT_MS {
            run.run_for(SENDER_TIMEOUT_MS);
            assert_eq!(run.get_response(1), Some(Response::Failed(Failure::OutcomeUnknown)));
            run.publish_update(SENDER);
        }
        run.run_until(end_ms);
    }
    run.pass_all_packets();
    run.run_for(2 * TOTALITY_MS);
    run
}

#[test]
fn saved_update_precedes_the_next_one_while_half_of_its_voters_are_unreachable() {
    check_cases([(2000, 1), (5000, 1), (70_000, 1), (100_000, 2)], |(pull_outage_ms, next)| {
        let run = run_with_denied_votes(&[], pull_outage_ms);
        run.assert_publications(0..10, &[0, next]);
        run.finish(&[]);
    });
}

#[test]
fn saved_update_precedes_the_next_one_while_one_voter_admits_its_vote() {
    check_cases([(2000, 1), (70_000, 1), (100_000, 2)], |(pull_outage_ms, next)| {
        let run = run_with_denied_votes(&[8, 9], pull_outage_ms);
        run.assert_publications(0..10, &[0, next]);
        run.finish(&[1, 2]);
    });
}

/// Four of ten members lose their disks, so the fence has no witness.
#[test]
fn saved_update_is_marked_late_if_every_reachable_voter_denies_its_vote() {
    let run = run_with_denied_votes(&[4, 8, 9], 2000);
    for node in 0..10 {
        let marks = Vec::from_iter(run.iter_deliveries(node).map(|delivery| delivery.notes.is_late));
        let publications = run.list_publications(node);
        assert_eq!(publications.len(), 2, "node {node}");
        assert_eq!(marks, [false, publications == [1, 0]], "node {node}");
    }
    run.finish(&[1, 2]);
}

/// [`SENDER`] loses its disk, and fetches a saved update that cannot be decided until `outage_end_ms`. The roster changes
/// at `change_ms`. With `keeps_quorum`, a quorum answers the sender throughout. `apply_fault` runs at the end of that
/// outage. The updates are publications 0 and 1.
fn run_with_undecided_update(
    change_ms: u64,
    outage_end_ms: u64,
    keeps_quorum: bool,
    apply_fault: impl FnOnce(&mut Run),
) -> Run {
    let mut script = Script::new(10);
    [1000, 15_000].into_iter().for_each(|at_ms| _ = script.add_publication(at_ms, SENDER, &[]));
    let mut run = save_at_sender_only(&script, &NON_VOTERS);
    run.apply_operations(&[Wipe, Restart], &[SENDER]);
    run.simulation.cancel_publication(0);
    run.apply_operations(&[Kill], &STOPPED_VOTERS);
    connect_only_sender(&mut run);
    run.run_until(change_ms);
    run.change_roster(0);
    run.run_until(30_000);
    let stopped_nodes = if keeps_quorum { &[][..] } else { &[0] };
    run.apply_operations(&[Kill], stopped_nodes);
    run.run_until(outage_end_ms);
    assert!(run.list_publications(SENDER).is_empty(), "precondition: the saved update is undecided");
    assert_eq!(run.list_outbox_states(SENDER).len(), 1, "precondition: the next update is accepted");
    apply_fault(&mut run);
    run.pass_all_packets();
    run.apply_operations(&[Restart], &[stopped_nodes, &STOPPED_VOTERS].concat());
    run.run_for(4 * TOTALITY_MS);
    run
}

#[test]
fn next_update_follows_a_committed_one_after_a_disk_loss_and_a_roster_change() {
    let cases = [(2000, 30_000), (12_000, 30_000), (20_000, 30_000), (2000, ABANDON_TIMEOUT_MS + 30_000)];
    check_cases(cases, |(change_ms, outage_end_ms)| {
        let run = run_with_undecided_update(change_ms, outage_end_ms, false, |_| ());
        run.assert_publications(0..10, &[0, 1]);
        run.finish(&[]);
    });
}

#[test]
fn next_update_follows_a_saved_one_that_a_quorum_leaves_undecided() {
    let overdue_ms = ABANDON_TIMEOUT_MS + 30_000;
    let cases = [
        (ABANDON_TIMEOUT_MS / 2, "none"),
        (overdue_ms, "none"),
        (overdue_ms, "restart"),
        (overdue_ms, "roster change"),
    ];
    check_cases(cases, |(outage_end_ms, fault)| {
        let run = run_with_undecided_update(2000, outage_end_ms, true, |run| match fault {
            "restart" => run.apply_operations(&[Kill, Restart], &[SENDER]),
            "roster change" => {
                run.change_roster(0);
                run.run_for(TOTALITY_MS);
            }
            _ => {}
        });
        run.assert_publications(0..10, &[0, 1]);
        run.finish(&[]);
    });
}

#[test]
fn next_update_follows_an_undecided_one_after_a_key_rotation() {
    let run = run_with_undecided_update(2000, ABANDON_TIMEOUT_MS + 30_000, true, |run| {
        run.rotate_key(SENDER);
        run.simulation.apply_action(&Action::ApplyRoster { node: 0 });
        run.run_for(3 * TOTALITY_MS);
    });
    run.assert_publications(0..10, &[0, 1]);
    run.finish(&[1]);
}

/// The sender has saved two updates, of which no other node has delivered the second, and has carried only the first.
#[test]
fn next_update_follows_committed_ones_after_a_disk_loss_between_their_carriers() {
    let mut script = Script::new(10);
    let expected @ [_, second, _] = [0, 1000, 15_000].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
    let cases = (3..8).flat_map(|seed| (1000..1700).step_by(5).map(move |partition_ms| (seed, partition_ms)));
    let mut runs = cases.filter_map(|(seed, partition_ms)| {
        script.arguments.seed = seed;
        let mut run = script.start_run();
        run.run_until(1000);
        run.set_reachability(|_, receiver| !NON_VOTERS.contains(&receiver));
        run.run_until(partition_ms);
        run.set_reachability(|sender, receiver| receiver == SENDER || (sender == SENDER && receiver > 3));
        run.run_until(2000);
        let holders = (0..10).filter(|&node| run.list_publications(node).contains(&second));
        holders.eq([SENDER]).then_some(run)
    });
    let mut run = runs.next().expect("precondition: only the sender delivers the second update");
    let payload = run.simulation.scenario().generate_payload(second);
    run.drop_packets(&Vec::from_iter(0..10), move |packet| {
        (packet.sender.index() != SENDER && packet.receiver.index() != SENDER) || contains_bytes(packet, &payload)
    });
    run.change_roster(0);
    run.run_until(5000);
    assert!(run.take_sent_messages().iter().any(|sent| sent.header().is_carrier()), "precondition: it sends carriers");
    run.apply_operations(&[Kill], &STOPPED_VOTERS);
    run.apply_operations(&[Wipe, Restart], &[SENDER]);
    run.simulation.cancel_publication(second);
    connect_only_sender(&mut run);
    run.run_until(16_000);
    assert!(!run.list_publications(SENDER).contains(&second), "precondition: the second update is undecided");
    run.pass_all_packets();
    run.apply_operations(&[Restart], &STOPPED_VOTERS);
    run.run_for(4 * TOTALITY_MS);
    run.assert_publications(0..10, &expected);
    run.finish(&[]);
}

/// Nodes 0 to 4 of 7 deliver the first `saved_count` updates, between which [`SENDER`] restarts. Then it loses its disk, and
/// `change_roster` runs. Of the other holders, node 0 keeps running, `offline_nodes` stop, and the rest lose their
/// disks. Returns the run at 30 s, after the next update is published.
fn recover_with_one_holder(saved_count: u64, offline_nodes: &[usize], change_roster: fn(&mut Run)) -> Run {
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
    run.simulation.cancel_publication(saved_count as u32 - 1);
    run.apply_operations(&[Restart], &[5, 6]);
    change_roster(&mut run);
    run.run_until(30_000);
    run
}

#[test]
fn next_update_follows_saved_ones_that_one_member_holds_after_a_disk_loss_and_a_roster_change() {
    let holders = [(1, &[4][..]), (4, &[4]), (1, &[3, 4]), (4, &[3, 4])];
    let faults = ["none", "restart", "disk loss", "roster change", "long outage"];
    check_cases(
        holders.into_iter().flat_map(|case| faults.map(|fault| (case, fault))),
        |((saved_count, offline_nodes), fault)| {
            let mut run = recover_with_one_holder(saved_count, offline_nodes, |run| run.change_roster(0));
            match fault {
                "restart" => run.apply_operations(&[Kill, Restart], &[SENDER]),
                "disk loss" => run.apply_operations(&[Wipe, Restart], &[SENDER]),
                "roster change" => run.change_roster(0),
                "long outage" => run.run_for(ABANDON_TIMEOUT_MS),
                _ => {}
            }
            run.run_for(6 * TOTALITY_MS);
            assert!(run.is_ready(SENDER));
            run.apply_operations(&[Restart], offline_nodes);
            run.run_for(2 * TOTALITY_MS);
            run.assert_publications(0..7, &Vec::from_iter(0..=saved_count as u32));
            run.finish(&[1, 2]);
        },
    );
}

/// Restarts the second holder, after which publication 0 must follow publication 1 with the mark `late`.
#[track_caller]
fn assert_saved_update_is_late(mut run: Run) {
    run.assert_publications([5], &[1]);
    run.apply_operations(&[Restart], &[4]);
    run.run_for(2 * TOTALITY_MS);
    assert!(run.get_publication(5, 0).notes.is_late);
    run.finish(&[1, 2]);
}

/// Three of seven members lose their disks, so the fence needs no witness. It cannot tell the holder from a liar.
#[test]
fn saved_update_is_marked_late_if_its_only_reachable_holder_does_not_serve_it_during_the_fence() {
    assert_saved_update_is_late(recover_with_one_holder(1, &[4], |run| {
        run.change_roster(0);
        run.drop_packets(&Vec::from_iter(0..7), |packet| packet.class == Class::Pull);
        run.run_for(TOTALITY_MS);
        run.pass_all_packets();
    }));
}

/// The sender cannot tell its lost update from one that was signed with a stolen key.
#[test]
fn saved_update_that_one_member_holds_is_marked_late_after_a_key_rotation() {
    assert_saved_update_is_late(recover_with_one_holder(1, &[4], |run| run.rotate_key(SENDER)));
}

/// Nodes 2 to 4 vote for an update without its payload. Then [`SENDER`] loses its disk, and all holders are revoked.
#[test]
fn sender_publishes_although_no_member_holds_its_committed_update() {
    const HOLDERS: [usize; 6] = [0, 5, 6, 7, 8, 9];
    let mut script = Script::new(10);
    let [lost, next] = [1000, 20_000].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
    let mut run = script.start_run();
    let payload = run.simulation.scenario().generate_payload(lost);
    run.drop_packets(&[2, 3, 4], move |packet| {
        (2..5).contains(&packet.receiver.index()) && contains_bytes(packet, &payload)
    });
    run.run_until(10_000);
    assert_eq!(run.list_publications(SENDER), [lost], "precondition: the update is saved");
    run.apply_operations(&[Kill], &HOLDERS);
    run.simulation.apply_action(&Action::ChangeMembers { added_count: 0, revoked_nodes: HOLDERS.to_vec() });
    (1..5).for_each(|node| run.simulation.apply_action(&Action::ApplyRoster { node }));
    run.apply_operations(&[Wipe, Restart], &[SENDER]);
    run.simulation.cancel_publication(lost);
    run.pass_all_packets();
    run.run_for(ABANDON_TIMEOUT_MS + STALL_TIMEOUT_MS);
    run.assert_publications(1..5, &[next]);
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    run.run_for(4 * TOTALITY_MS);
    assert!(run.is_ready(SENDER), "the next recovery waits again");
    run.finish(&[1, 2]);
}
