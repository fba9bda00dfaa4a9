//! An identical retry returns the same update, whatever has become of the messages that it cites.

use nuhaven_client::types::{MessageState, Receipt};
use reqwest::Method;

use crate::aliases::{create_copy, create_plain};
use crate::history::{Incarnation, get_id, write_deliveries};
use crate::network::{Network, Node, RequestExt, wait_until};
use crate::outbox::{create_request, get_entry, list_receipts, publish_text, read_texts, wait_for_outcome};

fn create_network() -> Network {
    Network::create(2, |node| node.config.retention.max_size_mib = 1)
}

pub fn prune_message(node: &Node, id: &str) {
    while node.get(&format!("/v1/messages/{id}")).send().unwrap().status() == 200 {
        node.publish([1; 65_536]);
    }
}

fn publish_reply(node: &Node, link: &str) -> String {
    create_request(node, "detour", &format!("timeout_ms=50000&link={link}")).expect_json::<Receipt>(201).id
}

fn assert_retry_returns(node: &Node, link: &str, expected_id: &str) {
    assert_eq!(publish_reply(node, link), expected_id);
    create_request(node, "detour", &format!("link={}", "1".repeat(64))).expect_problem(422, "key_reused");
}

#[test]
fn retry_that_cites_a_pruned_alias_returns_its_update() {
    let mut network = create_network();
    let [first, second] = [1, 2].map(|number| Incarnation::new(&network, 1, number).sign_text("closed"));
    network.nodes.iter().for_each(|node| write_deliveries(node, &[create_plain(&first), create_copy(&second, &first)]));
    network.start_stopped_nodes();
    let (node, alias_id) = (&network.nodes[0], get_id(&second));
    let reply_id = publish_reply(node, &alias_id);
    prune_message(node, &alias_id);
    assert_retry_returns(node, &alias_id, &reply_id);
}

#[test]
fn retry_after_the_size_limit_has_pruned_its_message_returns_that_message() {
    let mut network = create_network();
    network.start_stopped_nodes();
    let first = publish_text(&network.nodes[0], "closed");
    prune_message(&network.nodes[0], &first.id);
    network.nodes[0].stop();
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    assert_eq!(publish_text(node, "closed"), first);
    create_request(node, "closed", "").body("open").expect_problem(422, "key_reused");
    node.get(&format!("/v1/outbox/{}", first.outbox_id)).expect_problem(404, &first.id);
    node.request(Method::DELETE, &format!("/v1/outbox/{}", first.outbox_id)).expect_problem(409, "already_signed");
}

/// The key of the reply expires 25 s after that of its link.
#[test]
fn retry_returns_its_update_after_the_outbox_id_that_it_cites_has_expired() {
    let mut network = Network::create(2, |node| node.config.retention.max_age_hours = 50.0 / 3600.0);
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    let link = create_request(node, "closed", "timeout_ms=50000").expect_json::<Receipt>(201).outbox_id;
    std::thread::sleep(std::time::Duration::from_secs(25));
    let reply_id = publish_reply(node, &link);
    wait_until("an expired link", || node.get(&format!("/v1/outbox/{link}")).send().unwrap().status() == 404);
    assert_retry_returns(node, &link, &reply_id);
}

/// Node 0 has saved an update and a reply, which were pending during a roster change, and has lost its disk. Returns the
/// stopped network, and the receipts from before the change.
fn create_lost_thread() -> (Network, [Receipt; 2]) {
    let mut network = create_network();
    network.start_stopped_nodes();
    network.nodes[1].stop();
    let node = &network.nodes[0];
    let closed: Receipt = create_request(node, "closed", "timeout_ms=0").expect_json(202);
    let reply: Receipt = create_request(node, "detour", &format!("timeout_ms=0&link={}", closed.id)).expect_json(202);
    let roster = network.create_second_roster(|draft| draft.members[1].quota.messages_per_second -= 1);
    node.request(Method::PUT, "/v1/roster").body(roster).expect_status(200);
    network.start_stopped_nodes();
    network.nodes[1].wait_for_delivery(&reply.id);
    network.nodes.iter_mut().for_each(Node::stop);
    network.nodes[0].file_system.remove_all_files();
    (network, [closed, reply])
}

#[test]
fn retry_after_a_disk_loss_that_cites_an_id_from_before_a_roster_change_returns_its_update() {
    let (mut network, [closed, reply]) = create_lost_thread();
    network.start_stopped_nodes();
    let (node, query) = (&network.nodes[0], format!("link={}", closed.id));
    assert_retry_returns(node, &closed.id, &reply.id);
    create_request(node, "detour", &query).body("other").expect_problem(422, "key_reused");
    create_request(node, "detour", &format!("{query}&{query}")).expect_problem(422, "key_reused");
    create_request(node, "detour", &format!("link={}", reply.id)).expect_problem(422, "key_reused");
    assert_eq!(publish_reply(node, &closed.outbox_id), reply.id);
    assert_eq!(read_texts(node), ["closed", "detour"]);
    prune_message(node, &reply.id);
    assert_retry_returns(node, &closed.id, &reply.id);
}

#[test]
fn queued_retry_after_a_disk_loss_that_cites_an_id_from_before_a_roster_change_reads_saved() {
    let (mut network, [closed, reply]) = create_lost_thread();
    network.nodes[0].start();
    let queued: Receipt = create_request(&network.nodes[0], "detour", &format!("link={}", closed.id)).expect_json(202);
    assert_eq!((queued.state, &queued.outbox_id), (MessageState::Queued, &reply.outbox_id));
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    assert_eq!(wait_for_outcome(node, &queued.outbox_id), None);
    assert_eq!(get_entry(node, &queued.outbox_id).receipt.id, reply.id);
    assert_eq!(list_receipts(node), []);
    create_request(node, "thanks", &format!("link={}", queued.outbox_id)).expect_status(201);
    assert_eq!(read_texts(node), ["closed", "detour", "thanks"]);
}

#[test]
fn retry_after_a_disk_loss_that_cites_a_pruned_alias_returns_its_update() {
    let mut network = Network::create(2, |node| node.config.retention.max_size_mib = 8);
    let [first, alias] = [1, 2].map(|number| Incarnation::new(&network, 1, number).sign_text("closed"));
    let reply = Incarnation::new(&network, 0, 1).with_present_time().sign_reply("detour", &[&alias]);
    network.nodes.iter().for_each(|node| write_deliveries(node, &[create_plain(&first), create_copy(&alias, &first)]));
    // These put the reply in a later segment than the alias.
    let mut other_sender = Incarnation::new(&network, 1, 3);
    for index in 0..64 {
        let message = other_sender.sign_text(&format!("{index:65000}"));
        network.nodes.iter().for_each(|node| write_deliveries(node, &[create_plain(&message)]));
    }
    write_deliveries(&network.nodes[1], &[create_plain(&reply)]);
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    node.wait_for_delivery(&get_id(&reply));
    prune_message(node, &get_id(&alias));
    node.get(&format!("/v1/messages/{}", get_id(&reply))).expect_status(200);
    assert_eq!(publish_reply(node, &get_id(&alias)), get_id(&reply));
}
