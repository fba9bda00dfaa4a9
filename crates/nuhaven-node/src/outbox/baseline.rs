//! The file in which release 0.3.0 kept the log's last own `seq` from the start of a recovery to its end.
//!
//! If the log has a later own message, that recovery was interrupted after it had found another data directory's messages.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use nuhaven_proto::types::Seq;

use super::directory::{Directory, add_file_name, is_read_error};

pub const FILE_NAME: &str = "baseline";

pub struct Baseline {
    directory: Directory,
    has_file: AtomicBool,
    /// Whether the updates that were queued at the start are outdated.
    pub is_outdated: bool,
}

impl Baseline {
    /// `log_seq` is the log's last own message, or `None` if no update is waiting.
    pub fn open(directory: Directory, log_seq: Option<Seq>) -> io::Result<Self> {
        let has_file = directory.list_names()?.iter().any(|name| name == FILE_NAME);
        let is_outdated = has_file
            && match directory.read_file::<Seq>(FILE_NAME) {
                Err(error) if is_read_error(&error) => return Err(add_file_name(error, FILE_NAME)),
                // If the file is damaged, every own message counts as newer than the queue.
                seq => Some(seq.unwrap_or_default()) < log_seq,
            };
        Ok(Self { directory, has_file: has_file.into(), is_outdated })
    }

    pub fn remove_file(&self) -> io::Result<()> {
        if self.has_file.swap(false, SeqCst) { self.directory.remove_files(&[FILE_NAME.to_owned()]) } else { Ok(()) }
    }
}
