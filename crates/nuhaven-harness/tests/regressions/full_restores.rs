//! Every voter is restored from a backup, and some backups lack updates that another member has.

use std::time::Duration;

use nuhaven_harness::scenario::Operation::{Kill, Restart, Rollback, Snapshot};
use nuhaven_proto::engine::PublishRequest;

use crate::script::{Run, SENDER_TIMEOUT_MS, STALL_TIMEOUT_MS, Script, TOTALITY_MS, create_content};

const SENDER: usize = 0;
const ALL_NODES: [usize; 7] = [0, 1, 2, 3, 4, 5, 6];
/// More updates than the voters fetch and echo before the sender's next fence.
const BACKLOG_COUNT: usize = 2000;
const MAX_AGE_MS: u64 = 1000;
/// Exceeds the 10 s for which a sender keeps saved updates in its outbox until it queries their stability.
pub const STABILITY_MS: u64 = 15_000;
/// The time for the recovery of all nodes, a fence and a catch-up.
pub const RESTORE_TIMEOUT_MS: u64 = 4 * TOTALITY_MS;

pub fn has_publication(run: &Run, nodes: &[usize], publication: u32) -> bool {
    nodes.iter().all(|&node| run.list_publications(node).contains(&publication))
}

/// [`SENDER`] saves `update_count` updates, and they become stable. Returns the last one.
fn save_updates(run: &mut Run, update_count: usize) -> u32 {
    let last = (0..update_count).map(|_| run.publish_update(SENDER)).max().unwrap();
    run.run_for(TOTALITY_MS + STABILITY_MS);
    assert!(has_publication(run, &ALL_NODES, last), "precondition: all updates are delivered");
    assert_eq!(run.list_outbox_states(SENDER), [], "precondition: all updates are stable");
    last
}

fn back_up_nodes(run: &mut Run, nodes: &[usize]) {
    run.apply_operations(&[Snapshot, Restart], nodes);
    run.run_for(TOTALITY_MS);
}

/// [`SENDER`] saves `update_count` updates before the backup of each of `groups`. Then all nodes are restored.
fn restore_all_nodes(script: Script, groups: &[&[usize]], update_count: usize) -> Run {
    let mut run = script.start_run();
    for group in groups {
        save_updates(&mut run, update_count);
        back_up_nodes(&mut run, group);
    }
    run.apply_operations(&[Rollback, Restart], &ALL_NODES);
    run
}

/// Publishes at [`SENDER`], and returns whether all nodes deliver that update within `timeout_ms`.
fn is_next_update_delivered(run: &mut Run, timeout_ms: u64) -> bool {
    let next = run.publish_update(SENDER);
    run.run_for(timeout_ms);
    has_publication(run, &ALL_NODES, next)
}

#[test]
fn sender_publishes_after_all_nodes_are_restored_from_backups_of_one_age() {
    for (script, update_count) in [(Script::new(7).with_retention(MAX_AGE_MS, &[]), 3), (Script::new(7), BACKLOG_COUNT)]
    {
        let mut run = restore_all_nodes(script, &[&ALL_NODES], update_count);
        assert!(is_next_update_delivered(&mut run, RESTORE_TIMEOUT_MS), "update_count {update_count}");
    }
}

fn restore_sender_that_has_pruned_more() -> Run {
    let script = Script::new(7).with_retention(MAX_AGE_MS, &[]);
    let run = restore_all_nodes(script, &[&ALL_NODES[1..], &[SENDER]], 3);
    assert!(run.list_publications(SENDER).is_empty(), "precondition: the sender has pruned its updates");
    run
}

#[test]
fn next_update_is_delivered_although_only_the_newest_backup_has_pruned_its_predecessors() {
    let mut run = restore_sender_that_has_pruned_more();
    let request = PublishRequest { may_queue: true, ..create_content("next", &[]).into() };
    run.publish_request(SENDER, request).unwrap();
    run.run_for(SENDER_TIMEOUT_MS);
    assert!(ALL_NODES.iter().all(|&node| run.iter_deliveries(node).count() == 1));
}

/// Only the sender reports the pruned updates, which is below `feedback_threshold`, so no voter records a gap.
#[test]
#[should_panic(expected = "known issue B1")]
fn known_issue_b1_updates_that_only_the_newest_backup_has_pruned_get_no_gap() {
    let mut run = restore_sender_that_has_pruned_more();
    run.publish_update(SENDER);
    run.run_for(2 * STALL_TIMEOUT_MS + RESTORE_TIMEOUT_MS);
    assert!(ALL_NODES.iter().all(|&node| run.is_ready(node)), "precondition: every recovery has ended");
    assert!(ALL_NODES[1..].iter().all(|&node| !run.list_gaps(node).is_empty()), "known issue B1");
}

/// The holder and the sender report an update as pruned, which gives the others a gap. The holder retains the
/// next and the sender has pruned it, so neither its id nor a floor over it has two reports.
#[test]
fn update_that_one_backup_retains_and_one_has_pruned_is_delivered_or_in_a_gap() {
    const HOLDER_MAX_AGE_MS: u64 = 300_000;
    let (holder, other_nodes) = (1, &ALL_NODES[2..]);
    let mut script = Script::new(7).with_retention(MAX_AGE_MS, &[]);
    script.options.max_age_by_node.insert(holder, Duration::from_millis(HOLDER_MAX_AGE_MS));
    let mut run = script.start_run();
    save_updates(&mut run, 1);
    back_up_nodes(&mut run, other_nodes);
    save_updates(&mut run, 1);
    run.run_for(HOLDER_MAX_AGE_MS);
    let retained = save_updates(&mut run, 1);
    let seq = run.get_publication(holder, retained).header.slot().seq;
    back_up_nodes(&mut run, &[holder]);
    save_updates(&mut run, 1);
    back_up_nodes(&mut run, &[SENDER]);
    run.apply_operations(&[Rollback, Restart], &ALL_NODES);
    run.run_for(2 * STALL_TIMEOUT_MS + RESTORE_TIMEOUT_MS);
    assert_eq!(
        run.list_publications(holder),
        [retained],
        "precondition: the holder has pruned only the earlier updates"
    );
    assert!(other_nodes.iter().all(|&node| !run.list_gaps(node).is_empty()), "precondition: those are in a gap");
    let is_decided = |&node: &usize| {
        has_publication(&run, &[node], retained) || run.list_gaps(node).iter().any(|gap| gap.last.seq >= seq)
    };
    assert!(other_nodes.iter().all(is_decided));
    assert!(ALL_NODES.iter().all(|&node| run.simulation.get_engine(node).get_status().lag.is_zero()));
}

/// Restores the voters from backups that lack the last update of an observer, which keeps running. Returns that update too.
fn restore_voters_behind_observer(mut script: Script, delay_ms: u64) -> (Run, u32) {
    let voters = &ALL_NODES[1..];
    (script.options.state, script.options.observers) = (true, [SENDER].into());
    let mut run = script.start_run();
    run.publish_update(SENDER);
    run.run_for(STABILITY_MS);
    run.apply_operations(&[Snapshot, Restart], voters);
    run.run_for(RESTORE_TIMEOUT_MS);
    let lost = run.publish_update(SENDER);
    run.wait_until(TOTALITY_MS, 100, |run| has_publication(run, &ALL_NODES, lost));
    run.run_for(delay_ms);
    run.apply_operations(&[Rollback, Restart], voters);
    run.run_for(RESTORE_TIMEOUT_MS);
    (run, lost)
}

/// With a `delay_ms` of 0, the observer has not yet found its update stable.
#[test]
fn restored_voters_regain_the_update_of_an_idle_observer() {
    for delay_ms in [0, STABILITY_MS] {
        let (run, lost) = restore_voters_behind_observer(Script::new(ALL_NODES.len()), delay_ms);
        assert!(has_publication(&run, &ALL_NODES, lost), "delay_ms {delay_ms}");
    }
}

/// The voters get no reports from an observer.
#[test]
#[should_panic(expected = "known issue B6")]
fn known_issue_b6_restored_voters_name_the_observer_that_has_pruned_its_lost_update() {
    let script = Script::new(ALL_NODES.len()).with_retention(MAX_AGE_MS, &ALL_NODES[1..]);
    let (run, _) = restore_voters_behind_observer(script, STABILITY_MS);
    let answer = run.simulation.get_state_answer(1).expect("precondition: the state is available");
    assert_eq!(answer.incomplete_senders, [SENDER], "known issue B6");
}

/// The voters echo the sender's saved updates only until they promise its next term, so it must carry the rest.
#[test]
fn saved_updates_of_the_newest_backup_spread_before_the_stall_timeout() {
    for update_count in [500, BACKLOG_COUNT, 8000] {
        let mut run = restore_all_nodes(Script::new(7), &[&ALL_NODES[1..], &[SENDER]], update_count);
        assert!(is_next_update_delivered(&mut run, RESTORE_TIMEOUT_MS), "update_count {update_count}");
        run.assert_publications(ALL_NODES, &Vec::from_iter(0..=2 * update_count as u32));
    }
}

#[test]
fn state_names_the_sender_whose_updates_only_the_newest_backup_has_pruned() {
    let mut script = Script::new(7).with_retention(MAX_AGE_MS, &[]);
    script.options.state = true;
    let mut run = restore_all_nodes(script, &[&ALL_NODES[1..], &[SENDER]], 10);
    for restarted_nodes in [&[][..], &ALL_NODES[1..2], &ALL_NODES] {
        run.apply_operations(&[Kill, Restart], restarted_nodes);
        run.publish_update(SENDER);
        run.run_for(2 * STALL_TIMEOUT_MS);
        for node in ALL_NODES {
            let expected = Vec::from_iter((node != SENDER).then_some(SENDER));
            let answer = run.simulation.get_state_answer(node).unwrap();
            assert_eq!(answer.incomplete_senders, expected, "node {node}, restarted_nodes {restarted_nodes:?}");
        }
    }
}
