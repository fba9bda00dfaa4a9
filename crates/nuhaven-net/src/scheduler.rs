//! Divides the uplink: a token bucket, weighted fair queuing among lanes, and round robin among peers.

use std::{collections::VecDeque, time::Duration};

use nuhaven_proto::types::MemberId;

use crate::context::Context;
use crate::queue::{LANES, Lane, LaneSet};
use crate::uplink::{ROUND_BYTES, UplinkEstimator};

/// Virtual time per byte, by lane. On a saturated uplink, the lanes get shares of 32 : 32 : 2 : 2 : 2 : 2 : 1. With
/// strict priority, an uplink that is too slow for the votes would carry no message at all.
const LANE_COSTS: [u64; LANES.len()] = [1, 1, 16, 16, 16, 16, 32];
/// The token bucket holds this much transmission time.
const BURST_SECONDS: f64 = 0.02;
/// It holds this much while packets wait, or a busy process that flushes less often would lose part of its uplink.
const SATURATED_BURST_SECONDS: f64 = 0.08;
/// A turn is at most this much transmission time, and at most `MAX_QUANTUM` bytes.
const TURN_SECONDS: f64 = 0.004;
const MAX_QUANTUM: usize = 128 << 10;
/// Bounds the work of one flush.
const MAX_FLUSH_BYTES: f64 = (4 << 20) as f64;
/// While the estimator pauses the sequenced lanes, they send one datagram per interval. A peer that waits for a response
/// would take a longer silence for a failure.
const PAUSED_DATAGRAM_INTERVAL: Duration = Duration::from_secs(1);

pub struct Scheduler {
    /// Peers with something to send, by lane.
    ready_peers: [VecDeque<MemberId>; LANES.len()],
    virtual_times: [u64; LANES.len()],
    /// Virtual time of the lane that had the last turn.
    current_virtual_time: u64,
    bytes_per_second: Option<f64>,
    /// Negative after a turn that exceeded the balance.
    tokens: f64,
    refill_time: Duration,
    /// The bucket holds this much more transmission time, since a process that lacks CPU flushes that much later.
    pub send_margin: Duration,
    /// True if the last flush ran out of tokens. A turn then sends one sequenced lane, and otherwise packs all of them.
    pub is_saturated: bool,
    /// During a pause, the time from which the sequenced lanes may send their next datagram.
    pause_end: Option<Duration>,
    max_quantum: usize,
    /// The bytes of the endpoint's total that [`Self::charge_other_bytes`] has no need to charge.
    accounted_bytes: u64,
}

/// One peer's permission to send.
#[derive(Clone, Copy)]
pub struct Turn {
    pub peer: MemberId,
    /// The lane that is charged.
    pub lane: Lane,
    /// The lanes that may be sent.
    pub lanes: LaneSet,
    pub quantum: usize,
    /// More bytes wait for the uplink than this flush can send.
    pub has_backlog: bool,
    start_wire_bytes: u64,
}

impl Turn {
    pub fn has_budget(&self, context: &Context) -> bool {
        self.get_budget(context) > 0
    }

    pub fn get_budget(&self, context: &Context) -> usize {
        self.quantum.saturating_sub((context.batch.wire_bytes - self.start_wire_bytes) as usize)
    }
}

impl Scheduler {
    pub fn new(bytes_per_second: Option<u64>) -> Self {
        Self {
            ready_peers: Default::default(),
            virtual_times: [0; LANES.len()],
            current_virtual_time: 0,
            bytes_per_second: bytes_per_second.map(|rate| rate as f64),
            tokens: MAX_FLUSH_BYTES,
            refill_time: Duration::ZERO,
            send_margin: Duration::ZERO,
            is_saturated: false,
            pause_end: None,
            max_quantum: MAX_QUANTUM,
            accounted_bytes: 0,
        }
    }

    pub fn apply_estimate(&mut self, now: Duration, estimator: &UplinkEstimator) {
        self.bytes_per_second = Some(estimator.get_pacing_rate() as f64);
        self.pause_end = estimator.is_pausing.then(|| self.pause_end.unwrap_or(now + PAUSED_DATAGRAM_INTERVAL));
        self.max_quantum = if estimator.is_before_first_round() { ROUND_BYTES } else { MAX_QUANTUM };
    }

    pub fn push_peer(&mut self, lane: Lane, peer: MemberId) {
        let index = lane as usize;
        self.virtual_times[index] = self.virtual_times[index].max(self.current_virtual_time);
        self.ready_peers[index].push_back(peer);
    }

    /// Called at the start of each flush.
    pub fn refill_tokens(&mut self, now: Duration) {
        self.is_saturated = self.tokens <= 0.0;
        if !self.is_saturated {
            // No lane has waited, so the turns start in the order of priority.
            self.virtual_times = [self.current_virtual_time; LANES.len()];
        }
        let elapsed = now.saturating_sub(self.refill_time).as_secs_f64();
        let burst_seconds = if self.is_saturated { SATURATED_BURST_SECONDS } else { BURST_SECONDS };
        let burst_seconds = burst_seconds + self.send_margin.as_secs_f64();
        let refill = |rate: f64| (self.tokens + elapsed * rate).min(burst_seconds * rate);
        self.tokens = self.bytes_per_second.map_or(f64::INFINITY, refill).min(MAX_FLUSH_BYTES);
        self.refill_time = now;
    }

    pub fn start_turn(&mut self, context: &Context) -> Option<Turn> {
        let is_paused = self.pause_end.is_some_and(|time| context.now < time);
        let ready_lanes = self.iter_ready_lanes(if is_paused { LaneSet::UNSEQUENCED } else { LaneSet::ALL });
        let lane = ready_lanes.min_by_key(|lane| self.virtual_times[*lane as usize]).filter(|_| self.has_tokens())?;
        self.current_virtual_time = self.virtual_times[lane as usize];
        let mut quantum =
            self.bytes_per_second.map_or(MAX_QUANTUM, |rate| self.max_quantum.min((rate * TURN_SECONDS) as usize));
        if let Some(pause_end) = self.pause_end.as_mut().filter(|_| LaneSet::SEQUENCED.contains(lane)) {
            (*pause_end, quantum) = (context.now + PAUSED_DATAGRAM_INTERVAL, 1);
        }
        Some(Turn {
            peer: self.ready_peers[lane as usize].pop_front()?,
            lane,
            lanes: match lane {
                Lane::Vote | Lane::SmallControl => LaneSet::UNSEQUENCED,
                _ if self.is_saturated => LaneSet::default().with(lane),
                _ => LaneSet::SEQUENCED,
            },
            quantum,
            has_backlog: context.uplink_backlog as f64 > self.tokens,
            start_wire_bytes: context.batch.wire_bytes,
        })
    }

    pub fn finish_turn(&mut self, context: &Context, turn: Turn) {
        self.charge_bytes(turn.lane, context.batch.wire_bytes - turn.start_wire_bytes);
    }

    pub fn has_tokens(&self) -> bool {
        self.tokens > 0.0
    }

    /// Accounts for the bytes that were sent outside the lanes since the last call. They take tokens if they `are_paced`.
    pub fn charge_other_bytes(&mut self, context: &Context, are_paced: bool) {
        let byte_count =
            context.batch.wire_bytes - std::mem::replace(&mut self.accounted_bytes, context.batch.wire_bytes);
        self.tokens -= if are_paced { byte_count as f64 } else { 0.0 };
    }

    pub fn charge_bytes(&mut self, lane: Lane, byte_count: u64) {
        self.tokens -= byte_count as f64;
        self.accounted_bytes += byte_count;
        self.virtual_times[lane as usize] += byte_count * LANE_COSTS[lane as usize];
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        let is_waiting_for_pause = self.iter_ready_lanes(LaneSet::UNSEQUENCED).next().is_none();
        let pause_end = self.pause_end.filter(|_| is_waiting_for_pause).unwrap_or_default();
        self.iter_ready_lanes(LaneSet::ALL).next().map(|_| self.get_token_time().max(pause_end))
    }

    /// The time from which a flush has tokens.
    pub fn get_token_time(&self) -> Duration {
        let delay = match self.bytes_per_second {
            Some(rate) if self.tokens <= 0.0 => Duration::from_secs_f64(TURN_SECONDS / 2.0 - self.tokens / rate),
            _ => Duration::ZERO,
        };
        self.refill_time + delay
    }

    fn iter_ready_lanes(&self, lanes: LaneSet) -> impl Iterator<Item = Lane> {
        lanes.iter().filter(|lane| !self.ready_peers[*lane as usize].is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_flush_keeps_its_credit_within_the_send_margin() {
        let credits = [0, 1].map(|margin_seconds| {
            let mut scheduler = Scheduler::new(Some(1_000_000));
            (scheduler.tokens, scheduler.send_margin) = (0.0, Duration::from_secs(margin_seconds));
            scheduler.refill_tokens(Duration::from_millis(500));
            scheduler.tokens
        });
        assert_eq!(credits, [80_000.0, 500_000.0]);
    }
}
