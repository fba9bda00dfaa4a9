//! The receiving half of loss repair: duplicate detection, gap tracking and reports.

use std::{collections::VecDeque, ops::Range, time::Duration};

use crate::wire::{Prefix, Report};

const MAX_GAP_COUNT: usize = 256;
/// A report with this many ranges fits in one datagram at the minimum MTU.
pub const MAX_REPORTED_RANGE_COUNT: usize = 128;
/// A gap is abandoned after this many requests.
pub const MAX_REPAIR_ATTEMPTS: u8 = 8;
/// Added to each retry timeout, times the attempt count, for the time that both event loops take to respond.
const RETRY_MARGIN: Duration = Duration::from_millis(15);

#[derive(Default)]
pub struct Receiver {
    /// Every sequence number below this one is received, abandoned or in `gaps`.
    next_sequence: u32,
    /// Ascending and disjoint.
    gaps: VecDeque<Gap>,
    round_trip_time: Duration,
    request_nonce: u32,
    is_report_requested: bool,
    /// No report is due before this time.
    deadline: Option<Duration>,
}

#[derive(Clone)]
struct Gap {
    range: Range<u32>,
    deadline: Duration,
    attempt_count: u8,
}

impl Receiver {
    /// Records that all sequence numbers below `end` were sent.
    pub fn advance_to(&mut self, now: Duration, prefix: Prefix, end: u32) {
        self.round_trip_time = prefix.round_trip_time;
        if end > self.next_sequence {
            // A gap that jitter caused closes within a small fraction of the round-trip time.
            let deadline = now + self.round_trip_time / 16 + Duration::from_millis(1);
            self.gaps.push_back(Gap { range: self.next_sequence..end, deadline, attempt_count: 0 });
            self.limit_gap_count();
            self.next_sequence = end;
            self.deadline = Some(self.deadline.map_or(deadline, |earlier| earlier.min(deadline)));
        }
    }

    /// Returns false if `prefix.sequence` was already accepted or abandoned.
    pub fn accept_sequence(&mut self, now: Duration, prefix: Prefix) -> bool {
        let sequence = prefix.sequence;
        if sequence >= self.next_sequence {
            self.advance_to(now, prefix, sequence);
            self.next_sequence += 1;
            return true;
        }
        let index = self.gaps.partition_point(|gap| gap.range.end <= sequence);
        let Some(gap) = self.gaps.get_mut(index).filter(|gap| gap.range.contains(&sequence)) else { return false };
        let lower = Gap { range: gap.range.start..sequence, ..*gap };
        gap.range.start = sequence + 1;
        if gap.range.is_empty() {
            self.gaps.remove(index);
        }
        if !lower.range.is_empty() {
            self.gaps.insert(index, lower);
            self.limit_gap_count();
        }
        true
    }

    pub fn request_report(&mut self, now: Duration, nonce: u32) {
        self.request_nonce = nonce;
        self.is_report_requested = true;
        self.deadline = Some(now);
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    /// Returns a report and its missing ranges if one was requested or a gap has reached its deadline.
    pub fn poll_report(&mut self, now: Duration) -> Option<(Report, Vec<Range<u32>>)> {
        self.deadline.filter(|deadline| *deadline <= now)?;
        self.gaps.retain(|gap| gap.deadline > now || gap.attempt_count < MAX_REPAIR_ATTEMPTS);
        let mut missing = Vec::new();
        for gap in self.gaps.iter_mut().filter(|gap| gap.deadline <= now).take(MAX_REPORTED_RANGE_COUNT) {
            gap.attempt_count += 1;
            gap.deadline = now + self.round_trip_time * 9 / 8 + RETRY_MARGIN * gap.attempt_count.into();
            missing.push(gap.range.clone());
        }
        self.deadline = self.gaps.iter().map(|gap| gap.deadline).min();
        let floor = self.gaps.front().map_or(self.next_sequence, |gap| gap.range.start);
        let report = Report { floor, next: self.next_sequence, request_nonce: self.request_nonce };
        (std::mem::take(&mut self.is_report_requested) || !missing.is_empty()).then_some((report, missing))
    }

    fn limit_gap_count(&mut self) {
        if self.gaps.len() > MAX_GAP_COUNT {
            self.gaps.pop_front();
        }
    }
}
