//! The fair queue. A sender's items leave in slot order, in the first of these ways that is open:
//!
//! | Way | Condition | Limit |
//! |---|---|---|
//! | Reserved | Its reserved rate has paid for the item during the wait | None; those rates sum to the budget |
//! | Credit | Its *rank* is below 1 | [`CREDIT_SHARE`] of the budget, and the uplink |
//! | Borrowed | | [`IDLE_SHARE`] of the budget, and an idle uplink |
//!
//! The rank is what a sender has lately sent above its reserved rate, plus what it has queued, over its credit. The lowest
//! rank goes first. The burst and the uplink's queue are open to a sender in proportion to what it has left of its credit,
//! because the others would wait at every hop if the heaviest sender could keep them exhausted.
//!
//! A sender that returns from an outage has more than its credit to send. While the reserved rate that it has left unused
//! covers that backlog, its rank is at most [`BACKLOG_RANK`].

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::Bucket;
use crate::member_table::MemberTable;
use crate::message::MAX_MESSAGE_SIZE;
use crate::types::{MemberId, Slot};

/// A credit is four maximal messages, and this time of the reserved rate.
const BASE_CREDIT: f64 = 4.0 * MAX_MESSAGE_SIZE as f64;
const CREDIT_SECONDS: f64 = 4.0;
/// Usage above the reserved rate is forgotten with this time constant, so a sender recovers from any borrowing. An unused
/// reserved rate accumulates for this time.
const USAGE_SECONDS: f64 = 10.0;
/// It precedes all borrowers. It follows most senders within their credit, because a flood also starts after an idle time.
const BACKLOG_RANK: f64 = 0.75;
/// The budget leaves slack on the link. Senders within their credit may use this much, so that a flood within its own
/// reservation does not stop one that is slightly above its rate.
const CREDIT_SHARE: f64 = 1.1;
/// Capacity is idle below this share of the budget.
const IDLE_SHARE: f64 = 0.95;
/// The traffic of one second at the budget has a standard deviation of about 0.05 s. A burst must hold many of those, or the
/// honest senders with the highest rank would wait for all others.
const BURST_SECONDS: f64 = 0.5;
/// The share of the burst that is open to every sender. It covers the time between two polls.
const MIN_BURST_SHARE: f64 = 0.1;
/// Above this memory, the newest items of the senders with the highest rank are dropped.
const MAX_QUEUED_BYTES: usize = 6 << 20;

/// An item's claim on the queue.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    pub slot: Slot,
    pub cost: f64,
    /// The sender's reserved rate, in cost per second.
    pub weight: f64,
    /// Scales [`BASE_CREDIT`], because any number of observers may be hostile. It is 1 for a voter.
    pub role_weight: f64,
}

/// Receives the items that leave the queue.
pub trait Outlet<T> {
    /// At most 0 for an idle uplink, and 1 for a full one.
    fn get_uplink_load(&self) -> f64;

    /// An obsolete item is charged and dropped, without waiting for its turn.
    fn is_obsolete(&self, item: &T) -> bool;

    /// Returns whether the item leaves now whatever its rank. It is charged like any other.
    fn is_due(&self, item: &T) -> bool;

    fn send_item(&mut self, item: T);
}

struct Entry<T> {
    share: Share,
    byte_count: usize,
    item: T,
}

struct SenderQueue<T> {
    entries: VecDeque<Entry<T>>,
    cost: f64,
    /// What the reserved rate has paid since the queue was last empty, and no item has taken.
    paid_cost: f64,
    paid_at: Duration,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    /// The cost above the reserved rate.
    excess_cost: f64,
    /// As `excess_cost`, but negative after a time below the reserved rate.
    net_cost: f64,
    updated_at_seconds: f64,
}

impl Usage {
    fn advance_time(self, now: Duration, weight: f64) -> Self {
        let seconds = now.as_secs_f64() - self.updated_at_seconds;
        let drain_cost = |cost: f64, min_cost: f64| {
            let cost = cost - weight * seconds;
            if cost > 0.0 { cost / (1.0 + seconds / USAGE_SECONDS) } else { cost.max(min_cost) }
        };
        Self {
            excess_cost: drain_cost(self.excess_cost, 0.0),
            net_cost: drain_cost(self.net_cost, -weight * USAGE_SECONDS),
            updated_at_seconds: now.as_secs_f64(),
        }
    }
}

pub struct FairQueue<T> {
    budget_rate: f64,
    sender_queues: BTreeMap<MemberId, SenderQueue<T>>,
    usages: MemberTable<Usage>,
    byte_count: usize,
    /// The highest rank at the last poll.
    max_rank: f64,
    /// For [`CREDIT_SHARE`] and [`IDLE_SHARE`]. Every item is charged to both.
    buckets: [Bucket; 2],
    pub dropped_count: u64,
}

impl<T> FairQueue<T> {
    pub fn new(budget_rate: f64) -> Self {
        let (sender_queues, usages, byte_count, max_rank, buckets, dropped_count) = Default::default();
        Self { budget_rate, sender_queues, usages, byte_count, max_rank, buckets, dropped_count }
    }

    pub fn is_empty(&self) -> bool {
        self.sender_queues.is_empty()
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn clear_items(&mut self) {
        (self.sender_queues, self.byte_count) = Default::default();
    }

    pub fn get_queued_cost(&self, sender: MemberId) -> f64 {
        self.sender_queues.get(&sender).map_or(0.0, |queue| queue.cost)
    }

    /// Returns the rank that the sender would have with `share` queued too.
    pub fn get_rank(&self, now: Duration, Share { slot, cost, weight, role_weight }: Share) -> f64 {
        let (usage, queued_cost) =
            (self.usages[slot.sender].advance_time(now, weight), self.get_queued_cost(slot.sender));
        let to_rank =
            |used_cost: f64| (used_cost + queued_cost + cost) / (BASE_CREDIT * role_weight + weight * CREDIT_SECONDS);
        to_rank(usage.excess_cost).min(to_rank(usage.net_cost).max(BACKLOG_RANK))
    }

    /// Returns whether the budget has room for a sender with `rank`.
    fn is_within_budget(&self, now: Duration, rank: f64) -> bool {
        let (index, share) = if rank < 1.0 { (0, CREDIT_SHARE) } else { (1, IDLE_SHARE) };
        let level = { self.buckets[index] }.drain(now, self.budget_rate * share);
        level < self.budget_rate * BURST_SECONDS * (1.0 - rank).max(MIN_BURST_SHARE)
    }

    /// Returns whether a message that bypasses the queue may be fetched now.
    pub fn may_bypass(&self, now: Duration, share: Share) -> bool {
        let rank = self.get_rank(now, share);
        rank < 1.0 || self.is_within_budget(now, rank)
    }

    pub fn charge_share(&mut self, now: Duration, Share { slot, cost, weight, .. }: Share) {
        let usage = self.usages[slot.sender].advance_time(now, weight);
        self.usages[slot.sender] =
            Usage { excess_cost: usage.excess_cost + cost, net_cost: usage.net_cost + cost, ..usage };
        for (bucket, share) in self.buckets.iter_mut().zip([CREDIT_SHARE, IDLE_SHARE]) {
            bucket.drain(now, self.budget_rate * share);
            bucket.add(cost, self.budget_rate * BURST_SECONDS + cost);
        }
    }

    /// Returns whether the queue would keep the item.
    pub fn has_room(&self, now: Duration, share: Share) -> bool {
        self.byte_count < MAX_QUEUED_BYTES || self.get_rank(now, share) < self.max_rank
    }

    pub fn push_item(&mut self, now: Duration, share: Share, byte_count: usize, item: T) {
        let create_queue = || SenderQueue { entries: VecDeque::new(), cost: 0.0, paid_cost: 0.0, paid_at: now };
        let queue = self.sender_queues.entry(share.slot.sender).or_insert_with(create_queue);
        let byte_count = byte_count + 2 * size_of::<Entry<T>>();
        let position = queue.entries.partition_point(|entry| entry.share.slot <= share.slot);
        queue.entries.insert(position, Entry { share, byte_count, item });
        (queue.cost, self.byte_count) = (queue.cost + share.cost, self.byte_count + byte_count);
    }

    pub fn get_first_slot(&self, sender: MemberId) -> Option<Slot> {
        Some(self.sender_queues.get(&sender)?.entries.front()?.share.slot)
    }

    /// Iterates over the queued items whose share has `slot`.
    pub fn iter_items(&self, slot: Slot) -> impl Iterator<Item = &T> {
        self.sender_queues.get(&slot.sender).into_iter().flat_map(move |SenderQueue { entries, .. }| {
            let later = entries.range(entries.partition_point(|entry| entry.share.slot < slot)..);
            later.take_while(move |entry| entry.share.slot == slot).map(|entry| &entry.item)
        })
    }

    fn remove_entry(&mut self, sender: MemberId, remove: fn(&mut VecDeque<Entry<T>>) -> Option<Entry<T>>) -> Entry<T> {
        let queue = self.sender_queues.get_mut(&sender).expect("the sender has a queue");
        let entry = remove(&mut queue.entries).expect("no queue is empty");
        (queue.cost, self.byte_count) = (queue.cost - entry.share.cost, self.byte_count - entry.byte_count);
        queue.paid_cost = (queue.paid_cost - entry.share.cost).max(0.0);
        if queue.entries.is_empty() {
            self.sender_queues.remove(&sender);
        } else if queue.entries.capacity() > 4 * queue.entries.len() {
            queue.entries.shrink_to(2 * queue.entries.len());
        }
        entry
    }

    /// Passes every item whose turn has come to `outlet`.
    pub fn poll_items(&mut self, now: Duration, outlet: &mut impl Outlet<T>) {
        for queue in self.sender_queues.values_mut() {
            let seconds = (now - std::mem::replace(&mut queue.paid_at, now)).as_secs_f64();
            queue.paid_cost += queue.entries[0].share.weight * seconds;
        }
        let get_rank = |queue: &SenderQueue<T>| self.get_rank(now, Share { cost: 0.0, ..queue.entries[0].share });
        let mut ranks = Vec::from_iter(self.sender_queues.iter().map(|(&sender, queue)| (get_rank(queue), sender)));
        ranks.sort_by(|first, second| first.0.total_cmp(&second.0));
        for &(rank, sender) in &ranks {
            while let Some(queue) = self.sender_queues.get(&sender) {
                let Entry { share, ref item, .. } = queue.entries[0];
                let is_obsolete = outlet.is_obsolete(item);
                let has_capacity =
                    || outlet.get_uplink_load() <= (1.0 - rank).max(0.0) && self.is_within_budget(now, rank);
                if !(is_obsolete || queue.paid_cost >= share.cost || has_capacity() || outlet.is_due(item)) {
                    break;
                }
                let Entry { item, .. } = self.remove_entry(sender, VecDeque::pop_front);
                self.charge_share(now, share);
                if !is_obsolete {
                    outlet.send_item(item);
                }
            }
        }
        self.max_rank = ranks.last().map_or(0.0, |&(rank, _)| rank);
        // A queue that is just full keeps its items, or new ones would replace them at the cost of a signature check each.
        for &(_, sender) in ranks.iter().rev() {
            while self.byte_count > MAX_QUEUED_BYTES + MAX_QUEUED_BYTES / 8 && self.sender_queues.contains_key(&sender)
            {
                self.remove_entry(sender, VecDeque::pop_back);
                self.dropped_count += 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_slot;

    const BUDGET_RATE: f64 = 10e6;
    const STEP: Duration = Duration::from_millis(20);

    /// The uplink load, and the senders of the items that have left.
    struct Recorder(f64, Vec<u16>);

    impl Outlet<u16> for Recorder {
        fn get_uplink_load(&self) -> f64 {
            self.0
        }

        fn is_obsolete(&self, _: &u16) -> bool {
            false
        }

        fn is_due(&self, _: &u16) -> bool {
            false
        }

        fn send_item(&mut self, sender: u16) {
            self.1.push(sender);
        }
    }

    fn create_share(sender: u16, cost: f64, weight: f64) -> Share {
        Share { slot: create_slot(sender, 1, 0), cost, weight, role_weight: 1.0 }
    }

    /// Offers `(rate, weight)` per sender for 20 s, in items of 10 kB. Returns the rates that have left, in 100 kB/s.
    fn measure_rates<const COUNT: usize>(senders: [(f64, f64); COUNT], uplink_load: f64) -> [usize; COUNT] {
        let (mut queue, mut recorder) = (FairQueue::new(BUDGET_RATE), Recorder(uplink_load, Vec::new()));
        for now in (0..1000).map(|step| STEP * step) {
            for (sender, (rate, weight)) in (0..).zip(senders) {
                (0..(rate / 50.0 / 1e4) as usize)
                    .for_each(|_| queue.push_item(now, create_share(sender, 1e4, weight), 0, sender));
            }
            queue.poll_items(now, &mut recorder);
        }
        std::array::from_fn(|sender| {
            (recorder.1.iter().filter(|&&item| usize::from(item) == sender).count() + 100) / 200
        })
    }

    #[test]
    fn borrower_gets_what_is_idle() {
        assert_eq!(measure_rates([(6e6, 8e6), (30e6, 1e5)], 0.0), [60, 35]);
    }

    #[test]
    fn flood_gets_its_reserved_rate_and_delays_no_sender_slightly_above_its_own() {
        // The flood also gets its credit, once.
        assert_eq!(measure_rates([(8.5e6, 8e6), (30e6, 2e6)], 0.0), [85, 21]);
    }

    #[test]
    fn full_uplink_leaves_only_the_reserved_rates() {
        assert_eq!(measure_rates([(8e6, 5e6), (30e6, 2e6)], 1.1), [50, 20]);
    }

    #[test]
    fn backlog_of_an_unused_reserved_rate_precedes_borrowers_and_follows_senders_with_credit() {
        let (mut queue, now) = (FairQueue::<u16>::new(BUDGET_RATE), Duration::from_secs(20));
        let steady_share = create_share(1, 1e6, 1e6);
        (0..=20).for_each(|second| queue.charge_share(Duration::from_secs(second), steady_share));
        let ranks = [(0, 9e6), (0, 20e6), (1, 9e6), (0, 1e6)]
            .map(|(sender, cost)| queue.get_rank(now, create_share(sender, cost, 1e6)));
        assert!(ranks[0] == BACKLOG_RANK && ranks[1] > 2.0 && ranks[2] > 2.0 && ranks[3] < 0.25, "ranks {ranks:?}");
    }

    #[test]
    fn small_item_precedes_a_hub_a_large_item_and_a_flood() {
        let (mut queue, mut recorder) = (FairQueue::new(BUDGET_RATE), Recorder(0.0, Vec::new()));
        let shares = [(0, 4e5, 1e3), (1, 65e3, 1e3), (2, 65e3, 1e6), (3, 1e3, 1e3)];
        for (sender, cost, weight) in shares {
            queue.push_item(Duration::ZERO, create_share(sender, cost, weight), 0, sender);
        }
        queue.poll_items(Duration::ZERO, &mut recorder);
        assert_eq!(recorder.1, [3, 2, 1, 0]);
    }

    #[test]
    fn large_item_of_a_voter_precedes_smaller_ones_of_many_observers() {
        let (mut queue, mut recorder) = (FairQueue::new(BUDGET_RATE), Recorder(0.0, Vec::new()));
        for sender in 1..=500 {
            queue.push_item(Duration::ZERO, Share { role_weight: 0.02, ..create_share(sender, 2e4, 1e3) }, 0, sender);
        }
        queue.push_item(Duration::ZERO, create_share(0, 65e3, 1e3), 0, 0);
        queue.poll_items(Duration::ZERO, &mut recorder);
        assert_eq!(recorder.1[0], 0);
    }

    #[test]
    fn sender_near_the_end_of_its_credit_leaves_the_burst_and_the_uplink_queue_to_others() {
        let count_sent = |uplink_load, filler_cost| {
            let (mut queue, mut recorder) = (FairQueue::new(BUDGET_RATE), Recorder(uplink_load, Vec::new()));
            queue.charge_share(Duration::ZERO, create_share(9, filler_cost, 1.0));
            queue.push_item(Duration::ZERO, create_share(0, 0.8 * BASE_CREDIT, 1.0), 0, 0);
            queue.push_item(Duration::ZERO, create_share(1, 1e3, 1.0), 0, 1);
            queue.poll_items(Duration::ZERO, &mut recorder);
            recorder.1
        };
        assert_eq!([count_sent(0.0, 0.0), count_sent(0.5, 0.0), count_sent(0.0, 2e6)], [vec![1, 0], vec![1], vec![1]]);
    }

    #[test]
    fn items_of_one_sender_leave_in_slot_order() {
        let (mut queue, mut recorder) = (FairQueue::new(BUDGET_RATE), Recorder(0.0, Vec::new()));
        for index in (0..4).rev() {
            let share = Share { slot: create_slot(0, 1, index.into()), ..create_share(0, 1e3, 1.0) };
            queue.push_item(Duration::ZERO, share, 0, index);
        }
        queue.poll_items(Duration::ZERO, &mut recorder);
        assert_eq!(recorder.1, [0, 1, 2, 3]);
    }

    #[test]
    fn full_queue_takes_a_light_sender_and_refuses_the_heavy_one() {
        let (mut queue, heavy, light) =
            (FairQueue::new(BUDGET_RATE), create_share(0, 1e4, 1.0), create_share(1, 1e4, 1.0));
        queue.push_item(Duration::ZERO, light, 0, 1);
        (0..40).for_each(|_| queue.push_item(Duration::ZERO, heavy, 1 << 20, 0));
        queue.poll_items(Duration::ZERO, &mut Recorder(2.0, Vec::new()));
        assert_eq!((queue.byte_count() >> 20, queue.dropped_count), (6, 34));
        queue.poll_items(Duration::ZERO, &mut Recorder(2.0, Vec::new()));
        assert!(!queue.has_room(Duration::ZERO, heavy) && queue.has_room(Duration::ZERO, light));
        assert_eq!(queue.get_queued_cost(MemberId(1)), light.cost);
    }
}
