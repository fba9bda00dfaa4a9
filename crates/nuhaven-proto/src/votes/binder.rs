//! Binds a voter's indexes to message ids. A vote is counted only in one of three cases:
//!
//! 1. It names the id.
//! 2. It has a tag that matches the only known version of its slot. That version and its ancestors are then *on the
//!    branch* of the voter's stream.
//! 3. It is a bare index, and the version there is on that branch.

mod eviction;

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use eviction::{Capacities, Evictions};
use fixedbitset::FixedBitSet;
use smallvec::SmallVec;

use super::ballot::{Ballot, MATCH_PLANE, PLANE_COUNT};
use super::claims::{ChainClaims, Claim, ClaimUsage};
use super::dropped_votes::DroppedVotes;
use super::tip_table::SlotKey;
use super::tips::Tips;
use super::vote_table::{SlotState, VoteTable};
use crate::cpu_features::run_with_cpu_features;
use crate::member_table::MemberTable;
use crate::prefetch::{PREFETCH_BATCH_SIZE, prefetch_line};
use crate::sample::{Samples, Voter};
use crate::types::{MemberId, MessageId, MessageRef, Slot, Votes};
use crate::votes::Ends;
use crate::wire::{Step, TagKey};

/// Applies separately to the ids that a voter has only echoed, and to those with a later vote.
const MAX_UNKNOWN_IDS_PER_VOTER: usize = 1024;
const PREFETCH_DISTANCE: usize = 6;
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
    ballot: &'a mut Ballot,
}

impl<'a, Handle> BoundBallot<'a, Handle> {
    /// Returns the version, the version of the same chain that is counted next, and the bitmaps: the voters on whose
    /// branch the version now lies, then those with each of [`Votes::KINDS`].
    pub fn into_parts(self) -> (Handle, Option<Handle>, &'a mut Ballot) {
        (self.version, self.next_version, self.ballot)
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
    /// Returns the bitmap of voters on whose branch the version lies. Words beyond its end are zero.
    fn get_branch_bitmap(&self, handle: Self::Handle) -> &[u64];
    fn is_on_branch(&self, handle: Self::Handle, voter: Voter) -> bool {
        self.get_branch_bitmap(handle).get(voter.word()).is_some_and(|bits| bits & voter.bit() != 0)
    }
    /// Starts loading what [`Self::locate_slot`] reads for each of `slots`.
    fn prefetch_slots(&self, slots: impl Iterator<Item = Slot> + Clone);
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
    dropped_votes: DroppedVotes,
    member_count: usize,
    vote_table: VoteTable,
    /// The steps of one list that `vote_table` could not take by their key, each with its tag.
    misses: Vec<(SlotKey, u64)>,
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
        self.dropped_votes.remove_voter(voter);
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
        if self.vote_table.is_full() {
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

    /// Collects a tip, and its vote if `kind` is an index into [`Votes::KINDS`]. Returns the position of its entry.
    pub fn add_tip(
        &mut self,
        table: &mut impl VersionTable,
        voter: Voter,
        tip: Slot,
        tag: u64,
        kind: Option<usize>,
    ) -> usize {
        let position = self.find_table_entry(table, tip);
        kind.into_iter().for_each(|kind| self.vote_table.set_bit(position, 1 + kind, voter));
        match &self.vote_table.entries()[position].state {
            SlotState::Single(id) if self.voters[usize::from(voter.number)].key.compute_tag(id) == tag => {
                self.vote_table.set_bit(position, MATCH_PLANE, voter);
            }
            SlotState::Decided => {}
            state => self.add_unbound_tip(table, voter, tip, tag, kind, *state != SlotState::Unbindable),
        }
        position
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

    /// Collects a bare index. `kind` is an index into [`Votes::KINDS`]. Returns the position of its entry.
    #[inline(always)]
    pub fn add_index(&mut self, table: &mut impl VersionTable, voter: Voter, slot: Slot, kind: usize) -> usize {
        let position = self.find_table_entry(table, slot);
        self.vote_table.set_bit(position, 1 + kind, voter);
        position
    }

    /// Starts loading what [`Self::add_tip`] and [`Self::add_index`] read first.
    #[inline(always)]
    pub(super) fn prefetch_slot(&self, slot: Slot) {
        self.vote_table.prefetch_slot(slot);
    }

    /// Must follow every change of the meaning of the [`SlotKey`]s of `sender`.
    pub(super) fn remove_keys(&mut self, sender: MemberId) {
        self.vote_table.remove_keys(sender);
    }

    /// Like [`Self::add_tip`], for each of the tip `steps` and its element of `tags`. Advances `tips`.
    pub(super) fn add_tips<T: VersionTable>(
        &mut self,
        table: &mut T,
        voter: Voter,
        tips: &mut Tips,
        steps: &[Step],
        tags: &[u64],
        kind: usize,
    ) {
        let new_tips = tips.table.advance_tips(voter.number.into(), steps).zip(tags.iter().copied());
        self.vote_table.add_tips(voter, kind, &self.voters[usize::from(voter.number)].key, new_tips, &mut self.misses);
        self.add_misses(table, tips, kind, |binder, table, tip, tag| {
            binder.add_tip(table, voter, tip, tag, Some(kind))
        });
    }

    /// Like [`Self::add_index`], for each of `steps`.
    pub(super) fn add_indexes<T: VersionTable>(
        &mut self,
        table: &mut T,
        voter: Voter,
        tips: &Tips,
        steps: &[Step],
        kind: usize,
    ) {
        self.vote_table.add_indexes(voter, kind, tips.table.iter_keys(voter.number.into(), steps), &mut self.misses);
        self.add_misses(table, tips, kind, |binder, table, slot, _| binder.add_index(table, voter, slot, kind));
    }

    /// Collects each of [`Self::misses`] with `add_vote`, and inserts its key.
    #[inline(never)]
    fn add_misses<T: VersionTable>(
        &mut self,
        table: &mut T,
        tips: &Tips,
        kind: usize,
        add_vote: impl Fn(&mut Self, &mut T, Slot, u64) -> usize,
    ) {
        if self.misses.is_empty() {
            return;
        }
        let mut misses = std::mem::take(&mut self.misses);
        misses.iter().for_each(|(key, _)| tips.prefetch_sender(key.sender));
        let mut slots = SmallVec::<[_; 32]>::with_capacity(misses.len());
        slots.extend(misses.drain(..).filter_map(|(key, tag)| Some((tips.resolve_key(key)?, key, tag))));
        slots.iter().for_each(|&(slot, ..)| self.vote_table.prefetch_slot(slot));
        table.prefetch_slots(slots.iter().map(|&(slot, ..)| slot));
        for &(slot, key, tag) in &slots {
            let position = add_vote(self, table, slot, tag);
            self.vote_table.insert_key(key, position, kind);
        }
        self.misses = misses;
    }

    /// Counts the collected votes that are bound, and keeps the rest as claims. No version may be inserted or
    /// delivered between their collection and this call.
    pub fn count_table_votes(&mut self, table: &mut impl VersionTable) {
        let mut vote_table = std::mem::take(&mut self.vote_table);
        let entries = vote_table.entries().iter().enumerate();
        let open_entries = entries.filter(|(_, entry)| !matches!(entry.state, SlotState::Decided));
        // A match puts the ancestors on the branch too, so the highest slot goes first.
        let mut ranks = Vec::from_iter(open_entries.map(|(position, entry)| {
            Reverse(u128::from(entry.slot.sender.0) << 80 | u128::from(entry.slot.seq.0) << 16 | position as u128)
        }));
        ranks.sort_unstable();
        let mut order = Vec::with_capacity(ranks.len());
        for ranks in ranks.chunks(PREFETCH_BATCH_SIZE) {
            let positions = ranks.iter().map(|&Reverse(rank)| usize::from(rank as u16));
            let slots = positions.map(|position| (vote_table.entries()[position].slot, position));
            table.prefetch_slots(slots.clone().map(|(slot, _)| slot));
            order.extend(slots.map(|(slot, position)| (slot, position, locate_single(table, slot))));
        }
        let mut upcoming = order.iter().skip(PREFETCH_DISTANCE);
        let (mut ballot, mut branch_bitmap) = (Ballot::new(vote_table.word_count()), vec![0; vote_table.word_count()]);
        for chain in order.chunk_by(|first, second| first.0.chain() == second.0.chain()) {
            self.clear_repeated_matches(table, &mut vote_table, chain[0].0, chain.iter().map(|entry| entry.1));
            for (rank, &(slot, position, version)) in chain.iter().enumerate() {
                if let Some(&(slot, _, version)) = upcoming.next() {
                    prefetch_line(&self.chains[slot.sender]);
                    prefetch_line(&self.evictions[slot.sender]);
                    version.into_iter().for_each(|version| table.prefetch_votes(version));
                }
                let has_unbound_votes = version.is_none_or(|version| {
                    let known_bitmap = table.get_branch_bitmap(version);
                    bind_planes(&vote_table, position, known_bitmap, &mut branch_bitmap, &mut ballot)
                });
                if has_unbound_votes {
                    let bound_bitmap = if version.is_some() { &branch_bitmap[..] } else { &[] };
                    self.add_unbound_indexes(table, &vote_table, position, slot, bound_bitmap);
                }
                if let Some(version) = version {
                    let next_version = chain.get(rank + 1).and_then(|&(.., version)| version);
                    table.count_slot_votes(BoundBallot { version, next_version, ballot: &mut ballot });
                }
            }
        }
        vote_table.reset(self.voters.len().div_ceil(64));
        self.vote_table = vote_table;
    }

    /// Clears the matches at `positions`, in the chain of `slot`, of the voters that have had their one attempt there.
    fn clear_repeated_matches(
        &self,
        table: &impl VersionTable,
        vote_table: &mut VoteTable,
        slot: Slot,
        positions: impl Iterator<Item = usize> + Clone,
    ) {
        let mut clear_matches =
            |voter| positions.clone().for_each(|position| vote_table.clear_bit(position, MATCH_PLANE, voter));
        let next_index = LazyCell::new(|| table.get_next_index(slot));
        if let Ok(index) = self.search_chain(slot) {
            let claims = self.chains[slot.sender][index].claims().iter();
            let mismatched = claims.filter(|claim| claim.mismatch_end > 0 && claim.mismatch_end > *next_index);
            mismatched.for_each(|claim| clear_matches(claim.voter));
        }
        if self.evictions[slot.sender].has_mismatches() {
            let numbers = self.evictions[slot.sender].get_mismatched_voters(slot, *next_index);
            numbers.into_iter().flat_map(FixedBitSet::ones).for_each(|number| clear_matches(self.voters[number].voter));
        }
    }

    /// Makes claims of the votes at `position` whose voters are not in `bound_bitmap`.
    #[inline(never)]
    fn add_unbound_indexes(
        &mut self,
        table: &impl VersionTable,
        vote_table: &VoteTable,
        position: usize,
        slot: Slot,
        bound_bitmap: &[u64],
    ) {
        for (kind, votes) in Votes::KINDS.into_iter().enumerate() {
            for (word, bits) in vote_table.iter_plane(position, 1 + kind).into_iter().flatten().enumerate() {
                let mut bits = bits & !bound_bitmap.get(word).unwrap_or(&0);
                while bits != 0 {
                    let voter = self.voters[64 * word + bits.trailing_zeros() as usize].voter;
                    if let Some(claim) = self.find_or_insert_claim(table, voter, slot, votes) {
                        claim.add_votes(slot.end(), votes);
                    }
                    bits &= bits - 1;
                }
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
            && let Some(claim) = self.find_or_insert_claim(table, voter, reference.slot, votes)
        {
            claim.add_explicit_votes(reference.slot.end(), votes);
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
                    self.dropped_votes.insert_votes(voter, slot, votes);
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
        versions.iter().for_each(|reference| prefetch_line(&self.chains[reference.slot.sender]));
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

    /// Returns whether votes for `head` may have been evicted.
    pub fn has_evicted_claims(&self, head: Slot) -> bool {
        self.evictions[head.sender].has_lost_votes
    }

    /// Iterates over the votes for `head` that may have been dropped before this node knew its chain.
    pub fn iter_dropped_votes(&self, head: Slot) -> impl Iterator<Item = (Voter, Votes)> + '_ {
        let votes = self.dropped_votes.iter_votes(head).take_while(move |_| head.index() == 0);
        votes.map(|(number, votes)| (self.voters[number].voter, votes))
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

/// Adds to `ballot` the votes at `position` of the voters on whose branch the version lies: those in `known_bitmap`, and
/// those whose tag has matched there or at a descendant. Stores them in `branch_bitmap`, and returns whether others have voted.
fn bind_planes(
    vote_table: &VoteTable,
    position: usize,
    known_bitmap: &[u64],
    branch_bitmap: &mut [u64],
    ballot: &mut Ballot,
) -> bool {
    run_with_cpu_features(
        #[inline(always)]
        || {
            if let Some(matches) = vote_table.iter_plane(position, MATCH_PLANE) {
                ballot.update_plane(MATCH_PLANE, matches, |bound, bits| bound | bits);
            }
            branch_bitmap.copy_from_slice(ballot.get_plane(MATCH_PLANE));
            branch_bitmap.iter_mut().zip(known_bitmap).for_each(|(bits, known_bits)| *bits |= known_bits);
            let mut unbound_bits = 0;
            for plane in MATCH_PLANE + 1..PLANE_COUNT {
                let Some(voters) = vote_table.iter_plane(position, plane) else { continue };
                ballot.update_plane(plane, voters.zip(&*branch_bitmap), |bound, (bits, branch_bits)| {
                    unbound_bits |= bits & !branch_bits;
                    bound | bits & branch_bits
                });
            }
            unbound_bits != 0
        },
    )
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
                Located::Single(version) if self.table.is_on_branch(version, voter) => {
                    self.add_votes(*end, version, voter, kind);
                }
                _ => continue,
            }
            *end = 0;
        }
    }
}
