//! Where the time of a run goes: its limit, its phases, the use of the machines, and the last nodes.

mod last_nodes;
mod limit;
mod measurements;
mod paths;
#[cfg(test)]
mod tests;
mod text;

use std::collections::BTreeMap;

use serde::Serialize;

pub use self::limit::Limit;
pub use self::measurements::*;
use self::{last_nodes::LastNodes, paths::Paths};
use super::latency::get_quantile;
use super::{Summary, round_figure};
use crate::scenario::Scenario;

#[derive(Clone, Debug, Serialize)]
pub struct TimeTable {
    /// From the start of the schedule until the last client has the last publication.
    pub elapsed_ms: f64,
    pub limit: Limit,
    /// Cold start, drain and recovery.
    pub phases: Vec<Phase>,
    pub sampled_updates: usize,
    pub stages: Vec<Stage>,
    /// The mean milliseconds between each stage and the one before it.
    pub waits: Vec<GroupMeans>,
    /// Percentages of the schedule.
    pub shares: Vec<GroupMeans>,
    #[serde(flatten)]
    pub last_nodes: LastNodes,
}

/// The milliseconds until half of the nodes, 90% and all had finished.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Progress {
    pub half: f64,
    pub p90: f64,
    pub last: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Phase {
    pub name: &'static str,
    pub ms: Progress,
    /// The percentage of the nodes that finished.
    pub finished_percent: f64,
}

/// One step of an update's path. Times count from the start of the update's clock.
#[derive(Clone, Debug, Serialize)]
pub struct Stage {
    pub name: &'static str,
    /// The median over updates of each figure.
    pub typical_ms: Progress,
    /// Its 99th percentile.
    pub slowest_ms: Progress,
    /// The percentage of the pairs of an update and a node that reached the stage.
    pub finished_percent: f64,
}

/// A mean over three groups of nodes, which are ranked by the time at which their clients had the sampled updates.
#[derive(Clone, Debug, Serialize)]
pub struct GroupMeans {
    pub name: &'static str,
    pub first_90_percent: Option<f64>,
    pub last_10_percent: Option<f64>,
    pub last_node: Option<f64>,
}

impl TimeTable {
    /// `hosts` holds each host's index and measurements. Returns `None` if no host has measured a node.
    pub fn new(scenario: &Scenario, hosts: &[(usize, HostTimes)], summaries: &[Summary]) -> Option<Self> {
        let nodes = Vec::from_iter(hosts.iter().flat_map(|(_, host)| &host.nodes));
        let (_, first_host) = hosts.iter().find(|(_, host)| !host.nodes.is_empty())?;
        let paths = Paths::new(scenario, hosts, summaries);

        let start_phases = START_PHASE_NAMES
            .iter()
            .enumerate()
            .map(|(index, name)| Phase::new(name, nodes.iter().map(|node| node.start_ms[index])));
        let drain = Phase::new("drain", paths.nodes.iter().map(|node| node.times.drain_ms));
        let recoveries = summaries.iter().flat_map(|summary| &summary.recoveries);
        let recovery = Phase::new("recovery", recoveries.map(|recovery| Some(recovery.recovery_ms as f32)));
        let drain_ms = drain.as_ref().map_or(0.0, |drain| drain.ms.last);

        let shares = Share::ALL.into_iter().map(|share| {
            GroupMeans::new(share.name(), paths.nodes.iter().map(|node| node.times.percentages.get(&share).copied()))
        });
        let waits = WAIT_NAMES
            .iter()
            .enumerate()
            .map(|(stage, name)| GroupMeans::new(name, paths.nodes.iter().map(|node| node.get_mean_wait(stage))));
        Some(Self {
            elapsed_ms: round_figure(scenario.duration.as_secs_f64() * 1e3 + drain_ms),
            limit: Limit::new(scenario, &first_host.model),
            phases: start_phases.chain([drain, recovery]).flatten().collect(),
            sampled_updates: paths.update_count,
            stages: (0..STAGE_NAMES.len()).filter_map(|stage| Stage::new(&paths, stage)).collect(),
            waits: waits.collect(),
            shares: shares.collect(),
            last_nodes: LastNodes::new(&paths),
        })
    }
}

impl Progress {
    fn new(mut times_ms: Vec<f32>) -> Option<Self> {
        times_ms.sort_unstable_by(f32::total_cmp);
        let get = |per_mille| get_quantile(&times_ms, per_mille);
        (!times_ms.is_empty()).then(|| Self { half: get(500), p90: get(900), last: get(1000) })
    }

    /// Returns a quantile of each field of `updates`, which must not be empty.
    fn compute_quantile(updates: &[Self], per_mille: usize) -> Self {
        let get = |get_field: fn(&Self) -> f64| {
            compute_quantile(updates.iter().map(|update| get_field(update) as f32), per_mille).unwrap_or_default()
        };
        Self { half: get(|update| update.half), p90: get(|update| update.p90), last: get(|update| update.last) }
    }
}

impl Phase {
    /// `None` stands for a node that never finished.
    fn new(name: &'static str, times_ms: impl Iterator<Item = Option<f32>>) -> Option<Self> {
        let times_ms = Vec::from_iter(times_ms.map(|time| time.unwrap_or(f32::INFINITY)));
        let finished_percent = compute_finished_percent(times_ms.iter().copied());
        Some(Self { name, ms: Progress::new(times_ms)?, finished_percent })
    }
}

impl Stage {
    fn new(paths: &Paths, stage: usize) -> Option<Self> {
        let iter_times = |update: usize| paths.nodes.iter().map(move |node| node.stage_ms[update][stage]);
        let updates = (0..paths.update_count).map(|update| Progress::new(iter_times(update).collect()));
        let updates = updates.collect::<Option<Vec<_>>>().filter(|updates| !updates.is_empty())?;
        Some(Self {
            name: STAGE_NAMES[stage],
            typical_ms: Progress::compute_quantile(&updates, 500),
            slowest_ms: Progress::compute_quantile(&updates, 990),
            finished_percent: compute_finished_percent((0..paths.update_count).flat_map(iter_times)),
        })
    }
}

impl GroupMeans {
    /// `values` has one element per node, from the first node to the last.
    fn new(name: &'static str, values: impl Iterator<Item = Option<f32>>) -> Self {
        let values = Vec::from_iter(values);
        let (first, last) = values.split_at(values.len() * 9 / 10);
        Self {
            name,
            first_90_percent: compute_mean(first.iter().flatten().copied()),
            last_10_percent: compute_mean(last.iter().flatten().copied()),
            last_node: compute_mean(last.last().copied().flatten()),
        }
    }
}

fn compute_mean(values: impl IntoIterator<Item = f32>) -> Option<f64> {
    let (sum, count) = values.into_iter().fold((0.0, 0.0), |(sum, count), value| (sum + f64::from(value), count + 1.0));
    super::compute_ratio(sum, count)
}

fn compute_quantile(values: impl IntoIterator<Item = f32>, per_mille: usize) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable_by(f32::total_cmp);
    (!values.is_empty()).then(|| get_quantile(&values, per_mille))
}

fn compute_finished_percent(times_ms: impl Iterator<Item = f32>) -> f64 {
    compute_mean(times_ms.map(|time| if time.is_finite() { 100.0 } else { 0.0 })).unwrap_or_default()
}

/// Percentages by [`Share`]. A share that was not measured is absent.
pub type Percentages = BTreeMap<Share, f32>;
