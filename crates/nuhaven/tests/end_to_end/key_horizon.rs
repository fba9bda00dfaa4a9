//! Retries at a node that has lost its disk, after the reachable members have pruned the first attempt.

use std::fs;

use nuhaven_node::Config;

use crate::support::{Process, Testnet, select_node, spawn_nuhaven, wait_until};

const SENDER: usize = 0;
/// The only node that retains the whole history.
const ARCHIVE: usize = 5;

fn start_testnet() -> Testnet {
    Testnet::start_with(ARCHIVE + 1, |node| {
        let mut config = Config::parse(&fs::read_to_string(&node.config).unwrap()).unwrap();
        config.retention.max_size_mib = if usize::from(node.member_id) == ARCHIVE { 1024 } else { 1 };
        fs::write(&node.config, config.to_toml().unwrap()).unwrap();
    })
}

/// `text` is both the payload and the idempotency key.
fn publish_text(testnet: &Testnet, text: &str, first_attempt: jiff::Timestamp) -> Process {
    let options = format!("--json --timeout-ms 60000 --idempotency-key {text} --first-attempt {first_attempt}");
    spawn_nuhaven(&testnet.resolve_path(""), &format!("publish {options} {}", select_node(SENDER)), text.as_bytes())
}

fn save_text(testnet: &Testnet, text: &str, first_attempt: jiff::Timestamp) -> String {
    let receipt = publish_text(testnet, text, first_attempt).expect_json();
    assert_eq!(receipt["state"], "saved");
    receipt["id"].as_str().unwrap().to_owned()
}

fn has_message(testnet: &Testnet, index: usize, id: &str) -> bool {
    testnet.spawn_client(index, &format!("get {id}")).wait_for_exit().success()
}

fn prune_message(testnet: &Testnet, id: &str) {
    wait_until("the message is pruned", || {
        (0..4).for_each(|_| drop(testnet.publish_message(1, &[0; 65_536])));
        !(0..ARCHIVE).any(|index| has_message(testnet, index, id))
    });
}

/// Replaces the sender's disk while the archive is stopped, and returns the sender's new process.
fn wipe_sender(testnet: &Testnet) -> Process {
    [SENDER, ARCHIVE].into_iter().for_each(|index| testnet.kill_node(index));
    fs::remove_dir_all(&testnet.nodes[SENDER].data_directory).unwrap();
    testnet.spawn_client(SENDER, "run")
}

/// Checks the sender's records before one more update. The archive has exactly `expected_ids`, and every other node all but
/// the first `pruned_count` of them.
fn assert_sender_records(testnet: &Testnet, expected_ids: &[String], pruned_count: usize) {
    let _archive = testnet.spawn_client(ARCHIVE, "run");
    let last_id = testnet.publish_message(SENDER, b"last");
    let arguments = format!("history --json --sender {}", testnet.nodes[SENDER].name);
    for index in 0..=ARCHIVE {
        wait_until("the node has the last update", || has_message(testnet, index, &last_id));
        let lines = testnet.spawn_client(index, &arguments).expect_success().read_json_lines();
        let ids = Vec::from_iter(lines.iter().filter_map(|line| line["id"].as_str()));
        let retained_ids = &expected_ids[if index == ARCHIVE { 0 } else { pruned_count }..];
        assert_eq!(ids, Vec::from_iter(retained_ids.iter().chain([&last_id])), "node {index}");
    }
}

fn wait_until_sender_is_ready(testnet: &Testnet) {
    wait_until("the sender is ready", || {
        let mut process = testnet.spawn_client(SENDER, "status --json");
        process.wait_for_exit().success() && process.expect_json()["state"] == "ready"
    });
}

#[test]
fn retry_of_a_pruned_update_does_not_follow_its_retained_successor() {
    check_retries_in_order(true);
}

#[test]
fn retry_of_a_pruned_update_at_a_recovering_node_does_not_follow_its_retained_successor() {
    check_retries_in_order(false);
}

fn check_retries_in_order(awaits_readiness: bool) {
    let (testnet, first_attempt) = (start_testnet(), jiff::Timestamp::now());
    let closed_id = save_text(&testnet, "closed", first_attempt);
    prune_message(&testnet, &closed_id);
    let open_id = save_text(&testnet, "open", first_attempt);
    wait_until("all nodes have the update", || (0..=ARCHIVE).all(|index| has_message(&testnet, index, &open_id)));
    let _sender = wipe_sender(&testnet);
    if awaits_readiness {
        wait_until_sender_is_ready(&testnet);
    }
    // A recovering node queues the retry, which then fails with another detail.
    let expected_error =
        if awaits_readiness { "outcome_unknown: the idempotency key is unknown" } else { "outcome_unknown" };
    publish_text(&testnet, "closed", first_attempt).expect_failure(expected_error);
    assert_eq!(save_text(&testnet, "open", first_attempt), open_id);
    publish_text(&testnet, "closed", first_attempt).expect_failure(expected_error);
    assert_sender_records(&testnet, &[closed_id, open_id], 1);
}

#[test]
fn retry_of_an_update_that_only_a_stopped_node_retains_is_no_second_record() {
    let (testnet, first_attempt) = (start_testnet(), jiff::Timestamp::now());
    let ids = ["closed", "open"].map(|text| save_text(&testnet, text, first_attempt));
    prune_message(&testnet, &ids[1]);
    wait_until("the archive has the update", || has_message(&testnet, ARCHIVE, &ids[1]));
    let _sender = wipe_sender(&testnet);
    wait_until_sender_is_ready(&testnet);
    publish_text(&testnet, "closed", first_attempt).expect_failure("outcome_unknown: the idempotency key is unknown");
    assert_sender_records(&testnet, &ids, 2);
}
