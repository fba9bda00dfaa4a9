//! While a quorum votes, every wait of a sender ends, and an accepted update is saved or fails within 90 s.

use std::collections::BTreeSet;

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart, Wipe};
use nuhaven_harness::simulator::Packet;
use nuhaven_oracle::{Failure, Response};
use nuhaven_proto::engine::{FailureCause, Link, PublishRequest};
use nuhaven_proto::types::{Class, MessageId, MessageRef, Seq, Slot};
use nuhaven_proto::wire::{self, FencePacket};
use parking_lot::Mutex;

use crate::script::{Run, SENDER_TIMEOUT_MS, Script, TOTALITY_MS, check_cases, create_content};

const SENDER: usize = 0;
const UNKNOWN_LINK: Option<Response> = Some(Response::Failed(Failure::UnknownLink));

fn decode_control(packet: &Packet) -> Option<wire::Packet> {
    wire::Packet::decode(&packet.bytes).filter(|_| packet.class == Class::Control)
}

#[test]
fn queued_reply_that_precedes_its_link_fails_and_blocks_no_other_update() {
    let mut run = Script::new(4).start_run();
    run.apply_operations(&[Partition, Kill, Restart], &[SENDER]);
    run.run_for(1000);
    let queue_update = |run: &mut Run, text: &str, link_id: Option<MessageId>| {
        let links = Vec::from_iter(link_id.map(|id| Link { id, update: None }));
        let request = PublishRequest { links, may_queue: true, ..create_content(text, &[]).into() };
        run.publish_request(SENDER, request).unwrap().outbox_id
    };
    let closure_id = queue_update(&mut run, "closure", None);
    queue_update(&mut run, "reply", Some(closure_id.to_id()));
    run.simulation.get_engine(SENDER).delete_update(closure_id).unwrap();
    queue_update(&mut run, "closure", None);
    queue_update(&mut run, "unrelated", None);
    run.apply_operations(&[Heal], &[]);
    run.run_for(TOTALITY_MS);
    assert_eq!(run.list_failure_causes(SENDER), [FailureCause::UnknownLink(closure_id.to_id())]);
    assert_eq!(run.list_updates(1).len(), 2);
    run.finish(&[3]);
}

/// The first reply of each voter names an echo that the voter then no longer holds.
#[test]
fn fence_asks_again_if_a_reply_names_a_discarded_message() {
    let mut run = Script::new(5).start_run();
    let first = run.publish_update(SENDER);
    run.run_for(TOTALITY_MS);
    let slot = run.list_updates(SENDER)[0].slot;
    let carrier_slot = Slot { seq: Seq::new(1, slot.seq.term(), 0), ..slot };
    let discarded = MessageRef { slot: carrier_slot, id: MessageId([1; 32]) };
    let ((packet_sender, packet_receiver), voters) = (std::sync::mpsc::channel(), Mutex::new(BTreeSet::new()));
    run.drop_packets(&[SENDER], move |packet| {
        let Some(wire::Packet::Fence(fence)) = decode_control(packet) else { return false };
        let FencePacket::Reply(mut reply) = *fence else { return false };
        reply.slots.push(discarded);
        let bytes = wire::Packet::Fence(Box::new(FencePacket::Reply(reply))).encode();
        packet.receiver.index() == SENDER
            && voters.lock().insert(packet.sender)
            && packet_sender.send(Packet { bytes, ..*packet }).is_ok()
    });
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    let (second, mut stale_count) = (run.publish_update(SENDER), 0);
    for _ in 0..TOTALITY_MS {
        run.run_for(1);
        for packet in packet_receiver.try_iter() {
            run.simulation.inject_packet(packet);
            stale_count += 1;
        }
    }
    assert_eq!(stale_count, 4, "precondition: every other voter has sent a stale reply");
    run.assert_publications(0..5, &[first, second]);
    run.pass_all_packets();
    run.finish(&[]);
}

/// The voters keep every incarnation forever, so they limit their rate, and cannot tell a crash loop from an attack.
#[test]
#[should_panic(expected = "known issue K46")]
fn known_issue_k46_update_after_257_quick_restarts_is_saved_in_time() {
    let mut run = Script::new(4).start_run();
    for restart_count in 0..300 {
        let publication = run.publish_update(SENDER);
        let deadline_ms = run.get_time_ms() + SENDER_TIMEOUT_MS;
        while !run.list_publications(SENDER).contains(&publication) {
            assert!(restart_count >= 256 || run.get_time_ms() < deadline_ms, "restart_count {restart_count}");
            assert!(run.get_time_ms() < deadline_ms, "known issue K46");
            run.run_for(500);
        }
        run.apply_operations(&[Kill, Restart], &[SENDER]);
    }
}

/// The link was stable once, and no report shows whether it still is.
#[test]
fn reply_to_an_own_old_update_stays_unsigned_and_fails_alone_if_its_link_is_not_confirmed() {
    let mut run = Script::new(5).start_run();
    let alert = run.publish_update(SENDER);
    run.run_for(1000);
    run.change_roster(SENDER);
    run.run_for(4 * TOTALITY_MS);
    run.drop_packets(&[SENDER], |packet| matches!(decode_control(packet), Some(wire::Packet::StabilityReports(_))));
    let link = run.list_updates(SENDER)[0];
    let reply = run.publish_request(SENDER, create_content("reply", &[link])).unwrap();
    assert_eq!(reply.reference, None);
    let unrelated = run.publish_update(SENDER);
    run.run_for(SENDER_TIMEOUT_MS);
    assert_eq!(run.list_failure_causes(SENDER), [FailureCause::LostLink(link.id)]);
    run.assert_publications(0..5, &[alert, unrelated]);
    run.pass_all_packets();
    run.finish(&[3]);
}

/// Only [`SENDER`] holds the cited update when it signs its reply. The other holders are revoked, or lose their disks.
#[test]
fn signed_reply_to_a_stranded_update_fails_in_time_and_a_later_reply_fails_alone() {
    check_cases([true, false], |is_revoked| {
        let mut run = Script::new(16).with_retention(10_000, &[]).start_run();
        run.run_for(1000);
        run.apply_operations(&[Kill], &[1, 2, 3, 4]);
        let closure = run.publish_update(15);
        run.run_for(TOTALITY_MS);
        let link = run.list_updates(SENDER)[0];
        run.apply_operations(&[Kill], &Vec::from_iter(5..16));
        let reply = run.simulation.add_publication(SENDER, 200, vec![closure]);
        run.run_for(3 * TOTALITY_MS);
        assert_eq!(run.count_pending(SENDER), 1, "precondition: the reply is signed");
        if is_revoked {
            run.revoke_members(5..16);
        } else {
            run.apply_operations(&[Wipe, Restart], &Vec::from_iter(5..15));
        }
        run.apply_operations(&[Restart], &[1, 2, 3, 4]);
        let deadline_ms = run.get_time_ms() + SENDER_TIMEOUT_MS;
        run.run_for(SENDER_TIMEOUT_MS - 4 * TOTALITY_MS);
        run.publish_request(SENDER, create_content("second reply", &[link])).unwrap();
        let unrelated = run.publish_update(SENDER);
        run.run_until(deadline_ms);
        assert_eq!(run.get_response(reply), UNKNOWN_LINK);
        run.run_for(SENDER_TIMEOUT_MS - 4 * TOTALITY_MS);
        assert_eq!(run.list_failure_causes(SENDER), [FailureCause::LostLink(link.id); 2]);
        run.assert_publications(1..5, &[unrelated]);
        run.finish(&[1, 2, 3]);
    });
}

/// The fence of the new key finds only the first update. The second then spreads, and the voters prune the first, which
/// the next original names as its `prev`.
#[test]
fn new_key_publishes_after_a_message_of_the_old_key_has_followed_its_tip() {
    let mut run = Script::new(7).with_retention(20_000, &[1, 4]).start_run();
    run.publish_update(SENDER);
    run.run_for(TOTALITY_MS);
    run.apply_operations(&[Kill], &[5, 6]);
    let second = run.publish_update(SENDER);
    run.run_for(1000);
    run.apply_operations(&[Kill], &[4]);
    run.apply_operations(&[Wipe, Restart], &[SENDER, 2, 3]);
    run.simulation.cancel_publication(second);
    run.apply_operations(&[Restart], &[5, 6]);
    run.rotate_key(SENDER);
    run.run_for(2 * TOTALITY_MS);
    assert_eq!(run.list_publications(SENDER), [0], "precondition: the fence has missed the second update");
    run.apply_operations(&[Restart], &[4]);
    run.run_for(8 * TOTALITY_MS);
    let updates = run.list_updates(5);
    assert!(updates.len() == 2 && !run.is_retained(5, updates[0].id), "precondition: both spread and are pruned");
    let next = run.publish_update(SENDER);
    run.run_for(1000);
    run.assert_saved(5, &[next]);
    assert_eq!(run.get_publication(5, next).header.prior(), Some(updates[1]));
    run.finish(&[1, 2]);
}
