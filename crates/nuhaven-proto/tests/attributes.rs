//! The values of the signed attributes, and the filters on them.

use nuhaven_proto::message::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn parse_bbox(text: &str) -> BoundingBox {
    text.parse().unwrap()
}

#[test]
fn values_have_their_documented_encoding() {
    let values = AttributeValues {
        subject: Some("road/9"),
        cancel: true,
        expires_micros: Some(0x0102),
        priority: Priority::Urgent,
        bbox: Some(parse_bbox("2, -0, -2, 1")),
        file_name: Some("é"),
        payload_encoding: Some(PayloadEncoding::Gzip),
    };
    let attributes = values.encode().unwrap();
    let expected = "010600726f61642f39 020000 0308000201000000000000 04010002 \
        052000 0000000000000040 0000000000000000 00000000000000c0 000000000000f03f 060200c3a9 07010001";
    assert_eq!(hex::encode(attributes.as_bytes()), expected.replace(' ', ""));
    assert_eq!(attributes.decode(), values);
    assert_eq!(AttributeValues::default().encode(), Ok(Attributes::default()));
}

#[test]
fn invalid_signed_value_reads_as_absent_and_leaves_the_others() {
    let encode_bbox = |degrees: [f64; 4]| degrees.map(f64::to_le_bytes).as_flattened().to_vec();
    for (kind, value) in [
        (1, Vec::new()),
        (1, vec![b'a'; 201]),
        (1, vec![0xff]),
        (1, "a\u{9b}2J".into()),
        (2, Vec::new()),
        (3, vec![0; 7]),
        (4, vec![3]),
        (4, vec![2, 2]),
        (5, vec![0; 33]),
        (5, encode_bbox([f64::NAN, 0.0, 0.0, 0.0])),
        (5, encode_bbox([0.0, 1.0, 0.0, 0.0])),
        (5, encode_bbox([0.0, 0.0, f64::INFINITY, 0.0])),
        (6, b"a\r\nb".to_vec()),
        (6, vec![b'a'; 256]),
        (0, vec![1]),
    ] {
        let attributes = Attributes::new([(kind, &value[..]), (7, &[1])]).unwrap();
        let expected = AttributeValues { payload_encoding: Some(PayloadEncoding::Gzip), ..AttributeValues::default() };
        assert_eq!(attributes.decode(), expected, "{kind} {value:?}");
    }
    assert_eq!(Attributes::new([(7, &[2][..])]).unwrap().decode(), AttributeValues::default());
}

#[test]
fn asterisk_stands_for_any_text() {
    for (pattern, matching, other) in [
        ("road/9", "road/9", "road/90"),
        ("road/*", "road/9/north", "road"),
        ("road/9*", "road/9", "Road/9"),
        ("*/9", "road/9", "road/9/north"),
        ("ab*ba", "abba", "aba"),
        ("a*b*c*d", "acbbcd", "acbd"),
    ] {
        assert!(matches_subject(pattern, matching) && !matches_subject(pattern, other), "{pattern}");
    }
}

#[test]
fn boxes_intersect_at_edges_and_across_the_antimeridian() {
    for (first, second, expected) in [
        ("0,0,1,1", "1,1,2,2", true),
        ("0,0,1,1", "0,1.001,1,2", false),
        ("0,-1,10,1", "4,-5,5,5", true),
        ("170,0,-170,1", "-175,0,-174,1", true),
        ("170,0,-170,1", "179,0,-179,1", true),
        ("170,0,-170,1", "-169,0,169,1", false),
        ("170,0,180,1", "-180,0,-170,1", true),
    ] {
        let (first, second) = (parse_bbox(first), parse_bbox(second));
        assert_eq!([first.intersects(&second), second.intersects(&first)], [expected; 2], "{first} {second}");
    }
}

/// The reference is the angle between unit vectors, to points along the edges.
#[test]
fn circle_reaches_a_box_at_the_distance_of_its_nearest_point() {
    const STEP_COUNT: u32 = 2000;
    let to_vector = |latitude: f64, longitude: f64| {
        let (latitude, longitude) = (latitude.to_radians(), longitude.to_radians());
        [latitude.cos() * longitude.cos(), latitude.cos() * longitude.sin(), latitude.sin()]
    };
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for _ in 0..300 {
        let [latitude, first_latitude, second_latitude] = [(); 3].map(|()| rng.random_range(-90.0..90.0_f64));
        let [longitude, west, east] = [(); 3].map(|()| rng.random_range(-180.0..180.0_f64));
        let (south, north) = (first_latitude.min(second_latitude), first_latitude.max(second_latitude));
        let (bbox, width) = (BoundingBox::new(west, south, east, north).unwrap(), (east - west).rem_euclid(360.0));
        let points = (0..=STEP_COUNT).map(|step| f64::from(step) / f64::from(STEP_COUNT)).flat_map(|fraction| {
            let (y, x) = (south + fraction * (north - south), west + fraction * width);
            [to_vector(y, west), to_vector(y, east), to_vector(south, x), to_vector(north, x)]
        });
        let center = to_vector(latitude, longitude);
        let cosine = points.map(|point| (0..3).map(|axis| point[axis] * center[axis]).sum()).fold(-1.0, f64::max);
        let is_inside = (south..=north).contains(&latitude) && (longitude - west).rem_euclid(360.0) <= width;
        let meters = if is_inside { 0.0 } else { 6_371_008.8 * cosine.acos() };
        let create_circle = |radius_meters| Circle::new(latitude, longitude, radius_meters);
        let circle = create_circle(meters * 1.000_001).unwrap();
        assert!(circle.intersects(&bbox) && circle.compute_bounding_box().intersects(&bbox), "{circle} {bbox}");
        // Half a step is at most 10 km.
        assert!(!create_circle(meters - 10_100.0).is_ok_and(|circle| circle.intersects(&bbox)), "{circle} {bbox}");
    }
}
