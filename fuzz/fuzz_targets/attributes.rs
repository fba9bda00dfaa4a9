//! The attribute list of an original.
#![no_main]

use bytes::Bytes;
use nuhaven_proto::message::{Attributes, BoundingBox, Circle, MAX_ATTRIBUTES_SIZE, matches_subject};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    if let Ok(attributes) = Attributes::try_from(Bytes::copy_from_slice(data)) {
        assert!(data.len() <= MAX_ATTRIBUTES_SIZE && attributes.iter().is_sorted_by(|left, right| left.0 < right.0));
        assert_eq!(Attributes::new(attributes.iter()).as_ref(), Ok(&attributes));
        let values = attributes.decode();
        assert_eq!(values.encode().expect("decoded values are valid").decode(), values);
        assert!(values.subject.is_none_or(|subject| matches_subject(subject, subject)));
    }
    if let Some((bbox, circle)) = str::from_utf8(data).ok().and_then(|text| text.split_once(';'))
        && let (Ok(bbox), Ok(circle)) = (bbox.parse::<BoundingBox>(), circle.parse::<Circle>())
    {
        assert_eq!((bbox.to_string().parse(), circle.to_string().parse()), (Ok(bbox), Ok(circle)));
        assert!(bbox.intersects(&bbox) && bbox.contains(&bbox));
        assert!(!circle.intersects(&bbox) || circle.compute_bounding_box().intersects(&bbox));
    }
});
