//! An endpoint whose buffers hostile peers have filled, on in-memory sockets.

use std::net::SocketAddr;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::Duration;

use nuhaven_net::{Config, Datagrams, Endpoint, Socket};
use nuhaven_proto::types::{Class, MAX_PACKET_SIZE, MemberId, Transmit};
use parking_lot::Mutex;

use super::node::Node;

/// The clock stands still, so that no buffer expires.
const NOW: Duration = Duration::from_secs(1);
const HANDSHAKE_ROUND_COUNT: usize = 3;
/// The send buffers hold at least 56 MiB after an eviction, and the reassembly buffers 12 MiB.
const MIN_BUFFERED_BYTES: u64 = 68 << 20;

/// Each datagram's source, destination and bytes.
type Medium = Arc<Mutex<Vec<(SocketAddr, SocketAddr, Vec<u8>)>>>;

struct MemorySocket(SocketAddr, Medium);

impl Socket for MemorySocket {
    fn send(&mut self, _now: Duration, batch: &[Datagrams<'_>]) {
        for group in batch {
            self.1.lock().extend(group.iter().map(|bytes| (self.0, group.address, bytes.to_vec())));
        }
    }

    fn receive(&mut self, _now: Duration, handler: &mut dyn FnMut(&[Datagrams<'_>])) -> bool {
        let datagrams = Vec::from_iter(self.1.lock().extract_if(.., |(_, destination, _)| *destination == self.0));
        datagrams.iter().for_each(|(source, _, bytes)| handler(&[Datagrams::from_single(*source, bytes)]));
        false
    }

    fn local_address(&self) -> SocketAddr {
        self.0
    }

    fn readable_fd(&self) -> Option<BorrowedFd<'_>> {
        None
    }
}

fn poll_endpoint(endpoint: &mut Endpoint) {
    endpoint.receive(NOW, |_, _, _| ());
    endpoint.flush(NOW);
}

fn send_packet(endpoint: &mut Endpoint, peer: u16, size: usize) {
    endpoint.send(NOW, Transmit { peer: MemberId(peer), class: Class::Pull, bytes: vec![1; size].into() });
    endpoint.flush(NOW);
}

/// Returns member 0's endpoint, which has a session with every member. The `hostile_peers` have left packets incomplete,
/// and have acknowledged none of the distinct packets that it has sent them.
pub fn create_full_endpoint(node: &Node, hostile_peers: Range<u16>) -> Endpoint {
    let (roster, medium) = (node.engine.rosters().current().roster(), Medium::default());
    let create_endpoint = |index: u16| {
        let socket = Box::new(MemorySocket(([127, 0, 0, 1], index + 1).into(), medium.clone()));
        let config = Config { uplink_bytes_per_second: None, ..Config::default() };
        let key = node.scenario.derive_key(index.into());
        Endpoint::new_seeded(socket, &key, MemberId(index), roster.clone(), config, index.into()).unwrap()
    };
    let mut endpoint = create_endpoint(0);
    for index in 1..roster.members.len() as u16 {
        let mut peer = create_endpoint(index);
        send_packet(&mut peer, 0, 1);
        for _ in 0..HANDSHAKE_ROUND_COUNT {
            [&mut endpoint, &mut peer].into_iter().for_each(poll_endpoint);
        }
        assert!(endpoint.get_peer_info(MemberId(index)).is_some(), "precondition: member {index} has a session");
        if hostile_peers.contains(&index) {
            (0..2).for_each(|_| send_packet(&mut peer, 0, MAX_PACKET_SIZE));
            let mut is_kept = false;
            medium.lock().retain(|_| {
                is_kept = !is_kept;
                is_kept
            });
            poll_endpoint(&mut endpoint);
            (0..2).for_each(|_| send_packet(&mut endpoint, index, 1 << 16));
        }
        medium.lock().clear();
    }
    let byte_count = endpoint.counters().queued_bytes + endpoint.counters().buffered_bytes;
    assert!(byte_count >= MIN_BUFFERED_BYTES, "precondition: the buffers are full, but byte_count is {byte_count}");
    endpoint
}
