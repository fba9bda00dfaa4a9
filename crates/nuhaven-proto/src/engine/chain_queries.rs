//! Finds the chains that this node has missed entirely.
//!
//! Frames name only the tips of a sender's history. Following `prev` from there finds every earlier chain, but only one per
//! round trip. So at each chain that it finds in that way, a node asks its committee for the others. A lost or shortened
//! answer needs no retry, because `prev` then leads to another unknown chain.
//!
//! A cited update may have been recorded in its own slot or by any later carrier, so a stalled message asks for all of those.

use std::collections::BTreeMap;

use super::Engine;
use crate::flow::Allowances;
use crate::repair::QUERY_INTERVAL;
use crate::sample::Voter;
use crate::types::{MemberId, MessageRef, Slot, Votes};
use crate::wire::{MAX_QUERY_SLOTS, Packet};

/// For each sender, the chains to ask about: those from its last delivery here before the first slot, up to the second.
pub type DiscoveredChains = BTreeMap<MemberId, (Slot, Slot)>;

impl Engine {
    pub(super) fn request_later_chains(&mut self, cited: Slot) {
        self.request_chains(cited, *Slot::range_of(cited.sender).end());
    }

    fn request_chains(&mut self, first: Slot, end: Slot) {
        let interval = self.discovered_chains.entry(first.sender).or_insert((first, end));
        *interval = (interval.0.min(first), interval.1.max(end));
    }

    pub(super) fn send_chain_query(&mut self) {
        for chain in std::mem::take(&mut self.broadcast.changes.discovered) {
            self.request_chains(chain, chain);
        }
        let (now, discovered) = (self.now.monotonic, &mut self.discovered_chains);
        if discovered.is_empty() || !self.timers.chain_query.try_fire(now, QUERY_INTERVAL) {
            return;
        }
        let find_interval = |(sender, (first, end)): (MemberId, (Slot, Slot))| {
            let delivered =
                self.broadcast.frontier().chains_of(sender).map(|chain| chain.last).rfind(|&last| last < first);
            (delivered.unwrap_or(*Slot::range_of(sender).start()), end)
        };
        let intervals = std::mem::take(discovered).into_iter().take(MAX_QUERY_SLOTS).map(find_interval);
        let query = Packet::ChainQuery(intervals.collect());
        let committee = self.broadcast.samples().voters().iter().filter(|voter| voter.is_in_committee);
        for member in Vec::from_iter(committee.map(|voter| voter.member)) {
            if self.liveness.is_responsive(now, member) {
                self.queries.expect_answers(member, 1);
                self.send_packet(member, &query);
            }
        }
    }

    /// The answer reports deliveries, so it waits for the next sync.
    pub(super) fn handle_chain_query(&mut self, peer: MemberId, intervals: &[(Slot, Slot)]) {
        if !self.try_charge(peer, Allowances::LOOKUP_COST * intervals.len()) || self.durability.is_backlogged() {
            return;
        }
        let list_chains = |&(start, end): &(Slot, Slot)| {
            let chains = self.broadcast.frontier().get_chains(start.sender);
            let later = &chains[chains.partition_point(|chain| chain.last <= start)..];
            later[..later.partition_point(|chain| chain.last < end)].iter()
        };
        // The senders take turns, since their messages cite each other.
        let (mut remaining, mut chains) = (Vec::from_iter(intervals.iter().map(list_chains)), Vec::new());
        while !remaining.is_empty() && chains.len() < MAX_QUERY_SLOTS {
            remaining.retain_mut(|later| later.next().map(|chain| chains.push(chain)).is_some());
        }
        let chains = chains.into_iter().take(MAX_QUERY_SLOTS);
        let references =
            Vec::from_iter(chains.filter_map(|chain| Some(MessageRef { slot: chain.last, id: chain.last_id? })));
        // The reply is charged only when it is sent, which would not bound the replies that wait for one sync.
        if !references.is_empty() && self.try_charge(peer, size_of_val(references.as_slice())) {
            self.durability.hold_outputs().answers.push((peer, Packet::Chains(references)));
        }
    }

    pub(super) fn handle_chains(&mut self, voter: Voter, references: &[MessageRef]) {
        if self.queries.accept_answers(voter.member, 1) {
            for &reference in references {
                self.binder.bind_id(&mut self.broadcast, voter, reference, Votes::DELIVERED);
            }
        }
    }
}
