//! Answers questions about the log without blocking. What is not in memory goes to the log's background reader.

mod copies;
mod late;

pub use copies::{is_same_request_time, is_signed_again};

use std::collections::{BTreeMap, BTreeSet};
use std::task::{Poll, ready};

use crate::durability::Log;
use crate::frontier::Chain;
use crate::member_table::MemberTable;
use crate::message::{Header, UpdateDigest};
use crate::storage::{Found, Lookup, LookupOwner, Purpose, Storage};
use crate::types::{KeyHash, MemberId, MessageId, MessageRef, Slot};

/// Bounds the unfinished lookups that one sender's messages cause.
pub const MAX_LOOKUPS_PER_SENDER: usize = 64;

/// The log as the broadcast rules see it. After [`Poll::Pending`], the asking sender's chains are evaluated again.
pub trait History {
    /// Returns the id in a delivered slot, or `None` if it is pruned.
    fn poll_delivered_id(&mut self, asking_sender: MemberId, slot: Slot) -> Poll<Option<MessageId>>;

    /// Returns whether a slot is pruned or inside a gap.
    fn is_pruned(&mut self, slot: Slot) -> bool;

    /// Returns whether a slot is inside a gap, or precedes one in its chain.
    fn is_skipped(&mut self, slot: Slot) -> bool;

    /// Returns the header of a stored message, or `None` if it is damaged. A failed read is repeated.
    fn poll_header(&mut self, reference: MessageRef) -> Poll<Option<Header>>;

    /// Returns the update digest of `header`, whose links are delivered.
    fn poll_update_digest(&mut self, header: &Header) -> Poll<UpdateDigest>;

    /// Compares `header`, whose links are delivered, with the deliveries that have its sender and idempotency key.
    fn poll_key_use(&mut self, header: &Header) -> Poll<KeyUse>;

    /// Returns whether `newer_chains`, the delivered incarnations above `header`, have an update that was first signed
    /// after it. They have none while they only repeat its ancestors.
    fn poll_is_late(&mut self, header: &Header, newer_chains: &[Chain]) -> Poll<bool>;
}

#[derive(Clone, Copy, Debug, Default)]
pub struct KeyUse {
    /// The first delivery of the same update.
    pub original: Option<MessageRef>,
    /// See [`crate::storage::DeliveryNotes::content_key`].
    pub content_key: Option<KeyHash>,
}

#[derive(Clone)]
enum Outcome {
    Reference(Option<MessageRef>),
    Header(Option<Header>),
}

type AncestorPair = [Option<Slot>; 2];

/// The background lookups of [`LogHistory`]. Results are kept for one or two calls of [`Self::expire_results`].
#[derive(Default)]
pub struct Lookups {
    unfinished: MemberTable<BTreeSet<Lookup>>,
    results: [BTreeMap<Lookup, Outcome>; 2],
    /// The log has no delivery with the idempotency key before this position.
    key_positions: [BTreeMap<(MemberId, KeyHash), u64>; 2],
    /// For a message and an earlier incarnation, the furthest ancestor above that incarnation that a search has reached.
    ancestors: [BTreeMap<(Slot, Slot), Slot>; 2],
    /// For an incarnation and a message that it bypasses, the ancestor of each that the search for an alias has reached.
    alias_searches: [BTreeMap<(Slot, Slot), AncestorPair>; 2],
    /// For an incarnation and a newer one, the index below which the newer one has no update that makes the first `late`.
    compared_ends: [BTreeMap<(Slot, Slot), u32>; 2],
    /// The lookups in which a read has failed since the last [`Self::take_awaiting_repair`].
    unreadable: BTreeSet<Lookup>,
    /// The senders that wait for a failed read, or whose next delivery may repeat a damaged message.
    awaiting_repair: BTreeSet<MemberId>,
    /// The damaged messages that no reachable member serves.
    pub unrepairable: BTreeSet<MessageRef>,
}

impl Lookups {
    /// Returns the senders that wait for a repair, and makes them read their damaged messages again.
    pub fn take_awaiting_repair(&mut self) -> BTreeSet<MemberId> {
        for results in self.results.iter_mut().filter(|_| !self.awaiting_repair.is_empty()) {
            results.retain(|_, outcome| !matches!(outcome, Outcome::Header(None)));
        }
        self.unreadable.clear();
        std::mem::take(&mut self.awaiting_repair)
    }

    pub fn handle_result(&mut self, sender: MemberId, lookup: Lookup, found: Found) {
        self.unfinished[sender].remove(&lookup);
        match (lookup, found) {
            (Lookup::Key(sender, key_hash, _), Found::NothingBefore(position)) => {
                self.key_positions[0].insert((sender, key_hash), position);
            }
            (_, Found::Unreadable) => _ = self.unreadable.insert(lookup),
            (_, found) => drop(self.results[0].insert(lookup, to_outcome(lookup, found))),
        }
    }

    pub fn expire_results(&mut self) {
        self.results[1] = std::mem::take(&mut self.results[0]);
        self.key_positions[1] = std::mem::take(&mut self.key_positions[0]);
        self.ancestors[1] = std::mem::take(&mut self.ancestors[0]);
        self.alias_searches[1] = std::mem::take(&mut self.alias_searches[0]);
        self.compared_ends[1] = std::mem::take(&mut self.compared_ends[0]);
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
            self.lookups.awaiting_repair.insert(member);
            return Poll::Pending;
        }
        let unfinished = &mut self.lookups.unfinished[member];
        if unfinished.len() < MAX_LOOKUPS_PER_SENDER && unfinished.insert(lookup) {
            self.storage.start_lookups(LookupOwner { purpose: self.purpose, member, number: 0 }, &[lookup]);
        }
        Poll::Pending
    }

    fn poll_key(&mut self, sender: MemberId, key_hash: KeyHash) -> Poll<Option<MessageRef>> {
        let position = self.lookups.key_positions.iter().find_map(|positions| positions.get(&(sender, key_hash)));
        self.poll_reference(sender, Lookup::Key(sender, key_hash, position.copied().unwrap_or(0)))
    }

    /// Like [`History::poll_header`], but waits for the repair of a delivered message that is damaged.
    fn poll_repaired_header(&mut self, reference: MessageRef) -> Poll<Option<Header>> {
        let header = ready!(self.poll_header(reference));
        if header.is_some() || self.is_pruned(reference.slot) || self.lookups.unrepairable.contains(&reference) {
            return Poll::Ready(header);
        }
        self.lookups.awaiting_repair.insert(reference.slot.sender);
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

    fn is_skipped(&mut self, slot: Slot) -> bool {
        slot.index() < self.storage.get_gap_floor(slot)
    }

    fn is_pruned(&mut self, slot: Slot) -> bool {
        slot.index() < self.storage.get_retention_floor(slot)
    }

    fn poll_header(&mut self, reference: MessageRef) -> Poll<Option<Header>> {
        self.poll_lookup(reference.slot.sender, Lookup::Message(reference))
            .map(|outcome| if let Outcome::Header(header) = outcome { header } else { None })
    }

    fn poll_update_digest(&mut self, header: &Header) -> Poll<UpdateDigest> {
        // The lookups of all links run in parallel.
        let mut link_ids = Vec::new();
        for link in header.links() {
            if let Poll::Ready(original) = self.poll_reference(header.slot().sender, Lookup::DuplicateOf(link)) {
                link_ids.push(original.unwrap_or(link).id);
            }
        }
        if link_ids.len() == header.links().len() {
            Poll::Ready(header.compute_update_digest(link_ids))
        } else {
            Poll::Pending
        }
    }

    fn poll_key_use(&mut self, header: &Header) -> Poll<KeyUse> {
        self.poll_original(header)
    }

    fn poll_is_late(&mut self, header: &Header, newer_chains: &[Chain]) -> Poll<bool> {
        for chain in newer_chains {
            if ready!(self.poll_has_newer_update(chain, header)) {
                return Poll::Ready(true);
            }
        }
        Poll::Ready(false)
    }
}
