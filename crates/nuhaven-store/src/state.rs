//! The fold of all durable records. Replay and the flusher change it through the same functions.

use std::collections::BTreeMap;
use std::{ops::Range, sync::Arc};

use nuhaven_proto::frontier::Frontier;
use nuhaven_proto::message::Message;
use nuhaven_proto::recorded::{RecordedUpdates, UpdateFields};
use nuhaven_proto::types::{KeyHash, MessageRef, Slot, Votes};
use serde::{Deserialize, Serialize};

use crate::blob::to_blob_reference;
use crate::block::{BlockFile, FORMAT_VERSION, FRAME_SIZE};
use crate::checkpoint::Snapshot;
use crate::entry::{StoredDelivery, StoredEntry};
use crate::floors::Floors;
use crate::index::recent::RecentIndexes;
use crate::index::terms::{Term, list_header_terms};
use crate::index::word_filter::WordFilter;
use crate::index::{Key, MAX_POSITION, MAX_SEGMENT_ENTRY_COUNT, MemoryIndex, postings::Postings, run::Run, table};
use crate::key_file::{KeyEntry, KeyFile};
use crate::key_horizon::WallClock;
use crate::message_cache::MessageCache;
use crate::record::{CompactVote, LogRecord, ORIGIN_BITS, PermanentRecord, to_mirror_reference};
use crate::tail::Tail;
use crate::values::Values;
use crate::version_map::{StoredVersion, VersionMap};
use crate::{Cursor, FileId, legacy};

/// Makes a time later than any reading of the log's clock.
const UNDATED_BIT: u64 = 1 << 63;

/// The metadata of a segment's first block: the state at the end of the previous segment.
#[derive(Default, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Of [`StoredEntry::get_visible_slot`]. It is first, so that a reader can decode it alone.
    pub visible_floors: Floors,
    pub frontier: Frontier,
    pub recorded: RecordedUpdates,
    /// Of the originals that carriers have recorded.
    pub carried_floors: Floors,
    /// The last carrier of each chain whose original is known, and that original, by [`Slot::chain`].
    pub last_carriers: BTreeMap<Slot, (Slot, Slot)>,
    /// No entry from this position on has an original of message format 1.
    pub format_1_end: u64,
    pub legacy_outbox: legacy::Outbox,
    /// These two are encoded separately. See [`crate::checkpoint`].
    #[serde(skip)]
    pub values: Values,
    #[serde(skip)]
    pub open_versions: VersionMap,
    /// Ascending, and contiguous unless pruned. In a [`State`], the last one is the active segment and the others are closed.
    pub segments: Vec<Segment>,
    /// Of the closed and of the visible slots of the pruned entries.
    pub pruned_floors: Floors,
    pub pruned_visible_floors: Floors,
    /// The position after the last pruned entry that clients see.
    pub pruned_visible_end: u64,
    pub gap_floors: Floors,
    /// The first cursor of the log, and of each process that wrote an entry.
    pub epochs: Vec<Epoch>,
    pub archive_size: u64,
    /// The total time for which the store has been open.
    pub clock_micros: u64,
    pub wall_clock: WallClock,
    /// The last complete one.
    pub snapshot: Snapshot,
    /// The position of the last delivery that needs a segment beyond [`Segment::min_needed_offset`], by its log offset.
    pub pinned_segments: BTreeMap<u64, u64>,
    /// Ascending. They cover the closed segments, including pruned ones.
    pub key_files: Vec<KeyFile>,
    /// See [`LogRecord::KeyHorizon`].
    pub key_horizon_micros: u64,
    /// The archive's blocks before this offset include some of format 1, and a later block repeats their records.
    pub archive_start: u64,
}

impl Checkpoint {
    /// Checks the invariants that arithmetic on offsets and positions relies on.
    pub fn is_valid(&self) -> bool {
        let is_bounded = |segment: &Segment| {
            segment.offset.max(segment.size) < 1 << 62
                && segment.first_position < MAX_POSITION
                && segment.entry_count <= MAX_SEGMENT_ENTRY_COUNT
        };
        self.segments.iter().all(is_bounded)
            && self.segments.is_sorted_by(|first, second| {
                if first.is_pruned {
                    first.end_offset() <= second.offset && first.positions().end <= second.first_position
                } else {
                    first.end_offset() == second.offset
                        && first.positions().end == second.first_position
                        && !second.is_pruned
                }
            })
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Epoch {
    pub first_position: u64,
    pub tag: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Segment {
    /// Log offset: the total size of all earlier segments.
    pub offset: u64,
    pub size: u64,
    pub first_position: u64,
    pub entry_count: u64,
    /// The lowest log offset that this segment's entries need, apart from [`Checkpoint::pinned_segments`].
    pub min_needed_offset: u64,
    /// On the log's clock. Until that next advances, it is the wall clock time plus [`UNDATED_BIT`].
    pub last_delivery_micros: Option<u64>,
    /// The file of a pruned segment stays until no retained entry needs a message in it.
    pub is_pruned: bool,
    /// Its table then has fewer entries in each page.
    pub has_carriers: bool,
}

impl Segment {
    pub fn file(&self) -> FileId {
        FileId::Segment(self.offset)
    }

    pub fn end_offset(&self) -> u64 {
        self.offset + self.size
    }

    pub fn positions(&self) -> Range<u64> {
        self.first_position..self.first_position + self.entry_count
    }
}

#[derive(Default)]
pub struct State {
    pub salt: u64,
    pub log: Checkpoint,
    /// Size of the active segment's first block.
    pub checkpoint_size: u64,
    /// The format of the active segment.
    pub format_version: u8,
    /// The snapshot to which the active segment's checkpoint refers.
    pub required_snapshot: Snapshot,
    pub tail: Tail,
    /// File sizes.
    pub journal_size: u64,
    pub reserve_size: u64,
    /// Like [`Segment::last_delivery_micros`], for the first delivery of the active segment.
    pub first_delivery_micros: Option<u64>,
    /// The entries of the active segment.
    pub active_index: MemoryIndex,
    pub active_postings: Postings,
    /// The size of each postings file, by the log offset of its segment. The missing ones are built in the background.
    pub postings_sizes: BTreeMap<u64, u64>,
    pub recent_indexes: RecentIndexes,
    /// The permanent records of the active segment.
    pub unarchived: Vec<PermanentRecord>,
    /// The saved keys of the active segment, by `key_hash` and `is_from_client`.
    pub active_keys: BTreeMap<(KeyHash, bool), KeyEntry>,
    /// A key file without one must be read.
    pub key_filters: BTreeMap<FileId, WordFilter>,
    /// See [`crate::Config::max_age`].
    pub max_age_micros: u64,
    /// Disjoint and ascending. They cover the retained entries of the closed segments.
    pub runs: Arc<Vec<Run>>,
    pub cache: MessageCache,
}

impl State {
    /// The state after `log` was written as a first block of `checkpoint_size` bytes.
    pub fn new(salt: u64, log: Checkpoint, checkpoint_size: u64) -> Self {
        let mut state = Self { salt, log, ..Self::default() };
        state.start_segment(checkpoint_size);
        state
    }

    /// Starts the next segment, and keeps the index of the active one in memory.
    pub fn close_segment(&mut self, checkpoint_size: u64) {
        let index = std::mem::take(&mut self.active_index);
        self.active_index = self.recent_indexes.push_segment(self.active_segment().first_position, index);
        self.start_segment(checkpoint_size);
    }

    /// Returns the first retained delivery with `key` that memory holds, with its position. Also returns the earlier
    /// positions that may have another, and that only the index files cover.
    pub fn search_memory(&self, key: Key, hash: u64) -> (Option<(u64, StoredDelivery)>, Range<u64>) {
        if matches!(key, Key::Slot(slot) if !self.log.frontier.contains(slot) || self.log.pruned_floors.contains(slot))
        {
            return (None, 0..0);
        }
        let RecentIndexes { segments, key_filter } = &self.recent_indexes;
        let (oldest_position, active_position) = (self.positions().start, self.active_segment().first_position);
        let closed = segments.iter().map(|(position, index)| (*position, index));
        let indexes = closed.chain([(active_position, &self.active_index)]);
        let retained = indexes.filter(|(position, _)| *position >= oldest_position);
        let mut matches = retained.filter_map(|(position, index)| index.find_delivery(key, hash, position));
        let found = if key.is_unique() { matches.next_back() } else { matches.next() };
        let end = match segments.front() {
            _ if key.is_unique() && found.is_some() => 0,
            None => active_position,
            Some(_) if !key.is_unique() && !key_filter.may_contain(hash) => key_filter.first_position,
            Some((position, _)) => *position,
        };
        (found, oldest_position..if key.is_unique() { end } else { end.min(self.log.format_1_end) })
    }

    fn start_segment(&mut self, checkpoint_size: u64) {
        let previous = self.log.segments.last().copied().unwrap_or_default();
        self.log.segments.push(Segment {
            offset: previous.end_offset(),
            size: checkpoint_size,
            first_position: previous.positions().end,
            min_needed_offset: previous.end_offset(),
            ..Segment::default()
        });
        self.checkpoint_size = checkpoint_size;
        (self.format_version, self.required_snapshot) = (FORMAT_VERSION, self.log.snapshot);
        (self.first_delivery_micros, self.active_postings) = Default::default();
        self.active_index.reset(self.salt);
        self.unarchived.clear();
    }

    /// Adds messages that were just written, by ascending log offset.
    pub fn cache_messages(&mut self, messages: impl Iterator<Item = (u64, Message)>) {
        self.cache.push_messages(self.log.open_versions.totals().message_bytes, messages);
    }

    /// Applies durable records of the active segment. Returns false at one that the flusher cannot have written.
    #[must_use]
    pub fn apply_records(&mut self, records: impl IntoIterator<Item = LogRecord>) -> bool {
        let is_valid = records.into_iter().all(|record| self.apply_record(record));
        self.active_index.insert_pending_items();
        is_valid
    }

    /// Sets the log's clock, and gives its reading to the undated deliveries.
    pub fn set_clock(&mut self, micros: u64) {
        self.log.clock_micros = micros;
        self.iter_delivery_times().for_each(|time| *time = micros.min(*time));
    }

    /// Advances the log's clock. The wall clock `unix_micros` only places the undated deliveries within this step.
    pub fn advance_clock(&mut self, step_micros: u64, unix_micros: u64) {
        let micros = self.log.clock_micros.saturating_add(step_micros);
        for time in self.iter_delivery_times().filter(|time| **time >= UNDATED_BIT) {
            *time = micros - unix_micros.saturating_sub(*time - UNDATED_BIT).min(step_micros);
        }
        self.log.clock_micros = micros;
        self.set_wall_clock(step_micros, unix_micros);
    }

    fn iter_delivery_times(&mut self) -> impl Iterator<Item = &mut u64> {
        let times = self.log.segments.iter_mut().map(|segment| &mut segment.last_delivery_micros);
        times.chain([&mut self.first_delivery_micros]).flatten()
    }

    /// Format 1 dates segments by the wall clock. The log's clock continues from the time of its last delivery.
    pub fn adopt_wall_clock(&mut self) {
        self.iter_delivery_times().for_each(|time| *time &= !UNDATED_BIT);
        self.set_clock(self.log.segments.iter().rev().find_map(|segment| segment.last_delivery_micros).unwrap_or(0));
    }

    pub fn get_journal(&self) -> BlockFile {
        BlockFile::for_journal(self.active_segment().end_offset())
    }

    /// The log offset of the first message in the tail.
    pub fn get_tail_data_offset(&self) -> u64 {
        self.active_segment().end_offset() + FRAME_SIZE
    }

    pub fn active_segment(&self) -> Segment {
        *self.log.segments.last().expect("a state has an active segment")
    }

    /// The segments that are not pruned, including the active one.
    pub fn retained_segments(&self) -> &[Segment] {
        &self.log.segments[self.log.segments.partition_point(|segment| segment.is_pruned)..]
    }

    /// The segments that have a table and are covered by a run.
    pub fn indexed_segments(&self) -> impl Iterator<Item = &Segment> {
        let retained = self.retained_segments();
        retained[..retained.len() - 1].iter().filter(|segment| segment.entry_count > 0)
    }

    /// Returns the segment that contains the log offset `offset`.
    pub fn find_segment(&self, offset: u64) -> Option<Segment> {
        let index = self.log.segments.partition_point(|segment| segment.end_offset() <= offset);
        self.log.segments.get(index).copied().filter(|segment| segment.offset <= offset)
    }

    /// Returns the last retained segment that starts at or before `position`.
    pub fn find_retained_segment(&self, position: u64) -> Option<Segment> {
        let retained = self.retained_segments();
        retained[..retained.partition_point(|segment| segment.first_position <= position)].last().copied()
    }

    /// Returns whether `segment` may have a retained entry or the message of one.
    pub fn is_needed(&self, segment: &Segment) -> bool {
        !segment.is_pruned
            || self.log.pinned_segments.contains_key(&segment.offset)
            || self.retained_segments().iter().any(|retained| retained.min_needed_offset < segment.end_offset())
    }

    /// Positions of the retained entries.
    pub fn positions(&self) -> Range<u64> {
        self.retained_segments()[0].first_position..self.active_segment().positions().end
    }

    pub fn get_cursor(&self, position: u64) -> Cursor {
        let epochs = &self.log.epochs[..self.log.epochs.partition_point(|epoch| epoch.first_position <= position)];
        Cursor { tag: epochs.last().map_or(0, |epoch| epoch.tag), position }
    }

    pub fn get_oldest_cursor(&self) -> Cursor {
        self.get_cursor(self.positions().start)
    }

    /// Covers each closed segment that has no run with an empty one. A lookup then scans that segment.
    pub fn add_missing_runs(&mut self) {
        let is_missing =
            |segment: &&Segment| !self.runs.iter().any(|run| run.positions.contains(&segment.first_position));
        let missing =
            self.indexed_segments().filter(is_missing).map(|segment| Run { positions: segment.positions(), size: 0 });
        let mut runs = Vec::from_iter(missing.chain(self.runs.iter().cloned()));
        runs.sort_by_key(|run| run.positions.start);
        self.runs = runs.into();
    }

    pub fn get_key_bytes(&self) -> u64 {
        self.log.key_files.iter().map(|file| file.size).sum()
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.iter_files().map(|(_, size)| size).sum()
    }

    pub fn iter_snapshots(&self) -> impl Iterator<Item = Snapshot> {
        Some(self.log.snapshot)
            .filter(|snapshot| *snapshot != self.required_snapshot)
            .into_iter()
            .chain([self.required_snapshot])
    }

    /// Returns each file in use with its size.
    pub fn iter_files(&self) -> impl Iterator<Item = (FileId, u64)> {
        [
            (FileId::Archive, self.log.archive_size),
            (FileId::Journal, self.journal_size),
            (FileId::Reserve, self.reserve_size),
        ]
        .into_iter()
        .chain(self.iter_snapshots().map(|snapshot| (snapshot.file(), snapshot.size)))
        .filter(|(_, size)| *size > 0)
        .chain(self.log.segments.iter().map(|segment| (segment.file(), segment.size)))
        .chain(self.log.key_files.iter().map(|file| (file.file(), file.size)))
        .chain(self.indexed_segments().map(|segment| (FileId::Table(segment.offset), table::get_size(segment))))
        .chain(self.postings_sizes.iter().map(|(offset, size)| (FileId::Postings(*offset), *size)))
        .chain(self.runs.iter().map(|run| (run.file(), run.size)))
    }

    fn apply_record(&mut self, record: LogRecord) -> bool {
        let Checkpoint { frontier, open_versions, .. } = &mut self.log;
        match record {
            LogRecord::Message(reference, location) => {
                open_versions.update_version(frontier, StoredVersion(reference, Some(location), Votes::NONE))
            }
            LogRecord::Votes(reference, votes) => {
                open_versions.update_version(frontier, StoredVersion(reference, None, votes))
            }
            LogRecord::Version(version) => open_versions.update_version(frontier, version),
            LogRecord::CompactVotes(bytes) => {
                return bytes.as_chunks().0.iter().all(|vote| open_versions.add_votes(CompactVote::decode(vote)));
            }
            LogRecord::Discard(reference) => self.discard_copies(reference),
            LogRecord::Blob(key, location) => {
                let reference = to_blob_reference(key);
                self.discard_copies(reference);
                return location.is_none_or(|location| self.apply_record(LogRecord::Message(reference, location)));
            }
            LogRecord::Entry(..) | LogRecord::Delivery(..)
                if self.active_segment().entry_count == MAX_SEGMENT_ENTRY_COUNT =>
            {
                return false;
            }
            LogRecord::Entry(entry, prev) => {
                let terms = entry.as_delivery().map(|_| list_header_terms(None));
                self.apply_entry(entry, prev, UpdateFields::LEGACY, &terms.unwrap_or_default());
            }
            LogRecord::Delivery(delivery, prev, fields, terms) => {
                self.apply_entry(StoredEntry::Delivery(delivery), prev, fields, &terms)
            }
            LogRecord::Clock(micros, wall_clock) => {
                self.set_clock(micros);
                self.log.wall_clock = wall_clock;
            }
            LogRecord::Delete(offset) => {
                self.log.segments.retain(|segment| !segment.is_pruned || segment.offset != offset)
            }
            LogRecord::Permanent(record) => self.unarchived.push(record),
            LogRecord::LegacyOutbox(record) => record.apply_to(&mut self.log),
            LogRecord::EchoFloor(slot) => self.log.recorded.raise_echo_floor(slot),
            LogRecord::Value(key, value) => self.log.values.apply_change((key, value)),
            LogRecord::Epoch(tag) => self.log.epochs.push(Epoch { first_position: self.positions().end + 1, tag }),
            LogRecord::SavedKey(key) => {
                self.active_keys.insert(
                    (key.key_hash, key.is_from_client),
                    KeyEntry { key, saved_at_micros: self.log.clock_micros },
                );
            }
            LogRecord::KeyHorizon(micros) => self.log.key_horizon_micros = micros.max(self.log.key_horizon_micros),
            LogRecord::KeyFiles(removed, added) => {
                let files = &mut self.log.key_files;
                files.retain(|file| !removed.contains(file));
                files.extend(added);
                files.sort_by_key(|file| file.offsets.start);
            }
            LogRecord::Prune(..) if self.retained_segments().len() == 1 => return false,
            LogRecord::Prune(closed_slots, visible_slots, hidden_count) => {
                let index = self.log.segments.len() - self.retained_segments().len();
                self.log.segments[index].is_pruned = true;
                self.log.pruned_floors.extend(closed_slots);
                self.log.pruned_visible_floors.extend(visible_slots);
                let segment = self.log.segments[index];
                if hidden_count < segment.entry_count {
                    self.log.pruned_visible_end = segment.positions().end - hidden_count;
                }
                self.postings_sizes.remove(&segment.offset);
                self.log.pinned_segments.retain(|_, position| *position >= segment.positions().end);
            }
        }
        true
    }

    fn discard_copies(&mut self, reference: MessageRef) {
        self.log.open_versions.discard_message(reference, Votes::ECHO | ORIGIN_BITS);
        self.log.open_versions.discard_message(to_mirror_reference(reference), Votes::NONE);
    }

    fn apply_delivery(&mut self, delivery: &StoredDelivery, prev: Option<Slot>, fields: UpdateFields) {
        let (MessageRef { slot, id }, origin) = (delivery.reference, delivery.get_origin());
        self.retain_offset(delivery.location.offset);
        let time = delivery.notes.delivered_at_micros | UNDATED_BIT;
        self.active_segment_mut().last_delivery_micros = Some(time);
        self.first_delivery_micros.get_or_insert(time);
        self.log.open_versions.close_slots(slot.index(), slot);
        self.log.legacy_outbox.unsaved.remove(&delivery.reference);
        self.log.frontier.advance(slot, Some(id), prev);
        self.log.recorded.record_update(origin, fields);
        if delivery.carried.is_some() {
            self.active_segment_mut().has_carriers = true;
            self.log.carried_floors.extend(delivery.get_record().map(|record| record.slot));
            self.log.last_carriers.insert(slot.chain(), (slot, origin.slot));
        }
        if delivery.key_hash.is_some() {
            self.log.format_1_end = self.active_segment().positions().end + 1;
        }
    }

    /// `slot` is that of [`LogRecord::Entry`].
    fn apply_entry(&mut self, entry: StoredEntry, slot: Option<Slot>, fields: UpdateFields, header_terms: &[Term]) {
        match entry {
            StoredEntry::Delivery(ref delivery) => self.apply_delivery(delivery, slot, fields),
            StoredEntry::Gap(gap, _) => {
                self.log.gap_floors.extend([gap.last]);
                self.log.open_versions.close_slots(self.log.frontier.get_next_index(gap.last), gap.last);
                self.log.frontier.advance(gap.last, gap.last_id, None);
                self.log.recorded.record_gap(gap);
                self.log.last_carriers.extend(slot.map(|last_origin| (gap.last.chain(), (gap.last, last_origin))));
            }
            StoredEntry::UpdateGap(gap) => self.log.recorded.record_update_gap(gap),
        }
        self.log.visible_floors.extend(entry.get_visible_slot());
        self.active_segment_mut().entry_count += 1;
        self.active_postings.push(&entry, header_terms);
        self.active_index.push(entry);
    }

    /// Keeps the file with log offset `offset` until the next entry is pruned.
    fn retain_offset(&mut self, offset: u64) {
        let active = self.active_segment();
        if offset < active.min_needed_offset
            && let Some(segment) = self.find_segment(offset)
        {
            if segment.end_offset() == active.offset {
                self.active_segment_mut().min_needed_offset = offset;
            } else {
                self.log.pinned_segments.insert(segment.offset, active.positions().end);
            }
        }
    }

    pub fn active_segment_mut(&mut self) -> &mut Segment {
        self.log.segments.last_mut().expect("a state has an active segment")
    }
}
