//! Finds the message that carries an update of this node.

use super::outbox::Pending;
use super::{Publisher, requests};
use crate::durability::Log;
use crate::engine::{PublishError, PublishState, Published};
use crate::frontier::Frontier;
use crate::message::{Content, Header, UpdateDigest};
use crate::storage::{Record, SavedKey, derive_content_key, derive_replacement_key};
use crate::types::{KeyHash, MessageId, MessageRef};

/// A message with an idempotency key, and its content key unless the message is unreadable.
type Candidate = (Published, Option<KeyHash>);

impl Publisher {
    /// The holder of a stolen signing key can copy `key_hash` from a header, so a client's update takes precedence.
    pub fn find_published(&self, log: &mut Log, key_hash: KeyHash) -> Option<Published> {
        let pending = self.outbox.find_by_key(key_hash);
        let failed = || self.failed_updates.get(&key_hash)?.header.as_ref();
        let saved =
            match pending.filter(|pending| pending.is_from_client).map(|pending| &pending.header).or_else(failed) {
                Some(header) => self.find_saved_copy(log, header),
                None => self.find_saved(log, key_hash).map(|(saved, _)| saved),
            };
        saved.or(pending.map(Pending::to_published))
    }

    /// Returns the saved or pending copy of `content`, or `None` if its idempotency key is unused.
    pub fn find_same_update(&self, log: &mut Log, content: &Content) -> Result<Option<Published>, PublishError> {
        let saved = self.find_saved(log, content.key_hash);
        let pending = (self.outbox.find_by_key(content.key_hash))
            .map(|pending| (pending.to_published(), Some(self.compute_content_key(log, &pending.header))));
        let Some((first, first_content_key)) = saved.or(pending) else { return Ok(None) };
        let link_ids = self.resolve_links(log, content.links.iter().copied());
        let content_key = derive_content_key(content.compute_update_digest(link_ids));
        let candidates = [saved, self.find_later_use(log, content_key), pending];
        let copy = select_copy(content_key, candidates);
        copy.iter().for_each(|copy| self.save_request(log, content, copy.reference));
        match copy.or_else(|| select_requested_copy(log, content.request_digest?, candidates)) {
            Some(copy) => Ok(Some(copy)),
            // A retry replaces a failed update, whoever else has used its key.
            None if pending.is_none() && self.failed_updates.contains_key(&content.key_hash) => Ok(None),
            None if first_content_key.is_none() => Err(PublishError::Damaged(first.reference.id)),
            None => Err(PublishError::KeyReused(first.reference.id)),
        }
    }

    /// Like [`Self::find_same_update`], for a client's request, whose links may be unknown.
    pub fn find_requested_update(
        &self,
        log: &mut Log,
        frontier: &Frontier,
        content: &Content,
    ) -> Result<Option<Published>, PublishError> {
        let result = self.find_same_update(log, content);
        let is_unknown =
            |link: &&MessageRef| !frontier.contains(link.slot) && self.outbox.find_by_id(link.id).is_none();
        if matches!(result, Ok(None) | Err(PublishError::KeyReused(_)))
            && let Some(unknown_link) = content.links.iter().find(is_unknown)
            && let Some(fetched) = self.find_fetched(log, content.key_hash)
            && let Some(copy) = requests::match_fetched(log, content, unknown_link.id, fetched)?
        {
            return Ok(Some(copy));
        }
        result
    }

    /// Returns the message with `key_hash` if peers have supplied it, so that the log has no record of its request.
    fn find_fetched(&self, log: &mut Log, key_hash: KeyHash) -> Option<Published> {
        let pending = self.outbox.find_by_key(key_hash).map(Pending::to_published);
        if pending.is_some_and(|pending| pending.state == PublishState::Pending) {
            return None;
        }
        match self.find_saved(log, key_hash) {
            Some((saved, _)) => find_reference(log, key_hash).is_none().then_some(saved),
            None => pending,
        }
    }

    /// Records that `message` answers the request for `content`, unless its saved key will show that.
    pub(super) fn save_request(&self, log: &mut Log, content: &Content, message: MessageRef) {
        let Some(request_digest) = content.request_digest else { return };
        if content.links.iter().any(|link| self.outbox.find_by_id(link.id).is_some())
            || request_digest != content.compute_update_digest(self.resolve_links(log, content.links.iter().copied()))
        {
            requests::save_request(log, request_digest, message);
        }
    }

    /// Makes `links` cite the copies of the messages that were signed again after the caller had resolved them.
    pub fn update_links(&self, log: &mut Log, frontier: &Frontier, links: &mut [MessageRef]) {
        for link in links.iter_mut().filter(|link| link.slot.sender == self.member_id) {
            while !frontier.contains(link.slot)
                && self.outbox.find_by_id(link.id).is_none()
                && let Some(new) =
                    find_replacement(log, link.id).filter(|new| new.slot > link.slot || frontier.contains(new.slot))
            {
                *link = new;
            }
        }
    }

    /// Returns the first delivery of the update that the undelivered `header` carries.
    pub(super) fn find_saved_copy(&self, log: &mut Log, header: &Header) -> Option<Published> {
        let saved = self.find_saved(log, header.key_hash())?;
        let content_key = self.compute_content_key(log, header);
        select_copy(content_key, [Some(saved), self.find_later_use(log, content_key)])
    }

    fn find_saved(&self, log: &mut Log, key_hash: KeyHash) -> Option<Candidate> {
        let retained = log.storage.find_by_key(self.member_id, key_hash);
        if let Some(key) = log.storage.find_saved_key(key_hash, retained.is_some()) {
            return Some((create_saved(log, key.reference), Some(key.content_key)));
        }
        // A delivery of log format 1 or 2 has no saved key.
        let reference = retained?;
        let content_key =
            log.storage.read_message(reference).map(|message| self.compute_content_key(log, message.header()));
        Some((create_saved(log, reference), content_key))
    }

    /// Returns the delivery with `content_key` if an earlier update has the same idempotency key.
    fn find_later_use(&self, log: &mut Log, content_key: KeyHash) -> Option<Candidate> {
        let reference = log.storage.find_by_key(self.member_id, content_key)?;
        Some((create_saved(log, reference), Some(content_key)))
    }

    fn compute_content_key(&self, log: &mut Log, header: &Header) -> KeyHash {
        derive_content_key(self.compute_digest(log, header))
    }

    pub(super) fn compute_digest(&self, log: &mut Log, header: &Header) -> UpdateDigest {
        header.compute_update_digest(self.resolve_links(log, header.links()))
    }

    /// Returns the id of the first delivered copy of each link, or its own id if there is none.
    fn resolve_links(&self, log: &mut Log, links: impl Iterator<Item = MessageRef>) -> Vec<MessageId> {
        let mut find_original_id = |link: MessageRef| match self.outbox.find_by_id(link.id) {
            Some(pending) => {
                let retained = log.storage.find_by_key(self.member_id, pending.header.key_hash());
                log.storage.find_saved_key(pending.header.key_hash(), retained.is_some()).map(|key| key.reference.id)
            }
            None => log.storage.find_duplicate_of(link),
        };
        links.map(|link| find_original_id(link).unwrap_or(link.id)).collect()
    }
}

/// Returns the message that this node signed to replace `old_id`. It may have a replacement itself.
pub fn find_replacement(log: &mut Log, old_id: MessageId) -> Option<MessageRef> {
    find_reference(log, derive_replacement_key(old_id))
}

/// Reads a [`SavedKey::from_reference`]. The holder of a stolen signing key can use `key_hash` as an idempotency key.
pub(super) fn find_reference(log: &mut Log, key_hash: KeyHash) -> Option<MessageRef> {
    let key = log.storage.find_saved_key(key_hash, true)?;
    key.is_from_client.then_some(key.reference)
}

/// `reference` is the first delivery of the update.
pub fn save_key(log: &mut Log, key_hash: KeyHash, digest: UpdateDigest, reference: MessageRef, is_from_client: bool) {
    log.append(Record::SavedKey(SavedKey {
        key_hash,
        reference,
        content_key: derive_content_key(digest),
        is_from_client,
    }));
}

fn create_saved(log: &mut Log, reference: MessageRef) -> Published {
    Published { reference, batch: log.request_sync(), state: PublishState::Saved }
}

fn select_copy(content_key: KeyHash, candidates: impl IntoIterator<Item = Option<Candidate>>) -> Option<Published> {
    candidates.into_iter().flatten().find(|&(_, other)| other == Some(content_key)).map(|(copy, _)| copy)
}

/// Returns the candidate that has answered an identical request, whatever its links resolve to now.
fn select_requested_copy(
    log: &mut Log,
    request_digest: UpdateDigest,
    candidates: [Option<Candidate>; 3],
) -> Option<Published> {
    let mut copies = candidates.into_iter().flatten().map(|(copy, _)| copy);
    select_copy(derive_content_key(request_digest), candidates)
        .or_else(|| copies.find(|copy| requests::has_request(log, request_digest, copy.reference)))
}
