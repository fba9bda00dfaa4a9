//! Nuhaven log, indexes and retention.
//!
//! [`open`] returns three handles to one store:
//!
//! - the [`Writer`] queues records on the engine thread and answers the engine's reads;
//! - the [`Flusher`] is the only one that changes the log's files: it writes, syncs, indexes, prunes and scrubs;
//! - the [`Reader`] serves the durable delivery log to any number of threads, and runs the writer's queued lookups.
//!
//! A [`CurrentState`] follows the reader, and keeps the latest update of each sender and subject in files of its own.
//!
//! The crate starts no thread and reads no clock, and its behavior depends only on its inputs. `docs/storage.md`
//! describes the files and the recovery rules.

mod api;
mod blob;
mod block;
mod checkpoint;
mod current;
mod cursor;
mod entry;
mod file_system;
mod filter;
mod fingerprint;
mod floors;
mod flusher;
mod follower;
mod index;
mod key_file;
mod key_horizon;
mod legacy;
mod lookup_queue;
mod message_cache;
mod nonblocking;
mod outage;
mod reader;
mod recent_blobs;
mod record;
mod recovery;
mod retained_gaps;
mod search;
mod shared;
mod state;
mod tail;
mod updates;
mod values;
mod verify;
mod version_map;
mod writer;

use std::sync::Arc;

use nuhaven_proto::roster::RosterHistory;
use nuhaven_proto::storage::Recovered;

pub use api::*;
pub use current::{CurrentState, EngineStateStore, RecordEffect, RecordTransition, SelectedEntry, StateSelection};
pub use cursor::Cursor;
#[cfg(feature = "simulation")]
pub use file_system::memory::{MemoryFileSystem, StringPool};
pub use file_system::progress::FileProgress;
pub use file_system::{FileId, FileSystem, disk::DiskFileSystem};
pub use filter::Filter;
pub use flusher::{FOLLOWER_POLL_INTERVAL, Flusher, MIN_SEGMENT_COUNT};
pub use follower::Follower;
#[cfg(feature = "simulation")]
pub use legacy::LegacyRecord;
pub use nonblocking::{run_without_files, try_read_from_memory};
pub use reader::Reader;
pub use verify::verify;
pub use writer::Writer;

/// Opens or creates a log that has no [`CurrentState`].
pub fn open(file_system: impl FileSystem, config: Config) -> Result<(Writer, Flusher, Reader, Recovered), StoreError> {
    recover_log(file_system, config)?.start(None)
}

/// A log to which the limits of its `config` are not applied yet.
pub struct RecoveredLog {
    shared: Arc<shared::Shared>,
    config: Config,
    pub recovered: Recovered,
}

/// Reads or creates the log. Everything that it reports has been synced.
pub fn recover_log(file_system: impl FileSystem, config: Config) -> Result<RecoveredLog, StoreError> {
    config.check_limits()?;
    let (state, archive, repair_count) = recovery::recover_log(&file_system, &config)?;
    let shared = Arc::new(shared::Shared::new(Box::new(nonblocking::CheckedFileSystem(file_system)), state));
    shared.repair_count.store(repair_count, std::sync::atomic::Ordering::Relaxed);
    let recovered = recovery::build_recovered(&shared, archive)?;
    Ok(RecoveredLog { shared, config, recovered })
}

impl RecoveredLog {
    /// Applies the limits. Pass the rosters of the [`CurrentState`], if there is one, so that it gets every record first.
    pub fn start(
        self,
        state_rosters: Option<&RosterHistory>,
    ) -> Result<(Writer, Flusher, Reader, Recovered), StoreError> {
        let Self { shared, config, recovered } = self;
        let flusher = nonblocking::run_as_flusher(|| Flusher::new(shared.clone(), config, state_rosters))?;
        Ok((Writer::new(shared.clone()), flusher, Reader::new(shared), recovered))
    }
}
