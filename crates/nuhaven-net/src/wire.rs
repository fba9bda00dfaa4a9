//! Datagram formats. Integers are little-endian.
//!
//! ```text
//! datagram   = type:u8 sender:u16 (handshake | rejection | invitation | notice | data)      type = header_version << 4 | kind
//! handshake  = timestamp:u64 noise_message:[u8; 56] mac:[u8; 16]          the Noise payload is the sender's version
//! version    = min_wire_version:u8 max_wire_version:u8 major:u16 minor:u16 patch:u16
//! rejection  = mac:[u8; 16]                               the MAC of an initiation that the sender cannot accept
//!              (roster_version:u16 key:[u8; 32])?         the sender's, if a member's MAC of this header version is wrong,
//!                                                         or if it accepts invitations
//! invitation = roster_version:u16 key:[u8; 32]            the sender's; answers a rejection with a lower roster_version
//! notice     = nonce:[u8; 12] AES-GCM(is_reply:u8 index:u8 count:u8 bytes)     one fragment of a signed manifest
//! data       = session_tag:u8 nonce:u32 AES-GCM(plaintext), with the preceding 8 bytes as associated data
//! plaintext  = 0 frame*                                   unsequenced
//!            | 1 prefix frame*                            sequenced; group is 0, or 1 + index in the parity group
//!            | 2 prefix xor                               parity of the frames of `group` datagrams from `sequence`
//!            | 3 prefix padding                           probe; sequence is that of the next sequenced datagram
//!            | 4 report (distance:u16 count:u16)*         each lost range starts at `next - distance`
//!            | 5 mark:u8 send_time:u32                    timing request
//!            | 6 mark:u8 send_time:u32 arrival_time:u32   timing response
//! prefix     = sequence:u32 unreported_count:u16 timestamp:u32 round_trip_time:u8 group:u8
//! report     = floor:u32 next:u32 request_nonce:u32 max_size:u16 recovered_count:u8
//!              has_delay:u8 min_delay:u32 timestamp:u32
//! frame      = (8 + class):u8 size:u16 bytes              whole packet without an id
//!            | (16 + class):u8 size:u16 (packet_id:30 packet_size:17 offset:17):u64 bytes
//!            | 0 padding
//! ```
//!
//! In a plaintext's first byte, bit 7 requests a report, and bits 3 to 6 are the epoch of `path_mtu`.
//!
//! Later wire versions keep the header version, and every layout outside a plaintext. Wire versions 1 to 7 had their number
//! as the header version, and a Noise message without a payload.

use std::{ops::Range, time::Duration};

use bytes::{Buf, BufMut};
use nuhaven_proto::types::{Class, MAX_PACKET_SIZE, MemberId};
use nuhaven_proto::version::{Release, Version};

pub const HEADER_VERSION: u8 = 8;
pub const INITIATION: u8 = 0;
pub const RESPONSE: u8 = 1;
pub const DATA: u8 = 2;
pub const REJECTION: u8 = 3;
pub const INVITATION: u8 = 4;
pub const FORK_NOTICE: u8 = 5;

/// Size of a datagram's type and sender.
pub const HEADER_SIZE: usize = 3;
/// Size of a plaintext's kind and flags.
pub const KIND_SIZE: usize = 1;
pub const VERSION_SIZE: usize = 8;
pub const PREFIX_SIZE: usize = 12;
pub const WHOLE_HEADER_SIZE: usize = 3;
pub const FRAGMENT_HEADER_SIZE: usize = 11;
pub const CLASSES: [Class; 6] = [Class::Vote, Class::Control, Class::Inject, Class::Push, Class::Pull, Class::Shard];

pub const UNSEQUENCED: u8 = 0;
pub const SEQUENCED: u8 = 1;
pub const PARITY: u8 = 2;
pub const PROBE: u8 = 3;
pub const REPORT: u8 = 4;
pub const TIMING_REQUEST: u8 = 5;
pub const TIMING_RESPONSE: u8 = 6;
pub const REPORT_REQUEST_FLAG: u8 = 0x80;
pub const EPOCH_SHIFT: u32 = 3;
pub const EPOCH_MASK: u8 = 15 << EPOCH_SHIFT;

const WHOLE_FRAME: u8 = 8;
const FRAGMENT_FRAME: u8 = 16;
const SIZE_BITS: u32 = 17;
const ROUND_TRIP_UNIT_MILLIS: u64 = 4;
const _: () = assert!(MAX_PACKET_SIZE < 1 << SIZE_BITS);

pub fn write_header(output: &mut Vec<u8>, kind: u8, sender: MemberId) {
    output.put_u8(HEADER_VERSION << 4 | kind);
    output.put_u16_le(sender.0);
}

/// Returns the datagram's header version and kind.
pub fn parse_type(datagram: &[u8]) -> Option<(u8, u8)> {
    datagram.first().map(|byte| (byte >> 4, byte & 15))
}

/// Returns the datagram's claimed sender.
pub fn parse_sender(datagram: &[u8]) -> Option<MemberId> {
    datagram.get(1..)?.try_get_u16_le().ok().map(MemberId)
}

pub fn write_version(mut output: &mut [u8], Version { release, min_wire_version, max_wire_version }: Version) {
    output.put_slice(&[min_wire_version, max_wire_version]);
    [release.major, release.minor, release.patch].into_iter().for_each(|value| output.put_u16_le(value));
}

pub fn parse_version([min_wire_version, max_wire_version, release @ ..]: [u8; VERSION_SIZE]) -> Version {
    let [major, minor, patch] = [0, 2, 4].map(|offset| u16::from_le_bytes([release[offset], release[offset + 1]]));
    Version { release: Release { major, minor, patch }, min_wire_version, max_wire_version }
}

/// Microseconds modulo 2^32: a reading of one node's monotonic clock, or the difference between two nodes' readings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timestamp(pub u32);

impl Timestamp {
    pub fn from_time(time: Duration) -> Self {
        Self(time.as_micros() as u32)
    }

    /// Returns `self - earlier`, or zero if that is negative.
    pub fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_micros(((self - earlier).0 as i32).max(0) as u64)
    }

    pub fn min(self, other: Self) -> Self {
        if self.duration_since(other).is_zero() { self } else { other }
    }
}

impl std::ops::Sub for Timestamp {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0.wrapping_sub(other.0))
    }
}

/// The start of a sequenced, parity or probe plaintext.
#[derive(Clone, Copy, Debug, Default)]
pub struct Prefix {
    pub sequence: u32,
    /// The sender needs no report about sequence numbers below this one.
    pub floor: u32,
    pub timestamp: Timestamp,
    /// The sender's estimate, from which the receiver derives how long it waits for a reordered datagram.
    pub round_trip_time: Duration,
    pub group: u8,
}

impl Prefix {
    pub fn write_to(self, output: &mut Vec<u8>) {
        output.put_u32_le(self.sequence);
        output.put_u16_le((self.sequence - self.floor) as u16);
        output.put_u32_le(self.timestamp.0);
        output.put_u8((self.round_trip_time.as_millis() as u64 / ROUND_TRIP_UNIT_MILLIS).min(255) as u8);
        output.put_u8(self.group);
    }

    fn parse(input: &mut &[u8]) -> Option<Self> {
        // A session is closed long before this limit, which keeps sequence arithmetic free of overflow.
        let sequence = input.try_get_u32_le().ok().filter(|sequence| *sequence < 1 << 31)?;
        Some(Self {
            sequence,
            floor: sequence.checked_sub(input.try_get_u16_le().ok()?.into())?,
            timestamp: Timestamp(input.try_get_u32_le().ok()?),
            round_trip_time: Duration::from_millis(ROUND_TRIP_UNIT_MILLIS * u64::from(input.try_get_u8().ok()?)),
            group: input.try_get_u8().ok()?,
        })
    }
}

/// A receiver's state. It has every datagram of `floor..next` that is in none of the report's lost ranges.
#[derive(Clone, Copy, Debug, Default)]
pub struct Report {
    pub floor: u32,
    pub next: u32,
    /// The highest nonce of a datagram that requested a report.
    pub request_nonce: u32,
    /// Size of the largest plaintext of the sender's current epoch.
    pub max_size: u16,
    /// Datagrams that were reconstructed from parity, modulo 256.
    pub recovered_count: u8,
    /// The lowest arrival time minus [`Prefix::timestamp`] since the previous report.
    pub min_delay: Option<Timestamp>,
    pub timestamp: Timestamp,
}

impl Report {
    /// `lost_ranges` are ascending, and start at most `u16::MAX` below `self.next`.
    pub fn write_to(self, output: &mut Vec<u8>, lost_ranges: impl Iterator<Item = Range<u32>>) {
        [self.floor, self.next, self.request_nonce].into_iter().for_each(|value| output.put_u32_le(value));
        output.put_u16_le(self.max_size);
        output.extend([self.recovered_count, self.min_delay.is_some().into()]);
        output.put_u32_le(self.min_delay.unwrap_or_default().0);
        output.put_u32_le(self.timestamp.0);
        for range in lost_ranges {
            output.put_u16_le((self.next - range.start) as u16);
            output.put_u16_le(range.len() as u16);
        }
    }

    fn parse(input: &mut &[u8]) -> Option<Self> {
        Some(Self {
            floor: input.try_get_u32_le().ok()?,
            next: input.try_get_u32_le().ok()?,
            request_nonce: input.try_get_u32_le().ok()?,
            max_size: input.try_get_u16_le().ok()?,
            recovered_count: input.try_get_u8().ok()?,
            min_delay: (input.try_get_u8().ok()? != 0).then_some(Timestamp(input.try_get_u32_le().ok()?)),
            timestamp: Timestamp(input.try_get_u32_le().ok()?),
        })
    }
}

/// Iterates over the ranges of sequence numbers that a report declares lost.
#[derive(Debug)]
pub struct LostRanges<'a> {
    input: &'a [u8],
    next_sequence: u32,
}

impl Iterator for LostRanges<'_> {
    type Item = Range<u32>;

    fn next(&mut self) -> Option<Range<u32>> {
        let start = self.next_sequence.checked_sub(self.input.try_get_u16_le().ok()?.into())?;
        Some(start..start.checked_add(self.input.try_get_u16_le().ok()?.into())?)
    }
}

/// The purpose of a timing request. See `uplink`.
#[derive(Clone, Copy, Debug)]
pub enum TimingMark {
    Round,
    TrainStart,
    TrainEnd,
}

#[derive(Clone, Copy, Debug)]
pub struct TimingRequest {
    pub mark: TimingMark,
    pub send_time: Timestamp,
}

impl TimingRequest {
    pub fn write_to(self, output: &mut Vec<u8>) {
        output.put_u8(self.mark as u8);
        output.put_u32_le(self.send_time.0);
    }

    fn parse(input: &mut &[u8]) -> Option<Self> {
        let marks = [TimingMark::Round, TimingMark::TrainStart, TimingMark::TrainEnd];
        let mark = *marks.get(usize::from(input.try_get_u8().ok()?))?;
        Some(Self { mark, send_time: Timestamp(input.try_get_u32_le().ok()?) })
    }
}

#[derive(Clone, Copy, Debug)]
pub struct TimingResponse {
    pub request: TimingRequest,
    /// When the request reached the responder, on its clock.
    pub arrival_time: Timestamp,
}

impl TimingResponse {
    pub fn write_to(self, output: &mut Vec<u8>) {
        self.request.write_to(output);
        output.put_u32_le(self.arrival_time.0);
    }

    fn parse(input: &mut &[u8]) -> Option<Self> {
        Some(Self { request: TimingRequest::parse(input)?, arrival_time: Timestamp(input.try_get_u32_le().ok()?) })
    }
}

#[derive(Debug)]
pub enum Plaintext<'a> {
    Unsequenced(&'a [u8]),
    Sequenced(Prefix, &'a [u8]),
    Parity(Prefix, &'a [u8]),
    Probe(Prefix),
    Report(Report, LostRanges<'a>),
    TimingRequest(TimingRequest),
    TimingResponse(TimingResponse),
}

impl<'a> Plaintext<'a> {
    /// Also returns the flags of the first byte.
    pub fn parse(mut input: &'a [u8]) -> Option<(Self, u8)> {
        let first_byte = input.try_get_u8().ok()?;
        let flags = first_byte & (REPORT_REQUEST_FLAG | EPOCH_MASK);
        let plaintext = match first_byte ^ flags {
            UNSEQUENCED => Self::Unsequenced(input),
            SEQUENCED => Self::Sequenced(Prefix::parse(&mut input)?, input),
            PARITY => Self::Parity(Prefix::parse(&mut input)?, input),
            PROBE => Self::Probe(Prefix::parse(&mut input)?),
            REPORT => {
                let report = Report::parse(&mut input)?;
                Self::Report(report, LostRanges { input, next_sequence: report.next })
            }
            TIMING_REQUEST => Self::TimingRequest(TimingRequest::parse(&mut input)?),
            TIMING_RESPONSE => Self::TimingResponse(TimingResponse::parse(&mut input)?),
            _ => return None,
        };
        Some((plaintext, flags))
    }
}

/// A range of a packet. `offset + bytes.len() <= packet_size <= MAX_PACKET_SIZE`.
#[derive(Debug)]
pub struct Frame<'a> {
    pub class: Class,
    /// Sequenced and unsequenced datagrams number their packets separately.
    pub packet_id: u32,
    pub packet_size: usize,
    pub offset: usize,
    pub bytes: &'a [u8],
}

impl Frame<'_> {
    pub fn write_to(&self, output: &mut Vec<u8>) {
        output.put_u8(FRAGMENT_FRAME + self.class as u8);
        output.put_u16_le(self.bytes.len() as u16);
        let id_and_size = u64::from(self.packet_id) << SIZE_BITS | self.packet_size as u64;
        output.put_u64_le(id_and_size << SIZE_BITS | self.offset as u64);
        output.extend_from_slice(self.bytes);
    }
}

pub fn write_whole_frame(output: &mut Vec<u8>, class: Class, packet: &[u8]) {
    output.put_u8(WHOLE_FRAME + class as u8);
    output.put_u16_le(packet.len() as u16);
    output.extend_from_slice(packet);
}

/// Iterates over frames up to the end of `input`, padding or the first malformed frame. Skips those of an unknown class.
pub fn parse_frames(mut input: &[u8]) -> impl Iterator<Item = Frame<'_>> {
    std::iter::from_fn(move || {
        let first_byte = input.try_get_u8().ok()?;
        let size = usize::from(input.try_get_u16_le().ok()?);
        let (packet_id, packet_size, offset) = match first_byte & !7 {
            WHOLE_FRAME => (0, size, 0),
            FRAGMENT_FRAME => {
                let fields = input.try_get_u64_le().ok()?;
                let get_size = |shift| (fields >> shift) as usize % (1 << SIZE_BITS);
                ((fields >> (2 * SIZE_BITS)) as u32, get_size(SIZE_BITS), get_size(0))
            }
            _ => return None,
        };
        let bytes = input.split_off(..size)?;
        let frame = CLASSES.get(usize::from(first_byte & 7)).map(|&class| Frame {
            class,
            packet_id,
            packet_size,
            offset,
            bytes,
        });
        (offset + size <= packet_size && packet_size <= MAX_PACKET_SIZE).then_some(frame)
    })
    .flatten()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frame_of_an_unknown_class_does_not_hide_the_next_frame() {
        let mut input = vec![WHOLE_FRAME + 7, 2, 0, 1, 1, FRAGMENT_FRAME + 7, 1, 0, 0, 0, 2, 0, 0, 0, 0, 0, 1];
        write_whole_frame(&mut input, Class::Control, b"known");
        let frames = Vec::from_iter(parse_frames(&input).map(|frame| (frame.class, frame.bytes)));
        assert_eq!(frames, [(Class::Control, &b"known"[..])]);
    }
}
