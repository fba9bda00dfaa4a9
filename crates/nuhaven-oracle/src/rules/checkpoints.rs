//! A stream from a checkpoint is the node's log without what the subscriber has, or status 410 if that is pruned.

use super::Context;
use crate::{Delivery, Promise, Stream, StreamOutcome, Subscriber, Violations};

pub(super) fn check_streams(context: &Context, reader: &str, subscriber: &Subscriber, violations: &mut Violations) {
    let (mut is_received, mut previous) = (vec![false; context.messages.len()], None);
    for stream in &subscriber.streams {
        if let Err(problem) = check_stream(context, subscriber, stream, previous, &is_received) {
            let Stream { node, start, .. } = stream;
            violations.add(
                Promise::Checkpoints,
                format_args!("the stream of {reader} from node {node} at {start:.3?} {problem}"),
            );
        }
        let deliveries =
            &subscriber.log.deliveries[previous.map_or(0, |previous| previous.end_position)..stream.end_position];
        deliveries.iter().for_each(|delivery| is_received[delivery.message as usize] = true);
        previous = Some(stream);
    }
}

fn check_stream(
    context: &Context,
    subscriber: &Subscriber,
    stream: &Stream,
    previous: Option<&Stream>,
    is_received: &[bool],
) -> Result<(), String> {
    let Some(node) = context.nodes.get(&stream.node) else { return Ok(()) };
    let log = node.get_log_at(stream.end);
    let get_message = |delivery: &Delivery| &context.messages[delivery.message as usize];
    let is_comparable =
        |delivery: &Delivery| !context.get_sender_limits(get_message(delivery).sender).may_reuse_origin_seq;
    let gaps = &subscriber.log.gaps[..stream.end_gap_count];
    let is_missing = |delivery: &Delivery| {
        !is_received[delivery.message as usize] && !gaps.iter().any(|gap| gap.contains(get_message(delivery)))
    };
    let mut expected = log.deliveries.iter().enumerate().filter(|(_, item)| is_missing(item) && is_comparable(item));

    let retained_start = match context.schedule.is_pruning {
        true => node.find_retained_start(&context.history.catalog, stream.end).unwrap_or(usize::MAX),
        false => 0,
    };
    let new_gaps = &gaps[previous.map_or(0, |previous| previous.end_gap_count)..];
    let is_skipped =
        |item: &&Delivery| new_gaps.iter().any(|gap| gap.contains(get_message(item))) && is_comparable(item);
    if let Some(delivery) = log.deliveries.iter().skip(retained_start).find(is_skipped) {
        return Err(format!("has a gap over {}, which the node retains", get_message(delivery)));
    }

    // The rule for logs reports a repeat.
    let start_position = previous.map_or(0, |previous| previous.end_position);
    let actual = subscriber.log.deliveries[start_position..stream.end_position].iter();
    for delivery in actual.filter(|item| is_comparable(item) && is_missing(item)) {
        match expected.next() {
            Some((_, next)) if next.message != delivery.message => {
                return Err(format!("has {} instead of {}", get_message(delivery), get_message(next)));
            }
            Some(_) => {}
            // The client that reads this log by cursor has not come so far.
            None => return Ok(()),
        }
    }
    match (stream.outcome, expected.next()) {
        (StreamOutcome::Complete, Some((_, next))) if next.received_at() < stream.start => {
            Err(format!("ends before {}", get_message(next)))
        }
        (StreamOutcome::Pruned, _) => {
            // A node also answers 410 if it lacks a chain that the checkpoint summarizes.
            let mut outages = context.reachability.outages[stream.node].iter();
            let may_lack_chain = !log.gaps.is_empty()
                || context.limits.may_lose_updates_before(stream.end)
                || outages.any(|outage| outage.overlaps(stream.start, stream.end));
            let first_missing = log.deliveries.iter().position(is_missing).unwrap_or(log.deliveries.len());
            match retained_start <= first_missing && !may_lack_chain {
                true => Err("has status 410, although the node retains every record that the checkpoint lacks".into()),
                false => Ok(()),
            }
        }
        _ => Ok(()),
    }
}
