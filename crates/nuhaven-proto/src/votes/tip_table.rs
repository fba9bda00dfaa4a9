//! The tip of each voter for each sender. Most tips for one sender are near each other, so each takes one byte, and a
//! frame reads one short array.
//!
//! A tip is an index, and above it the number of a chain, which is at least 1. The value 0 stands for none.

use crate::member_table::MemberTable;
use crate::prefetch::{load_value, prefetch_value};
use crate::types::{MemberId, Seq};
use crate::wire::Step;

const NO_TIP: u8 = 0;
/// The offset of a tip that is in [`Window::outliers`].
const OUTLIER: u8 = u8::MAX;
/// A new base gives the median tip this offset.
const MEDIAN_OFFSET: u32 = 64;
/// Added to an offset in a [`SlotKey`]. The result exceeds every tip, even after the subtraction of an index.
const OFFSET_BIAS: u32 = 3 << 30;

/// Identifies a slot until the base of `sender` moves, or one of its chain numbers is reused.
#[derive(Clone, Copy)]
pub struct SlotKey {
    pub sender: MemberId,
    /// A tip, or [`OFFSET_BIAS`] plus its distance from the base, which a step then need not read.
    pub code: u32,
}

/// The range of one sender's tips that have an offset. It lies within one chain.
#[derive(Default)]
struct Window {
    /// 0 until the first tip.
    base: u32,
    /// The writes to `outliers` since the base was last checked.
    write_count: u32,
    /// Indexed by voter number.
    outliers: Vec<u32>,
}

impl Window {
    fn move_base(&mut self, median_tip: u32) {
        let first_offset = (median_tip & Seq::MAX_INDEX).saturating_sub(MEDIAN_OFFSET);
        self.base = (median_tip & !Seq::MAX_INDEX) + first_offset.min(Seq::MAX_INDEX + 1 - u32::from(OUTLIER - 1)) - 1;
    }

    fn to_offset(&self, tip: u32) -> u8 {
        if tip > self.base { u8::try_from(tip - self.base).unwrap_or(OUTLIER) } else { OUTLIER }
    }

    #[inline]
    fn decode_tip(&self, number: usize, offset: u8) -> u32 {
        match offset {
            NO_TIP => 0,
            OUTLIER => self.outliers[number],
            offset => self.base + u32::from(offset),
        }
    }

    /// Returns the offset of `tip`, which must not be 0.
    fn encode_tip(&mut self, number: usize, tip: u32) -> u8 {
        if self.base == 0 {
            self.move_base(tip);
        }
        if self.to_offset(tip) == OUTLIER {
            self.outliers.resize(self.outliers.len().max(number + 1), 0);
            (self.outliers[number], self.write_count) = (tip, self.write_count + 1);
        }
        self.to_offset(tip)
    }
}

#[derive(Default)]
struct Windows {
    by_sender: MemberTable<Window>,
    voter_count: usize,
    /// The senders with as many writes of outliers as there are voters. Those pay for a pass over all voters.
    unchecked_senders: Vec<MemberId>,
}

impl Windows {
    fn encode_tip(&mut self, number: usize, sender: MemberId, tip: u32) -> u8 {
        let window = &mut self.by_sender[sender];
        let offset = window.encode_tip(number, tip);
        if window.write_count as usize >= self.voter_count {
            window.write_count = 0;
            self.unchecked_senders.push(sender);
        }
        offset
    }

    #[cold]
    #[inline(never)]
    fn get_irregular_code(&self, number: usize, step: Step, offset: u8) -> u32 {
        let tip = self.by_sender[step.sender].decode_tip(number, offset);
        if tip & Seq::MAX_INDEX >= step.value { tip - step.value } else { 0 }
    }

    #[cold]
    #[inline(never)]
    fn advance_irregular_tip(&mut self, number: usize, Step { sender, value }: Step, offset: &mut u8) -> u32 {
        let tip = self.by_sender[sender].decode_tip(number, *offset);
        if tip == 0 || (tip & Seq::MAX_INDEX) + value >= Seq::MAX_INDEX {
            return 0;
        }
        *offset = self.encode_tip(number, sender, tip + value + 1);
        tip + value + 1
    }
}

#[derive(Default)]
pub struct TipTable {
    /// Indexed by voter number.
    offsets: Vec<MemberTable<u8>>,
    windows: Windows,
}

impl TipTable {
    /// Must precede the other calls with the voter `number`.
    pub fn add_voter(&mut self, number: usize) {
        self.offsets.resize_with(self.offsets.len().max(number + 1), MemberTable::default);
        self.windows.voter_count = self.offsets.len();
    }

    /// Loads the tips of the voter `number` into the cache, for up to `max_count` senders.
    pub fn load_voter(&self, number: usize, max_count: usize) {
        let offsets = self.offsets.get(number).map_or(&[][..], MemberTable::as_slice);
        load_value(&offsets[..offsets.len().min(max_count)]);
    }

    #[inline(always)]
    pub fn prefetch_sender(&self, sender: MemberId) {
        prefetch_value(&self.windows.by_sender[sender]);
    }

    pub fn get_tip(&self, number: usize, sender: MemberId) -> u32 {
        self.windows.by_sender[sender].decode_tip(number, self.offsets[number][sender])
    }

    /// `tip` must not be 0.
    pub fn store_tip(&mut self, number: usize, sender: MemberId, tip: u32) {
        self.offsets[number][sender] = self.windows.encode_tip(number, sender, tip);
    }

    /// Removes all tips of the voter `number`, and returns them.
    pub fn take_tips(&mut self, number: usize) -> impl Iterator<Item = (MemberId, u32)> {
        let offsets = (0..).map(MemberId).zip(self.offsets[number].values_mut().map(std::mem::take));
        let (offsets, windows) = (offsets.filter(|&(_, offset)| offset != NO_TIP), &self.windows.by_sender);
        offsets.map(move |(sender, offset)| (sender, windows[sender].decode_tip(number, offset)))
    }

    /// Returns the tip that `key` identifies, or 0.
    #[inline]
    pub fn resolve_key(&self, SlotKey { sender, code }: SlotKey) -> u32 {
        if code < OFFSET_BIAS - Seq::MAX_INDEX {
            return code;
        }
        let first_tip = self.windows.by_sender[sender].base + 1;
        let index = ((first_tip & Seq::MAX_INDEX) + code).checked_sub(OFFSET_BIAS + 1);
        index.map_or(0, |index| first_tip & !Seq::MAX_INDEX | index)
    }

    /// Returns, for each of `steps`, the key of the slot that is its value below the tip of the voter `number`.
    #[inline(always)]
    pub fn iter_keys(&self, number: usize, steps: &[Step]) -> impl Iterator<Item = SlotKey> {
        let (offsets, windows) = (self.offsets[number].as_slice(), &self.windows);
        steps.iter().map(
            #[inline(always)]
            move |&step| {
                let code = match offsets.get(step.sender.index()).copied().unwrap_or(NO_TIP) {
                    offset @ (NO_TIP | OUTLIER) => windows.get_irregular_code(number, step, offset),
                    offset => OFFSET_BIAS + u32::from(offset) - step.value,
                };
                SlotKey { sender: step.sender, code }
            },
        )
    }

    /// Advances the tip of each of `steps` by one more than its value, and returns the keys of the new tips.
    #[inline(always)]
    pub fn advance_tips(&mut self, number: usize, steps: &[Step]) -> impl Iterator<Item = SlotKey> {
        let (offsets, windows) = (self.offsets[number].as_mut_slice(), &mut self.windows);
        steps.iter().map(
            #[inline(always)]
            move |&step| {
                let code = match offsets.get_mut(step.sender.index()) {
                    Some(offset) if *offset != NO_TIP && u32::from(*offset) + step.value + 1 < OUTLIER.into() => {
                        *offset += step.value as u8 + 1;
                        OFFSET_BIAS + u32::from(*offset)
                    }
                    Some(offset) => windows.advance_irregular_tip(number, step, offset),
                    None => 0,
                };
                SlotKey { sender: step.sender, code }
            },
        )
    }

    /// Moves the base of one sender most of whose tips are outliers, which a minority of the voters cannot cause. Returns
    /// that sender, whose keys are now invalid.
    #[inline]
    pub fn move_next_base(&mut self) -> Option<MemberId> {
        while let Some(sender) = self.windows.unchecked_senders.pop() {
            if self.try_move_base(sender) {
                return Some(sender);
            }
        }
        None
    }

    #[cold]
    fn try_move_base(&mut self, sender: MemberId) -> bool {
        let (window, offsets) =
            (&mut self.windows.by_sender[sender], self.offsets.iter().map(|offsets| offsets[sender]));
        let offsets = Vec::from_iter(offsets.enumerate().filter(|&(_, offset)| offset != NO_TIP));
        if 2 * offsets.iter().filter(|&&(_, offset)| offset == OUTLIER).count() <= offsets.len() {
            return false;
        }
        let mut tips =
            Vec::from_iter(offsets.iter().map(|&(number, offset)| (window.decode_tip(number, offset), number)));
        let &mut (median_tip, _) = tips.select_nth_unstable(offsets.len() / 2).1;
        *window = Window::default();
        window.move_base(median_tip);
        tips.into_iter().for_each(|(tip, number)| self.offsets[number][sender] = window.encode_tip(number, tip));
        true
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    const SENDER: MemberId = MemberId(3);
    const VOTER_COUNT: usize = 52;
    const CHAIN_SIZE: u32 = Seq::MAX_INDEX + 1;

    fn create_table() -> TipTable {
        let mut table = TipTable::default();
        table.add_voter(VOTER_COUNT - 1);
        table
    }

    #[test]
    fn table_matches_an_array_and_no_step_leaves_its_chain() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut table, mut expected) = (create_table(), [0; VOTER_COUNT]);
        for _ in 0..200 {
            let start = [CHAIN_SIZE, CHAIN_SIZE + 300, 2 * CHAIN_SIZE - 100, 5000 * CHAIN_SIZE][rng.random_range(0..4)];
            let spread = rng.random_range(0..600);
            for _ in 0..400 {
                let number = rng.random_range(0..VOTER_COUNT);
                let value = [0, rng.random_range(0..400), Seq::MAX_INDEX][rng.random_range(0..3)];
                let (tip, steps) = (expected[number], [Step { sender: SENDER, value }]);
                let key = table.iter_keys(number, &steps).next().unwrap();
                assert_eq!(table.resolve_key(key), if tip % CHAIN_SIZE >= value { tip - value } else { 0 });
                match rng.random_range(0..8) {
                    0 => assert_eq!(
                        table.take_tips(number).map(|(_, tip)| tip).sum::<u32>(),
                        std::mem::take(&mut expected[number])
                    ),
                    1..4 => {
                        let is_valid = tip > 0 && tip % CHAIN_SIZE + value + 1 < CHAIN_SIZE;
                        expected[number] += if is_valid { value + 1 } else { 0 };
                        let key = table.advance_tips(number, &steps).next().unwrap();
                        assert_eq!(table.resolve_key(key), if is_valid { expected[number] } else { 0 });
                    }
                    _ => {
                        expected[number] = rng.random_range(start..=start + spread);
                        table.store_tip(number, SENDER, expected[number]);
                    }
                }
                table.move_next_base();
                assert_eq!(std::array::from_fn(|number| table.get_tip(number, SENDER)), expected);
            }
        }
    }

    #[test]
    fn base_follows_the_majority() {
        let (mut table, mut outlier_rounds, mut move_count) = (create_table(), Vec::new(), 0);
        for index in 1..1000 {
            for number in 0..VOTER_COUNT {
                table.store_tip(number, SENDER, if number < 10 { index * CHAIN_SIZE } else { CHAIN_SIZE + index });
                move_count += usize::from(table.move_next_base().is_some());
            }
            outlier_rounds
                .extend(table.offsets[10..].iter().any(|offsets| offsets[SENDER] == OUTLIER).then_some(index));
        }
        // The majority leaves its window at index 254 and then every 190. The minority causes no move, and delays none for long.
        assert_eq!(move_count, 4);
        assert!(outlier_rounds.is_sorted_by(|first, second| second - first >= 190), "outliers in {outlier_rounds:?}");
    }
}
