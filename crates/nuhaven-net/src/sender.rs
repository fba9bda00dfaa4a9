//! The sending half of loss repair. It keeps each packet until reports have covered all of its bytes.
//!
//! A sequence number is used once. The fragments of a lost datagram travel in new ones, which may be smaller.

use std::collections::{BinaryHeap, VecDeque};
use std::{cmp::Reverse, time::Duration};

use bytes::Bytes;
use smallvec::SmallVec;

use crate::congestion::{CongestionWindow, Feedback, INITIAL_WINDOW, MAX_WINDOW, MIN_WINDOW};
use crate::context::{Context, find_earliest};
use crate::delay::DelaySample;
use crate::queue::{ENTRY_OVERHEAD, IDLE_CAPACITY, Lane, LaneSet, PeerQueues, shrink_capacity};
use crate::reassembly;
use crate::receiver::MAX_GAP_COUNT;
use crate::wire::{FRAGMENT_HEADER_SIZE, Frame, LostRanges, Report};

/// The last datagram of a burst requests a report if none was requested for this long.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// Idle time after a sequenced datagram until a probe lets the receiver detect its loss.
const TAIL_PROBE_DELAY: Duration = Duration::from_millis(20);
const MAX_STREAM_GAP: Duration = Duration::from_millis(120);
/// Limits the packets from the oldest unacknowledged one on, and the datagrams in flight. It fits in a `u16`.
const MAX_ENTRY_COUNT: usize = 16_384;
/// Retransmissions spend credit, and each new byte earns half a byte. This bounds what false reports can cost.
const MAX_RETRANSMIT_CREDIT: isize = 2 * MAX_WINDOW as isize;
const INITIAL_RETRANSMIT_CREDIT: isize = 2 * INITIAL_WINDOW as isize;
/// A session without credit waits until this rate has paid for its retransmission.
const CREDIT_BYTES_PER_SECOND: f64 = 16_000.0;

pub struct Sender {
    /// The packets of ids `first_packet_id..`.
    packets: VecDeque<SentPacket>,
    first_packet_id: u32,
    /// The oldest packet is repaired first, so that packets complete one by one under heavy loss.
    lost_fragments: BinaryHeap<Reverse<Fragment>>,
    /// The total size of `lost_fragments`.
    lost_bytes: usize,
    /// The part of the last packet that has not been sent.
    unsent_fragment: Option<Fragment>,
    /// The datagrams in flight, of sequence numbers `first_sequence..`.
    records: VecDeque<Record>,
    pub first_sequence: u32,
    in_flight_bytes: usize,
    pub memory_bytes: usize,
    pub window: CongestionWindow,
    retransmit_credit: isize,
    /// The time at which `CREDIT_BYTES_PER_SECOND` has paid for the retransmissions without credit.
    credit_time: Duration,
    /// Set while pacing or a lack of credit holds datagrams back.
    resume_time: Option<Duration>,
    /// Pacing has held datagrams back since the last report.
    was_paced: bool,
    recovered_count: u8,
    next_request_time: Duration,
    bytes_since_request: usize,
    /// A report was requested for the sequence numbers below this one.
    requested_end: u32,
    tail_probe_time: Option<Duration>,
    last_burst_time: Duration,
    /// The time between the last two bursts of a steady stream, whose next burst exposes a loss without a probe.
    stream_gap: Duration,
    /// Delays tail probes and report requests in an overloaded network, whose steady streams have gaps of that order.
    pub margin: Duration,
}

struct SentPacket {
    /// `None` once all bytes are acknowledged.
    bytes: Option<Bytes>,
    lane: Lane,
    unacknowledged_size: u32,
    start_time: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Fragment {
    packet_id: u32,
    offset: u32,
    size: u32,
}

impl Fragment {
    /// Returns the first `max_size` bytes, and the rest if there is any.
    fn split_at(self, max_size: usize) -> (Self, Option<Self>) {
        let size = self.size.min(max_size as u32);
        let rest = Self { offset: self.offset + size, size: self.size - size, ..self };
        (Self { size, ..self }, (rest.size > 0).then_some(rest))
    }
}

struct Record {
    fragments: SmallVec<[Fragment; 3]>,
    wire_size: usize,
}

impl Sender {
    pub fn new(round_trip_time: Duration) -> Self {
        Self {
            packets: VecDeque::new(),
            first_packet_id: 0,
            lost_fragments: BinaryHeap::new(),
            lost_bytes: 0,
            unsent_fragment: None,
            records: VecDeque::new(),
            first_sequence: 0,
            in_flight_bytes: 0,
            memory_bytes: 0,
            window: CongestionWindow::new(round_trip_time),
            retransmit_credit: INITIAL_RETRANSMIT_CREDIT,
            credit_time: Duration::ZERO,
            resume_time: None,
            was_paced: false,
            recovered_count: 0,
            next_request_time: Duration::ZERO,
            bytes_since_request: 0,
            requested_end: 0,
            tail_probe_time: None,
            last_burst_time: Duration::ZERO,
            stream_gap: Duration::ZERO,
            margin: Duration::ZERO,
        }
    }

    pub fn next_sequence(&self) -> u32 {
        self.first_sequence + self.records.len() as u32
    }

    /// The bytes that may be sent now.
    pub fn get_free_window(&self) -> usize {
        let is_blocked = self.resume_time.is_some() || self.records.len() >= MAX_ENTRY_COUNT;
        // Behind a policer, nearly a whole window can be lost twice before it has shrunk.
        let max_size = if self.window.has_found_limit() { self.get_free_credit() / 2 } else { MAX_WINDOW };
        let size = self.window.size().min(max_size.max(MIN_WINDOW as usize));
        if is_blocked { 0 } else { size.saturating_sub(self.in_flight_bytes) }
    }

    /// Returns whether a further packet fits in this buffer and, with its metadata, in the receiver's.
    pub fn can_start_packet(&self) -> bool {
        self.packets.len() < MAX_ENTRY_COUNT && self.memory_bytes < reassembly::MAX_SESSION_BYTES / 8 * 7
    }

    /// The lane of the next lost or unsent fragment.
    pub fn get_pending_lane(&self) -> Option<Lane> {
        let fragment = self.lost_fragments.peek().map(|lost| &lost.0).or(self.unsent_fragment.as_ref())?;
        Some(self.get_packet(fragment).lane)
    }

    /// Returns whether the path is congested and `queued_bytes` exceed the free window, so that parity would displace data.
    pub fn is_limited_by_path(&self, queued_bytes: usize) -> bool {
        self.window.is_congested() && self.in_flight_bytes + queued_bytes > self.window.size()
    }

    pub fn has_lost_fragments(&self) -> bool {
        !self.lost_fragments.is_empty()
    }

    /// The size of the rest of a partly sent packet of `lanes`.
    pub fn count_unsent_bytes(&self, lanes: LaneSet) -> usize {
        let fragment = self.unsent_fragment.filter(|fragment| lanes.contains(self.get_packet(fragment).lane));
        fragment.map_or(0, |fragment| fragment.size as usize)
    }

    /// Returns whether [`Self::push_record`] may be called.
    pub fn can_send(&self, queues: &PeerQueues, lanes: LaneSet) -> bool {
        let has_fragment = self.unsent_fragment.is_some() || self.has_lost_fragments();
        self.get_free_window() > 0
            && (has_fragment || self.can_start_packet() && !queues.filter_non_empty(lanes).is_empty())
    }

    /// Called before the records of one turn.
    pub fn start_burst(&mut self, now: Duration, round_trip_time: Duration) {
        let gap = now.saturating_sub(std::mem::replace(&mut self.last_burst_time, now));
        if gap >= TAIL_PROBE_DELAY / 2 {
            self.stream_gap = if gap <= MAX_STREAM_GAP { gap } else { Duration::ZERO };
        }
        self.tail_probe_time = Some(now + TAIL_PROBE_DELAY + self.stream_gap * 2);
        self.window.update_pacing(now, self.compute_window_period(round_trip_time));
    }

    /// Fills the next datagram with up to `capacity` bytes of frames: lost fragments first, then packets of `lanes`.
    /// The datagram adds `overhead` bytes to them.
    pub fn push_record(
        &mut self,
        context: &mut Context,
        queues: &mut PeerQueues,
        lanes: LaneSet,
        capacity: usize,
        overhead: usize,
    ) {
        let (mut fragments, mut free_size) = (SmallVec::new(), capacity);
        while let Some(max_size @ 1..) = free_size.checked_sub(FRAGMENT_HEADER_SIZE) {
            let fragment = match self.lost_fragments.peek() {
                // A fragment is split again only after the path MTU has fallen, which bounds the receiver's ranges.
                Some(Reverse(lost)) if lost.size as usize > max_size && !fragments.is_empty() => None,
                Some(_) => self.take_lost_fragment(context.now, max_size),
                None => self.take_new_fragment(context, queues, lanes, max_size),
            };
            let Some(fragment) = fragment else { break };
            free_size -= FRAGMENT_HEADER_SIZE + fragment.size as usize;
            fragments.push(fragment);
        }
        let wire_size = overhead + capacity - free_size;
        self.records.push_back(Record { fragments, wire_size });
        self.in_flight_bytes += wire_size;
        self.bytes_since_request += wire_size;
        self.window.charge_bytes(wire_size);
        self.update_resume_time(context);
    }

    /// Appends the frames of the last record.
    pub fn write_frames(&self, output: &mut Vec<u8>) {
        for fragment in self.records.back().iter().flat_map(|record| &record.fragments) {
            let SentPacket { bytes, lane, .. } = self.get_packet(fragment);
            let (packet, offset) = (bytes.as_ref().expect("the fragment is unacknowledged"), fragment.offset as usize);
            let bytes = &packet[offset..][..fragment.size as usize];
            Frame { class: lane.to_class(), packet_id: fragment.packet_id, packet_size: packet.len(), offset, bytes }
                .write_to(output);
        }
    }

    /// Returns whether the datagram of the last record is to request a report.
    pub fn needs_report(&self, now: Duration, is_burst_end: bool) -> bool {
        self.bytes_since_request >= self.window.get_report_bytes()
            || is_burst_end && now >= self.next_request_time + self.margin
    }

    pub fn record_request(&mut self, now: Duration) {
        self.next_request_time = now + REPORT_INTERVAL + self.stream_gap * 6;
        self.bytes_since_request = 0;
        self.requested_end = self.next_sequence();
    }

    /// Returns whether datagrams were sent after the last report request.
    pub fn has_unrequested_records(&self) -> bool {
        self.requested_end < self.next_sequence()
    }

    /// Returns whether reports have yet to cover datagrams that were sent before the last request.
    pub fn is_awaiting_report(&self) -> bool {
        self.first_sequence < self.requested_end
    }

    pub fn handle_report(
        &mut self,
        context: &mut Context,
        report: Report,
        lost_ranges: LostRanges<'_>,
        delay: Option<DelaySample>,
        round_trip_time: Duration,
    ) {
        let end = report.next.clamp(self.first_sequence, self.next_sequence());
        let mut feedback = Feedback {
            first_sequence: self.first_sequence,
            reported_count: end - self.first_sequence,
            in_flight_bytes: self.in_flight_bytes,
            next_sequence: self.next_sequence(),
            delay,
            is_loss_excessive: self.retransmit_credit < INITIAL_RETRANSMIT_CREDIT,
            ..Feedback::default()
        };
        if feedback.reported_count > 0 {
            let previous_count = std::mem::replace(&mut self.recovered_count, report.recovered_count);
            feedback.lost_count = report.recovered_count.wrapping_sub(previous_count).into();
            feedback.lost_run_count = feedback.lost_count;
        }
        let (mut lost_ranges, mut was_lost) = (lost_ranges.take(MAX_GAP_COUNT).peekable(), false);
        for sequence in self.first_sequence..end {
            let record = self.records.pop_front().expect("`end` is at most `next_sequence`");
            while lost_ranges.next_if(|range| range.end <= sequence).is_some() {}
            let is_lost = sequence < report.floor || lost_ranges.peek().is_some_and(|range| range.start <= sequence);
            feedback.lost_run_count += u32::from(is_lost && !was_lost);
            was_lost = is_lost;
            // Eviction may have removed a fragment's packet.
            let first_packet_id = self.first_packet_id;
            let fragments = record.fragments.into_iter().filter(|fragment| fragment.packet_id >= first_packet_id);
            if is_lost {
                feedback.lost_count += 1;
                feedback.lost_bytes += record.wire_size;
                context.counters.retransmitted_datagrams += 1;
                for fragment in fragments {
                    self.lost_bytes += fragment.size as usize;
                    self.lost_fragments.push(Reverse(fragment));
                }
            } else {
                feedback.delivered_bytes += record.wire_size;
                fragments.for_each(|fragment| self.acknowledge_fragment(context, fragment));
            }
        }
        self.first_sequence = end;
        self.in_flight_bytes -= feedback.delivered_bytes + feedback.lost_bytes;
        self.pop_packets(context, |packet| packet.bytes.is_none());
        if feedback.lost_count > 0 {
            context.record_loss();
        }
        let period = self.compute_window_period(round_trip_time);
        feedback.is_rate_limited = std::mem::take(&mut self.was_paced) && period > round_trip_time;
        self.window.handle_feedback(context.now, period, &feedback);
        self.window.update_pacing(context.now, period);
        self.update_resume_time(context);
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        find_earliest([self.tail_probe_time.map(|time| time + self.margin), self.resume_time])
    }

    /// Ends a delay that has elapsed. Returns true if a tail probe is to be sent now.
    pub fn handle_timeout(&mut self, now: Duration) -> bool {
        self.resume_time.take_if(|time| *time <= now);
        self.tail_probe_time.take_if(|time| *time + self.margin <= now).is_some() && !self.records.is_empty()
    }

    /// The time at which the oldest packet was first sent.
    pub fn get_oldest_time(&self) -> Option<Duration> {
        self.packets.front().map(|packet| packet.start_time)
    }

    /// Drops the packets that were first sent by `time`.
    pub fn drop_packets(&mut self, context: &mut Context, time: Duration) {
        self.pop_packets(context, |packet| packet.start_time <= time || packet.bytes.is_none());
        self.lost_fragments.retain(|Reverse(fragment)| fragment.packet_id >= self.first_packet_id);
        self.lost_bytes = self.lost_fragments.iter().map(|Reverse(fragment)| fragment.size as usize).sum();
        self.unsent_fragment.take_if(|fragment| fragment.packet_id < self.first_packet_id);
        if self.packets.is_empty() {
            self.first_sequence = self.next_sequence();
            (self.records, self.lost_fragments, self.in_flight_bytes) = Default::default();
        }
    }

    /// Returns the credit that will remain once the known losses are repaired.
    fn get_free_credit(&self) -> usize {
        (self.retransmit_credit as usize).saturating_sub(self.lost_bytes)
    }

    /// Returns the time over which the window is spread. A policer has no queue that would lengthen the round trip, so on a
    /// short path even the smallest window exceeds its rate. The period therefore grows as retransmissions spend the initial
    /// credit, up to that in which the smallest window has the rate of a session without credit. The cube keeps it below
    /// most round trips after a single overflow of a queue.
    fn compute_window_period(&self, round_trip_time: Duration) -> Duration {
        let spent_share = (1.0 - self.get_free_credit() as f64 / INITIAL_RETRANSMIT_CREDIT as f64).max(0.0);
        round_trip_time.max(Duration::from_secs_f64(spent_share.powi(3) * MIN_WINDOW / CREDIT_BYTES_PER_SECOND))
    }

    fn get_packet(&self, fragment: &Fragment) -> &SentPacket {
        &self.packets[(fragment.packet_id - self.first_packet_id) as usize]
    }

    fn take_lost_fragment(&mut self, now: Duration, max_size: usize) -> Option<Fragment> {
        let (fragment, rest) = self.lost_fragments.pop()?.0.split_at(max_size);
        self.lost_fragments.extend(rest.map(Reverse));
        self.lost_bytes -= fragment.size as usize;
        self.retransmit_credit -= (fragment.size as usize + ENTRY_OVERHEAD) as isize;
        if self.retransmit_credit < 0 {
            let seconds = -std::mem::take(&mut self.retransmit_credit) as f64 / CREDIT_BYTES_PER_SECOND;
            self.credit_time = self.credit_time.max(now) + Duration::from_secs_f64(seconds);
        }
        Some(fragment)
    }

    fn take_new_fragment(
        &mut self,
        context: &mut Context,
        queues: &mut PeerQueues,
        lanes: LaneSet,
        max_size: usize,
    ) -> Option<Fragment> {
        if self.unsent_fragment.is_none() && self.can_start_packet() {
            let (lane, bytes) = queues.take_packet(context, lanes, usize::MAX)?;
            let (packet_id, size) = (self.first_packet_id + self.packets.len() as u32, bytes.len() as u32);
            self.memory_bytes += bytes.len() + ENTRY_OVERHEAD;
            context.memory.retransmit += bytes.len() + ENTRY_OVERHEAD;
            let start_time = context.now;
            self.packets.push_back(SentPacket { bytes: Some(bytes), lane, unacknowledged_size: size, start_time });
            self.unsent_fragment = Some(Fragment { packet_id, offset: 0, size });
        }
        let (fragment, rest) = self.unsent_fragment?.split_at(max_size);
        self.unsent_fragment = rest;
        self.retransmit_credit = MAX_RETRANSMIT_CREDIT.min(self.retransmit_credit + fragment.size as isize / 2);
        Some(fragment)
    }

    fn acknowledge_fragment(&mut self, context: &mut Context, fragment: Fragment) {
        let packet = &mut self.packets[(fragment.packet_id - self.first_packet_id) as usize];
        packet.unacknowledged_size -= fragment.size;
        if let Some(bytes) = packet.bytes.take_if(|_| packet.unacknowledged_size == 0) {
            self.release_memory(context, bytes.len());
        }
    }

    /// Removes the oldest packets for as long as `should_remove` returns true.
    fn pop_packets(&mut self, context: &mut Context, should_remove: impl Fn(&SentPacket) -> bool) {
        while let Some(packet) = self.packets.pop_front_if(|packet| should_remove(packet)) {
            self.first_packet_id += 1;
            context.counters.dropped_packets += u64::from(packet.bytes.is_some());
            self.release_memory(context, ENTRY_OVERHEAD + packet.bytes.map_or(0, |bytes| bytes.len()));
        }
        shrink_capacity(&mut self.packets, IDLE_CAPACITY / 4);
        shrink_capacity(&mut self.records, IDLE_CAPACITY / 4);
        self.lost_fragments.shrink_to(4 * self.lost_fragments.len());
    }

    fn release_memory(&mut self, context: &mut Context, size: usize) {
        self.memory_bytes -= size;
        context.memory.retransmit -= size;
    }

    fn update_resume_time(&mut self, context: &mut Context) {
        let pacing_time = self.window.get_resume_time();
        self.was_paced |= pacing_time.is_some();
        context.paced_until = context.paced_until.max(pacing_time.unwrap_or_default());
        self.resume_time = pacing_time.max(Some(self.credit_time)).filter(|time| *time > context.now);
    }
}
