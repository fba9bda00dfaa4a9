//! Paths that silently drop large packets.

use nuhaven_net::Config;
use nuhaven_proto::types::{Class, MemberId};

use crate::network::{Network, ROUND_TRIP_MILLIS};

pub fn limit_packet_size(network: &Network, max_size: usize) {
    network.lock_medium().is_blocked = Box::new(move |datagram| datagram.bytes.len() + 28 > max_size);
}

fn get_path_mtu(network: &Network) -> usize {
    network.endpoints[&0].get_peer_info(MemberId(1)).unwrap().path_mtu
}

#[test]
fn single_packet_crosses_a_black_hole() {
    for (mtu, max_size, expected_mtu) in
        [(1280, 1124, 1100), (9000, 1420, 1420), (60_000, 1500, 1500), (1280, 576, 576)]
    {
        for size in [mtu - 80, 90_000] {
            let mut network = Network::new_connected(2, Config { mtu, ..Config::default() });
            limit_packet_size(&network, max_size);
            let expected = network.send_packet(0, 1, Class::Push, size);
            network.run_for(1500);
            assert!(network.delivered == [expected], "mtu {mtu}, max_size {max_size}, size {size}");
            assert!((expected_mtu..=max_size).contains(&get_path_mtu(&network)));
        }
    }
}

#[test]
fn stream_follows_the_path_mtu_down_and_up() {
    // A vote is not repaired, so votes are lost until the next check.
    for (class, size, max_lost_count) in [(Class::Push, 30_000, 0), (Class::Vote, 1200, 90), (Class::Vote, 2500, 90)] {
        let mut network = Network::new_connected(2, Config::default());
        for (max_size, expected_mtu) in [(1280, 1280), (1124, 1100), (1280, 1280)] {
            limit_packet_size(&network, max_size);
            for _ in 0..200 {
                network.send_packet(0, 1, class, size);
                network.run_for(125);
            }
            assert!((expected_mtu..=max_size).contains(&get_path_mtu(&network)), "{class:?} of {size} bytes");
        }
        assert!(network.delivered.len() + max_lost_count >= 600, "{} of {class:?} arrived", network.delivered.len());
    }
}

#[test]
fn random_loss_does_not_lower_the_path_mtu() {
    let mut network = Network::new_connected(2, Config { mtu: 1280, ..Config::default() });
    network.lock_medium().loss_probability = 0.05;
    for _ in 0..2000 {
        network.send_packet(0, 1, Class::Push, 1200);
        network.run_for(2 * ROUND_TRIP_MILLIS);
        assert_eq!(get_path_mtu(&network), 1280);
    }
}

#[test]
fn default_session_finds_the_mtu_of_a_tunnel_without_losing_data() {
    for max_size in [1280, 1420, 1500] {
        let mut network = Network::new_connected(2, Config::default());
        limit_packet_size(&network, max_size);
        for _ in 0..40 {
            network.send_packet(0, 1, Class::Push, 10_000);
            network.run_for(100);
        }
        assert_eq!((get_path_mtu(&network), network.get_counters(0).retransmitted_datagrams), (max_size, 0));
    }
}
