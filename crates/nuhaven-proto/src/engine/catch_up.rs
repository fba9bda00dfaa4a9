//! Selects the messages to fetch up to each incarnation's target, with bounded memory.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Engine;
use super::fetch::{MIN_WINDOW, SLOTS_PER_REQUEST};
use super::rate::Timer;
use super::tally::{Handle, MAX_ENTRY_COUNT};
use crate::message::MAX_PAYLOAD_SIZE;
use crate::storage::Gap;
use crate::types::{MessageId, Slot};
use crate::wire::Target;

/// Undelivered backlog messages to hold, divided among incarnations in proportion to their backlog. As many again
/// are divided in proportion to recent progress, which favors an incarnation that the others wait for.
const MAX_LOOKAHEAD_MESSAGES: u64 = 16_384;
/// Undelivered messages are exempt from retention and displace delivered ones that clients have not read yet, so the
/// lookahead is also limited to `retention_bytes` divided by this.
const RETENTION_DIVISOR: u64 = 8;
/// Live pushes and the pulls of a larger backlog together overflow the downlink. Pushes then arrive late and are pulled
/// too, and the duplicates displace the backlog. See `journal/real-process-faults.md`.
const MAX_LIVE_BACKLOG: u64 = 4096;
/// That limit applies only this long after an outage, so that a traffic burst takes no relay out of service.
const RETURN_PERIOD: Duration = Duration::from_secs(10);
/// The mean message size covers about this many messages.
const SIZE_SAMPLE_COUNT: u64 = 256;
/// A backlog up to this size may consist of late live messages.
const MAX_SMALL_BACKLOG: u64 = 512;
/// In bulk mode the next round starts when this many slots are left to request, so the downlink does not become idle.
const ROUND_LEAD_COUNT: u64 = 2048;
/// After an outage or bulk mode, rounds continue for this time and three vote intervals. By then the sample has
/// delivered the last messages whose pushes or votes this node missed.
const HANDOVER_PERIOD: Duration = Duration::from_secs(1);
/// Provisional targets are verified when one slot has failed this many attempts, which takes about 2 s.
const MAX_PROVISIONAL_ATTEMPTS: u32 = 12;
const FETCH_INTERVAL: Duration = Duration::from_millis(10);
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// Failed attempts at a pruned message before it becomes part of a gap.
const GAP_ATTEMPT_COUNT: u32 = 6;
/// Gaps per chain in one check. A pruned range has many if this node holds scattered messages of it.
const MAX_GAP_PASS_COUNT: usize = 64;
/// The same once this catch-up has found a gap. Peers keep pruning, so further waiting would lose more history.
const REPEATED_GAP_ATTEMPT_COUNT: u32 = 3;

#[derive(Default)]
struct ChainTarget {
    last_index: u32,
    next_index: u32,
    next_fetch_index: u32,
    /// The end of the targets before each of the last rounds. Slots of older rounds are fetched first. With fewer
    /// rounds than overlap, busy incarnations would keep overtaking the single message of a quiet one.
    round_end_indexes: [u32; 4],
    /// One more than the highest index that was raised since the verification of provisional targets began.
    verified_end_index: u32,
    recent_progress: u32,
    /// The last index that `feedback_threshold` members have pruned, and its id if they agree on one.
    floor: Option<(u32, Option<MessageId>)>,
    /// Of the messages up to `floor`, only the first is pulled. The lookahead starts above it, so that those messages
    /// arrive before peers prune them too.
    is_probing: bool,
}

impl ChainTarget {
    fn backlog(&self) -> u64 {
        (self.last_index + 1 - self.next_index).into()
    }

    fn end_round(&mut self) {
        self.round_end_indexes.rotate_right(1);
        self.round_end_indexes[0] = self.last_index + 1;
    }

    fn first_fetch_index(&self) -> u32 {
        self.floor.filter(|_| self.is_probing).map_or(0, |(index, _)| index + 1).max(self.next_index)
    }
}

#[derive(Default)]
pub struct CatchUp {
    /// Keyed by [`Slot::chain`].
    targets: BTreeMap<Slot, ChainTarget>,
    has_unfetched: bool,
    /// Part of the present backlog is pruned at peers.
    pub has_floor: bool,
    has_gap: bool,
    /// Some targets come from a committee, whose majority may have lied.
    pub has_provisional_targets: bool,
    /// The open round asks the whole sample whether the provisional targets are true.
    is_verifying: bool,
    /// Size of the undelivered backlog messages in the log.
    pub held_bytes: u64,
    /// Number and total size of recent backlog messages.
    size_sample: (u64, u64),
    fetch_timer: Timer,
    decay_timer: Timer,
    progressed_at: Duration,
    handover_end: Duration,
    pub has_large_backlog: bool,
    /// Bulk mode: this node declines pushes.
    pub is_far_behind: bool,
    /// True in bulk mode and the first handover period after it. Only rounds and queries then decide messages.
    pub declines_votes: bool,
    bulk_mode_end: Duration,
    /// The last round did not cover everything, so another follows when its targets are reached.
    pub needs_round: bool,
    /// A message that no peer serves may have been pruned since the last round.
    needs_floors: bool,
}

impl CatchUp {
    pub fn is_target(&self, slot: Slot) -> bool {
        self.targets.get(&slot.chain()).is_some_and(|target| slot.index() <= target.last_index)
    }

    /// Returns whether `feedback_threshold` members have pruned `slot`.
    pub fn is_pruned(&self, slot: Slot) -> bool {
        self.targets.get(&slot.chain()).and_then(|target| target.floor).is_some_and(|(index, _)| slot.index() <= index)
    }

    /// Returns whether `slot` is pruned and the next to deliver in its incarnation.
    pub fn is_pruned_head(&self, slot: Slot) -> bool {
        self.is_pruned(slot) && self.targets[&slot.chain()].next_index == slot.index()
    }

    pub fn list_targets(&self) -> Vec<Slot> {
        self.targets.iter().map(|(chain, target)| chain.with_index(target.last_index)).collect()
    }

    pub fn backlog(&self) -> u64 {
        self.targets.values().map(ChainTarget::backlog).sum()
    }

    fn count_unrequested(&self) -> u64 {
        self.targets
            .values()
            .map(|target| u64::from((target.last_index + 1).saturating_sub(target.next_fetch_index)))
            .sum()
    }

    pub fn set_floor(&mut self, last_pruned: Slot, last_id: Option<MessageId>) {
        if let Some(target) = self.targets.get_mut(&last_pruned.chain()) {
            self.has_floor = true;
            target.is_probing |= target.next_fetch_index == target.next_index;
            target.floor = target.floor.max(Some((last_pruned.index(), last_id)));
        }
    }

    pub fn record_stored_message(&mut self, size: u32) {
        self.held_bytes += u64::from(size);
        let (count, bytes) = (self.size_sample.0 + 1, self.size_sample.1 + u64::from(size));
        self.size_sample = if count < 2 * SIZE_SAMPLE_COUNT { (count, bytes) } else { (count / 2, bytes / 2) };
    }

    /// Returns the mean size of recent backlog messages. It starts at the maximum size.
    pub fn get_mean_size(&self) -> u64 {
        (self.size_sample.1 + MAX_PAYLOAD_SIZE as u64) / (self.size_sample.0 + 1)
    }

    /// Returns the number of messages that are expected to fit in `max_bytes`.
    fn get_lookahead(&self, max_bytes: u64) -> u64 {
        (max_bytes / self.get_mean_size()).clamp(MIN_WINDOW as u64, MAX_LOOKAHEAD_MESSAGES)
    }

    pub fn record_progress(&mut self, now: Duration, last: Slot) {
        let Some(target) = self.targets.get_mut(&last.chain()) else { return };
        self.progressed_at = now;
        target.next_index = last.index() + 1;
        if target.next_fetch_index < target.next_index || target.next_index < target.first_fetch_index() {
            (target.next_fetch_index, self.has_unfetched) = (target.next_index, true);
        }
        target.is_probing = false;
        target.recent_progress += 1;
        if last.index() >= target.last_index {
            self.targets.remove(&last.chain());
        }
    }
}

impl Engine {
    /// Makes this node catch up to `slot`, which an honest member has delivered or decided.
    pub(super) fn raise_target(&mut self, slot: Slot) {
        let next_index = self.frontier.get_next_index(slot);
        let catch_up = &mut self.catch_up;
        if slot.index() < next_index {
            return;
        }
        if catch_up.targets.is_empty() {
            (catch_up.progressed_at, catch_up.has_floor, catch_up.has_gap) = (self.now, false, false);
            catch_up.has_provisional_targets = false;
        }
        let new_target = ChainTarget { next_index, next_fetch_index: next_index, ..ChainTarget::default() };
        catch_up.has_unfetched |= !catch_up.is_target(slot);
        let target = catch_up.targets.entry(slot.chain()).or_insert(new_target);
        target.last_index = target.last_index.max(slot.index());
        target.verified_end_index = target.verified_end_index.max(slot.index() + 1);
    }

    /// Drops what the whole sample has not confirmed. Busy sources also cause failed attempts, so the fetch goes on until then.
    pub(super) fn drop_unverified_targets(&mut self) {
        if !std::mem::take(&mut self.catch_up.is_verifying) {
            return;
        }
        self.catch_up.targets.retain(|chain, target| {
            if target.verified_end_index <= target.last_index {
                self.fetcher
                    .remove_range(chain.with_index(target.verified_end_index), chain.with_index(target.last_index));
                target.last_index = target.verified_end_index.saturating_sub(1);
                target.next_fetch_index = target.next_fetch_index.min(target.verified_end_index);
            }
            target.next_index < target.verified_end_index
        });
    }

    /// Stores a fetched backlog message and asks the sample to confirm its id.
    pub(super) fn confirm_backlog_entry(&mut self, handle: Handle) {
        if self.table[handle].has_body() {
            if !self.has_evidence(self.table[handle].slot()) {
                self.store_entry(handle);
            }
            if self.table[handle].stall.query_count == 0 {
                self.queue_query(handle, true);
            }
        }
    }

    /// Returns whether a pull of the undecided `target` would take the downlink from older messages, which this node is
    /// fetching or about to find. Its own pending messages are exempt, because no round finds them.
    pub(super) fn is_left_to_catch_up(&self, target: Target) -> bool {
        (self.catch_up.declines_votes || self.is_first_round_open())
            && !matches!(target, Target::Slot(slot) if slot.sender == self.member_id)
    }

    pub(super) fn get_catch_up_deadline(&self) -> Option<Duration> {
        (self.catch_up.has_unfetched || self.fetcher.len() > 0).then_some(self.catch_up.fetch_timer.due_at)
    }

    pub(super) fn poll_catch_up(&mut self) {
        if self.get_catch_up_deadline().is_none() || !self.catch_up.fetch_timer.try_fire(self.now, FETCH_INTERVAL) {
            return;
        }
        for slot in self.take_slots_to_fetch() {
            match self.table.find_by_slot(slot).filter(|&handle| self.table[handle].has_body()) {
                Some(handle) if !self.table[handle].is_decided => self.queue_query(handle, true),
                Some(_) => {}
                None => self.fetcher.insert_slot(slot),
            }
        }
        self.send_fetch_requests();
    }

    /// Fills the window with the slots that are nearest to delivery, relative to their incarnation's lookahead.
    fn take_slots_to_fetch(&mut self) -> Vec<Slot> {
        let room = self.get_fetch_room();
        let catch_up = &mut self.catch_up;
        if room < SLOTS_PER_REQUEST || self.commits.is_congested() {
            return Vec::new();
        }
        let total_backlog = catch_up.backlog().max(1);
        let total_progress = catch_up.targets.values().map(|target| u64::from(target.recent_progress)).sum::<u64>();
        let lookahead_bytes = self.settings.retention_bytes / RETENTION_DIVISOR;
        let total_lookahead = catch_up.get_lookahead(lookahead_bytes);
        // Without room, only the message that unblocks each chain is fetched.
        let is_full = self.table.len() > MAX_ENTRY_COUNT / 2 || catch_up.held_bytes > 3 * lookahead_bytes;
        let mut candidates = Vec::new();
        catch_up.has_unfetched = false;
        let targets: Vec<_> = catch_up.targets.iter().collect();
        for targets in targets.chunk_by(|(first, _), (second, _)| first.sender == second.sender) {
            // An incarnation is delivered after the earlier ones of its sender, so it gets the share that they leave.
            let share =
                total_lookahead * targets.iter().map(|(_, target)| target.backlog()).sum::<u64>() / total_backlog;
            let mut used_share = 0;
            for (chain, target) in targets {
                let (first_index, offset) = (target.first_fetch_index(), used_share);
                used_share = share.min(offset + u64::from((target.last_index + 1).saturating_sub(first_index)));
                catch_up.has_unfetched |= target.next_fetch_index <= target.last_index;
                let lookahead = 2
                    + share
                    + total_lookahead * u64::from(target.recent_progress) / total_progress.max(total_lookahead / 4);
                let slot_count = if is_full { 1 } else { (lookahead - offset) as u32 };
                let end_index = (target.last_index + 1).min(first_index + slot_count);
                candidates.extend((target.next_fetch_index.max(first_index)..end_index).take(room).map(|index| {
                    let distance = ((2 * (offset + u64::from(index - first_index)) + 1) << 20) / lookahead;
                    (
                        (target.round_end_indexes.iter().filter(|&&end| end <= index).count(), distance),
                        chain.with_index(index),
                    )
                }));
            }
        }
        if candidates.len() > room {
            candidates.select_nth_unstable(room);
            candidates.truncate(room);
        }
        let mut slots: Vec<_> = candidates.into_iter().map(|(_, slot)| slot).collect();
        slots.sort_unstable();
        for slot in &slots {
            catch_up.targets.get_mut(&slot.chain()).expect("the slot came from a target").next_fetch_index =
                slot.index() + 1;
        }
        slots
    }

    pub(super) fn maintain_catch_up(&mut self) {
        let (backlog, unrequested_count) = (self.catch_up.backlog(), self.catch_up.count_unrequested());
        self.catch_up.has_large_backlog = backlog > MAX_SMALL_BACKLOG;
        self.update_bulk_mode(unrequested_count);
        let progressed_at = self.catch_up.progressed_at;
        let active_at = self.fetcher.responded_at.clamp(progressed_at, progressed_at + STALL_TIMEOUT);
        let is_stalled = backlog > 0 && self.now >= active_at + STALL_TIMEOUT;
        let has_false_targets = self.catch_up.has_provisional_targets
            && (is_stalled || self.fetcher.get_max_attempt_count() >= MAX_PROVISIONAL_ATTEMPTS);
        if has_false_targets && self.start_round() {
            (self.catch_up.has_provisional_targets, self.catch_up.is_verifying) = (false, true);
            self.catch_up.targets.values_mut().for_each(|target| target.verified_end_index = 0);
            self.catch_up.progressed_at = self.now;
        } else if !self.is_round_open() {
            if self.catch_up.needs_round
                && !has_false_targets
                && unrequested_count < ROUND_LEAD_COUNT
                && self.start_follow_up_round()
            {
                self.catch_up.needs_round = self.now < self.catch_up.handover_end;
                self.catch_up.targets.values_mut().for_each(ChainTarget::end_round);
            } else if (is_stalled || self.catch_up.needs_floors) && self.start_round() {
                (self.catch_up.needs_floors, self.catch_up.progressed_at) = (false, self.now);
            }
        }
        let is_decay_due = self.catch_up.decay_timer.try_fire(self.now, Duration::from_millis(500));
        if is_decay_due {
            self.catch_up.targets.values_mut().for_each(|target| target.recent_progress /= 2);
            self.decay_fetch_penalties();
        }
        if is_decay_due || self.catch_up.has_floor {
            self.check_chain_heads();
        }
    }

    /// With a large backlog the node stops receiving live traffic, and uses its whole downlink for the oldest messages.
    /// It returns when rounds no longer find enough to keep the downlink busy. Pushes return first and vote frames later,
    /// because the downlink cannot carry both beside the messages whose pushes this node has just missed.
    fn update_bulk_mode(&mut self, unrequested_count: u64) {
        let lookahead = self.catch_up.get_lookahead(self.settings.retention_bytes / RETENTION_DIVISOR);
        let is_far_behind = unrequested_count > 2 * lookahead
            || (unrequested_count > MAX_LIVE_BACKLOG && self.now < self.degraded_at + RETURN_PERIOD)
            || (unrequested_count > 0 && self.catch_up.is_far_behind);
        if is_far_behind {
            self.catch_up.bulk_mode_end = self.now;
        }
        let declines_votes = self.catch_up.declines_votes
            && !self.catch_up.targets.is_empty()
            && self.now < self.catch_up.bulk_mode_end + self.get_handover_period()
            || is_far_behind;
        if declines_votes {
            self.extend_handover();
        }
        if std::mem::replace(&mut self.catch_up.declines_votes, declines_votes) != declines_votes {
            self.send_probes(self.voters.clone(), None);
        }
        if std::mem::replace(&mut self.catch_up.is_far_behind, is_far_behind) != is_far_behind {
            tracing::info!(is_far_behind, unrequested_count, "switching between live traffic and bulk catch-up");
            self.refresh_parents();
            self.notify_other_roots();
        }
    }

    fn get_handover_period(&self) -> Duration {
        HANDOVER_PERIOD + self.vote_interval() * 3
    }

    /// Requests further rounds for one handover period.
    pub(super) fn extend_handover(&mut self) {
        (self.catch_up.needs_round, self.catch_up.handover_end) = (true, self.now + self.get_handover_period());
    }

    fn check_chain_heads(&mut self) {
        for _ in 0..MAX_GAP_PASS_COUNT {
            let skipped_count = self.counters.skipped_messages;
            for chain in self.catch_up.targets.keys().copied().collect::<Vec<_>>() {
                self.check_chain_head(chain);
            }
            if self.counters.skipped_messages == skipped_count {
                break;
            }
            self.apply_rules();
        }
    }

    /// Fetches the first undelivered message of a chain again if it was evicted, or skips it if nobody serves it.
    fn check_chain_head(&mut self, chain: Slot) {
        let Some(target) = self.catch_up.targets.get_mut(&chain) else { return };
        let head = chain.with_index(target.next_index);
        let entry = self.table.find_by_slot(head).map(|handle| &self.table[handle]).filter(|entry| entry.has_body());
        let floor = target.floor.filter(|&(index, _)| index >= head.index());
        let attempt_count = match (entry, self.fetcher.get_attempt_count(head)) {
            (Some(entry), _) => GAP_ATTEMPT_COUNT * u32::from(entry.is_unconfirmed()),
            (None, Some(attempt_count)) => attempt_count,
            // This bypasses the window, which pulls of other pruned messages may fill.
            (None, _) if floor.is_some() => return self.fetcher.insert_slot(head),
            (None, _) => {
                (target.next_fetch_index, self.catch_up.has_unfetched) = (target.next_index, true);
                0
            }
        };
        if attempt_count < REPEATED_GAP_ATTEMPT_COUNT || self.liveness.is_cut_off {
            return;
        }
        let Some((floor_index, floor_id)) = floor else {
            self.catch_up.needs_floors |= self.catch_up.has_floor;
            return;
        };
        target.is_probing = true;
        if attempt_count < GAP_ATTEMPT_COUNT && !(self.catch_up.has_gap && attempt_count > REPEATED_GAP_ATTEMPT_COUNT) {
            return;
        }
        let floor = chain.with_index(floor_index);
        let first_obtained = self
            .table
            .range(head..=floor)
            .map(|handle| &self.table[handle])
            .find(|entry| entry.is_decided && entry.has_body());
        let (last, last_id) = match first_obtained {
            Some(entry) => match entry.header.as_ref().and_then(|header| header.prev()) {
                Some(prev) if prev.slot >= head => (prev.slot, Some(prev.id)),
                _ => return,
            },
            None => (floor, floor_id),
        };
        self.catch_up.has_gap = true;
        self.skip_history(Gap { first_index: head.index(), last, last_id });
    }
}

#[cfg(test)]
mod tests {
    use super::super::test_support::{create_reference, start_engine};
    use super::*;

    #[test]
    fn earlier_incarnation_takes_the_window_and_a_later_one_keeps_two_slots() {
        let mut engine = start_engine(4, Default::default(), Default::default());
        [1, 2].into_iter().for_each(|incarnation| engine.raise_target(create_reference(1, incarnation, 20_000).slot));
        let batches = std::iter::repeat_with(|| engine.take_slots_to_fetch()).take_while(|slots| !slots.is_empty());
        let incarnations: Vec<_> = batches.flatten().map(|slot| slot.seq.incarnation()).collect();
        assert!(incarnations.is_sorted() && incarnations.ends_with(&[1, 2, 2]));
    }

    #[test]
    fn single_message_of_an_old_round_precedes_a_busy_incarnation_of_a_later_round() {
        let mut engine = start_engine(4, Default::default(), Default::default());
        let [quiet_slot, busy_slot] =
            [(1, 0), (2, 10_000)].map(|(sender, index)| create_reference(sender, 1, index).slot);
        for slot in [quiet_slot, busy_slot] {
            engine.raise_target(slot);
            engine.catch_up.targets.values_mut().for_each(ChainTarget::end_round);
        }
        let slots = engine.take_slots_to_fetch();
        assert!(slots.contains(&quiet_slot) && !slots.contains(&busy_slot));
    }

    #[test]
    fn votes_return_one_handover_period_after_pushes_or_with_the_last_target() {
        for (elapsed_ms, has_targets, expected) in [(500, true, true), (1500, true, false), (500, false, false)] {
            let mut engine = start_engine(4, Default::default(), Default::default());
            let target = create_reference(1, 1, 10_000).slot;
            engine.raise_target(target);
            engine.update_bulk_mode(10_000);
            assert!(engine.catch_up.is_far_behind && engine.catch_up.declines_votes);
            engine.now = Duration::from_millis(elapsed_ms);
            if !has_targets {
                engine.catch_up.record_progress(engine.now, target);
            }
            engine.update_bulk_mode(0);
            assert_eq!((engine.catch_up.is_far_behind, engine.catch_up.declines_votes), (false, expected));
        }
    }
}
