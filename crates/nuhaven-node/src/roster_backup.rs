//! Keeps the latest roster beside the data directory, so that losing or restoring that directory does not return the
//! node to retired keys.

use std::path::{Path, PathBuf};
use std::{fs, io, time::Duration};

use anyhow::{Context, Result};
use nuhaven_proto::roster::SignedRoster;

use crate::api::run_blocking;
use crate::atomic_file::replace_file;
use crate::driver::Handle;

const RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub struct RosterBackup {
    path: PathBuf,
    is_damaged: bool,
}

impl RosterBackup {
    pub fn new(data_directory: &Path) -> Self {
        Self { path: data_directory.with_added_extension("roster"), is_damaged: false }
    }

    /// Returns the backup if it is a later version of the federation of `configured`, and otherwise `configured`.
    /// An unreadable backup is an error unless `has_logged_roster`, since the log has every version that it had.
    pub fn select_latest(&mut self, configured: SignedRoster, has_logged_roster: bool) -> Result<SignedRoster> {
        let backup = match self.read_roster() {
            Err(error) if has_logged_roster => {
                tracing::warn!(path = ?self.path, %error, "replacing an unreadable roster backup from the log");
                self.is_damaged = true;
                None
            }
            result => result
                .with_context(|| format!("cannot read {:?}; replace it with the current signed roster", self.path))?,
        };
        let is_later = |backup: &SignedRoster| {
            let (new, old) = (backup.roster(), configured.roster());
            new.federation == old.federation && new.version > old.version
        };
        Ok(backup.filter(is_later).unwrap_or(configured))
    }

    fn read_roster(&self) -> Result<Option<SignedRoster>> {
        let roster = match fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => SignedRoster::decode(result?.into())?,
        };
        roster.verify()?;
        Ok(Some(roster))
    }

    /// Replaces a damaged backup, and writes each roster that differs from `configured`, until the engine stops.
    pub async fn write_changes(self, handle: Handle, configured: SignedRoster) {
        let (mut changes, mut saved_hash) = (handle.watch_roster(), (!self.is_damaged).then(|| configured.hash()));
        while let Ok(roster) = handle.call(|event_loop| event_loop.engine().rosters().current().clone()).await {
            if Some(roster.hash()) != saved_hash {
                let (path, hash) = (self.path.clone(), roster.hash());
                let result = run_blocking(move || replace_file(&path, &roster.encode())).await;
                handle.set_roster_backup_error(
                    result.as_ref().err().map(|error| format!("cannot write {:?}: {}", self.path, error.root_cause())),
                );
                if result.is_err() {
                    tokio::time::sleep(RETRY_INTERVAL).await;
                    continue;
                }
                saved_hash = Some(hash);
            }
            changes.changed().await.expect("the handle holds the sender");
        }
    }
}
