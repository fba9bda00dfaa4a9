//! Compares this node's frontier with a peer's.

use super::Engine;
use crate::frontier::{Chain, Frontier};
use crate::topology::mix;
use crate::types::{MemberId, Slot};
use crate::wire::{FrontierQuery, FrontierReply, MAX_FLOORS, MAX_UNLISTED_CHAINS, Nonce, Packet};

/// Of each sender whose older incarnations differ from the requester's, a reply considers at least this many.
const MIN_UNCERTAIN_CHAINS: usize = 8;

/// What deliveries and probes need of a sender's incarnations, so that their cost is independent of the number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SenderSummary {
    pub incarnation_count: u32,
    pub is_forked: bool,
    latest_chain: Slot,
    /// Hash of the last slots of all incarnations but the latest.
    older_hash: u128,
}

/// Indexed by sender.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Summaries(Vec<SenderSummary>);

impl Summaries {
    pub fn new(frontier: &Frontier) -> Self {
        let sender_count = frontier.chains().last().map_or(0, |chain| chain.last.sender.index() + 1);
        Self((0..sender_count).map(|index| summarize_chains(frontier.get_chains(MemberId(index as u16)))).collect())
    }

    pub fn get_summary(&self, sender: MemberId) -> SenderSummary {
        self.0.get(sender.index()).copied().unwrap_or_default()
    }

    /// Call it after `frontier` has advanced to `slot`.
    pub fn record_advance(&mut self, frontier: &Frontier, slot: Slot) {
        if self.get_summary(slot.sender).latest_chain != slot.chain() {
            self.0.resize(self.0.len().max(slot.sender.index() + 1), SenderSummary::default());
            self.0[slot.sender.index()] = summarize_chains(frontier.get_chains(slot.sender));
        }
    }

    /// Returns the incarnations of each sender that has any, with the salted digest of all but the latest.
    fn iter_senders<'a>(&self, frontier: &'a Frontier, salt: Nonce) -> impl Iterator<Item = (&'a [Chain], u32)> {
        let summaries = self.0.iter().enumerate().filter(|(_, summary)| summary.incarnation_count > 0);
        summaries.map(move |(index, &SenderSummary { older_hash, .. })| {
            let digest = mix(mix(u64::from_le_bytes(salt) ^ older_hash as u64) ^ (older_hash >> 64) as u64);
            let chains = frontier.get_chains(MemberId(index as u16));
            // Zero takes one byte in a query.
            (chains, if chains.len() > 1 { digest as u32 } else { 0 })
        })
    }
}

fn summarize_chains(chains: &[Chain]) -> SenderSummary {
    let Some((latest, older)) = chains.split_last() else { return SenderSummary::default() };
    let hash = blake3::hash(&older.iter().flat_map(|chain| chain.last.seq.0.to_le_bytes()).collect::<Vec<_>>());
    SenderSummary {
        incarnation_count: chains.len() as u32,
        is_forked: older.iter().any(|chain| chain.is_tip),
        latest_chain: latest.last.chain(),
        older_hash: u128::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index])),
    }
}

/// A collision only postpones catch-up until the next comparison, which has a new salt.
fn hash_slot(salt: Nonce, slot: Slot) -> u64 {
    mix(mix(u64::from_le_bytes(salt) ^ slot.seq.0) ^ u64::from(slot.sender.0))
}

/// Keeps at most `count` items. Every responder makes the same selection for one salt, and another for the next query.
fn select_by_salt<T>(items: &mut Vec<T>, count: usize, salt: Nonce, get_slot: impl Fn(&T) -> Slot) {
    if items.len() > count {
        items.select_nth_unstable_by_key(count, |item| hash_slot(salt, get_slot(item).chain()));
        items.truncate(count);
    }
}

/// Returns the slots that `reply` claims as delivered.
pub fn list_claims<'a>(query: &'a FrontierQuery, reply: &'a FrontierReply) -> impl Iterator<Item = Slot> + 'a {
    let leads = query.latest.iter().zip(&reply.leads).filter(|&(_, &lead)| lead > 0);
    let listed = leads.map(|((slot, _), &lead)| slot.with_index(slot.index().saturating_add(lead)));
    listed.chain(reply.unlisted.iter().copied())
}

impl Engine {
    pub(super) fn compute_frontier_digest(&self, salt: Nonce) -> u64 {
        let hashes =
            self.iter_latest_slots(salt).map(|(slot, older_digest)| hash_slot(salt, slot) ^ u64::from(older_digest));
        hashes.fold(0, u64::wrapping_add)
    }

    pub(super) fn build_frontier_query(&self, salt: Nonce) -> FrontierQuery {
        FrontierQuery { salt, latest: self.iter_latest_slots(salt).collect() }
    }

    fn iter_latest_slots(&self, salt: Nonce) -> impl Iterator<Item = (Slot, u32)> {
        let senders = self.summaries.iter_senders(&self.frontier, salt);
        senders.filter_map(|(chains, older_digest)| Some((chains.last()?.last, older_digest)))
    }

    pub(super) fn handle_frontier_query(&mut self, peer: MemberId, query: FrontierQuery) {
        let member_count = self.roster.members.len();
        if query.latest.len() > 2 * member_count + 1024 || !self.try_charge_work(peer, 10 + member_count / 8) {
            return;
        }
        let mut reply =
            FrontierReply { salt: query.salt, leads: vec![0; query.latest.len()], ..FrontierReply::default() };
        // Incarnations in which the requester is behind, with its next index, and those in which it may be.
        let (mut ahead, mut differing) = (Vec::new(), Vec::new());
        for (chains, own_digest) in self.summaries.iter_senders(&self.frontier, query.salt) {
            let mut newer = chains;
            if let Ok(position) = query.latest.binary_search_by_key(&chains[0].last.sender, |(slot, _)| slot.sender) {
                let (latest, older_digest) = query.latest[position];
                let older;
                (older, newer) = chains.split_at(chains.partition_point(|chain| chain.last < latest.chain()));
                // The digests cover the same incarnations only if both nodes have the same latest one.
                if !older.is_empty() && (newer.len() != 1 || own_digest != older_digest) {
                    differing.push(older);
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
        let chain_limit = (4 * MAX_UNLISTED_CHAINS / differing.len().max(1)).max(MIN_UNCERTAIN_CHAINS);
        let mut uncertain = Vec::<Chain>::new();
        for older in differing {
            let (before, after) = older.split_at((u64::from_le_bytes(query.salt) % older.len() as u64) as usize);
            uncertain.extend(after.iter().chain(before).take(chain_limit));
        }
        let work = (ahead.len() + uncertain.len()) / 16;
        select_by_salt(&mut uncertain, MAX_UNLISTED_CHAINS - reply.unlisted.len(), query.salt, |chain| chain.last);
        reply.unlisted.extend(uncertain.iter().map(|chain| chain.last));
        for (chain, next_index) in ahead.into_iter().chain(uncertain.into_iter().map(|chain| (chain, 0))) {
            let floor = self.storage.get_retention_floor(chain.last);
            if floor > next_index {
                let last_pruned = chain.last.with_index(floor - 1);
                reply.floors.push((last_pruned, chain.last_id.filter(|_| last_pruned == chain.last)));
            }
        }
        select_by_salt(&mut reply.floors, MAX_FLOORS, query.salt, |(slot, _)| *slot);
        self.try_charge_work(peer, work);
        self.send_reply(peer, &Packet::FrontierReply(reply));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::Seq;

    #[test]
    fn summary_follows_restarts_and_late_deliveries() {
        let create_slot = |(incarnation, index)| Slot { sender: MemberId(2), seq: Seq::new(1, incarnation, index) };
        let (mut frontier, mut summaries, mut digests) = (Frontier::default(), Summaries::default(), Vec::new());
        for (slot, prev, is_forked) in
            [((1, 0), None, false), ((2, 0), Some((1, 0)), false), ((2, 1), None, false), ((1, 1), None, true)]
        {
            frontier.advance(create_slot(slot), None, prev.map(create_slot));
            summaries.record_advance(&frontier, create_slot(slot));
            assert_eq!(summaries, Summaries::new(&frontier));
            assert_eq!(summaries.get_summary(MemberId(2)).is_forked, is_forked);
            digests.extend(summaries.iter_senders(&frontier, [1; 8]).map(|(_, digest)| digest));
        }
        assert!(digests[0] != digests[1] && digests[1] == digests[2] && digests[2] != digests[3], "{digests:?}");
    }
}
