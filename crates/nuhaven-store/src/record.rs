//! The contents of blocks. Metadata is encoded with `postcard`, so the order of fields and variants is the format.
//!
//! The metadata of a segment's block is a sequence of [`LogRecord`]s. [`crate::legacy`] decodes formats 1 to 5.
//!
//! The data of a block is a sequence of stored messages: CRC-32 of the signed header, CRC-32 of the payload, and the
//! encoded message. The checksums are next to the message, and not in the metadata, because a repair may bring another
//! valid signature for the same id.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use nuhaven_proto::message::{Header, MAX_PAYLOAD_SIZE, Message};
use nuhaven_proto::recorded::UpdateFields;
use nuhaven_proto::storage::{EntryKey, Origin, SavedKey};
use nuhaven_proto::types::{MemberId, MessageId, MessageRef, Seq, Slot, Votes};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::block::FORMAT_VERSION;
use crate::entry::{StoredDelivery, StoredEntry};
use crate::index::terms::HeaderTerms;
use crate::key_file::KeyFile;
use crate::key_horizon::WallClock;
use crate::legacy::{self, OutboxRecord};
use crate::version_map::StoredVersion;

/// The checksums and the encoding of a message.
pub type StoredMessage = [Bytes; 2];

pub const CHECKSUMS_SIZE: usize = 8;
/// Formats 1 to 5 store the origin of an open version in three bits of its votes that name no vote.
pub const ORIGIN_BITS: Votes = Votes(0b111 << 5);

pub fn get_origin_bit(origin: Origin) -> Votes {
    Votes(match origin {
        Origin::Retired => 1 << 5,
        Origin::Peer => 1 << 6,
        Origin::Client => 1 << 7,
    })
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LogRecord {
    Message(#[serde(with = "packed_reference")] MessageRef, Location),
    Discard(#[serde(with = "packed_reference")] MessageRef),
    Votes(#[serde(with = "packed_reference")] MessageRef, Votes),
    /// A gap, with the original in its last carrier if that is known, or a delivery of log format 1 with its `prev`.
    Entry(StoredEntry, Option<Slot>),
    Permanent(PermanentRecord),
    /// The cursor tag of the entries that follow.
    Epoch(u64),
    /// Prunes the entries of the oldest retained segment, with their last closed and their last visible slots, and the
    /// number of entries after the last visible one.
    Prune(Vec<Slot>, Vec<Slot>, u64),
    /// A new message, and the votes for it in the same sync.
    Version(StoredVersion),
    /// With the slot of `prev` for the first delivery of an incarnation.
    Delivery(StoredDelivery, Option<Slot>, UpdateFields, HeaderTerms),
    /// The encoded [`CompactVote`]s of one sync.
    CompactVotes(Bytes),
    /// A reading of the log's clock.
    Clock(u64, WallClock),
    /// Releases the file of the pruned segment at this log offset.
    Delete(u64),
    SavedKey(SavedKey),
    /// Removes key files, and adds the result of their merge.
    KeyFiles(Vec<KeyFile>, Option<KeyFile>),
    /// The keys that were saved before this reading of the log's clock may be missing.
    KeyHorizon(u64),
    EchoFloor(Slot),
    Value(EntryKey, Option<Bytes>),
    /// Replaces or removes both copies of a blob.
    Blob(EntryKey, Option<Location>),
    LegacyOutbox(OutboxRecord),
}

/// Votes for a version that is already open: sender, `seq`, the first two bytes of the id, and the votes.
#[derive(Clone, Copy)]
pub struct CompactVote {
    /// The votes are for the slot's first version that is not below this. The flusher checks that it is the right one.
    pub min_reference: MessageRef,
    pub votes: Votes,
}

impl CompactVote {
    const ID_PREFIX_SIZE: usize = 2;
    pub const SIZE: usize = 11 + Self::ID_PREFIX_SIZE;

    pub fn new(mut min_reference: MessageRef, votes: Votes) -> Self {
        min_reference.id.0[Self::ID_PREFIX_SIZE..].fill(0);
        Self { min_reference, votes }
    }

    pub fn encode(&self) -> [u8; Self::SIZE] {
        let (mut bytes, MessageRef { slot, id }) = ([0; Self::SIZE], self.min_reference);
        let mut fields = &mut bytes[..];
        fields.put_u16_le(slot.sender.0);
        fields.put_u64_le(slot.seq.0);
        fields.put_slice(&id.0[..Self::ID_PREFIX_SIZE]);
        fields.put_u8(self.votes.0);
        bytes
    }

    pub fn decode(bytes: &[u8; Self::SIZE]) -> Self {
        let (mut fields, mut id) = (&bytes[..], MessageId::default());
        let slot = Slot { sender: MemberId(fields.get_u16_le()), seq: Seq(fields.get_u64_le()) };
        fields.copy_to_slice(&mut id.0[..Self::ID_PREFIX_SIZE]);
        Self { min_reference: MessageRef { slot, id }, votes: Votes(fields.get_u8()) }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PermanentRecord {
    /// Two signed headers.
    Evidence(Bytes, Bytes),
    Roster(Bytes),
}

impl PermanentRecord {
    pub fn size(&self) -> u64 {
        match self {
            Self::Evidence(first, second) => (first.len() + second.len()) as u64,
            Self::Roster(bytes) => bytes.len() as u64,
        }
    }
}

/// The address of a stored message. It has no padding, because every open message has one in memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[repr(C, packed(2))]
pub struct Location {
    /// Log offset. Its width is fixed, so that the size of a block's metadata does not depend on it.
    #[serde(with = "postcard::fixint::le")]
    pub offset: u64,
    header_size: u16,
    payload_size: u32,
}

impl Location {
    pub fn new(offset: u64, header: &Header) -> Self {
        Self { offset, header_size: header.bytes().len() as u16, payload_size: header.payload_size() as u32 }
    }

    pub fn for_blob(value: &[u8]) -> Self {
        assert!(value.len() <= MAX_PAYLOAD_SIZE, "blob size {} exceeds {MAX_PAYLOAD_SIZE}", value.len());
        Self { offset: 0, header_size: 0, payload_size: value.len() as u32 }
    }

    /// Size of the checksums and the header, and of the payload if `with_payload` is set.
    pub fn get_size(&self, with_payload: bool) -> u64 {
        let payload_size = if with_payload { MAX_PAYLOAD_SIZE.min(self.payload_size as usize) } else { 0 };
        (CHECKSUMS_SIZE + usize::from(self.header_size) + payload_size) as u64
    }

    /// File ranges of the checksums and of the message, in the segment that starts at `segment_offset`.
    pub fn get_ranges(&self, segment_offset: u64, with_payload: bool) -> [Range<u64>; 2] {
        let start = self.offset - segment_offset;
        let message_start = start + CHECKSUMS_SIZE as u64;
        [start..message_start, message_start..start + self.get_size(with_payload)]
    }

    /// Checks the contents of [`Self::get_ranges`].
    pub fn is_intact(&self, checksums: &[u8], bytes: &[u8], with_payload: bool) -> bool {
        let size = if with_payload { CHECKSUMS_SIZE } else { CHECKSUMS_SIZE / 2 };
        compute_part_checksums(bytes, self.header_size.into())[..size] == checksums[..size]
    }
}

/// The second copy of a blob, or of a pending message of log formats 1 to 5, is stored as a version of its slot with the inverted id. It is therefore
/// relocated and closed like the first.
pub fn to_mirror_reference(reference: MessageRef) -> MessageRef {
    MessageRef { id: MessageId(reference.id.0.map(|byte| !byte)), ..reference }
}

pub fn compute_checksums(message: &Message) -> [u8; CHECKSUMS_SIZE] {
    compute_part_checksums(message.bytes(), message.header().bytes().len())
}

pub fn compute_part_checksums(bytes: &[u8], header_size: usize) -> [u8; CHECKSUMS_SIZE] {
    let (header, payload) = bytes.split_at(header_size);
    (u64::from(crc32fast::hash(header)) | u64::from(crc32fast::hash(payload)) << 32).to_le_bytes()
}

pub fn encode_metadata(value: &impl Serialize) -> Bytes {
    postcard::to_allocvec(value).expect("every length is known").into()
}

pub fn encode_records<'a>(records: impl Iterator<Item = &'a LogRecord>) -> Bytes {
    const USUAL_RECORD_SIZE: usize = 128;
    let mut buffer = Vec::with_capacity(records.size_hint().0 * USUAL_RECORD_SIZE);
    for record in records {
        postcard::to_io(record, &mut buffer).expect("writing to a Vec cannot fail");
    }
    buffer.into()
}

pub fn decode_records(format_version: u8, bytes: &[u8]) -> Option<Vec<LogRecord>> {
    if format_version < FORMAT_VERSION { legacy::decode_records(format_version, bytes) } else { decode_sequence(bytes) }
}

pub fn decode_sequence<T: DeserializeOwned>(mut bytes: &[u8]) -> Option<Vec<T>> {
    let mut records = Vec::new();
    while !bytes.is_empty() {
        let record;
        (record, bytes) = postcard::take_from_bytes(bytes).ok()?;
        records.push(record);
    }
    Some(records)
}

/// Encodes a [`MessageRef`] as one byte string. The derived encoding handles each byte of the id separately.
pub mod packed_reference {
    use bytes::{Buf, BufMut};
    use nuhaven_proto::types::{MemberId, MessageId, MessageRef, Seq, Slot};
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub const SIZE: usize = 42;

    pub fn serialize<S: Serializer>(reference: &MessageRef, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = [0; SIZE];
        let mut fields = &mut bytes[..];
        fields.put_slice(&reference.id.0);
        fields.put_u16_le(reference.slot.sender.0);
        fields.put_u64_le(reference.slot.seq.0);
        serializer.serialize_bytes(&bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<MessageRef, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        let parts = bytes.split_first_chunk().filter(|_| bytes.len() == SIZE);
        let (id, mut fields) = parts.ok_or_else(|| Error::invalid_length(bytes.len(), &"42 bytes"))?;
        let slot = Slot { sender: MemberId(fields.get_u16_le()), seq: Seq(fields.get_u64_le()) };
        Ok(MessageRef { slot, id: MessageId(*id) })
    }
}
