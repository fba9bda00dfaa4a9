//! Periodically examines every open entry, and queries, pulls or drops those that make no progress.

use std::time::Duration;

use super::Engine;
use super::tally::{Handle, READY};
use crate::storage::Record;
use crate::types::Votes;

const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(300);
/// Checks run in FIFO order, so one that overload has delayed also delays all later ones.
const MAX_CHECK_DELAY: Duration = Duration::from_millis(500);
/// An entry of this age is queried even if votes still trickle in.
pub const MAX_UNQUERIED_AGE: Duration = Duration::from_secs(2);
/// Queries of an entry are this far apart, or an eighth of its age if that is more.
const MIN_QUERY_BACKOFF: Duration = Duration::from_millis(600);
const MAX_QUERY_BACKOFF: Duration = Duration::from_secs(600);
/// On a busy network peers are always a little ahead, so a delivery hint for a younger entry with votes is normal.
const MIN_HINTED_AGE: Duration = Duration::from_secs(1);
/// A sender with an undecided message of this age has the lowest query priority.
const STUCK_AGE: Duration = Duration::from_secs(4);
pub const EVICTABLE_LIFETIME: Duration = Duration::from_secs(10);
/// An entry that can never be echoed again is dropped at this age, or unloaded if this node is ready for it.
const ABANDONED_LIFETIME: Duration = Duration::from_secs(30);

impl Engine {
    pub(super) fn schedule_stall_check(&mut self, handle: Handle) {
        self.stall_checks.push_back((self.now + self.get_check_interval(), handle));
    }

    fn get_check_interval(&self) -> Duration {
        MIN_CHECK_INTERVAL.max(self.get_vote_delay() * 4) + self.get_overload_delay().min(MAX_CHECK_DELAY)
    }

    pub(super) fn check_stalls(&mut self) {
        let now = self.now;
        while let Some((_, handle)) = self.stall_checks.pop_front_if(|(due_at, _)| *due_at <= now) {
            if self.table.get(handle).is_some_and(|entry| !entry.is_closed) && !self.try_drop_entry(handle) {
                self.check_stall(handle);
                self.schedule_stall_check(handle);
            }
        }
    }

    fn try_drop_entry(&mut self, handle: Handle) -> bool {
        let reference = self.table[handle].reference;
        let is_recorded = self.try_record_abandoned(handle);
        let entry = &self.table[handle];
        let age = self.now - entry.created_at;
        if age < EVICTABLE_LIFETIME || entry.is_decided || self.catch_up.is_target(reference.slot) {
            return false;
        }
        // A sender that works off a long outbox would otherwise have to inject every message twice.
        if entry.is_admitted
            && self.now < self.peers[reference.slot.sender].delivered_at + EVICTABLE_LIFETIME
            && self.is_echo_allowed(reference.slot)
        {
            return false;
        }
        let is_abandoned = age >= ABANDONED_LIFETIME
            && (entry.votes.without(Votes::ECHO).is_empty() || (is_recorded && self.can_unload_entry(handle)))
            && !self.is_echo_allowed(reference.slot)
            && self.find_pending(reference.id).is_none();
        if entry.cache_charge.is_none() && !is_abandoned {
            return false;
        }
        if entry.cache_charge.is_none() && !is_recorded {
            self.storage.append(Record::Discard(reference));
            self.commits.has_records = true;
        }
        // It was relayed, so it has used its sender's quota.
        if let Some(header) = self.table[handle].header.as_ref().filter(|_| self.table[handle].is_admitted) {
            self.admission.charge_quota(self.now, &self.roster, header);
        }
        self.counters.evicted_messages += 1;
        self.remove_entry(handle);
        true
    }

    fn check_stall(&mut self, handle: Handle) {
        let entry = &self.table[handle];
        let slot = entry.slot();
        if entry.is_decided {
            // Honest members have delivered the links of a decided message, and will deliver its ancestors.
            let dependency = entry.dependency.unwrap_or(slot);
            if !entry.has_body() {
                self.pull_entry(handle);
            }
            return self.raise_target(dependency);
        }
        // A root still receives its stripe. Those messages stay in the cache in case the next round makes them targets.
        if self.catch_up.declines_votes && entry.cache_charge.is_some() && !self.catch_up.is_target(slot) {
            return;
        }
        if !entry.has_body() && entry.header.is_some() {
            self.table.mark_changed(handle);
        }
        let (vote_total, is_popular) = (self.table.tallies.get_vote_total(handle), self.is_popular(handle));
        let ready_count = self.table.tallies.get_counts(handle)[READY];
        let feedback_threshold = self.get_slot_thresholds(slot).feedback_threshold;
        let is_ready = ready_count >= feedback_threshold;
        let is_target = self.catch_up.is_target(slot);
        let is_worth_querying = is_popular || is_target || self.may_be_decided_elsewhere(handle);
        let entry = &mut self.table[handle];
        let age = self.now - entry.created_at;
        if entry.header.is_some()
            && !is_target
            && slot.sender != self.member_id
            && self.now >= entry.created_at.max(self.degraded_at) + STUCK_AGE
        {
            self.query_queue.mark_stuck(self.now, slot.sender);
        }
        let has_progress =
            vote_total > std::mem::replace(&mut entry.stall.vote_total, vote_total) + u32::from(feedback_threshold / 4);
        // The backoff starts over when a sample member returns, since its votes may be the missing ones.
        let quiet_time = self.now - entry.created_at.max(self.liveness.revived_at);
        let backoff =
            if is_target { Duration::ZERO } else { quiet_time / 8 }.clamp(MIN_QUERY_BACKOFF, MAX_QUERY_BACKOFF);
        // An old entry that has just advanced a step, such as one that was throttled, gets its next votes from frames.
        let has_advanced = std::mem::replace(&mut entry.stall.own_votes, entry.votes) != entry.votes;
        let is_due = match entry.stall.query_count {
            _ if has_advanced && has_progress && !is_target => false,
            0 => !has_progress || age >= MAX_UNQUERIED_AGE,
            _ => self.now >= entry.stall.queried_at + backoff,
        };
        if !is_due || !is_worth_querying {
            return;
        }
        let needs_body = !entry.has_body() && !entry.votes.is_empty();
        // A query makes no member pull a slot that it cannot echo, so a subscriber that was offline learns of such a
        // slot only from a frame. Its ready vote by feedback may be the one that is missing.
        if is_ready
            && entry.durable_votes.contains(Votes::READY)
            && !self.is_echo_allowed(slot)
            && !self.commits.is_backlogged()
        {
            self.repeat_votes(handle);
        }
        // The record may be damaged. Also, members that only echoed an abandoned message discard it, so those that are
        // ready for it must hold it.
        if needs_body {
            self.pull_entry(handle);
        }
        // In a large sample, the Byzantine members alone rarely reach this count.
        let has_support = ready_count > feedback_threshold / 4 * 3;
        self.queue_query(handle, is_target || (has_support && !self.table[handle].is_unconfirmed()));
    }

    /// Acts on one member's unconfirmed claim that it has delivered the entry's slot.
    pub(super) fn record_delivery_hint(&mut self, handle: Handle) {
        let age = self.now - self.table[handle].created_at;
        // If the claim is true, the frames with the missing votes have passed. A push precedes its votes.
        let is_recent_push = age < MIN_HINTED_AGE && self.table[handle].has_body() && !self.table[handle].is_pulled;
        let has_missed_votes = !self.is_popular(handle) && !is_recent_push;
        if has_missed_votes || age >= MIN_HINTED_AGE {
            let is_urgent = (has_missed_votes || age >= MAX_UNQUERIED_AGE || !self.liveness.is_network_busy)
                && self.query_queue.has_room_for_hint(self.now, self.table[handle].slot().sender);
            self.queue_query(handle, is_urgent);
        }
    }

    /// Returns whether an entry with few votes may have had many in frames that this node missed or could not bind.
    /// Members pull the queried slots that they lack, so a false id or a blocked descendant must not be queried.
    fn may_be_decided_elsewhere(&self, handle: Handle) -> bool {
        let entry = &self.table[handle];
        let head = entry.slot().with_index(self.frontier.get_next_index(entry.slot()));
        if self.catch_up.is_target(head) {
            // Only this node lacks the ancestors.
            return entry.header.is_some();
        }
        let is_behind_stuck_head = head != entry.slot()
            && head.sender != self.member_id
            && self.table.find_by_slot(head).is_none_or(|head| self.table[head].is_unconfirmed());
        let has_ready_vote = self.table.tallies.get_counts(handle)[READY] > 0;
        !is_behind_stuck_head
            && (!entry.votes.is_empty()
                || (entry.is_admitted && entry.dependency.is_none())
                || (has_ready_vote && (entry.header.is_some() || entry.is_contested)))
    }
}
