//! Connects the uplink estimator to the peers' sessions.

use nuhaven_proto::roster::Roster;
use nuhaven_proto::types::MemberId;

use super::{MAX_WITNESS_COUNT, WitnessSessions};
use crate::context::Context;
use crate::peer::Peer;
use crate::wire::TimingMark;

/// Its datagrams request no report, so they change no peer's deadline.
pub struct PeerSessions<'a> {
    pub context: &'a mut Context,
    pub roster: &'a Roster,
    pub peers: &'a mut [Option<Box<Peer>>],
}

impl WitnessSessions for PeerSessions<'_> {
    fn count_other_members(&self) -> usize {
        self.roster.voter_ids().filter(|&id| id != self.context.identity.id).count()
    }

    /// Only voters are witnesses, because any number of observers may be slow or hostile.
    fn draw_witnesses(&mut self) -> Vec<MemberId> {
        let is_candidate =
            |peer: &Option<Box<Peer>>| peer.as_ref().is_some_and(|peer| peer.can_witness(self.context.now));
        let candidates = self.peers.iter().zip(0..=u16::MAX).filter(|(peer, _)| is_candidate(peer));
        let mut candidates =
            Vec::from_iter(candidates.map(|(_, id)| MemberId(id)).filter(|&id| self.roster.get_voter(id).is_some()));
        let mut witnesses = Vec::new();
        while !candidates.is_empty() && witnesses.len() < MAX_WITNESS_COUNT {
            let random = u32::from_le_bytes(self.context.identity.entropy.generate_bytes());
            witnesses.push(candidates.swap_remove(random as usize % candidates.len()));
        }
        witnesses
    }

    fn send_timing_request(&mut self, peer: MemberId, mark: TimingMark) {
        if let Some(session) = self.peers[peer.index()].as_mut().and_then(|peer| peer.get_validated_session()) {
            session.send_timing_request(self.context, mark);
        }
    }

    fn send_padding(&mut self, peer: MemberId, byte_count: usize) {
        if let Some(session) = self.peers[peer.index()].as_mut().and_then(|peer| peer.get_validated_session()) {
            session.send_padding(self.context, byte_count);
        }
    }

    fn get_wire_bytes(&self) -> u64 {
        self.context.batch.wire_bytes
    }
}
