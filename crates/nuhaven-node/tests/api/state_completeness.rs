//! A node that lacks entries of the current state must neither report `ready` nor keep lacking them.

use nuhaven_client::types::{NodeMode, NodeState, Receipt, Status};
use nuhaven_store::{FileId, FileSystem};
use serde_json::json;

use crate::batches::post_batch;
use crate::current_state::{publish_update, set_minimal_age, stop_and_extend_retention, wait_until_pruned};
use crate::network::{Network, Node, RequestExt, UNKNOWN_ID, wait_until};

const FILE: FileId = FileId::State(0);

/// Returns the size of the state file, and the header and the changes of its last block.
fn read_last_block(node: &Node) -> (u64, Vec<u8>, Vec<u8>) {
    let size = node.file_system.list_files().unwrap().into_iter().find(|(file, _)| *file == FILE).unwrap().1;
    let contents = node.file_system.read_range(FILE, 0..size).unwrap();
    let (mut suffix, mut metadata) = (&contents[..], &[][..]);
    while !suffix.is_empty() {
        let [data_size, metadata_size] = [0, 1].map(|index| u32::from_le_bytes(suffix.as_chunks().0[index]) as usize);
        (metadata, suffix) = suffix[16 + data_size..].split_at(metadata_size);
    }
    let (_, changes) = postcard::take_from_bytes::<(u8, (u64, u64), u32)>(metadata).unwrap();
    (size, metadata[..metadata.len() - changes.len()].to_vec(), changes.to_vec())
}

/// Writes an empty block as release 0.9.0 does, after the others or in place of them.
fn write_block_of_release_0_9_0(node: &Node, keeps_entries: bool) {
    let (size, header, _) = read_last_block(node);
    let fields = [0, header.len() as u32, crc32fast::hash(&[])].map(u32::to_le_bytes);
    let checksum = crc32fast::hash(&[fields.as_flattened(), &header].concat());
    let block = [fields.as_flattened(), &checksum.to_le_bytes(), &header].concat();
    let offset = if keeps_entries { size } else { 0 };
    node.file_system.truncate_file(FILE, offset).unwrap();
    node.file_system.write_chunks(FILE, offset, &[block.into()]).unwrap();
}

fn wait_until_only_the_state_has(network: &mut Network, ids: &[String]) {
    for node in &network.nodes {
        wait_until("the entries", || node.get("/v1/state?provisional=true").read_ids() == ids);
        wait_until_pruned(node);
    }
    network.nodes.iter_mut().for_each(stop_and_extend_retention);
}

/// Returns the ids of the entries, whose fetch takes node 3 several seconds.
fn start_with_wiped_node() -> (Network, Vec<String>) {
    let mut network = Network::start(4, set_minimal_age);
    let ids = Vec::from_iter((0..20).map(|index| {
        let request = network.nodes[0].post(&format!("/v1/messages?timeout_ms=50000&subject=map/{index}"));
        request.body(vec![0; 65_536]).expect_json::<Receipt>(201).id
    }));
    wait_until_only_the_state_has(&mut network, &ids);
    network.nodes[3].file_system.remove_all_files();
    for node in &mut network.nodes {
        node.config.network.uplink_mbit = 4.0;
        node.start();
    }
    (network, ids)
}

#[test]
fn no_line_of_a_batch_passes_one_that_is_refused_after_the_fetch() {
    let (network, _) = start_with_wiped_node();
    let wiped = &network.nodes[3];
    wait_until("the recovery", || wiped.get("/v1/status").expect_json::<Status>(200).mode == NodeMode::Voting);
    let lines = [json!({"subject": "road/9", "links": [UNKNOWN_ID]}), json!({"subject": "road/9"})];
    let answers = post_batch(wiped, "queue=true&timeout_ms=50000", &lines);
    assert_eq!([&answers[0]["error"]["code"], &answers[1]["error"]["code"]], ["unknown_link", "not_attempted"]);
}

#[test]
fn wiped_node_reports_ready_only_once_it_has_the_pruned_entries() {
    let (network, ids) = start_with_wiped_node();
    let wiped = &network.nodes[3];
    wait_until("the state `ready`", || wiped.get("/v1/status").expect_json::<Status>(200).state == NodeState::Ready);
    assert_eq!(wiped.get("/v1/state").read_ids(), ids);
}

#[test]
fn upgraded_node_fetches_the_entries_that_release_0_9_0_has_lost_without_a_mark() {
    let mut network = Network::start(4, set_minimal_age);
    let ids = [0, 1, 3].map(|index| publish_update(&network.nodes[index], "subject=bridge/2"));
    wait_until_only_the_state_has(&mut network, &ids);
    write_block_of_release_0_9_0(&network.nodes[3], false);
    // A start without peers must not count as the verification.
    network.nodes[3].start();
    assert!(network.nodes[3].get("/v1/state?provisional=true").read_ids().is_empty());
    network.nodes[3].stop();
    network.start_stopped_nodes();
    wait_until("the lost entries", || network.nodes[3].get("/v1/state?provisional=true").read_ids() == ids);
}

#[test]
fn upgraded_node_keeps_the_entries_that_release_0_9_0_has_lost_at_its_peers() {
    let mut network = Network::start(7, set_minimal_age);
    let ids = [publish_update(&network.nodes[0], "subject=bridge/2")];
    wait_until_only_the_state_has(&mut network, &ids);
    network.nodes.iter().enumerate().for_each(|(index, node)| write_block_of_release_0_9_0(node, index == 3));
    network.start_stopped_nodes();
    let holder = &network.nodes[3];
    wait_until("a block that ends with the marker", || {
        publish_update(holder, "subject=road/9");
        read_last_block(holder).2.ends_with(&[1, 0, 0])
    });
    assert_eq!(holder.get("/v1/state?subject=bridge/2").read_ids(), ids);
}
