//! The one feedback loop of flow control: how much of its own undelivered messages a sender has in the network.
//!
//! The window is what the network delivered in the *target latency*, measured by each message. It starts open, so there
//! is no slow start, and it matters only in a network whose capacity is below the traffic.

use std::time::Duration;

use crate::config::Limits;

/// The target is the base latency, five vote intervals, and this time in queues.
const QUEUEING_TIME: Duration = Duration::from_millis(700);
/// Added to the target while this node has spare capacity. A busy chain then waits for messages that attackers have
/// dropped, and a smaller window would not shorten that wait.
const REPAIR_TIME: Duration = Duration::from_secs(2);
const MIN_WINDOW: f64 = 8192.0;
/// Added to every estimate, which makes competing senders converge to equal windows.
const INCREMENT: f64 = 2048.0;
/// At the minimum window, the base latency grows by this fraction of the elapsed time, since the path has changed.
const BASE_DRIFT: u32 = 10;

/// Returns the most that a delivery takes in an idle network: four round trips, and five syncs, each of which may wait
/// for another and take longer than `min_sync_time`.
pub fn estimate_idle_latency(round_trip_time: Duration, min_sync_time: Duration) -> Duration {
    4 * round_trip_time + 15 * min_sync_time
}

pub struct SendWindow {
    window: f64,
    /// The base latency is the lesser of these. A sender's first messages may already wait in queues.
    min_latency: Duration,
    idle_latency: Duration,
    /// What [`BASE_DRIFT`] has added to the base latency.
    drift: Duration,
    updated_at: Duration,
    pub has_spare_capacity: bool,
}

impl Default for SendWindow {
    fn default() -> Self {
        let (idle_latency, drift, updated_at) = Default::default();
        Self {
            window: f64::INFINITY,
            min_latency: Duration::MAX,
            idle_latency,
            drift,
            updated_at,
            has_spare_capacity: false,
        }
    }
}

impl SendWindow {
    /// Keeps the value from before the first delivery, because queues lengthen the later ones.
    pub fn set_idle_latency(&mut self, idle_latency: Duration) {
        if self.min_latency == Duration::MAX {
            self.idle_latency = idle_latency;
        }
    }

    /// `oldest_age` is the time since the oldest undelivered message was sent. While it exceeds the target, the window is
    /// at its minimum: in an overloaded network, the delivery that would shrink it comes seconds later.
    pub fn get_size(&self, limits: &Limits, oldest_age: Duration) -> f64 {
        if oldest_age > self.compute_target(limits) { MIN_WINDOW } else { self.window }
    }

    fn compute_target(&self, limits: &Limits) -> Duration {
        self.min_latency.min(self.idle_latency)
            + self.drift
            + 5 * limits.vote_interval
            + QUEUEING_TIME
            + REPAIR_TIME * u32::from(self.has_spare_capacity)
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
        self.min_latency = self.min_latency.min(latency);
        self.drift = (self.drift + drift).min(latency - self.min_latency.min(self.idle_latency));
        let target = self.compute_target(limits);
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
    fn late_message_keeps_the_window_open_while_capacity_is_spare() {
        for has_spare_capacity in [false, true] {
            let (mut window, limits) = (SendWindow { has_spare_capacity, ..SendWindow::default() }, create_limits(4));
            window.record_delivery(Duration::ZERO, &limits, Duration::from_millis(2500), 1e6, false);
            assert_eq!(window.get_size(&limits, Duration::from_millis(2500)).is_infinite(), has_spare_capacity);
        }
    }

    #[test]
    fn window_closes_while_the_oldest_message_is_overdue() {
        let (window, limits) = (SendWindow::default(), create_limits(4));
        let sizes = [900, 1000].map(|age_ms| window.get_size(&limits, Duration::from_millis(age_ms)));
        assert_eq!(sizes, [f64::INFINITY, 8192.0]);
    }

    #[test]
    fn slow_first_delivery_does_not_raise_the_target() {
        let (mut window, limits) = (SendWindow::default(), create_limits(4));
        window.set_idle_latency(estimate_idle_latency(Duration::from_millis(5), Duration::from_millis(2)));
        window.record_delivery(Duration::from_secs(4), &limits, Duration::from_secs(4), 4e6, false);
        assert!((0.95e6..1.05e6).contains(&window.window));
    }

    #[test]
    fn window_follows_what_the_network_delivers_in_the_target_latency() {
        let (mut window, limits) = (SendWindow::default(), create_limits(4));
        window.set_idle_latency(Duration::from_millis(100));
        let mut record = |latency_ms, in_flight_cost| {
            window.record_delivery(Duration::ZERO, &limits, Duration::from_millis(latency_ms), in_flight_cost, false);
            window.window
        };
        assert_eq!(record(50, 1e6), f64::INFINITY);
        assert!((0.95e6..1.05e6).contains(&record(4000, 4e6)));
        assert!((1.9e6..2.1e6).contains(&record(500, 1e6)));
    }
}
