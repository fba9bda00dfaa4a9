//! The order of a sender's saved updates across a disk loss.

use nuhaven_harness::scenario::Operation::{Kill, Restart, Wipe};
use nuhaven_harness::simulator::Action;
use nuhaven_proto::engine::PublishState;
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
