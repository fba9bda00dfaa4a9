//! Links that reorder datagrams, limit the packet rate or have a long queue. Node 0 receives from all others.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use nuhaven_net::Config;
use nuhaven_proto::engine::Settings;
use nuhaven_proto::types::Class;

use crate::network::{Bottleneck, Network, get_address};

const LARGE_SIZE: usize = 60_000;
const TIMEOUT_MILLIS: u64 = 120_000;

struct ScheduledPacket {
    send_millis: u64,
    sender: usize,
    class: Class,
    size: usize,
}

fn get_default_uplink_mbit() -> f64 {
    Settings::default().uplink_bytes_per_second as f64 / 125_000.0
}

/// Returns a connected network without random loss, with a one-way delay of `delay_millis` plus up to `jitter_millis`.
fn create_network(sender_count: usize, uplink_mbit: f64, delay_millis: u64, jitter_millis: u64) -> Network {
    let config = Config { uplink_bytes_per_second: Some((uplink_mbit * 125_000.0) as u64), ..Config::default() };
    let mut network = Network::new(sender_count + 1, config, 0);
    network.lock_medium().one_way_delay = Duration::from_millis(delay_millis);
    network.lock_medium().jitter = Duration::from_millis(jitter_millis);
    (1..=sender_count).for_each(|sender| drop(network.send_packet(sender, 0, Class::Control, 100)));
    network.run_for(4000);
    assert_eq!(network.delivered.drain(..).count(), sender_count, "precondition: every sender has a session");
    network
}

/// Sends `schedule`, which is sorted by time, and calls `run_step` every millisecond. Returns the sorted latencies in
/// milliseconds of the packets of `measured_class`. A packet that never arrives counts as `TIMEOUT_MILLIS`.
fn measure_latencies(
    network: &mut Network,
    schedule: impl Iterator<Item = ScheduledPacket>,
    measured_class: Class,
    mut run_step: impl FnMut(),
) -> Vec<u64> {
    let (mut schedule, mut send_times, mut latencies) = (schedule.peekable(), HashMap::new(), Vec::new());
    for millis in 0..TIMEOUT_MILLIS {
        while let Some(packet) = schedule.next_if(|packet| packet.send_millis <= millis) {
            send_times.insert(network.send_packet(packet.sender, 0, packet.class, packet.size), millis);
        }
        run_step();
        network.run_for(1);
        for packet in network.delivered.drain(..) {
            let send_millis = send_times.remove(&packet).unwrap();
            latencies.extend((packet.2 == measured_class).then_some(millis - send_millis));
        }
        if schedule.peek().is_none() && send_times.is_empty() {
            break;
        }
    }
    latencies.extend(send_times.keys().filter(|packet| packet.2 == measured_class).map(|_| TIMEOUT_MILLIS));
    latencies.sort_unstable();
    let p50_millis = latencies[latencies.len() / 2];
    println!("p50_millis {p50_millis}, undelivered_count {}", send_times.len());
    latencies
}

fn get_p99(sorted_latencies: &[u64]) -> u64 {
    sorted_latencies[sorted_latencies.len() * 99 / 100]
}

fn get_drop_count(network: &Network) -> usize {
    network.lock_medium().bottleneck.as_ref().unwrap().drop_count
}

/// Sends 2 Mbit/s over a lossless link of 20 Mbit/s for 20 s. Returns the p99 latency in milliseconds.
fn measure_p99_with_jitter(delay_millis: u64, jitter_millis: u64) -> u64 {
    let mut network = create_network(1, get_default_uplink_mbit(), delay_millis, jitter_millis);
    network.lock_medium().bottleneck = Some(Bottleneck::new(20.0, 100));
    let schedule = (0..1250).map(|index| {
        let size = if index % 20 == 0 { LARGE_SIZE } else { 1000 };
        ScheduledPacket { send_millis: 16 * index, sender: 1, class: Class::Push, size }
    });
    let p99_millis = get_p99(&measure_latencies(&mut network, schedule, Class::Push, || {}));
    println!("jitter_millis {jitter_millis}: p99_millis {p99_millis}, {:?}", network.get_counters(1));
    assert_eq!(get_drop_count(&network), 0, "precondition: the link is lossless");
    p99_millis
}

#[test]
fn tenth_of_the_capacity_has_a_p99_below_two_seconds_at_a_constant_delay() {
    assert!(measure_p99_with_jitter(80, 0) < 2000);
}

#[test]
fn tenth_of_the_capacity_has_a_p99_below_two_seconds_despite_reordering() {
    let p99_millis = measure_p99_with_jitter(20, 60);
    assert!(p99_millis < 2000, "p99_millis {p99_millis}");
}

/// Sends 4.8 MB from six peers, which takes 3.4 s at 1,000 datagrams/s. Returns the duration in milliseconds.
fn measure_catch_up(network: &mut Network, run_step: impl FnMut()) -> u64 {
    let create_packet =
        |index: usize| ScheduledPacket { send_millis: 0, sender: 1 + index % 6, class: Class::Pull, size: LARGE_SIZE };
    let millis = measure_latencies(network, (0..80).map(create_packet), Class::Pull, run_step).pop().unwrap();
    let sent_count: u64 = (1..=6).map(|sender| network.get_counters(sender).sent.datagrams).sum();
    println!("catch-up: {millis} ms, sent_count {sent_count}, {:?}", network.get_counters(0).received);
    millis
}

#[test]
fn backlog_arrives_within_five_seconds_through_a_queue_of_1000_datagrams_per_second() {
    let mut network = create_network(6, get_default_uplink_mbit(), 20, 0);
    network.lock_medium().bottleneck = Some(Bottleneck::new(12.0, 100));
    assert!(measure_catch_up(&mut network, || {}) < 5000);
}

#[test]
fn backlog_arrives_within_five_seconds_through_a_policer_of_1000_datagrams_per_second() {
    const MAX_TOKEN_COUNT: u32 = 100;
    let mut network = create_network(6, get_default_uplink_mbit(), 20, 0);
    let token_count = Arc::new(AtomicU32::new(MAX_TOKEN_COUNT));
    let policer_token_count = token_count.clone();
    network.lock_medium().is_blocked = Box::new(move |datagram| {
        datagram.destination == get_address(0)
            && policer_token_count
                .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |count| count.checked_sub(1))
                .is_err()
    });
    let add_token =
        || token_count.store(MAX_TOKEN_COUNT.min(token_count.load(Ordering::Relaxed) + 1), Ordering::Relaxed);
    let millis = measure_catch_up(&mut network, add_token);
    assert!((3200..TIMEOUT_MILLIS).contains(&millis), "precondition: the policer applies and all arrives: {millis} ms");
    assert!(millis < 5000, "the catch-up took {millis} ms");
}

/// Sends a burst of 360 KB every 10 s, and a control packet every 100 ms, through a modem of 1 Mbit/s with a queue of 2 s.
/// Returns the control packets' p99 latency in milliseconds.
fn measure_control_p99_behind_modem(uplink_mbit: f64) -> u64 {
    let mut network = create_network(1, uplink_mbit, 20, 0);
    network.lock_medium().bottleneck = Some(Bottleneck::new(1.0, 2000));
    let schedule = (0..40_000).step_by(100).flat_map(|send_millis| {
        let burst = std::iter::repeat_n((Class::Push, LARGE_SIZE), if send_millis % 10_000 == 0 { 6 } else { 0 });
        burst.chain([(Class::Control, 100)]).map(move |(class, size)| ScheduledPacket {
            send_millis,
            sender: 1,
            class,
            size,
        })
    });
    let p99_millis = get_p99(&measure_latencies(&mut network, schedule, Class::Control, || {}));
    println!("uplink_mbit {uplink_mbit}: p99_millis {p99_millis}, drop_count {}", get_drop_count(&network));
    p99_millis
}

#[test]
fn control_packets_pass_a_slow_modem_within_400_ms_if_uplink_mbit_is_below_its_rate() {
    assert!(measure_control_p99_behind_modem(0.95) < 400);
}

#[test]
fn control_packets_pass_a_slow_modem_within_400_ms_at_the_default_uplink_mbit() {
    let p99_millis = measure_control_p99_behind_modem(get_default_uplink_mbit());
    assert!(p99_millis < 400, "p99_millis {p99_millis}");
}

/// One peer sends six bursts of 2.4 MB through a policer of 4 Mbit/s, which carries each in 4.8 s. Returns the longest
/// duration of a burst in milliseconds.
fn measure_bursts_behind_policer(delay_millis: u64, bucket_bytes: u32) -> u64 {
    const BYTES_PER_MILLISECOND: u32 = 500;
    let mut network = create_network(1, get_default_uplink_mbit(), delay_millis, 0);
    let token_count = Arc::new(AtomicU32::new(0));
    let policer_token_count = token_count.clone();
    network.lock_medium().is_blocked = Box::new(move |datagram| {
        let take_tokens = |count: u32| count.checked_sub(datagram.bytes.len() as u32 + 28);
        datagram.destination == get_address(0)
            && policer_token_count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, take_tokens).is_err()
    });
    let add_tokens = || {
        let count = token_count.load(Ordering::Relaxed) + BYTES_PER_MILLISECOND;
        token_count.store(count.min(bucket_bytes), Ordering::Relaxed);
    };
    let measure_burst = |_| {
        token_count.store(bucket_bytes, Ordering::Relaxed);
        network.run_for(3000);
        let burst =
            (0..40).map(|_| ScheduledPacket { send_millis: 0, sender: 1, class: Class::Pull, size: LARGE_SIZE });
        let millis = measure_latencies(&mut network, burst, Class::Pull, add_tokens).pop().unwrap();
        let min_millis = u64::from((2_400_000 - bucket_bytes) / BYTES_PER_MILLISECOND);
        assert!(millis > min_millis, "precondition: the policer applies: {millis} ms");
        millis
    };
    (0..6).map(measure_burst).max().unwrap()
}

/// On a short path, the smallest window exceeds the policer's rate. A large bucket lets the window outgrow the credit.
#[test]
fn bursts_behind_a_policer_take_little_more_than_the_time_of_its_rate() {
    for (delay_millis, bucket_bytes) in [(0, 65_536), (1, 65_536), (20, 65_536), (20, 500_000), (60, 1_000_000)] {
        let millis = measure_bursts_behind_policer(delay_millis, bucket_bytes);
        assert!(millis < 4800 * 5 / 4, "delay_millis {delay_millis}, bucket_bytes {bucket_bytes}: {millis} ms");
    }
}
