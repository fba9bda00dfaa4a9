//! Vote frames.
#![no_main]

use nuhaven_proto::wire::{Frame, TagSize};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    for tag_size in [TagSize::Short, TagSize::Long] {
        if let Some(frame) = Frame::decode(data, tag_size) {
            assert_eq!(Frame::peek_position(data), Some(frame.position));
            assert_eq!(Frame::decode(&frame.encode(tag_size), tag_size), Some(frame));
        }
    }
});
