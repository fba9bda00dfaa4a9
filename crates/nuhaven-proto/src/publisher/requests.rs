//! Recognizes an identical retry whose links no longer resolve to the messages that its update cites.
//!
//! A client may cite an outbox id, an alias or a message that is signed again later. Retention can remove what leads
//! from such an id to the first copy before the key of the citing update expires, so the log keeps the request's digest.

use super::updates::find_reference;
use crate::durability::Log;
use crate::engine::{PublishError, Published};
use crate::message::{Content, Header, UpdateDigest};
use crate::storage::{Record, SavedKey, derive_content_key};
use crate::types::{KeyHash, MessageId, MessageRef};

/// Records that `message` carries the update of the request with `request_digest`.
pub fn save_request(log: &mut Log, request_digest: UpdateDigest, message: MessageRef) {
    save_reference(log, derive_request_key(request_digest, message.id), message);
}

/// Records that `copy` answers the requests of `original` too.
pub fn inherit_requests(log: &mut Log, original: &Header, copy: MessageRef) {
    if original.links().len() > 0 && original.slot() < copy.slot {
        save_reference(log, derive_predecessor_key(copy.id), original.reference());
    }
}

/// Returns whether the request with `request_digest` was answered with `message`, or with one that it has replaced.
pub fn has_request(log: &mut Log, request_digest: UpdateDigest, mut message: MessageRef) -> bool {
    while find_reference(log, derive_request_key(request_digest, message.id)).is_none() {
        let Some(predecessor) = find_reference(log, derive_predecessor_key(message.id)) else { return false };
        message = predecessor;
    }
    true
}

/// Compares `content`, which cites `unknown_link`, with the message `fetched`, whose request this log has not recorded.
/// Returns `None` if they differ. A lost disk may have resolved `unknown_link` to any message, so other link ids prove
/// no difference.
pub fn match_fetched(
    log: &mut Log,
    content: &Content,
    unknown_link: MessageId,
    fetched: Published,
) -> Result<Option<Published>, PublishError> {
    if let Some(message) = log.storage.read_message(fetched.reference) {
        let link_ids = Vec::from_iter(message.header().links().map(|link| link.id));
        let digest = message.header().compute_update_digest(link_ids.iter().copied());
        if content.request_digest == Some(digest) {
            return Ok(Some(fetched));
        }
        if content.links.len() != link_ids.len() || content.compute_update_digest(link_ids) != digest {
            return Ok(None);
        }
    }
    Err(PublishError::UnverifiableRetry { id: fetched.reference.id, unknown_link })
}

fn save_reference(log: &mut Log, key_hash: KeyHash, reference: MessageRef) {
    log.append(Record::SavedKey(SavedKey::from_reference(key_hash, reference)));
    log.request_sync();
}

fn derive_request_key(request_digest: UpdateDigest, id: MessageId) -> KeyHash {
    derive_content_key(blake3::keyed_hash(&id.0, &request_digest).into())
}

fn derive_predecessor_key(id: MessageId) -> KeyHash {
    derive_content_key(blake3::keyed_hash(&id.0, b"predecessor").into())
}
