//! A node that has accepted another roster than its peers.

use std::fs;

use rustix::process::Signal;

use crate::support::{Testnet, wait_until};

#[test]
fn next_version_ends_a_fork_and_the_node_gets_the_missed_messages() {
    let testnet = Testnet::start(5);
    let apply_budget = |index, file: &str, rate: u32| {
        testnet.spawn_command(&format!("roster budget {file} --messages-per-second {rate}")).expect_success();
        // With a new copy of the key, as on another machine, `roster sign` has no record of the other branch.
        fs::copy(testnet.resolve_path("testnet/testnet-authority.key"), testnet.resolve_path(&format!("{rate}.key")))
            .unwrap();
        testnet.spawn_command(&format!("roster sign {file} --key {rate}.key")).expect_success();
        testnet.spawn_client(index, &format!("roster apply {file}")).expect_success();
    };
    let wait_for_status = |index, expected: &str| {
        wait_until(&format!("the status of node {index} has {expected:?}"), || {
            let mut process = testnet.spawn_client(index, "status");
            process.wait_for_exit().success() && process.read_stdout().contains(expected)
        });
    };
    fs::copy(testnet.resolve_path("testnet/roster.bin"), testnet.resolve_path("fork.bin")).unwrap();
    (1..5).for_each(|index| testnet.signal_node(index, Signal::STOP));
    apply_budget(0, "fork.bin", 1_000);
    testnet.kill_node(0);
    (1..5).for_each(|index| testnet.signal_node(index, Signal::CONT));
    apply_budget(1, "testnet/roster.bin", 2_000);
    (1..5).for_each(|index| wait_for_status(index, "version 2,"));

    let node = testnet.spawn_client(0, "run");
    wait_for_status(0, "version 2,");
    let first_id = testnet.publish_message(1, b"during the fork");
    apply_budget(1, "testnet/roster.bin", 3_000);
    wait_for_status(0, "version 3,");
    let second_id = testnet.publish_message(1, b"after the fork");
    assert_eq!(testnet.wait_for_deliveries(0, 2).read_fields("id"), [first_id.clone(), second_id]);

    drop(node);
    let _node = testnet.spawn_client(0, "run");
    testnet.publish_message(0, b"after a restart");
    testnet.spawn_client(0, &format!("verify {first_id}")).expect_success();
}
