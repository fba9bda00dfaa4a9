//! A sender stops while it carries its pending updates into a new roster version.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use nuhaven_harness::scenario::Network;
use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Pause, Restart, Resume};
use nuhaven_harness::simulator::{Action, DiskSpeed, Throttle};
use nuhaven_proto::types::Class;
use nuhaven_proto::wire;

use crate::script::{Run, Script, TOTALITY_MS, check_cases, contains_bytes, create_content};

const SENDER: usize = 0;
const UPDATE_COUNT: u32 = 60;

fn change_roster_everywhere(run: &mut Run) {
    run.add_members(0);
    run.list_honest_nodes().into_iter().for_each(|node| run.simulation.apply_action(&Action::ApplyRoster { node }));
}

/// After a power loss, the sender would not know an update that the others have delivered.
#[test]
fn carrier_waits_for_the_sync_of_its_original() {
    let mut run = Script::new(5).start_run();
    let first = run.publish_update(SENDER);
    run.run_for(TOTALITY_MS);
    let speed = DiskSpeed { fsync_time: Duration::from_secs(2), bytes_per_second: None };
    run.simulation.apply_action(&Action::SetThrottle(vec![SENDER], Some(Throttle::Disk(speed))));
    let second = run.publish_update(SENDER);
    run.run_for(10);
    change_roster_everywhere(&mut run);
    run.run_for(1500);
    run.assert_publications(0..5, &[first]);
    run.simulation.apply_action(&Action::SetThrottle(vec![SENDER], None));
    run.run_for(2 * TOTALITY_MS);
    run.assert_publications(0..5, &[first, second]);
    run.finish(&[]);
}

/// Restarts [`SENDER`] once all members have pruned its carriers, and returns its next update.
fn restart_after_pruning(drops_stability_reports: bool) -> (Run, u32) {
    let mut run = Script::new(5).with_retention(1000, &[]).start_run();
    run.publish_update(SENDER);
    run.run_for(1000);
    run.apply_operations(&[Partition], &[SENDER]);
    let carried = [(); 2].map(|()| run.publish_update(SENDER));
    run.run_for(100);
    change_roster_everywhere(&mut run);
    run.apply_operations(&[Heal], &[]);
    if drops_stability_reports {
        run.drop_packets(&[SENDER], |packet| {
            packet.class == Class::Control
                && packet.receiver.index() == SENDER
                && matches!(wire::Packet::decode(&packet.bytes), Some(wire::Packet::StabilityReports(_)))
        });
    }
    run.wait_until(TOTALITY_MS, 50, |run| run.list_publications(SENDER).contains(&carried[1]));
    assert!(run.get_publication(SENDER, carried[1]).header.is_carrier(), "precondition: the update is carried");
    let id = run.list_updates(SENDER).last().unwrap().id;
    run.wait_until(TOTALITY_MS, 50, |run| (0..5).all(|node| !run.is_retained(node, id)));
    if drops_stability_reports {
        run.pass_all_packets();
    }
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    let next = run.publish_update(SENDER);
    (run, next)
}

/// Members that have pruned an update do not echo its carrier, so the sender must not carry it again.
#[test]
fn sender_publishes_after_a_restart_that_follows_the_pruning_of_its_carrier() {
    let (mut run, next) = restart_after_pruning(false);
    run.run_for(TOTALITY_MS);
    run.assert_saved(SENDER, &[next]);
    run.finish(&[]);
}

/// The log no longer has the carrier, so only the sender's own entry tells which update the stable slot holds.
#[test]
fn sender_publishes_after_a_restart_if_its_carrier_was_pruned_before_it_was_known_to_be_stable() {
    let (mut run, next) = restart_after_pruning(true);
    run.run_for(TOTALITY_MS);
    run.assert_saved(SENDER, &[next]);
    run.finish(&[]);
}

/// The new members report the cited update only if their gap names it.
#[test]
fn reply_is_saved_if_many_members_have_a_gap_over_the_carrier_of_its_link() {
    const HOLDER: usize = 1;
    let mut script = Script::new(10).with_retention(1000, &[HOLDER]);
    script.options.joining_node_count = 4;
    let mut run = script.start_run();
    run.publish_update(SENDER);
    run.run_for(1000);
    run.apply_operations(&[Partition], &[SENDER]);
    let carried = run.publish_update(SENDER);
    run.run_for(100);
    change_roster_everywhere(&mut run);
    run.apply_operations(&[Heal], &[]);
    run.run_for(TOTALITY_MS);
    assert!(run.get_publication(HOLDER, carried).header.is_carrier(), "precondition: the update is carried");
    run.publish_update(SENDER);
    // The sender learns that both are stable, and so does not carry them into the next roster version.
    run.run_for(3 * TOTALITY_MS);
    run.apply_operations(&[Kill], &[HOLDER]);
    run.add_members(4);
    run.simulation.apply_action(&Action::SpreadRoster);
    run.run_for(3 * TOTALITY_MS);
    run.apply_operations(&[Restart], &[HOLDER]);
    run.run_for(TOTALITY_MS);
    let unrelated = run.publish_update(HOLDER);
    let reply = run.simulation.add_publication(HOLDER, 200, vec![carried]);
    run.run_for(TOTALITY_MS);
    run.assert_saved(HOLDER, &[unrelated, reply]);
}

/// A full disk ends the log at each of its syncs in turn.
#[test]
fn thread_keeps_its_ids_after_an_interruption_at_any_sync() {
    let mut script = Script::new(5);
    script.options.segment_size = Some(8192);
    let saved_counts = RefCell::new(BTreeSet::new());
    check_cases((0..400_000).step_by(5000), |free_bytes| {
        let mut run = script.start_run();
        run.apply_operations(&[Partition], &[SENDER]);
        run.run_until(1000);
        let mut expected = Vec::new();
        for number in 0..UPDATE_COUNT {
            let content = create_content(&number.to_string(), &expected[expected.len().saturating_sub(1)..]);
            expected.push(run.publish_request(SENDER, content).unwrap().reference.unwrap());
        }
        run.run_for(1000);
        run.simulation.apply_action(&Action::FillDisk { node: SENDER, free_bytes });
        run.simulation.apply_action(&Action::RotateKey { node: 4 });
        (0..4).for_each(|node| run.simulation.apply_action(&Action::ApplyRoster { node }));
        // A sender signs carriers only once a quorum has its roster version.
        run.apply_operations(&[Heal], &[]);
        run.run_for(TOTALITY_MS);
        saved_counts.borrow_mut().insert(run.list_updates(SENDER).len());
        run.simulation.apply_action(&Action::FreeDisk { node: SENDER });
        run.run_for(2 * TOTALITY_MS);
        (0..5).for_each(|node| assert_eq!(run.list_updates(node), expected, "node {node}"));
        run.finish(&[3]);
    });
    let saved_counts = saved_counts.into_inner();
    assert!(
        saved_counts.range(1..UPDATE_COUNT as usize).count() > 1,
        "precondition: the log ends between carriers; saved_counts {saved_counts:?}"
    );
}

/// Lets [`SENDER`] exchange only probes, so that it stays connected, and send only `publications`.
fn isolate_sender(run: &mut Run, publications: impl IntoIterator<Item = u32>) {
    let payloads =
        Vec::from_iter(publications.into_iter().map(|index| run.simulation.scenario().generate_payload(index)));
    run.drop_packets(&[SENDER], move |packet| {
        let control = (packet.class == Class::Control).then(|| wire::Packet::decode(&packet.bytes)).flatten();
        let is_allowed = || payloads.iter().any(|payload| contains_bytes(packet, payload));
        !matches!(control, Some(wire::Packet::Probe(_) | wire::Packet::ProbeReply(_)))
            && (packet.receiver.index() == SENDER || (packet.sender.index() == SENDER && !is_allowed()))
    });
}

/// The sender gets no votes under three roster versions. The others deliver its first original, and all carriers of the
/// second version. Its log has room for `free_bytes` in the third.
#[test]
fn next_update_follows_all_saved_ones_after_a_crash_between_their_carriers() {
    let mut script = Script::new(5);
    script.options.segment_size = Some(8192);
    let published = Vec::from_iter((0..UPDATE_COUNT).map(|_| script.add_publication(0, SENDER, &[])));
    check_cases((0..200_000).step_by(10_000), |free_bytes| {
        let mut run = script.start_run();
        isolate_sender(&mut run, 0..1);
        run.run_for(TOTALITY_MS);
        assert_eq!(run.list_publications(1), [0], "precondition: only the first original is delivered");
        change_roster_everywhere(&mut run);
        isolate_sender(&mut run, 0..UPDATE_COUNT);
        run.run_for(2 * TOTALITY_MS);
        assert_eq!(run.list_publications(1), published, "precondition: the carriers are delivered");
        run.simulation.apply_action(&Action::FillDisk { node: SENDER, free_bytes });
        isolate_sender(&mut run, []);
        change_roster_everywhere(&mut run);
        run.run_for(TOTALITY_MS);
        run.simulation.apply_action(&Action::FreeDisk { node: SENDER });
        run.pass_all_packets();
        let expected = [&published[..], &[run.publish_update(SENDER)]].concat();
        run.run_for(2 * TOTALITY_MS);
        run.assert_publications(0..5, &expected);
        run.assert_saved(1, &expected);
        run.finish(&[]);
    });
}

/// The network delays a carrier and the next original until their sender has restarted. The members get them `lead_ms`
/// before the sender continues, and `interval_ms` apart.
#[test]
fn delayed_messages_of_an_earlier_process_repeat_no_update() {
    let timings = (60..=300).step_by(40).flat_map(|lead_ms| [50, 100, 150, 200].map(|ms| (lead_ms, ms)));
    check_cases(timings, |(lead_ms, interval_ms): (u64, u64)| {
        let mut script = Script::new(10);
        (script.arguments.network, script.options.fsync_ms) = (Network::Lan, 80);
        let first = script.add_publication(0, SENDER, &[]);
        let mut run = script.start_run();
        isolate_sender(&mut run, [first]);
        run.run_for(TOTALITY_MS);
        isolate_sender(&mut run, []);
        change_roster_everywhere(&mut run);
        let second = run.publish_update(SENDER);
        run.run_for(TOTALITY_MS);
        let delayed = run.take_sent_messages().split_off(1);
        let are_carriers = Vec::from_iter(delayed.iter().map(|message| message.header().is_carrier()));
        assert_eq!(are_carriers, [true, false], "precondition: the first update is carried");
        run.apply_operations(&[Kill, Restart], &[SENDER]);
        run.pass_all_packets();
        run.wait_until(TOTALITY_MS, 1, |run| run.is_ready(SENDER));
        run.apply_operations(&[Pause], &[SENDER]);
        for elapsed_ms in 0..=lead_ms.max(interval_ms) {
            for (message, _) in delayed.iter().zip([0, interval_ms]).filter(|&(_, at_ms)| at_ms == elapsed_ms) {
                run.send_message(message);
            }
            if elapsed_ms == lead_ms {
                run.apply_operations(&[Resume], &[SENDER]);
            }
            run.run_for(1);
        }
        run.run_for(TOTALITY_MS);
        let expected = [first, second, run.publish_update(SENDER)];
        run.run_for(TOTALITY_MS);
        run.assert_publications(0..10, &expected);
        run.assert_saved(1, &expected);
        run.finish(&[]);
    });
}
