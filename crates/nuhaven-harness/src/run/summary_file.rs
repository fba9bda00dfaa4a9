//! The file in which a host saves its summary.
//!
//! It is one gzip stream: the line [`FORMAT_LINE`], one JSON line, and then a code of [`DELAY_SCALE`] per sampled stage
//! and per group and publication: first all low bytes, and then all high bytes.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::{fs, sync::LazyLock, time::Duration};

use anyhow::{Context, Result};
use flate2::{Compression, read::GzDecoder, write::GzEncoder};
use nuhaven_client::types::Status;
use serde::{Deserialize, Serialize};

use crate::report::{CounterMap, Group, HostTimes, NODE_STAGE_COUNT, Summary};
use crate::scenario::ScenarioArguments;

const FORMAT_LINE: &[u8; 26] = b"nuhaven-harness summary 4\n";

/// Totality and the goodput by second depend on the difference of two delays, however long an update has waited at its sender.
const MAX_DELAY_STEP_MS: f32 = 250.0;
const NEVER_CODE: usize = u16::MAX as usize;

/// The delay in milliseconds of each code: none, steps of 3% from 16 ms, steps of [`MAX_DELAY_STEP_MS`] to 4 hours, and never.
static DELAY_SCALE: LazyLock<Vec<f32>> = LazyLock::new(|| {
    let delays = std::iter::successors(Some(16.0), |delay: &f32| Some(delay + (delay * 0.03).min(MAX_DELAY_STEP_MS)));
    [0.0].into_iter().chain(delays).take(NEVER_CODE).chain([f32::INFINITY]).collect()
});

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct HostSummary {
    pub arguments: ScenarioArguments,
    pub start_at: Option<Duration>,
    pub mtu: usize,
    pub full_quorums: bool,
    pub node_binary: Option<PathBuf>,
    pub host_count: usize,
    pub host_index: usize,
    pub summary: Summary,
    pub times: HostTimes,
    pub diagnostics: Diagnostics,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Diagnostics {
    /// Why the run ended early.
    pub error: Option<String>,
    pub cpu_model: String,
    pub core_count: usize,
    /// Honest nodes that were not ready when the schedule started.
    pub unready_nodes: Vec<usize>,
    /// Node and host counters for each sampling interval.
    pub intervals: Vec<CounterMap>,
    /// The status of each running honest node after the drain phase.
    pub node_states: Vec<Status>,
    pub log_tails: BTreeMap<usize, String>,
}

impl Diagnostics {
    pub fn sum_counter(&self, name: &str) -> u64 {
        self.intervals.iter().map(|interval| interval.get(name)).sum()
    }

    /// Returns the busy share of all the host's cores, stolen time included.
    pub fn compute_cpu_percent(&self) -> u64 {
        self.compute_time_percent(&["user", "system", "steal"])
    }

    /// Returns the share of the host's cores that its hypervisor gave to others.
    pub fn compute_steal_percent(&self) -> u64 {
        self.compute_time_percent(&["steal"])
    }

    pub fn count_udp_drops(&self) -> u64 {
        self.sum_counter("udp_drops")
    }

    fn compute_time_percent(&self, kinds: &[&str]) -> u64 {
        let sum_times =
            |kinds: &[&str]| kinds.iter().map(|kind| self.sum_counter(&format!("host_{kind}_micros"))).sum::<u64>();
        (100 * sum_times(kinds)).checked_div(sum_times(&["user", "system", "steal", "idle", "iowait"])).unwrap_or(0)
    }
}

impl HostSummary {
    /// Joins sampling intervals, and then uses a coarser scale, if the summaries of all hosts would otherwise exceed `max_total_mib`.
    pub fn write_file(&self, path: &Path, max_total_mib: u16) -> Result<()> {
        let mut content = Vec::new();
        for (interval_count, code_step) in [(1, 1), (3, 1), (10, 1), (30, 2), (30, 4), (30, 8)] {
            content = self.join_intervals(interval_count).encode(code_step)?;
            if content.len() <= (usize::from(max_total_mib) << 20) / self.host_count {
                break;
            }
        }
        fs::write(path, content).with_context(|| format!("cannot write --summary {path:?}"))
    }

    /// Returns `None` if the file is not a summary.
    pub fn read_file(path: &Path) -> Result<Option<Self>> {
        let mut reader = BufReader::new(GzDecoder::new(fs::File::open(path)?));
        let mut format_line = [0; FORMAT_LINE.len()];
        if reader.read_exact(&mut format_line).is_err() || format_line != *FORMAT_LINE {
            return Ok(None);
        }
        let (mut json, mut bytes) = (String::new(), Vec::new());
        reader.read_line(&mut json)?;
        reader.read_to_end(&mut bytes)?;
        let (low_bytes, high_bytes) = bytes.split_at(bytes.len() / 2);
        let codes =
            Vec::from_iter(low_bytes.iter().zip(high_bytes).map(|(low, high)| u16::from_le_bytes([*low, *high])));
        let mut result: Self = serde_json::from_str(&json)?;
        let stage_count = result.times.updates.len() * result.times.nodes.len() * NODE_STAGE_COUNT;
        let (stage_codes, codes) = codes.split_at_checked(stage_count).context("the stage times are incomplete")?;
        let decode_delays = |codes: &[u16]| codes.iter().map(|code| DELAY_SCALE[usize::from(*code)]).collect();
        result.times.stage_ms = decode_delays(stage_codes);
        let publication_count = codes.len() / result.summary.delays.len();
        for (delays, codes) in result.summary.delays.iter_mut().zip(codes.chunks(publication_count.max(1))) {
            *delays = decode_delays(codes);
        }
        Ok(Some(result))
    }

    pub fn format_line(&self) -> String {
        let diagnostics = &self.diagnostics;
        let (cpu_percent, drop_count) = (diagnostics.compute_cpu_percent(), diagnostics.count_udp_drops());
        let unready_count = diagnostics.unready_nodes.len();
        format!("host {}: {unready_count} unready, {drop_count} UDP drops, {cpu_percent}% busy", self.host_index)
    }

    /// Joins each `interval_count` sampling intervals.
    fn join_intervals(&self, interval_count: usize) -> Self {
        let sum_intervals = |intervals: &[CounterMap]| {
            let mut sum = CounterMap::default();
            intervals.iter().for_each(|interval| sum.merge(interval));
            sum.0.extend(intervals.last().map(|last| ("at_ms".to_owned(), last.get("at_ms"))));
            sum
        };
        let mut result = self.clone();
        result.diagnostics.intervals = self.diagnostics.intervals.chunks(interval_count).map(sum_intervals).collect();
        result
    }

    /// Uses every `code_step`-th code. Rounding never lowers a latency.
    fn encode(&self, code_step: usize) -> Result<Vec<u8>> {
        let mut encoder = GzEncoder::new(Vec::new(), Compression::default());
        encoder.write_all(&[FORMAT_LINE, &serde_json::to_vec(self)?[..], b"\n"].concat())?;
        let groups = self.summary.delays.iter().enumerate().map(|(group, delays)| (Some(group), delays));
        let parts = [(None, &self.times.stage_ms)].into_iter().chain(groups).map(|(group, delays)| {
            let encode_delay = |delay: &f32| match DELAY_SCALE.partition_point(|bound| bound < delay) {
                code @ (0 | NEVER_CODE) => code,
                code if group == Some(Group::LinkWait as usize) => code - 1,
                code => code.next_multiple_of(code_step).min(NEVER_CODE),
            };
            Vec::from_iter(delays.iter().map(encode_delay))
        });
        let parts = Vec::from_iter(parts);
        for shift in [0, 8] {
            for codes in &parts {
                // Each part gets its own Huffman codes.
                encoder.flush()?;
                encoder.write_all(&Vec::from_iter(codes.iter().map(|code| (code >> shift) as u8)))?;
            }
        }
        Ok(encoder.finish()?)
    }
}

#[cfg(test)]
mod tests {
    use rand::RngExt;

    use super::*;

    #[test]
    fn full_size_summary_fits_and_rounds_latencies_up() {
        let mut rng = crate::scenario::create_rng(1, "delays");
        let mut summary = Summary { delays: std::array::from_fn(|_| vec![0.0; 180_000]), ..Summary::default() };
        summary.delays[Group::Reachable as usize].fill_with(|| rng.random_range(300.0..3000.0));
        summary.delays[Group::Reachable as usize][7] = f32::INFINITY;
        summary.delays[Group::Reachable as usize][8] = 35_200.0;
        summary.delays[Group::LinkWait as usize][7] = 500.0;
        let original = HostSummary {
            arguments: ScenarioArguments::default(),
            start_at: None,
            mtu: 1500,
            full_quorums: false,
            node_binary: None,
            host_count: 250,
            host_index: 0,
            summary,
            times: HostTimes::default(),
            diagnostics: Diagnostics::default(),
        };
        let file = tempfile::NamedTempFile::new().unwrap();
        original.write_file(file.path(), 48).unwrap();
        assert!(file.path().metadata().unwrap().len() < 170_000);

        let decoded = HostSummary::read_file(file.path()).unwrap().unwrap().summary;
        for (exact, rounded) in original.summary.delays[0].iter().zip(&decoded.delays[0]) {
            assert!((*exact..=(exact * 1.031).min(exact + 250.0)).contains(rounded), "{exact} became {rounded}");
        }
        assert_eq!(decoded.delays[0].len(), 180_000);
        assert!((485.0..=500.0).contains(&decoded.get_delay(Group::LinkWait, 7)));
    }
}
