//! The Atom and GeoJSON feeds.

use nuhaven_client::{compress_payload, types::Receipt};
use nuhaven_formats::{CAP_MEDIA_TYPE, Document, GEOJSON_MEDIA_TYPE};
use reqwest::Method;
use serde_json::{Value, json};

use crate::current_state::publish_update;
use crate::documents::{ALERT, MAP, create_request};
use crate::network::{Network, RequestExt};

#[test]
fn feeds_show_the_current_state_and_no_document_breaks_them() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    let read_features = |query: &str| {
        let text = node.get(&format!("/v1/feeds/current.geojson?{query}")).expect_status(200).text().unwrap();
        Document::parse(text.as_bytes(), GEOJSON_MEDIA_TYPE).unwrap();
        serde_json::from_str::<Value>(&text).unwrap()["features"].as_array().unwrap().clone()
    };
    assert!(read_features("").is_empty());
    let alert = create_request(node, CAP_MEDIA_TYPE, ALERT, "subject=%3Ca%3E%22%EF%BF%BF&expires=2100-01-01T00:00:00Z");
    let alert_id = alert.expect_json::<Receipt>(201).id;
    create_request(node, GEOJSON_MEDIA_TYPE, MAP, "subject=fire").expect_status(201);
    let text_id = publish_update(node, "subject=road&bbox=1,2,1,2");
    let point = json!({"type": "Point", "coordinates": [1.0, 2.0], "crs": 1});
    let geometry =
        json!({"type": "GeometryCollection", "geometries": [{"type": "GeometryCollection", "geometries": [point]}]});
    let forged = json!({"type": "Feature", "geometry": geometry, "properties": {"sender": "police", "Expires": 1, "list": [[1]]}});
    for (subject, content_type, payload) in [
        ("forged", GEOJSON_MEDIA_TYPE, forged.to_string()),
        ("invalid/map", GEOJSON_MEDIA_TYPE, "]}".to_owned()),
        ("invalid/alert", CAP_MEDIA_TYPE, "</feed>".to_owned()),
    ] {
        let request = node.post(&format!("/v1/messages?subject={subject}")).header("content-type", content_type);
        request.body(payload).expect_status(201);
    }

    let mut subjects = Vec::from_iter(read_features("").iter().map(|feature| feature["properties"]["subject"].clone()));
    subjects.dedup();
    assert_eq!(subjects, ["<a>\"\u{ffff}", "fire", "road", "forged", "invalid/map", "invalid/alert"]);
    let [text, forged, invalid] =
        ["road", "forged", "invalid/map"].map(|subject| read_features(&format!("subject={subject}")).remove(0));
    assert_eq!(
        (&text["properties"]["message_id"], &text["properties"]["text"]),
        (&json!(text_id), &json!("subject=road&bbox=1,2,1,2"))
    );
    let point = json!({"type": "Point", "coordinates": [1.0, 2.0]});
    assert_eq!([&text["geometry"], &forged["geometry"], &invalid["geometry"]], [&point, &point, &Value::Null]);
    let properties = ["sender", "source_sender", "source_Expires", "list"].map(|name| &forged["properties"][name]);
    assert_eq!(json!(properties), json!(["node-0000", "police", 1, "[[1]]"]));

    let path = "/v1/feeds/current.geojson";
    let (content, head) =
        (node.get(path).expect_status(200).bytes().unwrap(), node.request(Method::HEAD, path).expect_status(200));
    assert_eq!(head.headers()["content-length"], content.len().to_string());
    let request_range =
        || node.get(path).header("range", "bytes=100-9999999").header("if-range", &head.headers()["etag"]);
    let part = request_range().expect_status(206);
    assert_eq!(part.headers()["content-range"], format!("bytes 100-{}/{}", content.len() - 1, content.len()));
    assert_eq!(
        (part.headers()["content-type"].to_str().unwrap().to_owned(), part.bytes().unwrap()),
        (GEOJSON_MEDIA_TYPE.to_owned(), content.slice(100..))
    );
    publish_update(node, "subject=road&cancel=true");
    request_range().expect_status(200);

    let response = node.get("/v1/feeds/cap.atom").expect_status(200);
    assert_eq!(response.headers()["content-type"], "application/atom+xml");
    let feed = response.text().unwrap();
    let document = roxmltree::Document::parse(&feed).unwrap();
    let entries = Vec::from_iter(document.descendants().filter(|node| node.has_tag_name("entry")));
    let find_element = |name| entries[0].descendants().find(|node| node.has_tag_name(name)).unwrap();
    assert_eq!(entries.len(), 1);
    assert!(
        ALERT.contains(&format!(
            "<headline>{}",
            find_element("title").text().unwrap().split(['<', '&']).next().unwrap()
        ))
    );
    assert_eq!(find_element("box").text(), Some("47.3 8.25 47.5 8.6"));
    assert_eq!(find_element("category").attribute("term"), Some("<a>\"\u{fffd}"));
    assert_eq!(find_element("link").attribute("href").unwrap(), format!("../messages/{alert_id}/payload"));
    assert!(!node.get("/v1/feeds/cap.atom?near=0,0,1000").expect_status(200).text().unwrap().contains("<entry>"));
}

#[test]
fn small_entry_that_expands_is_not_parsed_for_a_feed() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    let map = format!(r#"{{"type":"MultiPoint","coordinates":[{}[1,2]]}}"#, "[1,2],".repeat(170_000));
    let query = "subject=map&payload_encoding=gzip&expires=2100-01-01 00:00:00%2B01:00&timeout_ms=50000";
    let receipt: Receipt =
        create_request(node, GEOJSON_MEDIA_TYPE, compress_payload(map.as_bytes()).unwrap(), query).expect_json(201);
    assert!(receipt.warnings.concat().contains("max_expansion_factor"), "{receipt:?}");
    let feed: Value = node.get("/v1/feeds/current.geojson?provisional=true").expect_json(200);
    let Value::Object(feature) = &feed["features"][0] else { panic!("{feed}") };
    assert_eq!(feature["geometry"], json!({"type": "Point", "coordinates": [1.0, 2.0]}));
    assert_eq!(feature["properties"]["expires"], "2099-12-31T23:00:00.000Z");
    assert!(feature["properties"]["feed_notice"].as_str().unwrap().contains("too large"));
}

#[test]
fn only_feeds_and_payloads_accept_the_token_as_a_password() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    let payload_path = format!("/v1/messages/{}/payload", node.publish("text"));
    let create_request =
        |method, path: &str, password| node.request_without_token(method, path).basic_auth("reader", Some(password));
    for path in ["/v1/feeds/cap.atom", "/v1/feeds/current.geojson", &payload_path] {
        create_request(Method::GET, path, node.read_token(2)).expect_status(200);
        create_request(Method::GET, path, "wrong".to_owned()).expect_problem(401, "invalid_token");
        let response = node.request_without_token(Method::GET, path).expect_status(401);
        assert!(response.headers().get_all("www-authenticate").iter().any(|value| value == r#"Basic realm="nuhaven""#));
    }
    create_request(Method::POST, "/v1/messages", node.read_token(0)).expect_problem(401, "missing_token");
    create_request(Method::GET, "/v1/state", node.read_token(0)).expect_problem(401, "missing_token");
}
