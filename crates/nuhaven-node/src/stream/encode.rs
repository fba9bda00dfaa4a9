//! The JSON encoding of a delivery record.
//!
//! It runs once per delivered message, so it writes `nuhaven_client::types::Delivery` directly, without allocating.

use std::{borrow::Cow, io::Write};

use jiff::fmt::temporal::DateTimePrinter;
pub use nuhaven_client::{convert_timestamp as to_timestamp, get_content_type};
use nuhaven_proto::roster::Roster;
use nuhaven_proto::types::{MemberId, MessageId};
use nuhaven_store::{Cursor, Delivery};
use serde::Serialize;

const INFALLIBLE: &str = "writing to a Vec cannot fail";

pub fn write_delivery(output: &mut Vec<u8>, cursor: Cursor, delivery: &Delivery, roster: &Roster, with_header: bool) {
    let Delivery { header, payload, notes } = delivery;
    let slot = header.slot();
    let select_links = |is_unverified: bool| {
        let links = header.links().enumerate();
        links
            .filter(move |(index, _)| (notes.unverified_links >> index & 1 == 1) == is_unverified)
            .map(|(_, link)| link.id)
    };
    let mut json = JsonWriter(output);
    json.write_raw(r#"{"cursor":""#).write_cursor(cursor);
    json.write_raw(r#"","id":"#).write_hex(&header.id().0);
    json.write_raw(r#","sender":"#).write_value(&get_member_name(roster, slot.sender));
    json.write_raw(r#","seq":""#).write_value(&{ slot.seq.0 });
    json.write_raw(r#"","prev":"#);
    match header.prev() {
        Some(prev) => json.write_hex(&prev.id.0),
        None => json.write_value(&()),
    }
    json.write_raw(r#","links":"#).write_ids(select_links(false));
    json.write_raw(r#","sender_id":"#).write_value(&slot.sender.0);
    json.write_raw(r#","timestamp":"#).write_time(header.timestamp_micros());
    json.write_raw(r#","delivered_at":"#).write_time(notes.delivered_at_micros);
    json.write_raw(r#","signature":"#).write_hex(&header.signature());
    json.write_raw(r#","content_type":"#).write_value(&get_content_type(header.content_type()));
    json.write_raw(r#","size":"#).write_value(&header.payload_size());
    if notes.is_late {
        json.write_raw(r#","late":true"#);
    }
    if let Some(id) = notes.duplicate_of {
        json.write_raw(r#","duplicate_of":"#).write_hex(&id.0);
    }
    if notes.unverified_links != 0 {
        json.write_raw(r#","unverified_links":"#).write_ids(select_links(true));
    }
    if with_header {
        json.write_raw(r#","header":"#).write_value(&const_hex::encode(&header.bytes()[header.signature().len()..]));
    }
    if let Some(payload) = payload {
        base64_simd::STANDARD.encode_append(payload, json.write_raw(r#","payload":""#).0);
        json.write_raw("\"");
    }
    json.write_raw("}");
}

/// A member's name never changes, so the current roster names the senders of all earlier messages.
pub fn get_member_name(roster: &Roster, id: MemberId) -> Cow<'_, str> {
    roster.members.get(id.index()).map_or_else(|| format!("member {id}").into(), |member| member.name.as_str().into())
}

pub(super) struct JsonWriter<'a>(pub &'a mut Vec<u8>);

impl JsonWriter<'_> {
    pub fn write_raw(&mut self, text: &str) -> &mut Self {
        self.0.extend_from_slice(text.as_bytes());
        self
    }

    pub fn write_value(&mut self, value: &impl Serialize) {
        serde_json::to_writer(&mut *self.0, value).expect(INFALLIBLE);
    }

    pub fn write_cursor(&mut self, cursor: Cursor) -> &mut Self {
        write!(self.0, "{cursor}").expect(INFALLIBLE);
        self
    }

    fn write_hex<const SIZE: usize>(&mut self, bytes: &[u8; SIZE]) {
        self.write_raw("\"").write_raw(const_hex::Buffer::<SIZE>::new().format(bytes)).write_raw("\"");
    }

    fn write_ids(&mut self, ids: impl Iterator<Item = MessageId>) {
        self.write_raw("[");
        for (index, id) in ids.enumerate() {
            self.write_raw(if index == 0 { "" } else { "," }).write_hex(&id.0);
        }
        self.write_raw("]");
    }

    fn write_time(&mut self, unix_micros: u64) {
        const PRINTER: DateTimePrinter = DateTimePrinter::new().precision(Some(6));
        PRINTER.print_timestamp(&to_timestamp(unix_micros), &mut *self.write_raw("\"").0).expect(INFALLIBLE);
        self.write_raw("\"");
    }
}
