//! The request that publishes many updates in order.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use nuhaven_client::types::{BatchAnswer, BatchUpdate, MAX_BATCH_LINE_COUNT, MAX_BATCH_SIZE, Receipt};
use nuhaven_proto::engine::{Engine, NodeState, PublishRequest};
use tokio::sync::oneshot;

use super::attribute_parameters::AttributeParameters;
use super::body::BodyLimit;
use super::publish::{PAYLOAD_LIMIT, ReceiptBuilder, UpdateInput, WaitParameters, check_key_size, create_stop_error};
use super::request::{Query, create_parameter_error};
use super::{Api, ApiError, ApiResult, Caller, LeasedBytes};
use crate::publishing::{PublishOutcome, Submission};

const BATCH_LIMIT: BodyLimit = BodyLimit { name: "batch", max_size: MAX_BATCH_SIZE };
/// Exceeds a receipt with the longest name.
const ANSWER_SIZE: usize = 512;
/// The engine thread signs one group between two of its batches, which takes about as long as their interval.
const MAX_GROUP_LINE_COUNT: usize = 512;
const MAX_GROUP_SIZE: usize = 2 << 20;

/// Publish many updates in order
#[utoipa::path(post, path = "/v1/batches",
    params(
        ("timeout_ms" = Option<u64>, Query, description = "How long the whole batch waits for cited messages and for `saved`; default 10000"),
        ("queue" = Option<bool>, Query, description = "Let a recovering node store the updates and sign them later; default false"),
        ("Content-Encoding" = Option<String>, Header, description = "`gzip` or `deflate`"),
    ),
    request_body(description = "One update per line, at most 8,192 lines and 16 MiB", content((BatchUpdate = "application/x-ndjson"))),
    responses(
        (status = 200, body = BatchAnswer, content_type = "application/x-ndjson", description = "One line per update. After a refusal, each is `not_attempted`"),
        (status = 413, description = "The batch is too large"),
        (status = 415, description = "The encoding is not supported"),
        (status = 429, description = "Other requests hold the buffers"),
        (status = 500, description = "The node stopped, and some updates may be published"),
    ),
)]
pub async fn publish_batch(
    State(api): State<Arc<Api>>,
    Extension(caller): Extension<Caller>,
    mut query: Query,
    headers: HeaderMap,
    body: Body,
) -> ApiResult<Response> {
    let WaitParameters { timeout, may_queue } = WaitParameters::take_from(&mut query)?;
    query.reject_unknown()?;
    if headers.contains_key("idempotency-key") {
        return Err(ApiError::new(
            400,
            "invalid_header",
            "a batch takes no Idempotency-Key; give each line an idempotency_key",
        ));
    }
    let _body_lease = api.memory.reserve_bytes(&caller, BATCH_LIMIT.estimate_size(&headers, &body))?;
    let body = BATCH_LIMIT.read_body(&headers, body).await?;
    let lines = split_lines(&body)?;
    let answer_lease = api.memory.reserve_bytes(&caller, lines.len() * ANSWER_SIZE)?;
    let _protection = caller.connection.protect();

    let start = Instant::now();
    let mut batch = Batch::new(&api, start + timeout);
    for line in &lines {
        let request = match parse_update(line, may_queue) {
            Ok(input) => input.into_submission(&api, &caller, start).await,
            Err(error) => Err(error),
        };
        if !batch.add_request(request).await? {
            break;
        }
    }
    batch.submit_group().await?;
    let bytes = batch.collect_answers(lines.len()).await.into();
    let body = Bytes::from_owner(LeasedBytes { bytes, _lease: answer_lease });
    Ok(([(header::CONTENT_TYPE, "application/x-ndjson")], body).into_response())
}

/// Omits a byte order mark and blank lines.
fn split_lines(body: &[u8]) -> ApiResult<Vec<&[u8]>> {
    let (body, mut start) = (body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body), 0);
    let ends = memchr::memchr_iter(b'\n', body).chain([body.len()]);
    let lines = ends.map(|end| &body[std::mem::replace(&mut start, end + 1)..end]);
    let lines = Vec::from_iter(lines.filter(|line| !line.trim_ascii().is_empty()).take(MAX_BATCH_LINE_COUNT + 1));
    if lines.len() > MAX_BATCH_LINE_COUNT {
        let detail = format!("the batch exceeds max_line_count {MAX_BATCH_LINE_COUNT}");
        return Err(ApiError::new(413, "payload_too_large", detail));
    }
    Ok(lines)
}

fn parse_update(line: &[u8], may_queue: bool) -> ApiResult<UpdateInput> {
    let mut update = BatchUpdate::parse(line).map_err(|cause| ApiError::new(400, "invalid_body", cause))?;
    PAYLOAD_LIMIT.check_size(update.payload.len() as u64, 0, "")?;
    if let Some(key) = &update.idempotency_key {
        check_key_size("idempotency_key", key.len()).map_err(create_parameter_error)?;
        // As in a header. The hash of a key relies on it.
        if key.bytes().any(|byte| byte.is_ascii_control()) {
            return Err(create_parameter_error(format!("idempotency_key {key:?} contains a control character")));
        }
    }
    Ok(UpdateInput {
        parameters: AttributeParameters::take_from_line(&mut update),
        links: update.links,
        content_type: update.content_type.unwrap_or_default(),
        key: update.idempotency_key.map(String::into_bytes),
        first_attempt: update.first_attempt,
        should_derive: update.derive,
        may_queue,
        payload: update.payload,
    })
}

enum Answer {
    Known(Box<ApiResult<Receipt>>),
    /// The engine has accepted the update.
    Awaited(oneshot::Receiver<PublishOutcome>, ReceiptBuilder),
}

/// Gives the engine a request only after it has accepted the one before.
struct Batch<'a> {
    api: &'a Api,
    deadline: Instant,
    /// The requests that follow `answers`.
    group: VecDeque<(Submission, ReceiptBuilder)>,
    group_size: usize,
    answers: Vec<Answer>,
}

impl<'a> Batch<'a> {
    fn new(api: &'a Api, deadline: Instant) -> Self {
        Self { api, deadline, group: VecDeque::new(), group_size: 0, answers: Vec::new() }
    }

    /// Returns false after a refusal.
    async fn add_request(&mut self, request: ApiResult<(Submission, ReceiptBuilder)>) -> ApiResult<bool> {
        match request {
            Ok(request) => {
                self.group_size += request.0.request.payload.len();
                self.group.push_back(request);
                let has_capacity = self.group.len() < MAX_GROUP_LINE_COUNT && self.group_size < MAX_GROUP_SIZE;
                Ok(has_capacity || self.submit_group().await?)
            }
            Err(error) => {
                if self.submit_group().await? {
                    self.answers.push(Answer::Known(Box::new(Err(error))));
                }
                Ok(false)
            }
        }
    }

    /// Empties the group. Returns false after a refusal.
    async fn submit_group(&mut self) -> ApiResult<bool> {
        let mut group = std::mem::take(&mut self.group);
        self.group_size = 0;
        while !group.is_empty() {
            let timeout = self.deadline.saturating_duration_since(Instant::now());
            let call = self.api.handle.call(move |event_loop| {
                let mut accepted = Vec::new();
                while let Some((submission, builder)) = group.pop_front() {
                    let (reply, receiver) = oneshot::channel();
                    let must_wait = !timeout.is_zero() && has_deferred_check(event_loop.engine(), &submission.request);
                    if !event_loop.publish(submission, timeout, reply) || must_wait {
                        return (accepted, Some(Answer::Awaited(receiver, builder)), group);
                    }
                    accepted.push(Answer::Awaited(receiver, builder));
                }
                (accepted, None, group)
            });
            let (accepted, unaccepted, rest) = call.await.map_err(|_| create_stop_error())?;
            self.answers.extend(accepted);
            group = rest;
            // It is refused, or held for a link, the fence or an overload, or it may still be refused.
            if let Some(answer) = unaccepted {
                let result = wait_for_answer(self.api, answer, self.deadline).await;
                let is_refused = result.is_err();
                self.answers.push(Answer::Known(Box::new(result)));
                if is_refused {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    async fn collect_answers(self, line_count: usize) -> Vec<u8> {
        let detail = format!("update {} of the batch was refused, and this one must follow it", self.answers.len());
        let (mut answers, mut body) = (self.answers.into_iter(), Vec::new());
        for _ in 0..line_count {
            let result = match answers.next() {
                Some(answer) => wait_for_answer(self.api, answer, self.deadline).await,
                None => Err(ApiError::new(424, "not_attempted", &detail)),
            };
            let answer = result.map_or_else(|error| BatchAnswer::Refused { error: *error.0 }, BatchAnswer::Accepted);
            serde_json::to_writer(&mut body, &answer).expect("an answer has only string keys");
            body.push(b'\n');
        }
        body
    }
}

/// Returns whether the engine can accept `request` before it can check its links or its share, and then refuse it.
fn has_deferred_check(engine: &Engine, request: &PublishRequest) -> bool {
    (engine.state() == NodeState::Recovering || engine.is_fetching_state())
        && (!request.links.is_empty() || request.attributes.decode().subject.is_some())
}

async fn wait_for_answer(api: &Api, answer: Answer, deadline: Instant) -> ApiResult<Receipt> {
    match answer {
        Answer::Known(result) => *result,
        Answer::Awaited(receiver, builder) => {
            builder.convert_outcome(api, receiver.await.map_err(|_| create_stop_error())?, deadline).await
        }
    }
}
