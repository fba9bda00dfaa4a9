//! The fence: Paxos, which a sender runs among all members before it signs in a new term.
//!
//! It makes the new term continue every update that an earlier process of the sender may have got delivered, and keeps
//! the other messages of earlier terms from being delivered. `docs/bounds.md` has the argument.
//!
//! | Module | Job |
//! |---|---|
//! | `proposer` | Sends this node's requests, and counts the replies |
//! | `acceptor` | The promises that this node has given |

mod acceptor;
mod proposer;
#[cfg(test)]
mod tests;

pub use acceptor::Acceptor;
pub use proposer::{Claim, FenceStep, PrepareCount, Proposer, Resolution};
use serde::{Deserialize, Serialize};

use crate::keys::{NodeKey, verify_signature};
use crate::message::Header;
use crate::types::{FederationId, MemberId, MessageRef};

/// Bounds [`FenceReply::slots`]: one echo, one delivered original, and one delivery for each later chain of carriers.
pub const MAX_REPLY_SLOTS: usize = 17;
/// A sender fences again before it opens more chains of carriers in one term, because a reply could not name them all.
pub const MAX_CARRIER_CHAINS: usize = MAX_REPLY_SLOTS - 2;

/// States that a term continues from `update` or a descendant. The order is the rank.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Proposal {
    pub term: u32,
    pub update: Option<MessageRef>,
}

impl From<&Header> for Proposal {
    fn from(header: &Header) -> Self {
        Self { term: header.slot().seq.term(), update: Some(header.origin()) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FenceRequest {
    pub term: u32,
    /// Tells two processes apart that have chosen the same term. See [`Self::create_nonce`].
    pub nonce: u64,
    pub roster_version: u16,
    /// The wall-clock time of the `Prepare`.
    pub timestamp_micros: u64,
    /// `None` in a `Prepare`. In an `Accept`, the original from which the term continues.
    pub tip: Option<MessageRef>,
}

/// Voters of release 0.9.0 store and return only the existing fields. Its random nonces set all these bits by chance in one of
/// 65,536 fences, which can only refuse a retry.
const DELETION_NONCE_MASK: u64 = 0xffff;

impl FenceRequest {
    /// `follows_deletion` says that the sender has deleted an update from its outbox at some earlier time.
    pub fn create_nonce(random: u64, follows_deletion: bool) -> u64 {
        if follows_deletion { random | DELETION_NONCE_MASK } else { random & !1 }
    }

    pub fn follows_deletion(&self) -> bool {
        self.nonce & DELETION_NONCE_MASK == DELETION_NONCE_MASK
    }

    pub fn sign(self, federation: FederationId, key: &NodeKey) -> SignedRequest {
        let signature = key.sign(&self.compute_digest(federation));
        SignedRequest {
            request: self,
            signature: [0, 32].map(|start| std::array::from_fn(|index| signature[start + index])),
        }
    }

    fn compute_digest(&self, federation: FederationId) -> [u8; 32] {
        let bytes = postcard::to_allocvec(&(federation, self)).expect("every length is known");
        blake3::derive_key("nuhaven 1 fence request", &bytes)
    }
}

/// A voter returns it to its sender as the proof of a promise or a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SignedRequest {
    pub request: FenceRequest,
    signature: [[u8; 32]; 2],
}

impl SignedRequest {
    pub fn is_valid(&self, federation: FederationId, sender: MemberId, signing_key: [u8; 32]) -> bool {
        let signature = self.signature.as_flattened().try_into().expect("two halves make one signature");
        self.request.tip.is_none_or(|tip| tip.slot.sender == sender)
            && verify_signature(signing_key, &self.request.compute_digest(federation), signature)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PromiseAge {
    pub term: u32,
    /// The time since the first request for `term`, on the responder's monotonic clock.
    pub age_millis: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FencePacket {
    Request(SignedRequest),
    Reply(FenceReply),
    /// The request that the voter has promised instead.
    Refusal(SignedRequest),
}

/// A promise, with what the voter knows of the sender's key. Each of the proposals has a signature of that key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FenceReply {
    /// That of the request.
    pub nonce: u64,
    /// The voter's current version.
    pub roster_version: u16,
    /// The last `Accept` that the voter has acknowledged. It may be the request.
    pub accepted: Option<SignedRequest>,
    /// The last request that the voter has promised in a lower term.
    pub previous: Option<SignedRequest>,
    /// The highest slot that the voter has echoed, and its last deliveries in the highest term that it has delivered.
    pub slots: Vec<MessageRef>,
}
