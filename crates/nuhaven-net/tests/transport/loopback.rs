//! Real sockets, name resolution and the waker.

use std::time::{Duration, Instant};

use bytes::Bytes;
use nuhaven_net::{Config, Datagrams, Endpoint, Socket, UdpSocket, Waker};
use nuhaven_proto::types::{Class, MAX_PACKET_SIZE, MemberId, Transmit};

use crate::network::{create_key, create_roster};

const TIMEOUT: Duration = Duration::from_secs(60);

/// Each side has the IP address that it binds and its host in the roster.
fn create_endpoints(sides: [(&str, &str); 2], config: Config) -> [Endpoint; 2] {
    let sockets =
        [0, 1].map(|index| (index, UdpSocket::bind(format!("{}:0", sides[index].0).parse().unwrap()).unwrap()));
    let roster = create_roster(
        sockets.iter().map(|(index, socket)| format!("{}:{}", sides[*index].1, socket.local_address().port())),
    );
    sockets.map(|(index, socket)| {
        Endpoint::new(Box::new(socket), &create_key(index), MemberId(index as u16), roster.clone(), config).unwrap()
    })
}

/// Sends a packet of the largest size from endpoint 0 to endpoint 1.
#[track_caller]
fn assert_transfer(endpoints: &mut [Endpoint; 2], start: Instant) {
    let bytes: Bytes = (0..MAX_PACKET_SIZE).map(|index| (index % 251) as u8).collect();
    let (waker, mut received) = (Waker::new().unwrap(), None);
    endpoints[0].send(start.elapsed(), Transmit { peer: MemberId(1), class: Class::Pull, bytes: bytes.clone() });
    while received.is_none() && start.elapsed() < TIMEOUT {
        for endpoint in &mut *endpoints {
            endpoint.wait(&waker, Duration::from_millis(1), true);
            endpoint.receive(start.elapsed(), |peer, class, packet| received = Some((peer, class, packet)));
            endpoint.flush(start.elapsed());
        }
    }
    assert!(received == Some((MemberId(0), Class::Pull, bytes)), "no packet at {}", endpoints[1].local_address());
}

#[test]
fn largest_packets_cross_ipv4_and_ipv6_sockets_through_a_rekey() {
    for (sides, mtu) in [
        ([("127.0.0.1", "127.0.0.1"); 2], 1500),
        ([("127.0.0.1", "127.0.0.1"); 2], Config::MAX_MTU),
        ([("127.0.0.1", "localhost"); 2], Config::MIN_MTU),
        ([("[::1]", "[::1]"); 2], Config::MIN_MTU),
        ([("[::]", "[::1]"); 2], 1500),
        ([("[::]", "127.0.0.1"); 2], 1500),
    ] {
        let (mut endpoints, start) =
            (create_endpoints(sides, Config { mtu, rekey_bytes: 1 << 20, ..Config::default() }), Instant::now());
        while endpoints[1].counters().handshakes < 3 {
            assert_transfer(&mut endpoints, start);
        }
    }
}

#[test]
fn wildcard_socket_answers_from_the_address_that_was_contacted() {
    for wildcard in ["0.0.0.0", "[::]"] {
        let mut endpoints = create_endpoints([("127.0.0.1", "127.0.0.1"), (wildcard, "127.0.0.2")], Config::default());
        assert_transfer(&mut endpoints, Instant::now());
        assert_eq!(endpoints[0].get_peer_info(MemberId(1)).unwrap().address.ip().to_string(), "127.0.0.2");
    }
}

#[test]
fn arrival_time_excludes_the_time_for_which_the_socket_is_unread() {
    let (mut socket, start) = (UdpSocket::bind(([127, 0, 0, 1], 0).into()).unwrap(), Instant::now());
    let (address, pause, mut age) = (socket.local_address(), Duration::from_millis(50), Duration::ZERO);
    // The kernel enables timestamps asynchronously.
    while age < pause / 2 {
        assert!(start.elapsed() < TIMEOUT, "the age of a datagram is {age:?} after {pause:?}");
        socket.send(start.elapsed(), &[Datagrams::from_single(address, b"x")]);
        std::thread::sleep(pause);
        let now = start.elapsed();
        socket.receive(now, &mut |batch| age = now.saturating_sub(batch[0].arrival_time.unwrap()));
    }
}

#[test]
fn no_wake_up_is_lost() {
    let [endpoint, _] = create_endpoints([("127.0.0.1", "127.0.0.1"); 2], Config::default());
    let (start, waker) = (Instant::now(), Waker::new().unwrap());
    for round in 0..200 {
        std::thread::scope(|scope| {
            scope.spawn(|| waker.wake());
            endpoint.wait(&waker, TIMEOUT, round % 2 == 0);
        });
        assert!(start.elapsed() < TIMEOUT);
    }
}

/// Has this many empty datagrams waiting.
struct EmptyDatagramSocket(usize);

impl Socket for EmptyDatagramSocket {
    fn send(&mut self, _: Duration, _: &[Datagrams<'_>]) {}

    fn receive(&mut self, _: Duration, handler: &mut dyn FnMut(&[Datagrams<'_>])) -> bool {
        handler(&[Datagrams::from_single(self.local_address(), &[])]);
        self.0 -= 1;
        self.0 > 0
    }

    fn local_address(&self) -> std::net::SocketAddr {
        ([127, 0, 0, 1], 1).into()
    }

    fn readable_fd(&self) -> Option<std::os::fd::BorrowedFd<'_>> {
        None
    }
}

#[test]
fn receive_returns_during_a_flood_of_empty_datagrams() {
    let socket = Box::new(EmptyDatagramSocket(1_000_000));
    let roster = create_roster(["127.0.0.1:1", "127.0.0.1:2"].into_iter().map(String::from));
    let mut endpoint = Endpoint::new(socket, &create_key(0), MemberId(0), roster, Config::default()).unwrap();
    assert!(endpoint.receive(Duration::ZERO, |_, _, _| panic!("an empty datagram holds no packet")));
    assert!(endpoint.counters().rejected_datagrams > 0);
}
