//! A node that claims to be current has every update that was stable for longer than the totality limit.

use std::time::Duration;

use super::Context;
use crate::{Message, NEVER, Promise, TOTALITY_LIMIT, Violations};

pub(super) fn check_claims(context: &Context, violations: &mut Violations) {
    let (history, messages) = (context.history, context.messages);
    if history.nodes.iter().all(|node| node.logs().all(|log| log.current_intervals.is_empty())) {
        return;
    }
    let stable_times = list_stable_times(context);
    for (node, log) in history.nodes.iter().flat_map(|node| node.logs().map(|log| (node.node, log))) {
        let receipt_times = context.list_receipt_times(log);
        for ((message, &stable_at), received_at) in messages.iter().zip(&stable_times).zip(receipt_times) {
            let deadline = stable_at.saturating_add(TOTALITY_LIMIT);
            let index = log.current_intervals.partition_point(|interval| interval.end <= deadline);
            let claimed_at = log.current_intervals.get(index).map(|interval| interval.start.max(deadline));
            if let Some(claimed_at) = claimed_at.filter(|&claimed_at| claimed_at < received_at) {
                let text = format_args!(
                    "node {node} claimed to be current at {claimed_at:.3?} without {message}, stable since {stable_at:.3?}"
                );
                violations.add(Promise::Freshness, text);
            }
        }
    }
}

/// Returns when each message had been delivered, for good, by a quorum of honest voters in every roster from its own on.
fn list_stable_times(context: &Context) -> Vec<Duration> {
    let mut holders = vec![Vec::new(); context.messages.len()];
    for node in &context.history.nodes {
        for delivery in &node.log.deliveries {
            holders[delivery.message as usize].push((delivery.received_at(), node.node));
        }
    }
    let rosters = context.schedule.list_rosters();
    let find_stable_time = |(message, mut holders): (&Message, Vec<(Duration, usize)>)| {
        holders.sort_unstable();
        let times = rosters.iter().skip(message.origin_seq.roster_version().saturating_sub(1)).map(|roster| {
            let mut voters = holders.iter().filter(|(_, node)| roster.get_voter_key(*node).is_some());
            voters.nth(roster.get_quorum().saturating_sub(1)).map_or(NEVER, |(at, _)| *at)
        });
        times.max().unwrap_or(NEVER)
    };
    context.messages.iter().zip(holders).map(find_stable_time).collect()
}
