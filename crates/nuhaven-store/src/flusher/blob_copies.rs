//! Keeps two intact copies of each blob that lasts, because no peer can supply one.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use nuhaven_proto::storage::EntryKey;

use super::Flusher;
use crate::StoreError;
use crate::blob::{to_blob_key, to_blob_reference};
use crate::record::to_mirror_reference;
use crate::writer::Operation;

/// Applies to a blob after which nothing has been delivered.
const COPY_DELAY: Duration = Duration::from_secs(2);
/// The other blobs are mostly those of saved updates, which the engine removes sooner.
const MAX_COPY_DELAY: Duration = Duration::from_secs(15);
/// The bytes that one maintenance pass reads.
const STEP_SIZE: u64 = 4 << 20;

/// The blobs to check. Each passes from one queue to the next as it ages.
#[derive(Default)]
pub struct BlobQueue {
    /// With the monotonic time of the write, and the end position of the log before it.
    new: VecDeque<(Duration, u64, EntryKey)>,
    postponed: VecDeque<(Duration, EntryKey)>,
    due: BTreeSet<EntryKey>,
}

impl BlobQueue {
    fn advance_time(&mut self, now: Duration, end_position: u64) {
        while let Some((time, position, key)) = self.new.pop_front_if(|(time, ..)| now >= *time + COPY_DELAY) {
            if position == end_position {
                self.due.insert(key);
            } else {
                self.postponed.push_back((time, key));
            }
        }
        while let Some((_, key)) = self.postponed.pop_front_if(|(time, _)| now >= *time + MAX_COPY_DELAY) {
            self.due.insert(key);
        }
    }
}

impl Flusher {
    pub(super) fn queue_new_blob(&mut self, key: EntryKey) {
        let end_position = self.shared.state.read().positions().end;
        self.blob_queue.new.push_back((self.last_maintenance.unwrap_or_default(), end_position, key));
    }

    /// Makes the blobs due that are not waiting for their first copy.
    pub(super) fn queue_all_blobs(&mut self) {
        let BlobQueue { new, postponed, due } = &mut self.blob_queue;
        let waiting = BTreeSet::from_iter(new.iter().map(|(.., key)| key).chain(postponed.iter().map(|(_, key)| key)));
        let state = self.shared.state.read();
        let keys = state.log.open_versions.messages().filter_map(|(reference, _)| to_blob_key(reference));
        due.extend(keys.filter(|key| !waiting.contains(key)));
    }

    /// Writes the missing or damaged copy of each due blob that has an intact one.
    pub(super) fn copy_blobs(&mut self, now: Duration) -> Result<(), StoreError> {
        let (mut operations, mut read_size) = (Vec::new(), 0);
        self.blob_queue.advance_time(now, self.shared.state.read().positions().end);
        while read_size < STEP_SIZE
            && let Some(key) = self.blob_queue.due.pop_first()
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
