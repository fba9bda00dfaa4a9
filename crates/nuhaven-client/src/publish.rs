//! Publishing, with and without retries.

use std::time::Duration;

use bytes::Bytes;
use jiff::Timestamp;
use nuhaven_proto::message::{MAX_PAYLOAD_SIZE, PayloadEncoding};
use rand::{TryRng, rngs::SysRng};
use reqwest::{Method, header::HeaderValue};
use tokio::time::{Instant, sleep};

use crate::client::{RESPONSE_TIMEOUT, read_json, send_request};
use crate::types::{MAX_PUBLISH_TIMEOUT_MS, MessageState, Receipt, UpdateAttributes};
use crate::{Client, Error, Result, compress_payload};

pub(crate) const MAX_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(MAX_PUBLISH_TIMEOUT_MS);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
pub(crate) const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// What the node takes from a CAP alert or GeoJSON, which it then validates. An attribute that is set stays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Derivation {
    All,
    /// Keeps the priority even if it is routine.
    ExceptPriority,
}

/// A publish request.
#[derive(Clone, Debug)]
pub struct Publication {
    pub payload: Bytes,
    /// Ids of delivered messages, or of updates in the node's outbox, that every node must deliver before this one.
    pub links: Vec<String>,
    pub content_type: Option<String>,
    pub attributes: UpdateAttributes,
    pub derivation: Option<Derivation>,
    /// A repeated request with the same key at the same node returns the first request's message.
    pub idempotency_key: Option<String>,
    /// When the first request with `idempotency_key` was sent, RFC 3339. A node that may have forgotten the key since
    /// then answers `outcome_unknown` instead of publishing the update again.
    pub first_attempt: Option<String>,
    /// Time after which the node answers `pending` instead of `saved`.
    pub timeout: Duration,
    /// Whether a recovering node stores the update and answers `queued`, instead of refusing it.
    pub queue: bool,
}

impl Publication {
    /// Creates a request without links, content type, attributes and idempotency key, with a `timeout` of 10 seconds.
    pub fn new(payload: impl Into<Bytes>) -> Self {
        Self {
            payload: payload.into(),
            links: Vec::new(),
            content_type: None,
            attributes: UpdateAttributes::default(),
            derivation: None,
            idempotency_key: None,
            first_attempt: None,
            timeout: Duration::from_secs(10),
            queue: false,
        }
    }

    /// Compresses a payload that exceeds `MAX_PAYLOAD_SIZE` and has no `payload_encoding`.
    pub fn compress_if_oversized(&mut self) -> Result<()> {
        if self.payload.len() > MAX_PAYLOAD_SIZE && self.attributes.payload_encoding.is_none() {
            self.payload = compress_payload(&self.payload)?.into();
            self.attributes.payload_encoding = Some(PayloadEncoding::Gzip);
        }
        Ok(())
    }
}

/// Returns 128 random bits in hex. They come from the system, because a forked process would repeat its parent's generator.
pub fn generate_idempotency_key() -> String {
    let mut bytes = [0; 16];
    SysRng.try_fill_bytes(&mut bytes).expect("the system has a source of random numbers");
    hex::encode(bytes)
}

impl Client {
    /// Sends one publish request. After [`Error::Transport`], the message may or may not have been published.
    pub async fn publish(&self, publication: &Publication) -> Result<Receipt> {
        let mut request = self
            .create_request(Method::POST, "/v1/messages")
            .query(&[("timeout_ms", publication.timeout.as_millis().to_string())])
            .query(&[("first_attempt", &publication.first_attempt)])
            .query(&publication.links.iter().map(|link| ("link", link)).collect::<Vec<_>>())
            .query(&publication.attributes.list_parameters())
            .timeout(publication.timeout.saturating_add(RESPONSE_TIMEOUT))
            // The HTTP library omits this header for an empty body, and a node requires it.
            .header("Content-Length", publication.payload.len())
            .body(publication.payload.clone());
        if publication.derivation.is_some() {
            request = request.query(&[("derive", true)]);
        }
        if publication.derivation == Some(Derivation::ExceptPriority) && publication.attributes.priority.is_routine() {
            request = request.query(&[("priority", publication.attributes.priority)]);
        }
        if publication.queue {
            request = request.query(&[("queue", true)]);
        }
        let headers = [("Content-Type", &publication.content_type), ("Idempotency-Key", &publication.idempotency_key)];
        for (name, value) in headers {
            let Some(value) = value else { continue };
            let value = HeaderValue::from_bytes(value.as_bytes())
                .map_err(|_| Error::InvalidArgument(format!("{name} {value:?} contains a control character")))?;
            request = request.header(name, value);
        }
        read_json(send_request(request).await?).await
    }

    /// Publishes one message, and retries transient errors until `publication.timeout` has elapsed.
    ///
    /// All attempts carry one idempotency key, which is random unless the caller sets it. A retry states the time of the
    /// first attempt that may have succeeded. A caller that retries after an error of this method must set both.
    /// [`Error::is_outcome_unknown`] covers all attempts, and with `first_attempt` those of earlier calls.
    pub async fn publish_with_retry(&self, publication: &Publication) -> Result<Receipt> {
        let start = Instant::now();
        let mut attempt = publication.clone();
        let idempotency_key = attempt.idempotency_key.get_or_insert_with(generate_idempotency_key).clone();
        let (mut failure_count, mut may_be_published) = (0, publication.first_attempt.is_some());
        loop {
            let is_shortened = attempt.timeout > MAX_ATTEMPT_TIMEOUT;
            attempt.timeout = attempt.timeout.min(MAX_ATTEMPT_TIMEOUT);
            let attempt_time = Timestamp::now();
            let error = match self.publish(&attempt).await {
                Ok(receipt) if is_shortened && receipt.state == MessageState::Pending => {
                    may_be_published = true;
                    attempt.first_attempt.get_or_insert_with(|| attempt_time.to_string());
                    sleep(MAX_RETRY_DELAY).await;
                    attempt.timeout = publication.timeout.saturating_sub(start.elapsed());
                    continue;
                }
                Ok(receipt) => return Ok(receipt),
                Err(error) => error,
            };
            let requested_delay = error.problem().and_then(|problem| problem.retry_after_ms);
            let delay = requested_delay.map_or(compute_retry_delay(failure_count), Duration::from_millis);
            attempt.timeout = match publication.timeout.checked_sub(start.elapsed().saturating_add(delay)) {
                Some(timeout) if error.is_transient() || error.is_missing_proxy_route() => timeout,
                _ if may_be_published && !error.is_outcome_unknown() => {
                    return Err(Error::OutcomeUnknown { idempotency_key, cause: Box::new(error) });
                }
                _ => return Err(error),
            };
            if error.is_outcome_unknown() {
                may_be_published = true;
                attempt.first_attempt.get_or_insert_with(|| attempt_time.to_string());
            }
            failure_count += 1;
            sleep(delay).await;
        }
    }
}

/// Exponential backoff from `MIN_RETRY_DELAY` to `MAX_RETRY_DELAY`.
pub(crate) fn compute_retry_delay(failure_count: u32) -> Duration {
    MIN_RETRY_DELAY.saturating_mul(2u32.saturating_pow(failure_count)).min(MAX_RETRY_DELAY)
}
