//! The index of the current state, and the rules by which updates change it. It has no I/O.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::sync::Arc;

use compact_str::CompactString;
use foldhash::HashMap;
use nuhaven_proto::current_state::{Completeness, StateSize};
use nuhaven_proto::message::{AttributeValues, BoundingBox, Header, Priority};
use nuhaven_proto::types::{MemberId, MessageId, MessageRef, Seq, Slot};
use serde::{Deserialize, Serialize};

use super::entries::Entries;
use super::files::{BlockBuilder, EntryLocation};
use super::missing::FetchProgress;
use super::overlay::Overlay;
use super::transitions::Transitions;
use crate::Filter;
use crate::index::terms::{Clause, Term, compute_type_and_time_terms, find_timestamp_micros};

#[derive(Clone, Serialize, Deserialize)]
pub struct IndexEntry {
    pub seq: Seq,
    pub id: MessageId,
    /// A short one is inline, so a scan does not leave the entry.
    pub subject: CompactString,
    pub expires_micros: u64,
    pub payload_size: u32,
    /// That of the encoded original.
    pub message_size: u32,
    /// The log has never had its record.
    pub is_fetched: bool,
    pub summary: Summary,
    pub location: EntryLocation,
}

/// What filters read, apart from the sender and the subject.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Summary {
    priority: Priority,
    bbox: Option<BoundingBox>,
    /// Those of the content type and of the timestamp.
    terms: [Term; 2],
}

impl Summary {
    pub fn new(header: &Header, values: &AttributeValues<'_>) -> Self {
        Self { priority: values.priority, bbox: values.bbox, terms: compute_type_and_time_terms(header) }
    }

    /// It is rounded down to a millisecond.
    pub fn get_timestamp_micros(&self) -> u64 {
        find_timestamp_micros(&self.terms).unwrap_or(0)
    }

    /// Returns whether every filter without a time range treats both alike.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        (self.priority, self.bbox, self.terms[0]) == (other.priority, other.bbox, other.terms[0])
    }
}

/// A filter in the form that the index evaluates. It can admit an entry of another content type or millisecond.
pub struct IndexFilter<'a> {
    filter: &'a Filter,
    clauses: Vec<Clause>,
    /// Excludes most entries without computing a distance.
    near_bounds: Option<BoundingBox>,
}

impl<'a> IndexFilter<'a> {
    pub fn new(filter: &'a Filter) -> Self {
        let Filter { content_types, since_micros, until_micros, .. } = filter.clone();
        let term_filter = Filter { content_types, since_micros, until_micros, ..Filter::default() };
        let near_bounds = filter.attributes.near.map(|circle| circle.compute_bounding_box());
        Self { filter, clauses: Clause::list_for_filter(&term_filter), near_bounds }
    }

    pub fn admits_sender(&self, sender: MemberId) -> bool {
        self.filter.senders.is_empty() || self.filter.senders.contains(&sender)
    }

    pub fn admits_entry(&self, subject: &str, &Summary { priority, bbox, terms }: &Summary) -> bool {
        let has_term =
            |clause: &Clause| clause.ranges.iter().any(|range| terms.iter().any(|term| range.contains(term)));
        let values = AttributeValues { subject: Some(subject), priority, bbox, ..AttributeValues::default() };
        self.near_bounds.zip(bbox).is_none_or(|(bounds, bbox)| bounds.intersects(&bbox))
            && self.clauses.iter().all(has_term)
            && self.filter.attributes.matches(&values)
    }
}

/// What is known about a sender besides its entries.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The entries up to this `seq` may be outdated or absent, until one pass of the fetch has ended.
    pub last_missing: Option<Seq>,
    /// The same after such a pass has found too few holders, or after the table has refused an update.
    pub last_partial: Option<Seq>,
}

impl Status {
    /// That of the entries from `first` on.
    pub fn get_completeness(self, first: Seq) -> Completeness {
        match self {
            _ if self.last_missing >= Some(first) => Completeness::Missing,
            _ if self.last_partial >= Some(first) => Completeness::Partial,
            _ => Completeness::Complete,
        }
    }

    /// How answers treat the sender. A partial one is named also during a fetch, so that its gaps block no answer.
    pub fn get_coverage(self) -> Completeness {
        match self {
            Self { last_partial: Some(_), .. } => Completeness::Partial,
            Self { last_missing: Some(_), .. } => Completeness::Missing,
            _ => Completeness::Complete,
        }
    }
}

/// A change of the table, as the files store it. Release 0.9.0 deletes all files if it cannot decode one change.
#[derive(Serialize, Deserialize)]
pub enum Change<'a> {
    /// It replaces the entry with that subject.
    Insert(MemberId, Cow<'a, IndexEntry>),
    /// No entry has roster version 0, so that is free for [`Self::from_absence`].
    Remove(MemberId, Seq),
    Status(MemberId, Status),
    /// It sets [`SenderTable::revoking_version`].
    Revocation(MemberId, u16),
}

impl Change<'_> {
    /// Returns the change that sets [`SenderTable::absent_until_micros`], rounded up to a millisecond. Its `seq` is that number
    /// of milliseconds plus 1, and release 0.9.0 reads it as no change.
    pub fn from_absence(sender: MemberId, absent_until_micros: u64) -> Self {
        Self::Remove(sender, Seq((absent_until_micros.div_ceil(1000) + 1).min(Seq::new(1, 0, 0).0 - 1)))
    }
}

#[derive(Default)]
pub struct SenderTable {
    pub entries: Entries,
    by_subject: HashMap<u128, Seq>,
    /// The payload size of each entry with an expiry.
    by_expiry: BTreeMap<(u64, Seq), u32>,
    pub size: StateSize,
    pub status: Status,
    /// The highest roster version that revokes the sender, or 0.
    pub revoking_version: u16,
    /// The files are from release 0.9.0, which could lose entries without a mark, and no pass has listed them since.
    pub is_unverified: bool,
    /// The latest expiry of an entry that the ceiling has deleted or refused, or that a fetch has omitted. Any clock may have
    /// been ahead at that time, so the entries are complete only at or after this one.
    pub absent_until_micros: u64,
    /// The clock was before `absent_until_micros` at its last check.
    pub has_absent_entries: bool,
    /// Present while [`Self::status`] has a mark, or entries are unverified or absent.
    pub fetch: Option<FetchProgress>,
    /// The last update with a subject that this process has applied.
    pub last_seq: Seq,
    /// The first `seq` of each chain of carriers that has a gap.
    pub skipped_carrier_chains: BTreeSet<Seq>,
}

/// Hashes subjects under a key that no sender knows.
#[derive(Clone, Copy)]
pub struct SubjectHasher(siphasher::sip128::SipHasher13);

impl SubjectHasher {
    pub fn hash_subject(&self, subject: &str) -> u128 {
        self.0.hash(subject.as_bytes()).as_u128()
    }
}

impl Default for SubjectHasher {
    fn default() -> Self {
        let random_state = std::hash::RandomState::new();
        Self(siphasher::sip128::SipHasher13::new_with_keys(random_state.hash_one(0), random_state.hash_one(1)))
    }
}

impl SenderTable {
    pub fn find_entry(&self, subject_hash: u128) -> Option<&IndexEntry> {
        self.entries.get(*self.by_subject.get(&subject_hash)?)
    }

    /// Returns the timestamp of the last entry, or 0.
    pub fn get_last_timestamp_micros(&self) -> u64 {
        self.entries.iter_range(..).next_back().map_or(0, |entry| entry.summary.get_timestamp_micros())
    }

    /// Returns the latest expiry at or before `unix_micros`, or 0.
    pub fn find_last_expiry(&self, unix_micros: u64) -> u64 {
        self.by_expiry
            .range(..=(unix_micros, Seq(u64::MAX)))
            .next_back()
            .map_or(0, |(&(expires_micros, _), _)| expires_micros)
    }

    /// Yields the `seq` and the size of each entry, in the order of their expiries.
    pub fn iter_expired(&self, unix_micros: u64) -> impl Iterator<Item = (Seq, StateSize)> {
        let expired = self.by_expiry.range(..=(unix_micros, Seq(u64::MAX)));
        expired.map(|(&(_, seq), &payload_size)| (seq, StateSize::from_payload_size(Some(payload_size.into()))))
    }
}

#[derive(Default)]
pub struct Table {
    pub senders: BTreeMap<MemberId, SenderTable>,
    pub hasher: SubjectHasher,
    /// The bytes that the entries take in the files.
    pub stored_bytes: u64,
    /// The log is applied up to this position.
    pub position: u64,
    /// How many changes of the rosters are applied. `None` until a loaded table has reached the end of the log.
    pub roster_change_count: Option<u64>,
    /// The block of the last transaction, until it is written.
    pub unwritten_block: Option<Arc<BlockBuilder>>,
    pub transitions: Transitions,
    /// The members that report own updates which the log lacks, and for which it has no gap.
    pub unconfirmed_senders: BTreeSet<MemberId>,
    /// The last slots of the unapplied gaps that only a citation has caused.
    pub cited_gaps: BTreeSet<Slot>,
    /// The records that the fetches have counted toward their limit of remembered subjects.
    pub updated_subject_count: usize,
    /// Present while the node has entries that are ahead of its log.
    pub overlay: Option<Box<Overlay>>,
}

impl IndexEntry {
    pub fn get_size(&self) -> StateSize {
        StateSize::from_payload_size(Some(self.payload_size.into()))
    }

    pub fn get_stored_size(&self) -> u64 {
        (self.location.size as usize + size_of::<Self>() + self.subject.len()) as u64
    }
}

impl Table {
    pub fn get_sender(&mut self, sender: MemberId) -> &mut SenderTable {
        self.senders.entry(sender).or_default()
    }

    pub fn find_entry(&self, MessageRef { slot, id }: MessageRef) -> Option<&IndexEntry> {
        self.senders.get(&slot.sender)?.entries.get(slot.seq).filter(|entry| entry.id == id)
    }

    pub fn get_status(&self, sender: MemberId) -> Status {
        self.senders.get(&sender).map(|table| table.status).unwrap_or_default()
    }

    /// Returns whether a sender's entries are missing, and not known to be lost.
    pub fn is_fetching(&self) -> bool {
        self.senders.values().any(|table| table.status.get_coverage() == Completeness::Missing)
    }

    /// A prefetched entry counts too.
    pub fn find_location(&self, slot: Slot) -> Option<EntryLocation> {
        self.iter_layers().find_map(|table| Some(table.senders.get(&slot.sender)?.entries.get(slot.seq)?.location))
    }

    pub fn find_subject(&self, sender: MemberId, subject: &str) -> Option<&IndexEntry> {
        self.senders.get(&sender)?.find_entry(self.hasher.hash_subject(subject))
    }

    /// It takes time linear in the number of entries.
    pub fn find_by_id(&self, id: MessageId) -> Option<MessageRef> {
        self.senders.iter().find_map(|(&sender, table)| {
            let entry = table.entries.iter_unordered().find(|entry| entry.id == id)?;
            Some(MessageRef { slot: Slot { sender, seq: entry.seq }, id })
        })
    }

    /// Yields this table, and then that of its overlay.
    pub fn iter_layers(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(self.overlay.as_ref().map(|overlay| &overlay.table))
    }

    pub fn remove_sender(&mut self, sender: MemberId) {
        let entries = self.senders.remove(&sender).unwrap_or_default().entries;
        self.stored_bytes -= entries.iter_unordered().map(IndexEntry::get_stored_size).sum::<u64>();
    }

    pub fn apply_change(&mut self, change: Change<'_>) {
        match change {
            Change::Insert(sender, entry) => self.insert_entry(sender, entry.into_owned()),
            Change::Remove(sender, seq @ Seq(1..)) if seq.roster_version() == 0 => {
                self.get_sender(sender).absent_until_micros = (seq.0 - 1) * 1000;
            }
            Change::Remove(sender, seq) => self.remove_entry(sender, seq),
            Change::Status(sender, status) => self.get_sender(sender).status = status,
            Change::Revocation(sender, version) => self.get_sender(sender).revoking_version = version,
        }
    }

    fn insert_entry(&mut self, sender: MemberId, entry: IndexEntry) {
        let subject_hash = self.hasher.hash_subject(&entry.subject);
        // A key that equivocates can have two ids under one `seq`.
        self.remove_entry(sender, entry.seq);
        if let Some(replaced_seq) = self.get_sender(sender).by_subject.insert(subject_hash, entry.seq) {
            self.unindex_entry(sender, replaced_seq);
        }
        self.stored_bytes += entry.get_stored_size();
        let table = self.get_sender(sender);
        let expiry = ((entry.expires_micros, entry.seq), entry.payload_size);
        table.by_expiry.extend((entry.expires_micros < u64::MAX).then_some(expiry));
        table.size += entry.get_size();
        table.entries.insert(entry);
    }

    fn remove_entry(&mut self, sender: MemberId, seq: Seq) {
        if let Some(entry) = self.unindex_entry(sender, seq) {
            let subject_hash = self.hasher.hash_subject(&entry.subject);
            self.get_sender(sender).by_subject.remove(&subject_hash);
        }
    }

    /// Leaves `by_subject` unchanged.
    fn unindex_entry(&mut self, sender: MemberId, seq: Seq) -> Option<IndexEntry> {
        let table = self.senders.get_mut(&sender)?;
        let entry = table.entries.remove(seq)?;
        table.by_expiry.remove(&(entry.expires_micros, seq));
        table.size -= entry.get_size();
        self.stored_bytes -= entry.get_stored_size();
        Some(entry)
    }
}
