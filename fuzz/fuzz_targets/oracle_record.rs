//! The oracle's record format: a valid record with edits. Whatever it accepts must be judged without a panic.
#![no_main]

use nuhaven_oracle::{RecordParser, check_history};

const RECORD: &str = r#"{"start": 100, "end": 200, "node_count": 2, "downlink_speed": 1000, "is_pruning": true, "publish_limit": 7, "first_roster": ["HEX", "HEX"], "events": [[110, {"suspend": [0]}], [111, {"lose_disk": 0}], [112, {"resume": [0]}], [113, {"sign_roster": ["HEX", null]}], [114, {"apply_roster": 0}], [115, {"cut_links": [[0, 1]]}]]}
{"exchange": {"node": 0, "key": "a", "size": 3, "links": [], "start": 101, "end": 102, "response": {"saved": "HEX"}}}
{"delivery": {"reader": {"node": 0}, "time": 101, "id": "HEX", "sender": 0, "prev": null, "origin_seq": 1125899906842624, "links": [], "timestamp_micros": 0, "size": 3, "key": "a", "signature": "HEXHEX"}}
{"open_log": {"node": 0, "time": 112}}
{"gap": {"reader": {"node": 1}, "time": 120, "sender": 0, "first_seq": 1125899906842624, "last_seq": 1125899906842624, "is_pruned_prefix": false}}
{"gap": {"reader": {"subscriber": 0}, "time": 120, "sender": 0, "first_seq": 0, "last_seq": 1, "is_pruned_prefix": false}}
{"stream": {"subscriber": 0, "node": 0, "start": 120, "end": 121, "outcome": "pruned"}}
{"oldest_retained": {"node": 0, "time": 105, "id": "HEX"}}"#;

libfuzzer_sys::fuzz_target!(|edits: Vec<(u16, u8)>| {
    let mut bytes = RECORD.replace("HEX", &"1".repeat(64)).into_bytes();
    let size = bytes.len();
    edits.into_iter().for_each(|(offset, byte)| bytes[usize::from(offset) % size] = byte);
    let text = String::from_utf8_lossy(&bytes);
    let mut lines = text.lines();
    let Ok(mut parser) = RecordParser::new(lines.next().unwrap_or_default()) else { return };
    lines.for_each(|line| drop(parser.add_line(line)));
    if let Ok((schedule, history)) = parser.finish() {
        check_history(&schedule, &history);
    }
});
