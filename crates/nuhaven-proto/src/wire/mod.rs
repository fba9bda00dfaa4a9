//! Packets between members. The transport handshake negotiates the wire version.
//!
//! [`Class::Vote`](crate::types::Class::Vote) carries a [`Frame`], [`Class::Control`](crate::types::Class::Control) a
//! [`Packet`] in the `postcard` encoding, the inject class an [`Offer`], the shard class [`ShardEntries`], and the
//! other classes a message.

mod bits;
mod frame;
mod shards;
mod steps;

use bytes::Bytes;
pub use frame::{ChainVotes, Frame, StreamKind, StreamPosition};
use serde::{Deserialize, Serialize};
pub use shards::{
    Descriptor, Digest, MAX_CONTENT_SIZE, MAX_DATA_SHARD_COUNT, MAX_ROUND, MAX_STRIPE_COUNT, MIN_DATA_SHARD_COUNT,
    Offer, ShardEntries, ShardEntry, ShardPackets, UnitKey,
};
pub use steps::{PendingSenders, Step};

use crate::appended_field::decode_appended_field;
pub use crate::carried_updates::CarriedUpdates;
pub use crate::fence::{FencePacket, FenceReply, FenceRequest, MAX_REPLY_SLOTS, PromiseAge, SignedRequest};
pub use crate::receipts::ReceiptPacket;
use crate::roster::{RosterDigest, RosterPacket};
pub use crate::tag::{TagKey, TagSeed, TagSize};
use crate::types::{MemberId, MessageId, MessageRef, Slot, Votes};

pub const MAX_PULL_TARGETS: usize = 256;
pub const MAX_QUERY_SLOTS: usize = 256;
/// Bounds the branches of one chain in an [`Answer`].
pub const MAX_ANSWER_VOTES: usize = 64;
/// A [`Packet::Search`] with this many ranges fits one datagram.
pub const MAX_SEARCH_RANGES: usize = 64;
/// A [`Packet::StabilityReports`] with this many chains and no id fits one datagram.
pub const MAX_STABILITY_SLOTS: usize = 64;
/// Bounds the parts of one searched range in [`Packet::Holdings`].
pub const MAX_HELD_RUNS: usize = 8;

/// A variant's index is its kind on the wire, so a new variant goes directly before `Unknown`. Decoding ignores the bytes
/// after the last field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Packet {
    Probe(Probe),
    ProbeReply(ProbeReply),
    FrameRequest(FrameRequest),
    MergedFrame(MergedFrame),
    Unsubscribe(StreamKind),
    /// Asks for the receiver's votes up to each slot in that slot's chain, with explicit ids.
    Query(Vec<Slot>),
    Answers(Vec<Answer>),
    /// Answered with messages in the pull class, and with `Unavailable` for those that the receiver does not hold.
    /// The number is a byte limit. Once the responses have reached it, the other targets are `Deferred`.
    Pull(Vec<Target>, u32),
    Unavailable(Vec<Slot>),
    /// Asks a partner to send no shards for a second.
    PauseShards,
    /// Two signed headers for one slot.
    Evidence(Bytes, Bytes),
    /// Asks for evidence other than that for the listed senders and roster versions.
    EvidenceRequest {
        known: Vec<(MemberId, u16)>,
    },
    Roster(RosterPacket),
    /// Asks which slots of the ranges the receiver can serve.
    Search(SlotRanges),
    /// The answer to the search with this nonce. The responder lacks every searched slot outside these ranges.
    /// It names the updates in the searched chains of carriers, except in release 0.9.0.
    Holdings(SlotRanges, #[serde(deserialize_with = "decode_appended_field")] Vec<CarriedUpdates>),
    /// Asks for the chains that the receiver has delivered between the two slots of each pair, which have one sender.
    ChainQuery(Vec<(Slot, Slot)>),
    /// The last delivery in each of the oldest such chains.
    Chains(Vec<MessageRef>),
    /// Like `Pull`, but each response ends before its payload.
    HeaderPull(Vec<Target>, u32),
    Deferred(Vec<Slot>),
    /// Withdraws the pulls of these slots.
    CancelPull(Vec<Slot>),
    Fence(Box<FencePacket>),
    /// Asks how far the receiver has come in the chain of each slot. With an id, it compares the original there too.
    StabilityQuery(Vec<Target>),
    StabilityReports(Vec<ChainReport>),
    Receipt(ReceiptPacket),
    State(Box<crate::current_state::StatePacket>),
    /// Like `PauseShards`, but the partners whose stripes are in this mask push their share of the whole messages.
    ReplaceShards(u32),
    /// Ends a pause early.
    ResumeShards,
    /// The transport gives it to the engine if packets arrive on a session that has been replaced from another address.
    SecondSession,
    /// The answer to that: the term that the responder has promised to the receiver's key. It goes out on every session.
    PromisedTerm(u32),
    /// Any kind of a later release. Its content is not read.
    #[serde(other)]
    Unknown,
}

impl Packet {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("packets contain only serializable types").into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok().filter(Self::is_within_limits)
    }

    fn is_within_limits(&self) -> bool {
        match self {
            Self::MergedFrame(merged) => merged.part_index < merged.part_count && merged.part_count <= MAX_FRAME_PARTS,
            Self::Query(slots) => slots.len() <= MAX_QUERY_SLOTS,
            Self::Answers(answers) => answers.len() <= MAX_QUERY_SLOTS && answers.iter().all(Answer::is_valid),
            Self::ChainQuery(intervals) => intervals.len() <= MAX_QUERY_SLOTS,
            Self::Chains(references) => references.len() <= MAX_QUERY_SLOTS,
            Self::Pull(targets, _) | Self::HeaderPull(targets, _) => targets.len() <= MAX_PULL_TARGETS,
            Self::Unavailable(slots) | Self::Deferred(slots) | Self::CancelPull(slots) => {
                slots.len() <= MAX_PULL_TARGETS
            }
            Self::Search(search) => search.ranges.len() <= MAX_SEARCH_RANGES,
            Self::Holdings(holdings, carried) => {
                holdings.ranges.len() <= MAX_SEARCH_RANGES * MAX_HELD_RUNS
                    && carried.len() <= MAX_SEARCH_RANGES
                    && carried.iter().all(CarriedUpdates::is_valid)
            }
            Self::Fence(packet) => {
                !matches!(&**packet, FencePacket::Reply(reply) if reply.slots.len() > MAX_REPLY_SLOTS)
            }
            Self::StabilityQuery(slots) => slots.len() <= MAX_STABILITY_SLOTS,
            Self::StabilityReports(reports) => reports.len() <= MAX_STABILITY_SLOTS,
            Self::State(packet) => packet.is_within_limits(),
            _ => true,
        }
    }
}

/// A roster version, and a digest of its content.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterSummary {
    pub version: u16,
    pub digest: RosterDigest,
}

/// A liveness check.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    pub nonce: u32,
    pub roster: RosterSummary,
    /// Differs at every start of the prober.
    pub stream: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeReply {
    pub nonce: u32,
    pub roster: RosterSummary,
    /// The last frame of the stream that the prober subscribes to.
    pub position: Option<StreamPosition>,
    /// If false, the responder sends no frames of [`StreamKind::Votes`].
    pub is_voting: bool,
    /// Whether too few members answer the responder for it to decide a message.
    pub is_cut_off: bool,
    /// Whether the responder relays nothing.
    pub is_leaf: bool,
    pub evidence_digest: u64,
    /// The responder's promise to the prober's key, if its process has got that request. Release 0.9.0 states none.
    #[serde(deserialize_with = "decode_appended_field")]
    pub promise: Option<PromiseAge>,
    /// Whether the responder has yet to fetch entries of the current state. It is absent if false.
    #[serde(deserialize_with = "decode_appended_field", skip_serializing_if = "std::ops::Not::not")]
    pub is_fetching_state: bool,
}

/// Subscribes to a stream, which ends a subscription to the other kind, and asks for a [`MergedFrame`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameRequest {
    /// The last frame that the subscriber has applied. Frame 0, or another stream, asks for the whole state.
    pub since: StreamPosition,
    pub tag_seed: TagSeed,
    pub tag_size: TagSize,
    /// Whether the subscriber decodes [`Frame::hop_delay`]. Release 0.9.0 does not.
    #[serde(deserialize_with = "decode_appended_field")]
    pub accepts_hop_delay: bool,
}

pub const MAX_FRAME_PARTS: u8 = 64;

/// One part of the present votes in all chains that have changed after frame `since_number`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MergedFrame {
    pub since_number: u64,
    pub part_index: u8,
    pub part_count: u8,
    /// An encoded [`Frame`] without steps. That of part 0 has a [`Frame::snapshot`].
    pub frame: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub slot: Slot,
    /// Each element covers its ancestors within the chain.
    pub votes: Vec<(MessageRef, Votes)>,
    /// Present if the responder has pruned `slot`.
    pub floor: Option<Floor>,
}

impl Answer {
    fn is_valid(&self) -> bool {
        self.votes.len() <= MAX_ANSWER_VOTES
            && self.votes.iter().all(|(reference, _)| reference.slot.chain() == self.slot.chain())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainReport {
    /// The slot at index 0.
    pub chain: Slot,
    /// That of the query. `recorded_end` then stops at the queried index if only other ids are recorded there.
    pub id: Option<MessageId>,
    /// The number of its slots that are delivered or inside a gap.
    pub delivered_end: u32,
    /// The number of its originals that are recorded, also through carriers, or inside a gap.
    pub recorded_end: u32,
}

/// The pruned prefix of a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    pub last_index: u32,
    /// The id at `last_index`, if that is the chain's last delivery.
    pub last_id: Option<MessageId>,
    /// The last delivered slot of the sender's preceding chain.
    pub preceding: Option<Slot>,
}

/// A message to pull. Without an id, it is the version that the receiver has delivered, or else any that it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    pub slot: Slot,
    pub id: Option<MessageId>,
}

/// The slots of one chain from `first` to the index before `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotRange {
    pub first: Slot,
    pub end: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotRanges {
    pub nonce: u32,
    pub ranges: Vec<SlotRange>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kinds_of_wire_version_8_keep_their_numbers() {
        let expected_names = "Probe ProbeReply FrameRequest MergedFrame Unsubscribe Query Answers Pull Unavailable \
            PauseShards Evidence EvidenceRequest Roster Search Holdings ChainQuery Chains HeaderPull \
            Deferred CancelPull Fence StabilityQuery StabilityReports Receipt State ReplaceShards \
            ResumeShards";
        for (kind, expected_name) in (0..).zip(expected_names.split(' ')) {
            let packet: Packet = postcard::from_bytes(&[&[kind][..], &[0; 1000]].concat()).unwrap();
            assert_eq!(format!("{packet:?}").split([' ', '(']).next(), Some(expected_name), "kind {kind}");
        }
    }

    #[test]
    fn holdings_of_release_0_9_0_name_no_carried_update() {
        let (kind, nonce, range_count) = (14, 7, 0);
        let expected = Packet::Holdings(SlotRanges { nonce: nonce.into(), ranges: Vec::new() }, Vec::new());
        assert_eq!(Packet::decode(&[kind, nonce, range_count]), Some(expected));
    }

    #[test]
    fn later_kinds_and_appended_fields_are_skipped() {
        let first_unknown_kind = Packet::Unknown.encode();
        for kind in [&first_unknown_kind[..], &[0x7f], &[0xff, 0xff, 0x03]] {
            assert_eq!(Packet::decode(&[kind, &[0xff; 1000]].concat()), Some(Packet::Unknown));
        }
        let packet = Packet::Probe(Probe { nonce: 1, roster: RosterSummary::default(), stream: 2 });
        assert_eq!(Packet::decode(&[&packet.encode()[..], b"field"].concat()), Some(packet.clone()));
        assert_eq!(Packet::decode(&packet.encode()[..3]), None);
    }
}
