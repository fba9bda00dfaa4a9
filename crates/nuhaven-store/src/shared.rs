//! What the writer, the flusher and the readers share, and the reads of durable data that all of them use.
//!
//! Only the flusher takes the state's write lock, and it does no I/O while it holds it. Other threads do none
//! under the read lock. A file can therefore vanish during a read, which then consults the state again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{OnceLock, atomic::AtomicU64};

use bytes::Bytes;
use nuhaven_proto::message::{Header, Message};
use nuhaven_proto::storage::{Found, NotInMemory, to_displaced_reference};
use nuhaven_proto::types::MessageRef;
use parking_lot::{Condvar, Mutex, RwLock};

use crate::block::{BlockFile, BlockReader};
use crate::entry::{StoredDelivery, StoredEntry};
use crate::file_system::sectors::read_patched_range;
use crate::follower::Followers;
use crate::index::{Key, MemoryIndex, page::PageFile, recent::LoadedIndexes, table};
use crate::lookup_queue::LookupQueue;
use crate::nonblocking::{TrackedLock, is_file_access_allowed};
use crate::record::{Location, LogRecord, StoredMessage, decode_records, to_mirror_reference};
use crate::state::{Segment, State};
use crate::writer::Queue;
use crate::{FileId, FileSystem, StoreError};

/// Bounds the buffers of a bulk read at 17 MB, or about 1 MB at the usual message size.
pub const MAX_READ_MESSAGE_COUNT: usize = 256;

pub const SEARCH_STEP_ENTRY_COUNT: u64 = 4096;

pub struct Shared {
    pub file_system: Box<dyn FileSystem>,
    pub salt: u64,
    pub state: TrackedLock<RwLock<State>>,
    pub loaded_indexes: TrackedLock<Mutex<LoadedIndexes>>,
    pub queue: Mutex<Queue>,
    pub queue_changed: Condvar,
    pub lookups: Mutex<LookupQueue>,
    pub lookups_changed: Condvar,
    pub durable_batch: AtomicU64,
    /// Once it is set, nothing more is written.
    pub failure: OnceLock<String>,
    pub are_retries_cancelled: Mutex<bool>,
    pub retries_cancelled: Condvar,
    pub damage: TrackedLock<Mutex<Damage>>,
    pub repair_count: AtomicU64,
    pub sync_count: AtomicU64,
    pub written_bytes: AtomicU64,
    pub followers: TrackedLock<Mutex<Followers>>,
    /// Empty unless the store has a [`crate::CurrentState`]. Nobody holds its lock during a file operation.
    pub current_table: RwLock<crate::current::Table>,
}

fn check_stored_message(
    (reference, location): (MessageRef, Location),
    [checksums, bytes]: StoredMessage,
    with_payload: bool,
) -> Option<Loaded> {
    if !location.is_intact(&checksums, &bytes, with_payload) {
        return None;
    }
    let references = [reference, to_mirror_reference(reference)];
    decode_message(bytes, with_payload).filter(|loaded| {
        let reference = loaded.header().reference();
        references.contains(&reference) || references.contains(&to_displaced_reference(reference))
    })
}

#[derive(Default)]
pub struct Damage {
    /// Positions of the deliveries that wait for a repair.
    pub messages: BTreeMap<MessageRef, u64>,
    /// Those that a read has found since the last `take_damaged`.
    pub unreported: BTreeSet<MessageRef>,
    /// The part of `messages` that a reader other than the scrub has requested.
    pub requested: BTreeSet<MessageRef>,
    /// The part of `messages` that no member serves.
    pub unrepairable: BTreeSet<MessageRef>,
    /// The part of the other `messages` that has waited in vain for a member that does not answer.
    pub overdue: BTreeSet<MessageRef>,
    pub index_files: BTreeSet<FileId>,
}

impl Damage {
    pub fn insert_message(&mut self, reference: MessageRef, position: u64) {
        if !self.unrepairable.contains(&reference) {
            self.unreported.insert(reference);
            if self.messages.insert(reference, position).is_none() {
                tracing::warn!(id = %reference.id, "a delivered message is damaged and will be fetched from peers");
            }
        }
    }

    pub fn remove_message(&mut self, reference: MessageRef) {
        self.messages.remove(&reference);
        self.unrepairable.remove(&reference);
        self.overdue.remove(&reference);
        self.requested.remove(&reference);
        self.unreported.remove(&reference);
    }

    /// Counts the messages that a peer may serve soon.
    pub fn count_awaited_messages(&self) -> usize {
        self.messages.len() - self.unrepairable.len() - self.overdue.len()
    }
}

/// An intact stored message, or its header.
pub enum Loaded {
    Message(Message),
    Header(Header),
}

impl Loaded {
    pub fn header(&self) -> &Header {
        match self {
            Self::Message(message) => message.header(),
            Self::Header(header) => header,
        }
    }

    pub fn into_message(self) -> Option<Message> {
        match self {
            Self::Message(message) => Some(message),
            Self::Header(_) => None,
        }
    }
}

impl Shared {
    pub fn new(file_system: Box<dyn FileSystem>, state: State) -> Self {
        Self {
            file_system,
            salt: state.salt,
            state: TrackedLock(state.into()),
            loaded_indexes: TrackedLock::default(),
            queue: Mutex::default(),
            queue_changed: Condvar::new(),
            lookups: Mutex::default(),
            lookups_changed: Condvar::new(),
            durable_batch: 0.into(),
            failure: OnceLock::new(),
            are_retries_cancelled: false.into(),
            retries_cancelled: Condvar::new(),
            damage: TrackedLock::default(),
            repair_count: 0.into(),
            sync_count: 0.into(),
            written_bytes: 0.into(),
            followers: TrackedLock::default(),
            current_table: RwLock::default(),
        }
    }

    /// Like [`Self::find_delivery`] without a file read, given that the log has no match before `first_position`.
    pub fn try_find_delivery(
        &self,
        key: Key,
        first_position: u64,
    ) -> Result<Option<(u64, StoredDelivery)>, NotInMemory> {
        let hash = key.compute_hash(self.salt);
        let (memory_match, unsearched) = self.state.read().search_memory(key, hash);
        if unsearched.start.max(first_position) >= unsearched.end {
            return Ok(memory_match);
        }
        let loaded = self.loaded_indexes.lock();
        let mut retained =
            loaded.segments.iter().filter(|(position, _)| key.is_unique() && unsearched.contains(position));
        retained.find_map(|(position, index)| index.find_delivery(key, hash, *position)).map(Some).ok_or(NotInMemory)
    }

    /// Like [`Self::find_delivery`], and loads the index of a segment once many lookups there have read files.
    pub fn find_and_load_index(&self, key: Key) -> Result<Option<(u64, StoredDelivery)>, StoreError> {
        self.try_find_delivery(key, 0).or_else(|NotInMemory| {
            let Some((position, delivery)) = self.find_delivery(key)? else { return Ok(None) };
            let segment =
                self.state.read().indexed_segments().copied().find(|segment| segment.positions().contains(&position));
            if let Some(segment) = segment.filter(|segment| self.loaded_indexes.lock().record_lookup(segment))
                && let Ok(index) = self.load_index(&segment)
            {
                self.loaded_indexes.lock().push_segment(segment.first_position, index);
            }
            Ok(Some((position, delivery)))
        })
    }

    /// Reads the table of a closed segment with one read.
    pub fn load_index(&self, segment: &Segment) -> Result<MemoryIndex, StoreError> {
        let mut index = MemoryIndex::default();
        index.reset(self.salt);
        self.read_stored_entries(segment.positions())?.into_iter().flatten().for_each(|entry| index.push(entry));
        index.insert_pending_items();
        Ok(index)
    }

    pub fn find_open_location(&self, reference: MessageRef) -> Option<Location> {
        self.state.read().log.open_versions.get_location(reference)
    }

    /// Returns the first retained delivery with `key`, and its position.
    pub fn find_delivery(&self, key: Key) -> Result<Option<(u64, StoredDelivery)>, StoreError> {
        let hash = key.compute_hash(self.salt);
        let state = self.state.read();
        let (memory_match, unsearched) = state.search_memory(key, hash);
        if unsearched.is_empty() {
            return Ok(memory_match);
        }
        let runs = state.runs.clone();
        drop(state);
        let runs = &runs[..runs.partition_point(|run| run.positions.start < unsearched.end)];
        for index in 0..runs.len() {
            // Most lookups of a unique key are for recent history.
            let run = &runs[if key.is_unique() { runs.len() - 1 - index } else { index }];
            let candidates = match run.find_positions(&*self.file_system, self.salt, hash) {
                Ok(positions) => positions.into_iter().map(|position| position..position + 1).collect(),
                Err(_) if !self.state.read().runs.contains(run) => return self.find_delivery(key),
                Err(_) => {
                    self.report_damaged_index(run.file());
                    vec![run.positions.clone()]
                }
            };
            for positions in candidates {
                if let Some((position, StoredEntry::Delivery(delivery))) =
                    self.find_entry(positions, |entry| key.matches(entry))?
                {
                    return Ok(Some((position, delivery)));
                }
            }
        }
        Ok(memory_match)
    }

    pub fn stop_on_error<T>(&self, result: Result<Option<T>, StoreError>) -> Option<T> {
        result.unwrap_or_else(|error| {
            self.failure.get_or_init(|| error.to_string());
            None
        })
    }

    /// Returns the format of the segment that has the retained delivery with `key`.
    pub fn find_format_version(&self, key: Key) -> Result<Option<u8>, StoreError> {
        let Some((position, _)) = self.find_delivery(key)? else { return Ok(None) };
        let find_segment = || self.state.read().find_retained_segment(position);
        let version = find_segment().map(|segment| self.read_format_version(&segment));
        version.filter(|_| find_segment().is_some()).transpose()
    }

    pub fn read_format_version(&self, segment: &Segment) -> Result<u8, StoreError> {
        let block = self.open_blocks(segment.file(), 0..segment.size).read_block()?;
        Ok(block.expect("a segment starts with its checkpoint").version())
    }

    pub fn read_open_message(&self, reference: MessageRef) -> Result<Option<Message>, StoreError> {
        self.read_open_version(reference, |location| self.load_message(reference, location))
    }

    /// Calls `load` with the location of an open message or blob, which retention may move during the read.
    pub fn read_open_version<T>(
        &self,
        reference: MessageRef,
        load: impl Fn(Location) -> Result<Option<T>, StoreError>,
    ) -> Result<Option<T>, StoreError> {
        let mut failed_location = None;
        loop {
            let location = self.find_open_location(reference);
            let Some(untried) = location.filter(|_| location != failed_location) else { return Ok(None) };
            if let Some(loaded) = load(untried)? {
                return Ok(Some(loaded));
            }
            failed_location = location;
        }
    }

    /// Reads the open or delivered message of the slot `reference`, or else the carrier that has recorded that original.
    pub fn read_message(&self, reference: MessageRef) -> Result<Found, StoreError> {
        self.read_open_message(reference)?
            .map_or_else(|| self.read_retained_message(reference), |message| Ok(Some(message).into()))
    }

    /// Like [`Self::read_message`], without the open messages.
    pub fn read_retained_message(&self, reference: MessageRef) -> Result<Found, StoreError> {
        self.read_delivered_message(self.find_message(reference, |key| self.find_and_load_index(key))?)
    }

    /// Reads the message of a delivery that a search has `found`.
    pub fn read_delivered_message(&self, found: Option<(u64, StoredDelivery)>) -> Result<Found, StoreError> {
        let Some((position, StoredDelivery { reference, location, .. })) = found else { return Ok(Found::Nothing) };
        let result = self.load_message(reference, location);
        let is_unreadable = !matches!(result, Ok(Some(_)))
            && self.report_damaged_message(reference, position)
            && !self.is_corrupt(reference, location, true);
        result.map(|message| if is_unreadable { Found::Unreadable } else { message.into() })
    }

    fn load_message(&self, reference: MessageRef, location: Location) -> Result<Option<Message>, StoreError> {
        Ok(self
            .load_messages_unless_outage(&[(reference, location)], true)?
            .pop()
            .flatten()
            .and_then(Loaded::into_message))
    }

    /// Returns the first retained entry in `positions` that satisfies `predicate`, and its position.
    pub fn find_entry(
        &self,
        mut positions: Range<u64>,
        predicate: impl Fn(&StoredEntry) -> bool,
    ) -> Result<Option<(u64, StoredEntry)>, StoreError> {
        while !positions.is_empty() {
            let Some(mut entries) = self
                .read_stored_entries(positions.start..positions.end.min(positions.start + SEARCH_STEP_ENTRY_COUNT))?
            else {
                positions.start = self.state.read().positions().start;
                continue;
            };
            if let Some(index) = entries.iter().position(&predicate) {
                return Ok(Some((positions.start + index as u64, entries.swap_remove(index))));
            }
            if entries.is_empty() {
                break;
            }
            positions.start += entries.len() as u64;
        }
        Ok(None)
    }

    /// Reads the entries in `positions`, up to the end of the first one's segment. `None` if the first one is pruned.
    pub fn read_stored_entries(&self, positions: Range<u64>) -> Result<Option<Vec<StoredEntry>>, StoreError> {
        let state = self.state.read();
        let Some(segment) = state.find_retained_segment(positions.start) else {
            return Ok(None);
        };
        let [start, end] =
            [positions.start, positions.end].map(|position| segment.entry_count.min(position - segment.first_position));
        if segment.offset == state.active_segment().offset {
            return Ok(Some(state.active_index.list_entries(start as usize..end as usize)));
        }
        drop(state);
        let table = self.get_table(&segment);
        let result = table::read_entries(&*self.file_system, table, &segment, start..end);
        let is_pruned = || positions.start < self.state.read().positions().start;
        match result {
            Ok(entries) => Ok(Some(entries)),
            Err(_) if is_pruned() => Ok(None),
            Err(table_error) => {
                self.report_damaged_index(table.file);
                // An unreadable table may be intact, and then it replaces the damaged segment.
                let is_unreadable = matches!(table_error, StoreError::Unreadable { .. });
                let entries =
                    self.scan_entries(&segment).map_err(|error| if is_unreadable { table_error } else { error });
                if is_pruned() { Ok(None) } else { Ok(Some(entries?[start as usize..end as usize].to_vec())) }
            }
        }
    }

    /// Reads the entries of `segment` from its blocks.
    pub fn scan_entries(&self, segment: &Segment) -> Result<Vec<StoredEntry>, StoreError> {
        let mut reader = self.open_blocks(segment.file(), 0..segment.size);
        let mut entries = Vec::new();
        reader.read_block()?;
        while let Some(block) = reader.read_block()? {
            for record in decode_records(block.version(), &block.metadata).ok_or_else(|| block.to_error())? {
                match record {
                    LogRecord::Entry(entry, _) => entries.push(entry),
                    LogRecord::Delivery(delivery, ..) => entries.push(StoredEntry::Delivery(delivery)),
                    _ => {}
                }
            }
        }
        if entries.len() as u64 != segment.entry_count {
            return Err(StoreError::from_damage(segment.file(), 0));
        }
        Ok(entries)
    }

    /// Returns one result for each request: `None` if the message is damaged, unreadable or deleted. A result may
    /// have a payload that was not requested.
    pub fn load_messages(&self, requests: &[(MessageRef, Location)], with_payload: bool) -> Vec<Option<Loaded>> {
        let state = self.state.read();
        let mut results: Vec<_> = requests
            .iter()
            .map(|(_, location)| state.cache.get(location.offset).cloned().map(Loaded::Message))
            .collect();
        drop(state);
        let misses: Vec<_> = (0..requests.len()).filter(|index| results[*index].is_none()).collect();
        let locations: Vec<_> = misses.iter().map(|index| requests[*index].1).collect();
        for (index, stored) in misses.into_iter().zip(self.read_stored_messages(&locations, with_payload)) {
            let check_message = |stored| check_stored_message(requests[index], stored, with_payload);
            let read_patched = || self.read_patched_message(requests[index].1, with_payload).ok()?;
            results[index] = stored.and_then(check_message).or_else(|| check_message(read_patched()?));
        }
        results
    }

    /// Returns the unchecked bytes of a message with their patches, or `None` if they are deleted.
    fn read_patched_message(
        &self,
        location: Location,
        with_payload: bool,
    ) -> Result<Option<StoredMessage>, StoreError> {
        let Some(segment) = self.state.read().find_segment(location.offset) else { return Ok(None) };
        let read_range = |range| read_patched_range(&*self.file_system, segment.file(), range);
        let [checksums, bytes] = location.get_ranges(segment.offset, with_payload).map(read_range);
        Ok(Some([checksums?, bytes?]))
    }

    /// Returns whether a delivery is corrupt and no member serves it.
    pub fn is_lost(&self, reference: MessageRef, location: Location, with_payload: bool) -> bool {
        let is_unrepairable = self.damage.lock().unrepairable.contains(&reference);
        is_unrepairable && self.is_corrupt(reference, location, with_payload)
    }

    /// Returns whether the bytes of a message are wrong or cut off. A failed read does not show that, because the disk
    /// may recover.
    fn is_corrupt(&self, reference: MessageRef, location: Location, with_payload: bool) -> bool {
        let Some(segment) = self.state.read().find_segment(location.offset) else { return false };
        match self.file_system.read_ranges(segment.file(), &location.get_ranges(segment.offset, with_payload)) {
            Ok(parts) => [parts.try_into().ok(), self.read_patched_message(location, with_payload).ok().flatten()]
                .into_iter()
                .all(|stored| {
                    stored.is_some_and(|stored| {
                        check_stored_message((reference, location), stored, with_payload).is_none()
                    })
                }),
            Err(error) => error.kind() == std::io::ErrorKind::UnexpectedEof,
        }
    }

    /// Like [`Self::load_messages`], with one result for each delivery in `entries`.
    pub fn load_entry_messages(&self, entries: &[StoredEntry], with_payload: bool) -> Vec<Option<Loaded>> {
        let deliveries = entries.iter().filter_map(StoredEntry::as_delivery);
        let requests: Vec<_> = deliveries.map(|delivery| (delivery.reference, delivery.location)).collect();
        self.load_messages(&requests, with_payload)
    }

    pub fn read_stored_message(&self, location: Location, with_payload: bool) -> Option<StoredMessage> {
        self.read_stored_messages(&[location], with_payload).pop()?
    }

    /// Returns the unchecked bytes at each location, or `None` if they are deleted or two reads have failed.
    pub fn read_stored_messages(&self, locations: &[Location], with_payload: bool) -> Vec<Option<StoredMessage>> {
        let state = self.state.read();
        let read_tail = |location| state.tail.get_message(state.get_tail_data_offset(), location, with_payload);
        let mut results: Vec<_> = locations.iter().copied().map(read_tail).collect();
        let mut reads: Vec<_> = (locations.iter().enumerate())
            .filter_map(|(index, location)| {
                let segment = state.find_segment(location.offset)?;
                Some((segment.file(), location.get_ranges(segment.offset, with_payload), index))
            })
            .collect();
        drop(state);
        reads.sort_unstable_by_key(|(.., index)| locations[*index].offset);
        for group in reads.chunk_by(|first, second| first.0 == second.0) {
            let ranges: Vec<_> = group.iter().flat_map(|(_, ranges, _)| ranges.clone()).collect();
            let mut parts = self.file_system.read_ranges(group[0].0, &ranges).unwrap_or_default().into_iter();
            for (file, ranges, index) in group {
                // One unreadable sector must not make the other messages count as damaged.
                let read_alone = || self.file_system.read_ranges(*file, ranges).ok()?.try_into().ok();
                results[*index] = parts.next().zip(parts.next()).map(StoredMessage::from).or_else(read_alone);
            }
        }
        results
    }

    /// Returns false if the delivery at `position` is pruned, which explains a failed read.
    pub fn report_damaged_message(&self, reference: MessageRef, position: u64) -> bool {
        let state = self.state.read();
        let is_retained = position >= state.positions().start;
        let mut damage = self.damage.lock();
        if is_retained && is_file_access_allowed() {
            damage.insert_message(reference, position);
            damage.requested.insert(reference);
        }
        is_retained
    }

    pub fn report_damaged_index(&self, file: FileId) {
        if is_file_access_allowed() && self.damage.lock().index_files.insert(file) {
            tracing::warn!(%file, "an index file is damaged or missing and will be rebuilt");
        }
    }

    pub fn get_table(&self, segment: &Segment) -> PageFile {
        PageFile { file: FileId::Table(segment.offset), salt: self.salt }
    }

    pub fn get_postings_file(&self, segment: &Segment) -> PageFile {
        PageFile { file: FileId::Postings(segment.offset), salt: self.salt }
    }

    pub fn open_blocks(&self, source: impl Into<BlockFile>, range: Range<u64>) -> BlockReader<'_> {
        BlockReader::new(&*self.file_system, source.into(), range, Some(self.salt))
    }
}

/// `message` must be `reference` or its carrier.
pub fn extract_message(message: Message, reference: MessageRef) -> Message {
    if message.header().id() == reference.id { message } else { message.to_original() }
}

fn decode_message(bytes: Bytes, with_payload: bool) -> Option<Loaded> {
    if with_payload {
        Message::decode(bytes).map(Loaded::Message).ok()
    } else {
        Header::decode(bytes).map(Loaded::Header).ok()
    }
}
