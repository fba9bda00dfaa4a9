//! What the engine requires of the log.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::frontier::Frontier;
use crate::message::{Evidence, Header, Message, UpdateDigest};
use crate::types::{KeyHash, MemberId, MessageId, MessageRef, Seq, Slot, Votes};

/// The engine's view of the log.
///
/// No method waits for a write. Appends take effect in order, a crash keeps a prefix of them, and every read sees
/// all earlier appends, durable or not. After a failed write no later batch is reported durable.
pub trait Storage: Send {
    fn append(&mut self, record: Record<'_>);

    /// Closes the current batch, starts its write and fsync, and returns its number. Numbers ascend from 1 in each
    /// process. The driver reports completion through `Engine::handle_durable`.
    fn start_sync(&mut self) -> u64;

    /// Reads an open or delivered message. `None` if it is unknown, pruned or damaged.
    fn read_message(&mut self, reference: MessageRef) -> Option<Message>;

    /// Returns the id of the retained delivery in `slot`.
    fn get_delivered_id(&mut self, slot: Slot) -> Option<MessageId>;

    /// Returns the first retained delivery of `sender` with this idempotency key.
    fn find_by_key(&mut self, sender: MemberId, key_hash: KeyHash) -> Option<MessageRef>;

    /// Answers `lookup` without reading a file, which the three methods above may do.
    fn try_look_up(&mut self, lookup: Lookup) -> Result<Found, NotInMemory>;

    /// Queues `lookups` for the background reader, which sees only durable records. The caller bounds their number.
    /// The driver reports the results of one owner in order, through `Engine::handle_lookup`.
    fn start_lookups(&mut self, owner: LookupOwner, lookups: &[Lookup]);

    /// Removes the queued lookups of `owners`, which must be sorted. A call scans all lookups of their members.
    fn cancel_lookups(&mut self, owners: &[LookupOwner]);

    /// Lists the pruned or skipped indexes in the incarnation of `slot`, in ascending order. It reads no file.
    fn list_dropped_indexes(&mut self, slot: Slot) -> Vec<std::ops::Range<u32>>;

    /// Returns one more than the highest pruned or skipped index in the incarnation of `slot`, or 0 if there is none.
    fn get_retention_floor(&mut self, slot: Slot) -> u32;

    /// Returns the digest, with its own id, of the latest message that was the last delivery of `sender` when it was pruned.
    fn get_pruned_tip(&mut self, sender: MemberId) -> Option<UpdateDigest>;

    /// Takes the delivered messages that a read found damaged. The engine fetches each and appends [`Record::Repair`].
    fn take_damaged(&mut self) -> Vec<MessageRef>;

    /// Makes readers see a gap in place of a damaged message that no member serves, until it is repaired.
    fn mark_unrepairable(&mut self, reference: MessageRef);

    /// Returns the header of an appended message, in a form that does not prolong the lifetime of the payload.
    fn detach_header(&self, message: &Message) -> Header {
        message.header().to_detached()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lookup {
    /// The reference of the retained delivery in a slot.
    Id(Slot),
    /// The reference of a sender's first retained delivery with an idempotency key. The log must have none before the
    /// given position, which is 0 or comes from [`Found::NothingBefore`].
    Key(MemberId, KeyHash, u64),
    /// An open or delivered message.
    Message(MessageRef),
    /// The message of the retained delivery in a slot.
    Delivery(Slot),
}

/// The result of a [`Lookup`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found {
    /// The subject is unknown, pruned or damaged.
    Nothing,
    /// The background reader found no match for a [`Lookup::Key`] before this position of the delivery log.
    NothingBefore(u64),
    Reference(MessageRef),
    Message(Box<Message>),
}

impl Found {
    pub fn get_reference(&self) -> Option<MessageRef> {
        if let Self::Reference(reference) = self { Some(*reference) } else { None }
    }

    pub fn get_id(&self) -> Option<MessageId> {
        self.get_reference().map(|reference| reference.id)
    }

    pub fn into_message(self) -> Option<Message> {
        if let Self::Message(message) = self { Some(*message) } else { None }
    }

    pub fn into_header(self) -> Option<Header> {
        self.into_message().map(|message| message.header().to_detached())
    }
}

impl From<Option<MessageRef>> for Found {
    fn from(reference: Option<MessageRef>) -> Self {
        reference.map_or(Self::Nothing, Self::Reference)
    }
}

impl From<Option<Message>> for Found {
    fn from(message: Option<Message>) -> Self {
        message.map(Box::new).map_or(Self::Nothing, Self::Message)
    }
}

/// The answer needs a file read.
#[derive(Debug, PartialEq, Eq)]
pub struct NotInMemory;

/// Each purpose gets an equal share of the background reader's lookups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    /// For this node's own votes and deliveries.
    Check,
    /// Apart from pulls, because any member can serve a backlog message, but many must confirm it.
    Query,
    Pull,
}

impl Purpose {
    pub const COUNT: usize = 3;
}

/// Identifies what waits for a background lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LookupOwner {
    pub purpose: Purpose,
    /// The member that caused the lookup. Members get equal shares of each purpose.
    pub member: MemberId,
    pub number: u64,
}

#[derive(Debug)]
pub struct FinishedLookup {
    pub owner: LookupOwner,
    pub lookup: Lookup,
    pub found: Found,
}

#[derive(Clone, Copy, Debug)]
pub enum Record<'a> {
    /// An undelivered message. It is open, and exempt from retention, until its slot is delivered or it is discarded.
    Message(&'a Message),
    /// A second copy of an open message, which replaces the first if that is damaged.
    Mirror(&'a Message),
    /// A client's pending message whose slot goes to another version. It stays open as [`to_displaced_reference`].
    Displaced(&'a Message),
    /// Releases an open message and the echo vote for it. Ready and commit votes stay.
    Discard(MessageRef),
    /// Adds to this node's votes for a version. Votes are exempt from retention until the slot is delivered.
    Votes(MessageRef, Votes),
    /// Delivers the open message with this header and closes every version of its slot.
    Delivery(&'a Header, &'a DeliveryNotes),
    /// Skips history that no peer retains and closes the slots in it.
    Gap(Gap),
    /// An intact copy of a damaged delivered message.
    Repair(&'a Message),
    /// Kept forever.
    Evidence(&'a Evidence),
    /// An encoded signed roster. Kept forever.
    Roster(&'a Bytes),
    /// The first sequence number of an incarnation that this node opened. The last one is kept forever.
    Incarnation(Seq),
    /// Precedes the other records of a version with this node as its sender, unless this node signs it, or follows its
    /// replacement. It is released like the echo vote. [`Origin::Client`] overrides [`Origin::Peer`].
    Origin(MessageRef, Origin),
}

/// Returns the reference that reads and discards a [`Record::Displaced`]. No roster has version 0, so no delivery closes it.
pub fn to_displaced_reference(MessageRef { slot, id }: MessageRef) -> MessageRef {
    MessageRef { slot: Slot { seq: Seq::new(0, slot.seq.incarnation(), slot.index()), ..slot }, id }
}

/// How a node obtained an undelivered message that names it as the sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// One of its clients published it.
    Client,
    /// It must not be signed again: it predates a disk loss, is signed with a stolen key, or has a replacement.
    Peer,
}

/// The node-local fields of a delivery record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeliveryNotes {
    pub delivered_at_micros: u64,
    pub is_late: bool,
    pub duplicate_of: Option<MessageId>,
    /// Bit `i` is set if the id of link `i` could not be matched to a delivered message.
    pub unverified_links: u64,
}

/// The indexes `first_index..=last.index()` of one incarnation, which this node will never deliver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    pub first_index: u32,
    pub last: Slot,
    pub last_id: Option<MessageId>,
}

/// The state that the log holds at start-up. All of it is durable.
#[derive(Clone, Debug, Default)]
pub struct Recovered {
    pub frontier: Frontier,
    /// Headers of the open messages, sorted by reference. A log with many omits those that have a vote.
    pub messages: Vec<Header>,
    /// Headers of the messages of [`Record::Displaced`].
    pub displaced_messages: Vec<Header>,
    /// This node's votes in undelivered slots, sorted by reference.
    pub votes: Vec<(MessageRef, Votes)>,
    pub origins: BTreeMap<MessageRef, Origin>,
    pub evidence: Vec<Evidence>,
    /// In append order.
    pub rosters: Vec<Bytes>,
    pub last_incarnation: Option<Seq>,
}

impl Recovered {
    /// Adds the headers of the voted messages that `is_selected` chooses, if the log has omitted them.
    pub fn load_omitted_headers(&mut self, storage: &mut dyn Storage, is_selected: impl Fn(MessageRef) -> bool) {
        let voted = self.votes.iter().map(|&(reference, _)| reference).filter(|&reference| is_selected(reference));
        let omitted =
            voted.filter(|reference| self.messages.binary_search_by_key(reference, Header::reference).is_err());
        let headers: Vec<_> =
            omitted.filter_map(|reference| Some(storage.read_message(reference)?.header().to_detached())).collect();
        self.messages.extend(headers);
        self.messages.sort_by_key(Header::reference);
    }
}
