//! Bounded reassembly of one session's fragmented packets.

use std::{collections::VecDeque, ops::Range, time::Duration};

use bytes::{Buf, Bytes};
use nuhaven_proto::types::{Class, MAX_PACKET_SIZE};
use smallvec::SmallVec;

use crate::context::Context;
use crate::queue::{IDLE_CAPACITY, get_max_age, shrink_capacity};
use crate::wire::Frame;

/// A session may use what is left of `MAX_TOTAL_BYTES`, clamped to this range.
const MIN_SESSION_BYTES: usize = 2 * get_cost(MAX_PACKET_SIZE);
const MAX_SESSION_BYTES: usize = 4 << 20;
const MAX_TOTAL_BYTES: usize = 12 << 20;
const MAX_PARTIAL_COUNT: usize = 256;
/// Above this total, the endpoint clears the sessions with the lowest [`Reassembly::get_fill_rate`].
pub const EVICTION_THRESHOLD_BYTES: usize = 16 << 20;
/// Added to the age of a buffer, so that a new one with few bytes has a low fill rate.
const AGE_OFFSET: Duration = Duration::from_millis(50);

/// The memory that is reserved for a partial packet, including its metadata.
const fn get_cost(packet_size: usize) -> usize {
    packet_size + size_of::<PartialPacket>() + get_max_range_count(packet_size) * size_of::<Range<u32>>()
}

/// Over four times the fragment count at the minimum MTU.
const fn get_max_range_count(packet_size: usize) -> usize {
    8 + packet_size / 256
}

#[derive(Default)]
pub struct Reassembly {
    /// Oldest first.
    partials: VecDeque<PartialPacket>,
    byte_count: usize,
    /// The part of `byte_count` that has arrived.
    received_bytes: usize,
}

struct PartialPacket {
    /// Packet id, class and packet size.
    key: (u32, Class, usize),
    /// The fragments in arrival order. Writing them at their offsets would let one byte cause a zero fill of the whole packet.
    buffer: Vec<u8>,
    /// The packet ranges that `buffer` consists of. Overlapping ones garble only their sender's own packet.
    ranges: SmallVec<[Range<u32>; 2]>,
    expiry: Duration,
}

impl PartialPacket {
    /// Returns false if `frame` would exceed [`get_max_range_count`].
    fn try_push_fragment(&mut self, frame: &Frame<'_>) -> bool {
        let range = frame.offset as u32..(frame.offset + frame.bytes.len()) as u32;
        if let Some(last) = self.ranges.last_mut().filter(|last| last.end == range.start) {
            last.end = range.end;
        } else if self.ranges.len() < get_max_range_count(frame.packet_size) {
            self.ranges.push(range);
        } else {
            return false;
        }
        self.buffer.extend_from_slice(frame.bytes);
        true
    }

    /// Requires that `buffer` has at least the packet's size.
    fn into_packet(self) -> Bytes {
        if self.ranges.len() == 1 {
            return self.buffer.into();
        }
        let (mut packet, mut fragments) = (vec![0; self.key.2], &self.buffer[..]);
        for range in self.ranges {
            fragments.copy_to_slice(&mut packet[range.start as usize..range.end as usize]);
        }
        packet.into()
    }
}

impl Reassembly {
    /// Returns the packet that `frame` completes.
    pub fn insert_frame(&mut self, context: &mut Context, frame: &Frame<'_>) -> Option<Bytes> {
        if frame.bytes.len() == frame.packet_size {
            return Some(Bytes::copy_from_slice(frame.bytes));
        }
        let key = (frame.packet_id, frame.class, frame.packet_size);
        let index = self.partials.iter().rposition(|partial| partial.key == key).unwrap_or_else(|| {
            self.reserve_bytes(context, get_cost(frame.packet_size));
            let buffer = Vec::with_capacity(frame.packet_size);
            let expiry = context.now + get_max_age(Class::Pull);
            self.partials.push_back(PartialPacket { key, buffer, ranges: SmallVec::new(), expiry });
            self.partials.len() - 1
        });
        if !self.partials[index].try_push_fragment(frame) {
            return None;
        }
        self.received_bytes += frame.bytes.len();
        (self.partials[index].buffer.len() >= frame.packet_size)
            .then(|| self.remove_partial(context, index).into_packet())
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        self.partials.front().map(|partial| partial.expiry)
    }

    /// Returns the fraction of the reserved bytes that has arrived per second, or `None` if none is reserved. To
    /// displace a session, other peers must fill [`EVICTION_THRESHOLD_BYTES`] at a higher rate, which the link limits.
    pub fn get_fill_rate(&self, now: Duration) -> Option<f32> {
        let age = (now + get_max_age(Class::Pull)).saturating_sub(self.next_deadline()?) + AGE_OFFSET;
        Some(self.received_bytes as f32 / self.byte_count as f32 / age.as_secs_f32())
    }

    /// Drops the partial packets that expire by `time`.
    pub fn drop_expired(&mut self, context: &mut Context, time: Duration) {
        while self.next_deadline().is_some_and(|expiry| expiry <= time) {
            self.drop_oldest(context);
        }
    }

    fn reserve_bytes(&mut self, context: &mut Context, size: usize) {
        let limit =
            MAX_TOTAL_BYTES.saturating_sub(context.memory.reassembly).clamp(MIN_SESSION_BYTES, MAX_SESSION_BYTES);
        while self.byte_count + size > limit || self.partials.len() >= MAX_PARTIAL_COUNT {
            self.drop_oldest(context);
        }
        self.byte_count += size;
        context.memory.reassembly += size;
    }

    fn drop_oldest(&mut self, context: &mut Context) {
        self.remove_partial(context, 0);
        context.counters.dropped_packets += 1;
    }

    fn remove_partial(&mut self, context: &mut Context, index: usize) -> PartialPacket {
        let partial = self.partials.remove(index).expect("the index is in range");
        let size = get_cost(partial.key.2);
        self.byte_count -= size;
        self.received_bytes -= partial.buffer.len();
        context.memory.reassembly -= size;
        shrink_capacity(&mut self.partials, IDLE_CAPACITY);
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
        assert!(frames.iter().filter_map(|frame| reassembly.insert_frame(&mut context, frame)).eq([&expected[..]]));
    }

    #[test]
    fn scattered_fragments_write_only_their_own_bytes_up_to_the_range_limit() {
        let (mut context, mut reassembly) = (create_test_context(), Reassembly::default());
        for count in 1..1000 {
            assert_eq!(reassembly.insert_frame(&mut context, &create_fragment(MAX_PACKET_SIZE - count, &[1])), None);
            assert_eq!(reassembly.partials[0].buffer.len(), count.min(get_max_range_count(MAX_PACKET_SIZE)));
        }
    }
}
