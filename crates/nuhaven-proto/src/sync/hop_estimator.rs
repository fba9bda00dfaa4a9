//! Estimates the [`HopDelay`].
//!
//! Each voter measures how long its input waits for its link, CPU and disk, and states that in its frames. The estimate is
//! the delay of the slowest member of the fastest quorum, so a liar has no more effect than a silent member, and one slow
//! node has none. It is made of the ages of what waits in queues, so it needs no decision, and no repair can raise it.

use std::time::Duration;

use crate::hop_delay::{HopDelay, Hops, TransportDelays};
use crate::sample::Voter;

/// The timeouts of an unloaded network allow for this delay per hop: two default batch intervals.
pub const UNLOADED_DELAY: Duration = Duration::from_millis(40);
/// The time constant of a node's own delay, and the most that one sample contributes to it.
const SMOOTHING_TIME: Duration = Duration::from_millis(500);
const MAX_GAIN: f64 = 0.5;
/// At this interval, a batch's packets already cost little beside its messages, and three votes take a quarter of totality's limit.
const MAX_INTERVAL: Duration = Duration::from_millis(400);
/// The time constant of the interval. It spans a decision, since the load arrives in waves of that period.
const INTERVAL_SMOOTHING_TIME: Duration = Duration::from_secs(4);
/// A busy voter sends several frames in this time.
const REPORT_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct HopDelayEstimator {
    own_delay: Duration,
    cpu_delay: Duration,
    min_interval: Duration,
    sampled_at: Duration,
    /// The last delay that each voter has stated, and its arrival time. Indexed by [`Voter::number`].
    reports: Vec<(Duration, Duration)>,
    estimate: Duration,
}

impl HopDelayEstimator {
    /// The delay that this node states in its frames.
    pub fn own_delay(&self) -> Duration {
        self.own_delay
    }

    /// Returns the delay of the hops to and from this node: the estimate, or its own wait for the CPU. Its own full
    /// link does not count, because that loses packets, whose repair must stay prompt.
    pub fn get_adjacent_delay(&self) -> HopDelay {
        to_hop_delay(self.estimate.max(self.cpu_delay))
    }

    /// The least interval of batches and frames. While this node and a quorum wait for their CPUs, a decision loses more time
    /// to that than to longer intervals, which need fewer packets. See `journal/bug-X1-congestion-collapse.md`.
    pub fn min_interval(&self) -> Duration {
        self.min_interval
    }

    /// Returns this node's own delay while the next batch is already `lateness` overdue.
    pub fn get_present_delay(&self, lateness: Duration) -> HopDelay {
        to_hop_delay(self.own_delay.max(lateness))
    }

    pub fn get_transport_delays(&self) -> TransportDelays {
        TransportDelays { hop_delay: self.get_adjacent_delay(), cpu_delay: to_hop_delay(self.cpu_delay) }
    }

    /// Records how late the present batch starts, how long the latest frames were in transit, and the age of the oldest
    /// unfinished sync.
    pub fn record_batch(&mut self, now: Duration, lateness: Duration, frame_delay: Duration, sync_delay: Duration) {
        let elapsed = now - std::mem::replace(&mut self.sampled_at, now);
        let gain = elapsed.div_duration_f64(SMOOTHING_TIME).min(MAX_GAIN);
        // The socket is emptied for each batch, so its latest frames do not show how long the others have waited.
        let own_sample = frame_delay.max(lateness + self.min_interval / 2) + sync_delay;
        for (delay, sample) in [(&mut self.own_delay, own_sample), (&mut self.cpu_delay, lateness)] {
            // A pause of the process yields a single long sample, and a queue a series of them.
            let sample = sample.min(4 * UNLOADED_DELAY.max(*delay));
            *delay = delay.mul_f64(1.0 - gain) + sample.mul_f64(gain);
        }
        let lost_time = to_hop_delay(self.cpu_delay.min(self.estimate)).get_margin(Hops::Decision);
        let gain = gain * SMOOTHING_TIME.div_duration_f64(INTERVAL_SMOOTHING_TIME);
        self.min_interval = (self.min_interval.mul_f64(1.0 - gain) + lost_time.mul_f64(gain)).min(MAX_INTERVAL);
    }

    /// Records the delay in a frame. A voter of release 0.9.0 states none, and counts as fast.
    pub fn record_frame(&mut self, now: Duration, voter: Voter, delay: Option<Duration>) {
        let number = usize::from(voter.number);
        self.reports.resize(self.reports.len().max(number + 1), Default::default());
        self.reports[number] = (delay.unwrap_or_default(), now);
    }

    /// Returns the delay within which `quorum_size` of `voters` work. A silent one may be idle or too slow to send frames, so
    /// its last report counts only as far as this node has that delay too.
    pub fn update_estimate(
        &mut self,
        now: Duration,
        voters: impl Iterator<Item = Voter>,
        quorum_size: usize,
    ) -> HopDelay {
        let get_delay = |voter: Voter| {
            let (delay, received_at) = self.reports.get(usize::from(voter.number)).copied().unwrap_or_default();
            if now < received_at + REPORT_LIFETIME { delay } else { delay.min(self.own_delay) }
        };
        let mut delays = Vec::from_iter(voters.map(get_delay));
        let rank = quorum_size.min(delays.len()).checked_sub(1);
        self.estimate = rank.map_or(Duration::ZERO, |rank| *delays.select_nth_unstable(rank).1);
        to_hop_delay(self.estimate)
    }
}

fn to_hop_delay(total_delay: Duration) -> HopDelay {
    HopDelay(total_delay.saturating_sub(UNLOADED_DELAY))
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(50);
    const SECOND: Duration = Duration::from_secs(1);

    fn list_voters() -> impl Iterator<Item = Voter> {
        (0..10).map(|number| Voter { number, ..Voter::default() })
    }

    /// The first `slow_count` of ten voters state a second at time zero. The quorum is seven.
    fn create_estimator(slow_count: u16) -> HopDelayEstimator {
        let mut estimator = HopDelayEstimator::default();
        for voter in list_voters() {
            estimator.record_frame(Duration::ZERO, voter, Some(SECOND * u32::from(voter.number < slow_count)));
        }
        estimator
    }

    fn record_batches(estimator: &mut HopDelayEstimator, batch_count: u32, frame_delay: Duration) -> Duration {
        for _ in 0..batch_count {
            estimator.record_batch(estimator.sampled_at + STEP, Duration::ZERO, frame_delay, Duration::ZERO);
        }
        estimator.sampled_at
    }

    #[test]
    fn estimate_rises_only_if_every_quorum_has_a_slow_voter() {
        let estimates = [3, 4].map(|slow_count| create_estimator(slow_count).update_estimate(STEP, list_voters(), 7));
        assert_eq!(estimates, [HopDelay::default(), HopDelay(SECOND - UNLOADED_DELAY)]);
    }

    #[test]
    fn own_delay_alone_does_not_raise_the_estimate_even_among_silent_voters() {
        let mut estimator = create_estimator(0);
        let now = record_batches(&mut estimator, 200, SECOND);
        assert_eq!(estimator.update_estimate(now, list_voters(), 7), HopDelay::default());
        assert_eq!(estimator.get_adjacent_delay(), HopDelay::default());
    }

    #[test]
    fn estimate_lasts_without_frames_until_the_own_delay_falls() {
        let mut estimator = create_estimator(10);
        let now = record_batches(&mut estimator, 200, SECOND);
        assert!(estimator.update_estimate(now, list_voters(), 7).0 > SECOND * 9 / 10);
        let now = record_batches(&mut estimator, 40, Duration::ZERO);
        assert_eq!(estimator.update_estimate(now, list_voters(), 7), HopDelay::default());
    }

    #[test]
    fn intervals_grow_only_while_this_node_and_a_quorum_are_slow() {
        for (slow_count, lateness, expected) in
            [(10, SECOND, MAX_INTERVAL), (3, SECOND, Duration::ZERO), (10, Duration::ZERO, Duration::ZERO)]
        {
            let mut estimator = create_estimator(slow_count);
            estimator.update_estimate(Duration::ZERO, list_voters(), 7);
            (1..10).for_each(|index| estimator.record_batch(index * SECOND, lateness, SECOND, Duration::ZERO));
            assert_eq!(estimator.min_interval(), expected);
        }
    }

    #[test]
    fn pause_of_all_nodes_lengthens_no_default_interval_much() {
        let mut estimator = create_estimator(10);
        estimator.update_estimate(Duration::ZERO, list_voters(), 7);
        estimator.record_batch(SECOND, SECOND, SECOND, Duration::ZERO);
        for _ in 0..100 {
            record_batches(&mut estimator, 1, Duration::ZERO);
            assert!(estimator.min_interval() < 2 * UNLOADED_DELAY, "{:?}", estimator.min_interval());
        }
    }

    #[test]
    fn pause_of_the_process_is_no_queue() {
        let (mut estimator, pause) = (HopDelayEstimator::default(), 60 * SECOND);
        estimator.record_batch(pause, pause, pause, pause);
        assert_eq!(estimator.own_delay(), 2 * UNLOADED_DELAY);
    }
}
