//! The `nuhaven` binary: the node, its client commands and the authority commands.

mod connection;
mod inspect;
mod output;

use std::{io, process::ExitCode};

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};

/// Byzantine-tolerant, causally ordered broadcast network.
#[derive(Parser)]
#[command(name = "nuhaven", version)]
struct Cli {
    /// Print results as JSON.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Show a node's state, lag, sample health and buffers.
    Status(connection::NodeArguments),
    /// List the members that a node exchanges packets with.
    Peers(connection::NodeArguments),
    /// Print a shell completion script.
    Completions { shell: clap_complete::Shell },
}

fn main() -> ExitCode {
    let Cli { json, command } = Cli::parse();
    let result = match command {
        Command::Status(node) => connection::block_on(inspect::print_status(node, json)),
        Command::Peers(node) => connection::block_on(inspect::print_peers(node, json)),
        Command::Completions { shell } => print_completions(shell, json),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<output::StdoutClosed>() => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {}", output::escape_lines(&format!("{error:#}"), "  "));
            ExitCode::FAILURE
        }
    }
}

fn print_completions(shell: clap_complete::Shell, json: bool) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "nuhaven", &mut script);
    let script = io::read_to_string(script.as_slice())?;
    if json { output::print_json(&serde_json::json!({ "script": script })) } else { output::print_text(&script) }
}
