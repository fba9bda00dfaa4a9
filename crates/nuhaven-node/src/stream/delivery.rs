//! The state machine of one delivery stream.

use std::collections::{BTreeMap, VecDeque};
use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use nuhaven_client::types::{AncestorsMark, BLOCKED_TIMEOUT, Checkpoint, Heartbeat, NodeState, Progress, StreamLine};
use nuhaven_proto::roster::Roster;
use nuhaven_proto::types::{MemberId, Slot};
use nuhaven_store::{Cursor, Filter, Follower, ReadError, Reader};

use super::alias::AliasResolver;
use super::ancestors::Compactor;
use super::chunk::{Chunk, ChunkRequest, Format, SlotRange};
use super::progress::{FrontierReport, MAX_ENTRIES_PER_LINE, create_entry, list_segment_entries};
use super::seen::SeenSet;
use super::seen_copies::SeenCopies;
use super::state::StateFollower;

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
const BLOCKED_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A node that is ready without lag for four times the bound of totality has every message that a client has seen.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(20);
/// A stream within this many records of the end may share its reads.
const MAX_TAIL_DISTANCE: u64 = 2048;
const MAX_GAPS_PER_WRITE: usize = 256;

pub struct StreamOptions {
    pub format: Format,
    /// `None` selects every record.
    pub filter: Option<Arc<Filter>>,
    /// If set, the stream shows every change of the entries that match `filter`, or fails.
    pub state: Option<StateFollower>,
    pub limit: u64,
    pub follow: bool,
    /// Set if the request has no cursor. The start then moves on if it is pruned before the stream has sent a record
    /// or reached the end of the log.
    pub is_start_movable: bool,
    /// Whether what the node cannot serve for a checkpoint is skipped instead of refused.
    pub accept_gap: bool,
    /// Whether the client of a checkpoint applies `ancestors` marks.
    pub with_ancestors: bool,
    /// Whether an empty line ends the body. Over HTTP/1.0, nothing else distinguishes its end from a crash.
    pub with_end_line: bool,
    pub media_type: &'static str,
}

impl Default for StreamOptions {
    fn default() -> Self {
        Self {
            format: Format::default(),
            filter: None,
            state: None,
            limit: u64::MAX,
            follow: false,
            is_start_movable: false,
            accept_gap: false,
            with_ancestors: false,
            with_end_line: false,
            media_type: "application/x-ndjson",
        }
    }
}

impl StreamOptions {
    /// Selects JSON Lines in place of server-sent events.
    pub fn without_events(self) -> Self {
        let media_type = if self.format.is_sse { Self::default().media_type } else { self.media_type };
        Self { format: Format { is_sse: false, ..self.format }, media_type, ..self }
    }

    fn selects_sender(&self, sender: MemberId) -> bool {
        self.filter.as_ref().is_none_or(|filter| filter.senders.is_empty() || filter.senders.contains(&sender))
    }
}

/// The present state of the node that serves a stream.
pub struct NodeView<'a> {
    /// Monotonic, from any origin.
    pub now: Duration,
    pub heartbeat: Heartbeat,
    pub roster: &'a Roster,
    /// Returns whether the update with this `origin_seq` is known to be stable. If not, the node should find out.
    pub is_stable: &'a dyn Fn(Slot) -> bool,
}

pub enum Output {
    Lines(Bytes),
    /// Poll again when the log has grown, or at this time.
    Wait(Duration),
    End,
}

#[derive(Debug)]
pub enum StreamError {
    Read(ReadError),
    /// The node lacks the first update of this chain, and retains a record that the checkpoint may cover through it.
    UnknownAncestors(Slot),
    /// The node has waited in vain for this marked chain, and has a record or a gap that may precede or follow it.
    LostAncestors(Slot),
    /// The node lacks this seen update of message format 1, and the next record may be another copy of it.
    UnknownCopy(Slot),
    /// A stream without `follow` has waited in vain for a chain of its checkpoint.
    BehindCheckpoint,
}

impl From<ReadError> for StreamError {
    fn from(error: ReadError) -> Self {
        Self::Read(error)
    }
}

impl StreamError {
    /// Whether the HTTP status is 410.
    pub fn is_pruned(&self) -> bool {
        matches!(
            self,
            Self::Read(ReadError::Pruned { .. })
                | Self::UnknownAncestors(_)
                | Self::LostAncestors(_)
                | Self::UnknownCopy(_)
        )
    }
}

/// What a stream needs next. Both kinds of read may block on a file.
pub(super) enum Step {
    Output(Output),
    /// Pass the result of [`Chunk::read`] to [`DeliveryStream::handle_chunk`]. A stream that is close to the end of the
    /// log sets `is_shared`, which the driver may clear.
    ReadChunk(ChunkRequest),
    /// Call [`DeliveryStream::run_lookup`].
    LookUp,
}

enum Lookup {
    /// Resolves the checkpoint, and frees the part of it that the stream has passed.
    Checkpoint { is_expired: bool },
    /// Reads the frontier before the segment that starts at this position.
    SegmentFrontier(u64),
    /// Moves a pruned cursor to the oldest retained record, if the client lacks none of the pruned ones.
    PrunedCursor,
}

/// A wait for the repair of the next record, or for the chains of the checkpoint.
struct Blocked {
    start_time: Duration,
    /// When the node was last seen to be behind during this wait.
    lag_time: Duration,
    retry_time: Duration,
}

pub struct DeliveryStream {
    pub(super) options: StreamOptions,
    pub(super) cursor: Cursor,
    /// `None` if the stream follows the log.
    pub(super) end: Option<Cursor>,
    follower: Follower,
    /// Empty once the stream has passed its checkpoint.
    seen: SeenSet,
    seen_copies: SeenCopies,
    /// By chain, the last slot that the stream has sent while `seen` was unresolved.
    sent_slots: BTreeMap<Slot, Slot>,
    has_checkpoint: bool,
    compactor: Option<Compactor>,
    /// The pruned ranges that the checkpoint lacks, which precede the records after `cursor`.
    pruned_gaps: VecDeque<SlotRange>,
    /// Such ranges that an unresolved entry of the checkpoint may cover. The stream waits at `cursor` until there are none.
    unresolved_gaps: Vec<SlotRange>,
    /// Set if the stream has both a checkpoint and a filter.
    frontier_report: Option<FrontierReport>,
    /// The sorted entries that the client may add to its checkpoint at `cursor`.
    unsent_entries: VecDeque<Slot>,
    /// The client's checkpoint covers the segments before the one that holds this position.
    reported_position: u64,
    /// Besides `seen`, the client's checkpoint names only records before this position. An earlier frontier could lower it.
    covered_position: u64,
    lookup: Option<Lookup>,
    /// The result of the last read, until it is handled.
    read_result: Option<Result<Arc<Chunk>, StreamError>>,
    has_reached_end: bool,
    /// Set by the first poll.
    start_time: Option<Duration>,
    heartbeat_time: Duration,
    blocked: Option<Blocked>,
}

impl DeliveryStream {
    /// Without `options.follow`, the stream ends at `range.end`.
    pub fn new(reader: &Reader, options: StreamOptions, range: Range<Cursor>) -> Result<Self, StreamError> {
        let (follower, oldest_cursor) = (reader.register_follower(range.start), reader.get_oldest_cursor());
        if range.start.position() < oldest_cursor.position() && !options.is_start_movable {
            return Err(ReadError::Pruned { oldest_cursor }.into());
        }
        Ok(Self {
            cursor: range.start,
            end: (!options.follow).then_some(range.end),
            options,
            follower,
            seen: SeenSet::default(),
            seen_copies: SeenCopies::default(),
            sent_slots: BTreeMap::new(),
            has_checkpoint: false,
            compactor: None,
            pruned_gaps: VecDeque::new(),
            unresolved_gaps: Vec::new(),
            frontier_report: None,
            unsent_entries: VecDeque::new(),
            reported_position: range.start.position(),
            covered_position: range.start.position(),
            lookup: None,
            read_result: None,
            has_reached_end: false,
            start_time: None,
            heartbeat_time: Duration::ZERO,
            blocked: None,
        })
    }

    /// Creates a stream of the records that `checkpoint` lacks. It reads from the disk.
    pub fn resume(reader: &Reader, options: StreamOptions, checkpoint: &Checkpoint) -> Result<Self, StreamError> {
        let mut seen = SeenSet::new(checkpoint, options.accept_gap);
        seen.resolve_entries(reader, false, |sender| options.selects_sender(sender))?;
        seen.add_carrier_gaps(reader);
        let (oldest_cursor, mut pruned_slots) = reader.get_pruned_frontier();
        pruned_slots.sort_unstable();
        let (unresolved_gaps, pruned_gaps) = list_unseen_ranges(&pruned_slots, &options, &seen, &BTreeMap::new());
        if !pruned_gaps.is_empty() && !options.accept_gap {
            return Err(ReadError::Pruned { oldest_cursor }.into());
        }
        let start = match reader.find_resume_cursor(&[seen.list_slots(), pruned_slots].concat()) {
            Err(ReadError::Pruned { .. }) => return Self::resume(reader, options, checkpoint),
            cursor => cursor?,
        };
        let frontier_report = options.filter.as_ref().map(|_| FrontierReport::new(reader, &seen, Duration::ZERO));
        let end = frontier_report.as_ref().map_or_else(|| reader.get_end_cursor(), |report| report.cursor);
        let compactor = options.with_ancestors.then(|| Compactor::new(reader, checkpoint, |slot| seen.contains(slot)));
        let seen_copies = SeenCopies::new(reader, start, &seen, options.accept_gap)?;
        seen.remove_passed_entries(reader, start);
        let stream =
            Self { pruned_gaps: pruned_gaps.into(), unresolved_gaps, ..Self::new(reader, options, start..end)? };
        Ok(Self { seen, seen_copies, has_checkpoint: true, compactor, frontier_report, ..stream })
    }

    /// Returns the next output, and runs the reads that it needs on this thread.
    pub fn poll(&mut self, reader: &Reader, aliases: &AliasResolver, node: &NodeView) -> Result<Output, StreamError> {
        loop {
            match self.poll_step(reader, node)? {
                Step::Output(output) => return Ok(output),
                Step::ReadChunk(request) => {
                    let request = ChunkRequest { is_shared: false, ..request };
                    self.handle_chunk(Chunk::read(reader, aliases, node.roster, request).map(Arc::new));
                }
                Step::LookUp => self.run_lookup(reader),
            }
        }
    }

    /// The memory that depends on the size of the checkpoint or of the frontier.
    pub(super) fn get_memory_size(&self) -> usize {
        self.seen.get_memory_size()
            + self.seen_copies.get_memory_size()
            + self.compactor.as_ref().map_or(0, Compactor::get_memory_size)
            + self.frontier_report.as_ref().map_or(0, FrontierReport::get_memory_size)
            + (self.pruned_gaps.len() + self.unresolved_gaps.len()) * size_of::<SlotRange>()
            + (self.unsent_entries.len() + 2 * self.sent_slots.len()) * size_of::<Slot>()
    }

    pub(super) fn handle_chunk(&mut self, result: Result<Arc<Chunk>, ReadError>) {
        match result {
            Err(ReadError::Pruned { .. }) if !self.seen.is_empty() => self.lookup = Some(Lookup::PrunedCursor),
            result => self.read_result = Some(result.map_err(Into::into)),
        }
    }

    pub(super) fn run_lookup(&mut self, reader: &Reader) {
        let result = match self.lookup.take() {
            Some(Lookup::Checkpoint { is_expired }) => self.update_seen_set(reader, is_expired),
            Some(Lookup::SegmentFrontier(position)) => self.report_segment_frontier(reader, position),
            Some(Lookup::PrunedCursor) => self.skip_pruned_records(reader),
            None => Ok(()),
        };
        if let Err(error) = result {
            self.read_result = Some(Err(error));
        }
    }

    /// It reads no file.
    pub(super) fn poll_step(&mut self, reader: &Reader, node: &NodeView) -> Result<Step, StreamError> {
        if self.start_time.is_none() {
            (self.start_time, self.heartbeat_time) = (Some(node.now), node.now + HEARTBEAT_INTERVAL);
            self.create_marks(reader, node);
        }
        loop {
            // A stream that may still choose its start need not keep a damaged record from being pruned.
            let is_skippable = self.blocked.is_some() && self.options.is_start_movable;
            self.follower.advance(if is_skippable { reader.get_end_cursor() } else { self.cursor });
            if self.options.limit == 0 {
                return Ok(Step::Output(Output::End));
            }
            if let Some(StateFollower { state, generation }) = &self.options.state {
                state.check_follower(self.cursor, Some(*generation))?;
            }
            let mut lines = self.encode_unsent_lines(reader, node);
            if lines.is_empty() && self.lookup.is_none() {
                lines = self.handle_read_result(reader, node)?;
            }
            if !lines.is_empty() {
                self.options.is_start_movable = false;
                return Ok(Step::Output(Output::Lines(lines)));
            }
            if self.lookup.is_some() {
                return Ok(Step::LookUp);
            }
            if let Some(step) = self.select_step(reader, node) {
                return Ok(step);
            }
        }
    }

    /// Returns `None` if there may be further lines.
    fn select_step(&mut self, reader: &Reader, node: &NodeView) -> Option<Step> {
        if !self.unresolved_gaps.is_empty() {
            return self.select_waiting_step(node);
        }
        let (position, end) = (self.cursor.position(), self.end.unwrap_or_else(|| reader.get_end_cursor()));
        let due_cursor = self.frontier_report.as_ref().and_then(FrontierReport::get_due_cursor);
        if due_cursor.is_some_and(|cursor| position >= cursor.position()) {
            return None;
        }
        let is_first_at_end = position >= end.position() && !self.has_reached_end;
        self.has_reached_end |= is_first_at_end;
        self.options.is_start_movable &= !self.has_reached_end;
        if self.options.follow && (is_first_at_end || node.now >= self.heartbeat_time) {
            self.prepare_heartbeat(reader, node);
            return Some(Step::Output(Output::Lines(self.encode_heartbeat(node, Vec::new(), Vec::new()))));
        }
        if !self.options.follow && self.compactor.as_ref().is_some_and(Compactor::has_candidates) {
            if self.create_marks(reader, node) {
                return None;
            }
            // Such a stream has no later chance, so it gives the node one interval to learn what is stable.
            if position >= end.position() && node.heartbeat.state == NodeState::Ready && node.now < self.heartbeat_time
            {
                return Some(Step::Output(Output::Wait(node.now + BLOCKED_POLL_INTERVAL)));
            }
        }
        Some(match &self.blocked {
            Some(blocked) if node.now < blocked.retry_time => Step::Output(Output::Wait(blocked.retry_time)),
            _ if position >= end.position() && self.options.follow => Step::Output(Output::Wait(self.heartbeat_time)),
            _ if position >= end.position() => Step::Output(Output::End),
            _ => Step::ReadChunk(ChunkRequest {
                format: self.options.format,
                filter: self.options.filter.clone(),
                state: self.options.state.clone(),
                // A damaged record must not block the streams whose filter skips it.
                is_shared: self.has_reached_end
                    && end.position() - position <= MAX_TAIL_DISTANCE
                    && self.blocked.is_none()
                    && self.options.state.is_none(),
                range: self.cursor..self.limit_end(end),
                max_count: if self.seen.is_empty() { self.options.limit } else { u64::MAX },
                stream_count: 1,
            }),
        })
    }

    /// Like [`Self::select_step`] while the stream has `unresolved_gaps`.
    fn select_waiting_step(&mut self, node: &NodeView) -> Option<Step> {
        if self.options.follow && node.now >= self.heartbeat_time {
            return Some(Step::Output(Output::Lines(self.encode_heartbeat(node, Vec::new(), Vec::new()))));
        }
        let retry_time = self.blocked.as_ref().map(|blocked| blocked.retry_time).filter(|&time| node.now < time);
        self.read_result = retry_time.is_none().then_some(Err(StreamError::BehindCheckpoint));
        retry_time.map(|time| Step::Output(Output::Wait(time)))
    }

    /// Returns `end`, or an earlier cursor at which the stream ends or must report its frontier.
    fn limit_end(&self, end: Cursor) -> Cursor {
        let due_cursor = self.frontier_report.as_ref().and_then(FrontierReport::get_due_cursor);
        self.end.into_iter().chain(due_cursor).chain([end]).min_by_key(|cursor| cursor.position()).unwrap_or(end)
    }

    fn prepare_heartbeat(&mut self, reader: &Reader, node: &NodeView) {
        let stream_age = node.now - self.start_time.unwrap_or_default();
        if self.frontier_report.as_ref().is_some_and(|report| report.is_stale(reader, self.cursor, stream_age)) {
            self.frontier_report = Some(FrontierReport::new(reader, &self.seen, stream_age));
        }
        self.lookup =
            self.seen.needs_update(reader.get_end_cursor()).then_some(Lookup::Checkpoint { is_expired: false });
        self.create_marks(reader, node);
    }

    /// Returns whether there are unsent marks.
    fn create_marks(&mut self, reader: &Reader, node: &NodeView) -> bool {
        let Some(compactor) = &mut self.compactor else { return false };
        let has_whole_log = self.has_reached_end || self.cursor == reader.get_end_cursor();
        compactor.create_marks(reader, node.is_stable, has_whole_log && node.heartbeat.state == NodeState::Ready)
    }

    /// Returns the next of the lines that precede the record after `cursor`.
    fn encode_unsent_lines(&mut self, reader: &Reader, node: &NodeView) -> Bytes {
        if !self.pruned_gaps.is_empty() {
            let (mut output, max_count) = (Vec::new(), self.options.limit.min(MAX_GAPS_PER_WRITE as u64));
            for slots in take_front(&mut self.pruned_gaps, max_count as usize) {
                self.options.format.write_gap(&mut output, self.cursor, slots, node.roster);
                self.options.limit -= 1;
                self.record_sent_slot(slots.last);
                if let Some(mark) = self.seen.replace_lost_marks(slots.last) {
                    output.extend(self.encode_heartbeat(node, Vec::new(), vec![mark]));
                }
            }
            return output.into();
        }
        let report =
            self.frontier_report.as_mut().filter(|_| self.unsent_entries.is_empty() && self.unresolved_gaps.is_empty());
        if let Some(slots) = report.and_then(|report| report.take_entries(self.cursor.position())) {
            self.queue_entries(reader, slots);
        }
        let (slots, mut marks) = (take_front(&mut self.unsent_entries, MAX_ENTRIES_PER_LINE), Vec::new());
        if let Some(compactor) = self.compactor.as_mut().filter(|_| slots.is_empty()) {
            marks = compactor.take_marks();
        }
        if slots.is_empty() && marks.is_empty() { Bytes::new() } else { self.encode_heartbeat(node, slots, marks) }
    }

    fn queue_entries(&mut self, reader: &Reader, mut slots: Vec<Slot>) {
        slots.retain(|&slot| !self.seen.contains(slot));
        if let Some(compactor) = &mut self.compactor {
            compactor.remove_covered(reader, &mut slots);
            compactor.add_chains(reader, &slots);
        }
        self.unsent_entries = slots.into();
    }

    fn encode_heartbeat(&mut self, node: &NodeView, slots: Vec<Slot>, ancestors: Vec<AncestorsMark>) -> Bytes {
        let (mut heartbeat, has_changes) = (node.heartbeat, !slots.is_empty() || !ancestors.is_empty());
        if !has_changes {
            self.heartbeat_time = node.now + HEARTBEAT_INTERVAL;
        }
        if let Some(blocked) = &self.blocked {
            heartbeat.lag_ms = heartbeat.lag_ms.max((node.now - blocked.start_time).as_millis() as u64);
        }
        let line = if self.options.filter.is_some() || has_changes {
            let last_seen = slots.into_iter().map(create_entry).collect();
            StreamLine::Progress(Progress { heartbeat, cursor: self.cursor.to_string(), last_seen, ancestors })
        } else {
            StreamLine::Heartbeat(heartbeat)
        };
        self.options.format.encode_line(self.cursor, &line)
    }

    fn update_seen_set(&mut self, reader: &Reader, is_expired: bool) -> Result<(), StreamError> {
        let unresolved_count = self.seen.count_unresolved_senders();
        if unresolved_count > 0 {
            self.seen.resolve_entries(reader, is_expired, |sender| self.options.selects_sender(sender))?;
        }
        self.resolve_gaps(reader)?;
        // A resolved mark may cover most of the log. Only the pruned entries before `cursor` count as passed.
        if self.seen.count_unresolved_senders() < unresolved_count
            && let (oldest_cursor, pruned_slots) = reader.get_pruned_frontier()
            && oldest_cursor.position() <= self.cursor.position()
            && let Ok(cursor) = reader.find_resume_cursor(&[self.seen.list_slots(), pruned_slots].concat())
            && cursor.position() > self.cursor.position()
        {
            (self.cursor, self.blocked) = (self.limit_end(cursor), None);
        }
        self.seen_copies.update_awaited_slots(reader, self.cursor, &self.seen, is_expired)?;
        if self.seen.remove_passed_entries(reader, self.cursor) {
            self.covered_position = self.cursor.position();
            self.sent_slots.clear();
        }
        Ok(())
    }

    fn record_sent_slot(&mut self, slot: Slot) {
        if self.seen.count_unresolved_senders() > 0 {
            self.sent_slots.insert(slot.chain(), slot);
        }
    }

    /// Retention can overtake a stream that waits for a marked chain, at a record that the mark covers.
    fn skip_pruned_records(&mut self, reader: &Reader) -> Result<(), StreamError> {
        let (oldest_cursor, mut pruned_slots) = reader.get_pruned_frontier();
        pruned_slots.sort_unstable();
        let (unresolved_gaps, gaps) = list_unseen_ranges(&pruned_slots, &self.options, &self.seen, &self.sent_slots);
        if !gaps.is_empty() || oldest_cursor.position() <= self.cursor.position() {
            return Err(ReadError::Pruned { oldest_cursor }.into());
        }
        (self.cursor, self.unresolved_gaps) = (self.limit_end(oldest_cursor), unresolved_gaps);
        Ok(())
    }

    /// Ends the wait for `unresolved_gaps` once the checkpoint is resolved for all of them.
    fn resolve_gaps(&mut self, reader: &Reader) -> Result<(), ReadError> {
        if self.unresolved_gaps.is_empty()
            || self.unresolved_gaps.iter().any(|slots| self.seen.is_unresolved(slots.last))
        {
            return Ok(());
        }
        let unseen = Vec::from_iter(self.unresolved_gaps.iter().filter_map(|&slots| self.seen.find_unseen(slots)));
        if !unseen.is_empty() && !self.options.accept_gap {
            return Err(ReadError::Pruned { oldest_cursor: reader.get_oldest_cursor() });
        }
        self.pruned_gaps.extend(unseen);
        (self.unresolved_gaps, self.blocked) = (Vec::new(), None);
        Ok(())
    }

    fn report_segment_frontier(&mut self, reader: &Reader, segment_start: u64) -> Result<(), StreamError> {
        let slots = list_segment_entries(reader, self.reported_position, segment_start)?;
        self.queue_entries(reader, slots);
        self.reported_position = segment_start;
        Ok(())
    }

    /// Returns nothing if it only skips records, or if the next record must wait.
    fn handle_read_result(&mut self, reader: &Reader, node: &NodeView) -> Result<Bytes, StreamError> {
        let Some(result) = self.read_result.take() else { return Ok(Bytes::new()) };
        let (start, mut is_unresolved) = (self.cursor, false);
        let cause = match result {
            Ok(chunk) => {
                let Some(end) = self.limit_to_segment(reader, &chunk) else {
                    self.read_result = Some(Ok(chunk));
                    return Ok(Bytes::new());
                };
                let output = self.consume_chunk(reader, node, &chunk, end);
                if self.cursor != start {
                    self.blocked = None;
                    return Ok(output);
                }
                let waiting_record = chunk.get_records(start..end).first();
                if let Some(slot) = waiting_record.and_then(|record| self.seen_copies.find_missing_slot(record)) {
                    return Err(StreamError::UnknownCopy(slot));
                }
                let waiting_slot = waiting_record.map(|record| record.slots.last);
                if let Some(chain) = waiting_slot.and_then(|slot| self.seen.find_unknown_chain(slot)) {
                    return Err(self.seen.create_refusal(chain));
                }
                is_unresolved = waiting_slot.is_some();
                StreamError::BehindCheckpoint
            }
            Err(StreamError::Read(ReadError::Pruned { oldest_cursor })) if self.options.is_start_movable => {
                self.cursor = oldest_cursor;
                return Ok(Bytes::new());
            }
            Err(StreamError::Read(error)) if error.is_retryable() => error.into(),
            Err(StreamError::BehindCheckpoint) => {
                is_unresolved = true;
                StreamError::BehindCheckpoint
            }
            Err(error) => return Err(error),
        };
        let now = node.now;
        let blocked = self.blocked.get_or_insert(Blocked { start_time: now, lag_time: now, retry_time: now });
        if self.end.is_some() && now >= blocked.start_time + BLOCKED_TIMEOUT {
            return Err(cause);
        }
        if node.heartbeat != (Heartbeat { state: NodeState::Ready, lag_ms: 0 }) {
            blocked.lag_time = now;
        }
        blocked.retry_time = now + BLOCKED_POLL_INTERVAL;
        let is_expired = now >= blocked.lag_time + CHECKPOINT_TIMEOUT;
        self.lookup = is_unresolved.then_some(Lookup::Checkpoint { is_expired });
        Ok(Bytes::new())
    }

    /// Returns the cursor up to which the stream may consume `chunk`, or `None` if it needs a lookup first.
    ///
    /// A client may stop at any record, so a filtered stream reports the skipped segments before each.
    fn limit_to_segment(&mut self, reader: &Reader, chunk: &Chunk) -> Option<Cursor> {
        let end = self.limit_end(chunk.end);
        let records = chunk.get_records(self.cursor..end);
        let is_before_report =
            self.frontier_report.as_ref().is_some_and(|report| self.cursor.position() < report.cursor.position());
        let first_record = records.first().filter(|_| is_before_report);
        let Some(segment) = first_record.and_then(|record| reader.get_segment_positions(record.cursor.position() - 1))
        else {
            return Some(end);
        };
        if segment.start > self.reported_position && segment.start >= self.covered_position {
            self.lookup = Some(Lookup::SegmentFrontier(segment.start));
            return None;
        }
        let last_record = records.iter().rfind(|record| record.cursor.position() <= segment.end);
        Some(last_record.filter(|_| segment.end < end.position()).map_or(end, |record| record.cursor))
    }

    /// Advances to `end`, or to the limit or the first record that must wait.
    fn consume_chunk(&mut self, reader: &Reader, node: &NodeView, chunk: &Chunk, mut end: Cursor) -> Bytes {
        // The result is one contiguous range of the chunk, unless the stream changes records in its middle.
        let (mut copied, mut range) = (Vec::new(), 0..0);
        for record in chunk.get_records(self.cursor..end) {
            let slots = self.seen.find_unseen(record.slots).filter(|_| record.matches(self.options.filter.as_deref()));
            let slots = slots.filter(|slots| !self.seen.is_assumed(slots.last, record.is_gap));
            let is_uncertain =
                |slots: SlotRange| self.seen.is_uncertain(slots.last) || self.seen_copies.is_uncertain(record);
            if self.options.limit == 0 || slots.is_some_and(is_uncertain) {
                end = self.cursor;
                break;
            }
            self.cursor = record.cursor;
            if let Some(slots) = slots {
                self.record_sent_slot(slots.last);
            }
            if let Some(compactor) =
                self.compactor.as_mut().filter(|_| record.slots.last.index() == 0 && slots.is_some())
            {
                compactor.add_chains(reader, &[record.slots.last]);
            }
            let seen_copy = slots.and_then(|slots| self.seen_copies.take_alias(slots.last));
            let slots = slots.filter(|_| seen_copy.is_none() || self.options.format.with_aliases);
            let is_unchanged = slots == Some(record.slots) && seen_copy.is_none();
            self.options.limit -= u64::from(slots.is_some());
            if is_unchanged {
                range = if range.is_empty() { record.byte_range.start } else { range.start }..record.byte_range.end;
            }
            // A client of release 0.6.0 or earlier stores `seq` and the entries of heartbeats, but no `origin_seq`.
            let needs_heartbeat = record.is_renumbered && (self.has_checkpoint || self.options.follow);
            let new_mark = slots.filter(|_| !record.is_gap).and_then(|slots| self.seen.replace_lost_marks(slots.last));
            if is_unchanged && !needs_heartbeat && new_mark.is_none() {
                continue;
            }
            copied.extend_from_slice(&chunk.bytes[std::mem::take(&mut range)]);
            let format = self.options.format;
            match (slots, seen_copy) {
                (None, _) => {}
                (_, Some((header, id))) => format.write_alias(&mut copied, record.cursor, &header, id, node.roster),
                (Some(slots), _) if !is_unchanged => format.write_gap(&mut copied, record.cursor, slots, node.roster),
                (Some(slots), _) => copied.extend(self.encode_heartbeat(node, vec![slots.last], Vec::new())),
            }
            if let Some(mark) = new_mark {
                copied.extend(self.encode_heartbeat(node, Vec::new(), vec![mark]));
            }
        }
        self.cursor = end;
        if !copied.is_empty() || !range.is_empty() {
            self.covered_position = end.position();
        }
        if copied.is_empty() {
            return chunk.bytes.slice(range);
        }
        copied.extend_from_slice(&chunk.bytes[range]);
        copied.into()
    }
}

/// Returns the ranges up to `pruned_slots` that neither `seen` nor `sent_slots` covers: first those that an unresolved
/// entry of `seen` may cover, then the others.
fn list_unseen_ranges(
    pruned_slots: &[Slot],
    options: &StreamOptions,
    seen: &SeenSet,
    sent_slots: &BTreeMap<Slot, Slot>,
) -> (Vec<SlotRange>, Vec<SlotRange>) {
    (pruned_slots.iter())
        .filter(|last| options.selects_sender(last.sender))
        .map(|&last| SlotRange { first_index: sent_slots.get(&last.chain()).map_or(0, |sent| sent.end()), last })
        .filter(|slots| slots.first_index <= slots.last.index())
        .filter_map(|slots| seen.find_unseen(slots))
        .partition(|slots| seen.is_unresolved(slots.last))
}

/// Removes up to `max_count` items, and frees the queue's memory once it is empty.
fn take_front<T>(queue: &mut VecDeque<T>, max_count: usize) -> Vec<T> {
    let items = queue.drain(..max_count.min(queue.len())).collect();
    if queue.is_empty() {
        queue.shrink_to_fit();
    }
    items
}
