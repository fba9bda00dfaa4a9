//! The only voter of a roster is restored or wiped, so only its observers have the updates that it has lost.

use nuhaven_harness::scenario::Operation::{self, Kill, Restart, Rollback, Snapshot, Wipe};
use nuhaven_harness::simulator::Action;
use nuhaven_oracle::Response;

use crate::full_restores::{RESTORE_TIMEOUT_MS, STABILITY_MS, has_publication};
use crate::script::{Run, SENDER_TIMEOUT_MS, STALL_TIMEOUT_MS, Script, TOTALITY_MS, check_cases};

const VOTER: usize = 0;
const OBSERVER: usize = 1;
const ALL_NODES: [usize; 3] = [VOTER, OBSERVER, 2];

fn create_script() -> Script {
    let mut script = Script::new(ALL_NODES.len());
    script.options.observers = ALL_NODES[1..].iter().copied().collect();
    script
}

/// Starts a run in which the voter has saved one update, and has been backed up.
fn start_run_with_backup(mut script: Script) -> Run {
    script.options.state = true;
    let mut run = script.start_run();
    run.publish_update(VOTER);
    run.run_for(STABILITY_MS);
    run.apply_operations(&[Snapshot, Restart], &[VOTER]);
    run.run_for(TOTALITY_MS);
    run
}

/// Saves an update of `node` that cites `links`.
fn save_update(run: &mut Run, node: usize, links: &[u32]) -> u32 {
    let publication = run.simulation.add_publication(node, 200, links.to_vec());
    run.wait_until(TOTALITY_MS, 100, |run| has_publication(run, &ALL_NODES, publication));
    publication
}

/// Stops the voter with `operation`, and asserts that `nodes` deliver its next update within `timeout_ms`.
fn publish_after_loss(run: &mut Run, operation: Operation, nodes: &[usize], timeout_ms: u64) -> u32 {
    run.apply_operations(&[operation, Restart], &[VOTER]);
    let next = run.publish_update(VOTER);
    run.wait_until(timeout_ms, 100, |run| has_publication(run, nodes, next));
    run.run_for(TOTALITY_MS);
    next
}

fn list_incomplete_senders(run: &mut Run) -> Vec<usize> {
    run.simulation.get_state_answer(VOTER).expect("the state is available").incomplete_senders.clone()
}

fn assert_voter_has_all_updates(run: &mut Run, last: u32) {
    let mut publications = run.list_publications(VOTER);
    publications.sort_unstable();
    assert!(publications.iter().copied().eq(0..=last), "the voter has {} of {} updates", publications.len(), last + 1);
    assert_eq!((run.list_gaps(VOTER), list_incomplete_senders(run)), (vec![], vec![]));
}

/// The only voter saves an update in each of several terms after its backup, and its two observers deliver them. Then
/// `operation` stops it, and it saves a further update. Returns whether all nodes have the same updates, and none is `late`.
fn is_only_voter_consistent_with_observers(operation: Operation) -> bool {
    let (voter, nodes) = (VOTER, &ALL_NODES);
    let mut run = create_script().start_run();
    for stop_operation in [Snapshot, Kill, Kill, Kill, Kill] {
        let publication = run.publish_update(voter);
        run.run_for(STABILITY_MS);
        assert!(has_publication(&run, nodes, publication), "precondition: the observers have {publication}");
        run.apply_operations(&[stop_operation, Restart], &[voter]);
    }
    run.apply_operations(&[operation, Restart], &[voter]);
    let next = run.publish_update(voter);
    run.run_for(2 * STALL_TIMEOUT_MS);
    assert!(matches!(run.get_response(next), Some(Response::Saved(_))), "precondition: the update is saved");
    nodes.iter().all(|&node| {
        run.list_publications(node).into_iter().eq(0..=next)
            && run.iter_deliveries(node).all(|delivery| !delivery.notes.is_late)
    })
}

/// Each restart draws a term ahead of the clock, so the restored voter's own choice is probably below a lost one.
#[test]
fn only_voter_regains_its_updates_from_its_observers() {
    check_cases([Kill, Rollback, Wipe], |operation| assert!(is_only_voter_consistent_with_observers(operation)));
}

/// With a `delay_ms` of 0, the observer has not yet found its last update stable.
#[test]
fn only_voter_regains_a_conversation_with_an_idle_observer() {
    check_cases([(Rollback, 0), (Rollback, STABILITY_MS), (Wipe, 0), (Wipe, STABILITY_MS)], |(operation, delay_ms)| {
        let mut run = start_run_with_backup(create_script());
        let mut last = 0;
        for node in [OBSERVER, VOTER, OBSERVER, VOTER, OBSERVER] {
            last = save_update(&mut run, node, &[last]);
        }
        run.run_for(delay_ms);
        let next = publish_after_loss(&mut run, operation, &ALL_NODES, RESTORE_TIMEOUT_MS);
        assert_voter_has_all_updates(&mut run, next);
    });
}

#[test]
fn only_voter_regains_thousands_of_updates() {
    check_cases([(VOTER, 3000), (VOTER, 20_000), (OBSERVER, 3000)], |(sender, update_count)| {
        let mut run = start_run_with_backup(create_script());
        let last = (0..update_count).map(|_| run.publish_update(sender)).max().unwrap();
        run.wait_until(10 * STALL_TIMEOUT_MS, 1000, |run| has_publication(run, &ALL_NODES, last));
        run.run_for(STABILITY_MS);
        let next = publish_after_loss(&mut run, Rollback, &ALL_NODES, STALL_TIMEOUT_MS);
        run.run_for(RESTORE_TIMEOUT_MS);
        assert_voter_has_all_updates(&mut run, next);
    });
}

#[test]
fn only_voter_is_not_current_before_it_has_regained_its_updates() {
    let mut run = start_run_with_backup(create_script());
    let last = (0..3000).map(|_| run.publish_update(VOTER)).max().unwrap();
    run.wait_until(STALL_TIMEOUT_MS, 1000, |run| has_publication(run, &ALL_NODES, last));
    run.apply_operations(&[Rollback, Restart], &[VOTER]);
    run.wait_until(STALL_TIMEOUT_MS, 100, |run| {
        let now = run.simulation.get_node_time(VOTER).monotonic;
        run.simulation.get_engine(VOTER).get_freshness().is_current(now)
    });
    assert_eq!(run.list_publications(VOTER).len(), last as usize + 1);
}

/// The voter saves two updates that the observers prune, and `retained_count` later ones, and is restored.
fn restore_after_pruning(retained_count: usize) -> (Run, Vec<u32>) {
    const MAX_AGE_MS: u64 = 60_000;
    let mut run = start_run_with_backup(create_script().with_retention(MAX_AGE_MS, &[VOTER]));
    for _ in 0..2 {
        save_update(&mut run, VOTER, &[]);
    }
    run.run_for(2 * MAX_AGE_MS);
    let mut expected = vec![0];
    for _ in 0..retained_count {
        expected.push(save_update(&mut run, VOTER, &[]));
        run.run_for(STABILITY_MS);
    }
    expected.push(publish_after_loss(&mut run, Rollback, &ALL_NODES, RESTORE_TIMEOUT_MS));
    (run, expected)
}

#[test]
fn only_voter_records_a_gap_and_names_itself_for_the_updates_that_its_observers_have_pruned() {
    let (mut run, expected) = restore_after_pruning(2);
    assert_eq!(run.list_publications(VOTER), expected);
    assert_eq!((run.list_gaps(VOTER).len(), list_incomplete_senders(&mut run)), (1, vec![VOTER]));
}

/// The new key has published nothing, so no update of it cites the lost one.
#[test]
fn only_voter_records_a_gap_and_names_itself_for_a_lost_update_of_its_retired_key() {
    check_cases([Rollback, Wipe], |operation| {
        let mut run = start_run_with_backup(create_script());
        let lost = save_update(&mut run, VOTER, &[]);
        let lost_slot = run.get_publication(OBSERVER, lost).header.origin_slot();
        run.run_for(STABILITY_MS);
        run.rotate_key(VOTER);
        run.run_for(RESTORE_TIMEOUT_MS);
        run.apply_operations(&[operation, Restart], &[VOTER]);
        run.run_for(RESTORE_TIMEOUT_MS);
        let gap_ends = Vec::from_iter(run.list_gaps(VOTER).iter().map(|gap| gap.last));
        assert_eq!((gap_ends, list_incomplete_senders(&mut run)), (vec![lost_slot], vec![VOTER]));
        let next = save_update(&mut run, VOTER, &[]);
        assert_eq!(run.list_publications(OBSERVER), [0, lost, next]);
    });
}

#[test]
fn only_voter_records_no_gap_after_a_key_rotation_without_a_loss() {
    check_cases([0, 5, 10, 20, 50, 100, 200, STABILITY_MS], |delay_ms| {
        let mut run = start_run_with_backup(create_script());
        run.publish_update(VOTER);
        run.run_for(delay_ms);
        run.rotate_key(VOTER);
        run.run_for(RESTORE_TIMEOUT_MS);
        publish_after_loss(&mut run, Kill, &ALL_NODES, RESTORE_TIMEOUT_MS);
        assert_eq!((run.list_gaps(VOTER), list_incomplete_senders(&mut run)), (vec![], vec![]));
        assert_eq!(run.list_publications(VOTER), run.list_publications(OBSERVER));
    });
}

/// The observers refuse the new key until they have its roster, so the fence takes them for offline.
#[test]
#[should_panic(expected = "known issue B5")]
fn known_issue_b5_replacement_of_the_only_voter_misses_updates_silently_if_its_observers_get_its_roster_late() {
    let mut run = start_run_with_backup(create_script());
    let lost = save_update(&mut run, VOTER, &[]);
    let lost_id = run.get_publication(OBSERVER, lost).header.id();
    run.run_for(STABILITY_MS);
    run.set_reachability(|_, _| false);
    run.apply_operations(&[Rollback, Restart], &[VOTER]);
    run.run_for(100);
    assert_eq!(run.list_publications(VOTER), [0], "precondition: the voter has lost an update");
    run.simulation.apply_action(&Action::RotateKey { node: VOTER });
    run.wait_until(RESTORE_TIMEOUT_MS, 100, |run| run.simulation.get_engine(VOTER).is_history_known());
    run.pass_all_packets();
    run.simulation.apply_action(&Action::SpreadRoster);
    run.run_for(RESTORE_TIMEOUT_MS);
    save_update(&mut run, VOTER, &[]);
    assert!(run.find_delivery(VOTER, lost_id).is_some() || !run.list_gaps(VOTER).is_empty(), "known issue B5");
}

/// No signed message proves those updates, and a hostile observer could invent its report of them.
#[test]
#[should_panic(expected = "known issue B5")]
fn known_issue_b5_only_voter_misses_updates_silently_if_its_observers_have_pruned_the_last_one() {
    let (run, _) = restore_after_pruning(0);
    assert!(!run.list_gaps(VOTER).is_empty(), "known issue B5");
}

#[test]
fn only_voter_keeps_its_reply_to_an_offline_observer_and_names_that_observer() {
    let mut run = start_run_with_backup(create_script());
    let report = save_update(&mut run, OBSERVER, &[]);
    let reply = save_update(&mut run, VOTER, &[report]);
    run.apply_operations(&[Kill], &[OBSERVER]);
    let next = publish_after_loss(&mut run, Rollback, &[VOTER, 2], SENDER_TIMEOUT_MS);
    assert_eq!(run.list_publications(VOTER), [0, reply, next]);
    assert_eq!((run.list_gaps(VOTER).len(), list_incomplete_senders(&mut run)), (1, vec![OBSERVER]));
}
