//! The fair queue: the sender with the lowest usage per weight goes first, in index order.
//!
//! Usage is what a sender has offered lately, in all stripes. It includes what waits or was refused, which tells a
//! flood from a large message, and excludes the message whose turn it is.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::{Bucket, Rate};
use crate::member_table::MemberTable;
use crate::types::{MemberId, Slot};

const USAGE_TIME_CONSTANT: Duration = Duration::from_secs(3);
/// Capacity is idle, and can be borrowed, below this share of the budget. The rest absorbs bursts. The budget
/// itself leaves slack on the link.
const IDLE_SHARE: f64 = 0.95;

/// It covers the time between two polls.
const MIN_BURST_SHARE: f64 = 0.25;

/// A message's claim on a queue.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    pub slot: Slot,
    pub cost: f64,
    /// The sender's reserved rate, in cost per second.
    pub weight: f64,
    /// Usage up to this does not count.
    pub credit: f64,
}

struct SenderQueue<T> {
    items: VecDeque<(Share, T)>,
    cost: f64,
}

/// Whether the sender *borrows*, by exceeding its quota or by keeping a standing queue, and its usage per weight, whose
/// bits order like the non-negative number itself.
type Rank = (bool, u64);

fn get_quota_left((is_borrowing, usage_bits): Rank) -> f64 {
    if is_borrowing { 0.0 } else { (1.0 - f64::from_bits(usage_bits) / USAGE_TIME_CONSTANT.as_secs_f64()).max(0.0) }
}

pub struct FairQueue<T> {
    sender_queues: BTreeMap<MemberId, SenderQueue<T>>,
    usages: MemberTable<f64>,
    decayed_at: Duration,
    total_cost: f64,
    /// For the whole rate and for its idle share. Every item is charged to both.
    buckets: [Bucket; 2],
    /// More than this of one sender is a standing queue.
    pub burst_cost: f64,
    /// The number of stripes. A standing queue here probably exists in each of them.
    pub backlog_factor: f64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (sender_queues, usages, decayed_at, total_cost, buckets) = Default::default();
        Self { sender_queues, usages, decayed_at, total_cost, buckets, burst_cost: f64::INFINITY, backlog_factor: 1.0 }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.sender_queues.is_empty()
    }

    pub fn total_cost(&self) -> f64 {
        self.total_cost
    }

    /// Records a message that this node has taken in, on any route.
    pub fn add_usage(&mut self, share: Share) {
        self.usages[share.slot.sender] += share.cost;
    }

    pub fn add_refusal(&mut self, share: Share) {
        self.usages[share.slot.sender] += share.cost * self.backlog_factor;
    }

    pub fn decay_usages(&mut self, now: Duration) {
        if now >= self.decayed_at + USAGE_TIME_CONSTANT / 16 {
            let elapsed = now - std::mem::replace(&mut self.decayed_at, now);
            let divisor = 1.0 + elapsed.div_duration_f64(USAGE_TIME_CONSTANT);
            self.usages.values_mut().for_each(|usage| *usage = if *usage < 1.0 { 0.0 } else { *usage / divisor });
        }
    }

    fn get_rank(&self, first: Share, queued_cost: f64) -> Rank {
        let waiting_cost = (queued_cost - first.cost).max(0.0);
        let standing_cost = (waiting_cost - self.burst_cost).max(0.0);
        let usage = self.usages[first.slot.sender] + waiting_cost + standing_cost * self.backlog_factor;
        // A message within the credit precedes the first large one of any other sender.
        let excess = (usage - first.credit).max(f64::from(u8::from(usage + first.cost > first.credit)));
        let is_borrowing = standing_cost > 0.0 || excess > first.weight * USAGE_TIME_CONSTANT.as_secs_f64();
        (is_borrowing, (excess / first.weight).to_bits())
    }

    fn iter_ranks(&self) -> impl Iterator<Item = (Rank, MemberId)> + '_ {
        self.sender_queues
            .iter()
            .map(|(&sender, sender_queue)| (self.get_rank(sender_queue.items[0].0, sender_queue.cost), sender))
    }

    /// Returns whether a message outside the queue may use a bucket that is filled to the fraction `load` of its burst.
    pub fn is_admitted_at(&self, share: Share, load: f64) -> bool {
        self.usages[share.slot.sender] <= share.credit
            || load < get_quota_left(self.get_rank(share, share.cost)).max(MIN_BURST_SHARE)
    }

    /// Returns whether [`Self::push`] would keep the item.
    pub fn has_room(&self, share: Share, max_cost: f64) -> bool {
        self.total_cost < max_cost || {
            let sender_queue = self.sender_queues.get(&share.slot.sender);
            let rank = self.get_rank(share, share.cost + sender_queue.map_or(0.0, |sender_queue| sender_queue.cost));
            sender_queue.is_some_and(|sender_queue| share.slot < sender_queue.items[0].0.slot)
                || self.iter_ranks().any(|(other, sender)| other > rank && sender != share.slot.sender)
        }
    }

    /// Above `max_cost`, drops the items that would be served last. Returns their number.
    pub fn push(&mut self, share: Share, item: T, max_cost: f64) -> u64 {
        let mut dropped_count = 0;
        while self.total_cost >= max_cost
            && let Some((_, sender)) = self.iter_ranks().max()
            && let Some((dropped, _)) = self.remove_item(sender, VecDeque::pop_back)
        {
            self.add_refusal(dropped);
            dropped_count += 1;
        }
        let sender_queue =
            self.sender_queues.entry(share.slot.sender).or_insert(SenderQueue { items: VecDeque::new(), cost: 0.0 });
        sender_queue
            .items
            .insert(sender_queue.items.partition_point(|(other, _)| other.slot <= share.slot), (share, item));
        (sender_queue.cost, self.total_cost) = (sender_queue.cost + share.cost, self.total_cost + share.cost);
        dropped_count
    }

    /// Removes and returns a queued item of `slot`.
    pub fn remove_slot(&mut self, slot: Slot) -> Option<T> {
        let remove = |items: &mut VecDeque<(Share, T)>| {
            items.remove(items.binary_search_by_key(&slot, |(share, _)| share.slot).ok()?)
        };
        Some(self.remove_item(slot.sender, remove)?.1)
    }

    pub fn contains_slot(&self, slot: Slot) -> bool {
        self.sender_queues
            .get(&slot.sender)
            .is_some_and(|sender_queue| sender_queue.items.binary_search_by_key(&slot, |(share, _)| share.slot).is_ok())
    }

    fn remove_item(
        &mut self,
        sender: MemberId,
        remove: impl Fn(&mut VecDeque<(Share, T)>) -> Option<(Share, T)>,
    ) -> Option<(Share, T)> {
        let sender_queue = self.sender_queues.get_mut(&sender)?;
        let (share, item) = remove(&mut sender_queue.items)?;
        sender_queue.cost -= share.cost;
        if sender_queue.items.is_empty() {
            self.sender_queues.remove(&sender);
        }
        self.total_cost = if self.sender_queues.is_empty() { 0.0 } else { self.total_cost - share.cost };
        Some((share, item))
    }

    /// Returns the next item that `rate` allows. Obsolete items are dropped without waiting for it. `uplink_load` is at
    /// most 0 for an idle uplink, and 1 for a full one.
    ///
    /// The burst, the uplink's queue and the budget above [`IDLE_SHARE`] are open to a sender in proportion to what it
    /// has left of its quota. If the heaviest sender could keep them exhausted, the others would wait at every hop.
    pub fn pop(&mut self, now: Duration, rate: Rate, uplink_load: f64, is_obsolete: impl Fn(&T) -> bool) -> Option<T> {
        let rates = [rate, Rate::new(rate.per_second * IDLE_SHARE, rate.burst)];
        loop {
            let (rank, sender) = self.iter_ranks().min()?;
            let (share, item) = &self.sender_queues[&sender].items[0];
            let is_obsolete = is_obsolete(item);
            if !is_obsolete {
                let quota_left = get_quota_left(rank);
                let [load, idle_load] =
                    [0, 1].map(|index| self.buckets[index].drain(now, rates[index].per_second) / rate.burst);
                if load >= quota_left.max(MIN_BURST_SHARE)
                    || uplink_load > quota_left
                    || idle_load >= 1.0 + 2.0 * quota_left
                {
                    return None;
                }
                self.buckets
                    .iter_mut()
                    .for_each(|bucket| bucket.add(share.cost, rate.burst + share.cost.max(rate.burst)));
            }
            let (_, item) = self.remove_item(sender, VecDeque::pop_front)?;
            if !is_obsolete {
                return Some(item);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_slot;

    fn create_share(sender: u16, index: u32, cost: f64, weight: f64) -> Share {
        Share { slot: create_slot(sender, 1, index), cost, weight, credit: 200.0 }
    }

    #[test]
    fn credit_goes_first_and_a_flood_after_a_busy_hub_and_a_large_message() {
        let [hub, large, small] = [(1, 100.0, 50.0), (2, 9000.0, 1.0), (3, 100.0, 1.0)]
            .map(|(sender, cost, weight)| create_share(sender, 0, cost, weight));
        let mut queue = FairQueue::default();
        (0..100).for_each(|_| queue.add_usage(hub));
        for share in (0..10).rev().map(|index| create_share(0, index, 100.0, 1.0)).chain([hub, large, small]) {
            assert_eq!(queue.push(share, (share.slot.sender.0, share.slot.index()), f64::INFINITY), 0);
        }
        let served = std::iter::from_fn(|| queue.pop(Duration::ZERO, Rate::new(1.0, 1e6), 0.0, |_| false));
        assert_eq!(served.take(5).collect::<Vec<_>>(), [(3, 0), (2, 0), (1, 0), (0, 0), (0, 1)]);
    }

    #[test]
    fn sender_near_its_quota_leaves_the_burst_and_the_uplink_queue_to_others() {
        let (mut queue, rate) = (FairQueue::default(), Rate::new(1.0, 2000.0));
        let count_served = |queue: &mut FairQueue<()>, uplink_load| {
            std::iter::from_fn(|| queue.pop(Duration::ZERO, rate, uplink_load, |_| false)).count()
        };
        (0..100).for_each(|index| _ = queue.push(create_share(0, index, 100.0, 3500.0), (), f64::INFINITY));
        assert_eq!([0.5, 0.0].map(|uplink_load| count_served(&mut queue, uplink_load)), [0, 5]);
        (0..100).for_each(|index| _ = queue.push(create_share(1, index, 100.0, 1e6), (), f64::INFINITY));
        assert_eq!([1.1, 0.5].map(|uplink_load| count_served(&mut queue, uplink_load)), [0, 15]);
    }

    #[test]
    fn borrower_gets_only_the_idle_share() {
        for (weight, expected_count) in [(1.0, 95), (1e6, 100)] {
            let mut queue = FairQueue::default();
            for index in 0..200 {
                queue.push(create_share(0, index, 100.0, weight), (), f64::INFINITY);
            }
            let served = (0..1000)
                .filter_map(|ms| queue.pop(Duration::from_millis(ms), Rate::new(10_000.0, 20.0), 0.0, |_| false));
            assert!(served.count().abs_diff(expected_count) <= 1);
        }
    }

    #[test]
    fn full_queue_takes_a_light_sender_and_refuses_the_heavy_one() {
        let (mut queue, heavy, light) =
            (FairQueue::default(), create_share(0, 0, 100.0, 1.0), create_share(1, 0, 100.0, 1.0));
        (0..10).for_each(|_| assert_eq!(queue.push(heavy, (), 1000.0), 0));
        assert!(!queue.has_room(heavy, 1000.0) && queue.has_room(light, 1000.0));
        assert_eq!((queue.push(light, (), 1000.0), queue.total_cost()), (1, 1000.0));
    }
}
