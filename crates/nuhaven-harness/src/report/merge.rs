//! Merges per-host summaries and checks consistency and totality between hosts.

use std::{collections::HashMap, time::Duration};

use super::{DIGEST_BUCKET_COUNT, Digest, Group, Summary};
use crate::checker::{Promise, TOTALITY_LIMIT};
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
            total.violations.add(if last.is_finite() { Promise::TotalityTime } else { Promise::Totality }, message);
        }
    }
    compare_digests(&host_digests, &mut total);
    total
}

/// Each host has checked that its nodes deliver the union of their messages, so equal unions extend that to all nodes.
fn compare_digests(hosts: &[(usize, Vec<Digest>)], total: &mut Summary) {
    for bucket in 0..2 * DIGEST_BUCKET_COUNT {
        let digests = hosts.iter().filter_map(|(node, digests)| Some((node, digests.get(bucket)?)));
        let Some((reference_node, reference)) = digests.clone().max_by_key(|(_, digest)| digest.due_count) else {
            continue;
        };
        let senders = format!("senders with id {} modulo {DIGEST_BUCKET_COUNT}", bucket % DIGEST_BUCKET_COUNT);
        let mut by_slots = HashMap::new();
        for (node, digest) in digests {
            let (other_node, other) = *by_slots.entry(digest.slots).or_insert((node, digest));
            if digest.versions != other.versions {
                let message =
                    format_args!("nodes {node} and {other_node} differ in the content of a slot of {senders}");
                total.violations.add(Promise::Consistency, message);
            }
            // The host's set must contain the reference's due messages, so it is larger than that set or equal to it.
            let (actual, due) = (digest.message_count, reference.due_count);
            if actual < due || actual == due && due == reference.message_count && digest.slots != reference.slots {
                let message =
                    format_args!("node {node} lacks some of the {due} messages of {senders} at node {reference_node}");
                total.violations.add(Promise::Totality, message);
            }
        }
        // Buckets with different slots on different hosts are compared by count only.
        total.history_counters.add("unequal_digest_buckets", u64::from(by_slots.len() > 1));
    }
}
