//! Collects the votes of many frames by slot, so that a slot is looked up once and its voters are counted 64 at a time.
//! This is the engine's hottest loop: a full-size node at peak gets 1.8 million indexes per second.

use super::ballot::{MATCH_PLANE, PLANE_COUNT};
use super::step_cache::{StepCache, Target};
use super::tip_table::SlotKey;
use crate::cpu_features::run_with_cpu_features;
use crate::prefetch::prefetch_line;
use crate::sample::Voter;
use crate::types::{MemberId, MessageId, Slot};
use crate::wire::TagKey;

/// Slots beyond this wait for the next pass.
const MAX_ENTRIES: usize = 8192;
const TABLE_BITS: u32 = 14;
/// It takes the votes for decided slots, and is never read.
const DISCARD_ROW: u16 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotState {
    Decided,
    /// It has no version, or several.
    Unbindable,
    Single(MessageId),
}

#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct SlotVotes {
    pub slot: Slot,
    pub state: SlotState,
    /// The row with the bitmap of each plane, or [`DISCARD_ROW`] until it has one.
    rows: [u16; PLANE_COUNT],
}

#[derive(Default)]
pub struct VoteTable {
    /// An open-addressing hash table of positions in `entries`. `u16::MAX` is an empty element.
    positions: Vec<u16>,
    used_indexes: Vec<u16>,
    /// Odd and secret, so that voters cannot choose colliding slots.
    multipliers: [u64; 2],
    entries: Vec<SlotVotes>,
    /// For each of the four votes.
    step_caches: [StepCache; PLANE_COUNT - 1],
    /// For each 64 voters, their word of each row. The frames of those voters change few cache lines.
    words: Vec<Vec<u64>>,
}

impl VoteTable {
    pub fn new(seed: [u64; 2]) -> Self {
        let multipliers = seed.map(|multiplier| multiplier | 1);
        Self { positions: vec![u16::MAX; 1 << TABLE_BITS], multipliers, ..Self::default() }
    }

    /// Removes all entries.
    pub fn reset(&mut self, word_count: usize) {
        self.used_indexes.drain(..).for_each(|index| self.positions[usize::from(index)] = u16::MAX);
        self.entries.clear();
        self.step_caches.iter_mut().for_each(StepCache::clear);
        self.words.resize_with(word_count, Vec::new);
        self.words.iter_mut().for_each(|words| words.resize(1, 0));
    }

    pub fn remove_keys(&mut self, sender: MemberId) {
        self.step_caches.iter_mut().for_each(|cache| cache.remove_sender(sender));
    }

    pub fn word_count(&self) -> usize {
        self.words.len()
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() >= MAX_ENTRIES
    }

    pub fn entries(&self) -> &[SlotVotes] {
        &self.entries
    }

    /// With a single multiplication, some multipliers would map consecutive indexes to one run of entries.
    #[inline(always)]
    fn compute_index(&self, slot: Slot) -> usize {
        let hash = slot.seq.0.wrapping_add(u64::from(slot.sender.0).wrapping_mul(self.multipliers[1]));
        let hash = hash.wrapping_mul(self.multipliers[0]);
        ((hash ^ hash >> 32).wrapping_mul(self.multipliers[1]) >> (64 - TABLE_BITS)) as usize
    }

    /// Starts loading what [`Self::find`] reads first.
    #[inline(always)]
    pub fn prefetch_slot(&self, slot: Slot) {
        prefetch_line(&self.positions[self.compute_index(slot)]);
    }

    /// Returns the position of the entry of `slot`, or the argument for [`Self::insert`].
    #[inline(always)]
    pub fn find(&self, slot: Slot) -> Result<usize, usize> {
        let mut index = self.compute_index(slot);
        loop {
            let position = usize::from(self.positions[index]);
            if self.entries.get(position).ok_or(index)?.slot == slot {
                return Ok(position);
            }
            index = (index + 1) % (1 << TABLE_BITS);
        }
    }

    pub fn insert(&mut self, table_index: usize, slot: Slot, state: SlotState) -> usize {
        self.positions[table_index] = self.entries.len() as u16;
        self.used_indexes.push(table_index as u16);
        self.entries.push(SlotVotes { slot, state, rows: [DISCARD_ROW; PLANE_COUNT] });
        self.entries.len() - 1
    }

    /// Lets later steps with `key` repeat a vote of `kind` that the entry at `position` has just got.
    pub fn insert_key(&mut self, key: SlotKey, position: usize, kind: usize) {
        let target = Target { position: position as u16, row: self.entries[position].rows[1 + kind] };
        self.step_caches[kind].insert(key, target);
    }

    /// Sets the vote `kind` of `voter` for each inserted key, and appends the other keys to `misses`.
    #[inline(never)]
    pub fn add_indexes(
        &mut self,
        voter: Voter,
        kind: usize,
        keys: impl Iterator<Item = SlotKey>,
        misses: &mut Vec<(SlotKey, u64)>,
    ) {
        let (find_target, words) = (self.step_caches[kind].create_finder(), &mut self.words[voter.word()][..]);
        let bit = voter.bit();
        for key in keys {
            match find_target(key) {
                Some(target) => words[usize::from(target.row)] |= bit,
                None => push_miss(misses, key, 0),
            }
        }
    }

    /// Like [`Self::add_indexes`], but also appends to `misses` unless the tag matches or the slot is decided.
    #[inline(never)]
    pub fn add_tips(
        &mut self,
        voter: Voter,
        kind: usize,
        tag_key: &TagKey,
        tips: impl Iterator<Item = (SlotKey, u64)>,
        misses: &mut Vec<(SlotKey, u64)>,
    ) {
        let (find_target, words) = (self.step_caches[kind].create_finder(), &mut self.words[voter.word()][..]);
        let (entries, bit) = (&self.entries[..], voter.bit());
        run_with_cpu_features(
            #[inline(always)]
            move || {
                for (key, tag) in tips {
                    match find_target(key).map(|target| (target.row, &entries[usize::from(target.position)])) {
                        Some((row, SlotVotes { state: SlotState::Single(id), rows, .. }))
                            if rows[MATCH_PLANE] != DISCARD_ROW && tag_key.compute_tag(id) == tag =>
                        {
                            words[usize::from(row)] |= bit;
                            words[usize::from(rows[MATCH_PLANE])] |= bit;
                        }
                        Some((DISCARD_ROW, _)) => {}
                        _ => push_miss(misses, key, tag),
                    }
                }
            },
        );
    }

    #[inline]
    pub fn set_bit(&mut self, position: usize, plane: usize, voter: Voter) {
        let entry = &mut self.entries[position];
        if entry.rows[plane] == DISCARD_ROW && !matches!(entry.state, SlotState::Decided) {
            entry.rows[plane] = self.words[0].len() as u16;
            self.words.iter_mut().for_each(|words| words.push(0));
        }
        self.words[voter.word()][usize::from(entry.rows[plane])] |= voter.bit();
    }

    pub fn clear_bit(&mut self, position: usize, plane: usize, voter: Voter) {
        self.words[voter.word()][usize::from(self.entries[position].rows[plane])] &= !voter.bit();
    }

    /// Returns the words of a bitmap, or `None` if no voter has been added to it.
    #[inline(always)]
    pub fn iter_plane(&self, position: usize, plane: usize) -> Option<impl Iterator<Item = u64>> {
        let row = Some(self.entries[position].rows[plane]).filter(|&row| row != DISCARD_ROW)?;
        Some(self.words.iter().map(move |words| words[usize::from(row)]))
    }

    pub fn remove_voter(&mut self, voter: Voter) {
        self.words[voter.word()].iter_mut().for_each(|bits| *bits &= !voter.bit());
    }
}

#[cold]
#[inline(never)]
fn push_miss(misses: &mut Vec<(SlotKey, u64)>, key: SlotKey, tag: u64) {
    misses.push((key, tag));
}
