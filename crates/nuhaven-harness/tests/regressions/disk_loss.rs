//! A node that lost its disk reuses no `seq`, and is not ready while it lacks a message that its sample reports.

use nuhaven_harness::scenario::Network;
use nuhaven_harness::scenario::Operation::{Heal, Partition, Restart, Wipe};
use nuhaven_harness::simulator::Action;

use crate::script::{Run, Script, TOTALITY_MS};

const WIPED: usize = 0;
const WITNESS: usize = 1;

#[test]
fn repeated_clock_tick_after_a_disk_loss_reuses_no_seq() {
    let mut script = Script::new(10);
    let expected = [2100, 20_000].map(|at_ms| script.add_publication(at_ms, WIPED, &[]));
    // With one of these clocks, the node signs the retry at the wall time of the lost message.
    for restart_clock_ms in (0..=2100).step_by(100) {
        let mut run = script.start_run();
        run.run_until(2000);
        run.apply_operations(&[Partition], &[WIPED, WITNESS]);
        run.run_until(4000);
        let offset_micros = (restart_clock_ms - 4000) * 1000;
        run.simulation.apply_action(&Action::SetClock { node: WIPED, offset_micros });
        run.apply_operations(&[Wipe, Heal, Restart], &[WIPED]);
        run.apply_operations(&[Partition], &[WITNESS]);
        run.run_until(10_000);
        run.apply_operations(&[Heal], &[]);
        run.run_until(20_000 + TOTALITY_MS);
        for node in run.list_honest_nodes() {
            let context = format!("node {node}, restart_clock_ms {restart_clock_ms}");
            assert_eq!(run.simulation.get_engine(node).list_evidence().len(), 0, "evidence at {context}");
            assert_eq!(run.list_publications(node), expected, "{context}");
        }
        run.finish(&[]);
    }
}

/// Drops the packets among all other nodes from `partition_ms`. Returns the run if only [`WIPED`] and [`WITNESS`] deliver.
fn try_partial_delivery(script: &Script, partition_ms: u64) -> Option<Run> {
    let mut run = script.start_run();
    run.run_until(partition_ms);
    run.set_reachability(|sender, receiver| sender.min(receiver) <= WITNESS);
    run.run_for(1000);
    (0..10).filter(|&node| !run.list_publications(node).is_empty()).eq([WIPED, WITNESS]).then_some(run)
}

#[test]
fn wiped_node_is_not_ready_without_a_message_that_one_reachable_member_delivered() {
    let mut script = Script::new(10);
    (script.arguments.network, script.options.fsync_ms) = (Network::Lan, 100);
    let message = script.add_publication(0, 5, &[]);
    let run = (200..1500).step_by(10).find_map(|partition_ms| try_partial_delivery(&script, partition_ms));
    let mut run = run.expect("precondition: some partition_ms lets exactly two nodes deliver");
    run.apply_operations(&[Wipe, Restart], &[WIPED]);
    // The node reaches every member, so it can obtain the votes that decided the message.
    for elapsed_ms in 0..2 * TOTALITY_MS {
        if elapsed_ms == TOTALITY_MS {
            run.set_reachability(|_, _| true);
        }
        run.run_for(1);
        let has_message = run.list_publications(WIPED) == [message];
        assert!(has_message || !run.is_ready(WIPED), "ready without the message {elapsed_ms} ms after the restart");
    }
    assert!(run.is_ready(WIPED));
    run.finish(&[]);
}

#[test]
fn liars_do_not_block_the_readiness_of_a_wiped_node() {
    for behavior in ["lie", "withhold"] {
        let mut script = Script::new(10).with_byzantine(8..10, behavior);
        script.arguments.duration = 10.0;
        let message = script.add_publication(0, 5, &[]);
        let mut run = script.start_run();
        run.run_until(3000);
        run.apply_operations(&[Wipe, Restart], &[WIPED]);
        run.run_for(TOTALITY_MS);
        assert!(run.is_ready(WIPED), "behavior {behavior}");
        assert_eq!(run.list_publications(WIPED), [message], "behavior {behavior}");
        run.finish(&[]);
    }
}
