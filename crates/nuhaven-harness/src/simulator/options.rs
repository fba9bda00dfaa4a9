//! Parameters of the simulated hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use clap::{Parser, value_parser};

use super::disk::DiskSpeed;
use super::time::{MILLISECOND, Nanos};

#[derive(Clone, Debug, Parser)]
pub struct Options {
    /// Size of the largest IP packet
    #[arg(long, default_value_t = 1500, value_name = "BYTES", value_parser = value_parser!(u16).range(1280..=60_000))]
    pub mtu: u16,
    /// Mean time of a log write with its fsync
    #[arg(long, default_value_t = 2, value_name = "MS")]
    pub fsync_ms: u16,
    /// Write bandwidth of each disk [default: unlimited]
    #[arg(long, value_name = "MIB", value_parser = |text: &str| parse_number(text, 0.01..=1e6))]
    pub disk_mib_per_second: Option<f64>,
    /// Cores of each honest node; `inf` makes work take no time
    #[arg(long, default_value_t = 1.0, value_name = "CORES", value_parser = parse_cpu_share)]
    pub cpu_share: f64,
    /// Fraction of all nodes that are honest and have --slow-cpu-share
    #[arg(long, default_value_t = 0.0, value_name = "FRACTION", value_parser = |text: &str| parse_number(text, 0.0..=1.0))]
    pub slow_nodes: f64,
    /// Mean cores of a slow node. Every second of the workload, its share is drawn from 0.5 to 1.5 times this
    #[arg(long, default_value_t = 0.15, value_name = "CORES", value_parser = parse_cpu_share)]
    pub slow_cpu_share: f64,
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
    /// Give updates subjects, expiries and priorities, and check each node's current state (always on with --schedules)
    #[arg(long)]
    pub state: bool,
    /// Keep the simulated logs in a temporary file in this directory, which saves memory and changes no result
    #[arg(long, value_name = "DIRECTORY")]
    pub spill_dir: Option<PathBuf>,
    /// Clients that move between the nodes with a checkpoint
    #[arg(long = "subscribers", default_value_t = 2, value_name = "N")]
    pub subscriber_count: usize,
    /// The number of nodes, counted from the highest index, that the first roster does not list.
    #[arg(skip)]
    pub joining_node_count: usize,
    /// These nodes are added as observers, without an address.
    #[arg(skip)]
    pub observers: BTreeSet<usize>,
    /// See [`crate::adversary::Coalition::equivocation_version`].
    #[arg(skip)]
    pub equivocation_version: Option<u16>,
    /// Overrides the store's default.
    #[arg(skip)]
    pub segment_size: Option<u64>,
    /// Overrides the store's default.
    #[arg(skip)]
    pub max_age: Option<Duration>,
    /// Overrides `max_age` at these nodes.
    #[arg(skip)]
    pub max_age_by_node: BTreeMap<usize, Duration>,
    /// Overrides the scenario's `retention_bytes` at these nodes.
    #[arg(skip)]
    pub retention_bytes_by_node: BTreeMap<usize, u64>,
    /// The uplink speed, in bytes per second, that the configuration of these nodes states instead of the scenario's.
    #[arg(skip)]
    pub configured_uplink_by_node: BTreeMap<usize, u64>,
    /// Replaces the working space of every node, so that a short backlog fills it.
    #[arg(skip)]
    pub working_space_bytes: Option<u64>,
    /// Makes the clients delete queued updates, reorder their retries, and cite their own old and unsaved updates.
    #[arg(skip)]
    pub has_irregular_clients: bool,
    /// The updates of this node have more subjects than the smallest share of the current state holds.
    #[arg(skip)]
    pub share_filling_node: Option<usize>,
}

impl Options {
    pub(super) fn get_poll_interval(&self) -> Nanos {
        Nanos::from(self.poll_interval_ms) * MILLISECOND
    }

    pub(super) fn get_disk_speed(&self) -> DiskSpeed {
        DiskSpeed {
            fsync_time: Duration::from_millis(self.fsync_ms.into()),
            bytes_per_second: self.disk_mib_per_second.map(|rate| (rate * f64::from(1 << 20)) as u64),
        }
    }
}

fn parse_cpu_share(text: &str) -> anyhow::Result<f64> {
    parse_number(text, 0.001..=f64::INFINITY)
}

fn parse_number(text: &str, range: RangeInclusive<f64>) -> anyhow::Result<f64> {
    let number = text.parse()?;
    anyhow::ensure!(range.contains(&number), "{number} is not in {range:?}");
    Ok(number)
}

impl Default for Options {
    /// A scripted run has no subscribers, because they make nodes send queries and read their logs.
    fn default() -> Self {
        Self { subscriber_count: 0, ..Self::parse_from([""]) }
    }
}
