//! The JSON documents of the HTTP API.

use std::{ops::RangeInclusive, time::Duration};

pub use nuhaven_proto::message::{BoundingBox, Circle, PayloadEncoding, Priority};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use crate::attributes::UpdateAttributes;
pub use crate::batch_lines::{BatchUpdate, MAX_BATCH_LINE_COUNT, MAX_BATCH_SIZE};
pub use crate::checkpoint::{AncestorsMark, Checkpoint, LastSeen};

/// `seq >> SEQ_INDEX_BITS` identifies a sender's incarnation.
pub const SEQ_INDEX_BITS: u32 = 18;

/// The highest `timeout_ms` of a publish request.
pub const MAX_PUBLISH_TIMEOUT_MS: u64 = 3_600_000;

/// The slowest upload of a request body for which nodes and clients wait: 32 kbit/s.
pub const MAX_UPLOAD_TIME_PER_BYTE: Duration = Duration::from_micros(250);

/// Response header of the delivery stream: the cursor after which the stream starts.
pub const CURSOR_HEADER: &str = "nuhaven-cursor";

/// Response header of a delivery stream without `follow`: the cursor up to which it reads, unless `limit` ends it.
pub const END_CURSOR_HEADER: &str = "nuhaven-end-cursor";
/// In a request for a stream, asks for an empty line at its end. In the response, announces that line.
pub const END_LINE_HEADER: &str = "nuhaven-end-line";
/// Marks a provisional response whose entries of the current state may be absent or outdated.
pub const INCOMPLETE_HEADER: &str = "nuhaven-incomplete";
/// Has the same meaning in `Accept` and `Content-Type`, which even a proxy that drops unknown headers forwards.
pub const END_LINE_MEDIA_TYPE: &str = "application/x-ndjson; end-line=true";
/// How long a stream without `follow` waits for a repair, or for the messages of its checkpoint. It sends no heartbeats.
pub const BLOCKED_TIMEOUT: Duration = Duration::from_secs(30);

/// An RFC 9457 problem document.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// The reason phrase of `status`.
    pub title: String,
    pub status: u16,
    /// Stable identifier of the cause, such as `payload_too_large`.
    pub code: String,
    pub detail: String,
    /// Where to resume after a cursor or checkpoint error, at the cost of a gap or of repeats.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub oldest_cursor: Option<String>,
    /// The `Retry-After` header, before rounding up to seconds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
    /// Present on a 500 that a retry of the same request would get too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub permanent: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MessageState {
    /// Delivered at the sender and on its disk.
    Saved,
    /// Signed and on the sender's disk, and sent when the network allows.
    Pending,
    /// On the sender's disk, and signed when the node has recovered.
    Queued,
    /// The node cannot send it. `error` has the cause.
    Failed,
}

/// The response to a publish request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    /// The message id, or `outbox_id` until the update is signed.
    pub id: String,
    /// Names the update at this node only, and stays the same when the update is signed.
    #[serde(default)]
    pub outbox_id: String,
    pub sender: String,
    /// Absent (0 in Rust) until the update is signed.
    #[serde(default, with = "decimal", skip_serializing_if = "is_zero")]
    #[schema(value_type = String)]
    pub seq: u64,
    pub state: MessageState,
    /// Present in state `failed`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<Problem>,
    /// Present until the node knows what its member has published. `state` then describes only its disk, and the update may be saved already.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub provisional: bool,
    /// What `derive=true` could not do, such as link an alert that the node lacks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

/// The answer to one line of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum BatchAnswer {
    Accepted(Receipt),
    Refused { error: Problem },
}

/// The names of the active members, in the order of the roster, by their own statements about one message.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DeliveryReceipts {
    /// It is in the node's log, or was pruned from it.
    pub delivered: Vec<String>,
    /// The node has not delivered it yet, or a gap has skipped it.
    pub missing: Vec<String>,
    /// The node did not answer in time.
    pub unreachable: Vec<String>,
}

/// What a node knows about an update that it has removed from its outbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Deletion {
    NeverSent,
    /// The node does not send the update, but it may have done so earlier, for example before it lost its disk.
    OutcomeUnknown,
}

/// The updates of this node that are not saved, in the order in which it sends them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Outbox {
    /// Includes the entries that `limit` omits.
    pub count: usize,
    pub outbox: Vec<OutboxEntry>,
}

/// An update that was published at this node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OutboxEntry {
    #[serde(flatten)]
    pub receipt: Receipt,
    /// When the node accepted the update, RFC 3339.
    pub timestamp: String,
    pub links: Vec<String>,
    pub content_type: String,
    /// Payload size in bytes.
    pub size: usize,
    #[serde(flatten)]
    pub attributes: UpdateAttributes,
    /// Standard base64. Absent in a list.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payload: Option<String>,
}

/// A delivered message.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Delivery {
    /// Position in this node's log.
    pub cursor: String,
    pub id: String,
    pub sender: String,
    /// Increases per sender, and jumps when the sender restarts.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub seq: u64,
    /// Present if the sender has renumbered the update: the `seq` in its signed header, which is the same at every node.
    #[serde(default, with = "decimal::option", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub origin_seq: Option<u64>,
    /// The sender's previous update. Without `header`, this and `links` name the original instead of an alias.
    pub prev: Option<String>,
    /// The cited messages that this node delivered earlier.
    pub links: Vec<String>,
    pub sender_id: u16,
    /// The sender's clock, RFC 3339. Nothing verifies it.
    pub timestamp: String,
    /// This node's clock, RFC 3339.
    pub delivered_at: String,
    pub signature: String,
    pub content_type: String,
    /// Payload size in bytes.
    pub size: usize,
    #[serde(flatten)]
    pub attributes: UpdateAttributes,
    /// Set if the message was delivered after a newer message of its sender.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub late: bool,
    /// An earlier delivery with the same sender and idempotency key. A stream reports an identical copy as an alias.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub duplicate_of: Option<String>,
    /// Set if a release up to 0.6.0 signed the message, and this node lacked the history that may hold another copy of it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub possible_duplicate: bool,
    /// Set if a stream that follows the current state sends the record only because the entry that it replaces has matched.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub leaves_filter: bool,
    /// The cited ids that this node could not check. They are the sender's claim, and may name any message or none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unverified_links: Vec<String>,
    /// The canonical header in hex, whose BLAKE3 hash is `id`. A stream includes it with `header=true`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub header: Option<String>,
    /// Standard base64. Absent with `payload=false`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payload: Option<String>,
}

impl Delivery {
    /// The update's number in checkpoints, and in its sender's order.
    pub fn get_origin_seq(&self) -> u64 {
        self.origin_seq.unwrap_or(self.seq)
    }
}

/// A further id of an update that release 0.6.0 or an earlier one signed more than once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Alias {
    pub cursor: String,
    pub id: String,
    pub sender: String,
    pub sender_id: u16,
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub seq: u64,
    pub prev: Option<String>,
    /// The copy that precedes this one in the log, or that the checkpoint contains.
    pub duplicate_of: String,
    /// Present with `header=true`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signature: Option<String>,
    /// Present with `header=true`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub header: Option<String>,
}

/// Messages of one incarnation that this node will never deliver, because no reachable member served them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Gap {
    pub cursor: String,
    pub sender: String,
    pub sender_id: u16,
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub first_seq: u64,
    /// Inclusive.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub last_seq: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Heartbeat {
    pub state: NodeState,
    pub lag_ms: u64,
}

/// A heartbeat that also advances the client's cursor and checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    #[serde(flatten)]
    pub heartbeat: Heartbeat,
    /// Every matching record up to this cursor has been sent.
    pub cursor: String,
    /// Entries to add to the checkpoint.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub last_seen: Vec<LastSeen>,
    /// Changes that shrink the checkpoint. Only a request with `ancestors=true` gets them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ancestors: Vec<AncestorsMark>,
}

/// One line of the delivery stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(clippy::large_enum_variant, reason = "most values are deliveries, and a box would add an allocation to each")]
pub enum StreamLine {
    Heartbeat(Heartbeat),
    /// Only [`StreamLine::parse`] tells it from [`StreamLine::Heartbeat`].
    #[serde(rename = "heartbeat", skip_deserializing)]
    Progress(Progress),
    Gap(Gap),
    Alias(Alias),
    /// The last line of a stream that cannot continue.
    Error(Problem),
    #[serde(untagged)]
    Delivery(Delivery),
}

impl StreamLine {
    /// Returns the sender id and the `seq` values that a record has in checkpoints, or `None` for any other line.
    pub fn get_seq_range(&self) -> Option<(u16, RangeInclusive<u64>)> {
        match self {
            Self::Delivery(record) => Some((record.sender_id, record.get_origin_seq()..=record.get_origin_seq())),
            Self::Alias(alias) => Some((alias.sender_id, alias.seq..=alias.seq)),
            Self::Gap(gap) => Some((gap.sender_id, gap.first_seq..=gap.last_seq)),
            _ => None,
        }
    }

    pub fn parse(line: &[u8]) -> serde_json::Result<Self> {
        #[derive(Deserialize)]
        struct ProgressLine {
            heartbeat: Progress,
        }
        // Deserializing `Self` would buffer the fields of a delivery.
        serde_json::from_slice(line)
            .map(Self::Delivery)
            .or_else(|_| serde_json::from_slice(line).map(|ProgressLine { heartbeat }| Self::Progress(heartbeat)))
            .or_else(|_| serde_json::from_slice(line))
    }
}

/// The current end of a node's delivery log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LogEnd {
    pub cursor: String,
    /// Contains exactly the messages up to `cursor`.
    pub checkpoint: Checkpoint,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Recovering,
    Ready,
    CutOff,
}

impl NodeState {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Recovering => "recovering",
            Self::Ready => "ready",
            Self::CutOff => "cut_off",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    Read,
    Publish,
    Admin,
}

/// What the token of a request permits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TokenScopes {
    pub scopes: Vec<Scope>,
}

/// The node's part in the protocol.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeMode {
    /// It neither votes nor signs until it has caught up after a start.
    Recovering,
    #[default]
    Voting,
    /// It is behind, and decides from the delivery reports of other members.
    Following,
    /// Its role is `observer`: it never votes, and decides from the delivery reports of voters.
    Observing,
    Disconnected,
}

impl NodeMode {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Recovering => "recovering",
            Self::Voting => "voting",
            Self::Following => "following",
            Self::Observing => "observing",
            Self::Disconnected => "disconnected",
        }
    }
}

/// A reason why the node is not ready or not delivering.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeProblem {
    /// A stable identifier, such as `dns`, `address_family`, `packet_size`, `wire_version`, `roster_fork`, `revoked`,
    /// `no_quorum` or `window_exhausted`.
    pub kind: String,
    pub detail: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub name: String,
    pub member_id: u16,
    /// Federation id in hex.
    pub federation: String,
    /// Software version.
    pub version: String,
    pub state: NodeState,
    #[serde(default)]
    pub mode: NodeMode,
    #[serde(default)]
    pub problems: Vec<NodeProblem>,
    /// Whether flow control delays this node's pending messages.
    #[serde(default)]
    pub is_throttled: bool,
    /// How long the node has been recovering, cut off or behind its sample.
    pub lag_ms: u64,
    /// Messages that the sample has delivered and this node has not.
    pub backlog_messages: u64,
    pub uptime_seconds: u64,
    pub roster_version: u16,
    /// Members that are not revoked.
    pub member_count: usize,
    pub evidence_count: usize,
    pub sample: SampleStatus,
    pub buffers: Buffers,
    pub storage: StorageStatus,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SampleStatus {
    pub size: usize,
    pub responsive: usize,
    /// Responsive members that a new message needs.
    pub required: usize,
    /// Members that receive this node's votes.
    pub subscribers: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Buffers {
    /// This node's pending messages.
    pub outbox_messages: usize,
    pub outbox_bytes: usize,
    /// Message versions tracked in memory.
    pub tracked_messages: usize,
    pub cache_bytes: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StorageStatus {
    pub disk_bytes: u64,
    /// The cursor before the oldest retained record.
    pub oldest_cursor: String,
    pub end_cursor: String,
    /// Set after a failed write. The node then confirms nothing until it is restarted.
    pub error: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PeerList {
    pub peers: Vec<Peer>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Peer {
    pub name: String,
    pub member_id: u16,
    #[serde(default)]
    pub role: MemberRole,
    /// This node counts the peer's votes.
    pub in_sample: bool,
    /// The peer receives this node's votes or, as an observer, its delivery reports.
    pub subscriber: bool,
    /// The peer relays payloads to this node.
    pub parent: bool,
    /// This node relays payloads to the peer.
    pub child: bool,
    pub responsive: bool,
    /// Time since the peer's last packet.
    pub idle_ms: Option<u64>,
    pub round_trip_ms: Option<u64>,
    /// The software version that the peer has stated in its last handshake, such as `0.9.0`.
    pub release: Option<String>,
    /// The wire version of that session.
    pub wire_version: Option<u8>,
    /// The highest wire version that the peer supports.
    pub max_wire_version: Option<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EvidenceList {
    pub evidence: Vec<Evidence>,
}

/// Proof that a member signed two messages with one sequence number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Evidence {
    pub sender: String,
    pub sender_id: u16,
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub seq: u64,
    pub first: SignedHeader,
    pub second: SignedHeader,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SignedHeader {
    /// BLAKE3 hash of `header`, in hex.
    pub id: String,
    pub timestamp: String,
    /// Ed25519 signature of `id`, in hex.
    pub signature: String,
    /// The canonical header in hex.
    pub header: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Roster {
    pub federation: String,
    pub version: u16,
    /// The lowest wire version that every member must support, or 0 if the roster states none.
    #[serde(default)]
    pub min_wire_version: u8,
    pub thresholds: Thresholds,
    pub budget: Budget,
    pub members: Vec<Member>,
    /// In the response to `PUT`: the highest earlier version that the node lacks, and so cannot pass on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub missing_version: Option<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Thresholds {
    pub sample_size: u16,
    pub echo_threshold: u16,
    pub feedback_threshold: u16,
    pub ready_threshold: u16,
    pub commit_threshold: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Budget {
    pub messages_per_second: u32,
    pub bytes_per_second: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MemberRole {
    #[default]
    Voter,
    /// It publishes and receives, but is in no sample or quorum and relays nothing.
    Observer,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Member {
    pub member_id: u16,
    pub name: String,
    #[serde(default)]
    pub role: MemberRole,
    /// Ed25519 public key in hex.
    pub signing_key: String,
    pub addresses: Vec<String>,
    pub quota: Quota,
    /// Absent if the roster states none. `GET /v1/senders` has the rate of every member.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reserved_bytes_per_second: Option<u64>,
    pub revoked: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SenderList {
    pub budget_bytes_per_second: u64,
    /// The active members, in descending order of `bytes_per_second`.
    pub senders: Vec<Sender>,
}

/// The traffic of a member that has reached the node, as moving averages with a time constant of 10 s.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Sender {
    pub member_id: u16,
    pub name: String,
    pub messages_per_second: f64,
    /// Encoded bytes. A small message counts as the budget's bytes per message.
    pub bytes_per_second: u64,
    /// The rate that the roster states, or else the member's part of the rest of the budget.
    pub reserved_bytes_per_second: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Quota {
    pub messages_per_second: u32,
    pub bytes_per_second: u64,
    pub burst_messages: u32,
    /// A field of the signed roster that nodes do not use.
    pub burst_bytes: u64,
}

fn is_zero(value: &u64) -> bool {
    *value == 0
}

/// A `u64` as a decimal string, because it exceeds JavaScript's integers.
pub(crate) mod decimal {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

    pub fn serialize<S: Serializer>(value: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(value)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        let text = String::deserialize(deserializer)?;
        text.parse().map_err(|_| D::Error::custom(format!("seq {text:?} is not a 64-bit decimal number")))
    }

    #[derive(Serialize, Deserialize)]
    struct Decimal(#[serde(with = "self")] u64);

    pub mod option {
        use super::{Decimal, Deserialize, Deserializer, Serialize, Serializer};

        pub fn serialize<S: Serializer>(value: &Option<u64>, serializer: S) -> Result<S::Ok, S::Error> {
            value.map(Decimal).serialize(serializer)
        }

        pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
            Ok(Option::deserialize(deserializer)?.map(|Decimal(value)| value))
        }
    }

    pub mod list {
        use super::{Decimal, Deserialize, Deserializer, Serializer};

        pub fn serialize<S: Serializer>(values: &[u64], serializer: S) -> Result<S::Ok, S::Error> {
            serializer.collect_seq(values.iter().copied().map(Decimal))
        }

        pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u64>, D::Error> {
            Ok(Vec::deserialize(deserializer)?.into_iter().map(|Decimal(value)| value).collect())
        }
    }
}
