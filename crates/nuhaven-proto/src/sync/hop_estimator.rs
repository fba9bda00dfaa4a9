//! Estimates the [`HopDelay`].
//!
//! Each voter measures how long its input waits for its link, CPU and disk, and states that in its frames. The estimate is
//! the delay of the slowest member of the fastest quorum, so a liar has no more effect than a silent member, and one slow
//! node has none. It is made of the ages of what waits in queues, so it needs no decision, and no repair can raise it.

use std::time::Duration;

use crate::hop_delay::{HopDelay, TransportDelays};
use crate::sample::Voter;

/// The timeouts of an unloaded network allow for this delay per hop: two default batch intervals.
const UNLOADED_DELAY: Duration = Duration::from_millis(40);
/// The time constant of a node's own delay, and the most that one sample contributes to it.
const SMOOTHING_TIME: Duration = Duration::from_millis(500);
const MAX_GAIN: f64 = 0.5;
/// The time constant with which the estimate falls. What has waited in the queues must arrive before the timeouts shrink.
const DECAY_TIME: Duration = Duration::from_secs(2);
/// A busy voter sends several frames in this time.
const REPORT_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct HopDelayEstimator {
    own_delay: Duration,
    cpu_delay: Duration,
    sampled_at: Duration,
    /// The last delay that each voter has stated, and its arrival time. Indexed by [`Voter::number`].
    reports: Vec<Option<(Duration, Duration)>>,
    estimate: Duration,
    estimated_at: Duration,
}

impl HopDelayEstimator {
    /// The delay that this node states in its frames.
    pub fn own_delay(&self) -> Duration {
        self.own_delay
    }

    pub fn get_transport_delays(&self) -> TransportDelays {
        let [hop_delay, cpu_delay] = [self.estimate.max(self.own_delay), self.cpu_delay].map(to_hop_delay);
        TransportDelays { hop_delay, cpu_delay }
    }

    /// Records how late the present batch starts, how long the latest frames were in transit, and the age of the oldest
    /// unfinished sync.
    pub fn record_batch(&mut self, now: Duration, lateness: Duration, frame_delay: Duration, sync_delay: Duration) {
        let elapsed = now - std::mem::replace(&mut self.sampled_at, now);
        let gain = elapsed.div_duration_f64(SMOOTHING_TIME).min(MAX_GAIN);
        // The socket is emptied for each batch, so its latest frames do not show how long the others have waited.
        let own_sample = frame_delay.max(lateness) + sync_delay;
        for (delay, sample) in [(&mut self.own_delay, own_sample), (&mut self.cpu_delay, lateness)] {
            // A pause of the process yields a single long sample, and a queue a series of them.
            let sample = sample.min(4 * UNLOADED_DELAY.max(*delay));
            *delay = delay.mul_f64(1.0 - gain) + sample.mul_f64(gain);
        }
    }

    pub fn record_report(&mut self, now: Duration, voter: Voter, delay: Duration) {
        let number = usize::from(voter.number);
        self.reports.resize(self.reports.len().max(number + 1), None);
        self.reports[number] = Some((delay, now));
    }

    /// Returns the delay within which `quorum_size` of `voters` work. One without a recent report counts with this node's
    /// own delay, so the estimate grows in a network that is too slow to send frames.
    pub fn update_estimate(
        &mut self,
        now: Duration,
        voters: impl Iterator<Item = Voter>,
        quorum_size: usize,
    ) -> HopDelay {
        let get_delay = |voter: Voter| {
            let report = self.reports.get(usize::from(voter.number)).copied().flatten();
            report
                .filter(|&(_, received_at)| now < received_at + REPORT_LIFETIME)
                .map_or(self.own_delay, |(delay, _)| delay)
        };
        let mut delays = Vec::from_iter(voters.map(get_delay));
        let rank = quorum_size.min(delays.len()).checked_sub(1);
        let quorum_delay = rank.map_or(Duration::ZERO, |rank| *delays.select_nth_unstable(rank).1);
        let elapsed = now - std::mem::replace(&mut self.estimated_at, now);
        self.estimate = quorum_delay.max(self.estimate.div_f64(1.0 + elapsed.div_duration_f64(DECAY_TIME)));
        to_hop_delay(self.estimate)
    }
}

fn to_hop_delay(total_delay: Duration) -> HopDelay {
    HopDelay(total_delay.saturating_sub(UNLOADED_DELAY))
}
