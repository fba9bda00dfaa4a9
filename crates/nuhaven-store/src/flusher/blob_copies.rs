//! Keeps two intact copies of each blob that lasts, because no peer can supply one.

use std::collections::VecDeque;
use std::time::Duration;

use nuhaven_proto::storage::EntryKey;

use super::Flusher;
use crate::StoreError;
use crate::blob::{to_blob_key, to_blob_reference};
use crate::record::to_mirror_reference;
use crate::writer::Operation;

/// While the log gets deliveries, most blobs are removed sooner, and copying those would shorten the history.
const BUSY_COPY_DELAY: Duration = Duration::from_secs(15);
/// Applies once the log has had no delivery for this long.
const IDLE_COPY_DELAY: Duration = Duration::from_secs(2);
/// The bytes that one maintenance pass reads.
const STEP_SIZE: u64 = 4 << 20;

#[derive(Default)]
pub struct BlobQueue {
    /// The blobs to check, each with the monotonic time of its write if it has not been copied yet.
    keys: VecDeque<(Option<Duration>, EntryKey)>,
    /// The end of the log, and the time at which it was first seen.
    end_position: (u64, Duration),
}

impl Flusher {
    pub(super) fn queue_new_blob(&mut self, key: EntryKey) {
        self.blob_queue.keys.push_back((self.last_maintenance, key));
    }

    /// Adds the blobs that are not queued already.
    pub(super) fn queue_all_blobs(&mut self) {
        let queued = std::collections::BTreeSet::from_iter(self.blob_queue.keys.iter().map(|&(_, key)| key));
        let state = self.shared.state.read();
        let keys = state.log.open_versions.messages().filter_map(|(reference, _)| to_blob_key(reference));
        keys.filter(|key| !queued.contains(key)).for_each(|key| self.blob_queue.keys.push_front((None, key)));
    }

    /// Writes the missing or damaged copy of each due blob that has an intact one.
    pub(super) fn copy_blobs(&mut self, now: Duration) -> Result<(), StoreError> {
        let (mut operations, mut read_size) = (Vec::new(), 0);
        let end_position = self.shared.state.read().positions().end;
        if end_position != self.blob_queue.end_position.0 {
            self.blob_queue.end_position = (end_position, now);
        }
        let is_idle = now >= self.blob_queue.end_position.1 + IDLE_COPY_DELAY;
        let delay = if is_idle { IDLE_COPY_DELAY } else { BUSY_COPY_DELAY };
        let is_due = |written_at: Option<Duration>| written_at.is_none_or(|time| now >= time + delay);
        while let Some((_, key)) = self.blob_queue.keys.pop_front_if(|(time, _)| is_due(*time) && read_size < STEP_SIZE)
        {
            let references = [to_blob_reference(key), to_mirror_reference(to_blob_reference(key))];
            let locations = references.map(|reference| self.shared.find_open_location(reference));
            read_size += locations.iter().flatten().map(|location| location.get_size(true)).sum::<u64>();
            let (reference, (location, stored)) =
                match locations.map(|location| Some((location?, self.shared.load_blob(location?)?))) {
                    [Some(copy), None] => (references[1], copy),
                    [None, Some(copy)] => (references[0], copy),
                    _ => continue,
                };
            if locations.iter().all(Option::is_some) {
                self.count_repair();
            }
            operations.push(Operation::Relocation(reference, location, stored));
        }
        self.sync_operations(operations)
    }
}
