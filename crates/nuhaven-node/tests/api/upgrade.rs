//! The data directories of two nodes, as the program of release 0.2.0 wrote them.
//!
//! `receipts.json` has its responses, by the text that is both payload and idempotency key. A failed directory sync has
//! left two queued files with one number, and two with one key.

use std::{collections::BTreeMap, fs, path::Path};

use nuhaven_client::types::{Delivery, LogEnd, MessageState, Receipt};
use nuhaven_node::files::read_roster;
use nuhaven_proto::{keys::AuthorityKey, roster::RosterDraft};
use nuhaven_store::{DiskFileSystem, FileSystem};
use reqwest::Method;

use crate::network::{Network, RequestExt};
use crate::outbox::{create_request, get_entry, list_receipts};
use crate::outbox_states::{Backup, read_messages};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/release-0.2.0");

fn load_network(fixture: &Path) -> Network {
    let network = Network::create(2, |_| {});
    fs::copy(fixture.join("roster.bin"), &network.nodes[0].config.roster_file).unwrap();
    for (index, node) in network.nodes.iter().enumerate() {
        let directory = fixture.join(format!("node-{index}/data"));
        fs::write(&node.config.key_file, fs::read(directory.with_file_name("node.key")).unwrap()).unwrap();
        assert_eq!(nuhaven_node::verify_outbox(&directory).unwrap(), []);
        let disk = DiskFileSystem::open_read_only(&directory).unwrap();
        for (file, size) in disk.list_files().unwrap() {
            node.file_system.write_chunks(file, 0, &[disk.read_range(file, 0..size).unwrap()]).unwrap();
        }
        Backup::new(&node.file_system, &directory).restore_files(node);
    }
    network
}

#[test]
fn data_directory_of_release_0_2_0_opens_whole() {
    use MessageState::*;
    let fixture = Path::new(FIXTURE_DIRECTORY);
    let read_text = |name| fs::read_to_string(fixture.join(name)).unwrap();
    let receipts: BTreeMap<String, Receipt> = serde_json::from_str(&read_text("receipts.json")).unwrap();
    let LogEnd { cursor, checkpoint, .. } = serde_json::from_str(&read_text("checkpoint.json")).unwrap();
    nuhaven_node::Config::load(&fixture.join("node-0/nuhaven.toml")).unwrap();
    let mut network = load_network(fixture);

    network.nodes[0].start();
    let node = &network.nodes[0];
    let states: Vec<_> = list_receipts(node).iter().map(|receipt| receipt.state).collect();
    assert_eq!(states, [Pending, Failed, Queued, Queued]);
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

    // The ports in the fixture's roster may be in use.
    let mut draft = RosterDraft::from_previous(&read_roster(&node.config.roster_file).unwrap());
    draft
        .members
        .iter_mut()
        .zip(&network.spec.nodes)
        .for_each(|(member, spec)| member.addresses = spec.addresses.clone());
    let authority_key = AuthorityKey::from_file_text(&read_text("testnet-authority.key")).unwrap();
    let roster = draft.build().unwrap().sign(&authority_key).unwrap();
    node.request(Method::PUT, "/v1/roster").body(roster.encode()).expect_status(200);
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
