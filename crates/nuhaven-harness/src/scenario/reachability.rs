//! When each honest node is unreachable, according to the fault schedule alone.

use std::time::Duration;

use super::{Operation, Scenario};

/// An interval in which a node is killed, paused, or connected to fewer than 70% of the members that vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outage {
    pub start: Duration,
    /// `Duration::MAX` if the node never returns.
    pub end: Duration,
}

impl Outage {
    /// Whether the outage, or the catch-up time after it, overlaps the interval from `start` to `end`.
    pub fn overlaps(&self, start: Duration, end: Duration) -> bool {
        self.start < end && start < self.end.saturating_add(crate::checker::TOTALITY_LIMIT)
    }
}

/// Returns the voters that the thresholds need: all but 20% and 10% of the members, each rounded down.
pub fn get_min_voter_count(node_count: usize) -> usize {
    let model = nuhaven_proto::params::FaultModel::with_defaults(node_count);
    model.map_or(node_count, |model| node_count - model.byzantine_count - model.offline_count)
}

/// Returns each node's outages in ascending order. Byzantine members count as not voting.
pub fn compute_outages(scenario: &Scenario) -> Vec<Vec<Outage>> {
    let node_count = scenario.node_count();
    let min_voter_count = get_min_voter_count(node_count);
    let mut outages = vec![Vec::<Outage>::new(); node_count];
    let mut is_running = vec![true; node_count];
    let mut sides = vec![0; node_count];
    for (fault_index, fault) in scenario.faults.iter().enumerate() {
        if fault.operation == Operation::Heal {
            sides.fill(0);
        }
        for &node in &fault.nodes {
            match fault.operation {
                Operation::Kill | Operation::Pause => is_running[node] = false,
                Operation::Restart | Operation::Resume => is_running[node] = true,
                Operation::Partition => sides[node] = fault_index + 1,
                Operation::Wipe | Operation::Snapshot | Operation::Rollback | Operation::Heal => {}
            }
        }
        let mut voter_counts = vec![0; fault_index + 2];
        scenario.honest_nodes().for_each(|node| voter_counts[sides[node]] += usize::from(is_running[node]));
        for node in scenario.honest_nodes() {
            let is_reachable = is_running[node] && voter_counts[sides[node]] >= min_voter_count;
            match (outages[node].last_mut().filter(|outage| outage.end == Duration::MAX), is_reachable) {
                (Some(outage), true) => outage.end = fault.at,
                (None, false) => outages[node].push(Outage { start: fault.at, end: Duration::MAX }),
                _ => {}
            }
        }
    }
    outages
}
