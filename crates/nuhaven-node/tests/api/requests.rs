//! Pages that end with aliases, and unusual values of headers and parameters.

use std::io::{BufRead, BufReader, Read};
use std::time::Duration;

use flate2::{Compression, read::ZlibEncoder};
use nuhaven_client::{Publication, types::MessageState};
use nuhaven_proto::storage::DeliveryNotes;
use nuhaven_store::{FileId, FileSystem};

use crate::history::{Incarnation, get_id, write_deliveries};
use crate::network::{Network, RequestExt, run_async};

#[test]
fn last_counts_only_the_lines_that_are_sent() {
    let mut network = Network::create(4, |_| {});
    let first = Incarnation::new(&network, 1, 1).sign_text("first");
    let copies = [1, 2, 3].map(|number| Incarnation::new(&network, 2, number).sign_text("closed"));
    let notes = DeliveryNotes { duplicate_of: Some(copies[0].header().id()), ..DeliveryNotes::default() };
    let node = &mut network.nodes[0];
    write_deliveries(node, &[&first, &copies[0]].map(|message| (message, DeliveryNotes::default())));
    write_deliveries(node, &[&copies[1], &copies[2]].map(|message| (message, notes.clone())));
    node.start();
    let ids = [&first, &copies[0]].map(get_id);
    for last in 0..=3 {
        assert_eq!(
            node.get(&format!("/v1/deliveries?last={last}&before=end")).read_ids(),
            ids[ids.len().saturating_sub(last)..]
        );
        assert_eq!(node.get(&format!("/v1/deliveries?last={last}&before=end&aliases=true")).read_lines().count(), last);
    }
}

#[test]
fn filtered_stream_accepts_the_last_rfc_3339_time_and_types_its_heartbeats() {
    let network = Network::start(2, |_| {});
    let request = network.nodes[0].get("/v1/deliveries?follow=true&until=9999-12-31T23:59:59.9999999999Z");
    let response = request.header("accept", "text/event-stream").expect_status(200);
    assert_eq!(BufReader::new(response).lines().next().unwrap().unwrap(), "event: heartbeat");
}

#[test]
fn bytes_after_a_deflate_stream_are_refused() {
    let network = Network::start(2, |_| {});
    let mut body = Vec::new();
    for text in ["Route 9 is open ", "only to emergency vehicles"] {
        ZlibEncoder::new(text.as_bytes(), Compression::fast()).read_to_end(&mut body).unwrap();
    }
    let request = network.nodes[0].post("/v1/messages").header("content-encoding", "deflate");
    request.body(body).expect_problem(400, "invalid_body");
}

#[test]
fn recovering_node_calls_no_member_and_no_roster_version_unknown() {
    let mut network = Network::create(2, |_| {});
    let cases = [("/v1/deliveries?sender=roads", 400), ("/v1/roster/file?version=2", 404)];
    network.nodes[0].start();
    cases.iter().for_each(|(path, _)| drop(network.nodes[0].get(path).expect_problem(503, "recovering")));
    network.start_stopped_nodes();
    cases.iter().for_each(|(path, status)| drop(network.nodes[0].get(path).expect_status(*status)));
}

#[test]
fn client_publishes_with_a_non_ascii_key_and_a_timeout_above_one_hour() {
    let network = Network::start(2, |_| {});
    let mut publication = Publication::new("Route 9 is closed");
    (publication.idempotency_key, publication.timeout) = (Some("straße-9".into()), Duration::from_hours(2));
    let receipt = run_async(network.nodes[0].create_client().publish_with_retry(&publication)).unwrap();
    assert_eq!(receipt.state, MessageState::Saved);
}

#[test]
fn request_without_a_cursor_is_not_refused_during_pruning() {
    let mut network = Network::start(4, |node| node.config.retention.max_size_mib = 2);
    let ids = [1, 2, 3].map(|value| network.nodes[0].publish([value; 65_536]));
    network.nodes.iter().for_each(|node| node.wait_for_delivery(&ids[2]));
    network.nodes.iter_mut().for_each(|node| node.stop());
    // The stream waits at the damaged first record until that is pruned. Only an offline member has an intact copy;
    // without one, the record would become a gap.
    let _offline_node = network.nodes.pop();
    for file_system in network.nodes.iter().map(|node| &node.file_system) {
        // A log can hold several copies of the payload, and its delivery may refer to any of them.
        for (file, size) in
            file_system.list_files().unwrap().into_iter().filter(|(file, _)| matches!(file, FileId::Segment(_)))
        {
            let log = file_system.read_range(file, 0..size).unwrap();
            for (index, _) in log.chunks(4096).enumerate().filter(|(_, sector)| **sector == [1; 4096]) {
                file_system.flip_bit(file, index as u64 * 4096, 0).unwrap();
            }
        }
    }
    network.start_stopped_nodes();
    let (node, path) = (&network.nodes[0], format!("/v1/messages/{}", ids[0]));
    node.get(&path).expect_problem(503, "damaged");
    let mut deliveries = node.get("/v1/deliveries?limit=1").read_deliveries();
    while node.get(&path).send().unwrap().status() != 404 {
        node.publish([4; 65_536]);
    }
    assert_ne!(deliveries.next().unwrap().id, ids[0]);
}
