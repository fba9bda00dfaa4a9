//! Counts one vote of each kind per voter, for one version.

use super::rules::Counts;
use crate::sample::{Sample, Voter};
use crate::types::Votes;

/// What one voter has stated about a version. Bits 0 to 3 are its [`Votes`], bits 4 to 6 the first three of those that
/// came with an explicit id, and bit 7 says that the version is on the branch of the voter's stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cell(u8);

impl Cell {
    const ON_BRANCH: u8 = 0x80;

    pub fn from_stream(votes: Votes) -> Self {
        Self(expand_report(votes) | Self::ON_BRANCH)
    }

    pub fn from_explicit(votes: Votes) -> Self {
        Self(expand_report(votes) | (expand_report(votes) & 7) << 4)
    }
}

fn expand_report(votes: Votes) -> u8 {
    if votes.contains(Votes::DELIVERED) { Votes::ALL.0 } else { votes.0 & Votes::ALL.0 }
}

/// A voter's cell, and the counters that it may add to in one chain.
#[derive(Clone, Copy)]
pub struct Ballot {
    number: usize,
    counter_mask: u8,
    /// The number of cells to allocate at first.
    capacity: usize,
}

impl Ballot {
    /// `sample` is that of the chain's roster version.
    #[inline]
    pub fn new(voter: Voter, sample: Option<&Sample>) -> Self {
        let is_in_sample = sample.is_some_and(|sample| sample.contains(voter.member));
        let counter_mask = (u8::from(is_in_sample) * 0x77)
            | (u8::from(voter.is_in_current_sample) * 0x08)
            | (u8::from(voter.is_in_committee) * 0x80);
        Self { number: voter.number.into(), counter_mask, capacity: sample.map_or(0, |sample| sample.members().len()) }
    }
}

/// Maps each bit of a byte to a counter of 16 bits.
static INCREMENTS: [u128; 256] = {
    let mut increments = [0; 256];
    let mut index = 1;
    while index < 256 {
        increments[index] = increments[index >> 1] << 16 | (index & 1) as u128;
        index += 1;
    }
    increments
};

#[derive(Clone, Debug, Default)]
pub struct Tally {
    /// Eight counters: one for each of the first seven bits of a cell, and the committee's reports.
    counters: u128,
    /// Indexed by [`Voter::number`].
    cells: Box<[Cell]>,
}

impl Tally {
    /// Returns whether `cell` has a bit that is new.
    #[inline]
    pub fn add(&mut self, ballot: Ballot, cell: Cell) -> bool {
        if ballot.number >= self.cells.len() {
            self.grow(ballot.capacity.max(ballot.number + 1));
        }
        let stored = &mut self.cells[ballot.number].0;
        let new_bits = cell.0 & !*stored;
        *stored |= new_bits;
        self.counters += INCREMENTS[usize::from((new_bits & 0x7f | (new_bits & 8) << 4) & ballot.counter_mask)];
        new_bits != 0
    }

    #[cold]
    fn grow(&mut self, size: usize) {
        let mut cells = std::mem::take(&mut self.cells).into_vec();
        cells.reserve_exact(size - cells.len());
        cells.resize(size, Cell::default());
        self.cells = cells.into();
    }

    pub fn is_empty(&self) -> bool {
        self.cells.is_empty()
    }

    #[inline]
    pub fn get_cell(&self, voter: Voter) -> Cell {
        self.cells.get(usize::from(voter.number)).copied().unwrap_or_default()
    }

    #[inline]
    pub fn is_on_branch(&self, voter: Voter) -> bool {
        self.get_cell(voter).0 & Cell::ON_BRANCH != 0
    }

    pub fn clear_branch(&mut self, voter: Voter) {
        if let Some(cell) = self.cells.get_mut(usize::from(voter.number)) {
            cell.0 &= !Cell::ON_BRANCH;
        }
    }

    /// Returns the counts that remain if `margin` of the votes that only a tag binds belong to another version.
    #[inline]
    pub fn get_counts(&self, margin: u16) -> Counts {
        let get_counter = |index: usize| (self.counters >> (16 * index)) as u16;
        let get_reduced = |index: usize| get_counter(index).saturating_sub(margin);
        Counts {
            echoes: get_reduced(0).max(get_counter(4)),
            readies: get_reduced(1).max(get_counter(5)),
            commits: get_reduced(2).max(get_counter(6)),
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
