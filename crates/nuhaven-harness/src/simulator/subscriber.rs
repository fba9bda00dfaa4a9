//! A client that moves between nodes with a checkpoint. It runs the stream of the HTTP API and the checkpoint of the
//! client library.

use std::cell::RefCell;
use std::time::Duration;

use nuhaven_client::types::{Checkpoint, Heartbeat, NodeState, StreamLine};
use nuhaven_node::stream::{AliasResolver, DeliveryStream, NodeView, Output, StreamOptions};
use nuhaven_oracle::{Seq, Stream, StreamOutcome};
use nuhaven_proto::engine;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::Simulation;
use super::environment::Environment;
use super::node::Node;
use super::time::{MILLISECOND, Nanos, SECOND};
use crate::checker::{Promise, Violations};
use crate::history::convert_delivery;
use crate::scenario::create_rng;

const MAX_TRACED_LINE_SIZE: usize = 200;
const POLL_INTERVAL: Nanos = 20 * MILLISECOND;
/// Longer than a stream's wait for the messages of a checkpoint.
const FINAL_READ_TIMEOUT: Duration = Duration::from_secs(30);

struct Connection {
    node: usize,
    stream: DeliveryStream,
    aliases: AliasResolver,
    start: Duration,
    /// The client disconnects at this time, or after this many lines.
    deadline: Nanos,
    remaining_line_count: u32,
}

pub struct Subscriber {
    pub history: nuhaven_oracle::Subscriber,
    pub violations: Violations,
    checkpoint: Checkpoint,
    /// Released clients do not apply the mark `ancestors`.
    with_ancestors: bool,
    connection: Option<Connection>,
    poll_at: Nanos,
    /// Set from the end of the workload on. Streams then end with the log.
    is_finishing: bool,
    rng: ChaCha8Rng,
}

impl Subscriber {
    pub fn new(environment: &Environment, index: usize) -> Self {
        Self {
            history: Default::default(),
            violations: Violations::default(),
            checkpoint: Checkpoint::default(),
            with_ancestors: index.is_multiple_of(2),
            connection: None,
            poll_at: environment.origin,
            is_finishing: false,
            rng: create_rng(environment.scenario.arguments.seed, &format!("subscriber {index}")),
        }
    }

    fn get_last_outcome(&self) -> Option<StreamOutcome> {
        self.history.streams.last().map(|stream| stream.outcome)
    }

    fn open_stream(&mut self, time: Nanos, environment: &Environment, node: &Node) {
        let Some(process) = &node.process else { return };
        let (node, start) = (node.member.index(), environment.to_schedule_time(time));
        let options = StreamOptions {
            follow: !self.is_finishing && self.rng.random_bool(0.8),
            with_ancestors: self.with_ancestors,
            accept_gap: self.get_last_outcome() == Some(StreamOutcome::Pruned),
            ..StreamOptions::default()
        };
        let (duration, remaining_line_count) = match self.is_finishing {
            true => (Nanos::MAX, u32::MAX),
            false => (self.rng.random_range(0..3 * SECOND), 1 << self.rng.random_range(0..12)),
        };
        match DeliveryStream::resume(&process.disk.reader, options, &self.checkpoint) {
            Ok(stream) => {
                let (aliases, deadline) = (AliasResolver::default(), time.saturating_add(duration));
                self.connection = Some(Connection { node, stream, aliases, start, deadline, remaining_line_count });
            }
            Err(error) => self.record_stream(node, start, start, to_outcome(error.is_pruned())),
        }
    }

    /// Returns the outcome if the stream has ended.
    fn read_stream(&mut self, time: Nanos, environment: &Environment, node: &mut Node) -> Option<StreamOutcome> {
        let (connection, at) = (self.connection.as_mut()?, environment.to_schedule_time(time));
        if time >= connection.deadline {
            return Some(StreamOutcome::Interrupted);
        }
        let process = node.process.as_mut().filter(|process| !process.is_paused)?;
        let (now, engine) = (Duration::from_nanos(time), process.protocol.engine());
        let (status, roster) = (engine.get_status(), engine.rosters().current().roster().clone());
        let state = match status.state {
            engine::NodeState::Recovering => NodeState::Recovering,
            engine::NodeState::Ready => NodeState::Ready,
            engine::NodeState::CutOff => NodeState::CutOff,
        };
        let heartbeat = Heartbeat { state, lag_ms: status.lag.as_millis() as u64 };
        let engine = RefCell::new(engine);
        let view = NodeView {
            now,
            heartbeat,
            roster: &roster,
            is_stable: &|slot| engine.borrow_mut().request_stability(slot),
        };
        loop {
            let bytes = match connection.stream.poll(&process.disk.reader, &connection.aliases, &view) {
                Ok(Output::Lines(bytes)) => bytes,
                Ok(Output::Wait(_)) => return None,
                Ok(Output::End) => return Some(StreamOutcome::Complete),
                Err(error) => return Some(to_outcome(error.is_pruned())),
            };
            for text in bytes.split(|byte| *byte == b'\n').filter(|text| !text.is_empty()) {
                match record_line(&mut self.history.log, at, environment, text) {
                    Ok(line) => _ = self.checkpoint.add_line(&line),
                    Err(error) => {
                        let message =
                            format_args!("node {} streamed an invalid line at {at:.3?}: {error:#}", connection.node);
                        self.violations.add(Promise::Checkpoints, message);
                    }
                }
                connection.remaining_line_count -= 1;
                if connection.remaining_line_count == 0 {
                    return Some(StreamOutcome::Interrupted);
                }
            }
        }
    }

    fn close_stream(&mut self, at: Duration, outcome: StreamOutcome) {
        if let Some(Connection { node, start, .. }) = self.connection.take() {
            self.record_stream(node, start, at, outcome);
        }
    }

    fn record_stream(&mut self, node: usize, start: Duration, end: Duration, outcome: StreamOutcome) {
        let (end_position, end_gap_count) = (self.history.log.deliveries.len(), self.history.log.gaps.len());
        tracing::debug!(self.with_ancestors, node, ?start, ?end, end_position, end_gap_count, ?outcome);
        self.history.streams.push(Stream { node, start, end, end_position, end_gap_count, outcome });
    }
}

fn to_outcome(is_pruned: bool) -> StreamOutcome {
    if is_pruned { StreamOutcome::Pruned } else { StreamOutcome::Interrupted }
}

fn record_line(
    log: &mut nuhaven_oracle::Log,
    at: Duration,
    environment: &Environment,
    text: &[u8],
) -> anyhow::Result<StreamLine> {
    tracing::trace!(?at, line = %String::from_utf8_lossy(&text[..text.len().min(MAX_TRACED_LINE_SIZE)]));
    let line = StreamLine::parse(text)?;
    match &line {
        StreamLine::Delivery(delivery) => {
            let (message, marks) = convert_delivery(delivery)?;
            log.record_delivery(at, environment.catalog.write().intern(message), marks);
        }
        StreamLine::Gap(gap) => log.record_gap(at, gap.sender_id.into(), Seq(gap.first_seq), Seq(gap.last_seq)),
        StreamLine::Heartbeat(_) | StreamLine::Progress(_) => {}
        StreamLine::Alias(_) | StreamLine::Error(_) => anyhow::bail!("unexpected {line:?}"),
    }
    Ok(line)
}

impl Simulation {
    pub(super) fn poll_subscribers(&mut self) {
        let (time, at, environment) = (self.time, self.now(), &self.environment);
        for subscriber in self.subscribers.iter_mut().filter(|subscriber| subscriber.poll_at <= time) {
            subscriber.poll_at = time + POLL_INTERVAL;
            if subscriber.connection.is_none() {
                // While it finishes, a subscriber avoids the nodes that may stay behind for good.
                let is_candidate = |node: &usize| !subscriber.is_finishing || self.availability.is_available(*node);
                let candidates = Vec::from_iter(environment.scenario.honest_nodes().filter(is_candidate));
                let Some(&node) = candidates.choose(&mut subscriber.rng) else { continue };
                subscriber.open_stream(time, environment, &self.nodes[node]);
            }
            let Some(node) = subscriber.connection.as_ref().map(|connection| connection.node) else { continue };
            let Some(outcome) = subscriber.read_stream(time, environment, &mut self.nodes[node]) else { continue };
            subscriber.close_stream(at, outcome);
            // A long pause lets retention overtake the checkpoint.
            let max_pause = *[0, 0, 0, 0, 0, SECOND, SECOND, 10 * SECOND]
                .choose(&mut subscriber.rng)
                .expect("the array is not empty");
            subscriber.poll_at += match subscriber.is_finishing {
                true if outcome == StreamOutcome::Complete => Nanos::MAX - subscriber.poll_at,
                true => 0,
                false => subscriber.rng.random_range(0..=max_pause),
            };
        }
    }

    pub(super) fn disconnect_subscribers(&mut self, node: usize) {
        let at = self.now();
        let is_connected =
            |subscriber: &&mut Subscriber| subscriber.connection.as_ref().is_some_and(|item| item.node == node);
        self.subscribers
            .iter_mut()
            .filter(is_connected)
            .for_each(|item| item.close_stream(at, StreamOutcome::Interrupted));
    }

    /// Runs until every subscriber has read some node's log to its end. Returns false after a timeout.
    pub(super) fn finish_subscribers(&mut self) -> bool {
        let (start, time) = (self.now(), self.time);
        for subscriber in &mut self.subscribers {
            subscriber.close_stream(start, StreamOutcome::Interrupted);
            (subscriber.is_finishing, subscriber.poll_at) = (true, time);
        }
        let has_finished = |simulation: &Self| simulation.subscribers.iter().all(|item| item.poll_at == Nanos::MAX);
        self.poll_subscribers();
        while !has_finished(self) && self.now() < start + FINAL_READ_TIMEOUT {
            self.run_steps(self.time + POLL_INTERVAL);
        }
        (0..self.nodes.len()).for_each(|node| self.disconnect_subscribers(node));
        has_finished(self)
    }
}
