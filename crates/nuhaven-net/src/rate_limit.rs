//! A token bucket for responses to datagrams that anyone can send or replay.

use std::time::Duration;

#[derive(Default)]
pub struct RateLimit {
    /// The time at which the whole burst is available again.
    refill_time: Duration,
}

impl RateLimit {
    /// Allows `burst_count` events at once, and then one per `interval`.
    pub fn try_take_token(&mut self, now: Duration, interval: Duration, burst_count: u32) -> bool {
        let refill_time = self.refill_time.max(now) + interval;
        let is_allowed = refill_time <= now + interval * burst_count;
        if is_allowed {
            self.refill_time = refill_time;
        }
        is_allowed
    }
}
