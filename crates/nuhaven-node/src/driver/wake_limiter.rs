//! Bounds how often the engine thread wakes.

use std::time::Duration;

use nuhaven_net::Traffic;

/// The interval between iterations under sustained load. See `journal/node-driver.md` for other values.
pub const TICK: Duration = Duration::from_millis(5);
/// Iterations that may run without delay after an idle period.
const BURST_ITERATIONS: u32 = 200;

const MAX_READ_INTERVAL: Duration = Duration::from_millis(40);
/// Approximate kernel memory of a datagram on top of its size.
const DATAGRAM_OVERHEAD: u64 = 1024;
/// The receive buffer must hold this many times the traffic that is expected between two reads. With the
/// recommended buffer, a full-size node at peak then reads once per batch.
const BUFFER_HEADROOM: f64 = 6.0;
const RATE_INTERVAL: Duration = Duration::from_millis(100);

/// Derives how long the socket may stay unread from the size of its buffer and the recent traffic.
#[derive(Default)]
pub struct ReadInterval {
    max_interval: Duration,
    measured_at: Duration,
    received_bytes: u64,
}

impl ReadInterval {
    /// Returns the interval, which is at least [`TICK`]. `received` is the total since the start.
    pub fn update(&mut self, now: Duration, received: &Traffic, buffer_size: usize) -> Duration {
        if now >= self.measured_at + RATE_INTERVAL {
            let received_bytes = received.wire_bytes + received.datagrams * DATAGRAM_OVERHEAD;
            let rate = (received_bytes - self.received_bytes + 1) as f64 / (now - self.measured_at).as_secs_f64();
            let seconds = (buffer_size as f64 / BUFFER_HEADROOM / rate).min(MAX_READ_INTERVAL.as_secs_f64());
            *self = Self { max_interval: Duration::from_secs_f64(seconds), measured_at: now, received_bytes };
        }
        self.max_interval.max(TICK)
    }
}

/// A token bucket: an idle node reacts to each input at once, and a busy one handles its input once per [`TICK`].
#[derive(Default)]
pub struct WakeLimiter {
    full_at: Duration,
}

impl WakeLimiter {
    /// Takes the token of an iteration that ended at `now`, and returns the delay until the next may start.
    pub fn take_token(&mut self, now: Duration) -> Duration {
        self.full_at = self.full_at.max(now) + TICK;
        (self.full_at - now).saturating_sub(TICK * BURST_ITERATIONS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_interval_shrinks_with_the_buffer() {
        let received = Traffic { wire_bytes: 9_999_999, ..Traffic::default() };
        let get_interval = |buffer_size| ReadInterval::default().update(Duration::from_secs(1), &received, buffer_size);
        assert_eq!([0, 600_000, 8 << 20].map(get_interval), [TICK, Duration::from_millis(10), MAX_READ_INTERVAL]);
    }

    #[test]
    fn delays_only_under_sustained_load() {
        let mut limiter = WakeLimiter::default();
        let mut now = Duration::ZERO;
        for _ in 0..2 {
            assert!((0..BURST_ITERATIONS).all(|_| limiter.take_token(now).is_zero()));
            for _ in 0..1000 {
                assert_eq!(limiter.take_token(now), TICK);
                now += TICK;
            }
            now += TICK * BURST_ITERATIONS;
        }
    }
}
