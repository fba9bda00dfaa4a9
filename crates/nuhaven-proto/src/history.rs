//! Answers questions about the log without blocking. What is not in memory goes to the log's background reader.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;

use crate::durability::Log;
use crate::member_table::MemberTable;
use crate::message::Header;
use crate::storage::{Found, Lookup, LookupOwner, Purpose, Storage};
use crate::types::{KeyHash, MemberId, MessageId, MessageRef, Slot};

/// Bounds the unfinished lookups that one sender's messages cause.
const MAX_LOOKUPS_PER_SENDER: usize = 64;

/// The log as the broadcast rules see it. After [`Poll::Pending`], the asking sender's chains are evaluated again.
pub trait History {
    /// Returns the id in a delivered slot, or `None` if it is pruned.
    fn poll_delivered_id(&mut self, asking_sender: MemberId, slot: Slot) -> Poll<Option<MessageId>>;

    /// Returns whether a slot is pruned or inside a gap.
    fn is_pruned(&mut self, slot: Slot) -> bool;

    /// Returns the header of a stored message, or `None` if it is damaged.
    fn poll_header(&mut self, reference: MessageRef) -> Poll<Option<Header>>;

    /// Returns the retained delivery of which `header` is a second copy.
    fn poll_original(&mut self, header: &Header) -> Poll<Option<MessageRef>>;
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
}

impl Lookups {
    pub fn handle_result(&mut self, sender: MemberId, lookup: Lookup, found: Found) {
        self.unfinished[sender].remove(&lookup);
        match (lookup, found) {
            (Lookup::Key(sender, key_hash, _), Found::NothingBefore(position)) => {
                self.key_positions[0].insert((sender, key_hash), position);
            }
            (_, found) => drop(self.results[0].insert(lookup, to_outcome(lookup, found))),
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
        let unfinished = &mut self.lookups.unfinished[member];
        if unfinished.len() < MAX_LOOKUPS_PER_SENDER && unfinished.insert(lookup) {
            self.storage.start_lookups(LookupOwner { purpose: self.purpose, member, number: 0 }, &[lookup]);
        }
        Poll::Pending
    }

    /// The copy that extends a chain into a newer roster can be decided long after its original, which is its `prev`.
    fn find_pruned_original(&mut self, header: &Header) -> Option<MessageRef> {
        let slot = header.slot();
        let prev = header.prev().filter(|prev| prev.slot.seq.roster_version() < slot.seq.roster_version())?;
        (self.storage.get_pruned_tip(slot.sender)? == header.compute_update_digest(prev.id)).then_some(prev)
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

    fn is_pruned(&mut self, slot: Slot) -> bool {
        slot.index() < self.storage.get_retention_floor(slot)
    }

    fn poll_header(&mut self, reference: MessageRef) -> Poll<Option<Header>> {
        self.poll_lookup(reference.slot.sender, Lookup::Message(reference))
            .map(|outcome| if let Outcome::Header(header) = outcome { header } else { None })
    }

    fn poll_original(&mut self, header: &Header) -> Poll<Option<MessageRef>> {
        let key @ (sender, key_hash) = (header.slot().sender, header.key_hash());
        let position = self.lookups.key_positions.iter().find_map(|positions| positions.get(&key));
        let lookup = Lookup::Key(sender, key_hash, position.copied().unwrap_or(0));
        let Some(first) = std::task::ready!(self.poll_reference(sender, lookup)) else {
            return Poll::Ready(self.find_pruned_original(header));
        };
        // The holder of a stolen key can copy the key hash. A first copy that is unreadable must not hide the second.
        self.poll_header(first).map(|original| match original {
            Some(original) => original.is_same_update(header).then_some(first),
            None => self.find_pruned_original(header),
        })
    }
}
