//! Collects the votes of many frames by slot, so that a slot is looked up once and its voters are counted 64 at a time.
//! This is the engine's hottest loop: a full-size node at peak gets 1.8 million indexes per second.

use crate::sample::Voter;
use crate::types::{MessageId, Slot};

/// The voters whose tag has matched, and then those with each of the four votes.
pub const PLANE_COUNT: usize = 5;
pub const MATCH_PLANE: usize = 0;
/// Slots beyond this wait for the next pass.
const MAX_BALLOTS: usize = 8192;
const TABLE_BITS: u32 = 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotState {
    Decided,
    /// It has no version, or several.
    Unbindable,
    Single(MessageId),
}

#[derive(Clone, Copy)]
pub struct Ballot {
    pub slot: Slot,
    pub state: SlotState,
    table_index: u16,
}

#[derive(Default)]
pub struct Ballots {
    /// An open-addressing hash table of positions in `ballots`, plus one.
    table: Vec<u16>,
    /// Odd and secret, so that voters cannot choose colliding slots.
    multipliers: [u64; 2],
    ballots: Vec<Ballot>,
    /// For each ballot and plane, `word_count` words.
    words: Vec<u64>,
    word_count: usize,
}

impl Ballots {
    pub fn new(seed: [u64; 2]) -> Self {
        Self { table: vec![0; 1 << TABLE_BITS], multipliers: seed.map(|multiplier| multiplier | 1), ..Self::default() }
    }

    /// Removes all ballots.
    pub fn reset(&mut self, word_count: usize) {
        self.ballots.drain(..).for_each(|ballot| self.table[usize::from(ballot.table_index)] = 0);
        self.words.clear();
        self.word_count = word_count;
    }

    pub fn word_count(&self) -> usize {
        self.word_count
    }

    pub fn is_full(&self) -> bool {
        self.ballots.len() >= MAX_BALLOTS
    }

    pub fn ballots(&self) -> &[Ballot] {
        &self.ballots
    }

    /// Returns the position of the ballot of `slot`, or the argument for [`Self::insert`].
    #[inline(always)]
    pub fn find(&self, slot: Slot) -> Result<usize, usize> {
        let hash = slot.seq.0.wrapping_add(u64::from(slot.sender.0).wrapping_mul(self.multipliers[0]));
        let mut index = ((hash ^ hash >> 29).wrapping_mul(self.multipliers[1]) >> (64 - TABLE_BITS)) as usize;
        loop {
            let position = usize::from(self.table[index]).checked_sub(1).ok_or(index)?;
            if self.ballots[position].slot == slot {
                return Ok(position);
            }
            index = (index + 1) % (1 << TABLE_BITS);
        }
    }

    pub fn insert(&mut self, table_index: usize, slot: Slot, state: SlotState) -> usize {
        self.ballots.push(Ballot { slot, state, table_index: table_index as u16 });
        self.words.resize(self.ballots.len() * PLANE_COUNT * self.word_count, 0);
        self.table[table_index] = self.ballots.len() as u16;
        self.ballots.len() - 1
    }

    #[inline(always)]
    pub fn set_bit(&mut self, position: usize, plane: usize, voter: Voter) {
        self.words[(position * self.word_count + voter.word()) * PLANE_COUNT + plane] |= voter.bit();
    }

    pub fn clear_bit(&mut self, position: usize, plane: usize, voter: Voter) {
        self.words[(position * self.word_count + voter.word()) * PLANE_COUNT + plane] &= !voter.bit();
    }

    /// Lists the index and the bits of the plane's words that are not zero.
    pub fn list_words(&self, position: usize, plane: usize) -> impl Iterator<Item = (usize, u64)> + '_ {
        let get_word = move |word| (word, self.words[(position * self.word_count + word) * PLANE_COUNT + plane]);
        (0..self.word_count).map(get_word).filter(|&(_, bits)| bits != 0)
    }

    pub fn remove_voter(&mut self, voter: Voter) {
        for position in 0..self.ballots.len() {
            (0..PLANE_COUNT).for_each(|plane| self.clear_bit(position, plane, voter));
        }
    }
}
