//! The paths between nodes: delay, loss and partitions.

use std::collections::BTreeMap;

use bytes::Bytes;
use nuhaven_proto::code::Shards;
use nuhaven_proto::message::Header;
use nuhaven_proto::types::{Class, MemberId, Transmit};
use nuhaven_proto::unit::Unit;
use nuhaven_proto::wire::Offer;
use parking_lot::Mutex;

use super::socket::DatagramGroup;
use super::time::{MILLISECOND, Nanos};
use crate::scenario::{self, Scenario};

const LAN_DELAY: Nanos = MILLISECOND / 4;
/// One-way delay within a site, and the increment per site of distance.
const SITE_DELAY: Nanos = 10 * MILLISECOND;
/// Extra one-way delay, which gives a round trip of 650 ms within a site.
const SATELLITE_DELAY: Nanos = 315 * MILLISECOND;
const WAN_LOSS_PROBABILITY: f64 = 0.005;

/// Returns whether a packet reaches its sender's transport.
pub type PacketFilter = Box<dyn Fn(&Packet) -> bool + Send + Sync>;

/// One `Transmit` of an engine.
#[derive(Clone, Debug)]
pub struct Packet {
    pub sender: MemberId,
    pub receiver: MemberId,
    pub class: Class,
    pub bytes: Bytes,
}

/// Returns the headers of the messages of `sender` that it pushes or offers in the `transmits` of one poll.
pub fn decode_own_headers(sender: MemberId, transmits: &[Transmit]) -> Vec<Header> {
    // Decoding is too slow for every relayed packet, so the sender is compared first.
    let has_sender_at =
        |transmit: &Transmit, offset| transmit.bytes.get(offset..offset + 2) == Some(&sender.0.to_le_bytes());
    let (mut headers, mut units) = (Vec::new(), BTreeMap::new());
    for transmit in transmits {
        if transmit.class == Class::Push && has_sender_at(transmit, 81) {
            headers.extend(Header::decode(transmit.bytes.clone()));
        } else if transmit.class == Class::Inject
            && has_sender_at(transmit, 64)
            && let Some(Offer { signature, descriptor, stripe, shard, .. }) = Offer::decode(&transmit.bytes)
        {
            let shards = units.entry(signature).or_insert_with(|| Shards::new(shard.len()));
            if !shards.indexes().contains(&stripe) {
                shards.push_shard(stripe, &shard);
                if shards.indexes().len() == usize::from(descriptor.data_shard_count) {
                    let unit = Unit::decode(shards, descriptor.data_shard_count);
                    headers.extend(unit.iter().flat_map(|unit| &unit.messages).map(|message| message.header().clone()));
                }
            }
        }
    }
    headers
}

/// Arrival time, sender and the sender's group number: a total order that is independent of thread timing.
pub type ArrivalKey = (Nanos, MemberId, u32);

#[derive(Default)]
pub struct Host {
    /// Only hosts on the same side of a partition can communicate.
    pub side: usize,
    /// Datagrams sent to this host that it has not collected yet, in any order.
    pub inbox: Mutex<Vec<(ArrivalKey, DatagramGroup)>>,
    is_on_all_sides: bool,
    site: u8,
    access_delay: Nanos,
}

/// Except for the inboxes, this state changes only between time steps.
pub struct Network {
    pub hosts: Vec<Host>,
    /// Per datagram.
    pub loss_probability: f64,
    pub filter: Option<PacketFilter>,
    is_wan: bool,
}

impl Network {
    pub fn new(scenario: &Scenario) -> Self {
        let hosts = scenario.roles.iter().map(|role| Host {
            is_on_all_sides: crate::adversary::is_on_all_sides(role),
            site: role.site,
            access_delay: if role.is_satellite { SATELLITE_DELAY } else { 0 },
            ..Host::default()
        });
        let is_wan = scenario.arguments.network == scenario::Network::Wan;
        let mut network = Self { hosts: hosts.collect(), loss_probability: 0.0, filter: None, is_wan };
        network.set_loss(None);
        network
    }

    /// `None` restores the loss probability of the profile.
    pub fn set_loss(&mut self, probability: Option<f64>) {
        self.loss_probability = probability.unwrap_or(if self.is_wan { WAN_LOSS_PROBABILITY } else { 0.0 });
    }

    /// Lower bound of every delay. Nodes cannot affect each other within a time step of this length.
    pub fn min_delay(&self) -> Nanos {
        if self.is_wan { SITE_DELAY } else { LAN_DELAY }
    }

    /// Returns the one-way delay without jitter.
    pub fn get_delay(&self, first: MemberId, second: MemberId) -> Nanos {
        let (first, second) = (&self.hosts[first.index()], &self.hosts[second.index()]);
        let distance = if self.is_wan { Nanos::from(first.site.abs_diff(second.site)) } else { 0 };
        self.min_delay() + distance * SITE_DELAY + first.access_delay + second.access_delay
    }

    pub fn is_connected(&self, first: MemberId, second: MemberId) -> bool {
        let (first, second) = (&self.hosts[first.index()], &self.hosts[second.index()]);
        first.side == second.side || first.is_on_all_sides || second.is_on_all_sides
    }
}
