//! Handles and vote counters, laid out so that a frame touches few cache lines.
//!
//! Handles are allocated in tiles of 64, so messages of similar age are adjacent. One voter's votes for a whole tile
//! are four words, and bit-sliced counters add a word of votes at once.

use std::collections::{BTreeMap, VecDeque};

use smallvec::SmallVec;

use crate::params::Thresholds;
use crate::prefetch::prefetch_value;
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
    fn tile_index(self) -> usize {
        self.index() / TILE_SIZE
    }

    #[inline]
    fn tile_offset(self) -> usize {
        self.index() % TILE_SIZE
    }

    #[inline]
    fn tile_bit(self) -> u64 {
        1 << self.tile_offset()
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

/// One 16-bit counter for each index of a tile. Word `n` holds bit `n` of every counter.
#[derive(Clone, Copy, Default)]
struct SlicedCounters([u64; 16]);

impl SlicedCounters {
    fn get_count(&self, offset: usize) -> u16 {
        self.0.iter().rev().fold(0, |count, word| count << 1 | (word >> offset) as u16 & 1)
    }

    /// Increments the counters in `mask`, and returns those that now equal one of `thresholds`. No counter or threshold
    /// may exceed `max_count`.
    #[inline]
    fn increment(&mut self, mask: u64, thresholds: [u16; 2], max_count: u16) -> u64 {
        let (mut carry, mut equal) = (mask, [mask; 2]);
        for (bit, word) in self.0[..(u16::BITS - max_count.leading_zeros()) as usize].iter_mut().enumerate() {
            (*word, carry) = (*word ^ carry, *word & carry);
            for (equal, threshold) in equal.iter_mut().zip(thresholds) {
                *equal &= *word ^ u64::from(threshold >> bit & 1).wrapping_sub(1);
            }
        }
        equal[0] | equal[1]
    }
}

/// Each `u64` is a set of the tile's indexes.
struct Tile {
    /// The handle in use at each index, or the next one while the index is free.
    handles: [Handle; TILE_SIZE],
    /// By sample position and vote kind, the indexes that have this vote. Empty while no index counts votes.
    votes: Vec<[u64; 4]>,
    counters: [SlicedCounters; 4],
    /// The indexes of each roster version.
    roster_versions: SmallVec<[(u16, u64); 1]>,
    /// By vote kind, the votes of the open [`VoteBatch`].
    staged: [u64; 4],
    free: u64,
    used: u64,
    counting: u64,
    /// In [`Tallies::staged_tiles`].
    is_staged: bool,
    /// In [`Tallies::reusable_tiles`].
    is_listed: bool,
}

impl Tile {
    fn new(tile_index: usize) -> Self {
        let handles = std::array::from_fn(|offset| Handle((tile_index * TILE_SIZE + offset) as u32));
        let (votes, counters, roster_versions, staged, used, counting, is_staged, is_listed) = Default::default();
        Self { handles, votes, counters, roster_versions, staged, free: u64::MAX, used, counting, is_staged, is_listed }
    }

    /// Counts the staged votes once per voter and kind.
    ///
    /// Votes use the sample of the slot's roster. Delivery reports use the current sample, because the members of an
    /// old one may all have left.
    fn count_staged(&mut self, voter: &Voter<'_>, changed: &mut VecDeque<Handle>) {
        let (staged, max_count, mut reached) = (std::mem::take(&mut self.staged), self.votes.len() as u16, 0);
        self.is_staged = false;
        for (kind, staged) in staged.into_iter().enumerate().filter(|(_, staged)| staged & self.counting != 0) {
            for &(roster_version, indexes) in &self.roster_versions {
                let (position, thresholds) = if roster_version == voter.roster_version || kind == DELIVERED {
                    (voter.position, voter.thresholds)
                } else {
                    voter.find_in_old_sample(roster_version)
                };
                let Some(words) = self.votes.get_mut(usize::from(position)) else { continue };
                let new_votes = staged & self.counting & indexes & !words[kind];
                words[kind] |= new_votes;
                let Thresholds { echo_threshold, feedback_threshold, ready_threshold, commit_threshold, .. } =
                    thresholds;
                let threshold = [echo_threshold, ready_threshold, commit_threshold, feedback_threshold][kind];
                reached |= self.counters[kind].increment(new_votes, [threshold, feedback_threshold], max_count);
            }
        }
        changed.extend(iter_set_bits(reached).map(|offset| self.handles[offset]));
    }
}

/// The offsets of the set bits of `word`, in ascending order.
#[inline]
pub fn iter_set_bits(mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let offset = (word != 0).then(|| word.trailing_zeros() as usize)?;
        word &= word - 1;
        Some(offset)
    })
}

/// Collects votes of one voter, and counts them when it is dropped.
pub struct VoteBatch<'a> {
    tiles: &'a mut [Tile],
    staged_tiles: &'a mut Vec<usize>,
    changed: &'a mut VecDeque<Handle>,
    voter: &'a Voter<'a>,
}

impl VoteBatch<'_> {
    /// Adds votes that are bound to the id of `handle`. A delivery report also counts as ready and commit.
    #[inline(always)]
    pub fn add_votes(&mut self, handle: Handle, mut votes: Votes) {
        let tile = &mut self.tiles[handle.tile_index()];
        if tile.handles[handle.tile_offset()] != handle {
            return;
        }
        if !tile.is_staged {
            tile.is_staged = true;
            self.staged_tiles.push(handle.tile_index());
            tile.votes.get(usize::from(self.voter.position)).into_iter().for_each(prefetch_value);
        }
        if votes.contains(Votes::DELIVERED) {
            votes |= Votes::READY | Votes::COMMIT;
        }
        for (kind, staged) in tile.staged.iter_mut().enumerate() {
            *staged |= u64::from(votes.0 >> kind & 1) << handle.tile_offset();
        }
    }
}

impl Drop for VoteBatch<'_> {
    fn drop(&mut self) {
        for tile_index in self.staged_tiles.drain(..) {
            self.tiles[tile_index].count_staged(self.voter, self.changed);
        }
    }
}

#[derive(Default)]
pub struct Tallies {
    tiles: Vec<Tile>,
    staged_tiles: Vec<usize>,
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
        let tile = &mut self.tiles[*tile_index];
        let handle = tile.handles[cleared.trailing_zeros() as usize];
        *cleared &= !handle.tile_bit();
        tile.used |= handle.tile_bit();
        tile.counting |= handle.tile_bit();
        match tile.roster_versions.iter_mut().find(|(version, _)| *version == roster_version) {
            Some((_, indexes)) => *indexes |= handle.tile_bit(),
            None => tile.roster_versions.push((roster_version, handle.tile_bit())),
        }
        tile.votes.resize(tile.votes.len().max(sample_size.into()), [0; 4]);
        self.used_count += 1;
        Some(handle)
    }

    fn open_next_tile(&mut self) -> Option<()> {
        let tile_index = match self.reusable_tiles.pop_front() {
            Some(tile_index) => tile_index,
            None if self.tiles.len() < MAX_ENTRY_COUNT / TILE_SIZE => {
                self.tiles.push(Tile::new(self.tiles.len()));
                self.tiles.len() - 1
            }
            None => (0..self.tiles.len()).max_by_key(|&index| self.tiles[index].free.count_ones())?,
        };
        let tile = &mut self.tiles[tile_index];
        let free = std::mem::take(&mut tile.free);
        tile.is_listed = false;
        let counter_words = tile.counters.iter_mut().flat_map(|counters| &mut counters.0);
        tile.votes.as_flattened_mut().iter_mut().chain(counter_words).for_each(|word| *word &= !free);
        tile.roster_versions.retain(|(_, indexes)| {
            *indexes &= !free;
            *indexes != 0
        });
        self.open_tile = (tile_index, free);
        (free != 0).then_some(())
    }

    pub fn free(&mut self, handle: Handle) {
        self.stop_counting(handle);
        self.used_count -= 1;
        let next = Handle((handle.0 + (1 << INDEX_BITS)) % Handle::INVALID.0);
        let tile = &mut self.tiles[handle.tile_index()];
        tile.handles[handle.tile_offset()] = next;
        tile.used &= !handle.tile_bit();
        if next > handle { self.mark_free(next) } else { self.retired.push(next) }
    }

    fn mark_free(&mut self, handle: Handle) {
        let tile = &mut self.tiles[handle.tile_index()];
        tile.free |= handle.tile_bit();
        if tile.free.count_ones() >= MIN_REUSED_INDEXES && !std::mem::replace(&mut tile.is_listed, true) {
            self.reusable_tiles.push_back(handle.tile_index());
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
        let tile = &self.tiles[handle.tile_index()];
        tile.handles[handle.tile_offset()] == handle && tile.used & handle.tile_bit() != 0
    }

    #[inline]
    pub fn is_counting(&self, handle: Handle) -> bool {
        self.tiles[handle.tile_index()].counting & handle.tile_bit() != 0
    }

    #[inline]
    pub fn get_counts(&self, handle: Handle) -> [u16; 4] {
        self.tiles[handle.tile_index()].counters.each_ref().map(|counters| counters.get_count(handle.tile_offset()))
    }

    pub fn get_vote_total(&self, handle: Handle) -> u32 {
        self.get_counts(handle).into_iter().map(u32::from).sum()
    }

    pub fn has_vote(&self, handle: Handle, position: usize, kind: usize) -> bool {
        let words = self.tiles[handle.tile_index()].votes.get(position);
        words.is_some_and(|words| words[kind] & handle.tile_bit() != 0)
    }

    pub fn open_batch<'a>(&'a mut self, voter: &'a Voter<'a>) -> VoteBatch<'a> {
        VoteBatch { tiles: &mut self.tiles, staged_tiles: &mut self.staged_tiles, changed: &mut self.changed, voter }
    }

    pub fn count_votes(&mut self, handle: Handle, votes: Votes, voter: &Voter<'_>) {
        self.open_batch(voter).add_votes(handle, votes);
    }

    pub fn stop_counting(&mut self, handle: Handle) {
        let tile = &mut self.tiles[handle.tile_index()];
        tile.counting &= !handle.tile_bit();
        if tile.counting == 0 {
            tile.votes = Vec::new();
        }
    }

    /// Forgets all delivery reports, and makes room for those of a new current sample.
    pub fn reset_delivery_reports(&mut self, sample_size: u16) {
        self.tiles.iter_mut().for_each(|tile| tile.counters[DELIVERED] = SlicedCounters::default());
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
    fn batches_match_a_set_of_votes_and_report_each_threshold() {
        use std::collections::BTreeSet;

        use rand::{RngExt, SeedableRng};

        let thresholds = Thresholds {
            sample_size: 64,
            echo_threshold: 64,
            feedback_threshold: 21,
            ready_threshold: 43,
            commit_threshold: 32,
        };
        let (mut tallies, mut rng) = (Tallies::default(), rand_chacha::ChaCha8Rng::seed_from_u64(1));
        // The voters are absent from the sample of roster version 2.
        let handles: Vec<_> = (0..150).map(|index| tallies.allocate(1 + index % 5 / 4, 64).unwrap()).collect();
        let mut expected_voters = vec![[const { BTreeSet::new() }; 3]; handles.len()];
        for _ in 0..3000 {
            let voter = Voter { thresholds, ..create_voter(rng.random_range(0..64)) };
            let (mut batch, mut expected_changed) = (tallies.open_batch(&voter), BTreeSet::new());
            for _ in 0..100 {
                let (index, kind) = (rng.random_range(0..handles.len()), rng.random_range(ECHO..=COMMIT));
                batch.add_votes(handles[index], Votes(1 << kind));
                let voters = &mut expected_voters[index][kind];
                if index % 5 != 4 && voters.insert(voter.position) && [21, [64, 43, 32][kind]].contains(&voters.len()) {
                    expected_changed.insert(handles[index]);
                }
            }
            drop(batch);
            assert_eq!(tallies.changed.drain(..).collect::<BTreeSet<_>>(), expected_changed);
        }
        for (handle, voters) in handles.into_iter().zip(expected_voters) {
            assert_eq!(tallies.get_counts(handle)[..3], voters.map(|voters| voters.len() as u16));
        }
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
