//! The entries that a node has fetched before their records. Only a provisional query shows them, so they cannot change a
//! complete answer. The files have their messages and no change that names them, so a restart forgets them.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use nuhaven_proto::current_state::FetchedRange;
use nuhaven_proto::types::{MemberId, Seq, Slot};

use super::missing::has_reached_slot;
use super::table::{Change, IndexEntry, Table};
use super::transaction::Transaction;
use crate::Reader;

#[derive(Default)]
pub struct Overlay {
    pub table: Table,
    /// In these ranges of a sender, `table` has all of its entries. They are ascending and disjoint.
    listed: BTreeMap<MemberId, Vec<RangeInclusive<Seq>>>,
}

impl Overlay {
    /// Returns whether it replaces or ends an entry that the log has yielded.
    pub fn hides_entry(&self, sender: MemberId, entry: &IndexEntry) -> bool {
        self.listed.get(&sender).is_some_and(|ranges| ranges.iter().any(|range| range.contains(&entry.seq)))
            || self.table.find_subject(sender, &entry.subject).is_some()
    }

    /// Removes the entry that the record in `slot` replaces.
    pub fn handle_record(&mut self, Slot { sender, seq }: Slot, subject: &str) {
        if let Some(replaced) = self.table.find_subject(sender, subject).filter(|entry| entry.seq < seq) {
            self.table.apply_change(Change::Remove(sender, replaced.seq));
        }
    }

    /// Lists the senders whose listed ranges the log has passed.
    pub fn list_reached_senders(&self, reader: &Reader) -> Vec<MemberId> {
        let is_reached = |&(&sender, ranges): &(&MemberId, &Vec<RangeInclusive<Seq>>)| {
            ranges.iter().all(|range| has_reached_slot(reader, Slot { sender, seq: *range.end() }))
        };
        self.listed.iter().filter(is_reached).map(|(&sender, _)| sender).collect()
    }

    fn add_listed_range(&mut self, sender: MemberId, range: RangeInclusive<Seq>) {
        let ranges = self.listed.entry(sender).or_default();
        ranges.push(range);
        ranges.sort_by_key(|range| *range.start());
        ranges.dedup_by(|next, previous| {
            let is_adjacent = next.start().0 <= previous.end().0.saturating_add(1);
            if is_adjacent {
                *previous = *previous.start()..=*previous.end().max(next.end());
            }
            is_adjacent
        });
    }
}

impl Table {
    pub fn remove_from_overlay(&mut self, senders: impl IntoIterator<Item = MemberId>) {
        let Some(mut overlay) = self.overlay.take() else { return };
        for sender in senders {
            overlay.table.remove_sender(sender);
            overlay.listed.remove(&sender);
        }
        self.overlay = Some(overlay).filter(|overlay| !overlay.listed.is_empty());
    }
}

impl Transaction<'_> {
    pub fn apply_prefetched_range(&mut self, fetched: FetchedRange, unix_micros: u64) {
        let (sender, listed) = (fetched.range.first.sender, fetched.range.first.seq..=fetched.last);
        let entries = self.collect_entries(&fetched, unix_micros, |table, subject, seq| {
            table.find_subject(sender, subject).is_none_or(|entry| entry.seq <= seq)
        });
        let overlay = self.table.overlay.get_or_insert_default();
        let table = &mut overlay.table;
        for seq in Vec::from_iter(table.get_sender(sender).entries.iter_range(listed.clone()).map(|entry| entry.seq)) {
            table.apply_change(Change::Remove(sender, seq));
        }
        for entry in entries {
            if table.find_subject(sender, &entry.subject).is_none_or(|other| other.seq < entry.seq) {
                table.apply_change(Change::Insert(sender, Cow::Owned(entry)));
            }
        }
        overlay.add_listed_range(sender, listed);
    }
}
