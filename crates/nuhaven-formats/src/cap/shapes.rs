//! The polygons and circles of an alert. CAP writes the latitude first.

use geojson::{Geometry, Position};
use nuhaven_proto::message::{BoundingBox, Circle};

use crate::extent::{check_position, enclose_path};
use crate::map::check_ring;

const CIRCLE_EDGE_COUNT: u8 = 48;
const EARTH_RADIUS_KILOMETERS: f64 = 6371.0088;

/// A shape that crosses the antimeridian has longitudes beyond 180 degrees in `geometry`, so it stays connected.
#[derive(Debug, PartialEq)]
pub struct Shape {
    pub geometry: Geometry,
    pub bbox: BoundingBox,
}

/// Every edge takes the shorter direction, unless the ring then circles the Earth.
pub fn parse_polygon(text: &str) -> Result<Shape, String> {
    let ring = text.split_whitespace().map(parse_position).collect::<Result<Vec<_>, _>>()?;
    check_ring(&ring)?;
    let (mut connected_ring, mut offset) = (ring.clone(), 0.0);
    for (edge, end) in ring.windows(2).zip(connected_ring.iter_mut().skip(1)) {
        let step = edge[1][0] - edge[0][0];
        if step.abs() > 180.0 && step.abs() < 360.0 {
            offset -= 360.0 * step.signum();
        }
        end[0] += offset;
    }
    let ring = if offset == 0.0 { connected_ring } else { ring };
    let bbox = enclose_path(&ring).ok_or("has no position")?;
    Ok(Shape { geometry: Geometry::new_polygon([ring]), bbox })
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
        [west @ -180.0, south, east @ 180.0, north] => {
            Geometry::new_polygon([[[west, south], [east, south], [east, north], [west, north], [west, south]]])
        }
        _ => Geometry::new_polygon([(0..=CIRCLE_EDGE_COUNT).map(|index| compute_vertex(&center, radius, index))]),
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
    [center[0] + offset.to_degrees(), sine.asin().to_degrees()].map(round_degrees)
}

/// Rounds to about 0.1 m.
fn round_degrees(degrees: f64) -> f64 {
    (degrees * 1e6).round() / 1e6
}

fn parse_position(text: &str) -> Result<Position, String> {
    let numbers = text.split_once(',').and_then(|(left, right)| left.parse().ok().zip(right.parse().ok()));
    let (latitude, longitude) = numbers.ok_or_else(|| format!("{text:?} is not LATITUDE,LONGITUDE without a space"))?;
    check_position(longitude, latitude).map_err(|cause| format!("{cause}; the order is LATITUDE,LONGITUDE"))?;
    Ok([longitude, latitude].into())
}
