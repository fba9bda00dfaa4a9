//! The causes that an endpoint gives for unreachable peers.

use std::sync::Arc;

use nuhaven_net::{Config, UnreachableCause};
use nuhaven_proto::types::{Class, MemberId};

use crate::network::{Datagram, Network, create_key, get_address};
use crate::path_mtu::limit_packet_size;

/// What member 1 of these tests' roster sends to member 0 with release 0.1.0.
const VERSION_1_INITIATION: &[u8] = include_bytes!("initiation_v1.bin");

/// Sends votes from each of `senders` to the other node for 6 s, and returns the cause that node 0 gives.
fn find_cause(network: &mut Network, senders: &[usize]) -> Option<UnreachableCause> {
    for _ in 0..24 {
        senders.iter().for_each(|sender| drop(network.send_packet(*sender, 1 - sender, Class::Vote, 1000)));
        network.run_for(250);
    }
    let (peer, cause) = network.endpoints[&0].list_unreachable_peers(network.now).pop()?;
    assert_eq!(peer, MemberId(1));
    Some(cause)
}

#[test]
fn offline_peer_has_no_answer_until_it_returns_or_is_no_longer_needed() {
    for mut network in [Network::new(2, Config::default(), 0), Network::new_connected(2, Config::default())] {
        network.endpoints.remove(&1);
        assert_eq!(find_cause(&mut network, &[0]), Some(UnreachableCause::NoAnswer));
        network.run_for(40_000);
        assert_eq!(find_cause(&mut network, &[]), None);
        assert_eq!(find_cause(&mut network, &[0]), Some(UnreachableCause::NoAnswer));
        network.restart_node(1);
        assert_eq!(find_cause(&mut network, &[0]), None);
    }
}

#[test]
fn peer_that_gets_only_small_packets_is_reported_too() {
    let mut network = Network::new_connected(2, Config::default());
    network.endpoints.remove(&1);
    assert!(!(0..14).any(|_| network.try_delivery(0, 1, 1000)));
    assert_eq!(network.endpoints[&0].list_unreachable_peers(network.now), [(MemberId(1), UnreachableCause::NoAnswer)]);
}

#[test]
fn blocked_outbound_direction_is_one_way() {
    for mut network in [Network::new(2, Config::default(), 0), Network::new_connected(2, Config::default())] {
        network.lock_medium().is_blocked = Box::new(|datagram| datagram.source == get_address(0));
        assert_eq!(find_cause(&mut network, &[0, 1]), Some(UnreachableCause::OneWay));
    }
}

#[test]
fn path_below_the_minimum_mtu_is_reported_until_it_is_repaired() {
    let mut network = Network::new(2, Config::default(), 0);
    limit_packet_size(&network, 500);
    assert_eq!(find_cause(&mut network, &[0]), Some(UnreachableCause::PacketSize));
    limit_packet_size(&network, 1500);
    assert_eq!(find_cause(&mut network, &[0]), None);
}

#[test]
fn other_key_federation_or_member_list_is_a_key_mismatch() {
    let edits: [fn(&mut Network); 4] = [
        |network| network.edit_member(0, |member| member.keys = create_key(7).public_keys()),
        |network| network.edit_member(0, |member| member.is_revoked = true),
        |network| Arc::make_mut(&mut network.roster).federation.0[0] ^= 1,
        |network| Arc::make_mut(&mut network.roster).members = Default::default(),
    ];
    for edit_roster in edits {
        let mut network = Network::new(2, Config::default(), 0);
        edit_roster(&mut network);
        network.restart_node(1);
        assert_eq!(find_cause(&mut network, &[0]), Some(UnreachableCause::KeyMismatch));
    }
}

#[test]
fn unusable_roster_address_is_named() {
    // A name without a port fails before any DNS query.
    for (address, expected_kind) in [("[::1]:7001", "address_family"), ("localhost", "dns")] {
        let mut network = Network::new(2, Config::default(), 0);
        network.edit_member(1, |member| member.addresses = vec![address.into()]);
        network.apply_roster(0);
        let cause = find_cause(&mut network, &[0]).unwrap();
        assert_eq!(cause.get_kind(), expected_kind);
        assert!(cause.to_string().contains(address), "{cause}");
    }
}

#[test]
fn initiation_or_rejection_with_another_wire_version_is_reported() {
    for (version, is_forged) in [
        (1, false),
        (1, true),
        (2, false),
        (2, true),
        (3, false),
        (3, true),
        (4, false),
        (4, true),
        (5, false),
        (5, true),
        (6, false),
        (6, true),
        (7, false),
        (7, true),
        (9, false),
        (9, true),
    ] {
        let mut network = Network::new(2, Config::default(), 0);
        network.endpoints.remove(&1);
        assert!(!network.try_delivery(0, 1, 100));
        let initiation = network.lock_medium().log[0].clone();
        let rejection = [&[version << 4 | 3, 1, 0], &initiation.bytes[67..]].concat();
        let mut bytes = if version == 1 { VERSION_1_INITIATION.to_vec() } else { rejection };
        *bytes.last_mut().unwrap() ^= u8::from(is_forged);
        let datagram = Datagram { source: get_address(1), destination: get_address(0), bytes };
        network.lock_medium().inject_datagram(network.now, datagram);
        let expected = if is_forged { UnreachableCause::NoAnswer } else { UnreachableCause::WireVersion { version } };
        assert_eq!(find_cause(&mut network, &[0]), Some(expected));
    }
}
