//! The state of an update after a reused key, a storage failure, a disk loss or a restore.

use nuhaven_client::types::{MessageState, Receipt};
use nuhaven_proto::{storage::Record, types::Votes};
use reqwest::Method;

use crate::history::{Incarnation, append_records, get_id, write_deliveries};
use crate::network::{Network, Node, RequestExt, UNKNOWN_ID, wait_until};
use crate::outbox::{
    create_delete_request, create_request, get_entry, list_receipts, publish_text, queue_update, read_sent_texts,
    read_texts, start_recovering_node, wait_for_outcome,
};

/// Node 0 saves `text`, loses its disk, and is recovering.
fn save_and_lose_update(text: &str) -> Network {
    let mut network = Network::start(2, |_| {});
    let saved: Receipt = create_request(&network.nodes[0], text, "timeout_ms=50000").expect_json(201);
    network.nodes[1].wait_for_delivery(&saved.id);
    network.nodes.iter_mut().for_each(Node::stop);
    network.nodes[0].file_system.remove_all_files();
    network.nodes[0].start();
    network
}

#[test]
fn update_queued_under_a_used_key_is_never_reported_as_saved() {
    let mut network = save_and_lose_update("open");
    let closure: Receipt = create_request(&network.nodes[0], "open", "").body("closed").expect_json(202);
    let reply: Receipt = create_request(&network.nodes[0], "detour", &format!("link={}", closure.id)).expect_json(202);
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    assert_eq!(wait_for_outcome(node, &closure.id).as_deref(), Some("key_reused"));
    assert_eq!(wait_for_outcome(node, &reply.id).as_deref(), Some("unknown_link"));
    create_request(node, "open", "").expect_status(201);
    assert_eq!(
        node.get(&format!("/v1/messages/{}", closure.id)).expect_json::<Receipt>(202).state,
        MessageState::Failed
    );
    create_delete_request(node, &closure.id).expect_status(204);
    node.get(&format!("/v1/outbox/{}", closure.id)).expect_problem(404, "unknown_message");
    create_request(node, "other detour", &format!("link={}", closure.id)).expect_problem(422, "unknown_link");
    assert_eq!(read_texts(node), ["open"]);
}

#[test]
fn update_that_is_not_on_disk_is_not_reported_as_pending() {
    let mut network = Network::start(2, |_| {});
    network.nodes[1].stop();
    let node = &network.nodes[0];
    let durable: Receipt = create_request(node, "durable", "timeout_ms=0").expect_json(202);
    node.file_system.set_capacity(Some(0));
    assert!(node.post("/v1/messages").body(vec![1; 65_536]).send().unwrap().status().is_server_error());
    assert_eq!(list_receipts(node), [durable]);
}

#[test]
fn failed_write_of_a_queued_update_is_a_storage_failure() {
    let mut network = start_recovering_node();
    let node = &mut network.nodes[0];
    let id = queue_update(node, "first");
    node.file_system.set_operation_limit(Some(0));
    assert!(!create_request(node, "second", "").expect_problem(500, "outcome_unknown").permanent);
    node.file_system.set_operation_limit(None);
    create_request(node, "refused", "").expect_problem(503, "storage_failed");
    create_delete_request(node, &id).expect_problem(503, "storage_failed");
    node.get("/readyz").expect_problem(503, "storage_failed");
    node.stop();
    network.start_stopped_nodes();
    create_request(&network.nodes[0], "second", "timeout_ms=50000").expect_status(201);
    assert_eq!(read_texts(&network.nodes[0]), ["first", "second"]);
}

#[test]
fn queued_update_is_sent_after_a_restart_of_a_node_with_saved_updates() {
    let mut network = Network::start(2, |_| {});
    network.nodes[0].publish("closed");
    network.nodes.iter_mut().for_each(Node::stop);
    network.nodes[0].start();
    let id = queue_update(&network.nodes[0], "open again");
    network.nodes[0].stop();
    network.start_stopped_nodes();
    assert_eq!(wait_for_outcome(&network.nodes[0], &id), None);
}

#[test]
fn ready_node_does_not_deny_a_message_that_a_member_has_committed() {
    // Node 0 may have delivered the message before it lost its disk. Only the stopped node 6 could supply its link.
    let mut network = Network::create(7, |_| {});
    let cited = Incarnation::new(&network, 6, 1).sign_text("closed");
    let message = Incarnation::new(&network, 6, 2).sign_reply("detour", &[&cited]);
    let votes = Record::Votes(message.header().reference(), Votes::READY | Votes::COMMIT);
    network.nodes[1..4].iter().for_each(|node| {
        append_records(node, [Record::Message(&message), Record::Votes(message.header().reference(), Votes::ECHO)])
    });
    append_records(&network.nodes[1], [votes]);
    network.nodes[..6].iter_mut().for_each(Node::start);
    let (node, path) = (&network.nodes[0], format!("/v1/messages/{}", get_id(&message)));
    node.wait_for_status("/readyz", 200);
    node.wait_for_status(&path, 503);
}

/// Deletes an update after a backup and before `later_texts`, and restores the backup.
fn check_deleted_update_stays_unsent(later_texts: &[&str]) {
    let mut network = start_recovering_node();
    let node = &mut network.nodes[0];
    let id = node.post("/v1/messages?queue=true").body("closed").expect_json::<Receipt>(202).id;
    let backup = node.file_system.take_snapshot();
    create_delete_request(node, &id).expect_status(204);
    network.start_stopped_nodes();
    later_texts.iter().for_each(|&text| network.nodes[1].wait_for_delivery(&network.nodes[0].publish(text)));
    network.nodes.iter_mut().for_each(Node::stop);

    network.nodes[0].file_system.restore_snapshot(&backup);
    assert_eq!(read_sent_texts(&mut network), later_texts);
    assert_eq!(wait_for_outcome(&network.nodes[0], &id).as_deref(), Some("outcome_unknown"));
    create_delete_request(&network.nodes[0], &id).expect_status(202);
}

#[test]
fn overtaken_update_is_not_sent_from_a_backup() {
    check_deleted_update_stays_unsent(&["open again"]);
}

#[test]
fn deleted_update_is_not_sent_from_a_backup_if_nothing_was_published_since() {
    check_deleted_update_stays_unsent(&[]);
}

#[test]
fn queued_update_of_a_backup_reads_saved_if_it_was_sent_since() {
    let mut network = start_recovering_node();
    let id = network.nodes[0].post("/v1/messages?queue=true").body("closed").expect_json::<Receipt>(202).id;
    let backup = network.nodes[0].file_system.take_snapshot();
    assert_eq!(read_sent_texts(&mut network), ["closed"]);
    let saved = get_entry(&network.nodes[0], &id).receipt;
    network.nodes[0].stop();
    network.nodes[0].file_system.restore_snapshot(&backup);
    assert_eq!(read_sent_texts(&mut network), ["closed", "last"]);
    assert_eq!(get_entry(&network.nodes[0], &id).receipt, saved);
    create_delete_request(&network.nodes[0], &id).expect_problem(409, "already_signed");
}

#[test]
fn node_without_its_disk_never_denies_a_saved_update() {
    let mut network = Network::start(4, |_| {});
    let saved = publish_text(&network.nodes[0], "closed");
    let node = &mut network.nodes[0];
    node.stop();
    node.file_system.remove_all_files();
    node.start();
    wait_until("state saved", || {
        let status = node.get(&format!("/v1/outbox/{}", saved.outbox_id)).send().unwrap().status().as_u16();
        assert!(matches!(status, 200 | 503), "status {status}");
        status == 200
    });
    assert_eq!(wait_for_outcome(node, &saved.outbox_id), None);
    assert_eq!(publish_text(node, "closed"), saved);
    node.wait_for_status(&format!("/v1/outbox/{UNKNOWN_ID}"), 404);
}

#[test]
fn queued_retry_finds_an_idempotency_key_of_release_0_1_0() {
    let mut network = Network::create(2, |_| {});
    let message = Incarnation::new(&network, 0, 1).with_present_time().sign_text("closed");
    write_deliveries(&network.nodes[1], &[(&message, Default::default())]);
    network.nodes[0].start();
    let id = queue_update(&network.nodes[0], "closed");
    for _ in 0..2 {
        network.start_stopped_nodes();
        assert_eq!(wait_for_outcome(&network.nodes[0], &id), None);
        assert_eq!(get_entry(&network.nodes[0], &id).receipt.id, get_id(&message));
        network.nodes[0].stop();
    }
}

#[test]
fn recovering_node_does_not_claim_that_a_retried_update_is_unsent() {
    let mut network = save_and_lose_update("closed");
    let receipt: serde_json::Value = create_request(&network.nodes[0], "closed", "").expect_json(202);
    let id = receipt["id"].as_str().unwrap();
    create_delete_request(&network.nodes[0], id).expect_status(202);
    assert_eq!(receipt["provisional"], true);
    network.start_stopped_nodes();
    assert_eq!(wait_for_outcome(&network.nodes[0], id), None);
}

#[test]
fn retry_succeeds_after_the_update_that_it_cites_is_pruned() {
    let network = Network::start(2, |node| node.config.retention.max_size_mib = 1);
    let node = &network.nodes[0];
    let cited: Receipt = create_request(node, "closed", "timeout_ms=50000").expect_json(201);
    let query = format!("timeout_ms=50000&link={}", cited.outbox_id);
    let expected: Receipt = create_request(node, "detour", &query).expect_json(201);
    while node.get(&format!("/v1/messages/{}", cited.id)).send().unwrap().status() == 200 {
        node.publish([1; 65_536]);
    }
    assert_eq!(create_request(node, "detour", &query).expect_json::<Receipt>(201), expected);
}

#[test]
fn publish_reports_a_revocation_during_its_wait_and_in_a_retry() {
    let mut network = Network::start(6, |_| {});
    network.nodes[1..].iter_mut().for_each(Node::stop);
    let node = &network.nodes[0];
    let request = create_request(node, "closed", "timeout_ms=3600000");
    let publisher = std::thread::spawn(|| request.expect_json::<Receipt>(202));
    wait_until("state pending", || !list_receipts(node).is_empty());
    let roster = network.create_second_roster(|draft| draft.members[0].is_revoked = true);
    node.request(Method::PUT, "/v1/roster").body(roster).expect_status(200);
    let retry: Receipt = create_request(node, "closed", "timeout_ms=0").expect_json(202);
    assert_eq!(retry.state, MessageState::Failed);
    assert_eq!(publisher.join().unwrap(), retry);
}

#[test]
fn updates_that_differ_only_in_links_have_different_outbox_ids() {
    let mut network = save_and_lose_update("acknowledged");
    let node = &network.nodes[0];
    let saved_id = queue_update(node, "acknowledged");
    create_delete_request(node, &saved_id).expect_status(202);
    let other: Receipt = create_request(node, "acknowledged", &format!("link={UNKNOWN_ID}")).expect_json(202);
    assert_ne!(other.outbox_id, saved_id);
    network.start_stopped_nodes();
    assert_eq!(wait_for_outcome(&network.nodes[0], &other.outbox_id).as_deref(), Some("key_reused"));
    assert_eq!(wait_for_outcome(&network.nodes[0], &saved_id), None);
}

#[test]
fn node_with_a_queued_update_starts_on_a_full_disk() {
    let mut network = start_recovering_node();
    let node = &mut network.nodes[0];
    queue_update(node, "closed");
    node.stop();
    node.file_system.set_capacity(Some(0));
    node.start();
    assert!(node.wait_for_start());
    assert_eq!(list_receipts(node).len(), 1);
    node.stop();
    node.file_system.set_capacity(None);
    network.start_stopped_nodes();
    network.nodes[0].publish("open again");
    assert_eq!(read_texts(&network.nodes[0]), ["closed", "open again"]);
}
