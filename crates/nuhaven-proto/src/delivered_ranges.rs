//! Remembers which updates below a gap this node has delivered. After pruning, the log has only the end of each chain's last
//! gap, and no longer shows where its gaps started.
//!
//! A range is only ever a positive statement. So a gap that an older release has recorded makes no range wrong.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::durability::{EntryKind, Log};
use crate::recorded::RecordedUpdates;
use crate::storage::{Gap, Recovered};
use crate::types::{Seq, Slot};

/// A further range replaces the oldest one of its chain.
const MAX_RANGES_PER_CHAIN: usize = 16;

#[derive(Default)]
pub struct DeliveredRanges {
    /// Ascending indexes of originals, by the number of their entry in the log.
    ranges_by_chain: BTreeMap<u64, Vec<Range<u32>>>,
}

fn to_entry_number(slot: Slot) -> u64 {
    u64::from(slot.sender.0) << (u64::BITS - Seq::INDEX_BITS) | slot.seq.0 >> Seq::INDEX_BITS
}

/// Returns the recorded indexes in the chain of `slot` that no gap can have skipped.
fn get_range_above_gaps(log: &mut Log, recorded: &RecordedUpdates, slot: Slot) -> Range<u32> {
    if recorded.is_below_carrier_gap(slot) { 0..0 } else { log.storage.get_gap_floor(slot)..recorded.get_end(slot) }
}

impl DeliveredRanges {
    pub fn new(recovered: &Recovered) -> Self {
        Self { ranges_by_chain: EntryKind::DeliveredRanges.decode_entries(recovered).collect() }
    }

    /// Stores the ranges that `gap` would put in doubt. Call it before `log` and `recorded` have that gap or its updates.
    pub fn save_ranges(&mut self, log: &mut Log, recorded: &RecordedUpdates, gap: Gap) {
        let is_affected =
            |chain: &Slot| if gap.last.seq.is_carrier() { *chain < gap.last } else { *chain == gap.last.chain() };
        for chain in recorded.get_chains(gap.last.sender).iter().map(|chain| chain.last.chain()).filter(is_affected) {
            let range = get_range_above_gaps(log, recorded, chain);
            if !range.is_empty() {
                let ranges = self.ranges_by_chain.entry(to_entry_number(chain)).or_default();
                ranges.push(range);
                ranges.drain(..ranges.len().saturating_sub(MAX_RANGES_PER_CHAIN));
                log.set_entry(EntryKind::DeliveredRanges.to_key(to_entry_number(chain)), ranges);
            }
        }
    }

    /// Returns whether the original in `slot` is known to have had a record instead of a gap.
    pub fn contains(&self, log: &mut Log, recorded: &RecordedUpdates, slot: Slot) -> bool {
        let saved = self.ranges_by_chain.get(&to_entry_number(slot)).into_iter().flatten();
        saved.chain([&get_range_above_gaps(log, recorded, slot)]).any(|range| range.contains(&slot.index()))
    }
}
