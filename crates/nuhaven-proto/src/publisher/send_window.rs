//! The one feedback loop of flow control: how much of its own undelivered messages a sender has in the network.
//!
//! The window is what the network delivered in the *target latency*, measured by each message. It starts open, so there
//! is no slow start, and it matters only in a network whose capacity is below the traffic.

use std::time::Duration;

use crate::config::Limits;

/// The target is the shortest latency so far, five vote intervals, and this time in queues.
const QUEUEING_TIME: Duration = Duration::from_millis(700);
const MIN_WINDOW: f64 = 8192.0;
/// Added to every estimate, which makes competing senders converge to equal windows.
const INCREMENT: f64 = 2048.0;
/// At the minimum window, the shortest latency grows by this fraction of the elapsed time, since the path has changed.
const BASE_DRIFT: u32 = 10;

pub struct SendWindow {
    window: f64,
    base_latency: Duration,
    updated_at: Duration,
}

impl Default for SendWindow {
    fn default() -> Self {
        Self { window: f64::INFINITY, base_latency: Duration::MAX, updated_at: Duration::ZERO }
    }
}

impl SendWindow {
    pub fn has_room(&self, in_flight_cost: f64) -> bool {
        in_flight_cost < self.window
    }

    /// `in_flight_cost` is the value when the message was sent, including it.
    pub fn record_delivery(
        &mut self,
        now: Duration,
        limits: &Limits,
        latency: Duration,
        in_flight_cost: f64,
        is_outbox_empty: bool,
    ) {
        let elapsed = (now - std::mem::replace(&mut self.updated_at, now)).min(latency);
        let drift = if self.window <= MIN_WINDOW { elapsed / BASE_DRIFT } else { Duration::ZERO };
        self.base_latency = self.base_latency.saturating_add(drift).min(latency);
        let target = self.base_latency + 5 * limits.vote_interval + QUEUEING_TIME;
        let estimate = (in_flight_cost * target.div_duration_f64(latency) + INCREMENT).max(MIN_WINDOW);
        self.window = match latency > target {
            true => estimate,
            false if is_outbox_empty => f64::INFINITY,
            false => self.window.max(estimate),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_limits;

    #[test]
    fn window_follows_what_the_network_delivers_in_the_target_latency() {
        let (mut window, limits) = (SendWindow::default(), create_limits(4));
        let mut record = |latency_ms, in_flight_cost| {
            window.record_delivery(Duration::ZERO, &limits, Duration::from_millis(latency_ms), in_flight_cost, false);
            window.window
        };
        assert_eq!(record(50, 1e6), f64::INFINITY);
        assert!((0.95e6..1.05e6).contains(&record(4000, 4e6)));
        assert!((1.9e6..2.1e6).contains(&record(500, 1e6)));
    }
}
