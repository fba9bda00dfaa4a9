//! Runs of encoded records.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use nuhaven_client::types::{self, StreamLine};
use nuhaven_proto::message::Header;
use nuhaven_proto::roster::Roster;
use nuhaven_proto::types::{MessageId, Slot};
use nuhaven_store::{Cursor, Delivery, Direction, Entry, EntryBody, Filter, Page, ReadError, ReadOptions, Reader};

use super::alias::{AliasResolver, find_original};
use super::encode::{DeliveryWriter, JsonWriter, encode_canonical_header, get_member_name};
use super::state::StateFollower;

const MAX_CHUNK_RECORDS: u64 = 512;
/// The message bytes that open streams divide among their chunks, within [`CHUNK_MESSAGE_BYTES`] for each.
const TOTAL_CHUNK_MESSAGE_BYTES: usize = 16 << 20;
const CHUNK_MESSAGE_BYTES: Range<usize> = 8 << 10..512 << 10;
/// Capacity estimates for the output buffer.
const RECORD_SIZE_ESTIMATE: usize = 700;
const ENCODED_LINK_SIZE: usize = 67;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Format {
    /// Server-sent events instead of JSON Lines.
    pub is_sse: bool,
    pub with_payload: bool,
    pub with_header: bool,
    pub with_aliases: bool,
}

impl Default for Format {
    fn default() -> Self {
        Self { is_sse: false, with_payload: true, with_header: false, with_aliases: false }
    }
}

impl Format {
    /// Encodes a heartbeat or an error. An SSE client resumes from the id of its last event, so these carry `cursor` too.
    pub fn encode_line(self, cursor: Cursor, line: &StreamLine) -> Bytes {
        let mut output = Vec::new();
        // Gaps and errors have the default event type, so that a client with only `onmessage` cannot miss them.
        if self.is_sse && matches!(line, StreamLine::Heartbeat(_) | StreamLine::Progress(_)) {
            output.extend_from_slice(b"event: heartbeat\n");
        }
        self.write_line(&mut output, cursor, |output| JsonWriter(output).write_value(line));
        output.into()
    }

    pub(super) fn write_gap(
        self,
        output: &mut Vec<u8>,
        cursor: Cursor,
        SlotRange { first_index, last }: SlotRange,
        roster: &Roster,
    ) {
        let line = StreamLine::Gap(types::Gap {
            cursor: cursor.to_string(),
            sender: get_member_name(roster, last.sender).into_owned(),
            sender_id: last.sender.0,
            first_seq: last.seq.with_index(first_index).0,
            last_seq: last.seq.0,
        });
        self.write_line(output, cursor, |output| JsonWriter(output).write_value(&line));
    }

    pub(super) fn write_alias(
        self,
        output: &mut Vec<u8>,
        cursor: Cursor,
        header: &Header,
        original: MessageId,
        roster: &Roster,
    ) {
        let header = &header.to_original();
        let (slot, signature) = (header.slot(), header.signature());
        let line = StreamLine::Alias(types::Alias {
            cursor: cursor.to_string(),
            id: header.id().to_string(),
            sender: get_member_name(roster, slot.sender).into_owned(),
            sender_id: slot.sender.0,
            seq: slot.seq.0,
            prev: header.prev().map(|prev| prev.id.to_string()),
            duplicate_of: original.to_string(),
            signature: self.with_header.then(|| const_hex::encode(signature)),
            header: self.with_header.then(|| encode_canonical_header(header)),
        });
        self.write_line(output, cursor, |output| JsonWriter(output).write_value(&line));
    }

    fn write_line<T>(self, output: &mut Vec<u8>, cursor: Cursor, write_json: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        if self.is_sse {
            JsonWriter(output).write_raw("id: ").write_cursor(cursor).write_raw("\ndata: ");
        }
        let result = write_json(output);
        output.extend_from_slice(if self.is_sse { b"\n\n" } else { b"\n" });
        result
    }
}

/// The slots under which a checkpoint has a record: the indexes `first_index..=last.index()` of one incarnation.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SlotRange {
    pub first_index: u32,
    pub last: Slot,
}

impl From<Slot> for SlotRange {
    fn from(slot: Slot) -> Self {
        Self { first_index: slot.index(), last: slot }
    }
}

impl From<&EntryBody> for SlotRange {
    fn from(body: &EntryBody) -> Self {
        match body {
            EntryBody::Delivery(delivery) => delivery.header.origin_slot().into(),
            EntryBody::Gap(gap) => Self { first_index: gap.first_index, last: gap.last },
        }
    }
}

pub struct Record {
    pub cursor: Cursor,
    pub slots: SlotRange,
    pub is_gap: bool,
    pub is_renumbered: bool,
    /// In a shared chunk, the entry without its payload, to which each stream applies its own filter.
    body: Option<Box<EntryBody>>,
    /// The record's location in [`Chunk::bytes`].
    pub byte_range: Range<usize>,
}

impl Record {
    pub fn matches(&self, filter: Option<&Filter>) -> bool {
        filter.zip(self.body.as_deref()).is_none_or(|(filter, body)| filter.matches(body))
    }
}

/// What a stream reads next.
#[derive(Clone)]
pub struct ChunkRequest {
    pub format: Format,
    /// A shared chunk ignores it.
    pub filter: Option<Arc<Filter>>,
    /// See [`super::StreamOptions::state`].
    pub state: Option<StateFollower>,
    pub is_shared: bool,
    pub range: Range<Cursor>,
    pub max_count: u64,
    pub stream_count: usize,
}

/// The matching records of a part of the log, in one format.
pub struct Chunk {
    pub format: Format,
    pub start_position: u64,
    pub end: Cursor,
    records: Vec<Record>,
    pub bytes: Bytes,
}

impl Chunk {
    pub fn read(
        reader: &Reader,
        aliases: &AliasResolver,
        roster: &Roster,
        request: ChunkRequest,
    ) -> Result<Self, ReadError> {
        let ChunkRequest { format, filter, state, is_shared, range, max_count, stream_count } = request;
        let max_count = max_count.min(range.end.position() - range.start.position()).min(MAX_CHUNK_RECORDS) as usize;
        let max_bytes =
            (TOTAL_CHUNK_MESSAGE_BYTES / stream_count.max(1)).clamp(CHUNK_MESSAGE_BYTES.start, CHUNK_MESSAGE_BYTES.end);
        let options = ReadOptions { max_count, max_bytes, with_payload: format.with_payload };
        let no_filter = Filter::default();
        let filter = filter.as_deref().filter(|_| !is_shared).unwrap_or(&no_filter);
        let (page, removal_positions) = match &state {
            Some(state) => state.read_page(reader, range.clone(), filter, options)?,
            None => (reader.search_entries(range.clone(), filter, Direction::Forward, options)?, Vec::new()),
        };
        let Page { entries, next: end, .. } = page;
        let mut output = Vec::with_capacity(entries.iter().map(|entry| estimate_size(&entry.body, format)).sum());
        let mut records = Vec::with_capacity(entries.len());
        let mut writer = DeliveryWriter::default();
        if !format.with_header {
            aliases.extend_bitmap(reader, end.position())?;
        }
        for &Entry { cursor, ref body } in &entries {
            let (start, slots, mut is_renumbered) = (output.len(), SlotRange::from(body), false);
            match (body, find_original(reader, body)?) {
                (EntryBody::Gap(_), _) => format.write_gap(&mut output, cursor, slots, roster),
                (EntryBody::Delivery(_), Some(_)) if !format.with_aliases => continue,
                (EntryBody::Delivery(delivery), Some(original)) => {
                    format.write_alias(&mut output, cursor, &delivery.header, original, roster);
                }
                (EntryBody::Delivery(delivery), None) => {
                    is_renumbered = delivery.header.is_renumbered();
                    let resolve_id = |id| aliases.resolve_id(reader, cursor.position(), id);
                    format.write_line(&mut output, cursor, |output| {
                        writer.write_delivery(output, cursor, delivery, roster, format.with_header, resolve_id)?;
                        if state.is_some()
                            && (!filter.matches(body) || removal_positions.binary_search(&cursor.position()).is_ok())
                        {
                            output.pop();
                            output.extend_from_slice(br#","leaves_filter":true}"#);
                        }
                        Ok::<_, ReadError>(())
                    })?;
                }
            }
            let is_gap = matches!(body, EntryBody::Gap(_));
            let body = is_shared.then(|| Box::new(detach_body(body)));
            records.push(Record { cursor, slots, is_gap, is_renumbered, body, byte_range: start..output.len() });
        }
        Ok(Self { format, start_position: range.start.position(), end, records, bytes: output.into() })
    }

    pub fn get_records(&self, range: Range<Cursor>) -> &[Record] {
        let count_before =
            |cursor: Cursor| self.records.partition_point(|record| record.cursor.position() <= cursor.position());
        &self.records[count_before(range.start)..count_before(range.end)]
    }
}

fn detach_body(body: &EntryBody) -> EntryBody {
    let EntryBody::Delivery(Delivery { header, notes, .. }) = body else { return body.clone() };
    EntryBody::Delivery(Delivery { header: header.to_detached(), payload: None, notes: notes.clone() })
}

pub(super) fn estimate_size(body: &EntryBody, format: Format) -> usize {
    let EntryBody::Delivery(delivery) = body else { return RECORD_SIZE_ESTIMATE };
    let payload_size = delivery.payload.as_ref().map_or(0, |payload| payload.len().div_ceil(3) * 4);
    let header_size = if format.with_header { 2 * delivery.header.bytes().len() } else { 0 };
    RECORD_SIZE_ESTIMATE + header_size + delivery.header.links().len() * ENCODED_LINK_SIZE + payload_size
}
