//! Statistics of an endpoint and of its peers.

use std::{net::SocketAddr, time::Duration};

use nuhaven_proto::types::Class;
use nuhaven_proto::version::Version;

use crate::wire::CLASSES;

/// Totals of one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Bytes of all datagrams, including IP and UDP headers.
    pub wire_bytes: u64,
    pub datagrams: u64,
    /// Complete packets, indexed by `Class as usize`.
    pub class_packets: [u64; CLASSES.len()],
    /// Bytes of complete packets, without transport overhead, indexed by `Class as usize`.
    pub class_bytes: [u64; CLASSES.len()],
}

impl Traffic {
    pub(crate) fn record_packet(&mut self, class: Class, size: usize) {
        self.class_packets[class as usize] += 1;
        self.class_bytes[class as usize] += size as u64;
    }
}

/// Totals since the endpoint was created, except for the fields marked as gauges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    pub sent: Traffic,
    pub received: Traffic,
    /// Datagrams that a peer reported missing and whose content was queued again.
    pub retransmitted_datagrams: u64,
    /// Lost datagrams that were reconstructed from parity.
    pub recovered_datagrams: u64,
    /// Packets dropped at a memory limit, for a peer that does not answer or is no active member, or as stale votes.
    pub dropped_packets: u64,
    /// Received datagrams that were malformed, unauthenticated, replayed or over a rate limit.
    pub rejected_datagrams: u64,
    /// Completed handshakes, in either role.
    pub handshakes: u64,
    /// Gauge: peers with an established session.
    pub session_count: u64,
    /// Gauge: the configured bytes per second, or fewer if the uplink is slower. 0 without pacing.
    pub pacing_rate: u64,
    /// Gauge: bytes that wait in send queues.
    pub queued_bytes: u64,
    /// Gauge: the queued bytes that wait only for the uplink, not for a peer's window or handshake.
    pub uplink_backlog_bytes: u64,
    /// Gauge: bytes in retransmit and reassembly buffers.
    pub buffered_bytes: u64,
}

/// State of an established session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerInfo {
    pub address: SocketAddr,
    pub round_trip_time: Duration,
    /// Size of the largest IP packet that is sent to the peer.
    pub path_mtu: usize,
    /// Monotonic time of the last authenticated datagram.
    pub last_received: Duration,
    /// What the peer has stated in the session's handshake.
    pub version: Version,
    /// The highest one that both nodes support.
    pub wire_version: u8,
}
