//! `run`: one process per node, driven through the HTTP API.

mod arguments;
mod bench_node;
mod child;
mod cpu_limit;
mod deployment;
mod host_times;
mod injector;
mod merge;
mod node_log;
mod phases;
mod process;
mod publisher;
mod records;
mod sample_check;
mod sampler;
mod setup;
mod slow_disk;
mod state;
mod subscriber;
mod summary_file;
mod udp_drops;
mod verifier;

use std::time::{Duration, UNIX_EPOCH};
use std::{fs, process::ExitCode, sync::Arc};

use anyhow::{Context, Result, anyhow, ensure};
pub use arguments::RunArguments;
pub use bench_node::{BenchNodeArguments, run_node_benchmark};
pub use child::{NodeArguments, run_node};
pub use merge::{MergeArguments, merge_directory};
use nuhaven_oracle::History;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::Instant;

use self::deployment::Deployment;
use self::phases::Phases;
use self::state::Host;
use self::summary_file::{Diagnostics, HostSummary};
use crate::checker::{Clocks, Promise, summarize_history};
use crate::report::{CounterMap, HostTimes, Summary, to_milliseconds};
use crate::scenario::Scenario;

const MAX_START_DELAY: Duration = Duration::from_secs(3600);
/// Log text kept in one host's diagnostics.
const LOG_TAIL_BYTES: usize = 24 << 10;
/// Records per second that one runtime thread handles with ample reserve.
const RECORDS_PER_THREAD: f64 = 50_000.0;
/// Cost of a publish request, in received records.
const RECORDS_PER_PUBLISH: usize = 25;

pub fn run_scenario(arguments: &RunArguments, is_json: bool) -> Result<ExitCode> {
    let scenario = Scenario::new(&arguments.scenario)?;
    let deployment = Deployment::new(arguments, &scenario)?;
    let mut result = HostSummary {
        arguments: arguments.scenario.clone(),
        start_at: arguments.start_at,
        mtu: arguments.mtu,
        full_quorums: arguments.full_quorums,
        node_binary: arguments.node_binary.clone(),
        host_count: deployment.hosts.len(),
        host_index: deployment.host_index,
        summary: Summary::new(&scenario),
        times: HostTimes::default(),
        diagnostics: Diagnostics { error: Some("the harness was killed".into()), ..Diagnostics::default() },
    };
    // The first write detects an unwritable path before the run, and remains if the harness is killed.
    let write_summary = |result: &HostSummary| {
        arguments.summary.iter().try_for_each(|path| result.write_file(path, arguments.max_summaries_mib))
    };
    write_summary(&result)?;

    let parent = arguments.directory.clone().unwrap_or_else(std::env::temp_dir);
    let directory = fs::create_dir_all(&parent)
        .and_then(|()| {
            tempfile::Builder::new().prefix("nuhaven-run-").disable_cleanup(arguments.keep).tempdir_in(&parent)
        })
        .with_context(|| format!("cannot create a directory in {parent:?}"))?;
    if arguments.keep {
        eprintln!("node files are in {}", directory.path().display());
    }
    let outcome = run_host(arguments, &scenario, &deployment, directory.path(), &mut result);
    result.diagnostics.error = outcome.as_ref().err().map(|error| format!("{error:#}"));
    write_summary(&result)?;
    outcome?;

    if arguments.host_index.is_none() || is_json {
        return merge::create_report(&scenario, [result], &[]).print(is_json);
    }
    let host_line = result.format_line();
    let report = merge::create_report(&scenario, [result], &[]);
    println!("{host_line}, {}", report.format_line());
    Ok(report.get_exit_code())
}

/// Runs this host's nodes and fills `result`, also if a phase fails.
fn run_host(
    arguments: &RunArguments,
    scenario: &Scenario,
    deployment: &Deployment,
    directory: &std::path::Path,
    result: &mut HostSummary,
) -> Result<()> {
    raise_file_limit()?;
    let (now, unix_now) = (Instant::now(), UNIX_EPOCH.elapsed()?);
    let unix_start = arguments.start_at.unwrap_or(unix_now);
    ensure!(
        (unix_now.saturating_sub(scenario.duration)..unix_now + MAX_START_DELAY).contains(&unix_start),
        "--start-at {} must be within {MAX_START_DELAY:?} after the current Unix time {}",
        unix_start.as_secs(),
        unix_now.as_secs()
    );
    let planned_start = now + unix_start.saturating_sub(unix_now) - unix_now.saturating_sub(unix_start);
    let coalitions = crate::adversary::list_coalitions(scenario, unix_start.as_micros() as u64)?;
    let host = Arc::new(setup::create_host(arguments, scenario.clone(), deployment, coalitions, directory)?);

    let publication_rate = scenario.publications.len() as f64 / scenario.duration.as_secs_f64().max(1.0);
    let record_rate = publication_rate * (host.nodes.len() + RECORDS_PER_PUBLISH / deployment.hosts.len()) as f64;
    let thread_count = ((record_rate / RECORDS_PER_THREAD) as usize + 1).clamp(2, 8);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?;
    let mut phases = Phases::new(arguments, &host);
    let outcome = runtime.block_on(async {
        let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        tokio::select! {
            outcome = phases.run_all(planned_start, unix_start) => outcome,
            _ = interrupt.recv() => Err(anyhow!("interrupted by SIGINT")),
            _ = terminate.recv() => Err(anyhow!("interrupted by SIGTERM")),
        }
    });
    drop(runtime);
    let end = phases.end.unwrap_or_else(|| host.get_elapsed());
    sampler::report_exits(&host);
    let shutdown = process::kill_processes(host.nodes.iter().map(|node| &node.process));
    (result.summary, result.times, result.diagnostics) = summarize_host(arguments, &host, phases, end);
    outcome.and(shutdown)
}

fn raise_file_limit() -> Result<()> {
    let max_files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: max_files, maximum: max_files })?;
    Ok(())
}

fn summarize_host(
    arguments: &RunArguments,
    host: &Host,
    phases: Phases,
    end: Duration,
) -> (Summary, HostTimes, Diagnostics) {
    let history = History {
        catalog: std::mem::take(&mut host.records.catalog.lock()),
        nodes: host.honest_nodes().map(|node| std::mem::take(&mut node.observation.lock().history)).collect(),
        violations: host.violations.lock().clone(),
        end,
        ..History::default()
    };
    let clocks = Clocks {
        start_unix_micros: host.get_start_unix_time().map(|start| start.as_micros() as u64),
        stream_delays: std::mem::take(&mut host.stream_delays.lock()),
    };
    let mut summary = summarize_history(&host.scenario, &host.scenario.to_schedule(), &history, &clocks);
    summary.history_counters.merge(&host.client_counters.lock());

    let Phases { sampler, mut diagnostics, startup_time, start_times, sampled_time, .. } = phases;
    let times = host_times::collect_host_times(arguments, host, &history, &start_times, &sampler.in_schedule);
    let measurements = &mut summary.measurements;
    measurements.startup_ms = startup_time.map(to_milliseconds);
    measurements.timeline = sampler.timeline;
    for node in host.honest_nodes() {
        let samples = node.samples.lock();
        measurements.usage.push(samples.to_usage(sampled_time.as_secs_f64()));
        for (name, count) in &samples.totals.0 {
            match name.split_once('_') {
                Some(("transport", name)) => measurements.transport_counters.add(name, *count),
                Some(("engine", name)) => measurements.engine_counters.add(name, *count),
                _ => measurements.engine_counters.add(name, *count),
            }
        }
    }
    for node in host.nodes.iter().filter(|node| !node.is_honest) {
        let text = fs::read(node.process.get_path(child::ATTACK_COUNTERS_FILE)).unwrap_or_default();
        match serde_json::from_slice::<CounterMap>(&text) {
            Ok(counters) => measurements.attack_counters.merge(&counters),
            Err(_) => summary.violations.add(Promise::Liveness, format_args!("node {} never started", node.index)),
        }
    }

    let cpu_info = <procfs::CpuInfo as procfs::Current>::current().ok();
    diagnostics.cpu_model = cpu_info.as_ref().and_then(|info| info.model_name(0)).unwrap_or_default().to_owned();
    diagnostics.core_count = cpu_info.map_or(0, |info| info.num_cores());
    diagnostics.intervals = sampler.intervals;
    let tail_bytes = LOG_TAIL_BYTES / host.nodes.len().max(1);
    diagnostics.log_tails =
        host.nodes.iter().map(|node| (node.index, node.process.read_log_tail(tail_bytes))).collect();
    (summary, times.unwrap_or_default(), diagnostics)
}
