//! The expiry of idempotency keys across a disk loss or a restore.

use std::time::Duration;

use nuhaven_client::types::{MessageState, Receipt};
use nuhaven_proto::message::{Content, Message, OutboxId};
use nuhaven_proto::storage::{Record, SavedKey, derive_content_key};
use nuhaven_proto::types::KeyHash;
use nuhaven_store::LegacyRecord;

use crate::aliases::create_plain;
use crate::history::{
    Incarnation, append_legacy_record, append_pending_update, append_records, get_id, write_deliveries,
};
use crate::network::{Network, Node, RequestExt, wait_until};
use crate::outbox::{create_request, get_entry, list_receipts, queue_update, read_messages, wait_for_outcome};
use crate::retries::prune_message;

/// Twice the default age limit.
const EXPIRED_AGE: Duration = Duration::from_hours(60 * 24);

/// Node 0 has a size limit of 1 MiB.
fn create_network() -> Network {
    let mut network = Network::create(4, |_| {});
    network.nodes[0].config.retention.max_size_mib = 1;
    network
}

pub fn compute_timestamp_micros(age: Duration) -> u64 {
    (std::time::UNIX_EPOCH.elapsed().unwrap() - age).as_micros() as u64
}

/// Starts all nodes. Node 0 has an empty disk, and fetches its `messages` from the others.
pub fn recover_messages(network: &mut Network, messages: &[Message]) {
    let deliveries = Vec::from_iter(messages.iter().map(create_plain));
    network.nodes[1..].iter().for_each(|node| write_deliveries(node, &deliveries));
    network.start_stopped_nodes();
    network.nodes[0].wait_for_delivery(&get_id(messages.last().unwrap()));
}

/// Returns a stopped network with empty disks, and the content and outbox id of the request "closed" at node 0.
pub fn create_network_with_content() -> (Network, Content, String) {
    let mut network = create_network();
    let node = &mut network.nodes[0];
    node.start();
    // The key hash and the outbox id depend on the token, so a real request supplies them.
    let outbox_id = queue_update(node, "closed");
    node.stop();
    node.file_system.remove_all_files();
    let key_hash = OutboxId::parse(outbox_id.parse().unwrap()).unwrap().key_hash;
    (network, Content { key_hash, payload: "closed".into(), ..Content::default() }, outbox_id)
}

fn save_text(node: &Node, text: &str) -> String {
    crate::outbox::publish_text(node, text).id
}

/// Returns the status of a lookup by outbox id after a disk loss. With `is_key_reused`, an update of
/// `first_age` has the same key.
fn look_up_after_disk_loss(is_key_reused: bool, first_age: Duration) -> u16 {
    let (mut network, content, outbox_id) = create_network_with_content();
    let mut sender = Incarnation::new(&network, 0, 1);
    sender.draft.timestamp_micros = compute_timestamp_micros(first_age);
    let key_hash = if is_key_reused { content.key_hash } else { KeyHash::from_key(b"other") };
    let expired = sender.sign_content(Content { key_hash, payload: "open".into(), ..content.clone() });
    sender.draft.timestamp_micros = compute_timestamp_micros(Duration::ZERO);
    recover_messages(&mut network, &[expired, sender.sign_content(content)]);
    network.nodes[0].get(&format!("/v1/outbox/{outbox_id}")).send().unwrap().status().as_u16()
}

#[test]
fn disk_loss_does_not_restore_the_expired_use_of_a_key() {
    assert_eq!(look_up_after_disk_loss(false, EXPIRED_AGE), 200, "precondition: an outbox id survives a disk loss");
    assert_eq!(look_up_after_disk_loss(true, EXPIRED_AGE), 200, "the outbox id of a saved update is unknown");
}

#[test]
fn disk_loss_does_not_restore_a_key_that_expired_under_a_lower_age_limit() {
    let first_age = Duration::from_hours(24);
    assert_eq!(look_up_after_disk_loss(false, first_age), 200, "precondition: an outbox id survives a disk loss");
    assert_eq!(look_up_after_disk_loss(true, first_age), 200, "the outbox id of a saved update is unknown");
}

#[test]
fn retry_and_reply_find_the_last_fetched_use_of_a_key_after_it_is_pruned() {
    let (mut network, content, outbox_id) = create_network_with_content();
    let mut sender = Incarnation::new(&network, 0, 1);
    let uses = [(72, "open"), (48, "closed"), (24, "closed")].map(|(hours, text)| {
        sender.draft.timestamp_micros = compute_timestamp_micros(Duration::from_hours(hours));
        sender.sign_content(Content { payload: text.into(), ..content.clone() })
    });
    recover_messages(&mut network, &uses);
    let (node, last_id) = (&network.nodes[0], get_id(&uses[2]));
    assert_eq!(save_text(node, "closed"), last_id);
    let query = format!("timeout_ms=50000&link={outbox_id}");
    let reply: Receipt = create_request(node, "detour", &query).expect_json(201);
    network.nodes[1].wait_for_delivery(&reply.id);
    let records = network.nodes[1].get("/v1/deliveries?last=1").read_deliveries();
    assert_eq!(Vec::from_iter(records.flat_map(|record| record.links)), [last_id.as_str()]);
    prune_message(node, &last_id);
    assert_eq!(save_text(node, "closed"), last_id);
    create_request(node, "closed", "").body("open").expect_problem(422, "key_reused");
    assert_eq!(create_request(node, "detour", &query).expect_json::<Receipt>(201), reply);
    let second_reply: Receipt = create_request(node, "second detour", &query).expect_json(201);
    assert_eq!(get_entry(node, &second_reply.id).links, [last_id]);
}

/// The first key is fetched shortly before its expiry, and the second long after it.
#[test]
fn fetched_key_expires_an_age_limit_after_its_timestamp() {
    let max_age = nuhaven_store::Config::new(1).max_age;
    for age in [max_age - Duration::from_secs(5), EXPIRED_AGE] {
        let (mut network, content, _) = create_network_with_content();
        let mut sender = Incarnation::new(&network, 0, 1);
        sender.draft.timestamp_micros = compute_timestamp_micros(age);
        let first = sender.sign_content(content);
        recover_messages(&mut network, std::slice::from_ref(&first));
        wait_until("the expiry", || compute_timestamp_micros(max_age) > sender.draft.timestamp_micros + 100_000);
        let second_id = save_text(&network.nodes[0], "closed");
        assert_ne!(second_id, get_id(&first), "age {age:?}");
        assert_eq!(save_text(&network.nodes[0], "closed"), second_id);
        network.nodes[1].wait_for_delivery(&second_id);
        assert_eq!(network.nodes[1].get("/v1/deliveries").read_ids(), [get_id(&first), second_id]);
    }
}

/// The key of the last use is valid when the retry is queued, and has expired when the node fetches it.
fn assert_queued_retry_finds_expired_key(is_restarted: bool) {
    let (mut network, content, outbox_id) = create_network_with_content();
    network.nodes[0].start();
    create_request(&network.nodes[0], "closed", "").expect_status(202);
    let mut sender = Incarnation::new(&network, 0, 1);
    let uses = [(EXPIRED_AGE * 2, "open"), (nuhaven_store::Config::new(1).max_age, "closed")].map(|(age, text)| {
        sender.draft.timestamp_micros = compute_timestamp_micros(age);
        sender.sign_content(Content { payload: text.into(), ..content.clone() })
    });
    if is_restarted {
        network.nodes[0].stop();
    }
    recover_messages(&mut network, &uses);
    assert_eq!(wait_for_outcome(&network.nodes[0], &outbox_id), None);
    assert_eq!(get_entry(&network.nodes[0], &outbox_id).receipt.id, get_id(&uses[1]));
}

#[test]
fn queued_retry_finds_a_key_that_expires_during_the_recovery() {
    assert_queued_retry_finds_expired_key(false);
}

#[test]
fn queued_retry_finds_a_key_that_expires_before_a_restart() {
    assert_queued_retry_finds_expired_key(true);
}

/// Node 0 queues a retry and fetches its first copy. It prunes that copy by age before its recovery ends, and then
/// restarts if `is_restarted`. Returns the error codes in its outbox, and the number of records of the update at node 1.
fn queue_retry_during_long_recovery(is_restarted: bool) -> (Vec<String>, usize) {
    let (mut network, content, _) = create_network_with_content();
    network.nodes[0].config.retention.max_age_hours = 4.0 / 3600.0;
    network.nodes[0].start();
    create_request(&network.nodes[0], "closed", "").expect_status(202);
    let first = Incarnation::new(&network, 0, 1).with_present_time().sign_content(content);
    // A smaller message would be served from the journal in memory.
    let withheld = Incarnation::new(&network, 1, 1).sign_text(&format!("{:60000}", "withheld"));
    let disks = Vec::from_iter(network.nodes[1..].iter().map(|node| node.file_system.clone()));
    for node in &network.nodes[1..] {
        write_deliveries(node, &[create_plain(&withheld)]);
    }
    let read_guards = Vec::from_iter(disks.iter().map(|disk| disk.block_reads(Some("lookup"))));
    for node in &network.nodes[1..] {
        write_deliveries(node, &[create_plain(&first)]);
    }
    network.nodes[1..].iter_mut().for_each(Node::start);
    let (node, path) = (&mut network.nodes[0], format!("/v1/messages/{}", get_id(&first)));
    node.wait_for_status(&path, 200);
    // The key expires in the maintenance pass that prunes the message.
    node.wait_for_status(&path, 503);
    if is_restarted {
        node.stop();
        node.start();
    }
    drop(read_guards);
    node.wait_for_status("/readyz", 200);
    let last_id = node.publish("last");
    let codes = list_receipts(node).into_iter().filter_map(|receipt| Some(receipt.error?.code));
    let codes = codes.collect();
    network.nodes[1].wait_for_delivery(&last_id);
    let texts = read_messages(network.nodes[1].get("/v1/deliveries"));
    (codes, texts.iter().filter(|text| *text == "closed").count())
}

#[test]
fn queued_retry_finds_its_key_after_a_recovery_that_exceeds_the_age_limit() {
    assert_eq!(queue_retry_during_long_recovery(false), (vec![], 1));
}

#[test]
fn queued_retry_does_not_fail_after_a_restart_in_a_recovery_that_exceeds_the_age_limit() {
    assert_eq!(queue_retry_during_long_recovery(true), (vec![], 1));
}

/// Starts nodes 1 and 2, which have delivered `original`. The recovery of node 0 then waits for node 3, which has the only
/// intact copy of another message.
fn start_incomplete_peers(network: &mut Network, original: &Message) {
    let other = Incarnation::new(network, 3, 1).sign_text(&format!("{:60000}", "damaged payload"));
    for node in &network.nodes[1..] {
        write_deliveries(node, &[original, &other].map(create_plain));
    }
    for node in &mut network.nodes[1..3] {
        crate::history::damage_bytes(node, b"damaged payload");
        node.start();
    }
}

#[test]
fn queued_retry_is_not_sent_after_a_recovery_that_outlasts_its_fetched_key() {
    let (mut network, content, _) = create_network_with_content();
    network.nodes[0].config.retention.max_age_hours = 5.0 / 3600.0;
    network.nodes[0].start();
    for text in ["before", "closed", "after"] {
        create_request(&network.nodes[0], text, "").expect_status(202);
    }
    let original = Incarnation::new(&network, 0, 1).with_present_time().sign_content(content);
    start_incomplete_peers(&mut network, &original);
    let (node, original_id) = (&network.nodes[0], get_id(&original));
    node.wait_for_delivery(&original_id);
    // The response for a pruned message is 503 during a recovery.
    node.wait_for_status(&format!("/v1/messages/{original_id}"), 503);
    network.start_stopped_nodes();
    network.nodes[3].wait_for_delivery(&network.nodes[0].publish("last"));
    assert_eq!(list_receipts(&network.nodes[0]), []);
    let texts = read_messages(network.nodes[3].get("/v1/deliveries"));
    let texts = Vec::from_iter(texts.iter().map(|text| text.trim_end()));
    assert_eq!(texts, ["closed", "damaged payload", "before", "after", "last"]);
}

/// Without `is_stopped`, the backup is a snapshot, and the later messages continue its incarnation.
fn assert_restore_revives_no_key(is_stopped: bool) {
    const MAX_AGE: Duration = Duration::from_secs(20);
    let mut network = Network::create(4, |_| {});
    network.nodes[0].config.retention.max_age_hours = MAX_AGE.as_secs_f64() / 3600.0;
    network.start_stopped_nodes();
    let mut ids = Vec::from(["closed", "full"].map(|text| save_text(&network.nodes[0], text)));
    if is_stopped {
        network.nodes[0].stop();
    }
    let backup = network.nodes[0].file_system.take_snapshot();
    network.start_stopped_nodes();
    // The key of "closed" is used again, and that of "full" only expires.
    network.nodes[0].wait_for_status(&format!("/v1/messages/{}", ids[1]), 404);
    let reused: Receipt = create_request(&network.nodes[0], "closed", "timeout_ms=50000").body("open").expect_json(201);
    network.nodes[0].stop();
    network.nodes[0].file_system.restore_snapshot(&backup);
    network.start_stopped_nodes();
    network.nodes[0].wait_for_delivery(&reused.id);
    assert_eq!(get_entry(&network.nodes[0], &reused.outbox_id).receipt.id, reused.id);
    ids.extend([reused.id, save_text(&network.nodes[0], "full")]);
    network.nodes[1].wait_for_delivery(&ids[3]);
    assert_eq!(network.nodes[1].get("/v1/deliveries").read_ids(), ids);
}

#[test]
fn restored_backup_revives_no_expired_key() {
    assert_restore_revives_no_key(true);
}

#[test]
fn restored_snapshot_of_a_running_node_revives_no_expired_key() {
    assert_restore_revives_no_key(false);
}

/// Node 0 is restored from a backup whose key is `first_age` old, and fetches a later use of that key. Returns the status of
/// a lookup of the later update.
fn look_up_later_use(first_age: Duration, has_key_timestamp: bool) -> u16 {
    let (mut network, content, outbox_id) = create_network_with_content();
    let mut sender = Incarnation::new(&network, 0, 1).with_format_1();
    sender.draft.timestamp_micros = compute_timestamp_micros(first_age);
    let first = sender.sign_content(Content { payload: "open".into(), ..content.clone() });
    let mut key = create_saved_key(&first);
    key.timestamp_micros = key.timestamp_micros.filter(|_| has_key_timestamp);
    append_records(&network.nodes[0], [Record::SavedKey(key)]);
    write_deliveries(&network.nodes[0], &[create_plain(&first)]);
    recover_messages(&mut network, &[first, sender.with_present_time().sign_content(content)]);
    network.nodes[0].get(&format!("/v1/outbox/{outbox_id}")).send().unwrap().status().as_u16()
}

#[test]
fn expired_key_of_a_backup_does_not_hide_its_later_use() {
    assert_eq!([true, false].map(|has_key_timestamp| look_up_later_use(EXPIRED_AGE, has_key_timestamp)), [200; 2]);
}

/// The holder of a stolen signing key could have signed the later message too.
#[test]
fn key_of_a_backup_does_not_hide_its_later_use_if_the_age_limit_is_raised() {
    assert_eq!(look_up_later_use(Duration::from_hours(24), true), 200);
}

/// Appends the records of an update that `node` has signed and delivered under release 0.6.0.
pub fn append_saved_update(node: &Node, message: &Message) {
    append_legacy_record(node, LegacyRecord::Incarnation(message.header().slot().chain().seq));
    append_records(node, [Record::SavedKey(create_saved_key(message))]);
    write_deliveries(node, &[create_plain(message)]);
}

pub fn create_saved_key(message: &Message) -> SavedKey {
    let header = message.header();
    SavedKey {
        key_hash: header.key_hash(),
        reference: header.reference(),
        content_key: derive_content_key(header.compute_update_digest(Vec::new())),
        is_from_client: true,
        timestamp_micros: Some(header.timestamp_micros()),
        request_digest: None,
    }
}

/// Node 0 has saved "closed" `age` ago, or with `is_pending` only signed it, and gets that request again while it
/// recovers and afterwards. With `is_restored`, its peers have a later message. Returns the first status, and whether the
/// update is new.
fn repeat_key_during_recovery(age: Duration, is_pending: bool, is_restored: bool) -> (u16, bool) {
    let (mut network, content, outbox_id) = create_network_with_content();
    let mut sender = Incarnation::new(&network, 0, 1).with_format_1();
    sender.draft.timestamp_micros = compute_timestamp_micros(age);
    let first = sender.sign_content(content);
    if is_pending {
        append_pending_update(&network.nodes[0], &first);
    } else {
        append_saved_update(&network.nodes[0], &first);
    }
    let messages = [first, sender.with_present_time().sign_text("open")];
    network.nodes[0].start();
    let status = create_request(&network.nodes[0], "closed", "timeout_ms=0").send().unwrap().status().as_u16();
    assert_eq!(list_receipts(&network.nodes[0]).len(), usize::from(is_pending));
    if is_pending {
        create_request(&network.nodes[0], "closed", "timeout_ms=0").body("other").expect_problem(503, "recovering");
        assert_eq!(get_entry(&network.nodes[0], &outbox_id).receipt.state, MessageState::Pending);
        network.nodes[0].request(reqwest::Method::DELETE, &format!("/v1/outbox/{outbox_id}")).expect_status(409);
    }
    recover_messages(&mut network, &messages[..=usize::from(is_restored)]);
    wait_until("an empty outbox", || list_receipts(&network.nodes[0]).is_empty());
    let id = save_text(&network.nodes[0], "closed");
    assert_eq!(get_entry(&network.nodes[0], &outbox_id).receipt.id, id);
    network.nodes[1].wait_for_delivery(&id);
    (status, id != get_id(&messages[0]))
}

#[test]
fn recovering_node_does_not_confirm_an_expired_key_of_its_backup() {
    assert_eq!(repeat_key_during_recovery(EXPIRED_AGE, false, true), (503, true));
}

#[test]
fn recovering_node_does_not_take_an_update_for_an_expired_pending_one_of_its_backup() {
    assert_eq!(repeat_key_during_recovery(EXPIRED_AGE, true, true), (503, true));
}

#[test]
fn recovering_node_confirms_a_retry_within_the_age_limit() {
    assert_eq!(repeat_key_during_recovery(EXPIRED_AGE / 4, false, true), (201, false));
}

#[test]
fn retry_after_an_outage_beyond_the_age_limit_is_the_same_update() {
    assert_eq!(repeat_key_during_recovery(EXPIRED_AGE, false, false), (503, false));
}

#[test]
fn queued_update_of_an_earlier_process_matches_no_request_beyond_the_age_limit() {
    const MAX_AGE: Duration = Duration::from_secs(4);
    let mut network = create_network();
    let node = &mut network.nodes[0];
    let default_max_age_hours = node.config.retention.max_age_hours;
    node.config.retention.max_age_hours = MAX_AGE.as_secs_f64() / 3600.0;
    node.start();
    let receipt: Receipt = create_request(node, "closed", "").expect_json(202);
    std::thread::sleep(MAX_AGE + Duration::from_millis(100));
    // No other data directory can have sent an update of this process.
    assert_eq!(create_request(node, "closed", "").expect_json::<Receipt>(202), receipt);
    node.stop();
    node.start();
    create_request(node, "closed", "").expect_problem(503, "recovering");
    create_request(node, "closed", "").body("open").expect_problem(503, "recovering");
    node.post("/v1/messages").header("idempotency-key", "closed").body("closed").expect_problem(503, "recovering");
    node.stop();
    node.config.retention.max_age_hours = default_max_age_hours;
    node.start();
    assert_eq!(create_request(node, "closed", "").expect_json::<Receipt>(202), receipt);
    network.start_stopped_nodes();
    network.nodes[1].wait_for_delivery(&save_text(&network.nodes[0], "closed"));
    assert_eq!(read_messages(network.nodes[1].get("/v1/deliveries")), ["closed"]);
}

/// Node 0 has saved "closed" an hour ago. Under a lower age limit, it has then signed "open" and an equal "closed",
/// which are pending in the incarnation with `incarnation_number`. Returns the three messages.
fn create_pending_repetition(network: &Network, content: Content, incarnation_number: u32) -> [Message; 3] {
    let mut sender = Incarnation::new(network, 0, 1).with_format_1();
    sender.draft.timestamp_micros = compute_timestamp_micros(Duration::from_hours(1));
    let first = sender.sign_content(content.clone());
    append_saved_update(&network.nodes[0], &first);
    network.nodes[1..].iter().for_each(|node| write_deliveries(node, &[create_plain(&first)]));
    if incarnation_number > 1 {
        sender.draft.slot = Incarnation::new(network, 0, incarnation_number).draft.slot;
        append_legacy_record(&network.nodes[0], LegacyRecord::Incarnation(sender.draft.slot.seq));
    }
    let mut sender = sender.with_present_time();
    let (opening, second) = (sender.sign_text("open"), sender.sign_content(content));
    append_records(&network.nodes[0], [Record::Message(&opening), Record::Message(&second)]);
    [first, opening, second]
}

#[test]
fn pending_repetition_of_an_expired_key_is_sent_after_the_age_limit_is_raised() {
    for incarnation_number in [1, 2] {
        let (mut network, content, outbox_id) = create_network_with_content();
        let [_, _, second] = create_pending_repetition(&network, content, incarnation_number);
        let first_roster = std::fs::read(&network.nodes[0].config.roster_file).unwrap().into();
        append_records(&network.nodes[0], [Record::Roster(&first_roster)]);
        let roster = network.create_second_roster(|draft| draft.members[1].quota.messages_per_second -= 1);
        std::fs::write(&network.nodes[0].config.roster_file, roster).unwrap();
        network.nodes[0].start();
        assert_eq!(list_receipts(&network.nodes[0]).len(), 2);
        for id in [&get_id(&second), &outbox_id] {
            assert_eq!(get_entry(&network.nodes[0], id).receipt.state, MessageState::Pending);
        }
        let retry: Receipt = create_request(&network.nodes[0], "closed", "timeout_ms=0").expect_json(202);
        assert_eq!(retry.id, get_id(&second));
        network.start_stopped_nodes();
        let id = save_text(&network.nodes[0], "closed");
        assert_eq!(id, get_id(&second));
        network.nodes[1].wait_for_delivery(&id);
        let texts = read_messages(network.nodes[1].get("/v1/deliveries"));
        assert_eq!(texts, ["closed", "open", "closed"]);
        assert_eq!(get_entry(&network.nodes[0], &outbox_id).receipt.id, id);
    }
}

/// The log has only the key of the first update, and lacks the first message of an incarnation between the two.
#[test]
fn pending_repetition_stays_pending_if_its_ancestors_are_pruned() {
    let (mut network, content, outbox_id) = create_network_with_content();
    let [mut first_sender, mut second_sender, mut third_sender] =
        [1, 2, 3].map(|number| Incarnation::new(&network, 0, number).with_format_1().with_present_time());
    first_sender.draft.timestamp_micros = compute_timestamp_micros(Duration::from_hours(1));
    let first = first_sender.sign_content(content.clone());
    second_sender.draft.prev = Some(first.header().reference());
    third_sender.draft.prev = Some(second_sender.sign_text("open").header().reference());
    let second = third_sender.sign_content(content);
    append_pending_update(&network.nodes[0], &second);
    network.nodes[0].start();
    assert_eq!(get_entry(&network.nodes[0], &outbox_id).receipt.state, MessageState::Pending, "precondition");
    network.nodes[0].stop();
    append_records(&network.nodes[0], [Record::SavedKey(create_saved_key(&first))]);
    network.nodes[0].start();
    assert_eq!(list_receipts(&network.nodes[0]).len(), 1);
}

#[test]
fn first_id_leads_to_an_update_that_was_signed_a_hundred_times() {
    let mut network = create_network();
    let copies = Vec::from_iter((1..=100).map(|number| Incarnation::new(&network, 0, number).sign_text("closed")));
    let replacements =
        copies.windows(2).map(|pair| SavedKey::from_replacement(pair[0].header().id(), pair[1].header().reference()));
    append_records(&network.nodes[0], replacements.map(Record::SavedKey));
    recover_messages(&mut network, &copies[99..]);
    assert_eq!(get_entry(&network.nodes[0], &get_id(&copies[0])).receipt.id, get_id(&copies[99]));
}

#[test]
fn node_publishes_after_it_has_fetched_more_expired_keys_than_fit_their_share() {
    let mut network = create_network();
    let mut sender = Incarnation::new(&network, 0, 1);
    sender.draft.timestamp_micros = compute_timestamp_micros(EXPIRED_AGE);
    let messages = Vec::from_iter((0..2000).map(|number| sender.sign_text(&number.to_string())));
    recover_messages(&mut network, &messages);
    save_text(&network.nodes[0], "closed");
}

#[test]
fn retry_is_no_second_update_if_a_wrong_clock_has_signed_the_first_attempt() {
    let now_micros = compute_timestamp_micros(Duration::ZERO);
    let offset_micros = EXPIRED_AGE.as_micros() as u64;
    for (timestamp_micros, expected_status) in [(now_micros + offset_micros, 201), (now_micros - offset_micros, 500)] {
        let (mut network, content, _) = create_network_with_content();
        let mut sender = Incarnation::new(&network, 0, 1);
        sender.draft.timestamp_micros = timestamp_micros;
        let first = sender.sign_content(content);
        let query = format!("first_attempt={}", jiff::Timestamp::now());
        recover_messages(&mut network, std::slice::from_ref(&first));
        let node = &network.nodes[0];
        create_request(node, "closed", &query).expect_status(expected_status);
        let last_id = node.publish("last");
        assert_eq!(node.get("/v1/deliveries?aliases=true").read_ids(), [get_id(&first), last_id]);
    }
}
