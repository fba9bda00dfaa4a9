//! Ends the log at each of its operations in turn, while a node with pending and queued updates recovers.

use nuhaven_client::types::{MessageState, Receipt, Status};
use nuhaven_node::Hooks;

use crate::history::{Incarnation, write_deliveries};
use crate::network::{Network, Node, RequestExt, wait_until};
use crate::outbox::{create_request, list_receipts, queue_update, read_sent_texts, try_list_receipts};

/// Node 0 has the update "pending", has restarted alone, and has queued "queued". No node runs.
fn create_network() -> Network {
    let mut network = Network::start(2, |_| {});
    network.nodes[1].stop();
    let node = &mut network.nodes[0];
    assert_eq!(
        create_request(node, "pending", "timeout_ms=0").expect_json::<Receipt>(202).state,
        MessageState::Pending
    );
    node.stop();
    node.start();
    queue_update(node, "queued");
    node.stop();
    network
}

/// Node 0 has since saved "newer" with another data directory, and with `clock_offset_ms`.
fn create_restored_network(clock_offset_ms: i64) -> Network {
    let mut network = create_network();
    let node = &mut network.nodes[0];
    let backup = node.file_system.take_snapshot();
    node.file_system.remove_all_files();
    node.start_with_hooks(move || Hooks { clock_offset_ms, ..Hooks::default() });
    network.start_stopped_nodes();
    network.nodes[1].wait_for_delivery(&network.nodes[0].publish("newer"));
    network.nodes.iter_mut().for_each(Node::stop);
    network.nodes[0].file_system.restore_snapshot(&backup);
    network
}

/// Returns whether the log has failed before every update of `node` was saved or had failed.
fn wait_for_fault(node: &Node) -> bool {
    let is_running = node.wait_for_start();
    let has_failed = || !is_running || node.has_storage_failed();
    let has_new_record = || !node.get("/v1/deliveries").read_ids().is_empty();
    let is_finished =
        || try_list_receipts(node).is_some_and(|receipts| receipts.iter().all(|receipt| receipt.error.is_some()));
    wait_until("a fault or the final states", || has_failed() || (has_new_record() && is_finished()));
    has_failed()
}

fn check_each_log_operation(create_network: impl Fn() -> Network, expected: &[&str]) {
    let interrupted_count = (0..).take_while(|&operation_count| {
        let mut network = create_network();
        network.nodes[0].file_system.set_operation_limit(Some(operation_count));
        network.nodes.iter_mut().for_each(Node::start);
        let is_interrupted = wait_for_fault(&network.nodes[0]);
        if let Err(error) = network.nodes[0].try_stop() {
            assert!(is_interrupted, "{error:#}");
        }
        network.nodes[0].file_system.set_operation_limit(None);
        assert_eq!(read_sent_texts(&mut network), expected, "operation_count {operation_count}");
        is_interrupted
    });
    assert!(interrupted_count.count() > 5, "precondition: the log fails during the recovery");
}

#[test]
fn updates_of_a_backup_fail_after_a_newer_one() {
    let mut network = create_restored_network(0);
    assert_eq!(read_sent_texts(&mut network), ["newer"]);
    let codes = list_receipts(&network.nodes[0]).into_iter().map(|receipt| receipt.error.unwrap().code);
    assert_eq!(codes.collect::<Vec<_>>(), ["outcome_unknown"; 2]);
}

#[test]
fn updates_of_a_backup_fail_after_a_newer_one_whose_clock_was_behind() {
    let texts = read_sent_texts(&mut create_restored_network(-7_200_000));
    assert!(texts[0] == "newer" && !texts.contains(&"pending".to_owned()), "{texts:?}");
    assert_eq!(texts, ["newer"]);
}

#[test]
fn restore_that_is_interrupted_at_any_log_operation_sends_no_overtaken_update() {
    check_each_log_operation(|| create_restored_network(0), &["newer"]);
}

#[test]
fn recovery_across_a_roster_change_that_is_interrupted_at_any_log_operation_fails_no_update() {
    let create_changed_network = || {
        let network = create_network();
        let roster = network.create_second_roster(|draft| draft.members[1].quota.messages_per_second -= 1);
        std::fs::write(&network.nodes[0].config.roster_file, roster).unwrap();
        network
    };
    check_each_log_operation(create_changed_network, &["pending", "queued"]);
}

/// Node 0 has lost its disk, queues an update, and restarts before it has fetched its saved one. Node 1 reports that
/// one before the restart if `is_peer_reachable`. Returns what node 0 sends.
fn restart_during_recovery(is_peer_reachable: bool) -> Vec<String> {
    let mut network = Network::create(2, |_| {});
    // A smaller message would be served from the journal in memory.
    let saved = Incarnation::new(&network, 0, 2).sign_text(&format!("{:60000}", "saved"));
    write_deliveries(&network.nodes[1], &[(&saved, Default::default())]);
    let disk = network.nodes[1].file_system.clone();
    let read_guard = disk.block_reads(Some("lookup"));
    network.nodes[0].start();
    if is_peer_reachable {
        network.nodes[1].start();
        wait_until("the report", || network.nodes[0].get("/v1/status").expect_json::<Status>(200).backlog_messages > 0);
    }
    queue_update(&network.nodes[0], "queued");
    assert!(network.nodes[0].get("/v1/deliveries").read_ids().is_empty(), "precondition: the recovery is unfinished");
    network.nodes[0].stop();
    drop(read_guard);
    read_sent_texts(&mut network)
}

#[test]
fn update_that_is_queued_after_a_disk_loss_survives_a_restart_during_the_recovery() {
    assert_eq!(restart_during_recovery(true), ["saved", "queued"]);
}

#[test]
fn update_that_is_queued_after_a_disk_loss_survives_a_restart_before_any_peer_is_reachable() {
    assert_eq!(restart_during_recovery(false), ["saved", "queued"]);
}
