//! Figures from the times at which clients received the publications: latency by node, and stages.

use std::time::Duration;

use super::timing::{NEVER, subtract_time};
use crate::history::History;
use crate::report::{Group, Percentiles, StageSample, Summary, get_stage_sample_step};
use crate::scenario::{Outage, Scenario};

/// One node's time in milliseconds from each publication's scheduled time to its receipt. NaN marks a publication that
/// is not in [`Group::Reachable`] at that node.
pub(super) type Delays = Vec<f32>;

/// Records each node's p99. It omits publications in an outage of their sender, and replies whose clock starts on
/// another host. `delays` has one element per node of `history`.
pub(super) fn record_node_latencies(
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

pub(super) fn sample_stages(scenario: &Scenario, history: &History, delays: &[Delays]) -> Vec<StageSample> {
    let mut timestamps = vec![None; scenario.publications.len()];
    for version in history.catalog.versions() {
        if let Some(publication) = version.find_publication(scenario) {
            let earliest = timestamps[publication as usize].get_or_insert(version.timestamp_micros);
            *earliest = version.timestamp_micros.min(*earliest);
        }
    }
    let create_sample = |index: usize| {
        let publication = index as u32;
        let (mut delivery_times, mut last_client) = (Vec::new(), 0);
        for (node, delays) in history.nodes.iter().zip(delays).filter(|(_, delays)| !delays[index].is_nan()) {
            let stream_micros = node.stream_delays.get(&publication).map_or(0, Duration::as_micros);
            delivery_times.push((delays[index] * 1e3 - stream_micros as f32) as u32);
            last_client = last_client.max((delays[index] * 1e3) as u32);
        }
        delivery_times.sort_unstable();
        let last_index = delivery_times.len().checked_sub(1)?;
        let signed = history.start_unix_micros.zip(timestamps[index]).map(|(start, timestamp)| {
            let signed_at = Duration::from_micros(timestamp.saturating_sub(start));
            subtract_time(signed_at, scenario.publications[index].at).as_micros().try_into().unwrap_or(u32::MAX)
        });
        let deliveries = [0, last_index / 2, last_index].map(|rank| delivery_times[rank]);
        Some(StageSample { publication, signed, deliveries, last_client })
    };
    (0..scenario.publications.len()).step_by(get_stage_sample_step(scenario)).filter_map(create_sample).collect()
}
