//! A member answers its clients unless the schedule suspends it.

use super::Context;
use crate::{NodeHistory, ProbeOutcome, Promise, TOTALITY_LIMIT, Violations};

/// A process gets the totality limit for its start.
pub(super) fn check_answers(context: &Context, node: &NodeHistory, violations: &mut Violations) {
    let rosters = context.schedule.list_rosters();
    for probe in node.probes.iter().filter(|probe| probe.outcome == ProbeOutcome::NoAnswer) {
        let mut states = context.reachability.list_states(probe.start.saturating_sub(TOTALITY_LIMIT), probe.end).iter();
        if states.all(|state| state.is_running[node.node] && rosters[state.latest_version].get_key(node.node).is_some())
        {
            let text = format_args!("node {} did not answer at {:.3?}, without a fault", node.node, probe.start);
            violations.add(Promise::Liveness, text);
        }
    }
}
