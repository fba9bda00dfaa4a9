//! Bounded reassembly of one session's fragmented packets.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use nuhaven_proto::types::{Class, MAX_PACKET_SIZE};

use crate::context::Context;
use crate::queue::{IDLE_CAPACITY, get_max_age};
use crate::wire::Frame;

/// A session may use what is left of `MAX_TOTAL_BYTES`, clamped to this range.
const MIN_SESSION_BYTES: usize = 2 * MAX_PACKET_SIZE;
const MAX_SESSION_BYTES: usize = 4 << 20;
const MAX_TOTAL_BYTES: usize = 32 << 20;
const MAX_PARTIAL_COUNT: usize = 256;
/// Above this total, the endpoint clears the sessions with the lowest [`Reassembly::get_fill_rate`].
pub const EVICTION_THRESHOLD_BYTES: usize = 48 << 20;
/// Added to the age of a buffer, so that a new one with few bytes has a low fill rate.
const AGE_OFFSET: Duration = Duration::from_millis(50);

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
    buffer: Vec<u8>,
    /// An honest sender's fragments do not overlap. Overlapping ones garble only that sender's own packet.
    received_size: usize,
    expiry: Duration,
}

impl Reassembly {
    /// Returns the packet that `frame` completes.
    pub fn insert_frame(&mut self, context: &mut Context, frame: &Frame<'_>) -> Option<Bytes> {
        if frame.bytes.len() == frame.packet_size {
            return Some(Bytes::copy_from_slice(frame.bytes));
        }
        let key = (frame.packet_id, frame.class, frame.packet_size);
        let index = self.partials.iter().rposition(|partial| partial.key == key).unwrap_or_else(|| {
            self.reserve_bytes(context, frame.packet_size);
            let buffer = Vec::with_capacity(frame.packet_size);
            let expiry = context.now + get_max_age(Class::Pull);
            self.partials.push_back(PartialPacket { key, buffer, received_size: 0, expiry });
            self.partials.len() - 1
        });
        let PartialPacket { buffer, received_size, .. } = &mut self.partials[index];
        if frame.offset == buffer.len() {
            buffer.extend_from_slice(frame.bytes);
        } else {
            let end = frame.offset + frame.bytes.len();
            buffer.resize(buffer.len().max(end), 0);
            buffer[frame.offset..end].copy_from_slice(frame.bytes);
        }
        *received_size += frame.bytes.len();
        self.received_bytes += frame.bytes.len();
        (*received_size >= frame.packet_size).then(|| self.remove_partial(context, index).into())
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

    fn remove_partial(&mut self, context: &mut Context, index: usize) -> Vec<u8> {
        let PartialPacket { key: (_, _, size), buffer, received_size, .. } =
            self.partials.remove(index).expect("the index is in range");
        self.byte_count -= size;
        self.received_bytes -= received_size;
        context.memory.reassembly -= size;
        if self.partials.is_empty() {
            self.partials.shrink_to(IDLE_CAPACITY);
        }
        buffer
    }
}
