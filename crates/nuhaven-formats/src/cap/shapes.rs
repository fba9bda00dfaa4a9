//! The polygons and circles of an alert. CAP writes the latitude first.

use geojson::{Geometry, Position};
use nuhaven_proto::message::{BoundingBox, Circle};

use crate::extent::{check_position, enclose_boxes, enclose_ring, wrap_longitude};
use crate::map::check_ring;
use crate::rings::{compute_step, convert_bbox, count_crossings, create_polygons, cut_ring, find_enclosed_pole};

const CIRCLE_EDGE_COUNT: u8 = 48;
const EARTH_RADIUS_KILOMETERS: f64 = 6371.0088;
/// A band across the antimeridian that is this many times as high as wide is the complement of a world-wide one.
const MIN_SLIVER_RATIO: f64 = 100.0;

#[derive(Debug, PartialEq)]
pub struct Shape {
    pub geometry: Geometry,
    pub bbox: BoundingBox,
}

/// CAP does not say in which direction an edge runs. It takes the shorter one, unless the polygon is a world-wide band.
pub fn parse_polygon(text: &str) -> Result<Shape, String> {
    let ring = text.split_whitespace().map(parse_position).collect::<Result<Vec<_>, _>>()?;
    check_ring(&ring)?;
    let (literal_bbox, pole) = (enclose_ring(&ring).ok_or("has no position")?, find_enclosed_pole(&ring));
    let [_, south, _, north] = literal_bbox.to_array();
    let mut long_edges = ring.windows(2).filter(|edge| count_crossings(edge) != 0);
    // The edges of a band run along parallels. Its box must enclose both readings, because a small one hides a warning.
    let may_be_band = long_edges.all(|edge| edge[0][1] == edge[1][1] || compute_step(edge) == 0.0);
    let width = ring.windows(2).map(|edge| compute_step(edge).abs()).sum::<f64>() / 2.0;
    let is_literal = match (ring.windows(2).map(count_crossings).sum::<i32>().abs(), pole) {
        (0, _) => may_be_band && width * MIN_SLIVER_RATIO < north - south,
        (1, Some(pole)) => may_be_band && ring.iter().any(|position| position[1] * pole < 0.0),
        _ => true,
    };
    let enclose_edge = |edge: &[Position]| {
        let [west, east] = if compute_step(edge) < 0.0 { [edge[1][0], edge[0][0]] } else { [edge[0][0], edge[1][0]] };
        BoundingBox::new(west, south, east, north).ok()
    };
    let edge_boxes = ring.windows(2).filter(|edge| compute_step(edge) != 0.0).filter_map(enclose_edge);
    let short_bbox = (!may_be_band && !is_literal).then(|| enclose_boxes(&Vec::from_iter(edge_boxes))).flatten();
    let bbox = short_bbox.unwrap_or(literal_bbox);
    let geometry = if is_literal { create_polygons(vec![ring]) } else { cut_ring(&ring, pole) };
    Ok(Shape { geometry, bbox })
}

/// A circle becomes a point if its radius is 0, its bounding box if it contains a pole, and otherwise a polygon.
pub fn parse_circle(text: &str) -> Result<Shape, String> {
    let create_error = || format!("{text:?} is not LATITUDE,LONGITUDE, a space, and a radius in kilometers");
    let (center, radius) = text.split_once(char::is_whitespace).ok_or_else(create_error)?;
    let (center, radius) = (parse_position(center)?, radius.trim().parse::<f64>().map_err(|_| create_error())?);
    let bbox = Circle::new(center[1], center[0], radius * 1000.0).map_err(|_| create_error())?.compute_bounding_box();
    let [west, south, east, north] = bbox.to_array().map(round_degrees);
    // The margin of the box exceeds the rounding.
    let bbox = BoundingBox::new(west, south, east, north).map_err(|error| error.to_string())?;
    let geometry = match bbox.to_array() {
        _ if radius == 0.0 => Geometry::new_point(center),
        [-180.0, _, 180.0, _] => convert_bbox(bbox),
        _ => {
            let vertices = (0..=CIRCLE_EDGE_COUNT).map(|index| compute_vertex(&center, radius, index).into());
            cut_ring(&Vec::from_iter(vertices), None)
        }
    };
    Ok(Shape { geometry, bbox })
}

/// The vertices run counterclockwise.
fn compute_vertex(center: &Position, radius_kilometers: f64, index: u8) -> [f64; 2] {
    let bearing = -std::f64::consts::TAU * f64::from(index % CIRCLE_EDGE_COUNT) / f64::from(CIRCLE_EDGE_COUNT);
    let (angle_sine, angle_cosine) = (radius_kilometers / EARTH_RADIUS_KILOMETERS).sin_cos();
    let (center_sine, center_cosine) = center[1].to_radians().sin_cos();
    let sine = (center_sine * angle_cosine + center_cosine * angle_sine * bearing.cos()).clamp(-1.0, 1.0);
    let offset = (bearing.sin() * angle_sine * center_cosine).atan2(angle_cosine - center_sine * sine);
    [wrap_longitude(center[0] + offset.to_degrees()), sine.asin().to_degrees()].map(round_degrees)
}

/// Rounds to about 0.1 m.
fn round_degrees(degrees: f64) -> f64 {
    (degrees * 1e6).round() / 1e6
}

fn parse_position(text: &str) -> Result<Position, String> {
    let numbers = text.split_once(',').and_then(|(left, right)| left.parse().ok().zip(right.parse().ok()));
    let (latitude, longitude) = numbers.ok_or_else(|| format!("{text:?} is not LATITUDE,LONGITUDE without a space"))?;
    check_position(longitude, latitude).map_err(|cause| format!("{cause}; the order is LATITUDE,LONGITUDE"))?;
    Ok([longitude.clamp(-180.0, 180.0), latitude.clamp(-90.0, 90.0)].into())
}
