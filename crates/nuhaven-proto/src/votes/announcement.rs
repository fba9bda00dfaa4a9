//! The votes in one chain: those that this node announces, and how far others have come.

use crate::types::{MessageRef, Slot, Votes};

/// Votes that all lie on the branch that ends at `tip`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Branch {
    pub tip: MessageRef,
    /// In the order of [`Votes::KINDS`].
    pub ends: [u32; 4],
}

/// The present state of one chain.
#[derive(Clone, Debug, Default)]
pub struct Announcement {
    pub chain: Slot,
    pub delivered: Option<Branch>,
    /// Extends every earlier branch of this chain, unless `restarts_stream` is set.
    pub branch: Option<Branch>,
    /// The part of `branch` up to its last ready vote, if subscribers lack the message that its tag would bind.
    pub ready_prefix: Option<Branch>,
    pub explicit: Vec<(MessageRef, Votes)>,
    /// This node no longer knows which branch it was on: a gap has replaced its votes, or it has forgotten a fork.
    pub restarts_stream: bool,
}

/// Each is one more than an index that an honest node has reached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ends {
    /// By any vote.
    pub voted: u32,
    pub committed: u32,
    pub delivered: u32,
}

impl Ends {
    pub fn from_delivered(end: u32) -> Self {
        Self { voted: end, committed: end, delivered: end }
    }

    pub fn max(self, other: Self) -> Self {
        Self {
            voted: self.voted.max(other.voted),
            committed: self.committed.max(other.committed),
            delivered: self.delivered.max(other.delivered),
        }
    }
}
