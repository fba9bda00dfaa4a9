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

pub struct RosterBackup(PathBuf);

impl RosterBackup {
    pub fn new(data_directory: &Path) -> Self {
        Self(data_directory.with_added_extension("roster"))
    }

    /// Returns the backup if it is a later version of the federation of `configured`, and otherwise `configured`.
    pub fn select_latest(&self, configured: SignedRoster) -> Result<SignedRoster> {
        let describe_error = || format!("cannot read {:?}; replace it with the current signed roster", self.0);
        let bytes = match fs::read(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(configured),
            result => result.with_context(describe_error)?,
        };
        let backup = SignedRoster::decode(bytes.into()).and_then(|backup| backup.verify().map(|()| backup));
        let backup = backup.with_context(describe_error)?;
        let (new, old) = (backup.roster(), configured.roster());
        Ok(if new.federation == old.federation && new.version > old.version { backup } else { configured })
    }

    /// Writes each roster that differs from `configured`, until the engine stops.
    pub async fn write_changes(self, handle: Handle, configured: SignedRoster) {
        let (mut changes, mut saved_hash) = (handle.watch_roster(), configured.hash());
        while let Ok(roster) = handle.call(|event_loop| event_loop.engine().rosters().current().clone()).await {
            if roster.hash() != saved_hash {
                let (path, hash) = (self.0.clone(), roster.hash());
                let result = run_blocking(move || replace_file(&path, &roster.encode())).await;
                handle.set_roster_backup_error(
                    result.as_ref().err().map(|error| format!("cannot write {:?}: {}", self.0, error.root_cause())),
                );
                if result.is_err() {
                    tokio::time::sleep(RETRY_INTERVAL).await;
                    continue;
                }
                saved_hash = hash;
            }
            changes.changed().await.expect("the handle holds the sender");
        }
    }
}
