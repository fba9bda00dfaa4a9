//! Measures how the engine thread spends its time.

use std::time::{Duration, Instant};

use nuhaven_proto::engine::CpuUsage;
use rustix::time::{ClockId, clock_gettime};

/// Must be used on the thread that created it.
pub struct CpuMeter {
    started_at: Instant,
    start_cpu_time: Duration,
    idle_time: Duration,
}

impl CpuMeter {
    pub fn start() -> Self {
        let start_cpu_time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        Self { started_at: Instant::now(), start_cpu_time, idle_time: Duration::ZERO }
    }

    /// Calls `wait` unless `timeout` is zero. Any time beyond `timeout` was spent waiting for a CPU, and is not idle.
    pub fn measure_wait(&mut self, timeout: Duration, wait: impl FnOnce(Duration)) {
        if !timeout.is_zero() {
            let start = Instant::now();
            wait(timeout);
            self.idle_time += start.elapsed().min(timeout);
        }
    }

    /// Returns the usage since the last call.
    pub fn take_usage(&mut self) -> CpuUsage {
        let previous = std::mem::replace(self, Self::start());
        CpuUsage {
            elapsed_time: self.started_at - previous.started_at,
            running_time: self.start_cpu_time.saturating_sub(previous.start_cpu_time),
            idle_time: previous.idle_time,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_wake_up_is_not_idle_time() {
        let (mut meter, timeout) = (CpuMeter::start(), Duration::from_millis(1));
        meter.measure_wait(timeout, |timeout| std::thread::sleep(timeout * 5));
        let usage = meter.take_usage();
        assert!(usage.idle_time == timeout && usage.elapsed_time >= timeout * 5, "{usage:?}");
        assert_eq!(meter.take_usage().idle_time, Duration::ZERO);
    }
}
