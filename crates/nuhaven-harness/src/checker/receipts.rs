//! Figures from the times at which clients received the publications: latency by node, and stages.

use std::collections::HashMap;
use std::time::Duration;

use nuhaven_oracle::{History, NEVER, NodeHistory, Outage, Schedule};

use crate::report::{Group, Percentiles, StageSample, Summary, get_stage_sample_step};
use crate::scenario::Scenario;

/// What relates the nodes' wall clocks to the clients' times.
#[derive(Default)]
pub struct Clocks {
    /// The start of the schedule on the nodes' wall clocks, if they agree.
    pub start_unix_micros: Option<u64>,
    /// By node and sampled publication, the time from `delivered_at` in the record until the client had it.
    pub stream_delays: HashMap<(usize, u32), Duration>,
}

/// One node's time in milliseconds from each publication's scheduled time to its receipt. NaN marks a publication that
/// is not in [`Group::Reachable`] at that node.
type Delays = Vec<f32>;

pub(super) fn record_receipts(
    scenario: &Scenario,
    schedule: &Schedule,
    outages: &[Vec<Outage>],
    history: &History,
    clocks: &Clocks,
    summary: &mut Summary,
) {
    let publications = Vec::from_iter(history.catalog.messages().iter().map(|message| schedule.find_update(message)));
    let mut delays = Vec::new();
    for node in &history.nodes {
        let receipts = list_receipts(scenario, &publications, node);
        let mut is_skipped = vec![false; receipts.len()];
        if !node.log.gaps.is_empty() {
            let times = publications.iter().zip(node.log.list_receipt_times(&history.catalog));
            times
                .filter_map(|(index, time)| index.filter(|_| time != NEVER))
                .for_each(|index| is_skipped[index as usize] = true);
        }
        delays.push(record_latencies(scenario, node.node, &outages[node.node], &receipts, &is_skipped, summary));
    }
    record_node_latencies(scenario, history, outages, &delays, summary);
    summary.stage_samples = sample_stages(scenario, schedule, history, clocks, &delays);
}

/// Returns when the client of `node` first had each publication. `publications` maps catalog indexes to those.
pub fn list_receipts(scenario: &Scenario, publications: &[Option<u32>], node: &NodeHistory) -> Vec<Duration> {
    let mut receipts = vec![NEVER; scenario.publications.len()];
    for delivery in node.logs().flat_map(|log| &log.deliveries) {
        if let Some(index) = publications[delivery.message as usize] {
            receipts[index as usize] = receipts[index as usize].min(delivery.received_at());
        }
    }
    receipts
}

/// Saturating subtraction that preserves [`NEVER`].
pub(super) fn subtract_time(time: Duration, origin: Duration) -> Duration {
    if time == NEVER { NEVER } else { time.saturating_sub(origin) }
}

/// `receipts` holds the time at which the client of `node` first had each publication, and `is_skipped` whether a gap
/// may contain one that it never had.
fn record_latencies(
    scenario: &Scenario,
    node: usize,
    outages: &[Outage],
    receipts: &[Duration],
    is_skipped: &[bool],
    summary: &mut Summary,
) -> Delays {
    let mut delays = vec![f32::NAN; receipts.len()];
    let home_group = if scenario.roles[node].is_satellite { Group::Satellite } else { Group::Reachable };
    let final_outage = outages.last().filter(|outage| outage.end == NEVER);
    for (index, (publication, &receipt)) in scenario.publications.iter().zip(receipts).enumerate() {
        let mut record = |group, time| summary.record_delay(group, index, subtract_time(time, publication.at));
        if publication.node == node {
            let links_at = publication.links.iter().map(|link| receipts[*link as usize]).max();
            if let Some(links_at) = links_at.filter(|at| *at > publication.at) {
                record(Group::LinkWait, links_at);
            }
        }
        let is_overlapping = |outage: &&Outage| outage.overlaps(publication.at, receipt);
        let Some(outage) = outages.iter().find(is_overlapping) else {
            let delay = record(home_group, receipt);
            if home_group == Group::Reachable {
                delays[index] = delay;
            }
            continue;
        };
        if receipt != NEVER || (final_outage.is_none() && !is_skipped[index]) {
            // Measured from the node's return, and shifted so that all groups are relative to the schedule.
            let returned_at = outages.iter().rfind(is_overlapping).unwrap_or(outage).end.max(publication.at);
            record(Group::Returning, subtract_time(receipt, returned_at).saturating_add(publication.at));
        }
    }
    delays
}

/// Records each node's p99. It omits publications in an outage of their sender, and replies whose clock starts on
/// another host. `delays` has one element per node of `history`.
fn record_node_latencies(
    scenario: &Scenario,
    history: &History,
    outages: &[Vec<Outage>],
    delays: &[Delays],
    summary: &mut Summary,
) {
    let mut is_local = vec![false; scenario.node_count()];
    history.nodes.iter().for_each(|node| is_local[node.node] = true);
    for (node, delays) in history.nodes.iter().zip(delays) {
        let latencies =
            scenario.publications.iter().zip(delays).enumerate().filter_map(|(index, (publication, delay))| {
                let link_wait = summary.get_delay(Group::LinkWait, index);
                let to_time = |delay_ms: f32| {
                    Duration::try_from_secs_f32(delay_ms / 1e3).map_or(NEVER, |delay| publication.at + delay)
                };
                let is_measured = !delay.is_nan()
                    && link_wait.is_finite()
                    && (publication.links.is_empty() || is_local[publication.node])
                    && !outages[publication.node]
                        .iter()
                        .any(|outage| outage.overlaps(to_time(link_wait), to_time(*delay)));
                is_measured.then_some((delay - link_wait).max(0.0))
            });
        if let Some(percentiles) = Percentiles::new(latencies.collect()) {
            summary.p99_ms_by_node.insert(node.node, percentiles.p99);
        }
    }
}

fn sample_stages(
    scenario: &Scenario,
    schedule: &Schedule,
    history: &History,
    clocks: &Clocks,
    delays: &[Delays],
) -> Vec<StageSample> {
    let mut timestamps = vec![None; scenario.publications.len()];
    for message in history.catalog.messages() {
        if let Some(publication) = schedule.find_update(message) {
            let earliest = timestamps[publication as usize].get_or_insert(message.timestamp_micros);
            *earliest = message.timestamp_micros.min(*earliest);
        }
    }
    let create_sample = |index: usize| {
        let publication = index as u32;
        let (mut delivery_times, mut last_client) = (Vec::new(), 0);
        for (node, delays) in history.nodes.iter().zip(delays).filter(|(_, delays)| !delays[index].is_nan()) {
            let stream_micros = clocks.stream_delays.get(&(node.node, publication)).map_or(0, Duration::as_micros);
            delivery_times.push((delays[index] * 1e3 - stream_micros as f32) as u32);
            last_client = last_client.max((delays[index] * 1e3) as u32);
        }
        delivery_times.sort_unstable();
        let last_index = delivery_times.len().checked_sub(1)?;
        let signed = clocks.start_unix_micros.zip(timestamps[index]).map(|(start, timestamp)| {
            let signed_at = Duration::from_micros(timestamp.saturating_sub(start));
            subtract_time(signed_at, scenario.publications[index].at).as_micros().try_into().unwrap_or(u32::MAX)
        });
        let deliveries = [0, last_index / 2, last_index].map(|rank| delivery_times[rank]);
        Some(StageSample { publication, signed, deliveries, last_client })
    };
    (0..scenario.publications.len()).step_by(get_stage_sample_step(scenario)).filter_map(create_sample).collect()
}
