//! The order of a sender's saved updates across a disk loss.

use nuhaven_harness::scenario::Operation::{Kill, Restart, Wipe};
use nuhaven_proto::types::Class;

use crate::script::{Run, Script, TOTALITY_MS};

const SENDER: usize = 1;

/// Returns a run in which only [`SENDER`] has delivered publication 0, and the others cannot reach each other.
fn save_at_sender_only(script: &Script) -> Run {
    let runs = (1100..1700).step_by(10).filter_map(|partition_ms| {
        let mut run = script.start_run();
        run.run_until(partition_ms);
        run.set_reachability(|sender, receiver| sender == SENDER || receiver == SENDER);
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
        let mut run = save_at_sender_only(&script);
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

#[test]
#[should_panic(expected = "known issue U13")]
fn known_issue_u13_lost_message_that_arrives_while_its_sender_is_stopped_separates_saved_updates() {
    let mut script = Script::new(10);
    let [closed, open] = [0, 15_000].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
    let mut run = script.start_run();
    run.run_for(TOTALITY_MS);
    let saved = run.get_publication(0, closed).header.reference();
    run.apply_operations(&[Kill], &[SENDER]);
    let lost = run.inject_message(SENDER, saved.slot.seq.incarnation() + 72_000, Default::default());
    run.run_for(TOTALITY_MS);
    assert!(run.find_delivery(0, lost.id).is_some(), "precondition: the lost message is delivered");
    run.apply_operations(&[Restart], &[SENDER]);
    run.run_for(2 * TOTALITY_MS);
    assert_eq!(run.get_publication(0, open).header.prev(), Some(saved), "known issue U13");
}
