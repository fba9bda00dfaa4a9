//! The JSON encoding of a delivery record.
//!
//! It runs once per delivered message, so it writes `nuhaven_client::types::Delivery` directly, without allocating.

use std::{borrow::Cow, io::Write};

use jiff::fmt::temporal::DateTimePrinter;
pub use nuhaven_client::{convert_timestamp as to_timestamp, get_content_type};
use nuhaven_proto::message::{AttributeValues, Header};
use nuhaven_proto::roster::Roster;
use nuhaven_proto::types::{MemberId, MessageId, MessageRef};
use nuhaven_store::{Cursor, Delivery, ReadError};
use serde::Serialize;

const INFALLIBLE: &str = "writing to a Vec cannot fail";

#[derive(Default)]
pub struct DeliveryWriter {
    timestamp: TimeWriter,
    delivered_at: TimeWriter,
    links: Vec<MessageId>,
}

impl DeliveryWriter {
    /// Without the header, `prev` and `links` hold the results of `resolve_id`.
    pub fn write_delivery(
        &mut self,
        output: &mut Vec<u8>,
        cursor: Cursor,
        delivery: &Delivery,
        roster: &Roster,
        with_header: bool,
        resolve_id: impl Fn(MessageRef) -> Result<MessageId, ReadError>,
    ) -> Result<(), ReadError> {
        let Delivery { header, payload, notes } = delivery;
        let renumbered_seq = header.is_renumbered().then(|| header.slot().seq);
        let original = header.is_carrier().then(|| header.to_original());
        let header = original.as_ref().unwrap_or(header);
        let slot = header.slot();
        let select_links = |is_unverified: bool| {
            let links = header.links().enumerate();
            links
                .filter(move |(index, _)| (notes.unverified_links >> index & 1 == 1) == is_unverified)
                .map(|(_, link)| link)
        };
        let resolve_id = |cited: MessageRef| if with_header { Ok(cited.id) } else { resolve_id(cited) };
        self.links.clear();
        for link in select_links(false) {
            self.links.push(resolve_id(link)?);
        }
        let mut json = JsonWriter(output);
        json.write_raw(r#"{"cursor":""#).write_cursor(cursor);
        json.write_raw(r#"","id":"#).write_hex(&header.id().0);
        json.write_raw(r#","sender":"#).write_value(&get_member_name(roster, slot.sender));
        json.write_raw(r#","seq":""#).write_value(&{ renumbered_seq.unwrap_or(slot.seq).0 });
        if renumbered_seq.is_some() {
            json.write_raw(r#"","origin_seq":""#).write_value(&{ slot.seq.0 });
        }
        json.write_raw(r#"","prev":"#);
        match header.prior() {
            Some(prev) => json.write_hex(&resolve_id(prev)?.0),
            None => json.write_value(&()),
        }
        json.write_raw(r#","links":"#).write_ids(self.links.iter().copied());
        json.write_raw(r#","sender_id":"#).write_value(&slot.sender.0);
        self.timestamp.write_time(json.write_raw(r#","timestamp":"#), header.timestamp_micros());
        self.delivered_at.write_time(json.write_raw(r#","delivered_at":"#), notes.delivered_at_micros);
        json.write_raw(r#","signature":"#).write_hex(&header.signature());
        json.write_raw(r#","content_type":"#).write_value(&get_content_type(header.content_type()));
        json.write_raw(r#","size":"#).write_value(&header.payload_size());
        json.write_attributes(header.attribute_values());
        if notes.is_late {
            json.write_raw(r#","late":true"#);
        }
        if let Some(id) = notes.duplicate_of {
            json.write_raw(r#","duplicate_of":"#).write_hex(&id.0);
        }
        if notes.is_possible_duplicate {
            json.write_raw(r#","possible_duplicate":true"#);
        }
        if notes.unverified_links != 0 {
            json.write_raw(r#","unverified_links":"#).write_ids(select_links(true).map(|link| link.id));
        }
        if with_header {
            json.write_raw(r#","header":"#).write_value(&encode_canonical_header(header));
        }
        if let Some(payload) = payload {
            base64_simd::STANDARD.encode_append(payload, json.write_raw(r#","payload":""#).0);
            json.write_raw("\"");
        }
        json.write_raw("}");
        Ok(())
    }
}

pub fn encode_canonical_header(header: &Header) -> String {
    const_hex::encode(&header.bytes()[header.signature().len()..])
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

    fn write_attributes(&mut self, values: AttributeValues<'_>) {
        let AttributeValues { subject, cancel, expires_micros, priority, bbox, file_name, payload_encoding } = values;
        self.write_optional_field(r#","subject":"#, subject);
        self.write_optional_field(r#","cancel":"#, cancel.then_some(true));
        if let Some(micros) = expires_micros {
            write!(self.0, r#","expires":"{}""#, to_timestamp(micros)).expect(INFALLIBLE);
        }
        self.write_optional_field(r#","priority":"#, (!priority.is_routine()).then_some(priority));
        self.write_optional_field(r#","bbox":"#, bbox);
        self.write_optional_field(r#","file_name":"#, file_name);
        self.write_optional_field(r#","payload_encoding":"#, payload_encoding);
    }

    fn write_optional_field(&mut self, prefix: &str, value: Option<impl Serialize>) {
        if let Some(value) = value {
            self.write_raw(prefix).write_value(&value);
        }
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
}

/// Formats times, and converts a second to a date only once while consecutive times share it.
#[derive(Default)]
struct TimeWriter {
    unix_second: Option<i64>,
    /// The text of `unix_second` without its `Z`.
    prefix: String,
}

impl TimeWriter {
    fn write_time(&mut self, json: &mut JsonWriter, unix_micros: u64) {
        const PRINTER: DateTimePrinter = DateTimePrinter::new().precision(Some(0));
        let time = to_timestamp(unix_micros);
        if self.unix_second.replace(time.as_second()) != self.unix_second {
            self.prefix.clear();
            PRINTER.print_timestamp(&time, &mut self.prefix).expect(INFALLIBLE);
            self.prefix.pop();
        }
        let point_index = json.write_raw("\"").write_raw(&self.prefix).0.len();
        // The leading digit pads the fraction with zeros, and becomes the decimal point.
        json.write_value(&(1_000_000 + time.subsec_microsecond()));
        json.write_raw("Z\"").0[point_index] = b'.';
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_do_not_depend_on_earlier_ones() {
        let mut writer = TimeWriter::default();
        for unix_micros in [0, 7, 999_999, 1_000_000, 1_799_384_400_412_000, 12, u64::MAX] {
            let mut output = Vec::new();
            writer.write_time(&mut JsonWriter(&mut output), unix_micros);
            assert_eq!(String::from_utf8(output).unwrap(), format!("\"{:.6}\"", to_timestamp(unix_micros)));
        }
    }
}
