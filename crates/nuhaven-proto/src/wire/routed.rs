//! A message on the wire: its encoding, optionally followed by a [`Reroute`] of 72 bytes.

use bytes::{Buf, BufMut, Bytes};

use crate::keys::{NodeKey, verify_signature};
use crate::message::Message;
use crate::types::MessageId;

const REROUTE_SIZE: usize = 2 + 2 + 4 + 64;

/// The sender's instruction to relay a message again, on `route`. Without the signature, a hostile relay could copy
/// honest messages into every stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reroute {
    /// The roster that lists the signing key. After a key rotation it is newer than that of the message.
    pub roster_version: u16,
    pub route: u16,
    /// Distinguishes attempts on one route.
    pub nonce: u32,
    pub signature: [u8; 64],
}

impl Reroute {
    pub fn sign(key: &NodeKey, roster_version: u16, id: MessageId, route: u16, nonce: u32) -> Self {
        Self { roster_version, route, nonce, signature: key.sign(&compute_digest(id, route, nonce)) }
    }

    pub fn is_valid(&self, signing_key: [u8; 32], id: MessageId) -> bool {
        verify_signature(signing_key, &compute_digest(id, self.route, self.nonce), self.signature)
    }
}

fn compute_digest(id: MessageId, route: u16, nonce: u32) -> [u8; 32] {
    blake3::derive_key("nuhaven 2 reroute", &[&id.0[..], &route.to_le_bytes(), &nonce.to_le_bytes()].concat())
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RoutedMessage {
    pub message: Message,
    pub reroute: Option<Box<Reroute>>,
}

impl RoutedMessage {
    pub fn encode(&self) -> Bytes {
        let Some(reroute) = &self.reroute else { return self.message.bytes().clone() };
        let mut buffer = Vec::with_capacity(self.message.bytes().len() + REROUTE_SIZE);
        buffer.put_slice(self.message.bytes());
        buffer.put_u16_le(reroute.roster_version);
        buffer.put_u16_le(reroute.route);
        buffer.put_u32_le(reroute.nonce);
        buffer.put_slice(&reroute.signature);
        buffer.into()
    }

    pub fn decode(bytes: Bytes) -> Option<Self> {
        let (message, mut suffix) = Message::decode_prefix(bytes).ok()?;
        if suffix.is_empty() {
            return Some(Self { message, reroute: None });
        }
        let roster_version =
            suffix.try_get_u16_le().ok().filter(|&version| version >= message.header().slot().seq.roster_version())?;
        let (route, nonce) = (suffix.try_get_u16_le().ok()?, suffix.try_get_u32_le().ok()?);
        let signature = suffix[..].try_into().ok()?;
        Some(Self { message, reroute: Some(Box::new(Reroute { roster_version, route, nonce, signature })) })
    }
}
