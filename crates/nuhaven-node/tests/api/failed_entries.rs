//! A failed or deleted queued update, after another request has used its key.

use std::{fs, sync::Barrier, thread, time::Duration};

use nuhaven_client::types::{MessageState, Receipt};
use nuhaven_proto::message::Content;

use crate::history::Incarnation;
use crate::network::{Network, Node, RequestExt, wait_until};
use crate::outbox::{create_request, get_entry, list_queue_files, list_receipts, start_recovering_node};
use crate::outbox_states::{
    Backup, create_delete_request, fail_file_reads, fail_queue_reads, queue_update, wait_for_outcome,
};
use crate::retries::prune_message;
use crate::saved_keys::{compute_timestamp_micros, create_network_with_content, recover_messages};

fn count_outbox_entries(node: &Node) -> usize {
    let entries = fs::read_dir(node.config.data_directory.join("outbox")).unwrap();
    entries.filter(|entry| entry.as_ref().unwrap().path().extension().is_some()).count()
}

/// A lower age limit ends the key of the earlier update.
#[test]
fn retry_after_the_expiry_of_a_reused_key_replaces_the_failed_update() {
    let (mut network, content, outbox_id) = create_network_with_content();
    let mut sender = Incarnation::new(&network, 0, 1);
    sender.draft.timestamp_micros = compute_timestamp_micros(Duration::from_hours(2));
    let earlier = sender.sign_content(Content { payload: "open".into(), ..content });
    network.nodes[0].start();
    assert_eq!(queue_update(&network.nodes[0], "closed"), outbox_id);
    recover_messages(&mut network, &[earlier]);
    assert_eq!(wait_for_outcome(&network.nodes[0], &outbox_id).as_deref(), Some("key_reused"));
    network.nodes[0].stop();
    network.nodes[0].config.retention.max_age_hours = 1.0;
    network.start_stopped_nodes();

    let node = &network.nodes[0];
    let saved: Receipt = create_request(node, "closed", "timeout_ms=50000").expect_json(201);
    assert_eq!(get_entry(node, &outbox_id).receipt, saved);
    create_request(node, "detour", &format!("timeout_ms=50000&link={outbox_id}")).expect_status(201);
    wait_until("the removal of the file", || count_outbox_entries(node) == 0);
}

#[test]
fn retry_replaces_a_damaged_file_that_outlasts_it() {
    let mut network = start_recovering_node();
    let outbox_id = queue_update(&network.nodes[0], "closed");
    network.nodes[0].stop();
    let path = list_queue_files(&network.nodes[0]).remove(0);
    let link_path = network.nodes[0].config.data_directory.with_file_name("link");
    fs::write(&path, "damaged").unwrap();
    fs::hard_link(&path, &link_path).unwrap();
    network.start_stopped_nodes();
    assert_eq!(wait_for_outcome(&network.nodes[0], &outbox_id).as_deref(), Some("damaged"));
    let saved: Receipt = create_request(&network.nodes[0], "closed", "timeout_ms=50000").expect_json(201);
    // The disk is then as if the retry's client had disconnected.
    network.nodes[0].stop();
    fs::rename(link_path, path.with_extension("damaged")).unwrap();
    network.start_stopped_nodes();
    assert_eq!(get_entry(&network.nodes[0], &outbox_id).receipt, saved);
    wait_until("the removal of the file", || count_outbox_entries(&network.nodes[0]) == 0);
}

#[test]
fn damaged_file_stays_failed_if_only_an_earlier_update_has_its_key() {
    let (mut network, content, outbox_id) = create_network_with_content();
    let mut sender = Incarnation::new(&network, 0, 1);
    sender.draft.timestamp_micros = compute_timestamp_micros(Duration::from_hours(2));
    let earlier = sender.sign_content(Content { payload: "open".into(), ..content });
    network.nodes[0].start();
    queue_update(&network.nodes[0], "closed");
    network.nodes[0].stop();
    fs::write(&list_queue_files(&network.nodes[0])[0], "damaged").unwrap();
    recover_messages(&mut network, &[earlier]);
    assert_eq!(get_entry(&network.nodes[0], &outbox_id).receipt.state, MessageState::Failed);
}

#[test]
fn deletion_removes_a_file_that_an_operator_has_renamed() {
    let network = start_recovering_node();
    let node = &network.nodes[0];
    let outbox_id = queue_update(node, "closed");
    let path = list_queue_files(node).remove(0);
    fs::rename(&path, path.with_extension("damaged")).unwrap();
    create_delete_request(node, &outbox_id).expect_status(202);
    assert_eq!(count_outbox_entries(node), 0);
}

/// The backup's queued update was saved, and its key was used again after its expiry.
#[test]
fn restored_update_whose_key_was_used_again_is_not_reported_as_never_sent() {
    let (mut network, content, outbox_id) = create_network_with_content();
    network.nodes[0].start();
    queue_update(&network.nodes[0], "closed");
    let node = &mut network.nodes[0];
    node.stop();
    Backup::new(&node.file_system, &node.config.data_directory).restore_files(node);
    let later = Incarnation::new(&network, 0, 1)
        .with_present_time()
        .sign_content(Content { payload: "open".into(), ..content });
    recover_messages(&mut network, &[later]);
    assert_eq!(wait_for_outcome(&network.nodes[0], &outbox_id).as_deref(), Some("outcome_unknown"));
    create_delete_request(&network.nodes[0], &outbox_id).expect_status(202);
}

#[test]
fn restored_update_stays_failed_if_an_earlier_update_has_its_key() {
    let (mut network, content, outbox_id) = create_network_with_content();
    let earlier = Incarnation::new(&network, 0, 1).with_present_time().sign_content(content);
    let node = &mut network.nodes[0];
    node.start();
    create_request(node, "closed", &format!("link={}", crate::network::UNKNOWN_ID)).expect_status(202);
    node.stop();
    Backup::new(&node.file_system, &node.config.data_directory).restore_files(node);
    recover_messages(&mut network, &[earlier]);
    assert_eq!(wait_for_outcome(&network.nodes[0], &outbox_id).as_deref(), Some("key_reused"));
    create_request(&network.nodes[0], "closed", "").expect_status(201);
    assert_eq!(list_receipts(&network.nodes[0]).len(), 1);
}

/// The read error holds the reply back until the update that it cites is pruned.
#[test]
fn queued_reply_cites_a_queued_update_that_is_pruned_before_the_reply_is_signed() {
    let mut network = Network::create(2, |node| node.config.retention.max_size_mib = 1);
    network.nodes[0].start();
    let node = &network.nodes[0];
    let cited_id = queue_update(node, "closed");
    let reply: Receipt = create_request(node, "detour", &format!("link={cited_id}")).expect_json(202);
    let restore_file = fail_file_reads(node, list_queue_files(node).remove(1));
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    assert_eq!(wait_for_outcome(node, &cited_id), None);
    let path = format!("/v1/messages/{}", get_entry(node, &cited_id).receipt.id);
    while node.get(&path).send().unwrap().status() == 200 {
        network.nodes[1].publish([1; 65_536]);
    }
    restore_file();
    assert_eq!(wait_for_outcome(node, &reply.outbox_id), None);
}

/// Returns the outcome of a queued reply to a retained update, which is pruned before the node can sign the reply.
fn reply_to_update_that_is_pruned_later(get_link: fn(&Receipt) -> &str, is_restarted: bool) -> Option<String> {
    let mut network = Network::start(2, |node| node.config.retention.max_size_mib = 1);
    let cited: Receipt = create_request(&network.nodes[0], "closed", "timeout_ms=50000").expect_json(201);
    network.nodes.iter_mut().for_each(Node::stop);
    let node = &mut network.nodes[0];
    node.start();
    let reply: Receipt = create_request(node, "detour", &format!("link={}", get_link(&cited))).expect_json(202);
    if is_restarted {
        node.stop();
        node.start();
    }
    assert_eq!(get_entry(node, &reply.outbox_id).receipt.state, MessageState::Queued);
    let restore_file = fail_queue_reads(node);
    network.start_stopped_nodes();
    while network.nodes[0].get(&format!("/v1/messages/{}", cited.id)).send().unwrap().status() == 200 {
        network.nodes[1].publish([1; 65_536]);
    }
    restore_file();
    wait_for_outcome(&network.nodes[0], &reply.outbox_id)
}

#[test]
fn queued_reply_cites_an_update_that_is_pruned_after_the_reply_is_accepted() {
    assert_eq!(reply_to_update_that_is_pruned_later(|cited| &cited.outbox_id, false), None);
    assert_eq!(reply_to_update_that_is_pruned_later(|cited| &cited.id, false), None);
}

#[test]
#[should_panic(expected = "known issue U51")]
fn known_issue_u51_queued_reply_fails_after_a_restart_if_its_link_is_pruned() {
    let error_code = reply_to_update_that_is_pruned_later(|cited| &cited.outbox_id, true);
    assert_ne!(error_code.as_deref(), Some("unknown_link"), "known issue U51: the reply has failed");
    assert_eq!(error_code, None);
}

#[test]
fn outbox_id_of_a_deleted_update_does_not_cite_a_pruned_one_with_its_key() {
    let mut network = Network::create(2, |node| node.config.retention.max_size_mib = 1);
    network.nodes[0].start();
    let deleted_id = queue_update(&network.nodes[0], "closed");
    create_delete_request(&network.nodes[0], &deleted_id).expect_status(202);
    network.start_stopped_nodes();
    let (node, query) = (&network.nodes[0], format!("link={deleted_id}"));
    let saved: Receipt = create_request(node, "closed", "timeout_ms=50000").body("open").expect_json(201);
    create_request(node, "detour", &query).expect_problem(422, "unknown_link");
    prune_message(node, &saved.id);
    create_request(node, "detour", &query).expect_problem(422, "unknown_link");
}

#[test]
fn concurrent_deletions_do_not_report_a_signed_update() {
    let mut network = start_recovering_node();
    let query = format!("link={}", crate::network::UNKNOWN_ID);
    let ids = Vec::from_iter((0..10).map(|index| {
        create_request(&network.nodes[0], &index.to_string(), &query).expect_json::<Receipt>(202).outbox_id
    }));
    network.start_stopped_nodes();
    let (node, barrier) = (&network.nodes[0], Barrier::new(2));
    for id in &ids {
        assert_eq!(wait_for_outcome(node, id).as_deref(), Some("unknown_link"));
        let mut status_codes = thread::scope(|scope| {
            let send = |request: reqwest::blocking::RequestBuilder| {
                barrier.wait();
                request.send().unwrap().status().as_u16()
            };
            [(); 2]
                .map(|()| create_delete_request(node, id))
                .map(|request| scope.spawn(move || send(request)))
                .map(|thread| thread.join().unwrap())
        });
        status_codes.sort();
        assert_eq!(status_codes, [204, 404]);
    }
    assert_eq!(list_receipts(node), []);
}
