//! Totality, durability, latency and recovery times: properties that compare times between nodes.

use std::time::Duration;

use super::gaps::{GAP_TIMEOUT, GapIndex, find_gap_descendants};
use super::receipts::{Delays, record_node_latencies, sample_stages};
use super::searches::find_search_descendants;
use super::{Promise, TOTALITY_LIMIT, Violations, map_publications};
use crate::history::{History, Log, NodeHistory};
use crate::report::{Group, Recovery, Summary, to_milliseconds};
use crate::scenario::{Outage, Scenario, UNCAPPED_LINK_SPEED, compute_outages};

pub(super) const NEVER: Duration = Duration::MAX;
/// Bytes that live traffic takes on a link per payload byte.
const INGRESS_RATIO: f64 = 1.75;
/// Share of the spare link speed that catch-up must reach.
const CATCH_UP_EFFICIENCY: f64 = 0.7;
/// Totality of an equivocator's message has a time limit only while at most this share of the members is offline.
const MAX_OFFLINE_FRACTION: f64 = 0.02;

struct TimingChecker<'a> {
    scenario: &'a Scenario,
    history: &'a History,
    publications: Vec<Option<u32>>,
    outages: Vec<Vec<Outage>>,
    /// For each version, its first delivery or confirmation at any observed node.
    first_times: Vec<Duration>,
    is_confirmed: Vec<bool>,
    is_accused: Vec<bool>,
    /// The end of the last interval with more than [`MAX_OFFLINE_FRACTION`] of the members offline.
    last_mass_outage_end: Duration,
}

/// Returns, for each version, whether it was due at every reachable node when the observation ended.
pub(super) fn check_timing(scenario: &Scenario, history: &History, summary: &mut Summary) -> Vec<bool> {
    let checker = TimingChecker::new(scenario, history);
    let mut delays = Vec::new();
    for node in &history.nodes {
        checker.check_confirmations(node, &mut summary.violations);
        let mut receipts = vec![NEVER; scenario.publications.len()];
        let close_times = node.logs().skip(1).map(|log| log.opened_at).chain([history.end]);
        for (log, closed_at) in node.logs().zip(close_times) {
            checker.check_totality(node, log, closed_at, summary);
            for delivery in &log.deliveries {
                if let Some(index) = checker.publications[delivery.version as usize] {
                    receipts[index as usize] = receipts[index as usize].min(delivery.received_at());
                }
            }
        }
        delays.push(checker.record_latencies(node, &receipts, summary));
        let marks = || node.log.marks.values();
        let counts = [
            ("deliveries", node.log.deliveries.len()),
            ("confirmations", node.confirmations.len()),
            ("gaps", node.log.gaps.len()),
            ("evidence_records", node.accused.len()),
            ("late_records", marks().filter(|marks| marks.is_late).count()),
            ("duplicate_of_records", marks().filter(|marks| marks.duplicate_of.is_some()).count()),
            ("byzantine_deliveries", checker.count_byzantine_deliveries(&node.log)),
        ];
        counts.into_iter().for_each(|(name, count)| summary.history_counters.add(name, count as u64));
    }
    record_node_latencies(scenario, history, &checker.outages, &delays, summary);
    summary.stage_samples = sample_stages(scenario, history, &delays);
    let is_due = |index| compute_deadline(checker.get_totality_start(index), &[]) < history.end;
    (0..history.catalog.versions().len()).map(is_due).collect()
}

/// Returns when a node must hold a message that exists since `since`. Each outage comes with its catch-up limit.
fn compute_deadline(since: Duration, outages: &[(Outage, Duration)]) -> Duration {
    let mut deadline = since.saturating_add(TOTALITY_LIMIT);
    for (outage, limit) in outages {
        if outage.start <= deadline {
            deadline = deadline.max(outage.end.saturating_add(*limit));
        }
    }
    deadline
}

impl<'a> TimingChecker<'a> {
    fn new(scenario: &'a Scenario, history: &'a History) -> Self {
        let version_count = history.catalog.versions().len();
        let (mut first_times, mut is_confirmed) = (vec![NEVER; version_count], vec![false; version_count]);
        let mut is_accused = vec![false; usize::from(u16::MAX) + 1];
        for node in &history.nodes {
            let mut record_time = |index: u32, at| first_times[index as usize] = first_times[index as usize].min(at);
            for delivery in node.logs().flat_map(|log| &log.deliveries) {
                record_time(delivery.version, delivery.received_at());
            }
            for confirmation in &node.confirmations {
                if let Some(index) = history.catalog.find_index(&confirmation.id) {
                    record_time(index, confirmation.at);
                    is_confirmed[index as usize] = true;
                }
            }
            node.accused.iter().for_each(|member| is_accused[member.index()] = true);
        }
        let outages = compute_outages(scenario);
        let is_mass_outage_before = |time: &Duration| {
            let offline = outages.iter().flatten().filter(|outage| outage.start < *time && *time <= outage.end);
            offline.count() as f64 > MAX_OFFLINE_FRACTION * scenario.node_count() as f64
        };
        let mut times = scenario.faults.iter().map(|fault| fault.at).chain([NEVER]);
        let last_mass_outage_end = times.rfind(is_mass_outage_before).unwrap_or_default();
        let publications = map_publications(scenario, history);
        Self { scenario, history, publications, outages, first_times, is_confirmed, is_accused, last_mass_outage_end }
    }

    /// Reports each confirmed message that no observed node delivered. `check_totality` covers the others.
    fn check_confirmations(&self, node: &NodeHistory, violations: &mut Violations) {
        for confirmation in &node.confirmations {
            let is_overdue_at = |observer: &NodeHistory| {
                let outages: Vec<_> = self.outages[observer.node].iter().map(|item| (*item, TOTALITY_LIMIT)).collect();
                compute_deadline(confirmation.at, &outages) < self.history.end
            };
            let is_searched = node.searched_ids.contains(&confirmation.id);
            let (promise, problem) = match self.history.catalog.find_index(&confirmation.id) {
                Some(index) if self.publications[index as usize] != Some(confirmation.publication) => {
                    (Promise::Durability, "other content")
                }
                None if self.history.nodes.iter().any(is_overdue_at) => {
                    (if is_searched { Promise::Totality } else { Promise::Durability }, "reached no client")
                }
                _ => continue,
            };
            let message =
                format_args!("node {} confirmed {} as saved, but it has {problem}", node.node, confirmation.id);
            violations.add(promise, message);
        }
    }

    fn check_totality(&self, observed: &NodeHistory, log: &Log, closed_at: Duration, summary: &mut Summary) {
        let node = observed.node;
        let versions = self.history.catalog.versions();
        let gaps = GapIndex::new(log);
        let get_initial_time = |slot| if gaps.find_position(slot).is_some() { Duration::ZERO } else { NEVER };
        let mut times: Vec<_> = versions.iter().map(|version| get_initial_time(version.slot)).collect();
        log.deliveries.iter().rev().for_each(|delivery| times[delivery.version as usize] = delivery.received_at());

        let mut limits = Vec::new();
        for (outage_index, outage) in self.outages[node].iter().enumerate() {
            let mut limit = TOTALITY_LIMIT;
            if (log.opened_at..closed_at).contains(&outage.end) {
                let (backlog_bytes, caught_up_at) = self.measure_backlog(outage.end, &times);
                limit = self.compute_catch_up_limit(node, outage.end, backlog_bytes);
                let next_outage = self.outages[node].get(outage_index + 1);
                if next_outage.is_none_or(|next| caught_up_at <= next.start) {
                    summary.recoveries.push(Recovery {
                        node,
                        at_ms: to_milliseconds(outage.end),
                        recovery_ms: to_milliseconds(subtract_time(caught_up_at, outage.end)),
                        limit_ms: to_milliseconds(limit),
                        backlog_bytes,
                    });
                }
            }
            limits.push((*outage, limit));
        }
        // A link that is slower than the workload makes its node fall behind without a bound.
        if self.compute_spare_speed(node, Duration::ZERO, self.scenario.duration.max(TOTALITY_LIMIT)) <= 0.0 {
            return;
        }

        let is_retention_known = self.history.nodes.iter().any(|node| !node.oldest_retained.is_empty());
        let mut search_descendants = std::collections::BTreeMap::new();
        let is_gap_descendant = find_gap_descendants(&self.history.catalog, &gaps);
        for (index, version) in versions.iter().enumerate() {
            let (first_time, time) = (self.first_times[index], times[index]);
            let due_at = compute_deadline(self.get_totality_start(index).max(log.opened_at), &limits);
            let mut is_searched = is_gap_descendant[index];
            if is_retention_known && !is_searched && time.min(closed_at) > due_at {
                let Self { history, outages, first_times, .. } = self;
                // Retention is observed once per second.
                is_searched = search_descendants
                    .entry(due_at.as_secs())
                    .or_insert_with(|| find_search_descendants(history, outages, first_times, observed, due_at))[index];
            }
            let deadline = if is_searched { self.compute_search_deadline(node, due_at) } else { due_at };
            let used_ms = to_milliseconds((time.min(closed_at) + TOTALITY_LIMIT).saturating_sub(deadline));
            if used_ms > summary.max_totality_ms {
                summary.max_totality_ms = used_ms;
                tracing::debug!(node, slot = ?version.slot, ?first_time, ?time, used_ms, "slowest delivery so far");
            }
            if time.min(closed_at) > deadline {
                let is_lost = time == NEVER
                    && self.is_confirmed[index]
                    && version.slot.sender.index() == node
                    && !observed.searched_ids.contains(&version.id);
                let outcome = std::fmt::from_fn(|formatter| match time {
                    NEVER => write!(formatter, "never delivered it"),
                    _ => write!(formatter, "delivered it at {time:.3?}"),
                });
                let message = format_args!(
                    "{} in slot {:?} was first delivered at {first_time:.3?} and due at node {node} by {deadline:.3?}, \
                     which {outcome}",
                    version.id, version.slot
                );
                summary.violations.add(if is_lost { Promise::Durability } else { Promise::Totality }, message);
            }
        }
    }

    /// A search needs the answer of every member. It waits for [`GAP_TIMEOUT`] only if one is Byzantine or never returns.
    /// It starts again when `node` returns, and may progress when any other does. It has no deadline if `node` never returns.
    fn compute_search_deadline(&self, node: usize, due_at: Duration) -> Duration {
        let may_stay_silent = |other: usize| {
            !self.scenario.is_honest(other) || self.outages[other].last().is_some_and(|outage| outage.end == NEVER)
        };
        let has_silent_member = (0..self.scenario.node_count()).any(|other| other != node && may_stay_silent(other));
        let search_time = GAP_TIMEOUT * u32::from(has_silent_member);
        let mut outages: Vec<_> = self
            .outages
            .iter()
            .flatten()
            .filter(|outage| outage.end != NEVER)
            .chain(self.outages[node].last())
            .map(|outage| (*outage, TOTALITY_LIMIT + search_time))
            .collect();
        outages.sort_unstable_by_key(|(outage, _)| outage.start);
        compute_deadline(due_at.saturating_add(search_time) - TOTALITY_LIMIT, &outages)
    }

    /// Returns the time from which the totality limit of the version at `index` runs.
    fn get_totality_start(&self, index: usize) -> Duration {
        let is_accused = self.is_accused[self.history.catalog.versions()[index].slot.sender.index()];
        self.first_times[index].max(if is_accused { self.last_mass_outage_end } else { Duration::ZERO })
    }

    /// Returns the payload bytes that a node with delivery `times` lacks at `returned_at`, and when it has them all.
    fn measure_backlog(&self, returned_at: Duration, times: &[Duration]) -> (u64, Duration) {
        let was_reachable =
            |node: usize| !self.outages[node].iter().any(|outage| (outage.start..=outage.end).contains(&returned_at));
        // If only other hosts had reachable nodes, everything scheduled earlier may have been delivered there.
        let is_unobserved = !self.history.nodes.iter().any(|node| was_reachable(node.node))
            && self.scenario.honest_nodes().any(was_reachable);
        let (mut backlog_bytes, mut caught_up_at) = (0, returned_at);
        for (index, version) in self.history.catalog.versions().iter().enumerate() {
            let publication = self.publications[index].filter(|_| is_unobserved);
            let since =
                publication.map_or(self.first_times[index], |item| self.scenario.publications[item as usize].at);
            if since < returned_at && times[index] > returned_at {
                backlog_bytes += u64::from(version.size);
                caught_up_at = caught_up_at.max(times[index]);
            }
        }
        (backlog_bytes, caught_up_at)
    }

    fn compute_catch_up_limit(&self, node: usize, returned_at: Duration, backlog_bytes: u64) -> Duration {
        let speed = CATCH_UP_EFFICIENCY * self.compute_spare_speed(node, returned_at, TOTALITY_LIMIT);
        Duration::try_from_secs_f64(backlog_bytes as f64 / speed).unwrap_or(NEVER).max(TOTALITY_LIMIT)
    }

    /// Returns the bytes per second that the workload leaves on the downlink of `node` during `window` from `start`.
    fn compute_spare_speed(&self, node: usize, start: Duration, window: Duration) -> f64 {
        let live = self.scenario.publications.iter().filter(|item| (start..start + window).contains(&item.at));
        let live_speed = live.map(|publication| f64::from(publication.size)).sum::<f64>() / window.as_secs_f64();
        let link_speed = self.scenario.get_link_speeds(node).map_or(UNCAPPED_LINK_SPEED, |speeds| speeds.0);
        link_speed as f64 - INGRESS_RATIO * live_speed
    }

    /// `receipts` holds the time at which the client of `node` first had each publication.
    fn record_latencies(&self, node: &NodeHistory, receipts: &[Duration], summary: &mut Summary) -> Delays {
        let mut delays = vec![f32::NAN; receipts.len()];
        let outages = &self.outages[node.node];
        let home_group = if self.scenario.roles[node.node].is_satellite { Group::Satellite } else { Group::Reachable };
        let final_outage = outages.last().filter(|outage| outage.end == NEVER);
        let mut is_skipped = vec![false; receipts.len()];
        let gaps = GapIndex::new(&node.log);
        for (version, publication) in self.history.catalog.versions().iter().zip(&self.publications) {
            if let (Some(publication), Some(_)) = (publication, gaps.find_position(version.slot)) {
                is_skipped[*publication as usize] = true;
            }
        }
        for (index, (publication, &receipt)) in self.scenario.publications.iter().zip(receipts).enumerate() {
            let mut record = |group, time| summary.record_delay(group, index, subtract_time(time, publication.at));
            if publication.node == node.node {
                let links_at = publication.links.iter().map(|link| receipts[*link as usize]).max();
                if let Some(links_at) = links_at.filter(|at| *at > publication.at) {
                    record(Group::LinkWait, links_at);
                }
            }
            let is_overlapping = |outage: &&Outage| outage.overlaps(publication.at, receipt);
            let Some(outage) = outages.iter().find(is_overlapping) else {
                let delay = record(home_group, receipt);
                if home_group == Group::Reachable {
                    delays[index] = delay;
                }
                continue;
            };
            if receipt != NEVER || (final_outage.is_none() && !is_skipped[index]) {
                // Measured from the node's return, and shifted so that all groups are relative to the schedule.
                let returned_at = outages.iter().rfind(is_overlapping).unwrap_or(outage).end.max(publication.at);
                record(Group::Returning, subtract_time(receipt, returned_at).saturating_add(publication.at));
            }
        }
        delays
    }

    fn count_byzantine_deliveries(&self, log: &Log) -> usize {
        log.deliveries.iter().filter(|delivery| self.publications[delivery.version as usize].is_none()).count()
    }
}

/// Saturating subtraction that preserves [`NEVER`].
pub(super) fn subtract_time(time: Duration, origin: Duration) -> Duration {
    if time == NEVER { NEVER } else { time.saturating_sub(origin) }
}
