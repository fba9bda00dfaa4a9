//! Trace files: one JSON event per line, sorted by `at_ms`.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use nuhaven_proto::message::{MAX_LINK_COUNT, MAX_PAYLOAD_SIZE};
use serde::Deserialize;

use super::placement::{assign_behaviors, count_byzantine, rank_candidates};
use super::{Fault, MAX_EVENT_TIME_MS, Operation, Publication, Scenario, ScenarioArguments, assign_roles};

#[derive(Deserialize)]
struct Line {
    at_ms: f64,
    #[serde(flatten)]
    event: Event,
}

#[derive(Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
enum Event {
    Publish { key: String, node: usize, size: u32, links: Option<Vec<String>> },
    Byzantine { nodes: Vec<usize>, behavior: String },
    Kill { nodes: Vec<usize> },
    Restart { nodes: Vec<usize> },
    Pause { nodes: Vec<usize> },
    Resume { nodes: Vec<usize> },
    Wipe { nodes: Vec<usize> },
    Snapshot { nodes: Vec<usize> },
    Rollback { nodes: Vec<usize> },
    Partition { nodes: Vec<usize> },
    Heal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ProcessState {
    Running,
    Paused,
    Killed,
}

#[derive(Default)]
struct Parser {
    last_at_ms: f64,
    states: Vec<ProcessState>,
    snapshots: HashSet<usize>,
    keys: HashMap<String, u32>,
    senders: HashSet<usize>,
    behaviors: Vec<(usize, String)>,
    publications: Vec<Publication>,
    faults: Vec<Fault>,
}

impl Scenario {
    /// Parses a trace. If it has no `byzantine` event, `arguments.byzantine` applies to nodes that publish nothing.
    pub fn from_trace(arguments: &ScenarioArguments, text: &str) -> anyhow::Result<Self> {
        let mut parser = Parser { states: vec![ProcessState::Running; arguments.node_count], ..Parser::default() };
        let lines = text.trim_start_matches('\u{feff}').lines().enumerate();
        for (line_index, line) in lines.filter(|(_, line)| !line.trim().is_empty()) {
            parser.parse_line(line).with_context(|| format!("line {}", line_index + 1))?;
        }
        let Parser { senders, mut behaviors, publications, faults, .. } = parser;
        if behaviors.is_empty() {
            let mut candidates = rank_candidates(arguments)?;
            candidates.retain(|node| !senders.contains(node));
            behaviors = assign_behaviors(arguments, candidates);
            let expected_count = count_byzantine(arguments);
            ensure!(
                behaviors.len() == expected_count,
                "--byzantine needs {expected_count} nodes that publish nothing, but the trace leaves {}",
                behaviors.len()
            );
        }
        if let Some((node, _)) = behaviors.iter().find(|(node, _)| senders.contains(node)) {
            bail!("node {node} is Byzantine and has a publish event; only honest nodes publish");
        }
        let arguments = ScenarioArguments { duration: 0.0, ..arguments.clone() };
        Ok(Self::from_parts(&arguments, assign_roles(&arguments, behaviors), publications, faults))
    }
}

impl Parser {
    fn parse_line(&mut self, text: &str) -> anyhow::Result<()> {
        let Line { at_ms, event } = serde_json::from_str(text)?;
        ensure!(at_ms >= self.last_at_ms, "at_ms {at_ms} is below the previous {}; sort the events", self.last_at_ms);
        ensure!(at_ms <= MAX_EVENT_TIME_MS as f64, "at_ms {at_ms} exceeds the limit {MAX_EVENT_TIME_MS}");
        self.last_at_ms = at_ms;
        let at = Duration::from_micros((at_ms * 1e3) as u64);
        let (operation, nodes) = match event {
            Event::Publish { key, node, size, links } => {
                let publication = Publication { at, node, size, ..Publication::default() };
                return self.add_publication(key, publication, &links.unwrap_or_default());
            }
            Event::Byzantine { nodes, behavior } => {
                behavior.parse::<crate::adversary::Behavior>()?;
                for node in nodes {
                    self.check_node(node)?;
                    ensure!(self.behaviors.iter().all(|(other, _)| *other != node), "node {node} is already Byzantine");
                    self.behaviors.push((node, behavior.clone()));
                }
                return Ok(());
            }
            Event::Kill { nodes } => (Operation::Kill, nodes),
            Event::Restart { nodes } => (Operation::Restart, nodes),
            Event::Pause { nodes } => (Operation::Pause, nodes),
            Event::Resume { nodes } => (Operation::Resume, nodes),
            Event::Wipe { nodes } => (Operation::Wipe, nodes),
            Event::Snapshot { nodes } => (Operation::Snapshot, nodes),
            Event::Rollback { nodes } => (Operation::Rollback, nodes),
            Event::Partition { nodes } => (Operation::Partition, nodes),
            Event::Heal => (Operation::Heal, Vec::new()),
        };
        nodes.iter().try_for_each(|node| self.apply_operation(operation, *node))?;
        self.faults.push(Fault { at, operation, nodes });
        Ok(())
    }

    fn add_publication(&mut self, key: String, mut publication: Publication, links: &[String]) -> anyhow::Result<()> {
        self.check_node(publication.node)?;
        let size = publication.size as usize;
        ensure!(size <= MAX_PAYLOAD_SIZE, "size {size} exceeds max_payload_size {MAX_PAYLOAD_SIZE}");
        ensure!(links.len() <= MAX_LINK_COUNT, "link_count {} exceeds max_link_count {MAX_LINK_COUNT}", links.len());
        for link in links {
            let index = self.keys.get(link).with_context(|| format!("link {link:?} is not an earlier publish key"))?;
            if !publication.links.contains(index) {
                publication.links.push(*index);
            }
        }
        ensure!(!self.keys.contains_key(&key), "key {key:?} is used twice");
        self.keys.insert(key, self.publications.len() as u32);
        self.publications.push(publication);
        Ok(())
    }

    fn apply_operation(&mut self, operation: Operation, node: usize) -> anyhow::Result<()> {
        use ProcessState::*;
        self.check_node(node)?;
        self.states[node] = match (operation, self.states[node]) {
            (Operation::Kill, _) | (Operation::Wipe, Killed) => Killed,
            (Operation::Restart, Killed) | (Operation::Resume, Paused) => Running,
            (Operation::Pause, Running) => Paused,
            (Operation::Snapshot, Killed) => {
                self.snapshots.insert(node);
                Killed
            }
            (Operation::Rollback, Killed) => {
                ensure!(self.snapshots.contains(&node), "node {node} has no snapshot to roll back to");
                Killed
            }
            (Operation::Partition, state) => state,
            (_, state) => bail!(format!("cannot {operation:?} node {node}, which is {state:?}").to_lowercase()),
        };
        Ok(())
    }

    fn check_node(&self, node: usize) -> anyhow::Result<()> {
        ensure!(node < self.states.len(), "node {node} must be below --nodes {}", self.states.len());
        Ok(())
    }
}
