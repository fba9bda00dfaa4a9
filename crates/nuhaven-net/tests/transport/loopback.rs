//! Real sockets, name resolution and the waker.

use std::time::{Duration, Instant};

use bytes::Bytes;
use nuhaven_net::{Config, Endpoint, Socket, UdpSocket, Waker};
use nuhaven_proto::types::{Class, MAX_PACKET_SIZE, MemberId, Transmit};

use crate::network::{create_key, create_roster};

const TIMEOUT: Duration = Duration::from_secs(60);

fn create_endpoints(host: &str, mtu: usize) -> [Endpoint; 2] {
    let address = if host == "[::1]" { "[::1]:0" } else { "127.0.0.1:0" }.parse().unwrap();
    let sockets = [0, 1].map(|index| (index, UdpSocket::bind(address).unwrap()));
    let roster = create_roster(sockets.iter().map(|(_, socket)| format!("{host}:{}", socket.local_address().port())));
    let config = Config { mtu, ..Config::default() };
    sockets.map(|(index, socket)| {
        Endpoint::new(Box::new(socket), &create_key(index), MemberId(index as u16), roster.clone(), config).unwrap()
    })
}

#[test]
fn largest_packet_crosses_real_sockets() {
    let bytes: Bytes = (0..MAX_PACKET_SIZE).map(|index| (index % 251) as u8).collect();
    for (host, mtu) in [
        ("127.0.0.1", 1500),
        ("127.0.0.1", Config::MAX_MTU),
        ("localhost", Config::MIN_MTU),
        ("[::1]", Config::MIN_MTU),
    ] {
        let mut endpoints = create_endpoints(host, mtu);
        let (start, waker) = (Instant::now(), Waker::new().unwrap());
        let mut received = None;
        while received.is_none() && start.elapsed() < TIMEOUT {
            let counters = endpoints[0].counters();
            if counters.queued_bytes + counters.buffered_bytes == 0 {
                endpoints[0]
                    .send(start.elapsed(), Transmit { peer: MemberId(1), class: Class::Pull, bytes: bytes.clone() });
            }
            for endpoint in &mut endpoints {
                endpoint.wait(&waker, Duration::from_millis(1), true);
                endpoint.receive(start.elapsed(), |peer, class, packet| received = Some((peer, class, packet)));
                endpoint.flush(start.elapsed());
            }
        }
        assert!(received == Some((MemberId(0), Class::Pull, bytes.clone())), "host {host}, mtu {mtu}");
    }
}

#[test]
fn no_wake_up_is_lost() {
    let [endpoint, _] = create_endpoints("127.0.0.1", 1500);
    let (start, waker) = (Instant::now(), Waker::new().unwrap());
    for round in 0..200 {
        std::thread::scope(|scope| {
            scope.spawn(|| waker.wake());
            endpoint.wait(&waker, TIMEOUT, round % 2 == 0);
        });
        assert!(start.elapsed() < TIMEOUT);
    }
}
