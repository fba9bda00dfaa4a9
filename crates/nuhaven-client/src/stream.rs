//! One connection to a node's delivery log.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use reqwest::header::{ACCEPT, CONTENT_TYPE};
use reqwest::{Body, Method, RequestBuilder, Response};
use serde::de::IgnoredAny;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::client::{check_id, send_request};
use crate::types::{
    BLOCKED_TIMEOUT, Checkpoint, Delivery, END_LINE_HEADER, END_LINE_MEDIA_TYPE, MAX_UPLOAD_TIME_PER_BYTE, StreamLine,
};
use crate::{Client, Error, Filter, Result};

/// A delivery record with the largest payload and the most links has about 100 KB.
pub(crate) const MAX_LINE_SIZE: usize = 1 << 20;
const UPLOAD_PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// The first record of a stream.
#[derive(Clone, Debug, Default)]
#[expect(clippy::large_enum_variant, reason = "a stream has one")]
pub enum Start {
    /// The oldest record that the node retains.
    #[default]
    Oldest,
    /// The record after this cursor, which is valid only at the node that issued it.
    After(String),
    /// This many matching records before the end of the log. A recovering node refuses it.
    Last(u64),
    /// [`StreamOptions::limit`] matching records before the record with this cursor, or before `"end"`, where the stream ends.
    Before(String),
    /// The stream omits the messages in this checkpoint, which is valid at every node of the federation.
    Checkpoint(Checkpoint),
}

#[derive(Clone, Debug)]
pub struct StreamOptions {
    /// Whether the stream continues past the current end of the log. [`Start::Before`] ignores it. Default: true.
    pub follow: bool,
    /// Whether records include their payload. Default: true.
    pub payload: bool,
    /// Whether records include their signed header, which [`crate::RecordVerifier`] needs. Default: false.
    pub header: bool,
    /// Whether the stream includes aliases, which then count as records. Default: true, but false for replies.
    pub aliases: Option<bool>,
    pub filter: Filter,
    /// The number of records after which the stream ends. Default: none.
    pub limit: Option<u64>,
    /// Time without data or a heartbeat after which a read fails with [`Error::Silent`]. Default: 6 seconds.
    pub silence_timeout: Duration,
    /// Whether pruned messages after [`Start::Checkpoint`] yield gap records instead of HTTP 410. Default: false.
    pub accept_gap: bool,
    /// Whether heartbeats after [`Start::Checkpoint`] have the marks by which [`Checkpoint::add_line`] keeps a checkpoint
    /// at about one entry per sender. Default: false.
    pub ancestors: bool,
}

impl Default for StreamOptions {
    fn default() -> Self {
        Self {
            follow: true,
            payload: true,
            header: false,
            aliases: None,
            filter: Filter::default(),
            limit: None,
            silence_timeout: Duration::from_secs(6),
            accept_gap: false,
            ancestors: false,
        }
    }
}

impl StreamOptions {
    /// The defaults without `follow`. Such a stream has no heartbeats, so `silence_timeout` covers the wait for a repair.
    pub fn without_follow() -> Self {
        let defaults = Self::default();
        Self { follow: false, silence_timeout: defaults.silence_timeout + BLOCKED_TIMEOUT, ..defaults }
    }
}

impl Client {
    /// Opens a stream that does not reconnect. [`crate::Subscription`] does.
    pub async fn stream_deliveries(&self, start: &Start, options: StreamOptions) -> Result<DeliveryStream> {
        let method = if matches!(start, Start::Checkpoint(_)) { Method::POST } else { Method::GET };
        let request = self.create_request(method, "/v1/deliveries");
        let request = match start {
            Start::Oldest => request,
            Start::After(cursor) => request.query(&[("after", cursor)]),
            Start::Last(record_count) => request.query(&[("last", record_count)]),
            Start::Before(cursor) => request.query(&[("before", cursor)]),
            Start::Checkpoint(checkpoint) => request
                .query(&[("accept_gap", Some(options.accept_gap)), ("ancestors", options.ancestors.then_some(true))])
                .json(&checkpoint.without_filter()),
        };
        let request = request
            .query(&[
                ("follow", options.follow && !matches!(start, Start::Before(_))),
                ("aliases", options.aliases.unwrap_or(true)),
            ])
            .query(&options.filter.list_parameters());
        open_stream(self, request, &options).await
    }

    /// Opens a stream of the delivered messages that cite `id`. It ignores `follow`, `filter` and `accept_gap`.
    pub async fn stream_replies(&self, id: &str, options: StreamOptions) -> Result<DeliveryStream> {
        let request = self.create_request(Method::GET, &format!("/v1/messages/{}/replies", check_id(id)?));
        open_stream(self, request.query(&[("aliases", options.aliases)]), &options).await
    }
}

pub(crate) async fn open_stream(
    client: &Client,
    request: RequestBuilder,
    options: &StreamOptions,
) -> Result<DeliveryStream> {
    let &StreamOptions { payload, header, limit, silence_timeout, .. } = options;
    let request = request.query(&[("payload", payload), ("header", header)]).query(&[("limit", limit)]);
    let (http, request) = request.header(END_LINE_HEADER, "true").header(ACCEPT, END_LINE_MEDIA_TYPE).build_split();
    let request = request?;
    let body_size = request.body().and_then(Body::as_bytes).map_or(0, <[u8]>::len);
    let response = tokio::select! {
        biased;
        response = send_request(RequestBuilder::from_parts(http, request)) => response?,
        result = wait_for_upload_timeout(client, "/v1/status", body_size, silence_timeout) => {
            return Err(result.err().unwrap_or(Error::Silent(silence_timeout)));
        }
    };
    let is_end_line_pending = response.headers().contains_key(END_LINE_HEADER)
        || response
            .headers()
            .get(CONTENT_TYPE)
            .is_some_and(|value| value.as_bytes().starts_with(END_LINE_MEDIA_TYPE.as_bytes()));
    Ok(DeliveryStream {
        response,
        is_end_line_pending,
        lines: LineSplitter::default(),
        silence_timeout,
        deadline: None,
    })
}

/// Buffers hide the progress of an upload. While it may still be running, a second request shows that the node responds.
///
/// Fails early if that request does.
pub(crate) async fn wait_for_upload_timeout(
    client: &Client,
    probe_path: &str,
    body_size: usize,
    silence_timeout: Duration,
) -> Result<()> {
    let upload_deadline = Instant::now() + MAX_UPLOAD_TIME_PER_BYTE * body_size as u32;
    while Instant::now() + UPLOAD_PROBE_INTERVAL < upload_deadline {
        sleep(UPLOAD_PROBE_INTERVAL).await;
        limit_duration(silence_timeout, client.get_json::<IgnoredAny>(probe_path)).await?;
    }
    sleep(silence_timeout).await;
    Ok(())
}

/// The lines of one response. Both read methods are cancel-safe.
pub struct DeliveryStream {
    pub(crate) response: Response,
    /// The node has announced an empty last line. A proxy can make a truncated body look complete.
    is_end_line_pending: bool,
    lines: LineSplitter,
    silence_timeout: Duration,
    /// Set by the first wait for a chunk, so that the time a slow consumer spends elsewhere does not count.
    deadline: Option<Instant>,
}

impl DeliveryStream {
    /// Returns the next line, or `None` at the end of the stream. An error line becomes [`Error::Refused`].
    pub async fn next_event(&mut self) -> Result<Option<StreamLine>> {
        match self.next_line().await?.map(StreamLine::parse).transpose()? {
            Some(StreamLine::Error(problem)) => Err(Error::Refused(Box::new(problem))),
            line => Ok(line),
        }
    }

    /// Returns the next JSON line unparsed and without its newline, for callers that deserialize only a few fields.
    pub async fn next_line(&mut self) -> Result<Option<&[u8]>> {
        loop {
            if let Some(range) = self.lines.find_line()? {
                if self.is_end_line_pending && range.is_empty() && self.lines.prefix.is_empty() {
                    self.lines.take_line(range);
                    self.is_end_line_pending = false;
                    continue;
                }
                return Ok(Some(self.lines.take_line(range)));
            }
            self.deadline = self.deadline.or_else(|| Instant::now().checked_add(self.silence_timeout));
            let chunk = match self.deadline {
                Some(deadline) => timeout_at(deadline, self.response.chunk()).await,
                None => Ok(self.response.chunk().await),
            };
            self.deadline = None;
            match chunk.map_err(|_| Error::Silent(self.silence_timeout))?? {
                Some(chunk) => self.lines.push_chunk(chunk),
                None if self.lines.prefix.is_empty() && !self.is_end_line_pending => return Ok(None),
                None => return Err(Error::StreamClosed),
            }
        }
    }
}

impl Delivery {
    /// Decodes `payload`. Fails for a record from a stream without payloads.
    pub fn decode_payload(&self) -> Result<Vec<u8>> {
        let encoded = self.payload.as_ref();
        let encoded = encoded.ok_or_else(|| Error::InvalidArgument("the record was read with payload=false".into()))?;
        base64_simd::STANDARD.decode_to_vec(encoded).map_err(|_| Error::InvalidResponse("payload is not base64".into()))
    }

    /// Like [`Self::decode_payload`], but also expands a compressed payload, to at most 1 MiB.
    pub fn expand_payload(&self) -> Result<Vec<u8>> {
        Ok(crate::expand_payload(&self.decode_payload()?, self.attributes.payload_encoding)?.into_owned())
    }
}

pub(crate) async fn limit_duration<T>(duration: Duration, request: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(duration, request).await.map_err(|_| Error::Silent(duration))?
}

/// Splits chunks into lines, and copies only the lines that span chunks.
#[derive(Default)]
struct LineSplitter {
    chunk: Bytes,
    /// Start of the unread part of `chunk`.
    offset: usize,
    /// The start of the current line, from earlier chunks.
    prefix: Vec<u8>,
    /// The last returned line that spanned chunks.
    joined: Vec<u8>,
}

impl LineSplitter {
    /// Replaces the chunk. `find_line` must have returned `None`.
    fn push_chunk(&mut self, chunk: Bytes) {
        (self.chunk, self.offset) = (chunk, 0);
    }

    /// Returns the range in `chunk` that completes the current line.
    fn find_line(&mut self) -> Result<Option<Range<usize>>> {
        let unread = &self.chunk[self.offset..];
        if let Some(length) = memchr::memchr(b'\n', unread) {
            return Ok(Some(self.offset..self.offset + length));
        }
        self.prefix.extend_from_slice(unread);
        // Releasing the chunk lets the connection reuse its read buffer.
        self.push_chunk(Bytes::new());
        if self.prefix.len() > MAX_LINE_SIZE {
            return Err(Error::InvalidResponse(format!("a line exceeds max_line_size {MAX_LINE_SIZE}")));
        }
        Ok(None)
    }

    fn take_line(&mut self, range: Range<usize>) -> &[u8] {
        self.offset = range.end + 1;
        if self.prefix.is_empty() {
            return &self.chunk[range];
        }
        self.prefix.extend_from_slice(&self.chunk[range]);
        std::mem::swap(&mut self.prefix, &mut self.joined);
        self.prefix.clear();
        &self.joined
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_do_not_depend_on_chunk_size() {
        let input = b"first\nsecond line\n\nfourth\ntruncated";
        for chunk_size in 1..=input.len() {
            let (mut splitter, mut lines) = (LineSplitter::default(), Vec::new());
            for chunk in input.chunks(chunk_size) {
                splitter.push_chunk(Bytes::from_static(chunk));
                while let Some(range) = splitter.find_line().unwrap() {
                    lines.push(String::from_utf8(splitter.take_line(range).to_vec()).unwrap());
                }
            }
            assert_eq!(lines, ["first", "second line", "", "fourth"], "chunk_size {chunk_size}");
            assert_eq!(splitter.prefix, b"truncated");
        }
    }

    #[test]
    fn rejects_line_over_max_line_size() {
        let mut splitter = LineSplitter::default();
        splitter.push_chunk(vec![b'x'; MAX_LINE_SIZE + 1].into());
        assert!(matches!(splitter.find_line(), Err(Error::InvalidResponse(_))));
    }
}
