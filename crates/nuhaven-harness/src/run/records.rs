//! Decodes delivery records. Each distinct message is parsed once; its other records cost one hash and one lookup.

use std::collections::HashMap;
use std::sync::LazyLock;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use memchr::{memchr, memmem::Finder};
use nuhaven_client::types::Delivery;
use nuhaven_oracle::{Catalog, Id, Marks, Message, Seq};
use parking_lot::{Mutex, RwLock};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::scenario::{Scenario, format_node_name, parse_content_type};

const CURSOR_PREFIX: &[u8] = br#"{"cursor":""#;
// JSON escapes every quote inside a string, so these patterns match only field names.
static DELIVERED_AT: LazyLock<Finder> = LazyLock::new(|| Finder::new(r#","delivered_at":""#));
static PAYLOAD: LazyLock<Finder> = LazyLock::new(|| Finder::new(r#","payload":""#));

/// A delivery record, split without parsing.
pub(super) struct RecordLine<'a> {
    pub cursor: &'a [u8],
    /// Base64.
    pub payload: Option<&'a [u8]>,
    /// RFC 3339.
    delivered_at: &'a [u8],
    text: &'a [u8],
    /// Hash of every byte except the cursor, the delivery time and the payload.
    fingerprint: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Record {
    /// Index into the catalog.
    pub version: u32,
    pub size: u32,
    /// `None` for a Byzantine sender's message.
    pub publication: Option<u32>,
}

#[derive(Default)]
pub(super) struct RecordCache {
    pub catalog: Mutex<Catalog>,
    by_fingerprint: RwLock<HashMap<u64, Record>>,
}

impl<'a> RecordLine<'a> {
    /// Returns `None` for any other kind of line.
    pub fn split(text: &'a [u8]) -> Option<Self> {
        let split_string = |text: &'a [u8]| memchr(b'"', text).map(|length| text.split_at(length));
        let (cursor, rest) = split_string(text.strip_prefix(CURSOR_PREFIX)?.strip_suffix(b"}")?)?;
        let (head, rest) = rest.split_at(DELIVERED_AT.find(rest)?);
        let (delivered_at, rest) = split_string(&rest[DELIVERED_AT.needle().len()..])?;
        let (tail, payload) = match PAYLOAD.find(rest) {
            Some(offset) => (&rest[..offset], Some(rest[offset + PAYLOAD.needle().len()..].strip_suffix(b"\"")?)),
            None => (rest, None),
        };
        Some(Self { cursor, payload, delivered_at, text, fingerprint: xxh3_64_with_seed(tail, xxh3_64(head)) })
    }

    /// Returns the time since the record's `delivered_at`.
    pub fn measure_age(&self) -> Result<Duration> {
        let delivered_at: Timestamp = str::from_utf8(self.delivered_at)?.parse()?;
        Ok(UNIX_EPOCH.elapsed()?.saturating_sub(Duration::from_micros(delivered_at.as_microsecond().try_into()?)))
    }

    pub fn parse(&self) -> serde_json::Result<Delivery> {
        serde_json::from_slice(self.text)
    }
}

impl RecordCache {
    pub fn decode_record(&self, scenario: &Scenario, line: &RecordLine) -> Result<(Record, Marks)> {
        if let Some(record) = self.by_fingerprint.read().get(&line.fingerprint) {
            return Ok((*record, Marks::default()));
        }
        let (message, marks) = convert_delivery(&line.parse()?)?;
        let record = self.intern_message(scenario, message);
        if marks == Marks::default() {
            self.by_fingerprint.write().insert(line.fingerprint, record);
        }
        Ok((record, marks))
    }

    fn intern_message(&self, scenario: &Scenario, message: Message) -> Record {
        let is_own =
            |index: &u32| scenario.publications.get(*index as usize).is_some_and(|item| item.node == message.sender);
        let (size, publication) = (message.size, message.update.filter(is_own));
        Record { version: self.catalog.lock().intern(message), size, publication }
    }
}

pub(super) fn parse_id(text: impl AsRef<str>) -> Result<Id> {
    hex::FromHex::from_hex(text.as_ref()).map(Id).with_context(|| format!("invalid message id {:?}", text.as_ref()))
}

fn convert_delivery(delivery: &Delivery) -> Result<(Message, Marks)> {
    let Delivery { sender, sender_id, .. } = delivery;
    ensure!(*sender == format_node_name((*sender_id).into()), "sender {sender:?} is not member {sender_id}");
    let links = delivery.links.iter().chain(&delivery.unverified_links);
    let mut links = links.map(parse_id).collect::<Result<Vec<_>>>()?;
    links.sort_unstable();
    links.dedup();
    let message = Message {
        id: parse_id(&delivery.id)?,
        sender: (*sender_id).into(),
        origin_seq: Seq(delivery.seq),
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
        renumbered_seq: None,
        unverified_links,
    };
    Ok((message, marks))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fingerprint_covers_exactly_the_shared_fields() {
        let compute_fingerprint = |change: fn(&mut Delivery)| {
            let mut delivery = Delivery { content_type: r#"x","payload":"y"#.into(), ..Delivery::default() };
            change(&mut delivery);
            RecordLine::split(&serde_json::to_vec(&delivery).unwrap()).unwrap().fingerprint
        };
        let original = compute_fingerprint(|_| {});
        assert_eq!(original, compute_fingerprint(|delivery| delivery.cursor = "other".into()));
        assert_eq!(original, compute_fingerprint(|delivery| delivery.delivered_at = "other".into()));
        assert_eq!(original, compute_fingerprint(|delivery| delivery.payload = Some("AAAA".into())));
        assert_ne!(original, compute_fingerprint(|delivery| delivery.id = "other".into()));
        assert_ne!(original, compute_fingerprint(|delivery| delivery.links.push("other".into())));
        assert_ne!(original, compute_fingerprint(|delivery| delivery.size = 1));
        assert_ne!(original, compute_fingerprint(|delivery| delivery.late = true));
    }
}
