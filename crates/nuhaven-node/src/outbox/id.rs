//! Outbox ids, which name an update of this node before it has a message id, and across all the ids that it gets.
//!
//! An outbox id is a hash of the update's [`KeyHash`], followed by that value. The queue, the engine and the log all
//! find an update by its key, so no table maps outbox ids to messages.

use nuhaven_proto::types::{KeyHash, MessageId};

const TAG_SIZE: usize = size_of::<MessageId>() - size_of::<KeyHash>();

pub fn create_outbox_id(key_hash: KeyHash) -> MessageId {
    let mut bytes = blake3::derive_key("nuhaven 1 outbox id", &key_hash.0);
    bytes[TAG_SIZE..].copy_from_slice(&key_hash.0);
    MessageId(bytes)
}

/// Returns `None` for a message id.
pub fn parse_outbox_id(id: MessageId) -> Option<KeyHash> {
    Some(KeyHash(*id.0.last_chunk()?)).filter(|key_hash| create_outbox_id(*key_hash) == id)
}
