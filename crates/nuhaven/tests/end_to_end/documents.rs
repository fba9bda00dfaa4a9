//! `nuhaven publish` with CAP alerts and GeoJSON.

use std::fs;

use serde_json::{Value, json};

use crate::support::Testnet;

const ALERT: &str = include_str!("../../../nuhaven-formats/tests/samples/flood.cap");
const MAP: &str = include_str!("../../../nuhaven-formats/tests/samples/fire.geojson");

#[test]
fn publish_validates_a_document_and_derives_what_the_options_omit() {
    let testnet = Testnet::start(4);
    let spawn_publisher = |name: &str, content: &str, options: &str| {
        fs::write(testnet.resolve_path(name), content).unwrap();
        testnet.spawn_client(0, &format!("publish {name} --timeout-ms 60000 {options}"))
    };
    let publish_file = |name: &str, content: &str, options: &str| {
        let id = spawn_publisher(name, content, options).expect_success().read_stdout();
        let record = testnet.spawn_client(0, &format!("get {id} --json")).expect_json();
        Value::from_iter(["subject", "priority", "bbox", "cancel"].map(|name| record[name].clone()))
    };
    let (subject, bbox) = ("cap/ema@example.org/flood-1", [8.25, 47.3, 8.6, 47.5]);
    assert_eq!(publish_file("alert.xml", ALERT, ""), json!([subject, "urgent", bbox, null]));
    assert_eq!(publish_file("alert.xml", ALERT, "--priority routine --cancel"), json!([subject, null, bbox, true]));
    assert_eq!(publish_file("alert.xml", ALERT, "--no-derive"), json!([null, null, null, null]));
    let large_map = MAP.to_owned() + &" ".repeat(100_000);
    assert_eq!(
        publish_file("fire.geojson", &large_map, "--subject a"),
        json!(["a", null, [6.1, 43.2, 6.5, 43.45], null])
    );

    spawn_publisher("fire.geojson", "notjson", "").expect_failure("or pass --no-derive");
    spawn_publisher("alert.xml", &ALERT.replace("Severe", "High"), "").expect_failure("line 14, <severity>");
    let update = ALERT.replace("</scope>", "</scope><references>a,unknown,2020-01-01T00:00:00-00:00</references>");
    let stderr = spawn_publisher("alert.xml", &update, "").expect_success().read_stderr();
    assert!(stderr.contains("warning: 1 of 1 <references>"), "{stderr}");
}

#[test]
fn alert_under_a_generic_type_reaches_the_state_and_a_saved_feed() {
    let testnet = Testnet::start(4);
    let spawn_publisher = |content: &str, options: &str| {
        fs::write(testnet.resolve_path("alert.xml"), content).unwrap();
        testnet.spawn_client(0, &format!("publish alert.xml --timeout-ms 60000 {options}"))
    };
    spawn_publisher("", "").expect_failure("the payload is empty");
    let element = &ALERT[ALERT.find("<alert").unwrap()..];
    let stderr = spawn_publisher(&format!("<envelope>{element}</envelope>"), "").expect_success().read_stderr();
    assert!(stderr.contains("is inside <envelope>"), "{stderr}");

    let info = &ALERT[ALERT.find("<info>").unwrap()..ALERT.find("</alert>").unwrap()];
    let alert =
        ALERT.replace("Public", "Private").replace(info, &(info.repeat(10) + &info.replace("Flood in", "Leave")));
    let stderr = spawn_publisher(&alert, "--content-type text/xml").expect_success().read_stderr();
    assert!(stderr.contains("<scope> is Private"), "{stderr}");
    let state = testnet.spawn_client(0, "state --provisional").expect_success().read_stdout();
    assert!(state.contains("Not a public alert: Private") && state.contains("Leave Zürich"), "{state}");
    let feed = testnet.spawn_client(0, "state --provisional --feed atom").expect_success().read_stdout();
    assert!(feed.contains(r#"<feed xml:base="http://127.0.0.1:"#) && feed.contains("Leave Zürich"), "{feed}");
}
