//! Signs the queued updates, in order, as soon as the engine may sign.

use std::{sync::Arc, time::Duration};

use nuhaven_proto::engine::{PublishError, PublishState, Published};
use nuhaven_proto::message::Content;

use super::queue::{Metadata, QueuedUpdate, create_damage_error};
use super::{Outbox, create_unresolved_link, resolve_own_links};
use crate::api::{ApiError, ApiResult, check_storage, run_blocking, wait_until_durable};
use crate::driver::EventLoop;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the time of one job on the engine thread.
const MAX_UPDATES_PER_JOB: usize = 64;

impl Outbox {
    /// Runs until the runtime stops.
    pub async fn run_signer(self: Arc<Self>) {
        loop {
            while self.queue.has_waiting_update() {
                if let Err(ApiError(problem)) = self.sign_queue().await {
                    tracing::debug!(cause = problem.detail, "the queued updates must wait");
                }
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            self.queue_changed.notified().await;
        }
    }

    /// Signs every waiting update or records why it has failed. An error is the reason why some must wait.
    pub(super) async fn sign_queue(self: &Arc<Self>) -> ApiResult<()> {
        if !self.queue.has_waiting_update() {
            return Ok(());
        }
        check_storage(&self.handle)?;
        // Recovery may bring the roster that lists this node's key, so no refusal is final before it ends.
        if self.is_recovering() {
            return Err(PublishError::Recovering.into());
        }
        self.change_queue(async |outbox| {
            let mut updates = outbox.queue.list_updates();
            updates.retain(|update| update.is_waiting());
            for updates in updates.chunks(MAX_UPDATES_PER_JOB) {
                outbox.sign_updates(updates).await?;
            }
            Ok(())
        })
        .await
    }

    async fn sign_updates(&self, updates: &[Arc<QueuedUpdate>]) -> ApiResult<()> {
        let (queue, listed) = (self.queue.clone(), updates.to_vec());
        let payloads: Vec<_> =
            run_blocking(move || listed.iter().map(|update| queue.read_payload(update)).collect()).await;
        let mut requests = Vec::new();
        for (update, payload) in updates.iter().zip(payloads) {
            match payload {
                Ok(payload) => {
                    let Metadata { links, content_type, .. } = update.metadata.clone();
                    let links = links.into_iter().map(create_unresolved_link).collect();
                    let mut content = Content { links, content_type, key_hash: update.key_hash, payload };
                    self.resolve_delivered_links(&mut content)?;
                    requests.push((update.clone(), content));
                }
                Err(error) => self.record_failure(update, create_damage_error(&error)).await?,
            }
        }
        let results = self.handle.call(|event_loop| submit_updates(event_loop, requests)).await?;
        let (mut signed, mut last_batch, mut outcome) = (Vec::new(), 0, Ok(()));
        for (update, result) in results {
            match result {
                // A peer supplied this message after a disk loss. It may never be delivered, so the update stays.
                Ok(Published { state: PublishState::Restored, .. }) => {}
                Ok(Published { batch, .. }) => {
                    last_batch = last_batch.max(batch);
                    signed.push(update);
                }
                Err(error) if error.is_transient() => outcome = Err(error),
                Err(error) => self.record_failure(&update, error).await?,
            }
        }
        wait_until_durable(&self.handle, last_batch).await?;
        self.access_files(move |queue| queue.remove_updates(&signed)).await?;
        outcome
    }

    async fn record_failure(&self, update: &QueuedUpdate, ApiError(problem): ApiError) -> ApiResult<()> {
        tracing::warn!(error = problem.detail, "a queued update cannot be sent");
        let mut update = update.clone();
        update.metadata.error = Some(*problem);
        self.access_files(|queue| {
            let payload = queue.read_payload(&update).unwrap_or_default();
            queue.write_update(update, &payload)
        })
        .await
    }
}

/// Stops after the first update that must wait, so that no later one overtakes it.
fn submit_updates(
    event_loop: &mut EventLoop,
    requests: Vec<(Arc<QueuedUpdate>, Content)>,
) -> Vec<(Arc<QueuedUpdate>, ApiResult<Published>)> {
    let now = event_loop.now();
    let (engine, mut results) = (event_loop.engine(), Vec::new());
    for (update, mut content) in requests {
        resolve_own_links(engine, &mut content);
        let result = engine.publish(now, content).map_err(|error| match error {
            PublishError::UnknownLink(id) if engine.find_pending(id).is_some() => PublishError::Recovering.into(),
            error => ApiError::from(error),
        });
        let must_wait = result.as_ref().is_err_and(ApiError::is_transient);
        results.push((update, result));
        if must_wait {
            break;
        }
    }
    results
}
