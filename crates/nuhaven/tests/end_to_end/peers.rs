//! The releases that `nuhaven peers` shows.

use nuhaven_proto::version::MAX_WIRE_VERSION;

use crate::support::Testnet;

#[test]
fn peers_shows_each_members_release_and_counts_those_that_respond() {
    let (testnet, release) = (Testnet::start(3), env!("CARGO_PKG_VERSION"));
    let list = testnet.spawn_client(0, "peers --all --json").expect_json();
    assert_eq!(list["peers"].as_array().unwrap().len(), 2);
    for peer in list["peers"].as_array().unwrap() {
        assert_eq!(peer["release"], release);
        assert_eq!([&peer["wire_version"], &peer["max_wire_version"]], [MAX_WIRE_VERSION; 2]);
    }
    testnet.kill_node(2);
    let text = testnet.spawn_client(0, "peers --all").expect_success().read_stdout();
    assert!(text.lines().any(|line| line.contains("node-0002") && line.contains(release)), "{text}");
    assert!(text.ends_with(&format!("Members by release: {release}: 1, no response: 1\n")), "{text}");
}
