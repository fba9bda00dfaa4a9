//! Recognizes further copies of an update that was signed more than once.

use nuhaven_proto::message::Header;
use nuhaven_proto::types::MessageId;
use nuhaven_store::{EntryBody, ReadError, Reader};

/// Returns the earlier delivery of which `body` is an alias.
///
/// A log may also mark a message that shares only its idempotency key with an earlier one. That is no alias.
pub fn find_original(reader: &Reader, body: &EntryBody) -> Result<Option<MessageId>, ReadError> {
    let EntryBody::Delivery(delivery) = body else { return Ok(None) };
    let Some(id) = delivery.notes.duplicate_of else { return Ok(None) };
    let original = reader.read_by_id(id, false)?;
    Ok(original.is_none_or(|(_, original)| is_same_update(&original.header, &delivery.header)).then_some(id))
}

/// Compares two messages with one sender and idempotency key. Their links may name different copies of an update.
pub fn is_same_update(first: &Header, second: &Header) -> bool {
    first.payload_hash() == second.payload_hash()
        && first.content_type() == second.content_type()
        && first.links().len() == second.links().len()
}
