//! Ends the log at each of its operations in turn, while a node with pending and queued updates recovers.

use std::time::Duration;

use nuhaven_client::types::{Receipt, Status};
use nuhaven_node::files::read_roster;
use nuhaven_proto::storage::Record;

use crate::aliases::create_plain;
use crate::history::{Incarnation, append_records, write_deliveries};
use crate::network::{Network, Node, RequestExt, wait_until};
use crate::outbox::{create_request, list_receipts};
use crate::outbox_states::read_messages;

/// Node 0 has the update "pending" in `incarnation`, has restarted alone, and has queued "queued". No node runs.
pub fn create_network(incarnation: u32) -> Network {
    let mut network = Network::create(2, |_| {});
    let pending = Incarnation::new(&network, 0, incarnation).sign_text("pending");
    let node = &mut network.nodes[0];
    append_records(node, [Record::Incarnation(pending.header().slot().seq), Record::Message(&pending)]);
    node.start();
    create_request(node, "queued", "").expect_json::<Receipt>(202);
    node.stop();
    network
}

/// Node 0 has used another data directory, with which it has saved "newer" in incarnation 2.
fn create_restored_network() -> Network {
    let network = create_network(3);
    let newer = Incarnation::new(&network, 0, 2).sign_text("newer");
    write_deliveries(&network.nodes[1], &[create_plain(&newer)]);
    network
}

/// Returns what node 1 has delivered before one more update of node 0.
pub fn read_sent_texts(network: &mut Network) -> Vec<String> {
    network.start_stopped_nodes();
    network.nodes[1].wait_for_delivery(&network.nodes[0].publish("last"));
    let mut texts = read_messages(network.nodes[1].get("/v1/deliveries"));
    assert_eq!(texts.pop().unwrap(), "last");
    texts
}

/// Returns whether the log has failed before every update of `node` was saved or had failed.
fn wait_for_fault(node: &Node) -> bool {
    let is_answering = || node.get("/livez").timeout(Duration::from_millis(200)).send().is_ok();
    wait_until("the end of the start", || !node.is_running() || is_answering());
    let has_failed = || !node.is_running() || node.get("/v1/status").expect_json::<Status>(200).storage.error.is_some();
    // A request for the outbox runs the signer, so it must not come earlier than the signer's own timer.
    let has_new_record = || !node.get("/v1/deliveries").read_ids().is_empty();
    let is_finished = || list_receipts(node).iter().all(|receipt| receipt.error.is_some());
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
fn queued_update_of_a_snapshot_is_not_sent_after_a_newer_one_with_a_lower_incarnation() {
    assert_eq!(read_sent_texts(&mut create_restored_network()), ["newer"]);
}

#[test]
fn restore_that_is_interrupted_at_any_log_operation_sends_no_overtaken_update() {
    check_each_log_operation(create_restored_network, &["newer"]);
}

#[test]
fn recovery_across_a_roster_change_that_is_interrupted_at_any_log_operation_fails_no_update() {
    let create_changed_network = || {
        let network = create_network(3);
        let (path, seed) = (&network.nodes[0].config.roster_file, network.spec.derive_authority_seed());
        let roster = read_roster(path).unwrap();
        let roster = roster.create_successor(seed, |draft| draft.members[1].quota.messages_per_second -= 1).unwrap();
        std::fs::write(path, roster.encode()).unwrap();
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
    write_deliveries(&network.nodes[1], &[create_plain(&saved)]);
    let disk = network.nodes[1].file_system.clone();
    let read_guard = disk.block_reads(Some("lookup"));
    network.nodes[0].start();
    if is_peer_reachable {
        network.nodes[1].start();
        wait_until("the report", || network.nodes[0].get("/v1/status").expect_json::<Status>(200).backlog_messages > 0);
    }
    create_request(&network.nodes[0], "queued", "").expect_json::<Receipt>(202);
    assert!(network.nodes[0].get("/v1/deliveries").read_ids().is_empty(), "precondition: the recovery is unfinished");
    network.nodes[0].stop();
    drop(read_guard);
    read_sent_texts(&mut network).iter().map(|text| text.trim_end().to_owned()).collect()
}

#[test]
fn update_that_is_queued_after_a_disk_loss_survives_a_restart_during_the_recovery() {
    assert_eq!(restart_during_recovery(true), ["saved", "queued"]);
}

#[test]
#[should_panic(expected = "known issue U35")]
fn known_issue_u35_queued_update_fails_if_the_node_restarts_before_it_has_reached_its_peers() {
    assert_eq!(restart_during_recovery(false), ["saved", "queued"], "known issue U35");
}
