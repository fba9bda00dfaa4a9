//! Converts between the product's types and those of the oracle, which shares no code with the product.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use nuhaven_client::types::Delivery;
use nuhaven_oracle::{Id, Log, Marks, Message, Roster};
use nuhaven_proto::message::Header;
use nuhaven_proto::roster::Role;
use nuhaven_proto::storage::{DeliveryNotes, Gap};
use nuhaven_proto::types::{MemberId, MessageId, Seq, Slot};

use crate::scenario::{format_node_name, parse_content_type};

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
            slot: Slot { sender: MemberId(message.sender as u16), seq: Seq(message.origin_seq.0) },
            prev: message.prev.map(|id| MessageId(id.0)),
            links: message.links.iter().map(|id| MessageId(id.0)).collect(),
            timestamp_micros: message.timestamp_micros,
            publication: message.update,
        }
    }
}

/// `header` is that of an original.
pub fn convert_header(header: &Header) -> Message {
    let mut links: Vec<_> = header.links().map(|link| Id(link.id.0)).collect();
    links.sort_unstable();
    links.dedup();
    Message {
        id: Id(header.id().0),
        sender: header.slot().sender.index(),
        origin_seq: nuhaven_oracle::Seq(header.slot().seq.0),
        prev: header.prior().map(|prev| Id(prev.id.0)),
        links,
        timestamp_micros: nuhaven_client::convert_timestamp(header.timestamp_micros()).as_microsecond() as u64,
        size: header.payload_size() as u32,
        update: parse_content_type(header.content_type()),
        signature: header.signature(),
    }
}

/// `header` is that of the delivered slot.
pub fn convert_notes(header: &Header, notes: &DeliveryNotes) -> Marks {
    let unverified = header.links().enumerate().filter(|(index, _)| notes.unverified_links >> index & 1 == 1);
    Marks {
        is_late: notes.is_late,
        is_alias: notes.duplicate_of.is_some(),
        renumbered_seq: header.is_renumbered().then(|| nuhaven_oracle::Seq(header.slot().seq.0)),
        unverified_links: unverified.map(|(_, link)| Id(link.id.0)).collect(),
    }
}

pub fn parse_id(text: impl AsRef<str>) -> Result<Id> {
    hex::FromHex::from_hex(text.as_ref()).map(Id).with_context(|| format!("invalid message id {:?}", text.as_ref()))
}

pub fn convert_delivery(delivery: &Delivery) -> Result<(Message, Marks)> {
    let Delivery { sender, sender_id, .. } = delivery;
    ensure!(*sender == format_node_name((*sender_id).into()), "sender {sender:?} is not member {sender_id}");
    let links = delivery.links.iter().chain(&delivery.unverified_links);
    let mut links = links.map(parse_id).collect::<Result<Vec<_>>>()?;
    links.sort_unstable();
    links.dedup();
    let message = Message {
        id: parse_id(&delivery.id)?,
        sender: (*sender_id).into(),
        origin_seq: nuhaven_oracle::Seq(delivery.get_origin_seq()),
        prev: delivery.prev.as_ref().map(parse_id).transpose()?,
        links,
        timestamp_micros: delivery.timestamp.parse::<Timestamp>()?.as_microsecond().try_into()?,
        size: delivery.size.try_into()?,
        update: parse_content_type(&delivery.content_type),
        signature: hex::FromHex::from_hex(&delivery.signature)?,
    };
    // A client that ignores `unverified_links` takes the ids under `links` for checked.
    let unverified_links = delivery.unverified_links.iter().filter(|id| !delivery.links.contains(id));
    let unverified_links = unverified_links.map(parse_id).collect::<Result<_>>()?;
    let marks = Marks {
        is_late: delivery.late,
        is_alias: delivery.duplicate_of.is_some(),
        renumbered_seq: delivery.origin_seq.map(|_| nuhaven_oracle::Seq(delivery.seq)),
        unverified_links,
    };
    Ok((message, marks))
}

pub fn convert_roster(roster: &nuhaven_proto::roster::Roster) -> Roster {
    Roster {
        keys: roster.members.iter().map(|member| (!member.is_revoked).then_some(member.keys.signing)).collect(),
        observers: (0..roster.members.len()).filter(|&node| roster.members[node].role == Role::Observer).collect(),
    }
}

pub fn record_gap(log: &mut Log, at: Duration, gap: &Gap) {
    let [first_seq, last_seq] =
        [gap.last.with_index(gap.first_index), gap.last].map(|slot| nuhaven_oracle::Seq(slot.seq.0));
    log.record_gap(at, gap.last.sender.index(), first_seq, last_seq);
}
