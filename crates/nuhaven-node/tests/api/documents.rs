//! CAP alerts and GeoJSON: `derive=true`, and the features of a message.

use nuhaven_client::compress_payload;
use nuhaven_client::types::{Delivery, MessageState, Priority, Receipt};
use nuhaven_formats::{CAP_MEDIA_TYPE, GEOJSON_MEDIA_TYPE};
use reqwest::blocking::RequestBuilder;
use serde_json::Value;

use crate::network::{Network, Node, RequestExt, wait_until};
use crate::outbox::{list_receipts, wait_for_outcome};

pub const ALERT: &str = include_str!("../../../nuhaven-formats/tests/samples/flood.cap");
pub const MAP: &str = include_str!("../../../nuhaven-formats/tests/samples/fire.geojson");
const SUBJECT: &str = "cap/ema@example.org/flood-1";

/// A cancellation has no `<info>`.
pub fn create_revision(identifier: &str, message_type: &str, references: &[&str]) -> String {
    let references: String =
        references.iter().map(|id| format!("ema@example.org,{id},2020-01-08T06:00:00+01:00 ")).collect();
    let alert = if message_type == "Cancel" {
        ALERT.split("<info>").next().unwrap().to_owned() + "</alert>"
    } else {
        ALERT.to_owned()
    };
    let scope = format!("</scope><references>{references}</references>");
    alert.replace("flood-1", identifier).replace("Alert", message_type).replace("</scope>", &scope)
}

pub fn create_request(node: &Node, content_type: &str, payload: impl Into<Vec<u8>>, query: &str) -> RequestBuilder {
    node.post(&format!("/v1/messages?derive=true&{query}")).header("content-type", content_type).body(payload.into())
}

fn read_record(node: &Node, id: &str) -> Delivery {
    node.get(&format!("/v1/messages/{id}")).expect_json(200)
}

pub fn publish_alert(node: &Node, alert: &str, query: &str) -> (Delivery, Vec<String>) {
    let receipt: Receipt =
        create_request(node, CAP_MEDIA_TYPE, alert, &format!("timeout_ms=50000&{query}")).expect_json(201);
    (read_record(node, &receipt.id), receipt.warnings)
}

/// A request waits only briefly for the index of other members' alerts.
pub fn wait_until_indexed(node: &Node, identifier: &str) {
    let acknowledgement = create_revision("ack", "Ack", &[identifier]);
    wait_until("a link to the alert", || publish_alert(node, &acknowledgement, "").1.is_empty());
}

#[test]
fn revisions_keep_the_subject_and_cite_the_alerts_that_they_reference() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    let (alert, _) = publish_alert(node, ALERT, "subject=river/3");
    let (update, _) = publish_alert(node, &create_revision("flood-2", "Update", &["flood-1"]), "");
    let (cancellation, warnings) = publish_alert(node, &create_revision("flood-3", "Cancel", &["flood-2"]), "");
    assert_eq!((&update.links, &cancellation.links, warnings), (&vec![alert.id], &vec![update.id], vec![]));
    assert_eq!(update.attributes, alert.attributes);
    let attributes = cancellation.attributes;
    assert_eq!((attributes.subject.unwrap(), attributes.cancel), ("river/3".to_owned(), true));
    assert_eq!((attributes.priority, attributes.bbox), (Priority::Urgent, "8.25,47.3,8.6,47.5".parse().ok()));

    let (other, _) = publish_alert(node, &ALERT.replace("flood-1", "storm-1"), "");
    let merged = create_revision("flood-4", "Update", &["flood-1", "storm-1"]);
    let (record, warnings) = publish_alert(node, &merged, &format!("link={}", other.id));
    assert_eq!((record.links.len(), record.attributes.subject, warnings), (2, other.attributes.subject, vec![]));
}

#[test]
fn alert_of_another_member_is_cited_but_never_selects_the_subject() {
    let network = Network::start(2, |_| {});
    let (node, other_node) = (&network.nodes[0], &network.nodes[1]);
    let (foreign, _) = publish_alert(other_node, ALERT, "subject=road/9");
    wait_until_indexed(node, "flood-1");
    let (first, warnings) = publish_alert(node, &create_revision("flood-2", "Cancel", &["flood-1"]), "");
    assert_eq!((first.links, first.attributes.subject.unwrap()), (vec![foreign.id], SUBJECT.replace('1', "2")));
    assert!(warnings.concat().contains("ends nothing"), "{warnings:?}");

    let (own, _) = publish_alert(node, ALERT, "");
    node.wait_for_delivery(&publish_alert(other_node, ALERT, "").0.id);
    assert_eq!(publish_alert(node, &create_revision("flood-3", "Cancel", &["flood-1"]), "").0.links, [own.id]);
}

#[test]
fn retry_repeats_the_update_although_a_referenced_alert_has_arrived() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    let (known, _) = publish_alert(node, &ALERT.replace("flood-1", "flood-0"), "");
    let update = create_revision("flood-2", "Update", &["flood-1", "flood-0"]);
    let publish_update = || -> Receipt {
        create_request(node, CAP_MEDIA_TYPE, &*update, "timeout_ms=50000")
            .header("idempotency-key", "a")
            .expect_json(201)
    };
    let receipt = publish_update();
    assert!(receipt.warnings.concat().contains("1 of 2 <references>, such as \"flood-1\""), "{receipt:?}");
    assert_eq!(read_record(node, &receipt.id).links, [known.id]);
    publish_alert(node, ALERT, "subject=river/3");
    assert_eq!(publish_update(), receipt);
}

#[test]
fn chain_of_unsaved_revisions_has_one_subject() {
    let mut network = Network::start(2, |_| {});
    publish_alert(&network.nodes[0], ALERT, "");
    // The first revision cites a message of an earlier roster version, so none is signed while the other node is stopped.
    let cited_id = network.nodes[1].publish("cited");
    network.nodes[0].wait_for_delivery(&cited_id);
    network.nodes[1].stop();
    let roster = network.create_second_roster(|_| {});
    network.nodes[0].request(reqwest::Method::PUT, "/v1/roster").body(roster).expect_status(200);
    network.nodes[0].wait_for_status("/readyz", 503);
    let submit_revision = |node: &Node, index: usize| {
        let alert = create_revision(&format!("flood-{}", index + 1), "Update", &[&format!("flood-{index}")]);
        let link = if index == 1 { format!("&link={cited_id}") } else { String::new() };
        let request = create_request(node, CAP_MEDIA_TYPE, alert, &format!("queue=true&timeout_ms=0{link}"));
        request.header("idempotency-key", index).send().unwrap().json::<Receipt>().unwrap().outbox_id
    };
    let mut ids: Vec<_> = (1..4).map(|index| submit_revision(&network.nodes[0], index)).collect();
    assert_eq!(submit_revision(&network.nodes[0], 2), ids[1]);
    let states = Vec::from_iter(list_receipts(&network.nodes[0]).into_iter().map(|receipt| receipt.state));
    assert_eq!(states, [MessageState::Queued; 3]);
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    ids.extend((4..40).map(|index| submit_revision(node, index)));
    assert_eq!(wait_for_outcome(node, &ids[38]), None);
    assert_eq!(submit_revision(node, 2), ids[1]);
    let records: Vec<_> = ids.iter().map(|id| read_record(node, id)).collect();
    for pair in records.windows(2) {
        assert_eq!((&pair[1].links, pair[1].attributes.subject.as_deref()), (&vec![pair[0].id.clone()], Some(SUBJECT)));
    }
}

#[test]
fn invalid_document_publishes_nothing_and_harms_no_reader() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    let invalid = ALERT.replace("<alert ", "<!DOCTYPE alert [<!ENTITY a 'aa'>]><alert ");
    create_request(node, CAP_MEDIA_TYPE, &*invalid, "").expect_problem(422, "<!DOCTYPE>");
    create_request(node, GEOJSON_MEDIA_TYPE, "notjson", "").expect_problem(422, "invalid GeoJSON");
    let request = node.post("/v1/messages?timeout_ms=50000").header("content-type", CAP_MEDIA_TYPE).body(invalid);
    let (invalid_id, text_id) = (request.expect_json::<Receipt>(201).id, node.publish("text"));
    assert_eq!(node.get("/v1/deliveries").read_ids(), [invalid_id.clone(), text_id.clone()]);
    node.get(&format!("/v1/messages/{invalid_id}/features")).expect_problem(422, "<!DOCTYPE>");
    node.get(&format!("/v1/messages/{text_id}/features")).expect_problem(422, "is not CAP 1.2");
    let (_, warnings) = publish_alert(node, &create_revision("flood-2", "Update", &["flood-1"]), "");
    assert_eq!(warnings.len(), 1);
}

#[test]
fn compressed_map_yields_attributes_and_features() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    let payload = compress_payload((" ".repeat(900_000) + MAP).as_bytes()).unwrap();
    let request = create_request(node, GEOJSON_MEDIA_TYPE, payload, "payload_encoding=gzip&timeout_ms=50000");
    let id = request.expect_json::<Receipt>(201).id;
    assert_eq!(read_record(node, &id).attributes.bbox, "6.1,43.2,6.5,43.45".parse().ok());
    let collection: Value = node.get(&format!("/v1/messages/{id}/features")).expect_json(200);
    assert_eq!(collection["features"][0]["properties"]["name"], "Forêt du Var");
}
