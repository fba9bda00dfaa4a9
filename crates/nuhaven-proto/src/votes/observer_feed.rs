//! Sends this node's delivery reports to observers, within a fixed rate for all of them together.
//!
//! The feed is a stream of its own, which merges the changes of any number of frames into one. More observers therefore get
//! their reports less often, and neither delay a vote nor add work to a frame for the voters.

use std::time::Duration;

use super::Announcer;
use crate::config::Limits;
use crate::flow::Allowances;
use crate::types::{MemberId, Transmit};
use crate::wire::{FrameRequest, Packet, StreamKind};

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
}

impl ObserverFeed {
    /// `stream` must differ from that of the source, because a member that changes its role keeps its position.
    pub fn new(stream: u32) -> Self {
        Self { announcer: Announcer::new(stream), copied_number: 0, ready_at: Duration::ZERO }
    }

    /// Subscribes `peer` to the reports of `source`, and returns the parts of its merged frame. Observers get no votes.
    pub fn handle_request(
        &mut self,
        now: Duration,
        source: &Announcer,
        peer: MemberId,
        request: &FrameRequest,
    ) -> Vec<Packet> {
        if request.since.kind != StreamKind::Reports {
            return Vec::new();
        }
        if self.announcer.subscriber_count() == 0 {
            self.announcer.copy_reports(now, source, &mut self.copied_number, &mut Vec::new());
        }
        self.announcer.handle_request(now, peer, request)
    }

    /// Sends the new reports of `source`, if the rate allows it.
    pub fn poll_frames(&mut self, now: Duration, limits: &Limits, source: &Announcer, transmits: &mut Vec<Transmit>) {
        if self.announcer.subscriber_count() == 0 || now < self.ready_at {
            return;
        }
        let first_transmit = transmits.len();
        self.announcer.copy_reports(now, source, &mut self.copied_number, transmits);
        let costs = transmits[first_transmit..].iter().map(|transmit| Allowances::PACKET_COST + transmit.bytes.len());
        let rate = (limits.uplink_rate * UPLINK_SHARE).min(MAX_RATE);
        self.ready_at = now + Duration::from_secs_f64(costs.sum::<usize>() as f64 / rate);
    }
}
