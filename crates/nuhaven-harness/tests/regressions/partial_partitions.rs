//! A partition that begins between the votes for a message and its delivery, and in which one node reaches all others.

use nuhaven_harness::simulator::Action;

use crate::script::{Run, Script, TOTALITY_MS};

const HUB: usize = 0;
const CITED: usize = 1;
const NODE_COUNT: usize = 10;
/// It is above every network delay, so the rounds of votes do not overlap.
const FSYNC_MS: u64 = 200;

/// Returns a run in which only [`HUB`] has delivered publication 0, and has accepted its reply 1 and the unrelated 2.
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

fn assert_delivery_after_partition(mut run: Run) {
    run.run_for(60_000);
    run.pass_all_packets();
    run.run_for(4 * TOTALITY_MS);
    run.assert_publications(0..NODE_COUNT, &[0, 1, 2]);
    run.finish(&[]);
}

#[test]
fn reply_waits_for_members_that_are_ready_for_its_link_and_lack_a_quorum() {
    assert_delivery_after_partition(start_partition_before_delivery());
}

#[test]
fn roster_change_during_a_partition_fails_no_reply() {
    let mut run = start_partition_before_delivery();
    run.simulation.apply_action(&Action::RotateKey { node: NODE_COUNT - 1 });
    run.simulation.apply_action(&Action::ApplyRoster { node: HUB });
    assert_delivery_after_partition(run);
}
