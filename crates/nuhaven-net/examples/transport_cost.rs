//! Measures the transport's CPU time on loopback sockets, beside that of the bare socket.
//!
//! Run with `cargo run --release -p nuhaven-net --example transport_cost`. On loopback, the sender's time includes
//! the kernel's receive path.

use std::time::{Duration, Instant};

use bytes::Bytes;
use nuhaven_net::{Config, Datagrams, Endpoint, Socket, UdpSocket};
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::roster::{Budget, Member, Quota, SignedRoster};
use nuhaven_proto::types::{Class, MemberId, Transmit};
use rustix::time::{ClockId, clock_gettime};

const VOTER_COUNT: usize = 512;
const CHILD_COUNT: usize = 28;
const ROUND_COUNT: usize = 300;

fn main() {
    println!("{:<44}{:>10}{:>12}", "CPU time in microseconds", "sender", "receiver");
    print_row("socket, per 1 KB datagram", measure_socket(VOTER_COUNT, 1000, 1000), 1.0);
    for mtu in [1500, Config::MAX_MTU] {
        let mut star = Star::new(mtu);
        let handshake = star.run_round(VOTER_COUNT, Class::Control, &Bytes::new(), true);
        print_row("handshake", handshake.map(|micros| micros / VOTER_COUNT as f64), 1.0);
        print_row(
            &format!("MTU {mtu}, per 1 KB vote frame"),
            star.measure_packets(VOTER_COUNT, Class::Vote, 1000),
            1.0,
        );
        print_row(&format!("MTU {mtu}, per 1 KiB push"), star.measure_packets(CHILD_COUNT, Class::Push, 1024), 1.0);
        let micros = star.measure_packets(CHILD_COUNT, Class::Push, 65_536);
        print_row(&format!("MTU {mtu}, per MB of 64 KiB pushes"), micros, 1e6 / 65_536.0);
        let size = 65_000 / (mtu - 28) * (mtu - 28);
        print_row(
            &format!("MTU {mtu}, socket, per MB"),
            measure_socket(CHILD_COUNT, size, mtu - 28),
            1e6 / size as f64,
        );
    }
}

fn print_row(name: &str, micros: [f64; 2], scale: f64) {
    println!("{name:<44}{:>10.2}{:>12.2}", micros[0] * scale, micros[1] * scale);
}

fn measure_cpu_micros(work: impl FnOnce()) -> f64 {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    work();
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - start).unwrap().as_secs_f64() * 1e6
}

fn bind_sockets(count: usize) -> Vec<UdpSocket> {
    (0..count).map(|_| UdpSocket::bind(([127, 0, 0, 1], 0).into()).unwrap()).collect()
}

/// Returns the time to send, and to receive, one group of `size` bytes.
fn measure_socket(peer_count: usize, size: usize, segment_size: usize) -> [f64; 2] {
    let mut peers = bind_sockets(peer_count + 1);
    let (mut hub, bytes, now) = (peers.remove(0), vec![1; size], Duration::ZERO);
    let batch: Vec<_> = peers
        .iter()
        .map(|peer| Datagrams { segment_size, ..Datagrams::from_single(peer.local_address(), &bytes) })
        .collect();
    let (mut micros, mut received_bytes) = ([0.0; 2], 0);
    for _ in 0..ROUND_COUNT {
        micros[0] += measure_cpu_micros(|| hub.send(now, &batch));
        for peer in &mut peers {
            peer.receive(now, &mut |_| {});
            peer.send(now, &[Datagrams { address: hub.local_address(), ..batch[0] }]);
        }
        micros[1] += measure_cpu_micros(|| {
            while hub.receive(now, &mut |batch| batch.iter().for_each(|group| received_bytes += group.bytes.len())) {}
        });
    }
    assert_eq!(received_bytes, ROUND_COUNT * peer_count * size, "datagrams were lost: raise net.core.rmem_max");
    micros.map(|total| total / (ROUND_COUNT * peer_count) as f64)
}

/// Endpoint 0, the hub, and its peers.
struct Star {
    endpoints: Vec<Endpoint>,
    start: Instant,
}

impl Star {
    fn new(mtu: usize) -> Self {
        let create_key = |index: usize| NodeKey::from_seed(blake3::hash(&index.to_le_bytes()).into());
        let sockets = bind_sockets(VOTER_COUNT + 1);
        let members = sockets.iter().enumerate().map(|(index, socket)| {
            let addresses = vec![socket.local_address().to_string()];
            Member::new(format!("node-{index}"), create_key(index).public_keys(), addresses, Quota::DEFAULT)
        });
        let roster = SignedRoster::create_single_authority([0; 32], members.collect(), Budget::DEFAULT).unwrap();
        let endpoints = sockets.into_iter().enumerate().map(|(index, socket)| {
            let (id, config) = (MemberId(index as u16), Config { mtu, ..Config::default() });
            Endpoint::new(Box::new(socket), &create_key(index), id, roster.roster().clone(), config).unwrap()
        });
        Self { endpoints: endpoints.collect(), start: Instant::now() }
    }

    /// Returns the hub's time to send, and to receive, one packet.
    fn measure_packets(&mut self, peer_count: usize, class: Class, size: usize) -> [f64; 2] {
        let bytes: Bytes = (0..size).map(|index| index as u8).collect();
        [true, false].map(|is_outbound| {
            let total: f64 = (0..ROUND_COUNT).map(|_| self.run_round(peer_count, class, &bytes, is_outbound)[0]).sum();
            total / (ROUND_COUNT * peer_count) as f64
        })
    }

    /// Transfers one packet between the hub and each peer. Returns the time of the hub and that of all peers.
    fn run_round(&mut self, peer_count: usize, class: Class, bytes: &Bytes, is_outbound: bool) -> [f64; 2] {
        let (mut micros, mut delivered_count, now) = ([0.0; 2], 0, self.start.elapsed());
        let create_transmit = |index: usize| Transmit { peer: MemberId(index as u16), class, bytes: bytes.clone() };
        micros[usize::from(!is_outbound)] += measure_cpu_micros(|| {
            if is_outbound {
                self.endpoints[0].send_all(now, &mut (1..=peer_count).map(create_transmit).collect());
            } else {
                self.endpoints[1..=peer_count].iter_mut().for_each(|endpoint| endpoint.send(now, create_transmit(0)));
            }
        });
        let deadline = now + Duration::from_secs(10);
        while delivered_count < peer_count {
            let now = self.start.elapsed();
            assert!(now < deadline, "{delivered_count} of {peer_count} packets arrived");
            for (micros, indexes) in micros.iter_mut().zip([0..=0, 1..=peer_count]) {
                *micros += measure_cpu_micros(|| {
                    for endpoint in &mut self.endpoints[indexes] {
                        while endpoint.receive(now, |_, _, packet| delivered_count += usize::from(packet == bytes)) {}
                        endpoint.flush(now);
                    }
                });
            }
        }
        micros
    }
}
