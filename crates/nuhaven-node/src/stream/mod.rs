//! Delivery streams.
//!
//! A stream is a cursor into the log, which advances when the client's socket accepts more bytes. A slow client
//! therefore loses nothing, delays nobody, and holds one chunk of memory.

pub mod alias;
mod chunk;
pub mod encode;
mod progress;
mod resume;

use std::collections::{HashMap, VecDeque};
use std::{convert::Infallible, ops::Range, pin::Pin, sync::Arc, time::Duration};

use alias::AliasResolver;
use axum::body::Body;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use chunk::{Chunk, ChunkCache, ChunkRequest};
pub use chunk::{Format, SlotRange};
use futures_util::{StreamExt, future::OptionFuture};
use nuhaven_client::types::{
    BLOCKED_TIMEOUT, CURSOR_HEADER, Checkpoint, END_CURSOR_HEADER, END_LINE_HEADER, Heartbeat, LastSeen, NodeState,
    Progress, StreamLine,
};
use nuhaven_proto::types::Slot;
use nuhaven_store::{Cursor, Filter, ReadError, Reader};
use parking_lot::Mutex;
use progress::{FrontierReport, MAX_ENTRIES_PER_LINE, create_entry, is_unseen, list_segment_entries};
use resume::{Action, SeenCopies, SeenSet};
use tokio::sync::watch;
use tokio::time::{Instant, Sleep, sleep};

use crate::api::{Api, ApiError, ApiResult, Caller, Lease, MAX_UNLEASED_SIZE, Pool};
use crate::driver::Stopped;
use crate::server::Protection;

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
const BLOCKED_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A node that is ready without lag for four times the bound of totality has every message that a client has seen.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(20);
/// A stream within this many records of the end shares its reads, and runs them on the HTTP thread if they need no file.
const MAX_TAIL_DISTANCE: u64 = 2048;
/// A wake-up and a write cost as much as 50 records, so a busy stream collects records for this long.
const WRITE_INTERVAL: Range<Duration> = Duration::from_millis(20)..Duration::from_millis(200);
/// Within [`WRITE_INTERVAL`], this limits all streams together to 10,000 writes per second.
const WRITE_INTERVAL_PER_STREAM: Duration = Duration::from_micros(100);
/// A stream may be this far ahead of one write per [`WRITE_INTERVAL`], so light traffic has no added delay.
const WRITE_BURST_TIME: Duration = Duration::from_millis(500);
const MAX_GAPS_PER_WRITE: usize = 256;

/// The state that all streams share.
pub struct Streams {
    pool: Pool,
    cache: Mutex<ChunkCache>,
    pub aliases: AliasResolver,
    /// By token index, the sorted checkpoint entries of its last stream that reached [`CHECKPOINT_TIMEOUT`]. A checkpoint
    /// names a stranded message for good, so every later stream would wait again. Any client can name a future slot,
    /// so these are of older roster versions, and affect no other token.
    stranded_entries: Mutex<HashMap<usize, Vec<Slot>>>,
}

impl Streams {
    pub fn new(max_count: usize) -> Self {
        Self {
            pool: Pool::new(max_count),
            cache: Mutex::default(),
            aliases: AliasResolver::default(),
            stranded_entries: Mutex::default(),
        }
    }

    pub fn count_open(&self) -> usize {
        self.pool.get_used_amount()
    }
}

pub struct StreamOptions {
    pub format: Format,
    /// `None` selects every record.
    pub filter: Option<Arc<Filter>>,
    pub limit: u64,
    pub follow: bool,
    /// Set if the request has no cursor. The start then moves on if it is pruned before the first record is sent.
    pub is_start_movable: bool,
    /// Whether an empty line ends the body. Over HTTP/1.0, nothing else distinguishes its end from a crash.
    pub with_end_line: bool,
    pub media_type: &'static str,
}

pub struct DeliveryStream {
    api: Arc<Api>,
    caller: Caller,
    format: Format,
    filter: Option<Arc<Filter>>,
    cursor: Cursor,
    is_start_movable: bool,
    with_end_line: bool,
    media_type: &'static str,
    remaining_count: u64,
    /// `None` if the stream follows the log.
    end: Option<Cursor>,
    /// `None` once the stream has passed its checkpoint.
    seen: Option<(SeenSet, Option<Lease>)>,
    seen_copies: SeenCopies,
    /// The pruned ranges that the checkpoint lacks, which precede the records after `cursor`.
    pruned_gaps: Option<(VecDeque<SlotRange>, Option<Lease>)>,
    /// The pruned aliases that the checkpoint lacks. No other line covers their slots.
    pruned_alias_report: Option<FrontierReport>,
    /// Set if the stream has both a checkpoint and a filter.
    frontier_report: Option<FrontierReport>,
    /// The client's checkpoint covers the segments before the one that holds this position.
    reported_position: u64,
    /// Besides `seen`, the client's checkpoint names only records before this position. An earlier frontier could lower it.
    covered_position: u64,
    /// Covers the last output of [`Self::prepend_segment_report`].
    segment_report_lease: Option<Lease>,
    log_end: watch::Receiver<Cursor>,
    has_reached_end: bool,
    start_time: std::time::Instant,
    heartbeat_timer: Pin<Box<Sleep>>,
    /// Advances by [`WRITE_INTERVAL`] at each wait for new records.
    paced_until: Instant,
    blocked: Option<Blocked>,
    _lease: Lease,
    _protection: Protection,
}

/// A wait for the repair of the next record, or for the messages of the checkpoint.
struct Blocked {
    start: Instant,
    /// When the node was last seen to be behind during this wait.
    last_lag: Instant,
}

impl DeliveryStream {
    /// Without `options.follow`, the stream ends at `range.end`.
    pub fn new(api: Arc<Api>, caller: Caller, options: StreamOptions, range: Range<Cursor>) -> ApiResult<Self> {
        let oldest_cursor = api.reader.get_oldest_cursor();
        if range.start.position() < oldest_cursor.position() && !options.is_start_movable {
            return Err(ReadError::Pruned { oldest_cursor }.into());
        }
        let pool = &api.streams.pool;
        let lease = pool.try_acquire(&caller, 1).ok_or_else(|| {
            let detail = format!("{} streams are open, which is half of api.max_connections", pool.capacity());
            ApiError::new(429, "too_many_streams", detail)
        })?;
        api.reader.register_follower(range.start);
        Ok(Self {
            format: options.format,
            filter: options.filter,
            cursor: range.start,
            is_start_movable: options.is_start_movable,
            with_end_line: options.with_end_line,
            media_type: options.media_type,
            remaining_count: options.limit,
            end: (!options.follow).then_some(range.end),
            seen: None,
            seen_copies: SeenCopies::default(),
            pruned_gaps: None,
            pruned_alias_report: None,
            frontier_report: None,
            reported_position: range.start.position(),
            covered_position: range.start.position(),
            segment_report_lease: None,
            log_end: api.handle.watch_log_end(),
            has_reached_end: false,
            start_time: std::time::Instant::now(),
            heartbeat_timer: Box::pin(sleep(HEARTBEAT_INTERVAL)),
            paced_until: Instant::now(),
            blocked: None,
            _lease: lease,
            _protection: caller.connection.protect(),
            caller,
            api,
        })
    }

    /// Creates a stream of the records that `checkpoint` lacks. It reads from the disk.
    pub fn resume(
        api: Arc<Api>,
        caller: Caller,
        options: StreamOptions,
        checkpoint: &Checkpoint,
        accept_gap: bool,
    ) -> ApiResult<Self> {
        let (reader, mut seen) = (&api.reader, SeenSet::new(checkpoint));
        let resume_cursor = reader.find_resume_cursor(&seen.list_slots());
        let (oldest_cursor, mut pruned_frontier) = reader.get_pruned_frontier();
        pruned_frontier.sort_unstable();
        let senders = options.filter.as_ref().map_or(&[][..], |filter| &filter.senders);
        // A pruned alias may have been the only copy of its update in the time range.
        let has_time_range = options.filter.as_deref().is_some_and(Filter::has_time_range);
        let gaps: VecDeque<_> = (pruned_frontier.iter())
            .filter(|last| senders.is_empty() || senders.contains(&last.sender))
            .filter_map(|&last| if has_time_range { Some(last) } else { reader.skip_trailing_aliases(last) })
            .filter_map(|last| seen.find_unseen(SlotRange { first_index: 0, last }))
            .collect();
        let start = match resume_cursor {
            _ if !gaps.is_empty() && !accept_gap => return Err(ReadError::Pruned { oldest_cursor }.into()),
            Err(ReadError::Pruned { .. }) => oldest_cursor,
            cursor => std::cmp::max_by_key(cursor?, oldest_cursor, |cursor| cursor.position()),
        };
        let frontier_report =
            options.filter.as_ref().map(|_| FrontierReport::new(&api, &caller, Some(&seen))).transpose()?;
        let end = frontier_report.as_ref().map_or_else(|| reader.get_end_cursor(), |report| report.cursor);
        // A filtered stream reports them with its frontier, and one without `follow` has no heartbeats.
        let pruned_alias_report = (options.follow && options.filter.is_none()).then(|| {
            let slots =
                pruned_frontier.iter().copied().filter(|&last| reader.skip_trailing_aliases(last) != Some(last));
            FrontierReport::from_frontier(&api, &caller, Some(&seen), (start, slots.collect()))
        });
        seen.remove_pruned_entries(&pruned_frontier);
        seen.remove_passed_entries(reader, start);
        let stranded_entries =
            api.streams.stranded_entries.lock().get(&caller.token.index).cloned().unwrap_or_default();
        seen.end_wait(|slot| stranded_entries.binary_search(&slot).is_ok());
        let seen_lease = api.memory.reserve_bytes(&caller, seen.get_memory_size())?;
        let gap_lease = api.memory.reserve_bytes(&caller, gaps.capacity() * size_of::<SlotRange>())?;
        Ok(Self {
            seen: (!seen.is_empty()).then_some((seen, seen_lease)),
            pruned_gaps: (!gaps.is_empty()).then_some((gaps, gap_lease)),
            pruned_alias_report: pruned_alias_report.transpose()?,
            frontier_report,
            ..Self::new(api, caller, options, start..end)?
        })
    }

    /// Returns the next part of the body, or `None` at its end.
    async fn read_next(&mut self) -> ApiResult<Option<Bytes>> {
        self.caller.connection.wait_until_writable().await;
        self.segment_report_lease = None;
        let mut output = Bytes::new();
        while output.is_empty() {
            let position = self.cursor.position();
            if self.remaining_count == 0 {
                return Ok(None);
            }
            if let Some(output) = self.encode_pruned_gaps() {
                return Ok(Some(output));
            }
            let report = self.frontier_report.as_mut().or(self.pruned_alias_report.as_mut());
            if let Some(last_seen) = report.and_then(|report| report.take_entries(position)) {
                return Ok(Some(self.encode_heartbeat(last_seen)));
            }
            if self.end.is_some_and(|end| position >= end.position()) {
                return Ok(None);
            }
            if self.api.shutdown.is_started() {
                return Err(Stopped.into());
            }
            if self.end.is_none() && Instant::now() >= self.heartbeat_timer.deadline() {
                self.maintain_checkpoint().await;
                return Ok(Some(self.encode_heartbeat(Vec::new())));
            }
            let end = self.end.unwrap_or_else(|| *self.log_end.borrow_and_update());
            if position < end.position() {
                let due_cursor = self.frontier_report.as_ref().and_then(FrontierReport::get_due_cursor).unwrap_or(end);
                output = self.read_records(std::cmp::min_by_key(end, due_cursor, |cursor| cursor.position())).await?;
                if !output.is_empty() {
                    self.covered_position = self.cursor.position();
                }
            } else if !std::mem::replace(&mut self.has_reached_end, true) {
                self.maintain_checkpoint().await;
                output = self.encode_heartbeat(Vec::new());
            } else {
                self.wait_for_records().await;
            }
        }
        self.is_start_movable = false;
        Ok(Some(output))
    }

    async fn wait_for_records(&mut self) {
        let now = Instant::now();
        let interval = WRITE_INTERVAL_PER_STREAM * self.api.streams.count_open() as u32;
        self.paced_until = self.paced_until.max(now) + interval.clamp(WRITE_INTERVAL.start, WRITE_INTERVAL.end);
        if let Some(delay) = (self.paced_until - now).checked_sub(WRITE_BURST_TIME) {
            sleep(delay).await;
        }
        tokio::select! {
            biased;
            _ = self.log_end.changed() => {}
            () = &mut self.heartbeat_timer => {}
            () = self.api.shutdown.wait() => {}
        }
    }

    fn encode_pruned_gaps(&mut self) -> Option<Bytes> {
        let (gaps, _) = self.pruned_gaps.as_mut()?;
        let (mut output, roster) = (Vec::new(), self.api.handle.get_roster());
        let gap_count = self.remaining_count.min(gaps.len().min(MAX_GAPS_PER_WRITE) as u64);
        for slots in gaps.drain(..gap_count as usize) {
            self.format.write_gap(&mut output, self.cursor, slots, &roster);
        }
        self.remaining_count -= gap_count;
        self.pruned_gaps.take_if(|(gaps, _)| gaps.is_empty());
        Some(output.into())
    }

    fn encode_heartbeat(&mut self, last_seen: Vec<LastSeen>) -> Bytes {
        self.heartbeat_timer.as_mut().reset(Instant::now() + HEARTBEAT_INTERVAL);
        let mut heartbeat = self.api.handle.get_heartbeat();
        if let Some(blocked) = &self.blocked {
            heartbeat.lag_ms = heartbeat.lag_ms.max(blocked.start.elapsed().as_millis() as u64);
        }
        let line = if self.filter.is_some() || !last_seen.is_empty() {
            StreamLine::Progress(Progress { heartbeat, cursor: self.cursor.to_string(), last_seen })
        } else {
            StreamLine::Heartbeat(heartbeat)
        };
        self.format.encode_line(self.cursor, &line)
    }

    /// Frees the part of the checkpoint that the stream has passed, and renews the frontier report if it is due.
    async fn maintain_checkpoint(&mut self) {
        let cursor = self.cursor;
        if self.update_seen_set(move |seen, reader| seen.remove_passed_entries(reader, cursor)).await == Some(true) {
            self.covered_position = cursor.position();
        }
        if self
            .frontier_report
            .as_ref()
            .is_some_and(|report| report.is_stale(&self.api.reader, cursor, self.start_time))
            && let Ok(report) = FrontierReport::new(&self.api, &self.caller, self.get_seen_set())
        {
            self.frontier_report = Some(report);
        }
    }

    fn get_seen_set(&self) -> Option<&SeenSet> {
        self.seen.as_ref().map(|(seen, _)| seen)
    }

    /// Runs `function` off the HTTP thread, unless the stream has passed its checkpoint.
    async fn update_seen_set<T: Send + 'static>(
        &mut self,
        function: impl FnOnce(&mut SeenSet, &Reader) -> T + Send + 'static,
    ) -> Option<T> {
        let (mut seen, lease) = self.seen.take()?;
        let reader = self.api.reader.clone();
        let (result, seen) = self.api.handle.read_log(move || (function(&mut seen, &reader), seen)).await;
        self.seen = (!seen.is_empty()).then_some((seen, lease));
        Some(result)
    }

    /// Advances towards `end`. Returns nothing if it only skips records, or if the next record must wait.
    async fn read_records(&mut self, end: Cursor) -> ApiResult<Bytes> {
        let start = self.cursor;
        let cause = match self.try_read_records(end).await {
            Ok(output) if self.cursor != start => {
                self.blocked = None;
                return Ok(output);
            }
            Ok(_) => ApiError::new(503, "recovering", "the node has not yet delivered every message in the checkpoint"),
            Err(ReadError::Pruned { oldest_cursor }) if self.is_start_movable => {
                self.cursor = oldest_cursor;
                return Ok(Bytes::new());
            }
            Err(error) if error.is_retryable() => error.into(),
            Err(error) => return Err(error.into()),
        };
        let now = Instant::now();
        let blocked = self.blocked.get_or_insert(Blocked { start: now, last_lag: now });
        if self.end.is_some() && now >= blocked.start + BLOCKED_TIMEOUT {
            return Err(cause);
        }
        if self.api.handle.get_heartbeat() != (Heartbeat { state: NodeState::Ready, lag_ms: 0 }) {
            blocked.last_lag = now;
        }
        if let Some((seen, _)) = self.seen.as_mut().filter(|_| now >= blocked.last_lag + CHECKPOINT_TIMEOUT) {
            let (mut slots, version) = (seen.end_wait(|_| true), self.api.handle.get_roster().version);
            slots.retain(|slot| slot.seq.roster_version() < version);
            slots.truncate(MAX_UNLEASED_SIZE / size_of::<Slot>());
            if !slots.is_empty() {
                self.api.streams.stranded_entries.lock().insert(self.caller.token.index, slots.to_vec());
            }
        }
        sleep(BLOCKED_POLL_INTERVAL).await;
        Ok(Bytes::new())
    }

    async fn try_read_records(&mut self, end: Cursor) -> Result<Bytes, ReadError> {
        let chunk = self.load_chunk(end).await?;
        let (start, mut end) = (self.cursor, std::cmp::min_by_key(end, chunk.end, |cursor| cursor.position()));
        // A client may stop at any record, so a filtered stream reports the skipped segments before each.
        let is_before_report =
            self.frontier_report.as_ref().is_some_and(|report| start.position() < report.cursor.position());
        let first_record = chunk.get_records(start..end).first().filter(|_| is_before_report);
        let segment =
            first_record.and_then(|record| self.api.reader.get_segment_positions(record.cursor.position() - 1));
        if let Some(segment) = &segment
            && let Some(last) =
                chunk.get_records(start..end).iter().rfind(|record| record.cursor.position() <= segment.end)
            && segment.end < end.position()
        {
            end = last.cursor;
        }
        let (shared_chunk, filter) = (chunk.clone(), self.filter.clone());
        let actions = self.update_seen_set(move |seen, reader| {
            seen.choose_actions(reader, shared_chunk.get_records(start..end), filter.as_deref())
        });
        let actions = actions.await.transpose()?.unwrap_or_default();
        let remaining_count = self.remaining_count;
        let output = self.consume_chunk(&chunk, end, actions);
        match segment.filter(|segment| {
            segment.start > self.reported_position && segment.start >= self.covered_position && !output.is_empty()
        }) {
            Some(segment) => (self.prepend_segment_report(start, segment.start, output).await)
                .inspect_err(|_| (self.cursor, self.remaining_count) = (start, remaining_count)),
            None => Ok(output),
        }
    }

    /// Adds the entries before `segment_start` in front of `output`, which holds the first records after `cursor`.
    async fn prepend_segment_report(
        &mut self,
        cursor: Cursor,
        segment_start: u64,
        output: Bytes,
    ) -> Result<Bytes, ReadError> {
        let (reader, old_position) = (self.api.reader.clone(), self.reported_position);
        let slots =
            self.api.handle.read_log(move || list_segment_entries(&reader, old_position, segment_start)).await?;
        let entries: Vec<_> =
            slots.into_iter().filter(|&slot| is_unseen(self.get_seen_set(), slot)).map(create_entry).collect();
        let lines = entries.chunks(MAX_ENTRIES_PER_LINE).map(|entries| {
            let heartbeat = self.api.handle.get_heartbeat();
            let progress = Progress { heartbeat, cursor: cursor.to_string(), last_seen: entries.to_vec() };
            self.format.encode_line(cursor, &StreamLine::Progress(progress))
        });
        let bytes = lines.chain([output.clone()]).collect::<Vec<_>>().concat();
        let Ok(lease) = self.api.memory.reserve_bytes(&self.caller, bytes.len() - output.len()) else {
            return Ok(output);
        };
        (self.reported_position, self.segment_report_lease) = (segment_start, lease);
        Ok(bytes.into())
    }

    async fn load_chunk(&self, end: Cursor) -> Result<Arc<Chunk>, ReadError> {
        let (streams, format) = (&self.api.streams, self.format);
        // A time range decides which copy of an update is the record.
        let is_shareable = !self.filter.as_deref().is_some_and(Filter::has_time_range);
        let find_cached = || streams.cache.lock().find(format, self.cursor).filter(|_| is_shareable);
        if let Some(chunk) = find_cached() {
            return Ok(chunk);
        }
        let is_tail = self.has_reached_end && end.position() - self.cursor.position() <= MAX_TAIL_DISTANCE;
        let (api, stream_count) = (self.api.clone(), streams.count_open());
        // A damaged record must not block the streams whose filter skips it.
        let is_shared = is_shareable && is_tail && stream_count > 1 && self.blocked.is_none();
        let max_count = if is_shared || self.seen.is_some() { u64::MAX } else { self.remaining_count };
        let request = ChunkRequest {
            format,
            filter: self.filter.clone(),
            is_shared,
            range: self.cursor..end,
            max_count,
            stream_count,
        };
        let read_chunk = move || Chunk::read(&api.reader, &api.streams.aliases, &api.handle.get_roster(), request);
        let read_lock = is_shared.then(|| streams.cache.lock().get_read_lock(format, self.cursor));
        let _read_guard = OptionFuture::from(read_lock.as_ref().map(|lock| lock.lock())).await;
        if let Some(chunk) = find_cached().filter(|_| is_shared) {
            return Ok(chunk);
        }
        let chunk = Arc::new(if is_tail {
            self.api.handle.read_memory_or_log(read_chunk).await?
        } else {
            self.api.handle.read_log(read_chunk).await?
        });
        if is_shared {
            streams.cache.lock().insert(chunk.clone());
        }
        Ok(chunk)
    }

    /// Advances to `end`, or to the limit or the first record that must wait. A record without an action is sent.
    fn consume_chunk(&mut self, chunk: &Chunk, mut end: Cursor, actions: Vec<Action>) -> Bytes {
        let mut actions = actions.into_iter();
        // The result is one contiguous range of the chunk, unless the checkpoint changes records in its middle.
        let (mut copied, mut range) = (Vec::new(), 0..0);
        for record in chunk.get_records(self.cursor..end) {
            let action = actions.next().unwrap_or(Action::Send);
            if let Action::SendAlias(header, seen_id) = &action
                && !self.format.with_header
            {
                self.seen_copies.insert(header.id(), *seen_id);
            }
            let action = match action {
                _ if !record.matches(self.filter.as_deref()) => Action::Skip,
                Action::SendAlias(..) if !self.format.with_aliases => Action::Skip,
                action => action,
            };
            if self.remaining_count == 0 || matches!(action, Action::Wait) {
                end = self.cursor;
                break;
            }
            self.cursor = record.cursor;
            self.remaining_count -= u64::from(!matches!(action, Action::Skip));
            let rewritten = self.seen_copies.rewrite_record(&chunk.bytes, record);
            if matches!(action, Action::Send) && rewritten.is_none() {
                range = if range.is_empty() { record.byte_range.start } else { range.start }..record.byte_range.end;
                continue;
            }
            copied.extend_from_slice(&chunk.bytes[std::mem::take(&mut range)]);
            let (format, handle) = (self.format, &self.api.handle);
            match action {
                Action::SendGap(slots) => format.write_gap(&mut copied, record.cursor, slots, &handle.get_roster()),
                Action::SendAlias(header, id) => {
                    format.write_alias(&mut copied, record.cursor, &header, id, &handle.get_roster())
                }
                Action::Send => copied.extend(rewritten.unwrap_or_default()),
                Action::Skip | Action::Wait => {}
            }
        }
        self.cursor = end;
        if copied.is_empty() {
            return chunk.bytes.slice(range);
        }
        copied.extend_from_slice(&chunk.bytes[range]);
        copied.into()
    }
}

impl IntoResponse for DeliveryStream {
    fn into_response(self) -> Response {
        let content_type = self.media_type;
        let cursor = self.cursor.to_string();
        let end_header = self.end.map(|end| [(END_CURSOR_HEADER, end.to_string())]);
        let end_line_header = self.with_end_line.then_some([(END_LINE_HEADER, "true")]);
        let end_line = futures_util::stream::iter(self.with_end_line.then_some(Ok(Bytes::from_static(b"\n"))));
        let body = futures_util::stream::unfold(Some(Box::new(self)), async |stream| {
            let mut stream = stream?;
            let (bytes, next) = match stream.read_next().await {
                Ok(bytes) => (bytes?, Some(stream)),
                Err(ApiError(problem)) => {
                    (stream.format.encode_line(stream.cursor, &StreamLine::Error(*problem)), None)
                }
            };
            Some((Ok::<_, Infallible>(bytes), next))
        });
        // `x-accel-buffering` stops a reverse proxy from delaying records.
        let headers = [("content-type", content_type), (CURSOR_HEADER, &cursor), ("x-accel-buffering", "no")];
        (headers, end_header, end_line_header, Body::from_stream(body.chain(end_line))).into_response()
    }
}
