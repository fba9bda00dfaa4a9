//! The main job on a testnet, and the testnet's process management.

use std::net::{TcpListener, TcpStream};
use std::process::Command;

use rand::{Rng, SeedableRng, rngs::StdRng};
use rustix::process::Signal;
use tempfile::TempDir;

use crate::support::{PortBlock, Process, Testnet, spawn_nuhaven, wait_until};

fn publish_with_curl(testnet: &Testnet, index: usize, query: &str, payload: &[u8]) -> String {
    let node = &testnet.nodes[index];
    let mut command = Command::new("curl");
    command.args(["--silent", "--show-error", "--write-out", "\n%{http_code}\n", "--data-binary", "@-"]);
    command.args(["-H", &format!("Authorization: Bearer {}", node.token)]);
    command.arg(format!("{}/v1/messages?timeout_ms=60000{query}", node.api));
    let lines = Process::spawn(&mut command, payload).expect_success().read_json_lines();
    assert!(lines[0]["state"] == "saved" && lines[1] == 201, "{lines:?}");
    lines[0]["id"].as_str().unwrap().to_owned()
}

#[test]
fn delivers_update_and_reply_once_in_order_across_kill_of_all_nodes() {
    let mut testnet = Testnet::start(10);
    let subscriber = testnet.spawn_client(2, "subscribe --json");
    let mut map = vec![0; 65_536];
    StdRng::seed_from_u64(1).fill_bytes(&mut map);

    let closure_id = publish_with_curl(&testnet, 0, "", b"Route 9 is closed");
    testnet.wait_for_deliveries(1, 1);
    let reply_id = publish_with_curl(&testnet, 1, &format!("&link={closure_id}"), &map);
    wait_until("the subscriber has both messages", || subscriber.read_json_lines().len() >= 2);
    assert_eq!(subscriber.read_json_lines()[1]["links"][0], closure_id);

    (0..10).for_each(|index| testnet.kill_node(index));
    testnet.restart_supervisor();

    // A repeat after the restart would precede this message.
    let last_id = publish_with_curl(&testnet, 1, "", b"Route 9 is open");
    let expected_ids = [closure_id, reply_id.clone(), last_id];
    for index in 0..10 {
        testnet.wait_for_deliveries(index, 3);
        let replay = testnet.spawn_client(index, "subscribe --json --no-follow").expect_success();
        assert_eq!(replay.read_fields("id"), expected_ids, "node {index}");
    }
    wait_until("the subscriber has reconnected", || subscriber.read_json_lines().len() >= 3);
    assert_eq!(subscriber.read_fields("id"), expected_ids);
    assert!(testnet.spawn_client(2, &format!("get {reply_id} --payload")).expect_success().read_stdout_bytes() == map);
}

#[test]
fn supervisor_outlives_killed_node_and_nodes_exit_with_supervisor() {
    let mut testnet = Testnet::start(10);
    testnet.kill_node(3);
    testnet.publish_message(0, b"published without node 3");
    assert!(testnet.supervisor.is_running());

    testnet.spawn_command("testnet").expect_failure(&format!("cannot bind 127.0.0.1:{}", testnet.ports.base_port));
    testnet.spawn_command("testnet --nodes 6").expect_failure("--nodes 10, not 6");

    testnet.signal_node(4, Signal::STOP);
    testnet.supervisor.send_signal(Signal::KILL);
    for node in &testnet.nodes {
        wait_until("the node has exited", || TcpStream::connect(node.api.trim_start_matches("http://")).is_err());
    }
}

#[test]
fn unusable_ports_are_refused_before_creating_files() {
    let (directory, ports) = (TempDir::new().unwrap(), PortBlock::new());
    let listener = TcpListener::bind(("127.0.0.1", ports.base_port + 3)).unwrap();
    spawn_nuhaven(directory.path(), &format!("testnet --base-port {}", ports.base_port), b"")
        .expect_failure(&format!("cannot bind {}", listener.local_addr().unwrap()));
    spawn_nuhaven(directory.path(), "testnet --base-port 65530", b"").expect_failure("need port 65549");
    assert!(!directory.path().join("testnet").exists());
}
