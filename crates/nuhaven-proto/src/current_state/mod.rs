//! The current state: the latest update of each sender and subject. A [`StateStore`] keeps it, and the engine does what
//! needs the outbox or the network.
//!
//! | Module | Job |
//! |---|---|
//! | `component` | Takes the engine's inputs |
//! | `limit`, `own_share` | Each member's share of the state, and how its own node enforces it |
//! | `own_reports` | Finds the members whose own updates nobody else has |
//! | `barrier` | Waits for the store to apply a gap |
//! | `fetch`, `tally` | Fetches the entries that a gap has skipped, and counts the sample's listings of them |
//! | `prefetch` | Plans the fetch of the entries in a backlog, before their records |
//! | `server` | Queues the requests of other members' fetches |

mod barrier;
mod component;
mod fetch;
mod limit;
mod own_reports;
mod own_share;
mod prefetch;
mod server;
mod tally;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use bytes::Bytes;
pub(crate) use component::{CurrentState, GapCause};
pub use limit::{Ceilings, StateSize, compute_limit};
pub(crate) use own_share::{OwnChange, ShareQuery, Stage};
use serde::{Deserialize, Serialize};

use crate::message::Message;
use crate::roster::RosterHistory;
use crate::types::{MemberId, MessageId, MessageRef, Seq, Slot};

const MAX_QUERY_RANGES: usize = 32;
/// The listings of one reply share this many entries equally.
const MAX_LISTED_ENTRIES: usize = 256;
const MAX_PULL_REFERENCES: usize = 128;
/// A reply to a pull has up to this many bytes of messages, or one message.
pub const MAX_PULL_BYTES: usize = 64 << 10;

/// The engine's view of the current state, which follows the durable log. No method waits for a file.
pub trait StateStore: Send {
    /// It must precede the deliveries of each added version.
    fn set_rosters(&mut self, rosters: &RosterHistory);

    /// Sets the members that report own updates which this node lacks and nobody confirms. Answers name them.
    fn set_unconfirmed_senders(&mut self, senders: BTreeSet<MemberId>);

    /// Starts or ends the fetch of each sender that may lack an entry which is live at `unix_micros`, and outdates the followers.
    fn check_absent_entries(&mut self, unix_micros: u64);

    /// Announces a gap up to `last` that only a citation causes. Its fetch blocks no answer, because a hostile sender can
    /// invent one, and the skipped carriers have had their own fetch.
    fn expect_cited_gap(&mut self, last: Slot);

    /// Returns the end of the durable log.
    fn get_end_position(&self) -> u64;

    /// Returns whether the log is applied up to `position`. If not, the store catches up at once.
    fn poll_position(&self, position: u64) -> bool;

    /// Returns whether a sender's entries are missing, and not known to be lost.
    fn is_fetching(&self) -> bool;

    /// It takes time linear in the number of entries.
    fn find_by_id(&self, id: MessageId) -> Option<MessageRef>;

    /// Returns the last update of `sender` with a subject that this process has applied.
    fn get_applied_seq(&self, sender: MemberId) -> Seq;

    /// Returns that of an entry, unless it has expired at `unix_micros`.
    fn find_payload_size(&self, sender: MemberId, unix_micros: u64, subject: &str) -> Option<u64>;

    /// Returns the entries of `sender` that have not expired at `unix_micros`.
    fn read_usage(&self, sender: MemberId, unix_micros: u64, subjects: &[&str]) -> SenderUsage;

    /// Returns the next range of `sender` if it is [`Completeness::Missing`].
    fn get_missing_range(&self, sender: MemberId) -> Option<MissingRange>;

    /// Lists the next ranges of up to `max_count` senders with `completeness`, from `first_sender` on and then from the
    /// first member. A complete sender has a range only while its entries are unverified.
    fn list_ranges(&self, completeness: Completeness, first_sender: MemberId, max_count: usize) -> Vec<MissingRange>;

    /// Returns the highest original of `sender` in the durable log. A job that starts later applies the log at least that far.
    fn get_durable_end(&self, sender: MemberId) -> Seq;

    /// A prefetched entry counts too.
    fn contains_entry(&self, reference: MessageRef) -> bool;

    /// The driver passes the result to `Engine::handle_state_result`.
    fn start_job(&mut self, job: StateJob);
}

#[derive(Debug, Default)]
pub struct SenderUsage {
    pub size: StateSize,
    /// For each of the requested subjects.
    pub payload_sizes: Vec<Option<u64>>,
}

pub enum StateJob {
    Answer(StateRequest),
    Apply(Vec<FetchedRange>),
    /// The ranges are ahead of the log, or may lack entries that an update ahead of it has replaced.
    ApplyPrefetched(Vec<FetchedRange>),
}

pub enum StateJobResult {
    /// Without a reply if a read has failed.
    Answered(Option<StateReply>),
    Applied,
}

/// The updates of one sender from `first` to `last` may have entries that this node lacks, or replace some that it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingRange {
    pub first: Slot,
    /// It may name a carrier, which is above the originals that it and its predecessors hold.
    pub last: Seq,
    /// The requester remembers which subjects the later updates have. A listing must reflect the others.
    pub min_end: Seq,
}

/// What a fetch has proven about the part of `range` up to `last`.
#[derive(Debug)]
pub struct FetchedRange {
    pub range: MissingRange,
    pub last: Seq,
    /// All entries of that part, in ascending order.
    pub entries: Vec<MessageRef>,
    /// The verified originals of those that the store has lacked.
    pub messages: Vec<Message>,
    /// Too few members have the range, so these are only the entries that enough of them still hold, and others may exist.
    pub is_partial: bool,
    /// `entries` may lack those that have expired at this Unix time.
    pub absent_until_micros: u64,
}

impl FetchedRange {
    pub fn find_message(&self, reference: MessageRef) -> Option<&Message> {
        self.messages.get(self.messages.binary_search_by_key(&reference, |message| message.header().reference()).ok()?)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StatePacket {
    /// Each has a nonce, which the reply repeats.
    Request(u32, StateRequest),
    Reply(u32, StateReply),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StateRequest {
    /// With the requester's wall clock in Unix microseconds, except in release 0.9.0. No listing omits what is live by it.
    List(Vec<MissingRange>, #[serde(deserialize_with = "crate::appended_field::decode_appended_field")] Option<u64>),
    Pull(Vec<MessageRef>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StateReply {
    /// One for each range, which is `None` if the responder has not come that far. Except in release 0.9.0, with the latest
    /// expiry of an entry that a complete one lacks, in Unix microseconds.
    Listings(
        Vec<Option<Listing>>,
        #[serde(deserialize_with = "crate::appended_field::decode_appended_field")] Option<u64>,
    ),
    /// The requested originals that are still entries.
    Messages(Vec<Bytes>),
}

/// The first entries of a [`MissingRange`], in ascending order. It is complete unless it has [`get_listing_size`] entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub completeness: Completeness,
    /// No later update of the sender has removed an entry from this listing.
    pub end: Seq,
    pub entries: Vec<ListedEntry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Completeness {
    Complete,
    /// The responder has found too few holders of the range, or lacks an entry that is live by the requester's clock.
    Partial,
    /// The responder is fetching the range too.
    Missing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ListedEntry {
    pub seq: Seq,
    pub id: MessageId,
    /// That of the encoded original.
    pub size: u32,
}

/// Returns the maximal number of entries in each listing of a reply with `range_count` of them.
pub fn get_listing_size(range_count: usize) -> usize {
    MAX_LISTED_ENTRIES / range_count.max(1)
}

impl StatePacket {
    pub(crate) fn is_within_limits(&self) -> bool {
        match self {
            Self::Request(_, StateRequest::List(ranges, _)) => {
                ranges.len() <= MAX_QUERY_RANGES && ranges.iter().all(|range| range.first.seq <= range.last)
            }
            Self::Request(_, StateRequest::Pull(references)) => references.len() <= MAX_PULL_REFERENCES,
            Self::Reply(_, StateReply::Listings(listings, _)) => listings.len() <= MAX_QUERY_RANGES,
            Self::Reply(_, StateReply::Messages(messages)) => messages.len() <= MAX_PULL_REFERENCES,
        }
    }
}
