//! What clients sent and received.
//!
//! Each distinct message is stored once in a [`Catalog`], so a delivery takes 8 bytes. All times are relative to the
//! start of the schedule.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::Deserialize;

use crate::Violations;

const TICK_MICROS: u64 = 10;
/// The latest time that a [`Delivery`] can have.
pub const MAX_TIME: Duration = Duration::from_micros(u32::MAX as u64 * TICK_MICROS);
const INDEX_BITS: u32 = 18;
const INCARNATION_BITS: u32 = 32;
/// Even incarnations from this one on hold carriers.
const MIN_TERM: u32 = 1 << 31;

#[derive(Debug, Default)]
pub struct History {
    pub catalog: Catalog,
    /// The honest nodes that were observed. A run on several hosts has one history per host.
    pub nodes: Vec<NodeHistory>,
    pub subscribers: Vec<Subscriber>,
    /// The updates that may pass others, except urgent ones and those with their subject.
    pub urgent_updates: HashSet<u32>,
    /// By update. The `id` of each is that index.
    pub subject_updates: HashMap<u32, crate::SubjectUpdate>,
    /// The delivered messages of Byzantine senders that have a subject. The `id` of each is that of the message.
    pub byzantine_subject_updates: HashMap<Id, crate::SubjectUpdate>,
    /// Violations that clients noticed directly, such as a wrong payload.
    pub violations: Violations,
    /// When the observation ended.
    pub end: Duration,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub struct Id(#[serde(with = "hex")] pub [u8; 32]);

/// A sequence number: roster version, incarnation and index, most significant first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub struct Seq(pub u64);

/// The fields of a delivery record that are equal at every node, and the signature.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Message {
    pub id: Id,
    pub sender: usize,
    pub origin_seq: Seq,
    pub prev: Option<Id>,
    /// Sorted, unverified links included.
    pub links: Vec<Id>,
    pub timestamp_micros: u64,
    pub size: u32,
    /// The index of the update that the content names.
    pub update: Option<u32>,
    pub signature: [u8; 64],
}

#[derive(Debug, Default)]
pub struct Catalog {
    messages: Vec<Message>,
    indexes: HashMap<Id, u32>,
    /// Further signatures by message index. A Byzantine sender can create many valid signatures of one id.
    pub(crate) other_signatures: BTreeSet<(u32, [u8; 64])>,
}

/// The fields of a delivery record that may differ between nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Marks {
    pub is_late: bool,
    pub is_alias: bool,
    /// The record's `seq`, if it is not the `origin_seq`.
    pub renumbered_seq: Option<Seq>,
    pub unverified_links: Vec<Id>,
}

#[derive(Clone, Copy, Debug)]
pub struct Delivery {
    /// Index into the catalog.
    pub message: u32,
    ticks: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    pub at: Duration,
    /// The number of deliveries before it.
    pub position: usize,
    pub sender: usize,
    pub first_seq: Seq,
    pub last_seq: Seq,
}

/// The lines that one client has read.
#[derive(Clone, Debug, Default)]
pub struct Log {
    pub opened_at: Duration,
    pub deliveries: Vec<Delivery>,
    /// Keyed by index into `deliveries`.
    pub marks: BTreeMap<usize, Marks>,
    pub gaps: Vec<Gap>,
    /// This many of the first `gaps` stand for what the node had pruned before the client started.
    pub pruned_gap_count: usize,
    /// When the node claimed to be current while the client was at the end of its log, in ascending order.
    pub current_intervals: Vec<Range<Duration>>,
    pub state_answers: Vec<StateAnswer>,
}

/// A query of the whole current state with status 200, while the client was at the end of the log.
#[derive(Clone, Debug, Default)]
pub struct StateAnswer {
    pub at: Duration,
    /// The node's clock, which hides expired entries.
    pub unix_micros: u64,
    /// The correct time. An entry that has expired by it may be deleted, also at a node whose clock is behind.
    pub correct_unix_micros: u64,
    /// The lengths of [`Log::deliveries`] and [`Log::gaps`].
    pub delivery_count: usize,
    pub gap_count: usize,
    pub roster_version: usize,
    pub entry_ids: Vec<Id>,
    pub incomplete_senders: Vec<usize>,
}

/// A publish request, or a lookup of its update in the outbox, with the response.
#[derive(Clone, Debug)]
pub struct Exchange {
    pub update: u32,
    /// The ids that the request cites. A lookup has `None`.
    pub links: Option<Vec<Id>>,
    pub start: Duration,
    /// [`crate::NEVER`] if the client was still waiting when the observation ended.
    pub end: Duration,
    pub response: Response,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Response {
    /// Holds the outbox id.
    Queued(Id),
    Pending(Id),
    Saved(Id),
    /// The update has failed, or the node cannot tell whether it has published it.
    Failed(Failure),
    /// Status 429 or 503. The client repeats the request.
    Refused,
    /// Any other status from 400 to 499.
    Rejected,
    /// The connection or the node's storage failed.
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Failure {
    OutcomeUnknown,
    UnknownLink,
    /// The sender's share of the current state has no room for it.
    StateFull,
    /// The node may no longer publish with its key.
    Retired,
    /// A client has deleted it, and the node has confirmed that it is never sent.
    Deleted,
    /// A client has deleted it, and the node could not rule out that it has been sent.
    DeletedMaybeSent,
    Other,
}

/// A message that a node has signed, as a tap on its network interface shows it.
#[derive(Clone, Copy, Debug)]
pub struct SignedMessage {
    pub at: Duration,
    pub seq: Seq,
    pub id: Id,
    /// `None` for a carrier.
    pub update: Option<u32>,
    /// The id of the original in a carrier.
    pub carried_id: Option<Id>,
}

/// A request for a node's status.
#[derive(Clone, Copy, Debug)]
pub struct Probe {
    pub start: Duration,
    pub end: Duration,
    pub outcome: ProbeOutcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProbeOutcome {
    Ready,
    /// The state is `recovering` or `cut_off`.
    Unready,
    NoAnswer,
}

/// What the clients of one honest node observed.
#[derive(Clone, Debug, Default)]
pub struct NodeHistory {
    pub node: usize,
    /// Logs whose cursor became invalid, oldest first.
    pub closed_logs: Vec<Log>,
    /// The whole delivery log, read by cursor. A restart continues it.
    pub log: Log,
    /// Those of one update are in the order of their ends.
    pub exchanges: Vec<Exchange>,
    pub signed_messages: Vec<SignedMessage>,
    /// Saved messages that `log` lacks, and for which a search of the stored log has judged the durability.
    pub searched_ids: HashSet<Id>,
    /// Members against which this node reported equivocation evidence.
    pub accused: Vec<usize>,
    /// The oldest message in the stored log at, or just after, each of these ascending times.
    pub oldest_retained: Vec<(Duration, Id)>,
    /// In time order.
    pub probes: Vec<Probe>,
    /// Each time at which the node has answered 404 for a message that it had delivered.
    pub missing_ids: Vec<(Duration, Id)>,
}

/// A client that starts with an empty checkpoint, and moves between nodes with it.
#[derive(Clone, Debug, Default)]
pub struct Subscriber {
    /// The lines of all its streams.
    pub log: Log,
    pub streams: Vec<Stream>,
}

#[derive(Clone, Copy, Debug)]
pub struct Stream {
    pub node: usize,
    pub start: Duration,
    pub end: Duration,
    /// The number of deliveries in the subscriber's log at `end`.
    pub end_position: usize,
    /// The same for its gaps.
    pub end_gap_count: usize,
    pub outcome: StreamOutcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StreamOutcome {
    Interrupted,
    /// The stream has reached the end that the log had at its start.
    Complete,
    /// Status 410.
    Pruned,
}

impl fmt::Display for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..6]))
    }
}

impl Seq {
    pub fn new(roster_version: u16, incarnation: u32, index: u32) -> Self {
        Self((u64::from(roster_version) << INCARNATION_BITS | u64::from(incarnation)) << INDEX_BITS | u64::from(index))
    }

    pub fn roster_version(self) -> usize {
        (self.0 >> (INCARNATION_BITS + INDEX_BITS)) as usize
    }

    pub(crate) fn is_carrier(self) -> bool {
        self.incarnation() >= MIN_TERM && self.incarnation().is_multiple_of(2)
    }

    fn incarnation(self) -> u32 {
        (self.0 >> INDEX_BITS) as u32
    }
}

impl fmt::Debug for Seq {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}.{}", self.roster_version(), self.incarnation(), self.0 % (1 << INDEX_BITS))
    }
}

impl fmt::Display for Message {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} ({}/{:?}", self.id, self.sender, self.origin_seq)?;
        self.update.iter().try_for_each(|update| write!(formatter, ", update {update}"))?;
        formatter.write_str(")")
    }
}

impl Catalog {
    /// Returns the index of `message`. Different fields under a known id get a new index, which the oracle rejects.
    ///
    /// Call it in the order of the first deliveries, so that a message's dependencies have lower indexes.
    pub fn intern(&mut self, message: Message) -> u32 {
        let next_index = self.messages.len() as u32;
        let index = *self.indexes.entry(message.id).or_insert(next_index);
        if let Some(known) = self.messages.get(index as usize)
            && (*known == message || *known == Message { signature: known.signature, ..message.clone() })
        {
            self.other_signatures.extend((known.signature != message.signature).then_some((index, message.signature)));
            return index;
        }
        self.messages.push(message);
        next_index
    }

    pub fn find_index(&self, id: &Id) -> Option<u32> {
        self.indexes.get(id).copied()
    }

    pub fn messages(&self) -> &[Message] {
        &self.messages
    }
}

impl Delivery {
    pub fn received_at(self) -> Duration {
        Duration::from_micros(u64::from(self.ticks) * TICK_MICROS)
    }
}

impl Gap {
    /// Whether the range holds the `origin_seq` of `message`.
    pub fn contains(&self, message: &Message) -> bool {
        message.sender == self.sender && (self.first_seq..=self.last_seq).contains(&message.origin_seq)
    }
}

impl Log {
    pub fn record_delivery(&mut self, at: Duration, message: u32, marks: Marks) {
        if marks != Marks::default() {
            self.marks.insert(self.deliveries.len(), marks);
        }
        let ticks = at.as_nanos().div_ceil(u128::from(TICK_MICROS) * 1000).try_into().unwrap_or(u32::MAX);
        self.deliveries.push(Delivery { message, ticks });
    }

    pub fn record_gap(&mut self, at: Duration, sender: usize, first_seq: Seq, last_seq: Seq) {
        self.gaps.push(Gap { at, position: self.deliveries.len(), sender, first_seq, last_seq });
    }

    pub fn record_current_interval(&mut self, Range { start, end }: Range<Duration>) {
        let previous = self.current_intervals.pop_if(|previous| previous.end >= start);
        self.current_intervals.push(previous.map_or(start.max(self.opened_at), |previous| previous.start)..end);
    }

    /// Returns, for each message of `catalog`, when this log first delivered it or reported a gap that contains it.
    pub fn list_receipt_times(&self, catalog: &Catalog) -> Vec<Duration> {
        let mut gaps_by_sender = HashMap::<_, Vec<_>>::new();
        self.gaps.iter().for_each(|gap| gaps_by_sender.entry(gap.sender).or_default().push(gap));
        let find_gap_time =
            |message: &Message| Some(gaps_by_sender.get(&message.sender)?.iter().find(|gap| gap.contains(message))?.at);
        let mut times = Vec::from_iter(catalog.messages.iter().map(|item| find_gap_time(item).unwrap_or(crate::NEVER)));
        for delivery in &self.deliveries {
            let time = &mut times[delivery.message as usize];
            *time = delivery.received_at().min(*time);
        }
        times
    }
}

impl NodeHistory {
    pub fn new(node: usize) -> Self {
        Self { node, ..Self::default() }
    }

    /// Continues with `log` after a disk loss: an empty one, or the one that was read when a backup was made.
    pub fn replace_log(&mut self, at: Duration, log: Log) {
        self.closed_logs.push(std::mem::replace(&mut self.log, Log { opened_at: at, ..log }));
    }

    pub fn logs(&self) -> impl Iterator<Item = &Log> {
        self.closed_logs.iter().chain([&self.log])
    }

    /// Returns each `saved` response with its id.
    pub fn iter_confirmations(&self) -> impl Iterator<Item = (&Exchange, Id)> {
        self.exchanges.iter().filter_map(|exchange| match exchange.response {
            Response::Saved(id) => Some((exchange, id)),
            _ => None,
        })
    }

    pub(crate) fn get_log_at(&self, time: Duration) -> &Log {
        let close_times = self.logs().skip(1).map(|log| log.opened_at);
        self.closed_logs
            .iter()
            .zip(close_times)
            .find(|(_, closed_at)| time <= *closed_at)
            .map_or(&self.log, |(log, _)| log)
    }

    /// Returns the position in the log at `time` from which a later observation proves that the node retained it.
    pub(crate) fn find_retained_start(&self, catalog: &Catalog, time: Duration) -> Option<usize> {
        let (observed_at, id) = self.oldest_retained.iter().find(|(at, _)| *at >= time)?;
        let (log, oldest) = (self.get_log_at(time), catalog.find_index(id)?);
        let position = log.deliveries.iter().position(|delivery| delivery.message == oldest);
        position.filter(|_| std::ptr::eq(log, self.get_log_at(*observed_at)))
    }
}
