//! Manifests that nodes exchange without a session.

use std::sync::Arc;

use nuhaven_net::{Config, Endpoint};
use nuhaven_proto::roster::MAX_MANIFEST_SIZE;

use crate::network::{Network, create_key, get_address};

fn get_endpoint(network: &mut Network, index: usize) -> &mut Endpoint {
    network.endpoints.get_mut(&index).unwrap()
}

/// Node 0 runs with a key that the other nodes do not list.
fn start_with_rotated_node(node_count: usize) -> Network {
    let mut network = Network::new(node_count, Config::default(), 0);
    network.edit_member(0, |member| member.keys = create_key(9).public_keys());
    network.start_node(0, &create_key(9), get_address(0));
    network
}

#[test]
fn rejected_node_gets_one_reply_to_a_notice_of_any_size() {
    for size in [1, 480, 481, MAX_MANIFEST_SIZE] {
        let mut network = start_with_rotated_node(2);
        let [manifest, reply] = [3, 5].map(|step| Vec::from_iter((0..size).map(|index| (index * step % 251) as u8)));
        assert!(!network.try_delivery(0, 1, 500));
        get_endpoint(&mut network, 0).send_fork_notice(&manifest);
        network.run_for(1000);
        for (index, expected) in [(1, &manifest), (0, &reply)] {
            let notice = get_endpoint(&mut network, index).take_fork_notice().unwrap();
            assert_eq!(notice.manifest, *expected);
            get_endpoint(&mut network, index).reply_to_fork_notice(&notice, &reply);
            network.run_for(1000);
        }
        assert!(get_endpoint(&mut network, 1).take_fork_notice().is_none());
    }
}

#[test]
fn peers_that_reject_handshakes_get_notices_in_turn_and_others_get_none() {
    let mut network = start_with_rotated_node(4);
    network.apply_roster(2);
    for expected in [1, 3, 1] {
        (1..4).for_each(|index| assert_eq!(network.try_delivery(0, index, 2000), index == 2));
        get_endpoint(&mut network, 0).send_fork_notice(&[0]);
        network.run_for(500);
        let recipients = (1..4).filter(|&index| get_endpoint(&mut network, index).take_fork_notice().is_some());
        assert_eq!(Vec::from_iter(recipients), [expected]);
    }
}

#[test]
fn notice_of_another_federation_is_dropped() {
    let mut network = Network::new(2, Config::default(), 0);
    Arc::make_mut(&mut network.roster).federation.0[0] ^= 1;
    network.restart_node(0);
    assert!(!network.try_delivery(0, 1, 500));
    let datagram_count = network.get_counters(1).received.datagrams;
    get_endpoint(&mut network, 0).send_fork_notice(&[0; 20_000]);
    network.run_for(500);
    assert!(network.get_counters(1).received.datagrams > datagram_count + 40, "precondition: the notice arrives");
    assert!(get_endpoint(&mut network, 1).take_fork_notice().is_none());
}
