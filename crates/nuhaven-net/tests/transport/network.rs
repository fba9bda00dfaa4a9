//! Endpoints on an in-memory network with a virtual clock.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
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
    in_flight: HashMap<SocketAddr, BTreeMap<Duration, Vec<Datagram>>>,
}

impl Medium {
    pub fn inject_datagram(&mut self, arrival_time: Duration, datagram: Datagram) {
        self.in_flight.entry(datagram.destination).or_default().entry(arrival_time).or_default().push(datagram);
    }
}

struct MemorySocket(SocketAddr, Arc<Mutex<Medium>>);

impl Socket for MemorySocket {
    fn send(&mut self, now: Duration, batch: &[Datagrams<'_>]) {
        let medium = &mut *self.1.lock().unwrap();
        let source = *medium.spoofed_sources.get(&self.0).unwrap_or(&self.0);
        for (destination, bytes) in batch.iter().flat_map(|group| group.iter().map(|bytes| (group.address, bytes))) {
            let datagram = Datagram { source, destination, bytes: bytes.to_vec() };
            if !medium.random.random_bool(medium.loss_probability) && !medium.lost_indexes.contains(&medium.log.len()) {
                for _ in 0..=u8::from(medium.random.random_bool(medium.duplicate_probability)) {
                    let delay =
                        Duration::from_millis(ROUND_TRIP_MILLIS / 2) + medium.jitter.mul_f64(medium.random.random());
                    medium.inject_datagram(now + delay, datagram.clone());
                }
            }
            medium.log.push(datagram);
        }
    }

    fn receive(&mut self, now: Duration, handler: &mut dyn FnMut(&[Datagrams<'_>])) -> bool {
        let mut medium = self.1.lock().unwrap();
        let due = medium.in_flight.entry(self.0).or_default().extract_if(..=now, |_, _| true);
        due.flat_map(|(_, datagrams)| datagrams)
            .for_each(|datagram| handler(&[Datagrams::from_single(datagram.source, &datagram.bytes)]));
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
        self.lock_medium().in_flight.remove(&address);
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
