//! The contents of blocks. Metadata is encoded with `postcard`, so the order of fields and variants is the format.
//!
//! The data of a block is a sequence of stored messages: CRC-32 of the signed header, CRC-32 of the payload, and the
//! encoded message. The checksums are next to the message, and not in the metadata, because a repair may bring another
//! valid signature for the same id.

use std::ops::Range;

use bytes::Bytes;
use nuhaven_proto::message::{Header, MAX_PAYLOAD_SIZE, Message};
use nuhaven_proto::storage::{DeliveryNotes, Gap};
use nuhaven_proto::types::{KeyHash, MessageId, MessageRef, Seq, Slot, Votes};
use serde::{Deserialize, Serialize};

pub const CHECKSUMS_SIZE: usize = 8;
/// The origin of an open version is stored in two bits of its votes that name no vote, and that release 0.1.0 ignores.
pub const PEER_ORIGIN_BIT: Votes = Votes(1 << 6);
pub const CLIENT_ORIGIN_BIT: Votes = Votes(1 << 7);
pub const ORIGIN_BITS: Votes = Votes(PEER_ORIGIN_BIT.0 | CLIENT_ORIGIN_BIT.0);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LogRecord {
    Message(#[serde(with = "packed_reference")] MessageRef, Location),
    Discard(#[serde(with = "packed_reference")] MessageRef),
    Votes(#[serde(with = "packed_reference")] MessageRef, Votes),
    /// With the slot of `prev` for the first delivery of an incarnation.
    Entry(StoredEntry, Option<Slot>),
    Permanent(PermanentRecord),
    Incarnation(Seq),
    /// The cursor tag of the entries that follow.
    Epoch(u64),
    /// Prunes the entries of the oldest retained segment, which end at these slots.
    Prune(Vec<Slot>),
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

/// An entry of the delivery log. Its position is the number of entries before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StoredEntry {
    Delivery(StoredDelivery),
    Gap(Gap),
}

impl StoredEntry {
    pub fn last_slot(&self) -> Slot {
        match self {
            Self::Delivery(delivery) => delivery.reference.slot,
            Self::Gap(gap) => gap.last,
        }
    }

    pub fn as_delivery(&self) -> Option<&StoredDelivery> {
        match self {
            Self::Delivery(delivery) => Some(delivery),
            Self::Gap(_) => None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredDelivery {
    #[serde(with = "packed_reference")]
    pub reference: MessageRef,
    pub key_hash: KeyHash,
    pub location: Location,
    pub notes: DeliveryNotes,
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

/// The second copy of an open message is stored as a version of its slot with the inverted id. It is therefore
/// relocated and closed like the first.
pub fn to_mirror_reference(reference: MessageRef) -> MessageRef {
    MessageRef { id: MessageId(reference.id.0.map(|byte| !byte)), ..reference }
}

pub fn compute_checksums(message: &Message) -> [u8; CHECKSUMS_SIZE] {
    compute_part_checksums(message.bytes(), message.header().bytes().len())
}

fn compute_part_checksums(bytes: &[u8], header_size: usize) -> [u8; CHECKSUMS_SIZE] {
    let (header, payload) = bytes.split_at(header_size);
    (u64::from(crc32fast::hash(header)) | u64::from(crc32fast::hash(payload)) << 32).to_le_bytes()
}

pub fn get_encoded_size(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).expect("every length is known")
}

pub fn encode_metadata(value: &impl Serialize) -> Bytes {
    let mut buffer = vec![0; get_encoded_size(value)];
    postcard::to_slice(value, &mut buffer).expect("the buffer has the encoded size");
    buffer.into()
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
