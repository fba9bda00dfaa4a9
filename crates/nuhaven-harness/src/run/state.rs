//! The state that the client tasks of one host share.

use std::collections::HashMap;
use std::sync::OnceLock;
use std::time::{Duration, UNIX_EPOCH};
use std::{fmt::Display, net::SocketAddr};

use nuhaven_client::Client;
use nuhaven_oracle::{Id, Log, Marks, NodeHistory, Seq};
use nuhaven_proto::roster::SignedRoster;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::Instant;

use super::process::NodeProcess;
use super::publisher::ConnectionLimits;
use super::records::{Record, RecordCache};
use super::sampler::NodeSamples;
use crate::checker::{Promise, Violations};
use crate::report::CounterMap;
use crate::scenario::Scenario;

pub(super) struct Host {
    pub scenario: Scenario,
    pub roster: SignedRoster,
    pub has_clock_skew: bool,
    /// This host's nodes in ascending order.
    pub nodes: Vec<Node>,
    pub records: RecordCache,
    pub violations: Mutex<Violations>,
    /// Retries, errors and verified payloads.
    pub client_counters: Mutex<CounterMap>,
    /// See [`crate::checker::Clocks::stream_delays`].
    pub stream_delays: Mutex<HashMap<(usize, u32), Duration>>,
    /// Start of the schedule.
    pub start: OnceLock<Instant>,
}

pub(super) struct Node {
    pub index: usize,
    pub is_honest: bool,
    pub listen_address: SocketAddr,
    pub process: NodeProcess,
    pub client: Client,
    pub limits: ConnectionLimits,
    /// False while the fault schedule has the node killed or paused.
    pub is_running: watch::Sender<bool>,
    pub observation: Mutex<Observation>,
    pub samples: Mutex<NodeSamples>,
}

/// What the client of one honest node has received.
#[derive(Default)]
pub(super) struct Observation {
    pub history: NodeHistory,
    pub position: LogPosition,
    /// Totals over all of the node's logs.
    pub delivered_messages: u64,
    pub delivered_payload_bytes: u64,
    snapshot: (Log, LogPosition),
    /// Replies that wait for a publication.
    waiters: HashMap<u32, Vec<oneshot::Sender<u32>>>,
}

/// The client state that a wipe or a rollback resets.
#[derive(Clone, Default)]
pub(super) struct LogPosition {
    /// Empty before the first record.
    pub cursor: Vec<u8>,
    /// The catalog index of each delivered publication.
    versions: Vec<Option<u32>>,
    /// Publications that were delivered or skipped by a gap.
    pub publication_count: usize,
    /// Messages of any sender that were delivered or skipped by a gap.
    pub message_count: usize,
    pub last_byzantine_version: Option<u32>,
}

impl Host {
    /// Time since the start of the schedule; zero before it.
    pub fn get_elapsed(&self) -> Duration {
        self.start.get().map_or(Duration::ZERO, Instant::elapsed)
    }

    /// Returns the start of the schedule on the nodes' wall clocks, unless they are skewed.
    pub fn get_start_unix_time(&self) -> Option<Duration> {
        UNIX_EPOCH.elapsed().ok().filter(|_| !self.has_clock_skew)?.checked_sub(self.get_elapsed())
    }

    pub async fn sleep_until(&self, elapsed: Duration) {
        tokio::time::sleep_until(*self.start.get().expect("the schedule has a start time") + elapsed).await;
    }

    pub fn find_node(&self, index: usize) -> Option<&Node> {
        self.nodes.binary_search_by_key(&index, |node| node.index).ok().map(|position| &self.nodes[position])
    }

    pub fn honest_nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.is_honest)
    }

    /// The honest nodes that can answer requests.
    pub fn running_nodes(&self) -> impl Iterator<Item = &Node> {
        self.honest_nodes().filter(|node| *node.is_running.borrow() && node.process.get_pid().is_some())
    }

    pub fn get_id(&self, version: u32) -> Id {
        self.records.catalog.lock().messages()[version as usize].id
    }

    pub fn add_violation(&self, promise: Promise, message: impl Display) {
        self.violations.lock().add(promise, message);
    }

    pub fn count_error(&self, operation: &str, error: &nuhaven_client::Error) {
        let cause = error.problem().map_or("connection_error", |problem| &problem.code);
        self.client_counters.lock().add(&format!("{operation}_{cause}"), 1);
    }
}

impl Observation {
    pub fn new(node: usize) -> Self {
        Self { history: NodeHistory::new(node), ..Self::default() }
    }

    pub fn record_delivery(&mut self, at: Duration, record: Record, marks: Marks) {
        self.history.log.record_delivery(at, record.version, marks);
        self.delivered_messages += 1;
        self.delivered_payload_bytes += u64::from(record.size);
        let position = &mut self.position;
        position.message_count += 1;
        let Some(publication) = record.publication else {
            position.last_byzantine_version = Some(record.version);
            return;
        };
        position.versions.resize(position.versions.len().max(publication as usize + 1), None);
        if let version @ None = &mut position.versions[publication as usize] {
            *version = Some(record.version);
            position.publication_count += 1;
        }
        for waiter in self.waiters.remove(&publication).unwrap_or_default() {
            waiter.send(record.version).ok();
        }
    }

    /// Returns a receiver for the catalog index of `publication`, which completes when this node has delivered it.
    pub fn watch_publication(&mut self, publication: u32) -> oneshot::Receiver<u32> {
        let (sender, receiver) = oneshot::channel();
        match self.position.find_version(publication) {
            Some(version) => _ = sender.send(version),
            None => self.waiters.entry(publication).or_default().push(sender),
        }
        receiver
    }

    /// Closes the receivers of [`Self::watch_publication`], because the gap may contain their publications.
    pub fn record_gap(&mut self, at: Duration, sender: usize, first_seq: Seq, last_seq: Seq) {
        self.history.log.record_gap(at, sender, first_seq, last_seq);
        self.waiters.clear();
    }

    pub fn record_snapshot(&mut self) {
        self.snapshot = (self.history.log.clone(), self.position.clone());
    }

    pub fn record_rollback(&mut self, at: Duration) {
        self.history.replace_log(at, self.snapshot.0.clone());
        self.position = self.snapshot.1.clone();
    }

    pub fn record_wipe(&mut self, at: Duration) {
        self.history.replace_log(at, Log::default());
        self.position = LogPosition::default();
    }
}

impl LogPosition {
    pub fn find_version(&self, publication: u32) -> Option<u32> {
        *self.versions.get(publication as usize)?
    }
}
