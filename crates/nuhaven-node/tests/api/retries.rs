//! An identical retry returns the same update, whatever has become of the messages that it cites.

use nuhaven_client::types::{MessageState, Outbox, Receipt};
use nuhaven_proto::message::Message;
use nuhaven_proto::storage::{Origin, Record};
use reqwest::Method;

use crate::aliases::{create_copy, create_plain};
use crate::history::{Incarnation, append_records, find_bytes, get_id, write_deliveries};
use crate::network::{Network, Node, RequestExt, wait_until};
use crate::outbox::{create_request, get_entry, read_texts};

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
fn retry_returns_its_update_after_the_replacement_of_its_link_is_pruned() {
    let mut network = create_network();
    let message = Incarnation::new(&network, 0, 1).sign_text("closed");
    append_records(&network.nodes[0], [Record::Displaced(&message)]);
    network.start_stopped_nodes();
    let (node, old_id) = (&network.nodes[0], get_id(&message));
    let reply_id = publish_reply(node, &old_id);
    prune_message(node, &old_id);
    assert_retry_returns(node, &old_id, &reply_id);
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

#[test]
fn node_without_room_for_a_key_refuses_new_updates_and_answers_retries() {
    let mut network = create_network();
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    let first_id = create_request(node, "closed", "timeout_ms=50000").expect_json::<Receipt>(201).id;
    // 1 MiB has room for 1,872 keys.
    let publish = |number: u32| create_request(node, &number.to_string(), "timeout_ms=0").send().unwrap();
    let is_refused = |number| publish(number).text().unwrap().contains("keys_full");
    assert!((0..5000).any(is_refused), "the node has accepted 5,000 updates");
    assert_eq!(create_request(node, "closed", "").expect_json::<Receipt>(201).id, first_id);
    node.wait_for_delivery(&network.nodes[1].publish("open"));
    network.nodes[0].stop();
    network.nodes[0].config.retention.max_size_mib = 2;
    network.start_stopped_nodes();
    network.nodes[0].publish("reopened");
}

/// Returns an incarnation of node 0 whose keys have not expired when the node fetches its messages.
fn create_recent_incarnation(network: &Network, number: u32) -> Incarnation {
    let mut incarnation = Incarnation::new(network, 0, number);
    incarnation.draft.timestamp_micros = jiff::Timestamp::now().as_microsecond() as u64;
    incarnation
}

/// Node 0 has lost its disk. Node 1 holds its update and a reply, which were both signed again. Returns the stopped
/// network, the first id of the update, and the delivered update and reply.
fn create_thread_with_lost_ids() -> (Network, String, [Message; 2]) {
    let network = create_network();
    let first_id = get_id(&create_recent_incarnation(&network, 1).sign_text("closed"));
    let mut incarnation = create_recent_incarnation(&network, 2);
    let closed = incarnation.sign_text("closed");
    let reply = incarnation.sign_reply("detour", &[&closed]);
    write_deliveries(&network.nodes[1], &[create_plain(&closed), create_plain(&reply)]);
    (network, first_id, [closed, reply])
}

#[test]
fn retry_that_cites_an_id_which_was_lost_with_the_disk_is_neither_refused_nor_confirmed() {
    let (mut network, first_id, [closed, reply]) = create_thread_with_lost_ids();
    network.start_stopped_nodes();
    let (node, query) = (&network.nodes[0], format!("link={first_id}"));
    node.wait_for_delivery(&get_id(&reply));
    create_request(node, "detour", &query).expect_problem(500, "unverifiable_retry");
    create_request(node, "detour", &query).body("other").expect_problem(422, "key_reused");
    create_request(node, "detour", &format!("{query}&link={}", get_id(&closed))).expect_problem(422, "key_reused");
    create_request(node, "detour", &format!("link={}", get_id(&reply))).expect_problem(422, "key_reused");
    assert_eq!(publish_reply(node, &get_entry(node, &get_id(&closed)).receipt.outbox_id), get_id(&reply));
    assert_eq!(read_texts(node), ["closed", "detour"]);
    prune_message(node, &get_id(&reply));
    create_request(node, "detour", &query).expect_problem(500, "unverifiable_retry");
}

#[test]
fn queued_retry_that_cites_an_id_which_was_lost_with_the_disk_fails_as_unverifiable() {
    let (mut network, first_id, _) = create_thread_with_lost_ids();
    network.nodes[0].start();
    let queued: Receipt = create_request(&network.nodes[0], "detour", &format!("link={first_id}")).expect_json(202);
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    node.publish("open");
    let receipt = get_entry(node, &queued.outbox_id).receipt;
    let error_code = receipt.error.map(|error| error.code);
    assert_eq!((receipt.state, error_code.as_deref()), (MessageState::Failed, Some("unverifiable_retry")));
    node.request(Method::DELETE, &format!("/v1/outbox/{}", queued.outbox_id)).expect_status(202);
}

#[test]
fn successful_retry_replaces_a_queued_retry_that_failed_as_unverifiable() {
    let (mut network, first_id, [closed, reply]) = create_thread_with_lost_ids();
    network.nodes[0].start();
    let queued: Receipt = create_request(&network.nodes[0], "detour", &format!("link={first_id}")).expect_json(202);
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    node.publish("open");
    assert_eq!(get_entry(node, &queued.outbox_id).receipt.state, MessageState::Failed);
    assert_eq!(publish_reply(node, &get_id(&closed)), get_id(&reply));
    assert_eq!(get_entry(node, &queued.outbox_id).receipt.state, MessageState::Saved);
    node.get(&format!("/v1/messages/{}", queued.outbox_id)).expect_status(200);
    assert_eq!(node.get("/v1/outbox").expect_json::<Outbox>(200).count, 0);
    create_request(node, "thanks", &format!("link={}", queued.outbox_id)).expect_status(201);
}

#[test]
#[should_panic(expected = "known issue U38")]
fn known_issue_u38_retry_that_cites_an_id_which_was_lost_with_the_disk_returns_no_update() {
    let (mut network, first_id, [_, reply]) = create_thread_with_lost_ids();
    network.start_stopped_nodes();
    network.nodes[0].wait_for_delivery(&get_id(&reply));
    let response = create_request(&network.nodes[0], "detour", &format!("link={first_id}")).send().unwrap();
    assert_eq!(response.status(), 201, "known issue U38");
}

#[test]
fn retry_after_a_disk_loss_that_cites_a_pruned_alias_returns_its_update() {
    let mut network = Network::create(2, |node| node.config.retention.max_size_mib = 8);
    let [first, alias] = [1, 2].map(|number| Incarnation::new(&network, 1, number).sign_text("closed"));
    let reply = create_recent_incarnation(&network, 1).sign_reply("detour", &[&alias]);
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

#[test]
fn queued_retry_of_a_restored_reply_is_recorded_once() {
    let mut network = create_network();
    let mut incarnation = create_recent_incarnation(&network, 1);
    let closed = incarnation.sign_text("closed");
    let reply = incarnation.sign_reply("detour", &[&closed]);
    let node = &mut network.nodes[0];
    for message in [&closed, &reply] {
        append_records(node, [Record::Origin(message.header().reference(), Origin::Peer), Record::Message(message)]);
    }
    node.start();
    let queued: Receipt = create_request(node, "detour", &format!("link={}", get_id(&closed))).expect_json(202);
    assert_eq!(queued.state, MessageState::Queued);
    // The signer polls every 100 ms. A late poll only checks less.
    let counts = [(); 2].map(|()| {
        std::thread::sleep(std::time::Duration::from_millis(500));
        find_bytes(node, &reply.header().id().0).len()
    });
    assert_eq!(counts[0], counts[1]);
}
