//! Validation of source addresses that the roster does not list.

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
