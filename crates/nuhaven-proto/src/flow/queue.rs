//! The fair queue: the sender with the lowest usage per weight goes first, in the order of its arrivals.
//!
//! Usage is what a sender has offered lately, in all stripes. It includes what waits or was refused, which tells a
//! flood from a large message, and excludes the message whose turn it is.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::{Bucket, Rate};
use crate::member_table::MemberTable;
use crate::types::MemberId;

const USAGE_TIME_CONSTANT: Duration = Duration::from_secs(3);

/// A message's claim on a queue.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    pub sender: MemberId,
    pub cost: f64,
    pub weight: f64,
    /// It precedes all messages without credit.
    pub has_credit: bool,
}

struct Lane<T> {
    items: VecDeque<(Share, T)>,
    cost: f64,
}

pub struct FairQueue<T> {
    lanes: BTreeMap<MemberId, Lane<T>>,
    usages: MemberTable<f64>,
    decayed_at: Duration,
    total_cost: f64,
    bucket: Bucket,
    /// The number of stripes. What waits here probably waits in each of them.
    pub backlog_factor: f64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (lanes, usages, decayed_at, total_cost, bucket) = Default::default();
        Self { lanes, usages, decayed_at, total_cost, bucket, backlog_factor: 1.0 }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.lanes.is_empty()
    }

    pub fn total_cost(&self) -> f64 {
        self.total_cost
    }

    /// Records a message that this node has taken in, on any route.
    pub fn add_usage(&mut self, share: Share) {
        self.usages[share.sender] += share.cost;
    }

    pub fn add_refusal(&mut self, share: Share) {
        self.usages[share.sender] += share.cost * self.backlog_factor;
    }

    pub fn decay_usages(&mut self, now: Duration) {
        if now >= self.decayed_at + USAGE_TIME_CONSTANT / 16 {
            let elapsed = now - std::mem::replace(&mut self.decayed_at, now);
            let divisor = 1.0 + elapsed.div_duration_f64(USAGE_TIME_CONSTANT);
            self.usages.values_mut().for_each(|usage| *usage = if *usage < 1.0 { 0.0 } else { *usage / divisor });
        }
    }

    /// Lower goes first. The bits of a non-negative number order like the number.
    fn get_rank(&self, first: Share, queued_cost: f64) -> u64 {
        let usage = self.usages[first.sender] + (queued_cost - first.cost).max(0.0) * self.backlog_factor;
        if first.has_credit { 0 } else { ((usage + 1.0) / first.weight).to_bits() }
    }

    fn iter_ranks(&self) -> impl Iterator<Item = (u64, MemberId)> + '_ {
        self.lanes.iter().map(|(&sender, lane)| (self.get_rank(lane.items[0].0, lane.cost), sender))
    }

    /// Returns whether [`Self::push`] would keep the item.
    pub fn has_room(&self, share: Share, max_cost: f64) -> bool {
        self.total_cost < max_cost || {
            let rank = self.get_rank(share, share.cost + self.lanes.get(&share.sender).map_or(0.0, |lane| lane.cost));
            self.iter_ranks().any(|(other, sender)| other > rank && sender != share.sender)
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
        let lane = self.lanes.entry(share.sender).or_insert(Lane { items: VecDeque::new(), cost: 0.0 });
        lane.items.push_back((share, item));
        (lane.cost, self.total_cost) = (lane.cost + share.cost, self.total_cost + share.cost);
        dropped_count
    }

    fn remove_item(
        &mut self,
        sender: MemberId,
        pop: impl Fn(&mut VecDeque<(Share, T)>) -> Option<(Share, T)>,
    ) -> Option<(Share, T)> {
        let lane = self.lanes.get_mut(&sender)?;
        let (share, item) = pop(&mut lane.items)?;
        lane.cost -= share.cost;
        if lane.items.is_empty() {
            self.lanes.remove(&sender);
        }
        self.total_cost = if self.lanes.is_empty() { 0.0 } else { self.total_cost - share.cost };
        Some((share, item))
    }

    /// Returns the next item that `rate` allows. Obsolete items are dropped without waiting for it.
    pub fn pop(&mut self, now: Duration, rate: Rate, is_obsolete: impl Fn(&T) -> bool) -> Option<T> {
        loop {
            let (_, sender) = self.iter_ranks().min()?;
            let (share, item) = &self.lanes[&sender].items[0];
            let is_obsolete = is_obsolete(item);
            if !is_obsolete && !self.bucket.try_take(now, rate, share.cost) {
                return None;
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

    fn create_share(sender: u16, cost: f64, weight: f64) -> Share {
        Share { sender: MemberId(sender), cost, weight, has_credit: false }
    }

    #[test]
    fn credit_goes_first_and_a_flood_after_a_busy_hub_and_a_large_message() {
        let (flood, hub, large) =
            (create_share(0, 100.0, 1.0), create_share(1, 100.0, 50.0), create_share(2, 9000.0, 1.0));
        let small = Share { has_credit: true, ..create_share(3, 100.0, 1.0) };
        let mut queue = FairQueue::default();
        (0..100).for_each(|_| [hub, small].into_iter().for_each(|share| queue.add_usage(share)));
        for share in [flood; 10].into_iter().chain([hub, large, small]) {
            assert_eq!(queue.push(share, share.sender.0, f64::INFINITY), 0);
        }
        let served = std::iter::from_fn(|| queue.pop(Duration::ZERO, Rate::new(1.0, 9400.0), |_| false));
        assert_eq!(served.collect::<Vec<_>>(), [3, 2, 1, 0, 0]);
    }

    #[test]
    fn full_queue_takes_a_light_sender_and_refuses_the_heavy_one() {
        let (mut queue, heavy, light) =
            (FairQueue::default(), create_share(0, 100.0, 1.0), create_share(1, 100.0, 1.0));
        (0..10).for_each(|_| assert_eq!(queue.push(heavy, (), 1000.0), 0));
        assert!(!queue.has_room(heavy, 1000.0) && queue.has_room(light, 1000.0));
        assert_eq!((queue.push(light, (), 1000.0), queue.total_cost()), (1, 1000.0));
    }
}
