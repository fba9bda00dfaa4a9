//! Endpoints on an in-memory network with a virtual clock.

use std::collections::{BTreeMap, HashMap};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::BorrowedFd;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use nuhaven_net::{Config, Counters, Datagrams, Endpoint, Socket};
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::roster::{Budget, Member, Quota, Roster, SignedRoster};
use nuhaven_proto::types::{Class, MemberId, Transmit};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const ROUND_TRIP_MILLIS: u64 = 80;
/// A seeded endpoint takes its timestamps from this clock. They are later than those of `create_initiation`.
const START_TIME: Duration = Duration::from_secs(1 << 33);

pub fn create_key(index: usize) -> NodeKey {
    NodeKey::from_seed(std::array::from_fn(|offset| (index as u16 + 1).to_le_bytes()[offset % 2]))
}

pub fn get_address(index: usize) -> SocketAddr {
    ([127, 0, 0, 1], 7000 + index as u16).into()
}

pub fn create_roster(addresses: impl IntoIterator<Item = String>) -> Arc<Roster> {
    let create_member = |(index, address)| {
        Member::new(format!("node-{index}"), create_key(index).public_keys(), vec![address], Quota::DEFAULT)
    };
    let members = addresses.into_iter().enumerate().map(create_member).collect();
    SignedRoster::create_single_authority([0; 32], members, Budget::DEFAULT).unwrap().roster().clone()
}

#[derive(Clone)]
pub struct Datagram {
    pub source: SocketAddr,
    pub destination: SocketAddr,
    pub bytes: Vec<u8>,
}

pub struct Medium {
    pub loss_probability: f64,
    pub duplicate_probability: f64,
    pub jitter: Duration,
    /// Indexes into `log` of datagrams to lose.
    pub lost_indexes: Vec<usize>,
    /// The source address that replaces each key in sent datagrams.
    pub spoofed_sources: HashMap<SocketAddr, SocketAddr>,
    /// Every datagram that an endpoint has sent.
    pub log: Vec<Datagram>,
    pub random: ChaCha8Rng,
    pub one_way_delay: Duration,
    /// The number of segmented sends, each of which is one packet to the kernel.
    pub send_count: usize,
    /// The probability that a segmented send is lost as a whole, as in a queue before segmentation.
    pub send_loss_probability: f64,
    /// Returns true for the datagrams to lose.
    pub is_blocked: Box<dyn Fn(&Datagram) -> bool + Send>,
    /// The link over which node 0 receives.
    pub bottleneck: Option<Bottleneck>,
    /// Links by the address that sends or receives over them.
    pub uplinks: HashMap<SocketAddr, Bottleneck>,
    pub downlinks: HashMap<SocketAddr, Bottleneck>,
    in_flight: HashMap<SocketAddr, BTreeMap<Duration, Vec<Datagram>>>,
}

impl Medium {
    pub fn inject_datagram(&mut self, arrival_time: Duration, datagram: Datagram) {
        let wildcard = SocketAddr::from((Ipv4Addr::UNSPECIFIED, datagram.destination.port()));
        let address = if self.in_flight.contains_key(&wildcard) { wildcard } else { datagram.destination };
        self.in_flight.entry(address).or_default().entry(arrival_time).or_default().push(datagram);
    }

    fn transmit_datagram(&mut self, now: Duration, datagram: &Datagram) -> Option<()> {
        if self.random.random_bool(self.loss_probability)
            || self.lost_indexes.contains(&self.log.len())
            || (self.is_blocked)(datagram)
        {
            return None;
        }
        let links = [
            self.uplinks.get_mut(&datagram.source),
            self.downlinks.get_mut(&datagram.destination),
            self.bottleneck.as_mut().filter(|_| datagram.destination == get_address(0)),
        ];
        let wire_size = datagram.bytes.len() + 28;
        let start = links.into_iter().flatten().try_fold(now, |time, link| link.enqueue_packet(time, wire_size))?;
        for _ in 0..=u8::from(self.random.random_bool(self.duplicate_probability)) {
            let delay = self.one_way_delay + self.jitter.mul_f64(self.random.random());
            self.inject_datagram(start + delay, datagram.clone());
        }
        Some(())
    }
}

/// A link with a tail-drop queue.
pub struct Bottleneck {
    bytes_per_second: f64,
    max_delay: Duration,
    idle_time: Duration,
    pub drop_count: usize,
}

impl Bottleneck {
    pub fn new(mbit: f64, queue_millis: u64) -> Self {
        let max_delay = Duration::from_millis(queue_millis);
        Self { bytes_per_second: mbit * 125_000.0, max_delay, idle_time: Duration::ZERO, drop_count: 0 }
    }

    /// Returns the time at which the packet leaves the link, or `None` if the queue is full.
    pub fn enqueue_packet(&mut self, now: Duration, size: usize) -> Option<Duration> {
        let end = self.idle_time.max(now) + Duration::from_secs_f64(size as f64 / self.bytes_per_second);
        if end > now + self.max_delay {
            self.drop_count += 1;
            return None;
        }
        self.idle_time = end;
        Some(end)
    }
}

struct MemorySocket(SocketAddr, Arc<Mutex<Medium>>);

impl Socket for MemorySocket {
    fn send(&mut self, now: Duration, batch: &[Datagrams<'_>]) {
        let medium = &mut *self.1.lock().unwrap();
        medium.send_count += batch.len();
        let mut groups = batch.to_vec();
        if medium.send_loss_probability > 0.0 {
            groups.retain(|_| !medium.random.random_bool(medium.send_loss_probability));
        }
        for (group, bytes) in groups.iter().flat_map(|group| group.iter().map(move |bytes| (group, bytes))) {
            let default_ip = if self.0.ip().is_unspecified() { Ipv4Addr::LOCALHOST.into() } else { self.0.ip() };
            let source = SocketAddr::new(group.local_ip.unwrap_or(default_ip), self.0.port());
            let source = *medium.spoofed_sources.get(&source).unwrap_or(&source);
            let datagram = Datagram { source, destination: group.address, bytes: bytes.to_vec() };
            medium.transmit_datagram(now, &datagram);
            medium.log.push(datagram);
        }
    }

    fn receive(&mut self, now: Duration, handler: &mut dyn FnMut(&[Datagrams<'_>])) -> bool {
        let mut medium = self.1.lock().unwrap();
        let due = medium.in_flight.entry(self.0).or_default().extract_if(..=now, |_, _| true);
        for (arrival_time, datagrams) in due {
            for Datagram { source, destination, bytes } in datagrams {
                let local_ip = self.0.ip().is_unspecified().then_some(destination.ip());
                handler(&[Datagrams {
                    local_ip,
                    arrival_time: Some(arrival_time),
                    ..Datagrams::from_single(source, &bytes)
                }]);
            }
        }
        false
    }

    fn local_address(&self) -> SocketAddr {
        self.0
    }

    fn readable_fd(&self) -> Option<BorrowedFd<'_>> {
        None
    }
}

pub struct Network {
    pub now: Duration,
    pub roster: Arc<Roster>,
    pub endpoints: BTreeMap<usize, Endpoint>,
    /// Sender index, receiver index, class and content of the delivered packets.
    pub delivered: Vec<Packet>,
    config: Config,
    medium: Arc<Mutex<Medium>>,
}

pub type Packet = (usize, usize, Class, Bytes);

impl Network {
    pub fn new(node_count: usize, config: Config, seed: u64) -> Self {
        let medium = Medium {
            loss_probability: 0.0,
            duplicate_probability: 0.0,
            jitter: Duration::ZERO,
            lost_indexes: Vec::new(),
            spoofed_sources: HashMap::new(),
            log: Vec::new(),
            random: ChaCha8Rng::seed_from_u64(seed),
            in_flight: HashMap::new(),
            one_way_delay: Duration::from_millis(ROUND_TRIP_MILLIS / 2),
            is_blocked: Box::new(|_| false),
            bottleneck: None,
            uplinks: HashMap::new(),
            downlinks: HashMap::new(),
            send_count: 0,
            send_loss_probability: 0.0,
        };
        let mut network = Self {
            now: START_TIME,
            roster: create_roster((0..node_count).map(|index| get_address(index).to_string())),
            endpoints: BTreeMap::new(),
            delivered: Vec::new(),
            config,
            medium: Arc::new(Mutex::new(medium)),
        };
        (0..node_count).for_each(|index| network.restart_node(index));
        network
    }

    /// An idle network in which node 0 has a session with every other node.
    pub fn new_connected(node_count: usize, config: Config) -> Self {
        let mut network = Self::new(node_count, config, 0);
        (1..node_count).for_each(|index| network.assert_delivery(0, index, 2 * ROUND_TRIP_MILLIS));
        network.run_for(4000);
        network.delivered.clear();
        network
    }

    pub fn lock_medium(&self) -> MutexGuard<'_, Medium> {
        self.medium.lock().unwrap()
    }

    pub fn restart_node(&mut self, index: usize) {
        self.start_node(index, &create_key(index), get_address(index));
    }

    pub fn start_node(&mut self, index: usize, key: &NodeKey, address: SocketAddr) {
        self.lock_medium().in_flight.insert(address, BTreeMap::new());
        let socket = Box::new(MemorySocket(address, self.medium.clone()));
        let seed = self.lock_medium().random.random();
        let endpoint =
            Endpoint::new_seeded(socket, key, MemberId(index as u16), self.roster.clone(), self.config, seed).unwrap();
        self.endpoints.insert(index, endpoint);
    }

    /// Edits `self.roster`. Running endpoints keep their version until [`Self::apply_roster`].
    pub fn edit_member(&mut self, index: usize, edit: impl FnOnce(&mut Member)) {
        edit(Arc::make_mut(&mut Arc::make_mut(&mut self.roster).members[index]));
    }

    pub fn apply_roster(&mut self, index: usize) {
        self.endpoints.get_mut(&index).unwrap().set_roster(self.roster.clone());
    }

    pub fn get_counters(&self, index: usize) -> Counters {
        self.endpoints[&index].counters()
    }

    pub fn send_packet(&mut self, sender: usize, receiver: usize, class: Class, size: usize) -> Packet {
        let mut bytes = vec![0; size];
        self.lock_medium().random.fill(&mut bytes[..]);
        let bytes = Bytes::from(bytes);
        let transmit = Transmit { peer: MemberId(receiver as u16), class, bytes: bytes.clone() };
        self.endpoints.get_mut(&sender).unwrap().send(self.now, transmit);
        (sender, receiver, class, bytes)
    }

    /// Loses the datagram that is sent after the next `offset` ones.
    pub fn lose_datagram(&self, offset: usize) {
        let medium = &mut *self.lock_medium();
        medium.lost_indexes.push(medium.log.len() + offset);
    }

    /// Flushes an endpoint only when its deadline is due, so a missing deadline fails the tests.
    pub fn run_for(&mut self, millis: u64) {
        for _ in 0..millis {
            for (index, endpoint) in &mut self.endpoints {
                endpoint
                    .receive(self.now, |peer, class, bytes| self.delivered.push((peer.index(), *index, class, bytes)));
                if endpoint.next_deadline().is_some_and(|deadline| deadline <= self.now) {
                    endpoint.flush(self.now);
                }
            }
            self.now += Duration::from_millis(1);
        }
    }

    /// Sends a small packet, and returns whether it arrives within `timeout_millis`.
    pub fn try_delivery(&mut self, sender: usize, receiver: usize, timeout_millis: u64) -> bool {
        let packet = self.send_packet(sender, receiver, Class::Control, 100);
        self.run_for(timeout_millis + 1);
        self.delivered.contains(&packet)
    }

    #[track_caller]
    pub fn assert_delivery(&mut self, sender: usize, receiver: usize, timeout_millis: u64) {
        assert!(
            self.try_delivery(sender, receiver, timeout_millis),
            "no delivery from {sender} to {receiver} in {timeout_millis} ms"
        );
    }

    /// Asserts that nodes 0 and 1 reach each other in one one-way delay.
    #[track_caller]
    pub fn assert_connected(&mut self) {
        self.assert_delivery(0, 1, ROUND_TRIP_MILLIS / 2);
        self.assert_delivery(1, 0, ROUND_TRIP_MILLIS / 2);
    }

    #[track_caller]
    pub fn assert_idle(&self) {
        for endpoint in self.endpoints.values() {
            let counters = endpoint.counters();
            assert_eq!((endpoint.next_deadline(), counters.queued_bytes, counters.buffered_bytes), (None, 0, 0));
        }
    }
}
