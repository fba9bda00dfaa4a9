//! Datagram formats. Integers are little-endian.
//!
//! ```text
//! datagram   = type:u8 sender:u16 (handshake | data)      type = version << 4 | kind
//! handshake  = timestamp:u64 noise_message:[u8; 48] mac:[u8; 16]
//! data       = session_tag:u8 nonce:u32 AES-GCM(plaintext), with the preceding 8 bytes as associated data
//! plaintext  = 0 frame*                                   unsequenced
//!            | 1 sequence:u32 rtt:u8 group:u8 frame*      sequenced; group is 0, or 1 + index in the parity group
//!            | 2 first:u32 rtt:u8 count:u8 xor            parity of the frames of `count` sequenced datagrams
//!            | 3 next:u32 rtt:u8 0                        probe
//!            | 4 floor:u32 next:u32 nonce:u32 (start:u32 end:u32)*   report
//! frame      = (8 + class):u8 size:u16 bytes              whole packet
//!            | (16 + class):u8 size:u16 (packet_id:30 packet_size:17 offset:17):u64 bytes
//!            | 0 padding
//! ```
//!
//! Bit 7 of a plaintext's first byte requests a report.

use std::{ops::Range, time::Duration};

use bytes::{Buf, BufMut, Bytes};
use nuhaven_proto::types::{Class, MAX_PACKET_SIZE, MemberId};

pub const VERSION: u8 = 1;
pub const INITIATION: u8 = VERSION << 4;
pub const RESPONSE: u8 = VERSION << 4 | 1;
pub const DATA: u8 = VERSION << 4 | 2;

/// Size of a datagram's type and sender.
pub const HEADER_SIZE: usize = 3;
/// Size of a sequenced plaintext without its frames.
pub const SEQUENCED_PREFIX_SIZE: usize = 7;
pub const WHOLE_HEADER_SIZE: usize = 3;
pub const FRAGMENT_HEADER_SIZE: usize = 11;
pub const CLASSES: [Class; 5] = [Class::Vote, Class::Control, Class::Inject, Class::Push, Class::Pull];

pub const UNSEQUENCED: u8 = 0;
pub const SEQUENCED: u8 = 1;
pub const PARITY: u8 = 2;
pub const PROBE: u8 = 3;
pub const REPORT: u8 = 4;
pub const REPORT_REQUEST_FLAG: u8 = 0x80;

const WHOLE_FRAME: u8 = 8;
const FRAGMENT_FRAME: u8 = 16;
const SIZE_BITS: u32 = 17;
const ROUND_TRIP_UNIT: Duration = Duration::from_millis(4);
const _: () = assert!(MAX_PACKET_SIZE < 1 << SIZE_BITS);

pub fn write_header(output: &mut Vec<u8>, datagram_type: u8, sender: MemberId) {
    output.put_u8(datagram_type);
    output.put_u16_le(sender.0);
}

/// Returns the datagram's claimed sender.
pub fn parse_sender(datagram: &[u8]) -> Option<MemberId> {
    datagram.get(1..)?.try_get_u16_le().ok().map(MemberId)
}

/// The start of a sequenced, parity or probe plaintext.
#[derive(Clone, Copy, Debug)]
pub struct Prefix {
    pub sequence: u32,
    /// The sender's estimate, from which the receiver derives its repair timeouts.
    pub round_trip_time: Duration,
    pub group: u8,
}

impl Prefix {
    pub fn write_to(self, output: &mut Vec<u8>, first_byte: u8) {
        output.put_u8(first_byte);
        output.put_u32_le(self.sequence);
        output.put_u8((self.round_trip_time.as_millis() / ROUND_TRIP_UNIT.as_millis()).min(255) as u8);
        output.put_u8(self.group);
    }

    fn parse(input: &mut &[u8]) -> Option<Self> {
        // A session is closed long before this limit, which keeps sequence arithmetic free of overflow.
        let sequence = input.try_get_u32_le().ok().filter(|sequence| *sequence < 1 << 31)?;
        let round_trip_time = ROUND_TRIP_UNIT * u32::from(input.try_get_u8().ok()?);
        Some(Self { sequence, round_trip_time, group: input.try_get_u8().ok()? })
    }
}

/// A receiver's state.
#[derive(Clone, Copy, Debug)]
pub struct Report {
    /// No sequence number below this one is needed again.
    pub floor: u32,
    /// One more than the highest sequence number that is known to have been sent.
    pub next: u32,
    /// Nonce of the last datagram that requested a report.
    pub request_nonce: u32,
}

impl Report {
    pub fn write_to(self, output: &mut Vec<u8>, missing: impl Iterator<Item = Range<u32>>) {
        output.put_u8(REPORT);
        let bounds = missing.flat_map(|range| [range.start, range.end]);
        [self.floor, self.next, self.request_nonce]
            .into_iter()
            .chain(bounds)
            .for_each(|value| output.put_u32_le(value));
    }
}

/// Iterates over the ranges of sequence numbers that a report asks for.
#[derive(Debug)]
pub struct MissingRanges<'a>(&'a [u8]);

impl Iterator for MissingRanges<'_> {
    type Item = Range<u32>;

    fn next(&mut self) -> Option<Range<u32>> {
        Some(self.0.try_get_u32_le().ok()?..self.0.try_get_u32_le().ok()?)
    }
}

#[derive(Debug)]
pub enum Plaintext<'a> {
    Unsequenced(&'a [u8]),
    Sequenced(Prefix, &'a [u8]),
    Parity(Prefix, &'a [u8]),
    Probe(Prefix),
    Report(Report, MissingRanges<'a>),
}

impl<'a> Plaintext<'a> {
    /// Also returns whether the plaintext requests a report.
    pub fn parse(mut input: &'a [u8]) -> Option<(Self, bool)> {
        let first_byte = input.try_get_u8().ok()?;
        let plaintext = match first_byte & !REPORT_REQUEST_FLAG {
            UNSEQUENCED => Self::Unsequenced(input),
            SEQUENCED => Self::Sequenced(Prefix::parse(&mut input)?, input),
            PARITY => Self::Parity(Prefix::parse(&mut input)?, input),
            PROBE => Self::Probe(Prefix::parse(&mut input)?),
            REPORT => {
                let [floor, next, request_nonce] = [(); 3].map(|()| input.try_get_u32_le().ok());
                Self::Report(Report { floor: floor?, next: next?, request_nonce: request_nonce? }, MissingRanges(input))
            }
            _ => return None,
        };
        Some((plaintext, first_byte & REPORT_REQUEST_FLAG != 0))
    }
}

/// A range of a packet to send.
#[derive(Debug)]
pub struct OutgoingFrame {
    pub class: Class,
    pub packet_id: u32,
    pub packet: Bytes,
    pub range: Range<usize>,
}

impl OutgoingFrame {
    pub fn encoded_size(&self) -> usize {
        self.range.len() + if self.is_whole() { WHOLE_HEADER_SIZE } else { FRAGMENT_HEADER_SIZE }
    }

    pub fn write_to(&self, output: &mut Vec<u8>) {
        output.put_u8(self.class as u8 + if self.is_whole() { WHOLE_FRAME } else { FRAGMENT_FRAME });
        output.put_u16_le(self.range.len() as u16);
        if !self.is_whole() {
            let id_and_size = u64::from(self.packet_id) << SIZE_BITS | self.packet.len() as u64;
            output.put_u64_le(id_and_size << SIZE_BITS | self.range.start as u64);
        }
        output.extend_from_slice(&self.packet[self.range.clone()]);
    }

    fn is_whole(&self) -> bool {
        self.range.len() == self.packet.len()
    }
}

/// A received range of a packet. `offset + bytes.len() <= packet_size <= MAX_PACKET_SIZE`.
#[derive(Debug)]
pub struct Frame<'a> {
    pub class: Class,
    pub packet_id: u32,
    pub packet_size: usize,
    pub offset: usize,
    pub bytes: &'a [u8],
}

/// Iterates over frames up to the end of `input`, padding or the first malformed frame.
pub fn parse_frames(mut input: &[u8]) -> impl Iterator<Item = Frame<'_>> {
    std::iter::from_fn(move || {
        let first_byte = input.try_get_u8().ok()?;
        let class = *CLASSES.get(usize::from(first_byte & 7))?;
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
        (offset + size <= packet_size && packet_size <= MAX_PACKET_SIZE).then_some(Frame {
            class,
            packet_id,
            packet_size,
            offset,
            bytes,
        })
    })
}
