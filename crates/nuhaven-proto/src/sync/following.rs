//! Decides whether this node votes or follows. The cause of a lag does not matter: CPU, disk, link, pause or outage.

use std::collections::VecDeque;
use std::time::Duration;

use crate::flow::Median;
use crate::hop_delay::{HopDelay, Hops};

/// A node follows if it lags by more than this, and by more than half of what the network takes to decide a message. In a
/// network that is slow as a whole, a decision takes three of the delays that make up a lag.
const MIN_LAG: Duration = Duration::from_millis(300);
/// A transit delay counts once it has lasted this long. After a short pause, voting on is cheaper than following.
const TRANSIT_DELAY_TIME: Duration = Duration::from_millis(250);
/// A smaller backlog is no reason to follow, however old it is.
const MIN_BACKLOG: u64 = 64;
/// A node votes again below this lag.
const CAUGHT_UP_LAG: Duration = Duration::from_millis(150);
/// A node that falls behind within this time after it has resumed voting then follows for [`BACKOFF_FACTOR`] times as long.
const BACKOFF_RESET_TIME: Duration = Duration::from_secs(10);
const MIN_BACKOFF: Duration = Duration::from_millis(500);
const MAX_BACKOFF: Duration = Duration::from_secs(64);
const BACKOFF_FACTOR: u32 = 8;
/// A batch that starts this long after the previous one, with [`MIN_BACKLOG`] new messages, has waited for the CPU.
const LATE_BATCH_INTERVAL: Duration = Duration::from_millis(50);
/// Voting takes about twice the CPU of following, so a follower does not try it for this long after such a batch.
const LATE_BATCH_MEMORY: Duration = Duration::from_secs(3);
/// Shards cost less than votes, and failing with them needs no merged frames, so a follower first tries those for this long.
const SHARD_TRIAL_TIME: Duration = Duration::from_secs(1);
const MAX_SAMPLE_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub pushed_count: u64,
    /// The size of the frontier of an honest member, and of this node's durable one.
    pub reported_count: u64,
    pub delivered_count: u64,
}

pub struct Following {
    /// An observer always follows.
    pub is_observer: bool,
    /// A lag that the queues of the whole network explain is no reason to follow.
    pub hop_delay: HopDelay,
    is_following: bool,
    /// Values of [`Progress::reported_count`] above the delivered count, and when each may have been reached.
    samples: VecDeque<(Duration, u64)>,
    updated_at: Duration,
    received_count: u64,
    decision_times: Median,
    /// The transit delay, and when it was last below [`CAUGHT_UP_LAG`].
    transit_delay: (Duration, Duration),
    /// It is renewed by each batch that has waited for the CPU.
    short_of_cpu_until: Duration,
    backoff: Duration,
    /// While following, the earliest return; otherwise the time at which the backoff resets.
    deadline: Duration,
    /// The progress at the start of the last period and of the present one, and the latter's time.
    periods: ([Progress; 2], Duration),
    has_frontier_stopped: bool,
    pub start_count: u64,
}

impl Following {
    /// A process follows until it knows its backlog.
    pub fn new(now: Duration) -> Self {
        Self {
            is_observer: false,
            hop_delay: HopDelay::default(),
            is_following: true,
            samples: VecDeque::new(),
            updated_at: now,
            received_count: 0,
            decision_times: Median::default(),
            transit_delay: (Duration::ZERO, now),
            short_of_cpu_until: Duration::ZERO,
            backoff: Duration::ZERO,
            deadline: now,
            periods: (Default::default(), now),
            has_frontier_stopped: false,
            start_count: 0,
        }
    }

    pub fn is_following(&self) -> bool {
        self.is_following
    }

    /// Returns whether this node's CPU, disk or link has no spare capacity, which in a slow network holds for voters too.
    pub fn is_overloaded(&self, sync_delay: Duration) -> bool {
        let is_behind = if self.is_observer { self.get_lag(self.updated_at) > MIN_LAG } else { self.is_following };
        is_behind || self.transit_delay.0.max(sync_delay) >= CAUGHT_UP_LAG
    }

    /// Returns whether this node has fallen behind while running, and a batch has lately waited for the CPU.
    pub fn is_short_of_cpu(&self) -> bool {
        self.is_following && self.start_count > 0 && self.updated_at < self.short_of_cpu_until
    }

    /// Returns whether this node has fallen behind while running, and its own CPU or disk is the cause.
    pub fn is_short_of_resources(&self, sync_delay: Duration) -> bool {
        self.is_short_of_cpu() || (self.is_following && self.start_count > 0 && sync_delay >= CAUGHT_UP_LAG)
    }

    /// Returns whether two long batches in a row are a reason to follow by themselves. An update then precedes the batch that
    /// starts at `now`, because counting its votes and relaying its shards would double this node's lag.
    pub fn is_voter_late(&self, now: Duration) -> bool {
        !self.is_following
            && self.updated_at < self.short_of_cpu_until
            && self.transit_delay.0 >= CAUGHT_UP_LAG
            && self.should_follow(self.subtract_network_delay(now - self.updated_at))
    }

    fn subtract_network_delay(&self, lag: Duration) -> Duration {
        lag.saturating_sub(self.hop_delay.get_margin(Hops::RoundTrip))
    }

    fn should_follow(&self, lag: Duration) -> bool {
        lag > MIN_LAG && !self.has_frontier_stopped && Some(2 * lag) > self.decision_times.compute()
    }

    pub fn record_decision_time(&mut self, time: Duration) {
        self.decision_times.record(time);
    }

    /// Call it before [`Self::update`]. `received_count` is the total of pushed and pulled messages.
    pub fn set_transit_delay(&mut self, now: Duration, frame_delay: Duration, received_count: u64) {
        // The socket is emptied for each batch, so its latest frames do not show how long the others have waited.
        let is_busy = received_count >= std::mem::replace(&mut self.received_count, received_count) + MIN_BACKLOG
            || self.is_voter_late(now);
        let delay = if is_busy { frame_delay.max(now - self.updated_at) } else { frame_delay };
        if is_busy && now >= self.updated_at + LATE_BATCH_INTERVAL {
            self.short_of_cpu_until = now + LATE_BATCH_MEMORY - SHARD_TRIAL_TIME;
            if self.is_following && self.start_count > 0 {
                self.deadline = self.deadline.max(now + LATE_BATCH_MEMORY);
            }
        }
        // The time of a pause does not count.
        let since = self.transit_delay.1 + (now - self.updated_at).saturating_sub(TRANSIT_DELAY_TIME / 2);
        self.transit_delay = (delay, if delay < CAUGHT_UP_LAG { now } else { since });
    }

    /// Returns how long ago others had reached the number of messages that this node has delivered.
    pub fn get_lag(&self, now: Duration) -> Duration {
        self.samples.front().map_or(Duration::ZERO, |&(time, _)| now - time)
    }

    /// Call it after every batch, and also before it if [`Self::is_voter_late`]. `may_vote` is false until the committee has answered.
    pub fn update(&mut self, now: Duration, progress: Progress, period: Duration, may_vote: bool) {
        // A report may have waited in the socket since the last batch.
        let previous_time = std::mem::replace(&mut self.updated_at, now);
        if self.samples.back().is_none_or(|&(_, count)| count < progress.reported_count) {
            let merged = self.samples.len().checked_sub(MAX_SAMPLE_COUNT).and_then(|_| self.samples.pop_back());
            self.samples.push_back((
                merged.map_or(previous_time, |(time, _)| time.max(now.saturating_sub(2 * MIN_LAG))),
                progress.reported_count,
            ));
        }
        while self.samples.pop_front_if(|(_, count)| *count <= progress.delivered_count).is_some() {}
        let ([earlier, last], started_at) = self.periods;
        if now >= started_at + period {
            // Attackers can vote for their own messages alone, so the frontier must keep up with the pushes.
            let reported_count = progress.reported_count.saturating_sub(last.reported_count);
            let pushed_count =
                (last.pushed_count - earlier.pushed_count).min(progress.pushed_count - last.pushed_count);
            self.has_frontier_stopped = 2 * reported_count <= pushed_count;
            self.periods = ([last, progress], now);
        } else if progress.reported_count
            > last.reported_count + MIN_BACKLOG.max((progress.pushed_count - last.pushed_count) / 2)
        {
            self.has_frontier_stopped = false;
        }
        let is_backlog_large = progress.reported_count >= progress.delivered_count + MIN_BACKLOG;
        let lag = if is_backlog_large { self.get_lag(now) } else { Duration::ZERO };
        let (transit_delay, since) = self.transit_delay;
        let lag = lag + if now >= since + TRANSIT_DELAY_TIME { transit_delay } else { Duration::ZERO };
        let lag = self.subtract_network_delay(lag);
        if self.is_observer {
            self.is_following = true;
        } else if self.is_following {
            if may_vote && (self.has_frontier_stopped || (lag < CAUGHT_UP_LAG && now >= self.deadline)) {
                (self.is_following, self.deadline) = (false, now + BACKOFF_RESET_TIME);
            }
        } else if self.should_follow(lag) {
            let backoff = if now < self.deadline { self.backoff * BACKOFF_FACTOR } else { Duration::ZERO };
            self.backoff = backoff.clamp(MIN_BACKOFF, MAX_BACKOFF);
            (self.is_following, self.deadline, self.start_count) = (true, now + self.backoff, self.start_count + 1);
            // The reports start only after a round trip.
            self.periods = ([progress; 2], now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A network of 1,000 messages/s that is observed every 20 ms.
    struct Observer {
        following: Following,
        now: Duration,
        progress: Progress,
    }

    impl Observer {
        fn new() -> Self {
            let mut observer =
                Self { following: Following::new(Duration::ZERO), now: Duration::ZERO, progress: Progress::default() };
            assert!(!observer.run(1000, 20, 20));
            observer
        }

        /// Returns whether the node follows at the end.
        fn run(&mut self, duration_ms: u64, reported_count: u64, delivered_count: u64) -> bool {
            for _ in 0..duration_ms / 20 {
                self.now += Duration::from_millis(20);
                let progress = &mut self.progress;
                (progress.pushed_count, progress.reported_count) =
                    (progress.pushed_count + 20, progress.reported_count + reported_count);
                progress.delivered_count = (progress.delivered_count + delivered_count).min(progress.reported_count);
                self.following.update(self.now, *progress, Duration::from_millis(900), true);
            }
            self.following.is_following()
        }
    }

    #[test]
    fn node_follows_after_several_long_batches_but_not_after_one() {
        let Observer { mut following, mut now, mut progress } = Observer::new();
        following.set_transit_delay(now, Duration::ZERO, progress.pushed_count);
        for expected in [false, true] {
            now += Duration::from_millis(200);
            let count = progress.pushed_count + 200;
            progress = Progress { pushed_count: count, reported_count: count, delivered_count: count - 200 };
            following.set_transit_delay(now, Duration::ZERO, count);
            following.update(now, progress, Duration::from_millis(900), true);
            assert_eq!(following.is_following(), expected);
            assert!(following.is_overloaded(Duration::ZERO));
        }
    }

    #[test]
    fn slow_node_follows_and_returns_with_backoff() {
        let mut observer = Observer::new();
        assert!(observer.run(1200, 20, 10) && !observer.run(1000, 20, 60));
        assert!(observer.run(1200, 20, 10) && observer.run(3000, 20, 60) && !observer.run(1200, 20, 60));
    }

    #[test]
    fn follower_with_late_batches_does_not_try_to_vote() {
        let mut observer = Observer::new();
        assert!(observer.run(1200, 20, 10));
        for _ in 0..100 {
            let Observer { following, now, progress } = &mut observer;
            *now += Duration::from_millis(100);
            let count = progress.pushed_count + 100;
            *progress = Progress { pushed_count: count, reported_count: count, delivered_count: count };
            following.set_transit_delay(*now, Duration::ZERO, count);
            following.update(*now, *progress, Duration::from_millis(900), true);
            assert!(following.is_following() && following.is_short_of_cpu());
        }
        assert!(observer.run(2100, 20, 20) && !observer.following.is_short_of_cpu());
        assert!(!observer.run(1000, 20, 20));
    }

    #[test]
    fn follower_votes_at_once_when_the_frontier_stops() {
        let mut observer = Observer::new();
        assert!(observer.run(3000, 20, 0) && !observer.run(1900, 5, 0));
    }

    #[test]
    fn node_keeps_voting_in_a_network_that_is_slower_than_its_lag() {
        let mut observer = Observer::new();
        observer.following.record_decision_time(Duration::from_secs(3));
        assert!(!observer.run(1000, 20, 0) && !observer.run(5000, 20, 20));
    }
}
