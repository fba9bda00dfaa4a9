//! An id names one signed content, and a `seq` names one id.

use std::collections::HashMap;

use ed25519_zebra::{Signature, VerificationKeyBytes, batch};
use rand::SeedableRng;
use rayon::prelude::*;

use super::Context;
use crate::{Message, NodeHistory, Promise, Seq, Violations};

const SIGNATURE_BATCH_SIZE: usize = 1024;

pub(super) fn check_identity(context: &Context, violations: &mut Violations) {
    for (index, message) in (0..).zip(context.messages) {
        if context.history.catalog.find_index(&message.id) != Some(index) {
            violations.add(Promise::Authenticity, format_args!("the records of {message} have different fields"));
        }
        if !context.get_sender_limits(message.sender).is_untrusted
            && context
                .schedule
                .find_update(message)
                .is_none_or(|update| context.schedule.updates[update as usize].size != message.size)
        {
            violations.add(Promise::Authenticity, format_args!("{message} differs from every update of its sender"));
        }
    }
    for node in &context.history.nodes {
        for member in node.accused.iter().filter(|member| !context.get_sender_limits(**member).is_untrusted) {
            let text = format_args!("node {} holds equivocation evidence against honest node {member}", node.node);
            violations.add(Promise::Authenticity, text);
        }
    }
    check_seqs(context, violations);
    check_signatures(context, violations);
}

fn check_seqs(context: &Context, violations: &mut Violations) {
    let subscriber_logs = context.history.subscribers.iter().map(|subscriber| &subscriber.log);
    let logs = Vec::from_iter(context.history.nodes.iter().flat_map(NodeHistory::logs).chain(subscriber_logs));
    // The number of records of each message whose `seq` is its `origin_seq`.
    let mut plain_counts = vec![0u32; context.messages.len()];
    let mut renumbered = Vec::new();
    for log in logs {
        log.deliveries.iter().for_each(|delivery| plain_counts[delivery.message as usize] += 1);
        for (position, seq) in log.marks.iter().filter_map(|(position, marks)| Some((position, marks.renumbered_seq?)))
        {
            let index = log.deliveries[*position].message as usize;
            plain_counts[index] -= 1;
            renumbered.push((seq, index));
        }
    }
    renumbered.sort_unstable();
    renumbered.dedup();

    let rosters = context.schedule.list_rosters();
    for &(seq, index) in &renumbered {
        let message = &context.messages[index];
        let get_key = |seq: Seq| rosters.get(seq.roster_version().checked_sub(1)?)?.get_key(message.sender);
        let has_new_key = get_key(seq).is_some_and(|key| Some(key) != get_key(message.origin_seq));
        if !has_new_key && !context.limits.may_renumber(message, seq, context.history.end) {
            violations.add(
                Promise::Consistency,
                format_args!("{message} was renumbered to {seq:?} without a steep step or a new key"),
            );
        }
    }
    let is_unique = |(index, message): &(usize, &Message)| {
        plain_counts[*index] > 0 || !context.get_sender_limits(message.sender).may_reuse_origin_seq
    };
    let originals = context.messages.iter().enumerate().filter(is_unique).map(|(index, item)| (item.origin_seq, index));
    let delivered = originals.chain(renumbered).map(|(seq, index)| (&context.messages[index], seq));
    let signed = context.history.nodes.iter().filter(|node| !context.get_sender_limits(node.node).is_untrusted);
    let signed = signed.flat_map(|node| node.signed_messages.iter().map(|item| (node.node, item.seq, item.id)));
    // A renumbered record shows the `seq` of a carrier with the id of its original, so the two lists are separate.
    let lists: [(_, Vec<_>); 2] = [
        ("delivered", delivered.map(|(message, seq)| (message.sender, seq, message.id)).collect()),
        ("signed", signed.collect()),
    ];
    for (verb, list) in lists {
        let mut ids = HashMap::with_capacity(list.len());
        for (sender, seq, id) in list {
            let first_id = *ids.entry((sender, seq)).or_insert(id);
            if first_id != id {
                violations
                    .add(Promise::Consistency, format_args!("{sender}/{seq:?} was {verb} as {first_id} and as {id}"));
            }
        }
    }
}

/// Verifies the signatures of untrusted and of observed senders. Other hosts verify those of their own senders.
fn check_signatures(context: &Context, violations: &mut Violations) {
    let rosters = context.schedule.list_rosters();
    let first_signatures = context.messages.iter().map(|message| (message, message.signature));
    let other_signatures = context.history.catalog.other_signatures.iter();
    let other_signatures = other_signatures.map(|&(index, signature)| (&context.messages[index as usize], signature));
    let mut items = Vec::new();
    for (rank, (message, signature)) in first_signatures.chain(other_signatures).enumerate() {
        let is_untrusted = context.get_sender_limits(message.sender).is_untrusted;
        if rank >= context.messages.len() && !is_untrusted {
            violations.add(Promise::Authenticity, format_args!("{message} of an honest sender has several signatures"));
        }
        let roster = message.origin_seq.roster_version().checked_sub(1).and_then(|index| rosters.get(index));
        match roster.and_then(|roster| roster.get_key(message.sender)) {
            None => violations.add(Promise::Authenticity, format_args!("the sender of {message} is not in its roster")),
            Some(key) if is_untrusted || context.nodes.contains_key(&message.sender) => {
                items.push((key, message, signature));
            }
            Some(_) => {}
        }
    }
    // A batch is fastest with few distinct keys.
    items.sort_by_key(|(key, ..)| *key);
    let to_item = |(key, message, signature): &([u8; 32], &Message, [u8; 64])| {
        batch::Item::from((VerificationKeyBytes::from(*key), Signature::from(*signature), &message.id.0))
    };
    let is_invalid_batch = |items: &&[_]| {
        let mut verifier = batch::Verifier::new();
        items.iter().for_each(|item| verifier.queue(to_item(item)));
        verifier.verify(rand_chacha::ChaCha8Rng::seed_from_u64(0)).is_err()
    };
    let invalid_batches: Vec<_> = items.par_chunks(SIGNATURE_BATCH_SIZE).filter(is_invalid_batch).collect();
    for (_, message, _) in invalid_batches.into_iter().flatten().filter(|item| to_item(item).verify_single().is_err()) {
        violations.add(Promise::Authenticity, format_args!("{message} has no valid signature of its sender"));
    }
}
