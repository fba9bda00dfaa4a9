//! Checks the six promises on a client-side history and reduces it to a [`Summary`].
//!
//! `Report::new(scenario, vec![check_history(scenario, history)])` is the whole check of a single-host run.

mod gaps;
mod order;
mod receipts;
mod searches;
#[cfg(test)]
mod tests;
mod timing;
mod versions;

use std::{collections::BTreeMap, fmt, time::Duration};

use serde::{Deserialize, Serialize};

use crate::history::History;
use crate::report::Summary;
use crate::scenario::Scenario;

/// Time within which a reachable node must deliver what another honest node has delivered.
pub const TOTALITY_LIMIT: Duration = Duration::from_secs(5);
const MAX_EXAMPLES_PER_PROMISE: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Authenticity,
    Consistency,
    Totality,
    CausalOrder,
    Durability,
    NoDuplicates,
    NoReordering,
    /// A node exited, refused a valid request, or never delivered a reachable sender's message.
    Liveness,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub message: String,
}

/// The number of violations of each promise, and the first few of each.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Violations {
    #[serde(rename = "violations")]
    pub examples: Vec<Violation>,
    #[serde(rename = "violation_counts")]
    pub counts: BTreeMap<Promise, u64>,
}

impl Violations {
    pub fn add(&mut self, promise: Promise, message: impl fmt::Display) {
        *self.counts.entry(promise).or_default() += 1;
        self.add_example(promise, message);
    }

    pub fn merge(&mut self, other: Self) {
        other.counts.into_iter().for_each(|(promise, count)| *self.counts.entry(promise).or_default() += count);
        other.examples.into_iter().for_each(|example| self.add_example(example.promise, example.message));
    }

    pub fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }

    fn add_example(&mut self, promise: Promise, message: impl fmt::Display) {
        if self.examples.iter().filter(|example| example.promise == promise).count() < MAX_EXAMPLES_PER_PROMISE {
            self.examples.push(Violation { promise, message: message.to_string() });
        }
    }
}

/// Checks everything that the nodes in `history` show by themselves. The caller fills `Summary::measurements`.
pub fn check_history(scenario: &Scenario, history: &History) -> Summary {
    let mut summary = Summary::new(scenario);
    summary.violations = history.violations.clone();
    summary.nodes = history.nodes.iter().map(|node| node.node).collect();
    versions::check_versions(scenario, history, &mut summary.violations);
    order::check_order(scenario, history, &mut summary.violations);
    gaps::check_gaps(scenario, history, &mut summary.violations);
    let is_due = timing::check_timing(scenario, history, &mut summary);
    summary.digests = versions::compute_digests(scenario, &history.catalog, &is_due);
    summary
}

fn map_publications(scenario: &Scenario, history: &History) -> Vec<Option<u32>> {
    history.catalog.versions().iter().map(|version| version.find_publication(scenario)).collect()
}
