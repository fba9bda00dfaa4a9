//! The tips of several voters for one sender, in one cache line. Most are near each other, so each takes one byte.

/// The number of voters, each of which has a lane.
pub const GROUP_SIZE: usize = 52;
const NO_TIP: u8 = 0;
/// The offset of a tip that is in `outliers`.
const OUTLIER: u8 = u8::MAX;
/// A new base gives the median tip this offset.
const MEDIAN_OFFSET: u32 = 64;

/// An array of tips, in which 0 stands for none.
#[repr(align(64))]
pub struct TipGroup {
    base: u32,
    offsets: [u8; GROUP_SIZE],
    outliers: Option<Box<[u32; GROUP_SIZE]>>,
}

impl Default for TipGroup {
    fn default() -> Self {
        Self { base: 0, offsets: [NO_TIP; GROUP_SIZE], outliers: None }
    }
}

impl TipGroup {
    #[inline(always)]
    pub fn get_tip(&self, lane: usize) -> u32 {
        match self.offsets[lane] {
            NO_TIP | OUTLIER => self.get_irregular_tip(lane),
            offset => self.base + u32::from(offset),
        }
    }

    #[cold]
    fn get_irregular_tip(&self, lane: usize) -> u32 {
        self.outliers.as_ref().filter(|_| self.offsets[lane] == OUTLIER).map_or(0, |outliers| outliers[lane])
    }

    pub fn take_tip(&mut self, lane: usize) -> u32 {
        let tip = self.get_tip(lane);
        self.offsets[lane] = NO_TIP;
        tip
    }

    /// Adds `distance` to a tip that `is_allowed` accepts. Returns the new tip, or 0 if there is none or it is refused.
    #[inline(always)]
    pub fn advance_tip(&mut self, lane: usize, distance: u32, is_allowed: impl Fn(u32) -> bool) -> u32 {
        let offset = u32::from(self.offsets[lane]);
        if offset != NO_TIP.into() && offset + distance < OUTLIER.into() && is_allowed(self.base + offset) {
            self.offsets[lane] = (offset + distance) as u8;
            return self.base + offset + distance;
        }
        self.advance_irregular_tip(lane, distance, is_allowed)
    }

    #[cold]
    #[inline(never)]
    fn advance_irregular_tip(&mut self, lane: usize, distance: u32, is_allowed: impl Fn(u32) -> bool) -> u32 {
        let tip = self.get_tip(lane);
        if tip == 0 || !is_allowed(tip) {
            return 0;
        }
        self.store_tip(lane, tip + distance);
        tip + distance
    }

    /// `tip` must not be 0.
    #[inline(always)]
    pub fn store_tip(&mut self, lane: usize, tip: u32) {
        match self.to_offset(tip) {
            OUTLIER => self.store_outlier(lane, tip),
            offset => self.offsets[lane] = offset,
        }
    }

    #[inline(always)]
    fn to_offset(&self, tip: u32) -> u8 {
        if tip > self.base { u8::try_from(tip - self.base).unwrap_or(OUTLIER) } else { OUTLIER }
    }

    /// Moves the base once most tips are outliers, which a minority of the voters cannot cause.
    #[cold]
    fn store_outlier(&mut self, lane: usize, tip: u32) {
        self.offsets[lane] = NO_TIP;
        let count_lanes = |offset| self.offsets.iter().filter(|&&other| other == offset).count();
        if 2 * count_lanes(OUTLIER) < GROUP_SIZE - count_lanes(NO_TIP) {
            return self.encode_tip(lane, tip);
        }
        let tips: [u32; GROUP_SIZE] =
            std::array::from_fn(|other| if other == lane { tip } else { self.get_tip(other) });
        let median_index = (count_lanes(NO_TIP) - 1 + GROUP_SIZE) / 2;
        let median = *{ tips }.select_nth_unstable(median_index).1;
        *self = Self { base: median.saturating_sub(MEDIAN_OFFSET), ..Self::default() };
        tips.into_iter().enumerate().filter(|&(_, tip)| tip != 0).for_each(|(lane, tip)| self.encode_tip(lane, tip));
    }

    fn encode_tip(&mut self, lane: usize, tip: u32) {
        self.offsets[lane] = self.to_offset(tip);
        if self.offsets[lane] == OUTLIER {
            self.outliers.get_or_insert_with(|| Box::new([0; GROUP_SIZE]))[lane] = tip;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn group_matches_an_array() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut group, mut expected) = (TipGroup::default(), [0; GROUP_SIZE]);
        for _ in 0..200 {
            let start = [1, 300, 1 << 18, u32::MAX - 1000][rng.random_range(0..4)];
            let (spread, removal_probability) = (rng.random_range(0..600), rng.random());
            for _ in 0..200 {
                let lane = rng.random_range(0..GROUP_SIZE);
                if rng.random_bool(removal_probability) {
                    assert_eq!(group.take_tip(lane), std::mem::take(&mut expected[lane]));
                } else {
                    expected[lane] = rng.random_range(start..=start + spread);
                    group.store_tip(lane, expected[lane]);
                }
                assert_eq!(std::array::from_fn(|lane| group.get_tip(lane)), expected);
            }
        }
    }

    #[test]
    fn base_follows_the_majority() {
        let mut group = TipGroup::default();
        for tip in 1..1000 {
            (0..GROUP_SIZE).for_each(|lane| group.store_tip(lane, if lane < 10 { tip << 20 } else { tip }));
            assert!(!group.offsets[10..].contains(&OUTLIER), "tip {tip}");
        }
    }
}
