//! Every reachable node delivers what one honest node has delivered, within a time limit.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::time::Duration;

use super::{Context, Verdict};
use crate::{
    Exchange, GAP_DEADLINE, Log, NEVER, NodeHistory, Outage, Probe, ProbeOutcome, Promise, Response, STALL_TIMEOUT,
    TOTALITY_LIMIT,
};

/// Bytes that live traffic takes on a link per payload byte.
const INGRESS_RATIO: f64 = 1.75;
/// Share of the spare link speed that catch-up must reach.
const CATCH_UP_EFFICIENCY: f64 = 0.7;
/// Totality of an equivocator's message has a time limit only while at most this share of the members is offline.
const MAX_OFFLINE_FRACTION: f64 = 0.02;

/// One node's catch-up after an outage.
#[derive(Clone, Copy, Debug)]
pub struct Recovery {
    pub node: usize,
    pub returned_at: Duration,
    /// [`NEVER`] if it did not finish.
    pub caught_up_at: Duration,
    pub limit: Duration,
    pub backlog_bytes: u64,
}

pub(super) struct Totality<'a> {
    context: &'a Context<'a>,
    /// For each message, the time from which its limit runs.
    pub starts: Vec<Duration>,
}

/// Postpones `deadline` past each outage that starts before it. Each outage comes with its catch-up limit.
fn compute_deadline(mut deadline: Duration, outages: &[(Outage, Duration)]) -> Duration {
    for (outage, limit) in outages {
        if outage.start <= deadline {
            deadline = deadline.max(outage.end.saturating_add(*limit));
        }
    }
    deadline
}

/// A node is `ready` again within the time that it has for a delivery.
fn check_readiness(node: &NodeHistory, times: Range<Duration>, outages: &[(Outage, Duration)], verdict: &mut Verdict) {
    let is_unready = |probe: &Probe| probe.outcome == ProbeOutcome::Unready && times.contains(&probe.start);
    for probes in node.probes.split(|probe| !is_unready(probe)) {
        if let [first, .., last] = probes
            && last.start > compute_deadline(first.end + TOTALITY_LIMIT, outages)
        {
            let text = format_args!("node {} was not ready from {:.3?} to {:.3?}", node.node, first.end, last.start);
            verdict.violations.add(Promise::TotalityTime, text);
        }
    }
}

/// Returns the end of the last interval with more than [`MAX_OFFLINE_FRACTION`] of the members offline.
fn find_last_mass_outage_end(context: &Context) -> Duration {
    let is_mass_outage_before = |time: &Duration| {
        let outages = context.reachability.outages.iter().flatten();
        let offline = outages.filter(|outage| outage.start < *time && *time <= outage.end);
        offline.count() as f64 > MAX_OFFLINE_FRACTION * context.schedule.node_count() as f64
    };
    let mut times = context.schedule.events.iter().map(|(at, _)| *at).chain([NEVER]);
    times.rfind(is_mass_outage_before).unwrap_or_default()
}

/// Returns, for each message, when the last of the finally reachable nodes had it.
fn list_spread_times(context: &Context) -> Vec<Duration> {
    let mut spread_times = context.first_times.clone();
    for node in context.history.nodes.iter().filter(|node| context.reachability.has_returned(node.node)) {
        let times = context.list_receipt_times(&node.log);
        spread_times.iter_mut().zip(times).for_each(|(spread_time, time)| *spread_time = time.max(*spread_time));
    }
    spread_times
}

impl<'a> Totality<'a> {
    pub fn new(context: &'a Context<'a>) -> Self {
        let accused = HashSet::<&usize>::from_iter(context.history.nodes.iter().flat_map(|node| &node.accused));
        let last_mass_outage_end = find_last_mass_outage_end(context);
        let spread_times = std::cell::LazyCell::new(|| list_spread_times(context));
        let mut id_counts = HashMap::<_, usize>::new();
        for message in
            context.messages.iter().filter(|item| context.get_sender_limits(item.sender).may_reuse_origin_seq)
        {
            *id_counts.entry((message.sender, message.origin_seq)).or_default() += 1;
        }

        // A message outside the limits has no deadline. Those of its descendants run from the time when it has spread.
        let mut blocked_until = vec![Duration::ZERO; context.messages.len()];
        let mut starts = Vec::new();
        for (index, message) in context.messages.iter().enumerate() {
            let (first_time, dependencies) = (context.first_times[index], context.dependencies[index].iter().flatten());
            let mut start = dependencies.map(|other| blocked_until[*other as usize]).max().unwrap_or_default();
            let mut is_outside_limits = false;
            for period in
                context.limits.stranding_periods.iter().filter(|item| item.delivery_times.contains(&first_time))
            {
                // A sender that remains carries the update again once it has noticed the stall.
                let is_lost = period.lost_senders.contains(&message.sender);
                let carried_at = if is_lost { NEVER } else { period.last_event_at + STALL_TIMEOUT };
                (start, is_outside_limits) = (start.max(carried_at.min(spread_times[index])), true);
            }
            if id_counts.get(&(message.sender, message.origin_seq)).is_some_and(|count| *count > 1) {
                start = start.max(spread_times[index]);
            }
            blocked_until[index] = if is_outside_limits { start.max(spread_times[index]) } else { start };
            let equivocation_end =
                if accused.contains(&message.sender) { last_mass_outage_end } else { Duration::ZERO };
            starts.push(first_time.max(start).max(equivocation_end));
        }
        Self { context, starts }
    }

    /// Whether `node` has sent or cited a message outside limit 2 that has not reached every node, or a descendant of one.
    pub fn depends_on_stranded_message(&self, node: &NodeHistory) -> bool {
        let Context { messages, history, limits, .. } = self.context;
        let links = node.exchanges.iter().flat_map(|exchange| exchange.links.iter().flatten());
        let cited = links.filter_map(|id| Some(history.catalog.find_index(id)? as usize));
        let own = (0..messages.len()).filter(|&index| messages[index].sender == node.node);
        limits.may_lose_updates() && own.chain(cited).any(|index| self.starts[index] == NEVER)
    }

    pub fn check_node(&self, node: &NodeHistory, verdict: &mut Verdict) {
        let close_times = node.logs().skip(1).map(|log| log.opened_at).chain([self.context.history.end]);
        node.logs().zip(close_times).for_each(|(log, closed_at)| self.check_log(node, log, closed_at, verdict));
        self.context.schedule.publish_limit.into_iter().for_each(|limit| self.check_latencies(node, limit, verdict));
    }

    fn check_latencies(&self, node: &NodeHistory, limit: Duration, verdict: &mut Verdict) {
        let context = self.context;
        let outage_limit = limit + GAP_DEADLINE * u32::from(context.schedule.is_pruning);
        let outages =
            Vec::from_iter(context.reachability.outages[node.node].iter().map(|outage| (*outage, outage_limit)));
        // A request after a disk loss or a failure may be a new acceptance, so the last one counts.
        let is_acceptance = |exchange: &&Exchange| {
            exchange.links.is_some()
                && matches!(exchange.response, Response::Queued(_) | Response::Pending(_) | Response::Saved(_))
        };
        let mut start_times = BTreeMap::new();
        for exchange in node.exchanges.iter().filter(is_acceptance) {
            let Some(&index) = context.update_messages[exchange.update as usize].first() else { continue };
            if exchange.start <= context.first_times[index as usize] {
                start_times.insert(index as usize, exchange.start);
            }
        }
        for (index, start) in start_times {
            let (message, first_time) = (&context.messages[index], context.first_times[index]);
            if first_time > compute_deadline(start + limit, &outages)
                && !context.limits.may_lose_updates_before(first_time)
            {
                let text =
                    format_args!("{message} was requested at {start:.3?}, and first delivered at {first_time:.3?}");
                verdict.violations.add(Promise::Latency, text);
            }
        }
    }

    fn check_log(&self, observed: &NodeHistory, log: &Log, closed_at: Duration, verdict: &mut Verdict) {
        let (context, node) = (self.context, observed.node);
        let times = context.list_receipt_times(log);
        let outages = &context.reachability.outages[node];
        // Only a search that ends in a gap has waited for its deadline.
        let get_search_time = |start: Duration| {
            GAP_DEADLINE * u32::from(context.schedule.is_pruning && log.gaps.iter().any(|gap| gap.at >= start))
        };
        let mut limits = Vec::new();
        // A link that is slower than the workload makes its node fall behind until the workload ends.
        if self.compute_spare_speed(node, Duration::ZERO, context.schedule.duration.max(TOTALITY_LIMIT)) <= 0.0 {
            let limit = self.compute_drain_limit(node, Duration::ZERO, &times);
            let limit = limit.saturating_add(get_search_time(Duration::ZERO));
            limits.push((Outage { start: Duration::ZERO, end: Duration::ZERO }, limit));
        }
        for (outage_index, outage) in outages.iter().enumerate() {
            let search_time = get_search_time(outage.end);
            let mut limit = TOTALITY_LIMIT + search_time;
            if (log.opened_at..closed_at).contains(&outage.end) {
                let (backlog_bytes, caught_up_at) = self.measure_backlog(outage.end, &times);
                let transfer_limit = self.compute_transfer_limit(node, outage.end, backlog_bytes);
                limit = transfer_limit.unwrap_or_else(|| self.compute_drain_limit(node, outage.end, &times));
                limit = limit.saturating_add(search_time);
                if outages.get(outage_index + 1).is_none_or(|next| caught_up_at <= next.start) {
                    verdict.recoveries.push(Recovery {
                        node,
                        returned_at: outage.end,
                        caught_up_at,
                        limit,
                        backlog_bytes,
                    });
                }
            }
            limits.push((*outage, limit));
        }
        check_readiness(observed, log.opened_at..closed_at, &limits, verdict);

        let saved_ids =
            std::cell::LazyCell::new(|| HashSet::<_>::from_iter(observed.iter_confirmations().map(|(_, id)| id)));
        for (index, message) in context.messages.iter().enumerate() {
            let (first_time, time) = (context.first_times[index], times[index]);
            let deadline =
                compute_deadline(self.starts[index].max(log.opened_at).saturating_add(TOTALITY_LIMIT), &limits);
            let used_time = (time.min(closed_at) + TOTALITY_LIMIT).saturating_sub(deadline);
            verdict.max_totality_time = verdict.max_totality_time.max(used_time);
            if time.min(closed_at) <= deadline {
                continue;
            }
            let subject = format_args!(
                "{message} was first delivered at {first_time:.3?} and due at node {node} by {deadline:.3?}"
            );
            if time != NEVER {
                verdict.violations.add(Promise::TotalityTime, format_args!("{subject}, which had it at {time:.3?}"));
            } else {
                let is_lost = saved_ids.contains(&message.id) && !observed.searched_ids.contains(&message.id);
                let promise = if is_lost { Promise::Durability } else { Promise::Totality };
                verdict.violations.add(promise, format_args!("{subject}, which lacked it at {closed_at:.3?}"));
            }
        }
    }

    /// Returns the payload bytes that a node with receipt `times` lacks at `returned_at`, and when it has them all.
    fn measure_backlog(&self, returned_at: Duration, times: &[Duration]) -> (u64, Duration) {
        let Context { schedule, history, reachability, .. } = self.context;
        let was_reachable = |node: usize| {
            let mut outages = reachability.outages[node].iter();
            schedule.is_honest(node) && !outages.any(|outage| (outage.start..=outage.end).contains(&returned_at))
        };
        // If only other hosts had reachable nodes, everything scheduled earlier may have been delivered there.
        let is_unobserved =
            !history.nodes.iter().any(|node| was_reachable(node.node)) && (0..schedule.node_count()).any(was_reachable);
        let (mut backlog_bytes, mut caught_up_at) = (0, returned_at);
        for (index, message) in self.context.messages.iter().enumerate() {
            let update = schedule.find_update(message).filter(|_| is_unobserved);
            let since = update.map_or(self.context.first_times[index], |update| schedule.updates[update as usize].at);
            if since < returned_at && times[index] > returned_at {
                backlog_bytes += u64::from(message.size);
                caught_up_at = caught_up_at.max(times[index]);
            }
        }
        (backlog_bytes, caught_up_at)
    }

    /// Returns `None` if the workload leaves no speed for the backlog.
    fn compute_transfer_limit(&self, node: usize, returned_at: Duration, backlog_bytes: u64) -> Option<Duration> {
        let speed = CATCH_UP_EFFICIENCY * self.compute_spare_speed(node, returned_at, TOTALITY_LIMIT);
        Some(Duration::try_from_secs_f64(backlog_bytes as f64 / speed).ok()?.max(TOTALITY_LIMIT))
    }

    /// Returns the time from `start` to the end of the workload, plus the transfer time of all that the node lacks at `start`.
    fn compute_drain_limit(&self, node: usize, start: Duration, times: &[Duration]) -> Duration {
        let Context { schedule, messages, .. } = self.context;
        let missing = messages.iter().zip(times).filter(|(_, time)| **time > start);
        let missing_bytes = missing.map(|(message, _)| u64::from(message.size)).sum();
        let end = schedule.updates.iter().map(|update| update.at).fold(schedule.duration.max(start), Duration::max);
        let transfer_limit = self.compute_transfer_limit(node, end + Duration::from_nanos(1), missing_bytes);
        transfer_limit.map_or(NEVER, |limit| end - start + limit)
    }

    /// Returns the bytes per second that the workload leaves on the downlink of `node` during `window` from `start`.
    fn compute_spare_speed(&self, node: usize, start: Duration, window: Duration) -> f64 {
        let live = self.context.schedule.updates.iter().filter(|update| (start..start + window).contains(&update.at));
        let live_speed = live.map(|update| f64::from(update.size)).sum::<f64>() / window.as_secs_f64();
        self.context.schedule.downlink_speeds[node] as f64 - INGRESS_RATIO * live_speed
    }
}
