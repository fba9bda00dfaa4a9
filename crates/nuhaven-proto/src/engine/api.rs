//! The types through which a driver configures, runs and observes the engine.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::Serialize;

use super::Engine;
pub use crate::config::Settings;
use crate::message::{Header, MessageError};
use crate::roster::{Roster, RosterFork};
pub use crate::storage::FailureCause;
pub use crate::sync::Mode;
use crate::types::{Class, KeyHash, MemberId, MessageId, MessageRef, Now, SendQueues, Transmit};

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
    /// The delivery record of this message is durable. Events are in log order.
    Delivered(Header),
    /// A pending message of this node can no longer be echoed or is a duplicate, and `new` carries its idempotency key.
    Replaced { old: MessageId, new: Published },
    /// This node has stopped sending a pending message.
    Failed(FailedUpdate),
    /// The current roster changed. The transport must open sessions with its active members only.
    RosterChanged(Arc<Roster>),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StartError {
    #[error("no member of roster version {0} has this node's public key; install a roster that lists it")]
    NotAMember(u16),
    #[error("roster_file is on another branch than the log ({0}); to use that branch, empty the data directory")]
    OtherBranch(crate::roster::RosterError),
}

/// An accepted publish request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Published {
    pub reference: MessageRef,
    /// Nothing may be confirmed to the client until `Engine::durable_batch` reaches this number.
    pub batch: u64,
    pub state: PublishState,
}

/// A signed update that this node never sends or signs again on its own.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FailedUpdate {
    pub reference: MessageRef,
    pub key_hash: KeyHash,
    /// `None` if the message was unreadable at start-up.
    pub header: Option<Header>,
    pub cause: FailureCause,
    /// The failure must not be reported until `Engine::durable_batch` reaches this number.
    pub batch: u64,
}

/// What a client may be told about a message of this node. Every message is saved at its [`Event::Delivered`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PublishState {
    Pending,
    /// Undelivered and supplied by a peer. It may have been confirmed as saved before a disk loss, so a client gets
    /// [`PublishError::Recovering`] instead of "pending".
    Restored,
    Saved,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PublishError {
    #[error(transparent)]
    Invalid(#[from] MessageError),
    #[error("the node is recovering and signs nothing until it has caught up")]
    Recovering,
    #[error("this member is revoked, or its key is replaced, in roster version {0}")]
    Revoked(u16),
    #[error("this member's key has signed two messages for one slot; the authorities must rotate the key")]
    Equivocated,
    #[error("link {0} is not delivered at this node")]
    UnknownLink(MessageId),
    #[error("the idempotency key belongs to message {0}, which has other content")]
    KeyReused(MessageId),
    #[error(
        "the idempotency key has expired, but by the timestamps the members would take this update for a copy of \
         message {0}; use another key"
    )]
    KeyRemembered(MessageId),
    #[error("the idempotency key belongs to message {0}, which is damaged on disk, so its content cannot be compared")]
    Damaged(MessageId),
    #[error("{0}")]
    Unreadable(String),
    #[error(
        "the idempotency key belongs to message {id}, which this node has fetched from its peers, and link \
         {unknown_link} is unknown, so the node cannot tell whether that message is this update; compare them, or cite \
         the outbox_id or the delivered id"
    )]
    UnverifiableRetry { id: MessageId, unknown_link: MessageId },
    #[error(
        "this member has used a whole day of its quota of {messages_per_second} messages/s and {bytes_per_second} bytes/s"
    )]
    QuotaExceeded { messages_per_second: u32, bytes_per_second: u64, retry_after: Duration },
    #[error(
        "the outbox holds {message_count} messages and {byte_count} bytes; its limits are {max_messages} and {max_bytes}"
    )]
    OutboxFull { message_count: usize, byte_count: usize, max_messages: usize, max_bytes: usize },
    #[error("the node is overloaded and its send window is full, so its outbox grows only at the default quota")]
    Overloaded,
    #[error(
        "the idempotency keys of this node's updates fill their share of retention.max_size_mib; raise it, lower \
         retention.max_age_hours, or wait until keys expire"
    )]
    KeysFull,
}

/// The updates from `first_number` were queued after the processes of all incarnations up to `last_incarnation` had ended.
/// No message of those can therefore make them outdated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct QueueHorizon {
    pub first_number: u64,
    pub last_incarnation: crate::types::Seq,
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
    /// How long this node has been recovering, cut off or behind its sample; zero if it is up to date.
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
    CannotSign(PublishError),
    #[error("undelivered messages of this member's key fill its echo window; the authorities must rotate the key")]
    WindowExhausted,
    #[error(
        "message {0}, the oldest in the outbox, does not advance although a quorum votes; later updates wait behind it"
    )]
    OutboxStalled(MessageId),
    #[error("{0} updates have failed; read their errors in the outbox, and publish them again or delete them")]
    FailedUpdates(usize),
}

impl Problem {
    pub fn kind(&self) -> &'static str {
        match self {
            Self::NoQuorum { .. } => "no_quorum",
            Self::RosterFork(_) => "roster_fork",
            Self::CannotSign(PublishError::Equivocated) => "equivocated",
            Self::CannotSign(PublishError::KeysFull) => "keys_full",
            Self::CannotSign(_) => "revoked",
            Self::WindowExhausted => "window_exhausted",
            Self::OutboxStalled(_) => "outbox_stalled",
            Self::FailedUpdates(_) => "failed_updates",
        }
    }
}

/// Totals since the process started.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Counters {
    pub published_messages: u64,
    pub delivered_messages: u64,
    pub delivered_payload_bytes: u64,
    pub pushed_messages: u64,
    pub pulled_messages: u64,
    pub duplicate_messages: u64,
    pub refused_messages: u64,
    pub repaired_messages: u64,
    pub skipped_messages: u64,
    pub rerouted_messages: u64,
    pub invalid_signatures: u64,
    pub malformed_packets: u64,
    pub refused_requests: u64,
    pub background_reads: u64,
    pub skipped_pushes: u64,
    pub pull_requests: u64,
    pub pull_timeouts: u64,
    pub expired_pulls: u64,
    pub parent_changes: u64,
    pub vote_frames: u64,
    pub frame_requests: u64,
    pub vote_queries: u64,
    pub probes: u64,
    pub following_starts: u64,
}

#[derive(Clone, Debug)]
pub struct PeerStatus {
    pub member: MemberId,
    pub is_in_sample: bool,
    pub is_subscriber: bool,
    pub is_parent: bool,
    pub is_child: bool,
    pub is_responsive: bool,
    /// Time since the last packet from this peer.
    pub idle_time: Option<Duration>,
    pub round_trip_time: Option<Duration>,
}
