//! Injects a fault at each file operation of the log while updates are queued, signed, carried, saved, failed and deleted.
//! The node then restarts, and is finally restored to the moment of the fault.
//!
//! The index of the operation seeds the loss of unsynced writes. The number of votes in one sync depends on timing, so an
//! index in the log does not always name the same write.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;

use nuhaven_client::types::{MessageState, Receipt};
use nuhaven_store::MemoryFileSystem;
use reqwest::{Method, blocking::RequestBuilder};

use crate::network::{Network, Node, RequestExt, UNKNOWN_ID, wait_until};
use crate::outbox::{
    create_delete_request, create_request, get_entry, list_receipts, read_messages, try_list_receipts,
};

const THREAD_COUNT: usize = 4;
/// Above the size that the log writes to its journal.
const LARGE_PAYLOAD_SIZE: usize = 40_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    /// The log keeps its unsynced writes, as after SIGKILL.
    LogError,
    LogCrash,
}

/// Node 0 is the sender.
struct Run {
    network: Network,
    fault: Fault,
    operation_index: u64,
    /// The data directory directly after the fault.
    backup: Option<MemoryFileSystem>,
    /// The last reported state of every id of the updates for which no deletion was requested.
    reported: BTreeMap<String, MessageState>,
}

impl Run {
    fn new(fault: Fault, operation_index: u64) -> Self {
        let network = Network::create(2, |_| {});
        network.nodes[0].file_system.set_operation_limit(Some(operation_index));
        Self { network, fault, operation_index, backup: None, reported: BTreeMap::new() }
    }

    fn sender(&self) -> &Node {
        &self.network.nodes[0]
    }

    fn restart_sender(&mut self) {
        let node = &mut self.network.nodes[0];
        node.stop();
        node.start();
        if !node.wait_for_start() {
            let error = node.try_stop().unwrap_err();
            assert!(format!("{error:#}").contains("simulated disk failure"), "{error:#}");
            self.recover_from_fault();
        }
    }

    fn recover_from_fault(&mut self) {
        let node = &mut self.network.nodes[0];
        node.stop();
        if self.fault == Fault::LogCrash {
            node.file_system.lose_power(self.operation_index);
        }
        node.file_system.set_operation_limit(None);
        let backup = node.file_system.take_snapshot();
        assert!(self.backup.replace(backup).is_none(), "storage has failed without a fault");
        self.restart_sender();
        self.check_reported_states();
    }

    /// Restarts the sender if its storage has failed.
    fn poll_sender(&mut self) {
        let has_failed = self.sender().has_storage_failed();
        let receipts = try_list_receipts(self.sender());
        assert!(receipts.is_some() || self.sender().has_storage_failed(), "the list is refused without a failure");
        receipts.into_iter().flatten().for_each(|receipt| self.record_receipt(receipt));
        if has_failed {
            create_request(self.sender(), "refused", "").expect_problem(503, "storage_failed");
            self.recover_from_fault();
        }
    }

    fn record_receipt(&mut self, Receipt { id, outbox_id, state, .. }: Receipt) {
        use MessageState::*;
        for id in [id, outbox_id] {
            let previous = self.reported.insert(id.clone(), state).unwrap_or(Queued);
            let is_valid = previous == state || matches!((previous, state), (Queued, _) | (Pending, Saved));
            assert!(is_valid, "update {id} went from {previous:?} to {state:?}");
        }
    }

    fn check_reported_states(&mut self) {
        for id in self.reported.clone().into_keys() {
            self.record_receipt(get_entry(self.sender(), &id).receipt);
        }
    }

    /// Repeats the request while the node answers with a server error. Returns the body.
    fn send_request(&mut self, create_request: impl Fn(&Node) -> RequestBuilder) -> String {
        let mut body = String::new();
        wait_until("a successful request", || {
            let response = create_request(self.sender()).send().unwrap();
            let status = response.status();
            body = response.text().unwrap();
            assert!(!status.is_client_error(), "{body}");
            if status.is_server_error() {
                self.poll_sender();
            }
            status.is_success()
        });
        body
    }

    /// A confirmed update is never retried, so a retry hides no loss.
    fn publish_update(&mut self, key: &str, query: &str, payload: &str) -> String {
        let query = format!("timeout_ms=0&{query}");
        let body = self.send_request(|node| create_request(node, key, &query).body(payload.to_owned()));
        let receipt: Receipt = serde_json::from_str(&body).unwrap();
        self.record_receipt(receipt.clone());
        receipt.id
    }

    fn delete_update(&mut self, id: &str) {
        wait_until("the deletion", || {
            self.reported.remove(id);
            if create_delete_request(self.sender(), id).send().unwrap().status().is_success() {
                return true;
            }
            self.recover_from_fault();
            list_receipts(self.sender()).iter().all(|receipt| receipt.id != id)
        });
    }

    fn wait_until_saved(&mut self, id: &str) {
        wait_until("state saved", || {
            self.poll_sender();
            self.sender().get(&format!("/v1/messages/{id}")).send().unwrap().status() == 200
        });
        self.record_receipt(get_entry(self.sender(), id).receipt);
    }

    fn check_deliveries(&mut self, expected: &[&str]) {
        self.network.start_stopped_nodes();
        let last_id = self.sender().publish(*expected.last().unwrap());
        for node in &self.network.nodes {
            node.wait_for_delivery(&last_id);
            let actual = read_messages(node.get("/v1/deliveries"));
            assert_eq!(actual.iter().map(|text| text.trim_end()).collect::<Vec<_>>(), expected);
        }
        self.check_reported_states();
        assert!(self.reported.values().all(|state| *state != MessageState::Failed), "{:?}", self.reported);
    }

    /// Returns false if the updates needed too few operations to reach the fault.
    fn run_updates(&mut self) -> bool {
        self.restart_sender();
        let closed = self.publish_update("closed", "", "closed");
        let deleted = self.publish_update("deleted", "", "deleted");
        let failed = self.publish_update("failed", &format!("link={UNKNOWN_ID}"), "failed");
        let open = self.publish_update("open", &format!("link={closed}"), "open");
        self.delete_update(&deleted);
        self.restart_sender();
        self.network.nodes[1].start();
        self.wait_until_saved(&open);
        assert_eq!(get_entry(self.sender(), &failed).receipt.error.unwrap().code, "unknown_link");

        // The roster change makes the sender carry its pending update.
        self.network.nodes[1].stop();
        let map = self.publish_update("map", "", &format!("{:LARGE_PAYLOAD_SIZE$}", "map"));
        let roster = self.network.create_second_roster(|draft| draft.members[1].quota.messages_per_second -= 1);
        self.send_request(|node| node.request(Method::PUT, "/v1/roster").body(roster.clone()));
        self.network.nodes[1].start();
        self.wait_until_saved(&map);
        self.delete_update(&failed);
        self.poll_sender();

        let has_reached_fault = self.backup.is_some();
        if !has_reached_fault {
            assert_eq!(get_entry(self.sender(), &map).receipt.id, map, "the update has another id");
            self.recover_from_fault();
        }
        self.check_deliveries(&["closed", "open", "map", "after the restart"]);
        assert_eq!(list_receipts(self.sender()), []);

        self.network.nodes[0].stop();
        self.network.nodes[0].file_system.restore_snapshot(&self.backup.take().unwrap());
        self.check_deliveries(&["closed", "open", "map", "after the restart", "after the restore"]);
        for receipt in list_receipts(self.sender()) {
            assert!([&deleted, &failed].contains(&&receipt.id) && receipt.state == MessageState::Failed, "{receipt:?}");
        }
        has_reached_fault
    }
}

fn check_each_operation(fault: Fault) {
    let next_index = AtomicU64::new(0);
    let run_next = || {
        let operation_index = next_index.fetch_add(1, SeqCst);
        let builder = thread::Builder::new().name(format!("{fault:?} at operation {operation_index}"));
        builder.spawn(move || Run::new(fault, operation_index).run_updates()).unwrap().join().unwrap()
    };
    thread::scope(|scope| (0..THREAD_COUNT).for_each(|_| drop(scope.spawn(|| while run_next() {}))));
    let run_count = next_index.into_inner();
    println!("{fault:?}: {run_count} runs");
    assert!(run_count > 40, "only {run_count} runs were needed");
}

#[test]
fn error_at_each_log_operation() {
    check_each_operation(Fault::LogError);
}

#[test]
fn crash_at_each_log_operation() {
    check_each_operation(Fault::LogCrash);
}
