//! Detects, stores and gossips evidence of equivocation. One piece per signing key is kept.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rand::seq::IndexedRandom;

use super::Engine;
use super::deferred::Request;
use crate::message::{Evidence, Header};
use crate::storage::{Lookup, NotInMemory, Record};
use crate::topology::mix;
use crate::types::{Class, MemberId, MessageRef, Seq, Slot};
use crate::wire::Packet;

const GOSSIP_FANOUT: usize = 10;
const MAX_EVIDENCE_PER_REQUEST: usize = 32;

#[derive(Default)]
pub struct EvidenceSet {
    by_key: BTreeMap<[u8; 32], Evidence>,
    slots: BTreeSet<Slot>,
    /// Hash of the set of keys, for comparison with peers.
    pub digest: u64,
}

impl EvidenceSet {
    pub fn insert(&mut self, key: [u8; 32], evidence: Evidence) {
        self.slots.insert(evidence.first.slot());
        if self.by_key.insert(key, evidence).is_none() {
            self.digest ^= mix(u64::from_le_bytes(std::array::from_fn(|index| key[index])));
        }
    }

    pub fn contains_key(&self, key: &[u8; 32]) -> bool {
        self.by_key.contains_key(key)
    }

    pub fn covers_slot(&self, slot: Slot) -> bool {
        self.slots.contains(&slot)
    }
}

fn create_packet(evidence: &Evidence) -> Packet {
    Packet::Evidence(evidence.first.bytes().clone(), evidence.second.bytes().clone())
}

impl Engine {
    pub fn list_evidence(&self) -> Vec<Evidence> {
        self.evidence.by_key.values().cloned().collect()
    }

    /// Returns whether the key that signs `slot` has equivocated in any slot.
    pub(super) fn has_evidence(&self, slot: Slot) -> bool {
        !self.evidence.by_key.is_empty()
            && self.get_signing_key(slot).is_some_and(|key| self.evidence.contains_key(&key))
    }

    /// Compares a verified header from `peer` with the other versions of its slot.
    pub(super) fn detect_equivocation(&mut self, peer: MemberId, header: &Header) {
        let MessageRef { slot, id } = header.reference();
        if self.has_evidence(slot) {
            return;
        }
        let mut headers = self.table.get_versions(slot).iter().filter_map(|&handle| self.table[handle].header.as_ref());
        if let Some(other) = headers.find(|other| other.id() != id) {
            return self.add_evidence(&other.clone(), header);
        }
        if !self.try_get_delivered_id(slot).is_ok_and(|delivered_id| delivered_id.is_none_or(|other| other == id)) {
            let lookup = Lookup::Delivery(slot);
            match self.storage.try_look_up(lookup) {
                Ok(found) => self.compare_headers(found.into_header(), header),
                Err(NotInMemory) => self.defer_request(peer, Request::Comparison(header.to_detached()), &[lookup]),
            }
        }
    }

    /// Compares a verified header with the delivered one of its slot.
    pub(super) fn compare_headers(&mut self, delivered: Option<Header>, header: &Header) {
        if let Some(first) = delivered.filter(|first| first.id() != header.id() && !self.has_evidence(header.slot())) {
            self.add_evidence(&first, header);
        }
    }

    fn add_evidence(&mut self, first: &Header, second: &Header) {
        let slot = first.slot();
        let key = self.get_signing_key(slot).expect("a verified header has a signing key");
        let evidence = Evidence { first: first.to_detached(), second: second.to_detached() };
        tracing::warn!(?slot, "a member signed two messages for one slot");
        self.storage.append(Record::Evidence(&evidence));
        self.commits.has_records = true;
        let peers: Vec<_> = self.voters.sample(&mut self.rng, GOSSIP_FANOUT).copied().collect();
        self.send_to_all(peers, Class::Control, &create_packet(&evidence).encode());
        self.evidence.insert(key, evidence);
    }

    pub(super) fn handle_evidence(&mut self, peer: MemberId, first: Bytes, second: Bytes) {
        if let (Ok(first), Ok(second)) = (Header::decode(first), Header::decode(second))
            && first.slot() == second.slot()
            && first.id() != second.id()
            && !self.has_evidence(first.slot())
            && self.verify_header(peer, &first)
            && self.verify_header(peer, &second)
        {
            self.add_evidence(&first, &second);
        }
    }

    pub(super) fn compare_evidence(&mut self, peer: MemberId, digest: u64) {
        if digest != self.evidence.digest {
            let known = self.evidence.slots.iter().map(|slot| (slot.sender, slot.seq.roster_version())).collect();
            self.send_packet(peer, &Packet::EvidenceRequest { known });
        }
    }

    pub(super) fn handle_evidence_request(&mut self, peer: MemberId, known: &[(MemberId, u16)]) {
        if !self.try_charge_work(peer, (known.len() + self.evidence.by_key.len()) / 8) {
            return;
        }
        let known_slots = known.iter().map(|&(sender, version)| Slot { sender, seq: Seq::new(version, 0, 0) });
        let known_keys: BTreeSet<_> = known_slots.filter_map(|slot| self.get_signing_key(slot)).collect();
        let missing = self.evidence.by_key.iter().filter(|(key, _)| !known_keys.contains(*key));
        let packets: Vec<_> =
            missing.take(MAX_EVIDENCE_PER_REQUEST).map(|(_, evidence)| create_packet(evidence)).collect();
        packets.iter().for_each(|packet| self.send_reply(peer, packet));
    }
}
