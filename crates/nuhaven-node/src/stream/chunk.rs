//! Runs of encoded records, and the cache through which streams at the end of the log share them.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use bytes::Bytes;
use nuhaven_client::types::{self, StreamLine};
use nuhaven_proto::roster::Roster;
use nuhaven_proto::types::Slot;
use nuhaven_store::{Cursor, EntryBody, ReadError, ReadOptions, Reader};

use super::encode::{JsonWriter, get_member_name, write_delivery};

const MAX_CHUNK_RECORDS: u64 = 512;
/// The message bytes that open streams divide among their chunks, within [`CHUNK_MESSAGE_BYTES`] for each.
const TOTAL_CHUNK_MESSAGE_BYTES: usize = 16 << 20;
const CHUNK_MESSAGE_BYTES: Range<usize> = 64 << 10..512 << 10;
/// About half a second of peak traffic with payloads.
const MAX_CACHE_BYTES: usize = 8 << 20;
const MAX_CACHE_CHUNKS: usize = 128;
/// Capacity estimates for the output buffer.
const RECORD_SIZE_ESTIMATE: usize = 700;
const ENCODED_LINK_SIZE: usize = 67;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Format {
    /// Server-sent events instead of JSON Lines.
    pub is_sse: bool,
    pub with_payload: bool,
    pub with_header: bool,
}

impl Format {
    /// Encodes a heartbeat or an error.
    pub fn encode_line(self, line: &StreamLine) -> Bytes {
        let mut output = Vec::new();
        // Gaps and errors have the default event type, so that a client with only `onmessage` cannot miss them.
        if self.is_sse && matches!(line, StreamLine::Heartbeat(_)) {
            output.extend_from_slice(b"event: heartbeat\n");
        }
        self.write_line(&mut output, None, |output| JsonWriter(output).write_value(line));
        output.into()
    }

    pub fn write_gap(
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
        self.write_line(output, Some(cursor), |output| JsonWriter(output).write_value(&line));
    }

    fn write_line(self, output: &mut Vec<u8>, cursor: Option<Cursor>, write_json: impl FnOnce(&mut Vec<u8>)) {
        if self.is_sse {
            if let Some(cursor) = cursor {
                JsonWriter(output).write_raw("id: ").write_cursor(cursor).write_raw("\n");
            }
            output.extend_from_slice(b"data: ");
        }
        write_json(output);
        output.extend_from_slice(if self.is_sse { b"\n\n" } else { b"\n" });
    }
}

/// The slots that a record covers: the indexes `first_index..=last.index()` of one incarnation.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SlotRange {
    pub first_index: u32,
    pub last: Slot,
}

impl From<&EntryBody> for SlotRange {
    fn from(body: &EntryBody) -> Self {
        match body {
            EntryBody::Delivery(delivery) => {
                Self { first_index: delivery.header.slot().index(), last: delivery.header.slot() }
            }
            EntryBody::Gap(gap) => Self { first_index: gap.first_index, last: gap.last },
        }
    }
}

pub struct Record {
    pub cursor: Cursor,
    pub slots: SlotRange,
    /// The record's location in [`Chunk::bytes`].
    pub byte_range: Range<usize>,
}

/// Consecutive log records in one format.
pub struct Chunk {
    format: Format,
    start_position: u64,
    records: Vec<Record>,
    pub bytes: Bytes,
}

impl Chunk {
    pub fn read(
        reader: &Reader,
        roster: &Roster,
        format: Format,
        after: Cursor,
        max_count: u64,
        stream_count: usize,
    ) -> Result<Self, ReadError> {
        let max_count = max_count.min(MAX_CHUNK_RECORDS) as usize;
        let max_bytes =
            (TOTAL_CHUNK_MESSAGE_BYTES / stream_count).clamp(CHUNK_MESSAGE_BYTES.start, CHUNK_MESSAGE_BYTES.end);
        let options = ReadOptions { max_count, max_bytes, with_payload: format.with_payload };
        let entries = reader.read_entries(after, options)?;
        let mut output = Vec::with_capacity(entries.iter().map(|entry| estimate_size(&entry.body)).sum());
        let records = entries.iter().map(|entry| {
            let (start, cursor, slots) = (output.len(), entry.cursor, SlotRange::from(&entry.body));
            match &entry.body {
                EntryBody::Delivery(delivery) => {
                    format.write_line(&mut output, Some(cursor), |output| {
                        write_delivery(output, cursor, delivery, roster, format.with_header)
                    });
                }
                EntryBody::Gap(_) => format.write_gap(&mut output, cursor, slots, roster),
            }
            Record { cursor, slots, byte_range: start..output.len() }
        });
        Ok(Self { format, start_position: after.position(), records: records.collect(), bytes: output.into() })
    }

    /// Empty if `cursor` is outside this chunk.
    pub fn get_records_after(&self, cursor: Cursor) -> &[Record] {
        let index = cursor.position().checked_sub(self.start_position);
        index.and_then(|index| self.records.get(index as usize..)).unwrap_or_default()
    }
}

#[derive(Default)]
pub struct ChunkCache {
    chunks: VecDeque<Arc<Chunk>>,
    byte_count: usize,
}

impl ChunkCache {
    pub fn find(&self, format: Format, after: Cursor) -> Option<Arc<Chunk>> {
        let mut chunks = self.chunks.iter().rev();
        chunks.find(|chunk| chunk.format == format && !chunk.get_records_after(after).is_empty()).cloned()
    }

    pub fn insert(&mut self, chunk: Arc<Chunk>) {
        self.byte_count += chunk.bytes.len();
        self.chunks.push_back(chunk);
        while self.byte_count > MAX_CACHE_BYTES || self.chunks.len() > MAX_CACHE_CHUNKS {
            self.byte_count -= self.chunks.pop_front().map_or(0, |chunk| chunk.bytes.len());
        }
    }
}

fn estimate_size(body: &EntryBody) -> usize {
    let EntryBody::Delivery(delivery) = body else { return RECORD_SIZE_ESTIMATE };
    let payload_size = delivery.payload.as_ref().map_or(0, |payload| payload.len().div_ceil(3) * 4);
    RECORD_SIZE_ESTIMATE + delivery.header.links().len() * ENCODED_LINK_SIZE + payload_size
}
