//! A scenario as the oracle's input.

use nuhaven_oracle::{Event, Outage, Reachability, Schedule, Update};

use super::{Fault, Operation, Scenario, UNCAPPED_LINK_SPEED};

impl Scenario {
    /// Returns the schedule of a network whose only roster lists every node.
    pub fn to_schedule(&self) -> Schedule {
        let nodes = || 0..self.node_count();
        let updates = self.publications.iter().map(|item| Update { at: item.at, sender: item.node, size: item.size });
        let get_downlink_speed = |node| self.get_link_speeds(node).map_or(UNCAPPED_LINK_SPEED, |speeds| speeds.0);
        let events = self.faults.iter().flat_map(|fault| list_events(fault).into_iter().map(|event| (fault.at, event)));
        Schedule {
            is_honest: nodes().map(|node| self.is_honest(node)).collect(),
            downlink_speeds: nodes().map(get_downlink_speed).collect(),
            is_pruning: self.arguments.retention_bytes.is_some(),
            publish_limit: None,
            first_roster: nodes().map(|node| Some(self.derive_key(node).public_keys().signing)).collect(),
            events: events.collect(),
            updates: updates.collect(),
            duration: self.duration,
        }
    }
}

/// Returns each node's outages in ascending order.
pub fn compute_outages(scenario: &Scenario) -> Vec<Vec<Outage>> {
    Reachability::new(&scenario.to_schedule()).outages
}

fn list_events(fault: &Fault) -> Vec<Event> {
    let nodes = fault.nodes.clone();
    match fault.operation {
        Operation::Kill | Operation::Pause => vec![Event::Suspend(nodes)],
        Operation::Restart | Operation::Resume => vec![Event::Resume(nodes)],
        Operation::Wipe | Operation::Rollback => nodes.into_iter().map(Event::LoseDisk).collect(),
        Operation::Snapshot => Vec::new(),
        Operation::Partition => vec![Event::Partition(nodes)],
        Operation::Heal => vec![Event::Heal],
    }
}
