//! The index of the current state, and the rules by which updates change it. It has no I/O.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use compact_str::CompactString;
use foldhash::{HashMap, HashSet};
use nuhaven_proto::current_state::StateSize;
use nuhaven_proto::message::{AttributeValues, BoundingBox, Header, Priority};
use nuhaven_proto::roster::Reservations;
use nuhaven_proto::types::{MemberId, MessageId, MessageRef, Seq, Slot};
use serde::{Deserialize, Serialize};

use super::entries::Entries;
use super::files::EntryLocation;
use super::overlay::Overlay;
use crate::Filter;
use crate::index::terms::{Clause, Term, compute_type_and_time_terms};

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
    /// The entries up to this `seq` may be outdated or absent.
    pub last_missing: Option<Seq>,
    /// The entries up to this `seq` are only those that enough members still held.
    pub last_partial: Option<Seq>,
}

/// A change of the table, as the files store it.
#[derive(Serialize, Deserialize)]
pub enum Change<'a> {
    /// It replaces the entry with that subject.
    Insert(MemberId, Cow<'a, IndexEntry>),
    Remove(MemberId, Seq),
    Status(MemberId, Status),
    /// It sets [`SenderTable::revoking_version`].
    Revocation(MemberId, u16),
}

/// The progress of the fetch of a sender's missing entries. A restart begins it again.
pub struct FetchProgress {
    /// The entries below it are proven.
    pub first: Seq,
    pub min_end: Seq,
    /// The hashes of the subjects of the updates that were applied since `min_end` was set. No listing overrides those.
    pub updated_subjects: HashSet<u128>,
}

#[derive(Default)]
pub struct SenderTable {
    pub entries: Entries,
    by_subject: HashMap<u128, Seq>,
    by_expiry: BTreeSet<(u64, Seq)>,
    pub size: StateSize,
    pub status: Status,
    /// The highest roster version that revokes the sender, or 0.
    pub revoking_version: u16,
    /// Present while [`Status::last_missing`] is.
    pub fetch: Option<FetchProgress>,
    /// The last update with a subject that this process has applied.
    pub last_seq: Seq,
    /// The roster version of that update, and the size above which its entries are evicted.
    pub limit: Option<(u16, StateSize)>,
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

    pub fn iter_expired(&self, unix_micros: u64) -> impl Iterator<Item = Seq> {
        self.by_expiry.range(..=(unix_micros, Seq(u64::MAX))).map(|&(_, seq)| seq)
    }

    /// Returns the entry that a sender above its limit loses: one that a fetch has yet to prove, or else the oldest.
    pub fn select_eviction(&self) -> Option<Seq> {
        let unproven = self.fetch.as_ref().zip(self.status.last_missing).map(|(fetch, last)| fetch.first..=last);
        let entry =
            unproven.and_then(|range| self.entries.iter_range(range).next()).or(self.entries.iter_range(..).next());
        entry.map(|entry| entry.seq)
    }
}

#[derive(Default)]
pub struct Table {
    pub senders: BTreeMap<MemberId, SenderTable>,
    pub hasher: SubjectHasher,
    /// The bytes that the entries take in the files.
    pub stored_bytes: u64,
    /// Those of the roster version of the last update that needed them. They take time linear in the member count.
    pub reservations: Option<(u16, Reservations)>,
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
        table.by_expiry.extend((entry.expires_micros < u64::MAX).then_some((entry.expires_micros, entry.seq)));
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
