//! Latency statistics over publications.

use std::{collections::BTreeMap, time::Duration};

use serde::Serialize;

use super::{Group, Stages, Summary, round_figure};
use crate::checker::{Promise, TOTALITY_LIMIT};
use crate::scenario::{Outage, Scenario};

/// A quiet sender publishes at most this many messages per second on average.
const MAX_QUIET_RATE: f64 = 2.0;
const MAX_SMALL_SIZE: u32 = 1024;
const SLOWEST_SENDER_COUNT: usize = 5;

/// Times in milliseconds from a publication's start to its receipt at the last node of a group.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Latencies {
    /// Publications that were delivered somewhere, or whose sender was reachable and had their links.
    pub published: u64,
    /// Publications that every honest node delivered, except nodes that never return and explicit gaps.
    pub delivered_everywhere: u64,
    /// Publications that have failed, or whose sender never returned or never had their links.
    pub unpublished: u64,
    pub latency_ms: Percentiles,
    /// Pairs of a percentile and its `latency_ms`: each whole percent up to 99, then each tenth.
    pub latency_distribution_ms: Vec<(f64, f64)>,
    pub satellite_latency_ms: Option<Percentiles>,
    /// Deliveries at, and publications of, a node in an outage or the 5 s after it, measured from its return.
    pub returning_latency_ms: Option<Percentiles>,
    pub p99_ms_by_size: BTreeMap<&'static str, f64>,
    /// By scheduled time: before the first fault, from then until 5 s after the last fault, and later.
    pub p99_ms_by_phase: BTreeMap<&'static str, f64>,
    /// By second of the schedule.
    pub p99_ms_by_second: Vec<Option<f64>>,
    pub worst_second_p99_ms: Option<f64>,
    /// Of quiet senders' messages of up to 1 KiB.
    pub quiet_sender_p99_ms: Option<f64>,
    /// Percentiles, over nodes, of the p99 of the time until that node's client has a publication.
    pub node_p99_ms: Option<Percentiles>,
    pub stage_ms: Stages,
    /// The senders with the most publications at or above the p99.
    pub slowest_senders: Vec<SlowSender>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct SlowSender {
    pub node: usize,
    /// The publications at or above the p99 of all senders.
    pub slow_count: usize,
    pub publication_count: u32,
    pub has_outage: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
    pub count: usize,
}

impl Percentiles {
    /// Nearest-rank percentiles; `None` if `values` is empty.
    pub fn new(mut values: Vec<f32>) -> Option<Self> {
        values.sort_unstable_by(f32::total_cmp);
        let count = values.len();
        let get = |per_mille: usize| get_quantile(&values, per_mille);
        (count > 0).then(|| Self { p50: get(500), p99: get(990), p999: get(999), max: get(1000), count })
    }
}

pub(super) fn get_quantile(sorted_values: &[f32], per_mille: usize) -> f64 {
    round_figure(sorted_values[(sorted_values.len() * per_mille).div_ceil(1000) - 1].into())
}

fn compute_distribution(mut values: Vec<f32>) -> Vec<(f64, f64)> {
    values.sort_unstable_by(f32::total_cmp);
    let per_milles = (10..990).step_by(10).chain(990..=1000).filter(|_| !values.is_empty());
    per_milles.map(|per_mille| (per_mille as f64 / 10.0, get_quantile(&values, per_mille))).collect()
}

/// Also adds a liveness violation to `summary` for each published message that no node delivered.
pub(super) fn compute_latencies(scenario: &Scenario, outages: &[Vec<Outage>], summary: &mut Summary) -> Latencies {
    let mut result = Latencies::default();
    let (mut reachable, mut satellite, mut returning) = (Vec::new(), Vec::new(), Vec::new());
    let mut start_delays = vec![None; scenario.publications.len()];
    for (index, publication) in scenario.publications.iter().enumerate() {
        let delays =
            [Group::Reachable, Group::Satellite, Group::Returning].map(|group| summary.get_delay(group, index));
        let link_wait = summary.get_delay(Group::LinkWait, index);
        let to_delay = |time: Duration| (time.as_secs_f64() - publication.at.as_secs_f64()) as f32 * 1e3;
        let is_incomplete = delays.contains(&f32::INFINITY);
        let sender_outages = &outages[publication.node];
        let is_sender_gone = sender_outages.last().is_some_and(|outage| outage.end == Duration::MAX);
        if delays == [0.0; 3] || is_incomplete && (is_sender_gone || link_wait.is_infinite()) {
            result.unpublished += 1;
            continue;
        }
        result.published += 1;
        result.delivered_everywhere += u64::from(!is_incomplete);
        if is_incomplete {
            let (node, at) = (publication.node, publication.at);
            let message =
                format_args!("publication {index} of node {node} at {at:.3?} did not reach every honest node");
            summary.violations.add(Promise::Liveness, message);
        }

        let link_wait = if link_wait.is_finite() { link_wait } else { 0.0 };
        let sender_outage = sender_outages.iter().rfind(|outage| {
            to_delay(outage.start) < delays[0].max(delays[1])
                && link_wait < to_delay(outage.end.saturating_add(TOTALITY_LIMIT))
        });
        let start = sender_outage.map_or(link_wait, |outage| link_wait.max(to_delay(outage.end)));
        let [at_reachable, at_satellite, at_returning] =
            delays.map(|delay| (delay > 0.0).then_some((delay - start).max(0.0)));
        if sender_outage.is_some() {
            returning.extend([at_reachable, at_satellite, at_returning].into_iter().flatten().reduce(f32::max));
        } else {
            start_delays[index] = Some(start);
            reachable.extend(at_reachable.map(|latency| (publication, latency)));
            satellite.extend(at_satellite);
            returning.extend(at_returning);
        }
    }

    let latencies: Vec<_> = reachable.iter().map(|(_, latency)| *latency).collect();
    result.latency_distribution_ms = compute_distribution(latencies.clone());
    result.latency_ms = Percentiles::new(latencies).unwrap_or_default();
    result.satellite_latency_ms = Percentiles::new(satellite);
    result.returning_latency_ms = Percentiles::new(returning);
    result.p99_ms_by_size = compute_p99_by_key(&reachable, |publication| match publication.size {
        0..=MAX_SMALL_SIZE => "up_to_1_kib",
        1025..=16_384 => "up_to_16_kib",
        _ => "up_to_64_kib",
    });
    if let (Some(first), Some(last)) = (scenario.faults.first(), scenario.faults.last()) {
        result.p99_ms_by_phase = compute_p99_by_key(&reachable, |publication| match publication.at {
            at if at < first.at => "before_faults",
            at if at < last.at + TOTALITY_LIMIT => "during_faults",
            _ => "after_faults",
        });
    }
    let by_second = compute_p99_by_key(&reachable, |publication| publication.at.as_secs());
    let second_count = by_second.last_key_value().map_or(0, |(second, _)| second + 1);
    result.p99_ms_by_second = (0..second_count).map(|second| by_second.get(&second).copied()).collect();
    result.worst_second_p99_ms = by_second.into_values().reduce(f64::max);

    let publication_counts = scenario.count_publications();
    let max_quiet_count = MAX_QUIET_RATE * scenario.duration.as_secs_f64().max(1.0);
    result.quiet_sender_p99_ms = compute_p99_by_key(&reachable, |publication| {
        publication.size <= MAX_SMALL_SIZE && f64::from(publication_counts[publication.node]) <= max_quiet_count
    })
    .remove(&true);
    let mut slow_counts = BTreeMap::<usize, usize>::new();
    for (publication, latency) in &reachable {
        if round_figure((*latency).into()) >= result.latency_ms.p99 {
            *slow_counts.entry(publication.node).or_default() += 1;
        }
    }
    result.slowest_senders = Vec::from_iter(slow_counts.into_iter().map(|(node, slow_count)| SlowSender {
        node,
        slow_count,
        publication_count: publication_counts[node],
        has_outage: !outages[node].is_empty(),
    }));
    result.slowest_senders.sort_by_key(|sender| std::cmp::Reverse(sender.slow_count));
    result.slowest_senders.truncate(SLOWEST_SENDER_COUNT);
    result.node_p99_ms = Percentiles::new(summary.p99_ms_by_node.values().map(|p99| *p99 as f32).collect());
    result.stage_ms = Stages::new(&mut summary.stage_samples, &start_delays);
    result
}

fn compute_p99_by_key<T, K: Ord>(samples: &[(T, f32)], get_key: impl Fn(&T) -> K) -> BTreeMap<K, f64> {
    let mut groups = BTreeMap::<K, Vec<f32>>::new();
    samples.iter().for_each(|(item, latency)| groups.entry(get_key(item)).or_default().push(*latency));
    groups.into_iter().filter_map(|(key, values)| Some((key, Percentiles::new(values)?.p99))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distribution_has_the_nearest_rank_of_each_percentile() {
        let actual = compute_distribution((1..=1000u16).rev().map(f32::from).collect());
        assert_eq!(
            [0, 98, 99, 108].map(|index| actual[index]),
            [(1.0, 10.0), (99.0, 990.0), (99.1, 991.0), (100.0, 1000.0)]
        );
        assert_eq!(compute_distribution(Vec::new()), []);
    }
}
