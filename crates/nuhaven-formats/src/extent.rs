//! The smallest bounding box around several shapes.

use geojson::Position;
use nuhaven_proto::message::BoundingBox;

use crate::rings::{count_crossings, find_enclosed_pole};

/// GIS software writes coordinates such as 180.00000000000006.
const ROUNDING_TOLERANCE_DEGREES: f64 = 1e-6;

/// Returns an error that names the coordinate that is out of range, or is not a number.
pub fn check_position(longitude: f64, latitude: f64) -> Result<(), String> {
    let coordinates = [("longitude", longitude, 180.0), ("latitude", latitude, 90.0)];
    let is_valid = |&(_, value, max): &(&str, f64, f64)| value.abs() <= max + ROUNDING_TOLERANCE_DEGREES;
    let invalid = coordinates.into_iter().find(|coordinate| !is_valid(coordinate));
    invalid.map_or(Ok(()), |(name, value, max)| Err(format!("{name} {value:?} is outside the range -{max} to {max}")))
}

/// Returns the box of connected `positions`.
///
/// An edge that spans over 180 degrees may be meant in either direction, so the box then has every longitude.
pub fn enclose_path(positions: &[Position]) -> Option<BoundingBox> {
    let find_range = |axis: usize| {
        let values = positions.iter().map(|position| position[axis]);
        values.clone().reduce(f64::min).zip(values.reduce(f64::max))
    };
    let ((west, east), (south, north)) = (find_range(0)?, find_range(1)?);
    let is_global = positions.windows(2).any(|edge| count_crossings(edge) != 0);
    let [west, east] = if is_global { [-180.0, 180.0] } else { [west, east].map(wrap_longitude) };
    BoundingBox::new(west, south.clamp(-90.0, 90.0), east, north.clamp(-90.0, 90.0)).ok()
}

/// Like [`enclose_path`]. The box of a ring around a pole reaches that pole.
pub fn enclose_ring(ring: &[Position]) -> Option<BoundingBox> {
    let [west, south, east, north] = enclose_path(ring)?.to_array();
    let pole = find_enclosed_pole(ring).unwrap_or(south);
    BoundingBox::new(west, south.min(pole), east, north.max(pole)).ok()
}

/// The result omits the widest range of longitudes that no box has, so it may cross the antimeridian.
pub fn enclose_boxes(boxes: &[BoundingBox]) -> Option<BoundingBox> {
    let south = boxes.iter().map(|bbox| bbox.to_array()[1]).reduce(f64::min)?;
    let north = boxes.iter().map(|bbox| bbox.to_array()[3]).reduce(f64::max)?;
    let mut ranges: Vec<_> = boxes.iter().flat_map(|bbox| bbox.iter_longitude_ranges()).collect();
    ranges.sort_by(|left, right| left.start().total_cmp(right.start()));
    let (mut west, mut east) = (*ranges[0].start(), ranges.iter().map(|range| *range.end()).reduce(f64::max)?);
    let (mut max_gap, mut covered_end) = (360.0 - (east - west), west);
    for range in ranges {
        if range.start() - covered_end > max_gap {
            (max_gap, west, east) = (range.start() - covered_end, *range.start(), covered_end);
        }
        covered_end = covered_end.max(*range.end());
    }
    BoundingBox::new(west, south, east, north).ok()
}

pub fn wrap_longitude(longitude: f64) -> f64 {
    if longitude.abs() <= 180.0 + ROUNDING_TOLERANCE_DEGREES {
        longitude.clamp(-180.0, 180.0)
    } else {
        (longitude + 180.0).rem_euclid(360.0) - 180.0
    }
}
