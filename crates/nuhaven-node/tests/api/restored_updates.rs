//! Updates that a log of an earlier release has left unsaved, or that too few members hold.

use std::time::Duration;

use nuhaven_client::types::{MessageState, Receipt};
use nuhaven_node::files::read_roster;
use nuhaven_proto::message::Content;
use nuhaven_proto::storage::{Origin, Record};
use nuhaven_proto::types::{KeyHash, Votes};
use nuhaven_store::LegacyRecord;

use crate::aliases::create_plain;
use crate::history::{
    Incarnation, append_legacy_record, append_pending_update, append_records, find_bytes, get_id, write_deliveries,
};
use crate::network::{Network, RequestExt, wait_until};
use crate::outbox::{get_entry, read_messages};

/// Node 0 has a pending update in `incarnation`, and the nodes from `first_holder` have delivered a newer one with a
/// lower number. Returns whether the pending one is sent.
fn sends_overtaken_update(incarnation: u32, first_holder: usize) -> bool {
    let mut network = Network::create(4, |_| {});
    let pending = Incarnation::new(&network, 0, incarnation).with_format_1().sign_text("closed");
    append_pending_update(&network.nodes[0], &pending);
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
    assert!(spreads_stranded_update(0), "precondition: a readable update is carried");
    assert!(spreads_stranded_update(u32::MAX), "the later update arrives without the saved one");
}

/// Only node 0 holds two saved updates, which it signed an hour apart under a lower age limit. The first has the key
/// "level", and the second `second_key`. Returns the payloads at node 1 after a further update.
fn spread_stranded_updates(second_key: &str) -> Vec<String> {
    let mut network = Network::create(10, |_| {});
    let roster = read_roster(&network.nodes[0].config.roster_file).unwrap();
    append_records(&network.nodes[0], [Record::Roster(&roster.encode())]);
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
    read_messages(network.nodes[1].get("/v1/deliveries"))
}

#[test]
fn stranded_updates_spread_whatever_their_keys() {
    for second_key in ["other", "level"] {
        assert_eq!(spread_stranded_updates(second_key), ["level 1", "level 2", "last"], "second_key {second_key}");
    }
}

/// Starts a network that has delivered a newer message of node 0 than those in its log. Returns node 1's record count
/// after one more update.
fn count_records_after_newer_message(network: &mut Network) -> usize {
    let newer = Incarnation::new(network, 0, 2).sign_text("open");
    network.nodes.iter().for_each(|node| write_deliveries(node, &[create_plain(&newer)]));
    network.start_stopped_nodes();
    network.nodes[1].wait_for_delivery(&network.nodes[0].publish("last"));
    network.nodes[1].get("/v1/deliveries").read_ids().len()
}

#[test]
fn forged_message_of_which_only_a_vote_remains_is_not_taken_for_an_update() {
    let mut network = Network::create(5, |_| {});
    let forged = Incarnation::new(&network, 0, 1).with_format_1().sign_text("forged");
    let reference = forged.header().reference();
    let node = &network.nodes[0];
    append_legacy_record(node, LegacyRecord::Origin(reference, Origin::Peer));
    append_records(node, [Record::Message(&forged), Record::Votes(reference, Votes::READY)]);
    append_legacy_record(node, LegacyRecord::Incarnation(Incarnation::new(&network, 0, 2).draft.slot.seq));
    append_records(node, [Record::Discard(reference)]);
    for peer in &network.nodes[1..4] {
        append_records(peer, [Record::Message(&forged), Record::Votes(reference, Votes::ECHO)]);
    }
    assert_eq!(count_records_after_newer_message(&mut network), 2);
}

#[test]
fn pending_update_of_a_backup_is_not_sent_after_newer_ones() {
    let mut network = Network::create(4, |_| {});
    let pending = Incarnation::new(&network, 0, 1).with_format_1().sign_text("closed");
    append_pending_update(&network.nodes[0], &pending);
    assert_eq!(count_records_after_newer_message(&mut network), 2);
}

#[test]
fn reply_to_a_lost_update_blocks_no_later_one() {
    let mut network = Network::create(4, |_| {});
    let mut sender = Incarnation::new(&network, 0, 1).with_format_1();
    let lost = sender.sign_text("closed");
    let reply = sender.sign_reply("reply", &[&lost]);
    append_pending_update(&network.nodes[0], &reply);
    network.start_stopped_nodes();
    let later_id = network.nodes[0].publish("later");
    assert_eq!(network.nodes[0].get("/v1/deliveries").read_ids(), [later_id]);
}
