//! Witnesses that lie about arrival times.

use super::*;

const CONFIGURED_RATE: u64 = 25_000_000;
const REQUEST_SIZE: usize = 60;
const HONEST_ROUND_TRIP_TIME: Duration = Duration::from_millis(100);

/// An uplink with an unlimited queue, and 12 witnesses. The first `liar_count` respond sooner than the others.
struct Fixture {
    now: Duration,
    uplink_rate: f64,
    idle_time: Duration,
    wire_bytes: u64,
    liar_count: usize,
    /// The arrival time that a liar reports.
    invent_arrival_time: fn(TimingRequest) -> Timestamp,
    responses: Vec<(Duration, MemberId, TimingResponse)>,
}

impl Fixture {
    fn new(uplink_rate: f64, liar_count: usize, invent_arrival_time: fn(TimingRequest) -> Timestamp) -> Self {
        let (now, idle_time) = Default::default();
        Self { now, uplink_rate, idle_time, wire_bytes: 0, liar_count, invent_arrival_time, responses: Vec::new() }
    }

    /// Offers `offered_rate` for 60 s. Returns the milliseconds with a reduced rate and with a pause, and the longest queue.
    fn run_load(&mut self, offered_rate: u64) -> (usize, usize, Duration) {
        let mut estimator = UplinkEstimator::new(CONFIGURED_RATE);
        let (mut reduced_millis, mut paused_millis, mut max_queue_delay) = (0, 0, Duration::ZERO);
        for _ in 0..60_000 {
            self.now += Duration::from_millis(1);
            for (_, peer, response) in self.responses.extract_if(.., |(time, ..)| *time <= self.now) {
                estimator.handle_response(self.now, peer, response);
            }
            if !estimator.is_pausing {
                self.send_padding(MemberId(0), offered_rate.min(estimator.get_pacing_rate()) as usize / 1000);
            }
            estimator.poll_requests(self.now, offered_rate > estimator.get_pacing_rate(), self);
            reduced_millis += usize::from(estimator.reduced_rate.is_some());
            paused_millis += usize::from(estimator.is_pausing);
            max_queue_delay = max_queue_delay.max(self.idle_time.saturating_sub(self.now));
        }
        (reduced_millis, paused_millis, max_queue_delay)
    }
}

impl WitnessSessions for Fixture {
    fn count_other_members(&self) -> usize {
        100
    }

    fn draw_witnesses(&mut self) -> Vec<MemberId> {
        (0..MAX_WITNESS_COUNT as u16).map(MemberId).collect()
    }

    fn send_timing_request(&mut self, peer: MemberId, mark: TimingMark) {
        self.send_padding(peer, REQUEST_SIZE);
        let request = TimingRequest { mark, send_time: Timestamp::from_time(self.now) };
        let (time, arrival_time) = if peer.index() < self.liar_count {
            (self.idle_time, (self.invent_arrival_time)(request))
        } else {
            (self.idle_time + HONEST_ROUND_TRIP_TIME, Timestamp::from_time(self.idle_time))
        };
        self.responses.push((time, peer, TimingResponse { request, arrival_time }));
    }

    fn send_padding(&mut self, _: MemberId, byte_count: usize) {
        self.idle_time = self.idle_time.max(self.now) + Duration::from_secs_f64(byte_count as f64 / self.uplink_rate);
        self.wire_bytes += byte_count as u64;
    }

    fn get_wire_bytes(&self) -> u64 {
        self.wire_bytes
    }
}

/// Claims a queue that grows by 1 s per second, and a spread of 10 s.
fn invent_slow_arrival(request: TimingRequest) -> Timestamp {
    Timestamp(request.send_time.0 * 2 + if matches!(request.mark, TimingMark::TrainEnd) { 10_000_000 } else { 0 })
}

#[test]
fn liars_below_the_quorum_neither_reduce_the_rate_nor_repeat_the_first_pause() {
    for liar_count in 0..MAX_QUORUM {
        let (reduced_millis, paused_millis, _) =
            Fixture::new(25e6, liar_count, invent_slow_arrival).run_load(1_000_000);
        assert_eq!(reduced_millis, 0, "liar_count {liar_count}");
        assert!(paused_millis <= 210, "liar_count {liar_count}: paused_millis {paused_millis}");
    }
}

#[test]
fn one_honest_witness_ends_a_false_limit_with_its_response() {
    let fixture = &mut Fixture::new(25e6, MAX_WITNESS_COUNT - 1, invent_slow_arrival);
    let (mut estimator, start_bytes) = (UplinkEstimator::new(CONFIGURED_RATE), ROUND_BYTES as u64);
    fixture.wire_bytes = start_bytes;
    estimator.poll_requests(fixture.now, false, fixture);
    for (time, peer, response) in fixture.responses.extract_if(.., |(_, peer, _)| peer.index() < fixture.liar_count) {
        estimator.handle_response(time, peer, response);
    }
    assert!(estimator.reduced_rate.is_some(), "precondition: the liars form a quorum");
    fixture.responses.drain(..).for_each(|(time, peer, response)| estimator.handle_response(time, peer, response));
    assert_eq!(estimator.reduced_rate, None);
}

#[test]
fn liars_that_claim_a_fast_uplink_cause_no_large_train() {
    let (_, _, max_queue_delay) = Fixture::new(10_000.0, 3, |request| request.send_time).run_load(5000);
    assert!(max_queue_delay < Duration::from_millis(500), "max_queue_delay {max_queue_delay:?}");
}

#[test]
fn train_that_a_starved_process_sends_late_does_not_reduce_the_rate() {
    let delay_train_end = |request: TimingRequest| {
        Timestamp(request.send_time.0 + if matches!(request.mark, TimingMark::TrainEnd) { 300_000 } else { 0 })
    };
    for (send_margin, is_reduced) in [(Duration::ZERO, true), (Duration::from_millis(300), false)] {
        let fixture = &mut Fixture::new(25e6, MAX_WITNESS_COUNT, delay_train_end);
        let mut estimator = UplinkEstimator { send_margin, ..UplinkEstimator::new(CONFIGURED_RATE) };
        fixture.wire_bytes = ROUND_BYTES as u64;
        estimator.poll_requests(fixture.now, false, fixture);
        fixture.responses.drain(..).for_each(|(time, peer, response)| estimator.handle_response(time, peer, response));
        assert_eq!(estimator.reduced_rate.is_some(), is_reduced);
    }
}

const SLOW_RATE: u64 = 28_000;
const TOTALITY_TIME: Duration = Duration::from_secs(5);

/// Fills an uplink that has `SLOW_RATE` until `recovery_time`, and loses all responses until then if `has_loss` is set.
/// Returns how long the rate stays reduced after `recovery_time`.
fn measure_recovery_delay(recovery_time: Duration, has_loss: bool) -> Duration {
    let fixture = &mut Fixture::new(SLOW_RATE as f64, 0, invent_slow_arrival);
    let mut estimator =
        UplinkEstimator { reduced_rate: Some(SLOW_RATE * 9 / 10), ..UplinkEstimator::new(CONFIGURED_RATE) };
    while let Some(rate) = estimator.reduced_rate {
        fixture.now += Duration::from_millis(1);
        assert!(fixture.now < recovery_time + Duration::from_secs(60), "the rate stays reduced");
        if fixture.now >= recovery_time {
            fixture.uplink_rate = CONFIGURED_RATE as f64;
        } else if has_loss {
            fixture.responses.clear();
        }
        for (_, peer, response) in fixture.responses.extract_if(.., |(time, ..)| *time <= fixture.now) {
            estimator.handle_response(fixture.now, peer, response);
        }
        if fixture.idle_time <= fixture.now {
            fixture.send_padding(MemberId(0), rate as usize / 1000);
        }
        estimator.poll_requests(fixture.now, true, fixture);
    }
    fixture.now.checked_sub(recovery_time).expect("the rate is reduced until `recovery_time`")
}

fn find_max_recovery_delay(has_loss: bool) -> Duration {
    (1..=40).map(|seconds| measure_recovery_delay(Duration::from_secs(seconds), has_loss)).max().unwrap()
}

#[test]
fn unanswered_trains_do_not_postpone_the_end_of_a_reduced_rate() {
    let max_delay = find_max_recovery_delay(true);
    assert!(max_delay < TOTALITY_TIME, "max_delay {max_delay:?}");
}

#[test]
#[should_panic(expected = "known issue X7")]
fn known_issue_x7_confirmed_rate_outlasts_the_slow_uplink() {
    let max_delay = find_max_recovery_delay(false);
    assert!(max_delay < TOTALITY_TIME, "known issue X7: max_delay {max_delay:?}");
}
