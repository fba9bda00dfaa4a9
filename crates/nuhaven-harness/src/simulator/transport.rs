//! A model of one node's transport, following the contract of [`Class`].

use std::collections::BTreeMap;
use std::hash::Hash;

use nuhaven_proto::keys::PublicKeys;
use nuhaven_proto::roster::Roster;
use nuhaven_proto::types::{Class, MAX_PACKET_SIZE, MemberId, Transmit};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHasher;

use super::link::Link;
use super::network::{ArrivalKey, Envelope, Identity, Network, Packet};
use super::time::Nanos;
use crate::report::CounterMap;

/// IP, UDP and transport headers and the authentication tag.
const DATAGRAM_OVERHEAD: usize = 60;
/// Framing of one packet inside a datagram.
const PACKET_OVERHEAD: usize = 6;
const MAX_REPAIR_COUNT: usize = 8;
/// On a lossy network, a packet of this many datagrams gets one parity datagram per group.
const MIN_PARITY_DATAGRAMS: usize = 8;
const PARITY_GROUP_SIZE: usize = 24;
/// Bytes that wait for a busy or paused process.
const SOCKET_BUFFER_SIZE: usize = 8 << 20;
/// Jitter adds up to this fraction of the delay.
const JITTER_DIVISOR: Nanos = 10;
/// Bytes of each packet that enter the state hash: enough for a signature.
const HASHED_PREFIX_SIZE: usize = 64;
const CLASS_NAMES: [&str; 5] = ["vote", "control", "inject", "push", "pull"];

#[derive(Clone, Copy, Default)]
struct Session {
    /// Generation of the peer's process; 0 if there is no session.
    generation: u32,
    /// Unused bytes in the last datagram that was started at `sent_at`.
    free_size: u32,
    sent_at: Nanos,
    /// End of the handshake. Packets sent more than a round trip earlier use stale keys and are lost.
    ready_at: Nanos,
}

#[derive(Default)]
pub struct TrafficCounters {
    pub sent_bytes: u64,
    /// Indexed by class.
    pub received_bytes: [u64; 5],
    pub received_datagrams: [u64; 5],
    handshakes: u64,
    lost_packets: u64,
    repaired_datagrams: u64,
    queue_drops: u64,
}

impl TrafficCounters {
    pub fn add_to(&self, totals: &mut CounterMap) {
        for (index, name) in CLASS_NAMES.iter().enumerate() {
            totals.add(&format!("received_{name}_bytes"), self.received_bytes[index]);
            totals.add(&format!("received_{name}_datagrams"), self.received_datagrams[index]);
        }
        totals.add("sent_bytes", self.sent_bytes);
        totals.add("handshakes", self.handshakes);
        totals.add("lost_packets", self.lost_packets);
        totals.add("repaired_datagrams", self.repaired_datagrams);
        totals.add("queue_drops", self.queue_drops);
    }
}

pub struct Transport {
    pub counters: TrafficCounters,
    /// Covers every packet that this node has put on the network.
    pub hasher: FxHasher,
    member: MemberId,
    rng: ChaCha8Rng,
    sessions: Vec<Session>,
    uplink: Link<Envelope>,
    packet_number: u32,
    arrivals: BTreeMap<ArrivalKey, Envelope>,
    downlink: Link<Envelope>,
    socket_buffer: Vec<Envelope>,
    socket_bytes: usize,
}

fn count_parity_datagrams(network: &Network, datagram_count: usize) -> usize {
    let has_parity = network.loss_probability > 0.0 && datagram_count >= MIN_PARITY_DATAGRAMS;
    if has_parity { datagram_count.div_ceil(PARITY_GROUP_SIZE) } else { 0 }
}

pub fn get_key_prefix(keys: &PublicKeys) -> [u8; 4] {
    std::array::from_fn(|index| keys.transport[index])
}

impl Transport {
    /// `link_speeds` holds the downlink and uplink speeds in bytes per second.
    pub fn new(member: MemberId, node_count: usize, link_speeds: Option<(u64, u64)>, seed: [u8; 32]) -> Self {
        let (downlink_speed, uplink_speed) = link_speeds.unzip();
        Self {
            counters: TrafficCounters::default(),
            hasher: FxHasher::default(),
            member,
            rng: ChaCha8Rng::from_seed(seed),
            sessions: vec![Session::default(); node_count],
            uplink: Link::new(uplink_speed),
            packet_number: 0,
            arrivals: BTreeMap::new(),
            downlink: Link::new(downlink_speed),
            socket_buffer: Vec::new(),
            socket_bytes: 0,
        }
    }

    /// Drops the state of a process that ended. No peer is notified.
    pub fn clear(&mut self) {
        self.sessions.fill(Session::default());
        self.uplink.clear();
        self.socket_buffer.clear();
        self.socket_bytes = 0;
    }

    /// Queues `transmit` on the uplink, if `roster` admits its peer and a session exists or can be opened.
    pub fn send_packet(&mut self, now: Nanos, network: &Network, roster: &Roster, transmit: Transmit) {
        let Transmit { peer, class, bytes } = transmit;
        let Some(member) =
            roster.members.get(peer.index()).filter(|_| peer != self.member && bytes.len() <= MAX_PACKET_SIZE)
        else {
            return;
        };
        let (host, session) = (&network.hosts[peer.index()], &mut self.sessions[peer.index()]);
        let round_trip_time = 2 * network.get_delay(self.member, peer);
        if session.generation != host.identity.generation {
            if member.is_revoked || !host.is_responsive || !network.is_connected(self.member, peer) {
                return;
            }
            // Detecting a peer's restart takes one round trip before the handshake.
            session.ready_at = now + round_trip_time * if session.generation == 0 { 1 } else { 2 };
            session.generation = host.identity.generation;
            self.counters.handshakes += 1;
        }
        if now + round_trip_time < session.ready_at {
            self.counters.lost_packets += 1;
            return;
        }

        // Packets of one poll to one peer share datagrams.
        let (size, capacity) = (bytes.len() + PACKET_OVERHEAD, network.mtu - DATAGRAM_OVERHEAD);
        let free_size = if session.sent_at == now { session.free_size as usize } else { 0 };
        let datagram_count = size.saturating_sub(free_size).div_ceil(capacity);
        (session.sent_at, session.free_size) = (now, (free_size + datagram_count * capacity - size) as u32);
        let wire_size =
            size + datagram_count * DATAGRAM_OVERHEAD + count_parity_datagrams(network, datagram_count) * network.mtu;
        let envelope = Envelope {
            packet: Packet { sender: self.member, receiver: peer, class, bytes },
            sender_identity: network.hosts[self.member.index()].identity,
            receiver_identity: Identity { generation: session.generation, key_prefix: get_key_prefix(&member.keys) },
            datagram_count: datagram_count as u32,
            wire_size: wire_size as u32,
        };
        self.counters.queue_drops += u64::from(!self.uplink.push(now, peer, class, wire_size as u64, envelope));
    }

    /// Takes the received packets whose keys `roster` lists. The engine restricts those of revoked members.
    pub fn take_packets(&mut self, roster: &Roster) -> impl Iterator<Item = Packet> {
        self.socket_bytes = 0;
        self.socket_buffer.drain(..).filter_map(|Envelope { packet, sender_identity, .. }| {
            (get_key_prefix(&roster.members.get(packet.sender.index())?.keys) == sender_identity.key_prefix)
                .then_some(packet)
        })
    }

    pub fn has_packets(&self) -> bool {
        !self.socket_buffer.is_empty()
    }

    pub fn collect_inbox(&mut self, network: &Network) {
        self.arrivals.extend(network.hosts[self.member.index()].inbox.lock().drain(..));
    }

    pub fn next_event(&self) -> Nanos {
        let arrival = self.arrivals.first_key_value().map_or(Nanos::MAX, |((time, ..), _)| *time);
        arrival.min(self.uplink.next_completion()).min(self.downlink.next_completion())
    }

    /// Handles the events at `now`, which must not exceed [`Self::next_event`]. Returns the earliest time at which
    /// a packet that left now arrives.
    pub fn handle_events(&mut self, now: Nanos, network: &Network) -> Nanos {
        let mut first_arrival = Nanos::MAX;
        while let Some(envelope) = self.uplink.pop(now) {
            first_arrival = first_arrival.min(self.propagate_packet(now, network, envelope).unwrap_or(Nanos::MAX));
        }
        while let Some(entry) = self.arrivals.first_entry().filter(|entry| entry.key().0 <= now) {
            let envelope = entry.remove();
            let Envelope { packet: Packet { sender, class, .. }, wire_size, .. } = envelope;
            self.counters.queue_drops += u64::from(!self.downlink.push(now, sender, class, wire_size.into(), envelope));
        }
        while let Some(envelope) = self.downlink.pop(now) {
            let is_for_this_process = envelope.receiver_identity == network.hosts[self.member.index()].identity;
            if is_for_this_process && self.socket_bytes < SOCKET_BUFFER_SIZE {
                // The sender's handshake has also opened the session in the other direction.
                let session = &mut self.sessions[envelope.packet.sender.index()];
                session.generation = session.generation.max(envelope.sender_identity.generation);
                let class_index = envelope.packet.class as usize;
                self.counters.received_bytes[class_index] += u64::from(envelope.wire_size);
                self.counters.received_datagrams[class_index] += u64::from(envelope.datagram_count);
                self.socket_bytes += envelope.wire_size as usize;
                self.socket_buffer.push(envelope);
            }
        }
        first_arrival
    }

    /// Carries a packet that left the uplink to its receiver's inbox. Returns its arrival time unless it is lost.
    fn propagate_packet(&mut self, now: Nanos, network: &Network, envelope: Envelope) -> Option<Nanos> {
        self.counters.sent_bytes += u64::from(envelope.wire_size);
        let packet @ &Packet { receiver, .. } = &envelope.packet;
        if !network.is_connected(self.member, receiver) || network.filter.as_ref().is_some_and(|filter| !filter(packet))
        {
            return None;
        }
        let Some(repair_count) = self.sample_repair_count(network, packet) else {
            self.counters.lost_packets += 1;
            return None;
        };
        let delay = network.get_delay(self.member, receiver);
        let jitter = self.rng.random_range(0..=delay / JITTER_DIVISOR);
        let arrival = now.max(self.sessions[receiver.index()].ready_at) + delay * (1 + 2 * repair_count) + jitter;
        let bytes = &envelope.packet.bytes;
        (arrival, receiver, bytes.len(), &bytes[..bytes.len().min(HASHED_PREFIX_SIZE)]).hash(&mut self.hasher);
        self.packet_number = self.packet_number.wrapping_add(1);
        network.hosts[receiver.index()].inbox.lock().push(((arrival, self.member, self.packet_number), envelope));
        Some(arrival)
    }

    /// Draws the loss of each datagram. Returns the round trips that repairs take, or `None` if the packet is lost.
    fn sample_repair_count(&mut self, network: &Network, packet: &Packet) -> Option<u64> {
        let size = packet.bytes.len() + PACKET_OVERHEAD;
        let mut missing_count = size.div_ceil(network.mtu - DATAGRAM_OVERHEAD);
        let is_repaired = packet.class > Class::Control || (packet.class == Class::Control && missing_count > 1);
        for repair_count in 0..=if is_repaired { MAX_REPAIR_COUNT } else { 0 } {
            if repair_count > 0 {
                self.counters.repaired_datagrams += missing_count as u64;
                self.counters.sent_bytes += (missing_count * network.mtu.min(size + DATAGRAM_OVERHEAD)) as u64;
            }
            let has_parity = repair_count == 0 && is_repaired && count_parity_datagrams(network, missing_count) > 0;
            let group_sizes =
                (0..missing_count).step_by(PARITY_GROUP_SIZE).map(|first| PARITY_GROUP_SIZE.min(missing_count - first));
            let loss_counts =
                group_sizes.map(|size| (0..size).filter(|_| self.rng.random_bool(network.loss_probability)).count());
            missing_count = loss_counts.filter(|&loss_count| loss_count > usize::from(has_parity)).sum();
            if missing_count == 0 {
                return Some(repair_count as u64);
            }
        }
        None
    }
}
