//! Limits this node's own messages that are in flight: injected, and not delivered yet.
//!
//! A sender admits nothing while its oldest message in flight is overdue. A stalled network therefore holds a few
//! seconds of traffic, whatever the number of senders and the length of the stall, and the rest waits on their disks.
//! Afterwards each sender starts with half of what it had in flight, and sends more while deliveries are fast.

use std::time::Duration;

use super::Engine;
use super::cache::MAX_CACHE_BYTES;
use crate::types::Seq;

/// The part of the delivery timeout that depends neither on the vote interval nor on this node's link.
const BASE_DELIVERY_TIMEOUT: Duration = Duration::from_secs(2);
/// The minimum limits of all members add up to this size.
const TOTAL_MIN_LIMIT: f64 = (MAX_CACHE_BYTES / 8) as f64;
/// The limit of a node in bulk catch-up, whose own deliveries are late although the network is not.
const BULK_MODE_LIMIT: f64 = (MAX_CACHE_BYTES / 4) as f64;
/// The limit is removed when it has refused no message for this long.
const LIMIT_LIFETIME: Duration = Duration::from_secs(3);
/// A fast delivery adds its size to the limit, and a slower one that is not overdue adds this share of its size.
const SLOW_GROWTH_FACTOR: f64 = 0.125;
/// A node that relays nothing may have a slow uplink, on which a large outbox would expire in the transport's queue.
const MAX_LEAF_UPLINK_DELAY: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct SendWindow {
    /// The most memory that the messages in flight may take in a receiver's cache.
    limit: Option<f64>,
    is_stalled: bool,
    refused_at: Duration,
}

impl Engine {
    /// Returns whether this node may admit its own message `seq`.
    pub(super) fn has_injection_room(&mut self, seq: Seq) -> bool {
        let Some(predecessor) = self.outbox.find_predecessor(seq) else { return true };
        // A message that overtook the queue would occupy the window and the receivers' caches, and could not be echoed.
        let predecessor = self.table.find(predecessor.reference()).map(|handle| &self.table[handle]);
        if predecessor.is_some_and(|entry| !entry.is_admitted && !entry.is_decided) {
            return false;
        }
        let (window, size) = (&mut self.send_window, self.outbox.in_flight_size as f64);
        let is_full = match self.catch_up.is_far_behind {
            true => size >= BULK_MODE_LIMIT,
            false => window.is_stalled || window.limit.is_some_and(|limit| size >= limit),
        };
        if is_full {
            window.refused_at = self.now;
            return false;
        }
        self.is_relay() || self.estimate_uplink_delay() < MAX_LEAF_UPLINK_DELAY
    }

    pub(super) fn maintain_send_window(&mut self) {
        let flight_time = self.outbox.get_first_injection_time().map(|injected_at| self.now - injected_at);
        let is_stalled = flight_time >= Some(self.get_delivery_timeout()) && !self.catch_up.has_large_backlog;
        let window = &mut self.send_window;
        if is_stalled && !window.is_stalled {
            let min_limit = TOTAL_MIN_LIMIT / self.roster.members.len() as f64;
            window.limit = Some(min_limit.max(self.outbox.in_flight_size as f64 / 2.0));
        }
        window.is_stalled = is_stalled;
        if is_stalled {
            window.refused_at = self.now;
        } else if self.now >= window.refused_at + LIMIT_LIFETIME || self.catch_up.is_far_behind {
            window.limit = None;
        }
    }

    /// Records the delivery of an own message that takes `size` in a cache.
    pub(super) fn grow_send_window(&mut self, size: usize, flight_time: Duration) {
        let (timeout, window) = (self.get_delivery_timeout(), &mut self.send_window);
        // A limit that was not reached during the flight says nothing about the capacity of the network.
        if let Some(limit) = &mut window.limit
            && self.now <= window.refused_at + flight_time
            && flight_time < timeout
        {
            *limit += size as f64 * if flight_time < timeout / 2 { 1.0 } else { SLOW_GROWTH_FACTOR };
        }
    }

    fn get_delivery_timeout(&self) -> Duration {
        BASE_DELIVERY_TIMEOUT + self.vote_interval() * 6 + self.liveness.min_reply_time.unwrap_or_default() * 2
    }
}
