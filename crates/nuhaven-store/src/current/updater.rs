//! Keeps the table and its files up with the log.

use std::borrow::Cow;

use nuhaven_proto::message::AttributeFilter;
use nuhaven_proto::roster::{RosterHash, RosterHistory};
use nuhaven_proto::types::Slot;

use super::files::{BlockBuilder, FILE_SIZE, Files, read_range};
use super::revocations::list_revoking_versions;
use super::table::{Change, IndexEntry, Status};
use super::transaction::{Transaction, create_progress};
use super::transitions::Transitions;
use crate::{Cursor, Direction, EntryBody, FileSystem, Filter, Follower, ReadError, ReadOptions, Reader, StoreError};

const READ_OPTIONS: ReadOptions = ReadOptions { max_count: 1024, max_bytes: 1 << 20, with_payload: true };

/// After a failed write the table is ahead of the files, so the updater must be loaded again.
pub struct Updater {
    reader: Reader,
    files: Files,
    /// The log is applied up to it.
    pub cursor: Cursor,
    pub transitions: Transitions,
    /// Keeps the records that a crash would make this updater read again.
    follower: Follower,
    /// The current roster and the highest missing version of the rosters whose revocations are applied.
    applied_rosters: Option<(RosterHash, Option<u16>)>,
}

impl Updater {
    pub fn load(reader: &Reader) -> Result<Self, StoreError> {
        let first_cursor = reader.shared.state.read().get_cursor(0);
        let file_system = &*reader.shared.file_system;
        let (mut files, mut table) = Files::load(file_system, first_cursor)?;
        let check_result = crate::reader::check_cursor(&reader.shared.state.read(), files.written_cursor);
        if matches!(check_result, Err(ReadError::UnknownHistory { .. })) {
            tracing::warn!("the current state is from another log and is built again");
            files.remove_all(file_system, first_cursor)?;
            table = Default::default();
        }
        for (&sender, sender_table) in &mut table.senders {
            sender_table.fetch = sender_table.status.last_missing.map(|_| create_progress(reader, sender));
        }
        *reader.shared.current_table.write() = table;
        let cursor = files.written_cursor;
        let (transitions, follower) = (Transitions::new(cursor.position), reader.register_follower(cursor));
        Ok(Self { reader: reader.clone(), files, cursor, transitions, follower, applied_rosters: None })
    }

    fn file_system(&self) -> &dyn FileSystem {
        &*self.reader.shared.file_system
    }

    fn start_block(&mut self) -> Result<BlockBuilder, StoreError> {
        let shared = &self.reader.shared;
        self.files.start_block(&*shared.file_system, |block| {
            for (&sender, table) in &shared.current_table.read().senders {
                if table.status != Status::default() {
                    block.add_change(&Change::Status(sender, table.status));
                }
                if table.revoking_version > 0 {
                    block.add_change(&Change::Revocation(sender, table.revoking_version));
                }
            }
        })
    }

    fn write_block(&mut self, block: BlockBuilder, first_file_number: u32) -> Result<(), StoreError> {
        self.files.write_block(&*self.reader.shared.file_system, block, self.cursor, first_file_number)
    }

    fn create_block(
        &mut self,
        rosters: &RosterHistory,
        change: impl FnOnce(&mut Transaction<'_>),
    ) -> Result<BlockBuilder, StoreError> {
        let mut block = self.start_block()?;
        let (reader, table) = (&self.reader, &mut *self.reader.shared.current_table.write());
        change(&mut Transaction { table, block: &mut block, transitions: &mut self.transitions, reader, rosters });
        Ok(block)
    }

    /// The log can supply a record again, so it syncs nothing.
    pub fn run_transaction(
        &mut self,
        rosters: &RosterHistory,
        change: impl FnOnce(&mut Transaction<'_>),
    ) -> Result<(), StoreError> {
        let block = self.create_block(rosters, change)?;
        if !block.is_empty() {
            self.write_block(block, self.files.get_first_number())?;
        }
        // A step can free nothing, but it moves the entries that keep the oldest file behind the replaced ones.
        let stored_bytes =
            self.reader.shared.current_table.read().iter_layers().map(|table| table.stored_bytes).sum::<u64>();
        if self.files.get_total_size() > 2 * (stored_bytes + FILE_SIZE) {
            self.compact_first_file(rosters)?;
        }
        Ok(())
    }

    /// Applies the log up to `end`. The outer error is a failed write, and the inner one a failed read.
    pub fn apply_log(&mut self, rosters: &RosterHistory, end: Cursor) -> Result<Result<(), ReadError>, StoreError> {
        let held_rosters = (rosters.current().hash(), rosters.find_missing_version());
        if self.applied_rosters.replace(held_rosters) != Some(held_rosters) {
            let versions = list_revoking_versions(rosters);
            self.run_transaction(rosters, |transaction| transaction.apply_revocations(versions))?;
        }
        let attributes = AttributeFilter { subjects: vec!["*".to_owned()], ..AttributeFilter::default() };
        let filter = Filter { attributes, ..Filter::default() };
        while self.cursor.position < end.position {
            let page = match self.reader.search_entries(self.cursor..end, &filter, Direction::Forward, READ_OPTIONS) {
                Ok(page) => page,
                Err(ReadError::Pruned { .. }) => {
                    self.skip_pruned_records(rosters)?;
                    continue;
                }
                Err(error) => return Ok(Err(error)),
            };
            self.cursor = page.next;
            if !page.entries.is_empty() {
                self.run_transaction(rosters, |transaction| {
                    for entry in page.entries {
                        match entry.body {
                            EntryBody::Delivery(delivery) => transaction.apply_record(entry.cursor.position, delivery),
                            EntryBody::Gap(gap) => transaction.mark_missing(gap.last),
                        }
                    }
                })?;
            }
        }
        Ok(Ok(()))
    }

    fn skip_pruned_records(&mut self, rosters: &RosterHistory) -> Result<(), StoreError> {
        let pruned_slots;
        (self.cursor, pruned_slots) = self.reader.get_pruned_frontier();
        self.transitions = Transitions::new(self.cursor.position);
        tracing::info!("the current state lacks pruned records and will be fetched from peers");
        self.run_transaction(rosters, |transaction| {
            pruned_slots.into_iter().for_each(|slot| transaction.mark_missing(slot))
        })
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
        if self.files.written_cursor != self.cursor {
            let block = self.start_block()?;
            self.write_block(block, self.files.get_first_number())?;
        }
        self.files.sync_last_file(&*self.reader.shared.file_system)?;
        self.follower.advance(self.cursor);
        Ok(())
    }

    /// Copies the entries of the oldest file to the last one, and removes it.
    fn compact_first_file(&mut self, rosters: &RosterHistory) -> Result<(), StoreError> {
        let (file_number, table) = (self.files.get_first_number(), self.reader.shared.current_table.read());
        let mut entries = Vec::new();
        for (layer_index, layer) in table.iter_layers().enumerate() {
            for (&sender, table) in &layer.senders {
                let matches = table.entries.iter_unordered().filter(|entry| entry.location.file_number == file_number);
                entries.extend(matches.map(|entry| (layer_index > 0, sender, entry.clone())));
            }
        }
        drop(table);
        entries.sort_unstable_by_key(|(is_prefetched, _, entry)| (*is_prefetched, entry.location));
        let read_entry = |entry: &IndexEntry| read_range(self.file_system(), file_number, entry.location.get_range());
        let contents = entries.iter().map(|(.., entry)| read_entry(entry)).collect::<Result<Vec<_>, _>>()?;
        let block = self.create_block(rosters, |transaction| {
            for ((is_prefetched, sender, entry), bytes) in entries.into_iter().zip(contents) {
                let Some(bytes) = bytes.filter(|bytes| entry.location.is_intact(bytes)) else {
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
        self.write_block(block, file_number + 1)?;
        self.sync_files()?;
        self.files.remove_files_before(&*self.reader.shared.file_system, file_number + 1)
    }
}
