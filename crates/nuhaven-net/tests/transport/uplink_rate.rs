//! The measurement of the uplink's rate. Node 0 has the default setting of 200 Mbit/s, and sends to 20 peers.

use std::time::Duration;

use nuhaven_net::{Config, Counters};
use nuhaven_proto::types::{Class, MemberId, SendQueues};

use crate::network::{Bottleneck, Network, get_address};

const PEER_COUNT: usize = 20;
const CONFIGURED_RATE: u64 = 25_000_000;

struct Load {
    /// The payload that the peers have received.
    mbit: f64,
    max_vote_millis: u64,
    /// The milliseconds in which node 0 had a reduced rate.
    reduced_millis: u64,
}

/// Returns a connected network with 0.5% loss, and a one-way delay of 40 to 44 ms.
fn create_network() -> Network {
    let config = Config { uplink_bytes_per_second: Some(CONFIGURED_RATE), ..Config::default() };
    let network = Network::new_connected(PEER_COUNT + 1, config);
    network.lock_medium().loss_probability = 0.005;
    network.lock_medium().jitter = Duration::from_millis(4);
    network
}

fn set_uplink(network: &Network, mbit: f64, queue_millis: u64) {
    network.lock_medium().uplinks.insert(get_address(0), Bottleneck::new(mbit, queue_millis));
}

/// Keeps the queues of the first `receiver_count` peers filled for `millis`, and sends the last peer a vote every 100 ms.
fn run_load(network: &mut Network, receiver_count: usize, millis: u64, mut run_step: impl FnMut(&Network)) -> Load {
    let (mut load, mut votes) = (Load { mbit: 0.0, max_vote_millis: 0, reduced_millis: 0 }, Vec::new());
    for step in 0..millis {
        for index in 1..=receiver_count {
            while network.endpoints[&0].get_queued_bytes(MemberId(index as u16)) < 200_000 {
                network.send_packet(0, index, Class::Pull, 4000);
            }
        }
        votes.extend((step % 100 == 0).then(|| (step, network.send_packet(0, PEER_COUNT, Class::Vote, 50))));
        run_step(network);
        network.run_for(1);
        network.lock_medium().log.clear();
        for packet in network.delivered.drain(..) {
            load.mbit += packet.3.len() as f64 / 125.0 / millis as f64;
            let send_step = votes.iter().find(|(_, vote)| *vote == packet).map_or(step, |(send_step, _)| *send_step);
            load.max_vote_millis = load.max_vote_millis.max(step - send_step);
        }
        load.reduced_millis += u64::from(network.endpoints[&0].get_reduced_uplink_rate().is_some());
    }
    let (rate, Load { mbit, max_vote_millis, .. }) = (network.endpoints[&0].get_reduced_uplink_rate(), &load);
    println!("{mbit:.3} Mbit/s, max_vote_millis {max_vote_millis}, reduced rate {rate:?}");
    load
}

#[track_caller]
fn assert_uplink_is_filled_without_a_queue(network: &mut Network, mbit: f64) {
    let load = run_load(network, 4, 20_000, |_| {});
    assert!(load.mbit > 0.65 * mbit && load.max_vote_millis < 600, "uplink of {mbit} Mbit/s");
}

#[test]
fn slow_uplink_is_found_before_its_queue_fills() {
    for mbit in [0.2, 0.5, 1.0] {
        let mut network = create_network();
        set_uplink(&network, mbit, 5000);
        assert!(run_load(&mut network, 4, 5000, |_| {}).max_vote_millis < 1500, "uplink of {mbit} Mbit/s");
        assert_uplink_is_filled_without_a_queue(&mut network, mbit);
        let Counters { dropped_packets, pacing_rate, .. } = network.get_counters(0);
        assert!(dropped_packets == 0 && (0.85..1.0).contains(&(pacing_rate as f64 / 125_000.0 / mbit)));
    }
}

#[test]
fn rate_follows_an_uplink_that_slows_down_and_recovers() {
    for (mbit, queue_millis) in [(0.2, 5000), (1.0, 2000), (5.0, 2000), (20.0, 1000)] {
        let mut network = create_network();
        assert_eq!(run_load(&mut network, 1, 1000, |_| {}).reduced_millis, 0);
        set_uplink(&network, mbit, queue_millis);
        run_load(&mut network, 4, 5000 + 4 * queue_millis, |_| {});
        assert_uplink_is_filled_without_a_queue(&mut network, mbit);
        network.lock_medium().uplinks.clear();
        assert!(run_load(&mut network, 0, 17_000, |_| {}).max_vote_millis < 600);
        run_load(&mut network, 1, 2000, |_| {});
        assert_eq!(network.endpoints[&0].get_reduced_uplink_rate(), None, "uplink of {mbit} Mbit/s");
    }
}

#[test]
fn full_lossy_uplink_keeps_its_rate_although_a_fifth_of_the_peers_are_slow() {
    let mut network = create_network();
    set_uplink(&network, 200.0, 100);
    let slow_downlinks = (1..=PEER_COUNT / 5).map(|index| (get_address(index), Bottleneck::new(0.1, 5000)));
    network.lock_medium().downlinks.extend(slow_downlinks);
    assert_eq!(run_load(&mut network, PEER_COUNT / 5, 10_000, |_| {}).reduced_millis, 0);
    let load = run_load(&mut network, PEER_COUNT, 5000, |_| {});
    assert!(load.reduced_millis == 0 && load.mbit > 0.85 * 200.0);
}

#[test]
fn queue_of_the_downlink_does_not_reduce_the_rate() {
    let mut network = create_network();
    network.lock_medium().bottleneck = Some(Bottleneck::new(1.0, 2000));
    let fill_downlink = |network: &Network| {
        network.lock_medium().bottleneck.as_mut().unwrap().enqueue_packet(network.now, 150);
    };
    assert_eq!(run_load(&mut network, 1, 15_000, fill_downlink).reduced_millis, 0);
}

#[test]
fn queue_of_other_traffic_does_not_reduce_the_rate_below_that_of_the_uplink() {
    let mut network = create_network();
    set_uplink(&network, 5.0, 3000);
    run_load(&mut network, 0, 20_000, |_| {});
    let start_time = network.now;
    // The other flow keeps a queue that grows to 1.5 s.
    let fill_uplink = |network: &Network| {
        let (mut medium, delay) = (network.lock_medium(), Duration::from_millis(1500).min(network.now - start_time));
        let uplink = medium.uplinks.get_mut(&get_address(0)).unwrap();
        while uplink.enqueue_packet(network.now, 0).is_some_and(|end| end < network.now + delay) {
            uplink.enqueue_packet(network.now, 1500);
        }
    };
    run_load(&mut network, 4, 30_000, fill_uplink);
    let rate = network.endpoints[&0].get_reduced_uplink_rate();
    assert!(rate.is_some_and(|rate| rate > 500_000), "reduced rate {rate:?}");
}

#[test]
fn first_measurement_delays_a_burst_by_one_round_trip_and_later_bursts_not_at_all() {
    let mut network = create_network();
    network.lock_medium().loss_probability = 0.0;
    for timeout_millis in [140, 50] {
        let expected = network.send_packet(0, 1, Class::Push, 65_536);
        network.run_for(timeout_millis);
        assert!(network.delivered.drain(..).eq([expected]), "timeout_millis {timeout_millis}");
        network.run_for(2000);
        network.assert_idle();
    }
}
