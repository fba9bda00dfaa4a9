//! This node's votes and deliveries, in the form in which peers get them.

use std::task::{Poll, ready};
use std::time::Duration;

use super::Broadcast;
use super::chain::Version;
use crate::history::History;
use crate::prefetch::PREFETCH_BATCH_SIZE;
use crate::types::{MemberId, MessageRef, Seq, Slot, Votes};
use crate::votes::{Announcement, Branch};
use crate::wire::MAX_ANSWER_VOTES;

pub(super) const MAX_INACTIVE_FORKED_CHAINS: usize = 1024;

impl Broadcast {
    pub fn mark_unannounced(&mut self, chain: Slot) {
        self.unannounced_chains.push(chain);
    }

    /// Forgets the forks of chains without undelivered slots, if there are too many. Subscribers may still know this
    /// node's former branch in them, so the stream restarts.
    pub(super) fn limit_forked_chains(&mut self) {
        let inactive: Vec<_> =
            self.forked_chains.iter().copied().filter(|&chain| self.get_chain(chain).is_none()).collect();
        if inactive.len() > MAX_INACTIVE_FORKED_CHAINS {
            inactive.iter().for_each(|chain| _ = self.forked_chains.remove(chain));
            self.unannounced_chains.extend(inactive);
            self.must_restart_stream = true;
        }
    }

    pub fn has_announcements(&self) -> bool {
        !self.unannounced_chains.is_empty()
    }

    /// Returns whether a peer can learn everything about `chain` from its sender's later chains.
    pub fn is_chain_closed(&self, chain: Slot) -> bool {
        self.frontier.get_chain(chain).is_none_or(|delivered| !delivered.is_tip) && self.get_chain(chain).is_none()
    }

    /// Returns the chains that have changed since the last call, in ascending order.
    pub fn take_announcements(&mut self, stall_timeout: Duration) -> Vec<Announcement> {
        self.unannounced_chains.sort_unstable();
        self.unannounced_chains.dedup();
        let mut announcements = Vec::with_capacity(self.unannounced_chains.len());
        for chains in self.unannounced_chains.chunks(PREFETCH_BATCH_SIZE) {
            chains.iter().for_each(|chain| self.frontier.prefetch_chains(chain.sender));
            self.prefetch_versions(chains.iter().copied());
            announcements.extend(chains.iter().map(|&chain| self.create_announcement(chain, stall_timeout)));
        }
        self.unannounced_chains.clear();
        self.must_restart_stream = false;
        announcements
    }

    fn create_announcement(&self, first: Slot, stall_timeout: Duration) -> Announcement {
        let last = self.frontier.get_chain(first);
        // The id at the end of a gap may be unknown. The index then tells peers what exists, and binds to no version.
        let tip = last.map(|last| MessageRef { slot: last.last, id: last.last_id.unwrap_or_default() });
        let delivered = tip.map(|tip| Branch { tip, ends: [tip.slot.end(); 4] });
        // At start-up, chains are announced before their first evaluation.
        // With evidence, some subscribers hold another version, and would have to query each vote that has only a tag.
        let is_forked =
            self.forked_chains.contains(&first) || self.is_forked(first) || self.evidence.covers_chain(first);
        let (mut branch, mut explicit) = (delivered.filter(|_| !is_forked), Vec::new());
        let mut ready_prefix = None;
        if let Some(chain) = self.get_chain(first) {
            let (mut ends, mut length) = ([chain.next_index; 4], 0);
            for (position, version) in chain.versions.iter().enumerate().take_while(|_| !is_forked) {
                let is_connected =
                    if position == 0 { chain.is_next(version) } else { chain.find_prev(position).is_some() };
                let mut has_advanced = false;
                for (end, kind) in ends.iter_mut().zip(Votes::KINDS) {
                    if is_connected && *end == version.index && version.votes.contains(kind) {
                        (*end, has_advanced) = (version.index + 1, true);
                    }
                }
                if !has_advanced {
                    break;
                }
                length += 1;
            }
            if length > 0 {
                branch = Some(Branch { tip: chain.get_reference(length - 1), ends });
                if chain.is_ahead_of_others(self.now, stall_timeout, ends) {
                    let ends = ends.map(|end| end.min(ends[1]));
                    let position = (ends[1] - chain.next_index).checked_sub(1);
                    let create_prefix = |position| Branch { tip: chain.get_reference(position as usize), ends };
                    ready_prefix = position.map(create_prefix).or(delivered);
                }
            }
            // An echo that follows a decided message without one is beyond the branch's echoes.
            let is_omitted_echo = |version: &Version| version.index >= ends[0] && version.votes.contains(Votes::ECHO);
            let first_position = chain.versions.iter().take(length).position(is_omitted_echo).unwrap_or(length);
            explicit = chain.list_vote_tips(first_position, Seq::MAX_INDEX);
        }
        explicit.extend(tip.filter(|_| is_forked).map(|tip| (tip, Votes::DELIVERED)));
        Announcement {
            chain: first,
            delivered,
            branch,
            ready_prefix,
            explicit,
            restarts_stream: self.must_restart_stream,
        }
    }

    /// Returns this node's votes up to `slot`, for a query of `peer`.
    pub fn poll_votes(&self, peer: MemberId, slot: Slot, history: &mut impl History) -> Poll<Vec<(MessageRef, Votes)>> {
        let mut votes = self.get_chain(slot).map(|chain| chain.list_vote_tips(0, slot.index())).unwrap_or_default();
        votes.drain(..votes.len().saturating_sub(MAX_ANSWER_VOTES - 1));
        if let Some(slot) = self.frontier.get_chain(slot).map(|chain| chain.last.min(slot)) {
            let id = ready!(self.poll_delivered_id(peer, slot, history));
            votes.extend(id.map(|id| (MessageRef { slot, id }, Votes::DELIVERED)));
        }
        Poll::Ready(votes)
    }
}
