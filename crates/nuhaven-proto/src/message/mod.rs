//! Signed, hash-linked messages. Integers are in little-endian order, and a reference is a sender, a seq and an id.
//!
//! An *original* is the one signed message of an update:
//!
//! | Offset | Size | Field |
//! |---|---|---|
//! | 0 | 64 | Ed25519 signature of the id |
//! | 64 | 1 | format, 2; the canonical header starts here |
//! | 65 | 16 | federation id |
//! | 81 | 2 + 8 | sender, seq |
//! | 91 | 8 | timestamp in Unix microseconds |
//! | 99 | 16 | idempotency key hash |
//! | 115 | 4 + 32 | payload size, BLAKE3 payload hash |
//! | 151 | 1 + 1 + 1 | prev count (0 or 1), link count, content type size |
//! | 154 | 1 | prior: 0 if it equals prev, 1 if there is none, 2 if a reference follows the links |
//! | 155 | 2 | unused; release 0.7.0 wrote a hint for its relay trees |
//! | 157 | 2 | size of the attributes |
//! | 159 | 16 | request digest |
//! | 175 | 42 each | prev, links, prior |
//! | | | attributes, then content type; the canonical header ends here |
//! | | | payload |
//!
//! Format 1 lacks the offsets 154 to 174, the prior and the attributes.
//!
//! A *carrier* proposes an earlier original of its sender in a new slot:
//!
//! | Offset | Size | Field |
//! |---|---|---|
//! | 0 | 64 | Ed25519 signature of the id |
//! | 64 | 1 | format, 130; the canonical header starts here |
//! | 65 | 16 | federation id |
//! | 81 | 2 + 8 | sender, seq |
//! | 91 | 1 + 1 | is_renumbered, prev count (0 or 1) |
//! | 93 | 42 | prev, or zeros |
//! | 135 | | the original's signature and header; the canonical header ends here |
//! | | | the original's payload |

mod attributes;
mod draft;
mod outbox_id;

pub use attributes::{
    AttributeError, AttributeFilter, AttributeValues, Attributes, BoundingBox, Circle, MAX_ATTRIBUTES_SIZE,
    MAX_FILE_NAME_SIZE, MAX_SUBJECT_SIZE, PayloadEncoding, Priority, check_subject_pattern, matches_subject,
};
use bytes::Bytes;
pub use draft::{CarrierDraft, Content, Draft, Prior};
pub use outbox_id::OutboxId;
use smallvec::SmallVec;

use crate::types::{FederationId, KeyHash, MemberId, MessageId, MessageRef, Seq, Slot};

pub const MAX_PAYLOAD_SIZE: usize = 65_536;
pub const MAX_LINK_COUNT: usize = 64;
pub const MAX_CONTENT_TYPE_SIZE: usize = 255;
pub const MIN_MESSAGE_SIZE: usize = FORMAT_1_FIXED_SIZE;
/// Upper bound of an encoded message.
pub const MAX_MESSAGE_SIZE: usize = ENVELOPE_SIZE
    + FIXED_SIZE
    + (MAX_LINK_COUNT + 2) * REFERENCE_SIZE
    + MAX_ATTRIBUTES_SIZE
    + MAX_CONTENT_TYPE_SIZE
    + MAX_PAYLOAD_SIZE;

/// Releases up to 0.6.0 signed an update again with a timestamp that differs by less than this. Two uses of an idempotency
/// key were an age limit apart, which is at least 3.6 s.
pub const MAX_COPY_OFFSET_MICROS: u64 = 1_000_000;

const FORMAT_1: u8 = 1;
const FORMAT_ORIGINAL: u8 = 2;
const FORMAT_CARRIER: u8 = 130;
const SIGNATURE_SIZE: usize = 64;
const FEDERATION_OFFSET: usize = 65;
const SLOT_OFFSET: usize = 81;
const TIMESTAMP_OFFSET: usize = 91;
const KEY_HASH_OFFSET: usize = 99;
const PAYLOAD_SIZE_OFFSET: usize = 115;
const PAYLOAD_HASH_OFFSET: usize = 119;
const COUNTS_OFFSET: usize = 151;
const FORMAT_1_FIXED_SIZE: usize = 154;
const PRIOR_KIND_OFFSET: usize = 154;
const ATTRIBUTES_SIZE_OFFSET: usize = 157;
const REQUEST_DIGEST_OFFSET: usize = 159;
const FIXED_SIZE: usize = 175;
const RENUMBERED_OFFSET: usize = 91;
const CARRIER_PREV_COUNT_OFFSET: usize = 92;
const ENVELOPE_SIZE: usize = 135;
const REFERENCE_SIZE: usize = 42;
const PRIOR_IS_PREV: u8 = 0;
const PRIOR_IS_ABSENT: u8 = 1;
const PRIOR_IS_STATED: u8 = 2;
/// A detached header up to this size shares one allocation with its reference count.
const INLINE_HEADER_SIZE: usize = 352;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MessageError {
    #[error("encoded size {actual} differs from expected size {expected}")]
    Size { actual: usize, expected: usize },
    #[error("message format {0} is not supported")]
    Version(u8),
    #[error("payload_size {0} exceeds max_payload_size {MAX_PAYLOAD_SIZE}")]
    PayloadSize(usize),
    #[error("link_count {0} exceeds max_link_count {MAX_LINK_COUNT}")]
    LinkCount(usize),
    #[error("content type of {0} bytes must be at most {MAX_CONTENT_TYPE_SIZE} printable ASCII characters")]
    ContentType(usize),
    #[error("attributes of {0} bytes must be at most {MAX_ATTRIBUTES_SIZE} bytes, with ascending kinds")]
    Attributes(usize),
    #[error("prev is not a valid predecessor of slot {0:?}")]
    Prev(Slot),
    #[error("prior is not a valid predecessor of the update in slot {0:?}")]
    Prior(Slot),
    #[error("slot {0:?} cannot hold this kind of message, or its carrier holds no earlier original of its sender")]
    Kind(Slot),
}

/// See [`Header::compute_update_digest`].
pub type UpdateDigest = [u8; 32];

/// Identifies a client's request among those with one idempotency key. Only the sender reads it.
pub type RequestDigest = [u8; 16];

/// A well-formed header with its signature. Decoding does not verify the signature; see [`crate::verify`].
///
/// `id`, `slot`, `reference`, `prev` and `signature` describe the slot. The other fields describe the update, so a carrier
/// returns those of its original.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    bytes: Bytes,
    id: MessageId,
}

impl Header {
    /// Decodes the header at the start of `bytes` and ignores what follows it.
    pub fn decode(mut bytes: Bytes) -> Result<Self, MessageError> {
        let is_carrier = bytes.get(SIGNATURE_SIZE) == Some(&FORMAT_CARRIER);
        let offset = if is_carrier { ENVELOPE_SIZE } else { 0 };
        let original = Original(bytes.get(offset..).unwrap_or_default());
        let size = original.measure_header()?;
        Original(&original.0[..size]).validate()?;
        bytes.truncate(offset + size);
        let header = Self { id: compute_id(&bytes), bytes };
        if is_carrier {
            header.validate_carrier()?;
        }
        Ok(header)
    }

    fn validate_carrier(&self) -> Result<(), MessageError> {
        let (slot, original) = (self.slot(), self.get_original());
        let is_valid = slot.seq.is_carrier()
            && original.slot().sender == slot.sender
            && original.slot().seq < slot.chain().seq
            && read_array(original.0, FEDERATION_OFFSET) == self.federation().0
            && (u8::from(original.is_format_1())..=1).contains(&self.bytes[RENUMBERED_OFFSET]);
        if !is_valid {
            return Err(MessageError::Kind(slot));
        }
        check_prev(slot, self.bytes[CARRIER_PREV_COUNT_OFFSET], self.prev())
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
        read_array(&self.bytes, 0)
    }

    pub fn federation(&self) -> FederationId {
        FederationId(read_array(&self.bytes, FEDERATION_OFFSET))
    }

    #[inline]
    pub fn slot(&self) -> Slot {
        decode_slot(read_array(&self.bytes, SLOT_OFFSET))
    }

    pub fn reference(&self) -> MessageRef {
        MessageRef { slot: self.slot(), id: self.id }
    }

    /// The sender's previous slot.
    pub fn prev(&self) -> Option<MessageRef> {
        if self.is_carrier() {
            let has_prev = self.bytes[CARRIER_PREV_COUNT_OFFSET] > 0;
            has_prev.then(|| read_reference(&self.bytes, CARRIER_PREV_COUNT_OFFSET + 1))
        } else {
            self.get_original().prev()
        }
    }

    #[inline]
    pub fn is_carrier(&self) -> bool {
        self.bytes[SIGNATURE_SIZE] == FORMAT_CARRIER
    }

    /// Returns whether this is a carrier whose record shows its own `seq` instead of the original's.
    pub fn is_renumbered(&self) -> bool {
        self.is_carrier() && self.bytes[RENUMBERED_OFFSET] == 1
    }

    /// Returns whether the update's original has message format 1.
    pub fn is_format_1(&self) -> bool {
        self.get_original().is_format_1()
    }

    /// The slot of the original, whose `seq` is the update's `origin_seq`.
    pub fn origin_slot(&self) -> Slot {
        self.get_original().slot()
    }

    /// The reference of the original, which identifies the update. For a carrier, it computes a hash.
    pub fn origin(&self) -> MessageRef {
        let id = if self.is_carrier() { compute_id(self.get_original().0) } else { self.id };
        MessageRef { slot: self.origin_slot(), id }
    }

    /// Returns the header of the original, which has a signature of its own.
    pub fn to_original(&self) -> Self {
        Self { bytes: self.bytes.slice(self.get_original_offset()..), id: self.origin().id }
    }

    /// The sender's previous update.
    pub fn prior(&self) -> Option<MessageRef> {
        self.get_original().prior()
    }

    pub fn timestamp_micros(&self) -> u64 {
        u64::from_le_bytes(read_array(self.get_original().0, TIMESTAMP_OFFSET))
    }

    pub fn key_hash(&self) -> KeyHash {
        KeyHash(read_array(self.get_original().0, KEY_HASH_OFFSET))
    }

    /// Format 1 has none, and yields that of a request without links.
    pub fn request_digest(&self) -> RequestDigest {
        if self.is_format_1() {
            compute_request_digest(
                self.key_hash(),
                self.payload_hash(),
                self.content_type(),
                &[],
                &Attributes::default(),
            )
        } else {
            read_array(self.get_original().0, REQUEST_DIGEST_OFFSET)
        }
    }

    pub fn payload_size(&self) -> usize {
        self.get_original().payload_size()
    }

    /// Size of the encoded message: signature, header and payload.
    pub fn message_size(&self) -> usize {
        self.bytes.len() + self.payload_size()
    }

    pub fn payload_hash(&self) -> [u8; 32] {
        read_array(self.get_original().0, PAYLOAD_HASH_OFFSET)
    }

    /// The references of the cited originals.
    pub fn links(&self) -> impl ExactSizeIterator<Item = MessageRef> + '_ {
        let original = self.get_original();
        (0..original.link_count()).map(move |index| original.read_reference(original.prev_count() + index))
    }

    pub fn attributes(&self) -> Attributes {
        Attributes::from_valid(self.bytes.slice_ref(self.get_original().attributes()))
    }

    #[inline]
    pub fn attribute_values(&self) -> AttributeValues<'_> {
        AttributeValues::decode(self.get_original().attributes())
    }

    /// Printable ASCII, possibly empty.
    pub fn content_type(&self) -> &str {
        str::from_utf8(self.get_original().content_type()).expect("decode accepts only ASCII content types")
    }

    /// Hashes the key and the content, with `link_ids` as the links. The copies of an update of format 1 have equal digests.
    pub fn compute_update_digest(&self, link_ids: impl IntoIterator<Item = MessageId>) -> UpdateDigest {
        compute_update_digest(self.key_hash(), self.payload_hash(), self.content_type(), link_ids)
    }

    #[inline]
    fn get_original_offset(&self) -> usize {
        if self.is_carrier() { ENVELOPE_SIZE } else { 0 }
    }

    #[inline]
    fn get_original(&self) -> Original<'_> {
        Original(&self.bytes[self.get_original_offset()..])
    }
}

impl serde::Serialize for Header {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.bytes.serialize(serializer)
    }
}

impl<'de> serde::Deserialize<'de> for Header {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::decode(Bytes::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

/// The encoded header of an original.
#[derive(Clone, Copy)]
struct Original<'a>(&'a [u8]);

impl<'a> Original<'a> {
    /// Returns the size of the header at the start of the bytes. The other methods need the bytes to end there.
    fn measure_header(self) -> Result<usize, MessageError> {
        let check_size = |expected| match self.0.len() {
            actual if actual < expected => Err(MessageError::Size { actual, expected }),
            _ => Ok(expected),
        };
        check_size(FORMAT_1_FIXED_SIZE)?;
        if ![FORMAT_1, FORMAT_ORIGINAL].contains(&self.0[SIGNATURE_SIZE]) {
            return Err(MessageError::Version(self.0[SIGNATURE_SIZE]));
        }
        check_size(self.fixed_size())?;
        check_size(self.attributes_offset() + self.attributes_size() + usize::from(self.0[COUNTS_OFFSET + 2]))
    }

    fn validate(self) -> Result<(), MessageError> {
        let slot = self.slot();
        check_limits(self.payload_size(), self.link_count(), self.content_type())?;
        check_prev(slot, self.0[COUNTS_OFFSET], self.prev())?;
        if self.is_format_1() {
            return Ok(());
        }
        attributes::check_encoding(self.attributes())?;
        let is_original_before = |prior: Slot| prior.sender == slot.sender && prior.seq < slot.seq;
        let is_prior_valid = match self.prior_kind() {
            PRIOR_IS_PREV => self.prev().is_none_or(|prev| !prev.slot.seq.is_carrier()),
            PRIOR_IS_ABSENT | PRIOR_IS_STATED => {
                slot.index() == 0 && self.prior().is_none_or(|prior| is_original_before(prior.slot))
            }
            _ => false,
        };
        match (slot.seq.is_carrier(), is_prior_valid) {
            (true, _) => Err(MessageError::Kind(slot)),
            (false, false) => Err(MessageError::Prior(slot)),
            (false, true) => Ok(()),
        }
    }

    fn is_format_1(self) -> bool {
        self.0[SIGNATURE_SIZE] == FORMAT_1
    }

    fn fixed_size(self) -> usize {
        if self.is_format_1() { FORMAT_1_FIXED_SIZE } else { FIXED_SIZE }
    }

    /// Reads a field that format 1 lacks.
    fn read_extension<const SIZE: usize>(self, offset: usize) -> Option<[u8; SIZE]> {
        (!self.is_format_1()).then(|| read_array(self.0, offset))
    }

    fn slot(self) -> Slot {
        decode_slot(read_array(self.0, SLOT_OFFSET))
    }

    fn payload_size(self) -> usize {
        u32::from_le_bytes(read_array(self.0, PAYLOAD_SIZE_OFFSET)) as usize
    }

    fn prev_count(self) -> usize {
        self.0[COUNTS_OFFSET].into()
    }

    fn link_count(self) -> usize {
        self.0[COUNTS_OFFSET + 1].into()
    }

    fn prior_kind(self) -> u8 {
        self.read_extension(PRIOR_KIND_OFFSET).map_or(PRIOR_IS_PREV, u8::from_le_bytes)
    }

    fn prev(self) -> Option<MessageRef> {
        (self.prev_count() > 0).then(|| self.read_reference(0))
    }

    fn prior(self) -> Option<MessageRef> {
        match self.prior_kind() {
            PRIOR_IS_PREV => self.prev(),
            PRIOR_IS_STATED => Some(self.read_reference(self.prev_count() + self.link_count())),
            _ => None,
        }
    }

    fn attributes_offset(self) -> usize {
        let reference_count = self.prev_count() + self.link_count() + usize::from(self.prior_kind() == PRIOR_IS_STATED);
        self.fixed_size() + reference_count * REFERENCE_SIZE
    }

    fn attributes_size(self) -> usize {
        self.read_extension(ATTRIBUTES_SIZE_OFFSET).map_or(0, u16::from_le_bytes).into()
    }

    fn attributes(self) -> &'a [u8] {
        &self.0[self.attributes_offset()..][..self.attributes_size()]
    }

    fn content_type(self) -> &'a [u8] {
        &self.0[self.0.len() - usize::from(self.0[COUNTS_OFFSET + 2])..]
    }

    fn read_reference(self, index: usize) -> MessageRef {
        read_reference(self.0, self.fixed_size() + index * REFERENCE_SIZE)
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

    /// A copy that keeps no larger allocation alive.
    pub fn to_detached(&self) -> Self {
        let bytes = Bytes::copy_from_slice(&self.bytes);
        Self { header: Header { bytes: bytes.slice(..self.header.bytes.len()), id: self.header.id }, bytes }
    }

    pub fn payload(&self) -> Bytes {
        self.bytes.slice(self.header.bytes.len()..)
    }

    /// Returns the original that a carrier holds, or else this message.
    pub fn to_original(&self) -> Self {
        Self { header: self.header.to_original(), bytes: self.bytes.slice(self.header.get_original_offset()..) }
    }

    pub fn to_content(&self) -> Content {
        Content {
            links: self.header.links().collect(),
            content_type: self.header.content_type().to_owned(),
            key_hash: self.header.key_hash(),
            payload: self.payload(),
            attributes: self.header.attributes(),
        }
    }
}

/// Two validly signed headers with different ids for one slot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evidence {
    pub first: Header,
    pub second: Header,
}

pub(crate) fn check_limits(payload_size: usize, link_count: usize, content_type: &[u8]) -> Result<(), MessageError> {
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

fn check_prev(slot: Slot, prev_count: u8, prev: Option<MessageRef>) -> Result<(), MessageError> {
    let is_valid = match (prev, slot.index()) {
        (None, index) => index == 0,
        (Some(prev), 0) => prev.slot.sender == slot.sender && prev.slot.seq < slot.seq,
        (Some(prev), index) => prev.slot == slot.with_index(index - 1),
    };
    if prev_count <= 1 && is_valid { Ok(()) } else { Err(MessageError::Prev(slot)) }
}

/// Hashes a request, with `link_ids` as its client gave them. An outbox id contains the start of the result.
pub fn compute_request_digest(
    key_hash: KeyHash,
    payload_hash: [u8; 32],
    content_type: &str,
    link_ids: &[MessageId],
    attributes: &Attributes,
) -> RequestDigest {
    let mut hasher = blake3::Hasher::new_keyed(&OutboxId::from_key(key_hash).to_id().0);
    hasher.update(&payload_hash).update(content_type.as_bytes());
    if !link_ids.is_empty() || !attributes.as_bytes().is_empty() {
        // No content type contains a zero.
        hasher.update(&[0, link_ids.len() as u8]);
        link_ids.iter().for_each(|id| _ = hasher.update(&id.0));
        hasher.update(attributes.as_bytes());
    }
    read_array(hasher.finalize().as_bytes(), 0)
}

pub fn compute_update_digest(
    key_hash: KeyHash,
    payload_hash: [u8; 32],
    content_type: &str,
    link_ids: impl IntoIterator<Item = MessageId>,
) -> UpdateDigest {
    let fields = (key_hash, payload_hash, content_type, Vec::from_iter(link_ids));
    blake3::hash(&postcard::to_allocvec(&fields).expect("every length is known")).into()
}

fn compute_id(signed_header: &[u8]) -> MessageId {
    MessageId(blake3::hash(&signed_header[SIGNATURE_SIZE..]).into())
}

fn write_slot(buffer: &mut Vec<u8>, slot: Slot) {
    buffer.extend(slot.sender.0.to_le_bytes());
    buffer.extend(slot.seq.0.to_le_bytes());
}

fn write_reference(buffer: &mut Vec<u8>, reference: MessageRef) {
    write_slot(buffer, reference.slot);
    buffer.extend(reference.id.0);
}

#[inline]
fn read_array<const SIZE: usize>(bytes: &[u8], offset: usize) -> [u8; SIZE] {
    *bytes[offset..].first_chunk().expect("decode checked the header size")
}

fn read_reference(bytes: &[u8], offset: usize) -> MessageRef {
    MessageRef { slot: decode_slot(read_array(bytes, offset)), id: MessageId(read_array(bytes, offset + 10)) }
}

fn decode_slot([low, high, seq @ ..]: [u8; 10]) -> Slot {
    Slot { sender: MemberId(u16::from_le_bytes([low, high])), seq: Seq(u64::from_le_bytes(seq)) }
}
