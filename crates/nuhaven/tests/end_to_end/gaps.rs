//! Subscribers of nodes that have recorded different gaps.

use std::{ops::Range, process::Command};

use nuhaven_node::files::{read_key, read_roster};
use nuhaven_proto::message::{Content, Draft, Message};
use nuhaven_proto::storage::{DeliveryNotes, Gap, Record, Storage};
use nuhaven_proto::types::{KeyHash, MemberId, Seq, Slot};
use nuhaven_store::DiskFileSystem;

use crate::support::{Process, Testnet, select_node, wait_until};

const MESSAGE_COUNT: u32 = 8;

/// Starts nodes 0 to 2 with one history of node 0, in which each has a gap for its range of message indexes.
fn start_nodes_with_gaps(gaps: [Range<u32>; 3]) -> (Testnet, Vec<Process>) {
    let testnet = Testnet::start(3);
    (0..3).for_each(|index| testnet.kill_node(index));
    let load_config = |index: usize| nuhaven_node::Config::load(&testnet.nodes[index].config).unwrap();
    let federation = read_roster(&load_config(0).roster_file).unwrap().roster().federation;
    let (key, mut messages) = (read_key(&load_config(0).key_file).unwrap(), Vec::<Message>::new());
    for index in 0..MESSAGE_COUNT {
        let slot = Slot { sender: MemberId(0), seq: Seq::new(1, 1, index) };
        let payload = format!("update {index}");
        let content =
            Content { key_hash: KeyHash::from_key(payload.as_bytes()), payload: payload.into(), ..Content::default() };
        let prev = messages.last().map(|message| message.header().reference());
        messages.push(Draft { federation, slot, prev, content, ..Draft::default() }.sign(&key).unwrap());
    }
    let delivered_at_micros = jiff::Timestamp::now().as_microsecond() as u64;
    for (node_index, gap) in gaps.iter().enumerate() {
        let file_system = DiskFileSystem::open(&load_config(node_index).data_directory).unwrap();
        let (mut writer, mut flusher, ..) =
            nuhaven_store::open(file_system, nuhaven_store::Config::new(rand::random())).unwrap();
        for (index, message) in (0..).zip(&messages) {
            let header = message.header();
            if !gap.contains(&index) {
                writer.append(Record::Message(message));
                writer.append(Record::Delivery(header, &DeliveryNotes { delivered_at_micros, ..Default::default() }));
            } else if index + 1 == gap.end {
                let (last, last_id) = (header.slot(), Some(header.id()));
                writer.append(Record::Gap(Gap { first_index: gap.start, last, last_id }));
            }
        }
        writer.start_sync();
        flusher.flush_batches().unwrap();
    }
    let start_node = |index| {
        // A child that another test is spawning holds a copy of the lock until its `exec`.
        wait_until("the data directory is unlocked", || {
            testnet.spawn_client(index, "storage verify").wait_for_exit().success()
        });
        testnet.spawn_client(index, "run")
    };
    let nodes = (0..3).map(start_node).collect();
    wait_until("the nodes are ready", || {
        (0..3).all(|index| {
            let mut process = testnet.spawn_client(index, "status --json");
            process.wait_for_exit().success() && process.expect_json()["state"] == "ready"
        })
    });
    (testnet, nodes)
}

/// Checks both subscribers of `node_indexes`, which must get every message outside `expected_gap` once and in order.
fn assert_subscribers_get_gap(testnet: &Testnet, node_indexes: &[usize], expected_gap: Range<u32>) {
    let first_seq = Seq::new(1, 1, 0).0;
    let selection: Vec<_> = node_indexes.iter().copied().map(select_node).collect();
    let output =
        testnet.spawn_command(&format!("subscribe --json --no-follow {}", selection.join(" "))).expect_success();
    let mut lines = Vec::new();
    for line in output.read_json_lines() {
        let get_index = |seq: &serde_json::Value| (seq.as_str().unwrap().parse::<u64>().unwrap() - first_seq) as u32;
        match line.get("gap") {
            Some(gap) => {
                lines.extend((get_index(&gap["first_seq"])..=get_index(&gap["last_seq"])).map(|index| (index, true)))
            }
            None => lines.push((get_index(&line["seq"]), false)),
        }
    }
    assert_eq!(lines, Vec::from_iter((0..MESSAGE_COUNT).map(|index| (index, expected_gap.contains(&index)))));

    let mut command = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/release-0.7.0/standalone_subscribe.py"));
    for node in node_indexes.iter().map(|&index| &testnet.nodes[index]) {
        command.arg(&node.api).arg(node.config.with_file_name("read.token"));
    }
    let example = Process::spawn(&mut command, b"");
    wait_until("subscribe.py prints the last update", || example.read_stdout().contains("update 7"));
    let output = example.read_stdout();
    let expected_updates = (0..MESSAGE_COUNT).filter(|index| !expected_gap.contains(index));
    assert_eq!(
        Vec::from_iter(output.lines().filter(|line| line.contains("update"))),
        Vec::from_iter(expected_updates.map(|index| format!("'node-0000': 'update {index}'")))
    );
    assert_eq!(output.contains("is pruned"), !expected_gap.is_empty());
}

#[test]
fn subscribers_report_the_recorded_gap_of_their_node() {
    let (testnet, _nodes) = start_nodes_with_gaps([0..0, 1..6, 1..3]);
    assert_subscribers_get_gap(&testnet, &[0, 1], 0..0);
    assert_subscribers_get_gap(&testnet, &[1, 0], 1..6);
    assert_subscribers_get_gap(&testnet, &[2, 1], 1..3);

    // The skipped messages may have matched the filter.
    let subscriber = testnet.spawn_client(1, "subscribe --json --no-follow --content-type image/png");
    let lines = subscriber.expect_success().read_json_lines();
    assert!(matches!(&lines[..], [line] if line.get("gap").is_some()), "{lines:?}");
}
