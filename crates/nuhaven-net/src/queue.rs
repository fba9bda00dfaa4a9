//! One peer's bounded send queues, and their division into frames.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use nuhaven_proto::types::Class;
use smallvec::SmallVec;

use crate::context::Context;
use crate::wire::{CLASSES, FRAGMENT_HEADER_SIZE, OutgoingFrame, WHOLE_HEADER_SIZE};

/// Limits by class.
const MAX_PEER_BYTES: [usize; 5] = [256 << 10, 2 << 20, 8 << 20, 8 << 20, 4 << 20];
/// Memory that is charged for a packet or a frame on top of its bytes.
pub const ENTRY_OVERHEAD: usize = 64;
/// The largest `Control` packet that is sent without repair. It fits in one datagram at the minimum MTU.
const MAX_UNSEQUENCED_CONTROL_SIZE: usize = 1150;
/// Capacity that an empty deque keeps.
pub const IDLE_CAPACITY: usize = 16;

pub type Frames = SmallVec<[OutgoingFrame; 1]>;

/// How long a packet may wait in a queue.
pub fn get_max_age(class: Class) -> Duration {
    Duration::from_secs(if class == Class::Vote { 1 } else { 3 })
}

/// Frees unused capacity above `min_capacity`, which no limit counts.
pub fn shrink_capacity<T>(deque: &mut VecDeque<T>, min_capacity: usize) {
    if deque.capacity() > 4 * deque.len() {
        deque.shrink_to(min_capacity.max(2 * deque.len()));
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClassSet(u8);

impl ClassSet {
    pub const ALL: Self = Self(0x1f);
    /// `Inject`, `Push` and `Pull`.
    pub const MESSAGES: Self = Self(0x1c);

    pub fn with(self, class: Class) -> Self {
        Self(self.0 | 1 << class as u8)
    }

    pub fn without(self, class: Class) -> Self {
        Self(self.0 & !(1 << class as u8))
    }

    pub fn contains(self, class: Class) -> bool {
        self.with(class) == self
    }

    pub fn iter(mut self) -> impl Iterator<Item = Class> {
        std::iter::from_fn(move || {
            let class = *CLASSES.get(self.0.trailing_zeros() as usize)?;
            self = self.without(class);
            Some(class)
        })
    }
}

#[derive(Default)]
pub struct SendQueues {
    non_empty: ClassSet,
    next_packet_id: u32,
    queues: [Queue; 5],
}

#[derive(Default)]
struct Queue {
    /// Packets and the times at which they expire.
    packets: VecDeque<(Bytes, Duration)>,
    byte_count: usize,
    /// Id and sent size of the first packet, while it is partly sent.
    packet_id: u32,
    offset: usize,
}

impl SendQueues {
    pub fn push_packet(&mut self, context: &mut Context, class: Class, packet: Bytes) {
        let index = class as usize;
        let queue = &mut self.queues[index];
        let size = packet.len() + ENTRY_OVERHEAD;
        if queue.byte_count + size > MAX_PEER_BYTES[index] {
            context.counters.dropped_packets += 1;
            return;
        }
        queue.packets.push_back((packet, context.now + get_max_age(class)));
        queue.byte_count += size;
        context.memory.queued += size;
        self.non_empty = self.non_empty.with(class);
    }

    /// The members of `classes` that have a packet, in descending priority.
    pub fn iter_non_empty(&self, classes: ClassSet) -> impl Iterator<Item = Class> + use<> {
        ClassSet(self.non_empty.0 & classes.0).iter()
    }

    pub fn count_bytes(&self, classes: ClassSet) -> usize {
        let queues = self.iter_non_empty(classes).map(|class| &self.queues[class as usize]);
        queues.map(|queue| queue.byte_count - queue.offset).sum()
    }

    pub fn count_memory_bytes(&self) -> usize {
        self.queues.iter().map(|queue| queue.byte_count).sum()
    }

    /// Whether the first packet of a non-empty queue must travel in sequenced datagrams.
    pub fn needs_repair(&self, class: Class) -> bool {
        match class {
            Class::Vote => false,
            Class::Control => self.queues[class as usize].packets[0].0.len() > MAX_UNSEQUENCED_CONTROL_SIZE,
            Class::Inject | Class::Push | Class::Pull => true,
        }
    }

    /// Takes frames of at most `capacity` encoded bytes. A sequenced datagram is filled completely, since
    /// segmentation offload needs equal sizes. An unsequenced one splits only a packet that fits in no datagram.
    pub fn take_frames(
        &mut self,
        context: &mut Context,
        classes: ClassSet,
        capacity: usize,
        is_sequenced: bool,
    ) -> Frames {
        let mut frames = Frames::new();
        let mut free_size = capacity;
        while let Some(class) = self.iter_non_empty(classes).find(|class| is_sequenced || !self.needs_repair(*class)) {
            let queue = &mut self.queues[class as usize];
            let (start, packet_size) = (queue.offset, queue.packets[0].0.len());
            let whole_size = WHOLE_HEADER_SIZE + packet_size;
            if start == 0 && whole_size <= free_size {
                queue.offset = packet_size;
            } else if free_size > FRAGMENT_HEADER_SIZE && (is_sequenced || start > 0 || whole_size > capacity) {
                queue.offset = packet_size.min(start + free_size - FRAGMENT_HEADER_SIZE);
                if start == 0 {
                    self.next_packet_id = self.next_packet_id.wrapping_add(1);
                    queue.packet_id = self.next_packet_id;
                }
            } else {
                break;
            }
            let (packet_id, range) = (queue.packet_id, start..queue.offset);
            let packet = if range.end == packet_size {
                context.counters.sent.record_packet(class, packet_size);
                self.pop_packet(context, class)
            } else {
                queue.packets[0].0.clone()
            };
            let frame = OutgoingFrame { class, packet_id, packet, range };
            free_size -= frame.encoded_size();
            frames.push(frame);
        }
        frames
    }

    /// Restarts partly sent packets, because fragments of different sessions are never combined.
    pub fn reset_offsets(&mut self) {
        self.queues.iter_mut().for_each(|queue| queue.offset = 0);
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        self.non_empty.iter().map(|class| self.queues[class as usize].packets[0].1).min()
    }

    /// The time at which the oldest packet was queued.
    pub fn get_oldest_time(&self) -> Option<Duration> {
        self.non_empty.iter().map(|class| self.queues[class as usize].packets[0].1 - get_max_age(class)).min()
    }

    /// Drops the packets that were queued by `time`.
    pub fn evict_packets(&mut self, context: &mut Context, time: Duration) {
        self.non_empty.iter().for_each(|class| self.drop_expired_in_class(context, class, time + get_max_age(class)));
    }

    /// Drops the packets that expire by `time`.
    pub fn drop_expired(&mut self, context: &mut Context, time: Duration) {
        self.non_empty.iter().for_each(|class| self.drop_expired_in_class(context, class, time));
    }

    pub fn drop_expired_in_class(&mut self, context: &mut Context, class: Class, time: Duration) {
        while self.queues[class as usize].packets.front().is_some_and(|(_, expiry)| *expiry <= time) {
            self.pop_packet(context, class);
            context.counters.dropped_packets += 1;
        }
    }

    fn pop_packet(&mut self, context: &mut Context, class: Class) -> Bytes {
        let queue = &mut self.queues[class as usize];
        let (packet, _) = queue.packets.pop_front().expect("the queue is not empty");
        queue.offset = 0;
        queue.byte_count -= packet.len() + ENTRY_OVERHEAD;
        context.memory.queued -= packet.len() + ENTRY_OVERHEAD;
        shrink_capacity(&mut queue.packets, IDLE_CAPACITY);
        if queue.packets.is_empty() {
            self.non_empty = self.non_empty.without(class);
        }
        packet
    }
}
