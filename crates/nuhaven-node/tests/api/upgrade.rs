//! The data directories of two nodes, as the programs of releases 0.1.0 to 0.8.0 wrote them.
//!
//! `receipts.json` has the responses, by the text that is both payload and idempotency key.
//!
//! In `release-0.1.0`, which had no queue, node 0 saved "saved", and accepted "pending" and "also pending" without node 1.
//!
//! In `release-0.2.0`, a failed directory sync has left two queued files with one number, and two with one key.
//!
//! In `release-0.3.0`, the first segment has "pruned" of node 0 and "signed twice" of node 1. Node 0 then saved "saved",
//! returned `checkpoint.json`, saved "after cursor", accepted "pending" without node 1, and "queued" after a restart.
//! A program linked with that release's crates added an undelivered copy of "signed twice" in a later incarnation to both
//! logs, pruned the first segment with a lower `max_bytes`, and closed the active segment of node 1. The pruned update is
//! therefore in a log record at node 0, and in a checkpoint at node 1. The release then ran once on each directory.
//! `space.reserve` is omitted. The file `baseline` belongs to `legacy_outbox.rs`.
//!
//! `release-0.4.0` has the same updates without the undelivered copy, and only the release's program wrote it. Node 1 signed
//! "signed twice" again after a roster change, and node 0 "signed again" before "saved". `earlier-ids.json` has their first
//! ids. A start with `max_size_mib = 1` pruned the first segment, and only node 1 closed another segment afterwards.
//! `release-0.5.0` and `release-0.6.0` were made in the same way, and neither node has a closed segment.
//!
//! `create_release_fixture.py` wrote `release-0.7.0` and `release-0.8.0`.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use nuhaven_client::types::{Delivery, LogEnd, MessageState, Receipt};
use nuhaven_node::files::read_roster;
use nuhaven_proto::{keys::AuthorityKey, roster::RosterDraft};
use nuhaven_store::{DiskFileSystem, FileSystem};
use reqwest::Method;
use serde::de::DeserializeOwned;

use crate::network::{Network, Node, RequestExt};
use crate::outbox::{create_request, get_entry, list_receipts, read_messages, read_sent_texts};

fn get_fixture(release: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/release-{release}"))
}

fn load_network(fixture: &Path) -> Network {
    // Opening a data directory locks it, also for reading.
    static DIRECTORY_LOCK: std::sync::Mutex<()> = std::sync::Mutex::new(());
    let _guard = DIRECTORY_LOCK.lock().unwrap();
    // The result must not depend on the age of the fixture.
    let network = Network::create(2, |node| node.config.retention.max_age_hours = 50.0 * 365.0 * 24.0);
    fs::copy(fixture.join("roster.bin"), &network.nodes[0].config.roster_file).unwrap();
    for (index, node) in network.nodes.iter().enumerate() {
        let directory = fixture.join(format!("node-{index}/data"));
        fs::write(&node.config.key_file, fs::read(directory.with_file_name("node.key")).unwrap()).unwrap();
        assert_eq!(nuhaven_node::verify_outbox(&directory).unwrap(), []);
        let disk = DiskFileSystem::open_read_only(&directory).unwrap();
        for (file, size) in disk.list_files().unwrap() {
            node.file_system.write_chunks(file, 0, &[disk.read_range(file, 0..size).unwrap()]).unwrap();
        }
        let outbox_directory = node.config.data_directory.join("outbox");
        fs::create_dir_all(&node.config.data_directory).unwrap();
        for entry in fs::read_dir(directory.join("outbox")).into_iter().flatten().map(Result::unwrap) {
            fs::create_dir_all(&outbox_directory).unwrap();
            fs::copy(entry.path(), outbox_directory.join(entry.file_name())).unwrap();
        }
        let owner_name = format!("{index}.member-id");
        if directory.join(&owner_name).exists() {
            fs::copy(directory.join(&owner_name), node.config.data_directory.join(owner_name)).unwrap();
        }
    }
    network
}

/// Returns an encoded roster with the addresses of `network`, because the ports in the fixture's roster may be in use.
fn create_next_roster(network: &Network, fixture: &Path) -> Vec<u8> {
    let mut draft = RosterDraft::from_previous(&read_roster(&fixture.join("roster.bin")).unwrap());
    for (member, spec) in draft.members.iter_mut().zip(&network.spec.nodes) {
        member.addresses = spec.addresses.clone();
    }
    let key_text = fs::read_to_string(fixture.join("testnet-authority.key")).unwrap();
    draft.build().unwrap().sign(&AuthorityKey::from_file_text(&key_text).unwrap()).unwrap().encode().to_vec()
}

fn read_json<T: DeserializeOwned>(path: &Path) -> T {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

#[test]
fn data_directory_of_release_0_1_0_opens_whole() {
    let fixture = &get_fixture("0.1.0");
    nuhaven_node::Config::load(&fixture.join("node-0/nuhaven.toml")).unwrap();
    let receipts: BTreeMap<String, Receipt> = read_json(&fixture.join("receipts.json"));
    let mut network = load_network(fixture);
    let roster = create_next_roster(&network, fixture);
    network.nodes.iter().for_each(|node| fs::write(&node.config.roster_file, &roster).unwrap());
    network.nodes[0].start();
    let ids = Vec::from_iter(list_receipts(&network.nodes[0]).into_iter().map(|receipt| receipt.id));
    assert_eq!(ids, ["pending", "also pending"].map(|text| receipts[text].id.clone()));
    assert_eq!(read_sent_texts(&mut network), ["saved", "pending", "also pending"]);
    for (text, receipt) in &receipts {
        network.nodes[1].wait_for_delivery(&receipt.id);
        let retry = create_request(&network.nodes[0], text, "").header("content-type", "text/plain");
        assert_eq!(retry.expect_json::<Receipt>(201).id, receipt.id, "{text}");
    }
}

#[test]
fn data_directory_of_release_0_2_0_opens_whole() {
    use MessageState::*;
    let fixture = &get_fixture("0.2.0");
    let receipts: BTreeMap<String, Receipt> = read_json(&fixture.join("receipts.json"));
    let LogEnd { cursor, checkpoint, .. } = read_json(&fixture.join("checkpoint.json"));
    nuhaven_node::Config::load(&fixture.join("node-0/nuhaven.toml")).unwrap();
    let mut network = load_network(fixture);

    network.nodes[0].start();
    let node = &network.nodes[0];
    let states: Vec<_> = list_receipts(node).iter().map(|receipt| receipt.state).collect();
    assert_eq!(states, [Failed, Pending, Queued, Queued]);
    for (text, expected) in [
        ("saved", Saved),
        ("signed again", Saved),
        ("pending", Pending),
        ("queued", Queued),
        ("retried", Queued),
        ("failed", Failed),
    ] {
        for id in [&receipts[text].id, &receipts[text].outbox_id] {
            let entry = get_entry(node, id);
            assert_eq!(
                (entry.receipt.state, entry.payload),
                (expected, Some(base64_simd::STANDARD.encode_to_string(text)))
            );
        }
    }
    let retry = create_request(node, "saved", "").header("content-type", "text/plain");
    assert_eq!(retry.expect_json::<Receipt>(201).id, receipts["saved"].id);

    node.request(Method::PUT, "/v1/roster").body(create_next_roster(&network, fixture)).expect_status(200);
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    node.publish("later");
    let expected = ["spare host", "signed again", "pending", "queued", "retried", "later"];
    assert_eq!(read_messages(node.get(&format!("/v1/deliveries?after={cursor}"))), expected);
    assert_eq!(read_messages(node.resume(&checkpoint, "")), expected);
    let record: Delivery = node.get(&format!("/v1/messages/{}", receipts["queued"].id)).expect_json(200);
    assert_eq!(record.links, [get_entry(node, &receipts["pending"].id).receipt.id]);
    assert_eq!(list_receipts(node).len(), 1);
}

#[test]
fn data_directory_of_release_0_3_0_opens_whole() {
    check_data_directory(&get_fixture("0.3.0"), |_, _| {});
}

/// Only the sender's saved key shows that the echoed message is a second copy.
#[test]
fn echoed_copy_of_a_pruned_update_is_dropped_or_else_marked() {
    let fixture = &get_fixture("0.3.0");
    for is_sender_wiped in [false, true] {
        let mut network = load_network(fixture);
        let roster = create_next_roster(&network, fixture);
        network.nodes.iter().for_each(|node| fs::write(&node.config.roster_file, &roster).unwrap());
        if is_sender_wiped {
            network.nodes[1].file_system = Default::default();
        }
        network.start_stopped_nodes();
        network.nodes[0].wait_for_delivery(&network.nodes[1].publish("last"));
        let request = || network.nodes[0].get("/v1/deliveries?sender=node-0001");
        let marks = request().read_deliveries().map(|record| record.possible_duplicate);
        let records = Vec::from_iter(read_messages(request()).into_iter().zip(marks));
        let expected = [("signed twice".to_owned(), true), ("last".to_owned(), false)];
        assert_eq!(records, expected[usize::from(!is_sender_wiped)..]);
    }
}

#[test]
fn data_directory_of_release_0_4_0_opens_whole() {
    check_data_directory_with_earlier_ids(&get_fixture("0.4.0"));
}

#[test]
fn data_directory_of_release_0_5_0_opens_whole() {
    check_data_directory_with_earlier_ids(&get_fixture("0.5.0"));
}

#[test]
fn data_directory_of_release_0_6_0_opens_whole() {
    check_data_directory_with_earlier_ids(&get_fixture("0.6.0"));
}

#[test]
fn data_directory_of_release_0_7_0_opens_whole() {
    check_data_directory(&get_fixture("0.7.0"), check_carried_update);
}

#[test]
fn data_directory_of_release_0_8_0_opens_whole() {
    check_data_directory(&get_fixture("0.8.0"), |network, receipts| {
        check_carried_update(network, receipts);
        // Both logs have pruned this update.
        for node in &network.nodes {
            node.wait_for_status("/v1/state", 200);
            assert_eq!(node.get("/v1/state").read_ids(), [receipts["current"].id.clone()]);
        }
    });
}

fn check_carried_update(network: &Network, receipts: &BTreeMap<String, Receipt>) {
    for node in &network.nodes {
        let record: Delivery = node.get(&format!("/v1/messages/{}", receipts["carried"].id)).expect_json(200);
        assert_eq!(record.decode_payload().unwrap(), b"carried");
    }
}

fn check_data_directory_with_earlier_ids(fixture: &Path) {
    let earlier_ids: BTreeMap<String, String> = read_json(&fixture.join("earlier-ids.json"));
    check_data_directory(fixture, |network, receipts| {
        assert_eq!(get_entry(&network.nodes[0], &earlier_ids["signed again"]).receipt, receipts["signed again"]);
    });
}

/// `check_release` gets the running nodes and the receipts, after the first start and after a restart.
fn check_data_directory(fixture: &Path, check_release: impl Fn(&Network, &BTreeMap<String, Receipt>)) {
    use MessageState::*;
    let receipts: BTreeMap<String, Receipt> = read_json(&fixture.join("receipts.json"));
    let LogEnd { cursor, checkpoint, .. } = read_json(&fixture.join("checkpoint.json"));
    nuhaven_node::Config::load(&fixture.join("node-0/nuhaven.toml")).unwrap();
    let mut network = load_network(fixture);
    // After this roster change, node 0 carries "pending".
    let roster = create_next_roster(&network, fixture);
    network.nodes.iter().for_each(|node| fs::write(&node.config.roster_file, &roster).unwrap());

    network.nodes[0].start();
    let node = &network.nodes[0];
    for (text, expected) in [("saved", Saved), ("after cursor", Saved), ("pending", Pending), ("queued", Queued)] {
        for id in [&receipts[text].id, &receipts[text].outbox_id] {
            let entry = get_entry(node, id);
            assert_eq!(
                (entry.receipt.state, entry.payload),
                (expected, Some(base64_simd::STANDARD.encode_to_string(text)))
            );
        }
    }

    let other_text = if receipts.contains_key("signed twice") { "signed twice" } else { "pruned at node 1" };
    // The second iteration starts from the current format.
    for _ in 0..2 {
        network.start_stopped_nodes();
        for (index, text) in [(0, "pruned"), (1, other_text), (0, "saved"), (0, "pending"), (0, "queued")] {
            let node = &network.nodes[index];
            let link =
                if text == "queued" { format!("&link={}", receipts["pending"].outbox_id) } else { String::new() };
            let query = format!("timeout_ms=50000{link}");
            let create_retry = || create_request(node, text, &query).header("content-type", "text/plain");
            let receipt: Receipt = create_retry().expect_json(201);
            assert_eq!(receipt.outbox_id, receipts[text].outbox_id, "{text}");
            if receipts[text].state == Saved {
                assert_eq!(receipt, receipts[text]);
            }
            create_retry().body("other").expect_problem(422, "key_reused");
        }
        let node = &network.nodes[0];
        let [pending_id, queued_id] = ["pending", "queued"].map(|text| get_entry(node, &receipts[text].id).receipt.id);
        assert_eq!(pending_id, receipts["pending"].id);
        assert_eq!(node.get(&format!("/v1/messages/{queued_id}")).expect_json::<Delivery>(200).links, [pending_id]);
        network.nodes[1].wait_for_delivery(&queued_id);
        let expected = ["after cursor", "pending", "queued"];
        assert_eq!(read_messages(node.get(&format!("/v1/deliveries?after={cursor}"))), expected);
        for node in &network.nodes {
            assert_eq!(read_messages(node.resume(&checkpoint, "")), expected);
            assert_eq!(list_receipts(node), []);
        }
        check_release(&network, &receipts);
        network.nodes.iter_mut().for_each(Node::stop);
    }
}

#[test]
fn damaged_pending_update_of_release_0_2_0_fails() {
    let fixture = &get_fixture("0.2.0");
    let receipts: BTreeMap<String, Receipt> = read_json(&fixture.join("receipts.json"));
    for is_header_damaged in [false, true] {
        let mut network = load_network(fixture);
        let roster = create_next_roster(&network, fixture);
        let node = &mut network.nodes[0];
        // The content type ends the header.
        for (file, offset) in crate::history::find_bytes(node, b"text/plainpending") {
            node.file_system.flip_bit(file, offset + if is_header_damaged { 0 } else { 10 }, 0).unwrap();
        }
        node.start();
        node.request(Method::PUT, "/v1/roster").body(roster).expect_status(200);
        network.start_stopped_nodes();
        let Receipt { id, outbox_id, .. } = &receipts["pending"];
        for id in [id].into_iter().chain((!is_header_damaged).then_some(outbox_id)) {
            assert_eq!(get_entry(&network.nodes[0], id).receipt.error.unwrap().code, "damaged");
        }
        let errors = list_receipts(&network.nodes[0]).into_iter().filter_map(|receipt| receipt.error);
        // Without a header, the second copy of a message without votes cannot be told from the first.
        assert!(is_header_damaged || errors.filter(|error| error.code == "damaged").count() == 1);
    }
}
