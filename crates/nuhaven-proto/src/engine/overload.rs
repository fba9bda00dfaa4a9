//! Estimates by how much an overload delays packets, so that repairs do not deepen it.

use std::time::Duration;

use super::rate::{Bucket, Rate};
use super::{Engine, cpu_load};
use crate::topology::MAX_STRIPE_COUNT;

/// The part of a normal decision time that does not depend on the vote interval.
const NOMINAL_FLIGHT_TIME: Duration = Duration::from_millis(450);
/// Decisions take this much longer at a node with a faulty parent, which must not postpone the pulls that it needs.
const NOMINAL_PULL_TIME: Duration = Duration::from_millis(400);
/// Payloads that arrive both by pull and otherwise show that this node's own link is slow. Each one above the
/// tolerated number in about the last second delays pulls further.
const TOLERATED_DUPLICATES: f64 = 60.0;
const DELAY_PER_DUPLICATE: Duration = Duration::from_millis(12);
const MAX_OVERLOAD_DELAY: Duration = Duration::from_secs(1);
/// The stripes share this rate of counted duplicates equally. A slow link makes all stripes late, and a slow parent
/// only its own, whose pulls must not wait.
const MAX_DUPLICATES_PER_SECOND: f64 = 128.0;
const DUPLICATE_BURST_PER_STRIPE: f64 = 4.0;
/// The mean uplink delay above this lowers the senders' rates as the same CPU delay does. See `journal/full-uplinks.md`.
const MAX_UNTHROTTLED_UPLINK_DELAY: Duration = Duration::from_millis(25);

#[derive(Default)]
pub struct Overload {
    /// Running median of the time from a message's arrival to its decision.
    decision_time: Duration,
    duplicate_level: f64,
    /// Moving average of this node's uplink delay, over about a second.
    pub uplink_delay: Duration,
    duplicate_buckets: [Bucket; MAX_STRIPE_COUNT],
}

impl Overload {
    pub fn record_decision_time(&mut self, sample: Duration) {
        let factor = if sample > self.decision_time { 1.01 } else { 0.99 };
        self.decision_time = self.decision_time.mul_f32(factor).max(NOMINAL_FLIGHT_TIME);
    }
}

impl Engine {
    pub(super) fn maintain_overload(&mut self, elapsed_time: Duration) {
        let (decay, uplink_delay) = ((1.0 + elapsed_time.as_secs_f64()).recip(), self.estimate_uplink_delay());
        self.overload.duplicate_level *= decay;
        self.overload.uplink_delay = self.overload.uplink_delay.mul_f64(decay) + uplink_delay.mul_f64(1.0 - decay);
    }

    /// Returns the share of its quota that a sender may sustain while the network is contended. The budget assumes that
    /// every member relays, so it can exceed what the uplinks of the honest ones carry.
    pub(super) fn get_quota_factor(&self) -> f64 {
        let uplink_excess = self.overload.uplink_delay.saturating_sub(MAX_UNTHROTTLED_UPLINK_DELAY);
        cpu_load::get_rate_factor(self.cpu_load.delay + uplink_excess)
    }

    /// Slow decisions mean that nodes or links are overloaded. Pushes and responses are then late rather than lost,
    /// and pulling them early would add to the load.
    pub(super) fn get_overload_delay(&self) -> Duration {
        let by_duplicates =
            DELAY_PER_DUPLICATE.mul_f64((self.overload.duplicate_level - TOLERATED_DUPLICATES).max(0.0));
        let by_latency = if self.is_catching_up() {
            self.pulls.queue_delay.max(self.fetcher.get_queue_delay()) * 2
        } else if self.liveness.is_network_busy {
            // Pulls are on the path to a decision, so latency that a lack of CPU explains must not postpone them.
            let expected =
                NOMINAL_FLIGHT_TIME + NOMINAL_PULL_TIME + self.get_vote_delay() * 3 + self.cpu_load.delay * 8;
            let excess = self.overload.decision_time.saturating_sub(expected);
            (excess / 2).min(MAX_OVERLOAD_DELAY)
        } else {
            Duration::ZERO
        };
        // A burst that fills this node's push queue fills those of its parents too.
        let by_push_queue = self.get_push_queue_delay().saturating_sub(NOMINAL_FLIGHT_TIME).min(MAX_OVERLOAD_DELAY * 3);
        by_latency.max(by_duplicates.min(MAX_OVERLOAD_DELAY)).max(by_push_queue).max(self.cpu_load.delay / 2)
    }

    /// Records that a payload of `stripe` arrived both by pull and otherwise.
    pub(super) fn record_wasted_pull(&mut self, stripe: usize) {
        let per_second = MAX_DUPLICATES_PER_SECOND / self.relay.topology.stripe_count() as f64;
        let rate = Rate::new(per_second, DUPLICATE_BURST_PER_STRIPE);
        if self.overload.duplicate_buckets[stripe].try_take(self.now, rate, 1.0) {
            self.overload.duplicate_level += 1.0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::test_support::{poll_engine, start_engine};

    #[test]
    fn uplink_and_cpu_delays_lower_the_quota_factor() {
        let mut engine = start_engine(4, Default::default(), Default::default());
        let factors = [[25, 0], [60, 0], [30, 30], [500, 0]].map(|delays_ms| {
            [engine.overload.uplink_delay, engine.cpu_load.delay] = delays_ms.map(std::time::Duration::from_millis);
            engine.get_quota_factor()
        });
        assert_eq!(factors, [1.0, 0.5, 0.5, 0.125]);
    }

    #[test]
    fn duplicates_delay_pulls_only_if_most_stripes_have_them() {
        for (member_count, late_stripe_count, expected) in
            [(160, 4, false), (160, 16, true), (30, 1, false), (30, 3, true)]
        {
            let mut engine = start_engine(member_count, Default::default(), Default::default());
            for at_ms in (0..4000).step_by(10) {
                poll_engine(&mut engine, at_ms);
                (0..late_stripe_count).for_each(|stripe| engine.record_wasted_pull(stripe));
            }
            assert_eq!(!engine.get_overload_delay().is_zero(), expected, "late_stripe_count is {late_stripe_count}");
        }
    }
}
