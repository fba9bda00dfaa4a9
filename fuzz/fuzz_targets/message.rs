//! Originals, carriers and their headers, as peers and the log supply them.
#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| nuhaven_fuzz::check_encoding(bytes::Bytes::copy_from_slice(data)));
