//! Updates that outlive their sender's process. They arrive once or fail with their cause, and block no later update.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Process, Testnet, select_node, spawn_nuhaven, wait_until};

fn start_node(testnet: &Testnet, index: usize) -> Process {
    let node = testnet.spawn_client(index, "run");
    wait_until("the API answers", || testnet.spawn_client(index, "status").wait_for_exit().success());
    node
}

/// Publishes at node 0 without waiting, and returns the receipt.
fn accept_update(testnet: &Testnet, options: &str, payload: &[u8]) -> Value {
    let arguments = format!("publish --json --timeout-ms 0 {options} {}", select_node(0));
    spawn_nuhaven(&testnet.resolve_path(""), &arguments, payload).expect_json()
}

/// Waits until the update of `receipt` is saved or has failed.
fn follow_update(testnet: &Testnet, receipt: &Value) -> Process {
    let id = receipt["outbox_id"].as_str().unwrap();
    testnet.spawn_client(0, &format!("outbox {id} --wait --json --timeout-ms 85000"))
}

/// Waits until node `index` has `last_id`, and returns the ids of its records.
fn list_ids(testnet: &Testnet, index: usize, last_id: &str) -> Vec<String> {
    wait_until("the node has the last update", || {
        testnet.spawn_client(index, &format!("get {last_id}")).wait_for_exit().success()
    });
    testnet.spawn_client(index, "subscribe --json --no-follow").expect_success().read_fields("id")
}

fn list_problem_kinds(testnet: &Testnet) -> Vec<String> {
    let status = testnet.spawn_client(0, "status --json").expect_json();
    status["problems"].as_array().unwrap().iter().map(|problem| problem["kind"].as_str().unwrap().into()).collect()
}

/// This violates the second precondition of `docs/promises.md`: only node 0 holds an update of a revoked sender.
#[test]
fn reply_to_an_update_with_one_surviving_holder_fails_and_blocks_no_later_update() {
    let testnet = Testnet::start(7);
    (1..3).for_each(|index| testnet.kill_node(index));
    let closure_id = testnet.publish_message(3, b"Route 9 is closed");
    testnet.wait_for_deliveries(0, 1);
    fs::copy(testnet.resolve_path("testnet/roster.bin"), testnet.resolve_path("latest")).unwrap();
    for index in 3..7 {
        testnet.kill_node(index);
        testnet.spawn_command(&format!("roster revoke latest --name {}", testnet.nodes[index].name)).expect_success();
    }
    // Among three members, `feedback_threshold` is 1. The new members keep it at 2.
    for index in 7..9 {
        let (name, port) = (format!("node-{index:04}"), testnet.ports.base_port + 2 * index);
        let addresses = format!("--listen 127.0.0.1:{port} --api-listen 127.0.0.1:{}", port + 1);
        let node = testnet.spawn_command(&format!("init --json --dir testnet/{name} {addresses}")).expect_json();
        let member = format!("--name {name} --public-key {}", node["public_key"].as_str().unwrap());
        testnet.spawn_command(&format!("roster add latest {member} --address 127.0.0.1:{port}")).expect_success();
    }
    testnet.spawn_command("roster sign latest --key testnet/testnet-authority.key").expect_success();
    testnet.spawn_client(0, "roster apply latest").expect_success();
    for index in 7..9 {
        let roster_file = testnet.resolve_path(&format!("testnet/node-{index:04}/roster.bin"));
        fs::copy(testnet.resolve_path("latest"), roster_file).unwrap();
    }
    let others = [1, 2, 7, 8];
    let _nodes = others.map(|index| start_node(&testnet, index));
    let first_id = testnet.publish_message(0, b"the network delivers again");

    let reply = accept_update(&testnet, &format!("--link {closure_id}"), b"Use Route 12");
    testnet.kill_node(0);
    let _holder = start_node(&testnet, 0);
    let later = accept_update(&testnet, "", b"an unrelated update");
    wait_until("the holder reports the stall", || list_problem_kinds(&testnet).contains(&"outbox_stalled".into()));
    follow_update(&testnet, &reply).expect_failure("unknown_link");
    let later_id = follow_update(&testnet, &later).expect_success().read_fields("id").remove(0);
    assert_eq!(list_problem_kinds(&testnet), ["failed_updates"]);
    let expected_ids = [closure_id, first_id, later_id];
    assert_eq!(list_ids(&testnet, 0, &expected_ids[2]), expected_ids);
    others.into_iter().for_each(|index| assert_eq!(list_ids(&testnet, index, &expected_ids[2]), expected_ids[1..]));
}

/// Each restart is killed a little later after its recovery, so the kills surround the fence that fails the updates.
#[test]
fn pending_updates_of_an_overtaken_backup_fail_although_the_restarts_are_killed() {
    const PENDING_COUNT: usize = 200;
    let testnet = Testnet::start(4);
    let first_id = testnet.publish_message(0, b"first");
    (1..4).for_each(|index| drop(testnet.wait_for_deliveries(index, 1)));
    (1..4).for_each(|index| testnet.kill_node(index));
    let mut receipts = Vec::from_iter((0..PENDING_COUNT).map(|_| accept_update(&testnet, "", &[b'.'; 65_536])));
    let link_option = format!("--link {}", receipts[PENDING_COUNT / 2]["id"].as_str().unwrap());
    receipts.push(accept_update(&testnet, &link_option, b"reply"));
    assert!(receipts.iter().all(|receipt| receipt["state"] == "pending"));
    testnet.kill_node(0);

    let (data_directory, backup_directory) = (&testnet.nodes[0].data_directory, testnet.resolve_path("backup"));
    fs::rename(data_directory, &backup_directory).unwrap();
    let (spare, _peers) = (start_node(&testnet, 0), [1, 2, 3].map(|index| start_node(&testnet, index)));
    let spare_id = testnet.publish_message(0, b"from the spare host");
    drop(spare);
    fs::remove_dir_all(data_directory).and_then(|()| fs::rename(backup_directory, data_directory)).unwrap();
    for delay_ms in [0, 10, 20, 40, 80, 160] {
        let node = testnet.spawn_client(0, "run");
        wait_until("the recovery is complete", || node.read_stderr().contains("recovery is complete"));
        std::thread::sleep(std::time::Duration::from_millis(delay_ms));
    }

    let _node = start_node(&testnet, 0);
    let expected_ids = [first_id, spare_id, testnet.publish_message(0, b"later")];
    (0..4).for_each(|index| assert_eq!(list_ids(&testnet, index, &expected_ids[2]), expected_ids));
    let list = testnet.spawn_client(0, "outbox --json").expect_json();
    let entries = list["outbox"].as_array().unwrap();
    assert_eq!(entries.len(), receipts.len());
    for (entry, receipt) in entries.iter().zip(&receipts) {
        assert_eq!((&entry["id"], &entry["error"]["code"]), (&receipt["id"], &"outcome_unknown".into()));
    }
}

#[test]
fn updates_that_are_delivered_and_pruned_after_their_sender_is_killed_arrive_once() {
    let testnet = Testnet::start_with(4, |node| {
        let text = fs::read_to_string(&node.config).unwrap();
        fs::write(&node.config, text.replace("max_size_mib = 0", "max_size_mib = 1")).unwrap();
    });
    let subscriber = testnet.spawn_client(2, &format!("subscribe --json --sender {}", testnet.nodes[0].name));
    let wait_for_id = |id: &str| wait_until("the subscriber has the update", || subscriber.read_stdout().contains(id));
    let mut expected_ids = vec![testnet.publish_message(0, b"first")];
    wait_for_id(&expected_ids[0]);
    // The first updates wait in the socket buffers of the stopped peers.
    (1..4).for_each(|index| testnet.signal_node(index, Signal::STOP));
    for _ in 0..64 {
        let receipt = accept_update(&testnet, "", &[b'.'; 1000]);
        assert_eq!(receipt["state"], "pending");
        expected_ids.push(receipt["id"].as_str().unwrap().to_owned());
    }
    testnet.kill_node(0);
    (1..4).for_each(|index| testnet.signal_node(index, Signal::CONT));
    wait_for_id(&expected_ids[1]);
    wait_until("the peers have pruned the update", || {
        (0..4).for_each(|_| drop(testnet.publish_message(1, &[0; 65_536])));
        !(1..4).any(|index| testnet.spawn_client(index, &format!("get {}", expected_ids[1])).wait_for_exit().success())
    });

    let _node = start_node(&testnet, 0);
    expected_ids.push(testnet.publish_message(0, b"later"));
    wait_for_id(expected_ids.last().unwrap());
    assert_eq!(subscriber.read_fields("id"), expected_ids);
    assert_eq!(testnet.spawn_client(0, "outbox --json").expect_json()["count"], 0);
}
