//! Lets a node fetch the roster from a member that has joined or replaced its key since this node's version.
//!
//! That member names its roster version and transport key: in a rejection if this node knows its address, and otherwise in
//! an *invitation*, which answers this node's rejection. Nothing vouches for them, so a session with that key carries only
//! requests for rosters and their responses, which the authorities' signatures authenticate.

use bytes::{Buf, BufMut, Bytes};
use nuhaven_proto::roster::RosterPacket;
use nuhaven_proto::types::{Class, MemberId};
use nuhaven_proto::wire::Packet;

use crate::context::Context;
use crate::socket::Route;
use crate::wire;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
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

pub fn send_invitation(context: &mut Context, route: Route) {
    context.batch.push_datagram(route, |output| {
        wire::write_header(output, wire::INVITATION, context.identity.id);
        context.own_introduction.write_to(output);
    });
}

pub fn parse_invitation(datagram: &[u8]) -> Option<(MemberId, Introduction)> {
    wire::parse_type(datagram).filter(|&datagram_type| datagram_type == (wire::HEADER_VERSION, wire::INVITATION))?;
    Some((wire::parse_sender(datagram)?, Introduction::parse(datagram.get(wire::HEADER_SIZE..)?)?))
}

pub fn is_roster_request(class: Class, packet: &[u8]) -> bool {
    decode_roster_packet(class, packet).is_some_and(|packet| packet.get_requested_version().is_some())
}

pub fn is_roster_response(class: Class, packet: &[u8]) -> bool {
    matches!(
        decode_roster_packet(class, packet),
        Some(RosterPacket::Manifest(_) | RosterPacket::Chunk { .. } | RosterPacket::Range(_))
    )
}

fn decode_roster_packet(class: Class, packet: &[u8]) -> Option<RosterPacket> {
    match Packet::decode(packet)? {
        Packet::Roster(packet) if class == Class::Control => Some(packet),
        _ => None,
    }
}
