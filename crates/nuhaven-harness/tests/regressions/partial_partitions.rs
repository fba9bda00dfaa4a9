//! A partition that begins between the votes for a message and its delivery, and in which one node reaches all others.

use nuhaven_harness::simulator::Action;

use crate::script::{Run, Script, TOTALITY_MS};

const HUB: usize = 0;
const CITED: usize = 1;
const NODE_COUNT: usize = 10;
/// It is above every network delay, so the rounds of votes do not overlap.
const FSYNC_MS: u64 = 200;

/// Returns a run in which only [`HUB`] has delivered publication 0, and has its reply 1 and the unrelated 2 pending.
fn start_partition_before_delivery() -> Run {
    let mut script = Script::new(NODE_COUNT);
    script.options.fsync_ms = FSYNC_MS as u16;
    let question = script.add_publication(0, CITED, &[]);
    script.add_publication(0, HUB, &[question]);
    script.add_publication(TOTALITY_MS, HUB, &[]);
    let mut runs = (0..10 * FSYNC_MS).step_by(FSYNC_MS as usize / 10).filter_map(|partition_at_ms| {
        let mut run = script.start_run();
        run.run_until(partition_at_ms);
        run.set_reachability(|sender, receiver| sender == HUB || receiver == HUB);
        run.run_until(TOTALITY_MS + 1000);
        (0..NODE_COUNT).all(|node| run.list_publications(node).is_empty() == (node != HUB)).then_some(run)
    });
    runs.next().expect("precondition: only HUB delivers publication 0")
}

/// Returns the publications of each node and its number of `late` records, after a partition of a further minute.
fn end_partition(mut run: Run) -> Vec<(Vec<u32>, usize)> {
    run.run_for(60_000);
    run.set_reachability(|_, _| true);
    run.run_for(4 * TOTALITY_MS);
    let count_late = |node| run.iter_deliveries(node).filter(|delivery| delivery.notes.is_late).count();
    (0..NODE_COUNT).map(|node| (run.list_publications(node), count_late(node))).collect()
}

#[test]
fn reply_waits_for_members_that_are_ready_for_its_link_and_lack_a_quorum() {
    assert_eq!(end_partition(start_partition_before_delivery()), vec![(vec![0, 1, 2], 0); NODE_COUNT]);
}

#[test]
#[should_panic(expected = "known issue R39")]
fn known_issue_r39_roster_change_during_a_partition_fails_a_reply() {
    let mut run = start_partition_before_delivery();
    run.simulation.apply_action(&Action::RotateKey { node: NODE_COUNT - 1 });
    run.simulation.apply_action(&Action::ApplyRoster { node: HUB });
    let logs = end_partition(run);
    assert!(logs.iter().all(|(publications, _)| publications.contains(&2)), "precondition: the partition has ended");
    assert_eq!(logs, vec![(vec![0, 1, 2], 0); NODE_COUNT], "known issue R39");
}
