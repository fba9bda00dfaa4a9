//! A sender is restored from a backup while it signs its stranded updates again, and fetches the copies from its peers.

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart, Rollback, Snapshot, Wipe};
use nuhaven_harness::simulator::Action;

use crate::script::{Run, Script};
use crate::signing_again::{drop_publication, run_until_copies_are_pending};

const SENDER: usize = 0;

/// [`SENDER`] saves publication 0 in one incarnation and publications 1 and 2 in the next, and its backup has all three.
/// The other holders are revoked. It signs copies of 1 and 2, which wait for their stranded `prev`, and is restored.
/// The copy of `dropped_publication` reaches no peer.
fn restore_during_copies(script: &Script, dropped_publication: Option<u32>) -> Run {
    let mut run = script.start_run();
    run.apply_operations(&[Partition], &[1, 2, 3, 4]);
    run.run_until(2000);
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    run.run_until(9000);
    assert_eq!(run.list_publications(SENDER), [0, 1, 2], "precondition: the updates are saved");
    run.apply_operations(&[Snapshot, Restart], &[SENDER]);
    run.run_until(14_000);
    run.apply_operations(&[Kill], &Vec::from_iter(5..15));
    (5..15).for_each(|node| run.simulation.apply_action(&Action::Revoke { node }));
    run.apply_operations(&[Heal], &[]);
    dropped_publication.into_iter().for_each(|publication| drop_publication(&mut run, publication));
    run_until_copies_are_pending(&mut run);
    run.run_for(2000);
    assert_eq!(run.simulation.get_engine(SENDER).list_pending().len(), 2, "precondition: two copies are pending");
    run.apply_operations(&[Wipe, Rollback, Restart], &[SENDER]);
    run.simulation.set_packet_filter(None);
    while !run.is_ready(SENDER) {
        assert!(run.get_time_ms() < 39_000, "precondition: the sender recovers");
        run.run_for(100);
    }
    let restored_count = run.simulation.get_engine(SENDER).get_status().outbox_messages;
    assert_eq!(restored_count, if dropped_publication.is_some() { 1 } else { 2 }, "precondition: peers supply copies");
    run
}

#[test]
fn stranded_updates_spread_after_a_restore_during_their_copies() {
    let mut failed_cases = Vec::new();
    for dropped_publication in [None, Some(2)] {
        // The later update is published while the restored copies are pending, or afterwards.
        for later_at_ms in [None, Some(39_000), Some(50_000), Some(70_000)] {
            let mut script = Script::new(15);
            let publication_times = [0, 6000, 7000].into_iter().chain(later_at_ms);
            let expected = Vec::from_iter(publication_times.map(|at_ms| script.add_publication(at_ms, SENDER, &[])));
            let mut run = restore_during_copies(&script, dropped_publication);
            run.run_until(120_000);
            if (0..5).any(|node| run.list_publications(node) != expected) {
                failed_cases.push((dropped_publication, later_at_ms, run.list_publications(1)));
            }
        }
    }
    assert_eq!(failed_cases, [], "dropped_publication, later_at_ms and the publications of node 1");
}
