//! One peer's bounded send queues.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use nuhaven_proto::types::Class;

use crate::context::Context;

/// Limits by lane.
const MAX_PEER_BYTES: [usize; LANES.len()] = [256 << 10, 1 << 20, 2 << 20, 8 << 20, 8 << 20, 8 << 20, 4 << 20];
/// Memory that is charged for a packet on top of its bytes.
pub const ENTRY_OVERHEAD: usize = 64;
/// The largest `Control` packet that is sent without repair. It fits in one datagram at the initial MTU.
const MAX_SMALL_CONTROL_SIZE: usize = 1150;
/// Capacity that an empty deque keeps.
pub const IDLE_CAPACITY: usize = 16;

/// Frees unused capacity above `min_capacity`, which no limit counts.
pub fn shrink_capacity<T>(deque: &mut VecDeque<T>, min_capacity: usize) {
    if deque.capacity() > 4 * deque.len() {
        deque.shrink_to(min_capacity.max(2 * deque.len()));
    }
}

/// A send queue, in descending priority. Each class has one, except that small control packets have their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Vote,
    SmallControl,
    LargeControl,
    Inject,
    Shard,
    Push,
    Pull,
}

pub const LANES: [Lane; 7] =
    [Lane::Vote, Lane::SmallControl, Lane::LargeControl, Lane::Inject, Lane::Shard, Lane::Push, Lane::Pull];

impl Lane {
    pub fn from_packet(class: Class, size: usize) -> Self {
        match class {
            Class::Vote => Self::Vote,
            Class::Control if size <= MAX_SMALL_CONTROL_SIZE => Self::SmallControl,
            Class::Control => Self::LargeControl,
            Class::Inject => Self::Inject,
            Class::Shard => Self::Shard,
            Class::Push => Self::Push,
            Class::Pull => Self::Pull,
        }
    }

    pub fn to_class(self) -> Class {
        [Class::Vote, Class::Control, Class::Control, Class::Inject, Class::Shard, Class::Push, Class::Pull]
            [self as usize]
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LaneSet(u8);

impl LaneSet {
    pub const ALL: Self = Self::UNSEQUENCED.union(Self::SEQUENCED);
    pub const VOTE: Self = Self(0).with(Lane::Vote);
    /// The lanes that are sent once, outside the congestion window.
    pub const UNSEQUENCED: Self = Self::VOTE.with(Lane::SmallControl);
    pub const SEQUENCED: Self = Self::MESSAGES.with(Lane::LargeControl);
    pub const MESSAGES: Self = Self::RELAYED.with(Lane::Inject).with(Lane::Pull);
    /// The lanes that a peer can replace by pulls.
    pub const RELAYED: Self = Self(0).with(Lane::Shard).with(Lane::Push);

    pub const fn with(self, lane: Lane) -> Self {
        Self(self.0 | 1 << lane as u8)
    }

    pub fn without(self, lane: Lane) -> Self {
        Self(self.0 & !(1 << lane as u8))
    }

    pub const fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn intersection(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn contains(self, lane: Lane) -> bool {
        self.with(lane) == self
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(mut self) -> impl Iterator<Item = Lane> {
        std::iter::from_fn(move || {
            let lane = *LANES.get(self.0.trailing_zeros() as usize)?;
            self = self.without(lane);
            Some(lane)
        })
    }
}

#[derive(Default)]
pub struct PeerQueues {
    non_empty: LaneSet,
    queues: [Queue; LANES.len()],
}

#[derive(Default)]
struct Queue {
    /// Packets and the times at which they were queued.
    packets: VecDeque<(Bytes, Duration)>,
    byte_count: usize,
}

impl PeerQueues {
    pub fn push_packet(&mut self, context: &mut Context, lane: Lane, packet: Bytes) {
        let queue = &mut self.queues[lane as usize];
        let size = packet.len() + ENTRY_OVERHEAD;
        if queue.byte_count + size > MAX_PEER_BYTES[lane as usize] {
            context.counters.dropped_packets += 1;
            return;
        }
        queue.packets.push_back((packet, context.now));
        queue.byte_count += size;
        context.memory.queued += size;
        self.non_empty = self.non_empty.with(lane);
    }

    /// The members of `lanes` that have a packet.
    pub fn filter_non_empty(&self, lanes: LaneSet) -> LaneSet {
        self.non_empty.intersection(lanes)
    }

    pub fn count_bytes(&self, lanes: LaneSet) -> usize {
        self.filter_non_empty(lanes).iter().map(|lane| self.queues[lane as usize].byte_count).sum()
    }

    pub fn count_packets(&self, lanes: LaneSet) -> usize {
        self.filter_non_empty(lanes).iter().map(|lane| self.queues[lane as usize].packets.len()).sum()
    }

    /// Takes the packet of `lanes` with the highest priority for sending, unless it is larger than `max_size`.
    pub fn take_packet(&mut self, context: &mut Context, lanes: LaneSet, max_size: usize) -> Option<(Lane, Bytes)> {
        let lane = self.filter_non_empty(lanes).iter().next()?;
        let size = Some(self.queues[lane as usize].packets[0].0.len()).filter(|size| *size <= max_size)?;
        context.counters.sent.record_packet(lane.to_class(), size);
        Some((lane, self.pop_packet(context, lane)))
    }

    /// The time at which the oldest packet of `lanes` was queued.
    pub fn get_oldest_time(&self, lanes: LaneSet) -> Option<Duration> {
        self.filter_non_empty(lanes).iter().map(|lane| self.queues[lane as usize].packets[0].1).min()
    }

    /// Drops the packets of `lanes` that were queued by `time`.
    pub fn drop_packets(&mut self, context: &mut Context, lanes: LaneSet, time: Duration) {
        for lane in self.filter_non_empty(lanes).iter() {
            while self.queues[lane as usize].packets.front().is_some_and(|(_, queue_time)| *queue_time <= time) {
                self.pop_packet(context, lane);
                context.counters.dropped_packets += 1;
            }
        }
    }

    fn pop_packet(&mut self, context: &mut Context, lane: Lane) -> Bytes {
        let queue = &mut self.queues[lane as usize];
        let (packet, _) = queue.packets.pop_front().expect("the queue is not empty");
        queue.byte_count -= packet.len() + ENTRY_OVERHEAD;
        context.memory.queued -= packet.len() + ENTRY_OVERHEAD;
        // Most peers rarely have a vote or a control packet queued, and never a message.
        shrink_capacity(&mut queue.packets, if LaneSet::MESSAGES.contains(lane) { IDLE_CAPACITY } else { 0 });
        if queue.packets.is_empty() {
            self.non_empty = self.non_empty.without(lane);
        }
        packet
    }
}
