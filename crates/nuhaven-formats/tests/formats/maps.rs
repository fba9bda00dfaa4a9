//! GeoJSON.

use nuhaven_formats::{Document, GEOJSON_MEDIA_TYPE};

use crate::{assert_refused, derive_bbox, list_saved_forms, parse_document};

const MAP: &str = include_str!("../samples/fire.geojson");

fn create_geometry(kind: &str, coordinates: &str) -> String {
    format!(r#"{{"type": "{kind}", "coordinates": {coordinates}}}"#)
}

#[test]
fn map_yields_its_bbox_in_every_saved_form() {
    let expected = parse_document(MAP, GEOJSON_MEDIA_TYPE);
    assert_eq!(derive_bbox(&expected), Some([6.1, 43.2, 6.5, 43.45]));
    for content in list_saved_forms(MAP) {
        assert_eq!(parse_document(&content, GEOJSON_MEDIA_TYPE), expected);
        assert_eq!(parse_document(&content, "application/json"), expected);
    }
    assert_eq!(Document::parse(br#"{"type": "report"}"#, "application/json"), Ok(None));
}

#[test]
fn only_a_single_feature_with_a_name_as_its_id_has_a_subject() {
    let derive_subject = |text: &str| parse_document(text, GEOJSON_MEDIA_TYPE).derive_attributes().subject;
    assert_eq!(derive_subject(MAP).unwrap(), "feature/fire-7");
    assert!(derive_subject(&MAP.replace("fire-7", "fire\\n7")).unwrap().starts_with("feature/fire~"));
    let collection = format!(r#"{{"type": "FeatureCollection", "features": [{MAP}]}}"#);
    for text in [MAP.replace("\"fire-7\"", "7"), MAP.replace("fire-7", "7"), collection] {
        assert_eq!(derive_subject(&text), None, "{text}");
    }
}

#[test]
fn bbox_is_the_smallest_that_is_certain() {
    for (kind, coordinates, expected) in [
        ("MultiPoint", "[[179, 1], [-178, 2], [170, 3]]", Some([170.0, 1.0, -178.0, 3.0])),
        ("MultiPoint", "[[-80, 1], [80, 2]]", Some([-80.0, 1.0, 80.0, 2.0])),
        (
            "MultiLineString",
            "[[[170, 1], [180.00000000000006, 2]], [[-180, 2], [-170, 3]]]",
            Some([170.0, 1.0, -170.0, 3.0]),
        ),
        ("LineString", "[[179, 1], [-179, 2]]", Some([-180.0, 1.0, 180.0, 2.0])),
        ("Polygon", "[[[0, 70], [120, 71], [-120, 70], [0, 70]]]", Some([-180.0, 70.0, 180.0, 90.0])),
        ("MultiPoint", "[]", None),
    ] {
        let document = parse_document(create_geometry(kind, coordinates), GEOJSON_MEDIA_TYPE);
        assert_eq!(derive_bbox(&document), expected, "{coordinates}");
    }
    let unlocated = r#"{"type": "Feature", "geometry": null, "properties": null, "bbox": [1, 2, 3, 4]}"#;
    assert_eq!(derive_bbox(&parse_document(unlocated, GEOJSON_MEDIA_TYPE)), None);
}

#[test]
fn crs_is_checked_in_every_form() {
    for (crs, is_accepted) in [
        (r#"{"type": "name", "properties": {"name": "urn:ogc:def:crs:OGC:1.3:CRS83"}}"#, true),
        (r#"{"type": "name", "properties": {"name": "CRS:84"}}"#, true),
        (r#"{"type": "EPSG", "properties": {"code": 4326}}"#, true),
        (r#"{"type": "EPSG", "properties": {"code": 4807}}"#, false),
        (r#"{"type": "OGC", "properties": {"urn": "urn:ogc:def:crs:OGC:1.3:CRS27"}}"#, false),
        (r#"{"type": "link", "properties": {"href": "http://example.org/ref/epsg/4326/proj4/"}}"#, true),
        (r#"{"type": "link", "properties": {"href": "data.crs"}}"#, false),
        (r#""EPSG:4807""#, false),
        ("null", true),
    ] {
        let text = MAP.replacen('{', &format!(r#"{{"crs": {crs},"#), 1);
        assert_eq!(Document::parse(text.as_bytes(), GEOJSON_MEDIA_TYPE).is_ok(), is_accepted, "{crs}");
    }
}

#[test]
fn invalid_map_is_refused_with_the_cause() {
    let add_crs = |name| MAP.replacen('{', &format!(r#"{{"crs": {{"properties": {{"name": "{name}"}}}},"#), 1);
    parse_document(add_crs("urn:ogc:def:crs:OGC:1.3:CRS84"), GEOJSON_MEDIA_TYPE);
    for (text, expected) in [
        ("notjson".to_owned(), "line 1 column 2"),
        (r#"{"type": "Circle"}"#.to_owned(), "unknown variant `Circle`"),
        (add_crs("urn:ogc:def:crs:EPSG::3857"), "EPSG::3857\" is not supported; export the map in WGS 84"),
        (create_geometry("Point", "[2683000, 1248000]"), "feature 1: longitude 2683000.0 is outside"),
        (create_geometry("Point", "[-33.9, 151.2]"), "with the longitude first"),
        (create_geometry("MultiPoint", "[[1, 2], [3]]"), "position"),
        (create_geometry("LineString", "[[1, 2]]"), "the minimum is 2"),
        (create_geometry("Polygon", "[[[0, 0], [1, 0], [1, 1], [0, 1]]]"), "is not closed"),
        (create_geometry("Point", &"[".repeat(500_000)), "recursion limit"),
        (r#"{"type": "GeometryCollection", "geometries": ["#.repeat(20_000), "recursion limit"),
        (MAP.replace("120", &format!("[{}0]", "{},".repeat(65_536))), "max_object_count"),
        (MAP.replace("120", &"[".repeat(500_000)), "recursion limit"),
    ] {
        assert_refused(text, GEOJSON_MEDIA_TYPE, expected);
    }
}
