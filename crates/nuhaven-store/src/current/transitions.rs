//! The recent records that have replaced an entry by one that filters treat differently.

use std::collections::VecDeque;
use std::ops::Range;

use compact_str::CompactString;
use nuhaven_proto::types::MemberId;

use super::table::{IndexEntry, IndexFilter, Summary};

/// They take up to 5 MB.
const MAX_TRANSITION_COUNT: usize = 16_384;

struct Transition {
    /// The position after the record.
    position: u64,
    sender: MemberId,
    subject: CompactString,
    replaced: Summary,
}

pub struct Transitions {
    /// They are complete for the records from this position on.
    pub first_position: u64,
    transitions: VecDeque<Transition>,
}

impl Transitions {
    pub fn new(first_position: u64) -> Self {
        Self { first_position, transitions: VecDeque::new() }
    }

    pub fn push_transition(&mut self, position: u64, sender: MemberId, replaced: &IndexEntry) {
        if self.transitions.len() == MAX_TRANSITION_COUNT {
            self.first_position = self.transitions.pop_front().map_or(0, |oldest| oldest.position);
        }
        let (subject, replaced) = (replaced.subject.clone(), replaced.summary);
        self.transitions.push_back(Transition { position, sender, subject, replaced });
    }

    /// Yields the position after each record in `positions` whose replaced entry `filter` admits.
    pub fn iter_matches(&self, positions: Range<u64>, filter: &IndexFilter<'_>) -> impl Iterator<Item = u64> {
        let start = self.transitions.partition_point(|transition| transition.position <= positions.start);
        (self.transitions.range(start..))
            .take_while(move |transition| transition.position <= positions.end)
            .filter(|transition| filter.admits_sender(transition.sender))
            .filter(|transition| filter.admits_entry(&transition.subject, &transition.replaced))
            .map(|transition| transition.position)
    }
}
