//! Reading single messages.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use nuhaven_client::get_content_type;
use nuhaven_client::types::{self, MessageState, NodeState, Problem, Receipt};
use nuhaven_proto::engine::PublishState;
use nuhaven_proto::message::Message;
use nuhaven_proto::types::MessageId;
use nuhaven_store::{Cursor, Delivery, ReadError};

use super::outbox::{describe_queued, describe_send_error, describe_signed};
use super::publish::respond_with_receipt;
use super::request::{NoQuery, PathId, Query};
use super::{Api, ApiError, ApiResult, check_storage, run_blocking};
use crate::outbox::{QueuedUpdate, parse_outbox_id};
use crate::stream::encode::DeliveryWriter;

pub enum Found {
    Delivered(Cursor, Delivery),
    /// The problem, here and below, is the reason why the node can send nothing.
    Pending(Message, Option<Problem>),
    Queued(Arc<QueuedUpdate>, Option<Problem>),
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
    create_response: impl FnOnce(Cursor, Delivery) -> Result<Response, ReadError> + Send + 'static,
) -> ApiResult<Response> {
    Ok(match find_message(api, id, with_payload).await? {
        Found::Delivered(cursor, delivery) => run_blocking(move || create_response(cursor, delivery)).await?,
        Found::Pending(message, error) => {
            respond_with_receipt(describe_signed(api, message.header(), MessageState::Pending, error).receipt)
        }
        Found::Queued(update, error) => respond_with_receipt(describe_queued(api, &update, error).receipt),
    })
}

/// Finds a message by its id, or an update of this node by any id that it has had.
///
/// An update moves from the queue to the engine and then to the log, so a search in that order cannot miss it.
pub async fn find_message(api: &Api, id: MessageId, with_payload: bool) -> ApiResult<Found> {
    let read_delivery = |id| {
        let reader = api.reader.clone();
        run_blocking(move || reader.read_by_id(id, with_payload))
    };
    if let Some((cursor, delivery)) = read_delivery(id).await? {
        return Ok(Found::Delivered(cursor, delivery));
    }
    let key_hash = parse_outbox_id(id);
    let queued = key_hash.and_then(|key_hash| api.outbox.find_queued(key_hash));
    let is_queued = queued.is_some();
    let outbox = api.outbox.clone();
    let lookup = api.handle.call(move |event_loop| {
        let engine = event_loop.engine();
        // An update counts as queued until its message is durable, because a crash would discard that id.
        let published = key_hash.and_then(|key_hash| engine.find_published(key_hash)).filter(|published| {
            !is_queued || published.state != PublishState::Pending || published.batch <= engine.durable_batch()
        });
        let id = published.map_or_else(|| outbox.get_current_id(id), |published| Ok(published.reference.id))?;
        let state = engine.find_pending(id).map(|(_, state)| state);
        let pending = (state == Some(PublishState::Pending)).then(|| engine.read_pending(id));
        let is_expected = state.is_some() || engine.is_reported_as_delivered(id);
        let send_error = describe_send_error(engine);
        Ok::<_, ReadError>((id, pending, send_error, is_expected || event_loop.get_state() == NodeState::Recovering))
    });
    let (id, pending, send_error, may_be_delivered) = lookup.await??;
    match (read_delivery(id).await?, pending, queued) {
        (Some((cursor, delivery)), ..) => return Ok(Found::Delivered(cursor, delivery)),
        (_, Some(Some(message)), _) => return Ok(Found::Pending(message, send_error)),
        (_, Some(None), _) => {
            return Err(ApiError::new(503, "damaged", format!("pending message {id} is damaged on disk")));
        }
        (.., Some(update)) => return Ok(Found::Queued(update, send_error)),
        _ => check_storage(&api.handle)?,
    }
    if may_be_delivered {
        Err(ApiError::new(503, "recovering", format!("the node is catching up and does not yet hold message {id}")))
    } else {
        Err(ApiError::new(404, "unknown_message", format!("message {id} is not delivered at this node, or is pruned")))
    }
}
