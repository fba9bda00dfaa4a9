//! CAP alerts and GeoJSON as payloads: validation, the attributes that follow from them, and their shapes.
//!
//! Every input is untrusted. The caller bounds its size, and each parser limits what costs more than its size.

pub mod cap;
pub mod detect;
mod extent;
pub mod feed;
mod map;
mod rings;
mod text;

pub use extent::enclose_boxes;
use geojson::FeatureCollection;
use nuhaven_proto::message::{BoundingBox, MAX_SUBJECT_SIZE, Priority};
pub use text::{decode_text, find_encoding};

use crate::{cap::Alert, map::Map};

pub const CAP_MEDIA_TYPE: &str = "application/cap+xml";
pub const GEOJSON_MEDIA_TYPE: &str = "application/geo+json";
/// An error quotes values of the document, which can have any length.
const MAX_ERROR_LENGTH: usize = 400;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid {format}: {cause}")]
pub struct FormatError {
    format: &'static str,
    cause: String,
}

#[derive(Debug, PartialEq)]
pub enum Document {
    Alert(Alert),
    Map(Map),
}

/// The attributes that follow from a document.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DerivedAttributes {
    pub subject: Option<String>,
    pub cancel: bool,
    pub expires: Option<jiff::Timestamp>,
    pub priority: Priority,
    pub bbox: Option<BoundingBox>,
}

impl Document {
    /// Returns `None` for another `content_type`, for CAP 1.0, and for `application/json` that is not GeoJSON.
    pub fn parse(content: &[u8], content_type: &str) -> Result<Option<Self>, FormatError> {
        let decode = || text::decode_document(content, content_type);
        let parse_map = || Map::parse(&decode()?).map(Self::Map);
        let media_type = get_media_type(content_type).to_ascii_lowercase();
        let (format, result) = match media_type.as_str() {
            CAP_MEDIA_TYPE => ("CAP alert", decode().and_then(|text| Ok(Alert::parse(&text)?.map(Self::Alert)))),
            GEOJSON_MEDIA_TYPE => ("GeoJSON", parse_map().map(Some)),
            "application/json" => return Ok(parse_map().ok()),
            _ => return Ok(None),
        };
        result.map_err(|cause| FormatError { format, cause: abbreviate_cause(cause) })
    }

    /// A node completes those of an alert from the alerts that it references.
    pub fn derive_attributes(&self) -> DerivedAttributes {
        match self {
            Self::Alert(alert) => alert.derive_attributes(),
            Self::Map(map) => map.derive_attributes(),
        }
    }

    /// An alert has one feature for each `<info>`, or one without a geometry if it has none.
    pub fn into_features(self) -> FeatureCollection {
        let mut features = match self {
            Self::Alert(alert) => alert.into_features(),
            Self::Map(map) => map.features,
        };
        features.iter_mut().filter_map(|feature| feature.geometry.as_mut()).for_each(rings::orient_rings);
        let boxes = features.iter().filter_map(|feature| map::enclose_geometry(feature.geometry.as_ref()?));
        let bbox = enclose_boxes(&Vec::from_iter(boxes)).map(|bbox| bbox.to_array().into());
        FeatureCollection { bbox, features, foreign_members: None }
    }
}

fn get_media_type(content_type: &str) -> &str {
    content_type.split(';').next().unwrap_or_default().trim()
}

/// Ignores the parameters and the letter case of `content_type`.
pub fn has_media_type(content_type: &str, media_type: &str) -> bool {
    get_media_type(content_type).eq_ignore_ascii_case(media_type)
}

/// Keeps both ends of `cause`, which have the position and the expected value.
fn abbreviate_cause(cause: String) -> String {
    if cause.len() <= MAX_ERROR_LENGTH {
        return cause;
    }
    let (prefix_end, suffix_start) = (MAX_ERROR_LENGTH / 2, cause.len() - MAX_ERROR_LENGTH / 2);
    format!("{}…{}", &cause[..cause.floor_char_boundary(prefix_end)], &cause[cause.ceil_char_boundary(suffix_start)..])
}

/// Makes `text` a valid subject. One that is too long or has a control character ends in its hash instead.
fn create_subject(text: String) -> String {
    if text.len() <= MAX_SUBJECT_SIZE && !text.contains(char::is_control) {
        return text;
    }
    let suffix = format!("~{}", &blake3::hash(text.as_bytes()).to_hex()[..32]);
    let prefix = text.split(char::is_control).next().unwrap_or_default();
    format!("{}{suffix}", &prefix[..prefix.floor_char_boundary(MAX_SUBJECT_SIZE - suffix.len())])
}
