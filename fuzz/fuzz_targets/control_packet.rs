//! Control packets, those of the fence, of the queries for stability and of receipts included.
#![no_main]

use nuhaven_fuzz::ROSTERS;
use nuhaven_proto::types::MemberId;
use nuhaven_proto::wire::{FencePacket, MAX_REPLY_SLOTS, MAX_STABILITY_SLOTS, Packet};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Some(packet) = Packet::decode(data) else { return };
    assert_eq!(Packet::decode(&packet.encode()).as_ref(), Some(&packet));
    match packet {
        Packet::Fence(packet) => match *packet {
            FencePacket::Request(signed) | FencePacket::Refusal(signed) => {
                let roster = ROSTERS.current().roster();
                assert!(!signed.is_valid(roster.federation, MemberId(0), roster.members[0].keys.signing));
            }
            FencePacket::Reply(reply) => assert!(reply.slots.len() <= MAX_REPLY_SLOTS),
        },
        Packet::StabilityQuery(slots) => assert!(slots.len() <= MAX_STABILITY_SLOTS),
        Packet::StabilityReports(reports) => assert!(reports.len() <= MAX_STABILITY_SLOTS),
        Packet::Unknown => {
            let kind_size = data.iter().position(|byte| byte & 0x80 == 0).unwrap() + 1;
            assert_eq!(Packet::decode(&data[..kind_size]), Some(Packet::Unknown));
        }
        _ => {}
    }
});
