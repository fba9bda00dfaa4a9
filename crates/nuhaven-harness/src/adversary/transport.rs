//! Attacks below the engine. They need a real socket, and use the operating system's randomness through Noise.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use bytes::Bytes;
use nuhaven_net::{Endpoint, UdpSocket, create_initiation};
use nuhaven_proto::types::{Class, MAX_PACKET_SIZE, MemberId, Transmit};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::context::{Context, ROUNDS_PER_SECOND};
use super::flood;
use super::node::Attack;

const SLOW_READ_BYTES_PER_SECOND: u64 = 1000;
/// A valid handshake costs its sender as much as its receiver, so most of the flood consists of altered copies.
const COPIES_PER_HANDSHAKE: usize = 8;
const MAX_CAPTURED_DATAGRAMS: usize = 2048;

/// Follows the network for the first sixth of the workload. Then it keeps requesting data and reads almost none.
#[derive(Default)]
pub struct SlowReader {
    /// Bytes that may still be read in the simulator; `None` while reading is unlimited or limited by the socket.
    read_allowance: Option<i64>,
}

impl Attack for SlowReader {
    fn admit_packet(&mut self, _context: &mut Context, _peer: MemberId, _class: Class, bytes: &Bytes) -> bool {
        match &mut self.read_allowance {
            Some(..=0) => return false,
            Some(allowance) => *allowance -= bytes.len() as i64,
            None => {}
        }
        true
    }

    fn run_round(&mut self, context: &mut Context) {
        if context.get_elapsed() < context.coalition.duration / 6 {
            return;
        }
        match &context.link {
            Some(link) => link.set_read_limit(Some(SLOW_READ_BYTES_PER_SECOND)),
            None => *self.read_allowance.get_or_insert(0) += (SLOW_READ_BYTES_PER_SECOND / ROUNDS_PER_SECOND) as i64,
        }
        context.counters.increment("slow_read_rounds");
        flood::send_pull(context);
        (0..10).for_each(|_| flood::send_subscription(context));
    }
}

/// Sends only a few datagrams of each large packet, so that its receiver buffers it and reports losses.
pub struct IncompletePackets;

impl Attack for IncompletePackets {
    fn run_round(&mut self, context: &mut Context) {
        // Below the minimum path MTU, so the endpoint cannot complete the packets with smaller datagrams.
        const MAX_SENT_SIZE: usize = 500;
        static CONTENT: [u8; MAX_PACKET_SIZE] = [0; MAX_PACKET_SIZE];
        let Some(link) = &context.link else { return };
        link.set_max_sent_size(MAX_SENT_SIZE);
        while context.has_budget() {
            let (victim, size) = (context.choose_victim(), context.rng.random_range(1..=MAX_PACKET_SIZE));
            context.counters.increment("incomplete_packets");
            context.send_bytes(victim, Class::Pull, Bytes::from_static(&CONTENT[..size]));
        }
    }
}

/// Sends valid handshakes, exact copies, and copies with one altered bit.
pub struct HandshakeFlood;

impl Attack for HandshakeFlood {
    fn run_round(&mut self, context: &mut Context) {
        let Some(link) = context.link.clone() else { return };
        while context.has_budget() {
            let victim = context.choose_victim();
            context.spend_budget(COPIES_PER_HANDSHAKE + 1);
            let datagram = create_initiation(&context.key, context.own_id, &context.roster, victim);
            let Some((datagram, address)) = datagram.zip(find_address(context, victim)) else { continue };
            context.counters.increment("flood_handshakes");
            link.send_raw(address, datagram.clone());
            (0..COPIES_PER_HANDSHAKE).for_each(|_| link.send_raw(address, copy_datagram(context, &datagram)));
        }
    }
}

/// Sends its own earlier datagrams again, handshakes included, to their receiver or to another member.
#[derive(Default)]
pub struct DatagramReplay {
    captured: Vec<(SocketAddr, Vec<u8>)>,
}

impl Attack for DatagramReplay {
    fn filter_transmit(&mut self, context: &mut Context, transmit: Transmit) {
        if let Some(link) = context.link.as_ref().filter(|_| self.captured.is_empty()) {
            link.set_capture_limit(MAX_CAPTURED_DATAGRAMS / 2);
        }
        context.send_unless_helpful(transmit);
    }

    fn run_round(&mut self, context: &mut Context) {
        let Some(link) = context.link.clone() else { return };
        self.captured.truncate(MAX_CAPTURED_DATAGRAMS / 2);
        self.captured.extend(link.take_captured());
        while context.has_budget()
            && let Some((address, datagram)) = self.captured.choose(&mut context.rng)
        {
            let victim = context.choose_victim();
            let other_address = find_address(context, victim).filter(|_| context.rng.random_ratio(1, 4));
            context.spend_budget(1);
            context.counters.increment("datagram_replays");
            link.send_raw(other_address.unwrap_or(*address), copy_datagram(context, datagram));
        }
    }
}

/// A second transport endpoint with this node's key, on a free port of its own address.
pub struct SecondEndpoint {
    endpoint: Endpoint,
    /// Every second honest member.
    peers: BTreeSet<MemberId>,
}

impl SecondEndpoint {
    pub fn bind(context: &Context) -> Self {
        let own_address = find_address(context, context.own_id).expect("the harness lists numeric addresses");
        let socket = UdpSocket::bind(SocketAddr::new(own_address.ip(), 0)).expect("the host has a free UDP port");
        let endpoint =
            Endpoint::new(Box::new(socket), &context.key, context.own_id, context.roster.clone(), Default::default());
        let peers = context.honest_members.iter().copied().skip(1).step_by(2).collect();
        Self { endpoint: endpoint.expect("the default configuration is valid"), peers }
    }

    /// Takes the packets for this endpoint's peers from `transmits` and sends them, except for control packets.
    pub fn divert_transmits(&mut self, context: &Context, transmits: &mut Vec<Transmit>) {
        let (now, Self { endpoint, peers }) = (context.now.monotonic, self);
        endpoint.receive(now, |_, _, _| context.counters.increment("second_host_packets"));
        let is_diverted = |transmit: &mut Transmit| transmit.class != Class::Control && peers.contains(&transmit.peer);
        transmits.extract_if(.., is_diverted).for_each(|transmit| endpoint.send(now, transmit));
        endpoint.flush(now);
    }
}

fn find_address(context: &Context, member: MemberId) -> Option<SocketAddr> {
    context.roster.members.get(member.index())?.addresses.first()?.parse().ok()
}

/// Returns a copy of `datagram` that has one flipped bit with probability 1/2.
fn copy_datagram(context: &mut Context, datagram: &[u8]) -> Vec<u8> {
    let mut copy = datagram.to_vec();
    copy[context.rng.random_range(0..datagram.len())] ^= u8::from(context.rng.random::<bool>());
    copy
}
