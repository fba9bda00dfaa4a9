//! The endpoint state that all peers share.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use nuhaven_proto::roster::Roster;
use nuhaven_proto::types::MemberId;

use crate::batch::Batch;
use crate::handshake::{Identity, MAC_SIZE};
use crate::introduction::Introduction;
use crate::rate_limit::RateLimit;
use crate::resolver::Resolver;
use crate::wire::TimingResponse;
use crate::{Config, Counters};

/// Parity is sent for this long after a loss on any link.
const PARITY_DURATION: Duration = Duration::from_secs(60);

pub struct Context {
    pub now: Duration,
    /// The time at which the datagram that is being handled reached this host.
    pub arrival_time: Duration,
    pub identity: Identity,
    pub mtu: usize,
    pub rekey_bytes: u64,
    pub batch: Batch,
    pub local_ip: IpAddr,
    /// This node's roster addresses, if its socket may have several to send from.
    pub source_names: Vec<String>,
    pub source_resolver: Resolver,
    /// The peer of each unanswered initiation, by its MAC.
    pub initiations: BTreeMap<[u8; MAC_SIZE], MemberId>,
    pub rejection_limit: RateLimit,
    pub shared_response_limit: RateLimit,
    /// The bytes that have arrived in frames of pull responses, from all peers.
    pub response_byte_count: u64,
    pub own_introduction: Introduction,
    pub counters: Counters,
    pub memory: MemoryUsage,
    /// Queued bytes that wait only for the scheduler.
    pub uplink_backlog: usize,
    /// A confirmed queue in the uplink delays this node's requests, so no session times out.
    pub is_uplink_draining: bool,
    /// How much longer than in an unloaded network a peer may take to respond.
    pub response_margin: Duration,
    /// Number of handshake steps so far that needed X25519. It bounds the work of one call.
    pub key_exchange_count: u64,
    pub parity_until: Duration,
    /// The latest time until which the pacing of a session holds datagrams back.
    pub paced_until: Duration,
    /// Those of the datagrams that are being handled.
    pub timing_responses: Vec<TimingResponse>,
}

/// Bytes held for all peers.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct MemoryUsage {
    pub queued: usize,
    pub retransmit: usize,
    pub reassembly: usize,
}

impl MemoryUsage {
    pub fn get_send_bytes(&self) -> usize {
        self.queued + self.retransmit
    }
}

impl Context {
    pub fn new(identity: Identity, config: Config, local_ip: IpAddr) -> Self {
        Self {
            now: Duration::ZERO,
            identity,
            mtu: config.mtu,
            rekey_bytes: config.rekey_bytes,
            batch: Batch::default(),
            arrival_time: Duration::ZERO,
            local_ip,
            source_names: Vec::new(),
            source_resolver: Resolver::default(),
            initiations: BTreeMap::new(),
            rejection_limit: RateLimit::default(),
            shared_response_limit: RateLimit::default(),
            response_byte_count: 0,
            own_introduction: Introduction::default(),
            counters: Counters::default(),
            memory: MemoryUsage::default(),
            uplink_backlog: 0,
            is_uplink_draining: false,
            response_margin: Duration::ZERO,
            key_exchange_count: 0,
            parity_until: Duration::ZERO,
            paced_until: Duration::ZERO,
            timing_responses: Vec::new(),
        }
    }

    pub fn set_roster(&mut self, roster: &Roster) {
        let transport_key = roster.members.get(self.identity.id.index()).map(|member| member.keys.transport);
        self.own_introduction =
            Introduction { roster_version: roster.version, transport_key: transport_key.unwrap_or_default() };
        self.update_source_names(roster);
    }

    fn update_source_names(&mut self, roster: &Roster) {
        let names = roster.members.get(self.identity.id.index()).map_or(&[][..], |member| &member.addresses);
        let is_single_address = matches!(names, [name] if name.parse::<SocketAddr>().is_ok());
        self.source_names =
            if is_single_address || !self.local_ip.is_unspecified() { Vec::new() } else { names.to_vec() };
    }

    /// Returns whether the socket has the address family of `address`.
    pub fn can_send_to(&self, address: SocketAddr) -> bool {
        self.local_ip == Ipv6Addr::UNSPECIFIED || address.is_ipv4() == self.local_ip.is_ipv4()
    }

    pub fn record_loss(&mut self) {
        self.parity_until = self.now + PARITY_DURATION;
    }
}

#[inline(always)]
pub fn find_earliest(deadlines: impl IntoIterator<Item = Option<Duration>>) -> Option<Duration> {
    deadlines.into_iter().flatten().min()
}

#[cfg(test)]
pub fn create_test_context() -> Context {
    let (identity, _) = crate::handshake::tests::create_side(0);
    Context::new(identity, Config { mtu: 1500, ..Config::default() }, [127, 0, 0, 1].into())
}
