//! Estimates how long datagrams to a peer wait in the network's queues.

use std::time::Duration;

use crate::wire::Timestamp;

/// The delay of the empty path is the minimum of one to two such periods. Clocks drift by a few ms in that time.
const BASE_PERIOD: Duration = Duration::from_secs(15);
/// A queue that empties within this time is a burst, not congestion.
const MIN_STANDING_PERIOD: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub struct DelaySample {
    /// Includes the unknown offset between the two clocks.
    pub one_way_delay: Timestamp,
    pub round_trip_time: Duration,
}

impl DelaySample {
    fn min(self, other: Self) -> Self {
        Self {
            one_way_delay: self.one_way_delay.min(other.one_way_delay),
            round_trip_time: self.round_trip_time.min(other.round_trip_time),
        }
    }

    /// A queue on the way to the peer raises both values. One on the way back, or a clock step, raises only one.
    fn get_excess(self, base: Self) -> Duration {
        let one_way_excess = self.one_way_delay.duration_since(base.one_way_delay);
        one_way_excess.min(self.round_trip_time.saturating_sub(base.round_trip_time))
    }
}

#[derive(Default)]
pub struct DelayEstimator {
    base: WindowedMinimum,
    recent: WindowedMinimum,
    pub base_round_trip_time: Duration,
    /// The queueing delay of the last sample.
    pub latest_delay: Duration,
    /// The lowest queueing delay of at least the last round trip.
    pub standing_delay: Duration,
}

impl DelayEstimator {
    pub fn insert_sample(&mut self, now: Duration, sample: DelaySample) {
        let base = self.base.insert_sample(now, BASE_PERIOD, sample);
        let recent = self.recent.insert_sample(now, base.round_trip_time.max(MIN_STANDING_PERIOD), sample);
        self.base_round_trip_time = base.round_trip_time;
        self.latest_delay = sample.get_excess(base);
        self.standing_delay = recent.get_excess(base);
    }
}

#[derive(Default)]
struct WindowedMinimum {
    previous: Option<DelaySample>,
    current: Option<DelaySample>,
    period_end: Duration,
}

impl WindowedMinimum {
    /// Returns the minimum of the last two periods that had a sample.
    fn insert_sample(&mut self, now: Duration, period: Duration, sample: DelaySample) -> DelaySample {
        if now >= self.period_end {
            *self = Self { previous: self.current, current: None, period_end: now + period };
        }
        let current = *self.current.insert(self.current.map_or(sample, |current| current.min(sample)));
        self.previous.map_or(current, |previous| previous.min(current))
    }
}
