//! The congestion window and pacing of one session. It ignores random loss and shrinks under heavy loss.

use std::time::Duration;

pub const MIN_WINDOW: usize = 32 << 10;
pub const INITIAL_WINDOW: usize = 512 << 10;
pub const MAX_WINDOW: usize = 4 << 20;
/// A round has heavy loss if it loses at least this many datagrams and more than `1 / HEAVY_LOSS_DIVISOR` of all.
const HEAVY_LOSS_COUNT: u32 = 4;
const HEAVY_LOSS_DIVISOR: u32 = 8;
const MIN_ROUND_DURATION: Duration = Duration::from_millis(10);

/// Pacing allows a burst of this duration, and of at least this many bytes.
const BURST_SECONDS: f64 = 0.01;
const MIN_BURST_BYTES: usize = 128 << 10;
/// The pacing rate. Without it, a long path's whole window would arrive at a slow link's queue at once.
const WINDOWS_PER_ROUND_TRIP: f64 = 1.5;

pub struct Window {
    size: usize,
    is_slow_start: bool,
    round: Round,
    /// Sent bytes that the pacing rate had not covered at `backlog_time`, plus those sent since.
    backlog_bytes: usize,
    backlog_time: Duration,
    /// Set while pacing holds new datagrams back.
    pub resume_time: Option<Duration>,
}

/// What the reports of about one round trip covered.
#[derive(Default)]
struct Round {
    end: Duration,
    reported_count: u32,
    lost_count: u32,
    max_in_flight: usize,
}

/// What one report covered for the first time.
pub struct Feedback {
    pub reported_count: u32,
    pub reported_bytes: usize,
    pub lost_count: u32,
    /// Bytes in flight before the report.
    pub in_flight: usize,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            size: INITIAL_WINDOW,
            is_slow_start: true,
            round: Round::default(),
            backlog_bytes: 0,
            backlog_time: Duration::ZERO,
            resume_time: None,
        }
    }
}

impl Window {
    pub fn size(&self) -> usize {
        self.size
    }

    pub fn handle_feedback(&mut self, now: Duration, round_trip_time: Duration, feedback: &Feedback) {
        let round = &mut self.round;
        round.reported_count += feedback.reported_count;
        round.lost_count += feedback.lost_count;
        round.max_in_flight = round.max_in_flight.max(feedback.in_flight);
        let has_heavy_loss =
            round.lost_count >= HEAVY_LOSS_COUNT && round.lost_count > round.reported_count / HEAVY_LOSS_DIVISOR;
        if !has_heavy_loss && feedback.in_flight >= self.size / 2 {
            self.size = MAX_WINDOW.min(self.size + feedback.reported_bytes / if self.is_slow_start { 1 } else { 8 });
        }
        if now >= round.end {
            if has_heavy_loss {
                self.size = MIN_WINDOW.max(round.max_in_flight.clamp(self.size / 2, self.size) * 2 / 3);
                self.is_slow_start = false;
            }
            *round = Round { end: now + round_trip_time.max(MIN_ROUND_DURATION), ..Round::default() };
        }
        self.pace_bytes(now, round_trip_time, 0);
    }

    /// Charges `byte_count` sent bytes, and computes `resume_time` at the current rate.
    pub fn pace_bytes(&mut self, now: Duration, round_trip_time: Duration, byte_count: usize) {
        let bytes_per_second = WINDOWS_PER_ROUND_TRIP * self.size as f64 / round_trip_time.as_secs_f64().max(1e-6);
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.backlog_time, now));
        self.backlog_bytes =
            self.backlog_bytes.saturating_sub((elapsed.as_secs_f64() * bytes_per_second) as usize) + byte_count;
        let burst_bytes = MIN_BURST_BYTES.max((BURST_SECONDS * bytes_per_second) as usize);
        // Sending resumes with credit for half a burst, which keeps segmented sends large.
        self.resume_time = (self.backlog_bytes > burst_bytes)
            .then(|| now + Duration::from_secs_f64((self.backlog_bytes - burst_bytes / 2) as f64 / bytes_per_second));
    }

    /// Called when a datagram expires that no report has covered.
    pub fn handle_timeout(&mut self) {
        *self = Self { size: MIN_WINDOW, ..Self::default() };
    }
}
