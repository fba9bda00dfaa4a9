//! A frame: the indexes of one voter that have changed since its previous frame.
//!
//! Integers are LEB128 unless a size is given. An *end* is one more than the highest index with a vote.
//!
//! | Part | Encoding |
//! |---|---|
//! | Head | kind (1 byte), stream (4 bytes), number, [`Frame::delivered_count`], [`Frame::sent_at_ms`] (2 bytes) |
//! | [`Frame::chains`] | count; each: sender gap, flags (1 byte), roster version if it differs from the previous one, incarnation (4 bytes), tip index, and for each flagged vote kind the tip's end minus that kind's end |
//! | [`Frame::snapshot`], [`Frame::steps`] | a bit stream, padded to whole bytes; see the module `steps` |
//! | [`Frame::explicit`] | count; each: sender, seq (8 bytes), id (32 bytes), votes (1 byte) |
//! | [`Frame::tags`] | 2 or 8 bytes each |
//! | [`Frame::hop_delay`] | 1 byte, in units of 16 ms; present if bit 1 of the kind is set |
//!
//! Only the last two differ between subscribers.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

use super::TagSize;
use super::steps::{PendingSenders, Step, decode_steps, encode_steps, to_index, to_member_id};
use crate::types::{MessageId, MessageRef, Seq, Slot, Votes};

const CURRENT_FLAG: u8 = 16;
const VERSION_FLAG: u8 = 32;
const HOP_DELAY_FLAG: u8 = 2;
const HOP_DELAY_UNIT: Duration = Duration::from_millis(16);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamKind {
    /// Echo, ready and commit votes. Only [`Frame::chains`] and [`Frame::explicit`] state deliveries.
    #[default]
    Votes,
    /// Delivery reports alone, for following nodes.
    Reports,
}

impl StreamKind {
    /// The votes that a tip step states.
    pub fn tip_votes(self) -> Votes {
        match self {
            Self::Votes => Votes::ECHO,
            Self::Reports => Votes::DELIVERED,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamPosition {
    pub kind: StreamKind,
    /// Random. Within one stream, all indexes of a chain lie on one branch.
    pub stream: u32,
    /// Ascends from 1.
    pub number: u64,
}

/// A voter's indexes in one chain, independent of earlier frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainVotes {
    pub tip: Slot,
    /// In the order of [`Votes::KINDS`]. None exceeds the end of `tip`.
    pub ends: [u32; 4],
    /// Later steps for this sender refer to `tip`.
    pub is_current: bool,
}

/// The encoder needs `chains` and each list of steps sorted by sender. The decoder puts pending senders first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Frame {
    pub position: StreamPosition,
    /// The slots in the voter's frontier. It shows a subscriber how far behind it is, even if it can apply no frame.
    pub delivered_count: u64,
    /// The voter's monotonic clock, wrapping.
    pub sent_at_ms: u16,
    pub chains: Vec<ChainVotes>,
    /// Replaces the subscriber's [`PendingSenders`], which lost frames have made obsolete.
    pub snapshot: Option<PendingSenders>,
    /// List 0 advances tips by `value + 1`, with [`StreamKind::tip_votes`]. Lists 1 and 2 hold ready and commit votes
    /// for the index that is `value` below the tip.
    pub steps: [Vec<Step>; 3],
    /// Votes on the branches of an equivocator's chain. Each covers its ancestors.
    pub explicit: Vec<(MessageRef, Votes)>,
    /// One for each element of `chains`, then one for each tip step.
    pub tags: Vec<u64>,
    /// How long the voter's input waits in queues. Only a subscriber with [`super::FrameRequest::accepts_hop_delay`] gets it.
    pub hop_delay: Option<Duration>,
}

impl Frame {
    /// The result does not depend on earlier frames.
    pub fn encode(&self, tag_size: TagSize) -> Bytes {
        self.encode_next(tag_size, &mut PendingSenders::default())
    }

    /// Encodes the next frame of the stream with the context `pending`, and updates that.
    pub fn encode_next(&self, tag_size: TagSize, pending: &mut PendingSenders) -> Bytes {
        let mut buffer = self.encode_next_body(pending);
        self.tags.iter().for_each(|&tag| buffer.put_uint_le(tag, tag_size.byte_count()));
        self.hop_delay.inspect(|&delay| Self::append_hop_delay(&mut buffer, 0, delay));
        buffer.into()
    }

    /// Completes the frame that starts at `offset` in `buffer`, and so far ends with its tags.
    pub fn append_hop_delay(buffer: &mut Vec<u8>, offset: usize, delay: Duration) {
        buffer[offset] |= HOP_DELAY_FLAG;
        buffer.push(delay.div_duration_f64(HOP_DELAY_UNIT).round() as u8);
    }

    /// Like [`Self::encode`], without the tags.
    pub fn encode_body(&self) -> Vec<u8> {
        self.encode_next_body(&mut PendingSenders::default())
    }

    /// Like [`Self::encode_next`], without the tags.
    pub fn encode_next_body(&self, pending: &mut PendingSenders) -> Vec<u8> {
        let mut buffer = vec![self.position.kind as u8];
        buffer.put_u32_le(self.position.stream);
        put_varint(&mut buffer, self.position.number);
        put_varint(&mut buffer, self.delivered_count);
        buffer.put_u16_le(self.sent_at_ms);
        put_varint(&mut buffer, self.chains.len() as u64);
        let mut previous = Slot::default();
        for chain in &self.chains {
            encode_chain(&mut buffer, chain, std::mem::replace(&mut previous, chain.tip));
        }
        encode_steps(&mut buffer, &self.steps, self.snapshot.as_ref(), pending);
        put_varint(&mut buffer, self.explicit.len() as u64);
        for (MessageRef { slot, id }, votes) in &self.explicit {
            put_varint(&mut buffer, slot.sender.0.into());
            buffer.put_u64_le(slot.seq.0);
            buffer.put_slice(&id.0);
            buffer.put_u8(votes.0);
        }
        buffer
    }

    /// Decodes a frame that does not depend on earlier ones.
    pub fn decode(bytes: &[u8], tag_size: TagSize) -> Option<Self> {
        let mut frame = Self::default();
        frame.decode_from(bytes, tag_size, &mut PendingSenders::default()).map(|()| frame)
    }

    /// Decodes the next frame of the stream with the context `pending`, and updates that. Keeps the allocations of
    /// `self`. After a failure the contents of both are arbitrary.
    pub fn decode_from(&mut self, mut bytes: &[u8], tag_size: TagSize, pending: &mut PendingSenders) -> Option<()> {
        self.hop_delay = Self::peek_hop_delay(bytes);
        bytes = &bytes[..bytes.len() - usize::from(self.hop_delay.is_some())];
        let bytes = &mut bytes;
        (self.position, self.delivered_count) = (decode_position(bytes)?, get_varint(bytes)?);
        self.sent_at_ms = bytes.try_get_u16_le().ok()?;
        self.chains.clear();
        for _ in 0..get_varint(bytes)? {
            let previous = self.chains.last().map(|chain| chain.tip).unwrap_or_default();
            self.chains.push(decode_chain(bytes, previous)?);
        }
        *bytes = decode_steps(bytes, &mut self.steps, &mut self.snapshot, pending)?;
        self.explicit.clear();
        for _ in 0..get_varint(bytes)? {
            let slot = Slot { sender: to_member_id(get_varint(bytes)?)?, seq: Seq(bytes.try_get_u64_le().ok()?) };
            let mut id = MessageId::default();
            bytes.try_copy_to_slice(&mut id.0).ok()?;
            self.explicit.push((MessageRef { slot, id }, Votes(bytes.try_get_u8().ok()?)));
        }
        self.tags.clear();
        match tag_size {
            TagSize::Short => self.tags.extend(bytes.as_chunks().0.iter().map(|&tag| u16::from_le_bytes(tag) as u64)),
            TagSize::Long => self.tags.extend(bytes.as_chunks().0.iter().map(|&tag| u64::from_le_bytes(tag))),
        }
        (bytes.len() == (self.chains.len() + self.steps[0].len()) * tag_size.byte_count()).then_some(())
    }

    pub fn peek_hop_delay(bytes: &[u8]) -> Option<Duration> {
        let [kind, .., unit_count] = *bytes else { return None };
        (kind & HOP_DELAY_FLAG != 0).then(|| HOP_DELAY_UNIT * unit_count.into())
    }

    pub fn peek_delivered_count(mut bytes: &[u8]) -> Option<u64> {
        decode_position(&mut bytes).and_then(|_| get_varint(&mut bytes))
    }

    /// Returns the stream and [`Self::sent_at_ms`].
    pub fn peek_send_time(mut bytes: &[u8]) -> Option<(u32, u16)> {
        let (position, _) = (decode_position(&mut bytes)?, get_varint(&mut bytes)?);
        Some((position.stream, bytes.try_get_u16_le().ok()?))
    }

    pub fn peek_position(mut bytes: &[u8]) -> Option<StreamPosition> {
        decode_position(&mut bytes)
    }
}

fn decode_position(bytes: &mut &[u8]) -> Option<StreamPosition> {
    let kind =
        *[StreamKind::Votes, StreamKind::Reports].get(usize::from(bytes.try_get_u8().ok()? & !HOP_DELAY_FLAG))?;
    Some(StreamPosition { kind, stream: bytes.try_get_u32_le().ok()?, number: get_varint(bytes)? })
}

fn encode_chain(buffer: &mut Vec<u8>, &ChainVotes { tip, ends, is_current }: &ChainVotes, previous: Slot) {
    let lags = ends.map(|end| (tip.index() + 1).saturating_sub(end));
    let has_version = tip.seq.roster_version() != previous.seq.roster_version();
    let lag_flags = (0..4).fold(0, |flags, kind| flags | u8::from(lags[kind] > 0) << kind);
    put_varint(buffer, tip.sender.0.wrapping_sub(previous.sender.0).into());
    buffer.put_u8(lag_flags | (u8::from(is_current) * CURRENT_FLAG) | (u8::from(has_version) * VERSION_FLAG));
    if has_version {
        put_varint(buffer, tip.seq.roster_version().into());
    }
    buffer.put_u32_le(tip.seq.incarnation());
    put_varint(buffer, tip.index().into());
    lags.into_iter().filter(|&lag| lag > 0).for_each(|lag| put_varint(buffer, lag.into()));
}

#[inline(always)]
fn decode_chain(bytes: &mut &[u8], previous: Slot) -> Option<ChainVotes> {
    let sender = to_member_id(get_varint(bytes)? + u64::from(previous.sender.0))?;
    let flags = bytes.try_get_u8().ok()?;
    let version =
        if flags & VERSION_FLAG == 0 { previous.seq.roster_version() } else { get_varint(bytes)?.try_into().ok()? };
    let (incarnation, index) = (bytes.try_get_u32_le().ok()?, to_index(get_varint(bytes)?)?);
    let mut ends = [index + 1; 4];
    for (kind, end) in ends.iter_mut().enumerate() {
        if flags >> kind & 1 == 1 {
            *end = end.checked_sub(get_varint(bytes)?.try_into().ok()?)?;
        }
    }
    let tip = Slot { sender, seq: Seq::new(version, incarnation, index) };
    (version <= Seq::MAX_ROSTER_VERSION).then_some(ChainVotes { tip, ends, is_current: flags & CURRENT_FLAG != 0 })
}

fn put_varint(buffer: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        buffer.put_u8(value as u8 | 0x80);
        value >>= 7;
    }
    buffer.put_u8(value as u8);
}

/// Accepts up to 56 bits, so that sums of a few values cannot overflow.
#[inline(always)]
fn get_varint(bytes: &mut &[u8]) -> Option<u64> {
    if let [byte @ ..0x80, rest @ ..] = *bytes {
        *bytes = rest;
        return Some((*byte).into());
    }
    let mut value = 0;
    for shift in (0..56).step_by(7) {
        let byte = bytes.try_get_u8().ok()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::MemberId;

    fn create_frame() -> Frame {
        let create_chain = |sender, version, ends| ChainVotes {
            tip: Slot { sender: MemberId(sender), seq: Seq::new(version, 77, 300) },
            ends,
            is_current: sender > 3,
        };
        let steps = [(0, 0), (62, 2), (125, 3), (4999, Seq::MAX_INDEX)];
        let steps = steps.map(|(sender, value)| Step { sender: MemberId(sender), value });
        Frame {
            position: StreamPosition { kind: StreamKind::Reports, stream: 9, number: 1 << 40 },
            delivered_count: 77,
            sent_at_ms: 65_000,
            chains: vec![
                create_chain(3, 1, [301; 4]),
                create_chain(3, 2, [301, 7, 0, 0]),
                create_chain(900, 2, [0; 4]),
            ],
            snapshot: Some(PendingSenders::default()),
            steps: [steps.to_vec(), Vec::new(), steps[1..].to_vec()],
            explicit: vec![(MessageRef { slot: create_chain(5, 1, [0; 4]).tip, id: MessageId([7; 32]) }, Votes::READY)],
            tags: (1000..1007).collect(),
            hop_delay: Some(Duration::from_millis(320)),
        }
    }

    #[test]
    fn frame_survives_encoding_and_no_prefix_decodes() {
        for tag_size in [TagSize::Short, TagSize::Long] {
            let bytes = create_frame().encode(tag_size);
            assert_eq!(Frame::decode(&bytes, tag_size), Some(create_frame()));
            assert!((0..bytes.len()).all(|size| Frame::decode(&bytes[..size], tag_size).is_none()));
        }
    }
}
