//! The `nuhaven-harness` command.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use nuhaven_harness::run;
use nuhaven_harness::scenario::{Scenario, ScenarioArguments};

/// Runs a Nuhaven network under load and faults, and checks every promise on the clients' history.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Print the report as one JSON line
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Run one process per node, with real sockets and disks
    Run(Box<run::RunArguments>),
    /// Check and report a run on several hosts from their summary files
    Merge(run::MergeArguments),
    /// Measure one real node under the traffic of a large network
    BenchNode(run::BenchNodeArguments),
    #[command(hide = true)]
    Node(run::NodeArguments),
    /// Check a scenario and print its size, without running it
    Plan(Box<ScenarioArguments>),
    /// Print the generated workload as a trace
    Generate(Box<ScenarioArguments>),
    /// Run the engine and the log on a simulated network and disk, deterministically from the seed
    Simulate(Box<nuhaven_harness::simulator::Arguments>),
}

/// The allocator of the `nuhaven` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    let Arguments { command, json } = Arguments::parse();
    let result = match command {
        Command::Run(arguments) => run::run_scenario(&arguments, json),
        Command::Merge(arguments) => run::merge_directory(&arguments, json),
        Command::BenchNode(arguments) => run::run_node_benchmark(&arguments, json),
        Command::Node(arguments) => run::run_node(&arguments).map(|()| ExitCode::SUCCESS),
        Command::Plan(arguments) => print_plan(&arguments, json),
        Command::Generate(arguments) => nuhaven_harness::generate::print_trace(&arguments),
        Command::Simulate(arguments) => nuhaven_harness::simulator::run_command(&arguments, json),
    };
    result.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

fn print_plan(arguments: &ScenarioArguments, is_json: bool) -> anyhow::Result<ExitCode> {
    let scenario = Scenario::new(arguments)?;
    let plan = serde_json::json!({
        "duration_seconds": scenario.duration.as_secs_f64(),
        "honest_nodes": scenario.honest_nodes().count(),
        "publications": scenario.publications.len(),
        "payload_bytes": scenario.publications.iter().map(|publication| u64::from(publication.size)).sum::<u64>(),
        "faults": scenario.faults.len(),
        "budget": scenario.budget,
    });
    println!("{}", if is_json { format!("{plan}") } else { format!("{plan:#}") });
    Ok(ExitCode::SUCCESS)
}
