//! Hands this node's updates to the engine in the order of their acceptance, through a durable queue if necessary.
//!
//! An update leaves the queue only after its signed message is durable. If the node crashes in between, it submits the
//! update again, and the idempotency key makes the engine return the same message.

mod directory;
mod id;
mod queue;
mod signer;

use std::{io, path::Path, sync::Arc, time::Duration};

use bytes::Bytes;
use directory::Directory;
pub use id::{create_outbox_id, parse_outbox_id};
use nuhaven_client::types::{MessageState, NodeState};
use nuhaven_proto::engine::{Engine, PublishError};
use nuhaven_proto::message::Content;
use nuhaven_proto::types::{KeyHash, MemberId, MessageId, MessageRef, Seq, Slot};
use nuhaven_store::{ReadError, Reader};
pub use queue::{Metadata, QueuedUpdate};
use queue::{Queue, create_damage_error};
use tokio::sync::{Mutex, Notify};

use crate::api::{ApiError, ApiResult, run_blocking};
use crate::driver::{Handle, PublishOutcome, Stopped};

/// The slot of a link that is not resolved. The engine refuses it, unless the request repeats an earlier one.
const UNKNOWN_SLOT: Slot = Slot { sender: MemberId(u16::MAX), seq: Seq(0) };

pub struct Outbox {
    handle: Handle,
    reader: Reader,
    queue: Arc<Queue>,
    /// Held by the task that changes the queue.
    queue_lock: Mutex<()>,
    queue_changed: Notify,
}

pub struct PublishRequest {
    /// Its links come from [`create_unresolved_link`].
    pub content: Content,
    /// The hash of the key alone. A message that has it belongs to no token, and answers the retries of every token.
    pub bare_key_hash: Option<KeyHash>,
    pub timeout: Duration,
    pub may_queue: bool,
}

pub struct Accepted {
    pub key_hash: KeyHash,
    /// `None` until the update is signed.
    pub reference: Option<MessageRef>,
    pub state: MessageState,
}

pub fn create_unresolved_link(id: MessageId) -> MessageRef {
    MessageRef { slot: UNKNOWN_SLOT, id }
}

/// The content of an outbox directory.
pub struct StoredOutbox(Queue);

impl StoredOutbox {
    pub fn open(data_directory: &Path) -> io::Result<Self> {
        Queue::open(Directory::new(data_directory.join("outbox"))).map(Self)
    }
}

impl Outbox {
    pub fn new(StoredOutbox(queue): StoredOutbox, handle: Handle, reader: Reader) -> Arc<Self> {
        Arc::new(Self {
            handle,
            reader,
            queue: Arc::new(queue),
            queue_lock: Mutex::new(()),
            queue_changed: Notify::new(),
        })
    }

    pub async fn publish(self: &Arc<Self>, request: PublishRequest) -> ApiResult<Accepted> {
        let PublishRequest { mut content, bare_key_hash, timeout, may_queue } = request;
        content.check_limits()?;
        let queue_error = self.sign_queue().await.err();
        let was_recovering = self.is_recovering();
        self.resolve_delivered_links(&mut content)?;
        let queue_content = may_queue.then(|| content.clone());

        let is_behind_queue = queue_error.is_some();
        let (reply, outcome) = tokio::sync::oneshot::channel();
        let submission = self.handle.call(move |event_loop| {
            let engine = event_loop.engine();
            let key_hash =
                bare_key_hash.filter(|hash| engine.find_published(*hash).is_some()).unwrap_or(content.key_hash);
            // Only a retry may overtake a queued update.
            if !is_behind_queue || engine.find_published(key_hash).is_some() {
                resolve_own_links(engine, &mut content);
                event_loop.publish(Content { key_hash, ..content }, timeout, reply);
            }
            key_hash
        });
        let key_hash = submission.await?;
        let error = match outcome.await {
            Ok(PublishOutcome::Accepted(reference, state)) => {
                self.remove_failed_update(key_hash).await;
                return Ok(Accepted { key_hash, reference: Some(reference), state });
            }
            // Recovery may have delivered the link, and ended, after the lookup.
            Ok(PublishOutcome::Refused(PublishError::UnknownLink(_))) if was_recovering => {
                PublishError::Recovering.into()
            }
            Ok(PublishOutcome::Refused(error)) => error.into(),
            Ok(PublishOutcome::StorageFailed) => {
                ApiError::from_storage_error(self.handle.get_storage_error().unwrap_or_default())
            }
            Ok(PublishOutcome::Unknown) => create_unknown_outcome_error("storage failed"),
            Err(_) => queue_error.unwrap_or_else(|| create_unknown_outcome_error("the node stopped")),
        };
        match queue_content {
            Some(content) if error.0.code == "recovering" => self.change_queue(|outbox| outbox.enqueue(content)).await,
            _ => Err(error),
        }
    }

    pub fn find_queued(&self, key_hash: KeyHash) -> Option<Arc<QueuedUpdate>> {
        self.queue.find_update(key_hash)
    }

    /// Includes failed updates, and those whose signed message is not yet durable.
    pub fn list_queued(&self) -> Vec<Arc<QueuedUpdate>> {
        self.queue.list_updates()
    }

    /// Returns `None` if `update` has left the queue.
    pub async fn read_queued_payload(&self, update: Arc<QueuedUpdate>) -> ApiResult<Option<Bytes>> {
        let (_guard, queue) = (self.queue_lock.lock().await, self.queue.clone());
        run_blocking(move || {
            let Some(update) = queue.find_update(update.key_hash) else { return Ok(None) };
            match queue.read_payload(&update) {
                Err(error) if update.is_waiting() => Err(create_damage_error(&error)),
                // The error of a failed update reports the damage.
                result => Ok(Some(result.unwrap_or_default())),
            }
        })
        .await
    }

    /// Returns false if the update is not in the queue, or is signed.
    pub async fn discard_queued(self: &Arc<Self>, key_hash: KeyHash) -> ApiResult<bool> {
        self.change_queue(async move |outbox| {
            let published = outbox.handle.call(move |event_loop| event_loop.engine().find_published(key_hash)).await?;
            Ok(published.is_none() && outbox.remove_by_key(key_hash).await?)
        })
        .await
    }

    /// A successful retry replaces a failed update.
    async fn remove_failed_update(self: &Arc<Self>, key_hash: KeyHash) {
        if self.queue.find_update(key_hash).is_some()
            && let Err(ApiError(problem)) =
                self.change_queue(async move |outbox| outbox.remove_by_key(key_hash).await).await
        {
            tracing::warn!(error = problem.detail, "cannot remove a failed update");
        }
    }

    /// Runs `change` under `queue_lock`, and to its end even if the client disconnects.
    async fn change_queue<T: Send + 'static, F: Future<Output = ApiResult<T>> + Send + 'static>(
        self: &Arc<Self>,
        change: impl FnOnce(Arc<Self>) -> F,
    ) -> ApiResult<T> {
        let (outbox, change) = (self.clone(), change(self.clone()));
        let task = tokio::spawn(async move {
            let _guard = outbox.queue_lock.lock().await;
            change.await
        });
        task.await.map_err(|_| Stopped)?
    }

    async fn enqueue(self: Arc<Self>, content: Content) -> ApiResult<Accepted> {
        let Content { links, content_type, key_hash, payload } = content;
        let links: Vec<_> = links.iter().map(|link| link.id).collect();
        let accepted = Accepted { key_hash, reference: None, state: MessageState::Queued };
        if let Some(update) = self.queue.find_update(key_hash).filter(|update| update.is_waiting()) {
            let is_same = (&update.metadata.links, &update.metadata.content_type) == (&links, &content_type)
                && self.access_files(move |queue| queue.read_payload(&update)).await? == payload;
            return if is_same {
                Ok(accepted)
            } else {
                Err(PublishError::KeyReused(create_outbox_id(key_hash)).into())
            };
        }
        self.remove_by_key(key_hash).await?;
        let number = self.queue.get_next_number(payload.len())?;
        let timestamp_micros = self.handle.call(|event_loop| event_loop.now().unix_micros).await?;
        let metadata = Metadata { timestamp_micros, links, content_type, payload_size: payload.len(), error: None };
        let (queue, update) = (self.queue.clone(), QueuedUpdate { number, key_hash, metadata });
        let result = run_blocking(move || queue.write_update(update, &payload)).await;
        result.map_err(|error| create_unknown_outcome_error(&format!("storage failed ({error})")))?;
        self.queue_changed.notify_one();
        Ok(accepted)
    }

    /// Returns whether the queue held such an update.
    async fn remove_by_key(&self, key_hash: KeyHash) -> ApiResult<bool> {
        let Some(update) = self.queue.find_update(key_hash) else { return Ok(false) };
        self.access_files(|queue| queue.remove_updates(&[update])).await.map(|()| true)
    }

    async fn access_files<T: Send + 'static>(
        &self,
        function: impl FnOnce(&Queue) -> io::Result<T> + Send + 'static,
    ) -> ApiResult<T> {
        let queue = self.queue.clone();
        let result = run_blocking(move || function(&queue)).await;
        result.map_err(|error| {
            ApiError::new(503, "storage_failed", format!("cannot access the outbox directory: {error}"))
        })
    }

    fn is_recovering(&self) -> bool {
        self.handle.get_heartbeat().state == NodeState::Recovering
    }

    fn resolve_delivered_links(&self, content: &mut Content) -> Result<(), ReadError> {
        for link in &mut content.links {
            *link = self.reader.find_by_id(link.id)?.unwrap_or(*link);
        }
        Ok(())
    }
}

/// Resolves the links that name a pending message, or the outbox id of a signed one.
fn resolve_own_links(engine: &mut Engine, content: &mut Content) {
    for link in content.links.iter_mut().filter(|link| link.slot == UNKNOWN_SLOT) {
        let reference = match parse_outbox_id(link.id) {
            Some(key_hash) => engine.find_published(key_hash).map(|published| published.reference),
            None => engine.find_pending(link.id).map(|(reference, _)| reference),
        };
        *link = reference.unwrap_or(*link);
    }
}

fn create_unknown_outcome_error(cause: &str) -> ApiError {
    let detail = format!(
        "{cause} while the message was being written, so it may be sent after a restart; retry with the same \
         Idempotency-Key"
    );
    ApiError::new(500, "outcome_unknown", detail)
}
