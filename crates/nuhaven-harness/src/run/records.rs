//! Decodes delivery records. Each distinct message is parsed once; its other records cost one hash and one lookup.

use std::collections::HashMap;
use std::sync::LazyLock;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use jiff::Timestamp;
use memchr::{memchr, memmem::Finder};
use nuhaven_client::types::Delivery;
use nuhaven_oracle::{Catalog, Marks, Message};
use parking_lot::{Mutex, RwLock};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::history::convert_delivery;
use crate::scenario::Scenario;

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
