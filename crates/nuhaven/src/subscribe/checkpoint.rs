//! The checkpoint file of `nuhaven subscribe`.

use std::fs::{File, TryLockError};
use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail};
use nuhaven_client::types::Checkpoint;
use nuhaven_node::files::read_text;
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use tokio::time::{Instant, timeout_at};

use crate::files::replace_file;
use crate::output::{duplicate_stdout, flush_stdout};

/// Minimum time between checkpoint writes. After SIGKILL, the records seen since the last write repeat.
const SAVE_INTERVAL: Duration = Duration::from_millis(100);
/// The limit of Linux for one path.
const MAX_SYMLINK_COUNT: usize = 40;

/// The records that the consumer has taken or a filter has skipped.
pub struct Position {
    checkpoint: Checkpoint,
    file: Option<CheckpointFile>,
    is_saved: bool,
    next_save: Instant,
}

impl Position {
    pub fn new(checkpoint: Checkpoint, file: Option<CheckpointFile>) -> Self {
        Self { checkpoint, file, is_saved: false, next_save: Instant::now() }
    }

    pub fn update_checkpoint(&mut self, update: impl FnOnce(&mut Checkpoint)) {
        update(&mut self.checkpoint);
        self.is_saved = false;
    }

    pub fn checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    /// Awaits `future`, and saves the checkpoint if that becomes due meanwhile.
    pub async fn save_during<T>(&mut self, future: impl Future<Output = T>) -> Result<T> {
        let mut future = std::pin::pin!(future);
        if self.file.is_some() && !self.is_saved {
            if Instant::now() < self.next_save
                && let Ok(output) = timeout_at(self.next_save, &mut future).await
            {
                return Ok(output);
            }
            self.save_checkpoint()?;
        }
        Ok(future.await)
    }

    /// Saves nothing more after a failure. Linux reports a failed writeback only once, so a second sync would succeed.
    pub fn save_checkpoint(&mut self) -> Result<()> {
        let has_started = self.checkpoint != Checkpoint::default();
        if let Some(file) = self.file.take_if(|_| !self.is_saved && has_started) {
            file.save_checkpoint(&self.checkpoint)?;
            self.file = Some(file);
            (self.is_saved, self.next_save) = (true, Instant::now() + SAVE_INTERVAL);
        }
        Ok(())
    }
}

pub struct CheckpointFile {
    path: PathBuf,
    /// A separate file, because each save replaces the checkpoint's inode.
    lock: File,
    /// Standard output, if it is a regular file.
    output_file: Option<File>,
}

impl CheckpointFile {
    /// Fails if another process has opened `path`.
    ///
    /// It first sets `O_APPEND` on a regular standard output. systemd's `StandardOutput=file:` opens that at offset 0
    /// without truncation, where a record or a diagnostic would overwrite records that the checkpoint contains.
    pub fn open(path: PathBuf) -> Result<Self> {
        let stdout = duplicate_stdout()?;
        let output_file = stdout.metadata()?.is_file().then_some(stdout);
        if let Some(file) = &output_file {
            fcntl_setfl(file, fcntl_getfl(file)? | OFlags::APPEND).context("cannot append to standard output")?;
        }
        let path = resolve_symlinks(path)?;
        let lock_path = path.with_added_extension("lock");
        let lock = File::options().read(true).write(true).create(true).truncate(false).open(&lock_path);
        let lock = lock.with_context(|| format!("cannot create {lock_path:?}"))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("another subscriber uses checkpoint {path:?}; give each its own file")
            }
            result => result?,
        }
        Ok(Self { path, lock, output_file })
    }

    /// The content of the lock file belongs to the consumer.
    pub fn duplicate_lock_file(&self) -> std::io::Result<File> {
        self.lock.try_clone()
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
    fn save_checkpoint(&self, checkpoint: &Checkpoint) -> Result<()> {
        flush_stdout()?;
        if let Some(output_file) = &self.output_file {
            output_file.sync_data().context("cannot sync standard output")?;
        }
        replace_file(&self.path, &serde_json::to_vec(checkpoint)?)
    }
}

/// Follows `path` while it is a symbolic link. Unlike `canonicalize`, it accepts a target that does not exist.
fn resolve_symlinks(mut path: PathBuf) -> Result<PathBuf> {
    for _ in 0..=MAX_SYMLINK_COUNT {
        if !path.is_symlink() {
            return Ok(path);
        }
        let target = path.read_link()?;
        path.pop();
        path.push(target);
    }
    bail!("checkpoint {path:?} has more than {MAX_SYMLINK_COUNT} levels of symbolic links")
}
