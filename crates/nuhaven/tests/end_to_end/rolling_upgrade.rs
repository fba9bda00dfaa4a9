//! Upgrades of one node at a time, under load. `build_next_release.py` builds the binary of the next release.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;
use std::{env, fs};

use nuhaven_proto::keys::AuthorityKey;
use nuhaven_proto::roster::RosterDraft;
use nuhaven_proto::version::MAX_WIRE_VERSION;
use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Process, Testnet, assert_complete_history, get_binary, select_node, wait_until};

/// A quorum remains while one node restarts.
const NODE_COUNT: usize = 7;
/// Each publisher writes this many updates of 1 KiB every 100 ms.
const BATCH_SIZE: usize = 10;
const NEXT_WIRE_VERSION: u8 = MAX_WIRE_VERSION + 1;

/// A testnet with one publisher and one subscriber per node.
struct LoadedNetwork {
    publishers: Vec<Process>,
    subscribers: Vec<Process>,
    /// `None` for a node that the testnet's supervisor has started.
    nodes: Vec<Option<Process>>,
    testnet: Testnet,
}

impl LoadedNetwork {
    fn start() -> Self {
        let testnet = Testnet::start(NODE_COUNT);
        let line = format!("{{\"payload\":\"{}\"}}\n", base64_simd::STANDARD.encode_to_string([0xff; 1024]));
        fs::write(testnet.resolve_path("batch.jsonl"), line.repeat(BATCH_SIZE)).unwrap();
        let spawn_publisher = |index| {
            testnet.spawn_script(&format!(
                "while [ ! -e stop ] && tee -a input-{index} < batch.jsonl; do sleep 0.1; done \
                 | nuhaven batch --json --timeout-ms 90000 {}",
                select_node(index)
            ))
        };
        Self {
            subscribers: (0..NODE_COUNT).map(|index| testnet.spawn_client(index, "subscribe --json")).collect(),
            publishers: (0..NODE_COUNT).map(spawn_publisher).collect(),
            nodes: (0..NODE_COUNT).map(|_| None).collect(),
            testnet,
        }
    }

    fn spawn_binary(&self, binary: &Path, arguments: &str) -> Process {
        let mut command = Command::new(binary);
        Process::spawn(command.current_dir(self.testnet.resolve_path("")).args(arguments.split_whitespace()), b"")
    }

    /// Waits until the publishers of all nodes but `excluded_index` have saved further updates.
    fn wait_for_progress(&self, excluded_index: Option<usize>) {
        let count_receipts = |index: usize| self.publishers[index].read_stdout().lines().count();
        let indexes = (0..NODE_COUNT).filter(|&index| Some(index) != excluded_index);
        for (index, count) in Vec::from_iter(indexes.map(|index| (index, count_receipts(index)))) {
            wait_until(&format!("publisher {index} continues"), || count_receipts(index) >= count + 5 * BATCH_SIZE);
        }
    }

    fn stop_node(&mut self, index: usize, signal: Signal) {
        match self.nodes[index].take() {
            Some(mut node) => {
                node.send_signal(signal);
                node.wait_for_exit();
            }
            None => {
                self.testnet.signal_node(index, signal);
                let report = format!("{} stopped", self.testnet.nodes[index].name);
                wait_until(&report, || self.testnet.supervisor.read_stderr().contains(&report));
            }
        }
        self.wait_for_progress(Some(index));
    }

    fn start_node(&mut self, index: usize, binary: &Path) {
        self.nodes[index] = Some(self.spawn_binary(binary, &format!("run {}", select_node(index))));
    }

    fn replace_node(&mut self, index: usize, signal: Signal, binary: &Path) {
        self.stop_node(index, signal);
        let start_time = Instant::now();
        self.start_node(index, binary);
        self.wait_for_state(index, "ready");
        println!("node {index} with {binary:?} is ready after {:?}", start_time.elapsed());
        self.wait_for_progress(None);
    }

    /// Returns the status.
    fn wait_for_state(&self, index: usize, expected_state: &str) -> Value {
        let mut status = Value::Null;
        wait_until(&format!("node {index} is {expected_state}"), || {
            let mut client = self.testnet.spawn_client(index, "status --json");
            client.wait_for_exit();
            status = client.read_json_lines().pop().unwrap_or_default();
            status["state"] == expected_state
        });
        status
    }

    fn read_counter(&self, index: usize, name: &str) -> u64 {
        let node = &self.testnet.nodes[index];
        let script = format!("curl --silent --fail --oauth2-bearer {} {}/metrics", node.token, node.api);
        let metrics = self.testnet.spawn_script(&script).expect_success().read_stdout();
        let prefix = format!("nuhaven_engine_{name}_total ");
        metrics.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }

    /// Checks the list of node `index`, while `is_upgraded` says which nodes run the next release.
    fn assert_peers(&self, index: usize, is_upgraded: impl Fn(usize) -> bool) {
        let list = self.testnet.spawn_client(index, "peers --all --json").expect_json();
        assert_eq!(list["peers"].as_array().unwrap().len(), NODE_COUNT - 1);
        for peer in list["peers"].as_array().unwrap() {
            let is_peer_upgraded = is_upgraded(peer["member_id"].as_u64().unwrap() as usize);
            assert_eq!(peer["release"] != env!("CARGO_PKG_VERSION"), is_peer_upgraded, "{peer}");
            assert_eq!(peer["wire_version"], MAX_WIRE_VERSION + u8::from(is_peer_upgraded && is_upgraded(index)));
        }
    }

    /// Checks that each input line has been saved, and that each subscriber has printed it once, in causal order.
    fn assert_no_loss(self) {
        fs::write(self.testnet.resolve_path("stop"), "").unwrap();
        let mut ids = Vec::new();
        for (index, publisher) in self.publishers.into_iter().enumerate() {
            let publisher = publisher.expect_success();
            let input = fs::read_to_string(self.testnet.resolve_path(&format!("input-{index}"))).unwrap();
            let receipts = publisher.read_json_lines();
            assert_eq!(receipts.len(), input.lines().count(), "publisher {index}");
            for mut receipt in receipts {
                // A node that stops answers its waiting requests with 202, and sends their updates after its restart.
                if receipt["state"] != "saved" {
                    println!("publisher {index} has got the state {}", receipt["state"]);
                    let arguments = format!("outbox {} --wait --json", receipt["outbox_id"].as_str().unwrap());
                    receipt = self.testnet.spawn_client(index, &arguments).expect_json();
                }
                assert_eq!(receipt["state"], "saved");
                ids.push(receipt["id"].as_str().unwrap().to_owned());
            }
        }
        for subscriber in &self.subscribers {
            wait_until("the subscriber has all updates", || subscriber.read_stdout().lines().count() >= ids.len());
            assert_complete_history(&subscriber.read_json_lines(), &ids);
        }
        println!("{NODE_COUNT} subscribers have {} updates each", ids.len());
    }
}

#[test]
#[ignore = "needs NUHAVEN_NEXT_BINARY from build_next_release.py"]
fn nodes_upgrade_and_roll_back_one_at_a_time_without_loss() {
    let (old_binary, next_binary) = (&get_binary(), &PathBuf::from(env::var_os("NUHAVEN_NEXT_BINARY").unwrap()));
    let mut network = LoadedNetwork::start();
    for arguments in [
        &format!("roster require testnet/roster.bin --wire-version {NEXT_WIRE_VERSION}"),
        "roster sign testnet/roster.bin --key testnet/testnet-authority.key",
    ] {
        network.spawn_binary(next_binary, arguments).expect_success();
    }
    // A restarted node must learn the new version from its peers.
    fs::rename(network.testnet.resolve_path("testnet/roster.bin"), network.testnet.resolve_path("next.bin")).unwrap();
    fs::copy(network.testnet.resolve_path("testnet/roster.bin.v1"), network.testnet.resolve_path("testnet/roster.bin"))
        .unwrap();

    (0..3).for_each(|index| network.replace_node(index, Signal::TERM, next_binary));
    for index in [0, 3] {
        network.assert_peers(index, |peer| peer < 3);
    }
    assert!(network.read_counter(3, "unknown_packets") > 0);
    assert_eq!(["malformed_packets", "invalid_signatures"].map(|name| network.read_counter(3, name)), [0, 0]);
    network.testnet.spawn_client(0, "roster apply next.bin").expect_failure("too few members have upgraded");
    (3..NODE_COUNT).for_each(|index| network.replace_node(index, Signal::TERM, next_binary));
    network.replace_node(2, Signal::KILL, old_binary);
    network.assert_peers(0, |peer| peer != 2);

    network.testnet.spawn_client(0, "roster apply next.bin").expect_success();
    for _ in 0..2 {
        let status = network.wait_for_state(2, "cut_off");
        assert_eq!(
            (&status["problems"][0]["kind"], &status["roster_version"]),
            (&"upgrade_required".into(), &1.into())
        );
        let pull_count = network.read_counter(2, "pull_requests");
        (0..5).for_each(|_| network.wait_for_progress(Some(2)));
        assert_eq!(network.read_counter(2, "pull_requests"), pull_count);
        // The backlog would grow by all these updates if the node still counted votes under its outdated roster.
        let backlog_count = network.wait_for_state(2, "cut_off")["backlog_messages"].as_u64().unwrap();
        assert!(backlog_count < status["backlog_messages"].as_u64().unwrap() + 25 * BATCH_SIZE as u64);
        network.stop_node(2, Signal::TERM);
        network.start_node(2, old_binary);
    }
    network.replace_node(2, Signal::TERM, next_binary);
    assert_eq!(network.wait_for_state(2, "ready")["roster_version"], 2);

    network.stop_node(2, Signal::TERM);
    network.testnet.spawn_client(2, "run").expect_failure(&format!("requires wire version {NEXT_WIRE_VERSION}"));
    network.start_node(2, next_binary);
    network.wait_for_progress(None);
    network.assert_no_loss();
}

#[test]
fn roster_for_a_later_release_is_refused_by_a_node_and_read_by_a_client() {
    let testnet = Testnet::start(1);
    let require_version =
        |version| testnet.spawn_command(&format!("roster require testnet/roster.bin --wire-version {version}"));
    require_version(NEXT_WIRE_VERSION).expect_failure("--wire-version");
    require_version(MAX_WIRE_VERSION).expect_success();
    let review =
        testnet.spawn_command("roster sign testnet/roster.bin --key testnet/testnet-authority.key").expect_success();
    assert!(
        (review.read_stdout() + &review.read_stderr())
            .contains(&format!("min_wire_version: none -> {MAX_WIRE_VERSION}"))
    );
    testnet.spawn_client(0, "roster apply testnet/roster.bin").expect_success();
    let id = testnet.publish_message(0, b"closed");

    let path = testnet.resolve_path("testnet/roster.bin");
    let mut draft = RosterDraft::from_previous(&nuhaven_node::files::read_roster(&path).unwrap());
    draft.min_wire_version = NEXT_WIRE_VERSION;
    let key_text = fs::read_to_string(testnet.resolve_path("testnet/testnet-authority.key")).unwrap();
    let roster = draft.build().unwrap().sign(&AuthorityKey::from_file_text(&key_text).unwrap()).unwrap();
    fs::write(path, roster.encode()).unwrap();
    let expected_error = &format!("roster version 3 requires wire version {NEXT_WIRE_VERSION}");
    testnet.spawn_client(0, "roster apply testnet/roster.bin").expect_failure(expected_error);
    testnet.spawn_client(0, &format!("verify {id} --roster testnet/roster.bin")).expect_success();
    testnet.kill_node(0);
    ["config check", "run"]
        .into_iter()
        .for_each(|command| testnet.spawn_client(0, command).expect_failure(expected_error));
}
