//! Counts one vote of each kind per voter, for one version.

use super::rules::Counts;
use crate::cpu_features::run_with_cpu_features;
use crate::sample::{Samples, Voter};
use crate::types::Votes;
use crate::votes::BallotWord;

/// A tally is eight bitmaps over the voters: four for the [`Votes`], three for the echoes, readies and commits that came
/// with an explicit id, and one for the voters on whose stream's branch the version lies. This selects some of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Planes(u8);

const REPORT_PLANE: usize = 3;
const BRANCH_PLANE: usize = 7;

impl Planes {
    pub fn from_stream(votes: Votes) -> Self {
        Self(if votes.is_empty() { 1 << BRANCH_PLANE } else { expand_report(votes) })
    }

    pub fn from_explicit(votes: Votes) -> Self {
        Self(expand_report(votes) | (expand_report(votes) & 7) << 4)
    }
}

fn expand_report(votes: Votes) -> u8 {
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

/// The bits of 64 voters fill one cache line.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(64))]
struct Word([u64; 8]);

#[derive(Clone, Debug, Default)]
pub struct Tally {
    /// One for each of the first seven planes, and the committee's reports.
    counters: [u16; 8],
    words: Box<[Word]>,
}

impl Tally {
    /// Sets `bits` in each of `planes`, and returns those that were new in any.
    #[inline]
    pub fn add(&mut self, masks: WordMasks, planes: Planes, bits: u64) -> u64 {
        if masks.word >= self.words.len() {
            self.grow(masks.word_count.max(masks.word + 1));
        }
        let (word, mut remaining, mut all_new_bits) = (&mut self.words[masks.word].0, planes.0, 0);
        while remaining != 0 {
            let plane = remaining.trailing_zeros() as usize;
            let new_bits = bits & !word[plane];
            (word[plane], all_new_bits, remaining) =
                (word[plane] | bits, all_new_bits | new_bits, remaining & (remaining - 1));
            if plane == REPORT_PLANE {
                self.counters[plane] += (new_bits & masks.votes).count_ones() as u16;
                self.counters[7] += (new_bits & masks.committee).count_ones() as u16;
            } else if plane != BRANCH_PLANE {
                self.counters[plane] += (new_bits & masks.votes).count_ones() as u16;
            }
        }
        all_new_bits
    }

    /// Sets the bits of `slot_votes_words`, and clears those in `slot_votes_words` that were set already. Returns whether any remain.
    pub fn add_slot_votes(&mut self, samples: &Samples, slot_votes_words: &mut [BallotWord]) -> bool {
        run_with_cpu_features(
            #[inline(always)]
            || self.add_words(samples, slot_votes_words),
        )
    }

    #[inline(always)]
    fn add_words(&mut self, samples: &Samples, slot_votes_words: &mut [BallotWord]) -> bool {
        if slot_votes_words.len() > self.words.len() && slot_votes_words.as_flattened().iter().any(|&bits| bits != 0) {
            self.grow(samples.word_count().max(slot_votes_words.len()));
        }
        let (mut counters, mut all_new_bits) = (self.counters, 0);
        for (index, (Word(word), slot_votes_word)) in self.words.iter_mut().zip(slot_votes_words).enumerate() {
            let (masks, [branch, echoes, readies, commits, reports]) =
                (WordMasks::new(samples, index), *slot_votes_word);
            let mut set_bits = |plane: usize, bits: u64| {
                let new_bits = bits & !word[plane];
                (word[plane], all_new_bits) = (word[plane] | bits, all_new_bits | new_bits);
                new_bits
            };
            *slot_votes_word = [
                set_bits(BRANCH_PLANE, branch),
                set_bits(0, echoes | reports),
                set_bits(1, readies | reports),
                set_bits(2, commits | reports),
                set_bits(REPORT_PLANE, reports),
            ];
            for plane in 0..REPORT_PLANE {
                counters[plane] += (slot_votes_word[1 + plane] & masks.votes).count_ones() as u16;
            }
            if reports != 0 {
                counters[REPORT_PLANE] += (slot_votes_word[1 + REPORT_PLANE] & masks.votes).count_ones() as u16;
                counters[7] += (slot_votes_word[1 + REPORT_PLANE] & masks.committee).count_ones() as u16;
            }
        }
        self.counters = counters;
        all_new_bits != 0
    }

    #[cold]
    fn grow(&mut self, word_count: usize) {
        let mut words = std::mem::take(&mut self.words).into_vec();
        words.reserve_exact(word_count - words.len());
        words.resize(word_count, Word::default());
        self.words = words.into();
    }

    #[inline]
    pub fn prefetch_words(&self) {
        crate::prefetch::prefetch_value(&self.words[..]);
    }

    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    /// Lists the index, the plane and the bits of every word that is not zero.
    pub fn list_words(&self) -> impl Iterator<Item = (usize, Planes, u64)> + '_ {
        let words = self.words.iter().enumerate();
        words
            .flat_map(|(index, word)| (0..8).map(move |plane| (index, Planes(1 << plane), word.0[plane])))
            .filter(|word| word.2 != 0)
    }

    #[inline]
    pub fn get_branch_bits(&self, word: usize) -> u64 {
        self.words.get(word).map_or(0, |word| word.0[BRANCH_PLANE])
    }

    pub fn clear_branch(&mut self, voter: Voter) {
        if let Some(word) = self.words.get_mut(voter.word()) {
            word.0[BRANCH_PLANE] &= !voter.bit();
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
            committee_reports: get_reduced(7),
        }
    }

    /// Returns the highest count of any kind.
    pub fn get_voter_count(&self, margin: u16) -> u16 {
        let counts = self.get_counts(margin);
        counts.echoes.max(counts.readies).max(counts.commits).max(counts.reports)
    }
}
