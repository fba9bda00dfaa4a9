//! Bounds the bytes that a catch-up stores before it can deliver them, which retention cannot remove.
//!
//! It limits only what is fetched. A stored payload is never released for room, since a vote for it proves that it is stored.

use super::Broadcast;
use super::chain::{Chain, Version};
use crate::config::WORKING_SPACE_BYTES;
use crate::frontier::Frontier;
use crate::types::Slot;

/// Parts of the working space. Once the fetched messages take the first, only the next messages to deliver are fetched,
/// within the second. Pulls in flight and later, pushed messages each take the second too.
const FETCHED_DIVISOR: u64 = 4;
const RESERVE_DIVISOR: u64 = 8;

pub struct BacklogSize {
    working_space_bytes: u64,
    fetched_bytes: u64,
    later_bytes: u64,
    /// Whether a fetched message has been delivered, or a header of pruned history has arrived, since the last measurement.
    has_advanced: bool,
}

impl Default for BacklogSize {
    fn default() -> Self {
        Self { working_space_bytes: WORKING_SPACE_BYTES, fetched_bytes: 0, later_bytes: 0, has_advanced: false }
    }
}

impl BacklogSize {
    fn get_reserve_bytes(&self) -> u64 {
        self.working_space_bytes / RESERVE_DIVISOR
    }

    /// Pulls in flight may also take the room that fetched messages leave unused. The reserve counts only once, since the log
    /// may grow to twice its undelivered messages and two segments, which must fit the working space.
    pub fn get_max_pulled_bytes(&self) -> u64 {
        self.get_reserve_bytes() + (self.working_space_bytes / FETCHED_DIVISOR).saturating_sub(self.fetched_bytes)
    }

    pub(super) fn is_full(&self) -> bool {
        self.fetched_bytes >= self.working_space_bytes / FETCHED_DIVISOR
    }

    /// Returns whether a full backlog may permit further pulls than at the last [`Broadcast::measure_backlog`].
    pub fn needs_refill(&self) -> bool {
        self.has_advanced && self.is_full()
    }

    pub(super) fn record_delivery(&mut self, chain: &Chain) {
        self.has_advanced |= chain.next_index < chain.pulled_end;
    }

    pub(super) fn record_header(&mut self, chain: &Chain, index: u32) {
        self.has_advanced |= index < chain.floor;
    }

    /// Returns the end of the slots of `chain` whose payloads may be fetched.
    pub(super) fn find_room_end(&self, chain: &mut Chain) -> u32 {
        if self.is_full() { chain.find_reserve_end().max(chain.next_index + 1) } else { u32::MAX }
    }

    fn has_room(&self, chain: &mut Chain, index: u32) -> bool {
        index < self.find_room_end(chain)
    }

    pub(super) fn is_full_of_later_messages(&self) -> bool {
        self.later_bytes > self.get_reserve_bytes()
    }

    pub(super) fn record_message(&mut self, chain: &mut Chain, index: u32, size: usize) {
        chain.reserve_end = None;
        if index < chain.pulled_end {
            self.fetched_bytes += size as u64;
        }
    }
}

impl Version {
    /// Only then is its `prev` decided too.
    pub(super) fn has_decided_header(&self) -> bool {
        self.is_decided && self.is_signed
    }
}

impl Chain {
    /// Messages beyond a slot do not count for it, since they cannot be delivered and free their room before it is.
    fn find_reserve_end(&mut self) -> u32 {
        *self.reserve_end.get_or_insert_with(|| {
            let mut stored_bytes = 0;
            let last = self.versions.iter().find(|version| {
                stored_bytes += u64::from(version.stored_size);
                stored_bytes >= self.reserve_bytes
            });
            if self.reserve_bytes == 0 { 0 } else { last.map_or(u32::MAX, |version| version.index) }
        })
    }

    /// Returns the end of the slots above the floor that are pulled even without room.
    fn get_requested_end(&self) -> u32 {
        self.pulled_end.max(self.next_index.max(self.floor) + 1 + self.extra_lookahead)
    }

    /// Returns whether the chain has a backlog that does not wait for an earlier chain of its sender.
    fn has_next_deliveries(&self, frontier: &Frontier) -> bool {
        let mut firsts = self.versions.range(self.find_slot(0)).filter_map(|version| version.details.as_ref());
        self.ends.delivered > self.next_index
            && (self.next_index > 0
                || firsts.any(|details| details.header.prev().is_none_or(|prev| frontier.contains(prev.slot))))
    }
}

impl Broadcast {
    pub fn set_working_space_bytes(&mut self, working_space_bytes: u64) {
        self.backlog_size.working_space_bytes = working_space_bytes;
    }

    pub fn backlog_size(&self) -> &BacklogSize {
        &self.backlog_size
    }

    /// Counts the stored messages that are delivered elsewhere, and resumes the chains that have room again.
    pub fn measure_backlog(&mut self) {
        let mut size =
            BacklogSize { working_space_bytes: self.backlog_size.working_space_bytes, ..BacklogSize::default() };
        for chain in self.chains.values().flatten().filter(|chain| chain.ends.delivered > chain.next_index) {
            let fetched_end = chain.pulled_end.max(chain.get_signed_end());
            for version in chain.versions.iter().take_while(|version| version.index < chain.ends.delivered) {
                let sum = if version.index < fetched_end { &mut size.fetched_bytes } else { &mut size.later_bytes };
                *sum += u64::from(version.stored_size);
            }
        }
        self.divide_reserve();
        let mut resumed = Vec::new();
        for chain in self.chains.values_mut().flatten().filter(|chain| chain.is_fetch_suspended) {
            if chain.ends.delivered <= chain.next_index || size.has_room(chain, chain.scanned_end) {
                chain.is_fetch_suspended = false;
                resumed.push(chain.first);
            }
        }
        resumed.into_iter().for_each(|first| _ = self.mark_changed(first));
        self.backlog_size = size;
    }

    /// Half of the reserve follows the senders' backlogs, so that all advance by the same period of history. The other half
    /// is divided equally, since a small backlog may be one burst.
    fn divide_reserve(&mut self) {
        let mut weights = Vec::new();
        for chains in self.chains.values_mut() {
            let backlog_count: u64 = chains.iter().map(|chain| u64::from(chain.backlog.delivered)).sum();
            for chain in chains {
                (chain.reserve_bytes, chain.reserve_end) = (0, None);
                if chain.has_next_deliveries(&self.frontier) {
                    weights.push((&mut chain.reserve_bytes, backlog_count.max(1) as f64));
                }
            }
        }
        let (chain_count, weight_sum) = (weights.len() as f64, weights.iter().map(|(_, weight)| weight).sum::<f64>());
        for (reserve_bytes, weight) in weights {
            let share = (weight / weight_sum).midpoint(1.0 / chain_count);
            *reserve_bytes = (self.backlog_size.get_reserve_bytes() as f64 * share) as u64;
        }
    }

    /// Returns whether `slot` is pruned history without a decided header, and whose payload the log would not store now.
    pub fn needs_only_header(&self, slot: Slot) -> bool {
        let is_decided =
            |chain: &Chain| chain.versions.range(chain.find_slot(slot.index())).any(Version::has_decided_header);
        self.backlog_size.is_full() && self.is_below_floor(slot) && !self.get_chain(slot).is_some_and(is_decided)
    }

    /// Returns whether there is room to pull `slot`. Otherwise it is reported as missing again when there is.
    pub fn try_start_pull(&mut self, slot: Slot) -> bool {
        let Ok(chain_index) = self.search_chain(slot) else { return true };
        let is_unrecovered = self.is_unrecovered(slot.sender);
        let (chain, index) = (&mut self.chains[slot.sender][chain_index], slot.index());
        if index >= chain.ends.delivered.min(chain.scanned_end.max(chain.floor)) {
            return index >= chain.get_first_voting_index(is_unrecovered) || !chain.is_fetch_suspended;
        }
        if !self.backlog_size.has_room(chain, index) {
            // Pruned history is decided only by all its successors, so its headers are fetched in any case.
            if index < chain.floor {
                return !chain.versions.range(chain.find_slot(index)).any(Version::has_decided_header);
            }
            if index >= chain.get_requested_end() {
                (chain.scanned_end, chain.is_fetch_suspended) = (index, true);
                return false;
            }
        }
        chain.pulled_end = chain.pulled_end.max(slot.end());
        true
    }
}
