//! Rate limiters.

use std::time::Duration;

/// Refill rate per second and capacity of a [`Bucket`].
#[derive(Clone, Copy, Debug)]
pub struct Rate {
    pub per_second: f64,
    pub burst: f64,
}

impl Rate {
    pub const fn new(per_second: f64, burst: f64) -> Self {
        Self { per_second, burst }
    }
}

/// A leaky bucket. It starts empty, so a whole burst is available.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bucket {
    level: f64,
    updated_at_seconds: f64,
}

impl Bucket {
    /// Drains the bucket up to `now` and returns its level.
    pub fn drain(&mut self, now: Duration, per_second: f64) -> f64 {
        let now = now.as_secs_f64();
        self.level = (self.level - (now - self.updated_at_seconds) * per_second).max(0.0);
        self.updated_at_seconds = now;
        self.level
    }

    pub fn add(&mut self, amount: f64, max_level: f64) {
        self.level = (self.level + amount).min(max_level);
    }

    /// Adds `amount` unless the bucket is full. The last amount may exceed the burst.
    pub fn try_take(&mut self, now: Duration, rate: Rate, amount: f64) -> bool {
        let has_room = self.drain(now, rate.per_second) < rate.burst;
        if has_room {
            self.level += amount;
        }
        has_room
    }
}

/// Spaces batches by an interval under load, and lets a few run at once after an idle period.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pacer {
    pub ready_at: Duration,
}

impl Pacer {
    /// One message on an idle network needs three vote frames in quick succession.
    const EXTRA_BATCHES: u32 = 3;

    pub fn try_start(&mut self, now: Duration, interval: Duration) -> bool {
        let is_ready = now >= self.ready_at;
        if is_ready {
            self.ready_at = self.ready_at.max(now.saturating_sub(interval * Self::EXTRA_BATCHES)) + interval;
        }
        is_ready
    }
}

/// Allows an action at most once per interval.
#[derive(Clone, Copy, Debug, Default)]
pub struct Timer {
    pub due_at: Duration,
}

impl Timer {
    pub fn try_fire(&mut self, now: Duration, interval: Duration) -> bool {
        let is_due = now >= self.due_at;
        if is_due {
            self.due_at = now + interval;
        }
        is_due
    }
}

/// The median of the latest durations. A minority of hostile samples cannot move it far.
#[derive(Clone, Debug, Default)]
pub struct Median {
    samples: std::collections::VecDeque<Duration>,
}

impl Median {
    const SAMPLE_COUNT: usize = 127;

    pub fn record(&mut self, sample: Duration) {
        self.samples.truncate(Self::SAMPLE_COUNT - 1);
        self.samples.push_front(sample);
    }

    pub fn compute(&self) -> Option<Duration> {
        let mut samples = Vec::from(self.samples.clone());
        let rank = samples.len() / 2;
        (rank < samples.len()).then(|| *samples.select_nth_unstable(rank).1)
    }
}
