//! The order of a sender's saved updates across a disk loss.

use nuhaven_harness::scenario::Operation::{Kill, Restart};

use crate::script::{Script, TOTALITY_MS};

const SENDER: usize = 1;

#[test]
#[should_panic(expected = "known issue U13")]
fn known_issue_u13_lost_message_that_reaches_its_sender_after_a_restart_separates_saved_updates() {
    let mut script = Script::new(10);
    let [closed, open] = [0, 15_000].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
    let mut run = script.start_run();
    run.run_for(TOTALITY_MS);
    let saved = run.get_publication(0, closed).header.reference();
    run.set_reachability(|_, receiver| receiver != SENDER);
    let lost = run.inject_message(SENDER, saved.slot.seq.incarnation() + 72_000, Default::default());
    run.run_for(TOTALITY_MS);
    assert!(run.find_delivery(0, lost.id).is_some(), "precondition: the lost message is delivered");
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    run.set_reachability(|_, _| true);
    run.run_for(2 * TOTALITY_MS);
    assert_eq!(run.get_publication(0, open).header.prev(), Some(saved), "known issue U13");
}
