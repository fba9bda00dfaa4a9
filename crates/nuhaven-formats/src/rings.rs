//! Polygons as RFC 7946 wants them: cut at the antimeridian, with counterclockwise exterior rings.

use geojson::{Geometry, GeometryValue, Position};
use nuhaven_proto::message::BoundingBox;

/// Returns the turns that an edge adds to a longitude if it takes the shorter direction: 1 if it crosses the
/// antimeridian eastward, -1 if westward, and otherwise 0.
pub fn count_crossings(edge: &[Position]) -> i32 {
    let step = edge[1][0] - edge[0][0];
    if step.abs() > 180.0 { -step.signum() as i32 } else { 0 }
}

/// Returns the signed length of an edge in degrees of longitude, in the shorter direction.
pub fn compute_step(edge: &[Position]) -> f64 {
    edge[1][0] - edge[0][0] + 360.0 * f64::from(count_crossings(edge))
}

/// Returns whether `ring` runs along both sides of the antimeridian, which shows that its author has cut it there.
fn is_cut(ring: &[Position]) -> bool {
    let is_meridional = |edge: &&[Position]| edge[0][0] == edge[1][0] && edge[0][1] != edge[1][1];
    [-1.0, 1.0].iter().all(|sign| ring.windows(2).filter(is_meridional).any(|edge| edge[0][0] * sign >= 180.0))
}

/// Returns the latitude of the nearer pole if `ring` circles the Earth and is not cut.
pub fn find_enclosed_pole(ring: &[Position]) -> Option<f64> {
    let turn_count: i32 = ring.windows(2).map(count_crossings).sum();
    let latitude_sum: f64 = ring.windows(2).map(|edge| compute_step(edge) * (edge[0][1] + edge[1][1])).sum();
    (turn_count != 0 && !is_cut(ring)).then(|| 90f64.copysign(latitude_sum * f64::from(turn_count)))
}

/// Converts a closed ring whose edges take the shorter direction. It may circle the Earth once, around `pole`.
pub fn cut_ring(ring: &[Position], pole: Option<f64>) -> Geometry {
    // Each path ends on the antimeridian, and the next one starts on its other side.
    let (mut paths, mut path) = (Vec::<Vec<Position>>::new(), Vec::new());
    for edge in ring.windows(2) {
        path.push(edge[0].clone());
        let longitude = 180.0 * f64::from(count_crossings(edge));
        if longitude != 0.0 {
            let fraction = Some((longitude - edge[0][0]) / compute_step(edge)).filter(|value| value.is_finite());
            let latitude = edge[0][1] + fraction.unwrap_or(0.0).clamp(0.0, 1.0) * (edge[1][1] - edge[0][1]);
            path.push([longitude, latitude].into());
            paths.push(std::mem::replace(&mut path, vec![[-longitude, latitude].into()]));
        }
    }
    let Some(first_path) = paths.first_mut() else { return create_polygons(vec![ring.to_vec()]) };
    first_path.splice(..0, path);
    if let Some(pole) = pole {
        let longitude = 180f64.copysign(ring.windows(2).map(count_crossings).sum::<i32>().into());
        paths.push(vec![[longitude, pole].into(), [-longitude, pole].into()]);
    }
    let mut rings = join_paths(paths);
    rings.iter_mut().for_each(Vec::dedup);
    rings.retain(|ring| ring.len() > 3 && compute_area(ring) != 0.0);
    if rings.is_empty() { create_polygons(vec![ring.to_vec()]) } else { create_polygons(rings) }
}

/// On each side of the antimeridian, the interior lies between the nth end and the nth start of a path, by latitude.
fn join_paths(mut paths: Vec<Vec<Position>>) -> Vec<Vec<Position>> {
    let sort_indexes = |select: fn(&[Position]) -> &Position| {
        let mut indexes = Vec::from_iter(0..paths.len());
        indexes.sort_by(|&left, &right| {
            let (left, right) = (select(&paths[left]), select(&paths[right]));
            left[0].total_cmp(&right[0]).then(left[1].total_cmp(&right[1]))
        });
        indexes
    };
    let mut successors = vec![0; paths.len()];
    let pairs = sort_indexes(|path| &path[path.len() - 1]).into_iter().zip(sort_indexes(|path| &path[0]));
    pairs.for_each(|(index, successor)| successors[index] = successor);
    let mut rings = Vec::new();
    for mut index in 0..paths.len() {
        let mut ring = Vec::new();
        while !paths[index].is_empty() {
            ring.append(&mut paths[index]);
            index = successors[index];
        }
        ring.extend(ring.first().cloned());
        rings.push(ring);
    }
    rings
}

/// Each ring becomes one polygon.
pub fn create_polygons(rings: Vec<Vec<Position>>) -> Geometry {
    let mut polygons = Vec::from_iter(rings.into_iter().map(|ring| vec![ring]));
    let mut geometry = Geometry::new(match polygons.len() {
        1 => GeometryValue::Polygon { coordinates: polygons.remove(0) },
        _ => GeometryValue::MultiPolygon { coordinates: polygons },
    });
    orient_rings(&mut geometry);
    geometry
}

/// Makes exterior rings counterclockwise, and holes clockwise.
pub fn orient_rings(geometry: &mut Geometry) {
    let orient_polygon = |rings: &mut Vec<Vec<Position>>| {
        for (index, ring) in rings.iter_mut().enumerate() {
            if compute_area(ring) * if index == 0 { 1.0 } else { -1.0 } < 0.0 {
                ring.reverse();
            }
        }
    };
    match &mut geometry.value {
        GeometryValue::Polygon { coordinates } => orient_polygon(coordinates),
        GeometryValue::MultiPolygon { coordinates } => coordinates.iter_mut().for_each(orient_polygon),
        GeometryValue::GeometryCollection { geometries } => geometries.iter_mut().for_each(orient_rings),
        _ => {}
    }
}

/// Returns twice the area in square degrees, positive if `ring` is counterclockwise.
fn compute_area(ring: &[Position]) -> f64 {
    ring.windows(2).map(|edge| (edge[0][0] - edge[1][0]) * (edge[0][1] + edge[1][1] - 2.0 * ring[0][1])).sum()
}

/// A box across the antimeridian has two parts.
pub fn convert_bbox(bbox: BoundingBox) -> Geometry {
    let [west, south, east, north] = bbox.to_array();
    let ranges = bbox.iter_longitude_ranges().map(|range| range.into_inner());
    match (west == east, south == north) {
        (true, true) => Geometry::new_point([west, south]),
        (false, false) => {
            let create_ring =
                |(west, east)| [[west, south], [east, south], [east, north], [west, north], [west, south]];
            create_polygons(ranges.map(|range| create_ring(range).map(Position::from).into()).collect())
        }
        _ if west <= east => Geometry::new_line_string([[west, south], [east, north]]),
        _ => Geometry::new_multi_line_string(ranges.map(|(west, east)| [[west, south], [east, north]])),
    }
}
