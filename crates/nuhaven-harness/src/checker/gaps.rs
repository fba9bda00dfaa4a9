//! A gap replaces a delivery only if no reachable honest node retains the message.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use nuhaven_proto::types::Slot;

use super::{Promise, Violations};
use crate::history::{Catalog, History, Log};
use crate::scenario::{Scenario, compute_outages};

/// Time for which a node searches for a pruned message before it records a gap.
pub(super) const GAP_TIMEOUT: Duration = Duration::from_secs(60);

/// The gaps of one log, by incarnation.
pub(super) struct GapIndex(HashMap<Slot, Vec<(usize, RangeInclusive<u32>)>>);

impl GapIndex {
    pub(super) fn new(log: &Log) -> Self {
        let mut ranges = HashMap::<_, Vec<_>>::new();
        for (position, gap) in &log.gaps {
            ranges.entry(gap.last.chain()).or_default().push((*position, gap.first_index..=gap.last.index()));
        }
        Self(ranges)
    }

    /// Returns the log position of the gap that contains `slot`.
    pub(super) fn find_position(&self, slot: Slot) -> Option<usize> {
        let mut ranges = self.0.get(&slot.chain())?.iter();
        ranges.find(|(_, range)| range.contains(&slot.index())).map(|(position, _)| *position)
    }
}

/// Returns, for each version, whether it or one of its causal ancestors is inside one of `gaps`.
pub(super) fn find_gap_descendants(catalog: &Catalog, gaps: &GapIndex) -> Vec<bool> {
    mark_descendants(
        catalog,
        catalog.versions().iter().map(|version| gaps.find_position(version.slot).is_some()).collect(),
    )
}

/// Extends a set of versions by their causal descendants. A link makes its message wait for a slot, whatever id it names.
pub(super) fn mark_descendants(catalog: &Catalog, mut is_descendant: Vec<bool>) -> Vec<bool> {
    let mut has_changed = is_descendant.contains(&true);
    while std::mem::take(&mut has_changed) {
        let marked = catalog.versions().iter().zip(&is_descendant).filter(|(_, is_marked)| **is_marked);
        let marked_slots: HashSet<_> = marked.map(|(version, _)| version.slot).collect();
        for (index, version) in catalog.versions().iter().enumerate() {
            let mut parents = version.prev.iter().chain(&version.links).filter_map(|id| catalog.find_index(id));
            let cites_marked_slot =
                || catalog.get_link_slots(index as u32).iter().any(|slot| marked_slots.contains(slot));
            if !is_descendant[index] && (parents.any(|parent| is_descendant[parent as usize]) || cites_marked_slot()) {
                (is_descendant[index], has_changed) = (true, true);
            }
        }
    }
    is_descendant
}

pub(super) fn check_gaps(scenario: &Scenario, history: &History, violations: &mut Violations) {
    let holders = std::cell::LazyCell::new(|| find_last_holders(scenario, history));
    for (node, log) in history.nodes.iter().flat_map(|node| node.logs().map(|log| (node.node, log))) {
        let Some((_, first_gap)) = log.gaps.first() else { continue };
        if scenario.arguments.retention_bytes.is_none() {
            violations
                .add(Promise::Totality, format_args!("node {node} reports {first_gap:?} although no node prunes"));
        }
        let gaps = GapIndex::new(log);
        for (version, holder) in history.catalog.versions().iter().zip(holders.iter()) {
            let (Some(position), Some((retained_at, holder))) = (gaps.find_position(version.slot), holder) else {
                continue;
            };
            // The node recorded the gap before its next delivery.
            let latest_gap_time = log.deliveries.get(position).map_or(history.end, |next| next.received_at());
            if *retained_at >= latest_gap_time {
                let message = format_args!(
                    "node {node} reports a gap for {} in slot {:?}, which node {holder} retained at {retained_at:.3?}",
                    version.id, version.slot
                );
                violations.add(Promise::Totality, message);
            }
        }
    }
}

/// Returns, for each version, the last time at which a node was seen to retain it, and that node. Only a node that had
/// been reachable throughout until then counts.
fn find_last_holders(scenario: &Scenario, history: &History) -> Vec<Option<(Duration, usize)>> {
    let outages = compute_outages(scenario);
    let mut holders = vec![None; history.catalog.versions().len()];
    for node in history.nodes.iter().filter(|node| !node.has_lost_data()) {
        let first_outage_start = outages[node.node].first().map_or(Duration::MAX, |outage| outage.start);
        let observations = node.oldest_retained.iter().filter(|(at, _)| *at < first_outage_start);
        let last_times_as_oldest: HashMap<_, _> =
            observations.map(|(at, id)| (history.catalog.find_index(id), *at)).collect();
        let mut retained_at = None;
        for delivery in &node.log.deliveries {
            retained_at = retained_at.max(last_times_as_oldest.get(&Some(delivery.version)).copied());
            let observation = retained_at.filter(|at| *at >= delivery.received_at()).map(|at| (at, node.node));
            let holder = &mut holders[delivery.version as usize];
            *holder = observation.max(*holder);
        }
    }
    holders
}
