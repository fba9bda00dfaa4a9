//! The engine's lookups that wait for the disk. Purposes take turns, and so do the members within each.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use nuhaven_proto::storage::{Lookup, LookupOwner, Purpose};
use nuhaven_proto::types::{MemberId, MessageRef};

/// A member that has been idle gets this many lookups ahead of those that keep the disk busy.
const IDLE_CREDIT: u64 = 64;

pub struct QueuedLookup {
    pub owner: LookupOwner,
    pub lookup: Lookup,
    /// The slot whose message answers `lookup`, if its delivery was not durable yet.
    pub pending_delivery: Option<MessageRef>,
}

#[derive(Default)]
pub struct LookupQueue {
    queues: [FairQueue; Purpose::COUNT],
    last_index: usize,
    pub is_closed: bool,
}

/// Start-time fair queueing, in which each lookup takes one unit of virtual time.
#[derive(Default)]
struct FairQueue {
    members: BTreeMap<MemberId, MemberQueue>,
    /// The members that have lookups, by their `start_time`.
    order: BTreeSet<(u64, MemberId)>,
    virtual_time: u64,
}

#[derive(Default)]
struct MemberQueue {
    start_time: u64,
    lookups: VecDeque<QueuedLookup>,
}

impl FairQueue {
    fn update_member<T>(&mut self, member: MemberId, update: impl FnOnce(&mut MemberQueue) -> T) -> T {
        let queue = self.members.entry(member).or_default();
        self.order.remove(&(queue.start_time, member));
        let result = update(queue);
        queue.start_time = queue.start_time.max(self.virtual_time.saturating_sub(IDLE_CREDIT));
        if queue.lookups.is_empty() {
            queue.lookups.shrink_to_fit();
        } else {
            self.order.insert((queue.start_time, member));
        }
        result
    }
}

impl LookupQueue {
    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(|queue| queue.order.is_empty())
    }

    pub fn push(&mut self, owner: LookupOwner, lookups: impl IntoIterator<Item = (Lookup, Option<MessageRef>)>) {
        let lookups =
            lookups.into_iter().map(|(lookup, pending_delivery)| QueuedLookup { owner, lookup, pending_delivery });
        self.queues[owner.purpose as usize].update_member(owner.member, |queue| queue.lookups.extend(lookups));
    }

    /// `owners` must be sorted.
    pub fn remove(&mut self, owners: &[LookupOwner]) {
        for owners in owners.chunk_by(|owner, next| (owner.purpose, owner.member) == (next.purpose, next.member)) {
            self.queues[owners[0].purpose as usize].update_member(owners[0].member, |queue| {
                queue.lookups.retain(|queued| owners.binary_search(&queued.owner).is_err());
            });
        }
    }

    pub fn pop(&mut self) -> Option<QueuedLookup> {
        (0..Purpose::COUNT).find_map(|_| {
            self.last_index = (self.last_index + 1) % Purpose::COUNT;
            let queue = &mut self.queues[self.last_index];
            let &(start_time, member) = queue.order.first()?;
            queue.virtual_time = queue.virtual_time.max(start_time);
            queue.update_member(member, |queue| {
                queue.start_time += 1;
                queue.lookups.pop_front()
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_lookups(count: usize) -> impl Iterator<Item = (Lookup, Option<MessageRef>)> {
        std::iter::repeat_n((Lookup::Id(Default::default()), None), count)
    }

    fn count_turns(queue: &mut LookupQueue, owner: LookupOwner, turn_count: usize) -> usize {
        (0..turn_count).filter(|_| queue.pop().unwrap().owner == owner).count()
    }

    #[test]
    fn flood_leaves_a_burst_and_an_equal_share_to_another_member_and_half_to_another_purpose() {
        let create_owner = |purpose, member| LookupOwner { purpose, member: MemberId(member), number: 0 };
        let mut queue = LookupQueue::default();
        (1..=600).for_each(|member| queue.push(create_owner(Purpose::Pull, member), create_lookups(1000)));
        let [pull, check] = [Purpose::Pull, Purpose::Check].map(|purpose| create_owner(purpose, 0));
        assert_eq!(count_turns(&mut queue, pull, 600 * 100), 0);
        queue.push(pull, create_lookups(1000));
        assert_eq!([65, 6010].map(|turn_count| count_turns(&mut queue, pull, turn_count)), [65, 10]);
        queue.push(check, create_lookups(1000));
        assert_eq!(count_turns(&mut queue, check, 100), 50);
        let flooders = (1..=600).map(|member| create_owner(Purpose::Pull, member));
        queue.push(LookupOwner { number: 1, ..check }, create_lookups(1));
        queue.remove(&[check].into_iter().chain(flooders).collect::<Vec<_>>());
        assert_eq!(count_turns(&mut queue, pull, 100), 99);
        queue.remove(&[pull]);
        assert!(queue.is_empty() && queue.pop().is_none());
    }
}
