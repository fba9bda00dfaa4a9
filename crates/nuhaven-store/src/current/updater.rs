//! Keeps the table and its files up with the log.

use std::borrow::Cow;
use std::sync::Arc;

use nuhaven_proto::current_state::Ceilings;
use nuhaven_proto::message::AttributeFilter;
use nuhaven_proto::roster::RosterHistory;
use nuhaven_proto::types::Slot;

use super::files::{BlockBuilder, FILE_SIZE, Files, read_location};
use super::missing::{FetchProgress, can_have_subject};
use super::revocations::list_revoking_versions;
use super::table::{Change, IndexEntry, Status};
use super::transaction::Transaction;
use super::transitions::Transitions;
use crate::{Cursor, Direction, EntryBody, FileSystem, Filter, Follower, ReadError, ReadOptions, Reader, StoreError};

const READ_OPTIONS: ReadOptions = ReadOptions { max_count: 1024, max_bytes: 1 << 20, with_payload: true };

/// The only writer of the table and its files. After a failed write, it changes nothing until it has written that block.
pub struct Updater {
    reader: Reader,
    files: Files,
    /// The log is applied up to it.
    cursor: Cursor,
    /// Keeps the records that a crash would make this updater read again.
    follower: Follower,
    ceilings: Ceilings,
    /// How many changes of the rosters `ceilings` and the revocations reflect.
    roster_change_count: Option<u64>,
}

impl Updater {
    pub fn load(reader: &Reader, follower: Follower) -> Result<Self, StoreError> {
        let first_cursor = reader.shared.state.read().get_cursor(0);
        let file_system = &*reader.shared.file_system;
        let (mut files, mut table) = Files::load(file_system, first_cursor)?;
        let check_result = crate::reader::check_cursor(&reader.shared.state.read(), files.written_cursor);
        if matches!(check_result, Err(ReadError::UnknownHistory { .. })) {
            tracing::warn!("the current state is from another log and is built again");
            files.remove_all(file_system, first_cursor)?;
            table = Default::default();
        }
        let cursor = files.written_cursor;
        for chain in reader.shared.state.read().log.recorded.chains().filter(|_| !files.is_verified) {
            table.get_sender(chain.last.sender).is_unverified = true;
        }
        for (&sender, sender_table) in &mut table.senders {
            let Status { last_missing, last_partial } = &mut sender_table.status;
            for mark in [last_missing, last_partial] {
                mark.take_if(|seq| !can_have_subject(*seq));
            }
            sender_table.fetch = FetchProgress::new(reader, sender, sender_table);
        }
        for last in reader.shared.state.read().log.gap_floors.last_slots().filter(|_| cursor.position > 0) {
            table.get_sender(last.sender).record_gap(last);
        }
        // The hasher has a random key, so no earlier process has used this generation.
        table.transitions = Transitions::new(table.hasher.hash_subject("") as u64, cursor.position);
        table.transitions.start_generation(reader.get_end_cursor().position);
        table.position = cursor.position;
        *reader.shared.current_table.write() = table;
        follower.advance(cursor);
        let ceilings = Ceilings::default();
        Ok(Self { reader: reader.clone(), files, cursor, follower, ceilings, roster_change_count: None })
    }

    /// After a failed sync, only the disk shows what the files hold, so the updater must be loaded again.
    pub fn has_failed_sync(&self) -> bool {
        self.files.has_failed_sync
    }

    fn file_system(&self) -> &dyn FileSystem {
        &*self.reader.shared.file_system
    }

    fn start_block(&mut self) -> Result<BlockBuilder, StoreError> {
        self.write_block(self.files.get_first_number())?;
        let shared = &self.reader.shared;
        self.files.start_block(&*shared.file_system, |block| {
            for (&sender, table) in &shared.current_table.read().senders {
                if table.status != Status::default() {
                    block.add_change(&Change::Status(sender, table.status));
                }
                if table.absent_until_micros > 0 {
                    block.add_change(&Change::from_absence(sender, table.absent_until_micros));
                }
                if table.revoking_version > 0 {
                    block.add_change(&Change::Revocation(sender, table.revoking_version));
                }
            }
        })
    }

    /// Writes the table's unwritten block, if it has one.
    fn write_block(&mut self, first_file_number: u32) -> Result<(), StoreError> {
        let shared = &self.reader.shared;
        let Some(block) = shared.current_table.read().unwritten_block.clone() else { return Ok(()) };
        self.files.write_block(&*shared.file_system, &block, self.cursor, first_file_number)?;
        shared.current_table.write().unwritten_block = None;
        Ok(())
    }

    /// Records the cursor, and that no entry is in a file before `first_file_number`.
    fn write_empty_block(&mut self, first_file_number: u32) -> Result<(), StoreError> {
        let block = self.start_block()?;
        self.reader.shared.current_table.write().unwritten_block = Some(Arc::new(block));
        self.write_block(first_file_number)
    }

    /// Advances the table to `cursor` with `change`, and leaves the block to [`Self::write_block`].
    fn change_table(&mut self, cursor: Cursor, change: impl FnOnce(&mut Transaction<'_>)) -> Result<(), StoreError> {
        let mut block = self.start_block()?;
        let (reader, table) = (&self.reader, &mut *self.reader.shared.current_table.write());
        change(&mut Transaction { table, block: &mut block, reader, ceilings: &self.ceilings });
        (self.cursor, table.position) = (cursor, cursor.position);
        self.files.is_verified =
            self.files.is_verified || !table.senders.values().any(|table| table.is_unverified && table.fetch.is_some());
        table.unwritten_block = (!block.is_empty()).then(|| Arc::new(block));
        Ok(())
    }

    pub fn run_transaction(&mut self, change: impl FnOnce(&mut Transaction<'_>)) -> Result<(), StoreError> {
        self.advance_to(self.cursor, change)
    }

    /// The log can supply a record again, so it syncs nothing.
    fn advance_to(&mut self, cursor: Cursor, change: impl FnOnce(&mut Transaction<'_>)) -> Result<(), StoreError> {
        self.change_table(cursor, change)?;
        self.write_block(self.files.get_first_number())?;
        self.compact_files()
    }

    /// Applies the log up to `end`, and `rosters`, which have had `roster_change_count` changes.
    pub fn apply_log(
        &mut self,
        roster_change_count: u64,
        rosters: &RosterHistory,
        end: Cursor,
    ) -> Result<(), ReadError> {
        self.write_block(self.files.get_first_number())?;
        if self.roster_change_count != Some(roster_change_count) {
            self.ceilings.apply_rosters(rosters);
            let versions = list_revoking_versions(rosters);
            self.run_transaction(|transaction| transaction.apply_revocations(versions))?;
            self.roster_change_count = Some(roster_change_count);
        }
        let attributes = AttributeFilter { subjects: vec!["*".to_owned()], ..AttributeFilter::default() };
        let filter = Filter { attributes, ..Filter::default() };
        while self.cursor.position < end.position {
            match self.reader.search_entries(self.cursor..end, &filter, Direction::Forward, READ_OPTIONS) {
                Ok(page) if page.entries.is_empty() => {
                    (self.cursor, self.reader.shared.current_table.write().position) = (page.next, page.next.position);
                }
                Ok(page) => self.advance_to(page.next, |transaction| {
                    for entry in page.entries {
                        match entry.body {
                            EntryBody::Delivery(delivery) => transaction.apply_record(entry.cursor.position, delivery),
                            EntryBody::Gap(gap) => transaction.apply_gap(gap.last),
                        }
                    }
                })?,
                Err(ReadError::Pruned { .. }) => self.skip_pruned_records()?,
                Err(error) => return Err(error),
            }
        }
        self.reader.shared.current_table.write().roster_change_count = self.roster_change_count;
        Ok(())
    }

    fn skip_pruned_records(&mut self) -> Result<(), StoreError> {
        let (cursor, pruned_slots) = self.reader.get_pruned_frontier();
        tracing::info!("the current state lacks pruned records and will be fetched from peers");
        self.advance_to(cursor, |transaction| {
            pruned_slots.into_iter().for_each(|slot| transaction.apply_gap(slot));
            transaction.outdate_followers();
        })
    }

    /// Reads an entry that a query could not read, and starts its fetch if it is damaged.
    pub fn check_entry(&mut self, slot: Slot) -> Result<(), StoreError> {
        let location = self.reader.shared.current_table.read().find_location(slot);
        match location {
            Some(location) if read_location(self.file_system(), location)?.is_none() => {
                self.run_transaction(|transaction| transaction.remove_damaged_entry(slot))
            }
            _ => Ok(()),
        }
    }

    /// Syncs the state once the segment of the last synced position is closed, which lets retention prune that segment.
    pub fn release_segments(&mut self) -> Result<(), StoreError> {
        let active_position = self.reader.shared.state.read().active_segment().first_position;
        if self.files.synced_cursor.position < active_position.min(self.cursor.position) {
            self.sync_files()
        } else {
            Ok(())
        }
    }

    pub fn sync_files(&mut self) -> Result<(), StoreError> {
        self.write_block(self.files.get_first_number())?;
        if self.files.written_cursor != self.cursor {
            self.write_empty_block(self.files.get_first_number())?;
        }
        self.files.sync_last_file(&*self.reader.shared.file_system)?;
        self.follower.advance(self.cursor);
        Ok(())
    }

    /// If the files exceed their bound, copies the entries of the oldest one to the last one, and removes it. A step can
    /// free nothing, but it moves the entries that keep the oldest file behind the replaced ones.
    pub fn compact_files(&mut self) -> Result<(), StoreError> {
        let (file_number, table) = (self.files.get_first_number(), self.reader.shared.current_table.read());
        let stored_bytes = table.iter_layers().map(|table| table.stored_bytes).sum::<u64>();
        if self.files.get_total_size() <= 2 * (stored_bytes + FILE_SIZE) {
            return Ok(());
        }
        let mut entries = Vec::new();
        for (layer_index, layer) in table.iter_layers().enumerate() {
            for (&sender, table) in &layer.senders {
                let matches = table.entries.iter_unordered().filter(|entry| entry.location.file_number == file_number);
                entries.extend(matches.map(|entry| (layer_index > 0, sender, entry.clone())));
            }
        }
        drop(table);
        entries.sort_unstable_by_key(|(is_prefetched, _, entry)| (*is_prefetched, entry.location));
        let read_entry = |entry: &IndexEntry| read_location(self.file_system(), entry.location);
        let contents = entries.iter().map(|(.., entry)| read_entry(entry)).collect::<Result<Vec<_>, _>>()?;
        self.change_table(self.cursor, |transaction| {
            for ((is_prefetched, sender, entry), bytes) in entries.into_iter().zip(contents) {
                let Some(bytes) = bytes else {
                    transaction.remove_damaged_entry(Slot { sender, seq: entry.seq });
                    continue;
                };
                let location = transaction.block.add_data([bytes]);
                let change = Change::Insert(sender, Cow::Owned(IndexEntry { location, ..entry }));
                match transaction.table.overlay.as_mut().filter(|_| is_prefetched) {
                    Some(overlay) => overlay.table.apply_change(change),
                    None => transaction.apply_change(change),
                }
            }
        })?;
        self.write_empty_block(file_number + 1)?;
        self.sync_files()?;
        self.files.remove_files_before(&*self.reader.shared.file_system, file_number + 1)
    }
}
