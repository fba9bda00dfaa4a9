//! One host's checked history and measurements, in a form that merges with those of other hosts.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::StageSample;
use crate::checker::Violations;
use crate::scenario::Scenario;

/// A summary has this many digests for honest senders, and then as many for Byzantine senders.
pub const DIGEST_BUCKET_COUNT: usize = 64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    /// The honest nodes that this summary covers.
    pub nodes: Vec<usize>,
    pub violations: Violations,
    pub exceeded_limits: Vec<u8>,
    /// For each [`Group`] and publication, the longest time since its scheduled time in milliseconds. Zero if the
    /// group has no sample, and infinite if a node never delivered it.
    #[serde(skip)]
    pub delays: [Vec<f32>; 4],
    /// Summary files omit them, because the time table shows the same in less space.
    #[serde(skip)]
    pub stage_samples: Vec<StageSample>,
    pub p99_ms_by_node: BTreeMap<usize, f64>,
    pub digests: Vec<Digest>,
    pub recoveries: Vec<Recovery>,
    /// The totality limit minus the smallest margin of any delivery to its deadline.
    pub max_totality_ms: f64,
    pub history_counters: CounterMap,
    pub measurements: Measurements,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Group {
    /// Deliveries at nodes with a terrestrial link and no outage.
    Reachable,
    /// Deliveries at nodes with a satellite link and no outage.
    Satellite,
    /// Deliveries at nodes in an outage or the 5 s after it. The time before the node's return is not counted.
    Returning,
    /// The sender's receipt of a reply's last link, if that is after the scheduled time.
    LinkWait,
}

/// Sums of hashes over the delivered messages of one bucket of senders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub message_count: u64,
    /// Messages that were due at every node when the observation ended.
    pub due_count: u64,
    pub slots: u64,
    pub versions: u64,
}

/// One node's catch-up after an outage that ended at `at_ms`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recovery {
    pub node: usize,
    pub at_ms: f64,
    pub recovery_ms: f64,
    pub limit_ms: f64,
    pub backlog_bytes: u64,
}

/// What a driver measured besides the history. Anything that it does not measure stays at its default.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measurements {
    /// One entry per honest node, covering the schedule.
    pub usage: Vec<NodeUsage>,
    /// Time from the first process start until all honest nodes were ready.
    pub startup_ms: Option<f64>,
    /// Sums over honest nodes.
    pub engine_counters: CounterMap,
    pub transport_counters: CounterMap,
    /// Sums over Byzantine nodes.
    pub attack_counters: CounterMap,
    pub timeline: Vec<ResourceSample>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeUsage {
    /// Length of the interval that the other fields cover.
    pub seconds: f64,
    pub delivered_messages: u64,
    pub delivered_payload_bytes: u64,
    pub received_bytes: u64,
    pub sent_bytes: u64,
    pub received_packets: u64,
    pub cpu_micros: Option<u64>,
    pub max_rss_bytes: Option<u64>,
}

/// The maxima over honest nodes at one time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ResourceSample {
    pub at_seconds: u64,
    pub max_rss_mb: u64,
    pub max_disk_mb: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CounterMap(pub BTreeMap<String, u64>);

impl CounterMap {
    pub fn add(&mut self, name: &str, count: u64) {
        *self.0.entry(name.to_owned()).or_default() += count;
    }

    /// Adds each unsigned integer field of a struct or map.
    pub fn add_fields(&mut self, counters: &impl Serialize) {
        if let Ok(Value::Object(fields)) = serde_json::to_value(counters) {
            for (name, value) in fields {
                value.as_u64().into_iter().for_each(|count| self.add(&name, count));
            }
        }
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, count)| self.add(name, *count));
    }

    /// Returns the increase of each counter since `earlier`.
    pub fn subtract(&self, earlier: &Self) -> Self {
        Self(self.0.iter().map(|(name, count)| (name.clone(), count.saturating_sub(earlier.get(name)))).collect())
    }

    /// Returns the sum of the counters of received vote bytes, in whichever order their names have these words.
    pub fn sum_vote_bytes(&self) -> u64 {
        let is_match = |name: &str| ["received", "vote", "bytes"].iter().all(|word| name.contains(word));
        self.0.iter().filter(|(name, _)| is_match(name)).map(|(_, count)| count).sum()
    }

    /// Returns the counters whose names start with `prefix`, without it.
    pub fn select_prefix(&self, prefix: &str) -> Self {
        Self(self.0.iter().filter_map(|(name, count)| Some((name.strip_prefix(prefix)?.to_owned(), *count))).collect())
    }

    pub fn get(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or_default()
    }
}

impl Summary {
    pub fn new(scenario: &Scenario) -> Self {
        Self { delays: std::array::from_fn(|_| vec![0.0; scenario.publications.len()]), ..Self::default() }
    }

    pub fn get_delay(&self, group: Group, publication: usize) -> f32 {
        self.delays[group as usize][publication]
    }

    /// Returns `delay` in milliseconds.
    pub(crate) fn record_delay(&mut self, group: Group, publication: usize, delay: Duration) -> f32 {
        let delay_ms = if delay == Duration::MAX { f32::INFINITY } else { delay.as_secs_f32() * 1e3 };
        let worst = &mut self.delays[group as usize][publication];
        *worst = worst.max(delay_ms).max(f32::MIN_POSITIVE);
        delay_ms
    }

    /// Makes `publication` count as unpublished unless it reached every node. The oracle has judged why it did not.
    pub(crate) fn record_abandonment(&mut self, publication: usize) {
        self.record_delay(Group::LinkWait, publication, Duration::MAX);
    }

    /// Adds everything but the digests.
    pub(super) fn merge(&mut self, other: Self) {
        self.nodes.extend(other.nodes);
        self.violations.merge(other.violations);
        self.exceeded_limits = other.exceeded_limits;
        for (worst, delay) in self.delays.iter_mut().flatten().zip(other.delays.iter().flatten()) {
            *worst = worst.max(*delay);
        }
        self.stage_samples.extend(other.stage_samples);
        self.p99_ms_by_node.extend(other.p99_ms_by_node);
        self.recoveries.extend(other.recoveries);
        self.max_totality_ms = self.max_totality_ms.max(other.max_totality_ms);
        self.history_counters.merge(&other.history_counters);
        let (total, other) = (&mut self.measurements, other.measurements);
        total.usage.extend(other.usage);
        total.startup_ms = total.startup_ms.into_iter().chain(other.startup_ms).reduce(f64::max);
        total.engine_counters.merge(&other.engine_counters);
        total.transport_counters.merge(&other.transport_counters);
        total.attack_counters.merge(&other.attack_counters);
        for sample in other.timeline {
            match total.timeline.binary_search_by_key(&sample.at_seconds, |sample| sample.at_seconds) {
                Ok(index) => {
                    let worst = &mut total.timeline[index];
                    worst.max_rss_mb = worst.max_rss_mb.max(sample.max_rss_mb);
                    worst.max_disk_mb = worst.max_disk_mb.max(sample.max_disk_mb);
                }
                Err(index) => total.timeline.insert(index, sample),
            }
        }
    }
}
