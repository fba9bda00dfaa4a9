//! A self-clocked fair queue: the sender with the lowest cost per weight goes first, in the order of its arrivals.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Bucket, Rate};
use crate::member_table::MemberTable;
use crate::types::MemberId;

/// A message's claim on a queue.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    pub sender: MemberId,
    pub cost: f64,
    pub weight: f64,
    /// It precedes all messages without credit.
    pub has_credit: bool,
}

/// The virtual finish time, whose bits order like the non-negative number itself, and the arrival number.
type Key = (u64, u64);

pub struct FairQueue<T> {
    items: BTreeMap<Key, (Share, T)>,
    finish_times: MemberTable<f64>,
    virtual_time: f64,
    arrival_count: u64,
    total_cost: f64,
    bucket: Bucket,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (items, finish_times, virtual_time, arrival_count, total_cost, bucket) = Default::default();
        Self { items, finish_times, virtual_time, arrival_count, total_cost, bucket }
    }
}

impl<T> FairQueue<T> {
    fn get_finish_time(&self, share: Share) -> f64 {
        if share.has_credit {
            0.0
        } else {
            self.virtual_time.max(self.finish_times[share.sender]) + share.cost / share.weight
        }
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn total_cost(&self) -> f64 {
        self.total_cost
    }

    /// Returns whether [`Self::push`] would keep the item.
    pub fn has_room(&self, share: Share, max_cost: f64) -> bool {
        self.total_cost < max_cost
            || self.items.last_key_value().is_some_and(|(&(last, _), _)| self.get_finish_time(share).to_bits() < last)
    }

    /// Above `max_cost`, drops the items that would be served last. Returns their number.
    pub fn push(&mut self, share: Share, item: T, max_cost: f64) -> u64 {
        let (finish_time, mut dropped_count) = (self.get_finish_time(share), 0);
        while self.total_cost >= max_cost
            && let Some(((dropped_time, _), (dropped, _))) = self.items.pop_last()
        {
            self.total_cost -= dropped.cost;
            self.finish_times[dropped.sender] = f64::from_bits(dropped_time) - dropped.cost / dropped.weight;
            dropped_count += 1;
        }
        self.finish_times[share.sender] = self.finish_times[share.sender].max(finish_time);
        (self.arrival_count, self.total_cost) = (self.arrival_count + 1, self.total_cost + share.cost);
        self.items.insert((finish_time.to_bits(), self.arrival_count), (share, item));
        dropped_count
    }

    /// Returns the next item that `rate` allows. Obsolete items are dropped without waiting for it.
    pub fn pop(&mut self, now: Duration, rate: Rate, mut is_obsolete: impl FnMut(&T) -> bool) -> Option<T> {
        loop {
            let entry = self.items.first_entry()?;
            let is_obsolete = is_obsolete(&entry.get().1);
            if !is_obsolete && !self.bucket.try_take(now, rate, entry.get().0.cost) {
                return None;
            }
            let ((finish_time, _), (share, item)) = entry.remove_entry();
            self.virtual_time = self.virtual_time.max(f64::from_bits(finish_time));
            self.total_cost = if self.items.is_empty() { 0.0 } else { self.total_cost - share.cost };
            if !is_obsolete {
                return Some(item);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_share(sender: u16, weight: f64, has_credit: bool) -> Share {
        Share { sender: MemberId(sender), cost: 100.0, weight, has_credit }
    }

    #[test]
    fn senders_share_the_rate_by_weight_and_credit_goes_first() {
        let mut queue = FairQueue::default();
        for (sender, weight) in [(0, 1.0), (1, 3.0)] {
            (0..100)
                .for_each(|_| assert_eq!(queue.push(create_share(sender, weight, false), sender, f64::INFINITY), 0));
        }
        queue.push(create_share(2, 0.001, true), 2, f64::INFINITY);
        let served: Vec<_> =
            std::iter::from_fn(|| queue.pop(Duration::ZERO, Rate::new(1.0, 4100.0), |_| false)).collect();
        let count_served = |sender| served.iter().filter(|&&other| other == sender).count();
        assert_eq!((served[0], count_served(0), count_served(1)), (2, 10, 30));
    }

    #[test]
    fn full_queue_takes_a_light_sender_and_refuses_the_heavy_one() {
        let (mut queue, heavy, light) =
            (FairQueue::default(), create_share(0, 1.0, false), create_share(1, 1.0, false));
        (0..10).for_each(|_| assert_eq!(queue.push(heavy, (), 1000.0), 0));
        assert!(!queue.has_room(heavy, 1000.0) && queue.has_room(light, 1000.0));
        assert_eq!((queue.push(light, (), 1000.0), queue.total_cost()), (1, 1000.0));
    }
}
