//! A line of `POST /v1/batches`.
#![no_main]

#[expect(dead_code, reason = "only the parser is used")]
#[path = "../../crates/nuhaven-client/src/batch_lines.rs"]
mod batch_lines;

use batch_lines::BatchUpdate;

const PREFIXES: [&str; 4] = ["", r#"{"payload":""#, r#"{"bbox":["#, r#"{"priority":"urgent","bbox":""#];

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    for prefix in PREFIXES {
        if let Ok(update) = BatchUpdate::parse(&[prefix.as_bytes(), data].concat()) {
            assert_eq!(BatchUpdate::parse(&serde_json::to_vec(&update).unwrap()), Ok(update));
        }
    }
});
