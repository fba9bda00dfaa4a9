//! Idempotency keys never refuse an update, and a retry that states its `first_attempt` is never a second update.

use std::sync::atomic::{AtomicU32, Ordering};

use jiff::Timestamp;
use nuhaven_client::types::{Receipt, Status};

use crate::network::{Network, Node, RequestExt, wait_until};
use crate::outbox::{create_request, list_receipts, publish_text, read_texts, wait_for_outcome};
use crate::retries::prune_message;

/// Several times the number of keys that fit their share of 1 MiB.
const UPDATE_COUNT: u32 = 8000;

fn format_query(first_attempt: Timestamp) -> String {
    format!("timeout_ms=50000&first_attempt={first_attempt}")
}

#[test]
fn hub_publishes_beyond_the_key_share_without_a_refusal() {
    let mut network = Network::start(2, |node| {
        node.config.retention.max_size_mib = 1;
        node.quota.messages_per_second = 10_000;
    });
    let (node, start_time, next_index) = (&network.nodes[0], Timestamp::now(), AtomicU32::new(0));
    publish_text(node, "oldest");
    let iter_indexes = || std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
    std::thread::scope(|scope| {
        for _ in 0..64 {
            let indexes = iter_indexes().take_while(|index| *index < UPDATE_COUNT);
            scope.spawn(|| indexes.for_each(|index| drop(publish_text(node, &index.to_string()))));
        }
    });
    assert_eq!(node.get("/v1/status").expect_json::<Status>(200).problems, []);
    let recent_time = Timestamp::now();
    let recent = publish_text(node, "recent");
    let mut downtime = recent_time.duration_since(start_time).unsigned_abs() / 2;

    for round in ["before the restart", "after the restart"] {
        let node = &network.nodes[0];
        assert!(
            create_request(node, "oldest", &format_query(start_time)).expect_problem(500, "outcome_unknown").permanent
        );
        for time in [start_time, recent_time] {
            assert_eq!(create_request(node, "recent", &format_query(time)).expect_json::<Receipt>(201), recent);
        }
        create_request(node, round, &format_query(recent_time)).expect_status(201);
        assert_eq!(list_receipts(node), []);
        network.nodes[0].stop();
        // The first outage is longer than the period that the keys cover.
        std::thread::sleep(std::mem::take(&mut downtime));
        network.start_stopped_nodes();
    }
}

#[test]
fn updates_without_a_key_displace_no_key_of_a_client() {
    let network = Network::start(2, |node| {
        node.config.retention.max_size_mib = 1;
        node.quota.messages_per_second = 10_000;
    });
    let node = &network.nodes[0];
    let first = publish_text(node, "closed");
    for _ in 0..UPDATE_COUNT / 500 {
        let response =
            node.post("/v1/batches?timeout_ms=50000").body("{\"payload\": \"\"}\n".repeat(500)).expect_status(200);
        assert_eq!(response.text().unwrap().lines().count(), 500);
    }
    assert_eq!(publish_text(node, "closed").id, first.id);
}

#[test]
fn first_attempt_that_never_arrived_is_published_by_its_retry() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    let query = format_query(Timestamp::now());
    let saved: Receipt = create_request(node, "closed", &query).expect_json(201);
    assert_eq!(create_request(node, "closed", &query).expect_json::<Receipt>(201), saved);
    node.post(&format!("/v1/messages?{query}")).body("open").expect_problem(400, "Idempotency-Key");
    create_request(node, "open", "first_attempt=yesterday").expect_problem(400, r#"first_attempt "yesterday""#);
    assert_eq!(read_texts(node), ["closed"]);
}

/// The peers have pruned "closed" and retain "open" when their sender loses its disk.
#[test]
fn retry_of_an_update_inside_a_gap_does_not_follow_its_successor() {
    for is_queued in [false, true] {
        let mut network = Network::start(4, |node| node.config.retention.max_size_mib = 1);
        let query = format_query(Timestamp::now());
        let closed = publish_text(&network.nodes[0], "closed");
        for node in &network.nodes[1..] {
            node.wait_for_delivery(&closed.id);
        }
        network.nodes[1..].iter().for_each(|node| prune_message(node, &closed.id));
        let open = publish_text(&network.nodes[0], "open");
        network.nodes.iter().for_each(|node| node.wait_for_delivery(&open.id));
        let cursor = network.nodes[1].get("/v1/status").expect_json::<Status>(200).storage.end_cursor;
        network.nodes.iter_mut().for_each(Node::stop);
        network.nodes[0].file_system.remove_all_files();
        network.nodes[0].start();
        if is_queued {
            create_request(&network.nodes[0], "closed", &query).expect_status(202);
        }
        network.start_stopped_nodes();

        let node = &network.nodes[0];
        if is_queued {
            assert_eq!(wait_for_outcome(node, &closed.outbox_id).as_deref(), Some("outcome_unknown"));
        }
        wait_until("a known history", || create_request(node, "open", &query).send().unwrap().status() == 201);
        create_request(node, "closed", &query).expect_problem(500, "outcome_unknown");
        assert_eq!(create_request(node, "open", &query).expect_json::<Receipt>(201), open);
        let last_id = node.publish("last");
        network.nodes[1].wait_for_delivery(&last_id);
        assert_eq!(
            network.nodes[1].get(&format!("/v1/deliveries?sender=node-0000&after={cursor}")).read_ids(),
            [last_id]
        );
    }
}
