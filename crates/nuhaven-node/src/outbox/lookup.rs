//! Finds the message that carries an update. These methods run on the engine thread, so the message cannot move from
//! the engine to the log during a search.

use std::collections::HashSet;

use nuhaven_proto::engine::{Engine, FailedUpdate, PublishError, PublishState, Published};
use nuhaven_proto::message::{Content, Header};
use nuhaven_proto::types::{KeyHash, MessageId, MessageRef};
use nuhaven_store::ReadError;

use super::{Outbox, QueuedUpdate, UNKNOWN_SLOT, create_key_only_id, get_outbox_id, is_matching_id, parse_outbox_id};

impl Outbox {
    /// Returns the id of the message that now carries the update `id`, or `id` if there is none.
    pub fn get_current_id(&self, engine: &mut Engine, mut id: MessageId) -> Result<MessageId, ReadError> {
        if let Some(reference) = self.find_by_outbox_id(engine, id) {
            return Ok(reference.id);
        }
        // Two copies replace each other if the original is delivered after all.
        let mut visited_ids = HashSet::new();
        while visited_ids.insert(id) {
            match engine.find_replacement(id).map(|new| new.id).or(self.replacements.find_new_id(id)) {
                Some(new_id) if self.reader.find_by_id(id)?.is_none() => id = new_id,
                _ => break,
            }
        }
        Ok(id)
    }

    /// Returns whether a client has published the failed `update` again. Its file is then obsolete.
    pub fn is_published_again(&self, engine: &mut Engine, update: &QueuedUpdate) -> bool {
        self.find_retry_message(engine, update).is_some()
    }

    /// Returns the message with which a client has published the failed `update` again.
    pub(super) fn find_retry_message(&self, engine: &mut Engine, update: &QueuedUpdate) -> Option<Published> {
        if update.is_waiting() {
            return None;
        }
        let published = engine.find_published_at(update.key_hash, update.metadata.timestamp_micros)?;
        let (id, has_conflict) = (published.reference.id, update.has_key_conflict());
        let outbox_id = self.read_header(engine, id).ok()?.as_ref().map(get_outbox_id);
        // The message that caused a conflict is earlier than `update`, even if it has the same outbox id.
        let is_retry = outbox_id == Some(update.outbox_id) && !has_conflict
            || outbox_id.map_or(!has_conflict, |outbox_id| is_matching_id(outbox_id, update.outbox_id))
                && self.is_later_use(engine, update, id).ok()?;
        (is_retry && published.state != PublishState::Restored).then_some(published)
    }

    /// Resolves the links that name a message of this node, and selects the key hash with which to publish `content`.
    /// `timestamp_micros` is that of the request. See [`QueuedUpdate::accepted_links`].
    pub(super) fn resolve_content(
        &self,
        engine: &mut Engine,
        content: &mut Content,
        bare_key_hash: Option<KeyHash>,
        timestamp_micros: u64,
        accepted_links: &[MessageRef],
    ) -> Result<(), ReadError> {
        content.key_hash =
            bare_key_hash.filter(|hash| engine.find_published(*hash).is_some()).unwrap_or(content.key_hash);
        content.record_request();
        let key_hash = content.key_hash;
        for (index, link) in content.links.iter_mut().enumerate().filter(|(_, link)| link.slot == UNKNOWN_SLOT) {
            let accepted = accepted_links.get(index).copied();
            let pruned = accepted.filter(|accepted| accepted.id == link.id);
            let Some(reference) = self.resolve_link(engine, link.id)?.or(pruned) else { continue };
            // A pruned message matches by its key alone, and the outbox id may be that of an earlier update with the
            // key. That suffices to recognize a retry, but not to sign a link.
            if parse_outbox_id(link.id).is_none_or(|link_key| self.is_dequeued(link_key, link.id))
                || accepted == Some(reference)
                || engine.find_published_at(key_hash, timestamp_micros).is_some()
                || self.read_header(engine, reference.id)?.is_some()
            {
                *link = reference;
            }
        }
        Ok(())
    }

    /// No new update overtakes a waiting one, so until then `key_hash` still belongs to the dequeued update.
    fn is_dequeued(&self, key_hash: KeyHash, outbox_id: MessageId) -> bool {
        self.queue.has_waiting_update() && self.dequeued_ids.lock().get(&key_hash) == Some(&outbox_id)
    }

    /// Returns whether the message `id`, which has the key of `update`, was accepted after it.
    pub(super) fn is_later_use(
        &self,
        engine: &mut Engine,
        update: &QueuedUpdate,
        id: MessageId,
    ) -> Result<bool, ReadError> {
        let header = self.read_header(engine, id)?;
        let timestamp_micros =
            header.map(|header| header.timestamp_micros()).or_else(|| engine.find_key_timestamp(update.key_hash));
        Ok(timestamp_micros > Some(update.metadata.timestamp_micros))
    }

    /// Returns the message that has the key and the content of `update`.
    pub(super) fn find_signed_copy(
        &self,
        engine: &mut Engine,
        update: &QueuedUpdate,
        content: &mut Content,
    ) -> Result<Result<Option<Published>, PublishError>, ReadError> {
        self.resolve_content(
            engine,
            content,
            update.metadata.bare_key_hash,
            update.metadata.timestamp_micros,
            &update.accepted_links,
        )?;
        Ok(engine.find_same_update(content, update.metadata.timestamp_micros))
    }

    fn resolve_link(&self, engine: &mut Engine, id: MessageId) -> Result<Option<MessageRef>, ReadError> {
        if self.find_queued(id).is_some_and(|update| !update.is_waiting() && !self.is_published_again(engine, &update))
        {
            return Ok(None);
        }
        // The key of a pruned message still leads to its reference.
        if let Some(reference) = self.find_by_outbox_id(engine, id) {
            return Ok(Some(reference));
        }
        let id = self.get_current_id(engine, id)?;
        engine.find_pending(id).map_or_else(|| self.reader.find_by_id(id), |(reference, _)| Ok(Some(reference)))
    }

    /// A message that is pruned or damaged matches by its key alone.
    fn find_by_outbox_id(&self, engine: &mut Engine, id: MessageId) -> Option<MessageRef> {
        let reference = engine.find_published(parse_outbox_id(id)?)?.reference;
        let header = self.read_header(engine, reference.id).unwrap_or_default();
        header.is_none_or(|header| is_matching_id(id, get_outbox_id(&header))).then_some(reference)
    }

    /// Returns `None` if the message is neither pending nor retained.
    fn read_header(&self, engine: &mut Engine, id: MessageId) -> Result<Option<Header>, ReadError> {
        match engine.read_pending(id) {
            Some(message) => Ok(Some(message.header().clone())),
            None => Ok(self.reader.read_by_id(id, false)?.map(|(_, delivery)| delivery.header)),
        }
    }
}

/// Returns the signed and failed update with the message id or outbox id `id`.
pub fn find_failed(engine: &Engine, id: MessageId) -> Option<FailedUpdate> {
    let has_id = |update: &FailedUpdate| update.reference.id == id || is_matching_id(id, get_failed_outbox_id(update));
    engine.list_failed().into_iter().find(has_id)
}

pub fn get_failed_outbox_id(update: &FailedUpdate) -> MessageId {
    update.header.as_ref().map_or_else(|| create_key_only_id(update.key_hash), get_outbox_id)
}
