//! Decides which stalled slots the next vote query covers, and when it is sent.
//!
//! A query costs two packets per sample member. *Urgent* entries have support that one Byzantine sender cannot create.
//! All others are *routine* and share a fixed packet budget. Both queues are fair by sender.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::Engine;
use super::tally::Handle;
use crate::types::{MemberId, Slot};
use crate::wire::MAX_QUERY_SLOTS;

const URGENT_INTERVAL: Duration = Duration::from_millis(250);
/// On a busy network frames carry nearly all votes. One query costs as many packets as two frames.
const FRAMES_PER_BUSY_QUERY: u32 = 8;
/// While a backlog is being fetched, replies may add 1,000 packets per second.
const FETCHING_INTERVAL_PER_VOTER: Duration = Duration::from_millis(1);
const MAX_BUSY_QUERY_SLOTS: usize = 128;
/// The busy limits apply in full from this sample size. A query to a smaller sample costs proportionally fewer
/// packets, so it may be proportionally more frequent and have proportionally more slots.
const BUSY_LIMIT_SAMPLE_SIZE: u32 = 512;
const MAX_QUERIES_PER_INTERVAL: usize = 8;
/// Routine queries and their replies take at most 333 packets per second.
const ROUTINE_INTERVAL_PER_VOTER: Duration = Duration::from_millis(6);
/// Routine queries may use this fraction of the uplink time that urgent ones may.
const ROUTINE_UPLINK_DIVISOR: u32 = 10;
/// A node that is slower than its voters loses votes, and needs an urgent query for them within the limit of totality.
const MAX_URGENT_CPU_BACKOFF: Duration = Duration::from_millis(500);
/// A lack of CPU time postpones routine queries this many times longer than urgent ones.
const ROUTINE_BACKOFF_FACTOR: u32 = 4;
/// Routine queries that a node on an idle network may send ahead of that rate.
const IDLE_ROUTINE_BURST: u32 = 6;
/// Further routine intervals before a query that only stuck senders need.
const STUCK_INTERVAL_COUNT: u32 = 4;
/// An entry that does not fit is offered again by its next stall check.
const MAX_ROUTINE_ENTRIES_PER_SENDER: usize = 256;
/// The urgent queue refuses no entry. It holds at most this many handles more than the table has entries.
const MAX_EXCESS_URGENT_HANDLES: usize = 16_384;
const STUCK_MEMORY: Duration = Duration::from_secs(3);

/// Serves senders in round-robin order. Stuck senders together get at most every second turn while another waits.
#[derive(Default)]
struct FairQueue {
    by_sender: BTreeMap<MemberId, VecDeque<Handle>>,
    /// The keys of `by_sender`, indexed by whether the sender was stuck at its last turn.
    rotations: [VecDeque<MemberId>; 2],
    is_stuck_turn: bool,
    handle_count: usize,
}

impl FairQueue {
    fn push(&mut self, sender: MemberId, is_stuck: bool, handle: Handle) {
        let handles = self.by_sender.entry(sender).or_default();
        self.rotations[usize::from(is_stuck)].extend(handles.is_empty().then_some(sender));
        handles.push_back(handle);
        self.handle_count += 1;
    }

    /// Returns false if `sender` already has `max_length` entries.
    fn try_push(&mut self, sender: MemberId, is_stuck: bool, handle: Handle, max_length: usize) -> bool {
        let has_room = self.by_sender.get(&sender).map_or(0, VecDeque::len) < max_length;
        if has_room {
            self.push(sender, is_stuck, handle);
        }
        has_room
    }

    fn retain(&mut self, is_retained: impl Fn(Handle) -> bool) {
        self.by_sender.retain(|_, handles| {
            handles.retain(|&handle| is_retained(handle));
            handles.shrink_to_fit();
            !handles.is_empty()
        });
        self.rotations.iter_mut().for_each(|senders| senders.retain(|sender| self.by_sender.contains_key(sender)));
        self.handle_count = self.by_sender.values().map(VecDeque::len).sum();
    }

    fn pop(&mut self, includes_stuck: bool, is_stuck: impl Fn(MemberId) -> bool) -> Option<Handle> {
        let [normal, stuck] = &self.rotations;
        self.is_stuck_turn = includes_stuck && !stuck.is_empty() && (normal.is_empty() || !self.is_stuck_turn);
        let sender = self.rotations[usize::from(self.is_stuck_turn)].pop_front()?;
        let handles = self.by_sender.get_mut(&sender).expect("a sender in a rotation has entries");
        let handle = handles.pop_front();
        self.handle_count -= 1;
        if handles.is_empty() {
            self.by_sender.remove(&sender);
        } else {
            self.rotations[usize::from(is_stuck(sender))].push_back(sender);
        }
        handle
    }
}

/// The time until which each sender counts as stuck.
#[derive(Default)]
struct StuckSenders(BTreeMap<MemberId, Duration>);

impl StuckSenders {
    fn contains(&self, now: Duration, sender: MemberId) -> bool {
        self.0.get(&sender) > Some(&now)
    }
}

#[derive(Default)]
pub struct QueryQueue {
    urgent: FairQueue,
    routine: FairQueue,
    stuck_senders: StuckSenders,
    /// The earliest time of any query.
    due_at: Duration,
    /// When the routine queries so far are within their budget.
    routine_due_at: Duration,
}

impl QueryQueue {
    /// Records that a message signed by `sender` has been undecided for much longer than an honest one takes.
    pub fn mark_stuck(&mut self, now: Duration, sender: MemberId) {
        self.stuck_senders.0.insert(sender, now + STUCK_MEMORY);
    }

    /// Returns whether an unconfirmed claim may make an entry of `sender` urgent.
    pub fn has_room_for_hint(&self, now: Duration, sender: MemberId) -> bool {
        !self.stuck_senders.contains(now, sender) || self.urgent.by_sender.len() < MAX_BUSY_QUERY_SLOTS / 2
    }

    fn pop(&mut self, now: Duration, max_priority: Priority) -> Option<Handle> {
        let is_stuck = |sender| self.stuck_senders.contains(now, sender);
        self.urgent.pop(true, is_stuck).or_else(|| {
            (max_priority > Priority::Urgent).then(|| self.routine.pop(max_priority == Priority::Stuck, is_stuck))?
        })
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    Urgent,
    Routine,
    /// A routine entry of a stuck sender.
    Stuck,
}

impl Engine {
    pub(super) fn queue_query(&mut self, handle: Handle, is_urgent: bool) {
        let (entry, queue) = (&mut self.table[handle], &mut self.query_queue);
        let (sender, stall) = (entry.slot().sender, &mut entry.stall);
        let is_stuck = queue.stuck_senders.contains(self.now, sender);
        if is_urgent && !stall.is_urgent {
            queue.urgent.push(sender, is_stuck, handle);
            stall.is_queued = true;
        } else if !stall.is_queued {
            stall.is_queued = queue.routine.try_push(sender, is_stuck, handle, MAX_ROUTINE_ENTRIES_PER_SENDER);
        }
        stall.is_urgent |= is_urgent;
        if queue.urgent.handle_count > self.table.len() + MAX_EXCESS_URGENT_HANDLES {
            queue.urgent.retain(|handle| self.table.contains(handle));
        }
    }

    pub(super) fn poll_queries(&mut self) {
        let queue = &self.query_queue;
        let is_empty = queue.urgent.by_sender.is_empty() && queue.routine.by_sender.is_empty();
        if is_empty
            || self.now < queue.due_at + self.get_cpu_backoff().min(MAX_URGENT_CPU_BACKOFF)
            || self.is_awaiting_replies()
        {
            return;
        }
        let is_busy = self.liveness.is_network_busy && !self.is_catching_up();
        let busy_limit_factor = (BUSY_LIMIT_SAMPLE_SIZE / u32::from(self.thresholds().sample_size).max(1)).max(1);
        let (mut interval, mut max_slot_count) = (URGENT_INTERVAL.min(self.vote_interval() * 2), MAX_QUERY_SLOTS);
        if is_busy {
            let full_interval = self.get_uplink_vote_interval() * FRAMES_PER_BUSY_QUERY + self.get_overload_delay();
            interval = interval.max(full_interval / busy_limit_factor);
            max_slot_count = max_slot_count.min(MAX_BUSY_QUERY_SLOTS * busy_limit_factor as usize);
        } else if self.fetcher.len() > 0 {
            // Fetched messages stay in memory until a query confirms them.
            interval = interval
                .min(self.get_uplink_vote_interval())
                .max(FETCHING_INTERVAL_PER_VOTER * self.voters.len() as u32);
        }
        let (mut transmission_time, routine_due_at) = (Duration::ZERO, self.query_queue.routine_due_at);
        for _ in 0..if is_busy { 1 } else { MAX_QUERIES_PER_INTERVAL } {
            let slots = self.select_query_slots(max_slot_count);
            if slots.is_empty() {
                break;
            }
            let byte_count = self.send_query(slots);
            transmission_time +=
                Duration::from_secs_f64(2.0 * byte_count as f64 / self.settings.uplink_bytes_per_second as f64);
            self.query_queue.due_at = self.now + interval.max(transmission_time);
            if transmission_time >= interval {
                break;
            }
        }
        if self.query_queue.routine_due_at > routine_due_at {
            let by_uplink = self.now + transmission_time * ROUTINE_UPLINK_DIVISOR;
            self.query_queue.routine_due_at = self.query_queue.routine_due_at.max(by_uplink);
        }
    }

    /// Returns the extra time between queries while CPU time is short. Votes are then late rather than lost.
    fn get_cpu_backoff(&self) -> Duration {
        if self.is_catching_up() { Duration::ZERO } else { self.cpu_load.delay * FRAMES_PER_BUSY_QUERY }
    }

    fn select_query_slots(&mut self, max_count: usize) -> Vec<Slot> {
        let routine_interval = ROUTINE_INTERVAL_PER_VOTER * self.voters.len() as u32;
        let burst_time = routine_interval * if self.liveness.is_network_busy { 0 } else { IDLE_ROUTINE_BURST };
        let routine_due_at = self.query_queue.routine_due_at + self.get_cpu_backoff() * ROUTINE_BACKOFF_FACTOR;
        let is_stuck_due = self.now >= routine_due_at + routine_interval * STUCK_INTERVAL_COUNT;
        let mut slots = Vec::new();
        self.take_slots(&mut slots, max_count, Priority::Urgent);
        // Further slots in an urgent query cost no packet, only CPU time.
        let is_routine_due = self.now + if slots.is_empty() { burst_time } else { Duration::ZERO } >= routine_due_at;
        if is_routine_due || (!slots.is_empty() && self.get_cpu_backoff() < URGENT_INTERVAL) {
            self.take_slots(&mut slots, max_count, Priority::Routine);
        }
        if is_stuck_due || (is_routine_due && !slots.is_empty()) {
            self.take_slots(&mut slots, max_count, Priority::Stuck);
        }
        if is_routine_due && !slots.is_empty() {
            self.query_queue.routine_due_at = routine_due_at.max(self.now) + routine_interval;
        }
        slots.sort_unstable();
        slots.dedup();
        slots
    }

    /// Fills `slots` up to `max_count` with the queued entries that still need a query.
    fn take_slots(&mut self, slots: &mut Vec<Slot>, max_count: usize, max_priority: Priority) {
        while slots.len() < max_count
            && let Some(handle) = self.query_queue.pop(self.now, max_priority)
        {
            let Some(entry) = self.table.get(handle).filter(|entry| entry.stall.is_queued) else { continue };
            let is_throttled = self.throttled.contains(&(entry.slot(), handle));
            let entry = &mut self.table[handle];
            // Members pull a queried slot and query it in turn, which would spread a flood that quotas refuse to relay.
            if is_throttled && !entry.stall.is_urgent {
                entry.stall.is_queued = false;
                continue;
            }
            (entry.stall.is_queued, entry.stall.is_urgent, entry.stall.queried_at) = (false, false, self.now);
            entry.stall.query_count += 1;
            let slot = entry.slot();
            if entry.is_decided || entry.is_closed || entry.is_unsynced {
                continue;
            }
            // The fetch brings the signed version. Replies cannot match an id that a liar has claimed in the meantime,
            // so every voter would be asked for explicit ids.
            if entry.header.is_none() && self.catch_up.is_target(slot) {
                continue;
            }
            // The decision of a backlog message decides its ancestors, so only the end of a run is queried at first.
            let successor = slot.with_index(slot.index() + 1);
            let is_covered = entry.stall.query_count == 1
                && successor != slot
                && self.catch_up.is_target(successor)
                && !self.catch_up.is_pruned(slot)
                && self.table.find_by_slot(successor).is_some_and(|handle| self.table[handle].has_body());
            if !is_covered {
                slots.push(slot);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::test_support::{create_reference, start_engine};
    use super::*;

    #[test]
    fn urgent_queue_drops_removed_entries_and_keeps_open_ones() {
        let (mut engine, mut expected_slots) = (start_engine(4, Default::default(), Default::default()), Vec::new());
        for index in 0..3 * MAX_EXCESS_URGENT_HANDLES as u32 {
            let reference = create_reference(1 + index as u16 % 2, 1, index);
            let handle = engine.find_or_insert(reference, reference.slot.sender).unwrap();
            engine.queue_query(handle, true);
            assert!(engine.query_queue.urgent.handle_count <= engine.table.len() + MAX_EXCESS_URGENT_HANDLES);
            if index % 1000 == 0 { expected_slots.push(reference.slot) } else { engine.remove_entry(handle) }
        }
        assert_eq!(engine.select_query_slots(MAX_QUERY_SLOTS), expected_slots);
        assert_eq!(engine.query_queue.urgent.handle_count, 0);
    }

    #[test]
    fn unsigned_id_is_not_queried_while_its_slot_is_a_catch_up_target() {
        let mut engine = start_engine(4, Default::default(), Default::default());
        let [target, other] = [0, 1].map(|index| create_reference(1, 1, index));
        engine.raise_target(target.slot);
        for reference in [target, other] {
            let handle = engine.record_id_claim(MemberId(2), reference).unwrap();
            engine.queue_query(handle, true);
        }
        assert_eq!(engine.select_query_slots(MAX_QUERY_SLOTS), [other.slot]);
    }

    #[test]
    fn stuck_senders_share_half_of_the_turns() {
        let (mut queue, is_stuck) = (FairQueue::default(), |sender: MemberId| sender.0 >= 2);
        for sender in (0..602).rev().map(MemberId) {
            let pushed = (0..4).filter(|_| queue.try_push(sender, is_stuck(sender), Handle(sender.0.into()), 3));
            assert_eq!(pushed.count(), 3);
        }
        assert_eq!([(); 8].map(|()| queue.pop(true, is_stuck).unwrap().0), [601, 1, 600, 0, 599, 1, 598, 0]);
        assert_eq!([(); 3].map(|()| queue.pop(false, is_stuck)), [Some(Handle(1)), Some(Handle(0)), None]);
        assert_eq!(std::iter::from_fn(|| queue.pop(true, is_stuck)).count(), 600 * 3 - 4);
        assert!(queue.by_sender.is_empty());
    }
}
