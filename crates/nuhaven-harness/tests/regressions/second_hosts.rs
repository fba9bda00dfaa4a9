//! A host that has not fenced yet, and another data directory with its key.

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart, Wipe};
use nuhaven_harness::simulator::{Action, Packet};
use nuhaven_proto::engine::{FailureCause, PublishError, PublishRequest, UpdateState};
use nuhaven_proto::types::{Class, MemberId, MessageRef};
use nuhaven_proto::wire;

use crate::script::{HOUR_MICROS, Run, Script, TOTALITY_MS, check_cases, create_content};

const SENDER: usize = 0;

fn create_queued_request() -> PublishRequest {
    PublishRequest { may_queue: true, ..create_content("closed", &[]).into() }
}

/// A cut-off host queues an update, and is suspended while a later one saves the returned update. It then resumes.
///
/// If `has_prepared`, it is cut off only after it has sent its `Prepare`, which no voter gets.
fn resume_after_standby(standby_offset_micros: i64, has_prepared: bool) -> (Run, MessageRef) {
    let mut run = Script::new(5).start_run();
    run.run_for(5000);
    if has_prepared {
        run.drop_packets(&[SENDER], |packet| {
            packet.class == Class::Control
                && matches!(wire::Packet::decode(&packet.bytes), Some(wire::Packet::Fence(_)))
        });
    } else {
        run.apply_operations(&[Partition], &[SENDER]);
    }
    run.simulation.apply_action(&Action::StartClone { node: SENDER });
    let queued = run.publish_request(SENDER, create_queued_request()).unwrap();
    assert_eq!(queued.state, UpdateState::Queued, "precondition: the host has not fenced");
    run.run_for(5000);
    run.switch_directory(SENDER);
    run.simulation.set_packet_filter(None);
    run.simulation.apply_action(&Action::SetClock { node: SENDER, offset_micros: standby_offset_micros });
    run.apply_operations(&[Heal], &[SENDER]);
    run.run_for(5000);
    let newer = run.publish_request(SENDER, create_content("open", &[])).unwrap().reference.unwrap();
    run.run_for(5000);
    run.resume_other_process(SENDER);
    run.simulation.apply_action(&Action::SetClock { node: SENDER, offset_micros: 0 });
    (run, newer)
}

#[test]
fn update_that_a_cut_off_host_has_queued_does_not_follow_the_newer_one_of_its_standby() {
    let cases = [(0, false), (-HOUR_MICROS, false), (HOUR_MICROS, false), (HOUR_MICROS, true)];
    check_cases(cases, |(standby_offset_micros, has_prepared)| {
        let (mut run, newer) = resume_after_standby(standby_offset_micros, has_prepared);
        run.run_for(15_000);
        assert_eq!(run.list_updates(1), [newer]);
        assert_eq!(run.list_failure_causes(SENDER), [FailureCause::Overtaken]);
        // The standby is suspended, so this host takes over.
        let last = run.publish_request(SENDER, create_content("last", &[])).unwrap().reference.unwrap();
        run.run_for(TOTALITY_MS);
        assert_eq!(run.list_updates(1), [newer, last]);
    });
}

/// The simulator runs one process per member, so the test tells the voters what their transports would notice.
#[test]
fn host_that_starts_while_it_is_cut_off_is_fenced_by_a_later_one_that_is_running() {
    check_cases([false, true], |has_prepared| {
        let (mut run, newer) = resume_after_standby(HOUR_MICROS * i64::from(has_prepared), has_prepared);
        run.run_for(3000);
        for voter in 1..5 {
            let (sender, receiver) = (MemberId(SENDER as u16), MemberId(voter));
            let bytes = wire::Packet::SecondSession.encode();
            run.simulation.inject_packet(Packet { sender, receiver, class: Class::Control, bytes });
        }
        run.run_for(15_000);
        assert_eq!(run.simulation.get_engine(SENDER).get_send_error(), Some(PublishError::Fenced));
        run.resume_other_process(SENDER);
        run.run_for(TOTALITY_MS);
        let last = run.publish_request(SENDER, create_content("last", &[])).unwrap().reference.unwrap();
        run.run_for(TOTALITY_MS);
        assert_eq!(run.list_updates(1), [newer, last]);
        assert_eq!(last.slot.seq.term(), newer.slot.seq.term(), "no voter has promised a later term");
    });
}

#[test]
fn update_that_a_replacement_host_has_queued_under_a_slow_clock_is_saved_after_the_correction() {
    let mut run = Script::new(5).start_run();
    run.run_for(5000);
    run.publish_request(SENDER, create_content("open", &[])).unwrap();
    run.run_for(1000);
    run.apply_operations(&[Wipe, Partition], &[SENDER]);
    run.simulation.apply_action(&Action::SetClock { node: SENDER, offset_micros: -HOUR_MICROS });
    run.apply_operations(&[Restart], &[SENDER]);
    run.run_for(2000);
    run.publish_request(SENDER, create_queued_request()).unwrap();
    run.simulation.apply_action(&Action::SetClock { node: SENDER, offset_micros: 0 });
    run.apply_operations(&[Heal], &[SENDER]);
    run.run_for(TOTALITY_MS);
    assert_eq!((run.list_failure_causes(SENDER), run.list_updates(1).len()), (vec![], 2));
}

#[test]
#[should_panic(expected = "known issue O13")]
fn known_issue_o13_restart_keeps_the_queue_of_a_replacement_host_whose_last_update_is_pruned() {
    let mut run = Script::new(5).with_retention(10_000, &[]).start_run();
    run.run_for(5000);
    let pruned = run.publish_request(SENDER, create_content("open", &[])).unwrap().reference.unwrap();
    run.run_for(30_000);
    assert!((1..5).all(|node| !run.is_retained(node, pruned.id)), "precondition");
    run.apply_operations(&[Wipe, Partition, Restart], &[SENDER]);
    run.publish_request(SENDER, create_queued_request()).unwrap();
    run.run_for(1000);
    run.apply_operations(&[Kill, Restart, Heal], &[SENDER]);
    run.run_for(3 * TOTALITY_MS);
    assert_eq!((run.list_failure_causes(SENDER), run.list_updates(1).len()), (vec![], 2), "known issue O13");
}

/// The first host has fenced before the standby queues its update, and publishes afterwards.
#[test]
fn restarted_standby_does_not_send_its_queue_after_a_newer_update_that_is_pruned() {
    let mut run = Script::new(5).with_retention(10_000, &[]).start_run();
    run.run_for(5000);
    run.apply_operations(&[Partition], &[SENDER]);
    run.simulation.apply_action(&Action::StartClone { node: SENDER });
    run.apply_operations(&[Wipe, Restart], &[SENDER]);
    run.publish_request(SENDER, create_queued_request()).unwrap();
    run.run_for(1000);
    run.resume_other_process(SENDER);
    run.apply_operations(&[Heal], &[SENDER]);
    run.run_for(5000);
    let newer = run.publish_request(SENDER, create_content("open", &[])).unwrap().reference.unwrap();
    run.run_for(30_000);
    assert!((1..5).all(|node| !run.is_retained(node, newer.id)), "precondition");
    run.switch_directory(SENDER);
    run.run_for(3 * TOTALITY_MS);
    assert_eq!((run.list_updates(1), run.list_failure_causes(SENDER)), (vec![newer], vec![FailureCause::Overtaken]));
}

/// The cut-off host starts after the fence of the other one, whose clock is behind.
#[test]
#[should_panic(expected = "known issue O10")]
fn known_issue_o10_update_of_a_later_cut_off_host_does_not_follow_a_newer_one() {
    let mut run = Script::new(5).start_run();
    run.run_for(5000);
    run.apply_operations(&[Partition], &[SENDER]);
    run.simulation.apply_action(&Action::StartClone { node: SENDER });
    run.publish_request(SENDER, create_queued_request()).unwrap();
    run.run_for(1000);
    run.resume_other_process(SENDER);
    run.simulation.apply_action(&Action::SetClock { node: SENDER, offset_micros: -HOUR_MICROS });
    run.apply_operations(&[Heal], &[SENDER]);
    run.run_for(5000);
    let newer = run.publish_request(SENDER, create_content("open", &[])).unwrap().reference.unwrap();
    run.run_for(5000);
    assert_eq!(run.list_updates(1), [newer], "precondition");
    run.resume_other_process(SENDER);
    run.simulation.apply_action(&Action::SetClock { node: SENDER, offset_micros: 0 });
    run.run_for(15_000);
    assert_eq!(run.list_updates(1), [newer], "known issue O10");
}
