//! Parameters of the simulated hosts.

use std::time::Duration;

use clap::{Parser, value_parser};

#[derive(Clone, Debug, Parser)]
pub struct Options {
    /// Size of the largest IP packet
    #[arg(long, default_value_t = 1500, value_name = "BYTES", value_parser = value_parser!(u16).range(1280..=60_000))]
    pub mtu: u16,
    /// Mean time of a log write with its fsync
    #[arg(long, default_value_t = 2, value_name = "MS")]
    pub fsync_ms: u16,
    /// Time for which each file read blocks the lookup thread or the engine. There is no page cache
    #[arg(long, default_value_t = 0, value_name = "MICROSECONDS")]
    pub read_micros: u32,
    /// Minimum time between two polls of one engine
    #[arg(long, default_value_t = 5, value_name = "MS", value_parser = value_parser!(u16).range(1..))]
    pub poll_interval_ms: u16,
    /// Time from the start of the nodes to the start of the workload
    #[arg(long, default_value_t = 3000, value_name = "MS")]
    pub warm_up_ms: u16,
    /// Use all members as every node's sample
    #[arg(long)]
    pub full_quorums: bool,
    /// Check every vote of an honest node against its disk and the broadcast rules (always on with --schedules)
    #[arg(long)]
    pub monitor: bool,
    /// The number of nodes, counted from the highest index, that the first roster does not list.
    #[arg(skip)]
    pub joining_node_count: usize,
    /// Overrides the store's default.
    #[arg(skip)]
    pub segment_size: Option<u64>,
    /// Overrides the store's default.
    #[arg(skip)]
    pub max_age: Option<Duration>,
}

impl Default for Options {
    fn default() -> Self {
        Self::parse_from([""])
    }
}
