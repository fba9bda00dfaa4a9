//! The entries of the Atom and GeoJSON feeds.

use nuhaven_formats::feed::FeedEntry;
use nuhaven_formats::{CAP_MEDIA_TYPE, GEOJSON_MEDIA_TYPE};
use serde_json::{Value, json};

use crate::alerts::{ALERT, POLYGON, edit_alert, get_info_block};
use crate::parse_document;

fn create_entry(content: &str, content_type: &str) -> FeedEntry {
    let attributes = parse_document(content, content_type).derive_attributes();
    FeedEntry {
        message_id: "1".repeat(64),
        sender: "member".to_owned(),
        subject: "subject".to_owned(),
        content_type: content_type.to_owned(),
        timestamp: Default::default(),
        expires: attributes.expires,
        priority: attributes.priority,
        bbox: attributes.bbox,
        signed_size: content.len() + 200,
    }
}

fn get_now() -> jiff::Timestamp {
    "2030-01-01T00:00:00Z".parse().unwrap()
}

fn format_atom_entry(entry: &FeedEntry, content: Option<&str>) -> String {
    let mut output = Vec::new();
    entry.write_atom_entry(&mut output, content.map(str::as_bytes), get_now());
    assert!(output.len() <= entry.get_budget());
    String::from_utf8(output).unwrap()
}

fn list_features(entry: &FeedEntry, content: Option<&str>) -> Vec<Value> {
    let mut output = Vec::new();
    entry.write_features(&mut output, content.map(str::as_bytes), get_now());
    assert!(output.len() <= entry.get_budget());
    serde_json::from_slice(&[b"[", &output[1..], b"]"].concat()).unwrap()
}

fn list_map_features(map: &Value) -> Vec<Value> {
    list_features(&create_entry(&map.to_string(), GEOJSON_MEDIA_TYPE), Some(&map.to_string()))
}

/// An expired warning, an all-clear, a warning that expires early, and a graver one.
fn create_mixed_alert() -> String {
    let edit_info = |headline, old, new| get_info_block().replace("Flood in Zürich", headline).replace(old, new);
    let infos = [
        edit_info("Expired", "Severe", "Extreme").replace("2120", "2029"),
        edit_info("Ended", "Immediate", "Past"),
        edit_info("Brief", "2120", "2031"),
        edit_info("Evacuate", "Severe", "Extreme").replace("Limmat valley", "East"),
    ];
    edit_alert(&[(get_info_block(), &infos.concat())])
}

#[test]
fn atom_entry_has_every_info_and_leads_with_the_gravest_in_force() {
    let alert = create_mixed_alert();
    let entry = format_atom_entry(&create_entry(&alert, CAP_MEDIA_TYPE), Some(&alert));
    let expected = [
        "<title>Evacuate &amp; Baden</title>",
        "Area: East",
        "Brief",
        "Ended",
        "Expired at 2029-01-09T05:00:00Z: Expired",
        "<cap:severity>Extreme",
    ];
    assert!(expected.map(|text| entry.find(text).expect(text)).is_sorted(), "{entry}");
}

#[test]
fn each_info_leaves_the_map_at_its_own_expiry() {
    let alert = create_mixed_alert();
    let list_years = |expires: &str| {
        let entry = FeedEntry { expires: expires.parse().ok(), ..create_entry(&alert, CAP_MEDIA_TYPE) };
        let features = list_features(&entry, Some(&alert));
        Vec::from_iter(
            features.iter().map(|feature| feature["properties"]["expires"].as_str().unwrap()[..4].to_owned()),
        )
    };
    assert_eq!(list_years("2120-01-09T05:00:00Z"), ["2120", "2031", "2120"]);
    assert_eq!(list_years("2030-06-01T00:00:00Z"), ["2030"; 3]);
    assert_eq!(list_years("2200-01-01T00:00:00Z"), ["2200", "2031", "2200"]);
}

#[test]
fn both_feeds_mark_an_alert_that_is_not_public() {
    let alert = edit_alert(&[("Public", "Private"), ("Actual", "Test")]);
    let entry = create_entry(&alert, CAP_MEDIA_TYPE);
    assert!(format_atom_entry(&entry, Some(&alert)).contains("<title>Test: Private: Flood in"));
    assert_eq!(list_features(&entry, Some(&alert))[0]["properties"]["scope"], "Private");
}

#[test]
fn atom_entry_has_the_own_area_of_a_revision() {
    let entry = FeedEntry { bbox: "1,2,30,50".parse().ok(), ..create_entry(ALERT, CAP_MEDIA_TYPE) };
    assert!(format_atom_entry(&entry, Some(ALERT)).contains("<georss:box>47.3 8.25 47.5 8.6<"));
}

#[test]
fn unlocated_feature_gets_no_position_from_another() {
    let point = json!({"type": "Point", "coordinates": [10.0, 50.0]});
    let features =
        [&point, &Value::Null].map(|geometry| json!({"type": "Feature", "properties": {}, "geometry": geometry}));
    let map = json!({"type": "FeatureCollection", "features": features}).to_string();
    let mut entry = create_entry(&map, GEOJSON_MEDIA_TYPE);
    assert_eq!(entry.bbox, None);
    // Release 0.9.0 derived this box.
    entry.bbox = "10,50,10,50".parse().ok();
    assert_eq!(list_features(&entry, Some(&map))[1]["geometry"], Value::Null);
    assert_eq!(list_features(&entry, Some(&features[1].to_string()))[0]["geometry"], point);
}

#[test]
fn renamed_property_replaces_no_other() {
    let properties = json!({"priority": 1, "Source_priority": 2, "PRIORITY": 3, "id": 4, "feed_notice": 5});
    let features = list_map_features(&json!({"type": "Feature", "id": 6, "geometry": null, "properties": properties}));
    let names = ["source_source_source_priority", "Source_priority", "source_source_PRIORITY", "source_source_id"];
    let values =
        names.into_iter().chain(["source_feed_notice", "source_id"]).map(|name| &features[0]["properties"][name]);
    assert_eq!(Vec::from_iter(values), [1, 2, 3, 4, 5, 6], "{features:?}");
}

#[test]
fn output_is_proportional_to_the_signed_size_and_says_what_it_omits() {
    let infos = edit_alert(&[(get_info_block(), &get_info_block().repeat(100))]);
    let circles = edit_alert(&[(POLYGON, &"<circle>1,2 3</circle>".repeat(1000))]);
    for (content, expected_notice, expected_type) in [
        (Some(&*infos), "too many", "GeometryCollection"),
        (Some(&circles), "too large", "Polygon"),
        (None, "too large", "Polygon"),
    ] {
        let entry = FeedEntry { signed_size: 300, ..create_entry(ALERT, CAP_MEDIA_TYPE) };
        let [feature] = &list_features(&entry, content)[..] else { panic!("{expected_notice}") };
        assert!(feature["properties"]["feed_notice"].as_str().unwrap().contains(expected_notice), "{feature}");
        assert_eq!(feature["geometry"]["type"], expected_type);
    }
    for content in [Some(&*infos), None] {
        let entry = FeedEntry { signed_size: 200, ..create_entry(ALERT, CAP_MEDIA_TYPE) };
        assert!(
            format_atom_entry(&entry, content).contains("<title>subject</title><summary>the document is too large")
        );
    }
    let features = list_features(&create_entry(ALERT, CAP_MEDIA_TYPE), Some("<alert"));
    assert!(features[0]["properties"]["feed_notice"].as_str().unwrap().starts_with("invalid CAP alert"));
}

#[test]
fn box_across_the_antimeridian_is_cut_and_rings_follow_the_right_hand_rule() {
    let entry = FeedEntry { bbox: "170,1,-170,2".parse().ok(), ..create_entry(ALERT, CAP_MEDIA_TYPE) };
    let geometry = &list_features(&entry, None)[0]["geometry"];
    assert_eq!(geometry["type"], "MultiPolygon");
    assert_eq!(parse_document(geometry.to_string(), GEOJSON_MEDIA_TYPE).derive_attributes().bbox, entry.bbox);

    let create_ring = |min: f64, max: f64| vec![[min, min], [min, max], [max, max], [max, min], [min, min]];
    let (exterior, hole) = (create_ring(0.0, 9.0), create_ring(1.0, 2.0));
    let features = list_map_features(&json!({"type": "Polygon", "coordinates": [exterior, hole]}));
    assert_eq!(features[0]["geometry"]["coordinates"], json!([Vec::from_iter(exterior.iter().rev()), hole]));
}
