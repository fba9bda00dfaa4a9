//! Decides when the search for pruned history ends.
//!
//! The searches of all chains share one period. They depend on the same holders and the same link, and members prune
//! more while they run, so a full timeout for each would never let a node catch up.

use std::time::Duration;

/// No gap is recorded this soon after the start of a period. Served messages postpone gaps by at most this.
pub const GAP_TIMEOUT: Duration = Duration::from_secs(60);
/// A period ends after this time without a search.
const PERIOD_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A search that starts late in a period lasts long enough to ask every member.
const MIN_SEARCH_TIME: Duration = Duration::from_secs(5);
const SEARCH_TIME_PER_MEMBER: Duration = Duration::from_millis(10);
/// Each served message postpones the gaps by its transfer time at this rate. If it restarted [`GAP_TIMEOUT`], a hostile
/// holder could delay a node by that much per message.
const MIN_BYTES_PER_SECOND: f64 = 32_768.0;

#[derive(Default)]
pub struct GapTimer {
    period_start: Option<Duration>,
    searched_at: Duration,
    postponed_until: Duration,
}

impl GapTimer {
    pub fn update_period(&mut self, now: Duration, is_searching: bool) {
        if is_searching {
            self.period_start.get_or_insert(now);
            self.searched_at = now;
        } else {
            // Searches that all succeeded must not shorten the next one.
            self.period_start.take_if(|start| {
                self.searched_at < *start + GAP_TIMEOUT || now >= self.searched_at + PERIOD_IDLE_TIMEOUT
            });
        }
    }

    pub fn record_arrival(&mut self, now: Duration, message_size: usize) {
        let transfer_time = Duration::from_secs_f64(message_size as f64 / MIN_BYTES_PER_SECOND);
        self.postponed_until = (self.postponed_until.max(now) + transfer_time).min(now + GAP_TIMEOUT);
    }

    /// Returns the end of a search that started at `started_at`.
    pub fn get_deadline(&self, started_at: Duration, member_count: usize) -> Duration {
        let search_time = (SEARCH_TIME_PER_MEMBER * member_count as u32).clamp(MIN_SEARCH_TIME, GAP_TIMEOUT);
        (self.period_start.unwrap_or(started_at) + GAP_TIMEOUT).max(started_at + search_time).max(self.postponed_until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the second in which a search ends whose holder serves `bytes_per_second` for 100 s.
    fn find_end_second(bytes_per_second: usize) -> Option<u64> {
        let mut timer = GapTimer::default();
        (0..1000).find(|&second| {
            let now = Duration::from_secs(second);
            timer.update_period(now, true);
            let has_ended = now >= timer.get_deadline(Duration::ZERO, 10);
            timer.record_arrival(now, if second <= 100 { bytes_per_second } else { 0 });
            has_ended
        })
    }

    #[test]
    fn fast_holder_gets_a_full_timeout_and_slow_holder_postpones_nothing() {
        assert_eq!([0, 4000, 100_000].map(find_end_second), [60, 60, 160].map(Some));
    }

    #[test]
    fn later_search_is_short_only_soon_after_a_timeout() {
        for (first_end, second_start, member_count, expected) in
            [(10, 20, 10, 80), (60, 70, 10, 75), (60, 70, 3000, 100), (60, 100, 10, 160)]
        {
            let mut timer = GapTimer::default();
            for second in 0..=second_start {
                timer.update_period(Duration::from_secs(second), second <= first_end || second == second_start);
            }
            assert_eq!(timer.get_deadline(Duration::from_secs(second_start), member_count).as_secs(), expected);
        }
    }
}
