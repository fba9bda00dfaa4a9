//! Outbox ids, which name an update at its sender before it is signed. They have the form of a message id.
//!
//! | Bytes | Field |
//! |---|---|
//! | 8 | A hash of the [`KeyHash`], which distinguishes an outbox id from a message id |
//! | 8 | The start of the request digest |
//! | 16 | The update's [`KeyHash`] |
//!
//! The outbox and the log find an update by its key, so no table maps outbox ids to messages.

use serde::{Deserialize, Serialize};

use super::{Header, RequestDigest, read_array};
use crate::types::{KeyHash, MessageId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OutboxId {
    pub key_hash: KeyHash,
    digest_prefix: [u8; 8],
}

impl OutboxId {
    pub fn new(key_hash: KeyHash, request_digest: RequestDigest) -> Self {
        Self { key_hash, digest_prefix: read_array(&request_digest, 0) }
    }

    pub fn from_header(header: &Header) -> Self {
        Self::new(header.key_hash(), header.request_digest())
    }

    /// Returns the id that names whichever update has the key. Release 0.2.0 issued only such ids.
    pub fn from_key(key_hash: KeyHash) -> Self {
        Self { key_hash, digest_prefix: read_array(&derive_marker(key_hash), 8) }
    }

    /// Returns `None` for a message id.
    pub fn parse(id: MessageId) -> Option<Self> {
        let key_hash = KeyHash(read_array(&id.0, 16));
        (derive_marker(key_hash)[..8] == id.0[..8]).then(|| Self { key_hash, digest_prefix: read_array(&id.0, 8) })
    }

    pub fn to_id(self) -> MessageId {
        let mut bytes = derive_marker(self.key_hash);
        bytes[8..16].copy_from_slice(&self.digest_prefix);
        bytes[16..].copy_from_slice(&self.key_hash.0);
        MessageId(bytes)
    }

    /// Returns a request digest that yields this id.
    pub fn to_request_digest(self) -> RequestDigest {
        std::array::from_fn(|index| self.digest_prefix.get(index).copied().unwrap_or(0))
    }

    /// Returns whether both have the same key, and the same request unless one of them is [`Self::from_key`].
    pub fn matches(self, other: Self) -> bool {
        self == other || (self.key_hash == other.key_hash && [self, other].contains(&Self::from_key(self.key_hash)))
    }
}

fn derive_marker(key_hash: KeyHash) -> [u8; 32] {
    blake3::derive_key("nuhaven 1 outbox id", &key_hash.0)
}
