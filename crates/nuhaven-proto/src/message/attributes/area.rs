//! Areas on a spherical Earth, in degrees of WGS 84 longitude and latitude.

use std::{fmt, ops::RangeInclusive, str::FromStr};

use serde::{Deserialize, Serialize};

use super::AttributeError;

/// The mean radius. Distances differ from those on the ellipsoid by at most 0.6%.
const EARTH_RADIUS_METERS: f64 = 6_371_008.8;
/// Exceeds the rounding error of a distance, even near the antipode, where it is greatest.
const MARGIN_METERS: f64 = 1.0;

/// A closed area between two meridians and two parallels. It crosses the antimeridian if `west` exceeds `east`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "[f64; 4]", into = "[f64; 4]")]
pub struct BoundingBox {
    west: f64,
    south: f64,
    east: f64,
    north: f64,
}

/// No coordinate is NaN.
impl Eq for BoundingBox {}

impl BoundingBox {
    pub fn new(west: f64, south: f64, east: f64, north: f64) -> Result<Self, AttributeError> {
        let (west, south) = (check_range("west", west, -180.0, 180.0)?, check_range("south", south, -90.0, 90.0)?);
        let (east, north) = (check_range("east", east, -180.0, 180.0)?, check_range("north", north, -90.0, 90.0)?);
        if south > north {
            return Err(AttributeError::LatitudeOrder { south, north });
        }
        Ok(Self { west, south, east, north })
    }

    /// West, south, east and north.
    pub fn to_array(self) -> [f64; 4] {
        [self.west, self.south, self.east, self.north]
    }

    /// The longitudes on each side of the antimeridian.
    pub fn iter_longitude_ranges(self) -> impl Iterator<Item = RangeInclusive<f64>> {
        let Self { west, east, .. } = self;
        let ranges = if west <= east { [Some(west..=east), None] } else { [Some(west..=180.0), Some(-180.0..=east)] };
        ranges.into_iter().flatten()
    }

    /// A shared edge or corner counts.
    pub fn intersects(&self, other: &Self) -> bool {
        self.south <= other.north
            && other.south <= self.north
            && (self.contains_longitude(other.west) || other.contains_longitude(self.west))
    }

    pub fn contains(&self, other: &Self) -> bool {
        let contains_range = |inner: RangeInclusive<f64>| {
            self.iter_longitude_ranges().any(|outer| outer.contains(inner.start()) && outer.contains(inner.end()))
        };
        self.south <= other.south && other.north <= self.north && other.iter_longitude_ranges().all(contains_range)
    }

    fn contains_longitude(&self, longitude: f64) -> bool {
        let alias = if longitude.abs() == 180.0 { -longitude } else { longitude };
        self.iter_longitude_ranges().any(|range| range.contains(&longitude) || range.contains(&alias))
    }
}

impl TryFrom<[f64; 4]> for BoundingBox {
    type Error = AttributeError;

    fn try_from([west, south, east, north]: [f64; 4]) -> Result<Self, AttributeError> {
        Self::new(west, south, east, north)
    }
}

impl From<BoundingBox> for [f64; 4] {
    fn from(bbox: BoundingBox) -> Self {
        bbox.to_array()
    }
}

impl FromStr for BoundingBox {
    type Err = AttributeError;

    fn from_str(text: &str) -> Result<Self, AttributeError> {
        parse_numbers(text).ok_or(AttributeError::Syntax("four numbers in degrees: WEST,SOUTH,EAST,NORTH"))?.try_into()
    }
}

impl fmt::Display for BoundingBox {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{},{},{},{}", self.west, self.south, self.east, self.north)
    }
}

/// The points within a great-circle distance of a center.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "[f64; 3]", into = "[f64; 3]")]
pub struct Circle {
    latitude: f64,
    longitude: f64,
    radius_meters: f64,
}

/// No field is NaN.
impl Eq for Circle {}

impl Circle {
    pub fn new(latitude: f64, longitude: f64, radius_meters: f64) -> Result<Self, AttributeError> {
        Ok(Self {
            latitude: check_range("latitude", latitude, -90.0, 90.0)?,
            longitude: check_range("longitude", longitude, -180.0, 180.0)?,
            radius_meters: check_range("meters", radius_meters, 0.0, f64::INFINITY)?,
        })
    }

    pub fn intersects(&self, bbox: &BoundingBox) -> bool {
        let is_near = |latitude, longitude| self.compute_distance_meters(latitude, longitude) <= self.radius_meters;
        let is_near_parallel = is_near(self.latitude.clamp(bbox.south, bbox.north), self.longitude);
        if !is_near_parallel || bbox.contains_longitude(self.longitude) {
            return is_near_parallel;
        }
        // The nearest point of an edge is a corner, or the nearest point of the edge's great circle.
        [bbox.west, bbox.east].into_iter().any(|longitude| {
            let (sine, cosine) = self.latitude.to_radians().sin_cos();
            let nearest = sine.atan2(cosine * (longitude - self.longitude).to_radians().cos()).to_degrees();
            let latitudes = [nearest.clamp(bbox.south, bbox.north), bbox.south, bbox.north];
            latitudes.into_iter().any(|latitude| is_near(latitude, longitude))
        })
    }

    pub fn contains(&self, other: &Self) -> bool {
        self.compute_distance_meters(other.latitude, other.longitude) + other.radius_meters <= self.radius_meters
    }

    /// Returns a box that intersects every box that this circle intersects.
    pub fn compute_bounding_box(&self) -> BoundingBox {
        let angle = (self.radius_meters + MARGIN_METERS) / EARTH_RADIUS_METERS;
        let (south, north) = (self.latitude - angle.to_degrees(), self.latitude + angle.to_degrees());
        if south <= -90.0 || north >= 90.0 {
            return BoundingBox { west: -180.0, south: south.max(-90.0), east: 180.0, north: north.min(90.0) };
        }
        let half_width = (angle.sin() / self.latitude.to_radians().cos()).min(1.0).asin().to_degrees();
        let [west, east] =
            [-half_width, half_width].map(|offset| (self.longitude + offset + 180.0).rem_euclid(360.0) - 180.0);
        BoundingBox { west, south, east, north }
    }

    /// The haversine formula.
    fn compute_distance_meters(&self, latitude: f64, longitude: f64) -> f64 {
        let compute_haversine = |degrees: f64| (degrees.to_radians() / 2.0).sin().powi(2);
        let cosine_product = self.latitude.to_radians().cos() * latitude.to_radians().cos();
        let haversine = compute_haversine(latitude - self.latitude)
            + cosine_product * compute_haversine(longitude - self.longitude);
        2.0 * EARTH_RADIUS_METERS * haversine.sqrt().min(1.0).asin()
    }
}

impl TryFrom<[f64; 3]> for Circle {
    type Error = AttributeError;

    fn try_from([latitude, longitude, radius_meters]: [f64; 3]) -> Result<Self, AttributeError> {
        Self::new(latitude, longitude, radius_meters)
    }
}

impl From<Circle> for [f64; 3] {
    fn from(circle: Circle) -> Self {
        [circle.latitude, circle.longitude, circle.radius_meters]
    }
}

impl FromStr for Circle {
    type Err = AttributeError;

    fn from_str(text: &str) -> Result<Self, AttributeError> {
        parse_numbers(text).ok_or(AttributeError::Syntax("three numbers: LATITUDE,LONGITUDE,METERS"))?.try_into()
    }
}

impl fmt::Display for Circle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{},{},{}", self.latitude, self.longitude, self.radius_meters)
    }
}

/// Returns `value`, with a negative zero made positive, so that equal values have equal bits.
fn check_range(name: &'static str, value: f64, min: f64, max: f64) -> Result<f64, AttributeError> {
    let is_valid = value.is_finite() && (min..=max).contains(&value);
    is_valid.then_some(value + 0.0).ok_or(AttributeError::Range { name, value, min, max })
}

fn parse_numbers<const COUNT: usize>(text: &str) -> Option<[f64; COUNT]> {
    text.split(',').map(|number| number.trim().parse().ok()).collect::<Option<Vec<f64>>>()?.try_into().ok()
}
