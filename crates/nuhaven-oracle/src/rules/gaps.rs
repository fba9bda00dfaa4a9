//! A gap replaces a delivery only if no reachable member has served the message within the deadline.

use std::time::Duration;

use super::Context;
use crate::reachability::State;
use crate::{Event, GAP_DEADLINE, Gap, Log, NodeHistory, Promise, Violations};

pub(super) fn check_gaps(context: &Context, node: usize, log: &Log, violations: &mut Violations) {
    // A restored backup has the gaps of an earlier log.
    for gap in log.gaps.iter().skip(log.pruned_gap_count).filter(|gap| gap.at >= log.opened_at) {
        let Gap { at, sender, first_seq, last_seq, .. } = gap;
        let subject = format_args!("node {node} reports a gap over {sender}/{first_seq:?} to {last_seq:?} at {at:.3?}");
        let mut earlier = log.deliveries[..gap.position].iter().map(|item| &context.messages[item.message as usize]);
        if !context.schedule.is_pruning && !context.limits.may_lose_updates_before(*at) {
            violations.add(Promise::Gaps, format_args!("{subject}, although no node prunes"));
        } else if context.get_sender_limits(*sender).may_reuse_origin_seq {
            continue;
        } else if let Some(message) = earlier.rfind(|item| item.sender == *sender).filter(|item| gap.contains(item)) {
            violations.add(Promise::Gaps, format_args!("{subject}, although it has delivered {message}"));
        } else if let Some(holder) = find_holder(context, node, gap) {
            violations.add(Promise::Gaps, format_args!("{subject}, although node {holder} retained its end"));
        }
    }
}

/// Returns a voter that was connected to `node` throughout its wait for `gap`, and retained the last message of the gap.
/// Logs are pruned from their start, so that member also had the path from there to the sender's latest id.
fn find_holder(context: &Context, node: usize, gap: &Gap) -> Option<usize> {
    let states = context.reachability.list_states(gap.at.saturating_sub(GAP_DEADLINE), gap.at);
    // A node waits only while it runs. A gap at the very start of a process was recorded by the previous one.
    let is_process_start = |pair: &[State]| {
        (!pair[0].is_running[node] && pair[1].is_running[node])
            && !context.schedule.events.contains(&(pair[1].since, Event::KeepProcess(node)))
    };
    states.last().filter(|state| state.is_running[node])?;
    let states = &states[states.windows(2).rposition(is_process_start).map_or(0, |index| index + 1)..];
    let states = Vec::from_iter(states.iter().filter(|state| state.is_running[node]));
    let start = states.first()?.since.max(gap.at.saturating_sub(GAP_DEADLINE));
    let is_last = |message: &crate::Message| message.sender == gap.sender && message.origin_seq == gap.last_seq;
    let last = context.messages.iter().position(is_last).filter(|_| start < gap.at)?;
    let rosters = context.schedule.list_rosters();
    let is_holder = |holder: &&NodeHistory| {
        holder.node != node
            && states.iter().all(|state| !rosters[state.versions[node]].observers.contains(&holder.node))
            && states.iter().all(|state| state.is_connected(node, holder.node) && state.is_reachable[holder.node])
            && has_retained(context, holder, last as u32, gap, start)
    };
    context.history.nodes.iter().find(is_holder).map(|holder| holder.node)
}

/// Whether `holder` had `message` from `start` until `gap`, and no later gap of the same sender.
fn has_retained(context: &Context, holder: &NodeHistory, message: u32, gap: &Gap, start: Duration) -> bool {
    let log = holder.get_log_at(gap.at);
    let Some(retained_start) = holder.find_retained_start(&context.history.catalog, gap.at) else { return false };
    let mut retained = log.deliveries.iter().enumerate().skip(retained_start);
    retained.find(|(_, delivery)| delivery.message == message).is_some_and(|(position, delivery)| {
        delivery.received_at().max(log.opened_at) <= start
            && !log.gaps.iter().any(|other| other.sender == gap.sender && other.position > position)
    })
}
