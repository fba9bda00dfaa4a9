//! The numbers that are missing from a mostly ascending series.

use std::{collections::VecDeque, ops::Range};

/// Each gap carries a `T`, which both parts inherit when the gap is split.
#[derive(Default)]
pub struct GapList<T> {
    /// Every number below this one is accepted, abandoned or in `gaps`.
    pub end: u32,
    /// Ascending and disjoint.
    pub gaps: VecDeque<(Range<u32>, T)>,
}

impl<T: Copy> GapList<T> {
    pub fn is_missing(&self, number: u32) -> bool {
        number >= self.end || self.find_gap(number).is_some()
    }

    /// Returns the value of the gap that contains `number`.
    pub fn get_value(&self, number: u32) -> Option<T> {
        Some(self.gaps[self.find_gap(number)?].1)
    }

    /// Records that all numbers below `end` exist.
    pub fn extend_to(&mut self, end: u32, value: T) {
        if end > self.end {
            self.gaps.push_back((self.end..end, value));
            self.end = end;
        }
    }

    /// Returns false if `number` was already accepted or abandoned. A new gap below `number` gets `value`.
    pub fn accept_number(&mut self, number: u32, value: T) -> bool {
        if number >= self.end {
            self.extend_to(number, value);
            self.end += 1;
            return true;
        }
        let Some(index) = self.find_gap(number) else { return false };
        let (range, value) = self.gaps[index].clone();
        match (range.start..number, number + 1..range.end) {
            (lower, upper) if lower.is_empty() && upper.is_empty() => drop(self.gaps.remove(index)),
            (empty, rest) | (rest, empty) if empty.is_empty() => self.gaps[index].0 = rest,
            (lower, upper) => {
                self.gaps[index].0 = upper;
                self.gaps.insert(index, (lower, value));
            }
        }
        true
    }

    pub fn abandon_below(&mut self, floor: u32) {
        while self.gaps.pop_front_if(|(range, _)| range.end <= floor).is_some() {}
        if let Some((range, _)) = self.gaps.front_mut() {
            range.start = range.start.max(floor);
        }
    }

    /// Abandons the lowest gaps above `max_count`. Returns the end of the last one, or 0.
    pub fn limit_count(&mut self, max_count: usize) -> u32 {
        let mut end = 0;
        while self.gaps.len() > max_count {
            end = self.gaps.pop_front().map_or(end, |(range, _)| range.end);
        }
        end
    }

    fn find_gap(&self, number: u32) -> Option<usize> {
        let index = self.gaps.partition_point(|(range, _)| range.end <= number);
        self.gaps.get(index)?.0.contains(&number).then_some(index)
    }
}
