//! A deque in two parts, in which neighboring insertions are cheap at any distance from its ends.
//!
//! A catch-up inserts each fetched version between the earlier ones and the newest, and either side can have 100,000.

use std::collections::VecDeque;
use std::ops::{Bound, Index, IndexMut, RangeBounds, RangeFrom};

/// An insertion that shifts at most this many elements leaves the split unchanged, so a short deque has only one part.
const MAX_SHIFTED_COUNT: usize = 256;

/// `lower` is empty only if `upper` is.
#[derive(Default)]
pub struct SplitDeque<T> {
    lower: VecDeque<T>,
    upper: VecDeque<T>,
}

/// Doubling the capacity of every full window would take 200 MB.
fn reserve_capacity<T>(part: &mut VecDeque<T>, added_count: usize) {
    let length = part.len();
    if length + added_count > part.capacity() {
        part.reserve_exact((length / 8).max(length.clamp(1, 16)).max(added_count));
    }
}

impl<T> SplitDeque<T> {
    #[inline]
    pub fn len(&self) -> usize {
        self.lower.len() + self.upper.len()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.lower.is_empty()
    }

    #[inline]
    pub fn get(&self, position: usize) -> Option<&T> {
        self.lower.get(position).or_else(|| self.upper.get(position - self.lower.len()))
    }

    #[inline]
    pub fn front(&self) -> Option<&T> {
        self.lower.front()
    }

    #[inline]
    pub fn back(&self) -> Option<&T> {
        self.upper.back().or_else(|| self.lower.back())
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &T> + ExactSizeIterator + Clone {
        self.range(..)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.range_mut(0..)
    }

    #[inline]
    pub fn range(
        &self,
        positions: impl RangeBounds<usize>,
    ) -> impl DoubleEndedIterator<Item = &T> + ExactSizeIterator + Clone {
        let start = match positions.start_bound() {
            Bound::Included(&start) => start,
            Bound::Excluded(&previous) => previous + 1,
            Bound::Unbounded => 0,
        };
        let end = match positions.end_bound() {
            Bound::Included(&last) => last + 1,
            Bound::Excluded(&end) => end,
            Bound::Unbounded => self.len(),
        };
        (start..end).map(move |position| &self[position])
    }

    pub fn range_mut(&mut self, RangeFrom { start }: RangeFrom<usize>) -> impl Iterator<Item = &mut T> {
        let lower_start = start.min(self.lower.len());
        self.lower.range_mut(lower_start..).chain(self.upper.range_mut(start - lower_start..))
    }

    pub fn partition_point(&self, is_before: impl Fn(&T) -> bool) -> usize {
        match self.upper.front().is_some_and(&is_before) {
            true => self.lower.len() + self.upper.partition_point(is_before),
            false => self.lower.partition_point(is_before),
        }
    }

    /// It moves the split to `position`, unless that costs over twice as much as the insertion without it.
    pub fn insert(&mut self, position: usize, value: T) {
        let split = self.lower.len();
        let part_bounds = if position <= split { [0, split] } else { [split, self.len()] };
        let shifted_count = (position - part_bounds[0]).min(part_bounds[1] - position);
        if shifted_count > MAX_SHIFTED_COUNT && position.abs_diff(split) <= 2 * shifted_count {
            self.move_split(position);
        }
        let (part, position) = match position.checked_sub(self.lower.len()) {
            Some(position @ 1..) => (&mut self.upper, position),
            _ => (&mut self.lower, position),
        };
        reserve_capacity(part, 1);
        part.insert(position, value);
    }

    fn move_split(&mut self, position: usize) {
        let Self { lower, upper } = self;
        let source = if let Some(moved_count) = position.checked_sub(lower.len()) {
            reserve_capacity(lower, moved_count);
            lower.extend(upper.drain(..moved_count));
            upper
        } else {
            reserve_capacity(upper, lower.len() - position);
            lower.drain(position..).rev().for_each(|value| upper.push_front(value));
            lower
        };
        if source.capacity() > source.len() + source.len() / 4 {
            source.shrink_to(source.len() + source.len() / 8);
        }
    }

    pub fn remove(&mut self, position: usize) {
        match position.checked_sub(self.lower.len()) {
            Some(position) => self.upper.remove(position),
            None => self.lower.remove(position),
        };
        if self.lower.is_empty() && !self.upper.is_empty() {
            self.lower = std::mem::take(&mut self.upper);
        }
    }

    pub fn shrink_to_fit(&mut self) {
        self.lower.shrink_to_fit();
        self.upper.shrink_to_fit();
    }
}

impl<T> Index<usize> for SplitDeque<T> {
    type Output = T;

    #[inline]
    fn index(&self, position: usize) -> &T {
        self.lower.get(position).unwrap_or_else(|| &self.upper[position - self.lower.len()])
    }
}

impl<T> IndexMut<usize> for SplitDeque<T> {
    #[inline]
    fn index_mut(&mut self, position: usize) -> &mut T {
        let split = self.lower.len();
        if position < split { &mut self.lower[position] } else { &mut self.upper[position - split] }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn random_operations_match_a_vector() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let (mut deque, mut expected, mut split_count) = (SplitDeque::default(), Vec::new(), 0);
        for step in 0..20_000 {
            if step % 10_000 < 4000 || expected.is_empty() {
                let value: u32 = rng.random();
                let position = deque.partition_point(|&other| other < value);
                assert_eq!(position, expected.partition_point(|&other| other < value));
                deque.insert(position, value);
                expected.insert(position, value);
            } else {
                let position = if rng.random() { 0 } else { rng.random_range(0..expected.len()) };
                deque.remove(position);
                expected.remove(position);
            }
            split_count += usize::from(!deque.upper.is_empty());
            assert_eq!((deque.front(), deque.back(), deque.len()), (expected.first(), expected.last(), expected.len()));
            if step % 50 == 0 {
                let start = rng.random_range(0..=expected.len());
                assert_eq!((deque.get(start), deque.is_empty()), (expected.get(start), expected.is_empty()));
                assert!(deque.iter().eq(&expected) && deque.range(start..).eq(&expected[start..]));
                assert!(deque.range_mut(start..).eq(&mut expected[start..]));
            }
        }
        assert!(split_count > 1000, "precondition: split_count {split_count}");
    }

    #[test]
    fn ascending_insertions_before_a_long_suffix_stay_near_the_split() {
        let mut deque = SplitDeque::default();
        (0..10_000).for_each(|position| deque.insert(position, ()));
        (0..20_000).for_each(|position| deque.insert(position, ()));
        assert!(deque.lower.len().abs_diff(20_000) <= MAX_SHIFTED_COUNT, "split {}", deque.lower.len());
    }
}
