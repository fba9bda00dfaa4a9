//! What a follower of the state cannot derive from the records that match its filter.

use std::collections::VecDeque;
use std::ops::Range;

use compact_str::CompactString;
use nuhaven_proto::types::MemberId;

use super::table::{IndexFilter, Summary};

/// They take up to 5 MB.
const MAX_TRANSITION_COUNT: usize = 16_384;

/// The entry of a record's subject after that record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordEffect {
    /// It is the record, unless that is a cancellation.
    Applied,
    /// There is none, because the state has refused the record.
    Refused,
    /// It is a later update.
    Superseded,
}

pub struct Transition {
    /// The position after the record.
    pub position: u64,
    pub sender: MemberId,
    /// The subject and the summary of the entry that the record has ended.
    pub replaced: Option<(CompactString, Summary)>,
    pub effect: RecordEffect,
}

/// The recent records that the state has not applied, or that have replaced an entry by one that filters treat differently.
#[derive(Default)]
pub struct Transitions {
    /// It changes with each change of the state that no record expresses.
    pub generation: u64,
    /// A cursor below this position may belong to an earlier generation.
    generation_position: u64,
    /// They are complete for the records from this position on.
    first_position: u64,
    transitions: VecDeque<Transition>,
}

impl Transitions {
    pub fn new(generation: u64, first_position: u64) -> Self {
        Self { generation, first_position, ..Self::default() }
    }

    /// `end_position` is the end of the log, which no follower has passed.
    pub fn start_generation(&mut self, end_position: u64) {
        self.generation = self.generation.wrapping_add(1);
        self.generation_position = end_position + u64::from(end_position > 0);
    }

    /// Returns whether the records after `position` lead from the state of `generation` to the present one.
    pub fn can_follow(&self, position: u64, generation: Option<u64>) -> bool {
        position >= self.first_position
            && generation.map_or(position >= self.generation_position, |generation| generation == self.generation)
    }

    pub fn push_transition(&mut self, transition: Transition) {
        if self.transitions.len() == MAX_TRANSITION_COUNT {
            self.first_position = self.transitions.pop_front().map_or(0, |oldest| oldest.position);
        }
        self.transitions.push_back(transition);
    }

    /// Yields the transitions in `positions` that concern `filter`, and whether it admits the replaced entry of each.
    pub fn iter_matches(
        &self,
        positions: Range<u64>,
        filter: &IndexFilter<'_>,
    ) -> impl Iterator<Item = (&Transition, bool)> {
        let start = self.transitions.partition_point(|transition| transition.position <= positions.start);
        let admits_entry = |(subject, summary): &(CompactString, Summary)| filter.admits_entry(subject, summary);
        (self.transitions.range(start..))
            .take_while(move |transition| transition.position <= positions.end)
            .filter(|transition| filter.admits_sender(transition.sender))
            .map(move |transition| (transition, transition.replaced.as_ref().is_some_and(admits_entry)))
            .filter(|(transition, is_admitted)| *is_admitted || transition.effect != RecordEffect::Applied)
    }
}
