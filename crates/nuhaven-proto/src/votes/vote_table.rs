//! Collects the votes of many frames by slot, so that a slot is looked up once and its voters are counted 64 at a time.
//! This is the engine's hottest loop: a full-size node at peak gets 1.8 million indexes per second.

use super::tips::SlotKey;
use crate::prefetch::prefetch_line;
use crate::sample::Voter;
use crate::types::{MessageId, Slot};

/// The voters whose tag has matched, and then those with each of the four votes.
pub const PLANE_COUNT: usize = 5;
pub const MATCH_PLANE: usize = 0;
/// Slots beyond this wait for the next pass.
const MAX_ENTRIES: usize = 8192;
const TABLE_BITS: u32 = 14;

/// The bits of 64 voters in each plane.
pub type BallotWord = [u64; PLANE_COUNT];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotState {
    Decided,
    /// It has no version, or several.
    Unbindable,
    Single(MessageId),
}

#[derive(Clone, Copy)]
pub struct SlotVotes {
    pub slot: Slot,
    pub state: SlotState,
}

/// An open-addressing hash table of positions of entries.
#[derive(Default)]
struct PositionTable {
    /// `u16::MAX` is an empty entry.
    entries: Vec<u16>,
    used_indexes: Vec<u16>,
}

impl PositionTable {
    fn new() -> Self {
        Self { entries: vec![u16::MAX; 1 << TABLE_BITS], used_indexes: Vec::new() }
    }

    /// Returns the position of the element of `values` that matches, or else the index of an empty entry.
    #[inline(always)]
    fn find<T>(&self, hash: u64, values: &[T], is_match: impl Fn(&T) -> bool) -> Result<usize, usize> {
        let mut index = (hash >> (64 - TABLE_BITS)) as usize;
        loop {
            let position = usize::from(self.entries[index]);
            if is_match(values.get(position).ok_or(index)?) {
                return Ok(position);
            }
            index = (index + 1) % (1 << TABLE_BITS);
        }
    }

    fn insert(&mut self, index: usize, position: usize) {
        self.entries[index] = position as u16;
        self.used_indexes.push(index as u16);
    }

    fn clear(&mut self) {
        self.used_indexes.drain(..).for_each(|index| self.entries[usize::from(index)] = u16::MAX);
    }
}

#[derive(Default)]
pub struct VoteTable {
    by_slot: PositionTable,
    /// A cache of `by_slot` for steps, which saves resolving their keys.
    by_key: PositionTable,
    /// Odd and secret, so that voters cannot choose colliding slots.
    multipliers: [u64; 2],
    entries: Vec<SlotVotes>,
    /// For each entry that is in `by_key`, its key.
    keys: Vec<SlotKey>,
    /// For each 64 voters, a word per entry.
    words: Vec<Vec<BallotWord>>,
}

impl VoteTable {
    pub fn new(seed: [u64; 2]) -> Self {
        let multipliers = seed.map(|multiplier| multiplier | 1);
        Self { by_slot: PositionTable::new(), by_key: PositionTable::new(), multipliers, ..Self::default() }
    }

    /// Removes all entries.
    pub fn reset(&mut self, word_count: usize) {
        self.by_slot.clear();
        self.by_key.clear();
        self.entries.clear();
        self.keys.clear();
        self.words.iter_mut().for_each(Vec::clear);
        self.words.resize_with(word_count, Vec::new);
    }

    pub fn clear_keys(&mut self) {
        self.by_key.clear();
    }

    pub fn word_count(&self) -> usize {
        self.words.len()
    }

    pub fn has_room(&self, slot_votes_count: usize) -> bool {
        self.entries.len() + slot_votes_count <= MAX_ENTRIES
    }

    pub fn entries(&self) -> &[SlotVotes] {
        &self.entries
    }

    /// Returns the position of the entry of `slot`, or the argument for [`Self::insert`].
    #[inline(always)]
    pub fn find(&self, slot: Slot) -> Result<usize, usize> {
        let hash = slot.seq.0.wrapping_add(u64::from(slot.sender.0).wrapping_mul(self.multipliers[1]));
        self.by_slot.find(self.compute_hash(hash), &self.entries, |entry| entry.slot == slot)
    }

    /// Returns the position of the entry of `key`, or the index of an empty entry.
    #[inline(always)]
    fn find_key(&self, key: SlotKey) -> Result<usize, usize> {
        self.by_key.find(self.compute_hash(key.0), &self.keys, |&other| other == key)
    }

    /// Fills `positions` up to the first key that is not inserted, and returns that key's index.
    #[inline(never)]
    pub fn find_keys(&self, keys: &[SlotKey], positions: &mut [u16]) -> Option<usize> {
        let mut pairs = keys.iter().zip(positions);
        pairs.position(|(&key, target)| self.find_key(key).map(|position| *target = position as u16).is_err())
    }

    /// With a single multiplication, some multipliers would map consecutive indexes to one run of entries.
    #[inline(always)]
    fn compute_hash(&self, value: u64) -> u64 {
        let hash = value.wrapping_mul(self.multipliers[0]);
        (hash ^ hash >> 32).wrapping_mul(self.multipliers[1])
    }

    pub fn insert(&mut self, table_index: usize, slot: Slot, state: SlotState) -> usize {
        self.by_slot.insert(table_index, self.entries.len());
        self.entries.push(SlotVotes { slot, state });
        self.keys.push(SlotKey::default());
        self.words.iter_mut().for_each(|words| words.push(BallotWord::default()));
        self.entries.len() - 1
    }

    pub fn insert_key(&mut self, key: SlotKey, position: usize) {
        if let Err(table_index) = self.find_key(key) {
            self.by_key.insert(table_index, position);
            self.keys[position] = key;
        }
    }

    /// Returns the entries, and each one's word for `voter`.
    #[inline(always)]
    pub fn get_words_mut(&mut self, voter: Voter) -> (&[SlotVotes], &mut [BallotWord]) {
        (&self.entries, &mut self.words[voter.word()])
    }

    #[inline(always)]
    pub fn set_bit(&mut self, position: usize, plane: usize, voter: Voter) {
        self.words[voter.word()][position][plane] |= voter.bit();
    }

    pub fn clear_bit(&mut self, position: usize, plane: usize, voter: Voter) {
        self.words[voter.word()][position][plane] &= !voter.bit();
    }

    #[inline(always)]
    pub fn get_word(&self, position: usize, word: usize) -> BallotWord {
        self.words[word][position]
    }

    #[inline(always)]
    pub fn prefetch_words(&self, position: usize) {
        self.words.iter().for_each(|words| prefetch_line(&words[position][PLANE_COUNT / 2]));
    }

    pub fn remove_voter(&mut self, voter: Voter) {
        self.words[voter.word()].as_flattened_mut().iter_mut().for_each(|bits| *bits &= !voter.bit());
    }
}
