//! The result of a run, built from one summary per host.

mod latency;
mod merge;
mod stages;
mod summary;
mod text;
mod time_table;

use std::{process::ExitCode, time::Duration};

pub use latency::{Latencies, Percentiles};
use nuhaven_proto::roster::Budget;
use serde::Serialize;
use serde_json::{Map, Value};
pub use stages::{StageSample, Stages, get_stage_sample_step};
pub use summary::*;
pub use time_table::{
    HostTimes, NODE_STAGE_COUNT, NetworkModel, NodeTimes, Percentages, STAGE_NAMES, Share, TimeTable,
};

use crate::checker::Violations;
use crate::scenario::{Outage, Scenario, ScenarioArguments, compute_outages};

/// Stands for an infinite time, which JSON cannot express. It fails every comparison with a limit, unlike null.
pub const INFINITE: f64 = f64::MAX;
const MAX_LISTED_RECOVERIES: usize = 10;
const MAX_LISTED_NODES: usize = 10;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    #[serde(flatten)]
    pub latencies: Latencies,
    #[serde(flatten)]
    pub violations: Violations,
    /// The numbers of the limits in docs/promises.md that the fault schedule exceeds. Only the weaker rules apply there.
    pub exceeded_limits: Vec<u8>,
    /// Publications per second that reached the last reachable node, during the schedule.
    pub goodput_per_second: Option<f64>,
    /// The same for each second until the last receipt.
    pub goodput_by_second: Vec<u64>,
    /// The nodes with the highest p99, and that p99 in milliseconds.
    pub slowest_nodes: Vec<(usize, f64)>,
    pub max_totality_ms: f64,
    pub max_recovery_ms: f64,
    pub recovery_ms: Option<Percentiles>,
    pub slowest_recoveries: Vec<Recovery>,
    pub ingress_ratio: Option<f64>,
    pub max_egress_ratio: Option<f64>,
    /// Datagrams received per honest node.
    pub packets_per_second: Option<f64>,
    /// Peer bytes received per honest node.
    pub ingress_bytes_per_second: Option<f64>,
    /// Bytes of vote frames received per honest node, without transport overhead.
    pub vote_bytes_per_second: Option<f64>,
    pub vote_bytes_per_delivery: Option<f64>,
    pub cpu_us_per_delivery: Option<f64>,
    pub cpu_percent_per_node: Option<f64>,
    pub max_rss_mb: Option<f64>,
    pub startup_ms: Option<f64>,
    pub timeline: Vec<ResourceSample>,
    pub history_counters: CounterMap,
    pub engine_counters: CounterMap,
    pub transport_counters: CounterMap,
    pub attack_counters: CounterMap,
    pub nodes: usize,
    pub byzantine_nodes: usize,
    pub checked_nodes: usize,
    pub budget: Budget,
    pub arguments: ScenarioArguments,
    /// Only `run` and `merge` measure it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time_table: Option<TimeTable>,
    /// Fields that only one command reports.
    #[serde(flatten)]
    pub details: Map<String, Value>,
}

impl Report {
    /// Merges `summaries`, and checks consistency and totality between them.
    pub fn new(scenario: &Scenario, summaries: impl IntoIterator<Item = Summary>) -> Self {
        Self::with_lost_nodes(scenario, summaries, &[])
    }

    /// Like [`Self::new`], but an undelivered publication of `lost_nodes` counts as unpublished.
    pub fn with_lost_nodes(
        scenario: &Scenario,
        summaries: impl IntoIterator<Item = Summary>,
        lost_nodes: &[usize],
    ) -> Self {
        let mut outages = compute_outages(scenario);
        lost_nodes.iter().for_each(|node| outages[*node].push(Outage { start: Duration::MAX, end: Duration::MAX }));
        Self::with_outages(scenario, summaries, &outages)
    }

    /// Like [`Self::new`], with each node's `outages` in place of those that the scenario's faults cause.
    pub fn with_outages(
        scenario: &Scenario,
        summaries: impl IntoIterator<Item = Summary>,
        outages: &[Vec<Outage>],
    ) -> Self {
        let mut summary = merge::merge_summaries(scenario, outages, summaries);
        let latencies = latency::compute_latencies(scenario, outages, &mut summary);
        let goodput_by_second = compute_goodput(scenario, &summary);
        let schedule_seconds = scenario.duration.as_secs_f64().ceil();
        let scheduled_goodput = goodput_by_second.iter().take(schedule_seconds as usize).sum::<u64>() as f64;
        let mut slowest_nodes = Vec::from_iter(summary.p99_ms_by_node);
        slowest_nodes.sort_by(|left, right| right.1.total_cmp(&left.1));
        slowest_nodes.truncate(MAX_LISTED_NODES);
        let Summary { nodes, violations, mut recoveries, max_totality_ms, history_counters, measurements, .. } =
            summary;
        recoveries.sort_by(|left, right| right.recovery_ms.total_cmp(&left.recovery_ms));
        let recovery_ms = Percentiles::new(recoveries.iter().map(|recovery| recovery.recovery_ms as f32).collect());
        recoveries.truncate(MAX_LISTED_RECOVERIES);

        let usage = &measurements.usage;
        let sum = |get_field: fn(&NodeUsage) -> u64| usage.iter().map(get_field).sum::<u64>() as f64;
        let node_seconds = usage.iter().map(|node| node.seconds).sum();
        let cpu_micros = usage.iter().map(|node| node.cpu_micros).sum::<Option<u64>>().map(|micros| micros as f64);
        // A node that was offline or wiped delivers less or more than the others, so egress is relative to the mean.
        let mean_payload_bytes = sum(|node| node.delivered_payload_bytes) / usage.len() as f64;
        let max_sent_bytes = usage.iter().map(|node| node.sent_bytes).max().unwrap_or(0);
        let max_rss_bytes = usage.iter().filter_map(|node| node.max_rss_bytes).max();
        let vote_bytes = measurements.transport_counters.sum_vote_bytes() as f64;
        Self {
            latencies,
            violations,
            exceeded_limits: summary.exceeded_limits,
            goodput_per_second: compute_ratio(scheduled_goodput, schedule_seconds),
            goodput_by_second,
            slowest_nodes,
            max_totality_ms,
            max_recovery_ms: recoveries.first().map_or(0.0, |recovery| recovery.recovery_ms),
            recovery_ms,
            slowest_recoveries: recoveries,
            ingress_ratio: compute_ratio(sum(|node| node.received_bytes), sum(|node| node.delivered_payload_bytes)),
            max_egress_ratio: compute_ratio(max_sent_bytes as f64, mean_payload_bytes),
            packets_per_second: compute_ratio(sum(|node| node.received_packets), node_seconds),
            ingress_bytes_per_second: compute_ratio(sum(|node| node.received_bytes), node_seconds),
            vote_bytes_per_second: compute_ratio(vote_bytes, node_seconds),
            vote_bytes_per_delivery: compute_ratio(vote_bytes, sum(|node| node.delivered_messages)),
            cpu_us_per_delivery: cpu_micros
                .and_then(|micros| compute_ratio(micros, sum(|node| node.delivered_messages))),
            cpu_percent_per_node: cpu_micros.and_then(|micros| compute_ratio(micros / 1e4, node_seconds)),
            max_rss_mb: max_rss_bytes.map(|bytes| round_figure(bytes as f64 / 1e6)),
            startup_ms: measurements.startup_ms,
            timeline: measurements.timeline,
            history_counters,
            engine_counters: measurements.engine_counters,
            transport_counters: measurements.transport_counters,
            attack_counters: measurements.attack_counters,
            nodes: scenario.node_count(),
            byzantine_nodes: scenario.node_count() - scenario.honest_nodes().count(),
            checked_nodes: nodes.len(),
            budget: scenario.budget,
            arguments: scenario.arguments.clone(),
            time_table: None,
            details: Map::new(),
        }
    }

    pub fn add_detail(&mut self, name: &str, value: impl Into<Value>) {
        self.details.insert(name.to_owned(), value.into());
    }

    /// Prints the report on stdout, as one JSON line or as text, and returns failure if it has a violation.
    pub fn print(&self, is_json: bool) -> anyhow::Result<ExitCode> {
        use std::io::Write;
        let text = if is_json { serde_json::to_string(self)? } else { self.to_string() };
        writeln!(std::io::stdout(), "{text}")?;
        Ok(self.get_exit_code())
    }

    pub fn get_exit_code(&self) -> ExitCode {
        if self.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
    }
}

/// Converts to milliseconds; `Duration::MAX` becomes [`INFINITE`].
pub fn to_milliseconds(duration: Duration) -> f64 {
    if duration == Duration::MAX { INFINITE } else { round_figure(duration.as_secs_f64() * 1e3) }
}

fn compute_goodput(scenario: &Scenario, summary: &Summary) -> Vec<u64> {
    let mut counts = Vec::new();
    for (publication, delay_ms) in scenario.publications.iter().zip(&summary.delays[Group::Reachable as usize]) {
        if *delay_ms > 0.0 && delay_ms.is_finite() {
            let second = (publication.at.as_secs_f32() + delay_ms / 1e3) as usize;
            counts.resize(counts.len().max(second + 1), 0);
            counts[second] += 1;
        }
    }
    counts
}

fn round_figure(value: f64) -> f64 {
    ((value * 1e3).round() / 1e3).min(INFINITE)
}

fn compute_ratio(numerator: f64, denominator: f64) -> Option<f64> {
    (denominator > 0.0).then(|| round_figure(numerator / denominator))
}
