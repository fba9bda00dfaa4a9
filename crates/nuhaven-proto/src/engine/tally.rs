//! Handles and vote counters, laid out so that a frame touches few cache lines.
//!
//! Handles are allocated in tiles of 64, so messages of similar age are adjacent. One voter's votes for a whole tile
//! are four words.

use std::collections::{BTreeMap, VecDeque};

use crate::params::Thresholds;
use crate::sample::Sample;
use crate::types::{MemberId, Votes};

const INDEX_BITS: u32 = 18;
pub const MAX_ENTRY_COUNT: usize = 1 << INDEX_BITS;
const TILE_SIZE: usize = 64;
/// A tile is used again once this many of its indexes are free.
const MIN_REUSED_INDEXES: u32 = 48;

/// Vote kinds as indexes; kind `k` is bit `k` of [`Votes`].
pub const ECHO: usize = 0;
pub const READY: usize = 1;
pub const COMMIT: usize = 2;
pub const DELIVERED: usize = 3;

/// A table index (18 bits) and its generation (13 bits). The top bit is never set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Handle(pub u32);

impl Handle {
    pub const MIN: Self = Self(0);
    /// Greater than every valid handle.
    pub const INVALID: Self = Self(1 << 31);

    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize % MAX_ENTRY_COUNT
    }

    #[inline]
    fn tile_bit(self) -> u64 {
        1 << (self.index() % TILE_SIZE)
    }
}

/// A sample member whose votes are being counted.
pub struct Voter<'a> {
    member: MemberId,
    roster_version: u16,
    position: u16,
    thresholds: Thresholds,
    old_samples: &'a BTreeMap<u16, Sample>,
}

impl<'a> Voter<'a> {
    pub fn new(member: MemberId, current: &Sample, old_samples: &'a BTreeMap<u16, Sample>) -> Self {
        let Sample { roster_version, thresholds, .. } = *current;
        Self { member, roster_version, position: current.get_position(member), thresholds, old_samples }
    }

    #[cold]
    fn find_in_old_sample(&self, roster_version: u16) -> (u16, Thresholds) {
        let sample = self.old_samples.get(&roster_version);
        sample.map_or((Sample::ABSENT, self.thresholds), |sample| (sample.get_position(self.member), sample.thresholds))
    }
}

#[derive(Clone, Copy)]
struct Tally {
    /// The handle in use at this index, or the next one while the index is free.
    handle: Handle,
    roster_version: u16,
    is_used: bool,
    is_counting: bool,
    counts: [u16; 4],
}

struct Tile {
    /// By sample position and vote kind, the indexes that have this vote. Empty while no index counts votes.
    votes: Vec<[u64; 4]>,
    free: u64,
    counting: u64,
    /// In [`Tallies::reusable_tiles`].
    is_listed: bool,
}

#[derive(Default)]
pub struct Tallies {
    tallies: Vec<Tally>,
    tiles: Vec<Tile>,
    /// The tile that handles are allocated from, and its free indexes whose votes are cleared.
    open_tile: (usize, u64),
    reusable_tiles: VecDeque<usize>,
    /// Indexes whose generation wrapped. They are reused only after [`Self::release_retired`].
    retired: Vec<Handle>,
    used_count: usize,
    /// Entries for which a broadcast rule may have become true.
    pub changed: VecDeque<Handle>,
}

impl Tallies {
    pub fn len(&self) -> usize {
        self.used_count
    }

    /// Allocates a handle that counts the votes of `sample_size` members. Returns `None` if none is free.
    pub fn allocate(&mut self, roster_version: u16, sample_size: u16) -> Option<Handle> {
        if self.open_tile.1 == 0 {
            self.open_next_tile()?;
        }
        let (tile_index, cleared) = &mut self.open_tile;
        let tally = &mut self.tallies[*tile_index * TILE_SIZE + cleared.trailing_zeros() as usize];
        *tally = Tally { handle: tally.handle, roster_version, is_used: true, is_counting: true, counts: [0; 4] };
        let (tile, bit) = (&mut self.tiles[*tile_index], tally.handle.tile_bit());
        *cleared &= !bit;
        tile.counting |= bit;
        tile.votes.resize(tile.votes.len().max(sample_size.into()), [0; 4]);
        self.used_count += 1;
        Some(tally.handle)
    }

    fn open_next_tile(&mut self) -> Option<()> {
        let tile_index = match self.reusable_tiles.pop_front() {
            Some(tile_index) => tile_index,
            None if self.tallies.len() < MAX_ENTRY_COUNT => {
                let indexes = self.tallies.len() as u32..(self.tallies.len() + TILE_SIZE) as u32;
                let (roster_version, is_used, is_counting, counts) = Default::default();
                let handles = indexes.map(Handle);
                self.tallies.extend(handles.map(|handle| Tally {
                    handle,
                    roster_version,
                    is_used,
                    is_counting,
                    counts,
                }));
                self.tiles.push(Tile { votes: Vec::new(), free: u64::MAX, counting: 0, is_listed: false });
                self.tiles.len() - 1
            }
            None => (0..self.tiles.len()).max_by_key(|&index| self.tiles[index].free.count_ones())?,
        };
        let tile = &mut self.tiles[tile_index];
        let free = std::mem::take(&mut tile.free);
        tile.is_listed = false;
        tile.votes.as_flattened_mut().iter_mut().for_each(|word| *word &= !free);
        self.open_tile = (tile_index, free);
        (free != 0).then_some(())
    }

    pub fn free(&mut self, handle: Handle) {
        self.stop_counting(handle);
        self.used_count -= 1;
        let next = Handle((handle.0 + (1 << INDEX_BITS)) % Handle::INVALID.0);
        let tally = &mut self.tallies[handle.index()];
        (tally.handle, tally.is_used) = (next, false);
        if next > handle { self.mark_free(next) } else { self.retired.push(next) }
    }

    fn mark_free(&mut self, handle: Handle) {
        let tile = &mut self.tiles[handle.index() / TILE_SIZE];
        tile.free |= handle.tile_bit();
        if tile.free.count_ones() >= MIN_REUSED_INDEXES && !std::mem::replace(&mut tile.is_listed, true) {
            self.reusable_tiles.push_back(handle.index() / TILE_SIZE);
        }
    }

    pub fn retired_count(&self) -> usize {
        self.retired.len()
    }

    /// Reuses retired indexes. The caller must have dropped every stale handle through which votes are counted.
    pub fn release_retired(&mut self) {
        std::mem::take(&mut self.retired).into_iter().for_each(|handle| self.mark_free(handle));
    }

    #[inline]
    pub fn contains(&self, handle: Handle) -> bool {
        let tally = &self.tallies[handle.index()];
        tally.handle == handle && tally.is_used
    }

    pub fn get_counts(&self, handle: Handle) -> [u16; 4] {
        self.tallies[handle.index()].counts
    }

    pub fn get_vote_total(&self, handle: Handle) -> u32 {
        self.get_counts(handle).into_iter().map(u32::from).sum()
    }

    pub fn has_vote(&self, handle: Handle, position: usize, kind: usize) -> bool {
        let words = self.tiles[handle.index() / TILE_SIZE].votes.get(position);
        words.is_some_and(|words| words[kind] & handle.tile_bit() != 0)
    }

    /// Counts a vote that is bound to the id of `handle`, once per voter and kind.
    ///
    /// Votes use the sample of the slot's roster. Delivery reports use the current sample, because the members of an
    /// old one may all have left.
    #[inline(always)]
    pub fn count_vote(&mut self, handle: Handle, kind: usize, voter: &Voter<'_>) {
        let tally = &mut self.tallies[handle.index()];
        if tally.handle != handle || !tally.is_counting {
            return;
        }
        let (position, thresholds) = if tally.roster_version == voter.roster_version || kind == DELIVERED {
            (voter.position, voter.thresholds)
        } else {
            voter.find_in_old_sample(tally.roster_version)
        };
        let Some(words) = self.tiles[handle.index() / TILE_SIZE].votes.get_mut(usize::from(position)) else { return };
        if words[kind] & handle.tile_bit() != 0 {
            return;
        }
        words[kind] |= handle.tile_bit();
        tally.counts[kind] += 1;
        let Thresholds { echo_threshold, feedback_threshold, ready_threshold, commit_threshold, .. } = thresholds;
        let threshold = [echo_threshold, ready_threshold, commit_threshold, feedback_threshold][kind];
        if tally.counts[kind] == threshold || tally.counts[kind] == feedback_threshold {
            self.changed.push_back(handle);
        }
    }

    /// Counts a set of votes. A delivery report also counts as ready and commit.
    #[inline]
    pub fn count_votes(&mut self, handle: Handle, mut votes: Votes, voter: &Voter<'_>) {
        if votes.contains(Votes::DELIVERED) {
            votes |= Votes::READY | Votes::COMMIT;
        }
        for kind in [ECHO, READY, COMMIT, DELIVERED] {
            if votes.0 & (1 << kind) != 0 {
                self.count_vote(handle, kind, voter);
            }
        }
    }

    pub fn stop_counting(&mut self, handle: Handle) {
        self.tallies[handle.index()].is_counting = false;
        let tile = &mut self.tiles[handle.index() / TILE_SIZE];
        tile.counting &= !handle.tile_bit();
        if tile.counting == 0 {
            tile.votes = Vec::new();
        }
    }

    /// Forgets all delivery reports, and makes room for those of a new current sample.
    pub fn reset_delivery_reports(&mut self, sample_size: u16) {
        self.tallies.iter_mut().for_each(|tally| tally.counts[DELIVERED] = 0);
        for tile in self.tiles.iter_mut().filter(|tile| tile.counting != 0) {
            tile.votes.iter_mut().for_each(|words| words[DELIVERED] = 0);
            tile.votes.resize(tile.votes.len().max(sample_size.into()), [0; 4]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    static NO_SAMPLES: BTreeMap<u16, Sample> = BTreeMap::new();

    fn create_voter(position: u16) -> Voter<'static> {
        let thresholds = Thresholds {
            sample_size: 5,
            echo_threshold: 4,
            feedback_threshold: 2,
            ready_threshold: 4,
            commit_threshold: 3,
        };
        Voter { member: MemberId(0), roster_version: 1, position, thresholds, old_samples: &NO_SAMPLES }
    }

    #[test]
    fn each_sample_member_counts_once_per_kind() {
        let mut tallies = Tallies::default();
        let handle = tallies.allocate(1, 5).unwrap();
        for position in [0, 0, 4, Sample::ABSENT] {
            tallies.count_votes(handle, Votes::ECHO, &create_voter(position));
        }
        tallies.count_votes(handle, Votes::DELIVERED, &create_voter(0));
        tallies.count_votes(handle, Votes::READY, &create_voter(0));
        assert_eq!(tallies.get_counts(handle), [2, 1, 1, 1]);
        assert_eq!(tallies.changed, [handle]);
    }

    #[test]
    fn reused_index_inherits_no_votes_and_ignores_stale_handles() {
        let mut tallies = Tallies::default();
        let handles: Vec<_> = (0..TILE_SIZE).map(|_| tallies.allocate(1, 5).unwrap()).collect();
        handles.iter().for_each(|&handle| tallies.count_votes(handle, Votes::ECHO, &create_voter(0)));
        handles[1..].iter().for_each(|&handle| tallies.free(handle));
        let reused = tallies.allocate(1, 5).unwrap();
        assert_eq!(reused.index(), handles[1].index());
        tallies.count_votes(handles[1], Votes::READY, &create_voter(0));
        tallies.count_votes(reused, Votes::ECHO, &create_voter(0));
        tallies.count_votes(handles[0], Votes::ECHO, &create_voter(0));
        assert_eq!([tallies.get_counts(reused), tallies.get_counts(handles[0])], [[1, 0, 0, 0]; 2]);
    }

    #[test]
    fn handle_is_not_repeated_before_retired_indexes_are_released() {
        let mut tallies = Tallies::default();
        let first = tallies.allocate(1, 1).unwrap();
        tallies.free(first);
        while tallies.retired_count() < 2 * TILE_SIZE {
            let handle = tallies.allocate(1, 1).unwrap();
            assert_ne!(handle, first);
            tallies.free(handle);
        }
    }
}
