//! The durable delivery log, as clients see it.

use std::sync::{Arc, atomic::Ordering};

use nuhaven_proto::recorded::UpdateChain;
use nuhaven_proto::storage::{FinishedLookup, Found, Lookup};
use nuhaven_proto::types::{MemberId, MessageId, MessageRef, Slot};
use nuhaven_proto::wire::CarriedUpdates;

use crate::block::FORMAT_VERSION;
use crate::entry::{StoredDelivery, StoredEntry};
use crate::floors::Floors;
use crate::index::Key;
use crate::lookup_queue::QueuedLookup;
use crate::shared::{Loaded, Shared, extract_message};
use crate::state::{Segment, State};
use crate::{Cursor, Delivery, Follower, ReadError, Statistics, StoreError, legacy};

/// It shows records and gaps, and omits repeats and gaps over recorded updates. A record is *visible* under the slot of its original, and a gap under its
/// own slots.
///
/// Its methods may block on a disk read, except in [`crate::run_without_files`], but never on a write or an fsync.
#[derive(Clone)]
pub struct Reader {
    pub(crate) shared: Arc<Shared>,
}

impl Reader {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self { shared }
    }

    /// Fails unless `text` is a cursor in this log's retained history. One that lacks only pruned repeats becomes the oldest cursor.
    pub fn parse_cursor(&self, text: &str) -> Result<Cursor, ReadError> {
        let state = self.shared.state.read();
        let cursor =
            Cursor::parse(text).ok_or(ReadError::MalformedCursor { oldest_cursor: state.get_oldest_cursor() })?;
        check_cursor(&state, cursor)
    }

    /// The cursor before the oldest retained entry.
    pub fn get_oldest_cursor(&self) -> Cursor {
        self.shared.state.read().get_oldest_cursor()
    }

    /// Returns whether any entry is pruned or a gap. It reads no file.
    pub fn lacks_history(&self) -> bool {
        let state = self.shared.state.read();
        state.positions().start > 0 || state.log.gap_floors.last_slots().next().is_some()
    }

    /// The cursor after the last durable entry.
    pub fn get_end_cursor(&self) -> Cursor {
        self.get_cursor(u64::MAX)
    }

    /// The cursor at `position`, clamped to the range from the oldest cursor to the end cursor.
    pub fn get_cursor(&self, position: u64) -> Cursor {
        let state = self.shared.state.read();
        let positions = state.positions();
        state.get_cursor(position.clamp(positions.start, positions.end))
    }

    /// The oldest cursor, and the last visible slot of each chain before it.
    pub fn get_pruned_frontier(&self) -> (Cursor, Vec<Slot>) {
        let state = self.shared.state.read();
        (state.get_oldest_cursor(), state.log.pruned_visible_floors.last_slots().collect())
    }

    /// The end cursor, and the last visible slot of each chain before it.
    pub fn get_end_frontier(&self) -> (Cursor, Vec<Slot>) {
        let state = self.shared.state.read();
        (state.get_cursor(state.positions().end), state.log.visible_floors.last_slots().collect())
    }

    /// The durable chains of the originals of `sender`, in ascending order. It reads no file.
    pub fn list_update_chains(&self, sender: MemberId) -> Vec<UpdateChain> {
        self.shared.state.read().log.recorded.get_chains(sender).to_vec()
    }

    /// Returns the slot of the original in a delivered carrier, also if that is a repeat. For a carrier that is pruned or
    /// in a gap, it counts back from the last of its chain whose original is known, and is `None` without one.
    pub fn find_origin(&self, carrier: Slot) -> Result<Option<Slot>, ReadError> {
        if let Some((_, delivery)) = self.shared.find_delivery(Key::Slot(carrier))? {
            return Ok(delivery.carried.map(|origin| origin.slot));
        }
        let log = &self.shared.state.read().log;
        let Some(&(last, origin)) = log.last_carriers.get(&carrier.chain()) else { return Ok(None) };
        let updates = CarriedUpdates::new(&log.recorded, last, origin).and_then(|updates| updates.truncate(carrier));
        Ok(updates.and_then(|updates| updates.iter_last_origins().last()).or((last == carrier).then_some(origin)))
    }

    /// The positions that retention prunes together with `position`. `None` if it has done so.
    pub fn get_segment_positions(&self, position: u64) -> Option<std::ops::Range<u64>> {
        Some(self.shared.state.read().find_retained_segment(position)?.positions())
    }

    /// The last visible slot of each chain before the segment of `position`, in ascending order. If the checkpoint of that
    /// segment is damaged or unreadable, it adds the entries since the last readable one.
    pub fn read_segment_frontier(&self, position: u64) -> Result<Vec<Slot>, ReadError> {
        let (mut floors, mut position) = (Floors::default(), position);
        loop {
            let state = self.shared.state.read();
            let segment = state.find_retained_segment(position);
            let segment = segment.ok_or_else(|| ReadError::Pruned { oldest_cursor: state.get_oldest_cursor() })?;
            if segment.first_position == state.positions().start {
                floors.extend(state.log.pruned_visible_floors.last_slots());
                break;
            }
            position = segment.first_position - 1;
            let previous = state.find_retained_segment(position).expect("position is retained");
            drop(state);
            if let Some(start_floors) = self.read_start_floors(&segment) {
                floors.extend(start_floors.last_slots());
                break;
            }
            let Some(entries) = self.shared.read_stored_entries(previous.positions())? else {
                position = segment.first_position;
                continue;
            };
            floors.extend(entries.iter().filter_map(StoredEntry::get_visible_slot));
        }
        Ok(floors.last_slots().collect())
    }

    /// Keeps the size limit from pruning the entries after `cursor` while the working space holds them.
    #[must_use]
    pub fn register_follower(&self, cursor: Cursor) -> Follower {
        self.shared.followers.lock().add_follower(cursor)
    }

    /// Returns a retained delivery and the cursor after it.
    pub fn read_by_id(&self, id: MessageId, with_payload: bool) -> Result<Option<(Cursor, Delivery)>, ReadError> {
        let Some((position, stored)) = self.shared.find_delivery(Key::Id(id))? else {
            return Ok(None);
        };
        let loaded = self.shared.load_messages(&[(stored.reference, stored.location)], with_payload).pop().flatten();
        match self.build_delivery(position, stored, loaded, with_payload) {
            Err(ReadError::Pruned { .. }) => Ok(None),
            delivery => Ok(Some((self.shared.state.read().get_cursor(position + 1), delivery?))),
        }
    }

    /// Returns a retained delivery without its payload, or `None` if it is unrepairable and therefore reads as a gap.
    pub fn read_header_by_id(&self, id: MessageId) -> Result<Option<Delivery>, ReadError> {
        match self.read_by_id(id, false) {
            Err(error @ ReadError::Damaged(reference)) => match self.shared.find_delivery(Key::Id(id))? {
                Some((_, stored)) if !self.shared.is_lost(reference, stored.location, false) => Err(error),
                _ => Ok(None),
            },
            result => Ok(result?.map(|(_, delivery)| delivery)),
        }
    }

    /// Succeeds for a damaged message too.
    pub fn find_by_id(&self, id: MessageId) -> Result<Option<MessageRef>, ReadError> {
        Ok(self.shared.find_delivery(Key::Id(id))?.map(|(_, delivery)| delivery.get_origin()))
    }

    /// Returns the retained delivery `id` if it is recent enough to be found without a file read.
    pub fn find_recent_by_id(&self, id: MessageId) -> Option<MessageRef> {
        Some(self.shared.try_find_delivery(Key::Id(id), 0).ok()??.1.get_origin())
    }

    /// Returns the log format in which the delivery `id` was recorded, or `None` if it is pruned.
    pub fn find_format_version(&self, id: MessageId) -> Result<Option<u8>, ReadError> {
        Ok(self.shared.find_format_version(Key::Id(id))?)
    }

    /// Returns the number of entries before the retained record that is visible under `slot`, or else before the delivery in it.
    pub fn find_position(&self, slot: Slot) -> Result<Option<u64>, ReadError> {
        let carrier =
            if self.shared.may_have_carrier(slot) { self.shared.find_delivery(Key::Carried(slot))? } else { None };
        let found = if carrier.is_none() { self.shared.find_delivery(Key::Slot(slot))? } else { carrier };
        Ok(found.map(|(position, _)| position))
    }

    /// Returns whether `slot` is durably delivered or inside a gap. It reads no file.
    pub fn contains_slot(&self, slot: Slot) -> bool {
        self.shared.state.read().log.frontier.contains(slot)
    }

    /// The cursor before the first entry that a client lacks, given its last seen slot of each incarnation. Later
    /// entries may include some that it has seen. Fails with [`ReadError::Pruned`] if it lacks a pruned entry.
    pub fn find_resume_cursor(&self, last_seen: &[Slot]) -> Result<Cursor, ReadError> {
        let seen = Floors::from_iter(last_seen.iter().copied());
        let position = self.find_first_unseen_position(&seen);
        // This check follows the search, because retention may prune entries during it.
        let state = self.shared.state.read();
        if !state.log.pruned_visible_floors.last_slots().all(|slot| seen.contains(slot)) {
            return Err(ReadError::Pruned { oldest_cursor: state.get_oldest_cursor() });
        }
        Ok(state.get_cursor(position?.max(state.positions().start)))
    }

    /// Blocks until the writer has queued a lookup. Returns false once the writer is dropped.
    pub fn wait_for_lookup(&self) -> bool {
        let mut queue = self.shared.lookups.lock();
        self.shared.lookups_changed.wait_while(&mut queue, |queue| queue.is_empty() && !queue.is_closed);
        !queue.is_closed
    }

    /// Runs the writer's next queued lookup, if there is one. Results are in order only if one thread calls it.
    pub fn run_lookup(&self) -> Option<FinishedLookup> {
        let QueuedLookup { owner, lookup, pending_delivery } = self.shared.lookups.lock().pop()?;
        let found = match self.read_lookup(lookup, pending_delivery) {
            Err(StoreError::Unreadable { .. }) => None,
            result => self.shared.stop_on_error(result.map(Some)),
        };
        Some(FinishedLookup { owner, lookup, found: found.unwrap_or(Found::Unreadable) })
    }

    /// Prepares a shutdown: a read error then fails the store, instead of blocking the writer's reads.
    pub fn cancel_read_retries(&self) {
        self.shared.cancel_read_retries();
    }

    fn read_lookup(&self, lookup: Lookup, pending_delivery: Option<MessageRef>) -> Result<Found, StoreError> {
        let (shared, find) = (&*self.shared, |key| self.shared.find_and_load_index(key));
        Ok(match lookup {
            Lookup::Id(slot) => find(Key::Slot(slot))?.map(|(_, delivery)| delivery.reference).into(),
            Lookup::Key(sender, key_hash, _) => {
                let end_position = shared.state.read().positions().end;
                let found = shared.find_delivery(Key::Idempotency(sender, key_hash))?;
                found
                    .map_or(Found::NothingBefore(end_position), |(_, delivery)| Found::Reference(delivery.get_origin()))
            }
            Lookup::Update(origin) => shared.find_record(origin, find)?.into(),
            Lookup::Message(reference) => match shared.read_message(pending_delivery.unwrap_or(reference))? {
                Found::Message(message) => Some(extract_message(*message, reference)).into(),
                found => found,
            },
            Lookup::Delivery(_) if let Some(reference) = pending_delivery => shared.read_message(reference)?,
            Lookup::Delivery(slot) => shared.read_delivered_message(find(Key::Slot(slot))?)?,
        })
    }

    pub fn get_statistics(&self) -> Statistics {
        let state = self.shared.state.read();
        Statistics {
            disk_bytes: state.get_disk_bytes(),
            segment_count: state.log.segments.len() as u64,
            entry_count: state.positions().end - state.positions().start,
            open_message_count: state.log.open_versions.totals().message_count,
            damaged_message_count: self.shared.damage.lock().messages.len() as u64,
            repair_count: self.shared.repair_count.load(Ordering::Relaxed),
            sync_count: self.shared.sync_count.load(Ordering::Relaxed),
            written_bytes: self.shared.written_bytes.load(Ordering::Relaxed),
        }
    }

    pub(crate) fn build_delivery(
        &self,
        position: u64,
        stored: StoredDelivery,
        loaded: Option<Loaded>,
        with_payload: bool,
    ) -> Result<Delivery, ReadError> {
        let (header, payload) = match loaded {
            Some(Loaded::Message(message)) => (message.header().clone(), with_payload.then(|| message.payload())),
            Some(Loaded::Header(header)) => (header, None),
            None if self.shared.report_damaged_message(stored.reference, position) => {
                return Err(ReadError::Damaged(stored.reference));
            }
            None => return Err(self.build_pruned_error()),
        };
        Ok(Delivery { header, payload, notes: stored.notes })
    }

    pub(crate) fn build_pruned_error(&self) -> ReadError {
        ReadError::Pruned { oldest_cursor: self.get_oldest_cursor() }
    }

    fn read_start_floors(&self, segment: &Segment) -> Option<Floors> {
        let block = self.shared.open_blocks(segment.file(), 0..segment.size).read_block().ok()??;
        if block.version() < FORMAT_VERSION { legacy::decode_visible_floors(&block) } else { block.decode_metadata() }
            .ok()
    }

    /// Finds the last segment whose checkpoint frontier is in `seen` by binary search, and scans from there.
    fn find_first_unseen_position(&self, seen: &Floors) -> Result<u64, StoreError> {
        let segments = self.shared.state.read().retained_segments().to_vec();
        // An unreadable checkpoint only makes the scan start earlier.
        let has_seen_all_before = |segment: &Segment| {
            self.read_start_floors(segment).is_some_and(|floors| floors.last_slots().all(|slot| seen.contains(slot)))
        };
        let start = segments[segments[1..].partition_point(has_seen_all_before)].first_position;
        let end = segments[segments.len() - 1].positions().end;
        let unseen = self
            .shared
            .find_entry(start..end, |entry| entry.get_visible_slot().is_some_and(|slot| !seen.contains(slot)))?;
        Ok(unseen.map_or(end, |(position, _)| position))
    }
}

/// Returns the equivalent cursor within the retained entries.
pub(crate) fn check_cursor(state: &State, cursor: Cursor) -> Result<Cursor, ReadError> {
    let positions = state.positions();
    if cursor.position > positions.end || cursor != state.get_cursor(cursor.position) {
        Err(ReadError::UnknownHistory { oldest_cursor: state.get_oldest_cursor() })
    } else if cursor.position < state.log.pruned_visible_end {
        Err(ReadError::Pruned { oldest_cursor: state.get_oldest_cursor() })
    } else {
        Ok(state.get_cursor(cursor.position.max(positions.start)))
    }
}
