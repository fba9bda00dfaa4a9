//! Sends this node's delivery reports to observers, within a fixed rate for all of them together.
//!
//! The feed is a stream of its own, which merges the changes of any number of frames into one. More observers therefore get
//! their reports less often, and neither delay a vote nor add work to a frame for the voters.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Announcer;
use crate::config::Limits;
use crate::flow::Allowances;
use crate::types::{MemberId, Transmit};
use crate::wire::{FrameRequest, StreamKind};

/// The frames take at most this share of the uplink, and [`MAX_RATE`].
const UPLINK_SHARE: f64 = 0.05;
/// Bytes per second, with [`Allowances::PACKET_COST`] for each packet. It bounds the CPU time on a fast link.
const MAX_RATE: f64 = 1.25e6;

pub struct ObserverFeed {
    /// Holds the observers' subscriptions.
    pub announcer: Announcer,
    /// The number of the source's last frame of reports that `announcer` has.
    copied_number: u64,
    ready_at: Duration,
    requests: BTreeMap<MemberId, FrameRequest>,
}

impl ObserverFeed {
    /// `stream` must differ from that of the source, because a member that changes its role keeps its position.
    pub fn new(stream: u32) -> Self {
        Self {
            announcer: Announcer::new(stream),
            copied_number: 0,
            ready_at: Duration::ZERO,
            requests: BTreeMap::new(),
        }
    }

    /// Holds `request` until the feed is current. An observer that recovers must not get an older state than its previous process
    /// has had from queries. Observers get no votes.
    pub fn queue_request(&mut self, peer: MemberId, request: FrameRequest) {
        self.requests.extend((request.since.kind == StreamKind::Reports).then_some((peer, request)));
    }

    /// Sends the new reports of `source` if the rate allows it, and then returns the requests that `announcer` may answer.
    pub fn poll_frames(
        &mut self,
        now: Duration,
        limits: &Limits,
        source: &Announcer,
        transmits: &mut Vec<Transmit>,
    ) -> BTreeMap<MemberId, FrameRequest> {
        if (self.announcer.subscriber_count() == 0 && self.requests.is_empty()) || now < self.ready_at {
            return BTreeMap::new();
        }
        let first_transmit = transmits.len();
        self.announcer.copy_reports(now, source, &mut self.copied_number, transmits);
        let costs = transmits[first_transmit..].iter().map(|transmit| Allowances::PACKET_COST + transmit.bytes.len());
        let rate = (limits.uplink_rate * UPLINK_SHARE).min(MAX_RATE);
        self.ready_at = now + Duration::from_secs_f64(costs.sum::<usize>() as f64 / rate);
        std::mem::take(&mut self.requests)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::durability::Durable;
    use crate::test_support::{create_limits, create_slot};
    use crate::types::MessageRef;
    use crate::votes::{Announcement, Branch};
    use crate::wire::{StreamPosition, TagSize};

    fn create_request(kind: StreamKind) -> FrameRequest {
        FrameRequest {
            accepts_hop_delay: true,
            since: StreamPosition { kind, ..Default::default() },
            tag_seed: Default::default(),
            tag_size: TagSize::Long,
        }
    }

    /// Returns the frames per observer and their total cost, for 400 frames of the source in 4 s.
    fn measure_feed(observer_count: u16) -> (usize, usize) {
        let (mut source, mut feed, limits) = (Announcer::new(1), ObserverFeed::new(2), create_limits(4));
        for peer in (0..observer_count).map(MemberId) {
            feed.announcer.handle_request(Duration::ZERO, peer, &create_request(StreamKind::Reports));
        }
        let mut transmits = Vec::new();
        for index in 0..400 {
            let (now, slot) = (Duration::from_millis(10) * index, create_slot(0, 1, index));
            let delivered = Some(Branch { tip: MessageRef { slot, ..Default::default() }, ends: [slot.end(); 4] });
            let announcement = Announcement { chain: slot.chain(), delivered, ..Default::default() };
            source.send_frames(now, Durable::assume(vec![announcement]), true, &mut transmits);
            feed.poll_frames(now, &limits, &source, &mut transmits);
        }
        assert_eq!(source.last_byte_count, 0);
        let cost = transmits.iter().map(|transmit| Allowances::PACKET_COST + transmit.bytes.len()).sum();
        (transmits.len() / usize::from(observer_count), cost)
    }

    #[test]
    fn more_observers_get_fewer_frames_within_the_same_rate() {
        assert_eq!(measure_feed(10).0, 400);
        let (frame_count, cost) = measure_feed(2000);
        assert!(frame_count >= 5 && (cost - cost / frame_count) as f64 <= 4.0 * MAX_RATE, "{frame_count}, {cost}");
    }

    #[test]
    fn request_for_reports_waits_for_the_next_frame_and_one_for_votes_is_dropped() {
        let ready_at = Duration::from_secs(1);
        let mut feed = ObserverFeed { ready_at, ..ObserverFeed::new(2) };
        feed.queue_request(MemberId(8), create_request(StreamKind::Reports));
        feed.queue_request(MemberId(9), create_request(StreamKind::Votes));
        let poll_peers = |now| {
            Vec::from_iter(feed.poll_frames(now, &create_limits(4), &Announcer::new(1), &mut Vec::new()).into_keys())
        };
        assert_eq!([ready_at / 2, ready_at].map(poll_peers), [vec![], vec![MemberId(8)]]);
    }
}
