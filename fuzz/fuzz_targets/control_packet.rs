//! Control packets.
#![no_main]

use nuhaven_proto::wire::Packet;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    if let Some(packet) = Packet::decode(data) {
        assert_eq!(Packet::decode(&packet.encode()), Some(packet));
    }
});
