//! Experiment: this transport against quinn-proto, on the same emulated loopback sockets and a virtual clock.

#[allow(dead_code)]
#[path = "../../nuhaven-harness/src/emulation.rs"]
mod emulation;

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use emulation::{EmulatedSocket, EmulationConfig, LinkProfile};
use nuhaven_net::{Config, Datagrams, Endpoint, Socket, UdpSocket};
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::roster::{Budget, Member, Quota, SignedRoster};
use nuhaven_proto::types::{Class, MemberId, Transmit};
use quinn_proto as quic;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};

const TICK: Duration = Duration::from_millis(2);

trait Link {
    /// Receives, sends `outgoing` to node 0, flushes, and returns the received messages.
    fn run_tick(&mut self, now: Duration, outgoing: Vec<Bytes>) -> Vec<Bytes>;
    /// Datagrams and wire bytes.
    fn get_sent(&self) -> (u64, u64);
}

impl Link for Endpoint {
    fn run_tick(&mut self, now: Duration, outgoing: Vec<Bytes>) -> Vec<Bytes> {
        let mut received = Vec::new();
        while self.receive(now, |_, _, bytes| received.push(bytes)) {}
        outgoing
            .into_iter()
            .for_each(|bytes| self.send(now, Transmit { peer: MemberId(0), class: Class::Pull, bytes }));
        self.flush(now);
        received
    }

    fn get_sent(&self) -> (u64, u64) {
        (self.counters().sent.datagrams, self.counters().sent.wire_bytes)
    }
}

/// One unidirectional stream per message, so that a loss delays no other message.
struct QuicLink {
    socket: Box<dyn Socket>,
    endpoint: quic::Endpoint,
    connection: Option<(quic::ConnectionHandle, quic::Connection)>,
    origin: Instant,
    backlog: VecDeque<Bytes>,
    streams: HashMap<quic::StreamId, Vec<u8>>,
    buffer: Vec<u8>,
}

impl Link for QuicLink {
    fn run_tick(&mut self, now: Duration, outgoing: Vec<Bytes>) -> Vec<Bytes> {
        let (instant, mut received) = (self.origin + now, Vec::new());
        self.backlog.extend(outgoing);
        while self.socket.receive(now, &mut |datagrams| {
            let mut bytes = BytesMut::from(datagrams.bytes);
            for segment in datagrams.iter() {
                match self.endpoint.handle(
                    instant,
                    datagrams.address,
                    None,
                    None,
                    bytes.split_to(segment.len()),
                    &mut Vec::new(),
                ) {
                    Some(quic::DatagramEvent::NewConnection(incoming)) => {
                        self.connection = self.endpoint.accept(incoming, instant, &mut Vec::new(), None).ok();
                    }
                    Some(quic::DatagramEvent::ConnectionEvent(_, event)) => {
                        self.connection.as_mut().unwrap().1.handle_event(event)
                    }
                    _ => {}
                }
            }
        }) {}
        let Some((handle, connection)) = &mut self.connection else { return received };
        connection.handle_timeout(instant);
        while let Some(event) = connection.poll_endpoint_events() {
            self.endpoint.handle_event(*handle, event).into_iter().for_each(|event| connection.handle_event(event));
        }
        while connection.poll().is_some() {}
        while let Some(id) = connection.streams().accept(quic::Dir::Uni) {
            self.streams.insert(id, Vec::new());
        }
        self.streams.retain(|id, message| {
            let mut stream = connection.recv_stream(*id);
            let mut chunks = stream.read(true).unwrap();
            let is_open = loop {
                match chunks.next(usize::MAX) {
                    Ok(Some(chunk)) => message.extend_from_slice(&chunk.bytes),
                    result => break result.is_err(),
                }
            };
            let _ = chunks.finalize();
            if !is_open {
                received.push(std::mem::take(message).into());
            }
            is_open
        });
        while !self.backlog.is_empty()
            && let Some(id) = connection.streams().open(quic::Dir::Uni)
        {
            let mut stream = connection.send_stream(id);
            assert_eq!(stream.write_chunks(&mut [self.backlog.pop_front().unwrap()]).unwrap().chunks, 1);
            stream.finish().unwrap();
        }
        while let Some(transmit) = connection.poll_transmit(instant, 44, &mut self.buffer) {
            let segment_size = transmit.segment_size.unwrap_or(transmit.size);
            self.socket.send(
                now,
                &[Datagrams { address: transmit.destination, bytes: &self.buffer[..transmit.size], segment_size }],
            );
            self.buffer.clear();
        }
        self.socket.flush(now);
        received
    }

    fn get_sent(&self) -> (u64, u64) {
        let sent = self.connection.as_ref().unwrap().1.stats().udp_tx;
        (sent.datagrams, sent.bytes + 28 * sent.datagrams)
    }
}

fn create_sockets(profiles: &[LinkProfile], seed: u64) -> Vec<Box<dyn Socket>> {
    let sockets: Vec<_> = profiles.iter().map(|_| UdpSocket::bind(([127, 0, 0, 1], 0).into()).unwrap()).collect();
    let links: Vec<_> = sockets.iter().map(Socket::local_address).zip(profiles.iter().copied()).collect();
    let wrap = |(socket, id)| {
        let config = EmulationConfig { own_id: MemberId(id), seed, links: links.clone() };
        Box::new(EmulatedSocket::new(Box::new(socket), &config, Default::default())) as _
    };
    sockets.into_iter().zip(0..).map(wrap).collect()
}

fn create_links(name: &str, profiles: &[LinkProfile], seed: u64, mtu: usize) -> Vec<Box<dyn Link>> {
    let sockets = create_sockets(profiles, seed);
    let addresses: Vec<_> = sockets.iter().map(|socket| socket.local_address()).collect();
    if name == "nuhaven" {
        let create_key = |index: usize| NodeKey::from_seed([index as u8; 32]);
        let members = addresses.iter().enumerate().map(|(index, address)| {
            Member::new(
                format!("node-{index}"),
                create_key(index).public_keys(),
                vec![address.to_string()],
                Quota::DEFAULT,
            )
        });
        let roster = SignedRoster::create_single_authority([0; 32], members.collect(), Budget::DEFAULT).unwrap();
        let create = |(index, socket): (usize, _)| {
            let config = Config { mtu, uplink_bytes_per_second: profiles[index].uplink_bytes_per_second };
            Box::new(
                Endpoint::new(socket, &create_key(index), MemberId(index as u16), roster.roster().clone(), config)
                    .unwrap(),
            ) as _
        };
        return sockets.into_iter().enumerate().map(create).collect();
    }
    let mut transport = quic::TransportConfig::default();
    transport
        .max_concurrent_uni_streams(1000u32.into())
        .initial_mtu(1472)
        .min_mtu(1472)
        .mtu_discovery_config(None)
        .send_fairness(false)
        .send_window(1 << 30);
    if name == "quinn BBR" {
        transport.congestion_controller_factory(Arc::new(quic::congestion::BbrConfig::default()));
    }
    let transport = Arc::new(transport);
    let certified = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let key = rustls::pki_types::PrivatePkcs8KeyDer::from(certified.signing_key.serialize_der());
    let mut server = quic::ServerConfig::with_single_cert(vec![certified.cert.der().clone()], key.into()).unwrap();
    server.transport_config(transport.clone());
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certified.cert.der().clone()).unwrap();
    let mut client = quic::ClientConfig::with_root_certificates(roots.into()).unwrap();
    client.transport_config(transport);
    let origin = Instant::now();
    let create = |(index, socket)| {
        let mut endpoint = quic::Endpoint::new(Default::default(), Some(server.clone().into()), false, None);
        let connection =
            (index == 1).then(|| endpoint.connect(origin, client.clone(), addresses[0], "localhost").unwrap());
        Box::new(QuicLink {
            socket,
            endpoint,
            connection,
            origin,
            backlog: VecDeque::new(),
            streams: HashMap::new(),
            buffer: Vec::new(),
        }) as _
    };
    sockets.into_iter().enumerate().map(create).collect()
}

fn create_message(value: u32, size: usize) -> Bytes {
    value.to_le_bytes().repeat(size / 4).into()
}

fn read_value(message: &Bytes) -> u32 {
    assert!(message[4..] == message[..message.len() - 4]);
    u32::from_le_bytes(*message.first_chunk().unwrap())
}

/// Sends 125 messages/s of `fixed_size`, or of the default size mix, from node 1 to node 0.
fn measure_stream(
    name: &str,
    label: &str,
    profiles: [LinkProfile; 2],
    fixed_size: Option<usize>,
    seconds: u32,
    seed: u64,
) {
    let (mut links, mut random) = (create_links(name, &profiles, seed, 1500), ChaCha8Rng::seed_from_u64(seed));
    let (mut latencies, mut cpu_micros, mut byte_count, mut sent_count) = ([Vec::new(), Vec::new()], 0.0, 0, 0);
    for tick in 0..(seconds + 6) * 500 {
        let mixed_size = match random.random_range(0..100) {
            0..80 => 1024,
            80..97 => random.random_range(2..=16) << 10,
            _ => 65_536,
        };
        let size = fixed_size.unwrap_or(mixed_size);
        let is_sending = (500..(seconds + 1) * 500).contains(&tick) && size > 0 && random.random_bool(0.25);
        let outgoing = Vec::from_iter(is_sending.then(|| create_message(tick, size)));
        sent_count += outgoing.len();
        let start = clock_gettime(ClockId::ThreadCPUTime);
        links[1].run_tick(TICK * tick, outgoing);
        let received = links[0].run_tick(TICK * tick, Vec::new());
        cpu_micros += Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - start).unwrap().as_secs_f64() * 1e6;
        for message in received {
            byte_count += message.len();
            latencies[usize::from(message.len() == 65_536)].push((tick - read_value(&message)) * 2);
        }
    }
    let lost_count = sent_count - latencies.concat().len();
    let [small, large] = latencies.map(|mut values| {
        values.sort();
        [500, 900, 990, 999].map(|rank| values.get(values.len() * rank / 1000).copied().unwrap_or(0))
    });
    let wire_ratio = (links[0].get_sent().1 + links[1].get_sent().1) as f64 / byte_count as f64;
    let [reverse, forward] = [0, 1].map(|index| links[index].get_sent().0 / u64::from(seconds));
    let cpu_micros = cpu_micros / f64::from(seconds * 125);
    println!(
        "{label} {name:12} p50/90/99/99.9 small {small:?} 64K {large:?} lost {lost_count} wire {wire_ratio:.3} datagrams/s {forward}+{reverse} cpu/message {cpu_micros:.1}"
    );
}

/// Node 0 keeps 1 MiB outstanding at each of `peer_count` peers for 20 s.
fn measure_catch_up(
    label: &str,
    receiver: LinkProfile,
    create_peer: fn(usize) -> LinkProfile,
    peer_count: usize,
    mtu: usize,
) {
    let profiles: Vec<_> = [receiver].into_iter().chain((1..=peer_count).map(create_peer)).collect();
    let mut links = create_links("nuhaven", &profiles, 0, mtu);
    let (mut outstanding, mut byte_count) = (vec![VecDeque::new(); peer_count + 1], 0);
    for tick in 0..10_000 {
        for index in 1..=peer_count {
            outstanding[index].retain(|start| tick - start < 1500);
            let outgoing = vec![create_message(index as u32, 16_384); 64 - outstanding[index].len()];
            outstanding[index].resize(64, tick);
            links[index].run_tick(TICK * tick, outgoing);
        }
        for message in links[0].run_tick(TICK * tick, Vec::new()) {
            byte_count += message.len();
            outstanding[read_value(&message) as usize].pop_front();
        }
    }
    let sent: u64 = links.iter().map(|link| link.get_sent().1).sum();
    println!(
        "catch-up {label}, {peer_count} peers, MTU {mtu}: {:.2} MB/s, sent {:.2}x",
        byte_count as f64 / 20e6,
        sent as f64 / byte_count as f64
    );
}

fn main() {
    let mode = std::env::args().nth(1).unwrap_or_default();
    for seed in 0..3 {
        for name in ["nuhaven", "quinn BBR", "quinn Cubic"] {
            if mode == "latency" {
                measure_stream(name, "80 ms", [0, 3].map(LinkProfile::new_wan), None, 600, seed);
            } else if mode == "cpu" && name != "quinn Cubic" {
                for size in [0, 1024, 65_536] {
                    measure_stream(name, &format!("size {size}"), [LinkProfile::LAN; 2], Some(size), 60, seed);
                }
            }
        }
    }
    for (peer_count, mtu) in [(1, 1500), (8, 1500), (16, 1500), (8, 60_000)].into_iter().filter(|_| mode == "catch-up")
    {
        measure_catch_up("wan", LinkProfile::new_wan(0), LinkProfile::new_wan, peer_count, mtu);
        measure_catch_up("satellite", LinkProfile::new_satellite(0), LinkProfile::new_wan, peer_count, mtu);
        let create_uncapped = |index| LinkProfile::new_wan(index).with_mbit(1000.0, 1000.0);
        measure_catch_up("1 Gbit/s wan", create_uncapped(0), create_uncapped, peer_count, mtu);
    }
}
