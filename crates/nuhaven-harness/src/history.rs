//! Converts between the product's types and those of the oracle, which shares no code with the product.

use std::time::Duration;

use nuhaven_oracle::{Id, Log, Marks, Message, Roster};
use nuhaven_proto::message::Header;
use nuhaven_proto::storage::{DeliveryNotes, Gap};
use nuhaven_proto::types::{MemberId, MessageId, MessageRef, Seq, Slot};

use crate::scenario::parse_content_type;

/// A message that a client has read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeliveredMessage {
    pub id: MessageId,
    /// The sender and the `origin_seq`.
    pub slot: Slot,
    pub prev: Option<MessageId>,
    /// Sorted, unverified links included.
    pub links: Vec<MessageId>,
    pub timestamp_micros: u64,
    /// The publication index in the content type.
    pub publication: Option<u32>,
}

impl From<&Message> for DeliveredMessage {
    fn from(message: &Message) -> Self {
        Self {
            id: MessageId(message.id.0),
            slot: get_reference(message).slot,
            prev: message.prev.map(|id| MessageId(id.0)),
            links: message.links.iter().map(|id| MessageId(id.0)).collect(),
            timestamp_micros: message.timestamp_micros,
            publication: message.update,
        }
    }
}

pub fn get_reference(message: &Message) -> MessageRef {
    let slot = Slot { sender: MemberId(message.sender as u16), seq: Seq(message.origin_seq.0) };
    MessageRef { slot, id: MessageId(message.id.0) }
}

pub fn convert_header(header: &Header) -> Message {
    let mut links: Vec<_> = header.links().map(|link| Id(link.id.0)).collect();
    links.sort_unstable();
    links.dedup();
    Message {
        id: Id(header.id().0),
        sender: header.slot().sender.index(),
        origin_seq: nuhaven_oracle::Seq(header.slot().seq.0),
        prev: header.prev().map(|prev| Id(prev.id.0)),
        links,
        timestamp_micros: nuhaven_client::convert_timestamp(header.timestamp_micros()).as_microsecond() as u64,
        size: header.payload_size() as u32,
        update: parse_content_type(header.content_type()),
        signature: header.signature(),
    }
}

pub fn convert_notes(header: &Header, notes: &DeliveryNotes) -> Marks {
    let unverified = header.links().enumerate().filter(|(index, _)| notes.unverified_links >> index & 1 == 1);
    Marks {
        is_late: notes.is_late,
        is_alias: notes.duplicate_of.is_some(),
        renumbered_seq: None,
        unverified_links: unverified.map(|(_, link)| Id(link.id.0)).collect(),
    }
}

pub fn convert_roster(roster: &nuhaven_proto::roster::Roster) -> Roster {
    Roster(roster.members.iter().map(|member| (!member.is_revoked).then_some(member.keys.signing)).collect())
}

pub fn record_gap(log: &mut Log, at: Duration, gap: &Gap) {
    let [first_seq, last_seq] =
        [gap.last.with_index(gap.first_index), gap.last].map(|slot| nuhaven_oracle::Seq(slot.seq.0));
    log.record_gap(at, gap.last.sender.index(), first_seq, last_seq);
}
