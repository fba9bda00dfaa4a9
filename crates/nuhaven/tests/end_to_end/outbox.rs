//! `publish` at a node that is cut off, and `outbox`.

use std::io::{BufRead, BufReader, Write};
use std::{fs, net::TcpListener};

use rustix::process::Signal;

use crate::support::{Testnet, spawn_nuhaven, wait_until};

#[test]
fn updates_queued_while_cut_off_survive_a_restart_and_are_followed_to_saved() {
    let testnet = Testnet::start(4);
    testnet.kill_node(0);
    (1..4).for_each(|index| testnet.signal_node(index, Signal::STOP));
    let spawn_client = |arguments: &str| testnet.spawn_client(0, arguments);
    let start_node = || {
        let node = spawn_client("run");
        wait_until("the API answers", || spawn_client("status").wait_for_exit().success());
        node
    };
    let queue_update = |options: &str| {
        let receipt = spawn_client(&format!("publish update.txt --json --timeout-ms 0 {options}")).expect_json();
        assert_eq!(receipt["state"], "queued");
        receipt["id"].as_str().unwrap().to_owned()
    };
    fs::write(testnet.resolve_path("update.txt"), "Route 9 is closed").unwrap();

    let node = start_node();
    let status = spawn_client("status").expect_success().read_stdout();
    assert!(status.lines().any(|line| line.split_whitespace().eq(["mode", "recovering"])), "{status}");
    spawn_client("publish update.txt --no-queue --timeout-ms 0").expect_failure("HTTP 503");
    let (first, deleted) = (queue_update(""), queue_update(""));
    let reply = queue_update(&format!("--link {first}"));
    spawn_client(&format!("outbox {deleted} --delete")).expect_success();
    drop(node);

    let _node = start_node();
    let list = spawn_client("outbox").expect_success().read_stdout();
    assert_eq!(list.lines().skip(1).map(|line| &line[..64]).collect::<Vec<_>>(), [&first, &reply]);
    let text = spawn_client(&format!("outbox {reply}")).expect_success().read_stdout();
    assert!(
        text.ends_with(&format!(
            "  state: queued (provisional while the node recovers)\n  link: {first}\n  | Route 9 is closed\n"
        )),
        "{text}"
    );
    spawn_client(&format!("outbox {reply} --wait --timeout-ms 100")).expect_failure("its state is queued");

    let waiter = spawn_client(&format!("outbox {reply} --wait --json"));
    (1..4).for_each(|index| testnet.signal_node(index, Signal::CONT));
    let (entry, records) = (waiter.expect_json(), testnet.wait_for_deliveries(1, 2).read_json_lines());
    assert_eq!((&records[1]["id"], &records[1]["links"][0]), (&entry["id"], &records[0]["id"]));
    assert_eq!(spawn_client("outbox --json").expect_json()["count"], 0);
}

#[test]
fn publish_fails_if_its_queued_update_is_deleted_and_verify_reads_an_old_outbox() {
    let testnet = Testnet::start(2);
    (0..2).for_each(|index| testnet.kill_node(index));
    let spawn_client = |arguments: &str| testnet.spawn_client(0, arguments);
    let node = spawn_client("run");
    wait_until("the API answers", || spawn_client("status").wait_for_exit().success());
    fs::write(testnet.resolve_path("update.txt"), "Route 9 is closed").unwrap();

    let publisher = spawn_client("publish update.txt --timeout-ms 600000");
    wait_until("the update is queued", || spawn_client("outbox --json").expect_json()["count"] == 1);
    let list = spawn_client("outbox --json").expect_json();
    let deletion = spawn_client(&format!("outbox {} --delete --json", list["outbox"][0]["id"].as_str().unwrap()));
    assert_eq!(deletion.expect_json()["outcome"], "outcome_unknown");
    let peer = testnet.spawn_client(1, "run");
    publisher.expect_failure("deleted or lost");
    drop((node, peer));

    let node = spawn_client("run");
    wait_until("the API answers", || spawn_client("status").wait_for_exit().success());
    spawn_client("publish update.txt --timeout-ms 0").expect_success();
    drop(node);
    spawn_client("storage verify").expect_success();

    let fixture = concat!(env!("CARGO_MANIFEST_DIR"), "/../nuhaven-node/tests/release-0.6.0/node-0/data/outbox");
    let entry = fs::read_dir(fixture).unwrap().next().unwrap().unwrap();
    let directory = testnet.resolve_path("testnet/node-0000/data/outbox");
    fs::create_dir(&directory).unwrap();
    let (path, mut content) = (directory.join(entry.file_name()), fs::read(entry.path()).unwrap());
    for (offset, expected_advice) in [(100, "start the node"), (content.len() - 100, "restore a backup")] {
        content[offset] ^= 1;
        fs::write(&path, &content).unwrap();
        spawn_client("storage verify").expect_failure(expected_advice);
    }
}

#[test]
fn wait_continues_after_a_provisional_failure_unless_the_node_cannot_send() {
    for (code, is_saved) in [("unknown_link", true), ("revoked", false), ("fenced", false)] {
        let (listener, id) = (TcpListener::bind("127.0.0.1:0").unwrap(), "1".repeat(64));
        let arguments =
            format!("outbox {id} --wait --json --token token --api http://{}", listener.local_addr().unwrap());
        let saved = serde_json::json!({
            "id": id, "outbox_id": id, "sender": "", "state": "saved",
            "timestamp": "", "links": [], "content_type": "", "size": 0,
        });
        let mut failed = saved.clone();
        (failed["state"], failed["provisional"]) = ("failed".into(), true.into());
        failed["error"] = serde_json::json!({"title": "", "status": 422, "code": code, "detail": ""});
        std::thread::spawn(move || {
            for entry in [failed, saved] {
                let mut socket = listener.accept().unwrap().0;
                BufReader::new(&socket).lines().find(|line| line.as_ref().unwrap().is_empty());
                write!(socket, "HTTP/1.1 200 \r\nconnection: close\r\n\r\n{entry}").unwrap();
            }
        });
        let mut process = spawn_nuhaven(&std::env::temp_dir(), &arguments, b"");
        assert_eq!(process.wait_for_exit().success(), is_saved, "{}", process.read_stderr());
        assert_eq!(process.read_fields("state"), [if is_saved { "saved" } else { "failed" }]);
    }
}
