//! Maps the steps of one list to their rows in the vote table, with two loads and without a hash.

use super::tip_table::SlotKey;
use crate::member_table::MemberTable;
use crate::types::MemberId;

const MIN_RING_SIZE: usize = 2;
const MAX_RING_SIZE: usize = 512;
const GROWTH_FACTOR: usize = 4;

/// Where the votes of one kind for one slot are collected.
#[derive(Clone, Copy)]
pub struct Target {
    pub position: u16,
    pub row: u16,
}

#[derive(Clone, Copy)]
struct Cell {
    code: u32,
    target: Target,
}

/// No key has this code.
const EMPTY_CELL: Cell = Cell { code: u32::MAX, target: Target { position: 0, row: 0 } };

/// A range of cells that is indexed by the low bits of a code. The default is the first cell, which stays empty.
#[derive(Clone, Copy, Default)]
struct Ring {
    start: u16,
    mask: u16,
}

impl Ring {
    #[inline(always)]
    fn get_index(self, code: u32) -> usize {
        usize::from(self.start) + (code & u32::from(self.mask)) as usize
    }

    fn get_range(self) -> std::ops::Range<usize> {
        usize::from(self.start)..usize::from(self.start) + usize::from(self.mask) + 1
    }
}

/// The voters of one pass name a few consecutive indexes of each sender, so each sender has a ring of about that size.
pub struct StepCache {
    rings: MemberTable<Ring>,
    cells: Vec<Cell>,
    /// The senders with a ring.
    senders: Vec<MemberId>,
}

impl Default for StepCache {
    fn default() -> Self {
        Self { rings: MemberTable::default(), cells: vec![EMPTY_CELL], senders: Vec::new() }
    }
}

impl StepCache {
    /// Returns a function that finds the target of a key. It holds the slices in registers.
    #[inline(always)]
    pub fn create_finder(&self) -> impl Fn(SlotKey) -> Option<Target> {
        let (rings, cells) = (self.rings.as_slice(), &self.cells[..]);
        #[inline(always)]
        move |key| {
            let cell = cells.get(rings.get(key.sender.index())?.get_index(key.code))?;
            (cell.code == key.code).then_some(cell.target)
        }
    }

    /// May evict other keys. Only a ring of which a quarter is used grows, so scattered keys allocate no large one.
    pub fn insert(&mut self, key: SlotKey, target: Target) {
        if self.cells.len() + MAX_RING_SIZE > usize::from(u16::MAX) {
            self.clear();
        }
        let mut ring = self.rings[key.sender];
        let size = ring.get_range().len();
        let is_used = |cell: &&Cell| cell.code != EMPTY_CELL.code;
        if ring.start == 0 {
            self.senders.push(key.sender);
            ring = self.allocate_ring(MIN_RING_SIZE);
        } else if ![EMPTY_CELL.code, key.code].contains(&self.cells[ring.get_index(key.code)].code)
            && size < MAX_RING_SIZE
            && GROWTH_FACTOR * self.cells[ring.get_range()].iter().filter(is_used).count() >= size
        {
            for index in std::mem::replace(&mut ring, self.allocate_ring(GROWTH_FACTOR * size)).get_range() {
                if let Some(&cell) = Some(&self.cells[index]).filter(is_used) {
                    self.cells[ring.get_index(cell.code)] = cell;
                }
            }
        }
        self.rings[key.sender] = ring;
        self.cells[ring.get_index(key.code)] = Cell { code: key.code, target };
    }

    fn allocate_ring(&mut self, size: usize) -> Ring {
        let start = self.cells.len();
        self.cells.resize(start + size, EMPTY_CELL);
        Ring { start: start as u16, mask: size as u16 - 1 }
    }

    pub fn remove_sender(&mut self, sender: MemberId) {
        self.rings[sender] = Ring::default();
    }

    pub fn clear(&mut self) {
        self.senders.drain(..).for_each(|sender| self.rings[sender] = Ring::default());
        self.cells.truncate(1);
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn create_target(key: SlotKey) -> Target {
        Target { position: key.sender.0, row: key.code as u16 }
    }

    #[test]
    fn cache_never_returns_the_target_of_another_key() {
        let (mut rng, mut cache) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), StepCache::default());
        let mut hit_count = 0;
        for _ in 0..200_000 {
            let key = SlotKey { sender: MemberId(rng.random_range(0..200)), code: rng.random_range(0..600) };
            let target = cache.create_finder()(key);
            match target {
                Some(Target { position, row }) => assert_eq!((position, row), (key.sender.0, key.code as u16)),
                None => cache.insert(key, create_target(key)),
            }
            hit_count += usize::from(target.is_some());
        }
        assert!(hit_count > 1000, "{hit_count} hits");
    }

    #[test]
    fn consecutive_keys_stay_cached_after_their_ring_has_grown() {
        let mut cache = StepCache::default();
        let keys = (0..100).map(|rank| SlotKey { sender: MemberId(7), code: 5000 + rank * 37 % 100 });
        keys.clone().chain(keys.clone()).for_each(|key| cache.insert(key, create_target(key)));
        assert!(keys.clone().all(|key| cache.create_finder()(key).is_some()));
        cache.clear();
        assert!(keys.clone().all(|key| cache.create_finder()(key).is_none()));
    }
}
