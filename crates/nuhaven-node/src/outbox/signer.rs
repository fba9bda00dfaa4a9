//! Signs the queued updates, in order, as soon as the engine may sign.

use std::{sync::Arc, time::Duration};

use nuhaven_proto::engine::{NodeState, PublishError, PublishState, Published};
use nuhaven_proto::message::Content;
use nuhaven_proto::types::MessageId;

use super::directory::is_read_error;
use super::queue::{QueuedUpdate, Source, create_damage_error};
use super::{Outbox, find_failed};
use crate::api::{ApiError, ApiResult, check_storage, read_engine, wait_until_durable};
use crate::driver::EventLoop;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the time of one job on the engine thread.
pub const MAX_UPDATES_PER_JOB: usize = 64;

/// Until the recovery ends, the engine may not know that a queued update is outdated.
#[derive(Clone, Copy, PartialEq, Eq)]
enum History {
    Unchecked,
    Checked,
}

/// The result of one job on the engine thread.
#[derive(Default)]
struct Submission {
    signed: Vec<Arc<QueuedUpdate>>,
    last_batch: u64,
    /// The outbox ids of the updates whose message has their bare key hash, each with the id of that message.
    bare_key_ids: Vec<(MessageId, MessageId)>,
    /// The update at which the job stopped, so that no later one overtakes it before its failure is durable.
    refusal: Option<(Arc<QueuedUpdate>, ApiError)>,
}

impl Outbox {
    /// Runs until the runtime stops.
    pub async fn run_signer(self: Arc<Self>) {
        // Removes the files of the job that a crash has interrupted. Their keys could expire during a long recovery.
        let _ = self.change_queue(async |outbox| outbox.sign_updates(History::Unchecked).await).await;
        for poll_index in 0.. {
            let problem = self.sign_queue().await.err().map(|ApiError(problem)| problem);
            if let Some(problem) = &problem {
                tracing::trace!(cause = problem.detail, "the queued updates must wait");
            }
            let read_error = problem.filter(|problem| problem.code == "damaged");
            self.handle.set_queue_read_error(
                read_error.map(|problem| format!("queued and new updates wait for a failed read: {}", problem.detail)),
            );
            self.remove_saved_updates(poll_index).await;
            // After an error, a later poll checks the update again.
            let _ = self.remove_obsolete_update(poll_index).await;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Removes the waiting updates that repeat a saved one, whose key could expire before the engine may sign.
    /// `poll_index` selects up to [`MAX_UPDATES_PER_JOB`] updates in round-robin order.
    async fn remove_saved_updates(self: &Arc<Self>, poll_index: u64) {
        let mut updates = self.queue.list_updates();
        updates.retain(|update| update.is_waiting());
        let mut chunks = updates.chunks(MAX_UPDATES_PER_JOB);
        let index = poll_index.checked_rem(chunks.len() as u64).unwrap_or(0);
        for update in chunks.nth(index as usize).unwrap_or_default() {
            // After an error, a later poll checks the update again.
            let _ = self.remove_saved_update(update.clone()).await;
        }
    }

    /// A conflict does not fail `update`, because a recovery may still fetch a later use of its key.
    async fn remove_saved_update(self: &Arc<Self>, update: Arc<QueuedUpdate>) -> ApiResult<()> {
        check_storage(&self.handle)?;
        let is_saved = |published: &Published| published.state == PublishState::Saved;
        let mut key_hashes = update.metadata.bare_key_hash.into_iter().chain([update.key_hash]);
        let timestamp_micros = update.metadata.timestamp_micros;
        let has_key = read_engine(&self.handle, move |engine| {
            key_hashes.any(|key_hash| engine.find_published_at(key_hash, timestamp_micros).is_some())
        });
        if !has_key.await? {
            return Ok(());
        }
        let Some(Ok(payload)) = self.read_payload_for_client(update.clone()).await else { return Ok(()) };
        let mut content = self.resolve_delivered_links(update.to_content(payload)).await?;
        let (outbox, queued) = (self.clone(), update.clone());
        let search = read_engine(&self.handle, move |engine| {
            outbox.find_signed_copy(engine, &queued, &mut content).map(|copy| (copy, content.key_hash))
        });
        let (copy, key_hash) = search.await??;
        let Some(saved) = copy?.filter(is_saved) else { return Ok(()) };
        wait_until_durable(&self.handle, saved.batch).await?;
        let remove_file = move |outbox: &Self| {
            if !outbox.queue.is_current(&update) {
                return Ok(());
            }
            // A message with the bare key hash has another outbox id.
            let pair = (key_hash != update.key_hash).then_some((update.outbox_id, saved.reference.id));
            outbox.replacements.add_pairs(Vec::from_iter(pair))?;
            outbox.dequeued_ids.lock().insert(update.key_hash, update.outbox_id);
            outbox.queue.remove_updates(&[update])
        };
        self.change_queue(async move |outbox| outbox.change_files(remove_file).await).await
    }

    /// Removes a failed update that was published again, if a disconnection or a crash has left its file.
    /// Each check may read the log on the engine thread, so `poll_index` selects one failed update in round-robin order.
    async fn remove_obsolete_update(self: &Arc<Self>, poll_index: u64) -> ApiResult<()> {
        let mut updates = self.queue.list_updates();
        updates.retain(|update| !update.is_waiting());
        let Some(index) = poll_index.checked_rem(updates.len() as u64) else { return Ok(()) };
        let update = updates.swap_remove(index as usize);
        check_storage(&self.handle)?;
        let (outbox, failed) = (self.clone(), update.clone());
        let search = read_engine(&self.handle, move |engine| outbox.find_retry_message(engine, &failed));
        let Some(published) = search.await? else { return Ok(()) };
        wait_until_durable(&self.handle, published.batch).await?;
        let remove_file = move |outbox: &Self| {
            // A request may have replaced `update` since the search.
            let current = Some(update).filter(|update| outbox.queue.is_current(update));
            outbox.queue.remove_updates(current.as_slice())
        };
        self.change_queue(async move |outbox| outbox.change_files(remove_file).await).await
    }

    /// Signs every waiting update or records why it has failed. An error is the reason why some must wait.
    pub async fn sign_queue(self: &Arc<Self>) -> ApiResult<()> {
        if !self.queue.has_waiting_update() {
            return Ok(());
        }
        check_storage(&self.handle)?;
        self.change_queue(async |outbox| {
            if outbox.handle.call(|event_loop| event_loop.engine().state()).await? == NodeState::Recovering {
                if outbox.queue.get_end_number() > outbox.queue.min_new_number {
                    outbox.save_horizon().await?;
                }
                return Err(PublishError::Recovering.into());
            }
            while outbox.queue.has_waiting_update() {
                outbox.sign_updates(History::Checked).await?;
            }
            outbox.change_files(|outbox| outbox.baseline.remove_file()).await
        })
        .await
    }

    /// Signs or fails at least the first waiting update.
    async fn sign_updates(self: &Arc<Self>, history: History) -> ApiResult<()> {
        let outbox = self.clone();
        let payloads: Vec<_> = self
            .handle
            .access_outbox(move || {
                let updates = outbox.queue.list_updates().into_iter().filter(|update| update.is_waiting());
                updates.take(MAX_UPDATES_PER_JOB).map(|update| (outbox.queue.read_payload(&update), update)).collect()
            })
            .await;
        let (mut requests, mut read_result) = (Vec::new(), Ok(()));
        for (payload, update) in payloads {
            match payload {
                Ok(payload) => {
                    let content = self.resolve_delivered_links(update.to_content(payload)).await?;
                    requests.push((update, content));
                }
                Err(error) if is_read_error(&error) => {
                    read_result = Err(create_damage_error(&error, &update.get_file_name()));
                    break;
                }
                Err(error) => {
                    self.change_files(move |outbox| outbox.queue.mark_damaged((*update).clone(), &error)).await?
                }
            }
        }
        let outbox = self.clone();
        let Submission { signed, last_batch, bare_key_ids, refusal } =
            self.handle.call(move |event_loop| outbox.submit_updates(event_loop, requests, history)).await?;
        wait_until_durable(&self.handle, last_batch).await?;
        self.change_files(move |outbox| {
            outbox.replacements.add_pairs(bare_key_ids)?;
            outbox.queue.remove_updates(&signed)
        })
        .await?;
        match refusal {
            // `keys_full` can last for the whole age limit, so the update fails like a direct publish.
            Some((_, error)) if is_temporary(&error) && error.0.code != "keys_full" => Err(error),
            Some((update, error)) => self.record_failure(&update, error).await,
            None => read_result,
        }
    }

    async fn record_failure(self: &Arc<Self>, update: &QueuedUpdate, ApiError(problem): ApiError) -> ApiResult<()> {
        tracing::warn!(error = problem.detail, "a queued update cannot be sent");
        let mut update = update.clone();
        update.metadata.error = Some(*problem);
        let payload = match self.read_payload(Arc::new(update.clone())).await {
            Err(error) if is_read_error(&error) => return Err(create_damage_error(&error, &update.get_file_name())),
            payload => payload,
        };
        self.change_files(|outbox| match payload {
            Ok(payload) => outbox.queue.write_update(update, &payload),
            Err(error) => outbox.queue.mark_damaged(update, &error),
        })
        .await
    }

    fn submit_updates(
        &self,
        event_loop: &mut EventLoop,
        requests: Vec<(Arc<QueuedUpdate>, Content)>,
        history: History,
    ) -> Submission {
        let mut submission = Submission::default();
        for (update, mut content) in requests {
            match self.submit_update(event_loop, &update, &mut content, history) {
                Ok(Published { reference, batch, .. }) => {
                    if content.key_hash != update.key_hash {
                        submission.bare_key_ids.push((update.outbox_id, reference.id));
                    }
                    submission.last_batch = submission.last_batch.max(batch);
                    self.dequeued_ids.lock().insert(update.key_hash, update.outbox_id);
                    submission.signed.push(update);
                }
                Err(error) => return Submission { refusal: Some((update, error)), ..submission },
            }
        }
        submission
    }

    fn submit_update(
        &self,
        event_loop: &mut EventLoop,
        update: &QueuedUpdate,
        content: &mut Content,
        history: History,
    ) -> ApiResult<Published> {
        let now = event_loop.now();
        let engine = event_loop.engine();
        let is_outcome_unknown = match update.source {
            Source::Request => false,
            Source::OriginalFile => {
                engine.is_queue_number_outdated(update.number)
                    || self.baseline.is_outdated
                    || find_failed(engine, update.outbox_id).is_some()
            }
            Source::CopiedFile | Source::DamagedFile => true,
        };
        let copy = match engine.try_read(|engine| self.find_signed_copy(engine, update, content))?? {
            // Another directory may have sent the update before its key expired and was used again.
            Err(PublishError::KeyReused(id)) if is_outcome_unknown && self.is_later_use(engine, update, id)? => None,
            copy => copy?,
        };
        let result = match copy {
            Some(published) => Ok(published),
            None if history == History::Unchecked => Err(PublishError::Recovering),
            None if is_outcome_unknown => {
                let detail = "the queued update is from a copied, outdated or damaged data directory, so it may have been \
                              sent or deleted already; publish it again if it is still current";
                return Err(ApiError::new(500, "outcome_unknown", detail));
            }
            None => engine.publish_written_at(now, content.clone(), update.metadata.timestamp_micros),
        };
        // A message that a peer has supplied after a disk loss may never be delivered, so the update waits for it.
        match result {
            Ok(Published { state: PublishState::Restored, .. }) => Err(PublishError::Recovering.into()),
            Err(PublishError::UnknownLink(id)) if engine.find_pending(id).is_some() => {
                Err(PublishError::Recovering.into())
            }
            result => Ok(result?),
        }
    }
}

/// Status 403 ends when the node restarts with a key that the roster lists.
pub(super) fn is_temporary(ApiError(problem): &ApiError) -> bool {
    matches!(problem.status, 403 | 429 | 503)
}
