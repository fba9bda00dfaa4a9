//! A failed or deleted queued update, after another request has used its key.

use std::{sync::Barrier, thread, time::Duration};

use nuhaven_client::types::Receipt;
use nuhaven_proto::message::Content;

use crate::history::{Incarnation, damage_bytes};
use crate::network::{Network, RequestExt};
use crate::outbox::{
    create_delete_request, create_request, get_entry, list_receipts, queue_update, start_recovering_node,
    wait_for_outcome,
};
use crate::retries::prune_message;
use crate::saved_keys::{compute_timestamp_micros, create_network_with_content, recover_messages};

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
    assert_eq!(list_receipts(node), []);
}

#[test]
fn damaged_update_stays_failed_if_only_an_earlier_update_has_its_key() {
    let (mut network, content, outbox_id) = create_network_with_content();
    let mut sender = Incarnation::new(&network, 0, 1);
    sender.draft.timestamp_micros = compute_timestamp_micros(Duration::from_hours(2));
    let earlier = sender.sign_content(Content { payload: "open".into(), ..content });
    network.nodes[0].start();
    queue_update(&network.nodes[0], "closed");
    network.nodes[0].stop();
    damage_bytes(&network.nodes[0], b"closed");
    recover_messages(&mut network, &[earlier]);
    assert!(wait_for_outcome(&network.nodes[0], &outbox_id).is_some());
}

/// The backup's queued update was saved, and its key was used again after its expiry.
#[test]
fn restored_update_whose_key_was_used_again_is_not_reported_as_never_sent() {
    let (mut network, content, outbox_id) = create_network_with_content();
    network.nodes[0].start();
    queue_update(&network.nodes[0], "closed");
    network.nodes[0].stop();
    let later = Incarnation::new(&network, 0, 1)
        .with_present_time()
        .sign_content(Content { payload: "open".into(), ..content });
    recover_messages(&mut network, &[later]);
    assert_eq!(wait_for_outcome(&network.nodes[0], &outbox_id).as_deref(), Some("outcome_unknown"));
    create_delete_request(&network.nodes[0], &outbox_id).expect_status(202);
}

#[test]
fn restored_update_stays_failed_if_an_earlier_update_has_its_key() {
    let (mut network, content, _) = create_network_with_content();
    let earlier = Incarnation::new(&network, 0, 1).with_present_time().sign_content(content);
    let node = &mut network.nodes[0];
    node.start();
    let request = create_request(node, "closed", &format!("link={}", crate::network::UNKNOWN_ID));
    let outbox_id = request.expect_json::<Receipt>(202).outbox_id;
    node.stop();
    recover_messages(&mut network, &[earlier]);
    assert_eq!(wait_for_outcome(&network.nodes[0], &outbox_id).as_deref(), Some("key_reused"));
    create_request(&network.nodes[0], "closed", "").expect_status(201);
    assert_eq!(list_receipts(&network.nodes[0]).len(), 1);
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
