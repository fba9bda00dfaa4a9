//! Publishing and reading single messages.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use nuhaven_client::types::{self, MessageState, NodeState, Receipt};
use nuhaven_proto::engine::{PublishError, PublishState};
use nuhaven_proto::message::{Content, MAX_PAYLOAD_SIZE};
use nuhaven_proto::types::{KeyHash, MemberId, MessageId, MessageRef, Seq, Slot};
use nuhaven_store::{Cursor, Delivery};

use super::request::{NoQuery, PathId, Query, create_parameter_error, parse_id, read_body};
use super::{Api, ApiError, ApiResult, run_blocking};
use crate::driver::PublishOutcome;
use crate::stream::encode::{get_content_type, get_member_name, write_delivery};

const DEFAULT_TIMEOUT_MS: u64 = 10_000;
const MAX_TIMEOUT_MS: u64 = 3_600_000;
const MAX_IDEMPOTENCY_KEY_SIZE: usize = 1024;
/// The slot of a link that the log does not hold. The engine refuses it, unless the request repeats an earlier one.
const UNKNOWN_SLOT: Slot = Slot { sender: MemberId(u16::MAX), seq: Seq(0) };

/// Publish a message
#[utoipa::path(post, path = "/v1/messages",
    params(
        ("link" = Option<Vec<String>>, Query, description = "Id of a delivered message to cite, at most 64 times"),
        ("timeout_ms" = Option<u64>, Query, description = "How long to wait for `saved`; default 10000"),
        ("Idempotency-Key" = Option<String>, Header, description = "A retry with this key returns the same message"),
    ),
    request_body(description = "The payload, 0 to 65,536 bytes", content(("*/*"))),
    responses(
        (status = 201, body = Receipt, description = "Delivered at this node and on its disk"),
        (status = 202, body = Receipt, description = "Signed and on disk; sent when the network allows"),
        (status = 413, description = "The payload is too large"),
        (status = 422, description = "Unknown link, too many links, or a key reused with other content"),
        (status = 429, description = "The quota is exhausted or the outbox is full"),
        (status = 500, description = "The outcome is unknown; retry with the same key"),
        (status = 503, description = "Recovering, or storage has failed"),
    ),
)]
pub async fn publish_message(State(api): State<Arc<Api>>, mut query: Query, request: Request) -> ApiResult<Response> {
    let links = query.take_all("link");
    let timeout_ms = query.take_one("timeout_ms")?.unwrap_or(DEFAULT_TIMEOUT_MS);
    query.reject_unknown()?;
    if timeout_ms > MAX_TIMEOUT_MS {
        return Err(create_parameter_error(format!("timeout_ms {timeout_ms} exceeds the limit {MAX_TIMEOUT_MS}")));
    }
    let links = links.iter().map(|text| parse_id("link", text).map(|id| MessageRef { slot: UNKNOWN_SLOT, id }));
    let content_type = request.headers().get(header::CONTENT_TYPE).map(|value| value.as_bytes());
    let mut content = Content {
        links: links.collect::<ApiResult<_>>()?,
        content_type: String::from_utf8_lossy(content_type.unwrap_or_default()).into_owned(),
        key_hash: hash_idempotency_key(request.headers())?,
        payload: read_body(request.into_body(), "payload", MAX_PAYLOAD_SIZE).await?,
    };
    content.check_limits()?;
    let was_recovering = api.handle.get_heartbeat().state == NodeState::Recovering;
    for link in &mut content.links {
        *link = api.reader.find_by_id(link.id)?.unwrap_or(*link);
    }
    let (start, timeout) = (Instant::now(), Duration::from_millis(timeout_ms));
    let outcome = api.handle.call_deferred(move |event_loop, reply| event_loop.publish(content, timeout, reply)).await;
    match outcome.unwrap_or(PublishOutcome::Unknown) {
        PublishOutcome::Accepted(reference, state) => {
            api.metrics.record_publish(start.elapsed());
            Ok(create_receipt(&api, reference, state))
        }
        // Recovery may have delivered the link, and ended, after the lookup.
        PublishOutcome::Refused(PublishError::UnknownLink(_)) if was_recovering => Err(PublishError::Recovering.into()),
        PublishOutcome::Refused(error) => Err(error.into()),
        PublishOutcome::StorageFailed => {
            Err(ApiError::from_storage_error(api.handle.get_storage_error().unwrap_or_default()))
        }
        PublishOutcome::Unknown => Err(ApiError::new(
            500,
            "outcome_unknown",
            "storage failed while the message was being written, so it may be sent after a restart; retry with the \
             same Idempotency-Key",
        )),
    }
}

/// Get one delivery record
#[utoipa::path(get, path = "/v1/messages/{id}",
    params(("id" = String, Path), ("payload" = Option<bool>, Query, description = "Default true")),
    responses(
        (status = 200, body = types::Delivery, description = "The message is delivered"),
        (status = 202, body = Receipt, description = "This node's own pending message"),
        (status = 404, description = "Unknown or pruned"),
        (status = 503, description = "Not held while recovering, or damaged and being repaired"),
    ),
)]
pub async fn get_message(State(api): State<Arc<Api>>, PathId(id): PathId, mut query: Query) -> ApiResult<Response> {
    let with_payload = query.take_one("payload")?.unwrap_or(true);
    query.reject_unknown()?;
    respond_with_delivery(&api, id, with_payload, |cursor, delivery| {
        let mut body = Vec::new();
        write_delivery(&mut body, cursor, &delivery, &api.handle.get_roster(), true);
        ([(header::CONTENT_TYPE, "application/json")], body).into_response()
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
        (headers, delivery.payload.unwrap_or_default()).into_response()
    })
    .await
}

async fn respond_with_delivery(
    api: &Api,
    id: MessageId,
    with_payload: bool,
    create_response: impl FnOnce(Cursor, Delivery) -> Response,
) -> ApiResult<Response> {
    let read_delivery = || {
        let reader = api.reader.clone();
        run_blocking(move || reader.read_by_id(id, with_payload))
    };
    if let Some((cursor, delivery)) = read_delivery().await? {
        return Ok(create_response(cursor, delivery));
    }
    let (pending, state) =
        api.handle.call(move |event_loop| (event_loop.engine().find_pending(id), event_loop.get_state())).await?;
    // The message may have been delivered between the first read and the engine's answer.
    if let Some((cursor, delivery)) = read_delivery().await? {
        Ok(create_response(cursor, delivery))
    } else if let Some((reference, PublishState::Pending)) = pending {
        Ok(create_receipt(api, reference, MessageState::Pending))
    } else if let Some(error) = api.handle.get_storage_error() {
        Err(ApiError::from_storage_error(error))
    } else if pending.is_some() || state == NodeState::Recovering {
        Err(ApiError::new(503, "recovering", format!("the node is recovering and does not yet hold message {id}")))
    } else {
        Err(ApiError::new(404, "unknown_message", format!("message {id} is not delivered at this node, or is pruned")))
    }
}

fn create_receipt(api: &Api, MessageRef { slot, id }: MessageRef, state: MessageState) -> Response {
    let sender = get_member_name(&api.handle.get_roster(), slot.sender).into_owned();
    let status = if state == MessageState::Saved { StatusCode::CREATED } else { StatusCode::ACCEPTED };
    let receipt =
        Receipt { id: id.to_string(), outbox_id: id.to_string(), sender, seq: slot.seq.0, state, error: None };
    (status, [(header::LOCATION, format!("/v1/messages/{id}"))], Json(receipt)).into_response()
}

fn hash_idempotency_key(headers: &HeaderMap) -> ApiResult<KeyHash> {
    match headers.get("idempotency-key").map(|value| value.as_bytes()) {
        None => Ok(KeyHash(rand::random())),
        Some(key) if (1..=MAX_IDEMPOTENCY_KEY_SIZE).contains(&key.len()) => Ok(KeyHash::from_key(key)),
        Some(key) => Err(ApiError::new(
            400,
            "invalid_header",
            format!("Idempotency-Key of {} bytes is outside the range 1 to {MAX_IDEMPOTENCY_KEY_SIZE}", key.len()),
        )),
    }
}
