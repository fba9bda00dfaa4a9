//! Prometheus metrics. The engine, transport and log keep plain counters, which are read at each scrape.

use std::time::Duration;

use nuhaven_client::types::{NodeMode, NodeState, Status};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use rustix::time::{ClockId, clock_gettime};

use crate::allocator::read_resident_bytes;
use crate::api::Api;
use crate::driver::Snapshot;

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const PUBLISH_BUCKET_SECONDS: [f64; 10] = [0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.0, 5.0, 10.0];
/// Indexed by `Class as usize`.
const CLASS_NAMES: [&str; 6] = ["vote", "control", "inject", "push", "pull", "shard"];

type LabeledFamily<Value, Metric> = Family<[(&'static str, Value); 1], Metric>;

pub struct HttpMetrics {
    responses: LabeledFamily<u16, Counter>,
    publish_duration: Histogram,
}

impl HttpMetrics {
    pub fn new() -> Self {
        Self { responses: Family::default(), publish_duration: Histogram::new(PUBLISH_BUCKET_SECONDS) }
    }

    pub fn count_response(&self, status: u16) {
        self.responses.get_or_create(&[("status", status)]).inc();
    }

    pub fn record_publish(&self, duration: Duration) {
        self.publish_duration.observe(duration.as_secs_f64());
    }
}

pub fn encode_metrics(api: &Api, snapshot: &Snapshot, status: &Status) -> String {
    let mut root = Registry::default();
    register_process(root.sub_registry_with_prefix("process"));
    let registry = root.sub_registry_with_prefix("nuhaven");
    register_status(registry, status);
    let counters = serde_json::to_value(&snapshot.engine.counters).expect("counters are integers");
    let engine_registry = registry.sub_registry_with_prefix("engine");
    for (name, value) in counters.as_object().into_iter().flatten() {
        let help = format!("Total {}", name.replace('_', " "));
        register_counters(engine_registry, &[(name, &help, value.as_u64().unwrap_or_default())]);
    }
    register_transport(registry.sub_registry_with_prefix("transport"), &snapshot.transport);
    register_storage(registry.sub_registry_with_prefix("storage"), api);
    register_counters(
        registry,
        &[(
            "dropped_log_lines",
            "Log lines dropped while standard error was blocked",
            crate::logger::count_dropped_lines(),
        )],
    );
    let HttpMetrics { responses, publish_duration } = &api.metrics;
    registry.register("http_responses", "HTTP responses", responses.clone());
    registry.register("publish_duration_seconds", "Time until a publish is answered", publish_duration.clone());
    register_gauges(registry, &[("open_streams", "Open delivery streams", api.streams.count_open() as u64)]);
    if let Some(identity) = api.server.get_identity() {
        let help = "Unix time at which the API's certificate chain expires";
        registry.register(
            "certificate_expiry_timestamp_seconds",
            help,
            ConstGauge::new(identity.not_after.as_second()),
        );
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &root).expect("writing to a String cannot fail");
    text
}

fn register_status(registry: &mut Registry, status: &Status) {
    let states = LabeledFamily::<&str, Gauge>::default();
    for state in [NodeState::Recovering, NodeState::Ready, NodeState::CutOff] {
        states.get_or_create(&[("state", state.as_str())]).set((state == status.state).into());
    }
    registry.register("state", "1 for the current state", states);
    let problems = LabeledFamily::<String, Gauge>::default();
    status.problems.iter().for_each(|problem| _ = problems.get_or_create(&[("kind", problem.kind.clone())]).set(1));
    registry.register("problem", "1 for each kind of problem in the status", problems);
    let lag = ConstGauge::new(status.lag_ms as f64 / 1000.0);
    registry.register("lag_seconds", "Time spent recovering, cut off or behind", lag);
    let Status { sample, buffers, .. } = status;
    let gauges = [
        ("backlog_messages", "Messages delivered by the sample and not here", status.backlog_messages),
        ("following", "1 while the node is behind and does not vote", (status.mode == NodeMode::Following).into()),
        ("throttled", "1 while own messages wait for the send window", status.is_throttled.into()),
        ("uptime_seconds", "Time since the start", status.uptime_seconds),
        ("roster_version", "Current roster version", status.roster_version.into()),
        ("members", "Active members", status.member_count as u64),
        ("evidence", "Proofs of equivocation", status.evidence_count as u64),
        ("sample_members", "Sample size", sample.size as u64),
        ("sample_responsive_members", "Sample members that respond", sample.responsive as u64),
        ("sample_required_members", "Sample members that a new message needs", sample.required as u64),
        ("vote_subscribers", "Members that receive this node's votes", sample.subscribers as u64),
        ("outbox_messages", "Own pending messages", buffers.outbox_messages as u64),
        ("outbox_bytes", "Size of own pending messages", buffers.outbox_bytes as u64),
        ("tracked_messages", "Message versions tracked in memory", buffers.tracked_messages as u64),
        ("cache_bytes", "Message bytes held in memory", buffers.cache_bytes as u64),
    ];
    register_gauges(registry, &gauges);
}

fn register_transport(registry: &mut Registry, transport: &nuhaven_net::Counters) {
    for (direction, traffic) in [("sent", &transport.sent), ("received", &transport.received)] {
        let registry = registry.sub_registry_with_prefix(direction);
        let counters = [
            ("bytes", "Peer traffic, with IP and UDP headers", traffic.wire_bytes),
            ("datagrams", "UDP datagrams", traffic.datagrams),
        ];
        register_counters(registry, &counters);
        for (name, values) in [("class_bytes", traffic.class_bytes), ("class_packets", traffic.class_packets)] {
            let family = LabeledFamily::<&str, Counter>::default();
            for (class, value) in CLASS_NAMES.into_iter().zip(values) {
                family.get_or_create(&[("class", class)]).inc_by(value);
            }
            registry.register(name, "Complete packets by class, without transport overhead", family);
        }
    }
    let counters = [
        ("retransmitted_datagrams", "Datagrams sent again", transport.retransmitted_datagrams),
        ("recovered_datagrams", "Lost datagrams reconstructed from parity", transport.recovered_datagrams),
        ("rejected_datagrams", "Malformed, unauthenticated or replayed datagrams", transport.rejected_datagrams),
        ("dropped_packets", "Packets dropped at a queue or age limit", transport.dropped_packets),
        ("handshakes", "Completed handshakes", transport.handshakes),
    ];
    register_counters(registry, &counters);
    let gauges = [
        ("sessions", "Established sessions", transport.session_count),
        ("pacing_bytes_per_second", "Configured or measured uplink rate", transport.pacing_rate),
        ("queued_bytes", "Bytes in send queues", transport.queued_bytes),
        ("uplink_backlog_bytes", "Queued bytes that wait only for the uplink", transport.uplink_backlog_bytes),
        ("buffered_bytes", "Bytes held for reassembly and repair", transport.buffered_bytes),
    ];
    register_gauges(registry, &gauges);
}

fn register_storage(registry: &mut Registry, api: &Api) {
    let statistics = api.reader.get_statistics();
    let counters = [
        ("commits", "Group commits", statistics.sync_count),
        ("commit_microseconds", "Time spent in group commits", api.handle.get_commit_micros()),
        ("written_bytes", "Bytes written", statistics.written_bytes),
        ("repairs", "Repairs of damaged data", statistics.repair_count),
    ];
    register_counters(registry, &counters);
    let gauges = [
        ("failed", "1 after a failed write", api.handle.get_storage_error().is_some().into()),
        ("disk_bytes", "Size of the data directory", statistics.disk_bytes),
        ("max_bytes", "Size limit of the data directory", api.disk.max_bytes),
        ("available_bytes", "Free space on the data directory's file system", api.disk.get_available_bytes()),
        ("records", "Retained deliveries and gaps", statistics.entry_count),
        ("open_messages", "Undelivered messages on disk", statistics.open_message_count),
        ("damaged_messages", "Messages that wait for a repair", statistics.damaged_message_count),
    ];
    register_gauges(registry, &gauges);
}

fn register_process(registry: &mut Registry) {
    let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    registry.register("cpu_seconds", "User and system CPU time", ConstCounter::new(cpu_time.as_secs_f64()));
    if let Some(size) = read_resident_bytes() {
        register_gauges(registry, &[("resident_memory_bytes", "Resident memory", size)]);
    }
}

fn register_counters(registry: &mut Registry, counters: &[(&str, &str, u64)]) {
    counters.iter().for_each(|&(name, help, value)| registry.register(name, help, ConstCounter::new(value)));
}

fn register_gauges(registry: &mut Registry, gauges: &[(&str, &str, u64)]) {
    gauges.iter().for_each(|&(name, help, value)| registry.register(name, help, ConstGauge::new(value as i64)));
}
