//! Congestion control, in virtual time. Node 0 receives from all others.

use std::time::Duration;

use nuhaven_net::Config;
use nuhaven_proto::types::{Class, MemberId, SendQueues};
use rand::RngExt;

use crate::network::{Bottleneck, Network};

/// Returns a connected network with 0.5% loss.
fn create_network(sender_count: usize, round_trip_millis: u64, bottleneck: Bottleneck) -> Network {
    let mut network = Network::new(sender_count + 1, Config { mtu: 1500, ..Config::default() }, round_trip_millis);
    network.lock_medium().one_way_delay = Duration::from_millis(round_trip_millis / 2);
    (1..=sender_count).for_each(|index| drop(network.send_packet(index, 0, Class::Control, 1)));
    network.run_for(4000);
    network.delivered.clear();
    network.lock_medium().bottleneck = Some(bottleneck);
    network.lock_medium().loss_probability = 0.005;
    network
}

/// Keeps every sender's queue filled for `millis`. Returns the delivered Mbit/s.
fn measure_throughput(network: &mut Network, millis: u64, mut run_step: impl FnMut(&Network)) -> f64 {
    let mut byte_count = 0;
    for _ in 0..millis {
        for index in 1..network.endpoints.len() {
            while network.endpoints[&index].get_queued_bytes(MemberId(0)) < 200_000 {
                network.send_packet(index, 0, Class::Pull, 16_000);
            }
        }
        run_step(network);
        network.run_for(1);
        network.lock_medium().log.clear();
        byte_count += network.delivered.drain(..).map(|packet| packet.3.len()).sum::<usize>();
    }
    byte_count as f64 / 125.0 / millis as f64
}

/// Sends 0.6 MB/s of the benchmark's sizes for 20 s, in batches of 40 ms. The receiver is paused for the first
/// `pause_millis` of every other second. Returns the sorted milliseconds by which packets missed their earliest arrival.
fn measure_stripe_delays(round_trip_millis: u64, pause_millis: u64, is_loss_per_send: bool) -> Vec<u64> {
    let mut network = create_network(1, round_trip_millis, Bottleneck::new(200.0, 100));
    if is_loss_per_send {
        let medium = &mut *network.lock_medium();
        std::mem::swap(&mut medium.loss_probability, &mut medium.send_loss_probability);
    }
    let (mut earliest_times, mut delays) = (std::collections::HashMap::new(), Vec::new());
    let get_resume_time = |millis: u64| millis.max(millis / 2000 * 2000 + pause_millis);
    for millis in 0..22_000 {
        let packet_count = if millis % 40 == 0 && millis < 20_000 { 5 + millis / 40 % 2 } else { 0 };
        for _ in 0..packet_count {
            let percentile: usize = network.lock_medium().random.random_range(0..100);
            let size = if percentile >= 97 { 65_536 } else { 1024 + percentile.saturating_sub(79) * 900 };
            let packet = network.send_packet(1, 0, Class::Push, size);
            earliest_times.insert(packet, get_resume_time(millis + round_trip_millis / 2));
        }
        let paused = (get_resume_time(millis) > millis).then(|| network.endpoints.remove_entry(&0).unwrap());
        network.run_for(1);
        network.endpoints.extend(paused);
        delays.extend(network.delivered.drain(..).map(|packet| millis - earliest_times.remove(&packet).unwrap()));
    }
    assert_eq!(earliest_times.len(), 0);
    let send_count = network.lock_medium().send_count;
    assert!(send_count < 800, "500 batches took {send_count} sends, reports included");
    delays.sort_unstable();
    println!(
        "stripe, {round_trip_millis} ms, pause {pause_millis}: p50, p90, p99, max {:?}, {} reports, {send_count} sends, {} bytes",
        [50, 90, 99, 100].map(|percent| delays[(delays.len() - 1) * percent / 100]),
        network.get_counters(0).sent.datagrams,
        network.get_counters(1).sent.wire_bytes
    );
    delays
}

#[test]
fn stripe_from_idle_waits_only_for_repairs_despite_random_loss_and_a_paused_receiver() {
    for (round_trip_millis, pause_millis) in [(20, 0), (80, 0), (160, 0), (20, 500), (160, 100), (160, 500)] {
        let delays = measure_stripe_delays(round_trip_millis, pause_millis, false);
        assert!(delays[delays.len() * 9 / 10] <= 6 && delays[delays.len() * 99 / 100] <= round_trip_millis + 30);
        assert!(delays[delays.len() - 1] <= 2 * round_trip_millis + pause_millis + 150);
    }
}

#[test]
fn random_loss_of_whole_segmented_sends_does_not_slow_a_stripe() {
    for round_trip_millis in [20, 80, 140, 150, 160] {
        let delays = measure_stripe_delays(round_trip_millis, 0, true);
        assert!(delays[delays.len() * 95 / 100] <= 6);
    }
}

#[test]
fn catch_up_fills_the_link_without_overflowing_it() {
    for (sender_count, round_trip_millis, mbit, millis) in [
        (1, 20, 200.0, 3000),
        (1, 80, 200.0, 3000),
        (8, 160, 200.0, 3000),
        (16, 80, 5.0, 20_000),
        (1, 660, 20.0, 20_000),
        (16, 660, 20.0, 20_000),
    ] {
        let mut network = create_network(sender_count, round_trip_millis, Bottleneck::new(mbit, 100));
        measure_throughput(&mut network, 3 * round_trip_millis, |_| {});
        let utilization = measure_throughput(&mut network, millis, |_| {}) / mbit;
        let get_counts = |network: &Network| {
            (
                network.lock_medium().bottleneck.as_ref().unwrap().drop_count as f64,
                network.get_counters(0).received.datagrams as f64,
            )
        };
        let start = get_counts(&network);
        let later_utilization = measure_throughput(&mut network, millis, |_| {}) / mbit;
        let end = get_counts(&network);
        let drop_rate = (end.0 - start.0) / (end.0 - start.0 + end.1 - start.1);
        println!(
            "{sender_count} senders, {round_trip_millis} ms, {mbit} Mbit/s: utilization {utilization:.2}, then {later_utilization:.2} with drop_rate {drop_rate:.3}"
        );
        assert!(utilization > 0.7 && later_utilization > 0.85 && drop_rate < 0.1);
        assert!((0..=sender_count).all(|index| network.get_counters(index).dropped_packets == 0));
    }
}

#[test]
fn bursts_of_a_fifth_of_a_satellite_downlink_arrive_within_four_seconds() {
    for sender_count in [1, 8, 20] {
        let mut network = create_network(sender_count, 660, Bottleneck::new(20.0, 100));
        let durations = [(); 6].map(|()| {
            network.delivered.clear();
            (0..40).for_each(|index| drop(network.send_packet(1 + index % sender_count, 0, Class::Push, 65_536)));
            let is_incomplete = |_: &u32| {
                network.run_for(1);
                network.delivered.len() < 40
            };
            (0..5000).filter(is_incomplete).count()
        });
        println!("bursts from {sender_count} senders: {durations:?} ms");
        assert!(durations.iter().all(|millis| *millis < 4000));
    }
}

/// A TCP flow with Cubic's window (RFC 9438) that shares node 0's bottleneck.
#[derive(Default)]
struct CubicFlow {
    max_window: f64,
    reduction_time: Duration,
    /// For each segment in flight: when its fate is known, when it was sent, and whether it was delivered.
    segments: std::collections::VecDeque<(Duration, Duration, bool)>,
    reno_window: f64,
    delivered_count: usize,
}

impl CubicFlow {
    fn get_window(&self, now: Duration) -> f64 {
        let seconds = (now - self.reduction_time).as_secs_f64() - (self.max_window * 0.75).cbrt();
        self.reno_window.max(self.max_window + 0.4 * seconds.powi(3))
    }

    fn run_step(&mut self, network: &Network) {
        let (now, mut medium) = (network.now, network.lock_medium());
        while let Some((_, send_time, is_delivered)) = self.segments.pop_front_if(|segment| segment.0 <= now) {
            if is_delivered {
                self.delivered_count += 1;
                self.reno_window += 0.53 / self.get_window(now);
            } else if send_time > self.reduction_time {
                self.max_window = self.get_window(now).max(3.0);
                (self.reduction_time, self.reno_window) = (now, self.max_window * 0.7);
            }
        }
        while (self.segments.len() as f64) < self.get_window(now) {
            let end = medium.bottleneck.as_mut().unwrap().enqueue_packet(now, 1500);
            self.segments.push_back((end.unwrap_or(now) + medium.one_way_delay * 2, now, end.is_some()));
        }
    }
}

#[test]
fn session_and_cubic_share_a_link_within_a_factor_of_three() {
    for (round_trip_millis, queue_millis) in [(20, 100), (80, 25), (80, 100), (80, 400), (160, 100)] {
        let mut network = create_network(1, round_trip_millis, Bottleneck::new(20.0, queue_millis));
        network.lock_medium().loss_probability = 0.0;
        let mut flow = CubicFlow { max_window: 100.0, reduction_time: network.now, ..CubicFlow::default() };
        let mbit = measure_throughput(&mut network, 60_000, |network| flow.run_step(network));
        let cubic_mbit = flow.delivered_count as f64 * 1448.0 / 125.0 / 60_000.0;
        println!("{round_trip_millis} ms, queue {queue_millis} ms: {mbit:.1} Mbit/s beside Cubic's {cubic_mbit:.1}");
        assert!(mbit < 3.0 * cubic_mbit && cubic_mbit < 3.0 * mbit);
    }
}
