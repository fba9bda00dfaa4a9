//! A node that has accepted another roster than its peers.

use std::fs;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::stale_roster::{self, format_addition, has_problem};
use crate::support::{Process, Testnet, wait_until};

#[test]
fn next_version_spreads_to_the_forked_node() {
    check_fork_ends(|testnet| apply_edit(testnet, 1, "majority", "budget --messages-per-second 3000"));
}

#[test]
fn forked_node_accepts_the_roster_of_its_peers() {
    check_fork_ends(|testnet| drop(testnet.spawn_client(0, "roster apply majority").expect_success()));
}

/// Node 0 is paused only briefly, so it still counts the votes of the other branch, and pulls from each of its peers.
#[test]
fn forked_node_delivers_the_messages_of_a_key_that_the_other_branch_has_rotated() {
    let testnet = start_testnet();
    let key = testnet.spawn_command("init --json --dir rotated").expect_success().read_fields("public_key").remove(0);
    sign_edit(&testnet, "minority", "budget --messages-per-second 2000");
    sign_edit(&testnet, "majority", &format!("rotate --name node-0004 --public-key {key}"));
    testnet.kill_node(4);
    fs::rename(testnet.resolve_path("rotated/node.key"), testnet.resolve_path("testnet/node-0004/node.key")).unwrap();
    // All nodes share the roster file, so node 4 gets the roster with its new key as its backup.
    fs::copy(testnet.resolve_path("majority"), testnet.nodes[4].data_directory.with_added_extension("roster")).unwrap();
    testnet.signal_node(0, Signal::STOP);
    testnet.spawn_client(1, "roster apply majority").expect_success();
    (1..4).for_each(|index| wait_for_status(&testnet, index, |text| text.contains("version 2,")));
    (1..4).for_each(|index| testnet.signal_node(index, Signal::STOP));
    testnet.signal_node(0, Signal::CONT);
    testnet.spawn_client(0, "roster apply minority").expect_success();
    (1..4).for_each(|index| testnet.signal_node(index, Signal::CONT));
    let rotated_node = testnet.spawn_client(4, "run");
    wait_for_status(&testnet, 4, |text| text.contains("ready"));
    let ids = Vec::from_iter((0..10).map(|number| testnet.publish_message(4, &[number])));
    wait_for_status(&testnet, 0, |text| text.contains("roster_fork: ") && text.contains("cut_off"));
    drop(rotated_node);
    apply_edit(&testnet, 1, "majority", "budget --messages-per-second 3000");
    assert_eq!(testnet.wait_for_deliveries(0, ids.len()).read_fields("id"), ids);
}

#[test]
fn forked_node_starts_with_a_rotated_key_and_sends_its_pending_update() {
    let testnet = start_testnet();
    let key = testnet.spawn_command("init --json --dir rotated").expect_success().read_fields("public_key").remove(0);
    sign_edit(&testnet, "minority", "budget --messages-per-second 2000");
    sign_edit(&testnet, "majority", &format!("rotate --name node-0000 --public-key {key}"));
    fs::write(testnet.resolve_path("update"), "during the fork").unwrap();
    testnet.publish_message(0, b"before the fork");
    (1..5).for_each(|index| testnet.signal_node(index, Signal::STOP));
    testnet.spawn_client(0, "roster apply minority").expect_success();
    testnet.spawn_client(0, "publish update --timeout-ms 500").wait_for_exit();
    testnet.kill_node(0);
    (1..5).for_each(|index| testnet.signal_node(index, Signal::CONT));
    testnet.spawn_client(1, "roster apply majority").expect_success();
    fs::rename(testnet.resolve_path("rotated/node.key"), testnet.resolve_path("testnet/node-0000/node.key")).unwrap();
    // All nodes share the roster file, so node 0 gets the roster with its new key as its backup.
    fs::copy(testnet.resolve_path("majority"), testnet.nodes[0].data_directory.with_added_extension("roster")).unwrap();
    let start_node = || {
        let mut node = testnet.spawn_client(0, "run");
        wait_until("the node starts or exits", || node.read_stderr().contains("node started") || !node.is_running());
        assert!(node.is_running(), "{}", node.read_stderr());
        node
    };
    drop(start_node());
    let _node = start_node();
    let last_id = testnet.publish_message(0, b"after the fork");
    assert_eq!(testnet.wait_for_deliveries(1, 3).read_fields("id")[2], last_id);
}

#[test]
fn both_sides_report_a_fork_that_rotates_the_key_of_its_only_node() {
    let testnet = start_testnet();
    let key = sign_rotation(&testnet, 0, "minority");
    testnet.kill_node(0);
    apply_edit(&testnet, 1, "majority", "budget --messages-per-second 2000");
    (1..5).for_each(|index| wait_for_status(&testnet, index, |text| text.contains("version 2,")));
    let _node = start_rotated_node(&testnet, 0, "minority");
    (0..5).for_each(|index| wait_for_status(&testnet, index, |text| text.contains("roster_fork: ")));
    assert_ne!(testnet.spawn_client(0, "status --json").expect_json()["state"], "ready");
    let mut ids = vec![testnet.publish_message(1, b"during the fork")];
    apply_edit(&testnet, 1, "majority", &format!("rotate --name node-0000 --public-key {key}"));
    for index in 0..5 {
        wait_for_status(&testnet, index, |text| text.contains("version 3,") && !text.contains("roster_fork"));
    }
    ids.push(testnet.publish_message(0, b"after the fork"));
    assert_eq!(testnet.wait_for_deliveries(0, 2).read_fields("id"), ids);
}

#[test]
fn both_sides_report_a_fork_that_only_its_new_member_holds() {
    let testnet = start_testnet();
    sign_edit(&testnet, "minority", &format_addition(&testnet, 5));
    apply_edit(&testnet, 1, "majority", "budget --messages-per-second 2000");
    (0..5).for_each(|index| wait_for_status(&testnet, index, |text| text.contains("version 2,")));
    fs::copy(testnet.resolve_path("minority"), testnet.resolve_path("new-5/roster.bin")).unwrap();
    let _node = testnet.spawn_command("run --config new-5/nuhaven.toml");
    assert!(is_fork_reported(&testnet, "new-5") && is_fork_reported(&testnet, "testnet/node-0002"));
}

#[test]
fn new_member_reports_a_fork_that_gives_its_id_to_a_running_member() {
    let testnet = start_testnet();
    for (index, file) in [(5, "minority"), (6, "majority")] {
        sign_edit(&testnet, file, &format_addition(&testnet, index));
        fs::copy(testnet.resolve_path(file), testnet.resolve_path(&format!("new-{index}/roster.bin"))).unwrap();
    }
    testnet.spawn_client(1, "roster apply majority").expect_success();
    let _member = testnet.spawn_command("run --config new-6/nuhaven.toml");
    stale_roster::wait_for_status(&testnet, "new-6", |status| status["state"] == "ready");
    let _node = testnet.spawn_command("run --config new-5/nuhaven.toml");
    assert!(is_fork_reported(&testnet, "new-5") && is_fork_reported(&testnet, "testnet/node-0002"));
}

#[test]
fn both_sides_report_a_fork_that_rotates_or_revokes_one_key() {
    let testnet = start_testnet();
    sign_rotation(&testnet, 0, "minority");
    testnet.kill_node(0);
    apply_edit(&testnet, 1, "majority", "revoke --name node-0000");
    (1..5).for_each(|index| wait_for_status(&testnet, index, |text| text.contains("version 2,")));
    let _node = start_rotated_node(&testnet, 0, "minority");
    assert!(is_fork_reported(&testnet, "testnet/node-0000") && is_fork_reported(&testnet, "testnet/node-0002"));
}

#[test]
fn rotated_node_reports_a_fork_that_rotates_another_key() {
    let testnet = start_testnet();
    for (index, file) in [(0, "minority"), (1, "majority")] {
        sign_rotation(&testnet, index, file);
        testnet.kill_node(index);
    }
    testnet.spawn_client(2, "roster apply majority").expect_success();
    (2..5).for_each(|index| wait_for_status(&testnet, index, |text| text.contains("version 2,")));
    let _nodes = [start_rotated_node(&testnet, 1, "majority"), start_rotated_node(&testnet, 0, "minority")];
    [0, 2].into_iter().for_each(|index| wait_for_status(&testnet, index, |text| text.contains("roster_fork: ")));
    assert!(is_fork_reported(&testnet, "testnet/node-0001"));
}

/// Returns whether the node in `directory`, which holds a version 2, reports the fork within 30 s.
fn is_fork_reported(testnet: &Testnet, directory: &str) -> bool {
    stale_roster::wait_for_status(testnet, directory, |status| status["roster_version"] == 2);
    let deadline = Instant::now() + Duration::from_secs(30);
    let status = stale_roster::wait_for_status(testnet, directory, |status| {
        has_problem(status, "roster_fork") || Instant::now() >= deadline
    });
    assert_eq!(status["roster_version"], 2, "precondition: the fork persists");
    has_problem(&status, "roster_fork")
}

/// Signs a version of `file` that gives node `index` a new key, and returns that public key.
fn sign_rotation(testnet: &Testnet, index: usize, file: &str) -> String {
    let process = testnet.spawn_command(&format!("init --json --dir rotated-{index}")).expect_success();
    let key = process.read_fields("public_key").remove(0);
    sign_edit(testnet, file, &format!("rotate --name node-{index:04} --public-key {key}"));
    key
}

/// Starts node `index` with the key of [`sign_rotation`], and with `file` as its roster backup.
fn start_rotated_node(testnet: &Testnet, index: usize, file: &str) -> Process {
    let key_file = testnet.resolve_path(&format!("testnet/node-{index:04}/node.key"));
    fs::rename(testnet.resolve_path(&format!("rotated-{index}/node.key")), key_file).unwrap();
    fs::copy(testnet.resolve_path(file), testnet.nodes[index].data_directory.with_added_extension("roster")).unwrap();
    testnet.spawn_client(index, "run")
}

fn start_testnet() -> Testnet {
    let testnet = Testnet::start(5);
    // Each branch has its own copy of the key, so `roster sign` has no record of the other.
    for file in ["minority", "majority"] {
        fs::copy(testnet.resolve_path("testnet/roster.bin"), testnet.resolve_path(file)).unwrap();
        fs::copy(testnet.resolve_path("testnet/testnet-authority.key"), testnet.resolve_path(&format!("{file}.key")))
            .unwrap();
    }
    testnet
}

/// Gives node 0 a version 2 with an extra member, and the other nodes one with another budget.
fn check_fork_ends(end_fork: impl FnOnce(&Testnet)) {
    let testnet = start_testnet();
    let key = testnet.spawn_command("init --json --dir extra").expect_success().read_fields("public_key").remove(0);
    (1..5).for_each(|index| testnet.signal_node(index, Signal::STOP));
    apply_edit(
        &testnet,
        0,
        "minority",
        &format!("add --name extra --public-key {key} --address 127.0.0.1:{}", testnet.ports.base_port + 10),
    );
    testnet.kill_node(0);
    (1..5).for_each(|index| testnet.signal_node(index, Signal::CONT));
    apply_edit(&testnet, 1, "majority", "budget --messages-per-second 2000");
    (1..5).for_each(|index| wait_for_status(&testnet, index, |text| text.contains("version 2,")));

    let node = testnet.spawn_client(0, "run");
    wait_for_status(&testnet, 0, |text| text.contains("roster_fork: "));
    let mut ids = vec![testnet.publish_message(1, b"during the fork")];
    wait_until("the probes of node 0 time out", || node.read_stderr().contains("is_disconnected=true"));
    assert!(!node.read_stderr().contains(r#"state="ready""#), "node 0 was ready during the fork");
    assert_ne!(testnet.spawn_client(0, "status --json").expect_json()["state"], "ready");
    end_fork(&testnet);
    wait_for_status(&testnet, 0, |text| text.contains(", 5 members") && !text.contains("roster_fork"));
    ids.push(testnet.publish_message(1, b"after the fork"));
    assert_eq!(testnet.wait_for_deliveries(0, 2).read_fields("id"), ids);
    ids.push(testnet.publish_message(0, b"from the forked node"));

    drop(node);
    let _node = testnet.spawn_client(0, "run");
    ids.push(testnet.publish_message(0, b"after a restart"));
    testnet.spawn_client(0, &format!("verify {}", ids.join(" "))).expect_success();
}

fn sign_edit(testnet: &Testnet, file: &str, edit: &str) {
    testnet.spawn_command(&format!("roster {edit} {file}")).expect_success();
    testnet.spawn_command(&format!("roster sign {file} --key {file}.key")).expect_success();
}

fn apply_edit(testnet: &Testnet, index: usize, file: &str, edit: &str) {
    sign_edit(testnet, file, edit);
    testnet.spawn_client(index, &format!("roster apply {file}")).expect_success();
}

#[track_caller]
fn wait_for_status(testnet: &Testnet, index: usize, is_expected: impl Fn(&str) -> bool) {
    wait_until(&format!("node {index} has the expected status"), || {
        let mut process = testnet.spawn_client(index, "status");
        process.wait_for_exit().success() && is_expected(&process.read_stdout())
    });
}
