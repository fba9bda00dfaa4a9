//! Counts one vote of each kind per voter, for one version.

use super::rules::Counts;
use crate::cpu_features::run_with_cpu_features;
use crate::prefetch::prefetch_value;
use crate::sample::{Samples, Voter};
use crate::types::Votes;
use crate::votes::Ballot;

/// A tally is eight bitmaps over the voters: four for the [`Votes`], three for the echoes, readies and commits that came
/// with an explicit id, and one for the voters on whose stream's branch the version lies. This selects some of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Planes(u8);

const REPORT_PLANE: usize = 3;
/// It is the last plane, and has no counter.
const BRANCH_PLANE: usize = 7;
const PLANE_COUNT: usize = 8;
const COMMITTEE_COUNTER: usize = 7;

impl Planes {
    pub fn from_stream(votes: Votes) -> Self {
        Self(if votes.is_empty() { 1 << BRANCH_PLANE } else { expand_report(votes) })
    }

    pub fn from_explicit(votes: Votes) -> Self {
        Self(expand_report(votes) | (expand_report(votes) & 7) << 4)
    }
}

#[inline(always)]
fn count_common_bits(first: &[u64], second: &[u64]) -> u16 {
    first.iter().zip(second).map(|(first, second)| u64::from((first & second).count_ones())).sum::<u64>() as u16
}

pub fn expand_report(votes: Votes) -> u8 {
    if votes.contains(Votes::DELIVERED) { Votes::ALL.0 } else { votes.0 & Votes::ALL.0 }
}

/// One word of the bitmaps of the sample and of its committee.
#[derive(Clone, Copy)]
pub struct WordMasks {
    word: usize,
    word_count: usize,
    pub votes: u64,
    committee: u64,
}

impl WordMasks {
    #[inline]
    pub fn new(samples: &Samples, word: usize) -> Self {
        let get_word = |bitmap: &[u64]| bitmap.get(word).copied().unwrap_or(0);
        Self {
            word,
            word_count: samples.word_count(),
            votes: get_word(&samples.current().bitmap),
            committee: get_word(samples.committee_bitmap()),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Tally {
    /// One for each of the first seven planes, and the committee's reports.
    counters: [u16; PLANE_COUNT],
    /// The bitmap of each plane in turn. That of a full sample fills one cache line.
    words: Box<[u64]>,
}

impl Tally {
    #[inline(always)]
    fn word_count(&self) -> usize {
        self.words.len() / PLANE_COUNT
    }

    /// Sets `bits` in each of `planes`, and returns those that were new in any.
    #[inline]
    pub fn add(&mut self, masks: WordMasks, planes: Planes, bits: u64) -> u64 {
        if masks.word >= self.word_count() {
            self.grow(masks.word_count.max(masks.word + 1));
        }
        let (word_count, mut remaining, mut all_new_bits) = (self.word_count(), planes.0, 0);
        while remaining != 0 {
            let plane = remaining.trailing_zeros() as usize;
            let word = &mut self.words[plane * word_count + masks.word];
            let new_bits = bits & !*word;
            (*word, all_new_bits, remaining) = (*word | bits, all_new_bits | new_bits, remaining & (remaining - 1));
            if plane == REPORT_PLANE {
                self.counters[plane] += (new_bits & masks.votes).count_ones() as u16;
                self.counters[COMMITTEE_COUNTER] += (new_bits & masks.committee).count_ones() as u16;
            } else if plane != BRANCH_PLANE {
                self.counters[plane] += (new_bits & masks.votes).count_ones() as u16;
            }
        }
        all_new_bits
    }

    /// Sets the bits of `ballot`, and clears those in `ballot` that were set already.
    pub fn add_ballot(&mut self, samples: &Samples, ballot: &mut Ballot) {
        if ballot.word_count() > self.word_count() && !ballot.is_empty() {
            self.grow(samples.word_count().max(ballot.word_count()));
        }
        if ballot.has_plane(1 + REPORT_PLANE) {
            ballot.expand_reports();
        }
        run_with_cpu_features(
            #[inline(always)]
            || self.add_planes(samples, ballot),
        );
    }

    #[inline(always)]
    fn add_planes(&mut self, samples: &Samples, ballot: &mut Ballot) {
        let word_count = self.word_count();
        for (ballot_plane, plane) in [BRANCH_PLANE, 0, 1, 2, REPORT_PLANE].into_iter().enumerate() {
            if !ballot.has_plane(ballot_plane) {
                continue;
            }
            let words = &mut self.words[plane * word_count..][..word_count];
            ballot.update_plane(ballot_plane, words, |bits, word| bits & !std::mem::replace(word, *word | bits));
            let new_bitmap = ballot.get_plane(ballot_plane);
            if plane != BRANCH_PLANE {
                self.counters[plane] += count_common_bits(new_bitmap, &samples.current().bitmap);
            }
            if plane == REPORT_PLANE {
                self.counters[COMMITTEE_COUNTER] += count_common_bits(new_bitmap, samples.committee_bitmap());
            }
        }
    }

    #[inline(never)]
    fn grow(&mut self, word_count: usize) {
        let mut words = vec![0; PLANE_COUNT * word_count];
        for (target, plane) in words.chunks_mut(word_count).zip(self.words.chunks(self.word_count().max(1))) {
            target[..plane.len()].copy_from_slice(plane);
        }
        self.words = words.into();
    }

    /// Starts loading the planes that most frames change.
    #[inline]
    pub fn prefetch_words(&self) {
        prefetch_value(&self.words[..REPORT_PLANE * self.word_count()]);
        prefetch_value(self.get_branch_bitmap());
    }

    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    /// Lists the index, the plane and the bits of every word that is not zero.
    pub fn list_words(&self) -> impl Iterator<Item = (usize, Planes, u64)> + '_ {
        let words = self.words.iter().enumerate().filter(|&(_, &bits)| bits != 0);
        words.map(|(index, &bits)| (index % self.word_count(), Planes(1 << (index / self.word_count())), bits))
    }

    #[inline]
    pub fn get_branch_bitmap(&self) -> &[u64] {
        &self.words[BRANCH_PLANE * self.word_count()..]
    }

    pub fn clear_branch(&mut self, voter: Voter) {
        let index = BRANCH_PLANE * self.word_count() + voter.word();
        if let Some(word) = self.words.get_mut(index) {
            *word &= !voter.bit();
        }
    }

    /// Returns the counts that remain if `margin` of the votes that only a tag binds belong to another version.
    #[inline]
    pub fn get_counts(&self, margin: u16) -> Counts {
        let get_reduced = |index: usize| self.counters[index].saturating_sub(margin);
        Counts {
            echoes: get_reduced(0).max(self.counters[4]),
            readies: get_reduced(1).max(self.counters[5]),
            commits: get_reduced(2).max(self.counters[6]),
            reports: get_reduced(3),
            committee_reports: get_reduced(COMMITTEE_COUNTER),
        }
    }

    /// Returns the votes of `voter` that are counted.
    pub fn get_votes(&self, voter: Voter) -> Votes {
        let has_bit = |&plane: &usize| self.words[plane * self.word_count() + voter.word()] & voter.bit() != 0;
        let planes = (0..=REPORT_PLANE).filter(|_| voter.word() < self.word_count()).filter(has_bit);
        planes.fold(Votes::NONE, |votes, plane| votes | Votes::KINDS[plane])
    }

    /// Returns the highest count of any kind.
    pub fn get_voter_count(&self, margin: u16) -> u16 {
        let counts = self.get_counts(margin);
        counts.echoes.max(counts.readies).max(counts.commits).max(counts.reports)
    }
}
