//! Hands this node's updates to the engine in the order of their acceptance, through a durable queue if necessary.
//!
//! An update leaves the queue only after its signed message is durable. If the node crashes in between, it submits the
//! update again, and the idempotency key makes the engine return the same message.

mod baseline;
mod directory;
mod horizon;
mod id;
mod lookup;
mod queue;
mod replacements;
mod signer;
mod verify;

use std::{collections::HashMap, io, path::Path, sync::Arc, time::Duration};

use baseline::Baseline;
use bytes::Bytes;
pub use directory::OperationHook;
use directory::{Directory, is_read_error};
use horizon::Horizon;
use id::{create_key_only_id, create_outbox_id, is_matching_id};
pub use id::{get_outbox_id, parse_outbox_id};
pub use lookup::{find_failed, get_failed_outbox_id};
use nuhaven_client::types::{Deletion, MessageState};
use nuhaven_proto::engine::{self, Engine, PublishError};
use nuhaven_proto::message::Content;
use nuhaven_proto::types::{KeyHash, MemberId, MessageId, MessageRef, Seq, Slot};
use nuhaven_store::{ReadError, Reader};
pub use queue::{Metadata, QueuedUpdate, Source};
use queue::{Queue, create_damage_error};
use replacements::Replacements;
pub use signer::MAX_UPDATES_PER_JOB;
use tokio::sync::Mutex;
pub use verify::verify_outbox;

use crate::api::{ApiError, ApiResult, check_storage, read_engine, wait_until_durable};
use crate::driver::{Handle, PublishOutcome, Stopped};

/// The slot of a link that is not resolved. The engine refuses it, unless the request repeats an earlier one.
const UNKNOWN_SLOT: Slot = Slot { sender: MemberId(u16::MAX), seq: Seq(0) };

pub struct Outbox {
    handle: Handle,
    reader: Reader,
    queue: Queue,
    replacements: Replacements,
    baseline: Baseline,
    horizon: Horizon,
    /// Held by the task that changes the queue or its directory.
    queue_lock: Mutex<()>,
    /// The outbox ids of the updates that have left the queue with a message while others wait, which may cite them.
    dequeued_ids: parking_lot::Mutex<HashMap<KeyHash, MessageId>>,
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
    pub outbox_id: MessageId,
    /// `None` until the update is signed.
    pub reference: Option<MessageRef>,
    pub state: MessageState,
}

pub fn create_unresolved_link(id: MessageId) -> MessageRef {
    MessageRef { slot: UNKNOWN_SLOT, id }
}

/// The content of an outbox directory.
pub struct StoredOutbox {
    queue: Queue,
    replacements: Replacements,
    baseline: Baseline,
    horizon: Horizon,
    /// It is a storage failure, and does not prevent the start.
    write_error: Option<io::Error>,
}

impl StoredOutbox {
    /// `engine` must not have run yet.
    pub fn open(data_directory: &Path, engine: &mut Engine, hook: Option<OperationHook>) -> io::Result<Self> {
        let directory = Directory::new(data_directory, hook);
        let recovery_result = directory.recover_directory();
        verify::repair_files(&directory)?;
        let mut queue = Queue::open(directory.clone())?;
        queue.min_new_number = engine.restore_queue_end(queue.get_end_number());
        for update in queue.list_updates().iter().filter(|update| update.is_waiting()) {
            for key_hash in update.metadata.bare_key_hash.into_iter().chain([update.key_hash]) {
                engine.restore_queued_timestamp(key_hash, update.metadata.timestamp_micros);
            }
        }
        let horizon = Horizon::open(directory.clone())?;
        engine.restore_queue_horizon(horizon.get_stored());
        let log_seq = engine.get_last_recovered_seq().filter(|_| queue.has_waiting_update());
        let baseline = Baseline::open(directory.clone(), log_seq)?;
        let result = recovery_result.and_then(|()| if baseline.is_outdated { Ok(()) } else { baseline.remove_file() });
        Ok(Self { queue, replacements: Replacements::open(directory)?, baseline, horizon, write_error: result.err() })
    }
}

impl Outbox {
    pub fn new(stored: StoredOutbox, handle: Handle, reader: Reader) -> Arc<Self> {
        let StoredOutbox { queue, replacements, baseline, horizon, write_error } = stored;
        let outbox = Self {
            handle,
            reader,
            queue,
            replacements,
            baseline,
            horizon,
            queue_lock: Mutex::new(()),
            dequeued_ids: Default::default(),
        };
        write_error.iter().for_each(|error| outbox.report_write_error(error));
        let outbox = Arc::new(outbox);
        let weak_outbox = Arc::downgrade(&outbox);
        outbox.handle.set_failed_counter(move || weak_outbox.upgrade().map_or(0, |outbox| outbox.queue.count_failed()));
        outbox
    }

    pub async fn publish(self: &Arc<Self>, request: PublishRequest) -> ApiResult<Accepted> {
        let PublishRequest { content, bare_key_hash, timeout, may_queue } = request;
        content.check_limits()?;
        let queue_error = self.sign_queue().await.err();
        let mut content = self.resolve_delivered_links(content).await?;
        let (outbox, queue_content) = (self.clone(), content.clone());

        let is_behind_queue = queue_error.is_some();
        let (reply, outcome) = tokio::sync::oneshot::channel();
        let submission = self.handle.call(move |event_loop| {
            let (unix_micros, engine) = (event_loop.now().unix_micros, event_loop.engine());
            engine
                .try_read(|engine| outbox.resolve_content(engine, &mut content, bare_key_hash, unix_micros, &[]))??;
            let (key_hash, links) = (content.key_hash, content.links.clone());
            // Only a retry or a refusal may overtake a queued update.
            if !is_behind_queue
                || engine.try_read(|engine| engine.find_published_at(key_hash, unix_micros))?.is_some()
                || engine.get_send_error().is_some()
            {
                event_loop.publish(content, timeout, reply);
            }
            ApiResult::Ok((key_hash, links))
        });
        let (key_hash, accepted_links) = submission.await??;
        let error = match outcome.await {
            Ok(PublishOutcome::Accepted(reference, state)) => {
                self.remove_failed_update(&queue_content, key_hash, reference.id).await;
                let outbox_id = create_outbox_id(&Content { key_hash, ..queue_content });
                return Ok(Accepted { outbox_id, reference: Some(reference), state });
            }
            Ok(PublishOutcome::Refused(error)) => error.into(),
            Ok(PublishOutcome::StorageFailed) => {
                ApiError::from_storage_error(self.handle.get_storage_error().unwrap_or_default())
            }
            Ok(PublishOutcome::Unknown) => create_unknown_outcome_error("storage failed"),
            Ok(PublishOutcome::Failed(cause)) => ApiError::new(
                500,
                "outcome_unknown",
                format!("the node has stopped sending the signed update: {cause}"),
            ),
            Err(_) => queue_error.unwrap_or_else(|| create_unknown_outcome_error("the node stopped")),
        };
        // A refusal would tell the client that an update which is still queued is not sent.
        let waiting = self.queue.find_update(queue_content.key_hash).filter(|update| update.is_waiting());
        let is_queued = signer::is_temporary(&error) && waiting.is_some();
        if (is_queued || may_queue && error.0.code == "recovering") && !self.may_be_expired(key_hash, waiting).await? {
            self.change_queue(|outbox| outbox.enqueue(queue_content, bare_key_hash, accepted_links)).await
        } else {
            Err(error)
        }
    }

    /// Returns whether the last use of `key_hash`, which is `waiting` or else in the log, is beyond the age limit and may
    /// be from a backup. A request with that key may be a retry or a new update, so the queue must not accept it.
    async fn may_be_expired(&self, key_hash: KeyHash, waiting: Option<Arc<QueuedUpdate>>) -> ApiResult<bool> {
        let check = self.handle.call(move |event_loop| {
            let unix_micros = event_loop.now().unix_micros;
            event_loop.engine().try_read(|engine| match waiting {
                Some(update) => {
                    update.source != Source::Request
                        && unix_micros.saturating_sub(update.metadata.timestamp_micros) > engine.get_max_age_micros()
                }
                None => engine.is_key_expiry_unknown(key_hash, unix_micros),
            })
        });
        Ok(check.await??)
    }

    /// Returns the queued or failed update with the outbox id `id`.
    pub fn find_queued(&self, id: MessageId) -> Option<Arc<QueuedUpdate>> {
        self.queue.find_update(parse_outbox_id(id)?).filter(|update| is_matching_id(id, update.outbox_id))
    }

    /// Includes failed updates, and those whose signed message is not yet durable.
    pub fn list_queued(&self) -> Vec<Arc<QueuedUpdate>> {
        self.queue.list_updates()
    }

    /// Returns `None` if `update` has left the queue or was replaced.
    pub async fn read_queued_payload(self: &Arc<Self>, update: Arc<QueuedUpdate>) -> ApiResult<Option<Bytes>> {
        match self.read_payload_for_client(update.clone()).await {
            None => Ok(None),
            Some(Err(error))
                if update.is_waiting() || is_read_error(&error) && update.source != Source::DamagedFile =>
            {
                Err(create_damage_error(&error, &update.get_file_name()))
            }
            // The error of a failed update reports the damage.
            Some(result) => Ok(Some(result.unwrap_or_default())),
        }
    }

    /// Reads without `queue_lock`, so that a file which hangs delays no other update. Returns `None` if `update` has
    /// left the queue or was replaced.
    async fn read_payload_for_client(self: &Arc<Self>, update: Arc<QueuedUpdate>) -> Option<io::Result<Bytes>> {
        let (read_guard, outbox, queued) = (update.read_lock.clone().lock_owned().await, self.clone(), update.clone());
        let read = self.handle.read_queue(move || {
            let _read_guard = read_guard;
            outbox.queue.read_payload(&queued)
        });
        let result = read.await;
        // A change removes or renames the file before it updates the index.
        let _guard = if result.is_err() { Some(self.queue_lock.lock().await) } else { None };
        self.queue.is_current(&update).then_some(result)
    }

    /// Removes the queued or failed update with the outbox id `id`. Returns `None` if it is neither.
    pub async fn discard_update(self: &Arc<Self>, id: MessageId) -> ApiResult<Option<Deletion>> {
        loop {
            let mut queued = None;
            if let Some(update) = self.find_queued(id) {
                let Some(payload) = self.read_payload_for_client(update.clone()).await else { continue };
                queued = Some((update, payload));
            }
            let change = self.change_queue(async move |outbox| {
                // Another change may have come between the read and `queue_lock`.
                let current = outbox.find_queued(id);
                if current.as_ref().map(Arc::as_ptr) != queued.as_ref().map(|(update, _)| Arc::as_ptr(update)) {
                    return Ok(None);
                }
                outbox.discard_read_update(id, queued).await.map(Some)
            });
            if let Some(deletion) = change.await? {
                return Ok(deletion);
            }
        }
    }

    /// The caller must hold `queue_lock`. `queued` is the queue's entry for `id`, with its payload.
    async fn discard_read_update(
        self: &Arc<Self>,
        id: MessageId,
        queued: Option<(Arc<QueuedUpdate>, io::Result<Bytes>)>,
    ) -> ApiResult<Option<Deletion>> {
        check_storage(&self.handle)?;
        let deletion = match queued {
            Some((update, payload)) => self.discard_queued(update, payload).await?,
            None => None,
        };
        let batch = self.handle.call(move |event_loop| {
            let key_hash = find_failed(event_loop.engine(), id)?.key_hash;
            event_loop.engine().discard_failed(key_hash)
        });
        let Some(batch) = batch.await? else { return Ok(deletion) };
        wait_until_durable(&self.handle, batch).await.map(|()| Some(Deletion::OutcomeUnknown))
    }

    /// Returns `None` if `update` is signed.
    async fn discard_queued(
        self: &Arc<Self>,
        update: Arc<QueuedUpdate>,
        payload: io::Result<Bytes>,
    ) -> ApiResult<Option<Deletion>> {
        let (outbox, queued) = (self.clone(), update.clone());
        let search = read_engine(&self.handle, move |engine| {
            let mut content = queued.to_content(payload.ok()?);
            let copy = outbox.find_signed_copy(engine, &queued, &mut content).ok()?;
            let is_signed = matches!(copy, Ok(Some(_))) || outbox.is_published_again(engine, &queued);
            // Without a client's key, the request has no earlier attempt.
            let is_first_attempt = queued.source == Source::Request && queued.metadata.bare_key_hash.is_none();
            let is_unknown = engine.state() == engine::NodeState::Recovering && !is_first_attempt
                || queued.is_waiting() && queued.source != Source::Request
                || matches!(queued.source, Source::CopiedFile | Source::DamagedFile)
                || queued.has_error_code("outcome_unknown")
                || queued.has_error_code("unverifiable_retry")
                || matches!(copy, Err(PublishError::Damaged(_) | PublishError::UnverifiableRetry { .. }));
            (is_signed || !is_unknown).then_some(is_signed)
        });
        let deletion = match search.await? {
            Some(true) => return Ok(None),
            Some(false) => Deletion::NeverSent,
            None => Deletion::OutcomeUnknown,
        };
        self.change_files(|outbox| outbox.queue.remove_updates(&[update])).await.map(|()| Some(deletion))
    }

    /// A successful retry replaces a failed update. A retry of the update that already had the key does not, unless
    /// the failed one has its outbox id and is not known to differ.
    async fn remove_failed_update(self: &Arc<Self>, content: &Content, message_key_hash: KeyHash, id: MessageId) {
        let key_hash = content.key_hash;
        let find_failed_update =
            move |outbox: &Self| outbox.queue.find_update(key_hash).filter(|update| !update.is_waiting());
        if find_failed_update(self).is_none() {
            return;
        }
        let outbox_id = create_outbox_id(content);
        let find_replaced = move |outbox: &Self| {
            find_failed_update(outbox).filter(|update| {
                !update.has_key_conflict()
                    || update.has_error_code("unverifiable_retry") && update.outbox_id == outbox_id
            })
        };
        if find_replaced(self).is_some() {
            let remove_file = move |outbox: &Self| {
                // A message with the bare key hash has another outbox id.
                outbox
                    .replacements
                    .add_pairs(Vec::from_iter((message_key_hash != key_hash).then_some((outbox_id, id))))?;
                outbox.queue.remove_updates(find_replaced(outbox).as_slice())
            };
            // `change_files` has reported the error, and the retry is accepted in any case.
            let _ = self.change_queue(async move |outbox| outbox.change_files(remove_file).await).await;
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

    async fn enqueue(
        self: Arc<Self>,
        content: Content,
        bare_key_hash: Option<KeyHash>,
        accepted_links: Vec<MessageRef>,
    ) -> ApiResult<Accepted> {
        let outbox_id = create_outbox_id(&content);
        let Content { links, content_type, key_hash, payload, .. } = content;
        let links: Vec<_> = links.iter().map(|link| link.id).collect();
        let accepted = Accepted { outbox_id, reference: None, state: MessageState::Queued };
        if let Some(update) = self.queue.find_update(key_hash).filter(|update| update.is_waiting()) {
            let is_same = update.outbox_id == outbox_id && update.metadata.links == links;
            return if is_same { Ok(accepted) } else { Err(PublishError::KeyReused(update.outbox_id).into()) };
        }
        check_storage(&self.handle)?;
        if !self.queue.has_waiting_update() {
            *self.dequeued_ids.lock() = HashMap::new();
        }
        let (number, payload_size) = (self.queue.get_next_number(key_hash, payload.len())?, payload.len());
        let registration = self.handle.call(move |event_loop| {
            let unix_micros = event_loop.now().unix_micros;
            for key_hash in bare_key_hash.into_iter().chain([key_hash]) {
                event_loop.engine().restore_queued_timestamp(key_hash, unix_micros);
            }
            unix_micros
        });
        let timestamp_micros = registration.await?;
        let metadata = Metadata { timestamp_micros, links, content_type, payload_size, error: None, bare_key_hash };
        let update = QueuedUpdate {
            number,
            key_hash,
            outbox_id,
            metadata,
            source: Source::Request,
            accepted_links,
            read_lock: Arc::default(),
        };
        self.save_horizon().await?;
        let result = self.change_files(move |outbox| outbox.queue.write_update(update, &payload)).await;
        result.map(|()| accepted).map_err(|_| create_unknown_outcome_error("storage failed"))
    }

    /// The caller must hold `queue_lock`.
    async fn save_horizon(self: &Arc<Self>) -> ApiResult<()> {
        let horizon = self.handle.call(|event_loop| event_loop.engine().find_queue_horizon()).await?;
        let Some(horizon) = horizon.filter(|horizon| self.horizon.is_exceeded_by(horizon)) else { return Ok(()) };
        self.change_files(move |outbox| outbox.horizon.write_file(horizon)).await
    }

    async fn read_payload(self: &Arc<Self>, update: Arc<QueuedUpdate>) -> io::Result<Bytes> {
        let outbox = self.clone();
        self.handle.access_outbox(move || outbox.queue.read_payload(&update)).await
    }

    /// An error of `change` is a storage failure: the directory may differ from memory until the next start reads it.
    async fn change_files(
        self: &Arc<Self>,
        change: impl FnOnce(&Self) -> io::Result<()> + Send + 'static,
    ) -> ApiResult<()> {
        check_storage(&self.handle)?;
        let outbox = self.clone();
        self.handle.access_outbox(move || change(&outbox)).await.or_else(|error| {
            self.report_write_error(&error);
            check_storage(&self.handle)
        })
    }

    fn report_write_error(&self, error: &io::Error) {
        self.handle.report_storage_failure(format!("cannot write to the outbox directory: {error}"));
    }

    /// Keeps most reads of the log off the engine thread.
    async fn resolve_delivered_links(&self, mut content: Content) -> Result<Content, ReadError> {
        // Other clients' reads may occupy every thread of the pool.
        let is_outbox_id = |link: &MessageRef| parse_outbox_id(link.id).is_some();
        let find_recent = |link| if is_outbox_id(link) { Some(*link) } else { self.reader.find_recent_by_id(link.id) };
        let recent_links: Option<Vec<_>> = content.links.iter().map(find_recent).collect();
        if let Some(links) = recent_links {
            return Ok(Content { links, ..content });
        }
        let reader = self.reader.clone();
        self.handle
            .read_log(move || {
                for link in &mut content.links {
                    *link = reader.find_by_id(link.id)?.unwrap_or(*link);
                }
                Ok(content)
            })
            .await
    }
}

fn create_unknown_outcome_error(cause: &str) -> ApiError {
    let detail = format!(
        "{cause} while the message was being written, so it may be sent after a restart; retry with the same \
         Idempotency-Key"
    );
    ApiError::new(500, "outcome_unknown", detail)
}
