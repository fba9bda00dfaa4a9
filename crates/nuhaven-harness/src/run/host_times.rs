//! Reduces the nodes' logs, the samples and the clients' history to this host's part of the time table.

use std::collections::BTreeMap;
use std::time::Duration;

use nuhaven_oracle::{History, NEVER};

use super::RunArguments;
use super::node_log::NodeLog;
use super::phases::StartTimes;
use super::state::Host;
use crate::checker::list_receipts;
use crate::emulation::{LinkProfile, SITE_COUNT};
use crate::report::{CounterMap, HostTimes, NetworkModel, NodeTimes, Percentages, Share};
use crate::scenario::Network;

/// Bounds the size of a summary. The nodes log one message in 128, and a longer run uses a part of those.
const MAX_PUBLICATIONS_AT_FULL_SAMPLE: usize = 128_000;

/// `host_counters` covers the schedule. Returns `None` if the nodes' clocks are skewed, or the schedule never started.
pub(super) fn collect_host_times(
    arguments: &RunArguments,
    host: &Host,
    history: &History,
    start_times: &StartTimes,
    host_counters: &CounterMap,
) -> Option<HostTimes> {
    let (scenario, start_micros) =
        (&host.scenario, host.start.get().and(host.get_start_unix_time())?.as_micros() as u64);
    let texts = Vec::from_iter(host.honest_nodes().map(|node| node.process.read_log()));
    let logs = Vec::from_iter(texts.iter().map(|text| NodeLog::parse(scenario, text)));
    let sample_step = scenario.publications.len().div_ceil(MAX_PUBLICATIONS_AT_FULL_SAMPLE);
    let signatures = logs.iter().flat_map(|log| &log.signatures);
    let signatures =
        BTreeMap::from_iter(signatures.filter(|(index, _)| (**index as usize).is_multiple_of(sample_step)));
    let to_unix_micros = |time: Duration| start_micros + time.as_micros() as u64;
    let subtract_ms = |micros: u64, origin_micros: u64| micros.saturating_sub(origin_micros) as f32 / 1e3;

    let mut times = HostTimes {
        model: create_model(arguments, host),
        end_ms: history.end.as_secs_f32() * 1e3,
        ..HostTimes::default()
    };
    let schedule = scenario.to_schedule();
    let publications = Vec::from_iter(history.catalog.messages().iter().map(|message| schedule.find_update(message)));
    let mut rows = vec![Vec::new(); signatures.len()];
    for ((node, log), node_history) in host.honest_nodes().zip(&logs).zip(&history.nodes) {
        let receipts = list_receipts(scenario, &publications, node_history);
        for (row, (publication, (id, signed_micros))) in rows.iter_mut().zip(&signatures) {
            let receipt = Some(receipts[**publication as usize]).filter(|time| *time != NEVER).map(to_unix_micros);
            let stages = log.stages.get(id).copied().unwrap_or_default().into_iter().chain([receipt]);
            row.extend(stages.map(|time| time.map_or(f32::INFINITY, |time| subtract_ms(time, *signed_micros))));
        }
        let sessions_at = start_times.sessions_at.get(&node.index).copied().into_iter().chain(log.recovered_at).min();
        let last_receipt = receipts.iter().max().copied().unwrap_or_default();
        let counters = &node.samples.lock().in_schedule;
        let datagram_count = counters.get("transport_sent_datagrams") + counters.get("transport_received_datagrams");
        times.nodes.push(NodeTimes {
            node: node.index,
            start_ms: [sessions_at, log.recovered_at, log.ready_at, log.fenced_at]
                .map(|time| Some(subtract_ms(time?, start_times.spawned_at).round())),
            drain_ms: (last_receipt != NEVER)
                .then(|| last_receipt.saturating_sub(scenario.duration).as_millis() as f32),
            packets_per_second: divide(1e6 * datagram_count as f64, counters.get("node_metrics_micros") as f64),
            percentages: compute_percentages(counters, host_counters),
        });
    }
    times.stage_ms = rows.concat();
    times.updates.extend(signatures.into_iter().map(|(&publication, &(_, signed_micros))| {
        let scheduled_micros = to_unix_micros(scenario.publications[publication as usize].at);
        (publication, subtract_ms(signed_micros, scheduled_micros) as u32)
    }));
    Some(times)
}

fn create_model(arguments: &RunArguments, host: &Host) -> NetworkModel {
    let get_round_trip_ms =
        |site| 2 * LinkProfile::new_wan(0).get_delay(&LinkProfile::new_wan(site)).as_millis() as u16;
    let thresholds = host.roster.roster().thresholds;
    NetworkModel {
        round_trips_ms: match host.scenario.arguments.network {
            Network::Wan => (0..SITE_COUNT).map(get_round_trip_ms).collect(),
            Network::Lan => arguments.site_round_trips_ms.clone(),
        },
        quorum_fractions: [thresholds.echo_threshold, thresholds.ready_threshold, thresholds.commit_threshold]
            .map(|threshold| f32::from(threshold) / f32::from(thresholds.sample_size)),
    }
}

/// Gauges are sums over the samples. `node_uptime_micros` is the time that `/proc` covers, and `node_metrics_micros` the
/// time that the node's answers cover.
fn compute_percentages(node_counters: &CounterMap, host_counters: &CounterMap) -> Percentages {
    let node = |name: &str| node_counters.get(name) as f64;
    let host = |name: &str| host_counters.get(&format!("{name}_micros")) as f64;
    let (uptime, metrics_time, sample_count) =
        (node("node_uptime_micros"), node("node_metrics_micros"), node("sampled_nodes"));
    let (user, kernel, runnable) =
        (node("node_engine_user_micros"), node("node_engine_kernel_micros"), node("node_engine_runnable_micros"));
    let uplink_bytes = node("transport_pacing_bytes_per_second") / sample_count * metrics_time / 1e6;
    let (host_busy, host_idle) = (host("host_user") + host("host_system"), host("host_idle") + host("host_iowait"));
    let host_time = host_busy + host_idle + host("host_steal");
    let get_fraction = |share| match share {
        Share::EngineUser => (user, uptime),
        Share::EngineKernel => (kernel, uptime),
        Share::EngineRunnable => (runnable, uptime),
        Share::EngineAsleep => (uptime - user - kernel - runnable, uptime),
        Share::OtherThreads => (node("node_cpu_micros") - user - kernel, uptime),
        Share::DiskCommit => (node("storage_commit_microseconds"), metrics_time),
        Share::UplinkBusy => (node("transport_sent_bytes"), uplink_bytes),
        Share::UplinkBacklog => (node("uplinks_over_50_ms"), sample_count),
        Share::Following => (node("following"), sample_count),
        Share::HostNodes => (host("node_cpu"), host_time),
        Share::HostHarness => (host("harness_cpu"), host_time),
        Share::HostOther => (host_busy - host("node_cpu") - host("harness_cpu"), host_time),
        Share::HostStolen => (host("host_steal"), host_time),
        Share::HostIdle => (host_idle, host_time),
    };
    let compute_percent = |share| {
        let (part, whole) = get_fraction(share);
        Some((share, divide(100.0 * part.max(0.0), whole)?))
    };
    Share::ALL.into_iter().filter_map(compute_percent).collect()
}

/// Rounds to one decimal.
fn divide(numerator: f64, denominator: f64) -> Option<f32> {
    (denominator > 0.0).then(|| ((10.0 * numerator / denominator).round() / 10.0) as f32)
}
