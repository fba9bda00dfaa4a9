//! CAP alerts.
#![no_main]

use nuhaven_formats::CAP_MEDIA_TYPE;
use nuhaven_fuzz::documents::check_documents;

const SAMPLE: &[u8] = include_bytes!("../../crates/nuhaven-formats/tests/samples/flood.cap");

libfuzzer_sys::fuzz_target!(|data: &[u8]| check_documents(data, SAMPLE, CAP_MEDIA_TYPE));
