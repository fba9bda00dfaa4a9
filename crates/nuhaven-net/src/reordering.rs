//! Estimates how long a datagram may arrive after one that was sent later.

use std::time::Duration;

/// A path's reordering is remembered for one to two such periods.
const PERIOD: Duration = Duration::from_secs(15);
/// Limits how long a lost datagram waits for its report.
const MAX_WINDOW: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct ReorderingWindow {
    /// Ordinary jitter closes a gap within this time.
    min_window: Duration,
    /// The longest delays of the previous and the current period.
    max_delays: [Duration; 2],
    period_end: Duration,
}

impl ReorderingWindow {
    /// The time after which a gap counts as a loss.
    pub fn get_duration(&self) -> Duration {
        let max_delay = self.max_delays[0].max(self.max_delays[1]);
        self.min_window.max(MAX_WINDOW.min(max_delay + max_delay / 4))
    }

    /// Called for each datagram, with its sender's `round_trip_time`.
    pub fn update(&mut self, now: Duration, round_trip_time: Duration) {
        self.min_window = round_trip_time / 16 + Duration::from_millis(1);
        if now >= self.period_end {
            (self.max_delays, self.period_end) = ([self.max_delays[1], Duration::ZERO], now + PERIOD);
        }
    }

    /// Records a datagram that arrived `delay` after it was first missed.
    pub fn record_delay(&mut self, delay: Duration) {
        self.max_delays[1] = self.max_delays[1].max(delay);
    }
}
