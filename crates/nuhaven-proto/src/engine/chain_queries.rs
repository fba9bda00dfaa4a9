//! Routes the queries for chains that this node has missed entirely, and answers those of other members.

use super::Engine;
use crate::flow::Allowances;
use crate::sample::Voter;
use crate::types::{MemberId, MessageRef, Slot, Votes};
use crate::wire::{MAX_QUERY_SLOTS, Packet};

impl Engine {
    pub(super) fn send_chain_query(&mut self) {
        for chain in std::mem::take(&mut self.broadcast.changes.discovered) {
            self.discovery.request_earlier_chains(chain);
        }
        let now = self.now.monotonic;
        let Some(query) = self.discovery.poll_query(now, self.broadcast.frontier()).map(Packet::ChainQuery) else {
            return;
        };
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
