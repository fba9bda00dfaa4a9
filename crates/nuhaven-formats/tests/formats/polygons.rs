//! CAP polygons at the antimeridian and around the poles.

use nuhaven_formats::GEOJSON_MEDIA_TYPE;
use serde_json::Value;

use crate::alerts::{POLYGON, parse_edited};
use crate::{derive_bbox, parse_document};

/// Longitude and latitude.
type Ring = Vec<[f64; 2]>;

/// Returns the bbox and the rings of the polygon through `positions`, whose GeoJSON must be valid.
fn convert_polygon(positions: &[[f64; 2]]) -> ([f64; 4], Vec<Ring>) {
    let text = String::from_iter(positions.iter().chain(&positions[..1]).map(|[x, y]| format!("{y},{x} ")));
    let document = parse_edited(&[(POLYGON, &format!("<polygon>{text}</polygon>"))]);
    let bbox = derive_bbox(&document).unwrap();
    let geometry = document.into_features().features.remove(0).geometry.unwrap().to_string();
    parse_document(&geometry, GEOJSON_MEDIA_TYPE);
    let mut geometry: Value = geometry.parse().unwrap();
    let coordinates = geometry["coordinates"].take();
    let polygons = if geometry["type"] == "Polygon" { Value::Array(vec![coordinates]) } else { coordinates };
    (bbox, serde_json::from_value::<Vec<Vec<Ring>>>(polygons).unwrap().concat())
}

fn compute_area(ring: &[[f64; 2]]) -> f64 {
    let edges = ring.iter().zip(ring.iter().cycle().skip(1));
    edges.map(|(start, end)| start[0] * end[1] - end[0] * start[1]).sum::<f64>() / 2.0
}

fn create_rectangle(west: f64, south: f64, east: f64, north: f64) -> Ring {
    vec![[west, south], [east, south], [east, north], [west, north]]
}

#[test]
fn box_encloses_every_reading_and_geometry_is_the_likely_one() {
    let create_cap = |latitude| Ring::from([0.0, 60.0, 120.0, 180.0, -120.0, -60.0].map(|x| [x, latitude]));
    let stepped_cap = [[180.0, 70.0], [180.0, 80.0], [-90.0, 80.0], [-90.0, 70.0], [45.0, 70.0]];
    let cut_band = [[-180.0, 20.0], [0.0, 20.0], [180.0, 20.0], [180.0, 30.0], [-180.0, 30.0]];
    let comb = [[170, 0], [-170, 1], [-170, 2], [175, 2], [175, 3], [-170, 3], [-170, 4], [170, 5]];
    for (ring, expected_bbox, expected_areas) in [
        (create_rectangle(10.0, 50.0, 11.0, 51.0), [10.0, 50.0, 11.0, 51.0], vec![1.0]),
        (create_rectangle(-180.0, -80.0, 179.5, 80.0), [-180.0, -80.0, 180.0, 80.0], vec![359.5 * 160.0]),
        (create_rectangle(-179.5, -80.0, 179.5, 80.0), [-180.0, -80.0, 180.0, 80.0], vec![359.0 * 160.0]),
        (create_rectangle(-180.0, 60.0, 180.0, 90.0), [-180.0, 60.0, 180.0, 90.0], vec![360.0 * 30.0]),
        (create_rectangle(178.0, -18.0, -177.0, -16.0), [-180.0, -18.0, 180.0, -16.0], vec![4.0, 6.0]),
        // An edge on the antimeridian may have either sign.
        (create_rectangle(180.0, -19.0, -178.0, -16.0), [-180.0, -19.0, 180.0, -16.0], vec![6.0]),
        (create_rectangle(177.0, -19.0, -180.0, -16.0), [-180.0, -19.0, 180.0, -16.0], vec![9.0]),
        (stepped_cap.into(), [-180.0, 70.0, 180.0, 90.0], vec![270.0 * 20.0 + 90.0 * 10.0]),
        (cut_band.into(), [-180.0, 20.0, 180.0, 30.0], vec![360.0 * 10.0]),
        (create_cap(70.0), [-180.0, 70.0, 180.0, 90.0], vec![360.0 * 20.0]),
        (create_cap(-60.0), [-180.0, -90.0, 180.0, -60.0], vec![360.0 * 30.0]),
        ([-180.0, -60.0, 60.0, 180.0].map(|x| [x, 70.0]).into(), [-180.0, 70.0, 180.0, 90.0], vec![360.0 * 20.0]),
        (comb.map(|position| position.map(f64::from)).into(), [170.0, 0.0, -170.0, 5.0], vec![12.5, 12.5, 40.0]),
        (vec![[170.0, 0.0], [-180.0, 5.0], [170.0, 10.0]], [170.0, 0.0, -180.0, 10.0], vec![50.0]),
    ] {
        for start in 0..2 * ring.len() {
            let mut ring = Vec::from_iter(ring.iter().copied().cycle().skip(start).take(ring.len()));
            if start >= ring.len() {
                ring.reverse();
            }
            let (bbox, rings) = convert_polygon(&ring);
            let mut areas = Vec::from_iter(rings.iter().map(|ring| compute_area(ring)));
            areas.sort_by(f64::total_cmp);
            assert_eq!((bbox, &areas), (expected_bbox, &expected_areas), "{ring:?} became {rings:?}");
        }
    }
}

/// The positions are those of a grid, so that many lie on the antimeridian or on each other.
#[test]
fn every_quadrilateral_becomes_valid_geojson_inside_its_box() {
    let longitudes = [-180.0, -170.0, -60.0, 60.0, 170.0, 180.0];
    let positions = Vec::from_iter(longitudes.into_iter().flat_map(|x| [[x, -10.0], [x, 70.0]]));
    for index in 0..positions.len().pow(4) {
        let ring = [0, 1, 2, 3].map(|digit| positions[index / positions.len().pow(digit) % positions.len()]);
        let ([west, south, east, north], rings) = convert_polygon(&ring);
        for [x, y] in rings.concat().into_iter().chain(ring) {
            let contains = |x: f64| if west <= east { (west..=east).contains(&x) } else { x >= west || x <= east };
            let has_longitude = contains(x) || (x.abs() == 180.0 && contains(-x));
            assert!(has_longitude && (south..=north).contains(&y), "{ring:?} became {rings:?}");
        }
    }
}
