//! The `nuhaven-oracle` command.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use nuhaven_oracle::{Event, History, Marks, Schedule, check_history, read_record};

/// Checks a record of client traffic against Nuhaven's promises. Exits with 1 on a violation, and 2 if it is invalid.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// The directory with schedule.json and the clients' *.jsonl files
    record: PathBuf,
    /// Print the verdict as one JSON line
    #[arg(long)]
    json: bool,
}

fn main() -> ExitCode {
    check_record(&Arguments::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

fn check_record(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let (schedule, history) = read_record(&arguments.record)?;
    let (verdict, counts) = (check_history(&schedule, &history), count_observations(&schedule, &history));
    let mut stdout = std::io::stdout().lock();
    if arguments.json {
        let mut report = serde_json::to_value(&verdict.violations)?;
        report["exceeded_limits"] = serde_json::json!(verdict.exceeded_limits);
        report["max_totality_ms"] = serde_json::json!(verdict.max_totality_time.as_millis());
        report["counts"] = serde_json::json!(counts);
        writeln!(stdout, "{report}")?;
    } else {
        counts.iter().try_for_each(|(name, count)| writeln!(stdout, "{name}: {count}"))?;
        writeln!(stdout, "exceeded limits: {:?}", verdict.exceeded_limits)?;
        writeln!(stdout, "totality within {} ms", verdict.max_totality_time.as_millis())?;
        for violation in &verdict.violations.examples {
            writeln!(stdout, "{:?}: {}", violation.promise, violation.message)?;
        }
        writeln!(stdout, "violations: {:?}", verdict.violations.counts)?;
    }
    Ok(if verdict.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn count_observations(schedule: &Schedule, history: &History) -> BTreeMap<&'static str, usize> {
    let logs = || history.nodes.iter().flat_map(|node| node.logs());
    let count_marks =
        |has_mark: fn(&&Marks) -> bool| logs().flat_map(|log| log.marks.values()).filter(has_mark).count();
    let count_events =
        |is_counted: fn(&Event) -> bool| schedule.events.iter().filter(|(_, event)| is_counted(event)).count();
    let messages = history.catalog.messages();
    BTreeMap::from([
        ("nodes", schedule.node_count()),
        ("messages", messages.len()),
        ("replies", messages.iter().filter(|message| !message.links.is_empty()).count()),
        ("records", logs().map(|log| log.deliveries.len()).sum()),
        ("gaps", logs().map(|log| log.gaps.len() - log.pruned_gap_count).sum()),
        ("late_records", count_marks(|marks| marks.is_late)),
        ("aliases", count_marks(|marks| marks.is_alias)),
        ("renumbered_records", count_marks(|marks| marks.renumbered_seq.is_some())),
        ("checkpoint_streams", history.subscribers.iter().map(|subscriber| subscriber.streams.len()).sum()),
        ("roster_changes", count_events(|event| matches!(event, Event::SignRoster(_)))),
        ("disk_losses", count_events(|event| matches!(event, Event::LoseDisk(_)))),
        ("partitions", count_events(|event| matches!(event, Event::Partition(_)))),
    ])
}
