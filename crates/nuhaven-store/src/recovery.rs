//! Start-up: loads the last checkpoint and replays the blocks after it. Closed segments are not read.

use std::collections::{BTreeMap, BTreeSet};
use std::{cmp::Reverse, ops::Range};

use nuhaven_proto::message::{Evidence, Header};
use nuhaven_proto::storage::{MAX_RESIDENT_READY_VOTES, Recovered};
use nuhaven_proto::types::{MessageRef, Votes};

use crate::block::{BlockReader, Patch, split_range};
use crate::checkpoint::{read_checkpoint, write_resident};
use crate::index::{run::Run, table};
use crate::record::{Location, LogRecord, PermanentRecord};
use crate::shared::{MAX_READ_MESSAGE_COUNT, Shared};
use crate::state::{Checkpoint, Epoch, Segment, State};
use crate::{Config, FileId, FileSystem, StoreError};

/// Above this number of ready votes, start-up reads none of their messages. Most of them may be abandoned.
const MAX_READY_HEADER_COUNT: usize = 16_384;

/// The result of reading a log without changing it.
pub struct Replay {
    pub state: State,
    /// File range of the active segment's last complete block.
    last_block: Range<u64>,
    patches: Vec<Patch>,
}

/// Returns `None` if no segment was ever completely created.
pub fn replay_log(file_system: &dyn FileSystem, files: &BTreeMap<FileId, u64>) -> Result<Option<Replay>, StoreError> {
    let segments = files.range(FileId::Segment(0)..=FileId::Segment(u64::MAX)).rev();
    let mut torn_file = None;
    // Only the creation of the last segment can have been interrupted.
    for (&file, &size) in segments.take(2) {
        let Some(mut replay) = replay_segment(file_system, file, size)? else {
            torn_file = torn_file.or(Some(file));
            continue;
        };
        let active = replay.state.active_segment();
        if active.file() != file || torn_file.is_some_and(|torn_file| torn_file != FileId::Segment(active.end_offset()))
        {
            return Err(StoreError::from_damage(file, active.size));
        }
        match_files(&mut replay.state, files)?;
        return Ok(Some(replay));
    }
    if files.keys().any(|file| *file != FileId::Segment(0)) {
        return Err(StoreError::from_damage(torn_file.unwrap_or(FileId::Segment(0)), 0));
    }
    Ok(None)
}

/// Replays or creates the log, removes what a crash left unfinished and syncs the rest. Also returns the archive.
pub fn recover_log(file_system: &dyn FileSystem, config: &Config) -> Result<(State, Vec<PermanentRecord>), StoreError> {
    let files = file_system.list_files()?;
    let Some(Replay { state, last_block, mut patches }) = replay_log(file_system, &files)? else {
        return Ok((create_log(file_system, config)?, Vec::new()));
    };
    let mut archive = Vec::new();
    let mut reader = BlockReader::new(file_system, FileId::Archive, 0..state.log.archive_size, Some(state.salt));
    while let Some(block) = reader.read_block()? {
        archive.extend(block.decode_metadata::<Vec<PermanentRecord>>()?);
        patches.extend(reader.find_patches(&block)?);
    }

    // After a failed fsync, Linux keeps the unwritten pages in its cache and marks them clean. Only another write
    // brings them to the disk.
    let active = state.active_segment();
    for part in split_range(last_block) {
        file_system.write_chunks(active.file(), part.start, &[file_system.read_range(active.file(), part)?])?;
    }
    file_system.sync_file(active.file())?;
    patches.iter().try_for_each(|patch| patch.write_to(file_system))?;

    let expected_sizes = list_expected_files(&state);
    for (&file, &size) in &files {
        match (file, expected_sizes.get(&file)) {
            (_, Some(&expected)) if size == expected => {}
            (FileId::Segment(_) | FileId::Archive, Some(&expected)) => {
                tracing::info!(%file, size, expected, "truncating an unfinished write");
                file_system.truncate_file(file, expected)?;
                file_system.sync_file(file)?;
            }
            _ => file_system.remove_file(file)?,
        }
    }
    file_system.sync_directory()?;
    Ok((state, archive))
}

/// Returns the size of each file that `state` uses.
pub fn list_expected_files(state: &State) -> BTreeMap<FileId, u64> {
    let segments = state.log.segments.iter().map(|segment| (segment.file(), segment.size));
    let archive = Some((FileId::Archive, state.log.archive_size)).filter(|(_, size)| *size > 0);
    let tables = state.indexed_segments().map(|segment| (FileId::Table(segment.offset), table::get_size(segment)));
    segments.chain(archive).chain(tables).chain(state.runs.iter().map(|run| (run.file(), run.size))).collect()
}

/// Reads and checks the open messages, and discards the damaged ones.
fn recover_messages(shared: &Shared, mut open_messages: Vec<(MessageRef, Location)>, recovered: &mut Recovered) {
    open_messages.sort_unstable_by_key(|(_, location)| location.offset);
    for requests in open_messages.chunks(MAX_READ_MESSAGE_COUNT) {
        for ((reference, _), loaded) in requests.iter().zip(shared.load_messages(requests, true)) {
            if let Some(loaded) = loaded {
                let is_displaced = loaded.header().slot() != reference.slot;
                let headers = if is_displaced { &mut recovered.displaced_messages } else { &mut recovered.messages };
                headers.push(loaded.header().to_detached());
            } else {
                tracing::warn!(id = %reference.id, "discarding a damaged undelivered message");
                shared.state.write().log.open_versions.discard_message(*reference, Votes::NONE);
            }
        }
    }
    for headers in [&mut recovered.messages, &mut recovered.displaced_messages] {
        headers.sort_by_cached_key(Header::reference);
        headers.dedup_by_key(|header| header.id());
    }
}

pub fn build_recovered(shared: &Shared, archive: Vec<PermanentRecord>) -> Result<Recovered, StoreError> {
    let (mut recovered, mut open_messages) = (Recovered::default(), Vec::new());
    let ready_count = shared.state.read().log.open_versions.estimate_ready_count() as usize;
    for versions in shared.iter_open_senders() {
        let versions = versions?;
        open_messages.extend(
            versions.filter_messages(|votes| ready_count <= MAX_READY_HEADER_COUNT || !votes.contains(Votes::READY)),
        );
        recovered.origins.extend(versions.origins());
        let (omitted, listed): (Vec<_>, Vec<_>) = (versions.votes())
            .partition(|(_, votes)| ready_count > MAX_RESIDENT_READY_VOTES && votes.contains(Votes::READY));
        recovered.votes.extend(listed);
        if let Some((first, _)) = omitted.first() {
            let mut sequences: Vec<_> = omitted.iter().map(|(reference, _)| reference.slot.seq).collect();
            sequences.sort_unstable();
            recovered.omitted_votes.insert(first.slot.sender, sequences);
        }
    }
    recovered.votes.sort_unstable_by_key(|(reference, _)| *reference);
    recover_messages(shared, open_messages, &mut recovered);

    let state = shared.state.read();
    recovered.frontier = state.log.frontier.clone();
    recovered.last_incarnation = state.log.last_incarnation;
    for record in archive.into_iter().chain(state.unarchived.iter().cloned()) {
        match record {
            PermanentRecord::Roster(bytes) => recovered.rosters.push(bytes),
            PermanentRecord::Evidence(first, second) => {
                let headers = Header::decode(first).ok().zip(Header::decode(second).ok());
                recovered.evidence.extend(headers.map(|(first, second)| Evidence { first, second }));
            }
        }
    }
    Ok(recovered)
}

fn create_log(file_system: &dyn FileSystem, config: &Config) -> Result<State, StoreError> {
    let (file, salt) = (FileId::Segment(0), config.derive_value("nuhaven 1 log salt"));
    let epoch = Epoch { first_position: 0, tag: config.derive_value("nuhaven 1 first cursor tag") };
    let log = Checkpoint { epochs: vec![epoch], ..Checkpoint::default() };
    file_system.remove_file(file)?;
    let size = write_resident(file_system, file, salt, &log)?;
    file_system.sync_directory()?;
    Ok(State::new(salt, log, size))
}

/// Returns `None` if the segment's checkpoint is torn.
fn replay_segment(file_system: &dyn FileSystem, file: FileId, size: u64) -> Result<Option<Replay>, StoreError> {
    let mut reader = BlockReader::new(file_system, file, 0..size, None);
    let Some(block) = reader.read_block_unless_torn()? else {
        return Ok(None);
    };
    let mut state = State::new(block.salt(), read_checkpoint(&block)?, block.range().end);
    let (mut last_block, mut patches) = (block.range(), reader.find_patches(&block)?);
    drop(block);
    while let Some(block) = reader.read_block_unless_torn()? {
        last_block = block.range();
        if !state.apply_block(last_block.end - last_block.start, block.decode_metadata::<Vec<LogRecord>>()?) {
            return Err(block.to_error());
        }
        patches.extend(reader.find_patches(&block)?);
    }
    Ok(Some(Replay { state, last_block, patches }))
}

/// Removes the segments that retention deleted from `state`, checks that the others are complete, and adopts the runs.
fn match_files(state: &mut State, files: &BTreeMap<FileId, u64>) -> Result<(), StoreError> {
    let min_needed_offset = state.get_min_needed_offset();
    let segments = &mut state.log.segments;
    let is_deleted =
        |segment: &Segment| segment.end_offset() <= min_needed_offset && !files.contains_key(&segment.file());
    if let Some(index) = segments.iter().rposition(is_deleted) {
        segments.drain(..=index);
    }
    for (&file, &expected) in list_expected_files(state).range(..=FileId::Archive) {
        let size = files.get(&file).copied().unwrap_or(0);
        if size < expected {
            return Err(StoreError::from_damage(file, size));
        }
    }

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
