//! The publish request.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use nuhaven_client::types::{MAX_PUBLISH_TIMEOUT_MS, MessageState, Receipt};
use nuhaven_proto::message::{Content, MAX_PAYLOAD_SIZE};
use nuhaven_proto::types::KeyHash;

use super::body::BodyLimit;
use super::outbox::create_receipt;
use super::request::{Query, create_parameter_error, parse_id};
use super::{Api, ApiError, ApiResult, Caller};
use crate::outbox::{PublishRequest, create_unresolved_link};

const DEFAULT_TIMEOUT_MS: u64 = 10_000;
const MAX_IDEMPOTENCY_KEY_SIZE: usize = 1024;
const PAYLOAD_LIMIT: BodyLimit = BodyLimit { name: "payload", max_size: MAX_PAYLOAD_SIZE };

/// Publish a message
#[utoipa::path(post, path = "/v1/messages",
    params(
        ("link" = Option<Vec<String>>, Query, description = "Id of a delivered message, or of an update in the outbox, to cite, at most 64 times"),
        ("timeout_ms" = Option<u64>, Query, description = "How long to wait for `saved`; default 10000"),
        ("queue" = Option<bool>, Query, description = "Let a recovering node store the update and sign it later; default false"),
        ("Content-Encoding" = Option<String>, Header, description = "`gzip` or `deflate`; the decompressed body is the payload"),
        ("Idempotency-Key" = Option<String>, Header, description = "A retry with this key and token returns the same message"),
    ),
    request_body(description = "The payload, 0 to 65,536 bytes", content(("*/*"))),
    responses(
        (status = 201, body = Receipt, description = "Delivered at this node and on its disk"),
        (status = 202, body = Receipt, description = "On disk: pending or queued, or failed if the member cannot sign"),
        (status = 413, description = "The payload is too large"),
        (status = 415, description = "The encoding is not supported"),
        (status = 422, description = "Unknown link, too many links, or a key reused with other content"),
        (status = 429, description = "The quota is exhausted, the outbox is full, or the node is overloaded"),
        (status = 500, description = "The outcome is unknown; retry with the same key"),
        (status = 503, description = "Recovering, or storage has failed"),
    ),
)]
pub async fn publish_message(
    State(api): State<Arc<Api>>,
    Extension(caller): Extension<Caller>,
    mut query: Query,
    headers: HeaderMap,
    body: Body,
) -> ApiResult<Response> {
    let links = query.take_all("link");
    let timeout_ms = query.take_one("timeout_ms")?.unwrap_or(DEFAULT_TIMEOUT_MS);
    let may_queue = query.take_one("queue")?.unwrap_or(false);
    query.reject_unknown()?;
    if timeout_ms > MAX_PUBLISH_TIMEOUT_MS {
        return Err(create_parameter_error(format!(
            "timeout_ms {timeout_ms} exceeds the limit {MAX_PUBLISH_TIMEOUT_MS}"
        )));
    }
    let links = links.iter().map(|text| parse_id("link", text).map(create_unresolved_link));
    let content_type = headers.get(header::CONTENT_TYPE).map(|value| value.as_bytes());
    let key = get_idempotency_key(&headers)?;
    let content = Content {
        attributes: Default::default(),
        links: links.collect::<ApiResult<_>>()?,
        content_type: String::from_utf8_lossy(content_type.unwrap_or_default()).into_owned(),
        key_hash: key.map_or_else(|| KeyHash(rand::random()), |key| caller.token.hash_idempotency_key(key)),
        payload: PAYLOAD_LIMIT.read_body(&headers, body).await?,
        request_digest: None,
    };
    let (start, timeout) = (Instant::now(), Duration::from_millis(timeout_ms));
    let _protection = caller.connection.protect();
    let request = PublishRequest { content, bare_key_hash: key.map(KeyHash::from_key), timeout, may_queue };
    let accepted = api.outbox.publish(request).await?;
    api.metrics.record_publish(start.elapsed());
    Ok(respond_with_receipt(create_receipt(&api, accepted, None, api.handle.get_sender_status())))
}

pub fn respond_with_receipt(receipt: Receipt) -> Response {
    let status = if receipt.state == MessageState::Saved { StatusCode::CREATED } else { StatusCode::ACCEPTED };
    (status, [(header::LOCATION, format!("/v1/messages/{}", receipt.id))], Json(receipt)).into_response()
}

fn get_idempotency_key(headers: &HeaderMap) -> ApiResult<Option<&[u8]>> {
    match headers.get("idempotency-key").map(|value| value.as_bytes()) {
        Some(key) if !(1..=MAX_IDEMPOTENCY_KEY_SIZE).contains(&key.len()) => Err(ApiError::new(
            400,
            "invalid_header",
            format!("Idempotency-Key of {} bytes is outside the range 1 to {MAX_IDEMPOTENCY_KEY_SIZE}", key.len()),
        )),
        key => Ok(key),
    }
}
