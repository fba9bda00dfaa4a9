//! An established session: converts between packets and encrypted datagrams.

mod burst;

use std::time::Duration;

use bytes::Bytes;
use nuhaven_proto::types::Class;
use nuhaven_proto::version::Version;
use smallvec::SmallVec;

use crate::Config;
use crate::channel::Channel;
use crate::cipher::{Cipher, Decrypted};
use crate::congestion::INITIAL_WINDOW;
use crate::context::{Context, find_earliest};
use crate::delay::DelaySample;
use crate::liveness::Liveness;
use crate::parity::{GroupPart, ParityDecoder};
use crate::path_mtu::PathMtu;
use crate::queue::{LaneSet, PeerQueues};
use crate::rate_limit::RateLimit;
use crate::reassembly::Reassembly;
use crate::receiver::Receiver;
use crate::scheduler::Turn;
use crate::sender::Sender;
use crate::socket::Route;
use crate::validator::{Challenge, Verdict};
use crate::wire::{
    self, Frame, LostRanges, Plaintext, Prefix, Report, Timestamp, TimingMark, TimingRequest, TimingResponse,
};

/// Timing responses are not paced, so each session gets this many at once, and then one per interval.
const TIMING_RESPONSE_BURST: u32 = 16;
const TIMING_RESPONSE_INTERVAL: Duration = Duration::from_millis(200);

pub struct Session {
    pub channel: Channel,
    /// Allocated at first use, since most sessions carry only votes.
    pub sender: Option<Box<Sender>>,
    pub receiver: Receiver,
    parity_decoder: ParityDecoder,
    pub reassembly: Reassembly,
    /// While this is set, the peer is sent no packet.
    challenge: Option<Challenge>,
    /// True if a handshake could find another route. Unacknowledged traffic then checks that this one works.
    pub has_alternative_route: bool,
    next_unsequenced_id: u32,
    timing_response_limit: RateLimit,
    /// The time of the last authenticated datagram.
    pub last_received: Duration,
    /// The time of the handshake or of the last packet. A process whose engine sends nothing still acknowledges datagrams.
    pub last_packet_at: Duration,
    pub peer_version: Version,
}

impl Session {
    pub fn new(
        context: &Context,
        cipher: Cipher,
        peer_version: Version,
        route: Route,
        round_trip_time: Duration,
    ) -> Box<Self> {
        let (path_mtu, liveness) = (PathMtu::new(context.mtu), Liveness::new(context.now, round_trip_time));
        Box::new(Self {
            channel: Channel { cipher, route, path_mtu, liveness },
            sender: None,
            receiver: Receiver::default(),
            parity_decoder: ParityDecoder::default(),
            reassembly: Reassembly::default(),
            challenge: None,
            has_alternative_route: false,
            next_unsequenced_id: 0,
            timing_response_limit: RateLimit::default(),
            last_received: context.now,
            last_packet_at: context.now,
            peer_version,
        })
    }

    /// The time from which a new handshake is to replace this session.
    pub fn get_replacement_time(&self) -> Option<Duration> {
        if self.channel.cipher.needs_rekey() {
            return Some(Duration::ZERO);
        }
        self.channel.liveness.get_unresponsive_time()
    }

    pub fn set_margin(&mut self, margin: Duration) {
        self.channel.liveness.margin = margin;
        self.sender.iter_mut().for_each(|sender| sender.margin = margin);
    }

    pub fn is_validated(&self) -> bool {
        self.challenge.is_none()
    }

    /// Moves the session to `route`, and challenges the peer there unless the address `is_trusted`.
    pub fn set_route(&mut self, context: &mut Context, route: Route, is_trusted: bool) {
        self.channel.route = route;
        self.challenge = (!is_trusted).then(|| Challenge::new(context, &mut self.channel.cipher));
        if !is_trusted {
            self.send_probe(context, true);
        }
    }

    /// Handles the plaintext of an authenticated datagram. Returns whether it is a probe.
    pub fn handle_plaintext(
        &mut self,
        context: &mut Context,
        decrypted: &Decrypted,
        plaintext: &[u8],
        handler: &mut impl FnMut(Class, Bytes),
    ) -> bool {
        let Some((plaintext, flags)) = Plaintext::parse(&plaintext[..decrypted.plaintext_size]) else {
            context.counters.rejected_datagrams += 1;
            return false;
        };
        self.last_received = context.now;
        self.receiver.record_size(decrypted.plaintext_size, flags, decrypted.is_newest);
        let is_probe = matches!(plaintext, Plaintext::Probe(_));
        match plaintext {
            Plaintext::Unsequenced(body) => self.deliver_frames(context, body, false, handler),
            Plaintext::Sequenced(prefix, body) => {
                if self.receiver.accept_sequence(context, prefix) {
                    self.deliver_frames(context, body, true, handler);
                }
                if let Some(index) = prefix.group.checked_sub(1) {
                    let first = Prefix { sequence: prefix.sequence.saturating_sub(index.into()), ..prefix };
                    self.handle_group_part(context, first, GroupPart::Data { index }, body, handler);
                }
            }
            Plaintext::Parity(first, body) => {
                self.handle_group_part(context, first, GroupPart::Parity { group_size: first.group }, body, handler);
                self.receiver.advance_to(context, first, first.sequence + u32::from(first.group));
            }
            Plaintext::Probe(prefix) => self.receiver.advance_to(context, prefix, prefix.sequence),
            Plaintext::Report(report, lost_ranges) => self.handle_report(context, report, lost_ranges),
            Plaintext::TimingRequest(request) => self.handle_timing_request(context, request),
            Plaintext::TimingResponse(response) => context.timing_responses.push(response),
        }
        if flags & wire::REPORT_REQUEST_FLAG != 0 {
            self.receiver.request_report(context.now, decrypted.nonce);
        }
        is_probe
    }

    /// The lanes that can send now: those of `queued_lanes`, and that of a lost or unsent fragment.
    pub fn get_sendable_lanes(&self, queues: &PeerQueues, queued_lanes: LaneSet) -> LaneSet {
        let mut lanes = if self.is_validated() { LaneSet::UNSEQUENCED } else { LaneSet::default() };
        let mut pending_lane = None;
        if self.get_free_window() > 0 {
            pending_lane = self.sender.as_ref().and_then(|sender| sender.get_pending_lane());
            if self.sender.as_ref().is_none_or(|sender| sender.can_start_packet()) {
                lanes = LaneSet::ALL;
            }
        }
        pending_lane.into_iter().fold(queues.filter_non_empty(lanes.intersection(queued_lanes)), LaneSet::with)
    }

    /// The sequenced bytes that may be sent now.
    pub fn get_free_window(&self) -> usize {
        if !self.is_validated() || self.channel.liveness.is_unresponsive() {
            return 0;
        }
        self.sender.as_ref().map_or(INITIAL_WINDOW, |sender| sender.get_free_window())
    }

    /// Sends votes and small control packets until `turn` is exhausted.
    pub fn send_unsequenced(&mut self, context: &mut Context, queues: &mut PeerQueues, turn: Turn) {
        let max_size = self.channel.get_capacity() - wire::WHOLE_HEADER_SIZE;
        while self.is_validated()
            && turn.has_budget(context)
            && let Some(first) = queues.take_packet(context, LaneSet::default().with(turn.lane), usize::MAX)
        {
            let mut used_size = first.1.len() + wire::WHOLE_HEADER_SIZE;
            let mut packets = SmallVec::<[_; 2]>::from_iter([(first.0.to_class(), first.1)]);
            while let Some(free_size) = max_size.checked_sub(used_size)
                && let Some((lane, packet)) = queues.take_packet(context, turn.lanes, free_size)
            {
                used_size += packet.len() + wire::WHOLE_HEADER_SIZE;
                packets.push((lane.to_class(), packet));
            }
            self.send_unsequenced_packets(context, &packets);
        }
    }

    /// Sends either one packet of any size, or packets that fit in one datagram together.
    pub fn send_unsequenced_packets(&mut self, context: &mut Context, packets: &[(Class, impl AsRef<[u8]>)]) {
        let Self { channel, has_alternative_route, .. } = self;
        let capacity = channel.get_capacity();
        let size: usize = packets.iter().map(|(_, packet)| wire::WHOLE_HEADER_SIZE + packet.as_ref().len()).sum();
        let is_new_size =
            channel.path_mtu.prepare_size(context.now, channel.path_mtu.mtu - capacity.saturating_sub(size));
        let needs_report = channel.liveness.is_check_due(context.now, is_new_size || *has_alternative_route);
        if size <= capacity {
            return channel.send_datagram(context, wire::UNSEQUENCED, needs_report, |output| {
                packets.iter().for_each(|(class, packet)| wire::write_whole_frame(output, *class, packet.as_ref()));
            });
        }
        channel.path_mtu.is_limiting = true;
        self.next_unsequenced_id += 1;
        let (class, packet, packet_id) = (packets[0].0, packets[0].1.as_ref(), self.next_unsequenced_id);
        let fragment_size = capacity - wire::FRAGMENT_HEADER_SIZE;
        for (offset, bytes) in (0..).step_by(fragment_size).zip(packet.chunks(fragment_size)) {
            let frame = Frame { class, packet_id, packet_size: packet.len(), offset, bytes };
            let needs_report = needs_report && offset + bytes.len() == packet.len();
            channel.send_datagram(context, wire::UNSEQUENCED, needs_report, |output| frame.write_to(output));
        }
    }

    /// Sends lost fragments and the packets of `turn.lanes` until `turn` or the window is exhausted.
    pub fn send_sequenced(&mut self, context: &mut Context, queues: &mut PeerQueues, turn: Turn) {
        if !turn.has_budget(context) || self.get_sendable_lanes(queues, turn.lanes).is_empty() {
            return;
        }
        let prefix = self.create_prefix(context.now);
        let sender = self.sender.get_or_insert_with(|| Box::new(Sender::new(prefix.round_trip_time)));
        burst::send_burst(context, &mut self.channel, sender, queues, turn, prefix);
    }

    /// Sends a datagram without frames, which announces the next sequence number.
    pub fn send_probe(&mut self, context: &mut Context, is_report_requested: bool) {
        if let Some(sender) = self.sender.as_mut().filter(|_| is_report_requested) {
            sender.record_request(context.now);
        }
        let prefix = self.create_prefix(context.now);
        self.channel.send_datagram(context, wire::PROBE, is_report_requested, |output| prefix.write_to(output));
    }

    pub fn send_timing_request(&mut self, context: &mut Context, mark: TimingMark) {
        let request = TimingRequest { mark, send_time: Timestamp::from_time(context.now) };
        self.channel.send_datagram(context, wire::TIMING_REQUEST, false, |output| request.write_to(output));
    }

    /// Sends about `byte_count` bytes, including headers, in equal datagrams without frames.
    pub fn send_padding(&mut self, context: &mut Context, byte_count: usize) {
        let datagram_count = byte_count.div_ceil(self.channel.path_mtu.mtu.min(Config::MIN_MTU));
        for _ in 0..datagram_count {
            let size = (byte_count / datagram_count).saturating_sub(self.channel.get_overhead() + wire::KIND_SIZE);
            self.channel
                .send_datagram(context, wire::UNSEQUENCED, false, |output| output.resize(output.len() + size, 0));
        }
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        find_earliest([
            self.sender.as_ref().and_then(|sender| sender.next_deadline()),
            self.channel.liveness.next_deadline(self.is_report_urgent()),
            self.receiver.next_deadline(),
            self.reassembly.next_deadline(),
        ])
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        let now = context.now;
        self.reassembly.drop_expired(context, now);
        if let Some((report, lost_ranges)) = self.receiver.poll_report(now) {
            self.channel.send_datagram(context, wire::REPORT, false, |output| report.write_to(output, lost_ranges));
        }
        if context.is_uplink_draining {
            self.channel.liveness.postpone_timeout(now);
        }
        if self.channel.liveness.handle_timeout(now) {
            self.drop_sent_packets(context, Duration::MAX);
        }
        let is_tail_probe_due = self.sender.as_mut().is_some_and(|sender| sender.handle_timeout(now));
        if self.channel.liveness.get_retry_time(self.is_report_urgent()).is_some_and(|time| time <= now) {
            self.send_probe(context, true);
        } else if is_tail_probe_due {
            self.send_probe(context, self.sender.as_ref().is_some_and(|sender| sender.has_unrequested_records()));
        }
    }

    /// Drops the packets that were first sent by `time`.
    pub fn drop_sent_packets(&mut self, context: &mut Context, time: Duration) {
        self.sender.iter_mut().for_each(|sender| sender.drop_packets(context, time));
    }

    /// Removes this session's buffers from the totals in `context`.
    pub fn release_buffers(&mut self, context: &mut Context) {
        self.drop_sent_packets(context, Duration::MAX);
        self.reassembly.drop_expired(context, Duration::MAX);
    }

    /// Returns whether packets wait for a report.
    fn is_report_urgent(&self) -> bool {
        !self.is_validated() || self.sender.as_ref().is_some_and(|sender| sender.is_awaiting_report())
    }

    /// The prefix of the next sequenced datagram.
    fn create_prefix(&self, now: Duration) -> Prefix {
        let (floor, sequence) =
            self.sender.as_ref().map_or((0, 0), |sender| (sender.first_sequence, sender.next_sequence()));
        let round_trip_time = self.channel.liveness.round_trip_time;
        Prefix { sequence, floor, timestamp: Timestamp::from_time(now), round_trip_time, group: 0 }
    }

    fn handle_timing_request(&mut self, context: &mut Context, request: TimingRequest) {
        if self.timing_response_limit.try_take_token(context.now, TIMING_RESPONSE_INTERVAL, TIMING_RESPONSE_BURST) {
            let response = TimingResponse { request, arrival_time: Timestamp::from_time(context.arrival_time) };
            self.channel.send_datagram(context, wire::TIMING_RESPONSE, false, |output| response.write_to(output));
        }
    }

    fn handle_report(&mut self, context: &mut Context, report: Report, lost_ranges: LostRanges<'_>) {
        match self
            .challenge
            .as_ref()
            .map(|challenge| challenge.check_answer(&self.channel.cipher, report.request_nonce))
        {
            Some(Verdict::Unrelated) => return,
            // Each guess gets a new challenge.
            Some(Verdict::Incorrect) => return self.set_route(context, self.channel.route, false),
            Some(Verdict::Correct) | None => self.challenge = None,
        }
        let liveness = &mut self.channel.liveness;
        let delay = report.min_delay.map(|one_way_delay| {
            // The offset between the two clocks cancels out.
            let start = report.timestamp - one_way_delay;
            let round_trip_time = Timestamp::from_time(context.arrival_time).duration_since(start);
            liveness.record_round_trip_time(round_trip_time);
            DelaySample { one_way_delay, round_trip_time }
        });
        if let Some(sender) = &mut self.sender {
            sender.handle_report(context, report, lost_ranges, delay, liveness.round_trip_time);
        }
        let is_partial = self.is_report_urgent();
        self.channel.liveness.handle_report(context.now, report.request_nonce, is_partial);
        let received_size = usize::from(report.max_size) + self.channel.get_overhead();
        let sizes = self.channel.path_mtu.handle_report(context.now, report.request_nonce, received_size, context.mtu);
        if !sizes.is_empty() {
            self.send_padded_probes(context, &sizes);
        }
    }

    /// Sends IP packets of `sizes`, and then a small one that requests a report.
    fn send_padded_probes(&mut self, context: &mut Context, sizes: &[usize]) {
        let prefix = self.create_prefix(context.now);
        for size in sizes {
            let padding_size = size - self.channel.get_overhead() - wire::KIND_SIZE - wire::PREFIX_SIZE;
            self.channel.send_datagram(context, wire::PROBE, false, |output| {
                prefix.write_to(output);
                output.resize(output.len() + padding_size, 0);
            });
        }
        self.send_probe(context, true);
    }

    fn deliver_frames(
        &mut self,
        context: &mut Context,
        body: &[u8],
        is_sequenced: bool,
        handler: &mut impl FnMut(Class, Bytes),
    ) {
        for frame in wire::parse_frames(body) {
            if let Some(packet) = self.reassembly.insert_frame(context, &frame, is_sequenced) {
                context.counters.received.record_packet(frame.class, packet.len());
                handler(frame.class, packet);
            }
        }
    }

    fn handle_group_part(
        &mut self,
        context: &mut Context,
        first: Prefix,
        part: GroupPart,
        body: &[u8],
        handler: &mut impl FnMut(Class, Bytes),
    ) {
        if let Some((sequence, body)) = self.parity_decoder.insert_part(first.sequence, part, body)
            && self.receiver.accept_recovery(context, Prefix { sequence, ..first })
        {
            context.counters.recovered_datagrams += 1;
            context.record_loss();
            self.deliver_frames(context, &body, true, handler);
        }
    }
}

#[cfg(test)]
mod tests;
