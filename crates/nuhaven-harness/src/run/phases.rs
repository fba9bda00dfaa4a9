//! The phases of a run: start-up, schedule, drain and verification. Each has a deadline.

use std::time::{Duration, UNIX_EPOCH};
use std::{collections::HashMap, sync::Arc};

use anyhow::{Result, bail};
use futures_util::{FutureExt, StreamExt, stream};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use rustix::process::Signal;
use tokio::time::{Instant, MissedTickBehavior, sleep, timeout, timeout_at};

use super::RunArguments;
use super::child::{START_TIME_FILE, START_TIME_POLL_INTERVAL};
use super::injector::FaultInjector;
use super::process::kill_processes;
use super::sampler::{MAX_CONCURRENT_REQUESTS, Sampler, parse_metrics, report_exits};
use super::state::{Host, Node};
use super::summary_file::Diagnostics;
use crate::checker::Promise;
use crate::scenario::compute_outages;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// With several hosts, Byzantine nodes keep running for this long after the schedule.
const ATTACK_EXTENSION: Duration = Duration::from_secs(3);
/// A single-host run with active Byzantine nodes ends after this long without a new message.
const QUIET_PERIOD: Duration = Duration::from_secs(1);
/// Time allowed for one request to every node, plus [`TIME_PER_REQUEST`] for each.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const TIME_PER_REQUEST: Duration = Duration::from_millis(3);
/// Bounds the size of the diagnostics.
const MAX_SAMPLE_COUNT: u64 = 150;
/// More node processes than this run at a lower priority, so that the harness keeps its deadlines under overload.
const MAX_NODES_AT_EQUAL_PRIORITY: usize = 200;

pub(super) struct Phases<'a> {
    arguments: &'a RunArguments,
    host: &'a Arc<Host>,
    progress: ProgressBar,
    pub sampler: Sampler,
    pub diagnostics: Diagnostics,
    pub startup_time: Option<Duration>,
    pub start_times: StartTimes,
    /// Length of the interval that the samples cover.
    pub sampled_time: Duration,
    /// When the subscribers stopped.
    pub end: Option<Duration>,
}

/// The part of the cold start that the nodes do not log, in Unix microseconds.
#[derive(Default)]
pub(super) struct StartTimes {
    pub spawned_at: u64,
    /// When each node was first seen to have as many sessions as a quorum needs.
    pub sessions_at: HashMap<usize, u64>,
}

impl<'a> Phases<'a> {
    pub fn new(arguments: &'a RunArguments, host: &'a Arc<Host>) -> Self {
        let style = ProgressStyle::with_template("{msg:10} {wide_bar} {pos}/{len} {elapsed}").expect("valid template");
        Self {
            arguments,
            host,
            progress: ProgressBar::new(0).with_style(style).with_finish(ProgressFinish::AndClear),
            sampler: Sampler::default(),
            diagnostics: Diagnostics::default(),
            startup_time: None,
            start_times: StartTimes::default(),
            sampled_time: Duration::ZERO,
            end: None,
        }
    }

    /// The schedule starts at `planned_start`, whose Unix time is `unix_start`, if `--start-at` is given. Otherwise it
    /// starts after the warm-up and the baseline sample, so that the counters cover all of the workload and the attacks.
    pub async fn run_all(&mut self, planned_start: Instant, unix_start: Duration) -> Result<()> {
        let (arguments, host) = (self.arguments, self.host);
        self.start_nodes(planned_start).await?;
        let mut injector = FaultInjector::new(host.clone());
        let mut start = planned_start;
        if arguments.start_at.is_none() {
            sleep(arguments.warmup).await;
            self.sampler = Sampler::start(host).await;
            start = Instant::now() + 2 * START_TIME_POLL_INTERVAL;
        }
        host.start.set(start).expect("a host runs once");
        let start_line = format!("{}\n", (unix_start + (start - planned_start)).as_micros());
        for node in host.nodes.iter().filter(|node| !node.is_honest) {
            std::fs::write(node.process.get_path(START_TIME_FILE), &start_line)?;
        }
        let publisher = tokio::spawn(super::publisher::publish_workload(host.clone()));

        let is_single_host = arguments.host_index.is_none();
        let default_timeout = Duration::from_secs(if is_single_host { 30 } else { 10 });
        let deadline = start + host.scenario.duration + arguments.drain_timeout.unwrap_or(default_timeout);
        let kill_byzantine = || {
            report_exits(host);
            kill_processes(host.nodes.iter().filter(|node| !node.is_honest).map(|node| &node.process))
        };
        let completion = Completion::new(host);
        let measurement = self.measure_workload(&completion, start, deadline).map(Ok);
        if is_single_host {
            tokio::try_join!(injector.apply_schedule(), measurement)?;
            kill_byzantine()?;
            timeout_at(deadline, completion.wait_for_convergence()).await.ok();
        } else {
            // Other hosts need this host's votes until the deadline.
            let drain = async {
                host.sleep_until((host.scenario.duration + ATTACK_EXTENSION).min(deadline - start)).await;
                kill_byzantine()?;
                tokio::time::sleep_until(deadline).await;
                Ok(())
            };
            tokio::try_join!(injector.apply_schedule(), measurement, drain)?;
        }
        publisher.abort();
        self.end = Some(host.get_elapsed());
        injector.stop_subscribers(0..host.scenario.node_count()).await;

        host.nodes.iter().for_each(|node| node.process.end_cpu_limit());
        self.progress.set_message("verifying");
        super::sampler::observe_retention(host).await;
        let deadline = Instant::now() + arguments.verify_timeout;
        let request_deadline = deadline.max(Instant::now() + self.get_request_timeout());
        self.collect_node_states(request_deadline).await;
        let sample_check = timeout_at(request_deadline, super::sample_check::check_samples(host)).await;
        if let Err(error) = sample_check.map_err(anyhow::Error::from).flatten() {
            host.add_violation(Promise::Liveness, format_args!("a node did not list its sample: {error}"));
        }
        super::verifier::verify_logs(host, host.running_nodes(), deadline - Instant::now()).await;
        Ok(())
    }

    /// Returns when all honest nodes are ready or, with `--start-at`, at `planned_start`.
    async fn start_nodes(&mut self, planned_start: Instant) -> Result<()> {
        let (arguments, host) = (self.arguments, self.host);
        self.start_progress("starting", host.nodes.len());
        // Nodes stay stopped until all exist, because their handshake attempts would slow the remaining spawns.
        for node in &host.nodes {
            node.process.spawn_child()?;
            node.process.send_signal(Signal::STOP)?;
            if host.nodes.len() > MAX_NODES_AT_EQUAL_PRIORITY {
                node.process.lower_priority()?;
            }
            self.progress.inc(1);
            tokio::task::yield_now().await;
        }
        let spawned_at = Instant::now();
        self.start_times.spawned_at = UNIX_EPOCH.elapsed()?.as_micros() as u64;
        host.nodes.iter().try_for_each(|node| node.process.send_signal(Signal::CONT))?;
        let default_timeout = Duration::from_secs(30 + host.nodes.len() as u64 / 10);
        let startup_timeout = arguments.startup_timeout.unwrap_or(default_timeout);
        let deadline = if arguments.start_at.is_some() { planned_start } else { spawned_at + startup_timeout };

        let mut unready: Vec<_> = host.honest_nodes().collect();
        self.start_progress("ready", unready.len());
        let polling = async {
            while !unready.is_empty() && (arguments.start_at.is_some() || host.violations.lock().is_empty()) {
                sleep(POLL_INTERVAL + Duration::from_micros(500) * unready.len() as u32).await;
                let states = stream::iter(&unready).map(|node| async move { (*node, node.client.get_metrics().await) });
                let states: Vec<_> = states.buffer_unordered(MAX_CONCURRENT_REQUESTS).collect().await;
                unready.clear();
                let polled_at = self.start_times.spawned_at + spawned_at.elapsed().as_micros() as u64;
                for (node, metrics) in states {
                    let (_, gauges) = parse_metrics(&metrics.unwrap_or_default());
                    // A node needs no session with itself.
                    if (1..=gauges.get("transport_sessions") + 1).contains(&gauges.get("sample_required_members")) {
                        self.start_times.sessions_at.entry(node.index).or_insert(polled_at);
                    }
                    if gauges.get("state_ready") == 1 { self.progress.inc(1) } else { unready.push(node) }
                }
                report_exits(host);
            }
        };
        timeout_at(deadline, polling).await.ok();
        self.startup_time = unready.is_empty().then(|| spawned_at.elapsed());
        self.diagnostics.unready_nodes = unready.iter().map(|node| node.index).collect();
        if arguments.start_at.is_some() {
            return Ok(());
        }
        if let Some(violation) = host.violations.lock().examples.first() {
            bail!("{}", violation.message);
        }
        if let Some(node) = unready.first() {
            let (count, log) = (unready.len(), node.process.read_log_tail(600));
            bail!(
                "{count} nodes are not ready after --startup-timeout {startup_timeout:?}; node {}: {log}",
                node.index
            );
        }
        Ok(())
    }

    /// Takes samples until the workload is delivered on this host, or until `deadline`.
    async fn measure_workload(&mut self, completion: &Completion<'_>, start: Instant, deadline: Instant) {
        let (host, request_timeout) = (self.host, self.get_request_timeout());
        tokio::time::sleep_until(start - self.get_baseline_lead()).await;
        let sampled_from = Instant::now();
        self.start_progress("delivered", host.scenario.publications.len());
        let seconds = (host.scenario.duration.as_secs() / MAX_SAMPLE_COUNT).max(host.nodes.len() as u64 / 200) + 1;
        let mut ticks = tokio::time::interval_at(start + Duration::from_secs(seconds), Duration::from_secs(seconds));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let sampling = async {
            if self.arguments.start_at.is_some() {
                self.sampler = Sampler::start(host).await;
            }
            while host.get_elapsed() <= host.scenario.duration || !completion.is_workload_delivered() {
                if timeout(POLL_INTERVAL, ticks.tick()).await.is_ok() {
                    self.sampler.take_sample(host).await;
                }
                self.progress.set_position(completion.count_delivered() as u64);
            }
        };
        timeout_at(deadline, sampling).await.ok();
        self.sampled_time = sampled_from.elapsed();
        timeout(request_timeout, self.sampler.take_sample(host)).await.ok();
    }

    /// Records each node's status and evidence.
    async fn collect_node_states(&mut self, deadline: Instant) {
        let host = self.host;
        let requests = stream::iter(host.running_nodes()).map(|node| async move {
            let request = async { anyhow::Ok((node.client.get_status().await?, node.client.get_evidence().await?)) };
            (node, timeout_at(deadline, request).await.map_err(anyhow::Error::from).flatten())
        });
        let mut responses = requests.buffer_unordered(MAX_CONCURRENT_REQUESTS);
        while let Some((node, response)) = responses.next().await {
            match response {
                Ok((status, list)) => {
                    let accused = list.evidence.iter().map(|evidence| usize::from(evidence.sender_id));
                    node.observation.lock().history.accused = accused.collect();
                    self.diagnostics.node_states.push(status);
                }
                Err(error) => {
                    let message = format_args!("node {} did not list its status and evidence: {error}", node.index);
                    host.add_violation(Promise::Liveness, message);
                }
            }
        }
    }

    fn get_request_timeout(&self) -> Duration {
        REQUEST_TIMEOUT + TIME_PER_REQUEST * self.host.nodes.len() as u32
    }

    /// Time that the baseline sample needs before the schedule starts.
    fn get_baseline_lead(&self) -> Duration {
        Duration::from_micros(500) * self.host.nodes.len() as u32
    }

    fn start_progress(&self, message: &'static str, length: usize) {
        self.progress.set_message(message);
        self.progress.set_length(length as u64);
        self.progress.reset();
    }
}

/// Tracks the local nodes that are reachable at the end of the schedule.
struct Completion<'a> {
    host: &'a Host,
    nodes: Vec<&'a Node>,
    is_reachable: Vec<bool>,
}

impl<'a> Completion<'a> {
    fn new(host: &'a Host) -> Self {
        let outages = compute_outages(&host.scenario);
        let is_reachable: Vec<_> =
            outages.iter().map(|outages| outages.last().is_none_or(|last| last.end != Duration::MAX)).collect();
        Self { host, nodes: host.honest_nodes().filter(|node| is_reachable[node.index]).collect(), is_reachable }
    }

    /// Returns the number of publications that the slowest node has delivered.
    fn count_delivered(&self) -> usize {
        self.nodes.iter().map(|node| node.observation.lock().position.publication_count).min().unwrap_or(0)
    }

    /// Whether every node has each publication that was delivered or confirmed, or that its sender can still publish.
    fn is_workload_delivered(&self) -> bool {
        let scenario = &self.host.scenario;
        let mut is_expected = vec![false; scenario.publications.len()];
        if self.is_reachable.contains(&false) {
            let mut expect = |publication: u32| is_expected[publication as usize] = true;
            for node in self.host.honest_nodes() {
                node.observation.lock().history.iter_confirmations().for_each(|(saved, _)| expect(saved.update));
            }
            let catalog = self.host.records.catalog.lock();
            catalog
                .messages()
                .iter()
                .filter(|message| scenario.is_honest(message.sender))
                .filter_map(|message| message.update)
                .for_each(expect);
        }
        for (index, publication) in scenario.publications.iter().enumerate() {
            is_expected[index] |=
                self.is_reachable[publication.node] && publication.links.iter().all(|link| is_expected[*link as usize]);
        }
        self.nodes.is_empty() || self.count_delivered() >= is_expected.iter().filter(|is_set| **is_set).count()
    }

    /// Waits until every node has every message that any node has delivered, Byzantine senders' included.
    async fn wait_for_convergence(&self) {
        let is_disturbed = !self.host.scenario.faults.is_empty() || self.nodes.len() < self.host.nodes.len();
        let count_versions = || self.host.records.catalog.lock().messages().len();
        loop {
            let version_count = count_versions();
            sleep(if is_disturbed { QUIET_PERIOD } else { POLL_INTERVAL }).await;
            let has_all = |node: &&Node| node.observation.lock().position.message_count >= version_count;
            if count_versions() == version_count && self.nodes.iter().all(has_all) {
                return;
            }
        }
    }
}
