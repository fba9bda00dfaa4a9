//! Sessions with a key that this node's roster does not list yet.

use std::sync::Arc;

use nuhaven_net::Config;
use nuhaven_proto::roster::RosterPacket;
use nuhaven_proto::types::{Class, MemberId, Transmit};
use nuhaven_proto::wire::Packet;

use crate::network::{Network, create_key, get_address};

/// Node 1 runs with another key and a higher roster version than node 0 knows, and node 0 has tried to reach it.
fn start_with_rotated_peer() -> Network {
    let mut network = Network::new(2, Config::default(), 0);
    network.edit_member(1, |member| member.keys = create_key(9).public_keys());
    Arc::make_mut(&mut network.roster).version += 1;
    network.start_node(1, &create_key(9), get_address(1));
    assert!(!network.try_delivery(0, 1, 2000));
    network
}

#[test]
fn introduced_key_carries_only_roster_requests_and_their_responses() {
    let mut network = start_with_rotated_peer();
    let [advertisement, request, response] = [
        RosterPacket::Advertisement { version: network.roster.version },
        RosterPacket::GetChunk { version: 2, index: 0 },
        RosterPacket::Chunk { version: 2, index: 0, bytes: vec![0; 5000].into() },
    ]
    .map(|packet| Packet::Roster(packet).encode());
    for (sender, receiver) in [(0, 1), (1, 0)] {
        for class in [Class::Control, Class::Vote, Class::Inject, Class::Push, Class::Pull] {
            for bytes in [request.clone(), response.clone(), Packet::PauseShards.encode()] {
                let transmit = Transmit { peer: MemberId(receiver), class, bytes };
                network.endpoints.get_mut(&sender).unwrap().send(network.now, transmit);
            }
        }
        network.run_for(1000);
    }
    let expected = [(1, 0, advertisement), (0, 1, request), (1, 0, response)];
    assert_eq!(network.delivered, expected.map(|(sender, receiver, bytes)| (sender, receiver, Class::Control, bytes)));
    network.apply_roster(0);
    network.assert_delivery(0, 1, 1000);
}

#[test]
fn key_of_an_equal_version_opens_no_session() {
    let mut network = Network::new(2, Config::default(), 0);
    network.edit_member(1, |member| member.keys = create_key(9).public_keys());
    network.start_node(1, &create_key(9), get_address(1));
    assert!(!network.try_delivery(0, 1, 2500) && !network.try_delivery(1, 0, 2000));
    assert_eq!((network.get_counters(0).handshakes, &network.delivered), (0, &Vec::new()));
    network.edit_member(1, |member| member.keys = create_key(1).public_keys());
    network.restart_node(1);
    network.assert_delivery(1, 0, 1000);
}

#[test]
fn listed_key_connects_again_after_a_false_introduction() {
    let mut network = start_with_rotated_peer();
    network.edit_member(1, |member| member.keys = create_key(1).public_keys());
    network.restart_node(1);
    network.run_for(3000);
    network.assert_delivery(0, 1, 1000);
}

/// Node 0 lists only itself and node 1. The other nodes run with a higher version, in which node 1 has moved to the
/// address of node 9 and has another key. Node 0 has tried to reach node 1.
fn start_with_unlisted_peers(accepts_invitations: bool) -> Network {
    let mut network = Network::new(4, Config::default(), 0);
    let roster = network.roster.clone();
    Arc::make_mut(&mut network.roster).members = roster.members.iter().take(2).cloned().collect();
    network.restart_node(0);
    network.endpoints.get_mut(&0).unwrap().set_accepts_invitations(accepts_invitations);
    network.roster = roster;
    network.edit_member(1, |member| {
        (member.keys, member.addresses) = (create_key(9).public_keys(), vec![get_address(9).to_string()])
    });
    Arc::make_mut(&mut network.roster).version += 1;
    network.start_node(1, &create_key(9), get_address(9));
    (2..4).for_each(|index| network.restart_node(index));
    network.endpoints.values_mut().for_each(|endpoint| endpoint.set_sends_invitations(true));
    assert!(!network.try_delivery(0, 1, 2000));
    network
}

fn list_senders(network: &Network) -> Vec<usize> {
    network.delivered.iter().map(|&(sender, ..)| sender).collect()
}

#[test]
fn invitation_of_an_unlisted_or_moved_member_yields_only_its_advertisement() {
    for inviter in [1, 2] {
        let mut network = start_with_unlisted_peers(true);
        assert!(!network.try_delivery(inviter, 0, 2000));
        let advertisement = Packet::Roster(RosterPacket::Advertisement { version: network.roster.version }).encode();
        assert_eq!(network.delivered, [(inviter, 0, Class::Control, advertisement)]);
        network.apply_roster(0);
        network.assert_delivery(0, inviter, 1000);
    }
}

#[test]
fn node_with_a_quorum_accepts_no_invitation() {
    let mut network = start_with_unlisted_peers(false);
    (1..4).for_each(|inviter| assert!(!network.try_delivery(inviter, 0, 2000)));
    assert_eq!((list_senders(&network), network.get_counters(0).handshakes), (Vec::new(), 0));
}

#[test]
fn second_invitation_is_accepted_only_after_the_first_has_expired() {
    let mut network = start_with_unlisted_peers(true);
    assert!(!network.try_delivery(2, 0, 500) && !network.try_delivery(3, 0, 2000));
    assert_eq!(list_senders(&network), [2]);
    network.run_for(1000);
    assert!(!network.try_delivery(3, 0, 2500));
    assert_eq!(list_senders(&network), [2, 3]);
}

#[test]
fn initiation_of_the_listed_key_ends_a_false_introduction_that_is_in_use() {
    let mut network = start_with_rotated_peer();
    network.edit_member(1, |member| member.keys = create_key(1).public_keys());
    network.restart_node(1);
    let expected = network.send_packet(1, 0, Class::Control, 100);
    for _ in 0..2 {
        let bytes = Packet::Roster(RosterPacket::GetManifest { version: 2 }).encode();
        let transmit = Transmit { peer: MemberId(1), class: Class::Control, bytes };
        network.endpoints.get_mut(&0).unwrap().send(network.now, transmit);
        network.run_for(1000);
    }
    assert!(network.delivered.contains(&expected));
}
