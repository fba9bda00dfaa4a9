//! Finds the message that carries an update of this node.
//!
//! The log expires a key on its own clock. That clock has not counted the time in which another data directory of this
//! member was in use, so the keys from before that time also expire an age limit after their timestamps.

use std::collections::BTreeMap;

use super::outbox::Pending;
use super::outdated::precedes_restore;
use super::{Context, Publisher, requests};
use crate::durability::Log;
use crate::engine::{Event, PublishError, PublishState, Published};
use crate::frontier::Frontier;
use crate::history::{is_same_request_time, is_signed_again};
use crate::message::{Content, Header, MAX_COPY_OFFSET_MICROS, UpdateDigest};
use crate::storage::{Record, SavedKey, derive_alias_key, derive_content_key, derive_replacement_key};
use crate::types::{KeyHash, MessageId, MessageRef, Slot};

/// A message with an idempotency key, and its content key unless the message is unreadable.
type Candidate = (Published, Option<KeyHash>);

impl Publisher {
    /// The holder of a stolen signing key can copy `key_hash` from a header, so a client's update takes precedence.
    /// `timestamp_micros` is that of a request with the key, or 0 for a lookup.
    pub fn find_published(&self, log: &mut Log, key_hash: KeyHash, timestamp_micros: u64) -> Option<Published> {
        let pending = self.outbox.find_by_key(key_hash);
        let failed = || self.failed_updates.get(&key_hash)?.header.as_ref();
        let saved =
            match pending.filter(|pending| pending.is_from_client).map(|pending| &pending.header).or_else(failed) {
                Some(header) => self.find_saved_copy(log, header),
                None => self.find_saved(log, key_hash, timestamp_micros).map(|(saved, _)| saved),
            };
        saved.or(pending.map(Pending::to_published))
    }

    /// Returns the saved or pending copy of `content`, or `None` if its idempotency key is unused at `timestamp_micros`.
    pub fn find_same_update(
        &self,
        log: &mut Log,
        content: &Content,
        timestamp_micros: u64,
    ) -> Result<Option<Published>, PublishError> {
        let pending = self.outbox.find_by_key(content.key_hash);
        let client_header = pending.filter(|pending| pending.is_from_client).map(|pending| &pending.header);
        let is_current = |log: &mut Log, (saved, _): &Candidate| {
            client_header.is_none_or(|header| !self.is_earlier_update(log, saved.reference, header, &[]))
        };
        let saved = self.find_saved(log, content.key_hash, timestamp_micros).filter(|saved| is_current(log, saved));
        let pending =
            pending.map(|pending| (pending.to_published(), Some(self.compute_content_key(log, &pending.header))));
        let Some((first, first_content_key)) = saved.or(pending) else { return Ok(None) };
        let link_ids = self.resolve_links(log, content.links.iter().copied());
        let content_key = derive_content_key(content.compute_update_digest(link_ids));
        let later_use = self.find_later_use(log, content_key, content.compute_unlinked_digest(), timestamp_micros);
        let candidates = [saved, later_use.filter(|saved| is_current(log, saved)), pending];
        let copy = select_copy(content_key, candidates);
        if let Some((copy, request_digest)) = copy.zip(content.request_digest)
            // A queued retry is compared at every poll until its restored message is delivered.
            && (copy.state != PublishState::Restored || !requests::has_request(log, request_digest, copy.reference))
        {
            self.save_request(log, content, copy.reference);
        }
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
        timestamp_micros: u64,
    ) -> Result<Option<Published>, PublishError> {
        let result = self.find_same_update(log, content, timestamp_micros);
        let is_unknown =
            |link: &&MessageRef| !frontier.contains(link.slot) && self.outbox.find_by_id(link.id).is_none();
        if matches!(result, Ok(None) | Err(PublishError::KeyReused(_)))
            && let Some(unknown_link) = content.links.iter().find(is_unknown)
            && let Some(fetched) = self.find_fetched(log, content.key_hash, timestamp_micros)
            && let Some(copy) = requests::match_fetched(log, content, unknown_link.id, fetched)?
        {
            return Ok(Some(copy));
        }
        result
    }

    /// Returns whether the pending or else the saved use of `key_hash` precedes `timestamp_micros` by over the age limit.
    pub fn is_key_use_expired(&self, log: &mut Log, key_hash: KeyHash, timestamp_micros: u64) -> bool {
        let pending = self.outbox.find_by_key(key_hash).filter(|pending| pending.is_from_client);
        let use_micros = (pending.map(|pending| pending.header.timestamp_micros()))
            .or_else(|| self.find_key(log, key_hash, true, timestamp_micros)?.timestamp_micros);
        use_micros.is_some_and(|micros| timestamp_micros.saturating_sub(micros) > log.storage.get_max_age_micros())
    }

    /// Returns the message with `key_hash` if peers have supplied it, so that the log has no record of its request.
    fn find_fetched(&self, log: &mut Log, key_hash: KeyHash, timestamp_micros: u64) -> Option<Published> {
        let pending = self.outbox.find_by_key(key_hash).map(Pending::to_published);
        if pending.is_some_and(|pending| pending.state == PublishState::Pending) {
            return None;
        }
        match self.find_saved(log, key_hash, timestamp_micros) {
            Some((saved, _)) => find_reference(log, key_hash).is_none().then_some(saved),
            None => pending,
        }
    }

    /// Refuses a new update that would become an alias of a pruned one. Its key has expired on the log's clock, but not
    /// by the timestamps if the wall clock was set back or the age limit lowered.
    pub(super) fn check_pruned_uses(
        &self,
        context: &mut Context<'_>,
        content: &Content,
        timestamp_micros: u64,
    ) -> Result<(), PublishError> {
        let tail = self.signer.tail.filter(|tail| tail.slot.seq.roster_version() == context.rosters.current_version());
        let slot = tail.map_or(*Slot::range_of(self.member_id).end(), |tail| tail.slot);
        for (original, content_key) in context.log.storage.list_pruned_uses(slot, content.key_hash, timestamp_micros) {
            let link_ids = self.resolve_links(context.log, content.links.iter().copied());
            if derive_content_key(content.compute_update_digest(link_ids)) == content_key {
                return Err(PublishError::KeyRemembered(original.id));
            }
        }
        Ok(())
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

    /// Makes the id and the requests of `old` lead to `new`.
    pub(super) fn record_replacement(&mut self, log: &mut Log, old: &Header, new: Published) {
        log.append(Record::SavedKey(SavedKey::from_replacement(old.id(), new.reference)));
        requests::inherit_requests(log, old, new.reference);
        self.events.push(Event::Replaced { old: old.id(), new });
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
        self.find_saved_copy_with_links(log, header, header.links(), &[])
    }

    /// `links` has a copy of each link of `header`. A link that has left the outbox undelivered no longer resolves.
    /// `removed_heads` has the undelivered first messages of the incarnations that have left the outbox.
    pub(super) fn find_saved_copy_with_links(
        &self,
        log: &mut Log,
        header: &Header,
        links: impl Iterator<Item = MessageRef>,
        removed_heads: &[&Header],
    ) -> Option<Published> {
        let saved = self.find_saved(log, header.key_hash(), header.timestamp_micros())?;
        let content_key = derive_content_key(header.compute_update_digest(self.resolve_links(log, links)));
        let later_use =
            self.find_later_use(log, content_key, header.compute_unlinked_digest(), header.timestamp_micros());
        let mut copies = [Some(saved), later_use].into_iter().filter_map(|copy| select_copy(content_key, [copy]));
        copies.find(|copy| !self.is_earlier_update(log, copy.reference, header, removed_heads))
    }

    /// Returns whether the undelivered `header` is a new update for the receivers of `saved`, which has its key: it has
    /// another timestamp and descends from `saved`. The key had then expired, although a raised age limit revives it.
    fn is_earlier_update(&self, log: &mut Log, saved: MessageRef, header: &Header, removed_heads: &[&Header]) -> bool {
        let key = log.storage.find_saved_key(header.key_hash(), true).filter(|key| key.reference == saved);
        let saved_micros = (key.and_then(|key| key.timestamp_micros))
            .or_else(|| Some(log.storage.read_message(saved)?.header().timestamp_micros()));
        if saved_micros.is_none_or(|micros| micros.abs_diff(header.timestamp_micros()) <= MAX_COPY_OFFSET_MICROS)
            || header.slot() < saved.slot
            || log.storage.get_delivered_id(header.slot()) == Some(header.id())
        {
            return false;
        }
        let (mut ancestor, mut prev) = (header.slot(), Some(header.slot()));
        while let Some(slot) = prev.filter(|slot| slot.chain() > saved.slot.chain()) {
            let pending = self.outbox.range(slot.chain().seq..).next().map(|pending| &pending.header);
            let mut heads = [header].into_iter().chain(removed_heads.iter().copied()).chain(pending);
            let head = heads.find(|head| head.slot() == slot.chain()).cloned().or_else(|| {
                let id = log.storage.get_delivered_id(slot.chain())?;
                Some(log.storage.read_message(MessageRef { slot: slot.chain(), id })?.header().clone())
            });
            (ancestor, prev) = (slot, head.and_then(|head| Some(head.prev()?.slot)));
        }
        if prev >= Some(saved.slot) {
            return true;
        }
        // An incarnation that bypasses `saved` may have an alias of it.
        let alias = log.storage.find_by_key(self.member_id, derive_alias_key(saved.id, ancestor.seq.roster_version()));
        let alias = alias.filter(|alias| (ancestor.chain()..=ancestor).contains(&alias.slot));
        alias
            .and_then(|alias| log.storage.read_message(alias))
            .is_some_and(|alias| !is_signed_again(header, alias.header()))
    }

    /// Returns the log's key, or else the one that is kept for the queued update with `timestamp_micros`.
    fn find_key(
        &self,
        log: &mut Log,
        key_hash: KeyHash,
        may_be_retained: bool,
        timestamp_micros: u64,
    ) -> Option<SavedKey> {
        let queued_key = || self.queued_keys.get(&key_hash).filter(|&&(micros, _)| micros == timestamp_micros)?.1;
        log.storage.find_saved_key(key_hash, may_be_retained).or_else(queued_key)
    }

    fn find_saved(&self, log: &mut Log, key_hash: KeyHash, timestamp_micros: u64) -> Option<Candidate> {
        let retained = log.storage.find_by_key(self.member_id, key_hash);
        if let Some(key) = self.find_key(log, key_hash, retained.is_some(), timestamp_micros) {
            let is_expired = is_key_expired(log, &key, timestamp_micros);
            return (!is_expired).then(|| (create_saved(log, key.reference), Some(key.content_key)));
        }
        // A delivery of log format 1 or 2 has no saved key, nor has one that was fetched without room for it.
        self.read_candidate(log, retained?, timestamp_micros)
    }

    /// Returns the delivery with `content_key` if an earlier update has the same idempotency key.
    fn find_later_use(
        &self,
        log: &mut Log,
        content_key: KeyHash,
        unlinked_digest: UpdateDigest,
        timestamp_micros: u64,
    ) -> Option<Candidate> {
        let Some(reference) = log.storage.find_by_key(self.member_id, content_key) else {
            let reference = log.storage.find_by_key(self.member_id, derive_content_key(unlinked_digest))?;
            return self.read_candidate(log, reference, timestamp_micros).filter(|(_, key)| *key == Some(content_key));
        };
        self.read_candidate(log, reference, timestamp_micros).map(|(saved, _)| (saved, Some(content_key)))
    }

    /// Returns `None` if the key of the retained delivery `reference` has expired at `timestamp_micros`.
    fn read_candidate(&self, log: &mut Log, reference: MessageRef, timestamp_micros: u64) -> Option<Candidate> {
        let Some(message) = log.storage.read_message(reference) else {
            return Some((create_saved(log, reference), None));
        };
        let age_micros = timestamp_micros.saturating_sub(message.header().timestamp_micros());
        (age_micros <= log.storage.get_max_age_micros() || log.storage.predates_saved_keys(reference.slot))
            .then(|| (create_saved(log, reference), Some(self.compute_content_key(log, message.header()))))
    }

    /// Saves the key of the delivered `header`. `reference` is the first delivery of its update.
    pub(super) fn save_key(
        &mut self,
        log: &mut Log,
        unix_micros: u64,
        header: &Header,
        (reference, digest): (MessageRef, UpdateDigest),
        is_from_client: bool,
    ) {
        let (key_hash, content_key) = (header.key_hash(), derive_content_key(digest));
        // The holder of a stolen signing key must not expire a client's key with a timestamp in the future.
        let timestamp_micros =
            Some(header.timestamp_micros()).filter(|&micros| is_from_client || micros <= unix_micros);
        let key = SavedKey { key_hash, reference, content_key, is_from_client, timestamp_micros, request_digest: None };
        let queued_micros =
            self.queued_keys.get(&key_hash).map_or(u64::MAX, |&(micros, _)| micros).min(self.min_queued_micros);
        // Expired keys of fetched messages would fill the share. A pending copy needs the key however old it is, and a
        // queued retry needs it if it was valid when that was accepted.
        if is_from_client
            || !key.is_expired_at(unix_micros.min(queued_micros), log.storage.get_max_age_micros())
            || self.outbox.find_by_key(key_hash).is_some()
        {
            log.append(Record::SavedKey(key));
            if let Some((_, queued_key)) = self.queued_keys.get_mut(&key_hash) {
                *queued_key = log.storage.find_saved_key(key_hash, true);
            }
        }
    }

    /// See [`crate::engine::Engine::restore_queued_timestamp`].
    pub fn record_queued_update(&mut self, log: &mut Log, key_hash: KeyHash, timestamp_micros: u64) {
        self.queued_keys.insert(key_hash, (timestamp_micros, log.storage.find_saved_key(key_hash, true)));
    }

    fn compute_content_key(&self, log: &mut Log, header: &Header) -> KeyHash {
        derive_content_key(self.compute_digest(log, header))
    }

    pub(super) fn compute_digest(&self, log: &mut Log, header: &Header) -> UpdateDigest {
        header.compute_update_digest(self.resolve_links(log, header.links()))
    }

    /// Returns the id of the first delivered copy of each link, or its own id if there is none.
    fn resolve_links(&self, log: &mut Log, links: impl Iterator<Item = MessageRef>) -> Vec<MessageId> {
        let (links, mut first_ids) = (Vec::from_iter(links), BTreeMap::new());
        // A thread of pending replies can be too deep for recursion.
        let mut stack = links.clone();
        while let Some(link) = stack.pop() {
            if !first_ids.contains_key(&link) {
                match self.find_first_id(log, link, &first_ids) {
                    Ok(id) => _ = first_ids.insert(link, id.unwrap_or(link.id)),
                    Err(unresolved) => stack.extend([link].into_iter().chain(unresolved)),
                }
            }
        }
        links.iter().map(|link| first_ids[link]).collect()
    }

    /// Returns the id of another, earlier delivery of the update in `link`. An error lists the links of `link` that the
    /// result depends on, and that `first_ids` lacks.
    fn find_first_id(
        &self,
        log: &mut Log,
        link: MessageRef,
        first_ids: &BTreeMap<MessageRef, MessageId>,
    ) -> Result<Option<MessageId>, Vec<MessageRef>> {
        let Some(Pending { header, .. }) = self.outbox.find_by_id(link.id) else {
            return Ok(log.storage.find_duplicate_of(link));
        };
        let retained = log.storage.find_by_key(self.member_id, header.key_hash());
        let key = log.storage.find_saved_key(header.key_hash(), retained.is_some());
        let Some(key) = key.filter(|key| !is_key_expired(log, key, header.timestamp_micros())) else { return Ok(None) };
        if key.timestamp_micros.is_some_and(|micros| is_same_request_time(micros, header.timestamp_micros())) {
            return Ok(Some(key.reference.id));
        }
        if self.is_earlier_update(log, key.reference, header, &[]) {
            return Ok(None);
        }
        // Another request has saved the key. After a disk loss, it can have had other content.
        let unresolved = Vec::from_iter(header.links().filter(|link| !first_ids.contains_key(link)));
        if !unresolved.is_empty() {
            return Err(unresolved);
        }
        let digest = header.compute_update_digest(header.links().map(|link| first_ids[&link]));
        Ok((derive_content_key(digest) == key.content_key).then_some(key.reference.id))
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

fn is_key_expired(log: &mut Log, key: &SavedKey, timestamp_micros: u64) -> bool {
    key.is_expired_at(timestamp_micros, log.storage.get_max_age_micros())
        && (!key.is_from_client || precedes_restore(log, key.reference.slot))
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
