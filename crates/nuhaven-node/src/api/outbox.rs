//! Lists, reads and discards this node's updates that are not saved.

use std::{collections::HashSet, sync::Arc};

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use nuhaven_client::types::{Deletion, MessageState, Outbox, OutboxEntry, Problem, Receipt, Scope};
use nuhaven_client::{convert_timestamp, get_content_type};
use nuhaven_proto::engine::{FailedUpdate, FailureCause, PublishError};
use nuhaven_proto::message::Header;

use super::messages::{Found, find_message};
use super::request::{NoQuery, PathId, Query};
use super::{Api, ApiError, ApiResult, Caller, read_engine, wait_until_durable};
use crate::driver::SenderStatus;
use crate::outbox::{Accepted, MAX_UPDATES_PER_JOB, Metadata, QueuedUpdate, get_failed_outbox_id, get_outbox_id};
use crate::stream::encode::get_member_name;

/// List this node's pending, queued and failed updates
#[utoipa::path(get, path = "/v1/outbox",
    params(("limit" = Option<u64>, Query, description = "List only this many of the oldest updates")),
    responses((status = 200, body = Outbox, description = "The updates in the order in which they are sent")),
)]
pub async fn list_outbox(State(api): State<Arc<Api>>, mut query: Query) -> ApiResult<Json<Outbox>> {
    let limit = query.take_one("limit")?.unwrap_or(usize::MAX);
    query.reject_unknown()?;
    // If the recovery has ended, this compares the queue with its result. An error leaves the updates queued.
    let _ = api.outbox.sign_queue().await;
    while !api.handle.call(|event_loop| event_loop.engine().check_pending_messages(MAX_UPDATES_PER_JOB)).await?? {}
    let outbox = api.outbox.clone();
    let listing = read_engine(&api.handle, move |engine| {
        let mut queued = outbox.list_queued();
        queued.retain(|update| !outbox.is_published_again(engine, update));
        let pending = engine.list_pending().into_iter().map(|header| (engine.get_pending_batch(header.id()), header));
        (engine.list_failed(), pending.collect::<Vec<_>>(), queued, SenderStatus::new(engine))
    });
    let (mut failed, mut pending, mut queued, status) = listing.await?;
    let batches = failed.iter().map(|update| update.batch).chain(pending.iter().map(|(batch, _)| *batch));
    if wait_until_durable(&api.handle, batches.max().unwrap_or(0)).await.is_err() {
        let durable_batch = api.handle.call(|event_loop| event_loop.engine().durable_batch()).await?;
        failed.retain(|update| update.batch <= durable_batch);
        pending.retain(|(batch, _)| *batch <= durable_batch);
    }
    // The file of a queued update outlasts its signing.
    if !queued.is_empty() {
        let pending_ids = pending.iter().map(|(_, header)| get_outbox_id(header));
        let pending_ids: HashSet<_> = pending_ids.collect();
        queued.retain(|update| !update.is_waiting() || !pending_ids.contains(&update.outbox_id));
        failed.retain(|update| api.outbox.find_queued(get_failed_outbox_id(update)).is_none());
    }
    let entries = (failed.iter().map(|update| describe_failed(&api, update, status.clone())))
        .chain(pending.iter().map(|(_, header)| describe_signed(&api, header, MessageState::Pending, status.clone())))
        .chain(queued.iter().map(|update| describe_queued(&api, update, status.clone())));
    Ok(Json(Outbox { count: failed.len() + pending.len() + queued.len(), outbox: entries.take(limit).collect() }))
}

/// Get the state and the payload of an update of this node
#[utoipa::path(get, path = "/v1/outbox/{id}",
    params(("id" = String, Path, description = "The outbox id, or any message id that the update has had")),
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
    // An update without a payload has moved to its next state.
    loop {
        let (entry, payload) = match find_message(&api, id, true).await? {
            Found::Delivered(_, delivery) if delivery.header.slot().sender != api.member_id => {
                return Err(ApiError::new(404, "unknown_message", format!("message {id} is from another member")));
            }
            Found::Delivered(_, delivery) => (
                describe_signed(&api, &delivery.header, MessageState::Saved, SenderStatus::default()),
                delivery.payload,
            ),
            Found::Pending(message, status) => {
                (describe_signed(&api, message.header(), MessageState::Pending, status), Some(message.payload()))
            }
            Found::Queued(update, status) => {
                (describe_queued(&api, &update, status), api.outbox.read_queued_payload(update).await?)
            }
            Found::Failed(update, message, status) => {
                let payload = message.map(|message| message.payload()).unwrap_or_default();
                (describe_failed(&api, &update, status), Some(payload))
            }
        };
        if let Some(payload) = payload {
            let payload = caller.token.has_scope(Scope::Read).then(|| base64_simd::STANDARD.encode_to_string(payload));
            return Ok(Json(OutboxEntry { payload, ..entry }));
        }
    }
}

/// Discard a queued or failed update
#[utoipa::path(delete, path = "/v1/outbox/{id}",
    params(("id" = String, Path, description = "The outbox id")),
    responses(
        (status = 202, description = "The node does not send the update, but cannot rule out that it has been sent"),
        (status = 204, description = "The update is never sent"),
        (status = 404, description = "Unknown"),
        (status = 409, description = "The update is signed, and peers may hold it"),
        (status = 503, description = "Not held while recovering, or storage has failed"),
    ),
)]
pub async fn delete_outbox_entry(State(api): State<Arc<Api>>, PathId(id): PathId, _: NoQuery) -> ApiResult<StatusCode> {
    let deletion = match find_message(&api, id, false).await? {
        Found::Queued(update, _) => api.outbox.discard_update(update.outbox_id).await?,
        Found::Failed(update, ..) => api.outbox.discard_update(get_failed_outbox_id(&update)).await?,
        Found::Delivered(..) | Found::Pending(..) => None,
    };
    match deletion {
        Some(Deletion::NeverSent) => Ok(StatusCode::NO_CONTENT),
        Some(Deletion::OutcomeUnknown) => Ok(StatusCode::ACCEPTED),
        None => {
            // Another request may have deleted the update since the first lookup.
            find_message(&api, id, false).await?;
            let detail = format!("update {id} is signed and peers may hold it; publish a correction");
            Err(ApiError::new(409, "already_signed", detail))
        }
    }
}

/// An `error`, or a send error in `status`, makes the state of an unsaved update `failed`.
pub fn create_receipt(api: &Api, accepted: Accepted, error: Option<Problem>, status: SenderStatus) -> Receipt {
    let Accepted { outbox_id, reference, state } = accepted;
    let error = error.or(status.send_error.map(describe_send_error)).filter(|_| state != MessageState::Saved);
    Receipt {
        id: reference.map_or(outbox_id, |reference| reference.id).to_string(),
        outbox_id: outbox_id.to_string(),
        sender: get_member_name(&api.handle.get_roster(), api.member_id).into_owned(),
        seq: reference.map_or(0, |reference| reference.slot.seq.0),
        state: if error.is_some() { MessageState::Failed } else { state },
        error,
        provisional: status.is_recovering && state != MessageState::Saved,
    }
}

fn describe_send_error(error: PublishError) -> Problem {
    let ApiError(mut problem) = error.into();
    problem.detail += "; the update is sent only if the node restarts with a new key that the roster lists";
    *problem
}

pub fn describe_queued(api: &Api, update: &QueuedUpdate, status: SenderStatus) -> OutboxEntry {
    let accepted = Accepted { outbox_id: update.outbox_id, reference: None, state: MessageState::Queued };
    create_entry(create_receipt(api, accepted, update.metadata.error.clone(), status), &update.metadata)
}

pub fn describe_failed(api: &Api, update: &FailedUpdate, status: SenderStatus) -> OutboxEntry {
    let ApiError(problem) = match update.cause {
        FailureCause::Damaged => ApiError::new(503, "damaged", update.cause),
        FailureCause::LostLink(_) => ApiError::new(422, "unknown_link", update.cause),
        FailureCause::UnknownOutcome | FailureCause::Overtaken => ApiError::new(500, "outcome_unknown", update.cause),
    };
    let (outbox_id, reference) = (get_failed_outbox_id(update), Some(update.reference));
    let accepted = Accepted { outbox_id, reference, state: MessageState::Failed };
    let metadata = update.header.as_ref().map(get_metadata).unwrap_or_default();
    create_entry(create_receipt(api, accepted, Some(*problem), status), &metadata)
}

pub fn describe_signed(api: &Api, header: &Header, state: MessageState, status: SenderStatus) -> OutboxEntry {
    let accepted = Accepted { outbox_id: get_outbox_id(header), reference: Some(header.reference()), state };
    create_entry(create_receipt(api, accepted, None, status), &get_metadata(header))
}

fn get_metadata(header: &Header) -> Metadata {
    Metadata {
        timestamp_micros: header.timestamp_micros(),
        links: header.links().map(|link| link.id).collect(),
        content_type: header.content_type().to_owned(),
        payload_size: header.payload_size(),
        ..Metadata::default()
    }
}

fn create_entry(receipt: Receipt, metadata: &Metadata) -> OutboxEntry {
    OutboxEntry {
        receipt,
        timestamp: format!("{:.6}", convert_timestamp(metadata.timestamp_micros)),
        links: metadata.links.iter().map(ToString::to_string).collect(),
        content_type: get_content_type(&metadata.content_type).to_owned(),
        size: metadata.payload_size,
        payload: None,
    }
}
