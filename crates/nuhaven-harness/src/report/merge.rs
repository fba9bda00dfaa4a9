//! Merges per-host summaries and checks consistency and totality between hosts.

use std::time::Duration;

use super::{Digest, Group, Summary};
use crate::checker::{Promise, TOTALITY_LIMIT, Violations};
use crate::scenario::{Outage, Scenario};

pub(super) fn merge_summaries(
    scenario: &Scenario,
    outages: &[Vec<Outage>],
    summaries: impl IntoIterator<Item = Summary>,
) -> Summary {
    let mut total = Summary::new(scenario);
    // The fastest host's slowest node: an upper bound of each publication's first delivery.
    let mut first_delays = vec![f32::INFINITY; scenario.publications.len()];
    let mut host_digests = Vec::new();
    for mut summary in summaries {
        for (first, delay) in first_delays.iter_mut().zip(&summary.delays[Group::Reachable as usize]) {
            if *delay > 0.0 {
                *first = first.min(*delay);
            }
        }
        let is_reachable_at_end = |node: &&usize| outages[**node].last().is_none_or(|last| last.end != Duration::MAX);
        if let Some(node) = summary.nodes.iter().find(is_reachable_at_end) {
            host_digests.push((*node, std::mem::take(&mut summary.digests)));
        }
        total.merge(summary);
    }
    for (index, first) in first_delays.into_iter().enumerate() {
        let last = total.get_delay(Group::Reachable, index);
        if last - first > TOTALITY_LIMIT.as_millis() as f32 {
            let message =
                format_args!("publication {index} took {first:.0} ms on one host and {last:.0} ms on another");
            total.violations.add(Promise::Totality, message);
        }
    }
    compare_digests(&host_digests, &mut total.violations);
    total
}

/// Each host has checked that its nodes deliver the union of their messages, so equal unions extend that to all nodes.
fn compare_digests(hosts: &[(usize, Vec<Digest>)], violations: &mut Violations) {
    let bucket_count = hosts.iter().map(|(_, digests)| digests.len()).max().unwrap_or(0);
    for bucket in 0..bucket_count {
        let digests = hosts.iter().map(|(node, digests)| (node, digests.get(bucket).copied().unwrap_or_default()));
        let Some((reference_node, expected)) = digests.clone().max_by_key(|(_, digest)| digest.message_count) else {
            continue;
        };
        for (node, actual) in digests.filter(|(_, digest)| *digest != expected) {
            let (promise, difference) = if actual.slots == expected.slots {
                (Promise::Consistency, "ids")
            } else {
                (Promise::Totality, "slots")
            };
            let message = format_args!(
                "the hosts of nodes {node} and {reference_node} delivered different {difference} from senders with id \
                 {bucket} modulo {bucket_count} ({} and {} messages)",
                actual.message_count, expected.message_count
            );
            violations.add(promise, message);
        }
    }
}
