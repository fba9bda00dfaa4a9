//! Whether a peer answers one session's report requests. Only a report proves that both directions work.

use std::time::Duration;

use crate::context::find_earliest;

/// An unanswered request is repeated at this interval. It exceeds a wide-area round trip between two busy nodes.
const RETRY_INTERVAL: Duration = Duration::from_millis(300);
/// Unacknowledged traffic requests reports at one of these intervals.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(1500);
pub const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A session is unresponsive after this time and one round trip without an answer. With `MIN_CHECK_INTERVAL` and a
/// handshake, a failover takes about 3.3 s of totality's 5 s.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(1500);
/// Packets for a peer are dropped after this time and two round trips without an answer.
pub const PEER_TIMEOUT: Duration = Duration::from_secs(3);
/// Limits the estimate, which a peer can inflate.
const MAX_ROUND_TRIP_TIME: Duration = Duration::from_millis(2500);

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum State {
    #[default]
    Responsive,
    /// The session sends no sequenced datagram, and a handshake is to replace it.
    Unresponsive,
    /// The session has dropped its packets and repeats no request.
    TimedOut,
}

#[derive(Default)]
pub struct Liveness {
    pub round_trip_time: Duration,
    /// The time since which a request has been outstanding and no report has arrived.
    pub unanswered_since: Option<Duration>,
    /// See [`crate::peer::Peer::set_margin`].
    pub margin: Duration,
    state: State,
    last_request_nonce: u32,
    last_request_time: Duration,
    /// The time of the last request or report.
    last_activity_time: Duration,
}

impl Liveness {
    pub fn new(now: Duration, round_trip_time: Duration) -> Self {
        Self { round_trip_time, last_activity_time: now, ..Self::default() }
    }

    pub fn is_unresponsive(&self) -> bool {
        self.state >= State::Unresponsive
    }

    pub fn is_timed_out(&self) -> bool {
        self.state == State::TimedOut
    }

    pub fn get_unresponsive_time(&self) -> Option<Duration> {
        self.unanswered_since.map(|time| time + self.get_response_timeout())
    }

    fn get_response_timeout(&self) -> Duration {
        RESPONSE_TIMEOUT + self.round_trip_time + self.margin * 2
    }

    pub fn get_peer_timeout(&self) -> Duration {
        PEER_TIMEOUT + self.round_trip_time * 2 + self.margin * 4
    }

    /// Returns whether unacknowledged traffic is to request a report. `is_uncertain` selects the short interval.
    pub fn is_check_due(&self, now: Duration, is_uncertain: bool) -> bool {
        now >= self.last_activity_time
            + if is_uncertain { MIN_CHECK_INTERVAL + self.margin } else { MAX_CHECK_INTERVAL }
    }

    /// Returns whether a received datagram may cause a probe.
    pub fn is_probe_allowed(&self, now: Duration) -> bool {
        now >= self.last_activity_time + RETRY_INTERVAL + self.margin
    }

    pub fn record_request(&mut self, now: Duration, nonce: u32) {
        self.unanswered_since.get_or_insert(now);
        (self.last_request_nonce, self.last_request_time, self.last_activity_time) = (nonce, now, now);
    }

    /// `is_partial` is true if the report left out datagrams for which one was requested.
    pub fn handle_report(&mut self, now: Duration, request_nonce: u32, is_partial: bool) {
        if request_nonce == self.last_request_nonce {
            self.round_trip_time = self.round_trip_time.min(now.saturating_sub(self.last_request_time));
        }
        self.unanswered_since = (is_partial || request_nonce < self.last_request_nonce).then_some(now);
        (self.state, self.last_activity_time) = (State::Responsive, now);
    }

    pub fn record_round_trip_time(&mut self, sample: Duration) {
        let sample = sample.min(MAX_ROUND_TRIP_TIME);
        // The estimate falls at once and rises slowly, because a busy host inflates single samples.
        self.round_trip_time = sample.min((self.round_trip_time * 3 + sample) / 4);
    }

    /// Restarts an elapsed timeout, which says nothing about the peer after an idle period.
    pub fn reset_timeout(&mut self, now: Duration) {
        if self.state == State::TimedOut {
            (self.state, self.unanswered_since) = (State::Responsive, Some(now));
        }
    }

    /// Restarts a running timeout, and the interval of its retries. They would only lengthen the queue that holds the request.
    pub fn postpone_timeout(&mut self, now: Duration) {
        if self.unanswered_since.is_some() && !self.is_timed_out() {
            (self.state, self.unanswered_since, self.last_activity_time) = (State::Responsive, Some(now), now);
        }
    }

    /// An urgent request is repeated even within the round trip, since a full queue drops a
    /// burst's end together with its tail probe.
    pub fn get_retry_time(&self, is_urgent: bool) -> Option<Duration> {
        let is_repeated = self.unanswered_since.filter(|_| !self.is_timed_out())? < self.last_request_time;
        let delay = if is_urgent || is_repeated { Duration::ZERO } else { self.round_trip_time };
        Some(self.last_activity_time + RETRY_INTERVAL + delay + self.margin)
    }

    pub fn next_deadline(&self, is_urgent: bool) -> Option<Duration> {
        find_earliest([self.get_transition().map(|(time, _)| time), self.get_retry_time(is_urgent)])
    }

    /// Returns true if the session has just timed out.
    pub fn handle_timeout(&mut self, now: Duration) -> bool {
        let Some((_, state)) = self.get_transition().filter(|(time, _)| *time <= now) else { return false };
        self.state = state;
        if state == State::Unresponsive {
            // If this process was paused, the peer still gets the rest of its timeout to answer a repeated request.
            self.unanswered_since = Some(now - self.get_response_timeout());
        }
        state == State::TimedOut
    }

    fn get_transition(&self) -> Option<(Duration, State)> {
        match self.state {
            State::Responsive => Some((self.get_unresponsive_time()?, State::Unresponsive)),
            State::Unresponsive => Some((self.unanswered_since? + self.get_peer_timeout(), State::TimedOut)),
            State::TimedOut => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn running_timeout_follows_the_margin() {
        let (mut liveness, now) = (Liveness::new(Duration::ZERO, Duration::ZERO), 2 * RESPONSE_TIMEOUT);
        liveness.record_request(Duration::ZERO, 1);
        let states = [RESPONSE_TIMEOUT, Duration::ZERO].map(|margin| {
            liveness.margin = margin;
            liveness.handle_timeout(now);
            liveness.is_unresponsive()
        });
        assert_eq!(states, [false, true]);
    }

    #[test]
    fn postponed_request_is_repeated_only_after_a_further_interval() {
        let mut liveness = Liveness::new(Duration::ZERO, Duration::from_millis(100));
        liveness.record_request(Duration::ZERO, 1);
        assert_eq!(liveness.get_retry_time(true), Some(RETRY_INTERVAL));
        liveness.postpone_timeout(RETRY_INTERVAL);
        assert_eq!(liveness.get_retry_time(true), Some(2 * RETRY_INTERVAL));
    }
}
