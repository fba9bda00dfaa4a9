//! The gaps among the retained entries, from which a node tells its peers exactly which slots it holds.

use std::collections::BTreeMap;
use std::ops::Range;

use nuhaven_proto::storage::Gap;
use nuhaven_proto::types::Slot;

use crate::entry::StoredEntry;
use crate::index::terms::Clause;
use crate::search::MAX_STEP_ENTRY_COUNT;
use crate::{Direction, Reader};

#[derive(Default)]
pub struct RetainedGaps {
    /// Keyed by [`Slot::chain`]. The ranges of a chain ascend, and are not adjacent.
    indexes_by_chain: BTreeMap<Slot, Vec<Range<u32>>>,
}

impl Reader {
    /// Lists the readable gaps in `positions`, each with its position. Reads no file if every gap is pruned.
    pub fn list_gaps(&self, mut positions: Range<u64>) -> Vec<(u64, Gap)> {
        let state = self.shared.state.read();
        let has_gaps = state.log.gap_floors.last_slots().any(|slot| !state.log.pruned_floors.contains(slot));
        drop(state);
        let (mut gaps, clauses) = (Vec::new(), [Clause::for_all_gaps()]);
        while has_gaps && !positions.is_empty() {
            for position in self.find_candidates(&mut positions, &clauses, Direction::Forward, MAX_STEP_ENTRY_COUNT) {
                if let Ok(Some(entries)) = self.shared.read_stored_entries(position..position + 1)
                    && let [StoredEntry::Gap(gap, _)] = entries[..]
                {
                    gaps.push((position, gap));
                }
            }
        }
        gaps
    }
}

impl RetainedGaps {
    /// An unreadable gap counts as held, which only makes a searching peer wait.
    pub fn load(reader: &Reader) -> Self {
        let (mut gaps, positions) = (Self::default(), reader.shared.state.read().positions());
        reader.list_gaps(positions).into_iter().for_each(|(_, gap)| gaps.insert(gap));
        gaps
    }

    /// The gaps of one chain must be inserted in ascending order.
    pub fn insert(&mut self, gap: Gap) {
        let ranges = self.indexes_by_chain.entry(gap.last.chain()).or_default();
        let adjacent = ranges.pop_if(|last| last.end == gap.first_index);
        ranges.push(adjacent.map_or(gap.first_index, |range| range.start)..gap.last.end());
    }

    /// Lists the gaps of the chain of `slot` above `pruned_floor`, and forgets the others.
    pub fn list_ranges(&mut self, slot: Slot, pruned_floor: u32) -> &[Range<u32>] {
        let Some(ranges) = self.indexes_by_chain.get_mut(&slot.chain()) else { return &[] };
        ranges.retain(|range| range.end > pruned_floor);
        ranges
    }
}
