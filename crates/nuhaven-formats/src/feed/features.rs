//! The GeoJSON feed, with at least one feature for each entry.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};

use geojson::{Feature, Geometry, GeometryValue, JsonObject, JsonValue};
use jiff::Timestamp;

use super::{FeedEntry, SIZE_NOTICE};
use crate::rings::convert_bbox;
use crate::{Document, decode_text};

pub const GEOJSON_PREFIX: &str = r#"{"type":"FeatureCollection","features":["#;
pub const GEOJSON_SUFFIX: &str = "\n]}\n";
/// Every feature repeats the fields of its entry, so a document with more becomes one feature.
const MAX_FEATURE_COUNT: usize = 1000;
/// Of one document. GIS software makes a column of each distinct name.
const MAX_PROPERTY_COUNT: usize = 64;
const MAX_TEXT_SIZE: usize = 2000;
/// GIS software takes `id` for a unique key.
const RESERVED_NAMES: [&str; 10] = [
    "id",
    "message_id",
    "sender",
    "subject",
    "content_type",
    "timestamp",
    "expires",
    "priority",
    "text",
    "feed_notice",
];
const MERGE_NOTICE: &str =
    "the features are too many for this feed, and have lost their properties; read the message itself";

/// A feature of a document, and when it stops applying.
struct Part {
    feature: Feature,
    expires: Option<Timestamp>,
}

impl FeedEntry {
    /// Appends the features that apply at `now`, each after a comma and a line break.
    ///
    /// `content` is the expanded payload, or `None` if that exceeds the budget.
    pub fn write_features(&self, output: &mut Vec<u8>, content: Option<&[u8]>, now: Timestamp) {
        let Some(content) = content else { return self.write_bbox_feature(output, "feed_notice", Some(SIZE_NOTICE)) };
        let parts = match self.parse_content(content) {
            Ok(Some(document)) => self.list_parts(document, now),
            Ok(None) => {
                let is_text = self.content_type.get(..5).is_some_and(|prefix| prefix.eq_ignore_ascii_case("text/"));
                let text = is_text.then(|| decode_text(content, &self.content_type)).flatten();
                let text = text.as_deref().map(|text| &text[..text.floor_char_boundary(MAX_TEXT_SIZE)]);
                return self.write_bbox_feature(output, "text", text);
            }
            Err(error) => return self.write_bbox_feature(output, "feed_notice", Some(&error.to_string())),
        };
        if parts.is_empty() {
            return self.write_bbox_feature(output, "text", None);
        }
        let (start, mut names) = (output.len(), PropertyNames::new(&parts));
        let mut limited = LimitedOutput { end: start + self.get_budget(), output };
        let are_written = parts.len() <= MAX_FEATURE_COUNT
            && parts.iter().all(|Part { feature, expires }| {
                let properties = names.convert_properties(feature);
                self.write_feature(&mut limited, feature.geometry.as_ref(), properties, *expires).is_ok()
            });
        if are_written {
            return;
        }
        limited.output.truncate(start);
        let geometries = parts.into_iter().filter_map(|part| part.feature.geometry);
        let geometry = flatten_geometry(Geometry::new_geometry_collection(geometries)).or(self.bbox.map(convert_bbox));
        let properties = JsonObject::from_iter([("feed_notice".to_owned(), MERGE_NOTICE.into())]);
        if self.write_feature(&mut limited, geometry.as_ref(), properties, self.expires).is_err() {
            output.truncate(start);
            self.write_bbox_feature(output, "feed_notice", Some(SIZE_NOTICE));
        }
    }

    fn list_parts(&self, document: Document, now: Timestamp) -> Vec<Part> {
        let expiry_times =
            if let Document::Alert(alert) = &document { self.list_expiry_times(alert) } else { Vec::new() };
        let expiry_times = expiry_times.into_iter().chain(std::iter::repeat(self.expires));
        let parts = document.into_features().features.into_iter().zip(expiry_times).map(|(feature, expires)| Part {
            feature: Feature { geometry: feature.geometry.and_then(flatten_geometry), ..feature },
            expires,
        });
        let mut parts = Vec::from_iter(parts);
        // Otherwise the entry's box may be that of the other features, and says nothing about an unlocated one.
        if parts.iter().all(|part| part.feature.geometry.is_none()) && parts.len() <= MAX_FEATURE_COUNT {
            parts.iter_mut().for_each(|part| part.feature.geometry = self.bbox.map(convert_bbox));
        }
        parts.retain(|part| part.expires == self.expires || part.expires > Some(now));
        parts
    }

    fn write_bbox_feature(&self, output: &mut Vec<u8>, name: &str, text: Option<&str>) {
        let properties = JsonObject::from_iter(text.map(|text| (name.to_owned(), text.into())));
        let result = self.write_feature(output, self.bbox.map(convert_bbox).as_ref(), properties, self.expires);
        result.expect("writing to a Vec cannot fail");
    }

    fn write_feature(
        &self,
        output: &mut impl Write,
        geometry: Option<&Geometry>,
        mut properties: JsonObject,
        expires: Option<Timestamp>,
    ) -> io::Result<()> {
        let fields = [
            ("message_id", Some(self.message_id.clone())),
            ("sender", Some(self.sender.clone())),
            ("subject", Some(self.subject.clone())),
            ("content_type", Some(self.content_type.clone())),
            ("timestamp", Some(format!("{:.3}", self.timestamp))),
            ("expires", expires.map(|time| format!("{time:.3}"))),
            ("priority", Some(self.priority.to_string())),
        ];
        properties.extend(fields.into_iter().filter_map(|(name, text)| Some((name.to_owned(), text?.into()))));
        output.write_all(b",\n{\"type\":\"Feature\",\"geometry\":")?;
        serde_json::to_writer(&mut *output, &geometry)?;
        output.write_all(b",\"properties\":")?;
        serde_json::to_writer(&mut *output, &properties)?;
        output.write_all(b"}")
    }
}

/// Fails instead of growing beyond `end`.
struct LimitedOutput<'a> {
    output: &'a mut Vec<u8>,
    end: usize,
}

impl Write for LimitedOutput<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.output.len() + bytes.len() > self.end {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        self.output.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The names in the feed of one document's properties. GIS software ignores their case.
struct PropertyNames<'a> {
    /// `None` stands for the `id` member of a feature.
    by_source: BTreeMap<Option<&'a str>, String>,
    /// In lower case, the names that start with `source_`, in the document or by a renaming.
    prefixed: BTreeSet<String>,
}

impl<'a> PropertyNames<'a> {
    fn new(parts: &[Part]) -> Self {
        let names = parts.iter().flat_map(|part| part.feature.properties.iter().flat_map(JsonObject::keys));
        let names = names.filter(|name| name.get(..7).is_some_and(|prefix| prefix.eq_ignore_ascii_case("source_")));
        Self { by_source: BTreeMap::new(), prefixed: names.map(|name| name.to_ascii_lowercase()).collect() }
    }

    /// Returns `None` beyond [`MAX_PROPERTY_COUNT`].
    fn assign_name(&mut self, source: Option<&'a str>) -> Option<String> {
        if self.by_source.len() < MAX_PROPERTY_COUNT && !self.by_source.contains_key(&source) {
            let mut name = source.unwrap_or("id").to_owned();
            let mut is_taken = RESERVED_NAMES.iter().any(|reserved| reserved.eq_ignore_ascii_case(&name));
            while is_taken {
                name.insert_str(0, "source_");
                is_taken = !self.prefixed.insert(name.to_ascii_lowercase());
            }
            self.by_source.insert(source, name);
        }
        self.by_source.get(&source).cloned()
    }

    fn convert_properties(&mut self, feature: &'a Feature) -> JsonObject {
        let id = feature.id.as_ref().and_then(|id| Some((self.assign_name(None)?, serde_json::json!(id))));
        let properties = feature.properties.iter().flatten().filter_map(|(name, value)| {
            let name = self.assign_name(Some(name))?;
            let is_nested = matches!(value, JsonValue::Array(_) | JsonValue::Object(_));
            Some((name, if is_nested { value.to_string().into() } else { value.clone() }))
        });
        id.into_iter().chain(properties).collect()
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
