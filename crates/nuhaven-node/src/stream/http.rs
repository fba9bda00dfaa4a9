//! Drives a [`DeliveryStream`] as the body of an HTTP response.

use std::collections::{BTreeSet, HashMap};
use std::{convert::Infallible, ops::Range, sync::Arc, time::Duration};

use axum::body::Body;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{StreamExt, future::OptionFuture};
use nuhaven_client::types::{CURSOR_HEADER, END_CURSOR_HEADER, END_LINE_HEADER, StreamLine};
use nuhaven_proto::types::{MemberId, Seq, Slot};
use nuhaven_store::{Cursor, ReadError};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::alias::AliasResolver;
use super::cache::ChunkCache;
use super::chunk::{Chunk, ChunkRequest};
use super::delivery::{DeliveryStream, NodeView, Output, Step, StreamError};
use crate::api::{Api, ApiError, ApiResult, Caller, Lease, MAX_UNLEASED_SIZE, Pool};
use crate::driver::Stopped;
use crate::server::Protection;

/// A wake-up and a write cost as much as 50 records, so a busy stream collects records for this long.
const WRITE_INTERVAL: Range<Duration> = Duration::from_millis(20)..Duration::from_millis(200);
/// Within [`WRITE_INTERVAL`], this limits all streams together to 10,000 writes per second.
const WRITE_INTERVAL_PER_STREAM: Duration = Duration::from_micros(100);
/// A stream may be this far ahead of one write per [`WRITE_INTERVAL`], so light traffic has no added delay.
const WRITE_BURST_TIME: Duration = Duration::from_millis(500);

/// The state that all streams share.
pub struct Streams {
    pool: Pool,
    cache: Mutex<ChunkCache>,
    pub aliases: AliasResolver,
    stability: StabilityCache,
}

impl Streams {
    pub fn new(max_count: usize) -> Self {
        Self {
            pool: Pool::new(max_count),
            cache: Mutex::default(),
            aliases: Default::default(),
            stability: Default::default(),
        }
    }

    pub fn acquire_lease(&self, caller: &Caller) -> ApiResult<Lease> {
        self.pool.try_acquire(caller, 1).ok_or_else(|| {
            let detail = format!("{} streams are open, which is half of api.max_connections", self.pool.capacity());
            ApiError::new(429, "too_many_streams", detail)
        })
    }

    pub fn count_open(&self) -> usize {
        self.pool.get_used_amount()
    }
}

/// The engine's answers about stable updates, so that no stream waits for its thread.
#[derive(Default)]
pub struct StabilityCache {
    /// The last stable slot that was requested, by sender.
    stable_slots: Mutex<HashMap<MemberId, Slot>>,
    /// Not empty while a call to the engine is queued.
    requested_slots: Mutex<BTreeSet<Slot>>,
}

impl StabilityCache {
    /// If the update in `slot` is not known to be stable, asks the engine for a later call.
    pub fn request_stability(api: &Arc<Api>, slot: Slot) -> bool {
        let cache = &api.streams.stability;
        if cache.stable_slots.lock().get(&slot.sender) == Some(&slot) {
            return true;
        }
        let mut requested_slots = cache.requested_slots.lock();
        if requested_slots.is_empty() {
            let (api, handle) = (api.clone(), api.handle.clone());
            tokio::spawn(async move {
                let call = handle.call(move |event_loop| {
                    let mut slots = std::mem::take(&mut *api.streams.stability.requested_slots.lock());
                    slots.retain(|&slot| event_loop.engine().request_stability(slot));
                    api.streams.stability.stable_slots.lock().extend(slots.into_iter().map(|slot| (slot.sender, slot)));
                });
                call.await.ok()
            });
        }
        requested_slots.insert(slot);
        false
    }
}

pub struct HttpStream {
    stream: DeliveryStream,
    api: Arc<Api>,
    caller: Caller,
    log_end: watch::Receiver<Cursor>,
    /// The origin of the stream's clock.
    start_time: Instant,
    /// Advances by [`WRITE_INTERVAL`] at each wait for new records.
    paced_until: Instant,
    /// With the size that it covers.
    memory_lease: Option<(Lease, usize)>,
    _stream_lease: Lease,
    _protection: Protection,
}

impl HttpStream {
    pub fn new(api: Arc<Api>, caller: Caller, stream: DeliveryStream) -> ApiResult<Self> {
        let stream_lease = api.streams.acquire_lease(&caller)?;
        let mut response = Self {
            stream,
            log_end: api.handle.watch_log_end(),
            start_time: Instant::now(),
            paced_until: Instant::now(),
            memory_lease: None,
            _stream_lease: stream_lease,
            _protection: caller.connection.protect(),
            caller,
            api,
        };
        response.update_memory_lease()?;
        Ok(response)
    }

    fn update_memory_lease(&mut self) -> ApiResult<()> {
        let size = self.stream.get_memory_size();
        self.memory_lease.take_if(|&mut (_, leased_size)| size > leased_size || size <= MAX_UNLEASED_SIZE);
        if self.memory_lease.is_none() {
            self.memory_lease = self.api.memory.reserve_bytes(&self.caller, size)?.map(|lease| (lease, size));
        }
        Ok(())
    }

    /// Returns the next part of the body, and the stream unless that part is an error line.
    async fn read_next(mut self: Box<Self>) -> Option<(Bytes, Option<Box<Self>>)> {
        self.caller.connection.wait_until_writable().await;
        let ApiError(problem) = loop {
            // A step advances the cursor, which an SSE client gets with the error, so no step's lines may be dropped.
            if self.api.shutdown.is_started() {
                break Stopped.into();
            }
            match self.poll_step() {
                Err(error) => break error,
                Ok(Step::Output(Output::End)) => return None,
                Ok(Step::Output(Output::Lines(lines))) => return Some((lines, Some(self))),
                Ok(Step::Output(Output::Wait(deadline))) => self.wait_for_records(deadline).await,
                Ok(Step::ReadChunk(request)) => self.stream.handle_chunk(load_chunk(&self.api, request).await),
                Ok(Step::LookUp) => {
                    let api = self.api.clone();
                    let run_lookup = move || {
                        self.stream.run_lookup(&self.api.reader);
                        self
                    };
                    self = api.handle.read_log(run_lookup).await;
                }
            }
        };
        Some((self.stream.options.format.encode_line(self.stream.cursor, &StreamLine::Error(*problem)), None))
    }

    fn poll_step(&mut self) -> ApiResult<Step> {
        self.update_memory_lease()?;
        self.log_end.mark_unchanged();
        let node = NodeView {
            now: self.start_time.elapsed(),
            heartbeat: self.api.handle.get_heartbeat(),
            roster: &self.api.handle.get_roster(),
            is_stable: &|slot| StabilityCache::request_stability(&self.api, slot),
        };
        Ok(self.stream.poll_step(&self.api.reader, &node)?)
    }

    async fn wait_for_records(&mut self, deadline: Duration) {
        let now = Instant::now();
        let interval = WRITE_INTERVAL_PER_STREAM * self.api.streams.count_open() as u32;
        self.paced_until = self.paced_until.max(now) + interval.clamp(WRITE_INTERVAL.start, WRITE_INTERVAL.end);
        if let Some(delay) = (self.paced_until - now).checked_sub(WRITE_BURST_TIME) {
            sleep(delay).await;
        }
        tokio::select! {
            biased;
            _ = self.log_end.changed() => {}
            () = sleep_until(self.start_time + deadline) => {}
            () = self.api.shutdown.wait() => {}
        }
    }
}

/// A read near the end of the log is shared, and runs on the HTTP thread if it needs no file.
async fn load_chunk(api: &Arc<Api>, request: ChunkRequest) -> Result<Arc<Chunk>, ReadError> {
    let (streams, format, start) = (&api.streams, request.format, request.range.start);
    let can_share = request.state.is_none();
    let find_cached = || streams.cache.lock().find(format, start).filter(|_| can_share);
    if let Some(chunk) = find_cached() {
        return Ok(chunk);
    }
    let (is_tail, stream_count, shared_api) = (request.is_shared, streams.count_open(), api.clone());
    let is_shared = is_tail && stream_count > 1;
    let max_count = if is_shared { u64::MAX } else { request.max_count };
    let request = ChunkRequest { is_shared, max_count, stream_count, ..request };
    let read_chunk =
        move || Chunk::read(&shared_api.reader, &shared_api.streams.aliases, &shared_api.handle.get_roster(), request);
    let read_lock = is_shared.then(|| streams.cache.lock().get_read_lock(format, start));
    let _read_guard = OptionFuture::from(read_lock.as_ref().map(|lock| lock.lock())).await;
    if let Some(chunk) = find_cached().filter(|_| is_shared) {
        return Ok(chunk);
    }
    let chunk = Arc::new(if is_tail {
        api.handle.read_memory_or_log(read_chunk).await?
    } else {
        api.handle.read_log(read_chunk).await?
    });
    if is_shared {
        streams.cache.lock().insert(chunk.clone());
    }
    Ok(chunk)
}

impl From<StreamError> for ApiError {
    fn from(error: StreamError) -> Self {
        match error {
            StreamError::Read(error) => error.into(),
            StreamError::UnknownAncestors(Slot { sender, seq: Seq(seq) }) => {
                let detail = format!(
                    "this node lacks the update with sender_id {sender} and seq {seq}, so it cannot tell what the \
                     checkpoint covers; resume at another node, or pass accept_gap=true to skip that sender's earlier updates"
                );
                Self::new(410, "pruned", detail)
            }
            StreamError::LostAncestors(Slot { sender, seq: Seq(seq) }) => {
                let detail = format!(
                    "this node never got the update with sender_id {sender} and seq {seq}, as after all nodes were \
                     restored from backups, so it cannot tell which of that sender's updates the checkpoint covers; \
                     accept_gap=true sends all that it retains, including some that were seen"
                );
                Self::new(410, "pruned", detail)
            }
            StreamError::UnknownCopy(Slot { sender, seq: Seq(seq) }) => {
                let detail = format!(
                    "this node lacks the update with sender_id {sender} and seq {seq}, which an earlier release may have \
                     signed twice; resume at another node, or pass accept_gap=true to risk getting it again"
                );
                Self::new(410, "pruned", detail)
            }
            StreamError::BehindCheckpoint => {
                Self::new(503, "recovering", "the node has not yet delivered every message in the checkpoint")
            }
        }
    }
}

impl IntoResponse for HttpStream {
    fn into_response(self) -> Response {
        let DeliveryStream { options, cursor, end, .. } = &self.stream;
        let (content_type, cursor) = (options.media_type, cursor.to_string());
        let end_header = end.map(|end| [(END_CURSOR_HEADER, end.to_string())]);
        let end_line_header = options.with_end_line.then_some([(END_LINE_HEADER, "true")]);
        let end_line = futures_util::stream::iter(options.with_end_line.then_some(Bytes::from_static(b"\n")));
        let body = futures_util::stream::unfold(Some(Box::new(self)), async |stream| stream?.read_next().await);
        // `x-accel-buffering` stops a reverse proxy from delaying records.
        let headers = [("content-type", content_type), (CURSOR_HEADER, &cursor), ("x-accel-buffering", "no")];
        let body = Body::from_stream(body.chain(end_line).map(Ok::<_, Infallible>));
        (headers, end_header, end_line_header, body).into_response()
    }
}
