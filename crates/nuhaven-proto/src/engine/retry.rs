//! The timeout, backoff and hedging rules that `pull` and `fetch` share.

use std::time::Duration;

use smallvec::SmallVec;

use crate::types::MemberId;

pub const TIMEOUT_MARGIN: Duration = Duration::from_millis(80);
const MAX_HEDGE_WIDTH: usize = 4;

/// The members that one attempt asks in parallel.
pub type Hedge = SmallVec<[MemberId; MAX_HEDGE_WIDTH]>;

/// Returns 1, doubled for every two units of `failure_weight`, up to [`MAX_HEDGE_WIDTH`].
pub fn get_hedge_width(failure_weight: u32) -> usize {
    1 << (failure_weight / 2).min(MAX_HEDGE_WIDTH.ilog2())
}

/// Returns the timeout of an attempt. It grows to five times its first value with `failure_count`.
pub fn get_timeout(round_trip_time: Duration, queue_delay: Duration, failure_count: u32) -> Duration {
    (round_trip_time * 3 / 2 + queue_delay + TIMEOUT_MARGIN) * (1 + failure_count.min(12) / 3)
}

/// Returns the time from a refused attempt to the next one: 10 ms, doubled `exponent` times, up to 1.28 s.
pub fn get_refusal_backoff(exponent: u32) -> Duration {
    Duration::from_millis(10 << exponent.min(7))
}

/// Adds `sample` to `queue_delay`, a moving average over `sample_count` responses.
pub fn update_queue_delay(queue_delay: &mut Duration, sample: Duration, sample_count: u32) {
    // One slow member must not lengthen the timeouts of all.
    let sample = sample.min(*queue_delay * 2 + TIMEOUT_MARGIN);
    *queue_delay = (*queue_delay * (sample_count - 1) + sample) / sample_count;
}
