//! Bounded reassembly of one session's fragmented packets, and removal of duplicates.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use nuhaven_proto::types::{Class, MAX_PACKET_SIZE};
use smallvec::SmallVec;

use crate::context::{Context, find_earliest};
use crate::gaps::GapList;
use crate::queue::{IDLE_CAPACITY, shrink_capacity};
use crate::wire::Frame;

/// A session may use what is left of `MAX_TOTAL_BYTES`, clamped to this range.
const MIN_SESSION_BYTES: usize = 2 * get_cost(MAX_PACKET_SIZE);
pub const MAX_SESSION_BYTES: usize = 4 << 20;
const MAX_TOTAL_BYTES: usize = 12 << 20;
const MAX_PARTIAL_COUNT: usize = 1024;
/// Above this total, the endpoint clears the sessions with the lowest [`Reassembly::get_fill_rate`].
pub const EVICTION_THRESHOLD_BYTES: usize = 16 << 20;
/// Added to the age of a buffer, so that a new one with few bytes has a low fill rate.
const AGE_OFFSET: Duration = Duration::from_millis(50);
/// Sequenced partial packets are dropped after this time without any sequenced frame.
/// A sender stops repairing before that.
const SEQUENCED_TIMEOUT: Duration = Duration::from_secs(9);
/// Unsequenced fragments are sent together and never repaired.
const UNSEQUENCED_TIMEOUT: Duration = Duration::from_secs(1);

/// The memory that is reserved for a partial packet, including its metadata.
const fn get_cost(packet_size: usize) -> usize {
    packet_size + size_of::<PartialPacket>() + get_max_range_count(packet_size) * size_of::<ReceivedRange>()
}

/// About twice the fragment count at the minimum path MTU.
const fn get_max_range_count(packet_size: usize) -> usize {
    8 + packet_size / 256
}

#[derive(Default)]
pub struct Reassembly {
    /// Sorted by `key`.
    partials: VecDeque<PartialPacket>,
    /// The ids of the sequenced packets that have not been delivered.
    undelivered_ids: GapList<()>,
    byte_count: usize,
    /// The part of `byte_count` that has arrived.
    received_bytes: usize,
    /// The time of the next check for expired packets. It is near, so that no timer long outlives the last of them.
    deadline: Option<Duration>,
    last_sequenced_time: Duration,
}

struct PartialPacket {
    /// Whether the packet is sequenced, and its id, class and size.
    key: (bool, u32, Class, usize),
    /// The fragments in arrival order. Writing them at their offsets would let one byte cause a zero fill of the whole packet.
    buffer: Vec<u8>,
    /// The packet ranges that `buffer` consists of, ascending and disjoint.
    ranges: SmallVec<[ReceivedRange; 2]>,
    start_time: Duration,
}

#[derive(Clone, Copy)]
struct ReceivedRange {
    start: u32,
    end: u32,
    buffer_end: u32,
}

impl PartialPacket {
    /// Appends the bytes of `frame` that are new, up to [`get_max_range_count`].
    fn insert_fragment(&mut self, frame: &Frame<'_>) {
        let (mut start, frame_end) = (frame.offset as u32, (frame.offset + frame.bytes.len()) as u32);
        while start < frame_end {
            let index = self.ranges.partition_point(|range| range.end <= start);
            let end = match self.ranges.get(index) {
                Some(range) if range.start <= start => {
                    start = range.end;
                    continue;
                }
                next => next.map_or(frame_end, |range| range.start.min(frame_end)),
            };
            let buffer_start = self.buffer.len() as u32;
            let buffer_end = buffer_start + end - start;
            let previous = self.ranges[..index].last_mut();
            if let Some(previous) = previous.filter(|range| range.end == start && range.buffer_end == buffer_start) {
                *previous = ReceivedRange { start: previous.start, end, buffer_end };
            } else if self.ranges.len() < get_max_range_count(frame.packet_size) {
                self.ranges.insert(index, ReceivedRange { start, end, buffer_end });
            } else {
                return;
            }
            self.buffer.extend_from_slice(&frame.bytes[start as usize - frame.offset..end as usize - frame.offset]);
            start = end;
        }
    }

    /// Requires that `ranges` cover the packet.
    fn into_packet(self) -> Bytes {
        if self.ranges.len() == 1 {
            return self.buffer.into();
        }
        let mut packet = Vec::with_capacity(self.buffer.len());
        for ReceivedRange { start, end, buffer_end } in self.ranges {
            packet.extend_from_slice(&self.buffer[(buffer_end - (end - start)) as usize..buffer_end as usize]);
        }
        packet.into()
    }
}

impl Reassembly {
    /// Returns the packet that `frame` completes, unless it was returned before.
    pub fn insert_frame(&mut self, context: &mut Context, frame: &Frame<'_>, is_sequenced: bool) -> Option<Bytes> {
        if is_sequenced {
            self.last_sequenced_time = context.now;
            self.undelivered_ids.is_missing(frame.packet_id).then_some(())?;
        }
        context.response_byte_count += if frame.class == Class::Pull { frame.bytes.len() as u64 } else { 0 };
        let key = (is_sequenced, frame.packet_id, frame.class, frame.packet_size);
        let index = match self.partials.binary_search_by_key(&key, |partial| partial.key) {
            Ok(index) => Some(index),
            Err(_) if frame.bytes.len() == frame.packet_size => None,
            Err(_) => Some(self.create_partial(context, key)),
        };
        let packet = match index {
            Some(index) => self.insert_fragment(context, index, frame)?,
            None => Bytes::copy_from_slice(frame.bytes),
        };
        if is_sequenced {
            self.undelivered_ids.accept_number(frame.packet_id, ());
            self.undelivered_ids.limit_count(MAX_PARTIAL_COUNT);
        }
        Some(packet)
    }

    pub fn has_partial_packet(&self, class: Class) -> bool {
        self.partials.iter().any(|partial| partial.key.2 == class)
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    /// Returns the fraction of the reserved bytes that has arrived per second, or `None` if none is reserved. To
    /// displace a session, other peers must fill [`EVICTION_THRESHOLD_BYTES`] at a higher rate, which the link limits.
    pub fn get_fill_rate(&self, now: Duration) -> Option<f32> {
        let age = now.saturating_sub(self.partials.iter().map(|partial| partial.start_time).min()?) + AGE_OFFSET;
        Some(self.received_bytes as f32 / self.byte_count as f32 / age.as_secs_f32())
    }

    /// Drops the partial packets that expire by `time`.
    pub fn drop_expired(&mut self, context: &mut Context, time: Duration) {
        if self.deadline.is_none_or(|deadline| deadline > time) {
            return;
        }
        for index in (0..self.partials.len()).rev() {
            if self.get_expiry(&self.partials[index]) <= time {
                self.drop_partial(context, index);
            }
        }
        self.deadline =
            self.partials.iter().map(|partial| self.get_expiry(partial).min(context.now + UNSEQUENCED_TIMEOUT)).min();
    }

    /// Returns the index of the new partial packet.
    fn create_partial(&mut self, context: &mut Context, key: (bool, u32, Class, usize)) -> usize {
        let size = get_cost(key.3);
        let other_bytes = context.memory.reassembly - self.byte_count;
        let limit = MAX_TOTAL_BYTES.saturating_sub(other_bytes).clamp(MIN_SESSION_BYTES, MAX_SESSION_BYTES);
        while self.byte_count + size > limit || self.partials.len() >= MAX_PARTIAL_COUNT {
            self.drop_partial(context, 0);
        }
        self.byte_count += size;
        context.memory.reassembly += size;
        let index = self.partials.partition_point(|partial| partial.key < key);
        let (buffer, ranges) = (Vec::with_capacity(key.3), SmallVec::new());
        self.partials.insert(index, PartialPacket { key, buffer, ranges, start_time: context.now });
        self.deadline = find_earliest([self.deadline, Some(context.now + UNSEQUENCED_TIMEOUT)]);
        index
    }

    fn get_expiry(&self, partial: &PartialPacket) -> Duration {
        if partial.key.0 {
            self.last_sequenced_time + SEQUENCED_TIMEOUT
        } else {
            partial.start_time + UNSEQUENCED_TIMEOUT
        }
    }

    fn insert_fragment(&mut self, context: &mut Context, index: usize, frame: &Frame<'_>) -> Option<Bytes> {
        let partial = &mut self.partials[index];
        self.received_bytes -= partial.buffer.len();
        partial.insert_fragment(frame);
        self.received_bytes += partial.buffer.len();
        (partial.buffer.len() == frame.packet_size).then(|| self.remove_partial(context, index).into_packet())
    }

    fn drop_partial(&mut self, context: &mut Context, index: usize) {
        self.remove_partial(context, index);
        context.counters.dropped_packets += 1;
    }

    fn remove_partial(&mut self, context: &mut Context, index: usize) -> PartialPacket {
        let partial = self.partials.remove(index).expect("the index is in range");
        let size = get_cost(partial.key.3);
        self.byte_count -= size;
        self.received_bytes -= partial.buffer.len();
        context.memory.reassembly -= size;
        shrink_capacity(&mut self.partials, IDLE_CAPACITY);
        self.deadline.take_if(|_| self.partials.is_empty());
        partial
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, seq::SliceRandom};

    use super::*;
    use crate::context::create_test_context;

    fn create_fragment(offset: usize, bytes: &[u8]) -> Frame<'_> {
        Frame { class: Class::Push, packet_id: 1, packet_size: MAX_PACKET_SIZE, offset, bytes }
    }

    #[test]
    fn fragments_in_any_order_yield_the_packet() {
        let expected: Vec<_> = (0..MAX_PACKET_SIZE).map(|offset| (offset % 251) as u8).collect();
        let mut frames: Vec<_> =
            expected.chunks(300).enumerate().map(|(index, bytes)| create_fragment(index * 300, bytes)).collect();
        frames.shuffle(&mut rand_chacha::ChaCha8Rng::seed_from_u64(0));
        let (mut context, mut reassembly) = (create_test_context(), Reassembly::default());
        assert!(
            frames.iter().filter_map(|frame| reassembly.insert_frame(&mut context, frame, true)).eq([&expected[..]])
        );
    }

    #[test]
    fn overlapping_and_repeated_fragments_yield_the_packet_once() {
        let expected: Vec<_> = (0..MAX_PACKET_SIZE).map(|offset| (offset % 251) as u8).collect();
        let split_packet =
            |size| expected.chunks(size).enumerate().map(move |(index, bytes)| create_fragment(index * size, bytes));
        let mut frames: Vec<_> = [500, 1400, 1400, 9000].into_iter().flat_map(split_packet).collect();
        for seed in 0..20 {
            frames.shuffle(&mut rand_chacha::ChaCha8Rng::seed_from_u64(seed));
            let (mut context, mut reassembly) = (create_test_context(), Reassembly::default());
            assert!(
                frames
                    .iter()
                    .filter_map(|frame| reassembly.insert_frame(&mut context, frame, true))
                    .eq([&expected[..]])
            );
            assert_eq!(context.memory.reassembly, 0);
        }
    }

    #[test]
    fn scattered_fragments_write_only_their_own_bytes_up_to_the_range_limit() {
        let (mut context, mut reassembly) = (create_test_context(), Reassembly::default());
        for count in 1..1000 {
            assert_eq!(
                reassembly.insert_frame(&mut context, &create_fragment(MAX_PACKET_SIZE - count, &[1]), true),
                None
            );
            assert_eq!(reassembly.partials[0].buffer.len(), count.min(get_max_range_count(MAX_PACKET_SIZE)));
        }
    }
}
