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
            for bytes in [request.clone(), response.clone(), Packet::Attach.encode()] {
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
fn listed_key_connects_again_after_a_false_introduction() {
    let mut network = start_with_rotated_peer();
    network.edit_member(1, |member| member.keys = create_key(1).public_keys());
    network.restart_node(1);
    network.run_for(3000);
    network.assert_delivery(0, 1, 1000);
}
