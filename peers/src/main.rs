//! Runs Nuhaven's benchmark workload on other broadcast libraries: one process per node, over loopback.

mod gossipsub;
mod iroh_gossip;
mod node;
mod run;
mod sweep;

use clap::Parser;

/// The allocator of the `nuhaven` binary, so that it does not bias the comparison.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Measure one system at one rate and print a JSON report.
    Run(run::Arguments),
    /// Find each system's highest rate within a p99 of 2 s.
    Sweep(sweep::Arguments),
    /// One node, controlled by `run` over standard input and output.
    #[command(hide = true)]
    Node,
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Run(arguments) => run::measure_system(&arguments).map(drop),
        Command::Sweep(arguments) => sweep::sweep_rates(&arguments),
        Command::Node => tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(node::run_node()),
    }
}
