//! The publish request.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use bytes::Bytes;
use nuhaven_client::types::{MAX_PUBLISH_TIMEOUT_MS, MessageState, Receipt};
use nuhaven_proto::engine::{Link, PublishRequest, UpdateState, UpdateStatus};
use nuhaven_proto::message::{MAX_LINK_COUNT, MAX_PAYLOAD_SIZE, MessageError, OutboxId};
use nuhaven_proto::types::{KeyHash, MessageId};

use super::attribute_parameters::{AttributeParameters, check_payload_encoding};
use super::body::BodyLimit;
use super::derivation::{ParsedPayload, finish_derivation, parse_payload, prepare_alert, track_request};
use super::documents::Source;
use super::headers::create_header_error;
use super::outbox::create_receipt;
use super::request::{Query, create_parameter_error, parse_id};
use super::stream_parameters::parse_time;
use super::{Api, ApiError, ApiResult, Caller};
use crate::alerts::TrackedUpdate;
use crate::publishing::{PublishOutcome, Submission};

const DEFAULT_TIMEOUT_MS: u64 = 10_000;
const MAX_IDEMPOTENCY_KEY_SIZE: usize = 1024;
pub const PAYLOAD_LIMIT: BodyLimit = BodyLimit { name: "payload", max_size: MAX_PAYLOAD_SIZE };

/// Publish a message
#[utoipa::path(post, path = "/v1/messages",
    params(
        ("link" = Option<Vec<String>>, Query, description = "Id of a message, or of an update in the outbox, to cite, at most 64 times"),
        ("timeout_ms" = Option<u64>, Query, description = "How long to wait for cited messages and for `saved`; default 10000"),
        ("queue" = Option<bool>, Query, description = "Let a recovering node store the update and sign it later; default false"),
        ("first_attempt" = Option<String>, Query, description = "For a retry, the RFC 3339 time of the first request with its Idempotency-Key"),
        ("derive" = Option<bool>, Query, description = "Validate a CAP alert or GeoJSON, and take links and unstated attributes from it; default false"),
        AttributeParameters,
        ("Content-Encoding" = Option<String>, Header, description = "`gzip` or `deflate`; the decompressed body is the payload"),
        ("Idempotency-Key" = Option<String>, Header, description = "A retry with this key and token returns the same message"),
    ),
    request_body(description = "The payload, 0 to 65,536 bytes", content(("*/*"))),
    responses(
        (status = 201, body = Receipt, description = "Delivered at this node and on its disk"),
        (status = 202, body = Receipt, description = "On disk: pending or queued, or failed if the member cannot sign"),
        (status = 403, description = "The member is revoked, has equivocated or is fenced"),
        (status = 413, description = "The payload is too large"),
        (status = 415, description = "The encoding is not supported"),
        (status = 422, description = "Unknown link, too many links, an invalid document, a full state, or a key reused with other content"),
        (status = 429, description = "The quota is exhausted, the outbox is full, or the node is overloaded"),
        (status = 500, description = "The update may have been published, by this request or an earlier attempt"),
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
    let WaitParameters { timeout, may_queue } = WaitParameters::take_from(&mut query)?;
    let first_attempt = query.take_one("first_attempt")?;
    let should_derive = query.take_one("derive")?.unwrap_or(false);
    let parameters = AttributeParameters::take_from(&mut query)?;
    query.reject_unknown()?;
    let content_type = headers.get(header::CONTENT_TYPE).map(|value| value.as_bytes());
    let content_type = String::from_utf8_lossy(content_type.unwrap_or_default()).into_owned();
    let key = headers.get("idempotency-key").map(|value| value.as_bytes().to_vec());
    key.iter().try_for_each(|key| check_key_size("Idempotency-Key", key.len())).map_err(create_header_error)?;
    let payload = PAYLOAD_LIMIT.read_body(&headers, body).await?;
    let (start, _protection) = (Instant::now(), caller.connection.protect());
    let input = UpdateInput { links, content_type, key, first_attempt, should_derive, may_queue, parameters, payload };
    let (submission, builder) = input.into_submission(&api, &caller, start).await?;
    let deadline = Instant::now() + timeout;
    let outcome = api.handle.call_deferred(move |event_loop, reply| _ = event_loop.publish(submission, timeout, reply));
    let receipt = builder.convert_outcome(&api, outcome.await.map_err(|_| create_stop_error())?, deadline).await?;
    api.metrics.record_publish(start.elapsed());
    Ok(respond_with_receipt(receipt))
}

pub struct WaitParameters {
    pub timeout: Duration,
    pub may_queue: bool,
}

impl WaitParameters {
    pub fn take_from(query: &mut Query) -> ApiResult<Self> {
        let timeout_ms = query.take_one("timeout_ms")?.unwrap_or(DEFAULT_TIMEOUT_MS);
        if timeout_ms > MAX_PUBLISH_TIMEOUT_MS {
            return Err(create_parameter_error(format!(
                "timeout_ms {timeout_ms} exceeds the limit {MAX_PUBLISH_TIMEOUT_MS}"
            )));
        }
        Ok(Self { timeout: Duration::from_millis(timeout_ms), may_queue: query.take_one("queue")?.unwrap_or(false) })
    }
}

/// An update as a request or a line of a batch states it.
pub struct UpdateInput {
    pub links: Vec<String>,
    pub content_type: String,
    pub key: Option<Vec<u8>>,
    pub first_attempt: Option<String>,
    pub should_derive: bool,
    pub may_queue: bool,
    pub parameters: AttributeParameters,
    pub payload: Bytes,
}

impl UpdateInput {
    /// Validates the update. `start` is that of the HTTP request.
    pub async fn into_submission(
        self,
        api: &Api,
        caller: &Caller,
        start: Instant,
    ) -> ApiResult<(Submission, ReceiptBuilder)> {
        let Self { links, content_type, key, first_attempt, should_derive, may_queue, mut parameters, payload } = self;
        let key = key.as_deref();
        let link_ids = links.iter().map(|text| parse_id("link", text)).collect::<ApiResult<Vec<_>>>()?;
        let first_attempt_micros = first_attempt.map(|text| parse_time("first_attempt", &text)).transpose()?;
        if first_attempt_micros.is_some() && key.is_none() {
            return Err(create_parameter_error("first_attempt needs the Idempotency-Key of that attempt"));
        }
        check_payload_encoding(parameters.payload_encoding(), &payload).await?;
        let key_hash = key
            .map_or_else(|| KeyHash::from_random_bytes(rand::random()), |key| caller.token.hash_idempotency_key(key));
        let mut parsed = ParsedPayload::default();
        if should_derive {
            let encoding = parameters.payload_encoding();
            let source = Source { payload: payload.clone(), content_type: content_type.clone(), encoding };
            parsed = parse_payload(api, source).await?;
        }
        let stated_hash = parsed.alert.is_some().then(|| parameters.compute_stated_hash(&link_ids)).transpose()?;
        let stated = parameters.get_stated_fields();
        // Release 0.9.0 has refused a request whose attributes it could not encode.
        let legacy_attributes = parsed.legacy_attributes.filter(|_| key.is_some()).and_then(|defaults| {
            let mut parameters = parameters.clone();
            parameters.add_defaults(defaults);
            parameters.encode().ok()
        });
        parameters.add_defaults(parsed.attributes);
        let attributes = parameters.encode()?;
        let request = PublishRequest {
            key_hash,
            bare_key_hash: key.map(KeyHash::from_key),
            links: resolve_links(api, link_ids).await?,
            content_type: parsed.content_type.unwrap_or_else(|| content_type.clone()),
            attributes,
            payload,
            first_attempt_micros,
            may_queue,
            stated_hash,
            has_tentative_attributes: false,
        };
        let legacy_request = legacy_attributes.map(|attributes| {
            Box::new(PublishRequest { content_type, attributes, stated_hash: None, ..request.clone() })
        });
        let tracked = match parsed.alert {
            Some(alert) => Some(prepare_alert(api, &alert, stated, &request, start).await?),
            None => track_request(api, &request).await,
        };
        let tracked = tracked.map(Arc::new);
        let submission = Submission { request, legacy_request, tracked: tracked.clone() };
        Ok((submission, ReceiptBuilder { tracked, warnings: parsed.warnings }))
    }
}

/// Looks up the delivered messages among `ids`, which keeps most reads of the log off the engine thread.
pub async fn resolve_links(api: &Api, ids: Vec<MessageId>) -> ApiResult<Vec<Link>> {
    if ids.len() > MAX_LINK_COUNT {
        return Err(MessageError::LinkCount(ids.len()).into());
    }
    let mut links: Vec<_> = ids.into_iter().map(|id| Link { id, update: api.reader.find_recent_by_id(id) }).collect();
    let needs_read = |link: &Link| link.update.is_none() && OutboxId::parse(link.id).is_none();
    // Other clients' reads may occupy every thread of the pool.
    if !links.iter().any(needs_read) {
        return Ok(links);
    }
    let (reader, state) = (api.reader.clone(), api.state.clone());
    let read = api.handle.read_log(move || {
        for link in links.iter_mut().filter(|link| needs_read(link)) {
            link.update = reader.find_by_id(link.id)?.or_else(|| state.find_by_id(link.id));
        }
        Ok(links)
    });
    read.await
}

fn create_unknown_error(cause: &str) -> ApiError {
    let detail = format!(
        "{cause} while the update was being written, so it may be sent after a restart; retry with the same \
         Idempotency-Key"
    );
    ApiError::new(500, "outcome_unknown", detail)
}

pub fn create_stop_error() -> ApiError {
    create_unknown_error("the node stopped")
}

/// What the answer to a submission needs besides its outcome.
pub struct ReceiptBuilder {
    tracked: Option<Arc<TrackedUpdate>>,
    warnings: Vec<String>,
}

impl ReceiptBuilder {
    /// `deadline` is that of the request's `timeout_ms`.
    pub async fn convert_outcome(self, api: &Api, outcome: PublishOutcome, deadline: Instant) -> ApiResult<Receipt> {
        let (status, warnings) = match self.tracked {
            Some(tracked) => finish_derivation(api, &tracked, outcome, deadline).await?,
            None => (convert_outcome(api, outcome)?, Vec::new()),
        };
        Ok(Receipt { warnings: [self.warnings, warnings].concat(), ..create_receipt(api, status) })
    }
}

/// Every error but a 500 means that nothing is published.
pub fn convert_outcome(api: &Api, outcome: PublishOutcome) -> ApiResult<UpdateStatus> {
    match outcome {
        PublishOutcome::Accepted(status) => match (status.state, status.reference) {
            (UpdateState::Failed(cause), None) => Err(cause.into()),
            (UpdateState::Failed(cause), Some(_)) => {
                Err(ApiError::from_unknown_outcome(format!("the node has stopped sending the signed update: {cause}")))
            }
            _ => Ok(status),
        },
        PublishOutcome::Refused(error) => Err(error.into()),
        PublishOutcome::StorageFailed => {
            Err(ApiError::from_storage_error(api.handle.get_storage_error().unwrap_or_default()))
        }
        PublishOutcome::Unknown => Err(create_unknown_error("storage failed")),
    }
}

pub fn respond_with_receipt(receipt: Receipt) -> Response {
    let status = if receipt.state == MessageState::Saved { StatusCode::CREATED } else { StatusCode::ACCEPTED };
    (status, [(header::LOCATION, format!("/v1/messages/{}", receipt.id))], Json(receipt)).into_response()
}

pub fn check_key_size(name: &str, size: usize) -> Result<(), String> {
    if (1..=MAX_IDEMPOTENCY_KEY_SIZE).contains(&size) {
        return Ok(());
    }
    Err(format!("{name} of {size} bytes is outside the range 1 to {MAX_IDEMPOTENCY_KEY_SIZE}"))
}
