//! Validation of source addresses that the roster does not list, and failover between routes.

use std::net::{Ipv4Addr, SocketAddr};

use nuhaven_net::Config;
use nuhaven_proto::types::Class;

use crate::network::{Network, ROUND_TRIP_MILLIS, create_key, get_address};

#[test]
fn spoofed_source_address_gets_fewer_bytes_than_the_member_sends() {
    for has_session in [true, false] {
        let mut network = if has_session {
            Network::new_connected(2, Config::default())
        } else {
            Network::new(2, Config::default(), 0)
        };
        // An initiation has the real source address, so that the member receives the response.
        network.send_packet(1, 0, Class::Control, 100);
        network.run_for(1);
        network.lock_medium().spoofed_sources.insert(get_address(1), get_address(9));
        network.lock_medium().log.clear();
        for _ in 0..100 {
            network.send_packet(1, 0, Class::Control, 100);
            network.run_for(50);
            network.send_packet(0, 1, Class::Vote, 1000);
            network.send_packet(0, 1, Class::Push, 10_000);
            network.run_for(50);
        }
        let log = std::mem::take(&mut network.lock_medium().log);
        let (spoofed, replies): (Vec<_>, Vec<_>) = log.iter().partition(|datagram| datagram.source == get_address(9));
        let spoofed_bytes: usize = spoofed.iter().map(|datagram| datagram.bytes.len()).sum();
        let reflected = replies.iter().filter(|datagram| datagram.destination == get_address(9));
        let reflected_bytes: usize = reflected.map(|datagram| datagram.bytes.len()).sum();
        assert!(network.delivered.len() > 90, "node 0 accepted {} packets", network.delivered.len());
        assert!((1..spoofed_bytes).contains(&reflected_bytes), "{reflected_bytes} bytes for {spoofed_bytes}");
        network.run_for(7000);
        network.assert_idle();
    }
}

#[test]
fn peer_at_an_unlisted_address_gets_its_packets_one_round_trip_later() {
    let mut network = Network::new_connected(2, Config::default());
    network.start_node(1, &create_key(1), get_address(9));
    network.assert_delivery(1, 0, ROUND_TRIP_MILLIS * 3 / 2);
    network.assert_delivery(0, 1, ROUND_TRIP_MILLIS * 3 / 2);
    // A new session at the validated address needs no challenge.
    network.start_node(1, &create_key(1), get_address(9));
    network.assert_delivery(1, 0, ROUND_TRIP_MILLIS * 3 / 2);
    network.assert_connected();
}

#[test]
fn any_lost_datagram_of_an_address_change_is_recovered() {
    for offset in 0..5 {
        let mut network = Network::new_connected(2, Config::default());
        network.start_node(1, &create_key(1), get_address(9));
        network.lose_datagram(offset);
        network.send_packet(1, 0, Class::Push, 100);
        network.run_for(250 + 2 * ROUND_TRIP_MILLIS);
        network.assert_delivery(0, 1, 2 * ROUND_TRIP_MILLIS);
    }
}

#[test]
fn original_process_is_reached_again_after_a_clone_with_its_key_has_exited() {
    for (clone_index, is_original_sending) in [(9, true), (9, false), (1, true), (1, false)] {
        let mut network = Network::new_connected(2, Config::default());
        let original = network.endpoints.remove(&1).unwrap();
        network.start_node(1, &create_key(1), get_address(clone_index));
        network.assert_delivery(1, 0, 2000);
        network.endpoints.insert(1, original);
        let is_reached = (0..30).any(|_| {
            if is_original_sending {
                network.send_packet(1, 0, Class::Vote, 100);
            }
            network.try_delivery(0, 1, 124)
        });
        assert!(is_reached, "clone_index {clone_index}, is_original_sending {is_original_sending}");
        network.assert_connected();
    }
}

#[test]
fn multi_homed_node_fails_over_in_under_four_seconds() {
    let (first, port) = (get_address(1), get_address(1).port());
    for (sender, class) in [0, 1].into_iter().flat_map(|index| [(index, Class::Vote), (index, Class::Push)]) {
        for (is_inbound_lost, is_outbound_lost) in [(true, true), (true, false), (false, true)] {
            let mut network = Network::new(2, Config::default(), 0);
            network.edit_member(1, |member| member.addresses.push(format!("127.0.0.2:{port}")));
            network.apply_roster(0);
            network.start_node(1, &create_key(1), SocketAddr::from((Ipv4Addr::UNSPECIFIED, port)));
            network.assert_delivery(sender, 1 - sender, 2 * ROUND_TRIP_MILLIS);
            network.lock_medium().is_blocked = Box::new(move |datagram| {
                is_inbound_lost && datagram.destination == first || is_outbound_lost && datagram.source == first
            });
            for _ in 0..28 {
                network.send_packet(sender, 1 - sender, class, 100);
                network.run_for(125);
            }
            network.assert_connected();
        }
    }
}
