//! Detects queued updates that are older than this member's history, as after a restore.
//!
//! No publish overtakes a queued update. If the recovery finds an own message above the last one that the log had, another
//! copy of the data directory has therefore signed, failed or deleted the updates that were queued at the start.
//!
//! The recovery adds those messages to the log, and a crash can interrupt it. A file keeps the log's earlier state until
//! the queue has been compared with the result.

use std::io;

use nuhaven_proto::types::Seq;
use parking_lot::Mutex;

use super::directory::Directory;

pub const FILE_NAME: &str = "baseline";

pub struct Baseline {
    directory: Directory,
    /// The log's last own message before the recovery. `None` if no comparison is due.
    last_seq: Mutex<Option<Seq>>,
}

impl Baseline {
    /// `log_seq` is the log's last own message, or `None` if no update is waiting.
    pub fn open(directory: Directory, log_seq: Option<Seq>) -> io::Result<Self> {
        let has_file = directory.list_names()?.iter().any(|name| name == FILE_NAME);
        let last_seq = match (log_seq, has_file) {
            (None, false) => None,
            (None, true) => directory.remove_files(&[FILE_NAME.to_owned()]).map(|()| None)?,
            (Some(seq), false) => directory.write_file(FILE_NAME, |_| seq).map(|()| log_seq)?,
            // If the file is unreadable, every own message counts as newer than the queue.
            (Some(_), true) => Some(directory.read_file(FILE_NAME).unwrap_or_default()),
        };
        Ok(Self { directory, last_seq: Mutex::new(last_seq) })
    }

    /// `recovered_seq` is this member's last message at the end of the recovery.
    pub fn is_outdated(&self, recovered_seq: Option<Seq>) -> bool {
        self.last_seq.lock().is_some_and(|last_seq| Some(last_seq) < recovered_seq)
    }

    pub fn remove_file(&self) -> io::Result<()> {
        let has_file = self.last_seq.lock().take().is_some();
        if has_file { self.directory.remove_files(&[FILE_NAME.to_owned()]) } else { Ok(()) }
    }
}
