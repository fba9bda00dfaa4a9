//! Encodes and signs messages.

use bytes::{BufMut, Bytes};

use super::*;
use crate::keys::NodeKey;

/// The part of a message that its publisher chooses.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Content {
    pub links: Vec<MessageRef>,
    pub content_type: String,
    pub key_hash: KeyHash,
    pub payload: Bytes,
    pub attributes: Attributes,
}

impl Content {
    pub fn check_limits(&self) -> Result<(), MessageError> {
        check_limits(self.payload.len(), self.links.len(), self.content_type.as_bytes())
    }
}

/// The previous update of an original.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Prior {
    #[default]
    Prev,
    /// Only the first original of a chain can have another.
    Other(Option<MessageRef>),
}

/// An original before it is signed.
#[derive(Clone, Debug, Default)]
pub struct Draft {
    pub federation: FederationId,
    pub slot: Slot,
    pub prev: Option<MessageRef>,
    pub prior: Prior,
    pub timestamp_micros: u64,
    pub request_digest: RequestDigest,
    pub content: Content,
}

impl Draft {
    pub fn sign(&self, key: &NodeKey) -> Result<Message, MessageError> {
        let Content { links, content_type, key_hash, payload, attributes, .. } = &self.content;
        self.content.check_limits()?;
        let (prior_kind, prior) = match self.prior {
            Prior::Prev => (PRIOR_IS_PREV, None),
            Prior::Other(None) => (PRIOR_IS_ABSENT, None),
            Prior::Other(prior) => (PRIOR_IS_STATED, prior),
        };
        let references = self.prev.iter().chain(links).chain(&prior);
        let variable_size =
            references.clone().count() * REFERENCE_SIZE + attributes.as_bytes().len() + content_type.len();
        let mut buffer =
            start_header(FIXED_SIZE + variable_size + payload.len(), FORMAT_ORIGINAL, self.federation, self.slot);
        buffer.put_u64_le(self.timestamp_micros);
        buffer.put_slice(&key_hash.0);
        buffer.put_u32_le(payload.len() as u32);
        buffer.put_slice(blake3::hash(payload).as_bytes());
        buffer.put_slice(&[self.prev.is_some().into(), links.len() as u8, content_type.len() as u8, prior_kind]);
        buffer.put_u16_le(0);
        buffer.put_u16_le(attributes.as_bytes().len() as u16);
        buffer.put_slice(&self.request_digest);
        references.for_each(|&reference| write_reference(&mut buffer, reference));
        buffer.put_slice(attributes.as_bytes());
        buffer.put_slice(content_type.as_bytes());
        finish_message(buffer, key, payload)
    }
}

/// A carrier before it is signed.
#[derive(Clone, Copy, Debug)]
pub struct CarrierDraft<'a> {
    pub seq: Seq,
    pub prev: Option<MessageRef>,
    pub is_renumbered: bool,
    pub original: &'a Message,
}

impl CarrierDraft<'_> {
    pub fn sign(&self, key: &NodeKey) -> Result<Message, MessageError> {
        let original = self.original.header();
        let slot = Slot { sender: original.slot().sender, seq: self.seq };
        let mut buffer =
            start_header(ENVELOPE_SIZE + original.message_size(), FORMAT_CARRIER, original.federation(), slot);
        buffer.put_slice(&[self.is_renumbered.into(), self.prev.is_some().into()]);
        write_reference(&mut buffer, self.prev.unwrap_or_default());
        buffer.put_slice(original.bytes());
        finish_message(buffer, key, &self.original.payload())
    }
}

fn start_header(message_size: usize, format: u8, federation: FederationId, slot: Slot) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(message_size);
    buffer.put_bytes(0, SIGNATURE_SIZE);
    buffer.put_u8(format);
    buffer.put_slice(&federation.0);
    write_slot(&mut buffer, slot);
    buffer
}

fn finish_message(mut header: Vec<u8>, key: &NodeKey, payload: &[u8]) -> Result<Message, MessageError> {
    let signature = key.sign(&compute_id(&header).0);
    header[..SIGNATURE_SIZE].copy_from_slice(&signature);
    header.put_slice(payload);
    Message::decode(header.into())
}
