//! Many updates in one request.

use std::time::Duration;

use nuhaven_client::BatchOptions;
use nuhaven_client::types::{BatchUpdate, Delivery, MAX_BATCH_LINE_COUNT, MessageState};
use serde_json::{Value, json};

use crate::network::{Network, Node, RequestExt, UNKNOWN_ID, run_async};

pub fn post_batch(node: &Node, query: &str, lines: &[Value]) -> Vec<Value> {
    let body: String = lines.iter().map(|line| format!("{line}\n")).collect();
    let text = node.post(&format!("/v1/batches?{query}")).body(body).expect_status(200).text().unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Returns each answer's state, or else the code of its error.
fn list_results(answers: &[Value]) -> Vec<&str> {
    answers.iter().map(|answer| answer["state"].as_str().or(answer["error"]["code"].as_str()).unwrap()).collect()
}

fn list_subjects(node: &Node) -> Vec<String> {
    node.get("/v1/deliveries").read_deliveries().filter_map(|delivery| delivery.attributes.subject).collect()
}

#[test]
fn line_is_the_same_update_as_a_single_request() {
    let network = Network::start(4, |_| {});
    let (node, link) = (&network.nodes[0], network.nodes[1].publish("Route 9 is closed"));
    let line = json!({
        "payload": "VXNlIDEy", "content_type": "text/plain", "links": [link], "idempotency_key": "straße", "subject": "road/9",
        "cancel": true, "expires": "2040-01-01T01:00:00+01:00", "priority": "important", "bbox": [1, 2, 3.5, 4], "file_name": "a.txt",
    });
    let answers = post_batch(node, "timeout_ms=50000", &[line, json!({"bbox": "1,2,3,4"})]);
    assert_eq!(list_results(&answers), ["saved"; 2]);
    let path = format!(
        "/v1/messages?link={link}&subject=road/9&cancel=true&expires=2040-01-01T00:00:00Z&priority=important&bbox=1,2,3.5,4&file_name=a.txt"
    );
    let request = node.post(&path).header("content-type", "text/plain").header("idempotency-key", "straße".as_bytes());
    assert_eq!(request.body("Use 12").expect_json::<Value>(201), answers[0]);
    let second: Delivery = node.get(&format!("/v1/messages/{}", answers[1]["id"].as_str().unwrap())).expect_json(200);
    assert_eq!(
        (json!(second.prev), json!(second.attributes.bbox)),
        (answers[0]["id"].clone(), json!([1.0, 2.0, 3.0, 4.0]))
    );
}

#[test]
fn no_line_passes_a_refused_one() {
    let network = Network::start(2, |_| {});
    let (node, oversized) = (&network.nodes[0], "AAAA".repeat(21_846));
    post_batch(node, "", &[json!({"idempotency_key": "used"})]);
    let cases = [
        (json!({"payload": "not base64"}), "invalid_body", "base64"),
        (json!({"subjet": "a"}), "invalid_body", "subjet"),
        (json!([]), "invalid_body", "JSON object"),
        (json!({"bbox": [1, 2, 3]}), "invalid_body", "bbox"),
        (json!({"subject": ""}), "invalid_parameter", "subject"),
        (json!({"idempotency_key": "a\u{0}admin"}), "invalid_parameter", "control character"),
        (json!({"first_attempt": "2027-01-01T00:00:00Z"}), "invalid_parameter", "first_attempt"),
        (json!({"payload": oversized}), "payload_too_large", "65538"),
        (json!({"payload": "AAAA", "payload_encoding": "gzip"}), "invalid_body", "gzip"),
        (json!({"content_type": "application/geo+json", "derive": true}), "invalid_payload", ""),
        (json!({"links": [UNKNOWN_ID]}), "unknown_link", UNKNOWN_ID),
        (json!({"idempotency_key": "used", "subject": "b"}), "key_reused", "other content"),
    ];
    for (line, code, text) in &cases {
        let lines = [json!({"subject": "before"}), line.clone(), json!({"subject": "after"}), json!(1)];
        let answers = post_batch(node, "timeout_ms=50000", &lines);
        assert_eq!(list_results(&answers), ["saved", code, "not_attempted", "not_attempted"]);
        assert!(answers[1]["error"]["detail"].as_str().unwrap().contains(text), "{}", answers[1]);
    }
    node.publish("last");
    assert_eq!(list_subjects(node), vec!["before"; cases.len()]);
}

#[test]
fn body_may_have_a_byte_order_mark_and_blank_lines_but_not_too_many_lines() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    node.post("/v1/batches").body("{}\n".repeat(MAX_BATCH_LINE_COUNT + 1)).expect_problem(413, "max_line_count 8192");
    node.post("/v1/batches").header("idempotency-key", "a").body("{}").expect_problem(400, "idempotency_key");
    let post_with_token =
        |index| node.request_without_token(reqwest::Method::POST, "/v1/batches").bearer_auth(node.read_token(index));
    post_with_token(2).body("{}").expect_problem(403, "wrong_scope");
    let body = "\u{feff}{\"subject\":\"a\"}\r\n\r\n{\"subject\":\"b\"}";
    assert_eq!(post_with_token(1).body(body).expect_status(200).text().unwrap().lines().count(), 2);
    node.publish("last");
    assert_eq!(node.get("/v1/deliveries").read_ids().len(), 3);
}

#[test]
fn recovering_node_refuses_a_batch_or_queues_it_in_order() {
    let mut network = Network::create(4, |_| {});
    network.nodes[0].start();
    let lines = ["a", "b", "c"].map(|subject| json!({"subject": subject}));
    assert_eq!(
        list_results(&post_batch(&network.nodes[0], "", &lines)),
        ["recovering", "not_attempted", "not_attempted"]
    );
    assert_eq!(list_results(&post_batch(&network.nodes[0], "queue=true", &lines)), ["queued"; 3]);
    network.start_stopped_nodes();
    network.nodes[0].publish("last");
    assert_eq!(list_subjects(&network.nodes[0]), ["a", "b", "c"]);
}

#[test]
fn concurrent_retries_of_a_batch_publish_each_update_once_and_in_order() {
    let network = Network::start(2, |_| {});
    let subjects = Vec::from_iter((0..1200).map(|index| index.to_string()));
    let lines = Vec::from_iter(
        subjects.iter().map(|subject| json!({"subject": subject, "idempotency_key": subject, "cancel": true})),
    );
    let [first, second] = std::thread::scope(|scope| {
        let threads = [(); 2].map(|()| scope.spawn(|| post_batch(&network.nodes[0], "timeout_ms=50000", &lines)));
        threads.map(|thread| thread.join().unwrap())
    });
    assert!(first == second && list_results(&first) == ["saved"; 1200]);
    assert!(list_subjects(&network.nodes[0]) == subjects);
}

#[test]
fn client_compresses_and_continues_after_an_invalid_update() {
    let network = Network::start(2, |_| {});
    let (node, options) =
        (&network.nodes[0], BatchOptions { timeout: Duration::from_secs(50), ..BatchOptions::default() });
    let mut updates = [100_000, 2 << 20, 1].map(|size| BatchUpdate::new(vec![b'a'; size]));
    let error = run_async(node.create_client().publish_batch(&mut updates, options)).unwrap_err();
    assert!(error.to_string().starts_with("update 1: ") && !error.cause.is_outcome_unknown(), "{error}");
    updates[1].payload = "corrected".into();
    let receipts = run_async(node.create_client().publish_batch(&mut updates, options)).unwrap();
    assert!(receipts[0] == error.receipts[0] && receipts.iter().all(|receipt| receipt.state == MessageState::Saved));
    let sizes = node.get("/v1/deliveries").read_deliveries().map(|delivery| delivery.expand_payload().unwrap().len());
    assert_eq!(Vec::from_iter(sizes), [100_000, 9, 1]);
}
