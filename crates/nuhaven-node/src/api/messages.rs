//! Reading single messages.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use nuhaven_client::get_content_type;
use nuhaven_client::types::{self, MessageState, Receipt};
use nuhaven_proto::engine::{Engine, FailedUpdate, PublishState};
use nuhaven_proto::message::Message;
use nuhaven_proto::types::MessageId;
use nuhaven_store::{Cursor, Delivery, ReadError};

use super::outbox::{describe_failed, describe_queued, describe_signed};
use super::publish::respond_with_receipt;
use super::request::{NoQuery, PathId, Query};
use super::{Api, ApiError, ApiResult, check_storage, read_engine, wait_until_durable};
use crate::driver::SenderStatus;
use crate::outbox::{QueuedUpdate, Source, find_failed, parse_outbox_id};
use crate::stream::encode::DeliveryWriter;

pub enum Found {
    Delivered(Cursor, Delivery),
    Pending(Message, SenderStatus),
    /// It is not signed, and may have failed.
    Queued(Arc<QueuedUpdate>, SenderStatus),
    /// With its message, unless that is unreadable.
    Failed(FailedUpdate, Option<Message>, SenderStatus),
}

/// Get one delivery record
#[utoipa::path(get, path = "/v1/messages/{id}",
    params(
        ("id" = String, Path),
        ("payload" = Option<bool>, Query, description = "Default true"),
        ("header" = Option<bool>, Query, description = "Include the signed header; default false"),
    ),
    responses(
        (status = 200, body = types::Delivery, description = "The message is delivered"),
        (status = 202, body = Receipt, description = "This node's own pending message"),
        (status = 404, description = "Unknown or pruned"),
        (status = 503, description = "Not held while recovering, or damaged and being repaired"),
    ),
)]
pub async fn get_message(State(api): State<Arc<Api>>, PathId(id): PathId, mut query: Query) -> ApiResult<Response> {
    let with_payload = query.take_one("payload")?.unwrap_or(true);
    let with_header = query.take_one("header")?.unwrap_or(false);
    query.reject_unknown()?;
    respond_with_delivery(&api.clone(), id, with_payload, move |cursor, delivery| {
        let (mut body, roster) = (Vec::new(), api.handle.get_roster());
        let resolve_id = |id| api.streams.aliases.resolve_id(&api.reader, cursor.position(), id);
        DeliveryWriter::default().write_delivery(&mut body, cursor, &delivery, &roster, with_header, resolve_id)?;
        Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
    })
    .await
}

/// Get a message's raw payload
#[utoipa::path(get, path = "/v1/messages/{id}/payload",
    params(("id" = String, Path)),
    responses(
        (status = 200, content_type = "*/*", description = "The payload, with the sender's content type"),
        (status = 202, body = Receipt, description = "This node's own pending message"),
        (status = 404, description = "Unknown or pruned"),
        (status = 503, description = "Not held while recovering, or damaged and being repaired"),
    ),
)]
pub async fn get_payload(State(api): State<Arc<Api>>, PathId(id): PathId, _: NoQuery) -> ApiResult<Response> {
    respond_with_delivery(&api, id, true, |_, delivery| {
        // The sender chooses both the content and its type, so a browser must never run it in this origin.
        let headers = [
            (header::CONTENT_TYPE, get_content_type(delivery.header.content_type())),
            (header::CONTENT_SECURITY_POLICY, "sandbox; default-src 'none'"),
            (header::CONTENT_DISPOSITION, "attachment"),
        ];
        Ok((headers, delivery.payload.unwrap_or_default()).into_response())
    })
    .await
}

/// `create_response` may read from the disk.
async fn respond_with_delivery(
    api: &Api,
    id: MessageId,
    with_payload: bool,
    create_response: impl FnOnce(Cursor, Delivery) -> Result<Response, ReadError> + Clone + Send + 'static,
) -> ApiResult<Response> {
    Ok(match find_message(api, id, with_payload).await? {
        Found::Delivered(cursor, delivery) => {
            api.handle.read_memory_or_log(move || create_response(cursor, delivery)).await?
        }
        // The data directory may be a backup from before the update was saved.
        Found::Pending(_, status) if status.is_recovering => return Err(create_recovering_error(id)),
        Found::Queued(update, status) if status.is_recovering && update.source != Source::Request => {
            return Err(create_recovering_error(id));
        }
        Found::Pending(message, status) => {
            respond_with_receipt(describe_signed(api, message.header(), MessageState::Pending, status).receipt)
        }
        Found::Queued(update, status) => respond_with_receipt(describe_queued(api, &update, status).receipt),
        Found::Failed(update, _, status) => respond_with_receipt(describe_failed(api, &update, status).receipt),
    })
}

/// Finds a message by its id, or an update of this node by any id that it has had. The result is on disk.
///
/// An update moves from the queue to the engine and then to the log, so a search in that order cannot miss it.
pub async fn find_message(api: &Api, id: MessageId, with_payload: bool) -> ApiResult<Found> {
    let read_delivery = |id| {
        let reader = api.reader.clone();
        api.handle.read_memory_or_log(move || reader.read_by_id(id, with_payload))
    };
    // The search for an id that the log lacks reads every index file.
    if parse_outbox_id(id).is_none()
        && let Some((cursor, delivery)) = read_delivery(id).await?
    {
        return Ok(Found::Delivered(cursor, delivery));
    }
    if api.outbox.find_queued(id).is_some() {
        // If the recovery has ended, this compares the queue with its result. An error leaves the update queued.
        let _ = api.outbox.sign_queue().await;
    }
    let outbox = api.outbox.clone();
    let lookup = read_engine(&api.handle, move |engine| {
        if let Some(update) = outbox.find_queued(id).filter(|update| !outbox.is_published_again(engine, update)) {
            return Ok((id, Ok(Some((Found::Queued(update, SenderStatus::new(engine)), 0)))));
        }
        let id = outbox.get_current_id(engine, id)?;
        let id = engine.find_saved_original(id).map_or(id, |original| original.reference.id);
        Ok::<_, ReadError>((id, find_undelivered(engine, id)))
    });
    let (id, undelivered) = lookup.await??;
    if !matches!(undelivered, Ok(Some((Found::Queued(..), _))))
        && let Some((cursor, delivery)) = read_delivery(id).await?
    {
        return Ok(Found::Delivered(cursor, delivery));
    }
    if let Ok(Some((found, batch))) = undelivered {
        return wait_until_durable(&api.handle, batch).await.map(|()| found);
    }
    check_storage(&api.handle)?;
    undelivered?;
    Err(ApiError::new(404, "unknown_message", format!("message {id} is not delivered at this node, or is pruned")))
}

/// Returns this node's pending or failed message, and the batch that makes that state durable.
fn find_undelivered(engine: &mut Engine, id: MessageId) -> ApiResult<Option<(Found, u64)>> {
    let status = SenderStatus::new(engine);
    match (engine.find_pending(id), find_failed(engine, id)) {
        (Some((_, PublishState::Pending)), _) => match engine.read_pending(id) {
            Some(message) => Ok(Some((Found::Pending(message, status), engine.get_pending_batch(id)))),
            None => Err(ApiError::new(503, "damaged", format!("pending message {id} is damaged on disk"))),
        },
        (None, Some(update)) => {
            let (message, batch) = (engine.read_failed(update.reference.id), update.batch);
            Ok(Some((Found::Failed(update, message, status), batch)))
        }
        (None, None) if !status.is_recovering && !engine.is_reported_as_delivered(id) => Ok(None),
        _ => Err(create_recovering_error(id)),
    }
}

fn create_recovering_error(id: MessageId) -> ApiError {
    ApiError::new(503, "recovering", format!("the node is catching up and cannot yet tell whether {id} is delivered"))
}
