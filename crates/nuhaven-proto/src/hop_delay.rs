//! The one estimate of the network's queueing delay. Every repair timeout, retry and lifetime of shards is its value in an
//! unloaded network plus a margin for the hops that it waits for, so a repair starts on a loss and not on a queue.
//!
//! `sync::hop_estimator` measures it.

use std::time::Duration;

/// A queue's delay varies about as much as its mean.
const VARIATION_FACTOR: u32 = 2;

/// The packets that follow each other in what a timeout waits for.
#[derive(Clone, Copy, Debug)]
pub enum Hops {
    One = 1,
    /// A request and its reply.
    RoundTrip = 2,
    /// From a sender to a root, its stripe and their partners, and a round trip for missing shards.
    Spread = 5,
    /// A spread, and the echo, ready and commit votes.
    Decision = 8,
}

/// The time that one hop spends in queues, beyond that in an unloaded network.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct HopDelay(pub Duration);

impl HopDelay {
    /// Returns what to add to a timeout that waits for `hops`. It is zero in a network with spare capacity.
    pub fn get_margin(self, hops: Hops) -> Duration {
        self.0 * VARIATION_FACTOR * hops as u32
    }
}

/// What the transport needs to tell queues from failures and from a slow uplink.
#[derive(Clone, Copy, Debug, Default)]
pub struct TransportDelays {
    /// The greater of the network's delay and `cpu_delay`.
    pub hop_delay: HopDelay,
    /// The part of this node's own delay in which it waits for its CPU.
    pub cpu_delay: HopDelay,
}
