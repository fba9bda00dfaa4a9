//! Finds the pending messages whose update is saved already. Such a message is still sent, because other members may
//! lack the saved one, but a client must not be told that its update is pending.

use super::Publisher;
use crate::durability::Log;
use crate::engine::Published;
use crate::types::{KeyHash, MessageId, MessageRef, Seq};

impl Publisher {
    /// Returns the delivery that has saved the update of a client's pending message `id`.
    pub fn find_saved_original(&self, log: &mut Log, id: MessageId) -> Option<Published> {
        let pending = self.outbox.find_by_id(id)?;
        let may_be_saved = pending.is_from_client && pending.has_saved_copy != Some(false);
        may_be_saved.then(|| self.find_saved_copy(log, &pending.header))?
    }

    pub fn list_pending_ids(&self, key_hash: KeyHash) -> Vec<MessageId> {
        self.outbox.iter_by_key(key_hash).map(|pending| pending.header.id()).collect()
    }

    /// Iterates over the pending messages of clients that [`Self::record_copy_check`] has no result for.
    pub fn iter_unchecked_messages(&self) -> impl Iterator<Item = MessageRef> {
        let unchecked =
            self.outbox.range(..).filter(|pending| pending.is_from_client && pending.has_saved_copy.is_none());
        unchecked.map(|pending| pending.header.reference())
    }

    pub fn record_copy_check(&mut self, seq: Seq, has_saved_copy: bool) {
        self.outbox.set_has_saved_copy(seq, Some(has_saved_copy));
    }

    pub(super) fn reset_copy_checks(&mut self, key_hash: KeyHash) {
        for seq in Vec::from_iter(self.outbox.iter_by_key(key_hash).map(|pending| pending.header.slot().seq)) {
            self.outbox.set_has_saved_copy(seq, None);
        }
    }
}
