//! The receiving half of loss repair: duplicate detection, gap tracking and reports.

use std::{collections::VecDeque, ops::Range, time::Duration};

use crate::congestion::HEAVY_LOSS_RATE;
use crate::context::{Context, find_earliest};
use crate::gaps::GapList;
use crate::reordering::ReorderingWindow;
use crate::wire::{EPOCH_MASK, Prefix, Report, Timestamp};

/// A report with this many ranges fits in one datagram at the minimum path MTU.
pub const MAX_GAP_COUNT: usize = 100;
/// A loss is reported a second time after this delay, so that a lost report costs no round trip.
const REPEAT_DELAY: Duration = Duration::from_millis(20);
/// A datagram is reported after this delay without a request. The request may wait in a slow link's queue for longer than
/// the sender's timeout.
const MAX_REPORT_DELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Receiver {
    /// Missing sequence numbers, with the time at which they were first missed.
    missing: GapList<Duration>,
    /// The same for datagrams that parity has reconstructed. They count as lost unless they arrive within `reordering`.
    recoveries: VecDeque<(u32, Duration)>,
    reordering: ReorderingWindow,
    /// `missing` has no information below this sequence number.
    floor: u32,
    /// The `next` of the last report.
    reported_end: u32,
    request_nonce: u32,
    epoch: u8,
    max_size: u16,
    recovered_count: u8,
    min_delay: Option<Timestamp>,
    /// The time at which the next report is due, unless a gap causes an earlier one.
    report_time: Option<Duration>,
}

impl Receiver {
    /// Records the size of any plaintext. `is_newest` is true if its nonce is the highest so far.
    pub fn record_size(&mut self, size: usize, flags: u8, is_newest: bool) {
        if flags & EPOCH_MASK == self.epoch {
            self.max_size = self.max_size.max(size as u16);
        } else if is_newest {
            (self.epoch, self.max_size) = (flags & EPOCH_MASK, size as u16);
        }
    }

    /// Records that all sequence numbers below `end` were sent.
    pub fn advance_to(&mut self, context: &Context, prefix: Prefix, end: u32) {
        self.missing.extend_to(end, context.arrival_time);
        self.record_prefix(context, prefix);
    }

    /// Returns false if `prefix.sequence` was already accepted or abandoned.
    pub fn accept_sequence(&mut self, context: &Context, prefix: Prefix) -> bool {
        let index = self.recoveries.iter().position(|(sequence, _)| *sequence == prefix.sequence);
        let recovery = index.and_then(|index| self.recoveries.remove(index));
        // A retransmission has a new sequence number, so this datagram was overtaken.
        if let Some(gap_time) = self.missing.get_value(prefix.sequence).or(recovery.map(|(_, time)| time)) {
            self.reordering.record_delay(context.arrival_time.saturating_sub(gap_time));
        }
        self.insert_sequence(context, prefix)
    }

    /// Like [`Self::accept_sequence`], for a datagram that parity has reconstructed.
    pub fn accept_recovery(&mut self, context: &Context, prefix: Prefix) -> bool {
        let gap_time = self.missing.get_value(prefix.sequence).unwrap_or(context.arrival_time);
        let is_new = self.insert_sequence(context, prefix);
        self.recoveries.extend(is_new.then_some((prefix.sequence, gap_time)));
        self.count_recoveries(context.now);
        is_new
    }

    fn count_recoveries(&mut self, now: Duration) {
        let window = self.reordering.get_duration();
        while self.recoveries.len() > MAX_GAP_COUNT
            || self.recoveries.front().is_some_and(|(_, gap_time)| *gap_time + window <= now)
        {
            self.recoveries.pop_front();
            self.recovered_count = self.recovered_count.wrapping_add(1);
        }
    }

    fn insert_sequence(&mut self, context: &Context, prefix: Prefix) -> bool {
        let is_new = self.missing.accept_number(prefix.sequence, context.arrival_time);
        self.record_prefix(context, prefix);
        self.report_time.get_or_insert(context.now + MAX_REPORT_DELAY + context.response_margin);
        is_new
    }

    /// Schedules a report for the time at which every datagram so far has arrived or counts as lost.
    pub fn request_report(&mut self, now: Duration, nonce: u32) {
        self.request_nonce = self.request_nonce.max(nonce);
        let time = self.missing.gaps.back().map_or(now, |(_, gap_time)| *gap_time + self.reordering.get_duration());
        self.report_time = find_earliest([self.report_time, Some(time)]);
    }

    /// Returns whether more than [`HEAVY_LOSS_RATE`] of the datagrams that the sender has not settled are missing.
    pub fn has_heavy_loss(&self) -> bool {
        let missing_count: usize = self.missing.gaps.iter().map(|(range, _)| range.len()).sum();
        missing_count as f64 > f64::from(self.missing.end.saturating_sub(self.floor)) * HEAVY_LOSS_RATE
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        let gaps = &self.missing.gaps;
        let unreported = gaps.get(gaps.partition_point(|(range, _)| range.end <= self.reported_end));
        find_earliest([self.report_time, unreported.map(|(_, gap_time)| *gap_time + self.reordering.get_duration())])
    }

    /// Returns a report and its lost ranges if one is due.
    pub fn poll_report(&mut self, now: Duration) -> Option<(Report, impl Iterator<Item = Range<u32>>)> {
        self.next_deadline().filter(|deadline| *deadline <= now)?;
        self.count_recoveries(now);
        let (gaps, window) = (&self.missing.gaps, self.reordering.get_duration());
        let lost_count = gaps.iter().take_while(|(_, gap_time)| *gap_time + window <= now).count();
        let lost_ranges = gaps.range(..lost_count).map(|(range, _)| range.clone());
        let has_new_loss = lost_ranges.clone().next_back().is_some_and(|range| range.end > self.reported_end);
        self.report_time = has_new_loss.then_some(now + REPEAT_DELAY);
        self.reported_end = gaps.get(lost_count).map_or(self.missing.end, |(range, _)| range.start);
        let report = Report {
            floor: self.floor,
            next: self.reported_end,
            request_nonce: self.request_nonce,
            max_size: self.max_size,
            recovered_count: self.recovered_count,
            min_delay: self.min_delay.take(),
            timestamp: Timestamp::from_time(now),
        };
        Some((report, lost_ranges))
    }

    fn record_prefix(&mut self, context: &Context, prefix: Prefix) {
        self.reordering.update(context.now, prefix.round_trip_time);
        let delay = Timestamp::from_time(context.arrival_time) - prefix.timestamp;
        self.min_delay = Some(self.min_delay.map_or(delay, |min_delay| min_delay.min(delay)));
        self.floor = self.floor.max(prefix.floor).max(self.missing.limit_count(MAX_GAP_COUNT));
        self.missing.abandon_below(self.floor);
    }
}
