//! A sender's delivered updates form one chain, with each update once.

use super::Context;
use crate::{Message, Promise, Violations};

pub(super) fn check_chains(context: &Context, violations: &mut Violations) {
    for indexes in &context.update_messages {
        if let [first, second, ..] = indexes[..] {
            let (first, second) = (&context.messages[first as usize], &context.messages[second as usize]);
            if context.has_one_chain(first.sender) {
                violations
                    .add(Promise::NoDuplicates, format_args!("one update was delivered as {first} and as {second}"));
            }
        }
    }

    let catalog = &context.history.catalog;
    let is_checked = |(index, message): &(u32, &Message)| {
        context.has_one_chain(message.sender) && catalog.find_index(&message.id) == Some(*index)
    };
    let mut messages = Vec::from_iter((0..).zip(context.messages).filter(is_checked).map(|(_, message)| message));
    messages.sort_unstable_by_key(|message| (message.sender, message.origin_seq, message.id));
    for pair in messages.windows(2).filter(|pair| pair[0].sender == pair[1].sender) {
        // A `prev` that no observed node has delivered is left to the rules for causal order and gaps.
        if pair[1].prev.is_none_or(|prev| prev != pair[0].id && catalog.find_index(&prev).is_some()) {
            let text = format_args!("{} has prev {:?}, although {} precedes it", pair[1], pair[1].prev, pair[0]);
            violations.add(Promise::NoReordering, text);
        }
    }
}
