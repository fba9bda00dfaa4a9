//! The attribute list of an original.
#![no_main]

use bytes::Bytes;
use nuhaven_proto::message::{Attributes, MAX_ATTRIBUTES_SIZE};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    if let Ok(attributes) = Attributes::try_from(Bytes::copy_from_slice(data)) {
        assert!(data.len() <= MAX_ATTRIBUTES_SIZE && attributes.iter().is_sorted_by(|left, right| left.0 < right.0));
        assert_eq!(Attributes::new(attributes.iter()).as_ref(), Ok(&attributes));
    }
});
