//! Compares this node's frontier with a peer's.

use super::Engine;
use crate::frontier::Chain;
use crate::topology::mix;
use crate::types::{MemberId, Slot};
use crate::wire::{FrontierQuery, FrontierReply, MAX_FLOORS, MAX_UNLISTED_CHAINS, Nonce, Packet};

/// A collision only postpones catch-up until the next comparison, which has a new salt.
fn compute_digest<'a>(salt: Nonce, chains: impl Iterator<Item = &'a Chain>) -> u64 {
    let salt = u64::from_le_bytes(salt);
    chains.fold(0, |sum, chain| sum.wrapping_add(mix(mix(salt ^ chain.last.seq.0) ^ u64::from(chain.last.sender.0))))
}

/// Returns the slots that `reply` claims as delivered.
pub fn list_claims<'a>(query: &'a FrontierQuery, reply: &'a FrontierReply) -> impl Iterator<Item = Slot> + 'a {
    let leads = query.latest.iter().zip(&reply.leads).filter(|&(_, &lead)| lead > 0);
    let listed = leads.map(|((slot, _), &lead)| slot.with_index(slot.index().saturating_add(lead)));
    listed.chain(reply.unlisted.iter().copied())
}

impl Engine {
    pub(super) fn compute_frontier_digest(&self, salt: Nonce) -> u64 {
        compute_digest(salt, self.frontier.chains())
    }

    pub(super) fn build_frontier_query(&self, salt: Nonce) -> FrontierQuery {
        let chains: Vec<_> = self.frontier.chains().collect();
        let latest = chains.chunk_by(|a, b| a.last.sender == b.last.sender).filter_map(<[_]>::split_last);
        let latest = latest.map(|(latest, older)| (latest.last, compute_digest(salt, older.iter().copied()) as u32));
        FrontierQuery { salt, latest: latest.collect() }
    }

    pub(super) fn handle_frontier_query(&mut self, peer: MemberId, query: FrontierQuery) {
        let member_count = self.roster.members.len();
        if query.latest.len() > 2 * member_count + 1024 || !self.try_charge_work(peer, 10 + member_count / 8) {
            return;
        }
        let mut reply =
            FrontierReply { salt: query.salt, leads: vec![0; query.latest.len()], ..FrontierReply::default() };
        // Incarnations in which the requester is behind, with its next index, and those in which it may be.
        let (mut ahead, mut uncertain) = (Vec::new(), Vec::<Chain>::new());
        let chains: Vec<_> = self.frontier.chains().copied().collect();
        for chains in chains.chunk_by(|a, b| a.last.sender == b.last.sender) {
            let mut newer = chains;
            if let Ok(position) = query.latest.binary_search_by_key(&chains[0].last.sender, |(slot, _)| slot.sender) {
                let (latest, older_digest) = query.latest[position];
                let older;
                (older, newer) = chains.split_at(chains.partition_point(|chain| chain.last < latest.chain()));
                if compute_digest(query.salt, older.iter()) as u32 != older_digest {
                    uncertain.extend(older);
                }
                if let Some((same, rest)) =
                    newer.split_first().filter(|(chain, _)| chain.last.chain() == latest.chain())
                {
                    newer = rest;
                    reply.leads[position] = same.last.index().saturating_sub(latest.index());
                    ahead.extend((same.last > latest).then_some((*same, latest.index() + 1)));
                }
            }
            let room = MAX_UNLISTED_CHAINS - reply.unlisted.len();
            reply.is_truncated |= newer.len() > room;
            reply.unlisted.extend(newer.iter().take(room).map(|chain| chain.last));
            ahead.extend(newer.iter().take(room).map(|chain| (*chain, 0)));
        }
        // Every responder makes the same selection for one salt, and another for the next query.
        uncertain.sort_by_key(|chain| mix(u64::from_le_bytes(query.salt) ^ chain.last.chain().seq.0));
        uncertain.truncate(MAX_UNLISTED_CHAINS - reply.unlisted.len());
        reply.unlisted.extend(uncertain.iter().map(|chain| chain.last));
        for (chain, next_index) in ahead.into_iter().chain(uncertain.into_iter().map(|chain| (chain, 0))) {
            let floor = self.storage.get_retention_floor(chain.last);
            if floor > next_index && reply.floors.len() < MAX_FLOORS {
                let last_pruned = chain.last.with_index(floor - 1);
                reply.floors.push((last_pruned, chain.last_id.filter(|_| last_pruned == chain.last)));
            }
        }
        self.send_reply(peer, &Packet::FrontierReply(reply));
    }
}
