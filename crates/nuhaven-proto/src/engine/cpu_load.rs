//! Trades latency for CPU time while the driver is short of it.
//!
//! Much of a node's CPU time is spent per packet, wake-up and log commit, not per message. One value, the *CPU delay*,
//! therefore lengthens the batching intervals and the spacing of repair traffic, and lowers the rates that other
//! members can claim beyond their reserved shares. It is zero on a node with spare CPU. See `journal/cpu-overload.md`.

use std::time::Duration;

use super::{CpuUsage, Engine, PAUSE_THRESHOLD};

const SMOOTHING_TIME: Duration = Duration::from_millis(250);
/// A long iteration with less running time than this is a pause of the process, and not an overload.
const MAX_PAUSED_RUNNING_SHARE: f64 = 0.01;
/// Limits the effect of one long iteration.
const MAX_SAMPLE_WEIGHT: f64 = 1.0 / 3.0;
/// Limits the rise of the waiting share in one iteration. A pause delays a single iteration, and an overload many.
const MAX_WAITING_SHARE_RISE: f64 = 0.1;
/// The shares of time that the driver may run, and wait for a CPU, without causing a delay.
const TOLERATED_RUNNING_SHARE: f64 = 0.5;
const TOLERATED_WAITING_SHARE: f64 = 0.05;
/// The delay is this time multiplied by the share of time above the tolerated ones.
const DELAY_PER_EXCESS_SHARE: Duration = Duration::from_millis(500);
/// The square of the waiting share above this one is added with this weight. On a saturated host a node with little
/// work waits only briefly, yet its frames starve the busier nodes, which the quorum needs.
const SATURATED_WAITING_SHARE: f64 = 0.1;
const SQUARED_WAITING_WEIGHT: f64 = 40.0;
/// Well below `FRAME_SILENCE_TIMEOUT`, so subscribers do not probe an overloaded voter.
const MAX_DELAY: Duration = Duration::from_millis(475);
/// The delay at which [`get_rate_factor`] is one half.
const HALF_RATE_DELAY: Duration = Duration::from_millis(35);
const MIN_RATE_FACTOR: f64 = 0.125;

#[derive(Default)]
pub struct CpuLoad {
    running_share: f64,
    waiting_share: f64,
    pub delay: Duration,
}

/// Returns the factor by which a node lowers a rate while it is overloaded by `delay`.
pub fn get_rate_factor(delay: Duration) -> f64 {
    (1.0 + delay.div_duration_f64(HALF_RATE_DELAY).powi(2)).recip().max(MIN_RATE_FACTOR)
}

impl CpuLoad {
    /// Returns the factor for the pooled request rates.
    pub fn get_rate_factor(&self) -> f64 {
        get_rate_factor(self.delay)
    }

    fn record_usage(&mut self, CpuUsage { elapsed_time, running_time, idle_time }: CpuUsage) {
        let is_pause = elapsed_time > PAUSE_THRESHOLD && running_time < elapsed_time.mul_f64(MAX_PAUSED_RUNNING_SHARE);
        if elapsed_time.is_zero() || is_pause {
            return;
        }
        let weight = elapsed_time.div_duration_f64(elapsed_time + SMOOTHING_TIME).min(MAX_SAMPLE_WEIGHT);
        let waiting_time = elapsed_time.saturating_sub(running_time + idle_time);
        let max_waiting_share = self.waiting_share + MAX_WAITING_SHARE_RISE;
        for (share, time) in [(&mut self.running_share, running_time), (&mut self.waiting_share, waiting_time)] {
            *share += weight * (time.div_duration_f64(elapsed_time).min(1.0) - *share);
        }
        self.waiting_share = self.waiting_share.min(max_waiting_share);
        let excess_share = (self.running_share - TOLERATED_RUNNING_SHARE).max(0.0)
            + (self.waiting_share - TOLERATED_WAITING_SHARE)
            + SQUARED_WAITING_WEIGHT * (self.waiting_share - SATURATED_WAITING_SHARE).max(0.0).powi(2);
        self.delay = DELAY_PER_EXCESS_SHARE.mul_f64(excess_share.max(0.0)).min(MAX_DELAY);
    }
}

impl Engine {
    /// Reports how the driver's thread has spent the time since the last report.
    pub fn record_cpu_usage(&mut self, usage: CpuUsage) {
        self.cpu_load.record_usage(usage);
    }

    pub(super) fn get_batch_interval(&self) -> Duration {
        self.settings.batch_interval + self.cpu_load.delay / 8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records `iteration_count` equal iterations, and returns the delay in milliseconds.
    fn record_iterations(load: &mut CpuLoad, iteration_count: u32, [running, waiting, idle]: [u64; 3]) -> u64 {
        let [elapsed_time, running_time, idle_time] =
            [running + waiting + idle, running, idle].map(Duration::from_millis);
        (0..iteration_count).for_each(|_| load.record_usage(CpuUsage { elapsed_time, running_time, idle_time }));
        (load.delay.as_secs_f64() * 1e3).round() as u64
    }

    #[test]
    fn delay_follows_waiting_time_and_high_utilization() {
        let mut load = CpuLoad::default();
        let iterations = [[45, 4, 51], [10, 20, 70], [100, 0, 0], [0, 100, 0], [0, 0, 0], [45, 4, 51]];
        assert_eq!(iterations.map(|times| record_iterations(&mut load, 40, times)), [0, 275, 225, 475, 475, 0]);
        assert_eq!(load.get_rate_factor(), 1.0);
    }

    #[test]
    fn delay_after_a_pause_ends_within_600_ms() {
        let mut load = CpuLoad::default();
        assert_eq!(record_iterations(&mut load, 1, [0, 60_000, 0]), 0);
        for pause_ms in [100, 400, 1400] {
            assert_eq!(record_iterations(&mut load, 40, [45, 4, 51]), 0);
            assert!(record_iterations(&mut load, 1, [0, pause_ms, 0]) < 150, "pause_ms is {pause_ms}");
            assert!((0..30).all(|_| record_iterations(&mut load, 1, [2, 0, 18]) < 150), "pause_ms is {pause_ms}");
            assert_eq!(load.delay, Duration::ZERO);
        }
    }
}
