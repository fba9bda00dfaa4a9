//! Vote frames.
#![no_main]

use nuhaven_proto::wire::{Frame, TagSize};

/// The order of ready and commit steps depends on the encoding.
fn sort_steps(mut frame: Frame) -> Frame {
    frame.steps[1..].iter_mut().for_each(|steps| steps.sort_by_key(|step| (step.sender, step.value)));
    frame
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    for tag_size in [TagSize::Short, TagSize::Long] {
        if let Some(frame) = Frame::decode(data, tag_size) {
            assert_eq!(Frame::peek_position(data), Some(frame.position));
            assert_eq!(Frame::decode(&frame.encode(tag_size), tag_size).map(sort_steps), Some(sort_steps(frame)));
        }
    }
});
