//! The entries of the Atom and GeoJSON feeds. No sender's document can make a feed invalid, or forge the fields of its entry.

use std::collections::BTreeSet;

use geojson::{Feature, Geometry, GeometryValue, JsonObject, JsonValue};
use jiff::Timestamp;
use nuhaven_proto::message::{BoundingBox, Priority};
use quick_xml::{Writer, events::BytesText};

use crate::cap::Alert;
use crate::{CAP_MEDIA_TYPE, Document};

pub const ATOM_MEDIA_TYPE: &str = "application/atom+xml";
pub const ATOM_SUFFIX: &str = "</feed>\n";
pub const GEOJSON_PREFIX: &str = r#"{"type":"FeatureCollection","features":["#;
pub const GEOJSON_SUFFIX: &str = "\n]}\n";
/// Every feature repeats the fields of its entry, so a document with more becomes one feature.
const MAX_FEATURE_COUNT: usize = 1000;
/// Of one document. GIS software makes a column of each distinct name.
const MAX_PROPERTY_COUNT: usize = 64;
const MAX_TEXT_SIZE: usize = 2000;

/// The signed fields of an entry of the current state.
pub struct FeedEntry {
    pub message_id: String,
    pub sender: String,
    pub subject: String,
    pub content_type: String,
    pub timestamp: Timestamp,
    pub expires: Option<Timestamp>,
    pub priority: Priority,
    pub bbox: Option<BoundingBox>,
}

/// Returns the part of an Atom feed before its entries. `federation` is its id in hex.
pub fn format_atom_prefix(federation: &str, updated: Timestamp) -> String {
    format!(
        r#"<?xml version="1.0" encoding="UTF-8"?>
<feed xmlns="http://www.w3.org/2005/Atom" xmlns:cap="urn:oasis:names:tc:emergency:cap:1.2" xmlns:georss="http://www.georss.org/georss">
<id>urn:nuhaven:{federation}:alerts</id><title>Current alerts</title><updated>{updated:.0}</updated><link rel="self" href=""/>
"#
    )
}

impl FeedEntry {
    /// Its links, to the alert and to the console, are relative to `/v1/feeds/`.
    pub fn format_atom_entry(&self, alert: &Alert) -> Vec<u8> {
        let info = alert.infos.first();
        let titles = info.into_iter().flat_map(|info| [&info.headline, &info.event]).chain([&self.subject]);
        let title = titles.into_iter().find(|title| !title.is_empty()).cloned().unwrap_or_default();
        // A reader shows only the title, and must not take a test for a warning.
        let title = if alert.status == "Actual" { title } else { format!("{}: {title}", alert.status) };
        let summary = info.map_or(alert.note.clone(), |info| format!("{}\n\n{}", info.description, info.instruction));
        let mut elements = vec![
            ("id", format!("urn:nuhaven:message:{}", self.message_id)),
            ("title", title),
            ("updated", format!("{:.0}", self.timestamp)),
            ("summary", summary.trim().to_owned()),
            ("cap:status", alert.status.clone()),
            ("cap:msgType", alert.message_type.clone()),
        ];
        elements.extend(info.into_iter().flat_map(|info| {
            let names = ["cap:event", "cap:urgency", "cap:severity", "cap:certainty"];
            names.into_iter().zip([&info.event, &info.urgency, &info.severity, &info.certainty].map(String::clone))
        }));
        elements.extend(self.expires.map(|time| ("cap:expires", format!("{time:.0}"))));
        let format_box = |[west, south, east, north]: [f64; 4]| format!("{south} {west} {north} {east}");
        elements.extend(self.bbox.map(|bbox| ("georss:box", format_box(bbox.to_array()))));
        let mut writer = Writer::new(Vec::new());
        let result = writer.create_element("entry").write_inner_content(|writer| {
            let write_text = |writer: &mut Writer<_>, name, text: &str| {
                writer
                    .create_element(name)
                    .write_text_content(BytesText::new(&replace_invalid_characters(text)))
                    .map(drop)
            };
            elements.iter().try_for_each(|(name, text)| write_text(writer, *name, text))?;
            writer.create_element("author").write_inner_content(|writer| write_text(writer, "name", &self.sender))?;
            let subject = replace_invalid_characters(&self.subject);
            writer.create_element("category").with_attribute(("term", subject.as_str())).write_empty()?;
            let id = &self.message_id;
            let links =
                [(CAP_MEDIA_TYPE, format!("../messages/{id}/payload")), ("text/html", format!("../../#message={id}"))];
            links.iter().try_for_each(|(media_type, href)| {
                let attributes = [("rel", "alternate"), ("type", media_type), ("href", href)];
                writer.create_element("link").with_attributes(attributes).write_empty().map(drop)
            })
        });
        result.expect("writing to a Vec cannot fail");
        [writer.into_inner(), b"\n".to_vec()].concat()
    }

    /// Returns the features of `document`, or else one with the start of `text`. A feature without a shape gets the entry's `bbox`.
    pub fn create_features(&self, document: Option<Document>, text: Option<&str>) -> Vec<Feature> {
        let mut features = document.map(|document| document.into_features().features).unwrap_or_default();
        if !(1..=MAX_FEATURE_COUNT).contains(&features.len()) {
            let geometries = Vec::from_iter(features.into_iter().filter_map(|feature| feature.geometry));
            features =
                vec![Feature { geometry: Some(Geometry::new_geometry_collection(geometries)), ..Feature::default() }];
        }
        let fields = [
            ("message_id", Some(self.message_id.clone())),
            ("sender", Some(self.sender.clone())),
            ("subject", Some(self.subject.clone())),
            ("content_type", Some(self.content_type.clone())),
            ("timestamp", Some(format!("{:.3}", self.timestamp))),
            ("expires", self.expires.map(|time| format!("{time:.3}"))),
            ("priority", Some(self.priority.to_string())),
            ("text", text.map(|text| text[..text.floor_char_boundary(MAX_TEXT_SIZE)].to_owned())),
        ];
        let mut names = BTreeSet::new();
        let convert_feature = |feature: Feature| {
            let mut properties = JsonObject::new();
            let id = feature.id.map(|id| ("source_id".to_owned(), serde_json::json!(id)));
            for (name, value) in id.into_iter().chain(feature.properties.into_iter().flatten()) {
                // GIS software takes `id` for a unique key, and ignores the case of a name.
                let is_reserved =
                    fields.iter().map(|(field, _)| *field).chain(["id"]).any(|field| field.eq_ignore_ascii_case(&name));
                let name = if is_reserved { format!("source_{name}") } else { name };
                if names.contains(&name) || names.len() < MAX_PROPERTY_COUNT && names.insert(name.clone()) {
                    properties.insert(
                        name,
                        if value.is_array() || value.is_object() { value.to_string().into() } else { value },
                    );
                }
            }
            properties.extend(
                fields.iter().filter_map(|(name, text)| Some(((*name).to_owned(), JsonValue::from(text.clone()?)))),
            );
            let geometry = feature.geometry.and_then(flatten_geometry).or_else(|| self.bbox.map(convert_bbox));
            Feature { geometry, properties: Some(properties), ..Feature::default() }
        };
        features.into_iter().map(convert_feature).collect()
    }
}

/// Removes foreign members and nested collections. Returns `None` for an empty collection.
fn flatten_geometry(geometry: Geometry) -> Option<Geometry> {
    let (mut unvisited, mut parts) = (vec![geometry], Vec::new());
    while let Some(geometry) = unvisited.pop() {
        match geometry.value {
            GeometryValue::GeometryCollection { geometries } => unvisited.extend(geometries.into_iter().rev()),
            value => parts.push(Geometry::new(value)),
        }
    }
    if parts.len() > 1 { Some(Geometry::new_geometry_collection(parts)) } else { parts.pop() }
}

/// Like an alert's shape, a box across the antimeridian continues beyond 180 degrees.
fn convert_bbox(bbox: BoundingBox) -> Geometry {
    let [west, south, east, north] = bbox.to_array();
    let east = if east < west { east + 360.0 } else { east };
    match (west == east, south == north) {
        (true, true) => Geometry::new_point([west, south]),
        (false, false) => {
            Geometry::new_polygon([[[west, south], [east, south], [east, north], [west, north], [west, south]]])
        }
        _ => Geometry::new_line_string([[west, south], [east, north]]),
    }
}

/// XML 1.0 cannot represent these, even as references.
fn replace_invalid_characters(text: &str) -> String {
    text.replace(
        |character| matches!(character, '\0'..='\x08' | '\x0b' | '\x0c' | '\x0e'..='\x1f' | '\u{fffe}' | '\u{ffff}'),
        "\u{fffd}",
    )
}
