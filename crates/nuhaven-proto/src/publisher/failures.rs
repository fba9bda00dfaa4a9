//! The signed updates that this node has stopped sending. Each stays until a client discards it or uses its key again,
//! or until the network delivers it or a copy of it.

use super::outbox::Pending;
use super::{Context, Publisher};
use crate::durability::Log;
use crate::engine::{Event, FailedUpdate, PublishState};
use crate::message::{Header, Message};
use crate::storage::{FailureCause, Origin, Record, Recovered, UnsavedUpdate, to_displaced_reference};
use crate::types::{KeyHash, MessageId, MessageRef};

impl Publisher {
    pub(super) fn restore_unsaved_updates(&mut self, recovered: &Recovered) {
        for (&reference, &UnsavedUpdate { key_hash, failure }) in &recovered.unsaved_updates {
            let header = self.outbox.find_by_id(reference.id).map(|pending| pending.header.clone());
            if let Some(cause) = failure {
                if header.is_some() {
                    self.outbox.remove(reference.slot.seq);
                }
                self.damaged_messages.remove(&reference.id);
                self.retired_ids.insert(reference.id);
                self.unchecked_failures.insert((reference, key_hash));
                self.failed_updates.insert(key_hash, FailedUpdate { reference, key_hash, header, cause, batch: 0 });
            } else if header.is_none() {
                self.damaged_messages.insert(reference.id, (reference.slot, Some(key_hash)));
            }
        }
    }

    pub fn count_failed(&self) -> usize {
        self.failed_updates.len()
    }

    /// In the order of their slots.
    pub fn list_failed(&self) -> Vec<FailedUpdate> {
        // A crash can separate a retry from the removal of the failure.
        let is_retried = |key_hash| self.outbox.find_by_key(key_hash).is_some_and(|pending| pending.is_from_client);
        let mut updates =
            Vec::from_iter(self.failed_updates.values().filter(|update| !is_retried(update.key_hash)).cloned());
        updates.sort_by_key(|update| update.reference);
        updates
    }

    pub fn read_failed(&self, log: &mut Log, id: MessageId) -> Option<Message> {
        let reference = self.failed_updates.values().find(|update| update.reference.id == id)?.reference;
        log.storage.read_message(to_displaced_reference(reference)).or_else(|| log.storage.read_message(reference))
    }

    /// Returns the batch that makes the removal durable, or `None` if no failed update has `key_hash`.
    pub fn discard_failed(&mut self, log: &mut Log, key_hash: KeyHash) -> Option<u64> {
        let reference = self.failed_updates.remove(&key_hash)?.reference;
        log.append(Record::Origin(reference, Origin::Retired));
        log.append(Record::Discard(to_displaced_reference(reference)));
        log.append(Record::Unsaved(reference, None));
        Some(log.request_sync())
    }

    /// Replaces each of `unchecked_failures` that has a saved copy. An update precedes its replies, so they find that copy.
    pub(super) fn replace_failed_updates(&mut self, context: &mut Context<'_>) {
        let frontier = context.broadcast.frontier();
        while let Some((_, key_hash)) = self.unchecked_failures.pop_first() {
            let Some(header) = self.failed_updates.get(&key_hash).and_then(|failed| failed.header.clone()) else {
                continue;
            };
            let mut links = Vec::from_iter(header.links());
            self.update_links(context.log, frontier, &mut links);
            if links.iter().all(|link| frontier.contains(link.slot))
                && let Some(saved) = self.find_saved_copy_with_links(context.log, &header, links.into_iter(), &[])
            {
                self.record_replacement(context.log, &header, saved);
                self.discard_failed(context.log, key_hash);
            }
        }
    }

    /// `pending` must have left the outbox. Its content stays readable.
    pub(super) fn fail_pending(&mut self, log: &mut Log, pending: &Pending, cause: FailureCause) {
        let header = &pending.header;
        self.record_failure(log, header.reference(), header.key_hash(), Some(header.clone()), cause);
        if let Some(message) = log.storage.read_message(header.reference()).filter(|_| !pending.is_displaced) {
            log.append(Record::Displaced(&message));
        }
    }

    /// Fails the messages that were unreadable at start-up and that no peer has supplied. A later start might be able
    /// to read them, and would send them behind newer ones.
    pub(super) fn fail_damaged_messages(&mut self, log: &mut Log) {
        for (id, (slot, key_hash)) in std::mem::take(&mut self.damaged_messages) {
            let reference = MessageRef { slot, id };
            let mut has_copy = |key_hash| {
                self.find_published(log, key_hash, 0).is_some_and(|copy| copy.state != PublishState::Restored)
            };
            if let Some(key_hash) = key_hash.filter(|&key_hash| !has_copy(key_hash)) {
                self.record_failure(log, reference, key_hash, None, FailureCause::Damaged);
            } else {
                log.append(Record::Origin(reference, Origin::Retired));
                log.append(Record::Unsaved(reference, None));
            }
        }
    }

    fn record_failure(
        &mut self,
        log: &mut Log,
        reference: MessageRef,
        key_hash: KeyHash,
        header: Option<Header>,
        cause: FailureCause,
    ) {
        tracing::error!(id = %reference.id, %cause, "a pending update has failed");
        log.append(Record::Unsaved(reference, Some(UnsavedUpdate { key_hash, failure: Some(cause) })));
        self.discard_failed(log, key_hash);
        let update = FailedUpdate { reference, key_hash, header, cause, batch: log.request_sync() };
        self.events.push(Event::Failed(update.clone()));
        self.failed_updates.insert(key_hash, update);
    }
}
