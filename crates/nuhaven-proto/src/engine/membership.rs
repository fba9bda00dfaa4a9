//! Roster versions, and the samples that are in use for them.

use std::collections::BTreeSet;

use rand::seq::IndexedRandom;

use super::relay::Relay;
use super::{Engine, Event};
use crate::params::Thresholds;
use crate::roster::{RosterError, RosterPacket, SignedRoster};
use crate::sample::Sample;
use crate::storage::Record;
use crate::topology::Topology;
use crate::types::{MemberId, Now, Slot};
use crate::wire::Packet;

const ROSTER_GOSSIP_FANOUT: usize = 16;
/// While this many old samples are in use, only a signed header puts another one in use.
const MAX_CLAIMED_SAMPLES: usize = 4;

impl Engine {
    /// Applies and spreads a roster. Returns the batch that makes it durable.
    pub fn apply_roster(&mut self, now: Now, roster: SignedRoster) -> Result<u64, RosterError> {
        self.set_time(now);
        if self.rosters.insert(roster.clone())? {
            self.handle_new_roster(&roster);
        }
        Ok(self.commits.request_batch())
    }

    pub(super) fn thresholds(&self) -> Thresholds {
        self.sample.thresholds
    }

    /// Returns the key that signs `slot`, if the slot's roster is known and lists its sender as active.
    pub(super) fn get_signing_key(&self, slot: Slot) -> Option<[u8; 32]> {
        let version = slot.seq.roster_version();
        let roster = if version == self.roster.version { &self.roster } else { self.rosters.get(version)? };
        roster.get_active(slot.sender).map(|member| member.keys.signing)
    }

    /// Returns whether a later roster has retired the key that signs `slot`. The echo votes for such a slot are
    /// discarded, so it must get no echo even if the authorities list the key again.
    pub(super) fn was_key_retired(&self, slot: Slot) -> bool {
        let mut later =
            (slot.seq.roster_version() + 1..self.roster.version).filter_map(|version| self.rosters.get(version));
        later.any(|roster| {
            roster.get_active(slot.sender).map(|member| member.keys.signing) != self.get_signing_key(slot)
        })
    }

    /// Returns the sample of a slot that has a table entry.
    pub(super) fn get_slot_sample(&self, slot: Slot) -> &Sample {
        let version = slot.seq.roster_version();
        if version == self.roster.version { &self.sample } else { &self.old_samples[&version] }
    }

    pub(super) fn get_slot_thresholds(&self, slot: Slot) -> Thresholds {
        self.get_slot_sample(slot).thresholds
    }

    /// Returns whether an unsigned claim may create a table entry in `slot`.
    pub(super) fn can_claim_sample(&self, slot: Slot) -> bool {
        let version = slot.seq.roster_version();
        version >= self.roster.version
            || self.old_samples.len() < MAX_CLAIMED_SAMPLES
            || self.old_samples.contains_key(&version)
    }

    /// Puts the sample of a known roster version in use, and returns its size.
    pub(super) fn load_sample(&mut self, version: u16) -> u16 {
        if version == self.roster.version {
            return self.thresholds().sample_size;
        }
        if !self.old_samples.contains_key(&version) {
            let roster = self.rosters.get(version).expect("the caller checked that the roster is known");
            let sample = Sample::new(&self.key, roster);
            self.set_voters([&self.voters, sample.members()].concat());
            self.old_samples.insert(version, sample);
        }
        self.old_samples[&version].thresholds.sample_size
    }

    pub(super) fn unload_unused_samples(&mut self) {
        if self.old_samples.is_empty() {
            return;
        }
        let used: BTreeSet<_> =
            self.table.range(..).map(|handle| self.table[handle].slot().seq.roster_version()).collect();
        if self.old_samples.extract_if(.., |version, _| !used.contains(version)).count() > 0 {
            self.update_voters();
        }
    }

    /// Subscribes to the union of the samples in use.
    pub(super) fn update_voters(&mut self) {
        let samples = [&self.sample].into_iter().chain(self.old_samples.values());
        self.set_voters(samples.flat_map(Sample::members).copied().collect());
    }

    fn set_voters(&mut self, mut voters: Vec<MemberId>) {
        let mut unique = BTreeSet::new();
        voters.retain(|&member| {
            member != self.member_id && self.roster.get_active(member).is_some() && unique.insert(member)
        });
        let previous = std::mem::replace(&mut self.voters, voters);
        let is_start_up = previous.is_empty();
        let mut changed: Vec<_> = unique.symmetric_difference(&previous.into_iter().collect()).copied().collect();
        for &member in &changed {
            (self.peers[member].is_voter, self.peers[member].stream) = (unique.contains(&member), None);
        }
        changed.retain(|&member| !is_start_up && self.roster.get_active(member).is_some());
        self.send_probes(changed, None);
    }

    /// Returns whether the slot's roster is old and has lost members.
    pub(super) fn is_roster_depleted(&self, slot: Slot) -> bool {
        let roster = self.rosters.get(slot.seq.roster_version()).filter(|roster| roster.version < self.roster.version);
        roster.is_some_and(|roster| roster.active_ids().any(|member| self.roster.get_active(member).is_none()))
    }

    pub(super) fn handle_roster_version(&mut self, peer: MemberId, version: u16) {
        self.roster_sync.handle_advertisement(self.now, peer, version, &self.rosters);
    }

    pub(super) fn handle_roster_packet(&mut self, peer: MemberId, packet: RosterPacket) {
        if let Some(roster) = self.roster_sync.handle_packet(self.now, peer, packet, &mut self.rosters) {
            self.handle_new_roster(&roster);
        }
    }

    pub(super) fn poll_roster_sync(&mut self) {
        for (peer, packet) in self.roster_sync.poll_packets(self.now, &self.rosters) {
            self.send_roster_packet(peer, &Packet::Roster(packet));
        }
    }

    pub(super) fn grow_member_tables(&mut self) {
        let member_count = self.roster.members.len();
        self.peers.grow(member_count);
        self.cache.grow(member_count);
        self.admission.grow(member_count);
        self.admission.set_pending_byte_limit(&self.roster, self.settings.retention_bytes);
    }

    fn handle_new_roster(&mut self, signed: &SignedRoster) {
        self.storage.append(Record::Roster(&signed.encode()));
        self.commits.has_records = true;
        let roster = self.rosters.current().roster().clone();
        if roster.version == self.roster.version {
            return;
        }
        tracing::info!(version = roster.version, "applied a new roster");
        let previous = std::mem::replace(&mut self.sample, Sample::new(&self.key, &roster));
        self.old_samples.insert(previous.roster_version, previous);
        self.table.tallies.reset_delivery_reports(roster.thresholds.sample_size);
        let previous_roster = std::mem::replace(&mut self.roster, roster.clone());
        self.notify_revoked_members(&previous_roster);
        self.output.events.push(Event::RosterChanged(roster.clone()));
        self.grow_member_tables();
        self.update_voters();
        self.announcer.subscribers.retain(|&member, _| roster.get_active(member).is_some());
        let topology = Topology::new(&roster);
        if topology != self.relay.topology {
            self.relay = Relay::new(topology, self.member_id);
        }
        let peers = self.voters.sample(&mut self.rng, ROSTER_GOSSIP_FANOUT).copied().collect();
        self.send_probes(peers, None);
        self.restart_open_round();
    }
}

#[cfg(test)]
mod tests {
    use super::super::Protocol;
    use super::super::test_support::{create_key, create_time, poll_engine, start_engine};
    use super::*;
    use crate::message::Draft;
    use crate::types::{Class, Seq};
    use crate::wire::Target;

    #[test]
    fn unsigned_claims_load_a_bounded_number_of_samples_and_signed_messages_load_the_rest() {
        let mut engine = start_engine(10, Default::default(), Default::default());
        engine.recovery = None;
        let (mut messages, sender) = (Vec::new(), MemberId(1));
        for version in 1..=3 * MAX_CLAIMED_SAMPLES as u16 {
            let slot = Slot { sender, seq: Seq::new(version, version.into(), 0) };
            let draft = Draft { federation: engine.roster.federation, slot, ..Draft::default() };
            messages.push(draft.sign(&create_key(1)).unwrap());
            let roster = engine.rosters.current().create_successor([0; 32], |_| ()).unwrap();
            engine.apply_roster(create_time(0), roster).unwrap();
        }
        engine.unload_unused_samples();
        let claims = messages.iter().filter_map(|message| engine.record_id_claim(sender, message.header().reference()));
        assert_eq!((claims.count(), engine.old_samples.len()), (MAX_CLAIMED_SAMPLES, MAX_CLAIMED_SAMPLES));

        let message = messages.pop().unwrap();
        let target = Target::Slot(message.header().slot());
        let is_pull =
            |bytes| matches!(Packet::decode(bytes), Some(Packet::Pull { targets, .. }) if targets.contains(&target));
        let transmits = poll_engine(&mut engine, 1).transmits;
        assert!(transmits.iter().any(|transmit| is_pull(&transmit.bytes)));
        engine.handle_packet(create_time(2), sender, Class::Pull, message.bytes().clone());
        poll_engine(&mut engine, 2);
        assert!(engine.record_id_claim(sender, message.header().reference()).is_some());
        assert_eq!(engine.old_samples.len(), MAX_CLAIMED_SAMPLES + 1);
    }
}
