//! The requests and answers of this node's clients.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::current_state::StateSize;
use crate::message::{Attributes, Content, MessageError, OutboxId};
pub use crate::storage::FailureCause;
use crate::types::{KeyHash, MessageId, MessageRef};

/// An update that a client wants to publish.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PublishRequest {
    pub key_hash: KeyHash,
    /// The hash of the idempotency key without a token. An update that has it answers the retries of every token.
    pub bare_key_hash: Option<KeyHash>,
    pub links: Vec<Link>,
    pub content_type: String,
    pub attributes: Attributes,
    pub payload: Bytes,
    /// When the client first sent this request, if it is a retry.
    pub first_attempt_micros: Option<u64>,
    /// Whether a recovering node accepts the update, although it cannot check its key and links yet.
    pub may_queue: bool,
    /// If the node has derived `links` and `attributes` from its history, a hash of those that the client stated. The
    /// request digest covers it instead, so a retry matches whatever the node would derive by then.
    pub stated_hash: Option<[u8; 32]>,
    /// The update is not signed before `Engine::settle_attributes`. It needs a `stated_hash`, so that its id stays.
    pub has_tentative_attributes: bool,
}

impl From<Content> for PublishRequest {
    fn from(Content { links, content_type, key_hash, payload, attributes, .. }: Content) -> Self {
        let links = links.into_iter().map(|update| Link { id: update.id, update: Some(update) }).collect();
        Self { key_hash, links, content_type, attributes, payload, ..Self::default() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    /// A message id or an outbox id, as the client gave it.
    pub id: MessageId,
    /// The cited original. The engine looks it up if the caller has not.
    pub update: Option<MessageRef>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UpdateState {
    /// Accepted and not signed.
    Queued,
    /// Signed, so its id is final.
    Pending,
    /// Recorded in this node's log.
    Saved,
    Failed(FailureCause),
}

/// What a client may be told about an update of this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UpdateStatus {
    pub outbox_id: OutboxId,
    /// The original, once it is signed.
    pub reference: Option<MessageRef>,
    pub state: UpdateState,
    /// Another data directory of this member may have saved the update, and the node cannot tell yet.
    pub is_provisional: bool,
    /// Nothing may be reported until `Engine::durable_batch` reaches this number.
    pub batch: u64,
}

/// An update in the outbox.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutboxEntry {
    pub status: UpdateStatus,
    pub timestamp_micros: u64,
    /// The id of each cited original, or the id that the client gave while that is unknown.
    pub link_ids: Vec<MessageId>,
    pub content_type: String,
    pub attributes: Attributes,
    pub payload_size: usize,
}

/// An update from the `outbox` directory of a release up to 0.6.0.
#[derive(Clone, Debug)]
pub struct ImportedUpdate {
    pub request: PublishRequest,
    pub outbox_id: OutboxId,
    pub timestamp_micros: u64,
    pub failure: Option<FailureCause>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deletion {
    /// The update was never signed, and never will be.
    NeverSent,
    /// It may have been sent.
    OutcomeUnknown,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PublishError {
    #[error(transparent)]
    Invalid(#[from] MessageError),
    #[error("the node is recovering, and lacks its own history or a cited update")]
    Recovering,
    #[error("the node has not yet learned from a quorum which updates this member has published")]
    HistoryUnknown,
    #[error("this member is revoked, or its key is replaced, in roster version {0}")]
    Revoked(u16),
    #[error("this member's key has signed two messages for one slot; the authorities must rotate the key")]
    Equivocated,
    #[error("another process is publishing with this member's key; stop it and restart this node, or rotate the key")]
    Fenced,
    #[error("link {0} is not delivered at this node")]
    UnknownLink(MessageId),
    #[error("link {0} is not delivered at this node, which is cut off or behind; retry, or use another node")]
    LinkUnverified(MessageId),
    #[error("the idempotency key belongs to message {0}, which has other content")]
    KeyReused(MessageId),
    #[error(
        "the idempotency key is unknown, and this node recognizes only the keys of updates since Unix time \
         {horizon_micros} us, which is after first_attempt; publish with a new key if the update is still current"
    )]
    OutcomeUnknown { horizon_micros: u64 },
    #[error("the update with this idempotency key was deleted from the outbox, and is not sent again")]
    Deleted(Deletion),
    #[error("{0}")]
    Unreadable(String),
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
        "this member's current state has {} entries with {} payload bytes, and the update would exceed max_entry_count {} \
         or max_payload_bytes {}; cancel subjects, let updates expire, or have this member's reserved rate raised",
        size.entry_count, size.payload_bytes, limit.entry_count, limit.payload_bytes
    )]
    StateFull { size: StateSize, limit: StateSize },
    #[error("a link may name an entry of the current state that this node is still fetching")]
    StateIncomplete,
}
