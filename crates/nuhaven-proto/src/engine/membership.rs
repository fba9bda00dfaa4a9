//! Applies and spreads roster versions. A newly revoked member may fetch the roster that revokes it, and nothing else.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IndexedRandom;

use super::{Engine, Event};
use crate::config::Limits;
use crate::flow::Allowances;
use crate::roster::{RosterError, RosterPacket, SignedRoster};
use crate::storage::Record;
use crate::types::{Class, MemberId, Now, REVOCATION_GRACE_PERIOD};
use crate::wire::{Packet, ProbeReply, RosterSummary};

const ROSTER_GOSSIP_FANOUT: usize = 16;
/// Probes and roster requests are smaller than this.
const MAX_REVOKED_REQUEST_SIZE: usize = 64;

/// The roster that revoked each member while this process ran, and the end of its grace period.
pub type Revocations = BTreeMap<MemberId, (RosterSummary, Duration)>;

impl Engine {
    /// Applies and spreads a roster. Returns the batch that makes it durable.
    pub fn apply_roster(&mut self, now: Now, roster: SignedRoster) -> Result<u64, RosterError> {
        self.set_time(now);
        if self.rosters.insert(roster.clone())? {
            self.handle_new_roster(&roster);
        }
        Ok(self.durability.log().request_sync())
    }

    pub(super) fn get_roster_summary(&self) -> RosterSummary {
        RosterSummary { version: self.rosters.current_version(), digest: self.rosters.current().digest() }
    }

    pub(super) fn handle_roster_summary(&mut self, peer: MemberId, RosterSummary { version, digest }: RosterSummary) {
        self.roster_sync.handle_digest(self.now.monotonic, peer, version, digest, &self.rosters);
    }

    pub(super) fn handle_roster_packet(&mut self, peer: MemberId, packet: RosterPacket) {
        if let Some(roster) = self.roster_sync.handle_packet(self.now.monotonic, peer, packet, &mut self.rosters) {
            self.handle_new_roster(&roster);
        }
    }

    pub(super) fn poll_roster_sync(&mut self) {
        for (peer, packet) in self.roster_sync.poll_packets(self.now.monotonic, &self.rosters) {
            self.send_packet(peer, &Packet::Roster(packet));
        }
    }

    fn handle_new_roster(&mut self, signed: &SignedRoster) {
        self.durability.log().append(Record::Roster(&signed.encode()));
        self.durability.log().request_sync();
        let (previous, roster) = (self.broadcast.roster().clone(), self.rosters.current().roster().clone());
        self.broadcast.handle_rosters(&self.rosters);
        if std::sync::Arc::ptr_eq(&previous, &roster) {
            return;
        }
        tracing::info!(version = roster.version, "applied a new roster");
        self.output.events.push(Event::RosterChanged(roster.clone()));
        self.limits = Limits::new(&self.settings, &roster);
        self.apply_limits();
        // Only a stall under this roster shows that an older one has too few members left.
        self.timers.degraded_at = self.now.monotonic;
        self.binder.remove_obsolete(&self.broadcast, self.broadcast.samples());
        self.binder.mark_all_changed();
        self.relay.set_roster(&roster, self.limits);
        self.announcer.retain_subscribers(|member| roster.get_active(member).is_some());
        self.revocations.retain(|&member, _| roster.get_active(member).is_none());
        for member in previous.active_ids().filter(|&member| roster.get_active(member).is_none()) {
            self.revocations.insert(member, (self.get_roster_summary(), self.now.monotonic + REVOCATION_GRACE_PERIOD));
            self.relay.handle_detach(member);
            self.advertise_revocation(member, self.get_roster_summary());
        }
        let voters = self.broadcast.samples().voters().sample(&mut self.rng, ROSTER_GOSSIP_FANOUT);
        self.liveness.request_probes(voters.map(|voter| voter.member));
    }

    pub(super) fn handle_revoked_packet(&mut self, peer: MemberId, class: Class, bytes: &[u8]) {
        let Some(&(revoking, expires_at)) = self.revocations.get(&peer) else { return };
        if self.now.monotonic >= expires_at
            || class != Class::Control
            || bytes.len() > MAX_REVOKED_REQUEST_SIZE
            || !self.try_charge(peer, Allowances::PACKET_COST)
        {
            return;
        }
        match Packet::decode(bytes) {
            Some(Packet::Probe(probe)) if probe.roster.version < revoking.version => {
                self.advertise_revocation(peer, revoking)
            }
            Some(Packet::Roster(
                request @ (RosterPacket::GetManifest { version } | RosterPacket::GetChunk { version, .. }),
            )) if version <= revoking.version => self.handle_roster_packet(peer, request),
            _ => {}
        }
    }

    fn advertise_revocation(&mut self, peer: MemberId, roster: RosterSummary) {
        self.send_packet(peer, &Packet::ProbeReply(ProbeReply { roster, ..ProbeReply::default() }));
    }
}
