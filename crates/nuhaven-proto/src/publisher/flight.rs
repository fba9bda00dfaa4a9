//! The slots that this node is sending in its present term and roster version.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::send_window::SendWindow;
use crate::config::{Limits, Window};
use crate::message::Header;
use crate::types::{MessageRef, Seq};

/// A sender has at most this fraction of its echo window sent and not stable.
pub const WINDOW_DIVISOR: u64 = 2;
/// Voters count a carrier twice, and may still hold the originals and the carriers of an earlier term.
const CARRIER_WEIGHT: u64 = 4;

struct Sent {
    reference: MessageRef,
    origin_seq: Seq,
    sent_at: Duration,
    payload_size: usize,
    cost: f64,
    /// Of the slots that were in flight before it.
    preceding_cost: f64,
}

#[derive(Default)]
pub struct Flight {
    /// Signed slots, each with the time of its signature.
    unsent: VecDeque<(MessageRef, Duration)>,
    /// The slots that were sent and are not known to be delivered anywhere, and their cost.
    sent: BTreeMap<Seq, Sent>,
    cost: f64,
    /// The slots that others have delivered and this node has not, each with its payload size, and the sum of those.
    reported: VecDeque<(Seq, usize)>,
    reported_bytes: usize,
    /// The `origin_seq` and the size of the sent updates that are not stable, and their sum.
    unstable: VecDeque<(Seq, Window)>,
    unstable_usage: Window,
    pub window: SendWindow,
}

impl Flight {
    /// Stops sending all slots, because they can get no more echoes.
    pub fn clear(&mut self) {
        *self = Self { window: std::mem::take(&mut self.window), ..Self::default() };
    }

    pub fn push_unsent(&mut self, now: Duration, reference: MessageRef) {
        self.unsent.push_back((reference, now));
    }

    /// Returns the next slot to send, and the time of its signature.
    pub fn get_first_unsent(&self) -> Option<(MessageRef, Duration)> {
        self.unsent.front().copied()
    }

    pub fn pop_unsent(&mut self) {
        self.unsent.pop_front();
    }

    pub fn get_window_size(&self, now: Duration, limits: &Limits) -> f64 {
        self.window.get_size(limits, self.get_oldest().map_or(Duration::ZERO, |(_, sent_at)| now - sent_at))
    }

    /// A window stays limiting until no signed slot is left, so a sender with a backlog does not regain the light size.
    pub fn update_limiting(&mut self, now: Duration, limits: &Limits) {
        let is_full = self.cost >= self.get_window_size(now, limits) || self.window.is_paused();
        self.window.is_limiting = !self.unsent.is_empty() && (self.window.is_limiting || is_full);
    }

    pub fn has_room(&self, now: Duration, limits: &Limits, echo_window: Window) -> bool {
        self.cost < self.get_window_size(now, limits)
            && !self.window.is_paused()
            && echo_window.has_room(self.unstable_usage, 0, WINDOW_DIVISOR)
    }

    /// Returns whether the unstable updates take a quarter of their limit, so that a query can end before they fill it.
    pub fn needs_stability(&self, echo_window: Window) -> bool {
        !echo_window.has_room(self.unstable_usage, 0, 4 * WINDOW_DIVISOR)
    }

    pub fn record_sending(&mut self, now: Duration, limits: &Limits, header: &Header) {
        let (reference, origin_seq, size) = (header.reference(), header.origin_slot().seq, header.message_size());
        let cost = limits.get_cost(size);
        let preceding_cost = self.cost;
        self.cost += cost;
        self.sent.insert(
            reference.slot.seq,
            Sent { reference, origin_seq, sent_at: now, payload_size: header.payload_size(), cost, preceding_cost },
        );
        let usage =
            Window { message_count: if header.is_carrier() { CARRIER_WEIGHT } else { 1 }, byte_count: size as u64 };
        self.unstable.push_back((origin_seq, usage));
        self.unstable_usage.message_count += usage.message_count;
        self.unstable_usage.byte_count += usage.byte_count;
    }

    /// Returns the `origin_seq` of the first undelivered slot that was sent.
    pub fn get_oldest_origin(&self) -> Option<Seq> {
        self.sent.values().next().map(|sent| sent.origin_seq)
    }

    /// Returns the first undelivered slot that was sent, and the time of that.
    pub fn get_oldest(&self) -> Option<(MessageRef, Duration)> {
        self.sent.values().next().map(|sent| (sent.reference, sent.sent_at))
    }

    pub fn is_sent(&self, reference: MessageRef) -> bool {
        self.sent.get(&reference.slot.seq).is_some_and(|sent| sent.reference == reference)
    }

    pub fn get_reported_size(&self) -> (usize, usize) {
        (self.reported.len(), self.reported_bytes)
    }

    /// Records that an honest member has delivered the slots of one chain up to `last`.
    pub fn record_report(&mut self, now: Duration, limits: &Limits, last: Seq) {
        for (seq, sent) in self.sent.extract_if(last.with_index(0)..=last, |_, _| true) {
            self.cost -= sent.cost;
            let random = f64::from(sent.reference.id.0[0]) / f64::from(u8::MAX);
            self.window.record_delivery(limits, now - sent.sent_at, sent.preceding_cost, sent.cost, random);
            self.reported.push_back((seq, sent.payload_size));
            self.reported_bytes += sent.payload_size;
        }
        if self.sent.is_empty() {
            self.cost = 0.0;
        }
    }

    /// Records that the slots of one chain up to `last` are delivered here or inside a gap.
    pub fn record_delivery(&mut self, now: Duration, limits: &Limits, last: Seq) {
        self.record_report(now, limits, last);
        while let Some((_, size)) = self.reported.pop_front_if(|&mut (seq, _)| seq <= last) {
            self.reported_bytes -= size;
        }
    }

    pub fn record_stable(&mut self, origin_seq: Seq) {
        while let Some((_, usage)) = self.unstable.pop_front_if(|&mut (seq, _)| seq <= origin_seq) {
            self.unstable_usage.message_count -= usage.message_count;
            self.unstable_usage.byte_count -= usage.byte_count;
        }
    }
}
