//! The endpoint state that all peers share.

use std::time::Duration;

use crate::batch::Batch;
use crate::handshake::Identity;
use crate::resolver::Resolver;
use crate::{Config, Counters};

/// Parity is sent for this long after a loss on any link.
const PARITY_DURATION: Duration = Duration::from_secs(60);

pub struct Context {
    pub now: Duration,
    pub identity: Identity,
    pub mtu: usize,
    pub rekey_bytes: u64,
    pub batch: Batch,
    pub resolver: Resolver,
    pub counters: Counters,
    pub memory: MemoryUsage,
    /// Queued bytes that wait only for the scheduler.
    pub uplink_backlog: usize,
    /// Number of handshake steps so far that needed X25519. It bounds the work of one call.
    pub key_exchange_count: u64,
    pub parity_until: Duration,
    /// The latest time until which the pacing of a session holds datagrams back.
    pub paced_until: Duration,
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
    pub fn new(identity: Identity, config: Config, resolver: Resolver) -> Self {
        Self {
            now: Duration::ZERO,
            identity,
            mtu: config.mtu,
            rekey_bytes: config.rekey_bytes,
            batch: Batch::default(),
            resolver,
            counters: Counters::default(),
            memory: MemoryUsage::default(),
            uplink_backlog: 0,
            key_exchange_count: 0,
            parity_until: Duration::ZERO,
            paced_until: Duration::ZERO,
        }
    }

    pub fn record_loss(&mut self) {
        self.parity_until = self.now + PARITY_DURATION;
    }
}

pub fn find_earliest(deadlines: impl IntoIterator<Item = Option<Duration>>) -> Option<Duration> {
    deadlines.into_iter().flatten().min()
}

#[cfg(test)]
pub fn create_test_context() -> Context {
    let (identity, _) = crate::handshake::tests::create_side(0);
    Context::new(identity, Config { mtu: 1500, ..Config::default() }, Resolver::new([127, 0, 0, 1].into()))
}
