//! Detects and gossips evidence of equivocation.

use std::collections::BTreeSet;
use std::task::Poll;

use bytes::Bytes;
use rand::seq::IndexedRandom;

use super::Engine;
use crate::history::LogHistory;
use crate::message::{Evidence, Header};
use crate::storage::{Purpose, Record};
use crate::types::{MemberId, Seq, Slot};
use crate::wire::Packet;

const GOSSIP_FANOUT: usize = 10;
const MAX_EVIDENCE_PER_REQUEST: usize = 32;

fn create_packet(evidence: &Evidence) -> Packet {
    Packet::Evidence(evidence.first.bytes().clone(), evidence.second.bytes().clone())
}

impl Engine {
    pub fn list_evidence(&self) -> Vec<Evidence> {
        self.broadcast.evidence().iter().map(|(_, evidence)| evidence.clone()).collect()
    }

    /// Returns whether the key that signs `slot` has equivocated in any slot.
    fn has_evidence(&self, slot: Slot) -> bool {
        self.rosters.get_signing_key(slot).is_some_and(|key| self.broadcast.evidence().contains_key(&key))
    }

    /// Compares `header` with the other version of its slot, now or when the log has been read.
    pub(super) fn add_conflicting_header(&mut self, peer: MemberId, header: &Header) {
        if self.has_evidence(header.slot()) {
            return;
        }
        let history = &mut LogHistory::new(self.durability.log(), &mut self.lookups, Purpose::Query);
        match self.broadcast.poll_other_header(peer, header.reference(), history) {
            Poll::Ready(Some(other)) if self.verify_header(peer, header) => self.add_evidence(&other, header),
            Poll::Pending => self.evidence_exchange.defer_header(peer, header),
            _ => {}
        }
    }

    pub(super) fn check_conflicting_headers(&mut self) {
        self.evidence_exchange
            .take_deferred_headers()
            .iter()
            .for_each(|(peer, header)| self.add_conflicting_header(*peer, header));
    }

    fn add_evidence(&mut self, first: &Header, second: &Header) {
        let (slot, evidence) = (first.slot(), Evidence { first: first.to_detached(), second: second.to_detached() });
        tracing::warn!(?slot, "a member signed two messages for one slot");
        self.durability.log().append(Record::Evidence(&evidence));
        self.durability.log().request_sync();
        let voters: Vec<_> = self.broadcast.samples().voters().sample(&mut self.rng, GOSSIP_FANOUT).copied().collect();
        voters.into_iter().for_each(|voter| self.send_packet(voter.member, &create_packet(&evidence)));
        self.broadcast
            .add_evidence(self.rosters.get_signing_key(slot).expect("a verified header has a signing key"), evidence);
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
        let evidence = self.broadcast.evidence();
        if digest != evidence.digest() && self.evidence_exchange.try_start_request(self.now.monotonic) {
            let slots = evidence.iter().map(|(_, evidence)| evidence.first.slot());
            let known = slots.map(|slot| (slot.sender, slot.seq.roster_version())).collect();
            self.send_packet(peer, &Packet::EvidenceRequest { known });
        }
    }

    pub(super) fn handle_evidence_request(&mut self, peer: MemberId, known: &[(MemberId, u16)]) {
        if !self.try_charge(peer, 16 * (known.len() + self.broadcast.evidence().iter().len())) {
            return;
        }
        let known_slots = known.iter().map(|&(sender, version)| Slot { sender, seq: Seq::new(version, 0, 0) });
        let known_keys: BTreeSet<_> = known_slots.filter_map(|slot| self.rosters.get_signing_key(slot)).collect();
        let missing = self.broadcast.evidence().iter().filter(|(key, _)| !known_keys.contains(*key));
        let packets: Vec<_> =
            missing.take(MAX_EVIDENCE_PER_REQUEST).map(|(_, evidence)| create_packet(evidence)).collect();
        packets.iter().for_each(|packet| self.send_reply(peer, packet));
    }
}
