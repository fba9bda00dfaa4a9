//! Samples the resource use and counters of the node processes and of the host.

use std::{collections::HashSet, time::Duration};

use futures_util::{StreamExt, stream};
use nuhaven_client::{Start, StreamOptions, types::StreamLine};
use nuhaven_oracle::Id;
use procfs::{CurrentSI, KernelStats, process::Process};
use rustix::time::{ClockId, clock_gettime};

use super::state::{Host, Node};
use super::udp_drops::UdpDrops;
use crate::checker::Promise;
use crate::report::{CounterMap, NodeUsage, ResourceSample};

/// Concurrent status or metrics requests.
pub(super) const MAX_CONCURRENT_REQUESTS: usize = 64;
const METRICS_TIMEOUT: Duration = Duration::from_secs(2);
const EXIT_LOG_BYTES: usize = 600;

/// One node's counters, summed over its processes.
#[derive(Default)]
pub(super) struct NodeSamples {
    pid: u32,
    last: CounterMap,
    pub totals: CounterMap,
    /// The increase of each counter and the sum of each gauge, over the intervals that begin during the schedule.
    pub in_schedule: CounterMap,
    max_rss_bytes: u64,
}

/// The host's samples over time.
#[derive(Default)]
pub(super) struct Sampler {
    last_totals: CounterMap,
    udp_drops: UdpDrops,
    pub timeline: Vec<ResourceSample>,
    /// For each interval, the increase of each counter, summed over honest nodes, and the sum of each gauge.
    pub intervals: Vec<CounterMap>,
    /// The sum of the intervals that begin during the schedule.
    pub in_schedule: CounterMap,
    last_sample_at: Duration,
}

impl NodeSamples {
    pub fn to_usage(&self, seconds: f64) -> NodeUsage {
        NodeUsage {
            seconds,
            delivered_messages: self.totals.get("client_messages"),
            delivered_payload_bytes: self.totals.get("client_payload_bytes"),
            received_bytes: self.totals.get("transport_received_bytes"),
            sent_bytes: self.totals.get("transport_sent_bytes"),
            received_packets: self.totals.get("transport_received_datagrams"),
            cpu_micros: Some(self.totals.get("node_cpu_micros")),
            max_rss_bytes: Some(self.max_rss_bytes),
        }
    }
}

impl Sampler {
    /// Takes the baseline sample.
    pub async fn start(host: &Host) -> Self {
        Self::default().take_sample(host).await;
        for node in &host.nodes {
            let samples = &mut *node.samples.lock();
            (samples.totals, samples.in_schedule) = Default::default();
        }
        let mut sampler = Self::default();
        sampler.last_totals = read_host_counters(host, &mut sampler.udp_drops);
        sampler
    }

    pub async fn take_sample(&mut self, host: &Host) {
        let at = host.get_elapsed();
        report_exits(host);
        let is_in_schedule = std::mem::replace(&mut self.last_sample_at, at) < host.scenario.duration;
        let readings = stream::iter(host.running_nodes()).map(|node| sample_node(node, is_in_schedule));
        let readings = readings.buffer_unordered(MAX_CONCURRENT_REQUESTS);
        let gauges: Vec<_> = readings.filter_map(std::future::ready).collect().await;
        observe_retention(host).await;
        let find_max_mb = |name| gauges.iter().map(|gauges| gauges.get(name).div_ceil(1_000_000)).max().unwrap_or(0);
        let (max_rss_mb, max_disk_mb) = (find_max_mb("rss_bytes"), find_max_mb("directory_bytes"));
        self.timeline.push(ResourceSample { at_seconds: at.as_secs(), max_rss_mb, max_disk_mb });

        let mut totals = read_host_counters(host, &mut self.udp_drops);
        host.honest_nodes().for_each(|node| totals.merge(&node.samples.lock().totals));
        let mut interval = totals.subtract(&self.last_totals);
        gauges.iter().for_each(|gauges| interval.merge(gauges));
        interval.0.retain(|_, value| *value > 0);
        if is_in_schedule {
            self.in_schedule.merge(&interval);
        }
        interval.add("at_ms", at.as_millis() as u64);
        self.intervals.push(interval);
        self.last_totals = totals;
    }
}

/// Adds a violation for each process that ended by itself.
pub(super) fn report_exits(host: &Host) {
    for node in &host.nodes {
        if let Some(status) = node.process.take_exit_status() {
            let log = node.process.read_log_tail(EXIT_LOG_BYTES);
            host.add_violation(Promise::Liveness, format_args!("node {} ended with {status}: {log}", node.index));
        }
    }
}

/// Records the oldest message that each running node retains, if nodes prune.
pub(super) async fn observe_retention(host: &Host) {
    let nodes = host.running_nodes().filter(|_| host.scenario.arguments.retention_bytes.is_some());
    let observations = stream::iter(nodes).for_each_concurrent(MAX_CONCURRENT_REQUESTS, |node| async move {
        let at = host.get_elapsed();
        if let Ok(Ok(Some(id))) = tokio::time::timeout(METRICS_TIMEOUT, read_oldest_id(node)).await {
            node.observation.lock().history.oldest_retained.push((at, id));
        }
    });
    observations.await;
}

async fn read_oldest_id(node: &Node) -> anyhow::Result<Option<Id>> {
    let options = StreamOptions { follow: false, payload: false, limit: Some(1), ..StreamOptions::default() };
    match node.client.stream_deliveries(&Start::Oldest, options).await?.next_event().await? {
        Some(StreamLine::Delivery(delivery)) => Ok(Some(crate::history::parse_id(delivery.id)?)),
        _ => Ok(None),
    }
}

/// Adds the increase of each counter to the node's totals, and returns its gauges.
async fn sample_node(node: &Node, is_in_schedule: bool) -> Option<CounterMap> {
    let pid = node.process.get_pid()?;
    let (mut counters, mut gauges) = (CounterMap::default(), CounterMap::default());
    let process = Process::new(pid as i32).ok()?;
    let status = process.status().ok()?;
    counters.add("node_cpu_micros", read_cpu_micros(&process)?);
    counters.add("node_uptime_micros", read_uptime_micros(&process)?);
    counters.merge(&read_engine_times(&process).unwrap_or_default());
    gauges.add("rss_bytes", status.vmrss? << 10);
    gauges.add("directory_bytes", node.process.measure_disk_bytes());
    {
        let observation = node.observation.lock();
        counters.add("client_messages", observation.delivered_messages);
        counters.add("client_payload_bytes", observation.delivered_payload_bytes);
    }
    // An overloaded node may not answer. Its next answer then covers this interval too.
    if let Ok(Ok(metrics)) = tokio::time::timeout(METRICS_TIMEOUT, node.client.get_metrics()).await {
        let (node_counters, node_gauges) = parse_metrics(&metrics);
        counters.merge(&node_counters);
        gauges.merge(&node_gauges);
        gauges.add("sampled_nodes", 1);
        let max_queued_bytes = node_gauges.get("transport_pacing_bytes_per_second") / 20;
        gauges.add("uplinks_over_50_ms", (node_gauges.get("transport_uplink_backlog_bytes") > max_queued_bytes).into());
        counters.add("node_metrics_micros", read_uptime_micros(&process)?);
    }

    let samples = &mut *node.samples.lock();
    if samples.pid != pid {
        samples.last.0.retain(|name, _| name.starts_with("client_"));
    }
    let increases = counters.subtract(&samples.last);
    samples.totals.merge(&increases);
    if is_in_schedule {
        samples.in_schedule.merge(&increases);
        samples.in_schedule.merge(&gauges);
    }
    samples.pid = pid;
    samples.last.0.extend(counters.0);
    samples.max_rss_bytes = samples.max_rss_bytes.max(status.vmhwm? << 10);
    Some(gauges)
}

/// Returns the counters and the gauges of a Prometheus document. Label values become part of the name.
pub(super) fn parse_metrics(text: &str) -> (CounterMap, CounterMap) {
    let (mut counters, mut gauges) = (CounterMap::default(), CounterMap::default());
    for (series, value) in text.lines().filter_map(|line| line.strip_prefix("nuhaven_")?.rsplit_once(' ')) {
        let (name, labels) = series.split_once('{').unwrap_or((series, ""));
        let (map, name) = match name.strip_suffix("_total") {
            Some(name) => (&mut counters, name),
            None if name.ends_with("_bucket") => continue,
            None => (&mut gauges, name),
        };
        let name = labels.split('"').skip(1).step_by(2).fold(name.to_owned(), |name, label| name + "_" + label);
        map.add(&name, value.parse::<f64>().unwrap_or_default() as u64);
    }
    (counters, gauges)
}

fn read_host_counters(host: &Host, udp_drops: &mut UdpDrops) -> CounterMap {
    let mut counters = CounterMap::default();
    counters.add("harness_cpu_micros", Process::myself().ok().as_ref().and_then(read_cpu_micros).unwrap_or(0));
    if let Ok(KernelStats { total: cpu, .. }) = KernelStats::current() {
        let ticks = [
            ("host_user_micros", cpu.user + cpu.nice),
            ("host_system_micros", cpu.system + cpu.irq.unwrap_or(0) + cpu.softirq.unwrap_or(0)),
            ("host_steal_micros", cpu.steal.unwrap_or(0)),
            ("host_iowait_micros", cpu.iowait.unwrap_or(0)),
            ("host_idle_micros", cpu.idle),
        ];
        ticks.into_iter().for_each(|(name, ticks)| counters.add(name, convert_ticks(ticks)));
    }
    let addresses: HashSet<_> = host.honest_nodes().map(|node| node.listen_address).collect();
    counters.add("udp_drops", udp_drops.read_total(|address| addresses.contains(&address)));
    counters
}

fn read_cpu_micros(process: &Process) -> Option<u64> {
    process.stat().ok().map(|stat| convert_ticks(stat.utime + stat.stime))
}

fn read_uptime_micros(process: &Process) -> Option<u64> {
    let now = Duration::try_from(clock_gettime(ClockId::Boottime)).ok()?;
    (now.as_micros() as u64).checked_sub(convert_ticks(process.stat().ok()?.starttime))
}

/// Returns how long the node's engine thread has computed, and how long it has waited for a CPU.
fn read_engine_times(process: &Process) -> Option<CounterMap> {
    let mut threads = process.tasks().ok()?.flatten().filter_map(|task| Some((task.stat().ok()?, task)));
    let (stat, task) = threads.find(|(stat, _)| stat.comm == "engine")?;
    let mut counters = CounterMap::default();
    counters.add("node_engine_user_micros", convert_ticks(stat.utime));
    counters.add("node_engine_kernel_micros", convert_ticks(stat.stime));
    counters.add("node_engine_runnable_micros", task.schedstat().map_or(0, |times| times.run_delay / 1000));
    Some(counters)
}

pub(super) fn convert_ticks(ticks: u64) -> u64 {
    ticks * 1_000_000 / procfs::ticks_per_second()
}
