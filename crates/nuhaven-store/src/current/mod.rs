//! The current state: the latest update of each sender and subject. It follows the durable log, and outlives pruning.
//!
//! | Module | Job |
//! |---|---|
//! | `table`, `entries` | The index, in memory |
//! | `files` | The changes of the index and the entries' messages, on disk |
//! | `transaction`, `revocations`, `missing` | The rules for records, rosters, and gaps with their fetches |
//! | `overlay` | The entries that are ahead of the log |
//! | `updater`, `requests` | Reads the log, syncs and compacts on one thread, for which queries wait |
//! | `transitions` | What a follower cannot derive from the records |
//! | `peers` | The engine's view, and the answers to other members' fetches |

mod entries;
mod files;
mod missing;
mod overlay;
mod peers;
mod requests;
mod revocations;
mod table;
mod transaction;
mod transitions;
mod updater;

use std::ops::Range;
use std::sync::Arc;

use files::{EntryLocation, decode_entry, read_location};
use nuhaven_proto::current_state::Completeness;
use nuhaven_proto::roster::RosterHistory;
use nuhaven_proto::types::{MemberId, MessageId, MessageRef, Slot};
use parking_lot::Mutex;
pub use peers::EngineStateStore;
use requests::Requests;
use table::IndexFilter;
pub(crate) use table::Table;
pub use transitions::RecordEffect;
use updater::Updater;

use crate::{Cursor, Delivery, EntryBody, FileId, Filter, Follower, ReadError, Reader};

/// One thread writes it, with [`Self::apply_log`] and [`Self::run_job`]. Queries only read, and can block on that thread.
#[derive(Clone)]
pub struct CurrentState {
    reader: Reader,
    /// With the number of their changes.
    rosters: Arc<Mutex<(u64, RosterHistory)>>,
    /// `None` until the files are loaded, and after a failed sync.
    updater: Arc<Mutex<Option<Updater>>>,
    /// It outlives an updater that has failed.
    follower: Follower,
    requests: Arc<Requests>,
}

/// A record that a follower needs although its filter excludes it, or that does not become the entry of its subject.
#[derive(Debug, PartialEq, Eq)]
pub struct RecordTransition {
    pub range: Range<Cursor>,
    /// The filter may admit the entry that the record has ended.
    pub ends_entry: bool,
    pub effect: RecordEffect,
}

/// An entry that a query has selected.
#[derive(Clone, Copy)]
pub struct SelectedEntry {
    slot: Slot,
    location: EntryLocation,
}

impl SelectedEntry {
    /// That of the original.
    pub fn get_slot(&self) -> Slot {
        self.slot
    }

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
    /// With `cursor`, it identifies the state that a follower continues.
    pub generation: u64,
    /// The selected senders whose entries are being fetched.
    pub incomplete_senders: Vec<MemberId>,
    /// The selected senders of which live entries are lost, deleted or refused, and may be absent or outdated.
    pub partial_senders: Vec<MemberId>,
    /// The table is behind the log, because its files cannot be read or written in time.
    pub is_stalled: bool,
}

impl CurrentState {
    /// A store has one at a time. Call it before the flusher runs. If the files cannot be loaded, each [`Self::apply_log`]
    /// tries again.
    pub fn open(reader: &Reader, rosters: RosterHistory) -> Self {
        let oldest_cursor = reader.get_oldest_cursor();
        let follower = reader.shared.followers.lock().add_state_follower(oldest_cursor);
        let updater = Arc::new(Updater::load(reader, follower.clone()).ok().into());
        let requests = Arc::new(Requests::new(None));
        Self { reader: reader.clone(), rosters: Arc::new((0, rosters).into()), updater, follower, requests }
    }

    /// Lets queries wait for the end of the log. `wake_writer` must make another thread call [`Self::apply_log`].
    pub fn with_writer(self, wake_writer: impl Fn() + Send + Sync + 'static) -> Self {
        Self { requests: Arc::new(Requests::new(Some(Box::new(wake_writer)))), ..self }
    }

    /// Runs `function` once the state has reached the end that the log had at the call.
    fn use_updater<T>(&self, function: impl FnOnce(&mut Updater) -> Result<T, ReadError>) -> Result<T, ReadError> {
        let mut guard = self.updater.lock();
        guard.take_if(|updater| updater.has_failed_sync());
        self.requests.serve_requests(|| {
            let updater = match &mut *guard {
                Some(updater) => updater,
                None => guard.insert(Updater::load(&self.reader, self.follower.clone())?),
            };
            // The engine passes a roster before any delivery that it has signed becomes durable.
            let (end, (roster_change_count, rosters)) = (self.reader.get_end_cursor(), self.rosters.lock().clone());
            updater.apply_log(roster_change_count, &rosters, end)?;
            let suspect_slots = self.requests.suspect_slots.lock().clone();
            for slot in suspect_slots {
                updater.check_entry(slot)?;
                self.requests.suspect_slots.lock().remove(&slot);
            }
            Ok::<_, ReadError>(())
        })?;
        function(guard.as_mut().expect("serve_requests has loaded the updater"))
    }

    /// Call it at least once per second, because retention waits for it only for a while.
    pub fn apply_log(&self) -> Result<(), ReadError> {
        let table = &self.reader.shared.current_table;
        let reached_senders = table.read().overlay.as_ref().map(|overlay| overlay.list_reached_senders(&self.reader));
        self.use_updater(|updater| {
            if let Some(mut senders) = reached_senders {
                let mut table = table.write();
                // A fetch of missing entries need not pull those of the overlay.
                senders.retain(|&sender| table.get_status(sender).last_missing.is_none());
                table.remove_from_overlay(senders);
            }
            updater.release_segments()?;
            Ok(updater.compact_files()?)
        })
    }

    /// Applies the log, and lets retention prune all of it.
    pub fn sync_files(&self) -> Result<(), ReadError> {
        self.use_updater(|updater| Ok(updater.sync_files()?))
    }

    /// Returns whether the table has reached `position` and the present rosters, after waiting for the writer if necessary.
    fn wait_for_table(&self, position: u64) -> bool {
        let roster_change_count = self.rosters.lock().0;
        let has_reached = || {
            let table = self.reader.shared.current_table.read();
            table.position >= position && table.roster_change_count >= Some(roster_change_count)
        };
        if !has_reached() || !self.requests.suspect_slots.lock().is_empty() {
            self.requests.wait_for_writer();
        }
        has_reached()
    }

    /// Returns whether an update that the table lacks may be an entry that this node has yet to fetch.
    pub fn is_fetching(&self) -> bool {
        !self.wait_for_table(self.reader.get_end_cursor().position)
            || self.reader.shared.current_table.read().is_fetching()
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
        let (filter, is_stalled) =
            (IndexFilter::new(filter), !self.wait_for_table(self.reader.get_end_cursor().position));
        let (rosters, table) = (self.rosters.lock().1.clone(), self.reader.shared.current_table.read());
        let (mut entries, mut incomplete_senders, mut partial_senders) = (Vec::new(), Vec::new(), Vec::new());
        for (layer_index, layer) in table.iter_layers().enumerate() {
            for (&sender, sender_table) in layer.senders.iter().filter(|(sender, _)| filter.admits_sender(**sender)) {
                let coverage =
                    if layer_index == 0 { sender_table.status } else { table.get_status(sender) }.get_coverage();
                match coverage {
                    _ if layer_index > 0 => {}
                    Completeness::Partial => partial_senders.push(sender),
                    Completeness::Complete if !sender_table.may_have_revoked_entry(sender, &rosters) => {}
                    _ => incomplete_senders.push(sender),
                }
                partial_senders.extend((unix_micros < sender_table.absent_until_micros).then_some(sender));
                let overlay = table.overlay.as_ref().filter(|_| is_behind || coverage == Completeness::Missing);
                let matches = sender_table.entries.iter_unordered().filter(|entry| {
                    unix_micros < entry.expires_micros
                        && filter.admits_entry(&entry.subject, &entry.summary)
                        && overlay
                            .map_or(layer_index == 0, |overlay| layer_index > 0 || !overlay.hides_entry(sender, entry))
                });
                let to_selected = |seq, location| SelectedEntry { slot: Slot { sender, seq }, location };
                entries.extend(matches.map(|entry| to_selected(entry.seq, entry.location)));
            }
        }
        let (cursor, generation) =
            (self.reader.shared.state.read().get_cursor(table.position), table.transitions.generation);
        partial_senders.extend(table.unconfirmed_senders.iter().filter(|&&sender| filter.admits_sender(sender)));
        partial_senders.sort_unstable();
        partial_senders.dedup();
        let is_stalled = is_stalled || table.roster_change_count.is_none();
        drop(table);
        entries.sort_unstable_by_key(|entry| entry.slot);
        Ok(StateSelection { cursor, entries, generation, incomplete_senders, partial_senders, is_stalled })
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

    /// Reads the entry in `slot` from its present location. Fails, and tells the writer, if it is damaged.
    fn read_slot(&self, slot: Slot) -> Result<Option<(u64, Delivery)>, ReadError> {
        let (shared, mut failed_location) = (&self.reader.shared, None);
        // A compaction can move the entry during a read.
        loop {
            let table = shared.current_table.read();
            let Some(location) = table.find_location(slot) else { return Ok(None) };
            let unwritten = table.unwritten_block.as_ref().and_then(|block| block.read_location(location));
            drop(table);
            if failed_location.replace(location) == Some(location) {
                self.requests.suspect_slots.lock().insert(slot);
                self.requests.wake_writer();
                return Err(ReadError::EntryChanged);
            }
            let bytes = if unwritten.is_some() { unwritten } else { read_location(&*shared.file_system, location)? };
            if let Some(entry) = bytes.as_ref().and_then(decode_entry) {
                return Ok(Some(entry));
            }
        }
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

    /// Makes every follower read the state again.
    pub fn outdate_followers(&self) {
        self.reader.shared.current_table.write().transitions.start_generation(self.reader.get_end_cursor().position);
    }

    /// Returns the present generation if a follower can continue at `cursor` from `generation`, or from an unknown one.
    pub fn check_follower(&self, cursor: Cursor, generation: Option<u64>) -> Result<u64, ReadError> {
        let transitions = &self.reader.shared.current_table.read().transitions;
        transitions
            .can_follow(cursor.position, generation)
            .then_some(transitions.generation)
            .ok_or(ReadError::StateOutdated)
    }

    /// Returns the first `max_count` transitions in `range` that concern a follower of `generation` with `filter`.
    pub fn list_transitions(
        &self,
        range: Range<Cursor>,
        generation: u64,
        filter: &Filter,
        max_count: usize,
    ) -> Result<Vec<RecordTransition>, ReadError> {
        if !self.wait_for_table(range.end.position) {
            return Err(ReadError::StateStalled);
        }
        let (filter, table) = (IndexFilter::new(filter), self.reader.shared.current_table.read());
        if !table.transitions.can_follow(range.start.position, Some(generation)) {
            return Err(ReadError::StateOutdated);
        }
        let state = self.reader.shared.state.read();
        let matches = table.transitions.iter_matches(range.start.position..range.end.position, &filter);
        let transitions = matches.take(max_count).map(|(transition, ends_entry)| {
            let range = state.get_cursor(transition.position - 1)..state.get_cursor(transition.position);
            RecordTransition { range, ends_entry, effect: transition.effect }
        });
        Ok(transitions.collect())
    }
}
