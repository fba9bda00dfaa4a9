//! The rules that keep a loaded node from adding repair traffic.

use std::time::Duration;

use super::test_support::{create_key, create_reference, create_time, poll_engine, start_engine};
use super::{Engine, Protocol, Settings};
use crate::message::Draft;
use crate::storage::Recovered;
use crate::types::{Class, MemberId};
use crate::wire::Packet;

const MEMBER_COUNT: u8 = 20;

fn start_with_vote_interval(interval_ms: u64) -> Engine {
    let settings = Settings { vote_interval: Some(Duration::from_millis(interval_ms)), ..Settings::default() };
    start_engine(MEMBER_COUNT, settings, Recovered::default())
}

/// Returns the shortest time in 30 s between two probes of most of the sample, with or without a salt.
fn measure_probe_interval_ms(mut engine: Engine, has_salt: bool, prepare_poll: impl Fn(&mut Engine, u64)) -> u64 {
    let is_broadcast = |&at_ms: &u64| {
        prepare_poll(&mut engine, at_ms);
        let packets =
            poll_engine(&mut engine, at_ms).transmits.into_iter().map(|transmit| Packet::decode(&transmit.bytes));
        let probes =
            packets.filter(|packet| matches!(packet, Some(Packet::Probe(probe)) if probe.salt.is_some() == has_salt));
        probes.count() > usize::from(MEMBER_COUNT / 2)
    };
    // The first 3 s have the probes of the start and of the check for a partition.
    let times_ms: Vec<_> = (0..30_000).step_by(250).filter(is_broadcast).filter(|&at_ms| at_ms > 3000).collect();
    times_ms.windows(2).map(|pair| pair[1] - pair[0]).min().unwrap()
}

#[test]
fn arrivals_mark_the_network_as_busy_before_any_vote() {
    let (mut engine, mut prev) = (start_engine(4, Settings::default(), Recovered::default()), None);
    poll_engine(&mut engine, 0);
    for (indexes, at_ms, expected) in [(0..8, 100, false), (8..64, 200, true)] {
        for index in indexes {
            let slot = create_reference(1, 1, index).slot;
            let draft = Draft { federation: engine.roster.federation, slot, prev, ..Draft::default() };
            let message = draft.sign(&create_key(1)).unwrap();
            prev = Some(message.header().reference());
            engine.handle_packet(create_time(at_ms), slot.sender, Class::Push, message.bytes().clone());
        }
        poll_engine(&mut engine, at_ms);
        assert_eq!((engine.liveness.is_network_busy, engine.liveness.sent_frame_count), (expected, 0));
    }
}

#[test]
fn round_retries_are_two_long_vote_intervals_apart() {
    for (vote_interval_ms, expected_ms) in [(100, 500), (2000, 4000)] {
        // All members are responsive, and none answers the round.
        let record_packets =
            |engine: &mut Engine, _| (1..MEMBER_COUNT).for_each(|index| engine.record_packet(MemberId(index.into())));
        assert_eq!(
            measure_probe_interval_ms(start_with_vote_interval(vote_interval_ms), true, record_packets),
            expected_ms
        );
    }
}

#[test]
fn probes_of_unresponsive_voters_are_two_long_vote_intervals_apart() {
    for (vote_interval_ms, expected_ms) in [(100, 1000), (2000, 4000)] {
        // Another member returns every second.
        let record_return =
            |engine: &mut Engine, at_ms| engine.record_packet(engine.voters[at_ms as usize / 1000 % 10]);
        assert_eq!(
            measure_probe_interval_ms(start_with_vote_interval(vote_interval_ms), false, record_return),
            expected_ms
        );
    }
}

#[test]
fn delay_within_two_long_vote_intervals_is_not_a_pause() {
    for (vote_interval_ms, delay_ms, expected_round_count) in [(100, 3000, 2), (2000, 3000, 1), (2000, 5000, 2)] {
        let mut engine = start_with_vote_interval(vote_interval_ms);
        poll_engine(&mut engine, delay_ms);
        assert_eq!(engine.counters.sync_rounds, expected_round_count);
    }
}

#[test]
fn queued_uplink_at_most_doubles_the_vote_interval() {
    let mut engine = start_engine(MEMBER_COUNT, Settings::default(), Recovered::default());
    let base_interval = engine.vote_interval();
    let extensions = [40, 60, 1000].map(|delay_ms| {
        engine.overload.uplink_delay = Duration::from_millis(delay_ms);
        engine.vote_interval() - base_interval
    });
    assert_eq!(extensions, [Duration::ZERO, Duration::from_millis(20), base_interval]);
}
