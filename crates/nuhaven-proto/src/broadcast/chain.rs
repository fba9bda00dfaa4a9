//! The undelivered versions of one chain, which is one incarnation of a sender under one roster version.

use std::ops::Range;
use std::time::Duration;

use smallvec::SmallVec;

use super::compaction::Compaction;
use super::records::LinkCheck;
use super::split_deque::SplitDeque;
use super::tally::{Planes, Tally, WordMasks};
use super::voter_ends::VoterEnds;
use crate::config::Window;
use crate::message::Header;
use crate::params::Thresholds;
use crate::prefetch::prefetch_value;
use crate::sample::Samples;
use crate::types::{MemberId, MessageId, MessageRef, Seq, Slot, Votes};
use crate::votes::Ballot;
pub use crate::votes::Ends;

#[derive(Default)]
pub struct Version {
    pub index: u32,
    pub id: MessageId,
    /// `None` without a verified header, and at index 0.
    pub prev_id: Option<MessageId>,
    /// That of a carrier with a verified header.
    pub origin_seq: Seq,
    /// The preceding element of [`Chain::versions`] is its `prev`.
    follows_previous: bool,
    /// In a compacted chain, the number of positions to the ancestor that counts its votes.
    pub tally_distance: u32,
    /// A verified header has been seen. Otherwise only votes or a descendant have named the id.
    pub is_signed: bool,
    /// The size of the message in the log, or 0.
    pub stored_size: u32,
    /// This node's votes.
    pub votes: Votes,
    pub is_decided: bool,
    /// An honest member had delivered its slot when its header arrived.
    pub is_history: bool,
    /// Its index is in [`Chain::changed_indexes`].
    pub is_changed: bool,
    /// Empty once it is decided.
    pub tally: Tally,
    /// Absent without a header, and in most versions of a compacted chain.
    pub details: Option<Box<Details>>,
}

pub struct Details {
    pub header: Header,
    pub links: LinkCheck,
    pub received_at: Duration,
    /// Its chain has waited for a slot that this message cites.
    pub has_waited: bool,
}

impl Details {
    pub fn new(now: Duration, header: Header) -> Box<Self> {
        Box::new(Self { header, links: LinkCheck::default(), received_at: now, has_waited: false })
    }
}

impl Version {
    pub fn is_stored(&self) -> bool {
        self.stored_size > 0
    }
}

#[derive(Default)]
pub struct Chain {
    /// The slot at index 0.
    pub first: Slot,
    /// The index of the *head*, which is the first undelivered slot.
    pub next_index: u32,
    /// The id before the head, unless it is inside a gap.
    pub last_id: Option<MessageId>,
    /// Sorted by index.
    pub versions: SplitDeque<Version>,
    /// Known from the first verified header.
    pub signing_key: Option<[u8; 32]>,
    pub thresholds: Option<Thresholds>,
    /// Its roster version is the current one, and its key has not equivocated.
    pub is_echoable: bool,
    /// The stored, undecided versions.
    pub window_usage: Window,
    pub ends: Ends,
    pub voter_ends: VoterEnds,
    /// What this chain contributes to the totals of the backlog.
    pub backlog: Ends,
    /// Missing slots below this have been reported.
    pub scanned_end: u32,
    /// Those below this have been reported as committed.
    pub scanned_committed_end: u32,
    /// The same for the slots beyond the backlog, which a node votes for while it awaits pruned history.
    pub scanned_voting_end: u32,
    pub extra_lookahead: u32,
    /// The end of the backlog that has been requested.
    pub pulled_end: u32,
    /// Its share of the reserve of a full backlog, and the cached index at which the stored messages exhaust it.
    pub reserve_bytes: u64,
    pub reserve_end: Option<u32>,
    /// No further slot is reported as missing until the log has room.
    pub is_fetch_suspended: bool,
    /// Most members have pruned the slots below this.
    pub floor: u32,
    /// The time of the last delivery, or of the chain's creation.
    pub advanced_at: Duration,
    /// The slots below `awaited_end` have been undelivered since this time, however often the head has moved.
    pub awaited_since: Duration,
    pub awaited_end: u32,
    /// The same for the slots that an honest member has committed.
    pub committed_since: Duration,
    pub awaited_committed_end: u32,
    pub changed_at: Duration,
    pub released_at: Duration,
    /// When it last got a header or could be echoed. No vote changes this time.
    pub discard_timeout_start: Duration,
    /// A peer has queried this node's votes for the slots below this.
    pub queried_end: u32,
    /// The usual peers refuse the head, and a quorum has answered that no honest member has delivered it.
    pub is_head_unavailable: bool,
    /// It has messages that only [`super::Broadcast::expect_messages`] has admitted.
    pub has_expected_messages: bool,
    pub is_changed: bool,
    /// The slots to evaluate, or all of them.
    pub changed_indexes: SmallVec<[u32; 4]>,
    pub are_all_changed: bool,
    /// A lookup of its sender has finished since the last evaluation.
    pub has_finished_lookup: bool,
    /// A slot has had several versions.
    pub is_forked: bool,
    pub compaction: Compaction,
    /// Tallies below this lack the votes that arrived while the chain was compacted.
    pub uncounted_end: u32,
    pub is_rate_limited: bool,
}

impl Chain {
    pub fn get_reference(&self, position: usize) -> MessageRef {
        let version = &self.versions[position];
        MessageRef { slot: self.first.with_index(version.index), id: version.id }
    }

    pub fn head(&self) -> Slot {
        self.first.with_index(self.next_index)
    }

    /// Returns the positions of the versions at `index`.
    #[inline]
    pub fn find_slot(&self, index: u32) -> Range<usize> {
        let length = self.versions.len();
        let is_only_version =
            |position| !self.is_forked && self.versions.get(position).is_some_and(|version| version.index == index);
        // The first guess holds before the first hole, and the second after the last.
        let guess = index.wrapping_sub(self.next_index) as usize;
        if is_only_version(guess) {
            return guess..guess + 1;
        }
        let (Some(first), Some(last)) = (self.versions.front(), self.versions.back()) else { return 0..0 };
        if !(first.index..=last.index).contains(&index) {
            return if index < first.index { 0..0 } else { length..length };
        }
        let guess = (length - 1).wrapping_sub((last.index - index) as usize);
        if is_only_version(guess) {
            return guess..guess + 1;
        }
        let start = self.versions.partition_point(|version| version.index < index);
        start..start + self.versions.range(start..).take_while(|version| version.index == index).count()
    }

    /// Starts loading the version at `index`, or the last one if there are too few.
    #[inline]
    pub fn prefetch_version(&self, index: u32) {
        let position = (index.saturating_sub(self.next_index) as usize).min(self.versions.len().saturating_sub(1));
        self.versions.get(position).into_iter().for_each(prefetch_value);
    }

    pub fn find_version(&self, index: u32, id: MessageId) -> Option<usize> {
        self.find_slot(index).find(|&position| self.versions[position].id == id)
    }

    #[inline]
    pub fn find_prev(&self, position: usize) -> Option<usize> {
        let version = &self.versions[position];
        if version.follows_previous {
            position.checked_sub(1)
        } else if self.is_forked {
            self.find_version(version.index.checked_sub(1)?, version.prev_id?)
        } else {
            None
        }
    }

    #[inline]
    pub fn mark_changed(&mut self, position: usize) {
        let version = &mut self.versions[position];
        if !std::mem::replace(&mut version.is_changed, true) {
            self.changed_indexes.push(version.index);
        }
    }

    pub fn mark_slot_changed(&mut self, index: u32) {
        self.find_slot(index).for_each(|position| self.mark_changed(position));
    }

    /// Returns whether a header in the next slot names another version of this slot as its `prev`.
    pub fn has_other_successor(&self, position: usize) -> bool {
        let Version { index, id, .. } = self.versions[position];
        self.versions.range(self.find_slot(index + 1)).any(|next| next.prev_id.is_some_and(|prev_id| prev_id != id))
    }

    /// Returns whether the version continues the delivered prefix.
    pub fn is_next(&self, version: &Version) -> bool {
        version.index == self.next_index
            && (version.index == 0 || (self.last_id.is_some() && self.last_id == version.prev_id))
    }

    /// Returns the end of the run of slots from the head that have a signed version.
    pub fn get_signed_end(&self) -> u32 {
        self.get_signed_end_up_to(u32::MAX)
    }

    pub fn get_signed_end_up_to(&self, max_end: u32) -> u32 {
        let mut end = self.next_index;
        for version in self.versions.iter() {
            if version.index > end || end == max_end {
                break;
            }
            end += u32::from(version.is_signed && version.index == end);
        }
        end
    }

    /// Returns the position of the version, which inherits what its known descendants imply.
    pub fn find_or_insert(&mut self, index: u32, id: MessageId, samples: &Samples) -> usize {
        if let Some(position) = self.find_version(index, id) {
            return position;
        }
        let others = self.find_slot(index);
        let position = others.end;
        self.is_forked |= !others.is_empty();
        self.versions.insert(position, Version { index, id, ..Version::default() });
        self.link_version(position + 1);
        self.mark_changed(position);
        for child in self.find_slot(index + 1) {
            if self.versions[child].prev_id == Some(id) {
                self.copy_to_prev(child, samples);
            }
        }
        position
    }

    pub fn set_header(&mut self, now: Duration, position: usize, header: Header, samples: &Samples) {
        let version = &mut self.versions[position];
        version.prev_id = header.prev().filter(|_| version.index > 0).map(|prev| prev.id);
        version.origin_seq = header.origin_slot().seq;
        version.is_history = version.index < self.ends.delivered;
        (version.is_signed, version.details) = (true, Some(Details::new(now, header)));
        self.link_version(position);
        self.mark_changed(position);
        self.copy_to_prev(position, samples);
    }

    pub fn set_stored_size(&mut self, position: usize, size: usize) {
        let version = &mut self.versions[position];
        if !version.is_decided && version.is_stored() {
            self.window_usage.remove_message(version.stored_size as usize);
        }
        if !version.is_decided && size > 0 {
            self.window_usage.add_message(size);
        }
        version.stored_size = size as u32;
    }

    fn link_version(&mut self, position: usize) {
        if position > 0 && position < self.versions.len() {
            let (previous, version) = (&self.versions[position - 1], &self.versions[position]);
            let follows_previous = previous.index + 1 == version.index && Some(previous.id) == version.prev_id;
            self.versions[position].follows_previous = follows_previous;
        }
        if self.is_compacted() {
            self.update_tally_distances(position.saturating_sub(1)..position + 1);
        }
    }

    fn copy_to_prev(&mut self, position: usize, samples: &Samples) {
        let Some(prev) = self.find_prev(position) else { return };
        if self.versions[position].is_decided {
            self.decide_with_ancestors(prev);
        } else if !self.versions[position].tally.is_empty() {
            for (word, planes, bits) in self.versions[position].tally.clone().list_words() {
                self.count_votes(prev, samples, planes, word, bits);
            }
        }
    }

    /// Returns the position at which a vote for the version at `position` is counted, or records that it is not.
    #[inline]
    fn get_counting_position(&mut self, position: usize) -> Option<usize> {
        let tally_position = self.get_tally_position(position);
        if tally_position.is_none() {
            self.uncounted_end = self.uncounted_end.max(self.versions[position].index + 1);
        }
        tally_position
    }

    /// Returns the tally that counts the votes for the version at `position`.
    #[inline]
    pub fn get_tally(&self, position: usize) -> Option<&Tally> {
        Some(&self.versions[self.get_tally_position(position)?].tally)
    }

    /// Returns the version's end if it is beyond both a hole and the end that an honest member has voted for.
    #[inline]
    fn get_end_beyond_hole(&self, position: usize) -> Option<u32> {
        let index = self.versions[position].index;
        (index >= self.ends.voted && self.has_hole_before(position)).then_some(index + 1)
    }

    /// Counts the voters `bits` of `word` for a version and its ancestors. Returns whether any of them is new.
    #[inline]
    pub fn count_votes(
        &mut self,
        position: usize,
        samples: &Samples,
        planes: Planes,
        word: usize,
        mut bits: u64,
    ) -> bool {
        let masks = WordMasks::new(samples, word);
        if let Some(end) = self.get_end_beyond_hole(position) {
            self.voter_ends.record_votes(word, bits & masks.votes, end);
        }
        let (mut next, mut is_new) = (self.get_counting_position(position), false);
        while let Some(position) = next.filter(|&position| !self.versions[position].is_decided) {
            bits = self.versions[position].tally.add(masks, planes, bits);
            if bits == 0 {
                break;
            }
            self.mark_changed(position);
            (next, is_new) = (self.find_prev(position), true);
        }
        is_new
    }

    /// Counts `ballot` for a version and its ancestors above `stop_position`, and leaves in `ballot` what remains to be
    /// counted there. Returns whether any vote is new.
    pub fn count_slot_votes(
        &mut self,
        position: usize,
        stop_position: Option<usize>,
        samples: &Samples,
        ballot: &mut Ballot,
    ) -> bool {
        if let Some(end) = self.get_end_beyond_hole(position) {
            for word in 0..ballot.word_count() {
                self.voter_ends.record_votes(word, ballot.get_voters(word) & WordMasks::new(samples, word).votes, end);
            }
        }
        let (mut next, mut is_new) = (self.get_counting_position(position), false);
        while let Some(position) = next.filter(|&position| !self.versions[position].is_decided) {
            self.versions[position].tally.add_ballot(samples, ballot);
            if ballot.is_empty() {
                return is_new;
            }
            self.mark_changed(position);
            (next, is_new) = (self.find_prev(position), true);
            if next.is_some() && next == stop_position {
                return true;
            }
        }
        ballot.clear();
        is_new
    }

    /// Counts this node's own `votes`, if it is in its sample. Returns whether any of them is new.
    pub fn count_own_votes(&mut self, position: usize, samples: &Samples, member_id: MemberId, votes: Votes) -> bool {
        let voter = samples.get_voter(member_id);
        voter.is_some_and(|voter| {
            self.count_votes(position, samples, Planes::from_explicit(votes), voter.word(), voter.bit())
        })
    }

    /// Counts every vote again after a change of the sample, without those of the voters in `removed_bitmap`. A member
    /// that enters the sample sends its earlier votes, except for this node itself, which is `member_id`.
    pub fn recount_votes(&mut self, samples: &Samples, removed_bitmap: &[u64], member_id: MemberId) {
        self.voter_ends = VoterEnds::default();
        for version in self.versions.iter_mut() {
            for (word, planes, bits) in std::mem::take(&mut version.tally).list_words() {
                version.tally.add(WordMasks::new(samples, word), planes, bits & !removed_bitmap[word]);
            }
        }
        for position in 0..self.versions.len() {
            let votes = self.versions[position].votes;
            if !votes.is_empty() {
                self.count_own_votes(position, samples, member_id, votes);
            }
        }
    }

    /// Only `prev` vouches for a message, never a link.
    pub fn decide_with_ancestors(&mut self, position: usize) {
        let mut next = Some(position);
        while let Some(position) = next.filter(|&position| !self.versions[position].is_decided) {
            let version = &mut self.versions[position];
            if version.is_stored() {
                self.window_usage.remove_message(version.stored_size as usize);
            }
            (version.is_decided, version.tally) = (true, Tally::default());
            self.ends = self.ends.max(Ends::from_delivered(version.index + 1));
            self.mark_changed(position);
            next = self.find_prev(position);
        }
    }

    pub fn remove_version(&mut self, position: usize) {
        self.set_stored_size(position, 0);
        self.versions.remove(position);
        self.link_version(position);
    }

    /// Records a delivery or a gap that ends at `last_index`.
    pub fn advance(&mut self, now: Duration, last_index: u32, last_id: Option<MessageId>) {
        while self.versions.front().is_some_and(|version| version.index <= last_index) {
            self.set_stored_size(0, 0);
            self.versions.remove(0);
        }
        if last_index + 1 >= self.awaited_end {
            (self.awaited_since, self.awaited_end) = (now, self.ends.voted);
        }
        (self.next_index, self.last_id, self.advanced_at, self.extra_lookahead) = (last_index + 1, last_id, now, 0);
        self.is_head_unavailable = false;
        self.update_compaction();
        self.mark_slot_changed(self.next_index);
    }

    /// Returns this node's votes up to `max_index`, without those that a listed descendant covers.
    pub fn list_vote_tips(&self, first_position: usize, max_index: u32) -> Vec<(MessageRef, Votes)> {
        let end = self.find_slot(max_index).end;
        let (mut covered, mut tips) = (Vec::new(), Vec::new());
        for position in (first_position..end).rev().filter(|&position| !self.versions[position].votes.is_empty()) {
            covered.resize(end, Votes::NONE);
            let votes = self.versions[position].votes;
            if !covered[position].contains(votes) {
                tips.push((self.get_reference(position), votes));
            }
            if let Some(prev) = self.find_prev(position) {
                covered[prev] = covered[prev] | covered[position] | votes;
            }
        }
        tips
    }
}
