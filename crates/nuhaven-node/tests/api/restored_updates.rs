//! Updates whose history this node has lost, has pruned or never gets.

use std::time::Duration;

use nuhaven_client::types::{Checkpoint, MessageState, Receipt, StreamLine};
use nuhaven_node::files::read_roster;
use nuhaven_proto::message::Content;
use nuhaven_proto::storage::Record;
use nuhaven_proto::types::{KeyHash, Seq};
use reqwest::Method;

use crate::aliases::create_plain;
use crate::history::{Incarnation, append_records, find_bytes, get_id, write_deliveries};
use crate::network::{Network, RequestExt, wait_until};
use crate::outbox::get_entry;

/// Node 0 has a pending update in `incarnation`, and the nodes from `first_holder` have delivered a newer one with a
/// lower number. Returns whether the pending one is sent.
fn sends_overtaken_update(incarnation: u32, first_holder: usize) -> bool {
    let mut network = Network::create(4, |_| {});
    let pending = Incarnation::new(&network, 0, incarnation).sign_text("closed");
    append_records(&network.nodes[0], [Record::Incarnation(pending.header().slot().seq), Record::Message(&pending)]);
    let newer = Incarnation::new(&network, 0, 2).sign_text("open");
    network.nodes[first_holder..].iter().for_each(|node| write_deliveries(node, &[create_plain(&newer)]));
    network.start_stopped_nodes();
    let expected = [get_id(&newer), network.nodes[0].publish("last")];
    network.nodes[0].get("/v1/deliveries").read_ids() != expected
}

#[test]
fn update_of_a_backup_is_not_sent_after_a_newer_one_with_a_lower_incarnation() {
    assert_eq!([3, 100_000].map(|incarnation| sends_overtaken_update(incarnation, 1)), [false; 2]);
}

#[test]
fn interrupted_restore_sends_no_overtaken_update() {
    assert!(!sends_overtaken_update(3, 0));
}

#[test]
#[should_panic(expected = "known issue R18")]
fn known_issue_r18_failover_repeats_an_update_whose_original_never_spreads() {
    // One holder among ten is below `feedback_threshold`.
    let mut network = Network::create(10, |_| {});
    let [stranded, copy] = [1, 2].map(|number| Incarnation::new(&network, 2, number).sign_text("closed"));
    for (index, node) in network.nodes.iter().enumerate() {
        let holder_log = [create_plain(&stranded), crate::aliases::create_copy(&copy, &stranded)];
        write_deliveries(node, &if index == 2 { holder_log.to_vec() } else { vec![create_plain(&copy)] });
    }
    network.start_stopped_nodes();
    let mut checkpoint = Checkpoint::default();
    checkpoint.advance(2, stranded.header().slot().seq.0);
    let ids = network.nodes[0].resume(&checkpoint, "").read_ids();
    assert!(ids.is_empty(), "known issue R18");
}

/// Resumes twice under roster version 2. Each request has the roster version of an undelivered checkpoint entry, and a
/// token index. Returns whether the stream reports a wait of over 10 s before its first record.
fn list_waits(requests: [(u16, usize); 2]) -> [bool; 2] {
    let network = Network::start(1, |_| {});
    let node = &network.nodes[0];
    let first = read_roster(&node.config.roster_file).unwrap();
    let second = first.create_successor(network.spec.derive_authority_seed(), |_| {}).unwrap();
    node.request(Method::PUT, "/v1/roster").body(second.encode()).expect_status(200);
    node.publish("open");
    requests.map(|(version, token_index)| {
        let mut checkpoint = Checkpoint::default();
        checkpoint.advance(0, Seq::new(version, 1, 0).0);
        let request = node.request_without_token(Method::POST, "/v1/deliveries?follow=true").json(&checkpoint);
        let lines = request.bearer_auth(node.read_token(token_index)).read_lines();
        let lags = lines.map_while(|line| match line {
            StreamLine::Heartbeat(heartbeat) => Some(heartbeat.lag_ms),
            StreamLine::Delivery(_) => None,
            line => panic!("expected a heartbeat or a delivery, found {line:?}"),
        });
        lags.max() > Some(10_000)
    })
}

#[test]
fn only_the_first_stream_waits_for_a_stranded_entry() {
    assert_eq!(list_waits([(1, 0), (1, 0)]), [true, false]);
}

#[test]
fn timeout_of_a_stream_ends_no_wait_of_another_token() {
    assert_eq!(list_waits([(1, 2), (1, 0)]), [true, true]);
}

#[test]
fn every_stream_waits_for_an_entry_of_the_current_roster_version() {
    assert_eq!(list_waits([(2, 0), (2, 0)]), [true, true]);
}

/// Only node 0 holds its saved update, and a sector of that fails `failure_count` reads while a later update is pending.
/// Returns whether node 1 gets the saved update before the later one.
fn spreads_stranded_update(failure_count: u32) -> bool {
    let mut network = Network::create(10, |_| {});
    let text = format!("{0}closed{0}", " ".repeat(32_000));
    let stranded = Incarnation::new(&network, 0, 1).sign_text(&text);
    write_deliveries(&network.nodes[0], &[create_plain(&stranded)]);
    // These move the update out of the journal and the last block, where a read error would fail the start.
    let mut other_sender = Incarnation::new(&network, 1, 1);
    for digit in ["1", "2", "3"] {
        let message = other_sender.sign_text(&digit.repeat(65_536));
        network.nodes.iter().for_each(|node| write_deliveries(node, &[create_plain(&message)]));
    }
    let (disk, locations) = (network.nodes[0].file_system.clone(), find_bytes(&network.nodes[0], b"closed"));
    let fail_sectors =
        |count| locations.iter().for_each(|&(file, offset)| disk.fail_sector(file, offset, count).unwrap());
    fail_sectors(failure_count);
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    let receipt: Receipt = node.post("/v1/messages?timeout_ms=50000").body("open").send().unwrap().json().unwrap();
    fail_sectors(0);
    wait_until("the later update", || get_entry(node, &receipt.outbox_id).receipt.state == MessageState::Saved);
    network.nodes[1].wait_for_delivery(&get_entry(node, &receipt.outbox_id).receipt.id);
    let first = network.nodes[1].get("/v1/deliveries").read_deliveries().find(|record| record.sender_id == 0).unwrap();
    first.decode_payload().unwrap() == text.as_bytes()
}

#[test]
fn sender_waits_for_a_stranded_update_whose_sector_is_unreadable() {
    assert!(spreads_stranded_update(0), "precondition: a readable update is signed again");
    assert!(spreads_stranded_update(u32::MAX), "the later update arrives without the saved one");
}

/// Only node 0 holds two saved updates, which it signed an hour apart under a lower age limit. The first has the key
/// "level", and the second `second_key`. Returns the payloads at node 1 after a further update.
fn spread_stranded_updates(second_key: &str, has_first_roster: bool) -> Vec<String> {
    let mut network = Network::create(10, |_| {});
    let roster = read_roster(&network.nodes[0].config.roster_file).unwrap();
    // The sender needs roster version 1 to verify that its present key has signed the updates.
    if has_first_roster {
        append_records(&network.nodes[0], [Record::Roster(&roster.encode())]);
    }
    let mut sender = Incarnation::new(&network, 0, 1);
    for (age_hours, key, text) in [(1, "level", "level 1"), (0, second_key, "level 2")] {
        sender.draft.timestamp_micros = crate::saved_keys::compute_timestamp_micros(Duration::from_hours(age_hours));
        let key_hash = KeyHash::from_key(key.as_bytes());
        let message = sender.sign_content(Content { key_hash, payload: text.into(), ..Content::default() });
        crate::saved_keys::append_saved_update(&network.nodes[0], &message);
    }
    let roster = roster.create_successor(network.spec.derive_authority_seed(), |_| {}).unwrap();
    network.nodes.iter().for_each(|node| std::fs::write(&node.config.roster_file, roster.encode()).unwrap());
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    let receipt: Receipt = node.post("/v1/messages?timeout_ms=50000").body("last").send().unwrap().json().unwrap();
    wait_until("the last update", || get_entry(node, &receipt.outbox_id).receipt.state == MessageState::Saved);
    network.nodes[1].wait_for_delivery(&get_entry(node, &receipt.outbox_id).receipt.id);
    crate::outbox_states::read_messages(network.nodes[1].get("/v1/deliveries"))
}

#[test]
fn second_stranded_update_with_one_key_spreads() {
    assert_eq!(spread_stranded_updates("level", true), ["level 1", "level 2", "last"]);
}

#[test]
#[should_panic(expected = "known issue U68")]
fn known_issue_u68_first_stranded_update_with_one_key_is_omitted_if_its_signing_key_is_unknown() {
    let expected = ["level 1", "level 2", "last"];
    assert_eq!(spread_stranded_updates("other", false), expected, "precondition: both keys spread");
    let texts = spread_stranded_updates("level", false);
    assert!(texts.ends_with(&["level 2".into(), "last".into()]), "precondition: node 1 has {texts:?}");
    assert_eq!(texts, expected, "known issue U68");
}
