//! Nodes that lack roster versions, and versions that would leave members without the history.

use std::fs;
use std::time::{Duration, Instant};

use nuhaven_node::atomic_file::replace_file;
use serde_json::Value;

use crate::support::{Process, Testnet, wait_until};

fn start_testnet(node_count: usize) -> Testnet {
    let testnet = Testnet::start(node_count);
    fs::copy(testnet.resolve_path("testnet/roster.bin"), testnet.resolve_path("latest")).unwrap();
    testnet
}

fn sign_edit(testnet: &Testnet, edit: &str) {
    testnet.spawn_command(&format!("roster {edit} latest")).expect_success();
    testnet.spawn_command("roster sign latest --key testnet/testnet-authority.key").expect_success();
}

/// Creates the files of a node on the ports of testnet node `index`, and returns its public key.
fn create_node(testnet: &Testnet, index: usize) -> String {
    let port = testnet.ports.base_port + 2 * index as u16;
    let command =
        format!("init --json --dir new-{index} --listen 127.0.0.1:{port} --api-listen 127.0.0.1:{}", port + 1);
    testnet.spawn_command(&command).expect_success().read_fields("public_key").remove(0)
}

pub fn format_addition(testnet: &Testnet, index: usize) -> String {
    let (key, port) = (create_node(testnet, index), testnet.ports.base_port + 2 * index as u16);
    format!("add --name new-{index} --public-key {key} --address 127.0.0.1:{port}")
}

fn start_new_node(testnet: &Testnet, index: usize) -> Process {
    fs::copy(testnet.resolve_path("latest"), testnet.resolve_path(&format!("new-{index}/roster.bin"))).unwrap();
    testnet.spawn_command(&format!("run --config new-{index}/nuhaven.toml"))
}

pub fn wait_for_status(testnet: &Testnet, directory: &str, is_expected: impl Fn(&Value) -> bool) -> Value {
    let mut status = None;
    wait_until(&format!("{directory} has the expected status"), || {
        let mut process = testnet.spawn_command(&format!("status --json --config {directory}/nuhaven.toml"));
        process.wait_for_exit();
        status = process.read_json_lines().pop().filter(&is_expected);
        status.is_some()
    });
    status.unwrap()
}

fn is_ready(status: &Value) -> bool {
    status["state"] == "ready"
}

pub fn has_problem(status: &Value, kind: &str) -> bool {
    status["problems"].as_array().unwrap().iter().any(|problem| problem["kind"] == kind)
}

#[test]
fn latest_roster_survives_the_loss_of_the_data_directory() {
    let testnet = start_testnet(3);
    let backup = testnet.nodes[0].data_directory.with_added_extension("roster");
    fs::create_dir(&backup).unwrap();
    sign_edit(&testnet, "budget --messages-per-second 3000");
    testnet.spawn_client(0, "roster apply latest").expect_success();
    wait_for_status(&testnet, "testnet/node-0000", |status| has_problem(status, "roster_backup"));
    fs::remove_dir(&backup).unwrap();
    wait_for_status(&testnet, "testnet/node-0000", |status| !has_problem(status, "roster_backup"));
    (0..3).for_each(|index| testnet.signal_node(index, rustix::process::Signal::STOP));
    testnet.kill_node(0);
    fs::remove_dir_all(&testnet.nodes[0].data_directory).unwrap();
    let _node = testnet.spawn_client(0, "run");
    let status = wait_for_status(&testnet, "testnet/node-0000", |_| true);
    (1..3).for_each(|index| testnet.signal_node(index, rustix::process::Signal::CONT));
    assert_eq!(status["roster_version"], 2);
}

#[test]
fn offline_member_returns_after_all_others_have_rotated_their_keys() {
    let (testnet, mut nodes) = (start_testnet(3), Vec::new());
    testnet.kill_node(0);
    for (index, peer) in [(1, "testnet/node-0002"), (2, "new-1")] {
        sign_edit(&testnet, &format!("rotate --name node-000{index} --public-key {}", create_node(&testnet, index)));
        sign_edit(&testnet, &format!("update --name node-000{index} --messages-per-second 7"));
        wait_for_status(&testnet, peer, |_| true);
        testnet.spawn_command(&format!("roster apply latest --config {peer}/nuhaven.toml")).expect_success();
        testnet.kill_node(index);
        nodes.push(start_new_node(&testnet, index));
    }
    let _node = testnet.spawn_client(0, "run");
    assert_eq!(wait_for_status(&testnet, "testnet/node-0000", is_ready)["roster_version"], 5);
    testnet.publish_message(0, b"Route 9 is closed");
}

#[test]
fn offline_member_returns_after_all_others_were_replaced() {
    let testnet = start_testnet(2);
    testnet.kill_node(0);
    sign_edit(&testnet, &format_addition(&testnet, 2));
    sign_edit(&testnet, "revoke --name node-0001");
    testnet.kill_node(1);
    let _nodes = [start_new_node(&testnet, 2), testnet.spawn_client(0, "run")];
    wait_for_status(&testnet, "new-2", |_| true);
    for file in ["latest.v2", "latest.v1"] {
        testnet.spawn_command(&format!("roster apply {file} --config new-2/nuhaven.toml")).wait_for_exit();
    }
    wait_for_status(&testnet, "new-2", |status| is_ready(status) || has_problem(status, "key_mismatch"));
    // A transient `key_mismatch` is correct.
    let deadline = Instant::now() + Duration::from_secs(10);
    let status = wait_for_status(&testnet, "new-2", |status| is_ready(status) || Instant::now() >= deadline);
    assert!(is_ready(&status), "node 0 rejects the only member that could send it the roster");
}

#[test]
fn apply_spreads_a_roster_that_is_already_the_roster_file() {
    let testnet = start_testnet(4);
    sign_edit(&testnet, "budget --messages-per-second 3000");
    sign_edit(&testnet, &format_addition(&testnet, 4));
    let _new_node = start_new_node(&testnet, 4);
    wait_for_status(&testnet, "new-4", |_| true);
    testnet
        .spawn_command("roster apply latest --config new-4/nuhaven.toml")
        .expect_failure("apply it at another member");

    testnet.kill_node(0);
    replace_file(&testnet.resolve_path("testnet/roster.bin"), &fs::read(testnet.resolve_path("latest")).unwrap())
        .unwrap();
    let _node = testnet.spawn_client(0, "run");
    wait_for_status(&testnet, "testnet/node-0000", |_| true);
    testnet.spawn_client(0, "roster apply latest").expect_success();
    wait_for_status(&testnet, "testnet/node-0001", |status| status["roster_version"] == 3);
}

#[test]
fn members_that_only_know_each_other_refuse_a_roster_that_they_cannot_spread() {
    let testnet = start_testnet(4);
    for index in [4, 5] {
        testnet.spawn_command(&format!("roster {} latest", format_addition(&testnet, index))).expect_success();
    }
    testnet.spawn_command("roster sign latest --key testnet/testnet-authority.key").expect_success();
    let _new_nodes = [4, 5].map(|index| start_new_node(&testnet, index));
    wait_for_status(&testnet, "new-4", |status| {
        has_problem(status, "key_mismatch") && status["sample"]["responsive"] == 2
    });
    sign_edit(&testnet, "budget --messages-per-second 3000");
    let spawn_apply = |file| testnet.spawn_command(&format!("roster apply {file} --config new-4/nuhaven.toml"));
    ["latest", "latest.v2"].into_iter().for_each(|file| spawn_apply(file).expect_failure("apply it at another member"));
    assert_eq!(wait_for_status(&testnet, "new-4", |_| true)["roster_version"], 2);

    testnet.spawn_client(0, "roster apply latest.v2").expect_success();
    wait_for_status(&testnet, "new-4", is_ready);
    spawn_apply("latest").expect_success();
    wait_for_status(&testnet, "testnet/node-0001", |status| status["roster_version"] == 3);
}

#[test]
fn members_of_two_unapplied_versions_refuse_a_roster_that_they_cannot_spread() {
    let testnet = start_testnet(5);
    [5, 6].into_iter().for_each(|index| sign_edit(&testnet, &format_addition(&testnet, index)));
    let _new_nodes = [5, 6].map(|index| start_new_node(&testnet, index));
    wait_for_status(&testnet, "new-6", |status| status["sample"]["responsive"] == 2);
    testnet.spawn_command("roster apply latest.v2 --config new-6/nuhaven.toml").wait_for_exit();
    sign_edit(&testnet, "revoke --name node-0004");
    testnet
        .spawn_command("roster apply latest --config new-6/nuhaven.toml")
        .expect_failure("apply it at another member");
}

/// The log may be a restored copy, so it does not show that its last roster is the latest one.
#[test]
fn damaged_roster_backup_prevents_the_start_until_it_is_replaced() {
    let testnet = start_testnet(1);
    let backup = testnet.nodes[0].data_directory.with_added_extension("roster");
    testnet.publish_message(0, b"under version 1");
    testnet.kill_node(0);
    sign_edit(&testnet, &format_addition(&testnet, 1));
    let latest = fs::read(testnet.resolve_path("latest")).unwrap();
    fs::write(&backup, &latest[..latest.len() / 2]).unwrap();
    let mut node = testnet.spawn_client(0, "run");
    wait_until("the node starts or exits", || node.read_stderr().contains("node started") || !node.is_running());
    assert!(!node.is_running(), "the node has started with roster version 1");
    node.expect_failure("replace it with the current signed roster");
    fs::write(&backup, &latest).unwrap();
    let _node = testnet.spawn_client(0, "run");
    assert_eq!(wait_for_status(&testnet, "testnet/node-0000", |_| true)["roster_version"], 2);
}

#[test]
fn member_of_a_refused_version_does_not_spread_it() {
    let testnet = start_testnet(1);
    (1..3).for_each(|index| sign_edit(&testnet, &format_addition(&testnet, index)));
    testnet.spawn_client(0, "roster apply latest").expect_success();
    sign_edit(&testnet, &format_addition(&testnet, 3));
    testnet.spawn_client(0, "roster apply latest").expect_failure("have not caught up");
    let _new_node = start_new_node(&testnet, 3);
    wait_for_status(&testnet, "new-3", |_| true);
    // The new member holds only version 4 at first, and then every version.
    for files in [&[][..], &["latest.v3", "latest.v2", "latest.v1"]] {
        for file in files {
            testnet.spawn_command(&format!("roster apply {file} --config new-3/nuhaven.toml")).wait_for_exit();
        }
        let deadline = Instant::now() + Duration::from_secs(8);
        let is_finished = |status: &Value| status["roster_version"] != 3 || Instant::now() >= deadline;
        assert_eq!(wait_for_status(&testnet, "testnet/node-0000", is_finished)["roster_version"], 3);
    }
}

#[test]
fn apply_refuses_further_growth_until_the_added_members_are_ready() {
    let testnet = start_testnet(1);
    for index in 1..3 {
        sign_edit(&testnet, &format_addition(&testnet, index));
    }
    testnet.spawn_client(0, "roster apply latest").expect_success();
    sign_edit(&testnet, &format_addition(&testnet, 3));
    testnet.spawn_client(0, "roster apply latest").expect_failure("have not caught up");
    testnet.spawn_client(0, "roster apply latest").expect_failure("copy FILE.v3 over FILE");
    fs::rename(testnet.resolve_path("latest"), testnet.resolve_path("next")).unwrap();
    fs::copy(testnet.resolve_path("latest.v3"), testnet.resolve_path("latest")).unwrap();
    let _nodes = [1, 2].map(|index| start_new_node(&testnet, index));
    for directory in ["new-1", "new-2", "testnet/node-0000"] {
        wait_for_status(&testnet, directory, |status| is_ready(status) && !has_problem(status, "no_quorum"));
    }
    testnet.spawn_client(0, "roster apply next").expect_success();
}

#[test]
fn revoked_node_refuses_a_roster_that_it_cannot_spread() {
    let testnet = start_testnet(3);
    sign_edit(&testnet, "revoke --name node-0000");
    testnet.spawn_client(0, "roster apply latest").expect_success();
    sign_edit(&testnet, "revoke --name node-0001");
    testnet.spawn_client(0, "roster apply latest").expect_failure("apply it at another member");
}

/// Starts a member of version 3 with version 4, which `apply` has refused, and returns the founder's resulting version.
fn start_member_with_refused_version(rotates_key: bool) -> Value {
    let testnet = start_testnet(1);
    (1..3).for_each(|index| sign_edit(&testnet, &format_addition(&testnet, index)));
    testnet.spawn_client(0, "roster apply latest").expect_success();
    if rotates_key {
        let key =
            testnet.spawn_command("init --json --dir rotated").expect_success().read_fields("public_key").remove(0);
        testnet.spawn_command(&format!("roster rotate --name new-1 --public-key {key} latest")).expect_success();
        fs::rename(testnet.resolve_path("rotated/node.key"), testnet.resolve_path("new-1/node.key")).unwrap();
    }
    sign_edit(&testnet, &format_addition(&testnet, 3));
    for expected in ["have not caught up", "takes effect if a listed member starts with it"] {
        testnet.spawn_client(0, "roster apply latest").expect_failure(expected);
    }
    assert_eq!(wait_for_status(&testnet, "testnet/node-0000", |_| true)["roster_version"], 3, "precondition");
    let _node = start_new_node(&testnet, 1);
    wait_for_status(&testnet, "new-1", |_| true);
    let deadline = Instant::now() + Duration::from_secs(45);
    let is_finished = |status: &Value| status["roster_version"] != 3 || Instant::now() >= deadline;
    wait_for_status(&testnet, "testnet/node-0000", is_finished)["roster_version"].take()
}

/// A node cannot tell such a version from one that another node has applied, and must adopt that.
#[test]
fn member_with_a_rotated_key_spreads_a_version_that_apply_has_refused_as_unready() {
    assert_eq!(start_member_with_refused_version(true), 4);
}

#[test]
fn member_with_an_accepted_key_spreads_a_version_that_apply_has_refused_as_unready() {
    assert_eq!(start_member_with_refused_version(false), 4);
}
