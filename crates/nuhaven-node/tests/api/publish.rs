//! Publishing, and reading single messages.

use std::io::{Cursor, Read};
use std::time::{Duration, Instant};

use flate2::Compression;
use flate2::read::{GzEncoder, ZlibEncoder};
use nuhaven_client::types::{Delivery, MessageState, Problem, Receipt, Status};
use nuhaven_proto::roster::Quota;
use reqwest::Method;
use reqwest::blocking::Body;

use crate::history::{Incarnation, get_id};
use crate::network::{Network, Node, RequestExt, UNKNOWN_ID, wait_until};
use crate::saved_keys::append_saved_update;

#[test]
fn reply_is_delivered_everywhere_after_its_link_with_the_same_bytes() {
    let network = Network::start(4, |_| {});
    let closure = network.nodes[0].publish("road closed");
    network.nodes[1].wait_for_delivery(&closure);
    let payload: Vec<u8> = (0..=u8::MAX).cycle().take(65_536).collect();
    let content_type = r#"text/html; name="a\b""#;
    let request = network.nodes[1].post(&format!("/v1/messages?link={closure}&timeout_ms=50000"));
    let reply: Receipt = request.header("content-type", content_type).body(payload.clone()).expect_json(201);
    assert_eq!((reply.sender.as_str(), reply.state), ("node-0001", MessageState::Saved));
    for node in &network.nodes {
        let deliveries: Vec<_> = node.get("/v1/deliveries?follow=true&limit=2").read_deliveries().collect();
        let [first, second] = deliveries.try_into().unwrap();
        assert_eq!((&first.id, first.payload.as_deref()), (&closure, Some("cm9hZCBjbG9zZWQ=")));
        assert_eq!((first.prev, first.content_type.as_str()), (None, "application/octet-stream"));
        assert_eq!((&second.id, second.seq, second.sender_id, second.size), (&reply.id, reply.seq, 1, 65_536));
        assert_eq!((second.links.as_slice(), second.content_type.as_str()), ([first.id].as_slice(), content_type));
        second.timestamp.parse::<jiff::Timestamp>().unwrap();

        let text = node.get(&format!("/v1/messages/{}", reply.id)).expect_status(200).text().unwrap();
        assert_eq!(text, serde_json::to_string(&second).unwrap());
        let raw = node.get(&format!("/v1/messages/{}/payload", reply.id)).expect_status(200);
        assert_eq!(raw.headers()["content-type"], content_type);
        assert_eq!(raw.headers()["content-security-policy"], "sandbox; default-src 'none'");
        assert_eq!(raw.headers()["content-disposition"], "attachment");
        assert_eq!(raw.headers()["x-content-type-options"], "nosniff");
        assert_eq!(raw.bytes().unwrap(), payload);
    }
}

#[test]
fn invalid_request_names_the_value_and_publishes_nothing() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    let first = node.publish("");
    let publish = |query: &str| node.post(&format!("/v1/messages?{query}"));
    publish("link=abc").expect_problem(400, r#"link "abc""#);
    publish("links=abc").expect_problem(400, "accepts link, timeout_ms");
    publish("timeout_ms=-1").expect_problem(400, r#"timeout_ms "-1""#);
    publish("timeout_ms=3600001").expect_problem(400, "3600001 exceeds the limit 3600000");
    publish("timeout_ms=1&timeout_ms=2").expect_problem(400, "occurs 2 times");
    publish("").header("idempotency-key", "").expect_problem(400, "0 bytes");
    publish("").header("content-type", "a".repeat(256)).expect_problem(400, "256 bytes");
    publish("").body(vec![0; 65_537]).expect_problem(413, "65537 exceeds max_payload_size 65536");
    publish("").body(vec![0; 8 << 20]).expect_problem(413, "8388608 exceeds");
    publish("").body(Body::new(Cursor::new(vec![0; 65_537]))).expect_problem(413, "65537 or more");
    publish(&format!("link={UNKNOWN_ID}")).expect_problem(422, UNKNOWN_ID);
    publish(&format!("link={first}&").repeat(65)).expect_problem(422, "65 exceeds max_link_count 64");
    let second: Receipt = publish(&format!("link={first}&").repeat(64)).expect_json(201);
    assert_eq!(node.get("/v1/deliveries").read_ids(), [first, second.id]);
    node.get("/v1/messages/%ff").expect_problem(400, "invalid_parameter");
    node.get(&format!("/v1/messages/{UNKNOWN_ID}/payload")).expect_problem(404, UNKNOWN_ID);
}

#[test]
fn idempotency_key_returns_the_same_message_after_power_loss() {
    let mut network = Network::start(2, |_| {});
    let publish = |network: &Network, payload: &'static str| {
        network.nodes[0].post("/v1/messages").header("idempotency-key", "closure-17").body(payload)
    };
    let receipt: Receipt = publish(&network, "closed").expect_json(201);
    network.nodes[0].stop();
    network.nodes[0].file_system.lose_power(1);
    network.start_stopped_nodes();
    assert_eq!(publish(&network, "closed").expect_json::<Receipt>(201), receipt);
    publish(&network, "open").expect_problem(422, &receipt.id);
    assert_eq!(network.nodes[0].get("/v1/deliveries").read_ids(), [receipt.id]);
}

#[test]
fn retry_succeeds_after_its_link_is_pruned() {
    let network = Network::start(2, |node| node.config.retention.max_size_mib = 4);
    let node = &network.nodes[0];
    let link = network.nodes[1].publish("old");
    node.wait_for_delivery(&link);
    (0..16).for_each(|_| drop(node.publish([0; 60_000])));
    let publish = |key| node.post(&format!("/v1/messages?link={link}")).header("idempotency-key", key);
    let receipt: Receipt = publish("first").expect_json(201);
    wait_until("pruning of the link", || {
        node.publish([0; 60_000]);
        node.get(&format!("/v1/messages/{link}")).send().unwrap().status() == 404
    });
    assert_eq!(publish("first").expect_json::<Receipt>(201), receipt);
    publish("second").expect_problem(422, "unknown_link");
}

#[test]
fn pending_message_survives_a_restart_and_is_delivered_once() {
    let mut network = Network::start(4, |_| {});
    let saved = network.nodes[0].publish("saved");
    network.nodes[1..].iter_mut().for_each(|node| node.stop());
    let sender = &mut network.nodes[0];
    let pending: Receipt = sender.post("/v1/messages?timeout_ms=50").body("pending").expect_json(202);
    assert_eq!(pending.state, MessageState::Pending);
    sender.wait_for_status("/readyz", 503);
    sender.get("/readyz").expect_problem(503, "cut_off");

    sender.stop();
    sender.file_system.lose_power(2);
    sender.start();
    sender.get("/livez").expect_status(200);
    sender.get("/readyz").expect_problem(503, "recovering");
    sender.post("/v1/messages").expect_problem(503, "recovering");
    sender.get(&format!("/v1/messages/{UNKNOWN_ID}")).expect_problem(503, "recovering");
    assert_eq!(sender.get(&format!("/v1/messages/{saved}")).expect_json::<Delivery>(200).id, saved);
    sender.get(&format!("/v1/messages/{}", pending.id)).expect_problem(503, "recovering");
    assert_eq!(crate::outbox::get_entry(sender, &pending.id).receipt, Receipt { provisional: true, ..pending.clone() });

    network.start_stopped_nodes();
    for node in &network.nodes {
        node.wait_for_delivery(&pending.id);
        assert_eq!(node.get("/v1/deliveries").read_ids(), [saved.as_str(), &pending.id]);
    }
}

#[test]
fn node_that_was_ready_signs_after_its_peers_have_stopped() {
    for _ in 0..5 {
        let mut network = Network::create(6, |_| {});
        network.nodes.iter_mut().for_each(Node::start);
        network.nodes[0].wait_for_status("/readyz", 200);
        network.nodes[1..].iter_mut().for_each(Node::stop);
        let receipt: Receipt = network.nodes[0].post("/v1/messages?timeout_ms=0").body("closed").expect_json(202);
        assert_eq!((receipt.state, receipt.provisional), (MessageState::Pending, false));
    }
}

#[test]
fn shutdown_answers_a_waiting_publish() {
    let mut network = Network::start(2, |_| {});
    network.nodes[1].stop();
    let node = &mut network.nodes[0];
    let request = node.post("/v1/messages?timeout_ms=3600000");
    let publisher = std::thread::spawn(|| request.expect_json::<Receipt>(202));
    wait_until("the publish", || node.get("/v1/status").expect_json::<Status>(200).buffers.outbox_messages == 1);
    node.stop();
    assert_eq!(publisher.join().unwrap().state, MessageState::Pending);
}

#[test]
fn exhausted_quota_gets_429() {
    // A day of this quota is less than two messages.
    let quota = Quota { bytes_per_second: 1, ..Quota::DEFAULT };
    let network = Network::start(2, |node| node.quota = quota);
    let node = &network.nodes[0];
    let mut saved_count = 0;
    wait_until("status 429", || {
        let response = node.post("/v1/messages").body(vec![0; 65_536]).send().unwrap();
        saved_count += usize::from(response.status() == 201);
        response.status() == 429 && response.headers().contains_key("retry-after")
    });
    assert_eq!((node.get("/v1/deliveries").read_ids().len(), saved_count), (2, 2));
}

#[test]
fn full_outbox_gets_429() {
    let mut network = Network::start(2, |_| {});
    network.nodes[1].stop();
    let publish = || network.nodes[0].post("/v1/messages?timeout_ms=0").body(vec![0; 65_536]);
    std::thread::scope(|scope| {
        for _ in 0..32 {
            scope.spawn(|| {
                wait_until("outbox_full", || publish().send().unwrap().text().unwrap().contains("outbox_full"))
            });
        }
    });
    publish().expect_problem(429, "outbox_full");
}

#[test]
fn overloaded_node_holds_a_publish_and_then_answers_429() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    let create_request = |index: usize| {
        node.post("/v1/messages?timeout_ms=50000").header("idempotency-key", index).body(vec![0; 65_536])
    };
    // A message without the peer's vote shrinks the send window. The node's own blocked disk then overloads it.
    let peer_guard = network.nodes[1].file_system.block_syncs();
    let mut expected_ids = vec![node.post("/v1/messages?timeout_ms=0").expect_json::<Receipt>(202).id];
    let own_guard = node.file_system.block_syncs();

    // An accepted request waits for the disk, so only a refused one can finish.
    let mut publishers = Vec::new();
    wait_until("a response", || {
        let (request, start) = (create_request(publishers.len()), Instant::now());
        publishers.push(std::thread::spawn(move || (request.send().unwrap(), start.elapsed())));
        std::thread::sleep(Duration::from_millis(100));
        publishers.iter().any(|publisher| publisher.is_finished())
    });
    drop((peer_guard, own_guard));

    let mut refused_indexes = Vec::new();
    for (index, publisher) in publishers.into_iter().enumerate() {
        let (response, response_time) = publisher.join().unwrap();
        if response.status() == 201 {
            expected_ids.push(response.json::<Receipt>().unwrap().id);
            continue;
        }
        assert_eq!(response.status(), 429);
        assert_eq!(response.headers()["retry-after"], "1");
        let problem: Problem = response.json().unwrap();
        assert!(problem.code == "outbox_full" && problem.detail.contains("overloaded"), "{problem:?}");
        assert!(response_time > Duration::from_secs(1), "request {index} was refused after {response_time:?}");
        refused_indexes.push(index);
    }

    // A refused request that was signed nevertheless would precede this retry in the log.
    let retry = create_request(refused_indexes[0]).body("other content");
    expected_ids.push(retry.expect_json::<Receipt>(201).id);
    let mut ids = node.get("/v1/deliveries?payload=false").read_ids();
    ids.sort();
    expected_ids.sort();
    assert_eq!(ids, expected_ids);
}

#[test]
fn idempotency_keys_belong_to_one_token_and_survive_a_new_secret() {
    let mut network = Network::start(2, |_| {});
    let publish = |node: &Node, token_index, payload| {
        let request =
            node.request_without_token(Method::POST, "/v1/messages").bearer_auth(node.read_token(token_index));
        request.header("idempotency-key", "1").body::<&str>(payload)
    };
    let node = &mut network.nodes[0];
    let [first, second] = [0, 1].map(|token_index| publish(node, token_index, "same").expect_json::<Receipt>(201));
    assert_ne!(first.id, second.id);
    publish(node, 1, "other").expect_problem(422, &second.id);

    node.stop();
    std::fs::write(&node.config.api.tokens[1].file, "the-new-secret-of-this-token").unwrap();
    network.start_stopped_nodes();
    let retries = [0, 1].map(|token_index| publish(&network.nodes[0], token_index, "same").expect_json::<Receipt>(201));
    assert_eq!(retries, [first, second]);
}

#[test]
fn stored_key_without_a_token_answers_retries() {
    let mut network = Network::create(2, |_| {});
    let message = Incarnation::new(&network, 0, 1).with_format_1().with_present_time().sign_text("closure-17");
    append_saved_update(&network.nodes[0], &message);
    network.start_stopped_nodes();
    let retry = || network.nodes[0].post("/v1/messages").header("idempotency-key", "closure-17");
    assert_eq!(retry().body("closure-17").expect_json::<Receipt>(201).id, get_id(&message));
    retry().body("other").expect_problem(422, "key_reused");
}

#[test]
fn encoded_body_is_decompressed_or_refused() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    let publish =
        |encoding: &str, body: Vec<u8>| node.post("/v1/messages").header("content-encoding", encoding).body(body);
    let read_all = |encoder: &mut dyn Read| {
        let mut bytes = Vec::new();
        encoder.read_to_end(&mut bytes).unwrap();
        bytes
    };
    let compress = |bytes: &[u8]| read_all(&mut GzEncoder::new(bytes, Compression::fast()));
    let mut incompressible = vec![0; 65_536];
    blake3::Hasher::new().finalize_xof().fill(&mut incompressible);
    let deflated = read_all(&mut ZlibEncoder::new(&incompressible[..], Compression::fast()));
    let two_members = [compress(&incompressible[..9]), compress(&incompressible[9..])].concat();
    let bodies = [
        ("gzip", compress(&incompressible)),
        ("X-GZip", two_members),
        ("deflate", deflated),
        ("identity", incompressible.clone()),
    ];
    let ids = bodies.map(|(encoding, body)| publish(encoding, body).expect_json::<Receipt>(201).id);
    for id in &ids {
        assert!(node.get(&format!("/v1/messages/{id}/payload")).expect_status(200).bytes().unwrap() == incompressible);
    }
    publish("gzip", compress(&vec![0; 5 << 20])).expect_problem(413, "after decompression");
    publish("gzip", compress(b"truncated")[..20].into()).expect_problem(400, "Content-Encoding");
    publish("gzip", b"not compressed".into()).expect_problem(400, "Content-Encoding");
    publish("gzip, gzip", Vec::new()).expect_problem(415, "unsupported_encoding");
    assert_eq!(publish("br", Vec::new()).expect_status(415).headers()["accept-encoding"], "gzip, deflate");
    assert_eq!(node.get("/v1/deliveries").read_ids(), ids);
}
