//! A wiped sender publishes while it fetches the current state.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use nuhaven_harness::scenario::Operation::{Kill, Restart, Wipe};
use nuhaven_proto::engine::{FailureCause, Link, Mode, PublishRequest};
use nuhaven_proto::message::{AttributeValues, Content};
use nuhaven_proto::types::{Class, MemberId};
use nuhaven_proto::wire;

use crate::script::{STALL_TIMEOUT_MS, Script, TOTALITY_MS, contains_bytes, create_content};

fn create_entry(text: &str, cancel: bool) -> Content {
    let attributes =
        AttributeValues { subject: Some("road/9"), cancel, ..AttributeValues::default() }.encode().unwrap();
    Content { attributes, ..create_content(text, &[]) }
}

#[test]
fn queued_cancellation_of_a_fetched_entry_does_not_wait_for_the_entries_of_other_senders() {
    const WITHHELD_TEXT: &str = "the entry of another sender";
    let (sender, other_sender) = (0, 1);
    let mut script = Script::new(7).with_retention(1000, &[]);
    script.options.state = true;
    let mut run = script.start_run();
    let closure = run.publish_request(sender, create_entry("closed", false)).unwrap().reference.unwrap();
    run.publish_request(other_sender, create_entry(WITHHELD_TEXT, false)).unwrap();
    run.run_for(4 * TOTALITY_MS);
    assert!((0..7).all(|node| !run.is_retained(node, closure.id)), "precondition: the closure is pruned");

    let has_dropped_entry = Arc::new(AtomicBool::new(false));
    let shared_flag = has_dropped_entry.clone();
    run.drop_packets(&[sender], move |packet| {
        let is_dropped = contains_bytes(packet, WITHHELD_TEXT.as_bytes());
        shared_flag.fetch_or(is_dropped, Ordering::Relaxed);
        is_dropped
    });
    run.apply_operations(&[Wipe, Restart], &[sender]);
    let links = vec![Link { id: closure.id, update: None }];
    let cancellation = PublishRequest { links, may_queue: true, ..create_entry("open", true).into() };
    assert_eq!(run.publish_request(sender, cancellation).unwrap().reference, None, "precondition: it is queued");
    run.run_for(3 * TOTALITY_MS);
    assert!(has_dropped_entry.load(Ordering::Relaxed), "precondition: the sender fetches the other entry");
    assert!(run.iter_deliveries(other_sender).any(|delivery| delivery.header.links().eq([closure])));
}

#[test]
fn member_that_fetches_the_state_has_not_caught_up() {
    const WITHHELD_TEXT: &str = "a pruned entry";
    let wiped = 0;
    let mut script = Script::new(7).with_retention(1000, &[]);
    script.options.state = true;
    let mut run = script.start_run();
    run.publish_request(1, create_entry(WITHHELD_TEXT, false)).unwrap();
    run.run_for(4 * TOTALITY_MS);
    run.drop_packets(&[wiped], |packet| contains_bytes(packet, WITHHELD_TEXT.as_bytes()));
    run.apply_operations(&[Wipe, Restart], &[wiped]);
    for expected in [false, true] {
        for _ in 0..3 {
            run.run_for(TOTALITY_MS);
            run.simulation.get_engine(1).poll_ready_members();
        }
        assert_eq!(run.simulation.get_engine(wiped).mode(), Mode::Voting);
        let is_counted =
            [wiped, 1].map(|node| run.simulation.get_engine(node).poll_ready_members().contains(&MemberId(0)));
        assert_eq!(is_counted, [expected; 2]);
        run.pass_all_packets();
    }
}

/// The update first waits for a fence, and then for its attributes, which depend on the state.
#[test]
fn wait_for_the_state_has_its_own_timeout() {
    let sender = 0;
    for (state_wait_ms, expected) in [(1000, &[][..]), (STALL_TIMEOUT_MS + 2000, &[FailureCause::StateIncomplete])] {
        let mut script = Script::new(7);
        script.options.state = true;
        let mut run = script.start_run();
        run.drop_packets(&[sender], |packet| {
            packet.class == Class::Control
                && matches!(wire::Packet::decode(&packet.bytes), Some(wire::Packet::Fence(_)))
        });
        run.apply_operations(&[Kill, Restart], &[sender]);
        let request =
            PublishRequest { may_queue: true, has_tentative_attributes: true, ..create_entry("closed", false).into() };
        let outbox_id = run.publish_request(sender, request).unwrap().outbox_id;
        run.run_for(STALL_TIMEOUT_MS + TOTALITY_MS);
        run.pass_all_packets();
        run.wait_until(STALL_TIMEOUT_MS, 100, |run| run.simulation.get_engine(sender).is_history_known());
        run.run_for(state_wait_ms);
        run.simulation.get_engine(sender).settle_attributes(outbox_id, None);
        run.run_for(TOTALITY_MS);
        assert_eq!(run.list_failure_causes(sender), expected);
        assert_eq!(run.list_updates(1).len(), 1 - expected.len());
    }
}

/// The voters answer probes and fences, as liars can without voting, but they get no votes and so deliver nothing.
#[test]
fn wait_for_the_update_of_an_earlier_process_is_no_wait_for_the_state() {
    let sender = 0;
    let mut script = Script::new(7);
    script.options.state = true;
    let mut run = script.start_run();
    run.run_for(TOTALITY_MS);
    run.drop_packets(&[0, 1, 2, 3, 4, 5, 6], move |packet| {
        let is_probe =
            matches!(wire::Packet::decode(&packet.bytes), Some(wire::Packet::Probe(_) | wire::Packet::ProbeReply(_)));
        !(is_probe && packet.class == Class::Control)
            && packet.sender.index() != sender
            && packet.receiver.index() != sender
    });
    run.publish_request(sender, create_entry("closed", false)).unwrap();
    run.run_for(TOTALITY_MS);
    run.apply_operations(&[Kill, Restart], &[sender]);
    run.publish_request(sender, PublishRequest { may_queue: true, ..create_entry("flooded", false).into() }).unwrap();
    run.run_for(3 * STALL_TIMEOUT_MS);
    assert!(run.list_updates(sender).is_empty(), "precondition: nothing is delivered");
    assert_eq!(run.list_failure_causes(sender), []);
    run.pass_all_packets();
    run.run_for(4 * TOTALITY_MS);
    assert_eq!(run.list_updates(1).len(), 2);
}
