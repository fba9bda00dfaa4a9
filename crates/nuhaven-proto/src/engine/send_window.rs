//! Limits this node's own messages that are in flight: injected, and not delivered yet.
//!
//! A sender admits nothing while its oldest message in flight is overdue. A stalled network therefore holds a few
//! seconds of traffic, whatever the number of senders and the length of the stall, and the rest waits on their disks.
//! Afterwards each sender starts with half of what it had in flight, and sends more while deliveries are fast.
//! A sender that returns from an outage of its own does the same from a fixed limit, and one that begins a burst from
//! its share of the roster's budget.

use std::time::Duration;

use super::Engine;
use super::budget::sum_quota_byte_rates;
use super::rate::Bucket;
use crate::roster::Roster;
use crate::types::Seq;

/// The part of the delivery timeout that depends neither on the vote interval nor on this node's link.
const BASE_DELIVERY_TIMEOUT: Duration = Duration::from_secs(2);
/// The minimum limits of all members add up to this size, about a fifth of the cache.
const TOTAL_MIN_LIMIT: f64 = (6 << 20) as f64;
/// The limit during and after bulk catch-up.
const RETURN_LIMIT: f64 = (4 << 20) as f64;
/// A sender has no limit while it injects at most this share of its quota's rate, plus a small burst.
const UNLIMITED_QUOTA_SHARE: f64 = 0.25;
const UNLIMITED_BURST_SIZE: f64 = (256 << 10) as f64;
/// After a larger burst, the limits of all members add up to this many seconds of the roster's budget.
const INITIAL_BUDGET_SECONDS: f64 = 0.75;
/// A sender that sees little other traffic for this long gets the limits of all members.
const BURST_DETECTION_TIME: Duration = Duration::from_millis(300);
/// The most that the limit grows while one window of messages is delivered.
const MAX_GROWTH_PER_WINDOW: f64 = (1 << 20) as f64;
/// A window is spread over this time, because the entry roots drop the copies of a burst that they cannot forward.
const PACING_SECONDS: f64 = 0.75;
const PACING_BURST_SECONDS: f64 = 0.1;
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
    pacing_bucket: Bucket,
    /// Injections above [`UNLIMITED_QUOTA_SHARE`] of the quota's rate.
    burst_bucket: Bucket,
    burst_started_at: Option<Duration>,
}

impl SendWindow {
    /// Records the first injection of a message that takes `size` in a cache.
    pub fn record_injection(&mut self, size: usize) {
        self.pacing_bucket.add(size as f64, self.limit.unwrap_or_default());
        self.burst_bucket.add(size as f64, if self.limit.is_none() { f64::INFINITY } else { 0.0 });
    }

    fn is_full(&mut self, now: Duration, in_flight_size: usize) -> bool {
        self.is_stalled
            || self.limit.is_some_and(|limit| {
                let rate = limit / PACING_SECONDS;
                self.pacing_bucket.drain(now, rate) >= rate * PACING_BURST_SECONDS || in_flight_size as f64 >= limit
            })
    }
}

fn get_total_initial_limit(roster: &Roster) -> f64 {
    roster.budget.bytes_per_second as f64 * INITIAL_BUDGET_SECONDS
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
        self.limit_burst();
        if self.send_window.is_full(self.now, self.outbox.in_flight_size) {
            self.send_window.refused_at = self.now;
            return false;
        }
        self.is_relay() || self.estimate_uplink_delay() < MAX_LEAF_UPLINK_DELAY
    }

    /// Sets the limit to this node's share of the budget if it has begun a burst, because all senders may have.
    fn limit_burst(&mut self) {
        let quota_rate = self.roster.members[self.member_id.index()].quota.bytes_per_second as f64;
        let (window, rate) = (&mut self.send_window, quota_rate * UNLIMITED_QUOTA_SHARE);
        if window.limit.is_none()
            && window.burst_bucket.drain(self.now, rate) > UNLIMITED_BURST_SIZE + rate * PACING_BURST_SECONDS
        {
            let share = quota_rate / sum_quota_byte_rates(&self.roster);
            let limit = share * get_total_initial_limit(&self.roster);
            (window.limit, window.refused_at) = (Some(limit.max(self.outbox.in_flight_size as f64)), self.now);
            window.burst_started_at = Some(self.now);
        }
    }

    pub(super) fn maintain_send_window(&mut self) {
        let is_alone = self.admission.get_pending_size() < self.outbox.in_flight_size as f64 + TOTAL_MIN_LIMIT / 2.0;
        let flight_time = self.outbox.get_first_injection_time().map(|injected_at| self.now - injected_at);
        let is_stalled = flight_time >= Some(self.get_delivery_timeout())
            && !self.catch_up.has_large_backlog
            && !self.is_lightly_loaded();
        let window = &mut self.send_window;
        if is_stalled && !window.is_stalled {
            let min_limit = TOTAL_MIN_LIMIT / self.roster.members.len() as f64;
            window.limit = Some(min_limit.max(self.outbox.in_flight_size as f64 / 2.0));
        }
        window.is_stalled = is_stalled;
        if self.catch_up.is_far_behind {
            (window.limit, window.refused_at) = (Some(RETURN_LIMIT), self.now);
        } else if is_stalled {
            window.refused_at = self.now;
        } else if self.now >= window.refused_at + LIMIT_LIFETIME {
            window.limit = None;
        }
        if window.burst_started_at.take_if(|started_at| self.now >= *started_at + BURST_DETECTION_TIME).is_some()
            && is_alone
        {
            window.limit = window.limit.map(|limit| limit.max(get_total_initial_limit(&self.roster)));
        }
    }

    /// Records the delivery of an own message that takes `size` in a cache.
    pub(super) fn grow_send_window(&mut self, size: usize, flight_time: Duration) {
        let is_lightly_loaded = self.is_lightly_loaded();
        let (timeout, window) = (self.get_delivery_timeout(), &mut self.send_window);
        // A limit that was not reached during the flight says nothing about the capacity of the network.
        if let Some(limit) = &mut window.limit
            && self.now <= window.refused_at + flight_time
            && (flight_time < timeout || is_lightly_loaded)
        {
            let factor = if flight_time < timeout / 2 || is_lightly_loaded { 1.0 } else { SLOW_GROWTH_FACTOR };
            *limit += size as f64 * factor * (MAX_GROWTH_PER_WINDOW / *limit).min(1.0);
        }
    }

    /// Returns whether the network delivers, with little in flight. Slow deliveries then have another cause, such as a
    /// lack of CPU for votes, and a smaller window would only lower the throughput.
    fn is_lightly_loaded(&self) -> bool {
        self.admission.get_pending_size() < TOTAL_MIN_LIMIT
            && self.now < self.reannouncer.get_last_delivery_time() + BASE_DELIVERY_TIMEOUT
    }

    fn get_delivery_timeout(&self) -> Duration {
        BASE_DELIVERY_TIMEOUT + self.get_vote_delay() * 6 + self.liveness.min_reply_time.unwrap_or_default() * 2
    }
}
