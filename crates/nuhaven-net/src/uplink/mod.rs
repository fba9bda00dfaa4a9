//! Finds the rate of an uplink that is slower than its setting. See `journal/uplink-rate.md`.
//!
//! A *train* is padding between two timing requests to each of a few random peers, the *witnesses*. It is sent at once, so
//! the time between the arrivals of the two requests, its *spread*, is the time that the uplink needed for it. The lowest
//! spread counts, so one honest witness with a fast path refutes all slow and lying ones.

mod sessions;
#[cfg(test)]
mod tests;

use std::time::Duration;

use nuhaven_proto::types::MemberId;

pub use self::sessions::PeerSessions;
use crate::Config;
use crate::wire::{Timestamp, TimingMark, TimingRequest, TimingResponse};

const MAX_WITNESS_COUNT: usize = 12;
/// The witnesses that must agree on a queue or a long spread. A small roster needs a majority of the other members.
const MAX_QUORUM: usize = 8;
/// A witness is replaced after this many unanswered rounds.
const MAX_UNANSWERED_COUNT: u32 = 64;

/// A round of timing requests follows the last one after this time and this many bytes.
const ROUND_INTERVAL: Duration = Duration::from_millis(500);
pub const ROUND_BYTES: usize = 16 << 10;
/// A witness confirms a queue when consecutive requests are this much later than its earliest one.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(400);
/// One late request may be due to a pause of this process between its clock reading and its send.
const MIN_LATE_COUNT: u32 = 2;

/// A train's size aims at this spread, which bounds the delay that it adds.
const TARGET_SPREAD: Duration = Duration::from_millis(250);
/// A shorter spread is too close to a path's jitter, so a larger train follows.
const MIN_SPREAD: Duration = Duration::from_millis(150);
/// Shorter spreads count as this one, which limits the growth from one train to the next.
const RESOLUTION: Duration = Duration::from_millis(8);
/// Takes `TARGET_SPREAD` at the lowest rate.
const MIN_TRAIN_SIZE: usize = Config::MIN_UPLINK_BYTES_PER_SECOND as usize / 4;
/// The limit without evidence of a queue. It measures rates up to 1.7 Mbit/s.
const MAX_FIRST_TRAIN_SIZE: usize = 32 << 10;
/// Measures rates up to 28 Mbit/s. A faster link sends a session's initial window in less than `MIN_SPREAD`.
const MAX_TRAIN_SIZE: usize = 512 << 10;
/// Covers `ROUND_BYTES` and a train at the lowest rate, and a satellite's round trip.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
/// Limits how much a reported queue extends `RESPONSE_TIMEOUT`.
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(30);

/// The pacing rate as a share of the measured one. The rest covers jitter.
const PACING_SHARE: f64 = 0.9;
/// A rate that holds packets back is measured again at intervals within this range, which double while it is confirmed.
const MIN_MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);
const MAX_MEASUREMENT_INTERVAL: Duration = Duration::from_secs(16);

/// What the estimator needs from the endpoint.
pub trait WitnessSessions {
    fn count_other_members(&self) -> usize;

    /// Returns up to `MAX_WITNESS_COUNT` random peers with a working session.
    fn draw_witnesses(&mut self) -> Vec<MemberId>;

    fn send_timing_request(&mut self, peer: MemberId, mark: TimingMark);

    fn send_padding(&mut self, peer: MemberId, byte_count: usize);

    /// The total size of all datagrams so far.
    fn get_wire_bytes(&self) -> u64;
}

pub struct UplinkEstimator {
    configured_rate: u64,
    /// Set while the uplink is slower than `configured_rate`.
    pub reduced_rate: Option<u64>,
    /// A process that lacks CPU delays its own requests by up to this time, which says nothing about its uplink.
    pub send_margin: Duration,
    phase: Phase,
    /// Repaired packets wait, so that the uplink's queue drains and drops no part of a train.
    pub is_pausing: bool,
    /// False until a measurement has had a result.
    has_result: bool,
    /// The delay of the queue that caused this measurement. Other hosts' traffic may maintain it.
    queue_delay: Duration,
    witnesses: Vec<Witness>,
    quorum: usize,
    /// The last train. Later responses to it still raise `reduced_rate`.
    train: Train,
    next_round_time: Duration,
    last_round_bytes: u64,
    next_measurement_time: Duration,
    measurement_interval: Duration,
}

#[derive(Clone, Copy)]
enum Phase {
    Monitoring,
    /// Waits for a response to a request from `start_time` on. That repeats while the queue that it has passed shrinks.
    Draining {
        start_time: Timestamp,
        last_delay: Duration,
        deadline: Duration,
    },
    TrainDue {
        size: usize,
        max_size: usize,
    },
    AwaitingTrain {
        deadline: Duration,
    },
}

#[derive(Clone, Copy, Default)]
struct Train {
    send_time: Timestamp,
    /// The bytes from a witness's first request to its second.
    wire_size: usize,
    /// The padding, and its limit in this measurement.
    size: usize,
    max_size: usize,
}

#[derive(Default)]
struct Witness {
    id: MemberId,
    /// The lowest one-way delay, which includes the offset between the two clocks.
    base_delay: Option<Timestamp>,
    queue_delay: Duration,
    late_count: u32,
    unanswered_count: u32,
    train_start: Option<Timestamp>,
    train_end: Option<Timestamp>,
}

impl UplinkEstimator {
    pub fn new(configured_rate: u64) -> Self {
        Self {
            configured_rate,
            reduced_rate: None,
            send_margin: Duration::ZERO,
            phase: Phase::Monitoring,
            is_pausing: false,
            has_result: false,
            queue_delay: Duration::ZERO,
            witnesses: Vec::new(),
            quorum: MAX_QUORUM,
            train: Train::default(),
            next_round_time: Duration::ZERO,
            last_round_bytes: 0,
            next_measurement_time: Duration::ZERO,
            measurement_interval: MIN_MEASUREMENT_INTERVAL,
        }
    }

    pub fn get_pacing_rate(&self) -> u64 {
        self.reduced_rate.unwrap_or(self.configured_rate)
    }

    /// Returns whether trains, reports and handshakes count toward the pacing rate. On a measured link they would keep a
    /// queue from draining. A pause makes room for them.
    pub fn paces_all_bytes(&self) -> bool {
        self.reduced_rate.is_some() && !self.is_pausing
    }

    /// Returns whether a queue has caused the present measurement.
    pub fn has_confirmed_queue(&self) -> bool {
        !self.queue_delay.is_zero()
    }

    pub fn is_before_first_round(&self) -> bool {
        self.last_round_bytes == 0
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        match self.phase {
            Phase::Monitoring => None,
            Phase::Draining { deadline, .. } => Some(deadline.min(self.next_round_time)),
            Phase::TrainDue { .. } => Some(Duration::ZERO),
            Phase::AwaitingTrain { deadline } => Some(deadline),
        }
    }

    /// Handles timeouts, and sends what is due. `has_backlog` is true if pacing holds packets back.
    pub fn poll_requests(&mut self, now: Duration, has_backlog: bool, sessions: &mut impl WitnessSessions) {
        match self.phase {
            Phase::Draining { deadline, .. } if now >= deadline => self.finish_measurement(now),
            Phase::AwaitingTrain { deadline } if now >= deadline => {
                // Too few witnesses have responded to lower the rate, unless a quorum has confirmed a queue.
                match self.list_spreads().first() {
                    Some(spread) if self.has_confirmed_queue() => self.reduced_rate = self.compute_rate(*spread),
                    Some(spread) => self.raise_rate(*spread),
                    None => {}
                }
                // No quorum has confirmed the rate, so the interval must not grow.
                self.measurement_interval = MIN_MEASUREMENT_INTERVAL;
                self.finish_measurement(now);
            }
            Phase::Draining { .. } if now >= self.next_round_time => self.send_round(now, sessions),
            Phase::Monitoring
                if now >= self.next_round_time
                    && sessions.get_wire_bytes() - self.last_round_bytes >= ROUND_BYTES as u64 =>
            {
                let is_due = now >= self.next_measurement_time;
                match self.reduced_rate {
                    Some(rate) if is_due && has_backlog => {
                        self.phase = Phase::TrainDue { size: get_train_size(rate), max_size: MAX_TRAIN_SIZE };
                    }
                    None if is_due && !self.has_result => {
                        self.is_pausing = self.is_before_first_round();
                        self.phase = Phase::TrainDue { size: MIN_TRAIN_SIZE, max_size: MAX_FIRST_TRAIN_SIZE };
                    }
                    _ => self.send_round(now, sessions),
                }
            }
            _ => {}
        }
        if let Phase::TrainDue { size, max_size } = self.phase {
            self.send_train(now, size, max_size.min(get_train_size(self.configured_rate)), sessions);
        }
    }

    pub fn handle_response(&mut self, now: Duration, peer: MemberId, response: TimingResponse) {
        let Some(witness) = self.witnesses.iter_mut().find(|witness| witness.id == peer) else { return };
        let TimingResponse { request: TimingRequest { mark, send_time }, arrival_time } = response;
        let delay = arrival_time - send_time;
        let base_delay = *witness.base_delay.insert(witness.base_delay.map_or(delay, |base| base.min(delay)));
        witness.unanswered_count = 0;
        match mark {
            TimingMark::Round => {
                witness.queue_delay = delay.duration_since(base_delay).saturating_sub(self.send_margin);
                let is_late = witness.queue_delay > MAX_QUEUE_DELAY;
                witness.late_count = if is_late { witness.late_count.saturating_add(1) } else { 0 };
                let queue_delay = witness.queue_delay;
                return self.handle_round_response(now, send_time, queue_delay);
            }
            _ if send_time != self.train.send_time => return,
            TimingMark::TrainStart => witness.train_start = Some(arrival_time),
            TimingMark::TrainEnd => witness.train_end = Some(arrival_time),
        }
        self.evaluate_train(now);
    }

    fn handle_round_response(&mut self, now: Duration, send_time: Timestamp, queue_delay: Duration) {
        match self.phase {
            Phase::Monitoring => {
                let late_witnesses = self.witnesses.iter().filter(|witness| witness.late_count >= MIN_LATE_COUNT);
                if late_witnesses.clone().count() >= self.quorum {
                    self.queue_delay =
                        late_witnesses.map(|witness| witness.queue_delay).fold(MAX_DRAIN_DURATION, Ord::min);
                    self.start_draining(now, Duration::MAX);
                    self.witnesses.iter_mut().for_each(|witness| witness.late_count = 0);
                }
            }
            Phase::Draining { start_time, last_delay, .. } if start_time.duration_since(send_time).is_zero() => {
                if queue_delay > MAX_QUEUE_DELAY && queue_delay < last_delay / 4 * 3 {
                    self.start_draining(now, queue_delay);
                } else {
                    self.phase = Phase::TrainDue { size: MIN_TRAIN_SIZE, max_size: MAX_TRAIN_SIZE };
                }
            }
            _ => {}
        }
    }

    fn start_draining(&mut self, now: Duration, last_delay: Duration) {
        tracing::debug!(queue_delay = ?self.queue_delay, ?last_delay, "draining the queue of the uplink");
        // The queue may have grown since it was confirmed.
        let deadline = now + RESPONSE_TIMEOUT + MAX_DRAIN_DURATION.min(self.queue_delay * 4);
        self.phase = Phase::Draining { start_time: Timestamp::from_time(now), last_delay, deadline };
        (self.is_pausing, self.next_round_time) = (true, now);
    }

    /// Returns the spreads of the last train in ascending order.
    fn list_spreads(&self) -> Vec<Duration> {
        let get_spread = |witness: &Witness| Some(witness.train_end?.duration_since(witness.train_start?));
        let mut spreads = Vec::from_iter(self.witnesses.iter().filter_map(get_spread));
        spreads.sort_unstable();
        spreads
    }

    fn evaluate_train(&mut self, now: Duration) {
        let spreads = self.list_spreads();
        let (Train { size, max_size, .. }, is_awaited) =
            (self.train, matches!(self.phase, Phase::AwaitingTrain { .. }));
        // A single witness must not be able to cause a train that fills a slow uplink's queue.
        let short_spread = spreads.get((self.quorum - 1) / 2).filter(|spread| **spread < MIN_SPREAD);
        match short_spread {
            Some(spread) if is_awaited && size < max_size => {
                // Without evidence of a queue, an uplink that is too fast for this train is not worth a second pause.
                self.is_pausing &= *spread > RESOLUTION || self.has_confirmed_queue();
                let factor = TARGET_SPREAD.div_duration_f64(RESOLUTION.max(*spread));
                self.phase = Phase::TrainDue { size: (size as f64 * factor) as usize, max_size };
                // The next train is paid for at the rate that this one has shown.
                let min_rate = (size as f64 * factor / TARGET_SPREAD.as_secs_f64() * PACING_SHARE) as u64;
                self.reduced_rate = self.reduced_rate.map(|rate| rate.max(min_rate.min(self.configured_rate)));
            }
            _ if is_awaited && (short_spread.is_some() || spreads.len() >= self.quorum) => {
                (self.reduced_rate, self.has_result) = (self.compute_rate(spreads[0]), true);
                self.finish_measurement(now);
            }
            _ if matches!(self.phase, Phase::Monitoring) && !spreads.is_empty() => self.raise_rate(spreads[0]),
            _ => {}
        }
    }

    /// Returns the pacing rate, or `None` if `spread` shows no limit below the configured rate.
    fn compute_rate(&self, spread: Duration) -> Option<u64> {
        let spread = spread.saturating_sub(self.send_margin);
        let rate = self.train.wire_size as f64 / spread.as_secs_f64();
        (spread >= MIN_SPREAD / 2 && rate < self.configured_rate as f64)
            .then(|| Config::MIN_UPLINK_BYTES_PER_SECOND.max((rate * PACING_SHARE) as u64))
    }

    fn raise_rate(&mut self, spread: Duration) {
        self.reduced_rate = self.reduced_rate.zip(self.compute_rate(spread)).map(|(old, new)| old.max(new));
    }

    fn finish_measurement(&mut self, now: Duration) {
        tracing::debug!(reduced_rate = self.reduced_rate, spreads = ?self.list_spreads(), "finished a measurement of the uplink");
        if self.is_pausing {
            self.measurement_interval = MIN_MEASUREMENT_INTERVAL;
        }
        (self.phase, self.is_pausing, self.queue_delay) = (Phase::Monitoring, false, Duration::ZERO);
        self.next_measurement_time = now + self.measurement_interval;
        self.measurement_interval = MAX_MEASUREMENT_INTERVAL.min(self.measurement_interval * 2);
    }

    fn send_round(&mut self, now: Duration, sessions: &mut impl WitnessSessions) {
        self.witnesses.retain(|witness| witness.unanswered_count < MAX_UNANSWERED_COUNT);
        self.add_witnesses(sessions);
        if self.witnesses.len() >= self.quorum {
            for witness in &mut self.witnesses {
                witness.unanswered_count += 1;
                sessions.send_timing_request(witness.id, TimingMark::Round);
            }
        }
        (self.next_round_time, self.last_round_bytes) = (now + ROUND_INTERVAL, sessions.get_wire_bytes());
    }

    fn send_train(&mut self, now: Duration, size: usize, max_size: usize, sessions: &mut impl WitnessSessions) {
        self.witnesses.clear();
        self.add_witnesses(sessions);
        if self.witnesses.len() < self.quorum {
            // Witnesses must not preserve a false limit by closing their sessions.
            self.reduced_rate = self.reduced_rate.map(|rate| rate * 2).filter(|rate| *rate < self.configured_rate);
            self.finish_measurement(now);
        } else {
            let (size, start_bytes) = (size.min(max_size), sessions.get_wire_bytes());
            let peers = || self.witnesses.iter().map(|witness| witness.id);
            peers().for_each(|peer| sessions.send_timing_request(peer, TimingMark::TrainStart));
            peers().for_each(|peer| sessions.send_padding(peer, size / self.witnesses.len()));
            let wire_size = (sessions.get_wire_bytes() - start_bytes) as usize;
            peers().for_each(|peer| sessions.send_timing_request(peer, TimingMark::TrainEnd));
            self.train = Train { send_time: Timestamp::from_time(now), wire_size, size, max_size };
            self.phase = Phase::AwaitingTrain { deadline: now + RESPONSE_TIMEOUT + self.queue_delay };
        }
        (self.next_round_time, self.last_round_bytes) = (now + ROUND_INTERVAL, sessions.get_wire_bytes());
    }

    fn add_witnesses(&mut self, sessions: &mut impl WitnessSessions) {
        if self.witnesses.len() < MAX_WITNESS_COUNT {
            self.quorum = MAX_QUORUM.min(sessions.count_other_members() / 2 + 1);
            for id in sessions.draw_witnesses() {
                if self.witnesses.len() < MAX_WITNESS_COUNT && self.witnesses.iter().all(|witness| witness.id != id) {
                    self.witnesses.push(Witness { id, ..Witness::default() });
                }
            }
        }
    }
}

fn get_train_size(bytes_per_second: u64) -> usize {
    (bytes_per_second as f64 * TARGET_SPREAD.as_secs_f64()) as usize
}
