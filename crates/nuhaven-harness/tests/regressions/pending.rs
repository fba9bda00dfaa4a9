//! A pending message is delivered once enough members are reachable, whatever preceded that.

use nuhaven_harness::scenario::Operation::{Kill, Restart};
use nuhaven_harness::simulator::Action;
use nuhaven_proto::engine::UpdateState;
use nuhaven_proto::types::Class;
use nuhaven_proto::wire;

use crate::script::{Script, TOTALITY_MS};

#[test]
fn updates_around_a_restart_are_delivered_by_the_minimum_of_voters_once_payloads_pass() {
    let mut script = Script::new(10).with_byzantine(8..10, "silent");
    let expected = [100, 2000].map(|at_ms| script.add_publication(at_ms, 0, &[]));
    let mut run = script.start_run();
    run.apply_operations(&[Kill], &[7]);
    run.drop_packets(&[], |packet| !matches!(packet.class, Class::Vote | Class::Control));
    run.run_until(1000);
    run.apply_operations(&[Kill, Restart], &[0]);
    run.run_until(4000);
    assert_eq!(run.count_pending(0), 1, "precondition: the first update is pending, and delays the fence");
    run.simulation.set_packet_filter(None);
    run.run_for(2 * TOTALITY_MS);
    for node in 0..7 {
        assert_eq!(run.list_publications(node), expected, "node {node}");
    }
    run.finish(&[]);
}

#[test]
fn sender_delivers_its_unvoted_message_after_the_peers_have_pruned_it() {
    let mut script = Script::new(10).with_retention(5000, &[]);
    script.options.fsync_ms = 200;
    let update = script.add_publication(1000, 0, &[]);
    let mut run = script.start_run();
    run.run_until(1020);
    let batch = run.simulation.get_engine(0).list_outbox()[0].status.batch;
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
    run.finish(&[]);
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
    run.drop_packets(&[], |packet| {
        let [sender, receiver] = [packet.sender, packet.receiver].map(|member| member.index());
        let control = wire::Packet::decode(&packet.bytes).filter(|_| packet.class == Class::Control);
        let is_probe = matches!(control, Some(wire::Packet::Probe(_) | wire::Packet::ProbeReply(_)));
        !is_probe && sender.min(receiver) == 0 && sender.max(receiver) >= 5
    });
    run.run_for(TOTALITY_MS);
    assert_eq!(run.list_publications(0), [update]);
    run.finish(&[]);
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
    run.finish(&[]);
}

#[test]
fn recovering_sender_finds_its_pending_update_until_it_is_saved() {
    let mut script = Script::new(10);
    let update = script.add_publication(0, 0, &[]);
    let mut run = script.start_run();
    run.set_reachability(|_, receiver| receiver != 0);
    run.run_for(TOTALITY_MS);
    let original = run.get_publication(1, update).header.origin();
    run.apply_operations(&[Kill, Restart], &[0]);
    run.pass_all_packets();
    while run.find_delivery(0, original.id).is_none() {
        assert!(!run.is_ready(0), "precondition: the recovery delivers the update");
        let status = run.simulation.get_engine(0).find_own_update(original.id).unwrap().unwrap();
        assert!(
            matches!(status.state, UpdateState::Pending | UpdateState::Saved) && status.reference == Some(original)
        );
        run.run_for(1);
    }
    run.finish(&[]);
}
