//! Unsaved updates whose records are damaged or unreadable.

use std::{thread, time::Duration};

use nuhaven_client::types::{MessageState, Receipt};

use crate::history::{damage_bytes, find_bytes};
use crate::network::{Network, Node, RequestExt, wait_until};
use crate::outbox::{
    create_delete_request, create_request, get_entry, list_receipts, publish_text, read_sent_texts, wait_for_outcome,
};

/// Node 0 is stopped, and has the updates "closed" and "open" in `state`. Only the payload of the first has the bytes
/// "closed", in sectors of its own. Returns their outbox ids.
fn create_unsaved_updates(node_count: usize, state: MessageState) -> (Network, [String; 2]) {
    let mut network = Network::create(node_count, |_| {});
    network.nodes[0].start();
    if state == MessageState::Pending {
        network.start_stopped_nodes();
        network.nodes[1..].iter_mut().for_each(Node::stop);
    }
    let ids = ["closed", "open"].map(|text| {
        let request = create_request(&network.nodes[0], text, "timeout_ms=0").body(format!("{text:^20000}"));
        let receipt: Receipt = request.expect_json(202);
        assert_eq!(receipt.state, state);
        receipt.outbox_id
    });
    if state == MessageState::Pending {
        // The node has not noticed the disconnection, so it writes the second copy after 2 s.
        thread::sleep(Duration::from_secs(3));
    }
    wait_until("a second copy", || find_bytes(&network.nodes[0], b"closed").len() > 1);
    network.nodes[0].stop();
    (network, ids)
}

#[test]
fn unsaved_update_survives_one_damaged_copy() {
    for state in [MessageState::Queued, MessageState::Pending] {
        for copy_index in 0.. {
            let (mut network, _) = create_unsaved_updates(2, state);
            let Some(&(file, offset)) = find_bytes(&network.nodes[0], b"closed").get(copy_index) else {
                assert!(copy_index > 0, "precondition: the log has the payload");
                break;
            };
            network.nodes[0].file_system.flip_bit(file, offset, 0).unwrap();
            assert_eq!(read_sent_texts(&mut network), ["closed", "open"], "{state:?}, copy_index {copy_index}");
        }
    }
}

/// A queued update has no copy at any peer.
#[test]
fn update_that_was_queued_just_before_a_stop_survives_one_damaged_copy() {
    for copy_index in 0..2 {
        let mut network = Network::create(2, |_| {});
        let node = &mut network.nodes[0];
        node.start();
        let request = create_request(node, "closed", "timeout_ms=0").body(format!("{:^60000}", "closed"));
        assert_eq!(request.expect_json::<Receipt>(202).state, MessageState::Queued);
        node.stop();
        let (file, offset) = find_bytes(node, b"closed")[copy_index];
        node.file_system.flip_bit(file, offset, 0).unwrap();
        assert_eq!(read_sent_texts(&mut network), ["closed"], "copy_index {copy_index}");
    }
}

#[test]
fn queued_update_without_an_intact_copy_fails_and_blocks_no_other() {
    let (mut network, [damaged_id, _]) = create_unsaved_updates(10, MessageState::Queued);
    damage_bytes(&network.nodes[0], b"closed");
    assert_eq!(read_sent_texts(&mut network), ["open"]);
    network.nodes[0].stop();
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    assert_eq!(wait_for_outcome(node, &damaged_id).as_deref(), Some("damaged"));
    assert_eq!(get_entry(node, &damaged_id).payload.as_deref(), Some(""));
    assert!(create_delete_request(node, &damaged_id).send().unwrap().status().is_success());
    assert_eq!(list_receipts(node), []);
}

#[test]
fn retry_replaces_a_damaged_update() {
    for state in [MessageState::Queued, MessageState::Pending] {
        let (mut network, [damaged_id, _]) = create_unsaved_updates(10, state);
        damage_bytes(&network.nodes[0], b"closed");
        network.start_stopped_nodes();
        let node = &network.nodes[0];
        assert_eq!(wait_for_outcome(node, &damaged_id).as_deref(), Some("damaged"), "{state:?}");
        let retry = create_request(node, "closed", "timeout_ms=50000").body(format!("{:^20000}", "closed"));
        let saved: Receipt = retry.expect_json(201);
        assert_eq!(get_entry(node, &damaged_id).receipt, saved);
        network.nodes[1].wait_for_delivery(&publish_text(node, "later").id);
    }
}

#[test]
fn read_errors_that_end_fail_no_update() {
    for state in [MessageState::Queued, MessageState::Pending] {
        let (mut network, _) = create_unsaved_updates(10, state);
        let node = &mut network.nodes[0];
        let locations = find_bytes(node, b"closed");
        node.start();
        assert!(node.wait_for_start());
        locations.iter().for_each(|&(file, offset)| node.file_system.fail_sector(file, offset, 3).unwrap());
        assert_eq!(read_sent_texts(&mut network), ["closed", "open"], "{state:?}");
    }
}

#[test]
fn damaged_pending_update_fails_although_the_fence_needs_the_senders_own_reply() {
    let (mut network, [damaged_id, _]) = create_unsaved_updates(2, MessageState::Pending);
    damage_bytes(&network.nodes[0], b"closed");
    network.start_stopped_nodes();
    assert_eq!(wait_for_outcome(&network.nodes[0], &damaged_id).as_deref(), Some("damaged"));
}
