//! Negotiation of the wire version between endpoints of different releases.

use nuhaven_net::{Config, PeerInfo, UnreachableCause};
use nuhaven_proto::types::{Class, MemberId};
use nuhaven_proto::version::{Release, Version};

use crate::network::{Datagram, Network, ROUND_TRIP_MILLIS, get_address};

fn create_version((min_wire_version, max_wire_version): (u8, u8)) -> Version {
    Version {
        release: Release { major: 1, minor: max_wire_version.into(), patch: 300 },
        min_wire_version,
        max_wire_version,
    }
}

fn restart_node(network: &mut Network, index: usize, wire_versions: (u8, u8)) {
    network.restart_node(index);
    network.endpoints.get_mut(&index).unwrap().set_version(create_version(wire_versions));
}

fn create_network(wire_versions: [(u8, u8); 2]) -> Network {
    let mut network = Network::new(2, Config::default(), 0);
    (0..2).for_each(|index| restart_node(&mut network, index, wire_versions[index]));
    network
}

/// Returns what node `index` knows about the other node.
fn get_peer_info(network: &Network, index: usize) -> Option<PeerInfo> {
    network.endpoints[&index].get_peer_info(MemberId(1 - index as u16))
}

fn list_causes(network: &Network, index: usize) -> Vec<UnreachableCause> {
    network.endpoints[&index].list_unreachable_peers(network.now).into_iter().map(|(_, cause)| cause).collect()
}

#[test]
fn both_sides_use_the_highest_common_version_after_one_round_trip() {
    for (ranges, expected) in
        [([(8, 8), (8, 9)], 8), ([(8, 10), (9, 12)], 10), ([(9, 255), (8, 9)], 9), ([(8, 20); 2], 20)]
    {
        for initiator in 0..2 {
            let mut network = create_network(ranges);
            network.assert_delivery(initiator, 1 - initiator, 2 * ROUND_TRIP_MILLIS);
            for index in 0..2 {
                let info = get_peer_info(&network, index).unwrap();
                assert_eq!((info.wire_version, info.version), (expected, create_version(ranges[1 - index])));
            }
        }
    }
}

#[test]
fn disjoint_ranges_open_no_session_and_are_named_until_an_upgrade() {
    let mut network = create_network([(8, 9), (10, 12)]);
    for _ in 0..40 {
        (0..2).for_each(|sender| drop(network.send_packet(sender, 1 - sender, Class::Vote, 100)));
        network.run_for(250);
    }
    assert_eq!((network.delivered.len(), get_peer_info(&network, 0), get_peer_info(&network, 1)), (0, None, None));
    assert_eq!(list_causes(&network, 0), [UnreachableCause::WireVersion { version: 10 }]);
    assert_eq!(list_causes(&network, 1), [UnreachableCause::WireVersion { version: 9 }]);
    restart_node(&mut network, 0, (9, 10));
    network.assert_delivery(0, 1, 3000);
    network.assert_connected();
    assert_eq!((list_causes(&network, 1), get_peer_info(&network, 1).unwrap().wire_version), (vec![], 10));
}

#[test]
fn replays_losses_and_forged_rejections_cause_no_downgrade() {
    let mut network = create_network([(8, 8); 2]);
    (0..2).for_each(|sender| drop(network.send_packet(sender, 1 - sender, Class::Control, 100)));
    network.run_for(1000);
    let old_datagrams = std::mem::take(&mut network.lock_medium().log);
    (0..2).for_each(|index| restart_node(&mut network, index, (8, 9)));
    network.lock_medium().is_blocked = Box::new(|_| true);
    for header_version in 1..=8 {
        assert!(!network.try_delivery(0, 1, 1000));
        let medium = &mut *network.lock_medium();
        let initiation =
            medium.log.iter().rfind(|datagram| datagram.bytes[0] == 0x80 && datagram.source == get_address(0));
        let bytes =
            [&[header_version << 4 | 3, 1, 0], &initiation.unwrap().bytes.last_chunk::<16>().unwrap()[..]].concat();
        let rejection = Datagram { source: get_address(1), destination: get_address(0), bytes };
        old_datagrams
            .iter()
            .chain([&rejection])
            .for_each(|datagram| medium.inject_datagram(network.now, datagram.clone()));
    }
    network.run_for(100);
    assert_eq!((get_peer_info(&network, 0), get_peer_info(&network, 1)), (None, None));
    network.lock_medium().is_blocked = Box::new(|_| false);
    network.assert_delivery(0, 1, 2000);
    assert_eq!([0, 1].map(|index| get_peer_info(&network, index).unwrap().wire_version), [9, 9]);
}

#[test]
fn contact_shows_the_version_after_an_upgrade_and_a_rollback() {
    let mut network = create_network([(8, 9), (8, 8)]);
    for wire_versions in [(8, 8), (8, 9), (8, 8)] {
        restart_node(&mut network, 1, wire_versions);
        network.endpoints.get_mut(&0).unwrap().request_contact(network.now, MemberId(1));
        network.run_for(4 * ROUND_TRIP_MILLIS);
        assert_eq!(get_peer_info(&network, 0).unwrap().version, create_version(wire_versions));
        network.run_for(10_000);
        network.assert_idle();
    }
}

#[test]
fn unanswered_initiation_is_followed_by_one_of_the_legacy_size_which_this_release_ignores() {
    let mut network = Network::new(2, Config::default(), 0);
    network.lock_medium().is_blocked = Box::new(|datagram| datagram.bytes.len() != 75);
    assert!(!network.try_delivery(0, 1, 2500));
    let log = network.lock_medium().log.clone();
    let query = log.iter().find(|datagram| datagram.bytes.len() == 75).unwrap();
    assert_eq!((&query.bytes[..3], &query.bytes[59..]), (&[0x80, 0, 0][..], &log[0].bytes[67..]));
    assert!(log.iter().all(|datagram| datagram.source == get_address(0)));
}
