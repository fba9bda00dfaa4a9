//! Writes and reads the first block of a segment.
//!
//! Its metadata is the frontier, the open versions that differ from the [`Snapshot`], the serialized fields of
//! [`Checkpoint`], its [`Extension`], the versions of the snapshot that a discard has changed, its [`Updates`], its
//! [`OutdatedUpdates`], the [`PrunedUpdates`] that the snapshot lacks, those that only the snapshot has, its
//! [`SavedTip`] and its [`ReferenceRetention`]. Format 1 lacks the last eight, format 2 the last six, format 3 the last
//! five, and format 4 the last three.

use nuhaven_proto::frontier::Frontier;
use nuhaven_proto::storage::{OutdatedUpdates, SavedTip};
use nuhaven_proto::types::{MessageRef, Slot};
use serde::{Deserialize, Serialize};

use crate::block::{Block, BlockFile, BlockReader};
use crate::pruned_updates::{CheckpointUpdates, PrunedUpdate, PrunedUpdates};
use crate::record::encode_metadata;
use crate::reference_retention::ReferenceRetention;
use crate::state::{Checkpoint, Extension, Updates};
use crate::version_map::StoredVersion;
use crate::{FileId, FileSystem, StoreError};

/// A file whose blocks list open versions and, since format 5, pruned updates. It is written in steps and serves many checkpoints, so that closing a
/// segment takes no time in proportion to the versions that stay open. Snapshot 0 is empty and has no file.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub number: u32,
    pub size: u64,
    pub version_count: u64,
}

impl Snapshot {
    pub fn file(&self) -> FileId {
        FileId::Snapshot(self.number.into())
    }
}

/// Creates the segment `file` durably, and returns its size. A segment that has its name is never torn.
pub fn write_checkpoint(
    file_system: &dyn FileSystem,
    file: FileId,
    salt: u64,
    log: &Checkpoint,
) -> Result<u64, StoreError> {
    let (versions, discards) = log.open_versions.list_changes(log.extension.snapshot);
    let format_3 = (&log.frontier, versions, log, &log.extension, discards, &log.updates);
    let (pruned_updates, removed_slots) = log.pruned_updates.list_changes();
    let format_4 = (format_3, (log.outdated_updates, pruned_updates));
    let metadata = encode_metadata(&(format_4, removed_slots, log.saved_tip, &log.reference_retention));
    let target = BlockFile { file: FileId::Temporary(0), ..file.into() };
    let size = target.write_block(file_system, 0, salt, metadata, [])?;
    file_system.rename_file(target.file, file)?;
    file_system.sync_directory()?;
    Ok(size)
}

pub fn read_checkpoint(file_system: &dyn FileSystem, block: &Block) -> Result<Checkpoint, StoreError> {
    type Format1 = (Frontier, Vec<StoredVersion>, Checkpoint);
    type Format2 = (Format1, Extension, Vec<MessageRef>);
    type Format3 = (Format2, Updates);
    type Format4 = (Format3, (Option<OutdatedUpdates>, CheckpointUpdates));
    type Format5 = (Format4, (Vec<Slot>, Option<SavedTip>, ReferenceRetention));
    let from_format_3 = |format_3| ((format_3, Default::default()), Default::default());
    let (format_4, (removed_slots, saved_tip, reference_retention)): Format5 = match block.version() {
        1 => from_format_3(((block.decode_metadata()?, Extension::default(), Vec::new()), Updates::default())),
        2 => from_format_3((block.decode_metadata()?, Updates::default())),
        3 => from_format_3(block.decode_metadata()?),
        4 => (block.decode_metadata()?, Default::default()),
        _ => block.decode_metadata()?,
    };
    let (format_3, (outdated_updates, pruned_updates)) = format_4;
    let (((frontier, versions, mut log), extension, discards), updates) = format_3;
    let snapshot = extension.snapshot;
    (log.frontier, log.extension, log.updates, log.outdated_updates) = (frontier, extension, updates, outdated_updates);
    (log.saved_tip, log.reference_retention) = (saved_tip, reference_retention);
    if !log.is_valid() {
        return Err(block.to_error());
    }
    let file_size = file_system.list_files()?.get(&snapshot.file()).copied().unwrap_or(0);
    if file_size < snapshot.size {
        return Err(StoreError::from_damage(snapshot.file(), file_size));
    }
    log.open_versions.restore_discards(snapshot, discards);
    let mut reader = BlockReader::new(file_system, snapshot.file().into(), 0..snapshot.size, Some(block.salt()));
    let mut snapshot_updates = Vec::new();
    while let Some(block) = reader.read_block()? {
        let (versions, updates): (Vec<StoredVersion>, Vec<(Slot, PrunedUpdate)>) =
            if block.version() < 5 { (block.decode_metadata()?, Vec::new()) } else { block.decode_metadata()? };
        snapshot_updates.extend(updates);
        for version in versions {
            if !log.frontier.contains(version.0.slot) {
                log.open_versions.restore_version(snapshot, version);
            }
        }
    }
    versions.into_iter().for_each(|version| log.open_versions.update_version(&log.frontier, version));
    log.pruned_updates = PrunedUpdates::from_snapshot(snapshot_updates, pruned_updates, removed_slots);
    log.updates.pruned_copies.move_format_3_updates(&mut log.pruned_updates);
    Ok(log)
}
