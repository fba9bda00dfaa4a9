//! Bounds the bytes that a catch-up stores before it can deliver them, which retention cannot remove.

use super::Broadcast;
use super::chain::Chain;
use crate::types::Slot;

/// Parts of the log's byte limit. Once the fetched messages take the first, only chains below an equal share of the second
/// fetch more, since the others may wait for them. Pulls in flight and later, pushed messages each take the second too.
const FETCHED_DIVISOR: u64 = 4;
const RESERVE_DIVISOR: u64 = 8;
/// A smaller limit counts as this, whose reserve holds the initial pull window.
const MIN_RETENTION_BYTES: u64 = 8 << 20;

pub struct BacklogSize {
    retention_bytes: u64,
    chain_count: u64,
    fetched_bytes: u64,
    later_bytes: u64,
}

impl Default for BacklogSize {
    fn default() -> Self {
        Self { retention_bytes: u64::MAX, chain_count: 0, fetched_bytes: 0, later_bytes: 0 }
    }
}

impl BacklogSize {
    pub fn get_reserve_bytes(&self) -> u64 {
        self.retention_bytes / RESERVE_DIVISOR
    }

    pub(super) fn is_full(&self, chain: &Chain) -> bool {
        self.fetched_bytes >= self.retention_bytes / FETCHED_DIVISOR
            && chain.fetched_bytes * self.chain_count.max(1) >= self.get_reserve_bytes()
    }

    pub(super) fn is_full_of_later_messages(&self) -> bool {
        self.later_bytes > self.get_reserve_bytes()
    }

    pub(super) fn record_message(&mut self, chain: &mut Chain, index: u32, size: usize) {
        if index < chain.pulled_end {
            chain.fetched_bytes += size as u64;
            self.fetched_bytes += size as u64;
        }
    }
}

impl Broadcast {
    pub fn set_retention_bytes(&mut self, retention_bytes: u64) {
        self.backlog_size.retention_bytes = retention_bytes.max(MIN_RETENTION_BYTES);
    }

    pub fn backlog_size(&self) -> &BacklogSize {
        &self.backlog_size
    }

    /// Counts the stored messages that are delivered elsewhere, and resumes the chains that have room again.
    pub fn measure_backlog(&mut self) {
        let mut size = BacklogSize { retention_bytes: self.backlog_size.retention_bytes, ..BacklogSize::default() };
        for chain in self.chains.values_mut().flatten() {
            chain.fetched_bytes = 0;
            if chain.ends.delivered <= chain.next_index {
                continue;
            }
            let fetched_end = chain.pulled_end.max(chain.get_signed_end());
            for version in chain.versions.iter().take_while(|version| version.index < chain.ends.delivered) {
                let sum = if version.index < fetched_end { &mut chain.fetched_bytes } else { &mut size.later_bytes };
                *sum += u64::from(version.stored_size);
            }
            (size.chain_count, size.fetched_bytes) = (size.chain_count + 1, size.fetched_bytes + chain.fetched_bytes);
        }
        let with_room = self.chains.values_mut().flatten().filter(|chain| !size.is_full(chain));
        let resumed: Vec<_> = with_room
            .filter_map(|chain| std::mem::take(&mut chain.is_fetch_suspended).then_some(chain.first))
            .collect();
        resumed.into_iter().for_each(|first| _ = self.mark_changed(first));
        self.backlog_size = size;
    }

    /// Returns whether there is room to pull `slot`. Otherwise it is reported as missing again when there is.
    pub fn try_start_pull(&mut self, slot: Slot) -> bool {
        let Ok(chain_index) = self.search_chain(slot) else { return true };
        let (chain, index) = (&mut self.chains[slot.sender][chain_index], slot.index());
        if index >= chain.ends.delivered.min(chain.scanned_end.max(chain.floor)) {
            return index >= chain.ends.delivered || !chain.is_fetch_suspended;
        }
        if self.backlog_size.is_full(chain) && index > chain.next_index {
            // Pruned history is decided only by all its successors, so its headers are fetched in any case.
            if index < chain.floor {
                return !chain.versions.range(chain.find_slot(index)).any(|version| version.is_decided);
            }
            if index >= chain.pulled_end.max(chain.next_index.max(chain.floor) + 1 + chain.extra_lookahead) {
                (chain.scanned_end, chain.is_fetch_suspended) = (index, true);
                return false;
            }
        }
        chain.pulled_end = chain.pulled_end.max(slot.end());
        true
    }
}
