//! The median response time of pulls, from which their timeouts follow.

use std::time::Duration;

use crate::flow::Median;

/// A sample is recent for one to two of these periods.
const PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct ResponseTimes {
    all: Median,
    /// The samples since the start of the previous period, and of the present one.
    recent: [Median; 2],
    period_end: Duration,
}

impl ResponseTimes {
    fn expire_samples(&mut self, now: Duration) {
        if now >= self.period_end {
            let [_, present] = std::mem::take(&mut self.recent);
            self.recent[0] = if now < self.period_end + PERIOD { present } else { Median::default() };
            self.period_end = now + PERIOD;
        }
    }

    pub fn record_sample(&mut self, now: Duration, sample: Duration) {
        self.expire_samples(now);
        self.recent.iter_mut().chain([&mut self.all]).for_each(|median| median.record(sample));
    }

    /// Unless `is_link_loaded`, the queues that made old samples long are gone, so only recent ones can raise the result.
    pub fn compute_median(&mut self, now: Duration, round_trip_time: Duration, is_link_loaded: bool) -> Duration {
        self.expire_samples(now);
        let [all, recent] = [&self.all, &self.recent[0]].map(|median| median.compute().unwrap_or(round_trip_time));
        if is_link_loaded { all } else { all.min(recent) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_of_an_earlier_overload_count_only_while_the_link_is_loaded() {
        let (mut times, [round_trip_time, slow_time]) =
            (ResponseTimes::default(), [100, 5000].map(Duration::from_millis));
        (0..100).for_each(|_| times.record_sample(Duration::ZERO, slow_time));
        assert_eq!(times.compute_median(PERIOD, round_trip_time, false), slow_time);
        assert_eq!(times.compute_median(2 * PERIOD, round_trip_time, true), slow_time);
        assert_eq!(times.compute_median(2 * PERIOD, round_trip_time, false), round_trip_time);
    }
}
