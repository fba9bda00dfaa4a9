//! How far each voter has voted in a chain with holes.
//!
//! A vote is counted down to the nearest hole. Holes therefore divide the voters among several tallies, none of which
//! may show that an honest member holds the missing messages.

#[derive(Default)]
pub struct VoterEnds {
    /// Indexed by [`crate::sample::Voter::number`]. Empty unless a vote is beyond both a hole and the honest end.
    ends: Vec<u32>,
}

impl VoterEnds {
    /// Records a vote up to `end` for the voters `bits` of `word`.
    pub fn record_votes(&mut self, word: usize, mut bits: u64, end: u32) {
        self.ends.resize(self.ends.len().max(64 * (word + 1)), 0);
        while bits != 0 {
            let stored = &mut self.ends[64 * word + bits.trailing_zeros() as usize];
            (*stored, bits) = (end.max(*stored), bits & (bits - 1));
        }
    }

    /// Returns the highest end that `threshold` voters have reached, or `known_end` if that is higher.
    pub fn find_honest_end(&mut self, threshold: u16, known_end: u32) -> u32 {
        let count = self.ends.iter().filter(|&&end| end > known_end).count();
        if count == 0 {
            self.ends = Vec::new();
        }
        let Some(rank) = count.checked_sub(threshold.into()) else { return known_end };
        let mut higher: Vec<_> = self.ends.iter().copied().filter(|&end| end > known_end).collect();
        *higher.select_nth_unstable(rank).1
    }
}
