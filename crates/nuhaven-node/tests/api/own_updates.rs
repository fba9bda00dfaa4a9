//! Which of its own messages a node signs again, and how long it recognizes their copies.

use nuhaven_client::types::{Checkpoint, Receipt};
use nuhaven_client::{Event, Subscription, SubscriptionOptions};
use nuhaven_proto::message::Content;
use nuhaven_proto::storage::{Origin, Record};
use nuhaven_proto::types::Votes;

use crate::aliases::{create_copy, create_plain};
use crate::history::{Incarnation, append_records, get_id, write_deliveries};
use crate::network::{Network, Node, RequestExt, run_async};

fn create_small_network(node_count: usize) -> Network {
    Network::create(node_count, |node| node.config.retention.max_size_mib = 1)
}

fn prune_message(node: &Node, id: &str) {
    while node.get(&format!("/v1/messages/{id}?payload=false")).send().unwrap().status() == 200 {
        node.publish([0; 65_536]);
    }
}

/// Starts a network that has delivered a newer message of node 0 than those in its log. Returns node 1's record count
/// after one more update.
fn count_records_after_newer_message(network: &mut Network) -> usize {
    let newer = Incarnation::new(network, 0, 2).sign_text("open");
    network.nodes.iter().for_each(|node| write_deliveries(node, &[create_plain(&newer)]));
    network.start_stopped_nodes();
    network.nodes[1].wait_for_delivery(&network.nodes[0].publish("last"));
    network.nodes[1].get("/v1/deliveries").read_ids().len()
}

#[test]
fn forged_message_of_which_only_a_vote_remains_is_not_taken_for_an_update() {
    let mut network = Network::create(5, |_| {});
    let forged = Incarnation::new(&network, 0, 1).sign_text("forged");
    let reference = forged.header().reference();
    let records = [
        Record::Origin(reference, Origin::Peer),
        Record::Message(&forged),
        Record::Votes(reference, Votes::READY),
        Record::Incarnation(Incarnation::new(&network, 0, 2).draft.slot.seq),
        Record::Discard(reference),
    ];
    append_records(&network.nodes[0], records);
    for peer in &network.nodes[1..4] {
        append_records(peer, [Record::Message(&forged), Record::Votes(reference, Votes::ECHO)]);
    }
    assert_eq!(count_records_after_newer_message(&mut network), 2);
}

#[test]
fn pending_update_of_a_backup_is_not_sent_after_newer_ones() {
    let mut network = Network::create(4, |_| {});
    let pending = Incarnation::new(&network, 0, 1).sign_text("closed");
    append_records(&network.nodes[0], [Record::Incarnation(pending.header().slot().seq), Record::Message(&pending)]);
    assert_eq!(count_records_after_newer_message(&mut network), 2);
}

#[test]
fn reply_to_a_lost_update_blocks_no_later_one() {
    let mut network = Network::create(4, |_| {});
    let mut sender = Incarnation::new(&network, 0, 1);
    let lost = sender.sign_text("closed");
    let reply = sender.sign_reply("reply", &[&lost]);
    append_records(&network.nodes[0], [Record::Incarnation(lost.header().slot().seq), Record::Message(&reply)]);
    network.start_stopped_nodes();
    let later_id = network.nodes[0].publish("later");
    assert_eq!(network.nodes[0].get("/v1/deliveries").read_ids(), [later_id]);
}

#[test]
fn retry_after_the_size_limit_has_pruned_its_message_returns_that_message() {
    let mut network = create_small_network(2);
    network.start_stopped_nodes();
    let publish =
        |node: &Node, text: &'static str| node.post("/v1/messages").header("idempotency-key", "key").body(text);
    let first: Receipt = publish(&network.nodes[0], "closed").expect_json(201);
    prune_message(&network.nodes[0], &first.id);
    network.nodes[0].stop();
    network.start_stopped_nodes();
    assert_eq!(publish(&network.nodes[0], "closed").expect_json::<Receipt>(201).id, first.id);
    publish(&network.nodes[0], "open").expect_problem(422, "key_reused");
}

#[test]
fn pruned_alias_is_neither_cited_nor_missed() {
    let mut network = create_small_network(2);
    let [first, second] = [1, 2].map(|number| Incarnation::new(&network, 1, number).sign_text("closed"));
    network.nodes.iter().for_each(|node| write_deliveries(node, &[create_plain(&first), create_copy(&second, &first)]));
    network.start_stopped_nodes();
    let (node, mut checkpoint) = (&network.nodes[0], Checkpoint::default());
    prune_message(node, &get_id(&second));
    node.wait_for_delivery(&network.nodes[1].publish("open"));
    checkpoint.advance(1, first.header().slot().seq.0);
    let records = node.resume(&checkpoint, "sender=node-0001").read_deliveries();
    assert_eq!(Vec::from_iter(records.map(|record| record.prev)), [Some(get_id(&first))]);
}

#[test]
fn subscription_reaches_the_end_checkpoint_past_a_pruned_alias() {
    let mut network = create_small_network(2);
    let [first, second] = [1, 2].map(|number| Incarnation::new(&network, 1, number).sign_text("closed"));
    network.nodes.iter().for_each(|node| write_deliveries(node, &[create_plain(&first), create_copy(&second, &first)]));
    network.start_stopped_nodes();
    let (node, mut checkpoint) = (&network.nodes[0], Checkpoint::default());
    prune_message(node, &get_id(&second));
    checkpoint.advance(1, first.header().slot().seq.0);
    let options = SubscriptionOptions { accept_gap: true, ..SubscriptionOptions::default() };
    let mut subscription = Subscription::new(vec![node.create_client()], checkpoint, options);
    let last_id = node.publish("open");
    run_async(async {
        while !matches!(subscription.next_event().await.unwrap(), Event::Delivery(record) if record.id == last_id) {}
        let end = node.create_client().get_checkpoint(0).await.unwrap().checkpoint;
        assert_eq!(Vec::from_iter(subscription.checkpoint().entries()), Vec::from_iter(end.entries()));
    });
}

#[test]
fn replies_to_both_copies_are_listed_after_the_copies_are_pruned() {
    let mut network = Network::create(2, |node| node.config.retention.max_size_mib = 4);
    let copies = [1, 2].map(|number| Incarnation::new(&network, 1, number).sign_text("closed"));
    let deliveries = [create_plain(&copies[0]), create_copy(&copies[1], &copies[0])];
    network.nodes.iter().for_each(|node| write_deliveries(node, &deliveries));
    network.start_stopped_nodes();
    let (node, ids) = (&network.nodes[0], copies.each_ref().map(get_id));
    (0..16).for_each(|_| drop(node.publish([0; 65_536])));
    let publish_reply =
        |id| node.post(&format!("/v1/messages?link={id}")).body("detour").expect_json::<Receipt>(201).id;
    let reply_ids = ids.each_ref().map(publish_reply);
    prune_message(node, &ids[1]);
    for id in &ids {
        assert_eq!(node.get(&format!("/v1/messages/{id}/replies")).read_ids(), reply_ids);
    }
}

#[test]
fn replies_to_another_update_with_the_same_key_are_not_listed() {
    let mut network = Network::create(4, |_| {});
    let mut sender = Incarnation::new(&network, 2, 1);
    let first = sender.sign_text("open");
    let second = sender.sign_content(Content { payload: "closed".into(), ..first.to_content() });
    let reply = sender.sign_reply("confirmed", &[&second]);
    let node = &mut network.nodes[0];
    write_deliveries(node, &[create_plain(&first), create_copy(&second, &first), create_plain(&reply)]);
    node.start();
    let replies =
        [&first, &second].map(|cited| node.get(&format!("/v1/messages/{}/replies", get_id(cited))).read_ids());
    assert_eq!(replies, [vec![], vec![get_id(&reply)]]);
}

/// Node 1 is running and returns one copy. Node 0 has the opposite order, and a reply. Also returns the ids of both copies.
fn create_opposite_orders() -> (Network, [String; 2]) {
    let mut network = Network::create(4, |_| {});
    let [received, omitted] = [1, 2].map(|number| Incarnation::new(&network, 2, number).sign_text("closed"));
    let reply = Incarnation::new(&network, 3, 1).sign_reply("confirmed", &[&received]);
    let log = [create_plain(&omitted), create_copy(&received, &omitted), create_plain(&reply)];
    write_deliveries(&network.nodes[0], &log);
    write_deliveries(&network.nodes[1], &[create_plain(&received), create_copy(&omitted, &received)]);
    network.nodes[1].start();
    (network, [get_id(&received), get_id(&omitted)])
}

/// Returns the ids of the records before the next alias.
async fn read_until_alias(subscription: &mut Subscription) -> Vec<String> {
    let mut ids = Vec::new();
    loop {
        match subscription.next_event().await.unwrap() {
            Event::Delivery(delivery) => ids.push(delivery.id),
            Event::Alias(_) => return ids,
            _ => {}
        }
    }
}

#[test]
fn subscription_cites_the_copy_that_it_has_returned_after_a_failover() {
    let (mut network, [received_id, _]) = create_opposite_orders();
    let clients = [1, 0].map(|index| network.nodes[index].create_client());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut subscription = Subscription::new(clients.into(), Checkpoint::default(), SubscriptionOptions::default());
    let ids = runtime.block_on(read_until_alias(&mut subscription));
    assert_eq!(ids, [received_id], "precondition: the client's records from node 1");
    network.nodes[1].stop();
    network.nodes[0].start();
    let record = loop {
        if let Event::Delivery(record) = runtime.block_on(subscription.next_event()).unwrap() {
            break record;
        }
    };
    assert_eq!(record.links, ids);
}

#[test]
#[should_panic(expected = "known issue U7")]
fn known_issue_u7_checkpoint_that_covers_both_copies_gets_the_other_id() {
    let (mut network, [received_id, omitted_id]) = create_opposite_orders();
    let (ids, checkpoint) = run_async(async {
        let clients = vec![network.nodes[1].create_client()];
        let mut subscription = Subscription::new(clients, Checkpoint::default(), SubscriptionOptions::default());
        (read_until_alias(&mut subscription).await, subscription.checkpoint().clone())
    });
    assert_eq!(ids, [received_id], "precondition: the client's records from node 1");
    network.nodes[1].stop();
    network.nodes[0].start();
    let record = network.nodes[0].resume(&checkpoint, "").read_deliveries().next().unwrap();
    assert!(record.links == ids || record.links == [omitted_id], "{record:?}");
    assert_eq!(record.links, ids, "known issue U7");
}
