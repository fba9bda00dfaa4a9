//! Reads the `duplicate_of` marks of messages of format 1, whose senders could sign an update more than once.

use std::sync::atomic::{AtomicU64, Ordering};

use nuhaven_proto::message::Header;
use nuhaven_proto::types::{MessageId, MessageRef};
use nuhaven_store::{EntryBody, ReadError, Reader};

/// 128 KiB, which saves 99% of the lookups with 10,000 aliases.
const BITMAP_WORD_COUNT: usize = 1 << 14;

/// Finds the originals of cited aliases. A bitmap of hashed alias ids saves the index lookup for most other ids.
pub struct AliasResolver {
    words: Box<[AtomicU64]>,
    /// The bitmap has every alias that a retained entry may cite before this position.
    end_position: AtomicU64,
}

impl Default for AliasResolver {
    fn default() -> Self {
        Self { words: (0..BITMAP_WORD_COUNT).map(|_| AtomicU64::new(0)).collect(), end_position: AtomicU64::new(0) }
    }
}

impl AliasResolver {
    fn covers_position(&self, position: u64) -> bool {
        position <= self.end_position.load(Ordering::Acquire)
    }

    /// Extends the bitmap by one bounded step, unless it covers `end_position`.
    pub fn extend_bitmap(&self, reader: &Reader, end_position: u64) -> Result<(), ReadError> {
        let start_position = self.end_position.load(Ordering::Acquire);
        if start_position < end_position {
            let mut positions = start_position..reader.get_end_cursor().position();
            let ids = reader.list_alias_ids(&mut positions)?;
            for id in ids {
                let (word, mask) = self.locate_bit(id);
                word.fetch_or(mask, Ordering::Relaxed);
            }
            self.end_position.fetch_max(positions.start, Ordering::Release);
        }
        Ok(())
    }

    /// Returns the first copy of the update `cited`, which the entry before `position` cites.
    pub fn resolve_id(&self, reader: &Reader, position: u64, cited: MessageRef) -> Result<MessageId, ReadError> {
        let mut id = cited.id;
        let (word, mask) = self.locate_bit(id);
        if self.covers_position(position) && word.load(Ordering::Relaxed) & mask == 0 {
            return Ok(id);
        }
        // An alias names another alias if the first copy was pruned before its delivery.
        while let Some(original) = find_original_by_id(reader, id)? {
            id = original;
        }
        Ok(id)
    }

    fn locate_bit(&self, MessageId([low, high, bit, ..]): MessageId) -> (&AtomicU64, u64) {
        (&self.words[usize::from(u16::from_le_bytes([low, high])) % BITMAP_WORD_COUNT], 1 << (bit % 64))
    }
}

/// Returns the earlier delivery of which `body` is an alias.
///
/// A log may also mark a message that shares only its idempotency key with an earlier one. That is no alias.
pub fn find_original(reader: &Reader, body: &EntryBody) -> Result<Option<MessageId>, ReadError> {
    let EntryBody::Delivery(delivery) = body else { return Ok(None) };
    let Some(id) = delivery.notes.duplicate_of else { return Ok(None) };
    let Some(original) = reader.read_header_by_id(id)? else {
        // Log format 1 compared only the key, and format 2 ignored links to the sender's own messages.
        let header = &delivery.header;
        let min_version = if header.links().any(|link| link.slot.sender == header.slot().sender) { 3 } else { 2 };
        return Ok(reader
            .find_format_version(header.origin().id)?
            .is_none_or(|version| version >= min_version)
            .then_some(id));
    };
    Ok(is_same_update(reader, &original.header, &delivery.header)?.then_some(id))
}

/// Like [`find_original`]. For an unrepairable message, only the log's mark remains to decide.
pub(super) fn find_original_by_id(reader: &Reader, id: MessageId) -> Result<Option<MessageId>, ReadError> {
    let Some(marked_id) = reader.find_duplicate_of(id)? else { return Ok(None) };
    match reader.read_header_by_id(id)? {
        Some(delivery) => find_original(reader, &EntryBody::Delivery(delivery)),
        None => Ok(Some(marked_id)),
    }
}

/// Returns the ids of all copies of the update that `id` carries, even if the first is pruned.
pub fn list_copy_ids(reader: &Reader, id: MessageId) -> Result<Vec<MessageId>, ReadError> {
    let find_first_id = |id| find_original_by_id(reader, id).map(|original| original.unwrap_or(id));
    let (first_id, mut copy_ids) = (find_first_id(id)?, Vec::new());
    for other_id in reader.list_copy_ids(first_id)? {
        copy_ids.extend((find_first_id(other_id)? == first_id).then_some(other_id));
    }
    copy_ids.extend([id, first_id]);
    copy_ids.sort_unstable();
    copy_ids.dedup();
    Ok(copy_ids)
}

/// Checks two messages that the log marks as copies. For a link that is pruned, only that mark remains to decide.
fn is_same_update(reader: &Reader, first: &Header, second: &Header) -> Result<bool, ReadError> {
    let [mut first_ids, mut second_ids] =
        [first, second].map(|header| Vec::from_iter(header.links().map(|link| link.id)));
    for (first_id, second_id) in first_ids.iter_mut().zip(&mut second_ids).filter(|(first, second)| first != second) {
        if reader.find_by_id(*first_id)?.is_none() || reader.find_by_id(*second_id)?.is_none() {
            *second_id = *first_id;
        }
        for id in [first_id, second_id] {
            *id = reader.find_duplicate_of(*id)?.unwrap_or(*id);
        }
    }
    Ok(first.compute_update_digest(first_ids) == second.compute_update_digest(second_ids))
}
