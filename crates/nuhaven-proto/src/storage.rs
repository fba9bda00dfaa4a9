//! What the engine requires of the log.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::frontier::Frontier;
pub use crate::frontier::Gap;
use crate::message::{Evidence, Header, MAX_COPY_OFFSET_MICROS, Message, RequestDigest, UpdateDigest};
use crate::recorded::RecordedUpdates;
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

    /// Reads an open or delivered message, or the original of a retained record. `None` if it is unknown, pruned or damaged.
    fn read_message(&mut self, reference: MessageRef) -> Option<Message>;

    /// Reads the value of a [`Record::Blob`]. `None` if it is absent or damaged.
    fn read_blob(&mut self, key: EntryKey) -> Option<Bytes>;

    /// Returns the reference of the retained record whose original has `id`.
    fn find_update(&mut self, id: MessageId) -> Option<MessageRef>;

    /// Returns the wall-clock time since which [`Self::find_saved_key`] finds every key, or 0 if none has expired. After a step
    /// of that clock, it also covers the earlier readings near `first_attempt_micros`.
    fn get_key_horizon_micros(&mut self, first_attempt_micros: u64) -> u64;

    /// Returns the id of the retained delivery in `slot`.
    fn get_delivered_id(&mut self, slot: Slot) -> Option<MessageId>;

    /// Returns the first retained original of message format 1 that has this sender and idempotency key.
    fn find_by_key(&mut self, sender: MemberId, key_hash: KeyHash) -> Option<MessageRef>;

    /// Returns the last unexpired [`Record::SavedKey`] with `key_hash` that is from a client, or else the last other one.
    fn find_saved_key(&mut self, key_hash: KeyHash) -> Option<SavedKey>;

    /// Returns whether the delivery in `slot` is of log format 1 or 2, whose keys last as long as their messages.
    fn predates_saved_keys(&mut self, slot: Slot) -> bool;

    /// Returns the age limit, after which a [`Record::SavedKey`] expires.
    fn get_max_age_micros(&mut self) -> u64;

    /// Returns the log's clock: the running time of all processes with this log. It can be a second old.
    fn get_clock_micros(&mut self) -> u64;

    /// Answers `lookup` without reading a file. The methods above may read one, and wait while it is unreadable.
    fn try_look_up(&mut self, lookup: Lookup) -> Result<Found, NotInMemory>;

    /// Until [`Self::resume_read_retries`], a read error gives `None` instead of a wait.
    fn suspend_read_retries(&mut self) {}

    /// Returns the first read error since [`Self::suspend_read_retries`], which invalidates all results since then.
    fn resume_read_retries(&mut self) -> Result<(), String> {
        Ok(())
    }

    /// Queues `lookups` for the background reader, which sees only durable records. The caller bounds their number.
    /// The driver reports the results of one owner in order, through `Engine::handle_lookup`.
    fn start_lookups(&mut self, owner: LookupOwner, lookups: &[Lookup]);

    /// Removes the queued lookups of `owners`, which must be sorted. A call scans all lookups of their members.
    fn cancel_lookups(&mut self, owners: &[LookupOwner]);

    /// Returns the end of the last gap in the incarnation of `slot`, even if that gap is pruned, or 0. It reads no file.
    fn get_gap_floor(&mut self, slot: Slot) -> u32;

    /// Returns the last carrier in the chain of `slot` that is delivered or ends a [`Record::CarrierGap`], and its original.
    /// It outlasts pruning, omits deliveries that are not durable, and reads no file.
    fn get_last_carrier(&mut self, slot: Slot) -> Option<(Slot, Slot)>;

    /// Lists the pruned indexes in the incarnation of `slot`, which may be none, and then its retained gaps in ascending
    /// order. It reads no file.
    fn list_dropped_indexes(&mut self, slot: Slot) -> Vec<std::ops::Range<u32>>;

    /// Returns one more than the highest pruned or skipped index in the incarnation of `slot`, or 0 if there is none.
    fn get_retention_floor(&mut self, slot: Slot) -> u32;

    /// Returns whether the current state has `update` from a record of this log, which may be pruned. It reads no file.
    fn contains_state_entry(&mut self, _update: MessageRef) -> bool {
        false
    }

    /// Takes the delivered messages that a read found damaged. The engine fetches each and appends [`Record::Repair`].
    fn take_damaged(&mut self) -> Vec<MessageRef>;

    /// Returns whether a reader waits for a damaged message, as opposed to the scrub having found it.
    fn has_waiting_reader(&mut self, reference: MessageRef) -> bool;

    /// Makes readers see a gap in place of a damaged message that no member serves, until it is repaired.
    fn mark_unrepairable(&mut self, reference: MessageRef);

    /// Lets the log search for further damage, although a member has not yet answered for this message.
    fn mark_overdue(&mut self, reference: MessageRef);

    /// Returns the header of an appended message, in a form that does not prolong the lifetime of the payload.
    fn detach_header(&self, message: &Message) -> Header {
        message.header().to_detached()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lookup {
    /// The reference of the retained delivery in a slot.
    Id(Slot),
    /// The result of [`Storage::find_by_key`]. The log must have no match before the given position, which is 0 or comes
    /// from [`Found::NothingBefore`].
    Key(MemberId, KeyHash, u64),
    /// The original of a retained record at this `origin_seq`: the given one, or else any other. [`Found::Nothing`] if the
    /// index is in a gap, or at or below the highest pruned one of its chain.
    Update(MessageRef),
    /// An open or delivered message, or the original of a retained record.
    Message(MessageRef),
    /// The message of the retained delivery in a slot.
    Delivery(Slot),
}

/// The result of a [`Lookup`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found {
    /// The subject is unknown, pruned or damaged.
    Nothing,
    /// A read has failed, so the subject may exist and be intact.
    Unreadable,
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
    /// Releases an open message and the echo vote for it. Ready and commit votes stay.
    Discard(MessageRef),
    /// Adds to this node's votes for a version. Votes are exempt from retention until the slot is delivered.
    Votes(MessageRef, Votes),
    /// Delivers the open message with this header and closes every version of its slot.
    Delivery(&'a Header, &'a DeliveryNotes),
    /// Skips history that no peer retains and closes the slots in it. Readers see only the part that is not recorded.
    Gap(Gap),
    /// A gap over carriers, and the original in its last one. Each skipped update is in an earlier [`Record::UpdateGap`].
    CarrierGap(Gap, Slot),
    /// Skips updates, and closes no slot. See [`RecordedUpdates::record_update_gap`].
    UpdateGap(Gap),
    /// See [`RecordedUpdates::raise_echo_floor`].
    EchoFloor(Slot),
    /// Sets or removes a value of at most [`MAX_ENTRY_SIZE`] bytes. It is exempt from retention, and survives the loss of
    /// any one sector.
    Entry(EntryKey, Option<&'a [u8]>),
    /// Sets or removes a value of at most a payload's size. It is exempt from retention, and is read on demand. After 15 s, or
    /// 2 s without any delivery, it survives the loss of any one sector.
    Blob(EntryKey, Option<&'a [u8]>),
    /// Makes a blob of the same batch survive the loss of any one sector as soon as that batch is durable.
    BlobCopy(EntryKey),
    /// Releases the displaced messages, origins, unsaved updates and other sender state of log formats 1 to 5.
    LegacyOutboxImported,
    /// An intact copy of a damaged delivered message.
    Repair(&'a Message),
    /// Kept forever.
    Evidence(&'a Evidence),
    /// An encoded signed roster. Kept forever.
    Roster(&'a Bytes),
    /// Kept for the age limit, or until later keys fill their share of the size limit.
    SavedKey(SavedKey),
}

pub const MAX_ENTRY_SIZE: usize = 8192;

/// Names a value that is opaque to the log. Entries and blobs have separate key spaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EntryKey {
    pub kind: u8,
    pub number: u64,
}

/// The unsaved updates that were accepted before the log got a message that its member signed with another data directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutdatedUpdates {
    /// Covers the signed updates of this incarnation and of lower ones.
    pub last_incarnation: Option<Seq>,
    /// Covers the queued updates with a lower number.
    pub queue_end: u64,
}

/// What the log knows about a client's undelivered message even if every copy of that message is damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnsavedUpdate {
    pub key_hash: KeyHash,
    pub failure: Option<FailureCause>,
}

/// Why a node does not send an accepted update. Log formats 3 to 5 store the first four.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(from = "StoredCause", into = "StoredCause")]
pub enum FailureCause {
    #[error("every copy of it, or of an earlier signed update, on this node's disk was unreadable")]
    Damaged,
    #[error("it or an earlier signed update depends on message {0}, which the other members cannot deliver")]
    LostLink(MessageId),
    #[error("the history that would show whether it was delivered is pruned, or no member serves it")]
    UnknownOutcome,
    #[error("this member has used another data directory, whose updates may be newer")]
    Overtaken,
    #[error("link {0} is not delivered at this node")]
    UnknownLink(MessageId),
    #[error("the idempotency key belongs to message {0}, which has other content")]
    KeyReused(MessageId),
    #[error(
        "it would exceed this member's share of the current state; cancel subjects, let updates expire, or have this \
         member's reserved rate raised"
    )]
    StateFull,
    #[error("this node could not fetch the entries of the current state that it needs to check the update")]
    StateIncomplete,
    #[error(
        "it or an earlier update was signed before this member's revocation, which keeps it out of the current state"
    )]
    Revoked,
}

/// The causes of release 0.9.0, which cannot start with another variant in its outbox. A later cause is stored as the
/// lost link whose bytes all equal its index in [`LATER_CAUSES`].
#[derive(Serialize, Deserialize)]
enum StoredCause {
    Damaged,
    LostLink(MessageId),
    UnknownOutcome,
    Overtaken,
    UnknownLink(MessageId),
    KeyReused(MessageId),
}

const LATER_CAUSES: [FailureCause; 3] = [FailureCause::StateFull, FailureCause::StateIncomplete, FailureCause::Revoked];

impl From<FailureCause> for StoredCause {
    fn from(cause: FailureCause) -> Self {
        match cause {
            FailureCause::Damaged => Self::Damaged,
            FailureCause::LostLink(id) => Self::LostLink(id),
            FailureCause::UnknownOutcome => Self::UnknownOutcome,
            FailureCause::Overtaken => Self::Overtaken,
            FailureCause::UnknownLink(id) => Self::UnknownLink(id),
            FailureCause::KeyReused(id) => Self::KeyReused(id),
            later => {
                let index =
                    LATER_CAUSES.iter().position(|&cause| cause == later).expect("LATER_CAUSES has each other cause");
                Self::LostLink(MessageId([index as u8; _]))
            }
        }
    }
}

impl From<StoredCause> for FailureCause {
    fn from(stored: StoredCause) -> Self {
        match stored {
            StoredCause::Damaged => Self::Damaged,
            StoredCause::LostLink(id) => match LATER_CAUSES.get(usize::from(id.0[0])) {
                Some(&later) if id.0.iter().all(|&byte| byte == id.0[0]) => later,
                _ => Self::LostLink(id),
            },
            StoredCause::UnknownOutcome => Self::UnknownOutcome,
            StoredCause::Overtaken => Self::Overtaken,
            StoredCause::UnknownLink(id) => Self::UnknownLink(id),
            StoredCause::KeyReused(id) => Self::KeyReused(id),
        }
    }
}

/// The idempotency key of a delivered message of this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredKey", into = "StoredKey")]
pub struct SavedKey {
    pub key_hash: KeyHash,
    /// The first delivered copy.
    pub reference: MessageRef,
    /// The result of [`derive_content_key`].
    pub content_key: KeyHash,
    pub is_from_client: bool,
    /// That of the message. `None` in log formats 3 and 4, and if a fetched message claims to be from the future.
    pub timestamp_micros: Option<u64>,
    /// `None` before log format 6.
    pub request_digest: Option<RequestDigest>,
}

#[derive(Serialize, Deserialize)]
struct StoredKey {
    key_hash: KeyHash,
    reference: MessageRef,
    content_key: KeyHash,
    source: StoredKeySource,
}

/// The first two variants have the encoding of the `bool` that log formats 3 and 4 store.
#[derive(Serialize, Deserialize)]
enum StoredKeySource {
    Fetched,
    Client,
    FetchedWithTimestamp(u64),
    ClientWithTimestamp(u64),
    WithRequest { is_from_client: bool, timestamp_micros: Option<u64>, request_digest: RequestDigest },
}

impl From<StoredKey> for SavedKey {
    fn from(StoredKey { key_hash, reference, content_key, source }: StoredKey) -> Self {
        let (is_from_client, timestamp_micros) = match source {
            StoredKeySource::Fetched => (false, None),
            StoredKeySource::Client => (true, None),
            StoredKeySource::FetchedWithTimestamp(micros) => (false, Some(micros)),
            StoredKeySource::ClientWithTimestamp(micros) => (true, Some(micros)),
            StoredKeySource::WithRequest { is_from_client, timestamp_micros, .. } => (is_from_client, timestamp_micros),
        };
        let request_digest =
            if let StoredKeySource::WithRequest { request_digest, .. } = source { Some(request_digest) } else { None };
        Self { key_hash, reference, content_key, is_from_client, timestamp_micros, request_digest }
    }
}

impl From<SavedKey> for StoredKey {
    fn from(key: SavedKey) -> Self {
        let SavedKey { key_hash, reference, content_key, is_from_client, timestamp_micros, request_digest } = key;
        let source = match (is_from_client, timestamp_micros) {
            _ if let Some(request_digest) = request_digest => {
                StoredKeySource::WithRequest { is_from_client, timestamp_micros, request_digest }
            }
            (false, None) => StoredKeySource::Fetched,
            (true, None) => StoredKeySource::Client,
            (false, Some(micros)) => StoredKeySource::FetchedWithTimestamp(micros),
            (true, Some(micros)) => StoredKeySource::ClientWithTimestamp(micros),
        };
        Self { key_hash, reference, content_key, source }
    }
}

impl SavedKey {
    /// Returns whether this entry replaces `older`, which has the same `key_hash` and `is_from_client` and was saved
    /// before it. It does if it repeats that entry, or is a later use of the idempotency key and no copy.
    pub fn supersedes(&self, older: &Self) -> bool {
        let offset_micros = self.timestamp_micros.zip(older.timestamp_micros).map(|(new, old)| new.abs_diff(old));
        let is_copy = self.content_key == older.content_key
            && offset_micros.map_or(self.timestamp_micros.is_none(), |micros| micros <= MAX_COPY_OFFSET_MICROS);
        self.reference == older.reference || (self.reference.slot > older.reference.slot && !is_copy)
    }

    /// Returns whether `timestamp_micros` is more than `max_age_micros` after the timestamp of the message.
    pub fn is_expired_at(&self, timestamp_micros: u64, max_age_micros: u64) -> bool {
        self.timestamp_micros.is_some_and(|micros| timestamp_micros.saturating_sub(micros) > max_age_micros)
    }

    /// Returns the entry that leads from a message's id to the message that has replaced it, which may be pending.
    pub fn from_replacement(old_id: MessageId, reference: MessageRef) -> Self {
        Self::from_reference(derive_replacement_key(old_id), reference)
    }

    /// Returns an entry whose `key_hash` is derived from a message id, and is no idempotency key.
    pub fn from_reference(key_hash: KeyHash, reference: MessageRef) -> Self {
        Self {
            key_hash,
            reference,
            content_key: KeyHash::default(),
            is_from_client: true,
            timestamp_micros: None,
            request_digest: None,
        }
    }
}

/// Returns the `key_hash` of [`SavedKey::from_replacement`].
pub fn derive_replacement_key(old_id: MessageId) -> KeyHash {
    derive_content_key(blake3::keyed_hash(&old_id.0, &[0; 2]).into())
}

/// Returns the reference that reads one of [`Recovered::displaced_messages`]. No roster has version 0, so no delivery closes it.
pub fn to_displaced_reference(MessageRef { slot, id }: MessageRef) -> MessageRef {
    MessageRef { slot: Slot { seq: Seq::new(0, slot.seq.incarnation(), slot.index()), ..slot }, id }
}

/// How a node obtained an undelivered message that names it as the sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// One of its clients published it.
    Client,
    /// It must not be signed again: it predates a disk loss or is signed with a stolen key. Log format 2 also gives
    /// this origin to a message that has a replacement.
    Peer,
    /// It has a replacement or has failed, and never enters the outbox again.
    Retired,
}

/// The node-local fields of a delivery record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredNotes", into = "StoredNotes")]
pub struct DeliveryNotes {
    pub delivered_at_micros: u64,
    pub is_late: bool,
    /// The update was recorded already, so this slot yields no record. It is stored, served and reported all the same.
    pub is_repeat: bool,
    /// The id of the first copy, for an original of message format 1 that repeats an earlier one.
    pub duplicate_of: Option<MessageId>,
    /// It is an original of message format 1, and the history that may hold its first copy was pruned or skipped.
    pub is_possible_duplicate: bool,
    /// Bit `i` is set if the id of link `i` could not be matched to a delivered message.
    pub unverified_links: u64,
    /// The result of [`derive_content_key`], for a first copy whose idempotency key an earlier update has too. Its
    /// digest is the first that no earlier update has: without the link ids, with them, or bound to the timestamp.
    pub content_key: Option<KeyHash>,
}

pub fn derive_content_key(digest: UpdateDigest) -> KeyHash {
    KeyHash(std::array::from_fn(|index| digest[index]))
}

/// Returns the key under which a pending update fails if its own is lost with its header, as in log formats 1 and 2.
pub fn derive_substitute_key(id: MessageId) -> KeyHash {
    derive_content_key(id.0)
}

#[derive(Serialize, Deserialize)]
struct StoredNotes {
    delivered_at_micros: u64,
    is_late: bool,
    key_use: StoredKeyUse,
    unverified_links: u64,
}

/// The first two variants have the encoding of the `Option` that log formats 1 and 2 store.
#[derive(Serialize, Deserialize)]
enum StoredKeyUse {
    First,
    Alias(MessageId),
    Reused(KeyHash),
    Repeat,
    PossibleDuplicate,
}

impl From<StoredNotes> for DeliveryNotes {
    fn from(StoredNotes { delivered_at_micros, is_late, key_use, unverified_links }: StoredNotes) -> Self {
        let (duplicate_of, content_key) = match key_use {
            StoredKeyUse::First | StoredKeyUse::Repeat | StoredKeyUse::PossibleDuplicate => (None, None),
            StoredKeyUse::Alias(id) => (Some(id), None),
            StoredKeyUse::Reused(content_key) => (None, Some(content_key)),
        };
        let is_repeat = matches!(key_use, StoredKeyUse::Repeat);
        let is_possible_duplicate = matches!(key_use, StoredKeyUse::PossibleDuplicate);
        Self {
            delivered_at_micros,
            is_late,
            is_repeat,
            duplicate_of,
            is_possible_duplicate,
            unverified_links,
            content_key,
        }
    }
}

impl From<DeliveryNotes> for StoredNotes {
    fn from(notes: DeliveryNotes) -> Self {
        let DeliveryNotes {
            delivered_at_micros, is_late, is_repeat, duplicate_of, unverified_links, content_key, ..
        } = notes;
        let key_use = duplicate_of.map(StoredKeyUse::Alias).or(content_key.map(StoredKeyUse::Reused));
        let key_use = is_repeat.then_some(StoredKeyUse::Repeat).or(key_use);
        let key_use = key_use.or(notes.is_possible_duplicate.then_some(StoredKeyUse::PossibleDuplicate));
        Self { delivered_at_micros, is_late, key_use: key_use.unwrap_or(StoredKeyUse::First), unverified_links }
    }
}

/// The state that the log holds at start-up. All of it is durable.
#[derive(Clone, Debug, Default)]
pub struct Recovered {
    pub frontier: Frontier,
    pub recorded: RecordedUpdates,
    pub entries: BTreeMap<EntryKey, Bytes>,
    /// Includes those of damaged blobs.
    pub blob_keys: Vec<EntryKey>,
    /// Headers of the open messages, sorted by reference. A log with many omits those that have a vote.
    pub messages: Vec<Header>,
    /// Headers of the pending messages of log formats 1 to 5 whose slots went to other versions.
    pub displaced_messages: Vec<Header>,
    /// The open messages that are damaged or omitted, sorted. A version of which the log has only votes is not listed.
    pub unread_messages: Vec<MessageRef>,
    /// For the damaged ones that are no second copy, the key in an intact header, or else [`derive_substitute_key`].
    pub damaged_keys: BTreeMap<MessageId, KeyHash>,
    /// This node's votes in undelivered slots, sorted by reference.
    pub votes: Vec<(MessageRef, Votes)>,
    pub origins: BTreeMap<MessageRef, Origin>,
    pub unsaved_updates: BTreeMap<MessageRef, UnsavedUpdate>,
    pub evidence: Vec<Evidence>,
    /// In append order.
    pub rosters: Vec<Bytes>,
    pub last_incarnation: Option<Seq>,
    pub outdated_updates: Option<OutdatedUpdates>,
}

impl Recovered {
    /// Moves the readable messages that `is_selected` chooses from `unread_messages` to `messages`.
    pub fn load_omitted_headers(&mut self, storage: &mut dyn Storage, is_selected: impl Fn(MessageRef) -> bool) {
        self.unread_messages.retain(|&reference| {
            let header = is_selected(reference).then(|| read_open_header(storage, reference)).flatten();
            header.map(|header| self.messages.push(header)).is_none()
        });
        self.messages.sort_by_key(Header::reference);
    }
}

/// Reads the header of an element of [`Recovered::unread_messages`], unless it is a second copy of another message.
pub fn read_open_header(storage: &mut dyn Storage, reference: MessageRef) -> Option<Header> {
    Some(storage.read_message(reference)?.header().to_detached()).filter(|header| header.reference() == reference)
}
