//! Lists, reads and discards this node's updates that are not saved.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use nuhaven_client::types::{MessageState, Outbox, OutboxEntry, Problem, Receipt, Scope};
use nuhaven_client::{convert_timestamp, get_content_type};
use nuhaven_proto::message::Header;

use super::messages::{Found, find_message};
use super::request::{NoQuery, PathId, Query};
use super::{Api, ApiError, ApiResult, Caller};
use crate::outbox::{Accepted, Metadata, QueuedUpdate, create_outbox_id};
use crate::stream::encode::get_member_name;

/// List this node's pending, queued and failed updates
#[utoipa::path(get, path = "/v1/outbox",
    params(("limit" = Option<u64>, Query, description = "List only this many of the oldest updates")),
    responses((status = 200, body = Outbox, description = "The updates in the order in which they are sent")),
)]
pub async fn list_outbox(State(api): State<Arc<Api>>, mut query: Query) -> ApiResult<Json<Outbox>> {
    let limit = query.take_one("limit")?.unwrap_or(usize::MAX);
    query.reject_unknown()?;
    let queued = api.outbox.list_queued();
    let entries = queued.iter().map(|update| describe_queued(&api, update));
    Ok(Json(Outbox { count: queued.len(), outbox: entries.take(limit).collect() }))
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
            Found::Delivered(_, delivery) => {
                (describe_signed(&api, &delivery.header, MessageState::Saved, None), delivery.payload)
            }
            Found::Pending(reference) => {
                let accepted =
                    Accepted { key_hash: Default::default(), reference: Some(reference), state: MessageState::Pending };
                let receipt = Receipt { outbox_id: String::new(), ..create_receipt(&api, accepted, None) };
                return Ok(Json(create_entry(receipt, &Metadata::default())));
            }
            Found::Queued(update) => (describe_queued(&api, &update), api.outbox.read_queued_payload(update).await?),
        };
        if let Some(payload) = payload {
            let payload = caller.token.has_scope(Scope::Read).then(|| base64_simd::STANDARD.encode_to_string(payload));
            return Ok(Json(OutboxEntry { payload, ..entry }));
        }
    }
}

/// Discard an update that is not signed
#[utoipa::path(delete, path = "/v1/outbox/{id}",
    params(("id" = String, Path, description = "The outbox id")),
    responses(
        (status = 204, description = "The update is never sent"),
        (status = 404, description = "Unknown"),
        (status = 409, description = "The update is signed, and peers may hold it"),
        (status = 503, description = "Not held while recovering, or storage has failed"),
    ),
)]
pub async fn delete_outbox_entry(State(api): State<Arc<Api>>, PathId(id): PathId, _: NoQuery) -> ApiResult<StatusCode> {
    if let Found::Queued(update) = find_message(&api, id, false).await?
        && api.outbox.discard_queued(update.key_hash).await?
    {
        return Ok(StatusCode::NO_CONTENT);
    }
    Err(ApiError::new(
        409,
        "already_signed",
        format!("update {id} is signed and peers may hold it; publish a correction"),
    ))
}

/// An `error` makes the state `failed`.
pub fn create_receipt(api: &Api, Accepted { key_hash, reference, state }: Accepted, error: Option<Problem>) -> Receipt {
    let outbox_id = create_outbox_id(key_hash);
    Receipt {
        id: reference.map_or(outbox_id, |reference| reference.id).to_string(),
        outbox_id: outbox_id.to_string(),
        sender: get_member_name(&api.handle.get_roster(), api.member_id).into_owned(),
        seq: reference.map_or(0, |reference| reference.slot.seq.0),
        state: if error.is_some() { MessageState::Failed } else { state },
        error,
    }
}

pub fn describe_queued(api: &Api, update: &QueuedUpdate) -> OutboxEntry {
    let accepted = Accepted { key_hash: update.key_hash, reference: None, state: MessageState::Queued };
    create_entry(create_receipt(api, accepted, update.metadata.error.clone()), &update.metadata)
}

pub fn describe_signed(api: &Api, header: &Header, state: MessageState, error: Option<Problem>) -> OutboxEntry {
    let accepted = Accepted { key_hash: header.key_hash(), reference: Some(header.reference()), state };
    let metadata = Metadata {
        timestamp_micros: header.timestamp_micros(),
        links: header.links().map(|link| link.id).collect(),
        content_type: header.content_type().to_owned(),
        payload_size: header.payload_size(),
        error: None,
    };
    create_entry(create_receipt(api, accepted, error), &metadata)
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
