//! The bytes that pulls may have in flight, and the expected size of a missing message.
//!
//! The transport controls congestion, so requests beyond the link's capacity only wait at the responders. The window is
//! what has arrived within two request cycles. It therefore doubles in each cycle until the link is full, and then keeps
//! one cycle of responses queued, whatever the link's speed and delay. Each peer's share follows the same rule, so that all
//! peers' queues take the same time.

use std::collections::VecDeque;
use std::time::Duration;

use super::Extent;
use crate::member_table::MemberTable;
use crate::message::{Header, MAX_MESSAGE_SIZE};
use crate::types::MemberId;

/// The window of an idle node.
pub const INITIAL_WINDOW: usize = 16 * MAX_MESSAGE_SIZE;
/// The weight of one message in a mean size is the inverse of this.
const SIZE_SAMPLE_COUNT: u32 = 16;

#[derive(Clone, Copy, Default)]
struct MeanSize {
    size: u32,
    sample_count: u32,
}

impl MeanSize {
    fn record_size(&mut self, size: usize) {
        self.sample_count = (self.sample_count + 1).min(SIZE_SAMPLE_COUNT);
        self.size = (self.size * (self.sample_count - 1) + size as u32) / self.sample_count;
    }
}

#[derive(Default)]
pub struct PullWindow {
    /// Each with its size, and its source if it was pulled.
    arrivals: VecDeque<(Duration, usize, Option<MemberId>)>,
    arrived_bytes: usize,
    served_bytes: MemberTable<usize>,
    sender_sizes: MemberTable<MeanSize>,
    overall_size: MeanSize,
    header_size: MeanSize,
    is_reduced: bool,
}

impl PullWindow {
    pub fn record_arrival(&mut self, now: Duration, header: &Header, extent: Extent, source: Option<MemberId>) {
        let size = if extent == Extent::Header { header.bytes().len() } else { header.message_size() };
        self.arrivals.push_back((now, size, source));
        source.into_iter().for_each(|peer| self.served_bytes[peer] += size);
        self.arrived_bytes += size;
        self.sender_sizes[header.slot().sender].record_size(header.message_size());
        self.overall_size.record_size(header.message_size());
        self.header_size.record_size(header.bytes().len());
    }

    pub fn estimate_size(&self, sender: MemberId, extent: Extent) -> usize {
        let preferred = if extent == Extent::Header { self.header_size } else { self.sender_sizes[sender] };
        let mean = [preferred, self.overall_size].into_iter().find(|mean| mean.sample_count > 0);
        mean.map_or(MAX_MESSAGE_SIZE, |mean| mean.size as usize)
    }

    /// Returns whether `in_flight_bytes` take less than one cycle at the rate at which pulls have lately been served.
    pub fn is_draining(&self, in_flight_bytes: usize) -> bool {
        2 * in_flight_bytes < self.served_bytes.values().sum()
    }

    /// Returns whether the initial window is reduced to one message.
    pub fn is_reduced(&self) -> bool {
        self.is_reduced
    }

    /// Returns what `peer` has served within the last two cycles.
    pub fn get_served_bytes(&self, peer: MemberId) -> usize {
        self.served_bytes[peer]
    }

    /// The initial window fits the faster half of the peers, so the slower half is asked only if that fails.
    pub fn get_peer_size(&self, peer: MemberId, peer_count: usize) -> usize {
        self.served_bytes[peer] + (INITIAL_WINDOW / peer_count.div_ceil(2)).max(MAX_MESSAGE_SIZE)
    }

    /// `cycle_time` is the time from a request to the one that its response permits, without queues. A `response_time`
    /// above two cycles and the `overdue_bytes` of expired requests show that the initial window exceeds the link. They
    /// reduce only that part, so that slow peers cannot close the window.
    pub fn update_size(
        &mut self,
        now: Duration,
        cycle_time: Duration,
        response_time: Duration,
        overdue_bytes: usize,
        max_initial_size: f64,
    ) -> usize {
        while let Some((_, size, source)) =
            self.arrivals.pop_front_if(|(arrived_at, ..)| now >= *arrived_at + 2 * cycle_time)
        {
            self.arrived_bytes -= size;
            source.into_iter().for_each(|peer| self.served_bytes[peer] -= size);
        }
        let full_size = max_initial_size.min(INITIAL_WINDOW as f64);
        let size = full_size * (2 * cycle_time).div_duration_f64(response_time).min(1.0) - overdue_bytes as f64;
        self.is_reduced = size < MAX_MESSAGE_SIZE as f64;
        self.arrived_bytes + MAX_MESSAGE_SIZE.max(size as usize)
    }
}
