//! Updates that are published while the node cannot sign or send them.

use std::time::Duration;

use jiff::Timestamp;
use nuhaven_client::Publication;
use nuhaven_client::types::{Delivery, MessageState, Outbox, OutboxEntry, Problem, Receipt, Status};
use reqwest::Method;
use reqwest::blocking::RequestBuilder;

use crate::network::{Network, Node, RequestExt, UNKNOWN_ID, run_async, wait_until};

pub fn start_recovering_node() -> Network {
    let mut network = Network::create(2, |_| {});
    network.nodes[0].start();
    network
}

/// `text` is both the payload and the idempotency key.
pub fn create_request(node: &Node, text: &str, query: &str) -> RequestBuilder {
    node.post(&format!("/v1/messages?queue=true&{query}")).header("idempotency-key", text).body(text.to_owned())
}

pub fn get_entry(node: &Node, id: &str) -> OutboxEntry {
    node.get(&format!("/v1/outbox/{id}")).expect_json(200)
}

pub fn list_receipts(node: &Node) -> Vec<Receipt> {
    node.get("/v1/outbox").expect_json::<Outbox>(200).outbox.into_iter().map(|entry| entry.receipt).collect()
}

/// Returns `None` if storage has failed during a change of the outbox.
pub fn try_list_receipts(node: &Node) -> Option<Vec<Receipt>> {
    let response = node.get("/v1/outbox").send().unwrap();
    if response.status() == 503 {
        assert_eq!(response.json::<Problem>().unwrap().code, "storage_failed");
        return None;
    }
    let outbox: Outbox = response.error_for_status().unwrap().json().unwrap();
    Some(outbox.outbox.into_iter().map(|entry| entry.receipt).collect())
}

pub fn read_texts(node: &Node) -> Vec<String> {
    read_messages(node.get("/v1/deliveries?aliases=true"))
}

pub fn read_messages(request: RequestBuilder) -> Vec<String> {
    request.read_deliveries().map(|record| String::from_utf8(record.decode_payload().unwrap()).unwrap()).collect()
}

pub fn create_delete_request(node: &Node, id: &str) -> RequestBuilder {
    node.request(Method::DELETE, &format!("/v1/outbox/{id}"))
}

pub fn queue_update(node: &Node, text: &str) -> String {
    create_request(node, text, "").expect_json::<Receipt>(202).outbox_id
}

pub fn publish_text(node: &Node, text: &str) -> Receipt {
    create_request(node, text, "timeout_ms=50000").expect_json(201)
}

/// Returns the error code of a failed update, and `None` for a saved one.
pub fn wait_for_outcome(node: &Node, id: &str) -> Option<String> {
    wait_until("a final state", || {
        let Receipt { state, provisional, .. } = get_entry(node, id).receipt;
        matches!(state, MessageState::Saved | MessageState::Failed) && !provisional
    });
    get_entry(node, id).receipt.error.map(|error| error.code)
}

/// Starts all nodes, and returns what node 1 has delivered before one more update of node 0, without padding.
pub fn read_sent_texts(network: &mut Network) -> Vec<String> {
    network.start_stopped_nodes();
    network.nodes[1].wait_for_delivery(&network.nodes[0].publish("last"));
    let mut texts = read_texts(&network.nodes[1]);
    assert_eq!(texts.pop().unwrap(), "last");
    texts.iter().map(|text| text.trim().to_owned()).collect()
}

#[test]
fn queued_updates_survive_a_restart_and_are_signed_in_order() {
    let mut network = start_recovering_node();
    let node = &mut network.nodes[0];
    node.post("/v1/messages").expect_problem(503, "recovering");
    let first: Receipt = create_request(node, "closed", "").expect_json(202);
    let second: Receipt = create_request(node, "open again", &format!("link={}", first.id)).expect_json(202);
    assert_eq!((first.state, first.seq, &first.id), (MessageState::Queued, 0, &first.outbox_id));
    assert_eq!(node.get(&format!("/v1/messages/{}", first.id)).expect_json::<Receipt>(202), first);
    node.stop();
    node.start();
    assert_eq!(create_request(node, "closed", "").expect_json::<Receipt>(202), first);
    create_request(node, "closed", "").body("other").expect_problem(422, "key_reused");
    node.post("/v1/messages").expect_problem(503, "recovering");
    assert_eq!(list_receipts(node), [first.clone(), second.clone()]);
    node.get(&format!("/v1/messages/{}", first.id)).expect_problem(503, "recovering");
    assert_eq!(get_entry(node, &first.id).payload.unwrap(), "Y2xvc2Vk");
    let restart_time = Timestamp::now();

    // A direct publish must not overtake the later ones.
    let mut expected = vec!["closed".to_owned(), "open again".to_owned()];
    expected.extend((0..150).map(|index| index.to_string()));
    expected[2..].iter().for_each(|text| drop(create_request(node, text, "").expect_status(202)));
    network.nodes[1].start();
    let node = &network.nodes[0];
    wait_until("a direct publish", || node.post("/v1/messages").body("direct").send().unwrap().status() == 201);
    expected.push("direct".to_owned());
    assert_eq!(read_texts(node), expected);
    assert_eq!(list_receipts(node), []);
    assert!(get_entry(node, &first.id).timestamp.parse::<Timestamp>().unwrap() < restart_time);
    let saved = get_entry(node, &first.id).receipt;
    assert_eq!((saved.state, &saved.outbox_id), (MessageState::Saved, &first.id));
    assert_eq!(create_request(node, "closed", "").expect_json::<Receipt>(201), saved);
    create_request(node, "open again", &format!("link={}", first.id)).expect_status(201);
    assert_eq!(node.get(&format!("/v1/messages/{}", second.id)).expect_json::<Delivery>(200).links, [saved.id]);
}

#[test]
fn update_that_cannot_be_sent_says_so_and_blocks_no_other() {
    let mut network = start_recovering_node();
    let node = &network.nodes[0];
    let broken: Receipt = create_request(node, "broken", &format!("link={UNKNOWN_ID}")).expect_json(202);
    let dependent: Receipt = create_request(node, "dependent", &format!("link={}", broken.id)).expect_json(202);
    let intact: Receipt = create_request(node, "intact", "").expect_json(202);
    run_async(async {
        let client = node.create_client();
        let receipt = client.publish(&Publication { queue: true, ..Publication::new("discarded") }).await.unwrap();
        assert_eq!(client.get_outbox_entry(&receipt.id).await.unwrap().receipt, receipt);
        client.delete_outbox_entry(&receipt.id).await.unwrap();
        assert_eq!(client.list_outbox().await.unwrap().count, 3);
    });
    network.start_stopped_nodes();
    network.nodes[0].wait_for_delivery(&intact.id);
    wait_until("the end of the batch", || list_receipts(&network.nodes[0]).len() == 2);
    network.nodes[0].stop();
    network.start_stopped_nodes();

    let node = &network.nodes[0];
    for id in [&broken.id, &dependent.id] {
        let OutboxEntry { receipt, payload, .. } = get_entry(node, id);
        assert_eq!((receipt.state, receipt.error.unwrap().code.as_str()), (MessageState::Failed, "unknown_link"));
        assert!(!payload.unwrap().is_empty());
        let error = run_async(async { node.create_client().get_message(id).await }).unwrap_err();
        assert!(!error.is_transient() && error.to_string().contains("has failed"), "{error}");
    }
    let path = format!("/v1/outbox/{}", dependent.id);
    node.request_without_token(Method::DELETE, &path).bearer_auth(node.read_token(2)).expect_problem(403, "`publish`");
    node.request(Method::DELETE, &path).expect_status(204);
    node.get(&path).expect_problem(404, "unknown_message");
    create_request(node, "broken", "").expect_status(201);
    assert_eq!(list_receipts(node), []);
    assert_eq!(read_texts(node), ["intact", "broken"]);
}

#[test]
fn retry_of_a_deleted_update_is_refused_also_after_a_restart() {
    let mut network = start_recovering_node();
    let retry_query = format!("first_attempt={}", Timestamp::now());
    let node = &network.nodes[0];
    let early_id = queue_update(node, "deleted before the fence");
    create_delete_request(node, &early_id).expect_status(202);
    let link_query = format!("link={UNKNOWN_ID}");
    let reply: Receipt = create_request(node, "reply", &link_query).expect_json(202);
    network.start_stopped_nodes();
    assert_eq!(wait_for_outcome(&network.nodes[0], &reply.id).unwrap(), "unknown_link");
    create_delete_request(&network.nodes[0], &reply.id).expect_status(204);
    for _ in 0..2 {
        let node = &network.nodes[0];
        create_request(node, "deleted before the fence", &retry_query).expect_problem(500, "outcome_unknown");
        create_request(node, "reply", &format!("{link_query}&{retry_query}")).expect_problem(409, "deleted");
        network.nodes[0].stop();
        network.start_stopped_nodes();
    }
    let node = &network.nodes[0];
    let saved = publish_text(node, "deleted before the fence");
    assert_eq!(create_request(node, "deleted before the fence", &retry_query).expect_json::<Receipt>(201), saved);
    create_request(node, "reply", &retry_query).expect_status(201);
    assert_eq!(read_sent_texts(&mut network), ["deleted before the fence", "reply"]);
}

#[test]
fn deletion_on_a_full_disk_has_an_unknown_outcome_and_the_list_does_not_omit_its_update() {
    let network = start_recovering_node();
    let node = &network.nodes[0];
    let id = queue_update(node, "closed");
    node.file_system.set_capacity(Some(0));
    create_delete_request(node, &id).expect_problem(500, "outcome_unknown");
    node.get("/v1/outbox").expect_problem(503, "storage_failed");
}

#[test]
fn pending_update_is_listed_read_and_cited() {
    let mut network = Network::start(2, |_| {});
    network.nodes[1].stop();
    let node = &mut network.nodes[0];
    let first: Receipt = create_request(node, "closed", "timeout_ms=0").expect_json(202);
    let second: Receipt = create_request(node, "detour", &format!("timeout_ms=0&link={}", first.id)).expect_json(202);
    node.stop();
    node.start();
    let third: Receipt = create_request(node, "open", &format!("link={}", second.outbox_id)).expect_json(202);
    assert_eq!([first.state, third.state], [MessageState::Pending, MessageState::Queued]);
    let expected = [&first, &second, &third].map(|receipt| Receipt { provisional: true, ..receipt.clone() });
    assert_eq!(list_receipts(node), expected);
    for id in [&first.id, &first.outbox_id] {
        assert_eq!(get_entry(node, id).payload.unwrap(), "Y2xvc2Vk");
        node.request(Method::DELETE, &format!("/v1/outbox/{id}")).expect_problem(409, "already_signed");
    }
    network.start_stopped_nodes();
    let records = network.nodes[1].get("/v1/deliveries?follow=true&limit=3").read_deliveries();
    assert_eq!(records.map(|record| record.links).collect::<Vec<_>>(), [vec![], vec![first.id], vec![second.id]]);
}

#[test]
fn pending_update_keeps_its_id_across_a_roster_change() {
    let mut network = Network::start(2, |_| {});
    network.nodes[1].stop();
    let pending: Receipt = create_request(&network.nodes[0], "closed", "timeout_ms=0").expect_json(202);
    let roster = network.create_second_roster(|draft| draft.members[1].quota.messages_per_second -= 1);
    network.nodes[0].request(Method::PUT, "/v1/roster").body(roster).expect_status(200);
    network.start_stopped_nodes();
    assert_eq!(wait_for_outcome(&network.nodes[0], &pending.id), None);
    network.nodes[0].stop();
    network.start_stopped_nodes();

    let node = &network.nodes[0];
    assert_eq!(get_entry(node, &pending.outbox_id).receipt, Receipt { state: MessageState::Saved, ..pending.clone() });
    let reply: Receipt = create_request(node, "reply", &format!("link={}", pending.id)).expect_json(201);
    for node in &network.nodes {
        node.wait_for_delivery(&reply.id);
        let records = node.get("/v1/deliveries?aliases=true").read_deliveries();
        let expected = [(pending.id.clone(), vec![]), (reply.id.clone(), vec![pending.id.clone()])];
        assert_eq!(Vec::from_iter(records.map(|record| (record.id, record.links))), expected);
    }
}

#[test]
fn updates_of_a_revoked_member_are_failed() {
    let mut network = Network::start(6, |_| {});
    let roster = network.create_second_roster(|draft| draft.members[0].is_revoked = true);
    network.nodes[1..].iter_mut().for_each(Node::stop);
    let node = &mut network.nodes[0];
    create_request(node, "pending", "timeout_ms=0").expect_status(202);
    node.stop();
    node.start();
    create_request(node, "queued", "").expect_status(202);
    node.request(Method::PUT, "/v1/roster").body(roster).expect_status(200);
    create_request(node, "refused", "").expect_problem(403, "revoked");
    let states: Vec<_> =
        list_receipts(node).into_iter().map(|receipt| (receipt.state, receipt.error.unwrap().code)).collect();
    assert_eq!(states, vec![(MessageState::Failed, "revoked".to_owned()); 2]);
}

#[test]
fn earlier_of_two_hosts_with_one_key_is_fenced_and_does_not_displace_the_later_one() {
    let mut network = Network::start(5, |_| {});
    publish_text(&network.nodes[0], "first host");
    let mut second = network.nodes[0].create_second_host();
    second.start();
    wait_until("the problem `fenced`", || {
        let Status { problems, .. } = network.nodes[0].get("/v1/status").expect_json(200);
        problems.iter().any(|problem| problem.kind == "fenced")
    });
    create_request(&network.nodes[0], "refused", "").expect_problem(403, "fenced");
    let revocation = network.create_second_roster(|draft| draft.members[0].is_revoked = true);
    let request = network.nodes[0].request(reqwest::Method::PUT, "/v1/roster").body(revocation);
    request.expect_problem(422, "cannot spread");
    second.wait_for_status("/readyz", 200);
    publish_text(&second, "second host");
    for peer in &mut network.nodes[1..] {
        peer.stop();
        peer.start();
        peer.wait_for_status("/readyz", 200);
    }
    network.nodes[1].wait_for_delivery(&publish_text(&second, "after the restarts").id);
    assert_eq!(read_texts(&network.nodes[1]), ["first host", "second host", "after the restarts"]);
}

#[test]
fn earlier_of_two_hosts_with_one_key_is_fenced_while_a_voter_is_down() {
    for voter_count in [4, 5] {
        let mut network = Network::start(voter_count, |_| {});
        publish_text(&network.nodes[0], "first host");
        network.nodes[1].stop();
        let mut second = network.nodes[0].create_second_host();
        second.start();
        wait_until("the problem `fenced`", || {
            let Status { problems, .. } = network.nodes[0].get("/v1/status").expect_json(200);
            problems.iter().any(|problem| problem.kind == "fenced")
        });
        second.wait_for_status("/readyz", 200);
        publish_text(&second, "second host");
    }
}

#[test]
fn failed_queued_update_is_a_problem_until_it_is_deleted() {
    let mut network = start_recovering_node();
    let receipt: Receipt = create_request(&network.nodes[0], "reply", &format!("link={UNKNOWN_ID}")).expect_json(202);
    let has_problem = |node: &Node| {
        let status: Status = node.get("/v1/status").expect_json(200);
        status.problems.iter().any(|problem| problem.kind == "failed_updates")
    };
    assert!(!has_problem(&network.nodes[0]));
    network.start_stopped_nodes();
    for _ in 0..2 {
        wait_until("the status reports the failure", || has_problem(&network.nodes[0]));
        network.nodes[0].stop();
        network.start_stopped_nodes();
    }
    let node = &network.nodes[0];
    node.request(Method::DELETE, &format!("/v1/outbox/{}", receipt.id)).send().unwrap().error_for_status().unwrap();
    wait_until("the problem has ended", || !has_problem(node));
}

#[test]
fn failed_queued_update_is_removed_after_a_retry_whose_client_disconnects() {
    let mut network = start_recovering_node();
    create_request(&network.nodes[0], "reply", &format!("link={UNKNOWN_ID}")).expect_status(202);
    create_request(&network.nodes[0], "other", &format!("link={UNKNOWN_ID}")).expect_status(202);
    network.start_stopped_nodes();
    let wait_for_failed_count = |node: &Node, expected_count: usize| {
        wait_until("the expected number of failed updates", || {
            let Status { problems, .. } = node.get("/v1/status").expect_json(200);
            let prefix = format!("{expected_count} ");
            problems.iter().any(|problem| problem.kind == "failed_updates" && problem.detail.starts_with(&prefix))
        });
    };
    let node = &network.nodes[0];
    wait_for_failed_count(node, 2);
    let sync_guard = node.file_system.block_syncs();
    wait_until("a signed retry", || {
        assert!(create_request(node, "reply", "").timeout(Duration::from_secs(1)).send().unwrap_err().is_timeout());
        node.get("/v1/status").expect_json::<Status>(200).buffers.outbox_messages > 0
    });
    // Lets the server detect the disconnection before the outcome arrives.
    std::thread::sleep(Duration::from_millis(300));
    drop(sync_guard);
    wait_until("the delivery of the retry", || read_texts(node) == ["reply"]);
    wait_for_failed_count(node, 1);
    assert_eq!(list_receipts(node).len(), 1);
}
