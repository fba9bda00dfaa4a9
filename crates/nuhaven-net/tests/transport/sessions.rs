//! Handshakes, restarts, replays, addresses and roster changes.

use std::{sync::Arc, time::Duration};

use nuhaven_net::{Config, create_initiation};
use nuhaven_proto::types::{Class, MAX_PACKET_SIZE, MemberId, REVOCATION_GRACE_PERIOD};
use rand::RngExt;

use crate::network::{Datagram, Network, ROUND_TRIP_MILLIS, create_key, get_address};

fn inject_datagram(network: &Network, source: usize, destination: usize, bytes: Vec<u8>) {
    let datagram = Datagram { source: get_address(source), destination: get_address(destination), bytes };
    network.lock_medium().inject_datagram(network.now, datagram);
}

#[test]
fn simultaneous_open_delivers_both_ways() {
    for offset_millis in [0, 20, 50, 90] {
        let mut network = Network::new(2, Config::default(), 0);
        let first = network.send_packet(0, 1, Class::Push, 70_000);
        network.run_for(offset_millis);
        let second = network.send_packet(1, 0, Class::Push, 70_000);
        network.run_for(2 * ROUND_TRIP_MILLIS);
        assert!(network.delivered.contains(&first) && network.delivered.contains(&second));
        network.run_for(10_000);
        network.assert_idle();
        network.assert_connected();
    }
}

#[test]
fn any_lost_handshake_datagram_is_recovered() {
    for offset in 0..3 {
        let mut network = Network::new(2, Config::default(), 0);
        network.lose_datagram(offset);
        let packet = network.send_packet(0, 1, Class::Push, 100);
        network.run_for(250 + 2 * ROUND_TRIP_MILLIS);
        assert_eq!(network.delivered, [packet], "offset {offset}");
    }
}

#[test]
fn restarted_peer_reconnects_within_two_round_trips_from_either_side() {
    for sender in [0, 1] {
        let mut network = Network::new_connected(2, Config::default());
        for _ in 0..3 {
            network.restart_node(1);
            network.send_packet(sender, 1 - sender, Class::Vote, 100);
            network.run_for(2 * ROUND_TRIP_MILLIS + 1);
            network.assert_connected();
        }
    }
}

#[test]
fn peer_reconnects_at_its_first_retry_after_a_restart_loop() {
    let mut network = Network::new_connected(2, Config::default());
    for _ in 0..8 {
        network.restart_node(1);
        network.send_packet(1, 0, Class::Control, 100);
        network.run_for(5);
    }
    network.restart_node(1);
    network.assert_delivery(1, 0, 250 + 2 * ROUND_TRIP_MILLIS);
}

#[test]
fn returning_peer_gets_no_pushes_or_shards_from_its_outage() {
    for relayed_class in [Class::Push, Class::Shard] {
        let mut network = Network::new_connected(2, Config::default());
        network.endpoints.remove(&1);
        for _ in 0..400 {
            network.send_packet(0, 1, relayed_class, 10_000);
            network.run_for(10);
        }
        network.restart_node(1);
        network.assert_delivery(1, 0, 1000);
        let expected = network.send_packet(0, 1, relayed_class, 10_000);
        network.run_for(1000);
        network.delivered.retain(|(_, _, class, _)| *class == relayed_class);
        assert!(
            network.delivered == [expected],
            "{} packets of {relayed_class:?} were delivered",
            network.delivered.len()
        );
    }
}

#[test]
fn retries_stop_with_demand_and_never_back_off_above_one_second() {
    let mut network = Network::new(2, Config::default(), 0);
    network.endpoints.remove(&1);
    assert!(!network.try_delivery(0, 1, 4000));
    network.assert_idle();
    assert!(!(0..60).any(|_| network.try_delivery(0, 1, 500)));
    network.restart_node(1);
    network.assert_delivery(0, 1, 1000 + 2 * ROUND_TRIP_MILLIS);
}

#[test]
fn replayed_and_corrupted_datagrams_change_nothing() {
    let mut network = Network::new_connected(2, Config::default());
    network.assert_connected();
    let (delivered_count, log) = (network.delivered.len(), network.lock_medium().log.clone());
    for round in 0..2000 {
        let mut medium = network.lock_medium();
        for mut datagram in log.iter().cloned() {
            let index = medium.random.random_range(0..datagram.bytes.len());
            match round % 3 {
                0 => datagram.bytes[index] ^= 1 << medium.random.random_range(0..8),
                1 => datagram.bytes.truncate(index),
                _ => {}
            }
            medium.inject_datagram(network.now, Datagram { source: get_address(9), ..datagram });
        }
        drop(medium);
        network.run_for(3);
    }
    assert_eq!(network.delivered.len(), delivered_count);
    assert_eq!([0, 1].map(|index| network.get_counters(index).handshakes), [1, 1]);
    network.assert_connected();
}

#[test]
fn replay_after_restart_delivers_nothing() {
    let mut network = Network::new_connected(2, Config::default());
    network.endpoints.remove(&0);
    network.restart_node(1);
    let log = network.lock_medium().log.clone();
    log.into_iter().for_each(|datagram| network.lock_medium().inject_datagram(network.now, datagram));
    network.run_for(1000);
    assert_eq!((network.delivered.len(), network.get_counters(1).session_count), (0, 0));
}

#[test]
fn handshake_floods_are_limited_without_starving_the_named_member() {
    let mut network = Network::new(3, Config::default(), 0);
    let create =
        |key_index, id| create_initiation(&create_key(key_index), MemberId(id), &network.roster, MemberId(0)).unwrap();
    let captured: Vec<_> = (0..50).map(|_| create(1, 1)).collect();
    for replay in captured.into_iter().rev() {
        for datagram in [replay, create(2, 1), create(2, 2)] {
            inject_datagram(&network, 9, 0, datagram);
        }
    }
    network.run_for(1);
    // Member 1 gets one response as the newest initiation and four as older ones. Member 2 gets four.
    // Each of the 50 initiations with a wrong key gets a rejection, which needs no key exchange.
    let count_datagrams =
        |size| network.lock_medium().log.iter().filter(|datagram| datagram.bytes.len() == size).count();
    assert_eq!((count_datagrams(83), count_datagrams(53), network.get_counters(0).sent.datagrams), (9, 50, 59));
    network.assert_delivery(1, 0, 2 * ROUND_TRIP_MILLIS);
}

#[test]
fn ascending_replays_after_a_restart_delay_a_handshake_by_one_rate_interval_at_most() {
    let mut network = Network::new(2, Config::default(), 0);
    let create = |_| create_initiation(&create_key(1), MemberId(1), &network.roster, MemberId(0)).unwrap();
    let captured: Vec<_> = (0..50).map(create).collect();
    for millis in 0..4500 {
        // Each replay is repeated until it is answered, so it takes the rate limit as soon as that allows one.
        let is_answer = |datagram: &&Datagram| datagram.destination == get_address(9);
        let answered_count = network.lock_medium().log.iter().filter(is_answer).count();
        inject_datagram(&network, 9, 0, captured[answered_count].clone());
        if millis % 100 == 50 {
            network.send_packet(1, 0, Class::Control, 100);
        }
        network.run_for(1);
    }
    assert!(!network.delivered.is_empty());
}

#[test]
fn wrong_key_or_federation_gets_no_session() {
    for key_index in [7, 1] {
        let mut network = Network::new(2, Config::default(), 0);
        Arc::make_mut(&mut network.roster).federation.0[0] ^= u8::from(key_index == 1);
        network.start_node(1, &create_key(key_index), get_address(1));
        assert!(!network.try_delivery(1, 0, 3000) && !network.try_delivery(0, 1, 3000));
        assert!(network.get_counters(0).rejected_datagrams > 0);
    }
}

#[test]
fn revoked_member_opens_no_session_during_the_grace_period() {
    let mut network = Network::new_connected(2, Config::default());
    network.restart_node(1);
    network.edit_member(1, |member| member.is_revoked = true);
    network.apply_roster(0);
    assert!(!network.try_delivery(1, 0, 4000) && !network.try_delivery(0, 1, 4000));
    assert_eq!(network.get_counters(0).handshakes, 1);
}

#[test]
fn revocation_restricts_and_then_closes_only_that_session() {
    let mut network = Network::new_connected(3, Config::default());
    network.send_packet(0, 2, Class::Push, 50_000);
    network.edit_member(2, |member| member.is_revoked = true);
    network.apply_roster(0);
    for (sender, receiver) in [(0, 2), (2, 0)] {
        for class in [Class::Vote, Class::Inject, Class::Push, Class::Pull] {
            network.send_packet(sender, receiver, class, 100);
        }
        network.assert_delivery(sender, receiver, ROUND_TRIP_MILLIS);
    }
    network.run_for(REVOCATION_GRACE_PERIOD.as_millis() as u64);
    assert_eq!(std::mem::take(&mut network.delivered).len(), 2);
    assert!(!network.try_delivery(2, 0, 4000) && !network.try_delivery(0, 2, 4000));
    assert_eq!((network.delivered.len(), network.get_counters(0).session_count), (0, 1));
    network.assert_idle();
    // Node 1 still has the old roster.
    Arc::make_mut(&mut network.roster).version += 1;
    network.restart_node(0);
    network.assert_delivery(0, 1, 2 * ROUND_TRIP_MILLIS);
}

#[test]
fn key_rotation_admits_only_the_new_key() {
    let mut network = Network::new_connected(2, Config::default());
    network.edit_member(1, |member| member.keys = create_key(7).public_keys());
    network.apply_roster(0);
    assert!(!network.try_delivery(1, 0, 3000));
    network.start_node(1, &create_key(7), get_address(1));
    network.assert_delivery(1, 0, 2 * ROUND_TRIP_MILLIS);
}

#[test]
fn authenticated_datagram_migrates_the_address_and_silence_reverts_it() {
    let mut network = Network::new_connected(2, Config::default());
    network.lose_datagram(0);
    assert!(!network.try_delivery(1, 0, ROUND_TRIP_MILLIS));
    let bytes = network.lock_medium().log.last().unwrap().bytes.clone();
    inject_datagram(&network, 9, 0, bytes);
    network.run_for(1);
    let info = network.endpoints[&0].get_peer_info(MemberId(1)).unwrap();
    assert_eq!((info.address, info.round_trip_time), (get_address(9), Duration::from_millis(ROUND_TRIP_MILLIS)));
    assert!((0..12).any(|_| network.try_delivery(0, 1, 500)));
}

#[test]
fn sender_fails_over_to_another_roster_address() {
    let mut network = Network::new_connected(2, Config::default());
    network.edit_member(1, |member| member.addresses.push(get_address(9).to_string()));
    network.apply_roster(0);
    network.start_node(1, &create_key(1), get_address(9));
    assert!((0..12).any(|_| network.try_delivery(0, 1, 500)));
    network.assert_connected();
}

#[test]
fn incomplete_packets_of_600_peers_are_bounded_and_displace_no_complete_one() {
    let mut network = Network::new(602, Config::default(), 0);
    (1..602).for_each(|index| drop(network.send_packet(index, 0, Class::Control, 1)));
    network.run_for(3 * ROUND_TRIP_MILLIS);
    let mut send_large_packet = |index, lost_offsets: std::ops::Range<usize>| {
        network.lock_medium().lost_indexes.clear();
        lost_offsets.for_each(|offset| network.lose_datagram(offset));
        let packet = network.send_packet(index, 0, Class::Push, MAX_PACKET_SIZE);
        network.endpoints.get_mut(&index).unwrap().flush(network.now);
        packet
    };
    // This packet waits for a repair while the others arrive.
    let expected = send_large_packet(1, 3..4);
    (2..602).for_each(|index| drop(send_large_packet(index, 1..100)));
    network.lock_medium().lost_indexes.clear();
    network.endpoints.retain(|index, _| *index < 2);
    network.run_for(ROUND_TRIP_MILLIS);
    let buffered_bytes = network.get_counters(0).buffered_bytes;
    assert!((12 << 20..=16 << 20).contains(&buffered_bytes), "buffered_bytes is {buffered_bytes}");
    network.run_for(3 * ROUND_TRIP_MILLIS);
    assert!(network.delivered.contains(&expected));
}

#[test]
fn rekeying_under_load_loses_and_repeats_no_packet() {
    for directions in [&[(0, 1)][..], &[(1, 0)], &[(0, 1), (1, 0)]] {
        let mut network = Network::new_connected(2, Config { rekey_bytes: 1 << 20, ..Config::default() });
        let mut expected = Vec::new();
        for _ in 0..1000 {
            for &(sender, receiver) in directions {
                expected.push(network.send_packet(sender, receiver, Class::Push, 5000));
                expected.push(network.send_packet(sender, receiver, Class::Vote, 100));
            }
            network.run_for(10);
        }
        network.run_for(10 * ROUND_TRIP_MILLIS);
        let handshake_count = network.get_counters(0).handshakes;
        assert!((5..20).contains(&handshake_count), "{handshake_count} handshakes for {directions:?}");
        expected.sort();
        network.delivered.sort();
        assert_eq!(network.delivered.len(), expected.len(), "directions {directions:?}");
        assert!(network.delivered == expected);
    }
}
