//! Pages that end with aliases, and unusual values of headers and parameters.

use std::io::{BufRead, BufReader, Read};
use std::time::Duration;

use flate2::{Compression, read::ZlibEncoder};
use nuhaven_client::{Publication, types::MessageState};
use nuhaven_proto::storage::DeliveryNotes;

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
        assert_eq!(node.get(&format!("/v1/deliveries?last={last}")).read_ids(), ids[ids.len().saturating_sub(last)..]);
        assert_eq!(node.get(&format!("/v1/deliveries?last={last}&aliases=true")).read_lines().count(), last);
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
