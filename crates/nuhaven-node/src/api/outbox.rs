//! Lists, reads and discards this node's updates that are not saved.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use nuhaven_client::types::{MessageState, Outbox, OutboxEntry, Problem, Receipt, Scope};
use nuhaven_client::{convert_timestamp, get_content_type};
use nuhaven_proto::engine::{self, Deletion, Engine, PublishError, UpdateState, UpdateStatus};
use nuhaven_proto::message::{Header, OutboxId};

use super::lookup::{Found, create_pruned_error, find_message, wait_for_fence};
use super::request::{NoQuery, PathId, Query};
use super::{Api, ApiError, ApiResult, Caller, check_storage, wait_until_durable};
use crate::stream::encode::get_member_name;

/// List this node's pending, queued and failed updates
#[utoipa::path(get, path = "/v1/outbox",
    params(("limit" = Option<u64>, Query, description = "List only this many of the oldest updates")),
    responses(
        (status = 200, body = Outbox, description = "The updates in the order in which they are sent"),
        (status = 503, description = "Storage has failed during a change of the outbox"),
    ),
)]
pub async fn list_outbox(State(api): State<Arc<Api>>, mut query: Query) -> ApiResult<Json<Outbox>> {
    let limit = query.take_one("limit")?.unwrap_or(usize::MAX);
    query.reject_unknown()?;
    wait_for_fence(&api).await?;
    let list_entries = |engine: &mut Engine| (engine.list_outbox(), engine.get_outbox_change_batch());
    let (mut entries, change_batch) = api.handle.call(move |event_loop| list_entries(event_loop.engine())).await?;
    wait_until_durable(&api.handle, change_batch).await?;
    let last_batch = entries.iter().map(|entry| entry.status.batch).max().unwrap_or(0);
    if wait_until_durable(&api.handle, last_batch).await.is_err() {
        let durable_batch = api.handle.call(|event_loop| event_loop.engine().durable_batch()).await?;
        entries.retain(|entry| entry.status.batch <= durable_batch);
    }
    let outbox = entries.iter().take(limit).map(|entry| describe_entry(&api, entry)).collect();
    Ok(Json(Outbox { count: entries.len(), outbox }))
}

/// Get the state and the payload of an update of this node
#[utoipa::path(get, path = "/v1/outbox/{id}",
    params(("id" = String, Path, description = "The outbox id or the message id")),
    responses(
        (status = 200, body = OutboxEntry, description = "The update, which may be saved"),
        (status = 404, description = "Unknown, pruned, or from another member"),
        (status = 503, description = "Not held while recovering, or damaged"),
    ),
)]
pub async fn get_outbox_entry(
    State(api): State<Arc<Api>>,
    Extension(caller): Extension<Caller>,
    PathId(id): PathId,
    _: NoQuery,
) -> ApiResult<Json<OutboxEntry>> {
    let (entry, payload) = match find_message(&api, id, true).await? {
        Found::Delivered(_, delivery) if delivery.header.slot().sender != api.member_id => {
            return Err(ApiError::new(404, "unknown_message", format!("message {id} is from another member")));
        }
        Found::Delivered(_, delivery) => (create_saved_entry(&delivery.header), delivery.payload),
        Found::Unsaved(entry, None) if !matches!(entry.status.state, UpdateState::Failed(_)) => {
            return Err(ApiError::new(503, "damaged", format!("the payload of update {id} is unreadable")));
        }
        Found::Unsaved(entry, payload) => (entry, payload),
        Found::Pruned(message_id) => return Err(create_pruned_error(message_id)),
    };
    let encode_payload = || base64_simd::STANDARD.encode_to_string(payload.unwrap_or_default());
    let payload = caller.token.has_scope(Scope::Read).then(encode_payload);
    Ok(Json(OutboxEntry { payload, ..describe_entry(&api, &entry) }))
}

/// Discard a queued or failed update
#[utoipa::path(delete, path = "/v1/outbox/{id}",
    params(("id" = String, Path, description = "The outbox id")),
    responses(
        (status = 202, description = "The node does not send the update, but cannot rule out that it has been sent"),
        (status = 204, description = "The update is never sent"),
        (status = 404, description = "Unknown"),
        (status = 409, description = "The update is signed, and peers may hold it"),
        (status = 500, description = "Storage failed during the deletion, which may have taken effect"),
        (status = 503, description = "Not held while recovering, or storage has failed"),
    ),
)]
pub async fn delete_outbox_entry(State(api): State<Arc<Api>>, PathId(id): PathId, _: NoQuery) -> ApiResult<StatusCode> {
    if let Found::Unsaved(entry, _) = find_message(&api, id, false).await? {
        check_storage(&api.handle)?;
        let outbox_id = entry.status.outbox_id;
        if let Some((deletion, batch)) =
            api.handle.call(move |event_loop| event_loop.engine().delete_update(outbox_id)).await?
        {
            wait_until_durable(&api.handle, batch).await.map_err(|ApiError(problem)| {
                let detail =
                    format!("the deletion may have taken effect; repeat it after a restart: {}", problem.detail);
                ApiError::new(500, "outcome_unknown", detail)
            })?;
            return Ok(match deletion {
                Deletion::NeverSent => StatusCode::NO_CONTENT,
                Deletion::OutcomeUnknown => StatusCode::ACCEPTED,
            });
        }
        // Since the first lookup, another request may have deleted the update, or it has a signature that is not durable.
        find_message(&api, id, false).await?;
    }
    let detail = format!("update {id} is signed and peers may hold it; publish a correction");
    Err(ApiError::new(409, "already_signed", detail))
}

/// While this member can send nothing, every unsaved update reads as failed.
pub fn create_receipt(api: &Api, status: UpdateStatus) -> Receipt {
    let UpdateStatus { outbox_id, reference, state, is_provisional, .. } = status;
    let send_error = || api.handle.get_send_error().map(describe_send_error);
    let (state, error) = match state {
        UpdateState::Queued => (MessageState::Queued, send_error()),
        UpdateState::Pending => (MessageState::Pending, send_error()),
        UpdateState::Saved => (MessageState::Saved, None),
        UpdateState::Failed(cause) => (MessageState::Failed, Some(*ApiError::from(cause).0)),
    };
    Receipt {
        id: reference.map_or(outbox_id.to_id(), |reference| reference.id).to_string(),
        outbox_id: outbox_id.to_id().to_string(),
        sender: get_member_name(&api.handle.get_roster(), api.member_id).into_owned(),
        seq: reference.map_or(0, |reference| reference.slot.seq.0),
        state: if error.is_some() { MessageState::Failed } else { state },
        error,
        provisional: is_provisional,
        warnings: Vec::new(),
    }
}

fn describe_send_error(error: PublishError) -> Problem {
    let needs_new_key = error != PublishError::Fenced;
    let ApiError(mut problem) = error.into();
    if needs_new_key {
        problem.detail += "; the update is sent only if the node restarts with a new key that the roster lists";
    }
    *problem
}

fn create_saved_entry(header: &Header) -> engine::OutboxEntry {
    let (outbox_id, reference) = (OutboxId::from_header(header), Some(header.origin()));
    engine::OutboxEntry {
        status: UpdateStatus { outbox_id, reference, state: UpdateState::Saved, is_provisional: false, batch: 0 },
        timestamp_micros: header.timestamp_micros(),
        link_ids: header.links().map(|link| link.id).collect(),
        content_type: header.content_type().to_owned(),
        attributes: header.attributes(),
        payload_size: header.payload_size(),
    }
}

fn describe_entry(api: &Api, entry: &engine::OutboxEntry) -> OutboxEntry {
    OutboxEntry {
        receipt: create_receipt(api, entry.status),
        timestamp: format!("{:.6}", convert_timestamp(entry.timestamp_micros)),
        links: entry.link_ids.iter().map(ToString::to_string).collect(),
        content_type: get_content_type(&entry.content_type).to_owned(),
        size: entry.payload_size,
        attributes: entry.attributes.decode().into(),
        payload: None,
    }
}
