//! Writes and reads the first block of a segment.
//!
//! Its metadata is a [`StoredCheckpoint`]. [`crate::legacy`] decodes that of formats 1 to 5.

use std::collections::BTreeSet;

use nuhaven_proto::types::MessageRef;
use serde::{Deserialize, Serialize};

use crate::block::{Block, BlockFile, BlockReader, FORMAT_VERSION};
use crate::record::encode_metadata;
use crate::state::Checkpoint;
use crate::values::{ValueChange, ValueMap, Values};
use crate::version_map::StoredVersion;
use crate::{FileId, FileSystem, StoreError, legacy};

/// The metadata of a checkpoint. `Log` is a [`Checkpoint`] or a reference to one.
#[derive(Serialize, Deserialize)]
pub struct StoredCheckpoint<Log> {
    pub log: Log,
    /// The open versions that differ from the [`Snapshot`].
    pub versions: Vec<StoredVersion>,
    /// The versions of the snapshot that a discard has changed.
    pub discards: BTreeSet<MessageRef>,
    pub value_changes: Vec<ValueChange>,
}

/// A file whose blocks list open versions, and whose last block also has the values. It is written in steps and serves many checkpoints, so that closing a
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
    let (versions, discards) = log.open_versions.list_changes(log.snapshot);
    let metadata = encode_metadata(&StoredCheckpoint {
        log,
        versions,
        discards: discards.clone(),
        value_changes: log.values.list_changes(),
    });
    let target = BlockFile { file: FileId::Temporary(0), ..file.into() };
    let size = target.write_block(file_system, 0, salt, metadata, [])?;
    file_system.rename_file(target.file, file)?;
    file_system.sync_directory()?;
    Ok(size)
}

pub fn read_checkpoint(file_system: &dyn FileSystem, block: &Block) -> Result<Checkpoint, StoreError> {
    let StoredCheckpoint { mut log, versions, discards, value_changes } =
        if block.version() < FORMAT_VERSION { legacy::decode_checkpoint(block)? } else { block.decode_metadata()? };
    let snapshot = log.snapshot;
    if !log.is_valid() {
        return Err(block.to_error());
    }
    let file_size = file_system.list_files()?.get(&snapshot.file()).copied().unwrap_or(0);
    if file_size < snapshot.size {
        return Err(StoreError::from_damage(snapshot.file(), file_size));
    }
    log.open_versions.restore_discards(snapshot, discards);
    let mut reader = BlockReader::new(file_system, snapshot.file().into(), 0..snapshot.size, Some(block.salt()));
    while let Some(block) = reader.read_block()? {
        let (versions, values): (Vec<StoredVersion>, ValueMap) = if block.version() < FORMAT_VERSION {
            (block.decode_metadata()?, ValueMap::new())
        } else {
            block.decode_metadata()?
        };
        log.values = Values::from_snapshot(values);
        for version in versions {
            if !log.frontier.contains(version.0.slot) {
                log.open_versions.restore_version(snapshot, version);
            }
        }
    }
    versions.into_iter().for_each(|version| log.open_versions.update_version(&log.frontier, version));
    value_changes.into_iter().for_each(|change| log.values.apply_change(change));
    Ok(log)
}
