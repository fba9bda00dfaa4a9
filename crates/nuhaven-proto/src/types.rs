//! Identifiers, time and transport types that all crates share.

use std::{fmt, str::FromStr, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Revoked members count too. A frontier query lists every sender in one packet, which sets this limit.
pub const MAX_MEMBER_COUNT: usize = 5_000;

/// Stable member id: the member's index in every roster that contains it. Ids are never reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MemberId(pub u16);

impl MemberId {
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

impl fmt::Display for MemberId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Random identifier that all roster versions of one federation share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FederationId(pub [u8; 16]);

/// BLAKE3 hash of a canonical message header. Displayed as 64 hex digits.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MessageId(pub [u8; 32]);

impl fmt::Display for MessageId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&blake3::Hash::from_bytes(self.0).to_hex())
    }
}

impl fmt::Debug for MessageId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..6]))
    }
}

impl FromStr for MessageId {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

/// Sequence number: roster version (14 bits), incarnation (32 bits) and index (18 bits), most significant first.
///
/// Its alignment of 2 makes a [`Slot`] take 10 bytes instead of 16.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[repr(C, packed(2))]
pub struct Seq(pub u64);

impl Seq {
    pub const INDEX_BITS: u32 = 18;
    pub const MAX_INDEX: u32 = (1 << Self::INDEX_BITS) - 1;
    pub const MAX_ROSTER_VERSION: u16 = (1 << 14) - 1;
    /// The lowest term. The incarnations of message format 1 counted a clock that reaches this value in 2043.
    pub const MIN_TERM: u32 = 1 << 31;

    pub fn new(roster_version: u16, incarnation: u32, index: u32) -> Self {
        Self((u64::from(roster_version) << 32 | u64::from(incarnation)) << Self::INDEX_BITS).with_index(index)
    }

    pub fn roster_version(self) -> u16 {
        (self.0 >> (32 + Self::INDEX_BITS)) as u16
    }

    pub fn incarnation(self) -> u32 {
        (self.0 >> Self::INDEX_BITS) as u32
    }

    /// A sender's carriers use an even *term* as their incarnation, and its originals the next number.
    pub fn term(self) -> u32 {
        self.incarnation() & !1
    }

    pub fn is_carrier(self) -> bool {
        self.incarnation() >= Self::MIN_TERM && self.incarnation() == self.term()
    }

    /// Index within the incarnation, dense from 0.
    pub fn index(self) -> u32 {
        self.0 as u32 & Self::MAX_INDEX
    }

    /// The sequence number in the same incarnation at `index`, which saturates at [`Self::MAX_INDEX`].
    pub fn with_index(self, index: u32) -> Self {
        Self(self.0 & !u64::from(Self::MAX_INDEX) | u64::from(index.min(Self::MAX_INDEX)))
    }
}

impl fmt::Debug for Seq {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}.{}", self.roster_version(), self.incarnation(), self.index())
    }
}

/// A sender and a sequence number. Honest nodes deliver at most one message per slot.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot {
    pub sender: MemberId,
    pub seq: Seq,
}

impl Slot {
    pub fn index(self) -> u32 {
        self.seq.index()
    }

    /// One more than the index.
    pub fn end(self) -> u32 {
        self.index() + 1
    }

    pub fn with_index(self, index: u32) -> Self {
        Self { sender: self.sender, seq: self.seq.with_index(index) }
    }

    /// The first slot of this slot's incarnation, which identifies the incarnation.
    pub fn chain(self) -> Self {
        self.with_index(0)
    }

    /// The range of all slots of `sender`.
    pub fn range_of(sender: MemberId) -> std::ops::RangeInclusive<Self> {
        Self { sender, seq: Seq(0) }..=Self { sender, seq: Seq(u64::MAX) }
    }
}

impl fmt::Debug for Slot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{:?}", self.sender, self.seq)
    }
}

/// One version of a slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MessageRef {
    pub slot: Slot,
    pub id: MessageId,
}

/// Hash of a publisher's idempotency key. A message published without a key gets a generated one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyHash(pub [u8; 16]);

impl KeyHash {
    /// One hash of a client's key in 2^40 has this prefix too, which only lets that key expire earlier.
    const GENERATED_PREFIX: [u8; 5] = *b"nokey";

    /// Returns the key of an update without an idempotency key. Only its outbox id refers to it.
    pub fn from_random_bytes(bytes: [u8; 11]) -> Self {
        let mut key = Self::default();
        let (prefix, suffix) = key.0.split_at_mut(Self::GENERATED_PREFIX.len());
        prefix.copy_from_slice(&Self::GENERATED_PREFIX);
        suffix.copy_from_slice(&bytes);
        key
    }

    pub fn is_generated(self) -> bool {
        self.0.starts_with(&Self::GENERATED_PREFIX)
    }

    pub fn from_key(idempotency_key: &[u8]) -> Self {
        let hash = blake3::derive_key("nuhaven 1 idempotency key", idempotency_key);
        Self(std::array::from_fn(|index| hash[index]))
    }
}

/// A set of vote kinds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Votes(pub u8);

impl Votes {
    pub const NONE: Self = Self(0);
    pub const ECHO: Self = Self(1);
    pub const READY: Self = Self(2);
    pub const COMMIT: Self = Self(4);
    /// A delivery report, which counts as every other vote too. It never appears in vote records.
    pub const DELIVERED: Self = Self(8);
    pub const ALL: Self = Self(15);
    pub const KINDS: [Self; 4] = [Self::ECHO, Self::READY, Self::COMMIT, Self::DELIVERED];

    pub fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }
}

impl std::ops::BitOr for Votes {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl std::ops::BitOrAssign for Votes {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

/// A reading of both clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Time since an arbitrary origin. It never decreases, and all deadlines use it.
    pub monotonic: Duration,
    /// Wall clock in microseconds since the Unix epoch. It may be wrong and may jump.
    pub unix_micros: u64,
}

/// How long a revoked member's existing sessions carry the control packets that fetch the roster that revokes it.
pub const REVOCATION_GRACE_PERIOD: Duration = Duration::from_secs(15);

/// Upper bound of [`Transmit::bytes`].
pub const MAX_PACKET_SIZE: usize = 96 * 1024;

/// Traffic class of a packet, in descending priority. The transport reports it to the receiver.
///
/// The transport delivers a packet whole or not at all, at most once, in any order. It repairs datagram loss in
/// every class except `Vote` on a best-effort basis; the engine retries whatever matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Class {
    /// A vote frame.
    Vote,
    /// Any other `wire::Packet`.
    Control,
    /// A `wire::Offer`, from its sender to a root or from a root to its stripe.
    Inject,
    /// An encoded message that the receiver has not requested.
    Push,
    /// An encoded message that the receiver requested.
    Pull,
    /// Shards between partners. They are scheduled after [`Self::Inject`], and get no parity.
    Shard,
}

/// A packet for the transport to send.
#[derive(Clone, Debug)]
pub struct Transmit {
    pub peer: MemberId,
    pub class: Class,
    pub bytes: Bytes,
}

/// What the transport tells the engine about its send queues. The engine uses it to choose what to send next.
pub trait SendQueues {
    /// Bytes of the message classes that the transport has accepted for `peer` and has not sent yet.
    fn get_queued_bytes(&self, peer: MemberId) -> usize;

    /// Bytes of all classes that wait only for this node's uplink, not for a peer's window or handshake.
    fn get_uplink_backlog(&self) -> usize;

    /// Returns whether part of a [`Class::Pull`] packet from `peer` has arrived.
    fn has_partial_response(&self, peer: MemberId) -> bool;

    /// Returns whether part of a [`Class::Push`] packet from `peer` has arrived.
    fn has_partial_push(&self, _peer: MemberId) -> bool {
        false
    }

    /// Returns the bytes of [`Class::Pull`] packets that have arrived from all peers, including incomplete packets.
    fn get_response_byte_count(&self) -> u64;

    /// Returns whether a large share of the latest datagrams from `peer` is missing.
    fn has_heavy_loss(&self, _peer: MemberId) -> bool {
        false
    }

    /// Returns the pacing rate in bytes per second, while the uplink is measured to be slower than its setting.
    fn get_reduced_uplink_rate(&self) -> Option<u64> {
        None
    }

    /// Returns the uplink's backlog once the transport has got `transmits` too.
    fn add_to_backlog(&self, transmits: &[Transmit]) -> usize {
        self.get_uplink_backlog() + transmits.iter().map(|transmit| transmit.bytes.len()).sum::<usize>()
    }
}

/// The queues of a transport that sends everything at once.
pub struct EmptyQueues;

impl SendQueues for EmptyQueues {
    fn get_queued_bytes(&self, _: MemberId) -> usize {
        0
    }

    fn has_partial_response(&self, _: MemberId) -> bool {
        false
    }

    fn get_response_byte_count(&self) -> u64 {
        0
    }

    fn get_uplink_backlog(&self) -> usize {
        0
    }
}
