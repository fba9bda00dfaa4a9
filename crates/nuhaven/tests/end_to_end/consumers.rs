//! A checkpoint advances only past the records that a pipe's reader or an `--exec` command has taken.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};

use crate::support::{Testnet, create_command, select_node, spawn_child, wait_until};

/// Every fourth record is larger than a pipe.
fn start_with_messages() -> (Testnet, Vec<String>) {
    let testnet = Testnet::start(4);
    let ids = (0..20)
        .map(|index| testnet.publish_message(0, &vec![b'x'; if index % 4 == 3 { 65_536 } else { 10 }]))
        .collect();
    (testnet, ids)
}

#[test]
fn records_that_a_failed_reader_did_not_take_are_printed_by_the_next_run() {
    let (testnet, ids) = start_with_messages();
    let unbuffered = r#"{ read -r line; echo "$line"; sleep 0.3; }"#;
    let mut received = Vec::new();
    for (options, reader) in [
        ("--no-follow", unbuffered),
        ("", unbuffered),
        ("", "{ sleep 0.3; head -n 3; }"),
        ("--limit 5", "true"),
        ("", "head -n 1"),
        ("", "head -n 2"),
        ("--no-follow", "cat"),
    ] {
        let script = format!("nuhaven subscribe --json --checkpoint file {options} {} | {reader}", select_node(0));
        received.extend(testnet.spawn_script(&script).expect_success().read_fields("id"));
        assert_eq!(received, ids[..received.len()]);
    }
    assert_eq!(received, ids);
}

#[test]
fn signal_ends_a_subscriber_with_a_stalled_reader_and_loses_nothing() {
    let (testnet, ids) = start_with_messages();
    let arguments = format!("subscribe --json --no-follow --checkpoint file {}", select_node(0));
    let mut command = create_command(&testnet.resolve_path(""), &arguments);
    let mut child = spawn_child(command.stdout(Stdio::piped()).stderr(Stdio::null()));
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    assert!(lines.nth(2).unwrap().unwrap().contains(&ids[2]));
    kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
    wait_until("the subscriber exits", || child.try_wait().unwrap().is_some());
    assert!(child.wait().unwrap().success());
    assert_eq!(testnet.spawn_command(&arguments).expect_success().read_fields("id"), ids[3..]);
}

#[test]
fn exec_advances_the_checkpoint_only_on_exit_status_0() {
    let (testnet, ids) = start_with_messages();
    let subscribe = |options: &str| {
        testnet
            .spawn_script(&format!("exec nuhaven subscribe --no-follow --checkpoint file {options} {}", select_node(0)))
    };
    let mut failing = subscribe(&format!("--exec 'grep -v {}'", ids[5]));
    failing.wait_for_exit();
    assert_eq!(failing.read_fields("id"), ids[..5]);
    failing.expect_failure("the --exec command failed (exit status: 1)");

    let interrupted = subscribe("--exec 'cat; exec sleep 60'");
    wait_until("the command has its record", || !interrupted.read_stdout().is_empty());
    interrupted.send_signal(Signal::TERM);
    assert_eq!(interrupted.expect_success().read_fields("id"), ids[5..6]);

    subscribe("--exec true --limit 3").expect_success();
    assert_eq!(subscribe("--exec cat").expect_success().read_fields("id"), ids[8..]);
}
