//! What this node lacks, and which chains do not advance.

use std::cmp::Reverse;
use std::time::Duration;

use super::Broadcast;
use super::chain::{Chain, Ends, Version};
use super::rules::{Facts, apply_rules};
use crate::timeouts::LAG_TIMEOUT;
use crate::types::{MessageId, Slot, Votes};
use crate::wire::Target;

/// Every chain may fetch this many slots beyond its share of the lookahead.
const MIN_LOOKAHEAD: u32 = 32;
/// A chain whose fetched messages nobody can confirm fetches this many more at a time, to reach one that somebody can.
const LOOKAHEAD_STEP: u32 = 1024;
/// They take about 90 MB.
const MAX_CATCH_UP_VERSIONS: usize = 150_000;
/// The resolution of a relative position in a backlog.
const POSITION_SCALE: u64 = 1 << 16;
const VOTE_ROUND_COUNT: u32 = 3;
/// Bounds the walk from a blocked message to the cause.
const MAX_DEPENDENCY_DEPTH: usize = 256;

/// Why a missing message is assumed to exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Certainty {
    /// A later message of its chain has arrived. Its sender may withhold it.
    Hole,
    /// An honest member has voted for it. A push may be on its way.
    Voted,
    Committed,
}

/// The sums of [`Ends`] over all chains, less what is delivered.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backlog {
    pub voted: u64,
    pub committed: u64,
    pub delivered: u64,
    /// The missing slots that are reported at most.
    lookahead_count: u64,
}

impl Backlog {
    pub(super) fn get_lookahead(&self, backlog_count: u32) -> u32 {
        MIN_LOOKAHEAD + (self.lookahead_count * u64::from(backlog_count) / self.voted.max(1)) as u32
    }
}

/// A chain that does not advance.
#[derive(Clone, Copy, Debug)]
pub struct Stall {
    /// The chain's head or, if a message is missing, the first slot that is not both decided and stored. Chains that wait
    /// for each other are thereby searched at the same time.
    pub head: Slot,
    /// The last slot of the run of headers from the head, or without one the last known slot. `None` if it is decided.
    pub undecided_tip: Option<Slot>,
    /// The first slot without a header, if it has been reported as missing.
    pub first_missing: Option<Slot>,
    /// Most members have pruned `first_missing`.
    pub is_pruned: bool,
    pub ends: Ends,
    /// The head is decided and stored, so it waits only for another chain.
    pub is_head_complete: bool,
    pub is_head_echoed: bool,
    /// The highest count for a version of the head.
    pub voter_count: u16,
    /// Votes have arrived that only an explicit id would make count.
    pub needs_all_votes: bool,
    /// This node is ready for a head that gets no more echoes. Followers may hold the missing votes, and send no frames.
    pub needs_follower_votes: bool,
    /// The run of headers from the head has grown within the timeout, so it may still reach the tips of other voters.
    pub is_growing: bool,
    /// An honest member has committed the head so recently that the other commits may still be in transit.
    pub has_commits_in_transit: bool,
    /// It is delivered elsewhere, and fetches no further until a query has confirmed `undecided_tip`.
    pub needs_confirmation: bool,
    /// The chain has been compacted.
    pub has_uncounted_votes: bool,
    pub changed_at: Duration,
}

impl Chain {
    /// Returns what to pull for the slot at `index`, if anything.
    pub(super) fn find_target(&self, index: u32) -> Option<Target> {
        let (slot, versions) = (self.first.with_index(index), self.versions.range(self.find_slot(index)));
        let id = match versions.clone().find(|version| version.is_decided) {
            _ if index < self.next_index => return None,
            Some(decided) => Some((!decided.is_stored()).then_some(decided.id)?),
            None if versions.len() == 0 => None,
            // A version with fewer ready votes may be abandoned, and held by nobody.
            None => {
                let unsigned = versions.filter(|version| !version.is_signed);
                Some(unsigned.min_by_key(|version| Reverse(version.tally.get_counts(0).readies))?.id)
            }
        };
        Some(Target { slot, id })
    }

    /// Returns the last slot that an honest member has delivered, unless this node has too.
    pub(super) fn get_last_delivered_elsewhere(&self) -> Option<Slot> {
        (self.ends.delivered > self.next_index).then(|| self.first.with_index(self.ends.delivered - 1))
    }

    /// True if an honest member has committed the head, or the chain has lately advanced to one whose votes are uncounted.
    fn may_head_be_stable(&self, now: Duration) -> bool {
        let has_advanced = self.next_index > 0 && now < self.advanced_at + LAG_TIMEOUT;
        self.ends.committed > self.next_index || (has_advanced && self.uncounted_end > self.next_index)
    }

    /// Returns the first slot that this node needs for its votes on new messages. With `is_unrecovered`, a decided `prev`
    /// counts as voted for, so it needs the id of the last delivery elsewhere too.
    pub(super) fn get_first_voting_index(&self, is_unrecovered: bool) -> u32 {
        let lacks_id = |&index: &u32| {
            is_unrecovered && !self.versions.range(self.find_slot(index)).any(|version| version.is_decided)
        };
        self.ends.delivered.checked_sub(1).filter(lacks_id).unwrap_or(self.ends.delivered)
    }

    pub(super) fn find_complete_head(&self) -> Option<&Version> {
        self.versions.range(self.find_slot(self.next_index)).find(|version| version.is_decided && version.is_stored())
    }

    /// Other members may deliver and cite the head at any time, so it has only the last round's part of the timeout.
    fn awaits_commits(&self) -> bool {
        self.next_index < self.awaited_committed_end
            && self.versions.front().is_some_and(|head| head.index == self.next_index && !head.is_decided)
    }

    fn are_commits_overdue(&self, now: Duration, stall_timeout: Duration) -> bool {
        now >= self.committed_since + stall_timeout / VOTE_ROUND_COUNT
    }

    /// Returns whether the chain is stalled, and this node's `vote_ends` include an echo that too few members have followed
    /// for the others to pull its message.
    pub(super) fn is_ahead_of_others(&self, now: Duration, stall_timeout: Duration, vote_ends: [u32; 4]) -> bool {
        let index = self.ends.voted.max(vote_ends[1]);
        now >= self.awaited_since + stall_timeout
            && index < vote_ends[0]
            && !self.has_arrived_within(index, now, stall_timeout / VOTE_ROUND_COUNT)
    }

    fn has_arrived_within(&self, index: u32, now: Duration, duration: Duration) -> bool {
        let mut details = self.versions.range(self.find_slot(index)).filter_map(|version| version.details.as_ref());
        details.any(|details| now < details.received_at + duration)
    }

    /// True from half of the lookahead, so that the query overlaps the rest of the fetch.
    fn needs_confirmation(&self) -> bool {
        let min_fetched_count = if self.is_fetch_suspended { 1 } else { 2 };
        (self.next_index + min_fetched_count..self.ends.delivered).contains(&self.scanned_end)
            && self.get_signed_end() >= self.next_index.midpoint(self.scanned_end)
    }
}

impl Broadcast {
    pub fn set_lookahead(&mut self, lookahead_count: u64) {
        self.backlog.lookahead_count = lookahead_count;
    }

    pub fn backlog(&self) -> Backlog {
        self.backlog
    }

    pub fn find_target(&self, slot: Slot) -> Option<Target> {
        match self.get_chain(slot) {
            Some(chain) => chain.find_target(slot.index()),
            None => (!self.frontier.contains(slot)).then_some(Target { slot, id: None }),
        }
    }

    pub fn get_ends(&self, slot: Slot) -> Ends {
        let ends = self.get_chain(slot).map(|chain| chain.ends).unwrap_or_default();
        ends.max(Ends::from_delivered(self.frontier.get_next_index(slot)))
    }

    pub fn extend_lookahead(&mut self, slot: Slot) {
        let index = self.mark_changed(slot);
        let chain = &mut self.chains[slot.sender][index];
        chain.extra_lookahead = chain.get_signed_end() - chain.next_index + LOOKAHEAD_STEP;
    }

    /// Each chain fetches ahead by its share of the backlog, so all chains cover about the same period of history.
    pub(super) fn update_progress(&mut self, chain: &mut Chain) {
        let totals = &mut self.backlog;
        for (total, counted, end) in [
            (&mut totals.voted, &mut chain.backlog.voted, chain.ends.voted),
            (&mut totals.committed, &mut chain.backlog.committed, chain.ends.committed),
            (&mut totals.delivered, &mut chain.backlog.delivered, chain.ends.delivered),
        ] {
            *total -= u64::from(std::mem::replace(counted, end.saturating_sub(chain.next_index)));
            *total += u64::from(*counted);
        }
        if chain.next_index >= chain.awaited_committed_end {
            (chain.committed_since, chain.awaited_committed_end) = (self.now, chain.ends.committed);
        }
        let start = chain.next_index.max(chain.floor);
        // A missing slot is reported again once it is committed, so that it overtakes those that are not.
        let committed_start = std::mem::replace(&mut chain.scanned_committed_end, chain.ends.committed);
        for index in start.max(committed_start)..chain.ends.committed.min(chain.scanned_end) {
            self.changes.missing.extend(chain.find_target(index).map(|target| (target.slot, Certainty::Committed)));
        }
        // These may be beyond the lookahead, or the room in the log.
        if self.unrecovered_senders.contains(&chain.first.sender) {
            let first_index = chain.get_first_voting_index(true).max(start).max(chain.scanned_end);
            for index in first_index.max(chain.scanned_voting_end)..chain.ends.voted {
                self.changes.missing.extend(chain.find_target(index).map(|target| (target.slot, Certainty::Voted)));
            }
            chain.scanned_voting_end = chain.ends.voted;
        }
        if chain.ends.voted <= start.max(chain.scanned_end)
            || (chain.is_fetch_suspended && chain.scanned_end > start + chain.extra_lookahead)
        {
            return;
        }
        // The sender's later chains wait for this one, so their backlog counts for it too.
        let may_borrow = self.version_count < MAX_CATCH_UP_VERSIONS;
        let later = self.chains[chain.first.sender].iter().filter(|other| may_borrow && other.first > chain.first);
        let backlog_count = later.fold(chain.backlog.voted, |sum, other| sum.saturating_add(other.backlog.voted));
        let end = chain.ends.voted.min(start + chain.extra_lookahead + totals.get_lookahead(backlog_count));
        for index in start.max(chain.scanned_end)..end {
            let certainty = if index < chain.ends.committed { Certainty::Committed } else { Certainty::Voted };
            self.changes.missing.extend(chain.find_target(index).map(|target| (target.slot, certainty)));
        }
        chain.scanned_end = chain.scanned_end.max(end);
    }

    /// Orders the missing slots by their relative position in their sender's backlog, which approximates their age. The
    /// oldest are the first to be deliverable here, and the first to be pruned elsewhere.
    pub fn sort_missing_slots(&self, mut missing: Vec<(Slot, Certainty)>) -> Vec<(Slot, Certainty)> {
        missing.sort_by_cached_key(|&(slot, _)| {
            let mut position = u64::from(slot.index().saturating_sub(self.frontier.get_next_index(slot)));
            let mut total = 1;
            for chain in &self.chains[slot.sender] {
                total += u64::from(chain.backlog.voted);
                position += if chain.first < slot.chain() { u64::from(chain.backlog.voted) } else { 0 };
            }
            position * POSITION_SCALE / total
        });
        missing
    }

    /// Lists the last slot of each undecided run of fetched history. No frame names its id, so only a query can decide it.
    pub fn list_unconfirmed_tips(&self) -> Vec<Slot> {
        let behind =
            self.chains.values().flatten().filter(|chain| chain.ends.delivered > chain.next_index.max(chain.floor));
        let find_tip = |chain: &Chain| {
            let index = chain.get_signed_end().checked_sub(1)?;
            let is_decided = chain.versions.range(chain.find_slot(index)).any(|version| version.is_decided);
            let is_inside = (chain.next_index.max(chain.floor)..chain.ends.delivered - 1).contains(&index);
            (is_inside && !is_decided).then(|| chain.first.with_index(index))
        };
        behind.filter_map(find_tip).collect()
    }

    /// Lists the chains in which a slot has waited for `timeout`, that most members have pruned, or that lack votes since they were compacted.
    pub fn list_stalls(&self, timeout: Duration) -> impl Iterator<Item = Stall> + '_ {
        let is_stalled = move |chain: &&Chain| {
            self.now >= chain.awaited_since + timeout
                || (chain.are_commits_overdue(self.now, timeout) && chain.awaits_commits())
                || chain.uncounted_end.max(chain.floor) > chain.next_index
                || chain.needs_confirmation()
        };
        self.chains.values().flatten().filter(is_stalled).map(move |chain| self.describe_stall(chain, timeout))
    }

    fn describe_stall(&self, chain: &Chain, timeout: Duration) -> Stall {
        let is_head_signed = chain.versions.range(chain.find_slot(chain.next_index)).any(|version| version.is_signed);
        // A compacted chain counts only the votes for its first slots.
        let max_end = if chain.ends.committed <= chain.next_index { chain.get_tally_end() } else { u32::MAX };
        let (signed_end, scanned_end) = (chain.get_signed_end_up_to(max_end), chain.scanned_end.min(max_end));
        // The slots that a suspended chain has yet to fetch may be pruned while it waits.
        let is_tip_decided =
            || chain.versions.range(chain.find_slot(signed_end.wrapping_sub(1))).any(|version| version.is_decided);
        let has_missing = signed_end < scanned_end.max(chain.floor) || (chain.is_fetch_suspended && is_tip_decided());
        let complete = chain
            .versions
            .iter()
            .take_while(|_| has_missing)
            .filter(|version| version.is_decided && version.is_stored());
        let head_index = complete.fold(chain.next_index, |end, version| end + u32::from(version.index == end));
        let heads = chain.find_slot(head_index);
        let quorums = self.get_quorums(chain);
        let needs_all_votes = |position| {
            let (facts, version) = (self.collect_vote_facts(chain, position), &chain.versions[position]);
            let facts_without_margin = Facts { counts: version.tally.get_counts(0), ..facts };
            apply_rules(&facts, &quorums) != apply_rules(&facts_without_margin, &quorums)
        };
        let tip_index =
            if is_head_signed { Some(signed_end - 1) } else { chain.versions.back().map(|version| version.index) };
        let is_undecided =
            |&index: &u32| !chain.versions.range(chain.find_slot(index)).any(|version| version.is_decided);
        Stall {
            head: chain.first.with_index(head_index),
            undecided_tip: tip_index.filter(is_undecided).map(|index| chain.first.with_index(index)),
            first_missing: has_missing.then(|| chain.first.with_index(signed_end)),
            is_pruned: signed_end < chain.floor,
            ends: chain.ends,
            is_head_complete: chain
                .versions
                .range(heads.clone())
                .any(|version| version.is_decided && version.is_stored()),
            is_head_echoed: chain.versions.range(heads.clone()).any(|version| version.votes.contains(Votes::ECHO)),
            voter_count: chain
                .versions
                .iter()
                .take(2)
                .map(|version| version.tally.get_voter_count(0))
                .max()
                .unwrap_or(0),
            needs_all_votes: chain.uncounted_end > chain.next_index || heads.clone().any(needs_all_votes),
            needs_follower_votes: !chain.is_echoable
                && chain.versions.range(heads.clone()).any(|version| version.votes.contains(Votes::READY)),
            is_growing: is_head_signed && chain.has_arrived_within(signed_end - 1, self.now, timeout),
            has_commits_in_transit: chain.ends.delivered <= chain.next_index
                && chain.awaits_commits()
                && !chain.are_commits_overdue(self.now, timeout),
            needs_confirmation: chain.needs_confirmation(),
            has_uncounted_votes: chain.uncounted_end > chain.next_index,
            changed_at: chain.changed_at,
        }
    }

    /// Returns whether a long catch-up has accumulated so many pushed messages that it must fetch the rest later.
    pub fn is_full_of_later_messages(&self) -> bool {
        (self.version_count > MAX_CATCH_UP_VERSIONS && self.backlog.delivered > MAX_CATCH_UP_VERSIONS as u64)
            || self.backlog_size.is_full_of_later_messages()
    }

    /// Lists the last slot of each chain that an honest member has delivered and this node has not.
    pub fn list_delivered_elsewhere(&self) -> impl Iterator<Item = Slot> + '_ {
        self.chains.values().flatten().filter_map(Chain::get_last_delivered_elsewhere)
    }

    /// Lists the last slot that may be stable in each chain that lacks one.
    pub fn list_proof_targets(&self) -> Vec<Slot> {
        let to_target = |chain: &Chain| {
            // The votes for the later versions of such a chain are counted at an ancestor, or not at all.
            let has_uncounted_votes = chain.is_compacted() || chain.uncounted_end > chain.next_index;
            let known_end =
                chain.versions.back().filter(|_| has_uncounted_votes).map_or(0, |version| version.index + 1);
            chain.first.with_index(known_end.max(chain.ends.committed).max(chain.next_index + 1) - 1)
        };
        self.chains.values().flatten().filter(|chain| chain.may_head_be_stable(self.now)).map(to_target).collect()
    }

    /// Returns whether `target` is undelivered, and the next slot of its chain may be stable.
    pub fn is_target_pending(&self, target: Slot) -> bool {
        self.get_chain(target)
            .is_some_and(|chain| chain.next_index <= target.index() && chain.may_head_be_stable(self.now))
    }

    /// Byzantine votes can decide a superseded message after every honest member has released it. It is still
    /// searched for, but is no history that this node lacks. A `slot` beyond the head clears the mark.
    pub fn set_head_unavailable(&mut self, slot: Slot, is_unavailable: bool) {
        if let Ok(index) = self.search_chain(slot) {
            let chain = &mut self.chains[slot.sender][index];
            chain.is_head_unavailable = is_unavailable && chain.head() == slot;
        }
    }

    /// Returns whether the delivery of `slot` waits for a head that [`Self::set_head_unavailable`] has marked.
    pub fn awaits_unavailable_message(&self, slot: Slot) -> bool {
        self.find_blocking_chain(slot).is_some_and(|chain| chain.is_head_unavailable)
    }

    /// Returns the undecided head that the delivery of `slot` waits for, if there is one.
    pub fn find_undecided_dependency(&self, slot: Slot) -> Option<Slot> {
        let is_undecided =
            |chain: &&Chain| !chain.versions.range(chain.find_slot(chain.next_index)).any(|version| version.is_decided);
        self.find_blocking_chain(slot).filter(is_undecided).map(Chain::head)
    }

    /// Returns the chain whose undecided or missing head the delivery of `slot` waits for.
    fn find_blocking_chain(&self, slot: Slot) -> Option<&Chain> {
        self.find_awaited_chain(slot).filter(|chain| chain.find_complete_head().is_none())
    }

    /// Returns the chain whose head the delivery of `slot` waits for, and that waits for no other slot.
    fn find_awaited_chain(&self, mut slot: Slot) -> Option<&Chain> {
        for _ in 0..MAX_DEPENDENCY_DEPTH {
            let chain = self.get_chain(slot)?;
            let header = chain.find_complete_head().and_then(|head| Some(&head.details.as_ref()?.header));
            let Some(header) = header else { return Some(chain) };
            slot = match header.prev().filter(|prev| !self.frontier.contains(prev.slot)) {
                Some(prev) => prev.slot,
                None => match self.find_awaited_update(header) {
                    Some(cited) => self.find_recording_chain(cited).map_or(cited, Chain::head),
                    None => return Some(chain),
                },
            };
        }
        None
    }

    /// Returns the first chain whose backlog may record the original in `cited`: its own, or a later one of carriers.
    fn find_recording_chain(&self, cited: Slot) -> Option<&Chain> {
        self.chains[cited.sender].iter().find(|chain| {
            chain.get_last_delivered_elsewhere() >= Some(cited)
                && (chain.first == cited.chain() || chain.first.seq.is_carrier())
        })
    }

    /// Returns the update that the decided head in `slot` waits for, if no known backlog may record it. An honest member has
    /// recorded it, so this node has missed that member's votes in its chain or in a later one.
    pub fn find_unlocated_citation(&self, slot: Slot) -> Option<Slot> {
        let header = &self.get_chain(slot)?.find_complete_head()?.details.as_ref()?.header;
        let is_prev_delivered = header.prev().is_none_or(|prev| self.frontier.contains(prev.slot));
        self.find_awaited_update(header)
            .filter(|&cited| is_prev_delivered && self.find_recording_chain(cited).is_none())
    }

    /// Returns whether `id` is undelivered here, and a member of the sample reports it as delivered or has committed it.
    pub fn has_delivery_report(&self, id: MessageId) -> bool {
        let chains = self.chains.values().flatten();
        let mut versions =
            chains.flat_map(|chain| chain.versions.iter().take_while(|version| version.index < chain.get_tally_end()));
        let has_votes = |counts: super::rules::Counts| counts.reports > 0 || counts.commits > 0;
        versions.any(|version| version.id == id && (version.is_decided || has_votes(version.tally.get_counts(0))))
    }
}
