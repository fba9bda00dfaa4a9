//! The `simulate` command.

use std::collections::BTreeMap;
use std::io::Write;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressIterator};
use rayon::prelude::*;
use serde::Serialize;

use super::{Options, Schedule, Simulation};
use crate::checker::{Promise, Violations};
use crate::report::{CounterMap, Report};
use crate::scenario::{Scenario, ScenarioArguments};

const PROGRESS_STEP_COUNT: u32 = 100;
/// A schedule whose `max_totality_ms` exceeds this is listed in the totals.
const SLOW_TOTALITY_MS: f64 = 2500.0;

#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    #[command(flatten)]
    options: Options,
    /// Run this many random fault schedules on small networks, with consecutive seeds from --seed. Each seed
    /// determines all other options except --read-micros
    #[arg(long, value_name = "N", conflicts_with_all = ["node_count", "rate", "duration", "byzantine", "behavior", "network", "trace"])]
    schedules: Option<std::num::NonZeroU32>,
}

/// Totals over schedules.
#[derive(Default, Serialize)]
struct ScheduleTotals {
    schedules: u64,
    failed_seeds: Vec<u64>,
    failed_seeds_by_promise: BTreeMap<Promise, Vec<u64>>,
    /// The seeds whose simulation panicked or could not start.
    aborted_seeds: Vec<u64>,
    /// The number of schedules that exceed each limit of docs/promises.md.
    exceeded_limits: BTreeMap<u8, u64>,
    max_totality_ms: f64,
    /// The `max_totality_ms` of each seed above [`SLOW_TOTALITY_MS`].
    slow_seeds: BTreeMap<u64, f64>,
    #[serde(flatten)]
    violations: Violations,
    published: u64,
    delivered_everywhere: u64,
    /// The number of schedules with each fault and behavior.
    features: CounterMap,
    counters: CounterMap,
}

pub fn run_command(arguments: &Arguments, is_json: bool) -> anyhow::Result<ExitCode> {
    let filter = tracing_subscriber::EnvFilter::builder()
        .with_default_directive(tracing::level_filters::LevelFilter::OFF.into());
    tracing_subscriber::fmt().with_env_filter(filter.from_env()?).without_time().with_writer(std::io::stderr).init();
    if let Some(count) = arguments.schedules {
        return run_schedules(arguments.scenario.seed, count.get(), arguments.options.read_micros, is_json);
    }
    // The heap grows until the run ends, so returning free pages to the kernel would only cause page faults.
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
    let started_at = Instant::now();
    let mut simulation = Simulation::new(Scenario::new(&arguments.scenario)?, arguments.options.clone())?;
    let duration: Duration = simulation.scenario().duration;
    for step in (0..PROGRESS_STEP_COUNT).progress() {
        simulation.run_until(duration * (step + 1) / PROGRESS_STEP_COUNT);
    }
    let mut report = simulation.finish();
    report.add_detail("elapsed_seconds", started_at.elapsed().as_secs());
    report.print(is_json)
}

fn run_schedules(first_seed: u64, count: u32, read_micros: u32, is_json: bool) -> anyhow::Result<ExitCode> {
    let progress_bar = ProgressBar::new(count.into());
    let run_schedule = |offset: u32| {
        let seed = first_seed.wrapping_add(offset.into());
        let mut schedule = Schedule::from_seed(seed);
        schedule.options.read_micros = read_micros;
        let features = schedule.features.clone();
        let result = schedule.run();
        progress_bar.suspend(|| print_failure(seed, &features, &result));
        progress_bar.inc(1);
        (seed, features, result)
    };
    let results = (0..count).into_par_iter().with_max_len(1).map(run_schedule).collect::<Vec<_>>();
    progress_bar.finish_and_clear();

    let (mut totals, mut stdout) = (ScheduleTotals::default(), std::io::stdout());
    for (seed, features, result) in results {
        totals.schedules += 1;
        totals.failed_seeds.extend((!result.as_ref().is_ok_and(|report| report.violations.is_empty())).then_some(seed));
        let Ok(report) = result else {
            totals.aborted_seeds.push(seed);
            continue;
        };
        for promise in report.violations.counts.keys() {
            totals.failed_seeds_by_promise.entry(*promise).or_default().push(seed);
        }
        report.exceeded_limits.iter().for_each(|limit| *totals.exceeded_limits.entry(*limit).or_default() += 1);
        totals.max_totality_ms = totals.max_totality_ms.max(report.max_totality_ms);
        totals.slow_seeds.extend((report.max_totality_ms > SLOW_TOTALITY_MS).then_some((seed, report.max_totality_ms)));
        totals.violations.merge(report.violations);
        totals.published += report.latencies.published;
        totals.delivered_everywhere += report.latencies.delivered_everywhere;
        features.iter().for_each(|feature| totals.features.add(feature, 1));
        totals.counters.add_fields(&report.history_counters);
        totals.counters.add_fields(&report.engine_counters);
    }
    if is_json {
        writeln!(stdout, "{}", serde_json::to_string(&totals)?)?;
    } else {
        let ScheduleTotals { schedules, failed_seeds, published, max_totality_ms, .. } = &totals;
        writeln!(
            stdout,
            "{schedules} schedules, {published} messages, totality within {max_totality_ms:.0} ms, \
             {} schedules with a violation",
            failed_seeds.len()
        )?;
        for (limit, count) in &totals.exceeded_limits {
            writeln!(stdout, "outside limit {limit}: {count} schedules")?;
        }
        let failures = totals.failed_seeds_by_promise.iter().map(|(promise, seeds)| (format!("{promise:?}"), seeds));
        for (cause, seeds) in failures.chain([("Aborted".into(), &totals.aborted_seeds)]) {
            if !seeds.is_empty() {
                writeln!(stdout, "{cause}: {} seeds {seeds:?}", seeds.len())?;
            }
        }
    }
    Ok(if totals.failed_seeds.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Prints the first violation of each promise on stderr.
fn print_failure(seed: u64, features: &[String], result: &anyhow::Result<Report>) {
    let options = format!("--schedules 1 --seed {seed}");
    match result {
        Err(error) => eprintln!("{options}: {error:#}"),
        Ok(report) if report.violations.is_empty() => {}
        Ok(report) => {
            let Report { nodes, exceeded_limits, violations, .. } = report;
            eprintln!("{options} ({nodes} nodes, outside limits {exceeded_limits:?}; {})", features.join(", "));
            for (promise, count) in &violations.counts {
                let example = violations.examples.iter().find(|example| example.promise == *promise);
                example.iter().for_each(|example| eprintln!("    {promise:?} x{count}: {}", example.message));
            }
        }
    }
}
