//! Start-up: loads the last checkpoint and replays the blocks after it. Closed segments are not read.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use nuhaven_proto::message::{Evidence, Header};
use nuhaven_proto::storage::{Origin, Recovered, derive_substitute_key, to_displaced_reference};
use nuhaven_proto::types::MessageRef;

use crate::blob::{is_blob, to_blob_key};
use crate::block::{Block, BlockFile, BlockReader, MAGIC};
use crate::checkpoint::{read_checkpoint, write_checkpoint};
use crate::file_system::sectors::Patch;
use crate::index::{page::PAGE_SIZE, run::Run};
use crate::record::{Location, ORIGIN_BITS, PermanentRecord, decode_records, get_origin_bit, to_mirror_reference};
use crate::shared::{MAX_READ_MESSAGE_COUNT, Shared};
use crate::state::{Checkpoint, Epoch, Segment, State};
use crate::tail::Increment;
use crate::version_map::StoredVersion;
use crate::{Config, FileId, FileSystem, StoreError};

/// Above this number of open messages, start-up returns no header of one. Most of them may never be delivered.
const MAX_RECOVERED_HEADER_COUNT: u64 = 65_536;

type FileSizes = BTreeMap<FileId, u64>;

/// The result of reading a log without changing it.
pub struct Replay {
    pub state: State,
    /// The file and offset of the last sync. A torn write can complete just one copy of its metadata.
    last_sync: Option<(FileId, u64)>,
    patches: Vec<Patch>,
    pub missing_key_files: Vec<FileId>,
}

impl Replay {
    /// Returns a test of whether a patch repairs damage, instead of completing a torn write.
    pub fn create_damage_filter(&self) -> impl Fn(&Patch) -> bool + use<> {
        let last_sync = self.last_sync;
        move |patch| last_sync.is_none_or(|(file, offset)| patch.file != file || patch.offset < offset)
    }

    /// Applies a block of the active segment or of the journal.
    fn apply_block(&mut self, reader: &mut BlockReader<'_>, block: &Block, records: &[u8]) -> Result<(), StoreError> {
        if !decode_records(block.version(), records).is_some_and(|records| self.state.apply_records(records)) {
            return Err(block.to_error());
        }
        self.last_sync = Some((block.file, block.range().start));
        self.patches.extend(reader.find_patches(block)?);
        Ok(())
    }
}

/// Returns `None` if no segment was ever completely created.
pub fn replay_log(file_system: &dyn FileSystem, files: &FileSizes) -> Result<Option<Replay>, StoreError> {
    let mut torn_file = None;
    // Format 1 creates a segment under its final name, so its last one can be torn.
    for (&file, &size) in files.range(..FileId::Archive).rev().take(2) {
        let Some(mut replay) = replay_segment(file_system, file, size, get_size(files, FileId::Journal))? else {
            torn_file = torn_file.or(Some(file));
            continue;
        };
        let next_file = FileId::Segment(replay.state.active_segment().end_offset());
        let is_upgraded = replay.state.format_version > 1 || files.contains_key(&FileId::Journal);
        if let Some(damaged_file) = torn_file.filter(|torn_file| *torn_file != next_file || is_upgraded) {
            return Err(StoreError::from_damage(damaged_file, 0));
        }
        let key_files = replay.state.log.key_files.iter().map(|key_file| key_file.file());
        replay.missing_key_files = key_files.filter(|file| !files.contains_key(file)).collect();
        match_files(&mut replay.state, files)?;
        return Ok(Some(replay));
    }
    if files
        .keys()
        .any(|file| !matches!(file, FileId::Segment(0) | FileId::Temporary(_) | FileId::Reserve | FileId::End(_)))
    {
        return Err(StoreError::from_damage(torn_file.unwrap_or(FileId::Segment(0)), 0));
    }
    Ok(None)
}

/// Replays or creates the log, removes what a crash left unfinished and syncs the rest. Also returns the archive,
/// and the number of repairs.
pub fn recover_log(
    file_system: &dyn FileSystem,
    config: &Config,
) -> Result<(State, Vec<PermanentRecord>, u64), StoreError> {
    let files = file_system.list_files()?;
    let last_segment = files.keys().rfind(|file| matches!(file, FileId::Segment(_)));
    let newest_files: Vec<_> =
        last_segment.into_iter().chain(files.keys().find(|file| **file == FileId::Journal)).collect();
    newest_files.iter().try_for_each(|file| file_system.evict_cached_pages(**file))?;
    let Some(replay) = replay_log(file_system, &files)? else {
        files.keys().try_for_each(|file| file_system.remove_file(*file))?;
        return Ok((create_log(file_system, config)?, Vec::new(), 0));
    };
    let is_damage = replay.create_damage_filter();
    let (Replay { mut state, mut patches, .. }, mut has_format_1) = (replay, false);
    let (mut archive, archive_range) = (Vec::new(), state.log.archive_start..state.log.archive_size);
    let mut reader = BlockReader::new(file_system, FileId::Archive.into(), archive_range, Some(state.salt));
    while let Some(block) = reader.read_block()? {
        has_format_1 |= block.version() == 1;
        archive.extend(block.decode_metadata::<Vec<PermanentRecord>>()?);
        patches.extend(reader.find_patches(&block)?);
    }
    newest_files.iter().try_for_each(|file| file_system.sync_file(**file))?;
    patches.iter().try_for_each(|patch| patch.write_and_sync(file_system))?;

    let expected_sizes: FileSizes = state.iter_files().collect();
    for (&file, &size) in &files {
        match (file, expected_sizes.get(&file)) {
            (_, Some(&expected)) if size == expected => {}
            (FileId::Segment(_) | FileId::Archive | FileId::Snapshot(_), Some(&expected)) => {
                tracing::info!(%file, size, expected, "truncating an unfinished write");
                file_system.truncate_file(file, expected)?;
                file_system.sync_file(file)?;
            }
            (FileId::State(_), _) => {}
            (FileId::Patches(_), _) if expected_sizes.keys().any(|patched| patched.get_patch_file() == file) => {}
            // A date is a valid snapshot number. The next snapshot is always removed, because a crash can tear its frame.
            (FileId::Snapshot(number), None)
                if number > u64::from(state.log.snapshot.number) + 1
                    && file_system
                        .read_range(file, 0..MAGIC.len() as u64)
                        .is_ok_and(|prefix| prefix[..] != MAGIC[..] && prefix[..] != [0; MAGIC.len()]) =>
            {
                tracing::warn!(%file, "ignoring a file that has the name of a snapshot but not its format");
            }
            _ => file_system.remove_file(file)?,
        }
    }
    file_system.sync_directory()?;
    // The archive is never pruned, and format 1 can have both copies of a block in one sector.
    if has_format_1 {
        state.unarchived.splice(..0, archive.drain(..));
        state.log.archive_start = state.log.archive_size;
    }
    Ok((state, archive, patches.iter().filter(|patch| is_damage(patch)).count() as u64))
}

/// Reads and checks open messages. A damaged one stays in the log, because its read error may be transient.
fn recover_messages(
    shared: &Shared,
    mut open_messages: Vec<(MessageRef, Location)>,
    recovered: &mut Recovered,
) -> Result<(), StoreError> {
    open_messages.sort_unstable_by_key(|(_, location)| location.offset);
    let mut damaged = Vec::new();
    for requests in open_messages.chunks(MAX_READ_MESSAGE_COUNT) {
        for (request @ (reference, _), loaded) in
            requests.iter().zip(shared.load_messages_unless_outage(requests, true)?)
        {
            if let Some(loaded) = loaded {
                let is_displaced = loaded.header().slot() != reference.slot;
                let headers = if is_displaced { &mut recovered.displaced_messages } else { &mut recovered.messages };
                headers.push(loaded.header().to_detached());
            } else {
                tracing::warn!(id = %reference.id, "an undelivered message is damaged or unreadable");
                recovered.unread_messages.push(*reference);
                damaged.push(*request);
            }
        }
    }
    recovered.unread_messages.sort_unstable();
    for headers in [&mut recovered.messages, &mut recovered.displaced_messages] {
        headers.sort_by_cached_key(Header::reference);
        headers.dedup_by_key(|header| header.id());
    }
    recover_damaged_keys(shared, damaged, recovered)
}

fn recover_damaged_keys(
    shared: &Shared,
    mut damaged: Vec<(MessageRef, Location)>,
    recovered: &mut Recovered,
) -> Result<(), StoreError> {
    damaged.retain(|&(reference, _)| reference != to_displaced_reference(reference));
    let header_keys =
        BTreeMap::from_iter(shared.load_headers(&damaged)?.iter().map(|header| (header.id(), header.key_hash())));
    for (reference @ MessageRef { id, .. }, _) in damaged {
        let original = to_mirror_reference(reference);
        let is_mirror = header_keys.contains_key(&original.id)
            || recovered.messages.binary_search_by_key(&original, Header::reference).is_ok()
            || recovered.votes.binary_search_by_key(&original, |&(voted, _)| voted).is_ok()
            || recovered.origins.contains_key(&original)
            || recovered.unsaved_updates.contains_key(&original);
        if !is_mirror {
            recovered.damaged_keys.insert(id, header_keys.get(&id).copied().unwrap_or(derive_substitute_key(id)));
        }
    }
    Ok(())
}

pub fn build_recovered(shared: &Shared, archive: Vec<PermanentRecord>) -> Result<Recovered, StoreError> {
    let (mut recovered, mut open_messages, state) = (Recovered::default(), Vec::new(), shared.state.read());
    let totals = state.log.open_versions.totals();
    recovered.votes.reserve_exact(totals.version_count as usize);
    for StoredVersion(reference, location, bits) in state.log.open_versions.versions() {
        if is_blob(reference.slot.seq) {
            recovered.blob_keys.extend(to_blob_key(reference));
            continue;
        }
        let votes = bits.without(ORIGIN_BITS);
        recovered.votes.extend((!votes.is_empty()).then_some((reference, votes)));
        let may_be_legacy_outbox = votes.is_empty() && state.log.legacy_outbox.last_incarnation.is_some();
        if may_be_legacy_outbox || totals.message_count <= MAX_RECOVERED_HEADER_COUNT {
            open_messages.extend(location.map(|location| (reference, location)));
        } else {
            recovered.unread_messages.extend(location.map(|_| reference));
        }
        let mut origins = [Origin::Retired, Origin::Client, Origin::Peer].into_iter();
        recovered
            .origins
            .extend(origins.find(|origin| bits.contains(get_origin_bit(*origin))).map(|origin| (reference, origin)));
    }
    recovered.votes.sort_unstable_by_key(|(reference, _)| *reference);
    recovered.blob_keys.sort_unstable();
    recovered.entries = state.log.values.current().clone();
    recovered.recorded = state.log.recorded.clone();
    recovered.frontier = state.log.frontier.clone();
    recovered.unsaved_updates = state.log.legacy_outbox.unsaved.clone();
    recovered.outdated_updates = state.log.legacy_outbox.outdated_updates;
    recovered.last_incarnation = state.log.legacy_outbox.last_incarnation;
    for record in archive.into_iter().chain(state.unarchived.iter().cloned()) {
        match record {
            PermanentRecord::Roster(bytes) => recovered.rosters.push(bytes),
            PermanentRecord::Evidence(first, second) => {
                let headers = Header::decode(first).ok().zip(Header::decode(second).ok());
                recovered.evidence.extend(headers.map(|(first, second)| Evidence { first, second }));
            }
        }
    }
    drop(state);
    recover_messages(shared, open_messages, &mut recovered)?;
    Ok(recovered)
}

fn get_size(files: &FileSizes, file: FileId) -> u64 {
    files.get(&file).copied().unwrap_or(0)
}

fn create_log(file_system: &dyn FileSystem, config: &Config) -> Result<State, StoreError> {
    let salt = config.derive_value("nuhaven 1 log salt");
    let epoch = Epoch { first_position: 0, tag: config.derive_value("nuhaven 1 first cursor tag") };
    let log = Checkpoint { epochs: vec![epoch], ..Checkpoint::default() };
    let size = write_checkpoint(file_system, FileId::Segment(0), salt, &log)?;
    Ok(State::new(salt, log, size))
}

/// Replays a segment and the journal. Returns `None` if the segment's checkpoint is torn.
fn replay_segment(
    file_system: &dyn FileSystem,
    file: FileId,
    size: u64,
    journal_size: u64,
) -> Result<Option<Replay>, StoreError> {
    let mut reader = BlockReader::new(file_system, file.into(), 0..size, None);
    let Some(block) = reader.read_block_unless_torn()? else {
        return Ok(None);
    };
    let mut state = State::new(block.salt(), read_checkpoint(file_system, &block)?, block.range().end);
    let (segment, salt) = (state.active_segment(), Some(state.salt));
    if segment.file() != file {
        return Err(block.to_error());
    }
    state.format_version = block.version();
    let mut replay =
        Replay { state, last_sync: None, patches: reader.find_patches(&block)?, missing_key_files: Vec::new() };
    drop(block);

    let open_journal = |segment_size| {
        BlockReader::new(file_system, BlockFile::for_journal(segment.offset + segment_size), 0..journal_size, salt)
    };
    // A block that the journal continues was synced, even if it looks torn.
    let is_continued = |block: &Block| !matches!(open_journal(block.range().end).read_block_unless_torn(), Ok(None));
    while let Some(block) = match reader.read_block_unless_torn() {
        result @ (Ok(None) | Err(StoreError::Unreadable { .. })) => {
            reader.read_block().ok().flatten().filter(is_continued).map_or(result, |block| Ok(Some(block)))?
        }
        result => result?,
    } {
        replay.state.active_segment_mut().size = block.range().end;
        replay.apply_block(&mut reader, &block, &block.metadata)?;
    }
    let mut reader = open_journal(replay.state.active_segment().size);
    while let Some(block) = reader.read_block_unless_torn()? {
        let increment: Increment = block.decode_metadata()?;
        replay.apply_block(&mut reader, &block, &increment.records)?;
        replay.state.tail.push(increment, block.range().end);
    }
    if replay.state.format_version == 1 {
        replay.state.adopt_wall_clock();
    }
    // The keys of formats 1 and 2 last only as long as their messages.
    if replay.state.format_version < 3 {
        replay.state.log.key_horizon_micros = replay.state.log.clock_micros.saturating_add(1);
    }
    Ok(Some(replay))
}

/// Removes the segments that retention deleted from `state`, checks that the others are complete, and adopts the indexes.
fn match_files(state: &mut State, files: &FileSizes) -> Result<(), StoreError> {
    let is_present = |segment: &Segment| files.contains_key(&segment.file()) || state.is_needed(segment);
    state.log.segments = state.log.segments.iter().copied().filter(is_present).collect();
    for missing in state.log.key_files.extract_if(.., |key_file| !files.contains_key(&key_file.file())) {
        tracing::error!(file = %missing.file(), "a key file is missing; the key horizon moves past its keys");
        state.log.key_horizon_micros = state.log.key_horizon_micros.max(missing.last_micros + 1);
    }
    for (file, expected) in state.iter_files().filter(|(file, _)| !file.is_index()) {
        if get_size(files, file) < expected {
            return Err(StoreError::from_damage(file, get_size(files, file)));
        }
    }
    (state.journal_size, state.reserve_size) = (get_size(files, FileId::Journal), get_size(files, FileId::Reserve));
    state.postings_sizes = (state.indexed_segments())
        .map(|segment| (segment.offset, get_size(files, FileId::Postings(segment.offset))))
        .filter(|(_, size)| *size > 0 && size.is_multiple_of(PAGE_SIZE))
        .collect();

    let boundaries: BTreeSet<u64> = state.indexed_segments().map(|segment| segment.positions().end).collect();
    let oldest_position = state.positions().start;
    let mut runs: Vec<Run> = Vec::new();
    for (&file, &size) in files {
        if let FileId::Run(start, end) = file
            && start < end
            && (start <= oldest_position || boundaries.contains(&start))
            && boundaries.contains(&end)
        {
            runs.extend(Some(Run { positions: start..end, size }).filter(Run::has_valid_size));
        }
    }
    // A crash can leave both the inputs and the output of a merge. The output sorts first and is kept.
    runs.sort_by_key(|run| (run.positions.start.max(oldest_position), Reverse(run.positions.end)));
    runs.dedup_by(|run, previous| run.positions.start < previous.positions.end);
    state.runs = runs.into();
    Ok(())
}
