//! Vote frames.
#![no_main]

use nuhaven_proto::wire::{VoteFrame, encode_names};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let (mut expected_names, mut names) = (Vec::new(), Vec::new());
    if let Some(frame) = VoteFrame::decode(data, &mut expected_names) {
        let encoded = VoteFrame { names: &encode_names(expected_names.iter().copied()), ..frame }.encode();
        assert!(VoteFrame::decode(&encoded, &mut names).is_some());
        assert_eq!(names, expected_names);
    }
});
