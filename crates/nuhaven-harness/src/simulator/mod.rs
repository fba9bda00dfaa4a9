//! The product's engine, transport and log on a simulated CPU, network and disk, in virtual time, deterministic from the seed.
//!
//! Time advances in steps no longer than the smallest network delay. Within a step no node can affect another, so
//! nodes run in parallel and the result is independent of the thread count.

mod action;
mod attributes;
mod client;
mod clone;
mod command;
mod cost;
mod cpu;
mod disk;
mod environment;
mod event_loop;
mod false_listings;
mod interface;
mod link;
mod monitor;
mod network;
mod node;
mod options;
mod packet_pool;
mod results;
mod schedule;
mod scripting;
mod socket;
mod state;
mod subscriber;
mod throttle;
mod time;
mod verifier;

use std::collections::VecDeque;
use std::time::Duration;

pub use action::Action;
pub use command::{Arguments, run_command};
pub use disk::DiskSpeed;
pub use network::{Packet, PacketFilter};
use nuhaven_oracle::{Event, GAP_DEADLINE, Id, Limits, Reachability, STALL_TIMEOUT};
use nuhaven_proto::engine::Engine;
use nuhaven_proto::roster::SignedRoster;
use nuhaven_proto::types::{MessageId, Transmit};
use nuhaven_store::Reader;
pub use options::Options;
use rand::RngExt;
use rayon::prelude::*;
pub use schedule::Schedule;
pub use throttle::Throttle;

use crate::history::{DeliveredMessage, convert_roster};
use crate::report::Report;
use crate::scenario::Scenario;
use client::{Client, Publisher};
use environment::Environment;
use node::Node;
use time::{MILLISECOND, Nanos, SECOND, to_nanos};

/// Smaller networks have too little work per step to share among threads.
const MIN_PARALLEL_NODE_COUNT: usize = 128;
/// Processes first start at random times up to this, so that their timers are out of phase.
const START_SPREAD: Nanos = 500 * MILLISECOND;
const CONVERGENCE_CHECK_INTERVAL: Nanos = 100 * MILLISECOND;
/// The convergence phase ends after this time without a delivery or gap at any client.
const CONVERGENCE_TIMEOUT: Nanos = 15 * SECOND;

/// Runs `scenario` with its faults, waits for convergence and checks the history.
pub fn simulate_scenario(scenario: Scenario, options: Options) -> anyhow::Result<Report> {
    Ok(Simulation::new(scenario, options)?.finish())
}

fn get_value_name(value: &impl clap::ValueEnum) -> String {
    value.to_possible_value().expect("no value is skipped").get_name().to_owned()
}

/// A running network. All times in its interface are relative to the start of the scenario's schedule.
pub struct Simulation {
    /// Its `scenario.faults` lists the outages so far, for the report.
    environment: Environment,
    /// The actions so far, for the oracle.
    schedule: nuhaven_oracle::Schedule,
    nodes: Vec<Node>,
    /// Whether the nodes of a step run on the current thread pool.
    is_parallel: bool,
    subscribers: Vec<subscriber::Subscriber>,
    time: Nanos,
    /// Future actions in time order.
    actions: VecDeque<(Duration, Action)>,
    /// Every roster that the authority has signed, in version order.
    rosters: Vec<SignedRoster>,
    availability: action::Availability,
    throttles: throttle::Throttles,
    /// The mean number of datagrams that an honest node received in each second of the schedule, cumulatively.
    datagram_totals: Vec<f64>,
    /// The same for the deliveries of a slow node.
    slow_delivery_totals: Vec<f64>,
}

impl Simulation {
    /// Starts the members of the first roster and runs the warm-up.
    pub fn new(scenario: Scenario, options: Options) -> anyhow::Result<Self> {
        let mut publications = vec![VecDeque::new(); scenario.node_count()];
        (0..)
            .zip(&scenario.publications)
            .for_each(|(index, publication)| publications[publication.node].push_back(index));
        let mut environment = Environment::new(scenario, options)?;
        let faults = std::mem::take(&mut environment.scenario.faults);
        let roster = environment.first_rosters.current().clone();
        let member_count = roster.roster().members.len();
        let create_node = |(index, scheduled)| {
            let client = environment.scenario.is_honest(index).then(|| Client::new(index, Publisher::new(scheduled)));
            let mut node = Node::new(&environment, index, client);
            if index < member_count {
                let start = node.rng.random_range(0..=START_SPREAD.min(environment.origin));
                node.start_process(start, &environment)?;
            }
            Ok(node)
        };
        let nodes = publications.into_iter().enumerate().map(create_node).collect::<anyhow::Result<Vec<_>>>()?;
        let mut simulation = Self {
            schedule: nuhaven_oracle::Schedule {
                is_pruning: environment.is_pruning(),
                first_roster: convert_roster(roster.roster()),
                ..environment.scenario.to_schedule()
            },
            availability: action::Availability::new(nodes.len()),
            throttles: throttle::Throttles::new(&environment),
            subscribers: (0..environment.options.subscriber_count)
                .map(|index| subscriber::Subscriber::new(&environment, index))
                .collect(),
            environment,
            is_parallel: nodes.len() >= MIN_PARALLEL_NODE_COUNT,
            nodes,
            time: 0,
            actions: faults.into_iter().map(|fault| (fault.at, Action::Trace(fault.operation, fault.nodes))).collect(),
            rosters: vec![roster],
            datagram_totals: Vec::new(),
            slow_delivery_totals: Vec::new(),
        };
        simulation.update_availability();
        simulation.run_steps(simulation.environment.origin);
        for node in &mut simulation.nodes {
            node.interface.counters = Default::default();
            node.meter.drain_counts(&mut Default::default());
        }
        simulation.vary_slow_nodes();
        Ok(simulation)
    }

    pub fn now(&self) -> Duration {
        self.environment.to_schedule_time(self.time)
    }

    pub fn scenario(&self) -> &Scenario {
        &self.environment.scenario
    }

    /// The latest roster that the authority has signed.
    pub fn roster(&self) -> &SignedRoster {
        self.rosters.last().expect("a simulation starts with one roster")
    }

    /// Panics if `node` has no process.
    pub fn get_engine(&mut self, node: usize) -> &mut Engine {
        self.nodes[node].process.as_mut().expect("the node is running").protocol.engine()
    }

    /// Panics if `node` has no process.
    pub fn get_reader(&self, node: usize) -> &Reader {
        &self.nodes[node].process.as_ref().expect("the node is running").disk.reader
    }

    /// Panics if `node` has no process.
    pub fn get_endpoint(&self, node: usize) -> &nuhaven_net::Endpoint {
        &self.nodes[node].process.as_ref().expect("the node is running").endpoint
    }

    pub fn get_file_system(&self, node: usize) -> &nuhaven_store::MemoryFileSystem {
        &self.nodes[node].file_system
    }

    /// Returns the messages in the delivery log that the client of `node` has read.
    pub fn list_deliveries(&self, node: usize) -> Vec<DeliveredMessage> {
        let catalog = self.environment.catalog.read();
        let deliveries = self.nodes[node].client.iter().flat_map(|client| &client.history.log.deliveries);
        deliveries.map(|delivery| (&catalog.messages()[delivery.message as usize]).into()).collect()
    }

    /// Returns the number of clients that have read the message `id`.
    pub fn count_deliveries(&self, id: MessageId) -> usize {
        let index = self.environment.catalog.read().find_index(&Id(id.0));
        let deliveries = self.iter_clients().flat_map(|client| &client.history.log.deliveries);
        deliveries.filter(|delivery| Some(delivery.message) == index).count()
    }

    /// Sends a packet that the sender's engine did not create.
    pub fn inject_packet(&mut self, Packet { sender, receiver, class, bytes }: Packet) {
        self.nodes[sender.index()].inject_packet(
            self.time,
            &self.environment,
            Transmit { peer: receiver, class, bytes },
        );
    }

    /// The oracle's time limits still apply to every node, unless [`Action::SuspendTimeLimits`] lifts them.
    pub fn set_packet_filter(&mut self, filter: Option<PacketFilter>) {
        self.environment.network.filter = filter;
        self.record_event(Event::CutLinks(Vec::new()));
    }

    /// Replaces the packet filter by one that drops every packet for which `is_reachable(sender, receiver)` is false.
    /// The oracle counts two nodes as connected if both directions work.
    pub fn set_reachability(&mut self, is_reachable: impl Fn(usize, usize) -> bool + Send + Sync + 'static) {
        let nodes = 0..self.nodes.len();
        let links = nodes.clone().flat_map(|sender| nodes.clone().map(move |receiver| (sender, receiver)));
        let cut_links = links.filter(|&(sender, receiver)| sender != receiver && !is_reachable(sender, receiver));
        self.record_event(Event::CutLinks(cut_links.collect()));
        let filter = move |packet: &Packet| is_reachable(packet.sender.index(), packet.receiver.index());
        self.environment.network.filter = Some(Box::new(filter));
    }

    fn record_event(&mut self, event: Event) {
        self.schedule.events.push((self.now(), event));
    }

    /// Advances to `end` and applies the scenario's faults up to then.
    pub fn run_until(&mut self, end: Duration) {
        while let Some((at, action)) = self.actions.pop_front_if(|(at, _)| *at <= end) {
            self.run_steps(self.environment.origin + to_nanos(at));
            self.apply_action(&action);
        }
        self.run_steps(self.environment.origin + to_nanos(end));
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(self.now() + duration);
    }

    /// Runs the rest of the schedule, then until all available nodes have delivered everything or stop progressing.
    pub fn wait_for_convergence(&mut self) {
        self.run_until(self.scenario().duration);
        let (mut entry_count, mut progress_at) = (0, self.time);
        let limits = Limits::new(&self.schedule, &Reachability::new(&self.schedule));
        let timeout = CONVERGENCE_TIMEOUT
            + to_nanos(GAP_DEADLINE) * Nanos::from(self.schedule.is_pruning)
            + to_nanos(STALL_TIMEOUT) * Nanos::from(!limits.stranding_periods.is_empty());
        while self.time < progress_at + timeout {
            self.run_steps(self.time + CONVERGENCE_CHECK_INTERVAL);
            let mut clients = self.iter_clients().filter(|client| self.availability.is_available(client.history.node));
            if clients.all(|client| client.has_converged(&self.environment)) {
                return;
            }
            let logs = self.iter_clients().map(|client| &client.history.log);
            let count = logs.map(|log| log.deliveries.len() + log.gaps.len()).sum();
            if count != entry_count {
                (entry_count, progress_at) = (count, self.time);
            }
        }
    }

    fn iter_clients(&self) -> impl Iterator<Item = &Client> {
        self.nodes.iter().filter_map(|node| node.client.as_ref())
    }

    fn run_steps(&mut self, end: Nanos) {
        while self.time < end {
            let sample_at = self.environment.origin + (self.datagram_totals.len() as Nanos + 1) * SECOND;
            let (start, limit) = (self.time, end.min(sample_at));
            let step_end = limit.min(start + self.environment.network.min_delay());
            let run_node = |node: &mut Node| node.run_step(start, step_end, &self.environment);
            let next_event = match self.is_parallel {
                true => self.nodes.par_iter_mut().with_max_len(4).map(run_node).min(),
                false => self.nodes.iter_mut().map(run_node).min(),
            };
            self.time = next_event.unwrap_or(Nanos::MAX).min(limit);
            self.poll_subscribers();
            if self.time == sample_at {
                self.record_totals();
                self.record_retention();
                self.environment.verification_results.limit_size();
                self.environment.packet_pool.release_unused();
                self.vary_slow_nodes();
            }
        }
    }
}
