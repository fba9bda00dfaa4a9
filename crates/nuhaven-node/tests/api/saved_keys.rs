//! The idempotency keys that a node saves: their share of the size limit, and their expiry across a disk loss.

use std::time::{Duration, Instant};

use nuhaven_client::types::{MessageState, Receipt};
use nuhaven_proto::message::{Content, Message};
use nuhaven_proto::storage::{Record, SavedKey, Storage};
use nuhaven_proto::types::{KeyHash, MessageRef};
use nuhaven_store::MemoryFileSystem;

use crate::aliases::create_plain;
use crate::history::{Incarnation, append_records, get_id, write_deliveries};
use crate::network::{Network, RequestExt};
use crate::outbox::{create_request, get_entry};

/// 1 MiB has room for 1,872 keys.
const EXCESS_KEY_COUNT: u32 = 2000;
/// Twice the default age limit.
const EXPIRED_AGE: Duration = Duration::from_hours(60 * 24);

/// Node 0 has a size limit of 1 MiB.
fn create_network() -> Network {
    let mut network = Network::create(4, |_| {});
    network.nodes[0].config.retention.max_size_mib = 1;
    network
}

fn compute_timestamp_micros(age: Duration) -> u64 {
    (std::time::UNIX_EPOCH.elapsed().unwrap() - age).as_micros() as u64
}

/// Starts all nodes. Node 0 has an empty disk, and fetches its `messages` from the others.
fn recover_messages(network: &mut Network, messages: &[Message]) {
    let deliveries = Vec::from_iter(messages.iter().map(create_plain));
    network.nodes[1..].iter().for_each(|node| write_deliveries(node, &deliveries));
    network.start_stopped_nodes();
    network.nodes[0].wait_for_delivery(&get_id(messages.last().unwrap()));
}

/// Returns the status of a lookup by outbox id after a disk loss. With `is_key_reused`, an update of
/// `first_age` has the same key.
fn look_up_after_disk_loss(is_key_reused: bool, first_age: Duration) -> u16 {
    let mut network = create_network();
    network.start_stopped_nodes();
    // The key hash and the outbox id depend on the token, so a real request supplies them.
    let receipt: Receipt = create_request(&network.nodes[0], "closed", "timeout_ms=50000").expect_json(201);
    network.nodes[0].stop();
    let (mut writer, _, reader, _) =
        nuhaven_store::open(network.nodes[0].file_system.clone(), nuhaven_store::Config::new(1)).unwrap();
    let reference = reader.find_by_id(receipt.id.parse().unwrap()).unwrap().unwrap();
    let content = writer.read_message(reference).unwrap().to_content();
    for node in &mut network.nodes {
        node.stop();
        node.file_system = MemoryFileSystem::default();
    }

    let mut sender = Incarnation::new(&network, 0, 1);
    sender.draft.timestamp_micros = compute_timestamp_micros(first_age);
    let key_hash = if is_key_reused { content.key_hash } else { KeyHash::from_key(b"other") };
    let expired = sender.sign_content(Content { key_hash, payload: "open".into(), ..content.clone() });
    sender.draft.timestamp_micros = compute_timestamp_micros(Duration::ZERO);
    recover_messages(&mut network, &[expired, sender.sign_content(content)]);
    network.nodes[0].get(&format!("/v1/outbox/{}", receipt.outbox_id)).send().unwrap().status().as_u16()
}

#[test]
fn disk_loss_does_not_restore_the_expired_use_of_a_key() {
    assert_eq!(look_up_after_disk_loss(false, EXPIRED_AGE), 200, "precondition: an outbox id survives a disk loss");
    assert_eq!(look_up_after_disk_loss(true, EXPIRED_AGE), 200, "the outbox id of a saved update is unknown");
}

#[test]
#[should_panic(expected = "known issue U24")]
fn known_issue_u24_disk_loss_restores_a_key_that_expired_under_a_lower_age_limit() {
    let first_age = Duration::from_hours(24);
    assert_eq!(look_up_after_disk_loss(false, first_age), 200, "precondition: an outbox id survives a disk loss");
    assert_ne!(
        look_up_after_disk_loss(true, first_age),
        404,
        "known issue U24: the outbox id of a saved update is unknown"
    );
}

/// Returns whether node 0 refuses, sends or fails an update that is queued while it has `key_count` keys.
fn resolves_queued_update(key_count: u32) -> bool {
    let mut network = create_network();
    let create_key = |number: u32| {
        Record::SavedKey(SavedKey::from_reference(KeyHash::from_key(&number.to_le_bytes()), MessageRef::default()))
    };
    append_records(&network.nodes[0], (0..key_count).map(create_key));
    network.nodes[0].start();
    let response = create_request(&network.nodes[0], "closed", "timeout_ms=0").send().unwrap();
    if response.status() == 429 {
        return true;
    }
    assert_eq!(response.status(), 202, "precondition: the update is queued");
    let outbox_id = response.json::<Receipt>().unwrap().outbox_id;
    network.start_stopped_nodes();
    network.nodes[0].wait_for_delivery(&network.nodes[1].publish("open"));
    let start = Instant::now();
    while get_entry(&network.nodes[0], &outbox_id).receipt.state == MessageState::Queued {
        if start.elapsed() > Duration::from_secs(10) {
            return false;
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    true
}

#[test]
fn node_without_room_for_a_key_fails_a_queued_update() {
    assert!(resolves_queued_update(EXCESS_KEY_COUNT / 2), "precondition: a node with room sends the update");
    assert!(resolves_queued_update(EXCESS_KEY_COUNT), "the update stays queued");
}

/// Returns whether node 0 answers `keys_full` after it has fetched `message_count` own messages whose keys have expired.
fn refuses_update_after_disk_loss(message_count: u32) -> bool {
    let mut network = create_network();
    let mut sender = Incarnation::new(&network, 0, 1);
    sender.draft.timestamp_micros = compute_timestamp_micros(EXPIRED_AGE);
    let messages = Vec::from_iter((0..message_count).map(|number| sender.sign_text(&number.to_string())));
    recover_messages(&mut network, &messages);
    let response = network.nodes[0].post("/v1/messages?timeout_ms=50000").body("closed").send().unwrap();
    let (status, body) = (response.status(), response.text().unwrap());
    assert!(status == 201 || body.contains("keys_full"), "unexpected status {status}: {body}");
    status != 201
}

#[test]
fn expired_keys_do_not_fill_their_share_after_a_disk_loss() {
    assert!(!refuses_update_after_disk_loss(EXCESS_KEY_COUNT / 2), "precondition: a node with room publishes");
    assert!(!refuses_update_after_disk_loss(EXCESS_KEY_COUNT), "a new update gets keys_full");
}
