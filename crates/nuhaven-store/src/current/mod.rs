//! The current state: the latest update of each sender and subject. It follows the durable log, and outlives pruning.
//!
//! | Module | Job |
//! |---|---|
//! | `table`, `entries` | The index, in memory |
//! | `files` | The changes of the index and the entries' messages, on disk |
//! | `transaction`, `revocations` | The rules |
//! | `overlay` | The entries that are ahead of the log |
//! | `updater` | Reads the log, syncs and compacts |
//! | `transitions` | What a filtered follower needs to learn that an entry has left its filter |
//! | `peers` | The engine's view, and the answers to other members' fetches |

mod entries;
mod files;
mod overlay;
mod peers;
mod revocations;
mod table;
mod transaction;
mod transitions;
mod updater;

use std::ops::Range;
use std::sync::Arc;

use files::{EntryLocation, decode_entry, read_range};
use nuhaven_proto::roster::RosterHistory;
use nuhaven_proto::types::{MemberId, MessageId, MessageRef, Slot};
use parking_lot::Mutex;
pub use peers::EngineStateStore;
use table::IndexFilter;
pub(crate) use table::Table;
use updater::Updater;

use crate::{Cursor, Delivery, EntryBody, FileId, Filter, ReadError, Reader, StoreError};

/// Its methods apply the log first, so they can block on reads and writes.
#[derive(Clone)]
pub struct CurrentState {
    reader: Reader,
    rosters: Arc<Mutex<RosterHistory>>,
    /// `None` until the files are loaded, and after a failed write. Only its holder changes the table.
    updater: Arc<Mutex<Option<Updater>>>,
}

/// An entry that a query has selected.
#[derive(Clone, Copy)]
pub struct SelectedEntry {
    slot: Slot,
    location: EntryLocation,
}

impl SelectedEntry {
    /// The bytes that reading it takes.
    pub fn get_size(&self) -> usize {
        self.location.size as usize
    }
}

/// The entries that may match a filter at one position of the log.
pub struct StateSelection {
    pub cursor: Cursor,
    /// By sender, and then in the sender's order.
    pub entries: Vec<SelectedEntry>,
    /// The selected senders of which entries may be absent or outdated.
    pub incomplete_senders: Vec<MemberId>,
}

impl CurrentState {
    /// Call it once for each store, before its flusher runs. If the files cannot be loaded, each later call tries again.
    pub fn open(reader: &Reader, rosters: RosterHistory) -> Self {
        let updater = Arc::new(Updater::load(reader).ok().into());
        Self { reader: reader.clone(), rosters: Arc::new(rosters.into()), updater }
    }

    /// Runs `function` once the state has reached the end that the log had at the call.
    fn use_updater<T>(
        &self,
        function: impl FnOnce(&mut Updater, &RosterHistory) -> Result<T, StoreError>,
    ) -> Result<T, ReadError> {
        let mut guard = self.updater.lock();
        let mut updater = guard.take().map_or_else(|| Updater::load(&self.reader), Ok)?;
        // The engine passes a roster before any delivery that it has signed becomes durable.
        let (end, rosters) = (self.reader.get_end_cursor(), self.rosters.lock().clone());
        let result = match updater.apply_log(&rosters, end)? {
            Ok(()) => Ok(function(&mut updater, &rosters)?),
            Err(error) => Err(error),
        };
        *guard = Some(updater);
        result
    }

    /// Call it after the log has grown, and at least once per second, because retention waits for it only for a while.
    pub fn apply_log(&self) -> Result<(), ReadError> {
        let table = &self.reader.shared.current_table;
        let reached_senders = table.read().overlay.as_ref().map(|overlay| overlay.list_reached_senders(&self.reader));
        self.use_updater(|updater, _| {
            if let Some(mut senders) = reached_senders {
                let mut table = table.write();
                // A fetch of missing entries need not pull those of the overlay.
                senders.retain(|&sender| table.get_missing_range(sender).is_none());
                table.remove_from_overlay(senders);
            }
            updater.release_segments()
        })
    }

    /// Call it at a shutdown, because the next start may prune the whole log.
    pub fn sync_files(&self) -> Result<(), ReadError> {
        self.use_updater(|updater, _| updater.sync_files())
    }

    /// Selects the entries that have not expired at `unix_micros`. [`Self::read_entries`] checks the rest of `filter`.
    ///
    /// It uses the prefetched entries of the incomplete senders, and with `is_behind` those of all senders.
    pub fn select_entries(
        &self,
        filter: &Filter,
        unix_micros: u64,
        is_behind: bool,
    ) -> Result<StateSelection, ReadError> {
        let filter = IndexFilter::new(filter);
        self.use_updater(|updater, rosters| {
            let mut selection =
                StateSelection { cursor: updater.cursor, entries: Vec::new(), incomplete_senders: Vec::new() };
            let table = self.reader.shared.current_table.read();
            for (layer_index, layer) in table.iter_layers().enumerate() {
                for (&sender, sender_table) in layer.senders.iter().filter(|(sender, _)| filter.admits_sender(**sender))
                {
                    let is_incomplete = sender_table.status.last_missing.is_some()
                        || sender_table.may_have_revoked_entry(sender, rosters);
                    selection.incomplete_senders.extend((is_incomplete && layer_index == 0).then_some(sender));
                    let overlay =
                        table.overlay.as_ref().filter(|_| is_behind || table.get_missing_range(sender).is_some());
                    let matches = sender_table.entries.iter_unordered().filter(|entry| {
                        unix_micros < entry.expires_micros
                            && filter.admits_entry(&entry.subject, &entry.summary)
                            && overlay.map_or(layer_index == 0, |overlay| {
                                layer_index > 0 || !overlay.hides_entry(sender, entry)
                            })
                    });
                    let to_selected = |seq, location| SelectedEntry { slot: Slot { sender, seq }, location };
                    selection.entries.extend(matches.map(|entry| to_selected(entry.seq, entry.location)));
                }
            }
            selection.entries.sort_unstable_by_key(|entry| entry.slot);
            Ok(selection)
        })
    }

    /// Returns those of `entries` that match `filter`, each with the cursor after its record.
    pub fn read_entries(
        &self,
        entries: &[SelectedEntry],
        filter: &Filter,
    ) -> Result<Vec<(Cursor, Delivery)>, ReadError> {
        let mut records = Vec::with_capacity(entries.len());
        let is_ascending = |first: &SelectedEntry, second: &SelectedEntry| {
            first.location.file_number == second.location.file_number && first.location < second.location
        };
        for group in entries.chunk_by(is_ascending) {
            let ranges = Vec::from_iter(group.iter().map(|entry| entry.location.get_range()));
            let file = FileId::State(group[0].location.file_number);
            let mut contents =
                self.reader.shared.file_system.read_ranges(file, &ranges).unwrap_or_default().into_iter();
            for entry in group {
                let decoded =
                    contents.next().filter(|bytes| entry.location.is_intact(bytes)).as_ref().and_then(decode_entry);
                let (position, delivery) =
                    decoded.map_or_else(|| self.read_slot(entry.slot)?.ok_or(ReadError::EntryChanged), Ok)?;
                records.push((position, EntryBody::Delivery(delivery)));
            }
        }
        let state = self.reader.shared.state.read();
        let convert = |(position, body)| match body {
            EntryBody::Delivery(delivery) => Some((state.get_cursor(position), delivery)),
            EntryBody::Gap(_) => None,
        };
        Ok(records.into_iter().filter(|(_, body)| filter.matches(body)).filter_map(convert).collect())
    }

    /// Reads the entry in `slot` from its present location, and starts its fetch if it is damaged.
    fn read_slot(&self, slot: Slot) -> Result<Option<(u64, Delivery)>, ReadError> {
        let shared = &self.reader.shared;
        self.use_updater(|updater, rosters| {
            let find_location = |table: &Table| Some(table.senders.get(&slot.sender)?.entries.get(slot.seq)?.location);
            let Some(location) = ({ shared.current_table.read().iter_layers().find_map(find_location) }) else {
                return Ok(None);
            };
            let bytes = read_range(&*shared.file_system, location.file_number, location.get_range())?;
            let entry = bytes.filter(|bytes| location.is_intact(bytes)).as_ref().and_then(decode_entry);
            if entry.is_none() {
                updater.run_transaction(rosters, |transaction| transaction.remove_damaged_entry(slot))?;
            }
            Ok(entry)
        })
    }

    /// Finds the original of an entry, in time linear in their number. It reads no file, and may lag behind the log.
    pub fn find_by_id(&self, id: MessageId) -> Option<MessageRef> {
        self.reader.shared.current_table.read().find_by_id(id)
    }

    /// Returns the entry `id`, even if it has expired, and the cursor after its record.
    pub fn read_by_id(&self, id: MessageId) -> Result<Option<(Cursor, Delivery)>, ReadError> {
        self.read_reference(self.find_by_id(id))
    }

    /// Like [`Self::read_by_id`] for an entry that is ahead of the log.
    pub fn read_prefetched_by_id(&self, id: MessageId) -> Result<Option<(Cursor, Delivery)>, ReadError> {
        let reference =
            self.reader.shared.current_table.read().overlay.as_ref().and_then(|overlay| overlay.table.find_by_id(id));
        self.read_reference(reference)
    }

    fn read_reference(&self, reference: Option<MessageRef>) -> Result<Option<(Cursor, Delivery)>, ReadError> {
        let Some(reference) = reference else { return Ok(None) };
        let entry = self.read_slot(reference.slot)?.filter(|(_, delivery)| delivery.header.origin() == reference);
        Ok(entry.map(|(position, delivery)| (self.reader.shared.state.read().get_cursor(position), delivery)))
    }

    /// Returns the first `max_count` records in `range` that may replace an entry that matches `filter` by one that does not.
    pub fn list_transitions(
        &self,
        range: Range<Cursor>,
        filter: &Filter,
        max_count: usize,
    ) -> Result<Vec<Range<Cursor>>, ReadError> {
        let (positions, filter) = (range.start.position..range.end.position, IndexFilter::new(filter));
        let matches = self.use_updater(|Updater { transitions, .. }, _| {
            let matches = transitions.iter_matches(positions.clone(), &filter).take(max_count);
            Ok((transitions.first_position <= positions.start).then(|| Vec::from_iter(matches)))
        })?;
        let state = self.reader.shared.state.read();
        let to_range = |position| state.get_cursor(position - 1)..state.get_cursor(position);
        Ok(matches.ok_or(ReadError::StateOutdated)?.into_iter().map(to_range).collect())
    }
}
