//! Links to messages that a node has not delivered yet, or no longer retains.

use std::{thread, time::Duration};

use nuhaven_client::types::{Delivery, MessageState, Receipt};

use crate::network::{Network, Node, RequestExt, UNKNOWN_ID, wait_until};
use crate::outbox::{create_request, get_entry, list_receipts, publish_text, wait_for_outcome};
use crate::retries::prune_message;

#[test]
fn reply_waits_for_a_link_that_is_saved_elsewhere() {
    let network = Network::start(10, |_| {});
    let node = &network.nodes[0];
    // Node 0 cannot vote for the links, or report them as delivered.
    let sync_guard = node.file_system.block_syncs();
    let ids = ["closed", "open"].map(|text| network.nodes[1].publish(text));
    let request = node.post(&format!("/v1/messages?timeout_ms=50000&link={}&link={}", ids[0], ids[1])).body("detour");
    let publisher = thread::spawn(|| request.expect_json::<Receipt>(201));
    // It exceeds the time for which a node that has no sign of a message waits for it.
    thread::sleep(Duration::from_millis(2500));
    drop(sync_guard);
    let reply = publisher.join().unwrap();
    assert_eq!(node.get(&format!("/v1/messages/{}", reply.id)).expect_json::<Delivery>(200).links, ids);
}

#[test]
fn replies_that_alternate_between_nodes_are_never_refused() {
    let network = Network::start(4, |_| {});
    let mut ids = vec![network.nodes[0].publish("0")];
    for index in 1..40 {
        let request = network.nodes[index % 4].post(&format!("/v1/messages?timeout_ms=50000&link={}", ids[index - 1]));
        ids.push(request.body(index.to_string()).expect_json::<Receipt>(201).id);
    }
    assert_eq!(network.nodes[0].get("/v1/deliveries?follow=true&limit=40").read_ids(), ids);
}

#[test]
fn reply_with_a_timeout_of_zero_gets_its_id_and_seq() {
    let network = Network::start(4, |_| {});
    for index in 0..10 {
        let cited_id = network.nodes[1].publish(index.to_string());
        network.nodes[0].wait_for_delivery(&cited_id);
        let response = network.nodes[0].post(&format!("/v1/messages?timeout_ms=0&link={cited_id}")).body("seen").send();
        let receipt: Receipt = response.unwrap().json().unwrap();
        assert!(matches!(receipt.state, MessageState::Pending | MessageState::Saved), "{receipt:?}");
        assert!(receipt.seq > 0 && receipt.id != receipt.outbox_id && !receipt.provisional, "{receipt:?}");
    }
}

#[test]
fn link_that_no_member_knows_is_refused_long_before_the_timeout() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    create_request(node, "detour", &format!("timeout_ms=3600000&link={UNKNOWN_ID}"))
        .expect_problem(422, "unknown_link");
    assert_eq!(list_receipts(node), []);
}

#[test]
fn pruned_link_is_refused_and_leaves_the_key_unused() {
    let network = Network::start(2, |node| node.config.retention.max_size_mib = 4);
    let (node, cited_id) = (&network.nodes[0], network.nodes[1].publish("closed"));
    node.wait_for_delivery(&cited_id);
    prune_message(node, &cited_id);
    create_request(node, "detour", &format!("timeout_ms=50000&link={cited_id}")).expect_problem(422, "unknown_link");
    create_request(node, "detour", "timeout_ms=50000").expect_status(201);
}

/// Returns the outcome of a queued reply to a retained update, which is pruned before the node can sign the reply.
fn reply_to_update_that_is_pruned_later(is_own: bool, is_restarted: bool) -> Option<String> {
    let mut network = Network::start(2, |node| node.config.retention.max_size_mib = 4);
    let cited = publish_text(&network.nodes[usize::from(!is_own)], "closed");
    let link = if is_own { &cited.outbox_id } else { &cited.id };
    let filler_ids = Vec::from_iter((0..24).map(|_| network.nodes[1].publish([1; 65_536])));
    network.nodes[0].wait_for_delivery(&filler_ids[23]);
    network.nodes.iter_mut().for_each(Node::stop);
    let node = &mut network.nodes[0];
    node.start();
    let reply_id = create_request(node, "detour", &format!("link={link}")).expect_json::<Receipt>(202).id;
    node.stop();
    node.config.retention.max_size_mib = 1;
    node.start();
    wait_until("pruning", || node.get(&format!("/v1/messages/{}", cited.id)).send().unwrap().status() != 200);
    if is_restarted {
        node.stop();
        node.start();
    }
    assert_eq!(get_entry(node, &reply_id).receipt.state, MessageState::Queued);
    network.start_stopped_nodes();
    let outcome = wait_for_outcome(&network.nodes[0], &reply_id);
    assert_eq!(get_entry(&network.nodes[0], &reply_id).links, [cited.id]);
    outcome
}

#[test]
fn queued_reply_cites_an_update_that_is_pruned_after_the_reply_is_accepted() {
    for (is_own, is_restarted) in [(false, false), (false, true), (true, false), (true, true)] {
        let outcome = reply_to_update_that_is_pruned_later(is_own, is_restarted);
        assert_eq!(outcome, None, "is_own {is_own}, is_restarted {is_restarted}");
    }
}
