//! The types through which a driver configures, runs and observes the engine.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::Serialize;

use super::Engine;
use crate::message::{Header, MessageError};
use crate::roster::Roster;
use crate::types::{Class, MemberId, MessageId, MessageRef, Now, Transmit};

/// The network side of a node. [`Engine`] implements it; the harness wraps an engine to alter its traffic.
///
/// A driver passes all available input (`handle_packet`, and `handle_durable` or `publish` on the engine), calls
/// `poll_output` once, and sleeps until the next input or `next_deadline`.
pub trait Protocol: Send {
    /// Handles a packet from the authenticated member `peer`. The engine may retain `bytes` of a message class for
    /// seconds, so they must not be a slice of a much larger allocation.
    fn handle_packet(&mut self, now: Now, peer: MemberId, class: Class, bytes: Bytes);

    /// Runs the work that is due and appends its results to `output`.
    fn poll_output(&mut self, now: Now, output: &mut Output);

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
    /// The current roster changed. The transport must open sessions with its active members only.
    RosterChanged(Arc<Roster>),
}

/// How a driver's thread has spent an interval. In the remaining time it waited for a CPU, or for a disk read.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuUsage {
    pub elapsed_time: Duration,
    pub running_time: Duration,
    /// Time in which it waited for input or for a deadline.
    pub idle_time: Duration,
}

#[derive(Clone, Debug)]
pub struct Settings {
    /// Minimum time between vote frames. `None` derives it from the subscriber count and `uplink_bytes_per_second`.
    pub vote_interval: Option<Duration>,
    /// Minimum time between signature batches, and between log commits for deliveries.
    pub batch_interval: Duration,
    pub uplink_bytes_per_second: u64,
    /// Whether this node accepts children in a relay tree.
    pub is_relay: bool,
    /// The byte limit of the log. Catch-up holds about a quarter of it in undelivered messages at most.
    pub retention_bytes: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            vote_interval: None,
            batch_interval: Duration::from_millis(20),
            uplink_bytes_per_second: 25_000_000,
            is_relay: true,
            retention_bytes: u64::MAX,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StartError {
    #[error("no member of roster version {0} has this node's public key; install a roster that lists it")]
    NotAMember(u16),
}

/// An accepted publish request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Published {
    pub reference: MessageRef,
    /// Nothing may be confirmed to the client until `Engine::durable_batch` reaches this number.
    pub batch: u64,
    pub state: PublishState,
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
    #[error("the quota of {messages_per_second} messages/s and {bytes_per_second} bytes/s is exhausted")]
    QuotaExceeded { messages_per_second: u32, bytes_per_second: u64, retry_after: Duration },
    #[error(
        "the outbox holds {message_count} messages and {byte_count} bytes; its limits are {max_messages} and {max_bytes}"
    )]
    OutboxFull { message_count: usize, byte_count: usize, max_messages: usize, max_bytes: usize },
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
    /// How much a shortage of CPU time lengthens the vote interval.
    pub cpu_delay: Duration,
    pub counters: Counters,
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
    pub throttled_messages: u64,
    pub evicted_messages: u64,
    pub repaired_messages: u64,
    pub skipped_messages: u64,
    pub invalid_signatures: u64,
    pub malformed_packets: u64,
    pub refused_requests: u64,
    pub background_reads: u64,
    pub refused_reads: u64,
    pub expired_pushes: u64,
    pub pull_requests: u64,
    pub pull_timeouts: u64,
    pub parent_changes: u64,
    pub vote_frames: u64,
    pub blocked_groups: u64,
    pub mismatched_groups: u64,
    pub vote_queries: u64,
    pub sync_rounds: u64,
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
