//! Which entries a search returns.

use nuhaven_proto::message::{AttributeFilter, Header};
use nuhaven_proto::storage::DeliveryNotes;
use nuhaven_proto::types::{MemberId, MessageId, MessageRef};

use crate::{Delivery, EntryBody};

/// An entry must match every field that is set, and any one value of each list.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Filter {
    pub senders: Vec<MemberId>,
    /// Compared without parameters and letter case. The subtype `*` matches every subtype, and `*/*` every type.
    pub content_types: Vec<String>,
    /// Inclusive lower bound of the header's timestamp.
    pub since_micros: Option<u64>,
    /// Exclusive upper bound of the header's timestamp.
    pub until_micros: Option<u64>,
    /// Only verified links count, and those that equal `cited_entry`.
    pub cited_ids: Vec<MessageId>,
    /// An entry of the current state that this node has fetched, so that no link to it is verified.
    pub cited_entry: Option<MessageRef>,
    pub attributes: AttributeFilter,
}

impl Filter {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn matches_timestamp(&self, header: &Header) -> bool {
        self.since_micros.is_none_or(|since| header.timestamp_micros() >= since)
            && self.until_micros.is_none_or(|until| header.timestamp_micros() < until)
    }

    /// A gap matches any content type, time and attributes, because its messages may have.
    pub fn matches(&self, body: &EntryBody) -> bool {
        let has_sender = |sender| self.senders.is_empty() || self.senders.contains(&sender);
        let Delivery { header, notes, .. } = match body {
            EntryBody::Gap(gap) => return has_sender(gap.last.sender) && self.cited_ids.is_empty(),
            EntryBody::Delivery(delivery) => delivery,
        };
        let has_type = |pattern: &String| MediaType::parse(header.content_type()).matches(MediaType::parse(pattern));
        has_sender(header.slot().sender)
            && self.matches_timestamp(header)
            && (self.content_types.is_empty() || self.content_types.iter().any(has_type))
            && (self.cited_ids.is_empty() || self.has_cited_link(header, notes))
            && (self.attributes.is_empty() || self.attributes.matches(&header.attribute_values()))
    }

    fn has_cited_link(&self, header: &Header, notes: &DeliveryNotes) -> bool {
        header.links().enumerate().any(|(index, link)| {
            self.cited_ids.contains(&link.id)
                && (notes.unverified_links >> index & 1 == 0 || self.cited_entry == Some(link))
        })
    }
}

/// A content type without its parameters. A sender may sign any printable text, so parsing cannot fail.
#[derive(Clone, Copy)]
pub(crate) struct MediaType<'a> {
    pub main_type: &'a str,
    pub subtype: &'a str,
}

impl<'a> MediaType<'a> {
    pub fn parse(content_type: &'a str) -> Self {
        let essence = content_type.split_once(';').map_or(content_type, |(essence, _)| essence);
        let (main_type, subtype) = essence.split_once('/').unwrap_or((essence, ""));
        Self { main_type: main_type.trim_ascii(), subtype: subtype.trim_ascii() }
    }

    fn matches(self, pattern: MediaType<'_>) -> bool {
        let has_main_type = self.main_type.eq_ignore_ascii_case(pattern.main_type);
        match (pattern.main_type, pattern.subtype) {
            ("*", "*") => true,
            (_, "*") => has_main_type,
            (_, subtype) => has_main_type && self.subtype.eq_ignore_ascii_case(subtype),
        }
    }
}
