//! Which deliveries must wait for a search, because no reachable node retains a message that they depend on.

use std::time::Duration;

use super::TOTALITY_LIMIT;
use super::gaps::{GapIndex, mark_descendants};
use crate::history::{History, Log, NodeHistory};
use crate::scenario::Outage;

/// What one node has at one time, for each version.
struct Holdings {
    is_missing: Vec<bool>,
    is_retained: Vec<bool>,
}

/// Returns, for each version, whether it waits for a search if it is due at `observed` at `deadline`.
pub(super) fn find_search_descendants(
    history: &History,
    outages: &[Vec<Outage>],
    first_times: &[Duration],
    observed: &NodeHistory,
    deadline: Duration,
) -> Vec<bool> {
    let is_reachable =
        |node: &&NodeHistory| !outages[node.node].iter().any(|outage| outage.overlaps(deadline, deadline));
    let reachable: Vec<_> =
        history.nodes.iter().filter(is_reachable).map(|node| list_holdings(history, node, deadline)).collect();
    let is_pruned = |index: usize| {
        first_times[index].saturating_add(TOTALITY_LIMIT) <= deadline
            && !reachable.iter().any(|other| other.is_retained[index])
    };
    let is_missing = list_holdings(history, observed, deadline).is_missing;
    let is_searched = is_missing.iter().enumerate().map(|(index, is_missing)| *is_missing && is_pruned(index));
    mark_descendants(&history.catalog, is_searched.collect())
}

fn list_holdings(history: &History, node: &NodeHistory, time: Duration) -> Holdings {
    let log: &Log = node.logs().take_while(|log| log.opened_at <= time).last().unwrap_or(&node.log);
    let deliveries = &log.deliveries[..log.deliveries.partition_point(|delivery| delivery.received_at() <= time)];
    let (versions, gaps) = (history.catalog.versions(), GapIndex::new(log));
    let is_skipped = |slot| gaps.find_position(slot).is_some_and(|position| position < deliveries.len());
    let mut holdings = Holdings {
        is_missing: versions.iter().map(|version| !is_skipped(version.slot)).collect(),
        is_retained: vec![false; versions.len()],
    };
    // A restored backup retains older messages than the log that it has replaced.
    let closed_at = node.logs().map(|log| log.opened_at).find(|opened_at| *opened_at > time).unwrap_or(Duration::MAX);
    let mut observations = node.oldest_retained.iter().filter(|(at, _)| (log.opened_at..closed_at).contains(at));
    let observation = observations.clone().find(|(at, _)| *at >= time).or_else(|| observations.next_back());
    let (oldest, mut is_retained) = (observation.and_then(|(_, id)| history.catalog.find_index(id)), false);
    for delivery in deliveries {
        is_retained |= Some(delivery.version) == oldest;
        holdings.is_missing[delivery.version as usize] = false;
        holdings.is_retained[delivery.version as usize] = is_retained;
    }
    holdings
}
