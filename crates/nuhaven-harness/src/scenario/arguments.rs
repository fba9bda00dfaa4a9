//! Command-line options that `run` and `simulate` share.

use std::{path::PathBuf, time::Duration};

use clap::{Parser, ValueEnum};
use nuhaven_proto::engine::Settings;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Parser, Serialize, Deserialize)]
pub struct ScenarioArguments {
    /// Number of members
    #[arg(long = "nodes", default_value_t = 10, value_name = "N")]
    pub node_count: usize,
    /// Mean messages per second over all senders
    #[arg(long, default_value_t = 100.0)]
    pub rate: f64,
    /// Length of the generated workload
    #[arg(long, default_value_t = 10.0, value_name = "SECONDS")]
    pub duration: f64,
    /// Seed of the keys, roles, workload and faults
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Fraction of the members that are Byzantine
    #[arg(long, default_value_t = 0.0, value_name = "FRACTION")]
    pub byzantine: f64,
    /// Byzantine behavior: silent, drop, delay, equivocate, withhold, lie, flood, mixed, or one attack such as drop-late.
    /// Names separated by commas share the Byzantine members equally
    #[arg(long, default_value = "silent", value_name = "NAME")]
    pub behavior: String,
    /// Which members are Byzantine
    #[arg(long, value_enum, default_value_t = Placement::Random)]
    pub placement: Placement,
    /// The members' quotas in the roster
    #[arg(long, value_enum, default_value_t = Quotas::Classes)]
    pub quotas: Quotas,
    /// Emulated network profile
    #[arg(long, value_enum, default_value_t = Network::Lan)]
    pub network: Network,
    /// Link speed per node in each direction [default: 200 on wan, unlimited on lan]
    #[arg(long, value_name = "M")]
    pub link_mbit: Option<f64>,
    /// Fraction of the members that are honest and on satellite links (20/3 Mbit/s, 650 ms)
    #[arg(long, default_value_t = 0.0, value_name = "FRACTION")]
    pub satellite: f64,
    /// JSON Lines events that replace the generated workload
    #[arg(long, value_name = "FILE")]
    pub trace: Option<PathBuf>,

    /// Size of every payload, instead of the default mix
    #[arg(long, value_name = "BYTES")]
    pub payload_size: Option<u32>,
    /// Fraction of the messages that cite earlier ones
    #[arg(long, default_value_t = 0.5, value_name = "FRACTION")]
    pub reply_fraction: f64,
    /// Number of honest members that share --rate [default: all]
    #[arg(long, value_name = "N", conflicts_with = "trace")]
    pub senders: Option<usize>,
    /// Number of members that take no share of --rate, and publish one 1 KiB message per second instead
    #[arg(long, default_value_t = 0, value_name = "N", conflicts_with = "trace")]
    pub quiet_senders: usize,
    /// During a burst, the workload is this many 1 KiB messages per second
    #[arg(long, value_name = "RATE")]
    pub burst_rate: Option<f64>,
    /// Start of the burst
    #[arg(long, default_value_t = 5.0, value_name = "SECONDS")]
    pub burst_at: f64,
    /// Length of the burst
    #[arg(long, default_value_t = 5.0, value_name = "SECONDS")]
    pub burst_duration: f64,

    /// Faults of honest nodes to add to the generated workload
    #[arg(long, value_enum, conflicts_with = "trace")]
    pub faults: Option<FaultKind>,
    /// Fraction of the members that fail
    #[arg(long, default_value_t = 0.05, value_name = "FRACTION")]
    pub fault_fraction: f64,
    /// Start of the outage [default: a third of the duration]
    #[arg(long, value_name = "SECONDS")]
    pub fault_at: Option<f64>,
    /// Length of the outage
    #[arg(long, default_value_t = 4.0, value_name = "SECONDS")]
    pub fault_duration: f64,

    /// Time between vote frames [default: derived from the subscriber count]
    #[arg(long, value_name = "MS")]
    pub vote_interval_ms: Option<u64>,
    /// Time between signature batches and between log commits
    #[arg(long, value_name = "MS")]
    pub batch_interval_ms: Option<u64>,
    /// Let no honest node relay, so that payloads spread only from their senders and by pull
    #[arg(long)]
    pub no_relay: bool,
    /// Log size above which a node prunes. The checker accepts gaps only with this option
    #[arg(long, value_name = "BYTES")]
    pub retention_bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placement {
    /// Any members
    Random,
    /// The most common partners of a fifth of the honest nodes
    Relays,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Quotas {
    /// 1, 8, 64 or 512 times the default quota, by usual traffic. Byzantine members hold the same share of each class
    Classes,
    /// The default quota for every member
    Default,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Network {
    Lan,
    Wan,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Crash,
    Pause,
    Partition,
    Wipe,
    Rollback,
    Mixed,
}

impl Default for ScenarioArguments {
    fn default() -> Self {
        Self::parse_from([""])
    }
}

impl ScenarioArguments {
    pub(super) fn check_ranges(&self) -> anyhow::Result<()> {
        const MAX_SECONDS: f64 = (super::MAX_EVENT_TIME_MS / 4000) as f64;
        let ranges = [
            ("nodes", Some(self.node_count as f64), 1.0, 30_000.0),
            ("rate", Some(self.rate), 0.0, 100_000.0),
            ("duration", Some(self.duration), 0.0, MAX_SECONDS),
            ("byzantine", Some(self.byzantine), 0.0, 0.3),
            ("link-mbit", self.link_mbit, 0.1, 100_000.0),
            ("satellite", Some(self.satellite), 0.0, 0.5),
            ("payload-size", self.payload_size.map(f64::from), 0.0, nuhaven_proto::message::MAX_PAYLOAD_SIZE as f64),
            ("reply-fraction", Some(self.reply_fraction), 0.0, 1.0),
            ("senders", self.senders.map(|count| count as f64), 1.0, self.node_count as f64),
            ("quiet-senders", Some(self.quiet_senders as f64), 0.0, self.node_count as f64 - 1.0),
            ("burst-rate", self.burst_rate, 0.0, 100_000.0),
            ("burst-at", Some(self.burst_at), 0.0, MAX_SECONDS),
            ("burst-duration", Some(self.burst_duration), 0.0, MAX_SECONDS),
            ("fault-fraction", Some(self.fault_fraction), 0.0, 0.3),
            ("fault-at", self.fault_at, 0.0, MAX_SECONDS),
            ("fault-duration", Some(self.fault_duration), 0.0, MAX_SECONDS),
        ];
        for (name, value, min, max) in ranges {
            if let Some(value) = value {
                anyhow::ensure!((min..=max).contains(&value), "--{name} {value} must be between {min} and {max}");
            }
        }
        Ok(())
    }

    pub(super) fn to_settings(&self) -> Settings {
        Settings {
            vote_interval: self.vote_interval_ms.map(Duration::from_millis),
            batch_interval: self.batch_interval_ms.map(Duration::from_millis),
            is_relay: !self.no_relay,
            ..Settings::default()
        }
    }
}
