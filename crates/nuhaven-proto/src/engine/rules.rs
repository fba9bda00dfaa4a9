//! The echo, ready, commit and decide rules.

use std::time::Duration;

use super::Engine;
use super::budget::Standing;
use super::tally::{COMMIT, DELIVERED, ECHO, Handle, MAX_ENTRY_COUNT, READY};
use crate::message::Header;
use crate::storage::{Lookup, NotInMemory, Record};
use crate::types::{MemberId, MessageId, MessageRef, Slot, Votes};

/// Above this table size only the first undelivered message of a chain is admitted.
const MAX_ADMISSION_ENTRIES: usize = MAX_ENTRY_COUNT / 2;
/// A chain whose oldest open message has no vote at this age is not making progress.
const MAX_UNECHOED_AGE: Duration = Duration::from_secs(3);

impl Engine {
    /// Applies the rules to every changed entry until none is left.
    pub(super) fn apply_rules(&mut self) {
        loop {
            while let Some(handle) = self.table.tallies.changed.pop_front() {
                self.table.prefetch_changed();
                if self.table.get(handle).is_some_and(|entry| !entry.is_closed) {
                    self.advance_entry(handle);
                }
            }
            self.retry_resolved_groups();
            if self.table.tallies.changed.is_empty() {
                return;
            }
        }
    }

    fn advance_entry(&mut self, handle: Handle) {
        let thresholds = self.get_slot_thresholds(self.table[handle].slot());
        let counts = self.table.tallies.get_counts(handle);
        if counts[COMMIT] >= thresholds.commit_threshold || counts[DELIVERED] >= self.thresholds().feedback_threshold {
            if !self.table[handle].is_decided {
                self.overload.record_decision_time(self.now - self.table[handle].created_at.max(self.degraded_at));
            }
            self.decide_with_ancestors(handle);
        }
        if self.table[handle].is_decided {
            return self.advance_decided(handle);
        }
        self.try_echo(handle);
        if self.is_at_abandoned_limit(self.table[handle].slot()) {
            return;
        }
        if counts[READY] >= thresholds.feedback_threshold
            || (counts[ECHO] >= thresholds.echo_threshold
                && !self.has_other_version(handle)
                && !self.has_too_many_abandoned(self.table[handle].slot()))
        {
            self.cast_votes(handle, Votes::READY);
        }
        if counts[READY] >= thresholds.ready_threshold {
            self.cast_votes(handle, Votes::COMMIT);
        }
    }

    fn try_echo(&mut self, handle: Handle) {
        let entry = &self.table[handle];
        if entry.votes.contains(Votes::ECHO) || entry.is_unsynced {
            return;
        }
        let Some(header) = entry.header.clone() else {
            if self.is_popular(handle) {
                self.pull_entry(handle);
            }
            return;
        };
        if entry.is_backlog {
            return self.confirm_backlog_entry(handle);
        }
        if !self.is_echo_allowed(header.slot()) || self.has_other_version(handle) || !self.try_admit(handle, &header) {
            return;
        }
        if !self.table[handle].has_body() {
            return self.pull_entry(handle);
        }
        self.relay_entry(handle);
        if self.is_recovering() {
            return;
        }
        let dependency = match header.prev() {
            Some(prev) if !self.has_echoed_or_delivered(handle, prev) => Some(prev.slot),
            _ => self.find_undelivered_link(&header),
        };
        self.set_dependency(handle, dependency);
        if self.check_links(handle, &header).is_some_and(|check| !check.has_mismatch)
            && dependency.is_none()
            && !self.was_key_retired(header.slot())
            && !self.is_outdated_fork(&header)
        {
            self.cast_votes(handle, Votes::ECHO);
            self.wake_dependents(header.slot(), header.slot());
        } else if dependency.is_some() && self.table[handle].stream_entry.is_none() && self.is_worth_announcing(&header)
        {
            // An entry without votes tells subscribers where to pull, so a chain's messages spread in parallel.
            self.commits.open.votes.push((handle, Votes::NONE));
        }
    }

    /// Returns whether only `prev` delays the echo, in a chain that is making progress. Descendants of a withheld
    /// message must not be pulled by others.
    fn is_worth_announcing(&self, header: &Header) -> bool {
        let slot = header.slot();
        let oldest = self.table.range(slot.with_index(self.frontier.get_next_index(slot))..=slot).next();
        oldest.is_some_and(|oldest| {
            !self.table[oldest].votes.is_empty() || self.now < self.table[oldest].created_at + MAX_UNECHOED_AGE
        }) && !self.is_sender_suspect(slot)
            && self.find_undelivered_link(header).is_none()
    }

    /// Appends the votes that are new to the log. They are counted and sent when they are durable.
    pub(super) fn cast_votes(&mut self, handle: Handle, votes: Votes) {
        let votes = votes.without(self.table[handle].votes);
        if votes.is_empty() || self.is_recovering() {
            return;
        }
        self.store_entry(handle);
        let entry = &mut self.table[handle];
        entry.votes |= votes;
        self.storage.append(Record::Votes(entry.reference, votes));
        self.commits.open.votes.push((handle, votes));
        if entry.votes == votes {
            self.update_name(handle);
        }
    }

    /// Decides a message and, since only `prev` vouches for a message, its undelivered ancestors by `prev`.
    pub(super) fn decide_with_ancestors(&mut self, mut handle: Handle) {
        loop {
            let entry = &mut self.table[handle];
            entry.is_decided = true;
            let is_backlog = entry.is_backlog;
            let prev = entry.header.as_ref().and_then(Header::prev).filter(|prev| !self.frontier.contains(prev.slot));
            match prev.and_then(|prev| self.find_or_insert(prev, prev.slot.sender)) {
                Some(prev) if !self.table[prev].is_decided => handle = prev,
                _ => return,
            }
            self.table[handle].is_backlog |= is_backlog;
            self.table.mark_changed(handle);
        }
    }

    /// Returns whether the sender's key, membership and later incarnations still allow echoes in `slot`.
    pub(super) fn is_echo_allowed(&self, slot: Slot) -> bool {
        let current_key = self.roster.get_active(slot.sender).map(|member| member.keys.signing);
        current_key.is_some()
            && current_key == self.get_signing_key(slot)
            && !self.has_evidence(slot)
            && !self.is_superseded(slot)
    }

    /// Returns whether this node has delivered from a newer incarnation of the slot's sender.
    pub(super) fn is_superseded(&self, slot: Slot) -> bool {
        self.get_latest_delivered(slot.sender).is_some_and(|latest| latest.chain() > slot.chain())
    }

    /// Returns whether `header` opens an incarnation that skips a delivered one which its key opened later. A sender that
    /// loses a new roster with its disk continues below the lost `seq`, and that must not make its saved messages late.
    pub(super) fn is_outdated_fork(&self, header: &Header) -> bool {
        let slot = header.slot();
        slot.index() == 0
            && self.frontier.chains_of(slot.sender).any(|chain| {
                chain.last.seq.incarnation() > slot.seq.incarnation()
                    && header.prev().is_none_or(|prev| prev.slot < chain.last.chain())
                    && self.get_signing_key(chain.last) == self.get_signing_key(slot)
            })
    }

    pub(super) fn get_latest_delivered(&self, sender: MemberId) -> Option<Slot> {
        self.frontier.chains_of(sender).next_back().map(|chain| chain.last)
    }

    /// An unsigned claim by a peer does not count as a version.
    fn has_other_version(&self, handle: Handle) -> bool {
        let slot = self.table[handle].slot();
        self.evidence.covers_slot(slot)
            || self.count_abandoned(slot) > self.table[handle].is_recorded_as_abandoned.into()
            || self.table.get_versions(slot).iter().filter(|&&other| other != handle).any(|&other| {
                let other = &self.table[other];
                other.header.is_some() || other.is_decided || !other.votes.is_empty()
            })
    }

    /// Returns whether so many sample members voted for the entry that one of them is honest.
    pub(super) fn is_popular(&self, handle: Handle) -> bool {
        let counts = self.table.tallies.get_counts(handle);
        counts[ECHO].max(counts[READY]) >= self.get_slot_thresholds(self.table[handle].slot()).feedback_threshold
    }

    fn has_echoed_or_delivered(&mut self, handle: Handle, prev: MessageRef) -> bool {
        if self.frontier.contains(prev.slot) {
            return self.check_delivered_prev(handle, prev);
        }
        self.table.find(prev).is_some_and(|prev| self.table[prev].votes.contains(Votes::ECHO))
    }

    /// Returns the id that is delivered in `slot`, unless the slot is open or pruned. It may read a file, so no peer
    /// may cause a call.
    pub(super) fn get_delivered_id(&mut self, slot: Slot) -> Option<MessageId> {
        self.get_tracked_delivered_id(slot).unwrap_or_else(|| self.storage.get_delivered_id(slot))
    }

    pub(super) fn try_get_delivered_id(&mut self, slot: Slot) -> Result<Option<MessageId>, NotInMemory> {
        self.get_tracked_delivered_id(slot).map_or_else(|| Ok(self.storage.try_look_up(Lookup::Id(slot))?.get_id()), Ok)
    }

    /// Returns the result of [`Self::get_delivered_id`], unless only the log has it.
    fn get_tracked_delivered_id(&self, slot: Slot) -> Option<Option<MessageId>> {
        let Some(chain) = self.frontier.get_chain(slot).filter(|chain| chain.last >= slot) else { return Some(None) };
        if chain.last == slot {
            return Some(chain.last_id);
        }
        let handle = self.table.get_versions(slot).iter().find(|&&handle| self.table[handle].is_delivered)?;
        Some(Some(*self.table.get_id(*handle)))
    }

    pub(super) fn find_undelivered_link(&self, header: &Header) -> Option<Slot> {
        header.links().map(|link| link.slot).find(|&slot| !self.frontier.contains(slot))
    }

    pub(super) fn set_dependency(&mut self, handle: Handle, dependency: Option<Slot>) {
        if let Some(previous) = std::mem::replace(&mut self.table[handle].dependency, dependency) {
            self.dependents.remove(&(previous, handle));
        }
        self.dependents.extend(dependency.map(|slot| (slot, handle)));
    }

    pub(super) fn wake_dependents(&mut self, first: Slot, last: Slot) {
        let dependents = self.dependents.range((first, Handle::MIN)..(last, Handle::INVALID));
        self.table.tallies.changed.extend(dependents.map(|&(_, handle)| handle));
    }

    fn get_standing(&self, slot: Slot, is_popular: bool) -> Standing {
        Standing {
            predecessor_count: slot.index().saturating_sub(self.frontier.get_next_index(slot)),
            is_popular,
            incarnation_count: self.summaries.get_summary(slot.sender).incarnation_count,
            quota_factor: self.get_quota_factor(),
        }
    }

    pub(super) fn has_room(&mut self, header: &Header) -> bool {
        let standing = self.get_standing(header.slot(), false);
        self.admission.has_room(self.now, &self.roster, header, standing)
    }

    /// Admits the entry into its sender's window, or queues it for [`Self::retry_throttled`].
    fn try_admit(&mut self, handle: Handle, header: &Header) -> bool {
        if self.table[handle].is_admitted {
            return true;
        }
        let slot = header.slot();
        let standing = self.get_standing(slot, self.is_popular(handle));
        let is_fork = slot.index() == 0
            && (header.prev().map(|prev| prev.slot) < self.get_latest_delivered(slot.sender)
                || self.table.range(Slot::range_of(slot.sender)).any(|other| {
                    let other = &self.table[other];
                    other.is_admitted && other.slot().index() == 0
                }));
        let is_admitted = (self.table.len() < MAX_ADMISSION_ENTRIES || standing.predecessor_count == 0)
            && (slot.sender != self.member_id || self.has_injection_room(slot.seq))
            && self.admission.try_admit(self.now, &self.roster, header, standing, is_fork);
        self.table[handle].is_admitted = is_admitted;
        if is_admitted {
            self.throttled.remove(&(slot, handle));
        } else if self.throttled.insert((slot, handle)) {
            self.counters.throttled_messages += 1;
        }
        is_admitted
    }

    /// Retries the throttled entries of each sender in slot order, up to the first that is still refused.
    pub(super) fn retry_throttled(&mut self) {
        let mut cursor = (Slot::default(), Handle::MIN);
        while let Some(&(slot, handle)) = self.throttled.range(cursor..).next() {
            let header = self.table[handle].header.clone().expect("a throttled entry has a header");
            if !self.is_echo_allowed(slot) {
                self.throttled.remove(&(slot, handle));
            } else if self.try_admit(handle, &header) {
                if slot.sender == self.member_id {
                    // The next admission depends on the uplink time that this message takes.
                    self.relay_entry(handle);
                }
                self.table.mark_changed(handle);
            } else {
                cursor = (*Slot::range_of(slot.sender).end(), Handle::INVALID);
            }
        }
    }
}
