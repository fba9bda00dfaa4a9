//! The file that keeps a restart during a recovery from failing the updates that were queued in that recovery.

use std::io;

use nuhaven_proto::engine::QueueHorizon;
use parking_lot::Mutex;

use super::directory::{Directory, add_file_name, is_read_error};

pub const FILE_NAME: &str = "horizon";

pub struct Horizon {
    directory: Directory,
    stored: Mutex<Option<QueueHorizon>>,
}

impl Horizon {
    /// A damaged file only makes more updates count as outdated.
    pub fn open(directory: Directory) -> io::Result<Self> {
        match directory.read_file(FILE_NAME) {
            Err(error) if is_read_error(&error) => Err(add_file_name(error, FILE_NAME)),
            horizon => Ok(Self { directory, stored: Mutex::new(horizon.ok()) }),
        }
    }

    pub fn get_stored(&self) -> Option<QueueHorizon> {
        *self.stored.lock()
    }

    /// Returns whether `horizon` has an incarnation that the file lacks.
    pub fn is_exceeded_by(&self, horizon: &QueueHorizon) -> bool {
        self.get_stored().is_none_or(|stored| stored.last_incarnation < horizon.last_incarnation)
    }

    pub fn write_file(&self, horizon: QueueHorizon) -> io::Result<()> {
        self.directory.write_file(FILE_NAME, |_| horizon)?;
        *self.stored.lock() = Some(horizon);
        Ok(())
    }
}
