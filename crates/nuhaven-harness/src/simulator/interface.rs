//! A host's network interface: carries datagrams between its socket and the network, over its access link.

use std::collections::{BTreeMap, VecDeque};
use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use nuhaven_proto::types::MemberId;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHasher;
use serde::Serialize;

use super::link::Link;
use super::network::{ArrivalKey, Network};
use super::socket::{DatagramGroup, MemorySocket, SharedBuffers};
use super::time::Nanos;

/// Jitter adds up to this fraction of the delay.
const JITTER_DIVISOR: Nanos = 10;

/// Bytes include IP and UDP headers. Drops are datagrams.
#[derive(Debug, Default, Serialize)]
pub struct InterfaceCounters {
    pub sent_bytes: u64,
    pub sent_datagrams: u64,
    pub received_bytes: u64,
    pub received_datagrams: u64,
    lost_datagrams: u64,
    uplink_drops: u64,
    downlink_drops: u64,
    receive_buffer_drops: u64,
}

pub struct Interface {
    pub counters: InterfaceCounters,
    /// Covers the receiver, arrival time and size of every group that this host has sent.
    pub hasher: FxHasher,
    member: MemberId,
    rng: ChaCha8Rng,
    pub buffers: SharedBuffers,
    uplink: Link,
    sent_group_count: u32,
    /// The earliest arrival time of the groups sent since [`Self::take_first_arrival`].
    first_arrival: Nanos,
    /// Groups that have not reached the downlink.
    arrivals: BTreeMap<ArrivalKey, DatagramGroup>,
    downlink: Link,
    /// Groups on the downlink, with the times at which they reach the socket.
    downlink_queue: VecDeque<(Nanos, DatagramGroup)>,
}

impl Interface {
    /// `link_speeds` holds the downlink and uplink speeds in bytes per second.
    pub fn new(member: MemberId, link_speeds: Option<(u64, u64)>, seed: [u8; 32]) -> Self {
        let (downlink_speed, uplink_speed) = link_speeds.unzip();
        Self {
            counters: InterfaceCounters::default(),
            hasher: FxHasher::default(),
            member,
            rng: ChaCha8Rng::from_seed(seed),
            buffers: Arc::default(),
            uplink: Link::new(uplink_speed),
            sent_group_count: 0,
            first_arrival: Nanos::MAX,
            arrivals: BTreeMap::new(),
            downlink: Link::new(downlink_speed),
            downlink_queue: VecDeque::new(),
        }
    }

    /// Replaces both links. Groups on the old downlink reach the socket at once; those on the old uplink keep their times.
    pub fn set_link_speeds(&mut self, now: Nanos, link_speeds: Option<(u64, u64)>) {
        self.fill_socket(now);
        self.downlink_queue.iter_mut().for_each(|(time, _)| *time = now);
        let (downlink_speed, uplink_speed) = link_speeds.unzip();
        (self.downlink, self.uplink) = (Link::new(downlink_speed), Link::new(uplink_speed));
    }

    /// Returns the empty socket of a new process.
    pub fn bind_socket(&mut self) -> MemorySocket {
        self.buffers = Arc::default();
        MemorySocket { member: self.member, buffers: self.buffers.clone() }
    }

    pub fn collect_inbox(&mut self, network: &Network) {
        self.arrivals.extend(network.hosts[self.member.index()].inbox.lock().drain(..));
    }

    /// A lower bound of the time from which the socket is readable: 0 if it is, `Nanos::MAX` if nothing is in flight.
    pub fn get_readable_time(&self) -> Nanos {
        if self.buffers.lock().is_readable() {
            return 0;
        }
        let get_arrival = || self.arrivals.first_key_value().map_or(Nanos::MAX, |((time, ..), _)| *time);
        self.downlink_queue.front().map_or_else(get_arrival, |(time, _)| *time)
    }

    /// Moves the groups that pass the downlink by `now` into the socket. Without a process they are dropped.
    pub fn fill_socket(&mut self, now: Nanos) {
        while let Some(entry) = self.arrivals.first_entry().filter(|entry| entry.key().0 <= now) {
            let ((arrival, ..), group) = entry.remove_entry();
            for mut group in group.split_by_size(self.downlink.get_max_group_size()) {
                let mut end = None;
                self.counters.downlink_drops += group.retain_datagrams(|wire_size| {
                    let Some(time) = self.downlink.admit_datagram(arrival, wire_size) else { return false };
                    end = Some(time);
                    self.counters.received_bytes += wire_size as u64;
                    self.counters.received_datagrams += 1;
                    true
                });
                self.downlink_queue.extend(end.map(|end| (end, group)));
            }
        }
        while let Some((time, group)) = self.downlink_queue.pop_front_if(|(time, _)| *time <= now) {
            if Arc::strong_count(&self.buffers) > 1 {
                self.counters.receive_buffer_drops +=
                    self.buffers.lock().push_incoming(Duration::from_nanos(time), group);
            }
        }
    }

    /// Returns the number of groups that the endpoint has read since the last call.
    pub fn take_read_count(&mut self) -> u64 {
        std::mem::take(&mut self.buffers.lock().read_count)
    }

    /// Carries the groups that the endpoint has sent to their receivers' inboxes, and returns their number.
    pub fn drain_socket(&mut self, now: Nanos, network: &Network) -> u64 {
        let outgoing = &mut self.buffers.lock().outgoing;
        let group_count = outgoing.len() as u64;
        let max_group_size = self.uplink.get_max_group_size();
        for mut group in outgoing.drain(..).flat_map(|group| group.split_by_size(max_group_size)) {
            let (receiver, mut departure) = (std::mem::replace(&mut group.peer, self.member), now);
            self.counters.uplink_drops += group.retain_datagrams(|wire_size| {
                self.counters.sent_bytes += wire_size as u64;
                self.counters.sent_datagrams += 1;
                self.uplink.admit_datagram(now, wire_size).inspect(|end| departure = *end).is_some()
            });
            self.counters.lost_datagrams += group.retain_datagrams(|_| !self.rng.random_bool(network.loss_probability));
            if group.bytes.is_empty() || !network.is_connected(self.member, receiver) {
                continue;
            }
            let delay = network.get_delay(self.member, receiver);
            let arrival = departure + delay + self.rng.random_range(0..=delay / JITTER_DIVISOR);
            (arrival, receiver, group.bytes.len()).hash(&mut self.hasher);
            self.first_arrival = self.first_arrival.min(arrival);
            self.sent_group_count = self.sent_group_count.wrapping_add(1);
            network.hosts[receiver.index()].inbox.lock().push(((arrival, self.member, self.sent_group_count), group));
        }
        group_count
    }

    /// Returns the earliest arrival time of the groups sent since the last call, or `Nanos::MAX`.
    pub fn take_first_arrival(&mut self) -> Nanos {
        std::mem::replace(&mut self.first_arrival, Nanos::MAX)
    }
}
