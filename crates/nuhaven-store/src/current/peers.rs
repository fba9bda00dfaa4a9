//! The engine's view of the current state, and the jobs that it starts for fetches.

use std::collections::BTreeSet;

use nuhaven_proto::current_state::{
    Completeness, FetchedRange, ListedEntry, Listing, MAX_PULL_BYTES, MissingRange, SenderUsage, StateJob,
    StateJobResult, StateReply, StateRequest, StateStore, get_listing_size,
};
use nuhaven_proto::roster::RosterHistory;
use nuhaven_proto::types::{MemberId, MessageId, MessageRef, Seq, Slot};

use super::missing::{FetchProgress, get_recorded_end, has_reached_slot};
use super::table::SenderTable;
use super::transaction::Transaction;
use super::{CurrentState, SelectedEntry, Table};
use crate::{Filter, ReadError};

/// Passes each job to a function, which must make another thread call [`CurrentState::run_job`].
pub struct EngineStateStore<F>(pub CurrentState, pub F);

impl Table {
    fn find_payload_size(&self, sender: MemberId, unix_micros: u64, subject: &str) -> Option<u64> {
        let entry = self.find_subject(sender, subject)?;
        (unix_micros < entry.expires_micros).then_some(entry.payload_size.into())
    }
}

impl<F: FnMut(StateJob) + Send> StateStore for EngineStateStore<F> {
    fn set_rosters(&mut self, rosters: &RosterHistory) {
        let mut held = self.0.rosters.lock();
        *held = (held.0 + 1, rosters.clone());
    }

    fn set_unconfirmed_senders(&mut self, senders: BTreeSet<MemberId>) {
        let table = &self.0.reader.shared.current_table;
        if table.read().unconfirmed_senders != senders {
            table.write().unconfirmed_senders = senders;
            self.0.outdate_followers();
        }
    }

    fn check_absent_entries(&mut self, unix_micros: u64) {
        let (reader, table) = (&self.0.reader, &self.0.reader.shared.current_table);
        let has_changed = |table: &SenderTable| table.has_absent_entries != (unix_micros < table.absent_until_micros);
        if !table.read().senders.values().any(has_changed) {
            return;
        }
        for (&sender, table) in table.write().senders.iter_mut().filter(|(_, table)| has_changed(table)) {
            table.has_absent_entries ^= true;
            if table.status == Default::default() {
                table.fetch = FetchProgress::new(reader, sender, table);
            }
        }
        self.0.outdate_followers();
    }

    fn expect_cited_gap(&mut self, last: Slot) {
        self.0.reader.shared.current_table.write().cited_gaps.insert(last);
    }

    fn get_end_position(&self) -> u64 {
        self.0.reader.get_end_cursor().position
    }

    fn poll_position(&self, position: u64) -> bool {
        let table = self.0.reader.shared.current_table.read();
        let is_applied = table.position >= position && table.roster_change_count.is_some();
        if !is_applied {
            self.0.requests.wake_writer();
        }
        is_applied
    }

    fn is_fetching(&self) -> bool {
        self.0.reader.shared.current_table.read().is_fetching()
    }

    fn find_by_id(&self, id: MessageId) -> Option<MessageRef> {
        self.0.find_by_id(id)
    }

    fn get_applied_seq(&self, sender: MemberId) -> Seq {
        self.0.reader.shared.current_table.read().senders.get(&sender).map_or(Seq(0), |table| table.last_seq)
    }

    fn find_payload_size(&self, sender: MemberId, unix_micros: u64, subject: &str) -> Option<u64> {
        self.0.reader.shared.current_table.read().find_payload_size(sender, unix_micros, subject)
    }

    fn read_usage(&self, sender: MemberId, unix_micros: u64, subjects: &[&str]) -> SenderUsage {
        let table = self.0.reader.shared.current_table.read();
        let sender_table = table.senders.get(&sender);
        let mut size = sender_table.map(|table| table.size).unwrap_or_default();
        sender_table
            .into_iter()
            .flat_map(|table| table.iter_expired(unix_micros))
            .for_each(|(_, expired)| size -= expired);
        let payload_sizes =
            subjects.iter().map(|subject| table.find_payload_size(sender, unix_micros, subject)).collect();
        SenderUsage { size, payload_sizes }
    }

    fn get_missing_range(&self, sender: MemberId) -> Option<MissingRange> {
        let table = self.0.reader.shared.current_table.read();
        table.get_status(sender).last_missing.and_then(|_| table.get_missing_range(sender))
    }

    fn list_ranges(&self, completeness: Completeness, first_sender: MemberId, max_count: usize) -> Vec<MissingRange> {
        let table = self.0.reader.shared.current_table.read();
        let senders = table.senders.range(first_sender..).chain(table.senders.range(..first_sender));
        let get_class = |table: &SenderTable| match table.status.get_completeness(Seq(0)) {
            // Absent entries block no answer, like those of a partial sender.
            Completeness::Complete if !table.is_unverified => Completeness::Partial,
            class => class,
        };
        let marked = senders.filter(|(_, table)| table.fetch.is_some() && get_class(table) == completeness);
        marked.filter_map(|(&sender, _)| table.get_missing_range(sender)).take(max_count).collect()
    }

    fn get_durable_end(&self, sender: MemberId) -> Seq {
        get_recorded_end(&self.0.reader, sender)
    }

    fn contains_entry(&self, reference: MessageRef) -> bool {
        self.0.reader.shared.current_table.read().iter_layers().any(|table| table.find_entry(reference).is_some())
    }

    fn start_job(&mut self, job: StateJob) {
        (self.1)(job);
    }
}

impl CurrentState {
    /// A requester asks again after a failure, and so does this node's own fetch.
    pub fn run_job(&self, job: StateJob, unix_micros: u64) -> StateJobResult {
        match job {
            StateJob::Answer(StateRequest::List(ranges, requester_micros)) => StateJobResult::Answered(
                self.list_ranges(&ranges, unix_micros, requester_micros.unwrap_or(unix_micros)).ok(),
            ),
            StateJob::Answer(StateRequest::Pull(references)) => {
                StateJobResult::Answered(Some(StateReply::Messages(self.read_originals(&references))))
            }
            StateJob::Apply(ranges) => {
                self.apply_ranges(ranges, |transaction, range| transaction.apply_fetched_range(range, unix_micros))
            }
            StateJob::ApplyPrefetched(ranges) => {
                self.apply_ranges(ranges, |transaction, range| transaction.apply_prefetched_range(range, unix_micros))
            }
        }
    }

    fn apply_ranges(
        &self,
        ranges: Vec<FetchedRange>,
        apply_range: impl Fn(&mut Transaction<'_>, FetchedRange),
    ) -> StateJobResult {
        let result = self.use_updater(|updater| {
            Ok(updater
                .run_transaction(|transaction| ranges.into_iter().for_each(|range| apply_range(transaction, range)))?)
        });
        result.unwrap_or_else(|error| tracing::warn!(%error, "cannot store fetched entries of the current state"));
        StateJobResult::Applied
    }

    fn list_ranges(
        &self,
        ranges: &[MissingRange],
        unix_micros: u64,
        requester_micros: u64,
    ) -> Result<StateReply, ReadError> {
        // This precedes the application of the log, so that the table has come at least as far.
        let has_reached = |range: &MissingRange| {
            // A gap over carriers may record none of their originals. The requester's last carrier then stands for `min_end`.
            let is_skipped = self
                .reader
                .shared
                .state
                .read()
                .log
                .recorded
                .is_below_carrier_gap(Slot { seq: range.min_end, ..range.first });
            (get_recorded_end(&self.reader, range.first.sender) >= range.min_end
                || is_skipped && range.last > range.min_end)
                && has_reached_slot(&self.reader, Slot { seq: range.last, ..range.first })
        };
        let reached = Vec::from_iter(ranges.iter().map(|range| has_reached(range).then_some(range)));
        self.use_updater(|_| {
            let (rosters, table) = (self.rosters.lock().1.clone(), self.reader.shared.current_table.read());
            let mut absent_until_micros = 0;
            let mut create_listing = |range: &MissingRange| {
                let Slot { sender, seq: first } = range.first;
                rosters.current().roster().get_active(sender)?;
                let (mut completeness, table) =
                    (table.get_status(sender).get_completeness(first), table.senders.get(&sender));
                // A fetch need not pull what has expired by the clocks of the sender, the requester and this node. If one
                // listing decides, those can be two hosts, so it omits nothing.
                let is_decisive = rosters.current().roster().thresholds.feedback_threshold == 1;
                let expired_micros = table
                    .filter(|_| !is_decisive)
                    .map(|table| table.get_last_timestamp_micros().min(unix_micros).min(requester_micros));
                match table.filter(|_| completeness == Completeness::Complete) {
                    Some(table) if requester_micros < table.absent_until_micros => completeness = Completeness::Partial,
                    Some(table) => {
                        let omitted_micros = table.find_last_expiry(expired_micros.unwrap_or(0));
                        absent_until_micros = omitted_micros.max(table.absent_until_micros).max(absent_until_micros);
                    }
                    None => {}
                }
                let entries = table.into_iter().flat_map(|table| table.entries.iter_range(first..=range.last));
                let entries = entries.filter(|entry| Some(entry.expires_micros) > expired_micros);
                let entries =
                    entries.map(|entry| ListedEntry { seq: entry.seq, id: entry.id, size: entry.message_size });
                let entries = entries.take(get_listing_size(ranges.len())).collect();
                Some(Listing { completeness, end: get_recorded_end(&self.reader, sender), entries })
            };
            let listings = reached.into_iter().map(|range| create_listing(range?)).collect();
            Ok(StateReply::Listings(listings, Some(absent_until_micros)))
        })
    }

    /// Returns nothing if one of them cannot be read.
    fn read_originals(&self, references: &[MessageRef]) -> Vec<bytes::Bytes> {
        let (table, mut entries, mut byte_count) = (self.reader.shared.current_table.read(), Vec::new(), 0);
        for (slot, entry) in
            references.iter().filter_map(|&reference| Some((reference.slot, table.find_entry(reference)?)))
        {
            byte_count += entry.message_size as usize;
            if byte_count > MAX_PULL_BYTES && !entries.is_empty() {
                break;
            }
            entries.push(SelectedEntry { slot, location: entry.location });
        }
        drop(table);
        let deliveries = self.read_entries(&entries, &Filter::default()).unwrap_or_default().into_iter();
        let encode = |(_, crate::Delivery { header, payload, .. })| {
            [&header.to_original().bytes()[..], &payload.unwrap_or_default()].concat().into()
        };
        deliveries.map(encode).collect()
    }
}
