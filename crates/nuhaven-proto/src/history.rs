//! Answers questions about the log without blocking. What is not in memory goes to the log's background reader.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::task::{Poll, ready};

use crate::durability::Log;
use crate::member_table::MemberTable;
use crate::message::{Header, MAX_COPY_OFFSET_MICROS};
use crate::storage::{Found, Lookup, LookupOwner, Purpose, Storage};
use crate::types::{KeyHash, MemberId, MessageId, MessageRef, Slot};

/// Bounds the unfinished lookups that one sender's messages cause.
pub const MAX_LOOKUPS_PER_SENDER: usize = 64;
/// A catch-up fetches a copy soon after its original.
const MAX_LATER_USES: usize = 1024;

/// The log as the broadcast rules see it. After [`Poll::Pending`], the asking sender's chains are evaluated again.
pub trait History {
    /// Returns the id in a delivered slot, or `None` if it is pruned.
    fn poll_delivered_id(&mut self, asking_sender: MemberId, slot: Slot) -> Poll<Option<MessageId>>;

    /// Returns whether a slot is pruned or inside a gap.
    fn is_pruned(&mut self, slot: Slot) -> bool;

    /// Returns the id of `update` if the log retains a record of it, or else another id at its `origin_seq`. `None` if that
    /// index is pruned or inside a gap.
    fn poll_recorded_id(&mut self, asking_sender: MemberId, update: MessageRef) -> Poll<Option<MessageId>>;

    /// See [`Storage::contains_state_entry`].
    fn contains_state_entry(&mut self, _update: MessageRef) -> bool {
        false
    }

    /// Returns the header of a stored message, or `None` if it is damaged. A failed read is repeated.
    fn poll_header(&mut self, reference: MessageRef) -> Poll<Option<Header>>;

    /// Releases that signed message format 1 signed an update again in a later chain, with its key, content and timestamp.
    /// Returns the id of the retained record that `header`, an update of that format, repeats in this way.
    fn poll_first_copy(&mut self, header: &Header) -> Poll<Option<MessageId>>;
}

#[derive(Clone)]
enum Outcome {
    Reference(Option<MessageRef>),
    Header(Option<Header>),
}

/// The background lookups of [`LogHistory`]. Results are kept for one or two calls of [`Self::expire_results`].
#[derive(Default)]
pub struct Lookups {
    unfinished: MemberTable<BTreeSet<Lookup>>,
    results: [BTreeMap<Lookup, Outcome>; 2],
    /// The log has no delivery with the idempotency key before this position.
    key_positions: [BTreeMap<(MemberId, KeyHash), u64>; 2],
    /// The lookups in which a read has failed since the last [`Self::take_awaiting_retry`].
    unreadable: BTreeSet<Lookup>,
    awaiting_retry: BTreeSet<MemberId>,
    /// The last updates of message format 1 that have used a key again after its expiry.
    later_uses: VecDeque<Header>,
}

impl Lookups {
    /// Returns the senders that wait for a failed read, and lets them repeat it.
    pub fn take_awaiting_retry(&mut self) -> BTreeSet<MemberId> {
        self.unreadable.clear();
        std::mem::take(&mut self.awaiting_retry)
    }

    /// Replaces the result that the log had only other ids at the `origin_seq` of `update`, also in an unfinished lookup.
    pub fn record_second_id(&mut self, update: MessageRef) {
        self.results[0].insert(Lookup::Update(update), Outcome::Reference(Some(update)));
    }

    pub fn handle_result(&mut self, sender: MemberId, lookup: Lookup, found: Found) {
        self.unfinished[sender].remove(&lookup);
        match (lookup, found) {
            (Lookup::Key(sender, key_hash, _), Found::NothingBefore(position)) => {
                self.key_positions[0].insert((sender, key_hash), position);
            }
            (_, Found::Unreadable) => _ = self.unreadable.insert(lookup),
            (_, found) => _ = self.results[0].entry(lookup).or_insert(to_outcome(lookup, found)),
        }
    }

    pub fn expire_results(&mut self) {
        self.results[1] = std::mem::take(&mut self.results[0]);
        self.key_positions[1] = std::mem::take(&mut self.key_positions[0]);
    }
}

fn to_outcome(lookup: Lookup, found: Found) -> Outcome {
    match lookup {
        Lookup::Message(_) => Outcome::Header(found.into_header()),
        _ => Outcome::Reference(found.get_reference()),
    }
}

pub struct LogHistory<'a> {
    storage: &'a mut dyn Storage,
    lookups: &'a mut Lookups,
    purpose: Purpose,
}

impl<'a> LogHistory<'a> {
    pub fn new(log: &'a mut Log, lookups: &'a mut Lookups, purpose: Purpose) -> Self {
        Self { storage: log.storage.as_mut(), lookups, purpose }
    }

    fn poll_lookup(&mut self, member: MemberId, lookup: Lookup) -> Poll<Outcome> {
        if let Ok(found) = self.storage.try_look_up(lookup) {
            return Poll::Ready(to_outcome(lookup, found));
        }
        if let Some(outcome) = self.lookups.results.iter().find_map(|results| results.get(&lookup)) {
            return Poll::Ready(outcome.clone());
        }
        if self.lookups.unreadable.contains(&lookup) {
            self.lookups.awaiting_retry.insert(member);
            return Poll::Pending;
        }
        let unfinished = &mut self.lookups.unfinished[member];
        if unfinished.len() < MAX_LOOKUPS_PER_SENDER && unfinished.insert(lookup) {
            self.storage.start_lookups(LookupOwner { purpose: self.purpose, member, number: 0 }, &[lookup]);
        }
        Poll::Pending
    }

    fn poll_reference(&mut self, member: MemberId, lookup: Lookup) -> Poll<Option<MessageRef>> {
        self.poll_lookup(member, lookup)
            .map(|outcome| if let Outcome::Reference(reference) = outcome { reference } else { None })
    }
}

impl History for LogHistory<'_> {
    fn poll_delivered_id(&mut self, asking_sender: MemberId, slot: Slot) -> Poll<Option<MessageId>> {
        self.poll_reference(asking_sender, Lookup::Id(slot)).map(|reference| Some(reference?.id))
    }

    fn poll_recorded_id(&mut self, asking_sender: MemberId, update: MessageRef) -> Poll<Option<MessageId>> {
        self.poll_reference(asking_sender, Lookup::Update(update)).map(|reference| Some(reference?.id))
    }

    fn contains_state_entry(&mut self, update: MessageRef) -> bool {
        self.storage.contains_state_entry(update)
    }

    fn is_pruned(&mut self, slot: Slot) -> bool {
        slot.index() < self.storage.get_retention_floor(slot)
    }

    fn poll_header(&mut self, reference: MessageRef) -> Poll<Option<Header>> {
        self.poll_lookup(reference.slot.sender, Lookup::Message(reference))
            .map(|outcome| if let Outcome::Header(header) = outcome { header } else { None })
    }

    fn poll_first_copy(&mut self, header: &Header) -> Poll<Option<MessageId>> {
        let (sender, key_hash) = (header.slot().sender, header.key_hash());
        let position = self.lookups.key_positions.iter().find_map(|positions| positions.get(&(sender, key_hash)));
        let lookup = Lookup::Key(sender, key_hash, position.copied().unwrap_or(0));
        let Some(first) = ready!(self.poll_reference(sender, lookup)) else { return Poll::Ready(None) };
        // The copies of a reply may cite different copies of an update, so the ids of the links are not compared.
        let is_first_copy = |first: &Header| {
            first.origin_slot().chain() != header.origin_slot().chain()
                && first.timestamp_micros().abs_diff(header.timestamp_micros()) <= MAX_COPY_OFFSET_MICROS
                && (first.payload_hash(), first.content_type(), first.links().len())
                    == (header.payload_hash(), header.content_type(), header.links().len())
        };
        if let Some(first) = ready!(self.poll_header(first)).filter(is_first_copy) {
            return Poll::Ready(Some(first.origin().id));
        }
        // The index has only the first use of a key.
        let later_uses = self
            .lookups
            .later_uses
            .iter()
            .filter(|other| other.key_hash() == key_hash && other.slot().sender == sender);
        for other in Vec::from_iter(later_uses.filter(|other| is_first_copy(other)).map(Header::origin)) {
            if ready!(self.poll_recorded_id(sender, other)) == Some(other.id) {
                return Poll::Ready(Some(other.id));
            }
        }
        if !self.lookups.later_uses.contains(header) {
            self.lookups.later_uses.truncate(MAX_LATER_USES - 1);
            self.lookups.later_uses.push_front(header.to_detached());
        }
        Poll::Ready(None)
    }
}
