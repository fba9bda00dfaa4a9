//! Deletes an update that is queued or has failed, and keeps an automatic retry from sending it.
//!
//! The log keeps a *tombstone* among its saved keys. It is younger than the first attempt, so the key horizon refuses the
//! retry once the tombstone has expired.
//!
//! A disk loss or a restore loses the tombstone. A fence therefore follows each deletion, and it and all later ones state
//! that. The voters show the last one to the next data directory, which refuses every retry with an unknown key from before it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::api::{Deletion, FailureCause, PublishError, UpdateState};
use super::outbox::Request;
use super::{Context, Publisher};
use crate::broadcast::compute_incarnation_rate;
use crate::durability::{EntryKind, Log};
use crate::fence::FenceRequest;
use crate::message::OutboxId;
use crate::storage::{Record, SavedKey, derive_content_key};
use crate::types::{KeyHash, MessageRef};

/// The last fence of another data directory that has deleted updates, or zeros if only this one has.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct DeletionHorizon {
    term: u32,
    fence_micros: u64,
    /// Until then, that directory may have deleted further updates without a fence.
    end_micros: u64,
    discovery_micros: u64,
}

impl DeletionHorizon {
    /// A fence that is dated after `now_micros` may be far in the future, so the time of its discovery replaces it.
    pub fn get_micros(self, now_micros: u64) -> u64 {
        if self.fence_micros <= now_micros { self.end_micros.min(now_micros) } else { self.discovery_micros }
    }
}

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
        save_deletion_marker(log, update.outbox_id().key_hash);
        // One fence covers all updates that have failed before it. A snapshot may hold a queued one after any fence.
        let fence = self.state.prepare.map(|prepare| prepare.request).filter(FenceRequest::follows_deletion);
        let fence_micros = fence.map(|fence| fence.timestamp_micros);
        self.has_unfenced_deletion |= update.failure.is_none() || fence_micros <= Some(update.timestamp_micros());
        self.outbox.remove(log, number);
        log.set_entry(EntryKind::DeletionHorizon.to_key(0), self.deletion_horizon.get_or_insert_default());
        Some((deletion, log.request_sync()))
    }

    /// While this holds, no original is signed, so the voters know of a deletion before any newer update.
    pub(super) fn is_deletion_fence_due(&self, context: &Context<'_>) -> bool {
        self.has_unfenced_deletion && context.now.monotonic >= self.deletion_fence_time
    }

    /// Each fence costs an incarnation. Deletions use at most half of those that the sender regains, or they could block it.
    pub(super) fn compute_deletion_fence_interval(&self, context: &Context<'_>) -> Duration {
        Duration::from_secs_f64(2.0 / compute_incarnation_rate(context.frontier, self.member_id))
    }

    /// Handles a `request` of another data directory.
    pub(super) fn raise_deletion_horizon(&mut self, context: &mut Context<'_>, request: FenceRequest) {
        if request.follows_deletion() && self.deletion_horizon.is_none_or(|horizon| request.term > horizon.term) {
            // A voter keeps only the last two requests, so the fence of this directory must state the deletion too.
            self.has_unfenced_deletion |= self.deletion_horizon.is_none();
            let (fence_micros, discovery_micros) = (request.timestamp_micros, context.now.unix_micros);
            let interval_micros = self.compute_deletion_fence_interval(context).as_micros() as u64;
            let max_micros = if fence_micros <= discovery_micros { discovery_micros } else { u64::MAX };
            let end_micros = fence_micros.saturating_add(interval_micros).min(max_micros);
            let horizon = DeletionHorizon { term: request.term, fence_micros, end_micros, discovery_micros };
            context.log.set_entry(EntryKind::DeletionHorizon.to_key(0), self.deletion_horizon.insert(horizon));
        }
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

/// Release 0.9.0 reads no tombstone, but refuses a request whose key belongs to other content. The marker would replace a
/// fetched key, so only a `key_hash` that is known to be unused gets one.
fn save_deletion_marker(log: &mut Log, key_hash: KeyHash) {
    log.storage.suspend_read_retries();
    let key = log.storage.find_saved_key(key_hash);
    if log.storage.resume_read_retries().is_ok() && key.is_none() {
        let marker = SavedKey::from_reference(key_hash, MessageRef::default());
        log.append(Record::SavedKey(SavedKey { is_from_client: false, ..marker }));
    }
}

/// Returns whether `key` is the marker of a deletion for release 0.9.0, and no use of the key.
pub(super) fn is_deletion_marker(key: &SavedKey) -> bool {
    key.reference == MessageRef::default()
}

fn derive_tombstone_key(outbox_id: OutboxId, deletion: Deletion) -> KeyHash {
    let context = match deletion {
        Deletion::NeverSent => "nuhaven 1 deleted unsent update",
        Deletion::OutcomeUnknown => "nuhaven 1 deleted update",
    };
    derive_content_key(blake3::derive_key(context, &outbox_id.to_id().0))
}
