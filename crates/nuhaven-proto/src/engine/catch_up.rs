//! Fetches the messages up to each incarnation's target from many peers in parallel, with bounded memory.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IndexedRandom;

use super::Engine;
use super::rate::Timer;
use super::tally::{Handle, MAX_ENTRY_COUNT};
use crate::storage::Gap;
use crate::types::{MemberId, MessageId, Slot};
use crate::wire::Target;

/// Undelivered backlog messages to hold, divided among incarnations in proportion to their backlog. As many again
/// are divided in proportion to recent progress, which favors an incarnation that the others wait for.
const LOOKAHEAD_MESSAGES: u64 = 16_384;
/// With a larger backlog the node stops receiving live traffic, and uses its whole link to catch up.
const FAR_BEHIND_MESSAGES: u64 = 32_768;
const CAUGHT_UP_MESSAGES: u64 = 4096;
/// Bounds of the number of outstanding pulls.
const MIN_WINDOW: f32 = 32.0;
const INITIAL_WINDOW: f32 = 256.0;
const MAX_WINDOW: f32 = 4096.0;
/// The window shrinks while responses queue for longer than this.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(80);
const SLOTS_PER_REQUEST: usize = 12;
const FETCH_INTERVAL: Duration = Duration::from_millis(10);
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// Failed attempts at a pruned message before it becomes part of a gap.
const GAP_ATTEMPT_COUNT: u32 = 6;
/// Gaps per chain in one check. A pruned range has many if this node holds scattered messages of it.
const MAX_GAP_PASS_COUNT: usize = 64;

#[derive(Default)]
struct ChainTarget {
    last_index: u32,
    next_index: u32,
    next_fetch_index: u32,
    recent_progress: u32,
    /// The last index that `feedback_threshold` members have pruned, and its id if they agree on one.
    floor: Option<(u32, Option<MessageId>)>,
}

impl ChainTarget {
    fn backlog(&self) -> u64 {
        (self.last_index + 1 - self.next_index).into()
    }
}

#[derive(Default)]
pub struct CatchUp {
    /// Keyed by [`Slot::chain`].
    targets: BTreeMap<Slot, ChainTarget>,
    window: f32,
    has_unfetched: bool,
    /// Part of the present backlog is pruned at peers.
    has_floor: bool,
    fetch_timer: Timer,
    decay_timer: Timer,
    progressed_at: Duration,
    responded_at: Duration,
    pub is_far_behind: bool,
    /// The last round did not cover everything, so another follows when its targets are reached.
    pub needs_round: bool,
}

impl CatchUp {
    pub fn is_target(&self, slot: Slot) -> bool {
        self.targets.get(&slot.chain()).is_some_and(|target| slot.index() <= target.last_index)
    }

    /// Returns whether `feedback_threshold` members have pruned `slot`.
    pub fn is_pruned(&self, slot: Slot) -> bool {
        self.targets.get(&slot.chain()).and_then(|target| target.floor).is_some_and(|(index, _)| slot.index() <= index)
    }

    pub fn list_targets(&self) -> Vec<Slot> {
        self.targets.iter().map(|(chain, target)| chain.with_index(target.last_index)).collect()
    }

    pub fn backlog(&self) -> u64 {
        self.targets.values().map(ChainTarget::backlog).sum()
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        self.has_unfetched.then_some(self.fetch_timer.due_at)
    }

    pub fn set_floor(&mut self, last_pruned: Slot, last_id: Option<MessageId>) {
        if let Some(target) = self.targets.get_mut(&last_pruned.chain()) {
            self.has_floor = true;
            target.floor = target.floor.max(Some((last_pruned.index(), last_id)));
        }
    }

    pub fn record_progress(&mut self, now: Duration, last: Slot) {
        let Some(target) = self.targets.get_mut(&last.chain()) else { return };
        self.progressed_at = now;
        target.next_index = last.index() + 1;
        target.next_fetch_index = target.next_fetch_index.max(target.next_index);
        target.recent_progress += 1;
        if last.index() >= target.last_index {
            self.targets.remove(&last.chain());
        }
    }

    pub fn record_response(&mut self, now: Duration, queue_delay: Duration) {
        self.responded_at = now;
        let step = (1.0 - queue_delay.div_duration_f32(TARGET_QUEUE_DELAY)).max(-1.0) / 2.0;
        self.window = (self.window + step).clamp(MIN_WINDOW, MAX_WINDOW);
    }
}

impl Engine {
    /// Makes this node catch up to `slot`, which an honest member has delivered or decided.
    pub(super) fn raise_target(&mut self, slot: Slot) {
        let next_index = self.frontier.get_next_index(slot);
        let catch_up = &mut self.catch_up;
        if slot.index() < next_index || catch_up.is_target(slot) {
            return;
        }
        if catch_up.targets.is_empty() {
            (catch_up.window, catch_up.progressed_at, catch_up.has_floor) = (INITIAL_WINDOW, self.now, false);
        }
        let new_target = ChainTarget { next_index, next_fetch_index: next_index, ..ChainTarget::default() };
        catch_up.targets.entry(slot.chain()).or_insert(new_target).last_index = slot.index();
        catch_up.has_unfetched = true;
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

    pub(super) fn poll_catch_up(&mut self) {
        if !self.catch_up.has_unfetched || !self.catch_up.fetch_timer.try_fire(self.now, FETCH_INTERVAL) {
            return;
        }
        let mut missing = self.take_slots_to_fetch();
        missing.retain(|&slot| match self.table.find_by_slot(slot).filter(|&handle| self.table[handle].has_body()) {
            Some(handle) if !self.table[handle].is_decided => {
                self.queue_query(handle, true);
                false
            }
            handle => handle.is_none(),
        });
        for slots in missing.chunks(SLOTS_PER_REQUEST) {
            let holder = self.choose_backlog_holder();
            slots.iter().for_each(|&slot| self.pull_backlog_slot(slot, holder));
        }
    }

    /// Fills the window with the slots that are nearest to delivery, relative to their incarnation's lookahead.
    fn take_slots_to_fetch(&mut self) -> Vec<Slot> {
        let catch_up = &mut self.catch_up;
        let room = (catch_up.window as usize).saturating_sub(self.pulls.backlog_count);
        if room < SLOTS_PER_REQUEST {
            return Vec::new();
        }
        let total_backlog = catch_up.backlog().max(1);
        let total_progress = catch_up.targets.values().map(|target| u64::from(target.recent_progress)).sum::<u64>();
        let mut candidates = Vec::new();
        catch_up.has_unfetched = false;
        for (chain, target) in
            catch_up.targets.iter().filter(|(_, target)| target.next_fetch_index <= target.last_index)
        {
            catch_up.has_unfetched = true;
            let lookahead = 2
                + LOOKAHEAD_MESSAGES * target.backlog() / total_backlog
                + LOOKAHEAD_MESSAGES * u64::from(target.recent_progress) / total_progress.max(LOOKAHEAD_MESSAGES / 4);
            // With a nearly full table only the message that unblocks each chain is fetched.
            let lookahead = if self.table.len() > MAX_ENTRY_COUNT / 2 { 1 } else { lookahead as u32 };
            let end_index = (target.last_index + 1).min(target.next_index + lookahead);
            candidates.extend((target.next_fetch_index..end_index).take(room).map(|index| {
                ((u64::from(2 * (index - target.next_index) + 1) << 20) / u64::from(lookahead), chain.with_index(index))
            }));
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

    fn choose_backlog_holder(&mut self) -> Option<MemberId> {
        let candidates = self.voters.sample(&mut self.rng, 3).copied();
        candidates.min_by_key(|&member| {
            (self.peers[member].unanswered_since.is_some(), self.peers[member].get_pull_cost(self.now))
        })
    }

    pub(super) fn maintain_catch_up(&mut self) {
        let backlog = self.catch_up.backlog();
        let CatchUp { progressed_at, responded_at, .. } = self.catch_up;
        let is_stalled =
            backlog > 0 && self.now >= responded_at.clamp(progressed_at, progressed_at + STALL_TIMEOUT) + STALL_TIMEOUT;
        let is_round_due = is_stalled || (self.catch_up.needs_round && backlog < CAUGHT_UP_MESSAGES);
        if is_round_due && !self.is_round_open() && self.start_round() {
            (self.catch_up.needs_round, self.catch_up.progressed_at) = (false, self.now);
        }
        let is_far_behind =
            if self.catch_up.is_far_behind { backlog >= CAUGHT_UP_MESSAGES } else { backlog > FAR_BEHIND_MESSAGES };
        if std::mem::replace(&mut self.catch_up.is_far_behind, is_far_behind) != is_far_behind {
            tracing::info!(is_far_behind, backlog, "switching between live traffic and bulk catch-up");
            self.catch_up.needs_round |= is_far_behind;
            self.send_probes(self.voters.clone(), None);
            self.refresh_parents();
        }
        if self.catch_up.decay_timer.try_fire(self.now, Duration::from_millis(500)) {
            self.catch_up.targets.values_mut().for_each(|target| target.recent_progress /= 2);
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
    }

    /// Fetches the first undelivered message of a chain again if it was evicted, or skips it if nobody serves it.
    fn check_chain_head(&mut self, chain: Slot) {
        let Some(target) = self.catch_up.targets.get_mut(&chain) else { return };
        let head = chain.with_index(target.next_index);
        let entry = self.table.find_by_slot(head).map(|handle| &self.table[handle]).filter(|entry| entry.has_body());
        let attempt_count = match (entry, self.pulls.by_target.get(&Target::Slot(head))) {
            (Some(entry), _) => GAP_ATTEMPT_COUNT * u32::from(entry.is_unconfirmed()),
            (None, Some(pull)) if pull.is_backlog => pull.attempt_count,
            (None, _) => {
                (target.next_fetch_index, self.catch_up.has_unfetched) = (target.next_index, true);
                0
            }
        };
        let Some((floor_index, floor_id)) = target.floor.filter(|&(index, _)| index >= head.index()) else {
            // Peers may have pruned it since the last round.
            self.catch_up.needs_round |= self.catch_up.has_floor && attempt_count >= GAP_ATTEMPT_COUNT / 2;
            return;
        };
        if attempt_count < GAP_ATTEMPT_COUNT || self.liveness.is_cut_off {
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
        self.skip_history(Gap { first_index: head.index(), last, last_id });
    }
}
