//! Signed attributes, their filters, and compressed payloads.

use std::io::Read;

use flate2::{Compression, read::GzEncoder};
use nuhaven_client::types::{Delivery, Receipt};
use nuhaven_client::{MAX_EXPANDED_SIZE, VerifyError, compress_payload};
use nuhaven_proto::message::{Attributes, Content};
use nuhaven_proto::storage::DeliveryNotes;
use nuhaven_proto::types::KeyHash;
use serde_json::{Value, json};

use crate::history::{Incarnation, write_deliveries};
use crate::network::{Network, RequestExt};
use crate::outbox::{create_request, get_entry, list_receipts, read_messages, read_texts};

fn create_oversized_gzip() -> Vec<u8> {
    let (content, mut payload) = (std::io::repeat(0).take(MAX_EXPANDED_SIZE as u64 + 1), Vec::new());
    GzEncoder::new(content, Compression::best()).read_to_end(&mut payload).unwrap();
    payload
}

#[test]
fn attributes_reach_every_node_and_are_verified() {
    let network = Network::start(2, |_| {});
    let (sender, reader) = (&network.nodes[0], &network.nodes[1]);
    let query = "subject=road/9+%22%C3%A9%22&cancel=true&expires=2031-01-01T11:00:00+11:00&priority=urgent\
        &bbox=179.12345678901234,-17.5,-179,-16&file_name=../.%C3%A9t%C3%A9.txt&payload_encoding=gzip";
    let (content, path) = (vec![b'a'; MAX_EXPANDED_SIZE], format!("/v1/messages?timeout_ms=50000&{query}"));
    let payload = compress_payload(&content).unwrap();
    let id = sender.post(&path).body(payload.clone()).expect_json::<Receipt>(201).id;
    reader.wait_for_delivery(&id);

    let record: Value = reader.get(&format!("/v1/messages/{id}?header=true")).expect_json(200);
    let expected = json!({
        "subject": "road/9 \"é\"", "cancel": true, "expires": "2031-01-01T00:00:00Z", "priority": "urgent",
        "bbox": [179.123_456_789_012_34, -17.5, -179.0, -16.0], "file_name": "../.été.txt", "payload_encoding": "gzip",
    });
    for (name, value) in expected.as_object().unwrap() {
        assert_eq!(&record[name], value);
        let mut altered = record.clone();
        altered.as_object_mut().unwrap().remove(name);
        let result = serde_json::from_value::<Delivery>(altered).unwrap().check_header();
        assert!(matches!(result, Err(VerifyError::FieldMismatch(field)) if field == name), "{name}");
    }
    let delivery: Delivery = serde_json::from_value(record).unwrap();
    delivery.check_header().unwrap();
    assert!(delivery.decode_payload().unwrap() == payload && delivery.expand_payload().unwrap() == content);
    assert_eq!(get_entry(sender, &id).attributes, delivery.attributes);

    let download = reader.get(&format!("/v1/messages/{id}/payload")).expect_status(200);
    let disposition = "attachment; filename=\"_t_.txt\"; filename*=UTF-8''%C3%A9t%C3%A9%2Etxt";
    assert_eq!(download.headers()["content-disposition"], disposition);
    assert!(download.bytes().unwrap() == content);
}

#[test]
fn invalid_attribute_or_filter_names_its_cause_and_publishes_nothing() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    for (query, expected_text) in [
        ("subject=", "subject of 0 bytes"),
        (&format!("subject={}", "%C3%A9".repeat(101)), "subject of 202 bytes is outside the range 1 to 200"),
        ("subject=a%0Ab", "subject contains the control character '\\n'"),
        ("subject=%E9", "is not percent-encoded UTF-8"),
        ("subject=a&subject=b", "subject occurs 2 times"),
        ("cancel=true", "cancel needs the subject"),
        ("subject=a&cancel=yes", "cancel \"yes\""),
        ("expires=2031-01-01T00:00:00", "expires \"2031-01-01T00:00:00\" is not an RFC 3339 time"),
        ("priority=high", "routine, important or urgent"),
        ("bbox=1,2,3", "four numbers"),
        ("bbox=NaN,2,3,4", "west NaN is outside"),
        ("bbox=-34,150,-33,151", "south 150 is outside the range -90 to 90"),
        ("bbox=1,4,3,2", "south 4 exceeds north 2"),
        (&format!("file_name={}", "a".repeat(256)), "file_name of 256 bytes"),
        ("payload_encoding=zstd", "expected gzip"),
        ("payload_encoding=gzip", "does not match payload_encoding gzip"),
    ] {
        create_request(node, "closed", query).expect_problem(400, expected_text);
    }
    node.post("/v1/messages?payload_encoding=gzip").body(create_oversized_gzip()).expect_problem(413, "1048576");
    for (query, expected_text) in [
        ("subject=", "subject of 0 bytes"),
        ("min_priority=high", "routine, important or urgent"),
        ("bbox=181,2,3,4", "west 181"),
        ("near=150,-34,1000", "latitude 150"),
        ("near=1,2,-3", "meters -3"),
        ("near=1,2,30km", "LATITUDE,LONGITUDE,METERS"),
    ] {
        node.get(&format!("/v1/deliveries?{query}")).expect_problem(400, expected_text);
    }
    node.publish("valid");
    assert_eq!((read_texts(node), list_receipts(node)), (vec!["valid".to_owned()], Vec::new()));
}

#[test]
fn retry_needs_the_same_attributes() {
    let network = Network::start(2, |_| {});
    let publish = |query: &str| create_request(&network.nodes[0], "closed", &format!("timeout_ms=50000&{query}"));
    let first: Receipt = publish("subject=road/9").expect_json(201);
    assert_eq!(publish("priority=routine&cancel=false&subject=road/9").expect_json::<Receipt>(201), first);
    for query in ["", "subject=road/8", "subject=road/9&priority=urgent"] {
        publish(query).expect_problem(422, "key_reused");
    }
}

#[test]
fn filters_select_stored_and_live_updates() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    let cases = [
        ("subject=road/9", &["sydney"][..]),
        ("subject=road/*", &["sydney", "penrith"]),
        ("subject=road/90&subject=*/1", &["penrith", "fiji"]),
        ("min_priority=important", &["penrith", "fiji"]),
        ("min_priority=urgent", &["fiji"]),
        ("bbox=-180,-20,-179.5,0", &["everywhere", "fiji"]),
        ("near=-33.87,151.21,30000", &["everywhere", "sydney"]),
        ("near=-33.87,151.21,50000", &["everywhere", "sydney", "penrith"]),
        ("near=-33.87,151.21,50000&min_priority=important&subject=road/*", &["penrith"]),
    ];
    let streams = cases.map(|(query, _)| node.get(&format!("/v1/deliveries?follow=true&{query}")).read_deliveries());
    for (text, query) in [
        ("everywhere", ""),
        ("sydney", "subject=road/9&bbox=151.2,-33.9,151.3,-33.8"),
        ("penrith", "subject=road/90&priority=important&bbox=150.7,-33.75,150.7,-33.75"),
        ("fiji", "subject=cyclone/1&priority=urgent&bbox=177,-19,-178,-16"),
    ] {
        create_request(node, text, &format!("timeout_ms=50000&{query}")).expect_status(201);
    }
    for ((query, expected), stream) in cases.into_iter().zip(streams) {
        assert_eq!(read_messages(node.get(&format!("/v1/deliveries?{query}"))), expected, "{query}");
        let live_texts = stream.take(expected.len()).map(|record| String::from_utf8(record.decode_payload().unwrap()));
        assert_eq!(live_texts.collect::<Result<Vec<_>, _>>().unwrap(), expected, "{query}");
    }
}

#[test]
fn invalid_attributes_of_a_hostile_sender_harm_no_reader() {
    let mut network = Network::create(4, |_| {});
    let mut sender = Incarnation::new(&network, 1, 1);
    let invalid_values = (1..=8).map(|kind| (kind, &[0xff; 32][..]));
    let gzip = Attributes::new([(3, &[0xff; 8][..]), (7, &[1])]).unwrap();
    let contents =
        [(Attributes::new(invalid_values).unwrap(), vec![]), (gzip.clone(), vec![1]), (gzip, create_oversized_gzip())];
    let messages = contents.map(|(attributes, payload)| {
        let key_hash = KeyHash::from_key(&payload);
        sender.sign_content(Content { attributes, key_hash, payload: payload.into(), ..Content::default() })
    });
    write_deliveries(&network.nodes[0], &messages.each_ref().map(|message| (message, DeliveryNotes::default())));
    network.nodes[0].start();

    let node = &network.nodes[0];
    let records = Vec::from_iter(node.get("/v1/deliveries?header=true&near=0,0,1").read_deliveries());
    assert_eq!(records.len(), 3);
    assert!(records.iter().all(|record| record.check_header().is_ok()));
    assert_eq!(records[0].attributes, Default::default());
    for record in &records[1..] {
        assert!(record.attributes.expires.as_ref().unwrap().starts_with("9999-") && record.expand_payload().is_err());
        node.get(&format!("/v1/messages/{}/payload", record.id)).expect_problem(422, "invalid_payload");
    }
    assert_eq!(node.get("/v1/deliveries?subject=*").read_ids(), [""; 0]);
}
