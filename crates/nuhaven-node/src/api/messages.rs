//! Reading single messages.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use nuhaven_client::get_content_type;
use nuhaven_client::types::{self, Receipt};
use nuhaven_proto::types::MessageId;
use nuhaven_store::{Cursor, Delivery, ReadError};

use super::lookup::{Found, create_pruned_error, create_recovering_error, find_message};
use super::outbox::create_receipt;
use super::publish::respond_with_receipt;
use super::request::{NoQuery, PathId, Query};
use super::{Api, ApiResult};
use crate::stream::encode::DeliveryWriter;

/// Get one delivery record
#[utoipa::path(get, path = "/v1/messages/{id}",
    params(
        ("id" = String, Path),
        ("payload" = Option<bool>, Query, description = "Default true"),
        ("header" = Option<bool>, Query, description = "Include the signed header; default false"),
    ),
    responses(
        (status = 200, body = types::Delivery, description = "The message is delivered"),
        (status = 202, body = Receipt, description = "This node's own unsaved update"),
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
        (status = 202, body = Receipt, description = "This node's own unsaved update"),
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
        Found::Unsaved(entry, _)
            if entry.status.is_provisional && entry.timestamp_micros < api.handle.get_start_micros() =>
        {
            return Err(create_recovering_error(id));
        }
        Found::Unsaved(entry, _) => respond_with_receipt(create_receipt(api, entry.status)),
        Found::Pruned(message_id) => return Err(create_pruned_error(message_id)),
    })
}
