//! Runs scripted simulations and records every node's delivery log, including the entries that it prunes later.

use std::ops::Range;
use std::time::Duration;

use nuhaven_harness::scenario::{
    Network, Operation, Publication, Scenario, ScenarioArguments, assign_roles, parse_content_type,
};
use nuhaven_harness::simulator::{Action, Options, Packet, Simulation};
use nuhaven_proto::engine::NodeState;
use nuhaven_proto::message::{Content, Draft, Message};
use nuhaven_proto::storage::Gap;
use nuhaven_proto::types::{Class, MemberId, MessageId, MessageRef, Seq, Slot};
use nuhaven_store::{Delivery, Entry, EntryBody, ReadOptions};

/// The time limit of the totality promise.
pub const TOTALITY_MS: u64 = 5000;
const LOG_READ_INTERVAL_MS: u64 = 100;

/// A `wan` network with its workload.
#[derive(Clone)]
pub struct Script {
    pub arguments: ScenarioArguments,
    pub options: Options,
    behaviors: Vec<(usize, String)>,
    publications: Vec<Publication>,
}

impl Script {
    pub fn new(node_count: usize) -> Self {
        Self {
            arguments: ScenarioArguments { node_count, duration: 0.0, network: Network::Wan, ..Default::default() },
            options: Options { fsync_ms: 10, ..Options::default() },
            behaviors: Vec::new(),
            publications: Vec::new(),
        }
    }

    pub fn with_byzantine(mut self, nodes: Range<usize>, behavior: &str) -> Self {
        self.behaviors.extend(nodes.map(|node| (node, behavior.to_owned())));
        self
    }

    /// All nodes except `holders` prune deliveries that are older than `max_age_ms`.
    pub fn with_retention(mut self, max_age_ms: u64, holders: &[usize]) -> Self {
        self.options.max_age = Some(Duration::from_millis(max_age_ms));
        self.options.max_age_by_node = holders.iter().map(|&node| (node, Duration::from_secs(86_400))).collect();
        self
    }

    /// Returns the index of the new publication. `at_ms` must not decrease between calls.
    pub fn add_publication(&mut self, at_ms: u64, node: usize, links: &[u32]) -> u32 {
        let at = Duration::from_millis(at_ms);
        self.publications.push(Publication { at, node, size: 200, links: links.to_vec(), cites_byzantine: false });
        self.publications.len() as u32 - 1
    }

    /// Limits `pruning_nodes` to 16 MiB, and makes nodes 2 to 9 publish about that much within 2.4 s from `at_ms`.
    pub fn prune_with_traffic(&mut self, at_ms: u64, pruning_nodes: &[usize]) {
        self.options.retention_bytes_by_node.extend(pruning_nodes.iter().map(|&node| (node, 16 << 20)));
        for index in 0..240 {
            let publication = self.add_publication(at_ms + 10 * index, 2 + index as usize % 8, &[]);
            self.publications[publication as usize].size = 65_000;
        }
    }

    /// Applies to the publications that exist.
    pub fn set_payload_size(&mut self, size: u32) {
        self.publications.iter_mut().for_each(|publication| publication.size = size);
    }

    pub fn start_run(&self) -> Run {
        let roles = assign_roles(&self.arguments, self.behaviors.clone());
        let scenario = Scenario::from_parts(&self.arguments, roles, self.publications.clone(), Vec::new());
        let logs = (0..scenario.node_count()).map(|_| Vec::new()).collect();
        let founder_count = scenario.node_count() - self.options.joining_node_count;
        let is_running = (0..scenario.node_count()).map(|node| node < founder_count).collect();
        Run { simulation: Simulation::new(scenario, self.options.clone()).unwrap(), logs, is_running }
    }
}

pub struct Run {
    pub simulation: Simulation,
    pub logs: Vec<Vec<Entry>>,
    is_running: Vec<bool>,
}

impl Run {
    pub fn get_time_ms(&self) -> u64 {
        self.simulation.now().as_millis() as u64
    }

    pub fn list_honest_nodes(&self) -> Vec<usize> {
        self.simulation.scenario().honest_nodes().collect()
    }

    pub fn is_ready(&mut self, node: usize) -> bool {
        self.simulation.get_engine(node).state() == NodeState::Ready
    }

    pub fn run_until(&mut self, end_ms: u64) {
        while self.get_time_ms() < end_ms {
            self.simulation.run_until(Duration::from_millis(end_ms.min(self.get_time_ms() + LOG_READ_INTERVAL_MS)));
            self.read_logs();
        }
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        self.run_until(self.get_time_ms() + duration_ms);
    }

    pub fn apply_operations(&mut self, operations: &[Operation], nodes: &[usize]) {
        for &operation in operations {
            self.simulation.apply_action(&Action::Trace(operation, nodes.to_vec()));
            for &node in nodes {
                match operation {
                    Operation::Kill => self.is_running[node] = false,
                    Operation::Wipe => (self.is_running[node], self.logs[node]) = (false, Vec::new()),
                    Operation::Restart => self.is_running[node] = true,
                    _ => {}
                }
            }
        }
    }

    /// Signs a roster version that adds the next `added_count` nodes, and starts them.
    pub fn add_members(&mut self, added_count: usize) {
        let member_count = self.simulation.roster().roster().members.len();
        self.simulation.apply_action(&Action::ChangeMembers { added_count, revoked_nodes: Vec::new() });
        self.is_running[member_count..][..added_count].fill(true);
    }

    /// Drops every packet for which `is_reachable(sender, receiver)` is false.
    pub fn set_reachability(&mut self, is_reachable: impl Fn(usize, usize) -> bool + Send + Sync + 'static) {
        let filter = move |packet: &Packet| is_reachable(packet.sender.index(), packet.receiver.index());
        self.simulation.set_packet_filter(Some(Box::new(filter)));
    }

    /// Signs `content` as the first message of an `incarnation` of `sender`, and sends it to every honest node.
    pub fn inject_message(&mut self, sender: usize, incarnation: u32, content: Content) -> MessageRef {
        let slot = Slot { sender: MemberId(sender as u16), seq: Seq::new(1, incarnation, 0) };
        self.inject_draft(Draft { slot, content, ..Draft::default() })
    }

    /// Signs `content` as the message after `prev` in its incarnation, and sends it to every honest node.
    pub fn inject_successor(&mut self, prev: MessageRef, content: Content) -> MessageRef {
        let slot = prev.slot.with_index(prev.slot.end());
        self.inject_draft(Draft { slot, prev: Some(prev), content, ..Draft::default() })
    }

    /// Signs `draft` and sends it to every honest node.
    pub fn inject_draft(&mut self, draft: Draft) -> MessageRef {
        let slot = draft.slot;
        let federation = self.simulation.roster().roster().federation;
        let draft = Draft { federation, ..draft };
        let message = draft.sign(&self.simulation.scenario().derive_key(slot.sender.index())).unwrap();
        self.send_message(&message);
        message.header().reference()
    }

    /// Sends `message` from its sender to every honest node.
    pub fn send_message(&mut self, message: &Message) {
        let sender = message.header().slot().sender;
        for node in self.list_honest_nodes() {
            let (receiver, bytes) = (MemberId(node as u16), message.bytes().clone());
            self.simulation.inject_packet(Packet { sender, receiver, class: Class::Inject, bytes });
        }
    }

    /// Includes aliases.
    pub fn iter_deliveries(&self, node: usize) -> impl Iterator<Item = &Delivery> {
        self.logs[node].iter().filter_map(|entry| match &entry.body {
            EntryBody::Delivery(delivery) => Some(delivery),
            _ => None,
        })
    }

    pub fn list_gaps(&self, node: usize) -> Vec<Gap> {
        let bodies = self.logs[node].iter().map(|entry| &entry.body);
        bodies.filter_map(|body| if let EntryBody::Gap(gap) = body { Some(*gap) } else { None }).collect()
    }

    /// Returns the publication indexes that a client of `node` reads as messages, in log order. Excludes aliases.
    pub fn list_publications(&self, node: usize) -> Vec<u32> {
        let messages = self.iter_deliveries(node).filter(|delivery| delivery.notes.duplicate_of.is_none());
        messages.filter_map(get_publication_index).collect()
    }

    /// Returns the first copy of `publication` in the log of `node`.
    #[track_caller]
    pub fn get_publication(&self, node: usize, publication: u32) -> &Delivery {
        let delivery = self.iter_deliveries(node).find(|delivery| get_publication_index(delivery) == Some(publication));
        delivery.unwrap_or_else(|| panic!("node {node} has not delivered publication {publication}"))
    }

    pub fn find_delivery(&self, node: usize, id: MessageId) -> Option<&Delivery> {
        self.iter_deliveries(node).find(|delivery| delivery.header.id() == id)
    }

    fn read_logs(&mut self) {
        for (node, log) in self.logs.iter_mut().enumerate().filter(|(node, _)| self.is_running[*node]) {
            let reader = self.simulation.get_reader(node);
            loop {
                let cursor = log.last().map_or_else(|| reader.get_oldest_cursor(), |entry| entry.cursor);
                let entries = reader.read_entries(cursor, ReadOptions::default()).unwrap();
                if entries.is_empty() {
                    break;
                }
                log.extend(entries);
            }
        }
    }
}

pub fn get_publication_index(delivery: &Delivery) -> Option<u32> {
    parse_content_type(delivery.header.content_type())
}
