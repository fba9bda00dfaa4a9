//! The state of an update after a reused key, a storage failure, a disk loss or a restore.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::{ffi::OsString, fs};

use nuhaven_client::types::{MessageState, Receipt};
use nuhaven_node::files::read_roster;
use nuhaven_proto::{storage::Record, types::Votes};
use nuhaven_store::MemoryFileSystem;
use reqwest::{Method, blocking::RequestBuilder};

use crate::history::{Incarnation, append_records, get_id, write_deliveries};
use crate::network::{Network, Node, RequestExt, wait_until};
use crate::outbox::{create_request, get_entry, list_queue_files, list_receipts, read_texts, start_recovering_node};

/// A copy of a stopped node's log and outbox files.
pub struct Backup(MemoryFileSystem, Vec<(OsString, Vec<u8>)>);

impl Backup {
    pub fn new(file_system: &MemoryFileSystem, data_directory: &Path) -> Self {
        let entries = fs::read_dir(data_directory.join("outbox")).into_iter().flatten().map(Result::unwrap);
        let files = entries.map(|entry| (entry.file_name(), fs::read(entry.path()).unwrap()));
        Self(file_system.take_snapshot(), files.collect())
    }

    pub fn restore_files(&self, node: &Node) {
        let directory = node.config.data_directory.join("outbox");
        node.file_system.restore_snapshot(&self.0);
        if directory.exists() {
            fs::remove_dir_all(&directory).unwrap();
        }
        fs::create_dir_all(&directory).unwrap();
        self.1.iter().for_each(|(name, content)| fs::write(directory.join(name), content).unwrap());
    }
}

/// Stops `node`, which has one queued file. The result reverts it like a file system snapshot, which keeps the inode.
fn take_volume_snapshot(node: &mut Node) -> impl FnOnce(&mut Node) + use<> {
    node.stop();
    let (log, path) = (node.file_system.take_snapshot(), list_queue_files(node).remove(0));
    let link_path = node.config.data_directory.with_file_name("snapshot");
    fs::hard_link(&path, &link_path).unwrap();
    move |node| {
        node.stop();
        node.file_system.restore_snapshot(&log);
        fs::rename(link_path, path).unwrap();
    }
}

pub fn read_messages(request: RequestBuilder) -> Vec<String> {
    request.read_deliveries().map(|record| String::from_utf8(record.decode_payload().unwrap()).unwrap()).collect()
}

pub fn create_delete_request(node: &Node, id: &str) -> RequestBuilder {
    node.request(Method::DELETE, &format!("/v1/outbox/{id}"))
}

pub fn queue_update(node: &Node, text: &str) -> String {
    create_request(node, text, "").expect_json::<Receipt>(202).outbox_id
}

/// Returns the error code of a failed update, and `None` for a saved one.
pub fn wait_for_outcome(node: &Node, id: &str) -> Option<String> {
    wait_until("a final state", || {
        matches!(get_entry(node, id).receipt.state, MessageState::Saved | MessageState::Failed)
    });
    get_entry(node, id).receipt.error.map(|error| error.code)
}

/// Node 0 saves `text`, loses its disk, and is recovering.
fn save_and_lose_update(text: &str) -> Network {
    let mut network = Network::start(2, |_| {});
    let saved: Receipt = create_request(&network.nodes[0], text, "timeout_ms=50000").expect_json(201);
    network.nodes[1].wait_for_delivery(&saved.id);
    network.nodes.iter_mut().for_each(Node::stop);
    network.nodes[0].file_system.remove_all_files();
    network.nodes[0].start();
    network
}

#[test]
fn update_queued_under_a_used_key_is_never_reported_as_saved() {
    let mut network = save_and_lose_update("open");
    let closure: Receipt = create_request(&network.nodes[0], "open", "").body("closed").expect_json(202);
    let reply: Receipt = create_request(&network.nodes[0], "detour", &format!("link={}", closure.id)).expect_json(202);
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    assert_eq!(wait_for_outcome(node, &closure.id).as_deref(), Some("key_reused"));
    assert_eq!(wait_for_outcome(node, &reply.id).as_deref(), Some("unknown_link"));
    create_request(node, "open", "").expect_status(201);
    assert_eq!(
        node.get(&format!("/v1/messages/{}", closure.id)).expect_json::<Receipt>(202).state,
        MessageState::Failed
    );
    create_delete_request(node, &closure.id).expect_status(204);
    node.get(&format!("/v1/outbox/{}", closure.id)).expect_problem(404, "unknown_message");
    create_request(node, "other detour", &format!("link={}", closure.id)).expect_problem(422, "unknown_link");
    assert_eq!(read_texts(node), ["open"]);
}

#[test]
fn update_that_is_not_on_disk_is_not_reported_as_pending() {
    let mut network = Network::start(2, |_| {});
    network.nodes[1].stop();
    let node = &network.nodes[0];
    let durable: Receipt = create_request(node, "durable", "timeout_ms=0").expect_json(202);
    node.file_system.set_capacity(Some(0));
    assert!(node.post("/v1/messages").body(vec![1; 65_536]).send().unwrap().status().is_server_error());
    assert_eq!(list_receipts(node), [durable]);
}

#[test]
fn queued_update_that_was_once_unreadable_stays_failed_and_keeps_its_payload() {
    let mut network = start_recovering_node();
    let id = queue_update(&network.nodes[0], "closed");
    network.nodes[0].stop();
    let path = network.nodes[0].config.data_directory.with_file_name("link");
    fs::hard_link(&list_queue_files(&network.nodes[0])[0], &path).unwrap();
    let content = fs::read(&path).unwrap();
    fs::write(&path, "unreadable").unwrap();
    network.start_stopped_nodes();
    network.nodes[0].publish("open again");
    network.nodes[0].stop();
    fs::write(&path, content).unwrap();
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    assert_eq!(wait_for_outcome(node, &id).as_deref(), Some("damaged"));
    assert_eq!(get_entry(node, &id).payload.unwrap(), "Y2xvc2Vk");
    assert_eq!(read_texts(node), ["open again"]);
}

/// Makes every read of the first queued file of `node` fail with `ELOOP`. The result restores the file.
pub fn fail_queue_reads(node: &Node) -> impl FnOnce() + use<> {
    fail_file_reads(node, list_queue_files(node).remove(0))
}

pub fn fail_file_reads(node: &Node, path: PathBuf) -> impl FnOnce() + use<> {
    let [original, symlink] = ["original", "symlink"].map(|name| node.config.data_directory.with_file_name(name));
    fs::hard_link(&path, &original).unwrap();
    std::os::unix::fs::symlink(&path, &symlink).unwrap();
    fs::rename(symlink, &path).unwrap();
    || fs::rename(original, path).unwrap()
}

#[test]
fn queued_updates_wait_in_order_for_the_end_of_a_read_error() {
    let mut network = start_recovering_node();
    let ids = ["closed", "open"].map(|text| queue_update(&network.nodes[0], text));
    let restore_file = fail_queue_reads(&network.nodes[0]);
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    assert_eq!(Vec::from_iter(list_receipts(node).iter().map(|receipt| receipt.state)), [MessageState::Queued; 2]);
    node.post("/v1/messages").body("overtakes").expect_problem(503, "damaged");
    restore_file();
    assert_eq!(ids.map(|id| wait_for_outcome(node, &id)), [None, None]);
    assert_eq!(read_texts(node), ["closed", "open"]);
}

#[test]
fn queued_update_that_stays_unreadable_can_be_deleted() {
    let mut network = start_recovering_node();
    let [unreadable, next] = ["closed", "open"].map(|text| queue_update(&network.nodes[0], text));
    let _ = fail_queue_reads(&network.nodes[0]);
    network.start_stopped_nodes();
    create_delete_request(&network.nodes[0], &unreadable).expect_status(202);
    assert_eq!(wait_for_outcome(&network.nodes[0], &next), None);
}

#[test]
fn read_error_at_the_start_does_not_fail_a_queued_update() {
    let mut network = start_recovering_node();
    let node = &mut network.nodes[0];
    let id = queue_update(node, "closed");
    node.stop();
    let restore_file = fail_queue_reads(node);
    node.start();
    wait_until("the end of the start", || !node.is_running());
    assert!(format!("{:#}", node.try_stop().unwrap_err()).contains("cannot read outbox/0000000000-"));
    restore_file();
    network.start_stopped_nodes();
    assert_eq!(wait_for_outcome(&network.nodes[0], &id), None);
}

#[test]
fn failed_write_in_the_outbox_is_a_storage_failure() {
    let mut network = start_recovering_node();
    let node = &mut network.nodes[0];
    let id = queue_update(node, "first");
    let temporary_path = node.config.data_directory.join("outbox/unfinished");
    fs::create_dir(&temporary_path).unwrap();
    create_request(node, "second", "").expect_problem(500, "outcome_unknown");
    fs::remove_dir(&temporary_path).unwrap();
    create_request(node, "refused", "").expect_problem(503, "storage_failed");
    create_delete_request(node, &id).expect_problem(503, "storage_failed");
    node.get("/readyz").expect_problem(503, "storage_failed");
    node.stop();
    network.start_stopped_nodes();
    create_request(&network.nodes[0], "second", "timeout_ms=50000").expect_status(201);
    assert_eq!(read_texts(&network.nodes[0]), ["first", "second"]);
}

#[test]
fn queued_update_is_sent_after_a_restart_of_a_node_with_saved_updates() {
    let mut network = Network::start(2, |_| {});
    network.nodes[0].publish("closed");
    network.nodes.iter_mut().for_each(Node::stop);
    network.nodes[0].start();
    let id = queue_update(&network.nodes[0], "open again");
    network.nodes[0].stop();
    network.start_stopped_nodes();
    assert_eq!(wait_for_outcome(&network.nodes[0], &id), None);
}

#[test]
fn ready_node_does_not_deny_a_message_that_a_member_has_committed() {
    // Node 0 may have delivered the message before it lost its disk. Only the stopped node 6 could supply its link.
    let mut network = Network::create(7, |_| {});
    let cited = Incarnation::new(&network, 6, 1).sign_text("closed");
    let message = Incarnation::new(&network, 6, 2).sign_reply("detour", &[&cited]);
    let votes = Record::Votes(message.header().reference(), Votes::READY | Votes::COMMIT);
    network.nodes[1..4].iter().for_each(|node| {
        append_records(node, [Record::Message(&message), Record::Votes(message.header().reference(), Votes::ECHO)])
    });
    append_records(&network.nodes[1], [votes]);
    network.nodes[..6].iter_mut().for_each(Node::start);
    let (node, path) = (&network.nodes[0], format!("/v1/messages/{}", get_id(&message)));
    node.wait_for_status("/readyz", 200);
    node.wait_for_status(&path, 503);
}

#[test]
fn deleted_update_is_not_sent_from_a_copied_backup() {
    let mut network = start_recovering_node();
    let node = &mut network.nodes[0];
    let id = node.post("/v1/messages?queue=true").body("closed").expect_json::<Receipt>(202).id;
    let backup = Backup::new(&node.file_system, &node.config.data_directory);
    create_delete_request(node, &id).expect_status(204);
    network.start_stopped_nodes();
    network.nodes[0].stop();
    backup.restore_files(&network.nodes[0]);
    network.start_stopped_nodes();
    assert_eq!(wait_for_outcome(&network.nodes[0], &id).as_deref(), Some("outcome_unknown"));
    create_delete_request(&network.nodes[0], &id).expect_status(202);
}

/// Returns the outcome of an update that is deleted after a snapshot and before `later_texts`, once the snapshot is restored.
/// With `has_baseline`, release 0.3.0 has started on that snapshot, and has stopped when its log had the later messages.
fn restore_deleted_update(later_texts: &[&str], has_baseline: bool) -> Option<String> {
    let mut network = start_recovering_node();
    let id = queue_update(&network.nodes[0], "closed");
    let restore_snapshot = take_volume_snapshot(&mut network.nodes[0]);
    network.nodes[0].start();
    assert!(create_delete_request(&network.nodes[0], &id).send().unwrap().status().is_success());
    network.start_stopped_nodes();
    later_texts.iter().for_each(|&text| network.nodes[1].wait_for_delivery(&network.nodes[0].publish(text)));
    network.nodes.iter_mut().for_each(Node::stop);

    let node = &mut network.nodes[0];
    let recovered_log = node.file_system.take_snapshot();
    restore_snapshot(node);
    if has_baseline {
        node.file_system.restore_snapshot(&recovered_log);
        let fixture = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/release-0.3.0/baseline");
        fs::copy(fixture, node.config.data_directory.join("outbox/baseline")).unwrap();
    }
    network.start_stopped_nodes();
    wait_for_outcome(&network.nodes[0], &id)
}

#[test]
fn overtaken_update_is_not_sent_from_a_volume_snapshot() {
    assert_eq!(restore_deleted_update(&["open again"], false).as_deref(), Some("outcome_unknown"));
}

#[test]
fn baseline_of_release_0_3_0_fails_a_queued_update_only_if_the_log_has_a_later_message() {
    assert_eq!(restore_deleted_update(&["open again"], true).as_deref(), Some("outcome_unknown"));
    assert_eq!(restore_deleted_update(&[], true), None);
}

#[test]
#[should_panic(expected = "known issue U4")]
fn known_issue_u4_volume_snapshot_revives_a_deleted_update_if_nothing_was_published_since() {
    assert!(restore_deleted_update(&[], false).is_some(), "known issue U4: the deleted update is saved");
}

#[test]
fn queued_retry_finds_an_idempotency_key_of_release_0_1_0() {
    let mut network = Network::create(2, |_| {});
    let message = Incarnation::new(&network, 0, 1).with_present_time().sign_text("closed");
    write_deliveries(&network.nodes[1], &[(&message, Default::default())]);
    network.nodes[0].start();
    let id = queue_update(&network.nodes[0], "closed");
    for _ in 0..2 {
        network.start_stopped_nodes();
        assert_eq!(wait_for_outcome(&network.nodes[0], &id), None);
        assert_eq!(get_entry(&network.nodes[0], &id).receipt.id, get_id(&message));
        network.nodes[0].stop();
    }
}

#[test]
fn recovering_node_does_not_claim_that_a_retried_update_is_unsent() {
    let mut network = save_and_lose_update("closed");
    let receipt: serde_json::Value = create_request(&network.nodes[0], "closed", "").expect_json(202);
    let id = receipt["id"].as_str().unwrap();
    create_delete_request(&network.nodes[0], id).expect_status(202);
    assert_eq!(receipt["provisional"], true);
    network.start_stopped_nodes();
    assert_eq!(wait_for_outcome(&network.nodes[0], id), None);
}

#[test]
fn retry_succeeds_after_the_update_that_it_cites_is_pruned() {
    let network = Network::start(2, |node| node.config.retention.max_size_mib = 1);
    let node = &network.nodes[0];
    let cited: Receipt = create_request(node, "closed", "timeout_ms=50000").expect_json(201);
    let query = format!("timeout_ms=50000&link={}", cited.outbox_id);
    let expected: Receipt = create_request(node, "detour", &query).expect_json(201);
    while node.get(&format!("/v1/messages/{}", cited.id)).send().unwrap().status() == 200 {
        node.publish([1; 65_536]);
    }
    assert_eq!(create_request(node, "detour", &query).expect_json::<Receipt>(201), expected);
}

#[test]
fn publish_reports_a_revocation_during_its_wait_and_in_a_retry() {
    let mut network = Network::start(6, |_| {});
    network.nodes[1..].iter_mut().for_each(Node::stop);
    let node = &network.nodes[0];
    let request = create_request(node, "closed", "timeout_ms=3600000");
    let publisher = std::thread::spawn(|| request.expect_json::<Receipt>(202));
    wait_until("state pending", || !list_receipts(node).is_empty());
    let roster = read_roster(&node.config.roster_file).unwrap();
    let roster =
        roster.create_successor(network.spec.derive_authority_seed(), |draft| draft.members[0].is_revoked = true);
    node.request(Method::PUT, "/v1/roster").body(roster.unwrap().encode()).expect_status(200);
    let retry: Receipt = create_request(node, "closed", "timeout_ms=0").expect_json(202);
    assert_eq!(retry.state, MessageState::Failed);
    assert_eq!(publisher.join().unwrap(), retry);
}

#[test]
fn only_the_owner_can_read_queued_updates() {
    let mut network = start_recovering_node();
    let node = &mut network.nodes[0];
    queue_update(node, "patient list");
    let (directory, file) = (node.config.data_directory.join("outbox"), list_queue_files(node).remove(0));
    let get_mode = |path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    assert_eq!((get_mode(&directory), get_mode(&file)), (0o700, 0o600));
    node.stop();
    fs::set_permissions(&directory, fs::Permissions::from_mode(0o755)).unwrap();
    node.start();
    node.wait_for_status("/livez", 200);
    assert_eq!(get_mode(&directory), 0o700);
}

#[test]
#[should_panic(expected = "known issue U14")]
fn known_issue_u14_updates_that_differ_only_in_links_share_an_outbox_id() {
    let network = save_and_lose_update("acknowledged");
    let node = &network.nodes[0];
    let saved_id = queue_update(node, "acknowledged");
    create_delete_request(node, &saved_id).expect_status(202);
    let other: Receipt = create_request(node, "acknowledged", &format!("link={}", "1".repeat(64))).expect_json(202);
    assert_ne!(other.outbox_id, saved_id, "known issue U14");
}

#[test]
fn node_with_a_queued_update_starts_on_a_full_disk() {
    let mut network = start_recovering_node();
    let node = &mut network.nodes[0];
    queue_update(node, "closed");
    node.stop();
    let outbox_hook: nuhaven_node::OperationHook = std::sync::Arc::new(|| Err(std::io::ErrorKind::StorageFull.into()));
    node.start_with_hooks(|| nuhaven_node::Hooks { outbox_hook: Some(outbox_hook), ..Default::default() });
    let is_answering = || node.get("/livez").timeout(std::time::Duration::from_millis(200)).send().is_ok();
    wait_until("the end of the start", || !node.is_running() || is_answering());
    if node.is_running() {
        node.get("/readyz").expect_problem(503, "storage_failed");
        assert_eq!(list_receipts(node).len(), 1);
    }
    node.try_stop().unwrap();
    network.start_stopped_nodes();
    network.nodes[0].publish("open again");
    assert_eq!(read_texts(&network.nodes[0]), ["closed", "open again"]);
}
