//! The sending half of loss repair: the retransmit buffer, report requests, probes and the round-trip time.

use std::{collections::VecDeque, time::Duration};

use nuhaven_proto::types::Class;

use crate::context::{Context, find_earliest};
use crate::queue::{ENTRY_OVERHEAD, Frames, IDLE_CAPACITY, shrink_capacity};
use crate::receiver::{MAX_REPAIR_ATTEMPTS, MAX_REPORTED_RANGE_COUNT};
use crate::window::{Feedback, INITIAL_WINDOW, MAX_WINDOW, Window};
use crate::wire::{MissingRanges, OutgoingFrame, Prefix, REPORT_REQUEST_FLAG, Report};

/// A report is requested after this time, or after half a window of bytes.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// Idle time after a sequenced datagram until a probe lets the receiver detect its loss.
const TAIL_PROBE_DELAY: Duration = Duration::from_millis(20);
const MAX_STREAM_GAP: Duration = Duration::from_millis(120);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RECORD_AGE: Duration = Duration::from_secs(3);
/// Above this size, a session drops the records that a report has covered.
const MAX_BUFFERED_BYTES: usize = 2 * MAX_WINDOW;
/// Retransmissions spend credit, and each new byte earns half a byte. This bounds what false reports can cost.
const MAX_RETRANSMIT_CREDIT: usize = 1 << 20;
/// Bounds the work of one report.
const MAX_MISSING_COUNT: usize = 1024;

pub struct Sender {
    /// The records of sequence numbers `first_sequence..`.
    records: VecDeque<Record>,
    first_sequence: u32,
    /// Records from this sequence number on are in flight: no report has covered them.
    first_in_flight: u32,
    buffered_bytes: usize,
    /// The sum of the records' `memory_size`.
    pub memory_bytes: usize,
    in_flight_bytes: usize,
    /// By class, the packet id and the sequence number of the last frame that did not end its packet.
    last_fragments: [Option<(u32, u32)>; 5],
    /// Sequence numbers to send again, each with the class that it is scheduled under.
    retransmissions: VecDeque<(u32, Class)>,
    retransmit_credit: usize,
    window: Window,
    round_trip_time: Duration,
    /// Nonces and send times of the last report requests.
    requests: [(u32, Duration); 4],
    next_request_time: Duration,
    bytes_since_request: usize,
    probe_deadline: Option<Duration>,
    probe_count: u32,
    last_record_time: Duration,
    /// The time between the last two bursts of a steady stream, whose next burst exposes a loss without a probe.
    stream_gap: Duration,
    /// Time of the first report request since the last authenticated datagram.
    pub unanswered_since: Option<Duration>,
}

struct Record {
    frames: Frames,
    size: usize,
    /// The memory that removing this record frees.
    memory_size: usize,
    expiry: Duration,
    attempt_count: u8,
    is_queued: bool,
}

impl Sender {
    pub fn new(round_trip_time: Duration) -> Self {
        Self {
            records: VecDeque::new(),
            first_sequence: 0,
            first_in_flight: 0,
            buffered_bytes: 0,
            memory_bytes: 0,
            in_flight_bytes: 0,
            last_fragments: [None; 5],
            retransmissions: VecDeque::new(),
            retransmit_credit: INITIAL_WINDOW,
            window: Window::default(),
            round_trip_time,
            requests: Default::default(),
            next_request_time: Duration::ZERO,
            bytes_since_request: 0,
            probe_deadline: None,
            probe_count: 0,
            last_record_time: Duration::ZERO,
            stream_gap: Duration::ZERO,
            unanswered_since: None,
        }
    }

    pub fn round_trip_time(&self) -> Duration {
        self.round_trip_time
    }

    /// The prefix of the next new datagram.
    pub fn next_prefix(&self) -> Prefix {
        Prefix { sequence: self.next_sequence(), round_trip_time: self.round_trip_time, group: 0 }
    }

    pub fn is_window_open(&self) -> bool {
        self.window.resume_time.is_none() && self.in_flight_bytes < self.window.size()
    }

    pub fn get_free_window(&self) -> usize {
        self.window.size().saturating_sub(self.in_flight_bytes)
    }

    /// Makes the next sequenced datagram or probe request a report.
    pub fn force_request(&mut self) {
        self.next_request_time = Duration::ZERO;
    }

    /// Returns `REPORT_REQUEST_FLAG` if the datagram with `nonce` is to request a report, and 0 otherwise.
    pub fn poll_request_flag(&mut self, context: &Context, nonce: u32) -> u8 {
        if context.now < self.next_request_time && self.bytes_since_request < self.window.size() / 2 {
            return 0;
        }
        // An entry is kept until it is answered or overdue, so a long round trip is sampled too.
        let is_free =
            |(nonce, send_time): &&mut (u32, Duration)| *nonce == 0 || *send_time + MAX_RECORD_AGE < context.now;
        if let Some(request) = self.requests.iter_mut().find(is_free) {
            *request = (nonce, context.now);
        }
        self.next_request_time = context.now + REPORT_INTERVAL + self.stream_gap * 6;
        self.bytes_since_request = 0;
        self.unanswered_since.get_or_insert(context.now);
        REPORT_REQUEST_FLAG
    }

    /// Buffers the frames of the next sequence number.
    pub fn push_record(&mut self, context: &mut Context, frames: Frames) {
        let size = frames.iter().map(|frame| frame.range.len() + ENTRY_OVERHEAD).sum();
        let expiry = context.now + MAX_RECORD_AGE;
        let memory_size = frames.iter().map(|frame| self.charge_frame(context, frame)).sum();
        self.records.push_back(Record { frames, size, memory_size, expiry, attempt_count: 0, is_queued: false });
        context.memory.retransmit += memory_size;
        self.memory_bytes += memory_size;
        self.buffered_bytes += size;
        self.in_flight_bytes += size;
        self.bytes_since_request += size;
        self.retransmit_credit = MAX_RETRANSMIT_CREDIT.min(self.retransmit_credit + size / 2);
        let gap = context.now - std::mem::replace(&mut self.last_record_time, context.now);
        if gap >= TAIL_PROBE_DELAY / 2 {
            self.stream_gap = if gap <= MAX_STREAM_GAP { gap } else { Duration::ZERO };
        }
        self.probe_deadline = Some(context.now + TAIL_PROBE_DELAY + self.stream_gap * 2);
        self.probe_count = 0;
        self.window.pace_bytes(context.now, self.round_trip_time, size);
        context.paced_until = context.paced_until.max(self.window.resume_time.unwrap_or_default());
        while self.first_sequence < self.first_in_flight && self.buffered_bytes > MAX_BUFFERED_BYTES {
            self.pop_record(context);
        }
    }

    /// Panics unless `sequence` is buffered.
    pub fn get_frames(&self, sequence: u32) -> &Frames {
        &self.records[(sequence - self.first_sequence) as usize].frames
    }

    pub fn next_retransmission_class(&self) -> Option<Class> {
        self.retransmissions.front().map(|(_, class)| *class)
    }

    /// Returns the prefix of a buffered datagram to send again.
    pub fn pop_retransmission(&mut self) -> Option<Prefix> {
        let (sequence, _) = self.retransmissions.pop_front()?;
        self.records[sequence.checked_sub(self.first_sequence)? as usize].is_queued = false;
        Some(Prefix { sequence, ..self.next_prefix() })
    }

    pub fn handle_report(&mut self, context: &mut Context, report: Report, missing: MissingRanges<'_>) {
        self.sample_round_trip_time(context.now, report.request_nonce);
        let next = report.next.clamp(self.first_in_flight, self.next_sequence());
        let indexes = (self.first_in_flight - self.first_sequence) as usize..(next - self.first_sequence) as usize;
        let feedback = Feedback {
            reported_count: next - self.first_in_flight,
            reported_bytes: self.records.range(indexes).map(|record| record.size).sum(),
            lost_count: self.queue_retransmissions(context, missing, next),
            in_flight: self.in_flight_bytes,
        };
        self.window.handle_feedback(context.now, self.round_trip_time, &feedback);
        self.in_flight_bytes -= feedback.reported_bytes;
        self.first_in_flight = next;
        while self.first_sequence < report.floor.min(next) {
            self.pop_record(context);
        }
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        let expiry = self.records.front().map(|record| record.expiry);
        find_earliest([expiry, self.probe_deadline, self.window.resume_time])
    }

    /// Ends a pacing delay that has elapsed. Returns true if a probe is to be sent now.
    pub fn handle_timeout(&mut self, now: Duration) -> bool {
        self.window.resume_time.take_if(|time| *time <= now);
        let is_due = self.probe_deadline.take_if(|deadline| *deadline <= now).is_some() && self.in_flight_bytes > 0;
        if is_due {
            self.probe_count += 1;
            let interval = (self.round_trip_time * 5 / 4).max(REPORT_INTERVAL) * self.probe_count;
            self.probe_deadline = Some(now + interval.min(MAX_PROBE_INTERVAL));
        }
        is_due
    }

    /// Drops the records that expire by `time`.
    pub fn drop_expired(&mut self, context: &mut Context, time: Duration) {
        while self.records.front().is_some_and(|record| record.expiry <= time) {
            self.pop_record(context);
        }
        shrink_capacity(&mut self.records, IDLE_CAPACITY / 4);
        if self.records.is_empty() {
            self.retransmissions = VecDeque::new();
        }
    }

    /// The time at which the oldest record was first sent.
    pub fn get_oldest_time(&self) -> Option<Duration> {
        self.records.front().map(|record| record.expiry - MAX_RECORD_AGE)
    }

    /// Drops the records that were first sent by `time`.
    pub fn evict_records(&mut self, context: &mut Context, time: Duration) {
        self.drop_expired(context, time + MAX_RECORD_AGE);
    }

    /// Returns the memory size of a frame of the next record. A fragment keeps its whole packet allocated, so the
    /// packet's size moves from the record of the previous fragment to this one.
    fn charge_frame(&mut self, context: &mut Context, frame: &OutgoingFrame) -> usize {
        let fragment = (frame.range.end < frame.packet.len()).then_some((frame.packet_id, self.next_sequence()));
        if let Some((packet_id, sequence)) = std::mem::replace(&mut self.last_fragments[frame.class as usize], fragment)
            && frame.range.start > 0
            && frame.packet_id == packet_id
            && let Some(record) = self.records.get_mut(sequence.wrapping_sub(self.first_sequence) as usize)
        {
            record.memory_size -= frame.packet.len();
            context.memory.retransmit -= frame.packet.len();
            self.memory_bytes -= frame.packet.len();
        }
        frame.packet.len() + size_of::<Record>()
    }

    fn next_sequence(&self) -> u32 {
        self.first_sequence + self.records.len() as u32
    }

    fn sample_round_trip_time(&mut self, now: Duration, answered_nonce: u32) {
        for (nonce, send_time) in self.requests.iter_mut().filter(|(nonce, _)| (1..=answered_nonce).contains(nonce)) {
            if std::mem::take(nonce) == answered_nonce {
                let sample = now.saturating_sub(*send_time).min(MAX_PROBE_INTERVAL);
                // The estimate falls at once and rises slowly, because a busy peer inflates single samples.
                self.round_trip_time = sample.min((self.round_trip_time * 3 + sample) / 4);
            }
        }
    }

    /// Queues the missing datagrams below `end`, and returns how many were reported for the first time.
    fn queue_retransmissions(&mut self, context: &mut Context, missing: MissingRanges<'_>, end: u32) -> u32 {
        let first_sequence = self.first_sequence;
        let ranges = missing.take(MAX_REPORTED_RANGE_COUNT);
        let sequences = ranges.flat_map(|range| range.start.max(first_sequence)..range.end.min(end));
        let (mut lost_count, mut queued_bytes) = (0, 0);
        for sequence in sequences.take(MAX_MISSING_COUNT) {
            let record = &mut self.records[(sequence - first_sequence) as usize];
            if record.is_queued || record.attempt_count >= MAX_REPAIR_ATTEMPTS {
                continue;
            }
            lost_count += u32::from(record.attempt_count == 0);
            record.attempt_count += 1;
            if queued_bytes < self.window.size() && record.size <= self.retransmit_credit {
                record.is_queued = true;
                queued_bytes += record.size;
                self.retransmit_credit -= record.size;
                self.retransmissions
                    .push_back((sequence, record.frames.last().map_or(Class::Pull, |frame| frame.class)));
                context.counters.retransmitted_datagrams += 1;
                context.record_loss();
            }
        }
        lost_count
    }

    fn pop_record(&mut self, context: &mut Context) {
        let record = self.records.pop_front().expect("the buffer is not empty");
        if self.first_sequence == self.first_in_flight {
            self.first_in_flight += 1;
            self.in_flight_bytes -= record.size;
            self.window.handle_timeout();
        }
        self.first_sequence += 1;
        self.buffered_bytes -= record.size;
        context.memory.retransmit -= record.memory_size;
        self.memory_bytes -= record.memory_size;
    }
}
