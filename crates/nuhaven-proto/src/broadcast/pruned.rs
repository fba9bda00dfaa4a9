//! The undelivered history that most members have pruned: what this node lacks of it, and what waits for it.

use std::collections::BTreeSet;
use std::ops::Range;

use super::Broadcast;
use super::chain::{Chain, Ends};
use crate::message::Header;
use crate::storage::Gap;
use crate::types::{MemberId, Slot};
use crate::wire::{MAX_HELD_RUNS, SlotRange};

/// The slots of one chain from its head to its floor.
pub struct PrunedHistory {
    pub range: SlotRange,
    /// The indexes to pull, in ascending order.
    pub missing: Vec<Range<u32>>,
    /// The indexes with a decided header whose payloads are pulled only once the log has room, in ascending order.
    pub deferred: Vec<Range<u32>>,
    /// The last slot that an honest member has delivered.
    pub backlog_tip: Slot,
    /// The number of missing slots that the chain may request at once.
    pub lookahead_count: usize,
}

/// Appends `run` to the ascending `runs`, and merges it with the last one if they are adjacent or overlap.
fn push_run(runs: &mut Vec<Range<u32>>, run: Range<u32>) {
    match runs.last_mut() {
        _ if run.is_empty() => {}
        Some(last) if last.end >= run.start => last.end = last.end.max(run.end),
        _ => runs.push(run),
    }
}

impl Chain {
    pub(super) fn is_head_pruned(&self) -> bool {
        self.floor > self.next_index
    }

    /// Returns the missing and the deferred runs of [`PrunedHistory`]. The log has room for the slots below `room_end`.
    fn list_missing_runs(&self, room_end: u32) -> (Vec<Range<u32>>, Vec<Range<u32>>) {
        let (mut missing, mut deferred, mut start) = (Vec::new(), Vec::new(), self.next_index);
        for version in self.versions.iter().take_while(|version| version.index < self.floor) {
            let is_deferred = version.has_decided_header() && !version.is_stored() && version.index >= room_end;
            if is_deferred {
                push_run(&mut deferred, version.index..version.index + 1);
            }
            if is_deferred || self.find_target(version.index).is_none() {
                push_run(&mut missing, std::mem::replace(&mut start, version.index + 1)..version.index);
            }
        }
        push_run(&mut missing, start..self.floor);
        (missing, deferred)
    }
}

impl Broadcast {
    /// Records that most members have pruned up to `last`.
    pub fn raise_floor(&mut self, last: Slot) {
        if self.get_chain(last).is_some_and(|chain| chain.floor < last.end()) {
            let index = self.mark_changed(last);
            let chain = &mut self.chains[last.sender][index];
            (chain.floor, chain.ends) = (last.end(), chain.ends.max(Ends::from_delivered(last.end())));
        }
    }

    /// Returns whether `slot` is undelivered here and pruned by most members.
    pub fn is_below_floor(&self, slot: Slot) -> bool {
        self.get_chain(slot).is_some_and(|chain| (chain.next_index..chain.floor).contains(&slot.index()))
    }

    pub fn list_pruned_histories(&mut self) -> Vec<PrunedHistory> {
        let describe_history = |chain: &mut Chain| {
            let room_end = self.backlog_size.find_room_end(chain);
            let (missing, deferred) = chain.list_missing_runs(room_end);
            PrunedHistory {
                range: SlotRange { first: chain.head(), end: chain.floor },
                missing,
                deferred,
                backlog_tip: chain.first.with_index(chain.ends.delivered - 1),
                lookahead_count: self.backlog.get_lookahead(chain.backlog.voted) as usize,
            }
        };
        self.chains.values_mut().flatten().filter(|chain| chain.is_head_pruned()).map(describe_history).collect()
    }

    /// Returns the gap at the head of the chain of `slot`, given that no member serves the slots below `unserved_end`. It ends
    /// before a message that can be delivered, and before fetched ones that a descendant can still decide. Those at the
    /// end of the chain have no descendant, and wait for reports until `has_timed_out`.
    pub fn find_gap(&self, slot: Slot, unserved_end: u32, has_timed_out: bool) -> Option<Gap> {
        let chain = self.get_chain(slot)?;
        let complete = chain.versions.iter().find(|version| version.is_decided && version.is_stored());
        let end = complete.map_or(unserved_end, |version| version.index.min(unserved_end));
        let is_last =
            |&index: &u32| chain.find_target(index).is_some() || (has_timed_out && index + 1 == chain.ends.delivered);
        let last_index = (chain.next_index..end).rfind(is_last)?;
        let decided = chain.versions.range(chain.find_slot(last_index)).find(|version| version.is_decided);
        Some(Gap {
            first_index: chain.next_index,
            last: slot.with_index(last_index),
            last_id: decided.map(|version| version.id),
        })
    }

    /// Returns whether the gap of `slot` must wait. A sender's chains are closed in order, or an update of an earlier one
    /// could follow later ones.
    pub fn is_gap_blocked(&self, slot: Slot) -> bool {
        let mut earlier = self.chains[slot.sender].iter().take_while(|chain| chain.first < slot.chain());
        earlier.any(|chain| {
            chain.get_last_delivered_elsewhere().is_some() && !self.awaits_unavailable_message(chain.first)
        })
    }

    /// Returns the chains whose head is pruned, and those that wait for one of them, directly or not.
    pub fn find_chains_awaiting_pruned(&self) -> BTreeSet<Slot> {
        let pruned = self.chains.values().flatten().filter(|chain| chain.is_head_pruned());
        let mut unvisited: Vec<_> = pruned.map(|chain| chain.first).collect();
        let mut chains = BTreeSet::from_iter(unvisited.iter().copied());
        while let Some(first) = unvisited.pop() {
            let max_slot = *Slot::range_of(MemberId(u16::MAX)).end();
            // Carriers may record any earlier original.
            let start = if first.seq.is_carrier() { *Slot::range_of(first.sender).start() } else { first };
            let waiters = self.waiters.range((start, Slot::default())..=(first.with_index(u32::MAX), max_slot));
            unvisited.extend(waiters.map(|(_, waiter)| waiter.chain()).filter(|&chain| chains.insert(chain)));
        }
        chains
    }

    /// Returns the number of messages that are delivered elsewhere in [`Self::find_chains_awaiting_pruned`].
    pub fn count_messages_awaiting_pruned(&self) -> u64 {
        let chains = self.find_chains_awaiting_pruned().into_iter().filter_map(|first| self.get_chain(first));
        chains.map(|chain| u64::from(chain.backlog.delivered)).sum()
    }

    /// Sets the senders whose deliveries wait for pruned history. The others may need this node's votes for their new
    /// messages meanwhile, so a decided `prev` counts as voted for, as it would after its delivery or a gap. Only a
    /// successor of all their known deliveries gets an echo, since this node may have forgotten echoes before those.
    pub fn set_unrecovered_senders(&mut self, senders: BTreeSet<MemberId>) {
        let changed = &self.unrecovered_senders ^ &senders;
        self.unrecovered_senders = senders;
        changed.into_iter().for_each(|sender| self.mark_sender_changed(sender));
    }

    pub(super) fn is_unrecovered(&self, sender: MemberId) -> bool {
        self.unrecovered_senders.contains(&sender)
    }

    /// Returns whether `header` skips no slot that is delivered only elsewhere. `chain` is its own.
    pub(super) fn follows_all_deliveries(&self, chain: &Chain, header: &Header) -> bool {
        let chains = self.chains[chain.first.sender].iter().chain([chain]);
        chains.filter_map(Chain::get_last_delivered_elsewhere).max() <= header.prev().map(|prev| prev.slot)
    }

    /// Returns the lowest index in the chain of `slot` that can still get an echo of this node.
    pub fn get_first_echoable_index(&self, slot: Slot) -> u32 {
        if self.is_unrecovered(slot.sender) {
            self.get_ends(slot).delivered
        } else {
            self.frontier.get_next_index(slot)
        }
    }

    /// Lists the parts of `range` that this node can serve, given the `retained` indexes of its log in any order. Parts
    /// beyond [`MAX_HELD_RUNS`] are merged, so the result never omits a held slot.
    pub fn list_holdings(&self, range: SlotRange, mut retained: Vec<Range<u32>>) -> Vec<SlotRange> {
        if let Some(chain) = self.get_chain(range.first) {
            let versions = chain.versions.range(chain.find_slot(range.first.index()).start..);
            let stored = versions.take_while(|version| version.index < range.end).filter(|version| version.is_stored());
            retained.extend(stored.map(|version| version.index..version.index + 1));
        }
        retained.sort_by_key(|indexes| indexes.start);
        let mut runs = Vec::new();
        retained.into_iter().for_each(|indexes| push_run(&mut runs, indexes));
        if let Some(excess_count) = runs.len().checked_sub(MAX_HELD_RUNS) {
            runs[excess_count].start = runs[0].start;
            runs.drain(..excess_count);
        }
        runs.into_iter().map(|run| SlotRange { first: range.first.with_index(run.start), end: run.end }).collect()
    }
}
