//! The votes in one chain that are not bound to an id yet. They are never counted; they show what to fetch.

use fixedbitset::FixedBitSet;
use smallvec::SmallVec;

use crate::sample::{Samples, Voter};
use crate::types::{MemberId, Slot, Votes};
use crate::votes::Ends;

/// A chain with more claims gets an index by voter.
const MAX_UNINDEXED_CLAIMS: usize = 12;
/// A shrunk list grows by this many claims. Doubling would let a few claims fill the pool, and so force an eviction.
const SHRUNK_GROWTH_STEP: usize = 4;

/// A voter may have a newer roster.
const MAX_UNKNOWN_SENDERS: usize = 64;
const MAX_READY_CLAIMS: usize = 512;
/// A voter may have commits in this many more inactive chains than the roster has members.
const EXTRA_COMMIT_CLAIMS: usize = 512;

/// The limit that a voter's claim in an inactive chain counts toward.
///
/// Hostile senders can make each honest voter echo thousands of chains that are never delivered. Those must displace
/// neither another sender's new chain nor a chain that is about to be delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClaimLimit {
    /// One chain per sender, with any vote.
    Sender,
    Ready,
    Commit,
}

/// What one voter has used of each [`ClaimLimit`].
#[derive(Default)]
pub struct ClaimUsage {
    senders: FixedBitSet,
    ready_count: usize,
    commit_count: usize,
    pub has_dropped_commit: bool,
}

impl ClaimUsage {
    pub fn try_charge(&mut self, member_count: usize, sender: MemberId, votes: Votes) -> Option<ClaimLimit> {
        let sender_count = member_count + MAX_UNKNOWN_SENDERS;
        self.senders.grow(sender_count);
        if sender.index() < sender_count && !self.senders.put(sender.index()) {
            return Some(ClaimLimit::Sender);
        }
        if votes.contains(Votes::COMMIT) || votes.contains(Votes::DELIVERED) {
            let has_room = self.commit_count < member_count + EXTRA_COMMIT_CLAIMS;
            self.commit_count += usize::from(has_room);
            self.has_dropped_commit |= !has_room;
            return has_room.then_some(ClaimLimit::Commit);
        }
        let has_room = votes.contains(Votes::READY) && self.ready_count < MAX_READY_CLAIMS;
        self.ready_count += usize::from(has_room);
        has_room.then_some(ClaimLimit::Ready)
    }

    pub fn release_claim(&mut self, sender: MemberId, limit: ClaimLimit) {
        match limit {
            ClaimLimit::Sender => self.senders.remove(sender.index()),
            ClaimLimit::Ready => self.ready_count -= 1,
            ClaimLimit::Commit => self.commit_count -= 1,
        }
    }

    /// Returns whether commits were dropped, and would fit now.
    pub fn has_room_for_dropped_commits(&self) -> bool {
        self.has_dropped_commit && self.commit_count < EXTRA_COMMIT_CLAIMS
    }
}

/// One voter's unbound votes in one chain.
#[derive(Clone, Copy, Default)]
pub struct Claim {
    pub voter: Voter,
    /// The claim is void if the voter has started another stream since.
    pub epoch: u16,
    /// Indexes on the branch of the voter's stream, in the order of [`Votes::KINDS`].
    pub ends: [u32; 4],
    /// The ends and tags of its lowest and highest tip. With only the highest, a node that stays behind would bind none.
    pub tip_ends: [u32; 2],
    pub tags: [u64; 2],
    /// The end of its highest vote with an explicit, unknown id, and the kinds of all such votes.
    pub explicit_end: u32,
    pub explicit_votes: Votes,
    /// Its tag did not match the version before this. Until that slot is delivered, no other tag of it is tested, so a
    /// vote has one chance to match the wrong version.
    pub mismatch_end: u32,
    /// Queries since the claim last changed.
    pub query_count: u8,
    /// The end of the highest slot for which the voter has answered since the last of those queries.
    pub answered_end: u32,
    /// `None` in a chain that was active when the claim was made.
    pub limit: Option<ClaimLimit>,
}

impl Claim {
    pub fn add_votes(&mut self, end: u32, votes: Votes) {
        for (stored, kind) in self.ends.iter_mut().zip(Votes::KINDS) {
            if votes.contains(kind) {
                *stored = end.max(*stored);
            }
        }
        self.query_count = 0;
    }

    pub fn add_explicit_votes(&mut self, end: u32, votes: Votes) {
        if end > self.explicit_end || !self.explicit_votes.contains(votes) {
            (self.explicit_end, self.query_count) = (end.max(self.explicit_end), 0);
            self.explicit_votes |= votes;
        }
    }

    /// Returns the kinds of votes that it may hold for the slot at `index`.
    pub fn get_votes(&self, index: u32) -> Votes {
        let explicit_votes = if self.explicit_end > index { self.explicit_votes } else { Votes::NONE };
        let kinds = self.ends.into_iter().zip(Votes::KINDS).filter(|&(end, _)| end > index);
        kinds.fold(explicit_votes, |votes, (_, kind)| votes | kind)
    }

    /// Returns whether the voter may have voted for another version of the slot at `index` than this node holds.
    pub fn is_on_other_branch(&self, index: u32) -> bool {
        self.mismatch_end.max(self.explicit_end) > index
    }

    pub fn add_tip(&mut self, end: u32, tag: u64) {
        let mut lower_tip = (end, tag);
        if end >= self.tip_ends[1] {
            lower_tip = (std::mem::replace(&mut self.tip_ends[1], end), std::mem::replace(&mut self.tags[1], tag));
        }
        if self.tip_ends[0] == 0 || (1..self.tip_ends[0]).contains(&lower_tip.0) {
            (self.tip_ends[0], self.tags[0]) = lower_tip;
        }
    }

    pub fn get_ends(&self) -> Ends {
        let [echoed, ready, committed, delivered] = self.ends;
        let committed = committed.max(delivered);
        Ends { voted: committed.max(echoed).max(ready).max(self.explicit_end), committed, delivered }
    }
}

#[derive(Default)]
pub struct ChainClaims {
    pub chain: Slot,
    pub is_changed: bool,
    is_shrunk: bool,
    claims: SmallVec<[Claim; 1]>,
    /// One more than the position of each voter number's claim. Empty for a short list.
    positions: Vec<u16>,
}

impl ChainClaims {
    pub fn new(chain: Slot) -> Self {
        Self { chain, ..Self::default() }
    }

    pub fn claims(&self) -> &[Claim] {
        &self.claims
    }

    pub fn claims_mut(&mut self) -> &mut [Claim] {
        &mut self.claims
    }

    #[inline]
    pub fn find_claim(&self, voter: Voter) -> Option<usize> {
        if self.positions.is_empty() {
            return self.claims.iter().position(|claim| claim.voter.number == voter.number);
        }
        usize::from(*self.positions.get(usize::from(voter.number))?).checked_sub(1)
    }

    pub fn push_claim(&mut self, claim: Claim) -> usize {
        if self.is_shrunk && self.claims.len() == self.claims.capacity() {
            self.claims.reserve_exact(SHRUNK_GROWTH_STEP);
        }
        self.claims.push(claim);
        self.index_claims(if self.positions.is_empty() { 0 } else { self.claims.len() - 1 });
        self.claims.len() - 1
    }

    pub fn retain_claims(&mut self, is_kept: impl FnMut(&mut Claim) -> bool) {
        let claim_count = self.claims.len();
        self.claims.retain(is_kept);
        if self.claims.len() < claim_count {
            self.positions.clear();
            if self.claims.capacity() > 4 * self.claims.len().max(MAX_UNINDEXED_CLAIMS) {
                self.claims.shrink_to_fit();
                self.positions = Vec::new();
            }
            self.index_claims(0);
        }
    }

    /// Returns the bytes that it takes, with its part of the spare capacity of its sender's list, or 0 without claims.
    #[inline]
    pub fn get_allocated_bytes(&self) -> usize {
        let claim_bytes = if self.claims.spilled() { self.claims.capacity() * size_of::<Claim>() } else { 0 };
        let byte_count = size_of::<Self>() * 5 / 4 + claim_bytes + self.positions.capacity() * size_of::<u16>();
        if self.claims.is_empty() { 0 } else { byte_count }
    }

    /// Frees the spare capacity. The index stays unless many claims are needed to allocate it again.
    pub fn shrink_claims(&mut self) {
        self.is_shrunk = true;
        self.claims.shrink_to_fit();
        if self.claims.len() <= MAX_UNINDEXED_CLAIMS / 2 {
            self.positions = Vec::new();
        }
    }

    fn index_claims(&mut self, first_position: usize) {
        for position in (first_position..self.claims.len()).take_while(|_| self.claims.len() > MAX_UNINDEXED_CLAIMS) {
            let number = usize::from(self.claims[position].voter.number);
            self.positions.resize(self.positions.len().max((number + 1).next_multiple_of(256)), 0);
            self.positions[number] = position as u16 + 1;
        }
    }

    /// Returns the highest ends that so many voters claim that one of them is honest.
    pub fn find_honest_ends(&self, samples: &Samples, buffer: &mut Vec<u32>) -> Ends {
        let feedback_threshold = samples.current().thresholds.feedback_threshold;
        let mut select = |threshold: u16, is_counted: fn(Voter) -> bool, get_end: fn(Ends) -> u32| {
            if self.claims.len() < threshold.into() {
                return 0;
            }
            buffer.clear();
            buffer.extend(
                self.claims.iter().filter(|claim| is_counted(claim.voter)).map(|claim| get_end(claim.get_ends())),
            );
            buffer.len().checked_sub(threshold.into()).map_or(0, |rank| *buffer.select_nth_unstable(rank).1)
        };
        let by_committee =
            select(samples.committee().report_threshold, |voter| voter.is_in_committee, |ends| ends.delivered);
        let by_sample = Ends {
            voted: select(feedback_threshold, |_| true, |ends| ends.voted),
            committed: select(feedback_threshold, |_| true, |ends| ends.committed),
            delivered: select(feedback_threshold, |_| true, |ends| ends.delivered),
        };
        by_sample.max(Ends::from_delivered(by_committee))
    }
}
