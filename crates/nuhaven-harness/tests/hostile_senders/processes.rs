//! Runs a script on one process per honest member. The Byzantine members are transport endpoints in the test's process.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::{Duration, Instant};

use nuhaven_client::types::{Delivery, NodeState, StreamLine};
use nuhaven_client::{Client, Publication, Start, StreamOptions};
use nuhaven_harness::emulation::LinkProfile;
use nuhaven_harness::history::{DeliveredMessage, convert_delivery};
use nuhaven_harness::scenario::{Operation, Scenario, format_node_name};
use nuhaven_harness::simulator::Packet;
use nuhaven_net::{Endpoint, UdpSocket};
use nuhaven_node::federation::{FederationNode, FederationSpec, NodeSpec};
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::roster::{Member, SignedRoster};
use nuhaven_proto::types::{MemberId, MessageRef, Transmit};
use nuhaven_proto::wire::{self, FencePacket};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::coalition::{WAIT_TIMEOUT, decode_control};
use crate::network::{Network, STEP_TIME};

const ENVIRONMENT_FILE: &str = "environment.json";
const ROSTER_FILE: &str = "roster.bin";
const LOG_FILE: &str = "node.log";

pub struct ProcessNetwork {
    scenario: Scenario,
    directory: TempDir,
    addresses: Vec<SocketAddr>,
    files: Vec<FederationNode>,
    roster: SignedRoster,
    children: BTreeMap<usize, Child>,
    endpoints: BTreeMap<usize, Endpoint>,
    isolated_nodes: Vec<usize>,
    runtime: Runtime,
    started_at: Instant,
}

/// Returns free ports at a loopback address that no other network of any test process uses.
fn reserve_addresses(count: usize) -> Vec<SocketAddr> {
    static NETWORK_COUNT: AtomicU8 = AtomicU8::new(0);
    let [.., high, low] = std::process::id().to_be_bytes();
    let host = Ipv4Addr::new(127, u8::MAX - 1 - NETWORK_COUNT.fetch_add(1, Ordering::Relaxed), high, low);
    let listeners = Vec::from_iter((0..count).map(|_| TcpListener::bind((host, 0)).unwrap()));
    listeners.iter().map(|listener| listener.local_addr().unwrap()).collect()
}

fn create_member(scenario: &Scenario, addresses: &[SocketAddr], node: usize) -> Member {
    let (keys, quota) = (scenario.derive_key(node).public_keys(), scenario.roles[node].quota);
    Member::new(format_node_name(node), keys, vec![addresses[node].to_string()], quota)
}

impl ProcessNetwork {
    /// Gives `node` the latest roster as its own `roster_file`, and starts it.
    fn start_member(&mut self, node: usize) {
        if !self.scenario.is_honest(node) {
            return self.open_endpoint(node);
        }
        let config = &self.files[node].config;
        fs::write(config, fs::read_to_string(config).unwrap().replace("../roster.bin", ROSTER_FILE)).unwrap();
        fs::write(config.with_file_name(ROSTER_FILE), self.roster.encode()).unwrap();
        self.spawn_node(node);
    }

    fn open_endpoint(&mut self, node: usize) {
        let (socket, key) = (UdpSocket::bind(self.addresses[node]).unwrap(), self.scenario.derive_key(node));
        let roster = self.roster.roster().clone();
        let endpoint = Endpoint::new(Box::new(socket), &key, MemberId(node as u16), roster, Default::default());
        self.endpoints.insert(node, endpoint.unwrap());
    }

    fn spawn_node(&mut self, node: usize) {
        let config = &self.files[node].config;
        let log = fs::OpenOptions::new().create(true).append(true).open(config.with_file_name(LOG_FILE)).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_nuhaven-harness"));
        command.arg("node").arg(config).arg(self.directory.path().join(ENVIRONMENT_FILE)).arg(node.to_string());
        command.stdin(Stdio::piped()).stdout(log.try_clone().unwrap()).stderr(log);
        self.children.insert(node, command.spawn().unwrap());
        self.send_partition(node);
    }

    fn kill_node(&mut self, node: usize) {
        if let Some(mut child) = self.children.remove(&node) {
            child.kill().and_then(|()| child.wait()).unwrap();
        }
    }

    fn send_partition(&mut self, node: usize) {
        let stdin = self.children.get_mut(&node).unwrap().stdin.as_mut().unwrap();
        writeln!(stdin, "{:?}", self.isolated_nodes).unwrap();
    }

    fn create_client(&self, node: usize) -> Client {
        Client::new(&self.files[node].api, &self.files[node].token).unwrap()
    }

    fn read_log(&self, node: usize) -> anyhow::Result<Vec<Delivery>> {
        self.runtime.block_on(async {
            let client = self.create_client(node);
            let mut stream = client.stream_deliveries(&Start::Oldest, StreamOptions::without_follow()).await?;
            let mut records = Vec::new();
            while let Some(line) = stream.next_event().await? {
                match line {
                    StreamLine::Delivery(delivery) => records.push(delivery),
                    StreamLine::Heartbeat(_) | StreamLine::Progress(_) => {}
                    line => panic!("node {node} sends {line:?}"),
                }
            }
            Ok(records)
        })
    }
}

impl Network for ProcessNetwork {
    const RESTARTS_AT_KEY_THEFT: bool = true;

    fn start(scenario: Scenario, founder_count: usize) -> Self {
        let (directory, addresses) = (TempDir::new().unwrap(), reserve_addresses(scenario.node_count()));
        let nodes = addresses.iter().enumerate().map(|(node, &address)| NodeSpec::new(node, address, address));
        let spec = FederationSpec { nodes: nodes.collect(), ..scenario.to_federation_spec() };
        let environment = serde_json::json!({
            "seed": scenario.arguments.seed,
            "links": Vec::from_iter(addresses.iter().map(|address| (address, LinkProfile::LAN))),
            "coalitions": [],
            "max_clock_skew_ms": 0,
            "disk_limits": {},
            "has_partitions": true,
            "members_on_all_sides": Vec::from_iter((0..addresses.len()).filter(|&node| !scenario.is_honest(node))),
        });
        fs::write(directory.path().join(ENVIRONMENT_FILE), environment.to_string()).unwrap();
        let founders = (0..founder_count).map(|node| create_member(&scenario, &addresses, node)).collect();
        let mut network = Self {
            files: spec.create(directory.path()).unwrap().nodes,
            roster: SignedRoster::create_single_authority(spec.derive_authority_seed(), founders, spec.budget).unwrap(),
            scenario,
            directory,
            addresses,
            children: BTreeMap::new(),
            endpoints: BTreeMap::new(),
            isolated_nodes: Vec::new(),
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap(),
            started_at: Instant::now(),
        };
        (0..founder_count).for_each(|node| network.start_member(node));
        network
    }

    fn now(&self) -> Duration {
        self.started_at.elapsed()
    }

    fn roster(&self) -> &SignedRoster {
        &self.roster
    }

    fn run_step(&mut self) -> Vec<Packet> {
        let (now, mut packets) = (self.now(), Vec::new());
        for (&member, endpoint) in &mut self.endpoints {
            let receiver = MemberId(member as u16);
            endpoint.receive(now, |sender, class, bytes| packets.push(Packet { sender, receiver, class, bytes }));
            endpoint.flush(now);
        }
        std::thread::sleep(STEP_TIME);
        packets
    }

    fn send_packet(&mut self, Packet { sender, receiver, class, bytes }: Packet) {
        let now = self.now();
        self.endpoints.get_mut(&sender.index()).unwrap().send(now, Transmit { peer: receiver, class, bytes });
    }

    fn apply_operation(&mut self, operation: Operation, nodes: Vec<usize>) {
        match operation {
            Operation::Kill => nodes.into_iter().for_each(|node| self.kill_node(node)),
            Operation::Restart => nodes.into_iter().for_each(|node| self.spawn_node(node)),
            Operation::Wipe => nodes.into_iter().for_each(|node| {
                self.kill_node(node);
                fs::remove_dir_all(&self.files[node].data_directory).unwrap();
            }),
            Operation::Partition | Operation::Heal => {
                self.isolated_nodes = nodes;
                Vec::from_iter(self.children.keys().copied()).into_iter().for_each(|node| self.send_partition(node));
            }
            _ => panic!("operation {operation:?} is only simulated"),
        }
    }

    fn change_members(&mut self, added_count: usize, revoked_nodes: Vec<usize>) {
        let member_count = self.roster.roster().members.len();
        let added_nodes = member_count..member_count + added_count;
        let successor = self.roster.create_successor(self.scenario.derive_authority_seed(), |draft| {
            draft.members.extend(added_nodes.clone().map(|node| create_member(&self.scenario, &self.addresses, node)));
            revoked_nodes.iter().for_each(|&node| draft.members[node].is_revoked = true);
        });
        self.roster = successor.unwrap();
        added_nodes.for_each(|node| self.start_member(node));
    }

    fn apply_roster(&mut self, node: usize) {
        match self.endpoints.get_mut(&node) {
            Some(endpoint) => endpoint.set_roster(self.roster.roster().clone()),
            None => drop(self.runtime.block_on(self.create_client(node).put_roster(self.roster.encode())).unwrap()),
        }
    }

    fn install_roster(&mut self, node: usize) {
        self.kill_node(node);
        self.start_member(node);
    }

    /// The thief has the address of `node` until every receiver has answered.
    fn send_with_stolen_key(&mut self, node: usize, mut packets: Vec<Packet>) {
        self.kill_node(node);
        self.open_endpoint(node);
        packets.iter().for_each(|packet| self.send_packet(packet.clone()));
        let deadline = self.now() + WAIT_TIMEOUT;
        while !packets.is_empty() {
            assert!(self.now() < deadline, "timeout of {WAIT_TIMEOUT:?} with {} unanswered packets", packets.len());
            for answer in self.run_step().iter().filter(|packet| packet.receiver.index() == node) {
                if let Some(wire::Packet::Fence(fence)) = decode_control(answer)
                    && matches!(*fence, FencePacket::Reply(_))
                {
                    packets.retain(|packet| packet.receiver != answer.sender);
                }
            }
        }
        self.endpoints.remove(&node);
        self.spawn_node(node);
    }

    fn rotate_key(&mut self, node: usize) {
        let key = NodeKey::from_seed([self.roster.roster().version as u8; 32]);
        let seed = self.scenario.derive_authority_seed();
        self.roster = self.roster.create_successor(seed, |draft| draft.members[node].keys = key.public_keys()).unwrap();
        fs::write(self.files[node].config.with_file_name("node.key"), key.to_file_text()).unwrap();
        self.install_roster(node);
    }

    fn has_send_error(&mut self, node: usize) -> bool {
        self.runtime.block_on(self.create_client(node).get_status()).is_ok_and(|status| {
            status.problems.iter().any(|problem| ["equivocated", "fenced", "revoked"].contains(&problem.kind.as_str()))
        })
    }

    fn publish_update(&mut self, node: usize) {
        let publication = Publication { timeout: Duration::ZERO, queue: true, ..Publication::new("Route 9 is closed") };
        let deadline = self.now() + WAIT_TIMEOUT;
        while let Err(error) = self.runtime.block_on(self.create_client(node).get_status()) {
            assert!(self.now() < deadline, "timeout of {WAIT_TIMEOUT:?} while waiting for node {node}: {error}");
            std::thread::sleep(STEP_TIME);
        }
        self.runtime.block_on(self.create_client(node).publish(&publication)).unwrap();
    }

    fn is_up_to_date(&mut self, node: usize) -> bool {
        self.runtime.block_on(self.create_client(node).get_status()).is_ok_and(|status| {
            (status.state, status.lag_ms, status.roster_version) == (NodeState::Ready, 0, self.roster.roster().version)
        })
    }

    fn list_records(&mut self, node: usize) -> Vec<MessageRef> {
        let records = self.read_log(node).unwrap_or_default().into_iter();
        let messages = records.map(|record| DeliveredMessage::from(&convert_delivery(&record).unwrap().0));
        messages.map(|message| MessageRef { slot: message.slot, id: message.id }).collect()
    }

    fn assert_promises(self) {
        let mut shown_ids = BTreeMap::new();
        for &node in self.children.keys() {
            let mut earlier_ids = BTreeSet::new();
            for Delivery { id, sender_id, seq, prev, .. } in self.read_log(node).unwrap() {
                assert!(prev.is_none_or(|prev| earlier_ids.contains(&prev)), "node {node} lacks the prev of {id}");
                assert_eq!(*shown_ids.entry((sender_id, seq)).or_insert(id.clone()), id, "seq {seq} at node {node}");
                assert!(earlier_ids.insert(id), "node {node} repeats a record of member {sender_id}");
            }
        }
    }
}

impl Drop for ProcessNetwork {
    fn drop(&mut self) {
        for node in 0..self.files.len() {
            self.kill_node(node);
            if std::thread::panicking() {
                let log = fs::read_to_string(self.files[node].config.with_file_name(LOG_FILE));
                eprintln!("node {node}:\n{}", log.unwrap_or_default());
            }
        }
    }
}
