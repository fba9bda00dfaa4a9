//! What one host measures for the time table.

use serde::{Deserialize, Serialize};

use super::Percentages;

pub const START_PHASE_NAMES: [&str; 4] =
    ["start: sessions with a quorum", "start: recovered", "start: ready", "start: fence"];
/// An update's path. All but the first are times at each node.
pub const STAGE_NAMES: [&str; 7] = ["signed", "payload held", "echo", "ready", "commit", "delivered", "client"];
pub const NODE_STAGE_COUNT: usize = STAGE_NAMES.len() - 1;
/// What an update waits for before each stage.
pub(super) const WAIT_NAMES: [&str; STAGE_NAMES.len()] = [
    "the signature",
    "the payload",
    "links and earlier updates",
    "a quorum of echoes",
    "a quorum of readies",
    "a quorum of commits",
    "the sync and the stream",
];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HostTimes {
    pub model: NetworkModel,
    /// When the clients stopped, since the start of the schedule.
    pub end_ms: f32,
    /// The honest nodes.
    pub nodes: Vec<NodeTimes>,
    /// Each sampled publication that one of `nodes` holds, and the time from its scheduled time to its signature.
    pub updates: Vec<(u32, u32)>,
    /// By update, node and stage, the time since the signature. It is infinite for a stage that was not reached.
    #[serde(skip)]
    pub stage_ms: Vec<f32>,
}

/// The inputs of [`super::Limit`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NetworkModel {
    /// Between sites whose indexes differ by 0, 1, and so on. There are as many equal sites as elements.
    pub round_trips_ms: Vec<u16>,
    /// The echo, ready and commit thresholds as fractions of the sample.
    pub quorum_fractions: [f32; 3],
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeTimes {
    pub node: usize,
    /// For each of [`START_PHASE_NAMES`], the time since the start of the process.
    pub start_ms: [Option<f32>; START_PHASE_NAMES.len()],
    /// From the end of the schedule until the client has all publications.
    pub drain_ms: Option<f32>,
    /// Datagrams sent and received during the schedule.
    pub packets_per_second: Option<f32>,
    pub percentages: Percentages,
}

/// A use of time during the schedule. Those of a host are relative to all of its cores, the others to one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Share {
    EngineUser,
    EngineKernel,
    EngineRunnable,
    EngineAsleep,
    OtherThreads,
    DiskCommit,
    UplinkBusy,
    UplinkBacklog,
    Following,
    HostNodes,
    HostHarness,
    HostOther,
    HostStolen,
    HostIdle,
}

impl Share {
    pub const ALL: [Self; 14] = [
        Self::EngineUser,
        Self::EngineKernel,
        Self::EngineRunnable,
        Self::EngineAsleep,
        Self::OtherThreads,
        Self::DiskCommit,
        Self::UplinkBusy,
        Self::UplinkBacklog,
        Self::Following,
        Self::HostNodes,
        Self::HostHarness,
        Self::HostOther,
        Self::HostStolen,
        Self::HostIdle,
    ];

    pub(super) fn name(self) -> &'static str {
        match self {
            Self::EngineUser => "engine thread: computing, user",
            Self::EngineKernel => "engine thread: computing, kernel",
            Self::EngineRunnable => "engine thread: waiting for a CPU",
            Self::EngineAsleep => "engine thread: waiting for input or the next batch",
            Self::OtherThreads => "other threads: computing",
            Self::DiskCommit => "disk: writing and syncing",
            Self::UplinkBusy => "uplink: sending at the pacing rate",
            Self::UplinkBacklog => "uplink: backlog over 50 ms",
            Self::Following => "following without voting",
            Self::HostNodes => "host: honest nodes",
            Self::HostHarness => "host: clients",
            Self::HostOther => "host: other processes and interrupts",
            Self::HostStolen => "host: stolen",
            Self::HostIdle => "host: idle",
        }
    }
}
