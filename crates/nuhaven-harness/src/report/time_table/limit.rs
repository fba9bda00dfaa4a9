//! The least time that the network allows.

use serde::Serialize;

use super::{NetworkModel, compute_quantile};
use crate::report::round_figure;
use crate::scenario::Scenario;

/// It counts propagation and link speed, and no CPU time, disk time, batching, loss or attacker.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Limit {
    /// The larger of `transfer_ms` and the schedule, plus `slowest_update_ms`.
    pub elapsed_ms: f64,
    /// Each payload crosses a downlink once.
    pub transfer_ms: f64,
    /// A direct transfer and three rounds of immediate votes, until the last site delivers. For the median sender.
    pub typical_update_ms: f64,
    /// The same for the sender in the worst site.
    pub slowest_update_ms: f64,
}

impl Limit {
    pub(super) fn new(scenario: &Scenario, model: &NetworkModel) -> Self {
        let latencies_ms = || (0..model.round_trips_ms.len()).map(|site| compute_latency_ms(model, site));
        let slowest_update_ms = compute_quantile(latencies_ms(), 1000).unwrap_or_default();
        let byte_count: f64 = scenario.publications.iter().map(|publication| f64::from(publication.size)).sum();
        let speeds = scenario.honest_nodes().filter_map(|node| scenario.get_link_speeds(node));
        let transfer_ms =
            speeds.map(|(downlink, _)| downlink).max().map_or(0.0, |speed| 1e3 * byte_count / speed as f64);
        Self {
            elapsed_ms: round_figure(transfer_ms.max(scenario.duration.as_secs_f64() * 1e3) + slowest_update_ms),
            transfer_ms: round_figure(transfer_ms),
            typical_update_ms: compute_quantile(latencies_ms(), 500).unwrap_or_default(),
            slowest_update_ms,
        }
    }
}

fn compute_latency_ms(model: &NetworkModel, sender_site: usize) -> f32 {
    let sites = 0..model.round_trips_ms.len();
    let get_delay = |from: usize, to: usize| f32::from(model.round_trips_ms[from.abs_diff(to)]) / 2.0;
    let mut times_ms = Vec::from_iter(sites.clone().map(|site| get_delay(sender_site, site)));
    for fraction in model.quorum_fractions {
        let compute_quorum_time = |site| {
            let arrivals = sites.clone().map(|voter| times_ms[voter] + get_delay(voter, site));
            compute_quantile(arrivals, ((fraction * 1e3) as usize).clamp(1, 1000)).unwrap_or_default() as f32
        };
        times_ms = sites.clone().map(compute_quorum_time).collect();
    }
    times_ms.into_iter().fold(0.0, f32::max)
}
