//! The types through which a driver configures, runs and observes the engine.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::Serialize;

use super::Engine;
pub use crate::config::Settings;
use crate::message::Header;
pub use crate::publisher::api::*;
pub use crate::receipts::{SurveyError, SurveyId, SurveyResult};
use crate::roster::{Roster, RosterFork, UpgradeRequired};
pub use crate::sync::{Freshness, Mode};
use crate::types::{Class, MemberId, MessageId, Now, SendQueues, Transmit};

/// The network side of a node. [`Engine`] implements it; the harness wraps an engine to alter its traffic.
///
/// A driver passes all available input (`handle_packet`, and `handle_durable` or `publish` on the engine), calls
/// `poll_output` once, and sleeps until the next input or `next_deadline`.
pub trait Protocol: Send {
    /// Handles a packet from the authenticated member `peer`. The engine may retain `bytes` of a message class for
    /// seconds, so they must not be a slice of a much larger allocation.
    fn handle_packet(&mut self, now: Now, peer: MemberId, class: Class, bytes: Bytes);

    /// Runs the work that is due and appends its results to `output`.
    fn poll_output(&mut self, now: Now, queues: &dyn SendQueues, output: &mut Output);

    /// The monotonic time at which `poll_output` is due without further input.
    fn next_deadline(&self) -> Duration;

    fn engine(&mut self) -> &mut Engine;
}

#[derive(Debug, Default)]
pub struct Output {
    pub transmits: Vec<Transmit>,
    pub events: Vec<Event>,
}

#[derive(Clone, Debug)]
pub enum Event {
    /// The record that this slot yields is durable. Events are in log order.
    Delivered(Header),
    /// An update in the outbox has a new state.
    UpdateChanged(UpdateStatus),
    /// The current roster changed. The transport must open sessions with its active members only.
    RosterChanged(Arc<Roster>),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StartError {
    #[error("no member of roster version {0} has this node's public key; install a roster that lists it")]
    NotAMember(u16),
    #[error("roster_file is on another branch than the log ({0}); to use that branch, empty the data directory")]
    OtherBranch(crate::roster::RosterError),
    #[error(transparent)]
    UpgradeRequired(#[from] UpgradeRequired),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeState {
    Recovering,
    Ready,
    CutOff,
}

#[derive(Clone, Debug)]
pub struct Status {
    pub state: NodeState,
    pub mode: Mode,
    pub problems: Vec<Problem>,
    /// This node's messages wait for its send window, because the network delivers them slowly.
    pub is_throttled: bool,
    /// The current state may lack entries that this node has yet to fetch.
    pub is_fetching_state: bool,
    /// The age of the last proof of being current, or zero while a ready node renews it on schedule.
    pub lag: Duration,
    /// Messages that the sample has delivered and this node has not.
    pub backlog_messages: u64,
    pub sample_size: usize,
    /// Sample members, this node included, that have not left a request unanswered.
    pub responsive_sample_size: usize,
    pub subscriber_count: usize,
    pub outbox_messages: usize,
    pub outbox_bytes: usize,
    /// Message versions tracked in memory.
    pub tracked_messages: usize,
    /// Message bytes held in memory.
    pub cache_bytes: usize,
    pub counters: Counters,
}

/// Why a node does not deliver or cannot publish.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Problem {
    #[error("{voting_count} of {sample_size} sample members answer and vote; a new message needs {required_count}")]
    NoQuorum { voting_count: usize, sample_size: usize, required_count: usize },
    #[error(
        "roster version {} has been signed with two contents, {} here and {} at other members; sign and apply the next version of the right one",
        .0.version, hex::encode(&.0.held_hash[..8]), hex::encode(&.0.other_hash[..8])
    )]
    RosterFork(RosterFork),
    #[error(transparent)]
    UpgradeRequired(UpgradeRequired),
    #[error(transparent)]
    CannotSign(PublishError),
    #[error("undelivered messages of this member's key fill its echo window; the authorities must rotate the key")]
    WindowExhausted,
    #[error(
        "message {0}, the oldest in the outbox, does not advance although a quorum votes; later updates wait behind it"
    )]
    OutboxStalled(MessageId),
    #[error("{0} updates have failed; read their errors in the outbox, and publish them again or delete them")]
    FailedUpdates(usize),
    #[error(
        "{0} messages of the log are damaged, and reads wait at them until a member serves them, or every voter has answered that it lacks them"
    )]
    DamagedMessages(usize),
}

impl Problem {
    /// A subscriber concludes from it why the stream of a healthy node waits.
    pub const DAMAGED_MESSAGES_KIND: &str = "damaged_messages";

    pub fn kind(&self) -> &'static str {
        match self {
            Self::NoQuorum { .. } => "no_quorum",
            Self::RosterFork(_) => "roster_fork",
            Self::UpgradeRequired(_) => "upgrade_required",
            Self::CannotSign(PublishError::Equivocated) => "equivocated",
            Self::CannotSign(PublishError::Fenced) => "fenced",
            Self::CannotSign(_) => "revoked",
            Self::WindowExhausted => "window_exhausted",
            Self::OutboxStalled(_) => "outbox_stalled",
            Self::FailedUpdates(_) => "failed_updates",
            Self::DamagedMessages(_) => Self::DAMAGED_MESSAGES_KIND,
        }
    }
}

/// Totals since the process started.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Counters {
    pub published_messages: u64,
    pub carried_messages: u64,
    pub delivered_messages: u64,
    pub delivered_payload_bytes: u64,
    pub pushed_messages: u64,
    pub pulled_messages: u64,
    pub duplicate_messages: u64,
    pub refused_messages: u64,
    pub repaired_messages: u64,
    pub skipped_messages: u64,
    pub resent_messages: u64,
    pub invalid_signatures: u64,
    pub malformed_packets: u64,
    pub unknown_packets: u64,
    pub refused_requests: u64,
    pub background_reads: u64,
    pub skipped_pushes: u64,
    pub pull_requests: u64,
    pub pull_timeouts: u64,
    pub expired_pulls: u64,
    pub decoded_units: u64,
    pub corrupt_units: u64,
    pub regenerated_shards: u64,
    pub requested_shards: u64,
    pub vote_frames: u64,
    pub frame_requests: u64,
    pub vote_queries: u64,
    pub stability_queries: u64,
    pub fence_requests: u64,
    pub probes: u64,
    pub following_starts: u64,
}

#[derive(Clone, Debug)]
pub struct PeerStatus {
    pub member: MemberId,
    pub is_in_sample: bool,
    pub is_subscriber: bool,
    /// Whether this node gets shards from it, and whether it gets them from this node.
    pub is_source: bool,
    pub is_recipient: bool,
    pub is_responsive: bool,
    /// Time since the last packet from this peer.
    pub idle_time: Option<Duration>,
    pub round_trip_time: Option<Duration>,
}

impl PeerStatus {
    /// Returns whether this node exchanges votes or shards with the member.
    pub fn has_role(&self) -> bool {
        self.is_in_sample || self.is_subscriber || self.is_source || self.is_recipient
    }
}
