//! The time that a sample of the publications spends in each stage.

use serde::Serialize;

use super::Percentiles;
use crate::scenario::Scenario;

/// Bounds the memory of a summary.
const MAX_SAMPLE_COUNT: usize = 2000;

/// One publication at the reachable nodes of one host. Times are microseconds since its scheduled time.
#[derive(Clone, Copy, Debug)]
pub struct StageSample {
    pub publication: u32,
    /// The header's timestamp, if the start of the schedule is known on the sender's clock.
    pub signed: Option<u32>,
    /// The delivery times in the logs of the first, the median and the last node.
    pub deliveries: [u32; 3],
    pub last_client: u32,
}

/// Consecutive stages in milliseconds, which add up to each publication's latency.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Stages {
    pub to_signed: Option<Percentiles>,
    pub to_first_node: Option<Percentiles>,
    pub to_median_node: Option<Percentiles>,
    pub to_last_node: Option<Percentiles>,
    pub to_client: Option<Percentiles>,
}

/// A publication is in the sample if its index is a multiple of the result.
pub fn get_stage_sample_step(scenario: &Scenario) -> usize {
    scenario.publications.len().div_ceil(MAX_SAMPLE_COUNT).max(1)
}

impl Stages {
    /// `start_delays` holds the milliseconds from each publication's scheduled time to the start of its clock, or `None`
    /// if it has no latency.
    pub(super) fn new(samples: &mut [StageSample], start_delays: &[Option<f32>]) -> Self {
        samples.sort_unstable_by_key(|sample| (sample.publication, sample.deliveries[1]));
        let mut durations: [Vec<f32>; 5] = Default::default();
        for hosts in samples.chunk_by(|left, right| left.publication == right.publication) {
            let Some(mut stage_start) = start_delays[hosts[0].publication as usize] else { continue };
            let stage_ends = [
                hosts[0].signed,
                hosts.iter().map(|host| host.deliveries[0]).min(),
                Some(hosts[hosts.len() / 2].deliveries[1]),
                hosts.iter().map(|host| host.deliveries[2]).max(),
                hosts.iter().map(|host| host.last_client).max(),
            ];
            for (durations, end_micros) in durations.iter_mut().zip(stage_ends) {
                let Some(end_micros) = end_micros else { continue };
                if end_micros == u32::MAX {
                    durations.push(f32::INFINITY);
                    break;
                }
                let stage_end = stage_start.max(end_micros as f32 / 1e3);
                durations.push(stage_end - stage_start);
                stage_start = stage_end;
            }
        }
        let [to_signed, to_first_node, to_median_node, to_last_node, to_client] = durations.map(Percentiles::new);
        Self { to_signed, to_first_node, to_median_node, to_last_node, to_client }
    }
}
