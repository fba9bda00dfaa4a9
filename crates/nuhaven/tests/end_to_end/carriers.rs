//! Subscribers across renumbered updates and restarts. `tests/release-0.6.0` has the unchanged examples of that release.

use std::{fs, process::Command};

use nuhaven_client::types::Checkpoint;
use rustix::process::Signal;

use crate::support::{Process, Testnet, select_node, wait_until};

const EXAMPLE_PREFIXES: [&str; 2] = ["tests/release-0.6.0/released_", "tests/release-0.7.0/standalone_"];

fn create_example(testnet: &Testnet, prefix: &str, name: &str) -> Command {
    let mut command = Command::new(format!("{}/{prefix}{name}", env!("CARGO_MANIFEST_DIR")));
    command.env("NUHAVEN_TOKEN", &testnet.nodes[0].token);
    command
}

#[test]
fn released_and_current_clients_fail_over_after_renumbered_updates_without_a_repeat() {
    let testnet = Testnet::start(10);
    let subscribers = EXAMPLE_PREFIXES.map(|prefix| {
        let mut command = create_example(&testnet, prefix, "subscribe.py");
        for node in &testnet.nodes[1..3] {
            command.arg(&node.api).arg(node.config.with_file_name("read.token"));
        }
        Process::spawn(&mut command, b"")
    });
    let cli_subscriber =
        testnet.spawn_command(&format!("subscribe --json --header {}", [1, 2].map(select_node).join(" ")));
    let wait_for_text = |text| {
        wait_until(text, || subscribers.iter().all(|subscriber| subscriber.read_stdout().contains(text)));
    };
    let publish_text = |prefix, text: &str| {
        Process::spawn(create_example(&testnet, prefix, "publish.py").arg(&testnet.nodes[0].api), text.as_bytes())
    };
    Process::spawn(create_example(&testnet, EXAMPLE_PREFIXES[0], "curl.sh").arg(&testnet.nodes[0].api), b"")
        .expect_success();
    wait_for_text("Use Route 12");

    // Without these members no update is delivered, and their revocation is too steep a step to keep a `seq`.
    (6..10).for_each(|index| testnet.signal_node(index, Signal::KILL));
    let publishers = EXAMPLE_PREFIXES.map(|prefix| publish_text(prefix, "closed"));
    assert_eq!(publishers.map(|publisher| publisher.expect_json()["state"].clone()), ["pending"; 2]);
    fs::copy(testnet.resolve_path("testnet/roster.bin"), testnet.resolve_path("latest")).unwrap();
    for node in &testnet.nodes[6..] {
        testnet.spawn_command(&format!("roster revoke latest --name {}", node.name)).expect_success();
    }
    testnet.spawn_command("roster sign latest --key testnet/testnet-authority.key").expect_success();
    testnet.spawn_client(0, "roster apply latest").expect_success();
    let records = testnet.wait_for_deliveries(2, 4).read_json_lines();
    assert!(records[2..].iter().all(|record| record["origin_seq"].is_string()), "precondition: {records:?}");
    wait_until("the subscribers have 4 updates", || {
        subscribers.iter().chain([&cli_subscriber]).all(|subscriber| subscriber.read_stdout().lines().count() >= 4)
    });

    testnet.kill_node(1);
    publish_text(EXAMPLE_PREFIXES[0], "reopened").expect_success();
    wait_for_text("reopened");
    let expected_lines = ["Route 9 is closed", "Use Route 12", "closed", "closed", "reopened"]
        .map(|text| format!("'node-0000': '{text}'\n"));
    assert_eq!(subscribers.each_ref().map(Process::read_stdout), [expected_lines.concat(), expected_lines.concat()]);
    let expected_ids = testnet.wait_for_deliveries(2, 5).read_fields("id");
    wait_until("the CLI has the last update", || cli_subscriber.read_stdout().contains(&expected_ids[4]));
    assert_eq!(cli_subscriber.read_fields("id"), expected_ids);
    fs::write(testnet.resolve_path("records"), cli_subscriber.read_stdout()).unwrap();
    testnet.spawn_client(2, "verify records").expect_success();
}

#[test]
fn checkpoint_file_has_one_entry_after_restarts() {
    let testnet = Testnet::start(4);
    testnet.kill_node(0);
    let count_entries = |file| {
        let text = fs::read_to_string(testnet.resolve_path(file)).unwrap_or_default();
        serde_json::from_str::<Checkpoint>(&text).map_or(0, |checkpoint| checkpoint.entries().count())
    };
    let follower = testnet.spawn_client(1, "subscribe --json --checkpoint follower");
    for run_index in 0..2 {
        let publish_after_restart = |_| {
            let _node = testnet.spawn_client(0, "run");
            testnet.publish_message(0, b"update")
        };
        let ids = Vec::from_iter((0..3).map(publish_after_restart));
        let _node = testnet.spawn_client(0, "run");
        testnet.wait_for_deliveries(2 + run_index, 3 * (run_index + 1));
        let subscriber = testnet.spawn_client(2 + run_index, "subscribe --json --no-follow --checkpoint batch");
        assert_eq!(subscriber.expect_success().read_fields("id"), ids);
        assert_eq!(count_entries("batch"), 1);
        wait_until("the follower has one entry", || {
            follower.read_stdout().contains(&ids[2]) && count_entries("follower") == 1
        });
    }
}
