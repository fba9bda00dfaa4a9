//! The `node` subcommand: one node process with an emulated link, a skewed clock or a Byzantine behavior.

use std::collections::{HashMap, HashSet};
use std::io::BufRead;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fs, thread, time::Duration};

use anyhow::{Context, Result};
use nuhaven_node::files::read_key;
use nuhaven_node::{Config, Hooks};
use nuhaven_proto::types::MemberId;
use nuhaven_store::DiskFileSystem;
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::slow_disk::SlowDisk;
use crate::adversary::{AttackCounters, Coalition, wrap_engine};
use crate::emulation::{EmulatedSocket, EmulationConfig, EmulationControl, LinkProfile};
use crate::scenario::create_rng;

/// A Byzantine node keeps its attack counters in this file, beside its configuration.
pub(super) const ATTACK_COUNTERS_FILE: &str = "attacks.json";
const ATTACK_COUNTERS_INTERVAL: Duration = Duration::from_millis(500);
/// Once it is known, a Byzantine node finds the start of the schedule in this file, as Unix microseconds and a newline.
pub(super) const START_TIME_FILE: &str = "start-time";
pub(super) const START_TIME_POLL_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Debug, clap::Args)]
pub struct NodeArguments {
    config_file: PathBuf,
    environment_file: PathBuf,
    member_id: u16,
}

/// The settings that all node processes of a run share.
#[derive(Serialize, Deserialize)]
pub(super) struct Environment {
    pub seed: u64,
    pub links: Vec<(SocketAddr, LinkProfile)>,
    pub coalitions: Vec<Coalition>,
    pub max_clock_skew_ms: u32,
    /// Write speeds in bytes per second, by node.
    pub disk_limits: HashMap<usize, u32>,
    /// If set, each line on stdin is a JSON list of the members on one side of this node's partition. The node reads
    /// the first line before it starts.
    pub has_partitions: bool,
    pub members_on_all_sides: HashSet<MemberId>,
}

pub fn run_node(arguments: &NodeArguments) -> Result<()> {
    let config = Config::load(&arguments.config_file)?;
    let Environment { seed, links, coalitions, max_clock_skew_ms, disk_limits, has_partitions, members_on_all_sides } =
        serde_json::from_slice(&fs::read(&arguments.environment_file)?)?;
    let own_id = MemberId(arguments.member_id);
    let coalition = coalitions.into_iter().find(|coalition| coalition.members.contains(&own_id));
    let control = EmulationControl::default();
    let mut hooks = Hooks::default();

    if has_partitions || coalition.is_some() || links.iter().any(|(_, link)| *link != LinkProfile::LAN) {
        let address = config.network.listen;
        let socket = nuhaven_net::UdpSocket::bind(address).with_context(|| format!("cannot bind {address}"))?;
        let emulation = EmulationConfig { own_id, seed, links, members_on_all_sides };
        hooks.socket = Some(Box::new(EmulatedSocket::new(Box::new(socket), &emulation, control.clone())));
    }
    if has_partitions {
        let control = control.clone();
        apply_next_partition(&control)?;
        thread::spawn(move || while apply_next_partition(&control).is_ok() {});
    }
    if let Some(coalition) = coalition {
        let key = read_key(&config.key_file)?;
        let counters = AttackCounters::default();
        let (path, shared_counters) = (arguments.config_file.with_file_name(ATTACK_COUNTERS_FILE), counters.clone());
        thread::spawn(move || write_attack_counters(&path, &shared_counters));
        coalition.start_delay_micros.store(u64::MAX, Ordering::Relaxed);
        let (path, delay) =
            (arguments.config_file.with_file_name(START_TIME_FILE), coalition.start_delay_micros.clone());
        thread::spawn(move || wait_for_start_time(&path, coalition.start_unix_micros, &delay));
        hooks.wrap_engine = Box::new(move |engine| wrap_engine(engine, key, &coalition, counters, Some(control)));
    } else {
        let max_offset = i64::from(max_clock_skew_ms);
        hooks.clock_offset_ms = create_rng(seed, &format!("clock {own_id}")).random_range(-max_offset..=max_offset);
    }
    let Some(&bytes_per_second) = disk_limits.get(&own_id.index()) else {
        return nuhaven_node::run_with(&config, hooks);
    };
    nuhaven_node::install_logger(&config.log)?;
    let disk = DiskFileSystem::open(&config.data_directory)?.with_direct_writes(config.direct_writes)?;
    nuhaven_node::run_until(&config, hooks, SlowDisk::new(disk, bytes_per_second), std::future::pending())
}

fn apply_next_partition(control: &EmulationControl) -> Result<()> {
    let line = std::io::stdin().lock().lines().next().context("stdin is closed")??;
    control.set_partition(serde_json::from_str::<Vec<MemberId>>(&line)?);
    Ok(())
}

fn wait_for_start_time(path: &Path, earliest_start_micros: u64, start_delay_micros: &AtomicU64) {
    let read_start_micros = || fs::read_to_string(path).ok()?.strip_suffix('\n')?.parse::<u64>().ok();
    loop {
        if let Some(start_micros) = read_start_micros() {
            return start_delay_micros.store(start_micros.saturating_sub(earliest_start_micros), Ordering::Relaxed);
        }
        thread::sleep(START_TIME_POLL_INTERVAL);
    }
}

fn write_attack_counters(path: &Path, counters: &AttackCounters) -> Result<()> {
    use std::os::unix::fs::FileExt;
    let file = fs::File::create(path)?;
    loop {
        // The text never shrinks, so each write replaces all of the previous one.
        file.write_all_at(&serde_json::to_vec(&counters.to_map())?, 0)?;
        thread::sleep(ATTACK_COUNTERS_INTERVAL);
    }
}
