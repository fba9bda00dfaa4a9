//! Signed, hash-linked messages.
//!
//! Encoding, format version 1, integers in little-endian order:
//!
//! | Offset | Size | Field |
//! |---|---|---|
//! | 0 | 64 | Ed25519 signature of the id |
//! | 64 | 1 | format version; the canonical header starts here |
//! | 65 | 16 | federation id |
//! | 81 | 2 + 8 | sender, seq |
//! | 91 | 8 | timestamp in Unix microseconds |
//! | 99 | 16 | idempotency key hash |
//! | 115 | 4 + 32 | payload size, BLAKE3 payload hash |
//! | 151 | 1 + 1 + 1 | prev count (0 or 1), link count, content type size |
//! | 154 | 42 each | prev, then links: sender, seq, id |
//! | | | content type; the canonical header ends here |
//! | | | payload |

use std::ops::Range;

use bytes::{BufMut, Bytes};
use smallvec::SmallVec;

use crate::keys::NodeKey;
use crate::types::{FederationId, KeyHash, MemberId, MessageId, MessageRef, Seq, Slot};

pub const MAX_PAYLOAD_SIZE: usize = 65_536;
pub const MAX_LINK_COUNT: usize = 64;
pub const MAX_CONTENT_TYPE_SIZE: usize = 255;
/// Upper bound of an encoded message.
pub const MAX_MESSAGE_SIZE: usize =
    FIXED_SIZE + (MAX_LINK_COUNT + 1) * REFERENCE_SIZE + MAX_CONTENT_TYPE_SIZE + MAX_PAYLOAD_SIZE;

/// Signing a message again keeps its timestamp, apart from the few milliseconds at most that select its route. Two uses
/// of an idempotency key are an age limit apart, which is at least 3.6 s.
pub const MAX_COPY_OFFSET_MICROS: u64 = 1_000_000;

const FORMAT_VERSION: u8 = 1;
const SIGNATURE_SIZE: usize = 64;
const FEDERATION_OFFSET: usize = 65;
const SLOT_OFFSET: usize = 81;
const TIMESTAMP_OFFSET: usize = 91;
const KEY_HASH_OFFSET: usize = 99;
const PAYLOAD_SIZE_OFFSET: usize = 115;
const PAYLOAD_HASH_OFFSET: usize = 119;
const COUNTS_OFFSET: usize = 151;
const FIXED_SIZE: usize = 154;
const REFERENCE_SIZE: usize = 42;
/// A detached header up to this size shares one allocation with its reference count.
const INLINE_HEADER_SIZE: usize = 352;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MessageError {
    #[error("encoded size {actual} differs from expected size {expected}")]
    Size { actual: usize, expected: usize },
    #[error("message format version {0} is not the supported version {FORMAT_VERSION}")]
    Version(u8),
    #[error("payload_size {0} exceeds max_payload_size {MAX_PAYLOAD_SIZE}")]
    PayloadSize(usize),
    #[error("link_count {0} exceeds max_link_count {MAX_LINK_COUNT}")]
    LinkCount(usize),
    #[error("content type of {0} bytes must be at most {MAX_CONTENT_TYPE_SIZE} printable ASCII characters")]
    ContentType(usize),
    #[error("prev is not a valid predecessor of slot {0:?}")]
    Prev(Slot),
}

/// The part of a message that its publisher chooses.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Content {
    pub links: Vec<MessageRef>,
    pub content_type: String,
    pub key_hash: KeyHash,
    pub payload: Bytes,
    /// See [`Self::record_request`]. It is not signed.
    pub request_digest: Option<UpdateDigest>,
}

impl Content {
    /// Keeps the digest with the link ids that the client gave. It must precede any change of `links`.
    pub fn record_request(&mut self) {
        if self.request_digest.is_none() && !self.links.is_empty() {
            self.request_digest = Some(self.compute_update_digest(self.links.iter().map(|link| link.id)));
        }
    }

    pub fn check_limits(&self) -> Result<(), MessageError> {
        check_limits(self.payload.len(), self.links.len(), self.content_type.as_bytes())
    }

    /// Equals [`Header::compute_update_digest`] of a message with this content.
    pub fn compute_update_digest(&self, link_ids: impl IntoIterator<Item = MessageId>) -> UpdateDigest {
        compute_update_digest(self.key_hash, blake3::hash(&self.payload).into(), &self.content_type, link_ids)
    }

    /// Equals [`Header::compute_unlinked_digest`] of a message with this content.
    pub fn compute_unlinked_digest(&self) -> UpdateDigest {
        self.compute_update_digest(self.links.iter().map(|_| MessageId::default()))
    }
}

/// A message before it is signed.
#[derive(Clone, Debug, Default)]
pub struct Draft {
    pub federation: FederationId,
    pub slot: Slot,
    pub prev: Option<MessageRef>,
    pub timestamp_micros: u64,
    pub content: Content,
}

impl Draft {
    pub fn sign(&self, key: &NodeKey) -> Result<Message, MessageError> {
        let Content { links, content_type, key_hash, payload, .. } = &self.content;
        self.content.check_limits()?;
        let reference_count = usize::from(self.prev.is_some()) + links.len();
        let header_size = FIXED_SIZE + reference_count * REFERENCE_SIZE + content_type.len();
        let mut buffer = Vec::with_capacity(header_size + payload.len());
        buffer.put_bytes(0, SIGNATURE_SIZE);
        buffer.put_u8(FORMAT_VERSION);
        buffer.put_slice(&self.federation.0);
        write_slot(&mut buffer, self.slot);
        buffer.put_u64_le(self.timestamp_micros);
        buffer.put_slice(&key_hash.0);
        buffer.put_u32_le(payload.len() as u32);
        buffer.put_slice(blake3::hash(payload).as_bytes());
        buffer.put_slice(&[u8::from(self.prev.is_some()), links.len() as u8, content_type.len() as u8]);
        self.prev.iter().chain(links).for_each(|&reference| write_reference(&mut buffer, reference));
        buffer.put_slice(content_type.as_bytes());
        let signature = key.sign(&compute_id(&buffer).0);
        buffer[..SIGNATURE_SIZE].copy_from_slice(&signature);
        buffer.put_slice(payload);
        Message::decode(buffer.into())
    }
}

/// See [`Header::compute_update_digest`].
pub type UpdateDigest = [u8; 32];

/// A well-formed header with its signature. Decoding does not verify the signature; see [`crate::verify`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    bytes: Bytes,
    id: MessageId,
}

impl Header {
    /// Decodes the header at the start of `bytes` and ignores what follows it.
    pub fn decode(mut bytes: Bytes) -> Result<Self, MessageError> {
        let actual = bytes.len();
        let Some(&[prev_count, link_count, content_type_size]) = bytes.get(COUNTS_OFFSET..FIXED_SIZE) else {
            return Err(MessageError::Size { actual, expected: FIXED_SIZE });
        };
        if bytes[SIGNATURE_SIZE] != FORMAT_VERSION {
            return Err(MessageError::Version(bytes[SIGNATURE_SIZE]));
        }
        let content_type_offset = FIXED_SIZE + (usize::from(prev_count) + usize::from(link_count)) * REFERENCE_SIZE;
        let expected = content_type_offset + usize::from(content_type_size);
        if actual < expected {
            return Err(MessageError::Size { actual, expected });
        }
        bytes.truncate(expected);
        let header = Self { id: compute_id(&bytes), bytes };
        check_limits(header.payload_size(), link_count.into(), &header.bytes[content_type_offset..])?;
        let slot = header.slot();
        let is_prev_valid = match (header.prev(), slot.index()) {
            (None, index) => index == 0,
            (Some(prev), 0) => prev.slot.sender == slot.sender && prev.slot.seq < slot.seq,
            (Some(prev), index) => prev.slot == slot.with_index(index - 1),
        };
        if prev_count > 1 || !is_prev_valid {
            return Err(MessageError::Prev(slot));
        }
        Ok(header)
    }

    /// A copy that does not keep the payload's allocation alive.
    pub fn to_detached(&self) -> Self {
        Self { bytes: Bytes::from_owner(SmallVec::<[u8; INLINE_HEADER_SIZE]>::from_slice(&self.bytes)), id: self.id }
    }

    /// The signature and the canonical header.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn id(&self) -> MessageId {
        self.id
    }

    pub fn signature(&self) -> [u8; 64] {
        self.read_array(0)
    }

    pub fn federation(&self) -> FederationId {
        FederationId(self.read_array(FEDERATION_OFFSET))
    }

    #[inline]
    pub fn slot(&self) -> Slot {
        decode_slot(self.read_array(SLOT_OFFSET))
    }

    pub fn reference(&self) -> MessageRef {
        MessageRef { slot: self.slot(), id: self.id }
    }

    pub fn timestamp_micros(&self) -> u64 {
        u64::from_le_bytes(self.read_array(TIMESTAMP_OFFSET))
    }

    pub fn key_hash(&self) -> KeyHash {
        KeyHash(self.read_array(KEY_HASH_OFFSET))
    }

    pub fn payload_size(&self) -> usize {
        u32::from_le_bytes(self.read_array(PAYLOAD_SIZE_OFFSET)) as usize
    }

    /// Size of the encoded message: signature, header and payload.
    pub fn message_size(&self) -> usize {
        self.bytes.len() + self.payload_size()
    }

    pub fn payload_hash(&self) -> [u8; 32] {
        self.read_array(PAYLOAD_HASH_OFFSET)
    }

    pub fn prev(&self) -> Option<MessageRef> {
        (self.bytes[COUNTS_OFFSET] > 0).then(|| self.read_reference(0))
    }

    pub fn links(&self) -> impl ExactSizeIterator<Item = MessageRef> + '_ {
        let first = usize::from(self.bytes[COUNTS_OFFSET]);
        (first..first + usize::from(self.bytes[COUNTS_OFFSET + 1])).map(|index| self.read_reference(index))
    }

    /// Printable ASCII, possibly empty.
    pub fn content_type(&self) -> &str {
        let offset = self.bytes.len() - usize::from(self.bytes[COUNTS_OFFSET + 2]);
        str::from_utf8(&self.bytes[offset..]).expect("decode accepts only ASCII content types")
    }

    /// The copies of an update have equal digests, and so has a later update that repeats its expired key and content.
    /// `link_ids` has the id of the first copy of each link, because copies of a reply may cite different copies of an update.
    pub fn compute_update_digest(&self, link_ids: impl IntoIterator<Item = MessageId>) -> UpdateDigest {
        compute_update_digest(self.key_hash(), self.payload_hash(), self.content_type(), link_ids)
    }

    /// Returns the update digest with default link ids, which is equal for all copies of a reply whatever they cite.
    pub fn compute_unlinked_digest(&self) -> UpdateDigest {
        self.compute_update_digest(self.links().map(|_| MessageId::default()))
    }

    /// Hashes `id`, the update digest with the signed links, and the interval of `timestamp_micros`.
    pub fn compute_tip_digest(&self, id: MessageId, timestamp_micros: u64) -> UpdateDigest {
        let digest = self.compute_update_digest(self.links().map(|link| link.id));
        blake3::keyed_hash(&id.0, &bind_timestamp(digest, timestamp_micros)).into()
    }

    /// Returns the bounds of the timestamp of a message that its sender has signed again as this one, or from this one.
    pub fn get_copy_timestamps(&self) -> [u64; 2] {
        let micros = self.timestamp_micros();
        [micros.saturating_sub(MAX_COPY_OFFSET_MICROS), micros.saturating_add(MAX_COPY_OFFSET_MICROS)]
    }

    /// Returns whether `original` is this message in another slot, with `prev` and one of `timestamps_micros`. It hashes
    /// the header once for each timestamp.
    pub fn is_repetition_of(
        &self,
        original: MessageRef,
        prev: Option<MessageRef>,
        mut timestamps_micros: Range<u64>,
    ) -> bool {
        let mut bytes = self.bytes[..SLOT_OFFSET].to_vec();
        write_slot(&mut bytes, original.slot);
        bytes.put_slice(&self.bytes[TIMESTAMP_OFFSET..FIXED_SIZE]);
        bytes[COUNTS_OFFSET] = prev.is_some().into();
        prev.into_iter().chain(self.links()).for_each(|reference| write_reference(&mut bytes, reference));
        bytes.put_slice(self.content_type().as_bytes());
        timestamps_micros.any(|micros| {
            bytes[TIMESTAMP_OFFSET..KEY_HASH_OFFSET].copy_from_slice(&micros.to_le_bytes());
            compute_id(&bytes) == original.id
        })
    }

    fn read_array<const SIZE: usize>(&self, offset: usize) -> [u8; SIZE] {
        *self.bytes[offset..].first_chunk().expect("decode checked the header size")
    }

    fn read_reference(&self, index: usize) -> MessageRef {
        let offset = FIXED_SIZE + index * REFERENCE_SIZE;
        MessageRef { slot: decode_slot(self.read_array(offset)), id: MessageId(self.read_array(offset + 10)) }
    }
}

/// A well-formed header and a payload of the declared size. Decoding does not verify the payload hash.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    header: Header,
    bytes: Bytes,
}

impl Message {
    pub fn decode(bytes: Bytes) -> Result<Self, MessageError> {
        let actual = bytes.len();
        let (message, suffix) = Self::decode_prefix(bytes)?;
        if suffix.is_empty() { Ok(message) } else { Err(MessageError::Size { actual, expected: message.bytes.len() }) }
    }

    /// Decodes the message at the start of `bytes`, and returns what follows it too.
    pub fn decode_prefix(mut bytes: Bytes) -> Result<(Self, Bytes), MessageError> {
        let header = Header::decode(bytes.clone())?;
        if bytes.len() < header.message_size() {
            return Err(MessageError::Size { actual: bytes.len(), expected: header.message_size() });
        }
        let suffix = bytes.split_off(header.message_size());
        Ok((Self { header, bytes }, suffix))
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The whole encoding, as it is sent and stored.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn payload(&self) -> Bytes {
        self.bytes.slice(self.header.bytes.len()..)
    }

    pub fn to_content(&self) -> Content {
        Content {
            links: self.header.links().collect(),
            content_type: self.header.content_type().to_owned(),
            key_hash: self.header.key_hash(),
            payload: self.payload(),
            request_digest: None,
        }
    }
}

/// Two validly signed headers with different ids for one slot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evidence {
    pub first: Header,
    pub second: Header,
}

fn check_limits(payload_size: usize, link_count: usize, content_type: &[u8]) -> Result<(), MessageError> {
    if payload_size > MAX_PAYLOAD_SIZE {
        Err(MessageError::PayloadSize(payload_size))
    } else if link_count > MAX_LINK_COUNT {
        Err(MessageError::LinkCount(link_count))
    } else if content_type.len() > MAX_CONTENT_TYPE_SIZE || content_type.iter().any(|byte| !(32..127).contains(byte)) {
        Err(MessageError::ContentType(content_type.len()))
    } else {
        Ok(())
    }
}

fn compute_update_digest(
    key_hash: KeyHash,
    payload_hash: [u8; 32],
    content_type: &str,
    link_ids: impl IntoIterator<Item = MessageId>,
) -> UpdateDigest {
    let fields = (key_hash, payload_hash, content_type, Vec::from_iter(link_ids));
    blake3::hash(&postcard::to_allocvec(&fields).expect("every length is known")).into()
}

/// Hashes `digest` with the interval of `timestamp_micros`. [`Header::get_copy_timestamps`] lie in adjacent intervals.
pub fn bind_timestamp(digest: UpdateDigest, timestamp_micros: u64) -> UpdateDigest {
    blake3::keyed_hash(&digest, &(timestamp_micros / (2 * MAX_COPY_OFFSET_MICROS)).to_le_bytes()).into()
}

/// Identifies an update and the messages that sign it again, by the fields that the log keeps apart from its header.
pub fn compute_fallback_digest(key_hash: KeyHash, payload_size: usize, timestamp_micros: u64) -> UpdateDigest {
    let digest = blake3::hash(&[&key_hash.0[..], &(payload_size as u64).to_le_bytes()].concat());
    bind_timestamp(digest.into(), timestamp_micros)
}

fn compute_id(signed_header: &[u8]) -> MessageId {
    MessageId(blake3::hash(&signed_header[SIGNATURE_SIZE..]).into())
}

fn write_slot(buffer: &mut Vec<u8>, slot: Slot) {
    buffer.put_u16_le(slot.sender.0);
    buffer.put_u64_le(slot.seq.0);
}

fn write_reference(buffer: &mut Vec<u8>, reference: MessageRef) {
    write_slot(buffer, reference.slot);
    buffer.put_slice(&reference.id.0);
}

fn decode_slot([low, high, seq @ ..]: [u8; 10]) -> Slot {
    Slot { sender: MemberId(u16::from_le_bytes([low, high])), seq: Seq(u64::from_le_bytes(seq)) }
}
