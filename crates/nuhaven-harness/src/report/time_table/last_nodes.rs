//! Which nodes were the last to have the sampled updates, and why.

use std::collections::BTreeMap;

use serde::Serialize;

use super::paths::{NodePaths, Paths};
use super::{NodeTimes, Percentages, STAGE_NAMES, Share, WAIT_NAMES, compute_quantile};
use crate::report::{MAX_LISTED_NODES, round_figure};

/// A smaller excess over the median node, in percent, is no explanation.
const MIN_EXCESS: f64 = 10.0;

#[derive(Clone, Debug, Serialize)]
pub struct LastNodes {
    /// The percentage of the updates by the cause of their last node.
    pub last_percent_by_cause: BTreeMap<&'static str, f64>,
    /// The nodes that were last most often.
    pub last_nodes: Vec<LastNode>,
}

#[derive(Clone, Debug, Serialize)]
pub struct LastNode {
    pub node: usize,
    pub host_index: usize,
    /// The percentage of the updates for which it was last. Nodes with equal times share an update.
    pub last_percent: f64,
    pub cause: &'static str,
    /// The wait in which it loses most against the median node, and the mean loss.
    pub waits_for: &'static str,
    pub excess_wait_ms: f64,
    pub packets_per_second: Option<f32>,
    pub percentages: Percentages,
}

/// The uses of time that can explain why a node is late, in percent.
#[derive(Clone, Copy)]
struct Load([f64; 6]);

impl LastNodes {
    pub(super) fn new(paths: &Paths) -> Self {
        let mut last_percents = vec![0.0; paths.nodes.len()];
        for update in 0..paths.update_count {
            let times = Vec::from_iter(paths.nodes.iter().map(|node| node.stage_ms[update][STAGE_NAMES.len() - 1]));
            let last_time = times.iter().copied().fold(0.0, f32::max);
            let ranks = Vec::from_iter((0..times.len()).filter(|rank| times[*rank] == last_time));
            ranks.iter().for_each(|rank| last_percents[*rank] += 100.0 / (ranks.len() * paths.update_count) as f64);
        }
        let compute_median = |get_value: &dyn Fn(&NodePaths) -> f32| {
            compute_quantile(paths.nodes.iter().map(get_value), 500).unwrap_or_default()
        };
        let median_load =
            Load(std::array::from_fn(|index| compute_median(&|node| Load::new(node.times).0[index] as f32)));
        let get_wait = |node: &NodePaths, stage| node.get_mean_wait(stage).unwrap_or_default();
        let median_waits =
            Vec::from_iter((0..WAIT_NAMES.len()).map(|stage| compute_median(&|node| get_wait(node, stage))));

        let (mut last_nodes, mut last_percent_by_cause) = (Vec::new(), BTreeMap::new());
        for (node, last_percent) in paths.nodes.iter().zip(last_percents).filter(|(_, percent)| *percent > 0.0) {
            let cause = Load::new(node.times).find_cause(median_load);
            *last_percent_by_cause.entry(cause).or_default() += last_percent;
            let excesses = (0..WAIT_NAMES.len()).map(|stage| f64::from(get_wait(node, stage)) - median_waits[stage]);
            let (waits_for, excess_wait_ms) = find_largest(WAIT_NAMES.into_iter().zip(excesses));
            last_nodes.push(LastNode {
                node: node.times.node,
                host_index: node.host_index,
                last_percent: round_figure(last_percent),
                cause,
                waits_for,
                excess_wait_ms: round_figure(excess_wait_ms),
                packets_per_second: node.times.packets_per_second,
                percentages: node.times.percentages.clone(),
            });
        }
        last_percent_by_cause.values_mut().for_each(|percent| *percent = round_figure(*percent));
        last_nodes.sort_by(|left, right| right.last_percent.total_cmp(&left.last_percent));
        last_nodes.truncate(MAX_LISTED_NODES);
        Self { last_percent_by_cause, last_nodes }
    }
}

impl Load {
    fn new(node: &NodeTimes) -> Self {
        let get = |share| f64::from(node.percentages.get(&share).copied().unwrap_or_default());
        Self([
            get(Share::EngineUser) + get(Share::EngineKernel),
            get(Share::EngineRunnable),
            get(Share::HostStolen),
            get(Share::DiskCommit),
            get(Share::UplinkBusy),
            node.packets_per_second.unwrap_or_default().into(),
        ])
    }

    /// Names the use of time in which this node exceeds the `median` node most.
    fn find_cause(self, median: Self) -> &'static str {
        let [computing, runnable, stolen, disk, uplink, packets] =
            std::array::from_fn(|index| self.0[index] - median.0[index]);
        let has_more_packets = 100.0 * packets > MIN_EXCESS * median.0[5];
        let causes = [
            (if has_more_packets { "more work" } else { "slower host" }, computing),
            ("slower host", runnable.max(stolen)),
            ("slower disk", disk),
            ("more work", uplink),
            ("waiting for others", MIN_EXCESS),
        ];
        find_largest(causes).0
    }
}

fn find_largest(values: impl IntoIterator<Item = (&'static str, f64)>) -> (&'static str, f64) {
    values.into_iter().max_by(|left, right| left.1.total_cmp(&right.1)).unwrap_or_default()
}
