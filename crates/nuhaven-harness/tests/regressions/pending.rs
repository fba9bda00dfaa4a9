//! A pending message is delivered once enough members are reachable, whatever preceded that.

use nuhaven_harness::scenario::Operation::{Kill, Restart};
use nuhaven_harness::simulator::{Action, Packet};
use nuhaven_proto::types::Class;
use nuhaven_proto::wire;

use crate::script::{Script, TOTALITY_MS};

/// A node keeps a voter's echoes for only one unknown chain per sender.
#[test]
fn echoes_that_precede_two_incarnations_of_their_sender_are_counted() {
    let mut script = Script::new(10).with_byzantine(8..10, "silent");
    let expected = [100, 2000].map(|at_ms| script.add_publication(at_ms, 0, &[]));
    let mut run = script.start_run();
    run.apply_operations(&[Kill], &[7]);
    let filter = |packet: &Packet| matches!(packet.class, Class::Vote | Class::Control);
    run.simulation.set_packet_filter(Some(Box::new(filter)));
    run.run_until(1000);
    run.apply_operations(&[Kill, Restart], &[0]);
    run.run_until(4000);
    assert_eq!(run.simulation.get_engine(0).list_pending().len(), 2, "precondition: both messages are pending");
    run.simulation.set_packet_filter(None);
    run.run_for(2 * TOTALITY_MS);
    for node in 0..7 {
        assert_eq!(run.list_publications(node), expected, "node {node}");
    }
}

#[test]
fn sender_delivers_its_unvoted_message_after_the_peers_have_pruned_it() {
    let mut script = Script::new(10).with_retention(5000, &[]);
    script.options.fsync_ms = 200;
    let update = script.add_publication(1000, 0, &[]);
    let mut run = script.start_run();
    run.run_until(1020);
    let id = run.simulation.get_engine(0).list_pending()[0].id();
    let message = run.simulation.get_engine(0).read_pending(id).unwrap();
    let batch = run.simulation.get_engine(0).find_published(message.header().key_hash()).unwrap().batch;
    while run.simulation.get_engine(0).durable_batch() < batch {
        run.run_for(1);
    }
    run.run_for(40);
    run.simulation.apply_action(&Action::LosePower(vec![0]));
    run.apply_operations(&[Kill], &[0]);
    run.run_for(4 * TOTALITY_MS);
    assert_eq!(run.list_publications(1), [update], "precondition: the peers have delivered it");
    run.apply_operations(&[Restart], &[0]);
    run.run_for(TOTALITY_MS);
    assert_eq!(run.list_publications(0), [update]);
    assert!(run.is_ready(0));
}

#[test]
fn node_without_a_quorum_of_votes_delivers_from_reports_once_its_roster_is_confirmed() {
    let mut script = Script::new(10);
    let update = script.add_publication(8000, 1, &[]);
    let mut run = script.start_run();
    run.set_reachability(|sender, receiver| sender.min(receiver) > 0 || sender.max(receiver) < 5);
    run.run_until(8000);
    run.run_for(TOTALITY_MS);
    assert!(run.list_publications(0).is_empty(), "4 of 10 members may be retired keys");
    // The other members now answer probes, and still send no vote or report.
    run.simulation.set_packet_filter(Some(Box::new(|packet| {
        let [sender, receiver] = [packet.sender, packet.receiver].map(|member| member.index());
        let control = wire::Packet::decode(&packet.bytes).filter(|_| packet.class == Class::Control);
        let is_probe = matches!(control, Some(wire::Packet::Probe(_) | wire::Packet::ProbeReply(_)));
        is_probe || sender.min(receiver) > 0 || sender.max(receiver) < 5
    })));
    run.run_for(TOTALITY_MS);
    assert_eq!(run.list_publications(0), [update]);
}

#[test]
fn catch_up_takes_no_round_trip_per_restart_of_a_sender() {
    const RESTART_COUNT: u64 = 15;
    let mut script = Script::new(5);
    script.arguments.satellite = 0.2;
    let reader = script.start_run().simulation.scenario().roles.iter().position(|role| role.is_satellite).unwrap();
    let sender = (reader + 1) % 5;
    (0..RESTART_COUNT).for_each(|index| _ = script.add_publication(index * 3000 + 1500, sender, &[]));
    let mut run = script.start_run();
    run.apply_operations(&[Kill], &[reader]);
    for _ in 0..RESTART_COUNT {
        run.run_for(3000);
        run.apply_operations(&[Kill, Restart], &[sender]);
    }
    run.run_for(TOTALITY_MS);
    run.apply_operations(&[Restart], &[reader]);
    run.run_for(TOTALITY_MS);
    let timely_count = run.list_publications(reader).len() as u64;
    run.run_for(10 * TOTALITY_MS);
    assert_eq!(run.list_publications(reader).len() as u64, RESTART_COUNT);
    assert_eq!(timely_count, RESTART_COUNT);
}
