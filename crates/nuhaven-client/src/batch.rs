//! Publishing many updates in order, with retries.

use std::sync::{Arc, atomic::Ordering};
use std::time::Duration;

use futures_util::future::join;
use jiff::Timestamp;
use nuhaven_proto::message::{MAX_PAYLOAD_SIZE, PayloadEncoding};
use reqwest::{Method, header::CONTENT_TYPE};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::client::{RESPONSE_TIMEOUT, send_request};
use crate::publish::{MAX_ATTEMPT_TIMEOUT, compute_retry_delay};
use crate::stream::wait_for_upload_timeout;
use crate::types::{BatchAnswer, BatchUpdate, MAX_BATCH_LINE_COUNT, MAX_BATCH_SIZE, MAX_UPLOAD_TIME_PER_BYTE, Receipt};
use crate::upload::create_tracked_body;
use crate::{Client, Error, Result, compress_payload, generate_idempotency_key};

/// Holds the largest update. After the connection has last taken a part of its body, a request gets the time that the slowest
/// link needs for this size. Buffers may hide more, so a larger one that exceeds that time is sent again in smaller parts.
const MIN_REQUEST_SIZE: usize = 96 << 10;

#[derive(Clone, Copy, Debug)]
pub struct BatchOptions {
    /// The time for retries without progress, and for each request's wait. Default: 10 seconds.
    pub timeout: Duration,
    /// Whether a request waits for cited messages and for `saved`, instead of only for the node's disk. Default: true.
    pub wait: bool,
    /// See [`crate::Publication::queue`]. Default: false.
    pub queue: bool,
}

impl Default for BatchOptions {
    fn default() -> Self {
        Self { timeout: Duration::from_secs(10), wait: true, queue: false }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("update {}: {cause}", receipts.len())]
pub struct BatchError {
    /// Those of the updates before the one that has failed.
    pub receipts: Vec<Receipt>,
    /// [`Error::is_outcome_unknown`] says whether that update or a later one may be published.
    pub cause: Error,
}

impl Client {
    /// Publishes any number of updates in order, each once, and returns their receipts. It retries transient errors.
    ///
    /// It compresses oversized payloads, and sets the missing idempotency keys and the `first_attempt` of each update that
    /// may be published. After an error, a call with the rest of `updates` therefore continues without a duplicate.
    /// An update that has a `first_attempt` counts as possibly published.
    pub async fn publish_batch(
        &self,
        updates: &mut [BatchUpdate],
        options: BatchOptions,
    ) -> std::result::Result<Vec<Receipt>, BatchError> {
        let mut progress = Progress {
            receipts: Vec::with_capacity(updates.len()),
            unknown_end: updates.iter().rposition(|update| update.first_attempt.is_some()).map_or(0, |index| index + 1),
            time: Instant::now(),
            next_request: None,
        };
        let mut failure_count = 0;
        while progress.receipts.len() < updates.len() {
            let start = progress.receipts.len();
            let Err(error) = self.attempt_batch(updates, options, &mut progress).await else { continue };
            failure_count = if progress.receipts.len() > start { 0 } else { failure_count + 1 };
            let requested_delay = error.problem().and_then(|problem| problem.retry_after_ms);
            let delay = requested_delay.map_or(compute_retry_delay(failure_count), Duration::from_millis);
            let is_transient = error.is_transient() || error.is_missing_proxy_route();
            if is_transient && progress.time.elapsed().saturating_add(delay) <= options.timeout {
                sleep(delay).await;
                continue;
            }
            let Progress { receipts, unknown_end, .. } = progress;
            let cause = if receipts.len() < unknown_end && !error.is_outcome_unknown() {
                let idempotency_key = updates[receipts.len()].idempotency_key.clone().unwrap_or_default();
                Error::OutcomeUnknown { idempotency_key, cause: Box::new(error) }
            } else {
                error
            };
            return Err(BatchError { receipts, cause });
        }
        Ok(progress.receipts)
    }

    /// Sends as many of the updates without a receipt as one request holds.
    async fn attempt_batch(
        &self,
        updates: &mut [BatchUpdate],
        options: BatchOptions,
        progress: &mut Progress,
    ) -> Result<()> {
        let (start, attempt_time) = (progress.receipts.len(), Timestamp::now());
        let max_size = self.max_request_size.load(Ordering::Relaxed);
        let prepared = progress
            .next_request
            .take()
            .filter(|(first_index, (body, _))| *first_index == start && body.len() <= max_size);
        let (body, line_count) =
            prepared.map_or_else(|| encode_request(&mut updates[start..], max_size), |(_, request)| Ok(request))?;
        let timeout =
            if options.wait { options.timeout.saturating_sub(progress.time.elapsed()) } else { Duration::ZERO };
        let (mut result, mut unknown_count) = (Ok(()), 0);
        let sending = self.send_batch(body, line_count, timeout.min(MAX_ATTEMPT_TIMEOUT), options.queue);
        let next_index = start + line_count;
        let encoding = async { Some((next_index, encode_request(&mut updates[next_index..], max_size).ok()?)) };
        let response;
        (response, progress.next_request) = join(sending, encoding).await;
        match response {
            Ok(answers) => {
                for (index, answer) in answers.into_iter().enumerate() {
                    let answer = convert_answer(answer);
                    if answer.as_ref().err().is_none_or(Error::is_outcome_unknown) {
                        unknown_count = index + 1;
                    }
                    result = result.and(answer).map(|receipt| progress.receipts.push(receipt));
                }
            }
            Err(error) => {
                (unknown_count, result) = (if error.is_outcome_unknown() { line_count } else { 0 }, Err(error))
            }
        }
        for update in updates[..start + unknown_count].iter_mut().skip(progress.receipts.len()) {
            update.first_attempt.get_or_insert_with(|| attempt_time.to_string());
        }
        progress.unknown_end = progress.unknown_end.max(start + unknown_count);
        if progress.receipts.len() > start {
            progress.time = Instant::now();
        }
        // A smaller request follows at once, with a new timeout.
        if matches!(result, Err(Error::Silent(_))) && self.max_request_size.load(Ordering::Relaxed) < max_size {
            (progress.time, result) = (Instant::now(), Ok(()));
        }
        result
    }

    async fn send_batch(
        &self,
        body: Vec<u8>,
        line_count: usize,
        timeout: Duration,
        queue: bool,
    ) -> Result<Vec<BatchAnswer>> {
        let (body_size, silence_timeout) = (body.len(), timeout + RESPONSE_TIMEOUT);
        let (upload_size, start_time) = (body_size.min(MIN_REQUEST_SIZE), Instant::now());
        let progress = Arc::new(Notify::new());
        let request = self
            .create_request(Method::POST, "/v1/batches")
            .query(&[("timeout_ms", timeout.as_millis().to_string()), ("queue", queue.to_string())])
            .header(CONTENT_TYPE, "application/x-ndjson")
            .body(create_tracked_body(body, progress.clone()));
        let wait_for_stall = async {
            loop {
                tokio::select! {
                    biased;
                    () = progress.notified() => {}
                    result = wait_for_upload_timeout(self, "/v1/token", upload_size, silence_timeout) => break result,
                }
            }
        };
        let response = tokio::select! {
            biased;
            response = async { Ok::<_, Error>(send_request(request).await?.bytes().await?) } => response?,
            result = wait_for_stall => {
                if result.is_ok() && body_size > MIN_REQUEST_SIZE {
                    self.max_request_size.store(MIN_REQUEST_SIZE, Ordering::Relaxed);
                }
                // The probe's own error would not show that the batch may be published.
                return Err(Error::Silent(silence_timeout));
            }
        };
        // Twice the size would have been in time too. The node's own wait of up to `timeout` does not double.
        if 2 * start_time.elapsed() < silence_timeout + timeout + MAX_UPLOAD_TIME_PER_BYTE * upload_size as u32 {
            self.max_request_size.fetch_max((2 * body_size).min(MAX_BATCH_SIZE), Ordering::Relaxed);
        }
        match Vec::from_iter(
            serde_json::Deserializer::from_slice(&response).into_iter().map_while(|answer| answer.ok()),
        ) {
            answers if answers.len() == line_count => Ok(answers),
            // A proxy can make a truncated body look complete.
            _ => Err(Error::Truncated),
        }
    }
}

struct Progress {
    receipts: Vec<Receipt>,
    /// One more than the index of the last update that may be published.
    unknown_end: usize,
    /// That of the start or of the last receipt.
    time: Instant,
    /// The index of its first update, its body and its line count. It is encoded while the node handles the previous one.
    next_request: Option<(usize, (Vec<u8>, usize))>,
}

/// Returns a body with at least the first of `updates`, and its line count.
fn encode_request(updates: &mut [BatchUpdate], max_size: usize) -> Result<(Vec<u8>, usize)> {
    let (mut body, mut line_count) = (Vec::new(), 0);
    for update in updates.iter_mut().take(MAX_BATCH_LINE_COUNT) {
        if update.payload.len() > MAX_PAYLOAD_SIZE && update.payload_encoding.is_none() {
            match compress_payload(&update.payload) {
                Ok(payload) => {
                    (update.payload, update.payload_encoding) = (payload.into(), Some(PayloadEncoding::Gzip))
                }
                Err(_) if line_count > 0 => break,
                Err(error) => return Err(error.into()),
            }
        }
        update.idempotency_key.get_or_insert_with(generate_idempotency_key);
        let previous_size = body.len();
        serde_json::to_writer(&mut body, update)?;
        body.push(b'\n');
        if body.len() > max_size && line_count > 0 {
            body.truncate(previous_size);
            break;
        }
        line_count += 1;
    }
    Ok((body, line_count))
}

fn convert_answer(answer: BatchAnswer) -> Result<Receipt> {
    match answer {
        BatchAnswer::Accepted(Receipt { id, error: Some(problem), .. }) => {
            Err(Error::Failed { id, problem: Box::new(problem) })
        }
        BatchAnswer::Accepted(receipt) => Ok(receipt),
        BatchAnswer::Refused { error } => Err(Error::Refused(Box::new(error))),
    }
}
