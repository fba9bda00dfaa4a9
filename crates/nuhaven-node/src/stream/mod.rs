//! Delivery streams.
//!
//! A stream is a cursor into the log, which advances when the client's socket accepts more bytes. A slow client
//! therefore loses nothing, delays nobody, and holds one chunk of memory.

mod chunk;
pub mod encode;

use std::sync::{Arc, Mutex, MutexGuard};
use std::{convert::Infallible, time::Duration};

use axum::body::Body;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use chunk::{Chunk, ChunkCache};
pub use chunk::{Format, SlotRange};
use nuhaven_client::types::{CURSOR_HEADER, Checkpoint, StreamLine};
use nuhaven_proto::types::Seq;
use nuhaven_store::{Cursor, ReadError};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, sleep_until};

use crate::api::{Api, ApiError, ApiResult, run_blocking};
use crate::driver::Stopped;

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
const REPAIR_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a stream without `follow` waits for the repair of a damaged record.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(30);
/// A stream within this many records of the end reads pages that were just written, so it reads on the HTTP thread.
const MAX_TAIL_DISTANCE: u64 = 2048;

/// The state that all streams share.
pub struct Streams {
    max_count: usize,
    permits: Arc<Semaphore>,
    cache: Mutex<ChunkCache>,
}

impl Streams {
    pub fn new(max_count: usize) -> Self {
        Self { max_count, permits: Arc::new(Semaphore::new(max_count)), cache: Mutex::default() }
    }

    pub fn count_open(&self) -> usize {
        self.max_count - self.permits.available_permits()
    }

    fn lock_cache(&self) -> MutexGuard<'_, ChunkCache> {
        self.cache.lock().expect("no cache operation panics")
    }
}

#[derive(Clone, Copy)]
pub struct StreamOptions {
    pub format: Format,
    pub limit: u64,
    pub follow: bool,
}

pub struct DeliveryStream {
    api: Arc<Api>,
    format: Format,
    cursor: Cursor,
    remaining_count: u64,
    /// The position at which the stream ends; `None` if it follows the log.
    end_position: Option<u64>,
    /// Records in it are skipped.
    checkpoint: Option<Checkpoint>,
    /// Encoded records to send before those after `cursor`.
    prefix: Vec<u8>,
    log_end: watch::Receiver<Cursor>,
    has_reached_end: bool,
    next_heartbeat: Instant,
    damaged_since: Option<Instant>,
    _permit: OwnedSemaphorePermit,
}

impl DeliveryStream {
    pub fn new(api: Arc<Api>, options: StreamOptions, cursor: Cursor) -> ApiResult<Self> {
        let oldest_cursor = api.reader.get_oldest_cursor();
        if cursor.position() < oldest_cursor.position() {
            return Err(ReadError::Pruned { oldest_cursor }.into());
        }
        let permit = api.streams.permits.clone().try_acquire_owned().map_err(|_| {
            let detail = format!("{} streams are open, which is half of api.max_connections", api.streams.max_count);
            ApiError::new(429, "too_many_streams", detail)
        })?;
        api.reader.register_follower(cursor);
        Ok(Self {
            format: options.format,
            cursor,
            remaining_count: options.limit,
            end_position: (!options.follow).then(|| api.reader.get_end_cursor().position()),
            checkpoint: None,
            prefix: Vec::new(),
            log_end: api.handle.watch_log_end(),
            has_reached_end: false,
            next_heartbeat: Instant::now() + HEARTBEAT_INTERVAL,
            damaged_since: None,
            _permit: permit,
            api,
        })
    }

    /// Skips the records in `checkpoint`, and starts with a gap line for each part of `pruned` that it lacks.
    pub fn with_checkpoint(mut self, checkpoint: Checkpoint, pruned: impl Iterator<Item = SlotRange>) -> Self {
        let roster = self.api.handle.get_roster();
        for slots in pruned.filter_map(|slots| find_unseen(&checkpoint, slots)).take(self.remaining_count as usize) {
            self.format.write_gap(&mut self.prefix, self.cursor, slots, &roster);
            self.remaining_count -= 1;
        }
        self.checkpoint = Some(checkpoint);
        self
    }

    /// Returns the next part of the body, or `None` at its end.
    async fn read_next(&mut self) -> ApiResult<Option<Bytes>> {
        let mut output = Bytes::from(std::mem::take(&mut self.prefix));
        while output.is_empty() {
            let position = self.cursor.position();
            if self.remaining_count == 0 || self.end_position.is_some_and(|end| position >= end) {
                return Ok(None);
            }
            if self.api.shutdown.is_started() {
                return Err(Stopped.into());
            }
            if self.end_position.is_none() && Instant::now() >= self.next_heartbeat {
                return Ok(Some(self.encode_heartbeat()));
            }
            let end = self.end_position.unwrap_or_else(|| self.log_end.borrow_and_update().position());
            if position < end {
                output = self.read_records(end - position).await?;
            } else if !std::mem::replace(&mut self.has_reached_end, true) {
                output = self.encode_heartbeat();
            } else {
                tokio::select! {
                    biased;
                    _ = self.log_end.changed() => {}
                    () = sleep_until(self.next_heartbeat) => {}
                    () = self.api.shutdown.wait() => {}
                }
            }
        }
        Ok(Some(output))
    }

    fn encode_heartbeat(&mut self) -> Bytes {
        self.next_heartbeat = Instant::now() + HEARTBEAT_INTERVAL;
        let mut heartbeat = self.api.handle.get_heartbeat();
        if let Some(start) = self.damaged_since {
            heartbeat.lag_ms = heartbeat.lag_ms.max(start.elapsed().as_millis() as u64);
        }
        self.format.encode_line(&StreamLine::Heartbeat(heartbeat))
    }

    /// Advances by at most `available_count` records. Returns nothing if all are skipped or the next is damaged.
    async fn read_records(&mut self, available_count: u64) -> ApiResult<Bytes> {
        let max_count =
            if self.checkpoint.is_some() { available_count } else { available_count.min(self.remaining_count) };
        let is_tail = self.has_reached_end && available_count <= MAX_TAIL_DISTANCE;
        match self.load_chunk(max_count, is_tail).await {
            Ok(chunk) => {
                self.damaged_since = None;
                Ok(self.consume_chunk(&chunk, max_count))
            }
            Err(error @ ReadError::Damaged(_)) => {
                let wait_time = self.damaged_since.get_or_insert_with(Instant::now).elapsed();
                if self.end_position.is_some() && wait_time >= REPAIR_TIMEOUT {
                    return Err(error.into());
                }
                sleep(REPAIR_POLL_INTERVAL).await;
                Ok(Bytes::new())
            }
            Err(error) => Err(error.into()),
        }
    }

    async fn load_chunk(&self, max_count: u64, is_tail: bool) -> Result<Arc<Chunk>, ReadError> {
        let (streams, format, cursor) = (&self.api.streams, self.format, self.cursor);
        if let Some(chunk) = streams.lock_cache().find(format, cursor) {
            return Ok(chunk);
        }
        let (api, stream_count) = (self.api.clone(), streams.count_open());
        let read_chunk =
            move || Chunk::read(&api.reader, &api.handle.get_roster(), format, cursor, max_count, stream_count);
        let chunk = Arc::new(if is_tail { read_chunk() } else { run_blocking(read_chunk).await }?);
        if is_tail && stream_count > 1 {
            streams.lock_cache().insert(chunk.clone());
        }
        Ok(chunk)
    }

    fn consume_chunk(&mut self, chunk: &Chunk, max_count: u64) -> Bytes {
        let records = chunk.get_records_after(self.cursor);
        let records = &records[..records.len().min(max_count as usize)];
        let find_unseen = |slots| self.checkpoint.as_ref().map_or(Some(slots), |seen| find_unseen(seen, slots));
        // The result is one contiguous range of the chunk, unless the checkpoint removes records from its middle.
        let (mut copied, mut range) = (Vec::new(), 0..0);
        for record in records {
            if self.remaining_count == 0 {
                break;
            }
            self.cursor = record.cursor;
            let Some(unseen) = find_unseen(record.slots) else { continue };
            self.remaining_count -= 1;
            if unseen != record.slots {
                copied.extend_from_slice(&chunk.bytes[std::mem::take(&mut range)]);
                self.format.write_gap(&mut copied, record.cursor, unseen, &self.api.handle.get_roster());
            } else if range.end == record.byte_range.start {
                range.end = record.byte_range.end;
            } else {
                copied.extend_from_slice(&chunk.bytes[std::mem::replace(&mut range, record.byte_range.clone())]);
            }
        }
        if copied.is_empty() {
            return chunk.bytes.slice(range);
        }
        copied.extend_from_slice(&chunk.bytes[range]);
        copied.into()
    }
}

impl IntoResponse for DeliveryStream {
    fn into_response(self) -> Response {
        let content_type = if self.format.is_sse { "text/event-stream" } else { "application/x-ndjson" };
        let cursor = self.cursor.to_string();
        let body = futures_util::stream::unfold(Some(self), async |stream| {
            let mut stream = stream?;
            let (bytes, next) = match stream.read_next().await {
                Ok(bytes) => (bytes?, Some(stream)),
                Err(ApiError(problem)) => (stream.format.encode_line(&StreamLine::Error(*problem)), None),
            };
            Some((Ok::<_, Infallible>(bytes), next))
        });
        // `x-accel-buffering` stops a reverse proxy from delaying records.
        let headers = [("content-type", content_type), (CURSOR_HEADER, &cursor), ("x-accel-buffering", "no")];
        (headers, Body::from_stream(body)).into_response()
    }
}

/// Returns the part of `slots` that `checkpoint` does not contain.
fn find_unseen(checkpoint: &Checkpoint, SlotRange { first_index, last }: SlotRange) -> Option<SlotRange> {
    let next_index = checkpoint.get_last_seq(last.sender.0, last.seq.0).map_or(0, |seq| Seq(seq).index() + 1);
    (next_index <= last.index()).then_some(SlotRange { first_index: first_index.max(next_index), last })
}
