//! The engine's view of the current state, and the jobs that it starts for fetches.

use nuhaven_proto::current_state::{
    Completeness, FetchedRange, ListedEntry, Listing, MAX_PULL_BYTES, MissingRange, SenderUsage, StateJob,
    StateJobResult, StateReply, StateRequest, StateStore, get_listing_size,
};
use nuhaven_proto::roster::RosterHistory;
use nuhaven_proto::types::{MemberId, MessageRef, Seq, Slot};

use super::transaction::{Transaction, get_recorded_end, has_reached_slot};
use super::{CurrentState, SelectedEntry, Table};
use crate::{Filter, ReadError};

/// Passes each job to a function, which must make another thread call [`CurrentState::run_job`].
pub struct EngineStateStore<F>(pub CurrentState, pub F);

impl Table {
    pub fn get_missing_range(&self, sender: MemberId) -> Option<MissingRange> {
        let table = self.senders.get(&sender)?;
        let (progress, last) = table.fetch.as_ref().zip(table.status.last_missing)?;
        Some(MissingRange { first: Slot { sender, seq: progress.first }, last, min_end: progress.min_end })
    }
}

impl<F: FnMut(StateJob) + Send> StateStore for EngineStateStore<F> {
    fn set_rosters(&mut self, rosters: &RosterHistory) {
        *self.0.rosters.lock() = rosters.clone();
    }

    fn read_usage(&self, sender: MemberId, unix_micros: u64, subjects: &[&str]) -> SenderUsage {
        let table = self.0.reader.shared.current_table.read();
        let Some(sender_table) = table.senders.get(&sender) else {
            return SenderUsage { payload_sizes: vec![None; subjects.len()], ..SenderUsage::default() };
        };
        let mut size = sender_table.size;
        let expired = sender_table.iter_expired(unix_micros).filter_map(|seq| sender_table.entries.get(seq));
        expired.for_each(|entry| size -= entry.get_size());
        let get_payload_size = |subject: &&str| {
            let entry = sender_table.find_entry(table.hasher.hash_subject(subject))?;
            (unix_micros < entry.expires_micros).then_some(entry.payload_size.into())
        };
        SenderUsage {
            last_seq: sender_table.last_seq,
            size,
            payload_sizes: subjects.iter().map(get_payload_size).collect(),
        }
    }

    fn list_missing_ranges(&self, first_sender: MemberId, max_count: usize) -> Vec<MissingRange> {
        let table = self.0.reader.shared.current_table.read();
        let senders = table.senders.range(first_sender..).chain(table.senders.range(..first_sender));
        let incomplete = senders.filter(|(_, table)| table.fetch.is_some());
        incomplete.filter_map(|(&sender, _)| table.get_missing_range(sender)).take(max_count).collect()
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
            StateJob::Answer(StateRequest::List(ranges)) => {
                StateJobResult::Answered(self.list_ranges(&ranges).ok().map(StateReply::Listings))
            }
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
        let result = self.use_updater(|updater, rosters| {
            updater.run_transaction(rosters, |transaction| {
                ranges.into_iter().for_each(|range| apply_range(transaction, range));
            })
        });
        result.unwrap_or_else(|error| tracing::warn!(%error, "cannot store fetched entries of the current state"));
        StateJobResult::Applied
    }

    fn list_ranges(&self, ranges: &[MissingRange]) -> Result<Vec<Option<Listing>>, ReadError> {
        // This precedes the application of the log, so that the table has come at least as far.
        let has_reached = |range: &MissingRange| {
            get_recorded_end(&self.reader, range.first.sender) >= range.min_end
                && has_reached_slot(&self.reader, Slot { seq: range.last, ..range.first })
        };
        let reached = Vec::from_iter(ranges.iter().map(|range| has_reached(range).then_some(range)));
        self.use_updater(|_, rosters| {
            let table = self.reader.shared.current_table.read();
            let create_listing = |range: &MissingRange| {
                let Slot { sender, seq: first } = range.first;
                rosters.current().roster().get_active(sender)?;
                let table = table.senders.get(&sender);
                let completeness = match table.map(|table| table.status).unwrap_or_default() {
                    status if status.last_missing >= Some(first) => Completeness::Missing,
                    status if status.last_partial >= Some(first) => Completeness::Partial,
                    _ => Completeness::Complete,
                };
                let entries = table.into_iter().flat_map(|table| table.entries.iter_range(first..=range.last));
                let entries =
                    entries.map(|entry| ListedEntry { seq: entry.seq, id: entry.id, size: entry.message_size });
                let entries = entries.take(get_listing_size(ranges.len())).collect();
                Some(Listing { completeness, end: get_recorded_end(&self.reader, sender), entries })
            };
            Ok(reached.into_iter().map(|range| create_listing(range?)).collect())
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
