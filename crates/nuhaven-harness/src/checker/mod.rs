//! Has the oracle judge a history, and reduces its verdict and the clients' receipt times to a [`Summary`].

mod digests;
mod receipts;
#[cfg(test)]
mod tests;

use nuhaven_oracle::{History, Log, Marks, NEVER, Reachability, Schedule};
pub use nuhaven_oracle::{Promise, TOTALITY_LIMIT, Violation, Violations};

use crate::report::{Recovery, Summary, to_milliseconds};
use crate::scenario::Scenario;
use receipts::subtract_time;
pub use receipts::{Clocks, list_receipts};

/// Checks everything that the nodes in `history` show by themselves. The caller fills `Summary::measurements`.
pub fn summarize_history(scenario: &Scenario, schedule: &Schedule, history: &History, clocks: &Clocks) -> Summary {
    let verdict = nuhaven_oracle::check_history(schedule, history);
    let convert_recovery = |recovery: &nuhaven_oracle::Recovery| Recovery {
        node: recovery.node,
        at_ms: to_milliseconds(recovery.returned_at),
        recovery_ms: to_milliseconds(subtract_time(recovery.caught_up_at, recovery.returned_at)),
        limit_ms: to_milliseconds(recovery.limit),
        backlog_bytes: recovery.backlog_bytes,
    };
    let is_due = verdict.totality_starts.iter().map(|start| start.saturating_add(TOTALITY_LIMIT) < history.end);
    let mut summary = Summary {
        nodes: history.nodes.iter().map(|node| node.node).collect(),
        recoveries: verdict.recoveries.iter().map(convert_recovery).collect(),
        max_totality_ms: to_milliseconds(verdict.max_totality_time),
        digests: digests::compute_digests(schedule, &history.catalog, is_due),
        violations: verdict.violations,
        exceeded_limits: verdict.exceeded_limits,
        ..Summary::new(scenario)
    };
    receipts::record_receipts(scenario, schedule, &Reachability::new(schedule).outages, history, clocks, &mut summary);
    let stranded = history.catalog.messages().iter().zip(&verdict.totality_starts).filter(|(_, at)| **at == NEVER);
    let stranded = stranded.filter_map(|(message, _)| schedule.find_update(message));
    stranded.chain(verdict.abandoned_updates).for_each(|update| summary.record_abandonment(update as usize));

    for node in &history.nodes {
        let count_marks =
            |has_mark: fn(&Marks) -> bool| node.log.marks.values().filter(|marks| has_mark(marks)).count();
        let counts = [
            ("deliveries", node.log.deliveries.len()),
            ("confirmations", node.iter_confirmations().count()),
            ("gaps", node.log.gaps.len()),
            ("evidence_records", node.accused.len()),
            ("late_records", count_marks(|marks| marks.is_late)),
            ("duplicate_of_records", count_marks(|marks| marks.is_alias)),
            ("renumbered_records", count_marks(|marks| marks.renumbered_seq.is_some())),
            ("byzantine_deliveries", count_byzantine_deliveries(schedule, history, &node.log)),
        ];
        counts.into_iter().for_each(|(name, count)| summary.history_counters.add(name, count as u64));
    }
    summary
}

fn count_byzantine_deliveries(schedule: &Schedule, history: &History, log: &Log) -> usize {
    let messages = log.deliveries.iter().map(|delivery| &history.catalog.messages()[delivery.message as usize]);
    messages.filter(|message| schedule.find_update(message).is_none()).count()
}
