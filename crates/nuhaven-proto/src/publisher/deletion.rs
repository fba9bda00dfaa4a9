//! Deletes an update that is queued or has failed, and keeps an automatic retry from sending it.
//!
//! The log keeps a *tombstone* among its saved keys. It is younger than the first attempt, so the key horizon refuses the
//! retry once the tombstone has expired.

use super::Publisher;
use super::api::{Deletion, FailureCause, PublishError, UpdateState};
use super::outbox::Request;
use crate::durability::Log;
use crate::message::OutboxId;
use crate::storage::{Record, SavedKey, derive_content_key};
use crate::types::{KeyHash, MessageRef};

impl Publisher {
    /// Removes a queued or failed update. Returns the batch that makes that durable too.
    pub fn delete_update(&mut self, log: &mut Log, outbox_id: OutboxId) -> Option<(Deletion, u64)> {
        let number = self.find_in_outbox(outbox_id.to_id())?;
        let update = self.outbox.get(number);
        // Without a client's key, a request of this process has had no earlier attempt.
        let is_first_attempt = |request: &Request| {
            update.accepted_at.is_some() && request.bare_key_hash.is_none() && request.first_attempt_micros.is_none()
        };
        let was_never_sent = match update.state() {
            UpdateState::Pending | UpdateState::Saved => return None,
            UpdateState::Queued => self.tip.is_some() || update.request().is_some_and(is_first_attempt),
            UpdateState::Failed(FailureCause::UnknownOutcome | FailureCause::Overtaken | FailureCause::Damaged) => {
                false
            }
            UpdateState::Failed(_) => update.reference().is_none() && self.tip.is_some(),
        };
        let deletion = if was_never_sent { Deletion::NeverSent } else { Deletion::OutcomeUnknown };
        let key_hash = derive_tombstone_key(update.outbox_id(), deletion);
        log.append(Record::SavedKey(SavedKey::from_reference(key_hash, MessageRef::default())));
        self.outbox.remove(log, number);
        Some((deletion, log.request_sync()))
    }
}

/// Refuses a retry of a deleted update. A request without `first_attempt` publishes it again.
pub(super) fn check_tombstone(log: &mut Log, request: &Request) -> Result<(), PublishError> {
    if request.first_attempt_micros.is_none() {
        return Ok(());
    }
    let outbox_id = OutboxId::new(request.key_hash, request.digest);
    // If it was deleted twice, one unknown outcome suffices.
    let mut deletions = [Deletion::OutcomeUnknown, Deletion::NeverSent].into_iter();
    let deletion =
        deletions.find(|&deletion| log.storage.find_saved_key(derive_tombstone_key(outbox_id, deletion)).is_some());
    deletion.map_or(Ok(()), |deletion| Err(PublishError::Deleted(deletion)))
}

fn derive_tombstone_key(outbox_id: OutboxId, deletion: Deletion) -> KeyHash {
    let context = match deletion {
        Deletion::NeverSent => "nuhaven 1 deleted unsent update",
        Deletion::OutcomeUnknown => "nuhaven 1 deleted update",
    };
    derive_content_key(blake3::derive_key(context, &outbox_id.to_id().0))
}
