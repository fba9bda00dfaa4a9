//! Lets a newly revoked member fetch the roster that revokes it, and nothing else.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Engine, PACKET_WORK};
use crate::roster::{Roster, RosterPacket};
use crate::types::{Class, MemberId, REVOCATION_GRACE_PERIOD, Transmit};
use crate::wire::{Packet, ProbeReply};

/// Probes and roster requests are smaller than this.
const MAX_REQUEST_SIZE: usize = 64;

/// The roster version that revoked each member while this process ran, and the end of its grace period.
pub type Revocations = BTreeMap<MemberId, (u16, Duration)>;

impl Engine {
    /// Advertises the current roster to the members that it revokes.
    pub(super) fn notify_revoked_members(&mut self, previous: &Roster) {
        self.revocations.retain(|&member, _| self.roster.get_active(member).is_none());
        for member in previous.active_ids() {
            if member != self.member_id && self.roster.get_active(member).is_none() {
                self.revocations.insert(member, (self.roster.version, self.now + REVOCATION_GRACE_PERIOD));
                self.advertise_revocation(member, self.roster.version);
            }
        }
    }

    pub(super) fn handle_revoked_packet(&mut self, peer: MemberId, class: Class, bytes: &[u8]) {
        let Some(&(revoking_version, expires_at)) = self.revocations.get(&peer) else { return };
        if self.now >= expires_at
            || class != Class::Control
            || bytes.len() > MAX_REQUEST_SIZE
            || !self.try_charge_work(peer, PACKET_WORK)
        {
            return;
        }
        match Packet::decode(bytes) {
            Some(Packet::Probe(probe)) if probe.roster_version < revoking_version => {
                self.advertise_revocation(peer, revoking_version);
            }
            Some(Packet::Roster(
                request @ (RosterPacket::GetManifest { version } | RosterPacket::GetChunk { version, .. }),
            )) if version <= revoking_version => self.handle_roster_packet(peer, request),
            _ => {}
        }
    }

    fn advertise_revocation(&mut self, peer: MemberId, roster_version: u16) {
        let reply = ProbeReply { roster_version, frontier_digest: None, evidence_digest: 0, latest_header: None };
        self.send_roster_packet(peer, &Packet::ProbeReply(reply));
    }

    /// Unlike [`Self::send_packet`], this also sends to a revoked member.
    pub(super) fn send_roster_packet(&mut self, peer: MemberId, packet: &Packet) {
        let bytes = packet.encode();
        self.peers.record_upload(bytes.len());
        self.output.transmits.push(Transmit { peer, class: Class::Control, bytes });
    }
}
