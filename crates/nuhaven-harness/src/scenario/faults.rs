//! Generated fault schedules.

use std::time::Duration;

use super::get_min_voter_count;
use super::{Fault, FaultKind, Operation, Role, ScenarioArguments, shuffle_nodes};

pub(super) fn generate_faults(arguments: &ScenarioArguments, roles: &[Role]) -> anyhow::Result<Vec<Fault>> {
    use Operation::*;
    let kinds = match arguments.faults {
        None => return Ok(Vec::new()),
        Some(FaultKind::Mixed) => {
            vec![FaultKind::Crash, FaultKind::Partition, FaultKind::Wipe, FaultKind::Pause, FaultKind::Rollback]
        }
        Some(kind) => vec![kind],
    };
    let mut candidates = shuffle_nodes(arguments, "faults");
    candidates.retain(|node| roles[*node].behavior.is_none());
    let fault_count = ((arguments.fault_fraction * roles.len() as f64).round() as usize).max(1);
    let max_fault_count = candidates.len().saturating_sub(get_min_voter_count(roles.len()));
    anyhow::ensure!(
        fault_count <= max_fault_count,
        "--fault-fraction {} fails {fault_count} nodes, but at most {max_fault_count} may fail for 70% of the members \
         to keep voting; lower --fault-fraction or --byzantine",
        arguments.fault_fraction
    );

    let start = Duration::from_secs_f64(arguments.fault_at.unwrap_or(arguments.duration / 3.0));
    let end = start + Duration::from_secs_f64(arguments.fault_duration);
    let mut faults = Vec::new();
    for (kind_index, kind) in kinds.iter().enumerate().take(fault_count) {
        let nodes: Vec<_> = candidates[kind_index..fault_count].iter().copied().step_by(kinds.len()).collect();
        let steps = match kind {
            FaultKind::Crash | FaultKind::Mixed => vec![(start, Kill), (end, Restart)],
            FaultKind::Pause => vec![(start, Pause), (end, Resume)],
            FaultKind::Partition => vec![(start, Partition), (end, Heal)],
            FaultKind::Wipe => vec![(start, Kill), (start, Wipe), (end, Restart)],
            FaultKind::Rollback => {
                let backup = [Kill, Snapshot, Restart].map(|operation| (start / 2, operation));
                [backup, [(start, Kill), (start, Rollback), (end, Restart)]].concat()
            }
        };
        faults.extend(steps.into_iter().map(|(at, operation)| Fault {
            at,
            operation,
            nodes: if operation == Heal { Vec::new() } else { nodes.clone() },
        }));
    }
    faults.sort_by_key(|fault| fault.at);
    Ok(faults)
}
