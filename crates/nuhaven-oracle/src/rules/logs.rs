//! One reader gets no id twice, gets each message after its dependencies, and gets a sender's updates in order.

use std::collections::HashMap;
use std::fmt;

use super::Context;
use crate::{Event, Gap, Log, Marks, Message, NodeHistory, Promise, Seq, Violations};

/// The state of one log before the delivery at `position`.
struct LogChecker<'a> {
    context: &'a Context<'a>,
    reader: &'a str,
    log: &'a Log,
    position: usize,
    gaps_by_sender: HashMap<usize, Vec<&'a Gap>>,
    is_delivered: Vec<bool>,
    /// By sender, the highest `origin_seq` so far.
    highest_seqs: Vec<Option<Seq>>,
    violations: &'a mut Violations,
}

pub(super) fn check_log(context: &Context, reader: &str, log: &Log, violations: &mut Violations) {
    let mut gaps_by_sender = HashMap::<_, Vec<_>>::new();
    log.gaps.iter().for_each(|gap| gaps_by_sender.entry(gap.sender).or_default().push(gap));
    let (is_delivered, highest_seqs) = (vec![false; context.messages.len()], vec![None; context.schedule.node_count()]);
    let mut checker =
        LogChecker { context, reader, log, position: 0, gaps_by_sender, is_delivered, highest_seqs, violations };
    let (no_marks, mut marks) = (Marks::default(), log.marks.iter().peekable());
    for (position, delivery) in log.deliveries.iter().enumerate() {
        let marks = marks.next_if(|(marked, _)| **marked == position).map_or(&no_marks, |(_, marks)| marks);
        checker.position = position;
        checker.check_delivery(delivery.message as usize, marks);
    }
}

/// A cursor stays valid unless its node loses its disk or prunes.
pub(super) fn check_cursors(context: &Context, node: &NodeHistory, violations: &mut Violations) {
    let losses = context.schedule.events.iter().filter(|(_, event)| *event == Event::LoseDisk(node.node));
    for (rank, log) in node.logs().enumerate().filter(|_| !context.schedule.is_pruning) {
        if log.pruned_gap_count > 0 || losses.clone().filter(|(at, _)| *at <= log.opened_at).count() < rank {
            let text = format_args!("node {} lacked a part of its log at {:.3?}", node.node, log.opened_at);
            violations.add(Promise::Durability, text);
        }
    }
}

/// A node answers 404 for a message that it has delivered only if it no longer retains it.
pub(super) fn check_missing_ids(context: &Context, node: &NodeHistory, violations: &mut Violations) {
    for (at, id) in &node.missing_ids {
        let (catalog, deliveries) = (&context.history.catalog, &node.get_log_at(*at).deliveries);
        let retained = node.find_retained_start(catalog, *at).map_or(&[][..], |start| &deliveries[start..]);
        if !context.schedule.is_pruning || retained.iter().any(|item| context.messages[item.message as usize].id == *id)
        {
            let text = format_args!("node {} answered 404 at {at:.3?} for {id:?}, which it has not pruned", node.node);
            violations.add(Promise::Durability, text);
        }
    }
}

impl<'a> LogChecker<'a> {
    fn check_delivery(&mut self, index: usize, marks: &Marks) {
        let message = &self.context.messages[index];
        if self.is_delivered[index] {
            return self.add_violation(Promise::NoDuplicates, "twice");
        }
        if marks.is_alias {
            self.add_violation(Promise::NoDuplicates, "as an alias");
        }
        if !self.context.get_sender_limits(message.sender).may_reuse_origin_seq
            && self.iter_earlier_gaps(message.sender).any(|gap| gap.contains(message))
        {
            self.add_violation(Promise::NoReordering, "after a gap that contains it");
        }
        self.check_dependencies(index, marks);
        self.check_order(message, marks);
        self.is_delivered[index] = true;
    }

    fn check_dependencies(&mut self, index: usize, marks: &Marks) {
        let (context, message) = (self.context, &self.context.messages[index]);
        let ids = message.links.iter().chain(&message.prev);
        for (rank, (id, dependency)) in ids.zip(&context.dependencies[index]).enumerate() {
            let is_skipped = match dependency.map(|dependency| dependency as usize) {
                Some(dependency) if self.is_delivered[dependency] || self.is_in_pruned_prefix(dependency) => continue,
                Some(dependency) => {
                    let dependency = &context.messages[dependency];
                    context.get_sender_limits(dependency.sender).may_reuse_origin_seq && context.schedule.is_pruning
                        || self.iter_earlier_gaps(dependency.sender).any(|gap| gap.contains(dependency))
                }
                None => self.log.gaps.first().is_some_and(|gap| gap.position <= self.position),
            };
            // An untrusted key can pair a pruned slot with an id that was never delivered in it.
            let may_be_false = context.schedule.is_pruning && context.get_sender_limits(message.sender).is_untrusted;
            // `links` is relative to the node's log, of which a subscriber may have skipped a pruned part.
            if rank < message.links.len() && !marks.unverified_links.contains(id) && self.is_node_log() {
                self.add_violation(
                    Promise::CausalOrder,
                    format_args!("with {id:?} under links, without getting it before"),
                );
            } else if !is_skipped && !may_be_false {
                self.add_violation(Promise::CausalOrder, format_args!("before its dependency {id:?}"));
            }
        }
    }

    fn check_order(&mut self, message: &Message, marks: &Marks) {
        let Some(highest_seq) = self.highest_seqs.get_mut(message.sender) else { return };
        let is_after_newer_update = Some(message.origin_seq) < *highest_seq;
        *highest_seq = Some(message.origin_seq).max(*highest_seq);
        if !is_after_newer_update && !marks.is_late {
            return;
        }
        let has_gap = self.iter_earlier_gaps(message.sender).next().is_some();
        if self.context.has_one_chain(message.sender) {
            let problem = if marks.is_late { "with the mark late" } else { "after a newer update of its sender" };
            self.add_violation(Promise::NoReordering, problem);
        } else if self.is_node_log() && !marks.is_late {
            self.add_violation(Promise::NoReordering, "after a newer update of its sender, without the mark late");
        } else if self.is_node_log() && !is_after_newer_update && !has_gap {
            self.add_violation(Promise::NoReordering, "in order, but with the mark late");
        }
    }

    /// Whether the node had pruned the message before its reader started, as after a restore.
    fn is_in_pruned_prefix(&self, index: usize) -> bool {
        let message = &self.context.messages[index];
        self.log.gaps[..self.log.pruned_gap_count]
            .iter()
            .any(|gap| gap.sender == message.sender && gap.contains(message))
    }

    /// The mark `late` refers to one node's log, and a subscriber reads from several.
    fn is_node_log(&self) -> bool {
        !self.context.history.subscribers.iter().any(|subscriber| std::ptr::eq(&subscriber.log, self.log))
    }

    fn iter_earlier_gaps(&self, sender: usize) -> impl Iterator<Item = &'a Gap> {
        let gaps = self.gaps_by_sender.get(&sender).into_iter().flatten().copied();
        gaps.take_while(|gap| gap.position <= self.position)
    }

    fn add_violation(&mut self, promise: Promise, problem: impl fmt::Display) {
        let delivery = self.log.deliveries[self.position];
        let (message, at) = (&self.context.messages[delivery.message as usize], delivery.received_at());
        self.violations.add(promise, format_args!("{} got {message} at {at:.3?} {problem}", self.reader));
    }
}
