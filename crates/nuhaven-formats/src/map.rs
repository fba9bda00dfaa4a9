//! GeoJSON, by RFC 7946.

use geojson::{Feature, GeoJson, Geometry, GeometryValue, JsonObject, JsonValue, Position, feature::Id};
use nuhaven_proto::message::BoundingBox;

use crate::extent::{check_position, enclose_boxes, enclose_path, enclose_ring};
use crate::{DerivedAttributes, create_subject};

/// The codes of WGS 84, and of NAD83, ETRS89, GDA94 and GDA2020, whose degrees differ from it by a few meters.
const GEOGRAPHIC_CRS_CODES: [&str; 9] = ["CRS84", "CRS84h", "CRS83", "4326", "4979", "4269", "4258", "4283", "7844"];
/// An object of 5 bytes takes about 700 in memory. 1 MiB of point features has about 40,000.
const MAX_OBJECT_COUNT: usize = 65_536;
const CRS_ADVICE: &str = "export the map in WGS 84 (EPSG:4326), with the longitude first";

/// Returns the box of a ring.
type RingEncloser = fn(&[Position]) -> Option<BoundingBox>;

#[derive(Debug, PartialEq)]
pub struct Map {
    pub(crate) features: Vec<Feature>,
    subject: Option<String>,
    bbox: Option<BoundingBox>,
}

impl Map {
    /// The JSON parser refuses more than 128 levels of nesting, which bounds every recursion here.
    pub(crate) fn parse(text: &str) -> Result<Self, String> {
        if text.matches('{').count() > MAX_OBJECT_COUNT {
            return Err(format!("the map exceeds max_object_count {MAX_OBJECT_COUNT}"));
        }
        let (features, subject) = match serde_json::from_str(text).map_err(|error| error.to_string())? {
            GeoJson::Geometry(geometry) => (vec![geometry.into()], None),
            GeoJson::Feature(feature) => {
                // A numeric id is usually a row number, which unrelated maps share.
                let subject = match &feature.id {
                    Some(Id::String(id)) if id.contains(|character: char| !character.is_ascii_digit()) => {
                        Some(create_subject(format!("feature/{id}")))
                    }
                    _ => None,
                };
                (vec![feature], subject)
            }
            GeoJson::FeatureCollection(collection) => {
                check_crs(&collection.foreign_members)?;
                (collection.features, None)
            }
        };
        let (mut boxes, mut is_located) = (Vec::new(), true);
        for (index, feature) in features.iter().enumerate() {
            check_crs(&feature.foreign_members)?;
            let box_count = boxes.len();
            let result =
                feature.geometry.as_ref().map_or(Ok(()), |geometry| add_geometry(geometry, enclose_ring, &mut boxes));
            result.map_err(|cause| format!("feature {}: {cause}", index + 1))?;
            is_located &= boxes.len() > box_count;
        }
        // An unlocated feature may be anywhere, and no filter may hide it.
        Ok(Self { features, subject, bbox: enclose_boxes(&boxes).filter(|_| is_located) })
    }

    pub(crate) fn derive_attributes(&self) -> DerivedAttributes {
        DerivedAttributes { subject: self.subject.clone(), bbox: self.bbox, ..DerivedAttributes::default() }
    }

    /// Returns the box that release 0.9.0 derived, which ignores unlocated features and enclosed poles.
    pub fn derive_legacy_bbox(&self) -> Option<BoundingBox> {
        let mut boxes = Vec::new();
        let mut geometries = self.features.iter().filter_map(|feature| feature.geometry.as_ref());
        geometries.try_for_each(|geometry| add_geometry(geometry, enclose_path, &mut boxes)).ok()?;
        enclose_boxes(&boxes)
    }
}

/// The `crs` member is from the specification of 2008, and GIS software still writes it.
fn check_crs(members: &Option<JsonObject>) -> Result<(), String> {
    let Some(crs) = members.as_ref().and_then(|members| members.get("crs")) else { return Ok(()) };
    let is_known = |code: &str| GEOGRAPHIC_CRS_CODES.iter().any(|known| known.eq_ignore_ascii_case(code));
    let properties = crs.get("properties").and_then(JsonValue::as_object);
    let name = ["name", "code", "urn", "href"].into_iter().find_map(|key| properties?.get(key)).unwrap_or(crs);
    let is_geographic = match name {
        // A link ends in the code or in a format, as in `/ref/epsg/4326/proj4/`.
        JsonValue::String(link) if crs["type"] == "link" => link.split('/').any(is_known),
        JsonValue::String(name) => {
            ["CRS:84", "CRS:83"].contains(&&**name) || name.rsplit([':', '/']).next().is_some_and(is_known)
        }
        JsonValue::Number(code) if crs.is_object() => is_known(&code.to_string()),
        _ => !crs.is_object(),
    };
    if is_geographic { Ok(()) } else { Err(format!("crs {name} is not supported; {CRS_ADVICE}")) }
}

/// Returns the box of a valid `geometry`.
pub(crate) fn enclose_geometry(geometry: &Geometry) -> Option<BoundingBox> {
    let mut boxes = Vec::new();
    add_geometry(geometry, enclose_ring, &mut boxes).ok()?;
    enclose_boxes(&boxes)
}

/// Validates `geometry`, and adds the box of each of its parts to `boxes`.
fn add_geometry(geometry: &Geometry, encloser: RingEncloser, boxes: &mut Vec<BoundingBox>) -> Result<(), String> {
    check_crs(&geometry.foreign_members)?;
    match &geometry.value {
        GeometryValue::Point { coordinates } => add_path(std::slice::from_ref(coordinates), boxes),
        GeometryValue::MultiPoint { coordinates } => coordinates.chunks(1).try_for_each(|path| add_path(path, boxes)),
        GeometryValue::LineString { coordinates } => add_line(coordinates, boxes),
        GeometryValue::MultiLineString { coordinates } => coordinates.iter().try_for_each(|line| add_line(line, boxes)),
        GeometryValue::Polygon { coordinates } => {
            coordinates.iter().try_for_each(|ring| add_ring(ring, encloser, boxes))
        }
        GeometryValue::MultiPolygon { coordinates } => {
            coordinates.iter().flatten().try_for_each(|ring| add_ring(ring, encloser, boxes))
        }
        GeometryValue::GeometryCollection { geometries } => {
            geometries.iter().try_for_each(|geometry| add_geometry(geometry, encloser, boxes))
        }
    }
}

fn add_line(positions: &[Position], boxes: &mut Vec<BoundingBox>) -> Result<(), String> {
    if positions.len() == 1 {
        return Err("a line has 1 position; the minimum is 2".to_owned());
    }
    add_path(positions, boxes)
}

fn add_ring(positions: &[Position], encloser: RingEncloser, boxes: &mut Vec<BoundingBox>) -> Result<(), String> {
    check_positions(positions)?;
    boxes.extend(encloser(positions));
    check_ring(positions)
}

/// CAP has the same rules. An empty ring is no shape.
pub(crate) fn check_ring(positions: &[Position]) -> Result<(), String> {
    match positions {
        [] => Ok(()),
        [first, _, _, .., last] if first.as_slice()[..2] == last.as_slice()[..2] => Ok(()),
        [_, _, _, _, ..] => Err("a polygon is not closed; its last position must repeat its first".to_owned()),
        _ => Err(format!("a polygon has {} positions; the minimum is 4, with the first repeated", positions.len())),
    }
}

fn add_path(positions: &[Position], boxes: &mut Vec<BoundingBox>) -> Result<(), String> {
    check_positions(positions)?;
    boxes.extend(enclose_path(positions));
    Ok(())
}

fn check_positions(positions: &[Position]) -> Result<(), String> {
    for position in positions {
        let &[longitude, latitude, ..] = position.as_slice() else {
            return Err(format!("position {:?} lacks a longitude or a latitude", position.as_slice()));
        };
        check_position(longitude, latitude).map_err(|cause| format!("{cause}; {CRS_ADVICE}"))?;
    }
    Ok(())
}
