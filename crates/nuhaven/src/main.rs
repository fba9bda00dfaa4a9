//! The `nuhaven` binary: the node, its client commands and the authority commands.

mod attributes;
mod batch;
mod connection;
mod history;
mod inspect;
mod listen_check;
mod media_type;
mod operate;
mod outbox;
mod output;
mod params;
mod peers;
mod publish;
mod receipts;
mod record;
mod roster;
mod selection;
mod senders;
mod signals;
mod state;
mod subscribe;
mod testnet;
mod verify;

use nuhaven_node::atomic_file as files;
use std::{io, process::ExitCode};

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};

use crate::connection::block_on;
use crate::operate::{ConfigCommand, StorageCommand};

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
    /// Create a federation on loopback and run one process per node until Ctrl-C.
    Testnet(testnet::Arguments),
    /// Create a node's key, tokens and configuration file.
    Init(operate::InitArguments),
    /// Run one node until SIGTERM or Ctrl-C. SIGHUP reloads its tokens and certificate.
    Run(operate::ConfigArguments),
    /// Publish a message and print its id.
    Publish(publish::Arguments),
    /// Publish the updates of a JSON Lines file in order, and print their ids.
    Batch(batch::Arguments),
    /// Print deliveries in causal order, from the oldest retained one, until Ctrl-C.
    Subscribe(subscribe::Arguments),
    /// Print the latest update of each sender and subject, unless it is cancelled or expired.
    State(state::Arguments),
    /// Print one delivered message.
    Get(inspect::GetArguments),
    /// Print the newest deliveries, or an older page of them.
    History(history::HistoryArguments),
    /// Print the delivered messages that cite a message.
    Replies(history::RepliesArguments),
    /// Ask every member whether it has delivered a message.
    Receipts(receipts::Arguments),
    /// List this node's updates that are not saved yet, or follow one of them.
    Outbox(outbox::Arguments),
    /// Check the content and signature of messages against the signed roster.
    Verify(verify::Arguments),
    /// Show a node's state, lag, sample health and buffers.
    Status(connection::NodeArguments),
    /// List the members that a node exchanges packets with, and their releases.
    Peers(peers::Arguments),
    /// List each member's recent traffic against its reserved rate, the heaviest first.
    Senders(connection::NodeArguments),
    /// Check a node's configuration.
    #[command(subcommand)]
    Config(ConfigCommand),
    /// Check a node's data directory.
    #[command(subcommand)]
    Storage(StorageCommand),
    /// Create, change, sign and apply the member list.
    #[command(subcommand)]
    Roster(roster::Command),
    /// Compute the sample size, vote thresholds and failure bounds for a network size.
    Params(params::Arguments),
    /// Print a shell completion script.
    Completions { shell: clap_complete::Shell },
}

/// Saves 8% of a busy node's CPU, half of it through huge pages, for 40 MB of memory. See `journal/cpu.md`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    let Cli { json, command } = Cli::parse();
    let result = match command {
        Command::Testnet(arguments) => block_on(testnet::run(arguments, json)),
        Command::Init(arguments) => operate::create_node(arguments, json),
        Command::Run(arguments) => operate::run_node(arguments, json),
        Command::Config(ConfigCommand::Check(arguments)) => operate::check_config(arguments, json),
        Command::Storage(StorageCommand::Verify(arguments)) => operate::verify_storage(arguments, json),
        Command::Publish(arguments) => block_on(publish::run(arguments, json)),
        Command::Batch(arguments) => block_on(batch::run(arguments, json)),
        Command::Subscribe(arguments) => block_on(subscribe::run(arguments, json)),
        Command::State(arguments) => block_on(state::print_state(arguments, json)),
        Command::Get(arguments) => block_on(inspect::print_message(arguments, json)),
        Command::History(arguments) => block_on(history::print_history(arguments, json)),
        Command::Replies(arguments) => block_on(history::print_replies(arguments, json)),
        Command::Receipts(arguments) => block_on(receipts::run(arguments, json)),
        Command::Outbox(arguments) => block_on(outbox::run(arguments, json)),
        Command::Verify(arguments) => block_on(verify::run(arguments, json)),
        Command::Status(node) => block_on(inspect::print_status(node, json)),
        Command::Peers(arguments) => block_on(peers::print_peers(arguments, json)),
        Command::Senders(node) => block_on(senders::print_senders(node, json)),
        Command::Roster(command) => roster::run(command, json),
        Command::Params(arguments) => params::run(arguments, json),
        Command::Completions { shell } => print_completions(shell, json),
    };
    match result.and(output::flush_stdout()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<output::StdoutClosed>() => ExitCode::SUCCESS,
        Err(error) => {
            output::print_diagnostic!("error: {}", output::escape_lines(&format!("{error:#}"), "  "));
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
