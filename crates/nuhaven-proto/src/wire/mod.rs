//! Packets between members. The transport handshake binds the wire format version.
//!
//! [`Class::Vote`](crate::types::Class::Vote) carries a [`VoteFrame`] and
//! [`Class::Control`](crate::types::Class::Control) a [`Packet`], both in the `postcard` encoding. The other classes
//! carry one encoded message.

mod frame;
mod parallel_hash;

use bytes::Bytes;
pub use frame::*;
pub use parallel_hash::hash_groups;
use serde::{Deserialize, Serialize};

use crate::roster::RosterPacket;
use crate::types::{MemberId, MessageId, MessageRef, Slot, Votes};

pub const MAX_PULL_TARGETS: usize = 64;
pub const MAX_QUERY_SLOTS: usize = 1024;
pub const MAX_EXPLICIT_VOTES: usize = 1024;
pub const MAX_UNLISTED_CHAINS: usize = 3072;
pub const MAX_FLOORS: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Packet {
    Probe(Probe),
    ProbeReply(ProbeReply),
    /// Asks for lost vote frames again.
    FrameRequest {
        first_number: u64,
        count: u8,
    },
    /// Asks a voter for the explicit ids of one group.
    EntryRequest {
        first_entry: u64,
        count: u8,
    },
    EntryReply {
        stream: Nonce,
        first_entry: u64,
        entries: Vec<MessageRef>,
    },
    VoteQuery(VoteQuery),
    VoteReply(VoteReply),
    FrontierQuery(FrontierQuery),
    FrontierReply(FrontierReply),
    /// Answered with messages in the pull class or with `Headers`, and with `Unavailable` for the remainder.
    Pull {
        targets: Vec<Target>,
        is_header_only: bool,
    },
    Headers(Vec<Bytes>),
    /// The peer is busy or does not hold these messages.
    Unavailable(Vec<Target>),
    /// Asks to become or remain the receiver's child.
    Attach {
        stripe: u8,
    },
    /// Also sent unasked to dismiss a child.
    AttachReply {
        stripe: u8,
        is_accepted: bool,
    },
    Detach {
        stripe: u8,
    },
    /// Two signed headers for one slot.
    Evidence(Bytes, Bytes),
    /// Asks for evidence other than that for the listed senders and roster versions.
    EvidenceRequest {
        known: Vec<(MemberId, u16)>,
    },
    Roster(RosterPacket),
}

impl Packet {
    pub fn encode(&self) -> Bytes {
        encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok().filter(Self::is_within_limits)
    }

    fn is_within_limits(&self) -> bool {
        match self {
            Self::EntryReply { entries, .. } => entries.len() <= GROUP_SIZE,
            Self::VoteQuery(query) => query.slots.len() <= MAX_QUERY_SLOTS,
            Self::VoteReply(reply) => reply.explicit.len() <= MAX_EXPLICIT_VOTES,
            Self::FrontierReply(reply) => {
                reply.unlisted.len() <= MAX_UNLISTED_CHAINS && reply.floors.len() <= MAX_FLOORS
            }
            Self::Pull { targets, .. } | Self::Unavailable(targets) => targets.len() <= MAX_PULL_TARGETS,
            Self::Headers(headers) => headers.len() <= MAX_PULL_TARGETS,
            _ => true,
        }
    }
}

/// A random value: a hash salt, a request id or a stream id.
pub type Nonce = [u8; 8];

/// A liveness check that also starts, renews or ends a vote subscription.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    pub roster_version: u16,
    pub is_subscribed: bool,
    /// Asks for [`ProbeReply::latest_header`].
    pub is_recovering: bool,
    /// Asks for [`ProbeReply::frontier_digest`].
    pub salt: Option<Nonce>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeReply {
    pub roster_version: u16,
    /// The probe's salt, and the hash of the responder's frontier under it.
    pub frontier_digest: Option<(Nonce, u64)>,
    pub evidence_digest: u64,
    /// The highest header signed by the prober that the responder holds.
    pub latest_header: Option<Bytes>,
}

/// Asks for a snapshot of the receiver's votes and delivery reports, and subscribes to its later votes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteQuery {
    pub salt: Nonce,
    pub slots: Vec<Slot>,
    /// Asks for all votes in [`VoteReply::explicit`].
    pub is_explicit: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteReply {
    pub salt: Nonce,
    /// One element per queried slot; empty for an explicit query. One further element marks a partial reply, in which
    /// a slot without votes may not have been looked up.
    pub votes: Vec<Votes>,
    /// For each [`GROUP_SIZE`] slots, the hash of the ids of those with votes.
    pub hashes: Vec<GroupHash>,
    /// Also holds the slots in which the responder voted for several versions.
    pub explicit: Vec<(MessageRef, Votes)>,
}

/// Asks what the receiver has delivered beyond the requester's frontier.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrontierQuery {
    pub salt: Nonce,
    /// For each sender in ascending order: its highest delivered slot, and a hash of its older incarnations.
    pub latest: Vec<(Slot, u32)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrontierReply {
    pub salt: Nonce,
    /// For each element of `latest`, how many more messages of that incarnation the responder has delivered.
    pub leads: Vec<u32>,
    /// The last delivered slot of other incarnations in which the requester may be behind.
    pub unlisted: Vec<Slot>,
    /// The last pruned slot of incarnations in which the requester lacks it, with the id if it ends the incarnation.
    pub floors: Vec<(Slot, Option<MessageId>)>,
    /// True if incarnations that the requester lacks did not fit into `unlisted`.
    pub is_truncated: bool,
}

/// A message to pull, named as precisely as the requester can.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Target {
    Exact(MessageRef),
    Name(Name),
    Slot(Slot),
}

fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("packets contain only serializable types").into()
}
