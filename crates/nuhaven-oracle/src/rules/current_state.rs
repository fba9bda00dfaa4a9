//! An answer about the current state is the fold of a prefix of each sender's updates, unless it names that sender.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Context;
use crate::{Log, Message, Promise, Seq, StateAnswer, SubjectUpdate, Violations, find_state_prefix};

/// For this long after it has become ready, a node may name a sender whose latest update is still in flight.
const FIRST_REPORT_TIME: Duration = Duration::from_secs(1);

/// The delivered updates of one sender that have a subject, in its order.
#[derive(Default)]
struct SenderUpdates {
    seqs: Vec<Seq>,
    updates: Vec<SubjectUpdate>,
}

pub(super) fn check_answers(context: &Context, violations: &mut Violations) {
    let senders = list_sender_updates(context);
    for (node, log) in context.history.nodes.iter().flat_map(|node| node.logs().map(|log| (node.node, log))) {
        for answer in &log.state_answers {
            if let Err(problem) =
                check_answer(context, &senders, log, answer).and(check_incomplete_senders(context, node, answer))
            {
                violations.add(
                    Promise::CurrentState,
                    format_args!("at {:.3?}, the state of node {node} {problem}", answer.at),
                );
            }
        }
    }
}

/// Only a gap or a lost disk can take an honest sender's entries from too many members.
fn check_incomplete_senders(context: &Context, node: usize, answer: &StateAnswer) -> Result<(), String> {
    let Context { schedule, limits, reachability, .. } = context;
    let may_lose_entries = schedule.is_pruning
        || limits.may_lose_updates_before(answer.at)
        || limits.senders.iter().any(|sender| sender.loses_data);
    let start = answer.at.saturating_sub(FIRST_REPORT_TIME);
    let has_just_returned = reachability.outages[node].iter().any(|outage| outage.overlaps(start, answer.at));
    let is_trusted = |sender: &&usize| !context.get_sender_limits(**sender).is_untrusted;
    match answer.incomplete_senders.iter().find(is_trusted).filter(|_| !may_lose_entries && !has_just_returned) {
        Some(sender) => Err(format!("names honest sender {sender} as incomplete, although no history is lost")),
        None => Ok(()),
    }
}

/// It omits the honest senders whose history may fork, and the Byzantine ones whose history has forked, because nodes then
/// fold different branches.
fn list_sender_updates(context: &Context) -> BTreeMap<usize, SenderUpdates> {
    let Context { schedule, history, .. } = context;
    let mut messages = Vec::from_iter(context.messages);
    messages.sort_by_key(|message| message.origin_seq);
    let has_one_byzantine_chain = |sender: usize| {
        let mut last_id = None;
        let mut chain = messages.iter().filter(|message| message.sender == sender).peekable();
        chain.peek().is_some_and(|first| history.byzantine_subject_updates.contains_key(&first.id))
            && chain.all(|message| last_id.replace(message.id) == message.prev)
    };
    let senders =
        (0..schedule.node_count()).filter(|&sender| context.has_one_chain(sender) || has_one_byzantine_chain(sender));
    let mut senders = BTreeMap::from_iter(senders.map(|sender| (sender, SenderUpdates::default())));
    for Message { id, sender, origin_seq, update, .. } in messages {
        let change = update.and_then(|update| history.subject_updates.get(&update));
        let change = change.or(history.byzantine_subject_updates.get(id));
        if let Some((sender, change)) = senders.get_mut(sender).zip(change) {
            sender.seqs.push(*origin_seq);
            sender.updates.push(change.clone());
        }
    }
    senders
}

fn check_answer(
    context: &Context,
    senders: &BTreeMap<usize, SenderUpdates>,
    log: &Log,
    answer: &StateAnswer,
) -> Result<(), String> {
    let mut entry_ids = BTreeMap::<_, Vec<_>>::new();
    for id in &answer.entry_ids {
        let index =
            context.history.catalog.find_index(id).ok_or_else(|| format!("has {id:?}, which nobody delivered"))?;
        let Message { sender, update, .. } = &context.messages[index as usize];
        entry_ids.entry(*sender).or_default().push(update.map_or_else(|| id.to_string(), |update| update.to_string()));
    }
    let (last_seqs, rosters) = (list_last_seqs(context, log, answer), context.schedule.list_rosters());
    for (&sender, SenderUpdates { seqs, updates }) in senders {
        let mut rosters = rosters.iter().take(answer.roster_version);
        let revoked_version = rosters.rposition(|roster| roster.get_key(sender).is_none()).map_or(0, |index| index + 1);
        let start = match revoked_version == answer.roster_version {
            true => seqs.len(),
            false => seqs.partition_point(|seq| seq.roster_version() <= revoked_version),
        };
        let min_count = seqs[start..].partition_point(|seq| *seq <= last_seqs[sender]);
        let (ids, micros) = (entry_ids.remove(&sender).unwrap_or_default(), answer.unix_micros);
        let ids = Vec::from_iter(ids.iter().map(String::as_str));
        if !answer.incomplete_senders.contains(&sender)
            && find_state_prefix(&updates[start..], min_count, &ids, micros..=micros.max(answer.correct_unix_micros))
                .is_none()
        {
            return Err(format!(
                "has the updates {ids:?} of sender {sender}, which is no fold of its updates up to {:?} or later",
                last_seqs[sender]
            ));
        }
    }
    Ok(())
}

/// Returns, by sender, the highest `origin_seq` that the log had at `answer` as a record or at the end of a gap.
fn list_last_seqs(context: &Context, log: &Log, answer: &StateAnswer) -> Vec<Seq> {
    let mut last_seqs = vec![Seq::default(); context.schedule.node_count()];
    let records = log.deliveries[..answer.delivery_count].iter().map(|item| &context.messages[item.message as usize]);
    // A gap over carriers can end above originals that later carriers hold.
    let gaps = log.gaps[..answer.gap_count].iter().filter(|gap| !gap.last_seq.is_carrier());
    let ends = records.map(|message| (message.sender, message.origin_seq));
    for (sender, seq) in ends.chain(gaps.map(|gap| (gap.sender, gap.last_seq))) {
        last_seqs.get_mut(sender).into_iter().for_each(|last_seq| *last_seq = seq.max(*last_seq));
    }
    last_seqs
}
