//! Decodes the records and checkpoints of log formats 1 to 5. Each format only appends to the previous one.
//!
//! What those formats remember about pruned copies is decoded in order to skip it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use nuhaven_proto::frontier::Frontier;
use nuhaven_proto::recorded::{RecordedUpdates, UpdateFields};
use nuhaven_proto::storage::{OutdatedUpdates, SavedKey, UnsavedUpdate, to_displaced_reference};
use nuhaven_proto::types::{KeyHash, MemberId, MessageId, MessageRef, Seq, Slot, Votes};
use serde::{Deserialize, Serialize};

use crate::StoreError;
use crate::blob::is_blob;
use crate::block::Block;
use crate::checkpoint::{Snapshot, StoredCheckpoint};
use crate::entry::{LegacyDelivery, StoredEntry};
use crate::floors::Floors;
use crate::index::terms::HeaderTerms;
use crate::key_file::{KeyFile, LEGACY_ENTRIES_PER_BLOCK};
use crate::key_horizon::WallClock;
use crate::record::{Location, LogRecord, ORIGIN_BITS, PermanentRecord, decode_sequence, packed_reference};
use crate::state::{Checkpoint, Epoch, Segment};
use crate::version_map::StoredVersion;

type Digest = [u8; 32];
type PrunedCopies = (
    BTreeMap<Slot, (MessageId, MessageId, Option<u64>)>,
    BTreeMap<Slot, Range<u32>>,
    BTreeMap<Slot, (MessageId, KeyHash, Digest)>,
);
type PrunedUpdate = (MessageId, KeyHash, KeyHash, u64);

/// The sender's state in formats 1 to 5. It stays in the checkpoints until the engine has imported it.
#[derive(Default, Serialize, Deserialize)]
pub struct Outbox {
    pub last_incarnation: Option<Seq>,
    pub unsaved: BTreeMap<MessageRef, UnsavedUpdate>,
    pub outdated_updates: Option<OutdatedUpdates>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OutboxRecord {
    Imported,
    Incarnation(Seq),
    Unsaved(MessageRef, Option<UnsavedUpdate>),
    Outdated(OutdatedUpdates),
}

/// Lets a test create the sender's state of formats 1 to 5.
#[cfg(feature = "simulation")]
#[derive(Clone, Copy)]
pub enum LegacyRecord {
    Incarnation(Seq),
    Origin(MessageRef, nuhaven_proto::storage::Origin),
    Outdated(OutdatedUpdates),
}

#[cfg(feature = "simulation")]
impl From<LegacyRecord> for LogRecord {
    fn from(record: LegacyRecord) -> Self {
        match record {
            LegacyRecord::Incarnation(seq) => Self::LegacyOutbox(OutboxRecord::Incarnation(seq)),
            LegacyRecord::Outdated(updates) => Self::LegacyOutbox(OutboxRecord::Outdated(updates)),
            LegacyRecord::Origin(reference, origin) => Self::Votes(reference, crate::record::get_origin_bit(origin)),
        }
    }
}

impl OutboxRecord {
    pub fn apply_to(self, log: &mut Checkpoint) {
        let outbox = &mut log.legacy_outbox;
        match self {
            Self::Imported => {
                *outbox = Outbox::default();
                for StoredVersion(reference, location, votes) in Vec::from_iter(log.open_versions.versions()) {
                    if reference == to_displaced_reference(reference) && !is_blob(reference.slot.seq) {
                        log.open_versions.discard_message(reference, votes);
                    } else if votes != votes.without(ORIGIN_BITS) {
                        log.open_versions.discard_message(reference, ORIGIN_BITS);
                        if location.is_some() {
                            log.open_versions
                                .update_version(&log.frontier, StoredVersion(reference, location, Votes::NONE));
                        }
                    }
                }
            }
            Self::Incarnation(seq) => outbox.last_incarnation = Some(seq),
            Self::Unsaved(reference, Some(update)) => _ = outbox.unsaved.insert(reference, update),
            Self::Unsaved(reference, None) => _ = outbox.unsaved.remove(&reference),
            Self::Outdated(updates) => outbox.outdated_updates = Some(updates),
        }
    }
}

#[derive(Deserialize)]
struct LegacySegment {
    offset: u64,
    size: u64,
    first_position: u64,
    entry_count: u64,
    min_needed_offset: u64,
    last_delivery_micros: Option<u64>,
    is_pruned: bool,
}

impl From<LegacySegment> for Segment {
    fn from(segment: LegacySegment) -> Self {
        let LegacySegment {
            offset,
            size,
            first_position,
            entry_count,
            min_needed_offset,
            last_delivery_micros,
            is_pruned,
        } = segment;
        Self {
            offset,
            size,
            first_position,
            entry_count,
            min_needed_offset,
            last_delivery_micros,
            is_pruned,
            has_carriers: false,
        }
    }
}

#[derive(Deserialize)]
struct LegacyKeyFile {
    offsets: Range<u64>,
    entry_count: u64,
    first_micros: u64,
    last_micros: u64,
    size: u64,
}

impl From<LegacyKeyFile> for KeyFile {
    fn from(LegacyKeyFile { offsets, entry_count, first_micros, last_micros, size }: LegacyKeyFile) -> Self {
        let entries_per_block = LEGACY_ENTRIES_PER_BLOCK;
        Self { offsets, entry_count, first_micros, last_micros, size, entries_per_block, downtime_micros: 0 }
    }
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "the fields about pruned copies are only skipped")]
enum Record {
    Message(#[serde(with = "packed_reference")] MessageRef, Location),
    Discard(#[serde(with = "packed_reference")] MessageRef),
    Votes(#[serde(with = "packed_reference")] MessageRef, Votes),
    Entry(StoredEntry, Option<Slot>),
    Permanent(PermanentRecord),
    Incarnation(Seq),
    Epoch(u64),
    Prune(Vec<Slot>),
    Version(StoredVersion),
    Delivery(LegacyDelivery, Option<Slot>, HeaderTerms),
    CompactVotes(Bytes),
    Clock(u64),
    Delete(u64),
    PrunedTips(Vec<(MemberId, Digest)>),
    Unsaved(#[serde(with = "packed_reference")] MessageRef, Option<UnsavedUpdate>),
    SavedKey(SavedKey),
    KeyFiles(Vec<LegacyKeyFile>, Option<LegacyKeyFile>),
    PrunedCopies(PrunedCopies),
    Outdated(OutdatedUpdates),
    PrunedUpdates(Vec<(Slot, Option<PrunedUpdate>)>),
    SavedTip(MessageRef, Slot),
}

impl Record {
    fn into_current(self) -> Option<LogRecord> {
        Some(match self {
            Self::Message(reference, location) => LogRecord::Message(reference, location),
            Self::Discard(reference) => LogRecord::Discard(reference),
            Self::Votes(reference, votes) => LogRecord::Votes(reference, votes),
            Self::Entry(entry, prev) => LogRecord::Entry(entry, prev),
            Self::Permanent(record) => LogRecord::Permanent(record),
            Self::Incarnation(seq) => LogRecord::LegacyOutbox(OutboxRecord::Incarnation(seq)),
            Self::Epoch(tag) => LogRecord::Epoch(tag),
            Self::Prune(last_slots) => LogRecord::Prune(last_slots.clone(), last_slots, 0),
            Self::Version(version) => LogRecord::Version(version),
            Self::Delivery(delivery, prev, terms) => {
                LogRecord::Delivery(delivery.into(), prev, UpdateFields::LEGACY, terms)
            }
            Self::CompactVotes(bytes) => LogRecord::CompactVotes(bytes),
            Self::Clock(micros) => LogRecord::Clock(micros, WallClock::default()),
            Self::Delete(offset) => LogRecord::Delete(offset),
            Self::Unsaved(reference, update) => LogRecord::LegacyOutbox(OutboxRecord::Unsaved(reference, update)),
            Self::SavedKey(key) => LogRecord::SavedKey(key),
            Self::KeyFiles(removed, added) => LogRecord::KeyFiles(convert_all(removed), added.map(KeyFile::from)),
            Self::Outdated(updates) => LogRecord::LegacyOutbox(OutboxRecord::Outdated(updates)),
            Self::PrunedTips(_) | Self::PrunedCopies(_) | Self::PrunedUpdates(_) | Self::SavedTip(..) => return None,
        })
    }
}

/// Format 1 precedes the records with their number.
pub fn decode_records(format_version: u8, bytes: &[u8]) -> Option<Vec<LogRecord>> {
    let records: Vec<Record> =
        if format_version == 1 { postcard::from_bytes(bytes).ok()? } else { decode_sequence(bytes)? };
    Some(records.into_iter().filter_map(Record::into_current).collect())
}

#[derive(Deserialize)]
struct Format1 {
    frontier: Frontier,
    versions: Vec<StoredVersion>,
    segments: Vec<LegacySegment>,
    pruned_floors: Floors,
    gap_floors: Floors,
    epochs: Vec<Epoch>,
    last_incarnation: Option<Seq>,
    archive_size: u64,
}

#[derive(Default, Deserialize)]
struct Format2 {
    clock_micros: u64,
    snapshot: Snapshot,
    pinned_segments: BTreeMap<u64, u64>,
    _pruned_tips: BTreeMap<MemberId, Digest>,
    discards: BTreeSet<MessageRef>,
}

#[derive(Default, Deserialize)]
struct Format3 {
    unsaved: BTreeMap<MessageRef, UnsavedUpdate>,
    key_files: Vec<LegacyKeyFile>,
    _pruned_copies: PrunedCopies,
    archive_start: u64,
}

/// The rest of a checkpoint of formats 4 and 5 is about copies, and is not read.
#[derive(Default, Deserialize)]
struct Format4 {
    outdated_updates: Option<OutdatedUpdates>,
}

pub fn decode_checkpoint(block: &Block) -> Result<StoredCheckpoint<Checkpoint>, StoreError> {
    let mut parts = postcard::Deserializer::from_bytes(&block.metadata);
    let first = Format1::deserialize(&mut parts).map_err(|_| block.to_error())?;
    let second: Format2 = decode_part(block, &mut parts, 2)?;
    let third: Format3 = decode_part(block, &mut parts, 3)?;
    let fourth: Format4 = decode_part(block, &mut parts, 4)?;
    let format_1_end =
        first.segments.last().map_or(0, |segment| segment.first_position.saturating_add(segment.entry_count));
    let log = Checkpoint {
        format_1_end,
        pruned_visible_end: first
            .segments
            .iter()
            .find(|segment| !segment.is_pruned)
            .map_or(format_1_end, |segment| segment.first_position),
        visible_floors: list_floors(&first.frontier),
        recorded: RecordedUpdates::from_frontier(&first.frontier),
        frontier: first.frontier,
        segments: convert_all(first.segments),
        pruned_visible_floors: first.pruned_floors.clone(),
        pruned_floors: first.pruned_floors,
        gap_floors: first.gap_floors,
        epochs: first.epochs,
        archive_size: first.archive_size,
        clock_micros: second.clock_micros,
        snapshot: second.snapshot,
        pinned_segments: second.pinned_segments,
        key_files: convert_all(third.key_files),
        archive_start: third.archive_start,
        legacy_outbox: Outbox {
            last_incarnation: first.last_incarnation,
            unsaved: third.unsaved,
            outdated_updates: fourth.outdated_updates,
        },
        ..Checkpoint::default()
    };
    Ok(StoredCheckpoint { log, versions: first.versions, discards: second.discards, value_changes: Vec::new() })
}

/// A checkpoint starts with its frontier, in which every slot is visible.
pub fn decode_visible_floors(block: &Block) -> Result<Floors, StoreError> {
    Ok(list_floors(&block.decode_metadata()?))
}

fn list_floors(frontier: &Frontier) -> Floors {
    frontier.chains().map(|chain| chain.last).collect()
}

fn convert_all<Legacy, Current: From<Legacy>>(values: Vec<Legacy>) -> Vec<Current> {
    values.into_iter().map(Current::from).collect()
}

/// Decodes what `format_version` has added to a checkpoint, or returns the default if `block` is older.
fn decode_part<'a, Part: Default + Deserialize<'a>>(
    block: &Block,
    parts: &mut postcard::Deserializer<'a, postcard::de_flavors::Slice<'a>>,
    format_version: u8,
) -> Result<Part, StoreError> {
    if block.version() < format_version {
        return Ok(Part::default());
    }
    Part::deserialize(parts).map_err(|_| block.to_error())
}
