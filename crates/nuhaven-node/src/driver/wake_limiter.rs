//! Bounds how often the engine thread wakes.

use std::time::Duration;

/// The interval between iterations under sustained load. See `journal/node-driver.md` for other values.
const TICK: Duration = Duration::from_millis(5);
/// Iterations that may run without delay after an idle period.
const BURST_ITERATIONS: u32 = 200;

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
