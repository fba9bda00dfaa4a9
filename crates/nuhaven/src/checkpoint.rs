//! The checkpoint file of `nuhaven subscribe`.

use std::fs::{File, TryLockError};
use std::{io, os::fd::AsFd, path::PathBuf};

use anyhow::{Context, Result, bail};
use nuhaven_client::types::Checkpoint;
use nuhaven_node::files::read_text;

use crate::files::replace_file;

pub struct CheckpointFile {
    path: PathBuf,
    /// A separate file, because each save replaces the checkpoint's inode.
    _lock: File,
    /// Standard output, if it is a regular file.
    output_file: Option<File>,
}

impl CheckpointFile {
    /// Fails if another process has opened `path`.
    pub fn open(path: PathBuf) -> Result<Self> {
        let lock_path = path.with_added_extension("lock");
        let lock = File::create(&lock_path).with_context(|| format!("cannot create {lock_path:?}"))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("another subscriber uses checkpoint {path:?}; give each its own file")
            }
            result => result?,
        }
        let stdout = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        Ok(Self { path, _lock: lock, output_file: stdout.metadata()?.is_file().then_some(stdout) })
    }

    /// Returns `None` if the file does not exist.
    pub fn load_checkpoint(&self) -> Result<Option<Checkpoint>> {
        if !self.path.try_exists()? {
            return Ok(None);
        }
        serde_json::from_str(&read_text(&self.path)?).map(Some).with_context(|| {
            format!("{:?} is not a checkpoint; restore it, or remove it to start from the oldest message", self.path)
        })
    }

    /// Syncs the output first, so that a power loss cannot leave a checkpoint that contains lost records.
    pub fn save_checkpoint(&self, checkpoint: &Checkpoint) -> Result<()> {
        if let Some(output_file) = &self.output_file {
            output_file.sync_data().context("cannot sync standard output")?;
        }
        replace_file(&self.path, &serde_json::to_vec(checkpoint)?)
    }
}
