//! What an operator sees of an unreadable queued file, and what happens after its rename or removal.

use std::{fs, path::Path, process::Command, time::Duration};

use nuhaven_client::types::{MessageState, NodeState, Receipt, Status};
use reqwest::Method;

use crate::network::{Node, RequestExt, wait_until};
use crate::outbox::{create_request, get_entry, list_queue_files, list_receipts, read_texts, start_recovering_node};
use crate::outbox_states::{create_delete_request, fail_queue_reads, queue_update, wait_for_outcome};

fn find_outbox_problem(node: &Node) -> Option<String> {
    let status: Status = node.get("/v1/status").expect_json(200);
    status.problems.into_iter().find(|problem| problem.kind == "outbox_stalled").map(|problem| problem.detail)
}

#[test]
fn read_error_names_the_queued_file_in_the_status_and_in_a_refusal() {
    let mut network = start_recovering_node();
    queue_update(&network.nodes[0], "closed");
    let path = list_queue_files(&network.nodes[0]).remove(0);
    let file_name = path.file_name().unwrap().to_str().unwrap();
    let restore_file = fail_queue_reads(&network.nodes[0]);
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    wait_until("a problem", || find_outbox_problem(node).is_some_and(|detail| detail.contains(file_name)));
    node.post("/v1/messages").body("open").expect_problem(503, file_name);
    restore_file();
    wait_until("the end of the problem", || find_outbox_problem(node).is_none());
}

/// `remove_file` takes an unreadable file out of the queue of a running node.
fn check_update_fails_permanently(remove_file: impl FnOnce(&Path)) {
    let mut network = start_recovering_node();
    let [unreadable, next] = ["closed", "open"].map(|text| queue_update(&network.nodes[0], text));
    let path = list_queue_files(&network.nodes[0]).remove(0);
    let restore_file = fail_queue_reads(&network.nodes[0]);
    network.start_stopped_nodes();
    remove_file(&path);
    assert_eq!(wait_for_outcome(&network.nodes[0], &next), None);
    network.nodes[0].post("/v1/messages").body("later").expect_status(201);

    let mut check_restart = |expected_state: Option<MessageState>, after_restart: &dyn Fn(&Node)| {
        network.nodes[0].stop();
        network.start_stopped_nodes();
        let node = &network.nodes[0];
        assert_eq!(Vec::from_iter(list_receipts(node).iter().map(|receipt| receipt.state)), expected_state.as_slice());
        assert_eq!(read_texts(node), ["open", "later"]);
        after_restart(node);
    };
    check_restart(Some(MessageState::Failed), &|node| {
        assert_eq!(get_entry(node, &unreadable).receipt.error.unwrap().code, "damaged");
    });
    // The intact file is not sent, neither beside the `damaged` file nor after the deletion of the update.
    restore_file();
    check_restart(Some(MessageState::Failed), &|node| {
        drop(create_delete_request(node, &unreadable).expect_status(202))
    });
    check_restart(None, &|_| {});
}

#[test]
fn renaming_an_unreadable_file_fails_only_its_update() {
    check_update_fails_permanently(|path| fs::rename(path, path.with_extension("damaged")).unwrap());
}

#[test]
fn removing_an_unreadable_file_fails_only_its_update() {
    check_update_fails_permanently(|path| fs::remove_file(path).unwrap());
}

/// A FIFO replaces the file of one failed update, so the node's `open` blocks until the test opens the write end.
#[test]
fn blocked_read_of_a_failed_update_delays_no_other_update() {
    let mut network = start_recovering_node();
    let query = format!("link={}", "ab".repeat(32));
    let ids = ["blocked", "control", "retried", "deleted"]
        .map(|text| create_request(&network.nodes[0], text, &query).expect_json::<Receipt>(202).outbox_id);
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    for id in &ids {
        assert_eq!(wait_for_outcome(node, id).as_deref(), Some("unknown_link"), "precondition: the update has failed");
    }
    let path = list_queue_files(node).remove(0);
    fs::remove_file(&path).unwrap();
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    create_request(node, "control", "").expect_status(201);

    // A client that disconnects before its read has started cancels it, so the requests are repeated.
    let [blocked_path, deleted_path] = [&ids[0], &ids[3]].map(|id| format!("/v1/outbox/{id}"));
    wait_until("a blocked read", || {
        for method in [Method::GET, Method::DELETE] {
            node.request(method, &blocked_path).timeout(Duration::from_millis(500)).send().unwrap_err();
        }
        let status: Status = node.get("/v1/status").expect_json(200);
        status.problems.iter().any(|problem| problem.kind == "disk_stalled")
    });
    let status: Status = node.get("/v1/status").expect_json(200);
    let requests =
        [create_request(node, "retried", ""), node.get(&deleted_path), node.request(Method::DELETE, &deleted_path)];
    let status_codes = requests
        .map(|request| request.timeout(Duration::from_secs(10)).send().ok().map(|response| response.status().as_u16()));
    let _write_end = fs::File::options().read(true).write(true).open(&path).unwrap();
    fs::remove_file(&path).unwrap();
    assert_eq!((status.state, status_codes), (NodeState::Ready, [Some(201), Some(200), Some(204)]));
}
