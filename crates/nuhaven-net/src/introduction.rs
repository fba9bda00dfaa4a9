//! Lets a node fetch the roster from a member that has replaced its key since this node's version.
//!
//! That member's rejection names its roster version and transport key. Nothing vouches for them, so a session with that
//! key carries only requests for rosters and their responses, which the authorities' signatures authenticate.

use bytes::{Buf, BufMut, Bytes};
use nuhaven_proto::roster::RosterPacket;
use nuhaven_proto::types::Class;
use nuhaven_proto::wire::Packet;

#[derive(Clone, Copy, Default)]
pub struct Introduction {
    pub roster_version: u16,
    pub transport_key: [u8; 32],
}

impl Introduction {
    pub fn write_to(&self, output: &mut Vec<u8>) {
        output.put_u16_le(self.roster_version);
        output.put_slice(&self.transport_key);
    }

    pub fn parse(mut bytes: &[u8]) -> Option<Self> {
        Some(Self { roster_version: bytes.try_get_u16_le().ok()?, transport_key: bytes.try_into().ok()? })
    }

    /// Returns the packet that makes the engine request the introduced version.
    pub fn create_advertisement(&self) -> Bytes {
        Packet::Roster(RosterPacket::Advertisement { version: self.roster_version }).encode()
    }
}

pub fn is_roster_request(class: Class, packet: &[u8]) -> bool {
    matches!(
        decode_roster_packet(class, packet),
        Some(RosterPacket::GetManifest { .. } | RosterPacket::GetChunk { .. })
    )
}

pub fn is_roster_response(class: Class, packet: &[u8]) -> bool {
    matches!(decode_roster_packet(class, packet), Some(RosterPacket::Manifest(_) | RosterPacket::Chunk { .. }))
}

fn decode_roster_packet(class: Class, packet: &[u8]) -> Option<RosterPacket> {
    match Packet::decode(packet)? {
        Packet::Roster(packet) if class == Class::Control => Some(packet),
        _ => None,
    }
}
