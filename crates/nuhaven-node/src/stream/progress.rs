//! Advances the checkpoint of a filtered stream past the records that the filter skips.
//!
//! Otherwise retention would overtake the checkpoint, although the client has missed nothing.

use std::time::{Duration, Instant};

use nuhaven_client::types::LastSeen;
use nuhaven_proto::types::Slot;
use nuhaven_store::{Cursor, ReadError, Reader};

use super::resume::SeenSet;
use crate::api::{Api, ApiResult, Caller, Lease};

/// A report has about 45 bytes per incarnation in the federation, so it is rare.
const REPORT_INTERVAL: Duration = Duration::from_secs(300);
pub const MAX_ENTRIES_PER_LINE: usize = 1024;

/// The frontier at `cursor`, which the client may add to its checkpoint once the stream is there.
pub struct FrontierReport {
    pub cursor: Cursor,
    creation_time: Instant,
    unsent: Option<(Vec<Slot>, Option<Lease>)>,
}

impl FrontierReport {
    /// Takes the frontier at the end of the log, without the entries in `seen`.
    pub fn new(api: &Api, caller: &Caller, seen: Option<&SeenSet>) -> ApiResult<Self> {
        Self::from_frontier(api, caller, seen, api.reader.get_end_frontier())
    }

    pub fn from_frontier(
        api: &Api,
        caller: &Caller,
        seen: Option<&SeenSet>,
        frontier: (Cursor, Vec<Slot>),
    ) -> ApiResult<Self> {
        let (cursor, mut slots) = frontier;
        slots.retain(|&slot| is_unseen(seen, slot));
        slots.shrink_to_fit();
        let lease = api.memory.reserve_bytes(caller, size_of_val(&slots[..]))?;
        Ok(Self { cursor, creation_time: Instant::now(), unsent: (!slots.is_empty()).then_some((slots, lease)) })
    }

    /// Returns the cursor beyond which a stream may send no record before the entries, which would be lower than it.
    pub fn get_due_cursor(&self) -> Option<Cursor> {
        self.unsent.is_some().then_some(self.cursor)
    }

    /// Returns the entries of the next line, if a stream at `position` may send one.
    pub fn take_entries(&mut self, position: u64) -> Option<Vec<LastSeen>> {
        let (slots, _) = self.unsent.as_mut().filter(|_| position >= self.cursor.position())?;
        let line_slots = slots.drain(slots.len().saturating_sub(MAX_ENTRIES_PER_LINE)..);
        let entries = line_slots.map(create_entry).collect();
        self.unsent.take_if(|(slots, _)| slots.is_empty());
        Some(entries)
    }

    /// Whether a stream at `cursor` has passed this report, and the report is old or in the older half of the log.
    ///
    /// A client may be waiting for the messages by which this node was behind at `stream_start`, so the interval
    /// starts short and doubles.
    pub fn is_stale(&self, reader: &Reader, cursor: Cursor, stream_start: Instant) -> bool {
        let interval = REPORT_INTERVAL.min(self.creation_time.saturating_duration_since(stream_start));
        let middle_position = reader.get_oldest_cursor().position().midpoint(cursor.position());
        self.cursor.position() < cursor.position()
            && (self.cursor.position() <= middle_position || self.creation_time.elapsed() >= interval)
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

/// Returns whether an entry for `slot` would advance the checkpoint `seen`.
pub fn is_unseen(seen: Option<&SeenSet>, slot: Slot) -> bool {
    seen.is_none_or(|seen| seen.find_unseen(slot.into()).is_some())
}

pub fn create_entry(slot: Slot) -> LastSeen {
    LastSeen { sender_id: slot.sender.0, seq: slot.seq.0 }
}
