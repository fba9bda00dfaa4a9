//! Joins the hosts' samples into each node's times for the same updates.

use std::collections::{BTreeMap, HashMap};

use super::{HostTimes, NODE_STAGE_COUNT, NodeTimes, STAGE_NAMES};
use crate::report::{Group, Summary};
use crate::scenario::{Scenario, compute_outages};

type StageTimes = [f32; STAGE_NAMES.len()];

/// Like `latency_ms`, it omits satellite nodes. It also omits nodes and senders with an outage.
pub(super) struct Paths<'a> {
    pub update_count: usize,
    /// From the node whose client had the updates first to the one that had them last.
    pub nodes: Vec<NodePaths<'a>>,
}

pub(super) struct NodePaths<'a> {
    pub host_index: usize,
    pub times: &'a NodeTimes,
    /// By update and stage, since the start of the update's clock.
    pub stage_ms: Vec<StageTimes>,
    /// The sum over updates of the time before each stage. A stage that was not reached lasts until the clients stopped.
    total_wait_ms: StageTimes,
}

struct Update {
    publication: u32,
    /// The start of its clock, since the start of the schedule.
    start_ms: f32,
    signed_ms: f32,
}

impl<'a> Paths<'a> {
    pub fn new(scenario: &Scenario, hosts: &'a [(usize, HostTimes)], summaries: &[Summary]) -> Self {
        let outages = compute_outages(scenario);
        let is_measured = |node: usize| outages[node].is_empty() && !scenario.roles[node].is_satellite;
        let signatures = BTreeMap::from_iter(hosts.iter().flat_map(|(_, host)| host.updates.iter().copied()));
        let updates = Vec::from_iter(signatures.into_iter().filter_map(|(index, signed_ms)| {
            let publication = scenario.publications.get(index as usize).filter(|item| is_measured(item.node))?;
            let link_waits = summaries.iter().map(|summary| summary.get_delay(Group::LinkWait, index as usize));
            let link_wait = link_waits.filter(|wait| wait.is_finite()).fold(0.0, f32::max).min(signed_ms as f32);
            let start_ms = publication.at.as_secs_f32() * 1e3 + link_wait;
            Some(Update { publication: index, start_ms, signed_ms: signed_ms as f32 - link_wait })
        }));

        let mut nodes = Vec::new();
        for (host_index, host) in hosts {
            let rows = host.stage_ms.chunks((host.nodes.len() * NODE_STAGE_COUNT).max(1));
            let rows: HashMap<_, _> = host.updates.iter().map(|(publication, _)| *publication).zip(rows).collect();
            for (rank, times) in host.nodes.iter().enumerate().filter(|(_, times)| is_measured(times.node)) {
                let mut node = NodePaths {
                    host_index: *host_index,
                    times,
                    stage_ms: Vec::new(),
                    total_wait_ms: Default::default(),
                };
                for update in &updates {
                    let delays = rows.get(&update.publication).and_then(|row| row.chunks(NODE_STAGE_COUNT).nth(rank));
                    node.add_update(update, delays.unwrap_or(&[f32::INFINITY; NODE_STAGE_COUNT]), host.end_ms);
                }
                nodes.push(node);
            }
        }
        let sum_waits = |node: &NodePaths| node.total_wait_ms.iter().sum::<f32>();
        nodes.sort_by(|left, right| sum_waits(left).total_cmp(&sum_waits(right)));
        Self { update_count: updates.len(), nodes }
    }
}

impl NodePaths<'_> {
    pub fn get_mean_wait(&self, stage: usize) -> Option<f32> {
        (!self.stage_ms.is_empty()).then(|| self.total_wait_ms[stage] / self.stage_ms.len() as f32)
    }

    /// `delays` holds the time from the signature to each later stage.
    fn add_update(&mut self, update: &Update, delays: &[f32], end_ms: f32) {
        let mut times = [update.signed_ms; STAGE_NAMES.len()];
        times[1..].iter_mut().zip(delays).for_each(|(time, delay)| *time += delay);
        // Nodes keep running while their logs are verified.
        let time_left = end_ms - update.start_ms;
        times[1..].iter_mut().filter(|time| **time > time_left).for_each(|time| *time = f32::INFINITY);
        // A node may skip a vote, or cast it before an earlier one. The later vote implies the earlier.
        for stage in (2..times.len() - 1).rev() {
            times[stage] = times[stage].min(times[stage + 1]);
        }
        times[1] = times[1].min(times[times.len() - 1]);
        let mut previous = 0.0;
        for (total, time) in self.total_wait_ms.iter_mut().zip(times) {
            let time = time.min(time_left).max(previous);
            *total += time - previous;
            previous = time;
        }
        self.stage_ms.push(times);
    }
}
