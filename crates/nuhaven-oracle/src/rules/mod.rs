//! The rules, and the indexes that they share.

mod availability;
mod checkpoints;
mod current_state;
mod freshness;
mod gaps;
mod identity;
mod latency;
mod logs;
mod publishing;
mod senders;
mod totality;

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use rayon::prelude::*;
pub use totality::Recovery;

use crate::{
    Exchange, Failure, History, Limits, Log, Message, NEVER, NodeHistory, Reachability, Response, Schedule,
    SenderLimits, Violations,
};

#[derive(Clone, Debug, Default)]
pub struct Verdict {
    pub violations: Violations,
    /// The numbers of the limits that the schedule exceeds for an honest sender.
    pub exceeded_limits: Vec<u8>,
    pub recoveries: Vec<Recovery>,
    /// The totality limit minus the smallest margin of any delivery to its deadline.
    pub max_totality_time: Duration,
    /// For each message of the catalog, the time from which its totality limit runs, or [`NEVER`].
    pub totality_starts: Vec<Duration>,
    /// The requested updates that no node has delivered, and that none has to.
    pub abandoned_updates: Vec<u32>,
}

struct Context<'a> {
    schedule: &'a Schedule,
    history: &'a History,
    messages: &'a [Message],
    reachability: Reachability,
    limits: Limits,
    nodes: HashMap<usize, &'a NodeHistory>,
    /// For each message, the catalog index of each link and then of `prev`.
    dependencies: Vec<Vec<Option<u32>>>,
    /// For each message, its first delivery or confirmation at any observed node.
    first_times: Vec<Duration>,
    /// For each update, its sender's delivered messages in ascending `origin_seq`.
    update_messages: Vec<Vec<u32>>,
    /// The observed nodes that have failed no update for its dependency or an unknown outcome.
    nodes_without_failure: HashSet<usize>,
}

/// Applies every rule that `schedule` leaves in force to `history`.
pub fn check_history(schedule: &Schedule, history: &History) -> Verdict {
    let context = Context::new(schedule, history);
    let totality = totality::Totality::new(&context);
    let mut verdict = Verdict { violations: history.violations.clone(), ..Verdict::default() };
    identity::check_identity(&context, &mut verdict.violations);
    senders::check_chains(&context, &mut verdict.violations);
    current_state::check_answers(&context, &mut verdict.violations);
    freshness::check_claims(&context, &mut verdict.violations);
    if schedule.publish_limit.is_some() {
        latency::check_percentile(&context, &mut verdict.violations);
    }

    let check_node = |node: &NodeHistory| {
        let mut verdict = Verdict::default();
        for log in node.logs() {
            logs::check_log(&context, &format!("node {}", node.node), log, &mut verdict.violations);
            gaps::check_gaps(&context, node.node, log, &mut verdict.violations);
        }
        logs::check_cursors(&context, node, &mut verdict.violations);
        logs::check_missing_ids(&context, node, &mut verdict.violations);
        availability::check_answers(&context, node, &mut verdict.violations);
        publishing::check_requests(&context, node, totality.depends_on_stranded_message(node), &mut verdict);
        totality.check_node(node, &mut verdict);
        verdict
    };
    for node_verdict in history.nodes.par_iter().map(check_node).collect::<Vec<_>>() {
        verdict.violations.merge(node_verdict.violations);
        verdict.abandoned_updates.extend(node_verdict.abandoned_updates);
        verdict.recoveries.extend(node_verdict.recoveries);
        verdict.max_totality_time = verdict.max_totality_time.max(node_verdict.max_totality_time);
    }
    for (index, subscriber) in history.subscribers.iter().enumerate() {
        let reader = format!("subscriber {index}");
        logs::check_log(&context, &reader, &subscriber.log, &mut verdict.violations);
        checkpoints::check_streams(&context, &reader, subscriber, &mut verdict.violations);
    }
    verdict.exceeded_limits = context.limits.list_exceeded(schedule);
    verdict.totality_starts = totality.starts;
    verdict
}

impl<'a> Context<'a> {
    fn new(schedule: &'a Schedule, history: &'a History) -> Self {
        let (catalog, messages) = (&history.catalog, history.catalog.messages());
        let mut first_times = vec![NEVER; messages.len()];
        let mut record_time = |index: u32, at| first_times[index as usize] = first_times[index as usize].min(at);
        let subscriber_logs = history.subscribers.iter().map(|subscriber| &subscriber.log);
        for log in history.nodes.iter().flat_map(NodeHistory::logs).chain(subscriber_logs) {
            log.deliveries.iter().for_each(|delivery| record_time(delivery.message, delivery.received_at()));
        }
        for (exchange, id) in history.nodes.iter().flat_map(NodeHistory::iter_confirmations) {
            catalog.find_index(&id).into_iter().for_each(|index| record_time(index, exchange.end));
        }
        let mut update_messages = vec![Vec::new(); schedule.updates.len()];
        for (index, message) in (0..).zip(messages).filter(|(index, item)| catalog.find_index(&item.id) == Some(*index))
        {
            schedule.find_update(message).into_iter().for_each(|update| update_messages[update as usize].push(index));
        }
        update_messages.iter_mut().for_each(|list| list.sort_by_key(|index| messages[*index as usize].origin_seq));
        let resolve_dependencies =
            |message: &Message| message.links.iter().chain(&message.prev).map(|id| catalog.find_index(id)).collect();
        let is_failure = |exchange: &Exchange| {
            matches!(exchange.response, Response::Failed(Failure::UnknownLink | Failure::OutcomeUnknown))
        };
        let nodes_without_failure = history.nodes.iter().filter(|node| !node.exchanges.iter().any(is_failure));
        let reachability = Reachability::new(schedule);
        Self {
            schedule,
            history,
            messages,
            limits: Limits::new(schedule, &reachability),
            reachability,
            nodes: history.nodes.iter().map(|node| (node.node, node)).collect(),
            dependencies: messages.iter().map(resolve_dependencies).collect(),
            first_times,
            update_messages,
            nodes_without_failure: nodes_without_failure.map(|node| node.node).collect(),
        }
    }

    /// A sender that is no member violates authenticity, and counts as untrusted in the other rules.
    fn get_sender_limits(&self, sender: usize) -> SenderLimits {
        let unknown = SenderLimits { is_untrusted: true, ..SenderLimits::default() };
        self.limits.senders.get(sender).copied().unwrap_or(unknown)
    }

    /// The carriers of an untrusted key need not hold consecutive updates, so a gap over them may name none. It then stands
    /// for all earlier updates of that key.
    fn list_receipt_times(&self, log: &Log) -> Vec<Duration> {
        let mut times = log.list_receipt_times(&self.history.catalog);
        for gap in
            log.gaps.iter().filter(|gap| gap.last_seq.is_carrier() && self.get_sender_limits(gap.sender).is_untrusted)
        {
            for (time, message) in times.iter_mut().zip(self.messages) {
                if message.sender == gap.sender && message.origin_seq < gap.last_seq {
                    *time = gap.at.min(*time);
                }
            }
        }
        times
    }

    fn has_one_chain(&self, sender: usize) -> bool {
        self.limits.has_one_chain(sender, self.history.end, !self.nodes_without_failure.contains(&sender))
    }
}
