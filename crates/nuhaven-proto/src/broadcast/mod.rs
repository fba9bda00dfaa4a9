//! The broadcast protocol: which versions this node votes for, decides and delivers.
//!
//! Its inputs are verified headers and [`BoundVotes`]. It sends nothing, writes nothing and has no timer; it only labels
//! changes with the caller's time.
//!
//! | Module | Job |
//! |---|---|
//! | `rules` | The five rules |
//! | `evaluation` | Collects the facts for the rules, and takes the steps that they allow |
//! | `admission` | Which messages are stored and can be echoed |
//! | `release` | Which undelivered messages are discarded |
//! | `records` | Which updates are recorded, and what a delivery adds to the log |
//! | `carriers`, `overlap` | Which carriers get an echo |
//! | `promises` | A voter's side of the fence |
//! | `chain`, `tally`, `evidence` | State |
//! | `compaction` | The bound on the tallies and headers of undecided versions |
//! | `announcement` | This node's votes, as subscribers get them |
//! | `prefetching` | Cache hints for a batch of slots |
//! | `progress` | What is missing or stalled |
//! | `unbound_votes` | Whether a query can advance a stalled chain |
//! | `backlog_size` | The bytes that a catch-up may store |
//! | `pruned` | The history that most members have pruned |

mod admission;
mod announcement;
mod backlog_size;
mod carriers;
mod chain;
mod compaction;
mod evaluation;
mod evidence;
mod holes;
mod overlap;
mod prefetching;
mod progress;
mod promises;
mod pruned;
mod records;
mod release;
mod rules;
mod split_deque;
mod tally;
#[cfg(test)]
mod tests;
mod unbound_votes;
mod voter_ends;

use std::cell::{Cell, OnceCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

pub use admission::{Admission, compute_incarnation_rate};
use backlog_size::BacklogSize;
use carriers::CarrierIndex;
pub use chain::Ends;
use chain::{Chain, Version};
pub use evaluation::Permission;
pub use evidence::EvidenceSet;
pub use progress::{Backlog, Certainty, Stall};
use promises::{Promise, Proposals};
pub use pruned::PrunedHistory;
pub use records::{Delivery, UpdateState};
use tally::{Planes, Tally};

use crate::config::EchoWindows;
use crate::flow::Bucket;
use crate::frontier::Frontier;
use crate::member_table::MemberTable;
use crate::message::{Evidence, Header};
use crate::recorded::RecordedUpdates;
use crate::roster::{Roster, RosterHistory};
use crate::sample::{Samples, Voter};
use crate::storage::Gap;
use crate::types::{MemberId, MessageId, MessageRef, Slot, Votes};
use crate::votes::{BoundBallot, BoundVotes, Located, VersionTable};

/// What the caller must act on.
#[derive(Default)]
pub struct Changes {
    /// New votes of this node, to append to the log.
    pub votes: Vec<(MessageRef, Votes)>,
    /// Messages to release from the log.
    pub discarded: Vec<MessageRef>,
    /// Unrecorded originals whose echo is discarded, to append to the log before `discarded`.
    pub echo_floors: Vec<Slot>,
    pub missing: Vec<(Slot, Certainty)>,
    /// New versions, to which waiting votes may bind.
    pub inserted: Vec<MessageRef>,
    /// Unknown chains that a `prev` or a floor has named. Their senders may have earlier ones.
    pub discovered: Vec<Slot>,
    /// For each decision, the time since the message arrived.
    pub decision_times: Vec<Duration>,
}

pub struct Broadcast {
    member_id: MemberId,
    rosters: RosterHistory,
    /// The current version of `rosters`.
    roster: Arc<Roster>,
    first_overlapping_version: OnceCell<u16>,
    windows: EchoWindows,
    samples: Samples,
    now: Duration,
    frontier: Frontier,
    recorded: RecordedUpdates,
    /// The highest timestamp among each sender's records of message format 1, or the maximum if an earlier process knew it.
    format_1_timestamps: BTreeMap<MemberId, u64>,
    carriers: CarrierIndex,
    promises: MemberTable<Promise>,
    proposals: Proposals,
    /// Each sender's chains with undelivered versions, in ascending order.
    chains: MemberTable<Vec<Chain>>,
    evidence: EvidenceSet,
    incarnation_buckets: MemberTable<Bucket>,
    changed_chains: Vec<Slot>,
    deliverable_chains: VecDeque<Slot>,
    /// Pairs of an undelivered `prev` or an unrecorded original, and a slot that waits for it.
    waiters: BTreeSet<(Slot, Slot)>,
    unannounced_chains: Vec<Slot>,
    /// Chains in which this node's votes may not lie on one branch.
    forked_chains: BTreeSet<Slot>,
    chains_with_holes: BTreeSet<Slot>,
    /// See [`Self::set_unrecovered_senders`].
    unrecovered_senders: BTreeSet<MemberId>,
    must_restart_stream: bool,
    backlog: Backlog,
    backlog_size: BacklogSize,
    version_count: usize,
    /// See [`Self::charge_header`].
    added_bytes: Cell<usize>,
    pub changes: Changes,
}

impl Broadcast {
    pub fn new(
        member_id: MemberId,
        rosters: &RosterHistory,
        samples: Samples,
        frontier: Frontier,
        recorded: RecordedUpdates,
    ) -> Self {
        let roster = rosters.current().roster().clone();
        let mut broadcast = Self {
            rosters: rosters.clone(),
            first_overlapping_version: OnceCell::new(),
            recorded,
            format_1_timestamps: BTreeMap::new(),
            carriers: CarrierIndex::default(),
            promises: MemberTable::default(),
            proposals: Proposals::default(),
            member_id,
            windows: EchoWindows::new(&roster),
            roster,
            samples,
            frontier,
            now: Duration::ZERO,
            chains: MemberTable::default(),
            evidence: EvidenceSet::default(),
            incarnation_buckets: MemberTable::default(),
            changed_chains: Vec::new(),
            deliverable_chains: VecDeque::new(),
            waiters: BTreeSet::new(),
            unannounced_chains: Vec::new(),
            forked_chains: BTreeSet::new(),
            chains_with_holes: BTreeSet::new(),
            unrecovered_senders: BTreeSet::new(),
            must_restart_stream: false,
            backlog: Backlog::default(),
            backlog_size: BacklogSize::default(),
            version_count: 0,
            added_bytes: Cell::new(0),
            changes: Changes::default(),
        };
        let last_slots = Vec::from_iter(broadcast.frontier.chains().map(|chain| chain.last));
        last_slots.into_iter().for_each(|slot| broadcast.raise_promise(slot));
        broadcast
    }

    pub fn set_time(&mut self, now: Duration) {
        self.now = now;
    }

    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    pub fn frontier(&self) -> &Frontier {
        &self.frontier
    }

    pub fn recorded(&self) -> &RecordedUpdates {
        &self.recorded
    }

    pub fn samples(&self) -> &Samples {
        &self.samples
    }

    pub fn evidence(&self) -> &EvidenceSet {
        &self.evidence
    }

    /// As of the last [`Self::compact_chains`].
    pub fn version_count(&self) -> usize {
        self.version_count
    }

    /// Adds a header that is verified under `roster`. With `is_stored`, the log has the whole message.
    pub fn insert_header(&mut self, header: Header, roster: &Roster, is_stored: bool) {
        let (reference, size) = (header.reference(), header.message_size());
        let (index, position) = self.find_or_insert_version(reference);
        let is_expected = self.is_expected(reference.slot);
        self.charge_header(&header);
        if header.is_carrier() {
            self.carriers.insert_carrier(&header);
        }
        let chain = &mut self.chains[reference.slot.sender][index];
        chain.has_expected_messages |= is_expected;
        if chain.thresholds.is_none() {
            chain.thresholds = Some(self.samples.load_thresholds(roster));
            chain.signing_key = roster.get_active(reference.slot.sender).map(|member| member.keys.signing);
            chain.update_key_state(&self.roster, &self.evidence);
            chain.are_all_changed = true;
        }
        chain.set_header(self.now, position, header, &self.samples);
        if is_stored {
            chain.set_stored_size(position, size);
            self.backlog_size.record_message(chain, reference.slot.index(), size);
        } else {
            self.backlog_size.record_header(chain, reference.slot.index());
        }
        chain.discard_timeout_start = self.now;
        // An arrival ends the pull of its slot, in which another version may still be missing.
        if chain.is_forked && reference.slot.index() < chain.scanned_end {
            let other_target = chain.find_target(reference.slot.index());
            self.changes.missing.extend(other_target.map(|target| (target.slot, Certainty::Voted)));
        }
    }

    /// Frees a header that the log has, and compacts its chain. The header is read again when it is needed.
    pub fn release_header(&mut self, reference: MessageRef) {
        let (index, position) = self.find_or_insert_version(reference);
        let chain = &mut self.chains[reference.slot.sender][index];
        chain.versions[position].details.take_if(|_| reference.slot.index() > 0);
        if !chain.is_compacted() {
            chain.compact_to_head();
        }
    }

    /// Adds a version of which only the id is known, and that an honest member has voted for.
    pub fn insert_reference(&mut self, reference: MessageRef) {
        if !self.frontier.contains(reference.slot) {
            self.find_or_insert_version(reference);
            self.raise_ends(reference.slot, Ends { voted: reference.slot.end(), ..Ends::default() });
        }
    }

    /// Adds votes that an earlier process of this node has cast.
    pub fn restore_votes(&mut self, reference: MessageRef, votes: Votes) {
        let (index, position) = self.find_or_insert_version(reference);
        let chain = &mut self.chains[reference.slot.sender][index];
        chain.versions[position].votes |= votes;
        chain.count_own_votes(position, &self.samples, self.member_id, votes);
        self.unannounced_chains.push(chain.first);
        if votes.contains(Votes::ECHO) {
            // A damaged carrier may have held any earlier original.
            if reference.slot.seq.is_carrier() && !chain.versions[position].is_signed {
                self.recorded.raise_echo_floor(reference.slot);
            }
            self.raise_promise(reference.slot);
        }
    }

    pub fn raise_ends(&mut self, slot: Slot, ends: Ends) {
        let known = self.get_chain(slot).map(|chain| chain.ends).unwrap_or_default();
        let known = known.max(Ends::from_delivered(self.frontier.get_next_index(slot)));
        if known.max(ends) != known {
            let index = self.mark_changed(slot);
            self.chains[slot.sender][index].ends = known.max(ends);
        }
    }

    /// Call it before adding the chain of `slot`, which precedes another chain of its sender.
    pub fn record_earlier_chain(&mut self, slot: Slot) {
        if self.get_chain(slot).is_none() && self.frontier.get_chain(slot).is_none() {
            self.changes.discovered.push(slot.chain());
        }
    }

    pub fn add_evidence(&mut self, signing_key: [u8; 32], evidence: Evidence) {
        let slot = evidence.first.slot();
        self.evidence.insert(signing_key, evidence);
        self.chains[slot.sender].iter_mut().for_each(|chain| chain.update_key_state(&self.roster, &self.evidence));
        self.unannounced_chains.extend(self.get_chain(slot).map(|chain| chain.first));
    }

    /// Applies a new current roster, or new content of any version after a fork of the roster. Returns the voters
    /// whose votes it has forgotten.
    pub fn handle_rosters(&mut self, rosters: &RosterHistory) -> Vec<Voter> {
        (self.rosters, self.roster) = (rosters.clone(), rosters.current().roster().clone());
        self.first_overlapping_version.take();
        self.windows = EchoWindows::new(&self.roster);
        self.evidence.retain_listed_keys(rosters);
        let mut removed_voters = self.samples.set_roster(&self.roster);
        removed_voters.retain(|voter| voter.member != self.member_id);
        let mut removed_bitmap = vec![0; self.samples.word_count()];
        removed_voters.iter().for_each(|voter| removed_bitmap[voter.word()] |= voter.bit());
        for chain in self.chains.values_mut().flatten().filter(|chain| chain.thresholds.is_some()) {
            let roster = rosters.get(chain.first.seq.roster_version());
            if chain.signing_key == rosters.get_signing_key(chain.first) {
                chain.thresholds = roster.map(|roster| self.samples.load_thresholds(roster));
            } else {
                while let Some(position) = chain.versions.len().checked_sub(1) {
                    self.changes.discarded.push(chain.get_reference(position));
                    chain.remove_version(position);
                }
                (chain.thresholds, chain.signing_key, chain.is_forked, chain.scanned_end) = (None, None, true, 0);
            }
            chain.update_key_state(&self.roster, &self.evidence);
        }
        for chain in self.chains.values_mut().flatten() {
            chain.recount_votes(&self.samples, &removed_bitmap, self.member_id);
        }
        self.mark_all_changed();
        removed_voters
    }

    /// Skips history that no member serves.
    pub fn skip_history(&mut self, gap: Gap) {
        let index = self.mark_changed(gap.last);
        let chain = &mut self.chains[gap.last.sender][index];
        self.must_restart_stream |= chain.versions.iter().any(|version| !version.votes.is_empty());
        chain.advance(self.now, gap.last.index(), gap.last_id);
        chain.scanned_end = 0;
        self.frontier.advance(gap.last, gap.last_id, None);
        self.unannounced_chains.push(gap.last.chain());
        self.recorded.record_gap(gap);
        self.raise_promise(gap.last);
        let first = if gap.last.seq.is_carrier() { *Slot::range_of(gap.last.sender).start() } else { gap.last.chain() };
        self.wake_waiters_in(first..=gap.last);
    }

    /// Evaluates every chain again, after a change of the [`Permission`].
    pub fn mark_all_changed(&mut self) {
        self.list_senders().into_iter().for_each(|sender| self.mark_sender_changed(sender));
    }

    /// Lists the senders that have a chain.
    fn list_senders(&self) -> Vec<MemberId> {
        self.chains.values().filter_map(|chains| Some(chains.first()?.first.sender)).collect()
    }

    /// Lets [`Permission::Feedback`] vote for the decided versions up to `slot`, which a peer has queried.
    pub fn record_query(&mut self, slot: Slot) {
        let Some(chain) = self.get_chain(slot) else { return };
        let queried_end = slot.end().min(chain.ends.delivered);
        if queried_end > chain.queried_end.max(chain.next_index) {
            let index = self.mark_changed(slot);
            let chain = &mut self.chains[slot.sender][index];
            (chain.queried_end, chain.are_all_changed) = (queried_end, true);
        }
    }

    pub fn mark_sender_changed(&mut self, sender: MemberId) {
        for chain in &mut self.chains[sender] {
            chain.are_all_changed = true;
            if !std::mem::replace(&mut chain.is_changed, true) {
                self.changed_chains.push(chain.first);
            }
        }
    }

    pub fn has_changes(&self) -> bool {
        !self.changed_chains.is_empty() || !self.deliverable_chains.is_empty()
    }

    pub fn is_decided(&self, reference: MessageRef) -> bool {
        self.get_version(reference).is_some_and(|version| version.is_decided)
    }

    /// Returns whether `echo_threshold` members have echoed the version, or an honest one has committed it.
    pub fn has_echo_quorum(&self, reference: MessageRef) -> bool {
        let threshold =
            self.get_chain(reference.slot).map_or(u16::MAX, |chain| self.get_quorums(chain).votes.echo_threshold);
        reference.slot.index() < self.get_ends(reference.slot).committed
            || self.get_version(reference).is_some_and(|version| version.tally.get_counts(0).echoes >= threshold)
    }

    pub fn is_stored(&self, reference: MessageRef) -> bool {
        self.get_version(reference).is_some_and(Version::is_stored)
    }

    /// Returns the stored, undelivered version of `slot` with `id`, or else the one that has come furthest.
    pub fn find_stored(&self, slot: Slot, id: Option<MessageId>) -> Option<MessageRef> {
        let chain = self.get_chain(slot)?;
        let versions = chain.versions.range(chain.find_slot(slot.index()));
        let stored = versions.filter(|version| version.is_stored() && id.is_none_or(|id| id == version.id));
        Some(MessageRef { slot, id: stored.max_by_key(|version| (version.is_decided, version.votes.0))?.id })
    }

    pub fn is_forked(&self, slot: Slot) -> bool {
        self.get_chain(slot).is_some_and(|chain| chain.is_forked)
    }

    /// Returns the number of undelivered versions in the chain of `slot`.
    pub fn count_versions(&self, slot: Slot) -> usize {
        self.get_chain(slot).map_or(0, |chain| chain.versions.len())
    }

    /// Returns whether `slot` is delivered or has a verified header.
    pub fn is_slot_signed(&self, slot: Slot) -> bool {
        let is_signed =
            |chain: &Chain| chain.find_slot(slot.index()).any(|position| chain.versions[position].is_signed);
        self.frontier.contains(slot) || self.get_chain(slot).is_some_and(is_signed)
    }

    /// Returns the header of an undelivered version, if it is in memory.
    pub fn get_header(&self, reference: MessageRef) -> Option<&Header> {
        Some(&self.get_version(reference)?.details.as_ref()?.header)
    }

    fn get_version(&self, MessageRef { slot, id }: MessageRef) -> Option<&Version> {
        let chain = self.get_chain(slot)?;
        Some(&chain.versions[chain.find_version(slot.index(), id)?])
    }

    #[inline]
    fn search_chain(&self, slot: Slot) -> Result<usize, usize> {
        self.chains[slot.sender].binary_search_by_key(&slot.chain().seq, |chain| chain.first.seq)
    }

    fn get_chain(&self, slot: Slot) -> Option<&Chain> {
        Some(&self.chains[slot.sender][self.search_chain(slot).ok()?])
    }

    /// Queues the chain of `slot` for evaluation, and returns its index among its sender's chains.
    fn mark_changed(&mut self, slot: Slot) -> usize {
        let index = self.search_chain(slot).unwrap_or_else(|index| {
            let last_id = self.frontier.get_chain(slot).and_then(|chain| chain.last_id);
            let next_index = self.frontier.get_next_index(slot);
            let chains = &mut self.chains[slot.sender];
            chains.reserve_exact(1);
            chains.insert(
                index,
                Chain {
                    first: slot.chain(),
                    next_index,
                    last_id,
                    advanced_at: self.now,
                    awaited_since: self.now,
                    ..Chain::default()
                },
            );
            index
        });
        if !std::mem::replace(&mut self.chains[slot.sender][index].is_changed, true) {
            self.changed_chains.push(slot.chain());
        }
        index
    }

    fn find_or_insert_version(&mut self, reference: MessageRef) -> (usize, usize) {
        let MessageRef { slot, id } = reference;
        let index = self.mark_changed(slot);
        let chain = &mut self.chains[slot.sender][index];
        let version_count = chain.versions.len();
        let position = chain.find_or_insert(slot.index(), id, &self.samples);
        if chain.versions.len() > version_count {
            self.changes.inserted.push(reference);
            chain.scanned_end = chain.scanned_end.min(if chain.is_forked { slot.index() } else { u32::MAX });
        }
        (index, position)
    }

    /// Wakes the chains that wait for `last`, or for an earlier slot of its chain.
    fn wake_waiters(&mut self, last: Slot) {
        self.wake_waiters_in(last.chain()..=last);
    }

    fn wake_waiters_in(&mut self, slots: std::ops::RangeInclusive<Slot>) {
        let range = (*slots.start(), Slot::default())..=(*slots.end(), *Slot::range_of(MemberId(u16::MAX)).end());
        while let Some((_, waiter)) = self.waiters.extract_if(range.clone(), |_| true).next() {
            if self.search_chain(waiter).is_ok() {
                let index = self.mark_changed(waiter);
                self.chains[waiter.sender][index].mark_slot_changed(waiter.index());
                self.deliverable_chains.push_back(waiter.chain());
            }
        }
    }
}

/// Valid until the next insertion or delivery.
#[derive(Clone, Copy)]
pub struct VersionHandle {
    sender: MemberId,
    chain_index: usize,
    position: usize,
}

impl VersionTable for Broadcast {
    type Handle = VersionHandle;

    fn get_next_index(&self, slot: Slot) -> u32 {
        self.frontier.get_next_index(slot)
    }

    fn is_chain_active(&self, slot: Slot) -> bool {
        self.search_chain(slot).is_ok()
            || self.frontier.get_chains(slot.sender).last().is_some_and(|latest| latest.last.chain() == slot.chain())
    }

    #[inline]
    fn locate_slot(&self, slot: Slot) -> Located<VersionHandle> {
        let Ok(chain_index) = self.search_chain(slot) else {
            return if self.frontier.contains(slot) { Located::Decided } else { Located::Unknown };
        };
        let chain = &self.chains[slot.sender][chain_index];
        if slot.index() < chain.next_index {
            return Located::Decided;
        }
        let positions = chain.find_slot(slot.index());
        match positions.len() {
            0 => Located::Unknown,
            _ if positions.clone().any(|position| chain.versions[position].is_decided) => Located::Decided,
            1 => Located::Single(VersionHandle { sender: slot.sender, chain_index, position: positions.start }),
            _ => Located::Several,
        }
    }

    fn locate_version(&self, MessageRef { slot, id }: MessageRef) -> Option<VersionHandle> {
        let chain_index = self.search_chain(slot).ok()?;
        let position = self.chains[slot.sender][chain_index].find_version(slot.index(), id)?;
        Some(VersionHandle { sender: slot.sender, chain_index, position })
    }

    #[inline]
    fn get_id(&self, handle: VersionHandle) -> &MessageId {
        &self.chains[handle.sender][handle.chain_index].versions[handle.position].id
    }

    #[inline]
    fn get_branch_bitmap(&self, handle: VersionHandle) -> &[u64] {
        let chain = &self.chains[handle.sender][handle.chain_index];
        chain.get_tally(handle.position).map_or(&[], Tally::get_branch_bitmap)
    }

    fn prefetch_slots(&self, slots: impl Iterator<Item = Slot> + Clone) {
        self.prefetch_versions(slots);
    }

    #[inline]
    fn prefetch_votes(&self, handle: VersionHandle) {
        self.chains[handle.sender][handle.chain_index].versions[handle.position].tally.prefetch_words();
    }

    fn clear_branches(&mut self, voter: Voter) {
        for chain in self.chains.values_mut().flatten() {
            let last_position = chain.versions.len().saturating_sub(1);
            let has_one_tally =
                last_position > 0 && !chain.is_forked && chain.get_tally_position(last_position) == Some(0);
            let versions = chain.versions.iter_mut().take(if has_one_tally { 1 } else { usize::MAX });
            versions.for_each(|version| version.tally.clear_branch(voter));
        }
    }

    fn count_slot_votes(&mut self, slot_votes: BoundBallot<'_, VersionHandle>) {
        let (handle, next_handle, ballot) = slot_votes.into_parts();
        let chain = &mut self.chains[handle.sender][handle.chain_index];
        if chain.count_slot_votes(handle.position, next_handle.map(|next| next.position), &self.samples, ballot)
            && !std::mem::replace(&mut chain.is_changed, true)
        {
            self.changed_chains.push(chain.first);
        }
    }

    #[inline]
    fn count_votes(&mut self, bound: BoundVotes<VersionHandle>) {
        let (handle, (word, bits), votes) = (bound.version(), bound.voters(), bound.votes());
        let planes = if bound.has_explicit_id() { Planes::from_explicit(votes) } else { Planes::from_stream(votes) };
        let chain = &mut self.chains[handle.sender][handle.chain_index];
        if chain.count_votes(handle.position, &self.samples, planes, word, bits)
            && !std::mem::replace(&mut chain.is_changed, true)
        {
            self.changed_chains.push(chain.first);
        }
    }
}
