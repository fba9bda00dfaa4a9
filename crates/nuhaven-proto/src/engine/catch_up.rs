//! Fetches the messages up to each incarnation's target from many peers in parallel, with bounded memory.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IndexedRandom;

use super::Engine;
use super::rate::Timer;
use super::relay::MIN_RELAY_UPLINK;
use super::tally::{Handle, MAX_ENTRY_COUNT};
use crate::message::MAX_PAYLOAD_SIZE;
use crate::storage::Gap;
use crate::types::{MemberId, MessageId, Slot};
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
/// Above this backlog, live messages are not deliverable soon, so their pulls can wait.
const MAX_UNDEFERRED_BACKLOG: u64 = 512;
/// Both limits apply only this long after an outage, so that a traffic burst takes no relay out of service.
const RETURN_PERIOD: Duration = Duration::from_secs(10);
/// The mean message size covers about this many messages.
const SIZE_SAMPLE_COUNT: u64 = 256;
/// Bounds of the number of outstanding pulls.
const MIN_WINDOW: f32 = 32.0;
/// Also the minimum on a relay's link. Liars and busy peers would otherwise shrink the window below the live rate.
const INITIAL_WINDOW: f32 = 256.0;
const MAX_WINDOW: f32 = 4096.0;
/// The window shrinks while responses queue for longer than this and than half of the round trip.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(80);
const SLOTS_PER_REQUEST: usize = 12;
/// A large sample allows a stronger preference for holders that have served, without overloading them.
const VOTERS_PER_EXTRA_CHOICE: usize = 64;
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

    fn first_fetch_index(&self) -> u32 {
        self.floor.filter(|_| self.is_probing).map_or(0, |(index, _)| index + 1).max(self.next_index)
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
    has_gap: bool,
    /// Size of the undelivered backlog messages in the log.
    pub held_bytes: u64,
    /// Number and total size of recent backlog messages.
    size_sample: (u64, u64),
    fetch_timer: Timer,
    decay_timer: Timer,
    progressed_at: Duration,
    responded_at: Duration,
    pub has_large_backlog: bool,
    pub is_far_behind: bool,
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

    pub fn next_deadline(&self) -> Option<Duration> {
        self.has_unfetched.then_some(self.fetch_timer.due_at)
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

    /// Returns the number of messages that are expected to fit in `max_bytes`.
    fn get_lookahead(&self, max_bytes: u64) -> u64 {
        let mean_size = (self.size_sample.1 + MAX_PAYLOAD_SIZE as u64) / (self.size_sample.0 + 1);
        (max_bytes / mean_size).clamp(MIN_WINDOW as u64, MAX_LOOKAHEAD_MESSAGES)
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

    pub fn record_refusal(&mut self) {
        // Refusals of pruned messages do not indicate busy peers.
        if !self.has_floor {
            self.window = (self.window - 0.5).max(MIN_WINDOW);
        }
    }

    pub fn record_response(&mut self, now: Duration, queue_delay: Duration, round_trip_time: Duration) {
        self.responded_at = now;
        let step = (1.0 - queue_delay.div_duration_f32(TARGET_QUEUE_DELAY.max(round_trip_time / 2))).max(-1.0) / 2.0;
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
            catch_up.has_gap = false;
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
        if self.settings.uplink_bytes_per_second >= MIN_RELAY_UPLINK {
            catch_up.window = catch_up.window.max(INITIAL_WINDOW);
        }
        let room = (catch_up.window as usize).saturating_sub(self.pulls.backlog_count);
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
        for (chain, target) in
            catch_up.targets.iter().filter(|(_, target)| target.next_fetch_index <= target.last_index)
        {
            catch_up.has_unfetched = true;
            let lookahead = 2
                + total_lookahead * target.backlog() / total_backlog
                + total_lookahead * u64::from(target.recent_progress) / total_progress.max(total_lookahead / 4);
            let lookahead = if is_full { 1 } else { lookahead as u32 };
            let first_index = target.first_fetch_index();
            let end_index = (target.last_index + 1).min(first_index + lookahead);
            candidates.extend((target.next_fetch_index.max(first_index)..end_index).take(room).map(|index| {
                ((u64::from(2 * (index - first_index) + 1) << 20) / u64::from(lookahead), chain.with_index(index))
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

    pub(super) fn choose_backlog_holder(&mut self) -> Option<MemberId> {
        let candidates = self.voters.sample(&mut self.rng, 3 + self.voters.len() / VOTERS_PER_EXTRA_CHOICE).copied();
        candidates.min_by_key(|&member| {
            (self.peers[member].unanswered_since.is_some(), self.peers[member].get_pull_cost(self.now))
        })
    }

    fn is_returning(&self) -> bool {
        self.now < self.degraded_at + RETURN_PERIOD
    }

    /// Returns whether pulls outside the catch-up window would take the downlink from a backlog.
    pub(super) fn is_fetching_backlog(&self) -> bool {
        self.catch_up.has_unfetched
            && self.is_returning()
            && self.is_catching_up()
            && self.catch_up.backlog() > MAX_UNDEFERRED_BACKLOG
    }

    pub(super) fn maintain_catch_up(&mut self) {
        self.shorten_bulk_timeouts();
        let backlog = self.catch_up.backlog();
        self.catch_up.has_large_backlog = backlog > MAX_UNDEFERRED_BACKLOG;
        let CatchUp { progressed_at, responded_at, .. } = self.catch_up;
        let is_stalled =
            backlog > 0 && self.now >= responded_at.clamp(progressed_at, progressed_at + STALL_TIMEOUT) + STALL_TIMEOUT;
        let lookahead = self.catch_up.get_lookahead(self.settings.retention_bytes / RETENTION_DIVISOR);
        let is_nearly_caught_up = backlog < lookahead.min(MAX_LIVE_BACKLOG / 2);
        let is_round_due =
            is_stalled || self.catch_up.needs_floors || (self.catch_up.needs_round && is_nearly_caught_up);
        if is_round_due && !self.is_round_open() && self.start_round() {
            self.catch_up.needs_round &= !is_nearly_caught_up;
            (self.catch_up.needs_floors, self.catch_up.progressed_at) = (false, self.now);
        }
        // With a larger backlog the node stops receiving live traffic, and uses its whole link to catch up.
        let is_large = backlog > 2 * lookahead || (backlog > MAX_LIVE_BACKLOG && self.is_returning());
        // Only a round shows how much was published meanwhile, which may be another large backlog.
        let is_backlog_unknown = lookahead > MAX_LIVE_BACKLOG && (self.catch_up.needs_round || self.is_round_open());
        let is_far_behind = is_large || (self.catch_up.is_far_behind && (!is_nearly_caught_up || is_backlog_unknown));
        self.catch_up.needs_round |= is_far_behind && backlog > MAX_LIVE_BACKLOG;
        if std::mem::replace(&mut self.catch_up.is_far_behind, is_far_behind) != is_far_behind {
            tracing::info!(is_far_behind, backlog, "switching between live traffic and bulk catch-up");
            self.catch_up.needs_round |= is_far_behind;
            self.send_probes(self.voters.clone(), None);
            self.refresh_parents();
        }
        let is_decay_due = self.catch_up.decay_timer.try_fire(self.now, Duration::from_millis(500));
        if is_decay_due {
            self.catch_up.targets.values_mut().for_each(|target| target.recent_progress /= 2);
        }
        if is_decay_due || self.catch_up.has_floor {
            self.check_chain_heads();
        }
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
            self.cancel_skipped_pulls();
            self.apply_rules();
        }
    }

    fn cancel_skipped_pulls(&mut self) {
        let is_skipped = |target: &Target| matches!(*target, Target::Slot(slot) if self.frontier.contains(slot));
        for target in self.pulls.by_target.keys().copied().filter(is_skipped).collect::<Vec<_>>() {
            self.remove_pull(target);
        }
    }

    /// Fetches the first undelivered message of a chain again if it was evicted, or skips it if nobody serves it.
    fn check_chain_head(&mut self, chain: Slot) {
        let Some(target) = self.catch_up.targets.get_mut(&chain) else { return };
        let head = chain.with_index(target.next_index);
        let entry = self.table.find_by_slot(head).map(|handle| &self.table[handle]).filter(|entry| entry.has_body());
        let floor = target.floor.filter(|&(index, _)| index >= head.index());
        let attempt_count = match (entry, self.pulls.by_target.get(&Target::Slot(head))) {
            (Some(entry), _) => GAP_ATTEMPT_COUNT * u32::from(entry.is_unconfirmed()),
            (None, Some(pull)) if pull.is_backlog => pull.attempt_count,
            // This bypasses the window, which pulls of other pruned messages may fill.
            (None, _) if floor.is_some() => return self.pull_backlog_slot(head, None),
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
