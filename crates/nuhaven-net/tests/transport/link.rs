//! Packing, repair, pacing and memory bounds.

use std::{collections::HashSet, time::Duration};

use bytes::Bytes;
use nuhaven_net::Config;
use nuhaven_proto::types::{Class, MAX_PACKET_SIZE, MemberId, SendQueues, Transmit};
use rand::RngExt;

use crate::network::{Network, ROUND_TRIP_MILLIS, get_address};

const CLASSES: [Class; 5] = [Class::Vote, Class::Control, Class::Inject, Class::Push, Class::Pull];

#[test]
fn every_size_near_a_boundary_arrives_within_the_mtu() {
    for mtu in [Config::MIN_MTU, 1500, Config::MAX_MTU] {
        let mut network = Network::new_connected(2, Config { mtu, ..Config::default() });
        for size in (mtu - 80..mtu - 50).chain([0, 1, 65_536, MAX_PACKET_SIZE]) {
            let expected = CLASSES.map(|class| network.send_packet(0, 1, class, size));
            network.run_for(3 * ROUND_TRIP_MILLIS);
            assert!(network.delivered.drain(..).eq(expected), "mtu {mtu}, size {size}");
        }
        assert_eq!(network.lock_medium().log.iter().map(|datagram| datagram.bytes.len() + 28).max(), Some(mtu));
        assert_eq!(network.get_counters(0).sent, network.get_counters(1).received);
    }
}

#[test]
fn invalid_packets_and_settings_are_refused() {
    let mut network = Network::new(2, Config::default(), 0);
    for (receiver, size) in [(1, MAX_PACKET_SIZE + 1), (0, 10), (2, 10)] {
        network.send_packet(0, receiver, Class::Push, size);
    }
    assert_eq!(network.get_counters(0).dropped_packets, 3);
    network.assert_idle();
    let error = Config { mtu: 576, ..Config::default() }.validate().unwrap_err();
    assert_eq!(error.to_string(), "mtu 576 is outside the range 1280 to 60000");
}

#[test]
fn packets_arrive_intact_and_at_most_once_under_loss_duplication_reordering_and_restarts() {
    for seed in 0..12 {
        let (loss_probability, has_restarts) = [(0.005, false), (0.05, false), (0.3, true)][seed as usize % 3];
        let mut network = Network::new(2, Config::default(), seed);
        let mut medium = network.lock_medium();
        (medium.loss_probability, medium.duplicate_probability) = (loss_probability, 0.05);
        medium.jitter = Duration::from_millis(4);
        drop(medium);
        let mut undelivered = HashSet::new();
        for step in 0..600 {
            let size =
                network.lock_medium().random.random_range(16..[2000, MAX_PACKET_SIZE][usize::from(step % 7 == 0)]);
            undelivered.insert(network.send_packet(step % 2, 1 - step % 2, CLASSES[step % 5], size));
            network.run_for(10);
            if has_restarts && step % 151 == 150 {
                network.restart_node(step % 2);
            }
        }
        network.run_for(10_000);
        assert!(network.delivered.iter().all(|packet| undelivered.remove(packet)), "seed {seed}");
        assert!(network.delivered.len() > 100, "seed {seed}");
        assert!(has_restarts || undelivered.iter().all(|packet| packet.2 <= Class::Control), "seed {seed}");
        network.assert_idle();
    }
}

#[test]
fn votes_and_small_control_packets_cause_only_one_report_per_path_mtu_check() {
    let mut network = Network::new_connected(2, Config::default());
    network.lock_medium().loss_probability = 0.1;
    network.lock_medium().log.clear();
    for _ in 0..200 {
        network.send_packet(0, 1, Class::Vote, 1000);
        network.send_packet(0, 1, Class::Control, 100);
        network.run_for(125);
    }
    // There are three checks in 25 s. A lost one is repeated.
    assert!((203..=206).contains(&network.lock_medium().log.len()));
}

#[test]
fn steady_push_with_jitter_needs_few_reports_and_no_retransmission() {
    let mut network = Network::new_connected(2, Config::default());
    network.lock_medium().jitter = Duration::from_millis(4);
    for _ in 0..1000 {
        network.send_packet(0, 1, Class::Push, 10_000);
        network.run_for(5);
    }
    network.run_for(ROUND_TRIP_MILLIS / 2);
    assert_eq!((network.delivered.len(), network.get_counters(0).retransmitted_datagrams), (1000, 0));
    assert!(network.get_counters(1).sent.datagrams <= 55);
}

#[test]
fn tail_loss_is_repaired_in_one_round_trip_and_enables_parity() {
    let mut network = Network::new_connected(2, Config { mtu: Config::MIN_MTU, ..Config::default() });
    network.lose_datagram(0);
    let small = network.send_packet(0, 1, Class::Push, 1000);
    network.run_for(ROUND_TRIP_MILLIS * 3 / 2 + 30);
    assert!(network.delivered.drain(..).eq([small]));
    for offset in [0, 10, 30, 55] {
        network.run_for(1000);
        network.lose_datagram(offset);
        let large = network.send_packet(0, 1, Class::Push, 65_536);
        network.run_for(ROUND_TRIP_MILLIS / 2 + 1);
        assert!(network.delivered.drain(..).eq([large]), "offset {offset}");
    }
    assert_eq!((network.get_counters(0).retransmitted_datagrams, network.get_counters(1).recovered_datagrams), (1, 4));
}

#[test]
fn saturated_uplink_carries_no_parity() {
    let rate = 25_000_000;
    let mut network = Network::new_connected(17, Config { uplink_bytes_per_second: Some(rate), ..Config::default() });
    network.lock_medium().loss_probability = 0.005;
    let count_recoveries =
        |network: &Network| (1..17).map(|index| network.get_counters(index).recovered_datagrams).sum();
    let mut run_load = |packet_count: usize| {
        let start_count: u64 = count_recoveries(&network);
        for step in 0..50 {
            (0..packet_count)
                .for_each(|index| drop(network.send_packet(0, 1 + (step + index) % 16, Class::Push, 65_536)));
            network.run_for(20);
            network.lock_medium().log.clear();
        }
        println!("{} packets were delivered in 1 s", network.delivered.drain(..).count());
        count_recoveries(&network) - start_count
    };
    // 13 MB/s, and then 52 MB/s.
    let recovery_counts = [4, 4, 16, 16].map(&mut run_load);
    assert!(recovery_counts[1] > 20 && recovery_counts[3] == 0, "recovery_counts {recovery_counts:?}");
}

#[test]
fn shards_follow_injected_messages_and_are_repaired_without_parity() {
    let mut network = Network::new_connected(2, Config::default());
    let [shard, message] = [Class::Shard, Class::Inject].map(|class| network.send_packet(0, 1, class, 350));
    network.run_for(1000);
    assert!(network.delivered.drain(..).eq([message, shard]));
    // The first loss enables parity.
    for _ in 0..2 {
        network.lose_datagram(10);
        let shard = network.send_packet(0, 1, Class::Shard, 65_536);
        network.run_for(1000);
        assert!(network.delivered.drain(..).eq([shard]));
    }
    assert_eq!((network.get_counters(0).retransmitted_datagrams, network.get_counters(1).recovered_datagrams), (2, 0));
}

#[test]
fn unresponsive_peer_costs_bounded_traffic_and_memory() {
    let mut network = Network::new_connected(2, Config::default());
    network.lock_medium().loss_probability = 1.0;
    for _ in 0..1000 {
        network.send_packet(0, 1, Class::Pull, 50_000);
        network.run_for(10);
        let counters = network.get_counters(0);
        assert!(counters.queued_bytes + counters.buffered_bytes < 5 << 20 && counters.sent.wire_bytes < 1 << 20);
    }
    network.run_for(7000);
    network.assert_idle();
    network.lock_medium().loss_probability = 0.0;
    let expected = [(); 16].map(|()| network.send_packet(0, 1, Class::Pull, 65_536));
    network.run_for(8 * ROUND_TRIP_MILLIS);
    assert!(network.delivered == expected);
}

#[test]
fn saturated_uplink_is_paced_and_shared_among_classes_and_peers() {
    let rate = 2_000_000;
    let mut network = Network::new_connected(5, Config { uplink_bytes_per_second: Some(rate), ..Config::default() });
    let flows = [(1, Class::Control), (2, Class::Push), (3, Class::Push), (3, Class::Push), (4, Class::Pull)];
    for _ in 0..40 {
        for (receiver, class) in flows {
            network.send_packet(0, receiver, class, 60_000);
        }
        let vote = network.send_packet(0, 1, Class::Vote, 1000);
        network.run_for(50);
        assert!(network.delivered.contains(&vote));
    }
    let total = network.get_counters(0).sent.wire_bytes;
    assert!(total.abs_diff(2 * rate) < rate / 20, "sent {total} bytes");
    for (receiver, expected_percent) in [(1, 40), (2, 20), (3, 20), (4, 20)] {
        let percent = network.get_counters(receiver).received.wire_bytes * 100 / total;
        assert!(percent.abs_diff(expected_percent) <= 3, "node {receiver} received {percent}%");
    }
}

#[test]
fn stalled_peers_that_fill_the_queues_leave_room_for_several_packets() {
    let mut network = Network::new_connected(18, Config::default());
    network.endpoints.retain(|index, _| *index < 2);
    for receiver in 2..18 {
        for _ in 0..100 {
            network.send_packet(0, receiver, Class::Pull, 65_536);
            network.run_for(1);
        }
    }
    assert!(network.get_counters(0).queued_bytes >= 32 << 20);
    let expected = [(); 20].map(|()| network.send_packet(0, 1, Class::Pull, 4000));
    network.run_for(ROUND_TRIP_MILLIS);
    assert!(network.delivered == expected, "{} of 20 packets were delivered", network.delivered.len());
}

#[test]
fn send_buffers_of_600_stalled_peers_are_bounded_and_displace_no_packet_of_a_draining_peer() {
    let mut network = Network::new(602, Config::default(), 0);
    (1..602).for_each(|index| drop(network.send_packet(index, 0, Class::Control, 1)));
    network.run_for(3 * ROUND_TRIP_MILLIS);
    network.endpoints.retain(|index, _| *index < 2);
    network.delivered.clear();
    let (bytes, mut expected, mut max_bytes) = (Bytes::from(vec![0; 65_536]), Vec::new(), 0);
    // The stalled peers are sent 65 MB/s.
    for step in 0..2400 {
        let (peer, class) = (MemberId(2 + step % 600), CLASSES[1 + usize::from(step / 600)]);
        network.endpoints.get_mut(&0).unwrap().send(network.now, Transmit { peer, class, bytes: bytes.clone() });
        if step % 200 == 199 {
            expected.extend([(); 8].map(|()| network.send_packet(0, 1, class, 65_536)));
        }
        network.run_for(1);
        let counters = network.get_counters(0);
        max_bytes = max_bytes.max(counters.queued_bytes + counters.buffered_bytes);
    }
    network.run_for(1000);
    // A burst of 157 MB does not evict an older packet that is within its peer's share.
    expected.push(network.send_packet(0, 1, Class::Push, 65_536));
    network.now += Duration::from_millis(1);
    for peer in (0..2400).map(|step| MemberId(2 + step % 600)) {
        network
            .endpoints
            .get_mut(&0)
            .unwrap()
            .send(network.now, Transmit { peer, class: Class::Pull, bytes: bytes.clone() });
    }
    max_bytes = max_bytes.max(network.get_counters(0).queued_bytes + network.get_counters(0).buffered_bytes);
    assert!((60 << 20..=64 << 20).contains(&max_bytes), "max_bytes is {max_bytes}");
    network.run_for(7000);
    assert!(network.delivered == expected, "{} of {} packets were delivered", network.delivered.len(), expected.len());
    network.assert_idle();
}

#[test]
fn one_buffered_fragment_is_charged_for_its_whole_packet() {
    let mut network = Network::new_connected(2, Config::default());
    network.lose_datagram(50);
    network.send_packet(0, 1, Class::Pull, 65_536);
    network.run_for(ROUND_TRIP_MILLIS + 20);
    let counters = network.get_counters(0);
    assert_eq!(counters.retransmitted_datagrams, 1);
    assert!((65_536..70_000).contains(&counters.buffered_bytes), "buffered_bytes is {}", counters.buffered_bytes);
}

#[test]
fn equal_seeds_produce_equal_datagrams() {
    let [first, second, other] = [1, 1, 2].map(|seed| {
        let mut network = Network::new(3, Config::default(), seed);
        network.lock_medium().loss_probability = 0.05;
        for step in 0..100 {
            network.send_packet(step % 3, (step + 1) % 3, CLASSES[step % 5], 20_000);
            network.run_for(10);
        }
        network.lock_medium().log.iter().map(|datagram| datagram.bytes.clone()).collect::<Vec<_>>()
    });
    assert!(first == second && first[0] != other[0]);
}

#[test]
fn uplink_backlog_excludes_bytes_that_wait_for_a_handshake_or_a_window() {
    let mut network = Network::new_connected(3, Config { uplink_bytes_per_second: Some(1 << 20), ..Config::default() });
    let get_sizes = |network: &Network, index| {
        (network.endpoints[&index].get_queued_bytes(MemberId(2)), network.endpoints[&index].get_uplink_backlog())
    };
    for sender in [0, 1] {
        network.send_packet(sender, 2, Class::Push, 10_000);
        network.send_packet(sender, 2, Class::Vote, 1000);
    }
    assert_eq!([0, 1].map(|index| get_sizes(&network, index)), [(10_064, 11_128), (10_064, 0)]);
    (0..40).for_each(|_| drop(network.send_packet(0, 2, Class::Pull, 50_000)));
    let (queued_bytes, backlog) = get_sizes(&network, 0);
    assert!(queued_bytes > 2_000_000 && backlog < 600_000, "{queued_bytes} bytes queued, backlog {backlog}");
    network.run_for(2500);
    assert_eq!([0, 1].map(|index| get_sizes(&network, index)), [(0, 0); 2]);
}

#[test]
fn slow_uplink_drops_no_accepted_packet_and_delays_no_vote_or_small_control_packet() {
    let mut network = Network::new_connected(2, Config { uplink_bytes_per_second: Some(100_000), ..Config::default() });
    let expected: Vec<_> = (0..32).map(|index| network.send_packet(0, 1, CLASSES[1 + index % 4], 65_536)).collect();
    for _ in 0..250 {
        let urgent = [Class::Vote, Class::Control].map(|class| network.send_packet(0, 1, class, 500));
        network.run_for(ROUND_TRIP_MILLIS / 2 + 30);
        assert!(urgent.iter().all(|packet| network.delivered.contains(packet)));
        network.run_for(55);
    }
    assert!(expected.iter().all(|packet| network.delivered.contains(packet)));
    assert_eq!([0, 1].map(|index| network.get_counters(index).dropped_packets), [0, 0]);
}

#[test]
fn closed_window_delays_no_vote_or_small_control_packet() {
    let mut network = Network::new_connected(2, Config::default());
    (0..20).for_each(|_| drop(network.send_packet(0, 1, Class::Control, 90_000)));
    network.lock_medium().is_blocked = Box::new(|datagram| datagram.source == get_address(1));
    network.run_for(500);
    assert!(network.get_counters(0).queued_bytes > 1_000_000);
    let vote = network.send_packet(0, 1, Class::Vote, 2500);
    network.assert_delivery(0, 1, ROUND_TRIP_MILLIS / 2);
    assert!(network.delivered.contains(&vote));
}

#[test]
fn short_outage_or_long_pause_of_the_sender_loses_no_packet() {
    for (is_paused, millis) in [(false, 2200), (true, 8000)] {
        let mut network = Network::new_connected(2, Config::default());
        let mut expected: Vec<_> = (0..40).map(|_| network.send_packet(0, 1, Class::Pull, 65_536)).collect();
        network.run_for(10);
        network.lock_medium().loss_probability = 1.0;
        let paused = is_paused.then(|| network.endpoints.remove_entry(&0).unwrap());
        network.run_for(millis);
        network.endpoints.extend(paused);
        network.lock_medium().loss_probability = 0.0;
        network.run_for(3000);
        expected.retain(|packet| !network.delivered.contains(packet));
        assert_eq!(expected.len(), 0, "is_paused {is_paused}");
    }
}

#[test]
fn send_all_paces_votes_and_queues_those_without_a_session() {
    let mut network = Network::new(41, Config { uplink_bytes_per_second: Some(1 << 20), ..Config::default() }, 0);
    (1..40).for_each(|index| drop(network.send_packet(0, index, Class::Control, 1)));
    network.run_for(20_000);
    network.delivered.clear();
    network.endpoints.remove(&1);
    let create_transmits = |peer| {
        [Class::Push, Class::Vote].map(|class| Transmit { peer: MemberId(peer), class, bytes: vec![0; 2000].into() })
    };
    let start_bytes = network.get_counters(0).sent.wire_bytes;
    network.endpoints.get_mut(&0).unwrap().send_all(network.now, &mut (1..=40).flat_map(create_transmits).collect());
    assert!((20_000..24_000).contains(&(network.get_counters(0).sent.wire_bytes - start_bytes)));
    network.run_for(3000);
    assert_eq!(network.delivered.len(), 78);
    assert_eq!(network.endpoints[&0].list_unreachable_peers(network.now).len(), 1);
}

#[test]
fn answering_peer_gets_every_sequenced_packet_once_while_loss_and_path_mtu_change() {
    for seed in 0..20 {
        let mut network = Network::new(2, Config { rekey_bytes: 3 << 20, ..Config::default() }, seed);
        network.lock_medium().jitter = Duration::from_millis(seed % 20);
        network.lock_medium().duplicate_probability = 0.02;
        let mut undelivered = HashSet::new();
        for step in 0..500 {
            let mut medium = network.lock_medium();
            if step % 125 == 0 {
                let max_size = medium.random.random_range(548..2000);
                medium.is_blocked = Box::new(move |datagram| datagram.bytes.len() > max_size);
                medium.loss_probability = medium.random.random_range(0.0..0.08);
            }
            let size = medium.random.random_range(16..[3000, MAX_PACKET_SIZE][usize::from(step % 7 == 0)]);
            drop(medium);
            undelivered.insert(network.send_packet(0, 1, CLASSES[2 + step % 3], size));
            network.run_for(40);
        }
        network.run_for(200_000);
        assert!(network.delivered.iter().all(|packet| undelivered.remove(packet)), "seed {seed}");
        assert_eq!(undelivered.len(), 0, "seed {seed}: {:?}", [0, 1].map(|index| network.get_counters(index)));
        network.assert_idle();
    }
}

#[test]
fn unanswered_requests_within_the_peer_timeout_drop_no_push() {
    let mut network = Network::new_connected(2, Config::default());
    network.lock_medium().loss_probability = 1.0;
    for _ in 0..25 {
        network.send_packet(0, 1, Class::Push, 1000);
        network.run_for(100);
    }
    network.lock_medium().loss_probability = 0.0;
    network.run_for(1500);
    assert_eq!(network.delivered.len(), 25);
}
