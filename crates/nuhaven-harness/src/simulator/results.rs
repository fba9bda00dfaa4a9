//! The final checks of a simulation, and its report.

use std::hash::Hasher;

use nuhaven_oracle::{History, Limits, NodeHistory, Reachability};
use rayon::prelude::*;

use super::Simulation;
use super::attributes::UpdateAttributes;
use super::monitor::Monitor;
use super::time::{MILLISECOND, to_unix_micros};
use crate::checker::{Clocks, Promise, Violations, summarize_history};
use crate::report::{Measurements, NodeUsage, Report};

fn iter_increments(totals: &[f64]) -> impl Iterator<Item = f64> {
    totals.iter().zip([0.0].iter().chain(totals)).map(|(total, previous)| (total - previous).round())
}

fn compute_mean(values: impl Iterator<Item = u64>) -> Option<f64> {
    let (sum, count) = values.fold((0, 0), |(sum, count), value| (sum + value, count + 1));
    (count > 0).then(|| sum as f64 / f64::from(count))
}

impl Simulation {
    /// Called at the end of each second of the schedule.
    pub(super) fn record_totals(&mut self) {
        let honest = self.nodes.iter().filter(|node| node.client.is_some());
        self.datagram_totals
            .push(compute_mean(honest.map(|node| node.interface.counters.received_datagrams)).unwrap_or(0.0));
        let slow_clients = self.slow_nodes().iter().flat_map(|node| &self.nodes[*node].client);
        let delivery_count = compute_mean(slow_clients.map(|client| client.history.log.deliveries.len() as u64));
        self.slow_delivery_totals.extend(delivery_count);
    }

    /// Records the oldest message that each running node could serve, if logs are pruned.
    pub(super) fn record_retention(&mut self) {
        let at = self.now();
        for node in self.nodes.iter_mut().filter(|_| self.environment.is_pruning()) {
            if let (Some(client), Some(process)) = (&mut node.client, &node.process) {
                client.record_oldest_retained(at, &process.disk.reader);
            }
        }
    }

    /// Waits for convergence, then checks every promise on the history of every honest node.
    ///
    /// The report's `state_hash` covers the time and size of every datagram, and the first bytes of every packet.
    pub fn finish(self) -> Report {
        self.finish_with_violations(Violations::default())
    }

    /// `convergence_violations` count unless the schedule exceeds limit 2, and a node lacks a delivered message.
    pub(super) fn finish_with_violations(mut self, mut convergence_violations: Violations) -> Report {
        self.wait_for_convergence();
        let have_subscribers_finished = self.finish_subscribers();
        self.record_retention();
        let start_unix_micros = Some(to_unix_micros(self.environment.origin));
        let mut history = History { end: self.now(), ..History::default() };
        for publication in 0..self.environment.scenario.publications.len() as u32 {
            let UpdateAttributes { change, is_urgent } = UpdateAttributes::generate(&self.environment, publication);
            history.subject_updates.extend(change.map(|change| (publication, change)));
            history.urgent_updates.extend(is_urgent.then_some(publication));
        }
        let mut measurements = Measurements::default();
        let mut state_hasher = blake3::Hasher::new();
        let honest = self.nodes.iter().filter(|node| node.client.is_some());
        let ready_times = honest.map(|node| node.first_ready_at).collect::<Option<Vec<_>>>();
        measurements.startup_ms = ready_times.and_then(|times| Some((times.iter().max()? / MILLISECOND) as f64));
        let reachability = Reachability::new(&self.schedule);
        if !have_subscribers_finished && (0..self.nodes.len()).any(|node| reachability.has_returned(node)) {
            convergence_violations.add(Promise::Checkpoints, "a subscriber cannot read any node's log to its end");
        }
        for subscriber in self.subscribers.drain(..) {
            measurements.engine_counters.add("subscriber_streams", subscriber.history.streams.len() as u64);
            history.violations.merge(subscriber.violations);
            history.subscribers.push(subscriber.history);
        }
        let mut monitors =
            Vec::from_iter(self.nodes.iter().flat_map(|node| &node.monitors).map(|monitor| monitor.lock()));
        Monitor::check_vote_grounds(&mut Vec::from_iter(monitors.iter_mut().map(|monitor| &mut **monitor)));
        drop(monitors);
        for node in &mut self.nodes {
            node.check_sample();
            node.collect_results();
            state_hasher.update(&node.interface.hasher.finish().to_le_bytes());
            measurements.attack_counters.add_fields(&node.attack_counters.to_map());
            let Some(mut client) = node.client.take() else { continue };
            if let Some(process) = &mut node.process {
                tracing::info!(node = node.member.0, status = ?process.protocol.engine().get_status());
            }
            history.violations.merge(node.violations.clone());
            for monitor in node.monitors.iter().map(|monitor| monitor.lock()) {
                history.violations.merge(monitor.violations.clone());
                measurements.transport_counters.add("monitored_votes", monitor.checked_vote_count);
            }
            if reachability.has_returned(node.member.index()) {
                for description in client.publisher.describe_unconfirmed() {
                    let message = format_args!("node {} never confirmed {description}", node.member);
                    convergence_violations.add(Promise::Liveness, message);
                }
                if self.environment.options.state && !client.has_complete_state {
                    let last = client.history.log.state_answers.last();
                    let last = last.map(|answer| (answer.at, &answer.incomplete_senders));
                    let message =
                        format_args!("node {} ends with an incomplete state; its last answer: {last:.3?}", node.member);
                    convergence_violations.add(Promise::CurrentState, message);
                }
            }
            let answer_count = client.history.logs().map(|log| log.state_answers.len() as u64).sum();
            measurements.engine_counters.add("state_answers", answer_count);
            client.handle_disconnect(history.end);
            let traffic = &node.interface.counters;
            measurements.transport_counters.add_fields(traffic);
            measurements.transport_counters.merge(&node.transport_counters);
            let cpu_time = node.meter.drain_counts(&mut measurements.engine_counters);
            measurements.engine_counters.add_fields(&node.engine_counters);
            measurements.usage.push(NodeUsage {
                seconds: history.end.as_secs_f64(),
                delivered_messages: node.engine_counters.get("delivered_messages"),
                delivered_payload_bytes: node.engine_counters.get("delivered_payload_bytes"),
                received_bytes: traffic.received_bytes,
                sent_bytes: traffic.sent_bytes,
                received_packets: traffic.received_datagrams,
                cpu_micros: Some(cpu_time / 1000),
                ..NodeUsage::default()
            });
            history.nodes.push(client.history);
        }
        if self.nodes.len() >= super::MIN_PARALLEL_NODE_COUNT {
            self.nodes.into_par_iter().for_each(drop);
        }
        history.catalog = self.environment.catalog.into_inner();
        history.byzantine_subject_updates = self.environment.byzantine_subject_updates.into_inner();
        let lacks_message = |node: &NodeHistory| {
            reachability.has_returned(node.node) && node.log.deliveries.len() < history.catalog.messages().len()
        };
        if !Limits::new(&self.schedule, &reachability).may_lose_updates() || !history.nodes.iter().any(lacks_message) {
            history.violations.merge(convergence_violations);
        }

        let scenario = &self.environment.scenario;
        let mut summary =
            summarize_history(scenario, &self.schedule, &history, &Clocks { start_unix_micros, ..Clocks::default() });
        summary.measurements = measurements;
        let mut report = Report::with_outages(scenario, [summary], &reachability.outages);
        report.add_detail("peak_packets_per_second", iter_increments(&self.datagram_totals).reduce(f64::max));
        if !self.slow_delivery_totals.is_empty() {
            report.add_detail(
                "slow_node_deliveries_by_second",
                Vec::from_iter(iter_increments(&self.slow_delivery_totals)),
            );
        }
        report.add_detail("sample_size", self.rosters[0].roster().thresholds.sample_size);
        report.add_detail("mtu", self.environment.options.mtu);
        report.add_detail("simulated_seconds", history.end.as_secs_f64());
        report.add_detail("state_hash", &state_hasher.finalize().to_hex()[..32]);
        report
    }
}
