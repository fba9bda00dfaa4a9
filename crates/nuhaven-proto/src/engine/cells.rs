//! The window of one voter's stream entries. Each entry has a cell, which holds its binding or its waiting votes.

use std::collections::VecDeque;

use super::tally::{Handle, Tallies};
use crate::wire::MAX_RETAINED_ENTRIES;

/// A bound cell is a [`Handle`]. An unbound one is this flag plus the votes received so far.
pub const UNBOUND: u32 = Handle::INVALID.0;
/// A ring buffer cycles through its whole capacity, so doubling it would waste both memory and CPU cache.
const CAPACITY_STEP: usize = 512;
const MAX_SPARSE_CELL_COUNT: usize = 256;

/// Omits old cells that are bound to a version that counts no more votes.
#[derive(Default)]
pub struct Cells {
    first_entry: u64,
    /// The remaining cells before `first_dense_entry`, by ascending offset from `first_entry`.
    sparse: Vec<(u32, u32)>,
    first_dense_entry: u64,
    dense: VecDeque<u32>,
}

impl Cells {
    pub fn first_entry(&self) -> u64 {
        self.first_entry
    }

    /// Moves the window forward to cover `first_entry..end_entry`.
    pub fn advance_window(&mut self, first_entry: u64, end_entry: u64, tallies: &Tallies) {
        if first_entry > self.first_entry {
            let shift = u32::try_from(first_entry - self.first_entry).unwrap_or(u32::MAX);
            self.sparse.retain(|&(offset, _)| offset >= shift);
            self.sparse.iter_mut().for_each(|(offset, _)| *offset -= shift);
            self.first_entry = first_entry;
        }
        self.drop_dense_cells(first_entry.saturating_sub(self.first_dense_entry));
        let cell_count = end_entry.saturating_sub(self.first_dense_entry) as usize;
        debug_assert!(cell_count <= MAX_RETAINED_ENTRIES);
        if cell_count <= self.dense.len() {
            return;
        }
        let excess_count = cell_count.saturating_sub(self.dense.capacity());
        if excess_count > 0 && !self.try_evict_cells(excess_count, tallies) {
            self.dense.reserve_exact(cell_count.next_multiple_of(CAPACITY_STEP) - self.dense.len());
        }
        self.dense.resize((end_entry - self.first_dense_entry) as usize, UNBOUND);
    }

    /// Removes the `count` oldest dense cells and makes the active ones sparse, unless there are too many of those.
    fn try_evict_cells(&mut self, count: usize, tallies: &Tallies) -> bool {
        let is_active = |cell: u32| cell >= UNBOUND || tallies.is_counting(Handle(cell));
        self.sparse.retain(|&(_, cell)| is_active(cell));
        let sparse_count = self.sparse.len();
        let max_count = (MAX_SPARSE_CELL_COUNT - sparse_count).min(count / 4 + 32);
        let first_offset = (self.first_dense_entry - self.first_entry) as u32;
        let mut active =
            (first_offset..).zip(self.dense.iter().copied().take(count)).filter(|&(_, cell)| is_active(cell));
        self.sparse.extend(active.by_ref().take(max_count));
        if count > self.dense.len() || active.next().is_some() {
            self.sparse.truncate(sparse_count);
            return false;
        }
        self.drop_dense_cells(count as u64);
        true
    }

    fn drop_dense_cells(&mut self, count: u64) {
        self.dense.drain(..count.min(self.dense.len() as u64) as usize);
        self.first_dense_entry += count;
    }

    /// Visits the present cells of `count` entries in contiguous parts, each with its offset from `first_entry`.
    #[inline(always)]
    pub fn visit_cells(&mut self, first_entry: u64, count: usize, mut visit: impl FnMut(usize, &mut [u32])) {
        let end_entry = first_entry + count as u64;
        let (front, back) = self.dense.as_mut_slices();
        for (part_entry, cells) in
            [(self.first_dense_entry + front.len() as u64, back), (self.first_dense_entry, front)]
        {
            let (start, end) = (first_entry.max(part_entry), end_entry.min(part_entry + cells.len() as u64));
            if start < end {
                let indexes = (start - part_entry) as usize..(end - part_entry) as usize;
                visit((start - first_entry) as usize, &mut cells[indexes]);
            }
        }
        if first_entry < self.first_dense_entry {
            let [start, end] = [first_entry, end_entry]
                .map(|entry| self.sparse.partition_point(|&(offset, _)| self.first_entry + u64::from(offset) < entry));
            for (offset, cell) in &mut self.sparse[start..end] {
                visit((self.first_entry + u64::from(*offset) - first_entry) as usize, std::slice::from_mut(cell));
            }
        }
    }

    pub fn get_cell(&self, entry: u64) -> Option<u32> {
        if entry >= self.first_dense_entry {
            return self.dense.get((entry - self.first_dense_entry) as usize).copied();
        }
        let index = self.sparse.binary_search_by_key(&entry, |&(offset, _)| self.first_entry + u64::from(offset));
        Some(self.sparse[index.ok()?].1)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut u32> {
        self.sparse.iter_mut().map(|(_, cell)| cell).chain(&mut self.dense)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn omits_only_cells_that_count_no_votes() {
        let (mut rng, mut tallies) = (ChaCha8Rng::seed_from_u64(1), Tallies::default());
        let [counting, decided] = [(); 2].map(|()| tallies.allocate(1, 4).unwrap());
        tallies.stop_counting(decided);
        for active_probability in [0.0, 0.02, 0.2, 1.0] {
            let (mut cells, mut expected) = (Cells::default(), Vec::new());
            for _ in 0..100 {
                let (start, count) = (expected.len(), rng.random_range(0..400));
                expected.extend((0..count).map(|_| match rng.random_bool(active_probability) {
                    true => [counting.0, UNBOUND | rng.random_range(0..8)][rng.random_range(0..2)],
                    false => decided.0,
                }));
                let first_entry = start.saturating_sub(rng.random_range(2000..3000));
                cells.advance_window(first_entry as u64, expected.len() as u64, &tallies);
                cells.visit_cells(start as u64, count, |offset, part| {
                    part.copy_from_slice(&expected[start + offset..][..part.len()]);
                });
                expected[..first_entry].fill(decided.0);

                let start = rng.random_range(0..=expected.len());
                let mut actual = vec![decided.0; rng.random_range(0..=expected.len() - start)];
                cells.visit_cells(start as u64, actual.len(), |offset, part| {
                    actual[offset..][..part.len()].copy_from_slice(part);
                });
                assert_eq!(actual, expected[start..][..actual.len()]);
                assert!((0..).zip(&expected).all(|(entry, &cell)| cells.get_cell(entry).unwrap_or(decided.0) == cell));
            }
            assert_eq!(cells.dense.capacity() == CAPACITY_STEP, active_probability < 0.1);
        }
    }
}
