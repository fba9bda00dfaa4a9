//! The ranges of a sender's updates for which the table is unproven, and how fetched listings change them.

use std::borrow::Cow;

use foldhash::HashMap;
use nuhaven_proto::current_state::{FetchedRange, MissingRange};
use nuhaven_proto::message::Header;
use nuhaven_proto::storage::DeliveryNotes;
use nuhaven_proto::types::{MemberId, MessageRef, Seq, Slot};

use super::table::{Change, IndexEntry, SenderTable, Status, Summary, Table};
use super::transaction::Transaction;
use crate::Reader;

/// All fetches together remember the subjects of this many records, in up to 9 MB. Each further such number of records,
/// which takes a minute at peak load, voids one round.
const MAX_UPDATED_SUBJECTS: usize = 1 << 17;

/// One pass of the fetch over a sender's unproven entries. A restart begins it again.
pub struct FetchProgress {
    /// The entries from `first` to `last` remain to be listed.
    first: Seq,
    last: Seq,
    /// A page ends here, because the peers that share this node's earlier loss may have all later entries.
    previous_partial: Option<Seq>,
    /// The value of [`Status::last_partial`] after this pass.
    last_partial: Option<Seq>,
    /// The value of [`SenderTable::absent_until_micros`] after a verification.
    absent_until_micros: u64,
    /// The pass is for unverified or absent entries without a mark. It only adds: the peers may have lost entries too.
    is_verification: bool,
    min_end: Seq,
    /// The last record of each subject hash since `min_end` was set. No listing overrides it.
    updated_subjects: HashMap<u128, Seq>,
}

/// Returns the highest original of `sender` that the durable log has recorded.
pub fn get_recorded_end(reader: &Reader, sender: MemberId) -> Seq {
    reader.shared.state.read().log.recorded.get_chains(sender).last().map_or(Seq(0), |chain| chain.last.seq)
}

/// `slot` may be a carrier's.
pub fn has_reached_slot(reader: &Reader, slot: Slot) -> bool {
    get_recorded_end(reader, slot.sender) >= slot.seq || reader.contains_slot(slot)
}

/// The chains of message format 1 precede subjects, so their loss leaves the state complete.
pub fn can_have_subject(seq: Seq) -> bool {
    seq.incarnation() >= Seq::MIN_TERM
}

impl FetchProgress {
    /// Returns `None` if `table` has no mark, and no unverified or absent entry.
    pub fn new(reader: &Reader, sender: MemberId, table: &SenderTable) -> Option<Self> {
        let (status, min_end) = (table.status, get_recorded_end(reader, sender));
        let is_verification = status == Status::default();
        let is_unverified = (table.is_unverified || table.has_absent_entries)
            && can_have_subject(min_end)
            && !table.is_revoked(min_end);
        let last = status.last_missing.max(status.last_partial).or(is_unverified.then_some(min_end))?;
        let state = reader.shared.state.read();
        // A member that has skipped the carrier of `min_end` may know only the carrier's slot.
        let last_slot = state.log.frontier.chains_of(sender).next_back().map(|chain| chain.last.seq);
        let last = last_slot.filter(|seq| seq.is_carrier()).map_or(last, |seq| seq.max(last));
        // Release 0.9.0 lists a range as partial if it starts in a pruned chain of message format 1.
        let ends = state.log.recorded.get_chains(sender).iter().map(|chain| chain.last.seq);
        let first = ends.take_while(|&end| end < last && !can_have_subject(end)).last().map_or(0, |end| end.0 + 1);
        let (previous_partial, updated_subjects) = (status.last_partial, HashMap::default());
        Some(Self {
            first: Seq(first),
            last,
            previous_partial,
            last_partial: None,
            absent_until_micros: 0,
            is_verification,
            min_end,
            updated_subjects,
        })
    }
}

impl SenderTable {
    /// Returns whether a gap over carriers may have skipped a later update. A chain holds its own carriers in order.
    pub fn may_precede_gap(&self, header: &Header) -> bool {
        let own_chain = header.slot().chain().seq;
        self.skipped_carrier_chains.range(header.origin_slot().seq..).any(|&chain| chain != own_chain)
    }

    pub fn record_gap(&mut self, last: Slot) {
        self.skipped_carrier_chains.extend(last.seq.is_carrier().then_some(last.chain().seq));
    }
}

impl Table {
    /// Returns the next range to list, if the sender has a mark.
    pub fn get_missing_range(&self, sender: MemberId) -> Option<MissingRange> {
        let &FetchProgress { first, last, previous_partial, min_end, .. } =
            self.senders.get(&sender)?.fetch.as_ref()?;
        let last = previous_partial.filter(|seq| (first..last).contains(seq)).unwrap_or(last);
        Some(MissingRange { first: Slot { sender, seq: first }, last, min_end })
    }

    /// Keeps the listings that precede the record in `slot` from overriding it.
    pub fn record_subject(&mut self, reader: &Reader, slot: Slot, subject_hash: u128) {
        let Some(fetch) = &mut self.get_sender(slot.sender).fetch else { return };
        let seq = fetch.updated_subjects.entry(subject_hash).or_default();
        *seq = slot.seq.max(*seq);
        self.updated_subject_count = (self.updated_subject_count + 1) % MAX_UPDATED_SUBJECTS;
        if self.updated_subject_count == 0 {
            for (&sender, table) in &mut self.senders {
                let Some(fetch) = &mut table.fetch else { continue };
                (fetch.min_end, fetch.updated_subjects) = (get_recorded_end(reader, sender), HashMap::default());
            }
        }
    }
}

impl Transaction<'_> {
    pub fn set_status(&mut self, sender: MemberId, status: Status) {
        let previous = self.table.get_sender(sender).status;
        if status != previous {
            self.apply_change(Change::Status(sender, status));
        }
        if status.get_coverage() != previous.get_coverage() {
            self.outdate_followers();
        }
    }

    /// Starts a pass over the sender's marks, if it has any.
    pub fn restart_fetch(&mut self, sender: MemberId) {
        let table = self.table.get_sender(sender);
        table.fetch = FetchProgress::new(self.reader, sender, table);
    }

    /// `last` is the last slot of a gap, or of a chain's pruned records.
    pub fn apply_gap(&mut self, last: Slot) {
        self.table.get_sender(last.sender).record_gap(last);
        if self.table.cited_gaps.remove(&last) { self.mark_unproven(last) } else { self.mark_missing(last) }
    }

    /// Like [`Self::mark_missing`] for a cause that a hostile sender can create at every node. Answers name the sender during
    /// the fetch, and wait for it only if the sender was missing already.
    pub fn mark_unproven(&mut self, last: Slot) {
        let previous = self.table.get_status(last.sender);
        self.mark_missing(last);
        if previous.last_missing.is_none() {
            let last_missing = self.table.get_status(last.sender).last_missing;
            self.set_status(
                last.sender,
                Status { last_missing, last_partial: previous.last_partial.max(last_missing) },
            );
        }
    }

    /// Makes the entries of a sender up to `last` subject to a fetch.
    pub fn mark_missing(&mut self, Slot { sender, seq: last }: Slot) {
        let table = self.table.get_sender(sender);
        if can_have_subject(last) && !table.is_revoked(last) {
            let status = Status { last_missing: table.status.last_missing.max(Some(last)), ..table.status };
            self.set_status(sender, status);
            self.restart_fetch(sender);
        }
    }

    /// Records that the table lacks the update in a slot. A running pass continues, so that no sender can prolong it.
    pub fn mark_partial(&mut self, Slot { sender, seq }: Slot) {
        let status = self.table.get_sender(sender).status;
        self.set_status(sender, Status { last_partial: status.last_partial.max(Some(seq)), ..status });
        match &mut self.table.get_sender(sender).fetch {
            Some(fetch) => fetch.last_partial = fetch.last_partial.max(Some(seq)),
            None => self.restart_fetch(sender),
        }
    }

    /// Records that the table lacks an entry of `sender` that expires at `expires_micros`.
    pub fn mark_absent(&mut self, sender: MemberId, expires_micros: u64) {
        let table = self.table.get_sender(sender);
        if let Some(fetch) = &mut table.fetch {
            fetch.absent_until_micros = fetch.absent_until_micros.max(expires_micros);
        }
        if expires_micros > table.absent_until_micros {
            self.apply_change(Change::from_absence(sender, expires_micros));
        }
    }

    pub fn remove_damaged_entry(&mut self, slot: Slot) {
        tracing::warn!(?slot, "an entry of the current state is damaged and will be fetched from peers");
        if let Some(overlay) = &mut self.table.overlay {
            overlay.table.apply_change(Change::Remove(slot.sender, slot.seq));
        }
        if self.table.get_sender(slot.sender).entries.get(slot.seq).is_some() {
            self.apply_change(Change::Remove(slot.sender, slot.seq));
            self.mark_missing(slot);
        }
    }

    /// Returns the entries of `fetched` whose subject and `seq` pass `is_needed`, from the table, its overlay or the messages.
    pub fn collect_entries(
        &mut self,
        fetched: &FetchedRange,
        unix_micros: u64,
        is_needed: impl Fn(&Table, &str, Seq) -> bool,
    ) -> Vec<IndexEntry> {
        let collect_entry = |&reference: &MessageRef| {
            let Slot { sender, seq } = reference.slot;
            if self.table.get_sender(sender).is_revoked(seq) || !can_have_subject(seq) {
                return None;
            }
            if let Some(entry) = self.table.iter_layers().find_map(|table| table.find_entry(reference)) {
                return is_needed(self.table, &entry.subject, seq).then(|| entry.clone());
            }
            let message = fetched.find_message(reference)?;
            let (header, values) = (message.header(), message.header().attribute_values());
            values.subject.filter(|subject| is_needed(self.table, subject, seq))?;
            let unverified_links = (0..header.links().len()).fold(0, |mask, index| mask | 1 << index);
            let notes =
                DeliveryNotes { delivered_at_micros: unix_micros, unverified_links, ..DeliveryNotes::default() };
            Some(self.create_entry(&(0, notes), (header, message.payload()), &values, Summary::new(header, &values)))
        };
        fetched.entries.iter().filter_map(collect_entry).collect()
    }

    /// Has no effect if the missing range has changed since the fetch asked for it.
    pub fn apply_fetched_range(&mut self, fetched: FetchedRange, unix_micros: u64) {
        let FetchedRange { range, mut last, ref entries, is_partial, .. } = fetched;
        let (sender, hasher) = (range.first.sender, self.table.hasher);
        if self.table.get_missing_range(sender) != Some(range) {
            return;
        }
        // An entry that the fetch did not pull may have been found damaged since. One that an update has replaced is absent
        // from the next listings.
        let is_absent = |reference: &&MessageRef| {
            self.table.iter_layers().all(|table| table.find_entry(**reference).is_none())
                && fetched.find_message(**reference).is_none()
        };
        match entries.iter().find(is_absent).map(|absent| absent.slot.seq) {
            Some(seq) if seq == range.first.seq => return,
            Some(seq) => last = Seq(seq.0 - 1),
            None => {}
        }
        let table = self.table.get_sender(sender);
        let mut progress = table.fetch.take().expect("a missing range has a progress");
        let get_updated_seq = |subject: &str| progress.updated_subjects.get(&hasher.hash_subject(subject)).copied();
        // Without a proof that an entry has ended, this node may hold its last copy.
        let has_ended = |entry: &&IndexEntry| {
            let reference = MessageRef { slot: Slot { sender, seq: entry.seq }, id: entry.id };
            !is_partial
                && !progress.is_verification
                && entries.binary_search(&reference).is_err()
                && get_updated_seq(&entry.subject) < Some(entry.seq)
        };
        let ended = table.entries.iter_range(range.first.seq..=last).filter(has_ended);
        let ended_seqs = Vec::from_iter(ended.map(|entry| entry.seq));
        let mut has_changed = !ended_seqs.is_empty();
        ended_seqs.into_iter().for_each(|seq| self.apply_change(Change::Remove(sender, seq)));
        let is_needed = |table: &Table, subject: &str, seq| {
            seq <= last
                && get_updated_seq(subject) <= Some(seq)
                && table.find_subject(sender, subject).is_none_or(|entry| entry.seq < seq)
        };
        // A complete range fits the ceiling of an honest member, so the table stays within twice the ceiling.
        for entry in self.collect_entries(&fetched, unix_micros, is_needed) {
            let (subject_hash, expired_micros) =
                (hasher.hash_subject(&entry.subject), entry.summary.get_timestamp_micros().min(unix_micros));
            if !is_partial || self.try_make_room(sender, subject_hash, entry.get_size(), expired_micros) {
                self.apply_change(Change::Insert(sender, Cow::Owned(entry)));
                has_changed = true;
            }
        }
        if has_changed {
            self.outdate_followers();
        }

        progress.first = Seq(last.0.saturating_add(1));
        if !progress.is_verification || self.table.get_sender(sender).is_unverified {
            self.mark_absent(sender, fetched.absent_until_micros);
        }
        // After a page that only adds, an entry is absent if both the table and the listings have lacked it.
        let absent_until_micros = self.table.get_sender(sender).absent_until_micros;
        let unlisted_micros = if is_partial { u64::MAX } else { fetched.absent_until_micros };
        progress.absent_until_micros = progress.absent_until_micros.max(absent_until_micros.min(unlisted_micros));
        progress.last_partial = progress.last_partial.max((is_partial && !progress.is_verification).then_some(last));
        let status = self.table.get_sender(sender).status;
        if last < progress.last {
            self.table.get_sender(sender).fetch = Some(progress);
            return;
        }
        if progress.last_partial.is_some() && status.last_partial.is_none() {
            tracing::warn!(%sender, "too few members have this sender's pruned updates, so its current state may lack some");
        }
        if progress.is_verification && progress.absent_until_micros < absent_until_micros {
            self.apply_change(Change::from_absence(sender, progress.absent_until_micros));
        }
        self.table.get_sender(sender).is_unverified &= !progress.is_verification;
        self.set_status(sender, Status { last_missing: None, last_partial: progress.last_partial });
        self.restart_fetch(sender);
    }
}
