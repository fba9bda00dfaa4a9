//! The import of the directory `outbox/` of releases 0.2.0 to 0.6.0. `upgrade.rs` has files that those releases wrote.

use std::{fs, path::PathBuf};

use nuhaven_client::types::MessageState;
use nuhaven_proto::message::OutboxId;
use nuhaven_proto::storage::{OutdatedUpdates, Record, SavedKey};
use nuhaven_proto::types::{KeyHash, MessageId};
use nuhaven_store::LegacyRecord;
use serde_json::{Value, json};

use crate::history::{Incarnation, append_legacy_record, append_records, write_deliveries};
use crate::network::{Network, Node, RequestExt, UNKNOWN_ID};
use crate::outbox::{create_delete_request, get_entry, list_receipts, read_sent_texts, wait_for_outcome};
use crate::retries::prune_message;

const HALF_SIZE: usize = 4096;

fn get_directory(node: &Node) -> PathBuf {
    node.config.data_directory.join("outbox")
}

/// `text` is the idempotency key.
fn get_outbox_id(text: &str) -> String {
    OutboxId::from_key(KeyHash::from_key(text.as_bytes())).to_id().to_string()
}

/// Writes the file of the update `text`, whose metadata also has the fields in `extra_metadata`.
fn write_update(node: &Node, number: u32, text: &str, extra_metadata: Value) -> PathBuf {
    let mut metadata = json!({
        "timestamp_micros": jiff::Timestamp::now().as_microsecond(),
        "links": [], "content_type": "", "payload_size": text.len(), "error": null,
    });
    metadata.as_object_mut().unwrap().extend(extra_metadata.as_object().unwrap().clone());
    let document = json!({ "metadata": metadata, "payload": base64_simd::STANDARD.encode_to_string(text) });
    let body = format!("\x02{:width$}", document.to_string(), width = HALF_SIZE - blake3::OUT_LEN - 1);
    let key_hex = const_hex::encode(KeyHash::from_key(text.as_bytes()).0);
    let path = get_directory(node).join(format!("{number:010}-{key_hex}.update"));
    fs::create_dir_all(get_directory(node)).unwrap();
    fs::write(&path, [blake3::hash(body.as_bytes()).as_bytes(), body.as_bytes()].concat().repeat(2)).unwrap();
    path
}

fn create_link(id: &str) -> Value {
    json!({ "links": [id.parse::<MessageId>().unwrap()] })
}

fn create_error(code: &str) -> Value {
    json!({ "error": { "title": "", "status": 422, "code": code, "detail": format!("link {UNKNOWN_ID} is unknown") } })
}

fn list_error_codes(node: &Node) -> Vec<String> {
    list_receipts(node).into_iter().map(|receipt| receipt.error.unwrap().code).collect()
}

#[test]
fn import_keeps_the_order_the_links_and_the_failures_and_happens_once() {
    let mut network = Network::create(2, |_| {});
    let node = &mut network.nodes[0];
    let codes = ["unknown_link", "key_reused", "damaged", "outcome_unknown", "keys_full", "unverifiable_retry"];
    (0..).zip(codes).for_each(|(number, code)| drop(write_update(node, number, code, create_error(code))));
    write_update(node, 7, "closed", json!({}));
    write_update(node, 8, "deleted", json!({}));
    // A retry has replaced the first file.
    write_update(node, 9, "detour", create_error("unknown_link"));
    write_update(node, 10, "detour", create_link(&get_outbox_id("closed")));
    fs::write(get_directory(node).join("unfinished"), "torn").unwrap();
    node.start();
    assert!(get_entry(node, &get_outbox_id(codes[0])).receipt.error.unwrap().detail.contains(UNKNOWN_ID));
    create_delete_request(node, &get_outbox_id("deleted")).expect_status(202);
    assert!(!get_directory(node).exists() && !get_directory(node).with_extension("imported").exists());
    node.stop();

    assert_eq!(read_sent_texts(&mut network), ["closed", "detour"]);
    let node = &network.nodes[0];
    assert_eq!(get_entry(node, &get_outbox_id("detour")).links, [get_entry(node, &get_outbox_id("closed")).receipt.id]);
    assert_eq!(list_error_codes(node), [&codes[..4], &[codes[3]; 2]].concat());
    assert_eq!(get_entry(node, &get_outbox_id("damaged")).payload.unwrap(), "ZGFtYWdlZA==");
}

#[test]
fn import_uses_either_half_of_a_file_and_keeps_a_file_without_one() {
    let mut network = Network::create(2, |_| {});
    let node = &network.nodes[0];
    let damages = [("first half", 0..HALF_SIZE), ("lost", 0..2 * HALF_SIZE), ("second half", HALF_SIZE..2 * HALF_SIZE)];
    for (number, (text, range)) in (0..).zip(damages) {
        let path = write_update(node, number, text, json!({}));
        let mut content = fs::read(&path).unwrap();
        content[range].fill(0);
        fs::write(path, content).unwrap();
    }
    fs::write(write_update(node, 3, "truncated", json!({})), "").unwrap();
    // An operator has put the intact file back beside one that was once unreadable.
    let path = write_update(node, 4, "once unreadable", json!({}));
    fs::copy(&path, path.with_extension("damaged")).unwrap();
    let problems = nuhaven_node::verify_outbox(&node.config.data_directory).unwrap();
    assert_eq!(Vec::from_iter(problems.iter().map(|problem| problem.is_repairable)), [true, false, true, false]);

    assert_eq!(read_sent_texts(&mut network), ["first half", "second half"]);
    let node = &network.nodes[0];
    assert_eq!(list_error_codes(node), ["damaged"; 3]);
    assert_eq!(fs::read_dir(get_directory(node).with_extension("imported")).unwrap().count(), 2);
    create_delete_request(node, &get_outbox_id("lost")).expect_status(202);
}

#[test]
fn read_error_fails_the_start_until_the_file_is_readable_or_renamed() {
    for is_renamed in [false, true] {
        let mut network = Network::create(2, |_| {});
        let node = &mut network.nodes[0];
        let path = write_update(node, 0, "closed", json!({}));
        write_update(node, 1, "open", json!({}));
        // Every read fails with `ELOOP`.
        fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink(&path, &path).unwrap();
        node.start();
        assert!(!node.wait_for_start());
        let error = format!("{:#}", node.try_stop().unwrap_err());
        assert!(error.contains("outbox/0000000000-") && error.contains(".damaged"), "{error}");
        if is_renamed {
            fs::rename(&path, path.with_extension("damaged")).unwrap();
        } else {
            fs::remove_file(&path).unwrap();
            write_update(node, 0, "closed", json!({}));
        }
        assert_eq!(read_sent_texts(&mut network), ["closed", "open"][usize::from(is_renamed)..]);
        assert_eq!(list_error_codes(&network.nodes[0]), ["damaged"][usize::from(!is_renamed)..]);
    }
}

#[test]
fn import_that_is_interrupted_at_any_log_operation_sends_each_update_once() {
    for operation_count in 0.. {
        let mut network = Network::create(2, |_| {});
        let node = &mut network.nodes[0];
        write_update(node, 0, "closed", json!({}));
        write_update(node, 1, "failed", create_error("unknown_link"));
        write_update(node, 2, "detour", create_link(&get_outbox_id("closed")));
        node.file_system.set_operation_limit(Some(operation_count));
        node.start();
        node.wait_for_start();
        let _ = node.try_stop();
        let is_imported = !get_directory(node).exists();
        node.file_system.lose_power(operation_count);
        node.file_system.set_operation_limit(None);
        assert_eq!(read_sent_texts(&mut network), ["closed", "detour"], "operation_count {operation_count}");
        assert_eq!(list_error_codes(&network.nodes[0]), ["unknown_link"], "operation_count {operation_count}");
        if is_imported {
            return assert!(operation_count > 2, "precondition: the log fails during the import");
        }
    }
}

/// A crash before the rename of the directory has the same result as a file that outlasted its signature in an old release.
#[test]
fn repeated_import_sends_no_update_again() {
    for is_saved in [false, true] {
        let mut network = Network::create(2, |_| {});
        let path = write_update(&network.nodes[0], 0, "closed", json!({}));
        let content = fs::read(&path).unwrap();
        network.nodes[0].start();
        assert_eq!(list_receipts(&network.nodes[0])[0].state, MessageState::Queued);
        if is_saved {
            network.start_stopped_nodes();
            assert_eq!(wait_for_outcome(&network.nodes[0], &get_outbox_id("closed")), None);
        }
        network.nodes[0].stop();
        fs::create_dir(get_directory(&network.nodes[0])).unwrap();
        fs::write(path, content).unwrap();
        assert_eq!(read_sent_texts(&mut network), ["closed"]);
        assert_eq!(list_receipts(&network.nodes[0]), []);
    }
}

/// Release 0.4.0 left the file of a failed update if the client of its retry disconnected.
#[test]
fn leftover_file_of_a_pruned_retry_does_not_read_failed() {
    let mut network = Network::create(2, |node| node.config.retention.max_size_mib = 1);
    let retry = Incarnation::new(&network, 0, 1).with_format_1().with_present_time().sign_text("reply");
    // That release saved its keys without a timestamp.
    let key = SavedKey { timestamp_micros: None, ..crate::saved_keys::create_saved_key(&retry) };
    append_records(&network.nodes[0], [Record::SavedKey(key)]);
    network.nodes.iter().for_each(|node| write_deliveries(node, &[(&retry, Default::default())]));
    network.start_stopped_nodes();
    let node = &mut network.nodes[0];
    prune_message(node, &crate::history::get_id(&retry));
    node.stop();
    let mut metadata = create_error("unknown_link");
    metadata["timestamp_micros"] = (retry.header().timestamp_micros() - 1).into();
    metadata["links"] = create_link(UNKNOWN_ID)["links"].clone();
    write_update(node, 0, "reply", metadata);
    network.start_stopped_nodes();
    assert_eq!(list_receipts(&network.nodes[0]), []);
    network.nodes[0].get(&format!("/v1/outbox/{}", get_outbox_id("reply"))).expect_problem(404, "saved as message");
}

#[test]
fn update_that_the_log_marks_as_outdated_is_not_sent() {
    let mut network = Network::create(2, |_| {});
    let node = &network.nodes[0];
    append_legacy_record(node, LegacyRecord::Outdated(OutdatedUpdates { last_incarnation: None, queue_end: 1 }));
    (0..).zip(["outdated", "current"]).for_each(|(number, text)| drop(write_update(node, number, text, json!({}))));
    assert_eq!(read_sent_texts(&mut network), ["current"]);
    assert_eq!(list_error_codes(&network.nodes[0]), ["outcome_unknown"]);
}

#[test]
fn baseline_of_release_0_3_0_fails_a_queued_update_only_if_the_log_has_a_later_message() {
    for (has_later_message, expected) in [(true, "open again"), (false, "closed")] {
        let mut network = Network::create(2, |_| {});
        write_update(&network.nodes[0], 0, "closed", json!({}));
        let fixture = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/release-0.3.0/baseline");
        fs::copy(fixture, get_directory(&network.nodes[0]).join("baseline")).unwrap();
        if has_later_message {
            let later = Incarnation::new(&network, 0, 1).sign_text("open again");
            network.nodes.iter().for_each(|node| write_deliveries(node, &[(&later, Default::default())]));
        }
        assert_eq!(read_sent_texts(&mut network), [expected]);
    }
}
