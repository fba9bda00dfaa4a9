//! An accepted update reaches the nodes that no fault affects within the latency limit, at p99.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Context;
use crate::{GAP_DEADLINE, LATENCY_LIMIT, NEVER, Promise, Response, Violations};

/// A sample runs from the first accepted request for an update to its first receipt at one node. An outage of that node
/// or of the sender, with the catch-up time after it, excludes the sample.
pub(super) fn check_percentile(context: &Context, violations: &mut Violations) {
    let mut start_times = BTreeMap::new();
    for exchange in context.history.nodes.iter().flat_map(|node| &node.exchanges) {
        if matches!(exchange.response, Response::Queued(_) | Response::Pending(_) | Response::Saved(_))
            && let Some(&index) = context.update_messages[exchange.update as usize].first()
        {
            let start = start_times.entry(index as usize).or_insert(NEVER);
            *start = exchange.start.min(*start);
        }
    }
    let search_time = GAP_DEADLINE * u32::from(context.schedule.is_pruning);
    let is_affected = |node: usize, start: Duration, end| {
        context.reachability.outages[node].iter().any(|outage| outage.overlaps(start.saturating_sub(search_time), end))
    };
    let mut latencies = Vec::new();
    for node in &context.history.nodes {
        let logs = Vec::from_iter(node.logs().map(|log| log.list_receipt_times(&context.history.catalog)));
        for (&index, &start) in &start_times {
            let (sender, end) = (context.messages[index].sender, logs.iter().map(|times| times[index]).min());
            // The rule for totality reports a missing delivery.
            let Some(end) = end.filter(|end| *end != NEVER) else { continue };
            if !is_affected(node.node, start, end) && !is_affected(sender, start, end) {
                latencies.push(end.saturating_sub(start));
            }
        }
    }
    latencies.sort_unstable();
    let sample_count = latencies.len();
    if let Some(p99) = latencies.get(sample_count * 99 / 100).filter(|p99| **p99 > LATENCY_LIMIT) {
        let text = format_args!("the p99 of {sample_count} deliveries between unaffected nodes is {p99:.3?}");
        violations.add(Promise::Latency, text);
    }
}
