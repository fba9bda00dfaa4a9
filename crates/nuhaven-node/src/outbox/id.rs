//! Outbox ids, which name an update of this node before it has a message id, and across all the ids that it gets.
//!
//! | Bytes | Field |
//! |---|---|
//! | 8 | A hash of the [`KeyHash`], which distinguishes an outbox id from a message id |
//! | 8 | A hash of the payload and the content type. Links are omitted, because signing changes their ids |
//! | 16 | The update's [`KeyHash`] |
//!
//! The queue, the engine and the log all find an update by its key, so no table maps outbox ids to messages.

use std::ops::Range;

use nuhaven_proto::message::{Content, Header};
use nuhaven_proto::types::{KeyHash, MessageId};

const CONTENT_RANGE: Range<usize> = 8..size_of::<MessageId>() - size_of::<KeyHash>();

pub fn create_outbox_id(content: &Content) -> MessageId {
    bind_content(content.key_hash, blake3::hash(&content.payload).as_bytes(), &content.content_type)
}

pub fn get_outbox_id(header: &Header) -> MessageId {
    bind_content(header.key_hash(), &header.payload_hash(), header.content_type())
}

/// Returns the outbox id of an update whose content is unreadable. Release 0.2.0 issued only such ids.
pub fn create_key_only_id(key_hash: KeyHash) -> MessageId {
    let mut bytes = blake3::derive_key("nuhaven 1 outbox id", &key_hash.0);
    bytes[CONTENT_RANGE.end..].copy_from_slice(&key_hash.0);
    MessageId(bytes)
}

/// Returns `None` for a message id.
pub fn parse_outbox_id(id: MessageId) -> Option<KeyHash> {
    Some(KeyHash(*id.0.last_chunk()?))
        .filter(|key_hash| create_key_only_id(*key_hash).0.starts_with(&id.0[..CONTENT_RANGE.start]))
}

/// Returns whether two outbox ids have the same key, and the same content unless one of them is a key-only id.
pub fn is_matching_id(first: MessageId, second: MessageId) -> bool {
    let to_key_only_id = |id| parse_outbox_id(id).map(create_key_only_id);
    first == second || to_key_only_id(first) == Some(second) || to_key_only_id(second) == Some(first)
}

fn bind_content(key_hash: KeyHash, payload_hash: &[u8; 32], content_type: &str) -> MessageId {
    let mut id = create_key_only_id(key_hash);
    let mut hasher = blake3::Hasher::new_keyed(&id.0);
    hasher.update(payload_hash).update(content_type.as_bytes()).finalize_xof().fill(&mut id.0[CONTENT_RANGE]);
    id
}
