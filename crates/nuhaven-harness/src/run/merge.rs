//! `merge`: builds the report from the summary files of all hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::json;

use super::summary_file::HostSummary;
use crate::checker::Promise;
use crate::report::{CounterMap, Group, Percentiles, Report, TimeTable};
use crate::scenario::Scenario;

const MAX_LISTED_HOSTS: usize = 10;
const PRECISION_NOTE: &str = "Latencies are rounded up to a logarithmic scale, and compare the clocks of different \
                              hosts, which agree only within tens of milliseconds.";

#[derive(Debug, clap::Args)]
pub struct MergeArguments {
    /// Directory that holds the hosts' summary files, at any depth. Other files are ignored
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Print this host's diagnostics as JSON instead of the report
    #[arg(long, value_name = "I")]
    host_index: Option<usize>,
}

#[derive(Serialize)]
struct HostFigures {
    host_index: usize,
    /// From the scheduled time, so it includes a reply's wait for its links.
    p99_ms: f64,
    cpu_percent: u64,
    steal_percent: u64,
    cpu_model: String,
    udp_drops: u64,
    unready_nodes: usize,
    violation_count: u64,
}

pub fn merge_directory(arguments: &MergeArguments, is_json: bool) -> Result<ExitCode> {
    let mut hosts = BTreeMap::<usize, HostSummary>::new();
    for entry in walkdir::WalkDir::new(&arguments.directory) {
        let path = entry?.into_path();
        if path.is_dir() {
            continue;
        }
        let host = match HostSummary::read_file(&path) {
            Ok(Some(host)) => host,
            Ok(None) => continue,
            // The report lists this host as missing.
            Err(error) => {
                eprintln!("warning: cannot read {path:?}: {error:#}");
                continue;
            }
        };
        let is_same_run = |other: &HostSummary| {
            (&other.arguments, other.start_at, other.host_count) == (&host.arguments, host.start_at, host.host_count)
        };
        ensure!(hosts.values().all(is_same_run), "{path:?} is from another run; keep one run per directory");
        ensure!(hosts.insert(host.host_index, host).is_none(), "{path:?} repeats the host index of another summary");
    }
    let first = hosts.values().next().with_context(|| format!("{:?} holds no summary file", arguments.directory))?;
    if let Some(host_index) = arguments.host_index {
        let host = hosts.get(&host_index).with_context(|| format!("host {host_index} has no summary"))?;
        serde_json::to_writer_pretty(std::io::stdout().lock(), host)?;
        return Ok(ExitCode::SUCCESS);
    }
    let scenario = Scenario::new(&first.arguments)?;
    ensure!(first.summary.delays[0].len() == scenario.publications.len(), "the trace has changed since the run");
    let missing: BTreeSet<_> = (0..first.host_count).filter(|index| !hosts.contains_key(index)).collect();
    let checked_nodes: BTreeSet<_> = hosts.values().flat_map(|host| &host.summary.nodes).collect();
    let lost_nodes: Vec<_> = scenario.honest_nodes().filter(|node| !checked_nodes.contains(node)).collect();
    let mut report = create_report(&scenario, hosts.into_values(), &lost_nodes);
    if !missing.is_empty() {
        report.violations.add(Promise::Liveness, format_args!("hosts {missing:?} have no summary and are unchecked"));
    }
    report.add_detail("note", PRECISION_NOTE);
    report.print(is_json)
}

pub(super) fn create_report(
    scenario: &Scenario,
    hosts: impl IntoIterator<Item = HostSummary>,
    lost_nodes: &[usize],
) -> Report {
    let (mut summaries, mut figures, mut cpu_models) = (Vec::new(), Vec::new(), CounterMap::default());
    let (mut details, mut harness_micros, mut record_count) = (json!({}), 0, 0);
    let mut host_times = Vec::new();
    for host in hosts {
        let HostSummary { mut summary, diagnostics, host_index, host_count, mtu, full_quorums, node_binary, .. } = host;
        host_times.push((host_index, host.times));
        if let Some(error) = &diagnostics.error {
            summary.violations.add(Promise::Liveness, format_args!("host {host_index} failed: {error}"));
        }
        details = json!({"simulated": false, "hosts": host_count, "mtu": mtu, "node_binary": node_binary});
        details["full_quorums"] = full_quorums.into();
        harness_micros += diagnostics.sum_counter("harness_cpu_micros");
        record_count += diagnostics.sum_counter("client_messages");
        cpu_models.add(&format!("{} x {}", diagnostics.core_count, diagnostics.cpu_model), 1);
        let delays = summary.delays[Group::Reachable as usize].iter().copied().filter(|delay| *delay > 0.0);
        figures.push(HostFigures {
            host_index,
            p99_ms: Percentiles::new(delays.collect()).unwrap_or_default().p99,
            cpu_percent: diagnostics.compute_cpu_percent(),
            steal_percent: diagnostics.compute_steal_percent(),
            udp_drops: diagnostics.count_udp_drops(),
            unready_nodes: diagnostics.unready_nodes.len(),
            violation_count: summary.violations.counts.values().sum(),
            cpu_model: diagnostics.cpu_model,
        });
        summaries.push(summary);
    }
    let describe_hosts = |get_percent: fn(&HostFigures) -> u64| {
        let percent =
            Percentiles::new(figures.iter().map(|host| get_percent(host) as f32).collect()).unwrap_or_default();
        json!({"median": percent.p50, "max": percent.max})
    };
    details["host_cpu_percent"] = describe_hosts(|host| host.cpu_percent);
    details["host_steal_percent"] = describe_hosts(|host| host.steal_percent);
    details["cpu_models"] = json!(cpu_models);
    details["udp_drops"] = figures.iter().map(|host| host.udp_drops).sum::<u64>().into();
    details["unready_nodes"] = figures.iter().map(|host| host.unready_nodes).sum::<usize>().into();
    details["harness_us_per_record"] =
        (10 * harness_micros).checked_div(record_count).map(|tenths| tenths as f64 / 10.0).into();
    figures.sort_by(|left, right| right.p99_ms.total_cmp(&left.p99_ms));
    figures.truncate(MAX_LISTED_HOSTS);
    details["slowest_hosts"] = json!(figures);

    let time_table = TimeTable::new(scenario, &host_times, &summaries);
    let mut report = Report { time_table, ..Report::with_lost_nodes(scenario, summaries, lost_nodes) };
    report.details.append(details.as_object_mut().expect("details is an object"));
    report
}
