//! Command-line options of `run`.

use std::{path::PathBuf, time::Duration};

use super::cpu_limit::parse_core_count;
use crate::scenario::ScenarioArguments;

#[derive(Clone, Debug, clap::Args)]
pub struct RunArguments {
    #[command(flatten)]
    pub scenario: ScenarioArguments,
    /// Use all members as every node's sample
    #[arg(long)]
    pub full_quorums: bool,

    /// Run honest nodes with this `nuhaven` binary, without link emulation. --link-mbit then sets only their pacing
    #[arg(long, value_name = "PATH", help_heading = "Nodes")]
    pub node_binary: Option<PathBuf>,
    /// Largest IP packet between nodes
    #[arg(long, default_value_t = 1500, value_name = "BYTES", help_heading = "Nodes")]
    pub mtu: usize,
    /// Let the logs bypass the page cache
    #[arg(long, value_name = "BOOL", help_heading = "Nodes")]
    #[arg(default_value_t = true, default_missing_value = "true", num_args = 0..=1, action = clap::ArgAction::Set)]
    pub direct_writes: bool,
    /// Offset each honest node's wall clock by a random time of up to this much, in either direction
    #[arg(long, value_name = "MS", conflicts_with = "node_binary", help_heading = "Nodes")]
    pub clock_skew_ms: Option<u32>,
    /// CPU time of each limited node from the start of the schedule, such as 0.1 for a tenth of a core
    #[arg(long, value_parser = parse_core_count, value_name = "CORES", help_heading = "Nodes")]
    pub cpu_limit: Option<f64>,
    /// Write speed of each limited node's disk
    #[arg(long, value_name = "BYTES_PER_SECOND", conflicts_with = "node_binary", help_heading = "Nodes")]
    #[arg(value_parser = clap::value_parser!(u32).range(10_000..))]
    pub disk_limit: Option<u32>,
    /// Apply --cpu-limit and --disk-limit to this many honest nodes, which are the least active senders [default: all]
    #[arg(long, value_name = "N", help_heading = "Nodes")]
    pub limited_nodes: Option<usize>,
    /// First port; each node on a host uses one number for UDP and TCP
    #[arg(long, default_value_t = 12_000, value_name = "PORT", help_heading = "Nodes")]
    pub base_port: u16,
    /// Parent of the run's temporary directory [default: the system's temporary directory]
    #[arg(long = "dir", value_name = "DIR", help_heading = "Nodes")]
    pub directory: Option<PathBuf>,
    /// Keep the nodes' files and logs
    #[arg(long, help_heading = "Nodes")]
    pub keep: bool,

    /// Time allowed for all nodes to become ready [default: 30 plus a tenth of the node count]
    #[arg(long, value_parser = parse_seconds, value_name = "SECONDS", help_heading = "Phases")]
    pub startup_timeout: Option<Duration>,
    /// Idle time between readiness and the schedule
    #[arg(long, value_parser = parse_seconds, default_value = "1", value_name = "SECONDS", help_heading = "Phases")]
    pub warmup: Duration,
    /// Time allowed for deliveries after the schedule. With --hosts it always elapses [default: 30, or 10 with --hosts]
    #[arg(long, value_parser = parse_seconds, value_name = "SECONDS", help_heading = "Phases")]
    pub drain_timeout: Option<Duration>,
    /// Time allowed for reading the logs again with payloads
    #[arg(long, value_parser = parse_seconds, default_value = "15", value_name = "SECONDS", help_heading = "Phases")]
    pub verify_timeout: Duration,

    /// All hosts' names or IPv4 addresses, in the same order on every host
    #[arg(long, value_delimiter = ',', group = "host_list", help_heading = "Several hosts")]
    #[arg(requires_all = ["host_index", "start_at", "summary"])]
    pub hosts: Vec<String>,
    /// File with the host list, separated by commas or white space
    #[arg(long, value_name = "FILE", group = "host_list", help_heading = "Several hosts")]
    #[arg(requires_all = ["host_index", "start_at", "summary"])]
    pub hosts_file: Option<PathBuf>,
    /// This host's index in the list, from 0
    #[arg(long, value_name = "I", requires = "host_list", help_heading = "Several hosts")]
    pub host_index: Option<usize>,
    /// Put the Byzantine nodes on this many hosts of their own, so that their traffic does not fill honest nodes' links
    #[arg(long, value_name = "N", default_value_t = 0, help_heading = "Several hosts")]
    pub byzantine_hosts: usize,
    /// The network's own round trips between equal sites whose indexes differ by 0, 1, and so on, for the time table's limit
    #[arg(long, value_delimiter = ',', default_value = "0", value_name = "MS", help_heading = "Several hosts")]
    pub site_round_trips_ms: Vec<u16>,
    /// Start of the schedule, whether or not the nodes are ready
    #[arg(long, value_parser = parse_seconds, value_name = "UNIX_TIME", help_heading = "Several hosts")]
    pub start_at: Option<Duration>,
    /// Write this host's summary and diagnostics for `merge`
    #[arg(long, value_name = "FILE", help_heading = "Several hosts")]
    pub summary: Option<PathBuf>,
    /// Size of all hosts' summaries above which their counters cover longer intervals, and latencies are rounded up in larger steps
    #[arg(long, value_name = "MIB", default_value_t = 60, help_heading = "Several hosts")]
    pub max_summaries_mib: u16,
}

fn parse_seconds(text: &str) -> anyhow::Result<Duration> {
    let seconds: f64 = text.parse()?;
    anyhow::ensure!((0.0..=u32::MAX.into()).contains(&seconds), "expected 0 to {} seconds", u32::MAX);
    Ok(Duration::from_secs_f64(seconds))
}
