//! Finds a message by its id, or an update of this node by its outbox id too.

use std::time::{Duration, Instant};

use bytes::Bytes;
use nuhaven_proto::engine::{Engine, NodeState, OutboxEntry, PublishError, UpdateState, UpdateStatus};
use nuhaven_proto::message::OutboxId;
use nuhaven_proto::types::MessageId;
use nuhaven_store::{Cursor, Delivery};

use super::{Api, ApiError, ApiResult, check_storage, wait_until_durable};

/// A fence takes up to two round trips and their syncs, after the handshakes.
const FENCE_TIMEOUT: Duration = Duration::from_secs(2);
const FENCE_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub enum Found {
    Delivered(Cursor, Delivery),
    /// With its payload, unless that is unreadable.
    Unsaved(OutboxEntry, Option<Bytes>),
    /// An own update was saved as this message, which the log no longer has.
    Pruned(MessageId),
}

/// What the engine knows about an id that was not in the log.
enum Undelivered {
    Unsaved(OutboxEntry, Option<Bytes>),
    Saved {
        message_id: MessageId,
        batch: u64,
    },
    /// The error, unless the message has reached the log since.
    Missing(ApiError),
}

/// The result is on disk. An update moves from the outbox to the log, so a search that ends there cannot miss it.
pub async fn find_message(api: &Api, id: MessageId, with_payload: bool) -> ApiResult<Found> {
    // The search for an id that the log lacks reads every index file.
    let is_message_id = OutboxId::parse(id).is_none();
    if is_message_id && let Some(found) = read_delivery(api, id, with_payload).await? {
        return Ok(found);
    }
    wait_for_fence(api).await?;
    // The log is read again after this check. Only this node assigns outbox ids, so its lag says nothing about them.
    let may_be_stale = is_message_id && !api.handle.is_current();
    let undelivered =
        api.handle.call(move |event_loop| find_undelivered(event_loop.engine(), id, may_be_stale)).await?;
    match undelivered.unwrap_or_else(|error| Undelivered::Missing(error.into())) {
        Undelivered::Unsaved(entry, payload) => {
            wait_until_durable(&api.handle, entry.status.batch).await?;
            Ok(Found::Unsaved(entry, payload))
        }
        Undelivered::Saved { message_id, batch } => {
            wait_until_durable(&api.handle, batch).await?;
            Ok(read_delivery(api, message_id, with_payload).await?.unwrap_or(Found::Pruned(message_id)))
        }
        Undelivered::Missing(error) => {
            // A fetch that has ended before the last search has supplied its entries.
            let state = api.state.clone();
            let may_be_entry = is_message_id && error.0.status == 404 && api.reader.lacks_history();
            let is_fetching = may_be_entry && api.handle.read_log(move || state.is_fetching()).await;
            if is_message_id && let Some(found) = read_delivery(api, id, with_payload).await? {
                return Ok(found);
            }
            check_storage(&api.handle)?;
            if is_fetching {
                let detail = format!("{id} may be an entry of the current state that this node is still fetching");
                return Err(ApiError::new(503, "recovering", detail));
            }
            Err(error)
        }
    }
}

/// Also finds a prefetched entry of the current state, so a response may show its content but must state no delivery.
pub async fn find_content(api: &Api, id: MessageId) -> ApiResult<Found> {
    match find_message(api, id, true).await {
        Err(error) if ["recovering", "unknown_message"].contains(&error.0.code.as_str()) => {
            let state = api.state.clone();
            let entry = api.handle.read_log(move || state.read_prefetched_by_id(id)).await?;
            entry.map(|(cursor, delivery)| Found::Delivered(cursor, delivery)).ok_or(error)
        }
        result => result,
    }
}

/// Lets a ready node learn which updates its member has published, so that its answer is final. It may not succeed.
pub async fn wait_for_fence(api: &Api) -> ApiResult<()> {
    let is_fencing = |engine: &mut Engine| {
        let is_needed =
            engine.state() == NodeState::Ready && engine.get_send_error().is_none() && !engine.is_history_known();
        if is_needed {
            engine.request_fence();
        }
        is_needed
    };
    let start = Instant::now();
    while api.handle.call(move |event_loop| is_fencing(event_loop.engine())).await?
        && start.elapsed() < FENCE_TIMEOUT
        && check_storage(&api.handle).is_ok()
    {
        tokio::time::sleep(FENCE_POLL_INTERVAL).await;
    }
    Ok(())
}

pub fn create_recovering_error(id: MessageId) -> ApiError {
    ApiError::new(
        503,
        "recovering",
        format!("the node is catching up or cut off, and cannot yet tell whether {id} is delivered"),
    )
}

pub fn create_pruned_error(message_id: MessageId) -> ApiError {
    ApiError::new(404, "unknown_message", format!("the update was saved as message {message_id}, which is pruned"))
}

async fn read_delivery(api: &Api, id: MessageId, with_payload: bool) -> ApiResult<Option<Found>> {
    let reader = api.reader.clone();
    let delivery = api.handle.read_memory_or_log(move || reader.read_by_id(id, with_payload)).await?;
    // Without pruned records or gaps, the log has every entry of the current state.
    let state = api.state.clone();
    let delivery = match delivery {
        None if api.reader.lacks_history() => api.handle.read_log(move || state.read_by_id(id)).await?,
        delivery => delivery,
    };
    Ok(delivery.map(|(cursor, mut delivery)| {
        delivery.payload.take_if(|_| !with_payload);
        Found::Delivered(cursor, delivery)
    }))
}

fn find_undelivered(engine: &mut Engine, id: MessageId, may_be_stale: bool) -> Result<Undelivered, PublishError> {
    let entry = match engine.find_own_update(id)? {
        Some(UpdateStatus { state: UpdateState::Saved, reference: Some(reference), batch, .. }) => {
            return Ok(Undelivered::Saved { message_id: reference.id, batch });
        }
        Some(status) => engine.read_outbox_entry(status.outbox_id)?,
        None => None,
    };
    Ok(match entry {
        Some((entry, payload)) => Undelivered::Unsaved(entry, payload),
        None if may_be_stale || engine.state() == NodeState::Recovering || engine.is_reported_as_delivered(id) => {
            Undelivered::Missing(create_recovering_error(id))
        }
        None => {
            let detail = format!("message {id} is not delivered at this node, or is pruned");
            Undelivered::Missing(ApiError::new(404, "unknown_message", detail))
        }
    })
}
