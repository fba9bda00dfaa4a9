//! The congestion window and pacing of one session.
//!
//! A loss is congestion if the path has a standing queue or loses a large share of the datagrams. The window then
//! follows Cubic. Other losses are random, and leave it in slow start. See `journal/congestion-control.md`.

use std::time::Duration;

use crate::delay::{DelayEstimator, DelaySample};

/// The unit of Cubic's formulas: the segment of the TCP flows that share the link.
const SEGMENT_SIZE: f64 = 1500.0;
pub const MIN_WINDOW: f64 = 2.0 * SEGMENT_SIZE;
/// Heavy loss without any queue, as on a weak radio link, reduces the window only to this size, while new bytes pay
/// for the retransmissions. Behind a policer, a window that is too large loses more than that.
const MIN_LOSSY_WINDOW: f64 = (32 << 10) as f64;
/// Carries a stripe from its first message on, at a round-trip time of 160 ms, to a receiver that pauses for 500 ms.
pub const INITIAL_WINDOW: usize = 512 << 10;
pub const MAX_WINDOW: usize = 4 << 20;
/// A longer round trip means a satellite or a full queue: the link is slow, and each repair is expensive.
const MAX_TERRESTRIAL_TIME: Duration = Duration::from_millis(330);

/// Loss is heavy if it exceeds this rate, in at least this many separate losses. One lost segmented send is not.
pub const HEAVY_LOSS_RATE: f64 = 0.05;
const HEAVY_LOSS_EVENT_COUNT: f64 = 3.5;
/// Lost datagrams above that rate, so that random loss in a small sample is not heavy.
const HEAVY_LOSS_MARGIN: f64 = 3.0;
/// This many consecutive lost datagrams count as a further event.
const DATAGRAMS_PER_LOSS_EVENT: f64 = 32.0;
/// The weight that earlier counts keep in a new round, so that a window of a few datagrams can have heavy loss too.
const LOSS_DECAY: f64 = 0.75;
/// A queueing delay counts if it exceeds this time and `1 / JITTER_DIVISOR` of the round-trip time.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(5);
const JITTER_DIVISOR: u32 = 12;
/// Slow start resumes after this many round trips without a standing queue or a reduction.
const RECOVERY_ROUND_COUNT: u32 = 8;
const MIN_RECOVERY_DURATION: Duration = Duration::from_secs(1);

/// Cubic's constants (RFC 9438).
const CUBIC_BETA: f64 = 0.7;
const CUBIC_BYTES_PER_SECOND_CUBED: f64 = 0.4 * SEGMENT_SIZE;
const CUBIC_ALPHA: f64 = 0.53;
/// `CUBIC_BETA` applies once in this many round trips. Reductions in between subtract only the lost bytes, so random
/// loss does not drain a link that one session fills.
const BACKOFF_ROUND_COUNT: u32 = 8;
/// The window with the highest additive growth, and that growth per round trip.
const PEAK_GROWTH_WINDOW: f64 = 56.0 * SEGMENT_SIZE;
const PEAK_GROWTH_SEGMENTS: f64 = 12.0;

/// The pacing rate. Without it, a long path's whole window would arrive at a slow link's queue at once.
const WINDOWS_PER_ROUND_TRIP: f64 = 1.5;
const CONGESTED_WINDOWS_PER_ROUND_TRIP: f64 = 1.25;
/// After congestion, pacing allows a burst of two iterations of a busy event loop.
const BURST_SECONDS: f64 = 0.01;
/// Otherwise it also allows a quarter of the window, up to two messages of the largest size.
const MAX_UNPACED_BYTES: f64 = (144 << 10) as f64;

pub struct CongestionWindow {
    size: f64,
    delay: DelayEstimator,
    losses: LossHistory,
    reduction: Option<Reduction>,
    slow_start_time: Duration,
    /// Slow start doubles only the part of the window above this size, at which the path was last congested.
    slow_start_base: f64,
    next_backoff_time: Duration,
    /// The end of the recovery period after the last sample with a queue.
    queue_expiry: Duration,
    /// Sent bytes that the pacing rate had not covered at `backlog_time`, plus those sent since.
    backlog_bytes: f64,
    backlog_time: Duration,
    bytes_per_second: f64,
    burst_bytes: f64,
}

/// What the reports of the last few round trips covered.
#[derive(Default)]
struct LossHistory {
    round_end: Duration,
    reported_count: f64,
    lost_count: f64,
    event_count: f64,
    /// Of the current round only.
    lost_bytes: usize,
}

/// The last reduction of the window.
struct Reduction {
    /// Datagrams below this sequence number were sent before the reduction. Their losses belong to it.
    end_sequence: u32,
    /// The previous window minus those losses. The window follows it down to `min_size`.
    delivered_size: f64,
    min_size: f64,
    /// The inflection point of Cubic's curve.
    plateau_size: f64,
    plateau_time: Duration,
}

/// What one report covered for the first time.
#[derive(Default)]
pub struct Feedback {
    pub first_sequence: u32,
    pub reported_count: u32,
    /// Includes the datagrams that parity has repaired.
    pub lost_count: u32,
    /// The number of runs of consecutive lost datagrams.
    pub lost_run_count: u32,
    pub lost_bytes: usize,
    pub delivered_bytes: usize,
    /// Bytes in flight before the report.
    pub in_flight_bytes: usize,
    /// The sequence number of the next datagram to send.
    pub next_sequence: u32,
    pub delay: Option<DelaySample>,
    /// Retransmissions have spent more credit than new bytes have earned.
    pub is_loss_excessive: bool,
    /// The window is spread over more than a round trip, so it limits the session without being in flight.
    pub is_rate_limited: bool,
}

impl CongestionWindow {
    pub fn new(round_trip_time: Duration) -> Self {
        Self {
            size: INITIAL_WINDOW as f64 * get_burst_scale(round_trip_time),
            delay: DelayEstimator::default(),
            losses: LossHistory::default(),
            reduction: None,
            slow_start_time: Duration::ZERO,
            slow_start_base: 0.0,
            next_backoff_time: Duration::ZERO,
            queue_expiry: Duration::ZERO,
            backlog_bytes: 0.0,
            backlog_time: Duration::ZERO,
            bytes_per_second: 0.0,
            burst_bytes: 0.0,
        }
    }

    pub fn size(&self) -> usize {
        self.size as usize
    }

    /// Returns whether the window was reduced and slow start has not resumed.
    pub fn is_congested(&self) -> bool {
        self.reduction.is_some()
    }

    /// The bytes after which the next report is due. On a full link, rare reports would empty the queue between
    /// them and so hide it.
    pub fn get_report_bytes(&self) -> usize {
        let max_bytes = if self.has_found_limit() { MAX_UNPACED_BYTES } else { f64::INFINITY };
        (self.size / if self.is_congested() { 16.0 } else { 4.0 }).clamp(MIN_WINDOW, max_bytes) as usize
    }

    /// `round_trip_time` is the time over which the window is spread, here and in [`Self::update_pacing`].
    pub fn handle_feedback(&mut self, now: Duration, round_trip_time: Duration, feedback: &Feedback) {
        feedback.delay.into_iter().for_each(|sample| self.delay.insert_sample(now, sample));
        let max_jitter = MIN_QUEUE_DELAY.max(self.delay.base_round_trip_time / JITTER_DIVISOR);
        let queue_delay = if self.is_congested() { self.delay.latest_delay } else { self.delay.standing_delay };
        let has_queue = queue_delay > max_jitter;
        let recovery_time = now + MIN_RECOVERY_DURATION.max(round_trip_time * RECOVERY_ROUND_COUNT);
        if self.delay.latest_delay > max_jitter {
            self.queue_expiry = recovery_time;
        }
        let is_reduced = self.handle_losses(now, round_trip_time, feedback, has_queue);
        if self.is_congested() && (has_queue || is_reduced) {
            self.slow_start_time = recovery_time;
            self.slow_start_base = self.size;
        } else if now >= self.slow_start_time {
            self.reduction = None;
        }
        if (feedback.in_flight_bytes as f64) < self.size / 2.0 && !feedback.is_rate_limited {
            return;
        }
        let growth_per_window = match &self.reduction {
            Some(reduction) if !is_reduced => (reduction.get_cubic_size(now) - self.size).min(self.size / 2.0),
            _ if is_reduced || self.delay.latest_delay > max_jitter => 0.0,
            _ if self.has_found_limit() => self.size - self.slow_start_base,
            // One round trip without a queue undoes `get_burst_scale`.
            _ => self.size.max(INITIAL_WINDOW as f64 - self.size),
        };
        let growth = growth_per_window.max(self.get_min_growth()) * feedback.delivered_bytes as f64 / self.size;
        self.size = (self.size + growth).min(MAX_WINDOW as f64);
    }

    /// Recomputes the pacing rate, and credits the time since the last call.
    pub fn update_pacing(&mut self, now: Duration, round_trip_time: Duration) {
        let gain = if self.has_found_limit() { CONGESTED_WINDOWS_PER_ROUND_TRIP } else { WINDOWS_PER_ROUND_TRIP };
        self.bytes_per_second = gain * self.size / round_trip_time.as_secs_f64().max(1e-6);
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.backlog_time, now));
        self.backlog_bytes = (self.backlog_bytes - elapsed.as_secs_f64() * self.bytes_per_second).max(0.0);
        let unpaced_bytes = if self.is_congested() {
            MIN_WINDOW
        } else {
            MAX_UNPACED_BYTES.min(self.size / 4.0) * get_burst_scale(round_trip_time)
        };
        self.burst_bytes = unpaced_bytes.max(BURST_SECONDS * self.bytes_per_second);
    }

    pub fn charge_bytes(&mut self, byte_count: usize) {
        self.backlog_bytes += byte_count as f64;
    }

    /// The time until which pacing holds datagrams back. It leaves credit for half a burst, which keeps segmented
    /// sends large.
    pub fn get_resume_time(&self) -> Option<Duration> {
        (self.backlog_bytes > self.burst_bytes).then(|| {
            let seconds = (self.backlog_bytes - self.burst_bytes / 2.0) / self.bytes_per_second;
            self.backlog_time + Duration::from_secs_f64(seconds)
        })
    }

    /// Returns whether the path has ever been congested.
    pub fn has_found_limit(&self) -> bool {
        self.slow_start_base > 0.0
    }

    /// The least growth per round trip. It is highest for the windows that remain beside BBR, which ignores loss, and
    /// falls to Cubic's for those that a session reaches beside Cubic.
    fn get_min_growth(&self) -> f64 {
        let ratio = (self.size / PEAK_GROWTH_WINDOW).min(PEAK_GROWTH_WINDOW / self.size);
        SEGMENT_SIZE * CUBIC_ALPHA.max(PEAK_GROWTH_SEGMENTS * ratio * ratio)
    }

    /// Returns whether `feedback` starts or continues a reduction.
    fn handle_losses(
        &mut self,
        now: Duration,
        round_trip_time: Duration,
        feedback: &Feedback,
        has_queue: bool,
    ) -> bool {
        let lost_bytes = if self.reduction.as_ref().is_some_and(|last| feedback.first_sequence < last.end_sequence) {
            feedback.lost_bytes
        } else {
            let has_heavy_loss = self.losses.record_feedback(now, round_trip_time, feedback);
            if feedback.lost_count == 0 || !(has_queue || has_heavy_loss) {
                return false;
            }
            if has_heavy_loss {
                // The part of the window that was not in use says nothing about the path.
                self.size = (feedback.in_flight_bytes as f64).clamp(self.size / 2.0, self.size);
            }
            self.start_reduction(now, round_trip_time, feedback);
            std::mem::take(&mut self.losses).lost_bytes
        };
        if let Some(reduction) = &mut self.reduction {
            reduction.delivered_size -= lost_bytes as f64;
            self.size = self.size.min(reduction.delivered_size).max(reduction.min_size);
        }
        true
    }

    fn start_reduction(&mut self, now: Duration, round_trip_time: Duration, feedback: &Feedback) {
        let previous_size = self.size;
        if now >= self.next_backoff_time {
            self.next_backoff_time = now + round_trip_time * BACKOFF_ROUND_COUNT;
            // A larger reduction than the one that empties the queue would leave the link idle.
            let base_time = self.delay.base_round_trip_time.max(MIN_QUEUE_DELAY);
            self.size *= base_time.div_duration_f64(base_time + self.delay.standing_delay).max(CUBIC_BETA);
        }
        let is_shrinking = self.reduction.as_ref().is_some_and(|last| previous_size < last.plateau_size);
        let plateau_size = previous_size * if is_shrinking { (1.0 + CUBIC_BETA) / 2.0 } else { 1.0 };
        let plateau_seconds = ((plateau_size - previous_size * CUBIC_BETA) / CUBIC_BYTES_PER_SECOND_CUBED).cbrt();
        let is_path_limited = now < self.queue_expiry || feedback.is_loss_excessive;
        let min_window = if is_path_limited { MIN_WINDOW } else { MIN_LOSSY_WINDOW.min(previous_size) };
        self.reduction = Some(Reduction {
            end_sequence: feedback.next_sequence,
            delivered_size: previous_size,
            // One heavy loss may be a paused receiver's full socket buffer. A second one is the path's limit.
            min_size: min_window.max(previous_size / if self.is_congested() { 4.0 } else { 2.0 }),
            plateau_size,
            plateau_time: now + Duration::from_secs_f64(plateau_seconds),
        });
    }
}

impl LossHistory {
    /// Returns whether loss is heavy.
    fn record_feedback(&mut self, now: Duration, round_trip_time: Duration, feedback: &Feedback) -> bool {
        if now >= self.round_end {
            [&mut self.reported_count, &mut self.lost_count, &mut self.event_count]
                .into_iter()
                .for_each(|count| *count *= LOSS_DECAY);
            (self.round_end, self.lost_bytes) = (now + round_trip_time, 0);
        }
        self.reported_count += f64::from(feedback.reported_count);
        self.lost_count += f64::from(feedback.lost_count);
        self.event_count +=
            f64::from(feedback.lost_run_count) + f64::from(feedback.lost_count) / DATAGRAMS_PER_LOSS_EVENT;
        self.lost_bytes += feedback.lost_bytes;
        self.event_count >= HEAVY_LOSS_EVENT_COUNT
            && self.lost_count > self.reported_count * HEAVY_LOSS_RATE + HEAVY_LOSS_MARGIN
    }
}

impl Reduction {
    fn get_cubic_size(&self, now: Duration) -> f64 {
        let seconds = now.as_secs_f64() - self.plateau_time.as_secs_f64();
        self.plateau_size + CUBIC_BYTES_PER_SECOND_CUBED * seconds * seconds * seconds
    }
}

/// The share of `INITIAL_WINDOW` and `MAX_UNPACED_BYTES` that a path gets: a quarter for a geostationary satellite.
fn get_burst_scale(round_trip_time: Duration) -> f64 {
    MAX_TERRESTRIAL_TIME.div_duration_f64(round_trip_time.max(MAX_TERRESTRIAL_TIME)).powi(2)
}
