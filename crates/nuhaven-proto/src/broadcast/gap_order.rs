//! Keeps the order of a sender's updates across a gap.
//!
//! Another chain of the sender can hold copies of the skipped updates. They are this node's first records of those
//! updates, so the message after the gap waits for that chain, as long as that chain does not wait for it.

use std::collections::BTreeSet;

use super::Broadcast;
use super::chain::Chain;
use crate::history::{History, is_same_request_time};
use crate::types::Slot;

/// The state of a deliverable head whose `prev` is inside a gap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum GapWait {
    #[default]
    None,
    Waiting {
        timestamp_micros: u64,
        prev: Slot,
    },
    Finished,
}

impl Chain {
    fn has_backlog(&self) -> bool {
        self.get_last_delivered_elsewhere().is_some()
    }

    fn get_wait_timestamp(&self) -> Option<u64> {
        if let GapWait::Waiting { timestamp_micros, .. } = self.gap_wait { Some(timestamp_micros) } else { None }
    }
}

impl Broadcast {
    /// Returns whether the deliverable version at `position` must wait. `chain` must be absent from the table of chains.
    pub(super) fn try_start_gap_wait(
        &mut self,
        chain: &mut Chain,
        position: usize,
        history: &mut impl History,
    ) -> bool {
        let sender = chain.first.sender;
        let may_precede_copy =
            chain.gap_wait != GapWait::Finished && self.chains[sender].iter().any(Chain::has_backlog);
        let header = chain.versions[position].details.as_ref().map(|details| &details.header);
        let Some(header) = header.filter(|_| may_precede_copy) else { return false };
        let Some(prev) = header.prev().filter(|prev| history.is_skipped(prev.slot)) else { return false };
        chain.gap_wait = GapWait::Waiting { timestamp_micros: header.timestamp_micros(), prev: prev.slot };
        self.gap_wait_senders.insert(sender);
        true
    }

    /// Returns whether the gap of `slot` must wait. A sender's chains are closed in order, or a message of an earlier one
    /// could be delivered after later ones. That does not apply to a waiting head, which may be the later update.
    pub fn is_gap_blocked(&self, slot: Slot) -> bool {
        self.iter_gap_blockers(slot).next().is_some()
    }

    fn iter_gap_blockers(&self, slot: Slot) -> impl Iterator<Item = &Chain> {
        let earlier = self.chains[slot.sender].iter().filter(move |chain| chain.first < slot.chain());
        earlier.filter(|chain| {
            chain.has_backlog() && chain.get_wait_timestamp().is_none() && !self.awaits_unavailable_message(chain.first)
        })
    }

    /// Ends the waits that no other chain can end by advancing, as few as possible. Returns whether it has ended any.
    pub fn finish_gap_waits(&mut self) -> bool {
        let mut blocked_waits = Vec::new();
        for sender in std::mem::take(&mut self.gap_wait_senders) {
            let Some((timestamp_micros, first)) = find_oldest_wait(&self.chains[sender]) else { continue };
            blocked_waits.extend(self.count_blocked_chains(first).map(|count| (count, timestamp_micros, first)));
            self.gap_wait_senders.insert(sender);
        }
        // A wait that depends on another one, and not the reverse, has the higher count.
        blocked_waits.sort_unstable();
        for &(_, _, first) in &blocked_waits {
            if self.count_blocked_chains(first).is_some() {
                let index = self.mark_changed(first);
                self.chains[first.sender][index].gap_wait = GapWait::Finished;
            }
        }
        !blocked_waits.is_empty()
    }

    /// Counts the chain of `first` and those that it depends on, directly or not. Returns `None` if one of them can advance.
    fn count_blocked_chains(&self, first: Slot) -> Option<usize> {
        let (mut visited, mut unvisited) = (BTreeSet::new(), vec![self.get_chain(first)?]);
        while let Some(chain) = unvisited.pop() {
            if !visited.insert(chain.first) {
                continue;
            }
            let Some(awaited) = self.find_awaited_chain(chain.first) else { continue };
            if awaited.first != chain.first {
                unvisited.push(awaited);
            } else if chain.get_wait_timestamp().is_some() {
                unvisited.extend(self.chains[chain.first.sender].iter().filter(|other| other.has_backlog()));
            } else if chain.is_head_pruned() && self.is_gap_blocked(chain.first) {
                unvisited.extend(self.iter_gap_blockers(chain.first));
            } else if !chain.is_head_unavailable {
                return None;
            }
        }
        Some(visited.len())
    }
}

/// Returns the waiting chain whose head is the oldest update. A copy has the timestamp of its original, and no slot
/// shows which of two gaps ends with the later update. The timestamps of a burst differ only by their routes, so there
/// the head with the lowest `prev` is the oldest: a chain of copies starts where its originals did.
fn find_oldest_wait(chains: &[Chain]) -> Option<(u64, Slot)> {
    let oldest_micros = chains.iter().filter_map(Chain::get_wait_timestamp).min()?;
    let heads = chains.iter().filter_map(|chain| match chain.gap_wait {
        GapWait::Waiting { timestamp_micros, prev } if is_same_request_time(timestamp_micros, oldest_micros) => {
            Some((prev, chain.first))
        }
        _ => None,
    });
    heads.min().map(|(_, first)| (oldest_micros, first))
}
