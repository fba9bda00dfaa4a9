//! Binds a voter's indexes to message ids. A vote is counted only in one of three cases:
//!
//! 1. It names the id.
//! 2. It has a tag that matches the only known version of its slot. That version and its ancestors are then *on the
//!    branch* of the voter's stream.
//! 3. It is a bare index, and the version there is on that branch.

mod eviction;

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use eviction::{Capacities, Evictions};
use fixedbitset::FixedBitSet;
use smallvec::SmallVec;

use super::claims::{ChainClaims, Claim, ClaimUsage};
use super::tips::{ChainNames, SlotKey};
use super::vote_table::{BallotWord, MATCH_PLANE, SlotState, SlotVotes, VoteTable};
use crate::broadcast::Ends;
use crate::member_table::MemberTable;
use crate::sample::{Samples, Voter};
use crate::types::{MemberId, MessageId, MessageRef, Slot, Votes};
use crate::wire::TagKey;

/// Applies separately to the ids that a voter has only echoed, and to those with a later vote.
const MAX_UNKNOWN_IDS_PER_VOTER: usize = 1024;
/// The vote_table of so many steps are looked up before any is written to, so that the lookups overlap in the processor.
const STEP_BLOCK_SIZE: usize = 256;
const PREFETCH_DISTANCE: usize = 3;
const RETRY_CACHE_SIZE: usize = 16;

/// Votes that are known to be for one version. Only this module can construct them.
pub struct BoundVotes<Handle> {
    version: Handle,
    voters: (usize, u64),
    votes: Votes,
    has_explicit_id: bool,
}

impl<Handle: Copy> BoundVotes<Handle> {
    pub fn version(&self) -> Handle {
        self.version
    }

    /// The index of a word in a bitmap of voters, and its bits.
    pub fn voters(&self) -> (usize, u64) {
        self.voters
    }

    /// If empty, the version is now on the branch of these voters' streams.
    pub fn votes(&self) -> Votes {
        self.votes
    }

    pub fn has_explicit_id(&self) -> bool {
        self.has_explicit_id
    }
}

/// The votes of all voters' streams that are known to be for one version. Only this module can construct them.
pub struct BoundBallot<'a, Handle> {
    version: Handle,
    next_version: Option<Handle>,
    words: &'a mut [BallotWord],
}

impl<'a, Handle> BoundBallot<'a, Handle> {
    /// Returns the version, the version of the same chain that is counted next, and the bitmaps: the voters on whose
    /// branch the version now lies, then those with each of [`Votes::KINDS`].
    pub fn into_parts(self) -> (Handle, Option<Handle>, &'a mut [BallotWord]) {
        (self.version, self.next_version, self.words)
    }
}

#[derive(Clone, Copy)]
pub enum Located<Handle> {
    /// Votes in the slot no longer matter.
    Decided,
    Unknown,
    Single(Handle),
    Several,
}

/// The versions that votes bind to.
pub trait VersionTable {
    type Handle: Copy;

    fn get_next_index(&self, slot: Slot) -> u32;
    /// Returns whether the chain of `slot` has undelivered slots here, or is its sender's latest delivered one.
    fn is_chain_active(&self, slot: Slot) -> bool;
    fn locate_slot(&self, slot: Slot) -> Located<Self::Handle>;
    fn locate_version(&self, reference: MessageRef) -> Option<Self::Handle>;
    fn get_id(&self, handle: Self::Handle) -> &MessageId;
    /// Returns one word of the bitmap of voters on whose branch the version lies.
    fn get_branch_bits(&self, handle: Self::Handle, word: usize) -> u64;
    /// Starts loading the version's bitmaps.
    fn prefetch_votes(&self, handle: Self::Handle);
    fn clear_branches(&mut self, voter: Voter);
    /// Counts the votes for the version and its ancestors.
    fn count_votes(&mut self, votes: BoundVotes<Self::Handle>);
    /// Counts the votes for the version and its ancestors, but stops before the next version. Leaves in the bitmaps the
    /// votes that remain to be counted there, so that a pass visits each version of a chain once.
    fn count_slot_votes(&mut self, slot_votes: BoundBallot<'_, Self::Handle>);
}

#[derive(Default)]
struct VoterState {
    voter: Voter,
    key: TagKey,
    epoch: u16,
    claim_usage: ClaimUsage,
    /// Its latest keys of [`Binder::unknown_ids`], oldest first, by [`get_queue_index`]. Some may have been removed there.
    unknown_id_queues: [VecDeque<MessageRef>; 2],
}

#[derive(Default)]
pub struct Binder {
    /// Indexed by [`Voter::number`].
    voters: Vec<VoterState>,
    /// Each sender's chains in ascending order.
    chains: MemberTable<Vec<ChainClaims>>,
    /// The sum of [`ChainClaims::get_allocated_bytes`].
    claim_bytes: usize,
    capacities: Capacities,
    evictions: MemberTable<Evictions>,
    changed_chains: Vec<Slot>,
    unknown_ids: BTreeMap<MessageRef, SmallVec<[(Voter, Votes); 2]>>,
    /// The total length of all [`VoterState::unknown_id_queues`].
    queued_id_count: usize,
    changed_ids: Vec<MessageRef>,
    /// The senders in whose chains a claim has exceeded its limit.
    has_dropped_claims: MemberTable<bool>,
    member_count: usize,
    vote_table: VoteTable,
}

impl Binder {
    pub fn new(seed: [u64; 2]) -> Self {
        Self { vote_table: VoteTable::new(seed), ..Self::default() }
    }

    pub fn set_member_count(&mut self, member_count: usize) {
        self.member_count = member_count;
    }

    fn get_state(&mut self, voter: Voter) -> &mut VoterState {
        self.voters.resize_with(self.voters.len().max(usize::from(voter.number) + 1), VoterState::default);
        &mut self.voters[usize::from(voter.number)]
    }

    /// Forgets the branches of the voter's previous stream. It must precede all other votes of a stream.
    pub fn start_stream(&mut self, table: &mut impl VersionTable, voter: Voter, key: TagKey) {
        self.start_frame(table, voter);
        self.vote_table.remove_voter(voter);
        let state = self.get_state(voter);
        if state.epoch > 0 {
            table.clear_branches(voter);
        }
        (state.key, state.epoch, state.claim_usage.has_dropped_commit) =
            (key, state.epoch.wrapping_add(1).max(1), false);
    }

    /// Returns whether commits or reports in the present stream of `voter` were dropped.
    pub fn has_dropped_commits(&self, voter: Voter) -> bool {
        self.voters.get(usize::from(voter.number)).is_some_and(|state| state.claim_usage.has_dropped_commit)
    }

    /// Returns whether votes of `voter` were dropped, and would fit now.
    pub fn needs_restart(&self, voter: Voter) -> bool {
        let has_room = |state: &VoterState| state.claim_usage.has_room_for_dropped_commits();
        self.voters.get(usize::from(voter.number)).is_some_and(has_room)
    }

    /// Must precede the indexes of a frame.
    pub fn start_frame(&mut self, table: &mut impl VersionTable, voter: Voter) {
        self.get_state(voter).voter = voter;
        if voter.word() >= self.vote_table.word_count() {
            self.count_table_votes(table);
        }
    }

    #[inline(always)]
    fn find_table_entry(&mut self, table: &mut impl VersionTable, slot: Slot) -> usize {
        self.vote_table.find(slot).unwrap_or_else(|table_index| self.insert_table_entry(table, table_index, slot))
    }

    #[inline(never)]
    fn insert_table_entry(&mut self, table: &mut impl VersionTable, table_index: usize, slot: Slot) -> usize {
        if !self.vote_table.has_room(1) {
            self.count_table_votes(table);
            return self.find_table_entry(table, slot);
        }
        let state = match table.locate_slot(slot) {
            Located::Decided => SlotState::Decided,
            Located::Single(version) => SlotState::Single(*table.get_id(version)),
            Located::Unknown | Located::Several => SlotState::Unbindable,
        };
        self.vote_table.insert(table_index, slot, state)
    }

    /// Collects a tip, and its vote if `kind` is an index into [`Votes::KINDS`].
    pub fn add_tip(&mut self, table: &mut impl VersionTable, voter: Voter, tip: Slot, tag: u64, kind: Option<usize>) {
        let position = self.find_table_entry(table, tip);
        kind.into_iter().for_each(|kind| self.vote_table.set_bit(position, 1 + kind, voter));
        match &self.vote_table.entries()[position].state {
            SlotState::Single(id) if self.voters[usize::from(voter.number)].key.compute_tag(id) == tag => {
                self.vote_table.set_bit(position, MATCH_PLANE, voter);
            }
            SlotState::Decided => {}
            state => self.add_unbound_tip(table, voter, tip, tag, kind, *state != SlotState::Unbindable),
        }
    }

    #[inline(never)]
    fn add_unbound_tip(
        &mut self,
        table: &impl VersionTable,
        voter: Voter,
        tip: Slot,
        tag: u64,
        kind: Option<usize>,
        is_mismatch: bool,
    ) {
        let votes = kind.map_or(Votes::NONE, |kind| Votes::KINDS[kind]);
        if let Some(claim) = self.find_or_insert_claim(table, voter, tip, votes) {
            claim.add_tip(tip.end(), tag);
            claim.mismatch_end = claim.mismatch_end.max(if is_mismatch { tip.end() } else { 0 });
        }
    }

    /// Collects a bare index. `kind` is an index into [`Votes::KINDS`].
    #[inline(always)]
    pub fn add_index(&mut self, table: &mut impl VersionTable, voter: Voter, slot: Slot, kind: usize) {
        let position = self.find_table_entry(table, slot);
        self.vote_table.set_bit(position, 1 + kind, voter);
    }

    /// Must follow every change of the meaning of a [`SlotKey`].
    pub(super) fn clear_keys(&mut self) {
        self.vote_table.clear_keys();
    }

    /// Returns the position of each key's slot_votes, or `u16::MAX` if it identifies no slot.
    #[inline(never)]
    fn find_table_entries(
        &mut self,
        table: &mut impl VersionTable,
        names: &ChainNames,
        keys: &[SlotKey],
    ) -> [u16; STEP_BLOCK_SIZE] {
        if !self.vote_table.has_room(keys.len()) {
            self.count_table_votes(table);
        }
        let (mut positions, mut index) = ([u16::MAX; STEP_BLOCK_SIZE], 0);
        while let Some(found_count) = self.vote_table.find_keys(&keys[index..], &mut positions[index..]) {
            index += found_count;
            if let Some(slot) = names.resolve_key(keys[index]) {
                let position = self.find_table_entry(table, slot);
                self.vote_table.insert_key(keys[index], position);
                positions[index] = position as u16;
            }
            index += 1;
        }
        positions
    }

    /// Like [`Self::add_tip`], for each element of `keys` and `tags`.
    #[inline(never)]
    pub(super) fn add_tips(
        &mut self,
        table: &mut impl VersionTable,
        voter: Voter,
        names: &ChainNames,
        keys: &[SlotKey],
        tags: &[u64],
        kind: usize,
    ) {
        let (tag_key, mut unbound_tips) =
            (self.voters[usize::from(voter.number)].key.clone(), SmallVec::<[_; 16]>::new());
        for (keys, tags) in keys.chunks(STEP_BLOCK_SIZE).zip(tags.chunks(STEP_BLOCK_SIZE)) {
            let positions = self.find_table_entries(table, names, keys);
            let (vote_table, words) = self.vote_table.get_words_mut(voter);
            for (position, &tag) in positions.iter().map(|&position| usize::from(position)).zip(tags) {
                let (Some(slot_votes), Some(word)) = (vote_table.get(position), words.get_mut(position)) else {
                    continue;
                };
                word[1 + kind] |= voter.bit();
                match &slot_votes.state {
                    SlotState::Single(id) if tag_key.compute_tag(id) == tag => word[MATCH_PLANE] |= voter.bit(),
                    SlotState::Decided => {}
                    state => unbound_tips.push((slot_votes.slot, tag, *state != SlotState::Unbindable)),
                }
            }
            for (tip, tag, is_mismatch) in unbound_tips.drain(..) {
                self.add_unbound_tip(table, voter, tip, tag, Some(kind), is_mismatch);
            }
        }
    }

    /// Like [`Self::add_index`], for each element of `keys`.
    #[inline(never)]
    pub(super) fn add_indexes(
        &mut self,
        table: &mut impl VersionTable,
        voter: Voter,
        names: &ChainNames,
        keys: &[SlotKey],
        kind: usize,
    ) {
        for keys in keys.chunks(STEP_BLOCK_SIZE) {
            let positions = self.find_table_entries(table, names, keys);
            let (_, words) = self.vote_table.get_words_mut(voter);
            for &position in &positions[..keys.len()] {
                if let Some(word) = words.get_mut(usize::from(position)) {
                    word[1 + kind] |= voter.bit();
                }
            }
        }
    }

    /// Counts the collected votes that are bound, and keeps the rest as claims. No version may be inserted or
    /// delivered between their collection and this call.
    pub fn count_table_votes(&mut self, table: &mut impl VersionTable) {
        let mut vote_table = std::mem::take(&mut self.vote_table);
        let mut order: Vec<_> = vote_table
            .entries()
            .iter()
            .copied()
            .enumerate()
            .filter(|(_, slot_votes)| slot_votes.state != SlotState::Decided)
            .map(|(position, SlotVotes { slot, .. })| (slot, position, locate_single(table, slot)))
            .collect();
        // A match puts the ancestors on the branch too, so the highest slot goes first.
        order.sort_unstable_by_key(|&(slot, ..)| Reverse(u128::from(slot.sender.0) << 64 | u128::from(slot.seq.0)));
        let mut upcoming = order.iter().skip(PREFETCH_DISTANCE);
        let mut bound_words = vec![BallotWord::default(); vote_table.word_count()];
        for chain in order.chunk_by(|first, second| first.0.chain() == second.0.chain()) {
            let (first, next_index) = (chain[0].0, table.get_next_index(chain[0].0));
            for claim in self.get_claims(first).iter().filter(|claim| claim.mismatch_end > next_index) {
                chain.iter().for_each(|&(_, position, _)| vote_table.clear_bit(position, MATCH_PLANE, claim.voter));
            }
            let mismatched_voters = self.evictions[first.sender].get_mismatched_voters(first, next_index);
            for number in mismatched_voters.into_iter().flat_map(FixedBitSet::ones) {
                let voter = self.voters[number].voter;
                chain.iter().for_each(|&(_, position, _)| vote_table.clear_bit(position, MATCH_PLANE, voter));
            }
            for (rank, &(slot, position, version)) in chain.iter().enumerate() {
                if let Some(&(_, position, Some(version))) = upcoming.next() {
                    vote_table.prefetch_words(position);
                    table.prefetch_votes(version);
                }
                let next_version = chain.get(rank + 1).and_then(|&(.., version)| version);
                for (word, bound) in bound_words.iter_mut().enumerate() {
                    let planes = vote_table.get_word(position, word);
                    let branch_bits = version.map_or(0, |version| {
                        table.get_branch_bits(version, word) | planes[MATCH_PLANE] | bound[MATCH_PLANE]
                    });
                    bound.iter_mut().zip(planes).for_each(|(bound, bits)| *bound |= bits & branch_bits);
                    if planes.iter().fold(0, |all_bits, bits| all_bits | bits) & !branch_bits != 0 {
                        self.add_unbound_indexes(table, slot, word, planes.map(|bits| bits & !branch_bits));
                    }
                }
                if let Some(version) = version {
                    table.count_slot_votes(BoundBallot { version, next_version, words: &mut bound_words });
                }
            }
        }
        vote_table.reset(self.voters.len().div_ceil(64));
        self.vote_table = vote_table;
    }

    #[inline(never)]
    fn add_unbound_indexes(&mut self, table: &impl VersionTable, slot: Slot, word: usize, planes: BallotWord) {
        for (mut bits, votes) in planes.into_iter().skip(1).zip(Votes::KINDS) {
            while bits != 0 {
                let voter = self.voters[64 * word + bits.trailing_zeros() as usize].voter;
                if let Some(claim) = self.find_or_insert_claim(table, voter, slot, votes) {
                    claim.add_votes(slot.end(), votes);
                }
                bits &= bits - 1;
            }
        }
    }

    /// Like [`Self::bind_explicit`], but makes no claim. Returns whether the votes wait for their version.
    pub fn bind_id(
        &mut self,
        table: &mut impl VersionTable,
        voter: Voter,
        reference: MessageRef,
        votes: Votes,
    ) -> bool {
        if let Some(version) = table.locate_version(reference) {
            table.count_votes(BoundVotes {
                version,
                voters: (voter.word(), voter.bit()),
                votes,
                has_explicit_id: true,
            });
            return false;
        }
        if matches!(table.locate_slot(reference.slot), Located::Decided) {
            return false;
        }
        self.get_state(voter);
        if reference.id != MessageId::default() {
            self.add_unknown_id(voter, reference, votes);
        }
        true
    }

    pub fn bind_explicit(&mut self, table: &mut impl VersionTable, voter: Voter, reference: MessageRef, votes: Votes) {
        if self.bind_id(table, voter, reference, votes)
            && let Some(claim) = self
                .find_or_insert_claim(table, voter, reference.slot, votes)
                .filter(|claim| claim.explicit_end < reference.slot.end())
        {
            (claim.explicit_end, claim.query_count) = (reference.slot.end(), 0);
        }
    }

    /// Evicts the voter's oldest id beyond the limit, because an abandoned version neither arrives nor is delivered.
    fn add_unknown_id(&mut self, voter: Voter, reference: MessageRef, votes: Votes) {
        let voters = self.unknown_ids.entry(reference).or_default();
        if let Some((_, stored)) = voters.iter_mut().find(|(other, _)| other.number == voter.number) {
            let previous = std::mem::replace(stored, *stored | votes);
            if get_queue_index(previous) >= get_queue_index(votes) {
                return;
            }
        } else {
            voters.push((voter, votes));
            self.changed_ids.push(reference);
        }
        let queue_index = get_queue_index(votes);
        let number = usize::from(voter.number);
        self.truncate_id_queue(number, queue_index, MAX_UNKNOWN_IDS_PER_VOTER - 1, Some(reference));
        self.voters[number].unknown_id_queues[queue_index].push_back(reference);
        self.queued_id_count += 1;
        self.limit_unknown_ids();
    }

    /// Records that `voter` has answered a query for `slot`.
    pub fn record_answer(&mut self, voter: Voter, slot: Slot) {
        let Ok(index) = self.search_chain(slot) else { return };
        let chain = &mut self.chains[slot.sender][index];
        if let Some(position) = chain.find_claim(voter) {
            let claim = &mut chain.claims_mut()[position];
            claim.answered_end = claim.answered_end.max(slot.end());
        }
    }

    #[inline]
    fn search_chain(&self, slot: Slot) -> Result<usize, usize> {
        self.chains[slot.sender].binary_search_by_key(&slot.chain().seq, |claims| claims.chain.seq)
    }

    fn find_or_insert_claim(
        &mut self,
        table: &impl VersionTable,
        voter: Voter,
        slot: Slot,
        votes: Votes,
    ) -> Option<&mut Claim> {
        self.limit_claims(table);
        let search = self.search_chain(slot);
        let (state, chains) = (&mut self.voters[usize::from(voter.number)], &mut self.chains[slot.sender]);
        let position = search.ok().and_then(|index| chains[index].find_claim(voter));
        let limit = match position.is_none() && !table.is_chain_active(slot) {
            true => {
                let limit = state.claim_usage.try_charge(self.member_count, slot.sender, votes);
                if limit.is_none() && slot.sender.index() < self.member_count {
                    self.has_dropped_claims[slot.sender] = true;
                }
                Some(limit?)
            }
            false => None,
        };
        let index = search.unwrap_or_else(|index| {
            chains.reserve_exact(chains.len() / 4 + 1);
            chains.insert(index, ChainClaims::new(slot.chain()));
            index
        });
        let (chain, empty) = (&mut chains[index], Claim { voter, epoch: state.epoch, limit, ..Claim::default() });
        if !std::mem::replace(&mut chain.is_changed, true) {
            self.changed_chains.push(chain.chain);
        }
        let position = position.unwrap_or_else(|| {
            self.claim_bytes -= chain.get_allocated_bytes();
            let position = chain.push_claim(empty);
            self.claim_bytes += chain.get_allocated_bytes();
            position
        });
        let claim = &mut chain.claims_mut()[position];
        if claim.epoch != state.epoch {
            *claim = Claim { mismatch_end: claim.mismatch_end, limit: claim.limit, ..empty };
        }
        Some(claim)
    }

    /// Binds the waiting votes that the new `versions` allow.
    pub fn retry_claims(&mut self, table: &mut impl VersionTable, versions: &mut Vec<MessageRef>) {
        for &reference in versions.iter() {
            for (voter, votes) in self.unknown_ids.remove(&reference).into_iter().flatten() {
                if let Some(version) = table.locate_version(reference) {
                    table.count_votes(BoundVotes {
                        version,
                        voters: (voter.word(), voter.bit()),
                        votes,
                        has_explicit_id: true,
                    });
                }
            }
        }
        versions.retain(|reference| self.search_chain(reference.slot).is_ok());
        versions.sort_unstable_by_key(|reference| reference.slot);
        versions.dedup_by_key(|reference| reference.slot.chain());
        for MessageRef { slot, .. } in versions.drain(..) {
            let Ok(index) = self.search_chain(slot) else { continue };
            let next_index = table.get_next_index(slot);
            let chain = &mut self.chains[slot.sender][index];
            let mut retry = ChainRetry::new(table, slot);
            let is_valid = |claim: &&mut Claim| claim.epoch == self.voters[usize::from(claim.voter.number)].epoch;
            let mismatched_voters = self.evictions[slot.sender].get_mismatched_voters(slot, next_index);
            for claim in chain.claims_mut().iter_mut().filter(is_valid) {
                let number = usize::from(claim.voter.number);
                if !mismatched_voters.is_some_and(|voters| voters.contains(number)) {
                    retry.bind_tips(claim, &self.voters[number].key, next_index);
                }
            }
            retry.count_votes();
            chain.claims_mut().iter_mut().filter(is_valid).for_each(|claim| retry.bind_indexes(claim));
            retry.count_votes();
            self.claim_bytes -= chain.get_allocated_bytes();
            retain_open_claims(chain, &mut self.voters, next_index, |_| {});
            self.claim_bytes += chain.get_allocated_bytes();
            if chain.claims().is_empty() {
                self.chains[slot.sender].remove(index);
            }
        }
    }

    /// Forgets every unbound vote of `removed_voters`.
    pub fn remove_voters(&mut self, removed_voters: &[Voter]) {
        let mut is_removed = MemberTable::<bool>::default();
        for &voter in removed_voters {
            let state = self.get_state(voter);
            (state.claim_usage, state.unknown_id_queues) = Default::default();
            is_removed[voter.member] = true;
        }
        self.chains
            .values_mut()
            .flatten()
            .for_each(|chain| chain.retain_claims(|claim| !is_removed[claim.voter.member]));
        self.unknown_ids.retain(|_, voters| {
            voters.retain(|(voter, _)| !is_removed[voter.member]);
            !voters.is_empty()
        });
        self.update_totals();
    }

    /// Removes the claims for delivered slots, and updates each claim's voter. Call it every few seconds.
    pub fn remove_obsolete(&mut self, table: &impl VersionTable, samples: &Samples) {
        let update_voter = |voter: &mut Voter| *voter = samples.get_voter(voter.member).unwrap_or(*voter);
        for chains in self.chains.values_mut() {
            for chain in chains {
                let next_index = table.get_next_index(chain.chain);
                retain_open_claims(chain, &mut self.voters, next_index, |claim| update_voter(&mut claim.voter));
            }
        }
        let is_open = |reference: &MessageRef| reference.slot.index() >= table.get_next_index(reference.slot);
        self.unknown_ids.retain(|reference, voters| {
            voters.iter_mut().for_each(|(voter, _)| update_voter(voter));
            is_open(reference)
        });
        for queue in self.voters.iter_mut().flat_map(|state| &mut state.unknown_id_queues) {
            queue.retain(is_open);
            queue.shrink_to(2 * queue.len());
        }
        self.update_totals();
    }

    /// Counts all claims again, after a change of the sample.
    pub fn mark_all_changed(&mut self) {
        self.changed_chains = self.chains.values().flatten().map(|claims| claims.chain).collect();
        self.changed_ids = self.unknown_ids.keys().copied().collect();
    }

    /// Returns, for each chain whose claims have changed, the ends that an honest member has reached.
    pub fn take_honest_ends(&mut self, samples: &Samples) -> Vec<(Slot, Ends)> {
        let (mut buffer, mut honest_ends) = (Vec::new(), Vec::new());
        while let Some(slot) = self.changed_chains.pop() {
            let Ok(index) = self.search_chain(slot) else { continue };
            let chain = &mut self.chains[slot.sender][index];
            chain.is_changed = false;
            honest_ends
                .extend(Some((slot, chain.find_honest_ends(samples, &mut buffer))).filter(|(_, ends)| ends.voted > 0));
        }
        honest_ends
    }

    /// Returns the unknown ids that an honest member has voted for.
    pub fn take_honest_ids(&mut self, samples: &Samples) -> Vec<MessageRef> {
        let mut ids = std::mem::take(&mut self.changed_ids);
        ids.sort_unstable();
        ids.dedup();
        ids.retain(|reference| {
            let voters = self.unknown_ids.get(reference).map_or(&[][..], SmallVec::as_slice);
            samples.has_honest_voter(voters.iter().map(|&(voter, _)| voter))
        });
        ids
    }

    /// Returns whether votes for `head` may have been evicted, or dropped before this node knew its chain.
    pub fn has_dropped_claims(&self, head: Slot) -> bool {
        (self.has_dropped_claims[head.sender] && head.index() == 0) || self.evictions[head.sender].has_lost_votes
    }

    /// Returns the claims in the chain of `slot`.
    pub fn get_claims(&mut self, slot: Slot) -> &mut [Claim] {
        match self.search_chain(slot) {
            Ok(index) => self.chains[slot.sender][index].claims_mut(),
            Err(_) => &mut [],
        }
    }

    /// Lists each claim's voter, chain and ends.
    pub fn list_claims(&self) -> impl Iterator<Item = (MemberId, Slot, Ends)> + '_ {
        self.iter_claims().map(|(chain, claim)| (claim.voter.member, chain, claim.get_ends()))
    }

    /// Iterates over the claims, each with its chain.
    pub fn iter_claims(&self) -> impl Iterator<Item = (Slot, &Claim)> {
        self.chains.values().flatten().flat_map(|chain| chain.claims().iter().map(|claim| (chain.chain, claim)))
    }
}

fn get_queue_index(votes: Votes) -> usize {
    usize::from(!votes.without(Votes::ECHO).is_empty())
}

fn locate_single<T: VersionTable>(table: &T, slot: Slot) -> Option<T::Handle> {
    if let Located::Single(version) = table.locate_slot(slot) { Some(version) } else { None }
}

fn retain_open_claims(
    chain: &mut ChainClaims,
    voters: &mut [VoterState],
    next_index: u32,
    mut update_claim: impl FnMut(&mut Claim),
) {
    let sender = chain.chain.sender;
    chain.retain_claims(|claim| {
        let state = &mut voters[usize::from(claim.voter.number)];
        if claim.epoch == state.epoch {
            update_claim(claim);
        }
        let end = claim.get_ends().voted.max(claim.tip_ends[1]);
        let is_open = (claim.epoch == state.epoch && end > next_index) || claim.mismatch_end > next_index;
        if let Some(limit) = claim.limit.filter(|_| !is_open) {
            state.claim_usage.release_claim(sender, limit);
        }
        is_open
    });
}

/// Binds the claims of one chain. Most voters claim the same few slots, so their votes are counted together.
struct ChainRetry<'a, T: VersionTable> {
    table: &'a mut T,
    chain: Slot,
    /// A direct-mapped cache of [`VersionTable::locate_slot`], by the slot's end.
    located: [(u32, Located<T::Handle>); RETRY_CACHE_SIZE],
    uncounted: Vec<(u32, BoundVotes<T::Handle>)>,
}

impl<'a, T: VersionTable> ChainRetry<'a, T> {
    fn new(table: &'a mut T, chain: Slot) -> Self {
        Self { table, chain, located: [(0, Located::Unknown); RETRY_CACHE_SIZE], uncounted: Vec::new() }
    }

    fn locate_end(&mut self, end: u32) -> Located<T::Handle> {
        let entry = &mut self.located[end as usize % RETRY_CACHE_SIZE];
        if entry.0 != end {
            *entry = (end, self.table.locate_slot(self.chain.with_index(end - 1)));
        }
        entry.1
    }

    fn add_votes(&mut self, end: u32, version: T::Handle, voter: Voter, votes: Votes) {
        let mut recent = self.uncounted.iter_mut().rev().take(RETRY_CACHE_SIZE);
        match recent.find(|(other_end, bound)| (*other_end, bound.voters.0, bound.votes) == (end, voter.word(), votes))
        {
            Some((_, bound)) => bound.voters.1 |= voter.bit(),
            None => {
                let voters = (voter.word(), voter.bit());
                self.uncounted.push((end, BoundVotes { version, voters, votes, has_explicit_id: false }));
            }
        }
    }

    fn count_votes(&mut self) {
        self.uncounted.drain(..).for_each(|(_, bound)| self.table.count_votes(bound));
    }

    fn bind_tips(&mut self, claim: &mut Claim, key: &TagKey, next_index: u32) {
        for (end, tag) in claim.tip_ends.iter_mut().zip(claim.tags).filter(|(end, _)| **end > 0) {
            match self.locate_end(*end) {
                Located::Decided => {}
                Located::Single(version) if claim.mismatch_end <= next_index => {
                    if key.compute_tag(self.table.get_id(version)) == tag {
                        let kinds = claim.ends.iter().zip(Votes::KINDS).filter(|&(kind_end, _)| *kind_end >= *end);
                        let votes = kinds.fold(Votes::NONE, |votes, (_, kind)| votes | kind);
                        self.add_votes(*end, version, claim.voter, Votes::NONE);
                        self.add_votes(*end, version, claim.voter, votes);
                        claim.ends = claim.ends.map(|kind_end| if kind_end == *end { 0 } else { kind_end });
                    } else {
                        claim.mismatch_end = *end;
                    }
                }
                _ => continue,
            }
            *end = 0;
        }
    }

    /// The votes of [`Self::bind_tips`] must be counted first, since they extend the branches.
    fn bind_indexes(&mut self, claim: &mut Claim) {
        let voter = claim.voter;
        for (end, kind) in claim.ends.iter_mut().zip(Votes::KINDS).filter(|(end, _)| **end > 0) {
            match self.locate_end(*end) {
                Located::Decided => {}
                Located::Single(version) if self.table.get_branch_bits(version, voter.word()) & voter.bit() != 0 => {
                    self.add_votes(*end, version, voter, kind);
                }
                _ => continue,
            }
            *end = 0;
        }
    }
}
