//! `config check` and the node's log.

use std::{fs, io::Write};

use nuhaven_node::Config;
use rustix::process::Signal;
use tempfile::TempDir;

use crate::support::{Testnet, select_node, spawn_nuhaven};

#[test]
fn config_check_compares_listen_with_the_roster() {
    let directory = TempDir::new().unwrap();
    spawn_nuhaven(directory.path(), "testnet --init-only --nodes 4", b"").expect_success();
    let path = directory.path().join("testnet/node-0000/nuhaven.toml");
    let mut config = Config::load(&path).unwrap();
    for (listen, expected) in [
        ("127.0.0.1:7000", ""),
        ("0.0.0.0:7000", ""),
        ("[::]:7000", ""),
        ("0.0.0.0:7100", "has another port than this node's roster address 127.0.0.1:7000"),
        ("127.0.0.2:7000", "has another IP address"),
        ("[::1]:7000", "3 members, such as \"node-0001\", have no address in the address family"),
    ] {
        config.network.listen = listen.parse().unwrap();
        fs::write(&path, config.to_toml().unwrap()).unwrap();
        let warnings = spawn_nuhaven(directory.path(), &format!("config check {}", select_node(0)), b"")
            .expect_success()
            .read_stderr();
        assert!(warnings.contains(expected) && warnings.is_empty() == expected.is_empty(), "{listen}: {warnings}");
    }
}

#[test]
fn node_starts_delivers_and_stops_while_standard_error_is_a_full_pipe() {
    let testnet = Testnet::start(4);
    testnet.kill_node(0);
    testnet.spawn_script("mkfifo log").expect_success();
    let mut pipe = fs::File::options().read(true).write(true).open(testnet.resolve_path("log")).unwrap();
    pipe.write_all(&vec![b'\n'; rustix::pipe::fcntl_getpipe_size(&pipe).unwrap()]).unwrap();
    let node = testnet.spawn_script(&format!("exec nuhaven run {} 2> log", select_node(0)));
    let id = testnet.publish_message(1, b"update");
    assert_eq!(testnet.wait_for_deliveries(0, 1).read_fields("id"), [id]);
    testnet.publish_message(0, b"reply");
    node.send_signal(Signal::TERM);
    node.expect_success();
}
