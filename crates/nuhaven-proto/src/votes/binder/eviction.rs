//! Bounds the total memory of unbound votes, whatever voters and senders do.
//!
//! Claims share one pool and unknown ids another. When a pool is full, only the voters above their max-min fair share lose
//! anything. Hostile senders can put honest voters above it too, so each voter's claims are retained by [`Priority`].
//! Queries and restarted streams supply the votes that were evicted.

use fixedbitset::FixedBitSet;

use super::{Binder, VersionTable, VoterState, get_queue_index};
use crate::flow::compute_fair_share;
use crate::types::{MemberId, MessageRef, Slot};
use crate::votes::claims::{ChainClaims, Claim, ClaimLimit};

/// It holds the committee's claims in two chains of each of 3,000 senders.
pub const MAX_CLAIM_BYTES: usize = 56 << 20;
/// It holds one full queue for each member of the committee.
pub const MAX_UNKNOWN_IDS: usize = 128 * super::MAX_UNKNOWN_IDS_PER_VOTER;
/// Both pools, at up to 200 bytes per id.
const MAX_POOL_BYTES: usize = MAX_CLAIM_BYTES + 200 * MAX_UNKNOWN_IDS;
/// Both pools shrink to what open versions leave of this. Only a coalition's full windows leave too little.
const MAX_SHARED_BYTES: usize = 134_000_000;
/// They keep the inverse of this, which holds a committee's claims in 1,000 chains while hostile voters fill the rest.
pub const MAX_SHRINK_DIVISOR: usize = 3;
/// An open version in the engine and the store, with the spare capacity of their lists.
const BYTES_PER_VERSION: usize = 205;
/// An eviction frees the inverse of this of a pool, so that its pass over the pool has a constant cost per insertion.
const EVICTION_DIVISOR: usize = 8;
const PRIORITY_COUNT: usize = 4;

pub struct Capacities {
    claim_bytes: usize,
    id_count: usize,
}

impl Default for Capacities {
    fn default() -> Self {
        Self { claim_bytes: MAX_CLAIM_BYTES, id_count: MAX_UNKNOWN_IDS }
    }
}

/// The order in which a voter's claims are retained.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Priority {
    /// An honest voter has commits only in chains that will be delivered.
    Commit,
    /// The last of the voter's other claims for one sender, so that no sender's many chains displace another's only one.
    Latest,
    Ready,
    Echo,
}

/// What remains of the evicted claims in one sender's chains.
#[derive(Default)]
pub struct Evictions {
    pub has_lost_votes: bool,
    /// The numbers of the voters whose evicted claim had a [`Claim::mismatch_end`], and the highest of those slots.
    mismatched_voters: FixedBitSet,
    last_mismatch: Option<Slot>,
}

impl Evictions {
    pub fn has_mismatches(&self) -> bool {
        self.last_mismatch.is_some()
    }

    /// Returns the voters whose tags must not be tested in `chain`, because they may have had their one attempt. An honest
    /// voter is among them only if the sender has signed two versions of a slot.
    #[inline]
    pub fn get_mismatched_voters(&self, chain: Slot, next_index: u32) -> Option<&FixedBitSet> {
        let is_open = |last: Slot| (chain.chain(), next_index) <= (last.chain(), last.index());
        self.last_mismatch.is_some_and(is_open).then_some(&self.mismatched_voters)
    }
}

/// Assigns the priorities. It must get each sender's chains in descending order.
struct Classifier {
    /// For each voter number, the sender of its most recent [`Priority::Latest`].
    senders: Vec<Option<MemberId>>,
}

impl Classifier {
    fn new(voter_count: usize) -> Self {
        Self { senders: vec![None; voter_count] }
    }

    /// Returns `None` for a claim without a valid, open vote.
    fn classify_claim(
        &mut self,
        claim: &Claim,
        state: &VoterState,
        sender: MemberId,
        next_index: u32,
    ) -> Option<Priority> {
        let ([_, ready_end, ..], ends) = (claim.ends, claim.get_ends());
        if claim.epoch != state.epoch || ends.voted.max(claim.tip_ends[1]) <= next_index {
            None
        } else if ends.committed > next_index || claim.limit == Some(ClaimLimit::Commit) {
            Some(Priority::Commit)
        } else if self.senders[usize::from(claim.voter.number)].replace(sender) != Some(sender) {
            Some(Priority::Latest)
        } else if ready_end > next_index || claim.limit == Some(ClaimLimit::Ready) {
            Some(Priority::Ready)
        } else {
            Some(Priority::Echo)
        }
    }
}

fn get_bytes_per_claim(chain: &ChainClaims) -> usize {
    chain.get_allocated_bytes().div_ceil(chain.claims().len().max(1))
}

impl Binder {
    /// Evicts the claims and ids that do not fit beside `version_count` open versions.
    pub fn set_version_count(&mut self, table: &impl VersionTable, version_count: usize) {
        let free_bytes = MAX_SHARED_BYTES.saturating_sub(version_count * BYTES_PER_VERSION);
        let pool_bytes = free_bytes.clamp(MAX_POOL_BYTES / MAX_SHRINK_DIVISOR, MAX_POOL_BYTES);
        let scale_limit = |limit: usize| (limit as u64 * pool_bytes as u64 / MAX_POOL_BYTES as u64) as usize;
        self.capacities =
            Capacities { claim_bytes: scale_limit(MAX_CLAIM_BYTES), id_count: scale_limit(MAX_UNKNOWN_IDS) };
        self.limit_claims(table);
        self.limit_unknown_ids();
    }

    #[inline]
    pub(super) fn limit_claims(&mut self, table: &impl VersionTable) {
        if self.claim_bytes > self.capacities.claim_bytes {
            self.evict_claims(table, self.capacities.claim_bytes);
        }
    }

    #[cold]
    fn evict_claims(&mut self, table: &impl VersionTable, capacity: usize) {
        let freed_bytes = capacity / EVICTION_DIVISOR;
        self.chains.values_mut().flatten().for_each(ChainClaims::shrink_claims);
        // A chain's fixed size is divided among its claims, so a pass can free less than it has planned.
        while self.claim_bytes > capacity - freed_bytes / 2 {
            let budgets = self.compute_budgets(table, capacity - freed_bytes);
            self.apply_budgets(table, budgets);
            self.update_totals();
        }
    }

    /// Returns the bytes that each voter number retains with each priority, within a total of `capacity`.
    fn compute_budgets(&self, table: &impl VersionTable, capacity: usize) -> Vec<[usize; PRIORITY_COUNT]> {
        let (mut budgets, mut classifier) =
            (vec![[0; PRIORITY_COUNT]; self.voters.len()], Classifier::new(self.voters.len()));
        for chain in self.chains.values().flat_map(|chains| chains.iter().rev()) {
            let (sender, byte_count) = (chain.chain.sender, get_bytes_per_claim(chain));
            let next_index = table.get_next_index(chain.chain);
            for claim in chain.claims() {
                let number = usize::from(claim.voter.number);
                if let Some(priority) = classifier.classify_claim(claim, &self.voters[number], sender, next_index) {
                    budgets[number][priority as usize] += byte_count;
                }
            }
        }
        let share = compute_fair_share(capacity, budgets.iter().map(|demands| demands.iter().sum()));
        for demands in &mut budgets {
            let mut remaining_bytes = share;
            for demand in demands {
                *demand = remaining_bytes.min(*demand);
                remaining_bytes -= *demand;
            }
        }
        budgets
    }

    /// Visits the chains in the same order for all voters, so that the retained claims reach the thresholds together.
    fn apply_budgets(&mut self, table: &impl VersionTable, mut budgets: Vec<[usize; PRIORITY_COUNT]>) {
        let mut classifier = Classifier::new(self.voters.len());
        for chain in self.chains.values_mut().flat_map(|chains| chains.iter_mut().rev()) {
            let (first, byte_count) = (chain.chain, get_bytes_per_claim(chain));
            let (evictions, next_index) = (&mut self.evictions[first.sender], table.get_next_index(first));
            chain.retain_claims(|claim| {
                let number = usize::from(claim.voter.number);
                let state = &mut self.voters[number];
                if let Some(priority) = classifier.classify_claim(claim, state, first.sender, next_index) {
                    let budget = &mut budgets[number][priority as usize];
                    if *budget >= byte_count {
                        *budget -= byte_count;
                        return true;
                    }
                    evictions.has_lost_votes = true;
                    state.claim_usage.has_dropped_commit |= priority == Priority::Commit;
                }
                if claim.mismatch_end > next_index {
                    evictions.mismatched_voters.grow_and_insert(number);
                    evictions.last_mismatch =
                        evictions.last_mismatch.max(Some(first.with_index(claim.mismatch_end - 1)));
                }
                claim.limit.into_iter().for_each(|limit| state.claim_usage.release_claim(first.sender, limit));
                false
            });
            chain.shrink_claims();
        }
    }

    pub(super) fn limit_unknown_ids(&mut self) {
        let capacity = self.capacities.id_count;
        if self.queued_id_count <= capacity {
            return;
        }
        let lengths = self.voters.iter().flat_map(|state| &state.unknown_id_queues).map(|queue| queue.len());
        let share = compute_fair_share(capacity - capacity / EVICTION_DIVISOR, lengths);
        for number in 0..self.voters.len() {
            for queue_index in 0..2 {
                self.truncate_id_queue(number, queue_index, share, None);
                self.voters[number].unknown_id_queues[queue_index].shrink_to(share);
            }
        }
    }

    /// Evicts the oldest ids of a queue of voter `number` until `max_length` remain. Its votes for `retained_id` stay.
    pub(super) fn truncate_id_queue(
        &mut self,
        number: usize,
        queue_index: usize,
        max_length: usize,
        retained_id: Option<MessageRef>,
    ) {
        let queue = &mut self.voters[number].unknown_id_queues[queue_index];
        let evicted_count = queue.len().saturating_sub(max_length);
        self.queued_id_count -= evicted_count;
        for reference in queue.drain(..evicted_count).filter(|&reference| Some(reference) != retained_id) {
            let Some(voters) = self.unknown_ids.get_mut(&reference) else { continue };
            voters
                .retain(|(voter, votes)| usize::from(voter.number) != number || get_queue_index(*votes) != queue_index);
            if voters.is_empty() {
                self.unknown_ids.remove(&reference);
            } else if voters.capacity() > 2 * voters.len() {
                voters.shrink_to_fit();
            }
        }
    }

    /// Removes the chains without claims, and counts the usage of both pools again.
    pub(super) fn update_totals(&mut self) {
        for chains in self.chains.values_mut() {
            chains.retain(|chain| !chain.claims().is_empty());
            chains.shrink_to(chains.len() * 5 / 4 + 1);
        }
        self.claim_bytes = self.chains.values().flatten().map(ChainClaims::get_allocated_bytes).sum();
        self.queued_id_count = self.voters.iter().flat_map(|state| &state.unknown_id_queues).map(|ids| ids.len()).sum();
    }
}

#[cfg(test)]
mod tests;
