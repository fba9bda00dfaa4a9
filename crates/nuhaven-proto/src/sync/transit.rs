//! Measures how long packets wait on their way to this node: in a link's queue, in the kernel or in its socket. All that
//! the node knows of the network is that much older, so the frontiers in the frames cannot show this part of its lag.

use std::time::Duration;

use crate::sample::Voter;

/// The shortest transit time of a voter grows by one millisecond per this time, since paths change and clocks drift.
const DRIFT_INTERVAL: Duration = Duration::from_millis(200);
const SAMPLE_LIFETIME: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
struct Path {
    stream: u32,
    /// The lowest difference between this node's clock and the time in a frame, in wrapping milliseconds.
    min_offset: u16,
    drifted_at: Duration,
    delay_ms: u16,
    received_at: Duration,
    /// When this node sent the last probe that the voter has answered.
    probed_at: Duration,
}

#[derive(Default)]
pub struct TransitDelays {
    /// Indexed by [`Voter::number`].
    paths: Vec<Option<Path>>,
}

impl TransitDelays {
    pub fn record_frame(&mut self, now: Duration, voter: Voter, stream: u32, sent_at_ms: u16) {
        let (number, offset) = (usize::from(voter.number), (now.as_millis() as u16).wrapping_sub(sent_at_ms));
        self.paths.resize(self.paths.len().max(number + 1), None);
        let probed_at = self.paths[number].map_or(Duration::ZERO, |path| path.probed_at);
        let fastest = Path { stream, min_offset: offset, drifted_at: now, delay_ms: 0, received_at: now, probed_at };
        let slower = self.paths[number].filter(|path| path.stream == stream).and_then(|path| {
            let drift_ms = u16::try_from((now - path.drifted_at).as_millis() / DRIFT_INTERVAL.as_millis()).ok()?;
            let delay_ms = u16::try_from(offset.wrapping_sub(path.min_offset) as i16).ok()?.checked_sub(drift_ms)?;
            let drifted_at = path.drifted_at + DRIFT_INTERVAL * drift_ms.into();
            Some(Path { min_offset: path.min_offset.wrapping_add(drift_ms), drifted_at, delay_ms, ..fastest })
        });
        // A frame that follows a probe's reply was sent after that probe. A longer delay shows that `min_offset` is
        // wrong: it has wrapped during a pause, or one of the two clocks has stopped.
        let is_possible = |path: &Path| probed_at + Duration::from_millis(path.delay_ms.into()) <= now;
        self.paths[number] = Some(slower.filter(is_possible).unwrap_or(fastest));
    }

    pub fn record_probe_reply(&mut self, voter: Voter, probed_at: Duration) {
        if let Some(Some(path)) = self.paths.get_mut(usize::from(voter.number)) {
            path.probed_at = probed_at;
        }
    }

    /// Returns the delay that three quarters of the latest frames have had, and at least `min_count` of them.
    pub fn compute_delay(&self, now: Duration, min_count: usize) -> Duration {
        let recent = self.paths.iter().flatten().filter(|path| now < path.received_at + SAMPLE_LIFETIME);
        let mut delays = Vec::from_iter(recent.map(|path| Duration::from_millis(path.delay_ms.into())));
        let rank = delays.len().checked_sub(min_count.max(1)).map(|rank| rank.min(delays.len() / 4));
        rank.map_or(Duration::ZERO, |rank| *delays.select_nth_unstable(rank).1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_is_that_of_most_voters_whatever_their_clocks() {
        for (late_count, expected_ms) in [(5, 0), (8, 393)] {
            let mut delays = TransitDelays::default();
            for number in 0..10 {
                let (voter, clock_ms) = (Voter { number, ..Voter::default() }, 7200 * number);
                delays.record_frame(Duration::from_millis(50), voter, 1, clock_ms);
                let sent_at_ms = clock_ms.wrapping_add(if number < late_count { 1000 } else { 1400 });
                delays.record_frame(Duration::from_millis(1450), voter, 1, sent_at_ms);
            }
            assert_eq!(delays.compute_delay(Duration::from_millis(1450), 3).as_millis(), expected_ms);
        }
    }

    #[test]
    fn probe_reply_removes_a_clock_step_and_keeps_a_real_delay() {
        let voter = Voter::default();
        for (step_ms, round_trip_ms, expected_ms) in [(1000, 50, 0), (25_000, 50, 0), (1000, 1050, 990)] {
            let (mut delays, now) = (TransitDelays::default(), Duration::from_millis(1000 + step_ms));
            delays.record_frame(Duration::ZERO, voter, 1, 0);
            delays.record_probe_reply(voter, now - Duration::from_millis(round_trip_ms));
            delays.record_frame(now, voter, 1, 1000);
            assert_eq!(delays.compute_delay(now, 1).as_millis(), expected_ms);
        }
    }
}
