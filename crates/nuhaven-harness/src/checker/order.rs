//! Causal order, duplicates and reordering: properties of one delivery log.

use std::collections::HashSet;

use nuhaven_proto::types::MessageId;

use super::gaps::GapIndex;
use super::{Promise, Violations, map_publications};
use crate::history::{History, Log, Marks, Version};
use crate::scenario::Scenario;

struct OrderChecker<'a> {
    scenario: &'a Scenario,
    versions: &'a [Version],
    publications: Vec<Option<u32>>,
    /// For each version, the catalog index of each of [`list_dependencies`].
    dependencies: Vec<Vec<Option<u32>>>,
    confirmed_ids: HashSet<MessageId>,
    is_pruning: bool,
}

pub(super) fn check_order(scenario: &Scenario, history: &History, violations: &mut Violations) {
    let versions = history.catalog.versions();
    let resolve = |version| list_dependencies(version).map(|id| history.catalog.find_index(id)).collect();
    let checker = OrderChecker {
        scenario,
        versions,
        publications: map_publications(scenario, history),
        dependencies: versions.iter().map(resolve).collect(),
        confirmed_ids: list_confirmed_ids(scenario, history),
        is_pruning: scenario.arguments.retention_bytes.is_some(),
    };
    for node in &history.nodes {
        for log in node.logs() {
            checker.check_log(node.node, log, violations);
        }
    }
}

/// Returns the saved messages that must never be late. A request that spans a disk loss or a second signing is exempt,
/// because its retry can find the message delivered after the sender has already forked.
fn list_confirmed_ids(scenario: &Scenario, history: &History) -> HashSet<MessageId> {
    let mut ids = HashSet::new();
    for node in &history.nodes {
        let disk_losses = node.logs().skip(1).map(|log| log.opened_at);
        let fork_times: Vec<_> = disk_losses.chain(node.resign_times.iter().copied()).collect();
        for saved in &node.confirmations {
            let requested_at = scenario.publications.get(saved.publication as usize).map_or(saved.at, |item| item.at);
            if !fork_times.iter().any(|time| (requested_at..saved.at).contains(time)) {
                ids.insert(saved.id);
            }
        }
    }
    ids
}

fn list_dependencies(version: &Version) -> impl Iterator<Item = &MessageId> {
    version.prev.iter().chain(&version.links)
}

impl OrderChecker<'_> {
    fn check_log(&self, node: usize, log: &Log, violations: &mut Violations) {
        let gaps = GapIndex::new(log);
        let first_gap_position = log.gaps.first().map_or(usize::MAX, |(position, _)| *position);
        let mut is_delivered = vec![false; self.versions.len()];
        let mut first_copies = vec![None; self.scenario.publications.len()];
        let mut highest_seqs = vec![None; self.scenario.node_count()];
        let no_marks = Marks::default();
        for (position, delivery) in log.deliveries.iter().enumerate() {
            let index = delivery.version as usize;
            let version @ Version { id, slot, .. } = &self.versions[index];
            let marks = log.marks.get(&position).unwrap_or(&no_marks);
            let mut report = |promise, problem: std::fmt::Arguments| {
                violations.add(promise, format_args!("node {node} delivered {id} in slot {slot:?} {problem}"));
            };
            if is_delivered[index] {
                report(Promise::NoDuplicates, format_args!("twice"));
                continue;
            }
            if gaps.find_position(*slot).is_some() {
                report(Promise::NoReordering, format_args!("and also reports that slot inside a gap"));
            }

            for (dependency_id, dependency) in list_dependencies(version).zip(&self.dependencies[index]) {
                let is_satisfied = match dependency.map(|dependency| dependency as usize) {
                    Some(dependency) if is_delivered[dependency] => true,
                    Some(dependency) => {
                        gaps.find_position(self.versions[dependency].slot).is_some_and(|gap| gap <= position)
                    }
                    None => first_gap_position <= position,
                };
                // Only a Byzantine sender can pair a pruned slot with an id that was never delivered in it.
                let is_unverifiable = || {
                    self.is_pruning
                        && marks.unverified_links.contains(dependency_id)
                        && !self.scenario.is_honest(slot.sender.index())
                };
                if !is_satisfied && !is_unverifiable() {
                    report(Promise::CausalOrder, format_args!("before its dependency {dependency_id}"));
                }
            }
            is_delivered[index] = true;

            if let Some(highest_seq) = highest_seqs.get_mut(slot.sender.index()) {
                if Some(slot.seq) >= *highest_seq {
                    *highest_seq = Some(slot.seq);
                    if marks.is_late && position < first_gap_position {
                        report(Promise::NoReordering, format_args!("in order, but marked it late"));
                    }
                } else if !marks.is_late && marks.duplicate_of.is_none() {
                    report(Promise::NoReordering, format_args!("after a newer message of its sender, not marked late"));
                } else if self.confirmed_ids.contains(id) && position < first_gap_position {
                    report(Promise::NoReordering, format_args!("late, although it was confirmed as saved"));
                }
            }

            if let Some(publication) = self.publications[index] {
                let first_copy = *first_copies[publication as usize].get_or_insert(delivery.version);
                let expected = (first_copy != delivery.version).then(|| self.versions[first_copy as usize].id);
                let is_earlier_copy = |id| {
                    let mut earlier = log.deliveries[..position].iter().map(|delivery| delivery.version as usize);
                    earlier.any(|other| self.versions[other].id == id && self.publications[other] == Some(publication))
                };
                // A node that has pruned the first copy can name only a later one.
                if marks.duplicate_of != expected
                    && !(self.is_pruning && marks.duplicate_of.is_none_or(is_earlier_copy))
                {
                    let actual = marks.duplicate_of;
                    report(Promise::NoDuplicates, format_args!("with duplicate_of {actual:?}, expected {expected:?}"));
                }
            }
        }
    }
}
