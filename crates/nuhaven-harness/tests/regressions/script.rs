//! Runs scripted simulations and records every node's delivery log, including the entries that it prunes later.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::ops::Range;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use nuhaven_harness::report::Report;
use nuhaven_harness::scenario::{
    Network, Operation, Publication, Scenario, ScenarioArguments, assign_roles, parse_content_type,
};
use nuhaven_harness::simulator::{Action, Options, Packet, Simulation};
use nuhaven_oracle::{Id, Response};
use nuhaven_proto::engine::{
    FailureCause, NodeState, Problem, PublishError, PublishRequest, UpdateState, UpdateStatus,
};
use nuhaven_proto::message::{Content, Draft, Header, Message};
use nuhaven_proto::storage::Gap;
use nuhaven_proto::types::{Class, KeyHash, MemberId, MessageId, MessageRef, Seq, Slot};
use nuhaven_store::{Cursor, Delivery, Direction, Entry, EntryBody, Filter, ReadOptions};
use parking_lot::Mutex;
use tracing_subscriber::filter::{EnvFilter, LevelFilter};

/// The time limit of the totality promise.
pub const TOTALITY_MS: u64 = 5000;
/// After this voting time without a stable update, a sender fences again and carries from further back.
pub const STALL_TIMEOUT_MS: u64 = 60_000;
/// Within this voting time, an accepted update is saved or fails.
pub const SENDER_TIMEOUT_MS: u64 = 90_000;
/// After this voting time, a sender gives up the saved updates that depend on a message with too few holders.
pub const ABANDON_TIMEOUT_MS: u64 = 600_000;
/// An incarnation of originals above every term that an honest node chooses.
pub const HIGH_INCARNATION: u32 = u32::MAX - 32_768;
pub const HOUR_MICROS: i64 = 3_600_000_000;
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

    /// Applies to the publications that exist.
    pub fn set_payload_size(&mut self, size: u32) {
        self.publications.iter_mut().for_each(|publication| publication.size = size);
    }

    /// `RUST_LOG` selects the log events of the nodes that a failed test prints.
    pub fn start_run(&self) -> Run {
        _ = tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::builder().with_default_directive(LevelFilter::OFF.into()).from_env_lossy())
            .with_test_writer()
            .try_init();
        let roles = assign_roles(&self.arguments, self.behaviors.clone());
        let mut scenario = Scenario::from_parts(&self.arguments, roles, self.publications.clone(), Vec::new());
        self.options.share_filling_node.into_iter().for_each(|node| scenario.reserve_smallest_shares(node));
        let logs = (0..scenario.node_count()).map(|_| Vec::new()).collect();
        let founder_count = scenario.node_count() - self.options.joining_node_count;
        let is_running = (0..scenario.node_count()).map(|node| node < founder_count).collect();
        let simulation = Simulation::new(scenario, self.options.clone()).unwrap();
        Run {
            cursors: vec![None; self.arguments.node_count],
            simulation,
            logs,
            is_running,
            sent_messages: Arc::default(),
        }
    }
}

pub struct Run {
    pub simulation: Simulation,
    pub logs: Vec<Vec<Entry>>,
    cursors: Vec<Option<Cursor>>,
    is_running: Vec<bool>,
    /// What senders have sent while [`Self::drop_packets`] was in effect.
    sent_messages: Arc<Mutex<BTreeMap<MessageRef, Message>>>,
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

    /// Runs in steps of `step_ms` until the precondition `is_reached` holds, for at most `timeout_ms`.
    #[track_caller]
    pub fn wait_until(&mut self, timeout_ms: u64, step_ms: u64, mut is_reached: impl FnMut(&mut Self) -> bool) {
        let deadline_ms = self.get_time_ms() + timeout_ms;
        while !is_reached(self) {
            assert!(self.get_time_ms() < deadline_ms, "precondition: it holds within timeout_ms {timeout_ms}");
            self.run_for(step_ms);
        }
    }

    pub fn apply_operations(&mut self, operations: &[Operation], nodes: &[usize]) {
        for &operation in operations {
            self.simulation.apply_action(&Action::Trace(operation, nodes.to_vec()));
            for &node in nodes {
                match operation {
                    Operation::Kill | Operation::Snapshot => self.is_running[node] = false,
                    Operation::Wipe | Operation::Rollback => {
                        (self.is_running[node], self.logs[node], self.cursors[node]) = (false, Vec::new(), None)
                    }
                    Operation::Restart => self.is_running[node] = true,
                    _ => {}
                }
            }
        }
    }

    /// Starts a new process on the other data directory of the cloned `node`.
    pub fn switch_directory(&mut self, node: usize) {
        self.resume_other_process(node);
        self.apply_operations(&[Operation::Kill, Operation::Restart], &[node]);
    }

    /// Suspends the process of the cloned `node`, and resumes that on its other data directory.
    pub fn resume_other_process(&mut self, node: usize) {
        self.simulation.apply_action(&Action::SwitchClone { node });
        (self.logs[node], self.cursors[node]) = (Vec::new(), None);
    }

    /// Signs a roster version that adds the next `added_count` nodes, and starts them.
    pub fn add_members(&mut self, added_count: usize) {
        let member_count = self.simulation.roster().roster().members.len();
        self.simulation.apply_action(&Action::ChangeMembers { added_count, revoked_nodes: Vec::new() });
        self.is_running[member_count..][..added_count].fill(true);
    }

    /// Signs a roster version with the same members, and applies it at `node`.
    pub fn change_roster(&mut self, node: usize) {
        self.add_members(0);
        self.simulation.apply_action(&Action::ApplyRoster { node });
    }

    /// Restarts `node` with a new key, and applies that roster version at another member.
    pub fn rotate_key(&mut self, node: usize) {
        self.simulation.apply_action(&Action::RotateKey { node });
        self.simulation.apply_action(&Action::SpreadRoster);
    }

    /// Signs one roster version for each of `nodes`, and applies it at all running members.
    pub fn revoke_members(&mut self, nodes: Range<usize>) {
        nodes.for_each(|node| self.simulation.apply_action(&Action::Revoke { node }));
    }

    /// Drops every packet for which `is_reachable(sender, receiver)` is false.
    pub fn set_reachability(&mut self, is_reachable: impl Fn(usize, usize) -> bool + Send + Sync + 'static) {
        self.simulation.set_reachability(is_reachable);
        self.simulation.apply_action(&Action::SuspendTimeLimits(Vec::new()));
    }

    pub fn pass_all_packets(&mut self) {
        self.set_reachability(|_, _| true);
    }

    /// Drops every packet that `is_dropped`. The oracle counts that as an outage of `blocked_nodes`.
    pub fn drop_packets(
        &mut self,
        blocked_nodes: &[usize],
        is_dropped: impl Fn(&Packet) -> bool + Send + Sync + 'static,
    ) {
        let sent_messages = self.sent_messages.clone();
        self.simulation.apply_action(&Action::SuspendTimeLimits(blocked_nodes.to_vec()));
        self.simulation.set_packet_filter(Some(Box::new(move |packet| {
            if packet.class > Class::Control
                && let Ok((message, _)) = Message::decode_prefix(packet.bytes.clone())
                && message.header().slot().sender == packet.sender
            {
                sent_messages.lock().insert(message.header().reference(), message);
            }
            !is_dropped(packet)
        })));
    }

    /// Drops every packet that contains the payload of one of `publications`.
    pub fn drop_publications(&mut self, blocked_nodes: &[usize], publications: &[u32]) {
        let payloads =
            Vec::from_iter(publications.iter().map(|&index| self.simulation.scenario().generate_payload(index)));
        self.drop_packets(blocked_nodes, move |packet| payloads.iter().any(|payload| contains_bytes(packet, payload)));
    }

    /// Drops every carrier of one of `publications`.
    pub fn drop_carriers(&mut self, blocked_nodes: &[usize], publications: &[u32]) {
        let publications = publications.to_vec();
        self.drop_packets(blocked_nodes, move |packet| {
            let header = Header::decode(packet.bytes.clone()).ok().filter(Header::is_carrier);
            header
                .and_then(|header| parse_content_type(header.content_type()))
                .is_some_and(|index| publications.contains(&index))
        });
    }

    /// Returns, in the order of their slots, what senders have sent under [`Self::drop_packets`] since the last call.
    pub fn take_sent_messages(&mut self) -> Vec<Message> {
        std::mem::take(&mut *self.sent_messages.lock()).into_values().collect()
    }

    /// Makes the client of `node` publish an update now, and returns its index.
    pub fn publish_update(&mut self, node: usize) -> u32 {
        self.simulation.add_publication(node, 200, Vec::new())
    }

    /// Bypasses the simulated client, so the oracle checks only the rules that hold for any holder of the key.
    pub fn publish_request(
        &mut self,
        node: usize,
        request: impl Into<PublishRequest>,
    ) -> Result<UpdateStatus, PublishError> {
        self.simulation.apply_action(&Action::StealKey { node });
        let now = self.simulation.get_node_time(node);
        self.simulation.get_engine(node).publish(now, request)
    }

    /// Returns the latest answer that the client of `publication` has got.
    pub fn get_response(&self, publication: u32) -> Option<Response> {
        self.simulation.list_responses(publication).pop()
    }

    pub fn list_outbox_states(&mut self, node: usize) -> Vec<UpdateState> {
        self.simulation.get_engine(node).list_outbox().iter().map(|entry| entry.status.state).collect()
    }

    pub fn count_pending(&mut self, node: usize) -> usize {
        self.list_outbox_states(node).into_iter().filter(|&state| state == UpdateState::Pending).count()
    }

    pub fn list_failure_causes(&mut self, node: usize) -> Vec<FailureCause> {
        let states = self.list_outbox_states(node).into_iter();
        states.filter_map(|state| if let UpdateState::Failed(cause) = state { Some(cause) } else { None }).collect()
    }

    pub fn list_problem_kinds(&mut self, node: usize) -> Vec<&'static str> {
        self.simulation.get_engine(node).get_status().problems.iter().map(Problem::kind).collect()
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
        let message = self.sign_draft(draft);
        self.send_message(&message);
        message.header().reference()
    }

    /// Signs with the first key of the sender. If that is honest, the oracle counts the key as stolen.
    pub fn sign_draft(&mut self, draft: Draft) -> Message {
        let (node, federation) = (draft.slot.sender.index(), self.simulation.roster().roster().federation);
        if self.simulation.scenario().is_honest(node) {
            self.simulation.apply_action(&Action::StealKey { node });
        }
        Draft { federation, ..draft }.sign(&self.simulation.scenario().derive_key(node)).unwrap()
    }

    /// Sends `message` from its sender to every honest node.
    pub fn send_message(&mut self, message: &Message) {
        let sender = message.header().slot().sender;
        for node in self.list_honest_nodes() {
            let (receiver, bytes) = (MemberId(node as u16), message.bytes().clone());
            self.simulation.inject_packet(Packet { sender, receiver, class: Class::Push, bytes });
        }
    }

    /// Each header is that of the delivered slot, which may be a carrier.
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

    /// Returns the publication indexes in the log of `node`, in order.
    pub fn list_publications(&self, node: usize) -> Vec<u32> {
        self.iter_deliveries(node).filter_map(get_publication_index).collect()
    }

    /// Returns the original of each record in the log of `node`, in order.
    pub fn list_updates(&self, node: usize) -> Vec<MessageRef> {
        self.iter_deliveries(node).map(|delivery| delivery.header.origin()).collect()
    }

    #[track_caller]
    pub fn get_publication(&self, node: usize, publication: u32) -> &Delivery {
        let delivery = self.iter_deliveries(node).find(|delivery| get_publication_index(delivery) == Some(publication));
        delivery.unwrap_or_else(|| panic!("node {node} has not delivered publication {publication}"))
    }

    pub fn find_delivery(&self, node: usize, id: MessageId) -> Option<&Delivery> {
        self.iter_deliveries(node).find(|delivery| delivery.header.origin().id == id)
    }

    pub fn is_retained(&self, node: usize, id: MessageId) -> bool {
        self.simulation.get_reader(node).find_by_id(id).unwrap().is_some()
    }

    /// Asserts that each of `nodes` has exactly the publications `expected`, in order, with one id each and no mark.
    #[track_caller]
    pub fn assert_publications(&self, nodes: impl IntoIterator<Item = usize>, expected: &[u32]) {
        let mut ids = BTreeMap::new();
        for node in nodes {
            assert_eq!(self.list_publications(node), expected, "node {node} at {} ms", self.get_time_ms());
            self.assert_no_marks(node);
            for delivery in self.iter_deliveries(node) {
                let (Some(index), id) = (get_publication_index(delivery), delivery.header.origin().id) else {
                    continue;
                };
                assert_eq!(*ids.entry(index).or_insert(id), id, "node {node}, publication {index}");
            }
        }
    }

    #[track_caller]
    pub fn assert_no_marks(&self, node: usize) {
        for Delivery { header, notes, .. } in self.iter_deliveries(node) {
            assert!(!notes.is_late && notes.duplicate_of.is_none(), "node {node}, {:?}: {notes:?}", header.origin());
        }
    }

    /// Asserts that the client of each of `publications` knows it as saved, with the id that `node` has delivered.
    #[track_caller]
    pub fn assert_saved(&self, node: usize, publications: &[u32]) {
        for &index in publications {
            let id = Id(self.get_publication(node, index).header.origin().id.0);
            assert_eq!(self.get_response(index), Some(Response::Saved(id)), "publication {index}");
        }
    }

    /// Asserts that the oracle finds no violation, and that the faults exceed none but `limits` of docs/promises.md.
    ///
    /// Without limit 1, no record may be `late`.
    #[track_caller]
    pub fn finish(self, limits: &[u8]) -> Report {
        let report = self.simulation.finish();
        let exceeded_limits = &report.exceeded_limits;
        assert!(report.violations.is_empty(), "exceeded_limits {exceeded_limits:?}: {:#?}", report.violations);
        assert!(exceeded_limits.iter().all(|limit| limits.contains(limit)), "exceeded_limits {exceeded_limits:?}");
        assert!(limits.contains(&1) || report.history_counters.get("late_records") == 0, "a record is late");
        report
    }

    fn read_logs(&mut self) {
        for (node, log) in self.logs.iter_mut().enumerate().filter(|(node, _)| self.is_running[*node]) {
            let reader = self.simulation.get_reader(node);
            let cursor = self.cursors[node].get_or_insert_with(|| reader.get_oldest_cursor());
            while *cursor != reader.get_end_cursor() {
                let (range, options) = (*cursor..reader.get_end_cursor(), ReadOptions::default());
                let page = reader.search_entries(range, &Filter::default(), Direction::Forward, options).unwrap();
                log.extend(page.entries);
                *cursor = page.next;
            }
        }
    }
}

pub fn get_publication_index(delivery: &Delivery) -> Option<u32> {
    parse_content_type(delivery.header.content_type())
}

pub fn contains_bytes(packet: &Packet, bytes: &[u8]) -> bool {
    memchr::memmem::find(&packet.bytes, bytes).is_some()
}

/// `text` is both the idempotency key and the payload.
pub fn create_content(text: &str, links: &[MessageRef]) -> Content {
    let (key_hash, payload) = (KeyHash::from_key(text.as_bytes()), text.to_owned().into());
    Content { key_hash, payload, links: links.to_vec(), ..Content::default() }
}

/// Runs `check_case` for all `cases`, and names those that panic.
#[track_caller]
pub fn check_cases<T: Copy + Debug>(cases: impl IntoIterator<Item = T>, check_case: impl Fn(T)) {
    let has_failed = |&case: &T| std::panic::catch_unwind(AssertUnwindSafe(|| check_case(case))).is_err();
    let failed_cases = Vec::from_iter(cases.into_iter().filter(has_failed));
    assert!(failed_cases.is_empty(), "failed_cases {failed_cases:?}");
}
