//! The bytes that pulls may have in flight, and the expected size of a missing message.
//!
//! The transport controls congestion, so requests beyond the link's capacity only wait at the responders. The window is
//! what pulls have fetched within one *period*, plus a margin. A period is about two round trips, so the window
//! grows until the link is full, whatever its speed and delay. A longer queue would only hide withheld responses. Each peer's
//! share follows the same rule, so that all peers' queues take the same time.
//!
//! Hundreds of sessions overflow a downlink even with small congestion windows, and then votes and replies are lost too.
//! The window therefore omits the share of the fetched bytes that equals the share of the asked peers with heavy loss.

use std::collections::VecDeque;
use std::time::Duration;

use super::Extent;
use crate::member_table::MemberTable;
use crate::message::{Header, MAX_MESSAGE_SIZE};
use crate::types::MemberId;

/// The margin while no partial response has been overdue, and so the window of an idle node.
const INITIAL_WINDOW: usize = 16 * MAX_MESSAGE_SIZE;
/// A slow uplink limits the initial window to this time of it. The downlink is assumed to be at least as fast.
const MAX_INITIAL_TIME: Duration = Duration::from_secs(3);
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
    pushed_bytes: usize,
    /// Earlier results of [`crate::types::SendQueues::get_response_byte_count`], each with the time at which it ended.
    response_byte_counts: VecDeque<(Duration, u64)>,
    response_byte_count: u64,
    served_bytes: MemberTable<usize>,
    sender_sizes: MemberTable<MeanSize>,
    overall_size: MeanSize,
    header_size: MeanSize,
    /// Set from an overdue partial response until no request is in flight: the initial window may exceed the link.
    pub is_reduced: bool,
    /// Smoothed over one period.
    lossy_peer_share: f64,
}

impl PullWindow {
    pub fn record_arrival(&mut self, now: Duration, header: &Header, extent: Extent, source: Option<MemberId>) {
        let size = if extent == Extent::Header { header.bytes().len() } else { header.message_size() };
        self.arrivals.push_back((now, size, source));
        *source.map_or(&mut self.pushed_bytes, |peer| &mut self.served_bytes[peer]) += size;
        self.record_size(header.slot().sender, header.message_size());
        self.header_size.record_size(header.bytes().len());
    }

    /// The count includes partial responses, since one message can take many periods. Returns whether it has changed.
    pub fn record_response_bytes(&mut self, now: Duration, byte_count: u64) -> bool {
        let previous_count = std::mem::replace(&mut self.response_byte_count, byte_count);
        self.response_byte_counts.extend((previous_count != byte_count).then_some((now, previous_count)));
        previous_count != byte_count
    }

    pub fn record_size(&mut self, sender: MemberId, message_size: usize) {
        self.sender_sizes[sender].record_size(message_size);
        self.overall_size.record_size(message_size);
    }

    pub fn estimate_size(&self, sender: MemberId, extent: Extent) -> usize {
        let preferred = if extent == Extent::Header { self.header_size } else { self.sender_sizes[sender] };
        let mean = [preferred, self.overall_size].into_iter().find(|mean| mean.sample_count > 0);
        mean.map_or(MAX_MESSAGE_SIZE, |mean| mean.size as usize)
    }

    /// The initial window fits the faster half of the peers, so the slower half is asked only if that fails. A reduced
    /// margin reduces each peer's part, or a few peers with slow disks would hold the whole window.
    pub fn get_peer_size(&self, peer: MemberId, peer_count: usize) -> usize {
        let initial_size = (INITIAL_WINDOW / peer_count.div_ceil(2).max(1)).max(MAX_MESSAGE_SIZE);
        self.served_bytes[peer] + initial_size * self.get_margin() / INITIAL_WINDOW
    }

    pub fn expire_arrivals(&mut self, now: Duration, period: Duration) {
        while let Some((_, size, source)) = self.arrivals.pop_front_if(|(arrived_at, ..)| now >= *arrived_at + period) {
            *source.map_or(&mut self.pushed_bytes, |peer| &mut self.served_bytes[peer]) -= size;
        }
        while self.response_byte_counts.pop_front_if(|(ended_at, _)| now >= *ended_at + period).is_some() {}
    }

    /// Takes for each asked peer whether it has heavy loss. `weight` is the fraction of a period since the last call.
    ///
    /// As many peers as the margin has messages do not count. Their sessions adapt to the link by themselves.
    pub fn record_losses(&mut self, losses: impl Iterator<Item = bool>, weight: f64) {
        let (peer_count, lossy_count) =
            losses.fold((0, 0), |(peers, lossy), is_lossy| (peers + 1, lossy + usize::from(is_lossy)));
        let share = lossy_count.saturating_sub(INITIAL_WINDOW / MAX_MESSAGE_SIZE) as f64 / f64::from(peer_count.max(1));
        self.lossy_peer_share += (share - self.lossy_peer_share) * weight.min(1.0);
    }

    fn get_pulled_bytes(&self) -> usize {
        self.response_byte_counts
            .front()
            .map_or(0, |(_, count)| self.response_byte_count.saturating_sub(*count) as usize)
    }

    /// A reduced margin is what has arrived, so slow peers and slow sessions cannot reduce the window of a fast link.
    fn get_margin(&self) -> usize {
        let margin = if self.is_reduced { self.pushed_bytes + self.get_pulled_bytes() } else { INITIAL_WINDOW };
        margin.clamp(MAX_MESSAGE_SIZE, INITIAL_WINDOW)
    }

    pub fn get_size(&self, uplink_rate: f64) -> usize {
        let max_margin = (uplink_rate * MAX_INITIAL_TIME.as_secs_f64()) as usize;
        let fetched_bytes = (self.get_pulled_bytes() as f64 * (1.0 - self.lossy_peer_share)) as usize;
        fetched_bytes + self.get_margin().min(max_margin).max(MAX_MESSAGE_SIZE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_shrinks_with_the_share_of_many_lossy_peers_but_not_for_a_few() {
        let mut window = PullWindow::default();
        window.record_response_bytes(Duration::ZERO, 8_000_000);
        let sizes = [(16, 16), (80, 128), (0, 128)].map(|(lossy_count, peer_count)| {
            window.record_losses((0..peer_count).map(|index| index < lossy_count), 1.0);
            window.get_size(25e6) - INITIAL_WINDOW
        });
        assert_eq!(sizes, [8_000_000, 4_000_000, 8_000_000]);
    }
}
