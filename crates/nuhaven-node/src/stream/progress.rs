//! Advances the checkpoint of a filtered stream past the records that the filter skips.
//!
//! Otherwise retention would overtake the checkpoint, although the client has missed nothing.

use std::time::Duration;

use nuhaven_client::types::LastSeen;
use nuhaven_proto::types::{MemberId, Seq, Slot};
use nuhaven_store::{Cursor, ReadError, Reader};

use super::seen::SeenSet;

/// A report has about 45 bytes per incarnation in the federation, so it is rare.
const REPORT_INTERVAL: Duration = Duration::from_secs(300);
pub const MAX_ENTRIES_PER_LINE: usize = 1024;

/// The frontier at `cursor`, which the client may add to its checkpoint once the stream is there.
pub struct FrontierReport {
    pub cursor: Cursor,
    /// The age of the stream at that time.
    creation_time: Duration,
    /// Sorted.
    unsent: Vec<Slot>,
}

impl FrontierReport {
    /// Takes the frontier at the end of the log, without the entries in `seen`.
    pub fn new(reader: &Reader, seen: &SeenSet, stream_age: Duration) -> Self {
        let (cursor, mut unsent) = reader.get_end_frontier();
        unsent.retain(|&slot| !seen.contains(slot));
        unsent.sort_unstable();
        unsent.shrink_to_fit();
        Self { cursor, creation_time: stream_age, unsent }
    }

    pub fn get_memory_size(&self) -> usize {
        size_of_val(&self.unsent[..])
    }

    /// Returns the cursor beyond which a stream may send no record before the entries, which would be lower than it.
    pub fn get_due_cursor(&self) -> Option<Cursor> {
        (!self.unsent.is_empty()).then_some(self.cursor)
    }

    /// Returns the entries, if a stream at `position` may send them.
    pub fn take_entries(&mut self, position: u64) -> Option<Vec<Slot>> {
        self.get_due_cursor().filter(|cursor| position >= cursor.position()).map(|_| std::mem::take(&mut self.unsent))
    }

    /// Whether a stream at `cursor` has passed this report, and the report is old or in the older half of the log.
    ///
    /// A client may be waiting for the messages by which this node was behind when the stream started, so the interval
    /// starts short and doubles.
    pub fn is_stale(&self, reader: &Reader, cursor: Cursor, stream_age: Duration) -> bool {
        let interval = REPORT_INTERVAL.min(self.creation_time);
        let middle_position = reader.get_oldest_cursor().position().midpoint(cursor.position());
        self.cursor.position() < cursor.position()
            && (self.cursor.position() <= middle_position || stream_age - self.creation_time >= interval)
    }
}

/// Lists the entries that have changed between the starts of the segments of two positions. It reads from the disk.
pub fn list_segment_entries(reader: &Reader, old_position: u64, new_position: u64) -> Result<Vec<Slot>, ReadError> {
    let new = match reader.read_segment_frontier(new_position) {
        Err(ReadError::Pruned { .. }) => return Ok(Vec::new()),
        slots => slots?,
    };
    // Without the old frontier, the list only has more entries.
    let old = reader.read_segment_frontier(old_position).unwrap_or_default();
    Ok(new.into_iter().filter(|slot| old.binary_search(slot).is_err()).collect())
}

pub fn create_entry(slot: Slot) -> LastSeen {
    LastSeen { sender_id: slot.sender.0, seq: slot.seq.0, ancestors: false }
}

pub fn convert_entry(entry: LastSeen) -> Slot {
    Slot { sender: MemberId(entry.sender_id), seq: Seq(entry.seq) }
}
