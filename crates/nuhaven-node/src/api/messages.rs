//! Reading single messages.

use std::{borrow::Cow, sync::Arc};

use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use nuhaven_client::types::{self, Receipt};
use nuhaven_client::{expand_payload, get_content_type};
use nuhaven_proto::types::MessageId;
use nuhaven_store::{Cursor, Delivery};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use super::lookup::{Found, create_pruned_error, create_recovering_error, find_content, find_message};
use super::outbox::create_receipt;
use super::publish::respond_with_receipt;
use super::request::{NoQuery, PathId, Query};
use super::{Api, ApiError, ApiResult, run_blocking};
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
    let write_record = |api: Arc<Api>, cursor: Cursor, delivery: Delivery| {
        move || {
            let (mut body, roster) = (Vec::new(), api.handle.get_roster());
            let resolve_id = |id| api.streams.aliases.resolve_id(&api.reader, cursor.position(), id);
            DeliveryWriter::default().write_delivery(&mut body, cursor, &delivery, &roster, with_header, resolve_id)?;
            Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
        }
    };
    respond_with_delivery(&api, id, find_message(&api, id, with_payload).await?, async |cursor, delivery| {
        api.handle.read_memory_or_log(write_record(api.clone(), cursor, delivery)).await
    })
    .await
}

/// Get a message's payload
#[utoipa::path(get, path = "/v1/messages/{id}/payload",
    params(("id" = String, Path)),
    responses(
        (status = 200, content_type = "*/*", description = "The payload, expanded if it is compressed, with the sender's content type"),
        (status = 202, body = Receipt, description = "This node's own unsaved update"),
        (status = 404, description = "Unknown or pruned"),
        (status = 422, description = "The compressed payload is malformed, or expands to more than 1 MiB"),
        (status = 503, description = "Not held while recovering, or damaged and being repaired"),
    ),
)]
pub async fn get_payload(State(api): State<Arc<Api>>, PathId(id): PathId, _: NoQuery) -> ApiResult<Response> {
    respond_with_delivery(&api, id, find_content(&api, id).await?, async |_, delivery| {
        let (values, mut content) = (delivery.header.attribute_values(), delivery.payload.unwrap_or_default());
        if let encoding @ Some(_) = values.payload_encoding {
            let result = run_blocking(move || expand_payload(&content, encoding).map(Cow::into_owned)).await;
            let create_error = |error| format!("{error}; the message's record has the payload as its sender signed it");
            content = result.map_err(|error| ApiError::new(422, "invalid_payload", create_error(error)))?.into();
        }
        // The sender chooses both the content and its type, so a browser must never run it in this origin.
        let headers = [
            (header::CONTENT_TYPE, get_content_type(delivery.header.content_type())),
            (header::CONTENT_SECURITY_POLICY, "sandbox; default-src 'none'"),
            (header::CONTENT_DISPOSITION, &format_content_disposition(values.file_name)),
        ];
        Ok((headers, content).into_response())
    })
    .await
}

/// Offers the last component of `file_name`, without leading dots. `filename` is for clients that lack RFC 8187.
fn format_content_disposition(file_name: Option<&str>) -> String {
    let name = file_name.and_then(|path| path.rsplit(['/', '\\']).next()).unwrap_or_default().trim_start_matches('.');
    if name.is_empty() {
        return "attachment".to_owned();
    }
    let ascii_name =
        name.replace(|character: char| !character.is_ascii_alphanumeric() && !"-_. ".contains(character), "_");
    let encoded_name = utf8_percent_encode(name, NON_ALPHANUMERIC);
    let suffix = if ascii_name == name { String::new() } else { format!("; filename*=UTF-8''{encoded_name}") };
    format!("attachment; filename=\"{ascii_name}\"{suffix}")
}

pub async fn respond_with_delivery(
    api: &Api,
    id: MessageId,
    found: Found,
    create_response: impl AsyncFnOnce(Cursor, Delivery) -> ApiResult<Response>,
) -> ApiResult<Response> {
    Ok(match found {
        Found::Delivered(cursor, delivery) => create_response(cursor, delivery).await?,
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
