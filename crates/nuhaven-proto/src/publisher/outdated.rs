//! Detects that this member has signed messages with another data directory, as after a restore or a disk loss.
//!
//! That directory may have sent, failed or deleted the updates that earlier processes left unsaved in this one, and
//! clients must not read them after its newer updates. A [`Record::Outdated`] says so. It precedes the first record of
//! the other directory's message, so no crash leaves that message in the log without it.

use super::outbox::Pending;
use super::updates::find_reference;
use super::{Publisher, find_replacement};
use crate::durability::Log;
use crate::storage::{OutdatedUpdates, Record, Recovered, SavedKey, derive_content_key};
use crate::types::{KeyHash, MemberId, MessageId, MessageRef, Slot};

/// Returns the log's last [`Record::Outdated`]. Log formats 1 to 3 have none, so their last incarnation is outdated if
/// it does not follow every delivered one.
pub fn restore_outdated_updates(member_id: MemberId, recovered: &Recovered) -> OutdatedUpdates {
    let is_outdated = |opened: Slot| {
        let first = recovered.messages.iter().find(|header| header.slot() == opened);
        let mut delivered = recovered.frontier.chains_of(member_id).map(|chain| chain.last.chain());
        delivered.any(|chain| {
            // A copy that is signed at a roster change skips its original.
            let is_skipped = chain.seq.roster_version() == opened.seq.roster_version()
                && first.is_some_and(|first| first.prev().map(|prev| prev.slot) < Some(chain));
            chain > opened || is_skipped
        })
    };
    recovered.outdated_updates.unwrap_or_else(|| OutdatedUpdates {
        last_incarnation: recovered.last_incarnation.filter(|&seq| is_outdated(Slot { sender: member_id, seq })),
        queue_end: 0,
    })
}

/// Records that the log's clock has missed some time after the own message in `last`. The entry outlives that message's key.
fn mark_restore(log: &mut Log, last: Slot) {
    let key = SavedKey::from_reference(derive_restore_key(), MessageRef { slot: last, ..MessageRef::default() });
    // An entry supersedes only one with another content key.
    log.append(Record::SavedKey(SavedKey { content_key: KeyHash::from_key(&last.seq.0.to_le_bytes()), ..key }));
}

/// Returns whether this member has used another data directory since the own message in `slot`.
pub fn precedes_restore(log: &mut Log, slot: Slot) -> bool {
    find_reference(log, derive_restore_key()).is_some_and(|last| slot <= last.slot)
}

fn derive_restore_key() -> KeyHash {
    derive_content_key(blake3::derive_key("nuhaven 1 restore", &[]))
}

impl Publisher {
    /// See [`crate::engine::Engine::restore_queue_end`].
    pub fn restore_queue_end(&mut self, queue_end: u64) -> u64 {
        self.earlier_updates.queue_end = self.earlier_updates.queue_end.max(queue_end);
        self.earlier_updates.queue_end
    }

    /// Returns the lowest number of an update that this process queues.
    pub fn get_first_queue_number(&self) -> u64 {
        self.earlier_updates.queue_end
    }

    pub fn is_queue_number_outdated(&self, number: u64) -> bool {
        number < self.outdated_updates.queue_end
    }

    pub(super) fn is_chain_outdated(&self, slot: Slot) -> bool {
        Some(slot.chain().seq) <= self.outdated_updates.last_incarnation
    }

    pub(super) fn is_outdated(&self, pending: &Pending) -> bool {
        pending.is_from_client && pending.is_from_earlier_process() && self.is_chain_outdated(pending.header.slot())
    }

    /// Marks the updates of earlier processes as outdated, unless this log has signed the own message in `slot`, whose
    /// `id` may be unknown. It must precede the record that stores, delivers or skips that message.
    pub fn check_origin(&mut self, log: &mut Log, slot: Slot, id: Option<MessageId>) {
        let mut updates = self.earlier_updates;
        // A message in an incarnation of this log overtakes no signed update: it follows them, or its key is stolen.
        let first_pending = self.outbox.range(slot.chain().seq..).next().filter(|pending| pending.is_from_client);
        let own_slots = [self.last_recovered_incarnation, first_pending.map(|pending| pending.header.slot())];
        if own_slots.into_iter().flatten().any(|own| own.chain() == slot.chain()) {
            updates.last_incarnation = self.outdated_updates.last_incarnation;
        }
        if let Some(horizon) = self.queue_horizon.filter(|horizon| slot.chain().seq <= horizon.last_incarnation) {
            updates.queue_end = updates.queue_end.min(horizon.first_number).max(self.outdated_updates.queue_end);
        }
        let unmarked_seq = self.last_recovered_seq.filter(|_| !self.is_restore_marked);
        if (updates == self.outdated_updates && unmarked_seq.is_none())
            || id.is_some_and(|id| self.is_known_message(log, id))
        {
            return;
        }
        self.is_restore_marked = true;
        unmarked_seq.into_iter().for_each(|seq| mark_restore(log, Slot { seq, ..slot }));
        if updates != self.outdated_updates {
            tracing::info!(?slot, "found a message of this member that this data directory has not signed");
            self.outdated_updates = updates;
            log.append(Record::Outdated(updates));
        }
    }

    fn is_known_message(&self, log: &mut Log, id: MessageId) -> bool {
        self.is_from_client(id)
            || self.retired_ids.contains(&id)
            || self.failed_updates.values().any(|update| update.reference.id == id)
            || find_replacement(log, id).is_some()
    }
}
